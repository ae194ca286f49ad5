//! Tuning parameters.

use std::time::Duration;

use kiroa_protocol::RECENT_HEADER_COUNT;

/// The settings of a [`Replica`](crate::Replica). They may change between runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaOptions {
    /// Number of versions below the watermark that stay available for queries.
    pub retained_version_count: usize,
    /// Bound on the approximate memory of those versions, of which uncommitted blocks take up to
    /// half. A version that a live attempt reads stays whatever these two limits.
    pub retained_version_bytes: u64,
    /// The memory for uncommitted blocks. A leader starts no more of them, but always one.
    pub pending_block_bytes: u64,
    /// The capacity of the replica's [`MemoryPool`](crate::MemoryPool).
    pub pool_bytes: u64,
    /// Time for which a committed header waits to share a block's fsync before it gets its own.
    pub watermark_flush_delay: Duration,
    /// Time between checkpoint steps while no final block is in progress.
    pub checkpoint_step_interval: Duration,
    /// Checkpoint bytes written for each byte of log growth, whatever the load.
    /// See `journal/checkpoint-pacing.md`.
    pub checkpoint_bytes_per_log_byte: u64,
    /// Time between two steps of a pass that checks the stored files. See `journal/scrubbing.md`.
    pub scrub_step_interval: Duration,
    /// Time between two such passes.
    pub scrub_pass_interval: Duration,
    /// Lower bound of the adaptive timeout of a request to another replica.
    pub peer_timeout: Duration,
    /// A reply to a lagging peer ends with the log record that reaches this size.
    pub catch_up_reply_bytes: usize,
    /// This many fetched blocks, or more, are applied together and hashed once. At least 1.
    /// See `journal/catch-up.md`.
    pub min_replay_block_count: usize,
    /// Log and checkpoint sizes.
    pub storage: kiroa_storage::Options,
}

impl Default for ReplicaOptions {
    fn default() -> Self {
        Self {
            retained_version_count: 64,
            retained_version_bytes: 512 << 20,
            pending_block_bytes: u64::MAX,
            pool_bytes: 2 << 30,
            watermark_flush_delay: Duration::from_millis(20),
            checkpoint_step_interval: Duration::from_millis(100),
            checkpoint_bytes_per_log_byte: 2,
            scrub_step_interval: Duration::from_millis(400),
            scrub_pass_interval: Duration::from_secs(30),
            peer_timeout: Duration::from_millis(250),
            catch_up_reply_bytes: 2 << 20,
            min_replay_block_count: 16,
            storage: kiroa_storage::Options::default(),
        }
    }
}

impl ReplicaOptions {
    /// Returns the number of committed headers that stay in memory.
    pub(crate) fn count_retained_headers(&self) -> usize {
        RECENT_HEADER_COUNT.max(self.retained_version_count.saturating_add(1))
    }

    /// Returns sizes with which a few small blocks cause pruning, checkpoints and transfers in
    /// several pieces.
    pub fn for_tests() -> Self {
        Self {
            retained_version_count: 4,
            catch_up_reply_bytes: 512,
            storage: kiroa_storage::Options {
                max_piece_bytes: 256,
                ..kiroa_storage::Options::for_tests()
            },
            ..Self::default()
        }
    }
}
