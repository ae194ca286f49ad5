//! Starts, crashes and disk replacement.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kiroa_coordinator::Coordinator;
use kiroa_protocol::{Build, Endpoint, MetricKind, Timestamp, api::Request, are_peers};
use kiroa_shard::Shard;
use kiroa_state_service::{Replica, ReplicaDisk, ReplicaError};
use kiroa_storage::{
    Identity, MemoryDisk, StorageError, write_base_snapshot, write_bootstrap_marker,
};
use kiroa_types::NodeId;

use super::{Event, LOCAL_REQUEST_ID, Node, NodeInput, Processor, World};
use crate::{
    DiskError, DiskOutcome,
    checker::get_partition,
    process::Process,
    random::millis,
    report::{CheckResult, require, violation},
};

/// The end of the error with which the rules fence stops a node.
const FOREIGN_RULES_ADVICE: &str = "start this node with a program that has the chain's rules";

impl Node {
    pub(super) fn new(id: NodeId) -> Self {
        Self {
            id,
            process: None,
            boot_count: 0,
            revision: Default::default(),
            stopped_until: Timestamp::ZERO,
            has_exited: false,
            has_outdated_rules: false,
            is_host_running: true,
            next_port_probe_at: Timestamp::ZERO,
            clock_offset: Duration::ZERO,
            timer_at: None,
            blocked_until: Timestamp::ZERO,
            deferred: Vec::new(),
            stalled_time: Duration::ZERO,
            next_stolen_time_report: Timestamp::ZERO,
            job_stalls: Vec::new(),
            pending_job_count: 0,
            processor: Processor::default(),
            client_cut_until: Timestamp::ZERO,
            requests: BTreeMap::new(),
            last_request_at: Timestamp::ZERO,
            disk_copies: Vec::new(),
            disk_error: None,
            unreadable_bytes: Vec::new(),
        }
    }
}

impl World<'_> {
    pub(super) fn get_disk(&self, index: usize) -> Option<MemoryDisk> {
        self.checker
            .replicas
            .get(&self.nodes[index].id)
            .filter(|_| !self.is_former(index))
            .map(|record| record.disk.clone())
    }

    fn initialize_disk(&self, disk: &MemoryDisk, identity: &Identity) -> Result<(), StorageError> {
        if identity.base.version.height > 0 {
            let records = self.checker.oracle.pack_base_records(identity.partition);
            write_base_snapshot(Arc::new(disk.clone()), identity.base, &records)?;
        }
        write_bootstrap_marker(Arc::new(disk.clone()), identity)
    }

    /// Does what `kiroa init` or `kiroa snapshot import` does, and schedules the starts in a random order.
    pub(super) fn initialize_cluster(&mut self) -> CheckResult {
        for index in 0..self.nodes.len() {
            if let Some(disk) = self.get_disk(index) {
                if self.is_present(index) {
                    self.initialize_disk(&disk, &self.checker.build_identity(self.nodes[index].id))
                        .map_err(|error| violation!("P5", "cannot initialize a disk: {error}"))?;
                }
                self.nodes[index]
                    .disk_copies
                    .push((self.checker.history_id, disk.copy_contents()));
            }
            let delay = self.random.draw_delay(millis(20));
            self.block_node(index, self.now + delay);
        }
        self.queue.push_event(self.now, Event::ClientTick);
        if let Some(interval) = self.scenario.client.leader_poll_interval {
            self.queue.push_event(self.now, Event::ClientPoll(interval));
        }
        Ok(())
    }

    /// Keeps the node paused or stopped until `end`.
    pub(super) fn block_node(&mut self, index: usize, end: Timestamp) {
        let node = &mut self.nodes[index];
        node.blocked_until = node.blocked_until.max(end);
        self.queue.push_event(end, Event::EndFault(index));
    }

    /// Returns the build of the running or next process of `shard`.
    pub(super) fn get_shard_build(&self, shard: NodeId) -> kiroa_types::BuildId {
        let node = self
            .nodes
            .iter()
            .find(|node| node.id == shard && self.scenario.are_builds_mixed);
        kiroa_types::BuildId(node.map_or(0, |node| node.boot_count))
    }

    fn create_process(
        &mut self,
        id: NodeId,
        revision: usize,
        protocol_version: u16,
    ) -> Box<dyn Process> {
        let (topology, options, incarnation) = (
            self.revisions[revision].topology,
            &self.scenario.options,
            self.random.draw_u64(),
        );
        match id {
            NodeId::Coordinator(index) => {
                let machine = Coordinator::new(
                    topology,
                    index,
                    self.checker.oracle.base(),
                    incarnation,
                    Build::new(Default::default(), &*self.shard_runtimes[0]),
                    options.coordinator,
                )
                .with_runtime(Default::default(), self.shard_runtimes[0].clone());
                Box::new(Endpoint::new(id, machine, options.link, incarnation))
            }
            NodeId::Shard(index) => {
                let build = self.get_shard_build(id);
                let has_changed_rules = self.scenario.are_rules_mixed && build.0 % 2 == 1;
                let runtime = self.shard_runtimes[usize::from(has_changed_rules)].clone();
                let machine = Shard::new(topology, index, (build, runtime), options.shard);
                Box::new(Endpoint::new(id, machine, options.link, incarnation))
            }
            NodeId::State { .. } => {
                let disk = ReplicaDisk {
                    protocol_version,
                    disk: Arc::new(self.checker.replicas[&id].disk.clone()),
                    identity: self.checker.build_identity(id),
                    history_id: self.revisions[revision].history_id,
                    initial_replica_count: self.scenario.topology.replica_count,
                    rules: self.shard_runtimes[0].get_rules(),
                    genesis: (self.scenario.base_height == 0).then(|| self.genesis.clone() as _),
                };
                Box::new(Endpoint::new(
                    id,
                    Replica::new(topology, incarnation, disk, options.replica),
                    options.link,
                    incarnation,
                ))
            }
        }
    }

    fn start_node(&mut self, index: usize) {
        self.trace_node(index, format_args!("starts"));
        let id = self.nodes[index].id;
        if matches!(id, NodeId::State { .. }) {
            self.checker.record_start(id);
            // With an outdated cluster.toml, the node binds an empty disk to the replaced history.
            let revision = &self.revisions[self.nodes[index].revision.stored];
            if revision.history_id != self.checker.history_id {
                let replica = self.checker.get_replica_mut(id);
                replica.is_foreign |= replica.disk.export_files().is_empty();
            }
        }
        let protocol_version = self.get_protocol_version(index);
        let mut process =
            self.create_process(id, self.nodes[index].revision.stored, protocol_version);
        process.set_protocol_version(protocol_version);
        self.nodes[index].process = Some(process);
        self.nodes[index].clock_offset = self.random.choose_item(&[0, 1_000_000].map(millis));
        self.load_revision(index, true);
        self.rearm_timer(index);
        if self.nodes[index].boot_count > 0
            && self.random.draw_bool(self.scenario.replay_probability)
        {
            self.checker
                .coverage
                .count_event("fault.replay_after_restart");
            self.replay_frames(index, millis(100));
        }
    }

    pub(super) fn end_due_faults(&mut self, index: usize) -> CheckResult {
        self.end_read_failures(index, self.now);
        if matches!(self.nodes[index].disk_error, Some((DiskError::Full(_), end)) if end <= self.now)
        {
            self.get_disk(index).inspect(|disk| disk.set_capacity(None));
        }
        if self.now < self.nodes[index].blocked_until {
            return Ok(());
        }
        if self.nodes[index].process.is_none() && self.can_start(index) {
            self.start_node(index);
        }
        let boot_count = self.nodes[index].boot_count;
        for input in std::mem::take(&mut self.nodes[index].deferred) {
            if self.nodes[index].boot_count == boot_count {
                self.deliver_input(index, input)?;
            } else {
                self.discard_input(input);
            }
        }
        self.fill_cores(index)
    }

    /// Adds the counters of the node's process to the coverage.
    pub(super) fn collect_counters(&mut self, index: usize) {
        let samples = self.nodes[index]
            .process
            .iter()
            .flat_map(|process| process.collect_metrics().samples);
        for sample in
            samples.filter(|sample| sample.kind == MetricKind::Counter && sample.value > 0)
        {
            let mut name = format!("node.{}", sample.name);
            for (label, value) in &sample.labels {
                match *label {
                    "age" if value == "6" => name += ".six_blocks_late",
                    "age" | "kind" | "shard" | "peer" => {}
                    _ => name = format!("{name}.{value}"),
                }
            }
            self.checker.coverage.add_count(name, sample.value);
        }
    }

    pub(super) fn crash_node(&mut self, index: usize, outcome: DiskOutcome, downtime: Duration) {
        self.collect_counters(index);
        self.end_read_failures(index, Timestamp::MAX);
        let node = &mut self.nodes[index];
        (node.process, node.timer_at, node.pending_job_count) = (None, None, 0);
        node.boot_count += 1;
        (node.has_exited, node.has_outdated_rules) = (false, false);
        node.is_host_running = outcome == DiskOutcome::Intact;
        node.processor.discard_jobs();
        node.disk_error
            .take_if(|(error, end)| !matches!(error, DiskError::Full(_)) || *end <= self.now);
        let (id, requests, deferred) = (
            node.id,
            std::mem::take(&mut node.requests),
            std::mem::take(&mut node.deferred),
        );
        requests
            .into_keys()
            .for_each(|request_id| self.schedule_response(request_id, None));
        deferred
            .into_iter()
            .for_each(|input| self.discard_input(input));
        self.block_node(index, self.now + downtime);
        if outcome == DiskOutcome::Intact {
            self.reset_connections(index);
        }
        match id {
            NodeId::Coordinator(coordinator) => {
                self.checker.record_coordinator_exit(coordinator.into())
            }
            NodeId::Shard(_) => self.checker.may_fail_slices = true,
            NodeId::State { .. } => self.apply_disk_outcome(index, outcome),
        }
        self.update_observed_replica(index);
    }

    /// Does what a coordinator's node does: reports the nodes whose port refuses connections.
    pub(super) fn report_stopped_nodes(&mut self, index: usize, local_time: Timestamp) {
        let node = &mut self.nodes[index];
        if !matches!(node.id, NodeId::Coordinator(_)) || self.now < node.next_port_probe_at {
            return;
        }
        node.next_port_probe_at = self.now + millis(100);
        let is_stopped = |&(peer, node): &(usize, &Node)| {
            node.process.is_none()
                && node.is_host_running
                && !self.network.is_cut(self.now, index, peer)
        };
        let peers = self.nodes[..self.name_count].iter().enumerate();
        let nodes = Vec::from_iter(peers.filter(is_stopped).map(|(_, node)| node.id));
        if let Some(process) = self.nodes[index]
            .process
            .as_mut()
            .filter(|_| !nodes.is_empty())
        {
            process.handle_request(
                local_time,
                LOCAL_REQUEST_ID,
                Box::new(Request::ReportStopped { nodes }),
            );
        }
    }

    /// The kernel of a killed process resets its connections. A host without power does not.
    fn reset_connections(&mut self, index: usize) {
        let id = self.nodes[index].id;
        for peer in 0..self.nodes.len() {
            if are_peers(id, self.nodes[peer].id) {
                let time = self.now + self.network.draw_latency(&mut self.random);
                self.schedule_local_input(time, peer, NodeInput::Disconnect(id));
            }
        }
    }

    fn apply_disk_outcome(&mut self, index: usize, outcome: DiskOutcome) {
        let id = self.nodes[index].id;
        let observed = self.checker.get_replica_mut(id);
        observed.is_verified = false;
        if outcome == DiskOutcome::Intact {
            return observed.disk.crash_process();
        }
        observed.disk.lose_power(self.random.draw_u64());
        let counter = if outcome != DiskOutcome::PowerLoss && self.admit_disk_loss(id) {
            self.checker.record_disk_loss(id);
            self.replace_disk(index, outcome)
        } else {
            "disk.power_loss"
        };
        self.checker.coverage.count_event(counter);
    }

    /// Returns the counter of the replacement.
    fn replace_disk(&mut self, index: usize, outcome: DiskOutcome) -> &'static str {
        let others = (0..self.name_count).filter(|&other| other != index && self.is_present(other));
        let other_disks = Vec::from_iter(others.filter_map(|other| self.get_disk(other)));
        let history_id = self.checker.history_id;
        let replica = self.checker.get_replica_mut(self.nodes[index].id);
        match outcome {
            DiskOutcome::Old => {
                let copies = &self.nodes[index].disk_copies;
                let (copy_history_id, copy) = match self.random.draw_bool(0.7) {
                    true => &copies[copies.len() - 1],
                    false => &copies[self.random.draw_index(copies.len())],
                };
                replica.disk.replace_files(copy.export_files());
                replica.is_foreign |= *copy_history_id != history_id;
                "disk.old"
            }
            DiskOutcome::Corrupt => {
                replica.disk.corrupt_random_bit(self.random.draw_u64());
                replica.is_corrupt = true;
                "disk.corrupt"
            }
            DiskOutcome::Foreign if !other_disks.is_empty() => {
                replica
                    .disk
                    .replace_files(self.random.choose_item(&other_disks).export_files());
                replica.is_foreign = true;
                "disk.foreign"
            }
            _ => {
                replica.disk.wipe_contents();
                replica.is_corrupt = false;
                "disk.wiped"
            }
        }
    }

    /// P3: only a replica that the operator has removed exits permanently.
    fn handle_removal(&mut self, index: usize, replica: u16) -> CheckResult {
        let (id, revision) = (self.nodes[index].id, self.get_latest_revision());
        let target = revision.members.find_target(id);
        let is_leaving = target.is_none_or(|target| target.leaving.contains(&replica));
        let is_parent = get_partition(id).layout < revision.layout;
        require!(
            is_leaving || is_parent,
            "P5",
            "{id} exits as removed, but its partition has {target:?}"
        );
        if self.has_latest_history(index) {
            match is_leaving {
                true => self.checker.check_removal(id)?,
                false => self.checker.check_retirement(id)?,
            }
        }
        self.checker.coverage.count_event("stop.removed");
        self.crash_node(index, DiskOutcome::Intact, Duration::ZERO);
        self.nodes[index].has_exited = true;
        Ok(())
    }

    /// P5: only its removal or an injected disk fault may stop a node. The operator empties a disk of
    /// another node or history, and restarts the node.
    pub(super) fn handle_stop(&mut self, index: usize, error: &str) -> CheckResult {
        self.trace_node(index, format_args!("stops: {error}"));
        if self.restart_outdated_node(index, error) {
            return Ok(());
        }
        let node = &self.nodes[index];
        // A failed read stops no running replica, but a clean stop reports the repair that its job left.
        let has_unfinished_repair =
            self.has_input_read_failure && error.contains("repair needs a peer's copy");
        let (id, has_disk_error) = (node.id, node.disk_error.is_some() || has_unfinished_repair);
        let is_removal = error == ReplicaError::Removed.to_string();
        // Nodes are assumed not to lie, so one that is told of its removal, or of a commit under other
        // rules, must exit. A corrupted message can say either, but excuses no exit at another input.
        if self.is_input_corrupted && (is_removal || error.contains(FOREIGN_RULES_ADVICE)) {
            self.checker.coverage.count_event("stop.corrupted_frame");
            self.crash_node(index, DiskOutcome::Intact, millis(10));
            return Ok(());
        }
        let NodeId::State { replica, .. } = id else {
            return Err(violation!("P5", "{id} stopped: {error}"));
        };
        if is_removal {
            return self.handle_removal(index, replica);
        }
        // A replaced history may have been beyond its tolerance.
        let has_old_history = !self.has_latest_history(index);
        let is_unchecked = self.checker.is_beyond_tolerance || has_old_history;
        let is_divergence =
            self.checker.is_divergence_injected && error.starts_with("results disagree");
        let replica = self.checker.get_replica_mut(id);
        let counter = if is_divergence {
            "stop.divergence"
        } else if replica.is_foreign && (replica.is_faulty || !has_disk_error) {
            replica.disk.wipe_contents();
            (replica.is_foreign, replica.promised_epoch) = (false, 0);
            "stop.foreign_disk"
        } else if has_disk_error {
            "stop.disk_error"
        } else {
            require!(
                replica.is_corrupt || is_unchecked,
                "P5",
                "{id} stopped: {error}"
            );
            "stop.damaged_disk"
        };
        self.checker.coverage.count_event(counter);
        let outcome = self.random.choose_item(&[
            DiskOutcome::Intact,
            DiskOutcome::Intact,
            DiskOutcome::PowerLoss,
        ]);
        let downtime = self.random.draw_log_uniform(millis(10), millis(500));
        self.crash_node(index, outcome, downtime);
        Ok(())
    }
}
