//! The log line of a slow block, and `kiroa trace`.

use std::{fs, time::Duration};

use kiroa_types::NodeId;
use serde_json::json;
use tokio::{runtime::Handle, task::block_in_place};

use crate::{
    fixture::{Fixture, assert_refused, parse_lines, run_successfully, wait_until},
    uploads::start_cluster_with_blocks,
};

/// One thread of the portable backend needs over a second for the signatures of the block.
#[test]
fn slow_verification_is_logged_once_and_traced_to_its_shard() {
    let settings = "--set signatures.backend=portable --set threads.bulk_count=1";
    let mut fixture = start_cluster_with_blocks(
        1,
        "--workload sponsor --transactions 40000",
        &format!("--shards 1 --partitions 1 --coordinators 2 {settings}"),
    );
    let leader = fixture.find_active_coordinator();
    let standby = NodeId::Coordinator(u16::from(leader == NodeId::Coordinator(0)));
    fixture.supervisor.kill_node(standby).unwrap();
    let create_trace = || fixture.create_command("trace --json --height 1");
    assert_refused(&mut create_trace(), "it is not committed");
    fixture.submit_prefix(1);

    let trace = parse_lines(&run_successfully(&mut create_trace())).remove(0);
    let step = &trace["longest_step"];
    assert_eq!(
        [&step["stage"], &step["last_node"]],
        [&json!("verified"), &json!("shard-0")],
        "{trace}"
    );
    assert_eq!(trace["silent_nodes"], json!([standby.to_string()]));
    let stages = trace["stages"].as_array().unwrap();
    assert!(
        stages
            .iter()
            .any(|it| it["stage"] == "logged" && it["last_node"] == "state-0-0")
    );
    let step_sum_ms: f64 = stages
        .iter()
        .map(|it| it["step_ms"].as_f64().unwrap())
        .sum();
    assert!(
        (step_sum_ms - trace["latency_ms"].as_f64().unwrap()).abs() < 0.1,
        "{trace}"
    );
    let table = run_successfully(&mut fixture.create_command("trace --height 1"));
    let table = String::from_utf8(table).unwrap();
    assert!(table.contains("until verified on shard-0"), "{table}");

    let log_path = fixture.supervisor.get_log_path(leader).unwrap();
    let read_log = || fs::read_to_string(&log_path).unwrap();
    wait_until("the block is logged", || read_log().contains("slow block"));
    fixture.submit_prefix(1);
    let log = read_log();
    let lines = Vec::from_iter(log.lines().filter(|line| line.contains("slow block")));
    assert_eq!(lines.len(), 1, "{log}");
    for field in [
        "height=1 ",
        "stage=\"verified\"",
        "stage_node=shard-0",
        &standby.to_string(),
    ] {
        assert!(lines[0].contains(field), "{field}: {log}");
    }
}

/// It bounds the latency only from below, so a busy machine cannot fail it.
#[tokio::test(flavor = "multi_thread")]
async fn time_of_a_refused_block_counts_from_its_first_submission() {
    let layout = "--shards 1 --partitions 1 --replicas 1 --coordinators 1";
    let mut fixture = Fixture::start("tiny", layout);
    let (client, coordinator) = (fixture.open_client(), NodeId::Coordinator(0));
    let replica = "state-0-0".parse().unwrap();
    let mut submit = fixture.start_piped_submit();
    submit.write_bytes(fixture.vector.blocks[0].as_bytes());
    submit.read_line();
    fixture.supervisor.kill_node(replica).unwrap();
    wait_until("the cluster refuses blocks", || {
        let output = fixture.create_command("status").output().unwrap();
        !output.status.success()
    });
    submit.write_bytes(fixture.vector.blocks[1].as_bytes());
    wait_until("the coordinator has seen the block", || {
        let call = client.get_diagnostics(coordinator, Some(0));
        let result = block_in_place(|| Handle::current().block_on(call));
        result.is_ok_and(|it| it.trace_events.iter().any(|event| event.height == 2))
    });
    tokio::time::sleep(Duration::from_secs(1)).await;
    fixture.supervisor.start_node(replica).unwrap();
    fixture.vector.assert_line(&submit.read_line(), 2);

    wait_until("the trace includes the refusal", || {
        let mut command = fixture.create_command("trace --json --height 2");
        let lines = parse_lines(&command.output().unwrap().stdout);
        lines
            .iter()
            .any(|it| it["latency_ms"].as_f64() >= Some(1e3))
    });
    let log_path = fixture.supervisor.get_log_path(coordinator).unwrap();
    wait_until("the block is logged", || {
        let log = fs::read_to_string(&log_path).unwrap();
        log.contains("slow block height=2 ")
    });
}
