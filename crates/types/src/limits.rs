//! Limits that are checked before allocation.

/// Maximum number of batches in a block.
pub const MAX_BLOCK_BATCHES: usize = 65_536;
/// Maximum number of transactions in a block.
pub const MAX_BLOCK_TRANSACTIONS: usize = 500_000;
/// Maximum encoded size of a block.
pub const MAX_BLOCK_BYTES: usize = 64 << 20;
/// Maximum number of accesses that the transactions of a block declare, repeated keys included.
pub const MAX_BLOCK_ACCESSES: usize = 1 << 24;
/// Bound on any encoding of a block's reads or changes. A key with its value has at most 97 bytes.
pub const MAX_OUTPUT_BYTES: usize = 128 * MAX_BLOCK_ACCESSES - 1;
/// Maximum size of a state value: one BLAKE3 block.
pub const MAX_VALUE_BYTES: usize = 64;
/// Maximum number of key-prefix partitions.
pub const MAX_PARTITIONS: usize = 256;
/// Maximum number of shards.
pub const MAX_SHARDS: usize = 256;
/// Maximum number of slices in one attempt.
pub const MAX_SLICES: usize = 256;
/// Maximum number of uncommitted blocks, final and speculative together.
pub const MAX_LIVE_SESSIONS: usize = 128;
/// Maximum number of live proposals. Final blocks always have room.
pub const MAX_PROPOSALS: usize = 16;
/// Maximum number of keys in one query.
pub const MAX_QUERY_KEYS: usize = 1024;
/// Maximum bytes of the uncommitted final blocks, and separately of the proposals.
pub const MAX_LIVE_BYTES: usize = 512 << 20;
/// Maximum number of transactions in one `CheckTransactions` call.
pub const MAX_CHECK_TRANSACTIONS: usize = 1024;
/// Maximum number of distinct keys that they declare.
pub const MAX_CHECK_KEYS: usize = 8192;

/// Number of replica indexes that each partition has between two splits.
pub const REPLICAS_PER_LAYOUT: u16 = 1000;
