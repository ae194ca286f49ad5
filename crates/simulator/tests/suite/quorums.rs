//! Histories after which an election could lose an acknowledged block. The invariants on the logs
//! detect them without that election.

use kiroa_protocol::{JobClass, Stage};
use kiroa_simulator::{DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, NodeSet, Trigger};
use kiroa_types::NodeId;

use crate::support::{
    assert_scenario_passes, build_scenario, build_topology, millis, name_replica,
};

fn drop_messages(peers: impl Into<NodeSet>, kind: &'static str) -> FaultKind {
    FaultKind::affect_links(peers.into(), FrameFilter::Kind(kind), FrameAction::Drop)
}

/// One replica misses that a staged proposal was abandoned, and logs it when it returns as a final
/// manifest whose summaries never arrive. The client then replaces that manifest.
#[test]
fn manifest_that_one_replica_logged_is_replaced_only_in_a_later_epoch_p3() {
    let drop_summaries = drop_messages(NodeSet::Coordinators, "summary");
    let faults = (0..10).flat_map(|index| {
        let (start, late) = (millis(200 + 3000 * index), name_replica(0, 1));
        [
            Fault::new(start, millis(1200), late, FaultKind::isolate_nodes()),
            Fault::new(start, millis(2200), NodeSet::Shards, drop_summaries.clone()),
        ]
    });
    let mut scenario = build_scenario(build_topology(1, 1, 1, 3), millis(30_000), faults.collect());
    scenario.options.coordinator.request_timeout = millis(1500);
    scenario.client.window = 1;
    scenario.client.timeout = millis(1600);
    scenario.client.query_probability = 0.0;
    scenario.client.speculation_probability = 1.0;
    scenario.client.abandonment_probability = 0.7;
    scenario.client.reproposal_probability = 1.0;
    scenario.client.upload_probability = 1.0;
    scenario.client.replacement_probability = 1.0;
    assert_scenario_passes(scenario, &["client.replaced_block", "check.logged_version"]);
}

/// Two replicas commit a block from the new build. One returns with a disk that has it only from the
/// old build, and the third replica has not logged it.
#[test]
fn readmitted_replica_with_a_block_of_another_build_votes_only_with_its_header_p3() {
    let [restored, current, stalled] = [0, 1, 2].map(|index| name_replica(0, index));
    let (shard, upgrade_time) = (NodeId::Shard(0), millis(700));
    let stall_log = FaultKind::StallJobs(Some(JobClass::Log));
    let faults = vec![
        Fault::new(millis(0), millis(3000), stalled, stall_log),
        Fault::new(
            millis(0),
            upgrade_time,
            shard,
            drop_messages(current, "output"),
        ),
        Fault::new(upgrade_time, millis(0), restored, FaultKind::CopyDisk),
        Fault::new(
            upgrade_time,
            millis(20),
            shard,
            FaultKind::Crash(DiskOutcome::Intact),
        ),
        Fault::new(
            upgrade_time,
            millis(5),
            restored,
            FaultKind::Crash(DiskOutcome::Old),
        )
        .with_trigger(Trigger::Stage(Stage::Committed)),
    ];
    let mut scenario = build_scenario(build_topology(1, 1, 1, 3), millis(3000), faults);
    scenario.are_builds_mixed = true;
    scenario.options.replica.watermark_flush_delay = millis(300);
    (scenario.client.window, scenario.client.interval) = (1, millis(300));
    assert_scenario_passes(scenario, &["disk.old", "check.quorum_holds_commits"]);
}
