//! The event loop.

mod effects;
mod faults;
mod lifecycle;
mod membership;
mod moves;
mod phases;
mod processors;
mod recovery;
mod rules;
mod segments;
mod slow_disk;
mod targets;
mod trace;
mod upgrade;

use std::{collections::BTreeMap, io::Write, sync::Arc, time::Duration};

use kiroa_ledger::Genesis;
use kiroa_protocol::{
    Connection, Frame, JobClass, Message, RequestId, Timestamp,
    api::{Request, Response},
};
use kiroa_shard::ShardRequest;
use kiroa_state_service::{RecoveryRequest, ReplicaRequest};
use kiroa_storage::MemoryDisk;
use kiroa_types::{HistoryId, NodeId, Runtime};
use parking_lot::Mutex;

use self::{
    membership::{Revision, RevisionState},
    processors::Processor,
    recovery::Recovery,
};
use crate::{
    DiskError, Fault, Scenario, Workload,
    checker::{ApiResult, Checker, ReceivedRequest},
    client::{Client, ClientOutput},
    network::Network,
    oracle::Oracle,
    process::{ErasedJob, Payload, Process},
    queue::EventQueue,
    random::Random,
    report::{CheckResult, require, violation},
    runtime::{InputLog, ObservedLedger},
};

/// More events at one instant indicate a timeout that never advances.
const MAX_EVENTS_PER_INSTANT: u64 = 200_000;

/// The identifier of the requests that a node sends to its own machine.
const LOCAL_REQUEST_ID: RequestId = RequestId::MAX;

/// The identifier of the request that stops a replica.
const STOP_REQUEST_ID: RequestId = 0;

/// An input for one node.
enum NodeInput {
    Frame {
        sender: usize,
        /// The history in the handshake of the frame's connection.
        history_id: HistoryId,
        bytes: Vec<u8>,
    },
    Disconnect(NodeId),
    /// The node's `cluster.toml` has changed.
    Reload,
    /// The nodes that this revision lacks have had time to finish their work.
    Drained(usize),
    /// Asks a replica to stop.
    Stop,
    Recovery(RequestId, RecoveryRequest),
    Request(RequestId, Box<Request>),
    Preload(RequestId, ShardRequest),
    /// Valid only if it matches the node's `timer_at`.
    Timer(Timestamp),
    Job(JobClass, ErasedJob),
    /// A slow disk has completed the reads of its last job.
    DiskIdle,
    /// With whether reads of the node failed when its job ran.
    Completion(Payload, bool),
}

enum Event {
    /// With `boot_count`, the input is lost if the node has crashed since.
    Input {
        node: usize,
        boot_count: Option<u64>,
        input: NodeInput,
    },
    /// `None` is a connection reset.
    Response(RequestId, Option<Box<ApiResult>>),
    ClientTick,
    ClientResume,
    /// A crashed client is replaced, if that is due.
    ClientRestart,
    ClientPoll(Duration),
    /// `kiroa cluster wait` asks for the status, at this interval.
    OperatorPoll(Duration),
    /// The answers to this round of a recovery's requests are due.
    RecoveryRound(RequestId),
    /// The `start` time of a fault has passed.
    ArmFault(Box<Fault>),
    /// A revision of `cluster.toml` reaches the node's disk.
    Publish {
        node: usize,
        revision: usize,
    },
    /// The node starts, resumes or regains its disk space, if that is due.
    EndFault(usize),
    /// A bulk job of the node has used its CPU time.
    ReleaseCore(usize),
    /// A starved node has used its time slice.
    Preempt(usize),
}

/// A machine, whether or not its process runs.
struct Node {
    id: NodeId,
    process: Option<Box<dyn Process>>,
    boot_count: u64,
    revision: RevisionState,
    /// When a replica that is stopping cleanly starts again.
    stopped_until: Timestamp,
    /// Whether a removed replica has exited. Only a crash of its host starts it again.
    has_exited: bool,
    /// Whether the process started before rules 2 were scheduled.
    has_outdated_rules: bool,
    /// Whether the host kept running when the last process ended, so that it refuses connections.
    is_host_running: bool,
    /// When a coordinator next probes the ports of other nodes.
    next_port_probe_at: Timestamp,
    /// The process's clock minus the simulator's.
    clock_offset: Duration,
    timer_at: Option<Timestamp>,
    /// The earliest start of a crashed node, or the end of a pause.
    blocked_until: Timestamp,
    /// The inputs that arrived during a pause.
    deferred: Vec<NodeInput>,
    /// The total length of the node's pauses.
    stalled_time: Duration,
    next_stolen_time_report: Timestamp,
    job_stalls: Vec<(Option<JobClass>, Timestamp)>,
    pending_job_count: usize,
    processor: Processor,
    /// The client's uploads are lost until then.
    client_cut_until: Timestamp,
    /// The unanswered requests, each with the `now - stalled_time` of its arrival.
    requests: BTreeMap<RequestId, (Option<ReceivedRequest>, Duration)>,
    /// The arrival time of the client's last request.
    last_request_at: Timestamp,
    /// Earlier contents of the disk, each with the latest history at that time.
    disk_copies: Vec<(HistoryId, MemoryDisk)>,
    /// The injected error, with the absolute operation count of a `Write`, and its end.
    disk_error: Option<(DiskError, Timestamp)>,
    unreadable_bytes: Vec<segments::UnreadableByte>,
}

pub(crate) struct World<'a> {
    scenario: &'a Scenario,
    genesis: Arc<Genesis>,
    /// With the original rules, and with the changed ones.
    shard_runtimes: [Arc<dyn Runtime>; 2],
    input_log: Arc<Mutex<InputLog>>,
    now: Timestamp,
    random: Random,
    queue: EventQueue<Event>,
    /// Every name that the scenario can use in ascending order, and then a slot for the old process of each move.
    nodes: Vec<Node>,
    /// The number of nodes before those slots.
    name_count: usize,
    move_count: usize,
    revisions: Vec<Revision>,
    /// The last revision that changed the replicas or the history.
    target_revision: usize,
    /// Whether some nodes get a revision only when a fault ends.
    is_revision_withheld: bool,
    recovery: Recovery,
    network: Network,
    checker: Checker,
    client: Client<'a>,
    /// The mean time between two of the client's actions.
    client_interval: Duration,
    is_client_stopped: bool,
    /// When the client is replaced, while its runs are lost.
    client_restart_at: Option<Timestamp>,
    has_corrupted_frame: bool,
    /// The messages of corrupted frames that differ from their originals.
    corrupted_messages: Vec<Message>,
    /// Whether the current input is one of `corrupted_messages`.
    is_input_corrupted: bool,
    /// Whether the current input completes a job that ran while reads of its node failed.
    has_input_read_failure: bool,
    /// [`Phase::long_job_probability`](crate::Phase::long_job_probability), and when it ends.
    long_jobs: (f64, Timestamp),
    /// The faults that wait for their trigger.
    armed_faults: Vec<Fault>,
    instant_event_count: u64,
    event_count: u64,
    block_latencies: Vec<Duration>,
    hasher: blake3::Hasher,
    trace: Option<&'a mut (dyn Write + Send)>,
}

/// Executes the blocks that precede the scenario's snapshot.
fn advance_to_snapshot(oracle: &mut Oracle, scenario: &Scenario) -> CheckResult {
    let mut random = Random::new(scenario.seed, 3);
    for _ in 0..scenario.base_height {
        let state = &oracle.get_version(oracle.base().version)?.state;
        if let Some(block) = scenario.workload.build_block(state, false, &mut random) {
            oracle.advance_base(block)?;
        }
    }
    Ok(())
}

impl<'a> World<'a> {
    pub(crate) fn new(scenario: &'a Scenario, trace: Option<&'a mut (dyn Write + Send)>) -> Self {
        let input_log = Arc::<Mutex<InputLog>>::default();
        input_log.lock().are_rules_mixed = scenario.are_rules_mixed;
        let has_mock_signatures = matches!(scenario.workload, Workload::Generated(_));
        let runtime = Arc::new(ObservedLedger {
            log: input_log.clone(),
            is_reference: true,
            has_mock_signatures,
            has_compact_form: scenario.has_compact_form,
            has_changed_rules: false.into(),
            version_2_height: 0.into(),
        });
        let genesis = Arc::new(scenario.workload.build_genesis());
        let mut oracle = Oracle::new(runtime, &genesis, targets::list_layouts(scenario));
        advance_to_snapshot(&mut oracle, scenario).expect("the reference executes the workload");
        let names = targets::list_names(scenario);
        let mut nodes = Vec::from_iter(names.iter().copied().map(Node::new));
        let name_count = nodes.len();
        nodes.extend(moves::create_slots(scenario));
        Self {
            scenario,
            genesis,
            shard_runtimes: [false, true]
                .map(|is_changed| oracle.create_node_runtime(is_changed) as _),
            input_log,
            now: Timestamp::ZERO,
            random: Random::new(scenario.seed, 1),
            queue: EventQueue::new(),
            network: Network::new(
                nodes.len(),
                scenario.latency,
                scenario.hardware.bits_per_second,
            ),
            nodes,
            name_count,
            move_count: 0,
            revisions: vec![Revision::create_initial(scenario)],
            target_revision: 0,
            is_revision_withheld: false,
            recovery: Recovery::default(),
            client: Client::new(scenario, &oracle.list_base_history()),
            checker: Checker::new(scenario.topology, &names, oracle, scenario.are_rules_mixed),
            client_interval: scenario.client.interval,
            is_client_stopped: false,
            client_restart_at: None,
            has_corrupted_frame: false,
            corrupted_messages: Vec::new(),
            is_input_corrupted: false,
            has_input_read_failure: false,
            long_jobs: Default::default(),
            armed_faults: Vec::new(),
            instant_event_count: 0,
            block_latencies: Vec::new(),
            event_count: 0,
            hasher: blake3::Hasher::new(),
            trace,
        }
    }

    fn find_node(&self, id: NodeId) -> CheckResult<usize> {
        let index = self.nodes[..self.name_count].binary_search_by_key(&id, |node| node.id);
        index.map_err(|_| violation!("P5", "a frame is addressed to {id}, which does not exist"))
    }

    /// Schedules an input that any process of the node may receive.
    fn schedule_arrival(&mut self, time: Timestamp, node: usize, input: NodeInput) {
        self.queue.push_event(
            time,
            Event::Input {
                node,
                boot_count: None,
                input,
            },
        );
    }

    /// Schedules an input for the running process of the node.
    fn schedule_local_input(&mut self, time: Timestamp, node: usize, input: NodeInput) {
        let boot_count = Some(self.nodes[node].boot_count);
        self.queue.push_event(
            time,
            Event::Input {
                node,
                boot_count,
                input,
            },
        );
    }

    fn schedule_response(&mut self, id: RequestId, result: Option<ApiResult>) {
        let time = self.now + self.network.draw_latency(&mut self.random);
        self.queue
            .push_event(time, Event::Response(id, result.map(Box::new)));
    }

    fn handle_next_event(&mut self) -> CheckResult {
        let (time, event) = self
            .queue
            .pop_event()
            .expect("the client's tick is always scheduled");
        self.instant_event_count = if time > self.now {
            0
        } else {
            self.instant_event_count + 1
        };
        require!(
            self.instant_event_count < MAX_EVENTS_PER_INSTANT,
            "P5",
            "time does not advance beyond {time:?}"
        );
        self.now = self.now.max(time);
        self.event_count += 1;
        let resume_at = self.client.poll_timeout();
        match event {
            Event::Input {
                node,
                boot_count,
                input,
            } => {
                let is_current =
                    boot_count.is_none_or(|count| count == self.nodes[node].boot_count);
                return if is_current {
                    self.deliver_input(node, input)
                } else {
                    Ok(())
                };
            }
            Event::ArmFault(fault) => return self.arm_fault(*fault),
            Event::Publish { node, revision } => return self.store_revision(node, revision),
            Event::EndFault(node) => return self.end_due_faults(node),
            Event::ReleaseCore(node) => return self.release_core(node),
            Event::RecoveryRound(round) => return self.finish_recovery_round(round),
            Event::Preempt(node) => {
                self.preempt_node(node);
                return Ok(());
            }
            Event::ClientTick => {
                let delay = self.random.draw_delay(self.client_interval * 2);
                self.queue.push_event(self.now + delay, Event::ClientTick);
                if !self.is_client_stopped {
                    self.client.handle_tick(self.now, &mut self.checker)?;
                }
            }
            _ if self.is_client_stopped => {}
            Event::ClientPoll(interval) => {
                self.queue.push_event(self.now + interval, event);
                self.client.request_status();
            }
            Event::OperatorPoll(interval) => self.poll_change(interval),
            Event::ClientRestart => {
                if (self.client_restart_at.take_if(|time| *time <= self.now)).is_some() {
                    self.client.restart_process(self.now);
                }
            }
            Event::ClientResume => self.client.send_blocks(self.now, &mut self.checker)?,
            Event::Response(id, _) if !self.client.is_of_latest_history(id) => {}
            Event::Response(id, result) => {
                if let Some(Ok(Response::Status(status))) = result.as_deref() {
                    self.complete_change(status)?;
                }
                self.client.handle_response(
                    self.now,
                    id,
                    result.map(|result| *result),
                    &mut self.checker,
                )?;
            }
        }
        if let Some(time) = self
            .client
            .poll_timeout()
            .filter(|&time| Some(time) != resume_at)
        {
            self.queue.push_event(time, Event::ClientResume);
        }
        self.send_client_outputs()
    }

    /// The requests to one node arrive in order, as on a gRPC stream.
    fn send_client_outputs(&mut self) -> CheckResult {
        for output in std::mem::take(&mut self.client.outputs) {
            if self.client_restart_at.is_some() && output.is_run() {
                continue;
            }
            let (connection, byte_count) = match output.count_bytes() {
                0 => (Connection::Control, 0),
                byte_count => (Connection::Bulk, byte_count),
            };
            let (id, input) = match output {
                ClientOutput::Request {
                    coordinator,
                    id,
                    request,
                } => (
                    NodeId::Coordinator(coordinator),
                    NodeInput::Request(id, request.into()),
                ),
                ClientOutput::Upload { shard, id, request } => {
                    (NodeId::Shard(shard), NodeInput::Preload(id, request))
                }
            };
            let index = self.find_node(id)?;
            let is_cut = matches!(input, NodeInput::Preload(..))
                && self.now < self.nodes[index].client_cut_until;
            if let NodeId::Shard(shard) = id {
                self.client.record_upload(shard, !is_cut);
            }
            let received_at = self
                .network
                .receive_bytes(self.now, index, connection, byte_count);
            let Some(received_at) = received_at.filter(|_| !is_cut) else {
                self.discard_input(input);
                continue;
            };
            let time = self.nodes[index]
                .last_request_at
                .max(received_at + self.network.draw_latency(&mut self.random));
            self.nodes[index].last_request_at = time;
            self.schedule_arrival(time, index, input);
        }
        Ok(())
    }

    fn deliver_input(&mut self, index: usize, input: NodeInput) -> CheckResult {
        if self.nodes[index].process.is_none() {
            self.discard_input(input);
            return Ok(());
        }
        if self.now < self.nodes[index].blocked_until || !self.nodes[index].deferred.is_empty() {
            self.nodes[index].deferred.push(input);
            return Ok(());
        }
        if !self.is_input_accepted(index, &input) {
            self.discard_input(input);
            return Ok(());
        }
        self.trace_input(index, &input);
        let sender_id = match input {
            NodeInput::Frame { sender, .. } => self.nodes[sender].id,
            _ => self.nodes[index].id,
        };
        let protocol_version = self.get_protocol_version(index);
        let node = &mut self.nodes[index];
        let (local_time, running_time) = (
            self.now + node.clock_offset,
            self.now.saturating_sub(node.stalled_time),
        );
        let Some(process) = &mut node.process else {
            return Ok(());
        };
        process.set_protocol_version(protocol_version);
        if let Some(max_percent) = self.scenario.hardware.max_stolen_percent
            && matches!(node.id, NodeId::Shard(_))
            && self.now >= node.next_stolen_time_report
        {
            node.next_stolen_time_report = self.now + kiroa_protocol::STOLEN_TIME_INTERVAL;
            let percent = self
                .random
                .choose_item(&[0, 0, max_percent / 4, max_percent]);
            self.checker.coverage.count_event("check.stolen_time");
            process.handle_stolen_time(local_time, percent);
        }
        match input {
            NodeInput::Frame { bytes, .. } => {
                let frame = Frame::decode(&bytes)
                    .map_err(|error| violation!("P5", "{sender_id} sent a {error}"))?;
                self.is_input_corrupted = (frame.message.as_ref())
                    .is_some_and(|message| self.corrupted_messages.contains(message));
                self.checker.record_shard_rules(index, sender_id, &frame);
                process.handle_frame(local_time, sender_id, frame);
            }
            NodeInput::Stop => {
                process.handle_request(local_time, STOP_REQUEST_ID, Box::new(ReplicaRequest::Stop))
            }
            NodeInput::Recovery(round, request) => {
                if matches!(&request, RecoveryRequest::Install(it) if it.history_id.is_child_of(self.checker.history_id))
                {
                    self.checker.record_installation(node.id);
                }
                process.handle_request(
                    local_time,
                    round,
                    Box::new(ReplicaRequest::Recovery(request)),
                );
            }
            NodeInput::Reload => self.load_revision(index, false),
            NodeInput::Drained(revision) => self.finish_drain(index, revision),
            NodeInput::Disconnect(peer) => process.handle_disconnect(local_time, peer),
            NodeInput::Request(id, request) => {
                let received = self.checker.record_request(index, (*request).clone());
                node.requests.insert(id, (Some(received), running_time));
                process.handle_request(local_time, id, request);
            }
            NodeInput::Preload(id, request) => {
                node.requests.insert(id, (None, running_time));
                process.handle_request(local_time, id, Box::new(request));
            }
            NodeInput::Timer(time) if node.timer_at == Some(time) => {
                node.timer_at = None;
                process.handle_timeout(local_time);
                self.report_stopped_nodes(index, local_time);
            }
            NodeInput::Timer(_) => return Ok(()),
            NodeInput::Job(class, job) => return self.start_job(index, class, job),
            NodeInput::DiskIdle => return self.run_disk_jobs(index),
            NodeInput::Completion(completion, has_read_failure) => {
                self.has_input_read_failure = has_read_failure;
                node.pending_job_count -= 1;
                process.handle_completion(local_time, completion);
            }
        }
        for line in crate::node_log::take_log().lines() {
            self.trace_node(index, format_args!("logs {}", line.trim_start()));
        }
        let result = self.perform_effects(index);
        (self.is_input_corrupted, self.has_input_read_failure) = (false, false);
        result
    }

    /// Does the checks of the transport and of the API, which refuse another history.
    fn is_input_accepted(&self, index: usize, input: &NodeInput) -> bool {
        match *input {
            NodeInput::Frame {
                sender, history_id, ..
            } => history_id == self.get_history_id(index) && self.are_connected(sender, index),
            NodeInput::Request(id, _) | NodeInput::Preload(id, _) => {
                self.has_latest_history(index) && self.client.is_of_latest_history(id)
            }
            _ => true,
        }
    }

    /// Drops an input that no process will handle.
    fn discard_input(&mut self, input: NodeInput) {
        if let NodeInput::Request(id, _) = input {
            self.schedule_response(id, None);
        }
    }
}

#[cfg(test)]
mod tests;
