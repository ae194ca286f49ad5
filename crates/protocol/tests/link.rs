//! The link layer on virtual time, between two endpoints that only relay messages.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use kiroa_protocol::{
    Effect, Endpoint, Frame, Input, LinkOptions, Machine, Message, Metrics, Outbox, Timestamp,
};
use kiroa_types::NodeId;

const NODES: [NodeId; 2] = [NodeId::Shard(0), NodeId::Shard(1)];
const LATENCY: Duration = Duration::from_micros(500);
const TAIL: Duration = Duration::from_secs(2);

/// Sends each request to the other node and records what arrives.
#[derive(Default)]
struct Relay {
    peer_index: usize,
    arrivals: Vec<Timestamp>,
    reachability: Vec<(Timestamp, bool)>,
}

impl Machine for Relay {
    type Request = Bytes;
    type Response = ();
    type Completion = ();

    fn handle_input(&mut self, now: Timestamp, input: Input<Self>, outbox: &mut Outbox<Self>) {
        match input {
            Input::Request { request, .. } => {
                outbox.send_message(NODES[self.peer_index], Message::CatchUp(request))
            }
            Input::Message { .. } => self.arrivals.push(now),
            Input::Reachability { is_reachable, .. } => self.reachability.push((now, is_reachable)),
            Input::Completion(()) | Input::Timeout => {}
        }
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        None
    }

    fn collect_metrics(&self, _: &mut Metrics) {}
}

struct Network {
    endpoints: [Endpoint<Relay>; 2],
    now: Timestamp,
    frame_count: usize,
    in_flight: BTreeMap<(Timestamp, usize), (usize, Frame)>,
}

impl Network {
    fn new() -> Self {
        let endpoints = [0, 1].map(|index| {
            let relay = Relay {
                peer_index: 1 - index,
                ..Relay::default()
            };
            Endpoint::new(NODES[index], relay, LinkOptions::default(), 1 << 40)
        });
        Self {
            endpoints,
            now: Timestamp::ZERO,
            frame_count: 0,
            in_flight: BTreeMap::new(),
        }
    }

    fn send_message(&mut self, payload: Bytes) {
        self.endpoints[0].handle_request(self.now, 0, payload);
    }

    /// `get_delay` maps a frame and its ordinal to its delay; `None` drops it.
    fn run_until(&mut self, end: Duration, get_delay: impl Fn(usize, &Frame) -> Option<Duration>) {
        while self.now < end {
            for (sender, endpoint) in self.endpoints.iter_mut().enumerate() {
                endpoint.handle_timeout(self.now);
                while let Some(Effect::Transmit { frame, .. }) = endpoint.poll_effect() {
                    if let Some(delay) = get_delay(self.frame_count, &frame) {
                        self.in_flight
                            .insert((self.now + delay, self.frame_count), (sender, frame));
                    }
                    self.frame_count += 1;
                }
            }
            let next_arrival = self.in_flight.keys().next().map(|(time, _)| *time);
            self.now = self
                .endpoints
                .iter()
                .filter_map(Endpoint::poll_timeout)
                .chain(next_arrival)
                .fold(end, Ord::min);
            if next_arrival == Some(self.now) {
                let (_, (sender, frame)) = self.in_flight.pop_first().unwrap();
                self.endpoints[1 - sender].handle_frame(self.now, NODES[sender], frame);
            }
        }
    }

    fn get_first_arrival(&self) -> Timestamp {
        self.endpoints[1].machine().arrivals[0]
    }

    fn get_sender_metric(&self, name: &str) -> u64 {
        self.endpoints[0].collect_metrics().sum_values(name)
    }
}

fn run_one_message(get_delay: impl Fn(usize, &Frame) -> Option<Duration>) -> Network {
    let mut network = Network::new();
    network.send_message(Bytes::new());
    network.run_until(TAIL * 2, get_delay);
    network
}

#[test]
fn healthy_message_costs_one_acknowledgement_and_leaves_no_timer() {
    let network = run_one_message(|_, _| Some(LATENCY));
    assert_eq!(network.frame_count, 2);
    assert_eq!(network.endpoints[0].poll_timeout(), None);
}

#[test]
fn any_three_late_frames_delay_a_message_by_milliseconds() {
    for mask in (0u32..1 << 10).filter(|mask| mask.count_ones() <= 3) {
        let network = run_one_message(|ordinal, _| {
            Some(if ordinal < 10 && mask >> ordinal & 1 == 1 {
                TAIL
            } else {
                LATENCY
            })
        });
        assert!(
            network.get_first_arrival() < Duration::from_millis(15),
            "late frames {mask:#b}"
        );
        assert_eq!(network.endpoints[0].machine().reachability, []);
    }
}

#[test]
fn stalled_connection_is_bypassed_without_suspecting_the_peer() {
    let network = run_one_message(|_, frame| Some(if frame.lane == 0 { TAIL } else { LATENCY }));
    assert!(network.get_first_arrival() < Duration::from_millis(12));
    assert_eq!(network.endpoints[0].machine().reachability, []);
}

#[test]
fn answer_avoids_the_connection_that_the_request_found_stalled() {
    let get_delay = |_, frame: &Frame| Some(if frame.lane == 0 { TAIL } else { LATENCY });
    let mut network = Network::new();
    network.send_message(Bytes::new());
    network.run_until(TAIL / 2, get_delay);
    network.endpoints[1].handle_request(network.now, 0, Bytes::new());
    network.run_until(TAIL, get_delay);
    assert_eq!(
        network.endpoints[0].machine().arrivals,
        [TAIL / 2 + LATENCY]
    );
}

#[test]
fn slow_ordered_connection_causes_no_resend() {
    let network = run_one_message(|_, _| Some(Duration::from_millis(25)));
    assert_eq!(network.get_sender_metric("link_resends"), 0);
}

#[test]
fn silent_peer_is_reported_and_gets_recent_messages_when_it_returns() {
    let mut network = Network::new();
    network.send_message(Bytes::new());
    network.run_until(Duration::from_secs(10), |_, _| None);
    network.send_message(Bytes::new());
    network.run_until(Duration::from_secs(11), |_, _| Some(LATENCY));
    let [(lost_at, false), (returned_at, true)] = network.endpoints[0].machine().reachability[..]
    else {
        panic!("expected one loss and one return");
    };
    assert!(lost_at < Duration::from_millis(100));
    assert!(returned_at < Duration::from_millis(10_260));
    assert_eq!(network.endpoints[1].machine().arrivals.len(), 1);
    assert_eq!(network.get_sender_metric("link_drops"), 1);
}

#[test]
fn queue_for_a_silent_peer_is_bounded() {
    let mut network = Network::new();
    let payload = Bytes::from(vec![0; 1 << 20]);
    for _ in 0..1000 {
        network.send_message(payload.clone());
    }
    assert!(network.get_sender_metric("link_pending_bytes") <= 256 << 20);
}

/// P5: acknowledged probes must neither hide the lost message nor drive a resend each round trip.
#[test]
fn path_that_passes_only_probes_is_unreachable_until_the_message_arrives() {
    let mut network = Network::new();
    network.send_message(Bytes::new());
    network.run_until(TAIL, |_, frame| frame.message.is_none().then_some(LATENCY));
    assert!(network.get_sender_metric("link_resends") <= 30);
    network.run_until(TAIL * 2, |_, _| Some(LATENCY));
    let [(blocked_at, false), (repaired_at, true)] =
        network.endpoints[0].machine().reachability[..]
    else {
        panic!("expected one outage");
    };
    assert!(blocked_at < Duration::from_millis(60));
    assert!(repaired_at < TAIL + Duration::from_millis(110));
    assert_eq!(network.endpoints[1].machine().arrivals.len(), 1);
    assert_eq!(network.endpoints[0].poll_timeout(), None);
}

const BUSY_INTERVAL: Duration = Duration::from_millis(5);

impl Network {
    /// Lets the nodes send 100 messages in turn, one each `interval`, and counts the frames.
    fn exchange_messages(&mut self, interval: Duration) -> usize {
        let initial_count = self.frame_count;
        for index in 0..100 {
            self.endpoints[index % 2].handle_request(self.now, 0, Bytes::new());
            self.run_until(self.now + interval, |_, _| Some(LATENCY));
        }
        self.frame_count - initial_count
    }

    /// Sends a message whose first copy is late, and returns the time until it arrives.
    fn measure_late_message(&mut self) -> Duration {
        let (sent_at, first_ordinal) = (self.now, self.frame_count);
        let arrival_index = self.endpoints[1].machine().arrivals.len();
        self.send_message(Bytes::new());
        self.run_until(sent_at + BUSY_INTERVAL * 6, |ordinal, _| {
            Some(if ordinal == first_ordinal {
                TAIL
            } else {
                LATENCY
            })
        });
        self.endpoints[1].machine().arrivals[arrival_index] - sent_at
    }
}

#[test]
fn only_a_busy_link_carries_acknowledgements_on_messages() {
    let mut network = Network::new();
    assert_eq!(network.exchange_messages(Duration::from_millis(150)), 200);
    network.exchange_messages(BUSY_INTERVAL);
    assert_eq!(network.exchange_messages(BUSY_INTERVAL), 100);
    network.run_until(network.now + TAIL, |_, _| Some(LATENCY));
    assert_eq!(network.get_sender_metric("link_probes"), 0);
    assert!(
        network
            .endpoints
            .iter()
            .all(|it| it.poll_timeout().is_none())
    );
}

#[test]
fn only_the_first_late_message_on_a_busy_link_waits_for_the_acknowledgement_delay() {
    let mut network = Network::new();
    network.exchange_messages(BUSY_INTERVAL);
    assert!(network.measure_late_message() < Duration::from_millis(20));
    network.exchange_messages(BUSY_INTERVAL);
    assert!(network.measure_late_message() < Duration::from_millis(5));
}

#[test]
fn silent_peer_of_a_busy_link_is_reported() {
    let mut network = Network::new();
    network.exchange_messages(BUSY_INTERVAL);
    network.send_message(Bytes::new());
    network.run_until(network.now + Duration::from_millis(115), |_, _| None);
    assert!(matches!(
        network.endpoints[0].machine().reachability[..],
        [(_, false)]
    ));
}
