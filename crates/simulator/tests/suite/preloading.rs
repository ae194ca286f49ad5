//! Blocks whose batches reach the shards ahead of them.

use kiroa_protocol::Stage;
use kiroa_simulator::{DiskOutcome, Fault, FaultKind, Scenario, Trigger};
use kiroa_types::NodeId;

use crate::{
    healthy_cluster::{build_healthy_scenario, collect_errors},
    support::{assert_scenario_passes, millis},
};

fn build_preloading_scenario() -> Scenario {
    let mut scenario = build_healthy_scenario(1, 3);
    scenario.client.preload_probability = 1.0;
    scenario
}

#[test]
fn every_preloaded_block_commits_by_reference_without_a_fault() {
    let (_, errors) = collect_errors(build_preloading_scenario(), "client.preloaded_block");
    assert_eq!(errors, [""; 0]);
}

#[test]
fn restart_of_a_shard_with_a_preloaded_batch_causes_only_batch_unavailable() {
    let mut scenario = build_preloading_scenario();
    let crash = FaultKind::Crash(DiskOutcome::Intact);
    let restart = Fault::new(millis(1000), millis(1), NodeId::Shard(1), crash);
    scenario.phases[1].faults = vec![restart.with_trigger(Trigger::Stage(Stage::Received))];
    let (_, errors) = collect_errors(scenario, "client.preloaded_block");
    assert_eq!(errors, ["batch_unavailable"]);
}

#[test]
fn preloaded_batches_read_by_digest_and_send_fewer_bytes_after_their_ordering() {
    let [with_keys, without_keys] = [1, usize::MAX].map(|min_stored_key_count| {
        let mut scenario = build_preloading_scenario();
        scenario.client.preload_lead = millis(20);
        scenario.options.shard.min_stored_key_count = min_stored_key_count;
        assert_scenario_passes(scenario, &["node.prepared_slices"])
    });
    assert!(with_keys.get_count("node.stored_reads") > 0);
    assert_eq!(without_keys.get_count("node.stored_reads"), 0);
    assert!(with_keys.get_count("node.prepared_keys") > 0);
    let [with_keys, without_keys] =
        [with_keys, without_keys].map(|it| it.get_count("run.block_message_bytes"));
    assert!(
        with_keys < without_keys,
        "{with_keys} of {without_keys} bytes"
    );
}
