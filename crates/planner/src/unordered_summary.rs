//! The summary of a batch whose block is unknown, from which a coordinator derives the very bytes
//! that the batch's slice would send in that block.
//!
//! Layout: the [`KeyDigest`] without the placeholders, as a little-endian `u64`, and their number.
//! Then for each placeholder its key, and as varints its key index and the number of earlier keys
//! in each partition. Then the chain summary of the other keys.

use bytes::Bytes;
use kiroa_types::{AccessMode, Key, append_varint, take_varint};

use crate::{
    Fingerprinter, KeyDigest, SliceClasses,
    chain_summary::{ChainSummary, Insertion, PARTITION_COUNT},
    summary::encode_entry,
};

/// A batch with more placeholders is summarized only in its block.
const MAX_PLACEHOLDER_COUNT: usize = 64;

/// Encodes the summary of a batch with the distinct `keys` and their `modes`. The keys with the
/// ascending `placeholder_indexes` are placeholders, which are only credited; `digest` covers them
/// like any other. Returns `None` if they are too many.
pub fn encode_unordered_summary(
    (keys, modes): (&[Key], &[AccessMode]),
    placeholder_indexes: &[u32],
    (access_count, mut digest): (usize, KeyDigest),
    fingerprinter: &Fingerprinter,
) -> Option<Bytes> {
    if placeholder_indexes.len() > MAX_PLACEHOLDER_COUNT {
        return None;
    }
    let (mut entries, mut counts) = (Vec::with_capacity(keys.len()), [0; PARTITION_COUNT]);
    let (mut placeholders, mut remaining_indexes) = (Vec::new(), placeholder_indexes);
    for (index, (key, &mode)) in (0..).zip(keys.iter().zip(modes)) {
        if let Some(rest) = remaining_indexes.strip_prefix(&[index]) {
            assert_eq!(mode, AccessMode::Credit, "a placeholder is only credited");
            remaining_indexes = rest;
            digest.toggle_key(index, key);
            placeholders.extend_from_slice(&key.0);
            append_varint(&mut placeholders, index.into());
            (counts.iter()).for_each(|&count| append_varint(&mut placeholders, count));
        } else {
            let fingerprint = fingerprinter.compute_fingerprint(key);
            counts[fingerprint as usize % PARTITION_COUNT] += 1;
            entries.push((fingerprint, mode));
        }
    }
    let summary = SliceClasses::new(entries.into_iter(), access_count).encode_summary();
    let count = [placeholder_indexes.len() as u8];
    let parts = [&digest.0.to_le_bytes()[..], &count, &placeholders, &summary];
    Some(parts.concat().into())
}

struct Placeholder {
    key: Key,
    key_index: u32,
    /// For each partition, the number of its entries that precede this key.
    ranks: [u32; PARTITION_COUNT],
}

impl Placeholder {
    fn take_from(rest: &mut &[u8]) -> Option<Self> {
        let key = kiroa_types::Hash(*rest.split_off(..size_of::<Key>())?.first_chunk()?);
        let mut take_index = || u32::try_from(take_varint(rest)?).ok();
        let (key_index, mut ranks) = (take_index()?, [0; PARTITION_COUNT]);
        for rank in &mut ranks {
            *rank = take_index()?;
        }
        Some(Self {
            key,
            key_index,
            ranks,
        })
    }
}

/// A decoded result of [`encode_unordered_summary`].
pub struct UnorderedSummary {
    /// Without the placeholders, as is `summary`.
    key_digest: KeyDigest,
    pub(crate) summary: ChainSummary,
    placeholders: Vec<Placeholder>,
    encoded_bytes: usize,
}

/// What the slice of a batch has in one block.
pub struct BoundSummary {
    /// The slice's key digest.
    pub key_digest: KeyDigest,
    /// The slice's summary.
    pub summary: Bytes,
    /// The entries of the placeholders, in the order of `summary`.
    pub(crate) insertions: Vec<Insertion>,
}

impl UnorderedSummary {
    /// Returns `None` if `bytes` are malformed.
    pub fn parse(bytes: &Bytes) -> Option<Self> {
        let (digest, mut rest) = bytes.split_first_chunk()?;
        let count = Some(usize::from(*rest.split_off_first()?));
        let count = count.filter(|&count| count <= MAX_PLACEHOLDER_COUNT)?;
        let placeholders = (0..count).map(|_| Placeholder::take_from(&mut rest));
        Some(Self {
            key_digest: KeyDigest(u64::from_le_bytes(*digest)),
            placeholders: placeholders.collect::<Option<_>>()?,
            summary: ChainSummary::parse(&bytes.slice(bytes.len() - rest.len()..)).ok()?,
            encoded_bytes: bytes.len(),
        })
    }

    /// Returns the number of keys that are no placeholders.
    pub fn count_entries(&self) -> usize {
        self.summary.count_entries()
    }

    /// Returns the approximate memory.
    pub fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.encoded_bytes + size_of_val(&self.placeholders[..])
    }

    /// Binds the batch to a block, whose key for a placeholder is `resolve_placeholder`.
    ///
    /// Returns `None` if the batch may name one of those keys in another way too. Its slice then has
    /// other keys than the batch.
    pub fn bind_placeholders(
        &self,
        fingerprinter: &Fingerprinter,
        resolve_placeholder: impl Fn(&Key) -> Key,
    ) -> Option<BoundSummary> {
        let mut key_digest = self.key_digest;
        let create_insertion = |placeholder: &Placeholder| {
            let key = resolve_placeholder(&placeholder.key);
            key_digest.toggle_key(placeholder.key_index, &key);
            let fingerprint = fingerprinter.compute_fingerprint(&key);
            Insertion {
                entry: encode_entry(fingerprint, AccessMode::Credit),
                rank: placeholder.ranks[fingerprint as usize % PARTITION_COUNT],
            }
        };
        let mut insertions = Vec::from_iter(self.placeholders.iter().map(create_insertion));
        Some(BoundSummary {
            key_digest,
            summary: self.summary.insert_entries(&mut insertions)?,
            insertions,
        })
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::Hash;

    use super::*;

    const PLACEHOLDER_INDEXES: [u32; 5] = [0, 1, 700, 701, 1999];

    fn create_key(index: u32) -> Key {
        Hash::digest(&index.to_le_bytes())
    }

    fn list_modes() -> Vec<AccessMode> {
        let get_mode = |index| match PLACEHOLDER_INDEXES.contains(&index) {
            true => AccessMode::Credit,
            false => [AccessMode::Read, AccessMode::Write, AccessMode::Credit][index as usize % 3],
        };
        (0..2000).map(get_mode).collect()
    }

    fn digest_keys(keys: &[Key]) -> KeyDigest {
        let mut digest = KeyDigest(7);
        (0..)
            .zip(keys)
            .for_each(|(index, key)| digest.toggle_key(index, key));
        digest
    }

    fn bind_unordered_summary(
        bytes: &Bytes,
        fingerprinter: &Fingerprinter,
        resolve_placeholder: impl Fn(&Key) -> Key,
    ) -> Option<(KeyDigest, Bytes)> {
        let bound = UnorderedSummary::parse(bytes)?
            .bind_placeholders(fingerprinter, resolve_placeholder)?;
        Some((bound.key_digest, bound.summary))
    }

    fn encode_batch(fingerprinter: &Fingerprinter) -> (Vec<Key>, Bytes) {
        let keys = Vec::from_iter((0..2000).map(create_key));
        let (batch, totals) = ((&keys[..], &list_modes()[..]), (3000, digest_keys(&keys)));
        let bytes = encode_unordered_summary(batch, &PLACEHOLDER_INDEXES, totals, fingerprinter);
        (keys, bytes.unwrap())
    }

    #[test]
    fn p4_bound_summary_and_digest_equal_those_of_the_slice() {
        for seed in 0..200 {
            let fingerprinter = Fingerprinter::new(&create_key(seed));
            let (mut keys, bytes) = encode_batch(&fingerprinter);
            let resolve_placeholder = |key: &Key| Hash::digest(&key.0);
            for index in PLACEHOLDER_INDEXES {
                keys[index as usize] = resolve_placeholder(&keys[index as usize]);
            }
            let fingerprints = keys.iter().map(|it| fingerprinter.compute_fingerprint(it));
            let classes = SliceClasses::new(fingerprints.zip(list_modes()), 3000);
            assert_eq!(
                bind_unordered_summary(&bytes, &fingerprinter, resolve_placeholder),
                Some((digest_keys(&keys), classes.encode_summary()))
            );
        }
    }

    #[test]
    fn p2_summary_is_not_bound_to_a_key_that_the_batch_has() {
        let fingerprinter = Fingerprinter::new(&Hash::ZERO);
        let (keys, bytes) = encode_batch(&fingerprinter);
        for other_index in [701, 702, 703, 704] {
            let resolve = |key: &Key| [*key, keys[other_index]][usize::from(*key == keys[700])];
            assert_eq!(
                bind_unordered_summary(&bytes, &fingerprinter, resolve),
                None
            );
        }
    }

    #[test]
    fn p5_truncated_or_altered_summary_causes_no_panic() {
        let fingerprinter = Fingerprinter::new(&Hash::ZERO);
        let (_, bytes) = encode_batch(&fingerprinter);
        let bind_summary = |bytes| bind_unordered_summary(&bytes, &fingerprinter, |key| *key);
        for index in 0..2000 {
            assert_eq!(bind_summary(bytes.slice(..index)), None);
            let mut altered = bytes.to_vec();
            altered[index] ^= 0x7f;
            bind_summary(altered.into());
        }
    }
}
