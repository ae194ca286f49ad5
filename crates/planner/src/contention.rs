//! A filter that discards the accesses that conflict with no other, which are most of a block.

use crate::summary::{MODE_MASK, Summary, get_fingerprint};

/// Filter size for each entry. About one uncontended access in ten passes at this density.
const BUCKETS_PER_ENTRY: usize = 4;
/// Bucket bit that records a conflict. The bits below it record the modes seen.
const CONFLICT: u8 = 8;

/// The next bucket state, indexed by `state << 2 | mode`. Only read-read and credit-credit pairs
/// do not conflict.
const TRANSITIONS: [u8; 64] = {
    let mut table = [0; 64];
    let mut index = 0;
    while index < table.len() {
        let (state, mode) = (index as u8 >> 2, index as u8 & 3);
        let is_compatible = state == 0 || (state == mode && mode != 3);
        table[index] = if is_compatible { mode } else { CONFLICT };
        index += 1;
    }
    table
};

/// An access that may conflict with another.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ContendedAccess {
    /// Block index of the transaction.
    pub(crate) transaction: u32,
    /// The summary entry.
    pub(crate) entry: u32,
}

/// Marks a superset of the classes that have conflicting accesses. It marks whole classes, so the
/// planner sees either all accesses of a class or none.
pub(crate) struct ContentionFilter {
    /// The length is a power of two.
    buckets: Vec<u8>,
}

impl ContentionFilter {
    pub(crate) fn new(summaries: &[Summary<'_>], entry_count: usize) -> Self {
        let mut buckets = vec![0u8; (entry_count * BUCKETS_PER_ENTRY).next_power_of_two()];
        let mask = buckets.len() - 1;
        for summary in summaries {
            // A common entry stands for many accesses, so it is recorded twice.
            for entries in [summary.common, summary.common, summary.entries] {
                for entry in entries {
                    let bucket = &mut buckets[get_fingerprint(entry.get()) as usize & mask];
                    let mode = (entry.get() & MODE_MASK) as usize;
                    *bucket = TRANSITIONS[(usize::from(*bucket) << 2 | mode) % TRANSITIONS.len()];
                }
            }
        }
        Self { buckets }
    }

    /// Returns the number of buckets with a conflict, which approximates the number of classes.
    pub(crate) fn count_conflicts(&self) -> usize {
        let count_chunk = |chunk: &[u8]| chunk.iter().map(|state| state / CONFLICT).sum::<u8>();
        self.buckets
            .chunks(128)
            .map(|chunk| usize::from(count_chunk(chunk)))
            .sum()
    }

    /// Returns the contended accesses of `summary` in block order, stored in `buffer`.
    pub(crate) fn select_accesses<'a>(
        &self,
        summary: &Summary<'_>,
        first_transaction: u32,
        buffer: &'a mut Vec<ContendedAccess>,
    ) -> &'a [ContendedAccess] {
        let buckets = &self.buckets[..];
        let is_contended =
            |entry: u32| buckets[get_fingerprint(entry) as usize & (buckets.len() - 1)] == CONFLICT;
        let mut common = summary.common.to_vec();
        common.retain(|entry| is_contended(entry.get()));
        let capacity = summary.entries.len() + common.len() * summary.transaction_count as usize;
        buffer.resize(capacity.max(buffer.len()), ContendedAccess::default());
        let selected = &mut buffer[..];
        let (mut count, mut transaction) = (0, first_transaction);
        summary.visit_transactions(|entries| {
            // The store is unconditional, because a branch on the filter is unpredictable.
            let mut select_entry = |entry: u32| {
                selected[count] = ContendedAccess { transaction, entry };
                count += usize::from(is_contended(entry));
            };
            common.iter().for_each(|entry| select_entry(entry.get()));
            entries.iter().for_each(|entry| select_entry(entry.get()));
            transaction += 1;
        });
        &buffer[..count]
    }
}
