//! Messages whose attempt ends while they wait for a slow link.

use std::time::Duration;

use kiroa_protocol::{
    Body, Contribution, Envelope, LiveAttempt, LiveAttempts, Message, OutputPart, Tag,
};
use kiroa_types::{AttemptId, BuildId, Hash, SessionId};

use crate::network::{LATENCY, NODES, Network};

/// Returns the tag of the attempt whose sequence and height are `height`.
fn create_tag(height: u64) -> Tag {
    Tag {
        session: SessionId {
            height,
            base_version: Default::default(),
            block_hash: Hash::ZERO,
        },
        attempt: AttemptId {
            epoch: 1,
            sequence: height,
            plan_hash: Hash::ZERO,
        },
    }
}

#[test]
fn only_live_and_early_attempts_and_committed_outputs_stay_in_the_queue() {
    let mut network = Network::new(2);
    // It fills the window.
    network.send_message(vec![0; 5 << 20].into());
    let mut send_message = |receiver: usize, message| {
        network.endpoints[0].handle_request(Duration::ZERO, 0, (NODES[receiver], message));
    };
    let contribution = Contribution {
        slice: 0,
        part: OutputPart::Whole,
        updates: Default::default(),
        receipts: vec![(0, vec![0; 8 << 10].into())],
    };
    let bodies = [
        Body::Output(contribution.pack(None)),
        Body::Program {
            slice: 0,
            program: vec![0; 8 << 10].into(),
        },
    ];
    let create_message = |height, index: usize| {
        Message::from(Envelope::new(create_tag(height), bodies[index].clone()))
    };
    for height in 1..=4 {
        (0..2).for_each(|index| send_message(1, create_message(height, index)));
    }
    // Attempt 1 has committed, 2 is retired, 3 is live, and 4 is newer than the list.
    let Tag { session, attempt } = create_tag(3);
    let live_attempts = LiveAttempts {
        epoch: 1,
        committed_height: 1,
        next_sequence: 4,
        attempts: vec![LiveAttempt {
            session,
            attempt,
            build: BuildId(1),
            rules_version: 1,
            read_version: session.base_version,
            chain_id: None,
            slice_count: 1,
            transaction_count: 1,
            is_final: true,
        }],
        ..LiveAttempts::default()
    };
    let heartbeat = Message::ShardHeartbeat {
        live_attempts,
        partitions: Vec::new(),
        is_status_requested: false,
    };
    send_message(0, heartbeat);
    network.run_until(Duration::from_secs(1), |_| Some(LATENCY));
    let received = &network.endpoints[1].machine().messages[1..];
    let expected = [(1, 0), (3, 0), (3, 1), (4, 0), (4, 1)];
    assert_eq!(received.len(), expected.len());
    for ((_, message), (height, index)) in received.iter().zip(expected) {
        assert!(*message == create_message(height, index));
    }
}
