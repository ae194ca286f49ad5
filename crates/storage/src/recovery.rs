//! Opening the store from the segment files and the log.

use std::sync::Arc;

use kiroa_trie::{
    EncodedSegment, LoggedBlock, SegmentFile, Store, StoreError, StoreLoader, StoredSegment,
};
use kiroa_types::{Header, HistoryId, MembershipRecord, SubtreeRoot};
use rayon::prelude::*;

use crate::{
    BlockRecord, CommittedHeader, Storage, StorageError,
    checkpoint::Checkpoint,
    error::Result,
    headers::HeaderFile,
    log::{self, LogExtent, LogIndex, Salvage, scan_log},
    manifest::Manifest,
    migration,
    replacement::has_replacement,
    sealed::SealedFile,
    segment_file::HandleReader,
    storage::{Appender, Context},
};

/// Maximum length of [`Recovered::recent_headers`].
pub const RECOVERED_HEADER_COUNT: u64 = 64;

/// Number of headers, up to the committed one, without which a state does not open.
pub const REQUIRED_HEADER_COUNT: u64 = 2 * kiroa_types::limits::MAX_LIVE_SESSIONS as u64;

/// Size of the blocks that are replayed between two joins of the threads. Parsing expands them
/// about sevenfold. See `journal/log-format.md`.
pub(crate) const REPLAY_BATCH_BYTES: usize = 8 << 20;
/// A byte of a batch takes this much memory: parsed, and as changes in a paged store.
const MEMORY_PER_BATCH_BYTE: u64 = 16;

/// A replica's state after [`open`](crate::open) or a transfer. All of it is durable.
#[derive(Debug)]
pub struct Recovered {
    /// The handle for all further disk access.
    pub storage: Arc<Storage>,
    /// Its oldest version is the committed one; the uncommitted blocks are staged and hashed.
    pub store: Arc<Store>,
    /// The highest promised epoch.
    pub promised_epoch: u64,
    /// The configured history, or a child of it that a recovery has not published yet.
    pub history_id: HistoryId,
    /// The latest membership record; `None` for a peer's copy to which none was appended.
    pub record: Option<MembershipRecord>,
    /// The commit watermark, whose `subtree_root` the store reproduces.
    pub committed: CommittedHeader,
    /// Consecutive headers that end with the committed one.
    pub recent_headers: Vec<Header>,
    /// The logged blocks above the watermark, in height order.
    pub uncommitted: Vec<UncommittedBlock>,
    /// Whether the directory has files of an unfinished [replacement](Storage::open_replacement).
    pub has_replacement: bool,
}

/// A durable block above the commit watermark.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UncommittedBlock {
    /// The log record.
    pub record: BlockRecord,
    /// The partition's root after the block.
    pub subtree_root: SubtreeRoot,
}

/// Recovers the state that the complete `manifest` describes. `loaded_store` saves loading a
/// checkpoint that was just written. Nothing is changed until everything is verified.
/// The manifest is then stored in the current format.
pub(crate) fn recover(
    context: &Context,
    mut manifest: Manifest,
    loaded_store: Option<Store>,
) -> Result<Recovered> {
    let Context {
        directory, options, ..
    } = context;
    let base_height = context.get_base_height();
    let header_end = base_height.checked_add(manifest.header_count);
    let has_segments = manifest.legacy_checkpoint.is_some()
        || (manifest.checkpoint).is_covering(context.get_partition_range());
    let header_end = header_end
        .filter(|&end| end > base_height && has_segments)
        .ok_or_else(|| directory.report_damage("the manifest lacks headers or segments"))?;
    let header_file = HeaderFile::new(directory, base_height);
    let last_filed_header = header_file.read_headers(header_end - 1..header_end)?[0];
    let (mut index, tail) = scan_log(directory, options, &manifest, last_filed_header)?;
    migration::complete_record(&mut index, context);
    let first_history_id = context.identity.get_first_history_id();
    let history_id = *index.history_id.get_or_insert(first_history_id);
    context.check_history(history_id)?;
    let is_sole_voter = index
        .record
        .as_ref()
        .is_some_and(|record| context.is_sole_voter(record));
    // Formats 1 and 2 name no owner, and have no extent.
    if is_sole_voter && manifest.owner.is_some() {
        if let Some(min_extent) = LogExtent::load_from(directory)? {
            tail.check_extent(directory, min_extent)?;
        }
        migration::check_links(directory, index.end)?;
    }
    let committed = index.get_committed();
    // A logged block above the watermark may be committed too.
    let logged_height = index.get_block_heights().end.saturating_sub(1);
    context.check_rules(
        manifest.rules.as_ref(),
        logged_height.max(committed.get_height()),
    )?;
    let first_height = (committed.get_height())
        .saturating_sub(REQUIRED_HEADER_COUNT - 1)
        .clamp(base_height, header_end - 1);
    let required_headers = header_file.read_headers(first_height..header_end)?;

    let mut recent_headers = required_headers.clone();
    recent_headers.extend(index.get_headers().iter().skip(1));
    recent_headers.drain(
        ..recent_headers
            .len()
            .saturating_sub(RECOVERED_HEADER_COUNT as usize),
    );

    let legacy_checkpoint = manifest.legacy_checkpoint.take();
    let load_state = || {
        if let Some(legacy_checkpoint) = &legacy_checkpoint {
            manifest.checkpoint = legacy_checkpoint.convert_segments(context)?;
        }
        let store = match loaded_store {
            Some(store) => store,
            None => load_store(context, &mut manifest.checkpoint, Some(&index))?,
        };
        let uncommitted = verify_store(context, &store, &index).map_err(|error| {
            // Only the whole file tells damage from a read error, which may be transient.
            let StorageError::Store(StoreError::Unreadable { range, .. }) = &error else {
                return error;
            };
            let entry = manifest.checkpoint.list_from(range.first).first();
            entry
                .and_then(|entry| entry.read_segment(directory).err())
                .unwrap_or(error)
        })?;
        Ok((store, uncommitted))
    };
    let (store, uncommitted) = load_state().inspect_err(|_: &StorageError| {
        if legacy_checkpoint.is_some() {
            // The next start removes what this fails to.
            _ = Checkpoint::default().remove_unlisted_files(directory);
        }
    })?;

    let committed = CommittedHeader {
        subtree_root: store.compute_root(committed.header.version)?,
        ..committed
    };
    let salvage = Salvage::load_from(directory)?;
    let writer = tail.repair(directory, options, &salvage, is_sole_voter)?;
    let (promised_epoch, record) = (index.promised_epoch, index.record.clone());
    let manifest = Manifest {
        record: record.clone(),
        history_id: Some(history_id),
        owner: Some(context.identity),
        rules: Some(context.rules.clone()),
        ..manifest
    };
    manifest.update_in(directory)?;
    directory.remove_files(migration::is_obsolete_file)?;
    manifest.checkpoint.remove_unlisted_files(directory)?;
    let storage = Storage::new(
        context.clone(),
        manifest,
        header_file,
        Appender::new(writer, &uncommitted),
        index,
        required_headers,
        salvage,
    );
    Ok(Recovered {
        storage: storage.into(),
        store: store.into(),
        promised_epoch,
        history_id,
        record,
        committed,
        recent_headers: recent_headers.iter().map(|entry| entry.header).collect(),
        uncommitted,
        has_replacement: has_replacement(directory)?,
    })
}

/// Checks the root of the committed version, and stages the uncommitted blocks.
fn verify_store(
    context: &Context,
    store: &Store,
    index: &LogIndex,
) -> Result<Vec<UncommittedBlock>> {
    let (directory, committed) = (&context.directory, index.get_committed());
    let root = store.compute_root(committed.header.version)?;
    if !root.is_compatible(committed.subtree_root) {
        return Err(directory.report_damage(format!(
            "the recovered root at version {} is {root:?}, expected {:?}",
            committed.header.version, committed.subtree_root
        )));
    }
    let next_height = committed.get_height().saturating_add(1);
    index
        .select_blocks(next_height..u64::MAX, usize::MAX)
        .iter()
        .map(|location| stage_block(context, store, log::read_block(directory, location)?))
        .collect()
}

/// Opens the segments of `checkpoint`, and advances each from its own height to the committed one
/// of `index`. Without an index, they are the base state. Changes that exceed the memory limit are
/// written to new files, which `checkpoint` then lists, and no manifest yet.
pub(crate) fn load_store(
    context: &Context,
    checkpoint: &mut Checkpoint,
    index: Option<&LogIndex>,
) -> Result<Store> {
    let Context {
        directory,
        identity,
        options,
        ..
    } = context;
    let committed = index.map_or(identity.base, |index| index.get_committed().header);
    let (lowest_height, highest_height) = checkpoint.get_height_bounds();
    if highest_height > committed.version.height {
        let reason = format!("a segment has height {highest_height}, above the log's");
        return Err(directory.report_damage(reason));
    }
    let coverage = index.map_or(Ok(()), |index| index.check_coverage(lowest_height));
    coverage.map_err(|reason| directory.report_damage(reason))?;

    let entries = checkpoint.segments.par_iter();
    let handles: Vec<_> = entries.map(|entry| entry.open_handle(directory)).collect();
    let handles = handles.into_iter().collect::<Result<Vec<_>>>()?;
    let convert_error = |error: StoreError| match error {
        StoreError::MemoryLimit { .. } => error.into(),
        _ => (handles.iter().find_map(|handle| handle.take_read_error())).unwrap_or_else(|| {
            match &error {
                StoreError::Unreadable { range, .. } => {
                    let later_count = checkpoint.list_from(range.first).len();
                    handles[handles.len() - later_count].report_damage(error)
                }
                _ => directory.report_damage(error),
            }
        }),
    };
    let segments = handles.iter().map(|handle| StoredSegment {
        header: handle.header(),
        file: handle.clone(),
    });
    let layout = checkpoint.create_layout(identity).map_err(convert_error)?;
    let layout = layout.with_records_per_bucket(options.records_per_bucket);
    let (reader, segments) = (Arc::new(HandleReader), segments.collect());
    let mut loader =
        StoreLoader::new(layout, reader, options.memory_bytes, segments).map_err(convert_error)?;
    let mut merged = checkpoint.clone();
    let batch_bytes =
        REPLAY_BATCH_BYTES.min((options.memory_bytes / MEMORY_PER_BATCH_BYTE) as usize);
    let mut heights = lowest_height.saturating_add(1)..committed.version.height.saturating_add(1);
    while let Some(index) = index.filter(|_| !heights.is_empty()) {
        let locations = index.select_blocks(heights.clone(), batch_bytes);
        let read_block = |location| -> Result<_> {
            let bucket_hashes = log::read_bucket_hashes(directory, location)?;
            Ok((log::read_block(directory, location)?, bucket_hashes))
        };
        let blocks: Vec<_> = locations.par_iter().map(read_block).collect();
        let blocks = blocks.into_iter().collect::<Result<Vec<_>>>()?;
        let blocks = Vec::from_iter(blocks.iter().map(|(record, bucket_hashes)| LoggedBlock {
            height: record.version.height,
            write_set: &record.write_set,
            bucket_hashes,
        }));
        loader.apply_blocks(&blocks).map_err(|error| match error {
            StoreError::Unreadable { .. } | StoreError::MemoryLimit { .. } => convert_error(error),
            _ => directory.report_damage(format!("blocks from height {}: {error}", heights.start)),
        })?;
        heights.start += blocks.len() as u64;
        let write_segments =
            |segments: &_| write_merged_segments(context, checkpoint, &mut merged, segments);
        let result = loader.merge_excess(
            heights.start - 1,
            options.get_segment_limits(),
            write_segments,
        );
        result.map_err(|error| match error {
            StorageError::Store(error) => convert_error(error),
            error => error,
        })?;
    }
    let store = loader.finish(committed.version).map_err(convert_error)?;
    // A paged replay relies on the root to verify the buckets that it reads. The child of a split may
    // not know that root, so only the checksums of the replayed files show their damage.
    if index.is_some_and(|index| index.get_committed().subtree_root == SubtreeRoot::UNKNOWN) {
        (checkpoint.segments.par_iter())
            .filter(|entry| entry.height < committed.version.height)
            .try_for_each(|entry| entry.read_segment(directory).map(drop))?;
    }
    if merged != *checkpoint {
        // The new files must not be lost while a manifest that lists them survives.
        directory.sync_entries()?;
        *checkpoint = merged;
    }
    Ok(store)
}

/// Writes `segments` and lists them in `merged`. Of the files that they replace, it keeps those of `stored`.
fn write_merged_segments(
    context: &Context,
    stored: &Checkpoint,
    merged: &mut Checkpoint,
    segments: &[EncodedSegment],
) -> Result<Vec<Arc<dyn SegmentFile>>> {
    let (directory, range) = (&context.directory, segments[0].header.range());
    let replaced = merged.list_overlapping(range).to_vec();
    let log_position = stored.list_from(range.first)[0].log_position;
    let entries = merged.write_segments(directory, segments, log_position, usize::MAX)?;
    for entry in replaced {
        if entry.generation >= stored.get_next_generation() {
            directory.remove_file(&entry.format_name())?;
        }
    }
    (entries
        .iter()
        .map(|entry| Ok(entry.open_handle(directory)? as _)))
    .collect()
}

fn stage_block(context: &Context, store: &Store, record: BlockRecord) -> Result<UncommittedBlock> {
    let report_damage = |reason: &dyn std::fmt::Display| {
        let reason = format!("block {}: {reason}", record.version);
        context.directory.report_damage(reason)
    };
    let write_set = store.decode_write_set(record.base_version, &record.write_set);
    let write_set = write_set.map_err(|error| match error {
        StoreError::Unreadable { .. } => error.into(),
        _ => report_damage(&error),
    })?;
    if write_set.digest() != record.write_set_digest {
        return Err(report_damage(&"the write set does not match its digest"));
    }
    store.stage(record.base_version, record.version, write_set)?;
    Ok(UncommittedBlock {
        subtree_root: store.compute_root(record.version)?,
        record,
    })
}
