//! Backups and retries of the attempts that a shard delays.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::BitOr,
};

use kiroa_protocol::{
    Metrics, SERIAL_SLICE, Timestamp,
    api::{ApiError, RunSource},
};
use kiroa_types::{AttemptId, NodeId, SessionId};

use super::{
    PipelineContext,
    attempt::Attempt,
    attempts::Attempts,
    monitor::{Action, AttemptContext, Blame, Decision, Monitor, Stragglers, Watch},
    placement::Placer,
    poll::{collect_evidence, is_output_missing, list_missing_runs, measure_transfers},
    sessions::{Session, Sessions},
    stragglers::find_stragglers,
};
use crate::{CoordinatorOptions, detector::PeerState, health::Selection, timing::TIMING};

/// The backup of a slice that advances is charged this many times its size.
const ADVANCING_BACKUP_COST: usize = 3;

/// The parts of the pipeline that a backup or a retry of one session changes.
struct Repair<'a> {
    attempts: &'a mut Attempts,
    placer: &'a mut Placer,
    selection: Selection,
}

/// What a recovery step found besides backups and retries.
#[derive(Default)]
pub(super) struct Findings {
    /// Whether the slices that the lowest final block waits for are being computed.
    pub(super) is_lowest_advancing: bool,
    /// The sessions whose preloaded batches only the client can move.
    pub(super) content_errors: Vec<(SessionId, ApiError)>,
}

pub(super) struct Recovery {
    monitor: Monitor,
    watches: BTreeMap<SessionId, (AttemptId, Watch)>,
    /// The attempts that cannot finish, each with the earliest time of its retry.
    failures: BTreeMap<SessionId, (AttemptId, Timestamp)>,
    /// The shards that the next heartbeat round must ask for their status.
    polled_shards: BTreeSet<u16>,
    backup_count: u64,
    backup_bytes: u64,
}

impl Recovery {
    pub(super) fn new(options: &CoordinatorOptions, seed: u64) -> Self {
        Self {
            monitor: Monitor::new(
                options.min_attempt_timeout,
                options.backup_burst_bytes,
                seed,
            ),
            watches: BTreeMap::new(),
            failures: BTreeMap::new(),
            polled_shards: BTreeSet::new(),
            backup_count: 0,
            backup_bytes: 0,
        }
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
        if attempt.admit_watch_restart() {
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
        (attempts, placer): (&mut Attempts, &mut Placer),
        context: &mut PipelineContext<'_>,
    ) -> Option<Findings> {
        // Under overload a loss waits, unless a poll confirms it: the shard may only be late.
        let mut has_lost_shard = !context.is_overloaded() && context.health.take_shard_loss();
        if !has_lost_shard && self.poll_timeout().is_none_or(|time| context.now < time) {
            return None;
        }
        let (mut findings, revision) = (Findings::default(), attempts.live_attempts().revision + 1);
        for (index, session) in sessions.iter().enumerate() {
            let id = session.id();
            if !has_lost_shard && !self.watches.contains_key(&id) {
                continue;
            }
            let delaying = (attempts.get(&id))
                .map(|attempt| attempts.find_planning_dependency(attempt).live().session)
                .and_then(|delaying| sessions.iter().find(|it| it.id() == delaying));
            // A retry would select these shards, so no others count as spare.
            let build = attempts.get_build(id.height);
            let repair = &mut Repair {
                attempts,
                placer,
                selection: context.health.select_shards_for_build(id.height, build),
            };
            let attempt = delaying.and_then(|it| repair.attempts.get(&it.id()));
            if let Some(poll) = self.advance_poll((&id, attempt), revision, context)
                && let Some(delaying) = delaying
            {
                let backup_count = self.backup_count;
                match self.handle_poll((session, poll), delaying, repair, context) {
                    Ok(is_advancing) => findings.is_lowest_advancing |= is_advancing && index == 0,
                    Err(error) => findings.content_errors.push((delaying.id(), error)),
                }
                self.supply_missing_runs(sessions, (&id, delaying), poll, repair, context);
                let is_confirmed = !context.is_overloaded() || self.backup_count > backup_count;
                has_lost_shard |= is_confirmed && context.health.take_shard_loss();
                // A shard that delays the plan from a later block may host slices of this one too.
                if delaying.id() == id {
                    continue;
                }
            }
            if has_lost_shard && !session.is_executed() {
                self.replace_lost_hosts(session, repair, context);
            }
        }
        self.retire_failed_attempts(sessions, attempts, context);
        Some(findings)
    }

    /// Supplies runs again after the poll `revision` of `watched`, which waits for `delaying`.
    ///
    /// A straggler's earlier hosts get theirs, because its backup has not helped. If a newest host
    /// lacks one, the senders are asked for the overdue runs of all blocks: a shard that restarted
    /// has lost every one, and a sender skips those that it is still uploading.
    fn supply_missing_runs(
        &self,
        sessions: &Sessions,
        (watched, delaying): (&SessionId, &Session),
        revision: u64,
        repair: &mut Repair<'_>,
        context: &mut PipelineContext<'_>,
    ) {
        let Some(stragglers) = self.get_stragglers(watched) else {
            return;
        };
        let mut missing = Vec::new();
        for (&slice, evidence) in stragglers {
            // A shard with a full store evicts a run that arrives before its assignment.
            let evicting = Some(&evidence.newest).filter(|host| {
                matches!(delaying.block().source, RunSource::Coordinator(_))
                    && repair.selection.shards == [host.shard]
                    && context
                        .outbox
                        .backlogs()
                        .count_bytes(NodeId::Shard(host.shard))
                        == 0
            });
            let hosts = evidence.earlier.iter().chain(evicting);
            let hosts = hosts.filter(|host| host.awaits_run());
            missing.extend(hosts.map(|host| (delaying, (slice, host.shard))));
        }
        let is_any_lost = stragglers.values().any(|it| it.newest.awaits_run());
        let min_age = self.monitor.get_min_duration() * 2;
        for session in sessions
            .iter()
            .filter(|it| is_any_lost && it.block().source == RunSource::Sender)
        {
            let attempt = (repair.attempts.get(&session.id()))
                .filter(|attempt| context.now >= attempt.started_at() + min_age);
            let hosts = attempt
                .into_iter()
                .flat_map(|it| list_missing_runs(it, revision, context));
            missing.extend(hosts.map(|host| (session, host)));
        }
        for (session, host) in missing {
            if let Some(attempt) = repair.attempts.get_mut(&session.id())
                && can_supply_runs(session, attempt)
                && attempt.assignment().is_host(host.0, host.1)
                && attempt.admit_resupply(host)
            {
                (repair.placer).supply_run(session.block(), attempt, host, context.outbox);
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

    /// Starts a backup of `slice`, away from the `excluded` shards. Returns false if there can be
    /// none. `has_backup_credit` is asked last, with the size of the run.
    fn start_backup(
        &mut self,
        (session, slice): (&Session, u16),
        excluded: &[u16],
        has_backup_credit: impl FnOnce(&mut Monitor, usize) -> bool,
        (repair, context): (&mut Repair<'_>, &mut PipelineContext<'_>),
    ) -> bool {
        let (id, block) = (session.id(), session.block());
        let Some(attempt) = (repair.attempts.get(&id)).filter(|it| can_supply_runs(session, it))
        else {
            return false;
        };
        let target = (attempt, slice);
        let Some(shard) = (repair.placer).choose_backup_shard(target, excluded, &repair.selection)
        else {
            return false;
        };
        let byte_count = block.runs[usize::from(slice)].byte_count as usize;
        if has_backup_credit(&mut self.monitor, byte_count)
            && let Some(attempt) = repair.attempts.modify_hosts(&id)
        {
            tracing::info!(height = id.height, slice, shard, "starting a backup slice");
            self.backup_count += 1;
            self.backup_bytes += byte_count as u64;
            attempt.add_backup(slice, shard, context.outbox);
            (repair.placer).supply_run(block, attempt, (slice, shard), context.outbox);
        }
        true
    }

    /// Gives a backup to each slice of `session` whose hosts have all lost their weight. It is free if they
    /// are gone; the attempt fails if there can then be none.
    fn replace_lost_hosts(
        &mut self,
        session: &Session,
        repair: &mut Repair<'_>,
        context: &mut PipelineContext<'_>,
    ) {
        let slice_count =
            (repair.attempts.get(&session.id())).map_or(0, |it| it.live().slice_count);
        for slice in (0..slice_count).chain([SERIAL_SLICE]) {
            let Some(attempt) = repair.attempts.get(&session.id()) else {
                return;
            };
            let (health, build) = (&*context.health, attempt.live().build);
            let hosts: Vec<_> = attempt.assignment().iter_hosts(slice).collect();
            let is_alive = |shard: &u16| {
                health.can_execute(*shard, build)
                    && !health.is_disconnected(*shard, &repair.selection)
            };
            let is_usable = |shard: &u16| {
                let is_retiring = health.is_removed(*shard) || repair.selection.build != build;
                is_alive(shard)
                    && (repair.selection.shards.contains(shard)
                        || health.detector().is_busy(*shard)
                        || (is_retiring
                            && health.detector().get_state(*shard) == PeerState::Healthy))
            };
            if hosts.is_empty() || hosts.iter().any(is_usable) {
                continue;
            }
            let is_gone = !hosts.iter().any(is_alive);
            let has_backup_credit =
                |monitor: &mut Monitor, byte_count| is_gone || monitor.admit_backup(byte_count);
            let is_slow = hosts.iter().any(|&shard| {
                health.detector().is_confirmed_slow(shard) && health.can_execute(shard, build)
            });
            let has_backup = slice != SERIAL_SLICE
                && self.start_backup((session, slice), &[], has_backup_credit, (repair, context));
            if let Some(attempt) = repair.attempts.get(&session.id())
                && is_gone
                && !has_backup
            {
                // A slow host may still finish before the attempt is overdue.
                let grace = self.monitor.get_min_duration() * is_slow.into();
                return self.fail_attempt(context.now.max(attempt.started_at() + grace), attempt);
            }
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
            Some((session.id(), awaited.live().attempt, session.byte_count()))
        };
        let watched = sessions
            .iter_final()
            .take(1)
            .chain(lowest_unexecuted)
            .chain(proposals);
        let runnable: Vec<_> = watched.filter_map(describe_wait).collect();
        self.watches.retain(|session, (attempt, _)| {
            (runnable.iter()).any(|(other, awaited, _)| (other, awaited) == (session, &*attempt))
        });
        for (session, attempt, byte_count) in runnable {
            let start_watch = || (attempt, self.monitor.start_watch(now, byte_count));
            self.watches.entry(session).or_insert_with(start_watch);
        }
    }

    /// Polls the shards of the `delaying` attempt if `session` is overdue.
    /// Returns the revision of a poll that has ended.
    fn advance_poll(
        &mut self,
        (session, delaying): (&SessionId, Option<&Attempt>),
        revision: u64,
        context: &mut PipelineContext<'_>,
    ) -> Option<u64> {
        let (_, watch) =
            (self.watches.get_mut(session)).filter(|(_, watch)| context.now >= watch.deadline())?;
        let ended_poll = watch.advance_poll(
            context.now,
            context.health.detector().compute_tolerance(context.now),
            revision,
        );
        if ended_poll.is_none() {
            (self.polled_shards).extend(delaying.into_iter().flat_map(Attempt::list_shards));
            context.health.detector_mut().request_probes();
            context.heartbeats.schedule_round(context.now);
        }
        ended_poll
    }

    /// Acts on the poll `revision` of `watched`, which waits for the slices of `session`. Returns
    /// whether they are being computed, or the error if only the client can move a batch.
    fn handle_poll(
        &mut self,
        (watched, revision): (&Session, u64),
        session: &Session,
        repair: &mut Repair<'_>,
        context: &mut PipelineContext<'_>,
    ) -> Result<bool, ApiError> {
        let (Some(attempt), Some((_, watch))) = (
            repair.attempts.get(&session.id()),
            self.watches.get_mut(&watched.id()),
        ) else {
            return Ok(false);
        };
        if watched.is_executed() && !is_output_missing(&watched.id(), context) {
            return Ok(false);
        }
        let mut stragglers = collect_evidence(attempt, revision, context);
        let slices = find_stragglers(&stragglers);
        stragglers.retain(|slice, _| slices.contains(slice));
        let is_work_repeated = !stragglers.values().all(|it| it.newest.is_unstarted());
        if stragglers.is_empty() && !attempt.is_planned() && repair.attempts.is_planning() {
            // The planner is working, and a retry would only repeat its job.
            return Ok(true);
        }
        let shards: Vec<_> = stragglers.values().map(|it| it.newest.shard).collect();
        let has_spare_shard = slices.iter().any(|&slice| {
            (repair.selection.shards.iter()).any(|shard| {
                !shards.contains(shard) && !attempt.assignment().is_host(slice, *shard)
            })
        });
        let has_other_build = (context.health.iter_members()).any(|shard| {
            context.health.detector().get_state(shard) == PeerState::Healthy
                && !context.health.can_execute(shard, attempt.live().build)
        });
        // Another build costs an election, and its shards would wait for the same sender.
        let awaits_sender = session.block().source == RunSource::Sender
            && !stragglers.is_empty()
            && stragglers.values().all(|it| it.newest.awaits_run());
        let needs_other_build = has_other_build && !has_spare_shard;
        let transfer_age = measure_transfers(attempt, revision, context);
        let attempt_context = AttemptContext {
            slice_count: attempt.live().slice_count.into(),
            has_spare_shard: has_spare_shard || (has_other_build && !awaits_sender),
            load_level: context.get_load().level,
            transfer_age,
        };
        // A shard that restarted has lost its slices of the whole chain, and each poll would repair
        // only one of the blocks that the plan of `watched` waits for.
        let is_chain_lost = watched.id() != session.id()
            && stragglers.values().any(|it| it.newest.lacks_assignment());
        let (now, is_first_try) = (context.now, self.monitor.is_first_try());
        let Decision {
            action,
            blame,
            is_advancing,
        } = self
            .monitor
            .choose_action(now, watch, stragglers, &attempt_context);
        let is_chain_lost = is_chain_lost && !watch.awaits_transfer(now, transfer_age);
        let blame = match needs_other_build && action != Action::Wait {
            true if awaits_sender => Blame::None,
            // Shards of another build are selected only once these are slow.
            true if !is_advancing => Blame::Failure,
            _ => blame,
        };
        let is_executor_blamed = slices.contains(&SERIAL_SLICE);
        let hosts = slices
            .iter()
            .zip(&shards)
            .filter(|it| *it.0 == SERIAL_SLICE || !is_executor_blamed);
        for (&shard, &slice) in BTreeMap::from_iter(hosts.map(|(slice, shard)| (shard, slice))) {
            let detector = context.health.detector_mut();
            match blame {
                Blame::Failure => detector.record_failure(now, shard, "it stalls a block"),
                // A verification may wait in a queue, and the block's own sample measures it.
                Blame::Delay if !is_advancing || attempt.is_verified_by(slice, shard) => {
                    detector.record_delay(now, shard)
                }
                Blame::Delay | Blame::None => {}
            }
        }
        let attempt_id = attempt.live().attempt;
        let can_advance = match action {
            Action::Wait => return Ok(is_advancing && is_first_try),
            Action::Hedge(slices) if session.block().source == RunSource::Preloaded => {
                let placement = attempt.assignment().placements[usize::from(slices[0])];
                let (shard, digest) = (placement.shard, placement.run_digest);
                return Err(ApiError::BatchUnavailable { shard, digest });
            }
            Action::Hedge(slices) => {
                // Under overload every block has stragglers that advance, and a backup only takes
                // their cores.
                let has_backup_credit = |monitor: &mut Monitor, byte_count| match is_advancing {
                    true => monitor.admit_backup(byte_count * ADVANCING_BACKUP_COST),
                    false => {
                        monitor.admit_backup(byte_count)
                            || !is_work_repeated
                            || monitor.admit_last_resort(now)
                    }
                };
                let start_backup = |slice| {
                    self.start_backup(
                        (session, slice),
                        &shards,
                        has_backup_credit,
                        (repair, context),
                    )
                };
                (slices.into_iter().map(start_backup)).fold(is_advancing, BitOr::bitor)
            }
            Action::Retry => false,
        };
        if !can_advance || is_chain_lost {
            let height = session.id().height;
            tracing::warn!(height, ?shards, "an attempt makes no progress");
            self.failures.insert(session.id(), (attempt_id, now));
        }
        Ok(is_advancing && is_first_try)
    }

    pub(super) fn collect_metrics(&self, metrics: &mut Metrics) {
        metrics.add_counter(
            "backup_slices",
            "Slices started on a further shard.",
            self.backup_count,
        );
        metrics.add_counter(
            "backup_bytes",
            "Transaction bytes of the slices started on a further shard.",
            self.backup_bytes,
        );
    }
}

/// Returns whether someone can give the runs of `attempt` to another shard. A resubmission may
/// have cut the block differently.
fn can_supply_runs(session: &Session, attempt: &Attempt) -> bool {
    let digests = (attempt.assignment().placements.iter()).map(|placement| placement.run_digest);
    session.block().source != RunSource::Preloaded
        && digests.eq(session.block().runs.iter().map(|run| run.digest))
}
