//! The work that no block waits for: pruning, checkpoints, merges, scrubbing and repairs.

use kiroa_protocol::{JobClass, Metrics, Timestamp};
use kiroa_storage::{CheckpointProgress, Storage, StorageError, TransferPiece, TransferRequest};
use kiroa_trie::{RestoreLimits, Store, StoreError};
use kiroa_types::StateVersion;

use crate::{
    attempts::Attempts,
    chain::Chain,
    checkpoints::CheckpointPacer,
    deadlines::Deadlines,
    error::Result,
    merges::{MergePacer, run_merge},
    options::ReplicaOptions,
    pruning::Pruning,
    scrubber::{ScrubResult, Scrubber},
    segment_repair::SegmentRepair,
};

/// The result of a job of [`Maintenance`].
pub(crate) enum MaintenanceEvent {
    Pruned(Result<(), StoreError>),
    CheckpointStepped(Result<CheckpointProgress, StorageError>),
    Merged(Result<bool, StorageError>),
    SegmentRestored(Result<bool, StorageError>),
    Scrubbed(Result<ScrubResult, StorageError>),
}

type MaintenanceJob = Box<dyn FnOnce(&Store, &Storage) -> MaintenanceEvent + Send>;

pub(crate) enum MaintenanceAction {
    Run(JobClass, MaintenanceJob),
    /// The unrepaired damage has changed.
    ReportDamage,
    /// A peer that holds the version must answer the request, for [`Maintenance::accept_repair`].
    RequestRepair(TransferRequest, StateVersion),
}

pub(crate) struct Maintenance {
    options: ReplicaOptions,
    pruning: Pruning,
    checkpoints: CheckpointPacer,
    merges: MergePacer,
    scrubber: Scrubber,
    segment_repair: SegmentRepair,
    actions: Vec<MaintenanceAction>,
}

fn create_pruning(chain: &Chain, options: &ReplicaOptions) -> Pruning {
    Pruning::new(
        chain.get_watermark(),
        chain.committed_bytes(),
        options.retained_version_count,
        options.retained_version_bytes,
    )
}

impl Maintenance {
    pub(crate) fn new(chain: &Chain, options: ReplicaOptions) -> Self {
        Self {
            options,
            pruning: create_pruning(chain, &options),
            checkpoints: CheckpointPacer::new(
                options.checkpoint_step_interval,
                options.checkpoint_bytes_per_log_byte,
            ),
            merges: MergePacer::new(options.checkpoint_step_interval),
            segment_repair: SegmentRepair::default(),
            scrubber: Scrubber::new(options.scrub_step_interval, options.scrub_pass_interval),
            actions: Vec::new(),
        }
    }

    pub(crate) fn take_actions(&mut self) -> Vec<MaintenanceAction> {
        std::mem::take(&mut self.actions)
    }

    /// Returns whether a running job uses the store.
    pub(crate) fn is_using_store(&self) -> bool {
        self.pruning.is_running()
            || self.checkpoints.is_running()
            || self.merges.is_running()
            || self.segment_repair.is_running()
    }

    pub(crate) fn get_restore_limits(&self) -> RestoreLimits {
        self.pruning.get_restore_limits()
    }

    pub(crate) fn is_merging(&self) -> bool {
        self.merges.is_running()
    }

    /// Returns whether a damaged segment cannot be repaired at the committed version.
    pub(crate) fn is_repair_refused(&self) -> bool {
        self.segment_repair.is_refused()
    }

    /// Describes damage in the stored files that is not repaired yet.
    pub(crate) fn get_damage(&self) -> Option<&String> {
        self.scrubber.get_damage()
    }

    /// Records that the watermark of `chain` has moved by one version.
    pub(crate) fn record_commit(&mut self, chain: &Chain) {
        (self.pruning).push_committed(chain.get_watermark(), chain.committed_bytes());
        self.merges.record_commit();
    }

    /// Records that a replay has left the store with only the watermark of `chain`.
    pub(crate) fn record_replay(&mut self, chain: &Chain) {
        self.pruning = create_pruning(chain, &self.options);
    }

    pub(crate) fn accept_repair(&mut self, piece: TransferPiece) {
        match piece {
            TransferPiece::Headers { headers, .. } => self.scrubber.insert_headers(headers),
            TransferPiece::Blocks {
                first_height,
                retained_height,
                blocks,
            } => (self.scrubber).insert_blocks(first_height, retained_height, blocks),
            TransferPiece::Range {
                range,
                version,
                records,
            } => self.segment_repair.insert_answer(range, version, records),
            _ => {}
        }
    }

    pub(crate) fn handle_event(
        &mut self,
        now: Timestamp,
        event: MaintenanceEvent,
        watermark: StateVersion,
    ) -> Result {
        match event {
            MaintenanceEvent::Pruned(result) => {
                match result {
                    Err(StoreError::Unreadable { .. }) => self.pruning.request_job(),
                    result => result?,
                }
                self.pruning.finish_job();
            }
            MaintenanceEvent::Merged(result) => self.merges.finish_merge(now, result?),
            MaintenanceEvent::SegmentRestored(result) => self.segment_repair.finish_job(result?),
            MaintenanceEvent::Scrubbed(result) => self.scrubber.finish_job(now, result?),
            MaintenanceEvent::CheckpointStepped(progress) => {
                self.checkpoints.finish_step(now, progress?, watermark)
            }
        }
        Ok(())
    }

    fn run_job(
        &mut self,
        class: JobClass,
        job: impl FnOnce(&Store, &Storage) -> MaintenanceEvent + Send + 'static,
    ) {
        self.actions
            .push(MaintenanceAction::Run(class, Box::new(job)));
    }

    /// Starts the due jobs that use the store: pruning, a repair, a merge and a checkpoint step. It also ends
    /// the log holds of interrupted transfers.
    pub(crate) fn start_store_jobs(
        &mut self,
        deadlines: &mut Deadlines,
        store: &Store,
        storage: &Storage,
        attempts: &Attempts,
        pending_bytes: u64,
    ) {
        if let Some(expiry_time) = storage.expire_holds(deadlines.now()) {
            deadlines.poll_deadline(expiry_time);
        }
        let pinned_height = storage.get_pinned_height().unwrap_or(u64::MAX);
        // A checkpoint needs a version whose header is logged, and a stop logs no further header.
        let logged_height = storage.get_committed().get_height();
        let read_height = attempts
            .get_lowest_read_height()
            .min(pinned_height)
            .min(logged_height);
        if let Some(oldest) = self.pruning.poll_job(read_height, pending_bytes) {
            let limits = self.get_restore_limits();
            // The job is short and takes locks that staging and hashing need, so it must not be
            // preempted for long. It also allocates the pages for the next blocks' new records.
            self.run_job(JobClass::Critical, move |store, _| {
                store.prefault_growth();
                store.trim_restored_versions(limits);
                MaintenanceEvent::Pruned(store.prune(oldest))
            });
        }
        if let Some(peer) = self.segment_repair.poll_job() {
            self.run_job(JobClass::Background, move |store, storage| {
                let result = storage.restore_range(store, peer.range, peer.version, &peer.records);
                MaintenanceEvent::SegmentRestored(result)
            });
        }
        // A merge would take a core and the disk from the hashing of the block that made it due.
        let is_idle = attempts.count_final_attempts() == 0;
        if self.merges.poll_merge(deadlines, || match is_idle {
            true => storage.is_merge_urgent(store),
            false => storage.is_merge_overdue(store),
        }) {
            self.run_job(JobClass::Background, |store, storage| {
                MaintenanceEvent::Merged(run_merge(store, storage))
            });
        }
        let (is_due, log_bytes) = (storage.is_checkpoint_due(), storage.count_log_bytes());
        if (self.checkpoints).poll_step(deadlines, is_due, log_bytes, is_idle) {
            self.run_job(JobClass::Background, |store, storage| {
                MaintenanceEvent::CheckpointStepped(storage.step_checkpoint(store))
            });
        }
    }

    pub(crate) fn start_scrubbing(
        &mut self,
        deadlines: &mut Deadlines,
        storage: &Storage,
        chain: &Chain,
    ) {
        if self.scrubber.observe_damage(storage) {
            self.actions.push(MaintenanceAction::ReportDamage);
        }
        if let Some(height) = self.scrubber.poll_request(deadlines, storage) {
            let recent = chain.headers().iter_recent(usize::MAX);
            let recent = Vec::from_iter(recent.skip_while(|header| header.get_height() != height));
            match recent.is_empty() {
                true => {
                    let target = self.scrubber.select_target(storage, chain.get_watermark());
                    let request = TransferRequest::Headers {
                        first_height: height,
                    };
                    (self.actions).push(MaintenanceAction::RequestRepair(request, target))
                }
                false => self.scrubber.insert_headers(recent),
            }
        }
        if let Some(request) = self.scrubber.poll_block_request(deadlines, storage) {
            let target = chain.get_watermark();
            (self.actions).push(MaintenanceAction::RequestRepair(request, target));
        }
        if let Some((request, target)) = self.segment_repair.poll_request(deadlines, storage) {
            (self.actions).push(MaintenanceAction::RequestRepair(request, target));
        }
        if let Some(job) = self.scrubber.poll_job(deadlines) {
            self.run_job(JobClass::Background, |_, storage| {
                MaintenanceEvent::Scrubbed(job.run(storage))
            });
        }
    }

    pub(crate) fn collect_metrics(&self, metrics: &mut Metrics) {
        self.scrubber.collect_metrics(metrics);
        let help = "Damaged segments that were restored from a peer.";
        metrics.add_counter(
            "repaired_segments",
            help,
            self.segment_repair.repaired_count(),
        );
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kiroa_storage::{Identity, LogEntry, MemoryDisk, Opened, write_base_snapshot};
    use kiroa_types::Hash;

    use super::*;
    use crate::testing::{create_chain, create_header, create_record, create_version, stage_child};

    fn create_storage() -> Arc<Storage> {
        let (disk, base) = (Arc::new(MemoryDisk::new()), create_header(0).header);
        let identity = Identity {
            cluster_id: Hash::ZERO,
            partition: 0,
            replica: 0,
            partition_count: 2,
            base,
        };
        write_base_snapshot(disk.clone(), base, &[]).unwrap();
        kiroa_storage::write_bootstrap_marker(disk.clone(), &identity).unwrap();
        match kiroa_storage::open(
            disk,
            &kiroa_storage::ReplicaConfig::new(identity, 3, Default::default()),
            &Default::default(),
            None,
        )
        .unwrap()
        {
            Opened::Recovered(recovered) => recovered.storage,
            Opened::Empty(_) => panic!("expected the base state"),
        }
    }

    #[test]
    fn export_that_outlasts_the_retained_versions_ends_at_its_second_attempt() {
        let (storage, mut chain) = (create_storage(), create_chain());
        let (store, attempts) = (chain.store().clone(), Attempts::default());
        let options = ReplicaOptions::for_tests();
        let mut maintenance = Maintenance::new(&chain, options);
        let mut commit_blocks = || {
            for _ in 0..2 * options.retained_version_count {
                let height = storage.get_committed().get_height() + 1;
                let version = stage_child(&mut chain, create_version(height - 1), 0, 0);
                let (record, header) = (create_record(height), create_header(height));
                let entries = [LogEntry::Block(record), LogEntry::Commit(header)];
                storage.append(&entries, false).unwrap();
                maintenance.pruning.push_committed(version, 0);
                let deadlines = &mut Deadlines::new(Timestamp::ZERO);
                maintenance.start_store_jobs(deadlines, &store, &storage, &attempts, 0);
                for action in maintenance.take_actions() {
                    if let MaintenanceAction::Run(_, job) = action {
                        let event = job(&store, &storage);
                        (maintenance.handle_event(Timestamp::ZERO, event, version)).unwrap();
                    }
                }
            }
        };
        let mut heights = Vec::new();
        let export = |version: StateVersion| {
            heights.push(version.height);
            assert!(heights.len() <= 2, "attempts at heights {heights:?}");
            commit_blocks();
            store.export_segment(version, 0)
        };
        storage
            .run_export(&store, create_version(0), export)
            .unwrap();
        assert_eq!(heights, [0, 8]);
        commit_blocks();
        assert_eq!(store.get_oldest_version(), create_version(20));
    }
}
