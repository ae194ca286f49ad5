//! The ways in which runs reach shards: from the client, or through the coordinator's driver.

use std::collections::{BTreeMap, BTreeSet};

use kiroa_protocol::{
    BlockRun, RequestId, RunScheduler,
    api::{
        ApiError, BatchReference, ManifestRun, Placement, Request, Response, RunSource,
        SubmittedBlock,
    },
    get_epoch_owner,
};
use kiroa_shard::ShardRequest;
use kiroa_types::{Block, Hash, NodeId, Run, RunCutter, RunDescriptor};

use super::{Client, ClientOutput};
use crate::{Coverage, checker::ApiResult, random::Random};

const MAX_RANDOM_RUN_COUNT: u64 = 6;

/// The client's state as a sender of runs.
pub(super) struct Uploads {
    /// A separate stream, so a scenario without uploads does not depend on these draws.
    random: Random,
    scheduler: RunScheduler,
    /// The latest placement from each coordinator.
    placements: BTreeMap<u16, Placement>,
    /// The highest epoch of any placement.
    epoch: Option<u64>,
    /// A client that polls for the leader uses this until the new one has answered.
    last_placement: Option<Placement>,
    /// The unanswered `GetPlacement` of each coordinator.
    polls: BTreeMap<u16, RequestId>,
    /// The runs of the unacknowledged manifests, by height and digest.
    runs: BTreeMap<(u64, Hash), Run>,
    /// The epoch and the identifier of each request that was served.
    served_requests: BTreeSet<(u64, u64)>,
    /// The shards whose last upload failed. Their runs go through the coordinator.
    avoided_shards: BTreeSet<u16>,
}

impl Uploads {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            random: Random::new(seed, 5),
            scheduler: RunScheduler::default(),
            placements: BTreeMap::new(),
            epoch: None,
            last_placement: None,
            polls: BTreeMap::new(),
            runs: BTreeMap::new(),
            served_requests: BTreeSet::new(),
            avoided_shards: BTreeSet::new(),
        }
    }

    /// Describes the preloaded `block` by its `batches`, or with `manifest_probability` by a manifest,
    /// whose runs it then keeps.
    pub(super) fn describe_batches(
        &mut self,
        block: &Block,
        batches: &[BatchReference],
        manifest_probability: f64,
        coverage: &mut Coverage,
    ) -> Result<SubmittedBlock, ApiError> {
        if !self.random.draw_bool(manifest_probability) {
            return SubmittedBlock::from_batches(*block.context(), batches);
        }
        coverage.count_event("client.batch_manifest");
        let mut manifest = Vec::new();
        for (batch, reference) in block.iter_batches().zip(batches) {
            let run = Run::from_batch(batch)?;
            manifest.push(ManifestRun::describe(&run, Some(reference.shard))?);
            (self.runs).insert((block.context().height, reference.digest), run);
        }
        SubmittedBlock::from_manifest(*block.context(), &manifest, RunSource::Sender)
    }

    /// Cuts `block` anywhere, also into empty runs.
    fn cut_at_random(&mut self, block: &Block) -> Vec<Run> {
        let transaction_count = block.transaction_count() as u64;
        let mut indexes: Vec<_> = (1..self.random.draw_between(1, MAX_RANDOM_RUN_COUNT))
            .map(|_| self.random.draw_between(0, transaction_count) as usize)
            .collect();
        indexes.sort_unstable();
        block.cut_runs_at(indexes)
    }
}

impl Client<'_> {
    /// Records whether an upload reached `shard`.
    pub(crate) fn record_upload(&mut self, shard: u16, is_received: bool) {
        match is_received {
            true => self.uploads.avoided_shards.remove(&shard),
            false => self.uploads.avoided_shards.insert(shard),
        };
    }

    /// A client that polls for the leader also follows its weights. Others choose any shard.
    pub(super) fn choose_preload_shard(&mut self) -> u16 {
        let Uploads {
            last_placement,
            scheduler,
            ..
        } = &mut self.uploads;
        let shard_count = self.scenario.topology.shard_count.into();
        (self
            .scenario
            .client
            .leader_poll_interval
            .and(last_placement.as_ref()))
        .and_then(|placement| scheduler.choose_shard(&placement.weights))
        .unwrap_or_else(|| self.random.draw_index(shard_count) as u16)
    }

    /// The upload to an avoided shard serves as its probe.
    fn supply_run(&mut self, shard: u16, height: u64, run: Run) {
        self.upload_run(shard, Some(height), &run);
        if self.uploads.avoided_shards.contains(&shard) {
            let run = BlockRun { height, run };
            self.send_request(self.coordinator, Request::ForwardRun { shard, run });
        }
    }

    pub(super) fn upload_run(
        &mut self,
        shard: u16,
        height: Option<u64>,
        run: &Run,
    ) -> RunDescriptor {
        let run = run.parse().expect("the block is valid");
        let (id, descriptor) = (self.allocate_request_id(), run.descriptor().clone());
        let request = ShardRequest::StoreRun { height, run };
        (self.outputs).push(ClientOutput::Upload { shard, id, request });
        descriptor
    }

    /// Cuts `block`, and sends its runs ahead of the request if the scenario draws that.
    pub(super) fn send_runs(
        &mut self,
        block: &Block,
        coverage: &mut Coverage,
    ) -> Result<SubmittedBlock, ApiError> {
        let (profile, random) = (self.scenario.client, &mut self.uploads.random);
        // The client libraries send whole blocks while the placement lists no shard.
        let has_no_shard = (profile
            .leader_poll_interval
            .and(self.uploads.last_placement.as_ref()))
        .is_some_and(|placement| placement.weights.is_empty());
        if random.draw_bool(profile.upload_probability) && !has_no_shard {
            coverage.count_event("client.uploaded_block");
            self.upload_block(block)
        } else if random.draw_bool(profile.forwarding_probability) {
            coverage.count_event("client.forwarded_block");
            self.forward_block(block)
        } else {
            let min_transactions = self.scenario.options.coordinator.min_slice_transactions;
            let cutter =
                RunCutter::new(self.scenario.topology.shard_count.into(), min_transactions);
            SubmittedBlock::from_runs(*block.context(), cutter.cut_block(block))
        }
    }

    /// Forwards random runs to random shards, usable or not.
    fn forward_block(&mut self, block: &Block) -> Result<SubmittedBlock, ApiError> {
        let (runs, height) = (self.uploads.cut_at_random(block), block.context().height);
        let mut manifest = Vec::new();
        for run in runs.iter().cloned() {
            let shard_count = self.scenario.topology.shard_count.into();
            let shard = self.uploads.random.draw_index(shard_count) as u16;
            manifest.push(ManifestRun::describe(&run, Some(shard))?);
            let run = BlockRun { height, run };
            self.send_request(self.coordinator, Request::ForwardRun { shard, run });
        }
        SubmittedBlock::from_manifest(*block.context(), &manifest, RunSource::Coordinator(runs))
    }

    /// Uploads the runs by the latest placement, and keeps them.
    fn upload_block(&mut self, block: &Block) -> Result<SubmittedBlock, ApiError> {
        let is_polling = self.scenario.client.leader_poll_interval.is_some();
        let placement = (self.uploads.placements.get(&self.coordinator))
            .or(self.uploads.last_placement.as_ref().filter(|_| is_polling))
            .cloned();
        let distribution = placement.as_ref().and_then(|it| it.distribute_block(block));
        let (shards, runs): (Vec<_>, _) = match (distribution, &placement) {
            (Some(runs), _) => runs.into_iter().unzip(),
            (None, Some(placement)) => (
                Vec::new(),
                placement
                    .create_cutter(block.as_bytes().len())
                    .cut_block(block),
            ),
            (None, None) => (Vec::new(), self.uploads.cut_at_random(block)),
        };
        let (weights, height) = (
            placement.unwrap_or_default().weights,
            block.context().height,
        );
        let unplaced_probability = self.scenario.client.unplaced_run_probability;
        let mut manifest = Vec::new();
        for (index, run) in runs.into_iter().enumerate() {
            let shard = shards
                .get(index)
                .copied()
                .or_else(|| self.uploads.scheduler.choose_shard(&weights))
                .filter(|_| !self.uploads.random.draw_bool(unplaced_probability));
            if let Some(shard) = shard {
                self.supply_run(shard, height, run.clone());
            }
            let entry = ManifestRun::describe(&run, shard)?;
            (self.uploads.runs).insert((height, entry.descriptor.digest()), run);
            manifest.push(entry);
        }
        self.poll_placement();
        SubmittedBlock::from_manifest(*block.context(), &manifest, RunSource::Sender)
    }

    /// Tells the standbys about a reset connection, if it was to the last known leader.
    pub(super) fn report_lost_leader(&mut self, coverage: &mut Coverage) {
        let leader = self.coordinator;
        let is_owned = |&epoch: &u64| get_epoch_owner(epoch) == NodeId::Coordinator(leader);
        if let Some(epoch) = self.uploads.epoch.filter(is_owned) {
            for standby in (0..self.scenario.topology.coordinator_count).filter(|&it| it != leader)
            {
                coverage.count_event("client.takeover_request");
                self.send_request(standby, Request::TakeOver { epoch });
            }
        }
    }

    /// Keeps one `GetPlacement` open at the current coordinator while the client holds runs.
    pub(super) fn poll_placement(&mut self) {
        let (uploads, coordinator) = (&mut self.uploads, self.coordinator);
        let acknowledged = ..(self.acknowledged_height + 1, Hash::ZERO);
        (uploads.runs.extract_if(acknowledged, |_, _| true)).for_each(drop);
        if !uploads.runs.is_empty() && !uploads.polls.contains_key(&coordinator) {
            let known_revision = (uploads.placements.get(&coordinator)).map_or(0, |it| it.revision);
            let id = self.send_request(coordinator, Request::GetPlacement { known_revision });
            self.uploads.polls.insert(coordinator, id);
        }
    }

    /// Serves the requested runs if `id` is a `GetPlacement`. After a failure, the next tick polls.
    pub(super) fn handle_placement(
        &mut self,
        id: RequestId,
        result: Option<&ApiResult>,
        coverage: &mut Coverage,
    ) {
        let polls = &mut self.uploads.polls;
        let Some((coordinator, _)) = polls.extract_if(.., |_, poll| *poll == id).next() else {
            return;
        };
        let Some(Ok(Response::Placement(placement))) = result else {
            self.uploads.placements.remove(&coordinator);
            return;
        };
        self.uploads.epoch = self.uploads.epoch.max(Some(placement.epoch));
        for request in &placement.requested_runs {
            if let Some(run) = self.uploads.runs.get(&(request.height, request.digest))
                && (self.uploads.served_requests).insert((placement.epoch, request.id))
            {
                coverage.count_event("client.supplied_run");
                self.supply_run(request.shard, request.height, run.clone());
            }
        }
        (self.uploads.placements).insert(coordinator, placement.clone());
        self.uploads.last_placement = Some(placement.clone());
        self.poll_placement();
    }
}
