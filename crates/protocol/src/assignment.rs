//! Where the slices of an attempt execute.

use bytes::Bytes;
use kiroa_types::{BlockContext, BuildId, Hash};
use serde::{Deserialize, Serialize};

/// The slice index that names a chain's serial executor.
pub const SERIAL_SLICE: u16 = u16::MAX;

/// The slices of an attempt and their hosts. A later assignment of the same attempt differs only by
/// further backups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The block's height and fee recipient.
    pub context: BlockContext,
    /// Every slice of the block, in block order.
    pub placements: Vec<SlicePlacement>,
    /// The further hosts of slices, oldest first. A slice's messages are a function of its session
    /// and plan, so receivers take the first copy.
    pub backups: Vec<Backup>,
    /// The chain of the attempt, if it has a serial executor.
    pub chain: Option<ChainAssignment>,
    /// Whether a slice waits for a run that the shard lacks. Otherwise the shard reports
    /// [`SliceFailure::RunMissing`](crate::SliceFailure::RunMissing) at once.
    pub are_runs_awaited: bool,
    /// For each partition, the replicas that the coordinator considers prompt. The slices take its
    /// entries in turn, so a faster replica may have several. It is advice: any
    /// replica either answers at the requested version or refuses.
    pub read_replicas: Vec<Vec<u16>>,
}

impl Assignment {
    /// Lists the shards that execute `slice`, oldest first. It may be [`SERIAL_SLICE`].
    pub fn iter_hosts(&self, slice: u16) -> impl Iterator<Item = u16> {
        let first_host = match slice {
            SERIAL_SLICE => self.chain.map(|chain| chain.executor),
            _ => (self.placements.get(usize::from(slice))).map(|placement| placement.shard),
        };
        let backups = self.backups.iter().filter(move |it| it.slice == slice);
        (first_host.into_iter()).chain(backups.map(|backup| backup.shard))
    }

    /// Returns whether `shard` executes `slice`.
    pub fn is_host(&self, slice: u16, shard: u16) -> bool {
        self.iter_hosts(slice).any(|host| host == shard)
    }
}

/// A contiguous range of a block's transactions and the first shard that executes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlicePlacement {
    /// Index of the shard. A shard may have several slices.
    pub shard: u16,
    /// Block index of the first transaction.
    pub first_transaction: u32,
    /// Number of transactions; 0 for the one slice of an empty block.
    pub transaction_count: u32,
    /// Digest of the run that holds the transactions.
    pub run_digest: Hash,
    /// Whether the block hash covers `run_digest` as the digest of a batch.
    pub is_whole_batch: bool,
}

/// A further host of a slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backup {
    /// Index of the slice.
    pub slice: u16,
    /// Index of the shard.
    pub shard: u16,
}

/// What the attempts of one chain of consecutive blocks share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainAssignment {
    /// The sequence of the chain's first attempt.
    pub id: u64,
    /// Seeds the fingerprints. Senders of transactions cannot predict it. Several chains may share it.
    pub seed: Hash,
    /// Index of the shard that hosts the serial executor.
    pub executor: u16,
}

/// What the leader expects of its next chain, so that shards can prepare batches for it. It binds
/// nobody: work that was done with another seed or executor than the assignment's is not used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainForecast {
    /// The leader's epoch.
    pub epoch: u64,
    /// Increases with each change within the epoch.
    pub revision: u64,
    /// The expected [`ChainAssignment::seed`].
    pub seed: Hash,
    /// The expected [`ChainAssignment::executor`].
    pub executor: u16,
}

/// The summary of a preloaded batch. It is a function of the batch, the seed and the build.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchSummary {
    /// The batch's [`SlicePlacement::run_digest`].
    pub run_digest: Hash,
    /// Its number of transactions.
    pub transaction_count: u32,
    /// Its [`SlicePlacement::is_whole_batch`].
    pub is_whole_batch: bool,
    /// Its size in a block.
    pub run_bytes: u32,
    /// The seed of the fingerprints.
    pub seed: Hash,
    /// The build that declared the accesses.
    pub build: BuildId,
    /// The planner's unordered summary.
    pub summary: Bytes,
}
