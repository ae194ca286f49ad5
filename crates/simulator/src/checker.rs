//! The checks of the promises. They use only frames, responses, stages and disk contents.

mod histories;
mod messages;
mod moves;
mod quorums;
mod records;
mod replicas;
mod responses;
mod results;
mod shard_rules;
mod splits;

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use kiroa_protocol::{ReadId, Tag};
use kiroa_storage::{Identity, MemoryDisk, ReplicaConfig};
use kiroa_types::{
    AttemptId, Hash, Header, HistoryId, KeyList, LayoutPhase, MembershipRecord, NodeId,
    PartitionId, SessionId, StateVersion, Topology, VoterSet,
};
use memchr::memmem::Finder;
pub(crate) use responses::{ApiResult, ReceivedRequest};

use self::{
    quorums::LogHistory,
    records::{RecordHistory, is_majority},
    replicas::ObservedReplica,
    responses::{QueryRefusals, ReceivedStream},
    results::ConfirmedResults,
};
use crate::{
    Coverage, Trigger,
    oracle::Oracle,
    report::{CheckResult, require},
};

/// The id of the cluster, and thus of its first history.
pub(crate) const FIRST_HISTORY_ID: HistoryId = HistoryId(Hash::ZERO);

/// An epoch that a coordinator has led.
struct Epoch {
    incarnation: u64,
    start: StateVersion,
}

/// A committed block and the epoch of the coordinator that first reported it.
#[derive(Clone, Copy)]
struct Commit {
    header: Header,
    layout: u16,
    epoch: u64,
}

/// Returns the partition of the state node `node`.
pub(crate) fn get_partition(node: NodeId) -> PartitionId {
    node.get_partition_id().expect("the node is a replica")
}

pub(crate) struct Checker {
    topology: Topology,
    /// The history that is checked.
    pub(crate) history_id: HistoryId,
    pub(crate) oracle: Oracle,
    /// Indexed by height.
    commits: Vec<Commit>,
    /// Present if builds have different rules.
    confirmed_results: Option<ConfirmedResults>,
    /// The build of the attempts at each epoch and height.
    attempt_builds: BTreeMap<(u64, u64), kiroa_types::BuildId>,
    logs: LogHistory,
    records: BTreeMap<PartitionId, RecordHistory>,
    /// The layout in which the history starts.
    first_layout: u16,
    /// The steps of each layout's first epochs that have started their faults.
    split_steps: Vec<(u16, Trigger)>,
    /// The triggers that the messages since the last delivery have satisfied.
    pub(crate) satisfied_triggers: Vec<Trigger>,
    pub(crate) query_refusals: QueryRefusals,
    /// The hashes of the blocks that the client has declared final.
    final_blocks: BTreeSet<Hash>,
    /// The streams whose responses the client no longer reads.
    closed_streams: BTreeSet<u64>,
    /// For each coordinator, the streams that its running process has seen.
    streams: Vec<BTreeMap<u64, ReceivedStream>>,
    /// The proposals that the client has not declared final, by block hash.
    speculative_versions: BTreeMap<Hash, StateVersion>,
    /// The keys that shards have sent ahead, by replica and digest.
    stored_keys: HashMap<(NodeId, Hash), KeyList>,
    /// The keys of the early reads, by replica and batch.
    early_read_keys: HashMap<(NodeId, Hash), Vec<RequestedKeys>>,
    /// The keys of every read request, by shard and replica.
    read_keys: HashMap<ReadIdentity, Vec<RequestedKeys>>,
    pub(crate) replicas: BTreeMap<NodeId, ObservedReplica>,
    /// For each coordinator, the epoch that its running process last led; 0 if none. The old
    /// process of a moved one has the index of its slot.
    pub(crate) led_epochs: Vec<u64>,
    reported_rules: shard_rules::ReportedRules,
    /// By number and layout. A sealed layout and the next one can both elect a number.
    epochs: BTreeMap<(u64, u16), Epoch>,
    /// The highest committed height in any response, and the highest epoch that gave one.
    acknowledged: (u64, u64),
    /// Whether a partition has lost more disks than its replica count tolerates.
    pub(crate) is_beyond_tolerance: bool,
    /// Whether a shard has restarted or an unexpected message was injected.
    pub(crate) may_fail_slices: bool,
    /// Whether a replica was sent two different outputs of one slice.
    pub(crate) is_divergence_injected: bool,
    pub(crate) coverage: Coverage,
}

/// The keys of a read request.
#[derive(PartialEq)]
enum RequestedKeys {
    Listed(KeyList),
    /// The replica resolves `digest` when the request arrives, so any shard may send its keys later.
    Stored {
        digest: Hash,
        read_count: u32,
    },
}

/// The shard, replica, session, attempt, slice, retry and version of a read.
type ReadIdentity = (NodeId, NodeId, SessionId, AttemptId, u16, u8, StateVersion);

fn identify_read(
    shard: NodeId,
    replica: NodeId,
    tag: &Tag,
    id: ReadId,
    version: StateVersion,
) -> ReadIdentity {
    (
        shard,
        replica,
        tag.session,
        tag.attempt,
        id.slice,
        id.retry,
        version,
    )
}

/// Every log record and header contains its version's lineage, so searching for those 32 bytes
/// needs no knowledge of the formats. A sector header may interrupt one half of them.
fn contains_version(disk: &MemoryDisk, version: StateVersion, is_durable_only: bool) -> bool {
    version
        .lineage
        .0
        .chunks(16)
        .map(Finder::new)
        .any(|finder| disk.search_files(is_durable_only, |bytes| finder.find(bytes).is_some()))
}

impl Checker {
    /// `nodes` are those of `topology`, and the replicas that may be added later.
    pub(crate) fn new(
        topology: Topology,
        nodes: &[NodeId],
        oracle: Oracle,
        are_rules_mixed: bool,
    ) -> Self {
        let voters = VoterSet::new(0..topology.replica_count);
        let first_record = MembershipRecord::new(0, oracle.base().version.height, voters);
        let create_replica = |&node: &NodeId| {
            let NodeId::State { replica, .. } = node else {
                return None;
            };
            let replica = ObservedReplica {
                is_new: replica >= topology.replica_count,
                min_tolerance: first_record.set.tolerance,
                ..ObservedReplica::default()
            };
            Some((node, replica))
        };
        Self {
            topology,
            history_id: FIRST_HISTORY_ID,
            records: nodes
                .iter()
                .filter_map(|node| node.get_partition_id())
                .map(|partition| match partition.layout {
                    0 => (partition, RecordHistory::new(first_record.clone())),
                    _ => (partition, RecordHistory::for_child()),
                })
                .collect(),
            first_layout: 0,
            split_steps: Vec::new(),
            satisfied_triggers: Vec::new(),
            commits: (oracle.list_base_history().into_iter())
                .map(|header| Commit {
                    header,
                    layout: 0,
                    epoch: 0,
                })
                .collect(),
            confirmed_results: are_rules_mixed
                .then(|| ConfirmedResults::new(oracle.base().version.height)),
            attempt_builds: BTreeMap::new(),
            logs: LogHistory::default(),
            query_refusals: QueryRefusals::default(),
            oracle,
            final_blocks: BTreeSet::new(),
            closed_streams: BTreeSet::new(),
            streams: Vec::from_iter((0..topology.coordinator_count).map(|_| BTreeMap::new())),
            speculative_versions: BTreeMap::new(),
            stored_keys: HashMap::default(),
            early_read_keys: HashMap::default(),
            read_keys: HashMap::default(),
            replicas: nodes.iter().filter_map(create_replica).collect(),
            led_epochs: vec![0; topology.coordinator_count.into()],
            reported_rules: BTreeMap::new(),
            epochs: BTreeMap::new(),
            acknowledged: (0, 0),
            is_beyond_tolerance: false,
            may_fail_slices: false,
            is_divergence_injected: false,
            coverage: Coverage::default(),
        }
    }

    /// Returns the highest version that any node has reported as committed.
    pub(crate) fn get_committed_version(&self) -> StateVersion {
        self.commits[self.commits.len() - 1].header.version
    }

    pub(crate) fn list_committed_headers(&self) -> Vec<Header> {
        self.commits.iter().map(|commit| commit.header).collect()
    }

    pub(crate) fn get_active_coordinator(&self) -> NodeId {
        kiroa_protocol::get_epoch_owner(self.get_highest_led_epoch())
    }

    /// Returns the last layout in which `epoch` was elected. In any earlier one, it commits nothing.
    fn get_layout(&self, epoch: u64) -> u16 {
        let mut elections = self.epochs.range((epoch, 0)..=(epoch, u16::MAX));
        elections
            .next_back()
            .map_or(self.first_layout, |(&(_, layout), _)| layout)
    }

    fn iter_layout(&self, layout: u16) -> impl Iterator<Item = (PartitionId, &RecordHistory)> {
        let partitions = self
            .records
            .iter()
            .map(|(&partition, history)| (partition, history));
        partitions.filter(move |(partition, _)| partition.layout == layout)
    }

    fn get_highest_led_epoch(&self) -> u64 {
        self.epochs
            .keys()
            .next_back()
            .map_or(0, |&(epoch, _)| epoch)
    }

    /// Returns the configuration with which the state node `node` opens its data directory.
    pub(crate) fn build_replica_config(
        &self,
        node: NodeId,
        history_id: HistoryId,
    ) -> ReplicaConfig {
        ReplicaConfig {
            identity: self.build_identity(node),
            history_id,
            initial_replica_count: self.topology.replica_count,
            rules: self.oracle.get_rules(),
            protocol_version: kiroa_types::PROTOCOL_VERSION,
        }
    }

    pub(crate) fn build_identity(&self, node: NodeId) -> Identity {
        let NodeId::State { partition, replica } = node else {
            panic!("{node} has no data directory");
        };
        Identity {
            cluster_id: FIRST_HISTORY_ID.0,
            partition,
            replica,
            partition_count: self.topology.partitioning.partition_count()
                << get_partition(node).layout,
            base: self.oracle.base(),
        }
    }

    /// Records that the client built `version` as a proposal.
    pub(crate) fn declare_speculative(&mut self, version: StateVersion) -> CheckResult {
        let block_hash = self.oracle.get_header(version)?.block_hash;
        if !self.final_blocks.contains(&block_hash) {
            self.speculative_versions.insert(block_hash, version);
        }
        Ok(())
    }

    /// Records that the client is about to submit or finalize the block of `version`.
    pub(crate) fn declare_final(&mut self, version: StateVersion) -> CheckResult {
        let block_hash = self.oracle.get_header(version)?.block_hash;
        self.final_blocks.insert(block_hash);
        let proposal = self.speculative_versions.remove(&block_hash);
        proposal.map_or(Ok(()), |proposal| self.check_absent_from_disks(proposal))
    }

    /// Checks that no proposal that the client left undecided is on a disk.
    pub(crate) fn check_proposals_absent(&mut self) -> CheckResult {
        let versions: Vec<_> = self.speculative_versions.values().copied().collect();
        versions
            .into_iter()
            .try_for_each(|version| self.check_absent_from_disks(version))
    }

    fn check_absent_from_disks(&mut self, version: StateVersion) -> CheckResult {
        for (node, record) in &self.replicas {
            require!(
                !contains_version(&record.disk, version, false),
                "speculation",
                "{node} wrote speculative version {version} to its disk"
            );
        }
        self.coverage
            .count_event("check.proposal_absent_from_disks");
        Ok(())
    }

    /// Checks a commit at the moment that `coordinator` decides it, before any message announces it.
    pub(crate) fn check_coordinator_commit(
        &mut self,
        coordinator: usize,
        session: &SessionId,
    ) -> CheckResult {
        self.record_committed_version(session.derive_version(), self.led_epochs[coordinator])
    }

    /// P1: `header` equals the reference's for its version.
    fn check_header(&self, header: &Header) -> CheckResult {
        let expected = self.oracle.get_header(header.version)?;
        require!(
            *header == expected || !self.is_result_known(header.version),
            "P1",
            "found {header:?}, expected {expected:?}"
        );
        Ok(())
    }

    /// Checks a header that a node reports as committed.
    fn record_commit(&mut self, header: &Header, epoch: u64) -> CheckResult {
        self.record_committed_version(header.version, epoch)?;
        self.check_committed_result(header)
    }

    /// P3: `tip` and its ancestors are final, durable and on the only committed lineage.
    fn record_committed_version(&mut self, tip: StateVersion, epoch: u64) -> CheckResult {
        if let Some(existing) = self.commits.get(tip.height as usize) {
            require!(
                existing.header.version == tip,
                "P3",
                "version {tip} is reported as committed, but {:?} was",
                existing.header
            );
            return Ok(());
        }
        let committed = self.get_committed_version();
        require!(
            self.oracle.is_ancestor(committed, tip)?,
            "P3",
            "version {tip} committed, but does not descend from committed version {committed}"
        );
        let layout = self.get_layout(epoch);
        for version in self.oracle.list_path(committed.height, tip)? {
            let header = self.get_final_header(version)?;
            self.check_durability(version, epoch)?;
            self.commits.push(Commit {
                header,
                layout,
                epoch,
            });
            self.coverage.count_event("check.commit_durable");
        }
        // Invariant 1 for the epochs that have begun before the commit. Every epoch of a later layout
        // counts as later, and none of a sealed one.
        let is_later = |&(&(other, other_layout), _): &(&(u64, u16), &Epoch)| {
            (other_layout, other) > (layout, epoch)
        };
        for ((later_epoch, _), Epoch { start, .. }) in self.epochs.iter().filter(is_later) {
            require!(
                self.is_beyond_tolerance || self.oracle.is_ancestor(tip, *start)?,
                "P3",
                "epoch {epoch} committed version {tip}, but epoch {later_epoch} started at version {start}"
            );
        }
        Ok(())
    }

    fn get_final_header(&self, version: StateVersion) -> CheckResult<Header> {
        let header = self.oracle.get_header(version)?;
        require!(
            self.final_blocks.contains(&header.block_hash),
            "speculation",
            "speculative version {version} committed"
        );
        Ok(header)
    }

    /// A replica counts only if its log follows `epoch`. Otherwise a later election could prefer a
    /// rival log from an epoch in between.
    fn check_durability(&self, version: StateVersion, epoch: u64) -> CheckResult {
        for (partition, history) in self.iter_layout(self.get_layout(epoch)) {
            let has_synced = |replica| {
                let replica = self.get_replica(partition, replica);
                let mut disks = std::iter::once(&replica.disk).chain(&replica.lost_disks);
                replica.highest_position.epoch >= epoch
                    && disks.any(|disk| contains_version(disk, version, true))
            };
            let record = history.find_commit_record(epoch, version.height);
            require!(
                matches!(record.phase, LayoutPhase::Serving { .. }),
                "P3",
                "version {version} committed in epoch {epoch} under {record:?}"
            );
            let is_durable = match &record.next_set {
                None => is_majority(&record.set, has_synced),
                // The leader applies the final record before a heartbeat shows it.
                Some(next_set) => {
                    is_majority(next_set, has_synced)
                        && (self.was_acknowledged(partition, record)
                            || is_majority(&record.set, has_synced))
                }
            };
            require!(
                is_durable,
                "P3",
                "version {version} committed, but no majority of partition {partition} has synced it and follows epoch {epoch}, under {record:?}"
            );
        }
        Ok(())
    }
}
