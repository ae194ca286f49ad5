//! The delay between a request to stop and the stop.
//!
//! A voter that restarts beside a silent one leaves its partition without a quorum, unless the
//! leader has demoted the silent one first. So the voter keeps working until that has happened.
//! A peer that stops too may never return, so it counts as silent. Each survey begins after its own
//! request, so at least one of two stopping voters learns of the other.
//!
//! A stop completes the repair of damaged files. If that needs a peer, the replica works again until it
//! has the peer's records. To the other nodes the time between was a pause.

use std::time::Duration;

use kiroa_protocol::{LEADER_LEASE, RequestId, Timestamp};
use kiroa_trie::SegmentRange;
use kiroa_types::{MembershipRecord, VoterAnswer, VoterSet};

use crate::{deadlines::Deadlines, survey::PeerSurvey};

/// A replica stops this long after the request at the latest. That covers the restart of a
/// coordinator, its election and a demotion.
pub const MAX_STOP_DELAY: Duration = Duration::from_secs(4);

/// Time for which a stop waits for a peer's copy of one damaged range.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(5);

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
    is_demotion_awaited: bool,
    /// The damaged range for which the stop waits, and until when.
    awaited_repair: Option<(SegmentRange, Timestamp)>,
}

impl Stop {
    pub(crate) fn is_requested(&self) -> bool {
        matches!(self.phase, Phase::Requested(_))
    }

    /// Returns whether the peers had time to answer, and the replica still must not stop.
    pub(crate) fn is_demotion_awaited(&self) -> bool {
        self.is_demotion_awaited
    }

    /// Returns whether the replica must not vote, promise or report.
    pub(crate) fn is_stopped(&self) -> bool {
        matches!(self.phase, Phase::Stopped)
    }

    /// Records the request `id`, or returns false if it is not the first.
    pub(crate) fn record_request(&mut self, id: RequestId) -> bool {
        let is_first = matches!(self.phase, Phase::Running);
        if is_first {
            self.phase = Phase::Requested(id);
        }
        is_first
    }

    /// Returns to the request `id`, whose repair lacks `range`, unless the wait for that has timed out.
    pub(crate) fn resume_for_repair(
        &mut self,
        now: Timestamp,
        id: RequestId,
        range: SegmentRange,
    ) -> bool {
        assert!(
            self.is_stopped(),
            "only the job of a stop resumes a replica"
        );
        let has_timed_out = self.awaited_repair.is_some();
        if !has_timed_out {
            self.phase = Phase::Requested(id);
            self.awaited_repair = Some((range, now + REPAIR_TIMEOUT));
        }
        !has_timed_out
    }

    /// Returns whether the stop still waits for the peers, of whose records `lost_range` is the next.
    pub(crate) fn poll_repair(
        &mut self,
        deadlines: &mut Deadlines,
        lost_range: Option<SegmentRange>,
    ) -> bool {
        // The ranges are requested in key order. A segment that fails its verification begins again,
        // which is no progress.
        let awaited = self.awaited_repair.zip(lost_range);
        self.awaited_repair =
            awaited.map(|((range, deadline), next)| match next.first > range.first {
                true => (next, deadlines.now() + REPAIR_TIMEOUT),
                false => (range, deadline),
            });
        (self.awaited_repair).is_some_and(|(_, deadline)| !deadlines.poll_deadline(deadline))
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
        let is_running = |voter| voter == own_index || survey.is_running(voter);
        // A stopping peer votes until it stops, so it can take part in the demotion of a dead one.
        let has_answered = |voter| voter == own_index || survey.has_answer(voter);
        let has_dead_voter = |record: &MembershipRecord| {
            record
                .list_sets()
                .flat_map(|set| &set.voters)
                .any(|&voter| !has_answered(voter))
        };
        let predict_answer = |voter| match (is_running(voter), survey.is_verified(voter)) {
            (false, _) => VoterAnswer::Silent,
            (true, false) => VoterAnswer::Unverified { min_tolerance: 0 },
            (true, true) => VoterAnswer::Verified,
        };
        let is_survey_complete = survey.poll_elapsed(deadlines, LEADER_LEASE);
        if let Some(record) = record.filter(|record| record.is_voter(own_index))
            && !record.has_quorum(predict_answer)
            && (can_demote(record, is_running)
                || (has_dead_voter(record) && can_demote(record, has_answered))
                || !is_survey_complete)
            && !survey.poll_elapsed(deadlines, MAX_STOP_DELAY)
        {
            self.is_demotion_awaited = is_survey_complete;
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
