//! Tuning parameters of a shard.

use std::time::Duration;

/// Tuning parameters of a [`Shard`](crate::Shard). None of them affects results.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardOptions {
    /// Maximum number of transactions in one verification job. A slice is divided evenly.
    pub verification_chunk_transactions: usize,
    /// Lower bound of the adaptive delay before a read is repeated on another replica.
    pub min_hedge_delay: Duration,
    /// Upper bound of that delay after backoff.
    pub max_hedge_delay: Duration,
    /// Bound on the bytes of preloaded batches. The oldest batch is evicted first.
    pub max_preloaded_bytes: usize,
    /// A preloaded batch's keys go to a partition's replicas ahead of ordering if it has this many
    /// there. Fewer keys take less time in a request than the further messages do.
    pub min_stored_key_count: usize,
    /// The serial executor replies whenever it has executed this many bytes of a block's requests.
    /// A lower value sends outputs earlier, and repeats more keys in them. It is no node setting,
    /// because it must stay the same when a shard restarts within an attempt.
    pub reply_group_bytes: usize,
    /// The rate at which the slices of a block together send their requests to the serial executor.
    pub request_bytes_per_second: u64,
}

impl Default for ShardOptions {
    fn default() -> Self {
        Self {
            verification_chunk_transactions: 640,
            min_hedge_delay: Duration::from_millis(10),
            max_hedge_delay: Duration::from_secs(1),
            max_preloaded_bytes: 128 << 20,
            min_stored_key_count: 1024,
            reply_group_bytes: 768 << 10,
            request_bytes_per_second: 400_000_000,
        }
    }
}
