//! Lookups at the committed versions that the retention limits cover, whether the store has them or a
//! load or a replay has left them only in the log. See `journal/n-split-drops-retained-versions.md`.

use std::sync::Arc;

use kiroa_protocol::ReadRefusal;
use kiroa_storage::{Storage, StorageError};
use kiroa_trie::{RestoreLimits, Store, StoreError, is_reversible};
use kiroa_types::StateVersion;

use crate::{
    error::{convert_storage_error, convert_store_error, report_store_error},
    state::LoadedState,
};

/// The versions at the time of a request, for use in a job.
pub(crate) struct RetainedVersions {
    store: Arc<Store>,
    storage: Arc<Storage>,
    limits: RestoreLimits,
}

impl RetainedVersions {
    pub(crate) fn new(state: &LoadedState) -> Self {
        Self {
            store: state.chain().store().clone(),
            storage: state.storage().clone(),
            limits: state.get_restore_limits(),
        }
    }

    /// Returns the result of `look_up`, which reads `version`.
    pub(crate) fn run_lookup<T>(
        &self,
        version: StateVersion,
        look_up: impl Fn(&Store) -> Result<T, StoreError>,
    ) -> Result<T, ReadRefusal> {
        let result = match look_up(&self.store) {
            Err(StoreError::UnknownVersion(_)) => match self.restore_version(version) {
                Ok(true) => look_up(&self.store),
                Ok(false) => return Err(ReadRefusal::VersionUnavailable),
                Err(StorageError::Store(error)) => Err(error),
                Err(error) => return Err(convert_storage_error(error)),
            },
            result => result,
        };
        result.map_err(|error| match error {
            // A replay or a pruning job has intervened, so the refusal is not final.
            StoreError::UnknownVersion(_) => ReadRefusal::NotCaughtUp,
            StoreError::Malformed { .. } => {
                tracing::error!(%version, %error, "cannot restore a version from the log");
                ReadRefusal::VersionUnavailable
            }
            error => {
                report_store_error(&self.storage, &error);
                convert_store_error(error)
            }
        })
    }

    /// Returns whether the store has `version` afterwards.
    fn restore_version(&self, version: StateVersion) -> Result<bool, StorageError> {
        let oldest_height = self.store.get_oldest_version().height;
        if version.height >= oldest_height || version.height < self.limits.min_height {
            return Ok(self.store.contains_version(version));
        }
        // A replay logs its blocks after it has applied them.
        if oldest_height >= self.storage.get_block_heights().end {
            return Err(StoreError::UnknownVersion(version).into());
        }
        let header = self.storage.read_header(version.height)?;
        let Some(header) = header.filter(|it| it.header.version == version) else {
            return Ok(false);
        };
        let read_block = |child: StateVersion| {
            let mut records = (self.storage).read_blocks(child.height..child.height + 1, 0)?;
            let record = records.pop();
            let record = record.filter(|it| it.version == child && is_reversible(&it.write_set));
            Ok::<_, StorageError>(record.map(|it| (it.base_version, it.write_set)))
        };
        let root =
            (self.store).restore_version(version, header.subtree_root, self.limits, read_block)?;
        Ok(root.is_some())
    }
}
