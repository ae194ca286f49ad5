//! Which layout a coordinator elects in, and its steps from one layout to the next.

use kiroa_protocol::{
    HeartbeatId, Leadership, LiveAttempts, Message, Outbox, Phase, ReplicaHeartbeat, ReplicaStatus,
    api::ApiError,
};
use kiroa_types::{ClusterMembers, LayoutPhase, MembershipRecord, NodeId, RecordPosition};

use super::Coordinator;
use crate::{
    replicas::{Replica, Replicas, get_watermark},
    split::{Split, SplitContext},
};

impl Coordinator {
    /// Applies the targets of `members`. While they have parents, only the origin of the children
    /// shows that those have taken over.
    pub(super) fn set_targets(&mut self, members: &ClusterMembers) {
        let has_entered =
            self.replicas.is_same_layout(&members.targets) && self.replicas.has_origin();
        let is_pending = !members.parents.is_empty() && !has_entered;
        let targets = if is_pending {
            &members.parents
        } else {
            &members.targets
        };
        if !self.replicas.is_same_layout(targets) {
            self.replace_layout(Replicas::from_targets(targets));
        }
        self.replicas
            .set_targets(self.now, members.revision, targets);
        self.parent_nodes = members.list_parent_nodes().collect();
        if is_pending {
            let create_split = || Split::new(Replicas::from_targets(&members.targets));
            let children = self.split.get_or_insert_with(create_split).children_mut();
            children.set_targets(self.now, members.revision, &members.targets);
        } else {
            self.split = None;
        }
    }

    fn replace_layout(&mut self, replicas: Replicas) {
        self.replicas = replicas;
        self.split = None;
        self.election.leave_layout();
        self.commits.leave_layout();
        self.heartbeats.request_round(self.now);
    }

    /// Returns whether `node` is a replica of this layout or of the next.
    pub(super) fn is_replica(&self, node: NodeId) -> bool {
        self.replicas.contains(node) || self.is_child(node)
    }

    pub(super) fn is_child(&self, node: NodeId) -> bool {
        self.split
            .as_ref()
            .is_some_and(|it| it.children().contains(node))
    }

    /// Records the `status` of a replica of the next layout. It counts in no quorum.
    pub(super) fn handle_child_status(&mut self, from: NodeId, status: ReplicaStatus) {
        let sequence = self.heartbeats.get_next_sequence();
        let height = self.get_committed_height();
        (self.election).observe_child_status(&status, height, sequence);
        let split = self.split.as_mut().expect("the sender is a child");
        (split.children_mut()).record_status(from, status, sequence, height);
    }

    /// Takes the next step of a split, before the election and the pipeline take theirs.
    pub(super) fn advance_split(&mut self) {
        let origin = self.find_children_origin();
        if let Some((origin, split)) = origin.zip(self.split.take_if(|_| origin.is_some())) {
            tracing::info!(?origin, "continuing with the new partitions");
            self.replace_layout(split.into_layout(origin));
        } else if let Some(successor) = self.poll_successor() {
            self.seal_layout(successor);
        }
        let max_height = (self.split.as_ref()).map_or(u64::MAX, |it| it.get_max_height(self.now));
        self.commits.set_max_height(max_height);
    }

    /// Returns the origin of the children once the seal of this layout is known to be durable. A
    /// seal that only some replicas have can still be lost, and the parents then commit again (P3).
    fn find_children_origin(&self) -> Option<RecordPosition> {
        let split = self.split.as_ref()?;
        let is_durable = |_: &RecordPosition| {
            self.election.is_leading() && self.replicas.get_first_partition().is_record_durable()
        };
        let successor = self.replicas.find_successor().filter(is_durable);
        successor.or_else(|| split.find_reported_origin())
    }

    /// Returns the origin of the children if this coordinator may seal their parents now.
    fn poll_successor(&mut self) -> Option<RecordPosition> {
        let split = self.split.as_ref()?;
        if !self.election.is_active() {
            self.split.as_mut()?.postpone_seal(self.now);
            return None;
        }
        let (partition, shards) = (
            self.replicas.get_first_partition(),
            self.select_shards().shards,
        );
        let can_seal = partition.is_record_durable()
            && partition.record().config_revision <= self.replicas.config_revision()
            && shards.iter().all(|&shard| split.is_shard_current(shard))
            && self.stop_request.is_none()
            && self.commits.find_problem().is_none();
        self.split.as_mut()?.advance(&mut SplitContext {
            now: self.now,
            epoch: self.election.epoch(),
            committed: self.commits.history().committed(),
            can_seal,
            heartbeats: &mut self.heartbeats,
        })
    }

    fn seal_layout(&mut self, successor: RecordPosition) {
        let current = self.replicas.get_first_partition().record();
        let record = MembershipRecord {
            sequence: current.sequence + 1,
            required_height: self.get_committed_height(),
            phase: LayoutPhase::Sealed { successor },
            ..current.clone()
        };
        tracing::info!(?record, "sealing the partitions");
        self.replicas.partitions_mut()[0].set_record(record);
        self.election.await_seal(self.now);
        self.heartbeats.schedule_round(self.now);
    }

    /// Returns why this coordinator takes no block, if the replicas that it elects in are sealed.
    pub(super) fn describe_seal(&self) -> Option<ApiError> {
        self.replicas.find_successor()?;
        let detail = "it was split; install the current cluster.toml on this coordinator's host";
        self.split
            .is_none()
            .then(|| ApiError::PartitionUnavailable {
                partition: 0,
                detail: detail.to_owned(),
            })
    }

    /// Sends heartbeat `id` to the replicas of the other layout of a split.
    pub(super) fn send_split_heartbeats(
        &self,
        id: HeartbeatId,
        is_round: bool,
        outbox: &mut Outbox<Self>,
    ) {
        let mut send_phase = |node, phase| {
            let latency = Default::default();
            outbox.send_message(
                node,
                Message::ReplicaHeartbeat(ReplicaHeartbeat { id, phase, latency }),
            );
        };
        let Some(split) = &self.split else {
            // An active leader's records are durable, so every later quorum reveals the origin.
            if is_round && self.election.is_active() {
                self.parent_nodes
                    .iter()
                    .for_each(|&node| send_phase(node, Phase::Retire));
            }
            return;
        };
        for partition in split.children().iter_partitions() {
            for replica in partition.replicas() {
                match self.create_child_leadership(partition.record(), replica, is_round) {
                    Some(leadership) => send_phase(replica.node(), Phase::Lead(leadership)),
                    None if is_round => {
                        let committed_height = self.get_committed_height();
                        send_phase(replica.node(), Phase::Probe { committed_height })
                    }
                    None => {}
                }
            }
        }
    }

    /// Returns what an active leader announces to a child: only commits, so that the child never
    /// holds a block that an election could drop.
    fn create_child_leadership(
        &self,
        record: &MembershipRecord,
        replica: &Replica,
        is_status_requested: bool,
    ) -> Option<Leadership> {
        let epoch = self.election.epoch();
        if !self.election.is_active() || record.epoch != epoch || !record.is_member(replica.index())
        {
            return None;
        }
        let history = self.commits.history();
        let committed = history.committed().version;
        Some(Leadership {
            start: self.election.get_start()?,
            best_log_epoch: 0,
            adopted_builds: Vec::new(),
            headers: history.list_headers_after(replica.status().map_or(0, get_watermark)),
            committed_roots: Vec::new(),
            rules: self.rules_fence.rules().clone(),
            record: record.clone(),
            is_removed: false,
            admitted_incarnation: self.election.admissions().get_incarnation(replica),
            is_status_requested,
            requested_receipts: None,
            is_lease_withheld: false,
            live_attempts: LiveAttempts {
                epoch,
                revision: committed.height + 1,
                committed_height: committed.height,
                committed_lineage: committed.lineage,
                ..LiveAttempts::default()
            },
        })
    }
}
