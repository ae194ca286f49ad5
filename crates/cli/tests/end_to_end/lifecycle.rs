//! `kiroa init`, `kiroa up` and `kiroa node` as processes.

use std::{
    fs,
    net::TcpListener,
    path::Path,
    process::{Command, Stdio},
};

use kiroa_node::STARTUP_EXIT_CODE;
use kiroa_types::NodeId;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::fixture::{Fixture, PROGRAM, Process, assert_refused, run_successfully, wait_until};

const LAYOUT: &str = "--shards 1 --partitions 1";
const NODE_COUNT: usize = 3;

#[track_caller]
fn assert_node_fails(fixture: &Fixture, name: &str, cause: &str) {
    let mut command = fixture.create_command(&format!("node --name {name}"));
    let output = assert_refused(&mut command, cause);
    assert_eq!(output.status.code(), Some(STARTUP_EXIT_CODE.into()));
}

/// Lists the live `kiroa node` processes of the cluster in `directory`.
fn list_node_pids(directory: &Path) -> Vec<Pid> {
    let pattern = format!("\0node\0--dir\0{}\0", directory.display());
    let find_pid = |entry: fs::DirEntry| {
        let command_line = fs::read_to_string(entry.path().join("cmdline")).ok()?;
        Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)
            .filter(|_| command_line.contains(&pattern))
    };
    fs::read_dir("/proc")
        .unwrap()
        .flatten()
        .filter_map(find_pid)
        .collect()
}

#[test]
fn up_restarts_a_killed_node_and_leaves_no_process_after_any_signal() {
    let fixture = Fixture::create("tiny", LAYOUT);
    let list_pids = || list_node_pids(&fixture.cluster.directory);
    for signal in [Signal::INT, Signal::TERM, Signal::KILL] {
        let child = fixture.create_command("up").stderr(Stdio::null()).spawn();
        let mut up = Process(child.unwrap());
        fixture.assert_height(0);
        let victim = list_pids()[0];
        kill_process(victim, Signal::KILL).unwrap();
        wait_until("the killed node is restarted", || {
            !list_pids().contains(&victim) && list_pids().len() == NODE_COUNT
        });
        fixture.assert_height(0);
        kill_process(list_pids()[0], Signal::STOP).unwrap();
        kill_process(Pid::from_child(&up.0), signal).unwrap();
        assert_eq!(up.0.wait().unwrap().success(), signal != Signal::KILL);
        wait_until("no node remains", || list_pids().is_empty());
    }
}

#[test]
fn up_restarts_nodes_from_its_own_binary_after_the_file_changes() {
    let fixture = Fixture::create("tiny", LAYOUT);
    let link_directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = link_directory.path().join("kiroa");
    fs::hard_link(PROGRAM, &program).unwrap();
    let log_directory = fixture.directory.path().join("logs");
    let mut command = Command::new(&program);
    command.args(fixture.create_command("up").get_args());
    command.arg("--log-dir").arg(&log_directory);
    let _up = Process(command.stderr(Stdio::null()).spawn().unwrap());
    fixture.assert_height(0);
    fs::remove_dir_all(log_directory).unwrap();
    fs::remove_file(&program).unwrap();
    let list_pids = || list_node_pids(&fixture.cluster.directory);
    let has_program_name = |pid: &Pid| {
        fs::read_to_string(format!("/proc/{pid}/comm")).is_ok_and(|name| name == "kiroa\n")
    };
    for is_replaced in [false, true] {
        if is_replaced {
            std::os::unix::fs::symlink("/bin/false", &program).unwrap();
        }
        let victim = list_pids()[0];
        kill_process(victim, Signal::KILL).unwrap();
        wait_until("the killed node is restarted", || {
            let pids = list_pids();
            !pids.contains(&victim) && pids.len() == NODE_COUNT && pids.iter().all(has_program_name)
        });
        fixture.assert_height(0);
    }
}

#[test]
fn up_exits_if_a_port_is_in_use() {
    let fixture = Fixture::create("tiny", LAYOUT);
    let address = fixture.cluster.config.nodes[&NodeId::Shard(0)].to_string();
    let _listener = TcpListener::bind(&address).unwrap();
    let cause = format!("shard-0: cannot listen on {address}");
    assert_refused(&mut fixture.create_command("up"), &cause);
    assert_eq!(list_node_pids(&fixture.cluster.directory), []);
}

/// A named pipe holds the node in its read of the key until the copy is complete.
#[test]
fn up_restarts_a_node_that_started_during_a_copy_of_its_bundle() {
    let mut fixture = Fixture::create("tiny", LAYOUT);
    let path = fixture
        .cluster
        .get_credentials_directory()
        .join("shard-0.key");
    let complete_path = fixture.directory.path().join("shard-0.key");
    fs::rename(&path, &complete_path).unwrap();
    run_successfully(Command::new("mkfifo").arg(&path));
    let mut up = Process(fixture.create_command("up").spawn().unwrap());
    let writer = fs::File::options().write(true).open(&path).unwrap();
    fs::rename(complete_path, path).unwrap();
    drop(writer);
    wait_until("the shard answers", || {
        assert_eq!(up.0.try_wait().unwrap(), None);
        fixture
            .read_metric(NodeId::Shard(0), "config_revision")
            .is_some()
    });
    fixture.wait_until_healthy();
    fixture.submit_prefix(1);
}

#[test]
fn second_process_on_a_data_directory_is_refused() {
    let mut fixture = Fixture::start("tiny", LAYOUT);
    assert_node_fails(&fixture, "state-0-0", "locked by another process");
    fixture.supervisor.check_running().unwrap();
}

#[test]
fn wrong_genesis_data_directory_or_name_is_refused() {
    let [fixture, other] = ["tiny"; 2].map(|name| Fixture::create(name, LAYOUT));
    let directory = &fixture.cluster.directory;
    assert_node_fails(&fixture, "shard-1", "has no node shard-1");
    fs::rename(directory.join("data"), directory.join("data.original")).unwrap();
    fs::rename(other.cluster.directory.join("data"), directory.join("data")).unwrap();
    assert_node_fails(&fixture, "state-0-0", "has cluster id");
    let path = directory.join("genesis.json");
    let mut genesis: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    genesis["chain_id"] = (genesis["chain_id"].as_u64().unwrap() + 1).into();
    fs::write(path, genesis.to_string()).unwrap();
    assert_node_fails(&fixture, "state-0-0", "created from a genesis with digest");
}

#[test]
fn cluster_with_a_wrong_genesis_root_refuses_blocks() {
    let arguments = format!("{LAYOUT} --genesis-root {}", "ab".repeat(32));
    let mut fixture = Fixture::create("tiny", &arguments);
    fixture
        .supervisor
        .start_nodes(fixture.list_nodes())
        .unwrap();
    wait_until("the status reports the disagreement", || {
        let output = fixture.create_command("status").output().unwrap();
        assert!(!output.status.success());
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).contains("disagree")
    });
}

#[test]
fn invalid_arguments_change_nothing() {
    let fixture = Fixture::create("tiny", LAYOUT);
    let path = fixture.cluster.directory.join("cluster.toml");
    let config = fs::read(&path).unwrap();
    for (flag, cause) in [
        ("", "never overwritten"),
        ("--set=link.typo=1", "link.typo"),
    ] {
        let mut init = fixture.create_command(&format!("init {LAYOUT} {flag} --genesis"));
        assert_refused(
            init.arg(fixture.vector.directory.join("genesis.json")),
            cause,
        );
    }
    for (flag, cause) in [
        ("--inject-tail-probability=2", "from 0 to 1"),
        ("--host=other", "no node to start"),
    ] {
        assert_refused(&mut fixture.create_command(&format!("up {flag}")), cause);
    }
    assert_eq!(fs::read(path).unwrap(), config);
}
