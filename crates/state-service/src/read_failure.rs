//! Repeating a load that the device failed, and deciding whether its state may be discarded.
//!
//! Unlike a wrong checksum, a read error can be transient and can affect several replicas at once.
//! So the files stay unless the other replicas hold every committed block and can elect a leader.
//! The same holds for any damage of a sole voter, whose spares and learners may lack its blocks.

use std::{sync::Arc, time::Duration};

use kiroa_protocol::Timestamp;
use kiroa_storage::StorageError;
use kiroa_types::{GenesisSource, VoterSet};

use crate::{deadlines::Deadlines, error::ReplicaError, survey::PeerSurvey};

/// Time after which the node exits with the read error, so that its supervisor reports it.
pub(crate) const READ_FAILURE_TIMEOUT: Duration = Duration::from_secs(10);
/// Time from a load that failed with a read error to the next one.
const LOAD_RETRY_DELAY: Duration = Duration::from_millis(500);

/// A load that failed with a read error, or with the damage of a sole voter that has peers.
pub(crate) struct ReadFailure {
    error: StorageError,
    /// The genesis of the failed load, for its repetition.
    pub(crate) genesis: Option<Arc<dyn GenesisSource>>,
    /// `None` until the first poll.
    retry_at: Option<Timestamp>,
}

impl ReadFailure {
    pub(crate) fn new(error: StorageError, genesis: Option<Arc<dyn GenesisSource>>) -> Self {
        Self {
            error,
            genesis,
            retry_at: None,
        }
    }

    /// Returns whether to repeat the load. Damage is permanent, so only a read error is retried.
    pub(crate) fn poll_retry(&mut self, deadlines: &mut Deadlines) -> bool {
        let retry_at = *self
            .retry_at
            .get_or_insert(deadlines.now() + LOAD_RETRY_DELAY);
        !self.error.is_damage() && deadlines.poll_deadline(retry_at)
    }

    /// Returns the error with which the replica stops.
    pub(crate) fn into_error(self) -> ReplicaError {
        match self.error.is_damage() {
            true => ReplicaError::DamagedWithoutPeer(self.error),
            false => self.error.into(),
        }
    }
}

/// Returns whether the partition does not depend on the files of replica `own_index`: in each set of
/// the latest record a majority is verified, or there are other voters and all have a state.
pub(crate) fn is_state_redundant(survey: &PeerSurvey, own_index: u16) -> bool {
    let is_redundant = |set: &VoterSet| {
        let mut others = set
            .voters
            .iter()
            .filter(|&&voter| voter != own_index)
            .peekable();
        set.has_majority(|voter| survey.is_verified(voter))
            || (others.peek().is_some() && others.all(|&voter| survey.has_answer(voter)))
    };
    let record = survey.find_latest_record();
    record.is_some_and(|record| record.list_sets().all(is_redundant))
}
