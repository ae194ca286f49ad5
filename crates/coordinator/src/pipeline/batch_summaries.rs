//! The summaries that shards send for their preloaded batches, with which a block is planned as soon
//! as it arrives. See `journal/summaries-before-ordering.md`.

use std::sync::Arc;

use bytes::Bytes;
use kiroa_planner::{
    BatchComparison, BoundSummary, ComparedSlice, Fingerprinter, KeyDigest, Plan, UnorderedSummary,
    plan_compared_block,
};
use kiroa_protocol::{BatchSummary, DigestCache, JobClass, Outbox, SlicePlacement};
use kiroa_types::{BuildId, Hash, Runtime, catch_runtime_panic};

use super::attempt::Attempt;
use crate::{Completion, Coordinator};

/// Bound on the summaries that no block has named, with their comparisons.
const MAX_SUMMARY_BYTES: usize = 64 << 20;
/// A batch is compared with this many older ones at most, since the work grows with the square.
const MAX_COMPARED_BATCHES: usize = 64;
/// Bound on the entries of those batches: two and a half blocks of 300,000 transfers.
const MAX_COMPARED_ENTRIES: usize = 3 << 19;
/// While this many comparisons are queued or running, a new batch gets none.
const MAX_COMPARISON_JOBS: usize = 128;

/// What the host of a slice sends, or would send, in its attempt.
pub(super) struct SliceSummary {
    pub(super) key_digest: Option<KeyDigest>,
    pub(super) summary: Bytes,
    pub(super) run_bytes: u32,
}

struct CachedBatch {
    /// No other batch of this process has it.
    id: u64,
    message: BatchSummary,
    summary: Arc<UnorderedSummary>,
    comparison: Option<BatchComparison>,
}

impl CachedBatch {
    fn count_bytes(&self) -> usize {
        self.summary.count_bytes()
            + self
                .comparison
                .as_ref()
                .map_or(0, BatchComparison::count_bytes)
    }
}

/// A batch that a slice names.
pub(super) struct BoundBatch {
    batch: CachedBatch,
    bound: BoundSummary,
}

impl BoundBatch {
    pub(super) fn get_slice_summary(&self) -> SliceSummary {
        SliceSummary {
            key_digest: Some(self.bound.key_digest),
            summary: self.bound.summary.clone(),
            run_bytes: self.batch.message.run_bytes,
        }
    }

    fn get_compared_slice(&self) -> Option<ComparedSlice<'_>> {
        Some(ComparedSlice {
            id: self.batch.id,
            batch: &self.batch.summary,
            bound: &self.bound,
            comparison: self.batch.comparison.as_ref()?,
        })
    }
}

/// Plans the lone block of `batches` from their comparisons, if those suffice.
pub(super) fn plan_batches(batches: &[BoundBatch]) -> Option<Plan> {
    let slices = batches.iter().map(BoundBatch::get_compared_slice);
    plan_compared_block(&slices.collect::<Option<Vec<_>>>()?)
}

/// The result of a comparison's job.
pub(crate) struct Compared {
    cache_key: Hash,
    id: u64,
    comparison: BatchComparison,
}

/// A summary is a function of its batch, seed and build, and of no state. A slice whose summary is
/// missing here sends it in the attempt.
pub(super) struct BatchSummaries {
    /// The runtime of this node's executable, which resolves placeholders only for that build.
    runtime: Option<(BuildId, Arc<dyn Runtime>)>,
    cache: DigestCache<CachedBatch>,
    next_id: u64,
    job_count: usize,
}

impl Default for BatchSummaries {
    fn default() -> Self {
        Self {
            runtime: None,
            cache: DigestCache::new(MAX_SUMMARY_BYTES),
            next_id: 0,
            job_count: 0,
        }
    }
}

fn compute_cache_key(run_digest: &Hash, seed: &Hash, shard: u16) -> Hash {
    Hash::digest_parts(&[&run_digest.0, &seed.0, &shard.to_le_bytes()])
}

impl BatchSummaries {
    pub(super) fn set_runtime(&mut self, build: BuildId, runtime: Arc<dyn Runtime>) {
        self.runtime = Some((build, runtime));
    }

    pub(super) fn byte_count(&self) -> usize {
        self.cache.byte_count()
    }

    pub(super) fn clear_summaries(&mut self) {
        self.cache.clear_values();
    }

    /// Keeps the summary in `message`, and if `is_compared`, starts to compare it with the newest others.
    pub(super) fn insert_summary(
        &mut self,
        shard: u16,
        message: BatchSummary,
        is_compared: bool,
        outbox: &mut Outbox<Coordinator>,
    ) {
        let cache_key = compute_cache_key(&message.run_digest, &message.seed, shard);
        let is_usable = (self.runtime.as_ref()).is_some_and(|&(build, _)| build == message.build)
            && self.cache.get_mut(&cache_key).is_none();
        let summary = UnorderedSummary::parse(&message.summary).filter(|_| is_usable);
        let Some(summary) = summary.map(Arc::new) else {
            return;
        };
        let id = self.next_id;
        self.next_id += 1;
        if is_compared && self.job_count < MAX_COMPARISON_JOBS {
            self.job_count += 1;
            let (summary, older) = (summary.clone(), self.list_newest_batches(&message.seed));
            outbox.run_job(JobClass::Slice { height: u64::MAX }, move || {
                Completion::from(Compared {
                    cache_key,
                    id,
                    comparison: BatchComparison::new(&summary, &older),
                })
            });
        }
        let batch = CachedBatch {
            id,
            message,
            summary,
            comparison: None,
        };
        let byte_count = batch.count_bytes();
        self.cache.insert_value(cache_key, batch, byte_count);
    }

    fn list_newest_batches(&self, seed: &Hash) -> Vec<(u64, Arc<UnorderedSummary>)> {
        let mut entry_count = 0;
        let batches = self.cache.iter_values().rev().map(|(_, batch)| batch);
        (batches.take(MAX_COMPARED_BATCHES))
            .filter(|batch| batch.message.seed == *seed)
            .take_while(|batch| {
                entry_count += batch.summary.count_entries();
                entry_count <= MAX_COMPARED_ENTRIES
            })
            .map(|batch| (batch.id, batch.summary.clone()))
            .collect()
    }

    pub(super) fn handle_comparison(&mut self, compared: Compared) {
        self.job_count -= 1;
        if let Some(batch) = self
            .cache
            .get_mut(&compared.cache_key)
            .filter(|it| it.id == compared.id)
        {
            batch.comparison = Some(compared.comparison);
            let byte_count = batch.count_bytes();
            self.cache.resize_value(&compared.cache_key, byte_count);
        }
    }

    /// Removes the batch that `placement` of `attempt` names, and binds its summary to the block.
    pub(super) fn take_batch(
        &mut self,
        attempt: &Attempt,
        placement: &SlicePlacement,
    ) -> Option<BoundBatch> {
        let (assignment, (_, runtime)) = (attempt.assignment(), self.runtime.as_ref()?);
        let seed = assignment.chain?.seed;
        let cache_key = compute_cache_key(&placement.run_digest, &seed, placement.shard);
        // The count and the kind of a placement are only the client's claims.
        let batch = self.cache.take_value(&cache_key).filter(|it| {
            it.message.build == attempt.live().build
                && it.message.transaction_count == placement.transaction_count
                && it.message.is_whole_batch == placement.is_whole_batch
        })?;
        let resolve_placeholder = |key: &_| runtime.resolve_placeholder(&assignment.context, key);
        let bind_summary =
            || (batch.summary).bind_placeholders(&Fingerprinter::new(&seed), resolve_placeholder);
        // After a panic, the shard summarizes the batch, and reports its own.
        let bound = catch_runtime_panic(bind_summary).ok()??;
        Some(BoundBatch { batch, bound })
    }
}
