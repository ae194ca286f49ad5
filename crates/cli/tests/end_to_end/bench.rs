//! `kiroa bench`, and the clean-up of the commands that start nodes.

use std::{
    fs,
    path::Path,
    process::{Command, Stdio},
};

use kiroa_workload::{WorkloadConfig, WorkloadKind};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tempfile::TempDir;

use crate::fixture::{
    Fixture, Process, Vector, assert_refused, create_command, list_children, parse_lines,
    run_successfully, wait_until,
};

fn create_bench(directory: &Path, arguments: &str) -> Command {
    let mut command = create_command(&format!(
        "bench --json --shards 2 --partitions 2 --accounts 1000 --transactions 200 --set coordinator.min_slice_transactions=1 {arguments}"
    ));
    command
        .current_dir(directory)
        .arg("--temp-dir")
        .arg(directory.join("clusters"));
    command
}

/// Sends SIGINT to `command` alone once it has `node_count` children, and asserts that none remains.
fn assert_interrupt_ends_nodes(command: &mut Command, node_count: usize) {
    let mut process = Process(command.stderr(Stdio::null()).spawn().unwrap());
    wait_until("every node runs", || {
        list_children(process.0.id()).len() == node_count
    });
    let children = list_children(process.0.id());
    kill_process(Pid::from_child(&process.0), Signal::INT).unwrap();
    wait_until("the command ends", || {
        process.0.try_wait().unwrap().is_some()
    });
    for child in children {
        assert!(
            !Path::new("/proc").join(&child).exists(),
            "process {child} remains"
        );
    }
}

/// The simulator's `healthy_cluster` tests check how the work is divided.
#[test]
fn bench_verifies_every_root_and_reports_every_shard_with_and_without_its_cache() {
    let directory = TempDir::new().unwrap();
    let arguments =
        "--workload skewed --blocks 5 --cache cache --report report.html --events events.csv";
    let state_roots = [(); 2].map(|()| {
        let output = run_successfully(&mut create_bench(directory.path(), arguments));
        let report = parse_lines(&output).remove(0);
        assert_eq!(
            (&report["block_count"], &report["verified_block_count"]),
            (&json!(5), &json!(5))
        );
        assert_eq!(report["counters"]["committed_transactions"], 1000);
        let shards = report["shards"].as_array().unwrap().iter();
        let key_counts =
            Vec::from_iter(shards.map(|shard| shard["prefetched_keys"].as_u64().unwrap()));
        assert!(
            key_counts.len() == 2 && key_counts.iter().sum::<u64>() >= 1000,
            "{key_counts:?}"
        );
        report["state_root"].clone()
    });
    assert_eq!(state_roots[0], state_roots[1]);
    let page = fs::read_to_string(directory.path().join("report.html")).unwrap();
    assert!(page.contains("5 of 5 roots") && !page.contains("injected faults"));
    let events = fs::read_to_string(directory.path().join("events.csv")).unwrap();
    assert!(events.starts_with("height,node,stage,time_ms,node_unix_time_us\n"));
    let is_reception =
        |line: &str| line.starts_with("5,coordinator-") && line.contains(",received,");
    assert!(events.lines().any(is_reception), "{events}");
}

/// A shard that is suspected during a whole run gets no work, so one run must use both.
#[test]
fn bench_gives_work_to_every_shard() {
    let directory = TempDir::new().unwrap();
    wait_until("both shards get work in one run", || {
        let output = run_successfully(&mut create_bench(directory.path(), "--blocks 20"));
        let report = parse_lines(&output).remove(0);
        assert_eq!(report["verified_block_count"], 20);
        (0..2).all(|index| report["shards"][index]["prefetched_keys"].as_u64().unwrap() > 0)
    });
}

#[test]
fn bench_fails_when_a_root_differs_from_the_expected_file() {
    let directory = TempDir::new().unwrap();
    let line = json!({"height": 2, "state_root": kiroa_types::Hash::ZERO});
    fs::write(directory.path().join("expected.jsonl"), line.to_string()).unwrap();
    let mut bench = create_bench(directory.path(), "--blocks 2 --expected expected.jsonl");
    assert!(
        assert_refused(&mut bench, "wrong result at height 2")
            .stdout
            .is_empty()
    );
}

fn list_cached_heights(cache: &Path) -> Vec<std::ffi::OsString> {
    let mut paths = fs::read_dir(cache).unwrap().map(|it| it.unwrap().path());
    let workload_directory = paths.find(|path| path.is_dir()).unwrap();
    let entries = fs::read_dir(workload_directory).unwrap();
    let mut heights = Vec::from_iter(entries.map(|entry| entry.unwrap().file_name()));
    heights.sort();
    heights
}

/// Creates a cluster of 500 generated accounts, whose genesis is `directory`/genesis.json.
fn create_generated_cluster(directory: &Path) -> Fixture {
    let genesis_path = directory.join("genesis.json");
    let genesis = WorkloadConfig::new(WorkloadKind::Uniform, 9, 500, 0)
        .build_genesis()
        .unwrap();
    fs::write(&genesis_path, genesis.to_json()).unwrap();
    Fixture::create_with_genesis(
        Vector::load("tiny"),
        &genesis_path,
        "--shards 2 --partitions 1",
    )
}

#[test]
fn bench_with_an_expected_file_signs_only_the_blocks_above_the_committed_height() {
    let directory = TempDir::new().unwrap();
    let mut fixture = create_generated_cluster(directory.path());
    fixture.start_all_nodes();
    let run_in_directory =
        |arguments: &str| run_successfully(create_command(arguments).current_dir(directory.path()));
    run_in_directory(
        "generate --blocks blocks.bin --accounts 500 --seed 9 --transactions 50 --block-count 9",
    );
    let expected = run_in_directory("reference --genesis genesis.json --blocks blocks.bin --json");
    fs::write(directory.path().join("expected.jsonl"), expected).unwrap();
    let create_bench = |flags: &str| {
        let mut command = fixture.create_command(&format!(
            "bench --json --blocks 3 --transactions 50 {flags}"
        ));
        (command.arg("--expected")).arg(directory.path().join("expected.jsonl"));
        command
    };
    run_successfully(&mut create_bench(""));
    let cache = directory.path().join("cache");
    let report = parse_lines(&run_successfully(
        create_bench("").arg("--cache").arg(&cache),
    ))
    .remove(0);
    assert_eq!(
        (&report["committed_height"], &report["verified_block_count"]),
        (&json!(6), &json!(3))
    );
    assert_eq!(list_cached_heights(&cache), ["4", "5", "6"]);
    assert_refused(
        &mut create_bench("--workload chain"),
        "wrong result at height 7",
    );
}

#[test]
fn feed_fills_its_cache_without_a_running_cluster() {
    let directory = TempDir::new().unwrap();
    let fixture = create_generated_cluster(directory.path());
    let cache = directory.path().join("cache");
    let arguments = "feed --prepare-from 3 --blocks 6 --transactions 5 --feeder-count 2 --cache";
    run_successfully(fixture.create_command(arguments).arg(&cache));
    assert_eq!(list_cached_heights(&cache), ["4", "6", "8"]);
}

#[test]
fn bench_continues_a_running_cluster_only_with_the_same_workload() {
    let directory = TempDir::new().unwrap();
    let mut fixture = create_generated_cluster(directory.path());
    fixture.start_all_nodes();
    let arguments = "bench --json --blocks 3 --transactions 50 --preload";
    for height in [3, 6] {
        let report =
            parse_lines(&run_successfully(&mut fixture.create_command(arguments))).remove(0);
        assert_eq!(
            (&report["committed_height"], &report["verified_block_count"]),
            (&json!(height), &json!(3))
        );
    }
    assert_refused(
        fixture.create_command(arguments).arg("--workload=chain"),
        "do not come from the same",
    );
}

#[test]
fn bench_submits_evenly_preloaded_batches_by_reference() {
    let directory = TempDir::new().unwrap();
    let mut fixture = create_generated_cluster(directory.path());
    fixture.start_all_nodes();
    let arguments = "bench --json --blocks 3 --transactions 50 --interval 100ms --preload";
    let mut command = fixture.create_command(arguments);
    let report = parse_lines(&run_successfully(command.arg("--preload-spread=100ms"))).remove(0);
    assert_eq!(report["verified_block_count"], 3);
    assert_eq!(report["preloaded_block_count"], 3);
}

#[test]
fn interrupting_bench_leaves_no_process_and_no_file() {
    let directory = TempDir::new().unwrap();
    assert_interrupt_ends_nodes(
        &mut create_bench(directory.path(), "--blocks 2 --interval 1h"),
        5,
    );
    assert_eq!(
        fs::read_dir(directory.path().join("clusters"))
            .unwrap()
            .count(),
        0
    );
}

#[test]
fn interrupting_up_leaves_no_process() {
    let fixture = Fixture::create("tiny", "--shards 2 --partitions 2");
    assert_interrupt_ends_nodes(&mut fixture.create_command("up"), 5);
}

#[test]
fn interrupting_the_generation_of_blocks_leaves_no_partial_file() {
    for arguments in [
        "generate --blocks output/blocks.bin --block-count 4000000000",
        "bench --cache output --blocks 4000000000",
    ] {
        let directory = TempDir::new().unwrap();
        let count_files =
            || fs::read_dir(directory.path().join("output")).map_or(0, Iterator::count);
        let mut command = create_command(&format!("{arguments} --accounts 10 --transactions 1"));
        let mut process = Process(command.current_dir(directory.path()).spawn().unwrap());
        wait_until("the partial file exists", || count_files() == 1);
        kill_process(Pid::from_child(&process.0), Signal::INT).unwrap();
        assert_eq!(process.0.wait().unwrap().code(), Some(1));
        assert_eq!(count_files(), 0, "{arguments}");
    }
}
