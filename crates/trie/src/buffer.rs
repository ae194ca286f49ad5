//! A growable array that is never copied once it is large, on huge pages where they waste little.

use std::{
    alloc::{Layout, handle_alloc_error},
    ops::{Deref, DerefMut, RangeInclusive},
    slice,
    sync::{
        Arc,
        atomic::{AtomicPtr, AtomicUsize, Ordering::Relaxed},
    },
};

pub(crate) use kiroa_types::prefetch_line;
use memmap2::{MmapOptions, MmapRaw};
use parking_lot::Mutex;
use zerocopy::{FromBytes, IntoBytes};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Smaller buffers live on the heap.
const MIN_MAPPED_BYTES: usize = 256 << 10;
/// From this size, a partly used huge page is a small enough share of a buffer.
const MIN_LARGE_BYTES: usize = 4 * HUGE_PAGE_BYTES;
/// Bounds on the memory beyond the last item that a [`Growth`] faults in.
const PREFAULT_BYTES: RangeInclusive<usize> = 128 << 10..=4 << 20;

/// Prefetches up to the first `LINE_COUNT` cache lines of `items`. A fixed count avoids a
/// mispredicted loop exit; the surplus repeats the last line.
#[inline(always)]
pub(crate) fn prefetch_lines<const LINE_COUNT: usize, T>(items: &[T]) {
    let last_offset = size_of_val(items).saturating_sub(1);
    for line in 0..LINE_COUNT {
        prefetch_line(items.as_ptr().wrapping_byte_add(last_offset.min(64 * line)));
    }
}

/// Anonymous memory. Only touched pages are resident, but all of them count against `RLIMIT_DATA`.
#[derive(Debug)]
struct Mapping {
    /// Only one buffer accesses the bytes. A [`Growth`] only keeps them mapped.
    region: Arc<Mutex<MmapRaw>>,
    /// The address and the size of `region`.
    start: AtomicPtr<u8>,
    byte_count: usize,
}

impl Mapping {
    /// Leaves room for a quarter more than `used_bytes`. Whole huge pages make the kernel align it.
    fn compute_size(used_bytes: usize) -> usize {
        (used_bytes + used_bytes / 4).next_multiple_of(HUGE_PAGE_BYTES)
    }

    fn new(used_bytes: usize) -> Self {
        let byte_count = Self::compute_size(used_bytes);
        let region = MmapOptions::new()
            .len(byte_count)
            .no_reserve_swap()
            .map_anon();
        let region = MmapRaw::from(region.unwrap_or_else(|_| {
            handle_alloc_error(Layout::array::<u8>(byte_count).expect("the size fits isize"))
        }));
        Self {
            start: region.as_mut_ptr().into(),
            region: Arc::new(region.into()),
            byte_count,
        }
    }

    /// Makes room for `used_bytes` by moving page tables. Returns false if the kernel refuses, as it
    /// does while only a part of the mapping is on huge pages.
    #[cfg(target_os = "linux")]
    fn try_extend(&mut self, used_bytes: usize) -> bool {
        let (mut region, byte_count) = (self.region.lock(), Self::compute_size(used_bytes));
        // SAFETY: the mapping has no file, and `self` is borrowed exclusively, so no item is.
        let result =
            unsafe { region.remap(byte_count, memmap2::RemapOptions::new().may_move(true)) };
        (self.start, self.byte_count) = (region.as_mut_ptr().into(), region.len());
        result.is_ok()
    }

    #[cfg(not(target_os = "linux"))]
    fn try_extend(&mut self, _used_bytes: usize) -> bool {
        false
    }
}

/// An array of plain data that only grows.
#[derive(Debug)]
pub(crate) struct Buffer<T> {
    /// The items, until there is a mapping.
    heap: Vec<T>,
    mapping: Option<Mapping>,
    length: usize,
    /// The size from which the partly used last page is a huge one.
    min_large_bytes: usize,
    /// The end of the last [`Growth`].
    prefaulted_bytes: AtomicUsize,
    /// The size at the last call of `predict_growth`.
    previous_bytes: AtomicUsize,
}

impl<T: Copy + FromBytes + IntoBytes> Buffer<T> {
    pub(crate) fn new() -> Self {
        Self {
            heap: Vec::new(),
            mapping: None,
            length: 0,
            min_large_bytes: MIN_LARGE_BYTES,
            prefaulted_bytes: 0.into(),
            previous_bytes: usize::MAX.into(),
        }
    }

    /// Creates a buffer that is wholly on huge pages once it is mapped, and so wastes up to one.
    pub(crate) fn on_huge_pages() -> Self {
        Self {
            min_large_bytes: MIN_MAPPED_BYTES,
            ..Self::new()
        }
    }

    /// Appends zeroed items until there are at least `length`.
    #[inline]
    pub(crate) fn grow(&mut self, length: usize) {
        if length <= self.length {
            return;
        }
        let byte_count = length * size_of::<T>();
        if byte_count < MIN_MAPPED_BYTES {
            self.heap.resize(length, T::new_zeroed());
        } else if !self.mapping.as_mut().is_some_and(|mapping| {
            byte_count <= mapping.byte_count || mapping.try_extend(byte_count)
        }) {
            self.move_to_mapping(byte_count);
        } else if byte_count / HUGE_PAGE_BYTES > size_of_val(&self[..]) / HUGE_PAGE_BYTES {
            self.advise_huge_pages(byte_count);
        }
        self.length = length;
    }

    /// Like `grow`, but on becoming large the items move once more, because the kernel takes minutes
    /// to merge the small pages that they grew into. That is too slow while a block is applied.
    pub(crate) fn grow_for_loading(&mut self, length: usize) {
        let byte_count = length * size_of::<T>();
        if size_of_val(&self[..]) < MIN_LARGE_BYTES && byte_count >= MIN_LARGE_BYTES {
            self.move_to_mapping(byte_count);
        }
        self.grow(length);
    }

    /// Returns the memory that the buffer will use next, at four times its growth since the last
    /// call, unless an earlier call covered most of it.
    pub(crate) fn predict_growth(&self) -> Option<Growth> {
        let offset = size_of_val(&self[..]);
        let grown_bytes = offset.saturating_sub(self.previous_bytes.swap(offset, Relaxed));
        let byte_count = (4 * grown_bytes).clamp(*PREFAULT_BYTES.start(), *PREFAULT_BYTES.end());
        let is_due = self.prefaulted_bytes.load(Relaxed) < offset + byte_count / 2;
        let region = self.mapping.as_ref().filter(|_| is_due)?.region.clone();
        self.prefaulted_bytes.store(offset + byte_count, Relaxed);
        Some(Growth {
            region,
            offset,
            byte_count,
        })
    }

    #[cold]
    fn move_to_mapping(&mut self, byte_count: usize) {
        let mut moved = Self {
            heap: Vec::new(),
            mapping: Some(Mapping::new(byte_count)),
            length: self.length,
            min_large_bytes: self.min_large_bytes,
            prefaulted_bytes: 0.into(),
            previous_bytes: usize::MAX.into(),
        };
        moved.advise_huge_pages(byte_count);
        moved.copy_from_slice(self);
        *self = moved;
    }

    /// Requests huge pages for the first `byte_count` bytes. The partly used last one is left out until
    /// the buffer is large enough for its waste not to matter.
    #[cold]
    fn advise_huge_pages(&self, byte_count: usize) {
        let Some(mapping) = &self.mapping else {
            return;
        };
        let is_large = byte_count >= self.min_large_bytes;
        let advised_bytes = if is_large {
            mapping.byte_count
        } else {
            byte_count - byte_count % HUGE_PAGE_BYTES
        };
        // A kernel without transparent huge pages refuses, which only costs speed.
        #[cfg(target_os = "linux")]
        let _ = mapping
            .region
            .lock()
            .advise_range(memmap2::Advice::HugePage, 0, advised_bytes);
        #[cfg(not(target_os = "linux"))]
        let _ = advised_bytes;
    }
}

/// The memory after the last item of a [`Buffer`].
pub(crate) struct Growth {
    region: Arc<Mutex<MmapRaw>>,
    offset: usize,
    byte_count: usize,
}

impl Growth {
    /// Has the kernel allocate the pages, without changing any byte. Zeroing a huge page takes from
    /// 0.1 ms to, in a virtual machine, several.
    pub(crate) fn prefault_pages(self) {
        let region = self.region.lock();
        let byte_count = self.byte_count.min(region.len() - self.offset);
        // A kernel before 5.14 refuses, which only costs speed.
        #[cfg(target_os = "linux")]
        let _ = region.advise_range(memmap2::Advice::PopulateWrite, self.offset, byte_count);
        #[cfg(not(target_os = "linux"))]
        let _ = byte_count;
    }
}

impl<T: FromBytes> Deref for Buffer<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        let start = self.mapping.as_ref().map_or(self.heap.as_ptr(), |mapping| {
            mapping.start.load(Relaxed).cast()
        });
        // SAFETY: `grow` keeps `length` initialized items in the vector or page-aligned mapping,
        // and any bytes are a valid `T`.
        unsafe { slice::from_raw_parts(start, self.length) }
    }
}

impl<T: FromBytes> DerefMut for Buffer<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        let start = self
            .mapping
            .as_ref()
            .map_or(self.heap.as_mut_ptr(), |mapping| {
                mapping.start.load(Relaxed).cast()
            });
        // SAFETY: as in `deref`, and `self` is borrowed exclusively.
        unsafe { slice::from_raw_parts_mut(start, self.length) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growing_buffer_keeps_its_items_and_maps_little_more_than_their_size() {
        for mut buffer in [Buffer::<u64>::new(), Buffer::on_huge_pages()] {
            let mut growth = None;
            for length in (1..=400).map(|step| step * 10_000) {
                let previous_length = buffer.len();
                buffer.grow(length);
                // This one was predicted before the mapping moved.
                let previous_growth = std::mem::replace(&mut growth, buffer.predict_growth());
                previous_growth.into_iter().for_each(Growth::prefault_pages);
                for index in previous_length..length {
                    assert_eq!(std::mem::replace(&mut buffer[index], index as u64), 0);
                }
                let mapped_bytes = buffer.mapping.as_ref().map_or(0, |it| it.byte_count);
                assert!(mapped_bytes <= 10 * length + HUGE_PAGE_BYTES);
            }
            assert!(buffer.iter().copied().eq(0..4_000_000));
        }
    }
}
