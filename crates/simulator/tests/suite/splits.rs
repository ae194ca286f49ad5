//! Splits under load. Every run checks P1 to P5, and ends only once the split is complete.

use kiroa_protocol::JobClass;
use kiroa_simulator::{
    DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, LatencyLimit, NodeSet, Scenario,
    Trigger,
};
use kiroa_types::NodeId;

use crate::support::{
    SEED_COUNT, assert_run_passes, assert_scenario_passes, build_scenario, build_topology,
    create_fault, millis, name_replica, page_records,
};

const POWER_LOSS: FaultKind = FaultKind::Crash(DiskOutcome::PowerLoss);

const STEPS: [Trigger; 5] = [
    Trigger::Verification,
    Trigger::SplitPause,
    Trigger::Seal,
    Trigger::LayoutElection,
    Trigger::LayoutAdoption,
];

fn split_partitions(time_ms: u64) -> Fault {
    create_fault(time_ms..time_ms, NodeSet::All, FaultKind::Split)
}

/// Returns a split of one partition, with `faults`.
fn build_split(replica_count: u16, faults: impl IntoIterator<Item = Fault>) -> Scenario {
    let faults = [split_partitions(0)].into_iter().chain(faults).collect();
    build_scenario(build_topology(2, 2, 1, replica_count), millis(1000), faults)
}

fn limit_latency(scenario: &mut Scenario) {
    scenario.client.leader_poll_interval = Some(millis(25));
    scenario.phases[1].latency_limit = Some(LatencyLimit {
        start: millis(0),
        max_latency: millis(300),
        is_between_commits: false,
    });
}

#[test]
fn two_splits_keep_the_cadence_with_one_election_each() {
    for replica_count in [1, 3] {
        let faults = vec![split_partitions(0), split_partitions(2500)];
        let mut scenario =
            build_scenario(build_topology(2, 2, 1, replica_count), millis(4000), faults);
        limit_latency(&mut scenario);
        let coverage = assert_scenario_passes(scenario, &["stop.removed"]);
        assert_eq!(coverage.get_count("split.completed"), 2 * SEED_COUNT);
        assert_eq!(coverage.get_count("node.elections"), 3 * SEED_COUNT);
    }
}

#[test]
fn split_resumes_after_a_power_loss_at_each_step() {
    for (replica_count, step) in [1, 3]
        .into_iter()
        .flat_map(|count| STEPS.map(|step| (count, step)))
    {
        let fault = create_fault(0..100, NodeSet::All, POWER_LOSS).with_trigger(step);
        let counters = ["fault.power_loss_of_all_nodes", "split.completed"];
        assert_scenario_passes(build_split(replica_count, [fault]), &counters);
    }
}

#[test]
fn blocks_commit_after_the_loss_of_any_node_at_each_step() {
    let victims = [
        NodeSet::ActiveCoordinator,
        NodeId::Shard(0).into(),
        name_replica(0, 0).into(),
        name_replica(0, 1000).into(),
        name_replica(1, 1001).into(),
    ];
    for (victim, step) in victims
        .iter()
        .flat_map(|it| STEPS.map(|step| (it.clone(), step)))
    {
        let fault =
            Fault::new(millis(0), Fault::WHOLE_PHASE, victim, POWER_LOSS).with_trigger(step);
        let mut scenario = build_split(3, [fault]);
        scenario.phases[1].required_block_count = 10;
        assert_scenario_passes(scenario, &["fault.crash", "split.completed"]);
    }
}

#[test]
fn successor_repeats_the_seal_of_a_paused_leader() {
    let fault = create_fault(0..900, NodeSet::ActiveCoordinator, FaultKind::Pause);
    let scenario = build_split(3, [fault.with_trigger(Trigger::Seal)]);
    assert_scenario_passes(scenario, &["check.election_under_seal", "split.completed"]);
}

#[test]
fn leader_seals_only_once_the_shards_know_the_children() {
    let current_nodes = NodeSet::Complement(NodeSet::Shards.into());
    let fault = create_fault(0..1500, current_nodes, FaultKind::Split);
    let mut scenario = build_scenario(build_topology(2, 2, 1, 3), millis(2500), vec![fault]);
    limit_latency(&mut scenario);
    assert_scenario_passes(scenario, &["split.completed"]);
}

#[test]
fn commits_resume_within_the_cadence_if_a_child_hangs_in_the_pause() {
    for kind in [FaultKind::Pause, FaultKind::StallJobs(Some(JobClass::Log))] {
        let fault = create_fault(0..900, name_replica(1, 1002), kind);
        let mut scenario = build_split(3, [fault.with_trigger(Trigger::SplitPause)]);
        limit_latency(&mut scenario);
        assert_scenario_passes(scenario, &["fault.during_handover", "split.completed"]);
    }
}

/// The children's links take over 1 s for a block. With small replies, they also carry less than the load.
#[test]
fn split_finishes_under_load_although_the_children_do_not_keep_up() {
    for reply_bytes in [1 << 20, 1] {
        let late_frames = delay_inbound_frames(600);
        let children = [name_replica(0, 1000), name_replica(1, 1000)];
        let current_nodes = NodeSet::Complement(NodeSet::Shards.into());
        // This one starts only if the parents are sealed during the phase.
        let marker = create_fault(0..1, NodeSet::Shards, FaultKind::ReplayFrames);
        let faults = vec![
            create_fault(0..2500, current_nodes, FaultKind::Split),
            Fault::new(millis(1500), Fault::WHOLE_PHASE, children, late_frames),
            marker.with_trigger(Trigger::Seal),
        ];
        let duration = millis(if reply_bytes == 1 { 120_000 } else { 30_000 });
        let mut scenario = build_scenario(build_topology(2, 2, 1, 1), duration, faults);
        scenario.phases[1].client_interval = Some(millis(400));
        let options = &mut scenario.options.replica;
        options.catch_up_reply_bytes = reply_bytes;
        (
            options.storage.retained_block_count,
            options.storage.max_retained_bytes,
        ) = (1024, 1 << 30);
        let coverage = assert_scenario_passes(scenario, &["split.completed"]);
        assert_eq!(
            coverage.get_count("fault.during_handover"),
            SEED_COUNT,
            "{reply_bytes}"
        );
    }
}

/// The shards learn of the children once the syncs of one are slow. Those then take 8 s.
#[test]
fn failing_disk_of_a_child_throttles_no_commit() {
    let child = name_replica(1, 1002);
    let delay_syncs = |delay_ms| FaultKind::DelayJobs(JobClass::Log, millis(delay_ms));
    let current_nodes = NodeSet::Complement(NodeSet::Shards.into());
    let faults = vec![
        create_fault(0..2500, current_nodes, FaultKind::Split),
        create_fault(1500..3000, child, delay_syncs(300)),
        create_fault(3000..25_000, child, delay_syncs(8000)),
    ];
    let mut scenario = build_scenario(build_topology(2, 2, 1, 3), millis(25_000), faults);
    scenario.phases[1].client_interval = Some(millis(200));
    limit_latency(&mut scenario);
    let storage = &mut scenario.options.replica.storage;
    (storage.retained_block_count, storage.max_retained_bytes) = (1024, 1 << 30);
    assert_scenario_passes(scenario, &["split.completed"]);
}

/// The other replicas of its partition follow the load, so the split waits for this one instead.
#[test]
fn slow_link_of_one_child_throttles_no_commit() {
    let current_nodes = NodeSet::Complement(NodeSet::Shards.into());
    let late_frames = delay_inbound_frames(600);
    let faults = vec![
        create_fault(0..2500, current_nodes, FaultKind::Split),
        create_fault(1500..15_000, name_replica(1, 1002), late_frames),
    ];
    let mut scenario = build_scenario(build_topology(2, 2, 1, 3), millis(15_000), faults);
    scenario.phases[1].client_interval = Some(millis(200));
    limit_latency(&mut scenario);
    let storage = &mut scenario.options.replica.storage;
    (storage.retained_block_count, storage.max_retained_bytes) = (1024, 1 << 30);
    assert_scenario_passes(scenario, &["split.completed"]);
}

/// Returns whether the parents are sealed within 60 s of load, while the only replica of each child has
/// the fault `kind`. The split must finish once that ends.
fn is_sealed_under_load(kind: FaultKind, max_piece_bytes: usize) -> bool {
    let children = [name_replica(0, 1000), name_replica(1, 1000)];
    let current_nodes = NodeSet::Complement(NodeSet::Shards.into());
    // This one starts only if the parents are sealed during the phase.
    let marker = create_fault(0..1, NodeSet::Shards, FaultKind::ReplayFrames);
    let faults = vec![
        create_fault(0..2500, current_nodes, FaultKind::Split),
        Fault::new(millis(1), Fault::WHOLE_PHASE, children, kind),
        marker.with_trigger(Trigger::Seal),
    ];
    let mut scenario = build_scenario(build_topology(2, 2, 1, 1), millis(60_000), faults);
    scenario.phases[1].client_interval = Some(millis(400));
    scenario.options.replica.catch_up_reply_bytes = 1 << 20;
    let storage = &mut scenario.options.replica.storage;
    (storage.retained_block_count, storage.max_retained_bytes) = (1024, 1 << 30);
    storage.max_piece_bytes = max_piece_bytes;
    let coverage = assert_run_passes(&scenario);
    assert_eq!(coverage.get_count("split.completed"), 1);
    coverage.get_count("fault.during_handover") > 0
}

fn delay_inbound_frames(delay_ms: u64) -> FaultKind {
    FaultKind::Link {
        peers: NodeSet::All,
        is_inbound: true,
        is_outbound: false,
        filter: FrameFilter::All,
        action: FrameAction::Delay(millis(delay_ms)),
    }
}

#[test]
fn split_finishes_under_load_if_the_children_are_starved_or_wait_less_than_1_second() {
    let slow_syncs = FaultKind::DelayJobs(JobClass::Log, millis(800));
    for kind in [FaultKind::Starve(10), slow_syncs, delay_inbound_frames(600)] {
        assert!(is_sealed_under_load(kind.clone(), 1 << 20), "{kind:?}");
    }
}

/// A known issue; see docs/known-issues.md.
#[test]
#[should_panic(expected = "the split is unfinished")]
fn split_finishes_while_the_syncs_of_the_children_take_over_1_second() {
    let slow_syncs = FaultKind::DelayJobs(JobClass::Log, millis(1200));
    assert!(
        is_sealed_under_load(slow_syncs, 1 << 20),
        "the split is unfinished"
    );
}

/// A known issue; see docs/known-issues.md.
#[test]
#[should_panic(expected = "the split is unfinished")]
fn split_finishes_while_the_round_trip_to_the_children_takes_over_1_second() {
    assert!(
        is_sealed_under_load(delay_inbound_frames(1200), 1 << 20),
        "the split is unfinished"
    );
}

/// A known issue; see docs/known-issues.md. A round trip of 600 ms carries one block, and one commits
/// every 400 ms.
#[test]
#[should_panic(expected = "the split is unfinished")]
fn split_finishes_although_the_first_copy_is_slower_than_the_commits() {
    assert!(
        is_sealed_under_load(delay_inbound_frames(600), 256),
        "the split is unfinished"
    );
}

#[test]
fn recovery_at_each_step_keeps_every_commit_and_the_split() {
    for step in STEPS {
        let fault = create_fault(0..900, NodeSet::All, FaultKind::Recover).with_trigger(step);
        let counters = ["check.recovery_keeps_commits", "split.completed"];
        assert_scenario_passes(build_split(3, [fault]), &counters);
    }
}

/// The shards learn of the children late, so the reads of a child fail while it is pending. The fault
/// ends only with the phase.
#[test]
fn sole_child_repairs_an_unreadable_segment_from_its_parent() {
    let current_nodes = NodeSet::Complement(NodeSet::Shards.into());
    let children = [name_replica(0, 1000), name_replica(1, 1000)];
    let faults = vec![
        create_fault(0..3000, current_nodes, FaultKind::Split),
        Fault::new(
            millis(1000),
            Fault::WHOLE_PHASE,
            children,
            FaultKind::FailSegmentReads,
        ),
    ];
    let mut scenario = build_scenario(build_topology(1, 2, 1, 1), millis(2500), faults);
    page_records(&mut scenario);
    assert_scenario_passes(scenario, &["node.repaired_segments", "split.completed"]);
}
