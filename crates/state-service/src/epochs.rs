//! The promised epoch, and what its leader has announced.

use kiroa_protocol::AdoptedBuild;
use kiroa_types::{MembershipRecord, RecordPosition, StateVersion};

use crate::recovery_request::Installation;

/// Work and progress further below the leader's watermark are not urgent: no commit waits for them.
const MAX_URGENT_LAG_BLOCKS: u64 = 8;

#[derive(Default)]
pub(crate) struct Epochs {
    /// Lower epochs are rejected from the moment that this is set.
    promise: u64,
    /// The promise that statuses report.
    durable_promise: u64,
    /// Present once the owner of `promise` leads, or while a recovery installs its version.
    leader: Option<Leader>,
    /// The highest watermark of any leader, with the last epoch that announced it.
    announced_version: Option<(u64, StateVersion)>,
    /// From the leader's last heartbeat.
    adopted_builds: Vec<AdoptedBuild>,
    best_log_epoch: u64,
}

pub(crate) struct Leader {
    pub(crate) start: StateVersion,
    pub(crate) committed: StateVersion,
    /// The latest membership record that it has issued.
    pub(crate) record: MembershipRecord,
    pub(crate) admission: Option<Admission>,
}

/// What the first heartbeat that admitted this incarnation named. Later commits and records do not
/// rely on an earlier incarnation, so the replica need not reach a moving target.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Admission {
    pub(crate) committed_height: u64,
    pub(crate) record_position: RecordPosition,
}

impl Leader {
    /// Returns the highest version that every log of the epoch must hold.
    pub(crate) fn get_target(&self) -> StateVersion {
        std::cmp::max_by_key(self.start, self.committed, |version| version.height)
    }
}

impl Epochs {
    pub(crate) fn promise(&self) -> u64 {
        self.promise
    }

    pub(crate) fn durable_promise(&self) -> u64 {
        self.durable_promise
    }

    pub(crate) fn is_promise_durable(&self) -> bool {
        self.durable_promise == self.promise
    }

    pub(crate) fn leader(&self) -> Option<&Leader> {
        self.leader.as_ref()
    }

    pub(crate) fn announced_version(&self) -> Option<(u64, StateVersion)> {
        self.announced_version
    }

    /// Promises `epoch`, and returns whether it is new.
    pub(crate) fn raise_promise(&mut self, epoch: u64) -> bool {
        let is_new = epoch > self.promise;
        if is_new {
            tracing::info!(epoch, "promised epoch");
            self.promise = epoch;
            self.forget_leader();
        }
        is_new
    }

    /// Records that the disk holds the promise of `epoch`.
    pub(crate) fn set_durable_promise(&mut self, epoch: u64) {
        assert!(
            epoch <= self.promise,
            "durable epoch {epoch} was not promised"
        );
        self.durable_promise = epoch;
    }

    /// Records a heartbeat in which the owner of the promise leads.
    pub(crate) fn follow_leader(
        &mut self,
        start: StateVersion,
        committed: StateVersion,
        record: &MembershipRecord,
        is_admitted: bool,
    ) {
        let leader = self.leader.get_or_insert_with(|| Leader {
            start,
            committed,
            record: record.clone(),
            admission: None,
        });
        leader.committed = leader.committed.max(committed);
        if record.get_position() > leader.record.get_position() {
            leader.record = record.clone();
        }
        if self
            .announced_version
            .is_none_or(|(_, version)| version.height <= committed.height)
        {
            self.announced_version = Some((self.promise, committed));
        }
        let admission = leader.admission.unwrap_or(Admission {
            committed_height: leader.committed.height,
            record_position: leader.record.get_position(),
        });
        leader.admission = is_admitted.then_some(admission);
    }

    /// Follows a recovery as a leader that has committed its target, adopts the later versions and
    /// admits this replica.
    pub(crate) fn follow_installation(&mut self, installation: &Installation) {
        let (committed, record) = (installation.target.header.version, &installation.record);
        self.leader = Some(Leader {
            start: installation.get_start(),
            committed,
            record: record.clone(),
            admission: Some(Admission {
                committed_height: committed.height,
                record_position: record.get_position(),
            }),
        });
        // The installation has left no block with another outcome in the log.
        self.set_adoption(Vec::new(), 0);
    }

    pub(crate) fn adopted_builds(&self) -> &[AdoptedBuild] {
        &self.adopted_builds
    }

    pub(crate) fn set_adoption(&mut self, builds: Vec<AdoptedBuild>, best_log_epoch: u64) {
        (self.adopted_builds, self.best_log_epoch) = (builds, best_log_epoch);
    }

    /// Returns the height up to which a log that is aligned with `log_epoch` has the outcomes of
    /// the promised epoch.
    ///
    /// An epoch executes each height with one build, and no epoch after the best log's has executed
    /// anything before this one. So all logs from that epoch on agree up to `start` (P1).
    pub(crate) fn get_confirmed_height(&self, log_epoch: u64) -> u64 {
        match &self.leader {
            _ if log_epoch == self.promise => u64::MAX,
            Some(leader) if log_epoch >= self.best_log_epoch => leader.start.height,
            _ => 0,
        }
    }

    /// Makes the replica wait for a further heartbeat that admits it.
    pub(crate) fn forget_admission(&mut self) {
        if let Some(leader) = &mut self.leader {
            leader.admission = None;
        }
    }

    pub(crate) fn forget_leader(&mut self) {
        self.leader = None;
        self.adopted_builds.clear();
    }

    /// Returns by how many blocks the leader's watermark is above `height`.
    pub(crate) fn count_lag_blocks(&self, height: u64) -> u64 {
        let count_lag = |leader: &Leader| leader.committed.height.saturating_sub(height);
        self.leader().map_or(0, count_lag)
    }

    /// Returns whether a commit may soon wait for this replica's progress at `height`.
    pub(crate) fn is_urgent(&self, height: u64) -> bool {
        self.count_lag_blocks(height) <= MAX_URGENT_LAG_BLOCKS
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{create_membership, create_version};

    #[test]
    fn only_a_higher_promise_ends_the_leadership() {
        let mut epochs = Epochs::default();
        assert!(epochs.raise_promise(5));
        epochs.follow_leader(
            create_version(1),
            create_version(0),
            &create_membership(0),
            false,
        );
        assert!(!epochs.raise_promise(5) && !epochs.raise_promise(4));
        assert_eq!(epochs.leader().unwrap().get_target(), create_version(1));
        assert!(epochs.raise_promise(6) && epochs.leader().is_none());
    }

    #[test]
    fn admission_has_the_watermark_and_the_record_of_the_first_admitting_heartbeat() {
        let mut epochs = Epochs::default();
        for (height, is_admitted, expected) in [
            (3, false, None),
            (5, true, Some(5)),
            (9, true, Some(5)),
            (9, false, None),
        ] {
            let record = create_membership(height);
            epochs.follow_leader(
                create_version(0),
                create_version(height),
                &record,
                is_admitted,
            );
            let expected = expected.map(|committed_height| Admission {
                committed_height,
                record_position: create_membership(committed_height).get_position(),
            });
            assert_eq!(epochs.leader().unwrap().admission, expected);
        }
    }
}
