//! A change of the `rules` in `cluster.toml` of a running cluster.

use std::{fs, process::Stdio, thread, time::Duration};

use kiroa_types::NodeId;
use serde_json::json;
use tempfile::TempDir;

use crate::fixture::{
    Fixture, Vector, assert_refused, create_command, encode_block_file, parse_lines,
    run_successfully, wait_until,
};
use crate::uploads::{create_replay, format_lineage_flag};

const SCHEDULE: &str = "1,2@11";

/// Starts a cluster with rules 1, whose vector has 16 blocks with the results of [`SCHEDULE`].
fn start_cluster(layout: &str) -> Fixture {
    let directory = TempDir::new().unwrap();
    let run_command = |arguments: &str| {
        let flags = format!("--genesis genesis.json --blocks blocks.bin --rules {SCHEDULE}");
        let mut command = create_command(&format!("{arguments} {flags}"));
        run_successfully(command.current_dir(directory.path()))
    };
    run_command(
        "generate --workload adversarial --accounts 40 --block-count 16 --transactions 200",
    );
    let expected = [b"null\n".to_vec(), run_command("reference --json")].concat();
    fs::write(directory.path().join("expected.jsonl"), expected).unwrap();
    let vector = Vector::load(directory.path().to_str().unwrap());
    let genesis_path = directory.path().join("genesis.json");
    let mut fixture = Fixture::create_with_genesis(vector, &genesis_path, layout);
    fixture.start_all_nodes();
    fixture
}

fn write_rules(fixture: &Fixture, rules: &str) {
    let path = fixture.cluster.directory.join("cluster.toml");
    let text = fs::read_to_string(&path).unwrap();
    let lines = text.lines().filter(|line| !line.starts_with("rules = "));
    let text = String::from_iter(lines.map(|line| format!("{line}\n")));
    let temporary_path = path.with_extension("new");
    fs::write(&temporary_path, format!("rules = \"{rules}\"\n{text}")).unwrap();
    fs::rename(temporary_path, path).unwrap();
}

/// Publishes `rules`, and returns the standard error of `kiroa cluster wait`.
pub(crate) fn publish_rules(fixture: &Fixture, rules: &str) -> String {
    write_rules(fixture, rules);
    run_successfully(&mut fixture.create_command("cluster update"));
    let mut wait = fixture.create_command("cluster wait --timeout 120s");
    let output = wait.output().unwrap();
    let errors = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{errors}");
    errors
}

/// Submits the vector up to `last_height`, and compares every header hash with the reference's.
#[track_caller]
fn submit_through(fixture: &Fixture, last_height: usize) {
    let content = encode_block_file(&fixture.vector.blocks[..last_height]);
    let lines = parse_lines(&run_successfully(&mut fixture.create_submit(&content)));
    assert_eq!(lines.len(), last_height);
    for (line, expected) in lines.iter().zip(&fixture.vector.expected[1..]) {
        assert_eq!(line["header_hash"], expected["header_hash"], "{line}");
    }
}

#[test]
fn p1_shards_with_different_schedules_share_no_block() {
    let mut fixture = start_cluster("--shards 3 --partitions 2 --set coordinator.overlap=none");
    submit_through(&fixture, 2);
    publish_rules(&fixture, SCHEDULE);
    for (shard, usable_shards) in [(0, json!([1, 2])), (1, json!([0, 1]))] {
        (fixture.supervisor.restart_node(NodeId::Shard(shard))).unwrap();
        wait_until("only the most common schedule gets work", || {
            let status = fixture.get_status();
            let mut reports = status["nodes"].as_array().unwrap().iter();
            reports.all(|report| !report["versions"].is_null())
                && status["usable_shards"] == usable_shards
        });
        submit_through(&fixture, 6 + 3 * usize::from(shard));
    }
    submit_through(&fixture, 16);
}

#[test]
fn nodes_that_were_not_restarted_follow_the_published_schedule() {
    let mut fixture = start_cluster("--shards 2 --partitions 1 --replicas 3 --coordinators 2");
    submit_through(&fixture, 5);
    let errors = publish_rules(&fixture, SCHEDULE);
    submit_through(&fixture, 16);
    fixture.wait_until_healthy();
    for node in fixture.list_nodes() {
        let difference = format!("{node} runs with the rules 1, but this directory has {SCHEDULE}");
        assert!(errors.contains(&difference), "{errors}");
    }
}

#[test]
fn schedule_that_no_node_can_start_with_is_refused() {
    let fixture = start_cluster("--shards 1 --partitions 1");
    submit_through(&fixture, 5);
    for (rules, cause) in [
        ("1,3@1000", "the ledger's rules are 1, 2, or 1,2@HEIGHT"),
        ("1,2@5", "height 5 was committed under rules version 1"),
        ("2", "height 1 was committed under rules version 1"),
    ] {
        write_rules(&fixture, rules);
        assert_refused(&mut fixture.create_command("cluster update"), cause);
        assert_refused(&mut fixture.create_command("cluster wait"), cause);
    }
    for node in fixture.list_nodes() {
        wait_until("the node reports the file", || {
            fixture.read_metric(node, "config_reload_failure") == Some(1)
        });
    }
    submit_through(&fixture, 8);
}

#[test]
fn nodes_pass_the_height_of_an_unsupported_schedule() {
    let fixture = start_cluster("--shards 1 --partitions 1");
    submit_through(&fixture, 2);
    let cause = "the ledger's rules are 1, 2, or 1,2@HEIGHT";
    write_rules(&fixture, "1,3@6");
    assert_refused(&mut fixture.create_command("cluster update"), cause);
    for node in fixture.list_nodes() {
        wait_until("the node reports the file", || {
            fixture.read_metric(node, "config_reload_failure") == Some(1)
        });
    }
    submit_through(&fixture, 8);
}

/// The replica cannot tell a late file from a right one that its earlier process has ignored.
#[test]
fn replica_that_restarts_with_a_late_schedule_exits_until_the_file_is_corrected() {
    let mut fixture = start_cluster("--shards 1 --partitions 1");
    let replica = fixture.cluster.config.list_state_nodes()[0];
    submit_through(&fixture, 5);
    write_rules(&fixture, "1,2@5");
    fixture.supervisor.kill_node(replica).unwrap();
    let mut command = fixture.create_command(&format!("node --name {replica}"));
    let output = assert_refused(
        &mut command,
        "heights 5 to 5 were executed under rules version 1",
    );
    assert_eq!(output.status.code(), Some(78));
    write_rules(&fixture, "1");
    fixture.supervisor.start_node(replica).unwrap();
    submit_through(&fixture, 8);
}

#[test]
fn shard_with_other_rules_for_a_committed_height_exits() {
    let mut fixture = start_cluster("--shards 2 --partitions 1");
    submit_through(&fixture, 5);
    fixture.supervisor.kill_node(NodeId::Shard(0)).unwrap();
    write_rules(&fixture, "1,2@3");
    let cause = "heights 3 to 5 were executed under rules version 1";
    let output = assert_refused(&mut fixture.create_command("node --name shard-0"), cause);
    assert_eq!(output.status.code(), Some(78));
    submit_through(&fixture, 8);
}

#[test]
fn replay_refuses_a_pending_schedule_that_the_chain_lacks() {
    let fixture = start_cluster("--shards 1 --partitions 1");
    publish_rules(&fixture, SCHEDULE);
    let lineage_flag = format_lineage_flag(&fixture, &fixture.vector.blocks);
    let file = encode_block_file(&fixture.vector.blocks);
    for flags in ["--rules 1", ""] {
        let flags = format!("{lineage_flag} {flags}");
        let mut replay = create_replay(&fixture, &flags, &[&file]);
        assert_refused(&mut replay, "will restart with the rules 1,2@11");
    }
    assert_eq!(fixture.get_status()["committed_height"], 0);
}

#[test]
fn replay_fails_if_a_schedule_is_published_while_it_waits() {
    let mut fixture = start_cluster("--shards 1 --partitions 1");
    let lineage_flag = format_lineage_flag(&fixture, &fixture.vector.blocks);
    let file = encode_block_file(&fixture.vector.blocks);
    fixture.supervisor.kill_node(NodeId::Shard(0)).unwrap();
    let mut replay = create_replay(&fixture, &format!("{lineage_flag} --rules 1"), &[&file]);
    let replay = replay.stderr(Stdio::piped()).spawn().unwrap();
    // A replay that has not checked the rules by then refuses them instead.
    thread::sleep(Duration::from_secs(2));
    write_rules(&fixture, SCHEDULE);
    run_successfully(&mut fixture.create_command("cluster update"));
    for node in fixture.list_nodes() {
        if node != NodeId::Shard(0) {
            fixture.supervisor.kill_node(node).unwrap();
        }
    }
    fixture.start_all_nodes();
    let output = replay.wait_with_output().unwrap();
    let errors = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success(), "{errors}");
    assert!(
        errors.contains("rules 1,2@11") || errors.contains("changed its rules from 1"),
        "{errors}"
    );
}
