//! The machine. It passes each input to a component, and orders the components' work.

mod actions;

use kiroa_protocol::{
    Generations, Input, JobClass, Leadership, Machine, Message, Metrics, Outbox, Phase, Query,
    RECENT_HEADER_COUNT, ReadRefusal, ReplicaGenerations, ReplicaHeartbeat, RequestId, RulesFence,
    Timestamp, VotingStatus, get_epoch_owner, may_precede_recovery,
};
use kiroa_storage::StorageError;
use kiroa_types::{NodeId, Topology};

use self::actions::run_job;
use crate::{
    catch_up::{CatchUp, CatchUpEvent, TransferProgress},
    deadlines::Deadlines,
    epochs::Epochs,
    error::{ReplicaError, Result},
    headers::is_header_chain,
    intake::Intake,
    lease::Lease,
    options::ReplicaOptions,
    promisees::Promisees,
    queries::{Answer, DiskEvidence, Queries, ReplicaRequest, ReplicaResponse},
    reads::ReadResult,
    report::StatusSources,
    restart::Restart,
    slot::StateSlot,
    startup::{Loaded, ReplicaDisk},
    state::{LoadedState, StateEvent},
    status::Coordinators,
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
pub struct Completion(Box<Event>);

enum Event {
    Loaded(Result<Loaded>),
    /// It is void unless the number is that of the states loaded so far.
    State(u64, StateEvent),
    CatchUp(CatchUpEvent),
    Read(ReadResult),
    StopRecorded(RequestId, Result<(), StorageError>),
    Answered(Answer),
}

/// One replica of one partition. Drive it through a [`kiroa_protocol::Endpoint`].
pub struct Replica {
    topology: Topology,
    incarnation: u64,
    slot: StateSlot,
    partition: u16,
    /// The height with which the cluster was initialized.
    base_height: u64,
    /// The watermark from before the promised epoch; 0 after a snapshot of this epoch.
    inherited_height: u64,
    generations: ReplicaGenerations,
    epochs: Epochs,
    promisees: Promisees,
    lease: Lease,
    rules_fence: RulesFence,
    intake: Intake,
    queries: Queries,
    catch_up: CatchUp,
    restart: Restart,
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
        Self {
            topology,
            incarnation,
            partition: disk.identity.partition,
            base_height: disk.identity.base.version.height,
            inherited_height: 0,
            generations: ReplicaGenerations::default(),
            epochs: Epochs::default(),
            promisees: Promisees::default(),
            lease: Lease::default(),
            rules_fence: RulesFence::new(disk.rules.clone()),
            intake: Intake::new(topology.partitioning, disk.identity.partition),
            queries: Queries::default(),
            catch_up: CatchUp::new(
                &disk.identity,
                topology.replica_count,
                incarnation,
                &options,
            ),
            restart: Restart::new(
                &disk.identity,
                &topology,
                incarnation,
                options.is_disk_trusted,
            ),
            coordinators: Coordinators::default(),
            slot: StateSlot::new(disk, options, topology.replica_count > 1),
            next_pass_at: Some(Timestamp::ZERO),
            counters: Counters::default(),
        }
    }

    /// Returns whether the replica has state and counts in a majority.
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
        match input {
            Input::Message { from, .. } if !self.topology.contains(from) => {
                self.counters.ignored_message_count += 1
            }
            Input::Message {
                from: from @ NodeId::Shard(_),
                message: Message::PathProbe(probe),
            } => outbox.send_message(from, probe.into_reply()),
            Input::Message { from, message } => self.handle_message(now, from, message)?,
            Input::Completion(Completion(event)) => self.handle_event(now, *event, outbox)?,
            Input::Request { id, request } => self.handle_request(now, id, request, outbox),
            Input::Reachability { peer, is_reachable } => {
                self.catch_up.set_reachability(now, peer, is_reachable);
                self.request_pass();
            }
            Input::Membership(kiroa_types::ClusterMembers {
                shards,
                coordinators,
                ..
            }) => self.topology.include_members(&shards, &coordinators),
            Input::Timeout => {}
        }
        self.perform_intake_actions(outbox);
        if self.next_pass_at.is_some_and(|time| time <= now) {
            self.advance(now, outbox)?;
        }
        self.perform_actions(outbox);
        Ok(())
    }

    /// Returns the promise of a voting replica.
    fn get_voting_epoch(&self) -> Option<u64> {
        (self.get_voting_status() == VotingStatus::Voting).then(|| self.epochs.promise())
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
                if !self.restart.begin_stop(now, id) {
                    outbox.send_response(id, Err(ReadRefusal::Overloaded));
                }
                self.request_pass();
            }
            ReplicaRequest::GetEvidence => outbox.send_response(
                id,
                Ok(ReplicaResponse::Evidence(self.collect_evidence(now))),
            ),
            ReplicaRequest::TrustDisk { incarnation } => {
                let response = self
                    .restart
                    .trust_disk(incarnation)
                    .then_some(ReplicaResponse::Done);
                outbox.send_response(id, response.ok_or(ReadRefusal::NotCaughtUp));
                self.request_pass();
            }
            request => {
                let is_loading = self.get_voting_status() == VotingStatus::Loading;
                let is_selectable = self.restart.is_trusted() && self.epochs.leader().is_none();
                self.queries.handle_client_request(
                    id,
                    request,
                    self.slot.get_queryable(&self.epochs),
                    is_loading,
                    is_selectable,
                );
            }
        }
    }

    fn collect_evidence(&self, now: Timestamp) -> DiskEvidence {
        let state = self.slot.get_loaded();
        let list_versions = |state: &LoadedState| {
            let headers = state.chain().headers().iter_recent(RECENT_HEADER_COUNT);
            let committed = headers.map(|entry| entry.header.version);
            committed.chain(state.chain().iter_logged()).collect()
        };
        DiskEvidence {
            incarnation: self.incarnation,
            voting_status: self.get_voting_status(),
            has_initial_disk: self.restart.has_initial_disk(),
            token_holders: self.restart.list_unerased_holders(),
            min_generations: self.generations.minimums.clone(),
            uninformed_peers: self.restart.list_uninformed_peers(),
            is_incomplete_copy: self.restart.is_incomplete_copy(),
            versions: state.map_or_else(Vec::new, list_versions),
            promised_epoch: self.epochs.durable_promise(),
            log_epoch: state.map_or(0, |state| state.log().durable_epoch()),
            committed_height: state.map_or(0, |state| state.chain().get_watermark().height),
            durable_height: state.map_or(0, |state| state.chain().durable_height()),
            is_log_stalled: state.is_some_and(|state| state.log().is_stalled(now)),
        }
    }

    fn handle_message(&mut self, now: Timestamp, from: NodeId, message: Message) -> Result {
        match (from, message) {
            (NodeId::State { replica, .. }, Message::Shutdown(message))
                if self.catch_up.is_peer(from) =>
            {
                self.restart
                    .handle_message(replica, message, self.get_voting_epoch());
                self.request_pass();
            }
            _ if self.restart.is_stopping() => {}
            (NodeId::Shard(_), Message::Session(envelope)) => {
                self.intake
                    .handle_envelope(now, from, envelope, &mut self.slot)?
            }
            (NodeId::Coordinator(_), Message::ReplicaHeartbeat(heartbeat)) => {
                self.handle_heartbeat(now, from, heartbeat)?
            }
            (NodeId::Coordinator(_), Message::Query { id, query }) => {
                let state = match query {
                    Query::Ancestor(_) => self.slot.get_loaded(),
                    _ => self.slot.get_queryable(&self.epochs),
                };
                self.queries.handle_query(from, id, query, state)
            }
            (_, Message::CatchUp(bytes)) => {
                let is_accepted = self.catch_up.handle_message(
                    now,
                    from,
                    &bytes,
                    &mut self.rules_fence,
                    self.slot.get_loaded_mut(),
                )?;
                self.counters.ignored_message_count += u64::from(!is_accepted);
                self.request_pass();
            }
            _ => self.counters.ignored_message_count += 1,
        }
        Ok(())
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
        self.restart.record_heartbeat(now);
        let (epoch, leadership) = match heartbeat.phase {
            Phase::Probe { .. } => return Ok(()),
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

    /// Promises `epoch` if it is new, and drops all that older epochs have not logged yet.
    fn raise_promise(&mut self, now: Timestamp, epoch: u64) -> Result {
        let previous_epoch = self.epochs.promise();
        if !self.epochs.raise_promise(epoch) {
            return Ok(());
        }
        self.catch_up.end_epoch(epoch);
        if let Some(state) = self.slot.get_loaded_mut() {
            state.end_epoch(previous_epoch, epoch);
            self.inherited_height = state.chain().get_watermark().height;
        }
        let retired = self.intake.attempts().create_retired_revision(epoch);
        self.intake
            .install_live_attempts(now, retired, &mut self.slot)
    }

    fn follow_leader(&mut self, now: Timestamp, leadership: Leadership) -> Result {
        let Leadership { start, headers, .. } = &leadership;
        let Some(last) = headers.last().filter(|_| is_header_chain(headers.iter())) else {
            self.counters.rejected_heartbeat_count += 1;
            return Ok(());
        };
        let is_admitted = leadership.admitted_incarnation == Some(self.incarnation);
        // A log whose last blocks a recovery gave up must not follow that epoch. Only an admission
        // shows that the heartbeat is recent and that its leader is not deposed.
        let (own_height, height) = (self.inherited_height, start.height.max(last.version.height));
        if let Some(state) = self.slot.get_loaded()
            && may_precede_recovery(state.log().aligned_epoch(), self.epochs.promise())
        {
            match (is_admitted, own_height > height) {
                (true, true) => return Err(ReplicaError::AbandonedHistory { own_height, height }),
                (true, false) => state.chain().headers().check_history(*start)?,
                (false, true) => return Ok(()),
                (false, false) => {}
            }
        }
        self.epochs.follow_leader(*start, last.version, is_admitted);
        if let Some(version) = leadership.known_version {
            self.epochs.record_known_version(version);
        }
        if let Some(state) = self.slot.get_loaded_mut() {
            state.insert_headers(headers, &leadership.committed_roots)?;
        }
        (self.epochs).set_adoption(leadership.adopted_builds, leadership.best_log_epoch);
        let mut holders = leadership.token_holders;
        holders.retain(|&holder| holder < self.topology.replica_count);
        holders.sort_unstable();
        holders.dedup();
        (self.restart).set_holders(
            self.epochs.promise(),
            holders,
            leadership.are_holders_pending,
        );
        self.intake
            .install_live_attempts(now, leadership.live_attempts, &mut self.slot)
    }

    fn handle_event(&mut self, now: Timestamp, event: Event, outbox: &mut Outbox<Self>) -> Result {
        match event {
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
                    (TransferProgress::Finished(loaded), _) => self.install_loaded(now, loaded)?,
                    (TransferProgress::Promised(_) | TransferProgress::None, _) => {}
                }
                self.request_pass();
            }
            Event::Read(result) => self
                .intake
                .finish_read(self.slot.get_readable_chain(), result),
            Event::StopRecorded(id, result) => {
                result?;
                outbox.send_response(id, Ok(ReplicaResponse::Done));
            }
            Event::Answered(answer) => self.queries.finish_lookup(answer),
        }
        Ok(())
    }

    /// Installs the result of a load job or of a snapshot transfer.
    fn install_loaded(&mut self, now: Timestamp, loaded: Loaded) -> Result {
        let durable_promise = match loaded {
            Loaded::State(recovered, headers) => {
                let epoch = recovered.promised_epoch;
                self.restart.record_load(Some(&recovered.shutdown_tokens));
                self.catch_up.start_loaded(recovered.has_replacement);
                self.coordinators.forget_stagings();
                // The state must not vote before it is compared with the roots of a heartbeat.
                self.epochs.forget_admission();
                let is_first_load = self.slot.load_count() == 0 && self.restart.has_initial_disk();
                self.inherited_height = recovered.committed.get_height() * u64::from(is_first_load);
                if is_first_load
                    && may_precede_recovery(
                        recovered.record.as_ref().map_or(0, |it| it.epoch),
                        self.epochs.promise(),
                    )
                {
                    // No heartbeat so far was compared with this height.
                    self.epochs.forget_leader();
                }
                self.slot.install_state(*recovered, headers);
                epoch
            }
            Loaded::Empty(receiver) => {
                let epoch = receiver.get_promised_epoch();
                self.restart.record_load(None);
                self.catch_up.start_empty(receiver);
                self.slot.mark_empty();
                epoch
            }
            Loaded::Unreadable(failure) => {
                (self.catch_up).start_survey(now, failure, self.topology.replica_count);
                self.request_pass();
                return Ok(());
            }
        };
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
        let storage = self.slot.get_loaded().map(LoadedState::storage);
        (self.restart).advance_stop(deadlines, self.get_voting_epoch(), storage);
        if self.restart.is_stopping() {
            self.next_pass_at = deadlines.get_earliest();
            return Ok(());
        }
        self.intake
            .release_parked_reads(self.slot.get_readable_chain());
        self.perform_actions(outbox);
        self.catch_up.observe_transfers(now, outbox.backlogs());
        if let Some(load) = self.slot.poll_load() {
            run_job(outbox, JobClass::Background, || Event::Loaded(load()));
        }
        if let Some(failure) = self.catch_up.advance_survey(deadlines)? {
            let load = self.slot.repeat_load(failure);
            run_job(outbox, JobClass::Background, || Event::Loaded(load()));
        }
        if self.get_voting_status() == VotingStatus::Empty {
            self.catch_up.advance_empty(deadlines, &self.epochs);
        }
        self.advance_state(deadlines, outbox)?;
        let sources = StatusSources {
            incarnation: self.incarnation,
            slot: &self.slot,
            generations: &self.generations,
            epochs: &self.epochs,
            promisees: &self.promisees,
            lease: &self.lease,
            rules: self.rules_fence.rules(),
            intake: &self.intake,
            restart: &self.restart,
        };
        while let Some((recipient, status)) = self.coordinators.poll_status(deadlines, &sources) {
            outbox.send_message(recipient, Message::ReplicaStatus(status.into()));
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
        let (attempts, pending_bytes) =
            (self.intake.attempts(), self.intake.estimate_pending_bytes());
        let missing = state.advance(deadlines, &mut self.epochs, attempts, pending_bytes)?;
        let promise = self.epochs.promise();
        // Acknowledged blocks may lie between the admission height and `start`, which a log holds
        // once it has recorded the epoch (P3).
        if let Some(height) = self.epochs.leader().and_then(|it| it.admission_height)
            && state.log().durable_epoch() == promise
        {
            (self.restart).record_heights(state.chain().durable_height(), height);
        }
        let has_commits = state.chain().get_watermark().height > self.base_height;
        (self.restart).set_incomplete_copy(has_commits && state.log().durable_epoch() == 0);
        self.restart.grant_requested_trust();
        if self.restart.is_disk_current() {
            state.resume_voting();
        } else if self.restart.are_tokens_erased(promise) {
            state.grant_vote(&self.epochs);
        }
        self.restart
            .erase_tokens(deadlines, (!state.is_voting()).then_some(promise));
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
        match self.dispatch_input(now, input, outbox) {
            Ok(()) => {}
            // The stop has closed the storage under a job. A failed write reports its own error.
            Err(ReplicaError::Storage(StorageError::Closed { .. }))
                if self.restart.is_stopping() => {}
            Err(error) => {
                tracing::error!(%error, "replica stops");
                outbox.stop_node(error);
            }
        }
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        self.next_pass_at
    }

    fn set_generations(&mut self, generations: &Generations) {
        self.restart.set_generations(generations);
        self.generations =
            generations.select_partition(self.partition, self.topology.replica_count);
    }

    fn collect_metrics(&self, metrics: &mut Metrics) {
        self.slot.collect_metrics(metrics);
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
        metrics.add_gauge(
            "announced_height",
            "The committed height in the last heartbeat of a leader.",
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
        self.intake.collect_metrics(metrics);
        self.catch_up.collect_metrics(metrics);
    }
}
