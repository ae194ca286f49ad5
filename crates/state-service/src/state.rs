//! Everything that exists only while the replica has state, and the order in which it advances.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use kiroa_protocol::{JobClass, LiveAttempt, Metrics, Stage, Timestamp};
use kiroa_storage::{
    BlockRecord, CommittedHeader, Recovered, Storage, StorageError, TransferPiece, TransferRequest,
};
use kiroa_trie::{EarlyUpdates, RestoreLimits, Store, StoreError};
use kiroa_types::{Header, KeyList, SessionId, StateVersion, SubtreeRoot};

use crate::{
    attempts::Attempts,
    chain::Chain,
    collected::CollectedOutputs,
    contributions::CompleteOutput,
    deadlines::Deadlines,
    deferred_buckets::DeferredBuckets,
    epochs::Epochs,
    error::{ReplicaError, Result, report_store_error},
    fetched::FetchedRecords,
    hashing::{self, Hashing, HashingResult},
    headers::Headers,
    log::Log,
    maintenance::{Maintenance, MaintenanceAction, MaintenanceEvent},
    memory_pool::{Consumer, MemoryPool},
    opening::{OpenInput, OpenJob, OpenResult, Opening},
    options::ReplicaOptions,
    preparation::Preparation,
    replay::{
        ReplayedBlocks, estimate_replay_bytes, is_replay_due, iter_replayable, replay_blocks,
    },
    staging::{Change, Staging, StagingJob, StagingResult},
    store_excess::StoreExcess,
    store_metrics::collect_store_metrics,
    store_retry::StoreRetry,
};

/// The result of a job of one [`LoadedState`].
pub(crate) enum StateEvent {
    Opened(OpenResult),
    Prepared,
    Staged(Result<Vec<StagingResult>>),
    Hashed(HashingResult),
    HashedEarly,
    Replayed(Result<ReplayedBlocks>),
    Appended(Result<(), StorageError>),
    Maintained(MaintenanceEvent),
}

/// What a [`LoadedState`] asks of the replica, or tells it.
pub(crate) enum StateAction {
    Run(JobClass, Box<dyn FnOnce() -> StateEvent + Send>),
    RecordStage(SessionId, Stage),
    /// The leader may be waiting for what a status would now say.
    ReportProgress,
    /// A peer that holds the version must answer the request, for [`LoadedState::accept_repair`].
    RequestRepair(TransferRequest, StateVersion),
    /// The peers need these buckets for the block at this height.
    ShareBuckets(u64, Bytes),
    CountInvalidOutput,
    /// A fetched record was invalid, and all were dropped.
    RejectPeer,
    CountReplay,
}

pub(crate) struct LoadedState {
    min_replay_block_count: usize,
    is_voting: bool,
    /// Bound on the blocks that this process acknowledged with a state that it no longer has.
    min_admission_height: u64,
    /// Whether a job is moving the store and the log past the chain's watermark.
    is_replaying: bool,
    /// Whether a replay has left the store unusable. `is_replaying` then stays set.
    has_replay_failed: bool,
    /// The last height of the latest replay.
    replay_height: u64,
    /// The records up to this height are staged one by one, which verifies each.
    unreplayable_height: u64,
    storage: Arc<Storage>,
    chain: Chain,
    collected: CollectedOutputs,
    fetched: FetchedRecords,
    opening: Opening,
    deferred_buckets: DeferredBuckets,
    preparation: Preparation,
    pool: MemoryPool,
    store_excess: StoreExcess,
    store_retry: StoreRetry,
    staging: Staging,
    hashing: Hashing,
    is_hashing_early: bool,
    early_hashing_count: u64,
    log: Log,
    maintenance: Maintenance,
    actions: Vec<StateAction>,
}

/// Work far below the leader's watermark yields to other nodes' commits.
fn select_job_class(epochs: &Epochs, version: StateVersion) -> JobClass {
    match epochs.is_urgent(version.height) {
        true => JobClass::Critical,
        false => JobClass::Background,
    }
}

impl LoadedState {
    /// `headers` are consecutive and end at the watermark of `recovered`.
    pub(crate) fn new(
        recovered: Recovered,
        headers: Vec<CommittedHeader>,
        min_admission_height: u64,
        unreplayable_height: u64,
        options: ReplicaOptions,
        pool: &MemoryPool,
    ) -> Self {
        let headers = Headers::new(headers, options.count_retained_headers());
        let chain = Chain::new(
            recovered.store,
            headers,
            &recovered.uncommitted,
            pool.clone(),
        );
        Self {
            min_replay_block_count: options.min_replay_block_count,
            is_voting: false,
            min_admission_height,
            is_replaying: false,
            has_replay_failed: false,
            replay_height: 0,
            unreplayable_height,
            storage: recovered.storage,
            collected: CollectedOutputs::new(pool.clone()),
            fetched: FetchedRecords::new(pool),
            opening: Opening::new(pool),
            deferred_buckets: DeferredBuckets::new(pool),
            preparation: Preparation::new(pool),
            pool: pool.clone(),
            store_excess: StoreExcess::new(options.storage.memory_bytes, pool),
            store_retry: StoreRetry::new(),
            staging: Staging::default(),
            hashing: Hashing::default(),
            is_hashing_early: false,
            early_hashing_count: 0,
            log: Log::new(recovered.record, options.watermark_flush_delay),
            maintenance: Maintenance::new(&chain, options),
            chain,
            actions: Vec::new(),
        }
    }

    pub(crate) fn storage(&self) -> &Arc<Storage> {
        &self.storage
    }

    pub(crate) fn chain(&self) -> &Chain {
        &self.chain
    }

    pub(crate) fn collected(&self) -> &CollectedOutputs {
        &self.collected
    }

    pub(crate) fn fetched(&self) -> &FetchedRecords {
        &self.fetched
    }

    pub(crate) fn log(&self) -> &Log {
        &self.log
    }

    pub(crate) fn is_voting(&self) -> bool {
        self.is_voting
    }

    pub(crate) fn get_restore_limits(&self) -> RestoreLimits {
        self.maintenance.get_restore_limits()
    }

    pub(crate) fn is_resident(&self) -> bool {
        self.chain.store().is_resident()
    }

    /// Starts to cache the buckets that the block at `height` needs, unless that is too late.
    pub(crate) fn open_buckets(&mut self, height: u64, input: OpenInput) {
        let is_useful = !self.is_resident() && height > self.chain.get_watermark().height;
        if is_useful && let Some(job) = self.opening.start_job(height, input) {
            self.run_open_job(job);
        }
    }

    /// Imports the `buckets` that a peer has read for the block at `height`, or defers that.
    pub(crate) fn receive_buckets(&mut self, epochs: &Epochs, height: u64, buckets: Bytes) {
        if height == u64::MAX || height <= self.get_max_import_height(epochs) {
            self.open_buckets(height, OpenInput::Buckets(buckets));
        } else if !self.is_resident() {
            self.deferred_buckets.insert_buckets(height, &buckets);
        }
    }

    /// A lagging replica imports only the buckets of the running hashing job and of the next one.
    fn get_max_import_height(&self, epochs: &Epochs) -> u64 {
        let watermark_height = self.chain.get_watermark().height;
        if epochs.is_urgent(watermark_height) {
            return u64::MAX;
        }
        let hashed = (self.chain.iter_staged()).filter(|(_, staged)| staged.outcome().is_some());
        let hashed_height = hashed.fold(watermark_height, |_, (version, _)| version.height);
        hashed_height.saturating_add(2 * hashing::MAX_RUN_LENGTH as u64)
    }

    fn import_deferred_buckets(&mut self, epochs: &Epochs) {
        if self.deferred_buckets.is_empty() {
            return;
        }
        let max_height = self.get_max_import_height(epochs);
        while let Some((height, messages)) = self.deferred_buckets.pop_messages(max_height) {
            for buckets in messages {
                self.open_buckets(height, OpenInput::Buckets(buckets));
            }
        }
    }

    fn run_open_job(&mut self, job: OpenJob) {
        let height = job.height();
        self.run_job(JobClass::Disk { height }, |store, _| {
            StateEvent::Opened(job.run(store))
        });
    }

    /// Queues the `keys` of a preloaded batch, whose block a resident store then hashes sooner.
    pub(crate) fn prepare_keys(&mut self, keys: &KeyList) {
        if self.is_resident() {
            self.preparation.push_keys(keys);
            self.start_preparation();
        }
    }

    /// Under a backlog, the store is never idle, and a preparation would only cost throughput.
    fn start_preparation(&mut self) {
        if !self.is_store_busy()
            && !self.is_replaying
            && let Some(job) = self.preparation.poll_job()
        {
            self.run_job(JobClass::Critical, |store, _| {
                job.run(store);
                StateEvent::Prepared
            });
        }
    }

    /// Returns whether the state cannot advance past a damaged segment that no peer can repair.
    pub(crate) fn needs_replacement(&self) -> bool {
        self.store_retry.has_failure() && self.maintenance.is_repair_refused()
    }

    /// Delays the jobs that use the store, if one failed with `error` for an unreadable segment.
    fn delay_retry(&mut self, now: Timestamp, error: Option<&StoreError>) {
        if error.is_some_and(|error| report_store_error(&self.storage, error)) {
            self.store_retry.record_failure(now);
        }
    }

    pub(crate) fn is_replaying(&self) -> bool {
        self.is_replaying
    }

    /// Returns the last height of a replay that failed, after which the disk must be loaded again.
    pub(crate) fn get_failed_replay_height(&self) -> Option<u64> {
        self.has_replay_failed.then_some(self.replay_height)
    }

    pub(crate) fn take_actions(&mut self) -> Vec<StateAction> {
        std::mem::take(&mut self.actions)
    }

    /// Returns whether `version` is committed, or is staged with the build of `live`.
    pub(crate) fn has_staged_output(&self, version: StateVersion, live: &LiveAttempt) -> bool {
        let staged = self.chain.find_staged(version);
        version.height <= self.chain.get_watermark().height
            || staged.is_some_and(|staged| staged.output().builds().contains(&live.build))
    }

    pub(crate) fn insert_output(&mut self, output: CompleteOutput) {
        self.actions.push(StateAction::RecordStage(
            output.tag.session,
            Stage::Collected,
        ));
        self.collected.insert_output(output);
        self.preparation.drop_waiting_lists();
    }

    /// Returns whether the store is idle and has the base of `session`. Under a backlog, hashing a
    /// block in two steps would only cost throughput.
    pub(crate) fn can_hash_early(&self, session: SessionId) -> bool {
        !self.is_store_busy()
            && !self.is_replaying
            && self.chain.get_staged_height() == session.base_version.height
            && self.chain.contains_version(session.base_version)
            && self.is_resident()
    }

    /// Starts the work on the `updates` of `session` that have arrived so far.
    pub(crate) fn hash_early_updates(&mut self, session: SessionId, updates: Arc<EarlyUpdates>) {
        self.is_hashing_early = true;
        self.early_hashing_count += 1;
        self.run_job(JobClass::Critical, move |store, _| {
            store.hash_early_updates(session.base_version, &updates);
            StateEvent::HashedEarly
        });
    }

    fn is_store_busy(&self) -> bool {
        self.staging.is_running() || self.hashing.is_running() || self.is_hashing_early
    }

    /// Records the committed `headers` that a leader sent, with the partition's `roots` at them.
    pub(crate) fn insert_headers(
        &mut self,
        headers: &[Header],
        roots: &[Option<SubtreeRoot>],
    ) -> Result {
        (headers.iter().enumerate()).try_for_each(|(index, &header)| {
            (self.chain).insert_header(header, roots.get(index).copied().flatten())
        })
    }

    /// Takes over a peer's valid `records`, which continue `base`, and its `headers`. Returns
    /// whether they brought the replica closer to the leader's target.
    pub(crate) fn insert_fetched(
        &mut self,
        base: StateVersion,
        records: Vec<BlockRecord>,
        headers: &[CommittedHeader],
    ) -> Result<bool> {
        let header_height = self.chain.get_header_height();
        for entry in headers {
            self.chain
                .insert_header(entry.header, Some(entry.subtree_root))?;
        }
        self.chain.adopt_version(base);
        self.chain.confirm_versions(0, &[]);
        let has_records = !records.is_empty() && !self.chain.is_unconfirmed(base);
        if has_records {
            self.fetched.push_records(records);
        }
        Ok(has_records || self.chain.get_header_height() > header_height)
    }

    /// Drops all that the previous epoch has not logged yet.
    pub(crate) fn end_epoch(&mut self) {
        self.drop_unlogged();
        self.chain.end_epoch();
    }

    fn drop_unlogged(&mut self) {
        self.collected.retain_outputs(|_| false);
        self.fetched.clear_records();
        self.staging.void_jobs();
        self.chain.retain_versions(|_, _| false);
    }

    /// Discards the versions and outputs whose session left `attempts` without being committed.
    pub(crate) fn discard_abandoned(&mut self, attempts: &Attempts) {
        let mut ancestors = BTreeSet::new();
        for (_, attempt) in attempts.iter_attempts() {
            let mut ancestor = Some(attempt.live.session.base_version);
            while let Some(version) = ancestor.filter(|&version| {
                attempts.find_attempt(version).is_none() && ancestors.insert(version)
            }) {
                let base = self
                    .chain
                    .find_staged(version)
                    .map(|staged| staged.get_base());
                ancestor = base.or_else(|| self.collected.find_base(version));
            }
        }
        let is_retained = |chain: &Chain, version: StateVersion| {
            let may_be_committed = version.height <= attempts.get_committed_height()
                && chain
                    .headers()
                    .find_committed_version(version.height)
                    .is_none();
            attempts.find_attempt(version).is_some()
                || ancestors.contains(&version)
                || may_be_committed
                || chain.is_adopted(version)
        };
        self.chain.retain_versions(is_retained);
        self.collected
            .retain_outputs(|version| is_retained(&self.chain, version));
    }

    pub(crate) fn handle_event(
        &mut self,
        now: Timestamp,
        event: StateEvent,
        epochs: &mut Epochs,
        attempts: &Attempts,
    ) -> Result {
        match event {
            StateEvent::Opened(result) => {
                let height = result.height();
                let is_needed = height > self.chain.get_watermark().height
                    && (height == u64::MAX || height <= attempts.find_max_height(|_| true));
                let (buckets, next_job) = self.opening.finish_job(result, is_needed);
                next_job.into_iter().for_each(|job| self.run_open_job(job));
                match buckets {
                    Ok(buckets) => self
                        .actions
                        .push(StateAction::ShareBuckets(height, buckets)),
                    Err(error) => _ = report_store_error(&self.storage, &error),
                }
            }
            StateEvent::Staged(results) => {
                for result in results? {
                    self.delay_retry(now, result.get_retryable_error());
                    self.finish_staging(result, epochs, attempts);
                }
            }
            StateEvent::Hashed(result) => {
                self.delay_retry(now, result.find_retryable_error());
                for version in self.hashing.finish_job(&mut self.chain, result)? {
                    self.record_stage(version, Stage::Hashed);
                    self.report_progress(version, epochs, attempts);
                }
            }
            StateEvent::Prepared => self.preparation.finish_job(),
            StateEvent::HashedEarly => self.is_hashing_early = false,
            StateEvent::Replayed(Err(ReplicaError::Store(error))) => {
                tracing::warn!(%error, "a fetched record does not apply; loading the disk again");
                self.has_replay_failed = true;
                self.actions.push(StateAction::RejectPeer);
            }
            StateEvent::Replayed(blocks) => {
                self.chain.commit_replayed(blocks?);
                self.log.finish_append(&mut self.chain, epochs);
                self.maintenance.record_replay(&self.chain);
                self.is_replaying = false;
                tracing::debug!(version = %self.chain.get_watermark(), "replayed fetched records");
                self.actions
                    .extend([StateAction::CountReplay, StateAction::ReportProgress]);
            }
            StateEvent::Appended(result) => {
                // A failed write or fsync stops the node before anything is reported (P3).
                result?;
                let previous_height = self.chain.durable_height();
                for version in self.log.finish_append(&mut self.chain, epochs) {
                    if version.height > previous_height {
                        self.record_stage(version, Stage::Logged);
                    }
                    self.report_progress(version, epochs, attempts);
                }
            }
            StateEvent::Maintained(event) => {
                if let MaintenanceEvent::Pruned(result) = &event {
                    self.delay_retry(now, result.as_ref().err());
                }
                self.maintenance
                    .handle_event(now, event, self.chain.get_watermark())?
            }
        }
        Ok(())
    }

    fn finish_staging(&mut self, result: StagingResult, epochs: &Epochs, attempts: &Attempts) {
        let (version, is_from_peer) = (result.version(), result.is_from_peer());
        let is_queued = self.fetched.contains_version(version);
        match self
            .staging
            .finish_input(result, &mut self.chain, &mut self.collected, is_queued)
        {
            Change::None => return,
            Change::Invalid if is_from_peer => {
                self.fetched.clear_records();
                return self.actions.push(StateAction::RejectPeer);
            }
            Change::Invalid => return self.actions.push(StateAction::CountInvalidOutput),
            Change::Staged => {
                self.record_stage(version, Stage::Staged);
                self.hashing.push_version(&self.chain, version);
                let staged = self.chain.find_staged(version);
                if staged.is_some_and(|it| it.output().has_large_receipts())
                    && epochs.is_urgent(version.height)
                {
                    self.actions.push(StateAction::ReportProgress);
                }
            }
            Change::Reproduced => self.report_progress(version, epochs, attempts),
        }
        if is_from_peer {
            self.chain.adopt_version(version);
            self.fetched.remove_through(version.height);
        }
    }

    fn record_stage(&mut self, version: StateVersion, stage: Stage) {
        let session = self
            .chain
            .find_staged(version)
            .map(|staged| staged.output().session());
        self.actions
            .extend(session.map(|session| StateAction::RecordStage(session, stage)));
    }

    /// A leader waits until a final version is hashed and durable, and a proposal is hashed.
    fn report_progress(&mut self, version: StateVersion, epochs: &Epochs, attempts: &Attempts) {
        if self
            .chain
            .find_staged(version)
            .is_some_and(|staged| staged.outcome().is_some())
            && (self.chain.is_durable(version) || attempts.find_finality(version) == Some(false))
            && epochs.is_urgent(version.height)
        {
            self.actions.push(StateAction::ReportProgress);
        }
    }

    fn run_job(
        &mut self,
        class: JobClass,
        job: impl FnOnce(&Store, &Storage) -> StateEvent + Send + 'static,
    ) {
        let (store, storage) = (self.chain.store().clone(), self.storage.clone());
        self.actions.push(StateAction::Run(
            class,
            Box::new(move || job(&store, &storage)),
        ));
    }

    /// Starts all work whose preconditions hold, the most urgent first. Returns the highest version
    /// on the way to the leader's target that only a peer can supply.
    pub(crate) fn advance(
        &mut self,
        deadlines: &mut Deadlines,
        epochs: &mut Epochs,
        attempts: &Attempts,
    ) -> Result<Option<StateVersion>> {
        self.check_leader(epochs);
        // Only a leader lets a version enter the log or tells the replica to discard it.
        if epochs.leader().is_none() {
            self.drop_unlogged();
        }
        let confirmed_height = epochs.get_confirmed_height(self.log.get_aligned_epoch());
        (self.chain).confirm_versions(confirmed_height, epochs.adopted_builds());
        while let Some(header) = self.chain.commit_next()? {
            self.log.push_header(deadlines.now(), header);
            self.maintenance.record_commit(&self.chain);
            self.store_retry.record_commit();
        }
        // Only the next final block may exceed the cache. A proposal may never leave it.
        let next_height = self.chain.get_watermark().height + 1;
        let is_final = next_height <= attempts.find_max_height(|live| live.is_final);
        (self.chain.store()).pin_buckets(is_final.then_some(next_height));
        if let Some(height) = self.get_admission_height(epochs)
            && height <= self.chain.get_watermark().height
        {
            self.log.request_flush(height);
        }
        self.drop_unusable_inputs();
        let is_store_full = self.store_excess.update_reservation(self.chain.store());
        self.preparation.update_reservation(self.chain.store());
        let kept_height = self.chain.get_staged_height().saturating_add(1);
        (self.collected).evict_outputs(kept_height, attempts.get_committed_height());
        // While a replay is due or running, no other job may begin to stage, prune or checkpoint.
        let is_replay_pending = self.start_replay(epochs);
        let missing = self.trace_target(epochs)?;
        (epochs.adopted_builds().iter()).try_for_each(|adopted| self.chain.adopt_build(adopted))?;
        if let Some(batch) = self
            .log
            .poll_batch(deadlines, &mut self.chain, epochs, attempts)
        {
            self.run_job(JobClass::Log, |store, storage| {
                StateEvent::Appended(batch.append_to(store, storage))
            });
        }
        self.import_deferred_buckets(epochs);
        let is_store_ready = self.store_retry.poll_ready(deadlines);
        let may_use_store = is_store_ready && !is_replay_pending;
        if may_use_store && !is_store_full {
            self.start_staging(epochs, attempts);
        }
        while is_store_ready && let Some(job) = self.hashing.poll_job(&self.chain) {
            let class = select_job_class(epochs, job.get_last_version());
            self.run_job(class, |store, _| StateEvent::Hashed(job.run(store)));
        }
        if may_use_store {
            self.maintenance.start_store_jobs(
                deadlines,
                self.chain.store(),
                &self.storage,
                attempts,
                self.pool.count_reserved_bytes(),
            );
        }
        // A full store takes further changes only once no merge can free any of it.
        if may_use_store && is_store_full && !self.maintenance.is_merging() {
            self.start_staging(epochs, attempts);
        }
        if may_use_store {
            self.start_preparation();
        }
        self.maintenance
            .start_scrubbing(deadlines, &self.storage, &self.chain);
        self.perform_maintenance_actions();
        Ok(missing)
    }

    /// Stops following a leader whose `start` conflicts with a committed version. Such a leader is
    /// deposed, and reached this replica only because its disk lost the later promise.
    fn check_leader(&self, epochs: &mut Epochs) {
        let start = epochs.leader().map(|leader| leader.start);
        if let Some(start) =
            start.filter(|&start| self.chain.headers().check_history(start).is_err())
        {
            tracing::warn!(%start, epoch = epochs.promise(), "ignoring a leader of another lineage");
            epochs.forget_leader();
        }
    }

    fn drop_unusable_inputs(&mut self) {
        let watermark_height = self.chain.get_watermark().height;
        self.collected.remove_through(watermark_height);
        self.fetched.remove_through(watermark_height);
        let base = self
            .fetched
            .iter_records()
            .next()
            .map(|record| record.base_version);
        if base.is_some_and(|base| !self.chain.contains_version(base)) {
            self.fetched.clear_records();
        }
    }

    /// Starts a replay if one is due and the store is idle. Returns whether one is due or running.
    fn start_replay(&mut self, epochs: &Epochs) -> bool {
        // Without a leader, no block may follow the answer to an election.
        // A paged store logs the hashes of each block's buckets, so it hashes every block.
        let is_due = || {
            epochs.leader().is_some()
                && self.is_resident()
                && self.chain.get_watermark().height >= self.unreplayable_height
                && is_replay_due(&self.chain, &self.fetched, self.min_replay_block_count)
                // No merge runs beside a replay, and the next replay follows at once.
                && !self.storage.is_merge_urgent(self.chain.store())
        };
        if self.is_replaying || !is_due() {
            return self.is_replaying;
        }
        let is_busy = self.is_store_busy()
            || self.preparation.is_running()
            || self.log.is_appending()
            || self.maintenance.is_using_store();
        if self.chain.iter_staged().len() == 0 && !is_busy {
            let blocks = iter_replayable(&self.chain, &self.fetched);
            let blocks: ReplayedBlocks = blocks
                .map(|(record, header)| (record.clone(), header))
                .collect();
            self.replay_height = self.chain.get_watermark().height + blocks.len() as u64;
            let headers = self.log.begin_external_append();
            self.is_replaying = true;
            let byte_count = estimate_replay_bytes(&blocks);
            let reservation = self.pool.reserve_bytes(Consumer::Records, byte_count);
            self.run_job(JobClass::Background, |store, storage| {
                let _reservation = reservation;
                StateEvent::Replayed(replay_blocks(store, storage, headers, blocks))
            });
        }
        true
    }

    /// Follows the leader's target down through the complete outputs. Adopts the staged version
    /// that this reaches, or returns the first version that only a peer can supply.
    fn trace_target(&mut self, epochs: &Epochs) -> Result<Option<StateVersion>> {
        let Some(mut version) = epochs.leader().map(|leader| leader.get_target()) else {
            return Ok(None);
        };
        while version.height > self.chain.get_watermark().height {
            if self.chain.contains_version(version) {
                self.chain.adopt_version(version);
                return Ok(None);
            }
            if self.fetched.contains_version(version) {
                return Ok(None);
            }
            // No output is staged before the log has a record of the epoch, which may need this block.
            let is_aligned = self.log.get_aligned_epoch() == epochs.promise();
            match self.collected.find_base(version).filter(|_| is_aligned) {
                Some(base) => version = base,
                None => return Ok(Some(version)),
            }
        }
        self.chain.headers().check_history(version).map(|()| None)
    }

    fn start_staging(&mut self, epochs: &Epochs, attempts: &Attempts) {
        let is_proposal = |version| attempts.find_finality(version) == Some(false);
        let run_staging = |state: &mut Self, class, job: StagingJob| {
            state.run_job(class, |store, _| StateEvent::Staged(job.run(store)))
        };
        if let Some(job) = self
            .staging
            .poll_record_job(&self.chain, self.fetched.iter_records())
        {
            run_staging(self, select_job_class(epochs, job.get_first_version()), job);
        }
        let max_height = self
            .opening
            .get_opened_height(self.chain.get_watermark().height);
        while self.log.get_aligned_epoch() == epochs.promise()
            && let Some(job) = self.staging.poll_output_job(
                &self.chain,
                &mut self.collected,
                max_height,
                is_proposal,
            )
        {
            let class = if job.is_redundant() {
                JobClass::Background
            } else {
                JobClass::Critical
            };
            run_staging(self, class, job);
        }
    }

    /// Returns the height that a replica must commit in order to vote, if it is admitted and does
    /// not vote yet.
    fn get_admission_height(&self, epochs: &Epochs) -> Option<u64> {
        let height = epochs.leader()?.admission?.committed_height;
        (!self.is_voting).then_some(height.max(self.min_admission_height))
    }

    /// Verifies an admitted replica once its disk proves all that its earlier incarnations may have
    /// acknowledged (P3). The blocks alone do not: they may lack the build that committed, and with
    /// an older membership record the replica could form a quorum of a replaced set.
    pub(crate) fn grant_vote(&mut self, epochs: &Epochs) {
        let admission = epochs.leader().and_then(|leader| leader.admission);
        let (Some(admission), Some(height), Some(record)) = (
            admission,
            self.get_admission_height(epochs),
            self.log.durable_record(),
        ) else {
            return;
        };
        let version = self.chain.get_watermark();
        // A record of the leader's epoch follows its `start` in the log.
        self.is_voting = height <= version.height
            && self.log.is_header_durable(height)
            && epochs.is_promise_durable()
            && record.get_position() >= admission.record_position;
        if self.is_voting {
            tracing::info!(%version, epoch = epochs.promise(), "admitted as a voting replica");
        }
    }

    /// Makes the replica voting, because its disk is known to hold all that it acknowledged.
    pub(crate) fn resume_voting(&mut self) {
        if !std::mem::replace(&mut self.is_voting, true) {
            tracing::info!(version = %self.chain.get_watermark(), "the disk is current; voting again");
        }
    }

    fn perform_maintenance_actions(&mut self) {
        for action in self.maintenance.take_actions() {
            match action {
                MaintenanceAction::Run(class, job) => self.run_job(class, |store, storage| {
                    StateEvent::Maintained(job(store, storage))
                }),
                MaintenanceAction::ReportDamage => self.actions.push(StateAction::ReportProgress),
                MaintenanceAction::RequestRepair(request, target) => self
                    .actions
                    .push(StateAction::RequestRepair(request, target)),
            }
        }
    }

    /// Takes a peer's answer to [`StateAction::RequestRepair`].
    pub(crate) fn accept_repair(&mut self, piece: TransferPiece) {
        self.maintenance.accept_repair(piece);
    }

    /// Describes damage in the stored files that is not repaired yet.
    pub(crate) fn get_damage(&self) -> Option<&String> {
        self.maintenance.get_damage()
    }

    pub(crate) fn collect_metrics(&self, metrics: &mut Metrics) {
        self.maintenance.collect_metrics(metrics);
        let (chain, watermark) = (&self.chain, self.chain.get_watermark());
        for (name, help, value) in [
            (
                "committed_height",
                "The commit watermark.",
                watermark.height,
            ),
            (
                "durable_height",
                "The highest height that is synced to the log.",
                chain.durable_height(),
            ),
            (
                "record_count",
                "Records at the watermark.",
                chain.store().count_records(watermark).unwrap_or(0),
            ),
            (
                "staged_versions",
                "Versions in memory above the watermark.",
                chain.iter_staged().len() as u64,
            ),
            (
                "collected_outputs",
                "Complete outputs that are not staged yet.",
                self.collected.output_count() as u64,
            ),
        ] {
            metrics.add_gauge(name, help, value);
        }
        let help = "Keys that were not opened early, because too many were pending.";
        metrics.add_counter("dropped_open_keys", help, self.opening.dropped_key_count());
        let help = "Rounds of hashing that began before their block's output was complete.";
        metrics.add_counter("early_hashings", help, self.early_hashing_count);
        self.preparation.collect_metrics(metrics);
        collect_store_metrics(chain.store(), &self.storage, metrics);
        let help = "Checkpoints completed since genesis or the last snapshot transfer.";
        metrics.add_counter(
            "checkpoints",
            help,
            self.storage.count_completed_checkpoints(),
        );
        let help = "Log bytes written since genesis or the last snapshot transfer.";
        metrics.add_counter("log_bytes", help, self.storage.count_log_bytes());
    }
}
