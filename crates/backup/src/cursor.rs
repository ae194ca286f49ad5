//! Reading a supplier's segments in key order.

use std::collections::VecDeque;

use kiroa_storage::{RangeRecords, StagedSnapshot};

use crate::{BackupError, error::Result, source::Supplier};

/// Reads a supplier's segments in key order, divided as a [`StagedSnapshot`] needs them.
pub(crate) struct SegmentCursor<'a> {
    supplier: Supplier<'a>,
    queue: VecDeque<RangeRecords>,
}

impl<'a> SegmentCursor<'a> {
    pub(crate) fn new(supplier: Supplier<'a>) -> Self {
        Self {
            supplier,
            queue: VecDeque::new(),
        }
    }

    /// Drops the segments that were read ahead.
    pub(crate) fn clear_queue(&mut self) {
        self.queue.clear();
    }

    /// Returns the segment that begins at `prefix`.
    fn take_segment(&mut self, prefix: u64) -> Result<RangeRecords> {
        if self.queue.front().is_none_or(|it| it.range.first != prefix) {
            self.queue.clear();
            for segment in self.supplier.fetch_segments(prefix)? {
                if segment.range.is_valid() {
                    self.queue
                        .extend(segment.divide_range(StagedSnapshot::SEGMENT_DEPTH)?);
                }
            }
            self.queue.retain(|segment| segment.range.first >= prefix);
        }
        let segment = self.queue.pop_front_if(|it| it.range.first == prefix);
        segment
            .ok_or_else(|| BackupError::Invalid(format!("no segment begins at key {prefix:016x}")))
    }

    pub(crate) fn iter_segments(
        &mut self,
        key_byte: u8,
    ) -> impl Iterator<Item = Result<RangeRecords>> {
        let mut next_prefix = Some(u64::from(key_byte) << 56);
        std::iter::from_fn(move || {
            let result = self.take_segment(next_prefix?);
            next_prefix = result
                .as_ref()
                .ok()
                .and_then(|it| it.range.last().checked_add(1));
            next_prefix = next_prefix.filter(|prefix| prefix.to_be_bytes()[0] == key_byte);
            Some(result)
        })
    }
}
