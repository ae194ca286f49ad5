//! Restarts while one zone is down. Every test proves P3.

use std::time::Duration;

use kiroa_types::NodeId;

use super::{Files, name_replica};
use crate::fixture::{Fixture, wait_until};

/// Returns a cluster at height 3, with a coordinator, a shard and a replica of both partitions in
/// each zone.
fn start_zones(zone_count: u16) -> Fixture {
    let counts =
        ["--coordinators", "--shards", "--replicas"].map(|it| format!("{it} {zone_count}"));
    let fixture = Fixture::start("dense", &format!("--partitions 2 {}", counts.join(" ")));
    fixture.submit_prefix(3);
    fixture
}

fn list_zone(zone: u16) -> [NodeId; 4] {
    [
        name_replica(0, zone),
        name_replica(1, zone),
        NodeId::Coordinator(zone),
        NodeId::Shard(zone),
    ]
}

/// A paused process is silent like a host that is off: its port refuses no connection.
fn pause_zone(fixture: &Fixture, zone: u16) {
    for node in list_zone(zone) {
        fixture.supervisor.pause_node(node).unwrap();
    }
}

#[tokio::main(flavor = "current_thread")]
async fn is_demoted(fixture: &Fixture, zone: u16) -> bool {
    let client = fixture.open_client();
    let status = tokio::time::timeout(Duration::from_secs(10), client.get_status()).await;
    matches!(status, Ok(Ok((_, status)))
        if status.partitions.iter().all(|it| it.is_durable && !it.record.is_voter(zone)))
}

fn start_with_demoted_zone() -> Fixture {
    let fixture = start_zones(3);
    pause_zone(&fixture, 2);
    wait_until("zone 2 is demoted", || is_demoted(&fixture, 2));
    fixture.submit_prefix(5);
    fixture
}

#[test]
fn two_zones_restart_without_an_operator_while_the_third_is_silent() {
    let mut fixture = start_with_demoted_zone();
    for (zones, height) in [(&[1][..], 6), (&[0], 7), (&[0, 1], 8)] {
        let nodes = Vec::from_iter(zones.iter().flat_map(|&zone| list_zone(zone)));
        fixture.supervisor.kill_nodes(nodes.clone()).unwrap();
        fixture.supervisor.start_nodes(nodes).unwrap();
        fixture.assert_height(height - 1);
        fixture.submit_prefix(height);
    }
    for node in list_zone(2) {
        fixture.supervisor.resume_node(node).unwrap();
    }
    // The resumed coordinator may still report the standings from before its pause.
    fixture
        .supervisor
        .restart_node(NodeId::Coordinator(2))
        .unwrap();
    fixture.wait_until_healthy();
    fixture.supervisor.kill_nodes(list_zone(0)).unwrap();
    fixture.assert_height(8);
    fixture.submit_prefix(10);
}

#[test]
fn restored_voter_does_not_elect_with_the_demoted_replica() {
    let mut fixture = start_zones(3);
    let nodes = [0, 1].map(|partition| name_replica(partition, 1));
    let copies = nodes.map(|node| fixture.stop_and_read_files(node));
    fixture.supervisor.start_nodes(nodes).unwrap();
    nodes
        .into_iter()
        .for_each(|node| fixture.wait_for_admission(node));
    fixture.wait_until_healthy();
    fixture.supervisor.kill_nodes(list_zone(2)).unwrap();
    wait_until("zone 2 is demoted", || is_demoted(&fixture, 2));
    fixture.submit_prefix(6);
    fixture
        .supervisor
        .kill_nodes([list_zone(0), list_zone(1)].concat())
        .unwrap();
    for (node, files) in nodes.into_iter().zip(&copies) {
        fixture.stop_and_replace_files(node, files);
    }
    fixture
        .supervisor
        .start_nodes([list_zone(1), list_zone(2)].concat())
        .unwrap();
    fixture.wait_for_refusal(
        "state-0-1 has restarted and is not verified, state-0-2 has restarted and is not verified",
    );
    fixture.supervisor.start_nodes(list_zone(0)).unwrap();
    fixture.assert_height(6);
    fixture.submit_prefix(10);
}

#[test]
fn loss_of_a_voter_after_a_demotion_stops_commits_until_it_answers_empty() {
    let mut fixture = start_with_demoted_zone();
    fixture.supervisor.kill_node(name_replica(0, 0)).unwrap();
    for node in list_zone(2) {
        fixture.supervisor.restart_node(node).unwrap();
    }
    fixture.wait_for_refusal(
        "state-0-0 does not answer, state-0-1 is up, state-0-2 is up (not a voter)",
    );
    fixture.restart_with_files(name_replica(0, 0), &Files::new());
    fixture.assert_height(5);
    fixture.submit_prefix(10);
}

#[test]
fn four_replicas_survive_a_power_cut_after_which_one_host_never_returns() {
    let mut fixture = start_zones(4);
    let nodes = [0, 1, 2].map(list_zone).concat();
    fixture.supervisor.kill_nodes(nodes.clone()).unwrap();
    pause_zone(&fixture, 3);
    fixture.supervisor.start_nodes(nodes).unwrap();
    fixture.assert_height(3);
    fixture.submit_prefix(10);
}
