//! The copies and probes of a node that often receives late frames or packets.

use std::time::Duration;

use bytes::Bytes;

use crate::network::{LATENCY, NODES, Network, Packet};

const TAIL: Duration = Duration::from_secs(2);
const BULK_PAYLOAD: Bytes = Bytes::from_static(&[0; 20_000]);

impl Network {
    /// Sends `payload` between `ends` with a late first frame, and returns its delivery time.
    fn send_late_message(&mut self, ends: [usize; 2], payload: Bytes) -> Duration {
        let (sent_at, late_ordinal) = (self.now, self.frame_count);
        let arrival_index = self.endpoints[ends[1]].machine().arrivals.len();
        self.send_between(ends, payload);
        self.run_until(sent_at + TAIL * 2, |&Packet { ordinal, .. }| {
            Some(if ordinal == late_ordinal {
                TAIL
            } else {
                LATENCY
            })
        });
        self.endpoints[ends[1]].machine().arrivals[arrival_index] - sent_at
    }

    /// Returns the number of frames that a small message from node 0 and its acknowledgements take.
    fn count_message_frames(&mut self) -> usize {
        let initial_count = self.frame_count;
        self.send_message(Bytes::new());
        self.run_until(self.now + TAIL, |_| Some(LATENCY));
        self.frame_count - initial_count
    }
}

#[test]
fn node_that_received_three_late_frames_hedges_without_a_timeout() {
    let mut network = Network::new(NODES.len());
    for peer in 1..=3 {
        assert_eq!(network.count_message_frames(), 2);
        assert!(network.send_late_message([peer, 0], Bytes::new()) > LATENCY * 3);
    }
    assert_eq!(network.send_late_message([0, 1], Bytes::new()), LATENCY);
    assert_eq!(network.send_late_message([0, 1], BULK_PAYLOAD), LATENCY * 3);
    assert_eq!(network.get_sender_metric("link_copies"), 1);
}

#[test]
fn copy_is_neither_delivered_nor_acknowledged_again() {
    let mut network = Network::new(NODES.len());
    (0..3).for_each(|_| network.endpoints[0].handle_packet_loss(Duration::ZERO));
    assert_eq!(network.count_message_frames(), 3);
    assert_eq!(network.endpoints[1].machine().messages.len(), 1);
}

#[test]
fn hedging_after_packet_loss_ends_although_both_nodes_send_copies() {
    let mut network = Network::new(NODES.len());
    for node in [0, 1, 0, 1, 0, 1] {
        network.endpoints[node].handle_packet_loss(Duration::ZERO);
    }
    assert!(network.count_message_frames() > 2);
    while network.now < Duration::from_secs(30) {
        for (ends, payload) in [([0, 1], BULK_PAYLOAD), ([1, 0], Bytes::new())] {
            network.send_between(ends, payload);
            network.send_between(ends, Bytes::new());
        }
        network.run_until(network.now + TAIL, |_| Some(LATENCY));
    }
    assert_eq!(network.sum_metric("link_resends"), 0);
    assert_eq!(network.count_message_frames(), 2);
}
