//! How a standby notices the loss of a zone before the lease ends (journal/zone-takeover.md).

use std::collections::BTreeSet;

use kiroa_protocol::{HeartbeatId, LEADER_LEASE, Message, Outbox, Timestamp, get_epoch_owner};
use kiroa_types::NodeId;

use super::Coordinator;
use crate::{
    detector::{Census, LoadLevel},
    heartbeats::to_sequence,
    replicas::{Partition, Replica},
    timing::TIMING,
};

impl Coordinator {
    /// Starts a census of the shards and the `leader`, and returns the nodes to ask.
    pub(super) fn start_census(&mut self, leader: Option<NodeId>) -> BTreeSet<NodeId> {
        let shards = self.health.iter_members().map(NodeId::Shard);
        let nodes = BTreeSet::from_iter(shards.chain(leader));
        let census = Census::start(self.now, nodes.clone());
        self.health.detector_mut().set_census(census);
        nodes
    }

    /// A standby exchanges messages only with the replicas. If one has just failed, perhaps with
    /// its zone, the standby asks the other nodes with the heartbeat `id`.
    pub(super) fn send_due_census(&mut self, id: HeartbeatId, outbox: &mut Outbox<Self>) {
        let census_start = self.health.detector().get_census().get_start_time();
        // An answer is missing if its round is at least half an interval old.
        let answered_since = self.now.saturating_sub(TIMING.heartbeat_interval * 3 / 2);
        let has_failed_since_census = |replica: &Replica| {
            let has_answered = |time| has_answered_since(replica, time);
            has_answered(census_start) && !(replica.is_reachable() && has_answered(answered_since))
        };
        if !self.election.is_standby()
            || self.now < census_start + LEADER_LEASE
            || self.is_leader_awaited()
            || !self.replicas.iter_members().any(has_failed_since_census)
        {
            return;
        }
        let leader = get_epoch_owner(self.election.epoch());
        let leader = Some(leader).filter(|it| self.other_coordinators.contains(it));
        for node in self.start_census(leader) {
            outbox.send_message(node, Message::HeightRequest(id));
        }
    }

    /// Returns whether a recent census lacks the answer of the leader.
    fn is_leader_awaited(&self) -> bool {
        let leader = get_epoch_owner(self.election.epoch());
        let wait = (self.health.detector().get_census()).measure_wait(self.now, leader);
        wait.is_some_and(|it| it < TIMING.response_timeout)
    }

    /// Returns whether the loaded `cluster.toml` lacks this coordinator, or a replica's record shows a
    /// later revision, which may. Peers disconnect a removed node one by one, which resembles a lost zone.
    fn may_be_removed(&self) -> bool {
        let revision = self.replicas.config_revision();
        self.is_removed
            || (self.replicas.iter_partitions()).any(|it| it.record().config_revision > revision)
    }

    /// Returns whether the leader has become silent together with a replica of every partition, while
    /// most shards and replicas answer. The lease outlasts a pause of one process, which this is not.
    pub(super) fn is_leader_zone_lost(&self) -> bool {
        let (now, detector) = (self.now, self.health.detector());
        let census_start = detector.get_census().get_start_time();
        let has_answered = |replica: &Replica| has_answered_since(replica, census_start);
        let is_lost = |replica: &Replica| {
            !has_answered(replica)
                && has_answered_since(replica, census_start.saturating_sub(LEADER_LEASE))
        };
        let has_lost_minority =
            |it: &Partition| it.has_majority(has_answered) && it.members().iter().any(is_lost);
        let margin = TIMING.answer_timeout + detector.compute_tolerance(now);
        self.is_leader_awaited()
            && !self.may_be_removed()
            && self.get_load().level != LoadLevel::Overloaded
            && (detector.get_census()).is_silent(
                now,
                get_epoch_owner(self.election.epoch()),
                margin,
            )
            && self.replicas.iter_partitions().all(has_lost_minority)
    }
}

fn has_answered_since(replica: &Replica, time: Timestamp) -> bool {
    replica.get_status_since(to_sequence(time)).is_some()
}
