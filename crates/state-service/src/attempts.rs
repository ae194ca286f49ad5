//! The fence, and the live attempts by the version that they produce.

use std::collections::BTreeMap;

use kiroa_protocol::{Body, Envelope, Fence, LiveAttempt, LiveAttempts, Metrics, Tag, Timestamp};
use kiroa_types::{NodeId, StateVersion, limits::MAX_LIVE_SESSIONS};

/// An attempt that the fence admits.
#[derive(Clone, Copy)]
pub(crate) struct Attempt {
    pub(crate) live: LiveAttempt,
    /// When the other replicas were known to have committed the block. Only this replica still
    /// admits such an attempt, so that its remaining contributions can arrive.
    pub(crate) late_since: Option<Timestamp>,
}

#[derive(Default)]
pub(crate) struct Attempts {
    /// Components keep their state by whole [`Tag`], and drop it after [`Self::install_live_attempts`].
    fence: Fence<()>,
    by_version: BTreeMap<StateVersion, Attempt>,
    /// Number of final attempts that the leader waits for.
    final_count: usize,
    lowest_read_height: Option<u64>,
}

impl Attempts {
    /// Returns the leader's watermark.
    pub(crate) fn get_committed_height(&self) -> u64 {
        self.fence.live_attempts().committed_height
    }

    pub(crate) fn get_live_attempts(&self) -> &LiveAttempts {
        self.fence.live_attempts()
    }

    /// Returns the highest height that is committed, or has an attempt that `is_counted` accepts.
    pub(crate) fn find_max_height(&self, is_counted: impl Fn(&LiveAttempt) -> bool) -> u64 {
        let counted = self.iter_attempts().filter(|(_, it)| is_counted(&it.live));
        counted.fold(self.get_committed_height(), |height, (version, _)| {
            height.max(version.height)
        })
    }

    pub(crate) fn count_final_attempts(&self) -> usize {
        self.final_count
    }

    /// Returns the lowest height that an attempt reads; the maximum if there is no attempt.
    pub(crate) fn get_lowest_read_height(&self) -> u64 {
        self.lowest_read_height.unwrap_or(u64::MAX)
    }

    pub(crate) fn find_attempt(&self, version: StateVersion) -> Option<&Attempt> {
        self.by_version.get(&version)
    }

    /// Returns whether the session of `version` is live, and if so whether it is final.
    pub(crate) fn find_finality(&self, version: StateVersion) -> Option<bool> {
        self.find_attempt(version)
            .map(|attempt| attempt.live.is_final)
    }

    pub(crate) fn is_live(&mut self, tag: &Tag) -> bool {
        self.fence.get_state(tag).is_some()
    }

    /// Iterates in height order.
    pub(crate) fn iter_attempts(&self) -> impl Iterator<Item = (StateVersion, &Attempt)> {
        self.by_version
            .iter()
            .map(|(&version, attempt)| (version, attempt))
    }

    /// Returns the attempt and the body of a current message.
    pub(crate) fn admit_message(
        &mut self,
        from: NodeId,
        envelope: Envelope,
    ) -> Option<(LiveAttempt, Body)> {
        let admitted = self.fence.admit_message(from, envelope)?;
        Some((*admitted.live, admitted.body))
    }

    /// See [`Fence::limit_early_bytes`].
    pub(crate) fn limit_early_bytes(&mut self, max_bytes: usize) -> usize {
        self.fence.limit_early_bytes(max_bytes)
    }

    /// Installs newer and valid `live_attempts`, and returns the messages that are no longer early.
    /// An attempt at or below their watermark stays as a late one if `is_awaited` accepts it.
    pub(crate) fn install_live_attempts(
        &mut self,
        now: Timestamp,
        mut live_attempts: LiveAttempts,
        is_awaited: impl Fn(StateVersion, &LiveAttempt) -> bool,
    ) -> Option<Vec<(NodeId, Envelope)>> {
        let final_count = live_attempts
            .attempts
            .iter()
            .filter(|live| live.is_final)
            .count();
        let late_attempts: Vec<_> = (self.iter_attempts())
            .take_while(|(version, _)| version.height <= live_attempts.committed_height)
            .filter(|(version, attempt)| {
                attempt.live.attempt.epoch == live_attempts.epoch
                    && is_awaited(*version, &attempt.live)
            })
            .map(|(version, attempt)| {
                let late_since = attempt.late_since.or(Some(now));
                (
                    version,
                    Attempt {
                        late_since,
                        ..*attempt
                    },
                )
            })
            .take(MAX_LIVE_SESSIONS.saturating_sub(live_attempts.attempts.len()))
            .collect();
        let late_count = late_attempts.len();
        live_attempts
            .attempts
            .splice(..0, late_attempts.iter().map(|(_, attempt)| attempt.live));
        let released = self.fence.install_live_attempts(live_attempts)?;
        let index_attempt = |&live: &LiveAttempt| {
            (
                live.session.derive_version(),
                Attempt {
                    live,
                    late_since: None,
                },
            )
        };
        let current_attempts = self.fence.live_attempts().attempts[late_count..].iter();
        self.by_version = late_attempts
            .into_iter()
            .chain(current_attempts.map(index_attempt))
            .collect();
        self.final_count = final_count;
        self.lowest_read_height = self
            .by_version
            .values()
            .map(|attempt| attempt.live.read_version.height)
            .min();
        Some(released)
    }

    /// Returns the successor of the installed revision, without attempts. The epoch may continue.
    pub(crate) fn create_empty_revision(&self) -> LiveAttempts {
        let installed = self.fence.live_attempts();
        LiveAttempts {
            revision: installed.revision.saturating_add(1),
            attempts: Vec::new(),
            unlisted: Vec::new(),
            ..*installed
        }
    }

    /// Returns the last possible revision before `epoch`, which makes every older attempt stale.
    pub(crate) fn create_retired_revision(&self, epoch: u64) -> LiveAttempts {
        LiveAttempts {
            epoch: epoch.saturating_sub(1),
            revision: u64::MAX,
            committed_height: self.get_committed_height(),
            next_sequence: u64::MAX,
            ..LiveAttempts::default()
        }
    }

    pub(crate) fn collect_metrics(&self, metrics: &mut Metrics) {
        self.fence.collect_metrics(metrics);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{create_live_attempt, create_live_attempts, create_version};

    #[test]
    fn awaited_attempt_outlives_its_commit_and_keeps_the_time_of_that_commit() {
        let mut attempts = Attempts::default();
        let mut install_live_attempts = |second, live_attempts| {
            let is_awaited = |version: StateVersion, _: &LiveAttempt| version.height == 2;
            attempts
                .install_live_attempts(Timestamp::from_secs(second), live_attempts, is_awaited)
                .unwrap();
        };
        install_live_attempts(1, create_live_attempts(1..4));
        install_live_attempts(2, create_live_attempts(3..5));
        install_live_attempts(3, create_live_attempts(4..6));
        let late_times = attempts
            .iter_attempts()
            .map(|(version, attempt)| (version.height, attempt.late_since));
        assert_eq!(
            Vec::from_iter(late_times),
            [(2, Some(Timestamp::from_secs(2))), (4, None), (5, None)]
        );
        assert_eq!(attempts.count_final_attempts(), 2);
        assert!(attempts.is_live(&create_live_attempt(2).get_tag()));
    }

    #[test]
    fn new_epoch_removes_late_attempts_too() {
        let mut attempts = Attempts::default();
        attempts.install_live_attempts(Timestamp::ZERO, create_live_attempts(1..3), |_, _| true);
        attempts.install_live_attempts(Timestamp::ZERO, create_live_attempts(2..4), |_, _| true);
        attempts.install_live_attempts(
            Timestamp::ZERO,
            attempts.create_retired_revision(9 << 16),
            |_, _| true,
        );
        assert_eq!(attempts.find_finality(create_version(1)), None);
        assert_eq!(attempts.iter_attempts().count(), 0);
    }
}
