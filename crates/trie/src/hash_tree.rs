//! The stored trie nodes of one stripe: every node from its root down to its buckets.

use std::cell::RefCell;

use kiroa_types::{Hash, PairBatch, hash_pair_batch};

use crate::{
    buffer::{Buffer, Growth, prefetch_line},
    node::{LEAF_BIT, find_trivial_parent},
    subtree_hasher::SubtreeHasher,
    table::{BURST_SIZE, Table},
};

/// Buckets hashed together: enough to fill the lanes, few enough to stay in cache.
const BATCH_SIZE: usize = 4 * BURST_SIZE;

#[derive(Default)]
struct Scratch {
    hasher: SubtreeHasher,
    parents: Vec<usize>,
}

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

/// The nodes of a table's shape, in heap order. Two siblings share a cache line, which is exactly
/// their parent's preimage.
#[derive(Debug)]
pub(crate) struct HashTree {
    nodes: Buffer<Hash>,
}

impl HashTree {
    /// Hashes all of `table`.
    pub(crate) fn build(table: &Table) -> Self {
        let bucket_count = table.shape().bucket_count;
        let mut tree = Self {
            nodes: Buffer::new(),
        };
        tree.update_buckets(table, (bucket_count..2 * bucket_count).collect());
        tree
    }

    /// Returns the nodes. Those beyond the table's shape are stale.
    pub(crate) fn as_nodes(&self) -> &[Hash] {
        &self.nodes
    }

    pub(crate) fn predict_growth(&self) -> Option<Growth> {
        self.nodes.predict_growth()
    }

    /// Rehashes the buckets that hold `dirty_prefixes`, and their ancestors.
    pub(crate) fn update_prefixes(&mut self, table: &Table, dirty_prefixes: &[u64]) {
        let mut buckets: Vec<_> = dirty_prefixes
            .iter()
            .map(|&prefix| table.shape().find_bucket(prefix))
            .collect();
        // The input is a few sorted runs, which the stable sort merges in linear time.
        buckets.sort();
        buckets.dedup();
        self.update_buckets(table, buckets);
    }

    /// Rehashes `buckets`, which are ascending, and their ancestors.
    fn update_buckets(&mut self, table: &Table, mut buckets: Vec<usize>) {
        let bucket_count = table.shape().bucket_count;
        self.nodes.grow(2 * bucket_count);
        SCRATCH.with_borrow_mut(|scratch| {
            for batch in buckets.chunks(BATCH_SIZE) {
                self.hash_buckets(table, batch, &mut scratch.hasher);
            }
            // Buckets are on two levels. The parents of the deeper ones precede the others.
            let upper_count = buckets.partition_point(|&node| node < 2 << bucket_count.ilog2());
            let mut level = buckets.split_off(upper_count);
            self.hash_parents(&mut level, &mut scratch.parents);
            level.append(&mut buckets);
            while level.first().is_some_and(|&node| node > 1) {
                self.hash_parents(&mut level, &mut scratch.parents);
            }
        });
    }

    fn hash_buckets(&mut self, table: &Table, buckets: &[usize], hasher: &mut SubtreeHasher) {
        let root_depth = table.shape().range.depth;
        let subtrees = (buckets.iter())
            .map(|&node| (root_depth + node.ilog2(), table.get_entry(node).to_range()));
        let hashes = hasher.hash_subtrees(table.get_all_records(), table.pool(), subtrees);
        let nodes = &mut self.nodes[..];
        prefetch_nodes(nodes, buckets);
        for (&node, hash) in buckets.iter().zip(hashes) {
            nodes[node] = *hash;
        }
    }

    /// Replaces the ascending nodes of `level` with their parents, and rehashes those.
    fn hash_parents(&mut self, level: &mut Vec<usize>, parents: &mut Vec<usize>) {
        let (mut parent_count, mut previous) = (0, 0);
        for index in 0..level.len() {
            let parent = level[index] / 2;
            level[parent_count] = parent;
            parent_count += usize::from(std::mem::replace(&mut previous, parent) != parent);
        }
        level.truncate(parent_count);
        let nodes = &mut self.nodes[..];
        for batch in level.chunks(BURST_SIZE) {
            prefetch_nodes(nodes, batch);
            parents.clear();
            for &parent in batch {
                match find_trivial_parent(&nodes.as_chunks().0[parent]) {
                    Some(hash) => nodes[parent] = hash,
                    None => parents.push(parent),
                }
            }
            hash_pair_batch(ParentBatch { nodes, parents });
        }
    }
}

/// A tight loop, for the reason given at `Table::locate_parts`.
#[inline]
fn prefetch_nodes(nodes: &[Hash], indexes: &[usize]) {
    for &index in indexes {
        prefetch_line(nodes.as_ptr().wrapping_add(index));
    }
}

/// Nodes of one level that are rehashed in place.
struct ParentBatch<'a> {
    nodes: &'a mut [Hash],
    parents: &'a [usize],
}

impl PairBatch for ParentBatch<'_> {
    const CLEARED_BITS: u8 = LEAF_BIT;

    #[inline(always)]
    fn count_pairs(&self) -> usize {
        self.parents.len()
    }

    #[inline(always)]
    fn get_pair(&self, index: usize) -> &[Hash; 2] {
        &self.nodes.as_chunks().0[self.parents[index]]
    }

    #[inline(always)]
    fn store_digest(&mut self, index: usize, digest: Hash) {
        self.nodes[self.parents[index]] = digest;
    }
}
