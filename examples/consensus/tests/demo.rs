//! The demonstration, with all its processes.

use std::{
    collections::BTreeMap,
    fs,
    io::{BufRead, BufReader},
    os::unix::process::CommandExt,
    path::Path,
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde_json::Value;
use tempfile::TempDir;

const PHASE_BLOCKS: u64 = 20;
/// Four validators and their 16 nodes.
const CHILD_COUNT: usize = 20;

fn create_demo(temporary_directory: &TempDir, phase_blocks: u64) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_validators"));
    command
        .args([
            "demo",
            "--json",
            "--phase-blocks",
            &phase_blocks.to_string(),
        ])
        .env("TMPDIR", temporary_directory.path())
        .stderr(Stdio::inherit());
    command
}

/// Counts the processes that have `directory` in their arguments.
fn count_processes(directory: &Path) -> usize {
    (fs::read_dir("/proc").unwrap())
        .filter_map(|entry| fs::read_to_string(entry.ok()?.path().join("cmdline")).ok())
        .filter(|arguments| arguments.contains(directory.to_str().unwrap()))
        .count()
}

#[track_caller]
fn wait_for_process_count(directory: &Path, expected: usize) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while count_processes(directory) != expected {
        assert!(Instant::now() < deadline, "expected {expected} processes");
        thread::sleep(Duration::from_millis(20));
    }
}

fn get_height(event: &Value) -> Option<u64> {
    event["header"]["version"]["height"].as_u64()
}

/// P1, P3.
#[test]
fn validators_agree_while_one_is_killed_and_rejoins_by_replay() {
    let directory = TempDir::new().unwrap();
    let output = create_demo(&directory, PHASE_BLOCKS).output().unwrap();
    assert!(output.status.success());
    assert_eq!(count_processes(directory.path()), 0);
    let events: Vec<Value> = (output.stdout.lines())
        .map(|line| serde_json::from_str(&line.unwrap()).unwrap())
        .collect();
    let last_height = events.last().unwrap()["height"].as_u64().unwrap();
    assert!(last_height > 3 * PHASE_BLOCKS);
    // The wallets send three payments of each of 600 accounts, and more only as those commit.
    assert!(events.last().unwrap()["payment_count"].as_u64().unwrap() > 3 * 600);

    let mut headers = BTreeMap::new();
    for event in &events {
        if let Some(height) = get_height(event) {
            assert_eq!(
                *headers.entry(height).or_insert(&event["header"]),
                &event["header"]
            );
        }
    }
    let find_last = |name| {
        events
            .iter()
            .rposition(|event| event["event"] == name)
            .unwrap()
    };
    let (outage, recovery) = (
        &events[find_last("killed")..find_last("started")],
        &events[find_last("started")..],
    );
    let list_commits = |events: &[Value], validator: u64| -> Vec<Value> {
        let is_match =
            |event: &&Value| event["validator"] == validator && event["event"] == "committed";
        events.iter().filter(is_match).cloned().collect()
    };
    for validator in 0..3 {
        assert!(list_commits(outage, validator).len() as u64 >= PHASE_BLOCKS);
        let commits = list_commits(&events, validator);
        assert!(
            commits
                .iter()
                .filter_map(get_height)
                .take(last_height as usize)
                .eq(1..=last_height)
        );
        assert!(commits.iter().any(|commit| commit["is_replayed"] == false));
    }
    assert!(list_commits(outage, 3).is_empty());
    let commits = list_commits(recovery, 3);
    let restart_height = outage.iter().filter_map(get_height).max().unwrap();
    assert!(commits.iter().filter_map(get_height).max() >= Some(last_height));
    assert!(commits.iter().any(|commit| commit["is_replayed"] == true));
    assert!(
        commits
            .iter()
            .any(|commit| commit["proposer"] == 3 && get_height(commit) >= Some(restart_height))
    );
}

#[test]
fn no_process_outlives_the_demo() {
    // A terminal sends Ctrl-C to the whole process group.
    for (signal, is_group) in [
        (Signal::INT, true),
        (Signal::TERM, false),
        (Signal::KILL, false),
    ] {
        let directory = TempDir::new().unwrap();
        let mut command = create_demo(&directory, 1000);
        let mut demo = command
            .process_group(0)
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("committed")));
        wait_for_process_count(directory.path(), CHILD_COUNT);
        match is_group {
            true => kill_process_group(Pid::from_child(&demo), signal).unwrap(),
            false => kill_process(Pid::from_child(&demo), signal).unwrap(),
        }
        assert!(!demo.wait().unwrap().success());
        wait_for_process_count(directory.path(), 0);
        if signal != Signal::KILL {
            assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
        }
    }
}
