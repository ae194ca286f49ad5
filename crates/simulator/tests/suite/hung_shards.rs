//! Shards whose jobs hang while they still answer heartbeats and probes.

use kiroa_coordinator::Overlap;
use kiroa_protocol::JobClass;
use kiroa_simulator::{Fault, FaultKind, TrafficProfile, Workload};
use kiroa_types::NodeId;

use crate::support::{assert_run_passes, build_scenario, build_topology, millis};

/// Seed 73017654 at `3e42cad`. A probe must run a critical job, or the hung shards keep returning.
#[test]
fn serial_slice_leaves_two_hung_shards_for_the_only_healthy_one() {
    let stall = FaultKind::StallJobs(Some(JobClass::Critical));
    let faults = [
        (10, NodeId::Coordinator(0), FaultKind::Pause),
        (18, NodeId::Shard(0), FaultKind::isolate_nodes()),
        (47, NodeId::Shard(1), stall.clone()),
        (53, NodeId::Shard(2), stall),
    ];
    let create_fault =
        |(start_ms, node, kind)| Fault::new(millis(start_ms), Fault::WHOLE_PHASE, node, kind);
    let faults = faults.map(create_fault).into();
    let mut scenario = build_scenario(build_topology(2, 4, 2, 1), millis(60), faults);
    scenario.phases[1].required_block_count = 4;
    scenario.options.coordinator.overlap = Overlap::Windows;
    scenario.options.coordinator.pipeline_depth = 4;
    scenario.options.coordinator.min_slice_transactions = 3;
    scenario.options.coordinator.max_hops = 1;
    scenario.workload = Workload::Generated(TrafficProfile {
        account_count: 3,
        idle_account_count: 100,
        max_transactions: 2,
        min_fee: 0,
        chain_probability: 0.95,
        sweep_probability: 0.6,
    });
    (scenario.client.interval, scenario.client.window) = (millis(60), 1);
    scenario.client.timeout = millis(200);
    scenario.client.preload_probability = 0.9;
    scenario.client.upload_probability = 1.0;
    (scenario.latency, scenario.job_delay) = (millis(1), millis(1));
    scenario.hardware.verification_time = millis(2);
    for seed in 0..200 {
        scenario.seed = seed;
        assert_run_passes(&scenario);
    }
}
