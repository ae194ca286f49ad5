//! Writing the first state of a directory, from a genesis or a base snapshot.

use kiroa_trie::{Layout, SegmentRange, Store, encode_segments};
use kiroa_types::GenesisSource;
use rayon::prelude::*;

use crate::{
    BASE_SNAPSHOT_NAME, CommittedHeader, Options, Snapshot, SnapshotError, StorageError,
    checkpoint::Checkpoint,
    directory::Directory,
    error::Result,
    genesis::{GenesisSpool, sort_records},
    headers::HeaderFile,
    log::LogWriter,
    manifest::Manifest,
    recovery::load_store,
    sealed::SealedFile,
    startup::{is_data_file, report_bootstrap_error},
    storage::Context,
};

/// One range is in memory about this many times while it is sorted and encoded.
const RANGE_COPY_COUNT: u64 = 5;

fn report_invalid_snapshot(directory: &Directory, cause: impl std::fmt::Display) -> StorageError {
    StorageError::Bootstrap {
        path: directory.get_path(),
        reason: format!(
            "{cause}; replace {BASE_SNAPSHOT_NAME} with this partition's file and start the node again"
        ),
        is_snapshot_invalid: true,
    }
}

/// The records of one range at one height.
pub struct RangeRecords {
    /// The keys that the records cover.
    pub range: SegmentRange,
    /// The height of their version.
    pub height: u64,
    /// Packed, and in key order unless they come from a genesis.
    pub records: Vec<u8>,
}

/// Writes the segment files of `ranges`, which cover the partition in key order. No log shares the
/// disk yet, so each file is synced once. The caller syncs the directory.
pub(crate) fn write_checkpoint(
    directory: &Directory,
    options: &Options,
    mut ranges: impl Iterator<Item = Result<RangeRecords>>,
    should_sort: bool,
) -> Result<Checkpoint> {
    let max_batch_bytes = options.memory_bytes / 2 / RANGE_COPY_COUNT;
    let encode_range = |mut input: RangeRecords| {
        if should_sort {
            input.records = sort_records(&input.records)?;
        }
        let limits = options.get_segment_limits();
        encode_segments(input.range, input.height, &input.records, limits)
    };
    let mut checkpoint = Checkpoint::default();
    loop {
        // The size of a batch changes neither the files nor the order of their writes.
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while batch_bytes <= max_batch_bytes
            && batch.len() < 2 * rayon::current_num_threads()
            && let Some(input) = ranges.next().transpose()?
        {
            batch_bytes += input.records.len() as u64;
            batch.push(input);
        }
        if batch.is_empty() {
            return Ok(checkpoint);
        }
        let results: Vec<_> = batch.into_par_iter().map(encode_range).collect();
        for segments in results {
            checkpoint.write_segments(directory, &segments?, 0, usize::MAX)?;
        }
    }
}

fn create_layout(context: &Context, record_count: u64) -> Result<Layout> {
    let segment_count = context.options.segment_count;
    let segment_count = segment_count.unwrap_or(Layout::choose_segment_count(record_count));
    Ok(context.identity.create_layout(segment_count)?)
}

/// Writes the segments of `ranges` at the base height, and opens them.
fn write_base_segments(
    context: &Context,
    ranges: impl Iterator<Item = Result<(SegmentRange, Vec<u8>)>>,
    should_sort: bool,
) -> Result<(Checkpoint, Store)> {
    let ranges = ranges.map(|result| {
        result.map(|(range, records)| RangeRecords {
            range,
            height: context.get_base_height(),
            records,
        })
    });
    let mut checkpoint =
        write_checkpoint(&context.directory, &context.options, ranges, should_sort)?;
    let store = load_store(context, &mut checkpoint, None)?;
    Ok((checkpoint, store))
}

fn load_genesis(context: &Context, genesis: &dyn GenesisSource) -> Result<(Checkpoint, Store)> {
    let Context {
        directory,
        identity,
        options,
        ..
    } = context;
    let record_count = genesis.estimate_record_count() / u64::from(identity.partition_count);
    let layout = create_layout(context, record_count)?;
    GenesisSpool::create(directory, layout, options.memory_bytes, genesis)
        .and_then(|spool| write_base_segments(context, spool.into_ranges(), true))
        .map_err(|error| match error {
            StorageError::Store(kiroa_trie::StoreError::MemoryLimit { .. }) => error,
            StorageError::Store(error) => report_bootstrap_error(directory, error),
            error => error,
        })
}

fn load_snapshot(context: &Context) -> Result<(Checkpoint, Store)> {
    let Context {
        directory,
        identity,
        ..
    } = context;
    // Damage must not lead to a quarantine: every replica may have the same bad copy.
    let convert_error = |error| match error {
        SnapshotError::Storage(StorageError::Store(
            error @ kiroa_trie::StoreError::Malformed { .. },
        )) => report_invalid_snapshot(directory, error),
        SnapshotError::Storage(error) if !error.is_damage() => error,
        error => report_invalid_snapshot(directory, error),
    };
    let snapshot = (directory.open_read_only(BASE_SNAPSHOT_NAME))
        .and_then(Snapshot::read_index)
        .map_err(|error| convert_error(error.into()))?;
    let version = identity.base.version;
    if snapshot.get_header() != identity.base {
        let reason = format!("{BASE_SNAPSHOT_NAME} is not of version {version}");
        return Err(report_invalid_snapshot(directory, reason));
    }
    context.check_rules(snapshot.get_rules(), context.get_base_height())?;
    let partition = identity.create_layout(1)?;
    let layout = create_layout(context, snapshot.count_partition_records(partition))?;
    let load_partition = || {
        snapshot.check_base_partition(layout)?;
        let (checkpoint, store) =
            write_base_segments(context, snapshot.iter_ranges(layout), false)?;
        let root = store.compute_root(version).map_err(StorageError::from)?;
        snapshot.check_base_root(layout, root)?;
        Ok((checkpoint, store))
    };
    load_partition().map_err(convert_error)
}

/// Stores the directory's base snapshot if it has one, or else `genesis`, as the first checkpoint.
/// It replaces any interrupted attempt.
pub(crate) fn write_base_state(
    context: &Context,
    genesis: Option<&dyn GenesisSource>,
    promised_epoch: u64,
) -> Result<(Manifest, Store)> {
    let Context {
        directory,
        identity,
        options,
        rules,
        ..
    } = context;
    // After a recovery, an unused directory is a copy from before it.
    let history_id = identity.get_first_history_id();
    context.check_history(history_id)?;
    directory.remove_files(is_data_file)?;
    let result = match (directory.contains_file(BASE_SNAPSHOT_NAME)?, genesis) {
        (true, _) => load_snapshot(context),
        (false, Some(genesis)) => load_genesis(context, genesis),
        (false, None) => Err(report_bootstrap_error(directory, "no genesis is given")),
    };
    if matches!(result, Err(StorageError::Bootstrap { .. })) {
        directory.remove_files(is_data_file)?;
    }
    let (checkpoint, store) = result?;
    let base = CommittedHeader {
        header: identity.base,
        subtree_root: store.compute_root(identity.base.version)?,
    };
    HeaderFile::new(directory, base.get_height()).write_headers(&[base])?;
    let mut writer = LogWriter::create(directory, options)?;
    if context.is_sole_voter(&context.initial_record) {
        writer.write_extent()?;
    }
    let manifest = Manifest {
        is_complete: true,
        checkpoint,
        header_count: 1,
        promised_epoch,
        record: Some(context.initial_record.clone()),
        history_id: Some(history_id),
        owner: Some(*identity),
        rules: Some(rules.clone()),
        ..Manifest::default()
    };
    manifest.write_to(directory)?;
    Ok((manifest, store))
}
