//! The handle of a replica that has state.

mod append;
mod damage;
mod export;
mod hold;
mod merge;
mod repair;
mod salvage;
mod scrub;

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{Arc, OnceLock, atomic::AtomicU64},
};

use bytes::Bytes;
use kiroa_trie::SegmentRange;
use kiroa_types::{HistoryId, MembershipRecord, Rules};
use parking_lot::{Mutex, RwLock};

pub(crate) use append::Appender;
use damage::{DamageSite, KnownDamage};
use hold::LogHolds;
pub use scrub::ScrubCursor;

use crate::{
    BlockRecord, CommittedHeader, Disk, Identity, MAX_HEADER_RANGE, Options, ReplicaConfig,
    StorageError,
    checkpoint::Checkpoint,
    directory::Directory,
    error::Result,
    headers::HeaderFile,
    log::{self, BlockLocation, LogIndex, Salvage},
    manifest::Manifest,
};

/// The file of [`Storage::probe_disk`]. Nothing reads it.
const PROBE_FILE_NAME: &str = "probe";

/// What every part of the crate knows about the directory.
#[derive(Clone)]
pub(crate) struct Context {
    pub(crate) directory: Directory,
    pub(crate) identity: Identity,
    pub(crate) options: Options,
    /// The rules of this program.
    pub(crate) rules: Rules,
    /// The history that the cluster follows.
    pub(crate) configured_history_id: HistoryId,
    /// The record of the base state.
    pub(crate) initial_record: MembershipRecord,
    /// The format that the cluster's protocol permitted at the start.
    pub(crate) directory_version: u32,
}

impl Context {
    pub(crate) fn new(disk: Arc<dyn Disk>, config: &ReplicaConfig, options: &Options) -> Self {
        Self {
            directory: Directory::new(disk),
            identity: config.identity,
            options: *options,
            rules: config.rules.clone(),
            configured_history_id: config.history_id,
            initial_record: config.create_initial_record(),
            directory_version: kiroa_types::get_directory_version(config.protocol_version),
        }
    }

    /// Returns whether this replica alone makes a block durable in a set of `record`.
    pub(crate) fn is_sole_voter(&self, record: &MembershipRecord) -> bool {
        record
            .list_sets()
            .any(|set| set.voters.iter().eq([&self.identity.replica]))
    }

    /// Fails unless a state of history `found` may be loaded. A recovery installs a child of the
    /// configured history before it publishes that child.
    pub(crate) fn check_history(&self, found: HistoryId) -> Result<()> {
        let expected = self.configured_history_id;
        if found == expected || found.is_child_of(expected) {
            return Ok(());
        }
        Err(StorageError::OtherHistory {
            path: self.directory.get_path(),
            expected,
            found,
        })
    }

    pub(crate) fn get_partition_range(&self) -> SegmentRange {
        let layout = self.identity.create_layout(1);
        layout
            .expect("`open` checks the identity")
            .get_partition_range()
    }

    pub(crate) fn get_base_height(&self) -> u64 {
        self.identity.base.version.height
    }

    /// Fails unless this program has the `stored` rules up to `last_height`. Data of a release that
    /// stored none has `unrecorded_rules_version`, or else is taken to have this program's.
    pub(crate) fn check_rules(&self, stored: Option<&Rules>, last_height: u64) -> Result<()> {
        let version = self.options.unrecorded_rules_version;
        let unrecorded = version.map(|version| Rules::default().with_version(0, version));
        let chain = stored.or(unrecorded.as_ref()).unwrap_or(&self.rules);
        let result = self.rules.check_against(chain, last_height);
        result.map_err(|mismatch| StorageError::Rules {
            path: self.directory.get_path(),
            mismatch: mismatch.into(),
        })
    }

    pub(crate) fn report_closed(&self, cause: &str) -> StorageError {
        let (path, cause) = (self.directory.get_path(), cause.to_owned());
        StorageError::Closed { path, cause }
    }
}

/// A replica's segment files, log and headers. Appends, merges and reads may run
/// concurrently; the caller orders its appends. After a failed write or fsync every later write
/// fails with [`StorageError::Closed`].
pub struct Storage {
    pub(crate) context: Context,
    header_file: HeaderFile,
    // Locks are taken in this order. `index` and `damage` are never held during I/O.
    checkpoints: Mutex<Checkpoints>,
    appender: Mutex<Appender>,
    index: RwLock<LogIndex>,
    damage: Mutex<KnownDamage>,
    salvage: Mutex<Arc<Salvage>>,
    /// That of the manifest, for callers that must not wait for a merge.
    checkpoint: Mutex<Arc<Checkpoint>>,
    log_holds: Mutex<LogHolds>,
    /// The heights in `salvage` whose blocks were unreadable at their last check.
    lost_heights: Mutex<BTreeSet<u64>>,
    /// One entry for each export that needs its version retained.
    pinned_heights: Mutex<Vec<u64>>,
    /// Why the handle is closed. Another job may report its failure before the one that caused it.
    close_cause: OnceLock<String>,
    checkpoint_due_position: AtomicU64,
    /// Beyond this log position, a paged state needs its next merge.
    merge_due_position: AtomicU64,
    /// The growth of the log during which a paged state is merged once.
    merge_cycle_bytes: AtomicU64,
    completed_checkpoint_count: AtomicU64,
    merged_bytes: AtomicU64,
    /// The nominal size of the steps in which repairs have checked files.
    checked_bytes: AtomicU64,
}

struct Checkpoints {
    manifest: Manifest,
    /// The first generation that was written since the unfinished checkpoint began.
    first_generation: Option<u64>,
    /// The committed height when that checkpoint began.
    first_height: u64,
    /// The first log segment of the repair that began that checkpoint.
    repair_start: Option<u64>,
    /// The last headers of the header file, which include all that the next start needs.
    required_headers: Vec<CommittedHeader>,
}

impl std::fmt::Debug for Storage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Storage({})", self.context.directory.get_path())
    }
}

impl Storage {
    pub(crate) fn new(
        context: Context,
        manifest: Manifest,
        header_file: HeaderFile,
        appender: Appender,
        index: LogIndex,
        required_headers: Vec<CommittedHeader>,
        salvage: Salvage,
    ) -> Self {
        let due_position = merge::compute_due_position(&manifest.checkpoint, &context.options);
        let cycle_bytes = merge::compute_cycle_bytes(&manifest.checkpoint, &context.options);
        Self {
            context,
            header_file,
            checkpoint_due_position: due_position.into(),
            completed_checkpoint_count: manifest.completed_count.into(),
            merge_due_position: index.end.into(),
            merge_cycle_bytes: cycle_bytes.into(),
            merged_bytes: 0.into(),
            checked_bytes: 0.into(),
            checkpoint: Mutex::new(manifest.checkpoint.clone().into()),
            checkpoints: Mutex::new(Checkpoints {
                manifest,
                first_generation: None,
                first_height: 0,
                repair_start: None,
                required_headers,
            }),
            appender: appender.into(),
            index: index.into(),
            log_holds: Mutex::default(),
            damage: Mutex::default(),
            salvage: Mutex::new(salvage.into()),
            lost_heights: Mutex::default(),
            pinned_heights: Mutex::default(),
            close_cause: OnceLock::new(),
        }
    }

    /// Returns the options that the directory was opened with.
    pub fn options(&self) -> &Options {
        &self.context.options
    }

    /// Returns the rules that the directory was opened with.
    pub fn rules(&self) -> &Rules {
        &self.context.rules
    }

    fn check_open(&self) -> Result<()> {
        (self.close_cause.get()).map_or(Ok(()), |cause| Err(self.context.report_closed(cause)))
    }

    /// Runs `write` unless the handle is closed, and closes the handle if the disk fails.
    fn guard_write<T>(&self, write: impl FnOnce() -> Result<T>) -> Result<T> {
        self.check_open()?;
        write().inspect_err(|error| {
            if matches!(error, StorageError::Io { .. }) {
                self.close_cause.get_or_init(|| error.to_string());
            }
        })
    }

    /// Reports a failed read as `Closed` if a replacement may have removed the files under it.
    fn convert_read_error(&self, error: StorageError) -> StorageError {
        self.check_open().err().unwrap_or(error)
    }

    /// Returns the history of the last appended entry. Does not block.
    pub fn get_history_id(&self) -> HistoryId {
        let history_id = self.index.read().history_id;
        history_id.expect("recovery sets the history id")
    }

    /// Overwrites and syncs one byte outside the log, to show that the disk completes writes. Like a
    /// synced append, it restores a deleted current segment.
    pub fn probe_disk(&self) -> Result<()> {
        let writer = &mut self.appender.lock().writer;
        self.guard_write(|| {
            self.restore_current_segment(writer)?;
            let file = self.context.directory.create_file(PROBE_FILE_NAME)?;
            file.write_at(0, &[0])?;
            file.sync_data()
        })
    }

    /// Returns the last appended committed header, which may be unsynced. Does not block.
    pub fn get_committed(&self) -> CommittedHeader {
        self.index.read().get_committed()
    }

    /// Returns the heights of the blocks in the log, uncommitted ones included. After a repair of
    /// the log, some lower ones are retained too. Does not block.
    pub fn get_block_heights(&self) -> Range<u64> {
        self.index.read().get_block_heights()
    }

    /// Reads consecutive blocks from `heights.start` on, up to the one that reaches `max_bytes`.
    /// The result is empty if the first block is not retained.
    pub fn read_blocks(&self, heights: Range<u64>, max_bytes: usize) -> Result<Vec<BlockRecord>> {
        let locations = self.index.read().select_blocks(heights.clone(), max_bytes);
        let read_block = |location: &BlockLocation| {
            let result = log::read_block(&self.context.directory, location);
            result.map_err(|error| (location.get_position(), error))
        };
        let result = match locations
            .iter()
            .map(read_block)
            .collect::<Result<Vec<_>, _>>()
        {
            Ok(records) if !records.is_empty() => Ok(records),
            // A checkpoint may also have released the segment during the read.
            _ if heights.start < self.get_block_heights().start => {
                self.read_salvaged_blocks(heights, max_bytes)
            }
            result => result.map_err(|(position, error)| {
                if error.is_unreadable() {
                    self.report_damage(DamageSite::Log(position), &error);
                }
                error
            }),
        };
        result.map_err(|error| self.convert_read_error(error))
    }

    /// Returns the receipts of the committed block at `height`, if it is retained.
    pub fn read_receipts(&self, height: u64) -> Result<Option<Bytes>> {
        if height > self.get_committed().get_height() {
            return Ok(None);
        }
        let mut blocks = self.read_blocks(height..height.saturating_add(1), 0)?;
        Ok(blocks.pop().map(|block| block.receipts))
    }

    /// Returns the committed header at `height`; `None` below the base or above the watermark.
    pub fn read_header(&self, height: u64) -> Result<Option<CommittedHeader>> {
        Ok(self.read_headers(height..height.saturating_add(1))?.pop())
    }

    /// Reads consecutive committed headers from `heights.start` on, at most [`MAX_HEADER_RANGE`].
    /// The result is empty if the first height is below the base or above the watermark. It ends
    /// before a damaged header; that is an error only for the first.
    pub fn read_headers(&self, heights: Range<u64>) -> Result<Vec<CommittedHeader>> {
        let start = heights.start;
        if start < self.context.get_base_height() {
            return Ok(Vec::new());
        }
        let end = heights.end.min(start.saturating_add(MAX_HEADER_RANGE));
        let index = self.index.read();
        let recent = index.get_headers();
        let recent_start = recent[0].get_height();
        let recent: Vec<_> = (start.max(recent_start)..end)
            .map_while(|height| recent.get((height - recent_start) as usize).copied())
            .collect();
        drop(index);
        match self.read_filed_headers(start..end.min(recent_start)) {
            (headers, None) => Ok([headers, recent].concat()),
            (headers, Some(error)) if headers.is_empty() => Err(self.convert_read_error(error)),
            (headers, Some(_)) => Ok(headers),
        }
    }

    pub(crate) fn get_checkpoint(&self) -> Arc<Checkpoint> {
        self.checkpoint.lock().clone()
    }

    /// Calls `visit` while no merge can remove the files of its argument.
    pub(crate) fn view_stored_checkpoint<T>(
        &self,
        visit: impl FnOnce(&Checkpoint) -> Result<T>,
    ) -> Result<T> {
        let checkpoints = self.checkpoints.lock();
        self.check_open()?;
        visit(&checkpoints.manifest.checkpoint)
    }

    /// Returns the number of log bytes written since genesis or the last transfer. Does not block.
    pub fn count_log_bytes(&self) -> u64 {
        self.index.read().end
    }

    /// Returns the size of the current segment files. Does not block.
    pub fn count_segment_bytes(&self) -> u64 {
        self.get_checkpoint().count_bytes()
    }

    /// Returns the number of bytes by which the directory can grow.
    pub fn get_free_bytes(&self) -> Result<u64> {
        self.context.directory.get_free_bytes()
    }

    pub(crate) fn get_record(&self) -> Option<MembershipRecord> {
        self.index.read().record.clone()
    }

    /// Waits for the writes in progress, refuses later ones, and returns the promised epoch.
    pub fn close_handle(&self, cause: &str) -> Result<u64> {
        let _locks = (self.checkpoints.lock(), self.appender.lock());
        self.check_open()?;
        self.close_cause.get_or_init(|| cause.to_owned());
        Ok(self.index.read().promised_epoch)
    }
}
