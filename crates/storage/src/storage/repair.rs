//! Replacing every file that a start needs. See `journal/one-repair-for-all-files.md`.
//!
//! Damage is seldom confined to the file in which it is found, so a repair trusts no stored file.
//! It continues the log in a new segment, logs the uncommitted blocks again, and merges every
//! segment. The manifest of the last merge starts the log at the new log segment. Only a paged
//! stripe needs its files for that; a peer supplies the records of those that are damaged.

use kiroa_trie::Store;

use super::{Checkpoints, Storage};
use crate::{
    CheckpointProgress, CommittedHeader, Identity, LogEntry,
    error::Result,
    headers::HEADER_FILE_NAME,
    log::{LogExtent, Salvage, format_segment_name},
    manifest::Manifest,
    sealed::SealedFile,
};

/// A repair that has not finished, so that a start may fail.
pub(super) struct Repair {
    pub(super) description: String,
    /// Position of the new segment; `None` until the repair begins.
    pub(super) log_start: Option<u64>,
}

impl Storage {
    /// Checks that the files which a start needs exist, and completes any repair without pacing.
    /// Call it before a clean stop. `store` is as for [`Self::step_checkpoint`].
    pub fn finish_repair(&self, store: &Store) -> Result<()> {
        self.check_required_files(&self.checkpoints.lock())?;
        while self.is_repairing() {
            let reason = match self.step_checkpoint(store)? {
                CheckpointProgress::AwaitingHeader => format!(
                    "its repair needs the header of version {}, which is not logged",
                    store.get_oldest_version()
                ),
                CheckpointProgress::AwaitingSegment => {
                    "its repair needs a peer's copy of a segment".to_owned()
                }
                CheckpointProgress::Advanced { .. } | CheckpointProgress::Completed => continue,
            };
            return Err(self.context.directory.report_damage(reason));
        }
        Ok(())
    }

    /// Returns whether a repair is requested or unfinished. Does not block.
    pub fn is_repairing(&self) -> bool {
        self.damage.lock().repair.is_some()
    }

    pub(super) fn request_repair(&self, cause: impl ToString) {
        self.damage.lock().request_repair(cause);
    }

    /// Begins a requested repair, with a new checkpoint.
    pub(super) fn begin_repair(&self, checkpoints: &mut Checkpoints) -> Result<()> {
        let is_requested = |repair: &Repair| repair.log_start.is_none();
        if !self.damage.lock().repair.as_ref().is_some_and(is_requested) {
            return Ok(());
        }
        checkpoints.first_generation = None;
        let appender = &mut *self.appender.lock();
        appender.writer.rotate_to_new_file()?;
        let log_start = appender.writer.get_current_segment();
        if let Some(repair) = &mut self.damage.lock().repair {
            repair.log_start = Some(log_start);
        }
        let mut entries = vec![LogEntry::TruncateAbove(self.get_committed().get_height())];
        entries.extend(appender.uncommitted.iter().cloned().map(LogEntry::Block));
        checkpoints.repair_start = Some(log_start);
        self.write_entries(appender, &entries, true)
    }

    /// Ends the repair with `log_start`, whose checkpoint is complete, unless there is new damage.
    pub(super) fn end_repair(&self, checkpoints: &mut Checkpoints, log_start: u64) -> Result<()> {
        assert!(
            checkpoints.manifest.log_start >= log_start,
            "a start needs no segment from before the repair"
        );
        checkpoints.repair_start = None;
        self.restore_small_files(checkpoints)?;
        self.check_large_files(&checkpoints.manifest)?;
        let repair = &mut self.damage.lock().repair;
        repair.take_if(|repair| repair.log_start == Some(log_start));
        Ok(())
    }

    /// Requests a repair if a file that a start needs is missing, short, or small and wrong.
    pub(super) fn check_required_files(&self, checkpoints: &Checkpoints) -> Result<()> {
        self.guard_write(|| self.appender.lock().writer.reject_longer_log())?;
        for name in self.restore_small_files(checkpoints)? {
            let path = self.context.directory.get_path();
            self.request_repair(format!(
                "{path}/{name} was damaged, and other files may be too"
            ));
        }
        match self.is_repairing() {
            true => Ok(()),
            false => self.check_large_files(&checkpoints.manifest),
        }
    }

    /// Requests a repair unless the segment files and the log segments exist with their lengths.
    fn check_large_files(&self, manifest: &Manifest) -> Result<()> {
        let directory = &self.context.directory;
        let check_lengths = || {
            for entry in &manifest.checkpoint.segments {
                entry.open_file(directory)?;
            }
            let ranges = self
                .appender
                .lock()
                .writer
                .list_required_ranges(manifest.log_start)?;
            for range in ranges {
                let file = directory.open_file(&format_segment_name(range.start))?;
                if file.get_length()? < range.end - range.start {
                    return Err(file.report_damage("the file is truncated"));
                }
            }
            Ok(())
        };
        match check_lengths() {
            Err(error) if error.is_unreadable() => self.request_repair(error),
            result => result?,
        }
        Ok(())
    }

    /// Rewrites the small files that differ from their content in memory, and returns their names.
    fn restore_small_files(&self, checkpoints: &Checkpoints) -> Result<Vec<&'static str>> {
        let salvage = self.get_salvage();
        let results = [
            (
                Identity::NAME,
                self.restore_sealed_file(&self.context.identity)?,
            ),
            (
                Manifest::NAME,
                self.restore_sealed_file(&checkpoints.manifest)?,
            ),
            (
                Salvage::NAME,
                !salvage.is_empty() && self.restore_sealed_file(&*salvage)?,
            ),
            (LogExtent::NAME, self.restore_extent()?),
            (
                HEADER_FILE_NAME,
                self.restore_headers(&checkpoints.required_headers)?,
            ),
        ];
        let restored = results.into_iter().filter(|(_, is_restored)| *is_restored);
        Ok(restored.map(|(name, _)| name).collect())
    }

    fn restore_sealed_file<T: SealedFile + PartialEq>(&self, expected: &T) -> Result<bool> {
        let directory = &self.context.directory;
        match directory
            .evict_file(T::NAME)
            .and_then(|()| T::read_from(directory))
        {
            Ok(Some(stored)) if stored == *expected => Ok(false),
            Err(error) if !error.is_unreadable() => Err(error),
            _ => self
                .guard_write(|| expected.write_to(directory))
                .map(|()| true),
        }
    }

    fn restore_extent(&self) -> Result<bool> {
        let writer = &mut self.appender.lock().writer;
        let is_intact = writer.is_extent_intact()?;
        if !is_intact {
            self.guard_write(|| writer.write_extent())?;
        }
        Ok(!is_intact)
    }

    /// Rewrites the consecutive headers `expected`, whatever other damage their file has.
    fn restore_headers(&self, expected: &[CommittedHeader]) -> Result<bool> {
        self.context.directory.evict_file(HEADER_FILE_NAME)?;
        let start = expected[0].get_height();
        let heights = start..start + expected.len() as u64;
        match self.header_file.read_headers(heights) {
            Ok(stored) if stored == expected => Ok(false),
            Err(error) if !error.is_unreadable() => Err(error),
            _ => self.rewrite_headers(expected).map(|()| true),
        }
    }
}
