//! Two filters that discard the accesses that conflict with no other, which are most of a block.
//!
//! Each keeps or drops whole classes, so the planner sees either all accesses of a class or none.

use zerocopy::little_endian::U32;

use crate::{
    FINGERPRINT_BITS,
    summary::{MODE_MASK, Summary, get_fingerprint},
};

/// Up to this size the [`ContentionFilter`] fits the L2 cache, and a [`RepeatFilter`] only adds time.
const MAX_UNFILTERED_ENTRIES: usize = 1 << 17;
/// Density of the [`RepeatFilter`]. A block of 200,000 transfers needs 1 MiB.
const ENTRIES_PER_WORD: usize = 6;
/// Size of the [`ContentionFilter`] for each entry. About one uncontended entry in ten passes.
const BUCKETS_PER_ENTRY: usize = 4;
/// Keeps a common entry from colliding when few others pass.
const MIN_BUCKET_COUNT: usize = 4096;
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

/// Iterates twice over each summary's common entries, because each stands for many accesses.
fn iter_common_lists<'a>(summaries: &[Summary<'a>]) -> impl Iterator<Item = &'a [U32]> {
    summaries.iter().flat_map(|summary| [summary.common; 2])
}

/// A blocked Bloom filter for a superset of the classes with more than one access. The low half of a
/// word marks the classes seen, and the high half those seen again.
struct RepeatFilter {
    words: Vec<u64>,
}

impl RepeatFilter {
    fn new(summaries: &[Summary<'_>], entry_count: usize) -> Self {
        let mut filter = Self {
            words: vec![0; entry_count / ENTRIES_PER_WORD + 1],
        };
        let entry_lists = summaries.iter().map(|summary| summary.entries);
        for entries in iter_common_lists(summaries).chain(entry_lists) {
            for entry in entries {
                let (index, bits) = filter.locate_bits(entry.get());
                let word = &mut filter.words[index];
                *word |= bits | (bits * u64::from(*word & bits == bits)) << 32;
            }
        }
        filter
    }

    /// Returns the word of `entry`'s class, and up to three bits of its low half.
    #[inline]
    fn locate_bits(&self, entry: u32) -> (usize, u64) {
        let fingerprint = get_fingerprint(entry);
        let index = (u64::from(fingerprint) * self.words.len() as u64) >> FINGERPRINT_BITS;
        let get_bit = |shift: u32| 1u32 << (fingerprint >> shift & 31);
        (
            index as usize,
            (get_bit(0) | get_bit(5) | get_bit(10)).into(),
        )
    }

    #[inline]
    fn is_repeated(&self, entry: u32) -> bool {
        let (index, bits) = self.locate_bits(entry);
        self.words[index] >> 32 & bits == bits
    }
}

/// Returns the accesses of `summary` that satisfy `is_selected`, in block order, stored in `buffer`.
/// Each transaction also gets the `common` entries.
#[inline]
fn select_accesses<'a>(
    summary: &Summary<'_>,
    first_transaction: u32,
    common: &[u32],
    buffer: &'a mut Vec<ContendedAccess>,
    is_selected: impl Fn(u32) -> bool,
) -> &'a [ContendedAccess] {
    let capacity = summary.entries.len() + common.len() * summary.transaction_count as usize;
    buffer.resize(capacity.max(buffer.len()), ContendedAccess::default());
    let selected = &mut buffer[..];
    let (mut count, mut transaction) = (0, first_transaction);
    summary.visit_transactions(|entries| {
        for &entry in common {
            selected[count] = ContendedAccess { transaction, entry };
            count += 1;
        }
        for entry in entries.iter().map(|entry| entry.get()) {
            // The store is unconditional, because a branch on the filter is unpredictable.
            selected[count] = ContendedAccess { transaction, entry };
            count += usize::from(is_selected(entry));
        }
        transaction += 1;
    });
    &buffer[..count]
}

/// Marks a superset of the classes that have conflicting accesses.
pub(crate) struct ContentionFilter {
    /// The length is a power of two.
    buckets: Vec<u8>,
    /// Present for a large block. The classes that it drops are not in `buckets`.
    repeat_filter: Option<RepeatFilter>,
}

impl ContentionFilter {
    pub(crate) fn new(summaries: &[Summary<'_>], entry_count: usize) -> Self {
        let repeat_filter = (entry_count > MAX_UNFILTERED_ENTRIES)
            .then(|| RepeatFilter::new(summaries, entry_count));
        let (mut repeated, mut buffer) = (Vec::new(), Vec::new());
        let entry_lists: Vec<&[U32]> = if let Some(filter) = &repeat_filter {
            for summary in summaries {
                let accesses = select_accesses(summary, 0, &[], &mut buffer, |entry| {
                    filter.is_repeated(entry)
                });
                repeated.extend(accesses.iter().map(|access| U32::new(access.entry)));
            }
            vec![&repeated]
        } else {
            summaries.iter().map(|summary| summary.entries).collect()
        };
        let listed_count: usize = entry_lists.iter().map(|entries| entries.len()).sum();
        let bucket_count = (listed_count * BUCKETS_PER_ENTRY).max(MIN_BUCKET_COUNT);
        let mut buckets = vec![0u8; bucket_count.next_power_of_two()];
        let mask = buckets.len() - 1;
        for entries in iter_common_lists(summaries).chain(entry_lists) {
            for entry in entries {
                let bucket = &mut buckets[get_fingerprint(entry.get()) as usize & mask];
                let mode = (entry.get() & MODE_MASK) as usize;
                *bucket = TRANSITIONS[(usize::from(*bucket) << 2 | mode) % TRANSITIONS.len()];
            }
        }
        Self {
            buckets,
            repeat_filter,
        }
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
        let mut common: Vec<_> = summary.common.iter().map(|entry| entry.get()).collect();
        common.retain(|&entry| is_contended(entry));
        let Some(filter) = &self.repeat_filter else {
            return select_accesses(summary, first_transaction, &common, buffer, is_contended);
        };
        select_accesses(summary, first_transaction, &common, buffer, |entry| {
            filter.is_repeated(entry) & is_contended(entry)
        })
    }
}
