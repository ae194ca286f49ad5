//! A directory that does not open. See `journal/k1-different-damage-at-a-start.md`.
//!
//! If only segment files are damaged, the log still says which state they must lead to. Peers then supply
//! the damaged buckets, and the directory serves its intact ones to peers that cannot start either.

use std::{ops::Range, sync::Arc};

use kiroa_trie::{EncodedSegment, SegmentRange, encode_segments};
use kiroa_types::{HistoryId, StateVersion};
use parking_lot::Mutex;

use crate::{
    BlockRecord, Disk, Opened, Options, RangeCopy, ReplicaConfig, StorageError, TransferPiece,
    checkpoint::{Checkpoint, SegmentEntry},
    error::Result,
    headers::HeaderFile,
    log::{self, LogIndex, find_last_commit, scan_log},
    manifest::Manifest,
    range_replay::{read_stored_copies, replay_range},
    recovery::REPLAY_BATCH_BYTES,
    sealed::SealedFile,
    startup::open_with_checkpoint,
    storage::Context,
};

/// The peers' records are in memory until all those of a batch have arrived.
const SEGMENTS_PER_BATCH: usize = 64;

/// A range whose records must come from a peer.
#[derive(Clone, Copy, Debug)]
pub struct LostRange {
    /// A damaged bucket, or a whole segment.
    pub range: SegmentRange,
    /// The versions at which the records are of use: the committed one, and that of the damaged file.
    /// A peer may lag behind the first, or have merged its file beyond the second.
    pub versions: [StateVersion; 2],
}

/// An intact manifest and log.
struct LoggedState {
    manifest: Manifest,
    index: LogIndex,
}

/// What can be read of a directory that [`open`](crate::open) has refused. Only
/// [`Self::repair_batch`] writes to it.
pub struct DamagedDirectory {
    context: Context,
    config: ReplicaConfig,
    last_commit: Option<StateVersion>,
    state: Option<LoggedState>,
    /// Empty unless replacing these may make the directory open.
    damaged_segments: Vec<SegmentEntry>,
    /// For each batch of `damaged_segments`.
    lost_ranges: Vec<Vec<LostRange>>,
    /// The manifest's checkpoint, with the new files of the repaired batches.
    repaired_checkpoint: Mutex<Checkpoint>,
}

impl LoggedState {
    fn read_from(context: &Context) -> Option<Self> {
        let (directory, base_height) = (&context.directory, context.get_base_height());
        let manifest = Manifest::read_from(directory).ok()??;
        let is_usable = manifest.is_complete
            && manifest.owner == Some(context.identity)
            && (manifest.checkpoint).is_covering(context.get_partition_range());
        let header_count = manifest.header_count.checked_sub(1).filter(|_| is_usable)?;
        let filed_height = base_height.checked_add(header_count)?;
        let heights = filed_height..filed_height.checked_add(1)?;
        let headers = HeaderFile::new(directory, base_height).read_headers(heights);
        let (index, _) = scan_log(directory, &context.options, &manifest, headers.ok()?[0]).ok()?;
        context.check_history(index.history_id?).ok()?;
        Some(Self { manifest, index })
    }

    /// Returns the version of the committed header or of the logged block at `height`.
    fn find_version(&self, context: &Context, height: u64) -> Option<StateVersion> {
        let committed = self.index.get_committed().header.version;
        let heights = height..height.checked_add(1)?;
        if let Some(block) = self.index.find_block(height) {
            return Some(block.version);
        }
        let header_file = HeaderFile::new(&context.directory, context.get_base_height());
        let is_filed = (context.get_base_height()..=committed.height).contains(&height);
        let headers = is_filed.then(|| header_file.read_headers(heights).ok())??;
        Some(headers.first()?.header.version)
    }

    fn read_blocks(&self, context: &Context, heights: Range<u64>) -> Result<Vec<BlockRecord>> {
        let locations = self.index.select_blocks(heights, REPLAY_BATCH_BYTES);
        let read_block = |location| log::read_block(&context.directory, location);
        locations.iter().map(read_block).collect()
    }
}

impl DamagedDirectory {
    /// Reads the log and every segment file. Whatever it cannot read counts as damaged.
    pub fn inspect_files(disk: Arc<dyn Disk>, config: &ReplicaConfig, options: &Options) -> Self {
        let context = Context::new(disk, config, options);
        let (directory, state) = (&context.directory, LoggedState::read_from(&context));
        let (mut damaged_segments, mut lost_ranges) = (Vec::<SegmentEntry>::new(), Vec::new());
        let committed = (state.as_ref()).map(|it| it.index.get_committed().header.version);
        if let Some((state, committed)) = state.as_ref().zip(committed) {
            let entries = state.manifest.checkpoint.segments.iter();
            damaged_segments.extend(entries.filter(|entry| entry.read_segment(directory).is_err()));
            let list_ranges = |entry: &SegmentEntry| {
                let stored = state.find_version(&context, entry.height);
                let versions = [committed, stored.unwrap_or(committed)];
                let ranges = entry.read_intact_records(directory).damaged_ranges;
                ranges
                    .into_iter()
                    .map(move |range| LostRange { range, versions })
            };
            let batches = damaged_segments.chunks(SEGMENTS_PER_BATCH);
            lost_ranges.extend(batches.map(|batch| batch.iter().flat_map(list_ranges).collect()));
        }
        Self {
            last_commit: committed.or_else(|| find_last_commit(directory)),
            config: config.clone(),
            context,
            state,
            damaged_segments,
            lost_ranges,
            repaired_checkpoint: Mutex::default(),
        }
    }

    /// Returns the highest version that an intact part of the files shows as committed.
    pub fn last_commit(&self) -> Option<StateVersion> {
        self.last_commit
    }

    /// Returns the history of the log, if that is intact.
    pub fn get_history_id(&self) -> Option<HistoryId> {
        self.state.as_ref()?.index.history_id
    }

    /// Returns the ranges that [`Self::repair_batch`] needs for each batch; none if no repair is possible.
    pub fn lost_ranges(&self) -> &[Vec<LostRange>] {
        &self.lost_ranges
    }

    /// Answers a peer's [`TransferRequest::Range`](crate::TransferRequest::Range), whatever its values.
    pub fn serve_range(&self, range: SegmentRange, version: StateVersion) -> TransferPiece {
        let context = &self.context;
        let read_records = |state: &LoggedState| {
            let checkpoint = &state.manifest.checkpoint;
            let is_held = context.is_servable(checkpoint, range)
                && state.find_version(context, version.height) == Some(version);
            let copies = is_held
                .then(|| read_stored_copies(context, checkpoint, range, version.height))??;
            let read_blocks = |heights| state.read_blocks(context, heights);
            replay_range(context, range, &copies, version.height, &read_blocks).ok()?
        };
        TransferPiece::Range {
            range,
            version,
            records: self.state.as_ref().and_then(read_records),
        }
    }

    /// Writes the segments of one batch from the peers' `copies` of its [lost ranges](Self::lost_ranges).
    /// The batches are repaired in order, and the last one opens the directory. The new files replace the
    /// damaged ones only if the state then has the root of its last commit.
    pub fn repair_batch(&self, batch_index: usize, copies: &[RangeCopy]) -> Result<Option<Opened>> {
        let (context, directory) = (&self.context, &self.context.directory);
        let state = self
            .state
            .as_ref()
            .expect("a directory with a batch has a state");
        let mut checkpoint = self.repaired_checkpoint.lock();
        if batch_index == 0 {
            *checkpoint = state.manifest.checkpoint.clone();
        }
        if Manifest::read_from(directory)?.as_ref() != Some(&state.manifest) {
            return Err(directory.report_damage("the manifest has changed during its repair"));
        }
        let convert_error = |error| match error {
            StorageError::Store(error) => directory.report_damage(error),
            error => error,
        };
        let mut batches = self.damaged_segments.chunks(SEGMENTS_PER_BATCH);
        for entry in batches
            .nth(batch_index)
            .expect("`batch_index` is that of a batch")
        {
            let segments = (self.rebuild_segment(state, entry, copies)).map_err(convert_error)?;
            let sync_bytes = context.options.checkpoint_sync_bytes;
            checkpoint.write_segments(directory, &segments, entry.log_position, sync_bytes)?;
        }
        let open = || {
            open_with_checkpoint(
                context.clone(),
                &self.config,
                None,
                Some(checkpoint.clone()),
            )
        };
        batches.next().is_none().then(open).transpose()
    }

    fn rebuild_segment(
        &self,
        state: &LoggedState,
        entry: &SegmentEntry,
        copies: &[RangeCopy],
    ) -> Result<Vec<EncodedSegment>> {
        let context = &self.context;
        let mut copies = copies.to_vec();
        copies.retain(|copy| entry.range.covers(copy.range));
        if copies.iter().all(|copy| copy.range != entry.range) {
            let mut stored = entry.read_intact_records(&context.directory);
            for copy in &copies {
                stored.replace_range(copy.range, &[])?;
            }
            // Any bucket that has failed since the inspection is missing, and then the root differs.
            copies.push(RangeCopy {
                range: entry.range,
                height: entry.height,
                records: stored.records.into(),
            });
        }
        let height = copies
            .iter()
            .fold(entry.height, |max, it| max.max(it.height));
        let read_blocks = |heights| state.read_blocks(context, heights);
        let records = replay_range(context, entry.range, &copies, height, &read_blocks)?;
        let reason = format!(
            "the log does not lead from height {} to {height}",
            entry.height
        );
        let records = records.ok_or_else(|| context.directory.report_damage(reason))?;
        let limits = context.options.get_segment_limits();
        Ok(encode_segments(entry.range, height, &records, limits)?)
    }
}
