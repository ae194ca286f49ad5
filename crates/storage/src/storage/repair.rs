//! Replacing damaged files. See `journal/k25-repair-rewrites-every-segment.md`.
//!
//! A damaged segment file is merged alone. Only a paged stripe needs its file for that; a peer supplies
//! the damaged buckets. For damage in the log, a [`Repair`] merges the segments that need the log up to
//! there, and the manifest of its last merge starts the log after it. Damage is seldom confined to the
//! file in which it is found, so a [`FileCheck`] then reads all files.
//!
//! Files that were replaced by those of another state pass that check. So if a file that identifies the
//! state is missing or has other valid content, a repair continues the log in a new segment, logs the uncommitted blocks again, and
//! merges every segment.

use std::sync::atomic::Ordering::SeqCst;

use kiroa_trie::Store;

use super::{Checkpoints, DamageSite, ScrubCursor, Storage};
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
    /// The highest known position of damage in the log; `u64::MAX` if no file can be trusted.
    pub(super) damaged_position: u64,
    /// The position from which on the log stays; `None` until the repair begins.
    pub(super) log_start: Option<u64>,
}

impl Repair {
    /// Returns whether the repair will remove the log at `position`.
    pub(super) fn covers_position(&self, position: u64) -> bool {
        match self.log_start {
            Some(log_start) => position < log_start,
            None => position <= self.damaged_position,
        }
    }
}

/// The passes over all files that follow any damage, until one finds no more.
pub(super) struct FileCheck {
    /// That of the latest damage.
    pub(super) description: String,
    /// `None` after a pass.
    pub(super) cursor: Option<ScrubCursor>,
    /// The count of found damage when the pass began.
    pub(super) initial_found_count: u64,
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
        let damage = self.damage.lock();
        damage.repair.is_some() || damage.file_check.is_some()
    }

    /// Returns a number that grows with each step of a repair. Does not block.
    pub fn count_processed_bytes(&self) -> u64 {
        self.count_merged_bytes() + self.checked_bytes.load(SeqCst)
    }

    /// Continues the [`FileCheck`], unless there is none or a [`Repair`] comes first. It ends once a pass
    /// has found nothing new and every damaged segment is replaced.
    pub(super) fn step_file_check(
        &self,
        checkpoints: &mut Checkpoints,
        store: &Store,
    ) -> Result<Option<CheckpointProgress>> {
        let mut guard = self.damage.lock();
        let damage = &mut *guard;
        let (None, Some(check)) = (&damage.repair, &mut damage.file_check) else {
            return Ok(None);
        };
        if check.cursor.is_none() && check.initial_found_count < damage.found_count {
            check.cursor = Some(ScrubCursor::default());
            check.initial_found_count = damage.found_count;
        }
        let cursor = check.cursor;
        let range = damage.find_suspect_range();
        let range = range.or(damage
            .ranges
            .keys()
            .next()
            .copied()
            .filter(|_| cursor.is_none()));
        if range.is_none() && cursor.is_none() {
            damage.file_check = None;
            drop(guard);
            return Ok((!self.is_checkpoint_due()).then_some(CheckpointProgress::Completed));
        }
        drop(guard);
        let (None, Some(cursor)) = (range, cursor) else {
            let progress = self.merge_ranges(checkpoints, store, range.as_slice(), false);
            return progress.map(Some);
        };
        let cursor = self.check_files(checkpoints, cursor, false)?;
        let check = &mut self.damage.lock().file_check;
        check.as_mut().expect("only a step ends a check").cursor = cursor;
        let step_bytes = self.context.options.step_bytes.max(1) as u64;
        self.checked_bytes.fetch_add(step_bytes, SeqCst);
        Ok(Some(CheckpointProgress::Advanced { written_bytes: 0 }))
    }

    /// Begins a requested repair, with a new checkpoint.
    pub(super) fn begin_repair(&self, checkpoints: &mut Checkpoints) -> Result<()> {
        let (index, mut damage) = (self.index.read(), self.damage.lock());
        let Some(repair) = damage.repair.as_mut().filter(|it| it.log_start.is_none()) else {
            return Ok(());
        };
        if let Some((log_start, height)) = index.find_log_start_after(repair.damaged_position) {
            // No segment is merged for its age, only for a lower height.
            (checkpoints.first_generation, checkpoints.first_height) = (Some(0), height);
            (repair.log_start, checkpoints.repair_start) = (Some(log_start), Some(log_start));
            return Ok(());
        }
        // Every file is written again, so none needs a check.
        (repair.damaged_position, damage.file_check) = (u64::MAX, None);
        drop((index, damage));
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
        for (name, site) in self.restore_small_files(checkpoints)? {
            let path = self.context.directory.get_path();
            let cause = format!("{path}/{name} was damaged, and other files may be too");
            self.report_damage(site, cause);
        }
        // A repair ends with that check, and damage that it has not yet removed must not restart it.
        let is_repair_pending = self.damage.lock().repair.is_some();
        match is_repair_pending {
            true => Ok(()),
            false => self.check_large_files(&checkpoints.manifest),
        }
    }

    /// Requests a repair unless the segment files and the log segments exist with their lengths.
    fn check_large_files(&self, manifest: &Manifest) -> Result<()> {
        let directory = &self.context.directory;
        let report_failure = |site, result: Result<()>| match result {
            Err(error) if error.is_unreadable() => {
                self.report_damage(site, error);
                Ok(())
            }
            result => result,
        };
        for entry in &manifest.checkpoint.segments {
            let result = entry.open_file(directory).map(drop);
            report_failure(DamageSite::Segment(entry.range), result)?;
        }
        let ranges = (self.appender.lock().writer).list_required_ranges(manifest.log_start);
        let ranges = match ranges {
            Ok(ranges) => ranges,
            Err(error) => return report_failure(DamageSite::Directory, Err(error)),
        };
        for range in ranges {
            let check_length = || {
                let file = directory.open_file(&format_segment_name(range.start))?;
                match file.get_length()? < range.end - range.start {
                    true => Err(file.report_damage("the file is truncated")),
                    false => Ok(()),
                }
            };
            report_failure(DamageSite::Log(range.start), check_length())?;
        }
        Ok(())
    }

    /// Rewrites the small files that differ from their content in memory, and returns their names
    /// with the extent of the damage.
    fn restore_small_files(
        &self,
        checkpoints: &Checkpoints,
    ) -> Result<Vec<(&'static str, DamageSite)>> {
        let salvage = self.get_salvage();
        let results = [
            (Identity::NAME, self.restore_identity()?),
            (
                Manifest::NAME,
                self.restore_sealed_file(&checkpoints.manifest)?,
            ),
            (
                Salvage::NAME,
                (!salvage.is_empty())
                    .then(|| self.restore_sealed_file(&*salvage))
                    .transpose()?
                    .flatten(),
            ),
            (
                LogExtent::NAME,
                self.restore_extent()?.then_some(DamageSite::Directory),
            ),
            (
                HEADER_FILE_NAME,
                self.restore_headers(&checkpoints.required_headers)?
                    .then_some(DamageSite::Directory),
            ),
        ];
        Ok(results
            .into_iter()
            .filter_map(|(name, site)| Some((name, site?)))
            .collect())
    }

    fn restore_sealed_file<T: SealedFile + PartialEq>(
        &self,
        expected: &T,
    ) -> Result<Option<DamageSite>> {
        let directory = &self.context.directory;
        let site = match directory
            .evict_file(T::NAME)
            .and_then(|()| T::read_from(directory))
        {
            Ok(Some(stored)) if stored == *expected => return Ok(None),
            Err(error) if !error.is_unreadable() => return Err(error),
            // A wrong checksum is no sign of another state.
            Err(_) => DamageSite::Replaced,
            Ok(_) => DamageSite::Directory,
        };
        self.guard_write(|| expected.write_to(directory))?;
        Ok(Some(site))
    }

    fn restore_identity(&self) -> Result<Option<DamageSite>> {
        let (identity, directory) = (&self.context.identity, &self.context.directory);
        let site = self.restore_sealed_file(identity)?;
        if site.is_some() {
            // A new file has the oldest format, so an earlier release would open the directory.
            self.guard_write(|| identity.raise_version(directory, self.context.directory_version))?;
        }
        Ok(site)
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
