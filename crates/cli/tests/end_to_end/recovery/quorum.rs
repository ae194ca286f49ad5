//! A partition has no quorum, or its nodes restart in turn. Every test proves P3.

use kiroa_types::NodeId;

use super::{Files, REPLICATED, name_replica};
use crate::{
    fixture::{Fixture, assert_refused, create_command, parse_lines, run_successfully, wait_until},
    snapshot::{ExportedFile, create_export_command},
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
    fixture.wait_for_refusal("state-0-2 does not answer");
    fixture
}

#[test]
fn empty_replacement_of_the_missing_replica_completes_the_quorum() {
    let mut fixture = restart_without_one_replica();
    fixture.restart_with_files(MISSING_NODE, &Files::new());
    fixture.assert_height(8);
    fixture.assert_replica_rejoins(MISSING_NODE, SURVIVORS[0]);
}

#[test]
fn two_lost_disks_stop_the_cluster_until_the_third_is_recovered() {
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
    fixture.wait_for_refusal("state-0-1 has no state, state-0-2 has no state");
    assert_refused(
        &mut create_export_command(&fixture),
        "too few answer for a quorum",
    );
    fixture.recover_cluster("");
    let exported = ExportedFile::export_from(&fixture);
    assert_eq!(exported.get_height(), 8);
    exported.assert_import_continues(REPLICATED);
    fixture.wait_until_healthy();
    fixture.assert_replica_rejoins(MISSING_NODE, SURVIVORS[0]);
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
    fixture.supervisor.start_nodes(sources).unwrap();
    fixture.recover_cluster("");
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
        fixture.supervisor.start_nodes(nodes).unwrap();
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
    let survivors = [(0, 0), (0, 1), (0, 2), (1, 2)];
    let survivors = survivors.map(|(partition, replica)| name_replica(partition, replica));
    fixture.supervisor.start_nodes(survivors).unwrap();
    let cause = "blocks up to height 8 may have been acknowledged";
    assert_refused(&mut create_export_command(&fixture), cause);
    fixture.recover_cluster("");
    let nodes = [NodeId::Coordinator(0), NodeId::Shard(0)];
    fixture.supervisor.start_nodes(nodes).unwrap();
    fixture.assert_height(8);
    let exported = ExportedFile::export_from(&fixture);
    assert_eq!(exported.get_height(), 8);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    exported.assert_import_continues(REPLICATED);
}

#[test]
fn export_without_a_coordinator_reaches_a_header_that_no_replica_has_logged() {
    let layout = "--shards 1 --partitions 1 --set replica.watermark_flush_delay=1h";
    let mut fixture = Fixture::start("dense", layout);
    fixture.submit_prefix(7);
    fixture.submit_prefix(8);
    fixture.wait_for_logged_header(SURVIVORS[0], 7);
    wait_until("the replica has the last header in memory", || {
        fixture.read_metric(SURVIVORS[0], "committed_height") == Some(8)
    });
    fixture
        .supervisor
        .kill_node(NodeId::Coordinator(0))
        .unwrap();
    assert_eq!(ExportedFile::export_from(&fixture).get_height(), 8);
}

#[test]
fn export_from_an_old_disk_reaches_the_height_that_a_shard_knows_or_fails() {
    let mut fixture = Fixture::start("dense", "--shards 1 --partitions 1");
    let (node, shard) = (name_replica(0, 0), NodeId::Shard(0));
    fixture.submit_prefix(3);
    fixture.wait_for_logged_header(node, 3);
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
    fixture.supervisor.start_node(node).unwrap();
    let mut export = create_export_command(&fixture);
    assert_refused(&mut export, "shard-0 knows that height 8 is committed");
    fixture.supervisor.pause_node(shard).unwrap();
    assert_refused(&mut export, "shard-0 is not known to be stopped");
    fixture.supervisor.resume_node(shard).unwrap();
    let exported = ExportedFile::export_with(&fixture, "--accept-data-loss");
    assert_eq!(exported.get_height(), 3);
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
    fixture
        .supervisor
        .start_nodes([intact_node, survivor])
        .unwrap();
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
    fixture
        .supervisor
        .start_nodes([intact_node, survivor])
        .unwrap();
    let mut export = create_export_command(&fixture);
    assert_refused(&mut export, "they end at height 5");
    assert_refused(
        &mut fixture.create_command("recover --yes"),
        "they end at height 5",
    );
    let exported = ExportedFile::export_with(&fixture, "--accept-data-loss");
    assert_eq!(exported.get_height(), 5);
    exported.assert_import_continues(REPLICATED);
}

#[test]
fn recovery_undoes_the_commits_that_the_survivor_of_another_partition_lacks_p3() {
    for is_intact_partition_restarted in [true, false] {
        assert_recovery_undoes_commits(is_intact_partition_restarted);
    }
}

/// The coordinator restarts together with partition 0, or keeps running as that does.
fn assert_recovery_undoes_commits(is_intact_partition_restarted: bool) {
    let mut fixture = Fixture::start("dense", "--shards 1 --partitions 2 --replicas 3");
    let (survivor, lost_nodes) = (name_replica(1, 2), [0, 1].map(|it| name_replica(1, it)));
    fixture.submit_prefix(4);
    fixture.wait_for_logged_header(survivor, 4);
    fixture.supervisor.kill_node(survivor).unwrap();
    fixture.submit_prefix(8);
    for replica in 0..3 {
        fixture.wait_for_logged_header(name_replica(0, replica), 8);
    }
    // A running shard would still deliver its queued outputs to the survivor.
    let nodes = match is_intact_partition_restarted {
        true => fixture.list_nodes(),
        false => vec![NodeId::Shard(0), survivor, lost_nodes[0], lost_nodes[1]],
    };
    fixture.supervisor.kill_nodes(nodes.clone()).unwrap();
    for node in lost_nodes {
        fixture.stop_and_replace_files(node, &super::Files::new());
    }
    fixture.supervisor.start_nodes(nodes).unwrap();
    for node in [survivor, name_replica(0, 0)] {
        wait_until("the replica has loaded its disk", || {
            fixture.read_metric(node, "committed_height") >= Some(4)
        });
    }
    let (is_success, output) = run_recover(&fixture, "--yes --accept-data-loss", "");
    assert!(
        is_success && output.contains("starts at height 4."),
        "{output}"
    );
    fixture.wait_until_healthy();
    fixture.assert_height(4);
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    fixture.start_all_nodes();
    fixture.assert_height(4);
    fixture.submit_prefix(10);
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
fn recover_shows_the_evidence_and_starts_a_history_only_after_a_confirmation() {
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
        is_success && output.contains("empty data directories: state-0-2."),
        "{output}"
    );
    run_successfully(&mut fixture.create_command("status --wait 60s"));
    fixture.submit_prefix(10);
    assert!(
        run_recover(&fixture, "", "")
            .1
            .contains("nothing was changed")
    );
    fixture.assert_start_refused(MISSING_NODE, "history");
    fixture.restart_with_files(MISSING_NODE, &Files::new());
    fixture.wait_until_healthy();
    fixture.assert_replica_rejoins(MISSING_NODE, SURVIVORS[0]);
}

#[test]
fn recover_leaves_out_an_excluded_disk_and_its_blocks() {
    let mut fixture = restart_without_one_replica();
    let (is_success, output) = run_recover(&fixture, "--exclude shard-0 --yes", "");
    assert!(
        !is_success && output.contains("not a state node"),
        "{output}"
    );
    fixture.recover_cluster("--exclude state-0-0 --accept-data-loss");
    assert!(fixture.get_status()["committed_height"].as_u64().unwrap() <= 3);
    fixture.wait_for_history_refusal(SURVIVORS[0]);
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
    fixture.submit_prefix(4);
    fixture.supervisor.stop_nodes(host).unwrap();
    let copy = fixture.stop_and_read_files(SURVIVORS[1]);
    fixture.supervisor.start_nodes(host).unwrap();
    run_successfully(&mut fixture.create_command("status --wait 60s"));
    fixture.submit_prefix(8);
    // The demoted replica and the copy are two of three, and both lack the last blocks.
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    fixture.stop_and_replace_files(SURVIVORS[1], &copy);
    let mut nodes = fixture.list_nodes();
    nodes.retain(|&node| node != SURVIVORS[0]);
    fixture.supervisor.start_nodes(nodes).unwrap();
    fixture.wait_for_refusal("state-0-1 has restarted and is not verified");
    fixture.supervisor.start_node(SURVIVORS[0]).unwrap();
    fixture.assert_height(8);
}

#[test]
fn backup_credentials_export_without_a_coordinator() {
    let mut fixture = Fixture::start("dense", REPLICATED);
    fixture.submit_prefix(3);
    fixture.wait_for_logged_header(SURVIVORS[0], 3);
    run_successfully(&mut fixture.create_command("credentials add saver --role backup"));
    run_successfully(&mut fixture.create_command("cluster wait"));
    fixture
        .supervisor
        .kill_node(NodeId::Coordinator(0))
        .unwrap();
    let mut export = create_command("snapshot export --json --dir");
    export.arg(fixture.cluster.get_client_bundle("saver"));
    export
        .arg("--file")
        .arg(fixture.directory.path().join("state.snapshot"));
    let lines = parse_lines(&run_successfully(&mut export));
    assert_eq!(lines[0]["height"], 3);
}
