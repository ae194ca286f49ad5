//! `kiroa chaos` on small clusters. Every run checks its history against P1 to P5.

use std::{
    fs,
    path::Path,
    process::{Command, Stdio},
};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::fixture::{
    PROGRAM, Process, assert_refused, create_command, list_children, parse_lines, run_successfully,
    wait_until,
};

fn create_chaos(directory: &Path, arguments: &str) -> Command {
    let mut command = create_command(&format!(
        "chaos --json --shards 3 --partitions 2 --accounts 1000 --transactions 30 --interval 100ms \
         --set coordinator.min_slice_transactions=1 --fault-duration 0s --temp-dir clusters \
         --history history.jsonl {arguments}"
    ));
    command.current_dir(directory);
    command
}

/// Injects one fault of each of `kinds`. The run ends with the faults, long before its last block.
fn assert_faults_are_survived(directory: &Path, kinds: &str, arguments: &str) -> Value {
    let arguments = format!("--blocks 2000 --settle-blocks 2 --faults {kinds} {arguments}");
    let report = parse_lines(&run_successfully(&mut create_chaos(directory, &arguments))).remove(0);
    assert_eq!(report["chaos"]["violations"], json!([]));
    assert_eq!(report["verified_block_count"], report["block_count"]);
    let figures = report["chaos"]["kinds"].as_array().unwrap();
    let injected: Vec<_> = figures
        .iter()
        .flat_map(|row| row["kind"].as_str())
        .collect();
    assert_eq!(injected.join(","), kinds);
    assert!(report["chaos"]["entry_counts"]["proofs"].as_u64() > Some(0));
    // The reference executes the genesis and the submitted blocks, and no other.
    let lines = parse_lines(&fs::read(directory.join("history.jsonl")).unwrap());
    let references = lines.iter().filter(|it| it["event"]["type"] == "reference");
    assert_eq!(report["block_count"], references.count() - 1);
    report
}

#[test]
fn shard_faults_and_restarts_without_redundant_state_or_coordinators() {
    let directory = TempDir::new().unwrap();
    let report = assert_faults_are_survived(
        directory.path(),
        "shard-kill,shard-pause,shard-cutoff,shard-loss,state-restart,coordinator-restart",
        "--replicas 1 --coordinators 1 --report report.html",
    );
    assert!(report["counters"]["transport_injected_drops"].as_u64() > Some(0));
    let page = fs::read_to_string(directory.path().join("report.html")).unwrap();
    assert!(page.contains("shard-pause: shard-") && page.contains("injected faults"));
}

#[test]
fn replica_faults_and_lost_disks() {
    assert_faults_are_survived(
        TempDir::new().unwrap().path(),
        "replica-kill,replica-pause,replica-cutoff,replica-wipe,replica-old-disk",
        "--disk-age 10",
    );
}

#[test]
fn coordinator_faults_and_combined_faults() {
    let report = assert_faults_are_survived(
        TempDir::new().unwrap().path(),
        "coordinator-kill,coordinator-pause,coordinator-cutoff,coordinator-shard-cutoff,one-way-partition,combined,cluster-kill",
        "",
    );
    assert!(report["resubmitted_block_count"].as_u64() >= Some(4));
}

#[test]
fn history_of_an_incomplete_run_is_written_and_a_changed_root_fails_its_check() {
    let directory = TempDir::new().unwrap();
    let mut chaos = create_chaos(directory.path(), "--replicas 1 --blocks 3");
    assert_refused(&mut chaos, "raise --blocks");
    let path = directory.path().join("history.jsonl");
    let mut check = create_command("chaos --check");
    run_successfully(check.arg(&path));

    let mut lines = parse_lines(&fs::read(&path).unwrap());
    let result = (lines.iter_mut()).find(|line| line["event"]["type"] == "result");
    result.unwrap()["event"]["header"]["state_root"] = "00".repeat(32).into();
    let lines: Vec<_> = lines.iter().map(Value::to_string).collect();
    fs::write(&path, lines.join("\n")).unwrap();
    assert_refused(&mut check, "but the reference has");
}

#[test]
fn fault_that_the_cluster_cannot_tolerate_is_refused() {
    let directory = TempDir::new().unwrap();
    let mut chaos = create_chaos(directory.path(), "--replicas 1 --faults replica-wipe");
    assert_refused(&mut chaos, "replica-wipe needs at least --replicas 3");
}

/// Linux sends SIGHUP if a process group with a stopped member loses its parent in the session.
#[test]
fn paused_node_survives_the_end_of_the_shell_that_started_the_run() {
    let directory = TempDir::new().unwrap();
    let script = r#"set -m; ("$0" chaos $1 >log 2>&1; echo $? >status) & read"#;
    let arguments = "--shards 2 --partitions 1 --replicas 1 --coordinators 1 --accounts 1000 \
         --transactions 1 --interval 1s --settle-blocks 2 --faults shard-pause --fault-duration 5s \
         --temp-dir clusters";
    let mut command = Command::new("setsid");
    command.args(["bash", "-c", script, PROGRAM, arguments]);
    command.current_dir(directory.path()).stdin(Stdio::piped());
    let shell = Process(command.spawn().unwrap());
    wait_until("a shard is paused", || {
        let jobs = list_children(shell.0.id()).into_iter();
        let mut nodes = jobs.flat_map(list_children).flat_map(list_children);
        nodes.any(|pid| {
            let status = fs::read_to_string(format!("/proc/{pid}/status"));
            status.is_ok_and(|status| status.contains("(stopped)"))
        })
    });
    drop(shell);
    let read_file = |name| fs::read_to_string(directory.path().join(name)).unwrap_or_default();
    wait_until("the run ends", || !read_file("status").is_empty());
    assert_eq!(read_file("status"), "0\n", "{}", read_file("log"));
}
