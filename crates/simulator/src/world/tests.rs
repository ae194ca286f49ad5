//! The verdicts of the checks on inputs that seeds seldom produce.

use kiroa_protocol::{Body, Envelope, HeartbeatId, Message, Phase, ReadId, ReplicaHeartbeat, Tag};
use kiroa_types::{AttemptId, Hash, KeyList, Partitioning, SessionId, Topology, ValueList};

use super::*;

const REPLICAS: [NodeId; 2] = [
    NodeId::State {
        partition: 0,
        replica: 0,
    },
    NodeId::State {
        partition: 0,
        replica: 1,
    },
];

fn create_scenario() -> Scenario {
    let topology = Topology {
        coordinator_count: 1,
        shard_count: 2,
        partitioning: Partitioning::new(1).unwrap(),
        replica_count: 3,
    };
    Scenario::new(0, topology)
}

/// Shard 0 names keys by digest, and only then does shard 1 send them, to `recipient`. Returns the
/// verdict on a reply of replica 0 without values.
fn check_empty_reply(read_count: u32, recipient: NodeId) -> CheckResult {
    let scenario = create_scenario();
    let mut checker = World::new(&scenario, None).checker;
    let version = checker.oracle.base().version;
    let tag = Tag {
        session: SessionId {
            height: 1,
            base_version: version,
            block_hash: Hash::ZERO,
        },
        attempt: AttemptId {
            epoch: 1,
            sequence: 0,
            plan_hash: Hash::ZERO,
        },
    };
    let keys = KeyList::from_keys(&[Hash::ZERO]);
    let id = ReadId {
        slice: 0,
        retry: ReadId::RETENTION,
    };
    let request = Body::StoredReadRequest {
        id,
        version,
        digest: keys.get_digest(),
        read_count,
    };
    let reply = Body::ReadReply {
        id,
        version,
        values: Ok(ValueList::default()),
    };
    let [request, reply] = [request, reply].map(|body| Envelope::new(tag, body).into());
    checker.check_message(NodeId::Shard(0), REPLICAS[0], &request)?;
    checker.check_message(NodeId::Shard(1), recipient, &Message::StoreKeys(keys))?;
    checker.check_message(REPLICAS[0], NodeId::Shard(0), &reply)
}

#[test]
fn p2_read_by_digest_is_checked_against_the_keys_that_its_replica_was_sent_until_the_reply() {
    assert_eq!(check_empty_reply(0, REPLICAS[0]), Ok(()));
    assert_eq!(check_empty_reply(1, REPLICAS[0]).unwrap_err().rule, "P2");
    assert_eq!(check_empty_reply(0, REPLICAS[1]).unwrap_err().rule, "P2");
}

#[test]
fn p5_corrupted_message_excuses_only_the_exit_that_it_causes() {
    let create_heartbeat = |phase| {
        Message::ReplicaHeartbeat(ReplicaHeartbeat {
            latency: Duration::ZERO,
            id: HeartbeatId {
                incarnation: 1,
                sequence: 1,
            },
            phase,
        })
    };
    let deliver_retirement = |corrupted_phase| {
        let scenario = create_scenario();
        let mut world = World::new(&scenario, None);
        let (sender, receiver) = (
            world.find_node(NodeId::Coordinator(0))?,
            world.find_node(REPLICAS[0])?,
        );
        world.end_due_faults(receiver)?;
        world.has_corrupted_frame = true;
        world.corrupted_messages = vec![create_heartbeat(corrupted_phase)];
        let frame = Frame {
            message: Some(create_heartbeat(Phase::Retire)),
            ..Frame::default()
        };
        let (history_id, bytes) = (world.checker.history_id, frame.encode(Vec::new()));
        world.deliver_input(
            receiver,
            NodeInput::Frame {
                sender,
                history_id,
                bytes,
            },
        )?;
        CheckResult::Ok(world.checker.coverage.get_count("stop.corrupted_frame"))
    };
    assert_eq!(deliver_retirement(Phase::Retire), Ok(1));
    assert_eq!(
        deliver_retirement(Phase::Elect { epoch: 0 })
            .unwrap_err()
            .rule,
        "P5"
    );
}

#[test]
fn p5_read_failure_excuses_only_the_exit_for_a_job_that_it_affected() {
    let judge_exit = |is_job_affected, is_failing_at_exit| {
        let scenario = create_scenario();
        let mut world = World::new(&scenario, None);
        let index = world.find_node(REPLICAS[0])?;
        world.has_input_read_failure = is_job_affected;
        if is_failing_at_exit {
            let byte = segments::UnreadableByte::default();
            world.nodes[index].unreadable_bytes.push(byte);
        }
        world.handle_stop(index, "its repair needs a peer's copy of a segment")
    };
    assert_eq!(judge_exit(true, false), Ok(()));
    assert_eq!(judge_exit(false, true).unwrap_err().rule, "P5");
}
