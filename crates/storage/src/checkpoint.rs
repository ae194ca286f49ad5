//! The checkpoint: the list of segment files, each of which has its own committed height.

use kiroa_trie::{EncodedSegment, Layout, MAX_SEGMENTS, SegmentRange, StoreError};
use serde::{Deserialize, Serialize};

use crate::{Identity, directory::Directory, error::Result, segment_file};

/// The result of [`Storage::step_checkpoint`](crate::Storage::step_checkpoint).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckpointProgress {
    /// Segments were written; more steps are needed.
    Advanced {
        /// Number of bytes that the step wrote, for pacing.
        written_bytes: u64,
    },
    /// The store has only versions whose header is not logged yet. Step again after one is.
    AwaitingHeader,
    /// Only [damaged segments](crate::Storage::find_damaged_range) remain. Step again later.
    AwaitingSegment,
    /// Every segment was replaced since the checkpoint began, and the log was truncated.
    Completed,
}

/// One segment file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SegmentEntry {
    pub(crate) range: SegmentRange,
    /// Names the file. A later file has a higher one.
    pub(crate) generation: u64,
    pub(crate) height: u64,
    /// The end of the log when the file was written.
    pub(crate) log_position: u64,
    pub(crate) byte_count: u64,
}

/// Segments in key order, without a gap. They cover the partition, except during a transfer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub(crate) segments: Vec<SegmentEntry>,
}

/// Returns the layout with the most stripes in which each of `ranges` is within one stripe.
pub(crate) fn derive_layout(
    partition: Layout,
    ranges: impl Iterator<Item = SegmentRange>,
) -> Result<Layout, StoreError> {
    let partitioning = partition.partitioning();
    let min_depth = ranges.map(|range| range.depth).min().unwrap_or(0);
    let bit_count = min_depth.saturating_sub(partitioning.prefix_bits());
    let segment_count = 1 << bit_count.min(MAX_SEGMENTS.ilog2());
    Layout::new(partitioning, partition.partition(), segment_count)
}

/// Returns whether `ranges` are valid, within `partition`, and continue each other from `first_prefix` on.
pub(crate) fn is_contiguous(
    partition: SegmentRange,
    first_prefix: u64,
    mut ranges: impl Iterator<Item = SegmentRange>,
) -> bool {
    let mut next_prefix = Some(first_prefix);
    ranges.all(|range| {
        let is_next = range.is_valid() && next_prefix == Some(range.first);
        next_prefix = is_next.then(|| range.last().checked_add(1)).flatten();
        is_next && partition.covers(range)
    })
}

/// Returns the first prefix of `partition` after its `last_range`; `None` if there is none.
pub(crate) fn find_next_prefix(
    partition: SegmentRange,
    last_range: Option<SegmentRange>,
) -> Option<u64> {
    match last_range {
        Some(range) => (range.last() < partition.last()).then(|| range.last() + 1),
        None => Some(partition.first),
    }
}

impl Checkpoint {
    pub(crate) fn count_bytes(&self) -> u64 {
        self.segments.iter().map(|entry| entry.byte_count).sum()
    }

    pub(crate) fn iter_ranges(&self) -> impl DoubleEndedIterator<Item = SegmentRange> {
        self.segments.iter().map(|entry| entry.range)
    }

    pub(crate) fn is_covering(&self, partition: SegmentRange) -> bool {
        is_contiguous(partition, partition.first, self.iter_ranges())
            && find_next_prefix(partition, self.iter_ranges().next_back()).is_none()
    }

    pub(crate) fn create_layout(&self, identity: &Identity) -> Result<Layout, StoreError> {
        derive_layout(identity.create_layout(1)?, self.iter_ranges())
    }

    /// Returns the lowest and the highest height of a segment.
    pub(crate) fn get_height_bounds(&self) -> (u64, u64) {
        let heights = self.segments.iter().map(|entry| entry.height);
        (
            heights.clone().min().unwrap_or(0),
            heights.max().unwrap_or(0),
        )
    }

    pub(crate) fn get_next_generation(&self) -> u64 {
        let generations = self.segments.iter().map(|entry| entry.generation + 1);
        generations.max().unwrap_or(0)
    }

    /// Lists the segment that contains `prefix`, and the later ones.
    pub(crate) fn list_from(&self, prefix: u64) -> &[SegmentEntry] {
        &self.segments[self.find_index(prefix)..]
    }

    /// Lists the segments that have a key in common with `range`.
    pub(crate) fn list_overlapping(&self, range: SegmentRange) -> &[SegmentEntry] {
        let entries = self.list_from(range.first);
        &entries[..entries.partition_point(|entry| entry.range.first <= range.last())]
    }

    fn find_index(&self, prefix: u64) -> usize {
        self.segments
            .partition_point(|entry| entry.range.last() < prefix)
    }

    /// Writes and syncs a file for each of `segments`, and lists it in place of those in its range.
    /// The caller syncs the directory.
    pub(crate) fn write_segments(
        &mut self,
        directory: &Directory,
        segments: &[EncodedSegment],
        log_position: u64,
        sync_bytes: usize,
    ) -> Result<Vec<SegmentEntry>> {
        let entries = (self.get_next_generation()..)
            .zip(segments)
            .map(|(generation, EncodedSegment { header, bytes })| {
                segment_file::write_file(directory, generation, bytes, sync_bytes)?;
                Ok(SegmentEntry {
                    range: header.range(),
                    generation,
                    height: header.height(),
                    log_position,
                    byte_count: bytes.len() as u64,
                })
            })
            .collect::<Result<Vec<_>>>()?;
        if let (Some(first), Some(last)) = (entries.first(), entries.last()) {
            let start = self.find_index(first.range.first);
            let is_before_end = |entry: &SegmentEntry| entry.range.first <= last.range.last();
            let end = self.segments.partition_point(is_before_end);
            self.segments.splice(start..end, entries.iter().copied());
        }
        Ok(entries)
    }

    /// Durably removes the segment files that are not listed, which a crash or a transfer has left.
    pub(crate) fn remove_unlisted_files(&self, directory: &Directory) -> Result<()> {
        let mut generations = Vec::from_iter(self.segments.iter().map(|entry| entry.generation));
        generations.sort_unstable();
        directory.remove_files(|name| {
            segment_file::parse_name(name)
                .is_some_and(|generation| generations.binary_search(&generation).is_err())
        })
    }
}
