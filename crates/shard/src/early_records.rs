//! The records of a preloaded batch at the next height, derived before its block is ordered.

use std::sync::{Arc, Weak};

use kiroa_protocol::{JobClass, Outbox};
use kiroa_types::{BlockContext, Hash, Runtime, catch_runtime_panic, limits::MAX_LIVE_SESSIONS};

use crate::{
    Shard, ShardCompletion, early_reads::MAX_POINT_COUNT, execution::Records, shard::Completion,
    verification::Verification,
};

/// The result of a job.
pub(crate) struct RecordsCompletion {
    pub(crate) run_digest: Hash,
    height: u64,
    records: Option<Records>,
}

/// The early records of one batch. They are a function of its transactions and of the height.
pub(crate) struct EarlyRecords {
    run: Weak<Verification>,
    /// That of the last job.
    height: Option<u64>,
    job_count: usize,
    records: Option<Records>,
}

impl EarlyRecords {
    pub(crate) fn new(run: &Arc<Verification>) -> Self {
        Self {
            run: Arc::downgrade(run),
            height: None,
            job_count: 0,
            records: None,
        }
    }

    pub(crate) fn count_bytes(&self) -> usize {
        self.records.as_ref().map_or(0, Records::count_bytes)
    }

    /// Starts to derive the records at `height`, once the batch is verified. `runtime` must have
    /// records that depend only on the height. Returns whether a job has started.
    pub(crate) fn start_job(
        &mut self,
        runtime: &Arc<dyn Runtime>,
        (run_digest, height): (Hash, u64),
        outbox: &mut Outbox<Shard>,
    ) -> bool {
        let is_due = self.height != Some(height) && self.job_count < MAX_POINT_COUNT;
        let run = self.run.upgrade().filter(|_| is_due);
        let Some(verdicts) = run.and_then(|run| run.collect_verdicts()) else {
            return false;
        };
        (self.height, self.records) = (Some(height), None);
        self.job_count += 1;
        let (runtime, run) = (runtime.clone(), self.run.clone());
        let context = BlockContext {
            height,
            fee_recipient: Default::default(),
        };
        // After every live block, and before the signatures of unordered batches.
        let class = JobClass::Bulk {
            height: height + MAX_LIVE_SESSIONS as u64 - 1,
        };
        outbox.run_job(class, move || {
            let records = (run.upgrade()).and_then(|run| {
                catch_runtime_panic(|| {
                    Records::new(&*runtime, &context, &run.transactions, &verdicts)
                })
                .ok()?
                .ok()
            });
            ShardCompletion(Completion::Records(RecordsCompletion {
                run_digest,
                height,
                records,
            }))
        });
        true
    }

    pub(crate) fn handle_completion(&mut self, completion: RecordsCompletion) {
        if self.height == Some(completion.height) {
            self.records = completion.records;
        }
    }

    /// Returns the records, if they are those of a block at `height` (P1).
    pub(crate) fn into_records(self, height: u64) -> Option<Records> {
        self.records.filter(|_| self.height == Some(height))
    }
}

#[cfg(test)]
mod tests {
    use kiroa_ledger::Ledger;

    use super::*;

    #[test]
    fn p1_records_serve_only_a_block_at_the_height_of_their_job() {
        let is_used = |job_height, block_height| {
            let mut early = EarlyRecords {
                run: Weak::new(),
                height: Some(5),
                job_count: 1,
                records: None,
            };
            let context = BlockContext {
                height: job_height,
                fee_recipient: Default::default(),
            };
            early.handle_completion(RecordsCompletion {
                run_digest: Hash::ZERO,
                height: job_height,
                records: Records::new(&Ledger, &context, &[], &[]).ok(),
            });
            early.into_records(block_height).is_some()
        };
        assert!(is_used(5, 5));
        assert!(!is_used(4, 5) && !is_used(4, 4) && !is_used(5, 6));
    }
}
