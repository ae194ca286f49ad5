//! Applying changes to a paged table, and rehashing it.

use kiroa_types::{Hash, PairBatch, hash_pair_batch};

use super::{
    BucketReads, Location, PagedSegment, PagedTable, Stall, Stub, bucket_tree::ROOT,
    cache::OpenBucket, open::Group, sparse::SparseBatch,
};
use crate::{
    buckets::MAX_RUN_DEPTH,
    node::{LEAF_BIT, find_trivial_parent},
    record::{RecordRef, append_record, merge_changes},
    segment::measure_below,
    shape::PrefixRange,
    table::BURST_SIZE,
};

/// A bucket with more changes in the overlay is split in memory. Only keys that were chosen to
/// share a prefix reach it, and the split keeps their cost logarithmic until the next merge.
const MAX_CHAIN_LENGTH: usize = 64;
/// The hashes of a node above more changed buckets are kept. An even block rarely has so many
/// under a version's lowest top node.
const MAX_SPARSE_BUCKETS: u32 = 16;

/// The hashes of one node before and after a cursor move.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NodeChange {
    pub(crate) new: Stub,
    /// [`Hash::ZERO`] if the node was empty, or if the hash is unknown.
    pub(super) old_hash: Hash,
    pub(crate) is_bucket: bool,
}

impl NodeChange {
    pub(crate) fn forget_old_hash(&mut self) {
        self.old_hash = Hash::ZERO;
    }
}

/// A node whose hash is up to date and whose parent's is not.
#[derive(Clone, Copy)]
struct DirtyNode {
    location: Location,
    /// The number of changed buckets under it.
    bucket_count: u32,
}

/// Nodes whose parents are rehashed in place.
struct ParentBatch<'a> {
    segments: &'a mut [PagedSegment],
    /// The segment of each parent, one of its children, and itself.
    nodes: &'a [[u32; 3]],
}

impl PairBatch for ParentBatch<'_> {
    const CLEARED_BITS: u8 = LEAF_BIT;

    #[inline(always)]
    fn count_pairs(&self) -> usize {
        self.nodes.len()
    }

    #[inline(always)]
    fn get_pair(&self, index: usize) -> &[Hash; 2] {
        let [segment, child, _] = self.nodes[index];
        self.segments[segment as usize].tree.get_pair(child)
    }

    #[inline(always)]
    fn store_digest(&mut self, index: usize, digest: Hash) {
        let [segment, _, parent] = self.nodes[index];
        self.segments[segment as usize]
            .tree
            .set_hash(parent, digest);
    }
}

impl PagedTable {
    /// Applies sorted `changes`, or nothing if it stalls. Returns the changed buckets, and the
    /// nodes from `min_depth` on that are above many of them, sorted by range.
    pub(crate) fn apply_changes(
        &mut self,
        changes: &[RecordRef<'_>],
        min_depth: u32,
        reads: &mut BucketReads,
    ) -> Result<Vec<NodeChange>, Stall> {
        let groups = self.open_keys(changes, reads)?.groups;
        let (mut locations, mut node_changes) = (
            Vec::with_capacity(groups.len()),
            Vec::with_capacity(groups.len()),
        );
        let (mut stubs, mut packed_records) = (Vec::new(), Vec::new());
        for burst in groups.chunks(BURST_SIZE) {
            for &(location, _) in burst {
                let segment = &self.segments[location.segment as usize];
                segment.tree.prefetch_node(location.node);
                segment.overlay.prefetch_end();
            }
            self.prefetch_buckets(burst);
            self.prefetch_chains(burst);
            let start = locations.len();
            for &(location, changes) in burst {
                let bucket = self
                    .cache
                    .get_bucket(self.get_bucket(location).slot)
                    .unwrap_or_default();
                bucket.stubs.clone_into(&mut stubs);
                packed_records.clear();
                merge_changes(bucket.list_records(), changes.iter().copied(), |record| {
                    append_record(&mut packed_records, record)
                });
                let bucket = OpenBucket {
                    stubs: &stubs,
                    packed_records: &packed_records,
                };
                let first_index = locations.len();
                self.insert_changes((location, changes), &mut locations);
                self.cache_parts(&locations[first_index..], bucket);
            }
            self.hash_cached_buckets(&locations[start..], &mut node_changes);
        }
        let bucket_count = node_changes.len();
        self.hash_ancestors(&locations, min_depth, &mut node_changes);
        if node_changes.len() > bucket_count {
            node_changes.sort_by_key(|change| change.new.range());
        }
        Ok(node_changes)
    }

    /// Puts the changes of `group` in the overlay, and appends its bucket, or the parts into which
    /// that was split, to `locations`. The parts are neither hashed nor cached.
    pub(super) fn insert_changes(
        &mut self,
        (location, changes): Group<'_>,
        locations: &mut Vec<Location>,
    ) {
        let segment = &mut self.segments[location.segment as usize];
        let old_usage = segment.measure_memory();
        let chain = &mut segment.tree.get_bucket_mut(location.node).chain;
        let chain_length = segment.overlay.insert_changes(chain, changes);
        self.split_bucket(location, chain_length, locations);
        let new_usage = self.segments[location.segment as usize].measure_memory();
        self.segment_usage.add_growth(old_usage, new_usage);
    }

    fn split_bucket(
        &mut self,
        location: Location,
        chain_length: usize,
        locations: &mut Vec<Location>,
    ) {
        if chain_length <= MAX_CHAIN_LENGTH || location.range.depth >= MAX_RUN_DEPTH {
            return locations.push(location);
        }
        let segment = &mut self.segments[location.segment as usize];
        let bucket = *segment.tree.get_bucket(location.node);
        self.cache.free_slot(bucket.slot);
        let chains = segment.overlay.split_chain(bucket.chain, location.range);
        let lower_length = segment.overlay.list_chain(chains[0]).count();
        let nodes = segment.tree.split_bucket(location.node, chains);
        let lengths = [lower_length, chain_length - lower_length];
        for ((node, range), length) in nodes
            .into_iter()
            .zip(location.range.to_halves())
            .zip(lengths)
        {
            self.split_bucket(
                Location {
                    node,
                    range,
                    ..location
                },
                length,
                locations,
            );
        }
    }

    /// Divides `bucket` among the `parts` that tile it. No stub covers two of them, since only a
    /// range with a changed key is split.
    fn cache_parts(&mut self, parts: &[Location], mut bucket: OpenBucket<'_>) {
        for pair in parts.windows(2) {
            let end = pair[1].range.first;
            let stub_count = bucket
                .stubs
                .partition_point(|stub| stub.range().first < end);
            let record_bytes = measure_below(bucket.packed_records, end);
            let part = OpenBucket {
                stubs: bucket
                    .stubs
                    .split_off(..stub_count)
                    .expect("the count is in bounds"),
                packed_records: bucket
                    .packed_records
                    .split_off(..record_bytes)
                    .expect("the size is in bounds"),
            };
            assert!(
                part.stubs
                    .iter()
                    .all(|stub| pair[0].range.covers(stub.range()))
            );
            self.cache_bucket(pair[0], part);
        }
        self.cache_bucket(parts[parts.len() - 1], bucket);
    }

    fn hash_cached_buckets(&mut self, locations: &[Location], node_changes: &mut Vec<NodeChange>) {
        let mut batch = SparseBatch::with_capacity(locations.len());
        for &location in locations {
            let bucket = self.cache.get_bucket(self.get_bucket(location).slot);
            let bucket = bucket.expect("a changed bucket is cached");
            batch.stubs.extend_from_slice(bucket.stubs);
            batch.records.extend(bucket.list_records());
            batch.end_subtree(location.range);
        }
        for (&location, hash) in locations.iter().zip(batch.hash_subtrees()) {
            let tree = self.get_tree_mut(location);
            node_changes.push(NodeChange {
                new: Stub::new(location.range, hash),
                old_hash: *tree.get_hash(location.node),
                is_bucket: true,
            });
            tree.set_hash(location.node, hash);
        }
    }

    /// Rehashes, within their segments, the ancestors of `buckets`, which are in key order.
    /// Appends those from `min_depth` on that are above many of them to `node_changes`.
    pub(super) fn hash_ancestors(
        &mut self,
        buckets: &[Location],
        min_depth: u32,
        node_changes: &mut Vec<NodeChange>,
    ) {
        let create_node = |&location| DirtyNode {
            location,
            bucket_count: 1,
        };
        let mut level: Vec<_> = buckets
            .iter()
            .filter(|location| location.node != ROOT)
            .map(create_node)
            .collect();
        let mut next_level = Vec::with_capacity(level.len());
        let (mut parents, mut dense_nodes) = (Vec::with_capacity(level.len()), Vec::new());
        let max_depth = buckets.iter().map(|location| location.range.depth).max();
        for depth in (self.range.depth..max_depth.unwrap_or(0)).rev() {
            for mut node in level.drain(..) {
                let child = node.location;
                if child.range.depth <= depth {
                    next_level.push(node);
                    continue;
                }
                if child.node == ROOT {
                    continue;
                }
                node.location.range = PrefixRange::from_prefix(child.range.first, depth);
                match next_level.last_mut() {
                    Some(DirtyNode {
                        location,
                        bucket_count,
                    }) if location.range == node.location.range => {
                        *bucket_count += node.bucket_count;
                    }
                    _ => {
                        node.location.node = self.get_tree(child).get_parent(child.node);
                        parents.push([child.segment, child.node, node.location.node]);
                        next_level.push(node);
                    }
                }
            }
            std::mem::swap(&mut level, &mut next_level);
            if depth >= min_depth {
                let is_dense = |node: &&DirtyNode| {
                    node.bucket_count > MAX_SPARSE_BUCKETS && node.location.range.depth == depth
                };
                dense_nodes.extend(level.iter().filter(is_dense).map(|node| {
                    (
                        node.location,
                        *self.get_tree(node.location).get_hash(node.location.node),
                    )
                }));
            }
            self.hash_parents(&mut parents);
            node_changes.extend(
                dense_nodes
                    .drain(..)
                    .map(|(location, old_hash)| NodeChange {
                        new: Stub::new(
                            location.range,
                            *self.get_tree(location).get_hash(location.node),
                        ),
                        old_hash,
                        is_bucket: false,
                    }),
            );
        }
    }

    /// Rehashes and removes `parents`, which are as in [`ParentBatch`].
    fn hash_parents(&mut self, parents: &mut Vec<[u32; 3]>) {
        for burst in parents.chunks_mut(BURST_SIZE) {
            for &[segment, _, parent] in &*burst {
                self.segments[segment as usize].tree.prefetch_hash(parent);
            }
            let mut count = 0;
            for index in 0..burst.len() {
                let [segment, child, parent] = burst[index];
                let tree = &mut self.segments[segment as usize].tree;
                match find_trivial_parent(tree.get_pair(child)) {
                    Some(hash) => tree.set_hash(parent, hash),
                    None => {
                        burst[count] = burst[index];
                        count += 1;
                    }
                }
            }
            hash_pair_batch(ParentBatch {
                segments: &mut self.segments,
                nodes: &burst[..count],
            });
        }
        parents.clear();
    }
}
