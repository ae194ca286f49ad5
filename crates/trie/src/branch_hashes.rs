//! The stored trie nodes under the overfull buckets of one stripe.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use kiroa_types::Hash;
use zerocopy::{FromBytes, IntoBytes, transmute, transmute_ref};

use crate::{
    bucket::BucketEntry,
    buckets::Buckets,
    buffer::{Buffer, Growth, prefetch_lines},
    layout::extract_bits,
    pair_tree::PairTree,
    shape::PrefixRange,
    subtree_hasher::SubtreeHasher,
    workers::run_locked_tasks,
};

/// Number of dirty prefixes in one task. Its nodes and records fit the L2 cache.
const PREFIXES_PER_TASK: usize = 256;
/// Number of cache lines prefetched for a run under a branch.
const RUN_LINES: usize = 4;

/// A subtree whose hash is out of date.
#[derive(Clone, Copy)]
pub(crate) struct DirtySubtree<'a> {
    pub(crate) entry: BucketEntry,
    pub(crate) range: PrefixRange,
    /// The sorted dirty prefixes in `range`, or `None` if everything is dirty.
    pub(crate) prefixes: Option<&'a [u64]>,
}

impl DirtySubtree<'_> {
    /// Returns a measure of the work to rehash the subtree; 0 if it is up to date.
    fn count_prefixes(&self) -> usize {
        (self.prefixes).map_or(1 + self.entry.count_records(), <[u64]>::len)
    }
}

/// The hashes of the two children of each branch of [`Buckets`].
#[derive(Debug)]
pub(crate) struct BranchHashes {
    pairs: Buffer<[u64; 8]>,
}

impl BranchHashes {
    pub(crate) fn new() -> Self {
        Self {
            pairs: Buffer::new(),
        }
    }

    pub(crate) fn count_bytes(&self) -> usize {
        size_of_val(&self.pairs[..])
    }

    pub(crate) fn get_children(&self, branch: usize) -> &[Hash; 2] {
        transmute_ref!(&self.pairs[branch])
    }

    pub(crate) fn predict_growth(&self) -> Option<Growth> {
        self.pairs.predict_growth()
    }

    /// Rehashes `subtrees` of `buckets`, in parallel if they are large, and returns their roots.
    pub(crate) fn update_subtrees(
        &mut self,
        buckets: &Buckets,
        subtrees: &[DirtySubtree<'_>],
    ) -> Vec<Hash> {
        self.pairs.grow(buckets.count_branches());
        // Tasks update disjoint subtrees. The atomic type only lets them share the array.
        let pairs = <[[AtomicU64; 8]]>::mut_from_bytes(self.pairs.as_mut_bytes())
            .expect("the words have the size and alignment of atomic ones");
        let hasher = BranchHasher { buckets, pairs };
        hasher.hash_subtrees(subtrees, PREFIXES_PER_TASK, |parts| {
            hasher.hash_in_tasks(parts)
        })
    }
}

struct BranchHasher<'a> {
    buckets: &'a Buckets,
    pairs: &'a [[AtomicU64; 8]],
}

impl BranchHasher<'_> {
    /// Rehashes the branches of `subtrees` that have more than `max_part_size` dirty prefixes, and
    /// the dirty subtrees below them by `hash_parts`. Returns the roots.
    fn hash_subtrees(
        &self,
        subtrees: &[DirtySubtree<'_>],
        max_part_size: usize,
        hash_parts: impl FnOnce(&[DirtySubtree<'_>]) -> Vec<Hash>,
    ) -> Vec<Hash> {
        let mut tree = PairTree::new(subtrees.len());
        let mut level: Vec<_> = subtrees.iter().copied().zip(0..).collect();
        let (mut next_level, mut branches) = (Vec::new(), Vec::new());
        let (mut parts, mut part_nodes) = (Vec::new(), Vec::new());
        while !level.is_empty() {
            for branch in level
                .iter()
                .filter_map(|(subtree, _)| subtree.entry.get_branch())
            {
                self.buckets.prefetch_children(branch);
            }
            for (subtree, node) in level.drain(..) {
                match subtree.entry.get_branch() {
                    Some(branch) if subtree.count_prefixes() > max_part_size => {
                        branches.push(branch);
                        self.append_children(
                            subtree,
                            branch,
                            tree.add_branch(node),
                            &mut next_level,
                        );
                    }
                    _ => {
                        parts.push(subtree);
                        part_nodes.push(node);
                    }
                }
            }
            tree.end_level();
            std::mem::swap(&mut level, &mut next_level);
        }
        tree.allocate_nodes();
        for (pair, &branch) in tree.as_children_mut().iter_mut().zip(&branches) {
            *pair = transmute!(self.pairs[branch].each_ref().map(|word| word.load(Relaxed)));
        }
        for (node, hash) in part_nodes.into_iter().zip(hash_parts(&parts)) {
            tree.as_nodes_mut()[node as usize] = hash;
        }
        tree.hash_branches();
        for (&mut pair, branch) in tree.as_children_mut().iter_mut().zip(branches) {
            let words: [u64; 8] = transmute!(pair);
            (self.pairs[branch].iter().zip(words))
                .for_each(|(stored, word)| stored.store(word, Relaxed));
        }
        tree.as_nodes_mut()[..subtrees.len()].to_vec()
    }

    /// Appends the dirty children of `parent`, which is `branch`, each with its entry of `nodes`.
    #[inline]
    fn append_children<'p>(
        &self,
        parent: DirtySubtree<'p>,
        branch: usize,
        nodes: [u32; 2],
        level: &mut Vec<(DirtySubtree<'p>, u32)>,
    ) {
        let (children, halves) = (self.buckets.get_children(branch), parent.range.to_halves());
        // Most subtrees have one prefix. Its side is unpredictable, so this does not branch on it.
        if let Some(&[prefix]) = parent.prefixes {
            let side = extract_bits(prefix, parent.range.depth, 1);
            let child = DirtySubtree {
                entry: children[side],
                range: parent.range.select_part(1, side),
                ..parent
            };
            return level.push((child, nodes[0] + side as u32));
        }
        let parts =
            (parent.prefixes).map(|prefixes| parent.range.divide_items(prefixes, |prefix| *prefix));
        for (side, range) in halves.into_iter().enumerate() {
            let child = DirtySubtree {
                entry: children[side],
                range,
                prefixes: parts.map(|parts| parts[side]),
            };
            if child.count_prefixes() > 0 {
                level.push((child, nodes[side]));
            }
        }
    }

    fn hash_in_tasks(&self, subtrees: &[DirtySubtree<'_>]) -> Vec<Hash> {
        let (mut groups, mut start, mut group_size) = (Vec::new(), 0, 0);
        for (index, subtree) in subtrees.iter().enumerate() {
            group_size += subtree.count_prefixes();
            if group_size >= PREFIXES_PER_TASK || index + 1 == subtrees.len() {
                groups.push(&subtrees[start..=index]);
                (start, group_size) = (index + 1, 0);
            }
        }
        let prefix_count = groups.len() * PREFIXES_PER_TASK;
        let hash_group = |group| self.hash_subtrees(group, 0, |runs| self.hash_runs(runs));
        run_locked_tasks(groups, prefix_count, hash_group).concat()
    }

    fn hash_runs(&self, runs: &[DirtySubtree<'_>]) -> Vec<Hash> {
        let records = self.buckets.get_all_records();
        for run in runs {
            prefetch_lines::<RUN_LINES, _>(&records[run.entry.to_range()]);
        }
        let subtrees = runs
            .iter()
            .map(|run| (run.range.depth, run.entry.to_range()));
        SubtreeHasher::with_thread_local(|hasher| {
            hasher
                .hash_subtrees(records, self.buckets.pool(), subtrees)
                .to_vec()
        })
    }
}
