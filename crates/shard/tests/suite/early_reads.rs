//! The reads of a preloaded batch that precede its block.

use kiroa_protocol::{Body, EarlyReadKeys, Message};
use kiroa_shard::ShardOptions;
use kiroa_types::NodeId;

use crate::support::{
    cluster::Cluster,
    toy::{self, CREDIT, UPDATE},
};

/// Returns one shard that has prepared a block without conflicts as a batch, and queued its keys and
/// early reads.
fn create_reading_cluster(seed: u64) -> Cluster {
    let options = ShardOptions {
        min_stored_key_count: 1,
        ..ShardOptions::default()
    };
    let mut cluster = Cluster::new(seed, 1, options);
    let transactions = (0..120).map(|index| vec![UPDATE, index, CREDIT, 128 + index]);
    cluster.block = toy::build_block(2, &Vec::from_iter(transactions));
    (cluster.are_runs_withheld, cluster.serial_executor) = (true, Some(0));
    cluster.answer_early_reads();
    cluster.queue_live_attempts(false);
    cluster.run_shards();
    cluster.upload_run(None, &cluster.block.cut_runs_at([]).remove(0));
    while !cluster.jobs.is_empty() {
        cluster.run_job(0);
    }
    cluster
}

/// Returns a cluster whose shard has the values of its batch.
fn create_answered_cluster(seed: u64) -> Cluster {
    let mut cluster = create_reading_cluster(seed);
    while !cluster.packets.is_empty() {
        let packet = cluster.packets.remove(0);
        cluster.deliver_packet(packet);
    }
    cluster
}

#[test]
fn slice_with_early_values_reads_nothing_and_sends_every_output_with_indexes() {
    for seed in 0..20 {
        let mut cluster = create_answered_cluster(seed);
        cluster.start_attempt(1);
        cluster.finish_attempt("a batch with early values");
        let counts = ["early_read_hits", "early_read_misses", "stored_reads"];
        assert_eq!(counts.map(|name| cluster.sum_metric(name)), [2, 0, 0]);
        assert_eq!(cluster.indexed_output_count, 6);
    }
}

#[test]
fn p4_silent_replica_delays_the_output_of_a_slice_with_early_values_by_the_hedge_delay() {
    let mut cluster = create_answered_cluster(0);
    let (partition, replica) = (0, 2);
    cluster.silent_nodes = vec![NodeId::State { partition, replica }];
    cluster.start_attempt(1);
    cluster.run_until_idle();
    let has_output = |cluster: &Cluster| {
        let mut bodies = cluster.packets.iter().filter_map(|it| it.get_content());
        cluster.indexed_output_count > 0 || bodies.any(|it| matches!(it.1, Body::Output(_)))
    };
    assert!(!has_output(&cluster));
    cluster.advance_time(ShardOptions::default().min_hedge_delay.as_millis() as u64);
    cluster.finish_attempt("a silent replica");
    assert_eq!(cluster.indexed_output_count, 5);
}

#[test]
fn unanswered_batch_is_requested_twice_at_each_of_three_versions_and_then_never() {
    let mut cluster = create_reading_cluster(0);
    for _ in 0..5 {
        for _ in 0..3 {
            cluster.advance_time(100);
            cluster.queue_live_attempts(false);
            cluster.run_shards();
        }
        cluster.live_attempts.committed_height += 1;
    }
    let requests = cluster
        .packets
        .iter()
        .filter_map(|packet| match (&packet.message, packet.to) {
            (Message::EarlyRead { id, keys }, NodeId::State { partition: 0, .. }) => Some((
                id.point.version.height,
                matches!(keys, EarlyReadKeys::Listed(_)),
            )),
            _ => None,
        });
    let expected = [1, 2, 3].map(|height| [(height, false), (height, true)]);
    assert_eq!(Vec::from_iter(requests), expected.as_flattened());
}
