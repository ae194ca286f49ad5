//! The hashing rules of trie nodes. A node's kind is evident from its hash.

use kiroa_types::{Hash, Key, SubtreeRoot};

pub(crate) const LEAF_BIT: u8 = 0x80;

/// Turns the digest of a leaf's or an internal node's preimage into the node.
#[inline]
pub(crate) fn tag_digest(mut digest: Hash, is_leaf: bool) -> Hash {
    digest.0[0] = digest.0[0] & !LEAF_BIT | if is_leaf { LEAF_BIT } else { 0 };
    digest
}

#[inline]
pub(crate) fn is_leaf(node: &Hash) -> bool {
    node.0[0] & LEAF_BIT != 0
}

pub(crate) fn hash_leaf(key: &Key, value_hash: &Hash) -> Hash {
    tag_digest(Hash::digest_parts(&[&key.0, &value_hash.0]), true)
}

pub(crate) fn hash_internal([left, right]: &[Hash; 2]) -> Hash {
    tag_digest(Hash::digest_parts(&[&left.0, &right.0]), false)
}

/// Returns the parent of `children` if they cover at most one record, so that it needs no hash.
#[inline]
pub(crate) fn find_trivial_parent([left, right]: &[Hash; 2]) -> Option<Hash> {
    // One word of each child decides nearly every case.
    if left.get_prefix() != 0 && right.get_prefix() != 0 {
        return None;
    }
    let other = match (*left == Hash::ZERO, *right == Hash::ZERO) {
        (false, false) => return None,
        (true, true) => return Some(Hash::ZERO),
        (true, false) => right,
        (false, true) => left,
    };
    is_leaf(other).then_some(*other)
}

pub(crate) fn hash_parent(children: &[Hash; 2]) -> Hash {
    find_trivial_parent(children).unwrap_or_else(|| hash_internal(children))
}

pub(crate) fn hash_root(root: &SubtreeRoot) -> Hash {
    match root {
        SubtreeRoot::Empty => Hash::ZERO,
        SubtreeRoot::Leaf { key, value_hash } => hash_leaf(key, value_hash),
        SubtreeRoot::Internal(hash) => *hash,
    }
}

/// Returns the root above a power-of-two number of adjacent subtrees.
pub(crate) fn fold_subtrees(roots: &[SubtreeRoot]) -> SubtreeRoot {
    use SubtreeRoot::{Empty, Internal, Leaf};
    if let [root] = roots {
        return *root;
    }
    let (left, right) = roots.split_at(roots.len() / 2);
    match (fold_subtrees(left), fold_subtrees(right)) {
        (Empty, root @ (Empty | Leaf { .. })) | (root @ Leaf { .. }, Empty) => root,
        (left, right) => Internal(hash_internal(&[hash_root(&left), hash_root(&right)])),
    }
}

/// Returns bit `depth` of `key`, counted from the most significant, as the index of a child.
#[inline]
pub(crate) fn get_bit(key: &Key, depth: usize) -> usize {
    usize::from(key.0[depth / 8] >> (7 - depth % 8) & 1)
}
