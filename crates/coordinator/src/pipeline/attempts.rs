//! The live attempts of one epoch: their identifiers, their fence and their planning.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kiroa_planner::{ChainPlanner, PlanError, is_valid_summary, plan_block, split_key_digest};
use kiroa_protocol::{
    Admitted, Assignment, Body, ChainAssignment, Envelope, Fence, JobClass, LiveAttempt,
    LiveAttempts, Message, Metrics, Outbox, SERIAL_SLICE, SliceFailure, Stage, Tag, Timestamp,
    api::{ApiError, RunSource},
};
use kiroa_types::{AttemptId, BuildId, Hash, NodeId, SessionId, StateVersion};

use super::{
    attempt::Attempt,
    batch_summaries::{BatchSummaries, SliceSummary, plan_batches},
    chain::{Chain, Plans},
    forecast::Forecaster,
    sessions::{Session, Sessions},
};
use crate::{Completion, Coordinator, CoordinatorOptions, health::Selection, replicas::Replicas};

/// The result of a planning job.
pub(crate) struct Planned {
    /// The epoch, and the sequence of the attempt or the identifier of the chain.
    job_id: (u64, u64),
    planner: Option<Box<ChainPlanner>>,
    plans: Plans,
}

/// What a shard's message means for the session.
pub(super) enum Event {
    /// Every run has a summary.
    Confirmed(SessionId),
    /// Shards hold every run, and the summaries were complete before. It permits no further step.
    RunsHeld(SessionId),
    /// The runs have more bytes or accesses than a block may have.
    Refused(SessionId, ApiError),
    Failed {
        session: SessionId,
        slice: u16,
        shard: u16,
        failure: SliceFailure,
    },
    /// Two hosts of the slice sent well-formed summaries that differ.
    Diverged {
        height: u64,
        slice: u16,
        shard: u16,
    },
    Unexpected,
}

#[derive(Default)]
pub(super) struct Attempts {
    fence: Fence<()>,
    epoch: u64,
    next_sequence: u64,
    pub(super) forecaster: Forecaster,
    /// At most one for each session, in height order.
    live: BTreeMap<SessionId, Attempt>,
    /// The last attempt of each session that awaits another. It shows where the runs are.
    retired: BTreeMap<SessionId, Attempt>,
    chains: BTreeMap<u64, Chain>,
    /// The build of all attempts so far at each uncommitted height.
    builds: BTreeMap<u64, BuildId>,
    /// Whether a session waits because no usable shard has the build of its height.
    is_build_lost: bool,
    /// The start of each running planning job.
    planning_jobs: BTreeMap<(u64, u64), Timestamp>,
    /// The attempts whose assignment has changed since it was sent.
    unsent: BTreeSet<SessionId>,
    /// The first attempts of blocks that may have preloaded batches, until [`Self::apply_batch_summaries`].
    preloaded_sessions: Vec<SessionId>,
    /// The plans from comparisons of batches, which follow their assignments.
    unsent_plans: Plans,
    compared_block_count: u64,
    summary_hit_count: u64,
    summary_miss_count: u64,
    retry_count: u64,
    relocated_count: u64,
}

impl Attempts {
    /// Drops every attempt. New ones belong to `epoch`.
    pub(super) fn start_epoch(&mut self, epoch: u64, incarnation: u64) {
        *self = Self {
            fence: std::mem::take(&mut self.fence),
            epoch,
            forecaster: Forecaster::new(epoch, incarnation),
            compared_block_count: self.compared_block_count,
            summary_hit_count: self.summary_hit_count,
            summary_miss_count: self.summary_miss_count,
            retry_count: self.retry_count,
            relocated_count: self.relocated_count,
            ..Self::default()
        };
    }

    pub(super) fn live_attempts(&self) -> &LiveAttempts {
        self.fence.live_attempts()
    }

    pub(super) fn get(&self, session: &SessionId) -> Option<&Attempt> {
        self.live.get(session)
    }

    pub(super) fn get_mut(&mut self, session: &SessionId) -> Option<&mut Attempt> {
        self.live.get_mut(session)
    }

    pub(super) fn get_retired(&self, session: &SessionId) -> Option<&Attempt> {
        self.retired.get(session)
    }

    pub(super) fn get_build(&self, height: u64) -> Option<BuildId> {
        self.builds.get(&height).copied()
    }

    pub(super) fn is_build_lost(&self) -> bool {
        self.is_build_lost
    }

    /// Binds `height` to `build` for the rest of the epoch, or returns false if it has another.
    ///
    /// Builds may differ in their results, and a replica may hold the output of any earlier attempt.
    /// With one build, each version has one outcome in the epoch, whichever copy or attempt a read,
    /// a chain or a commit uses (P1). Only a new epoch makes the replicas confirm or drop their copies.
    pub(super) fn bind_build(&mut self, height: u64, build: BuildId) -> bool {
        let is_bound = *self.builds.entry(height).or_insert(build) == build;
        self.is_build_lost |= !is_bound;
        is_bound
    }

    /// Returns the attempt of `session` in order to change its hosts.
    pub(super) fn modify_hosts(&mut self, session: &SessionId) -> Option<&mut Attempt> {
        let attempt = self.live.get_mut(session)?;
        self.unsent.insert(*session);
        Some(attempt)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Attempt> {
        self.live.values()
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Attempt> {
        self.live.values_mut()
    }

    pub(super) fn is_planning(&self) -> bool {
        !self.planning_jobs.is_empty()
    }

    /// Returns whether an assignment awaits the live attempts that admit it.
    pub(super) fn has_unsent_assignments(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Returns for how long the oldest planning job has run.
    pub(super) fn measure_planning(&self, now: Timestamp) -> Duration {
        (self.planning_jobs.values().min()).map_or(Duration::ZERO, |&since| now - since)
    }

    /// Returns the seed of the newest chain, if the next block will probably join it.
    pub(super) fn find_growing_chain_seed(&self) -> Option<Hash> {
        let chain = self.chains.values().next_back();
        Some(chain.filter(|chain| chain.is_growing())?.assignment().seed)
    }

    /// Returns the attempt whose summaries the plan of `attempt` waits for.
    pub(super) fn find_planning_dependency<'a>(&'a self, attempt: &'a Attempt) -> &'a Attempt {
        let chain = (attempt.live().chain_id).and_then(|id| self.chains.get(&id));
        (chain.filter(|_| !attempt.is_planned()))
            .and_then(|chain| self.live.get(&chain.find_unpushed_block()?.session))
            .unwrap_or(attempt)
    }

    /// Adds `session` to its parent's chain, or else to a new one on `executor`.
    ///
    /// The plans of a chain wait for the summaries of its later blocks. So a manifest whose last
    /// attempt lacked a summary starts a new chain: its sender may never supply the run.
    fn join_chain(
        &mut self,
        session: &Session,
        selection: &Selection,
        executor: u16,
        options: &CoordinatorOptions,
    ) -> u64 {
        let base_version = session.id().base_version;
        let is_run_missing = session.block().source == RunSource::Sender
            && (self.retired.get(&session.id()))
                .is_some_and(|attempt| attempt.iter_unsummarized_slices().next().is_some());
        let is_joinable = |chain: &&Chain| {
            session.is_final()
                && !is_run_missing
                && chain.find_read_version(base_version).is_some()
                && chain.assignment().executor == executor
                && self.live.values().any(|attempt| {
                    attempt.live().chain_id == Some(chain.assignment().id)
                        && attempt.live().build == selection.build
                })
        };
        if let Some(chain) = self.chains.values().find(is_joinable) {
            return chain.assignment().id;
        }
        let id = self.next_sequence;
        let seed = self.forecaster.take_seed(options.chains_per_seed);
        let chain = Chain::new(ChainAssignment { id, seed, executor }, base_version);
        self.chains.insert(id, chain);
        id
    }

    /// Creates the attempt of `session`, in a chain if there is a serial `executor`. `backlog` is
    /// the number of unexecuted final blocks.
    pub(super) fn start_attempt(
        &mut self,
        now: Timestamp,
        (session, backlog): (&Session, usize),
        (mut assignment, executor): (Assignment, Option<u16>),
        selection: &Selection,
        options: &CoordinatorOptions,
    ) -> &mut Attempt {
        let id = session.id();
        let chain_id =
            executor.map(|executor| self.join_chain(session, selection, executor, options));
        let chain = chain_id.and_then(|id| self.chains.get_mut(&id));
        assignment.chain = chain.as_ref().map(|chain| chain.assignment());
        let read_version = (chain.as_ref())
            .and_then(|chain| chain.find_read_version(id.base_version))
            .unwrap_or(id.base_version);
        let counts = assignment.placements.iter();
        let mut live = LiveAttempt {
            session: id,
            attempt: AttemptId {
                epoch: self.epoch,
                sequence: self.next_sequence,
                plan_hash: Hash::ZERO,
            },
            build: selection.build,
            rules_version: selection.rules_version,
            read_version,
            chain_id,
            slice_count: assignment.placements.len() as u16,
            transaction_count: counts.map(|placement| placement.transaction_count).sum(),
            is_final: session.is_final(),
        };
        live.attempt.plan_hash = compute_plan_hash(&live, &assignment, options.max_hops);
        self.next_sequence += 1;
        if let Some(chain) = chain {
            chain.append_block(live.get_tag(), backlog, options);
            if !session.is_final() {
                chain.close();
            }
        }
        if self.retired.remove(&id).is_some() {
            self.retry_count += 1;
            tracing::info!(height = id.height, base_version = %id.base_version, block_hash = %id.block_hash, sequence = live.attempt.sequence, "retrying the block");
        } else if chain_id.is_some()
            && self.forecaster.has_subscribers()
            && !matches!(session.block().source, RunSource::Coordinator(_))
        {
            self.preloaded_sessions.push(id);
        }
        self.unsent.insert(id);
        let entry = self.live.entry(id);
        entry.or_insert(Attempt::new(now, live, assignment))
    }

    /// Gives each new attempt of a preloaded block the summaries that `batch_summaries` has for it.
    /// A retry gets none, because one of them may have caused it.
    pub(super) fn apply_batch_summaries(
        &mut self,
        batch_summaries: &mut BatchSummaries,
    ) -> Vec<Event> {
        let mut events = Vec::new();
        for session in std::mem::take(&mut self.preloaded_sessions) {
            let Some(attempt) = self.live.get_mut(&session) else {
                continue;
            };
            let mut batches = Vec::new();
            for (slice, placement) in (0..).zip(attempt.assignment().placements.clone()) {
                let Some(batch) = batch_summaries.take_batch(attempt, &placement) else {
                    self.summary_miss_count += u64::from(placement.is_whole_batch);
                    continue;
                };
                self.summary_hit_count += 1;
                attempt.mark_summarized(slice);
                let event =
                    accept_summary(attempt, (slice, placement.shard), batch.get_slice_summary());
                batches.push(batch);
                let Some(event) = event else { continue };
                if matches!(event, Event::Confirmed(_))
                    && let Some(chain) =
                        (attempt.live().chain_id).and_then(|id| self.chains.get_mut(&id))
                    && let Some(plan) =
                        chain.seal_lone_block(attempt.get_tag(), || plan_batches(&batches))
                {
                    self.compared_block_count += 1;
                    self.unsent_plans.push((attempt.get_tag(), Ok(plan)));
                }
                events.push(event);
                break;
            }
        }
        events
    }

    /// Retires the attempt of `session`. In a chain, every descendant has used its changes, and
    /// every ancestor that is not executed depends on the same planner and serial executor.
    pub(super) fn retire_attempt(&mut self, session: &SessionId, sessions: &Sessions) {
        let Some(chain_id) = self.get(session).map(|attempt| attempt.live().chain_id) else {
            return;
        };
        let is_retired = |other: &SessionId, attempt: &mut Attempt| {
            other == session
                || (chain_id.is_some()
                    && attempt.live().chain_id == chain_id
                    && (other.height > session.height || !sessions.is_executed(other)))
        };
        self.retired.extend(self.live.extract_if(.., is_retired));
        self.chains.retain(|&id, _| Some(id) != chain_id);
    }

    /// Drops the attempts of sessions that were committed or dropped.
    pub(super) fn remove_attempts(&mut self, sessions: &Sessions) {
        let ids: BTreeSet<_> = sessions.iter().map(Session::id).collect();
        // An earlier attempt executed such a block, so its chain would wait for it forever.
        let is_unplanned = |(id, attempt): (&SessionId, &Attempt)| {
            (!ids.contains(id) && !attempt.is_planned()).then_some(*id)
        };
        for id in Vec::from_iter(self.live.iter().filter_map(is_unplanned)) {
            self.retire_attempt(&id, &Sessions::default());
        }
        self.live.retain(|id, _| ids.contains(id));
        self.retired.retain(|id, _| ids.contains(id));
        let is_live = |id| (self.live.values()).any(|attempt| attempt.live().chain_id == Some(id));
        self.chains.retain(|&id, _| is_live(id));
    }

    /// Installs the live attempts in this node's fence as a new revision.
    pub(super) fn publish_live_attempts(&mut self, sessions: &Sessions, committed: StateVersion) {
        let attempts = sessions.iter().filter_map(|session| {
            Some(LiveAttempt {
                is_final: session.is_final(),
                ..*self.live.get(&session.id())?.live()
            })
        });
        self.builds = self.builds.split_off(&(committed.height + 1));
        // Shards only answer attempts that this fence has seen, so nothing useful was early.
        self.fence.install_live_attempts(LiveAttempts {
            epoch: self.epoch,
            revision: self.fence.live_attempts().revision + 1,
            committed_height: committed.height,
            committed_lineage: committed.lineage,
            next_sequence: self.next_sequence,
            attempts: attempts.collect(),
            unlisted: Vec::new(),
        });
    }

    /// Returns the published live attempts in which `shard` takes part.
    pub(super) fn create_shard_live_attempts(&self, shard: u16) -> LiveAttempts {
        let live_attempts = self.live_attempts();
        let (attempts, others): (_, Vec<LiveAttempt>) =
            live_attempts.attempts.iter().partition(|live| {
                self.get(&live.session)
                    .is_some_and(|attempt| attempt.involves_shard(shard))
            });
        let mut unlisted = Vec::from_iter(others.iter().map(|live| live.attempt.sequence));
        unlisted.sort_unstable();
        LiveAttempts {
            attempts,
            unlisted,
            ..*live_attempts
        }
    }

    /// Sends the assignments that are new or changed, after the live attempts that admit them.
    pub(super) fn send_assignments(
        &mut self,
        now: Timestamp,
        replicas: &Replicas,
        outbox: &mut Outbox<Coordinator>,
    ) {
        let unsent = std::mem::take(&mut self.unsent);
        let attempts = || unsent.iter().filter_map(|session| self.live.get(session));
        for shard in BTreeSet::from_iter(attempts().flat_map(Attempt::list_shards)) {
            let heartbeat = Message::ShardHeartbeat {
                partitions: replicas.list_output_recipients(now),
                live_attempts: self.create_shard_live_attempts(shard),
                is_status_requested: false,
            };
            outbox.send_message(NodeId::Shard(shard), heartbeat);
        }
        attempts().for_each(|attempt| attempt.send_assignment(outbox));
        let plans = std::mem::take(&mut self.unsent_plans);
        self.send_plans(plans, outbox);
    }

    /// Handles a current message from one of the hosts of its slice.
    pub(super) fn handle_envelope(
        &mut self,
        now: Timestamp,
        (from, envelope): (NodeId, Envelope),
        max_hops: u8,
        outbox: &mut Outbox<Coordinator>,
    ) -> Option<Event> {
        let Admitted { live, body, .. } = self.fence.admit_message(from, envelope)?;
        let (tag, session) = (live.get_tag(), live.session);
        let attempt = (self.live.get_mut(&session)).filter(|attempt| attempt.get_tag() == tag)?;
        let NodeId::Shard(shard) = from else {
            return Some(Event::Unexpected);
        };
        let report_failure = |slice, failure| Event::Failed {
            session,
            slice,
            shard,
            failure,
        };
        let assignment = attempt.assignment();
        match body {
            Body::Summary {
                slice,
                summary,
                run_bytes,
            } if slice != SERIAL_SLICE && assignment.is_host(slice, shard) => {
                let (key_digest, summary) = split_key_digest(&summary);
                let summary = SliceSummary {
                    key_digest,
                    summary,
                    run_bytes,
                };
                attempt.record_run_holder(slice, shard);
                let event = accept_summary(attempt, (slice, shard), summary)
                    .or_else(|| report_held_runs(attempt))?;
                if matches!(event, Event::Confirmed(_)) && attempt.live().chain_id.is_none() {
                    let summaries = attempt.collect_summaries()?;
                    let create_plans =
                        move || (None, vec![(tag, plan_block(&summaries, max_hops))]);
                    self.run_planning_job(now, tag.attempt.sequence, create_plans, outbox);
                }
                Some(event)
            }
            Body::Verified {
                slice,
                transaction_nanoseconds,
            } => {
                attempt.record_verification(now, slice, shard, transaction_nanoseconds);
                report_held_runs(attempt)
            }
            Body::Failed { slice, failure } if assignment.is_host(slice, shard) => {
                Some(report_failure(slice, failure))
            }
            _ => Some(Event::Unexpected),
        }
    }

    fn run_planning_job(
        &mut self,
        now: Timestamp,
        id: u64,
        job: impl FnOnce() -> (Option<Box<ChainPlanner>>, Plans) + Send + 'static,
        outbox: &mut Outbox<Coordinator>,
    ) {
        let job_id = (self.epoch, id);
        self.planning_jobs.insert(job_id, now);
        outbox.run_job(JobClass::Critical, move || {
            let (planner, plans) = job();
            Completion::from(Planned {
                job_id,
                planner,
                plans,
            })
        });
    }

    /// Starts the planners that have work. The chain of `lowest_unexecuted` closes if that block
    /// would otherwise wait for descendants that have not arrived.
    pub(super) fn advance_chains(
        &mut self,
        now: Timestamp,
        lowest_unexecuted: Option<SessionId>,
        outbox: &mut Outbox<Coordinator>,
    ) {
        if let Some(live) = lowest_unexecuted.and_then(|id| Some(self.live.get(&id)?.live()))
            && let Some(chain) = live.chain_id.and_then(|id| self.chains.get_mut(&id))
            && chain.awaits_descendants(live.session.height)
        {
            chain.close();
        }
        self.chains.retain(|_, chain| !chain.is_finished());
        let start_step = |(&id, chain): (&u64, &mut Chain)| {
            let find_summaries = |tag: &Tag| self.live.get(&tag.session)?.collect_summaries();
            Some((id, chain.start_step(find_summaries)?))
        };
        for (id, step) in Vec::from_iter(self.chains.iter_mut().filter_map(start_step)) {
            self.run_planning_job(now, id, move || step.run(), outbox);
        }
    }

    /// Sends the programs of the attempts that are still live. Returns the failure of a slice whose
    /// summary is invalid.
    pub(super) fn handle_plans(
        &mut self,
        planned: Planned,
        outbox: &mut Outbox<Coordinator>,
    ) -> Option<Event> {
        self.planning_jobs.remove(&planned.job_id)?;
        if let (Some(chain), Some(planner)) =
            (self.chains.get_mut(&planned.job_id.1), planned.planner)
        {
            chain.finish_step(planner);
        }
        self.send_plans(planned.plans, outbox)
    }

    fn send_plans(&mut self, plans: Plans, outbox: &mut Outbox<Coordinator>) -> Option<Event> {
        for (tag, plan) in plans {
            let attempt = self.live.get_mut(&tag.session);
            let Some(attempt) = attempt.filter(|attempt| attempt.get_tag() == tag) else {
                continue;
            };
            match plan {
                Ok(plan) => {
                    outbox.record_stage(tag.session, Stage::Planned);
                    self.relocated_count += u64::from(plan.relocated_count);
                    attempt.send_programs(plan.programs, outbox);
                }
                Err(PlanError { slice, .. }) => {
                    return Some(Event::Failed {
                        session: tag.session,
                        slice,
                        shard: (attempt.iter_run_holders(slice))
                            .chain(attempt.assignment().iter_hosts(slice))
                            .next()?,
                        failure: SliceFailure::InvalidInput,
                    });
                }
            }
        }
        None
    }

    pub(super) fn collect_metrics(&self, metrics: &mut Metrics) {
        metrics.add_counter(
            "attempt_retries",
            "Attempts that replaced an earlier one.",
            self.retry_count,
        );
        metrics.add_counter(
            "relocated_transactions",
            "Transactions planned on another slice than their own, outside chains.",
            self.relocated_count,
        );
        metrics.add_counter(
            "compared_blocks",
            "Preloaded blocks that were planned from comparisons of their batches, without a job.",
            self.compared_block_count,
        );
        metrics.add_counter(
            "batch_summary_hits",
            "Slices of preloaded blocks that were planned from a summary sent before the block.",
            self.summary_hit_count,
        );
        metrics.add_counter(
            "batch_summary_misses",
            "Slices of whole batches that had no such summary, while shards prepared batches.",
            self.summary_miss_count,
        );
        self.fence.collect_metrics(metrics);
    }
}

/// Returns [`Event::RunsHeld`] if shards hold every run of `attempt`, and its summaries did not show that.
fn report_held_runs(attempt: &Attempt) -> Option<Event> {
    (attempt.has_batch_summaries() && attempt.has_all_runs())
        .then_some(Event::RunsHeld(attempt.live().session))
}

/// Records the `summary` of `slice` from its host `shard`.
fn accept_summary(
    attempt: &mut Attempt,
    (slice, shard): (u16, u16),
    summary: SliceSummary,
) -> Option<Event> {
    let session = attempt.live().session;
    if let Err(error) = attempt.record_run_size(slice, summary.run_bytes) {
        return Some(Event::Refused(session, error));
    }
    let was_complete = attempt.iter_unsummarized_slices().next().is_none();
    if let Some(first) = attempt.record_summary(slice, (summary.key_digest, &summary.summary)) {
        // A retry could run on the faulty host alone and commit its result (P1). A malformed copy is
        // no result, and must not stop commits (P5).
        return Some(
            match is_valid_summary(first) && is_valid_summary(&summary.summary) {
                true => Event::Diverged {
                    height: session.height,
                    slice,
                    shard,
                },
                false => Event::Failed {
                    session,
                    slice,
                    shard,
                    failure: SliceFailure::Divergence,
                },
            },
        );
    }
    if let Err(error) = attempt.check_access_count() {
        return Some(Event::Refused(session, error));
    }
    let is_complete = attempt.iter_unsummarized_slices().next().is_none();
    (is_complete && !was_complete).then_some(Event::Confirmed(session))
}

/// Digests everything that, with the session, determines an attempt's messages. Placement is not
/// part of it, so a backup's messages equal those of the first host. A chain's identifier determines
/// the attempts of the ancestors, since none of them is ever replaced within the chain.
fn compute_plan_hash(live: &LiveAttempt, assignment: &Assignment, max_hops: u8) -> Hash {
    let runs: Vec<_> = (assignment.placements.iter())
        .map(|it| (it.run_digest, it.is_whole_batch, it.transaction_count))
        .collect();
    let chain = assignment.chain.map(|chain| (chain.id, chain.seed));
    let plan = (
        runs,
        live.build,
        live.rules_version,
        live.read_version,
        chain,
        max_hops,
    );
    Hash::digest(&postcard::to_stdvec(&plan).expect("serializing integers cannot fail"))
}

#[cfg(test)]
mod tests;
