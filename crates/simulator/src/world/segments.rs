//! Faults of the segment files of a running replica.

use kiroa_protocol::Timestamp;

use super::{Event, World};

/// A state has few records, so this many faulty bytes affect most of its buckets.
const UNREADABLE_BYTE_COUNT: usize = 12;

/// A byte whose reads fail until `end`.
#[cfg_attr(test, derive(Default))]
pub(super) struct UnreadableByte {
    file_name: String,
    offset: usize,
    end: Timestamp,
}

impl World<'_> {
    /// Returns the name of a segment file of a running replica, and an offset in it.
    fn draw_segment_byte(&mut self, index: usize) -> Option<(String, usize)> {
        self.nodes[index].process.as_ref()?;
        let mut files = self.get_disk(index)?.export_files();
        files.retain(|name, bytes| name.starts_with("segment-") && !bytes.is_empty());
        let position = self.random.draw_index(files.len().max(1));
        let (name, bytes) = files.into_iter().nth(position)?;
        Some((name, self.random.draw_index(bytes.len())))
    }

    pub(super) fn fail_segment_reads(&mut self, index: usize, end: Timestamp) {
        // A load that fails may discard the state, which is the fault of a corrupt disk.
        let replica = self.checker.replicas.get(&self.nodes[index].id);
        if !replica.is_some_and(|replica| replica.is_verified && !replica.is_detached) {
            return;
        }
        for _ in 0..UNREADABLE_BYTE_COUNT {
            let (Some(disk), Some((file_name, offset))) =
                (self.get_disk(index), self.draw_segment_byte(index))
            else {
                return;
            };
            disk.set_unreadable(&file_name, offset, true);
            self.nodes[index].unreadable_bytes.push(UnreadableByte {
                file_name,
                offset,
                end,
            });
        }
        self.queue.push_event(end, Event::EndFault(index));
        self.checker
            .coverage
            .count_event("disk.failed_segment_reads");
    }

    /// Ends the read failures that last until `time` at most.
    pub(super) fn end_read_failures(&mut self, index: usize, time: Timestamp) {
        let Some(disk) = self.get_disk(index) else {
            return;
        };
        let bytes = &mut self.nodes[index].unreadable_bytes;
        for byte in bytes.extract_if(.., |byte| byte.end <= time) {
            disk.set_unreadable(&byte.file_name, byte.offset, false);
        }
    }

    /// The replica loses its state if it restarts before the repair, so this counts as a faulty disk.
    pub(super) fn corrupt_segment(&mut self, index: usize) {
        let id = self.nodes[index].id;
        if let Some((file_name, offset)) = self.draw_segment_byte(index)
            && self.admit_disk_loss(id)
        {
            let bit_index = offset * 8 + self.random.draw_index(8);
            let replica = self.checker.get_replica_mut(id);
            replica.disk.corrupt_bit(&file_name, bit_index as u64);
            replica.is_corrupt = true;
            self.checker.coverage.count_event("disk.corrupt_segment");
        }
    }
}
