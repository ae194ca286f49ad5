//! One io_uring for each reading thread.

use std::{
    cell::Cell,
    io,
    os::fd::AsRawFd,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use io_uring::{IoUring, opcode, types::Fd};

use super::{
    FileRead, ReadVisitor,
    direct::{AlignedBuffer, DirectFile},
};

/// Bound on the reads that one thread has in flight. See `journal/segment-files.md`.
const QUEUE_DEPTH: usize = 128;
/// Number of completions that one system call waits for.
const BATCH_SIZE: usize = QUEUE_DEPTH / 4;
/// The threads share this many reads in flight. Linux queues 256 for a virtual disk, and hands each
/// further read to a kernel thread. See `journal/paged-latency.md`.
const SHARED_DEPTH: usize = 160;
/// A thread may always have this many reads in flight, so it never waits for another thread.
const MIN_DEPTH: usize = 16;
/// A longer read does not use the ring, whose buffers never shrink.
const MAX_QUEUED_BYTES: usize = 16 << 10;

/// The sum of the [`DepthShare`]s.
static CLAIMED_DEPTH: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static IDLE_RING: Cell<Option<Ring>> = const { Cell::new(None) };
}

/// One call's part of [`SHARED_DEPTH`]. A call keeps its part while it has reads left, so the calls
/// finish in turn, and one hashes its buckets while the disk serves the next.
struct DepthShare<'a> {
    claimed_depth: &'a AtomicUsize,
    depth: usize,
}

impl<'a> DepthShare<'a> {
    fn new(claimed_depth: &'a AtomicUsize) -> Self {
        Self {
            claimed_depth,
            depth: 0,
        }
    }

    /// Returns how many of `unfinished_count` reads may be in flight. It is never fewer than are.
    fn claim_depth(&mut self, unfinished_count: usize) -> usize {
        let old_depth = self.depth;
        _ = self.claimed_depth.fetch_update(Relaxed, Relaxed, |total| {
            let other_depth = total - old_depth;
            let free_depth = SHARED_DEPTH.saturating_sub(other_depth).max(old_depth);
            self.depth = unfinished_count.min(free_depth.clamp(MIN_DEPTH, QUEUE_DEPTH));
            Some(other_depth + self.depth)
        });
        self.depth
    }
}

impl Drop for DepthShare<'_> {
    fn drop(&mut self) {
        self.claim_depth(0);
    }
}

#[derive(Default)]
struct Slot {
    buffer: AlignedBuffer,
    read_index: usize,
}

pub(super) struct Ring {
    ring: IoUring,
    /// The kernel may write to the buffer of each slot that is not in `free_indexes`.
    slots: Vec<Slot>,
    free_indexes: Vec<usize>,
}

impl Ring {
    /// Returns the calling thread's idle ring, or a new one.
    pub(super) fn take_thread_local() -> io::Result<Self> {
        match IDLE_RING.take() {
            Some(ring) => Ok(ring),
            None => Ok(Self {
                // Without these flags, which need Linux 6.1, each completion wakes the thread.
                ring: (IoUring::builder().setup_single_issuer())
                    .setup_defer_taskrun()
                    .build(QUEUE_DEPTH as u32)
                    .or_else(|_| IoUring::new(QUEUE_DEPTH as u32))?,
                slots: Vec::from_iter((0..QUEUE_DEPTH).map(|_| Slot::default())),
                free_indexes: Vec::from_iter(0..QUEUE_DEPTH),
            }),
        }
    }

    fn count_pending_reads(&self) -> usize {
        self.slots.len() - self.free_indexes.len()
    }

    /// Performs `reads`, and then becomes the thread's idle ring.
    pub(super) fn read_many(mut self, reads: &[FileRead<'_>], visit: &mut ReadVisitor<'_>) {
        let mut unstarted = reads.iter().enumerate();
        let mut share = DepthShare::new(&CLAIMED_DEPTH);
        while unstarted.len() > 0 || self.count_pending_reads() > 0 {
            let depth = share.claim_depth(unstarted.len() + self.count_pending_reads());
            while self.count_pending_reads() < depth
                && let Some((index, read)) = unstarted.next()
            {
                match read.length <= MAX_QUEUED_BYTES {
                    true => self.queue_read(index, read),
                    false => visit(index, read_blocking(read, &mut AlignedBuffer::default())),
                }
            }
            let wait_count = self.count_pending_reads().min(BATCH_SIZE);
            match self.ring.submit_and_wait(wait_count) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                    tracing::warn!(%error, "io_uring failed; reading without it");
                    let pending = (0..QUEUE_DEPTH).filter(|slot| !self.free_indexes.contains(slot));
                    let pending = pending.map(|slot_index| self.slots[slot_index].read_index);
                    let buffer = &mut AlignedBuffer::default();
                    for index in pending.chain(unstarted.map(|(index, _)| index)) {
                        visit(index, read_blocking(&reads[index], buffer));
                    }
                    return;
                }
                _ => self.visit_completions(reads, visit),
            }
        }
        IDLE_RING.set(Some(self));
    }

    fn queue_read(&mut self, read_index: usize, read: &FileRead<'_>) {
        let slot_index = self.free_indexes.pop().expect("a slot is free");
        let (slot, file) = (&mut self.slots[slot_index], DirectFile::from_read(read));
        let range = file.align_range(read.offset, read.length);
        slot.read_index = read_index;
        let buffer = slot.buffer.get_bytes(range.length).as_mut_ptr();
        let entry = opcode::Read::new(Fd(file.file.as_raw_fd()), buffer, range.length as u32)
            .offset(range.offset)
            .build()
            .user_data(slot_index as u64);
        // SAFETY: the buffer has `range.length` bytes. Nothing touches it until its completion frees
        // the slot, and `drop` leaks it if that has not happened.
        let result = unsafe { self.ring.submission().push(&entry) };
        result.expect("the queue has an entry for each slot");
    }

    fn visit_completions(&mut self, reads: &[FileRead<'_>], visit: &mut ReadVisitor<'_>) {
        for completion in self.ring.completion() {
            let slot_index = completion.user_data() as usize;
            self.free_indexes.push(slot_index);
            let Slot { buffer, read_index } = &mut self.slots[slot_index];
            let read = &reads[*read_index];
            let range = DirectFile::from_read(read).align_range(read.offset, read.length);
            let result = match usize::try_from(completion.result()) {
                Ok(byte_count) if byte_count >= range.requested.end => {
                    Ok(&buffer.get_bytes(range.length)[range.requested])
                }
                // The system call completes a short or interrupted read, or reports the cause.
                _ => read_blocking(read, buffer),
            };
            visit(*read_index, result);
        }
    }
}

fn read_blocking<'a>(read: &FileRead<'_>, buffer: &'a mut AlignedBuffer) -> io::Result<&'a [u8]> {
    DirectFile::from_read(read).read_into(buffer, read.offset, read.length)
}

impl Drop for Ring {
    fn drop(&mut self) {
        // After a panic or a failure of the ring, the kernel may still write to the buffers.
        if self.count_pending_reads() > 0 {
            std::mem::forget(std::mem::take(&mut self.slots));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn earlier_call_keeps_its_depth_and_a_later_one_gets_what_it_releases() {
        let claimed_depth = AtomicUsize::new(0);
        let mut shares = [(); 3].map(|()| DepthShare::new(&claimed_depth));
        let mut claim_depths =
            |counts: [usize; 3]| [0, 1, 2].map(|index| shares[index].claim_depth(counts[index]));
        assert_eq!(claim_depths([500, 500, 500]), [128, 32, MIN_DEPTH]);
        assert_eq!(claim_depths([400, 500, 500]), [128, 32, MIN_DEPTH]);
        assert_eq!(claim_depths([50, 500, 5]), [50, 94, 5]);
        assert_eq!(claim_depths([0, 500, 5]), [0, 128, 5]);
        drop(shares);
        assert_eq!(claimed_depth.into_inner(), 0);
    }
}
