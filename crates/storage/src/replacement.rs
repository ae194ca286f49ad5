//! Replacing the state of a replica that no peer's log can extend.
//!
//! The transfer writes files named `replacement.*` beside the old state. Completing their manifest
//! is the commit point: a crash before it keeps the old state, and one after it the new state.

use kiroa_types::MembershipRecord;

use crate::{
    Recovered, Storage, StorageError, TransferReceiver, directory::Directory, error::Result,
    manifest::Manifest, recovery::recover, sealed::SealedFile, startup::is_data_file,
    storage::Context,
};

pub(crate) const REPLACEMENT_PREFIX: &str = "replacement.";

/// Returns whether `directory` has files of a replacement.
pub(crate) fn has_replacement(directory: &Directory) -> Result<bool> {
    Ok(!directory
        .with_prefix(REPLACEMENT_PREFIX)
        .list_files()?
        .is_empty())
}

/// Durably removes the replacement in `directory`, if there is one.
pub(crate) fn remove_replacement(directory: &Directory) -> Result<()> {
    if has_replacement(directory)? {
        let replacement = directory.with_prefix(REPLACEMENT_PREFIX);
        // Files without a manifest are void, so the order of the other removals does not matter.
        replacement.remove_files(|name| name == Manifest::NAME)?;
        replacement.remove_files(|_| true)?;
    }
    Ok(())
}

/// Returns the replacement's manifest; `None` if it is absent or damaged. A read error is returned,
/// because the manifest may be complete.
fn read_manifest(replacement: &Directory) -> Result<Option<Manifest>> {
    match Manifest::read_from(replacement) {
        Err(error) if error.is_damage() => Ok(None),
        result => result,
    }
}

/// As [`read_manifest`], for the replacement beside the state in `directory`.
pub(crate) fn read_replacement_manifest(directory: &Directory) -> Result<Option<Manifest>> {
    read_manifest(&directory.with_prefix(REPLACEMENT_PREFIX))
}

/// Moves a complete replacement into the position of the old state, and returns its manifest. It
/// continues a call that a crash interrupted.
pub(crate) fn install_complete_replacement(directory: &Directory) -> Result<Option<Manifest>> {
    let replacement = directory.with_prefix(REPLACEMENT_PREFIX);
    let Some(manifest) = read_manifest(&replacement)?.filter(|manifest| manifest.is_complete)
    else {
        return Ok(None);
    };
    // The old manifest is removed last, so the data files are the old ones exactly while it exists.
    if directory.contains_file(Manifest::NAME)? {
        directory.remove_files(is_data_file)?;
        directory.remove_files(|name| name == Manifest::NAME)?;
    }
    let names = replacement.list_files()?;
    let stages: [fn(&str) -> bool; 2] = [is_data_file, |name| name == Manifest::NAME];
    for is_selected in stages {
        for name in names.iter().filter(|name| is_selected(name)) {
            directory.rename_file(&replacement.qualify_name(name), name)?;
        }
        directory.sync_entries()?;
    }
    Ok(Some(manifest))
}

impl Storage {
    /// Begins or continues the transfer of a replacement. This handle stays usable.
    pub fn open_replacement(&self) -> Result<TransferReceiver> {
        let context = Context {
            directory: self.context.directory.with_prefix(REPLACEMENT_PREFIX),
            ..self.context.clone()
        };
        let history_id = self.get_history_id();
        let result = read_manifest(&context.directory).and_then(|manifest| {
            TransferReceiver::resume(context.clone(), manifest.unwrap_or_default(), history_id)
        });
        match result {
            Err(error) if error.is_unreadable() => {
                self.discard_replacement()?;
                TransferReceiver::resume(context, Manifest::default(), history_id)
            }
            result => result,
        }
    }

    /// Removes the files of an unfinished replacement, whose receiver must be dropped.
    pub fn discard_replacement(&self) -> Result<()> {
        remove_replacement(&self.context.directory)
    }

    /// Closes this handle, verifies the finished transfer of `receiver`, which came from
    /// [`Self::open_replacement`], and only then replaces the state with it. On
    /// [`StorageError::InvalidTransfer`] the directory still
    /// opens with the old state.
    ///
    /// The new state keeps the promised epoch and the membership record, as it would if it had fetched
    /// the same blocks. Without a record, it would count as the copy of a replica that lost its disk.
    pub fn install_replacement(&self, mut receiver: TransferReceiver) -> Result<Recovered> {
        self.hand_over_promise(&mut receiver)?;
        if receiver.get_history_id() != self.get_history_id() {
            let reason = format!("it belongs to history {}", receiver.get_history_id());
            return Err(StorageError::InvalidTransfer(reason));
        }
        self.replace_state(receiver, self.get_record())
    }

    /// As [`Self::install_replacement`], for the result of [`Self::prepare_rollback`]. The new state has
    /// `record`.
    pub fn install_rollback(
        &self,
        mut receiver: TransferReceiver,
        record: Option<MembershipRecord>,
    ) -> Result<Recovered> {
        self.hand_over_promise(&mut receiver)?;
        self.replace_state(receiver, record)
    }

    fn hand_over_promise(&self, receiver: &mut TransferReceiver) -> Result<()> {
        receiver.promise_epoch(self.close_handle("the state is being replaced")?)
    }

    fn replace_state(
        &self,
        mut receiver: TransferReceiver,
        record: Option<MembershipRecord>,
    ) -> Result<Recovered> {
        receiver.set_record(record);
        let Recovered { store, .. } = receiver.finish()?;
        let directory = &self.context.directory;
        let manifest = install_complete_replacement(directory)?;
        let manifest = manifest
            .ok_or_else(|| directory.report_damage("the replacement's manifest is missing"))?;
        recover(&self.context, manifest, std::sync::Arc::into_inner(store))
    }
}
