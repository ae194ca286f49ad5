//! Bringing segments of different heights to one version, a few stripes at a time.

use bytes::Bytes;
use kiroa_trie::{Layout, SegmentRange, StoreBuilder};
use kiroa_types::{StateVersion, SubtreeRoot};
use rayon::prelude::*;

use super::ranges::RootFolder;
use crate::{RangeRecords, StorageError};

/// Size of the segments that are rebuilt together, unless one stripe has more.
const REBUILT_BYTES: usize = 128 << 20;

/// Size of the write sets that are applied together.
const APPLIED_BYTES: usize = 4 << 20;

/// Receives packed records in key order.
pub(crate) type RecordSink<'a> = dyn FnMut(&[u8]) -> Result<(), StorageError> + 'a;

/// The records of one partition at `version`, from its segments and the write sets between their
/// heights and that version's.
pub(crate) struct Rebuild<F> {
    pub(crate) layout: Layout,
    pub(crate) version: StateVersion,
    /// Returns the partition's encoded write set of a height.
    pub(crate) read_write_set: F,
    /// Whether to refuse a wrong change although a later one replaces it.
    pub(crate) should_check_values: bool,
}

impl<E: From<StorageError>, F: FnMut(u64) -> Result<Bytes, E>> Rebuild<F> {
    /// Passes the records to `append_records`, and returns their root. `segments` must cover the partition
    /// in key order, and each must be within one stripe.
    pub(crate) fn write_records(
        mut self,
        segments: impl Iterator<Item = Result<RangeRecords, E>>,
        append_records: &mut RecordSink<'_>,
    ) -> Result<SubtreeRoot, E> {
        let stripe_ends = Vec::from_iter(self.layout.list_stripe_ranges().map(SegmentRange::last));
        let last_prefix = self.layout.get_partition_range().last();
        let (mut folder, mut group, mut byte_count) = (RootFolder::default(), Vec::new(), 0);
        for segment in segments {
            let segment = segment?;
            let end = segment.range.last();
            byte_count += segment.records.len();
            group.push(segment);
            if end == last_prefix || (byte_count >= REBUILT_BYTES && stripe_ends.contains(&end)) {
                let builder = self.rebuild_group(&mut group)?;
                self.write_group(builder, &group, &mut folder, append_records)?;
                (group, byte_count) = (Vec::new(), 0);
            }
        }
        assert!(group.is_empty(), "the segments cover the partition");
        Ok(folder.finish())
    }

    fn write_group(
        &self,
        builder: StoreBuilder,
        group: &[RangeRecords],
        folder: &mut RootFolder,
        append_records: &mut RecordSink<'_>,
    ) -> Result<(), StorageError> {
        let store = builder.finish(self.version)?;
        for &RangeRecords { range, .. } in group {
            let records = store.export_range(self.version, range)?;
            folder.push_root(range, kiroa_trie::hash_records(range, &records)?);
            append_records(&records)?;
        }
        Ok(())
    }

    /// Moves the records of the consecutive `segments` to a builder, and advances or reverts each.
    fn rebuild_group(&mut self, segments: &mut [RangeRecords]) -> Result<StoreBuilder, E> {
        let builder = StoreBuilder::new(self.layout);
        let load_segment =
            |it: &mut RangeRecords| builder.load_range(it.range, &std::mem::take(&mut it.records));
        let result = segments.par_iter_mut().try_for_each(load_segment);
        result.map_err(StorageError::from)?;
        let find_height = |prefix: u64| {
            let index = segments.partition_point(|segment| segment.range.last() < prefix);
            let segment = segments.get(index)?;
            segment.range.contains(prefix).then_some(segment.height)
        };
        let (target, heights) = (self.version.height, segments.iter().map(|it| it.height));
        for parent_height in (target..heights.clone().max().unwrap_or(target)).rev() {
            let is_ahead = |prefix| find_height(prefix).is_some_and(|it| it > parent_height);
            let write_set = (self.read_write_set)(parent_height + 1)?;
            if self.should_check_values {
                let result = builder.check_values(&write_set, true, is_ahead);
                result.map_err(StorageError::from)?;
            }
            let result = builder.undo_at_prefixes(&write_set, is_ahead);
            result.map_err(|error| match kiroa_trie::is_reversible(&write_set) {
                true => error.into(),
                false => StorageError::IrreversibleBlock(parent_height + 1),
            })?;
        }
        let mut applied_height = heights.min().unwrap_or(target);
        while applied_height < target {
            let write_sets = self.read_write_sets(applied_height)?;
            let is_behind = |index: usize, prefix| {
                find_height(prefix).is_some_and(|it| it <= applied_height + index as u64)
            };
            let slices = Vec::from_iter(write_sets.iter().map(|it| &it[..]));
            let result = match self.should_check_values {
                false => builder.apply_to_prefixes(&slices, is_behind),
                true => slices.iter().enumerate().try_for_each(|(index, &slice)| {
                    builder.check_values(slice, false, |prefix| is_behind(index, prefix))?;
                    builder.apply_to_prefixes(&[slice], |_, prefix| is_behind(index, prefix))
                }),
            };
            result.map_err(StorageError::from)?;
            applied_height += write_sets.len() as u64;
        }
        Ok(builder)
    }

    /// Reads some of the write sets above `parent_height`, up to the version's at most.
    fn read_write_sets(&mut self, parent_height: u64) -> Result<Vec<Bytes>, E> {
        // A parsed write set takes this much even if it is empty.
        const OVERHEAD_BYTES: usize = 1 << 10;
        let (mut write_sets, mut byte_count) = (Vec::new(), 0);
        for height in parent_height + 1..=self.version.height {
            let write_set = (self.read_write_set)(height)?;
            byte_count += write_set.len() + OVERHEAD_BYTES;
            write_sets.push(write_set);
            if byte_count >= APPLIED_BYTES {
                break;
            }
        }
        Ok(write_sets)
    }
}
