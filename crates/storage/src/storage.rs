//! The handle of a replica that has state.

mod append;
mod export;
mod repair;
mod salvage;
mod scrub;

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use kiroa_trie::Store;
use kiroa_types::{HistoryId, MembershipRecord, Rules};
use parking_lot::{Mutex, RwLock};

pub(crate) use append::Appender;
use scrub::KnownDamage;
pub use scrub::ScrubCursor;

use crate::{
    BlockRecord, CheckpointProgress, CommittedHeader, Disk, Identity, MAX_HEADER_RANGE, Options,
    REQUIRED_HEADER_COUNT, ReplicaConfig, StorageError, TransferPiece,
    checkpoint::{Checkpoint, export_segments},
    directory::Directory,
    error::Result,
    headers::HeaderFile,
    log::{self, LogIndex, Salvage, Spare, parse_segment_name},
    manifest::Manifest,
    sealed::SealedFile,
    transfer::FragmentCache,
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

    pub(crate) fn get_base_height(&self) -> u64 {
        self.identity.base.version.height
    }

    /// Fails unless this program has the `stored` rules up to `last_height`. Data of a release that
    /// stored none is taken to have this program's.
    pub(crate) fn check_rules(&self, stored: Option<&Rules>, last_height: u64) -> Result<()> {
        let result = self
            .rules
            .check_against(stored.unwrap_or(&self.rules), last_height);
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

/// A replica's log, headers and checkpoints. Appends, checkpoint steps and reads may run
/// concurrently; the caller orders its appends. After a failed write or fsync every later write
/// fails with [`StorageError::Closed`].
pub struct Storage {
    pub(crate) context: Context,
    pub(crate) fragments: FragmentCache,
    header_file: HeaderFile,
    // Locks are taken in this order. `index` and `damage` are never held during I/O.
    checkpoints: Mutex<Checkpoints>,
    appender: Mutex<Appender>,
    index: RwLock<LogIndex>,
    damage: Mutex<KnownDamage>,
    salvage: Mutex<Arc<Salvage>>,
    /// The heights in `salvage` whose blocks were unreadable at their last check.
    lost_heights: Mutex<BTreeSet<u64>>,
    /// One entry for each export that needs its version retained.
    pinned_heights: Mutex<Vec<u64>>,
    /// Why the handle is closed. Another job may report its failure before the one that caused it.
    close_cause: OnceLock<String>,
    checkpoint_due_position: AtomicU64,
    completed_checkpoint_count: AtomicU64,
}

struct Checkpoints {
    manifest: Manifest,
    unfinished: Option<Checkpoint>,
    /// The last headers of the header file, which include all that the next start needs.
    required_headers: Vec<CommittedHeader>,
}

impl std::fmt::Debug for Storage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Storage({})", self.context.directory.get_path())
    }
}

fn compute_due_position(checkpoint: &Checkpoint, options: &Options) -> u64 {
    let percent = options.checkpoint_log_percent;
    let proportional_bytes = checkpoint.count_bytes().saturating_mul(percent) / 100;
    let log_bytes = proportional_bytes.max(options.min_checkpoint_log_bytes);
    checkpoint.log_position.saturating_add(log_bytes.max(1))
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
        let due_position = compute_due_position(&manifest.checkpoint, &context.options);
        Self {
            context,
            header_file,
            checkpoint_due_position: due_position.into(),
            completed_checkpoint_count: manifest.completed_count.into(),
            checkpoints: Mutex::new(Checkpoints {
                manifest,
                unfinished: None,
                required_headers,
            }),
            appender: appender.into(),
            index: index.into(),
            fragments: FragmentCache::default(),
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
        let read_block = |location| log::read_block(&self.context.directory, location);
        let result = match locations.iter().map(read_block).collect::<Result<Vec<_>>>() {
            Ok(records) if !records.is_empty() => Ok(records),
            // A checkpoint may also have released the segment during the read.
            _ if heights.start < self.get_block_heights().start => {
                (self.get_salvage()).read_blocks(&self.context.directory, heights, max_bytes)
            }
            result => result,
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

    /// Reads a piece of the complete checkpoint; empty if that has a segment above `max_height`.
    pub(crate) fn read_checkpoint_piece(
        &self,
        first_index: usize,
        max_height: u64,
    ) -> Result<TransferPiece> {
        let checkpoint = &self.checkpoints.lock().manifest.checkpoint;
        let Context {
            directory, options, ..
        } = &self.context;
        self.check_open()?;
        let segments = if checkpoint.get_height_bounds().1 <= max_height {
            checkpoint.read_segments(directory, first_index, options.step_bytes)?
        } else {
            Vec::new()
        };
        Ok(TransferPiece::Segments {
            first_index,
            segment_count: checkpoint.segment_count,
            segments,
        })
    }

    /// Returns whether the caller should run [`Self::step_checkpoint`]. It stays true until the
    /// checkpoint is complete. Does not block.
    pub fn is_checkpoint_due(&self) -> bool {
        self.is_repairing() || self.index.read().end >= self.checkpoint_due_position.load(SeqCst)
    }

    /// Returns the number of checkpoints completed since genesis or the last transfer. Does not block.
    pub fn count_completed_checkpoints(&self) -> u64 {
        self.completed_checkpoint_count.load(SeqCst)
    }

    /// Returns the number of log bytes written since genesis or the last transfer. Does not block.
    pub fn count_log_bytes(&self) -> u64 {
        self.index.read().end
    }

    /// Begins or continues a checkpoint, due or not, with about [`Options::step_bytes`] of work.
    ///
    /// `store` must hold the last appended committed version, or be pruned to a later committed
    /// one. No version has to be retained between steps; during one, see
    /// [`Self::get_pinned_height`].
    pub fn step_checkpoint(&self, store: &Store) -> Result<CheckpointProgress> {
        let checkpoints = &mut *self.checkpoints.lock();
        self.guard_write(|| {
            let repair_start = self.begin_repair(checkpoints)?;
            let checkpoint = checkpoints.unfinished.get_or_insert_with(|| Checkpoint {
                is_second_file: !checkpoints.manifest.checkpoint.is_second_file,
                log_position: self.index.read().end,
                segment_count: store.layout().segment_count(),
                segments: Vec::new(),
            });
            if !checkpoint.has_all_segments() {
                return self.write_segments(checkpoint, store);
            }
            if checkpoint.get_height_bounds().1 > self.get_committed().get_height() {
                return Ok(CheckpointProgress::AwaitingHeader);
            }
            checkpoints.manifest = self.complete_checkpoint(
                checkpoint.clone(),
                checkpoints.manifest.log_start,
                repair_start,
                &mut checkpoints.required_headers,
            )?;
            checkpoints.unfinished = None;
            if let Some(log_start) = repair_start {
                self.end_repair(checkpoints, log_start)?;
            }
            Ok(CheckpointProgress::Completed)
        })
    }

    fn write_segments(
        &self,
        checkpoint: &mut Checkpoint,
        store: &Store,
    ) -> Result<CheckpointProgress> {
        let Context {
            directory, options, ..
        } = &self.context;
        let version = self.get_committed().header.version;
        let first_index = checkpoint.segments.len();
        let segments = self.run_export(store, version, |version| {
            export_segments(
                store,
                version,
                store.layout(),
                first_index,
                options.step_bytes,
            )
        })?;
        let file = directory.create_file(checkpoint.get_file_name())?;
        let initial_bytes = checkpoint.count_bytes();
        if file.get_length()? < initial_bytes {
            // The next write would hide the missing segments behind a hole.
            self.request_repair(file.report_damage("the file was deleted or truncated"));
            return Ok(CheckpointProgress::Advanced { written_bytes: 0 });
        }
        checkpoint.append_segments(&file, &segments, options.checkpoint_sync_bytes)?;
        Ok(CheckpointProgress::Advanced {
            written_bytes: checkpoint.count_bytes() - initial_bytes,
        })
    }

    /// Syncs the log, and returns a manifest for `checkpoint` and the headers that it counts on.
    fn prepare_manifest(
        &self,
        checkpoint: Checkpoint,
        log_start: u64,
        repair_start: Option<u64>,
    ) -> Result<(Manifest, Vec<CommittedHeader>)> {
        let Context {
            directory, options, ..
        } = &self.context;
        let first_recent_segment =
            log::find_first_recent_segment(directory, log_start, options.retained_duration)?;
        let writer = &mut self.appender.lock().writer;
        self.guard_write(|| writer.sync_frames())?;
        let index = self.index.read();
        let (lowest_height, _) = checkpoint.get_height_bounds();
        let log_start = index.find_first_needed_segment(
            lowest_height,
            first_recent_segment,
            repair_start.unwrap_or(0),
            options,
        );
        let manifest = Manifest {
            is_complete: true,
            checkpoint,
            completed_count: self.count_completed_checkpoints() + 1,
            header_count: index.get_committed().get_height() - self.context.get_base_height() + 1,
            log_start: log_start.unwrap_or(writer.get_current_segment()),
            log_synced_end: writer.get_end(),
            promised_epoch: index.promised_epoch,
            record: index.record.clone(),
            history_id: index.history_id,
            owner: Some(self.context.identity),
            rules: Some(self.context.rules.clone()),
        };
        Ok((
            manifest,
            index.get_headers().iter().skip(1).copied().collect(),
        ))
    }

    fn complete_checkpoint(
        &self,
        checkpoint: Checkpoint,
        log_start: u64,
        repair_start: Option<u64>,
        required_headers: &mut Vec<CommittedHeader>,
    ) -> Result<Manifest> {
        let Context {
            directory, options, ..
        } = &self.context;
        let (manifest, headers) = self.prepare_manifest(checkpoint, log_start, repair_start)?;
        self.header_file.write_headers(&headers)?;
        self.update_salvage(&manifest, log_start, repair_start.is_some())?;
        // The checkpoint file may be new, and must not be lost while the manifest survives.
        directory.sync_entries()?;
        manifest.write_to(directory)?;

        let max_count = REQUIRED_HEADER_COUNT as usize;
        required_headers.extend(&headers[headers.len().saturating_sub(max_count)..]);
        required_headers.drain(..required_headers.len().saturating_sub(max_count));
        let filed_height = self.context.get_base_height() + manifest.header_count - 1;
        self.index
            .write()
            .remove_prefix(manifest.log_start, filed_height);
        let due_position = compute_due_position(&manifest.checkpoint, options);
        self.checkpoint_due_position.store(due_position, SeqCst);
        self.completed_checkpoint_count
            .store(manifest.completed_count, SeqCst);
        if repair_start.is_some() {
            // A damaged segment must not become a spare.
            self.appender
                .lock()
                .writer
                .abandon_segments(manifest.log_start);
            let salvage = self.get_salvage();
            directory.remove_files(|name| {
                parse_segment_name(name).is_some_and(|position| {
                    position < manifest.log_start && !salvage.contains_segment(position)
                })
            })?;
        }
        let released = self
            .appender
            .lock()
            .writer
            .release_segments(manifest.log_start);
        let spares = (released.into_iter())
            .filter_map(|positions| Spare::prepare_file(directory, options, positions).transpose())
            .collect::<Result<_>>()?;
        let excess_names = self.appender.lock().writer.add_spares(spares);
        excess_names
            .iter()
            .try_for_each(|name| directory.remove_file(name))?;
        Ok(manifest)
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
