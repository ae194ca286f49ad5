//! Changes to a cluster directory from which nodes and clients run directly.

use std::{
    fs::{self, Permissions},
    net::TcpStream,
    os::unix::fs::PermissionsExt,
    path::PathBuf,
    process::{Command, Stdio},
};

use kiroa_api::proto::{RecoverRequest, state_client::StateClient};
use kiroa_config::{Cluster, ClusterEditor};
use kiroa_node::{STARTUP_EXIT_CODE, UNAVAILABLE_EXIT_CODE};
use kiroa_state_service::RecoveryRequest;
use kiroa_types::NodeId;

use crate::fixture::{
    Fixture, PROGRAM, Process, assert_refused, create_command, get_diagnostics, run_successfully,
    wait_until,
};

const LAYOUT: &str = "--coordinators 1 --shards 1 --partitions 1 --replicas 1";
const COORDINATOR: NodeId = NodeId::Coordinator(0);

impl Fixture {
    #[track_caller]
    fn run_change(&self, arguments: &str) {
        run_successfully(&mut self.create_command(arguments));
    }

    /// Adds the client `leaked`, and returns a copy of its bundle that no later change reaches.
    fn leak_client(&self) -> PathBuf {
        self.run_change("credentials add leaked");
        let (source, copy) = (
            self.cluster.get_client_bundle("leaked"),
            self.directory.path().join("leaked"),
        );
        run_successfully(Command::new("cp").arg("-a").arg(source).arg(&copy));
        copy
    }

    fn wait_for_reload_failure(&self) {
        wait_until("the coordinator reports a reload failure", || {
            self.read_metric(COORDINATOR, "config_reload_failure") == Some(1)
        });
    }
}

#[test]
fn restart_with_an_older_file_keeps_a_revocation() {
    let mut fixture = Fixture::start("tiny", LAYOUT);
    let leaked = fixture.leak_client();
    fixture.run_change("credentials revoke leaked");
    fixture.run_change("cluster wait --timeout 120s");
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    let path = fixture.cluster.directory.join("cluster.toml");
    fs::copy(leaked.join("cluster.toml"), path).unwrap();
    fixture.start_all_nodes();
    let mut status = create_command("status --wait 120s --dir");
    assert_refused(status.arg(leaked), "of leaked is revoked");
    fixture.wait_for_reload_failure();
}

#[test]
fn node_that_cannot_reload_its_key_applies_a_revocation() {
    let fixture = Fixture::start("tiny", LAYOUT);
    let leaked = fixture.leak_client();
    let path = (fixture.cluster.get_credentials_directory()).join("coordinator-0.key");
    fs::set_permissions(path, Permissions::from_mode(0o644)).unwrap();
    fixture.run_change("credentials revoke leaked");
    wait_until("the client is refused", || {
        let output = create_command("status --dir").arg(&leaked).output();
        String::from_utf8_lossy(&output.unwrap().stderr).contains("of leaked is revoked")
    });
    fixture.wait_for_reload_failure();
}

#[test]
fn unknown_tuning_fails_the_reload_and_every_change() {
    let fixture = Fixture::start("tiny", LAYOUT);
    let path = fixture.cluster.directory.join("cluster.toml");
    let text = fs::read_to_string(&path).unwrap() + "\n[tuning.link]\nprobe_dealy = \"2ms\"\n";
    fs::write(path.with_extension("new"), text).unwrap();
    fs::rename(path.with_extension("new"), path).unwrap();
    fixture.wait_for_reload_failure();
    assert_refused(
        &mut fixture.create_command("credentials add indexer"),
        "probe_dealy",
    );
}

#[test]
fn wait_and_status_use_the_query_key_after_the_admin_is_revoked() {
    let fixture = Fixture::start("tiny", LAYOUT);
    fixture.run_change("credentials revoke admin");
    fixture.run_change("cluster wait --timeout 120s");
    fixture.assert_height(0);
}

#[test]
fn client_leaves_an_open_connection_to_a_revoked_node() {
    let fixture = Fixture::start("tiny", LAYOUT);
    let (runtime, client) = (
        tokio::runtime::Runtime::new().unwrap(),
        fixture.open_client(),
    );
    runtime.block_on(get_diagnostics(&client, COORDINATOR));
    fixture.run_change("credentials revoke coordinator-0");
    wait_until("the client loads the revocation", || {
        client.get_config().revision == 1
    });
    runtime
        .block_on(client.get_diagnostics(COORDINATOR, None))
        .unwrap_err();
    wait_until("the client names the revocation", || {
        let result = runtime.block_on(client.get_diagnostics(COORDINATOR, None));
        (result.unwrap_err().to_string()).contains("of coordinator-0 is revoked")
    });
}

/// The client reads its directory just before each change, and connects as soon as the node has it.
#[test]
fn client_is_not_refused_for_a_key_that_was_just_rotated_and_revoked() {
    let fixture = Fixture::start("tiny", LAYOUT);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for revision in 1..=20 {
        let client = fixture.open_client();
        let mut editor = ClusterEditor::open(&fixture.cluster.directory).unwrap();
        editor.revoke_credentials("admin").unwrap();
        editor.rotate_credentials("admin").unwrap();
        editor.commit_changes().unwrap();
        wait_until("the coordinator has the change", || {
            fixture.read_metric(COORDINATOR, "config_revision") == Some(revision)
        });
        runtime.block_on(get_diagnostics(&client, COORDINATOR));
        // The next change then falls at another time between two of the node's reloads.
        std::thread::sleep(kiroa_config::RELOAD_INTERVAL * (revision as u32 % 4) / 4);
    }
}

#[test]
fn coordinator_that_cannot_store_a_revocation_starts_and_enforces_it() {
    let mut fixture = Fixture::start("tiny", LAYOUT);
    let leaked = fixture.leak_client();
    let path = "data/revocations/coordinator-0.toml.partial";
    let path = fixture.cluster.directory.join(path);
    fixture.supervisor.kill_node(COORDINATOR).unwrap();
    // The process may have been writing this file.
    fs::remove_file(&path).ok();
    fs::create_dir_all(path).unwrap();
    fixture.run_change("credentials revoke leaked");
    fixture.supervisor.start_node(COORDINATOR).unwrap();
    fixture.submit_prefix(1);
    assert_refused(
        create_command("status --dir").arg(leaked),
        "of leaked is revoked",
    );
    fixture.wait_for_reload_failure();
}

/// Like a file capability, the shell's fork leaves the node without the parent-death signal.
#[test]
fn node_that_lost_the_parent_death_signal_ends_with_its_supervisor() {
    let fixture = Fixture::create("tiny", LAYOUT);
    let script = r#"KIROA_SUPERVISOR_PID=$$ "$0" node --dir "$1" --name shard-0 & wait"#;
    let mut command = Command::new("sh");
    command.args(["-c", script, PROGRAM]);
    let supervisor = Process(
        command
            .arg(&fixture.cluster.directory)
            .stderr(Stdio::null())
            .spawn()
            .unwrap(),
    );
    let address = fixture.cluster.config.nodes[&NodeId::Shard(0)].to_string();
    wait_until("the node listens", || TcpStream::connect(&address).is_ok());
    drop(supervisor);
    wait_until("the node ends", || TcpStream::connect(&address).is_err());
}

#[test]
fn node_that_moves_to_another_host_asks_for_no_restart() {
    let mut fixture = Fixture::start("tiny", LAYOUT);
    fixture.run_change("cluster move shard-0 --host 127.0.0.2");
    let mut exits = Vec::new();
    wait_until("the shard exits", || {
        exits = fixture.supervisor.collect_exits().unwrap();
        !exits.is_empty()
    });
    assert_eq!(exits[0].1.code(), Some(STARTUP_EXIT_CODE.into()));
}

#[test]
fn up_restarts_a_moved_node_only_if_it_is_still_local() {
    let mut fixture = Fixture::create(
        "tiny",
        "--coordinators 1 --shards 2 --partitions 1 --replicas 1",
    );
    let mut command = fixture.create_command("up --host 127.0.0.1 --log-dir");
    command.arg(fixture.directory.path().join("logs"));
    let _up = Process(command.stderr(Stdio::null()).spawn().unwrap());
    fixture.wait_until_healthy();
    let port = (fixture.cluster.config.nodes[&COORDINATOR].port + 20).to_string();
    fixture.run_change("cluster move shard-0 --host 127.0.0.2");
    fixture.run_change(&format!("cluster move shard-1 --port {port}"));
    wait_until("the local shard has restarted", || {
        fixture.read_metric(NodeId::Shard(1), "config_revision") == Some(2)
    });
    fixture.submit_prefix(1);
    let log = fs::read_to_string(fixture.supervisor.get_log_path(NodeId::Shard(0)).unwrap());
    assert_eq!(log.unwrap().matches("listening").count(), 1);
}

#[test]
fn node_does_not_start_on_another_host_than_its_own() {
    let fixture = Fixture::create("tiny", LAYOUT);
    let mut config = fixture.cluster.config.clone();
    // The address is reserved for documentation. No other node runs, so nothing connects to it.
    config.nodes.last_entry().unwrap().get_mut().host = "192.0.2.1".into();
    fs::write(
        fixture.cluster.directory.join("cluster.toml"),
        config.to_toml(),
    )
    .unwrap();
    let mut start = fixture.create_command("node --name state-0-0");
    let output = assert_refused(
        &mut start,
        "puts this node on 192.0.2.1, but this machine is",
    );
    assert_eq!(output.status.code(), Some(STARTUP_EXIT_CODE.into()));
}

/// Returns a bundle of `node` as on a host behind NAT: it names an address that this machine lacks,
/// and the peers reach the node all the same. The address is reserved, and no node dials its own.
fn create_nat_bundle(fixture: &Fixture, node: NodeId) -> PathBuf {
    let directory = fixture.directory.path().join(node.to_string());
    for name in ["credentials", "data"] {
        fs::create_dir_all(directory.join(name)).unwrap();
    }
    publish_to_nat_bundle(fixture, node);
    for path in [
        "genesis.json".to_owned(),
        "credentials/ca.crt".to_owned(),
        format!("credentials/{node}.crt"),
        format!("credentials/{node}.key"),
        format!("data/{node}"),
    ] {
        let source = fixture.cluster.directory.join(&path);
        run_successfully((Command::new("cp").arg("-a").arg(source)).arg(directory.join(path)));
    }
    directory
}

fn publish_to_nat_bundle(fixture: &Fixture, node: NodeId) {
    let path = fixture
        .directory
        .path()
        .join(format!("{node}/cluster.toml"));
    let mut config = Cluster::open(&fixture.cluster.directory).unwrap().config;
    config.nodes.get_mut(&node).unwrap().host = "192.0.2.1".into();
    fs::write(path.with_extension("new"), config.to_toml()).unwrap();
    fs::rename(path.with_extension("new"), path).unwrap();
}

fn start_behind_nat(fixture: &Fixture, node: NodeId) -> Process {
    let mut command = create_command(&format!("node --name {node} --dir"));
    command.arg(create_nat_bundle(fixture, node));
    Process(command.spawn().unwrap())
}

/// A unit restarts the node at its new port while the files of the move are still arriving.
#[test]
fn node_asks_for_a_restart_while_its_new_credentials_are_being_copied() {
    let fixture = Fixture::create("tiny", LAYOUT);
    let paths = ["shard-0.crt", "shard-0.key"]
        .map(|name| fixture.cluster.get_credentials_directory().join(name));
    let read_files = || paths.each_ref().map(|path| fs::read(path).unwrap());
    let [old_certificate, old_key] = read_files();
    fixture.run_change("cluster move shard-0");
    let [new_certificate, new_key] = read_files();
    let start_with_files = |certificate: &[u8], key: &[u8]| {
        fs::write(&paths[0], certificate).unwrap();
        fs::write(&paths[1], key).unwrap();
        let mut start = fixture.create_command("node --name shard-0");
        (assert_refused(&mut start, "credentials/shard-0.").status).code()
    };
    for (certificate, key) in [
        (&old_certificate, &old_key),
        (&new_certificate, &old_key),
        (&old_certificate, &new_key),
    ] {
        let exit_code = start_with_files(certificate, key);
        assert_eq!(exit_code, Some(UNAVAILABLE_EXIT_CODE.into()));
    }
    fixture.run_change("credentials revoke shard-0");
    for (certificate, key) in [(&old_certificate, &old_key), (&new_certificate, &new_key)] {
        let exit_code = start_with_files(certificate, key);
        assert_eq!(exit_code, Some(STARTUP_EXIT_CODE.into()));
    }
}

#[test]
fn wait_fails_if_the_nodes_have_an_equal_or_higher_revision_without_the_revocation() {
    let mut fixture = Fixture::create("tiny", LAYOUT);
    let copy = fixture.directory.path().join("copy");
    run_successfully((Command::new("cp").arg("-a")).args([&fixture.cluster.directory, &copy]));
    run_successfully((create_command("credentials --dir").arg(&copy)).args(["revoke", "query"]));
    fixture.start_all_nodes();
    let mut wait = create_command("cluster --dir");
    wait.arg(&copy).args(["wait", "--timeout", "1ms"]);
    for revision in [1, 2] {
        fixture.run_change("cluster update");
        fixture.run_change("cluster wait --timeout 120s");
        let expected = format!("coordinator-0 has revision {revision}, with other nodes or");
        wait_until("`cluster wait` names the difference", || {
            let output = wait.output().unwrap();
            assert!(!output.status.success());
            String::from_utf8_lossy(&output.stderr).contains(&expected)
        });
    }
    fixture.run_change("credentials revoke query");
    run_successfully((create_command("cluster --dir").arg(copy)).args(["wait", "--timeout=120s"]));
}

#[test]
fn replicas_behind_nat_commit_blocks_and_are_recovered_without_a_coordinator() {
    for has_coordinator in [true, false] {
        let layout = "--coordinators 1 --shards 1 --partitions 1 --replicas 3";
        let mut fixture = Fixture::start("tiny", layout);
        fixture.submit_prefix(1);
        let nodes = fixture.list_nodes();
        fixture.supervisor.kill_nodes(nodes.clone()).unwrap();
        fixture.run_change("credentials rotate state-0-0");
        fixture.run_change("credentials revoke --previous state-0-0");
        let replicas = &nodes[2..4 + usize::from(has_coordinator)];
        let _processes = Vec::from_iter(replicas.iter().map(|&it| start_behind_nat(&fixture, it)));
        if !has_coordinator {
            for &node in replicas {
                wait_until("the replica answers", || {
                    fixture.read_metric(node, "config_revision").is_some()
                });
            }
            fixture.run_change("recover --yes");
            let config = Cluster::open(&fixture.cluster.directory).unwrap().config;
            assert_ne!(config.history_id, fixture.cluster.config.history_id);
            replicas
                .iter()
                .for_each(|&it| publish_to_nat_bundle(&fixture, it));
        }
        fixture.supervisor.start_nodes(nodes[..2].to_vec()).unwrap();
        fixture.submit_prefix(2);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn client_without_a_revocation_does_not_confirm_the_address_of_a_replica() {
    let layout = "--coordinators 1 --shards 1 --partitions 1 --replicas 2";
    let mut fixture = Fixture::create("tiny", layout);
    let [replica, peer] = ["state-0-0", "state-0-1"].map(|name| name.parse().unwrap());
    let outdated_client = crate::uploads::open_cut_off_client(&fixture, &[]);
    fixture.run_change("credentials rotate state-0-0");
    fixture.run_change("credentials revoke --previous state-0-0");
    let _process = start_behind_nat(&fixture, replica);
    fixture.supervisor.start_node(peer).unwrap();
    let client = fixture.open_client();
    let count_connections = async |node| {
        get_diagnostics(&client, node)
            .await
            .sum_values("transport_connects")
    };
    for node in [replica, peer] {
        assert_eq!(count_connections(node).await, 0);
    }
    let fetch_evidence = async |client: &kiroa_client::Client| {
        let request = RecoverRequest {
            payload: postcard::to_stdvec(&RecoveryRequest::GetEvidence)
                .unwrap()
                .into(),
            generation: client
                .get_config()
                .get_credential_record("state-0-0")
                .generation,
        };
        let mut service = StateClient::new(client.get_channel(replica).unwrap());
        // Only the node gives a status without a source; any other is a failed connection.
        while let Err(status) = service.recover(request.clone()).await {
            assert!(std::error::Error::source(&status).is_some(), "{status}");
        }
    };
    let check_connections = async {
        fetch_evidence(&outdated_client).await;
        assert_eq!(count_connections(peer).await, 0);
        fetch_evidence(&client).await;
        while count_connections(peer).await == 0 {}
    };
    tokio::time::timeout(crate::fixture::TIMEOUT, check_connections)
        .await
        .unwrap();
}
