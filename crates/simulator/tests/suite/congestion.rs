//! Slow links, on which a repetition only lengthens the queue that it waits for.

use std::time::Duration;

use kiroa_protocol::{Connection, JobClass};
use kiroa_simulator::{
    Coverage, DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, NodeSet, Phase, Scenario,
    TrafficProfile, Workload,
};

use crate::support::{SEED_COUNT, assert_scenario_passes, build_topology, millis};

fn build_loaded_scenario(shard_count: u16, max_transactions: usize) -> Scenario {
    let mut scenario = Scenario::new(0, build_topology(1, shard_count, 1, 1));
    scenario.workload = Workload::Generated(TrafficProfile {
        account_count: 2 * max_transactions,
        idle_account_count: 0,
        max_transactions,
        min_fee: 0,
        chain_probability: 0.1,
        sweep_probability: 0.01,
    });
    scenario.client.query_probability = 0.0;
    scenario.client.timeout = millis(30_000);
    scenario
}

/// Every link of the only shard is slow, so no relay helps and no message is lost.
#[test]
fn blocks_commit_on_slow_links_with_few_repeated_reads() {
    for upload_probability in [0.0, 1.0] {
        let mut scenario = build_loaded_scenario(1, 200);
        scenario.client.upload_probability = upload_probability;
        scenario.options.link.max_control_bytes = 1000;
        scenario.options.coordinator.probe_bytes = 64;
        let filter = FrameFilter::Connection(Connection::Bulk);
        let kind = FaultKind::affect_links(NodeSet::All, filter, FrameAction::LimitRate(100_000));
        scenario.phases.push(Phase {
            required_block_count: 12,
            faults: vec![Fault::new(
                Duration::ZERO,
                Fault::WHOLE_PHASE,
                NodeSet::Shards,
                kind,
            )],
            ..Phase::default()
        });
        let coverage = assert_scenario_passes(scenario, &["check.progress_under_faults"]);
        let hedge_count = coverage.get_count("node.read_hedges");
        assert!(hedge_count < 2 * coverage.get_count("node.committed_blocks"));
    }
}

/// Requires progress while all of `nodes` have the fault, and at most `max_ratio` times the bytes
/// of runs and session messages that a transaction takes without it.
fn assert_slowness_adds_few_bytes(nodes: NodeSet, kind: FaultKind, max_ratio: u64) {
    let mut scenario = build_replicated_scenario();
    scenario.options.link.max_control_bytes = 1500;
    scenario.options.coordinator.probe_bytes = 64;
    let measure_bytes = |coverage: Coverage| {
        coverage.get_count("run.block_message_bytes")
            / coverage.get_count("node.committed_transactions")
    };
    scenario.phases.push(Phase {
        required_block_count: 12,
        ..Phase::default()
    });
    let healthy_bytes = measure_bytes(assert_scenario_passes(scenario.clone(), &[]));
    scenario.phases[1].faults = vec![Fault::new(Duration::ZERO, Fault::WHOLE_PHASE, nodes, kind)];
    let slow_bytes = measure_bytes(assert_scenario_passes(
        scenario,
        &["check.progress_under_faults"],
    ));
    assert!(
        slow_bytes <= max_ratio * healthy_bytes,
        "a transaction takes {slow_bytes} bytes, and {healthy_bytes} without the fault"
    );
}

fn build_replicated_scenario() -> Scenario {
    let mut scenario = build_loaded_scenario(3, 48);
    scenario.topology = build_topology(2, 3, 2, 3);
    scenario.options.coordinator.min_slice_transactions = 1;
    scenario
}

#[test]
fn blocks_commit_with_few_repeated_bytes_if_every_log_write_is_slow() {
    for delay in [400, 2000].map(millis) {
        let kind = FaultKind::DelayJobs(JobClass::Log, delay);
        assert_slowness_adds_few_bytes(NodeSet::Replicas, kind, 2);
    }
}

#[test]
fn standby_takes_over_and_commits_if_every_log_write_is_slow() {
    let mut scenario = build_replicated_scenario();
    let faults = [
        (
            NodeSet::Replicas,
            FaultKind::DelayJobs(JobClass::Log, millis(400)),
        ),
        (
            NodeSet::ActiveCoordinator,
            FaultKind::Crash(DiskOutcome::Intact),
        ),
    ];
    let faults =
        faults.map(|(nodes, kind)| Fault::new(Duration::ZERO, Fault::WHOLE_PHASE, nodes, kind));
    scenario.phases.push(Phase {
        required_block_count: 12,
        faults: faults.into(),
        ..Phase::default()
    });
    assert_scenario_passes(
        scenario,
        &["check.progress_under_faults", "fault.delayed_jobs"],
    );
}

/// Each job of the serial executor outlasts several polls, as with a costly runtime.
#[test]
fn blocks_commit_if_every_job_of_every_shard_is_slow() {
    let mut scenario = build_replicated_scenario();
    let kind = FaultKind::DelayJobs(JobClass::Critical, millis(1000));
    scenario.phases.push(Phase {
        required_block_count: 12,
        faults: vec![Fault::new(
            Duration::ZERO,
            Fault::WHOLE_PHASE,
            NodeSet::Shards,
            kind,
        )],
        ..Phase::default()
    });
    assert_scenario_passes(
        scenario,
        &["check.progress_under_faults", "node.serial_blocks"],
    );
}

/// The fault of a node's outbound frames, so that a fault of all nodes affects each frame once.
fn affect_bulk_connections(action: FrameAction) -> FaultKind {
    FaultKind::Link {
        peers: NodeSet::All,
        is_inbound: false,
        is_outbound: true,
        filter: FrameFilter::Connection(Connection::Bulk),
        action,
    }
}

#[test]
fn blocks_commit_with_few_repeated_bytes_if_every_transfer_is_slow() {
    for (action, max_ratio) in [
        (FrameAction::LimitRate(240_000), 2),
        (FrameAction::LimitRate(24_000), 4),
        (FrameAction::Delay(millis(2000)), 3),
        (FrameAction::Delay(millis(10_000)), 5),
    ] {
        assert_slowness_adds_few_bytes(NodeSet::All, affect_bulk_connections(action), max_ratio);
    }
}

/// The frame of a run has about 3 KiB.
#[test]
fn blocks_commit_if_one_frame_takes_two_seconds_on_every_link() {
    let kind = affect_bulk_connections(FrameAction::LimitRate(12_000));
    assert_slowness_adds_few_bytes(NodeSet::All, kind, 6);
}

/// A known issue; see docs/known-issues.md. The leader cannot see the client's uploads, which share the links.
#[test]
#[should_panic(expected = "the backups of a backlog exceed their bound")]
fn first_blocks_of_a_backlog_get_few_backups_on_slow_links_of_the_shards() {
    let mut scenario = build_loaded_scenario(8, 300);
    scenario.options.link.max_control_bytes = 1000;
    scenario.options.coordinator.probe_bytes = 64;
    (scenario.client.window, scenario.client.upload_probability) = (16, 1.0);
    scenario.phases.push(Phase {
        required_block_count: 4,
        client_interval: Some(millis(2)),
        ..Phase::default()
    });
    let burst_bytes = SEED_COUNT * scenario.options.coordinator.backup_burst_bytes as u64;
    let measure_backups = |scenario| {
        let coverage = assert_scenario_passes(scenario, &["run.ordered_bytes"]);
        let max_bytes = burst_bytes + coverage.get_count("run.ordered_bytes") / 10;
        (coverage.get_count("node.backup_bytes"), max_bytes)
    };
    assert_eq!(measure_backups(scenario.clone()).0, 0, "without the fault");
    let kind = FaultKind::LimitRate(1_000_000);
    scenario.phases[1].faults = vec![Fault::new(
        Duration::ZERO,
        Fault::WHOLE_PHASE,
        NodeSet::Shards,
        kind,
    )];
    let (byte_count, max_bytes) = measure_backups(scenario);
    assert!(
        byte_count <= max_bytes,
        "the backups of a backlog exceed their bound: {byte_count} of {max_bytes} bytes"
    );
}
