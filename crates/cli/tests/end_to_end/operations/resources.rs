//! Nodes that lack file descriptors, address space or their port.

use std::{
    fs,
    net::{TcpListener, TcpStream},
    process::{Command, Stdio},
};

use kiroa_node::UNAVAILABLE_EXIT_CODE;
use kiroa_types::NodeId;

use crate::fixture::{
    Fixture, PROGRAM, Process, Vector, assert_refused, create_command, get_diagnostics,
    run_successfully, wait_until,
};

const LAYOUT: &str = "--coordinators 1 --shards 1 --partitions 1 --replicas 1";

fn start_limited_node(fixture: &Fixture, node: NodeId, limit: &str) -> Process {
    let script = format!(r#"ulimit {limit} && exec "$0" node --dir "$1" --name {node}"#);
    let mut command = Command::new("sh");
    command
        .args(["-c", &script, PROGRAM])
        .arg(&fixture.cluster.directory);
    Process(command.stderr(Stdio::null()).spawn().unwrap())
}

#[test]
fn state_node_runs_with_its_documented_memory_as_the_data_limit() {
    const ACCOUNT_COUNT: u64 = 2_000_000;
    let genesis = tempfile::NamedTempFile::new().unwrap();
    let arguments = format!("generate --accounts {ACCOUNT_COUNT} --force --genesis");
    run_successfully(create_command(&arguments).arg(genesis.path()));
    let fixture = Fixture::create_with_genesis(Vector::load("tiny"), genesis.path(), LAYOUT);
    let node: NodeId = "state-0-0".parse().unwrap();
    let limit_kib = (80 * ACCOUNT_COUNT + (1 << 30)) >> 10;
    let mut process = start_limited_node(&fixture, node, &format!("-d {limit_kib}"));
    wait_until("the replica has loaded its state", || {
        assert_eq!(process.0.try_wait().unwrap(), None);
        fixture.read_metric(node, "record_count") >= Some(ACCOUNT_COUNT)
    });
}

/// A feeder has up to five connections to a coordinator.
#[tokio::test(flavor = "multi_thread")]
async fn connections_of_60_feeders_stay_open_with_1024_descriptors() {
    const CONNECTION_COUNT: usize = 5 * 60;
    let fixture = Fixture::create("tiny", LAYOUT);
    let node = NodeId::Coordinator(0);
    let process = start_limited_node(&fixture, node, "-n 1024");
    let clients = Vec::from_iter((0..CONNECTION_COUNT).map(|_| fixture.open_client()));
    for client in &clients {
        get_diagnostics(client, node).await;
    }
    let descriptors = fs::read_dir(format!("/proc/{}/fd", process.0.id())).unwrap();
    assert!(descriptors.count() > CONNECTION_COUNT);
}

#[test]
fn idle_connections_leave_descriptors_for_files_and_peers() {
    const DESCRIPTOR_LIMIT: usize = 256;
    let mut fixture = Fixture::create(
        "tiny",
        &format!("{LAYOUT} --set replica.scrub_pass_interval=1s"),
    );
    let node: NodeId = "state-0-0".parse().unwrap();
    let mut process = start_limited_node(&fixture, node, &format!("-n {DESCRIPTOR_LIMIT}"));
    let peers = [NodeId::Coordinator(0), NodeId::Shard(0)];
    fixture.supervisor.start_nodes(peers).unwrap();
    fixture.wait_until_healthy();
    let address = fixture.cluster.config.nodes[&node].to_string();
    let connect = |_| TcpStream::connect(&address).unwrap();
    let first_pass_count = fixture.read_metric(node, "scrub_passes").unwrap_or(0);
    wait_until("the replica has opened its files again", || {
        let _sockets = Vec::from_iter((0..DESCRIPTOR_LIMIT).map(connect));
        let pass_count = fixture.read_metric(node, "scrub_passes");
        assert_eq!(process.0.try_wait().unwrap(), None);
        let descriptors = fs::read_dir(format!("/proc/{}/fd", process.0.id())).unwrap();
        assert!(descriptors.count() < DESCRIPTOR_LIMIT - 8);
        pass_count > Some(first_pass_count + 1)
    });
    fixture.submit_prefix(2);
}

/// A removed node keeps its port while it finishes its work, and its replacement may have that port.
#[test]
fn unit_restarts_a_node_whose_port_is_in_use() {
    let fixture = Fixture::create("tiny", LAYOUT);
    let address = fixture.cluster.config.nodes[&NodeId::Shard(0)].to_string();
    let _listener = TcpListener::bind(address).unwrap();
    let output = assert_refused(
        &mut fixture.create_command("node --name shard-0"),
        "cannot listen",
    );
    assert_eq!(output.status.code(), Some(UNAVAILABLE_EXIT_CODE.into()));
}

#[test]
fn export_succeeds_with_a_low_soft_limit_on_descriptors() {
    let fixture = Fixture::start("tiny", "--shards 1 --partitions 8");
    let mut command = Command::new("sh");
    let script =
        r#"ulimit -Sn 16 && exec "$0" snapshot export --dir "$1" --file "$1/state.snapshot""#;
    command.args(["-c", script, PROGRAM]);
    crate::fixture::run_successfully(command.arg(&fixture.cluster.directory));
}
