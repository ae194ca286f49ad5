//! The key range of a store and its division into segments and stripes.

use kiroa_types::{Key, Partitioning};

use crate::{StoreError, shape::PrefixRange};

/// Maximum number of segments in a partition.
pub const MAX_SEGMENTS: usize = 1 << 16;

/// The default mean bucket size. See [`Layout::with_records_per_bucket`].
pub const DEFAULT_RECORDS_PER_BUCKET: usize = 3;

/// A partition has at most `2^MAX_STRIPE_BITS` stripes. See `journal/trie-layout.md`.
pub(crate) const MAX_STRIPE_BITS: u32 = 5;

const RECORDS_PER_SEGMENT: u64 = 1 << 16;

/// One partition, divided by key prefix into segments: the unit of checkpoints and snapshots.
///
/// Consecutive segments form up to 32 *stripes*, the unit of locking and parallelism. Roots,
/// digests and encoded write sets do not depend on the segment count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    partitioning: Partitioning,
    partition: u16,
    segment_bits: u32,
    records_per_bucket: usize,
}

/// Returns the `bit_count` bits of `prefix` that follow its first `depth` bits.
#[inline]
pub(crate) fn extract_bits(prefix: u64, depth: u32, bit_count: u32) -> usize {
    (prefix << depth >> 1 >> (63 - bit_count)) as usize
}

impl Layout {
    /// Describes `partition` with `segment_count` segments, a power of two up to [`MAX_SEGMENTS`].
    /// A store with one segment is the cheapest to create and hashes on the calling thread.
    pub fn new(
        partitioning: Partitioning,
        partition: u16,
        segment_count: usize,
    ) -> Result<Self, StoreError> {
        let partition_count = partitioning.partition_count();
        if partition >= partition_count
            || !segment_count.is_power_of_two()
            || segment_count > MAX_SEGMENTS
        {
            return Err(StoreError::InvalidLayout {
                partition,
                partition_count,
                segment_count,
            });
        }
        Ok(Self {
            partitioning,
            partition,
            segment_bits: segment_count.trailing_zeros(),
            records_per_bucket: DEFAULT_RECORDS_PER_BUCKET,
        })
    }

    /// Sets the mean number of records that are rehashed together, at least 1. It affects no result
    /// or format. 5 saves 10 bytes a key and hashes 20% slower than the default; 2 hashes 7% faster
    /// and takes 17 more bytes. See `journal/trie-block-cost.md`.
    #[must_use]
    pub fn with_records_per_bucket(self, record_count: usize) -> Self {
        Self {
            records_per_bucket: record_count.max(1),
            ..self
        }
    }

    pub(crate) fn records_per_bucket(&self) -> usize {
        self.records_per_bucket
    }

    /// Returns a segment count for a partition of `record_count` records: at most 65,536 records
    /// (2.7 MB) in a segment, and enough segments for full parallelism however the state grows.
    pub fn choose_segment_count(record_count: u64) -> usize {
        let segment_count = record_count.div_ceil(RECORDS_PER_SEGMENT);
        (segment_count.clamp(1 << MAX_STRIPE_BITS, MAX_SEGMENTS as u64) as usize)
            .next_power_of_two()
    }

    /// Returns the division of the key space.
    pub fn partitioning(&self) -> Partitioning {
        self.partitioning
    }

    /// Returns the index of the partition.
    pub fn partition(&self) -> u16 {
        self.partition
    }

    /// Returns the number of segments.
    pub fn segment_count(&self) -> usize {
        1 << self.segment_bits
    }

    /// Returns the segment of `key`.
    pub fn find_segment(&self, key: &Key) -> Result<usize, StoreError> {
        self.check_key(key)?;
        Ok(self.find_prefix_segment(key.get_prefix()))
    }

    #[inline]
    pub(crate) fn check_key(&self, key: &Key) -> Result<(), StoreError> {
        if self.partitioning.find_partition(key) == self.partition {
            Ok(())
        } else {
            Err(StoreError::ForeignKey {
                key: *key,
                partition: self.partition,
            })
        }
    }

    #[inline]
    pub(crate) fn find_prefix_segment(&self, prefix: u64) -> usize {
        extract_bits(prefix, self.partitioning.prefix_bits(), self.segment_bits)
    }

    /// Returns the keys of the partition.
    pub fn get_partition_range(&self) -> PrefixRange {
        PrefixRange::ALL.select_part(self.partitioning.prefix_bits(), self.partition.into())
    }

    pub(crate) fn get_segment_range(
        &self,
        segment_index: usize,
    ) -> Result<PrefixRange, StoreError> {
        let segment_count = self.segment_count();
        if segment_index >= segment_count {
            return Err(StoreError::UnknownSegment {
                segment_index,
                segment_count,
            });
        }
        Ok(self
            .get_partition_range()
            .select_part(self.segment_bits, segment_index))
    }

    #[inline]
    fn stripe_bits(&self) -> u32 {
        self.segment_bits.min(MAX_STRIPE_BITS)
    }

    pub(crate) fn stripe_count(&self) -> usize {
        1 << self.stripe_bits()
    }

    #[inline]
    pub(crate) fn find_stripe(&self, prefix: u64) -> usize {
        extract_bits(prefix, self.partitioning.prefix_bits(), self.stripe_bits())
    }

    pub(crate) fn get_stripe_range(&self, stripe_index: usize) -> PrefixRange {
        self.get_partition_range()
            .select_part(self.stripe_bits(), stripe_index)
    }

    /// Lists the ranges of the stripes. Each segment file lies within one.
    pub fn list_stripe_ranges(&self) -> impl Iterator<Item = PrefixRange> {
        (0..self.stripe_count()).map(|index| self.get_stripe_range(index))
    }

    /// Returns the stripe that covers `range`.
    pub(crate) fn find_range_stripe(&self, range: PrefixRange) -> Result<usize, StoreError> {
        range.check()?;
        let stripe_index = self.find_stripe(range.first);
        match self.get_stripe_range(stripe_index).covers(range) {
            true => Ok(stripe_index),
            false => Err(StoreError::InvalidRange(range)),
        }
    }

    /// Divides about `item_count` items, each with the prefix of its key, among the stripes.
    pub(crate) fn group_by_stripe<T>(
        &self,
        item_count: usize,
        items: impl Iterator<Item = Result<(u64, T), StoreError>>,
    ) -> Result<Vec<Vec<T>>, StoreError> {
        let mean_count = item_count >> self.stripe_bits();
        let capacity = mean_count + 4 * mean_count.isqrt();
        let mut groups: Vec<_> = (0..self.stripe_count())
            .map(|_| Vec::with_capacity(capacity))
            .collect();
        for item in items {
            let (prefix, item) = item?;
            groups[self.find_stripe(prefix)].push(item);
        }
        Ok(groups)
    }
}
