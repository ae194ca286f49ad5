//! The access sets of a batch that is not ordered yet.

use std::sync::Arc;

use bytes::Bytes;
use kiroa_planner::{Fingerprinter, encode_unordered_summary};
use kiroa_types::{
    AccessMode, AccessSets, Key, KeyList, Partitioning, Runtime, limits::MAX_BLOCK_ACCESSES,
};

use super::{
    SliceContext,
    key_digests::digest_slice,
    slice::{DeclaredTransactions, ReadLayout, compute_fingerprints},
};

/// A slice's transactions, their keys, and those to read from each partition.
pub(super) type Declaration = (DeclaredTransactions, ReadLayout, Vec<KeyList>);

/// All that a slice derives from its transactions without knowing their block. Keys that depend on
/// the block are *placeholders*; see [`Runtime::declare_unordered_accesses`].
#[derive(Clone)]
pub struct UnorderedDeclaration {
    sets: AccessSets,
    layout: ReadLayout,
    reads: Vec<KeyList>,
    /// The key indexes of the placeholders, in ascending order.
    placeholder_keys: Vec<u32>,
    /// The indexes of the accesses to them.
    placeholder_accesses: Vec<u32>,
}

impl UnorderedDeclaration {
    /// Returns `None` if `runtime` needs the block, or `transactions` fit no block.
    ///
    /// `fingerprinter` only spreads the keys over a hash table, so the result does not depend on it.
    pub fn new(
        runtime: &dyn Runtime,
        transactions: &[Bytes],
        fingerprinter: &Fingerprinter,
        partitioning: Partitioning,
    ) -> Option<Self> {
        let borrowed = Vec::from_iter(transactions.iter().map(AsRef::as_ref));
        let mut sets = AccessSets::default();
        let placeholders = runtime.declare_unordered_accesses(&borrowed, &mut sets)?;
        if sets.accesses.len() > MAX_BLOCK_ACCESSES {
            return None;
        }
        let fingerprints = compute_fingerprints(&sets, fingerprinter);
        let (layout, reads) = ReadLayout::new(&sets, &fingerprints, partitioning);
        let placeholders = foldhash::HashSet::from_iter(placeholders);
        let is_placeholder = Vec::from_iter(layout.keys.iter().map(|it| placeholders.contains(it)));
        let placeholder_keys = list_selected_indexes(is_placeholder.iter().copied());
        // The reads of a batch must not depend on its block.
        if (placeholder_keys.iter())
            .any(|&key| layout.key_modes[key as usize] != AccessMode::Credit)
        {
            return None;
        }
        let placeholder_accesses = list_selected_indexes(
            (layout.key_indexes.iter()).map(|&key| is_placeholder[key as usize]),
        );
        Some(Self {
            sets,
            layout,
            reads,
            placeholder_keys,
            placeholder_accesses,
        })
    }

    /// Returns the keys that the slice will read from each partition.
    pub(crate) fn get_reads(&self) -> &[KeyList] {
        &self.reads
    }

    /// Returns for each partition the keys that the slice will read, in that order, followed by
    /// those that it only credits.
    pub fn list_keys(&self, partitioning: Partitioning) -> Vec<KeyList> {
        let mut lists = Vec::from_iter(self.reads.iter().map(|keys| keys.as_keys().to_vec()));
        for (index, (key, &mode)) in (0..).zip(self.layout.keys.iter().zip(&self.layout.key_modes))
        {
            if mode == AccessMode::Credit && self.placeholder_keys.binary_search(&index).is_err() {
                lists[usize::from(partitioning.find_partition(key))].push(*key);
            }
        }
        lists.iter().map(|keys| KeyList::from_keys(keys)).collect()
    }

    /// Returns the summary from which a coordinator derives that of the slice, unless there are too
    /// many placeholders.
    pub fn encode_summary(&self, fingerprinter: &Fingerprinter) -> Option<Bytes> {
        let layout = &self.layout;
        encode_unordered_summary(
            (&layout.keys, &layout.key_modes),
            &self.placeholder_keys,
            (layout.key_indexes.len(), digest_slice(&self.sets, layout)),
            fingerprinter,
        )
    }

    /// Returns the access sets, their layout, and the key indexes of the placeholders.
    pub(super) fn get_parts(&self) -> (&AccessSets, &ReadLayout, &[u32]) {
        (&self.sets, &self.layout, &self.placeholder_keys)
    }

    /// Returns the approximate memory.
    pub(crate) fn count_bytes(&self) -> usize {
        // Each access has an index, and each key is in the layout and in a read.
        self.sets.accesses.capacity() * (size_of::<kiroa_types::Access>() + 2 * size_of::<u32>())
            + self.sets.ends.capacity() * size_of::<u32>()
            + self.layout.keys.len() * 2 * (size_of::<Key>() + size_of::<u32>())
    }

    /// Replaces the placeholders with the keys of the block in `context`. The result equals that of
    /// a declaration in that block, so that all hosts of a slice send the same bytes (P4).
    ///
    /// Returns `None` if the slice may already have one of those keys, which would need one cell.
    pub(super) fn bind_to_block(
        mut self,
        context: &SliceContext,
        transactions: Arc<[Bytes]>,
    ) -> Option<Declaration> {
        let keys = &mut self.layout.keys;
        let mut prefixes = foldhash::HashSet::default();
        for &index in &self.placeholder_keys {
            let key = &mut keys[index as usize];
            *key = context.runtime.resolve_placeholder(&context.block, key);
            prefixes.insert(key.get_prefix());
        }
        let matches = keys
            .iter()
            .filter(|key| prefixes.contains(&key.get_prefix()));
        if matches.count() != prefixes.len() {
            return None;
        }
        for &access in &self.placeholder_accesses {
            let key = self.layout.key_indexes[access as usize];
            self.sets.accesses[access as usize].key = keys[key as usize];
        }
        let declared = DeclaredTransactions {
            fingerprints: match context.is_chained {
                true => Vec::new(),
                false => compute_fingerprints(&self.sets, &context.fingerprinter),
            },
            transactions,
            sets: self.sets,
        };
        Some((declared, self.layout, self.reads))
    }
}

fn list_selected_indexes(selection: impl Iterator<Item = bool>) -> Vec<u32> {
    let indexes = (0..).zip(selection);
    (indexes.filter_map(|(index, is_selected)| is_selected.then_some(index))).collect()
}
