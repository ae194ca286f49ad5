//! Keeping the blocks before a repaired log, and restoring the damaged ones from a peer.

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use super::{Context, DamageSite, Storage};
use crate::{
    BlockRecord, CommittedHeader,
    error::Result,
    log::{Salvage, parse_segment_name},
    manifest::Manifest,
};

/// Bound on the length of the result of [`Storage::find_lost_heights`].
const MAX_REQUESTED_BLOCKS: u64 = 64;

impl Storage {
    /// Returns where to continue if the block at `height` is not retained: the next salvaged height,
    /// or else the start of the log.
    pub(crate) fn find_retained_height(&self, height: u64) -> u64 {
        let log_start = self.get_block_heights().start;
        (self.get_salvage().find_next_height(height)).map_or(log_start, |next| next.min(log_start))
    }

    pub(super) fn get_salvage(&self) -> Arc<Salvage> {
        self.salvage.lock().clone()
    }

    /// Durably lists the retained blocks that a repair of the log leaves before the start in the
    /// new `manifest`, and removes the files of those that have expired.
    pub(super) fn update_salvage(
        &self,
        manifest: &Manifest,
        stored_log_start: u64,
        is_repair: bool,
    ) -> Result<()> {
        let Context {
            directory, options, ..
        } = &self.context;
        let previous = self.get_salvage();
        // The copy lets appends continue while the gaps are read.
        let extended = (is_repair.then(|| self.index.read().clone()))
            .map(|it| previous.add_blocks(&it, manifest.log_start, directory, &self.header_file))
            .transpose()?;
        let (height, log_end) = (self.get_committed().get_height(), manifest.log_synced_end);
        let salvage = (extended.as_ref().unwrap_or(&previous))
            .remove_expired(directory, options, height, log_end)?;
        if salvage == *previous {
            return Ok(());
        }
        salvage.store_in(directory)?;
        // Before the files are removed, so that no read takes an expired block for a damaged one.
        let salvage = Arc::new(salvage);
        *self.salvage.lock() = salvage.clone();
        (self.lost_heights.lock()).retain(|&height| salvage.contains_height(height));
        // A listed segment is still in the log if a crash interrupted its repair.
        directory.remove_files(|name| {
            parse_segment_name(name).is_some_and(|position| {
                position < stored_log_start
                    && previous.contains_segment(position)
                    && !salvage.contains_segment(position)
            }) || salvage.is_expired_file(name)
        })
    }

    /// As [`Self::read_blocks`], below the start of the log.
    pub(super) fn read_salvaged_blocks(
        &self,
        heights: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<BlockRecord>> {
        let (salvage, directory) = (self.get_salvage(), &self.context.directory);
        let (records, lost_height) = salvage.read_blocks(directory, heights, max_bytes)?;
        lost_height.inspect(|&height| self.report_lost_block(height));
        Ok(records)
    }

    /// Checks one step of the salvaged blocks from `first_height` on, and returns the height of the
    /// next step, if there is one. The caller holds the lock of the checkpoints.
    pub(super) fn check_salvaged_blocks(&self, first_height: u64) -> Result<Option<u64>> {
        let (directory, max_bytes) = (&self.context.directory, self.context.options.step_bytes);
        let results = (self.get_salvage()).check_blocks(directory, first_height, max_bytes)?;
        for &(height, is_intact) in &results {
            match is_intact {
                true => _ = self.lost_heights.lock().remove(&height),
                false => self.report_lost_block(height),
            }
        }
        Ok(results.last().map(|(height, _)| height + 1))
    }

    fn report_lost_block(&self, height: u64) {
        let description = self.describe_lost_block(height);
        self.report_damage(DamageSite::SalvagedBlock(height), description);
    }

    pub(super) fn describe_lost_block(&self, height: u64) -> String {
        let path = self.context.directory.get_path();
        format!("{path} is damaged: the retained block of height {height} is unreadable")
    }

    /// Returns the first consecutive heights from `min_height` on for which [`Self::restore_blocks`]
    /// needs blocks. Does not block.
    pub fn find_lost_heights(&self, min_height: u64) -> Option<RangeInclusive<u64>> {
        let lost_heights = self.lost_heights.lock();
        let first_height = *lost_heights.range(min_height..).next()?;
        let consecutive = (lost_heights.range(first_height..))
            .zip(first_height..first_height + MAX_REQUESTED_BLOCKS)
            .take_while(|&(&height, expected)| height == expected);
        Some(first_height..=consecutive.last()?.1)
    }

    /// Returns whether a peer's `record` and `header` are those of a block that this replica has committed.
    fn is_own_block(&self, record: &BlockRecord, header: &CommittedHeader) -> bool {
        let own = self.read_header(record.version.height);
        record.version == header.header.version
            && record.version == record.base_version.derive_child(&record.block_hash)
            && own.is_ok_and(|own| own.is_some_and(|own| own.is_compatible(header)))
    }

    /// Lists the heights that the transfer of this state has skipped, and that a peer may retain. Does not block.
    pub fn list_omitted_heights(&self) -> Vec<Range<u64>> {
        self.get_salvage().list_omitted_heights()
    }

    /// Records that every peer has answered for the [omitted heights](Self::list_omitted_heights).
    pub fn clear_omitted_heights(&self) -> Result<()> {
        self.change_salvage(|salvage| {
            salvage.clear_omitted_heights();
            Ok(())
        })
    }

    /// Retains those of a peer's `blocks` that precede the log, are not retained yet, and whose headers
    /// equal this replica's. They expire like salvaged ones.
    pub fn add_old_blocks(&self, blocks: &[(BlockRecord, CommittedHeader)]) -> Result<()> {
        self.change_salvage(|salvage| {
            let needed = blocks.iter().filter(|(record, header)| {
                record.version.height < self.get_block_heights().start
                    && !salvage.contains_height(record.version.height)
                    && self.is_own_block(record, header)
            });
            let mut records = Vec::from_iter(needed.map(|(record, _)| record));
            records.sort_by_key(|record| record.version);
            records.dedup_by_key(|record| record.version);
            (records.chunk_by(|parent, child| parent.version == child.base_version))
                .try_for_each(|records| salvage.add_pack(&self.context.directory, records))
        })
    }

    /// Durably applies `change`, which may write the files that it lists.
    fn change_salvage(&self, change: impl FnOnce(&mut Salvage) -> Result<()>) -> Result<()> {
        let _checkpoints = self.checkpoints.lock();
        let (directory, previous) = (&self.context.directory, self.get_salvage());
        self.guard_write(|| {
            let mut salvage = Salvage::clone(&previous);
            change(&mut salvage)?;
            if salvage != *previous {
                directory.sync_entries()?;
                salvage.store_in(directory)?;
                *self.salvage.lock() = salvage.into();
            }
            Ok(())
        })
    }

    /// Stores those of a peer's `blocks` that this replica has lost and whose headers equal its own,
    /// and returns their number.
    pub fn restore_blocks(&self, blocks: &[(BlockRecord, CommittedHeader)]) -> Result<usize> {
        // The lock keeps the blocks from expiring.
        let _checkpoints = self.checkpoints.lock();
        let (directory, mut restored_count) = (&self.context.directory, 0);
        for (record, header) in blocks {
            let height = record.version.height;
            let is_lost = self.lost_heights.lock().contains(&height);
            let is_needed = is_lost && self.is_own_block(record, header);
            if is_needed {
                self.guard_write(|| Salvage::write_block(directory, record))?;
                self.lost_heights.lock().remove(&height);
                restored_count += 1;
            }
        }
        if restored_count > 0 {
            self.guard_write(|| directory.sync_entries())?;
        }
        Ok(restored_count)
    }
}
