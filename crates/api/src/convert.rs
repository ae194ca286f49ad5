//! Conversions between messages and domain types.

use bytes::Bytes;
use kiroa_protocol::{
    BlockRun, VotingStatus,
    api::{
        ApiError, BatchReference, BlockContent, BlockResult, ClusterStatus, ManifestRun,
        PartitionSummary, Placement, Record, ReplicaSummary, Request, Response, RunRequest,
        Standing,
    },
};
use kiroa_trie::{Proof, ProofLeaf};
use kiroa_types::{
    Block, BlockContext, Hash, Header, LayoutPhase, MembershipRecord, NodeId, RecordPosition,
    RulesDigest, Run, RunDescriptor, Runtime, RuntimeDescription, StateVersion, SubtreeRoot,
    VoterSet,
    limits::{MAX_QUERY_KEYS, MAX_SLICES},
};

use crate::proto::{self, block::Content, membership_record::Phase, subtree_root::Node};

fn encode_hash(hash: Hash) -> Bytes {
    Bytes::copy_from_slice(&hash.0)
}

/// Checks that the field named `field` has 32 bytes.
pub fn parse_hash(field: &str, bytes: &[u8]) -> Result<Hash, ApiError> {
    bytes.try_into().map(Hash).map_err(|_| {
        ApiError::InvalidRequest(format!("{field} has {} bytes, expected 32", bytes.len()))
    })
}

/// Converts the message in the field named `field`, which must be set.
pub fn parse_required<M, T: TryFrom<M, Error = ApiError>>(
    field: &str,
    message: Option<M>,
) -> Result<T, ApiError> {
    message
        .ok_or_else(|| ApiError::InvalidRequest(format!("{field} is not set")))?
        .try_into()
}

fn parse_all<M, T: TryFrom<M, Error = ApiError>>(messages: Vec<M>) -> Result<Vec<T>, ApiError> {
    messages.into_iter().map(T::try_from).collect()
}

fn parse_hashes(field: &str, hashes: &[Bytes]) -> Result<Vec<Hash>, ApiError> {
    hashes.iter().map(|hash| parse_hash(field, hash)).collect()
}

fn parse_shard(index: u32) -> Result<u16, ApiError> {
    u16::try_from(index)
        .map_err(|_| ApiError::InvalidRequest(format!("shard index {index} is out of range")))
}

fn parse_nodes(names: &[String]) -> Result<Vec<NodeId>, ApiError> {
    (names
        .iter()
        .map(|name| name.parse().map_err(describe_invalid)))
    .collect()
}

fn check_count(field: &str, count: usize, limit: usize) -> Result<(), ApiError> {
    if count > limit {
        let message = format!("{field} has {count} entries, above the limit of {limit}");
        return Err(ApiError::InvalidRequest(message));
    }
    Ok(())
}

fn describe_invalid(cause: impl ToString) -> ApiError {
    ApiError::InvalidRequest(cause.to_string())
}

/// Implements `From<$domain> for $message` and `TryFrom<$message> for $domain`.
macro_rules! define_conversions {
    ($domain:ty, $message:ty, |$value:ident| $encode:expr, |$input:ident| $decode:expr) => {
        impl From<$domain> for $message {
            fn from($value: $domain) -> Self {
                $encode
            }
        }

        impl TryFrom<$message> for $domain {
            type Error = ApiError;

            fn try_from($input: $message) -> Result<Self, ApiError> {
                Ok($decode)
            }
        }
    };
}

define_conversions!(
    StateVersion,
    proto::StateVersion,
    |version| Self {
        height: version.height,
        lineage: encode_hash(version.lineage),
    },
    |message| Self {
        height: message.height,
        lineage: parse_hash("lineage", &message.lineage)?,
    }
);

define_conversions!(
    Header,
    proto::Header,
    |header| Self {
        version: Some(header.version.into()),
        block_hash: encode_hash(header.block_hash),
        state_root: encode_hash(header.state_root),
        receipts_root: encode_hash(header.receipts_root),
    },
    |message| Self {
        version: parse_required("version", message.version)?,
        block_hash: parse_hash("block_hash", &message.block_hash)?,
        state_root: parse_hash("state_root", &message.state_root)?,
        receipts_root: parse_hash("receipts_root", &message.receipts_root)?,
    }
);

define_conversions!(
    RuntimeDescription,
    proto::RuntimeDescription,
    |runtime| {
        let names = runtime.status_names.into_iter();
        Self {
            name: runtime.name,
            rules: runtime.rules.iter_schedule().collect(),
            status_names: names.map(|(status, name)| (status.into(), name)).collect(),
        }
    },
    |message| {
        let parse_entry = |(status, name)| u8::try_from(status).map(|status| (status, name));
        let names = message.status_names.into_iter().map(parse_entry);
        Self {
            name: message.name,
            rules: Vec::from_iter(message.rules).into(),
            status_names: names.collect::<Result<_, _>>().map_err(describe_invalid)?,
        }
    }
);

define_conversions!(
    RulesDigest,
    proto::RulesDigest,
    |rules| Self {
        version: rules.version,
        hash: encode_hash(rules.hash),
    },
    |message| Self {
        version: message.version,
        hash: parse_hash("hash", &message.hash)?,
    }
);

define_conversions!(
    BlockResult,
    proto::BlockResult,
    |result| Self {
        header: Some(result.header.into()),
        header_hash: encode_hash(result.compute_header_hash()),
        rules: Some(result.rules.into()),
        receipts: result.receipts,
        status_names: Vec::new(),
        uncompressed_receipts_bytes: 0,
    },
    |message| Self {
        receipts: message.decompress_receipts()?,
        header: parse_required("header", message.header)?,
        rules: parse_required("rules", message.rules)?,
    }
);

impl proto::BlockResult {
    /// Adds the names that `runtime` gives the failure statuses of the receipts.
    #[must_use]
    pub fn with_status_names(mut self, runtime: &dyn Runtime) -> Self {
        let mut is_present = [false; 256];
        for &status in self.receipts() {
            is_present[usize::from(status)] = true;
        }
        let name_status = |status: u8| {
            let name = RuntimeDescription::find_status_name(runtime, status)?.to_owned();
            Some(proto::StatusName {
                status: status.into(),
                name,
            })
        };
        let statuses = (1..=u8::MAX).filter(|&status| is_present[usize::from(status)]);
        self.status_names = statuses.filter_map(name_status).collect();
        self
    }
}

define_conversions!(
    BatchReference,
    proto::BatchReference,
    |batch| Self {
        digest: encode_hash(batch.digest),
        transaction_count: batch.transaction_count,
        shard: batch.shard.into(),
    },
    |message| Self {
        digest: parse_hash("digest", &message.digest)?,
        transaction_count: message.transaction_count,
        shard: parse_shard(message.shard)?,
    }
);

define_conversions!(
    ManifestRun,
    proto::ManifestRun,
    |run| Self {
        run_descriptor: run.descriptor.as_bytes().clone(),
        byte_count: run.byte_count,
        shard: run.shard.map(Into::into),
    },
    |message| Self {
        descriptor: RunDescriptor::decode(message.run_descriptor)?,
        byte_count: message.byte_count,
        shard: message.shard.map(parse_shard).transpose()?,
    }
);

define_conversions!(
    RunRequest,
    proto::RunRequest,
    |request| Self {
        id: request.id,
        height: request.height,
        digest: encode_hash(request.digest),
        shard: request.shard.into(),
    },
    |message| Self {
        id: message.id,
        height: message.height,
        digest: parse_hash("digest", &message.digest)?,
        shard: parse_shard(message.shard)?,
    }
);

define_conversions!(
    (u16, u8),
    proto::ShardWeight,
    |pair| Self {
        shard: pair.0.into(),
        weight: pair.1.into(),
    },
    |message| (
        parse_shard(message.shard)?,
        message.weight.try_into().map_err(describe_invalid)?
    )
);

define_conversions!(
    (u16, u32),
    proto::ShardCapacity,
    |pair| Self {
        shard: pair.0.into(),
        transaction_count: pair.1,
    },
    |message| (parse_shard(message.shard)?, message.transaction_count)
);

define_conversions!(
    Placement,
    proto::Placement,
    |placement| Self {
        epoch: placement.epoch,
        revision: placement.revision,
        weights: placement.weights.into_iter().map(Into::into).collect(),
        slice_count: placement.slice_count.into(),
        max_run_bytes: placement.max_run_bytes,
        min_slice_transactions: placement.min_slice_transactions,
        capacities: placement.capacities.into_iter().map(Into::into).collect(),
        max_preloaded_transactions: placement.max_preloaded_transactions,
        requested_runs: (placement.requested_runs.into_iter().map(Into::into)).collect(),
    },
    |message| Self {
        epoch: message.epoch,
        revision: message.revision,
        weights: parse_all(message.weights)?,
        slice_count: message.slice_count.try_into().map_err(describe_invalid)?,
        max_run_bytes: message.max_run_bytes,
        min_slice_transactions: message.min_slice_transactions,
        capacities: parse_all(message.capacities)?,
        max_preloaded_transactions: message.max_preloaded_transactions,
        requested_runs: parse_all(message.requested_runs)?,
    }
);

define_conversions!(
    BlockRun,
    proto::UploadRunRequest,
    |block_run| Self {
        height: block_run.height,
        batch_bytes: block_run.run.batch_bytes,
        batch_offset: block_run.run.batch_offset,
        is_descriptor_requested: false,
        content: block_run.run.bytes,
        uncompressed_bytes: 0,
    },
    |message| Self {
        height: message.height,
        run: Run {
            batch_bytes: message.batch_bytes,
            batch_offset: message.batch_offset,
            bytes: message.decompress_content()?,
        },
    }
);

fn parse_context(height: u64, fee_recipient: &[u8]) -> Result<BlockContext, ApiError> {
    Ok(BlockContext {
        height,
        fee_recipient: parse_hash("fee_recipient", fee_recipient)?.0,
    })
}

define_conversions!(
    BlockContent,
    proto::Block,
    |content| Self {
        content: Some(match content {
            BlockContent::Full(block) => Content::Encoded(block.as_bytes().clone()),
            BlockContent::Preloaded { context, batches } => {
                Content::Preloaded(proto::PreloadedBlock {
                    height: context.height,
                    fee_recipient: encode_hash(Hash(context.fee_recipient)),
                    batches: batches.into_iter().map(Into::into).collect(),
                })
            }
            BlockContent::Manifest { context, runs } => Content::Manifest(proto::Manifest {
                height: context.height,
                fee_recipient: encode_hash(Hash(context.fee_recipient)),
                runs: runs.into_iter().map(Into::into).collect(),
            }),
        }),
    },
    |message| match message.content {
        None => return Err(describe_invalid("block content is not set")),
        Some(Content::Encoded(bytes)) => Self::Full(Block::parse(bytes).map_err(describe_invalid)?),
        Some(Content::Preloaded(block)) => {
            check_count("batches", block.batches.len(), MAX_SLICES)?;
            Self::Preloaded {
                context: parse_context(block.height, &block.fee_recipient)?,
                batches: parse_all(block.batches)?,
            }
        }
        Some(Content::Manifest(manifest)) => {
            check_count("runs", manifest.runs.len(), MAX_SLICES)?;
            Self::Manifest {
                context: parse_context(manifest.height, &manifest.fee_recipient)?,
                runs: parse_all(manifest.runs)?,
            }
        }
    }
);

define_conversions!(
    ProofLeaf,
    proto::Leaf,
    |leaf| Self {
        key: encode_hash(leaf.key),
        value_hash: encode_hash(leaf.value_hash),
    },
    |message| Self {
        key: parse_hash("key", &message.key)?,
        value_hash: parse_hash("value_hash", &message.value_hash)?,
    }
);

define_conversions!(
    Proof,
    proto::Proof,
    |proof| Self {
        siblings: proof.siblings.into_iter().map(encode_hash).collect(),
        leaf: proof.leaf.map(Into::into),
    },
    |message| Self {
        siblings: parse_hashes("sibling", &message.siblings)?,
        leaf: message.leaf.map(TryInto::try_into).transpose()?,
    }
);

define_conversions!(
    Record,
    proto::Record,
    |record| Self {
        key: encode_hash(record.key),
        value: record.value,
        proof: Some(record.proof.into()),
    },
    |message| Self {
        key: parse_hash("key", &message.key)?,
        value: message.value,
        proof: parse_required("proof", message.proof)?,
    }
);

define_conversions!(
    SubtreeRoot,
    proto::SubtreeRoot,
    |root| Self {
        node: match root {
            SubtreeRoot::Empty => None,
            SubtreeRoot::Leaf { key, value_hash } => {
                Some(Node::Leaf(ProofLeaf { key, value_hash }.into()))
            }
            SubtreeRoot::Internal(hash) => Some(Node::Internal(encode_hash(hash))),
        },
    },
    |message| match message.node {
        None => Self::Empty,
        Some(Node::Leaf(leaf)) => {
            let ProofLeaf { key, value_hash } = leaf.try_into()?;
            Self::Leaf { key, value_hash }
        }
        Some(Node::Internal(hash)) => Self::Internal(parse_hash("internal", &hash)?),
    }
);

impl From<Option<VotingStatus>> for proto::Standing {
    fn from(voting_status: Option<VotingStatus>) -> Self {
        match voting_status {
            None => Self::Unreachable,
            Some(VotingStatus::Loading) => Self::Loading,
            Some(VotingStatus::Empty) => Self::Empty,
            Some(VotingStatus::Unverified) => Self::Unverified,
            Some(VotingStatus::Voting) => Self::Voting,
        }
    }
}

define_conversions!(
    ReplicaSummary,
    proto::ReplicaSummary,
    |replica| Self {
        node: replica.node.to_string(),
        standing: match replica.standing {
            None => proto::Standing::Unreachable,
            Some(Standing::Loading) => proto::Standing::Loading,
            Some(Standing::Empty) => proto::Standing::Empty,
            Some(Standing::Unverified) => proto::Standing::Unverified,
            Some(Standing::Voting) => proto::Standing::Voting,
            Some(Standing::Learner) => proto::Standing::Learner,
            Some(Standing::Spare) => proto::Standing::Spare,
            Some(Standing::Removed) => proto::Standing::Removed,
        }
        .into(),
        durable_height: replica.durable_height,
        damage: replica.damage,
    },
    |message| Self {
        node: message.node.parse().map_err(describe_invalid)?,
        standing: match message.standing() {
            proto::Standing::Unreachable => None,
            proto::Standing::Loading => Some(Standing::Loading),
            proto::Standing::Empty => Some(Standing::Empty),
            proto::Standing::Unverified => Some(Standing::Unverified),
            proto::Standing::Voting => Some(Standing::Voting),
            proto::Standing::Learner => Some(Standing::Learner),
            proto::Standing::Spare => Some(Standing::Spare),
            proto::Standing::Removed => Some(Standing::Removed),
        },
        durable_height: message.durable_height,
        damage: message.damage,
    }
);

fn parse_replica_indexes(indexes: Vec<u32>) -> Result<std::collections::BTreeSet<u16>, ApiError> {
    let parse_index = |index| u16::try_from(index).map_err(describe_invalid);
    indexes.into_iter().map(parse_index).collect()
}

define_conversions!(
    VoterSet,
    proto::VoterSet,
    |set| Self {
        voters: set.voters.into_iter().map(Into::into).collect(),
        tolerance: set.tolerance.into(),
    },
    |message| Self {
        voters: parse_replica_indexes(message.voters)?,
        tolerance: message.tolerance.try_into().map_err(describe_invalid)?,
    }
);

define_conversions!(
    RecordPosition,
    proto::RecordPosition,
    |position| Self {
        epoch: position.epoch,
        sequence: position.sequence,
    },
    |message| Self {
        epoch: message.epoch,
        sequence: message.sequence,
    }
);

define_conversions!(
    MembershipRecord,
    proto::MembershipRecord,
    |record| Self {
        epoch: record.epoch,
        sequence: record.sequence,
        required_height: record.required_height,
        config_revision: record.config_revision,
        set: Some(record.set.into()),
        next_set: record.next_set.map(Into::into),
        learners: record.learners.into_iter().map(Into::into).collect(),
        phase: match record.phase {
            LayoutPhase::Pending => None,
            LayoutPhase::Serving { origin } => Some(Phase::Origin(origin.into())),
            LayoutPhase::Sealed { successor } => Some(Phase::Successor(successor.into())),
        },
    },
    |message| Self {
        epoch: message.epoch,
        sequence: message.sequence,
        required_height: message.required_height,
        config_revision: message.config_revision,
        set: parse_required("set", message.set)?,
        next_set: message.next_set.map(TryInto::try_into).transpose()?,
        learners: parse_replica_indexes(message.learners)?,
        phase: match message.phase {
            None => LayoutPhase::Pending,
            Some(Phase::Origin(origin)) => LayoutPhase::Serving {
                origin: origin.try_into()?,
            },
            Some(Phase::Successor(successor)) => LayoutPhase::Sealed {
                successor: successor.try_into()?,
            },
        },
    }
);

define_conversions!(
    PartitionSummary,
    proto::PartitionSummary,
    |partition| Self {
        record: Some(partition.record.into()),
        is_durable: partition.is_durable,
        is_target_reached: partition.is_target_reached,
    },
    |message| Self {
        record: parse_required("record", message.record)?,
        is_durable: message.is_durable,
        is_target_reached: message.is_target_reached,
    }
);

define_conversions!(
    ClusterStatus,
    proto::ClusterStatus,
    |status| Self {
        is_active: status.is_active,
        epoch: status.epoch,
        committed: Some(status.committed.into()),
        header_hash: encode_hash(status.compute_header_hash()),
        rules: Some(status.rules.into()),
        problem: status.problem.as_ref().map(Into::into),
        usable_shards: status.usable_shards.into_iter().map(Into::into).collect(),
        replicas: status.replicas.into_iter().map(Into::into).collect(),
        partitions: status.partitions.into_iter().map(Into::into).collect(),
        awaited_nodes: status.awaited_nodes.iter().map(NodeId::to_string).collect(),
    },
    |message| Self {
        is_active: message.is_active,
        epoch: message.epoch,
        committed: parse_required("committed", message.committed)?,
        rules: parse_required("rules", message.rules)?,
        problem: message.problem.map(TryInto::try_into).transpose()?,
        usable_shards: (message.usable_shards.into_iter().map(parse_shard))
            .collect::<Result<_, _>>()?,
        replicas: parse_all(message.replicas)?,
        partitions: parse_all(message.partitions)?,
        awaited_nodes: parse_nodes(&message.awaited_nodes)?,
    }
);

/// Implements `TryFrom<$message> for Request`.
macro_rules! define_request {
    ($message:ty, |$input:pat_param| $request:expr) => {
        impl TryFrom<$message> for Request {
            type Error = ApiError;

            fn try_from($input: $message) -> Result<Self, ApiError> {
                Ok($request)
            }
        }
    };
}

define_request!(proto::ForwardRunRequest, |message| Self::ForwardRun {
    shard: parse_shard(message.shard)?,
    run: parse_required("run", message.run)?,
});
define_request!(proto::TakeOverRequest, |message| Self::TakeOver {
    epoch: message.epoch
});
define_request!(proto::FinalizeRequest, |message| Self::Finalize {
    version: parse_required("version", message.version)?,
    acknowledged_height: message.acknowledged_height,
});
define_request!(proto::AbandonRequest, |message| Self::Abandon {
    height: message.height
});
define_request!(proto::GetStatusRequest, |_| Self::GetStatus);
define_request!(proto::GetResultRequest, |message| Self::GetResult {
    height: message.height,
    is_waiting: message.is_waiting,
    is_every_replica_required: message.is_every_replica_required,
    is_continuation: message.is_continuation,
});
define_request!(proto::GetRecordsRequest, |message| {
    check_count("keys", message.keys.len(), MAX_QUERY_KEYS)?;
    Self::GetRecords {
        keys: parse_hashes("key", &message.keys)?,
        height: message.height,
    }
});

/// Implements `TryFrom<Response> for $message`, which fails for every other variant.
macro_rules! define_response {
    ($message:ty, $variant:pat => $encode:expr) => {
        impl TryFrom<Response> for $message {
            type Error = ApiError;

            fn try_from(response: Response) -> Result<Self, ApiError> {
                match response {
                    $variant => Ok($encode),
                    _ => Err(describe_invalid(concat!(
                        "the response is not a ",
                        stringify!($message)
                    ))),
                }
            }
        }
    };
}

define_response!(proto::BlockResult, Response::Result(result) => result.into());
define_response!(proto::ClusterStatus, Response::Status(status) => status.into());
define_response!(proto::Placement, Response::Placement(placement) => placement.into());
define_response!(proto::ForwardRunResponse, Response::Accepted => Self {});
define_response!(proto::TakeOverResponse, Response::Accepted => Self {});
define_response!(proto::AbandonResponse, Response::Abandoned(count) => Self {
    abandoned_count: count as u64,
});
define_response!(proto::GetRecordsResponse, Response::Records { header, records } => Self {
    header: Some(header.into()),
    records: records.into_iter().map(Into::into).collect(),
});
