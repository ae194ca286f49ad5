//! What the log stores.

use bytes::Bytes;
use kiroa_types::{BuildId, Hash, HistoryId, MembershipRecord, StateVersion};
use serde::{Deserialize, Serialize};

use crate::{CommittedHeader, migration};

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
    /// The result of [`WriteSet::digest`](kiroa_trie::WriteSet::digest), or [`Self::UNKNOWN_DIGEST`].
    pub write_set_digest: Hash,
    /// The block's status bytes in partition 0; empty in the others.
    pub receipts: Bytes,
    /// The builds that produced this output. A record that is read from the log includes those of
    /// later [`LogEntry::Build`] entries.
    pub builds: Vec<BuildId>,
}

impl BlockRecord {
    /// The `write_set_digest` of a committed block that was cut from a parent partition's. The
    /// digest covers whole keys and values, which the encoding may lack.
    pub const UNKNOWN_DIGEST: Hash = Hash::ZERO;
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
    /// Replaces the membership record. Neither a truncation nor a checkpoint removes it.
    Record(MembershipRecord),
    /// Removes the blocks above this height, which must not be below the committed height.
    TruncateAbove(u64),
    /// Records that another build produced the output of a logged version. It has no effect if the
    /// log does not retain that version.
    Build(StateVersion, BuildId),
    /// Moves the directory to another history, in which it has no membership record yet.
    History(HistoryId),
    /// The result of [`Store::encode_bucket_hashes`](kiroa_trie::Store::encode_bucket_hashes) for a
    /// logged version, with which a start reads no records. It has no other effect.
    BucketHashes(StateVersion, Bytes),
}

impl LogEntry {
    /// Decodes the entry at the start of `bytes`, which are in a frame of `format_version`, and
    /// returns it with the remaining bytes.
    pub(super) fn decode(bytes: &[u8], format_version: u32) -> postcard::Result<(Self, &[u8])> {
        match format_version {
            1 | 2 => migration::decode_entry(format_version, bytes),
            _ => postcard::take_from_bytes(bytes),
        }
    }
}
