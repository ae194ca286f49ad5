//! Whether the replica advances. See `journal/f125-voters-are-judged-by-progress.md`.
//!
//! A replica that answers heartbeats may still be useless: any of its jobs can hang, and its peers can
//! be out of reach. So this measures the outcome instead of each cause.

use kiroa_protocol::{CommitLag, PROGRESS_TIMEOUT, Timestamp, VotingStatus};

use crate::{catch_up::CatchUp, epochs::Epochs, lease::Lease, slot::StateSlot};

/// The counters of the work that brings the replica closer to the leader's watermark. Work that
/// continues beside a hung job, such as probes, scrubbing and queries, changes none of them.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Work {
    #[default]
    Unknown,
    /// Without a state, only the load or the transfer uses the disk.
    Loading {
        disk_call_count: u64,
    },
    Replaying {
        log_bytes: u64,
    },
    Committing {
        height: u64,
        block_read_count: u64,
        /// A full store stages nothing before a merge.
        merged_bytes: u64,
        stored_piece_count: u64,
    },
}

fn measure_work(slot: &StateSlot, catch_up: &CatchUp) -> Work {
    match slot.get_loaded() {
        None => Work::Loading {
            disk_call_count: slot.count_disk_calls(),
        },
        Some(state) if state.is_replaying() => Work::Replaying {
            log_bytes: state.storage().count_log_bytes(),
        },
        Some(state) => Work::Committing {
            height: state.chain().get_watermark().height,
            block_read_count: state.chain().store().count_block_reads(),
            merged_bytes: state.storage().count_merged_bytes(),
            stored_piece_count: catch_up.stored_piece_count(),
        },
    }
}

#[derive(Default)]
pub(crate) struct Progress {
    work: Work,
    /// When the replica last advanced, or had nothing to catch up with.
    advanced_at: Timestamp,
    is_stalled: bool,
    lag: CommitLag,
}

impl Progress {
    pub(crate) fn observe_replica(
        &mut self,
        now: Timestamp,
        slot: &StateSlot,
        epochs: &Epochs,
        lease: &Lease,
        catch_up: &CatchUp,
    ) {
        let state = slot.get_loaded();
        let height = state.map(|it| it.chain().get_watermark().height);
        let committed_height = epochs.leader().map(|it| it.committed.height);
        // Without heartbeats, the leader may be far beyond its last known height.
        if let Some(committed_height) = committed_height.filter(|_| !lease.is_expired()) {
            (self.lag).record_heights(now, height.unwrap_or(0), committed_height);
        }
        // A majority has done the work of a committed block, so no block is too large for this test.
        let is_behind =
            slot.get_voting_status() == VotingStatus::Loading || height < committed_height;
        // Records keep arriving behind one whose job hangs.
        let is_receiving = catch_up.is_reply_arriving()
            && state.is_none_or(|it| it.fetched().get_last_version().is_none());
        let work = measure_work(slot, catch_up);
        if std::mem::replace(&mut self.work, work) != work || is_receiving || !is_behind {
            self.advanced_at = now;
        }
        self.is_stalled = now >= self.advanced_at + PROGRESS_TIMEOUT
            || state.is_some_and(|it| it.log().is_stalled(now));
    }

    /// Returns [`kiroa_protocol::ReplicaStatus::is_stalled`], as of the last pass.
    pub(crate) fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    /// Returns whether commits could rely on the replica without a long wait.
    pub(crate) fn is_current(&self) -> bool {
        !self.is_stalled && !self.lag.is_lagging()
    }
}
