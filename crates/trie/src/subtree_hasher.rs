//! Hashes many small subtrees together, level by level, so that every SIMD lane has work.

use kiroa_types::{Hash, HashInput, hash_many, hash_pairs};

use crate::{
    node::{get_bit, tag_digest},
    record::RecordRef,
};

/// Number of records whose next key bit one integer operation tests.
const WINDOW_RECORDS: usize = 16;

/// Number of leaves hashed between two prefetch calls.
const LEAF_CHUNK_SIZE: usize = 32;

/// The records under one node.
#[derive(Clone, Copy, Debug, Default)]
struct Span {
    start: u32,
    count: u32,
    /// Number of key bits that the records share by their position in the trie.
    depth: u32,
    /// Index in `SubtreeHasher::nodes` that receives the node.
    target: u32,
}

/// Reusable buffers. Add subtrees with `push_subtree`, then call `hash_subtrees`.
#[derive(Debug, Default)]
pub(crate) struct SubtreeHasher {
    subtrees: Vec<Span>,
    /// For each record, its value.
    values: Vec<HashInput>,
    /// For each record, its key and later its value's digest.
    leaves: Vec<[Hash; 2]>,
    /// For each record, the 8 key bits below its subtree's root, as far as they are in the first 64.
    paths: Vec<u8>,
    /// For each record, the index in `nodes` that receives its leaf.
    leaf_targets: Vec<u32>,
    /// The internal nodes, in breadth-first order.
    branches: Vec<Span>,
    /// The roots, followed by the two children of each branch.
    nodes: Vec<Hash>,
    digests: Vec<Hash>,
}

impl SubtreeHasher {
    /// Adds the subtree at `depth` over the sorted, distinct `records`.
    #[inline]
    pub(crate) fn push_subtree<'a>(
        &mut self,
        depth: u32,
        records: impl ExactSizeIterator<Item = RecordRef<'a>>,
    ) {
        self.subtrees.push(Span {
            start: self.leaves.len() as u32,
            count: records.len() as u32,
            depth,
            target: self.subtrees.len() as u32,
        });
        for (key, value) in records {
            self.values.push(match <&[u8; 8]>::try_from(value) {
                Ok(counter) => HashInput::from_parts(&[counter]),
                Err(_) => HashInput::from_parts(&[value]),
            });
            self.leaves.push([*key, Hash::ZERO]);
            self.paths
                .push((key.get_prefix().unbounded_shl(depth) >> 56) as u8);
        }
    }

    /// Returns the root of each subtree added since the last call.
    pub(crate) fn hash_subtrees(&mut self) -> &[Hash] {
        self.hash_subtrees_with(|| ())
    }

    /// Like `hash_subtrees`, and calls `prefetch` twice for every [`LEAF_CHUNK_SIZE`] records, so
    /// that the caller's cache misses overlap with the arithmetic.
    pub(crate) fn hash_subtrees_with(&mut self, prefetch: impl FnMut()) -> &[Hash] {
        let root_count = self.subtrees.len();
        let level_ends = self.list_branches();
        let branch_count = level_ends.last().copied().unwrap_or(0);
        self.nodes.clear();
        self.nodes.resize(root_count + 2 * branch_count, Hash::ZERO);
        self.hash_leaves(prefetch);
        for level in level_ends.windows(2).rev() {
            let branches = &self.branches[level[0]..level[1]];
            let children = &self.nodes[root_count..].as_chunks().0[level[0]..level[1]];
            let digests = &mut self.digests[..branches.len()];
            hash_pairs(children, digests);
            for (branch, digest) in branches.iter().zip(digests) {
                self.nodes[branch.target as usize] = tag_digest(*digest, false);
            }
        }
        self.subtrees.clear();
        self.values.clear();
        self.leaves.clear();
        self.paths.clear();
        &self.nodes[..root_count]
    }

    fn hash_leaves(&mut self, mut prefetch: impl FnMut()) {
        if self.digests.len() < self.leaves.len() {
            self.digests.resize(self.leaves.len(), Hash::ZERO);
        }
        let inputs = self
            .values
            .chunks(LEAF_CHUNK_SIZE)
            .zip(self.leaves.chunks_mut(LEAF_CHUNK_SIZE));
        for ((values, leaves), targets) in inputs.zip(self.leaf_targets.chunks(LEAF_CHUNK_SIZE)) {
            let digests = &mut self.digests[..leaves.len()];
            prefetch();
            hash_many(values, digests);
            for (leaf, digest) in leaves.iter_mut().zip(&*digests) {
                leaf[1] = *digest;
            }
            prefetch();
            hash_pairs(leaves, digests);
            for (&target, digest) in targets.iter().zip(digests) {
                self.nodes[target as usize] = tag_digest(*digest, true);
            }
        }
    }

    /// Fills `branches` and `leaf_targets`, and returns the boundaries of the levels in `branches`.
    fn list_branches(&mut self) -> Vec<usize> {
        let (root_count, record_count) = (self.subtrees.len(), self.leaves.len());
        self.paths.extend([0; WINDOW_RECORDS]);
        self.leaf_targets.resize(record_count + 1, 0);
        let (mut level_ends, mut branch_count) = (vec![0], 0);
        self.reserve_level(0);
        for index in 0..root_count {
            self.add_span(self.subtrees[index], &mut branch_count);
        }
        while let Some(&level_start) = level_ends.last().filter(|&&end| end < branch_count) {
            let level = level_ends.len() - 1;
            level_ends.push(branch_count);
            self.reserve_level(branch_count);
            for index in level_start..level_ends[level + 1] {
                let Span {
                    start,
                    count,
                    depth,
                    ..
                } = self.branches[index];
                let left_count = self.count_left_records(self.branches[index], level);
                let (depth, target) = (depth + 1, (root_count + 2 * index) as u32);
                self.add_span(
                    Span {
                        start,
                        count: left_count,
                        depth,
                        target,
                    },
                    &mut branch_count,
                );
                let (start, count) = (start + left_count, count - left_count);
                self.add_span(
                    Span {
                        start,
                        count,
                        depth,
                        target: target + 1,
                    },
                    &mut branch_count,
                );
            }
        }
        level_ends
    }

    /// Makes room for one more level, whose branches each have two records or more.
    fn reserve_level(&mut self, branch_count: usize) {
        let length = branch_count + self.leaves.len() / 2 + 1;
        if self.branches.len() < length {
            self.branches.resize(length, Span::default());
        }
    }

    /// Records `span` as a branch or a leaf. Its kind is unpredictable, so this does not branch:
    /// the stores that do not apply go to spare entries.
    #[inline(always)]
    fn add_span(&mut self, span: Span, branch_count: &mut usize) {
        self.branches[*branch_count] = span;
        *branch_count += usize::from(span.count > 1);
        let leaf_index = std::hint::select_unpredictable(
            span.count == 1,
            span.start as usize,
            self.leaves.len(),
        );
        self.leaf_targets[leaf_index] = span.target;
    }

    /// Counts the records of `span`, `level` levels below its root, whose next key bit is 0.
    #[inline(always)]
    fn count_left_records(&self, span: Span, level: usize) -> u32 {
        let (start, count) = (span.start as usize, span.count as usize);
        match self.paths[start..].first_chunk::<WINDOW_RECORDS>() {
            Some(&window) if level < 8 && count <= WINDOW_RECORDS && span.depth < 64 => {
                let bits = u128::from_le_bytes(window)
                    & u128::from_le_bytes([0x80 >> level; WINDOW_RECORDS]);
                (bits.trailing_zeros() / 8).min(span.count)
            }
            _ => self.leaves[start..start + count]
                .partition_point(|[key, _]| get_bit(key, span.depth as usize) == 0)
                as u32,
        }
    }
}
