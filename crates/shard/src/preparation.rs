//! The work on a preloaded batch that does not need its block: its access sets, the transfer of its
//! keys to the replicas and of its summary to the leader, and its early reads. See `journal/preparation.md`.

use std::{
    collections::BTreeSet,
    hash::BuildHasher,
    sync::{Arc, Weak},
};

use kiroa_planner::Fingerprinter;
use kiroa_protocol::{
    BatchSummary, DigestCache, EarlyReadId, JobClass, Message, Outbox, ReadPoint, Timestamp,
    get_epoch_owner,
};
use kiroa_types::{
    BuildId, Hash, KeyList, NodeId, Partitioning, Runtime, ValueList, catch_runtime_panic,
    limits::{MAX_LIVE_SESSIONS, MAX_SLICES},
};

use crate::{
    RequestTemplate, Shard, ShardCompletion, ShardOptions, UnorderedClasses, UnorderedDeclaration,
    attempt::Environment,
    early_reads::{EarlyReads, MAX_POINT_COUNT},
    early_records::{EarlyRecords, RecordsCompletion},
    shard::Completion,
    templates::SentTemplate,
    verification::Verification,
};

/// A slice's keys in one partition, as its replicas got them in a [`Message::StoreKeys`].
#[derive(Clone)]
pub(crate) struct StoredKeys {
    pub(crate) digest: Hash,
    pub(crate) keys: KeyList,
}

/// The result of preparing a batch.
pub(crate) struct PreparedBatch {
    pub(crate) declaration: Arc<UnorderedDeclaration>,
    /// By partition; `None` if the keys are too few to be worth a message.
    pub(crate) stored_keys: Vec<Option<StoredKeys>>,
    /// The memory that is reserved for `template`; `None` if the batch needs none.
    pub(crate) template_bytes: Option<usize>,
    pub(crate) template: Option<SentTemplate>,
    pub(crate) early_reads: EarlyReads,
    pub(crate) early_records: EarlyRecords,
    transaction_count: u32,
    is_whole_batch: bool,
    run_bytes: u32,
    /// The seed of the last summary that was started.
    summary_seed: Option<Hash>,
    /// The committed height when the first summary was due.
    first_summary_height: Option<u64>,
    /// Those of the last summary that was sent.
    pub(crate) classes: Option<UnorderedClasses>,
}

impl PreparedBatch {
    fn count_bytes(&self) -> usize {
        let lists = self.stored_keys.iter().flatten();
        let key_bytes: usize = lists.map(|it| it.keys.as_bytes().len()).sum();
        self.declaration.count_bytes()
            + key_bytes
            + self.template_bytes.unwrap_or(0)
            + self.early_reads.count_bytes()
            + self.early_records.count_bytes()
    }
}

enum Preparation {
    /// The job is skipped once this token is dropped.
    Queued {
        _token: Arc<()>,
    },
    Finished(Box<PreparedBatch>),
}

/// The result of a preparation's job.
pub(crate) struct PreparationCompletion {
    pub(crate) digest: Hash,
    partitioning: Partitioning,
    batch: Option<Box<PreparedBatch>>,
}

/// The result of a summary's job.
pub(crate) struct SummaryCompletion(Option<Box<(BatchSummary, UnorderedClasses)>>);

/// The preparations by the digest of their batch. Each serves the first slice that names it.
pub(crate) struct Preparations {
    cache: DigestCache<Preparation>,
    /// The finished preparations whose keys the replicas lack.
    unsent: BTreeSet<Hash>,
    /// Whether a batch may have something to send.
    is_pass_due: bool,
    /// The pending jobs of summaries and records.
    job_count: usize,
    partitioning: Partitioning,
    min_stored_key_count: usize,
}

/// The most preparations whose keys wait for an idle moment.
const MAX_UNSENT_COUNT: usize = 1 << 10;
/// Bound on the pending jobs of summaries and records. Each seed and height repeats them, and on busy
/// cores they would accumulate. A batch beyond it waits for a later pass.
const MAX_JOB_COUNT: usize = 4 * MAX_SLICES;

fn prepare_batch(
    runtime: &dyn Runtime,
    run: &Arc<Verification>,
    partitioning: Partitioning,
    min_stored_key_count: usize,
) -> Option<PreparedBatch> {
    // Senders must not know the seed of a hash table. It affects no result.
    let seed = foldhash::quality::RandomState::default().hash_one(());
    let fingerprinter = Fingerprinter::new(&Hash::digest(&seed.to_le_bytes()));
    let declaration =
        UnorderedDeclaration::new(runtime, &run.transactions, &fingerprinter, partitioning)?;
    let describe_keys = |keys: KeyList| {
        (keys.len() >= min_stored_key_count).then(|| StoredKeys {
            digest: keys.get_digest(),
            keys,
        })
    };
    let lists = declaration.list_keys(partitioning).into_iter();
    Some(PreparedBatch {
        stored_keys: lists.map(describe_keys).collect(),
        early_records: EarlyRecords::new(run),
        early_reads: EarlyReads::new(declaration.get_reads()),
        template_bytes: RequestTemplate::estimate_bytes(&declaration, min_stored_key_count),
        template: None,
        declaration: Arc::new(declaration),
        transaction_count: run.transactions.len() as u32,
        is_whole_batch: run.is_whole_batch,
        run_bytes: run.run_bytes,
        summary_seed: None,
        first_summary_height: None,
        classes: None,
    })
}

impl Preparations {
    pub(crate) fn new(partitioning: Partitioning, options: &ShardOptions) -> Self {
        Self {
            // Access sets and keys take about twice the bytes of their transactions.
            cache: DigestCache::new(options.max_preloaded_bytes.saturating_mul(2)),
            unsent: BTreeSet::new(),
            is_pass_due: false,
            job_count: 0,
            partitioning,
            min_stored_key_count: options.min_stored_key_count,
        }
    }

    pub(crate) fn byte_count(&self) -> usize {
        self.cache.byte_count()
    }

    /// Drops the preparations that divide their keys by another partitioning.
    pub(crate) fn set_partitioning(&mut self, partitioning: Partitioning) {
        if std::mem::replace(&mut self.partitioning, partitioning) != partitioning {
            self.cache.clear_values();
            self.unsent.clear();
        }
    }

    /// Starts to prepare `run`, which has `digest`, with the priority of `height`.
    pub(crate) fn start_preparation(
        &mut self,
        runtime: &Arc<dyn Runtime>,
        digest: Hash,
        run: &Arc<Verification>,
        height: u64,
        outbox: &mut Outbox<Shard>,
    ) {
        if self.cache.get_mut(&digest).is_some() {
            return;
        }
        let token = Arc::new(());
        let (weak_token, run) = (Arc::downgrade(&token), Arc::downgrade(run));
        self.cache
            .insert_value(digest, Preparation::Queued { _token: token }, 0);
        let (runtime, partitioning) = (runtime.clone(), self.partitioning);
        let min_key_count = self.min_stored_key_count;
        outbox.run_job(JobClass::Bulk { height }, move || {
            let batch = (run
                .upgrade()
                .filter(|_| Weak::strong_count(&weak_token) > 0))
            .and_then(|run| {
                catch_runtime_panic(|| prepare_batch(&*runtime, &run, partitioning, min_key_count))
                    .ok()?
            })
            .map(Box::new);
            ShardCompletion(Completion::Prepared(PreparationCompletion {
                digest,
                partitioning,
                batch,
            }))
        });
    }

    /// Keeps the result of a job, unless a slice has started without it.
    pub(crate) fn handle_completion(&mut self, completion: PreparationCompletion) {
        let PreparationCompletion {
            digest,
            partitioning,
            batch,
        } = completion;
        let batch = batch.filter(|_| partitioning == self.partitioning);
        let Some(batch) = self.cache.take_value(&digest).and(batch) else {
            return;
        };
        let byte_count = batch.count_bytes();
        self.cache
            .insert_value(digest, Preparation::Finished(batch), byte_count);
        self.unsent.insert(digest);
        self.request_pass();
        if self.unsent.len() > MAX_UNSENT_COUNT
            && let Some(dropped) = self.unsent.pop_first()
        {
            self.cache.take_value(&dropped);
        }
    }

    /// Iterates over the finished preparations and their digests, newest first.
    pub(crate) fn iter_batches(&self) -> impl Iterator<Item = (Hash, &PreparedBatch)> {
        (self.cache.iter_values().rev()).filter_map(|(digest, preparation)| match preparation {
            Preparation::Finished(batch) => Some((digest, &**batch)),
            Preparation::Queued { .. } => None,
        })
    }

    /// Returns the preparation of the batch with `digest`, if it is finished.
    pub(crate) fn find_batch(&mut self, digest: &Hash) -> Option<&mut PreparedBatch> {
        match self.cache.get_mut(digest)? {
            Preparation::Finished(batch) => Some(batch),
            Preparation::Queued { .. } => None,
        }
    }

    pub(crate) fn request_pass(&mut self) {
        self.is_pass_due = self.cache.byte_count() > 0;
    }

    pub(crate) fn is_pass_due(&self) -> bool {
        self.is_pass_due
    }

    /// Lists the digests of the newest batches, as many as one block can have. Only those are worked
    /// on again after a change, because the others may never be ordered.
    fn list_recent_digests(&self) -> Vec<Hash> {
        Vec::from_iter(self.iter_batches().take(MAX_SLICES).map(|it| it.0))
    }

    /// Starts to summarize the batches that have no summary with the forecast's seed. One that
    /// several blocks have omitted may never be ordered, and would delay the next block's summaries.
    pub(crate) fn start_summaries(
        &mut self,
        (build, committed_height): (BuildId, u64),
        environment: &Environment,
        outbox: &mut Outbox<Shard>,
    ) {
        let Some(seed) = environment.forecast.map(|forecast| forecast.seed) else {
            return;
        };
        // After every live block, and before the signatures of unordered batches.
        let height = committed_height.saturating_add(MAX_LIVE_SESSIONS as u64);
        for run_digest in self.list_recent_digests() {
            let Some(Preparation::Finished(batch)) = self.cache.get_mut(&run_digest) else {
                continue;
            };
            let first_height = *batch.first_summary_height.get_or_insert(committed_height);
            if committed_height.saturating_sub(first_height) > MAX_POINT_COUNT as u64
                || self.job_count >= MAX_JOB_COUNT
                || batch.summary_seed.replace(seed) == Some(seed)
            {
                continue;
            }
            self.job_count += 1;
            let declaration = Arc::downgrade(&batch.declaration);
            let (transaction_count, is_whole_batch, run_bytes) = (
                batch.transaction_count,
                batch.is_whole_batch,
                batch.run_bytes,
            );
            outbox.run_job(JobClass::Bulk { height }, move || {
                let summary = (declaration.upgrade())
                    .and_then(|it| it.summarize_keys(&Fingerprinter::new(&seed)));
                let batch = summary.map(|(summary, classes)| {
                    let message = BatchSummary {
                        run_digest,
                        transaction_count,
                        is_whole_batch,
                        run_bytes,
                        seed,
                        build,
                        summary,
                    };
                    Box::new((message, classes))
                });
                ShardCompletion(Completion::Summarized(SummaryCompletion(batch)))
            });
        }
    }

    /// Sends the result of a job to the leader, unless a slice has started or the seed has changed.
    pub(crate) fn send_summary(
        &mut self,
        SummaryCompletion(batch): SummaryCompletion,
        environment: &Environment,
        outbox: &mut Outbox<Shard>,
    ) {
        self.job_count -= 1;
        if let Some(((message, classes), forecast)) = batch.map(|it| *it).zip(environment.forecast)
            && message.seed == forecast.seed
            && let Some(batch) = self.find_batch(&message.run_digest)
        {
            batch.classes = Some(classes);
            outbox.send_message(
                get_epoch_owner(forecast.epoch),
                Message::BatchSummary(message),
            );
        }
    }

    /// Sends the keys of the finished preparations to every reachable replica.
    pub(crate) fn send_keys(&mut self, environment: &Environment, outbox: &mut Outbox<Shard>) {
        self.is_pass_due = false;
        for digest in std::mem::take(&mut self.unsent) {
            let Some(Preparation::Finished(batch)) = self.cache.get_mut(&digest) else {
                continue;
            };
            let partitions = (0..).zip(environment.partitions.iter());
            for ((partition, members), stored) in partitions.zip(&batch.stored_keys) {
                let Some(stored) = stored else { continue };
                let replicas = members.iter_replicas();
                for node in replicas.map(|replica| NodeId::State { partition, replica }) {
                    if !environment.unreachable.contains(&node) {
                        outbox.send_message(node, Message::StoreKeys(stored.keys.clone()));
                    }
                }
            }
        }
    }

    /// Sends the early reads that are due at `point`. [`Self::send_keys`] must precede it.
    pub(crate) fn send_early_reads(
        &mut self,
        (now, point): (Timestamp, ReadPoint),
        environment: &Environment,
        outbox: &mut Outbox<Shard>,
    ) {
        for run_digest in self.list_recent_digests() {
            if let Some(Preparation::Finished(batch)) = self.cache.get_mut(&run_digest) {
                let request = (now, EarlyReadId { point, run_digest });
                (batch.early_reads).send_requests(request, &batch.stored_keys, environment, outbox);
            }
        }
    }

    pub(crate) fn insert_early_values(
        &mut self,
        id: EarlyReadId,
        partition: u16,
        values: ValueList,
    ) {
        self.update_batch(&id.run_digest, |batch| {
            batch.early_reads.insert_values(id.point, partition, values)
        });
    }

    /// Starts to derive the records of the verified batches at `height`, if `runtime` permits that.
    pub(crate) fn start_records(
        &mut self,
        runtime: &Arc<dyn Runtime>,
        height: u64,
        outbox: &mut Outbox<Shard>,
    ) {
        if !(runtime.get_compact_form()).is_some_and(|it| it.has_height_only_records()) {
            return;
        }
        for digest in self.list_recent_digests() {
            if self.job_count < MAX_JOB_COUNT
                && let Some(batch) = self.find_batch(&digest)
                && (batch.early_records).start_job(runtime, (digest, height), outbox)
            {
                self.job_count += 1;
            }
        }
    }

    pub(crate) fn insert_records(&mut self, completion: RecordsCompletion) {
        self.job_count -= 1;
        let digest = completion.run_digest;
        self.update_batch(&digest, |batch| {
            batch.early_records.handle_completion(completion)
        });
    }

    /// Applies `update` to the finished preparation with `digest`, and counts its memory again.
    fn update_batch(&mut self, digest: &Hash, update: impl FnOnce(&mut PreparedBatch)) {
        if let Some(batch) = self.find_batch(digest) {
            update(batch);
            let byte_count = batch.count_bytes();
            self.cache.resize_value(digest, byte_count);
        }
    }

    /// Removes the preparation of the batch with `digest`, and returns it if it is finished.
    pub(crate) fn take_batch(&mut self, digest: &Hash) -> Option<Box<PreparedBatch>> {
        let is_unsent = self.unsent.remove(digest);
        let Preparation::Finished(mut batch) = self.cache.take_value(digest)? else {
            return None;
        };
        if is_unsent {
            batch.stored_keys.clear();
        }
        Some(batch)
    }
}
