//! Undoing what another process does to the directory of a running sole replica. See
//! `journal/repeated-copy-over-a-started-replica.md`.

use std::sync::atomic::Ordering::SeqCst;

use kiroa_trie::Store;

use super::{ScrubCursor, Storage};
use crate::{CheckpointProgress, error::Result, inventory::Inventory, sealed::SealedFile};

impl Storage {
    /// Returns how often another process was found to have changed the files. Only a scrubbing pass
    /// finds those that it has overwritten in place. Does not block.
    pub fn count_foreign_writes(&self) -> u64 {
        self.foreign_write_count.load(SeqCst)
    }

    fn has_foreign_writes(&self) -> Result<bool> {
        let directory = &self.context.directory;
        // Recovery has removed this replica's own inventory.
        Ok(directory.find_replaced_file()?.is_some()
            || directory.find_file_id(Inventory::NAME)?.is_some()
            || self.writer.lock().is_extent_overwritten())
    }

    /// Durably restores the files that were replaced or unlinked. The caller holds no lock.
    pub(super) fn undo_foreign_writes(&self) -> Result<()> {
        if !self.context.options.is_sole_replica || !self.has_foreign_writes()? {
            return Ok(());
        }
        let (_checkpoints, mut writer) = (self.checkpoints.lock(), self.writer.lock());
        let directory = &self.context.directory;
        self.guard_write(|| {
            writer.overwrite_extent()?;
            while let Some((name, file)) = directory.find_replaced_file()? {
                directory.restore_file(&name, &file)?;
                writer.reopen_files()?;
            }
            directory.remove_files(|name| name == Inventory::NAME)
        })?;
        self.damage.lock().found_count += 1;
        self.foreign_write_count.fetch_add(1, SeqCst);
        Ok(())
    }

    /// Checks all files and repairs them from `store` without pacing, if another process has
    /// changed any since the start. It is meant to precede [`Self::write_inventory`].
    pub fn repair_foreign_writes(&self, store: &Store) -> Result<()> {
        self.undo_foreign_writes()?;
        if self.count_foreign_writes() == 0 {
            return Ok(());
        }
        let mut next_cursor = Some(ScrubCursor::default());
        while let Some(cursor) = next_cursor {
            next_cursor = self.step_scrub(cursor)?;
        }
        while self.is_checkpoint_due()
            && self.step_checkpoint(store)? != CheckpointProgress::AwaitingHeader
        {}
        Ok(())
    }
}
