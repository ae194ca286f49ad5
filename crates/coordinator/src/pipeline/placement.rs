//! The shard of each slice, and how its run gets there.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use kiroa_protocol::{
    Assignment, BlockRun, Message, Outbox, RunScheduler, SlicePlacement, Timestamp,
    api::{ApiError, Placement, RunRequest, RunSource, SubmittedBlock},
};
use kiroa_types::NodeId;

use super::{attempt::Attempt, capacity::CapacityEstimator};
use crate::{
    Coordinator, CoordinatorOptions, Overlap,
    health::{Health, Selection},
};

/// With this many unexecuted final blocks, throughput matters more than one block's latency.
const MIN_BACKLOG_BLOCKS: usize = 4;
/// More slices than this add more messages to a block of cheap transactions than they save work.
const MAX_COMPACT_SLICES: usize = 32;
/// Among this many shards, the serial executor gets no slices under a backlog.
const MIN_SHARDS_FOR_DEDICATED_EXECUTOR: usize = 8;

#[derive(Default)]
pub(super) struct Placer {
    scheduler: RunScheduler,
    /// The serial executor stays while it is usable and has work, so that its chain continues.
    executor: Option<u16>,
    next_request_id: u64,
    capacity_estimator: CapacityEstimator,
    published: Placement,
    /// By shard, the start of the last executed attempt for which a sender's run reached it.
    upload_times: BTreeMap<u16, Timestamp>,
}

impl Placer {
    pub(super) fn published(&self) -> &Placement {
        &self.published
    }

    /// Returns the serial executor for blocks on `selection`, or `None` if they form no chain.
    pub(super) fn select_executor(
        &mut self,
        selection: &Selection,
        options: &CoordinatorOptions,
    ) -> Option<u16> {
        self.executor = (self.executor)
            .filter(|shard| selection.shards.contains(shard))
            .or(selection.shards.first().copied());
        (self.executor)
            .filter(|_| selection.has_compact_records && options.overlap != Overlap::None)
    }

    /// Records the speeds that the hosts of the executed `attempt` reported.
    pub(super) fn record_block(
        &mut self,
        attempt: &Attempt,
        round_trip: Duration,
        options: &CoordinatorOptions,
    ) {
        let samples = attempt.list_transaction_times(options.min_slice_transactions);
        self.capacity_estimator.record_block(&samples, round_trip);
    }

    /// Records the shards that the sender of the executed `attempt` has reached.
    pub(super) fn record_uploads(&mut self, attempt: &Attempt) {
        let shards = (0..attempt.live().slice_count).flat_map(|it| attempt.iter_run_holders(it));
        (self.upload_times).extend(shards.map(|shard| (shard, attempt.started_at())));
    }

    pub(super) fn record_stolen_time(&mut self, shard: u16, percent: u16) {
        self.capacity_estimator.record_stolen_time(shard, percent);
    }

    /// Updates what senders are told, given the number of unexecuted final blocks.
    pub(super) fn publish_placement(
        &mut self,
        (epoch, backlog): (u64, usize),
        selection: &Selection,
        requested_runs: Vec<RunRequest>,
        options: &CoordinatorOptions,
    ) {
        let shard_count = selection.shards.len();
        // Without a backlog, no chain continues.
        if let Some(executor) = self.executor.as_mut().filter(|_| backlog == 0) {
            let faster = self
                .capacity_estimator
                .find_faster_executor(*executor, &selection.shards);
            *executor = faster.unwrap_or(*executor);
        }
        let executor = self.select_executor(selection, options);
        // Signatures are most of a slice's work only if its transactions are cheap, and blocks that
        // overlap need all shards.
        let mut capacities = match executor.is_some() && backlog <= 1 {
            true => self.capacity_estimator.update_capacities(&selection.shards),
            false => Vec::new(),
        };
        // A slice would take the cores that receive and execute the other slices' requests. Senders
        // leave out a shard of half the capacity if the others suffice.
        for (shard, capacity) in &mut capacities {
            if Some(*shard) == executor && shard_count > MIN_SHARDS_FOR_DEDICATED_EXECUTOR {
                *capacity = capacity.div_ceil(2);
            }
        }
        let (slice_count, idle_shard) = match executor {
            None => (shard_count, None),
            Some(_) if backlog < MIN_BACKLOG_BLOCKS => (MAX_COMPACT_SLICES, None),
            Some(executor) => (
                options.backlog_slice_count.into(),
                (shard_count >= MIN_SHARDS_FOR_DEDICATED_EXECUTOR).then_some(executor),
            ),
        };
        let shards = (selection.shards.iter()).filter(|&&shard| Some(shard) != idle_shard);
        let placement = Placement {
            epoch,
            revision: self.published.revision,
            weights: shards.map(|&shard| (shard, 1)).collect(),
            slice_count: slice_count.min(shard_count).max(1) as u16,
            max_run_bytes: options.max_run_bytes as u32,
            min_slice_transactions: options.min_slice_transactions as u32,
            max_preloaded_transactions: match capacities.is_empty() {
                true => 0,
                false => self.capacity_estimator.count_preloaded_transactions(),
            },
            capacities,
            requested_runs,
        };
        if placement != self.published {
            self.published = placement;
            self.published.revision += 1;
        }
    }

    /// Places the runs of `block`. A run stays where the `previous` attempt or the sender put it,
    /// if that shard is selected. Also returns the slices whose shard lacks its run.
    pub(super) fn place_block(
        &mut self,
        block: &SubmittedBlock,
        previous: Option<&Attempt>,
        selection: &Selection,
        health: &Health,
    ) -> Result<(Assignment, Vec<u16>), ApiError> {
        let weights: Vec<_> = selection.shards.iter().map(|&shard| (shard, 1)).collect();
        let is_selected = |shard: &u16| selection.shards.contains(shard);
        let (mut placements, mut unsupplied, mut first_transaction) = (Vec::new(), Vec::new(), 0);
        for (slice, run) in (0..).zip(&block.runs) {
            // A shard that is merely suspected has verified its batch ahead of ordering, which another
            // would have to repeat. It keeps that batch until an attempt has tried it there.
            let is_untried = previous.is_none_or(|it| {
                it.assignment().are_runs_awaited && block.source == RunSource::Preloaded
            });
            let first_holder = run.shard.filter(|shard| {
                is_selected(shard)
                    || (run.is_whole_batch
                        && is_untried
                        && health.can_execute(*shard, selection.build)
                        && !health.is_removed(*shard)
                        && !health.is_disconnected(*shard, selection))
            });
            let holder = match (&block.source, previous) {
                (RunSource::Preloaded, _) => {
                    let (shard, digest) = (run.shard.unwrap_or_default(), run.digest);
                    Some(first_holder.ok_or(ApiError::BatchUnavailable { shard, digest })?)
                }
                (_, None) => first_holder,
                (_, Some(previous)) => (previous.assignment().placements.get(usize::from(slice)))
                    .filter(|placement| placement.run_digest == run.digest)
                    .and_then(|_| previous.iter_run_holders(slice).rfind(is_selected)),
            };
            unsupplied.extend(holder.is_none().then_some(slice));
            let shard = (holder.or(run.shard.filter(is_selected)))
                .or_else(|| self.scheduler.choose_shard(&weights))
                .ok_or(ApiError::NoUsableShard)?;
            placements.push(SlicePlacement {
                shard,
                first_transaction,
                transaction_count: run.transaction_count,
                run_digest: run.digest,
                is_whole_batch: run.is_whole_batch,
            });
            first_transaction += run.transaction_count;
        }
        let assignment = Assignment {
            context: block.context,
            placements,
            backups: Vec::new(),
            chain: None,
            are_runs_awaited: block.source != RunSource::Preloaded,
            read_replicas: Vec::new(),
        };
        Ok((assignment, unsupplied))
    }

    /// Chooses another host for `slice`: a selected shard that is not `excluded`, preferably one
    /// that has shown progress on this attempt and has no backup yet, or else one that a sender has
    /// reached last. No probe tests the link from a sender to a shard.
    pub(super) fn choose_backup_shard(
        &mut self,
        attempt: &Attempt,
        slice: u16,
        excluded: &[u16],
        selection: &Selection,
    ) -> Option<u16> {
        let assignment = attempt.assignment();
        let is_candidate = |shard: &&u16| {
            selection.build == attempt.live().build
                && !assignment.is_host(slice, **shard)
                && !excluded.contains(shard)
        };
        let get_rank = |&shard: &u16| {
            let backups = assignment.backups.iter().filter(|it| it.shard == shard);
            let is_unproven = !attempt.has_summary_from(shard);
            let upload_time = self.upload_times.get(&shard).filter(|_| is_unproven);
            (backups.count(), is_unproven, Reverse(upload_time.copied()))
        };
        let candidates = selection.shards.iter().filter(is_candidate);
        let best_rank = candidates.clone().map(get_rank).min()?;
        let best = candidates.filter(|shard| get_rank(shard) == best_rank);
        (self.scheduler).choose_shard(&Vec::from_iter(best.map(|&shard| (shard, 1))))
    }

    /// Sends the run of `slice` to `shard`, or asks the sender to.
    pub(super) fn supply_run(
        &mut self,
        block: &SubmittedBlock,
        attempt: &mut Attempt,
        (slice, shard): (u16, u16),
        outbox: &mut Outbox<Coordinator>,
    ) {
        let (height, index) = (block.context.height, usize::from(slice));
        match &block.source {
            RunSource::Coordinator(runs) => {
                let run = runs[index].clone();
                outbox.send_message(NodeId::Shard(shard), Message::Run(BlockRun { height, run }));
            }
            RunSource::Sender => {
                self.next_request_id += 1;
                let request = RunRequest {
                    id: self.next_request_id,
                    height,
                    digest: block.runs[index].digest,
                    shard,
                };
                attempt.add_run_request(slice, request);
            }
            RunSource::Preloaded => unreachable!("a preloaded run never moves"),
        }
    }
}
