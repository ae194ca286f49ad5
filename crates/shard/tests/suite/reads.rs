//! Hedging of reads, and status reports.

use kiroa_protocol::{Body, Message, ReadId, ReadRefusal, ShardStatus, SliceProgress};
use kiroa_shard::ShardOptions;
use kiroa_types::NodeId;

use crate::support::{
    cluster::{Cluster, Packet},
    toy,
};

/// Starts one slice that reads from both partitions.
fn start_reading(committed_height: u64, silent_nodes: &[NodeId]) -> Cluster {
    let mut cluster = Cluster::new(0, 1, ShardOptions::default());
    cluster.block = toy::build_block(
        2,
        &Vec::from_iter((0..20).map(|key| vec![toy::UPDATE, key])),
    );
    cluster.live_attempts.committed_height = committed_height;
    cluster.silent_nodes = silent_nodes.to_vec();
    cluster.start_attempt(1);
    cluster.run_shards();
    cluster
}

fn get_replica(replica: u16) -> NodeId {
    NodeId::State {
        partition: 0,
        replica,
    }
}

/// Removes the queued requests to partition 0, and returns the replica and identifier of each.
fn take_requests(cluster: &mut Cluster) -> Vec<(u16, ReadId)> {
    let mut requests = Vec::new();
    cluster
        .packets
        .retain(|packet| match (packet.to, packet.get_content()) {
            (
                NodeId::State {
                    partition: 0,
                    replica,
                },
                Some((_, Body::ReadRequest { id, .. } | Body::PagedReadRequest { id, .. })),
            ) => {
                requests.push((replica, *id));
                false
            }
            _ => true,
        });
    requests
}

fn take_replicas(cluster: &mut Cluster) -> Vec<u16> {
    Vec::from_iter(take_requests(cluster).iter().map(|it| it.0))
}

pub(crate) fn take_statuses(cluster: &mut Cluster) -> Vec<ShardStatus> {
    let mut statuses = Vec::new();
    cluster.packets.retain(|packet| match &packet.message {
        Message::ShardStatus(status) => {
            statuses.push(status.clone());
            false
        }
        _ => true,
    });
    statuses
}

#[test]
fn parked_read_is_not_hedged_until_its_base_is_committed() {
    let mut cluster = start_reading(0, &[]);
    cluster.advance_time(5000);
    assert_eq!(take_requests(&mut cluster).len(), 1);
    cluster.live_attempts.committed_height = 1;
    cluster.queue_live_attempts(false);
    cluster.run_shards();
    cluster.advance_time(10);
    cluster.finish_attempt("hedge after the commit");
}

#[test]
fn block_on_a_committed_parent_needs_either_of_two_replicas_and_no_timer() {
    for silent_replica in [0, 1] {
        let mut cluster = start_reading(1, &[]);
        let silent_node = get_replica(silent_replica);
        cluster.packets.retain(|packet| packet.to != silent_node);
        cluster.finish_attempt("one lost request");
        assert_eq!(cluster.sum_metric("read_hedges"), 0);
    }
}

#[test]
fn replica_that_answers_second_also_gets_an_output_with_indexes() {
    let mut cluster = start_reading(1, &[]);
    let is_read = |it: &mut Packet| matches!(it.to, NodeId::State { .. });
    for request in Vec::from_iter(cluster.packets.extract_if(.., is_read)) {
        cluster.deliver_packet(request);
    }
    cluster.run_shards();
    cluster.finish_attempt("all replies precede the program");
    assert_eq!(cluster.indexed_output_count, 4);
}

#[test]
fn partition_with_a_paged_replica_is_read_once() {
    let mut cluster = start_reading(1, &[]);
    cluster.finish_attempt("resident replicas");
    cluster.deliver_packet(Packet {
        from: get_replica(2),
        to: NodeId::Shard(0),
        message: Message::KeySubscription {
            is_subscribed: true,
        },
    });
    cluster.start_attempt(1);
    cluster.run_shards();
    assert_eq!(take_replicas(&mut cluster), [0]);
}

#[test]
fn reply_from_another_partition_starts_the_hedge_timer() {
    let mut cluster = start_reading(0, &[]);
    take_requests(&mut cluster);
    cluster.run_until_idle();
    cluster.advance_time(10);
    cluster.finish_attempt("hedge after the other reply");
    assert_eq!(cluster.sum_metric("read_hedges"), 1);
}

#[test]
fn unanswered_read_cycles_through_the_replicas_with_backoff() {
    let mut cluster = start_reading(1, &[]);
    assert_eq!(take_replicas(&mut cluster), [0, 1]);
    for (delay_ms, expected_replica) in [(20, 2), (1000, 0), (2000, 1), (4000, 2)] {
        cluster.advance_time(delay_ms - 1);
        assert_eq!(take_requests(&mut cluster), []);
        cluster.advance_time(1);
        let replicas = take_replicas(&mut cluster);
        assert_eq!(replicas, [expected_replica], "after {delay_ms} ms");
    }
    cluster.advance_time(8000);
    cluster.finish_attempt("seventh request");
}

#[test]
fn refusals_hedge_at_once_until_every_replica_has_refused() {
    let mut cluster = start_reading(0, &[]);
    for expected_replica in 0..3 {
        let [(replica, id)] = take_requests(&mut cluster)[..] else {
            panic!("expected one request to replica {expected_replica}");
        };
        assert_eq!(replica, expected_replica);
        let (version, values) = (
            cluster.live_attempts.attempts[0].read_version,
            Err(ReadRefusal::NotCaughtUp),
        );
        cluster.queue_body(
            get_replica(replica),
            NodeId::Shard(0),
            Body::ReadReply {
                id,
                version,
                values,
            },
        );
        cluster.run_shards();
    }
    // Only a replica that has not refused is given a whole second.
    cluster.advance_time(159);
    assert_eq!(take_requests(&mut cluster), []);
    cluster.advance_time(1);
    cluster.finish_attempt("request after the backoff");
}

fn request_status(cluster: &mut Cluster) -> ShardStatus {
    cluster.queue_live_attempts(true);
    cluster.run_shards();
    take_statuses(cluster).pop().unwrap()
}

#[test]
fn learner_without_an_address_is_reported() {
    let mut cluster = start_reading(0, &[]);
    cluster.queue_live_attempts(true);
    for packet in &mut cluster.packets {
        if let Message::ShardHeartbeat { partitions, .. } = &mut packet.message {
            partitions[0].learners = vec![3];
        }
    }
    cluster.run_shards();
    let status = take_statuses(&mut cluster).pop().unwrap();
    assert_eq!(status.unreachable, [get_replica(3)]);
}

#[test]
fn unreachable_replica_is_reported_and_bypassed() {
    let mut cluster = start_reading(0, &[get_replica(0)]);
    cluster.advance_time(300);
    assert_eq!(request_status(&mut cluster).unreachable, [get_replica(0)]);
    cluster.finish_attempt("hedge around the silent replica");
    cluster.start_attempt(1);
    cluster.run_shards();
    assert_eq!(take_requests(&mut cluster)[0].0, 1);
    cluster.silent_nodes.clear();
    cluster.advance_time(300);
    assert_eq!(request_status(&mut cluster).unreachable, []);
}

#[test]
fn requested_status_names_what_each_slice_lacks() {
    let mut cluster = start_reading(1, &[]);
    for expected in [SliceProgress::Computing, SliceProgress::Finished] {
        assert_eq!(request_status(&mut cluster).slices[0].progress, expected);
        cluster.finish_attempt("status");
    }
}

/// Checks the indexes of the keys that each replica gets, if replica 0 answers the slice's read.
fn check_opened_keys(subscriptions: &[(u16, bool)], expected: &[(u16, Vec<u8>)]) {
    let mut cluster = Cluster::new(0, 1, ShardOptions::default());
    let list_transactions =
        |operation, keys: std::ops::Range<u8>| keys.map(move |key| vec![operation, key]);
    let transactions = list_transactions(toy::UPDATE, 0..20)
        .chain(list_transactions(toy::CREDIT, 20..40))
        .chain(list_transactions(toy::READ, 40..60));
    cluster.block = toy::build_block(2, &Vec::from_iter(transactions));
    for &(replica, is_subscribed) in subscriptions {
        cluster.deliver_packet(Packet {
            from: get_replica(replica),
            to: NodeId::Shard(0),
            message: Message::KeySubscription { is_subscribed },
        });
    }
    cluster.start_attempt(1);
    cluster.run_shards();
    let sent = (cluster.packets.iter()).filter_map(|packet| match &packet.message {
        Message::OpenKeys { height: 2, keys } => Some((packet.to, keys.as_keys().to_vec())),
        _ => match packet.get_content()? {
            (_, Body::PagedReadRequest { credited_keys, .. }) => {
                Some((packet.to, credited_keys.as_keys().to_vec()))
            }
            _ => None,
        },
    });
    let sent = Vec::from_iter(sent);
    let derive_keys = |(replica, indexes): &(u16, Vec<u8>)| {
        let keys = indexes.iter().copied().map(toy::derive_key);
        let keys = keys.filter(|key| cluster.topology.partitioning.find_partition(key) == 0);
        (get_replica(*replica), Vec::from_iter(keys))
    };
    assert_eq!(sent, Vec::from_iter(expected.iter().map(derive_keys)));
    let reader_packets = cluster.packets.iter().filter(|it| it.to == get_replica(0));
    assert_eq!(reader_packets.count(), 1);
    assert_eq!(take_requests(&mut cluster)[0].0, 0);
}

#[test]
fn subscribed_reader_alone_gets_the_changed_keys_that_its_read_lacks() {
    check_opened_keys(&[(0, true), (1, true)], &[(0, (20..40).collect())]);
}

#[test]
fn subscribed_replicas_get_all_changed_keys_if_the_reader_is_resident() {
    let expected = [(1, (20..40).chain(0..20).collect())];
    check_opened_keys(&[(1, true), (2, true), (2, false)], &expected);
}
