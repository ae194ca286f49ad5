//! The stored trie nodes of one stripe: every node from its root down to its buckets.

use std::cell::RefCell;

use kiroa_types::{Hash, hash_pairs};

use crate::{
    buffer::{Buffer, prefetch_line, prefetch_lines},
    node::{find_trivial_parent, tag_digest},
    subtree_hasher::SubtreeHasher,
    table::Table,
};

/// Buckets or parents hashed together: enough to fill the lanes, few enough to stay in cache.
const BATCH_SIZE: usize = 128;

/// Levels above a bucket whose nodes are prefetched. Higher ones are dense or cached.
const PREFETCH_LEVELS: usize = 10;

/// Buckets prefetched between two runs of leaf hashes: about as many as such a run covers.
const BUCKETS_PER_PREFETCH: usize = 3;

/// Cache lines prefetched for a bucket that will be read whole: about 15 records.
const BUCKET_LINES: usize = 10;

#[derive(Default)]
struct Scratch {
    hasher: SubtreeHasher,
    parents: Vec<usize>,
    pairs: Vec<[Hash; 2]>,
    digests: Vec<Hash>,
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
            let mut batches = buckets.chunks(BATCH_SIZE).peekable();
            while let Some(batch) = batches.next() {
                let next_batch = batches.peek().copied().unwrap_or_default();
                self.hash_buckets(table, batch, next_batch, &mut scratch.hasher);
            }
            // Buckets are on two levels. The parents of the deeper ones precede the others.
            let upper_count = buckets.partition_point(|&node| node < 2 << bucket_count.ilog2());
            let mut level = buckets.split_off(upper_count);
            self.hash_parents(&mut level, scratch);
            level.append(&mut buckets);
            while level.first().is_some_and(|&node| node > 1) {
                self.hash_parents(&mut level, scratch);
            }
        });
    }

    fn hash_buckets(
        &mut self,
        table: &Table,
        buckets: &[usize],
        next_buckets: &[usize],
        hasher: &mut SubtreeHasher,
    ) {
        for &node in buckets {
            let records = table
                .get_bucket(node)
                .iter()
                .map(|record| table.borrow_record(record));
            hasher.push_subtree(table.shape().get_range(node).depth, records);
        }
        let (nodes, mut chunks) = (self.nodes.as_ptr(), buckets.chunks(BUCKETS_PER_PREFETCH));
        let mut next_chunks = next_buckets.chunks(BUCKETS_PER_PREFETCH);
        let hashes = hasher.hash_subtrees_with(|| {
            for &node in chunks.next().unwrap_or_default() {
                (0..PREFETCH_LEVELS)
                    .for_each(|level| prefetch_line(nodes.wrapping_add(node >> level)));
            }
            for &node in next_chunks.next().unwrap_or_default() {
                prefetch_lines::<BUCKET_LINES, _>(table.get_bucket(node));
            }
        });
        for (&node, hash) in buckets.iter().zip(hashes) {
            self.nodes[node] = *hash;
        }
    }

    /// Replaces the ascending nodes of `level` with their parents, and rehashes those.
    fn hash_parents(&mut self, level: &mut Vec<usize>, scratch: &mut Scratch) {
        level.iter_mut().for_each(|node| *node /= 2);
        level.dedup();
        let Scratch {
            parents,
            pairs,
            digests,
            ..
        } = scratch;
        let nodes = &mut self.nodes[..];
        for batch in level.chunks(BATCH_SIZE) {
            parents.clear();
            pairs.clear();
            for &parent in batch {
                let children = &nodes.as_chunks().0[parent];
                if let Some(hash) = find_trivial_parent(children) {
                    nodes[parent] = hash;
                } else {
                    pairs.push(*children);
                    parents.push(parent);
                }
            }
            digests.resize(pairs.len(), Hash::ZERO);
            hash_pairs(pairs, digests);
            for (&parent, digest) in parents.iter().zip(&*digests) {
                nodes[parent] = tag_digest(*digest, false);
            }
        }
    }
}
