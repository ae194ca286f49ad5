//! The error type of the store and its builder.

use kiroa_types::{Key, StateVersion};

use crate::SegmentRange;

/// The reason that an operation is refused. A refused [`Store`](crate::Store) call changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The version was never staged, or it was discarded or pruned before or during the call.
    #[error("version {0} is not retained")]
    UnknownVersion(StateVersion),
    /// The version is already retained.
    #[error("version {0} is already staged")]
    AlreadyStaged(StateVersion),
    /// The oldest retained version cannot be discarded.
    #[error("version {0} is the oldest retained version and cannot be discarded")]
    OldestVersion(StateVersion),
    /// A write set was resolved against another version or layout.
    #[error("write set was not resolved against version {0} of this layout")]
    WrongBase(StateVersion),
    /// A key belongs to another partition.
    #[error("key {key} is outside partition {partition}")]
    ForeignKey {
        /// The offending key.
        key: Key,
        /// The partition of the store.
        partition: u16,
    },
    /// A key was set twice in one block, or loaded twice.
    #[error("key {0} is set more than once")]
    DuplicateKey(Key),
    /// A partition index or segment count is outside its range.
    #[error(
        "invalid layout: partition {partition} of {partition_count} with {segment_count} segments"
    )]
    InvalidLayout {
        /// Index of the partition.
        partition: u16,
        /// Number of partitions.
        partition_count: u16,
        /// Number of segments.
        segment_count: usize,
    },
    /// A segment index is not below the segment count.
    #[error("segment {segment_index} does not exist; the partition has {segment_count}")]
    UnknownSegment {
        /// The offending index.
        segment_index: usize,
        /// Number of segments.
        segment_count: usize,
    },
    /// A key range is not within one stripe, or does not match the segments.
    #[error("key range {0} does not match the partition's stripes and segments")]
    InvalidRange(SegmentRange),
    /// A segment file cannot be read, or its contents contradict the hash tree.
    #[error("segment {range} is unreadable: {reason}")]
    Unreadable {
        /// The range of the whole segment.
        range: SegmentRange,
        /// The read error, or the check that failed.
        reason: String,
    },
    /// The memory limit cannot hold the index.
    #[error(
        "the memory limit of {limit_bytes} bytes is below the {index_bytes} bytes of the index"
    )]
    MemoryLimit {
        /// The limit.
        limit_bytes: u64,
        /// The size of the index.
        index_bytes: u64,
    },
    /// Packed records or an encoded write set are invalid.
    #[error("malformed data at byte offset {offset}: {reason}")]
    Malformed {
        /// Offset of the invalid entry.
        offset: usize,
        /// The violated rule.
        reason: &'static str,
    },
}
