//! Appending to the log.

use kiroa_types::{HistoryId, MembershipRecord};

use super::{DamageSite, Storage};
use crate::{BlockRecord, LogEntry, StorageError, UncommittedBlock, error::Result, log::LogWriter};

/// The end of the log.
pub(crate) struct Appender {
    pub(super) writer: LogWriter,
    /// The blocks above the watermark, which a repair logs again without reading a file.
    pub(super) uncommitted: Vec<BlockRecord>,
}

impl Appender {
    pub(crate) fn new(writer: LogWriter, uncommitted: &[UncommittedBlock]) -> Self {
        let uncommitted = uncommitted
            .iter()
            .map(|block| block.record.clone())
            .collect();
        Self {
            writer,
            uncommitted,
        }
    }

    fn track_entry(&mut self, entry: &LogEntry) {
        let blocks = &mut self.uncommitted;
        match entry {
            LogEntry::Block(record) => blocks.push(record.clone()),
            LogEntry::Commit(header) => {
                blocks.retain(|block| block.version.height > header.get_height());
            }
            LogEntry::TruncateAbove(height) => {
                blocks.retain(|block| block.version.height <= *height)
            }
            LogEntry::Build(version, build) => {
                if let Some(block) = blocks.iter_mut().find(|block| block.version == *version) {
                    block.builds.push(*build);
                }
            }
            LogEntry::PromisedEpoch(_)
            | LogEntry::Record(_)
            | LogEntry::History(_)
            | LogEntry::BucketHashes(..) => {}
        }
    }
}

impl Storage {
    /// Appends `entries` with one write. A crash keeps all or none of them, and keeps them only
    /// with all earlier ones. With `should_sync`, they and all earlier ones are durable on return.
    pub fn append(&self, entries: &[LogEntry], should_sync: bool) -> Result<()> {
        let appender = &mut *self.appender.lock();
        self.guard_write(|| self.write_entries(appender, entries, should_sync))
    }

    /// Durably appends `entries`, and moves the directory to the history `history_id` with `record`.
    /// A crash keeps all of that or none. The promised epoch stays.
    pub fn install_history(
        &self,
        history_id: HistoryId,
        entries: &[LogEntry],
        record: Option<MembershipRecord>,
    ) -> Result<()> {
        self.context.check_history(history_id)?;
        let mut entries = entries.to_vec();
        entries.push(LogEntry::History(history_id));
        entries.extend(record.map(LogEntry::Record));
        self.append(&entries, true)
    }

    /// Writes the current segment again if its file was deleted or replaced, and requests a repair
    /// of the other files. The log continues in a new segment, so that an older copy of the restored
    /// one causes a gap and not a shorter log.
    pub(super) fn restore_current_segment(&self, writer: &mut LogWriter) -> Result<()> {
        if let Err(error) = writer.check_current_segment() {
            writer.rotate_to_new_file()?;
            self.report_damage(DamageSite::Directory, error);
        }
        Ok(())
    }

    pub(super) fn write_entries(
        &self,
        appender: &mut Appender,
        entries: &[LogEntry],
        should_sync: bool,
    ) -> Result<()> {
        let result = self.index.read().check_entries(entries);
        result.map_err(StorageError::InvalidEntry)?;
        let writer = &mut appender.writer;
        let is_sole_voter = |entry: &LogEntry| match entry {
            LogEntry::Record(record) => self.context.is_sole_voter(record),
            _ => false,
        };
        // A start that finds such a record requires the extent.
        if !writer.has_extent() && entries.iter().any(is_sole_voter) {
            writer.write_extent()?;
        }
        let index_entries = writer.write_frame(entries)?;
        if should_sync {
            writer.sync_frames()?;
            self.restore_current_segment(writer)?;
        }
        entries.iter().for_each(|entry| appender.track_entry(entry));
        let mut index = self.index.write();
        index.end = appender.writer.get_end();
        let mut index_entries = index_entries.into_iter();
        let result = index_entries.try_for_each(|entry| index.apply_entry(entry));
        result.map_err(StorageError::InvalidEntry)
    }
}
