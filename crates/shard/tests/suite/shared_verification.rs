//! Idle shards verify the last chunks of a late batch, and its shard never waits for them.

use kiroa_protocol::{Body, Stage, VerificationStep};
use kiroa_shard::ShardOptions;
use kiroa_types::{Block, Hash, NodeId, Run, encode_batch};

use crate::support::cluster::{COORDINATOR, Cluster};

/// Of the 40 transactions of a batch.
const CHUNK_TRANSACTIONS: usize = 4;
const UNSHARED_CHUNK_COUNT: usize = 2;

fn queue_batch(cluster: &mut Cluster, shard: u16) {
    let batch = cluster.block.iter_batches().nth(shard.into()).unwrap();
    cluster.queue_run(COORDINATOR, shard, Run::from_batch(batch).unwrap());
}

/// Assigns one batch to each of three shards. That of shard 0 arrives once those of `idle_shards` are
/// verified. Returns with all verification jobs queued.
fn start_late_batch(seed: u64, idle_shards: &[u16]) -> Cluster {
    let options = ShardOptions {
        verification_chunk_transactions: CHUNK_TRANSACTIONS,
        unshared_chunk_count: UNSHARED_CHUNK_COUNT,
        ..ShardOptions::default()
    };
    let mut cluster = Cluster::new(seed, 3, options);
    let transactions = Vec::from_iter(cluster.block.iter_transactions());
    let batches = Vec::from_iter(transactions.chunks(40).map(encode_batch));
    cluster.block = Block::from_batches(*cluster.block.context(), &batches).unwrap();
    cluster.are_runs_withheld = true;
    cluster.start_attempt(3);
    for &shard in idle_shards {
        queue_batch(&mut cluster, shard);
    }
    cluster.run_shards();
    cluster.run_until_idle();
    queue_batch(&mut cluster, 0);
    cluster.run_shards();
    cluster
}

fn count_verified_slices(cluster: &Cluster) -> usize {
    let stages = cluster.stages.iter();
    stages.filter(|&&it| it == Stage::Verified).count()
}

#[test]
fn p1_late_batch_needs_only_its_first_chunks_from_its_own_shard() {
    for seed in 0..6 {
        let mut cluster = start_late_batch(seed, &[1, 2]);
        while let Some(index) = cluster.jobs.iter().position(|it| it.0 != 0) {
            cluster.run_job(index);
            cluster.run_shards();
        }
        for _ in 0..UNSHARED_CHUNK_COUNT {
            assert_eq!(count_verified_slices(&cluster), 2);
            cluster.run_job(0);
        }
        assert_eq!(count_verified_slices(&cluster), 3);
        cluster.finish_attempt("helpers");
        assert_eq!(cluster.sum_metric("verified_transactions"), 80 + 8);
        assert_eq!(cluster.sum_metric("shared_verdicts"), 32);
    }
}

#[test]
fn p4_late_batch_does_not_wait_for_helpers_that_hang() {
    let mut cluster = start_late_batch(0, &[1, 2]);
    assert_eq!(cluster.jobs.extract_if(.., |it| it.0 != 0).count(), 4);
    cluster.finish_attempt("hung helpers");
    assert_eq!(cluster.sum_metric("shared_verdicts"), 0);
}

#[test]
fn serial_executor_and_unverified_shard_get_no_chunk() {
    let cluster = start_late_batch(3, &[1]);
    assert_eq!(cluster.serial_executor, Some(1));
    assert!(cluster.jobs.iter().all(|it| it.0 == 0));
}

/// Shard 1 has the chunks 8 and 9, and shard 2 has 6 and 7.
#[test]
fn p5_verdicts_for_other_bytes_or_from_another_shard_or_of_another_length_are_ignored() {
    for (sender, index, first_transaction, verdict_count) in [
        (1, 9, 32, 4),
        (2, 9, 36, 4),
        (1, 9, 36, 5),
        (1, 0, 0, 4),
        (1, 99, 36, 4),
    ] {
        let mut cluster = start_late_batch(0, &[1, 2]);
        let transactions = cluster.block.iter_transactions().skip(first_transaction);
        let batch = encode_batch(&Vec::from_iter(transactions.take(CHUNK_TRANSACTIONS)));
        let step = VerificationStep::Verdicts {
            index,
            digest: Hash::digest(&batch),
            verdicts: vec![false; verdict_count],
        };
        let body = Body::Verification { slice: 0, step };
        cluster.queue_body(NodeId::Shard(sender), NodeId::Shard(0), body);
        cluster.run_shards();
        assert_eq!(cluster.sum_metric("shared_verdicts"), 0);
        cluster.finish_attempt("foreign verdicts");
    }
}
