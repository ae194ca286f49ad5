//! The memory limit, and the counters of memory and reads.

use std::{cmp::Reverse, iter::Sum, sync::atomic::Ordering::Relaxed};

use crate::{
    SegmentRange, Store,
    stripe::{Stripe, StripeTable},
    workers::run_tasks,
};

/// A paged stripe should have this multiple of its index, about 10 bytes a key. Its overlay and
/// cache share the remainder.
const PAGED_BYTES_PER_INDEX_BYTE: u64 = 3;
/// About the size of an open bucket with one record.
const OPEN_BUCKET_BYTES: usize = 300;

/// The index of a paged stripe takes less than this fraction of its resident records.
const RESIDENT_BYTES_PER_INDEX_BYTE: usize = 16;
/// A merge holds an overlay this many times: as a copy, sorted, packed and encoded.
const MERGE_BYTES_PER_OVERLAY_BYTE: usize = 4;
/// An index or an overlay of this size is within the memory that any merge takes.
const ROUTINE_MERGE_BYTES: usize = 8 << 20;

/// The memory of a store's records and hashes, without its versions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemoryUsage {
    /// The records and hashes of the resident stripes.
    pub resident_bytes: u64,
    /// The offsets and hashes of the paged stripes. Nothing reduces it.
    pub index_bytes: u64,
    /// The records that changed since their segment was written. Merges reduce it.
    pub overlay_bytes: u64,
    /// The open buckets.
    pub cache_bytes: u64,
    /// Reserved for the largest merge, beyond a routine one: for the index of the largest resident
    /// stripe, or the copies of the largest overlay. Keys with a common prefix make either large.
    pub merge_bytes: u64,
}

impl MemoryUsage {
    pub(crate) fn from_resident_bytes(byte_count: usize) -> Self {
        let index_bytes = byte_count / RESIDENT_BYTES_PER_INDEX_BYTE;
        Self {
            resident_bytes: byte_count as u64,
            merge_bytes: index_bytes.saturating_sub(ROUTINE_MERGE_BYTES) as u64,
            ..Self::default()
        }
    }

    /// Adds the overlay of one segment.
    pub(crate) fn add_overlay(&mut self, byte_count: usize) {
        let merge_bytes =
            MERGE_BYTES_PER_OVERLAY_BYTE * byte_count.saturating_sub(ROUTINE_MERGE_BYTES);
        self.overlay_bytes += byte_count as u64;
        self.merge_bytes = self.merge_bytes.max(merge_bytes as u64);
    }

    /// Updates a sum over segments, one of which has grown from `old` to `new`.
    #[inline]
    pub(crate) fn add_growth(&mut self, old: Self, new: Self) {
        self.index_bytes += new.index_bytes - old.index_bytes;
        self.overlay_bytes += new.overlay_bytes - old.overlay_bytes;
        self.merge_bytes = self.merge_bytes.max(new.merge_bytes);
    }

    /// Returns the sum of all parts but the cache.
    pub fn count_required_bytes(&self) -> u64 {
        self.resident_bytes + self.index_bytes + self.overlay_bytes + self.merge_bytes
    }

    /// Returns whether a resident stripe must be paged out to stay within `limit_bytes`.
    pub(crate) fn has_excess_resident_bytes(&self, limit_bytes: u64) -> bool {
        self.resident_bytes > 0
            && self.resident_bytes
                + self.merge_bytes
                + PAGED_BYTES_PER_INDEX_BYTE * self.index_bytes
                > limit_bytes
    }

    /// Returns the memory for the overlay and the cache. With less than half the index, merges would
    /// write whole segments for a few changes each, so the limit is exceeded instead.
    pub(crate) fn count_spare_bytes(&self, limit_bytes: u64) -> u64 {
        let spare_bytes =
            limit_bytes.saturating_sub(self.count_required_bytes() - self.overlay_bytes);
        spare_bytes.max(self.index_bytes / 2)
    }
}

impl Sum for MemoryUsage {
    fn sum<I: Iterator<Item = Self>>(usages: I) -> Self {
        usages.fold(Self::default(), |sum, usage| Self {
            resident_bytes: sum.resident_bytes + usage.resident_bytes,
            index_bytes: sum.index_bytes + usage.index_bytes,
            overlay_bytes: sum.overlay_bytes + usage.overlay_bytes,
            cache_bytes: sum.cache_bytes + usage.cache_bytes,
            merge_bytes: sum.merge_bytes.max(usage.merge_bytes),
        })
    }
}

/// Totals since the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadCounts {
    /// Number of buckets that were read from files.
    pub bucket_count: u64,
    /// Their size.
    pub byte_count: u64,
    /// Number of buckets that another replica has read for this one.
    pub imported_count: u64,
}

impl Store {
    /// Returns whether all records are in memory, so that no call reads a file. It waits for no call.
    pub fn is_resident(&self) -> bool {
        self.stripes.iter().all(|stripe| stripe.is_resident())
    }

    /// Returns the current memory usage. It waits for no call.
    pub fn get_memory_usage(&self) -> MemoryUsage {
        self.stripes
            .iter()
            .map(|stripe| stripe.get_memory_usage())
            .sum()
    }

    /// Returns the totals of the reads from files. It waits for no call.
    pub fn get_read_counts(&self) -> ReadCounts {
        *self.read_counts.lock()
    }

    /// Returns the number of buckets that blocks have read from files, without those of queries and
    /// preloaded batches. It advances with each bucket, also during a call.
    pub fn count_block_reads(&self) -> u64 {
        self.block_read_count.load(Relaxed)
    }

    /// Keeps the buckets that were opened for the block at `height` cached, even above the memory
    /// limit, and releases those of any other block.
    pub fn pin_buckets(&self, height: Option<u64>) {
        self.pinned_height.store(height.unwrap_or(0), Relaxed);
    }

    pub(crate) fn get_pinned_height(&self) -> Option<u64> {
        Some(self.pinned_height.load(Relaxed)).filter(|&height| height > 0)
    }

    /// Sets the limit on the sum of [`MemoryUsage`]. The cache follows it by itself, the rest only
    /// through the merges of [`Self::select_merge`]. It waits for no call.
    pub fn set_memory_limit(&self, byte_count: u64) {
        self.memory_limit.store(byte_count, Relaxed);
    }

    pub(crate) fn has_excess_resident_bytes(&self) -> bool {
        let limit_bytes = self.memory_limit.load(Relaxed);
        self.reader.is_some()
            && self
                .get_memory_usage()
                .has_excess_resident_bytes(limit_bytes)
    }

    /// Evicts from the largest caches until all fit the limit. So keys that share a stripe can use
    /// more than its share.
    pub(crate) fn trim_caches(&self) {
        if self.is_resident() {
            return;
        }
        let usage = self.get_memory_usage();
        let spare_bytes = usage.count_spare_bytes(self.memory_limit.load(Relaxed));
        // The cache leaves the overlay its half, since an allocator returns small blocks slowly.
        let mut remaining_bytes =
            spare_bytes.saturating_sub(usage.overlay_bytes.max(spare_bytes / 2));
        let excess_bytes = usage.cache_bytes.saturating_sub(remaining_bytes);
        if excess_bytes == 0 {
            return;
        }
        let sizes = self
            .stripes
            .iter()
            .map(|stripe| (stripe.get_memory_usage().cache_bytes, stripe));
        let mut sizes: Vec<_> = sizes.collect();
        sizes.sort_by_key(|&(byte_count, _)| Reverse(byte_count));
        while let Some(&(byte_count, _)) = sizes.last()
            && byte_count <= remaining_bytes / sizes.len() as u64
        {
            remaining_bytes -= byte_count;
            sizes.pop();
        }
        let limit_bytes = remaining_bytes as usize / sizes.len().max(1);
        let trim_cache = |_, (_, stripe): (u64, &Stripe)| {
            stripe.trim_cache(limit_bytes, self.get_pinned_height());
            Ok(())
        };
        run_tasks(sizes, excess_bytes as usize / OPEN_BUCKET_BYTES, trim_cache)
            .expect("no task fails");
    }

    /// Returns whether the overlays exceed their memory by over `tolerance`, a fraction of it.
    fn has_excess_overlay_bytes(&self, tolerance: f64) -> bool {
        let usage = self.get_memory_usage();
        let max_bytes = usage.count_spare_bytes(self.memory_limit.load(Relaxed)) / 2;
        usage.overlay_bytes > max_bytes + (max_bytes as f64 * tolerance) as u64
    }

    /// Returns whether [`Self::select_merge`] has a range, and would have one if the overlays had
    /// the fraction `tolerance` more memory. Only then does it wait for a stripe's lock.
    pub fn needs_merge(&self, tolerance: f64) -> bool {
        let has_gain = |stripe: &Stripe| match &stripe.lock_contents().table {
            StripeTable::Paged(table) => table.list_merge_gains().next().is_some(),
            StripeTable::Resident(_) => false,
        };
        self.has_excess_resident_bytes()
            || (self.has_excess_overlay_bytes(tolerance) && self.stripes.iter().any(has_gain))
    }

    /// Returns the range whose merge the memory limit needs most, if any. Only then does it wait
    /// for the stripes' locks.
    pub fn select_merge(&self) -> Option<SegmentRange> {
        if self.has_excess_resident_bytes() {
            let sizes = self
                .stripes
                .iter()
                .map(|stripe| stripe.get_memory_usage().resident_bytes);
            let (index, _) = sizes
                .enumerate()
                .max_by_key(|&(_, byte_count)| byte_count)?;
            return Some(self.layout.get_stripe_range(index));
        }
        if !self.has_excess_overlay_bytes(0.0) {
            return None;
        }
        let mut gains = Vec::new();
        for stripe in &self.stripes {
            if let StripeTable::Paged(table) = &stripe.lock_contents().table {
                gains.extend(table.list_merge_gains());
            }
        }
        let best = gains
            .into_iter()
            .max_by(|left, right| left.1.total_cmp(&right.1));
        best.map(|(range, _)| range)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlay_in_one_segment_leaves_room_for_its_merge() {
        let count_spare_mib = |overlay_mibs: &[usize]| {
            let mut usage = MemoryUsage::default();
            (overlay_mibs.iter()).for_each(|mib| usage.add_overlay(mib << 20));
            usage.count_spare_bytes(200 << 20) >> 20
        };
        assert_eq!(count_spare_mib(&[5; 8]), 200);
        assert_eq!(count_spare_mib(&[40]), 72);
    }
}
