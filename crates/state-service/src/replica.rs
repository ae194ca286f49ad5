//! The machine. It passes each input to a component, and orders the components' work.

mod actions;
mod damage;
mod divergence;
mod recovery;
mod stopping;

use std::collections::BTreeSet;

use kiroa_protocol::{
    HeartbeatId, Input, JobClass, Leadership, LiveAttempts, Machine, Message, Metrics, Outbox,
    Phase, ReadRefusal, ReplicaHeartbeat, RequestId, RulesFence, Timestamp, VotingStatus,
    get_epoch_owner,
};
use kiroa_storage::{Identity, StorageError};
use kiroa_types::{ClusterMembers, HistoryId, LayoutPhase, NodeId, Partitioning, Topology};

use self::{
    actions::run_job,
    divergence::{DivergenceRecord, StoredDivergence},
    recovery::Attachment,
};
use crate::{
    catch_up::{CatchUp, CatchUpEvent, OwnState, TransferProgress},
    deadlines::Deadlines,
    disk_meter::DiskMeter,
    disk_progress::DiskProgress,
    disk_reads::DiskReadResult,
    early_reads::EarlyValues,
    epochs::Epochs,
    error::{ReplicaError, Result, report_store_error},
    headers::is_header_chain,
    intake::Intake,
    lease::Lease,
    memory_pool::MemoryPool,
    opening::OpenInput,
    options::ReplicaOptions,
    progress::Progress,
    promisees::Promisees,
    queries::{Answer, Queries, QueryAction, ReplicaRequest, ReplicaResponse},
    read_failure::ReadFailure,
    reads::ReadResult,
    report::StatusSources,
    sharing::Sharing,
    slot::StateSlot,
    startup::{Loaded, ReplicaDisk},
    state::StateEvent,
    status::Coordinators,
    stop::Stop,
};

kiroa_protocol::define_counters! {
    Counters;
    late_output_count => "late_outputs": "Outputs that became complete after the other replicas committed their block.",
    invalid_output_count => "invalid_outputs": "Outputs dropped for invalid receipts or updates.",
    ignored_message_count => "ignored_messages": "Messages of a kind that a replica does not accept from their sender.",
    rejected_heartbeat_count => "rejected_directives": "Heartbeats with a lower epoch, another coordinator's epoch, other rules or invalid headers.",
    replay_count => "catch_up_replays": "Runs of fetched log records that were applied together.",
}

/// The result of one of a [`Replica`]'s jobs.
pub struct Completion {
    event: Box<Event>,
    class: JobClass,
}

enum Event {
    /// The first load.
    Started(Result<Loaded>, StoredDivergence),
    Loaded(Result<Loaded>),
    DivergenceStored(StoredDivergence),
    /// It is void unless the number is that of the states loaded so far.
    State(u64, StateEvent),
    CatchUp(CatchUpEvent),
    Read(ReadResult),
    DiskRead(DiskReadResult),
    EarlyRead(EarlyValues),
    StopRecorded(RequestId, Result<(), StorageError>),
    QueryStepFinished(QueryAction),
    Inspected(damage::Inspection),
}

/// One replica of one partition. Drive it through a [`kiroa_protocol::Endpoint`].
pub struct Replica {
    identity: Identity,
    incarnation: u64,
    configured_history_id: HistoryId,
    /// Differs from `configured_history_id` between an installation and its publication.
    stored_history_id: HistoryId,
    /// Every node that has been a member. A removed shard still finishes its work.
    known_nodes: BTreeSet<NodeId>,
    /// Whether `cluster.toml` names this replica as a spare.
    is_spare: bool,
    min_tolerance: u16,
    attachment: Attachment,
    slot: StateSlot,
    /// The failed load that waits for its repetition, or for a survey of the peers.
    read_failure: Option<ReadFailure>,
    divergence: DivergenceRecord,
    epochs: Epochs,
    promisees: Promisees,
    lease: Lease,
    progress: Progress,
    rules_fence: RulesFence,
    intake: Intake,
    sharing: Sharing,
    disk_meter: DiskMeter,
    disk_progress: DiskProgress,
    queries: Queries,
    catch_up: CatchUp,
    stop: Stop,
    coordinators: Coordinators,
    /// When [`Self::advance`] is next due. An input that may enable work sets it to zero; reads,
    /// queries and all contributions but the last do not.
    next_pass_at: Option<Timestamp>,
    counters: Counters,
}

impl Replica {
    /// Creates the replica that `disk.identity` names. `incarnation` is random for each start of
    /// the node. The first timeout starts a job that loads the disk.
    pub fn new(
        topology: Topology,
        incarnation: u64,
        disk: ReplicaDisk,
        options: ReplicaOptions,
    ) -> Self {
        let members = ClusterMembers::new(topology);
        // During a split, `topology` may have the other layout.
        let partitioning = Partitioning::new(disk.identity.partition_count.into());
        let partitioning = partitioning.unwrap_or(topology.partitioning);
        let pool = MemoryPool::new(options.pool_bytes);
        let mut replica = Self {
            identity: disk.identity,
            incarnation,
            configured_history_id: disk.history_id,
            stored_history_id: disk.history_id,
            known_nodes: BTreeSet::new(),
            is_spare: false,
            min_tolerance: members.min_tolerance,
            attachment: Attachment::Coordinators,
            read_failure: None,
            divergence: DivergenceRecord::new(disk.disk.clone(), disk.identity.cluster_id),
            epochs: Epochs::default(),
            promisees: Promisees::default(),
            lease: Lease::default(),
            progress: Progress::default(),
            rules_fence: RulesFence::new(disk.rules.clone()),
            intake: Intake::new(partitioning, disk.identity.partition, &pool),
            sharing: Sharing::new(&disk.identity),
            disk_meter: DiskMeter::default(),
            disk_progress: DiskProgress::default(),
            queries: Queries::default(),
            catch_up: CatchUp::new(&disk.identity, incarnation, &options),
            stop: Stop::default(),
            coordinators: Coordinators::default(),
            slot: StateSlot::new(disk, options, pool),
            next_pass_at: Some(Timestamp::ZERO),
            counters: Counters::default(),
        };
        replica.set_members(&members);
        replica
    }

    /// Returns the pool from which the replica's responses must be reserved too.
    pub fn memory_pool(&self) -> &MemoryPool {
        self.slot.pool()
    }

    fn set_members(&mut self, members: &ClusterMembers) {
        self.known_nodes.extend(members.list_nodes());
        self.min_tolerance = members.min_tolerance;
        // A replica that the file no longer names is about to stop.
        let node = self.identity.get_node();
        let Some(target) = members.find_target(node) else {
            return;
        };
        self.is_spare = target.spares.contains(&self.identity.replica);
        let indexes = target.list_replicas();
        let parent = node.get_partition_id().and_then(|it| it.get_parent());
        let mut parent_peers = Vec::from_iter(members.list_parent_nodes());
        parent_peers.retain(|peer| peer.get_partition_id() == parent);
        self.slot
            .set_has_peers(indexes.len() + parent_peers.len() > 1);
        self.catch_up.set_parent_peers(parent_peers);
        // The peers of an installation are its sources.
        if self.is_attached() {
            self.catch_up.set_peers(&indexes);
        }
        self.request_pass();
    }

    /// Returns whether the replica has state and is verified.
    pub fn get_voting_status(&self) -> VotingStatus {
        self.slot.get_voting_status()
    }

    fn request_pass(&mut self) {
        self.next_pass_at = Some(Timestamp::ZERO);
    }

    fn dispatch_input(
        &mut self,
        now: Timestamp,
        input: Input<Self>,
        outbox: &mut Outbox<Self>,
    ) -> Result {
        self.lease.advance_time(now);
        self.disk_meter.advance_time(now);
        match input {
            Input::Message { from, .. } if !self.known_nodes.contains(&from) => {
                self.counters.ignored_message_count += 1
            }
            Input::Message {
                from: from @ NodeId::Shard(_),
                message: Message::PathProbe(probe),
            } => outbox.send_message(from, probe.into_reply()),
            Input::Message { from, message } => self.handle_message(now, from, message)?,
            Input::Completion(Completion { event, class }) => {
                if let JobClass::Disk { .. } = class {
                    self.disk_meter.finish_job();
                }
                self.handle_event(now, *event, outbox)?
            }
            Input::Request { id, request } => self.handle_request(now, id, request, outbox),
            Input::Reachability { peer, is_reachable } => {
                self.sharing.set_reachability(peer, is_reachable);
                self.catch_up.set_reachability(now, peer, is_reachable);
                self.request_pass();
            }
            Input::StolenTime { .. } => {}
            Input::Membership(members) => self.set_members(&members),
            Input::Timeout => {}
        }
        self.perform_intake_actions(outbox);
        self.perform_state_actions(now, outbox);
        if self.next_pass_at.is_some_and(|time| time <= now) {
            self.advance(now, outbox)?;
        }
        self.perform_actions(outbox);
        Ok(())
    }

    fn handle_request(
        &mut self,
        now: Timestamp,
        id: RequestId,
        request: ReplicaRequest,
        outbox: &mut Outbox<Self>,
    ) {
        match request {
            ReplicaRequest::Stop => {
                if !self.stop.record_request(id) {
                    outbox.send_response(id, Err(ReadRefusal::Overloaded));
                }
                self.request_pass();
            }
            ReplicaRequest::GetRepairStatus => {
                let storage = self.slot.get_loaded().map(|state| state.storage());
                let status = ReplicaResponse::RepairStatus {
                    is_running: storage.is_some_and(|storage| storage.is_repairing()),
                    merged_bytes: storage.map_or(0, |storage| storage.count_processed_bytes()),
                };
                outbox.send_response(id, Ok(status));
            }
            ReplicaRequest::Recovery(request) => {
                let evidence = self.handle_recovery_request(now, request).map(Box::new);
                outbox.send_response(id, evidence.map(ReplicaResponse::Evidence));
            }
            ReplicaRequest::Export(_) => {
                let is_same_history = self.stored_history_id == self.configured_history_id;
                let state = self.slot.get_consistent().filter(|_| is_same_history);
                self.queries.handle_client_request(id, request, state);
            }
            ReplicaRequest::Transfer(_) | ReplicaRequest::GetRoot { .. } => {
                let state = self.slot.get_readable().filter(|_| self.is_attached());
                self.queries.handle_client_request(id, request, state);
            }
        }
    }

    fn handle_message(&mut self, now: Timestamp, from: NodeId, message: Message) -> Result {
        match (from, message) {
            _ if self.stop.is_stopped() => {}
            // A recovery selects its version from logs that no longer change (P3).
            (NodeId::Coordinator(_) | NodeId::Shard(_), _) if !self.is_attached() => {}
            (NodeId::Shard(_), Message::Session(envelope)) => {
                self.intake
                    .handle_envelope(now, from, envelope, &mut self.slot)?
            }
            (NodeId::Shard(_), Message::OpenKeys { height, keys }) => {
                self.intake
                    .handle_keys(now, from, height, keys, &mut self.slot)
            }
            (NodeId::Shard(_), Message::EarlyRead { id, keys }) => {
                self.intake.insert_early_read(from, id, keys)
            }
            (NodeId::Shard(_), Message::StoreKeys(keys)) => {
                if let Some(state) = self.slot.get_loaded_mut().filter(|it| !it.is_resident()) {
                    let keys = self
                        .sharing
                        .select_keys(state.log().durable_record(), &keys);
                    // The batch has no height yet, so it yields to every block and delays none.
                    state.open_buckets(u64::MAX, OpenInput::from_keys(keys));
                }
                if let Some(state) = self.slot.get_loaded_mut() {
                    state.prepare_keys(&keys);
                }
                self.intake.store_keys(keys)
            }
            (NodeId::State { .. }, Message::OpenBuckets { height, buckets }) => {
                if let Some(state) = self.slot.get_loaded_mut() {
                    state.receive_buckets(&self.epochs, height, buckets);
                }
            }
            (NodeId::Coordinator(_), Message::ReplicaHeartbeat(heartbeat)) => {
                self.handle_heartbeat(now, from, heartbeat)?
            }
            (NodeId::Coordinator(_), Message::Divergence(divergence)) => {
                self.divergence.record_report(divergence)
            }
            (NodeId::Coordinator(_), Message::Query { id, query }) => {
                self.queries
                    .handle_query(from, id, query, self.slot.get_readable())
            }
            (_, Message::CatchUp(bytes)) => {
                let is_accepted = self.catch_up.handle_message(
                    now,
                    from,
                    &bytes,
                    &mut self.rules_fence,
                    &mut self.slot,
                    OwnState {
                        is_stop_requested: self.stop.is_requested(),
                        is_stalled: self.progress.is_stalled(),
                    },
                )?;
                self.counters.ignored_message_count += u64::from(!is_accepted);
                self.request_pass();
            }
            _ => self.counters.ignored_message_count += 1,
        }
        Ok(())
    }

    fn set_stored_history_id(&mut self, history_id: HistoryId) {
        self.stored_history_id = history_id;
        self.catch_up.set_history_id(history_id);
    }

    fn handle_heartbeat(
        &mut self,
        now: Timestamp,
        from: NodeId,
        heartbeat: ReplicaHeartbeat,
    ) -> Result {
        if let Phase::Lead(leadership) = &heartbeat.phase
            && !self.rules_fence.admit_claim(from, leadership.into())?
        {
            self.counters.rejected_heartbeat_count += 1;
            return Ok(());
        }
        if !self.coordinators.record_heartbeat(from, &heartbeat) {
            return Ok(());
        }
        self.request_pass();
        let (epoch, leadership) = match heartbeat.phase {
            Phase::Probe { .. } => return self.handle_probe(now, from, heartbeat.id),
            Phase::Retire => return Err(ReplicaError::Removed),
            Phase::Elect { epoch } => (epoch, None),
            Phase::Lead(leadership) => (leadership.live_attempts.epoch, Some(leadership)),
        };
        // Fences a deposed coordinator: below this line the epoch is the highest one promised.
        if epoch < self.epochs.promise() || get_epoch_owner(epoch) != from {
            self.counters.rejected_heartbeat_count += 1;
            self.coordinators.request_status(from);
            return Ok(());
        }
        if epoch > self.epochs.promise() || leadership.is_some() {
            let durable_promise = self.epochs.durable_promise();
            (self.promisees).record_promise(epoch, heartbeat.id.incarnation, durable_promise);
        }
        self.raise_promise(now, epoch)?;
        self.lease.record_heartbeat(
            leadership
                .as_ref()
                .is_some_and(|leadership| leadership.is_lease_withheld),
        );
        (self.lease).update_latency(now, heartbeat.id, heartbeat.latency);
        leadership.map_or(Ok(()), |leadership| self.follow_leader(now, leadership))
    }

    /// Stops following the leader if the probe `id` is from its process. That process has resigned
    /// or has dropped this replica from the record, so no heartbeat will retire its attempts.
    fn handle_probe(&mut self, now: Timestamp, from: NodeId, id: HeartbeatId) -> Result {
        let epoch = self.epochs.promise();
        let is_from_leader = self.epochs.leader().is_some()
            && get_epoch_owner(epoch) == from
            && self.promisees.get_incarnation(epoch) == Some(id.incarnation);
        if !is_from_leader {
            return Ok(());
        }
        self.epochs.forget_leader();
        let empty_revision = self.intake.attempts().create_empty_revision();
        self.intake
            .install_live_attempts(now, empty_revision, &mut self.slot)
    }

    /// Promises `epoch` if it is new, and drops all that older epochs have not logged yet.
    fn raise_promise(&mut self, now: Timestamp, epoch: u64) -> Result {
        if !self.epochs.raise_promise(epoch) {
            return Ok(());
        }
        self.catch_up.end_epoch(epoch);
        if let Some(state) = self.slot.get_loaded_mut() {
            state.end_epoch();
        }
        let retired = self.intake.attempts().create_retired_revision(epoch);
        self.intake
            .install_live_attempts(now, retired, &mut self.slot)
    }

    fn follow_leader(&mut self, now: Timestamp, leadership: Leadership) -> Result {
        let Leadership {
            start,
            headers,
            record,
            ..
        } = &leadership;
        let is_valid = is_header_chain(headers.iter()) && record.epoch == self.epochs.promise();
        let Some(last) = headers.last().filter(|_| is_valid) else {
            self.counters.rejected_heartbeat_count += 1;
            return Ok(());
        };
        if leadership.is_removed {
            return Err(ReplicaError::Removed);
        }
        self.catch_up
            .set_pending(record.phase == LayoutPhase::Pending);
        let is_admitted = leadership.admitted_incarnation == Some(self.incarnation);
        self.epochs
            .follow_leader(*start, last.version, record, is_admitted);
        if let Some(state) = self.slot.get_loaded_mut() {
            state.insert_headers(headers, &leadership.committed_roots)?;
        }
        (self.epochs).set_adoption(leadership.adopted_builds, leadership.best_log_epoch);
        self.intake
            .install_live_attempts(now, leadership.live_attempts, &mut self.slot)
    }

    fn handle_event(&mut self, now: Timestamp, event: Event, outbox: &mut Outbox<Self>) -> Result {
        match event {
            Event::Started(loaded, divergence) => {
                let loaded = loaded?;
                self.divergence.finish_job(divergence)?;
                self.install_loaded(now, loaded)?
            }
            Event::DivergenceStored(divergence) => self.divergence.finish_job(divergence)?,
            Event::Loaded(loaded) => self.install_loaded(now, loaded?)?,
            Event::State(load_count, event) => {
                if load_count == self.slot.load_count()
                    && let Some(state) = self.slot.get_loaded_mut()
                {
                    state.handle_event(now, event, &mut self.epochs, self.intake.attempts())?;
                    self.request_pass();
                }
            }
            Event::CatchUp(event) => {
                match (
                    self.catch_up.handle_event(now, event)?,
                    self.get_voting_status(),
                ) {
                    (TransferProgress::Promised(epoch), VotingStatus::Empty) => {
                        self.epochs.set_durable_promise(epoch)
                    }
                    (TransferProgress::Installed(history_id), _) => {
                        self.set_stored_history_id(history_id);
                    }
                    (TransferProgress::Finished(loaded), _) => self.install_loaded(now, loaded)?,
                    (TransferProgress::Promised(_) | TransferProgress::None, _) => {}
                }
                self.request_pass();
            }
            Event::DiskRead(result) => {
                self.share_buckets(result.height(), result.buckets(), outbox);
                (self.intake).finish_disk_read(self.slot.get_readable_chain(), result)
            }
            Event::Read(result) => {
                if let Some(state) = self.slot.get_loaded()
                    && result
                        .iter_errors()
                        .any(|error| report_store_error(state.storage(), error))
                {
                    self.request_pass();
                }
                self.intake
                    .finish_read(self.slot.get_readable_chain(), result)
            }
            Event::EarlyRead(values) => {
                for (shard, reply) in self.intake.finish_early_reads(values) {
                    outbox.send_message(shard, reply);
                }
            }
            Event::StopRecorded(id, result) => self.finish_stop(now, id, result, outbox)?,
            Event::Inspected(inspection) => self.finish_inspection(inspection),
            Event::QueryStepFinished(action) => {
                // The lookup may have found a damaged segment.
                if matches!(
                    action,
                    QueryAction::Send(Answer::Query(_, _, Err(ReadRefusal::NotCaughtUp)))
                ) {
                    self.request_pass();
                }
                self.queries.finish_step(action)
            }
        }
        Ok(())
    }

    /// Installs the result of a load job or of a snapshot transfer.
    fn install_loaded(&mut self, now: Timestamp, loaded: Loaded) -> Result {
        let durable_promise = match loaded {
            Loaded::State(recovered, headers) => {
                let epoch = recovered.promised_epoch;
                self.set_stored_history_id(recovered.history_id);
                let omitted_heights = recovered.storage.list_omitted_heights();
                (self.catch_up).start_loaded(recovered.has_replacement, omitted_heights);
                self.coordinators.forget_stagings();
                // The state must not vote before it is compared with the roots of a heartbeat.
                self.epochs.forget_admission();
                self.slot.install_state(*recovered, headers);
                epoch
            }
            Loaded::Empty(receiver) => {
                let epoch = receiver.get_promised_epoch();
                self.set_stored_history_id(receiver.get_history_id());
                self.catch_up.start_empty(receiver);
                self.slot.mark_empty();
                epoch
            }
            Loaded::Unreadable(failure) => {
                self.read_failure = Some(failure);
                self.request_pass();
                return Ok(());
            }
        };
        // The answers to the survey of a failed load must not decide a later stop.
        if !self.stop.is_requested() {
            self.catch_up.end_survey();
        }
        if self.is_attached() && self.stored_history_id != self.configured_history_id {
            let history_id = self.stored_history_id;
            tracing::warn!(%history_id, "the data directory has a history that cluster.toml lacks; install the new cluster.toml, or run `kiroa recover` again");
            self.detach_replica();
        }
        if durable_promise > self.epochs.durable_promise() {
            self.promisees.forget_promise(durable_promise);
        }
        self.raise_promise(now, durable_promise)?;
        self.epochs.set_durable_promise(durable_promise);
        self.request_pass();
        Ok(())
    }

    /// Starts all work whose preconditions hold, the most urgent first.
    fn advance(&mut self, now: Timestamp, outbox: &mut Outbox<Self>) -> Result {
        let deadlines = &mut Deadlines::new(now);
        self.advance_stop(deadlines, outbox);
        if self.stop.is_stopped() {
            self.next_pass_at = None;
            return Ok(());
        }
        self.intake
            .release_parked_reads(self.slot.get_readable_chain());
        self.perform_actions(outbox);
        self.catch_up.observe_transfers(now, outbox.backlogs());
        if let Some(load) = self.slot.poll_load() {
            let read_divergence = self.divergence.create_read_job();
            run_job(outbox, JobClass::Background, || {
                Event::Started(load(), read_divergence())
            });
        }
        self.advance_read_failure(deadlines, outbox)?;
        self.advance_installation(outbox)?;
        // A detached replica copies nothing but the target of an installation.
        if self.get_voting_status() == VotingStatus::Empty
            && (self.is_attached() || self.epochs.leader().is_some())
        {
            self.catch_up.advance_empty(deadlines, &self.epochs);
        }
        self.advance_state(deadlines, outbox)?;
        self.report_disk_progress(now, outbox);
        if self.epochs.leader().is_some() {
            (self.intake).subscribe_to_shards(now, &self.known_nodes, &self.slot);
        }
        (self.progress).observe_replica(now, &self.slot, &self.epochs, &self.lease, &self.catch_up);
        let sources = StatusSources {
            incarnation: self.incarnation,
            slot: &self.slot,
            min_tolerance: self.min_tolerance,
            epochs: &self.epochs,
            promisees: &self.promisees,
            lease: &self.lease,
            rules: self.rules_fence.rules(),
            intake: &self.intake,
            is_stalled: self.progress.is_stalled(),
            is_demotion_awaited: self.stop.is_demotion_awaited(),
            read_rate: self.disk_meter.compute_rate(),
        };
        while self.is_attached()
            && let Some((recipient, status)) = self.coordinators.poll_status(deadlines, &sources)
        {
            (self.divergence).send_status(recipient, status.into(), outbox);
        }
        let times = [deadlines.get_earliest(), self.lease.poll_timeout()];
        self.next_pass_at = times.into_iter().flatten().min();
        Ok(())
    }

    /// Advances the state, if there is one, with the replica's vote and its catch-up.
    fn advance_state(&mut self, deadlines: &mut Deadlines, outbox: &mut Outbox<Self>) -> Result {
        let Some(state) = self.slot.get_loaded_mut() else {
            return Ok(());
        };
        let missing = state.advance(deadlines, &mut self.epochs, self.intake.attempts())?;
        state.grant_vote(&self.epochs);
        self.intake.start_early_hashing(state);
        self.perform_state_actions(deadlines.now(), outbox);
        if !self.catch_up.is_writing()
            && let Some(reload) = self.slot.poll_reload()
        {
            run_job(outbox, JobClass::Background, || Event::Loaded(reload()));
        }
        let receiver = self.slot.get_loaded().and_then(|state| {
            let attempts = self.intake.attempts();
            self.catch_up
                .advance_loaded(deadlines, state, missing, &self.epochs, attempts)
        });
        if let Some(receiver) = receiver {
            let replace = self.slot.begin_replacement(*receiver);
            self.intake.release_parked_reads(None);
            run_job(outbox, JobClass::Background, || Event::Loaded(replace()));
        }
        Ok(())
    }
}

impl Machine for Replica {
    type Request = ReplicaRequest;
    type Response = Result<ReplicaResponse, ReadRefusal>;
    type Completion = Completion;

    fn handle_input(&mut self, now: Timestamp, input: Input<Self>, outbox: &mut Outbox<Self>) {
        match self.dispatch_until_divergence(now, input, outbox) {
            Ok(()) => {}
            // The stop has closed the storage under a job. A failed write reports its own error.
            Err(ReplicaError::Storage(StorageError::Closed { .. })) if self.stop.is_stopped() => {}
            Err(error) => {
                tracing::error!(%error, "replica stops");
                outbox.stop_node(error);
            }
        }
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        self.next_pass_at.filter(|_| !self.divergence.is_stopping())
    }

    /// A spare may never vote, so it is ready once it has loaded its disk.
    fn is_ready(&self) -> bool {
        let record = self.slot.get_durable_record();
        let is_voter = record.is_some_and(|record| {
            record.phase != LayoutPhase::Pending
                && record.next_set.is_none()
                && record.is_voter(self.identity.replica)
        });
        // A replica that is cut off, or whose disk hangs, never logs the record that demotes it.
        let is_current = !self.lease.is_expired()
            && self.progress.is_current()
            && (self.epochs.leader()).is_none_or(|it| it.record.is_voter(self.identity.replica));
        let is_working = match self.slot.get_voting_status() {
            VotingStatus::Loading => false,
            VotingStatus::Voting if is_voter && is_current => true,
            _ => self.is_spare,
        };
        is_working && self.is_attached() && !self.stop.is_requested()
    }

    fn get_live_attempts(&self) -> Option<&LiveAttempts> {
        Some(self.intake.attempts().get_live_attempts())
    }

    fn collect_metrics(&self, metrics: &mut Metrics) {
        self.slot.collect_metrics(metrics);
        self.slot.pool().collect_metrics(metrics);
        let state = self.slot.get_loaded();
        let lag_blocks = self
            .epochs
            .count_lag_blocks(state.map_or(0, |state| state.chain().durable_height()));
        metrics.add_gauge(
            "replica_lag_blocks",
            "Committed blocks that the replica does not hold durably.",
            lag_blocks,
        );
        let (announced_epoch, announced) = self.epochs.announced_version().unwrap_or_default();
        // `kiroa recover` reads this gauge, and must not drop a block that only a damaged log shows.
        let last_commit = (self.slot.get_repair()).and_then(|it| it.directory()?.last_commit());
        let announced = last_commit
            .filter(|it| it.height > announced.height)
            .unwrap_or(announced);
        metrics.add_gauge(
            "announced_height",
            "The committed height in the last heartbeat of a leader, or in a damaged directory.",
            announced.height,
        );
        metrics.add_gauge(
            "announced_lineage",
            "The first 48 bits of the lineage at the announced height.",
            announced.get_lineage_prefix(),
        );
        metrics.add_gauge(
            "announced_epoch",
            "The epoch of the leader that announced the height.",
            announced_epoch,
        );
        metrics.add_gauge(
            "promised_epoch",
            "The highest durably promised epoch.",
            self.epochs.durable_promise(),
        );
        self.counters.collect_metrics(metrics);
        let help = "Bytes of open buckets that the disk jobs yield in a millisecond.";
        metrics.add_gauge(
            "bucket_read_rate",
            help,
            self.disk_meter.compute_rate().into(),
        );
        self.intake.collect_metrics(metrics);
        self.catch_up.collect_metrics(metrics);
    }
}
