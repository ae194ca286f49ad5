//! The records of a stripe that does not fit in memory. See `journal/trie-paging.md`.
//!
//! The records at the cursor are those of the segment files with the overlay laid over them, and
//! memory holds the hash of each bucket of them. The cache adds nothing to that: any of it may be
//! evicted whenever the stripe's lock is free.
//!
//! No method reads a file. One that lacks a bucket requests it and returns [`Stall::Pending`]; its
//! caller releases the lock, reads, and calls it again.

mod bucket_tree;
mod cache;
mod loading;
mod open;
mod overlay;
mod position;
mod prove;
mod reads;
mod sharing;
mod snapshot;
mod sparse;
mod update;

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use self::{
    bucket_tree::{Bucket, BucketTree, ROOT},
    cache::Cache,
    overlay::Overlay,
};
pub(crate) use self::{
    loading::LoadingTable,
    open::OpenKeys,
    prove::{hash_paged_range, prove_paged_key},
    reads::{BucketReads, Stall, complete_attempt},
    sharing::{SharedBucket, SharedBuckets},
    snapshot::Snapshot,
    sparse::Stub,
    update::NodeChange,
};
use crate::{
    MemoryUsage, SegmentFile, SegmentHeader, StoreError,
    buffer::{prefetch_line, prefetch_lines},
    layout::extract_bits,
    segment::IndexEntry,
    shape::PrefixRange,
    table::BURST_SIZE,
};

/// Weighs the fixed cost of a merge, its file and syncs, as this many written bytes.
const MERGE_OVERHEAD_BYTES: usize = 256 << 10;
/// Number of cache lines that a [`PagedSegment`] can overlap.
const SEGMENT_LINES: usize = size_of::<PagedSegment>().div_ceil(64) + 1;

/// One segment file with its index and overlay.
#[derive(Debug)]
pub(crate) struct PagedSegment {
    /// Unique in the process, so that bytes of a replaced file are never taken for its successor's.
    id: u64,
    header: SegmentHeader,
    file: Arc<dyn SegmentFile>,
    tree: BucketTree,
    overlay: Overlay,
    /// The length of `overlay` after the last merge, which another one need not reduce.
    unmerged_count: usize,
}

impl PagedSegment {
    /// Indexes `file`. The nodes above the buckets are not hashed yet.
    pub(crate) fn new(
        header: SegmentHeader,
        index: &[IndexEntry],
        file: Arc<dyn SegmentFile>,
    ) -> Result<Self, StoreError> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let tree = BucketTree::new(header.range(), index, header.locate_records().len());
        Ok(Self {
            id: NEXT_ID.fetch_add(1, Relaxed),
            header,
            file,
            tree: tree.ok_or_else(|| {
                let range = header.range();
                range.report_unreadable("the buckets of its index do not tile it")
            })?,
            overlay: Overlay::default(),
            unmerged_count: 0,
        })
    }

    /// Returns the memory that the index of a segment with `header` takes.
    pub(crate) fn estimate_index_bytes(header: &SegmentHeader) -> usize {
        size_of::<Self>() + header.bucket_count() * bucket_tree::BYTES_PER_BUCKET
    }

    #[inline]
    fn measure_memory(&self) -> MemoryUsage {
        let mut usage = MemoryUsage {
            index_bytes: (size_of::<Self>() + self.tree.count_bytes()) as u64,
            ..MemoryUsage::default()
        };
        usage.add_overlay(self.overlay.count_bytes());
        usage
    }
}

/// A bucket of a [`PagedTable`]. It is valid until a bucket is split or a segment replaced.
#[derive(Clone, Copy, Debug)]
struct Location {
    segment: u32,
    node: u32,
    range: PrefixRange,
}

/// An ordered map from the keys of one prefix range to values, most of which are in files.
#[derive(Debug)]
pub(crate) struct PagedTable {
    range: PrefixRange,
    /// They tile `range` in key order.
    segments: Vec<PagedSegment>,
    /// The lowest prefix of each segment.
    first_prefixes: Vec<u64>,
    /// The sum over `segments`. A block measures it hundreds of times, and a large stripe has 256.
    segment_usage: MemoryUsage,
    cache: Cache,
}

impl PagedTable {
    /// Takes `segments`, which tile `range` in key order.
    pub(crate) fn new(range: PrefixRange, segments: Vec<PagedSegment>) -> Self {
        let mut table = Self {
            range,
            segments,
            first_prefixes: Vec::new(),
            segment_usage: MemoryUsage::default(),
            cache: Cache::default(),
        };
        table.index_segments();
        table
    }

    /// Joins `tables`, which tile `range` in key order and have empty caches.
    pub(crate) fn join_tables(range: PrefixRange, tables: impl Iterator<Item = Self>) -> Self {
        Self::new(range, tables.flat_map(|table| table.segments).collect())
    }

    fn index_segments(&mut self) {
        let ranges = self.segments.iter().map(|segment| segment.header.range());
        assert!(self.range.is_tiled_by(ranges.clone()));
        self.first_prefixes = ranges.map(|range| range.first).collect();
        self.segment_usage = self.sum_segment_usage();
    }

    fn sum_segment_usage(&self) -> MemoryUsage {
        self.segments.iter().map(PagedSegment::measure_memory).sum()
    }

    pub(crate) fn range(&self) -> PrefixRange {
        self.range
    }

    pub(crate) fn measure_memory(&self) -> MemoryUsage {
        debug_assert_eq!(self.segment_usage, self.sum_segment_usage());
        MemoryUsage {
            cache_bytes: self.cache.count_bytes() as u64,
            ..self.segment_usage
        }
    }

    /// Lists the segments whose merge would free memory, each with the bytes freed for each written one.
    pub(crate) fn list_merge_gains(&self) -> impl Iterator<Item = (PrefixRange, f64)> {
        let segments = self.segments.iter();
        segments
            .filter(|segment| segment.overlay.len() > segment.unmerged_count)
            .map(|segment| {
                let cost = segment.header.count_bytes() + MERGE_OVERHEAD_BYTES;
                let gain = segment.overlay.count_bytes() as f64 / cost as f64;
                (segment.header.range(), gain)
            })
    }

    /// Returns the index of the segment that covers `prefix`.
    #[inline(always)]
    fn find_segment(&self, prefix: u64) -> usize {
        debug_assert!(self.range.contains(prefix));
        // The segments have equal ranges until one of them is divided.
        let bit_count = self.first_prefixes.len().ilog2();
        let index = extract_bits(prefix, self.range.depth, bit_count);
        let next_first = self.first_prefixes.get(index + 1);
        if self.first_prefixes[index] <= prefix && next_first.is_none_or(|&next| prefix < next) {
            return index;
        }
        (self.first_prefixes).partition_point(|&first| first <= prefix) - 1
    }

    #[inline(always)]
    fn get_tree(&self, location: Location) -> &BucketTree {
        &self.segments[location.segment as usize].tree
    }

    #[inline(always)]
    fn get_tree_mut(&mut self, location: Location) -> &mut BucketTree {
        &mut self.segments[location.segment as usize].tree
    }

    #[inline(always)]
    fn get_bucket(&self, location: Location) -> &Bucket {
        self.get_tree(location).get_bucket(location.node)
    }

    #[inline(always)]
    fn get_bucket_mut(&mut self, location: Location) -> &mut Bucket {
        self.get_tree_mut(location).get_bucket_mut(location.node)
    }

    /// Returns the bucket of each of `items`. Each step is a short loop over a burst, so that the
    /// cache misses overlap, as in `table/lookup.rs`.
    fn locate_buckets<T>(&self, items: &[T], get_prefix: impl Fn(&T) -> u64) -> Vec<Location> {
        let mut locations = Vec::with_capacity(items.len());
        for burst in items.chunks(BURST_SIZE) {
            let start = locations.len();
            locations.extend(burst.iter().map(|item| {
                let segment = self.find_segment(get_prefix(item));
                prefetch_lines::<SEGMENT_LINES, _>(&self.segments[segment..=segment]);
                Location {
                    segment: segment as u32,
                    node: ROOT,
                    range: self.range,
                }
            }));
            let (locations, mut has_descended) = (&mut locations[start..], true);
            for (location, item) in locations.iter_mut().zip(burst) {
                let tree = self.get_tree(*location);
                (location.node, location.range) = tree.find_complete_node(get_prefix(item));
            }
            while std::mem::take(&mut has_descended) {
                for &location in &*locations {
                    self.get_tree(location).prefetch_link(location.node);
                }
                for (location, item) in locations.iter_mut().zip(burst) {
                    if let Some(children) = self.get_tree(*location).get_children(location.node) {
                        let prefix = get_prefix(item);
                        location.node = children[location.range.find_side(prefix)];
                        location.range = PrefixRange::from_prefix(prefix, location.range.depth + 1);
                        has_descended = true;
                    }
                }
            }
            for &location in &*locations {
                prefetch_line(self.get_bucket(location));
            }
        }
        locations
    }

    /// Divides `items`, which are sorted by prefix, by bucket.
    fn group_by_bucket<'a, T>(
        &self,
        items: &'a [T],
        get_prefix: impl Fn(&T) -> u64,
    ) -> Vec<(Location, &'a [T])> {
        let (locations, mut rest) = (self.locate_buckets(items, get_prefix), items);
        let mut groups = Vec::with_capacity(items.len());
        for run in locations.chunk_by(|left, right| left.range == right.range) {
            let group;
            (group, rest) = rest.split_at(run.len());
            groups.push((run[0], group));
        }
        groups
    }
}
