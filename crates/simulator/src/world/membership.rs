//! The revisions of `cluster.toml`, which each node loads at its own time, and the shards and
//! coordinators that join and leave through them.

use std::{collections::BTreeMap, time::Duration};

use kiroa_protocol::{DRAIN_TIME, Generations, Timestamp, are_peers};
use kiroa_types::{ClusterMembers, HistoryId, NodeId, Topology};

use super::{Event, Node, NodeInput, World};
use crate::{
    DiskOutcome, Fault, FaultKind, NodeSet, Scenario, checker::FIRST_HISTORY_ID, random::millis,
    report::CheckResult,
};

/// One revision of `cluster.toml`.
#[derive(Clone)]
pub(super) struct Revision {
    pub(super) topology: Topology,
    pub(super) members: ClusterMembers,
    pub(super) history_id: HistoryId,
    /// The number of splits before the targets.
    pub(super) layout: u16,
    /// The lowest unused replica index of each partition.
    pub(super) next_replicas: Vec<u16>,
    /// The number of moves of each node, which identifies its address and its only valid key.
    pub(super) generations: BTreeMap<NodeId, u32>,
}

impl Revision {
    /// Returns the scenario's nodes without those from the lowest joining identifier on.
    pub(super) fn create_initial(scenario: &Scenario) -> Self {
        let mut topology = scenario.topology;
        for fault in scenario.phases.iter().flat_map(|phase| &phase.faults) {
            let (FaultKind::Join, NodeSet::List(nodes)) = (&fault.kind, &fault.nodes) else {
                continue;
            };
            for &node in nodes {
                let (count, id) = match node {
                    NodeId::Coordinator(id) => (&mut topology.coordinator_count, id),
                    NodeId::Shard(id) => (&mut topology.shard_count, id),
                    NodeId::State { .. } => continue,
                };
                *count = id.min(*count);
            }
        }
        Self {
            topology,
            members: ClusterMembers::new(topology),
            history_id: FIRST_HISTORY_ID,
            layout: 0,
            next_replicas: vec![
                topology.replica_count;
                topology.partitioning.partition_count().into()
            ],
            generations: BTreeMap::new(),
        }
    }
}

/// One node's progress through the revisions, as indexes.
#[derive(Clone, Copy, Default)]
pub(super) struct RevisionState {
    /// The revision on its disk.
    pub(super) stored: usize,
    loaded: usize,
    /// It is still connected to the members of the revisions from this one to `loaded`.
    oldest_connected: usize,
}

impl Node {
    /// Returns the revision of the running process, or else of the next one.
    pub(super) fn get_effective_revision(&self) -> usize {
        match self.process {
            Some(_) => self.revision.loaded,
            None => self.revision.stored,
        }
    }
}

impl World<'_> {
    pub(super) fn get_latest_revision(&self) -> &Revision {
        &self.revisions[self.revisions.len() - 1]
    }

    /// Returns whether the node's own `cluster.toml` names it.
    pub(super) fn can_start(&self, index: usize) -> bool {
        let node = &self.nodes[index];
        !self.is_former(index)
            && !node.has_exited
            && self.revisions[node.revision.stored]
                .members
                .contains(node.id)
    }

    /// Returns whether the node runs, or its own or a later revision names it.
    pub(super) fn is_present(&self, index: usize) -> bool {
        let node = &self.nodes[index];
        let mut revisions = self.revisions[node.revision.stored..].iter();
        node.process.is_some() || revisions.any(|it| it.members.contains(node.id))
    }

    /// Returns the history of the node's running process.
    pub(super) fn get_history_id(&self, index: usize) -> HistoryId {
        self.revisions[self.nodes[index].revision.loaded].history_id
    }

    pub(super) fn has_latest_history(&self, index: usize) -> bool {
        self.get_history_id(index) == self.checker.history_id
    }

    /// Tells the checker what the revision on a replica's disk implies.
    pub(super) fn update_observed_replica(&mut self, index: usize) {
        let (node, is_present) = (&self.nodes[index], self.is_present(index));
        let revision = &self.revisions[node.revision.stored];
        if let Some(replica) = self.checker.replicas.get_mut(&node.id) {
            replica.is_deleted = !is_present;
            if revision.history_id == self.checker.history_id {
                replica.min_tolerance = revision.members.min_tolerance;
            }
        }
    }

    /// Returns the generation of `peer` in the revision that the node has loaded.
    pub(super) fn get_generation(&self, index: usize, peer: NodeId) -> u32 {
        let generations = &self.revisions[self.nodes[index].revision.loaded].generations;
        generations.get(&peer).copied().unwrap_or(0)
    }

    fn is_known(&self, index: usize, peer: NodeId) -> bool {
        let state = self.nodes[index].revision;
        (self.revisions[state.oldest_connected..=state.loaded].iter())
            .any(|revision| revision.members.contains(peer))
    }

    pub(super) fn are_connected(&self, first: usize, second: usize) -> bool {
        self.is_known(first, self.nodes[second].id)
            && self.is_known(second, self.nodes[first].id)
            && self.are_generations_accepted(first, second)
    }

    /// Applies a [`FaultKind::Join`] or [`FaultKind::Leave`] to the node, unless `kiroa cluster`
    /// would refuse it, and publishes the revision.
    pub(super) fn change_membership(&mut self, index: usize, fault: &Fault) {
        let (id, mut next) = (self.nodes[index].id, self.get_latest_revision().clone());
        let previous = next.topology;
        match (&fault.kind, id) {
            (_, NodeId::State { .. }) => return,
            (FaultKind::Join, NodeId::Shard(id)) => next.topology.include_members(&[id], &[]),
            (FaultKind::Join, NodeId::Coordinator(id)) => next.topology.include_members(&[], &[id]),
            (_, NodeId::Shard(id)) => next.members.shards.retain(|&it| it != id),
            (_, NodeId::Coordinator(id)) => next.members.coordinators.retain(|&it| it != id),
        }
        let ClusterMembers {
            shards,
            coordinators,
            ..
        } = &mut next.members;
        shards.extend(previous.shard_count..next.topology.shard_count);
        coordinators.extend(previous.coordinator_count..next.topology.coordinator_count);
        if shards.is_empty() || coordinators.is_empty() {
            return;
        }
        let counter = match fault.kind {
            FaultKind::Join => "membership.join",
            _ => "membership.leave",
        };
        self.checker.coverage.count_event(counter);
        self.spread_revision(next, fault.duration);
    }

    /// Appends `next`, and returns its index.
    fn add_revision(&mut self, mut next: Revision) -> usize {
        next.members.revision = self.revisions.len() as u64;
        self.trace_line(format_args!("the operator writes {:?}", next.members));
        self.revisions.push(next);
        self.revisions.len() - 1
    }

    /// Gives `next` to each node at a random time within `max_delay`.
    pub(super) fn spread_revision(&mut self, next: Revision, max_delay: Duration) {
        let revision = self.add_revision(next);
        for node in 0..self.name_count {
            let time = self.now + self.random.draw_delay(max_delay);
            self.queue
                .push_event(time, Event::Publish { node, revision });
        }
    }

    /// Gives `next` to `stale_nodes` at `end`, and to the other nodes within 100 ms.
    pub(super) fn publish_revision(
        &mut self,
        next: Revision,
        stale_nodes: &NodeSet,
        end: Timestamp,
    ) {
        let revision = self.add_revision(next);
        let is_stale = self.select_nodes(stale_nodes, None);
        for (node, is_stale) in is_stale.into_iter().enumerate().take(self.name_count) {
            let time = match is_stale {
                true => end,
                false => self.now + self.random.draw_delay(millis(100)),
            };
            self.queue
                .push_event(time, Event::Publish { node, revision });
        }
        self.is_revision_withheld = true;
    }

    /// Gives every node and every old process the latest revision, if one was withheld from some.
    pub(super) fn publish_latest_revision(&mut self) {
        let revision = self.revisions.len() - 1;
        if std::mem::take(&mut self.is_revision_withheld) {
            for node in 0..self.nodes.len() {
                self.queue
                    .push_event(self.now, Event::Publish { node, revision });
            }
        }
    }

    pub(super) fn store_revision(&mut self, index: usize, revision: usize) -> CheckResult {
        if self.is_former(index) {
            self.end_former_process(index);
            return Ok(());
        }
        let state = &mut self.nodes[index].revision;
        state.stored = state.stored.max(revision);
        self.update_observed_replica(index);
        match self.nodes[index].process {
            Some(_) => self.deliver_input(index, NodeInput::Reload),
            None => self.end_due_faults(index),
        }
    }

    /// Loads the stored revision. A running process stays connected to removed nodes for a while,
    /// and restarts for another history.
    pub(super) fn load_revision(&mut self, index: usize, is_starting: bool) {
        let history_id = self.revisions[self.nodes[index].revision.stored].history_id;
        if !is_starting && history_id != self.get_history_id(index) {
            return self.crash_node(index, DiskOutcome::Intact, Duration::ZERO);
        }
        let state = &mut self.nodes[index].revision;
        state.loaded = state.stored;
        let loaded = state.loaded;
        match is_starting {
            true => state.oldest_connected = loaded,
            false => {
                self.schedule_local_input(self.now + DRAIN_TIME, index, NodeInput::Drained(loaded))
            }
        }
        self.update_peers(index);
    }

    /// Disconnects the nodes that `revision` lacks, or ends the process if it is one of them.
    pub(super) fn finish_drain(&mut self, index: usize, revision: usize) {
        let state = &mut self.nodes[index].revision;
        state.oldest_connected = state.oldest_connected.max(revision);
        match self.is_known(index, self.nodes[index].id) {
            true => self.update_peers(index),
            false if self.is_former(index) => self.end_former_process(index),
            false => self.crash_node(index, DiskOutcome::Intact, Duration::ZERO),
        }
    }

    fn update_peers(&mut self, index: usize) {
        let id = self.nodes[index].id;
        let own = self.get_generation(index, id);
        let ids = self.nodes[..self.name_count].iter().map(|node| node.id);
        let peers = Vec::from_iter(ids.filter(|&it| are_peers(id, it) && self.is_known(index, it)));
        let node = &mut self.nodes[index];
        if let Some(process) = &mut node.process {
            process.set_peers(&peers);
            process.set_generations(Generations {
                own,
                authority_minimum: 0,
                minimums: self.revisions[node.revision.loaded].generations.clone(),
            });
            let members = self.revisions[node.revision.loaded].members.clone();
            process.handle_membership(self.now + node.clock_offset, members);
        }
    }
}
