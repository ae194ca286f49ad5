//! Tuning parameters.

use std::time::Duration;

use kiroa_trie::SegmentLimits;

/// A limit below the largest record would divide its segment without end.
const MIN_SEGMENT_BYTES: usize = 128;

/// Sizes and policies. None of them affects the formats, so they may change between runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Options {
    /// A log segment that has reached this size is followed by a new one.
    pub log_segment_bytes: u64,
    /// A frame of up to an eighth of this size that reaches unwritten space is followed by this many
    /// zeros, so that the next frames overwrite. A frame of commits alone is followed by enough for
    /// the next block, up to 16 times as many. See `journal/log-format.md`.
    pub log_fill_bytes: usize,
    /// Number of committed blocks, with their receipts, that log truncation retains.
    pub retained_block_count: u64,
    /// Log truncation also retains the segments that were written within this time. It is off because
    /// its disk space depends on the load; set it for subscribers of the feed that may be away for
    /// longer than `retained_block_count` blocks. See `journal/change-feed.md`.
    pub retained_duration: Duration,
    /// Overrides `retained_block_count` and `retained_duration`: at most this much log is retained
    /// only for their sake.
    pub max_retained_bytes: u64,
    /// Bound on the log that is retained for the receiver of a transfer, which starts over beyond it.
    pub max_held_log_bytes: u64,
    /// Logs every changed key and value in full, which the change feed needs. It is off because a
    /// changed counter then takes 55 bytes of log instead of 8; turn it on for a cluster that feeds
    /// an indexer. See `journal/change-feed.md`.
    pub is_feed_enabled: bool,
    /// A checkpoint is not due before this much log has been written since the last one began.
    pub min_checkpoint_log_bytes: u64,
    /// Nor before that log amounts to this percentage of the last checkpoint's size.
    pub checkpoint_log_percent: u64,
    /// A checkpoint step or transfer piece ends with the segment or block that reaches this size.
    pub step_bytes: usize,
    /// A transfer divides a segment with more bytes of records.
    pub max_piece_bytes: usize,
    /// A checkpoint step syncs after this many bytes, which bounds the delay of a log fsync.
    pub checkpoint_sync_bytes: usize,
    /// Number of segments of a partition that is loaded from genesis; `None` derives it from the
    /// number of records.
    pub segment_count: Option<usize>,
    /// A merge divides a segment with more bytes of records.
    pub max_segment_bytes: u64,
    /// Trades memory against hashing time: see [`kiroa_trie::Layout::with_records_per_bucket`]. Raise
    /// it where memory is short; the default takes about 67 bytes a key.
    pub records_per_bucket: usize,
    /// Bound on the records, indexes and caches of the store, and on the buffers of a load.
    pub memory_bytes: u64,
    /// See [`kiroa_types::Runtime::get_unrecorded_rules_version`].
    pub unrecorded_rules_version: Option<u32>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            log_segment_bytes: 32 << 20,
            log_fill_bytes: 256 << 10,
            retained_block_count: 1024,
            retained_duration: Duration::ZERO,
            max_retained_bytes: 6 << 30,
            max_held_log_bytes: 8 << 30,
            is_feed_enabled: false,
            min_checkpoint_log_bytes: 64 << 20,
            checkpoint_log_percent: 100,
            step_bytes: 2 << 20,
            max_piece_bytes: 16 << 20,
            checkpoint_sync_bytes: 512 << 10,
            segment_count: None,
            max_segment_bytes: 8 << 20,
            records_per_bucket: kiroa_trie::DEFAULT_RECORDS_PER_BUCKET,
            memory_bytes: u64::MAX,
            unrecorded_rules_version: None,
        }
    }
}

impl Options {
    /// Encodes `write_set` for a [`BlockRecord`](crate::BlockRecord).
    pub fn encode_write_set(&self, write_set: &kiroa_trie::WriteSet) -> bytes::Bytes {
        match self.is_feed_enabled {
            true => write_set.encode_self_contained(),
            false => write_set.encode(),
        }
    }

    pub(crate) fn get_segment_limits(&self) -> SegmentLimits {
        SegmentLimits {
            max_segment_bytes: MIN_SEGMENT_BYTES.max(self.max_segment_bytes as usize),
            ..SegmentLimits::default()
        }
    }

    pub(crate) fn get_piece_limits(&self) -> SegmentLimits {
        SegmentLimits {
            max_segment_bytes: MIN_SEGMENT_BYTES.max(self.max_piece_bytes),
            ..SegmentLimits::default()
        }
    }

    /// Returns sizes with which a few small blocks cause rotation, checkpoints and truncation.
    pub fn for_tests() -> Self {
        Self {
            log_segment_bytes: 16 << 10,
            log_fill_bytes: 0,
            retained_block_count: 4,
            max_retained_bytes: 64 << 10,
            max_held_log_bytes: 0,
            min_checkpoint_log_bytes: 32 << 10,
            checkpoint_log_percent: 0,
            step_bytes: 256,
            checkpoint_sync_bytes: 16 << 10,
            segment_count: Some(4),
            ..Self::default()
        }
    }
}
