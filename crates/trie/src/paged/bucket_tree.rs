//! The index of one segment: the trie's nodes down to its buckets, and where each bucket is.

use kiroa_types::Hash;

use super::{cache::NO_SLOT, overlay::Chain};
use crate::{
    buckets::MAX_RUN_DEPTH, buffer::prefetch_line, layout::extract_bits, segment::IndexEntry,
    shape::PrefixRange,
};

pub(super) const ROOT: u32 = 1;
/// Two nodes with their links, one parent, and the bucket.
pub(super) const BYTES_PER_BUCKET: usize = 2 * (size_of::<Hash>() + 4) + 4 + size_of::<Bucket>();
/// Marks a link as the index of a bucket.
const BUCKET_FLAG: u32 = 1 << 31;

#[derive(Clone, Copy, Debug)]
pub(super) struct Bucket {
    /// The position among the file's records of a run that includes the bucket's. The halves of a
    /// bucket that was split in memory share its run.
    pub(super) offset: u32,
    pub(super) length: u32,
    pub(super) chain: Chain,
    /// The index in the cache, or [`NO_SLOT`].
    pub(super) slot: u32,
}

/// A binary tree of any shape, so that keys which share a prefix need no case of their own. Nodes
/// `2p` and `2p + 1` are siblings. They are numbered breadth first, so complete levels are a heap.
#[derive(Debug)]
pub(super) struct BucketTree {
    range: PrefixRange,
    /// The lowest level that has all of its nodes.
    complete_level: u32,
    hashes: Vec<[Hash; 2]>,
    /// For each node, the pair of its children, or its bucket with [`BUCKET_FLAG`].
    links: Vec<u32>,
    /// For each pair, its parent node.
    parents: Vec<u32>,
    buckets: Vec<Bucket>,
}

/// Makes room for `count` more items. Doubling would waste too much of the memory limit.
pub(super) fn reserve_items<T>(items: &mut Vec<T>, count: usize) {
    if items.capacity() - items.len() < count {
        items.reserve_exact(count + items.len() / 8);
    }
}

impl BucketTree {
    /// Returns `None` unless the buckets of `index` tile `range` and `records_length` bytes.
    pub(super) fn new(
        range: PrefixRange,
        index: &[IndexEntry],
        records_length: usize,
    ) -> Option<Self> {
        let (mut ranges, mut buckets) = (Vec::new(), Vec::with_capacity(index.len()));
        let (mut first, mut offset) = (range.first, 0u32);
        for entry in index {
            let depth = Some(entry.depth.into()).filter(|&depth| depth <= MAX_RUN_DEPTH)?;
            let bucket_range = PrefixRange::from_prefix(first, depth);
            ranges.push(bucket_range);
            buckets.push(Bucket {
                offset,
                length: entry.length.get(),
                chain: Chain::EMPTY,
                slot: NO_SLOT,
            });
            first = bucket_range.last().wrapping_add(1);
            offset = offset.checked_add(entry.length.get())?;
        }
        if !range.is_tiled_by(ranges.iter().copied()) || offset as usize != records_length {
            return None;
        }
        let complete_level = ranges.iter().map(|range| range.depth).min()? - range.depth;
        let mut tree = Self {
            range,
            complete_level,
            hashes: vec![[Hash::ZERO; 2]; index.len()],
            links: Vec::with_capacity(2 * index.len()),
            parents: Vec::with_capacity(index.len()),
            buckets,
        };
        tree.links
            .extend((0..1 << complete_level).map(|node| node as u32));
        tree.parents.extend_from_slice(&tree.links);
        // The range and the first bucket of each node from the complete level on, in their order.
        let mut queue: Vec<_> = (ranges.iter().enumerate())
            .map(|(bucket, part)| {
                (
                    PrefixRange::from_prefix(part.first, range.depth + complete_level),
                    bucket,
                )
            })
            .filter(|(node_range, bucket)| node_range.first == ranges[*bucket].first)
            .collect();
        for position in 0.. {
            let Some(&(node_range, bucket)) = queue.get(position) else {
                break;
            };
            let node = tree.links.len() as u32;
            if ranges[bucket] == node_range {
                tree.links.push(BUCKET_FLAG | bucket as u32);
                tree.set_hash(node, index[bucket].hash);
                continue;
            }
            tree.links.push(tree.parents.len() as u32);
            tree.parents.push(node);
            let [lower, upper] = node_range.to_halves();
            let lower_count = match ranges[bucket] == lower {
                true => 1,
                false => ranges[bucket..].partition_point(|range| range.first < upper.first),
            };
            queue.extend([(lower, bucket), (upper, bucket + lower_count)]);
        }
        Some(tree)
    }

    pub(super) fn range(&self) -> PrefixRange {
        self.range
    }

    /// Returns the depth down to which every node is stored.
    pub(super) fn get_complete_depth(&self) -> u32 {
        self.range.depth + self.complete_level
    }

    pub(super) fn count_bytes(&self) -> usize {
        self.hashes.capacity() * size_of::<[Hash; 2]>()
            + (self.links.capacity() + self.parents.capacity()) * size_of::<u32>()
            + self.buckets.capacity() * size_of::<Bucket>()
    }

    pub(super) fn list_buckets(&self) -> &[Bucket] {
        &self.buckets
    }

    /// Returns the node on the complete level that covers `prefix`, and its range.
    #[inline(always)]
    pub(super) fn find_complete_node(&self, prefix: u64) -> (u32, PrefixRange) {
        let level = self.complete_level;
        let node = 1 << level | extract_bits(prefix, self.range.depth, level) as u32;
        (
            node,
            PrefixRange::from_prefix(prefix, self.get_complete_depth()),
        )
    }

    #[inline(always)]
    pub(super) fn prefetch_link(&self, node: u32) {
        prefetch_line(self.links.as_ptr().wrapping_add(node as usize));
    }

    #[inline(always)]
    pub(super) fn prefetch_hash(&self, node: u32) {
        prefetch_line(
            self.hashes
                .as_ptr()
                .cast::<Hash>()
                .wrapping_add(node as usize),
        );
    }

    /// Starts to load the hash of `node`, and the link to its parent.
    #[inline(always)]
    pub(super) fn prefetch_node(&self, node: u32) {
        self.prefetch_hash(node);
        if node >= 2 << self.complete_level {
            prefetch_line(self.parents.as_ptr().wrapping_add(node as usize / 2));
        }
    }

    /// Returns the children of `node`, unless it is a bucket.
    #[inline(always)]
    pub(super) fn get_children(&self, node: u32) -> Option<[u32; 2]> {
        let link = self.links[node as usize];
        (link < BUCKET_FLAG).then(|| [2 * link, 2 * link + 1])
    }

    /// Returns the parent of `node`, which is not the root.
    #[inline(always)]
    pub(super) fn get_parent(&self, node: u32) -> u32 {
        match node < 2 << self.complete_level {
            true => node / 2,
            false => self.parents[node as usize / 2],
        }
    }

    #[inline(always)]
    pub(super) fn get_hash(&self, node: u32) -> &Hash {
        &self.hashes.as_flattened()[node as usize]
    }

    /// Returns the hashes of `node` and its sibling.
    #[inline(always)]
    pub(super) fn get_pair(&self, node: u32) -> &[Hash; 2] {
        &self.hashes[node as usize / 2]
    }

    #[inline(always)]
    pub(super) fn set_hash(&mut self, node: u32, hash: Hash) {
        self.hashes.as_flattened_mut()[node as usize] = hash;
    }

    #[inline(always)]
    pub(super) fn get_bucket(&self, node: u32) -> &Bucket {
        &self.buckets[(self.links[node as usize] ^ BUCKET_FLAG) as usize]
    }

    #[inline(always)]
    pub(super) fn get_bucket_mut(&mut self, node: u32) -> &mut Bucket {
        &mut self.buckets[(self.links[node as usize] ^ BUCKET_FLAG) as usize]
    }

    /// Turns the bucket at `node` into two that are not hashed or cached, and returns their nodes.
    pub(super) fn split_bucket(&mut self, node: u32, chains: [Chain; 2]) -> [u32; 2] {
        let (link, pair) = (self.links[node as usize], self.parents.len() as u32);
        let [lower, upper] = chains.map(|chain| Bucket {
            chain,
            slot: NO_SLOT,
            ..*self.get_bucket(node)
        });
        *self.get_bucket_mut(node) = lower;
        reserve_items(&mut self.hashes, 1);
        reserve_items(&mut self.links, 2);
        reserve_items(&mut self.parents, 1);
        reserve_items(&mut self.buckets, 1);
        self.links[node as usize] = pair;
        self.links
            .extend([link, BUCKET_FLAG | self.buckets.len() as u32]);
        self.buckets.push(upper);
        self.parents.push(node);
        self.hashes.push([Hash::ZERO; 2]);
        [2 * pair, 2 * pair + 1]
    }
}
