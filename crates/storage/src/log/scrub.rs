//! Checking the sectors of a log that is in use.

use super::{
    format_segment_name,
    frame::{Sector, classify_sector},
    list_segments,
};
use crate::{StorageError, directory::Directory, disk::SECTOR_BYTES, error::Result};

/// The result of [`check_sectors`].
pub(crate) struct LogCheck {
    /// The position at which to continue; `None` after the last segment.
    pub(crate) next_position: Option<u64>,
    /// A position in a damaged segment, and the failed check.
    pub(crate) damage: Option<(u64, StorageError)>,
}

/// Checks about `max_bytes` from `position` on, in a log that is written up to `end`. With the end
/// of a segment it checks the rest of that file, because recovery reads that too.
pub(crate) fn check_sectors(
    directory: &Directory,
    log_start: u64,
    position: u64,
    end: u64,
    max_bytes: usize,
) -> Result<LogCheck> {
    let segments = list_segments(directory, log_start)?;
    let (earlier, later) = segments.split_at(segments.partition_point(|&other| other <= position));
    let next_segment = later.first().copied().filter(|&segment| segment <= end);
    let (segment, segment_end) = (
        *earlier.last().unwrap_or(&log_start),
        next_segment.unwrap_or(end),
    );
    let step_end = position + max_bytes.next_multiple_of(SECTOR_BYTES) as u64;
    let check_file = || {
        let file = directory.open_file(&format_segment_name(segment))?;
        if position == segment {
            file.evict_cache()?;
        }
        let read_end = match step_end < segment_end {
            true => step_end,
            false => segment_end.max(segment + file.get_length()?),
        };
        let bytes = file.read_range(position - segment, read_end.saturating_sub(position))?;
        let positions = (position..).step_by(SECTOR_BYTES);
        for (sector, position) in bytes.chunks_exact(SECTOR_BYTES).zip(positions) {
            match classify_sector(sector, position) {
                Sector::Written { .. } => {}
                Sector::Unwritten if position >= segment_end => {}
                _ => {
                    return Err(
                        file.report_damage(format!("the sector at position {position} is invalid"))
                    );
                }
            }
        }
        Ok(())
    };
    let (next_position, damage) = match check_file() {
        Ok(()) if step_end < segment_end => (Some(step_end), None),
        Ok(()) => (next_segment, None),
        // A missing file looks like the truncated end of the one before it.
        Err(error) if error.is_unreadable() => (
            next_segment,
            Some((segment_end.saturating_sub(1).max(segment), error)),
        ),
        Err(error) => return Err(error),
    };
    Ok(LogCheck {
        next_position,
        damage,
    })
}

/// Checks about `max_bytes` from `offset` on in the file of the `spare` segment, and returns the
/// offset at which to continue, if any. Recovery reads these sectors once the file is reused.
pub(crate) fn check_spare_sectors(
    directory: &Directory,
    spare: u64,
    offset: u64,
    max_bytes: usize,
) -> Result<Option<u64>> {
    let file = directory.open_file(&format_segment_name(spare))?;
    if offset == 0 {
        file.evict_cache()?;
    }
    let length = file.get_length()?;
    let end = length.min(offset + max_bytes.next_multiple_of(SECTOR_BYTES) as u64);
    let bytes = file.read_range(offset, end.saturating_sub(offset))?;
    // A partial sector is corrupt too, and stays so when a write extends the file.
    let is_corrupt = |sector| matches!(classify_sector(sector, 0), Sector::Corrupt);
    if bytes.chunks(SECTOR_BYTES).any(is_corrupt) {
        return Err(file.report_damage(format!("a sector from offset {offset} on is invalid")));
    }
    Ok((end < length).then_some(end))
}
