//! Reuse and cancellation of verification, and preloaded batches.

use bytes::Bytes;
use kiroa_protocol::{ForwardedSlice, ForwardedSliceId, Message, SliceFailure, SliceSource};
use kiroa_shard::{PreloadError, PreloadedBatch, ShardOptions};
use kiroa_types::{Hash, NodeId, encode_batch};

use crate::support::{
    cluster::{COORDINATOR, Cluster, Packet, TRANSACTION_COUNT},
    toy,
};

/// Creates one shard whose store holds two small batches.
fn create_cluster() -> Cluster {
    let options = ShardOptions {
        verification_chunk_transactions: 40,
        max_preloaded_bytes: 48 << 10,
        ..ShardOptions::default()
    };
    Cluster::new(0, 1, options)
}

fn retire_attempt(cluster: &mut Cluster) {
    cluster.view.attempts.clear();
    cluster.queue_view(false);
    cluster.run_shards();
}

fn start_preloaded_attempt(cluster: &mut Cluster, batch: &Bytes) {
    let source = SliceSource::Preloaded(Hash::digest(batch));
    cluster.start_edited_attempt(1, |assignment| assignment.inputs[0].source = source.clone());
    cluster.run_shards();
}

#[test]
fn retries_reuse_verification_in_flight_and_finished_but_no_base_value() {
    let mut cluster = create_cluster();
    cluster.start_attempt(2);
    cluster.run_shards();
    assert_eq!(cluster.jobs.len(), 4);
    retire_attempt(&mut cluster);
    cluster.start_attempt(2);
    cluster.finish_attempt("retry during verification");
    let key_count = cluster.sum_metric("prefetched_keys");
    cluster.start_attempt(2);
    cluster.finish_attempt("retry after verification");
    assert_eq!(
        cluster.sum_metric("verified_transactions"),
        TRANSACTION_COUNT
    );
    assert_eq!(cluster.sum_metric("prefetched_keys"), 2 * key_count);
}

#[test]
fn queued_verification_of_committed_and_abandoned_blocks_is_skipped() {
    for is_committed in [true, false] {
        let mut cluster = create_cluster();
        cluster.start_attempt(1);
        cluster.view.attempts[0].is_final = is_committed;
        cluster.queue_view(false);
        cluster.packets.remove(0);
        cluster.run_shards();
        cluster.view.committed_height += u64::from(is_committed);
        retire_attempt(&mut cluster);
        cluster.run_until_idle();
        assert_eq!(cluster.sum_metric("skipped_verification_jobs"), 3);
        for name in [
            "verified_transactions",
            "verdict_cache_bytes",
            "verification_jobs",
        ] {
            assert_eq!(cluster.sum_metric(name), 0, "{name}");
        }
    }
}

#[test]
fn wrong_transactions_in_one_assignment_do_not_reach_the_retry() {
    let mut cluster = create_cluster();
    let other = toy::generate_block(&mut cluster.random, 2, TRANSACTION_COUNT as usize);
    let source = SliceSource::Inline(other.slice_transactions(0..other.transaction_count()));
    cluster.start_edited_attempt(1, |assignment| assignment.inputs[0].source = source.clone());
    cluster.run_until_idle();
    cluster.start_attempt(1);
    cluster.finish_attempt("retry with the right transactions");
}

#[test]
fn preloaded_batch_is_verified_once_ahead_of_its_block() {
    let mut cluster = create_cluster();
    let batch = cluster.block.iter_batches().next().unwrap();
    cluster.request_preload(batch.clone());
    cluster.request_preload(batch.clone());
    cluster.run_until_idle();
    let expected = PreloadedBatch {
        digest: Hash::digest(&batch),
        transaction_count: TRANSACTION_COUNT as u32,
    };
    assert_eq!(cluster.responses, [Ok(expected), Ok(expected)]);
    start_preloaded_attempt(&mut cluster, &batch);
    assert!(cluster.jobs.is_empty());
    cluster.finish_attempt("preloaded batch");
    assert_eq!(
        cluster.sum_metric("verified_transactions"),
        TRANSACTION_COUNT
    );
}

#[test]
fn evicted_batch_serves_its_running_attempt_and_is_then_missing() {
    let mut cluster = create_cluster();
    let batch = cluster.block.iter_batches().next().unwrap();
    cluster.request_preload(batch.clone());
    cluster.run_shards();
    start_preloaded_attempt(&mut cluster, &batch);
    let others = [[1], [2]].map(|transaction| Bytes::from(encode_batch(&[transaction])));
    others
        .iter()
        .for_each(|other| cluster.request_preload(other.clone()));
    cluster.run_shards();
    cluster.finish_attempt("eviction during the attempt");
    assert!(cluster.sum_metric("preloaded_bytes") <= 48 << 10);
    // The second batch is present, but has another transaction count.
    for batch in [&batch, &others[1]] {
        start_preloaded_attempt(&mut cluster, batch);
        cluster.run_until_idle();
        assert_eq!(
            std::mem::take(&mut cluster.failures),
            [(0, SliceFailure::BatchMissing)]
        );
    }
}

#[test]
fn oversized_excess_and_misframed_batches_are_refused() {
    let mut cluster = create_cluster();
    cluster.request_preload(vec![0; 48 << 10].into());
    cluster.request_preload(vec![1; 20 << 10].into());
    cluster.request_preload(encode_batch(&[[1]]).into());
    cluster.run_until_idle();
    assert!(matches!(
        cluster.responses[..],
        [
            Err(PreloadError::TooLarge { .. }),
            Err(PreloadError::Busy { .. }),
            Err(PreloadError::InvalidBatch(_))
        ]
    ));
    assert_eq!(cluster.sum_metric("preloaded_bytes"), 0);
}

const FORWARDED_ID: ForwardedSliceId = ForwardedSliceId {
    upload_id: 9,
    slice: 0,
};

fn forward_block(cluster: &mut Cluster, from: NodeId) {
    forward_slice(cluster, from, FORWARDED_ID);
}

fn forward_slice(cluster: &mut Cluster, from: NodeId, id: ForwardedSliceId) {
    let slice = ForwardedSlice {
        id,
        height: cluster.block.context().height,
        transactions: (cluster.block).slice_transactions(0..TRANSACTION_COUNT as usize),
    };
    cluster.deliver_packet(Packet {
        from,
        to: NodeId::Shard(0),
        message: Message::ForwardedSlice(slice),
    });
}

fn start_forwarded_attempt(cluster: &mut Cluster) {
    let source = SliceSource::Forwarded(FORWARDED_ID);
    cluster.start_edited_attempt(1, |assignment| assignment.inputs[0].source = source.clone());
    cluster.run_shards();
}

#[test]
fn forwarded_slice_is_verified_once_despite_duplicates_and_a_retry() {
    let mut cluster = create_cluster();
    forward_block(&mut cluster, COORDINATOR);
    cluster.run_until_idle();
    assert_eq!(
        cluster.sum_metric("verified_transactions"),
        TRANSACTION_COUNT
    );
    start_forwarded_attempt(&mut cluster);
    forward_block(&mut cluster, COORDINATOR);
    cluster.finish_attempt("forwarded slice");
    cluster.start_attempt(1);
    cluster.finish_attempt("inline retry");
    assert_eq!(
        cluster.sum_metric("verified_transactions"),
        TRANSACTION_COUNT
    );
}

#[test]
fn assignment_waits_for_its_late_slice_from_a_coordinator_p5() {
    let mut cluster = create_cluster();
    start_forwarded_attempt(&mut cluster);
    forward_block(&mut cluster, NodeId::Shard(0));
    cluster.run_until_idle();
    for name in ["verified_transactions", "prefetched_keys", "failed_slices"] {
        assert_eq!(cluster.sum_metric(name), 0, "{name}");
    }
    forward_block(&mut cluster, COORDINATOR);
    cluster.finish_attempt("late forwarded slice");
}

#[test]
fn unassigned_slice_is_dropped_when_its_height_commits() {
    let mut cluster = create_cluster();
    forward_block(&mut cluster, COORDINATOR);
    assert!(cluster.sum_metric("forwarded_bytes") > 0);
    cluster.view.committed_height = cluster.block.context().height;
    retire_attempt(&mut cluster);
    forward_block(&mut cluster, COORDINATOR);
    cluster.run_until_idle();
    for name in ["forwarded_bytes", "verified_transactions"] {
        assert_eq!(cluster.sum_metric(name), 0, "{name}");
    }
}

#[test]
fn flood_of_forwarded_slices_queues_a_bounded_number_of_jobs_p5() {
    let mut cluster = create_cluster();
    for slice in 1..=3000 {
        let id = ForwardedSliceId {
            slice: FORWARDED_ID.slice + slice,
            ..FORWARDED_ID
        };
        forward_slice(&mut cluster, COORDINATOR, id);
    }
    forward_block(&mut cluster, COORDINATOR);
    assert!(cluster.jobs.len() < 1024 + TRANSACTION_COUNT as usize);
    start_forwarded_attempt(&mut cluster);
    cluster.finish_attempt("slice that was verified after its assignment");
}
