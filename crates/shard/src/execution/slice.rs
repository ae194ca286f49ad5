//! Transactions with their access sets, and the base values that they read.

use std::sync::Arc;

use bytes::Bytes;
use kiroa_planner::{Fingerprinter, SliceClasses};
use kiroa_protocol::SlicePlacement;
use kiroa_types::{
    AccessMode, AccessSets, BlockContext, Key, KeyList, Partitioning, Runtime, ValueList,
};

use super::key_table::KeyTable;

/// What all slices of one attempt share.
pub struct SliceContext {
    /// The transaction logic.
    pub runtime: Arc<dyn Runtime>,
    /// The block's height and fee recipient.
    pub block: BlockContext,
    /// The height at which the slices prefetch. Only in a chain can it be below the base.
    pub read_height: u64,
    /// Whether the block has a serial executor, which selects the kind of summary and program.
    pub is_chained: bool,
    /// Whether a summary has a [`KeyDigest`](kiroa_planner::KeyDigest).
    pub has_key_digests: bool,
    /// Maps keys to classes.
    pub fingerprinter: Fingerprinter,
    /// Divides reads and outputs.
    pub partitioning: Partitioning,
    /// Every slice of the block, contiguous and in block order; at most `MAX_SLICES`.
    pub placements: Vec<SlicePlacement>,
    /// See [`ShardOptions::min_early_update_count`](crate::ShardOptions::min_early_update_count).
    pub min_early_update_count: usize,
}

/// Transactions in block order, with their access sets.
pub(super) struct DeclaredTransactions {
    pub(super) transactions: Arc<[Bytes]>,
    /// A prepared slice of a chain has only their `ends`.
    pub(super) sets: AccessSets,
    /// One for each access. A slice of a chain needs none.
    pub(super) fingerprints: Vec<u32>,
}

/// Returns the fingerprint of each access of `sets`.
pub(super) fn compute_fingerprints(sets: &AccessSets, fingerprinter: &Fingerprinter) -> Vec<u32> {
    let keys = sets.accesses.iter().map(|access| &access.key);
    keys.map(|key| fingerprinter.compute_fingerprint(key))
        .collect()
}

impl DeclaredTransactions {
    pub(super) fn new(context: &SliceContext, transactions: Arc<[Bytes]>) -> Self {
        let borrowed: Vec<&[u8]> = transactions.iter().map(AsRef::as_ref).collect();
        let mut sets = AccessSets::default();
        context
            .runtime
            .declare_accesses(&context.block, &borrowed, &mut sets);
        let fingerprints = compute_fingerprints(&sets, &context.fingerprinter);
        Self {
            transactions,
            sets,
            fingerprints,
        }
    }
}

/// A slice's distinct keys, and the position of their base values in the concatenation of its read
/// replies.
#[derive(Clone)]
pub(super) struct ReadLayout {
    /// Every key of the slice. A slice of a chain waits long for its program, so the hash table
    /// that found them is not kept.
    pub(super) keys: Vec<Key>,
    /// For each access, the index of its key.
    pub(super) key_indexes: Vec<u32>,
    /// For each access, its mode. The access sets hold these too, but in 33 times as many bytes.
    pub(super) access_modes: Vec<AccessMode>,
    /// For each key, the mode of all its accesses, or a write if they differ.
    pub(super) key_modes: Vec<AccessMode>,
    /// For each key, the index of its base value, or [`NOT_READ`] if it is only credited.
    value_indexes: Vec<u32>,
    /// Number of keys read from each partition.
    key_counts: Vec<usize>,
}

const NOT_READ: u32 = u32::MAX;

impl ReadLayout {
    /// Returns the layout and the distinct keys to read from each partition.
    pub(super) fn new(
        sets: &AccessSets,
        fingerprints: &[u32],
        partitioning: Partitioning,
    ) -> (Self, Vec<KeyList>) {
        let accesses = &sets.accesses;
        let mut table = KeyTable::with_capacity(accesses.len());
        let key_indexes = table.intern_accesses(accesses, fingerprints);
        let mut value_indexes = vec![NOT_READ; table.keys().len()];
        let mut key_counts = vec![0; partitioning.partition_count().into()];
        let mut key_modes = Vec::with_capacity(value_indexes.len());
        // Each read key first gets its index within its partition.
        for (access, &key_index) in std::iter::zip(accesses, &key_indexes) {
            match key_modes.get_mut(key_index as usize) {
                None => key_modes.push(access.mode),
                Some(mode) if *mode != access.mode => *mode = AccessMode::Write,
                Some(_) => {}
            }
            let value_index = &mut value_indexes[key_index as usize];
            if access.mode != AccessMode::Credit && *value_index == NOT_READ {
                let count = &mut key_counts[usize::from(partitioning.find_partition(&access.key))];
                *value_index = std::mem::replace(count, *count + 1) as u32;
            }
        }
        let starts: Vec<usize> = key_counts
            .iter()
            .scan(0, |total, count| {
                Some(std::mem::replace(total, *total + count))
            })
            .collect();
        let mut sorted_keys = vec![[0; 32]; key_counts.iter().sum()];
        for (key, value_index) in table.keys().iter().zip(&mut value_indexes) {
            if *value_index != NOT_READ {
                *value_index += starts[usize::from(partitioning.find_partition(key))] as u32;
                sorted_keys[*value_index as usize] = key.0;
            }
        }
        let mut rest = Bytes::from(sorted_keys.into_flattened());
        let key_lists = key_counts
            .iter()
            .map(|count| KeyList::try_from(rest.split_to(count * 32)).expect("keys are whole"))
            .collect();
        let layout = Self {
            access_modes: accesses.iter().map(|access| access.mode).collect(),
            key_modes,
            keys: table.into_keys(),
            key_indexes,
            value_indexes,
            key_counts,
        };
        (layout, key_lists)
    }

    /// Returns the classes of the keys, for a chain's planner.
    pub(super) fn classify_keys(&self, fingerprinter: &Fingerprinter) -> SliceClasses {
        let fingerprints = self
            .keys
            .iter()
            .map(|key| fingerprinter.compute_fingerprint(key));
        SliceClasses::new(
            fingerprints.zip(self.key_modes.iter().copied()),
            self.key_indexes.len(),
        )
    }

    /// Returns the modes and the key indexes of the transaction with `index` in `sets`.
    #[inline(always)]
    pub(super) fn get_slots(&self, sets: &AccessSets, index: usize) -> (&[AccessMode], &[u32]) {
        let range = sets.get_range(index);
        (&self.access_modes[range.clone()], &self.key_indexes[range])
    }

    /// Returns the index of the base value of `access`, which must not be a credit.
    #[inline]
    pub(super) fn get_value_index(&self, access: usize) -> u32 {
        self.value_indexes[self.key_indexes[access] as usize]
    }

    /// Returns the index of each key's value, which is [`u32::MAX`] if the slice only credits that key.
    pub(super) fn value_indexes(&self) -> &[u32] {
        &self.value_indexes
    }

    /// Returns whether `lists` have one value for each key that was read.
    pub(super) fn is_answered_by(&self, lists: &[ValueList]) -> bool {
        (lists.iter().map(ValueList::len)).eq(self.key_counts.iter().copied())
    }

    /// Concatenates `lists`, if they answer the reads.
    pub(super) fn collect_values<'a>(&self, lists: &'a [ValueList]) -> Option<Vec<&'a [u8]>> {
        let mut values = Vec::with_capacity(self.count_keys());
        lists.iter().for_each(|list| values.extend(list.iter()));
        self.is_answered_by(lists).then_some(values)
    }

    /// Returns the total number of keys read.
    pub(super) fn count_keys(&self) -> usize {
        self.key_counts.iter().sum()
    }
}
