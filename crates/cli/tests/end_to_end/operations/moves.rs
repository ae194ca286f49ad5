//! Moves that not every node has loaded, or during which a partition has no quorum.

use std::{fs, time::Duration};

use kiroa_client::{Client, ClientOptions, SubmitOptions};
use kiroa_config::ClusterEditor;
use kiroa_types::NodeId;

use crate::fixture::{Fixture, assert_refused, run_successfully, wait_until};

const LAYOUT: &str = "--coordinators 1 --shards 1 --partitions 1 --replicas";
const REPLICA: NodeId = NodeId::State {
    partition: 0,
    replica: 0,
};

#[test]
fn client_uses_no_coordinator_that_lacks_a_move() {
    let fixture = Fixture::start("tiny", &format!("{LAYOUT} 1"));
    let directory = fixture.directory.path().join("client");
    fs::create_dir(&directory).unwrap();
    let sources = ["cluster.toml", "credentials"].map(|it| fixture.cluster.directory.join(it));
    run_successfully((std::process::Command::new("cp").arg("-a").args(sources)).arg(&directory));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let client = Client::open(&directory, ClientOptions::default()).unwrap();
    let (sender, mut results) = client.start_submitter(SubmitOptions::default());
    let send_block = |index: usize| {
        let block = fixture.vector.blocks[index].clone();
        runtime.block_on(sender.send(block.into())).unwrap();
    };
    send_block(0);
    runtime.block_on(results.recv()).unwrap().unwrap();

    let mut editor = ClusterEditor::open(&directory).unwrap();
    editor.move_node(REPLICA, Some("127.0.0.2"), None).unwrap();
    editor.commit_changes().unwrap();
    wait_until("the client loads the move", || {
        client.get_config().revision == 1
    });
    send_block(1);
    let timeout = Duration::from_secs(1);
    let result = runtime.block_on(tokio::time::timeout(timeout, results.recv()));
    assert!(result.is_err(), "the open stream got an answer");
    wait_until("a new client reports the refusal", || {
        let options = ClientOptions {
            timeout,
            ..ClientOptions::default()
        };
        let client = Client::open(&directory, options).unwrap();
        let error = runtime.block_on(client.wait_for_leader()).unwrap_err();
        error.to_string().contains("has move_count 0 for state-0-0")
    });
}

#[test]
fn lost_replica_starts_empty_on_another_host_while_its_peers_with_revoked_keys_wait() {
    let mut fixture = Fixture::create("tiny", &format!("{LAYOUT} 3"));
    for step in ["rotate --all", "revoke --previous --all"] {
        run_successfully(&mut fixture.create_command(&format!("credentials {step}")));
    }
    fixture.start_all_nodes();
    fixture.submit_prefix(2);
    let replicas = Vec::from_iter(fixture.cluster.config.topology.list_state_nodes());
    fixture.supervisor.kill_nodes(replicas.clone()).unwrap();
    fs::remove_dir_all(fixture.cluster.get_data_directory(REPLICA)).unwrap();
    let port = fixture.cluster.config.nodes[&REPLICA].port;
    let arguments = format!("cluster move {REPLICA} --host 127.0.0.2 --port {port}");
    assert_refused(
        &mut fixture.create_command(&arguments),
        "or pass --old-processes-stopped",
    );
    let mut command = fixture.create_command(&format!("{arguments} --old-processes-stopped"));
    let output = command.output().unwrap();
    let advice = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{advice}");
    for expected in ["if state-0-1 moves too", "run `sync` there"] {
        assert!(advice.contains(expected), "{advice}");
    }
    fixture.supervisor.start_nodes(replicas).unwrap();
    fixture.submit_prefix(3);
}
