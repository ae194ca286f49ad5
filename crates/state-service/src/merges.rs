//! The merges that do not wait for a checkpoint: those of a paged store, which keep its overlay and
//! its log small, and those that replace a suspect file.

use std::time::Duration;

use kiroa_protocol::Timestamp;
use kiroa_storage::{CheckpointProgress, Storage, StorageError};
use kiroa_trie::Store;

use crate::deadlines::Deadlines;

/// Runs one urgent merge, and returns whether another one can make progress at once.
pub(crate) fn run_merge(store: &Store, storage: &Storage) -> Result<bool, StorageError> {
    let selected = store.select_merge();
    let progress = storage.step_merge(store)?;
    // A range stays selected if its overlay holds only uncommitted changes.
    let is_repeated = selected.is_some() && store.select_merge() == selected;
    Ok(matches!(progress, CheckpointProgress::Advanced { .. }) && !is_repeated)
}

pub(crate) struct MergePacer {
    retry_interval: Duration,
    next_merge_at: Timestamp,
    is_running: bool,
}

impl MergePacer {
    pub(crate) fn new(retry_interval: Duration) -> Self {
        Self {
            retry_interval,
            next_merge_at: Timestamp::ZERO,
            is_running: false,
        }
    }

    pub(crate) fn is_running(&self) -> bool {
        self.is_running
    }

    /// Returns whether to start a merge.
    pub(crate) fn poll_merge(
        &mut self,
        deadlines: &mut Deadlines,
        is_urgent: impl FnOnce() -> bool,
    ) -> bool {
        if self.is_running {
            return false;
        }
        self.is_running = is_urgent() && deadlines.poll_deadline(self.next_merge_at);
        self.is_running
    }

    /// A commit gives the next merge something to write.
    pub(crate) fn record_commit(&mut self) {
        self.next_merge_at = Timestamp::ZERO;
    }

    pub(crate) fn finish_merge(&mut self, now: Timestamp, has_progress: bool) {
        assert!(std::mem::take(&mut self.is_running), "no merge is running");
        if !has_progress {
            self.next_merge_at = now + self.retry_interval;
        }
    }
}
