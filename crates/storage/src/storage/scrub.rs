//! Finding and repairing damage in the files of a running replica. See `journal/scrubbing.md`.
//!
//! Any damage leads to a [repair](super::repair) of what a start reads. Older headers come
//! from the log while it retains them, and must otherwise be supplied.

use std::{collections::BTreeMap, ops::Range};

use kiroa_trie::SegmentRange;
use kiroa_types::StateVersion;

use super::{Checkpoints, Context, Storage, repair::Repair};
use crate::{
    CommittedHeader, MAX_HEADER_RANGE, StorageError,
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

/// The damage that is not repaired yet, each with its description.
#[derive(Default)]
pub(super) struct KnownDamage {
    /// The lowest known height with a damaged header.
    header: Option<(u64, String)>,
    /// The first intact header above the one of that height, if a read has reached it.
    next_intact_version: Option<StateVersion>,
    pub(super) repair: Option<Repair>,
    /// The segments whose file is unreadable, each with whether a merge has failed for that reason.
    ranges: BTreeMap<SegmentRange, bool>,
    found_count: u64,
}

impl KnownDamage {
    /// Returns a damaged segment that a merge may be able to replace from memory.
    pub(super) fn find_suspect_range(&self) -> Option<SegmentRange> {
        (self.ranges.iter()).find_map(|(range, is_lost)| (!is_lost).then_some(*range))
    }

    pub(super) fn contains_range(&self, range: SegmentRange) -> bool {
        self.ranges.contains_key(&range)
    }

    pub(super) fn is_range_lost(&self, range: SegmentRange) -> bool {
        self.ranges.get(&range) == Some(&true)
    }

    /// Records that the file of `range` was replaced.
    pub(super) fn forget_range(&mut self, range: SegmentRange) {
        self.ranges.remove(&range);
    }

    /// Makes the next checkpoint step begin a repair, in place of any that is in progress. Only this
    /// counts damage, so none is reported as repaired while a start would fail for other damage.
    pub(super) fn request_repair(&mut self, cause: impl ToString) {
        self.found_count += 1;
        self.repair = Some(Repair {
            description: cause.to_string(),
            log_start: None,
        });
    }
}

impl Storage {
    /// Describes the damage that is found and not yet repaired. Does not block.
    pub fn list_damage(&self) -> Vec<String> {
        let lost_blocks = self.describe_lost_blocks();
        let damage = self.damage.lock();
        let header = damage.header.iter().map(|(_, description)| description);
        let repair = damage.repair.iter().map(|repair| &repair.description);
        let mut descriptions = Vec::from_iter(header.chain(repair).chain(&lost_blocks).cloned());
        // The repair may have one of the others as its cause.
        descriptions.dedup();
        descriptions
    }

    /// Returns how often a file was found damaged. Does not block.
    pub fn count_found_damage(&self) -> u64 {
        self.damage.lock().found_count
    }

    /// Records a [`StoreError::Unreadable`](kiroa_trie::StoreError::Unreadable), and requests the
    /// repair of its segment. Does not block.
    pub fn report_unreadable(&self, range: SegmentRange, reason: impl std::fmt::Display) {
        // The lock orders this before or after the merge that replaces the segment.
        let damage = &mut *self.damage.lock();
        let checkpoint = self.get_checkpoint();
        if let [entry, ..] = checkpoint.list_from(range.first)
            && entry.range == range
            && !damage.contains_range(range)
        {
            damage.ranges.insert(range, false);
            let path = self.context.directory.format_path(&entry.format_name());
            damage.request_repair(format!("{path} is damaged: {reason}"));
        }
    }

    /// Records that a merge cannot read the segment of `range`. Returns false if that was known.
    pub(super) fn record_lost_range(&self, range: SegmentRange, reason: &str) -> bool {
        self.report_unreadable(range, reason);
        let ranges = &mut self.damage.lock().ranges;
        (ranges.get_mut(&range)).is_some_and(|is_lost| !std::mem::replace(is_lost, true))
    }

    /// Returns a segment for which [`Self::restore_range`] needs a peer's records. Does not block.
    pub fn find_damaged_range(&self) -> Option<SegmentRange> {
        let ranges = &self.damage.lock().ranges;
        (ranges.iter()).find_map(|(range, is_lost)| is_lost.then_some(*range))
    }

    /// Returns the name of the file of [`Self::find_damaged_range`]. Does not block.
    pub fn find_damaged_file(&self) -> Option<String> {
        let (range, checkpoint) = (self.find_damaged_range()?, self.get_checkpoint());
        Some(checkpoint.list_from(range.first).first()?.format_name())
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
    /// the next cursor, or `None` at the end of the pass. Damage is no error: it is
    /// [listed](Self::list_damage) with a checkpoint due or headers needed.
    pub fn step_scrub(&self, cursor: ScrubCursor) -> Result<Option<ScrubCursor>> {
        // The lock keeps the segment files from being removed, and the log segments from being reused.
        let checkpoints = &*self.checkpoints.lock();
        self.check_open()?;
        let manifest = &checkpoints.manifest;
        let stage = match cursor.0 {
            Stage::RequiredFiles => {
                self.check_required_files(checkpoints)?;
                Some(self.scrub_salvage(0)?)
            }
            Stage::Salvage { height } => Some(self.scrub_salvage(height)?),
            Stage::Headers { height } => Some(self.scrub_headers(manifest, height)?),
            Stage::Segments { prefix } => Some(self.scrub_segments(checkpoints, prefix)?),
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
            let mut damage = self.damage.lock();
            if damage.header.is_none() {
                damage.request_repair(error);
            }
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
        self.request_repair(error);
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

    /// Checks the segment files from the one with `prefix` on.
    fn scrub_segments(&self, checkpoints: &Checkpoints, prefix: u64) -> Result<Stage> {
        let mut byte_count = 0;
        for entry in checkpoints.manifest.checkpoint.list_from(prefix) {
            if byte_count >= self.context.options.step_bytes.max(1) as u64 {
                let prefix = entry.range.first;
                return Ok(Stage::Segments { prefix });
            }
            byte_count += entry.byte_count;
            match entry.read_segment(&self.context.directory) {
                Ok(_) => {}
                Err(error) if error.is_unreadable() => {
                    let damage = &mut *self.damage.lock();
                    damage.ranges.entry(entry.range).or_insert(false);
                    let is_being_replaced = damage.repair.as_ref().is_some_and(|repair| {
                        repair.log_start.is_none()
                            || Some(entry.generation) < checkpoints.first_generation
                    });
                    if !is_being_replaced {
                        damage.request_repair(error);
                    }
                }
                Err(error) => return Err(error),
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
            let repair_start = self
                .damage
                .lock()
                .repair
                .as_ref()
                .map(|repair| repair.log_start);
            let is_being_replaced =
                repair_start.is_some_and(|start| start.is_none_or(|start| position < start));
            if !is_being_replaced {
                self.request_repair(error);
            }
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
                    self.request_repair(error);
                    self.guard_write(|| directory.remove_file(&format_segment_name(segment)))?;
                }
            }
            Err(error) => return Err(error),
        }
        Ok(self.find_spare_stage(segment + 1, end))
    }
}
