//! Changes each partition's record towards its configured target, by joint consensus.

mod empty_voters;
mod policy;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kiroa_protocol::{ShardStatus, Timestamp, VotingStatus};
use kiroa_types::{MembershipRecord, NodeId, VoterSet};

use self::empty_voters::EmptyVoters;
use self::policy::{Readiness, derive_target, select_next_set};
use crate::{
    election::Admissions,
    replicas::{Partition, Replica, get_durable_height, has_log},
    timing::TIMING,
};

/// The state of a leader, as a membership step needs it.
pub(crate) struct MembershipContext<'a> {
    pub(crate) now: Timestamp,
    /// Whether some partition has yet to sync the epoch's first record or its prefix.
    pub(crate) is_adopting: bool,
    /// A bound that all later heartbeats reach and no earlier one does.
    pub(crate) next_sequence: u64,
    pub(crate) committed_height: u64,
    /// The start of the oldest live attempt of a final block.
    pub(crate) oldest_attempt_at: Option<Timestamp>,
    /// The revision of this coordinator's `cluster.toml`.
    pub(crate) config_revision: u64,
    /// The revision of the live attempts as last published.
    pub(crate) attempts_revision: u64,
    /// The latest status of each shard that gets work, or of those that may return while none does.
    pub(crate) shard_statuses: Vec<Option<&'a ShardStatus>>,
    pub(crate) admissions: &'a Admissions,
    pub(crate) is_leader_stopping: bool,
}

/// Returns whether the leader may tell replica `index` to exit: no later election can need it.
pub(crate) fn is_removal_durable(partition: &Partition, index: u16, config_revision: u64) -> bool {
    let record = partition.record();
    partition.target().leaving.contains(&index)
        && !record.is_member(index)
        // The record of a deposed leader can precede the addition of the replica.
        && record.config_revision >= config_revision
        && partition.is_record_durable()
}

/// Returns whether a leader that stops now would leave behind an unfinished change, or a silent
/// voter that it could demote. Without a leader, no other voter could then restart.
pub(crate) fn is_change_pending(partition: &Partition, now: Timestamp) -> bool {
    let record = partition.record();
    let can_demote = |replica: &Replica| {
        let mut remainder = record.set.clone();
        remainder.voters.remove(&replica.index());
        !can_answer_election(replica, now) && remainder.is_valid()
    };
    partition.has_majority(|it| can_answer_election(it, now))
        && (record.next_set.is_some()
            || !partition.is_record_durable()
            || partition.iter_voters().any(can_demote))
}

/// Returns whether `replica` answers heartbeats and makes progress.
fn is_responsive(replica: &Replica, now: Timestamp) -> bool {
    replica.get_recent_status(now).is_some() && replica.is_advancing()
}

/// Returns whether a quorum could count `replica` now.
fn can_answer_election(replica: &Replica, now: Timestamp) -> bool {
    is_responsive(replica, now)
        && (replica.status()).is_some_and(|it| it.voting_status != VotingStatus::Loading)
}

/// Returns whether `replica` delays a clean stop for a demotion.
fn is_stopping(replica: &Replica, now: Timestamp) -> bool {
    let status = replica.get_recent_status(now);
    status.is_some_and(|status| status.is_demotion_awaited)
}

/// Rates the stopping replicas in `members`. A learner must not become a voter again. Voters that
/// only wait for each other cannot all stay, so the one with the lowest index counts as silent.
fn prepare_clean_stops(
    partition: &Partition,
    members: &mut BTreeMap<u16, Readiness>,
    now: Timestamp,
) {
    let stopping = partition.members().iter().filter(|it| is_stopping(it, now));
    let (voters, learners): (Vec<_>, Vec<_>) = stopping
        .map(Replica::index)
        .partition(|&index| partition.record().is_voter(index));
    let is_silent = |voter| members[voter] == Readiness::Silent;
    if voters.len() > 1 && !partition.record().set.voters.iter().any(is_silent) {
        members.insert(voters[0], Readiness::Silent);
    }
    members.extend(learners.into_iter().map(|it| (it, Readiness::Unavailable)));
}

/// Returns `current` with `next_set`, and with the other `members` as its learners.
fn create_record(
    current: &MembershipRecord,
    next_set: Option<VoterSet>,
    members: BTreeMap<u16, Readiness>,
) -> MembershipRecord {
    let mut record = MembershipRecord {
        next_set,
        ..current.clone()
    };
    record.learners = (members.into_keys().filter(|&it| !record.is_voter(it))).collect();
    record
}

/// The measurements on which one epoch's membership changes depend.
#[derive(Default)]
pub(crate) struct Reconciler {
    empty_voters: EmptyVoters,
    /// For each configured replica, since when a majority of its partition has answered without
    /// interruption. An earlier silence may be the leader's own, or precede the replica's addition.
    observed_since: BTreeMap<NodeId, Timestamp>,
    /// For each silent replica, the silence that was measured before its `observed_since`. It counts
    /// towards its replacement, which interruptions of the majority could otherwise postpone for ever.
    earlier_silence: BTreeMap<NodeId, Duration>,
    /// For each learner that shards send outputs to, the time since which they do, and the revision
    /// of the live attempts at that time.
    recipient_since: BTreeMap<NodeId, (Timestamp, u64)>,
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
        self.empty_voters.observe_record(partition, context);
        let empty_voters = self.empty_voters.list_needed(partition, context);
        // An adoption waits for no change, unless it would otherwise wait for a whole copy.
        if context.is_adopting && empty_voters.is_empty() {
            return None;
        }
        self.record_measurements(partition, context);
        let current = partition.record();
        // Every quorum of a replaced set must reveal a later record, so none is skipped (P3).
        let is_bound = |it: &Replica| it.has_synced(current) || empty_voters.contains(&it.index());
        if !partition.has_majority(is_bound) {
            return None;
        }
        let mut record = match &current.next_set {
            Some(next_set) => MembershipRecord {
                learners: &current.list_members() - &next_set.voters,
                set: next_set.clone(),
                next_set: None,
                ..*current
            },
            // An older target would revert the operator's last change.
            None if context.config_revision < current.config_revision => {
                self.plan_change_among_members(partition, context)
            }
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
        let is_connected = partition.has_majority(|it| it.get_recent_status(now).is_some());
        let recipients = partition.list_output_recipients(now).learners;
        let start = (now, context.attempts_revision);
        for replica in partition.replicas() {
            match recipients.contains(&replica.index()) {
                true => drop(self.recipient_since.entry(replica.node()).or_insert(start)),
                false => drop(self.recipient_since.remove(&replica.node())),
            }
            self.observed_since.entry(replica.node()).or_insert(now);
            if !is_connected {
                let silence = self.measure_silence(partition, replica, now);
                *self.earlier_silence.entry(replica.node()).or_default() += silence;
                self.observed_since.insert(replica.node(), now);
            }
            if is_responsive(replica, now) {
                self.earlier_silence.remove(&replica.node());
            }
        }
        let samples = &mut self.committed_heights;
        if samples
            .back()
            .is_none_or(|&(time, _)| now >= time + TIMING.noise_floor)
        {
            samples.push_back((now, context.committed_height));
            samples.drain(..samples.partition_point(|&(time, _)| time + TIMING.max_backoff < now));
        }
    }

    /// Returns the partition's final record with the members that it should have next.
    fn plan_change(
        &self,
        partition: &Partition,
        context: &MembershipContext<'_>,
    ) -> MembershipRecord {
        let (current, target) = (partition.record(), partition.target());
        let indexes = self.select_members(partition, context.now);
        let mut members = self.rate_members(partition, indexes, context);
        // A leaving replica or a spare remains a learner while it may have to replace a voter.
        let is_verified = |index| members[index] >= Readiness::Verified;
        if current.set == target.set && target.set.voters.iter().all(is_verified) {
            members.retain(|index, _| target.set.voters.contains(index));
        }
        // While the tolerance rises, a restart awaits every member, and this one's host may be lost.
        if current.set.tolerance < target.set.tolerance {
            members.retain(|&index, &mut readiness| {
                readiness > Readiness::Silent
                    || current.is_voter(index)
                    || !target.leaving.contains(&index)
            });
        }
        // A voter whose `min_tolerance` exceeds its set's could form no quorum after a restart.
        let needs_higher_tolerance = |&index: &u16| {
            let replica = partition.find_replica(index);
            let status = replica.and_then(|replica| replica.get_recent_status(context.now));
            status.is_some_and(|status| status.min_tolerance > target.set.tolerance)
        };
        let mut next_set = select_next_set(&current.set, &target.set, &members, target);
        // A leaving replica takes the place of a silent one of the target.
        let is_decrease_deferred = target.set.tolerance < current.set.tolerance
            && (next_set.iter().chain([&target.set]))
                .any(|set| set.voters.iter().any(needs_higher_tolerance));
        if is_decrease_deferred {
            let deferred_target = VoterSet {
                voters: members.keys().copied().collect(),
                tolerance: current.set.tolerance,
            };
            next_set = select_next_set(&current.set, &deferred_target, &members, target);
        }
        MembershipRecord {
            config_revision: context.config_revision,
            ..create_record(current, next_set, members)
        }
    }

    /// As [`Self::plan_change`], but only demotes and promotes the members of the record, and keeps its
    /// revision.
    fn plan_change_among_members(
        &self,
        partition: &Partition,
        context: &MembershipContext<'_>,
    ) -> MembershipRecord {
        let current = partition.record();
        let members = self.rate_members(partition, current.list_members(), context);
        let target = derive_target(&current.set, &members);
        let next_set = select_next_set(&current.set, &target, &members, partition.target());
        create_record(current, next_set, members)
    }

    fn rate_members(
        &self,
        partition: &Partition,
        indexes: BTreeSet<u16>,
        context: &MembershipContext<'_>,
    ) -> BTreeMap<u16, Readiness> {
        let rate_member = |index| (index, self.measure_readiness(partition, index, context));
        let mut members = BTreeMap::from_iter(indexes.into_iter().map(rate_member));
        prepare_clean_stops(partition, &mut members, context.now);
        let empty_voters = self.empty_voters.list_needed(partition, context);
        members.extend(empty_voters.into_iter().map(|it| (it, Readiness::Empty)));
        members
    }

    /// Returns the target's voters, the configured members of the record, and a spare for each
    /// voter that they cannot supply because they have been silent for the replacement timeout.
    fn select_members(&self, partition: &Partition, now: Timestamp) -> BTreeSet<u16> {
        let (record, target) = (partition.record(), partition.target());
        let mut members = &record.set.voters | &target.set.voters;
        members.extend(record.learners.iter().filter(|&&it| target.contains(it)));
        let (replicas, others): (Vec<_>, Vec<_>) = partition
            .replicas()
            .iter()
            .partition(|it| members.contains(&it.index()));
        let is_present = |it: &&Replica| {
            let earlier_silence = self.earlier_silence.get(&it.node()).copied();
            earlier_silence.unwrap_or_default() + self.measure_silence(partition, it, now)
                < TIMING.replacement_timeout
        };
        let mut present =
            BTreeSet::from_iter(replicas.into_iter().filter(is_present).map(Replica::index));
        let is_usable_spare =
            |it: &&Replica| target.spares.contains(&it.index()) && is_responsive(it, now);
        let spares = others
            .into_iter()
            .filter(is_usable_spare)
            .map(Replica::index);
        while present.len() < target.set.voters.len()
            && let Some(spare) = (spares.clone().filter(|it| !present.contains(it)))
                .min_by_key(|&it| target.count_neighbors(it, &present))
        {
            present.insert(spare);
            members.insert(spare);
        }
        members
    }

    fn measure_readiness(
        &self,
        partition: &Partition,
        index: u16,
        context: &MembershipContext<'_>,
    ) -> Readiness {
        // A node that is about to stop needs a demotion now.
        let is_demotion_due = context.is_leader_stopping
            || (partition.iter_voters()).any(|it| is_stopping(it, context.now));
        let rate_absence = |is_lasting: bool| match is_lasting || is_demotion_due {
            true => Readiness::Silent,
            false => Readiness::Unavailable,
        };
        let Some(replica) = partition.find_replica(index) else {
            // An older `cluster.toml` may only lack the address of a healthy replica.
            return match context.config_revision < partition.record().config_revision {
                true => Readiness::Unavailable,
                false => Readiness::Silent,
            };
        };
        // This silence is relative to a majority's, so the lag of the cluster does not add to it.
        if self.measure_silence(partition, replica, context.now) >= TIMING.demotion_timeout {
            return Readiness::Silent;
        }
        let status = replica.status();
        let Some(status) = status.filter(|_| can_answer_election(replica, context.now)) else {
            return rate_absence(false);
        };
        // A shard without its address could neither read from it nor send it outputs.
        if !partition.record().is_voter(index) && !self.is_known_to_shards(replica, context) {
            return Readiness::Unavailable;
        }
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
        let time =
            Duration::from_nanos(status.heartbeat.sequence).saturating_sub(TIMING.max_voter_lag);
        // A learner gets an earlier attempt's block only after its commit, which must not need it.
        let lacks_outputs = (self.recipient_since.get(&replica.node()))
            .is_some_and(|&(since, _)| context.oldest_attempt_at.is_some_and(|time| time <= since));
        match get_durable_height(status) >= self.get_committed_height(time) && !lacks_outputs {
            true => Readiness::CaughtUp,
            false => Readiness::Verified,
        }
    }

    /// Returns whether every shard with work has the address of `learner`. The revisions do not show
    /// that for a replica from before this process's start, but a shard reports the recipients that
    /// it lacks.
    fn is_known_to_shards(&self, learner: &Replica, context: &MembershipContext<'_>) -> bool {
        let node = learner.node();
        let is_reached = |status: &ShardStatus| {
            (self.recipient_since.get(&node)).is_some_and(|&(_, since)| status.revision > since)
                && !status.unreachable.contains(&node)
        };
        context.shard_statuses.iter().all(|&status| {
            learner.is_in_revision(status.map_or(0, |it| it.config_revision))
                || status.is_some_and(is_reached)
        })
    }

    /// Returns for how long a majority has shown progress while `replica` has not.
    fn measure_silence(
        &self,
        partition: &Partition,
        replica: &Replica,
        now: Timestamp,
    ) -> Duration {
        let measure_age = |replica: &Replica| now.saturating_sub(replica.responsive_at());
        let silence = measure_age(replica).min(now - self.observed_since[&replica.node()]);
        silence.saturating_sub(partition.find_majority_latency(measure_age))
    }

    /// Returns the committed height at `time`, or at the oldest sample if that is later.
    fn get_committed_height(&self, time: Timestamp) -> u64 {
        let samples = &self.committed_heights;
        let count = samples.partition_point(|&(sampled_at, _)| sampled_at <= time);
        samples[count.saturating_sub(1)].1
    }
}
