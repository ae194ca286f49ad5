//! Lookups at the committed versions that the retention limits cover, whether the store has them or a
//! load or a replay has left them only in the log. See `journal/n-split-drops-retained-versions.md`.

use std::{sync::Arc, task::Poll};

use kiroa_protocol::ReadRefusal;
use kiroa_storage::{Storage, StorageError};
use kiroa_trie::{Restoration, RestoreLimits, Store, StoreError, is_reversible};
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
    /// `limits` apply only to the versions below this height.
    oldest_height: u64,
    restoration: Option<Restoration>,
}

impl RetainedVersions {
    pub(crate) fn new(state: &LoadedState) -> Self {
        Self {
            store: state.chain().store().clone(),
            storage: state.storage().clone(),
            limits: state.get_restore_limits(),
            oldest_height: state.chain().store().get_oldest_version().height,
            restoration: None,
        }
    }

    /// Returns the result of `look_up`, which reads `version`, or takes one step of its restoration.
    pub(crate) fn poll_lookup<T>(
        &mut self,
        version: StateVersion,
        look_up: impl Fn(&Store) -> Result<T, StoreError>,
    ) -> Poll<Result<T, ReadRefusal>> {
        let result = match look_up(&self.store) {
            Err(StoreError::UnknownVersion(_)) => match self.step_restoration(version) {
                Ok(Poll::Pending) => return Poll::Pending,
                Ok(Poll::Ready(result)) => {
                    self.restoration = None;
                    result?;
                    look_up(&self.store)
                }
                Err(StorageError::Store(error)) => Err(error),
                Err(error) => return Poll::Ready(Err(convert_storage_error(error))),
            },
            result => result,
        };
        Poll::Ready(result.map_err(|error| match error {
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
        }))
    }

    /// The last step succeeds if the store has `version` afterwards.
    fn step_restoration(
        &mut self,
        version: StateVersion,
    ) -> Result<Poll<Result<(), ReadRefusal>>, StorageError> {
        let finish = |is_retained: bool| {
            is_retained
                .then_some(())
                .ok_or(ReadRefusal::VersionUnavailable)
        };
        let oldest_height = self.store.get_oldest_version().height;
        if version.height >= oldest_height
            || version.height < self.limits.min_height
            || self.limits.max_bytes == 0
        {
            return Ok(finish(self.store.contains_version(version)).into());
        }
        // Outdated limits would restore what has just been pruned. A replay logs its blocks after it
        // has applied them.
        if oldest_height != self.oldest_height
            || oldest_height >= self.storage.get_block_heights().end
        {
            return Err(StoreError::UnknownVersion(version).into());
        }
        let header = self.storage.read_header(version.height)?;
        let Some(header) = header.filter(|it| it.header.version == version) else {
            return Ok(finish(false).into());
        };
        // A lookup that waited for another one's restoration would hold a query thread.
        self.restoration = (self.restoration.take()).or_else(|| self.store.begin_restoration());
        let Some(restoration) = &mut self.restoration else {
            return Ok(Err(ReadRefusal::Overloaded).into());
        };
        let read_block = |child: StateVersion| {
            let mut records = (self.storage).read_blocks(child.height..child.height + 1, 0)?;
            let record = records.pop();
            let record = record.filter(|it| it.version == child && is_reversible(&it.write_set));
            Ok::<_, StorageError>(record.map(|it| (it.base_version, it.write_set)))
        };
        let (root, limits) = (header.subtree_root, self.limits);
        let step = (self.store).step_restoration(restoration, version, root, limits, read_block)?;
        Ok(step.map(|root| finish(root.is_some())))
    }
}
