//! Appending, rotation and recycling of log segments.

use std::ops::Range;

use super::{
    extent::{ExtentFile, LogExtent},
    format_segment_name,
    frame::{FORMAT_VERSION, FRAME_ALIGNMENT, FRAME_HEADER_BYTES, TAG_PERIOD_BYTES, encode_frame},
    index::IndexEntry,
    list_segments,
};
use crate::{
    LogEntry, Options, StorageError,
    directory::{Directory, NamedFile},
    error::Result,
    sealed::append_encoding,
};

/// The zeros that are written for one large frame are at most this many times `log_fill_bytes`.
const MAX_FILL_FACTOR: usize = 16;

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
    /// The size of the last frame that had a block.
    block_frame_bytes: usize,
    /// Length of the current segment's file.
    file_length: u64,
    /// Whether the current segment existed when the log was opened.
    is_segment_inherited: bool,
    extent_file: Option<ExtentFile>,
}

impl LogWriter {
    /// Creates an empty log in a `directory` without segments.
    pub(crate) fn create(directory: &Directory, options: &Options) -> Result<Self> {
        directory
            .create_file(&format_segment_name(0))?
            .sync_data()?;
        directory.sync_entries()?;
        Ok(Self {
            is_segment_inherited: false,
            ..Self::open(directory, options, Vec::new(), 0, 0, None)?
        })
    }

    /// Continues `segment`, whose file is durable and ends at position `end`.
    pub(super) fn open(
        directory: &Directory,
        options: &Options,
        sealed_segments: Vec<u64>,
        segment: u64,
        end: u64,
        extent_file: Option<ExtentFile>,
    ) -> Result<Self> {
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
            block_frame_bytes: 0,
            file_length: end - segment,
            extent_file,
            is_segment_inherited: true,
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
        // Entries go to a file name that no copy from before this start has. If such a copy is
        // written over the directory, the log then continues or has a gap, but does not end early.
        if self.is_segment_inherited {
            self.rotate_to_new_file()?;
        } else if self.is_segment_full() {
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
        if entries.iter().any(|it| matches!(it, LogEntry::Block(_))) {
            self.block_frame_bytes = frame.len();
        }
        frame.resize(frame.len() + self.count_fill_bytes(entries, frame.len()), 0);
        self.file.write_at(self.end - self.segment, &frame)?;
        self.written_end = self.written_end.max(self.end + frame.len() as u64);
        self.end = frame_end;
        self.update_file_length()?;
        Ok(index_entries)
    }

    fn is_segment_full(&self) -> bool {
        self.end - self.segment >= self.options.log_segment_bytes.max(1)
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

    /// Returns the number of zeros to write after the next frame, which has `entries` in `frame_bytes`.
    fn count_fill_bytes(&self, entries: &[LogEntry], frame_bytes: usize) -> usize {
        let (frame_end, min_bytes) = (self.end + frame_bytes as u64, self.options.log_fill_bytes);
        // Commits have a frame of their own only between blocks, so that one delays no block.
        let next_bytes = match entries.iter().all(|it| matches!(it, LogEntry::Commit(_))) {
            true => (self.block_frame_bytes / 4 * 5).min(MAX_FILL_FACTOR * min_bytes),
            false => 0,
        };
        let free_bytes = (self.options.log_segment_bytes).saturating_sub(frame_end - self.segment);
        let required_end = frame_end + free_bytes.min(next_bytes as u64);
        if required_end <= self.written_end || frame_bytes > min_bytes / 8 {
            return 0;
        }
        let fill_bytes = free_bytes.min(min_bytes.max(next_bytes) as u64) as usize;
        fill_bytes - fill_bytes % FRAME_ALIGNMENT
    }

    pub(crate) fn sync_frames(&mut self) -> Result<()> {
        if self.synced_end < self.end {
            self.file.sync_data()?;
            self.synced_end = self.end;
            if let Some(extent_file) = &mut self.extent_file {
                extent_file.record_extent(LogExtent {
                    segment: self.segment,
                    file_length: self.file_length,
                    end: self.end,
                })?;
            }
        }
        Ok(())
    }

    pub(crate) fn has_extent(&self) -> bool {
        self.extent_file.is_some()
    }

    /// Returns false if the log has an extent, and its file has another value.
    pub(crate) fn is_extent_intact(&self) -> Result<bool> {
        match &self.extent_file {
            Some(file) => Ok(LogExtent::read_if_valid(&self.directory)? == Some(file.get_extent())),
            None => Ok(true),
        }
    }

    /// Durably creates or replaces the file of the log's extent, and maintains it from now on.
    pub(crate) fn write_extent(&mut self) -> Result<()> {
        let extent = LogExtent {
            segment: self.segment,
            file_length: self.synced_end - self.segment,
            end: self.synced_end,
        };
        self.extent_file = Some(ExtentFile::create(&self.directory, extent)?);
        Ok(())
    }

    /// Reports damage if a start would not find the file to which the frames are written.
    pub(crate) fn check_current_segment(&self) -> Result<()> {
        let name = format_segment_name(self.segment);
        match self.directory.is_unlinked(&name, &self.file) {
            true => Err(self.file.report_damage("the file was deleted or replaced")),
            false => Ok(()),
        }
    }

    /// Reports damage if the directory has a segment from `log_start` on that is not of this log.
    /// Returns the positions that the file of each segment must cover.
    pub(crate) fn list_required_ranges(&self, log_start: u64) -> Result<Vec<Range<u64>>> {
        self.check_current_segment()?;
        let segments = [&self.sealed_segments[..], &[self.segment]].concat();
        let mut stored = list_segments(&self.directory, log_start)?.into_iter();
        if let Some(position) = stored.find(|position| segments.binary_search(position).is_err()) {
            let reason = format!("{} is not part of the log", format_segment_name(position));
            return Err(self.directory.report_damage(reason));
        }
        let mut ranges = Vec::from_iter(segments.windows(2).map(|pair| pair[0]..pair[1]));
        ranges.push(self.segment..self.segment + self.file_length);
        Ok(ranges)
    }

    /// Fails if another process has copied in files of a longer log, which a repair would destroy.
    pub(crate) fn reject_longer_log(&self) -> Result<()> {
        let extent = LogExtent::read_if_valid(&self.directory)?;
        if extent.is_none_or(|extent| !self.has_extent() || extent.end <= self.end)
            && list_segments(&self.directory, self.segment + 1)?.is_empty()
        {
            return Ok(());
        }
        Err(StorageError::Io {
            operation: "continue",
            path: self.directory.get_path(),
            cause: std::io::Error::other("a longer log was copied in while the node was running"),
        })
    }

    /// Continues the log in a newly created file, and reuses none of the present spares.
    pub(crate) fn rotate_to_new_file(&mut self) -> Result<()> {
        self.reject_longer_log()?;
        self.is_segment_inherited = false;
        if self.end == self.segment {
            // The entry has no effect, but gives the next segment another name than this one.
            self.write_frame(&[LogEntry::PromisedEpoch(0)])?;
        }
        for spare in std::mem::take(&mut self.spare_segments) {
            self.directory.remove_file(&format_segment_name(spare))?;
        }
        self.rotate_segment()
    }

    /// The next segment appears only after this one is durable, so only the last can be torn.
    pub(crate) fn rotate_segment(&mut self) -> Result<()> {
        self.sync_frames()?;
        // Synced frames must be in the directory (P3), and the open file still has them.
        if self.check_current_segment().is_err() {
            self.reject_longer_log()?;
            let name = format_segment_name(self.segment);
            self.directory.replace_file(&name, &self.file.read_all()?)?;
        }
        // Retention by time takes a segment's age from its file.
        self.file.sync_write_time()?;
        let name = format_segment_name(self.end);
        if let Some(spare_name) = self.take_usable_spare()? {
            self.directory.rename_file(&spare_name, &name)?;
            self.file = self.directory.open_file(&name)?;
            self.written_end = self.end + self.file.get_length()?;
        } else {
            self.file = self.directory.create_file(&name)?;
            if self.is_segment_full() {
                self.file.allocate_space(self.options.log_segment_bytes)?;
            }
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

    fn create_genesis_header() -> CommittedHeader {
        CommittedHeader {
            header: kiroa_types::Header::from_genesis_root(kiroa_types::Hash::ZERO),
            subtree_root: kiroa_types::SubtreeRoot::Empty,
        }
    }

    /// Continues the log with a segment of one frame that ends at `end`, and reuses the file of the
    /// segment at `positions` for the segment after it.
    fn reuse_segment(directory: &Directory, positions: Range<u64>, end: u64) -> LogWriter {
        let (options, segment) = (Options::for_tests(), end - FRAME_BYTES);
        (directory.create_file(&format_segment_name(segment))).unwrap();
        let mut writer =
            LogWriter::open(directory, &options, Vec::new(), segment, segment, None).unwrap();
        writer.is_segment_inherited = false;
        writer.write_frame(&[LogEntry::PromisedEpoch(1)]).unwrap();
        let spare = Spare::prepare_file(directory, &options, positions).unwrap();
        writer.add_spares(Vec::from_iter(spare));
        writer.rotate_segment().unwrap();
        writer
    }

    #[test]
    fn commit_between_large_blocks_writes_the_space_of_the_next_and_no_other_entry_does() {
        let options = Options::default();
        let directory = Directory::new(Arc::new(MemoryDisk::new()));
        let mut writer = LogWriter::create(&directory, &options).unwrap();
        let block = LogEntry::Block(crate::BlockRecord {
            version: Default::default(),
            base_version: Default::default(),
            block_hash: kiroa_types::Hash::ZERO,
            epoch: 1,
            write_set: vec![1; 3 * options.log_fill_bytes].into(),
            write_set_digest: kiroa_types::Hash::ZERO,
            receipts: Default::default(),
            builds: Vec::new(),
        });
        let commit = LogEntry::Commit(create_genesis_header());
        for (entry, is_overwritten) in [(LogEntry::PromisedEpoch(2), false), (commit, true)] {
            writer.write_frame(std::slice::from_ref(&block)).unwrap();
            writer.write_frame(&[entry]).unwrap();
            let file_length = writer.file.get_length().unwrap();
            writer.write_frame(std::slice::from_ref(&block)).unwrap();
            assert_eq!(writer.get_end() <= file_length, is_overwritten);
        }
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
            let header = create_genesis_header();
            let (index, _) =
                scan_log(&directory, &Options::for_tests(), &manifest, header).unwrap();
            assert_eq!((index.promised_epoch, index.end), (3, writer.get_end()));
        }
    }
}
