//! Shards and coordinators that join and leave. Each node loads a change at its own time.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kiroa_protocol::{DRAIN_TIME, Generations, are_peers};
use kiroa_types::{NodeId, Topology};

use super::{Event, NodeInput, World};
use crate::{DiskOutcome, Fault, FaultKind, NodeSet, Scenario, report::CheckResult};

/// The nodes of one revision of `cluster.toml`.
#[derive(Clone)]
pub(super) struct Revision {
    pub(super) topology: Topology,
    pub(super) members: BTreeSet<NodeId>,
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
            members: topology.list_nodes().collect(),
            generations: BTreeMap::new(),
        }
    }

    /// Lists the identifiers of the shards and of the coordinators.
    pub(super) fn list_ids(&self) -> (Vec<u16>, Vec<u16>) {
        let list_role = |count, name: fn(u16) -> NodeId| {
            Vec::from_iter((0..count).filter(|&id| self.members.contains(&name(id))))
        };
        (
            list_role(self.topology.shard_count, NodeId::Shard),
            list_role(self.topology.coordinator_count, NodeId::Coordinator),
        )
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

impl World<'_> {
    pub(super) fn get_latest_revision(&self) -> &Revision {
        &self.revisions[self.revisions.len() - 1]
    }

    /// Returns whether the node's own `cluster.toml` names it.
    pub(super) fn can_start(&self, index: usize) -> bool {
        let node = &self.nodes[index];
        !self.is_former(index) && (self.revisions[node.revision.stored].members).contains(&node.id)
    }

    /// Returns the generation of `peer` in the revision that the node has loaded.
    pub(super) fn get_generation(&self, index: usize, peer: NodeId) -> u32 {
        let generations = &self.revisions[self.nodes[index].revision.loaded].generations;
        generations.get(&peer).copied().unwrap_or(0)
    }

    fn is_known(&self, index: usize, peer: NodeId) -> bool {
        let state = self.nodes[index].revision;
        (self.revisions[state.oldest_connected..=state.loaded].iter())
            .any(|revision| revision.members.contains(&peer))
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
            _ => drop(next.members.remove(&id)),
        }
        (next.members).extend(
            next.topology
                .list_nodes()
                .filter(|&it| !previous.contains(it)),
        );
        let (shards, coordinators) = next.list_ids();
        if shards.is_empty() || coordinators.is_empty() {
            return;
        }
        let counter = match fault.kind {
            FaultKind::Join => "membership.join",
            _ => "membership.leave",
        };
        self.checker.coverage.count_event(counter);
        self.revisions.push(next);
        for node in 0..self.name_count {
            let time = self.now + self.random.draw_delay(fault.duration);
            let revision = self.revisions.len() - 1;
            self.queue
                .push_event(time, Event::Publish { node, revision });
        }
    }

    pub(super) fn store_revision(&mut self, index: usize, revision: usize) -> CheckResult {
        if self.is_former(index) {
            self.end_former_process(index);
            return Ok(());
        }
        let state = &mut self.nodes[index].revision;
        state.stored = state.stored.max(revision);
        match self.nodes[index].process {
            Some(_) => self.deliver_input(index, NodeInput::Reload),
            None => self.end_due_faults(index),
        }
    }

    /// Loads the stored revision. A running process stays connected to removed nodes for a while.
    pub(super) fn load_revision(&mut self, index: usize, is_starting: bool) {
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
        let (shards, coordinators) = self.revisions[node.revision.loaded].list_ids();
        if let Some(process) = &mut node.process {
            process.set_peers(&peers);
            process.set_generations(Generations {
                own,
                authority_minimum: 0,
                minimums: self.revisions[node.revision.loaded].generations.clone(),
            });
            if node.revision.loaded > 0 {
                process.handle_membership(
                    self.now + node.clock_offset,
                    kiroa_types::ClusterMembers {
                        shards,
                        coordinators,
                        ..kiroa_types::ClusterMembers::new(self.scenario.topology)
                    },
                );
            }
        }
    }
}
