//! Finding many keys together, so that their cache misses overlap.
//!
//! An access that misses the TLB retires only after its page walk, so walks overlap only if few
//! instructions lie between them. Hence the short loops: see `journal/trie-lookups.md`.

use std::ops::Range;

use kiroa_types::Key;

use super::{Table, find_entry_index};
use crate::{
    bucket::{BucketEntry, PART_BITS},
    buffer::prefetch_lines,
    changes::REFERENCE_BITS,
    layout::extract_bits,
    record::{Record, compare_keys},
};

/// Number of buckets that are prefetched together. Their cache lines fit the L1 cache.
pub(crate) const BURST_SIZE: usize = 64;
/// Number of cache lines prefetched for a part of a bucket: about three records.
const PART_LINES: usize = 3;
/// Longer runs are searched by bisection.
const MAX_SCAN_RECORDS: usize = 16;

/// The run that covers a prefix.
#[derive(Clone, Copy, Default)]
pub(super) struct Location {
    pub(super) entry: BucketEntry,
    pub(super) depth: u32,
}

impl Location {
    /// Returns the indexes of a few records that include all with `prefix`.
    #[inline(always)]
    pub(super) fn select_part(self, prefix: u64) -> Range<usize> {
        (self.entry).select_part(extract_bits(prefix, self.depth, PART_BITS))
    }

    /// Returns whether the part of a prefix includes all of its neighbors.
    #[inline(always)]
    fn has_all_neighbors(self) -> bool {
        self.depth + PART_BITS <= REFERENCE_BITS
    }
}

/// A few records that include all with one prefix.
#[derive(Clone, Copy, Default)]
pub(crate) struct Candidates<'a> {
    pub(crate) records: &'a [Record],
    pub(crate) has_all_neighbors: bool,
}

impl<'a> Candidates<'a> {
    /// Returns the value of `key` in `table`; empty if it is absent.
    #[inline(always)]
    pub(crate) fn find_value(self, table: &'a Table, key: &Key) -> &'a [u8] {
        let get_value = |index: usize| table.buckets.pool().get_value(&self.records[index].slot);
        find_record(self.records, key).map_or(&[], get_value)
    }
}

/// Locates up to [`BURST_SIZE`] prefixes. `get_request` returns each with its table.
#[inline(always)]
pub(super) fn locate_runs<'a>(
    request_count: usize,
    get_request: impl Fn(usize) -> (&'a Table, u64),
) -> [Location; BURST_SIZE] {
    let empty_entry = BucketEntry::default();
    let (mut entries, mut locations) = (
        [&empty_entry; BURST_SIZE],
        [Location::default(); BURST_SIZE],
    );
    for index in 0..request_count {
        let (table, prefix) = get_request(index);
        let node = table.shape.find_bucket(prefix);
        entries[index] = &table.entries[find_entry_index(node)];
        locations[index].depth = table.shape.range.depth + node.ilog2();
    }
    for (location, entry) in locations.iter_mut().zip(&entries[..request_count]) {
        location.entry = **entry;
    }
    let (mut pending, mut pending_count) = ([0u8; BURST_SIZE], 0);
    for (index, location) in locations[..request_count].iter().enumerate() {
        pending[pending_count] = index as u8;
        pending_count += usize::from(location.entry.get_branch().is_some());
    }
    // Each round descends one level under every branch.
    while pending_count > 0 {
        for (entry, &index) in entries.iter_mut().zip(&pending[..pending_count]) {
            let ((table, prefix), location) =
                (get_request(index.into()), locations[usize::from(index)]);
            let children = table
                .buckets
                .get_children(location.entry.get_branch().unwrap_or(0));
            *entry = &children[extract_bits(prefix, location.depth, 1)];
        }
        for position in 0..std::mem::take(&mut pending_count) {
            let location = &mut locations[usize::from(pending[position])];
            (location.entry, location.depth) = (*entries[position], location.depth + 1);
            pending[pending_count] = pending[position];
            pending_count += usize::from(location.entry.get_branch().is_some());
        }
    }
    locations
}

/// Returns and prefetches the candidates of up to [`BURST_SIZE`] prefixes. `get_request` returns
/// each with its table.
#[inline(always)]
pub(crate) fn locate_candidates<'a>(
    request_count: usize,
    get_request: impl Fn(usize) -> (&'a Table, u64),
) -> [Candidates<'a>; BURST_SIZE] {
    let locations = locate_runs(request_count, &get_request);
    let mut located = [Candidates::default(); BURST_SIZE];
    for index in 0..request_count {
        let (table, prefix) = get_request(index);
        let all_records = table.buckets.get_all_records();
        let records = &all_records[locations[index].select_part(prefix)];
        located[index] = Candidates {
            // An empty part must not cause a cache miss.
            records: std::hint::select_unpredictable(
                records.is_empty(),
                &all_records[..0],
                records,
            ),
            has_all_neighbors: locations[index].has_all_neighbors(),
        };
    }
    for candidates in &located[..request_count] {
        prefetch_lines::<PART_LINES, _>(candidates.records);
    }
    located
}

impl Table {
    /// Calls `visit` with each of `items` and, mutably, a few records that include either all
    /// neighbors of its prefix or none. It may change only values that are stored in their record.
    #[inline]
    pub(crate) fn visit_neighbors_mut<T>(
        &mut self,
        items: &[T],
        get_prefix: impl Fn(&T) -> u64,
        mut visit: impl FnMut(&T, &mut [Record]),
    ) {
        self.prepared = Default::default();
        for burst in items.chunks(BURST_SIZE) {
            let locations = locate_runs(burst.len(), |index| (&*self, get_prefix(&burst[index])));
            let get_range = |index: usize| match locations[index].has_all_neighbors() {
                true => locations[index].select_part(get_prefix(&burst[index])),
                false => 0..0,
            };
            for index in 0..burst.len() {
                prefetch_lines::<PART_LINES, _>(&self.buckets.get_all_records()[get_range(index)]);
            }
            for (index, item) in burst.iter().enumerate() {
                visit(item, self.buckets.get_records_mut(get_range(index)));
            }
        }
    }
}

#[inline(always)]
pub(super) fn find_record(records: &[Record], key: &Key) -> Option<usize> {
    if records.len() > MAX_SCAN_RECORDS {
        return records
            .binary_search_by(|record| compare_keys(&record.key, key))
            .ok();
    }
    records
        .iter()
        .position(|record| record.key.0[..8] == key.0[..8] && record.key == *key)
}
