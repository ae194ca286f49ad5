//! Deciding whether a state that the device failed to read may be discarded.
//!
//! Unlike a wrong checksum, a read error can be transient and can affect several replicas at once.
//! So the files stay unless the other replicas hold every committed block and can elect a leader:
//! a majority votes, or all of them have a state.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kiroa_protocol::Timestamp;
use kiroa_storage::StorageError;
use kiroa_types::{GenesisSource, NodeId};

use crate::deadlines::Deadlines;

const QUERY_INTERVAL: Duration = Duration::from_millis(100);
/// Time after which the node exits with the read error, so that its supervisor repeats the load.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(10);

/// A load that failed with a read error, in a partition with peers.
pub(crate) struct ReadFailure {
    pub(crate) error: StorageError,
    /// The genesis of the failed load, for its repetition.
    pub(crate) genesis: Option<Arc<dyn GenesisSource>>,
}

/// The survey of the peers after a [`ReadFailure`].
pub(crate) struct PeerSurvey {
    /// Distinguishes the replies from those of earlier surveys and incarnations.
    id: u64,
    pub(crate) failure: ReadFailure,
    replica_count: usize,
    /// The peers that have a state, and whether each votes.
    answers: BTreeMap<NodeId, bool>,
    next_query_at: Timestamp,
    deadline: Timestamp,
}

/// The next step of a [`PeerSurvey`].
pub(crate) enum SurveyStep {
    /// Send a query with this id to every peer.
    Query(u64),
    /// The partition does not depend on this replica's files.
    Confirmed,
    TimedOut,
}

impl PeerSurvey {
    pub(crate) fn new(now: Timestamp, id: u64, failure: ReadFailure, replica_count: u16) -> Self {
        Self {
            id,
            failure,
            replica_count: replica_count.into(),
            answers: BTreeMap::new(),
            next_query_at: now,
            deadline: now + SURVEY_TIMEOUT,
        }
    }

    pub(crate) fn record_answer(&mut self, id: u64, peer: NodeId, is_voting: bool) {
        if id == self.id {
            self.answers.insert(peer, is_voting);
        }
    }

    pub(crate) fn poll_step(&mut self, deadlines: &mut Deadlines) -> Option<SurveyStep> {
        let voter_count = self
            .answers
            .values()
            .filter(|&&is_voting| is_voting)
            .count();
        if voter_count > self.replica_count / 2 || self.answers.len() + 1 == self.replica_count {
            return Some(SurveyStep::Confirmed);
        }
        if deadlines.poll_deadline(self.deadline) {
            return Some(SurveyStep::TimedOut);
        }
        if !deadlines.poll_deadline(self.next_query_at) {
            return None;
        }
        self.next_query_at = deadlines.now() + QUERY_INTERVAL;
        deadlines.poll_deadline(self.next_query_at);
        Some(SurveyStep::Query(self.id))
    }
}
