//! Lost disks, lost power and lost coordinators. Every run checks P1 to P5.

use kiroa_protocol::{JobClass, Stage};
use kiroa_simulator::{DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, NodeSet, Trigger};
use kiroa_types::NodeId;

use crate::support::{
    SEED_COUNT, assert_scenario_passes, build_scenario, build_topology, millis, name_replica,
};

/// P3: blocks that only the wiped and the isolated replica synced must survive.
#[test]
fn one_replica_wiped_a_second_cut_off_and_the_coordinator_restarted() {
    let faults = vec![
        Fault::new(
            millis(0),
            millis(400),
            name_replica(0, 2),
            FaultKind::isolate_nodes(),
        ),
        Fault::new(
            millis(400),
            millis(50),
            name_replica(0, 0),
            FaultKind::Crash(DiskOutcome::Wiped),
        ),
        Fault::new(
            millis(400),
            millis(2000),
            name_replica(0, 1),
            FaultKind::isolate_nodes(),
        ),
        Fault::new(
            millis(400),
            millis(50),
            NodeSet::ActiveCoordinator,
            FaultKind::Crash(DiskOutcome::Intact),
        ),
    ];
    let mut scenario = build_scenario(build_topology(2, 3, 2, 3), millis(2500), faults);
    scenario.client.replacement_probability = 0.5;
    assert_scenario_passes(
        scenario,
        &[
            "check.lost_disk_recovered",
            "error.partition_unavailable",
            "run.recovered",
        ],
    );
}

/// P3.
#[test]
fn recovered_replica_replaces_another_in_the_majority() {
    for outcome in [
        DiskOutcome::Wiped,
        DiskOutcome::Old,
        DiskOutcome::Corrupt,
        DiskOutcome::Foreign,
    ] {
        let faults = vec![
            Fault::new(
                millis(100),
                millis(0),
                name_replica(0, 0),
                FaultKind::CopyDisk,
            ),
            Fault::new(
                millis(500),
                millis(50),
                name_replica(0, 0),
                FaultKind::Crash(outcome),
            ),
        ];
        let mut scenario = build_scenario(build_topology(1, 2, 2, 3), millis(700), faults);
        let loss = Fault::new(
            millis(0),
            Fault::WHOLE_PHASE,
            name_replica(0, 1),
            FaultKind::Crash(DiskOutcome::PowerLoss),
        );
        scenario.phases.push(kiroa_simulator::Phase {
            required_block_count: 10,
            faults: vec![loss],
            ..Default::default()
        });
        assert_scenario_passes(
            scenario,
            &["check.lost_disk_recovered", "check.progress_under_faults"],
        );
    }
}

/// P3.
#[test]
fn power_loss_of_every_node_at_a_commit_a_checkpoint_and_a_recovery_loses_nothing() {
    for replica_count in [1, 3] {
        let lose_power = |start, trigger| {
            Fault::new(
                millis(start),
                millis(10),
                NodeSet::All,
                FaultKind::Crash(DiskOutcome::PowerLoss),
            )
            .with_trigger(trigger)
        };
        let inside_job = |class, operation_count| Trigger::DiskJob {
            class,
            operation_count,
        };
        let faults = vec![
            lose_power(100, Trigger::Stage(Stage::Committed)),
            lose_power(900, inside_job(JobClass::Log, 1)),
            lose_power(1800, inside_job(JobClass::Background, 1)),
            lose_power(1800, inside_job(JobClass::Background, 2)),
        ];
        let mut scenario =
            build_scenario(build_topology(1, 2, 2, replica_count), millis(2500), faults);
        scenario.client.replacement_probability = 0.5;
        assert_scenario_passes(
            scenario,
            &[
                "fault.during_log_write",
                "fault.during_checkpoint",
                "fault.during_recovery",
            ],
        );
    }
}

/// P3.
#[test]
fn deposed_coordinator_that_resumes_does_no_harm() {
    let pause = Fault::new(
        millis(100),
        millis(1500),
        NodeSet::ActiveCoordinator,
        FaultKind::Pause,
    )
    .with_trigger(Trigger::Stage(Stage::Executed));
    let mut scenario = build_scenario(build_topology(2, 3, 2, 3), millis(2000), vec![pause]);
    scenario.client.timeout = millis(200);
    scenario.client.replacement_probability = 1.0;
    assert_scenario_passes(
        scenario,
        &[
            "client.replaced_block",
            "error.not_active",
            "node.rejected_directives",
        ],
    );
}

/// P3.
#[test]
fn cluster_without_replicas_refuses_blocks_after_losing_a_disk() {
    for (outcome, nodes, refusal) in [
        (
            DiskOutcome::Wiped,
            name_replica(1, 0).into(),
            "error.partition_unavailable",
        ),
        (
            DiskOutcome::Old,
            name_replica(1, 0).into(),
            "error.stale_partition",
        ),
        (DiskOutcome::Old, NodeSet::All, "error.behind_client"),
    ] {
        let faults = vec![
            Fault::new(
                millis(100),
                millis(0),
                NodeSet::Replicas,
                FaultKind::CopyDisk,
            ),
            Fault::new(millis(500), millis(50), nodes, FaultKind::Crash(outcome)),
        ];
        let mut scenario = build_scenario(build_topology(1, 2, 2, 1), millis(1000), faults);
        scenario.may_exceed_tolerance = true;
        assert_scenario_passes(scenario, &[refusal, "run.beyond_tolerance"]);
    }
}

/// P5: the majority that is healthy must not wait for blocks that were never committed.
#[test]
fn election_proceeds_without_the_longest_log_if_its_replica_serves_no_peer() {
    let election_count = count_elections_with_cut_longest_log(FrameFilter::CatchUp, None);
    assert!(election_count > 2 * SEED_COUNT);
}

/// P5: the peers may also fetch the longest log through a relay.
#[test]
fn election_proceeds_if_the_replica_with_the_longest_log_has_no_link_to_a_peer() {
    count_elections_with_cut_longest_log(FrameFilter::All, None);
}

/// P5: no replica holds the end of the chosen prefix any more, so the election must be repeated.
#[test]
fn election_proceeds_if_the_replica_with_the_longest_log_loses_its_disk_during_the_adoption() {
    let wipe = FaultKind::Crash(DiskOutcome::Wiped);
    let wipe = Fault::new(millis(290), millis(1), name_replica(0, 0), wipe);
    count_elections_with_cut_longest_log(FrameFilter::CatchUp, Some(wipe));
}

/// Requires progress while the frames that `filter` selects are lost between the longest log's
/// replica and its peers.
fn count_elections_with_cut_longest_log(filter: FrameFilter, later_fault: Option<Fault>) -> u64 {
    let others = NodeSet::List(vec![name_replica(0, 1), name_replica(0, 2)]);
    let drop_outputs = FaultKind::affect_links(
        NodeSet::Shards,
        FrameFilter::Kind("output"),
        FrameAction::Drop,
    );
    let drop_catch_up = FaultKind::affect_links(NodeSet::Replicas, filter, FrameAction::Drop);
    let mut faults = vec![
        Fault::new(millis(0), millis(200), others, drop_outputs),
        Fault::new(
            millis(0),
            Fault::WHOLE_PHASE,
            name_replica(0, 0),
            drop_catch_up,
        ),
        Fault::new(
            millis(200),
            millis(10),
            NodeSet::Coordinators,
            FaultKind::Crash(DiskOutcome::Intact),
        ),
    ];
    faults.extend(later_fault);
    let mut scenario = build_scenario(build_topology(1, 2, 1, 3), millis(300), faults);
    scenario.client.interval = millis(5);
    scenario.phases[1].required_block_count = 10;
    let coverage = assert_scenario_passes(scenario, &["check.progress_under_faults"]);
    coverage.get_count("node.elections")
}

/// P5: only a retry gives the block to the replica that must replace the one with the stalled log.
#[test]
fn retries_of_later_blocks_do_not_postpone_the_retry_of_the_lowest() {
    let drop_outputs = FaultKind::affect_links(
        NodeSet::Shards,
        FrameFilter::Kind("output"),
        FrameAction::Drop,
    );
    let faults = vec![
        Fault::new(millis(0), millis(40), name_replica(0, 0), drop_outputs),
        Fault::new(
            millis(39),
            millis(1),
            NodeSet::Shards,
            FaultKind::Crash(DiskOutcome::Intact),
        ),
        Fault::new(
            millis(0),
            Fault::WHOLE_PHASE,
            name_replica(0, 1),
            FaultKind::StallJobs(Some(JobClass::Log)),
        ),
        Fault::new(
            millis(30),
            Fault::WHOLE_PHASE,
            name_replica(0, 1),
            FaultKind::StallJobs(Some(JobClass::Critical)),
        ),
    ];
    let mut scenario = build_scenario(build_topology(1, 2, 1, 3), millis(100), faults);
    scenario.client.interval = millis(15);
    scenario.client.window = 16;
    scenario.phases[1].required_block_count = 10;
    assert_scenario_passes(
        scenario,
        &["check.progress_under_faults", "node.attempt_retries"],
    );
}

/// P5: the coordinator's heartbeats still reach the replicas.
#[test]
fn standby_replaces_a_coordinator_that_reaches_no_shard_or_whose_jobs_hang() {
    let cut_links = |filter| FaultKind::affect_links(NodeSet::Shards, filter, FrameAction::Drop);
    for kind in [
        cut_links(FrameFilter::All),
        cut_links(FrameFilter::DataPath),
        FaultKind::StallJobs(None),
    ] {
        let fault = Fault::new(
            millis(0),
            Fault::WHOLE_PHASE,
            NodeSet::ActiveCoordinator,
            kind,
        );
        let mut scenario = build_scenario(build_topology(2, 3, 2, 3), millis(100), vec![fault]);
        scenario.phases[1].required_block_count = 20;
        assert_scenario_passes(scenario, &["check.progress_under_faults"]);
    }
}

/// P5: two coordinators that both fail must not hand the lead only to each other.
#[test]
fn the_one_coordinator_that_reaches_the_shards_takes_the_lead() {
    for healthy_index in 0..3 {
        let others = (0..3).filter(|&index| index != healthy_index);
        let fault = Fault::new(
            millis(0),
            Fault::WHOLE_PHASE,
            NodeSet::List(others.map(NodeId::Coordinator).collect()),
            FaultKind::affect_links(NodeSet::Shards, FrameFilter::All, FrameAction::Drop),
        );
        let mut scenario = build_scenario(build_topology(3, 2, 1, 3), millis(100), vec![fault]);
        scenario.phases[1].required_block_count = 20;
        assert_scenario_passes(scenario, &["check.progress_under_faults"]);
    }
}

/// P5: no takeover helps while every shard is down, so handovers become rare.
#[test]
fn handovers_back_off_while_every_shard_is_down() {
    let kind = FaultKind::Crash(DiskOutcome::Intact);
    let fault = Fault::new(millis(0), Fault::WHOLE_PHASE, NodeSet::Shards, kind);
    let scenario = build_scenario(build_topology(2, 2, 1, 3), millis(20_000), vec![fault]);
    let coverage = assert_scenario_passes(scenario, &["node.elections"]);
    // Without backoff, a lease of 400 ms permits 50 elections.
    assert!(coverage.get_count("node.elections") <= 16 * SEED_COUNT);
}

/// P3.
#[test]
fn imported_cluster_survives_a_power_loss_during_its_first_load_and_a_wiped_disk() {
    let wipe = FaultKind::Crash(DiskOutcome::Wiped);
    let faults = vec![Fault::new(
        millis(100),
        millis(50),
        name_replica(0, 0),
        wipe,
    )];
    let mut scenario = build_scenario(build_topology(1, 2, 2, 3), millis(500), faults);
    let power_loss = FaultKind::Crash(DiskOutcome::PowerLoss);
    let trigger = Trigger::DiskJob {
        class: JobClass::Background,
        operation_count: 6,
    };
    let fault = Fault::new(millis(0), millis(20), NodeSet::Replicas, power_loss);
    scenario.phases[0].faults.push(fault.with_trigger(trigger));
    scenario.phases[0].duration = millis(100);
    scenario.base_height = 7;
    assert_scenario_passes(
        scenario,
        &[
            "disk.power_loss",
            "check.lost_disk_recovered",
            "error.not_retained",
        ],
    );
}

/// P3: while a standby waits for a second promise, the replica that gave the first one restarts
/// without it and lets the deposed leader commit again. The standby must not count that promise.
#[test]
fn promise_that_a_replica_forgets_during_an_election_does_not_count() {
    let [forgetful, slow, loyal] = [0, 1, 2].map(|replica| name_replica(0, replica));
    let [leader, standby] = [0, 1].map(NodeId::Coordinator);
    let affect_links = |start, end, node: NodeId, peer: NodeId, action| {
        let kind = FaultKind::affect_links(peer.into(), FrameFilter::All, action);
        Fault::new(millis(start), millis(end - start), node, kind)
    };
    let outcomes = [DiskOutcome::Old, DiskOutcome::Wiped, DiskOutcome::Corrupt];
    let list_cases = |restart| outcomes.map(|outcome| (restart, outcome));
    for (restart, outcome) in [1000, 1030, 1060].into_iter().flat_map(list_cases) {
        let (second_promise, end) = (restart + 40, restart + 600);
        let faults = vec![
            affect_links(0, end, standby, loyal, FrameAction::Drop),
            affect_links(200, restart + 5, leader, forgetful, FrameAction::Stall),
            affect_links(200, restart + 5, leader, slow, FrameAction::Stall),
            Fault::new(millis(300), millis(0), forgetful, FaultKind::CopyDisk),
            Fault::new(
                millis(500),
                millis(second_promise - 500),
                slow,
                FaultKind::StallJobs(Some(JobClass::Log)),
            ),
            Fault::new(
                millis(restart),
                millis(1),
                forgetful,
                FaultKind::Crash(outcome),
            ),
            affect_links(restart, end, standby, forgetful, FrameAction::Drop),
            affect_links(second_promise - 5, end, leader, slow, FrameAction::Drop),
        ];
        let mut scenario = build_scenario(build_topology(2, 2, 1, 3), millis(end), faults);
        scenario.client.replacement_probability = 0.5;
        assert_scenario_passes(scenario, &["check.lost_disk_recovered", "run.recovered"]);
    }
}

/// P3, P5: a replica that is behind its peers' logs copies a snapshot from the only peer that knows
/// the last commit. That peer loses its disk, and the coordinator restarts. The third replica cannot
/// continue the copy, so an election needs the old state.
#[test]
fn replica_that_copies_a_snapshot_keeps_its_state_while_another_disk_is_lost() {
    let [lagging, source, survivor] = [0, 1, 2].map(|replica| name_replica(0, replica));
    let crash = |start, nodes: NodeSet, outcome| {
        Fault::new(millis(start), millis(1), nodes, FaultKind::Crash(outcome))
    };
    let drop_inbound = FaultKind::Link {
        peers: NodeSet::All,
        is_inbound: true,
        is_outbound: false,
        filter: FrameFilter::All,
        action: FrameAction::Drop,
    };
    let endings = [
        (NodeSet::Coordinators, DiskOutcome::Intact),
        (NodeSet::All, DiskOutcome::PowerLoss),
        (
            NodeSet::List(vec![survivor, NodeId::Coordinator(0)]),
            DiskOutcome::Intact,
        ),
    ];
    for (loss_time, (nodes, outcome)) in [875, 900, 925].into_iter().zip(endings) {
        let faults = vec![
            Fault::new(
                millis(0),
                millis(600),
                lagging,
                FaultKind::Crash(DiskOutcome::Intact),
            ),
            Fault::new(
                millis(500),
                millis(loss_time - 500),
                survivor,
                drop_inbound.clone(),
            )
            .with_trigger(Trigger::Stage(Stage::Logged)),
            crash(loss_time, source.into(), DiskOutcome::Wiped),
            crash(loss_time, nodes, outcome),
        ];
        let mut scenario =
            build_scenario(build_topology(1, 2, 1, 3), millis(loss_time + 100), faults);
        scenario.client.interval = millis(10);
        let storage = &mut scenario.options.replica.storage;
        (
            storage.retained_block_count,
            storage.min_checkpoint_log_bytes,
        ) = (0, 4 << 10);
        (storage.segment_count, storage.step_bytes) = (Some(64), 1);
        scenario.options.replica.checkpoint_step_interval = millis(1);
        assert_scenario_passes(
            scenario,
            &[
                "node.catch_up_snapshots",
                "check.lost_disk_recovered",
                "run.recovered",
            ],
        );
    }
}

/// The case of seed 7050639 at `d1c0908`.
/// A voter installs a snapshot during an election, while a second replica's disk hangs. No quorum
/// remains that could admit that voter again.
#[test]
fn voter_that_copies_a_snapshot_stays_in_the_quorum() {
    let [lagging, hung] = [0, 1].map(|replica| name_replica(0, replica));
    let (start, lasting) = (millis(1500), Fault::WHOLE_PHASE);
    let stall_jobs = |class| FaultKind::StallJobs(Some(class));
    let crash = FaultKind::Crash(DiskOutcome::Intact);
    let faults = vec![
        Fault::new(millis(0), start, lagging, FaultKind::isolate_nodes()),
        Fault::new(
            start,
            millis(1500),
            lagging,
            stall_jobs(JobClass::Background),
        ),
        Fault::new(start, lasting, NodeSet::ActiveCoordinator, crash),
        Fault::new(start, lasting, hung, stall_jobs(JobClass::Log)),
    ];
    let mut scenario = build_scenario(build_topology(2, 2, 1, 3), millis(1800), faults);
    scenario.phases[1].required_block_count = 4;
    scenario.client.interval = millis(10);
    scenario.job_delay = millis(4);
    let storage = &mut scenario.options.replica.storage;
    storage.retained_block_count = 0;
    storage.min_checkpoint_log_bytes = 4 << 10;
    scenario.options.replica.checkpoint_step_interval = millis(1);
    assert_scenario_passes(
        scenario,
        &["node.catch_up_snapshots", "check.progress_under_faults"],
    );
}

/// P5: the replicas forget recent headers, so the standby's are the only ones.
#[test]
fn standby_supplies_the_headers_that_all_replicas_lost_with_their_power() {
    let crash = |nodes, duration| {
        Fault::new(
            millis(200),
            duration,
            nodes,
            FaultKind::Crash(DiskOutcome::PowerLoss),
        )
    };
    let faults = vec![
        crash(NodeSet::Replicas, millis(10)),
        crash(NodeSet::ActiveCoordinator, Fault::WHOLE_PHASE),
    ];
    let mut scenario = build_scenario(build_topology(2, 2, 1, 1), millis(300), faults);
    scenario.options.replica.watermark_flush_delay = millis(1000);
    scenario.client.interval = millis(10);
    scenario.phases[1].required_block_count = 4;
    assert_scenario_passes(scenario, &["check.progress_under_faults"]);
}

/// Replica 0 needs a snapshot when the jobs of replica 2 begin to hang.
#[test]
fn snapshot_transfer_finishes_while_the_jobs_of_a_peer_hang() {
    let (isolation, stall) = (FaultKind::isolate_nodes(), FaultKind::StallJobs(None));
    let faults = vec![
        Fault::new(millis(0), millis(1500), name_replica(0, 0), isolation),
        Fault::new(millis(1500), Fault::WHOLE_PHASE, name_replica(0, 2), stall),
    ];
    let mut scenario = build_scenario(build_topology(1, 2, 1, 3), millis(2100), faults);
    scenario.phases.last_mut().unwrap().required_block_count = 10;
    assert_scenario_passes(scenario, &["check.progress_under_faults"]);
}

/// Commits need replica 0, which needs a snapshot. The log of replica 3 works, so it reports no delay,
/// but it serves no request.
#[test]
fn snapshot_transfer_finishes_while_only_the_background_jobs_of_a_peer_hang() {
    let isolation = FaultKind::isolate_nodes();
    let stall = FaultKind::StallJobs(Some(JobClass::Background));
    let crash = FaultKind::Crash(DiskOutcome::PowerLoss);
    let crashed_nodes = [name_replica(0, 1), name_replica(0, 2)];
    let faults = vec![
        Fault::new(millis(0), millis(1500), name_replica(0, 0), isolation),
        Fault::new(millis(1500), Fault::WHOLE_PHASE, crashed_nodes, crash),
        Fault::new(millis(1500), Fault::WHOLE_PHASE, name_replica(0, 3), stall),
    ];
    let mut scenario = build_scenario(build_topology(1, 2, 1, 5), millis(2100), faults);
    scenario.phases.last_mut().unwrap().required_block_count = 10;
    let counters = ["check.progress_under_faults", "node.catch_up_snapshots"];
    assert_scenario_passes(scenario, &counters);
}
