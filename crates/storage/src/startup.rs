//! Deciding what a directory holds, loading genesis, and quarantining damaged files.

use std::{collections::BTreeSet, path::Path, sync::Arc};

use kiroa_types::GenesisSource;

use crate::{
    BASE_SNAPSHOT_NAME, Disk, Identity, Options, Recovered, ReplicaConfig, StorageError,
    TransferReceiver,
    base_state::write_base_state,
    checkpoint::Checkpoint,
    directory::Directory,
    error::Result,
    genesis::is_spool_file,
    headers::HEADER_FILE_NAME,
    log::{LogExtent, Salvage, is_block_file, parse_segment_name},
    manifest::Manifest,
    migration::is_obsolete_file,
    ownership::{check_ownership, report_marker_conflict},
    recovery::recover,
    replacement::{REPLACEMENT_PREFIX, install_complete_replacement, remove_replacement},
    sealed::SealedFile,
    segment_file,
    storage::Context,
};

/// An empty file that permits one load of the base state.
pub(crate) const MARKER_NAME: &str = "bootstrap";
const QUARANTINE_PREFIX: &str = "damaged.";

/// The result of [`open`].
#[derive(Debug)]
pub enum Opened {
    /// The directory holds a state.
    Recovered(Box<Recovered>),
    /// The directory holds no state, or part of a transfer. The state must come from a peer.
    Empty(Box<TransferReceiver>),
}

pub(crate) fn is_data_file(name: &str) -> bool {
    name == HEADER_FILE_NAME
        || name == Salvage::NAME
        || name == LogExtent::NAME
        || segment_file::parse_name(name).is_some()
        || is_spool_file(name)
        || parse_segment_name(name).is_some()
        || is_block_file(name)
        || is_obsolete_file(name)
}

fn is_state_file(name: &str) -> bool {
    name == Manifest::NAME || is_data_file(name)
}

pub(crate) fn report_bootstrap_error(directory: &Directory, reason: impl ToString) -> StorageError {
    StorageError::Bootstrap {
        path: directory.get_path(),
        reason: reason.to_string(),
        is_snapshot_invalid: false,
    }
}

/// Removes the marker and the base snapshot, if the directory has the marker.
pub(crate) fn remove_bootstrap_files(directory: &Directory) -> Result<()> {
    if directory.contains_file(MARKER_NAME)? {
        directory.remove_files(|name| name == BASE_SNAPSHOT_NAME)?;
        directory.remove_files(|name| name == MARKER_NAME)?;
    }
    Ok(())
}

/// Checks the stored identity, or stores `identity` if the directory has neither one nor a state.
fn claim_directory(directory: &Directory, identity: &Identity) -> Result<()> {
    identity.create_layout(1)?;
    match Identity::read_from(directory)? {
        Some(stored) => identity.check_against(&stored, directory),
        None if directory
            .list_files()?
            .iter()
            .any(|name| is_state_file(name)) =>
        {
            Err(directory.report_damage("the identity file is missing"))
        }
        None => identity.write_to(directory),
    }
}

/// Makes durable what a start may rely on. A copy of the directory leaves every file unsynced, and
/// a killed process its renames.
fn sync_stored_files(directory: &Directory) -> Result<()> {
    let mut names = directory.list_files()?;
    names.retain(|name| {
        let own_name = name.strip_prefix(REPLACEMENT_PREFIX).unwrap_or(name);
        own_name == Identity::NAME || is_state_file(own_name)
    });
    directory.sync_files(&names)?;
    directory.sync_entries()
}

/// Permits the next [`open`] of a directory without state to load the base state. Only the
/// creation of a cluster may call this: on a replaced disk it would start a second history.
pub fn write_bootstrap_marker(disk: Arc<dyn Disk>, identity: &Identity) -> Result<()> {
    let directory = Directory::new(disk);
    if directory
        .list_files()?
        .iter()
        .any(|name| is_state_file(name))
    {
        return Err(report_bootstrap_error(
            &directory,
            "it already holds a state",
        ));
    }
    claim_directory(&directory, identity)?;
    directory.create_file(MARKER_NAME)?.sync_data()?;
    directory.sync_entries()
}

/// Returns whether [`open`] may need a genesis source.
pub fn has_bootstrap_marker(disk: Arc<dyn Disk>) -> Result<bool> {
    Directory::new(disk).contains_file(MARKER_NAME)
}

/// Returns whether [`open`] will read its genesis source for the directory `path`. It takes no
/// lock, because a directory that does not need the genesis never needs it again.
pub fn is_genesis_needed(path: &Path) -> bool {
    let has_file = |name| path.join(name).exists();
    has_file(MARKER_NAME) && !has_file(Manifest::NAME) && !has_file(BASE_SNAPSHOT_NAME)
}

/// Returns the number of files that [`quarantine_damaged_files`] has left in the directory `path`;
/// 0 if the directory is not readable.
pub fn count_quarantined_files(path: &Path) -> u64 {
    (std::fs::read_dir(path).into_iter().flatten().flatten())
        .filter(|entry| (entry.file_name().to_string_lossy()).starts_with(QUARANTINE_PREFIX))
        .count() as u64
}

/// Opens a replica's directory after any crash. `genesis` supplies the records of
/// the base state, and is used only if the directory has a bootstrap marker and no
/// [`BASE_SNAPSHOT_NAME`] file. `config.rules` must equal the stored ones for every block in the directory,
/// and replace them: the caller may append only blocks that were executed under them.
pub fn open(
    disk: Arc<dyn Disk>,
    config: &ReplicaConfig,
    options: &Options,
    genesis: Option<&dyn GenesisSource>,
) -> Result<Opened> {
    open_with_checkpoint(Context::new(disk, config, options), config, genesis, None)
}

/// As [`open`], with the segment files of `checkpoint` in place of those in the manifest.
pub(crate) fn open_with_checkpoint(
    context: Context,
    config: &ReplicaConfig,
    genesis: Option<&dyn GenesisSource>,
    checkpoint: Option<Checkpoint>,
) -> Result<Opened> {
    let identity = &config.identity;
    let directory = &context.directory;
    let has_marker = directory.contains_file(MARKER_NAME)?;
    // Beside a marker, only files with this identity may be quarantined or called foreign.
    let convert_error = |error: StorageError| match error {
        StorageError::Foreign { .. } if has_marker => report_marker_conflict(directory, error),
        _ if has_marker && error.is_unreadable() => report_marker_conflict(directory, error),
        _ => error,
    };
    let read_error = check_ownership(&context, has_marker).map_err(convert_error)?;
    claim_directory(directory, identity)?;
    // Only now, so that a foreign directory is not quarantined for it.
    read_error.map_or(Ok(()), Err)?;
    sync_stored_files(directory)?;
    install_complete_replacement(directory)?;
    let (manifest, store) = match Manifest::read_from(directory)? {
        // The replica has only made promises since it refused its base snapshot.
        Some(manifest)
            if has_marker
                && manifest.header_count == 0
                && directory.contains_file(BASE_SNAPSHOT_NAME)? =>
        {
            let (manifest, store) = write_base_state(&context, None, manifest.promised_epoch)?;
            (manifest, Some(store))
        }
        Some(mut manifest) => {
            manifest.checkpoint = checkpoint.unwrap_or(manifest.checkpoint);
            (manifest, None)
        }
        None if has_marker => {
            let (manifest, store) = write_base_state(&context, genesis, 0)?;
            (manifest, Some(store))
        }
        None if directory
            .list_files()?
            .iter()
            .any(|name| is_data_file(name)) =>
        {
            return Err(directory.report_damage("the manifest is missing"));
        }
        None => (Manifest::default(), None),
    };
    let is_owner_missing = manifest.owner.is_none();
    if !manifest.is_complete {
        // Recovery checks a complete state. The rest of a transfer comes from a peer with `rules`.
        let header_height = manifest
            .header_count
            .checked_sub(1)
            .map_or(0, |index| context.get_base_height().saturating_add(index));
        context.check_rules(manifest.rules.as_ref(), header_height)?;
    }
    let recovered = (manifest.is_complete)
        .then(|| recover(&context, manifest.clone(), store))
        .transpose()
        .map_err(|error| match is_owner_missing {
            true => convert_error(error),
            false => error,
        })?;
    // An earlier release then refuses the directory. It would take new log frames for damage.
    identity.raise_version(directory, context.directory_version)?;
    remove_bootstrap_files(directory)?;
    Ok(match recovered {
        Some(recovered) => Opened::Recovered(recovered.into()),
        None => {
            remove_replacement(directory)?;
            Opened::Empty(TransferReceiver::resume(context, manifest, config.history_id)?.into())
        }
    })
}

/// Opens as empty a directory whose base snapshot [`open`] has just refused. The marker stays until
/// a peer's state begins to arrive, so that a later start can load a corrected file.
pub fn open_without_base(
    disk: Arc<dyn Disk>,
    config: &ReplicaConfig,
    options: &Options,
) -> Result<TransferReceiver> {
    let context = Context::new(disk, config, options);
    let identity = &config.identity;
    identity.raise_version(&context.directory, context.directory_version)?;
    let manifest = Manifest::read_from(&context.directory)?;
    TransferReceiver::resume(context, manifest.unwrap_or_default(), config.history_id)
}

/// Returns whether the replica may be the sole voter of its membership record, and so have the only
/// copy of committed blocks. It works on a damaged directory.
pub fn may_be_sole_voter(disk: Arc<dyn Disk>, config: &ReplicaConfig) -> Result<bool> {
    let context = Context::new(disk, config, &Options::default());
    let manifest = Manifest::read_from(&context.directory).ok().flatten();
    // Earlier formats have the initial voters, and list none.
    let record = manifest.and_then(|manifest| manifest.record);
    let record = record.filter(|record| !record.set.voters.is_empty());
    // The extent is stored before such a record is logged, which the manifest may not have yet.
    Ok(
        context.is_sole_voter(record.as_ref().unwrap_or(&context.initial_record))
            || context.directory.contains_file(LogExtent::NAME)?,
    )
}

/// Returns the name of the file `name` in the quarantine with `number`, which counts from 1.
fn format_quarantined_name(number: u64, name: &str) -> String {
    match number {
        1 => format!("{QUARANTINE_PREFIX}{name}"),
        _ => format!("{QUARANTINE_PREFIX}{number}.{name}"),
    }
}

fn parse_quarantine_number(name: &str) -> Option<u64> {
    let prefix = name.strip_prefix(QUARANTINE_PREFIX)?.split('.').next()?;
    Some(prefix.parse::<u32>().map_or(1, u64::from))
}

/// Renames a damaged replica's files to `damaged.NAME`, so that the directory opens as
/// [`Opened::Empty`]. An earlier quarantine may be the last copy of some blocks, so it stays (P3), and
/// the later ones are named `damaged.2.NAME` and so on.
/// No [`Storage`](crate::Storage) may be writing to the directory. After a crash in this call the
/// directory opens as damaged or as empty.
pub fn quarantine_damaged_files(disk: Arc<dyn Disk>) -> Result<()> {
    let directory = Directory::new(disk);
    let names = BTreeSet::from_iter(directory.list_files()?);
    directory.remove_files(|name| name == MARKER_NAME)?;
    // Files without a manifest are void, so each manifest moves before its data files.
    let stages: [fn(&str) -> bool; 4] = [
        |name| name.strip_prefix(REPLACEMENT_PREFIX) == Some(Manifest::NAME),
        |name| name == Manifest::NAME,
        |name| is_data_file(name.strip_prefix(REPLACEMENT_PREFIX).unwrap_or(name)),
        |name| name == Identity::NAME || name == BASE_SNAPSHOT_NAME,
    ];
    let stages =
        stages.map(|is_selected| Vec::from_iter(names.iter().filter(|it| is_selected(it))));
    // Unless it has one of the names, the last quarantine is that of an interrupted call.
    let numbers = names
        .iter()
        .filter_map(|name| parse_quarantine_number(name));
    let last_number = numbers.max().unwrap_or(1);
    let is_taken = |name: &&String| names.contains(&format_quarantined_name(last_number, name));
    let number = last_number + u64::from(stages.iter().flatten().any(is_taken));
    for stage in stages {
        for name in stage {
            directory.rename_file(name, &format_quarantined_name(number, name))?;
        }
        directory.sync_entries()?;
    }
    Ok(())
}
