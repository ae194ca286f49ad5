//! Admission of work: assignments from the coordinator and batches from consensus.

use std::sync::Arc;

use bytes::Bytes;
use kiroa_planner::Fingerprinter;
use kiroa_protocol::{
    Assignment, ForwardedSlice, JobClass, LiveAttempt, Metrics, Outbox, RequestId, SliceFailure,
    SlicePlacement, SliceSource, Stage,
};
use kiroa_types::{
    Hash, Runtime,
    limits::{MAX_BLOCK_TRANSACTIONS, MAX_LIVE_SESSIONS},
};

use crate::{
    PreloadError, PreloadedBatch, Shard, ShardCompletion, ShardOptions, SliceContext,
    SliceExecutor,
    attempt::{Attempt, Scope, SliceState},
    batches::{BatchStore, check_batch_size, parse_batch},
    forwarded::ForwardedSlices,
    shard::Completion,
    verification::{VerdictCache, Verification, estimate_retained_bytes},
};

/// Batches are refused while this many verification jobs are queued or running.
const MAX_VERIFICATION_JOBS: usize = 1 << 14;

/// With this many, a forwarded slice is verified only once it is assigned. Every resubmission of a
/// block is forwarded again, so nothing else bounds their jobs.
const MAX_JOBS_FOR_FORWARDING: usize = 1 << 10;

/// The result of hashing a batch.
pub(crate) struct BatchCompletion {
    id: RequestId,
    pending_bytes: usize,
    result: Result<(Hash, Arc<Verification>), PreloadError>,
}

/// The shard's transactions and verdicts, which are independent of attempts and state.
pub(crate) struct Intake {
    shard: u16,
    runtime: Arc<dyn Runtime>,
    options: ShardOptions,
    pub(crate) verdict_cache: VerdictCache,
    pub(crate) forwarded_slices: ForwardedSlices,
    batches: BatchStore,
    /// Memory of the batches that await hashing.
    pending_batch_bytes: usize,
    pub(crate) verification_job_count: usize,
}

impl Intake {
    pub(crate) fn new(shard: u16, runtime: Arc<dyn Runtime>, options: ShardOptions) -> Self {
        Self {
            shard,
            runtime,
            options,
            verdict_cache: VerdictCache::default(),
            forwarded_slices: ForwardedSlices::default(),
            batches: BatchStore::default(),
            pending_batch_bytes: 0,
            verification_job_count: 0,
        }
    }

    /// Returns whether the slices cover the block and the inputs are exactly this shard's slices.
    fn is_consistent(&self, assignment: &Assignment, live: &LiveAttempt, shard_count: u16) -> bool {
        let placements = &assignment.placements;
        let end = placements.iter().try_fold(0u32, |end, placement| {
            end.checked_add(placement.transaction_count)
                .filter(|_| placement.first_transaction == end && placement.shard < shard_count)
        });
        let mut input_slices: Vec<_> = assignment.inputs.iter().map(|input| input.slice).collect();
        input_slices.sort_unstable();
        placements.len() == usize::from(live.slice_count)
            && end == Some(live.transaction_count)
            && assignment.context.height == live.session.height
            && (0..live.slice_count)
                .filter(|&slice| placements[usize::from(slice)].shard == self.shard)
                .eq(input_slices)
    }

    /// Starts the verification and the first job of each slice of `assignment`.
    pub(crate) fn handle_assignment(
        &mut self,
        assignment: Assignment,
        live: &LiveAttempt,
        attempt: &mut Attempt,
        scope: &mut Scope<'_>,
    ) {
        let topology = scope.environment.topology;
        if !self.is_consistent(&assignment, live, topology.shard_count) {
            let mut slices = assignment.inputs.iter().map(|input| input.slice);
            let slice = slices.find(|&slice| slice < live.slice_count).unwrap_or(0);
            return scope.report_failure(slice, SliceFailure::InvalidInput);
        }
        let is_late = |source: &SliceSource| matches!(*source, SliceSource::Forwarded(id) if !self.forwarded_slices.has_received(id));
        if assignment.inputs.iter().any(|input| is_late(&input.source)) {
            attempt.waiting_assignment = Some(assignment);
            return;
        }
        scope.record_stage(Stage::Assigned);
        let context = Arc::new(SliceContext {
            runtime: self.runtime.clone(),
            block: assignment.context,
            fingerprinter: Fingerprinter::new(&live.session.block_hash),
            partitioning: topology.partitioning,
            placements: assignment.placements.clone(),
        });
        attempt.placements = assignment.placements;
        attempt.read_replicas = assignment.read_replicas;
        let mut unstarted = Vec::new();
        for input in assignment.inputs {
            let placement = &context.placements[usize::from(input.slice)];
            match self.resolve_source(input.source, live, placement, &mut unstarted) {
                Ok(verification) => {
                    let transactions = verification.transactions.clone();
                    let executor =
                        SliceExecutor::new(context.clone(), input.slice as u8, transactions);
                    (attempt.slices).insert(input.slice, SliceState::new(executor, verification));
                }
                Err(failure) => scope.report_failure(input.slice, failure),
            }
        }
        // The summary is on the longer path, so its job is queued first.
        attempt.advance_slices(scope);
        for verification in unstarted {
            self.start_verification(&verification, live.session.height, scope.outbox);
        }
    }

    /// Finds or creates the verification of a slice. A new one is also added to `unstarted`.
    fn resolve_source(
        &mut self,
        source: SliceSource,
        live: &LiveAttempt,
        placement: &SlicePlacement,
        unstarted: &mut Vec<Arc<Verification>>,
    ) -> Result<Arc<Verification>, SliceFailure> {
        let count = placement.transaction_count as usize;
        let encoded = match source {
            SliceSource::Inline(encoded) => encoded,
            SliceSource::Preloaded(digest) => {
                return (self.batches.find_batch(&digest))
                    .filter(|batch| batch.transactions.len() == count)
                    .ok_or(SliceFailure::BatchMissing);
            }
            SliceSource::Forwarded(id) => {
                let (verification, is_started) = (self.forwarded_slices.take_slice(id))
                    .filter(|(slice, _)| slice.transactions.len() == count)
                    .ok_or(SliceFailure::InvalidInput)?;
                (self.verdict_cache).insert_verification(live, placement, verification.clone());
                unstarted.extend((!is_started).then(|| verification.clone()));
                return Ok(verification);
            }
        };
        let transactions: Arc<[Bytes]> = encoded.iter_shared().take(count + 1).collect();
        if transactions.len() != count {
            return Err(SliceFailure::InvalidInput);
        }
        // The comparison keeps one corrupt assignment from deciding the verdicts of later attempts.
        let cache = &mut self.verdict_cache;
        if let Some(cached) = cache.find_verification(&live.session.block_hash, placement)
            && cached.transactions == transactions
        {
            return Ok(cached);
        }
        let verification =
            Verification::new(transactions, self.options.verification_chunk_transactions);
        cache.insert_verification(live, placement, verification.clone());
        unstarted.push(verification.clone());
        Ok(verification)
    }

    /// Stores a new `slice` and starts its verification unless the queue is long.
    pub(crate) fn handle_forwarded_slice(
        &mut self,
        slice: ForwardedSlice,
        outbox: &mut Outbox<Shard>,
    ) {
        if self.forwarded_slices.has_received(slice.id) {
            return;
        }
        let transactions = slice.transactions.iter_shared();
        let verification = Verification::new(
            transactions.take(MAX_BLOCK_TRANSACTIONS + 1).collect(),
            self.options.verification_chunk_transactions,
        );
        let is_started = self.verification_job_count < MAX_JOBS_FOR_FORWARDING;
        if is_started {
            self.start_verification(&verification, slice.height, outbox);
        }
        (self.forwarded_slices).insert_slice(slice.id, slice.height, verification, is_started);
    }

    fn start_verification(
        &mut self,
        verification: &Arc<Verification>,
        height: u64,
        outbox: &mut Outbox<Shard>,
    ) {
        for job in verification.create_jobs() {
            let runtime = self.runtime.clone();
            self.verification_job_count += 1;
            outbox.run_job(JobClass::Bulk { height }, move || {
                ShardCompletion(Completion::Verdicts(job.run(&*runtime)))
            });
        }
    }

    /// Starts to hash `batch`, or returns the reason for refusal.
    pub(crate) fn start_preload(
        &mut self,
        id: RequestId,
        batch: Bytes,
        outbox: &mut Outbox<Shard>,
    ) -> Result<(), PreloadError> {
        let (options, pending_bytes) = (self.options, estimate_retained_bytes(batch.len()));
        check_batch_size(pending_bytes, &options)?;
        if self.pending_batch_bytes + pending_bytes > options.max_preloaded_bytes {
            let (unit, limit) = ("batch bytes", options.max_preloaded_bytes);
            return Err(PreloadError::Busy { unit, limit });
        }
        if self.verification_job_count >= MAX_VERIFICATION_JOBS {
            let (unit, limit) = ("verification jobs", MAX_VERIFICATION_JOBS);
            return Err(PreloadError::Busy { unit, limit });
        }
        self.pending_batch_bytes += pending_bytes;
        outbox.run_job(JobClass::Critical, move || {
            ShardCompletion(Completion::Batch(BatchCompletion {
                id,
                pending_bytes,
                result: parse_batch(&batch, &options),
            }))
        });
        Ok(())
    }

    /// Stores a hashed batch, starts its verification and answers the request.
    pub(crate) fn finish_preload(
        &mut self,
        completion: BatchCompletion,
        committed_height: u64,
        outbox: &mut Outbox<Shard>,
    ) {
        self.pending_batch_bytes -= completion.pending_bytes;
        let response = completion.result.map(|(digest, parsed)| {
            let batch = self.batches.find_batch(&digest).unwrap_or_else(|| {
                // An unordered batch yields to every block that is live now.
                let height = committed_height.saturating_add(MAX_LIVE_SESSIONS as u64 + 1);
                self.start_verification(&parsed, height, outbox);
                parsed
            });
            let transaction_count = batch.transactions.len() as u32;
            (self.batches).insert_batch(digest, batch, self.options.max_preloaded_bytes);
            PreloadedBatch {
                digest,
                transaction_count,
            }
        });
        outbox.send_response(completion.id, response);
    }

    pub(crate) fn collect_metrics(&self, metrics: &mut Metrics) {
        for (name, help, value) in [
            (
                "verification_jobs",
                "Verification jobs that are queued or running.",
                self.verification_job_count,
            ),
            (
                "verdict_cache_bytes",
                "Memory of the slices whose verdicts are kept for retries.",
                self.verdict_cache.count_bytes(),
            ),
            (
                "forwarded_bytes",
                "Memory of forwarded slices that await their assignment.",
                self.forwarded_slices.count_bytes(),
            ),
            (
                "preloaded_bytes",
                "Memory of preloaded batches, including those that await hashing.",
                self.batches.byte_count() + self.pending_batch_bytes,
            ),
        ] {
            metrics.add_gauge(name, help, value as u64);
        }
    }
}
