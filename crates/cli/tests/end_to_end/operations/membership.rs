//! The procedures of docs/operations.md that add, remove and move nodes, under load.

use std::{fs, net::TcpStream};

use kiroa_client::{Client, ClientOptions};
use kiroa_config::Cluster;
use kiroa_types::NodeId;

use super::deployment::Deployment;
use crate::{
    fixture::{Fixture, Process, assert_refused, wait_until},
    uploads::create_cut_off_bundle,
};

impl Deployment {
    #[track_caller]
    fn wait_for_work(&self, shard: NodeId) {
        wait_until("the shard executes transactions", || {
            self.fixture.read_metric(shard, "executed_transactions") > Some(0)
        });
    }

    /// Removes `node`, and waits until its process has exited.
    #[track_caller]
    fn remove_node(&mut self, node: NodeId) {
        let address = self.fixture.cluster.config.nodes[&node].to_string();
        self.run_command(&format!("cluster remove {node}"));
        self.distribute_bundles(|_| true);
        let path = self.fixture.supervisor.get_log_path(node).unwrap();
        wait_until("the node exits", || {
            let log = fs::read_to_string(&path).unwrap();
            log.contains("was removed from the cluster") && TcpStream::connect(&address).is_err()
        });
        self.publish_revision();
    }
}

#[test]
fn every_shard_and_coordinator_is_replaced_without_a_restart_of_another_node() {
    let mut deployment = Deployment::start();
    let mut expected = deployment.list_incarnations();
    let hosts = [1, 4].map(|index| deployment.format_host(index));
    for (host, id) in hosts.iter().zip(2..) {
        for role in ["shard", "coordinator"] {
            let name = deployment.run_command(&format!("cluster add {role} --host {host}"));
            assert_eq!(name, format!("{role}-{id}"));
        }
    }
    deployment.distribute_bundles(|_| true);
    deployment.install_host(4);
    deployment.publish_revision();
    expected = (deployment.list_incarnations().into_iter().chain(expected)).collect();
    for id in [2, 3] {
        deployment.wait_for_work(NodeId::Shard(id));
    }
    for node in [1, 0]
        .into_iter()
        .flat_map(|id| [NodeId::Shard(id), NodeId::Coordinator(id)])
    {
        deployment.remove_node(node);
        expected.remove(&node);
    }
    assert_eq!(deployment.list_incarnations(), expected);
    for &node in expected.keys() {
        for name in ["transport_missing_connections", "link_unreachable_peers"] {
            wait_until("no node waits for a removed one", || {
                deployment.fixture.read_metric(node, name) == Some(0)
            });
        }
    }
    deployment.verify_results();
}

#[test]
fn added_shard_waits_until_the_last_host_has_the_change() {
    let mut deployment = Deployment::start();
    let nodes = &deployment.fixture.cluster.config.nodes;
    let late_host = nodes[&NodeId::Shard(0)].host.clone();
    let host = nodes[&NodeId::Shard(1)].host.clone();
    deployment.run_command(&format!("cluster add shard --host {host}"));
    deployment.distribute_bundles(|bundle| !bundle.ends_with(&late_host));
    let count_executed = |deployment: &Deployment| {
        (deployment.fixture).read_metric(NodeId::Shard(2), "executed_transactions")
    };
    wait_until("the shard runs", || count_executed(&deployment).is_some());
    let mut wait = deployment
        .fixture
        .create_command("cluster wait --timeout 2s");
    assert_refused(&mut wait, "shard-0 has revision 0");
    deployment.wait_for_commits();
    deployment.publish_revision();
    deployment.wait_for_work(NodeId::Shard(2));
    deployment.verify_results();
}

#[test]
fn nodes_of_every_role_move_from_a_lost_host_and_from_a_running_one() {
    let mut deployment = Deployment::start();
    for (source, target) in [(1, 4), (2, 5)] {
        let mut expected = deployment.list_incarnations();
        let config = &deployment.fixture.cluster.config;
        let nodes = config.list_host_nodes(&deployment.format_host(source));
        let old_addresses: Vec<_> = nodes
            .iter()
            .map(|it| config.nodes[it].to_string())
            .collect();
        if source == 1 {
            deployment.destroy_host(source);
        }
        let mut new_names = Vec::new();
        for node in &nodes {
            let host = deployment.format_host(target);
            new_names.push(deployment.run_command(&format!("cluster move {node} --host {host}")));
            expected.remove(node);
        }
        deployment.distribute_bundles(|_| true);
        deployment.install_host(target);
        deployment.publish_revision();
        wait_until("the old processes are gone", || {
            (old_addresses.iter()).all(|address| TcpStream::connect(address).is_err())
        });
        let mut incarnations = deployment.list_incarnations();
        incarnations.retain(|node, _| !new_names.contains(&node.to_string()));
        assert_eq!(incarnations, expected);
    }
    // Only the moved replicas and coordinators remain.
    deployment.destroy_host(3);
    deployment.wait_for_commits();
    deployment.verify_results();
}

#[test]
fn cluster_grows_to_three_replicas_moves_one_and_loses_a_host_with_late_messages_p1() {
    let mut deployment = Deployment::start_with(
        "--partitions 2 --replicas 1",
        "--inject-latency 500us --inject-tail-delay 2s --inject-tail-probability 0.01",
    );
    deployment.run_command("cluster set-replicas 3");
    deployment.distribute_bundles(|_| true);
    let mut wait = deployment
        .fixture
        .create_command("cluster wait --timeout 120s");
    let mut wait = Process(wait.spawn().unwrap());
    wait_until("`cluster wait` raises the tolerance", || {
        let cluster = Cluster::open(&deployment.fixture.cluster.directory).unwrap();
        let bundle = Cluster::open(cluster.directory.join("bundles/query")).unwrap();
        bundle.config.min_tolerance == 1
    });
    deployment.wait_for_commits();
    assert_eq!(
        wait.0.try_wait().unwrap(),
        None,
        "no host has the tolerance yet"
    );
    deployment.publish_revision();
    assert!(wait.0.wait().unwrap().success());

    let host = deployment.format_host(4);
    let name = deployment.run_command(&format!("cluster move state-0-0 --host {host}"));
    assert_eq!(name, "state-0-3");
    deployment.install_host(4);
    deployment.publish_revision();

    let leader = deployment.fixture.find_active_coordinator();
    let host = &deployment.fixture.cluster.config.nodes[&leader].host;
    let index = (1..=3).find(|&index| deployment.format_host(index) == *host);
    deployment.destroy_host(index.unwrap());
    deployment.wait_for_commits();
    deployment.verify_results();
}

#[test]
fn client_with_an_old_bundle_learns_of_moved_and_added_coordinators() {
    let mut deployment = Deployment::start();
    let host = deployment.format_host(3);
    for change in [
        format!("move coordinator-0 --host {host}"),
        "remove coordinator-1".to_owned(),
        format!("add coordinator --host {host}"),
        "remove coordinator-0".to_owned(),
    ] {
        deployment.run_command(&format!("cluster {change}"));
        deployment.distribute_bundles(|bundle| bundle != "client");
        deployment.run_command("cluster wait --timeout 120s");
        if let Some(name) = change.strip_prefix("remove ") {
            wait_until("the removed coordinator no longer leads", || {
                let status = deployment.fixture.poll_status();
                status["is_ready"] == true && status["coordinator"] != name
            });
        }
        deployment.wait_for_commits();
    }
    deployment.verify_results();
}

#[test]
fn wait_completes_a_revision_that_an_interruption_kept_from_a_bundle() {
    let mut deployment = Deployment::start();
    let host = deployment.format_host(2);
    let path = (deployment.fixture.cluster.get_host_bundle(&host)).join("cluster.toml");
    let previous_text = fs::read(&path).unwrap();
    deployment.run_command("credentials add indexer");
    fs::write(&path, previous_text).unwrap();
    deployment.distribute_bundles(|_| true);
    let mut command = (deployment.fixture).create_command("cluster wait --timeout 1s");
    assert_refused(&mut command, "wrote revision 2; copy the bundles");
    deployment.publish_revision();
    deployment.verify_results();
}

#[tokio::test(flavor = "multi_thread")]
async fn client_asks_a_learned_coordinator_for_its_successor() {
    let layout = "--shards 1 --partitions 1 --replicas 1 --coordinators 1";
    let mut fixture = Fixture::start("tiny", layout);
    let bundle = create_cut_off_bundle(&fixture, &[]);
    let client = Client::open(bundle, ClientOptions::default()).unwrap();
    let wait_for_exit = |fixture: &mut Fixture, node| {
        wait_until("the node exits", || {
            fixture.supervisor.collect_exits().unwrap();
            !fixture.supervisor.list_running_nodes().contains(&node)
        })
    };
    fixture.complete_change("add coordinator");
    fixture.change_cluster("remove coordinator-0");
    wait_for_exit(&mut fixture, NodeId::Coordinator(0));
    let blocks = fixture.vector.blocks.clone();
    client.commit_block(blocks[0].clone()).await.unwrap();
    fixture.complete_change("add shard");
    fixture.change_cluster("remove shard-0");
    wait_for_exit(&mut fixture, NodeId::Shard(0));
    fixture.complete_change("move state-0-0");
    fixture.complete_change("add coordinator");
    (fixture.supervisor.kill_node(NodeId::Coordinator(1))).unwrap();
    assert_eq!(fixture.find_active_coordinator(), NodeId::Coordinator(2));
    (fixture.supervisor.start_node(NodeId::Coordinator(1))).unwrap();
    client.commit_block(blocks[1].clone()).await.unwrap();
    fixture.assert_height(2);
}
