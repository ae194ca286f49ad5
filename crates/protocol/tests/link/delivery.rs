//! Late frames, silent peers and acknowledgements.

use std::time::Duration;

use bytes::Bytes;

use crate::network::{LATENCY, NODES, Network, Packet};

const TAIL: Duration = Duration::from_secs(2);

fn run_one_message(get_delay: impl Fn(&Packet) -> Option<Duration>) -> Network {
    let mut network = Network::new(NODES.len());
    network.send_message(Bytes::new());
    network.run_until(TAIL * 2, get_delay);
    network
}

#[test]
fn healthy_message_costs_one_acknowledgement_and_leaves_no_timer() {
    let network = run_one_message(|_| Some(LATENCY));
    assert_eq!(network.frame_count, 2);
    assert_eq!(network.endpoints[0].poll_timeout(), None);
}

#[test]
fn any_three_late_frames_delay_a_message_by_milliseconds() {
    for mask in (0u32..1 << 10).filter(|mask| mask.count_ones() <= 3) {
        let network = run_one_message(|&Packet { ordinal, .. }| {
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
fn late_acknowledgement_causes_no_resend() {
    let network = run_one_message(|packet| Some(if packet.ordinal == 1 { TAIL } else { LATENCY }));
    assert_eq!(network.get_sender_metric("link_resends"), 0);
    assert_eq!(network.endpoints[0].poll_timeout(), None);
}

#[test]
fn slow_ordered_connection_causes_no_resend() {
    let network = run_one_message(|_| Some(Duration::from_millis(25)));
    assert_eq!(network.get_sender_metric("link_resends"), 0);
}

#[test]
fn silent_peer_is_reported_and_gets_recent_messages_when_it_returns() {
    let mut network = Network::new(NODES.len());
    network.send_message(Bytes::new());
    network.run_until(Duration::from_secs(10), |_| None);
    network.send_message(Bytes::new());
    network.run_until(Duration::from_secs(11), |_| Some(LATENCY));
    let [(lost_at, false), (returned_at, true)] = network.endpoints[0].machine().reachability[..]
    else {
        panic!("expected one loss and one return");
    };
    assert!(lost_at < Duration::from_millis(100));
    assert!(returned_at < Duration::from_millis(10_260));
    assert_eq!(network.endpoints[1].machine().arrivals.len(), 1);
    assert_eq!(network.get_sender_metric("link_drops"), 1);
}

/// Each end finds the other unreachable in the middle of the message.
#[test]
fn large_message_outlasts_a_silence_in_proportion_to_its_size() {
    for (silence_seconds, is_delivered) in [(3, true), (10, false)] {
        let mut network = Network::new(2);
        network.send_message(vec![0; 128 << 20].into());
        network.run_until(LATENCY * 5, |_| Some(LATENCY));
        network.send_between([1, 0], Bytes::new());
        network.run_until(Duration::from_secs(silence_seconds), |_| None);
        network.run_until(network.now + Duration::from_secs(2), |_| Some(LATENCY));
        assert_eq!(
            network.endpoints[1].machine().messages.len(),
            usize::from(is_delivered)
        );
        assert_eq!(network.get_sender_metric("link_pending_bytes"), 0);
    }
}

#[test]
fn queue_for_a_silent_peer_is_bounded() {
    let mut network = Network::new(NODES.len());
    let payload = Bytes::from(vec![0; 1 << 20]);
    for _ in 0..1000 {
        network.send_message(payload.clone());
    }
    assert!(network.get_sender_metric("link_pending_bytes") <= 256 << 20);
}

/// P5: acknowledged probes must neither hide the lost message nor drive a resend each round trip.
#[test]
fn path_that_passes_only_probes_is_unreachable_until_the_message_arrives() {
    let mut network = Network::new(NODES.len());
    network.send_message(Bytes::new());
    network.run_until(TAIL, |packet| {
        packet.frame.message.is_none().then_some(LATENCY)
    });
    assert!(network.get_sender_metric("link_resends") <= 30);
    network.run_until(TAIL * 2, |_| Some(LATENCY));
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
            self.send_between([index % 2, 1 - index % 2], Bytes::new());
            self.run_until(self.now + interval, |_| Some(LATENCY));
        }
        self.frame_count - initial_count
    }

    /// Sends a message whose first copy is late, and returns the time until it arrives.
    fn measure_late_message(&mut self) -> Duration {
        let (sent_at, first_ordinal) = (self.now, self.frame_count);
        let arrival_index = self.endpoints[1].machine().arrivals.len();
        self.send_message(Bytes::new());
        self.run_until(
            sent_at + BUSY_INTERVAL * 6,
            |&Packet { ordinal, .. }| {
                Some(if ordinal == first_ordinal {
                    TAIL
                } else {
                    LATENCY
                })
            },
        );
        self.endpoints[1].machine().arrivals[arrival_index] - sent_at
    }
}

#[test]
fn only_a_busy_link_carries_acknowledgements_on_messages() {
    let mut network = Network::new(NODES.len());
    assert_eq!(network.exchange_messages(Duration::from_millis(150)), 200);
    network.exchange_messages(BUSY_INTERVAL);
    assert_eq!(network.exchange_messages(BUSY_INTERVAL), 100);
    network.run_until(network.now + TAIL, |_| Some(LATENCY));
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
    let mut network = Network::new(NODES.len());
    network.exchange_messages(BUSY_INTERVAL);
    assert!(network.measure_late_message() < Duration::from_millis(20));
    network.exchange_messages(BUSY_INTERVAL);
    assert!(network.measure_late_message() < Duration::from_millis(5));
}

#[test]
fn silent_peer_of_a_busy_link_is_reported() {
    let mut network = Network::new(NODES.len());
    network.exchange_messages(BUSY_INTERVAL);
    network.send_message(Bytes::new());
    network.run_until(network.now + Duration::from_millis(115), |_| None);
    assert!(matches!(
        network.endpoints[0].machine().reachability[..],
        [(_, false)]
    ));
}

/// Delivers all but the last fragment of a message, then after `delay` a probe whose sequence is
/// `sequence_offset` away, and then that fragment. Returns whether the receiver had kept the others.
fn is_incomplete_message_kept(delay: Duration, sequence_offset: u64) -> bool {
    let mut network = Network::new(2);
    network.send_message(vec![0; 1 << 20].into());
    let frames = std::iter::from_fn(|| match network.endpoints[0].poll_effect()? {
        kiroa_protocol::Effect::Transmit { frame, .. } => Some(frame),
        _ => None,
    });
    let mut frames = Vec::from_iter(frames.filter(|frame| frame.fragment.is_some()));
    let (last, receiver) = (frames.pop().unwrap(), &mut network.endpoints[1]);
    for frame in frames {
        receiver.handle_frame(Duration::ZERO, NODES[0], frame);
    }
    receiver.handle_timeout(delay);
    let probe = kiroa_protocol::Frame {
        sequence: last.sequence.map(|sequence| sequence + sequence_offset),
        ..Default::default()
    };
    for frame in [probe, last] {
        receiver.handle_frame(delay, NODES[0], frame);
    }
    !receiver.machine().messages.is_empty()
}

#[test]
fn incomplete_message_is_released_after_a_restart_of_its_sender_or_a_long_silence() {
    for (seconds, sequence_offset, expected) in [
        (59, 1, true),
        (60, 1, false),
        (0, 1 << 50, true),
        (1, 1 << 50, false),
    ] {
        let delay = Duration::from_secs(seconds);
        assert_eq!(
            is_incomplete_message_kept(delay, sequence_offset),
            expected,
            "{delay:?}"
        );
    }
}

#[test]
fn both_ends_see_a_transfer_while_the_bytes_of_one_frame_arrive_for_seconds() {
    let mut network = Network::new(2);
    network.send_message(vec![0; 200 << 10].into());
    for _ in 0..30 {
        let end = network.now + Duration::from_millis(100);
        network.run_until(end, |it| {
            (it.frame.connection == kiroa_protocol::Connection::Control).then_some(LATENCY)
        });
        network.endpoints[1].handle_partial_frame(end, NODES[0]);
    }
    let ages = [0, 1].map(|index| {
        (network.endpoints[index].backlogs()).measure_transfer(network.now, NODES[1 - index])
    });
    assert_eq!(ages, [Some(network.now), Some(Duration::MAX)]);
}
