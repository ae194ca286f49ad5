//! Slices that a coordinator forwarded while the rest of their block was still arriving.

use std::{collections::VecDeque, sync::Arc};

use kiroa_protocol::ForwardedSliceId;

use crate::verification::{Verification, estimate_retained_bytes};

/// Bound on the memory of the entries. An attempt whose slice is evicted times out and is retried.
const MAX_FORWARDED_BYTES: usize = 512 << 20;

struct Entry {
    id: ForwardedSliceId,
    height: u64,
    /// `None` once an assignment has taken it. The entry remains to identify duplicates.
    verification: Option<Arc<Verification>>,
    /// Whether its verification jobs were queued on arrival.
    is_started: bool,
}

impl Entry {
    fn count_bytes(&self) -> usize {
        (self.verification.as_ref()).map_or(estimate_retained_bytes(0), |it| it.byte_count)
    }
}

/// Holds each slice until an assignment names it or its height commits.
#[derive(Default)]
pub(crate) struct ForwardedSlices {
    /// Oldest first.
    entries: VecDeque<Entry>,
}

impl ForwardedSlices {
    pub(crate) fn has_received(&self, id: ForwardedSliceId) -> bool {
        self.entries.iter().any(|entry| entry.id == id)
    }

    pub(crate) fn insert_slice(
        &mut self,
        id: ForwardedSliceId,
        height: u64,
        verification: Arc<Verification>,
        is_started: bool,
    ) {
        self.entries.push_back(Entry {
            id,
            height,
            verification: Some(verification),
            is_started,
        });
        let mut byte_count = self.count_bytes();
        while byte_count > MAX_FORWARDED_BYTES
            && let Some(oldest) = self.entries.pop_front()
        {
            byte_count -= oldest.count_bytes();
        }
    }

    /// Returns the slice, and whether its verification was started.
    pub(crate) fn take_slice(&mut self, id: ForwardedSliceId) -> Option<(Arc<Verification>, bool)> {
        let entry = self.entries.iter_mut().find(|entry| entry.id == id)?;
        Some((entry.verification.take()?, entry.is_started))
    }

    pub(crate) fn prune_entries(&mut self, committed_height: u64) {
        self.entries.retain(|entry| entry.height > committed_height);
    }

    pub(crate) fn count_bytes(&self) -> usize {
        self.entries.iter().map(Entry::count_bytes).sum()
    }
}
