//! P5: replayed, misaddressed and corrupt messages in every standing.

use std::{cell::RefCell, rc::Rc};

use kiroa_protocol::{
    Body, HeartbeatId, JobClass, LiveAttempts, Message, Phase, Query, ReadId, ReadRefusal,
    ReplicaHeartbeat, SliceFailure, VotingStatus,
};
use kiroa_types::{Hash, KeyList, NodeId, Rules, StateVersion};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{Cluster, get_node_id};

/// Returns the messages of a snapshot transfer and of a record fetch.
fn record_peer_messages(cluster: &mut Cluster) -> Vec<Message> {
    let messages = Rc::new(RefCell::new(Vec::new()));
    let recorded = messages.clone();
    cluster.peer_filter = Box::new(move |_, message| recorded.borrow_mut().extend(message.clone()));
    cluster.nodes[0].is_isolated = true;
    cluster.commit_blocks(3);
    cluster.nodes[0].is_isolated = false;
    cluster.run_heartbeats(100);
    cluster.nodes[0].disk.wipe_contents();
    cluster.restart_node(0);
    cluster.run_heartbeats(200);
    cluster.peer_filter = Box::new(|_, _| ());
    messages.take()
}

fn list_unexpected_messages(cluster: &mut Cluster) -> Vec<Message> {
    let mut messages = record_peer_messages(cluster);
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for message in messages.clone() {
        let Message::CatchUp(bytes) = message else {
            continue;
        };
        for _ in 0..20 {
            let mut altered = bytes.to_vec();
            altered[random.random_range(0..bytes.len())] = random.random();
            messages.push(Message::CatchUp(altered.into()));
            messages.push(Message::CatchUp(
                bytes.slice(..random.random_range(0..bytes.len())),
            ));
        }
    }

    let attempt = cluster.announce_next_block();
    let mut out_of_range = attempt.contributions[0].clone();
    out_of_range.slice = 2;
    let bodies = [
        Body::Output(out_of_range.pack(None)),
        Body::ReadReply {
            id: ReadId { slice: 0, retry: 0 },
            version: attempt.live.read_version,
            values: Err(ReadRefusal::Overloaded),
        },
        Body::Failed {
            slice: 1,
            failure: SliceFailure::InvalidInput,
        },
    ];
    messages.extend(bodies.map(|body| attempt.create_message(body)));

    let id = HeartbeatId::default();
    let version = StateVersion {
        height: u64::MAX,
        lineage: Hash::ZERO,
    };
    let keys = KeyList::default();
    let queries = [
        Query::Result { height: u64::MAX },
        Query::Records { version, keys },
    ];
    messages.extend(queries.map(|query| Message::Query { id, query }));
    messages.push(Message::ReplicaStatus(cluster.probe_status(1).into()));
    messages.push(Message::ShardHeartbeat {
        partitions: Vec::new(),
        live_attempts: LiveAttempts::default(),
        is_status_requested: true,
    });

    let mut leaderships = [(); 3].map(|()| cluster.create_leadership(0));
    leaderships[0].headers.clear();
    leaderships[1].headers.reverse();
    leaderships[2].live_attempts.attempts[0].slice_count = 0;
    for (mut leadership, incarnation) in leaderships.into_iter().zip(100..) {
        leadership.admitted_incarnation = None;
        let (id, phase) = (HeartbeatId { incarnation, ..id }, Phase::Lead(leadership));
        messages.push(Message::ReplicaHeartbeat(ReplicaHeartbeat {
            id,
            phase,
            latency: Default::default(),
        }));
    }
    messages
}

#[test]
fn p5_unexpected_messages_do_no_harm_in_any_voting_status() {
    let standings = [
        VotingStatus::Loading,
        VotingStatus::Empty,
        VotingStatus::Unverified,
        VotingStatus::Voting,
    ];
    for standing in standings {
        let mut cluster = Cluster::create_voting(3);
        let messages = list_unexpected_messages(&mut cluster);
        match standing {
            VotingStatus::Loading => cluster.nodes[0].deferred_classes = vec![JobClass::Background],
            VotingStatus::Empty => cluster.nodes[0].disk.wipe_contents(),
            VotingStatus::Unverified | VotingStatus::Voting => {}
        }
        if standing != VotingStatus::Voting {
            cluster.restart_node(0);
        }
        assert_eq!(cluster.get_voting_status(0), standing);
        let other_partition = NodeId::State {
            partition: 1,
            replica: 0,
        };
        let coordinators = [0, 1, 9].map(NodeId::Coordinator);
        let others = [
            NodeId::Shard(0),
            get_node_id(1),
            get_node_id(9),
            other_partition,
        ];
        for message in messages {
            for sender in coordinators.into_iter().chain(others) {
                cluster.send_message(sender, 0, message.clone());
            }
        }
        cluster.release_jobs(0);
        cluster.commit_blocks(3);
        cluster.run_heartbeats(500);
        (0..3).for_each(|index| cluster.assert_current(index));
    }
}

#[test]
fn p5_rules_in_a_reply_without_a_request_stop_no_replica() {
    const REPLY_VARIANT: u32 = 1;
    let mut cluster = Cluster::create_voting(3);
    let source = Some((Rules::default().with_version(50, 2), 100_u64, 100_u64));
    for id in [0, u64::MAX / 2] {
        let reply = (REPLY_VARIANT, id, Err::<(), u32>(0), &source);
        let bytes = postcard::to_stdvec(&reply).unwrap();
        cluster.send_message(get_node_id(1), 0, Message::CatchUp(bytes.into()));
    }
    cluster.commit_blocks(3);
    cluster.run_heartbeats(10);
    cluster.assert_current(0);
}
