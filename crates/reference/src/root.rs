//! The definition of the state root.

use kiroa_types::{Hash, Key, SubtreeRoot};

/// A key and the bytes of its value.
pub(crate) type Record<'a> = (&'a Key, &'a [u8]);

const LEAF_BIT: u8 = 0x80;

/// Appends `record` to a buffer of records: each a key, a length byte and the value.
pub(crate) fn append_record(bytes: &mut Vec<u8>, (key, value): Record<'_>) {
    bytes.extend_from_slice(&key.0);
    bytes.push(value.len() as u8);
    bytes.extend_from_slice(value);
}

/// Iterates over a buffer that [`append_record`] wrote.
pub(crate) fn iter_records(mut bytes: &[u8]) -> impl Iterator<Item = Record<'_>> {
    std::iter::from_fn(move || {
        let (key, rest) = <Key as zerocopy::FromBytes>::ref_from_prefix(bytes).ok()?;
        let (value, rest) = rest[1..].split_at(rest[0].into());
        bytes = rest;
        Some((key, value))
    })
}

/// Returns bit `depth` of `key`, counted from the most significant bit of byte 0.
pub(crate) fn get_key_bit(key: &Key, depth: usize) -> bool {
    key.0[depth / 8] & (0x80 >> (depth % 8)) != 0
}

/// Splits sorted `records`, which share their first `depth` bits, by the next bit.
pub(crate) fn split_records<'a, 'b>(
    records: &'a [Record<'b>],
    depth: usize,
) -> (&'a [Record<'b>], &'a [Record<'b>]) {
    records.split_at(records.partition_point(|(key, _)| !get_key_bit(key, depth)))
}

fn hash_pair(left: &Hash, right: &Hash, top_bit: u8) -> Hash {
    let mut hash = Hash::digest([left.0, right.0].as_flattened());
    hash.0[0] = hash.0[0] & !LEAF_BIT | top_bit;
    hash
}

/// Returns whether `hash` covers exactly one record.
pub(crate) fn is_leaf(hash: &Hash) -> bool {
    hash.0[0] & LEAF_BIT != 0
}

/// Returns the hash of a prefix from those of its two halves.
pub fn hash_children(left: Hash, right: Hash) -> Hash {
    match (left, right) {
        (Hash::ZERO, only) | (only, Hash::ZERO) if only == Hash::ZERO || is_leaf(&only) => only,
        _ => hash_pair(&left, &right, 0),
    }
}

/// Returns the hash of sorted `records` that share their first `depth` bits.
pub(crate) fn hash_records(records: &[Record<'_>], depth: usize) -> Hash {
    match records {
        [] => Hash::ZERO,
        [(key, value)] => hash_pair(key, &Hash::digest(value), LEAF_BIT),
        _ => {
            let (left, right) = split_records(records, depth);
            hash_pair(
                &hash_records(left, depth + 1),
                &hash_records(right, depth + 1),
                0,
            )
        }
    }
}

/// Returns the subtree root of sorted `records` that share their first `depth` bits.
pub(crate) fn summarize_records(records: &[Record<'_>], depth: usize) -> SubtreeRoot {
    match records {
        [] => SubtreeRoot::Empty,
        [(key, value)] => SubtreeRoot::Leaf {
            key: **key,
            value_hash: Hash::digest(value),
        },
        _ => SubtreeRoot::Internal(hash_records(records, depth)),
    }
}

/// Returns the node hash of `subtree`.
pub fn hash_subtree(subtree: &SubtreeRoot) -> Hash {
    match subtree {
        SubtreeRoot::Empty => Hash::ZERO,
        SubtreeRoot::Leaf { key, value_hash } => hash_pair(key, value_hash, LEAF_BIT),
        SubtreeRoot::Internal(hash) => *hash,
    }
}

/// Combines a power-of-two number of adjacent subtrees.
pub(crate) fn fold_subtrees(subtrees: &[SubtreeRoot]) -> SubtreeRoot {
    if let [only] = subtrees {
        return *only;
    }
    let (left, right) = subtrees.split_at(subtrees.len() / 2);
    match (fold_subtrees(left), fold_subtrees(right)) {
        (SubtreeRoot::Empty, only) | (only, SubtreeRoot::Empty)
            if !matches!(only, SubtreeRoot::Internal(_)) =>
        {
            only
        }
        (left, right) => {
            SubtreeRoot::Internal(hash_pair(&hash_subtree(&left), &hash_subtree(&right), 0))
        }
    }
}
