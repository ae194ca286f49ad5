//! The stored trie nodes of one stripe: every node from its root down to its runs.

use kiroa_types::{Hash, PairBatch, hash_pair_batch};

use crate::{
    branch_hashes::{BranchHashes, DirtySubtree},
    buffer::{Buffer, Growth, prefetch_line},
    node::{LEAF_BIT, find_trivial_parent},
    subtree_hasher::SubtreeHasher,
    table::{BURST_SIZE, PreparedChange, Table},
};

/// Buckets hashed together: enough to fill the lanes, few enough to stay in cache.
const BATCH_SIZE: usize = 4 * BURST_SIZE;

/// The nodes of a table's shape, in heap order. Two siblings share a cache line, which is exactly
/// their parent's preimage.
#[derive(Debug)]
pub(crate) struct HashTree {
    nodes: Buffer<Hash>,
    branches: BranchHashes,
}

impl HashTree {
    pub(crate) fn new() -> Self {
        Self {
            nodes: Buffer::new(),
            branches: BranchHashes::new(),
        }
    }

    pub(crate) fn count_bytes(&self) -> usize {
        size_of_val(&self.nodes[..]) + self.branches.count_bytes()
    }

    /// Hashes all of `table`.
    pub(crate) fn build(table: &Table) -> Self {
        let (mut tree, bucket_count) = (Self::new(), table.shape().bucket_count);
        let buckets = Vec::from_iter(bucket_count..2 * bucket_count);
        tree.hash_buckets(table, &buckets, None);
        tree.hash_ancestors(table, buckets);
        tree
    }

    /// Returns the nodes. Those beyond the table's shape are stale.
    pub(crate) fn as_nodes(&self) -> &[Hash] {
        &self.nodes
    }

    pub(crate) fn branches(&self) -> &BranchHashes {
        &self.branches
    }

    pub(crate) fn list_growths(&self) -> [Option<Growth>; 2] {
        [self.nodes.predict_growth(), self.branches.predict_growth()]
    }

    /// Rehashes the runs that hold `dirty_prefixes`, and their ancestors.
    pub(crate) fn update_prefixes(&mut self, table: &Table, dirty_prefixes: Vec<u64>) {
        self.update_buckets(table, dirty_prefixes, &[]);
    }

    /// Like [`Self::update_prefixes`], and also for the buckets of `prepared_changes`.
    pub(crate) fn update_buckets(
        &mut self,
        table: &Table,
        mut dirty_prefixes: Vec<u64>,
        prepared_changes: &[PreparedChange],
    ) {
        // The input is a few sorted runs, which the stable sort merges in linear time.
        dirty_prefixes.sort();
        let find_bucket = |&prefix: &u64| table.shape().find_bucket(prefix);
        let mut buckets: Vec<_> = dirty_prefixes.iter().map(find_bucket).collect();
        buckets.dedup();
        self.hash_buckets(table, &buckets, Some(&dirty_prefixes));
        buckets.extend(table.hash_prepared_changes(prepared_changes, &mut self.nodes));
        // Each part has two sorted runs: the deeper buckets have the lower prefixes.
        buckets.sort();
        self.hash_ancestors(table, buckets);
    }

    /// Rehashes `buckets`. Under a branch it rehashes the runs that hold sorted `dirty_prefixes`, or all.
    fn hash_buckets(&mut self, table: &Table, buckets: &[usize], dirty_prefixes: Option<&[u64]>) {
        self.nodes.grow(2 * table.shape().bucket_count);
        let mut overfull_buckets = Vec::new();
        for batch in buckets.chunks(BATCH_SIZE) {
            self.hash_runs(table, batch, &mut overfull_buckets);
        }
        if !overfull_buckets.is_empty() {
            self.hash_branches(table, &overfull_buckets, dirty_prefixes);
        }
    }

    /// Rehashes the ancestors of the ascending `buckets`.
    fn hash_ancestors(&mut self, table: &Table, mut buckets: Vec<usize>) {
        let shape = table.shape();
        // Buckets are on two levels. The parents of the deeper ones precede the others.
        let upper_count = buckets.partition_point(|&node| node < 2 << shape.bucket_count.ilog2());
        let (mut level, mut parents) = (
            buckets.split_off(upper_count),
            Vec::with_capacity(BURST_SIZE),
        );
        self.hash_parents(&mut level, &mut parents);
        level.append(&mut buckets);
        while level.first().is_some_and(|&node| node > 1) {
            self.hash_parents(&mut level, &mut parents);
        }
    }

    /// Rehashes those of `buckets` that are runs, and appends the others to `overfull_buckets`.
    fn hash_runs(&mut self, table: &Table, buckets: &[usize], overfull_buckets: &mut Vec<usize>) {
        let root_depth = table.shape().range.depth;
        let subtrees = buckets.iter().map(|&node| {
            let entry = table.get_entry(node);
            if entry.get_branch().is_some() {
                overfull_buckets.push(node);
                return (0, 0..0);
            }
            (root_depth + node.ilog2(), entry.to_range())
        });
        let (records, nodes) = (table.buckets().get_all_records(), &mut self.nodes[..]);
        SubtreeHasher::with_thread_local(|hasher| {
            let hashes = hasher.hash_subtrees(records, table.buckets().pool(), subtrees);
            prefetch_nodes(nodes, buckets);
            for (&node, hash) in buckets.iter().zip(hashes) {
                nodes[node] = *hash;
            }
        });
    }

    fn hash_branches(&mut self, table: &Table, buckets: &[usize], dirty_prefixes: Option<&[u64]>) {
        let describe_bucket = |&node: &usize| {
            let range = table.shape().get_range(node);
            DirtySubtree {
                entry: table.get_entry(node),
                range,
                prefixes: dirty_prefixes
                    .map(|prefixes| range.select_items(prefixes, |prefix| *prefix)),
            }
        };
        let subtrees: Vec<_> = buckets.iter().map(describe_bucket).collect();
        let hashes = self.branches.update_subtrees(table.buckets(), &subtrees);
        for (&node, hash) in buckets.iter().zip(hashes) {
            self.nodes[node] = hash;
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

/// A tight loop, for the reason given in `table/lookup.rs`.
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
