//! The latest status of every replica, and the record of every partition.

mod liveness;
mod partition;

use std::{collections::BTreeSet, time::Duration};

use kiroa_protocol::{PartitionReplicas, ReplicaStatus, Timestamp, VersionReport, VotingStatus};
use kiroa_types::{
    ClusterMembers, LayoutPhase, MembershipRecord, NodeId, PartitionTarget, Partitioning,
    RecordPosition, SessionId, StateVersion, Topology,
};

pub(crate) use kiroa_types::QuorumBasis;

use self::liveness::Liveness;
pub(crate) use self::partition::{Partition, Quorum};
use crate::{heartbeats::to_sequence, timing::TIMING};

/// What the coordinator knows of one replica.
pub(crate) struct Replica {
    partition: u16,
    index: u16,
    /// The first revision of `cluster.toml` in which this coordinator has seen it.
    first_revision: Option<u64>,
    status: Option<ReplicaStatus>,
    is_reachable: bool,
    first_sequence: u64,
    promise_sequence: u64,
    liveness: Liveness,
    /// The time that its latest answer to a heartbeat took.
    answer_latency: Option<Duration>,
    overload_margin: Duration,
}

impl Replica {
    fn new(partition: u16, index: u16) -> Self {
        Self {
            partition,
            index,
            first_revision: None,
            status: None,
            is_reachable: true,
            first_sequence: 0,
            promise_sequence: 0,
            liveness: Liveness::default(),
            answer_latency: None,
            overload_margin: Duration::ZERO,
        }
    }

    pub(crate) fn node(&self) -> NodeId {
        NodeId::State {
            partition: self.partition,
            replica: self.index,
        }
    }

    pub(crate) fn index(&self) -> u16 {
        self.index
    }

    /// Returns whether a `cluster.toml` with `revision` is known to have its address.
    pub(crate) fn is_in_revision(&self, revision: u64) -> bool {
        self.first_revision.is_none_or(|it| it <= revision)
    }

    /// Returns the send time of the last heartbeat that it answered while it made progress.
    pub(crate) fn responsive_at(&self) -> Timestamp {
        self.liveness.responsive_at()
    }

    /// Returns whether its latest status shows progress.
    pub(crate) fn is_advancing(&self) -> bool {
        self.liveness.is_advancing()
    }

    /// Returns whether it is so far behind that commits would stop if they needed it.
    pub(crate) fn is_lagging(&self) -> bool {
        self.liveness.is_lagging()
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
        let max_age = TIMING.response_timeout + self.overload_margin;
        self.get_status_since(to_sequence(now.saturating_sub(max_age)))
            .filter(|_| self.is_reachable)
    }

    /// Returns the status if the replica is verified and follows `epoch`. A commit counts only
    /// the voters among such replicas.
    pub(crate) fn get_voting_status(&self, epoch: u64) -> Option<&ReplicaStatus> {
        self.status()
            .filter(|status| is_verified(status) && status.get_log_epoch() == epoch)
    }

    /// Returns whether the replica is verified and has synced `record`.
    pub(crate) fn has_synced(&self, record: &MembershipRecord) -> bool {
        let synced = self
            .get_voting_status(record.epoch)
            .and_then(|it| it.record.as_ref());
        synced.is_some_and(|synced| synced.sequence == record.sequence)
    }

    /// Returns the report on `session` from [`Self::get_voting_status`].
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

/// Returns false for an empty replica, and for a peer's copy that has not caught up.
pub(crate) fn has_log(status: &ReplicaStatus) -> bool {
    has_state(status) && status.record.is_some()
}

/// Returns whether the replica is known to hold all that it has acknowledged.
pub(crate) fn is_verified(status: &ReplicaStatus) -> bool {
    status.voting_status == VotingStatus::Voting && has_log(status)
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
    partitioning: Partitioning,
    partitions: Vec<Partition>,
    config_revision: u64,
    /// The first heartbeat sequence issued under `config_revision`.
    config_sequence: u64,
}

impl Replicas {
    /// Creates the replicas of a new cluster. [`Self::set_targets`] replaces them.
    pub(crate) fn new(topology: Topology) -> Self {
        Self::from_targets(&ClusterMembers::new(topology).targets)
    }

    /// Creates the replicas of the layout that has `targets`, without statuses.
    pub(crate) fn from_targets(targets: &[PartitionTarget]) -> Self {
        let create_partition = |(index, target)| Partition::new(index, target);
        Self {
            partitioning: Partitioning::new(targets.len()).expect("cluster.toml is validated"),
            partitions: Vec::from_iter((0..).zip(targets.to_vec()).map(create_partition)),
            config_revision: 0,
            config_sequence: 0,
        }
    }

    /// Returns whether `targets` are those of this layout. Each layout has its own partition count.
    pub(crate) fn is_same_layout(&self, targets: &[PartitionTarget]) -> bool {
        targets.len() == self.partitions.len()
    }

    /// Returns whether some record has a voter that a later `cluster.toml` than this one has added.
    pub(crate) fn is_outdated(&self) -> bool {
        self.iter_partitions().any(|partition| {
            let record = partition.record();
            let mut voters = record.list_sets().flat_map(|set| &set.voters);
            record.config_revision > self.config_revision
                && voters.any(|&it| partition.find_replica(it).is_none())
        })
    }

    /// Applies the `targets` of revision `config_revision`.
    pub(crate) fn set_targets(
        &mut self,
        now: Timestamp,
        config_revision: u64,
        targets: &[PartitionTarget],
    ) {
        assert!(
            self.is_same_layout(targets),
            "the partition count has changed"
        );
        self.config_revision = config_revision;
        self.config_sequence = to_sequence(now);
        for (partition, target) in self.partitions.iter_mut().zip(targets) {
            partition.set_target(target.clone());
            for replica in partition.replicas_mut() {
                replica.first_revision.get_or_insert(config_revision);
            }
        }
    }

    /// Lets elections use the pending records at `origin`, whose parents' seal is durable.
    pub(crate) fn set_origin(&mut self, origin: RecordPosition) {
        self.partitions
            .iter_mut()
            .for_each(|it| it.set_origin(origin));
    }

    pub(crate) fn has_origin(&self) -> bool {
        self.get_first_partition().origin().is_some()
    }

    /// Returns the partition whose record can seal the layout. Every commit and election needs it.
    pub(crate) fn get_first_partition(&self) -> &Partition {
        &self.partitions[0]
    }

    /// Returns the origin of the next layout, if the current record seals this one.
    pub(crate) fn find_successor(&self) -> Option<RecordPosition> {
        match self.get_first_partition().record().phase {
            LayoutPhase::Sealed { successor } => Some(successor),
            LayoutPhase::Pending | LayoutPhase::Serving { .. } => None,
        }
    }

    pub(crate) fn config_sequence(&self) -> u64 {
        self.config_sequence
    }

    pub(crate) fn partitioning(&self) -> Partitioning {
        self.partitioning
    }

    /// Returns the revision of the `cluster.toml` that has the partitions' targets.
    pub(crate) fn config_revision(&self) -> u64 {
        self.config_revision
    }

    /// Iterates over every configured replica.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &Replica> {
        self.partitions.iter().flat_map(Partition::replicas)
    }

    /// Returns the bytes of blocks in flight that the memory of every verified replica permits.
    /// Keys are hashes, so each partition gets an equal share of a block.
    pub(crate) fn find_window_bytes(&self) -> u64 {
        let statuses = self.iter_members().filter_map(Replica::status);
        let limits = statuses
            .filter(|it| is_verified(it))
            .map(|it| it.window_bytes);
        (limits.min().unwrap_or(u64::MAX)).saturating_mul(self.partitions.len() as u64)
    }

    /// Iterates over the voters and learners.
    pub(crate) fn iter_members(&self) -> impl Iterator<Item = &Replica> {
        self.partitions.iter().flat_map(Partition::members)
    }

    pub(crate) fn iter_partitions(&self) -> std::slice::Iter<'_, Partition> {
        self.partitions.iter()
    }

    pub(crate) fn partitions_mut(&mut self) -> &mut [Partition] {
        &mut self.partitions
    }

    /// Returns the configured voters and learners of `partition`.
    pub(crate) fn get_partition(&self, partition: u16) -> &[Replica] {
        let partition = self.partitions.get(usize::from(partition));
        partition.map_or(&[], Partition::members)
    }

    /// See [`Partition::find_member`].
    pub(crate) fn find_member(
        &self,
        partition: u16,
        predicate: impl Fn(NodeId, Option<&Replica>) -> bool,
    ) -> Option<NodeId> {
        self.partitions[usize::from(partition)].find_member(predicate)
    }

    pub(crate) fn contains(&self, node: NodeId) -> bool {
        let NodeId::State { partition, replica } = node else {
            return false;
        };
        let partition = self.partitions.get(usize::from(partition));
        partition.is_some_and(|it| it.target().contains(replica))
    }

    fn find_replica(&mut self, node: NodeId) -> Option<&mut Replica> {
        let NodeId::State { partition, replica } = node else {
            return None;
        };
        let replicas = self
            .partitions
            .get_mut(usize::from(partition))?
            .replicas_mut();
        replicas.iter_mut().find(|it| it.index == replica)
    }

    /// Takes each partition's latest reported record. A leader has its own instead.
    pub(crate) fn follow_reported_records(&mut self, now: Timestamp) {
        for partition in &mut self.partitions {
            partition.follow_reported_record(now);
        }
    }

    /// Returns the replicas of each partition with which shards exchange data.
    pub(crate) fn list_output_recipients(&self, now: Timestamp) -> Vec<PartitionReplicas> {
        Vec::from_iter(
            self.iter_partitions()
                .map(|it| it.list_output_recipients(now)),
        )
    }

    pub(crate) fn record_reachability(&mut self, node: NodeId, is_reachable: bool) {
        if let Some(replica) = self.find_replica(node) {
            replica.is_reachable = is_reachable;
        }
    }

    /// Records that `incarnation` of `node` answered heartbeat `sequence` at `now`. If that is its
    /// first answer to it, returns the time that a majority of its partition took for their latest
    /// answers, once a majority has answered.
    pub(crate) fn record_answer(
        &mut self,
        now: Timestamp,
        node: NodeId,
        incarnation: u64,
        sequence: u64,
    ) -> Option<Duration> {
        let NodeId::State { partition, .. } = node else {
            return None;
        };
        let replica = self.find_replica(node)?;
        // An earlier heartbeat may have waited for the start of the process, which shows no load.
        let is_first = replica.status()?.incarnation == incarnation
            && sequence >= replica.first_sequence
            && replica.get_status_since(sequence).is_none();
        replica.answer_latency =
            Some(is_first.then(|| now.saturating_sub(Duration::from_nanos(sequence)))?);
        let get_latency = |replica: &Replica| replica.answer_latency.unwrap_or(Duration::MAX);
        let latency = self.partitions[usize::from(partition)].find_majority_latency(get_latency);
        (latency < Duration::MAX).then_some(latency)
    }

    /// Lets a status stay recent for `margin` longer than usual.
    pub(crate) fn extend_response_timeout(&mut self, margin: Duration) {
        for replica in self.partitions.iter_mut().flat_map(Partition::replicas_mut) {
            replica.overload_margin = margin;
        }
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
                .max(age.saturating_sub(TIMING.heartbeat_interval))
        };
        let latencies = self
            .iter_partitions()
            .map(|it| it.find_majority_latency(get_latency));
        latencies.max().unwrap_or_default()
    }

    /// Stores `status` unless a newer one is known. A new incarnation thereby voids every
    /// acknowledgement of the old one, whose disk it may not have.
    pub(crate) fn record_status(
        &mut self,
        node: NodeId,
        status: ReplicaStatus,
        next_sequence: u64,
        committed_height: u64,
    ) {
        let is_member = matches!(node, NodeId::State { partition, replica }
            if self.get_partition(partition).iter().any(|it| it.index == replica));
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
        replica
            .liveness
            .record_status(&status, committed_height, is_member);
        replica.status = Some(status);
    }

    /// Returns whether `is_counted` accepts a majority of every partition.
    pub(crate) fn has_all_majorities(&self, is_counted: impl Fn(&Replica) -> bool) -> bool {
        self.iter_partitions()
            .all(|it| it.has_majority(&is_counted))
    }

    /// Returns the best basis of a quorum that shows that no epoch above `epoch` had been granted
    /// when heartbeat `sequence` was issued, and its partition. One partition suffices, because an
    /// election needs them all.
    pub(crate) fn find_confirming_quorum(
        &self,
        epoch: u64,
        sequence: u64,
    ) -> Option<(QuorumBasis, u16)> {
        let mut quorums = self.iter_partitions().filter_map(|partition| {
            let basis = partition.find_confirming_quorum(epoch, sequence)?;
            Some((basis, partition.index()))
        });
        match quorums.next()? {
            first @ (QuorumBasis::Verified, _) => Some(first),
            first => Some(quorums.fold(first, Ord::min)),
        }
    }

    /// Returns whether the leader of `epoch` may answer a read that arrived before heartbeat
    /// `sequence`. After a lost disk, the admission first collects the other nodes' evidence.
    pub(crate) fn confirms_epoch(&self, epoch: u64, sequence: u64) -> bool {
        self.find_confirming_quorum(epoch, sequence)
            .is_some_and(|(basis, _)| basis != QuorumBasis::Empty)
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
            let count_missing = |replica: &Replica| {
                let is_usable = replica.is_usable(now, epoch);
                is_usable.then(|| get_missing(replica, sequence).len())
            };
            let voters = partition.select_majorities(count_missing);
            undelivered.extend(voters.flat_map(|(_, voter)| get_missing(voter, sequence)));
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
            replicas.record_status(node, status, 1, 0);
        }
        Vec::from_iter(replicas.list_undelivered_slices(Timestamp::ZERO, EPOCH, 7))
    }

    #[test]
    fn replica_without_a_measured_latency_does_not_count_towards_the_majority_latency() {
        let mut replicas = Replicas::new(create_topology());
        let answers = create_topology().list_state_nodes().zip([1, 320, 330]);
        let latencies = Vec::from_iter(answers.map(|(node, milliseconds)| {
            let status = create_status(None);
            let (incarnation, sequence) = (status.incarnation, status.heartbeat.sequence + 1);
            replicas.record_status(node, status, 1, 0);
            let now = Duration::from_nanos(sequence) + Duration::from_millis(milliseconds);
            let latency = replicas.record_answer(now, node, incarnation, sequence);
            latency.map(|it| it.as_millis())
        }));
        assert_eq!(latencies, [None, Some(320), Some(320)]);
    }

    #[test]
    fn heartbeat_that_waited_for_a_restart_gives_no_latency_sample() {
        let mut replicas = Replicas::new(create_topology());
        let nodes = Vec::from_iter(create_topology().list_state_nodes().take(2));
        let mut answer_heartbeat = |node, incarnation, sent_ms, answered_ms| {
            let now = Duration::from_millis(answered_ms);
            let mut status = create_status(None);
            let sequence = to_sequence(Duration::from_millis(sent_ms));
            (status.incarnation, status.sequence) = (incarnation, sent_ms);
            status.heartbeat.sequence = sequence;
            let latency = replicas.record_answer(now, node, incarnation, sequence);
            replicas.record_status(node, status, to_sequence(now), 0);
            latency.map(|it| it.as_millis())
        };
        for sent_ms in [0, 50] {
            for &node in &nodes {
                answer_heartbeat(node, 1, sent_ms, sent_ms + 1);
            }
        }
        let latencies = [(100, 900), (150, 900), (950, 952)]
            .map(|(sent_ms, answered_ms)| answer_heartbeat(nodes[1], 2, sent_ms, answered_ms));
        assert_eq!(latencies, [None, None, Some(2)]);
    }

    #[test]
    fn slices_are_undelivered_until_one_majority_has_them_all() {
        assert_eq!(list_undelivered([&[], &[0, 1], &[]]), [0_u16; 0]);
        assert_eq!(list_undelivered([&[1], &[1], &[]]), [1]);
        assert_eq!(list_undelivered([&[0, 2], &[1], &[]]), [1]);
    }
}
