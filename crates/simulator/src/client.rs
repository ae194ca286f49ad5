//! The simulated consensus: it orders blocks, submits them and resubmits after every failure.

mod crashes;
mod queries;
mod speculation;
mod streams;
mod uploads;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kiroa_protocol::{
    RequestId, Timestamp,
    api::{ApiError, BatchReference, ClusterStatus, Request, Response, RunSource, SubmittedBlock},
    get_epoch_owner,
};
use kiroa_shard::ShardRequest;
use kiroa_types::{Block, Hash, Header, NodeId, Run, StateVersion};

use self::{streams::Streams, uploads::Uploads};
use crate::{
    Scenario,
    checker::{ApiResult, Checker},
    random::{Random, millis},
    report::{CheckResult, require, violation},
};

/// After this time without a final block, the next tick decides one instead of speculating.
/// Otherwise a client with a long interval can miss the progress deadline by itself.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(15);

/// A request for the simulator to deliver.
pub(crate) enum ClientOutput {
    Request {
        coordinator: u16,
        id: RequestId,
        request: Request,
    },
    Upload {
        shard: u16,
        id: RequestId,
        request: ShardRequest,
    },
}

impl ClientOutput {
    /// Returns whether it carries a run that travels apart from its block.
    pub(crate) fn is_run(&self) -> bool {
        matches!(
            self,
            Self::Upload { .. }
                | Self::Request {
                    request: Request::ForwardRun { .. },
                    ..
                }
        )
    }

    /// Returns the size of the transactions that travel with the request.
    pub(crate) fn count_bytes(&self) -> usize {
        match self {
            Self::Upload {
                request: ShardRequest::StoreRun { run, .. },
                ..
            } => run.byte_count(),
            Self::Request {
                request: Request::Submit { block, .. } | Request::Speculate { block, .. },
                ..
            } => match &block.source {
                RunSource::Coordinator(runs) => runs.iter().map(Run::count_bytes).sum(),
                RunSource::Sender | RunSource::Preloaded => 0,
            },
            Self::Request { .. } => 0,
        }
    }
}

pub(crate) struct Client<'a> {
    scenario: &'a Scenario,
    random: Random,
    uploads: Uploads,
    streams: Streams,
    coordinator: u16,
    /// The highest epoch in which a poll found an active coordinator.
    leader_epoch: u64,
    /// The versions of the final blocks, indexed by height.
    chain: Vec<StateVersion>,
    /// The undecided proposals, each of which descends from the last of `chain`.
    proposals: Vec<StateVersion>,
    acknowledged_height: u64,
    /// The lowest height that has not been sent since the last failure.
    next_height: u64,
    /// The unanswered submissions since the last failure.
    submissions: Vec<RequestId>,
    /// As `submissions`, with those from before the last failure.
    unanswered_submissions: BTreeSet<RequestId>,
    /// The highest height that was ever submitted. A replaced block can lie above the last of `chain`.
    pub(crate) submitted_height: u64,
    /// The references of the blocks whose batches went to shards, by block hash.
    preloaded: BTreeMap<Hash, Vec<BatchReference>>,
    /// Whether the process has restarted, and found no coordinator to submit to since.
    is_waiting_for_leader: bool,
    /// Up to this height, a block is sent only after its parent was acknowledged.
    sequential_height: u64,
    /// No block is sent before this time.
    resume_at: Timestamp,
    /// The time of the last acknowledgement, or of the first submission after it.
    progress_at: Timestamp,
    failure_count: u32,
    /// The first request of the latest history.
    first_request_id: RequestId,
    last_request_id: RequestId,
    /// No block is built above this height.
    pub(crate) max_height: u64,
    /// The latest status from an active coordinator.
    pub(crate) status: Option<ClusterStatus>,
    pub(crate) outputs: Vec<ClientOutput>,
}

impl<'a> Client<'a> {
    /// `history` holds the headers from genesis to the cluster's base.
    pub(crate) fn new(scenario: &'a Scenario, history: &[Header]) -> Self {
        let base_height = history.len() as u64 - 1;
        Self {
            scenario,
            random: Random::new(scenario.seed, 2),
            uploads: Uploads::new(scenario.seed),
            streams: Streams::default(),
            coordinator: 0,
            leader_epoch: 0,
            chain: history.iter().map(|header| header.version).collect(),
            proposals: Vec::new(),
            acknowledged_height: base_height,
            next_height: base_height + 1,
            submissions: Vec::new(),
            unanswered_submissions: BTreeSet::new(),
            submitted_height: base_height,
            preloaded: BTreeMap::new(),
            is_waiting_for_leader: false,
            sequential_height: 0,
            resume_at: Timestamp::ZERO,
            progress_at: Timestamp::ZERO,
            failure_count: 0,
            first_request_id: 0,
            last_request_id: 0,
            max_height: u64::MAX,
            status: None,
            outputs: Vec::new(),
        }
    }

    pub(crate) fn acknowledged_height(&self) -> u64 {
        self.acknowledged_height
    }

    /// Returns the version of the last final block.
    pub(crate) fn get_tip(&self) -> StateVersion {
        self.chain[self.chain.len() - 1]
    }

    /// Returns whether the status reports a stall at a height whose block this client has dropped.
    pub(crate) fn is_stalled_above_tip(&self) -> bool {
        let problem = self.status.as_ref().and_then(|it| it.problem.as_ref());
        matches!(problem, Some(&ApiError::Stalled { height, .. }) if height > self.get_tip().height)
    }

    fn allocate_request_id(&mut self) -> RequestId {
        self.last_request_id += 1;
        self.last_request_id
    }

    fn send_request(&mut self, coordinator: u16, request: Request) -> RequestId {
        let id = self.allocate_request_id();
        self.outputs.push(ClientOutput::Request {
            coordinator,
            id,
            request,
        });
        id
    }

    pub(crate) fn request_status(&mut self) {
        for coordinator in 0..self.scenario.topology.coordinator_count {
            self.send_request(coordinator, Request::GetStatus);
        }
    }

    /// Performs the next random action.
    pub(crate) fn handle_tick(&mut self, now: Timestamp, checker: &mut Checker) -> CheckResult {
        if self.is_waiting_for_leader {
            self.request_status();
            return Ok(());
        }
        let profile = self.scenario.client;
        if !self.submissions.is_empty() && now >= self.progress_at + profile.timeout {
            checker.coverage.count_event("client.timeout");
            self.restart_submissions(now, true, checker)?;
        }
        let height = self.get_tip().height;
        if height < self.max_height && height - self.acknowledged_height < profile.window {
            let is_block_due =
                height == self.acknowledged_height && now >= self.progress_at + MAX_IDLE_DURATION;
            if self.random.draw_bool(profile.speculation_probability) && !is_block_due {
                self.act_on_proposals(now, checker)?;
            } else {
                let count = self.random.choose_item(&[1, 1, 1, 1, 1, 1, 1, 3]);
                for _ in 0..count.max(profile.burst_length.min(self.max_height - height)) {
                    self.decide_block(now, checker)?;
                }
            }
        }
        if self.random.draw_bool(profile.query_probability) {
            self.send_query(checker)?;
        }
        self.poll_placement();
        self.send_blocks(now, checker)
    }

    fn build_version(
        &mut self,
        parent: StateVersion,
        checker: &mut Checker,
    ) -> CheckResult<Option<StateVersion>> {
        let state = &checker.oracle.get_version(parent)?.state;
        let is_scheduled = checker.oracle.has_rules_2(u64::MAX);
        let block = (self.scenario.workload).build_block(state, is_scheduled, &mut self.random);
        if checker.oracle.has_rules_2(parent.height + 1) {
            checker.coverage.count_event("rules.block_of_version_2");
        }
        let transaction_count = block.as_ref().map_or(0, Block::transaction_count);
        (checker.coverage).add_count("run.ordered_transactions", transaction_count as u64);
        let byte_count = block.as_ref().map_or(0, |it| it.as_bytes().len());
        (checker.coverage).add_count("run.ordered_bytes", byte_count as u64);
        block
            .map(|block| checker.oracle.add_block(parent, block))
            .transpose()
    }

    fn decide_block(&mut self, now: Timestamp, checker: &mut Checker) -> CheckResult {
        let Some(version) = self.build_version(self.get_tip(), checker)? else {
            return Ok(());
        };
        checker.declare_final(version)?;
        self.chain.push(version);
        self.proposals.clear();
        if self
            .random
            .draw_bool(self.scenario.client.preload_probability)
        {
            let block_hash = checker.oracle.get_header(version)?.block_hash;
            let references = self.preload_batches(checker.oracle.get_block(&block_hash)?);
            // A preloaded block has at least one batch.
            if !references.is_empty() {
                self.preloaded.insert(block_hash, references);
            }
            // Without the delay, the block races with its batches.
            if (self.random).draw_bool(self.scenario.client.preload_lead_probability) {
                let delay = self.scenario.latency + self.scenario.client.preload_lead;
                self.resume_at = self.resume_at.max(now + delay);
            }
        }
        Ok(())
    }

    fn preload_batches(&mut self, block: &Block) -> Vec<BatchReference> {
        let preload_batch = |batch| {
            let shard = self.choose_preload_shard();
            let run = Run::from_batch(batch).expect("the block is valid");
            let descriptor = self.upload_run(shard, None, &run);
            BatchReference {
                digest: descriptor.digest(),
                transaction_count: descriptor.transaction_count(),
                shard,
            }
        };
        block.iter_batches().map(preload_batch).collect()
    }

    fn encode_block(
        &mut self,
        version: StateVersion,
        checker: &mut Checker,
    ) -> CheckResult<SubmittedBlock> {
        let block_hash = checker.oracle.get_header(version)?.block_hash;
        let block = checker.oracle.get_block(&block_hash)?;
        let block = match self.preloaded.get(&block_hash) {
            Some(batches) => {
                checker.coverage.count_event("client.preloaded_block");
                let probability = self.scenario.client.batch_manifest_probability;
                (self.uploads).describe_batches(block, batches, probability, &mut checker.coverage)
            }
            None => self.send_runs(block, &mut checker.coverage),
        };
        if self.preloaded.contains_key(&block_hash)
            && block
                .as_ref()
                .is_ok_and(|it| it.source == RunSource::Sender)
        {
            self.poll_placement();
        }
        let block =
            block.map_err(|error| violation!("P1", "a valid block was refused: {error}"))?;
        require!(
            block.hash == block_hash,
            "P1",
            "the runs of block {block_hash} compose to {}",
            block.hash
        );
        Ok(block)
    }

    fn send_submission(&mut self, now: Timestamp, request: Request) {
        if self.submissions.is_empty() {
            self.progress_at = now;
        }
        let id = self.send_request(self.coordinator, request);
        self.submissions.push(id);
        self.unanswered_submissions.insert(id);
        self.submitted_height = self.submitted_height.max(self.get_tip().height);
    }

    /// Returns when [`Self::send_blocks`] has work that only time delays.
    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        (self.next_height <= self.get_tip().height && self.is_next_block_permitted())
            .then_some(self.resume_at)
    }

    pub(crate) fn send_blocks(&mut self, now: Timestamp, checker: &mut Checker) -> CheckResult {
        while self.poll_timeout().is_some_and(|deadline| deadline <= now) {
            let mut block = self.encode_block(self.chain[self.next_height as usize], checker)?;
            // The lineage is left out where possible, because it would hide a defect of the streams.
            let parent = self.chain[self.next_height as usize - 1];
            if parent.height > self.acknowledged_height
                && self.streams.last_height() != Some(parent.height)
            {
                block.parent_lineage = Some(parent.lineage);
            }
            self.send_submission(
                now,
                Request::Submit {
                    block,
                    acknowledged_height: self.acknowledged_height,
                    stream: Some(self.streams.current()),
                },
            );
            self.streams
                .record_submission(self.last_request_id, self.next_height);
            self.next_height += 1;
        }
        Ok(())
    }

    /// Handles a response, or the reset of the connection if `result` is `None`.
    pub(crate) fn handle_response(
        &mut self,
        now: Timestamp,
        id: RequestId,
        result: Option<ApiResult>,
        checker: &mut Checker,
    ) -> CheckResult {
        self.streams.check_response(id, result.as_ref())?;
        self.handle_placement(id, result.as_ref(), &mut checker.coverage);
        let is_submission = self.unanswered_submissions.remove(&id);
        let is_latest = self.submissions.contains(&id);
        self.submissions.retain(|&other| other != id);
        match result {
            Some(Ok(Response::Status(status))) if status.is_active => {
                self.end_wait_for_leader(&status);
                self.follow_leader(now, status.epoch);
                self.status = Some(status)
            }
            _ if !is_submission => {}
            Some(Ok(Response::Result(result))) => {
                self.acknowledge_version(now, result.header.version, checker)?
            }
            Some(Err(ApiError::ConflictingBlock {
                height,
                existing,
                submitted,
            })) if self.is_unacknowledged(height, submitted, checker) => {
                self.restart_submissions(now, false, checker)?;
                self.truncate_chain(height - 1);
                let block = checker.oracle.get_block(&existing)?.clone();
                self.chain
                    .push(checker.oracle.add_block(self.get_tip(), block)?);
            }
            Some(Err(ApiError::BatchUnavailable { .. })) if !self.preloaded.is_empty() => {
                self.preloaded.clear();
                self.restart_submissions(now, false, checker)?;
            }
            _ if !is_latest => {}
            Some(Err(
                ApiError::UnknownVersion { .. }
                | ApiError::ConflictingBlock { .. }
                | ApiError::BatchUnavailable { .. }
                | ApiError::HeightGap { .. }
                | ApiError::Busy { .. },
            )) => {
                self.restart_submissions(now, false, checker)?;
            }
            None => {
                self.report_lost_leader(&mut checker.coverage);
                self.restart_submissions(now, true, checker)?
            }
            _ => self.restart_submissions(now, true, checker)?,
        }
        self.send_blocks(now, checker)
    }

    /// Resubmits at once to the owner of `epoch`, if this client polls and `epoch` is new.
    fn follow_leader(&mut self, now: Timestamp, epoch: u64) {
        if self.scenario.client.leader_poll_interval.is_some()
            && epoch > self.leader_epoch
            && let NodeId::Coordinator(owner) = get_epoch_owner(epoch)
        {
            (self.leader_epoch, self.coordinator) = (epoch, owner);
            self.submissions.clear();
            (self.next_height, self.resume_at) = (self.acknowledged_height + 1, now);
            self.failure_count = 0;
        }
    }

    fn truncate_chain(&mut self, height: u64) {
        self.chain.truncate(height as usize + 1);
        self.proposals.clear();
        self.next_height = self.next_height.min(height + 1);
    }

    /// A block that the client has replaced may still commit, and then becomes part of its chain.
    fn acknowledge_version(
        &mut self,
        now: Timestamp,
        version: StateVersion,
        checker: &Checker,
    ) -> CheckResult {
        if version.height <= self.acknowledged_height {
            return Ok(());
        }
        if self.chain.get(version.height as usize) != Some(&version) {
            self.truncate_chain(self.acknowledged_height);
            self.chain.extend(
                checker
                    .oracle
                    .list_path(self.acknowledged_height, version)?,
            );
        }
        self.acknowledged_height = version.height;
        self.next_height = self.next_height.max(version.height + 1);
        (self.progress_at, self.failure_count) = (now, 0);
        Ok(())
    }

    /// Returns whether `block_hash` is the client's unacknowledged block at `height`.
    fn is_unacknowledged(&self, height: u64, block_hash: Hash, checker: &Checker) -> bool {
        let version = self
            .chain
            .get(height as usize)
            .filter(|_| height > self.acknowledged_height);
        version.is_some_and(|&version| {
            checker
                .oracle
                .get_header(version)
                .is_ok_and(|header| header.block_hash == block_hash)
        })
    }

    /// Resubmits from the lowest unacknowledged height after a backoff.
    fn restart_submissions(
        &mut self,
        now: Timestamp,
        should_fail_over: bool,
        checker: &mut Checker,
    ) -> CheckResult {
        checker.coverage.count_event("client.resubmission");
        self.submissions.clear();
        let stream = self.streams.replace_stream();
        self.send_request(self.coordinator, Request::CloseStream { stream });
        self.next_height = self.acknowledged_height + 1;
        self.resume_at = now
            + self
                .random
                .draw_delay(millis(4 << self.failure_count.min(6)));
        self.failure_count += 1;
        if !should_fail_over || self.scenario.client.leader_poll_interval.is_some() {
            return Ok(());
        }
        self.coordinator = (self.coordinator + 1) % self.scenario.topology.coordinator_count;
        let tip_height = self.get_tip().height;
        let may_replace = self.acknowledged_height < tip_height && self.failure_count <= 3;
        if may_replace
            && self
                .random
                .draw_bool(self.scenario.client.replacement_probability)
        {
            checker.coverage.count_event("client.replaced_block");
            let height = self
                .random
                .draw_between(self.acknowledged_height, tip_height - 1);
            self.truncate_chain(height);
            self.decide_block(now, checker)?;
        }
        Ok(())
    }
}
