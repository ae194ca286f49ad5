//! Uncommitted blocks, from their admission to their commit.

mod attempt;
mod attempts;
mod batch_summaries;
mod bottlenecks;
mod capacity;
mod chain;
mod forecast;
mod monitor;
mod placement;
mod poll;
mod recovery;
mod repair;
mod sessions;
mod stall;
mod start;
mod stragglers;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use kiroa_protocol::{
    BatchSummary, Envelope, LiveAttempts, Metrics, Outbox, SliceFailure, Stage, Timestamp,
    api::{ApiError, Placement, RunSource, SubmittedBlock},
};
use kiroa_types::{BuildId, NodeId, Runtime, RuntimePanic, SessionId, StateVersion};

use self::{
    attempt::Attempt,
    attempts::{Attempts, Event},
    batch_summaries::BatchSummaries,
    placement::Placer,
    recovery::Recovery,
    stall::describe_stall,
    start::{Window, start_attempts},
};
pub(crate) use self::{
    attempts::Planned,
    batch_summaries::Compared,
    sessions::{Session, Sessions},
};
use crate::{
    Coordinator, CoordinatorOptions,
    commits::{Commits, is_executed},
    detector::{Load, LoadLevel},
    health::Health,
    heartbeats::Heartbeats,
    replicas::Replicas,
    timing::TIMING,
};

/// The other components, as a pipeline step needs them.
pub(crate) struct PipelineContext<'a> {
    pub(crate) now: Timestamp,
    pub(crate) epoch: u64,
    pub(crate) replicas: &'a Replicas,
    pub(crate) health: &'a mut Health,
    pub(crate) commits: &'a mut Commits,
    pub(crate) heartbeats: &'a mut Heartbeats,
    pub(crate) outbox: &'a mut Outbox<Coordinator>,
}

impl PipelineContext<'_> {
    fn get_load(&self) -> Load {
        self.health.detector().get_load(self.now)
    }

    fn is_overloaded(&self) -> bool {
        self.get_load().level == LoadLevel::Overloaded
    }
}

pub(crate) struct Pipeline {
    options: CoordinatorOptions,
    incarnation: u64,
    sessions: Sessions,
    attempts: Attempts,
    batch_summaries: BatchSummaries,
    window: Window,
    placer: Placer,
    recovery: Recovery,
    /// Whether the published live attempts are outdated.
    is_revision_outdated: bool,
    /// Whether a rival needs the height of the lowest final block.
    is_eviction_requested: bool,
    /// When the lowest final block last made progress.
    progress_at: Timestamp,
    /// When a round last found that block waiting for its sender or the disks.
    external_wait_at: Timestamp,
    unexpected_message_count: u64,
    divergent_copy_count: u64,
    executed_bytes: u64,
}

impl Pipeline {
    pub(crate) fn new(options: CoordinatorOptions, incarnation: u64) -> Self {
        Self {
            options,
            incarnation,
            sessions: Sessions::default(),
            attempts: Attempts::default(),
            batch_summaries: BatchSummaries::default(),
            window: Window::default(),
            placer: Placer::default(),
            recovery: Recovery::new(&options, incarnation),
            is_revision_outdated: false,
            is_eviction_requested: false,
            progress_at: Timestamp::ZERO,
            external_wait_at: Timestamp::ZERO,
            unexpected_message_count: 0,
            divergent_copy_count: 0,
            executed_bytes: 0,
        }
    }

    /// Drops every block. New attempts belong to `epoch`.
    pub(crate) fn start_epoch(&mut self, epoch: u64) {
        self.sessions = Sessions::default();
        self.attempts.start_epoch(epoch, self.incarnation);
        self.batch_summaries.clear_summaries();
        self.recovery.clear();
        self.window = Window::default();
        self.is_eviction_requested = false;
    }

    /// Asks for the end of the epoch, in order to drop the lowest final block.
    pub(crate) fn request_eviction(&mut self) {
        self.is_eviction_requested = true;
    }

    /// Returns whether the lowest final block must be dropped, or a height needs another build.
    /// Only a new epoch can do either; see [`Attempts::bind_build`].
    ///
    /// A replica may have logged any final block, and an election ranks logs by epoch and height.
    /// So one epoch must never have two final blocks at one height (P3).
    pub(crate) fn needs_new_epoch(&self) -> bool {
        self.is_eviction_requested
            || self.attempts.is_build_lost()
            || (self.sessions.iter_final().next()).is_some_and(Session::is_invalid)
    }

    pub(crate) fn sessions(&self) -> &Sessions {
        &self.sessions
    }

    pub(crate) fn placement(&self) -> &Placement {
        self.placer.published()
    }

    pub(crate) fn unexpected_message_count(&self) -> u64 {
        self.unexpected_message_count
    }

    /// Returns the total size of the blocks that have executed.
    pub(crate) fn executed_bytes(&self) -> u64 {
        self.executed_bytes
    }

    /// Returns when the oldest live attempt of a final block started.
    pub(crate) fn find_oldest_attempt_start(&self) -> Option<Timestamp> {
        let sessions = self.sessions.iter().filter(|session| session.is_final());
        let attempts = sessions.filter_map(|session| self.attempts.get(&session.id()));
        attempts.map(|attempt| attempt.started_at()).min()
    }

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        self.recovery.poll_timeout()
    }

    /// Returns the shards that the next heartbeat round must ask for their status.
    pub(crate) fn take_polled_shards(&mut self) -> BTreeSet<u16> {
        self.recovery.take_polled_shards()
    }

    pub(crate) fn set_runtime(&mut self, build: BuildId, runtime: Arc<dyn Runtime>) {
        self.batch_summaries.set_runtime(build, runtime);
    }

    pub(crate) fn insert_batch_summary(
        &mut self,
        shard: u16,
        batch: BatchSummary,
        outbox: &mut Outbox<Coordinator>,
    ) {
        // Under a backlog, blocks overlap and need the planner.
        let is_compared =
            self.sessions.iter_final().count() < self.options.backlog_per_lookback_block;
        self.batch_summaries
            .insert_summary(shard, batch, is_compared, outbox);
    }

    pub(crate) fn handle_comparison(&mut self, compared: Compared) {
        self.batch_summaries.handle_comparison(compared);
    }

    pub(crate) fn add_forecast_subscriber(&mut self, shard: u16, outbox: &mut Outbox<Coordinator>) {
        self.attempts.forecaster.add_subscriber(shard, outbox);
    }

    pub(crate) fn record_stolen_time(&mut self, shard: u16, percent: u16) {
        self.placer.record_stolen_time(shard, percent);
    }

    /// Returns true once after a commit that leaves no final block, if shards prepare batches. They
    /// read those at the committed version as soon as a heartbeat names it.
    pub(crate) fn poll_idle_commit(&mut self) -> bool {
        let committed_height = self.get_live_attempts().committed_height;
        self.sessions.iter_final().next().is_none()
            && self.attempts.forecaster.poll_idle_commit(committed_height)
    }

    /// Repeats the last forecast, which a restarted or disconnected `shard` lacks.
    pub(crate) fn repeat_forecast(&self, shard: u16, outbox: &mut Outbox<Coordinator>) {
        self.attempts.forecaster.repeat_forecast(shard, outbox);
    }

    pub(crate) fn record_disk_progress(&mut self, now: Timestamp, replica: NodeId) {
        self.recovery
            .bottlenecks_mut()
            .record_disk_progress(now, replica);
    }

    /// Returns for how long the oldest planning job has run.
    pub(crate) fn measure_planning(&self, now: Timestamp) -> Duration {
        self.attempts.measure_planning(now)
    }

    /// Returns the version on which the next final block executes.
    pub(crate) fn get_final_tip(&self, commits: &Commits) -> StateVersion {
        let tip = self.sessions.iter_final().next_back();
        tip.map_or(commits.history().committed().version, Session::version)
    }

    /// Returns the live attempts under a new revision, so that an answer shows when it was given.
    pub(crate) fn publish_live_attempts(&mut self, committed: StateVersion) -> &LiveAttempts {
        self.attempts
            .publish_live_attempts(&self.sessions, committed);
        self.attempts.live_attempts()
    }

    /// Returns the live attempts as last published.
    pub(crate) fn get_live_attempts(&self) -> &LiveAttempts {
        self.attempts.live_attempts()
    }

    /// Returns the published live attempts that concern `shard`.
    pub(crate) fn create_shard_live_attempts(&self, shard: u16) -> LiveAttempts {
        self.attempts.create_shard_live_attempts(shard)
    }

    /// Adds `block` on `base_version` as a proposal, or takes its runs if it is present. `is_final`
    /// selects the limit that applies.
    pub(crate) fn insert_block(
        &mut self,
        now: Timestamp,
        base_version: StateVersion,
        block: SubmittedBlock,
        is_final: bool,
    ) -> Result<SessionId, ApiError> {
        let existing = (self.sessions).find_session(base_version.derive_child(&block.hash));
        let replaces_missing_runs = existing.is_some_and(|session| {
            self.find_missing_run(session).is_some()
                && (block.source != RunSource::Sender || session.has_other_runs(&block))
        });
        let id = (self.sessions).insert_block(now, base_version, block, is_final)?;
        // The retries that lacked a manifest's runs do not predict the result with other content.
        if replaces_missing_runs && let Some(attempt) = self.attempts.get_mut(&id) {
            self.recovery.reset_backoffs(attempt);
        }
        Ok(id)
    }

    /// Makes the live `version` and its ancestors final, and drops their rivals.
    pub(crate) fn finalize_version(
        &mut self,
        now: Timestamp,
        version: StateVersion,
    ) -> Result<(), ApiError> {
        if self.sessions.iter_final().next().is_none() {
            self.progress_at = now;
        }
        for id in self.sessions.finalize_version(version)? {
            // Shards free the batches only of a block that they have seen as final, and it may
            // commit before the next heartbeat.
            if (self.attempts.get(&id)).is_some_and(|it| !it.assignment().are_runs_awaited) {
                self.attempts.modify_hosts(&id);
            }
        }
        self.remove_sessions(|_| false);
        Ok(())
    }

    /// Drops the proposals at or above `height`, and returns their number.
    pub(crate) fn abandon_proposals(&mut self, height: u64) -> usize {
        self.remove_sessions(|session| !session.is_final() && session.id().height >= height)
    }

    /// Drops the proposals that are invalid or in excess, with their descendants. Returns whether
    /// there were any.
    pub(crate) fn remove_invalid_proposals(&mut self) -> bool {
        let mut versions = Vec::new();
        for session in self.sessions.iter().filter(|it| !it.is_final()) {
            if session.is_invalid()
                || session.is_excess()
                || versions.contains(&session.id().base_version)
            {
                versions.push(session.version());
            }
        }
        !versions.is_empty() && self.remove_sessions(|it| versions.contains(&it.version())) > 0
    }

    /// Drops the sessions that `is_removed` accepts, and returns their number. It must accept no
    /// final block that is uncommitted; see [`Self::needs_new_epoch`].
    fn remove_sessions(&mut self, is_removed: impl Fn(&Session) -> bool) -> usize {
        let count = self.sessions.remove_sessions(is_removed);
        self.attempts.remove_attempts(&self.sessions);
        self.is_revision_outdated = true;
        count
    }

    /// Returns whether a further step may now be possible.
    pub(crate) fn handle_envelope(
        &mut self,
        from: NodeId,
        envelope: Envelope,
        context: &mut PipelineContext<'_>,
    ) -> bool {
        let (now, max_hops) = (context.now, self.options.max_hops);
        let event =
            (self.attempts).handle_envelope(now, (from, envelope), max_hops, context.outbox);
        let has_step = !matches!(event, None | Some(Event::RunsHeld(_)));
        if let Some(event) = event {
            self.handle_event(event, context);
        }
        has_step
    }

    pub(crate) fn handle_plans(&mut self, planned: Planned, context: &mut PipelineContext<'_>) {
        if let Some(event) = self.attempts.handle_plans(planned, context.outbox) {
            self.handle_event(event, context);
        }
    }

    fn handle_event(&mut self, event: Event, context: &mut PipelineContext<'_>) {
        match event {
            Event::Unexpected => self.unexpected_message_count += 1,
            Event::Diverged {
                height,
                slice,
                shard,
            } => {
                let detail = format!(
                    "shard-{shard} and another host of slice {slice} declare different accesses"
                );
                context.commits.report_divergence(height, detail)
            }
            Event::Refused(id, error) => self.report_content_errors(vec![(id, error)]),
            Event::Confirmed(id) => {
                if let Some((session, attempt)) =
                    (self.sessions.find_session_mut(&id)).zip(self.attempts.get(&id))
                {
                    let transaction_count = attempt.live().transaction_count;
                    let is_first = session.unconfirmed_since().is_some();
                    session.confirm_content(transaction_count, attempt.count_run_bytes());
                    if attempt.has_all_runs() {
                        session.confirm_claim();
                    }
                    if is_first {
                        self.sessions.refuse_excess_proposal(&id);
                    }
                }
            }
            Event::RunsHeld(id) => {
                if let Some(session) = self.sessions.find_session_mut(&id) {
                    session.confirm_claim();
                }
            }
            Event::Failed {
                session,
                slice,
                shard,
                failure,
            } => self.fail_slice(&session, (slice, shard), failure, context),
        }
    }

    fn fail_slice(
        &mut self,
        id: &SessionId,
        (slice, shard): (u16, u16),
        failure: SliceFailure,
        context: &mut PipelineContext<'_>,
    ) {
        let (Some(session), Some(attempt)) =
            (self.sessions.find_session_mut(id), self.attempts.get(id))
        else {
            return;
        };
        tracing::warn!(height = id.height, block_hash = %id.block_hash, slice, shard, ?failure, "a slice failed");
        self.recovery.fail_attempt(context.now, attempt);
        let placement = attempt.assignment().placements.get(usize::from(slice));
        match failure {
            // One of the copies may only be malformed, which its receiver cannot always tell.
            SliceFailure::Divergence => self.divergent_copy_count += 1,
            SliceFailure::RunMissing if session.block().source == RunSource::Preloaded => {
                let digest = placement.map(|it| it.run_digest).unwrap_or_default();
                self.report_content_errors(vec![(
                    *id,
                    ApiError::BatchUnavailable { shard, digest },
                )]);
            }
            // The runtime is deterministic, so every other shard would fail too.
            SliceFailure::RuntimePanic => {
                let message = format!(
                    "{RuntimePanic} on a transaction of the block of height {}; see the log of shard-{shard}",
                    id.height
                );
                self.report_content_errors(vec![(*id, ApiError::InvalidRequest(message))]);
            }
            // The shard's status names its build and members, and the retry takes the runs of a resubmission.
            SliceFailure::RunMissing
            | SliceFailure::OtherBuild
            | SliceFailure::ChainBroken
            | SliceFailure::UnknownShard => {}
            SliceFailure::InvalidInput => context.health.detector_mut().record_failure(
                context.now,
                shard,
                "it refuses a slice's input",
            ),
        }
    }

    fn report_content_errors(&mut self, errors: Vec<(SessionId, ApiError)>) {
        for (id, error) in errors {
            if let Some(session) = self.sessions.find_session_mut(&id) {
                session.report_content_error(error);
                self.attempts.retire_attempt(&id, &self.sessions);
                self.is_revision_outdated = true;
            }
        }
    }

    /// Derives from the replicas' statuses which blocks have executed, and commits what it can.
    /// Returns whether either changed anything.
    pub(crate) fn record_progress(&mut self, context: &mut PipelineContext<'_>) -> bool {
        let (now, epoch, replicas) = (context.now, context.epoch, context.replicas);
        let committed = context.commits.history().committed().version;
        let changed =
            (self.sessions).update_execution(committed, |id| is_executed(replicas, epoch, id));
        for session in self
            .sessions
            .iter()
            .filter(|it| it.is_executed() && changed.contains(&it.id()))
        {
            if let Some(attempt) = self.attempts.get(&session.id()) {
                self.recovery.record_execution(now, session, attempt);
                self.executed_bytes += session.byte_count() as u64;
                let pending_count = self.sessions.iter_final().count();
                self.window
                    .record_execution(now, pending_count, context.is_overloaded());
                let round_trip = context.get_load().round_latency;
                self.placer.record_block(attempt, round_trip, &self.options);
                if session.block().source == RunSource::Sender {
                    self.placer.record_uploads(attempt);
                }
                let latencies = attempt.measure_latencies(now);
                let detector = context.health.detector_mut();
                if !attempt.assignment().backups.is_empty() {
                    detector.record_repair(now);
                }
                let has_backlog = pending_count > 2;
                detector.record_block(now, attempt.started_at(), &latencies, has_backlog);
                let is_forwarded = matches!(session.block().source, RunSource::Coordinator(_));
                let estimator = detector.load_estimator();
                estimator.record_route(!is_forwarded && !has_backlog);
            }
        }
        let commit_session =
            |id: &SessionId| (context.commits).commit_session(replicas, epoch, *id);
        let ids = self.sessions.iter_final().map(Session::id);
        let committed: Vec<_> = ids.take_while(commit_session).collect();
        for &id in &committed {
            context.outbox.record_stage(id, Stage::Committed);
        }
        if let Some(last) = committed.last() {
            context.health.compare_replicas(replicas, last.height);
            self.remove_sessions(|session| committed.contains(&session.id()));
            self.progress_at = now;
        }
        !committed.is_empty() || !changed.is_empty()
    }

    /// Takes every step that the current state permits. Attempts start or change only while the
    /// cluster `is_available`.
    pub(crate) fn advance(&mut self, is_available: bool, context: &mut PipelineContext<'_>) {
        let next_height = self.get_final_tip(context.commits).height + 1;
        for attempt in self.attempts.iter_mut() {
            attempt.forget_supplies(|shard| context.health.is_connected(shard));
        }
        if is_available {
            let (attempts, placer) = (&mut self.attempts, &mut self.placer);
            if let Some(findings) =
                self.recovery
                    .recover_attempts(&self.sessions, attempts, placer, context)
            {
                if findings.is_lowest_advancing {
                    self.progress_at = context.now;
                }
                if findings.has_long_queue {
                    self.window.record_long_queue(context.now);
                }
                self.report_content_errors(findings.content_errors);
                self.is_revision_outdated = true;
            }
            self.apply_alternatives();
            (self.sessions).set_window_bytes(context.replicas.find_window_bytes());
            while self.start_attempts(context) {}
            (self.recovery).update_watches(context.now, &self.sessions, &self.attempts);
        } else {
            self.recovery.clear();
        }
        // The retry of a block that is hashed but not logged must execute too.
        let is_unexecuted = |session: &&Session| {
            !session.is_executed()
                || (self.attempts.get(&session.id())).is_some_and(|it| !it.is_planned())
        };
        let unexecuted = self.sessions.iter_final().filter(is_unexecuted);
        let unexecuted: Vec<_> = unexecuted.map(Session::id).collect();
        (self.attempts).advance_chains(context.now, unexecuted.first().copied(), context.outbox);
        if std::mem::take(&mut self.is_revision_outdated) || self.attempts.has_unsent_assignments()
        {
            self.publish_live_attempts(context.commits.history().committed().version);
            // Under a backlog, replicas need a block long after it starts.
            let idle_count =
                (unexecuted.len() as u64).saturating_sub(2 * self.options.lookback_depth);
            let delay = TIMING.noise_floor * (unexecuted.len() > 2).into()
                + TIMING.batch_delay * idle_count as u32;
            context.heartbeats.schedule_update(context.now + delay);
        }
        self.attempts
            .send_assignments(context.now, context.replicas, context.outbox);
        let requests = self.attempts.iter().flat_map(Attempt::iter_run_requests);
        let mut selection = context.health.select_shards(next_height);
        if !is_available {
            // This coordinator may be the cause, and senders keep its last placement for its successor.
            selection.shards = context.health.iter_members().collect();
        }
        self.placer.publish_placement(
            (context.epoch, unexecuted.len()),
            &selection,
            requests.collect(),
            &self.options,
        );
        if let Some(executor) = self.placer.select_executor(&selection, &self.options) {
            let chain_seed = self.attempts.find_growing_chain_seed();
            (self.attempts.forecaster).announce_forecast((chain_seed, executor), context.outbox);
        }
    }

    /// Starts attempts, and gives them the summaries of their preloaded batches. Returns whether those
    /// have shown the size of a block, so that the window may admit another.
    fn start_attempts(&mut self, context: &mut PipelineContext<'_>) -> bool {
        let parts = (&mut self.attempts, &mut self.placer);
        let content_errors = start_attempts(
            (&self.sessions, &self.window),
            parts,
            &self.options,
            context,
        );
        self.report_content_errors(content_errors);
        let events = (self.attempts).apply_batch_summaries(&mut self.batch_summaries);
        let has_events = !events.is_empty();
        (events.into_iter()).for_each(|event| self.handle_event(event, context));
        has_events
    }

    /// Changes the runs of each block that awaits a retry, if its last attempt tried the present
    /// ones and lacked one of them.
    fn apply_alternatives(&mut self) {
        for session in self.sessions.iter_mut() {
            let has_failed = |attempt: &Attempt| {
                let tried = attempt.assignment().placements.iter();
                let present = session.block().runs.iter();
                attempt.iter_unsummarized_slices().next().is_some()
                    && (tried.map(|it| (it.run_digest, it.transaction_count)))
                        .eq(present.map(|it| (it.digest, it.transaction_count)))
            };
            if (self.attempts.get_retired(&session.id())).is_some_and(has_failed) {
                session.apply_alternative();
            }
        }
    }

    /// Returns the error for `session` if it is a manifest, and no shard has shown one of the runs
    /// of its current attempt.
    pub(crate) fn find_missing_run(&self, session: &Session) -> Option<ApiError> {
        let attempt = (self.attempts.get(&session.id()))
            .filter(|_| session.block().source == RunSource::Sender)?;
        let slice = attempt.iter_unsummarized_slices().next()?;
        let (height, shard) = (
            session.id().height,
            attempt.assignment().iter_hosts(slice).last()?,
        );
        Some(ApiError::RunUnavailable { height, shard })
    }

    /// Returns the lowest of `version` and its uncommitted ancestors whose content only a client
    /// can supply, with the error that says so.
    pub(crate) fn find_missing_content(&self, version: StateVersion) -> Option<(u64, ApiError)> {
        let describe_session = |session: &Session| {
            let error = (session
                .content_error()
                .filter(|_| !session.is_invalid())
                .cloned())
            .or_else(|| self.find_missing_run(session))?;
            Some((session.id().height, error))
        };
        (self.sessions.iter_ancestry(version))
            .filter_map(describe_session)
            .last()
    }

    /// Returns whether a wait for the sender or the disks explains a stall at `now`. A block needs time
    /// to execute after such a wait, while its stall is still reported.
    pub(crate) fn observe_external_wait(&mut self, now: Timestamp) -> bool {
        if self.awaits_sender_or_disks() {
            self.external_wait_at = now;
        }
        now < self.external_wait_at + TIMING.response_timeout
    }

    /// Returns the error for the status if the lowest final block makes no progress.
    pub(crate) fn find_stall(
        &self,
        now: Timestamp,
        (epoch, replicas): (u64, &Replicas),
        health: &Health,
    ) -> Option<ApiError> {
        let session = self.sessions.iter_final().next();
        let session = session.filter(|_| now >= self.progress_at + TIMING.stall_timeout)?;
        let stragglers = self.recovery.get_stragglers(&session.id());
        Some(describe_stall(
            session,
            stragglers,
            (epoch, replicas),
            health,
        ))
    }

    pub(crate) fn collect_metrics(&self, metrics: &mut Metrics) {
        metrics.add_gauge(
            "pending_blocks",
            "Uncommitted final blocks and proposals.",
            self.sessions.iter().len() as u64,
        );
        metrics.add_counter(
            "divergent_copies",
            "Attempts retired because two hosts of a slice sent different messages.",
            self.divergent_copy_count,
        );
        metrics.add_gauge(
            "batch_summary_bytes",
            "Memory of the summaries of preloaded batches that no block has named.",
            self.batch_summaries.byte_count() as u64,
        );
        self.attempts.collect_metrics(metrics);
        self.recovery.collect_metrics(metrics);
    }
}

#[cfg(test)]
mod tests;
