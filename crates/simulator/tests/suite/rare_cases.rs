//! Cases that about one random seed in 10,000 reached. Any new message changes what a seed does, so
//! each test scripts its case, and runs seeds until enough of them have reached it.

use kiroa_coordinator::Overlap;
use kiroa_protocol::{JobClass, Stage};
use kiroa_simulator::{
    DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, NodeSet, Scenario, Trigger, Workload,
    trace_scenario,
};
use kiroa_types::{Block, BlockContext, NodeId::Shard, encode_batch};

use crate::support::{
    assert_run_passes, assert_scenario_passes, build_scenario, build_topology, create_fault,
    load_vector, millis, name_replica,
};

const MAX_SEED_COUNT: u64 = 1000;

/// Runs seeds of `scenario` until `check_run` has returned true for `required_count` of them.
fn assert_case_is_reached(
    mut scenario: Scenario,
    required_count: usize,
    check_run: impl Fn(&Scenario) -> bool,
) {
    let seeds = (0..MAX_SEED_COUNT).filter(|&seed| {
        scenario.seed = seed;
        check_run(&scenario)
    });
    let count = seeds.take(required_count).count();
    assert_eq!(count, required_count, "too few seeds reach the case");
}

/// Runs `scenario`, which may break no promise. Returns whether a node has logged `text`.
fn is_text_logged(scenario: &Scenario, text: &str) -> bool {
    let mut trace = Vec::new();
    let report = trace_scenario(scenario, &mut trace);
    assert_eq!(report.violation, None, "seed {}", scenario.seed);
    String::from_utf8_lossy(&trace).contains(text)
}

/// The load stops while a final block above the client's tip lacks a preloaded batch. The crash of
/// both shards loses the batches of a burst, and makes the client replace its blocks. Earlier
/// crashes keep one shard suspected, so that the recovery outlasts the load.
#[test]
fn client_resubmits_a_replaced_block_that_lacks_a_batch_after_the_load_stops() {
    let crash = FaultKind::Crash(DiskOutcome::Intact);
    let starts = (0..8).map(|index| index * (200 + 60 * index));
    let mut faults =
        Vec::from_iter(starts.map(|it| create_fault(it..it + 100, Shard(1), crash.clone())));
    let last_crash = Fault::new(millis(5000), Fault::WHOLE_PHASE, NodeSet::Shards, crash);
    faults.push(last_crash.with_trigger(Trigger::Stage(Stage::Dispatched)));
    let mut scenario = build_scenario(build_topology(1, 2, 1, 1), millis(7000), faults);
    scenario.phases.remove(0);
    if let Workload::Generated(traffic) = &mut scenario.workload {
        traffic.max_transactions = 2;
    }
    scenario.options.coordinator.request_timeout = millis(500);
    let client = &mut scenario.client;
    (client.interval, client.timeout) = (millis(3000), millis(60_000));
    (client.window, client.burst_length) = (8, 8);
    (client.preload_probability, client.replacement_probability) = (1.0, 1.0);
    client.query_probability = 0.0;
    assert_case_is_reached(scenario, 3, |scenario| {
        assert_run_passes(scenario).get_count("client.stall_above_tip_without_load") > 0
    });
}

/// The upload to the first host is lost. The backup's host completes other jobs while its slices hang.
#[test]
fn first_host_gets_its_missing_run_if_the_backup_hangs() {
    let stall = FaultKind::StallJobs(Some(JobClass::Critical));
    let faults = vec![
        create_fault(0..100, Shard(0), FaultKind::CutClient),
        Fault::new(millis(0), Fault::WHOLE_PHASE, Shard(1), stall),
    ];
    let mut scenario = build_scenario(build_topology(1, 2, 1, 1), millis(100), faults);
    scenario.phases[1].required_block_count = 6;
    (scenario.client.upload_probability, scenario.client.timeout) = (1.0, millis(60_000));
    assert_case_is_reached(scenario, 8, |scenario| {
        is_text_logged(scenario, "supplying a missing run has_backup=true")
    });
}

/// A stale partition defers each request while a replica answers after twice the request timeout.
#[test]
fn deferred_requests_are_answered_within_the_request_timeout() {
    let action = FrameAction::Delay(millis(300));
    let delay = FaultKind::affect_links(NodeSet::All, FrameFilter::Heartbeats, action);
    let crash = FaultKind::Crash(DiskOutcome::Old);
    let faults = vec![
        create_fault(100..100, NodeSet::Replicas, FaultKind::CopyDisk),
        create_fault(500..550, name_replica(1, 0), crash),
        create_fault(1000..3000, name_replica(0, 0), delay),
    ];
    let mut scenario = build_scenario(build_topology(1, 2, 2, 1), millis(3000), faults);
    scenario.may_exceed_tolerance = true;
    scenario.options.coordinator.request_timeout = millis(300);
    scenario.client.leader_poll_interval = Some(millis(50));
    assert_case_is_reached(scenario, 8, |scenario| {
        assert_run_passes(scenario).get_count("check.status_deferred_until_timeout") > 0
    });
}

/// A restarted client resubmits a block with other runs more often than its attempt is polled.
#[test]
fn manifest_without_a_run_is_retried_despite_frequent_resubmissions() {
    let crash = create_fault(100..600, NodeSet::All, FaultKind::CrashClient);
    let mut scenario = build_scenario(build_topology(1, 6, 1, 1), millis(700), vec![crash]);
    scenario.phases.remove(0);
    scenario.phases[0].required_block_count = 3;
    scenario.progress_timeout = millis(2000);
    let client = &mut scenario.client;
    (client.interval, client.timeout) = (millis(3), millis(3));
    (client.window, client.upload_probability) = (2, 1.0);
    assert_case_is_reached(scenario, 20, |scenario| {
        is_text_logged(
            scenario,
            "a resubmission restarts a watch is_admitted=false",
        )
    });
}

/// Seed 57005721 at `7ea1eb7c`. The slices of shard 0 hang, and the token bucket covers no backup.
#[test]
fn stalled_slices_of_one_shard_get_their_backups_together_without_credit() {
    let stall = FaultKind::StallJobs(Some(JobClass::Critical));
    let faults = vec![Fault::new(millis(0), Fault::WHOLE_PHASE, Shard(0), stall)];
    let mut scenario = build_scenario(build_topology(1, 2, 1, 1), millis(100), faults);
    if let Workload::Generated(traffic) = &mut scenario.workload {
        (traffic.account_count, traffic.max_transactions) = (128, 200);
    }
    let coordinator = &mut scenario.options.coordinator;
    (coordinator.max_run_bytes, coordinator.backup_burst_bytes) = (600, 0);
    // A chain would be retried instead.
    (coordinator.overlap, coordinator.min_slice_transactions) = (Overlap::None, 1);
    scenario.client.upload_probability = 1.0;
    scenario.phases[1].required_block_count = 6;
    assert_case_is_reached(scenario, 6, |scenario| {
        assert_run_passes(scenario).get_count("node.backup_slices") >= 10
    });
}

/// Preloads the batches of bursts of blocks, after `edit_workload`.
fn assert_preloaded_bursts_need_no_backup(edit_workload: impl FnOnce(&mut Workload)) {
    let mut scenario = build_scenario(build_topology(1, 2, 1, 1), millis(2000), Vec::new());
    edit_workload(&mut scenario.workload);
    scenario.options.coordinator.pipeline_depth = 1;
    let client = &mut scenario.client;
    (client.interval, client.burst_length) = (millis(100), 4);
    (
        client.preload_probability,
        client.batch_manifest_probability,
    ) = (1.0, 1.0);
    let coverage = assert_scenario_passes(scenario, &["client.batch_manifest"]);
    let backup_count = coverage.get_count("node.backup_slices");
    assert_eq!(backup_count, 0, "backups without a fault");
}

/// Seed 57007670 at `7ea1eb7c`: small blocks have equal batches, because some are empty.
#[test]
fn equal_batches_that_are_preloaded_for_successive_blocks_need_no_backup() {
    assert_preloaded_bursts_need_no_backup(|workload| {
        if let Workload::Generated(traffic) = workload {
            traffic.max_transactions = 2;
        }
    });
}

#[test]
#[should_panic(expected = "backups without a fault")]
fn equal_batches_with_transactions_that_are_preloaded_for_successive_blocks_need_no_backup() {
    let (genesis, blocks) = load_vector("tiny");
    let transactions = Vec::from_iter(blocks.iter().flat_map(Block::iter_transactions));
    let create_block = |height| {
        let context = BlockContext {
            height,
            fee_recipient: [0; 32],
        };
        let batches = [0, 1, 2].map(|index| encode_batch(&transactions[index..=index]));
        Block::from_batches(context, &batches).unwrap()
    };
    let blocks = Vec::from_iter((1..=40).map(create_block));
    assert_preloaded_bursts_need_no_backup(|it| *it = Workload::Fixed { genesis, blocks });
}

/// Seed 56000263 at `7ea1eb7c`. A voter of the new history loses its disk before its host has the
/// recovery's `cluster.toml`, and copies the replica that the recovery did not reach.
#[test]
fn voter_that_is_wiped_with_an_outdated_configuration_stops_and_rejoins() {
    let reached = NodeSet::Complement(NodeSet::from(name_replica(0, 1)).into());
    let wipe = FaultKind::Crash(DiskOutcome::Wiped);
    let faults = vec![
        create_fault(100..1000, reached, FaultKind::Recover),
        create_fault(145..146, name_replica(0, 2), wipe),
    ];
    let scenario = build_scenario(build_topology(1, 1, 1, 3), millis(1000), faults);
    // Replica 1 stops once in each run.
    assert_case_is_reached(scenario, 2, |scenario| {
        assert_run_passes(scenario).get_count("stop.foreign_disk") > 1
    });
}

/// The recovery reaches one voter of each child. The others cannot elect until it installs its history,
/// and then commit while that installation is stalled.
#[test]
fn p3_recovery_objects_to_the_children_that_commit_after_its_selection() {
    let children = [(0, 1000), (0, 1001), (1, 1000), (1, 1001)].map(|(p, r)| name_replica(p, r));
    let reached_nodes = NodeSet::Complement(NodeSet::from(children).into());
    let stall = FaultKind::StallJobs(Some(JobClass::Background));
    let faults = vec![
        create_fault(0..0, NodeSet::All, FaultKind::Split),
        create_fault(0..3000, reached_nodes, FaultKind::Recover).with_trigger(Trigger::Seal),
        create_fault(0..200, children, FaultKind::Pause).with_trigger(Trigger::Seal),
        create_fault(0..2000, name_replica(0, 0), stall).with_trigger(Trigger::Seal),
    ];
    let scenario = build_scenario(build_topology(2, 2, 1, 3), millis(4000), faults);
    assert_case_is_reached(scenario, 3, |scenario| {
        assert_run_passes(scenario).get_count("recovery.accepted_loss_of_children") > 0
    });
}
