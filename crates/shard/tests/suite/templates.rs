//! A request template is a cache: a hit, a miss and a backup all give the reference's output (P4).

use bytes::Bytes;
use kiroa_protocol::{Backup, ChainForecast, Message, SERIAL_SLICE};
use kiroa_shard::{ParsedTemplate, ShardOptions};
use kiroa_types::{Hash, NodeId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    fuzzing::mutate_bytes,
    support::{
        cluster::{COORDINATOR, Cluster, EPOCH, Packet, TRANSACTION_COUNT},
        toy::{self, CREDIT, READ, UPDATE},
    },
};

/// The seed of the cluster's chains.
const SEED: Hash = Hash::ZERO;

fn queue_forecast(cluster: &mut Cluster, revision: u64, seed: Hash, executor: u16) {
    let message = Message::ChainForecast(ChainForecast {
        epoch: EPOCH,
        revision,
        seed,
        executor,
    });
    let (from, to) = (COORDINATOR, NodeId::Shard(0));
    cluster.packets.push(Packet { from, to, message });
}

/// Returns three idle shards. Shard 0 has a forecast, and shard 1 is the serial executor.
fn create_cluster(seed: u64, (forecast_seed, forecast_executor): (Hash, u16)) -> Cluster {
    let options = ShardOptions {
        min_stored_key_count: 1,
        ..ShardOptions::default()
    };
    let mut cluster = Cluster::new(seed, 3, options);
    // Some random blocks have too few conflicts for a template.
    let create_transaction = |index: u8| {
        let [first, second] = cluster.random.random::<[u8; 2]>();
        vec![UPDATE, first % 64, READ, 64 + index, CREDIT, second]
    };
    let transactions = Vec::from_iter((0..TRANSACTION_COUNT as u8).map(create_transaction));
    cluster.block = toy::build_block(2, &transactions);
    (cluster.serial_executor, cluster.are_runs_withheld) = (Some(1), true);
    cluster.queue_live_attempts(false);
    cluster.run_until_idle();
    queue_forecast(&mut cluster, 1, forecast_seed, forecast_executor);
    cluster.run_until_idle();
    cluster
}

/// Gives both halves of the block to shard 0 as batches.
fn preload_block(cluster: &mut Cluster) {
    for run in cluster.block.cut_runs_at([TRANSACTION_COUNT as usize / 2]) {
        cluster.upload_run(None, &run);
    }
}

fn start_block(cluster: &mut Cluster) {
    cluster.start_edited_attempt(2, |assignment| assignment.placements[1].shard = 0);
}

/// Returns the numbers of hits and of misses.
fn finish_block(mut cluster: Cluster) -> [u64; 2] {
    cluster.finish_attempt("templates");
    ["short_requests", "template_misses"].map(|name| cluster.sum_metric(name))
}

#[test]
fn request_is_short_only_with_the_seed_and_the_executor_of_the_chain() {
    let forecasts = [((SEED, 1), 2), ((Hash([1; 32]), 1), 0), ((SEED, 2), 0)];
    for (seed, (forecast, hit_count)) in (0..30).zip(forecasts.into_iter().cycle()) {
        let mut cluster = create_cluster(seed, forecast);
        preload_block(&mut cluster);
        cluster.run_until_idle();
        assert_eq!(cluster.sum_metric("bound_templates"), 2);
        start_block(&mut cluster);
        assert_eq!(finish_block(cluster), [hit_count, 0]);
    }
}

/// P5: each forecast repeats the summaries, whose jobs never run on busy cores.
#[test]
fn forecasts_start_a_bounded_number_of_jobs() {
    let mut cluster = create_cluster(0, (SEED, 1));
    preload_block(&mut cluster);
    cluster.run_until_idle();
    for revision in 2..1000_u64 {
        queue_forecast(
            &mut cluster,
            revision,
            Hash::digest(&revision.to_le_bytes()),
            1,
        );
        let packet = cluster.packets.pop().unwrap();
        cluster.deliver_packet(packet);
    }
    let job_count = cluster.jobs.len();
    assert!((1000..1100).contains(&job_count), "{job_count} jobs");
}

#[test]
fn batch_that_several_blocks_have_omitted_is_not_summarized_for_another_seed() {
    for (commit_count, expected_count) in [(3, 2), (4, 0)] {
        let mut cluster = create_cluster(0, (SEED, 1));
        preload_block(&mut cluster);
        cluster.run_until_idle();
        cluster.live_attempts.committed_height += commit_count;
        cluster.queue_live_attempts(false);
        cluster.run_until_idle();
        queue_forecast(&mut cluster, 2, Hash([1; 32]), 1);
        let packet = cluster.packets.pop().unwrap();
        cluster.deliver_packet(packet);
        while !cluster.jobs.is_empty() {
            cluster.run_job(0);
        }
        let packets = cluster.packets.iter();
        let summaries = packets.filter(|it| matches!(it.message, Message::BatchSummary(_)));
        assert_eq!(summaries.count(), expected_count);
    }
}

#[test]
fn templates_are_sent_again_after_another_forecast() {
    for (seed, forecast) in (0..20).zip([(Hash([1; 32]), 1), (SEED, 2)].into_iter().cycle()) {
        let mut cluster = create_cluster(seed, forecast);
        preload_block(&mut cluster);
        (0..seed * 2).for_each(|_| _ = cluster.run_random_step());
        queue_forecast(&mut cluster, 2, SEED, 1);
        cluster.run_until_idle();
        start_block(&mut cluster);
        assert_eq!(finish_block(cluster), [2, 0]);
    }
}

#[test]
fn p4_block_that_races_with_its_templates_has_the_same_output() {
    let mut hit_counts = [0; 3];
    for seed in 0..120 {
        let mut cluster = create_cluster(seed, (SEED, 1));
        preload_block(&mut cluster);
        (0..seed / 2).for_each(|_| _ = cluster.run_random_step());
        start_block(&mut cluster);
        hit_counts[finish_block(cluster)[0] as usize] += 1;
    }
    assert!(!hit_counts.contains(&0), "{hit_counts:?}");
}

#[test]
fn p4_restarted_executor_asks_for_the_templates() {
    for seed in 0..20 {
        let mut cluster = create_cluster(seed, (SEED, 1));
        preload_block(&mut cluster);
        cluster.run_until_idle();
        cluster.shards[1] = Cluster::new(seed, 3, ShardOptions::default())
            .shards
            .remove(1);
        start_block(&mut cluster);
        assert_eq!(finish_block(cluster), [0, 2]);
    }
}

/// The slices report a divergence if the two executors reply differently.
#[test]
fn p4_backups_of_the_executor_and_of_a_slice_agree_with_short_requests() {
    let mut miss_count = 0;
    for seed in 0..200 {
        let mut cluster = create_cluster(seed, (SEED, 1));
        preload_block(&mut cluster);
        cluster.run_until_idle();
        start_block(&mut cluster);
        (0..seed / 2).for_each(|_| _ = cluster.run_random_step());
        let backups = &mut cluster.assignment.as_mut().unwrap().backups;
        backups.push(Backup {
            slice: SERIAL_SLICE,
            shard: 2,
        });
        cluster.start_backup(1, 2);
        cluster.run_until_idle();
        assert_eq!(cluster.sum_metric("serial_blocks"), 2);
        miss_count += finish_block(cluster)[1];
    }
    assert!(miss_count >= 200, "{miss_count}");
}

/// Returns the templates that shard 0 has sent once its jobs are done.
fn collect_templates(cluster: &mut Cluster) -> Vec<Bytes> {
    while !cluster.jobs.is_empty() {
        cluster.run_job(0);
    }
    let find_template = |packet: &Packet| match &packet.message {
        Message::StoreTemplate { template, .. } => Some(template.clone()),
        _ => None,
    };
    cluster.packets.iter().filter_map(find_template).collect()
}

#[test]
fn sender_of_an_evicted_template_sends_a_full_request() {
    let mut cluster = create_cluster(0, (SEED, 1));
    preload_block(&mut cluster);
    cluster.run_until_idle();
    let options = ShardOptions {
        max_preloaded_bytes: cluster.sum_metric("template_bytes") as usize - 1,
        ..ShardOptions::default()
    };
    let mut cluster = create_cluster(0, (SEED, 1));
    cluster.shards[1] = Cluster::new(0, 3, options).shards.remove(1);
    preload_block(&mut cluster);
    assert_eq!(collect_templates(&mut cluster).len(), 2);
    while !cluster.packets.is_empty() {
        let packet = cluster.packets.remove(0);
        cluster.deliver_packet(packet);
        collect_templates(&mut cluster);
    }
    start_block(&mut cluster);
    assert_eq!(finish_block(cluster), [1, 0]);
}

#[test]
fn batch_without_conflicts_has_no_template() {
    let mut cluster = create_cluster(0, (SEED, 1));
    let transactions = (0..TRANSACTION_COUNT as u8).map(|index| vec![UPDATE, index, READ, 200]);
    cluster.block = toy::build_block(2, &Vec::from_iter(transactions));
    preload_block(&mut cluster);
    assert_eq!(collect_templates(&mut cluster).len(), 0);
}

#[test]
fn templates_wait_until_no_final_block_needs_the_executor() {
    for is_unlisted in [false, true] {
        let mut cluster = create_cluster(0, (SEED, 1));
        cluster.start_attempt(3);
        if is_unlisted {
            cluster.packets.clear();
            cluster.live_attempts.attempts.clear();
            cluster.live_attempts.unlisted = vec![0];
            cluster.queue_live_attempts(false);
        }
        cluster.run_shards();
        preload_block(&mut cluster);
        assert_eq!(collect_templates(&mut cluster).len(), 0);
        cluster.live_attempts.attempts.clear();
        cluster.live_attempts.unlisted.clear();
        cluster.packets.clear();
        cluster.queue_live_attempts(false);
        let heartbeat = cluster.packets.remove(0);
        cluster.deliver_packet(heartbeat);
        assert_eq!(collect_templates(&mut cluster).len(), 2);
    }
}

#[test]
fn p5_mutated_template_is_refused_or_has_another_digest() {
    let (mut random, mut refused_count) = (ChaCha8Rng::seed_from_u64(0), 0);
    for seed in 0..20 {
        let mut cluster = create_cluster(seed, (SEED, 1));
        preload_block(&mut cluster);
        let original = collect_templates(&mut cluster).remove(0);
        for _ in 0..500 {
            let mut bytes = original.clone();
            mutate_bytes(&mut random, &mut bytes);
            match ParsedTemplate::parse(&bytes) {
                None => refused_count += 1,
                Some(it) => assert_eq!(it.digest() == Hash::digest(&original), bytes == original),
            }
        }
    }
    assert!((500..9500).contains(&refused_count), "{refused_count}");
}

/// The block's own templates are bound in the first chain's executor, whose memory the second reuses.
#[test]
fn p2_templates_that_a_chain_did_not_use_are_bound_again_a_few_times() {
    for seed in 0..10 {
        let mut cluster = create_cluster(seed, (SEED, 1));
        preload_block(&mut cluster);
        cluster.run_until_idle();
        cluster.are_runs_withheld = false;
        for chain_count in 1..=seed % 5 {
            // These runs have other digests, but the same keys.
            cluster.start_attempt(3);
            cluster.finish_attempt("other runs");
            cluster.live_attempts.attempts.clear();
            cluster.queue_live_attempts(false);
            cluster.run_until_idle();
            assert_eq!(
                cluster.sum_metric("bound_templates"),
                2 * (chain_count + 1).min(3)
            );
        }
        cluster.are_runs_withheld = true;
        start_block(&mut cluster);
        assert_eq!(finish_block(cluster), [2, 0]);
    }
}
