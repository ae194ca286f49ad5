//! The write-ahead log: one stream of frames, cut into segment files.
//!
//! A *position* is a byte offset in the stream. A segment is named after its first position.

mod entry;
mod extent;
mod frame;
mod gap;
mod index;
mod salvage;
mod scan;
mod scrub;
mod writer;

pub use entry::{BlockRecord, LogEntry};
pub(crate) use extent::LogExtent;
pub(crate) use index::{BlockLocation, LogIndex};
pub(crate) use salvage::{Salvage, is_block_file};
pub(crate) use scan::{find_last_commit, read_logged_headers, scan_log};
pub(crate) use scrub::{LogCheck, check_sectors, check_spare_sectors};
pub(crate) use writer::{LogWriter, Spare};

use std::time::Duration;

use bytes::Bytes;
use index::EntryLocation;

use crate::{
    directory::{Directory, report_damage},
    error::Result,
};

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

/// Reads the entry at `location`; `None` if it is damaged.
fn read_entry(directory: &Directory, location: &EntryLocation) -> Result<Option<LogEntry>> {
    let file = directory.open_file(&format_segment_name(location.segment))?;
    let (sectors, skipped_bytes) = frame::find_sectors(location.frame, &location.range);
    let bytes = file.read_range(
        sectors.start - location.segment,
        sectors.end - sectors.start,
    )?;
    Ok(
        frame::extract_contents(&bytes, sectors.start).and_then(|contents| {
            let bytes = contents.get(skipped_bytes..)?;
            Some(LogEntry::decode(bytes, location.format_version).ok()?.0)
        }),
    )
}

/// Reads the block record at `location`.
pub(crate) fn read_block(directory: &Directory, location: &BlockLocation) -> Result<BlockRecord> {
    let entry_location = EntryLocation {
        format_version: location.format_version,
        segment: location.segment,
        frame: location.frame,
        range: location.range.clone(),
    };
    match read_entry(directory, &entry_location)? {
        Some(LogEntry::Block(mut record)) if location.matches_version(record.version) => {
            record.builds.extend(&location.added_builds);
            Ok(record)
        }
        _ => Err(report_damage(
            directory.format_path(&format_segment_name(location.segment)),
            format!(
                "the record of height {} is invalid",
                location.version.height
            ),
        )),
    }
}

/// Reads the bucket hashes of the block at `location`; empty if the log has none.
pub(crate) fn read_bucket_hashes(directory: &Directory, location: &BlockLocation) -> Result<Bytes> {
    let entry = (location.bucket_hashes.as_ref()).map(|location| read_entry(directory, location));
    Ok(match entry.transpose()?.flatten() {
        Some(LogEntry::BucketHashes(version, hashes)) if version == location.version => hashes,
        _ => Bytes::new(),
    })
}
