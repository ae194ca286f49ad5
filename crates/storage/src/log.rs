//! The write-ahead log: one stream of frames, cut into segment files.
//!
//! A *position* is a byte offset in the stream. A segment is named after its first position.

mod entry;
mod extent;
mod frame;
mod index;
mod salvage;
mod scan;
mod scrub;
mod writer;

pub use entry::{BlockRecord, LogEntry};
pub(crate) use extent::LogExtent;
pub(crate) use index::{BlockLocation, LogIndex};
pub(crate) use salvage::{Salvage, parse_restored_name};
pub(crate) use scan::{read_logged_headers, scan_log};
pub(crate) use scrub::{LogCheck, check_sectors, check_spare_sectors};
pub(crate) use writer::{LogWriter, Spare};

use std::time::Duration;

use crate::{directory::Directory, error::Result};

const SEGMENT_PREFIX: &str = "log-";

pub(crate) fn format_segment_name(position: u64) -> String {
    format!("{SEGMENT_PREFIX}{position:016x}")
}

/// Returns the first position of the segment `name`, or `None` for another kind of file.
pub(crate) fn parse_segment_name(name: &str) -> Option<u64> {
    let position = u64::from_str_radix(name.strip_prefix(SEGMENT_PREFIX)?, 16).ok()?;
    (format_segment_name(position) == name && position <= i64::MAX as u64).then_some(position)
}

/// Lists the positions of the segments from `log_start` on.
fn list_segments(directory: &Directory, log_start: u64) -> Result<Vec<u64>> {
    let names = directory.list_files()?;
    let positions = names.iter().filter_map(|name| parse_segment_name(name));
    Ok(positions
        .filter(|&position| position >= log_start)
        .collect())
}

/// Returns the position of the first segment from `log_start` on that was written within
/// `duration`, or `u64::MAX`.
pub(crate) fn find_first_recent_segment(
    directory: &Directory,
    log_start: u64,
    duration: Duration,
) -> Result<u64> {
    if duration.is_zero() {
        return Ok(u64::MAX);
    }
    for segment in list_segments(directory, log_start)? {
        if let Some(file) = directory.find_file(&format_segment_name(segment))?
            && file.get_age()? < duration
        {
            return Ok(segment);
        }
    }
    Ok(u64::MAX)
}

/// Reads the block record at `location`.
pub(crate) fn read_block(directory: &Directory, location: &BlockLocation) -> Result<BlockRecord> {
    let file = directory.open_file(&format_segment_name(location.segment))?;
    let (sectors, skipped_bytes) = frame::find_sectors(location.frame, &location.range);
    let bytes = file.read_range(
        sectors.start - location.segment,
        sectors.end - sectors.start,
    )?;
    let entry = frame::extract_contents(&bytes, sectors.start).and_then(|contents| {
        let bytes = contents.get(skipped_bytes..)?;
        Some(LogEntry::decode(bytes, location.format_version).ok()?.0)
    });
    match entry {
        Some(LogEntry::Block(mut record)) if record.version == location.version => {
            record.builds.extend(&location.added_builds);
            Ok(record)
        }
        _ => Err(file.report_damage(format!(
            "the record of version {} is invalid",
            location.version
        ))),
    }
}
