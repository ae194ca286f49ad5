//! Signature verification that outlives attempts.

use std::sync::{
    Arc, OnceLock, Weak,
    atomic::{AtomicU64, Ordering},
};

use bytes::Bytes;
use kiroa_protocol::SlicePlacement;
use kiroa_types::{ParsedRun, Runtime, RuntimePanic, catch_runtime_panic};

/// Memory charged for each verification beyond its transactions, which also bounds their number.
const OVERHEAD_BYTES: usize = 16 << 10;

/// Transactions and their verdicts. Attempts and the run store own it; jobs hold weak
/// references, so queued work is skipped once the last owner drops it.
pub(crate) struct Verification {
    pub(crate) transactions: Arc<[Bytes]>,
    /// The size of the run as its block holds it, with the length prefix of a batch that it starts.
    pub(crate) run_bytes: u32,
    pub(crate) is_whole_batch: bool,
    /// Approximate memory retained.
    pub(crate) byte_count: usize,
    chunk_size: usize,
    /// The lowest height at which its jobs were queued.
    queued_height: AtomicU64,
    /// Jobs that were queued before the last cancellation are skipped.
    cancellation_count: AtomicU64,
    /// The verdicts of each chunk. Only the state machine sets them.
    chunks: Vec<OnceLock<Vec<bool>>>,
    /// Set by the state machine once a chunk has no verdicts for that reason.
    panic: OnceLock<RuntimePanic>,
}

/// One chunk of a [`Verification`], as queued work.
pub(crate) struct VerificationJob {
    verification: Weak<Verification>,
    chunk: usize,
    cancellation_count: u64,
}

/// The result of a [`VerificationJob`].
pub(crate) struct VerifiedChunk {
    job: VerificationJob,
    /// Empty if the job was skipped or has panicked.
    pub(crate) verdicts: Vec<bool>,
    panic: Option<RuntimePanic>,
}

/// Returns the memory that a [`Verification`] of encoded transactions retains, without their index.
pub(crate) fn estimate_retained_bytes(encoded_bytes: usize) -> usize {
    encoded_bytes + OVERHEAD_BYTES
}

impl Verification {
    /// Divides the transactions of `run` evenly into chunks of at most `max_chunk_size`.
    pub(crate) fn new(run: &ParsedRun, max_chunk_size: usize) -> Arc<Self> {
        let transactions = run.transactions().clone();
        let count = transactions.len();
        let chunk_count = count.div_ceil(max_chunk_size.max(1));
        let chunk_size = count.div_ceil(chunk_count.max(1)).max(1);
        Arc::new(Self {
            byte_count: estimate_retained_bytes(run.byte_count()) + size_of_val(&*transactions),
            run_bytes: run.byte_count() as u32 + run.descriptor().count_prefix_bytes(),
            is_whole_batch: run.descriptor().is_whole_batch(),
            transactions,
            chunk_size,
            queued_height: AtomicU64::new(u64::MAX),
            cancellation_count: AtomicU64::new(0),
            chunks: vec![OnceLock::new(); count.div_ceil(chunk_size)],
            panic: OnceLock::new(),
        })
    }

    /// Compares the fields of `placement` that its `run_digest` does not determine.
    pub(crate) fn matches_placement(&self, placement: &SlicePlacement) -> bool {
        self.transactions.len() == placement.transaction_count as usize
            && self.is_whole_batch == placement.is_whole_batch
    }

    /// Returns a job for each unverified chunk, unless they are already queued at `height` or below.
    /// Lower heights run first, so jobs that stayed at a higher one could starve.
    pub(crate) fn take_jobs(
        self: &Arc<Self>,
        height: u64,
    ) -> impl Iterator<Item = VerificationJob> {
        let is_queued = self.queued_height.fetch_min(height, Ordering::Relaxed) <= height;
        let chunk_count = if is_queued { 0 } else { self.chunks.len() };
        let chunks = (0..chunk_count).filter(|&chunk| self.chunks[chunk].get().is_none());
        chunks.map(|chunk| VerificationJob {
            verification: Arc::downgrade(self),
            chunk,
            cancellation_count: self.cancellation_count.load(Ordering::Relaxed),
        })
    }

    /// Skips the queued jobs. [`Self::take_jobs`] then returns their chunks again.
    pub(crate) fn cancel_jobs(&self) {
        self.cancellation_count.fetch_add(1, Ordering::Relaxed);
        self.queued_height.store(u64::MAX, Ordering::Relaxed);
    }

    pub(crate) fn iter_unverified_chunks(&self) -> impl Iterator<Item = usize> {
        (0..self.chunks.len()).filter(|&chunk| self.chunks[chunk].get().is_none())
    }

    pub(crate) fn get_chunk(&self, chunk: usize) -> &[Bytes] {
        let rest = &self.transactions[chunk * self.chunk_size..];
        &rest[..rest.len().min(self.chunk_size)]
    }

    /// Keeps the first `verdicts` of `chunk`.
    pub(crate) fn store_chunk(&self, chunk: usize, verdicts: Vec<bool>) {
        self.chunks[chunk].get_or_init(|| verdicts);
    }

    pub(crate) fn has_panicked(&self) -> bool {
        self.panic.get().is_some()
    }

    pub(crate) fn count_verified_chunks(&self) -> u64 {
        self.chunks.iter().filter_map(OnceLock::get).count() as u64
    }

    /// Returns the verdicts if every chunk is verified.
    pub(crate) fn collect_verdicts(&self) -> Option<Vec<bool>> {
        // The last chunk is queued last, so an incomplete verification usually fails at once.
        self.chunks
            .iter()
            .rev()
            .try_for_each(|chunk| chunk.get().map(drop))?;
        Some(
            self.chunks
                .iter()
                .filter_map(OnceLock::get)
                .flatten()
                .copied()
                .collect(),
        )
    }
}

impl VerificationJob {
    pub(crate) fn run(self, runtime: &dyn Runtime) -> VerifiedChunk {
        let is_needed = |it: &Arc<Verification>| {
            it.chunks[self.chunk].get().is_none()
                && it.cancellation_count.load(Ordering::Relaxed) == self.cancellation_count
        };
        let verdicts = self
            .verification
            .upgrade()
            .filter(is_needed)
            .map(|verification| {
                let chunk = verification.get_chunk(self.chunk).iter().map(AsRef::as_ref);
                catch_runtime_panic(|| runtime.verify_transactions(&Vec::from_iter(chunk)))
            })
            .unwrap_or(Ok(Vec::new()));
        VerifiedChunk {
            job: self,
            panic: verdicts.as_ref().err().copied(),
            verdicts: verdicts.unwrap_or_default(),
        }
    }
}

impl VerifiedChunk {
    /// Stores the verdicts in their verification, if it still has an owner. Returns whether that is
    /// complete now.
    pub(crate) fn store_verdicts(self) -> bool {
        if let Some((verification, panic)) = self.job.verification.upgrade().zip(self.panic) {
            verification.panic.get_or_init(|| panic);
        }
        if let Some(verification) = self.job.verification.upgrade()
            && !self.verdicts.is_empty()
        {
            verification.store_chunk(self.job.chunk, self.verdicts);
            return verification
                .chunks
                .iter()
                .rev()
                .all(|it| it.get().is_some());
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::{Run, encode_batch};

    use super::*;

    #[test]
    fn unverified_chunks_are_queued_again_only_for_a_lower_height() {
        let run = Run::from_batch(encode_batch(&[[1], [2], [3]]).into()).unwrap();
        let verification = Verification::new(&run.parse().unwrap(), 1);
        let job = verification.take_jobs(9).next().unwrap();
        let verdicts = vec![true];
        VerifiedChunk {
            job,
            verdicts,
            panic: None,
        }
        .store_verdicts();
        let job_counts = [9, 10, 2, 2].map(|height| verification.take_jobs(height).count());
        assert_eq!(job_counts, [0, 0, 2, 0]);
    }
}
