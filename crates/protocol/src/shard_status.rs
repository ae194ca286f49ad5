//! What a shard tells the coordinator about itself.

use std::time::Duration;

use bytes::Bytes;
use kiroa_types::{BuildId, NodeId, Rules, RulesDigest, Runtime};
use serde::{Deserialize, Serialize};

use crate::{Message, Timestamp};

/// What a node's executable can execute.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    /// Identifies the executable and `rules`.
    pub id: BuildId,
    /// The runtime's name.
    pub runtime: String,
    /// The runtime's rules version for each height.
    pub rules: Rules,
    /// Whether its blocks can form chains.
    pub has_compact_records: bool,
}

impl Build {
    /// Describes the executable `id`, which contains `runtime`.
    pub fn new(id: BuildId, runtime: &dyn Runtime) -> Self {
        let rules = runtime.get_rules();
        Self {
            id: id.bind_rules(&rules),
            runtime: runtime.name().to_owned(),
            rules,
            has_compact_records: runtime.get_compact_form().is_some(),
        }
    }

    /// Returns the digest of its rules up to `height`.
    pub fn compute_rules_digest(&self, height: u64) -> RulesDigest {
        self.rules.compute_digest(&self.runtime, height)
    }
}

/// The replicas of one partition with which a shard exchanges data. No safety rule depends on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionReplicas {
    /// The indexes of the voters; under a joint record, those of both sets.
    pub voters: Vec<u16>,
    /// The indexes of the learners that have a state to which they can apply outputs.
    pub learners: Vec<u16>,
}

impl PartitionReplicas {
    /// Iterates over the voters, and then over the learners.
    pub fn iter_replicas(&self) -> impl Iterator<Item = u16> {
        self.voters.iter().chain(&self.learners).copied()
    }

    /// Returns whether `predicate` holds for a majority of the voters.
    pub fn has_majority(&self, predicate: impl Fn(u16) -> bool) -> bool {
        let matches = self.voters.iter().filter(|&&voter| predicate(voter));
        2 * matches.count() > self.voters.len()
    }
}

/// A shard's answer to a heartbeat that requests one. It also sends one to a new epoch, and when
/// it refuses an attempt of another build.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    /// Epoch of the shard's live attempts.
    pub epoch: u64,
    /// Revision of the shard's live attempts, which shows how recent the status is.
    pub revision: u64,
    /// The revision of the shard's `cluster.toml`.
    pub config_revision: u64,
    /// The shard's executable.
    pub build: Build,
    /// Peers to which it has no path.
    pub unreachable: Vec<NodeId>,
    /// It refuses an assignment that names a shard from this identifier on.
    pub shard_id_count: Option<u16>,
    /// The age of its oldest bulk message in transit for which a slice may have to wait.
    pub transfer_age: Option<Duration>,
    /// The slices that it hosts.
    pub slices: Vec<SliceReport>,
}

/// The progress of one slice on one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceReport {
    /// The attempt's sequence.
    pub attempt: u64,
    /// Index of the slice, or [`SERIAL_SLICE`](crate::SERIAL_SLICE).
    pub slice: u16,
    /// What it does or lacks.
    pub progress: SliceProgress,
    /// The number of completed jobs of the live attempts that can delay it. Other work, such as
    /// arriving runs or later proposals, never ends, so it must not make a hung job seem to advance.
    pub job_count: u64,
}

/// What a slice does, or the first thing that it lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SliceProgress {
    /// The shard does not have the slice.
    Unknown,
    /// It lacks its transactions.
    AwaitingRun,
    /// One of its jobs is queued or running.
    Computing,
    /// It lacks its program.
    AwaitingProgram,
    /// It lacks the answer to a read.
    AwaitingValues,
    /// It lacks a message from each of these slices.
    AwaitingSlices(Vec<u16>),
    /// It has sent everything.
    Finished,
}

/// Tests the links that a slice needs. A shard passes a coordinator's probe on to the replicas and
/// to `peers`, and replies once those and a majority of every partition have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathProbe {
    /// The send time on the coordinator's clock.
    pub sent_at: Timestamp,
    /// Bytes that make a low rate visible. A reply repeats them.
    pub padding: Bytes,
    /// The shards with which the receiver would exchange messages.
    pub peers: Vec<u16>,
    /// Whether the shard first runs a job like a verification, and then one like an execution.
    pub needs_jobs: bool,
    /// Whether the probe is on its way back.
    pub is_reply: bool,
}

impl PathProbe {
    /// Returns the reply to this probe.
    pub fn into_reply(self) -> Message {
        Message::PathProbe(Self {
            peers: Vec::new(),
            is_reply: true,
            ..self
        })
    }
}
