//! Reading segments of a store that keeps committing and pruning.

use kiroa_trie::{Store, StoreError};
use kiroa_types::StateVersion;

use super::Storage;

/// Asks the owner of the store to retain the versions from `height` on, until it is dropped.
struct HeightPin<'a> {
    storage: &'a Storage,
    height: u64,
}

impl Drop for HeightPin<'_> {
    fn drop(&mut self) {
        let mut heights = self.storage.pinned_heights.lock();
        let index = heights.iter().position(|&height| height == self.height);
        heights.swap_remove(index.expect("each pin has an entry"));
    }
}

impl Storage {
    /// Returns the lowest height that the store must retain for a running export. Does not block.
    pub fn get_pinned_height(&self) -> Option<u64> {
        self.pinned_heights.lock().iter().min().copied()
    }

    /// Returns the result of `export` for the version `committed`. If `store` prunes that version
    /// meanwhile, the export may take longer than any version is retained, so it is repeated at a
    /// later committed version that is [pinned](Self::get_pinned_height).
    pub fn run_export<T>(
        &self,
        store: &Store,
        mut committed: StateVersion,
        mut export: impl FnMut(StateVersion) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let mut pin = None;
        loop {
            match export(committed) {
                Err(StoreError::UnknownVersion(_))
                    if store.get_oldest_version().height > committed.height => {}
                result => return result,
            }
            let logged = self.get_committed().header.version;
            pin.get_or_insert_with(|| {
                self.pinned_heights.lock().push(logged.height);
                HeightPin {
                    storage: self,
                    height: logged.height,
                }
            });
            // The store may be pruned to a committed version whose header is not logged yet.
            committed = logged.max(store.get_oldest_version());
        }
    }
}
