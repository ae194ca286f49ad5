//! The old blocks whose locations are not in memory (journal/n-retained-blocks-exceed-memory-limit.md).
//!
//! Below the checkpoint, the index keeps only enough blocks that the others can be found by reading
//! the log between two of them.

use std::ops::Range;

use super::{
    BlockLocation, LogEntry, format_segment_name,
    frame::{
        FRAME_ALIGNMENT, FRAME_HEADER_BYTES, FrameHeader, Sector, classify_sector, find_sectors,
    },
    index::IndexEntry,
};
use crate::{
    directory::{Directory, report_damage},
    disk::SECTOR_BYTES,
    error::{Result, StorageError},
    headers::HeaderFile,
};

/// Bound on the log that a gap spans. The index has at most two blocks for each such length.
const MAX_GAP_BYTES: u64 = 512 << 10;

/// The blocks between two indexed ones of one segment. The log has no other block record there.
pub(crate) struct Gap {
    pub(super) previous: BlockLocation,
    pub(super) next: BlockLocation,
}

/// Returns whether the blocks between `previous` and `next` may become a gap.
pub(super) fn is_within_gap_limit(previous: &BlockLocation, next: &BlockLocation) -> bool {
    let [start, end] = [previous, next].map(|it| find_sectors(it.frame, &it.range).0.start);
    previous.segment == next.segment && end - start <= MAX_GAP_BYTES
}

impl Gap {
    fn get_heights(&self) -> Range<u64> {
        self.previous.version.height + 1..self.next.version.height
    }

    /// Returns the position and the error with which to report the missing block at `height`.
    pub(crate) fn describe_damage(
        &self,
        directory: &Directory,
        height: u64,
    ) -> (u64, StorageError) {
        let path = directory.format_path(&format_segment_name(self.previous.segment));
        let reason = format!("the record of height {height} is unreadable");
        (self.previous.frame, report_damage(path, reason))
    }

    /// Locates the blocks, in height order. Damage hides the rest of its frame.
    pub(crate) fn locate_blocks(&self, directory: &Directory) -> Result<Vec<BlockLocation>> {
        let (segment, mut blocks) = (self.previous.segment, Vec::new());
        let Some(file) = directory.find_file(&format_segment_name(segment))? else {
            return Ok(blocks);
        };
        let read_sectors = |positions: Range<u64>| match file
            .read_range(positions.start - segment, positions.end - positions.start)
        {
            Err(error) if error.is_unreadable() => Ok(Vec::new()),
            result => result,
        };
        let (mut frame, mut start) = (self.previous.frame, self.previous.range.end);
        while frame <= self.next.frame {
            let header = match frame == self.next.frame {
                true => Some(FrameHeader {
                    format_version: self.next.format_version,
                    content_length: self.next.range.start,
                    synced_end: 0,
                }),
                false => decode_header(&read_sectors(frame..frame + SECTOR_BYTES as u64)?, frame),
            };
            if let Some(header) = header.filter(|it| start < it.content_length) {
                let (sectors, skipped_bytes) = find_sectors(frame, &(start..header.content_length));
                let contents = join_intact_sectors(&read_sectors(sectors.clone())?, sectors.start);
                let mut rest = contents.get(skipped_bytes..).unwrap_or_default();
                while start < header.content_length
                    && let Ok((entry, remainder)) = LogEntry::decode(rest, header.format_version)
                {
                    let range = start..start + rest.len() - remainder.len();
                    (start, rest) = (range.end, remainder);
                    let entry =
                        IndexEntry::new(&entry, header.format_version, segment, frame, range);
                    if let IndexEntry::Block(block) = entry {
                        blocks.push(block);
                    }
                }
            }
            frame += header.map_or(FRAME_ALIGNMENT, |it| it.compute_frame_bytes()) as u64;
            start = FRAME_HEADER_BYTES;
        }
        Ok(blocks)
    }

    /// As [`Self::locate_blocks`], with an empty range for each hidden block that has an intact header.
    pub(super) fn list_blocks(
        &self,
        directory: &Directory,
        header_file: &HeaderFile,
    ) -> Result<Vec<BlockLocation>> {
        let (heights, located) = (self.get_heights(), self.locate_blocks(directory)?);
        if located.len() == heights.clone().count() {
            return Ok(located);
        }
        let slots = match header_file.read_slots(heights.clone()) {
            Err(error) if error.is_unreadable() => return Ok(located),
            result => result?,
        };
        let (mut located, mut blocks) = (located.into_iter().peekable(), Vec::new());
        for (height, slot) in heights.zip(slots) {
            let previous = blocks.last().unwrap_or(&self.previous);
            let hidden = slot.ok().map(|committed| BlockLocation {
                version: committed.header.version,
                base_version: previous.version,
                added_builds: Vec::new(),
                range: 0..0,
                ..previous.clone()
            });
            blocks.extend(located.next_if(|it| it.version.height == height).or(hidden));
        }
        Ok(blocks)
    }
}

/// Returns the header of the frame that begins with `sector`, which was read at `position`.
fn decode_header(sector: &[u8], position: u64) -> Option<FrameHeader> {
    match classify_sector(sector.get(..SECTOR_BYTES)?, position) {
        Sector::Written { contents, is_first } if is_first => FrameHeader::decode(contents),
        _ => None,
    }
}

/// Joins the contents of the `sectors` that were read at `position`, up to the first invalid one.
fn join_intact_sectors(sectors: &[u8], position: u64) -> Vec<u8> {
    let mut joined = Vec::with_capacity(sectors.len());
    let positions = (position..).step_by(SECTOR_BYTES);
    for (sector, position) in sectors.chunks_exact(SECTOR_BYTES).zip(positions) {
        let Sector::Written { contents, .. } = classify_sector(sector, position) else {
            break;
        };
        joined.extend_from_slice(contents);
    }
    joined
}
