//! A node has heard of a committed block that no running disk has (P3).

use std::{thread, time::Duration};

use kiroa_client::Client;
use kiroa_types::NodeId;

use super::{REPLICATED, name_replica};
use crate::fixture::{Fixture, assert_refused, create_command, run_successfully, wait_until};

#[test]
fn recover_and_export_respect_the_height_that_only_a_lagging_replica_knows() {
    let [lagging, restored, missing] = [0, 1, 2].map(|replica| name_replica(0, replica));
    let mut fixture = Fixture::start("dense", REPLICATED);
    fixture.submit_prefix(3);
    let copy = fixture.stop_and_read_files(restored);
    fixture.supervisor.start_node(restored).unwrap();
    fixture.wait_for_promotion(restored);
    fixture.supervisor.kill_node(lagging).unwrap();
    fixture.submit_prefix(8);
    // The shard's queue still has the outputs for the lagging replica.
    let nodes = [restored, missing, NodeId::Shard(0)];
    fixture.supervisor.kill_nodes(nodes).unwrap();
    fixture.supervisor.start_node(lagging).unwrap();
    wait_until("the replica has heard of height 8", || {
        fixture.read_metric(lagging, "announced_height") == Some(8)
    });
    let others = [NodeId::Coordinator(0), NodeId::Shard(0)];
    fixture.supervisor.kill_nodes(others).unwrap();
    fixture.restart_with_files(restored, &copy);
    fixture.supervisor.start_nodes(others).unwrap();
    let cause = "state-0-0 knows that height 8 is committed";
    assert_refused(&mut fixture.create_command("recover --yes"), cause);
    let mut export = create_command("snapshot export --dir");
    export.arg(&fixture.cluster.directory).arg("--file");
    export.arg(fixture.directory.path().join("state.snapshot"));
    assert_refused(&mut export, cause);
    run_successfully(export.arg("--accept-data-loss"));
}

#[tokio::main(flavor = "current_thread")]
async fn wait_for_result(client: Client, height: u64) {
    client.wait_for_result(height).await.unwrap();
}

#[tokio::main(flavor = "current_thread")]
async fn submit_rivals(fixture: &Fixture, heights: &[u64]) {
    for &height in heights {
        crate::client::assert_interleaved_rival_is_refused(fixture.open_client(), height).await;
    }
}

#[test]
fn coordinator_that_outlives_a_recovery_waits_for_a_given_up_height() {
    let replicas = [0, 1, 2].map(|replica| name_replica(0, replica));
    let mut fixture = Fixture::start(
        "dense",
        "--shards 1 --partitions 1 --replicas 3 --coordinators 2",
    );
    // After a takeover, the survivor would not have seen the calls below.
    let survivor = NodeId::Coordinator(0);
    (fixture.supervisor.kill_node(NodeId::Coordinator(1))).unwrap();
    fixture.submit_prefix(3);
    let copy = fixture.stop_and_read_files(replicas[0]);
    fixture.supervisor.start_node(replicas[0]).unwrap();
    fixture.wait_for_promotion(replicas[0]);
    fixture.supervisor.kill_node(replicas[1]).unwrap();
    fixture.submit_prefix(8);
    wait_for_result(fixture.open_client(), 8);
    submit_rivals(&fixture, &[8, 9]);
    let mut nodes = fixture.list_nodes();
    fixture.supervisor.pause_node(survivor).unwrap();
    nodes.retain(|&node| node != survivor);
    fixture.supervisor.kill_nodes(nodes.clone()).unwrap();
    fixture.stop_and_replace_files(replicas[0], &copy);
    nodes.retain(|&node| node != replicas[2]);
    fixture.supervisor.start_nodes(nodes.clone()).unwrap();
    fixture.recover_cluster("--accept-data-loss");
    fixture.supervisor.resume_node(survivor).unwrap();
    nodes.retain(|node| matches!(node, NodeId::Coordinator(_)));
    fixture.supervisor.kill_nodes(nodes).unwrap();
    assert_eq!(fixture.find_active_coordinator(), survivor);
    let client = fixture.open_client();
    let waiter = thread::spawn(|| wait_for_result(client, 4));
    // This delay only lets the call arrive before the commit.
    thread::sleep(Duration::from_secs(1));
    fixture.submit_prefix(4);
    waiter.join().unwrap();
    submit_rivals(&fixture, &[4, 5]);
}
