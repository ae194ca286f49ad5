//! Moves that leave the old process running, and other nodes with the previous `cluster.toml`.
//!
//! A coordinator or shard keeps its name and index. Its old process continues in another slot.

use kiroa_protocol::Timestamp;
use kiroa_types::NodeId;

use super::{Event, Node, NodeInput, World};
use crate::{FaultKind, NodeSet, Scenario, random::millis, report::CheckResult};

/// Returns a slot without a process for each [`FaultKind::Move`], which selects one node.
pub(super) fn create_slots(scenario: &Scenario) -> impl Iterator<Item = Node> {
    (scenario.phases.iter().flat_map(|phase| &phase.faults))
        .filter(|fault| matches!(fault.kind, FaultKind::Move { .. }))
        .map(|_| Node::new(NodeId::Coordinator(0)))
}

impl World<'_> {
    /// Returns whether `index` is the slot of an old process.
    pub(super) fn is_former(&self, index: usize) -> bool {
        index >= self.name_count
    }

    /// The lower node dials the address that it knows, and the higher one refuses a revoked key.
    pub(super) fn are_generations_accepted(&self, first: usize, second: usize) -> bool {
        let mut ends = [first, second].map(|index| (self.nodes[index].id, index));
        ends.sort_unstable();
        let [(dialer_id, dialer), (listener_id, listener)] = ends;
        self.get_generation(dialer, listener_id) == self.get_generation(listener, listener_id)
            && self.get_generation(dialer, dialer_id) >= self.get_generation(listener, dialer_id)
    }

    /// Returns the newest running process of `peer` to which `sender` can be connected.
    pub(super) fn find_receiver(&self, sender: usize, peer: NodeId) -> CheckResult<usize> {
        let current = self.find_node(peer)?;
        let formers = (self.name_count..self.name_count + self.move_count).rev();
        let is_connected = |&index: &usize| {
            let node = &self.nodes[index];
            node.id == peer
                && node.process.is_some()
                && self.are_generations_accepted(sender, index)
        };
        let mut processes = [current].into_iter().chain(formers);
        Ok(processes.find(is_connected).unwrap_or(current))
    }

    /// Applies a [`FaultKind::Move`] that lasts until `end`.
    pub(super) fn move_node(&mut self, index: usize, stale_nodes: &NodeSet, end: Timestamp) {
        let (id, slot) = (self.nodes[index].id, self.name_count + self.move_count);
        if let NodeId::State { partition, replica } = id {
            return self.move_replica(partition.into(), replica, stale_nodes, end);
        }
        let mut next = self.get_latest_revision().clone();
        if !next.members.contains(id) {
            return;
        }
        self.move_count += 1;
        self.detach_process(index, slot);
        self.checker.record_move(id, slot);
        *next.generations.entry(id).or_default() += 1;
        let revision = self.revisions.len();
        self.publish_revision(next, stale_nodes, end);
        self.queue.push_event(
            end,
            Event::Publish {
                node: slot,
                revision,
            },
        );
        self.nodes[index].revision.stored = revision;
        let delay = self.random.draw_delay(millis(100));
        self.block_node(index, self.now + delay);
    }

    /// Continues the process of `index` in `slot`. The client closes its connections to it.
    fn detach_process(&mut self, index: usize, slot: usize) {
        let mut former = Node::new(self.nodes[index].id);
        std::mem::swap(&mut former, &mut self.nodes[index]);
        self.nodes[index].boot_count = former.boot_count + 1;
        for id in std::mem::take(&mut former.requests).into_keys() {
            self.schedule_response(id, None);
        }
        let is_from_client =
            |input: &NodeInput| matches!(input, NodeInput::Request(..) | NodeInput::Preload(..));
        for input in former.deferred.extract_if(.., |it| is_from_client(it)) {
            self.discard_input(input);
        }
        for event in self.queue.iter_events_mut() {
            let node = match event {
                Event::Input { node, input, .. } if !is_from_client(input) => node,
                Event::EndFault(node) | Event::ReleaseCore(node) | Event::Preempt(node) => node,
                _ => continue,
            };
            if *node == index {
                *node = slot;
            }
        }
        self.nodes[slot] = former;
    }

    pub(super) fn end_former_process(&mut self, slot: usize) {
        self.collect_counters(slot);
        let node = &mut self.nodes[slot];
        (node.process, node.timer_at) = (None, None);
        node.deferred.clear();
        node.processor.discard_jobs();
    }
}
