//! Checking that the state in a directory is that of its `identity`.
//!
//! Copying a host bundle over a used directory replaces `identity` and adds the bootstrap marker,
//! and leaves the other files. So the manifest names its owner too. No function here writes.

use crate::{
    BASE_SNAPSHOT_NAME, Identity, StorageError,
    directory::Directory,
    error::Result,
    genesis::is_spool_file,
    headers::{HEADER_FILE_NAME, HeaderFile, SLOT_BYTES},
    log::{LogExtent, parse_segment_name},
    manifest::Manifest,
    migration::CHECKPOINT_FILE_NAMES,
    replacement::{has_replacement, read_replacement_manifest},
    sealed::SealedFile,
    segment_file,
    startup::{MARKER_NAME, is_data_file},
    storage::Context,
};

/// Returns the error for a marker beside files that may be another cluster's.
pub(crate) fn report_marker_conflict(
    directory: &Directory,
    cause: impl std::fmt::Display,
) -> StorageError {
    StorageError::Bootstrap {
        path: directory.get_path(),
        reason: format!(
            "the marker `{MARKER_NAME}` of a host bundle is beside files of an earlier start \
             ({cause}). For a new or restored cluster, move this directory away and install the \
             bundle again. Only if these files belong to the cluster of the bundle, delete \
             `{MARKER_NAME}` and any `{BASE_SNAPSHOT_NAME}` instead"
        ),
        is_snapshot_invalid: false,
    }
}

/// Fails unless the state files belong to `context.identity`. With `has_marker`, files that name
/// no owner must be those of an interrupted load of the base state. Returns the read error of
/// a manifest whose owner is therefore unchecked.
pub(crate) fn check_ownership(context: &Context, has_marker: bool) -> Result<Option<StorageError>> {
    let directory = &context.directory;
    let mut read_error = None;
    let mut defer_error = |result: Result<Option<Manifest>>| match result {
        Err(error) if error.is_damage() => Ok(None),
        Err(error) if error.is_unreadable() => {
            read_error = Some(error);
            Ok(None)
        }
        result => result,
    };
    let manifests = [
        defer_error(Manifest::read_from(directory))?,
        defer_error(read_replacement_manifest(directory))?,
    ];
    let mut owners = manifests
        .iter()
        .flatten()
        .filter_map(|manifest| manifest.owner);
    if owners.clone().next().is_some() {
        owners.try_for_each(|owner| context.identity.check_against(&owner, directory))?;
        return Ok(read_error);
    }
    check_base_header(context)?;
    if has_marker && !is_unused(directory, manifests[0].as_ref())? {
        return Err(report_marker_conflict(directory, "they name no cluster"));
    }
    Ok(read_error)
}

/// Compares the first stored header, unless it is damaged, with the base of the identity.
fn check_base_header(context: &Context) -> Result<()> {
    let Context {
        directory,
        identity,
        ..
    } = context;
    match HeaderFile::new(directory, context.get_base_height()).read_first_header() {
        Ok(first) => {
            let stored = Identity {
                base: first.header,
                ..*identity
            };
            identity.check_against(&stored, directory)
        }
        Err(error) if error.is_unreadable() => Ok(()),
        Err(error) => Err(error),
    }
}

/// Returns whether the directory has at most the base state: no promise, block or transfer.
fn is_unused(directory: &Directory, manifest: Option<&Manifest>) -> Result<bool> {
    for name in directory
        .list_files()?
        .iter()
        .filter(|name| is_data_file(name))
    {
        let length = directory.open_file(name)?.get_length()?;
        let is_of_first_load = name == CHECKPOINT_FILE_NAMES[0]
            || segment_file::parse_name(name).is_some()
            || is_spool_file(name)
            || (name == LogExtent::NAME
                && LogExtent::read_if_valid(directory)? == Some(LogExtent::default()))
            || (name == HEADER_FILE_NAME && length <= SLOT_BYTES as u64)
            || (parse_segment_name(name) == Some(0) && length == 0);
        if !is_of_first_load {
            return Ok(false);
        }
    }
    let is_initial = |manifest: &Manifest| manifest.is_complete && manifest.promised_epoch == 0;
    Ok(manifest.is_none_or(is_initial) && !has_replacement(directory)?)
}
