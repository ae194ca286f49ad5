//! Rebuilding the in-memory store from a checkpoint and the log.

use std::sync::Arc;

use kiroa_trie::{Store, StoreError};
use kiroa_types::{Header, HistoryId, MembershipRecord, SubtreeRoot};
use rayon::prelude::*;

use crate::{
    BlockRecord, CommittedHeader, Storage,
    checkpoint::Checkpoint,
    error::Result,
    headers::HeaderFile,
    log::{self, LogExtent, LogIndex, Salvage, scan_log},
    manifest::Manifest,
    migration,
    replacement::has_replacement,
    sealed::SealedFile,
    storage::{Appender, Context},
};

/// Maximum length of [`Recovered::recent_headers`].
pub const RECOVERED_HEADER_COUNT: u64 = 64;

/// Number of headers, up to the committed one, without which a state does not open.
pub const REQUIRED_HEADER_COUNT: u64 = 2 * kiroa_types::limits::MAX_LIVE_SESSIONS as u64;

/// Size of the blocks that are replayed between two joins of the threads. Parsing expands them
/// about sevenfold. See `journal/log-format.md`.
const REPLAY_BATCH_BYTES: usize = 8 << 20;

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
    manifest: Manifest,
    loaded_store: Option<Store>,
) -> Result<Recovered> {
    let Context {
        directory, options, ..
    } = context;
    let base_height = context.get_base_height();
    let header_end = base_height.checked_add(manifest.header_count);
    let header_end = header_end
        .filter(|&end| end > base_height && manifest.checkpoint.has_all_segments())
        .ok_or_else(|| directory.report_damage("the manifest lacks headers or segments"))?;
    let header_file = HeaderFile::new(directory, base_height);
    let last_filed_header = header_file.read_headers(header_end - 1..header_end)?[0];
    let (mut index, tail) = scan_log(directory, &manifest, last_filed_header)?;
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

    let store = match loaded_store {
        Some(store) => store,
        None => load_store(context, &manifest.checkpoint, &index)?,
    };
    let root = store.compute_root(committed.header.version)?;
    if root != committed.subtree_root {
        return Err(directory.report_damage(format!(
            "the recovered root at version {} is {root:?}, expected {:?}",
            committed.header.version, committed.subtree_root
        )));
    }
    let next_height = committed.get_height().saturating_add(1);
    let uncommitted: Vec<_> = index
        .select_blocks(next_height..u64::MAX, usize::MAX)
        .iter()
        .map(|location| stage_block(context, &store, log::read_block(directory, location)?))
        .collect::<Result<_>>()?;

    let salvage = Salvage::load_from(directory)?;
    directory.remove_files(migration::is_obsolete_file)?;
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

/// Loads `checkpoint` and advances each segment from its own height to the committed one.
fn load_store(context: &Context, checkpoint: &Checkpoint, index: &LogIndex) -> Result<Store> {
    let directory = &context.directory;
    let convert_error = |error: StoreError| directory.report_damage(error);
    let committed = index.get_committed().header.version;
    let (lowest_height, _) = checkpoint.get_height_bounds();
    let coverage = index.check_coverage(lowest_height);
    coverage.map_err(|reason| directory.report_damage(reason))?;

    context
        .identity
        .create_layout(checkpoint.segment_count)
        .map_err(convert_error)?;
    let segment_count = checkpoint.choose_segment_count(context.options.max_segment_bytes);
    let split_count = segment_count / checkpoint.segment_count;
    let layout = context.identity.create_layout(segment_count)?;
    let layout = layout.with_records_per_bucket(context.options.records_per_bucket);
    let builder = checkpoint.load_segments(directory, layout)?;
    let mut heights = lowest_height.saturating_add(1)..committed.height.saturating_add(1);
    while !heights.is_empty() {
        let locations = index.select_blocks(heights.clone(), REPLAY_BATCH_BYTES);
        let records: Vec<_> = locations
            .par_iter()
            .map(|location| log::read_block(directory, location))
            .collect();
        let records = records.into_iter().collect::<Result<Vec<_>>>()?;
        let write_sets: Vec<_> = records.iter().map(|record| &record.write_set[..]).collect();
        let is_behind = |record_index: usize, segment_index: usize| {
            checkpoint.segments[segment_index / split_count].height
                < records[record_index].version.height
        };
        let result = builder.apply_write_sets(&write_sets, is_behind);
        result.map_err(|error| {
            directory.report_damage(format!("blocks from height {}: {error}", heights.start))
        })?;
        heights.start += records.len() as u64;
    }
    builder.finish(committed).map_err(convert_error)
}

fn stage_block(context: &Context, store: &Store, record: BlockRecord) -> Result<UncommittedBlock> {
    let report_damage = |reason: &dyn std::fmt::Display| {
        let reason = format!("block {}: {reason}", record.version);
        context.directory.report_damage(reason)
    };
    let write_set = store.decode_write_set(record.base_version, &record.write_set);
    let write_set = write_set.map_err(|error| report_damage(&error))?;
    if write_set.digest() != record.write_set_digest {
        return Err(report_damage(&"the write set does not match its digest"));
    }
    store.stage(record.base_version, record.version, write_set)?;
    Ok(UncommittedBlock {
        subtree_root: store.compute_root(record.version)?,
        record,
    })
}
