//! The directory of a sole replica follows it to another host. Every test proves P3.

use std::{process::Stdio, sync::Arc};

use kiroa_config::{Cluster, ClusterEditor};
use kiroa_storage::{FileDisk, complete_inventory};

use super::*;
use crate::fixture::{Process, assert_refused, create_command, run_successfully};

const LAYOUT: &str = "--coordinators 1 --shards 1 --partitions 1 --replicas 1";
const NODE: NodeId = name_replica(0, 0);
const NEW_HOST: &str = "127.0.0.2";

impl Fixture {
    fn move_to_new_host(&mut self, node: NodeId) {
        let arguments = format!("cluster move {node} --host {NEW_HOST}");
        run_successfully(&mut self.create_command(&arguments));
        self.cluster = Cluster::open(&self.cluster.directory).unwrap();
    }

    /// Moves the replica as `kiroa cluster move` does on a machine that is not its old host.
    fn move_without_release(&mut self, host: &str, port: Option<u16>) {
        let mut editor = ClusterEditor::open(&self.cluster.directory).unwrap();
        editor.move_node(NODE, Some(host), port).unwrap();
        self.cluster = editor.commit_changes().unwrap();
    }

    fn wait_for_replica_exit(&mut self) {
        wait_until("the replica exits", || {
            self.supervisor.collect_exits().unwrap();
            self.supervisor.get_pid(NODE).is_none()
        });
    }

    /// Moves the running replica, and returns the files that its process leaves.
    fn move_running_replica(&mut self) -> Files {
        self.move_to_new_host(NODE);
        self.wait_for_replica_exit();
        self.stop_and_read_files(NODE)
    }
}

/// Returns the cluster at height 3, and the files of its replica before the first start.
fn start_cluster() -> (Fixture, Files) {
    let mut fixture = Fixture::create("tiny", LAYOUT);
    let unused_files = fixture.stop_and_read_files(NODE);
    fixture.start_all_nodes();
    fixture.submit_prefix(3);
    (fixture, unused_files)
}

#[test]
fn moved_replica_refuses_an_unused_marker_and_each_incomplete_file() {
    let (mut fixture, unused_files) = start_cluster();
    let files = fixture.move_running_replica();
    fixture.stop_and_replace_files(NODE, &unused_files);
    fixture.assert_start_refused(NODE, "has only a bootstrap marker");
    let edits: [fn(&mut Vec<u8>); 2] = [|log| log.truncate(8192), |log| log[8192..].fill(0)];
    for edit_log in edits {
        let mut partial_files = files.clone();
        edit_log(partial_files.get_mut(FIRST_SEGMENT).unwrap());
        fixture.stop_and_replace_files(NODE, &partial_files);
        fixture.assert_start_refused(NODE, "may not be a complete copy");
    }
    fixture.restart_with_files(NODE, &files);
    fixture.submit_prefix(4);
}

#[test]
fn repeated_copy_over_a_started_replica_loses_no_block() {
    let (mut fixture, _) = start_cluster();
    let files = fixture.move_running_replica();
    fixture.restart_with_files(NODE, &files);
    fixture.submit_prefix(4);
    let directory = fixture.cluster.get_data_directory(NODE);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    for (name, bytes) in &files {
        fs::write(directory.join(".copy"), bytes).unwrap();
        fs::rename(directory.join(".copy"), directory.join(name)).unwrap();
    }
    let mut names = fixture.stop_and_read_files(NODE).into_keys();
    let link_name = names.rfind(|name| name.starts_with("link-")).unwrap();
    let advice = format!("rename {link_name} to {FIRST_SEGMENT}, and delete `inventory`");
    fixture.assert_start_refused(NODE, &advice);
    fs::rename(directory.join(link_name), directory.join(FIRST_SEGMENT)).unwrap();
    fs::remove_file(directory.join("inventory")).unwrap();
    fixture.start_all_nodes();
    fixture.assert_height(4);
    fixture.submit_prefix(5);
}

#[test]
fn old_host_without_the_move_does_not_start_the_replica_that_it_released() {
    for is_running in [false, true] {
        let (mut fixture, _) = start_cluster();
        let old_host = fixture.directory.path().join("old-host");
        let mut copy = std::process::Command::new("cp");
        run_successfully(
            copy.arg("-a")
                .arg(&fixture.cluster.directory)
                .arg(&old_host),
        );
        if !is_running {
            fixture.supervisor.kill_node(NODE).unwrap();
        }
        let files = fixture.move_running_replica();
        let directory = Cluster::open(&old_host).unwrap().get_data_directory(NODE);
        for (name, content) in &files {
            fs::write(directory.join(name), content).unwrap();
        }
        let mut start = create_command("node --name state-0-0 --dir");
        assert_refused(start.arg(old_host), "that this cluster.toml lacks");
        fixture.restart_with_files(NODE, &files);
        fixture.submit_prefix(4);
    }
}

#[test]
fn moved_replica_refuses_a_copy_that_its_old_host_has_not_released() {
    let (mut fixture, _) = start_cluster();
    let files = fixture.stop_and_read_files(NODE);
    let mut release = fixture.create_command("cluster release state-0-0");
    assert_refused(&mut release, "has no move of state-0-0");
    fixture.move_to_new_host(NODE);
    fixture.stop_and_replace_files(NODE, &files);
    fixture.assert_start_refused(NODE, "release state-0-0");
    run_successfully(&mut release);
    fixture.supervisor.start_node(NODE).unwrap();
    fixture.submit_prefix(4);
    fixture.supervisor.kill_node(NODE).unwrap();
    assert_refused(&mut release, "has no move of state-0-0");
}

#[test]
fn moved_replica_refuses_a_partial_copy_without_its_inventory() {
    for is_killed in [false, true] {
        let (mut fixture, _) = start_cluster();
        if is_killed {
            fixture.supervisor.kill_node(NODE).unwrap();
        }
        let files = fixture.move_running_replica();
        let mut partial_files = files.clone();
        partial_files.remove("inventory");
        partial_files.get_mut(FIRST_SEGMENT).unwrap().truncate(8192);
        fixture.stop_and_replace_files(NODE, &partial_files);
        fixture.assert_start_refused(NODE, "no file `inventory`");
        fixture.restart_with_files(NODE, &files);
        fixture.submit_prefix(4);
    }
}

#[test]
fn moved_replica_refuses_an_earlier_copy_that_has_received_only_the_release_marker() {
    let (mut fixture, _) = start_cluster();
    fixture.supervisor.stop_nodes([NODE]).unwrap();
    let mut earlier_files = fixture.stop_and_read_files(NODE);
    fixture.supervisor.start_node(NODE).unwrap();
    fixture.submit_prefix(4);
    fixture.supervisor.stop_nodes([NODE]).unwrap();
    let files = fixture.move_running_replica();
    earlier_files.insert("released-1".into(), files["released-1"].clone());
    fixture.stop_and_replace_files(NODE, &earlier_files);
    fixture.assert_start_refused(NODE, "it predates released-1");
    fixture.restart_with_files(NODE, &files);
    fixture.submit_prefix(5);
}

/// A replica that is still loading stops without writing an inventory too.
#[test]
fn departing_replica_that_writes_no_inventory_leaves_no_earlier_one() {
    let (mut fixture, _) = start_cluster();
    fixture.supervisor.kill_node(NODE).unwrap();
    let disk = FileDisk::open(fixture.cluster.get_data_directory(NODE)).unwrap();
    complete_inventory(Arc::new(disk), "released-1").unwrap();
    let [path, temporary_path] =
        ["inventory", "inventory.tmp"].map(|name| fixture.get_data_path(NODE, name));
    let earlier_inventory = fs::read(&path).unwrap();
    fixture.supervisor.start_node(NODE).unwrap();
    fixture.submit_prefix(4);
    fs::write(&path, earlier_inventory).unwrap();
    fs::create_dir(&temporary_path).unwrap();
    fixture.move_to_new_host(NODE);
    fixture.wait_for_replica_exit();
    assert!(!path.exists());
    fs::remove_dir(temporary_path).unwrap();
    run_successfully(&mut fixture.create_command("cluster release state-0-0"));
    fixture.supervisor.start_node(NODE).unwrap();
    fixture.submit_prefix(5);
}

/// Behind NAT, recovery removes the inventory before a peer lets the node record its `move_count`.
#[test]
fn verified_copy_opens_after_a_crash_before_the_move_is_recorded() {
    let (mut fixture, _) = start_cluster();
    let files = fixture.move_running_replica();
    fixture.restart_with_files(NODE, &files);
    fixture.submit_prefix(4);
    let remove_move_count = |fixture: &mut Fixture| {
        fixture.supervisor.kill_node(NODE).unwrap();
        fs::remove_file(fixture.get_data_path(NODE, "move_count")).unwrap();
    };
    remove_move_count(&mut fixture);
    fixture.supervisor.start_node(NODE).unwrap();
    fixture.submit_prefix(5);
    // The verification does not apply to a copy of the verified directory.
    remove_move_count(&mut fixture);
    let files = fixture.stop_and_read_files(NODE);
    fixture.stop_and_replace_files(NODE, &files);
    fixture.assert_start_refused(NODE, "no file `inventory`");
}

#[test]
fn replica_that_moves_before_its_first_start_runs_after_a_confirmation() {
    let mut fixture = Fixture::create("tiny", LAYOUT);
    fixture.move_to_new_host(NODE);
    let path = fixture.get_data_path(NODE, "move_count");
    fixture.assert_start_refused(NODE, &format!("write 1 to {}", path.display()));
    fs::write(path, "1\n").unwrap();
    fixture.start_all_nodes();
    fixture.submit_prefix(1);
}

/// Returns the cluster at height 4, the `kiroa up` of the new host, and the path of its log.
fn start_cluster_with_up() -> (Fixture, Process, PathBuf) {
    let (mut fixture, _) = start_cluster();
    fixture.move_to_new_host(NodeId::Shard(0));
    let log_path = fixture.directory.path().join("up.log");
    let mut command = fixture.create_command(&format!("up --host {NEW_HOST}"));
    command
        .stdout(Stdio::null())
        .stderr(fs::File::create(&log_path).unwrap());
    let up = Process(command.spawn().unwrap());
    fixture.submit_prefix(4);
    (fixture, up, log_path)
}

/// The operator confirms the directory of the killed process, so only the rename marks the end.
#[test]
fn up_starts_a_killed_replica_only_after_the_rename_of_its_copy() {
    let (mut fixture, _up, log_path) = start_cluster_with_up();
    let mut files = fixture.stop_and_read_files(NODE);
    files.insert("move_count".into(), b"1\n".into());
    fixture.stop_and_replace_files(NODE, &files);
    fixture.move_to_new_host(NODE);
    wait_until("the start is postponed", || {
        (fs::read_to_string(&log_path).unwrap()).contains("no file `inventory`")
    });
    let directory = fixture.cluster.get_data_directory(NODE);
    let copy = directory.with_extension("copy");
    fs::rename(&directory, &copy).unwrap();
    fs::rename(&copy, &directory).unwrap();
    fixture.submit_prefix(5);
}

#[test]
fn up_starts_a_moved_replica_only_after_the_end_of_a_direct_copy() {
    let (mut fixture, _up, log_path) = start_cluster_with_up();
    fixture.supervisor.stop_nodes([NODE]).unwrap();
    // Both hosts share the directory, so the old host's release precedes the partial copy.
    fs::write(fixture.get_data_path(NODE, "released-1"), "").unwrap();
    let disk = FileDisk::open(fixture.cluster.get_data_directory(NODE)).unwrap();
    complete_inventory(Arc::new(disk), "released-1").unwrap();
    let files = fixture.stop_and_read_files(NODE);
    let mut partial_files = files.clone();
    partial_files.remove("inventory").unwrap();
    partial_files.get_mut(FIRST_SEGMENT).unwrap().truncate(8192);
    fixture.stop_and_replace_files(NODE, &partial_files);
    fixture.move_without_release(NEW_HOST, None);
    for (cause, next_name) in [
        ("no file `inventory`", "inventory"),
        (FIRST_SEGMENT, FIRST_SEGMENT),
    ] {
        wait_until("the start is postponed", || {
            fs::read_to_string(&log_path).unwrap().contains(cause)
        });
        fs::write(fixture.get_data_path(NODE, next_name), &files[next_name]).unwrap();
    }
    fixture.submit_prefix(5);
}

#[test]
fn up_writes_the_inventory_of_a_departing_replica_that_is_not_running() {
    let (mut fixture, _up, log_path) = start_cluster_with_up();
    fixture.supervisor.kill_node(NODE).unwrap();
    let address = fixture.cluster.config.nodes[&NODE].clone();
    fs::write(fixture.get_data_path(NODE, "move_count"), "1\n").unwrap();
    fixture.move_to_new_host(NODE);
    wait_until("the start is postponed", || {
        (fs::read_to_string(&log_path).unwrap()).contains("no file `inventory`")
    });
    fixture.move_without_release(&address.host, Some(address.port));
    wait_until("the inventory exists", || {
        fixture.get_data_path(NODE, "inventory").exists()
    });
    fixture.supervisor.start_node(NODE).unwrap();
    fixture.submit_prefix(5);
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
    for index in fixture.cluster.config.list_coordinators() {
        let path = fixture.get_data_path(NodeId::Coordinator(index), "first_commit.toml");
        wait_until("the coordinator has its record", || path.exists());
    }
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
