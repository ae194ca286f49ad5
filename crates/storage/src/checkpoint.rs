//! Rolling checkpoints: each segment is saved at the height that was committed at the time.

use bytes::Bytes;
use kiroa_trie::{Layout, MAX_SEGMENTS, Store, StoreBuilder, StoreError, decode_records};
use kiroa_types::{Key, StateVersion};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{
    directory::{Directory, NamedFile},
    error::Result,
};

pub(crate) const CHECKPOINT_FILE_NAMES: [&str; 2] = ["checkpoint-0", "checkpoint-1"];

/// The result of [`Storage::step_checkpoint`](crate::Storage::step_checkpoint).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckpointProgress {
    /// Segments were written; more steps are needed.
    Advanced {
        /// Number of bytes that the step wrote, for pacing.
        written_bytes: u64,
    },
    /// A segment was saved at a version whose header is not logged yet. Step again after it is.
    AwaitingHeader,
    /// The checkpoint replaced the previous one, and the log was truncated.
    Completed,
}

/// The table of contents of a checkpoint file, which is its segments' records concatenated.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    /// Selects one of two files, which are overwritten in turn.
    pub(crate) is_second_file: bool,
    /// The end of the log when the checkpoint began.
    pub(crate) log_position: u64,
    pub(crate) segment_count: usize,
    pub(crate) segments: Vec<SegmentEntry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SegmentEntry {
    pub(crate) height: u64,
    /// Offset of the segment's end in the file.
    end_offset: u64,
    checksum: u32,
}

/// One segment's records at one committed height.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentData {
    /// The committed height at which the records were read.
    pub height: u64,
    /// The result of [`Store::export_segment`].
    pub records: Bytes,
}

impl Checkpoint {
    pub(crate) fn get_file_name(&self) -> &'static str {
        CHECKPOINT_FILE_NAMES[usize::from(self.is_second_file)]
    }

    pub(crate) fn count_bytes(&self) -> u64 {
        self.segments.last().map_or(0, |last| last.end_offset)
    }

    pub(crate) fn has_all_segments(&self) -> bool {
        self.segment_count > 0 && self.segments.len() == self.segment_count
    }

    /// Returns the lowest and the highest height of a segment.
    pub(crate) fn get_height_bounds(&self) -> (u64, u64) {
        let heights = self.segments.iter().map(|segment| segment.height);
        (
            heights.clone().min().unwrap_or(0),
            heights.max().unwrap_or(0),
        )
    }

    /// Opens the file, which is damaged unless it is long enough for the listed segments.
    pub(crate) fn open_file(&self, directory: &Directory) -> Result<NamedFile> {
        let file = directory.open_file(self.get_file_name())?;
        let (length, expected) = (file.get_length()?, self.count_bytes());
        if length < expected {
            return Err(file.report_damage(format!("it has {length} bytes, expected {expected}")));
        }
        Ok(file)
    }

    /// Durably appends `segments` to `file`, syncing at least every `sync_bytes`.
    pub(crate) fn append_segments(
        &mut self,
        file: &NamedFile,
        segments: &[SegmentData],
        sync_bytes: usize,
    ) -> Result<()> {
        let mut offset = self.count_bytes();
        let mut synced_offset = offset;
        for SegmentData { height, records } in segments {
            for chunk in records.chunks(sync_bytes.max(1)) {
                if (offset - synced_offset) as usize + chunk.len() > sync_bytes {
                    file.sync_data()?;
                    synced_offset = offset;
                }
                file.write_at(offset, chunk)?;
                offset += chunk.len() as u64;
            }
            self.segments.push(SegmentEntry {
                height: *height,
                end_offset: offset,
                checksum: crc32fast::hash(records),
            });
        }
        file.sync_data()
    }

    /// Returns the segment count, at least the current one, that keeps the mean segment within
    /// `max_segment_bytes`.
    pub(crate) fn choose_segment_count(&self, max_segment_bytes: u64) -> usize {
        let needed_count = self.count_bytes().div_ceil(max_segment_bytes.max(1));
        let needed_count = needed_count.min(MAX_SEGMENTS as u64).next_power_of_two();
        self.segment_count.max(needed_count as usize)
    }

    fn read_segment(&self, file: &NamedFile, index: usize) -> Result<Vec<u8>> {
        let segment = &self.segments[index];
        let offset = self.segments[..index]
            .last()
            .map_or(0, |last| last.end_offset);
        let records = file.read_range(offset, segment.end_offset.saturating_sub(offset))?;
        if crc32fast::hash(&records) != segment.checksum {
            return Err(file.report_damage(format!("segment {index} has a wrong checksum")));
        }
        Ok(records)
    }

    /// Reads and checks segments from `first_index` on, up to the one that reaches `max_bytes`.
    pub(crate) fn read_segments(
        &self,
        directory: &Directory,
        first_index: usize,
        max_bytes: usize,
    ) -> Result<Vec<SegmentData>> {
        let file = directory.open_file(self.get_file_name())?;
        let (mut segments, mut byte_count) = (Vec::new(), 0);
        for (index, &SegmentEntry { height, .. }) in
            self.segments.iter().enumerate().skip(first_index)
        {
            let records = Bytes::from(self.read_segment(&file, index)?);
            byte_count += records.len();
            segments.push(SegmentData { height, records });
            if byte_count >= max_bytes {
                break;
            }
        }
        Ok(segments)
    }

    /// Checks and loads all segments in parallel. `layout` may have more segments.
    pub(crate) fn load_segments(
        &self,
        directory: &Directory,
        layout: Layout,
    ) -> Result<StoreBuilder> {
        let file = directory.open_file(self.get_file_name())?;
        let builder = StoreBuilder::new(layout);
        let load_segment = |index: usize| {
            let records = self.read_segment(&file, index)?;
            let result = load_records(&builder, layout, &records, self.segment_count, index);
            result.map_err(|error| file.report_damage(format!("segment {index}: {error}")))
        };
        let indices = (0..self.segments.len()).into_par_iter();
        let results: Vec<_> = indices.map(load_segment).collect();
        results.into_iter().collect::<Result<()>>()?;
        Ok(builder)
    }
}

/// Loads segment `index` of `stored_count` into the segments of `layout` that it covers.
fn load_records(
    builder: &StoreBuilder,
    layout: Layout,
    mut records: &[u8],
    stored_count: usize,
    index: usize,
) -> Result<(), StoreError> {
    let split_count = layout.segment_count() / stored_count;
    let last_index = (index + 1) * split_count - 1;
    for segment_index in index * split_count..last_index {
        let segment;
        (segment, records) = records.split_at(measure_segment(layout, records, segment_index));
        builder.load_segment(segment_index, segment)?;
    }
    builder.load_segment(last_index, records)
}

/// Returns the size of the first `records` that belong to segment `index` of `layout`.
fn measure_segment(layout: Layout, records: &[u8], index: usize) -> usize {
    let lengths = decode_records(records).map_while(|record| {
        let (key, value) = record.ok()?;
        (layout.find_segment(key) == Ok(index)).then_some(size_of::<Key>() + 1 + value.len())
    });
    lengths.sum()
}

/// Exports segment `index` of `layout`, and the later ones in the same segment of `store`.
fn export_group(
    store: &Store,
    version: StateVersion,
    layout: Layout,
    index: usize,
) -> Result<Vec<Bytes>, StoreError> {
    let (count, stored_count) = (layout.segment_count(), store.layout().segment_count());
    if count == stored_count {
        return Ok(vec![store.export_segment(version, index)?]);
    }
    if count < stored_count {
        let (join_count, mut records) = (stored_count / count, Vec::new());
        for stored_index in index * join_count..(index + 1) * join_count {
            records.extend_from_slice(&store.export_segment(version, stored_index)?);
        }
        return Ok(vec![records.into()]);
    }
    let split_count = count / stored_count;
    let mut records = store.export_segment(version, index / split_count)?;
    let first_index = index - index % split_count;
    let mut segments: Vec<_> = (first_index..first_index + split_count)
        .map(|index| records.split_to(measure_segment(layout, &records, index)))
        .collect();
    Ok(segments.split_off(index - first_index))
}

/// Exports the segments of `layout` at `version` from `first_index` on, up to about `max_bytes`.
/// `layout` may have another segment count than `store`.
pub(crate) fn export_segments(
    store: &Store,
    version: StateVersion,
    layout: Layout,
    first_index: usize,
    max_bytes: usize,
) -> Result<Vec<SegmentData>, StoreError> {
    let (mut segments, mut byte_count) = (Vec::new(), 0);
    while first_index + segments.len() < layout.segment_count() && byte_count < max_bytes.max(1) {
        for records in export_group(store, version, layout, first_index + segments.len())? {
            byte_count += records.len();
            let height = version.height;
            segments.push(SegmentData { height, records });
        }
    }
    Ok(segments)
}
