//! Repeating a load that failed, and deciding whether the replica may give up its files.
//!
//! A replica that gives them up is a lost disk, and the fault model may already be exhausted by an old
//! disk that no one has detected. So the files stay unless verified peers hold every committed block.
//! Only files that are certainly damaged, and so are a lost disk already, may also be given up beside
//! unverified peers: after a restart of all replicas, none is verified until an election has ended.

mod startup_repair;

use std::{sync::Arc, time::Duration};

use kiroa_protocol::Timestamp;
use kiroa_storage::StorageError;
use kiroa_types::GenesisSource;

pub(crate) use self::startup_repair::{RepairBatch, StartupRepair};
use crate::{
    deadlines::Deadlines,
    error::{ReplicaError, Result},
    survey::PeerSurvey,
};

/// Time after which the node exits with the read error, so that its supervisor reports it.
const READ_FAILURE_TIMEOUT: Duration = Duration::from_secs(10);
/// Time from a load that failed with a read error to the next one.
const LOAD_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The peers that include a voter of every majority, and so a holder of every committed block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Redundancy {
    None,
    /// Peers with a state, which may be an old one.
    Unverified,
    Verified,
}

impl Redundancy {
    pub(crate) fn from_survey(survey: &PeerSurvey) -> Self {
        let Some(record) = survey.find_latest_record() else {
            return Self::None;
        };
        let is_in_every_majority = |predicate: fn(&PeerSurvey, u16) -> bool| {
            let mut sets = record.list_sets();
            !sets.any(|set| set.has_majority(|voter| !predicate(survey, voter)))
        };
        if is_in_every_majority(PeerSurvey::is_verified) {
            Self::Verified
        } else if is_in_every_majority(PeerSurvey::has_answer) {
            Self::Unverified
        } else {
            Self::None
        }
    }

    /// Returns whether files whose load has failed with `error` may be moved aside (P3).
    pub(crate) fn permits_quarantine(self, error: &StorageError) -> bool {
        self == Self::Verified || (self == Self::Unverified && error.is_damage())
    }
}

/// A load that failed with a read error, or with the damage of a replica that has peers.
pub(crate) struct ReadFailure {
    error: StorageError,
    /// The genesis of the failed load, for its repetition.
    pub(crate) genesis: Option<Arc<dyn GenesisSource>>,
    /// Whether the peers may be only spares and learners, which lack its blocks.
    may_be_sole_voter: bool,
    /// `None` until the first poll.
    retry_at: Option<Timestamp>,
}

impl ReadFailure {
    pub(crate) fn new(
        error: StorageError,
        genesis: Option<Arc<dyn GenesisSource>>,
        may_be_sole_voter: bool,
    ) -> Self {
        Self {
            error,
            genesis,
            may_be_sole_voter,
            retry_at: None,
        }
    }

    pub(crate) fn describe_cause(&self) -> String {
        self.error.to_string()
    }

    /// Returns whether no load will succeed, so that the replica only waits for its peers.
    pub(crate) fn is_permanent(&self) -> bool {
        self.error.is_damage()
    }

    /// Returns whether to repeat the load. A read error is retried after a delay whatever the peers
    /// hold, because it may be transient.
    pub(crate) fn poll_retry(&mut self, deadlines: &mut Deadlines, redundancy: Redundancy) -> bool {
        let retry_at = *self
            .retry_at
            .get_or_insert(deadlines.now() + LOAD_RETRY_DELAY);
        match self.error.is_damage() {
            true => redundancy.permits_quarantine(&self.error),
            false => deadlines.poll_deadline(retry_at),
        }
    }

    /// Fails if the replica must stop. With damage it waits for other voters without a limit, because
    /// their loads can take minutes.
    pub(crate) fn check_timeout(
        self,
        deadlines: &mut Deadlines,
        survey: &PeerSurvey,
        redundancy: Redundancy,
    ) -> Result<Self> {
        let is_waiting = redundancy.permits_quarantine(&self.error)
            || (self.error.is_damage() && !self.may_be_sole_voter);
        if is_waiting || !survey.poll_elapsed(deadlines, READ_FAILURE_TIMEOUT) {
            return Ok(self);
        }
        Err(match self.error.is_damage() {
            true => ReplicaError::DamagedWithoutPeer(self.error),
            false => self.error.into(),
        })
    }
}
