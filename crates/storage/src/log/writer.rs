//! Appending, rotation and recycling of log segments.

use std::ops::Range;

use super::{
    extent::{ExtentFile, LogExtent},
    format_segment_name,
    frame::{FORMAT_VERSION, FRAME_ALIGNMENT, FRAME_HEADER_BYTES, TAG_PERIOD_BYTES, encode_frame},
    index::IndexEntry,
    link::{LinkWriter, SegmentLink},
};
use crate::{
    LogEntry, Options,
    directory::{Directory, NamedFile},
    disk::SECTOR_BYTES,
    error::Result,
    sealed::append_encoding,
};

/// The position of an unused segment whose file holds only sectors from that position on.
pub(crate) struct Spare(u64);

impl Spare {
    /// Durably cuts the file of the unused segment at `positions` to them and to the size of a
    /// segment. So one large frame does not enlarge it for ever, and no sector of an earlier use
    /// remains until its tag is valid again. Returns `None` if the file is missing.
    pub(crate) fn prepare_file(
        directory: &Directory,
        options: &Options,
        positions: Range<u64>,
    ) -> Result<Option<Self>> {
        let Some(file) = directory.find_file(&format_segment_name(positions.start))? else {
            return Ok(None);
        };
        let segment_bytes = (options.log_segment_bytes).next_multiple_of(FRAME_ALIGNMENT as u64);
        let max_length = segment_bytes.min(positions.end - positions.start);
        if file.get_length()? > max_length {
            file.set_length(max_length)?;
            file.sync_data()?;
        }
        Ok(Some(Self(positions.start)))
    }
}

/// Must be dropped after any error.
pub(crate) struct LogWriter {
    directory: Directory,
    options: Options,
    /// The first position of each retained segment before the current one.
    sealed_segments: Vec<u64>,
    /// Unused segments. Overwriting one is faster than extending a file, because its fsync needs
    /// no file system journal commit. See `journal/log-format.md`.
    spare_segments: Vec<u64>,
    segment: u64,
    file: NamedFile,
    end: u64,
    synced_end: u64,
    /// The current segment's file has been written up to this position.
    written_end: u64,
    /// Length of the current segment's file.
    file_length: u64,
    extent_file: Option<ExtentFile>,
    /// Only a sole replica has links.
    links: Option<LinkWriter>,
}

impl LogWriter {
    /// Creates an empty log in a `directory` without segments.
    pub(crate) fn create(directory: &Directory, options: &Options) -> Result<Self> {
        directory
            .create_file(&format_segment_name(0))?
            .sync_data()?;
        directory.sync_entries()?;
        let extent_file = ExtentFile::create(directory, options, LogExtent::default())?;
        Self::open(directory, options, Vec::new(), 0, 0, extent_file, None)
    }

    /// Continues `segment`, whose file is durable and ends at position `end`.
    pub(super) fn open(
        directory: &Directory,
        options: &Options,
        sealed_segments: Vec<u64>,
        segment: u64,
        end: u64,
        extent_file: Option<ExtentFile>,
        last_block: Option<SegmentLink>,
    ) -> Result<Self> {
        let links = (options.is_sole_replica).then(|| LinkWriter::open(directory, last_block, end));
        Ok(Self {
            directory: directory.clone(),
            options: *options,
            sealed_segments,
            spare_segments: Vec::new(),
            segment,
            file: directory.open_file(&format_segment_name(segment))?,
            end,
            synced_end: end,
            written_end: end,
            file_length: end - segment,
            extent_file,
            links: links.transpose()?,
        })
    }

    pub(crate) fn get_end(&self) -> u64 {
        self.end
    }

    pub(crate) fn get_current_segment(&self) -> u64 {
        self.segment
    }

    /// Writes `entries` as one frame, without syncing it.
    pub(crate) fn write_frame(&mut self, entries: &[LogEntry]) -> Result<Vec<IndexEntry>> {
        if entries.is_empty() {
            return Ok(Vec::new());
        }
        if self.end - self.segment >= self.options.log_segment_bytes.max(1) {
            self.rotate_segment()?;
        }
        let mut contents = vec![0; FRAME_HEADER_BYTES];
        let encode_entry = |entry| {
            let start = contents.len();
            append_encoding(entry, &mut contents);
            IndexEntry::new(
                entry,
                FORMAT_VERSION,
                self.segment,
                self.end,
                start..contents.len(),
            )
        };
        let index_entries: Vec<_> = entries.iter().map(encode_entry).collect();
        let mut frame = encode_frame(&mut contents, self.end, self.synced_end);
        let frame_end = self.end + frame.len() as u64;
        frame.resize(frame.len() + self.count_fill_bytes(frame.len()), 0);
        self.file.write_at(self.end - self.segment, &frame)?;
        self.written_end = self.written_end.max(self.end + frame.len() as u64);
        self.end = frame_end;
        self.update_file_length()?;
        for entry in &index_entries {
            if let (Some(links), IndexEntry::Block(block)) = (&mut self.links, entry) {
                links.record_block(block);
            }
        }
        Ok(index_entries)
    }

    /// Each new length costs a sync of the extent, so a file with one grows in powers of two.
    fn update_file_length(&mut self) -> Result<()> {
        let written_length = self.written_end - self.segment;
        if written_length <= self.file_length {
            return Ok(());
        }
        self.file_length = written_length;
        let length = (written_length.next_power_of_two()).min(self.options.log_segment_bytes);
        if self.extent_file.is_some() && length > written_length {
            self.file.set_length(length)?;
            self.file_length = length;
        }
        Ok(())
    }

    /// Returns the number of zeros to write after the next frame, which has `frame_bytes`.
    fn count_fill_bytes(&self, frame_bytes: usize) -> usize {
        let frame_end = self.end + frame_bytes as u64;
        if frame_end <= self.written_end || frame_bytes > self.options.log_fill_bytes / 8 {
            return 0;
        }
        let free_bytes = (self.options.log_segment_bytes).saturating_sub(frame_end - self.segment);
        let fill_bytes = free_bytes.min(self.options.log_fill_bytes as u64) as usize;
        fill_bytes - fill_bytes % FRAME_ALIGNMENT
    }

    pub(crate) fn sync_frames(&mut self) -> Result<()> {
        if self.synced_end < self.end {
            self.file.sync_data()?;
            self.save_deleted_segment()?;
            self.synced_end = self.end;
            if let Some(extent_file) = &mut self.extent_file {
                extent_file.record_extent(LogExtent {
                    segment: self.segment,
                    file_length: self.file_length,
                    end: self.end,
                })?;
            }
            if let Some(links) = &mut self.links {
                links.record_sync(self.segment, &self.file)?;
            }
        }
        Ok(())
    }

    fn save_deleted_segment(&mut self) -> Result<()> {
        match &mut self.links {
            Some(links) => links.save_deleted_segment(self.segment, &mut self.file),
            None => Ok(()),
        }
    }

    /// Saves a sole replica's current segment if it was deleted, and fails if it was replaced.
    pub(crate) fn check_current_segment(&mut self) -> Result<()> {
        self.save_deleted_segment()?;
        (self.links.as_ref()).map_or(Ok(()), |it| it.check_segment(self.segment, &self.file))
    }

    /// Durably restores the length that the log's extent requires of the current segment's file, if
    /// that was truncated after its last frame. Returns whether it was.
    pub(crate) fn restore_file_length(&mut self) -> Result<bool> {
        let length = self.file.get_length()?;
        let partial_length = length % SECTOR_BYTES as u64;
        let read_partial_sector = || {
            self.file
                .read_range(length - partial_length, partial_length)
        };
        if self.extent_file.is_none()
            || !(self.end - self.segment..self.file_length).contains(&length)
            // Zeros after part of a written sector would give it a wrong checksum.
            || read_partial_sector()?.iter().any(|&byte| byte != 0)
        {
            return Ok(false);
        }
        self.file.set_length(self.file_length)?;
        self.file.sync_data()?;
        Ok(true)
    }

    /// Replaces the file of the log's extent, if it has one.
    pub(crate) fn rewrite_extent(&mut self) -> Result<()> {
        if let Some(extent) = self.extent_file.as_ref().map(ExtentFile::get_extent) {
            self.extent_file = ExtentFile::create(&self.directory, &self.options, extent)?;
        }
        Ok(())
    }

    /// The next segment appears only after this one is durable, so only the last can be torn.
    pub(crate) fn rotate_segment(&mut self) -> Result<()> {
        self.sync_frames()?;
        // Retention by time takes a segment's age from its file.
        self.file.sync_write_time()?;
        let name = format_segment_name(self.end);
        if let Some(spare_name) = self.take_usable_spare()? {
            self.directory.rename_file(&spare_name, &name)?;
            self.file = self.directory.open_file(&name)?;
            self.written_end = self.end + self.file.get_length()?;
        } else {
            self.file = self.directory.create_file(&name)?;
            self.file.allocate_space(self.options.log_segment_bytes)?;
            self.written_end = self.end;
        }
        self.file_length = self.file.get_length()?;
        self.directory.sync_entries()?;
        self.sealed_segments.push(self.segment);
        self.segment = self.end;
        Ok(())
    }

    /// Returns the name of a spare that exists, and whose sectors do not pass as written at the
    /// end of the log.
    fn take_usable_spare(&mut self) -> Result<Option<String>> {
        while let Some(spare) = self.spare_segments.pop() {
            let name = format_segment_name(spare);
            if (self.end - spare).is_multiple_of(TAG_PERIOD_BYTES) {
                self.directory.remove_file(&name)?;
            } else if self.directory.find_file(&name)?.is_some() {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// Returns the first spare from `position` on.
    pub(crate) fn find_spare(&self, position: u64) -> Option<u64> {
        let spares = self.spare_segments.iter().copied();
        spares.filter(|&spare| spare >= position).min()
    }

    /// Forgets the spare at `position`, for the caller to remove. Returns false if it is in use again.
    pub(crate) fn abandon_spare(&mut self, position: u64) -> bool {
        let initial_count = self.spare_segments.len();
        self.spare_segments.retain(|&spare| spare != position);
        self.spare_segments.len() < initial_count
    }

    /// Forgets the segments before `log_start` and all spares, for the caller to remove.
    pub(crate) fn abandon_segments(&mut self, log_start: u64) {
        self.sealed_segments.retain(|&segment| segment >= log_start);
        self.spare_segments.clear();
    }

    /// Forgets the segments before `log_start`, and returns the positions of each.
    pub(crate) fn release_segments(&mut self, log_start: u64) -> Vec<Range<u64>> {
        let segments = &mut self.sealed_segments;
        let released_count = segments.partition_point(|&segment| segment < log_start);
        let ends = segments.iter().skip(1).chain([&self.segment]);
        let ranges = segments.iter().zip(ends).map(|(&start, &end)| start..end);
        let released = ranges.take(released_count).collect();
        segments.drain(..released_count);
        released
    }

    /// Adds `spares`. Returns the names of those that are in excess, for the caller to remove
    /// without blocking appends.
    pub(crate) fn add_spares(&mut self, spares: Vec<Spare>) -> Vec<String> {
        let max_count = spares.len() + 2;
        (self.spare_segments).extend(spares.into_iter().map(|Spare(position)| position));
        let excess = (self.spare_segments).drain(self.spare_segments.len().min(max_count)..);
        excess.map(format_segment_name).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{CommittedHeader, MemoryDisk, log::scan_log, manifest::Manifest};

    const FRAME_BYTES: u64 = FRAME_ALIGNMENT as u64;

    /// Continues the log with a segment of one frame that ends at `end`, and reuses the file of the
    /// segment at `positions` for the segment after it.
    fn reuse_segment(directory: &Directory, positions: Range<u64>, end: u64) -> LogWriter {
        let (options, segment) = (Options::for_tests(), end - FRAME_BYTES);
        (directory.create_file(&format_segment_name(segment))).unwrap();
        let mut writer = LogWriter::open(
            directory,
            &options,
            Vec::new(),
            segment,
            segment,
            None,
            None,
        )
        .unwrap();
        writer.write_frame(&[LogEntry::PromisedEpoch(1)]).unwrap();
        let spare = Spare::prepare_file(directory, &options, positions).unwrap();
        writer.add_spares(Vec::from_iter(spare));
        writer.rotate_segment().unwrap();
        writer
    }

    #[test]
    fn sector_that_was_written_one_tag_period_earlier_is_not_recovered() {
        for is_reused_between in [false, true] {
            let directory = Directory::new(Arc::new(MemoryDisk::new()));
            let mut writer = LogWriter::create(&directory, &Options::for_tests()).unwrap();
            for _ in 0..4 {
                writer.write_frame(&[LogEntry::PromisedEpoch(9)]).unwrap();
            }
            let mut positions = 0..writer.get_end();
            if is_reused_between {
                // This use overwrites only the first frame.
                let mut writer = reuse_segment(&directory, positions, 1 << 30);
                writer.write_frame(&[LogEntry::PromisedEpoch(2)]).unwrap();
                positions = 1 << 30..writer.get_end();
            }
            let mut writer = reuse_segment(&directory, positions, TAG_PERIOD_BYTES);
            writer.write_frame(&[LogEntry::PromisedEpoch(3)]).unwrap();

            let manifest = Manifest {
                log_start: TAG_PERIOD_BYTES,
                ..Manifest::default()
            };
            let header = CommittedHeader {
                header: kiroa_types::Header::from_genesis_root(kiroa_types::Hash::ZERO),
                subtree_root: kiroa_types::SubtreeRoot::Empty,
            };
            let (index, _) = scan_log(&directory, &manifest, header).unwrap();
            assert_eq!((index.promised_epoch, index.end), (3, writer.get_end()));
        }
    }
}
