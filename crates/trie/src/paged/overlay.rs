//! The records of one segment that changed since its file was written, as one list for each bucket.

use super::bucket_tree::reserve_items;
use crate::{
    buffer::{prefetch_line, prefetch_lines},
    record::{Record, RecordRef, ValuePool, compare_keys},
    shape::PrefixRange,
};

/// The first entry of a bucket's list, which is sorted by key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Chain([u8; 4]);

impl Chain {
    pub(super) const EMPTY: Self = Self([u8::MAX; 4]);

    fn from_index(index: usize) -> Self {
        let index = u32::try_from(index).expect("an overlay has fewer than 2^32 records");
        Self(index.to_ne_bytes())
    }

    #[inline(always)]
    fn to_index(self) -> Option<usize> {
        (self != Self::EMPTY).then_some(u32::from_ne_bytes(self.0) as usize)
    }
}

/// 45 bytes. An absent value deletes the file's record.
#[derive(Clone, Copy, Debug)]
struct Entry {
    record: Record,
    next: Chain,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Overlay {
    entries: Vec<Entry>,
    pool: ValuePool,
}

impl Overlay {
    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn count_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<Entry>() + self.pool.count_bytes()
    }

    /// Starts to load the first entry of `chain`, and returns whether there is one.
    #[inline(always)]
    pub(super) fn prefetch_entry(&self, chain: Chain) -> bool {
        let index = chain.to_index();
        index
            .inspect(|&index| prefetch_lines::<2, _>(&self.entries[index..=index]))
            .is_some()
    }

    /// Starts to load the memory of the next new entry.
    #[inline(always)]
    pub(super) fn prefetch_end(&self) {
        prefetch_line(self.entries.as_ptr_range().end);
    }

    /// Returns `chain` without its first entry.
    #[inline(always)]
    pub(super) fn skip_entry(&self, chain: Chain) -> Chain {
        chain
            .to_index()
            .map_or(chain, |index| self.entries[index].next)
    }

    /// Lists the changes in `chain`; an empty value is a deletion.
    #[inline]
    pub(super) fn list_chain(&self, mut chain: Chain) -> impl Iterator<Item = RecordRef<'_>> {
        std::iter::from_fn(move || {
            let entry = &self.entries[chain.to_index()?];
            chain = entry.next;
            Some(self.pool.borrow_record(&entry.record))
        })
    }

    /// Lists all changes, in no order.
    pub(super) fn list_changes(&self) -> impl Iterator<Item = RecordRef<'_>> {
        let entries = self.entries.iter();
        entries.map(|entry| self.pool.borrow_record(&entry.record))
    }

    /// Puts sorted `changes` in `chain`, and returns its length.
    pub(super) fn insert_changes(&mut self, chain: &mut Chain, changes: &[RecordRef<'_>]) -> usize {
        reserve_items(&mut self.entries, changes.len());
        let (mut previous, mut rest, mut length): (Option<usize>, _, _) = (None, *chain, 0);
        for &(key, value) in changes {
            let compare = |entry: &Entry| compare_keys(&entry.record.key, key);
            while let Some(index) = rest
                .to_index()
                .filter(|&index| compare(&self.entries[index]).is_lt())
            {
                (previous, rest) = (Some(index), self.entries[index].next);
                length += 1;
            }
            if let Some(index) = rest
                .to_index()
                .filter(|&index| compare(&self.entries[index]).is_eq())
            {
                let slot = &mut self.entries[index].record.slot;
                self.pool.release_value(*slot);
                *slot = self.pool.store_value(value);
                continue;
            }
            let record = Record {
                key: *key,
                slot: self.pool.store_value(value),
            };
            let next = std::mem::replace(&mut rest, Chain::from_index(self.entries.len()));
            self.entries.push(Entry { record, next });
            match previous {
                Some(index) => self.entries[index].next = rest,
                None => *chain = rest,
            }
        }
        length + self.list_chain(rest).count()
    }

    /// Divides `chain`, whose keys are in `range`, between the halves of that.
    pub(super) fn split_chain(&mut self, chain: Chain, range: PrefixRange) -> [Chain; 2] {
        let (mut last_lower, mut rest) = (None, chain);
        while let Some(index) = rest.to_index()
            && range.find_side(self.entries[index].record.get_prefix()) == 0
        {
            (last_lower, rest) = (Some(index), self.entries[index].next);
        }
        let Some(index) = last_lower else {
            return [Chain::EMPTY, rest];
        };
        self.entries[index].next = Chain::EMPTY;
        [chain, rest]
    }
}
