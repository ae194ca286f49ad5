//! The reversible changes of one write set in one stripe.

use kiroa_types::{Key, prefetch_ahead};

use crate::{
    buffer::prefetch_line,
    layout::extract_bits,
    record::{RecordRef, Slot, ValuePool, compare_keys, count_packed_bytes},
    shape::PrefixRange,
};

/// An existing record is named by this many leading key bits, and its rank among the records of
/// the base version that share them.
pub(crate) const REFERENCE_BITS: u32 = 40;

/// The rank of a key that the base version lacks, or whose rank does not fit a byte.
pub(crate) const NO_RANK: u8 = u8::MAX;

/// The values of one key before and after a write set. They differ.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Change {
    pub(crate) key: Key,
    old_slot: Slot,
    new_slot: Slot,
    /// See [`REFERENCE_BITS`].
    pub(crate) rank: u8,
}

impl Change {
    #[inline(always)]
    pub(crate) fn get_prefix(&self) -> u64 {
        self.key.get_prefix()
    }

    /// Returns 1 if the change creates its record, -1 if it deletes it, and otherwise 0.
    #[inline(always)]
    pub(crate) fn count_added_records(&self) -> isize {
        isize::from(self.old_slot.is_absent()) - isize::from(self.new_slot.is_absent())
    }
}

/// Returns the range of the keys that share [`REFERENCE_BITS`] with `prefix`: its *neighbors*.
#[inline(always)]
pub(crate) fn find_neighborhood(prefix: u64) -> PrefixRange {
    PrefixRange::from_prefix(prefix, REFERENCE_BITS)
}

/// Summarizes the changes in one of a power-of-two number of equal parts of the stripe.
#[derive(Clone, Copy, Debug, Default)]
struct IndexEntry {
    /// Has a bit set for each of the 32 subdivisions of the part that holds a change.
    occupancy: u32,
    /// Index of the part's first change, if it has one.
    start: u32,
}

/// Sorted changes, with an index that rejects most other keys by one memory access.
#[derive(Debug, Default)]
pub(crate) struct StripeChanges {
    changes: Vec<Change>,
    pool: ValuePool,
    added_count: isize,
    /// The size of the changes as packed records with their new values.
    packed_bytes: usize,
    index: Vec<IndexEntry>,
    stripe_depth: u32,
    /// Number of key bits that select a part and its subdivision.
    index_bits: u32,
    /// Whether the base version was read from a paged stripe, which leaves the ranks meaningless.
    is_paged: bool,
}

impl StripeChanges {
    pub(crate) fn with_capacity(capacity: usize) -> Self {
        Self {
            changes: Vec::with_capacity(capacity),
            ..Self::default()
        }
    }

    /// Appends a change, unless the values are equal. `key` is above all earlier keys.
    #[inline(always)]
    pub(crate) fn push_change(
        &mut self,
        key: &Key,
        old_value: &[u8],
        new_value: &[u8],
        rank: Option<usize>,
    ) {
        let is_unchanged = match (
            <&[u8; 8]>::try_from(old_value),
            <&[u8; 8]>::try_from(new_value),
        ) {
            (Ok(old_counter), Ok(new_counter)) => old_counter == new_counter,
            _ => old_value == new_value,
        };
        if is_unchanged {
            return;
        }
        self.added_count += isize::from(old_value.is_empty()) - isize::from(new_value.is_empty());
        self.packed_bytes += count_packed_bytes((key, new_value));
        self.changes.push(Change {
            key: *key,
            old_slot: self.pool.store_value(old_value),
            new_slot: self.pool.store_value(new_value),
            rank: rank
                .and_then(|rank| rank.try_into().ok())
                .unwrap_or(NO_RANK),
        });
    }

    /// Returns the changes that lead from the result of `source` to that of `self`, which both apply
    /// to one version. They have no index and no ranks.
    pub(crate) fn subtract_changes(&self, source: &Self) -> Self {
        let mut difference = Self::with_capacity(self.changes.len() / 2);
        let revert_change = |difference: &mut Self, change: &Change| {
            let [old_value, new_value] = source.get_values(change);
            difference.push_change(&change.key, new_value, old_value, None);
        };
        let mut rest = &source.changes[..];
        for change in &self.changes {
            let [mut old_value, new_value] = self.get_values(change);
            while let Some((other, tail)) = rest.split_first()
                && let ordering = compare_keys(&other.key, &change.key)
                && ordering.is_le()
            {
                rest = tail;
                if ordering.is_eq() {
                    old_value = source.pool.get_value(&other.new_slot);
                    break;
                }
                revert_change(&mut difference, other);
            }
            difference.push_change(&change.key, old_value, new_value, None);
        }
        (rest.iter()).for_each(|change| revert_change(&mut difference, change));
        difference
    }

    /// Returns the changes of `self` and of `other`, which have no key in common. They have no index
    /// and no ranks.
    pub(crate) fn unite_changes(&self, other: &Self) -> Self {
        let mut changes = Vec::from_iter([self, other].into_iter().flat_map(|stripe| {
            (stripe.changes.iter()).map(|change| (&change.key, stripe.get_values(change)))
        }));
        changes.sort_by(|left, right| compare_keys(left.0, right.0));
        let mut united = Self::with_capacity(changes.len());
        for (key, [old_value, new_value]) in changes {
            united.push_change(key, old_value, new_value, None);
        }
        united
    }

    /// Returns the values before and after `change`.
    #[inline(always)]
    fn get_values<'a>(&'a self, change: &'a Change) -> [&'a [u8]; 2] {
        [&change.old_slot, &change.new_slot].map(|slot| self.pool.get_value(slot))
    }

    pub(crate) fn packed_bytes(&self) -> usize {
        self.packed_bytes
    }

    /// Iterates over the keys with their new values.
    #[inline(always)]
    pub(crate) fn iter_new_records(&self) -> impl Iterator<Item = RecordRef<'_>> {
        self.changes.iter().map(|change| {
            prefetch_ahead(change);
            (&change.key, self.pool.get_value(&change.new_slot))
        })
    }

    /// Builds the index, after the last change.
    pub(crate) fn finish(mut self, stripe_range: PrefixRange) -> Self {
        if self.changes.len() < self.changes.capacity() / 8 * 7 {
            self.changes.shrink_to_fit();
        }
        self.pool.shrink_to_fit();
        self.stripe_depth = stripe_range.depth;
        // The limit keeps neighbors in one subdivision.
        let part_count = self
            .changes
            .len()
            .div_ceil(2)
            .min(1 << 20)
            .next_power_of_two();
        self.index_bits = part_count.ilog2() + 5;
        if !self.changes.is_empty() {
            self.index = vec![IndexEntry::default(); part_count];
        }
        for start in (0..self.changes.len()).rev() {
            let (part, bit) = self.locate_prefix(self.changes[start].key.get_prefix());
            self.index[part] = IndexEntry {
                occupancy: self.index[part].occupancy | bit,
                start: start as u32,
            };
        }
        self
    }

    pub(crate) fn mark_paged(self) -> Self {
        Self {
            is_paged: true,
            ..self
        }
    }

    pub(crate) fn is_paged(&self) -> bool {
        self.is_paged
    }

    /// Returns the size of the allocations.
    pub(crate) fn count_bytes(&self) -> usize {
        self.changes.capacity() * size_of::<Change>()
            + size_of_val(&self.index[..])
            + self.pool.count_bytes()
    }

    #[inline(always)]
    fn locate_prefix(&self, prefix: u64) -> (usize, u32) {
        let position = extract_bits(prefix, self.stripe_depth, self.index_bits);
        (position / 32, 1 << (position % 32))
    }

    #[inline(always)]
    pub(crate) fn prefetch_index(&self, prefix: u64) {
        prefetch_line(
            self.index
                .as_ptr()
                .wrapping_add(self.locate_prefix(prefix).0),
        );
    }

    #[inline(always)]
    pub(crate) fn prefetch_candidates(&self, prefix: u64) {
        let (part, bit) = self.locate_prefix(prefix);
        if let Some(entry) = self.index.get(part) {
            let start = entry.start * u32::from(entry.occupancy & bit != 0);
            let first_change = self.changes.as_ptr().wrapping_add(start as usize);
            (0..3).for_each(|line| prefetch_line(first_change.wrapping_byte_add(64 * line)));
        }
    }

    /// Returns false for most prefixes that no change has, and true for all others.
    #[inline(always)]
    pub(crate) fn may_contain(&self, prefix: u64) -> bool {
        let (part, bit) = self.locate_prefix(prefix);
        (self.index.get(part)).is_some_and(|entry| entry.occupancy & bit != 0)
    }

    /// Returns the changes that may share `REFERENCE_BITS` with `prefix`: usually none.
    #[inline(always)]
    pub(crate) fn find_candidates(&self, prefix: u64) -> &[Change] {
        let (part, bit) = self.locate_prefix(prefix);
        let Some(entry) = self
            .index
            .get(part)
            .filter(|entry| entry.occupancy & bit != 0)
        else {
            return &[];
        };
        let next_entry = self.index[part + 1..]
            .iter()
            .take(4)
            .find(|entry| entry.occupancy != 0);
        &self.changes[entry.start as usize
            ..next_entry.map_or(self.changes.len(), |entry| entry.start as usize)]
    }

    /// Returns the view that yields the new values, or the old ones if `is_undo`.
    #[inline(always)]
    pub(crate) fn to_delta(&self, is_undo: bool) -> Delta<'_> {
        Delta {
            changes: self,
            is_undo,
        }
    }
}

/// Changes with the direction in which they apply.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Delta<'a> {
    pub(crate) changes: &'a StripeChanges,
    is_undo: bool,
}

impl<'a> Delta<'a> {
    #[inline(always)]
    pub(crate) fn list_changes(self) -> &'a [Change] {
        &self.changes.changes
    }

    pub(crate) fn count_added_records(self) -> isize {
        self.changes.added_count * self.get_sign()
    }

    /// Returns the factor of [`Change::count_added_records`] in this direction.
    pub(crate) fn get_sign(self) -> isize {
        if self.is_undo { -1 } else { 1 }
    }

    /// Returns the slot of the value after `change`. If that is pooled, it indexes the delta's pool.
    #[inline(always)]
    pub(crate) fn get_slot(self, change: &Change) -> Slot {
        match self.is_undo {
            true => change.old_slot,
            false => change.new_slot,
        }
    }

    /// Returns the value after `change`, which is one of this delta's.
    #[inline(always)]
    pub(crate) fn get_value(self, change: &'a Change) -> &'a [u8] {
        self.changes.pool.get_value(if self.is_undo {
            &change.old_slot
        } else {
            &change.new_slot
        })
    }

    /// Returns the value of `key` after the delta, if it changes.
    #[inline(always)]
    pub(crate) fn find_value(self, key: &Key) -> Option<&'a [u8]> {
        let candidates = self.changes.find_candidates(key.get_prefix());
        let index = candidates
            .binary_search_by(|change| compare_keys(&change.key, key))
            .ok()?;
        Some(self.get_value(&candidates[index]))
    }

    /// Returns the changes in `range`.
    #[inline(always)]
    pub(crate) fn select_changes(self, range: PrefixRange) -> &'a [Change] {
        let index_depth = self.changes.stripe_depth + self.changes.index_bits;
        let candidates = if range.depth >= index_depth {
            self.changes.find_candidates(range.first)
        } else {
            self.list_changes()
        };
        range.select_items(candidates, Change::get_prefix)
    }
}
