//! Finding and repairing damage in the files of a running replica. See `journal/scrubbing.md`.
//!
//! A pass [reports](super::damage) what it finds. Older headers come from the log while it retains
//! them, and must otherwise be supplied.

use std::ops::Range;

use kiroa_trie::EncodedSegment;

use super::{Checkpoints, Context, DamageSite, Storage};
use crate::{
    CommittedHeader, MAX_HEADER_RANGE, StorageError,
    checkpoint::SegmentEntry,
    error::Result,
    headers::SLOT_BYTES,
    log::{LogCheck, check_sectors, check_spare_sectors, format_segment_name, read_logged_headers},
    manifest::Manifest,
};

/// A position in a pass over all files. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubCursor(Stage);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    RequiredFiles,
    Salvage {
        height: u64,
    },
    Headers {
        height: u64,
    },
    Segments {
        prefix: u64,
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

impl Storage {
    /// Checks about [`Options::step_bytes`](crate::Options::step_bytes) at `cursor`, and returns
    /// the next cursor, or `None` at the end of the pass. Damage is no error: it is
    /// [listed](Self::list_damage) with a checkpoint due or headers needed.
    pub fn step_scrub(&self, cursor: ScrubCursor) -> Result<Option<ScrubCursor>> {
        // The lock keeps the segment files from being removed, and the log segments from being reused.
        let checkpoints = &*self.checkpoints.lock();
        self.check_open()?;
        self.check_files(checkpoints, cursor, true)
    }

    /// As [`Self::step_scrub`], for the holder of the lock. No start reads the salvaged blocks, so a
    /// repair leaves them out.
    pub(super) fn check_files(
        &self,
        checkpoints: &Checkpoints,
        cursor: ScrubCursor,
        should_check_salvage: bool,
    ) -> Result<Option<ScrubCursor>> {
        let manifest = &checkpoints.manifest;
        let stage = match cursor.0 {
            Stage::RequiredFiles => {
                self.check_required_files(checkpoints)?;
                Some(self.scrub_salvage(if should_check_salvage { 0 } else { u64::MAX })?)
            }
            Stage::Salvage { height } => Some(self.scrub_salvage(height)?),
            Stage::Headers { height } => Some(self.scrub_headers(manifest, height)?),
            Stage::Segments { prefix } => Some(self.scrub_segments(manifest, prefix)?),
            Stage::Log { position, end } => self.scrub_log(manifest, position, end)?,
            Stage::Spare {
                segment,
                offset,
                end,
            } => self.scrub_spare(segment, offset, end)?,
        };
        Ok(stage.map(ScrubCursor))
    }

    fn scrub_salvage(&self, height: u64) -> Result<Stage> {
        Ok(match self.check_salvaged_blocks(height)? {
            Some(height) => Stage::Salvage { height },
            None => Stage::Headers {
                height: self.context.get_base_height(),
            },
        })
    }

    pub(super) fn rewrite_headers(&self, headers: &[CommittedHeader]) -> Result<()> {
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
            self.report_damage(DamageSite::Header(height), error);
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
            _ => Ok(Stage::Segments { prefix: 0 }),
        }
    }

    /// Rewrites the first damaged header at `heights` whose block is retained, and the later ones in
    /// the same log segment. Returns the height after the last.
    fn restore_logged_headers(&self, heights: Range<u64>) -> Result<Option<u64>> {
        // The caller's read reports any failure.
        let slots = self
            .header_file
            .read_slots(heights.clone())
            .unwrap_or_default();
        let salvage = self.get_salvage();
        let find_block = |height| {
            let logged = self.index.read().select_blocks(height..height + 1, 0).pop();
            logged.or_else(|| salvage.find_block(height).cloned())
        };
        let mut slots = heights.clone().zip(slots);
        let Some((error, block)) =
            slots.find_map(|(height, slot)| Some((slot.err()?, find_block(height)?)))
        else {
            return Ok(None);
        };
        let headers = match read_logged_headers(&self.context.directory, &block, heights.end) {
            Ok(headers) if !headers.is_empty() => headers,
            Err(error) if !error.is_unreadable() => return Err(error),
            _ => return Ok(None),
        };
        self.report_damage(DamageSite::Replaced, error);
        self.rewrite_headers(&headers)?;
        Ok(Some(block.version.height + headers.len() as u64))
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
        if intact.any(|(stored, header)| !stored.is_compatible(header)) {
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

    /// Reads and checks the file of `entry`. The caller holds the lock of the checkpoints.
    pub(crate) fn read_segment(&self, entry: &SegmentEntry) -> Result<EncodedSegment> {
        let result = entry.read_segment(&self.context.directory);
        if let Some(error) = result.as_ref().err().filter(|error| error.is_unreadable()) {
            self.report_damage(DamageSite::Segment(entry.range), error);
        }
        result
    }

    /// Checks the segment files from the one with `prefix` on.
    fn scrub_segments(&self, manifest: &Manifest, prefix: u64) -> Result<Stage> {
        let mut byte_count = 0;
        for entry in manifest.checkpoint.list_from(prefix) {
            if byte_count >= self.context.options.step_bytes.max(1) as u64 {
                let prefix = entry.range.first;
                return Ok(Stage::Segments { prefix });
            }
            byte_count += entry.byte_count;
            match self.read_segment(entry) {
                Err(error) if !error.is_unreadable() => return Err(error),
                _ => {}
            }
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
            let _appender = self.appender.lock();
            check = check_log()?;
        }
        let LogCheck {
            next_position,
            damage,
        } = check;
        if let Some((position, error)) = damage {
            self.report_damage(DamageSite::Log(position), error);
        }
        Ok(match next_position.filter(|&position| position <= end) {
            Some(position) => Some(Stage::Log { position, end }),
            None => self.find_spare_stage(0, end),
        })
    }

    /// Returns the stage for the first spare segment in `position..end`.
    fn find_spare_stage(&self, position: u64, end: u64) -> Option<Stage> {
        let segment = self.appender.lock().writer.find_spare(position)?;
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
                let is_spare = self.appender.lock().writer.abandon_spare(segment);
                if is_spare {
                    self.report_damage(DamageSite::Replaced, error);
                    self.guard_write(|| directory.remove_file(&format_segment_name(segment)))?;
                }
            }
            Err(error) => return Err(error),
        }
        Ok(self.find_spare_stage(segment + 1, end))
    }
}
