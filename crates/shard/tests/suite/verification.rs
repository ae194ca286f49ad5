//! The run store: reuse and cancellation of verification, late runs and preloaded batches.

use kiroa_protocol::SliceFailure;
use kiroa_shard::ShardOptions;
use kiroa_types::{NodeId, Run, encode_batch};

use crate::support::{
    cluster::{COORDINATOR, Cluster, TRANSACTION_COUNT},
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
    cluster.live_attempts.attempts.clear();
    cluster.queue_live_attempts(false);
    cluster.run_shards();
}

fn get_whole_run(cluster: &Cluster) -> Run {
    cluster.block.cut_runs_at([]).remove(0)
}

fn create_small_run(number: u16) -> Run {
    Run::from_batch(encode_batch(&[number.to_le_bytes()]).into()).unwrap()
}

/// Assigns `run` as the only slice without sending it.
fn assign_run(cluster: &mut Cluster, run: &Run, are_runs_awaited: bool) {
    cluster.are_runs_withheld = true;
    cluster.start_edited_attempt(1, |assignment| {
        let descriptor = run.describe().unwrap();
        assignment.placements[0].run_digest = descriptor.digest();
        assignment.placements[0].is_whole_batch = descriptor.is_whole_batch();
        assignment.are_runs_awaited = are_runs_awaited;
    });
    cluster.are_runs_withheld = false;
    cluster.run_shards();
}

fn assert_verified_once(cluster: &Cluster) {
    let verified_count = cluster.sum_metric("verified_transactions");
    assert_eq!(verified_count, TRANSACTION_COUNT);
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
    assert_verified_once(&cluster);
    assert_eq!(cluster.sum_metric("prefetched_keys"), 2 * key_count);
}

#[test]
fn committed_height_frees_its_runs_and_skips_their_queued_verification() {
    let mut cluster = create_cluster();
    cluster.start_attempt(1);
    cluster.run_shards();
    cluster.upload_run(Some(2), &create_small_run(1));
    assert!(cluster.sum_metric("run_bytes") > 0);
    cluster.live_attempts.committed_height = 2;
    retire_attempt(&mut cluster);
    cluster.upload_run(Some(2), &create_small_run(2));
    cluster.queue_run(COORDINATOR, 0, create_small_run(3));
    cluster.run_until_idle();
    assert_eq!(cluster.sum_metric("skipped_verification_jobs"), 4);
    for name in ["verified_transactions", "run_bytes", "verification_jobs"] {
        assert_eq!(cluster.sum_metric(name), 0, "{name}");
    }
}

#[test]
fn run_of_two_heights_stays_until_the_higher_one_commits() {
    let mut cluster = create_cluster();
    for height in [3, 2] {
        cluster.upload_run(Some(height), &create_small_run(1));
    }
    for (committed_height, is_stored) in [(2, true), (3, false)] {
        cluster.live_attempts.committed_height = committed_height;
        retire_attempt(&mut cluster);
        assert_eq!(cluster.sum_metric("run_bytes") > 0, is_stored);
    }
}

#[test]
fn preloaded_batch_is_verified_once_ahead_of_its_block_and_freed_with_it() {
    let mut cluster = create_cluster();
    let run = get_whole_run(&cluster);
    cluster.upload_run(None, &run);
    cluster.upload_run(None, &run);
    cluster.run_until_idle();
    assert_eq!(cluster.responses, [Ok(()), Ok(())]);
    assign_run(&mut cluster, &run, false);
    assert!(cluster.jobs.is_empty());
    cluster.finish_attempt("preloaded batch");
    assert_verified_once(&cluster);
    cluster.live_attempts.committed_height = 2;
    retire_attempt(&mut cluster);
    for name in ["run_bytes", "preloaded_bytes"] {
        assert_eq!(cluster.sum_metric(name), 0, "{name}");
    }
}

#[test]
fn evicted_batch_serves_its_running_attempt() {
    let mut cluster = create_cluster();
    let run = get_whole_run(&cluster);
    cluster.upload_run(None, &run);
    cluster.are_runs_withheld = true;
    cluster.start_edited_attempt(1, |assignment| assignment.are_runs_awaited = false);
    // The batch of a final block would leave the preloaded ones.
    cluster.live_attempts.attempts[0].is_final = false;
    cluster.queue_live_attempts(false);
    cluster.packets.swap_remove(0);
    cluster.run_shards();
    (1..=2).for_each(|number| cluster.upload_run(None, &create_small_run(number)));
    cluster.finish_attempt("eviction during the attempt");
    assign_run(&mut cluster, &run, false);
    cluster.run_until_idle();
    assert_eq!(cluster.failures, [(0, SliceFailure::RunMissing)]);
}

#[test]
fn evicted_batch_and_batch_of_another_size_are_missing() {
    let mut cluster = create_cluster();
    let runs = [
        get_whole_run(&cluster),
        create_small_run(1),
        create_small_run(2),
    ];
    runs.iter().for_each(|run| cluster.upload_run(None, run));
    assert!(cluster.sum_metric("preloaded_bytes") <= 48 << 10);
    for run in [&runs[0], &runs[2]] {
        assign_run(&mut cluster, run, false);
        cluster.run_until_idle();
        assert_eq!(
            std::mem::take(&mut cluster.failures),
            [(0, SliceFailure::RunMissing)]
        );
    }
}

#[test]
fn oversized_batches_and_misframed_runs_are_refused() {
    let mut cluster = create_cluster();
    let batch = encode_batch(&[vec![0; 48 << 10]]);
    cluster.upload_run(None, &Run::from_batch(batch.into()).unwrap());
    assert!(matches!(cluster.responses[..], [Err(_)]));
    for byte_count in [10, 20 << 10] {
        let run = Run::from_batch(vec![1; byte_count].into()).unwrap();
        cluster.queue_run(COORDINATOR, 0, run);
    }
    cluster.run_until_idle();
    assert_eq!(cluster.sum_metric("unexpected_messages"), 2);
    for name in ["run_bytes", "preloaded_bytes"] {
        assert_eq!(cluster.sum_metric(name), 0, "{name}");
    }
}

#[test]
fn uploaded_run_is_verified_once_despite_duplicates_and_a_retry() {
    let mut cluster = create_cluster();
    let run = get_whole_run(&cluster);
    cluster.upload_run(Some(2), &run);
    cluster.run_until_idle();
    assert_verified_once(&cluster);
    assign_run(&mut cluster, &run, true);
    cluster.upload_run(Some(2), &run);
    cluster.finish_attempt("uploaded run");
    cluster.start_attempt(1);
    cluster.finish_attempt("retry with the run from the coordinator");
    assert_verified_once(&cluster);
}

#[test]
fn assignment_waits_silently_for_exactly_its_run_p5() {
    let mut cluster = create_cluster();
    let run = get_whole_run(&cluster);
    assign_run(&mut cluster, &run, true);
    let other = toy::generate_block(&mut cluster.random, 2, TRANSACTION_COUNT as usize);
    cluster.queue_run(COORDINATOR, 0, other.cut_runs_at([]).remove(0));
    cluster.queue_run(NodeId::Shard(0), 0, run.clone());
    cluster.run_until_idle();
    for name in ["prefetched_keys", "failed_slices"] {
        assert_eq!(cluster.sum_metric(name), 0, "{name}");
    }
    cluster.upload_run(Some(2), &run);
    cluster.finish_attempt("late run");
}

#[test]
fn flood_of_runs_queues_a_bounded_number_of_jobs_and_bytes_p5() {
    let mut cluster = create_cluster();
    cluster.upload_run(Some(9), &create_small_run(40_000));
    assert_eq!(cluster.jobs.len(), 0, "height 9 is far from being admitted");
    for number in 0..40_000 {
        cluster.upload_run(Some(4), &create_small_run(number));
    }
    assert_eq!(cluster.jobs.len(), 1024);
    assert!(cluster.sum_metric("run_bytes") <= 512 << 20);
    let run = get_whole_run(&cluster);
    cluster.upload_run(Some(2), &run);
    assign_run(&mut cluster, &run, false);
    assert_eq!(cluster.jobs.len(), 1024 + 3);
    cluster.finish_attempt("run of the lowest height");
}

#[test]
fn run_displaces_the_older_runs_of_its_height_in_a_full_store() {
    let mut cluster = create_cluster();
    for number in 0..40_000 {
        cluster.upload_run(Some(2), &create_small_run(number));
    }
    let run = get_whole_run(&cluster);
    cluster.upload_run(Some(2), &run);
    assign_run(&mut cluster, &run, true);
    cluster.finish_attempt("run after abandoned proposals");
}

#[test]
fn batch_of_a_proposal_is_freed_only_if_that_became_final() {
    for is_finalized in [false, true] {
        let mut cluster = create_cluster();
        cluster.upload_run(None, &get_whole_run(&cluster));
        cluster.are_runs_withheld = true;
        cluster.start_edited_attempt(1, |assignment| assignment.are_runs_awaited = false);
        cluster.live_attempts.attempts[0].is_final = false;
        cluster.queue_live_attempts(false);
        cluster.packets.swap_remove(0);
        cluster.run_shards();
        cluster.finish_attempt("proposal");
        cluster.live_attempts.attempts[0].is_final = is_finalized;
        cluster.queue_live_attempts(false);
        cluster.run_shards();
        cluster.live_attempts.committed_height = 2;
        retire_attempt(&mut cluster);
        assert_eq!(cluster.sum_metric("preloaded_bytes") == 0, is_finalized);
        assert_eq!(cluster.sum_metric("run_bytes"), 0);
    }
}

/// A client that changes its coordinator may cut its block again, and upload both sets of runs.
#[test]
fn final_assignment_skips_the_queued_verification_of_other_cuts_until_one_is_assigned() {
    let mut cluster = create_cluster();
    let other_cut = get_whole_run(&cluster);
    cluster.upload_run(Some(2), &other_cut);
    cluster.start_attempt(2);
    cluster.run_shards();
    cluster.finish_attempt("two runs");
    assert_verified_once(&cluster);
    assign_run(&mut cluster, &other_cut, false);
    cluster.finish_attempt("the cancelled run");
    let verified_count = cluster.sum_metric("verified_transactions");
    assert_eq!(verified_count, 2 * TRANSACTION_COUNT);
}
