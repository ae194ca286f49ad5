//! The shard's state machine: the fence, sender checks and dispatch.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use kiroa_protocol::{
    Admitted, Backlogs, Body, Build, ChainForecast, Envelope, Fence, Input, LiveAttempts, Machine,
    Message, Metrics, Outbox, PartitionReplicas, ReadPoint, RulesClaim, RulesFence, SERIAL_SLICE,
    ShardStatus, SliceFailure, SliceProgress, SliceReport, Timestamp, get_epoch_owner,
};
use kiroa_types::{
    BuildId, ClusterMembers, NodeId, ParsedRun, Partitioning, Runtime, StateVersion, Topology,
};

use crate::{
    ExecutorInput, SerialExecutor, ShardOptions, ShardRequest, ShardResponse,
    attempt::{Attempt, Environment, Scope, StepsCompletion},
    counters::Counters,
    early_records::RecordsCompletion,
    intake::{Intake, RunCompletion},
    path_probes::{PathProbes, ProbeCompletion},
    prefetch::HedgePolicy,
    preparation::{PreparationCompletion, SummaryCompletion},
    serial_host::{SerialCompletion, SerialHost},
    shared_verification::{HelperCompletion, SharingContext},
    templates::{TemplateCompletion, TemplateOrigin, TemplateStore},
    verification::VerifiedChunk,
};

/// Verifies and executes the slices that the coordinator assigns. It stores nothing durably.
pub struct Shard {
    id: u16,
    build: Build,
    /// Owns all that an attempt reads or computes, so nothing read in one attempt reaches another (P2).
    fence: Fence<Attempt>,
    /// The highest announced watermark. That of a new leader can be lower until it has adopted.
    committed: StateVersion,
    environment: Environment,
    intake: Intake,
    serial_host: SerialHost,
    members: ClusterMembers,
    path_probes: PathProbes,
}

/// The result of a shard's job.
pub struct ShardCompletion(pub(crate) Completion);

pub(crate) enum Completion {
    Steps(Box<StepsCompletion>),
    Serial(SerialCompletion),
    Binding(Box<SerialExecutor>),
    Verdicts(VerifiedChunk),
    Helper(Box<HelperCompletion>),
    Run(RunCompletion),
    Prepared(PreparationCompletion),
    Summarized(SummaryCompletion),
    Records(RecordsCompletion),
    Template(TemplateCompletion),
    Probe(ProbeCompletion),
}

impl Shard {
    /// Creates shard `index` of `topology`, in the executable `build`.
    pub fn new(
        topology: Topology,
        index: u16,
        (build, runtime): (BuildId, Arc<dyn Runtime>),
        options: ShardOptions,
    ) -> Self {
        let sharing = Arc::new(SharingContext {
            shard: index,
            runtime: runtime.clone(),
            unshared_chunk_count: options.unshared_chunk_count,
        });
        Self {
            id: index,
            build: Build::new(build, &*runtime),
            fence: Fence::default(),
            committed: StateVersion::default(),
            environment: Environment {
                partitions: Arc::default(),
                topology,
                unreachable: BTreeSet::new(),
                key_subscribers: BTreeSet::new(),
                forecast: None,
                templates: TemplateStore::new(options.max_preloaded_bytes),
                hedge_policy: HedgePolicy::new(&options),
                verification_meter: Default::default(),
                sharing,
                counters: Counters::default(),
            },
            intake: Intake::new(index, runtime, topology.partitioning, options),
            serial_host: SerialHost::default(),
            members: ClusterMembers::new(topology),
            path_probes: PathProbes::default(),
        }
    }

    fn handle_message(
        &mut self,
        now: Timestamp,
        from: NodeId,
        message: Message,
        outbox: &mut Outbox<Self>,
    ) {
        match message {
            Message::Session(envelope) => self.handle_envelope(now, from, envelope, outbox),
            Message::ShardHeartbeat {
                live_attempts,
                partitions,
                is_status_requested,
            } if from == get_epoch_owner(live_attempts.epoch)
                && self.is_valid_layout(live_attempts.epoch, partitions.len()) =>
            {
                let is_new_epoch = live_attempts.epoch > self.fence.live_attempts().epoch;
                self.install_live_attempts(now, live_attempts, partitions, outbox);
                if is_status_requested || is_new_epoch {
                    self.send_status(now, from, outbox);
                }
                self.request_forecast(outbox);
            }
            Message::ChainForecast(forecast) if from == get_epoch_owner(forecast.epoch) => {
                self.handle_forecast(forecast)
            }
            Message::ChainRules {
                rules,
                committed_height,
            } if from == get_epoch_owner(self.fence.live_attempts().epoch) => {
                let claim = RulesClaim {
                    rules: &rules,
                    committed_height,
                    last_height: committed_height,
                };
                let mut rules_fence = RulesFence::new(self.build.rules.clone());
                if let Err(error) = rules_fence.admit_claim(from, claim) {
                    outbox.stop_node(error);
                }
            }
            Message::PathProbe(probe) => {
                self.path_probes
                    .handle_probe(now, from, probe, &self.environment, outbox)
            }
            Message::KeySubscription { is_subscribed } if matches!(from, NodeId::State { .. }) => {
                match is_subscribed {
                    true => self.environment.key_subscribers.insert(from),
                    false => self.environment.key_subscribers.remove(&from),
                };
            }
            Message::EarlyValues { id, values } => match from {
                NodeId::State { partition, .. } => {
                    (self.intake.preparations).insert_early_values(id, partition, values)
                }
                _ => self.environment.counters.unexpected_messages += 1,
            },
            Message::StoreTemplate {
                batch_digest,
                template,
            } if matches!(from, NodeId::Shard(_)) => {
                let origin = TemplateOrigin {
                    sender: from,
                    batch_digest,
                };
                let templates = &mut self.environment.templates;
                templates.start_parsing((origin, template), self.committed.height, outbox);
            }
            Message::TemplateStatus {
                batch_digest,
                digest,
                is_stored,
            } if let NodeId::Shard(shard) = from => {
                let (sender, preparations) =
                    (&self.intake.template_sender, &mut self.intake.preparations);
                sender.record_status(preparations, (&batch_digest, &digest), (shard, is_stored));
            }
            Message::DiskProgress if matches!(from, NodeId::State { .. }) => {
                self.environment.hedge_policy.record_progress(now, from)
            }
            Message::HeightRequest(id) if matches!(from, NodeId::Coordinator(_)) => {
                let live_attempts = self.fence.live_attempts();
                let report = Message::HeightReport {
                    id,
                    epoch: live_attempts.epoch,
                    revision: live_attempts.revision,
                    committed: self.committed,
                    stored_commit: None,
                };
                outbox.send_message(from, report);
            }
            Message::Run(run) if matches!(from, NodeId::Coordinator(_)) => {
                if let Some(completion) = self.intake.start_parsing(run, outbox) {
                    self.handle_completion(now, Completion::Run(completion), outbox);
                }
            }
            _ => self.environment.counters.unexpected_messages += 1,
        }
    }

    /// Subscribes to the leader's forecasts, if a batch needs one.
    fn request_forecast(&self, outbox: &mut Outbox<Self>) {
        if self.environment.forecast.is_none()
            && !self.environment.partitions.is_empty()
            && self.intake.preparations.iter_batches().next().is_some()
            && outbox.get_protocol_version() >= 7
        {
            let leader = get_epoch_owner(self.fence.live_attempts().epoch);
            outbox.send_message(leader, Message::ForecastRequest);
        }
    }

    fn handle_forecast(&mut self, forecast: ChainForecast) {
        if forecast.epoch == self.fence.live_attempts().epoch
            && (self.environment.forecast).is_none_or(|it| it.revision < forecast.revision)
        {
            self.environment.forecast = Some(forecast);
            self.intake.preparations.request_pass();
        }
    }

    /// Stores `run`, and starts the slices that wait for it.
    fn handle_run(
        &mut self,
        now: Timestamp,
        height: Option<u64>,
        run: &ParsedRun,
        outbox: &mut Outbox<Self>,
    ) -> ShardResponse {
        let (digest, run) = (
            run.descriptor().digest(),
            self.intake.store_run(height, run)?,
        );
        for (live, attempt) in self.fence.iter_states_mut() {
            let scope = &mut Scope {
                now,
                live,
                environment: &mut self.environment,
                outbox,
            };
            self.intake.offer_run(&digest, &run, attempt, scope);
        }
        self.intake.verify_stored_runs(outbox);
        Ok(())
    }

    /// A split takes effect with a new epoch, so all live attempts have one partitioning.
    fn is_valid_layout(&self, epoch: u64, partition_count: usize) -> bool {
        Partitioning::new(partition_count).is_some_and(|partitioning| {
            partitioning == self.environment.topology.partitioning
                || epoch > self.fence.live_attempts().epoch
        })
    }

    fn install_live_attempts(
        &mut self,
        now: Timestamp,
        live_attempts: LiveAttempts,
        partitions: Vec<PartitionReplicas>,
        outbox: &mut Outbox<Self>,
    ) {
        let Some(released) = self.fence.install_live_attempts(live_attempts) else {
            return;
        };
        let epoch = self.fence.live_attempts().epoch;
        self.environment.forecast.take_if(|it| it.epoch != epoch);
        if *self.environment.partitions != *partitions {
            let partitioning = Partitioning::new(partitions.len()).expect("the layout is valid");
            self.environment.topology.partitioning = partitioning;
            self.intake.preparations.set_partitioning(partitioning);
            self.environment.partitions = partitions.into();
            self.path_probes.repeat_probes(&self.environment, outbox);
        }
        self.committed = self
            .committed
            .max(self.fence.live_attempts().get_committed_version());
        self.intake.handle_live_attempts(self.fence.live_attempts());
        self.intake.preparations.request_pass();
        self.serial_host.remove_retired_chains(&self.fence);
        let committed_height = self.fence.live_attempts().committed_height;
        for (live, attempt) in self.fence.iter_states_mut() {
            if live.read_version.height <= committed_height {
                attempt.mark_read_version_staged(now);
            }
            attempt.is_parent_committed = live.session.base_version.height <= committed_height;
            self.intake.order_batches(live, attempt);
        }
        for (from, envelope) in released {
            self.handle_envelope(now, from, envelope, outbox);
        }
        self.start_serial_jobs(now, outbox);
    }

    fn start_serial_jobs(&mut self, now: Timestamp, outbox: &mut Outbox<Self>) {
        let state = (&mut self.fence, &mut self.environment);
        self.serial_host.start_jobs(now, state, outbox);
    }

    fn handle_envelope(
        &mut self,
        now: Timestamp,
        from: NodeId,
        envelope: Envelope,
        outbox: &mut Outbox<Self>,
    ) {
        let Some(Admitted { live, state, body }) = self.fence.admit_message(from, envelope) else {
            return;
        };
        let scope = &mut Scope {
            now,
            live,
            environment: &mut self.environment,
            outbox,
        };
        let coordinator = scope.get_coordinator();
        let body = match body {
            Body::AssignSummarized {
                assignment,
                mut summarized_slices,
            } if from == coordinator => {
                // A backup's summary is compared with the coordinator's.
                summarized_slices.retain(|&it| assignment.iter_hosts(it).next() == Some(self.id));
                state.summarized_slices = summarized_slices;
                Body::Assign(assignment)
            }
            body => body,
        };
        match body {
            // One block's output comes from one build, with the rules of its height (P1).
            Body::Assign(assignment)
                if from == coordinator
                    && (live.build, live.rules_version)
                        != (
                            self.build.id,
                            self.build.rules.get_version(live.session.height),
                        ) =>
            {
                let mut slices = (0..live.slice_count).chain([SERIAL_SLICE]);
                let slice = slices.find(|&slice| assignment.is_host(slice, self.id));
                scope.report_failure(slice.unwrap_or(0), SliceFailure::OtherBuild);
                return self.send_status(now, coordinator, outbox);
            }
            Body::Assign(assignment) if from == coordinator => {
                (self.intake).handle_assignment(assignment, state, scope);
                for (from, body) in state.exchange.take_deferred_messages() {
                    dispatch_body((from, self.id), body, state, scope);
                }
            }
            body => dispatch_body((from, self.id), body, state, scope),
        }
        if state.exchange.is_host(SERIAL_SLICE, self.id) {
            self.start_serial_jobs(now, outbox);
        }
    }

    fn handle_completion(
        &mut self,
        now: Timestamp,
        completion: Completion,
        outbox: &mut Outbox<Self>,
    ) {
        match completion {
            Completion::Probe(completion) => {
                self.path_probes
                    .handle_completion(now, completion, &self.environment, outbox)
            }
            Completion::Steps(completion) => {
                if let Some((live, attempt)) = self.fence.get_state(&completion.tag) {
                    let scope = &mut Scope {
                        now,
                        live,
                        environment: &mut self.environment,
                        outbox,
                    };
                    attempt.handle_steps(*completion, scope);
                }
            }
            Completion::Serial(completion) => {
                let state = (&mut self.fence, &mut self.environment);
                self.serial_host
                    .handle_completion(completion, now, state, outbox);
            }
            Completion::Binding(executor) => {
                self.serial_host.finish_binding(*executor);
                self.start_serial_jobs(now, outbox);
            }
            Completion::Helper(completion) => {
                let HelperCompletion { tag, owner, reply } = *completion;
                if let Some(body) = reply.filter(|_| self.fence.get_state(&tag).is_some()) {
                    outbox.send_message(NodeId::Shard(owner), Envelope::new(tag, body));
                }
            }
            Completion::Verdicts(chunk) => {
                let counters = &mut self.environment.counters;
                counters.verified_transactions += chunk.verdicts.len() as u64;
                counters.skipped_verification_jobs += u64::from(chunk.verdicts.is_empty());
                let meter = &mut self.environment.verification_meter;
                meter.record_verdicts(now, chunk.verdicts.len());
                self.intake.handle_verdicts(chunk, outbox);
                self.visit_attempts(now, outbox, Attempt::advance_slices);
            }
            Completion::Template(TemplateCompletion::Encoded {
                batch_digest,
                template,
            }) => {
                let intake = &mut self.intake;
                (intake.template_sender).handle_encoded(
                    &batch_digest,
                    template,
                    &mut intake.preparations,
                );
            }
            Completion::Template(TemplateCompletion::Parsed {
                origin,
                byte_count,
                template,
            }) => {
                (self.environment.templates).handle_parsed((origin, byte_count), template, outbox)
            }
            Completion::Prepared(completion) => {
                self.intake.template_sender.push_batch(completion.digest);
                self.intake.preparations.handle_completion(completion);
                self.request_forecast(outbox);
            }
            Completion::Records(completion) => self.intake.preparations.insert_records(completion),
            Completion::Summarized(completion) => {
                (self.intake.preparations).send_summary(completion, &self.environment, outbox)
            }
            Completion::Run(completion) => {
                let response = (self.intake.finish_parsing(completion))
                    .map(|(height, run)| self.handle_run(now, Some(height), &run, outbox));
                self.environment.counters.unexpected_messages += u64::from(response.is_none());
            }
        }
    }

    /// Returns whether a final block's messages could queue behind those of preloaded batches.
    fn is_executing(&self) -> bool {
        self.fence.iter_states().any(|(live, attempt)| {
            live.is_final && (attempt.iter_progress()).any(|(_, it)| it != SliceProgress::Finished)
        })
    }

    /// Sends the keys, summaries and early reads of preloaded batches, unless a final block's messages
    /// could queue behind them.
    fn send_preparations(&mut self, now: Timestamp, outbox: &mut Outbox<Self>) {
        if self.intake.preparations.is_pass_due() && !self.is_executing() {
            let preparations = &mut self.intake.preparations;
            preparations.start_summaries(
                (self.build.id, self.committed.height),
                &self.environment,
                outbox,
            );
            preparations.send_keys(&self.environment, outbox);
            let live_attempts = self.fence.live_attempts();
            // A block that follows an uncommitted one reads at a later version.
            if outbox.get_protocol_version() >= 7
                && live_attempts.unlisted.is_empty()
                && live_attempts.attempts.iter().all(|live| !live.is_final)
            {
                let point = ReadPoint::from_watermark(live_attempts);
                preparations.send_early_reads((now, point), &self.environment, outbox);
                self.intake.start_records(outbox);
            }
        }
    }

    /// Sends templates only while the serial executor is idle, as far as this shard can tell. They
    /// have twice the bytes of the requests, so under a backlog they would cost throughput.
    fn send_templates(&mut self, outbox: &mut Outbox<Self>) {
        let live_attempts = self.fence.live_attempts();
        if let Some(forecast) = self.environment.forecast
            && self.intake.template_sender.has_work(&forecast)
            && live_attempts.unlisted.is_empty()
            && (live_attempts.attempts.iter().filter(|it| it.is_final)).count() <= 1
            && !self.is_executing()
        {
            self.intake.send_templates(&forecast, outbox);
        }
    }

    fn handle_reachability(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        is_reachable: bool,
        outbox: &mut Outbox<Self>,
    ) {
        if is_reachable {
            self.environment.unreachable.remove(&peer);
        } else {
            self.environment.unreachable.insert(peer);
            self.visit_attempts(now, outbox, |attempt, scope| {
                attempt.handle_unreachable(peer, scope)
            });
        }
    }

    fn visit_attempts(
        &mut self,
        now: Timestamp,
        outbox: &mut Outbox<Self>,
        visit: impl Fn(&mut Attempt, &mut Scope<'_>),
    ) {
        for (live, attempt) in self.fence.iter_states_mut() {
            let scope = &mut Scope {
                now,
                live,
                environment: &mut self.environment,
                outbox,
            };
            visit(attempt, scope);
        }
    }

    /// Returns the age of the oldest transfer that can delay a block. A transfer to a replica
    /// cannot while a majority of its partition is reachable and has none.
    fn measure_transfers(&self, now: Timestamp, backlogs: &Backlogs) -> Option<Duration> {
        let is_idle = |node| {
            !self.environment.unreachable.contains(&node)
                && backlogs.measure_transfer(now, node).is_none()
        };
        let is_delaying = |&(peer, _): &(NodeId, Duration)| match peer {
            NodeId::State { partition, .. } => !self.environment.has_majority(partition, is_idle),
            NodeId::Shard(_) | NodeId::Coordinator(_) => true,
        };
        (backlogs.iter_transfers(now).filter(is_delaying))
            .map(|(_, age)| age)
            .max()
    }

    /// Lists the members without a path, and the replicas that this shard's `cluster.toml` lacks.
    fn list_unreachable_nodes(&self) -> Vec<NodeId> {
        let mut nodes = Vec::from_iter(self.environment.unreachable.iter().copied());
        nodes.retain(|&node| self.members.contains(node));
        for (partition, replicas) in (0..).zip(self.environment.partitions.iter()) {
            let recipients =
                (replicas.iter_replicas()).map(|replica| NodeId::State { partition, replica });
            nodes.extend(recipients.filter(|&node| !self.members.contains(node)));
        }
        nodes
    }

    fn send_status(&self, now: Timestamp, coordinator: NodeId, outbox: &mut Outbox<Self>) {
        let mut slices = Vec::new();
        let job_counts =
            Vec::from_iter((self.fence.iter_states()).map(|(live, it)| (live, it.count_jobs())));
        for (live, state) in self.fence.iter_states() {
            // The window bounds the work of the final blocks while one of them is late.
            let competing = (job_counts.iter())
                .filter(|(other, _)| other.is_final || other.session.height <= live.session.height);
            let job_count = competing.map(|(_, count)| count).sum();
            slices.extend(state.iter_progress().map(|(slice, progress)| SliceReport {
                attempt: live.attempt.sequence,
                slice,
                progress,
                job_count,
            }));
        }
        let status = ShardStatus {
            epoch: self.fence.live_attempts().epoch,
            revision: self.fence.live_attempts().revision,
            config_revision: self.members.revision,
            unreachable: self.list_unreachable_nodes(),
            shard_id_count: Some(self.environment.topology.shard_count),
            build: self.build.clone(),
            transfer_age: self.measure_transfers(now, outbox.backlogs()),
            slices,
        };
        outbox.send_message(coordinator, Message::ShardStatus(status));
    }
}

/// Passes `body` to `attempt` if `from` may send it to `shard`. If only a later assignment can show
/// that, the message waits for one.
fn dispatch_body(
    (from, shard): (NodeId, u16),
    body: Body,
    attempt: &mut Attempt,
    scope: &mut Scope<'_>,
) {
    let exchange = &mut attempt.exchange;
    match (body, from) {
        (Body::Program { slice, program }, _) if from == scope.get_coordinator() => {
            if exchange.is_host(slice, shard) {
                attempt.handle_input(slice, ExecutorInput::Program(program), scope)
            } else {
                let byte_count = program.len();
                exchange.defer_message(from, Body::Program { slice, program }, byte_count)
            }
        }
        (
            Body::ReadReply {
                id,
                version,
                values,
            },
            NodeId::State { partition, replica },
        ) if version == scope.live.read_version => {
            attempt.handle_read_reply((partition, replica), id, values, scope)
        }
        (
            Body::Dependency {
                source,
                destination,
                round,
                payload,
            },
            NodeId::Shard(sender),
        ) if exchange.is_host(source, sender) && exchange.is_host(destination, shard) => {
            attempt.handle_dependency((source, destination, round), payload, scope)
        }
        (Body::Verification { slice, step }, NodeId::Shard(sender)) => {
            attempt.handle_verification_step((sender, slice, step), scope)
        }
        (ref body @ Body::Dependency { ref payload, .. }, NodeId::Shard(_)) => {
            exchange.defer_message(from, body.clone(), payload.len())
        }
        _ => scope.environment.counters.unexpected_messages += 1,
    }
}

impl Machine for Shard {
    type Request = ShardRequest;
    type Response = ShardResponse;
    type Completion = ShardCompletion;

    fn handle_input(&mut self, now: Timestamp, input: Input<Self>, outbox: &mut Outbox<Self>) {
        match input {
            Input::Message { from, message } => self.handle_message(now, from, message, outbox),
            Input::Completion(completion) => self.handle_completion(now, completion.0, outbox),
            Input::Request {
                id,
                request: ShardRequest::StoreRun { height, run },
            } => {
                let response = self.handle_run(now, height, &run, outbox);
                outbox.send_response(id, response);
            }
            Input::Reachability { peer, is_reachable } => {
                self.handle_reachability(now, peer, is_reachable, outbox)
            }
            Input::StolenTime { percent } => {
                let epoch = self.fence.live_attempts().epoch;
                if epoch > 0 && outbox.get_protocol_version() >= 7 {
                    outbox.send_message(get_epoch_owner(epoch), Message::StolenTime { percent });
                }
            }
            Input::Membership(members) => {
                let topology = &mut self.environment.topology;
                topology.include_members(&members.shards, &members.coordinators);
                self.members = members;
            }
            Input::Timeout => self.visit_attempts(now, outbox, Attempt::hedge_late_reads),
        }
        self.send_preparations(now, outbox);
        self.send_templates(outbox);
        if self.environment.templates.has_unbound_templates() && !self.is_executing() {
            (self.serial_host).start_binding(&mut self.environment, outbox);
        }
        let meter = &mut self.environment.verification_meter;
        meter.set_busy(now, self.intake.is_verifying());
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        (self.fence.iter_states())
            .flat_map(|(_, attempt)| attempt.iter_reads())
            .filter_map(|read| read.get_deadline(&self.environment.hedge_policy))
            .chain((self.fence.iter_states()).flat_map(|(_, it)| it.iter_retention_deadlines()))
            .min()
    }

    fn get_live_attempts(&self) -> Option<&LiveAttempts> {
        Some(self.fence.live_attempts())
    }

    fn collect_metrics(&self, metrics: &mut Metrics) {
        self.fence.collect_metrics(metrics);
        metrics.add_gauge(
            "announced_lineage",
            "The first 48 bits of the lineage at the announced height.",
            self.committed.get_lineage_prefix(),
        );
        metrics.add_gauge(
            "announced_height",
            "The highest committed height in a heartbeat that the shard accepted.",
            self.committed.height,
        );
        metrics.add_gauge(
            "announced_epoch",
            "The epoch of the leader that announced the height.",
            self.fence.live_attempts().epoch,
        );
        self.environment.counters.collect_metrics(metrics);
        self.intake.collect_metrics(metrics);
        metrics.add_gauge(
            "template_bytes",
            "Memory of the request templates that it holds as the expected serial executor.",
            self.environment.templates.count_bytes() as u64,
        );
        let pending_count = (self.fence.iter_states())
            .flat_map(|(_, attempt)| attempt.iter_reads())
            .filter(|read| read.values.is_none())
            .count();
        metrics.add_gauge(
            "pending_reads",
            "Reads of one slice from one partition that await a reply.",
            pending_count as u64,
        );
        metrics.add_gauge(
            "read_hedge_delay_microseconds",
            "The adaptive delay before a read is first repeated on another replica.",
            self.environment.hedge_policy.get_delay(1).as_micros() as u64,
        );
    }
}
