//! A partition has no quorum, or its nodes restart in turn. Every test proves P3.

use kiroa_types::NodeId;

use super::{Files, REPLICATED, name_replica};
use crate::{
    fixture::{Fixture, wait_until},
    snapshot::ExportedFile,
};

const SURVIVORS: [NodeId; 2] = [name_replica(0, 0), name_replica(0, 1)];
const MISSING_NODE: NodeId = name_replica(0, 2);

/// Returns a cluster that restarted without `MISSING_NODE`. Only that node and the first survivor
/// have the blocks from height 4 to 8.
fn restart_without_one_replica() -> Fixture {
    let mut fixture = Fixture::start("dense", REPLICATED);
    fixture.submit_prefix(3);
    fixture.supervisor.kill_node(SURVIVORS[1]).unwrap();
    fixture.submit_prefix(8);
    let mut nodes = fixture.list_nodes();
    fixture.supervisor.kill_nodes(nodes.clone()).unwrap();
    nodes.retain(|&node| node != MISSING_NODE);
    fixture.supervisor.start_nodes(nodes).unwrap();
    fixture.wait_for_refusal(
        "state-0-0 has restarted and is not verified, state-0-1 has restarted and is not \
         verified, state-0-2 does not answer",
    );
    fixture
}

fn restart_trusted(fixture: &mut Fixture, node: NodeId) {
    fixture.supervisor.kill_node(node).unwrap();
    fixture
        .supervisor
        .start_node_with(node, &["--trust-disk"])
        .unwrap();
}

#[test]
fn trusted_majority_continues_without_the_missing_replica_which_may_return_later() {
    let mut fixture = restart_without_one_replica();
    restart_trusted(&mut fixture, SURVIVORS[1]);
    fixture.wait_for_refusal("state-0-0 has restarted and is not verified, state-0-1 is up");
    restart_trusted(&mut fixture, SURVIVORS[0]);
    fixture.assert_height(8);
    fixture.submit_prefix(10);
    fixture.supervisor.start_node(MISSING_NODE).unwrap();
    fixture.assert_replica_rejoins(MISSING_NODE, SURVIVORS[0]);
}

#[test]
fn empty_replacement_of_the_missing_replica_completes_the_quorum() {
    let mut fixture = restart_without_one_replica();
    fixture.restart_with_files(MISSING_NODE, &Files::new());
    fixture.assert_height(8);
    fixture.assert_replica_rejoins(MISSING_NODE, SURVIVORS[0]);
}

#[test]
fn two_lost_disks_stop_the_cluster_and_the_third_exports_a_snapshot() {
    let mut fixture = Fixture::start("dense", REPLICATED);
    fixture.submit_prefix(8);
    fixture.wait_for_logged_header(SURVIVORS[0], 8);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    for node in [SURVIVORS[1], MISSING_NODE] {
        fixture.stop_and_replace_files(node, &Files::new());
    }
    fixture
        .supervisor
        .start_nodes(fixture.list_nodes())
        .unwrap();
    restart_trusted(&mut fixture, SURVIVORS[0]);
    fixture.wait_for_refusal("state-0-0 is up, state-0-1 has no state, state-0-2 has no state");
    let exported = ExportedFile::export_from(&fixture);
    assert_eq!(exported.get_height(), 8);
    exported.assert_import_continues(REPLICATED);
}

#[test]
fn rolling_restart_keeps_committing_while_each_node_is_down() {
    let layout = "--shards 2 --partitions 1 --replicas 3 --coordinators 2";
    let mut fixture = Fixture::start("dense", layout);
    for (node, height) in fixture.list_nodes().into_iter().zip(1..) {
        fixture.supervisor.kill_node(node).unwrap();
        fixture.submit_prefix(height);
        fixture.supervisor.start_node(node).unwrap();
        // `kiroa status` may still show the standing of the previous process.
        if matches!(node, NodeId::State { .. }) {
            fixture.wait_for_admission(node);
        }
        fixture.wait_until_healthy();
    }
    fixture.submit_prefix(fixture.vector.blocks.len());
}

#[test]
fn intact_partitions_join_the_export_after_a_restart_with_two_lost_disks() {
    let layout = "--shards 1 --partitions 2 --replicas 3";
    let mut fixture = Fixture::start("dense", layout);
    let sources = [name_replica(0, 1), name_replica(1, 2)];
    fixture.submit_prefix(8);
    for node in sources {
        fixture.wait_for_logged_header(node, 8);
    }
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    for replica in [0, 1] {
        fixture.stop_and_replace_files(name_replica(1, replica), &Files::new());
    }
    for node in sources {
        restart_trusted(&mut fixture, node);
    }
    let exported = ExportedFile::export_from(&fixture);
    assert_eq!(exported.get_height(), 8);
    exported.assert_import_continues(layout);
}

/// Each replica in turn moves, because the order of two nodes decides which one dials.
#[test]
fn replica_with_a_new_address_rejoins_when_the_others_restart_in_the_documented_order() {
    for moved in [0, 1, 2].map(|replica| name_replica(0, replica)) {
        let mut fixture = Fixture::start("dense", REPLICATED);
        fixture.submit_prefix(4);
        fixture.stop_and_replace_files(moved, &Files::new());
        let mut config = fixture.cluster.config.clone();
        config.nodes.get_mut(&moved).unwrap().port += 10;
        std::fs::write(
            fixture.cluster.directory.join("cluster.toml"),
            config.to_toml(),
        )
        .unwrap();
        fixture.supervisor.start_node(moved).unwrap();
        for node in fixture
            .list_nodes()
            .into_iter()
            .filter(|&node| node != moved)
        {
            fixture.supervisor.kill_node(node).unwrap();
            fixture.supervisor.start_node(node).unwrap();
            match node {
                NodeId::State { .. } => fixture.wait_for_admission(node),
                _ => fixture.submit_prefix(4),
            }
        }
        fixture.wait_for_admission(moved);
        fixture.submit_prefix(fixture.vector.blocks.len());
    }
}

/// A crash under load leaves a block durable in every partition and its header in only some.
#[test]
fn export_without_a_coordinator_reaches_the_highest_header_of_any_partition() {
    let layout = "--shards 1 --partitions 2 --set replica.watermark_flush_delay=1h";
    let nodes = [name_replica(0, 0), name_replica(1, 0)];
    for [behind, ahead] in [nodes, [nodes[1], nodes[0]]] {
        let mut fixture = Fixture::start("dense", layout);
        fixture.submit_prefix(8);
        let files = fixture.stop_and_read_files(behind);
        fixture.supervisor.start_node(behind).unwrap();
        fixture.submit_prefix(9);
        fixture.wait_for_logged_header(ahead, 8);
        fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
        fixture.stop_and_replace_files(behind, &files);
        for node in nodes {
            restart_trusted(&mut fixture, node);
        }
        assert_eq!(ExportedFile::export_from(&fixture).get_height(), 8);
    }
}

/// No replica logs the last acknowledged header, and the first replica of the intact partition lags.
#[test]
fn export_after_a_crash_in_mid_run_has_every_block_that_the_surviving_disks_hold() {
    let layout = "--shards 1 --partitions 2 --replicas 3 --set replica.watermark_flush_delay=1h";
    let mut fixture = Fixture::start("dense", layout);
    fixture.submit_prefix(3);
    let lagging_nodes = [name_replica(0, 0), name_replica(1, 0)];
    fixture.supervisor.kill_nodes(lagging_nodes).unwrap();
    let mut submit = fixture.start_piped_submit();
    for (block, height) in fixture.vector.blocks[..8].iter().zip(1..) {
        submit.write_bytes(block.as_bytes());
        fixture.vector.assert_line(&submit.read_line(), height);
    }
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    drop(submit);
    // Partition 0 keeps every disk, and partition 1 only that of its last replica.
    for (partition, replica) in [(0, 0), (0, 1), (0, 2), (1, 2)] {
        let node = name_replica(partition, replica);
        let count_loads =
            |fixture: &Fixture| fixture.read_log(node).matches("loaded state").count();
        let load_count = count_loads(&fixture);
        restart_trusted(&mut fixture, node);
        wait_until("the replica has loaded", || {
            count_loads(&fixture) > load_count
        });
    }
    let exported = ExportedFile::export_from(&fixture);
    assert_eq!(exported.get_height(), 8);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    exported.assert_import_continues(REPLICATED);
}

/// Only the operator's `--trust-disk` lets an export select a block that has no header.
#[test]
fn export_from_untrusted_replicas_without_a_coordinator_ends_at_a_logged_header() {
    let layout = "--shards 1 --partitions 1 --set replica.watermark_flush_delay=1h";
    let mut fixture = Fixture::start("dense", layout);
    fixture.submit_prefix(7);
    fixture.submit_prefix(8);
    fixture.wait_for_logged_header(SURVIVORS[0], 7);
    crate::fixture::wait_until("the replica has the last header in memory", || {
        fixture.read_metric(SURVIVORS[0], "committed_height") == Some(8)
    });
    fixture
        .supervisor
        .kill_node(NodeId::Coordinator(0))
        .unwrap();
    let mut export = crate::snapshot::create_export_command(&fixture);
    let cause = "a running node knows that height 8 is committed";
    crate::fixture::assert_refused(export.args(["--timeout", "8s"]), cause);
    let exported = ExportedFile::export_with(&fixture, "--accept-data-loss");
    assert_eq!(exported.get_height(), 7);
}

#[test]
fn export_from_an_old_disk_reaches_the_height_that_a_shard_knows_or_fails() {
    let mut fixture = Fixture::start("dense", "--shards 1 --partitions 1");
    let (node, shard) = (name_replica(0, 0), NodeId::Shard(0));
    fixture.submit_prefix(3);
    let copy = fixture.stop_and_read_files(node);
    fixture.supervisor.start_node(node).unwrap();
    fixture.submit_prefix(8);
    wait_until("the shard knows the committed height", || {
        fixture.read_metric(shard, "announced_height") == Some(8)
    });
    fixture
        .supervisor
        .kill_node(NodeId::Coordinator(0))
        .unwrap();
    fixture.stop_and_replace_files(node, &copy);
    restart_trusted(&mut fixture, node);
    let mut export = crate::snapshot::create_export_command(&fixture);
    crate::fixture::assert_refused(&mut export, "height 8 was committed, but");
    fixture.supervisor.pause_node(shard).unwrap();
    crate::fixture::assert_refused(&mut export, "shard-0 is not known to be stopped");
    fixture.supervisor.resume_node(shard).unwrap();
    let exported = ExportedFile::export_with(&fixture, "--accept-data-loss");
    assert_eq!(exported.get_height(), 3);
}

#[test]
fn export_leaves_out_the_disk_with_given_up_blocks() {
    let mut fixture = Fixture::start("dense", "--shards 1 --partitions 1 --replicas 3");
    let [current, lost, superseded] = [0, 1, 2].map(|replica| name_replica(0, replica));
    fixture.submit_prefix(3);
    for node in [current, lost] {
        fixture.wait_for_logged_header(node, 3);
    }
    let copies = [current, lost].map(|node| (node, fixture.stop_and_read_files(node)));
    fixture.supervisor.start_nodes([current, lost]).unwrap();
    // The header of a block reaches the disk with the next block at the latest.
    for height in 4..=8 {
        fixture.submit_empty_blocks(height..=height);
        wait_until("the replica has the block", || {
            ["committed_height", "durable_height"]
                .iter()
                .all(|name| fixture.read_metric(superseded, name) == Some(height))
        });
    }
    let mut nodes = fixture.list_nodes();
    fixture.supervisor.kill_nodes(nodes.clone()).unwrap();
    for (node, files) in &copies {
        fixture.stop_and_replace_files(*node, files);
    }
    nodes.retain(|&node| node != superseded);
    fixture.supervisor.start_nodes(nodes.clone()).unwrap();
    for node in [current, lost] {
        fixture.wait_for_refusal(&format!("{node} has restarted and is not verified"));
    }
    crate::fixture::run_successfully(
        &mut fixture.create_command("recover --yes --accept-data-loss"),
    );
    fixture.submit_prefix(6);
    fixture.supervisor.kill_nodes(nodes).unwrap();
    for node in [current, superseded] {
        restart_trusted(&mut fixture, node);
        wait_until("the replica has loaded", || {
            fixture.read_metric(node, "durable_height") >= Some(6)
        });
    }
    let exported = ExportedFile::export_from(&fixture);
    assert_eq!(exported.get_height(), 6);
}

impl Fixture {
    /// Restarts every node but `missing_node`, and trusts the disks even if that gives up blocks.
    pub(super) fn recover_without_replica(&mut self, missing_node: NodeId) {
        let mut nodes = self.list_nodes();
        self.supervisor.kill_nodes(nodes.clone()).unwrap();
        nodes.retain(|&node| node != missing_node);
        self.supervisor.start_nodes(nodes.clone()).unwrap();
        for node in nodes.iter().filter(|it| matches!(it, NodeId::State { .. })) {
            self.wait_for_refusal(&format!("{node} has restarted and is not verified"));
        }
        let mut recover = self.create_command("recover --yes --accept-data-loss");
        crate::fixture::run_successfully(&mut recover);
    }
}

#[test]
fn export_refuses_to_select_between_the_histories_of_different_recoveries() {
    let mut fixture = Fixture::start("dense", "--shards 1 --partitions 1 --replicas 3");
    let [current, lost, rival] = [0, 1, 2].map(|replica| name_replica(0, replica));
    fixture.submit_prefix(3);
    for node in [current, lost, rival] {
        fixture.wait_for_logged_header(node, 3);
    }
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    let files = fixture.stop_and_read_files(current);
    for height in 4..=5 {
        fixture.recover_without_replica(lost);
        fixture.submit_empty_blocks(height..=height);
    }
    fixture.stop_and_replace_files(current, &files);
    fixture.recover_without_replica(rival);
    fixture.submit_prefix(6);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    for (node, height) in [(current, 6), (rival, 5)] {
        restart_trusted(&mut fixture, node);
        wait_until("the replica has loaded", || {
            fixture.read_metric(node, "durable_height") >= Some(height)
        });
    }
    let mut export = crate::snapshot::create_export_command(&fixture);
    crate::fixture::assert_refused(&mut export, "follow different recoveries");
    fixture.supervisor.kill_node(rival).unwrap();
    assert_eq!(ExportedFile::export_from(&fixture).get_height(), 6);
}

/// The disks equal those after two recoveries, of which the later one had a clock that was behind.
#[test]
fn higher_recovery_epoch_of_a_minority_replaces_no_acknowledged_block() {
    let mut fixture = Fixture::start("dense", REPLICATED);
    let [restored, current, rival] = [0, 1, 2].map(|replica| name_replica(0, replica));
    fixture.submit_prefix(3);
    for node in [restored, current, rival] {
        fixture.wait_for_logged_header(node, 3);
    }
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    let common_files = fixture.stop_and_read_files(restored);
    fixture.recover_without_replica(rival);
    fixture.submit_prefix(4);
    let current_files = fixture.stop_and_read_files(restored);
    fixture.stop_and_replace_files(restored, &common_files);
    fixture.recover_without_replica(current);
    fixture.submit_empty_blocks(4..=6);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    fixture.stop_and_replace_files(restored, &current_files);
    fixture
        .supervisor
        .start_nodes(fixture.list_nodes())
        .unwrap();
    fixture.wait_for_refusal("follow different recoveries");
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    fixture.stop_and_replace_files(rival, &Files::new());
    fixture.start_all_nodes();
    fixture.assert_height(4);
}

#[test]
fn stale_survivor_is_exported_beside_newer_checkpoints() {
    let layout = "--shards 1 --partitions 2 --replicas 3 --set storage.min_checkpoint_log_bytes=1 \
        --set storage.checkpoint_log_percent=0";
    let mut fixture = Fixture::start("dense", layout);
    let (intact_node, survivor) = (name_replica(0, 0), name_replica(1, 2));
    fixture.submit_prefix(2);
    fixture.wait_for_logged_header(survivor, 2);
    fixture.supervisor.kill_node(survivor).unwrap();
    // A checkpoint files the headers, so the third of these began above height 2.
    for height in 3..=5 {
        fixture.submit_prefix(height);
        fixture.wait_for_filed_header(intact_node, height);
    }
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    for node in [intact_node, survivor] {
        restart_trusted(&mut fixture, node);
    }
    let exported = ExportedFile::export_with(&fixture, "--accept-data-loss");
    assert_eq!(exported.get_height(), 2);
    exported.assert_import_continues(REPLICATED);
}

/// The intact partition has committed later blocks, so it serves its checkpoint and log.
#[test]
fn export_ends_at_the_last_block_of_a_stale_survivor() {
    let layout = "--shards 1 --partitions 2 --replicas 3 --set replica.watermark_flush_delay=1h";
    let mut fixture = Fixture::start("dense", layout);
    let (intact_node, survivor) = (name_replica(0, 0), name_replica(1, 2));
    fixture
        .supervisor
        .kill_nodes([name_replica(0, 1), name_replica(1, 0)])
        .unwrap();
    fixture.submit_prefix(5);
    let files = fixture.stop_and_read_files(survivor);
    fixture
        .supervisor
        .start_nodes([survivor, name_replica(1, 0)])
        .unwrap();
    fixture.submit_prefix(8);
    fixture.submit_prefix(9);
    fixture.wait_for_logged_header(intact_node, 8);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    fixture.stop_and_replace_files(survivor, &files);
    for node in [intact_node, survivor] {
        restart_trusted(&mut fixture, node);
    }
    let mut export = crate::snapshot::create_export_command(&fixture);
    crate::fixture::assert_refused(&mut export, "lack the blocks above height 5");
    let exported = ExportedFile::export_with(&fixture, "--accept-data-loss");
    assert_eq!(exported.get_height(), 5);
    exported.assert_import_continues(REPLICATED);
}

/// Runs `kiroa recover` with `answer` as its input, and returns whether it succeeded and its output.
fn run_recover(fixture: &Fixture, arguments: &str, answer: &str) -> (bool, String) {
    let mut answer_file = tempfile::NamedTempFile::new().unwrap();
    std::io::Write::write_all(&mut answer_file, answer.as_bytes()).unwrap();
    let mut command = fixture.create_command(&format!("recover {arguments}"));
    let output = command
        .stdin(answer_file.reopen().unwrap())
        .output()
        .unwrap();
    (
        output.status.success(),
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
    )
}

#[test]
fn recover_shows_the_evidence_and_trusts_the_survivors_only_after_a_confirmation() {
    let mut fixture = restart_without_one_replica();
    for answer in ["", "no\n"] {
        let (is_success, output) = run_recover(&fixture, "", answer);
        assert!(
            !is_success && output.contains("nothing was changed"),
            "{output}"
        );
        assert!(
            output.contains("state-0-2     unreachable")
                && output.contains("any acknowledged block above 8 is lost"),
            "{output}"
        );
    }
    fixture.wait_for_refusal("state-0-0 has restarted and is not verified");
    let (is_success, output) = run_recover(&fixture, "", "YES\r\n");
    assert!(
        is_success && output.contains("state-0-0 votes\nstate-0-1 votes"),
        "{output}"
    );
    crate::fixture::run_successfully(&mut fixture.create_command("status --wait 60s"));
    fixture.submit_prefix(10);
    assert!(
        run_recover(&fixture, "", "")
            .1
            .contains("no disk needs to be trusted")
    );
    fixture.supervisor.start_node(MISSING_NODE).unwrap();
    fixture.assert_replica_rejoins(MISSING_NODE, SURVIVORS[0]);
}

#[test]
fn recover_leaves_out_an_excluded_disk_and_prepares_an_export() {
    let mut fixture = restart_without_one_replica();
    let (is_success, output) = run_recover(&fixture, "--exclude shard-0 --yes", "");
    assert!(
        !is_success && output.contains("not a state node"),
        "{output}"
    );
    let (is_success, output) = run_recover(&fixture, "--exclude state-0-1 --yes", "");
    assert!(
        !is_success && output.contains("kiroa snapshot export"),
        "{output}"
    );
    fixture.wait_for_refusal("state-0-0 is up, state-0-1 has restarted and is not verified");
    assert_eq!(ExportedFile::export_from(&fixture).get_height(), 8);
    fixture.supervisor.check_running().unwrap();
}

#[test]
fn recover_of_a_minority_succeeds_only_while_no_coordinator_runs() {
    let mut fixture = restart_without_one_replica();
    fixture.supervisor.kill_node(SURVIVORS[1]).unwrap();
    for is_coordinator_stopped in [false, true] {
        let (is_success, output) = run_recover(&fixture, "--yes --accept-data-loss", "");
        assert!(output.contains("too few disks remain"), "{output}");
        assert_eq!(is_success, is_coordinator_stopped, "{output}");
        fixture
            .supervisor
            .kill_node(NodeId::Coordinator(0))
            .unwrap();
    }
}

#[test]
fn recover_waits_for_a_starting_replica_that_completes_the_quorum() {
    use std::io::{BufRead, BufReader};

    let mut fixture = restart_without_one_replica();
    fixture.supervisor.kill_node(SURVIVORS[1]).unwrap();
    let mut command = fixture.create_command("recover --yes");
    let child = command.stderr(std::process::Stdio::piped()).spawn();
    let mut process = crate::fixture::Process(child.unwrap());
    let mut lines = BufReader::new(process.0.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("waiting for replicas")));
    fixture.supervisor.start_node(SURVIVORS[1]).unwrap();
    let errors = Vec::from_iter(lines.map(Result::unwrap));
    assert!(process.0.wait().unwrap().success(), "{errors:?}");
    fixture.submit_prefix(10);
}

#[test]
fn clean_restart_of_a_second_host_does_not_halt_the_cluster_but_its_copy_cannot_vote() {
    let mut fixture = Fixture::start("dense", REPLICATED);
    let host = [SURVIVORS[1], NodeId::Coordinator(0)];
    fixture.supervisor.kill_node(MISSING_NODE).unwrap();
    wait_until("the leader has lost the replica", || {
        fixture.get_status()["replicas"][2]["standing"] == "unreachable"
    });
    fixture.submit_prefix(4);
    fixture.supervisor.stop_nodes(host).unwrap();
    let copy = fixture.stop_and_read_files(SURVIVORS[1]);
    fixture.supervisor.start_nodes(host).unwrap();
    crate::fixture::run_successfully(&mut fixture.create_command("status --wait 60s"));
    fixture.submit_prefix(8);
    fixture.restart_with_files(SURVIVORS[1], &copy);
    fixture.wait_for_refusal("state-0-1 has restarted and is not verified");
}
