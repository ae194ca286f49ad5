//! The latest status of every replica, and the quorum rules.

mod generations;
mod quorums;

use std::{collections::BTreeSet, time::Duration};

use kiroa_protocol::{ReplicaStatus, Timestamp, VersionReport, VotingStatus};
use kiroa_types::{NodeId, SessionId, StateVersion, Topology};

pub(crate) use self::quorums::{QuorumKind, classify_quorums, find_weakest_quorum};
use crate::{
    heartbeats::to_sequence,
    timeouts::{HEARTBEAT_INTERVAL, RESPONSE_WINDOW},
};

/// What the coordinator knows of one replica.
pub(crate) struct Replica {
    node: NodeId,
    status: Option<ReplicaStatus>,
    is_reachable: bool,
    first_sequence: u64,
    promise_sequence: u64,
    /// The highest lower bound on the generation of its credentials that a status has reported.
    min_generation: u32,
    /// The time that its latest answer to a heartbeat took.
    answer_latency: Option<Duration>,
    /// The age of a heartbeat up to which its answer counts as recent.
    response_window: Duration,
}

impl Replica {
    pub(crate) fn node(&self) -> NodeId {
        self.node
    }

    pub(crate) fn get_partition(&self) -> u16 {
        match self.node {
            NodeId::State { partition, .. } => partition,
            node => unreachable!("{node} is no replica"),
        }
    }

    pub(crate) fn status(&self) -> Option<&ReplicaStatus> {
        self.status.as_ref()
    }

    pub(crate) fn is_reachable(&self) -> bool {
        self.is_reachable
    }

    /// Returns the first heartbeat sequence issued after the current incarnation became known.
    pub(crate) fn first_sequence(&self) -> u64 {
        self.first_sequence
    }

    /// Returns the first heartbeat sequence issued after that incarnation's promise became known.
    pub(crate) fn promise_sequence(&self) -> u64 {
        self.promise_sequence
    }

    /// Returns the status if it answers a heartbeat with at least `sequence`.
    pub(crate) fn get_status_since(&self, sequence: u64) -> Option<&ReplicaStatus> {
        self.status()
            .filter(|status| status.heartbeat.sequence >= sequence)
    }

    /// As [`Self::get_status_since`], if the replica has promised no epoch above `epoch`.
    pub(crate) fn get_confirmation(&self, epoch: u64, sequence: u64) -> Option<&ReplicaStatus> {
        (self.get_status_since(sequence)).filter(|status| status.promised_epoch <= epoch)
    }

    /// Returns the status if the replica is responsive.
    pub(crate) fn get_recent_status(&self, now: Timestamp) -> Option<&ReplicaStatus> {
        self.get_status_since(to_sequence(now.saturating_sub(self.response_window)))
            .filter(|_| self.is_reachable)
    }

    /// Returns the status if its reports count towards a commit in `epoch`.
    pub(crate) fn get_voting_status(&self, epoch: u64) -> Option<&ReplicaStatus> {
        self.status().filter(|status| {
            status.voting_status == VotingStatus::Voting
                && status.log_epoch == epoch
                && !status.is_vote_assumed
        })
    }

    /// Returns the report on `session`, if it counts towards a commit in `epoch`.
    pub(crate) fn find_report(&self, epoch: u64, session: &SessionId) -> Option<&VersionReport> {
        let reports = &self.get_voting_status(epoch)?.versions;
        reports.iter().find(|report| report.session == *session)
    }

    pub(crate) fn is_usable(&self, now: Timestamp, epoch: u64) -> bool {
        self.get_recent_status(now).is_some() && self.get_voting_status(epoch).is_some()
    }
}

pub(crate) fn has_state(status: &ReplicaStatus) -> bool {
    matches!(
        status.voting_status,
        VotingStatus::Unverified | VotingStatus::Voting
    ) && !status.headers.is_empty()
}

pub(crate) fn is_voter(status: &ReplicaStatus) -> bool {
    status.voting_status == VotingStatus::Voting && has_state(status)
}

/// Returns whether the replica votes, and is known to hold all that it has acknowledged.
pub(crate) fn is_verified_voter(status: &ReplicaStatus) -> bool {
    is_voter(status) && !status.is_vote_assumed
}

pub(crate) fn get_watermark(status: &ReplicaStatus) -> u64 {
    (status.headers.last()).map_or(0, |header| header.version.height)
}

pub(crate) fn get_durable_height(status: &ReplicaStatus) -> u64 {
    let durable_reports = status.versions.iter().filter(|report| report.is_durable);
    durable_reports.fold(get_watermark(status), |height, report| {
        height.max(report.session.height)
    })
}

/// Returns the report on `version` if it is in the replica's log, above its watermark.
pub(crate) fn find_durable_report(
    status: &ReplicaStatus,
    version: StateVersion,
) -> Option<&VersionReport> {
    status.versions.iter().find(|report| {
        report.is_durable
            && report.session.height == version.height
            && report.session.derive_version() == version
    })
}

/// Returns whether the replica's log or watermark is at `version`.
pub(crate) fn holds_version(status: &ReplicaStatus, version: StateVersion) -> bool {
    (status.headers.last()).is_some_and(|header| header.version == version)
        || find_durable_report(status, version).is_some()
}

pub(crate) struct Replicas {
    topology: Topology,
    /// Partition by partition.
    all: Vec<Replica>,
}

impl Replicas {
    pub(crate) fn new(topology: Topology) -> Self {
        let create_replica = |node| Replica {
            node,
            status: None,
            is_reachable: true,
            first_sequence: 0,
            promise_sequence: 0,
            min_generation: 0,
            answer_latency: None,
            response_window: RESPONSE_WINDOW,
        };
        Self {
            topology,
            all: topology.list_state_nodes().map(create_replica).collect(),
        }
    }

    pub(crate) fn topology(&self) -> &Topology {
        &self.topology
    }

    pub(crate) fn iter(&self) -> std::slice::Iter<'_, Replica> {
        self.all.iter()
    }

    pub(crate) fn iter_partitions(&self) -> std::slice::Chunks<'_, Replica> {
        self.all.chunks(self.topology.replica_count.into())
    }

    pub(crate) fn get_partition(&self, partition: u16) -> &[Replica] {
        let mut partitions = self.iter_partitions();
        partitions.nth(partition.into()).unwrap_or_default()
    }

    fn find_replica(&mut self, node: NodeId) -> Option<&mut Replica> {
        let index = self.all.binary_search_by_key(&node, Replica::node).ok()?;
        self.all.get_mut(index)
    }

    pub(crate) fn record_reachability(&mut self, node: NodeId, is_reachable: bool) {
        if let Some(replica) = self.find_replica(node) {
            replica.is_reachable = is_reachable;
        }
    }

    /// Records that `node` answered heartbeat `sequence` at `now`. If that is its first answer to
    /// it, returns the time that a majority of its partition took for their latest answers, once
    /// a majority has answered.
    pub(crate) fn record_answer(
        &mut self,
        now: Timestamp,
        node: NodeId,
        sequence: u64,
    ) -> Option<Duration> {
        let NodeId::State { partition, .. } = node else {
            return None;
        };
        let replica = self.find_replica(node)?;
        let is_first = replica.status.is_some() && replica.get_status_since(sequence).is_none();
        replica.answer_latency =
            Some(is_first.then(|| now.saturating_sub(Duration::from_nanos(sequence)))?);
        let get_latency = |replica: &Replica| replica.answer_latency.unwrap_or(Duration::MAX);
        let latency = self.find_majority_latency(self.get_partition(partition), get_latency);
        (latency < Duration::MAX).then_some(latency)
    }

    /// Lets a status stay recent for `margin` longer than usual.
    pub(crate) fn extend_response_window(&mut self, margin: Duration) {
        for replica in &mut self.all {
            replica.response_window = RESPONSE_WINDOW + margin;
        }
    }

    /// Returns the lowest latency that a majority of `partition` does not exceed.
    pub(crate) fn find_majority_latency(
        &self,
        partition: &[Replica],
        get_latency: impl Fn(&Replica) -> Duration,
    ) -> Duration {
        let mut latencies = Vec::from_iter(partition.iter().map(get_latency));
        *latencies
            .select_nth_unstable(self.topology.majority() - 1)
            .1
    }

    /// Returns the time in which a majority of every partition answers a round. A replica that is
    /// behind by more than one round takes at least that excess.
    pub(crate) fn measure_answer_latency(&self, now: Timestamp) -> Duration {
        let get_latency = |replica: &Replica| {
            let sequence = replica
                .status()
                .map_or(0, |status| status.heartbeat.sequence);
            let age = now.saturating_sub(Duration::from_nanos(sequence));
            replica
                .answer_latency
                .unwrap_or_default()
                .max(age.saturating_sub(HEARTBEAT_INTERVAL))
        };
        let latencies =
            (self.iter_partitions()).map(|it| self.find_majority_latency(it, get_latency));
        latencies.max().unwrap_or_default()
    }

    /// Stores `status` unless a newer one is known. A new incarnation thereby voids every
    /// acknowledgement of the old one, whose disk it may not have.
    pub(crate) fn record_status(
        &mut self,
        node: NodeId,
        status: ReplicaStatus,
        next_sequence: u64,
    ) {
        let Some(replica) = self.find_replica(node) else {
            return;
        };
        match &replica.status {
            Some(known) if known.incarnation == status.incarnation => {
                if status.sequence <= known.sequence {
                    return;
                }
            }
            Some(known) if status.heartbeat.sequence <= known.heartbeat.sequence => return,
            _ => replica.first_sequence = next_sequence,
        }
        let get_promise = |status: &ReplicaStatus| (status.incarnation, status.promised_epoch);
        if replica.status.as_ref().map(get_promise) != Some(get_promise(&status)) {
            replica.promise_sequence = next_sequence;
        }
        replica.status = Some(status);
    }

    /// Returns whether `is_counted` accepts a majority of `partition`.
    pub(crate) fn has_majority(
        &self,
        partition: &[Replica],
        is_counted: impl Fn(&Replica) -> bool,
    ) -> bool {
        let counted = partition.iter().filter(|replica| is_counted(replica));
        counted.count() >= self.topology.majority()
    }

    /// Returns whether `is_counted` accepts a majority of every partition.
    pub(crate) fn has_all_majorities(&self, is_counted: impl Fn(&Replica) -> bool) -> bool {
        (self.iter_partitions()).all(|partition| self.has_majority(partition, &is_counted))
    }

    /// Returns whether the statuses that `select` yields must include one from every majority that
    /// ever acknowledged something: a voting majority, or else all replicas, most of them with state.
    pub(crate) fn has_quorum<'a>(
        &self,
        partition: &'a [Replica],
        select: impl Fn(&'a Replica) -> Option<&'a ReplicaStatus>,
    ) -> bool {
        let count_statuses = |accept: fn(&ReplicaStatus) -> bool| {
            let statuses = partition.iter().filter_map(&select);
            statuses.filter(|status| accept(status)).count()
        };
        let majority = self.topology.majority();
        count_statuses(is_voter) >= majority
            || (count_statuses(|status| status.voting_status != VotingStatus::Loading)
                == partition.len()
                && count_statuses(has_state) >= majority)
    }

    /// Lists the slices of attempt `sequence` whose output the most complete majority of some
    /// partition lacks. Each slice may have reached a majority although no majority has them all.
    pub(crate) fn list_undelivered_slices(
        &self,
        now: Timestamp,
        epoch: u64,
        sequence: u64,
    ) -> BTreeSet<u16> {
        fn get_missing(replica: &Replica, sequence: u64) -> &[u16] {
            let mut reports = (replica.status.iter()).flat_map(|status| &status.missing_slices);
            let report = reports.find(|(other, _)| *other == sequence);
            report.map_or(&[], |(_, slices)| slices)
        }
        let mut undelivered = BTreeSet::new();
        for partition in self.iter_partitions() {
            let usable = partition.iter().filter(|it| it.is_usable(now, epoch));
            let mut reports = Vec::from_iter(usable.map(|it| get_missing(it, sequence)));
            reports.sort_by_key(|slices| slices.len());
            undelivered.extend(reports.into_iter().take(self.topology.majority()).flatten());
        }
        undelivered
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{EPOCH, create_status, create_topology};

    /// The replicas of the first partition lack the `missing` slices of attempt 7.
    fn list_undelivered(missing: [&[u16]; 3]) -> Vec<u16> {
        let mut replicas = Replicas::new(create_topology());
        for (index, node) in create_topology().list_state_nodes().enumerate() {
            let mut status = create_status(None);
            status
                .missing_slices
                .extend(missing.get(index).map(|it| (7, it.to_vec())));
            replicas.record_status(node, status, 1);
        }
        Vec::from_iter(replicas.list_undelivered_slices(Timestamp::ZERO, EPOCH, 7))
    }

    #[test]
    fn replica_without_a_measured_latency_does_not_count_towards_the_majority_latency() {
        let mut replicas = Replicas::new(create_topology());
        let answers = create_topology().list_state_nodes().zip([1, 320, 330]);
        let latencies = Vec::from_iter(answers.map(|(node, milliseconds)| {
            let status = create_status(None);
            let sequence = status.heartbeat.sequence + 1;
            replicas.record_status(node, status, 1);
            let now = Duration::from_nanos(sequence) + Duration::from_millis(milliseconds);
            let latency = replicas.record_answer(now, node, sequence);
            latency.map(|it| it.as_millis())
        }));
        assert_eq!(latencies, [None, Some(320), Some(320)]);
    }

    #[test]
    fn slices_are_undelivered_until_one_majority_has_them_all() {
        assert_eq!(list_undelivered([&[], &[0, 1], &[]]), [0_u16; 0]);
        assert_eq!(list_undelivered([&[1], &[1], &[]]), [1]);
        assert_eq!(list_undelivered([&[0, 2], &[1], &[]]), [1]);
    }
}
