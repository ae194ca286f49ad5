//! Relays, slow peers and large messages.

use std::time::Duration;

use bytes::Bytes;
use kiroa_protocol::{Connection, Fragment, Frame, Generations, Hop, Message};
use kiroa_types::NodeId;

use crate::network::{LATENCY, NODES, Network, Packet};

const SMALL: usize = 100;
const LARGE: usize = 40_000;
const CADENCE: Duration = millis(300);
const COORDINATOR: usize = 4;

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn get_healthy_delay(_: &Packet) -> Option<Duration> {
    Some(LATENCY)
}

/// Returns a network in which the first node has measured its round trips.
fn start_network() -> Network {
    let mut network = Network::new(NODES.len());
    (1..NODES.len()).for_each(|peer| network.send_between([0, peer], Bytes::new()));
    network.run_until(CADENCE, get_healthy_delay);
    network
}

impl Network {
    /// Sends `count` numbered messages, and returns the latency of each first copy.
    fn measure_latencies(
        &mut self,
        (count, byte_count, interval): (u32, usize, Duration),
        get_delay: impl Fn(&Packet) -> Option<Duration>,
    ) -> Vec<Duration> {
        let (start, skipped_count) = (self.now, self.endpoints[1].machine().arrivals.len());
        let build_payload = |index: u32| Bytes::from(index.to_le_bytes().repeat(byte_count / 4));
        for index in 0..count {
            self.send_message(build_payload(index));
            self.run_until(self.now + interval, &get_delay);
        }
        self.run_until(self.now + CADENCE * 2, &get_delay);
        let recorder = self.endpoints[1].machine();
        let find_latency = |index| {
            let expected = (NODES[0], Message::CatchUp(build_payload(index)));
            let mut arrivals =
                (recorder.messages.iter().zip(&recorder.arrivals)).skip(skipped_count);
            let (_, &time) = arrivals.find(|(message, _)| **message == expected).unwrap();
            time - (start + interval * index)
        };
        (0..count).map(find_latency).collect()
    }

    fn assert_peer_stayed_reachable(&self) {
        assert_eq!(self.endpoints[0].machine().reachability, []);
    }
}

/// Checks the first message of a fault, the later ones, and the return after the repair.
fn assert_fault_is_bypassed(
    byte_count: usize,
    select_queue: fn(&Packet) -> Option<usize>,
    get_delay: impl Fn(&Packet) -> Option<Duration>,
) {
    for (count, interval) in [(10, CADENCE), (600, millis(5))] {
        let mut network = start_network();
        network.select_queue = select_queue;
        let latencies = network.measure_latencies((count, byte_count, interval), &get_delay);
        assert!(latencies.iter().all(|&it| it < millis(20)), "{latencies:?}");
        let later = &latencies[count as usize / 10..];
        assert!(later.iter().all(|&it| it <= LATENCY * 2), "{latencies:?}");
        assert!(network.get_sender_metric("link_resends") <= 5);
        assert!(network.get_sender_metric("link_probes") <= 60);
        assert!(network.sum_metric("link_relayed_messages") >= u64::from(count) * 9 / 10);
        assert_eq!(network.get_metric(COORDINATOR, "link_relayed_bytes"), 0);
        assert_eq!(network.get_sender_metric("link_relayed_peers"), 1);
        network.select_queue = |_| None;
        network.run_until(network.now + millis(2100), get_healthy_delay);
        let latencies = network.measure_latencies((1, byte_count, CADENCE), get_healthy_delay);
        assert_eq!(latencies, [LATENCY]);
        assert_eq!(network.endpoints[0].poll_timeout(), None);
        network.assert_peer_stayed_reachable();
    }
}

#[test]
fn cut_link_is_bypassed() {
    for byte_count in [SMALL, LARGE] {
        let get_delay = |packet: &Packet| (!packet.is_on_observed_link()).then_some(LATENCY);
        assert_fault_is_bypassed(byte_count, |_| None, get_delay);
    }
}

#[test]
fn one_way_link_is_bypassed() {
    for (byte_count, ends) in [(SMALL, [0, 1]), (LARGE, [0, 1]), (LARGE, [1, 0])] {
        let get_delay = |packet: &Packet| (packet.ends != ends).then_some(LATENCY);
        assert_fault_is_bypassed(byte_count, |_| None, get_delay);
    }
}

#[test]
fn delayed_link_is_bypassed() {
    for (byte_count, delay) in [(SMALL, 25), (LARGE, 25), (SMALL, 500), (LARGE, 500)] {
        let get_delay =
            |packet: &Packet| Some(LATENCY + millis(delay) * (packet.ends == [0, 1]).into());
        assert_fault_is_bypassed(byte_count, |_| None, get_delay);
    }
}

#[test]
fn link_with_a_low_rate_is_bypassed() {
    let share_queue = |packet: &Packet| (packet.ends == [0, 1]).then_some(0);
    assert_fault_is_bypassed(LARGE, share_queue, get_healthy_delay);
    let separate_queues =
        |packet: &Packet| (packet.ends == [0, 1]).then_some(packet.frame.connection as usize);
    assert_fault_is_bypassed(LARGE, separate_queues, get_healthy_delay);
}

#[test]
fn stalled_connection_is_bypassed() {
    for (byte_count, connection) in [(SMALL, Connection::Control), (LARGE, Connection::Bulk)] {
        let is_stalled =
            |it: &Packet| it.is_on_observed_link() && it.frame.connection == connection;
        assert_fault_is_bypassed(
            byte_count,
            |_| None,
            |it| (!is_stalled(it)).then_some(LATENCY),
        );
    }
}

/// Each direction detects the stall by itself, without a measured round trip.
#[test]
fn first_request_and_its_answer_bypass_a_stalled_connection_in_milliseconds() {
    let get_delay = |packet: &Packet| {
        let is_stalled =
            packet.is_on_observed_link() && packet.frame.connection == Connection::Control;
        Some(if is_stalled { millis(2000) } else { LATENCY })
    };
    let mut network = Network::new(NODES.len());
    let [request_latency, answer_latency] = [[0, 1], [1, 0]].map(|ends @ [_, receiver]| {
        let sent_at = network.now;
        network.send_between(ends, Bytes::new());
        network.run_until(sent_at + millis(1000), get_delay);
        network.endpoints[receiver].machine().arrivals[0] - sent_at
    });
    assert!(request_latency < millis(12), "{request_latency:?}");
    // The answer takes the relay's two hops and waits for no timeout.
    assert_eq!(answer_latency, LATENCY * 2);
    network.assert_peer_stayed_reachable();
}

#[test]
fn both_ends_of_a_busy_link_return_to_the_repaired_direct_route() {
    let mut network = start_network();
    for index in 0..2500 {
        let is_cut = |packet: &Packet| index < 500 && packet.is_on_observed_link();
        // The second end starts later, so the two test the direct route at different times.
        let sender = if index < 150 { 0 } else { index % 2 };
        network.send_between([sender, 1 - sender], Bytes::new());
        network.run_until(network.now + millis(3), |it| {
            (!is_cut(it)).then_some(LATENCY)
        });
        if index == 499 || index > 2000 {
            let expected = if index == 499 { 2 } else { 0 };
            assert_eq!(network.sum_metric("link_relayed_peers"), expected);
        }
    }
}

#[test]
fn link_that_is_slow_from_its_first_frame_is_bypassed() {
    let mut network = Network::new(NODES.len());
    let get_delay =
        |packet: &Packet| Some(LATENCY + millis(12) * packet.is_on_observed_link().into());
    let latencies = network.measure_latencies((10, LARGE, CADENCE), get_delay);
    assert_eq!(latencies[2..], [LATENCY * 2; 8]);
}

/// The late acknowledgements raise the link's estimates, which must not outlast their route.
#[test]
fn bulk_channel_follows_the_control_channel_off_a_route_that_was_slow_for_long() {
    let mut network = start_network();
    let delay_peer = |packet: &Packet| Some(LATENCY + millis(100) * (packet.ends[1] == 1).into());
    network.measure_latencies((40, SMALL, millis(25)), delay_peer);
    let delay_link =
        |packet: &Packet| Some(LATENCY + millis(100) * packet.is_on_observed_link().into());
    while network.get_sender_metric("link_relayed_peers") == 0 {
        assert!(network.now < millis(10_000));
        network.send_message(Bytes::new());
        network.run_until(network.now + millis(5), delay_link);
    }
    network.run_until(network.now + millis(50), delay_link);
    let latencies = network.measure_latencies((1, LARGE, CADENCE), delay_link);
    assert_eq!(latencies, [LATENCY * 2]);
}

#[test]
fn failed_relay_is_replaced_and_a_coordinator_is_the_last_resort() {
    let mut network = start_network();
    for failed_count in 0..3 {
        let get_delay = |packet: &Packet| {
            let is_failed = packet
                .ends
                .iter()
                .any(|node| (2..2 + failed_count).contains(node));
            (!is_failed && !packet.is_on_observed_link()).then_some(LATENCY)
        };
        let latencies = network.measure_latencies((3, LARGE, CADENCE), get_delay);
        assert!(
            latencies[0] < millis(50) && latencies[2] == LATENCY * 2,
            "{latencies:?}"
        );
        let relayed_count = network.get_metric(COORDINATOR, "link_relayed_messages");
        assert_eq!(relayed_count > 0, failed_count == 2);
    }
    network.assert_peer_stayed_reachable();
}

#[test]
fn peer_that_is_slow_on_every_route_gets_no_copies() {
    for (byte_count, delay) in [(SMALL, 25), (LARGE, 25), (SMALL, 500), (LARGE, 500)] {
        let mut network = start_network();
        let get_delay =
            |packet: &Packet| Some(LATENCY + millis(delay) * (packet.ends[0] == 1).into());
        network.measure_latencies((20, byte_count, CADENCE), get_delay);
        assert_eq!(network.get_sender_metric("link_resends"), 0);
        assert_eq!(network.sum_metric("link_relayed_messages"), 0);
        assert!(network.get_sender_metric("link_probes") < 200);
    }
}

#[test]
fn peer_whose_answers_take_seconds_gets_few_probes() {
    let mut network = start_network();
    let get_delay = |packet: &Packet| Some(LATENCY + millis(2000) * (packet.ends[0] == 1).into());
    for _ in 0..20 {
        // Node 2 shows that the delay is not that of the sender's own link.
        for peer in [1, 2] {
            network.send_between([0, peer], vec![0; LARGE].into());
        }
        network.run_until(network.now + millis(3000), get_delay);
    }
    let probe_count = network.get_sender_metric("link_probes");
    assert!(probe_count <= 20 * 11, "{probe_count}");
}

#[test]
fn overloaded_peer_gets_few_copies() {
    let share_queue = |packet: &Packet| (packet.ends[1] == 1).then_some(0);
    let separate_control =
        |packet: &Packet| (packet.ends[1] == 1).then_some(packet.frame.connection as usize);
    for select_queue in [share_queue, separate_control] {
        let mut network = start_network();
        network.select_queue = select_queue;
        for _ in 0..50 {
            for sender in [0, 2, 3] {
                network.send_between([sender, 1], vec![0; 150_000].into());
            }
            network.run_until(network.now + CADENCE, get_healthy_delay);
        }
        let resent_bytes = network.sum_metric("link_resend_bytes");
        assert!(
            resent_bytes <= network.sum_metric("link_message_bytes") / 7,
            "{resent_bytes}"
        );
    }
}

/// A starved process reads its connections in any order when it runs again.
#[test]
fn starved_peer_keeps_its_bulk_data_on_the_direct_route() {
    let mut network = start_network();
    for _ in 0..40 {
        let resumed_at = network.now + millis(200);
        network.send_message(vec![0; LARGE].into());
        while network.now < resumed_at + millis(20) {
            let wait = resumed_at.saturating_sub(network.now);
            network.run_until(network.now + millis(1), |packet| match packet.ends {
                [0, 1] if !wait.is_zero() => Some(wait + millis(12)),
                [_, 1] => Some(wait + LATENCY),
                _ => Some(LATENCY),
            });
        }
    }
    assert!(network.sum_metric("link_relayed_messages") <= 4);
    assert!(network.get_sender_metric("link_probes") <= 40 * 10);
}

#[test]
fn dead_peer_costs_only_a_few_probes() {
    let mut network = start_network();
    network.send_message(vec![0; LARGE].into());
    network.run_until(network.now + millis(10_000), |it| {
        (it.ends[1] != 1).then_some(LATENCY)
    });
    let [(lost_at, false)] = network.endpoints[0].machine().reachability[..] else {
        panic!("expected one loss");
    };
    assert!(lost_at < CADENCE + millis(100));
    assert_eq!(network.get_sender_metric("link_resends"), 0);
    assert!(network.sum_metric("link_relayed_bytes") < 2000);
}

#[test]
fn idle_link_to_a_killed_peer_soon_spares_the_relays_and_still_finds_a_relayed_route() {
    let mut network = start_network();
    network.endpoints[0].handle_disconnect(network.now, NODES[1]);
    let is_dead = |packet: &Packet| packet.ends.contains(&1);
    let relayed_bytes = [1, 9, 20].map(|seconds| {
        let previous_bytes = network.sum_metric("link_relayed_bytes");
        let end = network.now + Duration::from_secs(seconds);
        network.run_until(end, |it| (!is_dead(it)).then_some(LATENCY));
        network.sum_metric("link_relayed_bytes") - previous_bytes
    });
    assert!(relayed_bytes[2] * 2 < relayed_bytes[0], "{relayed_bytes:?}");
    network.send_between([1, 0], Bytes::new());
    let get_delay = |packet: &Packet| (!packet.is_on_observed_link()).then_some(LATENCY);
    network.run_until(network.now + millis(400), get_delay);
    assert!(matches!(
        network.endpoints[0].machine().reachability[..],
        [(_, false), (_, true)]
    ));
}

#[test]
fn busy_link_to_a_killed_peer_soon_spares_the_coordinator_and_still_finds_a_route_through_it() {
    let mut network = start_network();
    network.endpoints[0].handle_disconnect(network.now, NODES[1]);
    let mut send_messages = |count, is_dropped: fn(&Packet) -> bool| {
        let previous_bytes = network.get_metric(COORDINATOR, "link_relayed_bytes");
        for _ in 0..count {
            network.send_message(Bytes::new());
            network.run_until(network.now + CADENCE, |it| {
                (!is_dropped(it)).then_some(LATENCY)
            });
        }
        network.get_metric(COORDINATOR, "link_relayed_bytes") - previous_bytes
    };
    let relayed_bytes = [3, 30, 60].map(|count| send_messages(count, |it| it.ends.contains(&1)));
    assert!(relayed_bytes[2] < relayed_bytes[0], "{relayed_bytes:?}");
    send_messages(50, |it| {
        it.ends.contains(&1) && !it.ends.contains(&COORDINATOR)
    });
    assert!(matches!(
        network.endpoints[0].machine().reachability[..],
        [(_, false), (_, true)]
    ));
}

#[test]
fn reset_connection_is_reported_at_once_and_withdrawn_if_a_relay_answers() {
    let mut network = start_network();
    network.endpoints[0].handle_disconnect(network.now, NODES[1]);
    assert_eq!(
        network.endpoints[0].machine().reachability,
        [(CADENCE, false)]
    );
    let get_delay = |packet: &Packet| (!packet.is_on_observed_link()).then_some(LATENCY);
    assert!(network.measure_latencies((1, LARGE, CADENCE), get_delay)[0] < millis(6));
    assert!(matches!(
        network.endpoints[0].machine().reachability[..],
        [_, (_, true)]
    ));
}

#[test]
fn node_whose_timers_ran_late_does_not_blame_its_peer() {
    let mut network = start_network();
    network.send_message(Bytes::new());
    network.run_until(network.now + millis(1), |_| Some(millis(510)));
    network.now += millis(500);
    network.run_until(network.now + millis(500), |_| Some(millis(50)));
    network.assert_peer_stayed_reachable();
}

#[test]
fn huge_message_on_a_slow_route_is_no_failure_and_delays_no_small_one() {
    let mut network = start_network();
    network.select_queue = |it| (it.ends[1] == 1).then_some(it.frame.connection as usize);
    let payload = Bytes::from_iter((0..16u32 << 20).flat_map(u32::to_le_bytes));
    network.send_message(payload.clone());
    let latencies = network.measure_latencies((200, SMALL, CADENCE), get_healthy_delay);
    assert!(latencies.iter().all(|&it| it < millis(2)), "{latencies:?}");
    let messages = &network.endpoints[1].machine().messages;
    assert!(messages.contains(&(NODES[0], Message::CatchUp(payload))));
    assert!(network.get_sender_metric("link_resend_bytes") < (64 << 20) / 20);
    network.assert_peer_stayed_reachable();
}

#[test]
fn fragments_survive_loss_and_reordering() {
    let mut network = start_network();
    let get_delay = |packet: &Packet| {
        (!packet.ordinal.is_multiple_of(7)).then_some(LATENCY * (1 + packet.ordinal as u32 % 3))
    };
    network.measure_latencies((5, 3_000_000, CADENCE), get_delay);
    assert_eq!(network.endpoints[1].machine().messages.len(), 1 + 5);
}

/// P5.
#[test]
fn invalid_fragments_and_unknown_nodes_are_ignored() {
    let mut network = Network::new(2);
    let unknown = NodeId::Shard(9);
    let relayed = [
        Hop::ToRelay {
            destination: unknown,
        },
        Hop::FromRelay { origin: unknown },
    ];
    let relayed = relayed.map(|hop| Frame {
        hop,
        sequence: Some(1),
        message: Some(Message::CatchUp(Bytes::new())),
        ..Frame::default()
    });
    let ranges = [(usize::MAX, 0), (0, 0), (4, usize::MAX), (4, 1), (4, 0)];
    let fragments = ranges.map(|(message_bytes, offset)| Frame {
        fragment: Some(Fragment {
            message_id: 1,
            message_bytes,
            offset,
            bytes: Bytes::from_static(&[255; 4]),
        }),
        ..Frame::default()
    });
    for frame in relayed.into_iter().chain(fragments) {
        network.endpoints[0].handle_frame(network.now, NODES[1], frame);
    }
    assert!(network.endpoints[0].poll_effect().is_none());
    assert_eq!(network.endpoints[0].machine().messages, []);
}

#[test]
fn late_traffic_does_not_recreate_the_link_to_a_removed_peer() {
    let mut network = start_network();
    network.endpoints[0].set_peers(&NODES[2..]);
    network.endpoints[0].handle_disconnect(network.now, NODES[1]);
    network.send_message(Bytes::new());
    let get_delay = |packet: &Packet| (packet.ends[0] != 1).then_some(LATENCY);
    network.run_until(CADENCE * 20, get_delay);
    assert_eq!(network.get_sender_metric("link_unreachable_peers"), 0);
    assert_eq!(network.get_sender_metric("link_pending_bytes"), 0);
}

/// Sends a message each way between two nodes that are joined only by relays, of which only the
/// second has revoked the first. Returns how many messages each received.
fn count_relayed_messages(
    create_generations: fn() -> Generations,
    have_relays_revoked: bool,
) -> [usize; 2] {
    let mut network = Network::new(NODES.len());
    let end = if have_relays_revoked { NODES.len() } else { 2 };
    (network.endpoints[1..end].iter_mut()).for_each(|it| it.set_generations(create_generations()));
    network.send_between([0, 1], Bytes::new());
    network.send_between([1, 0], Bytes::new());
    network.run_until(millis(900), |packet| {
        (!packet.is_on_observed_link()).then_some(LATENCY)
    });
    [0, 1].map(|index| network.endpoints[index].machine().messages.len())
}

#[test]
fn relay_without_a_revocation_carries_nothing_from_or_to_the_revoked_node() {
    let revoke_node = || Generations {
        minimums: [(NODES[0], 1)].into(),
        ..Generations::default()
    };
    let revoke_authority = || Generations {
        authority_minimum: 1,
        ..Generations::default()
    };
    for create_generations in [revoke_node, revoke_authority] {
        assert_eq!(count_relayed_messages(create_generations, false), [0, 0]);
        assert_eq!(count_relayed_messages(create_generations, true), [1, 1]);
    }
}
