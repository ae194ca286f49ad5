//! One scenario for each defect that random seeds seldom reach. `benchmarks/mutations` has the
//! defects. Every run checks P1 to P5.

use kiroa_protocol::{JobClass, Stage};
use kiroa_simulator::{
    DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, LatencyLimit, NodeSet, Scenario,
    Trigger,
};

use crate::support::{
    assert_counters_occur, assert_run_passes, assert_scenario_passes, build_scenario,
    build_topology, millis, name_replica,
};

const CRASH: FaultKind = FaultKind::Crash(DiskOutcome::Intact);

/// Only replica 0 logs a window of blocks, and is down for `downtime_ms`. The leader restarts
/// meanwhile, and the client replaces those blocks.
fn build_rival_log(downtime_ms: u64) -> Scenario {
    let others = NodeSet::List(vec![name_replica(0, 1), name_replica(0, 2)]);
    let drop_outputs = FaultKind::affect_links(
        NodeSet::Shards,
        FrameFilter::Kind("output"),
        FrameAction::Drop,
    );
    let faults = vec![
        Fault::new(millis(0), millis(400), others, drop_outputs),
        Fault::new(millis(300), millis(downtime_ms), name_replica(0, 0), CRASH),
        Fault::new(millis(300), millis(100), NodeSet::Coordinators, CRASH),
    ];
    let mut scenario = build_scenario(build_topology(1, 1, 1, 3), millis(4000), faults);
    scenario.client.window = 8;
    scenario.client.replacement_probability = 1.0;
    scenario
}

#[test]
fn returning_replica_discards_its_blocks_above_the_start_of_the_epoch_p3() {
    assert_scenario_passes(build_rival_log(3000), &["client.replaced_block"]);
}

/// The leader restarts again at its first commit, and the next election has all three logs.
#[test]
fn longer_log_of_an_earlier_epoch_loses_the_election_p3() {
    let mut scenario = build_rival_log(3000);
    let crash = Fault::new(
        millis(400),
        Fault::WHOLE_PHASE,
        NodeSet::Coordinators,
        CRASH,
    );
    (scenario.phases[1].faults).push(crash.with_trigger(Trigger::Stage(Stage::Committed)));
    assert_scenario_passes(scenario, &["client.replaced_block"]);
}

/// Every heartbeat arrives again after later attempts have started.
#[test]
fn late_heartbeat_retires_no_later_attempt_p4() {
    let mut scenario = build_scenario(build_topology(1, 2, 1, 1), millis(1000), Vec::new());
    let repeat = FrameAction::Repeat(millis(50));
    let kind = FaultKind::affect_links(NodeSet::All, FrameFilter::All, repeat);
    scenario.phases[1].faults = vec![Fault::new(
        millis(0),
        Fault::WHOLE_PHASE,
        NodeSet::Coordinators,
        kind,
    )];
    scenario.phases[1].noise.reordering = 0.05;
    scenario.client.interval = millis(5);
    let coverage = assert_scenario_passes(scenario, &["check.commit_durable"]);
    for name in ["node.attempt_retries", "node.backup_slices"] {
        assert_eq!(coverage.get_count(name), 0, "{name}");
    }
}

/// The client's timeout outlasts the phase, so it uploads a run again only on request.
#[test]
fn backlog_of_uploaded_blocks_commits_promptly_after_all_shards_restart_p5() {
    let faults = vec![
        Fault::new(
            millis(0),
            millis(500),
            NodeSet::Shards,
            FaultKind::StallJobs(None),
        ),
        Fault::new(millis(500), millis(20), NodeSet::Shards, CRASH),
    ];
    let mut scenario = build_scenario(build_topology(1, 4, 1, 1), millis(4000), faults);
    (scenario.client.window, scenario.client.interval) = (64, millis(5));
    (scenario.client.upload_probability, scenario.client.timeout) = (1.0, millis(20_000));
    scenario.options.coordinator.request_timeout = millis(20_000);
    scenario.phases[1].latency_limit = Some(LatencyLimit {
        start: millis(500),
        max_latency: millis(1500),
        is_between_commits: false,
    });
    // In about one of 30 timings, a shard crashes with a run that it has just been sent on request.
    for seed in 0..40 {
        scenario.seed = seed;
        assert_counters_occur(
            &assert_run_passes(&scenario),
            &["check.cadence_under_faults"],
        );
    }
}

#[test]
fn block_129_gets_busy_while_no_block_commits_p5() {
    for (block_count, is_busy) in [(128, false), (129, true)] {
        let stall_log = FaultKind::StallJobs(Some(JobClass::Log));
        let fault = Fault::new(millis(0), millis(600), NodeSet::Replicas, stall_log);
        let mut scenario = build_scenario(build_topology(1, 1, 1, 1), millis(600), vec![fault]);
        (scenario.client.window, scenario.client.burst_length) = (1, block_count);
        scenario.client.query_probability = 0.0;
        let coverage = assert_run_passes(&scenario);
        assert_eq!(
            coverage.get_count("error.busy") > 0,
            is_busy,
            "{block_count}"
        );
    }
}
