//! Second names for a sole replica's log segments, which an older copy of its directory lacks.
//!
//! Such a copy can replace every other file, and would then open without the later blocks. The
//! name of a link shows that they existed, and its content has them unless the copy wrote in place.
//! See `journal/repeated-copy-over-a-started-replica.md`.

use super::{BlockLocation, format_segment_name, parse_segment_name, scan::read_frame};
use crate::{
    StorageError,
    directory::{Directory, NamedFile},
    error::Result,
};

const LINK_PREFIX: &str = "link-";

/// A hard link to the segment at position `segment`, which has a synced block at position `frame`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SegmentLink {
    frame: u64,
    /// [`LinkWriter::initial_end`] of its creator. A file that a copy delivers late must have
    /// another name, because it would overwrite the segment.
    initial_end: u64,
    segment: u64,
}

impl SegmentLink {
    pub(super) fn new(block: &BlockLocation, initial_end: u64) -> Self {
        Self {
            frame: block.frame,
            initial_end,
            segment: block.segment,
        }
    }

    fn format_name(self) -> String {
        let segment_name = format_segment_name(self.segment);
        let (frame, initial_end) = (self.frame, self.initial_end);
        format!("{LINK_PREFIX}{frame:016x}-{initial_end:016x}-{segment_name}")
    }

    /// Returns the link that has the file name `name`, or `None` for another kind of file.
    pub(crate) fn parse_name(name: &str) -> Option<Self> {
        let (frame, rest) = name.strip_prefix(LINK_PREFIX)?.split_once('-')?;
        let (initial_end, segment_name) = rest.split_once('-')?;
        let link = Self {
            frame: u64::from_str_radix(frame, 16).ok()?,
            initial_end: u64::from_str_radix(initial_end, 16).ok()?,
            segment: parse_segment_name(segment_name)?,
        };
        (link.segment <= link.frame && link.format_name() == name).then_some(link)
    }

    /// Returns whether this link has every frame of its segment, and its own frame after them.
    fn is_longer_than_segment(self, directory: &Directory) -> bool {
        let [link_bytes, segment_bytes] = [self.format_name(), format_segment_name(self.segment)]
            .map(|name| (directory.open_read_only(&name)).and_then(|file| file.read_all()))
            .map(Result::unwrap_or_default);
        let find_frame = |bytes: &[u8], offset: usize| {
            Some(read_frame(bytes.get(offset..)?, self.segment + offset as u64)?.0)
        };
        let mut used_length = 0;
        while let Some(header) = find_frame(&segment_bytes, used_length) {
            used_length += header.compute_frame_bytes();
        }
        let offset = (self.frame - self.segment) as usize;
        link_bytes.starts_with(&segment_bytes[..used_length])
            && find_frame(&segment_bytes, offset).is_none()
            && find_frame(&link_bytes, offset).is_some()
    }
}

/// Lists the links of `directory` in ascending order.
fn list_links(directory: &Directory) -> Result<Vec<SegmentLink>> {
    let names = directory.list_files()?;
    let links = (names.iter()).filter_map(|name| SegmentLink::parse_name(name));
    Ok(links.collect())
}

fn remove_links(directory: &Directory, is_selected: impl Fn(&SegmentLink) -> bool) -> Result<()> {
    (list_links(directory)?.into_iter().filter(is_selected))
        .try_for_each(|link| directory.remove_file(&link.format_name()))
}

/// Removes the links to the segments before `log_start`. An older copy of those leaves a gap in
/// the log, which is damage.
pub(crate) fn remove_expired_links(directory: &Directory, log_start: u64) -> Result<()> {
    remove_links(directory, |link| link.segment < log_start)
}

/// Removes the links that [`check_links`] has ignored for a log that ends at position `end`.
pub(crate) fn remove_ignored_links(directory: &Directory, end: u64) -> Result<()> {
    remove_links(directory, |link| link.frame >= end)
}

/// Reports damage if a link names a block that the log, which ends at position `end`, lacks.
/// Without `has_extent`, an earlier release may have written the log since, so only a link that
/// continues its segment counts.
pub(crate) fn check_links(directory: &Directory, end: u64, has_extent: bool) -> Result<()> {
    let mut links = (list_links(directory)?.into_iter()).filter(|link| link.frame >= end);
    match links.rfind(|link| has_extent || link.is_longer_than_segment(directory)) {
        Some(link) => Err(directory.report_damage(format!(
            "the log ends at position {end}, but {} records a later block, so the log is an older \
             or incomplete copy; to give up the later blocks, move every `{LINK_PREFIX}*` away",
            link.format_name()
        ))),
        None => Ok(()),
    }
}

/// Adds the repair to the damage in `error`, if a link has a block that its segment lacks.
pub(crate) fn append_repair_advice(directory: &Directory, mut error: StorageError) -> StorageError {
    if let StorageError::Damaged { reason, .. } = &mut error {
        for link in list_links(directory).unwrap_or_default().into_iter().rev() {
            let (name, segment_name) = (link.format_name(), format_segment_name(link.segment));
            if link.is_longer_than_segment(directory) {
                *reason += &format!(
                    "; a link has the missing blocks, so first let the copy finish, move \
                     {segment_name} away, rename {name} to {segment_name}, and delete `inventory`"
                );
                break;
            }
        }
    }
    error
}

/// Maintains the links of a log that is being written.
pub(super) struct LinkWriter {
    directory: Directory,
    /// The end of the log when it was opened. No copy from before then has a frame at or after it.
    initial_end: u64,
    last_link: Option<SegmentLink>,
    last_written_block: Option<SegmentLink>,
    /// The last block that may have been acknowledged.
    last_synced_block: Option<SegmentLink>,
    /// The link in which a deleted segment continues.
    saved_link: Option<SegmentLink>,
}

impl LinkWriter {
    /// Continues a durable log that has `last_block` and ends at position `end`.
    pub(super) fn open(
        directory: &Directory,
        last_block: Option<SegmentLink>,
        end: u64,
    ) -> Result<Self> {
        Ok(Self {
            directory: directory.clone(),
            initial_end: end,
            last_link: list_links(directory)?.pop(),
            last_written_block: last_block,
            last_synced_block: last_block,
            saved_link: None,
        })
    }

    pub(super) fn record_block(&mut self, block: &BlockLocation) {
        self.last_written_block = Some(SegmentLink::new(block, self.initial_end));
    }

    /// Records a sync of `file`, the segment at position `segment`. It durably links the segment of
    /// the last block, unless this writer has linked that block or one from `initial_end` on.
    pub(super) fn record_sync(&mut self, segment: u64, file: &NamedFile) -> Result<()> {
        self.check_segment(segment, file)?;
        if let Some(link) = self.last_written_block
            && (self.last_link).is_none_or(|last| last < link && last.frame < self.initial_end)
        {
            let directory = &self.directory;
            let (name, segment_name) = (link.format_name(), format_segment_name(link.segment));
            if directory.link_file(&segment_name, &name).is_err() {
                // On a file system without hard links, the name still shows the loss.
                directory.create_file(&name)?;
            }
            directory.sync_entries()?;
            // The segment may have been replaced just before it was linked.
            self.check_segment(segment, file)?;
            remove_links(directory, |old| old.segment == link.segment && *old < link)?;
            self.last_link = Some(link);
        }
        self.last_synced_block = self.last_written_block;
        Ok(())
    }

    /// Durably copies `file` to `link`, and returns the copy, unless that link already has content.
    fn copy_segment(&self, file: &NamedFile, link: SegmentLink) -> Result<Option<NamedFile>> {
        let copy = self.directory.create_file(&link.format_name())?;
        if copy.get_length()? > 0 {
            return Ok(None);
        }
        copy.write_at(0, &file.read_all()?)?;
        copy.sync_data()?;
        self.directory.sync_entries()?;
        Ok(Some(copy))
    }

    /// Continues `file`, the segment at position `segment`, as a link if it was deleted. Under the
    /// segment's own name, a copy that follows the deletion would overwrite it.
    pub(super) fn save_deleted_segment(
        &mut self,
        segment: u64,
        file: &mut NamedFile,
    ) -> Result<()> {
        let Some(link) = (self.last_written_block).filter(|link| link.segment == segment) else {
            return Ok(());
        };
        if !(self.directory).is_file_deleted(&format_segment_name(segment), file)? {
            return Ok(());
        }
        // `record_sync` would replace a link to an earlier block from before `initial_end`.
        if let Some(saved) = self.saved_link
            && (saved == link || (saved.segment == segment && saved.frame >= self.initial_end))
            && self.directory.contains_file(&saved.format_name())?
        {
            return Ok(());
        }
        if let Some(copy) = self.copy_segment(file, link)? {
            *file = copy;
        }
        (self.saved_link, self.last_link) = (Some(link), Some(link));
        Ok(())
    }

    /// Fails if another file has replaced `file`, the segment at position `segment`. It first saves
    /// `file` as a link, because the copy may have deleted the links too.
    pub(super) fn check_segment(&self, segment: u64, file: &NamedFile) -> Result<()> {
        let directory = &self.directory;
        if !directory.is_file_replaced(&format_segment_name(segment), file) {
            return Ok(());
        }
        if let Some(link) = (self.last_synced_block).filter(|link| link.segment == segment) {
            self.copy_segment(file, link)?;
        }
        Err(StorageError::Io {
            operation: "continue",
            path: file.get_path(),
            cause: std::io::Error::other("the file was replaced while the node was running"),
        })
    }
}
