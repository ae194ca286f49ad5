//! The open buckets of one stripe, evicted by the clock algorithm.
//!
//! The buckets of one block can be pinned. Its reads, its staging and its hashing visit them in turn,
//! so a cache that is smaller than the block would otherwise miss in each of these passes.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use zerocopy::{FromBytes, IntoBytes};

use super::{bucket_tree::reserve_items, sparse::Stub};
use crate::{
    buffer::{prefetch_line, prefetch_lines},
    record::{RecordRef, list_packed_records},
};

pub(super) const NO_SLOT: u32 = u32::MAX;
/// Number of cache lines prefetched for a bucket: one record with its stubs.
const BUCKET_LINES: usize = 5;

/// A bucket at the cursor as a sparse subtree.
#[derive(Clone, Copy, Default)]
pub(super) struct OpenBucket<'a> {
    pub(super) stubs: &'a [Stub],
    pub(super) packed_records: &'a [u8],
}

impl<'a> OpenBucket<'a> {
    #[inline]
    pub(super) fn list_records(self) -> impl Iterator<Item = RecordRef<'a>> {
        list_packed_records(self.packed_records)
    }
}

#[derive(Debug, Default)]
struct Slot {
    /// The stubs, then the packed records.
    bytes: Box<[u8]>,
    /// A prefix in the bucket.
    prefix: u64,
    stub_count: u32,
    is_used: bool,
    is_referenced: AtomicBool,
    /// The height of the block for which the bucket was last opened, or 0.
    height: AtomicU64,
}

#[derive(Debug, Default)]
pub(super) struct Cache {
    slots: Vec<Slot>,
    free_slots: Vec<u32>,
    hand: usize,
    /// The size of the slots' allocations.
    allocated_bytes: usize,
    /// The pinned height and the cache's size when an eviction last left only pinned buckets.
    last_pinned: Option<(u64, usize)>,
}

/// Returns about what an allocator with size classes takes for `bytes`.
fn weigh_allocation(bytes: &[u8]) -> usize {
    bytes.len() + bytes.len() / 8
}

impl Cache {
    pub(super) fn count_bytes(&self) -> usize {
        self.allocated_bytes
            + self.slots.capacity() * size_of::<Slot>()
            + self.free_slots.capacity() * size_of::<u32>()
    }

    #[inline(always)]
    pub(super) fn prefetch_slot(&self, slot: u32) {
        if let Some(slot) = self.slots.get(slot as usize) {
            prefetch_line(slot);
        }
    }

    #[inline(always)]
    pub(super) fn prefetch_bytes(&self, slot: u32) {
        if let Some(slot) = self.slots.get(slot as usize) {
            prefetch_lines::<BUCKET_LINES, _>(&slot.bytes);
        }
    }

    /// Returns the bucket in `slot`, unless that is [`NO_SLOT`], and defers its eviction.
    #[inline(always)]
    pub(super) fn get_bucket(&self, slot: u32) -> Option<OpenBucket<'_>> {
        let slot = self.slots.get(slot as usize)?;
        debug_assert!(slot.is_used);
        if !slot.is_referenced.load(Relaxed) {
            slot.is_referenced.store(true, Relaxed);
        }
        let (stubs, packed_records) =
            <[Stub]>::ref_from_prefix_with_elems(&slot.bytes, slot.stub_count as usize)
                .expect("the slot starts with its stubs");
        Some(OpenBucket {
            stubs,
            packed_records,
        })
    }

    /// Stores `bucket`, which covers `prefix`, in `slot` or, for [`NO_SLOT`], in a new one. Returns the slot.
    pub(super) fn store_bucket(&mut self, slot: u32, prefix: u64, bucket: OpenBucket<'_>) -> u32 {
        let index = match slot {
            NO_SLOT => self.free_slots.pop().unwrap_or_else(|| {
                reserve_items(&mut self.slots, 1);
                self.slots.push(Slot::default());
                (self.slots.len() - 1) as u32
            }),
            _ => slot,
        };
        let (slot, stub_bytes) = (&mut self.slots[index as usize], bucket.stubs.as_bytes());
        if slot.bytes.len() == stub_bytes.len() + bucket.packed_records.len() {
            let (stubs, records) = slot.bytes.split_at_mut(stub_bytes.len());
            stubs.copy_from_slice(stub_bytes);
            records.copy_from_slice(bucket.packed_records);
        } else {
            self.allocated_bytes -= weigh_allocation(&slot.bytes);
            slot.bytes = [stub_bytes, bucket.packed_records].concat().into();
            self.allocated_bytes += weigh_allocation(&slot.bytes);
        }
        (slot.prefix, slot.stub_count) = (prefix, bucket.stubs.len() as u32);
        (slot.is_used, slot.is_referenced) = (true, true.into());
        index
    }

    /// Records that the block at `height` needs `slot`, unless the pinned block does.
    pub(super) fn mark_slot(&self, slot: u32, height: u64, pinned_height: Option<u64>) {
        if let Some(slot) = self.slots.get(slot as usize)
            && Some(slot.height.load(Relaxed)) != pinned_height
        {
            slot.height.store(height, Relaxed);
        }
    }

    pub(super) fn get_prefix(&self, slot: u32) -> u64 {
        self.slots[slot as usize].prefix
    }

    /// Frees `slot`, unless it is [`NO_SLOT`].
    pub(super) fn free_slot(&mut self, slot: u32) {
        if let Some(entry) = self.slots.get_mut(slot as usize) {
            assert!(entry.is_used);
            self.allocated_bytes -= weigh_allocation(&std::mem::take(entry).bytes);
            self.free_slots.push(slot);
        }
    }

    /// Frees slots until the cache takes at most `limit_bytes`, and returns a prefix in each of
    /// their buckets. The caller must unlink those. The buckets of `pinned_height` stay.
    pub(super) fn evict_buckets(
        &mut self,
        limit_bytes: usize,
        pinned_height: Option<u64>,
    ) -> Vec<u64> {
        let mut prefixes = Vec::new();
        // A sweep over pinned buckets after each addition would take quadratic time.
        if self.last_pinned.is_some_and(|(height, byte_count)| {
            Some(height) == pinned_height && self.count_bytes() < byte_count + byte_count / 8
        }) {
            return prefixes;
        }
        // Two sweeps free every slot that is not pinned.
        let mut steps = 0..2 * self.slots.len();
        while self.count_bytes() > limit_bytes {
            if self.free_slots.len() == self.slots.len() {
                *self = Self::default();
                break;
            }
            if steps.next().is_none() {
                self.last_pinned = pinned_height.map(|height| (height, self.count_bytes()));
                break;
            }
            self.hand = (self.hand + 1) % self.slots.len();
            let slot = &mut self.slots[self.hand];
            if slot.is_used
                && !std::mem::take(slot.is_referenced.get_mut())
                && Some(*slot.height.get_mut()) != pinned_height
            {
                prefixes.push(slot.prefix);
                self.free_slot(self.hand as u32);
            }
        }
        prefixes
    }
}
