//! Finding and repairing damage in the files of a running replica. See `journal/scrubbing.md`.
//!
//! The identity, the manifest and the headers that a start needs are rewritten from memory. A new
//! checkpoint replaces a damaged one, and makes a damaged log segment unnecessary. Older headers
//! come from the log while it retains them, and must otherwise be supplied.

use std::{io, ops::Range, sync::atomic::Ordering::SeqCst};

use kiroa_types::StateVersion;

use super::{Checkpoints, Context, Storage};
use crate::{
    CommittedHeader, LogEntry, MAX_HEADER_RANGE, RECOVERED_HEADER_COUNT, StorageError,
    checkpoint::Checkpoint,
    error::Result,
    headers::{HEADER_FILE_NAME, SLOT_BYTES},
    log::{
        LogCheck, LogExtent, check_sectors, check_spare_sectors, format_segment_name,
        read_logged_headers,
    },
    manifest::Manifest,
    sealed::SealedFile,
};

/// A position in a pass over all files. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubCursor(Stage);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    SealedFiles,
    Salvage {
        height: u64,
    },
    Headers {
        height: u64,
    },
    Checkpoint {
        index: usize,
    },
    UnfinishedCheckpoint {
        index: usize,
    },
    Log {
        position: u64,
        /// The end of the log when the stage began. The log may grow faster than it is checked.
        end: u64,
    },
    Spare {
        segment: u64,
        offset: u64,
        /// As in [`Self::Log`]; later segments wait for the next pass.
        end: u64,
    },
}

/// The damage that is not repaired yet, each with its description.
#[derive(Default)]
pub(super) struct KnownDamage {
    /// The lowest known height with a damaged header.
    header: Option<(u64, String)>,
    /// The first intact header above the one of that height, if a read has reached it.
    next_intact_version: Option<StateVersion>,
    checkpoint: Option<String>,
    /// A position in the last damaged segment, which is not the current one.
    log: Option<(u64, String)>,
    pub(super) found_count: u64,
}

impl KnownDamage {
    pub(super) fn get_log_position(&self) -> Option<u64> {
        self.log.as_ref().map(|(position, _)| *position)
    }
}

impl Storage {
    /// Describes the damage that is found and not yet repaired. Does not block.
    pub fn list_damage(&self) -> Vec<String> {
        let lost_blocks = self.describe_lost_blocks();
        let damage = self.damage.lock();
        let located = damage.header.iter().chain(&damage.log);
        let descriptions = located.map(|(_, description)| description);
        descriptions
            .chain(&damage.checkpoint)
            .chain(&lost_blocks)
            .cloned()
            .collect()
    }

    /// Returns how often a file was found damaged. Does not block.
    pub fn count_found_damage(&self) -> u64 {
        self.damage.lock().found_count
    }

    /// Returns the height from which [`Self::repair_headers`] needs headers. Does not block.
    pub fn get_damaged_header_height(&self) -> Option<u64> {
        self.damage
            .lock()
            .header
            .as_ref()
            .map(|(height, _)| *height)
    }

    /// Returns the version of the first intact header above the damaged one, if it is known. A peer
    /// that holds this version has the same chain up to it. Does not block.
    pub fn get_next_intact_version(&self) -> Option<StateVersion> {
        self.damage.lock().next_intact_version
    }

    /// Checks about [`Options::step_bytes`](crate::Options::step_bytes) at `cursor`, and returns
    /// the next cursor, or `None` at the end of the pass. Damage is no error: it is repaired at
    /// once, or [listed](Self::list_damage) with a checkpoint due or headers needed.
    pub fn step_scrub(&self, cursor: ScrubCursor) -> Result<Option<ScrubCursor>> {
        // The lock keeps the checkpoint file and the log segments from being reused.
        let Checkpoints {
            manifest,
            unfinished,
            required_headers,
        } = &mut *self.checkpoints.lock();
        self.guard_write(|| self.writer.lock().check_current_segment())?;
        self.guard_write(|| self.reject_newer_files())?;
        let stage = match cursor.0 {
            Stage::SealedFiles => {
                self.scrub_sealed_file(&self.context.identity)?;
                self.scrub_sealed_file(manifest)?;
                let salvage = self.get_salvage();
                if !salvage.is_empty() {
                    self.scrub_sealed_file(&*salvage)?;
                }
                self.scrub_extent()?;
                if self.guard_write(|| self.writer.lock().restore_file_length())? {
                    self.damage.lock().found_count += 1;
                }
                if let Some(file) = &self.move_count_file
                    && self.guard_write(|| file.restore_content())?
                {
                    self.damage.lock().found_count += 1;
                }
                self.scrub_required_headers(required_headers)?;
                Some(self.scrub_salvage(0)?)
            }
            Stage::Salvage { height } => Some(self.scrub_salvage(height)?),
            Stage::Headers { height } => Some(self.scrub_headers(manifest, height)?),
            Stage::Checkpoint { index } => Some(self.scrub_checkpoint(manifest, index)?),
            Stage::UnfinishedCheckpoint { index } => {
                Some(self.scrub_unfinished(unfinished, index)?)
            }
            Stage::Log { position, end } => self.scrub_log(manifest, position, end)?,
            Stage::Spare {
                segment,
                offset,
                end,
            } => self.scrub_spare(segment, offset, end)?,
        };
        Ok(stage.map(ScrubCursor))
    }

    fn scrub_sealed_file<T: SealedFile + PartialEq>(&self, expected: &T) -> Result<()> {
        let directory = &self.context.directory;
        let stored = directory
            .evict_file(T::NAME)
            .and_then(|()| T::read_from(directory));
        match stored {
            Ok(Some(stored)) if stored == *expected => return Ok(()),
            Err(error) if !error.is_unreadable() => return Err(error),
            _ => self.damage.lock().found_count += 1,
        }
        self.guard_write(|| expected.write_to(directory))
    }

    /// Fails if another process has copied in the files of a longer log, which a repair would destroy.
    fn reject_newer_files(&self) -> Result<()> {
        let directory = &self.context.directory;
        if self.context.options.is_sole_replica
            && let Some(extent) = LogExtent::read_if_valid(directory)?
            && extent.end > self.writer.lock().get_end()
        {
            return Err(StorageError::Io {
                operation: "scrub",
                path: directory.get_path(),
                cause: io::Error::other(format!(
                    "a longer log, which ends {extent}, was copied in while the node was running"
                )),
            });
        }
        Ok(())
    }

    fn scrub_extent(&self) -> Result<()> {
        let directory = &self.context.directory;
        let is_valid = || LogExtent::read_if_valid(directory).map(|it| it.is_some());
        if !self.context.options.is_sole_replica || is_valid()? {
            return Ok(());
        }
        // The first read may have overlapped a write.
        let mut writer = self.writer.lock();
        if is_valid()? {
            return Ok(());
        }
        self.damage.lock().found_count += 1;
        self.guard_write(|| writer.rewrite_extent())
    }

    fn scrub_salvage(&self, height: u64) -> Result<Stage> {
        Ok(match self.check_salvaged_blocks(height)? {
            Some(height) => Stage::Salvage { height },
            None => Stage::Headers {
                height: self.context.get_base_height(),
            },
        })
    }

    /// Rewrites the consecutive headers `expected` unless the file has them, whatever other damage
    /// it has.
    fn scrub_required_headers(&self, expected: &[CommittedHeader]) -> Result<()> {
        self.context.directory.evict_file(HEADER_FILE_NAME)?;
        let start = expected[0].get_height();
        match (self.header_file).read_headers(start..start + expected.len() as u64) {
            Ok(stored) if stored == expected => return Ok(()),
            Err(error) if !error.is_unreadable() => return Err(error),
            _ => self.damage.lock().found_count += 1,
        }
        self.rewrite_headers(expected)
    }

    fn rewrite_headers(&self, headers: &[CommittedHeader]) -> Result<()> {
        self.guard_write(|| {
            self.header_file.write_headers(headers)?;
            self.context.directory.sync_entries()
        })
    }

    /// Reads the header file at `heights` up to the first failure, which it records if it is
    /// damage. It forgets recorded damage at a height that is intact now.
    pub(super) fn read_filed_headers(
        &self,
        heights: Range<u64>,
    ) -> (Vec<CommittedHeader>, Option<StorageError>) {
        let slots = self.header_file.read_slots(heights.clone());
        let (mut headers, mut next_intact_version) = (Vec::new(), None);
        let result = slots.and_then(|slots| {
            let mut slots = slots.into_iter();
            let result = slots.try_for_each(|slot| slot.map(|header| headers.push(header)));
            next_intact_version = slots.flatten().next().map(|entry| entry.header.version);
            result
        });
        let height = heights.start + headers.len() as u64;
        let intact_heights = heights.start..height;
        (self.damage.lock().header)
            .take_if(|(known_height, _)| intact_heights.contains(known_height));
        if let Some(error) = result.as_ref().err().filter(|error| error.is_unreadable()) {
            let last_filed_height = self.index.read().get_headers()[0].get_height();
            let mut damage = self.damage.lock();
            // Recovery reads the end of the file, which a checkpoint moves away from the damage.
            if damage.header.is_none() && height + RECOVERED_HEADER_COUNT > last_filed_height {
                self.checkpoint_due_position.store(0, SeqCst);
            }
            damage.found_count += u64::from(damage.header.is_none());
            if damage
                .header
                .as_ref()
                .is_none_or(|(known_height, _)| height < *known_height)
            {
                damage.header = Some((height, error.to_string()));
                damage.next_intact_version = None;
            }
        }
        let damage = &mut *self.damage.lock();
        if let Some((damaged_height, _)) = damage.header {
            let first_version = headers.first().map(|entry| entry.header.version);
            let versions = [
                first_version,
                next_intact_version,
                damage.next_intact_version,
            ];
            let versions = versions.into_iter().flatten();
            damage.next_intact_version = versions
                .filter(|version| version.height > damaged_height)
                .min();
        }
        (headers, result.err())
    }

    fn get_filed_end(&self, manifest: &Manifest) -> u64 {
        self.context.get_base_height() + manifest.header_count
    }

    fn scrub_headers(&self, manifest: &Manifest, height: u64) -> Result<Stage> {
        let filed_end = self.get_filed_end(manifest);
        let end =
            filed_end.min(height + self.context.options.step_bytes.div_ceil(SLOT_BYTES) as u64);
        let end = self.restore_logged_headers(height..end)?.unwrap_or(end);
        match self.read_filed_headers(height..end) {
            (_, Some(error)) if !error.is_unreadable() => Err(error),
            _ if end < filed_end => Ok(Stage::Headers { height: end }),
            _ => Ok(Stage::Checkpoint { index: 0 }),
        }
    }

    /// Rewrites the first damaged header at `heights` whose block is retained, and the later ones in
    /// the same log segment. Returns the height after the last.
    fn restore_logged_headers(&self, heights: Range<u64>) -> Result<Option<u64>> {
        let heights = heights.start.max(self.get_block_heights().start)..heights.end;
        // The caller's read reports any failure.
        let slots = self
            .header_file
            .read_slots(heights.clone())
            .unwrap_or_default();
        let Some((height, _)) = heights.clone().zip(slots).find(|(_, slot)| slot.is_err()) else {
            return Ok(None);
        };
        let Some(block) = self.index.read().select_blocks(height..height + 1, 0).pop() else {
            return Ok(None);
        };
        let headers = match read_logged_headers(&self.context.directory, &block, heights.end) {
            Ok(headers) if !headers.is_empty() => headers,
            Err(error) if !error.is_unreadable() => return Err(error),
            _ => return Ok(None),
        };
        self.damage.lock().found_count += 1;
        self.rewrite_headers(&headers)?;
        Ok(Some(height + headers.len() as u64))
    }

    /// Replaces the damaged headers among a peer's consecutive `headers`, and returns their number.
    /// It changes nothing unless they continue this replica's chain and equal its intact headers.
    pub fn repair_headers(&self, headers: &[CommittedHeader]) -> Result<usize> {
        let manifest = &self.checkpoints.lock().manifest;
        self.check_open()?;
        let Some(start) = self.get_damaged_header_height() else {
            return Ok(0);
        };
        let filed_end = self.get_filed_end(manifest);
        let headers = &headers[..headers.len().min((filed_end - start) as usize)];
        if !self.is_continuation(start, headers) {
            return Ok(0);
        }
        let end = start + headers.len() as u64;
        let slots = self.header_file.read_slots(start..end).unwrap_or_default();
        let mut intact = slots
            .iter()
            .zip(headers)
            .filter_map(|(slot, header)| Some((slot.as_ref().ok()?, header)));
        if intact.any(|(stored, header)| stored != header) {
            return Ok(0);
        }
        self.rewrite_headers(headers)?;
        self.damage.lock().header = None;
        // Damage often continues, and the next pass may be far away.
        self.read_filed_headers(end..filed_end.min(end + MAX_HEADER_RANGE));
        Ok(headers.len() - slots.iter().flatten().count())
    }

    /// Returns whether `headers` are a chain that begins at height `start` of this replica's.
    fn is_continuation(&self, start: u64, headers: &[CommittedHeader]) -> bool {
        let base = self.context.identity.base;
        let is_linked = |first: &CommittedHeader| match start == base.version.height {
            true => first.header == base,
            false => (self.read_filed_headers(start - 1..start).0.first())
                .is_some_and(|parent| first.is_child_of(parent)),
        };
        headers.first().is_some_and(is_linked)
            && headers.windows(2).all(|pair| pair[1].is_child_of(&pair[0]))
    }

    /// Checks segments of `checkpoint` from `index` on, and returns the index of the next, if any.
    fn check_segments(&self, checkpoint: &Checkpoint, index: usize) -> Result<Option<usize>> {
        let Context {
            directory, options, ..
        } = &self.context;
        if index == 0 {
            directory.evict_file(checkpoint.get_file_name())?;
        }
        let segments = checkpoint.read_segments(directory, index, options.step_bytes)?;
        Ok(Some(index + segments.len()).filter(|&index| index < checkpoint.segments.len()))
    }

    fn scrub_checkpoint(&self, manifest: &Manifest, index: usize) -> Result<Stage> {
        match self.check_segments(&manifest.checkpoint, index) {
            Ok(Some(index)) => return Ok(Stage::Checkpoint { index }),
            Ok(None) => {}
            Err(error) if error.is_unreadable() => {
                let mut damage = self.damage.lock();
                damage.found_count += u64::from(damage.checkpoint.is_none());
                damage.checkpoint = Some(error.to_string());
                self.checkpoint_due_position.store(0, SeqCst);
            }
            Err(error) => return Err(error),
        }
        Ok(Stage::UnfinishedCheckpoint { index: 0 })
    }

    /// Discards a damaged checkpoint before it replaces an intact one. It stays due.
    fn scrub_unfinished(&self, unfinished: &mut Option<Checkpoint>, index: usize) -> Result<Stage> {
        let written = (unfinished.as_ref()).filter(|checkpoint| !checkpoint.segments.is_empty());
        match written.map_or(Ok(None), |checkpoint| {
            self.check_segments(checkpoint, index)
        }) {
            Ok(Some(index)) => return Ok(Stage::UnfinishedCheckpoint { index }),
            Ok(None) => {}
            Err(error) if error.is_unreadable() => {
                self.damage.lock().found_count += 1;
                *unfinished = None;
            }
            Err(error) => return Err(error),
        }
        Ok(Stage::Log {
            position: 0,
            end: self.count_log_bytes(),
        })
    }

    fn scrub_log(&self, manifest: &Manifest, position: u64, end: u64) -> Result<Option<Stage>> {
        let Context {
            directory, options, ..
        } = &self.context;
        let (log_start, position) = (manifest.log_start, position.max(manifest.log_start));
        let check_log = || {
            let written_end = self.count_log_bytes();
            check_sectors(
                directory,
                log_start,
                position,
                written_end,
                options.step_bytes,
            )
        };
        let mut check = check_log()?;
        if check.damage.is_some() {
            // A concurrent append may have been read half written.
            let _writer = self.writer.lock();
            check = check_log()?;
        }
        let LogCheck {
            next_position,
            damage,
        } = check;
        if let Some((position, error)) = damage {
            self.retire_log_segment(position, &error)?;
        }
        Ok(match next_position.filter(|&position| position <= end) {
            Some(position) => Some(Stage::Log { position, end }),
            None => self.find_spare_stage(0, end),
        })
    }

    /// Returns the stage for the first spare segment in `position..end`.
    fn find_spare_stage(&self, position: u64, end: u64) -> Option<Stage> {
        let segment = self.writer.lock().find_spare(position)?;
        (segment < end).then_some(Stage::Spare {
            segment,
            offset: 0,
            end,
        })
    }

    /// Removes a damaged spare segment before it is reused.
    fn scrub_spare(&self, segment: u64, offset: u64, end: u64) -> Result<Option<Stage>> {
        let Context {
            directory, options, ..
        } = &self.context;
        match check_spare_sectors(directory, segment, offset, options.step_bytes) {
            Ok(Some(offset)) => {
                return Ok(Some(Stage::Spare {
                    segment,
                    offset,
                    end,
                }));
            }
            Ok(None) => {}
            Err(error) if error.is_unreadable() => {
                // The writer may have taken the file, which then is part of the log.
                let is_spare = self.writer.lock().abandon_spare(segment);
                if is_spare {
                    self.damage.lock().found_count += 1;
                    self.guard_write(|| directory.remove_file(&format_segment_name(segment)))?;
                }
            }
            Err(error) => return Err(error),
        }
        Ok(self.find_spare_stage(segment + 1, end))
    }

    /// Arranges for the next checkpoints to remove the log through the segment at `position`.
    fn retire_log_segment(&self, position: u64, error: &StorageError) -> Result<()> {
        if self.writer.lock().get_current_segment() <= position {
            // The entry has no effect, but gives the next segment another name than an empty one.
            self.append(&[LogEntry::PromisedEpoch(0)], false)?;
            let mut writer = self.writer.lock();
            self.guard_write(|| writer.rotate_segment())?;
        }
        let mut damage = self.damage.lock();
        if damage.get_log_position() < Some(position) {
            damage.log = Some((position, error.to_string()));
            damage.found_count += 1;
        }
        self.checkpoint_due_position.store(0, SeqCst);
        Ok(())
    }

    /// Forgets the damage that the new `manifest` no longer refers to, and returns whether the log
    /// had damage.
    pub(super) fn clear_replaced_damage(&self, manifest: &Manifest) -> bool {
        let committed_height = self.get_committed().get_height();
        let mut damage = self.damage.lock();
        damage.checkpoint = None;
        let Some(position) = damage.get_log_position() else {
            return false;
        };
        if position < manifest.log_start {
            damage.log = None;
        } else if manifest.checkpoint.get_height_bounds().0 < committed_height {
            // This checkpoint began too early. While no block commits, the next pass tries again.
            self.checkpoint_due_position.store(0, SeqCst);
        }
        true
    }
}
