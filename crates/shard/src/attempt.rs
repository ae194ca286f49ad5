//! The state of one attempt on one shard. The fence owns it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use kiroa_planner::TaskId;
use kiroa_protocol::{
    Body, ChainForecast, Envelope, JobClass, LiveAttempt, Message, Outbox, OutputPart,
    PackedContribution, PartitionReplicas, ReadId, ReadRefusal, SERIAL_SLICE, SliceFailure,
    SliceProgress, Stage, Tag, Timestamp, VerificationStep, get_epoch_owner,
};
use kiroa_types::{Hash, KeyList, NodeId, RuntimePanic, Topology, ValueList, catch_runtime_panic};

use crate::{
    DependencyMessage, ExecutionError, ExecutorInput, Progress, RequestTemplate, Shard,
    ShardCompletion, SliceContext, SliceExecutor,
    counters::Counters,
    early_reads::RetentionWait,
    exchange::{Exchange, Receipt},
    execution::{
        ChangedKeys, MISSING_TEMPLATE_ROUND, SHORT_REQUEST_ROUND, TEMPLATE_REQUEST_ROUND,
        attach_template,
    },
    outputs::{RetainedKeys, pack_outputs, push_retained_keys},
    prefetch::{HedgePolicy, PartitionRead},
    preparation::{Preparations, StoredKeys},
    serial_work::SerialWork,
    shard::Completion,
    shared_verification::{SharedVerification, SharingContext},
    templates::TemplateStore,
    verification::Verification,
    verification_meter::VerificationMeter,
};

/// The state that all attempts of a shard share.
pub(crate) struct Environment {
    pub(crate) topology: Topology,
    /// From the heartbeat with the current live attempts; empty before the first.
    pub(crate) partitions: Arc<[PartitionReplicas]>,
    pub(crate) unreachable: BTreeSet<NodeId>,
    /// The replicas whose records are on disk.
    pub(crate) key_subscribers: BTreeSet<NodeId>,
    /// The newest one of the fence's epoch.
    pub(crate) forecast: Option<ChainForecast>,
    pub(crate) templates: TemplateStore,
    pub(crate) hedge_policy: HedgePolicy,
    pub(crate) verification_meter: VerificationMeter,
    pub(crate) sharing: Arc<SharingContext>,
    pub(crate) counters: Counters,
}

impl Environment {
    /// Returns whether `predicate` holds for a majority of the voters of `partition`, or those are
    /// unknown.
    pub(crate) fn has_majority(&self, partition: u16, predicate: impl Fn(NodeId) -> bool) -> bool {
        self.partitions
            .get(usize::from(partition))
            .is_none_or(|replicas| {
                replicas.has_majority(|replica| predicate(NodeId::State { partition, replica }))
            })
    }
}

/// What a handler needs in order to act for one attempt.
pub(crate) struct Scope<'a> {
    pub(crate) now: Timestamp,
    pub(crate) live: &'a LiveAttempt,
    pub(crate) environment: &'a mut Environment,
    pub(crate) outbox: &'a mut Outbox<Shard>,
}

impl Scope<'_> {
    pub(crate) fn send_body(&mut self, peer: NodeId, body: Body) {
        self.outbox
            .send_message(peer, Envelope::new(self.live.get_tag(), body));
    }

    pub(crate) fn record_stage(&mut self, stage: Stage) {
        self.outbox.record_stage(self.live.session, stage);
    }

    /// Returns the coordinator that issued the attempt.
    pub(crate) fn get_coordinator(&self) -> NodeId {
        get_epoch_owner(self.live.attempt.epoch)
    }

    pub(crate) fn report_failure(&mut self, slice: u16, failure: SliceFailure) {
        self.environment.counters.failed_slices += 1;
        self.send_body(self.get_coordinator(), Body::Failed { slice, failure });
    }

    /// Returns the failure that reports `error` in the current protocol.
    pub(crate) fn convert_error(&self, error: ExecutionError) -> SliceFailure {
        match error {
            ExecutionError::RuntimePanic(_) if self.outbox.get_protocol_version() >= 7 => {
                SliceFailure::RuntimePanic
            }
            _ => SliceFailure::InvalidInput,
        }
    }

    /// Sends `read` of `slice` to its next replica.
    fn hedge_read(&mut self, slice: u16, read: &mut PartitionRead) {
        let (unreachable, backlogs) = (&self.environment.unreachable, self.outbox.backlogs());
        let request = read.start_request(self.now, unreachable, backlogs);
        self.send_hedge(slice, read, request);
    }

    fn send_hedge(&mut self, slice: u16, read: &PartitionRead, request: Option<(NodeId, u8)>) {
        if let Some((peer, retry)) = request {
            self.environment.counters.read_hedges += 1;
            self.send_read(peer, ReadId { slice, retry }, read);
        }
    }

    fn send_read(&mut self, peer: NodeId, id: ReadId, read: &PartitionRead) {
        let (version, keys) = (self.live.read_version, read.keys.clone());
        let is_subscribed = self.environment.key_subscribers.contains(&peer);
        let body = match read.credited_keys.clone().filter(|_| is_subscribed) {
            Some(credited_keys) => {
                self.environment.counters.paged_reads += 1;
                Body::PagedReadRequest {
                    id,
                    version,
                    keys,
                    credited_keys,
                }
            }
            None => Body::ReadRequest { id, version, keys },
        };
        self.send_body(peer, body);
    }

    /// Lets the subscribed replicas of `read` open `changed` while the slice executes, so that a
    /// quorum does not wait for its disks again after the output. If the replica that answers the
    /// read is one of them, it alone reads its disk, and sends the buckets to the others.
    fn send_changed_keys(&mut self, read: &PartitionRead, changed: &ChangedKeys) {
        let (environment, height) = (&self.environment, self.live.session.height);
        let reader = (read.get_target(0)).filter(|it| environment.key_subscribers.contains(it));
        if reader.is_some() && read.credited_keys.is_some() {
            return;
        }
        for peer in read.iter_nodes() {
            if environment.key_subscribers.contains(&peer)
                && reader.is_none_or(|reader| reader == peer)
                && !environment.unreachable.contains(&peer)
                && let Some(keys) = changed.select_keys(reader.is_some())
            {
                self.outbox
                    .send_message(peer, Message::OpenKeys { height, keys });
            }
        }
    }

    /// Sends the initial requests of `read`, by digest if its keys are `stored`. The other replicas
    /// are then asked to retain those for the output.
    ///
    /// If `is_parent_committed`, latency matters more than throughput, and two replicas are read. The
    /// block then waits for no slow replica or late message, and a majority gets outputs with indexes
    /// for keys. A paged replica has no disk reads to spare. See `journal/peak-latency.md`.
    fn start_read(
        &mut self,
        slice: u16,
        read: &mut PartitionRead,
        stored: Option<&StoredKeys>,
        is_parent_committed: bool,
    ) {
        let environment = &self.environment;
        let is_paged = read
            .iter_nodes()
            .any(|it| environment.key_subscribers.contains(&it));
        read.is_paged = is_paged;
        let is_duplicated = is_parent_committed && !is_paged;
        let readers =
            read.start_initial_requests(self.now, &environment.unreachable, is_duplicated);
        let Some(stored) = stored else {
            for (peer, retry) in readers {
                self.send_read(peer, ReadId { slice, retry }, read);
            }
            return;
        };
        for peer in read.iter_nodes() {
            let (retry, read_count) = match readers.iter().find(|it| it.0 == peer) {
                Some(&(_, retry)) => (retry, read.keys.len() as u32),
                None => (ReadId::RETENTION, 0),
            };
            let request = Body::StoredReadRequest {
                id: ReadId { slice, retry },
                version: self.live.read_version,
                digest: stored.digest,
                read_count,
            };
            self.send_body(peer, request);
        }
    }
}

/// One slice that this shard executes.
#[derive(Default)]
pub(crate) struct SliceState {
    /// Set until the slice's run arrives.
    awaited_context: Option<Arc<SliceContext>>,
    /// `None` until then, and while a job has it.
    executor: Option<Box<SliceExecutor>>,
    /// Holding it keeps the run in the store's count while the executor has its transactions.
    run: Option<Arc<Verification>>,
    /// Inputs that the executor has not received yet.
    inputs: Vec<ExecutorInput>,
    /// `None` once the verdicts are an input.
    verification: Option<Arc<Verification>>,
    /// One for each partition, from the summary on.
    reads: Vec<PartitionRead>,
    /// Whether the values of `reads` are an input.
    is_prefetched: bool,
    /// By partition, the keys that its replicas got ahead of ordering; empty if none did.
    stored_keys: Vec<Option<StoredKeys>>,
    /// By partition, the keys and their values that were read ahead of ordering, until the summary.
    early_values: Vec<Option<(KeyList, ValueList)>>,
    retention_wait: RetentionWait,
    /// The keys to which the output may refer.
    retained_keys: Vec<RetainedKeys>,
    /// The template of a short request, until a serial executor has asked for it.
    template: Option<Arc<RequestTemplate>>,
    /// The completed jobs, without those of `verification`.
    job_count: u64,
}

impl SliceState {
    fn describe_progress(&self) -> SliceProgress {
        match &self.executor {
            _ if self.awaited_context.is_some() => SliceProgress::AwaitingRun,
            Some(executor) if self.verification.is_none() => executor.describe_progress(),
            _ => SliceProgress::Computing,
        }
    }

    /// Starts the `reads` of `slice`, by partition, as far as it has no early values.
    fn start_reads(
        &mut self,
        slice: u16,
        (reads, changed_keys): (Vec<KeyList>, &[ChangedKeys]),
        (exchange, (is_read_version_staged, is_parent_committed)): (&Exchange, (bool, bool)),
        scope: &mut Scope<'_>,
    ) {
        for (partition, keys) in (0..).zip(reads) {
            let advised = (exchange.assignment())
                .and_then(|assignment| assignment.read_replicas.get(usize::from(partition)));
            let advised = advised.map_or(&[][..], Vec::as_slice);
            let replicas = &scope.environment.partitions[usize::from(partition)];
            let mut read = PartitionRead::new(partition, keys, replicas, advised, slice.into());
            if let Some(early) = self.early_values.get_mut(usize::from(partition))
                && !read.keys.is_empty()
            {
                let counters = &mut scope.environment.counters;
                let has_same_keys = |(keys, _): &(KeyList, _)| {
                    std::ptr::eq(keys.as_keys(), read.keys.as_keys()) || *keys == read.keys
                };
                read.values = early.take().filter(has_same_keys).map(|it| it.1);
                counters.early_read_hits += u64::from(read.values.is_some());
                counters.early_read_misses += u64::from(read.values.is_none());
                counters.prefetched_keys += read.values.as_ref().map_or(0, |it| it.len() as u64);
            }
            if is_read_version_staged {
                read.start_timer(scope.now);
            }
            let stored = self
                .stored_keys
                .get(usize::from(partition))
                .and_then(Option::as_ref);
            if stored.is_some() && read.values.is_some() && !read.keys.is_empty() {
                let environment = &scope.environment;
                let replicas =
                    (read.iter_nodes()).filter(|it| !environment.unreachable.contains(it));
                let deadline = scope.now + environment.hedge_policy.min_delay;
                self.retention_wait.add_replicas(replicas, deadline);
            }
            let changed = changed_keys.get(usize::from(partition));
            let changed = changed.filter(|_| stored.is_none());
            read.credited_keys = changed
                .filter(|_| scope.outbox.get_protocol_version() >= 7)
                .and_then(|it| it.select_keys(true));
            scope.start_read(slice, &mut read, stored, is_parent_committed);
            if let Some(changed) = changed {
                scope.send_changed_keys(&read, changed);
            }
            self.reads.push(read);
        }
    }

    /// Passes on the inputs that have become complete, and starts a job if there is work.
    fn advance_slice(&mut self, slice: u16, scope: &mut Scope<'_>) {
        if self.verification.take_if(|it| it.has_panicked()).is_some() {
            // Without verdicts, the slice has no output.
            scope.report_failure(slice, scope.convert_error(RuntimePanic.into()));
        }
        if let Some(verdicts) = (self.verification.as_ref()).and_then(|it| it.collect_verdicts()) {
            self.job_count += (self.verification.take()).map_or(0, |it| it.count_verified_chunks());
            self.inputs.push(ExecutorInput::Verdicts(verdicts));
            let meter = &scope.environment.verification_meter;
            let body = Body::Verified {
                slice,
                transaction_nanoseconds: meter.compute_transaction_nanoseconds(),
            };
            scope.send_body(scope.get_coordinator(), body);
            scope.record_stage(Stage::Verified);
        }
        if !self.is_prefetched
            && !self.reads.is_empty()
            && self.reads.iter().all(|read| read.values.is_some())
        {
            self.is_prefetched = true;
            let values = self
                .reads
                .iter_mut()
                .flat_map(|read| &mut read.values)
                .map(std::mem::take);
            self.inputs.push(ExecutorInput::Values(values.collect()));
            scope.record_stage(Stage::Prefetched);
        }
        if let Some(executor) = &mut self.executor {
            (self.inputs.drain(..)).for_each(|input| executor.push_input(input));
        }
        let is_retention_awaited = self.retention_wait.get_deadline().is_some();
        let is_ready = |executor: &mut Box<SliceExecutor>| {
            executor.is_runnable() && !(is_retention_awaited && executor.has_output_before_reply())
        };
        if let Some(mut executor) = self.executor.take_if(is_ready) {
            let tag = scope.live.get_tag();
            let retained_keys = self.retained_keys.clone();
            let partitions = scope.environment.partitions.clone();
            let height = tag.session.height;
            let has_subscribers = !scope.environment.key_subscribers.is_empty();
            scope.outbox.run_job(JobClass::Slice { height }, move || {
                let mut result = catch_runtime_panic(|| executor.run_steps())
                    .unwrap_or_else(|it| Err(it.into()));
                let changed_keys = match &result {
                    Ok(progress) if has_subscribers && !progress.reads.is_empty() => {
                        executor.list_changed_keys()
                    }
                    _ => Vec::new(),
                };
                let contributions = result
                    .as_mut()
                    .map(|progress| std::mem::take(&mut progress.contributions));
                let outputs = pack_outputs(
                    &contributions.unwrap_or_default(),
                    &retained_keys,
                    &partitions,
                );
                ShardCompletion(Completion::Steps(Box::new(StepsCompletion {
                    tag,
                    slice,
                    executor,
                    result,
                    changed_keys,
                    outputs,
                })))
            });
        }
    }
}

/// The result of an executor's job.
pub(crate) struct StepsCompletion {
    pub(crate) tag: Tag,
    slice: u16,
    executor: Box<SliceExecutor>,
    result: Result<Progress, ExecutionError>,
    /// By partition, together with the reads; empty unless a replica has subscribed.
    changed_keys: Vec<ChangedKeys>,
    outputs: Vec<(NodeId, PackedContribution)>,
}

/// A shard's part of one attempt.
#[derive(Default)]
pub(crate) struct Attempt {
    pub(crate) exchange: Exchange,
    /// The slices that have not failed.
    slices: BTreeMap<u16, SliceState>,
    pub(crate) serial_work: SerialWork,
    shared_verification: SharedVerification,
    /// Whether there is evidence that replicas can answer at the read version. Until then a read
    /// may be parked, and a hedge would only be parked too.
    is_read_version_staged: bool,
    pub(crate) is_parent_committed: bool,
    /// The slices whose summary the coordinator does not need from this shard.
    pub(crate) summarized_slices: Vec<u16>,
}

impl Attempt {
    pub(crate) fn iter_progress(&self) -> impl Iterator<Item = (u16, SliceProgress)> {
        let serial_progress = self.serial_work.describe_progress(&self.exchange);
        (self.slices.iter())
            .map(|(&slice, state)| (slice, state.describe_progress()))
            .chain(serial_progress.map(|progress| (SERIAL_SLICE, progress)))
    }

    /// Returns the number of completed jobs that its slices and its serial work have needed.
    pub(crate) fn count_jobs(&self) -> u64 {
        let count_slice_jobs = |state: &SliceState| {
            state.job_count
                + (state.verification.as_ref()).map_or(0, |it| it.count_verified_chunks())
        };
        self.slices.values().map(count_slice_jobs).sum::<u64>() + self.serial_work.job_count()
    }

    /// Adds `slice`, which retains its inputs until [`Self::start_slices`] gives it its run.
    pub(crate) fn add_slice(&mut self, slice: u16, context: Arc<SliceContext>) {
        self.slices.entry(slice).or_insert_with(|| SliceState {
            awaited_context: Some(context),
            ..SliceState::default()
        });
    }

    /// Starts the slices that wait for the run with `digest`, and returns whether there were any.
    pub(crate) fn start_slices(
        &mut self,
        digest: &Hash,
        run: &Arc<Verification>,
        preparations: &mut Preparations,
        scope: &mut Scope<'_>,
    ) -> bool {
        let mut has_started = false;
        for (&slice, state) in &mut self.slices {
            let is_match = |context: &mut Arc<SliceContext>| {
                let placement = &context.placements[usize::from(slice)];
                placement.run_digest == *digest && run.matches_placement(placement)
            };
            let Some(context) = state.awaited_context.take_if(is_match) else {
                continue;
            };
            scope.record_stage(Stage::Assigned);
            let (mut classes, mut records) = (None, None);
            let declaration = preparations.take_batch(digest).map(|batch| {
                classes = batch.classes;
                records = batch.early_records.into_records(scope.live.session.height);
                scope.environment.counters.early_record_hits += u64::from(records.is_some());
                scope.environment.counters.prepared_slices += 1;
                state.stored_keys = batch.stored_keys;
                state.early_values = batch.early_reads.into_values(scope.live);
                let chain = self.exchange.assignment().and_then(|it| it.chain);
                state.template = (batch.template.zip(chain))
                    .and_then(|(template, chain)| template.select_for_chain(&chain));
                batch.declaration
            });
            let mut executor = SliceExecutor::new(context, slice as u8, run.transactions.clone())
                .with_declaration(declaration)
                .with_records(records)
                .with_template(state.template.clone());
            // A paged replica needs the changed keys, which the job of the summary lists.
            if self.summarized_slices.contains(&slice)
                && scope.environment.key_subscribers.is_empty()
                && let Some(reads) = classes.and_then(|classes| executor.skip_summary(classes))
            {
                scope.environment.counters.skipped_summaries += 1;
                scope.record_stage(Stage::Summarized);
                let flags = (self.is_read_version_staged, self.is_parent_committed);
                state.start_reads(slice, (reads, &[]), (&self.exchange, flags), scope);
            }
            (state.executor, state.verification) = (Some(Box::new(executor)), Some(run.clone()));
            state.run = Some(run.clone());
            state.advance_slice(slice, scope);
            // Under a backlog no shard is idle, and the runs of a whole block arrive together.
            if let Some(assignment) = self.exchange.assignment()
                && self.is_parent_committed
                && assignment.placements[usize::from(slice)].is_whole_batch
            {
                (self.shared_verification).request_help((slice, run), assignment, scope);
            }
            has_started = true;
        }
        has_started
    }

    /// Handles `step` of `slice` from the shard `sender`. A request can overtake the assignment.
    pub(crate) fn handle_verification_step(
        &mut self,
        (sender, slice, step): (u16, u16, VerificationStep),
        scope: &mut Scope<'_>,
    ) {
        let Some(assignment) = self.exchange.assignment() else {
            if step == VerificationStep::Request {
                let body = Body::Verification { slice, step };
                self.exchange.defer_message(NodeId::Shard(sender), body, 0);
            }
            return;
        };
        let is_idle =
            (self.slices.values()).all(|it| it.run.is_some() && it.verification.is_none());
        (self.shared_verification).handle_step((sender, slice, step), (assignment, is_idle), scope);
        self.advance_slices(scope);
    }

    pub(crate) fn iter_reads(&self) -> impl Iterator<Item = &PartitionRead> {
        self.slices.values().flat_map(|state| &state.reads)
    }

    fn iter_reads_mut(&mut self) -> impl Iterator<Item = (u16, &mut PartitionRead)> {
        (self.slices.iter_mut())
            .flat_map(|(&slice, state)| state.reads.iter_mut().map(move |read| (slice, read)))
    }

    pub(crate) fn advance_slices(&mut self, scope: &mut Scope<'_>) {
        for (&slice, state) in &mut self.slices {
            state.advance_slice(slice, scope);
        }
    }

    fn fail_slice(&mut self, slice: u16, scope: &mut Scope<'_>) {
        self.slices.remove(&slice);
        scope.report_failure(slice, SliceFailure::InvalidInput);
    }

    /// Starts the hedge timers of current and future reads.
    pub(crate) fn mark_read_version_staged(&mut self, now: Timestamp) {
        if !std::mem::replace(&mut self.is_read_version_staged, true) {
            (self.iter_reads_mut()).for_each(|(_, read)| read.start_timer(now));
        }
    }

    /// Passes the first copy of a message from a host of `source` to `destination`.
    pub(crate) fn handle_dependency(
        &mut self,
        key @ (source, destination, round): (u16, u16, u8),
        payload: Bytes,
        scope: &mut Scope<'_>,
    ) {
        match self.exchange.record_payload(key, &payload) {
            Receipt::First => {
                scope.environment.counters.dependency_messages_received += 1;
                let input = match u8::try_from(source) {
                    Ok(slice) => ExecutorInput::Dependency {
                        source: TaskId { round, slice },
                        payload,
                    },
                    Err(_) if round == MISSING_TEMPLATE_ROUND => {
                        return self.supply_template(destination, scope);
                    }
                    Err(_) => ExecutorInput::SerialReply(payload),
                };
                // A request stays in the exchange until it is next in the chain.
                self.handle_input(destination, input, scope)
            }
            Receipt::Copy => {}
            Receipt::Divergent => scope.report_failure(destination, SliceFailure::Divergence),
            Receipt::AboveLimit => self.fail_slice(destination, scope),
        }
    }

    /// Repeats the short request of `slice` with its template, once a serial executor has asked for
    /// that. The question can precede the request if the slice has another host.
    fn supply_template(&mut self, slice: u16, scope: &mut Scope<'_>) {
        let exchange = &mut self.exchange;
        if (exchange.find_payload((SERIAL_SLICE, slice, MISSING_TEMPLATE_ROUND))).is_some()
            && let Some(request) =
                exchange.find_sent_payload((slice, SERIAL_SLICE, SHORT_REQUEST_ROUND))
            && let Some(template) = self
                .slices
                .get_mut(&slice)
                .and_then(|it| it.template.take())
        {
            let message = DependencyMessage {
                destination: SERIAL_SLICE,
                round: TEMPLATE_REQUEST_ROUND,
                payload: attach_template(request, &template),
            };
            exchange.send_message(slice, message, scope);
        }
    }

    /// Passes a program or a dependency message to `slice`, unless it has failed.
    pub(crate) fn handle_input(&mut self, slice: u16, input: ExecutorInput, scope: &mut Scope<'_>) {
        let Some(state) = self.slices.get_mut(&slice) else {
            return;
        };
        state.inputs.push(input);
        state.advance_slice(slice, scope);
    }

    /// Handles a reply from `replica` of `partition`, if it answers an open request to that replica.
    pub(crate) fn handle_read_reply(
        &mut self,
        (partition, replica): (u16, u16),
        id: ReadId,
        values: Result<ValueList, ReadRefusal>,
        scope: &mut Scope<'_>,
    ) {
        let from = NodeId::State { partition, replica };
        let Some(state) = self.slices.get_mut(&id.slice) else {
            return;
        };
        let Some(read) = state.reads.get_mut(usize::from(partition)) else {
            return;
        };
        let stored = (state
            .stored_keys
            .get(usize::from(partition))
            .and_then(Option::as_ref))
        .filter(|_| id.retry == ReadId::RETENTION || read.is_initial(id.retry));
        if id.retry == ReadId::RETENTION {
            if let Some(stored) = stored.filter(|_| values.is_ok()) {
                push_retained_keys(&mut state.retained_keys, (partition, replica), &stored.keys);
            }
            state.retention_wait.remove_replica(from);
            return state.advance_slice(id.slice, scope);
        }
        if read.get_target(id.retry) != Some(from) {
            return;
        }
        let keys = stored.map_or(&read.keys, |stored| &stored.keys);
        if values.is_ok() {
            push_retained_keys(&mut state.retained_keys, (partition, replica), keys);
        }
        let environment = &mut *scope.environment;
        let is_key_miss = stored.is_some() && values == Err(ReadRefusal::UnknownKeys);
        environment.counters.stored_key_misses += u64::from(is_key_miss);
        if read.values.is_some() {
            return;
        }
        match values {
            Ok(values) if values.len() == read.keys.len() => {
                environment.counters.prefetched_keys += values.len() as u64;
                environment.counters.stored_reads += u64::from(stored.is_some());
                read.complete_read(scope.now, id.retry, values, &mut environment.hedge_policy);
                state.advance_slice(id.slice, scope);
                self.mark_read_version_staged(scope.now);
            }
            Ok(_) => self.fail_slice(id.slice, scope),
            // Every later request carries its keys.
            Err(_) if is_key_miss => {
                read.record_key_miss(id.retry);
                scope.hedge_read(id.slice, read);
            }
            Err(_) => {
                if read.handle_failure(scope.now, from, &environment.unreachable) {
                    scope.hedge_read(id.slice, read);
                }
            }
        }
    }

    /// Moves the reads that await the unreachable `peer` to other replicas.
    pub(crate) fn handle_unreachable(&mut self, peer: NodeId, scope: &mut Scope<'_>) {
        for (slice, read) in self.iter_reads_mut() {
            if read.handle_failure(scope.now, peer, &scope.environment.unreachable) {
                scope.hedge_read(slice, read);
            }
        }
    }

    pub(crate) fn iter_retention_deadlines(&self) -> impl Iterator<Item = Timestamp> {
        (self.slices.values()).filter_map(|state| state.retention_wait.get_deadline())
    }

    pub(crate) fn hedge_late_reads(&mut self, scope: &mut Scope<'_>) {
        for (&slice, state) in &mut self.slices {
            if state.retention_wait.expire_wait(scope.now) {
                state.advance_slice(slice, scope);
            }
        }
        for (slice, read) in self.iter_reads_mut() {
            let deadline = read.get_deadline(&scope.environment.hedge_policy);
            if deadline.is_some_and(|deadline| deadline <= scope.now) {
                let Environment {
                    unreachable,
                    hedge_policy,
                    ..
                } = scope.environment;
                let backlogs = scope.outbox.backlogs();
                let request =
                    read.start_late_request(scope.now, unreachable, backlogs, hedge_policy);
                scope.send_hedge(slice, read, request);
            }
        }
    }

    /// Sends what a job produced and returns the executor to its slice.
    pub(crate) fn handle_steps(&mut self, completion: StepsCompletion, scope: &mut Scope<'_>) {
        let slice = completion.slice;
        let Some(state) = self.slices.get_mut(&slice) else {
            return;
        };
        state.job_count += 1;
        let mut progress = match completion.result {
            Ok(progress) => progress,
            Err(error) => {
                self.slices.remove(&slice);
                return scope.report_failure(slice, scope.convert_error(error));
            }
        };
        if let Some(summary) = progress.summary.take() {
            let body = Body::Summary {
                slice,
                summary,
                run_bytes: state.run.as_ref().map_or(0, |run| run.run_bytes),
            };
            if !self.summarized_slices.contains(&slice) {
                scope.send_body(scope.get_coordinator(), body);
            }
            scope.record_stage(Stage::Summarized);
        }
        let reads = (
            std::mem::take(&mut progress.reads),
            &completion.changed_keys[..],
        );
        let flags = (self.is_read_version_staged, self.is_parent_committed);
        state.start_reads(slice, reads, (&self.exchange, flags), scope);
        send_results(
            slice,
            progress,
            completion.outputs,
            &mut self.exchange,
            scope,
        );
        state.executor = Some(completion.executor);
        state.advance_slice(slice, scope);
        self.supply_template(slice, scope);
    }
}

/// Sends the dependency messages of `progress`, and `outputs`.
fn send_results(
    slice: u16,
    progress: Progress,
    outputs: Vec<(NodeId, PackedContribution)>,
    exchange: &mut Exchange,
    scope: &mut Scope<'_>,
) {
    scope.environment.counters.executed_transactions += progress.executed_count as u64;
    for message in progress.messages {
        exchange.send_message(slice, message, scope);
    }
    if outputs.iter().any(|(_, it)| it.part != OutputPart::Early) {
        scope.record_stage(Stage::Executed);
    }
    for (replica, output) in outputs {
        scope.send_body(replica, Body::Output(output));
    }
}
