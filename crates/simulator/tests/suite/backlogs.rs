//! T11: on a slow disk or link, a backlog costs about the time and the work of one block at a time.

use std::time::Duration;

use kiroa_protocol::Connection;
use kiroa_simulator::{
    Coverage, Fault, FaultKind, FrameAction, FrameFilter, LatencyLimit, NodeSet, Phase, Scenario,
    TrafficProfile, Workload, run_scenario,
};

use crate::support::{assert_run_passes, build_topology, millis};

/// The cluster starts, and the window adapts, before the blocks are counted.
const WARM_UP_TIME: Duration = millis(6000);
/// The number of blocks that a client with a backlog keeps unacknowledged.
const BACKLOG_WINDOW: u64 = 16;

/// Every replica has the fault `kind` for `duration` after the warm-up.
fn build_scenario(max_transactions: usize, duration: Duration, kind: FaultKind) -> Scenario {
    let mut scenario = Scenario::new(0, build_topology(1, 4, 1, 3));
    scenario.workload = Workload::Generated(TrafficProfile {
        account_count: 4000,
        idle_account_count: 20_000,
        max_transactions,
        min_fee: 0,
        chain_probability: 0.0,
        sweep_probability: 0.0,
    });
    scenario.options.link.max_control_bytes = 1000;
    scenario.options.coordinator.probe_bytes = 64;
    scenario.options.replica.catch_up_reply_bytes = 64 << 10;
    scenario.options.shard.initial_hedge_credit_keys = max_transactions / 10;
    scenario.client.interval = millis(5);
    scenario.client.query_probability = 0.0;
    scenario.client.timeout = millis(30_000);
    scenario.client.upload_probability = 1.0;
    scenario.phases = vec![Phase {
        duration: WARM_UP_TIME + duration,
        latency_limit: Some(LatencyLimit {
            start: WARM_UP_TIME,
            max_latency: duration / 2,
            is_between_commits: true,
        }),
        faults: vec![Fault::new(
            Duration::ZERO,
            Fault::WHOLE_PHASE,
            NodeSet::Replicas,
            kind,
        )],
        ..Phase::default()
    }];
    scenario
}

/// Every replica's disk completes `reads_per_second`, and its state is paged within `memory_bytes`.
fn build_disk_scenario(
    max_transactions: usize,
    duration: Duration,
    reads_per_second: u32,
    memory_bytes: u64,
) -> Scenario {
    let kind = FaultKind::LimitReadRate(reads_per_second);
    let mut scenario = build_scenario(max_transactions, duration, kind);
    let storage = &mut scenario.options.replica.storage;
    (storage.memory_bytes, storage.segment_count) = (memory_bytes, Some(8));
    scenario
}

fn set_idle_account_count(scenario: &mut Scenario, count: u64) {
    let Workload::Generated(traffic) = &mut scenario.workload else {
        unreachable!("the blocks are generated")
    };
    traffic.idle_account_count = count;
}

/// The sums over the runs of several seeds.
#[derive(Default)]
struct Totals {
    /// The blocks that committed after the warm-up.
    block_count: u64,
    coverage: Coverage,
}

impl Totals {
    /// Returns `counter` for each committed transaction.
    fn get_cost(&self, counter: &str) -> f64 {
        let get_count = |name| self.coverage.get_count(name) as f64;
        assert!(get_count(counter) > 0.0, "{counter} is 0");
        get_count(counter) / get_count("node.committed_transactions")
    }
}

/// Runs `scenario` with a client's `window` and `seed_count` seeds. None may break a promise.
fn measure_runs(scenario: &Scenario, window: u64, seed_count: u64) -> Totals {
    let (mut scenario, mut totals) = (scenario.clone(), Totals::default());
    scenario.client.window = window;
    for seed in 0..seed_count {
        scenario.seed = seed;
        let report = run_scenario(&scenario);
        assert_eq!(
            report.violation, None,
            "with a window of {window} and seed {seed}"
        );
        totals.block_count += report.block_latencies.len() as u64;
        totals.coverage.merge_counts(report.coverage);
    }
    totals
}

/// Requires of a backlog at most 1.2 times the `counter` of one block at a time for each transaction,
/// and at least 85% of its speed.
fn assert_backlog_is_efficient(scenario: &Scenario, counter: &str, seed_count: u64) {
    let [serial, backlog] = [1, BACKLOG_WINDOW].map(|it| measure_runs(scenario, it, seed_count));
    let kind = &scenario.phases[0].faults[0].kind;
    let cost_ratio = backlog.get_cost(counter) / serial.get_cost(counter);
    assert!(
        cost_ratio <= 1.2,
        "{counter} of a backlog exceed 1.2 times those of one block at a time: {cost_ratio:.2} under {kind:?}"
    );
    assert!(
        100 * backlog.block_count >= 85 * serial.block_count,
        "a backlog commits {} blocks under {kind:?}, and one block at a time {}",
        backlog.block_count,
        serial.block_count
    );
}

#[test]
fn backlog_on_slow_disks_is_as_efficient_as_one_block_at_a_time() {
    // A block's reads outlast the leader's timeouts. Retries then slow one block at a time too, so a
    // comparison would not show them.
    let mut scenario = build_disk_scenario(20, millis(80_000), 10, 2_500_000);
    set_idle_account_count(&mut scenario, 80_000);
    scenario.client.interval = millis(100);
    let Totals {
        block_count,
        coverage,
    } = measure_runs(&scenario, BACKLOG_WINDOW, 3);
    let retry_count = coverage.get_count("node.attempt_retries");
    assert!(
        retry_count < block_count,
        "{block_count} blocks took {retry_count} retries while the disks advanced"
    );

    for reads_per_second in [100, 500] {
        let duration = millis(4_000_000) / reads_per_second;
        // The cache holds the buckets of the client's window, as a node's window in bytes ensures.
        let mut scenario = build_disk_scenario(40, duration, reads_per_second, 6_000_000);
        set_idle_account_count(&mut scenario, 200_000);
        assert_backlog_is_efficient(&scenario, "node.bucket_reads", 1);
    }
}

#[test]
fn backlog_on_slow_links_of_the_replicas_is_as_efficient_as_one_block_at_a_time() {
    /// With fast links, a transaction of this workload takes about 600 bytes.
    const MAX_BYTES_PER_TRANSACTION: f64 = 1.4 * 600.0;
    // A block's transfers outlast the leader's timeouts. Backups and retries then slow one block at a
    // time too, so a comparison would not show them.
    let filter = FrameFilter::Connection(Connection::Bulk);
    let kind = FaultKind::affect_links(NodeSet::All, filter, FrameAction::LimitRate(50_000));
    let mut scenario = build_scenario(150, millis(80_000), kind);
    set_idle_account_count(&mut scenario, 50);
    scenario.client.interval = millis(100);
    let byte_count = measure_runs(&scenario, BACKLOG_WINDOW, 8).get_cost("run.block_message_bytes");
    assert!(
        byte_count <= MAX_BYTES_PER_TRANSACTION,
        "a transaction took {byte_count:.0} bytes while the links advanced"
    );

    for bits_per_second in [1_000_000, 2_000_000] {
        let scenario = build_scenario(300, millis(12_000), FaultKind::LimitRate(bits_per_second));
        assert_backlog_is_efficient(&scenario, "run.block_message_bytes", 1);
    }
}

/// A known issue; see docs/known-issues.md. The limit applies to the control connections too.
#[test]
#[should_panic(expected = "no block is acknowledged for 30s")]
fn blocks_commit_if_each_replica_has_200_kilobits_a_second() {
    let mut scenario = build_scenario(300, Duration::ZERO, FaultKind::LimitRate(200_000));
    let phase = &mut scenario.phases[0];
    (phase.duration, phase.latency_limit) = (Duration::ZERO, None);
    phase.required_block_count = 6;
    for window in [1, BACKLOG_WINDOW] {
        measure_runs(&scenario, window, 8);
    }
}

/// A client with a window of 40 small blocks and a short timeout, while `nodes` have the fault `kind`.
fn build_resubmitting_scenario(nodes: NodeSet, kind: FaultKind) -> Scenario {
    let mut scenario = Scenario::new(0, build_topology(1, 3, 1, 1));
    scenario.workload = Workload::Generated(TrafficProfile {
        account_count: 40,
        idle_account_count: 100,
        max_transactions: 16,
        min_fee: 0,
        chain_probability: 0.3,
        sweep_probability: 0.2,
    });
    scenario.options.link.max_control_bytes = 300;
    scenario.options.coordinator.probe_bytes = 1024;
    scenario.options.shard.min_stored_key_count = 8;
    (scenario.client.window, scenario.client.timeout) = (40, millis(300));
    scenario.client.query_probability = 0.0;
    let backlog = Phase {
        required_block_count: 42,
        client_interval: Some(millis(2)),
        faults: vec![Fault::new(Duration::ZERO, Fault::WHOLE_PHASE, nodes, kind)],
        ..Phase::default()
    };
    scenario.phases = vec![Phase::default(), backlog];
    scenario
}

fn limit_bulk_rate(bits_per_second: u64) -> FaultKind {
    let filter = FrameFilter::Connection(Connection::Bulk);
    FaultKind::affect_links(
        NodeSet::All,
        filter,
        FrameAction::LimitRate(bits_per_second),
    )
}

/// Each resubmission is cut differently, and its runs alone exceed the links' rate.
#[test]
fn lowest_block_commits_while_resubmitted_runs_saturate_the_links_of_the_shards() {
    let mut scenario = build_resubmitting_scenario(NodeSet::Shards, limit_bulk_rate(24_000));
    scenario.client.forwarding_probability = 1.0;
    scenario.client.upload_probability = 0.5;
    scenario.client.preload_probability = 0.5;
    let coverage = measure_runs(&scenario, 40, 12).coverage;
    assert!(coverage.get_count("node.link_duplicate_messages") > 0);

    // About one seed in 24 has 15 s without a commit, because its chain plans the lowest block last.
    scenario.progress_timeout = millis(15_000);
    let slow_seeds = Vec::from_iter((0..12).filter(|&seed| {
        scenario.seed = seed;
        run_scenario(&scenario).violation.is_some()
    }));
    assert!(slow_seeds.len() <= 2, "{slow_seeds:?}");
}

/// Seed 57008595 at `7ea1eb7c`. Each shard is the relay to the other, so a hedge of a run takes the rate
/// of two links and always loses.
#[test]
fn lowest_block_commits_although_every_relay_is_as_slow_as_the_links_of_the_shards() {
    let mut scenario = build_resubmitting_scenario(NodeSet::Shards, limit_bulk_rate(24_000));
    scenario.topology.shard_count = 2;
    if let Workload::Generated(traffic) = &mut scenario.workload {
        traffic.max_transactions = 48;
    }
    scenario.options.coordinator.min_slice_transactions = 3;
    let client = &mut scenario.client;
    (client.window, client.timeout) = (8, millis(1000));
    (
        client.speculation_probability,
        client.forwarding_probability,
    ) = (0.3, 0.5);
    client.replacement_probability = 0.6;
    scenario.phases[1].required_block_count = 10;
    // A known issue; see docs/known-issues.md. About one seed in 20 has 20 s without a commit.
    let slow_seeds = Vec::from_iter((0..80).filter(|&seed| {
        (scenario.seed, scenario.progress_timeout) = (seed, millis(20_000));
        run_scenario(&scenario).violation.is_some()
    }));
    assert!(slow_seeds.len() <= 12, "{slow_seeds:?}");
    let mut stalled_count = 0;
    for seed in slow_seeds {
        (scenario.seed, scenario.progress_timeout) = (seed, millis(30_000));
        if run_scenario(&scenario).violation.is_some() {
            stalled_count += 1;
            scenario.progress_timeout = millis(90_000);
            assert_run_passes(&scenario);
        }
    }
    assert!(stalled_count <= 2, "{stalled_count} seeds stall for 30 s");
}

/// The keys of replaced blocks keep arriving, and alone exceed the links' rate.
#[test]
fn lowest_block_commits_while_preloaded_keys_saturate_the_links_of_the_replicas() {
    let mut scenario = build_resubmitting_scenario(NodeSet::Replicas, limit_bulk_rate(24_000));
    scenario.client.preload_probability = 0.9;
    scenario.client.replacement_probability = 0.6;
    scenario.progress_timeout = millis(15_000);
    let coverage = measure_runs(&scenario, 40, 8).coverage;
    assert!(coverage.get_count("node.link_expired_messages") > 0);
}

/// A known issue; see docs/known-issues.md. The buckets of later blocks are evicted before their use.
#[test]
#[should_panic(expected = "node.bucket_reads of a backlog exceed 1.2 times")]
fn backlog_that_exceeds_the_cache_takes_the_reads_of_one_block_at_a_time() {
    let mut scenario = build_disk_scenario(40, millis(20_000), 100, 400_000);
    scenario.client.interval = millis(20);
    assert_backlog_is_efficient(&scenario, "node.bucket_reads", 3);
}

/// A known issue; see docs/known-issues.md.
#[test]
#[should_panic(expected = "a backlog is slower than one block at a time")]
fn backlog_keeps_the_speed_of_one_block_at_a_time_if_each_replica_has_500_kilobits_a_second() {
    let mut scenario = build_scenario(300, millis(30_000), FaultKind::LimitRate(500_000));
    set_idle_account_count(&mut scenario, 50);
    scenario.client.interval = millis(50);
    // Only the progress timeout bounds the time between two commits.
    scenario.phases[0]
        .latency_limit
        .as_mut()
        .unwrap()
        .max_latency = scenario.progress_timeout;
    let [serial, backlog] =
        [1, BACKLOG_WINDOW].map(|it| measure_runs(&scenario, it, 3).block_count);
    assert!(
        100 * backlog >= 85 * serial,
        "a backlog is slower than one block at a time: {backlog} and {serial} blocks"
    );
}

/// A known issue; see docs/known-issues.md. The client sends 200 queries a second, of up to 4 keys.
#[test]
#[should_panic(expected = "small queries take the rate of blocks")]
fn blocks_keep_their_speed_beside_small_queries_on_slow_links_of_the_replicas() {
    let mut scenario = build_scenario(300, millis(12_000), FaultKind::LimitRate(2_000_000));
    let [without_queries, with_queries] = [0.0, 1.0].map(|probability| {
        scenario.client.query_probability = probability;
        measure_runs(&scenario, 4, 1).block_count
    });
    assert!(
        100 * with_queries >= 85 * without_queries,
        "small queries take the rate of blocks: {with_queries} commit instead of {without_queries}"
    );
}

/// The reads of the queries alone exceed the disks' rate.
#[test]
fn blocks_commit_while_queries_saturate_slow_disks() {
    let mut scenario = build_disk_scenario(4, Duration::ZERO, 5, 300_000);
    (scenario.client.interval, scenario.client.window) = (millis(20), BACKLOG_WINDOW);
    let phase = &mut scenario.phases[0];
    (phase.duration, phase.latency_limit) = (Duration::ZERO, None);
    phase.required_block_count = BACKLOG_WINDOW + 2;
    for seed in 0..8 {
        (scenario.seed, scenario.client.query_probability) = (seed, 0.0);
        assert_run_passes(&scenario);
        scenario.client.query_probability = 0.9;
        if let Some(violation) = run_scenario(&scenario).violation {
            panic!("seed {seed} with queries: {violation}");
        }
    }
}
