//! Transactions with their access sets, and the base values that they read.

use std::sync::Arc;

use bytes::Bytes;
use kiroa_planner::Fingerprinter;
use kiroa_protocol::SlicePlacement;
use kiroa_types::{AccessMode, AccessSets, BlockContext, KeyList, Partitioning, Runtime};

use super::key_table::KeyTable;

/// What all slices of one attempt share.
pub struct SliceContext {
    /// The transaction logic.
    pub runtime: Arc<dyn Runtime>,
    /// The block's height and fee recipient.
    pub block: BlockContext,
    /// Maps keys to classes.
    pub fingerprinter: Fingerprinter,
    /// Divides reads and outputs.
    pub partitioning: Partitioning,
    /// Every slice of the block, contiguous and in block order; at most `MAX_SLICES`.
    pub placements: Vec<SlicePlacement>,
}

/// Transactions in block order, with their access sets.
pub(super) struct DeclaredTransactions {
    pub(super) transactions: Arc<[Bytes]>,
    pub(super) sets: AccessSets,
    /// One for each access.
    pub(super) fingerprints: Vec<u32>,
}

impl DeclaredTransactions {
    pub(super) fn new(context: &SliceContext, transactions: Arc<[Bytes]>) -> Self {
        let borrowed: Vec<&[u8]> = transactions.iter().map(AsRef::as_ref).collect();
        let mut sets = AccessSets::default();
        context
            .runtime
            .declare_accesses(&context.block, &borrowed, &mut sets);
        let fingerprints = sets
            .accesses
            .iter()
            .map(|access| context.fingerprinter.compute_fingerprint(&access.key))
            .collect();
        Self {
            transactions,
            sets,
            fingerprints,
        }
    }
}

/// Locates each access's base value in the concatenation of a slice's read replies.
pub(super) struct ReadLayout {
    /// For each access, the index of its base value. Unspecified for a credit, which needs none.
    pub(super) value_indexes: Vec<u32>,
    /// Number of keys read from each partition.
    pub(super) key_counts: Vec<usize>,
}

impl ReadLayout {
    /// Returns the layout and the distinct keys to read from each partition.
    pub(super) fn new(
        declared: &DeclaredTransactions,
        partitioning: Partitioning,
    ) -> (Self, Vec<KeyList>) {
        let accesses = &declared.sets.accesses;
        let mut table = KeyTable::with_capacity(accesses.len());
        let mut value_indexes: Vec<u32> = std::iter::zip(accesses, &declared.fingerprints)
            .map(|(access, &fingerprint)| match access.mode {
                AccessMode::Credit => 0,
                _ => table.intern_key(&access.key, fingerprint),
            })
            .collect();
        let mut key_counts = vec![0; partitioning.partition_count().into()];
        for key in table.keys() {
            key_counts[usize::from(partitioning.find_partition(key))] += 1;
        }
        let mut ends: Vec<usize> = key_counts
            .iter()
            .scan(0, |total, count| {
                Some(std::mem::replace(total, *total + count))
            })
            .collect();
        let mut sorted_keys = vec![0; table.keys().len() * 32];
        let (sorted_slots, _) = sorted_keys.as_chunks_mut();
        let sorted_indexes: Vec<u32> = (table.keys().iter())
            .map(|key| {
                let end = &mut ends[usize::from(partitioning.find_partition(key))];
                sorted_slots[*end] = key.0;
                std::mem::replace(end, *end + 1) as u32
            })
            .collect();
        for index in &mut value_indexes {
            *index = sorted_indexes.get(*index as usize).copied().unwrap_or(0);
        }
        let mut rest = Bytes::from(sorted_keys);
        let key_lists = key_counts
            .iter()
            .map(|count| KeyList::try_from(rest.split_to(count * 32)).expect("keys are whole"))
            .collect();
        let layout = Self {
            value_indexes,
            key_counts,
        };
        (layout, key_lists)
    }

    /// Returns the total number of keys read.
    pub(super) fn count_keys(&self) -> usize {
        self.key_counts.iter().sum()
    }
}
