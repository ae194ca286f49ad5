//! Endpoints on a network with injected delays, losses and rate limits.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use kiroa_protocol::{
    Effect, Endpoint, Frame, Input, LinkOptions, LiveAttempts, MAX_FRAME_BYTES, Machine, Message,
    Metrics, Outbox, ReplicaStatus, Timestamp, VotingStatus,
};
use kiroa_types::{NodeId, SubtreeRoot};

/// Tests observe the link between the first two.
pub(crate) const NODES: [NodeId; 5] = [
    NodeId::Shard(0),
    NodeId::Shard(1),
    NodeId::Shard(2),
    NodeId::Shard(3),
    NodeId::Coordinator(0),
];
pub(crate) const LATENCY: Duration = Duration::from_micros(500);

/// Sends each request to its node and records what arrives.
#[derive(Default)]
pub(crate) struct Recorder {
    pub(crate) arrivals: Vec<Timestamp>,
    pub(crate) messages: Vec<(NodeId, Message)>,
    /// The changes for the first two nodes.
    pub(crate) reachability: Vec<(Timestamp, bool)>,
    /// From the last heartbeat that the node has sent to itself.
    live_attempts: LiveAttempts,
    /// The sender of a heartbeat, which the next timeout answers, as a replica does.
    heartbeat_sender: Option<NodeId>,
}

fn create_status() -> Message {
    Message::ReplicaStatus(Box::new(ReplicaStatus {
        heartbeat: Default::default(),
        incarnation: 0,
        sequence: 0,
        voting_status: VotingStatus::Voting,
        promised_epoch: 0,
        promise_incarnation: None,
        record: None,
        min_tolerance: 0,
        announced_version: None,
        is_leader_silent: false,
        leader_latency: Duration::ZERO,
        headers: Vec::new(),
        committed_root: SubtreeRoot::Empty,
        rules: Default::default(),
        versions: Vec::new(),
        missing_slices: Vec::new(),
        damage: None,
        is_stalled: false,
        is_demotion_awaited: false,
        window_bytes: u64::MAX,
        read_rate: 0,
    }))
}

impl Machine for Recorder {
    type Request = (NodeId, Message);
    type Response = ();
    type Completion = ();

    fn handle_input(&mut self, now: Timestamp, input: Input<Self>, outbox: &mut Outbox<Self>) {
        match input {
            Input::Request { request, .. } => outbox.send_message(request.0, request.1),
            Input::Timeout => {
                outbox.send_message(self.heartbeat_sender.take().unwrap(), create_status())
            }
            Input::Message {
                message: Message::ShardHeartbeat { live_attempts, .. },
                from,
            } if from == NODES[0] && live_attempts.epoch > 0 => self.live_attempts = live_attempts,
            Input::Message { from, message } => {
                if let Message::ReplicaHeartbeat(_) = message {
                    self.heartbeat_sender = Some(from);
                }
                self.arrivals.push(now);
                self.messages.push((from, message));
            }
            Input::Reachability { peer, is_reachable } if NODES[..2].contains(&peer) => {
                self.reachability.push((now, is_reachable))
            }
            _ => {}
        }
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        self.heartbeat_sender.map(|_| Timestamp::ZERO)
    }

    fn get_live_attempts(&self) -> Option<&LiveAttempts> {
        Some(&self.live_attempts)
    }

    fn collect_metrics(&self, _: &mut Metrics) {}
}

/// A frame on one hop. Nodes are indexes into [`NODES`].
pub(crate) struct Packet {
    pub(crate) ordinal: usize,
    pub(crate) ends: [usize; 2],
    pub(crate) frame: Frame,
}

impl Packet {
    pub(crate) fn is_on_observed_link(&self) -> bool {
        matches!(self.ends, [0, 1] | [1, 0])
    }
}

pub(crate) struct Network {
    pub(crate) endpoints: Vec<Endpoint<Recorder>>,
    pub(crate) now: Timestamp,
    pub(crate) frame_count: usize,
    /// Selects the first-in, first-out queue of 10 Mbit/s that a packet passes, if any.
    pub(crate) select_queue: fn(&Packet) -> Option<usize>,
    queue_ends: BTreeMap<usize, Timestamp>,
    in_flight: BTreeMap<(Timestamp, usize), Packet>,
}

impl Network {
    pub(crate) fn new(node_count: usize) -> Self {
        let endpoints = (0..node_count).map(|index| {
            let incarnation = (index as u64 + 1) << 40;
            let (machine, options) = (Recorder::default(), LinkOptions::default());
            let mut endpoint = Endpoint::new(NODES[index], machine, options, incarnation);
            let mut peers = NODES[..node_count].to_vec();
            peers.remove(index);
            endpoint.set_peers(&peers);
            endpoint
        });
        Self {
            endpoints: endpoints.collect(),
            now: Timestamp::ZERO,
            frame_count: 0,
            select_queue: |_| None,
            queue_ends: BTreeMap::new(),
            in_flight: BTreeMap::new(),
        }
    }

    pub(crate) fn send_between(&mut self, [sender, receiver]: [usize; 2], payload: Bytes) {
        self.endpoints[sender].handle_request(
            self.now,
            0,
            (NODES[receiver], Message::CatchUp(payload)),
        );
    }

    pub(crate) fn send_message(&mut self, payload: Bytes) {
        self.send_between([0, 1], payload);
    }

    fn transmit_packet(&mut self, packet: Packet, delay: Duration) {
        let byte_count = packet.frame.encode(Vec::new()).len();
        assert!(byte_count <= MAX_FRAME_BYTES);
        let departure = (self.select_queue)(&packet).map_or(self.now, |queue| {
            let end = self.queue_ends.entry(queue).or_default();
            *end = self.now.max(*end) + Duration::from_nanos(800 * byte_count as u64);
            *end
        });
        (self.in_flight).insert((departure + delay, packet.ordinal), packet);
    }

    /// `get_delay` returns `None` to drop a packet.
    pub(crate) fn run_until(
        &mut self,
        end: Timestamp,
        get_delay: impl Fn(&Packet) -> Option<Duration>,
    ) {
        while self.now < end {
            for sender in 0..self.endpoints.len() {
                self.endpoints[sender].handle_timeout(self.now);
                while let Some(Effect::Transmit { peer, frame }) =
                    self.endpoints[sender].poll_effect()
                {
                    let packet = Packet {
                        ordinal: self.frame_count,
                        ends: [sender, NODES.iter().position(|&node| node == peer).unwrap()],
                        frame,
                    };
                    self.frame_count += 1;
                    if let Some(delay) = get_delay(&packet) {
                        self.transmit_packet(packet, delay);
                    }
                }
            }
            let next_arrival = self.in_flight.keys().next().map(|(time, _)| *time);
            let timeouts = self.endpoints.iter().filter_map(Endpoint::poll_timeout);
            self.now = timeouts
                .chain(next_arrival)
                .fold(end, Ord::min)
                .max(self.now);
            if next_arrival.is_some_and(|time| time <= self.now) {
                let (_, Packet { ends, frame, .. }) = self.in_flight.pop_first().unwrap();
                self.endpoints[ends[1]].handle_frame(self.now, NODES[ends[0]], frame);
            }
        }
    }

    pub(crate) fn get_first_arrival(&self) -> Timestamp {
        self.endpoints[1].machine().arrivals[0]
    }

    pub(crate) fn get_metric(&self, node: usize, name: &str) -> u64 {
        self.endpoints[node].collect_metrics().sum_values(name)
    }

    pub(crate) fn get_sender_metric(&self, name: &str) -> u64 {
        self.get_metric(0, name)
    }

    pub(crate) fn sum_metric(&self, name: &str) -> u64 {
        let values = (0..self.endpoints.len()).map(|node| self.get_metric(node, name));
        values.sum()
    }
}
