//! The two steps of a merge that hold the stripe's lock: copying its input, and installing its result.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use kiroa_types::Hash;

use super::{PagedTable, cache::NO_SLOT, overlay::Overlay};
use crate::{
    IntactRecords, SegmentFile, SegmentHeader, StoreError,
    record::{RecordRef, append_record, list_packed_records, merge_changes},
    shape::PrefixRange,
    view::keep_first_changes,
};

/// Whole segments as they were at one cursor.
pub(crate) struct Snapshot {
    pub(crate) range: PrefixRange,
    /// The hash of `range`.
    pub(crate) hash: Hash,
    segments: Vec<(SegmentHeader, Arc<dyn SegmentFile>, Overlay)>,
}

impl Snapshot {
    /// Reads the files, and returns their damaged buckets.
    pub(crate) fn list_damaged_ranges(&self) -> Vec<PrefixRange> {
        let segments = self.segments.iter();
        let stored = segments.map(|(header, file, _)| IntactRecords::read_from(header, &**file));
        stored.flat_map(|it| it.damaged_ranges).collect()
    }

    /// Reads the files, and returns the packed records with the sorted `changes` applied. Only those in
    /// `needed_range` are complete. `peer_records` take the place of the stored ones of their ranges.
    pub(crate) fn read_records(
        &self,
        needed_range: PrefixRange,
        peer_records: &[(PrefixRange, Bytes)],
        changes: &[RecordRef<'_>],
    ) -> Result<Vec<u8>, StoreError> {
        let mut records = Vec::new();
        for (header, file, overlay) in &self.segments {
            let range = header.range();
            let stored = match header.read_records(&**file) {
                Err(error) if peer_records.is_empty() && needed_range.covers(range) => {
                    return Err(error);
                }
                Ok(records) if peer_records.is_empty() => records,
                _ => {
                    let mut stored = IntactRecords::read_from(header, &**file);
                    for (part, bytes) in peer_records.iter().filter(|it| range.covers(it.0)) {
                        let result = stored.replace_range(*part, bytes);
                        result.map_err(|error| range.report_unreadable(error))?;
                    }
                    if !stored.is_intact_in(needed_range) {
                        return Err(range.report_unreadable("a bucket is damaged"));
                    }
                    stored.records
                }
            };
            let mut all_changes = header
                .range()
                .select_items(changes, |(key, _)| key.get_prefix())
                .to_vec();
            all_changes.extend(overlay.list_changes());
            keep_first_changes(&mut all_changes);
            records.reserve(stored.len() + overlay.count_bytes());
            merge_changes(
                list_packed_records(&stored),
                all_changes.into_iter(),
                |record| append_record(&mut records, record),
            );
        }
        Ok(records)
    }
}

impl PagedTable {
    /// Returns the indexes of the segments that overlap `range`.
    pub(super) fn select_segments(&self, range: PrefixRange) -> Range<usize> {
        self.find_segment(range.first)..self.find_segment(range.last()) + 1
    }

    /// Returns `range`, or the segment that covers it.
    pub(crate) fn widen_to_segments(&self, range: PrefixRange) -> PrefixRange {
        let segment_range = self.segments[self.find_segment(range.first)].header.range();
        PrefixRange::from_prefix(range.first, range.depth.min(segment_range.depth))
    }

    /// Copies the overlays of the segments that overlap `range`.
    pub(crate) fn take_snapshot(&self, range: PrefixRange) -> Snapshot {
        let range = self.widen_to_segments(range);
        let segments = self.segments[self.select_segments(range)].iter();
        Snapshot {
            range,
            hash: self.hash_range(range),
            segments: segments
                .map(|segment| {
                    (
                        segment.header,
                        segment.file.clone(),
                        segment.overlay.clone(),
                    )
                })
                .collect(),
        }
    }

    /// Reads each segment from its entry of `files`, which has the same bytes, from now on.
    pub(crate) fn replace_files(&mut self, files: Vec<Arc<dyn SegmentFile>>) {
        assert_eq!(self.segments.len(), files.len());
        for (segment, file) in self.segments.iter_mut().zip(files) {
            (segment.file, segment.unmerged_count) = (file, segment.overlay.len());
        }
    }

    /// Exchanges the segments in the range of `other`, which holds the same records and has an
    /// empty cache, with its own. An open bucket stays open if its range remains a bucket.
    pub(crate) fn exchange_segments(&mut self, other: &mut Self) {
        assert_eq!(self.hash_range(other.range), other.hash_range(other.range));
        let indexes = self.select_segments(other.range);
        let buckets = self.segments[indexes.clone()]
            .iter()
            .flat_map(|segment| segment.tree.list_buckets());
        let slots: Vec<_> = buckets
            .map(|bucket| bucket.slot)
            .filter(|&slot| slot != NO_SLOT)
            .collect();
        let get_prefix = |&slot: &u32| self.cache.get_prefix(slot);
        let locations = self
            .locate_buckets(&slots, get_prefix)
            .into_iter()
            .zip(other.locate_buckets(&slots, get_prefix));
        for (&slot, (old_location, new_location)) in slots.iter().zip(locations) {
            match old_location.range == new_location.range {
                true => other.get_bucket_mut(new_location).slot = slot,
                false => self.cache.free_slot(slot),
            }
        }
        other.segments = self
            .segments
            .splice(indexes, std::mem::take(&mut other.segments))
            .collect();
        self.index_segments();
    }
}
