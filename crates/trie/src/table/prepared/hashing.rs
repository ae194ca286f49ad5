//! Hashing a bucket from the new value and the siblings of its only changed record.

use kiroa_types::{Hash, PairBatch, RecordBatch, hash_pair_batch, hash_record_batch};

use super::{Entry, PreparedChange, PreparedKeys};
use crate::{
    buffer::{prefetch_line, prefetch_lines},
    node::LEAF_BIT,
    shape::Shape,
    table::Table,
};

/// Changes that are hashed together: enough to fill the lanes of the few deep levels.
const BATCH_SIZE: usize = 768;

/// A node between a changed leaf and its bucket.
#[derive(Clone, Copy, Default)]
struct PathNode {
    /// The node's index if the table's shape reached down to it.
    heap_index: u64,
    /// Index of the change in the batch.
    change_index: u32,
    /// The index in `PreparedKeys::siblings` of the node's sibling, and the end of the path's.
    sibling_index: u32,
    sibling_end: u32,
}

struct LeafBatch<'a> {
    entries: &'a [&'a Entry],
    siblings: &'a [Hash],
    hashes: &'a mut [Hash],
    buckets: &'a [usize],
    tree_nodes: &'a [Hash],
}

impl RecordBatch for LeafBatch<'_> {
    const SET_BITS: u8 = LEAF_BIT;

    #[inline(always)]
    fn count_records(&self) -> usize {
        self.entries.len()
    }

    #[inline(always)]
    fn get_record(&self, index: usize) -> (&Hash, [u8; 8], u8) {
        let (value, length) = self.entries[index].slot.get_inline_value();
        (&self.entries[index].key, value, length)
    }

    #[inline(always)]
    fn store_digest(&mut self, index: usize, digest: Hash) {
        self.hashes[index] = digest;
        // These loads overlap with the hashing of the next leaves.
        prefetch_lines::<3, _>(&self.siblings[self.entries[index].locate_siblings()]);
        prefetch_line(self.tree_nodes.as_ptr().wrapping_add(self.buckets[index]));
    }
}

/// The parents of one node of each path that has not reached its bucket.
struct ParentBatch<'a> {
    children: &'a [PathNode],
    pairs: &'a [[Hash; 2]],
    hashes: &'a mut [Hash],
}

impl PairBatch for ParentBatch<'_> {
    const CLEARED_BITS: u8 = LEAF_BIT;

    #[inline(always)]
    fn count_pairs(&self) -> usize {
        self.children.len()
    }

    #[inline(always)]
    fn get_pair(&self, index: usize) -> &[Hash; 2] {
        &self.pairs[index]
    }

    #[inline(always)]
    fn store_digest(&mut self, index: usize, digest: Hash) {
        self.hashes[self.children[index].change_index as usize] = digest;
    }
}

impl PreparedKeys {
    /// Replaces the leaves in `hashes` with the hashes of the `buckets` of `entries`.
    fn hash_paths(
        &self,
        shape: Shape,
        entries: &[&Entry],
        buckets: &[usize],
        hashes: &mut [Hash],
        pairs: &mut [[Hash; 2]],
    ) {
        let describe_leaf = |(change_index, (entry, bucket)): (u32, (&&Entry, &usize))| {
            let level = bucket.ilog2() + u32::from(entry.sibling_count);
            let siblings = entry.locate_siblings();
            PathNode {
                heap_index: shape.find_node(entry.key.get_prefix(), level) as u64,
                change_index,
                sibling_index: siblings.start as u32,
                sibling_end: siblings.end as u32,
            }
        };
        let leaves = (0..).zip(entries.iter().zip(buckets));
        let mut level: Vec<_> = leaves.map(describe_leaf).collect();
        while !level.is_empty() {
            // The lengths of the paths are unpredictable, so this does not branch.
            let mut child_count = 0;
            for index in 0..level.len() {
                level[child_count] = level[index];
                child_count += usize::from(level[index].sibling_index < level[index].sibling_end);
            }
            level.truncate(child_count);
            for (child, pair) in level.iter_mut().zip(&mut *pairs) {
                let side = child.heap_index as usize % 2;
                pair[side] = hashes[child.change_index as usize];
                pair[1 - side] = self.siblings[child.sibling_index as usize];
                child.heap_index /= 2;
                child.sibling_index += 1;
            }
            hash_pair_batch(ParentBatch {
                children: &level,
                pairs,
                hashes,
            });
        }
    }
}

impl Table {
    /// Stores the hash of the bucket of each of `changes` in `tree_nodes`, and returns the buckets.
    pub(crate) fn hash_prepared_changes(
        &self,
        changes: &[PreparedChange],
        tree_nodes: &mut [Hash],
    ) -> Vec<usize> {
        let (prepared, mut all_buckets) = (&self.prepared, Vec::with_capacity(changes.len()));
        let batch_size = changes.len().div_ceil(changes.len() / BATCH_SIZE + 1);
        let mut hashes = vec![Hash::ZERO; batch_size];
        let mut pairs = vec![[Hash::ZERO; 2]; batch_size];
        for batch in changes.chunks(batch_size.max(1)) {
            let get_entry = |change: &PreparedChange| &prepared.entries[change.0 as usize];
            let entries: Vec<_> = batch.iter().map(get_entry).collect();
            let find_bucket = |entry: &&Entry| self.shape.find_bucket(entry.key.get_prefix());
            all_buckets.extend(entries.iter().map(find_bucket));
            let buckets = &all_buckets[all_buckets.len() - batch.len()..];
            hash_record_batch(LeafBatch {
                entries: &entries,
                siblings: &prepared.siblings,
                hashes: &mut hashes,
                buckets,
                tree_nodes,
            });
            prepared.hash_paths(self.shape, &entries, buckets, &mut hashes, &mut pairs);
            for (&bucket, hash) in buckets.iter().zip(&hashes) {
                tree_nodes[bucket] = *hash;
            }
        }
        all_buckets
    }
}
