//! Asks the other replicas whether they have a state, without a coordinator.

use std::{collections::BTreeMap, time::Duration};

use kiroa_protocol::Timestamp;
use kiroa_types::MembershipRecord;
use serde::{Deserialize, Serialize};

use crate::deadlines::Deadlines;

const QUERY_INTERVAL: Duration = Duration::from_millis(100);

/// The answer of a replica that has a record and a working disk.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PeerState {
    pub(crate) is_verified: bool,
    pub(crate) is_stop_requested: bool,
    pub(crate) record: MembershipRecord,
}

/// The answers since one moment.
pub(crate) struct PeerSurvey {
    /// Distinguishes the replies from those of earlier surveys and incarnations.
    id: u64,
    started_at: Timestamp,
    next_query_at: Timestamp,
    answers: BTreeMap<u16, PeerState>,
}

impl PeerSurvey {
    pub(crate) fn new(now: Timestamp, id: u64) -> Self {
        Self {
            id,
            started_at: now,
            next_query_at: now,
            answers: BTreeMap::new(),
        }
    }

    pub(crate) fn record_answer(&mut self, id: u64, replica: u16, state: PeerState) {
        if id == self.id {
            self.answers.insert(replica, state);
        }
    }

    pub(crate) fn has_answer(&self, replica: u16) -> bool {
        self.answers.contains_key(&replica)
    }

    /// Returns whether `replica` has answered, and was not asked to stop.
    pub(crate) fn is_running(&self, replica: u16) -> bool {
        let state = self.answers.get(&replica);
        state.is_some_and(|state| !state.is_stop_requested)
    }

    /// Returns whether `replica` is [running](Self::is_running) and verified.
    pub(crate) fn is_verified(&self, replica: u16) -> bool {
        self.is_running(replica) && self.answers[&replica].is_verified
    }

    pub(crate) fn find_latest_record(&self) -> Option<&MembershipRecord> {
        let records = self.answers.values().map(|state| &state.record);
        records.max_by_key(|record| record.get_position())
    }

    /// Returns whether the survey has run for `duration`.
    pub(crate) fn poll_elapsed(&self, deadlines: &mut Deadlines, duration: Duration) -> bool {
        deadlines.poll_deadline(self.started_at + duration)
    }

    /// Returns the id of the query to send to every peer, if one is due.
    pub(crate) fn poll_query(&mut self, deadlines: &mut Deadlines) -> Option<u64> {
        deadlines.poll_deadline(self.next_query_at).then(|| {
            self.next_query_at = deadlines.now() + QUERY_INTERVAL;
            deadlines.poll_deadline(self.next_query_at);
            self.id
        })
    }
}
