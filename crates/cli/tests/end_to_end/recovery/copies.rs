//! Unused copies of the data directories start no second history. Every test proves P3.

use super::*;

const LAYOUT: &str = "--coordinators 1 --shards 1 --partitions 1 --replicas 1";
const NODE: NodeId = name_replica(0, 0);

/// Returns the cluster at height 3, and the files of its replica before the first start.
fn start_cluster() -> (Fixture, Files) {
    let mut fixture = Fixture::create("tiny", LAYOUT);
    let unused_files = fixture.stop_and_read_files(NODE);
    fixture.start_all_nodes();
    fixture.submit_prefix(3);
    (fixture, unused_files)
}

/// The manual's "Replace a host", with the marker of the bundle left in the directory.
#[test]
fn unused_marker_starts_no_second_history_below_the_height_of_a_shard() {
    let (mut fixture, unused_files) = start_cluster();
    wait_until("the shard knows the committed height", || {
        fixture.read_metric(NodeId::Shard(0), "announced_height") == Some(3)
    });
    fixture
        .supervisor
        .kill_node(NodeId::Coordinator(0))
        .unwrap();
    fixture.restart_with_files(NODE, &unused_files);
    fixture
        .supervisor
        .start_node(NodeId::Coordinator(0))
        .unwrap();
    fixture.wait_for_refusal("state-0-0 is at height 0, but height 3 is committed");
}

#[test]
fn unused_marker_starts_no_second_history_after_every_node_has_restarted() {
    let (mut fixture, unused_files) = start_cluster();
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    let files = fixture.stop_and_read_files(NODE);
    fixture.stop_and_replace_files(NODE, &unused_files);
    // At the second start, the replica has the base state and no marker.
    for _ in 0..2 {
        fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
        for node in fixture.list_nodes() {
            fixture.supervisor.start_node(node).unwrap();
        }
        fixture.wait_for_refusal("state-0-0 is at height 0, but height ");
    }
    fixture.restart_with_files(NODE, &files);
    fixture.submit_prefix(4);
}

/// Commits blocks until every coordinator has recorded one, kills every node, and gives each replica
/// its unused directory.
fn reinstall_markers(layout: &str) -> Fixture {
    let mut fixture = Fixture::create("tiny", layout);
    let replicas = fixture.cluster.config.topology.list_state_nodes();
    let copies = Vec::from_iter(replicas.map(|node| (node, fixture.stop_and_read_files(node))));
    fixture.start_all_nodes();
    fixture.submit_prefix(3);
    fixture.wait_for_first_commit_records();
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    for (node, files) in &copies {
        fixture.stop_and_replace_files(*node, files);
    }
    fixture
}

#[test]
fn unused_markers_beside_an_empty_replica_start_no_second_history() {
    let mut fixture = reinstall_markers(REPLICATED);
    fixture.stop_and_replace_files(name_replica(0, 2), &Files::new());
    fixture
        .supervisor
        .start_nodes(fixture.list_nodes())
        .unwrap();
    fixture.wait_for_refusal("is at height 0, but height ");
}

#[test]
fn unused_marker_is_refused_by_the_record_of_a_standby_that_starts_late() {
    let mut fixture = reinstall_markers("--coordinators 2 --shards 1 --partitions 1 --replicas 1");
    let [leader, standby] = [0, 1].map(NodeId::Coordinator);
    fixture.stop_and_replace_files(leader, &Files::new());
    fixture
        .supervisor
        .start_nodes([leader, NodeId::Shard(0), NODE])
        .unwrap();
    fixture.assert_height(0);
    fixture.supervisor.start_node(standby).unwrap();
    fixture.wait_for_refusal("state-0-0 is at height 0, but height ");
}

#[test]
fn unused_marker_that_no_node_can_detect_is_refused_for_a_client_with_a_height() {
    let mut fixture = reinstall_markers(LAYOUT);
    fixture.stop_and_replace_files(NodeId::Coordinator(0), &Files::new());
    fixture.start_all_nodes();
    assert_client_detects_loss(&fixture, 0);
}

#[track_caller]
fn assert_client_detects_loss(fixture: &Fixture, height: u64) {
    let content = crate::fixture::encode_block_file(&fixture.vector.blocks[3..]);
    let cause = format!("the cluster has committed height {height}, but the client saw height 3");
    assert_refused(
        fixture
            .create_submit(&content)
            .args(["--acknowledged-height", "3"]),
        &cause,
    );
}

#[test]
fn partial_copy_over_an_earlier_copy_is_refused_while_a_node_or_a_client_knows_a_later_block() {
    let mut fixture = Fixture::start("tiny", LAYOUT);
    fixture.submit_prefix(1);
    fixture.wait_for_logged_header(NODE, 1);
    let mut files = fixture.stop_and_read_files(NODE);
    fixture.supervisor.start_node(NODE).unwrap();
    fixture.submit_prefix(3);
    let current_files = fixture.stop_and_read_files(NODE).into_iter();
    files.extend(current_files.filter(|(name, _)| name != "extent" && !name.starts_with("log-")));
    fixture.restart_with_files(NODE, &files);
    fixture.wait_for_refusal("state-0-0 is at height 1, but height 3 is committed");
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    fixture.stop_and_replace_files(NodeId::Coordinator(0), &Files::new());
    fixture.start_all_nodes();
    assert_client_detects_loss(&fixture, 1);
}

#[test]
fn older_copy_over_the_files_of_a_restarted_replica_loses_no_block() {
    let (mut fixture, _) = start_cluster();
    let old_files = fixture.stop_and_read_files(NODE);
    fixture.supervisor.start_node(NODE).unwrap();
    fixture.submit_prefix(6);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    let mut files = fixture.stop_and_read_files(NODE);
    files.extend(old_files);
    fixture.stop_and_replace_files(NODE, &files);
    fixture.start_all_nodes();
    fixture.assert_height(6);
}

#[test]
fn failed_write_of_the_first_commit_is_repeated_and_a_failed_read_prevents_the_start() {
    let (node, mut fixture) = (NodeId::Coordinator(0), Fixture::create("tiny", REPLICATED));
    fixture.start_all_nodes();
    let path = fixture.get_data_path(node, "first_commit.toml");
    // A directory can be neither replaced by a file nor read as one.
    fs::create_dir(&path).unwrap();
    fixture.submit_prefix(3);
    let log_path = fixture.supervisor.get_log_path(node).unwrap();
    wait_until("the write has failed", || {
        (fs::read_to_string(&log_path).unwrap()).contains("cannot record the first commit")
    });
    fs::remove_dir(&path).unwrap();
    wait_until("the record is stored", || path.is_file());

    fixture.supervisor.kill_node(node).unwrap();
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    fixture.supervisor.start_node(node).unwrap();
    wait_until("the coordinator has exited", || {
        !fixture.supervisor.collect_exits().unwrap().is_empty()
    });
    let log = fs::read_to_string(&log_path).unwrap();
    assert!(
        log.lines().last().unwrap().contains("first_commit.toml"),
        "{log}"
    );
}
