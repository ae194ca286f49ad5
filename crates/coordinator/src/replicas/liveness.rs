//! Since when a replica has been of no use, whether it answers or not. Demotions, spares and the status
//! all depend on this. See `journal/f125-voters-are-judged-by-progress.md`.

use std::time::Duration;

use kiroa_protocol::{CommitLag, ReplicaStatus, Timestamp};

use super::{get_watermark, is_verified};
use crate::timing::TIMING;

#[derive(Default)]
pub(super) struct Liveness {
    /// The incarnation of the last status that showed progress, and the send time of its heartbeat.
    last_progress: Option<(u64, Timestamp)>,
    /// The restarts, silences and stalls from which it has returned since it last kept up.
    failure_count: u32,
    is_advancing: bool,
    lag: CommitLag,
}

impl Liveness {
    pub(super) fn record_status(
        &mut self,
        status: &ReplicaStatus,
        committed_height: u64,
        is_member: bool,
    ) {
        let sent_at = Duration::from_nanos(status.heartbeat.sequence);
        (self.lag).record_heights(sent_at, get_watermark(status), committed_height);
        self.is_advancing = false;
        if status.is_stalled {
            return;
        }
        let has_failed = self.last_progress.is_some_and(|(incarnation, time)| {
            incarnation != status.incarnation || sent_at >= time + TIMING.demotion_timeout
        });
        // A replica outside the record gets no blocks, so it has nothing to catch up with.
        let keeps_up = !is_member || (is_verified(status) && !self.lag.is_lagging());
        self.failure_count = match keeps_up {
            true => 0,
            false => self.failure_count.saturating_add(has_failed.into()),
        };
        // A replica that fails again before it has caught up may do so for ever, as in a crash loop or
        // behind a link that the outputs saturate. Only catching up then ends its silence.
        self.is_advancing = self.failure_count <= 1;
        if self.is_advancing {
            self.last_progress = Some((status.incarnation, sent_at));
        }
    }

    pub(super) fn responsive_at(&self) -> Timestamp {
        self.last_progress.map_or(Timestamp::ZERO, |(_, time)| time)
    }

    pub(super) fn is_advancing(&self) -> bool {
        self.is_advancing
    }

    pub(super) fn is_lagging(&self) -> bool {
        self.lag.is_lagging()
    }
}
