//! Performs the effects of an [`Endpoint`].
//!
//! The endpoint has no thread of its own. It is behind a mutex, and the thread that has an input
//! (a connection task, a worker, the timer task or an API call) handles it directly. Encoding,
//! encryption, socket writes and wakeups happen after the mutex is released.

use std::{
    collections::HashMap,
    error::Error,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    time::{Duration, Instant},
};

use kiroa_api::proto::{CoordinatorAddress, CoordinatorList};
use kiroa_config::{AUTHORITY_NAME, ClusterConfig};
use kiroa_protocol::{
    Effect, Endpoint, Frame, Generations, Job, JobClass, Machine, Metrics, RequestId, RunScheduler,
    Timestamp,
};
use kiroa_transport::{Faults, PreciseTimer, SendBatch, Transport};
use kiroa_types::NodeId;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, oneshot, watch},
};

use crate::{
    api::Sequencer, first_commit::FirstCommit, pools::Pools, process_metrics::ProcessMetrics,
    rules::OutdatedRules, slow_blocks::SlowBlockLog, telemetry::Telemetry,
};

/// A deadline that moves later by less than this leaves the timer alone: an early expiry is
/// harmless, and rarer than the system calls that it saves.
const REARM_THRESHOLD: Duration = Duration::from_millis(5);

/// An input that takes this long, its wait for the mutex included, shows a shortage of cores.
const CONTENTION_THRESHOLD: Duration = Duration::from_millis(10);
/// For this long afterwards, threads of low priority leave the mutex to the I/O threads.
const CONTENTION_MEMORY: Duration = Duration::from_secs(5);

pub(crate) type StopCause = Box<dyn Error + Send + Sync>;

/// The parts of a node that do not depend on its role.
pub(crate) struct Resources {
    pub(crate) transport: Arc<Transport>,
    pub(crate) runtime: Arc<dyn kiroa_types::Runtime>,
    pub(crate) pools: Pools,
    pub(crate) telemetry: Telemetry,
    pub(crate) slow_blocks: SlowBlockLog,
    pub(crate) process: ProcessMetrics,
    pub(crate) io_runtime: Handle,
    /// Parses and hashes arriving blocks, while the API's threads decrypt their next bytes.
    pub(crate) upload_runtime: Handle,
    /// Chooses the shards for the runs of arriving blocks; `None` if they are not forwarded.
    pub(crate) run_scheduler: Option<Mutex<RunScheduler>>,
    pub(crate) sequencer: Sequencer,
    /// Those of the loaded `cluster.toml`, for clients that have an older one.
    pub(crate) coordinators: Mutex<CoordinatorList>,
    pub(crate) first_commit: FirstCommit,
    /// The injected delays, which a shard also applies to uploads.
    pub(crate) faults: Faults,
    /// The last result of [`Machine::is_ready`].
    pub(crate) readiness: watch::Sender<bool>,
    pub(crate) stop_sender: mpsc::Sender<StopCause>,
}

/// The permit is held until the machine responds, even if the client has gone.
type PendingRequest<M> = (
    oneshot::Sender<<M as Machine>::Response>,
    Option<OwnedSemaphorePermit>,
);

struct Core<M: Machine> {
    endpoint: Endpoint<M>,
    pending_requests: HashMap<RequestId, PendingRequest<M>>,
    next_request_id: RequestId,
    armed_deadline: Option<Timestamp>,
    is_ready: bool,
}

impl<M: Machine> Core<M> {
    fn allocate_request_id(&mut self) -> RequestId {
        self.next_request_id += 1;
        self.next_request_id
    }
}

pub(crate) struct Driver<M: Machine> {
    core: Mutex<Core<M>>,
    origin: Instant,
    timer: PreciseTimer,
    /// Milliseconds from `origin` to the end of [`CONTENTION_MEMORY`].
    contended_until: AtomicU64,
    pub(crate) resources: Arc<Resources>,
}

impl<M: Machine> Driver<M> {
    /// Starts the timer task in the current tokio runtime.
    pub(crate) fn start(
        mut endpoint: Endpoint<M>,
        config: &ClusterConfig,
        resources: Arc<Resources>,
    ) -> io::Result<Arc<Self>> {
        endpoint.set_protocol_version(config.protocol_version);
        let core = Core {
            endpoint,
            pending_requests: HashMap::new(),
            next_request_id: 0,
            armed_deadline: None,
            is_ready: false,
        };
        let driver = Arc::new(Self {
            core: Mutex::new(core),
            origin: Instant::now(),
            timer: PreciseTimer::new()?,
            contended_until: AtomicU64::new(0),
            resources,
        });
        driver.update_membership(config);
        driver.update_generations(config);
        tokio::spawn(driver.clone().run_timer());
        Ok(driver)
    }

    async fn run_timer(self: Arc<Self>) {
        loop {
            self.process_input(|core, now| {
                core.armed_deadline = None;
                core.endpoint.handle_timeout(now);
            });
            self.timer.wait_for_expiry().await;
            // A deadline that is always due must not starve the other tasks.
            tokio::task::coop::consume_budget().await;
        }
    }

    pub(crate) fn handle_frames(self: &Arc<Self>, frames: &mut Vec<(NodeId, Frame)>) {
        for (peer, frame) in frames.extract_if(.., |(_, frame)| frame.trace.is_some()) {
            let message = frame.trace.expect("the filter selected it");
            self.resources.handle_trace_message(peer, *message);
        }
        self.process_input(|core, now| {
            for (peer, frame) in frames.drain(..) {
                core.endpoint.handle_frame(now, peer, frame);
            }
        });
    }

    pub(crate) fn handle_disconnect(self: &Arc<Self>, peer: NodeId) {
        self.process_input(|core, now| core.endpoint.handle_disconnect(now, peer));
    }

    pub(crate) fn handle_partial_frame(self: &Arc<Self>, peer: NodeId) {
        self.process_input(|core, now| core.endpoint.handle_partial_frame(now, peer));
    }

    pub(crate) fn handle_packet_loss(self: &Arc<Self>) {
        self.process_input(|core, now| core.endpoint.handle_packet_loss(now));
    }

    pub(crate) fn handle_stolen_time(self: &Arc<Self>, percent: u16) {
        self.process_input(|core, now| core.endpoint.handle_stolen_time(now, percent));
    }

    /// Passes `request` to the machine before returning, so successive calls keep their order.
    pub(crate) fn send_request(
        self: &Arc<Self>,
        request: M::Request,
        permit: Option<OwnedSemaphorePermit>,
    ) -> oneshot::Receiver<M::Response> {
        let (sender, receiver) = oneshot::channel();
        self.process_input(|core, now| {
            let id = core.allocate_request_id();
            core.pending_requests.insert(id, (sender, permit));
            core.endpoint.handle_request(now, id, request);
        });
        receiver
    }

    /// Like [`Self::send_request`] for a request whose response is not needed. The connections'
    /// tasks write the resulting frames, so the caller is not delayed by large ones.
    pub(crate) fn send_bulk_request(self: &Arc<Self>, request: M::Request) {
        let batch = self.resources.transport.begin_deferred_batch();
        self.process_batched_input(batch, |core, now| {
            let id = core.allocate_request_id();
            core.endpoint.handle_request(now, id, request);
        });
    }

    /// Tells the endpoint the transport's peers, and the machine the members of `config`.
    pub(crate) fn update_membership(self: &Arc<Self>, config: &ClusterConfig) {
        let peers = self.resources.transport.list_peers();
        let members = config.list_members();
        let coordinators = members.coordinators.iter().map(|&index| {
            let address = &config.nodes[&NodeId::Coordinator(index)];
            CoordinatorAddress {
                index: index.into(),
                host: address.host.clone(),
                port: address.port.into(),
            }
        });
        *self.resources.coordinators.lock() = CoordinatorList {
            revision: config.revision,
            coordinators: coordinators.collect(),
        };
        self.process_input(|core, now| {
            core.endpoint.set_peers(&peers);
            core.endpoint.handle_membership(now, members);
        });
    }

    /// Makes the node stop before the height of `outdated`. Returns false if it has reached that.
    pub(crate) fn set_outdated_rules(self: &Arc<Self>, outdated: Option<OutdatedRules>) -> bool {
        let (limit, mut is_set) = (outdated.map(|it| (it.height, it.into())), false);
        self.process_input(|core, _| is_set = core.endpoint.set_height_limit(limit));
        is_set
    }

    /// Tells the endpoint the revocations of `config`, which the transport must already enforce.
    pub(crate) fn update_generations(self: &Arc<Self>, config: &ClusterConfig) {
        let get_minimum = |name: &str| config.get_credential_record(name).min_generation;
        let nodes = [config.list_nodes(), config.list_removed_nodes()]
            .concat()
            .into_iter();
        let generations = Generations {
            own: (self.resources.transport.get_credentials().holder()).generation,
            authority_minimum: get_minimum(AUTHORITY_NAME),
            minimums: (nodes.map(|node| (node, get_minimum(&node.to_string())))).collect(),
        };
        self.process_input(|core, _| core.endpoint.set_generations(generations));
    }

    /// Makes the transport and the machine write `protocol_version`.
    pub(crate) fn set_protocol_version(self: &Arc<Self>, protocol_version: u16) {
        (self.resources.transport).set_protocol_version(protocol_version);
        self.process_input(|core, _| core.endpoint.set_protocol_version(protocol_version));
    }

    /// Returns the size of the bulk messages that `peer` has not acknowledged.
    pub(crate) fn count_backlog_bytes(&self, peer: NodeId) -> usize {
        self.core.lock().endpoint.backlogs().count_bytes(peer)
    }

    pub(crate) fn collect_metrics(&self) -> Metrics {
        let mut metrics = self.core.lock().endpoint.collect_metrics();
        self.resources.transport.collect_metrics(&mut metrics);
        self.resources.pools.collect_metrics(&mut metrics);
        metrics
    }

    fn process_input(self: &Arc<Self>, handle_input: impl FnOnce(&mut Core<M>, Timestamp)) {
        self.process_batched_input(self.resources.transport.begin_batch(), handle_input);
    }

    fn process_batched_input(
        self: &Arc<Self>,
        mut batch: SendBatch<'_>,
        handle_input: impl FnOnce(&mut Core<M>, Timestamp),
    ) {
        let (mut jobs, mut responses, mut stages) = (Vec::new(), Vec::new(), Vec::new());
        let start = self.origin.elapsed();
        let mut core = self.core.lock();
        let now = self.origin.elapsed();
        handle_input(&mut core, now);
        while let Some(effect) = core.endpoint.poll_effect() {
            match effect {
                Effect::Transmit { peer, frame } => batch.queue_frame(peer, frame),
                Effect::Run { class, job } => jobs.push((class, job)),
                Effect::Respond { id, response } => {
                    responses.extend(core.pending_requests.remove(&id).zip(Some(response)))
                }
                Effect::Trace { session, stage } => stages.push((session, stage)),
                Effect::Stop(cause) => drop(self.resources.stop_sender.send(cause)),
            }
        }
        self.rearm_timer(&mut core);
        let is_ready = core.endpoint.machine().is_ready();
        if std::mem::replace(&mut core.is_ready, is_ready) != is_ready {
            self.resources.readiness.send_replace(is_ready);
        }
        drop(core);
        let end = self.origin.elapsed();
        if end > start + CONTENTION_THRESHOLD {
            let until = (end + CONTENTION_MEMORY).as_millis() as u64;
            self.contended_until.store(until, Ordering::Relaxed);
        }
        for (class, job) in jobs {
            self.submit_job(class, job);
        }
        // Before the responses, so that a client that has its result also finds its trace.
        for (session, stage) in stages {
            let (resources, time) = (&self.resources, self.origin + now);
            if let Some(latency) = resources.telemetry.record_stage(session, stage, time) {
                resources.observe_commit(session.height, time, latency);
            }
        }
        for ((sender, _permit), response) in responses {
            drop(sender.send(response));
        }
        drop(batch);
    }

    fn rearm_timer(&self, core: &mut Core<M>) {
        let Some(deadline) = core.endpoint.poll_timeout() else {
            return;
        };
        if core
            .armed_deadline
            .is_none_or(|armed| deadline < armed || deadline - armed > REARM_THRESHOLD)
            && let Some(instant) = self.origin.checked_add(deadline)
        {
            core.armed_deadline = Some(deadline);
            self.timer.set_deadline(instant);
        }
    }

    /// Returns whether a thread of low priority should pass its input to an I/O thread. That costs
    /// a wakeup, but under contention the thread could be preempted for long while it has the mutex.
    pub(crate) fn is_contended(&self) -> bool {
        self.origin.elapsed().as_millis() < self.contended_until.load(Ordering::Relaxed).into()
    }

    fn submit_job(self: &Arc<Self>, class: JobClass, job: Job<M>) {
        let driver = self.clone();
        let task = move || {
            let completion = job();
            let is_handed_over = match class {
                JobClass::Log => false,
                JobClass::Critical | JobClass::Slice { .. } | JobClass::Disk { .. } => {
                    driver.is_contended()
                }
                JobClass::Bulk { .. } | JobClass::Background | JobClass::Query => true,
            };
            if is_handed_over {
                let io_runtime = driver.resources.io_runtime.clone();
                io_runtime.spawn(async move { driver.handle_completion(completion) });
            } else {
                driver.handle_completion(completion);
            }
        };
        self.resources.pools.submit_task(class, Box::new(task));
    }

    fn handle_completion(self: &Arc<Self>, completion: M::Completion) {
        self.process_input(|core, now| core.endpoint.handle_completion(now, completion));
    }
}
