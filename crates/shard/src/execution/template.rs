//! The part of a request that a preloaded batch determines, which the serial executor gets before
//! the batch is ordered. See `journal/request-templates.md`.
//!
//! A *template* has the number of keys as a varint, a bitmap of those that have an identity, their
//! identities, and one [item](super::serial_message) for each transaction, whose cells are key indexes.

use std::iter::zip;

use bytes::Bytes;
use kiroa_planner::{CellIdentity, Fingerprinter};
use kiroa_types::{
    AccessMode, Hash, Runtime, append_varint, limits::MAX_BLOCK_ACCESSES, prefetch_ahead,
    take_varint,
};

use super::{
    UnorderedDeclaration,
    bitmap::{append_bitmap, append_indexes, collect_bits, has_bit, take_bitmap},
    records::Records,
    serial_message::{ItemPosition, ItemWriter, Layout, find_frequent_cells, index_transactions},
};

/// A batch gets a template if one of this many transactions conflicts with an earlier one.
const TRANSACTIONS_PER_CONFLICT: usize = 32;

/// A template as the shard of its batch keeps it.
pub struct RequestTemplate {
    bytes: Bytes,
    digest: Hash,
    /// Computed its identities.
    pub(super) fingerprinter: Fingerprinter,
    /// The keys that have an identity.
    pub(super) identified_keys: Vec<u64>,
    /// A request replaces those that differ from the block's.
    pub(super) records: Records,
}

impl RequestTemplate {
    /// Returns the approximate memory of the template of `declaration`, or `None` if it would save
    /// too little: the batch has fewer than `min_key_count` keys, or few conflicts. A batch is a sample
    /// of its block, whose request is then far smaller than the template.
    pub(crate) fn estimate_bytes(
        declaration: &UnorderedDeclaration,
        min_key_count: usize,
    ) -> Option<usize> {
        let (sets, layout, _) = declaration.get_parts();
        let mut is_modified = vec![false; layout.keys.len()];
        let has_conflict = |&index: &usize| {
            let (modes, keys) = layout.get_slots(sets, index);
            let has_conflict = zip(modes, keys)
                .any(|(&mode, &key)| is_modified[key as usize] & (mode != AccessMode::Credit));
            for (&mode, &key) in zip(modes, keys) {
                is_modified[key as usize] |= mode != AccessMode::Read;
            }
            has_conflict
        };
        let conflict_count = (0..sets.ends.len()).filter(has_conflict).count();
        (layout.keys.len() >= min_key_count
            && conflict_count * TRANSACTIONS_PER_CONFLICT >= sets.ends.len())
        .then(|| layout.keys.len() * size_of::<CellIdentity>() + layout.key_indexes.len() * 8)
    }

    /// Encodes `transactions`, whose access sets are `declaration`, for the chains of
    /// `fingerprinter`. It has the records that `runtime` expects at `height`.
    /// Returns `None` if `runtime` has no compact form.
    pub fn new(
        runtime: &dyn Runtime,
        (transactions, declaration): (&[Bytes], &UnorderedDeclaration),
        fingerprinter: Fingerprinter,
        height: u64,
    ) -> Option<Self> {
        let runtime = runtime.get_compact_form()?;
        let records = Records::collect_records(transactions.len(), |index, record| {
            runtime.append_expected_record(height, &transactions[index], record)
        });
        let (sets, layout, placeholder_keys) = declaration.get_parts();
        // A key that the batch only reads is rarely shared, and that of a placeholder is unknown.
        let is_modified = |&mode: &AccessMode| u8::from(mode != AccessMode::Read);
        let mut flags = Vec::from_iter(layout.key_modes.iter().map(is_modified));
        (placeholder_keys.iter()).for_each(|&key| flags[key as usize] = 0);
        let (identified_keys, mut keys) = (collect_bits(&flags, 1), Vec::new());
        append_indexes(&mut keys, identified_keys.iter().copied());
        let identities =
            fingerprinter.compute_identities(keys.iter().map(|&key| layout.keys[key as usize]));
        let mut items = ItemWriter::new(layout.keys.len());
        let frequent_cells = find_frequent_cells(
            layout.keys.len(),
            transactions.len(),
            layout.key_indexes.iter().copied(),
        );
        for (index, record) in records.iter().enumerate() {
            let (modes, keys) = layout.get_slots(sets, index);
            let slots = zip(modes, keys).map(|(&mode, &key)| (mode, key));
            items.append_slots(slots, &frequent_cells, record);
        }
        let mut bytes = Vec::new();
        append_varint(&mut bytes, layout.keys.len() as u64);
        append_bitmap(&mut bytes, &identified_keys);
        let bytes = [&bytes, identities.as_flattened(), items.as_bytes()].concat();
        Some(Self {
            digest: Hash::digest(&bytes),
            bytes: bytes.into(),
            fingerprinter,
            identified_keys,
            records,
        })
    }

    /// Returns the encoding that [`ParsedTemplate::parse`] takes.
    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the digest of the encoding, by which a request names it.
    pub fn digest(&self) -> Hash {
        self.digest
    }
}

/// A template as the serial executor keeps it, with random access to its transactions.
pub struct ParsedTemplate {
    digest: Hash,
    key_count: usize,
    identified_keys: Vec<u64>,
    /// For each word of `identified_keys`, the number of bits in the earlier ones.
    identity_starts: Vec<u32>,
    identities: Vec<CellIdentity>,
    pub(super) items: Vec<u8>,
    /// Their fixed cells are key indexes.
    pub(super) layouts: Vec<Layout>,
    /// One for each transaction.
    pub(super) positions: Vec<ItemPosition>,
}

impl ParsedTemplate {
    /// Returns `None` if `bytes` are malformed or exceed the limits of a block.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let mut rest = bytes;
        let key_count = usize::try_from(take_varint(&mut rest)?).ok();
        let key_count = key_count.filter(|&count| count <= MAX_BLOCK_ACCESSES)?;
        let identified_keys = take_bitmap(&mut rest, key_count)?;
        let mut identity_count = 0;
        let identity_starts = Vec::from_iter(identified_keys.iter().map(|word| {
            identity_count += word.count_ones();
            identity_count - word.count_ones()
        }));
        let identities = rest.split_off(..identity_count as usize * size_of::<CellIdentity>())?;
        let (layouts, positions) = index_transactions(rest, key_count)?;
        Some(Self {
            digest: Hash::digest(bytes),
            key_count,
            identified_keys,
            identity_starts,
            identities: identities.as_chunks().0.to_vec(),
            items: rest.to_vec(),
            layouts,
            positions,
        })
    }

    /// Returns the digest of the encoding.
    pub fn digest(&self) -> Hash {
        self.digest
    }

    /// Returns the approximate memory.
    pub(crate) fn count_bytes(&self) -> usize {
        size_of_val(&self.identities[..])
            + self.key_count / 4
            + self.items.len()
            + self.layouts.iter().map(Layout::count_bytes).sum::<usize>()
            + self.positions.capacity() * size_of::<ItemPosition>()
    }

    pub(super) fn key_count(&self) -> usize {
        self.key_count
    }

    pub(super) fn identities(&self) -> &[CellIdentity] {
        &self.identities
    }

    /// Returns the key of each of [`Self::identities`].
    pub(super) fn list_identified_keys(&self) -> Vec<u32> {
        let mut keys = Vec::with_capacity(self.identities.len());
        append_indexes(&mut keys, self.identified_keys.iter().copied());
        keys
    }

    /// Returns the identity of `key`, which must be below the number of keys, if it has one.
    #[inline(always)]
    pub(super) fn find_identity(&self, key: u32) -> Option<&CellIdentity> {
        let word_index = key as usize / 64;
        let lower_bits = self.identified_keys[word_index] & ((1 << (key % 64)) - 1);
        let index = (self.identity_starts[word_index] + lower_bits.count_ones()) as usize;
        prefetch_ahead(self.identities.as_ptr().wrapping_add(index + 64));
        has_bit(&self.identified_keys, key).then(|| &self.identities[index])
    }
}
