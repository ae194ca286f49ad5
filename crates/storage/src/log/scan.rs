//! Reading the log after a restart, and telling a torn tail from damage.

use kiroa_types::StateVersion;
use rayon::prelude::*;

use super::{
    BlockLocation, LogEntry, LogIndex, LogWriter, Salvage,
    extent::{ExtentFile, LogExtent},
    format_segment_name,
    frame::{
        FRAME_ALIGNMENT, FRAME_HEADER_BYTES, FrameHeader, Sector, classify_sector, extract_contents,
    },
    index::IndexEntry,
    list_segments, parse_segment_name,
};
use crate::{
    CommittedHeader, Options, directory::Directory, disk::SECTOR_BYTES, error::Result,
    manifest::Manifest,
};

/// Bound on the segments that are in memory at once.
const PARALLEL_SEGMENT_COUNT: u64 = 8;

/// The end of a scanned log, which is not yet known to be durable.
pub(crate) struct LogTail {
    sealed_segments: Vec<u64>,
    segment: u64,
    synced_end: u64,
    end: u64,
}

/// The complete frames at the start of one segment.
struct ScannedSegment {
    entries: Vec<IndexEntry>,
    /// The `synced_end` of the last frame.
    synced_end: u64,
    end: u64,
}

/// Reads and checks the whole retained log, without changing it.
pub(crate) fn scan_log(
    directory: &Directory,
    options: &Options,
    manifest: &Manifest,
    last_filed_header: CommittedHeader,
) -> Result<(LogIndex, LogTail)> {
    let mut segments = list_segments(directory, manifest.log_start)?;
    let report_gap = |position| {
        directory.report_damage(format!("synced log data at position {position} is missing"))
    };

    let mut index = LogIndex::new(last_filed_header);
    // The log may repeat entries that the manifest includes. The last one of each kind still wins.
    index.promised_epoch = manifest.promised_epoch;
    index.record = manifest.record.clone();
    index.history_id = manifest.history_id;
    index.end = manifest.log_start;
    let (mut synced_end, (checkpoint_height, _)) = (0, manifest.checkpoint.get_height_bounds());
    let max_count = options.memory_bytes / 2 / options.log_segment_bytes.max(1);
    for chunk in segments.chunks(max_count.clamp(1, PARALLEL_SEGMENT_COUNT) as usize) {
        let scan = |&segment: &u64| scan_segment(directory, segment);
        let results: Vec<_> = chunk.par_iter().map(scan).collect();
        for (&segment, result) in chunk.iter().zip(results) {
            if segment != index.end {
                return Err(report_gap(index.end));
            }
            let scanned = result?;
            for entry in scanned.entries {
                let result = index.apply_entry(entry);
                result.map_err(|reason| directory.report_damage(reason))?;
            }
            (index.end, synced_end) = (scanned.end, scanned.synced_end);
            index.create_gaps(checkpoint_height);
        }
    }
    let segment = segments
        .pop()
        .filter(|_| index.end >= manifest.log_synced_end)
        .ok_or_else(|| report_gap(index.end))?;
    let tail = LogTail {
        sealed_segments: segments,
        segment,
        synced_end: synced_end.clamp(segment, index.end),
        end: index.end,
    };
    Ok((index, tail))
}

/// Reads the header of the committed `block`, and the consecutive ones below `end_height` that
/// the same segment holds.
pub(crate) fn read_logged_headers(
    directory: &Directory,
    block: &BlockLocation,
    end_height: u64,
) -> Result<Vec<CommittedHeader>> {
    for segment in list_segments(directory, block.segment)? {
        let entries = scan_segment(directory, segment)?.entries.into_iter();
        let mut headers: Vec<_> = entries
            .filter_map(|entry| match entry {
                IndexEntry::Other(LogEntry::Commit(header)) => Some(header),
                _ => None,
            })
            .skip_while(|header| header.get_height() < block.version.height)
            .collect();
        if let Some(first) = headers.first() {
            let is_found = block.matches_version(first.header.version);
            headers.retain(|header| is_found && header.get_height() < end_height);
            return Ok(headers);
        }
    }
    Ok(Vec::new())
}

/// Returns the highest version whose commit is in an intact frame, whatever damage the log has.
pub(crate) fn find_last_commit(directory: &Directory) -> Option<StateVersion> {
    let find_in_segment = |segment| {
        let file = directory.open_file(&format_segment_name(segment)).ok()?;
        let bytes = file.read_all().ok()?;
        let mut offsets = (0..bytes.len()).step_by(FRAME_ALIGNMENT).rev();
        offsets.find_map(|offset| {
            let (rest, position) = (&bytes[offset..], segment + offset as u64);
            // Any other sector could begin with bytes of a block that look like a frame's header.
            let sector = classify_sector(rest.get(..SECTOR_BYTES)?, position);
            let is_first = matches!(sector, Sector::Written { is_first: true, .. });
            let (header, contents) = is_first.then(|| read_frame(rest, position))??;
            let (mut rest, mut version) = (contents.get(FRAME_HEADER_BYTES..)?, None);
            while let Ok((entry, remainder)) = LogEntry::decode(rest, header.format_version) {
                if let LogEntry::Commit(committed) = entry {
                    version = Some(committed.header.version);
                }
                rest = remainder;
            }
            version
        })
    };
    let segments = list_segments(directory, 0).ok()?;
    segments.into_iter().rev().find_map(find_in_segment)
}

fn scan_segment(directory: &Directory, segment: u64) -> Result<ScannedSegment> {
    let file = directory.open_file(&format_segment_name(segment))?;
    let bytes = file.read_all()?;
    let mut scanned = ScannedSegment {
        entries: Vec::new(),
        synced_end: segment,
        end: segment,
    };
    let mut rest = &bytes[..];
    while let Some((header, contents)) = read_frame(rest, scanned.end) {
        let mut offset = FRAME_HEADER_BYTES;
        while offset < contents.len() {
            let (entry, remainder) = LogEntry::decode(&contents[offset..], header.format_version)
                .map_err(|error| format!("invalid entry at position {}: {error}", scanned.end))
                .map_err(|reason| file.report_damage(reason))?;
            let range = offset..contents.len() - remainder.len();
            offset = range.end;
            let entry = IndexEntry::new(&entry, header.format_version, segment, scanned.end, range);
            scanned.entries.push(entry);
        }
        rest = &rest[header.compute_frame_bytes()..];
        scanned.end += header.compute_frame_bytes() as u64;
        scanned.synced_end = header.synced_end;
    }
    check_torn_tail(rest, scanned.end).map_err(|reason| file.report_damage(reason))?;
    Ok(scanned)
}

/// Returns the frame at the start of `bytes`, which were read at `position`, if it is complete.
fn read_frame(bytes: &[u8], position: u64) -> Option<(FrameHeader, Vec<u8>)> {
    let header = FrameHeader::decode(&extract_contents(bytes.get(..SECTOR_BYTES)?, position)?)?;
    let mut contents = extract_contents(bytes.get(..header.compute_frame_bytes())?, position)?;
    contents.truncate(header.content_length);
    Some((header, contents))
}

/// Checks that a crash explains the `bytes` after the last complete frame, which ends at `end`.
fn check_torn_tail(bytes: &[u8], end: u64) -> Result<(), String> {
    let positions = (end..).step_by(SECTOR_BYTES);
    for (sector, position) in bytes.chunks_exact(SECTOR_BYTES).zip(positions) {
        match classify_sector(sector, position) {
            Sector::Corrupt => {
                return Err(format!(
                    "the sector at position {position} has a wrong checksum"
                ));
            }
            Sector::Written { contents, is_first } if is_first => {
                let header = FrameHeader::decode(contents);
                if header.is_none_or(|header| header.synced_end > end) {
                    return Err(format!(
                        "the frame at position {end} is incomplete, but was synced before the \
                         frame at position {position} was written"
                    ));
                }
            }
            Sector::Written { .. } | Sector::Unwritten => {}
        }
    }
    Ok(())
}

impl LogTail {
    fn compute_extent(&self, file_length: u64) -> LogExtent {
        LogExtent {
            segment: self.segment,
            file_length,
            end: self.end,
        }
    }

    /// Reports damage if the log is shorter than `min_extent`.
    pub(crate) fn check_extent(&self, directory: &Directory, min_extent: LogExtent) -> Result<()> {
        let file = directory.open_file(&format_segment_name(self.segment))?;
        min_extent.check_log(directory, &self.compute_extent(file.get_length()?))
    }

    /// Removes torn frames and unused segments, makes the rest durable and returns its writer.
    /// With `has_extent`, the writer maintains a [`LogExtent`].
    pub(crate) fn repair(
        self,
        directory: &Directory,
        options: &Options,
        salvage: &Salvage,
        has_extent: bool,
    ) -> Result<LogWriter> {
        let file = directory.open_file(&format_segment_name(self.segment))?;
        // After a failed fsync the page cache holds data that no later fsync writes, so frames
        // that are not known to be synced are written again.
        let offset = self.synced_end - self.segment;
        file.write_at(
            offset,
            &file.read_range(offset, self.end - self.synced_end)?,
        )?;
        // The extent must hold before it is stored, and must be lowered before the file is cut.
        if has_extent {
            file.sync_data()?;
        }
        let extent = self.compute_extent(self.end - self.segment);
        let extent_file = has_extent
            .then(|| ExtentFile::create(directory, extent))
            .transpose()?;
        file.set_length(extent.file_length)?;
        file.sync_data()?;
        let log_start = *self.sealed_segments.first().unwrap_or(&self.segment);
        directory.remove_files(|name| {
            parse_segment_name(name)
                .is_some_and(|position| position < log_start && !salvage.contains_segment(position))
                || salvage.is_expired_file(name)
        })?;
        LogWriter::open(
            directory,
            options,
            self.sealed_segments,
            self.segment,
            self.end,
            extent_file,
        )
    }
}
