//! What the log stores.

use bytes::Bytes;
use kiroa_types::{Hash, StateVersion};
use serde::{Deserialize, Serialize};

use crate::CommittedHeader;

/// One final block's output in one partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockRecord {
    /// The version that the block produces.
    pub version: StateVersion,
    /// The version that the block executed on.
    pub base_version: StateVersion,
    /// Hash of the block.
    pub block_hash: Hash,
    /// Epoch of the coordinator under which the record was first logged.
    pub epoch: u64,
    /// The result of [`WriteSet::encode`](kiroa_trie::WriteSet::encode).
    pub write_set: Bytes,
    /// The result of [`WriteSet::digest`](kiroa_trie::WriteSet::digest).
    pub write_set_digest: Hash,
    /// The block's status bytes in partition 0; empty in the others.
    pub receipts: Bytes,
}

/// One change to a replica's durable state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogEntry {
    /// Adds a block whose base is the last logged version.
    Block(BlockRecord),
    /// Commits the lowest uncommitted block, which must be logged.
    Commit(CommittedHeader),
    /// Raises the promised epoch; a lower value has no effect.
    PromisedEpoch(u64),
    /// Sets the epoch with which the log is aligned.
    LogEpoch(u64),
    /// Removes the blocks above this height, which must not be below the committed height.
    TruncateAbove(u64),
}
