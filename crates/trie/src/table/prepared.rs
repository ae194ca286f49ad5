//! A cache of the records of keys that a block is about to change, each with the sibling hashes
//! between its leaf and its bucket. See `journal/prepared-keys.md`.
//!
//! A valid entry describes the table as it is: every change of a bucket invalidates the entries of
//! its keys, except the entry through which the change was made.

mod hashing;
mod insertion;

use std::ops::Range;

use kiroa_types::{Hash, Key};

use super::Table;
use crate::{
    buffer::{prefetch_line, prefetch_lines},
    changes::{Change, Delta},
    record::Slot,
    shape::{PrefixRange, Shape},
};

/// An entry is kept for this many deltas after its key was last named. A block takes one or two.
const MAX_DELTA_COUNT: u64 = 8;
/// Number of prefixes that one step of a search compares.
const SEARCH_WIDTH: usize = 8;
/// A loop over scattered entries or records prefetches this many items ahead.
const PREFETCH_DISTANCE: usize = 24;

#[derive(Clone, Copy, Debug, Default)]
struct Entry {
    key: Key,
    /// An inline value, or absent. A record that exists has no neighbor, so its rank is 0.
    slot: Slot,
    is_valid: bool,
    /// The entry is evicted once the low bits of `PreparedKeys::delta_count` reach this value.
    expiry: u8,
    /// The number of levels from the bucket down to the leaf.
    sibling_count: u8,
    /// The index in `PreparedKeys::siblings` of the leaf's sibling. The higher ones follow it.
    first_sibling: u32,
    record_index: u32,
}

impl Entry {
    #[inline(always)]
    fn locate_siblings(&self) -> Range<usize> {
        self.first_sibling as usize..self.first_sibling as usize + usize::from(self.sibling_count)
    }
}

#[derive(Debug, Default)]
pub(crate) struct PreparedKeys {
    /// The ascending prefixes of the keys of `entries`.
    prefixes: Vec<u64>,
    entries: Vec<Entry>,
    /// Also holds those of evicted entries, until they are the majority.
    siblings: Vec<Hash>,
    /// The number of deltas that the table has applied.
    delta_count: u64,
    /// The `delta_count` at which the newest entry expires.
    last_expiry: u64,
}

/// The index of an entry whose value was replaced, and whose bucket has no other change.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PreparedChange(u32);

/// Returns the keys of the bucket that covers `prefix`.
#[inline(always)]
fn find_bucket_range(shape: Shape, prefix: u64) -> PrefixRange {
    PrefixRange::from_prefix(
        prefix,
        shape.range.depth + shape.find_bucket(prefix).ilog2(),
    )
}

impl PreparedKeys {
    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(super) fn get_prefix(&self, change: PreparedChange) -> u64 {
        self.prefixes[change.0 as usize]
    }

    /// Returns the size of the allocations.
    pub(crate) fn count_bytes(&self) -> usize {
        self.prefixes.capacity() * size_of::<u64>()
            + self.entries.capacity() * size_of::<Entry>()
            + self.siblings.capacity() * size_of::<Hash>()
    }

    /// Returns the index of the first entry from `start` on whose prefix is not below `prefix`.
    #[inline(always)]
    fn find_index(&self, mut start: usize, prefix: u64) -> usize {
        let count_lower = |window: &[u64]| window.iter().filter(|&&it| it < prefix).count();
        while let Some(window) = self.prefixes[start..].first_chunk::<SEARCH_WIDTH>() {
            let lower_count = count_lower(window);
            start += lower_count;
            if lower_count < SEARCH_WIDTH {
                return start;
            }
        }
        start + count_lower(&self.prefixes[start..])
    }

    /// Calls `visit` with the index of each of `key_count` ascending keys, and that of its valid
    /// entry if it has one.
    #[inline(always)]
    fn visit_entries<'k>(
        &self,
        key_count: usize,
        get_key: impl Fn(usize) -> &'k Key,
        mut visit: impl FnMut(usize, Option<usize>),
    ) {
        let mut start = 0;
        let find_start = |index| {
            start = self.find_index(start, get_key(index).get_prefix());
            start
        };
        let starts: Vec<_> = (0..key_count).map(find_start).collect();
        for (index, &start) in starts.iter().enumerate() {
            if let Some(&later) = starts.get(index + PREFETCH_DISTANCE) {
                prefetch_lines::<2, _>(self.entries.get(later..=later).unwrap_or(&[]));
            }
            let is_match = |entry: &Entry| entry.is_valid && entry.key == *get_key(index);
            let has_entry = self.entries.get(start).is_some_and(is_match);
            visit(index, has_entry.then_some(start));
        }
    }

    /// Calls `visit` with the index of each of `key_count` ascending keys, and its value if it is
    /// prepared. A record of such a key has no neighbor.
    #[inline(always)]
    pub(crate) fn visit_values<'a, 'k>(
        &'a self,
        key_count: usize,
        get_key: impl Fn(usize) -> &'k Key,
        mut visit: impl FnMut(usize, Option<&'a [u8]>),
    ) {
        self.visit_entries(key_count, get_key, |index, entry_index| {
            let entry = entry_index.map(|entry_index| &self.entries[entry_index]);
            visit(index, entry.map(|entry| entry.slot.as_inline_bytes()));
        });
    }

    /// Invalidates the entries in `range` that are below `lower_end`, or from `upper_start` on.
    #[inline(always)]
    fn invalidate_adjacent(&mut self, range: PrefixRange, lower_end: usize, upper_start: usize) {
        let is_in_range = |index: &usize| range.contains(self.prefixes[*index]);
        for index in (0..lower_end).rev().take_while(is_in_range) {
            self.entries[index].is_valid = false;
        }
        for index in (upper_start..self.prefixes.len()).take_while(is_in_range) {
            self.entries[index].is_valid = false;
        }
    }

    /// Ends a delta, which changed the buckets of `dirty_prefixes` without their entries, and has
    /// left the table with `shape`. Removes those of `changes` that are in such a bucket.
    pub(super) fn finish_delta(
        &mut self,
        shape: Shape,
        dirty_prefixes: &mut [u64],
        changes: &mut Vec<PreparedChange>,
    ) {
        if self.is_empty() {
            return;
        }
        self.delta_count += 1;
        if self.delta_count > self.last_expiry && changes.is_empty() {
            *self = Self::default();
            return;
        }
        dirty_prefixes.sort();
        let (mut index, mut previous_range) = (0, None);
        for &prefix in &*dirty_prefixes {
            let range = find_bucket_range(shape, prefix);
            if previous_range.replace(range) != Some(range) {
                index = self.find_index(index, prefix);
                self.invalidate_adjacent(range, index, index);
            }
        }
        changes.retain(|change| self.entries[change.0 as usize].is_valid);
    }
}

impl Table {
    pub(crate) fn prepared(&self) -> &PreparedKeys {
        &self.prepared
    }

    /// Applies each change of `delta` that is the only one in its bucket, and only replaces the
    /// value of a prepared record by another inline one. Returns those, and all other changes.
    pub(super) fn apply_prepared_changes<'a>(
        &mut self,
        delta: Delta<'a>,
    ) -> (Vec<PreparedChange>, Vec<&'a Change>) {
        let (changes, shape, prepared) = (delta.list_changes(), self.shape, &mut self.prepared);
        if prepared.is_empty() {
            return (Vec::new(), changes.iter().collect());
        }
        let (mut hits, mut misses) = (Vec::with_capacity(changes.len()), Vec::new());
        let get_key = |index: usize| &changes[index].key;
        prepared.visit_entries(changes.len(), get_key, |index, entry_index| {
            let (change, slot) = (&changes[index], delta.get_slot(&changes[index]));
            let range = find_bucket_range(shape, change.get_prefix());
            let is_in_bucket = |other: usize| {
                (changes.get(other)).is_some_and(|other| range.contains(other.get_prefix()))
            };
            let is_simple = change.count_added_records() == 0
                && !slot.is_pooled()
                && !is_in_bucket(index.wrapping_sub(1))
                && !is_in_bucket(index + 1);
            match entry_index.filter(|_| is_simple) {
                Some(entry_index) => hits.push((entry_index, slot, range)),
                None => misses.push(change),
            }
        });
        let record_count = self.buckets.get_all_records().len();
        let records = self.buckets.get_records_mut(0..record_count);
        for (index, &(entry_index, slot, range)) in hits.iter().enumerate() {
            if let Some(&(later, ..)) = hits.get(index + PREFETCH_DISTANCE) {
                let record = &records[prepared.entries[later].record_index as usize];
                prefetch_line(record);
                prefetch_line(
                    std::ptr::from_ref(record)
                        .wrapping_add(1)
                        .wrapping_byte_sub(1),
                );
            }
            let entry = &mut prepared.entries[entry_index];
            let record = &mut records[entry.record_index as usize];
            assert_eq!(record.key, entry.key, "a valid entry names its record");
            (record.slot, entry.slot) = (slot, slot);
            // The block for which the key was named has come.
            entry.expiry = prepared.delta_count as u8;
            prepared.invalidate_adjacent(range, entry_index, entry_index + 1);
        }
        let hits = hits.into_iter().map(|hit| PreparedChange(hit.0 as u32));
        (hits.collect(), misses)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::changes::StripeChanges;

    #[test]
    fn change_is_prepared_until_another_key_of_its_bucket_changes() {
        let keys = [1, 2].map(|byte| Hash([byte; 32]));
        let records = keys.each_ref().map(|key| (key, &[1][..]));
        let mut table = Table::from_records(PrefixRange::ALL, &records);
        let insertion = table.prepare_keys(&keys.each_ref(), 1 << 20);
        table.insert_prepared_keys(insertion, 1 << 20);
        for (key, value, expected_count) in [(0, 2, 1), (0, 3, 1), (1, 2, 0), (0, 4, 0)] {
            let (key, mut changes) = (&keys[key], StripeChanges::default());
            changes.push_change(key, table.get_value(key), &[value], None);
            let prepared_changes = table.apply_last_delta(changes.to_delta(false), &mut Vec::new());
            assert_eq!(prepared_changes.len(), expected_count);
            assert_eq!(table.get_value(key), [value]);
        }
    }
}
