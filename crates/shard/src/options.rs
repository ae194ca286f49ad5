//! Tuning parameters of a shard.

use std::time::Duration;

/// Tuning parameters of a [`Shard`](crate::Shard). None of them affects results.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardOptions {
    /// Maximum number of transactions in one verification job. A slice is divided evenly.
    pub verification_chunk_transactions: usize,
    /// The unverified chunks of an ordered batch that its shard sends to no other, because it verifies
    /// them within a round trip. It is no node setting; the simulator lowers it for its small blocks.
    pub unshared_chunk_count: usize,
    /// Lower bound of the adaptive delay before a read is repeated on another replica.
    pub min_hedge_delay: Duration,
    /// Upper bound of that delay after backoff.
    pub max_hedge_delay: Duration,
    /// The credit for hedges of slow reads at a shard's start, in keys. It can grow to 32 times that.
    /// It is no node setting; the simulator lowers it for its small blocks.
    pub initial_hedge_credit_keys: usize,
    /// Bound on the bytes of preloaded batches. The oldest batch is evicted first.
    pub max_preloaded_bytes: usize,
    /// A preloaded batch's keys go to a partition's replicas ahead of ordering if it has this many
    /// there. Fewer keys take less time in a request than the further messages do.
    pub min_stored_key_count: usize,
    /// A slice sends the updates that need no reply ahead of the others if it has this many for each
    /// partition. It is no node setting, because all hosts of a slice must send the same bytes.
    pub min_early_update_count: usize,
}

impl Default for ShardOptions {
    fn default() -> Self {
        Self {
            verification_chunk_transactions: 640,
            unshared_chunk_count: 4,
            min_hedge_delay: Duration::from_millis(10),
            max_hedge_delay: Duration::from_secs(1),
            initial_hedge_credit_keys: 2048,
            max_preloaded_bytes: 128 << 20,
            min_stored_key_count: 1024,
            min_early_update_count: 2048,
        }
    }
}
