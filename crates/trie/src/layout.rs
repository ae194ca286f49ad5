//! The key range of a store and its division into segments and stripes.

use kiroa_types::{Key, Partitioning};

use crate::StoreError;

/// Maximum number of segments in a partition.
pub const MAX_SEGMENTS: usize = 1 << 16;

/// A partition has at most `2^MAX_STRIPE_BITS` stripes. See `journal/trie-layout.md`.
const MAX_STRIPE_BITS: u32 = 5;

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
        })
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
}
