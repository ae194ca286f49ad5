//! The coordinator's state machine, which connects the components.

mod description;
mod layout;
mod refusals;
mod rounds;
#[cfg(test)]
mod scenarios;
mod succession;
mod zone_loss;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kiroa_protocol::{
    Build, Input, LiveAttempts, Machine, Message, Metrics, Outbox, ReplicaStatus, RequestId,
    RulesFence, Stage, Timestamp, VotingStatus,
    api::{ApiError, Request, Response},
};
use kiroa_types::{BuildId, ClusterMembers, Header, NodeId, Runtime, StateVersion, Topology};

use self::{refusals::DeferredRequest, succession::ProbeJob};
use crate::{
    CoordinatorOptions,
    commits::Commits,
    detector::Load,
    election::{Election, ElectionContext, WitnessReport},
    handover::HandoverPolicy,
    health::{Health, Selection},
    heartbeats::Heartbeats,
    membership::{MembershipContext, Reconciler, is_change_pending},
    pipeline::{Compared, Pipeline, PipelineContext, Planned},
    replicas::Replicas,
    requests::{Assembled, RequestContext, Requests},
    split::Split,
    timing::TIMING,
};

/// The result of a coordinator's job.
pub struct Completion(JobResult);

enum JobResult {
    Planned(Planned),
    Compared(Compared),
    Assembled(Box<Assembled>),
    Probed(ProbeJob),
}

impl From<Planned> for Completion {
    fn from(planned: Planned) -> Self {
        Self(JobResult::Planned(planned))
    }
}

impl From<Compared> for Completion {
    fn from(compared: Compared) -> Self {
        Self(JobResult::Compared(compared))
    }
}

impl From<Assembled> for Completion {
    fn from(assembled: Assembled) -> Self {
        Self(JobResult::Assembled(assembled.into()))
    }
}

/// What an input changed. Under load, most change nothing that a further step depends on.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Change {
    Nothing,
    ReplicaStatus,
    Other,
}

/// The state machine of an active or standby coordinator.
pub struct Coordinator {
    options: CoordinatorOptions,
    /// Time of the input that is being handled.
    now: Timestamp,
    /// When the earliest timer was due after the last input.
    deadline: Option<Timestamp>,
    election: Election,
    handover: HandoverPolicy,
    other_coordinators: Vec<NodeId>,
    /// Whether the loaded `cluster.toml` lacks this coordinator.
    is_removed: bool,
    /// Whether the job of a probe is running. There is at most one.
    has_probe_job: bool,
    /// The epoch that `health`, `pipeline` and `requests` belong to, while this coordinator leads it.
    led_epoch: Option<u64>,
    /// When `led_epoch` last changed.
    led_since: Timestamp,
    /// The replicas of the layout in which this coordinator elects.
    replicas: Replicas,
    /// Present while `cluster.toml` has a later layout.
    split: Option<Split>,
    /// The replicas that the split in `cluster.toml` replaces.
    parent_nodes: Vec<NodeId>,
    reconciler: Reconciler,
    heartbeats: Heartbeats,
    next_shard_heartbeat: Timestamp,
    commits: Commits,
    /// See [`Self::with_stored_commit`].
    stored_commit: Option<StateVersion>,
    health: Health,
    rules_fence: RulesFence,
    /// Whether `health` outlasts the election that this coordinator chose to repeat. Otherwise it
    /// would select the shards again whose failure ended the epoch.
    is_evidence_kept: bool,
    pipeline: Pipeline,
    requests: Requests,
    deferred_requests: VecDeque<DeferredRequest>,
    /// The unanswered [`Request::Stop`], and the latest time of its answer.
    stop_request: Option<(RequestId, Timestamp)>,
    /// Whether blocks could be taken after the last input.
    is_available: bool,
    ignored_message_count: u64,
}

impl Coordinator {
    /// Creates coordinator `id` as a standby. `base` is the header that the cluster was initialized
    /// with, `incarnation` is random for each start, and the rules of `build` bind every block.
    pub fn new(
        topology: Topology,
        id: u16,
        base: Header,
        incarnation: u64,
        build: Build,
        options: CoordinatorOptions,
    ) -> Self {
        let mut election = Election::new(id, incarnation);
        election.set_members(&ClusterMembers::new(topology));
        Self {
            options,
            now: Timestamp::ZERO,
            deadline: None,
            election,
            handover: HandoverPolicy::default(),
            other_coordinators: Vec::new(),
            is_removed: false,
            has_probe_job: false,
            led_epoch: None,
            led_since: Timestamp::ZERO,
            replicas: Replicas::new(topology),
            split: None,
            parent_nodes: Vec::new(),
            reconciler: Reconciler::default(),
            heartbeats: Heartbeats::new(incarnation),
            next_shard_heartbeat: Timestamp::ZERO,
            commits: Commits::new(base, build.clone()),
            stored_commit: None,
            rules_fence: RulesFence::new(build.rules.clone()),
            health: Health::new(build, topology.shard_count, &options),
            is_evidence_kept: false,
            pipeline: Pipeline::new(options, incarnation),
            requests: Requests::new(base.version.height),
            deferred_requests: VecDeque::new(),
            stop_request: None,
            is_available: false,
            ignored_message_count: 0,
        }
    }

    /// Sets the `version` that an earlier process of this coordinator saw committed in this
    /// history. No election is won without it.
    pub fn with_stored_commit(mut self, version: Option<StateVersion>) -> Self {
        if let Some(version) = version {
            self.election.record_stored_commit(version);
        }
        self.stored_commit = version;
        self
    }

    /// Sets the `runtime` of this node's executable `build`. Without it, a preloaded block is planned
    /// only when the shards have summarized it.
    pub fn with_runtime(mut self, build: BuildId, runtime: Arc<dyn Runtime>) -> Self {
        (self.pipeline).set_runtime(Build::new(build, &*runtime).id, runtime);
        self
    }

    fn get_committed_height(&self) -> u64 {
        self.commits.history().committed_height()
    }

    /// Selects the shards for the lowest uncommitted block.
    fn select_shards(&self) -> Selection {
        self.health.select_shards(self.get_committed_height() + 1)
    }

    fn get_load(&self) -> Load {
        self.health.detector().get_load(self.now)
    }

    fn borrow_election(&mut self) -> (&mut Election, ElectionContext<'_>) {
        let context = ElectionContext {
            now: self.now,
            margin: match self.election.is_standby() {
                true => self.get_load().compute_takeover_margin(),
                false => self.get_load().compute_margin(),
            },
            latency: self.measure_latency(),
            is_leader_zone_lost: self.is_leader_zone_lost(),
            replicas: &mut self.replicas,
            children: self.split.as_ref().map(Split::children),
            heartbeats: &mut self.heartbeats,
            commits: &mut self.commits,
        };
        (&mut self.election, context)
    }

    fn borrow_pipeline<'a>(
        &'a mut self,
        outbox: &'a mut Outbox<Self>,
    ) -> (&'a mut Pipeline, PipelineContext<'a>) {
        let context = PipelineContext {
            now: self.now,
            epoch: self.election.epoch(),
            replicas: &self.replicas,
            health: &mut self.health,
            commits: &mut self.commits,
            heartbeats: &mut self.heartbeats,
            outbox,
        };
        (&mut self.pipeline, context)
    }

    fn borrow_requests<'a>(
        &'a mut self,
        problem: Option<&'a ApiError>,
        outbox: &'a mut Outbox<Self>,
    ) -> (&'a mut Requests, RequestContext<'a>) {
        let context = RequestContext {
            now: self.now,
            request_timeout: self.options.request_timeout,
            deferral_time: Duration::ZERO,
            halt_height: self.options.halt_height,
            epoch: self.election.epoch(),
            is_active: self.election.is_active(),
            problem,
            replicas: &self.replicas,
            health: &self.health,
            commits: &mut self.commits,
            pipeline: &mut self.pipeline,
            heartbeats: &mut self.heartbeats,
            outbox,
        };
        (&mut self.requests, context)
    }

    fn handle_replica_status(&mut self, from: NodeId, mut status: ReplicaStatus) {
        let round_sequence = self.heartbeats.find_round(status.heartbeat.sequence);
        let latency =
            self.replicas
                .record_answer(self.now, from, status.incarnation, round_sequence);
        if let Some(latency) = latency
            && status.voting_status != VotingStatus::Loading
            && let NodeId::State { partition, .. } = from
        {
            self.health
                .detector_mut()
                .load_estimator()
                .record_answer(self.now, partition, latency);
        }
        let (height, sequence) = (
            self.get_committed_height(),
            self.heartbeats.get_next_sequence(),
        );
        self.election.observe_status(&status, height, sequence);
        (self.commits).observe_status(from, &mut status, self.election.is_leading());
        self.replicas.record_status(from, status, sequence, height);
        if let NodeId::State { partition, .. } = from
            && self.election.is_leading()
            && self.replicas.find_successor().is_none()
        {
            self.reconcile_membership(partition);
        }
    }

    /// Issues the next record of the partition with `index`, if one is due.
    fn reconcile_membership(&mut self, index: u16) {
        // Only the promotion of a learner depends on the shards, and selecting them takes time.
        let has_learner =
            (self.replicas.iter_partitions()).any(|it| !it.record().learners.is_empty());
        // A shard's first status may be in flight, but a stopped one must not keep a demoted replica out.
        let is_new_epoch = self.now < self.led_since + TIMING.demotion_timeout;
        let is_awaited = |&id: &u16| is_new_epoch || self.health.get_status(id).is_some();
        let shards = has_learner.then(|| match self.select_shards().shards {
            // Any shard may be the first to return.
            shards if shards.is_empty() => self.health.iter_members().filter(is_awaited).collect(),
            shards => shards,
        });
        let shard_statuses = (shards.into_iter().flatten()).map(|it| self.health.get_status(it));
        let context = &MembershipContext {
            attempts_revision: self.pipeline.get_live_attempts().revision,
            shard_statuses: shard_statuses.collect(),
            is_adopting: !self.election.is_active(),
            next_sequence: self.heartbeats.get_next_sequence(),
            now: self.now,
            committed_height: self.get_committed_height(),
            oldest_attempt_at: self.pipeline.find_oldest_attempt_start(),
            config_revision: self.replicas.config_revision(),
            admissions: self.election.admissions(),
            is_leader_stopping: self.stop_request.is_some(),
        };
        let partition = &mut self.replicas.partitions_mut()[usize::from(index)];
        if let Some(record) = self.reconciler.poll_record(partition, context) {
            tracing::info!(partition = index, ?record, "issuing a membership record");
            partition.issue_record(record);
            self.heartbeats.request_round(self.now);
        }
    }

    fn handle_message(
        &mut self,
        from: NodeId,
        message: Message,
        outbox: &mut Outbox<Self>,
    ) -> Change {
        match (from, message) {
            (_, Message::Session(envelope)) => {
                let (pipeline, context) = &mut self.borrow_pipeline(outbox);
                if !pipeline.handle_envelope(from, envelope, context) {
                    return Change::Nothing;
                }
            }
            (NodeId::Shard(id), Message::ShardStatus(status))
                if Some(status.epoch) == self.led_epoch =>
            {
                if let Some(split) = &mut self.split {
                    split.record_shard_revision(id, status.config_revision);
                }
                let committed_height = self.get_committed_height();
                if !self.health.has_chain_rules(&status.build, committed_height)
                    && outbox.get_protocol_version() >= 7
                {
                    let rules = self.rules_fence.rules().clone();
                    outbox.send_message(
                        from,
                        Message::ChainRules {
                            rules,
                            committed_height,
                        },
                    );
                }
                self.health.record_status(id, status, &self.replicas)
            }
            (NodeId::Shard(id), Message::BatchSummary(batch)) if self.led_epoch.is_some() => {
                self.pipeline.insert_batch_summary(id, batch, outbox);
                return Change::Nothing;
            }
            (NodeId::Shard(id), Message::ForecastRequest) if self.led_epoch.is_some() => {
                self.pipeline.add_forecast_subscriber(id, outbox)
            }
            (NodeId::Shard(id), Message::StolenTime { percent }) => {
                self.pipeline.record_stolen_time(id, percent);
                return Change::Nothing;
            }
            (NodeId::Shard(id), Message::PathProbe(probe)) => self
                .health
                .detector_mut()
                .record_probe_reply(self.now, id, probe.sent_at),
            (NodeId::State { .. }, Message::Divergence(divergence)) if self.is_replica(from) => {
                (self.commits.divergence_mut()).record_report(divergence, None)
            }
            (NodeId::State { .. }, Message::DivergentStatus(divergence, status))
                if self.is_replica(from) =>
            {
                (self.commits.divergence_mut()).record_report(divergence.clone(), None);
                self.handle_message(from, Message::ReplicaStatus(status), outbox);
                (self.commits.divergence_mut()).record_report(divergence, Some(from));
            }
            (NodeId::State { .. }, Message::ReplicaStatus(status))
                if self.heartbeats.is_issued(status.heartbeat) && self.is_replica(from) =>
            {
                self.commits.divergence_mut().remove_holder(from);
                match self.rules_fence.admit_claim(from, status.as_ref().into()) {
                    Ok(true) if self.is_child(from) => self.handle_child_status(from, *status),
                    Ok(true) => self.handle_replica_status(from, *status),
                    Ok(false) => self.ignored_message_count += 1,
                    Err(error) => outbox.stop_node(error),
                }
                return Change::ReplicaStatus;
            }
            (NodeId::State { .. }, Message::DiskProgress) => {
                self.pipeline.record_disk_progress(self.now, from);
                return Change::Nothing;
            }
            (NodeId::Coordinator(sender), Message::Handover(message)) => {
                self.handle_handover_message(sender, message, outbox)
            }
            (NodeId::Coordinator(_), Message::HeightRequest(id)) => {
                let report = Message::HeightReport {
                    id,
                    epoch: self.election.epoch(),
                    revision: 0,
                    committed: self.commits.history().committed().version,
                    stored_commit: self.stored_commit,
                };
                outbox.send_message(from, report)
            }
            (
                _,
                Message::HeightReport {
                    id,
                    epoch,
                    revision,
                    committed,
                    stored_commit,
                },
            ) if self.heartbeats.is_issued(id) => {
                let is_revision_unknown = matches!(from, NodeId::Shard(shard)
                    if revision > self.pipeline.create_shard_live_attempts(shard).revision);
                let report = WitnessReport {
                    node: from,
                    sequence: id.sequence,
                    epoch,
                    is_revision_unknown,
                    versions: Vec::from_iter(stored_commit.into_iter().chain([committed])),
                };
                let (election, context) = &mut self.borrow_election();
                election.observe_report(report, context)
            }
            (_, Message::QueryReply { id, answer }) if self.heartbeats.is_issued(id) => {
                let (requests, context) = &mut self.borrow_requests(None, outbox);
                requests
                    .queries()
                    .handle_reply((from, id.sequence), answer, context)
            }
            _ => self.ignored_message_count += 1,
        }
        Change::Other
    }

    /// Handles `request`, which arrived `deferral_time` ago.
    fn handle_request(
        &mut self,
        id: RequestId,
        request: Request,
        deferral_time: Duration,
        outbox: &mut Outbox<Self>,
    ) {
        match request {
            Request::GetStatus => {
                let mut status = self.describe_cluster();
                if deferral_time >= self.options.request_timeout
                    && let Some(problem) = status.problem.as_mut().filter(|it| !it.is_retryable())
                {
                    // The statuses behind `problem` may precede the request.
                    *problem = ApiError::Timeout;
                }
                outbox.send_response(id, Ok(Response::Status(status)))
            }
            Request::ReportStopped { nodes } => {
                self.election.record_stopped_nodes(nodes);
                outbox.send_response(id, Ok(Response::Accepted))
            }
            Request::Stop => {
                let previous = self
                    .stop_request
                    .replace((id, self.now + TIMING.demotion_timeout));
                assert!(previous.is_none(), "a node stops once");
                self.heartbeats.request_round(self.now);
            }
            Request::TakeOver { epoch } => {
                self.election.record_client_report(self.now, epoch);
                outbox.send_response(id, Ok(Response::Accepted))
            }
            _ => {
                let problem = self.find_problem();
                let (requests, context) = &mut self.borrow_requests(problem.as_ref(), outbox);
                context.deferral_time = deferral_time;
                requests.handle_request(id, request, context)
            }
        }
    }

    fn handle_reachability(&mut self, peer: NodeId, is_reachable: bool) {
        tracing::info!(%peer, is_reachable, "peer reachability changed");
        match peer {
            NodeId::Shard(id) => {
                self.health
                    .detector_mut()
                    .record_reachability(self.now, id, is_reachable)
            }
            NodeId::State { .. } => {
                self.replicas.record_reachability(peer, is_reachable);
                if let Some(split) = &mut self.split {
                    split.children_mut().record_reachability(peer, is_reachable);
                }
                self.heartbeats.request_round(self.now);
            }
            NodeId::Coordinator(_) => {
                // The link's timeout of a census is no reset: lag can explain it.
                let wait = (self.health.detector().get_census()).measure_wait(self.now, peer);
                let is_reset = !is_reachable && wait < Some(TIMING.heartbeat_interval);
                self.election.record_reachability(peer, !is_reset)
            }
        }
    }

    /// Resets all state that belongs to an epoch, if this coordinator has won or lost one.
    fn follow_election(&mut self) {
        let led_epoch = Some(self.election.epoch()).filter(|_| self.election.is_leading());
        if self.is_evidence_kept && !self.election.is_epoch_owner() {
            self.is_evidence_kept = false;
            self.health.clear_evidence();
        }
        if std::mem::replace(&mut self.led_epoch, led_epoch) != led_epoch {
            self.led_since = self.now;
            if !self.is_evidence_kept {
                self.health.clear_evidence();
            }
            self.is_evidence_kept &= led_epoch.is_none();
            self.handover.clear_evidence();
            self.reconciler = Reconciler::default();
            self.requests.end_epoch();
            self.pipeline.start_epoch(self.election.epoch());
            self.pipeline
                .publish_live_attempts(self.commits.history().committed().version);
            self.next_shard_heartbeat = self.now;
        }
    }

    /// Takes every step that the current state permits.
    fn advance_state(&mut self, change: Change, outbox: &mut Outbox<Self>) {
        self.advance_split();
        self.follow_election();
        self.health.detector_mut().update_silences(self.now);
        let was_standby = self.election.is_standby();
        let (election, context) = &mut self.borrow_election();
        for session in election.advance(context) {
            outbox.record_stage(session, Stage::Committed);
        }
        if was_standby && !self.election.is_standby() {
            // The election's own requests reach every shard.
            self.start_census(None);
        }
        self.follow_election();
        let is_active = self.election.is_active();
        let (pipeline, context) = &mut self.borrow_pipeline(outbox);
        let has_progressed = is_active && pipeline.record_progress(context);
        let has_resumed = self.resume_requests(outbox);
        let problem = self.find_problem();
        let was_available = std::mem::replace(&mut self.is_available, problem.is_none());
        let mut is_step_due = change == Change::Other
            || has_progressed
            || has_resumed
            || was_available != self.is_available;
        loop {
            if is_active && is_step_due {
                let (pipeline, context) = &mut self.borrow_pipeline(outbox);
                pipeline.advance(problem.is_none(), context);
            }
            let (requests, context) = &mut self.borrow_requests(problem.as_ref(), outbox);
            is_step_due = requests.resolve_waiters(context);
            // The waiters of an invalid block have their error now.
            is_step_due |= self.pipeline.remove_invalid_proposals();
            if !is_step_due {
                break;
            }
        }
        if self.pipeline.needs_new_epoch() {
            tracing::warn!(
                "ending the epoch in order to drop a final block or to change its build"
            );
            self.is_evidence_kept = true;
            self.election.repeat_election(self.get_committed_height());
            return self.advance_state(Change::Other, outbox);
        }
        self.answer_stop_request(outbox);
        self.send_heartbeats(outbox);
    }

    fn answer_stop_request(&mut self, outbox: &mut Outbox<Self>) {
        let is_due = |&mut (_, deadline): &mut _| {
            self.now >= deadline
                || !self.election.is_active()
                || !self
                    .replicas
                    .iter_partitions()
                    .any(|it| is_change_pending(it, self.now))
        };
        if let Some((id, _)) = self.stop_request.take_if(is_due) {
            outbox.send_response(id, Ok(Response::Accepted));
        }
    }
}

impl Machine for Coordinator {
    type Request = Request;
    type Response = Result<Response, ApiError>;
    type Completion = Completion;

    fn handle_input(&mut self, now: Timestamp, input: Input<Self>, outbox: &mut Outbox<Self>) {
        let estimator = self.health.detector_mut().load_estimator();
        estimator.record_wakeup(now, self.deadline.unwrap_or(now).max(self.now));
        self.now = now;
        let mut change = Change::Other;
        match input {
            Input::Message { from, message } => {
                self.health.detector_mut().record_message(now, from);
                change = self.handle_message(from, message, outbox)
            }
            Input::Completion(Completion(JobResult::Planned(planned))) => {
                self.record_planning_time();
                let (pipeline, context) = &mut self.borrow_pipeline(outbox);
                pipeline.handle_plans(planned, context)
            }
            Input::Completion(Completion(JobResult::Compared(compared))) => {
                self.pipeline.handle_comparison(compared);
                change = Change::Nothing;
            }
            Input::Completion(Completion(JobResult::Assembled(assembled))) => {
                self.requests.queries().handle_assembled(*assembled)
            }
            Input::Completion(Completion(JobResult::Probed(job))) => {
                self.finish_probe_job(job, outbox)
            }
            Input::Request { id, request } => self.admit_request(id, request, outbox),
            Input::Reachability { peer, is_reachable } => {
                self.handle_reachability(peer, is_reachable)
            }
            Input::StolenTime { .. } => change = Change::Nothing,
            Input::Membership(members) => {
                self.election.set_members(&members);
                self.other_coordinators = self.election.list_other_coordinators(&members);
                self.is_removed = self.other_coordinators.len() == members.coordinators.len();
                self.health
                    .set_members(&members.shards, self.election.is_leading());
                self.set_targets(&members);
            }
            Input::Timeout => {}
        }
        if change == Change::Nothing {
            return;
        }
        self.advance_state(change, outbox);
        // A seal stops the pipeline with its attempts still live.
        let pipeline_deadline = self
            .pipeline
            .poll_timeout()
            .filter(|_| self.election.is_active());
        let deadlines = [pipeline_deadline, self.requests.poll_timeout()];
        let deadlines = deadlines.into_iter().flatten();
        self.deadline = Some(deadlines.fold(self.heartbeats.poll_timeout(), Ord::min));
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        Some(self.deadline.unwrap_or_default())
    }

    fn get_live_attempts(&self) -> Option<&LiveAttempts> {
        Some(self.pipeline.get_live_attempts())
    }

    fn collect_metrics(&self, metrics: &mut Metrics) {
        self.add_metrics(metrics)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{EPOCH, create_genesis, create_topology};

    #[test]
    fn p5_suspicion_ends_when_the_coordinator_loses_its_epoch() {
        let (build, options) = (Build::default(), CoordinatorOptions::default());
        let mut coordinator =
            Coordinator::new(create_topology(), 0, create_genesis(), 1, build, options);
        coordinator.led_epoch = Some(EPOCH);
        coordinator
            .health
            .detector_mut()
            .record_failure(Timestamp::ZERO, 3, "test");
        assert!(!coordinator.select_shards().shards.contains(&3));
        coordinator.follow_election();
        assert!(coordinator.select_shards().shards.contains(&3));
    }
}
