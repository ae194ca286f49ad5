//! Adding keys to the cache, and evicting the entries that no block will use.

use kiroa_types::{Hash, Key};

use super::{Entry, MAX_DELTA_COUNT, PreparedKeys, find_bucket_range};
use crate::{
    bucket::MAX_DIVIDED_COUNT,
    buffer::prefetch_lines,
    changes::REFERENCE_BITS,
    subtree_hasher::SubtreeHasher,
    table::{
        BUCKET_LINES, BURST_SIZE, Table,
        lookup::{find_record, locate_runs},
    },
};

/// Buckets that are hashed together: enough to fill the lanes, few enough to stay in cache.
const BATCH_SIZE: usize = 4 * BURST_SIZE;

/// Returns the numbers of entries and of siblings that take half of `max_bytes`, so that vectors
/// which double stay within them. An entry has about three siblings.
fn compute_limits(max_bytes: usize) -> [usize; 2] {
    [
        max_bytes / 6 / (size_of::<u64>() + size_of::<Entry>()),
        max_bytes / 3 / size_of::<Hash>(),
    ]
}

/// The result of [`Table::prepare_keys`]. It is valid until the table changes.
#[derive(Default)]
pub(crate) struct Insertion {
    /// In key order. They index `siblings`.
    entries: Vec<Entry>,
    siblings: Vec<Hash>,
    /// The indexes of the entries that were named again.
    renewed_indexes: Vec<usize>,
}

impl Table {
    /// Looks up and hashes the buckets of `keys`, whose prefixes are ascending and distinct, as far
    /// as their entries fit `max_bytes`. The keys of an overfull bucket are left out.
    pub(crate) fn prepare_keys(&self, keys: &[&Key], max_bytes: usize) -> Insertion {
        let (mut insertion, mut new_keys) = (Insertion::default(), Vec::with_capacity(keys.len()));
        let get_key = |index: usize| keys[index];
        (self.prepared).visit_entries(keys.len(), get_key, |index, entry| match entry {
            Some(entry_index) => insertion.renewed_indexes.push(entry_index),
            None => new_keys.push(keys[index]),
        });
        let kept_count = match self.prepared.is_eviction_due() {
            true => 0,
            false => self.prepared.entries.len(),
        };
        new_keys.truncate(compute_limits(max_bytes)[0].saturating_sub(kept_count));
        insertion.entries.reserve(new_keys.len());
        for batch in new_keys.chunks(BATCH_SIZE) {
            self.append_entries(batch, &mut insertion);
        }
        insertion
    }

    fn append_entries(&self, keys: &[&Key], insertion: &mut Insertion) {
        let (shape, records) = (self.shape, self.buckets.get_all_records());
        // The entry and the bucket of each key that exists.
        let mut present = Vec::with_capacity(keys.len());
        for burst in keys.chunks(BURST_SIZE) {
            let locations = locate_runs(burst.len(), |index| (self, burst[index].get_prefix()));
            for location in &locations[..burst.len()] {
                prefetch_lines::<BUCKET_LINES, _>(&records[location.entry.to_range()]);
            }
            for (&&key, location) in burst.iter().zip(&locations) {
                let (run, depth) = (location.entry.to_range(), location.depth);
                if run.len() > MAX_DIVIDED_COUNT
                    || depth > find_bucket_range(shape, key.get_prefix()).depth
                {
                    continue;
                }
                let mut entry = Entry {
                    key,
                    is_valid: true,
                    ..Entry::default()
                };
                if let Some(offset) = find_record(&records[run.clone()], &key) {
                    entry.record_index = (run.start + offset) as u32;
                    entry.slot = records[run.start + offset].slot;
                    present.push((insertion.entries.len(), offset, depth, run));
                }
                insertion.entries.push(entry);
            }
        }
        SubtreeHasher::with_thread_local(|hasher| {
            let subtrees = present.iter().map(|(.., depth, run)| (*depth, run.clone()));
            hasher.hash_subtrees(records, self.buckets.pool(), subtrees);
            for (subtree_index, &(entry_index, offset, depth, _)) in present.iter().enumerate() {
                let (entry, start) = (
                    &mut insertion.entries[entry_index],
                    insertion.siblings.len(),
                );
                (insertion.siblings).extend(hasher.iter_siblings(subtree_index, offset));
                let sibling_count = insertion.siblings.len() - start;
                (entry.first_sibling, entry.sibling_count) = (start as u32, sibling_count as u8);
                // A leaf down to this depth has no neighbor.
                entry.is_valid = depth as usize + sibling_count <= REFERENCE_BITS as usize
                    && !entry.slot.is_pooled();
            }
        });
    }

    /// Adds the entries of `insertion`, as far as the cache stays within `max_bytes`.
    pub(crate) fn insert_prepared_keys(&mut self, mut insertion: Insertion, max_bytes: usize) {
        let prepared = &mut self.prepared;
        let [max_entry_count, max_sibling_count] = compute_limits(max_bytes);
        let is_eviction_due = prepared.is_eviction_due();
        prepared.last_expiry = prepared.delta_count + MAX_DELTA_COUNT;
        let expiry = prepared.last_expiry as u8;
        for &index in &insertion.renewed_indexes {
            prepared.entries[index].expiry = expiry;
        }
        if is_eviction_due {
            prepared.evict_entries();
        }
        insertion.entries.retain_mut(|entry| {
            let siblings = &insertion.siblings[entry.locate_siblings()];
            let has_room = prepared.siblings.len() + siblings.len() <= max_sibling_count
                && prepared.prefixes.len() < max_entry_count;
            if entry.is_valid && has_room {
                (entry.first_sibling, entry.expiry) = (prepared.siblings.len() as u32, expiry);
                prepared.siblings.extend_from_slice(siblings);
                prepared.prefixes.push(0);
            }
            entry.is_valid && has_room
        });
        prepared.merge_entries(&insertion.entries);
    }
}

impl PreparedKeys {
    /// Returns whether a delta followed the last insertion. Nothing else ends an entry.
    fn is_eviction_due(&self) -> bool {
        self.last_expiry < self.delta_count + MAX_DELTA_COUNT
    }

    /// Removes the invalid and the expired entries.
    fn evict_entries(&mut self) {
        let (mut entry_count, mut sibling_count) = (0, 0);
        for index in 0..self.entries.len() {
            let entry = self.entries[index];
            let remaining_count = entry.expiry.wrapping_sub(self.delta_count as u8);
            let is_kept = entry.is_valid & (1..=MAX_DELTA_COUNT).contains(&remaining_count.into());
            (self.entries[entry_count], self.prefixes[entry_count]) = (entry, self.prefixes[index]);
            entry_count += usize::from(is_kept);
            sibling_count += usize::from(is_kept) * usize::from(entry.sibling_count);
        }
        self.entries.truncate(entry_count);
        self.prefixes.truncate(entry_count);
        if 2 * sibling_count < self.siblings.len() {
            let mut siblings = Vec::with_capacity(sibling_count);
            for entry in &mut self.entries {
                let start = siblings.len();
                siblings.extend_from_slice(&self.siblings[entry.locate_siblings()]);
                entry.first_sibling = start as u32;
            }
            // The allocation stays, so that the next keys cause no page fault.
            self.siblings.clear();
            self.siblings.append(&mut siblings);
        }
    }

    /// Merges the sorted `new_entries`, for which `prefixes` has room at its end. Of two entries
    /// with one prefix only the first is ever found, and the other expires.
    fn merge_entries(&mut self, new_entries: &[Entry]) {
        let mut old_end = self.entries.len();
        self.entries.extend_from_slice(new_entries);
        for (lower_count, entry) in new_entries.iter().enumerate().rev() {
            let prefix = entry.key.get_prefix();
            while old_end > 0 && self.prefixes[old_end - 1] >= prefix {
                old_end -= 1;
                self.entries[old_end + lower_count + 1] = self.entries[old_end];
                self.prefixes[old_end + lower_count + 1] = self.prefixes[old_end];
            }
            self.entries[old_end + lower_count] = *entry;
            self.prefixes[old_end + lower_count] = prefix;
        }
    }
}
