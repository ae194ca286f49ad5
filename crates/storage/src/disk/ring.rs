//! One io_uring for each reading thread.

use std::{cell::Cell, io, os::fd::AsRawFd};

use io_uring::{IoUring, opcode, types::Fd};

use super::{
    FileRead, ReadVisitor,
    direct::{AlignedBuffer, DirectFile},
};

/// Number of reads that one thread has in flight. See `journal/segment-files.md`.
const QUEUE_DEPTH: usize = 128;
/// Number of completions that one system call waits for.
const BATCH_SIZE: usize = QUEUE_DEPTH / 4;
/// A longer read does not use the ring, whose buffers never shrink.
const MAX_QUEUED_BYTES: usize = 16 << 10;

thread_local! {
    static IDLE_RING: Cell<Option<Ring>> = const { Cell::new(None) };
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
                ring: IoUring::new(QUEUE_DEPTH as u32)?,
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
        while unstarted.len() > 0 || self.count_pending_reads() > 0 {
            while !self.free_indexes.is_empty()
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
