//! Runs coordinator 0 on virtual time, against replicas that follow its heartbeats at once.

mod admissions;
mod divergence;
mod elections;
mod membership;
mod progress;
mod takeovers;

use std::collections::{BTreeMap, BTreeSet};

use kiroa_protocol::{Leadership, PartitionReplicas, Phase, ReplicaHeartbeat, ShardStatus};
use kiroa_types::{Divergence, MembershipRecord, PartitionTarget, VoterSet};

use super::*;
use crate::{
    replicas::{get_durable_height, is_verified},
    test_support::{
        EPOCH, create_genesis, create_record, create_report, create_session, create_topology,
        parse_status,
    },
};

const SHARD: NodeId = NodeId::Shard(0);
const STANDBY: NodeId = NodeId::Coordinator(1);

/// What a shard or the standby reports.
#[derive(Clone, Copy, Default)]
struct Witness {
    epoch: u64,
    revision: u64,
    committed: StateVersion,
    stored_commit: Option<StateVersion>,
}

struct Fixture {
    coordinator: Coordinator,
    members: ClusterMembers,
    /// The running replicas.
    statuses: BTreeMap<NodeId, ReplicaStatus>,
    /// Indexes of the replicas, in every partition, that receive no message.
    disconnected: BTreeSet<u16>,
    /// Indexes of the replicas that answer, but sync no record and no divergence.
    lagging: BTreeSet<u16>,
    divergences: BTreeMap<NodeId, Divergence>,
    /// The running shards and standbys.
    witnesses: BTreeMap<NodeId, Witness>,
    /// Every record of partition 0 that the coordinator has sent.
    records: Vec<MembershipRecord>,
    /// Partition 0 in the last heartbeat to a shard.
    output_recipients: PartitionReplicas,
    /// The revision that the shard reports. Without one, it sends no status.
    shard_revision: Option<u64>,
    /// The members of revision 0.
    first_members: ClusterMembers,
    start_count: u64,
}

fn get_node(partition: u16, replica: u16) -> NodeId {
    NodeId::State { partition, replica }
}

/// A replica fetches no block, so it follows only a leader whose prefix it holds.
fn follow_leader(status: &mut ReplicaStatus, leadership: Leadership) {
    if get_durable_height(status) >= leadership.record.required_height {
        status.voting_status = match leadership.admitted_incarnation == Some(status.incarnation)
            || is_verified(status)
        {
            true => VotingStatus::Voting,
            false => VotingStatus::Unverified,
        };
        status.headers = leadership.headers;
        if status.record.is_some() || status.voting_status == VotingStatus::Voting {
            status.record = Some(leadership.record);
        }
    }
}

impl Fixture {
    /// Both partitions have the `replicas` that [`parse_status`] describes, all of them voters.
    fn new(replicas: &str) -> Self {
        let topology = Topology {
            shard_count: 1,
            replica_count: replicas.len() as u16,
            ..create_topology()
        };
        let (build, options) = (Build::default(), CoordinatorOptions::default());
        let mut fixture = Self {
            coordinator: Coordinator::new(topology, 0, create_genesis(), 0, build, options),
            members: ClusterMembers::new(topology),
            statuses: BTreeMap::new(),
            disconnected: BTreeSet::new(),
            lagging: BTreeSet::new(),
            divergences: BTreeMap::new(),
            witnesses: [SHARD, STANDBY].map(|it| (it, Witness::default())).into(),
            records: vec![MembershipRecord::new(
                EPOCH,
                0,
                VoterSet::new(0..topology.replica_count),
            )],
            output_recipients: PartitionReplicas::default(),
            shard_revision: None,
            first_members: ClusterMembers::new(topology),
            start_count: 0,
        };
        fixture.start_replicas(replicas);
        fixture
    }

    /// Starts a new process for each of `replicas` in both partitions. A `.` keeps the current one.
    fn start_replicas(&mut self, replicas: &str) {
        (0..2).for_each(|partition| self.start_partition(partition, replicas));
    }

    fn start_partition(&mut self, partition: u16, replicas: &str) {
        for (index, initial) in (0..).zip(replicas.chars()).filter(|&(_, it)| it != '.') {
            let node = get_node(partition, index);
            let stored_record = self.statuses.remove(&node).and_then(|it| it.record);
            let Some(mut status) = parse_status(initial) else {
                continue;
            };
            self.start_count += 1;
            status.incarnation = self.start_count;
            status.min_tolerance = self.members.min_tolerance;
            status.record = status
                .record
                .and(stored_record.or(self.records.first().cloned()));
            status.promised_epoch = status.get_log_epoch();
            self.statuses.insert(node, status);
        }
    }

    fn restart_coordinator(&mut self) {
        let (build, options) = (Build::default(), CoordinatorOptions::default());
        self.start_count += 1;
        self.coordinator = Coordinator::new(
            create_topology(),
            0,
            create_genesis(),
            self.start_count,
            build,
            options,
        );
        self.send_input(
            self.coordinator.now,
            Input::Membership(self.members.clone()),
        );
    }

    /// Publishes a revision with the target `voters`. All other replicas are leaving.
    fn set_target(&mut self, voters: &[u16]) {
        let mut target = PartitionTarget::new(voters.iter().copied());
        target.leaving = &self.members.targets[0].list_replicas() - &target.set.voters;
        self.members.targets.fill(target);
        self.publish_members();
    }

    fn publish_members(&mut self) {
        self.members.revision += 1;
        self.shard_revision = Some(self.members.revision);
        self.send_input(
            self.coordinator.now,
            Input::Membership(self.members.clone()),
        );
    }

    /// Applies `update` to replica `index` of both partitions.
    fn update_replica(&mut self, index: u16, update: impl Fn(&mut ReplicaStatus)) {
        (0..2).for_each(|it| update(self.statuses.get_mut(&get_node(it, index)).unwrap()));
    }

    fn answer_heartbeat(&mut self, node: NodeId, heartbeat: ReplicaHeartbeat) -> Option<Message> {
        let NodeId::State { partition, replica } = node else {
            panic!("{node} is no replica");
        };
        if let Phase::Lead(Leadership { record, .. }) = &heartbeat.phase
            && partition == 0
            && self.records.last() != Some(record)
        {
            self.records.push(record.clone());
        }
        let is_connected = !self.disconnected.contains(&replica);
        let status = self.statuses.get_mut(&node).filter(|_| is_connected)?;
        (status.heartbeat, status.sequence) = (heartbeat.id, status.sequence + 1);
        status.leader_latency = heartbeat.latency;
        let epoch = match &heartbeat.phase {
            _ if status.voting_status == VotingStatus::Loading => 0,
            Phase::Probe { .. } | Phase::Retire => 0,
            Phase::Elect { epoch } => *epoch,
            Phase::Lead(leadership) => leadership.record.epoch,
        };
        if epoch > status.promised_epoch {
            status.promised_epoch = epoch;
            status.promise_incarnation = Some(heartbeat.id.incarnation);
        }
        if let Phase::Lead(leadership) = heartbeat.phase
            && leadership.record.epoch == status.promised_epoch
        {
            if leadership.is_removed {
                self.statuses.remove(&node);
                return None;
            }
            if !self.lagging.contains(&replica) {
                follow_leader(status, leadership);
            }
        }
        let status = status.clone().into();
        Some(match self.divergences.get(&node) {
            Some(divergence) => Message::DivergentStatus(divergence.clone(), status),
            None => Message::ReplicaStatus(status),
        })
    }

    fn answer_message(&mut self, node: NodeId, message: Message) -> Option<Message> {
        match message {
            Message::ReplicaHeartbeat(heartbeat) => self.answer_heartbeat(node, heartbeat),
            Message::Divergence(divergence) => {
                if matches!(node, NodeId::State { replica, .. } if !self.lagging.contains(&replica))
                {
                    self.divergences.insert(node, divergence);
                }
                None
            }
            Message::HeightRequest(id) => {
                self.witnesses
                    .get(&node)
                    .map(|witness| Message::HeightReport {
                        id,
                        epoch: witness.epoch,
                        revision: witness.revision,
                        committed: witness.committed,
                        stored_commit: witness.stored_commit,
                    })
            }
            Message::PathProbe(_) => self.witnesses.contains_key(&node).then_some(message),
            Message::ShardHeartbeat {
                partitions,
                live_attempts,
                is_status_requested,
            } => {
                self.output_recipients = partitions[0].clone();
                let unknown_replicas = (0..).zip(&partitions).flat_map(|(partition, replicas)| {
                    (replicas.iter_replicas())
                        .map(move |replica| NodeId::State { partition, replica })
                });
                let unknown_replicas = unknown_replicas.filter(|&it| {
                    self.shard_revision == Some(0) && !self.first_members.contains(it)
                });
                Some(Message::ShardStatus(ShardStatus {
                    epoch: live_attempts.epoch,
                    revision: live_attempts.revision,
                    config_revision: self.shard_revision.filter(|_| is_status_requested)?,
                    build: Build::default(),
                    unreachable: unknown_replicas.collect(),
                    shard_id_count: None,
                    transfer_age: None,
                    slices: Vec::new(),
                }))
            }
            _ => None,
        }
    }

    /// Handles `input` and every answer that results from it.
    fn send_input(&mut self, now: Timestamp, input: Input<Coordinator>) {
        let mut inputs = VecDeque::from([input]);
        while let Some(input) = inputs.pop_front() {
            let mut outbox = Outbox::default();
            self.coordinator.handle_input(now, input, &mut outbox);
            for (from, message) in outbox.into_messages() {
                let answer = self.answer_message(from, message);
                inputs.extend(answer.map(|message| Input::Message { from, message }));
            }
        }
    }

    fn run_milliseconds(&mut self, millisecond_count: u64) {
        for _ in 0..millisecond_count {
            let now = self.coordinator.now + Duration::from_millis(1);
            self.send_input(now, Input::Timeout);
        }
    }

    fn is_active(&self) -> bool {
        self.coordinator.election.is_active()
    }

    fn count_verified(&self) -> usize {
        self.statuses.values().filter(|it| is_verified(it)).count()
    }

    /// Returns the voters of the last record, which must be final.
    #[track_caller]
    fn list_voters(&self) -> Vec<u16> {
        let record = self.records.last().unwrap();
        assert_eq!(record.next_set, None);
        record.set.voters.iter().copied().collect()
    }

    fn announce_first_block(&mut self, node: NodeId, epoch: u64) {
        let witness = Witness {
            epoch,
            committed: create_session().derive_version(),
            ..Witness::default()
        };
        self.witnesses.insert(node, witness);
    }

    #[track_caller]
    fn assert_stale_refusal(&mut self) {
        self.run_milliseconds(1000);
        let refusal = self.coordinator.election.get_refusal();
        assert!(
            matches!(
                refusal,
                Some(ApiError::StalePartition {
                    committed_height: 1,
                    ..
                })
            ),
            "{refusal:?}"
        );
    }
}

/// Returns a fixture whose coordinator leads `replicas`.
#[track_caller]
fn start_leader(replicas: &str) -> Fixture {
    let mut fixture = Fixture::new(replicas);
    fixture.run_milliseconds(200);
    assert!(fixture.is_active());
    fixture
}
