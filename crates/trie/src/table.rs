//! The records of one stripe at one version, in sorted buckets.

mod loading;
mod lookup;
mod prepared;
mod update;

use kiroa_types::{Hash, Key};

pub(crate) use self::{
    loading::UnsortedRecords,
    lookup::{BURST_SIZE, Candidates, locate_candidates},
    prepared::{PreparedChange, PreparedKeys},
};
use crate::{
    DEFAULT_RECORDS_PER_BUCKET, SegmentHeader,
    bucket::BucketEntry,
    buckets::{Buckets, get_max_bucket_size},
    buffer::{Buffer, Growth, prefetch_line},
    changes::find_neighborhood,
    record::RecordRef,
    shape::{PrefixRange, Shape},
};

/// Number of cache lines prefetched for a bucket: about ten records.
const BUCKET_LINES: usize = 7;

/// Returns the index in `Table::entries` of the bucket at `node`. A left child keeps its parent's
/// index, so the indexes stay dense as buckets split.
#[inline(always)]
fn find_entry_index(node: usize) -> usize {
    node >> node.trailing_zeros() >> 1
}

/// Returns the number of a bucket's `record_count` records that count towards the table's size.
/// An overfull bucket has branches of its own, so it should not make all others smaller.
fn weigh_bucket(record_count: usize, records_per_bucket: usize) -> usize {
    record_count.min(2 * get_max_bucket_size(records_per_bucket))
}

fn choose_bucket_count(weight: usize, records_per_bucket: usize) -> usize {
    (weight / records_per_bucket).max(1)
}

/// An ordered map from the keys of one prefix range to values.
#[derive(Debug)]
pub(crate) struct Table {
    shape: Shape,
    /// The records of each bucket.
    entries: Buffer<BucketEntry>,
    buckets: Buckets,
    record_count: usize,
    /// The sum of [`weigh_bucket`] over all buckets.
    weight: usize,
    records_per_bucket: usize,
    prepared: PreparedKeys,
}

impl Table {
    /// Returns a table of the distinct `records`, which are in `range`.
    pub(crate) fn from_records(range: PrefixRange, records: &[RecordRef<'_>]) -> Self {
        let mut unsorted = UnsortedRecords::new(DEFAULT_RECORDS_PER_BUCKET);
        unsorted.append_records(records);
        unsorted.into_table(range).expect("the keys are distinct")
    }

    /// Returns about the memory of the records of the segment with `header`, and of their hashes.
    pub(crate) fn estimate_bytes(header: &SegmentHeader, records_per_bucket: usize) -> u64 {
        let bucket_count = header.record_count() / records_per_bucket as u64;
        let bucket_bytes = size_of::<BucketEntry>() + 2 * size_of::<Hash>();
        header.locate_records().len() as u64 + bucket_count * bucket_bytes as u64
    }

    /// Returns about the memory of the table with its hashes.
    pub(crate) fn estimate_hashed_bytes(&self) -> usize {
        let node_count = self.shape.bucket_count + self.buckets.count_branches();
        self.count_bytes() + node_count * 2 * size_of::<Hash>()
    }

    pub(crate) fn count_bytes(&self) -> usize {
        size_of_val(&self.entries[..]) + self.buckets.count_bytes()
    }

    #[inline(always)]
    pub(crate) fn shape(&self) -> Shape {
        self.shape
    }

    pub(crate) fn record_count(&self) -> usize {
        self.record_count
    }

    #[inline(always)]
    pub(crate) fn buckets(&self) -> &Buckets {
        &self.buckets
    }

    #[inline(always)]
    pub(crate) fn get_entry(&self, node: usize) -> BucketEntry {
        self.entries[find_entry_index(node)]
    }

    #[inline(always)]
    pub(crate) fn prefetch_entry(&self, node: usize) {
        prefetch_line(self.entries.as_ptr().wrapping_add(find_entry_index(node)));
    }

    /// Returns the entry of the bucket at `node`, and its range.
    #[inline]
    fn get_bucket(&self, node: usize) -> (BucketEntry, PrefixRange) {
        (self.get_entry(node), self.shape.get_range(node))
    }

    pub(crate) fn list_growths(&self) -> impl Iterator<Item = Option<Growth>> + use<> {
        (self.buckets.list_growths().into_iter()).chain([self.entries.predict_growth()])
    }

    /// Returns the value of `key`; empty if it is absent.
    pub(crate) fn get_value(&self, key: &Key) -> &[u8] {
        locate_candidates(1, |_| (self, key.get_prefix()))[0].find_value(self, key)
    }

    /// Appends the records in `range`, in key order, until `records` has `max_length` entries.
    #[inline]
    pub(crate) fn collect_records<'a>(
        &'a self,
        range: PrefixRange,
        max_length: usize,
        records: &mut Vec<RecordRef<'a>>,
    ) {
        for node in self.shape.list_buckets(range) {
            (self.buckets).collect_records(self.get_bucket(node), range, max_length, records);
        }
    }

    /// Counts the neighbors that are below `key`. A count above 2^27 may be too low.
    pub(crate) fn count_lower_neighbors(&self, key: &Key) -> usize {
        self.count_records_below(find_neighborhood(key.get_prefix()), key)
    }

    /// Counts the records in `range`, except one with its highest key. A count above 2^27 may be too low.
    pub(crate) fn count_records_in(&self, range: PrefixRange) -> usize {
        let mut last_key = Hash([u8::MAX; 32]);
        last_key.0[..8].copy_from_slice(&range.last().to_be_bytes());
        self.count_records_below(range, &last_key)
    }

    fn count_records_below(&self, range: PrefixRange, key: &Key) -> usize {
        (self.shape.list_buckets(range))
            .map(|node| (self.buckets).count_records_below(self.get_bucket(node), range.first, key))
            .sum()
    }
}
