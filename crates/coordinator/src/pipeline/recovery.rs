//! Watches the attempts that others wait for, polls the overdue ones, and repairs or retries them.

use std::collections::{BTreeMap, BTreeSet};

use kiroa_protocol::{Metrics, SERIAL_SLICE, Timestamp, api::ApiError};
use kiroa_types::{AttemptId, NodeId, SessionId};

use super::{
    PipelineContext,
    attempt::Attempt,
    attempts::Attempts,
    bottlenecks::Bottlenecks,
    monitor::{Action, AttemptContext, BackupCause, Blame, Monitor, Stragglers, Watch},
    placement::Placer,
    poll::{collect_evidence, is_output_missing, measure_transfers},
    repair::{Repair, check_runs_can_move},
    sessions::{Session, Sessions},
    stragglers::{SliceEvidence, find_stragglers},
};
use crate::{CoordinatorOptions, timing::TIMING};

/// What a recovery step found besides backups and retries.
#[derive(Default)]
pub(super) struct Findings {
    /// Whether the slices that the lowest final block waits for are being computed.
    pub(super) is_lowest_advancing: bool,
    /// Whether the blocks in flight wait for each other for seconds, at a shared link or disk.
    pub(super) has_long_queue: bool,
    /// The sessions whose preloaded batches only the client can move.
    pub(super) content_errors: Vec<(SessionId, ApiError)>,
}

pub(super) struct Recovery {
    monitor: Monitor,
    bottlenecks: Bottlenecks,
    watches: BTreeMap<SessionId, (AttemptId, Watch)>,
    /// The attempts that cannot finish, each with the earliest time of its retry.
    failures: BTreeMap<SessionId, (AttemptId, Timestamp)>,
    /// The shards that the next heartbeat round must ask for their status.
    polled_shards: BTreeSet<u16>,
}

impl Recovery {
    pub(super) fn new(options: &CoordinatorOptions, seed: u64) -> Self {
        Self {
            monitor: Monitor::new(
                options.min_attempt_timeout,
                options.backup_burst_bytes,
                seed,
            ),
            bottlenecks: Bottlenecks::default(),
            watches: BTreeMap::new(),
            failures: BTreeMap::new(),
            polled_shards: BTreeSet::new(),
        }
    }

    pub(super) fn bottlenecks_mut(&mut self) -> &mut Bottlenecks {
        &mut self.bottlenecks
    }

    pub(super) fn poll_timeout(&self) -> Option<Timestamp> {
        let polls = self.watches.values().map(|(_, watch)| watch.deadline());
        polls
            .chain(self.failures.values().map(|&(_, time)| time))
            .min()
    }

    pub(super) fn take_polled_shards(&mut self) -> BTreeSet<u16> {
        std::mem::take(&mut self.polled_shards)
    }

    pub(super) fn get_stragglers(&self, session: &SessionId) -> Option<&Stragglers> {
        self.watches.get(session)?.1.get_stragglers()
    }

    fn iter_stragglers(&self, session: &SessionId) -> impl Iterator<Item = &SliceEvidence> {
        self.get_stragglers(session)
            .into_iter()
            .flat_map(Stragglers::values)
    }

    pub(super) fn clear(&mut self) {
        self.watches.clear();
        self.failures.clear();
    }

    pub(super) fn record_execution(
        &mut self,
        now: Timestamp,
        session: &Session,
        attempt: &Attempt,
    ) {
        let watch = self.watches.remove(&session.id()).map(|(_, watch)| watch);
        let has_backup = !attempt.assignment().backups.is_empty();
        self.monitor
            .record_execution(now, watch, session.byte_count(), has_backup);
    }

    /// Resets the backoff of retries, and that of the polls of `attempt`.
    pub(super) fn reset_backoffs(&mut self, attempt: &mut Attempt) {
        self.monitor.reset_backoff();
        // A new watch postpones the polls that a retry needs, so each attempt gets only one.
        let is_admitted = attempt.admit_watch_restart();
        tracing::debug!(is_admitted, "a resubmission restarts a watch");
        if is_admitted {
            (self.watches).retain(|_, (awaited, _)| *awaited != attempt.live().attempt);
        }
    }

    /// Schedules the retry of `attempt`. The delay lets the blocks of its chain that no longer
    /// depend on a lost shard finish first.
    pub(super) fn fail_attempt(&mut self, now: Timestamp, attempt: &Attempt) {
        let live = attempt.live();
        let delay = TIMING.answer_timeout * live.chain_id.is_some().into();
        let failure = (self.failures.entry(live.session)).or_insert((live.attempt, now + delay));
        failure.1 = failure.1.min(now + delay);
    }

    /// Starts backups and retires attempts, on the evidence of polls and of the health model.
    /// Returns `None` if there is no new evidence.
    pub(super) fn recover_attempts(
        &mut self,
        sessions: &Sessions,
        attempts: &mut Attempts,
        placer: &mut Placer,
        context: &mut PipelineContext<'_>,
    ) -> Option<Findings> {
        // Under overload a loss waits, unless a poll confirms it: the shard may only be late.
        let mut has_lost_shard = !context.is_overloaded() && context.health.take_shard_loss();
        if !has_lost_shard && self.poll_timeout().is_none_or(|time| context.now < time) {
            return None;
        }
        let (mut findings, revision) = (Findings::default(), attempts.live_attempts().revision + 1);
        let mut late_shards = Vec::new();
        for (index, session) in sessions.iter().enumerate() {
            let id = session.id();
            if !has_lost_shard && !self.watches.contains_key(&id) {
                continue;
            }
            let delaying = (attempts.get(&id))
                .map(|attempt| attempts.find_planning_dependency(attempt).live().session)
                .and_then(|delaying| sessions.iter().find(|it| it.id() == delaying));
            let poll = self.advance_poll(
                &id,
                delaying.and_then(|it| attempts.get(&it.id())),
                sessions.iter().filter_map(|it| attempts.get(&it.id())),
                revision,
                context,
            );
            let selection = context
                .health
                .select_shards_for_build(id.height, attempts.get_build(id.height));
            let repair = &mut Repair {
                attempts,
                placer,
                context,
                selection,
            };
            if let Some((poll, delaying)) = poll.zip(delaying) {
                let backup_count = self.monitor.backup_count();
                match self.handle_poll((session, delaying), poll, repair, &mut findings) {
                    Ok(is_advancing) => findings.is_lowest_advancing |= is_advancing && index == 0,
                    Err(error) => findings.content_errors.push((delaying.id(), error)),
                }
                self.supply_missing_runs(sessions, &id, poll, repair);
                let has_backup = self.monitor.backup_count() > backup_count;
                if has_backup || !repair.context.is_overloaded() {
                    has_lost_shard |= repair.context.health.take_shard_loss();
                }
                // Each block of a burst would otherwise wait for its own poll. Under a backlog,
                // the wait for earlier blocks gives a late shard the time to catch up.
                let watch = self.watches.get(&id).zip(repair.attempts.get(&id));
                if has_backup
                    && watch.is_some_and(|((_, watch), it)| !watch.was_queued(it.started_at()))
                {
                    late_shards.extend(self.iter_stragglers(&id).map(|it| it.newest.shard));
                    has_lost_shard = true;
                }
                // A shard that delays the plan from a later block may host slices of this one too.
                if delaying.id() == id {
                    repair.replace_late_executor(&mut self.monitor, session, &late_shards);
                    continue;
                }
            }
            if has_lost_shard
                && !session.is_executed()
                && let Some(hosts) = repair.replace_lost_hosts(
                    &mut self.monitor,
                    &self.bottlenecks,
                    session,
                    &late_shards,
                )
                && let Some(attempt) = attempts.get(&id)
            {
                // A slow host may still finish before the attempt is overdue.
                let is_running = |&it: &u16| {
                    context.health.detector().is_confirmed_slow(it)
                        && context.health.can_execute(it, attempt.live().build)
                };
                let grace = self.monitor.get_min_duration() * hosts.iter().any(is_running).into();
                self.fail_attempt(context.now.max(attempt.started_at() + grace), attempt);
            }
        }
        self.retire_failed_attempts(sessions, attempts, context);
        Some(findings)
    }

    /// Supplies the overdue runs of all blocks if a straggler of `watched` lacks its own.
    fn supply_missing_runs(
        &self,
        sessions: &Sessions,
        watched: &SessionId,
        revision: u64,
        repair: &mut Repair<'_, '_>,
    ) {
        let mut hosts = self
            .iter_stragglers(watched)
            .flat_map(SliceEvidence::iter_hosts);
        if !hosts.any(|it| it.awaits_run()) {
            return;
        }
        let max_start = repair
            .context
            .now
            .saturating_sub(self.monitor.get_min_duration());
        for session in sessions.iter() {
            let attempt = repair.attempts.get(&session.id());
            if attempt.is_some_and(|it| it.started_at() <= max_start) {
                repair.supply_missing_runs(session, revision);
            }
        }
    }

    /// Retires the failed attempts that are due, as far as the backoff permits.
    fn retire_failed_attempts(
        &mut self,
        sessions: &Sessions,
        attempts: &mut Attempts,
        context: &PipelineContext<'_>,
    ) {
        let now = context.now;
        self.failures.retain(|session, (id, _)| {
            (!sessions.is_executed(session) || is_output_missing(session, context))
                && (attempts.get(session)).is_some_and(|it| it.live().attempt == *id)
        });
        if !self.failures.values().any(|&(_, time)| now >= time) {
            return;
        }
        if !self.monitor.admit_last_resort(now) {
            (self.failures.values_mut()).for_each(|(_, time)| *time = now + TIMING.answer_timeout);
            return;
        }
        for session in std::mem::take(&mut self.failures).keys() {
            attempts.retire_attempt(session, sessions);
        }
    }

    /// Watches the lowest final block, the lowest unexecuted one, and each unexecuted proposal whose
    /// parent has executed. A watch restarts when it waits for another attempt than before.
    pub(super) fn update_watches(
        &mut self,
        now: Timestamp,
        sessions: &Sessions,
        attempts: &Attempts,
    ) {
        let lowest_unexecuted = sessions.iter_final().find(|session| !session.is_executed());
        let proposals = (sessions.iter())
            .filter(|it| !it.is_final() && !it.is_executed() && sessions.is_runnable(it));
        let describe_wait = |session: &Session| {
            let awaited = attempts.find_planning_dependency(attempts.get(&session.id())?);
            Some((session.id(), awaited, session.byte_count()))
        };
        let watched = sessions
            .iter_final()
            .take(1)
            .chain(lowest_unexecuted)
            .chain(proposals);
        let runnable: Vec<_> = watched.filter_map(describe_wait).collect();
        self.watches.retain(|session, (attempt, _)| {
            let mut waits = runnable.iter();
            waits.any(|(other, awaited, _)| other == session && awaited.live().attempt == *attempt)
        });
        for (session, attempt, byte_count) in runnable {
            let is_verifying = attempt.live().session == session && !attempt.is_verified();
            let verifying_since = is_verifying.then(|| attempt.started_at());
            let (_, watch) = self.watches.entry(session).or_insert_with(|| {
                let watch = self.monitor.start_watch(now, byte_count, verifying_since);
                (attempt.live().attempt, watch)
            });
            if attempt.is_verified() {
                self.monitor.record_verification(now, watch, byte_count);
            }
        }
    }

    /// Polls the shards of the `delaying` attempt if `session` is overdue. If that attempt may lack
    /// a run, so may the other `live_attempts`. Returns the revision of a poll that has ended.
    fn advance_poll<'a>(
        &mut self,
        session: &SessionId,
        delaying: Option<&Attempt>,
        live_attempts: impl Iterator<Item = &'a Attempt>,
        revision: u64,
        context: &mut PipelineContext<'_>,
    ) -> Option<u64> {
        let (_, watch) =
            (self.watches.get_mut(session)).filter(|(_, watch)| context.now >= watch.deadline())?;
        let tolerance = context.health.detector().compute_tolerance(context.now);
        let shards = Vec::from_iter(delaying.into_iter().flat_map(Attempt::list_shards));
        let Some(revision) = watch.get_poll_revision() else {
            watch.start_poll(context.now, tolerance, revision);
            self.polled_shards.extend(shards);
            if delaying.is_some_and(|it| !it.has_all_runs()) {
                // Small blocks share no shard, and each would wait for a poll of its own.
                let incomplete = live_attempts.filter(|it| !it.has_all_runs());
                (self.polled_shards).extend(incomplete.flat_map(Attempt::list_shards));
            }
            context.health.detector_mut().request_probes();
            context.heartbeats.schedule_round(context.now);
            return None;
        };
        // The answers of most shards show that no lag of this node explains the others' silence.
        let statuses = shards
            .iter()
            .filter_map(|&it| context.health.get_status(it));
        let answer_count = statuses.filter(|it| it.revision >= revision).count();
        let is_answered = answer_count * 4 >= shards.len() * 3 && !context.is_overloaded();
        watch.end_poll(context.now, tolerance, is_answered)
    }

    /// Acts on the poll `revision` of `watched`, which waits for the slices of `session`. Returns
    /// whether they are being computed, or the error if only the client can move a batch.
    fn handle_poll(
        &mut self,
        (watched, session): (&Session, &Session),
        revision: u64,
        repair: &mut Repair<'_, '_>,
        findings: &mut Findings,
    ) -> Result<bool, ApiError> {
        let (Some(attempt), Some((_, watch))) = (
            repair.attempts.get(&session.id()),
            self.watches.get_mut(&watched.id()),
        ) else {
            return Ok(false);
        };
        let (now, context) = (repair.context.now, &mut *repair.context);
        if watched.is_executed() && !is_output_missing(&watched.id(), context) {
            return Ok(false);
        }
        let transfer_age = measure_transfers(attempt, revision, session.id().height, context)
            .into_iter()
            .max()
            .flatten();
        // On a full link, an answer arrives after the end of its poll.
        let min_revision = watch.replace_last_revision(revision).unwrap_or(revision);
        let transfer_ages = measure_transfers(attempt, min_revision, u64::MAX, context);
        let min_age = self.monitor.get_min_duration();
        let shard_count = repair.selection.shards.len();
        let queue_delay =
            (self.bottlenecks).record_transfers(now, transfer_ages, min_age, shard_count);
        findings.has_long_queue |= queue_delay >= Some(TIMING.response_timeout);
        let mut stragglers = collect_evidence(attempt, revision, context);
        let mut slices = find_stragglers(&stragglers);
        let replicas = (context.epoch, context.replicas);
        let disks = (self.bottlenecks).classify_disks(now, replicas, &session.id());
        let is_queued = |slice: &u16| {
            let (host, backlogs) = (&stragglers[slice].newest, context.outbox.backlogs());
            let is_receiving = backlogs.is_sending_block(
                now,
                NodeId::Shard(host.shard),
                session.id().height,
                TIMING.max_backoff / 2,
            );
            self.bottlenecks
                .explains_delay(now, host, disks, is_receiving)
        };
        if slices.iter().all(is_queued)
            && (!slices.is_empty() || self.bottlenecks.is_advancing(now, disks))
        {
            watch.record_progress(now);
            findings.has_long_queue |= now >= attempt.started_at() + TIMING.max_backoff / 2;
            return Ok(true);
        }
        slices.retain(|slice| !is_queued(slice));
        stragglers.retain(|slice, _| slices.contains(slice));
        if stragglers.is_empty() && !attempt.is_planned() && repair.attempts.is_planning() {
            // The planner is working, and a retry would only repeat its job.
            return Ok(true);
        }
        let mut shards = Vec::from_iter(stragglers.values().map(|it| it.newest.shard));
        let is_spare = |shard: &u16| {
            !shards.contains(shard)
                && slices
                    .iter()
                    .any(|&it| !attempt.assignment().is_host(it, *shard))
        };
        // The serial executor verifies nothing, but in a deeper chain it has a queue of blocks.
        let is_verified = |slice, shard| match slice {
            SERIAL_SLICE => attempt.live().read_version == session.id().base_version,
            _ => attempt.is_verified_by(slice, shard),
        };
        let attempt_context = AttemptContext {
            slice_count: attempt.live().slice_count.into(),
            has_spare_shard: repair.selection.shards.iter().any(is_spare),
            is_descendant: watched.id() != session.id(),
            is_verified: slices
                .iter()
                .zip(&shards)
                .all(|(&slice, &shard)| is_verified(slice, shard)),
            load_level: context.get_load().level,
            transfer_age,
        };
        let (is_first_try, was_queued) = (
            self.monitor.is_first_try(),
            watch.was_queued(attempt.started_at()),
        );
        let mut decision = self
            .monitor
            .choose_action(now, watch, stragglers, &attempt_context);
        if self.bottlenecks.is_congested(now) {
            // Even the run of a slice that has not started is then under way, and a copy delays others.
            decision.cause = BackupCause::AdvancingStraggler;
        }
        for (shard, slice) in BTreeMap::from_iter(shards.iter().copied().zip(slices)) {
            let detector = context.health.detector_mut();
            match decision.blame {
                Blame::Failure => detector.record_failure(now, shard, "it stalls a block"),
                // A verification may wait in a queue, and the block's own sample measures it.
                Blame::Delay if !decision.is_advancing || is_verified(slice, shard) => {
                    detector.record_delay(now, shard, decision.is_advancing && was_queued)
                }
                Blame::Delay | Blame::None => {}
            }
        }
        let (attempt_id, mut needs_retry) =
            (attempt.live().attempt, decision.action == Action::Retry);
        if let Action::Hedge(slices) = &decision.action {
            check_runs_can_move(session, attempt, slices)?;
            needs_retry = decision.is_stalled;
            // A copy of a late run would be later still behind a transfer that is overdue itself.
            let is_congested = |&shard: &u16| {
                let age = context
                    .outbox
                    .backlogs()
                    .measure_transfer(now, NodeId::Shard(shard));
                decision.cause == BackupCause::NoWorkingHost
                    && age >= Some(self.monitor.get_min_duration())
            };
            shards.extend(repair.selection.shards.iter().copied().filter(is_congested));
            for &slice in slices {
                needs_retry &= !repair.start_backup(
                    &mut self.monitor,
                    session,
                    slice,
                    &shards,
                    decision.cause,
                );
            }
        }
        if needs_retry {
            tracing::warn!(
                height = session.id().height,
                ?shards,
                "an attempt makes no progress"
            );
            self.failures.insert(session.id(), (attempt_id, now));
        }
        Ok(decision.is_advancing && is_first_try)
    }

    pub(super) fn collect_metrics(&self, metrics: &mut Metrics) {
        self.monitor.collect_metrics(metrics);
    }
}
