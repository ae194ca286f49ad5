//! The summaries that shards send for their preloaded batches, with which a block is planned as soon
//! as it arrives. See `journal/summaries-before-ordering.md`.

use std::sync::Arc;

use bytes::Bytes;
use kiroa_planner::{Fingerprinter, KeyDigest, bind_unordered_summary};
use kiroa_protocol::{BatchSummary, DigestCache, SlicePlacement};
use kiroa_types::{BuildId, Hash, Runtime};

use super::attempt::Attempt;

/// Bound on the summaries that no block has named: those of 10 million transfers.
const MAX_SUMMARY_BYTES: usize = 64 << 20;

/// What the host of a slice would send in its attempt.
pub(super) struct SliceSummary {
    pub(super) key_digest: Option<KeyDigest>,
    pub(super) summary: Bytes,
    pub(super) run_bytes: u32,
}

/// A summary is a function of its batch, seed and build, and of no state. A slice whose summary is
/// missing here sends it in the attempt.
pub(super) struct BatchSummaries {
    /// The runtime of this node's executable, which resolves placeholders only for that build.
    runtime: Option<(BuildId, Arc<dyn Runtime>)>,
    cache: DigestCache<BatchSummary>,
}

impl Default for BatchSummaries {
    fn default() -> Self {
        Self {
            runtime: None,
            cache: DigestCache::new(MAX_SUMMARY_BYTES),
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

    pub(super) fn insert_summary(&mut self, shard: u16, batch: BatchSummary) {
        if (self.runtime.as_ref()).is_some_and(|&(build, _)| build == batch.build) {
            let key = compute_cache_key(&batch.run_digest, &batch.seed, shard);
            let byte_count = batch.summary.len();
            self.cache.insert_value(key, batch, byte_count);
        }
    }

    /// Removes the summary of the batch that `placement` of `attempt` names, and binds it to the block.
    pub(super) fn take_summary(
        &mut self,
        attempt: &Attempt,
        placement: &SlicePlacement,
    ) -> Option<SliceSummary> {
        let (assignment, (_, runtime)) = (attempt.assignment(), self.runtime.as_ref()?);
        let seed = assignment.chain?.seed;
        let key = compute_cache_key(&placement.run_digest, &seed, placement.shard);
        // The count and the kind of a placement are only the client's claims.
        let batch = self.cache.take_value(&key).filter(|batch| {
            (batch.build, batch.transaction_count, batch.is_whole_batch)
                == (
                    attempt.live().build,
                    placement.transaction_count,
                    placement.is_whole_batch,
                )
        })?;
        let (key_digest, summary) =
            bind_unordered_summary(&batch.summary, &Fingerprinter::new(&seed), |placeholder| {
                runtime.resolve_placeholder(&assignment.context, placeholder)
            })?;
        Some(SliceSummary {
            key_digest: Some(key_digest),
            summary,
            run_bytes: batch.run_bytes,
        })
    }
}
