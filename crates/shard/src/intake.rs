//! Admission of work: assignments from the coordinator, and runs from it or from clients.

use std::sync::Arc;

use kiroa_planner::{Fingerprinter, KEY_DIGEST_PROTOCOL_VERSION};
use kiroa_protocol::{
    Assignment, BlockRun, ChainForecast, JobClass, LiveAttempt, LiveAttempts, Metrics, Outbox,
    SERIAL_SLICE, SliceFailure, SlicePlacement,
};
use kiroa_types::{BlockError, Hash, ParsedRun, Partitioning, Run, Runtime, encode_batch};

use crate::{
    BatchTooLarge, Shard, ShardCompletion, ShardOptions, SliceContext,
    attempt::{Attempt, Scope},
    preparation::Preparations,
    runs::{RunStore, UNORDERED_HEIGHT},
    serial_work::SerialWork,
    shard::Completion,
    templates::TemplateSender,
    verification::{Verification, VerifiedChunk, estimate_retained_bytes},
};

/// While this many jobs are queued or running, only assigned runs start their verification.
const MAX_VERIFICATION_JOBS: usize = 1 << 10;
/// Runs of this many heights above the live attempts are verified before they are assigned. Shards
/// that share cores would otherwise spend them on blocks that the coordinator has not admitted.
const MAX_UNADMITTED_HEIGHTS: usize = 4;
/// Bound on the memory of the runs from coordinators that await hashing; further ones are dropped.
const MAX_UNPARSED_BYTES: usize = 256 << 20;
/// Hashing a run of this size takes less time than passing it to another thread.
const MAX_INLINE_PARSING_BYTES: usize = 16 << 10;

/// The result of parsing a run from a coordinator.
pub(crate) struct RunCompletion {
    height: u64,
    pending_bytes: usize,
    result: Result<ParsedRun, BlockError>,
}

/// The shard's transactions and verdicts, which are independent of attempts and state.
pub(crate) struct Intake {
    shard: u16,
    runtime: Arc<dyn Runtime>,
    options: ShardOptions,
    store: RunStore,
    pub(crate) preparations: Preparations,
    pub(crate) template_sender: TemplateSender,
    committed_height: u64,
    live_attempt_count: usize,
    unparsed_bytes: usize,
    verification_job_count: usize,
}

/// Returns whether the slices of `assignment` cover the block of `live`.
fn is_consistent(assignment: &Assignment, live: &LiveAttempt) -> bool {
    let placements = &assignment.placements;
    let end = placements.iter().try_fold(0u32, |end, placement| {
        end.checked_add(placement.transaction_count)
            .filter(|_| placement.first_transaction == end)
    });
    placements.len() == usize::from(live.slice_count)
        && end == Some(live.transaction_count)
        && assignment.context.height == live.session.height
        && assignment.chain.map(|chain| chain.id) == live.chain_id
        && (assignment.backups.iter()).all(|backup| {
            backup.slice < live.slice_count
                || (backup.slice == SERIAL_SLICE && live.chain_id.is_some())
        })
}

/// Returns the batch without transactions if `placement` names it. Successive blocks can share that
/// batch, and the commit of the first frees the stored copy.
fn create_empty_batch(placement: &SlicePlacement) -> Option<Arc<Verification>> {
    if placement.transaction_count > 0 {
        return None;
    }
    let batch = encode_batch(&[] as &[&[u8]]);
    let run = Run::from_batch(batch.into()).ok()?.parse().ok()?;
    (run.descriptor().digest() == placement.run_digest).then(|| Verification::new(&run, 1))
}

impl Intake {
    pub(crate) fn new(
        shard: u16,
        runtime: Arc<dyn Runtime>,
        partitioning: Partitioning,
        options: ShardOptions,
    ) -> Self {
        Self {
            shard,
            runtime,
            options,
            store: RunStore::new(options.max_preloaded_bytes),
            preparations: Preparations::new(partitioning, &options),
            template_sender: TemplateSender::default(),
            committed_height: 0,
            live_attempt_count: 0,
            unparsed_bytes: 0,
            verification_job_count: 0,
        }
    }

    /// Frees the runs of the heights that `live_attempts` show to be committed.
    pub(crate) fn handle_live_attempts(&mut self, live_attempts: &LiveAttempts) {
        self.committed_height = live_attempts.committed_height;
        self.live_attempt_count = live_attempts.attempts.len() + live_attempts.unlisted.len();
        self.store.remove_committed(live_attempts.committed_height);
    }

    /// Gives the preloaded batches of `attempt` the height of its block, if that is final. A
    /// proposal becomes final after its assignment.
    pub(crate) fn order_batches(&mut self, live: &LiveAttempt, attempt: &Attempt) {
        let assignment = attempt.exchange.assignment();
        let Some(assignment) = assignment.filter(|it| live.is_final && !it.are_runs_awaited) else {
            return;
        };
        for placement in &assignment.placements {
            (self.store).order_batch(placement.run_digest, live.session.height);
        }
    }

    /// Starts each slice that is new on this shard and whose run is stored. The others wait for
    /// their runs.
    pub(crate) fn handle_assignment(
        &mut self,
        assignment: Assignment,
        attempt: &mut Attempt,
        scope: &mut Scope<'_>,
    ) {
        let (live, topology) = (scope.live, scope.environment.topology);
        let slices: Vec<_> = ((0..live.slice_count).zip(&assignment.placements))
            .filter(|&(slice, _)| {
                assignment.is_host(slice, self.shard)
                    && !attempt.exchange.is_host(slice, self.shard)
            })
            .map(|(slice, placement)| (slice, *placement))
            .collect();
        let is_unknown =
            |slice| (assignment.iter_hosts(slice)).any(|it| it >= topology.shard_count);
        let failure = match is_consistent(&assignment, live) {
            true => ((0..live.slice_count).chain([SERIAL_SLICE]).any(is_unknown))
                .then_some(SliceFailure::UnknownShard),
            false => Some(SliceFailure::InvalidInput),
        };
        if let Some(failure) = failure {
            let is_executor = assignment.is_host(SERIAL_SLICE, self.shard);
            let slice =
                (slices.first().map(|&(slice, _)| slice)).or(is_executor.then_some(SERIAL_SLICE));
            let slice = slice.unwrap_or(0);
            return scope.report_failure(slice, failure);
        }
        let seed = assignment
            .chain
            .map_or(live.session.block_hash, |chain| chain.seed);
        let context = Arc::new(SliceContext {
            runtime: self.runtime.clone(),
            block: assignment.context,
            read_height: live.read_version.height,
            is_chained: assignment.chain.is_some(),
            has_key_digests: scope.outbox.get_protocol_version() >= KEY_DIGEST_PROTOCOL_VERSION,
            fingerprinter: Fingerprinter::new(&seed),
            partitioning: topology.partitioning,
            placements: assignment.placements.clone(),
            min_early_update_count: self.options.min_early_update_count,
        });
        if assignment.is_host(SERIAL_SLICE, self.shard)
            && !attempt.exchange.is_host(SERIAL_SLICE, self.shard)
        {
            attempt.serial_work = SerialWork::new(context.clone());
        }
        let are_runs_awaited = assignment.are_runs_awaited;
        attempt.exchange.install_assignment(assignment, scope);
        for (slice, placement) in slices {
            let digest = placement.run_digest;
            let run = (self.store.find_run(&digest))
                .or_else(|| create_empty_batch(&placement))
                .filter(|run| run.matches_placement(&placement));
            if run.is_none() && !are_runs_awaited {
                scope.report_failure(slice, SliceFailure::RunMissing);
                continue;
            }
            attempt.add_slice(slice, context.clone());
            if let Some(run) = run {
                // A batch of a proposal may be proposed again at a later height.
                if live.is_final {
                    (self.store).insert_run(digest, live.session.height, run.clone());
                }
                self.offer_run(&digest, &run, attempt, scope);
            }
        }
        // Other cuts of the block, and its rivals, would be verified at the same priority.
        if live.is_final {
            self.store.cancel_unassigned_runs(live.session.height);
        }
    }

    /// Starts the slices of `attempt` that wait for `run`, and then its verification: the summary
    /// is on the longer path.
    pub(crate) fn offer_run(
        &mut self,
        digest: &Hash,
        run: &Arc<Verification>,
        attempt: &mut Attempt,
        scope: &mut Scope<'_>,
    ) {
        if attempt.start_slices(digest, run, &mut self.preparations, scope) {
            self.start_verification(run, scope.live.session.height, scope.outbox);
        }
    }

    /// Starts to parse a run from a coordinator. Returns the result if no job is needed.
    pub(crate) fn start_parsing(
        &mut self,
        BlockRun { height, run }: BlockRun,
        outbox: &mut Outbox<Shard>,
    ) -> Option<RunCompletion> {
        let (byte_count, pending_bytes) = (
            run.count_bytes(),
            estimate_retained_bytes(run.count_bytes()),
        );
        if height <= self.committed_height
            || self.unparsed_bytes + pending_bytes > MAX_UNPARSED_BYTES
        {
            return None;
        }
        self.unparsed_bytes += pending_bytes;
        let parse_run = move || RunCompletion {
            height,
            pending_bytes,
            result: run.parse(),
        };
        if byte_count <= MAX_INLINE_PARSING_BYTES {
            return Some(parse_run());
        }
        outbox.run_job(JobClass::Slice { height }, move || {
            ShardCompletion(Completion::Run(parse_run()))
        });
        None
    }

    /// Returns the height and the run, unless it is misframed.
    pub(crate) fn finish_parsing(&mut self, completion: RunCompletion) -> Option<(u64, ParsedRun)> {
        self.unparsed_bytes -= completion.pending_bytes;
        Some((completion.height, completion.result.ok()?))
    }

    /// Stores `run` unless `height` is committed, and returns the copy that has the verdicts.
    pub(crate) fn store_run(
        &mut self,
        height: Option<u64>,
        run: &ParsedRun,
    ) -> Result<Arc<Verification>, BatchTooLarge> {
        let verification = Verification::new(run, self.options.verification_chunk_transactions);
        let (byte_count, limit) = (verification.byte_count, self.options.max_preloaded_bytes);
        let height = match height {
            None if byte_count > limit => return Err(BatchTooLarge { byte_count, limit }),
            None => UNORDERED_HEIGHT,
            Some(height) if height <= self.committed_height => return Ok(verification),
            Some(height) => height,
        };
        Ok((self.store).insert_run(run.descriptor().digest(), height, verification))
    }

    /// Starts the verification of stored runs, lowest height first, while the job queue has room.
    pub(crate) fn verify_stored_runs(&mut self, outbox: &mut Outbox<Shard>) {
        let height_count = self.live_attempt_count + MAX_UNADMITTED_HEIGHTS;
        let max_height = self.committed_height.saturating_add(height_count as u64);
        while self.verification_job_count < MAX_VERIFICATION_JOBS
            && let Some((height, digest, run)) = self.store.take_unverified(max_height)
        {
            // An unordered batch yields to every block that is live now, but not to all later ones.
            let depth = kiroa_types::limits::MAX_LIVE_SESSIONS as u64 + 1;
            let height = match height {
                UNORDERED_HEIGHT => {
                    let height = self.committed_height.saturating_add(depth);
                    // It comes first, so that the keys travel during the verification.
                    self.preparations.start_preparation(
                        &self.runtime,
                        digest,
                        &run,
                        height,
                        outbox,
                    );
                    height
                }
                height => height,
            };
            self.start_verification(&run, height, outbox);
        }
    }

    fn start_verification(
        &mut self,
        verification: &Arc<Verification>,
        height: u64,
        outbox: &mut Outbox<Shard>,
    ) {
        for job in verification.take_jobs(height) {
            let runtime = self.runtime.clone();
            self.verification_job_count += 1;
            outbox.run_job(JobClass::Bulk { height }, move || {
                ShardCompletion(Completion::Verdicts(job.run(&*runtime)))
            });
        }
    }

    /// See [`TemplateSender::send_templates`].
    pub(crate) fn send_templates(&mut self, forecast: &ChainForecast, outbox: &mut Outbox<Shard>) {
        let batches = (&mut self.preparations, &self.store);
        let chain = (&self.runtime, self.committed_height);
        (self.template_sender).send_templates(forecast, chain, batches, outbox);
    }

    /// Starts to derive the records of the preloaded batches for the next height.
    pub(crate) fn start_records(&mut self, outbox: &mut Outbox<Shard>) {
        (self.preparations).start_records(&self.runtime, self.committed_height + 1, outbox);
    }

    pub(crate) fn is_verifying(&self) -> bool {
        self.verification_job_count > 0
    }

    pub(crate) fn handle_verdicts(&mut self, chunk: VerifiedChunk, outbox: &mut Outbox<Shard>) {
        self.verification_job_count -= 1;
        if chunk.store_verdicts() {
            self.preparations.request_pass();
        }
        self.verify_stored_runs(outbox);
    }

    pub(crate) fn collect_metrics(&self, metrics: &mut Metrics) {
        for (name, help, value) in [
            (
                "verification_jobs",
                "Verification jobs that are queued or running.",
                self.verification_job_count,
            ),
            (
                "run_bytes",
                "Memory of the runs of uncommitted heights, with their verdicts.",
                self.store.ordered_bytes() + self.unparsed_bytes,
            ),
            (
                "preloaded_bytes",
                "Memory of the preloaded batches that no final block has named.",
                self.store.unordered_bytes(),
            ),
            (
                "prepared_bytes",
                "Memory of the access sets and keys of the preloaded batches.",
                self.preparations.byte_count(),
            ),
        ] {
            metrics.add_gauge(name, help, value as u64);
        }
    }
}
