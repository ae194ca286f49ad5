//! The delay between a request to stop and the stop.
//!
//! A voter that restarts beside a silent one leaves its partition without a quorum, unless the
//! leader has demoted the silent one first. So the voter keeps working until that has happened.

use std::time::Duration;

use kiroa_protocol::{LEADER_LEASE, RequestId, Timestamp};
use kiroa_types::{MembershipRecord, VoterAnswer, VoterSet};

use crate::{deadlines::Deadlines, survey::PeerSurvey};

/// A replica stops this long after the request at the latest. That covers the silence before a
/// demotion, and an election before it.
pub const MAX_STOP_DELAY: Duration = Duration::from_secs(4);

#[derive(Default)]
enum Phase {
    #[default]
    Running,
    Requested(RequestId),
    Stopped,
}

#[derive(Default)]
pub(crate) struct Stop {
    phase: Phase,
    /// Until this time, some coordinator counts as running.
    coordinator_deadline: Timestamp,
}

impl Stop {
    pub(crate) fn is_requested(&self) -> bool {
        matches!(self.phase, Phase::Requested(_))
    }

    /// Returns whether the replica must never again vote, promise or report.
    pub(crate) fn is_stopped(&self) -> bool {
        matches!(self.phase, Phase::Stopped)
    }

    /// Records a heartbeat of any coordinator. A standby counts, because it may soon lead.
    pub(crate) fn record_heartbeat(&mut self, now: Timestamp) {
        self.coordinator_deadline = now + LEADER_LEASE;
    }

    /// Records the request `id`, or returns false if it is not the first.
    pub(crate) fn record_request(&mut self, id: RequestId) -> bool {
        let is_first = matches!(self.phase, Phase::Running);
        if is_first {
            self.phase = Phase::Requested(id);
        }
        is_first
    }

    /// Returns the request once replica `own_index` stops. `survey` began with that request, and
    /// `record` is the synced one of a verified replica.
    pub(crate) fn poll_stop(
        &mut self,
        deadlines: &mut Deadlines,
        survey: &PeerSurvey,
        record: Option<&MembershipRecord>,
        own_index: u16,
    ) -> Option<RequestId> {
        let Phase::Requested(id) = self.phase else {
            return None;
        };
        let is_running = |voter| voter == own_index || survey.has_answer(voter);
        let predict_answer = |voter| match (is_running(voter), survey.is_verified(voter)) {
            (false, _) => VoterAnswer::Silent,
            (true, false) => VoterAnswer::Unverified { min_tolerance: 0 },
            (true, true) => VoterAnswer::Verified,
        };
        if let Some(record) = record.filter(|record| record.is_voter(own_index))
            && !record.has_quorum(predict_answer)
            && (can_demote(record, is_running) || !survey.poll_elapsed(deadlines, LEADER_LEASE))
            && !deadlines.poll_deadline(self.coordinator_deadline)
            && !survey.poll_elapsed(deadlines, MAX_STOP_DELAY)
        {
            return None;
        }
        self.phase = Phase::Stopped;
        Some(id)
    }
}

/// Returns whether a leader can remove from `record` a voter for which `is_running` is false.
fn can_demote(record: &MembershipRecord, is_running: impl Fn(u16) -> bool) -> bool {
    let can_shrink = |set: &VoterSet| {
        let mut remainder = set.clone();
        if let Some(voter) = set.voters.iter().find(|&&voter| !is_running(voter)) {
            remainder.voters.remove(voter);
        }
        remainder.is_valid()
    };
    record.has_majority(&is_running) && record.list_sets().any(can_shrink)
}
