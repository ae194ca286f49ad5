//! A temporary forest of internal nodes that is hashed level by level.

use kiroa_types::{Hash, PairBatch, hash_pair_batch};

use crate::node::{LEAF_BIT, find_trivial_parent};

/// Nodes are named by index: the roots, then the two children of each branch in turn.
pub(crate) struct PairTree {
    pairs: Vec<[Hash; 2]>,
    root_pair_count: usize,
    /// The node that each branch is.
    targets: Vec<u32>,
    /// The boundaries of the levels in `targets`.
    level_ends: Vec<usize>,
}

/// One level of branches. Their targets are in `upper_nodes`.
struct LevelBatch<'a> {
    targets: &'a [u32],
    children: &'a [[Hash; 2]],
    upper_nodes: &'a mut [Hash],
}

impl PairBatch for LevelBatch<'_> {
    const CLEARED_BITS: u8 = LEAF_BIT;

    #[inline(always)]
    fn count_pairs(&self) -> usize {
        self.targets.len()
    }

    #[inline(always)]
    fn get_pair(&self, index: usize) -> &[Hash; 2] {
        &self.children[index]
    }

    #[inline(always)]
    fn store_digest(&mut self, index: usize, digest: Hash) {
        self.upper_nodes[self.targets[index] as usize] = digest;
    }
}

impl PairTree {
    pub(crate) fn new(root_count: usize) -> Self {
        Self {
            pairs: Vec::new(),
            root_pair_count: root_count.div_ceil(2),
            targets: Vec::new(),
            level_ends: vec![0],
        }
    }

    /// Makes room for `branch_count` more branches.
    pub(crate) fn reserve_branches(&mut self, branch_count: usize) {
        self.targets.reserve(branch_count);
    }

    /// Makes `node`, which is in an earlier level, a branch. Returns its children.
    #[inline]
    pub(crate) fn add_branch(&mut self, node: u32) -> [u32; 2] {
        let left_child = 2 * (self.root_pair_count + self.targets.len()) as u32;
        self.targets.push(node);
        [left_child, left_child + 1]
    }

    /// Ends the level of the branches that were added since the last call.
    pub(crate) fn end_level(&mut self) {
        self.level_ends.push(self.targets.len());
    }

    /// Allocates the nodes, as zeros, after the last level.
    pub(crate) fn allocate_nodes(&mut self) {
        self.pairs = vec![[Hash::ZERO; 2]; self.root_pair_count + self.targets.len()];
    }

    #[inline]
    pub(crate) fn as_nodes_mut(&mut self) -> &mut [Hash] {
        self.pairs.as_flattened_mut()
    }

    /// Returns the children of each branch, in the order in which they were added.
    pub(crate) fn as_children_mut(&mut self) -> &mut [[Hash; 2]] {
        &mut self.pairs[self.root_pair_count..]
    }

    /// Computes every branch from its children.
    pub(crate) fn hash_branches(&mut self) {
        for level in self.level_ends.windows(2).rev() {
            let (upper_pairs, children) = self.pairs.split_at_mut(self.root_pair_count + level[0]);
            let (targets, upper_nodes) = (
                &self.targets[level[0]..level[1]],
                upper_pairs.as_flattened_mut(),
            );
            hash_pair_batch(LevelBatch {
                targets,
                children,
                upper_nodes,
            });
            for (&target, pair) in targets.iter().zip(children) {
                if let Some(hash) = find_trivial_parent(pair) {
                    upper_nodes[target as usize] = hash;
                }
            }
        }
    }
}
