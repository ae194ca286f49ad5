//! Changes each partition's record towards its configured target, by joint consensus.

mod policy;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kiroa_protocol::Timestamp;
use kiroa_types::{MembershipRecord, VoterSet};

use self::policy::{Readiness, select_next_set};
use crate::{
    election::Admissions,
    replicas::{Partition, Replica, get_durable_height, has_log},
    timeouts::{DEMOTION_TIMEOUT, MAX_BACKOFF, MAX_VOTER_LAG, MIN_LAG},
};

/// The state of an active leader, as a membership step needs it.
pub(crate) struct MembershipContext<'a> {
    pub(crate) now: Timestamp,
    pub(crate) committed_height: u64,
    /// The revision of this coordinator's `cluster.toml`.
    pub(crate) config_revision: u64,
    pub(crate) admissions: &'a Admissions,
}

/// Returns whether a verified majority of each set has synced the leader's record.
pub(crate) fn is_record_durable(partition: &Partition) -> bool {
    let record = partition.record();
    partition.has_majority(|replica| {
        let status = replica.get_voting_status(record.epoch);
        let synced = status.and_then(|status| status.record.as_ref());
        synced.is_some_and(|synced| synced.sequence == record.sequence)
    })
}

/// Returns whether the leader may tell replica `index` to exit: no later election can need it.
pub(crate) fn is_removal_durable(partition: &Partition, index: u16, config_revision: u64) -> bool {
    let record = partition.record();
    partition.target().leaving.contains(&index)
        && !record.is_member(index)
        // The record of a deposed leader can precede the addition of the replica.
        && record.config_revision >= config_revision
        && is_record_durable(partition)
}

/// The measurements on which one epoch's membership changes depend.
#[derive(Default)]
pub(crate) struct Reconciler {
    /// For each partition, since when a majority has answered without interruption. An earlier
    /// silence may be the leader's own.
    connected_since: BTreeMap<u16, Timestamp>,
    /// Recent samples of the committed height, oldest first.
    committed_heights: VecDeque<(Timestamp, u64)>,
}

impl Reconciler {
    /// Returns the record that the leader must issue after a status from `partition`, if any.
    pub(crate) fn poll_record(
        &mut self,
        partition: &Partition,
        context: &MembershipContext<'_>,
    ) -> Option<MembershipRecord> {
        self.record_measurements(partition, context);
        // Every quorum of a replaced set must reveal a later record, so none is skipped (P3).
        if !is_record_durable(partition) {
            return None;
        }
        let current = partition.record();
        let mut record = match &current.next_set {
            Some(next_set) => MembershipRecord {
                learners: &current.list_members() - &next_set.voters,
                set: next_set.clone(),
                next_set: None,
                ..*current
            },
            // An older target would revert the operator's last change.
            None if context.config_revision < current.config_revision => return None,
            None => self.plan_change(partition, context),
        };
        if record == *current {
            return None;
        }
        record.sequence += 1;
        record.required_height = context.committed_height;
        assert!(
            record.list_sets().all(VoterSet::is_valid),
            "{record:?} has too few voters for its tolerance"
        );
        Some(record)
    }

    fn record_measurements(&mut self, partition: &Partition, context: &MembershipContext<'_>) {
        let now = context.now;
        let connected_since = self.connected_since.entry(partition.index()).or_insert(now);
        if !partition.has_majority(|replica| replica.get_recent_status(now).is_some()) {
            *connected_since = now;
        }
        let samples = &mut self.committed_heights;
        if samples
            .back()
            .is_none_or(|&(time, _)| now >= time + MIN_LAG)
        {
            samples.push_back((now, context.committed_height));
            samples.drain(..samples.partition_point(|&(time, _)| time + MAX_BACKOFF < now));
        }
    }

    /// Returns the partition's final record with the members that it should have next.
    fn plan_change(
        &self,
        partition: &Partition,
        context: &MembershipContext<'_>,
    ) -> MembershipRecord {
        let (current, target) = (partition.record(), partition.target());
        let mut indexes = &current.set.voters | &target.set.voters;
        indexes.extend(current.learners.intersection(&target.leaving));
        let rate_member = |index| (index, self.measure_readiness(partition, index, context));
        let mut members = BTreeMap::from_iter(indexes.into_iter().map(rate_member));
        // A leaving replica remains a learner while it may have to replace a voter.
        let is_verified = |index| members[index] >= Readiness::Verified;
        if current.set == target.set && target.set.voters.iter().all(is_verified) {
            members.retain(|index, _| target.set.voters.contains(index));
        }
        // A voter whose `min_tolerance` exceeds its set's could form no quorum after a restart.
        let needs_higher_tolerance = |&index: &u16| {
            let replica = partition.find_replica(index);
            let status = replica.and_then(|replica| replica.get_recent_status(context.now));
            status.is_some_and(|status| status.min_tolerance > target.set.tolerance)
        };
        let is_decrease_deferred = target.set.tolerance < current.set.tolerance
            && target.set.voters.iter().any(needs_higher_tolerance);
        let target_set = match is_decrease_deferred {
            true => &VoterSet {
                voters: members.keys().copied().collect(),
                tolerance: current.set.tolerance,
            },
            false => &target.set,
        };
        let mut record = MembershipRecord {
            config_revision: context.config_revision,
            next_set: select_next_set(&current.set, target_set, &members),
            ..current.clone()
        };
        record.learners = members
            .into_keys()
            .filter(|&it| !record.is_voter(it))
            .collect();
        record
    }

    fn measure_readiness(
        &self,
        partition: &Partition,
        index: u16,
        context: &MembershipContext<'_>,
    ) -> Readiness {
        let Some(replica) = partition.find_replica(index) else {
            return Readiness::Silent;
        };
        let status = replica.get_recent_status(context.now);
        let Some(status) = status.filter(|status| !status.is_log_stalled) else {
            let timeout = DEMOTION_TIMEOUT + replica.overload_margin();
            return match self.measure_silence(partition, replica, context.now) >= timeout {
                true => Readiness::Silent,
                false => Readiness::Unavailable,
            };
        };
        if replica
            .get_voting_status(partition.record().epoch)
            .is_none()
        {
            return match has_log(status) && context.admissions.get_incarnation(replica).is_some() {
                true => Readiness::Admitted,
                false => Readiness::Unavailable,
            };
        }
        // The age of the status is no lag, so a distant replica can catch up too.
        let time = replica.responsive_at().saturating_sub(MAX_VOTER_LAG);
        match get_durable_height(status) >= self.get_committed_height(time) {
            true => Readiness::CaughtUp,
            false => Readiness::Verified,
        }
    }

    /// Returns for how long a majority has answered heartbeats that `replica` has not.
    fn measure_silence(
        &self,
        partition: &Partition,
        replica: &Replica,
        now: Timestamp,
    ) -> Duration {
        let measure_age = |replica: &Replica| now.saturating_sub(replica.responsive_at());
        let silence = measure_age(replica).min(now - self.connected_since[&partition.index()]);
        silence.saturating_sub(partition.find_majority_latency(measure_age))
    }

    /// Returns the committed height at `time`, or at the oldest sample if that is later.
    fn get_committed_height(&self, time: Timestamp) -> u64 {
        let samples = &self.committed_heights;
        let count = samples.partition_point(|&(sampled_at, _)| sampled_at <= time);
        samples[count.saturating_sub(1)].1
    }
}
