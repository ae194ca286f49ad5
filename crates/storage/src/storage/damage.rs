//! The one record of damage. Every failed check of stored bytes reaches [`Storage::report_damage`],
//! which requests the smallest [repair](super::repair) that replaces those bytes.

use std::{collections::BTreeMap, fmt::Display};

use bytes::Bytes;
use kiroa_trie::SegmentRange;
use kiroa_types::StateVersion;

use super::{
    ScrubCursor, Storage,
    repair::{FileCheck, Repair},
};

/// The stored bytes whose check has failed.
#[derive(Clone, Copy)]
pub(super) enum DamageSite {
    /// A file that identifies the state or the end of its log, so that no other file can be trusted.
    Directory,
    /// The log at this position.
    Log(u64),
    /// The file of this segment.
    Segment(SegmentRange),
    /// The salvaged block of this height.
    SalvagedBlock(u64),
    /// The filed header of this height.
    Header(u64),
    /// Bytes that the caller replaces or removes itself.
    Replaced,
}

/// The parts of a segment that only a peer can supply, each with its records once one has.
pub(super) type LostParts = BTreeMap<SegmentRange, Option<Bytes>>;

/// The damage that is not repaired yet, each with its description.
#[derive(Default)]
pub(super) struct KnownDamage {
    /// The lowest known height with a damaged header.
    pub(super) header: Option<(u64, String)>,
    /// The first intact header above the one of that height, if a read has reached it.
    pub(super) next_intact_version: Option<StateVersion>,
    pub(super) repair: Option<Repair>,
    pub(super) file_check: Option<FileCheck>,
    /// The segments whose file is unreadable. One has lost parts once a merge has failed for that reason.
    pub(super) ranges: BTreeMap<SegmentRange, LostParts>,
    pub(super) found_count: u64,
}

impl KnownDamage {
    /// Returns a damaged segment that a merge may be able to replace from memory.
    pub(super) fn find_suspect_range(&self) -> Option<SegmentRange> {
        (self.ranges.iter()).find_map(|(range, parts)| parts.is_empty().then_some(*range))
    }

    pub(super) fn is_range_lost(&self, range: SegmentRange) -> bool {
        (self.ranges.get(&range)).is_some_and(|parts| !parts.is_empty())
    }

    /// Makes the next checkpoint step begin a repair of the log up to `damaged_position`, in place of
    /// any that is in progress.
    fn request_repair(&mut self, damaged_position: u64, description: &str) {
        let previous_position = self.repair.as_ref().map_or(0, |it| it.damaged_position);
        self.repair = Some(Repair {
            description: description.to_owned(),
            damaged_position: damaged_position.max(previous_position),
            log_start: None,
        });
    }
}

impl Storage {
    /// Records that the bytes at `site` are damaged, unless their repair is already requested. Damage is
    /// seldom confined to one file, so it also requests a check of all. Does not block.
    pub(super) fn report_damage(&self, site: DamageSite, cause: impl Display) {
        // The lock orders this before or after the merge that replaces the bytes.
        let (damage, description) = (&mut *self.damage.lock(), cause.to_string());
        match site {
            DamageSite::Directory => damage.request_repair(u64::MAX, &description),
            DamageSite::Log(position) => {
                if (damage.repair.as_ref()).is_some_and(|repair| repair.covers_position(position)) {
                    return;
                }
                damage.request_repair(position, &description);
            }
            DamageSite::Segment(range) => {
                let checkpoint = self.get_checkpoint();
                let entry = checkpoint.list_from(range.first).first();
                if entry.is_none_or(|it| it.range != range) || damage.ranges.contains_key(&range) {
                    return;
                }
                damage.ranges.insert(range, LostParts::new());
            }
            DamageSite::SalvagedBlock(height) => {
                let lost_heights = &mut self.lost_heights.lock();
                if !self.get_salvage().contains_height(height) || !lost_heights.insert(height) {
                    return;
                }
            }
            DamageSite::Header(height) => {
                let known_height = damage.header.as_ref().map(|(height, _)| *height);
                if known_height.is_none_or(|known_height| height < known_height) {
                    damage.header = Some((height, description.clone()));
                    damage.next_intact_version = None;
                }
                if known_height.is_some() {
                    return;
                }
            }
            DamageSite::Replaced => {}
        }
        damage.found_count += 1;
        let check = damage.file_check.get_or_insert(FileCheck {
            description: String::new(),
            cursor: Some(ScrubCursor::default()),
            initial_found_count: damage.found_count,
        });
        check.description = description;
    }

    /// Records a [`StoreError::Unreadable`](kiroa_trie::StoreError::Unreadable), and requests the
    /// repair of its segment. Does not block.
    pub fn report_unreadable(&self, range: SegmentRange, reason: impl Display) {
        if let Some(entry) = self.get_checkpoint().list_from(range.first).first() {
            let path = self.context.directory.format_path(&entry.format_name());
            let cause = format_args!("{path} is damaged: {reason}");
            self.report_damage(DamageSite::Segment(range), cause);
        }
    }

    /// Describes the damage that is found and not yet repaired. Does not block.
    pub fn list_damage(&self) -> Vec<String> {
        let lost_height = self.lost_heights.lock().first().copied();
        let lost_blocks = lost_height.map(|height| self.describe_lost_block(height));
        let damage = self.damage.lock();
        let header = damage.header.iter().map(|(_, description)| description);
        let repair = damage.repair.as_ref().map(|repair| &repair.description);
        let repair = repair.or(damage.file_check.as_ref().map(|check| &check.description));
        let mut descriptions = Vec::from_iter(header.chain(repair).chain(&lost_blocks).cloned());
        // The repair may have one of the others as its cause.
        descriptions.dedup();
        descriptions
    }

    /// Returns how often a file was found damaged. Does not block.
    pub fn count_found_damage(&self) -> u64 {
        self.damage.lock().found_count
    }

    /// Lists the ranges for which [`Self::restore_range`] needs a peer's records: the damaged buckets of
    /// a segment, or all of it. Does not block.
    pub fn list_lost_ranges(&self) -> Vec<SegmentRange> {
        let ranges = &self.damage.lock().ranges;
        let parts = ranges.values().flatten();
        Vec::from_iter(parts.filter_map(|(part, records)| records.is_none().then_some(*part)))
    }

    /// Returns a segment that needs a peer's records. Does not block.
    pub fn find_damaged_range(&self) -> Option<SegmentRange> {
        let ranges = &self.damage.lock().ranges;
        (ranges.iter()).find_map(|(range, parts)| (!parts.is_empty()).then_some(*range))
    }

    /// Returns the name of the file of [`Self::find_damaged_range`]. Does not block.
    pub fn find_damaged_file(&self) -> Option<String> {
        let (range, checkpoint) = (self.find_damaged_range()?, self.get_checkpoint());
        Some(checkpoint.list_from(range.first).first()?.format_name())
    }

    /// Returns the height from which [`Self::repair_headers`] needs headers. Does not block.
    pub fn get_damaged_header_height(&self) -> Option<u64> {
        let header = &self.damage.lock().header;
        header.as_ref().map(|(height, _)| *height)
    }

    /// Returns the version of the first intact header above the damaged one, if it is known. A peer
    /// that holds this version has the same chain up to it. Does not block.
    pub fn get_next_intact_version(&self) -> Option<StateVersion> {
        self.damage.lock().next_intact_version
    }
}
