//! Heartbeats that ask for a status, and the replies that travel with their acknowledgements.

use std::time::Duration;

use kiroa_protocol::{Effect, Message, Phase, ReplicaHeartbeat};

use crate::network::{LATENCY, NODES, Network, Packet};

const ROUND_INTERVAL: Duration = Duration::from_millis(50);

impl Network {
    fn send_poll(&mut self) {
        let poll = Message::ReplicaHeartbeat(ReplicaHeartbeat {
            id: Default::default(),
            phase: Phase::Probe {
                committed_height: 0,
            },
            latency: Duration::ZERO,
        });
        self.endpoints[0].handle_request(self.now, 0, (NODES[1], poll));
    }

    /// Runs one round, and returns the time until its first reply.
    fn run_round(&mut self, get_delay: impl Fn(&Packet) -> Option<Duration>) -> Duration {
        let (sent_at, index) = (self.now, self.endpoints[0].machine().arrivals.len());
        self.send_poll();
        self.run_until(sent_at + ROUND_INTERVAL, get_delay);
        self.endpoints[0].machine().arrivals[index] - sent_at
    }
}

#[test]
fn round_takes_two_frames_also_while_both_nodes_hedge() {
    let mut network = Network::new(NODES.len());
    for node in [0, 1, 0, 1, 0, 1] {
        network.endpoints[node].handle_packet_loss(Duration::ZERO);
    }
    for _ in 0..20 {
        assert_eq!(network.run_round(|_| Some(LATENCY)), 2 * LATENCY);
    }
    assert_eq!(network.frame_count, 40);
    assert_eq!(network.endpoints[1].poll_timeout(), None);
}

#[test]
fn due_timeout_runs_without_the_timer_and_its_message_carries_the_acknowledgement() {
    let mut network = Network::new(NODES.len());
    network.send_poll();
    let Some(Effect::Transmit { frame, .. }) = network.endpoints[0].poll_effect() else {
        panic!("expected the poll");
    };
    let (receiver, sequence) = (&mut network.endpoints[1], frame.sequence.unwrap());
    receiver.handle_frame(LATENCY, NODES[0], frame);
    let Some(Effect::Transmit { frame, .. }) = receiver.poll_effect() else {
        panic!("expected the reply");
    };
    assert!(frame.message.is_some() && frame.acknowledgements == [sequence]);
    assert!(receiver.poll_effect().is_none());
}

#[test]
fn any_two_lost_frames_delay_a_reply_by_milliseconds() {
    for lost_ordinals in (0..6).flat_map(|first| (first..6).map(move |second| [first, second])) {
        let mut network = Network::new(NODES.len());
        let latency =
            network.run_round(|it| (!lost_ordinals.contains(&it.ordinal)).then_some(LATENCY));
        assert!(
            latency < Duration::from_millis(10),
            "{lost_ordinals:?}: {latency:?}"
        );
    }
}

#[test]
fn replies_take_a_relay_if_their_direct_route_drops_everything_or_only_messages() {
    for is_ack_dropped in [true, false] {
        let mut network = Network::new(NODES.len());
        for _ in 0..100 {
            network.run_round(|packet| {
                let is_dropped = is_ack_dropped || packet.frame.message.is_some();
                (packet.ends != [1, 0] || !is_dropped).then_some(LATENCY)
            });
        }
        assert!(network.endpoints[0].machine().reachability.is_empty());
    }
}
