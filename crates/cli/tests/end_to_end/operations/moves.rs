//! Moves of replicas and changes of their number, in one directory from which all nodes run.

use std::{
    fs,
    path::Path,
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use kiroa_client::{Client, ClientOptions};
use kiroa_config::Cluster;
use kiroa_node::STARTUP_EXIT_CODE;
use kiroa_types::NodeId;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::NamedTempFile;

use crate::fixture::{
    Fixture, Process, Vector, assert_refused, create_command, list_children, parse_lines,
    run_successfully, wait_until,
};

const LAYOUT: &str = "--coordinators 1 --shards 1 --partitions 1 --replicas";

pub(super) fn get_replica(replica: u16) -> NodeId {
    NodeId::State {
        partition: 0,
        replica,
    }
}

fn start_cluster(replica_count: u16) -> Fixture {
    let fixture = Fixture::start("tiny", &format!("{LAYOUT} {replica_count}"));
    fixture.submit_prefix(1);
    fixture
}

/// Replaces `target`, if it exists, by a copy of `source`.
fn copy_directory(source: &Path, target: &Path) {
    fs::remove_dir_all(target).ok();
    run_successfully(Command::new("cp").arg("-a").arg(source).arg(target));
}

impl Fixture {
    /// Runs `kiroa cluster ARGUMENTS`, and returns the nodes that it prints.
    #[track_caller]
    pub(crate) fn change_cluster(&mut self, arguments: &str) -> Vec<NodeId> {
        let output = run_successfully(&mut self.create_command(&format!("cluster {arguments}")));
        self.cluster = Cluster::open(&self.cluster.directory).unwrap();
        let output = String::from_utf8(output).unwrap();
        output.lines().filter_map(|it| it.parse().ok()).collect()
    }

    /// Makes a change, starts its new nodes, and waits until it is complete.
    #[track_caller]
    pub(super) fn complete_change(&mut self, arguments: &str) {
        let added_nodes = self.change_cluster(arguments);
        self.supervisor.start_nodes(added_nodes).unwrap();
        self.wait_for_change();
    }

    /// Waits until the change is complete, and exactly the removed replicas have exited.
    #[track_caller]
    pub(super) fn wait_for_change(&mut self) {
        self.change_cluster("wait --timeout 120s");
        let nodes = self.list_nodes();
        wait_until("the removed replicas exit", || {
            for (node, status) in self.supervisor.collect_exits().unwrap() {
                assert!(!nodes.contains(&node), "{node} ended with {status}");
                assert_eq!(status.code(), Some(STARTUP_EXIT_CODE.into()), "{node}");
            }
            self.supervisor.list_running_nodes() == nodes
        });
    }

    pub(super) fn restart_every_node(&mut self) {
        self.supervisor.kill_nodes(self.list_nodes()).unwrap();
        self.supervisor.start_nodes(self.list_nodes()).unwrap();
    }

    /// Returns the output of `kiroa status --json`, which is null if no coordinator answers.
    pub(crate) fn poll_status(&self) -> Value {
        let output = self.create_command("status --json").output().unwrap();
        parse_lines(&output.stdout).pop().unwrap_or_default()
    }

    #[track_caller]
    pub(crate) fn wait_for_voters(&self, expected: &[u16]) {
        let names = Vec::from_iter(expected.iter().map(|&it| get_replica(it).to_string()));
        wait_until(&format!("the voters are {expected:?}"), || {
            let partition = &self.poll_status()["partitions"][0];
            partition["voters"] == json!(names)
                && partition["next_voters"].is_null()
                && partition["is_durable"] == true
        });
    }

    /// Waits until `replica` answers with its state, and asserts that no coordinator is elected.
    #[track_caller]
    fn assert_no_quorum_beside(&self, replica: usize) {
        wait_until("the replica answers", || {
            self.poll_status()["replicas"][replica]["standing"] == "unverified"
        });
        assert_refused(&mut self.create_command("status --wait 5s"), "no quorum");
    }
}

#[test]
fn up_starts_the_successor_of_a_sole_replica_and_does_not_restart_the_old_one() {
    let mut fixture = Fixture::create("tiny", &format!("{LAYOUT} 1"));
    let mut command = fixture.create_command("up --log-dir");
    command.arg(fixture.directory.path().join("logs"));
    let mut up = Process(command.stderr(Stdio::null()).spawn().unwrap());
    fixture.submit_prefix(2);
    assert_eq!(fixture.change_cluster("move state-0-0"), [get_replica(1)]);
    assert_eq!(fixture.change_cluster("move state-0-0"), [get_replica(1)]);
    fixture.submit_prefix(3);
    fixture.wait_for_voters(&[1]);
    wait_until("the old replica exits before `cluster wait`", || {
        list_children(up.0.id()).len() == 3
    });
    fixture.change_cluster("wait --timeout 120s");
    let replicas = fixture.get_status()["replicas"].take();
    assert_eq!(replicas.as_array().unwrap().len(), 1);
    assert!(replicas[0]["node"] == "state-0-1" && replicas[0]["standing"] == "voting");
    let log = fs::read_to_string(fixture.supervisor.get_log_path(get_replica(0)).unwrap());
    assert_eq!(log.unwrap().matches("listening").count(), 1);

    // After SIGKILL, its nodes could still hold the locks of their directories.
    kill_process(Pid::from_child(&up.0), Signal::TERM).unwrap();
    up.0.wait().unwrap();
    fs::remove_dir_all(fixture.cluster.get_data_directory(get_replica(0))).unwrap();
    fixture.start_all_nodes();
    fixture.assert_height(3);
}

#[test]
fn up_runs_beside_a_replica_that_cannot_start_unless_its_partition_has_no_other() {
    let [mut fixture, other] = [(); 2].map(|()| Fixture::create("tiny", &format!("{LAYOUT} 3")));
    let directories = [&other, &fixture].map(|it| it.cluster.clone());
    let install_foreign_disk = |replica| {
        let [source, target] = directories
            .each_ref()
            .map(|it| it.get_data_directory(get_replica(replica)));
        copy_directory(&source, &target);
        target
    };
    fixture.start_all_nodes();
    fixture.submit_prefix(1);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    let foreign_directory = install_foreign_disk(2);
    let log_path = fixture.directory.path().join("up.log");
    let mut command = fixture.create_command("up");
    command.stderr(fs::File::create(&log_path).unwrap());
    let mut up = Process(command.spawn().unwrap());
    wait_until("the replica is refused twice", || {
        assert_eq!(up.0.try_wait().unwrap(), None);
        let log = fs::read_to_string(&log_path).unwrap();
        log.matches("has cluster id").count() >= 2
    });
    fs::rename(foreign_directory, fixture.directory.path().join("foreign")).unwrap();
    fixture.wait_until_healthy();
    fixture.submit_prefix(2);

    drop(up);
    wait_until("the nodes have ended", || fixture.poll_status().is_null());
    for replica in 0..3 {
        install_foreign_disk(replica);
    }
    assert_refused(&mut fixture.create_command("up"), "has cluster id");
}

#[test]
fn old_host_of_a_sole_replica_elects_no_coordinator_that_lacks_the_move() {
    let mut fixture = start_cluster(1);
    let directory = fixture.cluster.directory.clone();
    let [old_files, current] = ["old", "current"].map(|it| fixture.directory.path().join(it));
    let old_config = fixture.cluster.config.clone();
    copy_directory(&directory.join("credentials"), &old_files);
    fixture.complete_change("move state-0-0");
    fixture.submit_prefix(3);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    copy_directory(&directory, &current);

    copy_directory(&old_files, &directory.join("credentials"));
    fs::write(directory.join("cluster.toml"), old_config.to_toml()).unwrap();
    fixture
        .supervisor
        .start_nodes(old_config.list_nodes())
        .unwrap();
    fixture.assert_no_quorum_beside(0);
    fixture
        .supervisor
        .kill_nodes(old_config.list_nodes())
        .unwrap();

    copy_directory(&current, &directory);
    fixture.start_all_nodes();
    fixture.assert_height(3);
}

#[test]
fn sole_replica_moves_before_its_first_start() {
    let mut fixture = Fixture::create("tiny", &format!("{LAYOUT} 1"));
    fixture.change_cluster("move state-0-0");
    fixture
        .supervisor
        .start_nodes(fixture.list_nodes())
        .unwrap();
    fixture.wait_for_change();
    fixture.wait_for_voters(&[1]);
    fixture.submit_prefix(1);
}

#[test]
fn successor_refuses_a_copy_of_the_old_replicas_directory() {
    let mut fixture = start_cluster(1);
    fixture.complete_change("move state-0-0");
    fixture.submit_prefix(3);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    let [old, new] = [0, 1].map(|it| fixture.cluster.get_data_directory(get_replica(it)));
    copy_directory(&old, &new);
    let mut start = fixture.create_command("node --name state-0-1");
    let output = assert_refused(&mut start, "has node name");
    assert_eq!(output.status.code(), Some(STARTUP_EXIT_CODE.into()));
}

/// The old processes remain the voters until the records change, so what they commit is kept.
#[test]
fn blocks_of_two_paused_replicas_that_were_moved_together_are_not_lost() {
    let mut fixture = Fixture::create("tiny", &format!("{LAYOUT} 3"));
    let directory = fixture.cluster.directory.clone();
    let unpublished = fixture.directory.path().join("unpublished");
    copy_directory(&directory, &unpublished);
    fixture.start_all_nodes();
    fixture.supervisor.kill_node(get_replica(2)).unwrap();
    let moved_nodes = [0, 1].map(get_replica);
    for node in moved_nodes {
        fixture.supervisor.pause_node(node).unwrap();
        let mut command = create_command("cluster --dir");
        run_successfully(command.arg(&unpublished).args(["move", &node.to_string()]));
    }
    for node in moved_nodes {
        fixture.supervisor.resume_node(node).unwrap();
    }
    fixture.submit_prefix(2);

    let sources = ["credentials", "cluster.toml"].map(|name| unpublished.join(name));
    run_successfully(Command::new("cp").arg("-a").args(sources).arg(&directory));
    fixture
        .supervisor
        .start_nodes([2, 3, 4].map(get_replica))
        .unwrap();
    fixture.wait_for_change();
    fixture.wait_for_voters(&[2, 3, 4]);
    fixture.restart_every_node();
    fixture.assert_height(2);
}

#[test]
fn replica_count_rises_and_falls_and_survives_a_restart_at_each_size() {
    let mut fixture = start_cluster(1);
    for (height, (count, min_tolerance)) in (2..).zip([(5, 2), (2, 0), (4, 1), (3, 1), (1, 0)]) {
        fixture.complete_change(&format!("set-replicas {count}"));
        assert_eq!(fixture.cluster.config.min_tolerance, min_tolerance);
        let status = fixture.get_status();
        assert_eq!(status["replicas"].as_array().unwrap().len(), count);
        assert_eq!(status["partitions"][0]["tolerance"], min_tolerance);
        fixture.submit_prefix(height);
        fixture.restart_every_node();
        fixture.assert_height(height);
    }
}

#[test]
fn change_resumes_after_crashes_of_every_node_and_of_wait() {
    let mut fixture = start_cluster(1);
    for (height, change) in (2..).zip(["set-replicas 3", "move state-0-0", "set-replicas 1"]) {
        fixture.submit_prefix(height);
        let added_nodes = fixture.change_cluster(change);
        fixture.supervisor.start_nodes(added_nodes).unwrap();
        for delay_ms in [50, 150, 250, 400] {
            let mut wait = fixture.create_command("cluster wait");
            let wait = Process(wait.stdout(Stdio::null()).spawn().unwrap());
            thread::sleep(Duration::from_millis(delay_ms));
            drop(wait);
            fixture.restart_every_node();
        }
        fixture.wait_for_change();
        fixture.assert_height(height);
    }
    fixture.wait_for_voters(&[1]);
}

/// Membership rule 6: the old disk has the record `{state-0-0}`, with tolerance 0.
#[test]
fn disk_from_before_an_increase_elects_no_coordinator_alone() {
    let mut fixture = start_cluster(1);
    let directory = fixture.cluster.get_data_directory(get_replica(0));
    let backup = fixture.directory.path().join("backup");
    fixture.supervisor.kill_node(get_replica(0)).unwrap();
    copy_directory(&directory, &backup);
    fixture.supervisor.start_node(get_replica(0)).unwrap();
    fixture.complete_change("set-replicas 3");
    fixture.submit_prefix(3);
    let nodes = fixture.list_nodes();
    fixture.supervisor.kill_nodes(nodes.clone()).unwrap();
    copy_directory(&backup, &directory);
    fixture.supervisor.start_nodes(nodes[..3].to_vec()).unwrap();
    fixture.assert_no_quorum_beside(0);
    fixture.supervisor.start_nodes(nodes[3..].to_vec()).unwrap();
    fixture.assert_height(3);
}

#[test]
fn wait_names_a_new_replica_that_does_not_run_and_raises_no_tolerance() {
    let mut fixture = start_cluster(1);
    fixture.change_cluster("set-replicas 3");
    fixture.supervisor.start_node(get_replica(1)).unwrap();
    let mut wait = fixture.create_command("cluster wait --timeout 2s");
    assert_refused(&mut wait, "state-0-2");
    assert_eq!(
        Cluster::open(&fixture.cluster.directory).unwrap().config,
        fixture.cluster.config
    );
    fixture.supervisor.restart_node(get_replica(0)).unwrap();
    // The restarted disk may be old, and the silent replica may have committed with the current one.
    fixture.wait_for_refusal("state-0-2 does not answer");
    fixture.complete_change("set-replicas 1");
    fixture.wait_for_voters(&[0]);
    fixture.submit_prefix(2);
}

#[test]
fn crash_of_a_second_replica_after_a_demotion_needs_no_operator() {
    let mut fixture = start_cluster(3);
    fixture.supervisor.kill_node(get_replica(0)).unwrap();
    fixture.wait_for_voters(&[1, 2]);
    fixture.supervisor.restart_node(get_replica(1)).unwrap();
    fixture.submit_prefix(2);
}

#[test]
fn four_replicas_survive_a_power_loss_after_which_one_never_returns() {
    let mut fixture = start_cluster(4);
    let nodes = fixture.list_nodes();
    fixture.supervisor.kill_nodes(nodes.clone()).unwrap();
    fixture.supervisor.start_nodes(nodes[..5].to_vec()).unwrap();
    fixture.assert_height(1);
    fixture.complete_change("move state-0-3");
    fixture.submit_prefix(2);
}

#[test]
fn lost_replica_moves_while_its_peers_have_revoked_keys() {
    let mut fixture = Fixture::create("tiny", &format!("{LAYOUT} 3"));
    for step in ["rotate --all", "revoke --previous --all"] {
        run_successfully(&mut fixture.create_command(&format!("credentials {step}")));
    }
    fixture.start_all_nodes();
    fixture.submit_prefix(2);
    fixture.supervisor.kill_node(get_replica(0)).unwrap();
    fixture.complete_change("move state-0-0");
    fixture.wait_for_voters(&[1, 2, 3]);
    fixture.submit_prefix(3);
}

#[test]
fn spare_replaces_a_silent_replica_which_is_then_removed() {
    let mut fixture = start_cluster(3);
    (0..2).for_each(|_| fixture.complete_change("add-spare 0"));
    assert_eq!(fixture.get_status()["replicas"][3]["standing"], "spare");
    // The first spare is lost too, so it must not become the successor.
    (fixture.supervisor.kill_nodes([0, 3].map(get_replica))).unwrap();
    fixture.wait_for_voters(&[1, 2, 4]);
    assert_eq!(fixture.change_cluster("remove state-0-0"), [get_replica(4)]);
    fixture.complete_change("remove state-0-3");
    fixture.supervisor.kill_node(get_replica(1)).unwrap();
    fixture.submit_prefix(2);
}

#[test]
fn agreement_records_the_root_of_a_partition_whose_replica_has_moved() {
    let genesis = NamedTempFile::new().unwrap();
    let mut generate = create_command("generate --accounts 100 --force --genesis");
    run_successfully(generate.arg(genesis.path()));
    let layout = format!("{LAYOUT} 1");
    let mut fixture = Fixture::create_with_genesis(Vector::load("tiny"), genesis.path(), &layout);
    fixture.start_all_nodes();
    fixture.complete_change("move state-0-0");
    let mut record = create_command("agreement record --blocks 1 --transactions 10 --dir");
    let lines = parse_lines(&run_successfully(record.arg(&fixture.cluster.directory)));
    assert!(lines[0]["partition_roots"][0].is_string(), "{}", lines[0]);
}

/// Returns a stopped cluster that grew from one replica to three and committed height 3. `state-0-0`
/// has its disk from before, at height 1. Also returns the `cluster.toml` of that time.
fn restore_disk_after_increase(is_complete: bool) -> (Fixture, String) {
    let mut fixture = start_cluster(1);
    let old_config = fixture.cluster.config.to_toml();
    let data = fixture.cluster.get_data_directory(get_replica(0));
    let copy = fixture.directory.path().join("copy");
    fixture.supervisor.kill_node(get_replica(0)).unwrap();
    copy_directory(&data, &copy);
    fixture.supervisor.start_node(get_replica(0)).unwrap();
    let added_nodes = fixture.change_cluster("set-replicas 3");
    fixture.supervisor.start_nodes(added_nodes).unwrap();
    fixture.wait_for_voters(&[0, 1, 2]);
    if is_complete {
        fixture.wait_for_change();
    }
    fixture.submit_prefix(3);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    copy_directory(&copy, &data);
    (fixture, old_config)
}

fn list_first_host() -> [NodeId; 3] {
    [NodeId::Coordinator(0), NodeId::Shard(0), get_replica(0)]
}

#[test]
fn p3_old_disk_does_not_elect_alone_during_an_increase_or_after_a_cancelled_decrease() {
    for is_decrease_cancelled in [false, true] {
        let (mut fixture, _) = restore_disk_after_increase(is_decrease_cancelled);
        let mut nodes = list_first_host().to_vec();
        if is_decrease_cancelled {
            fixture.change_cluster("set-replicas 1");
            nodes.extend(fixture.change_cluster("set-replicas 3"));
        }
        assert_eq!(fixture.cluster.config.min_tolerance, 0);
        fixture.supervisor.start_nodes(nodes).unwrap();
        fixture.wait_for_refusal("state-0-0 has restarted and is not verified, state-0-1 does not");
        fixture
            .supervisor
            .start_nodes([1, 2].map(get_replica))
            .unwrap();
        fixture.assert_height(3);
    }
}

/// Returns a cluster of which only a restored host runs, and a client's bundle from after the increase.
fn restore_host_after_increase() -> (Fixture, std::path::PathBuf) {
    let (mut fixture, old_config) = restore_disk_after_increase(true);
    fixture.cluster = Cluster::open(&fixture.cluster.directory).unwrap();
    let bundle = crate::uploads::create_cut_off_bundle(&fixture, &[]);
    fs::write(fixture.cluster.directory.join("cluster.toml"), old_config).unwrap();
    fixture.cluster = Cluster::open(&fixture.cluster.directory).unwrap();
    fixture.start_all_nodes();
    (fixture, bundle)
}

#[test]
fn p3_client_with_the_current_bundle_refuses_a_host_that_was_restored_from_before_an_increase() {
    let (fixture, bundle) = restore_host_after_increase();
    let mut submit = create_command("submit --timeout 1s --dir");
    submit.arg(bundle).arg("--blocks");
    submit.arg(fixture.vector.directory.join("blocks.bin"));
    wait_until("the client names the cause", || {
        let output = submit.output().unwrap();
        assert!(!output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains("restore of a whole host")
    });
}

#[test]
fn p3_client_that_has_cached_the_leader_refuses_it_after_the_restore_of_its_host() {
    let (mut fixture, bundle) = restore_host_after_increase();
    let path = fixture.cluster.directory.join("cluster.toml");
    let [old_config, new_config] =
        [&path, &bundle.join("cluster.toml")].map(|it| fs::read(it).unwrap());
    // Under the current file, the same leader has a quorum with the two other replicas.
    let restart_nodes = |fixture: &mut Fixture, config: &[u8]| {
        let nodes = fixture.supervisor.list_running_nodes();
        fixture.supervisor.kill_nodes(nodes).unwrap();
        let data = fixture.cluster.get_data_directory(get_replica(0));
        copy_directory(&fixture.directory.path().join("copy"), &data);
        fs::write(&path, config).unwrap();
        fixture.cluster = Cluster::open(&fixture.cluster.directory).unwrap();
        fixture.start_all_nodes();
    };
    restart_nodes(&mut fixture, &new_config);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let options = ClientOptions {
        timeout: Duration::from_secs(1),
        ..ClientOptions::default()
    };
    let client = Client::open(bundle, options).unwrap();
    wait_until("the client has found the leader", || {
        runtime.block_on(client.wait_until_ready()).is_ok()
    });
    restart_nodes(&mut fixture, &old_config);
    wait_until("the client names the cause", || {
        let result = runtime.block_on(client.commit_block(fixture.vector.blocks[1].clone()));
        let error = result.expect_err("the restored host has acknowledged height 2 again");
        error.to_string().contains("restore of a whole host")
    });
    fixture.assert_height(1);
}

/// Neither the host nor its own client can tell the restore from a restart before the increase.
#[test]
#[should_panic(expected = "known issue: a restored host leads at height 1 of 3")]
fn p3_host_that_was_restored_from_before_an_increase_does_not_lead() {
    let (fixture, _) = restore_host_after_increase();
    let height = &fixture.get_status()["committed_height"];
    assert!(
        height == 3,
        "known issue: a restored host leads at height {height} of 3"
    );
}
