//! Advancing a paged table over logged blocks, without hashing each.

use std::collections::BTreeSet;

use kiroa_types::Hash;

use super::{BucketReads, PagedTable, Stall, Stub, complete_attempt, open::HASHED_BUCKET_COUNT};
use crate::{
    MemoryUsage, SegmentReader, StoreError, record::RecordRef, shape::PrefixRange,
    table::BURST_SIZE,
};

/// Number of buckets that are read together. It bounds the memory of a start.
const READ_BUCKET_COUNT: usize = 32 * HASHED_BUCKET_COUNT;

/// A table whose hashes may be out of date, so that nothing can be checked against them.
#[derive(Debug)]
pub(crate) struct LoadingTable {
    table: PagedTable,
    /// The buckets whose hash is out of date.
    stale_ranges: BTreeSet<PrefixRange>,
}

impl LoadingTable {
    pub(crate) fn new(table: PagedTable) -> Self {
        Self {
            table,
            stale_ranges: BTreeSet::new(),
        }
    }

    pub(crate) fn range(&self) -> PrefixRange {
        self.table.range
    }

    pub(crate) fn measure_memory(&self) -> MemoryUsage {
        self.table.measure_memory()
    }

    /// Returns the packed records of the segment of `range`, if it has changes. Only the final root
    /// verifies them.
    pub(crate) fn read_changed_segment(
        &self,
        range: PrefixRange,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        let segment = &self.table.segments[self.table.find_segment(range.first)];
        let snapshot = (segment.overlay.len() > 0).then(|| self.table.take_snapshot(range));
        (snapshot.map(|snapshot| snapshot.read_records(range, &[], &[]))).transpose()
    }

    /// As [`PagedTable::load_ranges`]. Only the final root verifies the records.
    pub(crate) fn load_ranges<'a>(
        &'a self,
        ranges: &[PrefixRange],
        reads: &'a mut BucketReads,
    ) -> Result<Vec<RecordRef<'a>>, Stall> {
        let locations = self.table.list_buckets(ranges);
        Ok(self
            .table
            .load_unverified_buckets(&locations, reads)?
            .records)
    }

    /// Applies the sorted `changes` of one block. `hashes` are those of any nodes after it, sorted.
    pub(crate) fn apply_changes(&mut self, changes: &[RecordRef<'_>], hashes: &[Stub]) {
        let table = &mut self.table;
        let start = hashes.partition_point(|stub| stub.range().first < table.range.first);
        let mut hashes = hashes[start..].iter().peekable();
        let (groups, mut locations) = (
            table.group_by_bucket(changes, |(key, _)| key.get_prefix()),
            Vec::new(),
        );
        for burst in groups.chunks(BURST_SIZE) {
            table.prefetch_chains(burst);
            burst
                .iter()
                .for_each(|(location, _)| table.get_tree(*location).prefetch_hash(location.node));
            for &group in burst {
                table.insert_changes(group, &mut locations);
                if locations.len() > 1 {
                    self.stale_ranges.remove(&group.0.range);
                }
                for location in locations.drain(..) {
                    while hashes
                        .next_if(|stub| stub.range() < location.range)
                        .is_some()
                    {}
                    match hashes.next_if(|stub| stub.range() == location.range) {
                        Some(stub) => {
                            table
                                .get_tree_mut(location)
                                .set_hash(location.node, stub.hash);
                            self.stale_ranges.remove(&location.range)
                        }
                        None => self.stale_ranges.insert(location.range),
                    };
                }
            }
        }
    }

    /// Like [`Self::finish`], for a table that had all its hashes before the changes. It takes those of
    /// the changed buckets from `hash_range`, and reads nothing.
    pub(crate) fn finish_with_hashes(self, hash_range: impl Fn(PrefixRange) -> Hash) -> PagedTable {
        let (mut table, ranges) = (self.table, Vec::from_iter(self.stale_ranges));
        let locations = table.locate_buckets(&ranges, |range| range.first);
        for &location in &locations {
            let hash = hash_range(location.range);
            table.get_tree_mut(location).set_hash(location.node, hash);
        }
        table.hash_ancestors(&locations, u32::MAX, &mut Vec::new());
        for segment in &mut table.segments {
            segment.unmerged_count = segment.overlay.len();
        }
        table
    }

    /// Reads and hashes the buckets whose hash no block gave, then hashes the nodes above all buckets.
    pub(crate) fn finish(self, reader: &dyn SegmentReader) -> Result<PagedTable, StoreError> {
        let (mut table, ranges) = (self.table, Vec::from_iter(self.stale_ranges));
        for ranges in ranges.chunks(READ_BUCKET_COUNT) {
            let locations = table.locate_buckets(ranges, |range| range.first);
            let hashes = complete_attempt(reader, |reads| {
                Ok(table
                    .load_unverified_buckets(&locations, reads)?
                    .hash_subtrees())
            })?;
            for (location, hash) in locations.into_iter().zip(hashes) {
                table.get_tree_mut(location).set_hash(location.node, hash);
            }
        }
        for index in 0..table.segments.len() {
            let buckets = table.list_buckets(&[table.segments[index].header.range()]);
            table.hash_ancestors(&buckets, u32::MAX, &mut Vec::new());
        }
        Ok(table)
    }
}
