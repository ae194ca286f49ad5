//! The access sets of a batch that is not ordered yet.

use std::sync::Arc;

use bytes::Bytes;
use kiroa_planner::{Fingerprinter, KeyDigest, SliceClasses, encode_unordered_summary};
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

/// The classes and the key digest of an [`UnorderedDeclaration`], with its placeholders.
pub struct UnorderedClasses {
    fingerprinter: Fingerprinter,
    classes: SliceClasses,
    key_digest: KeyDigest,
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

    /// Returns the summary from which a coordinator derives that of the slice, and the classes with
    /// which the slice then reads its program. Returns `None` if there are too many placeholders.
    pub fn summarize_keys(
        &self,
        fingerprinter: &Fingerprinter,
    ) -> Option<(Bytes, UnorderedClasses)> {
        let (layout, key_digest) = (&self.layout, digest_slice(&self.sets, &self.layout));
        let summary = encode_unordered_summary(
            (&layout.keys, &layout.key_modes),
            &self.placeholder_keys,
            (layout.key_indexes.len(), key_digest),
            fingerprinter,
        )?;
        let classes = UnorderedClasses {
            fingerprinter: *fingerprinter,
            classes: layout.classify_keys(fingerprinter),
            key_digest,
        };
        Some((summary, classes))
    }

    /// Returns the access sets, their layout, and the key indexes of the placeholders.
    pub(super) fn get_parts(&self) -> (&AccessSets, &ReadLayout, &[u32]) {
        (&self.sets, &self.layout, &self.placeholder_keys)
    }

    /// Returns the approximate memory.
    pub(crate) fn count_bytes(&self) -> usize {
        // Each access has an index, and each key is in the layout, in a read and in the classes.
        self.sets.accesses.capacity() * (size_of::<kiroa_types::Access>() + 2 * size_of::<u32>())
            + self.sets.ends.capacity() * size_of::<u32>()
            + self.layout.keys.len() * (2 * size_of::<Key>() + 3 * size_of::<u32>())
    }

    /// Returns the key of each placeholder in the block of `context`.
    fn resolve_placeholders(&self, context: &SliceContext) -> Vec<Key> {
        let placeholders = self
            .placeholder_keys
            .iter()
            .map(|&it| &self.layout.keys[it as usize]);
        Vec::from_iter(
            placeholders.map(|it| context.runtime.resolve_placeholder(&context.block, it)),
        )
    }

    /// Replaces the placeholders with the keys of the block in `context`. The result equals that of
    /// a declaration in that block, so that all hosts of a slice send the same bytes (P4).
    ///
    /// Returns `None` if the slice may already have one of those keys, which would need one cell.
    pub(super) fn bind_to_block(
        self,
        context: &SliceContext,
        transactions: Arc<[Bytes]>,
    ) -> Option<Declaration> {
        let resolved = self.resolve_placeholders(context);
        let prefixes = foldhash::HashSet::from_iter(resolved.iter().map(Key::get_prefix));
        let (declared, layout, reads) = self.replace_placeholders(&resolved, context, transactions);
        let matches = (layout.keys.iter()).filter(|key| prefixes.contains(&key.get_prefix()));
        (matches.count() == prefixes.len()).then_some((declared, layout, reads))
    }

    /// As [`Self::bind_to_block`], with the slice's classes and key digest. It reads 4 bytes of each
    /// key instead of 32 three times, and fails if `classes` have another seed than the chain.
    pub(super) fn bind_with_classes(
        self,
        unordered: UnorderedClasses,
        context: &SliceContext,
        transactions: Arc<[Bytes]>,
    ) -> Result<(Declaration, SliceClasses, KeyDigest), Box<Self>> {
        let (resolved, mut key_digest) = (self.resolve_placeholders(context), unordered.key_digest);
        let fingerprints = resolved
            .iter()
            .map(|key| context.fingerprinter.compute_fingerprint(key));
        let classes = (unordered.classes)
            .replace_classes(&self.placeholder_keys, &Vec::from_iter(fingerprints))
            .filter(|_| context.is_chained && unordered.fingerprinter == context.fingerprinter);
        let Some(classes) = classes else {
            return Err(Box::new(self));
        };
        for (&index, key) in self.placeholder_keys.iter().zip(&resolved) {
            key_digest.toggle_key(index, &self.layout.keys[index as usize]);
            key_digest.toggle_key(index, key);
        }
        Ok((
            self.replace_placeholders(&resolved, context, transactions),
            classes,
            key_digest,
        ))
    }

    fn replace_placeholders(
        mut self,
        resolved: &[Key],
        context: &SliceContext,
        transactions: Arc<[Bytes]>,
    ) -> Declaration {
        for (&index, &key) in self.placeholder_keys.iter().zip(resolved) {
            self.layout.keys[index as usize] = key;
        }
        if context.is_chained {
            // A slice of a chain finds its keys and modes in the layout.
            self.sets.accesses.clear();
        } else {
            for &access in &self.placeholder_accesses {
                let key = self.layout.key_indexes[access as usize];
                self.sets.accesses[access as usize].key = self.layout.keys[key as usize];
            }
        }
        let declared = DeclaredTransactions {
            fingerprints: compute_fingerprints(&self.sets, &context.fingerprinter),
            transactions,
            sets: self.sets,
        };
        (declared, self.layout, self.reads)
    }
}

fn list_selected_indexes(selection: impl Iterator<Item = bool>) -> Vec<u32> {
    let indexes = (0..).zip(selection);
    (indexes.filter_map(|(index, is_selected)| is_selected.then_some(index))).collect()
}
