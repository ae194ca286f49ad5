//! Merges during a load, for a log whose changes exceed the memory limit: after the limit was lowered,
//! after a long transfer, or if the state has outgrown its files.

use std::sync::Arc;

use super::{PagedStripe, StoreLoader};
use crate::{
    EncodedSegment, MemoryUsage, SegmentFile, SegmentLimits, SegmentRange, StoreError,
    encode_segments, merge::divide_range, record::append_record, table::Table,
};

impl StoreLoader {
    /// Merges the largest stripes until the memory is at most one segment above the limit. `height` is
    /// that of the last applied block. `write_segments` returns the files of new segments, which
    /// replace the old ones in their ranges. Only the root of the finished store verifies them.
    pub fn merge_excess<E: From<StoreError>>(
        &mut self,
        height: u64,
        limits: SegmentLimits,
        mut write_segments: impl FnMut(&[EncodedSegment]) -> Result<Vec<Arc<dyn SegmentFile>>, E>,
    ) -> Result<(), E> {
        while let Some(index) = self.select_stripe(limits.max_segment_bytes as u64) {
            let mut files = Vec::new();
            for (header, file) in &self.files[index] {
                let initial_count = files.len();
                if header.height() < height {
                    self.visit_changed_records(index, header.range(), limits, |range, records| {
                        let segments = encode_segments(range, height, records, limits)?;
                        let headers = segments.iter().map(|segment| segment.header);
                        files.extend(headers.zip(write_segments(&segments)?));
                        Ok::<_, E>(())
                    })?;
                }
                if files.len() == initial_count {
                    files.push((*header, file.clone()));
                }
            }
            self.builder.clear_stripe(index);
            self.paged_stripes[index] = None;
            let stripe =
                PagedStripe::load_index(self.layout.get_stripe_range(index), files.clone())?;
            (self.paged_stripes[index], self.files[index]) = (Some(stripe.into()), files);
        }
        Ok(())
    }

    /// Returns the stripe whose merge frees the most, if the excess is above `slack_bytes`.
    fn select_stripe(&self, slack_bytes: u64) -> Option<usize> {
        let usages = Vec::from_iter((0..self.files.len()).map(|index| self.measure_stripe(index)));
        let total: MemoryUsage = usages.iter().copied().sum();
        let indexes = 0..usages.len();
        if total.has_excess_resident_bytes(self.memory_limit.saturating_add(slack_bytes)) {
            return indexes.max_by_key(|&index| usages[index].resident_bytes);
        }
        let spare_bytes = total.count_spare_bytes(self.memory_limit);
        (indexes.max_by_key(|&index| usages[index].overlay_bytes))
            .filter(|_| total.overlay_bytes > spare_bytes.saturating_add(slack_bytes))
    }

    fn measure_stripe(&self, index: usize) -> MemoryUsage {
        if let Some(stripe) = &self.paged_stripes[index] {
            return stripe.lock().table.measure_memory();
        }
        let byte_count = (self.builder).view_changed_table(index, Table::estimate_hashed_bytes);
        MemoryUsage::from_resident_bytes(byte_count.unwrap_or_else(|| {
            let (files, records_per_bucket) =
                (self.files[index].iter(), self.layout.records_per_bucket());
            let sizes = files.map(|(header, _)| Table::estimate_bytes(header, records_per_bucket));
            sizes.sum::<u64>() as usize
        }))
    }

    /// Calls `visit` with each part of the segment of `range` and its packed records, unless the
    /// segment is known to be unchanged.
    fn visit_changed_records<E: From<StoreError>>(
        &self,
        index: usize,
        range: SegmentRange,
        limits: SegmentLimits,
        mut visit: impl FnMut(SegmentRange, &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        if let Some(stripe) = &self.paged_stripes[index] {
            let records = stripe.lock().table.read_changed_segment(range)?;
            return records.map_or(Ok(()), |records| visit(range, &records));
        }
        let result = self.builder.view_changed_table(index, |table| {
            let has_more_records = |part, max_count| table.count_records_in(part) > max_count;
            divide_range(range, limits, has_more_records).try_for_each(|part| {
                let (mut records, mut packed) = (Vec::new(), Vec::new());
                table.collect_records(part, usize::MAX, &mut records);
                (records.into_iter()).for_each(|record| append_record(&mut packed, record));
                visit(part, &packed)
            })
        });
        result.unwrap_or(Ok(()))
    }
}
