//! Stored rules and the header hash, with nodes in this process whose ledger has other rules.

use std::{fs, path::PathBuf, process::Command, sync::Arc};

use kiroa_ledger::{Genesis, Ledger};
use kiroa_node::{Node, NodeOptions};
use kiroa_types::{AccessSets, BlockContext, NodeId, Rules, Runtime, TransactionState};
use serde_json::Value;

use crate::{
    fixture::{
        Fixture, Vector, assert_refused, create_command, encode_block_file, parse_lines,
        run_successfully,
    },
    snapshot::create_export_command,
    uploads::create_replay,
};

const LAYOUT: &str = "--shards 1 --partitions 1";
const UPGRADE_HEIGHT: u64 = 10;
const MISMATCH: &str =
    "heights 10 to 11 were executed under rules version 2, but this program has version 1";

/// The ledger, with a version 2 that pays all fees to one treasury.
struct UpgradedLedger;

impl Runtime for UpgradedLedger {
    fn name(&self) -> &str {
        Ledger.name()
    }

    fn get_rules(&self) -> Rules {
        Rules::default().with_version(UPGRADE_HEIGHT, 2)
    }

    fn declare_accesses(
        &self,
        context: &BlockContext,
        transactions: &[&[u8]],
        sets: &mut AccessSets,
    ) {
        let mut context = *context;
        if context.height >= UPGRADE_HEIGHT {
            context.fee_recipient = [9; 32];
        }
        Ledger.declare_accesses(&context, transactions, sets);
    }

    fn verify_transactions(&self, transactions: &[&[u8]]) -> Vec<bool> {
        Ledger.verify_transactions(transactions)
    }

    fn execute_transaction(
        &self,
        context: &BlockContext,
        transaction: &[u8],
        is_verified: bool,
        state: &mut TransactionState<'_>,
    ) -> u8 {
        Ledger.execute_transaction(context, transaction, is_verified, state)
    }
}

fn start_upgraded_node(fixture: &Fixture, node: NodeId) -> Node {
    let genesis = Arc::new(Genesis::load(fixture.vector.directory.join("genesis.json")).unwrap());
    let (runtime, options) = (Arc::new(UpgradedLedger), NodeOptions::default());
    Node::start(&fixture.cluster, node, runtime, Some(genesis), options).unwrap()
}

/// Submits the vector up to `last_height`, and returns the last line.
fn submit_through(fixture: &Fixture, last_height: usize) -> Value {
    let content = encode_block_file(&fixture.vector.blocks[..last_height]);
    let output = run_successfully(&mut fixture.create_submit(&content));
    parse_lines(&output).pop().unwrap()
}

/// Starts all nodes with the upgraded ledger, and commits heights 1 to 11.
fn start_upgraded_chain() -> (Fixture, Vec<Node>) {
    let fixture = Fixture::create("dense", LAYOUT);
    let ids = fixture.list_nodes();
    let nodes = ids
        .iter()
        .map(|&node| start_upgraded_node(&fixture, node))
        .collect();
    let line = submit_through(&fixture, 11);
    assert_ne!(
        line["state_root"],
        fixture.vector.expected[11]["state_root"]
    );
    (fixture, nodes)
}

#[track_caller]
fn assert_node_refuses(fixture: &Fixture, name: &str, cause: &str) {
    let mut command = fixture.create_command(&format!("node --name {name}"));
    assert_eq!(assert_refused(&mut command, cause).status.code(), Some(78));
}

fn write_header_file(fixture: &Fixture, content: &Value) -> PathBuf {
    let path = fixture.directory.path().join("header.json");
    fs::write(&path, content.to_string()).unwrap();
    path
}

fn format_hash_flag(line: &Value) -> String {
    format!(
        "--trusted-header-hash {}",
        line["header_hash"].as_str().unwrap()
    )
}

/// Returns `kiroa snapshot` with `arguments`, for the file that `source` exported.
fn create_snapshot_command(source: &Fixture, arguments: &str) -> Command {
    let mut command = create_command(&format!("snapshot {arguments} --file"));
    command.arg(source.directory.path().join("state.snapshot"));
    command
}

#[test]
fn program_with_other_rules_refuses_the_disks_and_the_snapshot() {
    let (fixture, nodes) = start_upgraded_chain();
    let summary = parse_lines(&run_successfully(&mut create_export_command(&fixture))).remove(0);
    assert_eq!(summary["rules"], "1,2@10");
    assert_eq!(summary["header_hash"], fixture.get_status()["header_hash"]);
    drop(nodes);
    assert_node_refuses(&fixture, "state-0-0", MISMATCH);

    let (flag, directory) = (
        format_hash_flag(&summary),
        fixture.directory.path().join("imported"),
    );
    run_successfully(&mut create_snapshot_command(
        &fixture,
        &format!("verify {flag}"),
    ));
    let mut import = create_snapshot_command(&fixture, &format!("import {flag}"));
    assert_refused(import.arg("--dir").arg(&directory), MISMATCH);
    assert!(!directory.exists());
}

#[test]
fn node_with_other_rules_does_not_join_a_running_chain() {
    let absent_names = ["state-0-2", "coordinator-1"];
    let layout = format!("{LAYOUT} --replicas 3 --coordinators 2");
    let mut fixture = Fixture::start("dense", &layout);
    // The two programs cooperate below the height of the new rules.
    let mut nodes = Vec::new();
    for name in ["state-0-0", "state-0-1", "shard-0", "coordinator-0"] {
        let node = name.parse().unwrap();
        fixture.supervisor.kill_node(node).unwrap();
        nodes.push(start_upgraded_node(&fixture, node));
        fixture.wait_until_healthy();
        fixture.submit_prefix(2 * nodes.len());
    }
    for name in absent_names {
        fixture.supervisor.kill_node(name.parse().unwrap()).unwrap();
    }
    submit_through(&fixture, 11);
    for name in absent_names {
        assert_node_refuses(
            &fixture,
            name,
            "under rules version 2, but this program has version 1",
        );
    }
    assert_eq!(submit_through(&fixture, 12)["height"], 12);
}

#[test]
fn replay_does_not_report_the_state_of_other_rules_as_verified() {
    let (source, nodes) = start_upgraded_chain();
    let status = source.get_status();
    drop(nodes);
    let fixture = Fixture::start("dense", LAYOUT);
    let file = encode_block_file(&fixture.vector.blocks);
    let header_flag = format!(
        "--header {}",
        write_header_file(&fixture, &status).display()
    );
    assert_refused(
        &mut create_replay(&fixture, &header_flag, &[&file]),
        "this cluster runs rules 1 of kiroa-ledger",
    );
    fixture.assert_height(0);

    let lineage_flag = format!("--trusted-lineage {}", status["lineage"].as_str().unwrap());
    let flags = format!("{lineage_flag} {}", format_hash_flag(&status));
    for _ in 0..2 {
        let mut replay = create_replay(&fixture, &flags, &[&file]);
        assert!(
            assert_refused(&mut replay, "height 11 has the header hash")
                .stdout
                .is_empty()
        );
    }
    let output = run_successfully(&mut create_replay(&fixture, &lineage_flag, &[&file]));
    assert_eq!(parse_lines(&output)[0]["is_verified"], false);
}

#[test]
fn validator_joins_with_only_trusted_header_hashes() {
    let source = Fixture::start("dense", LAYOUT);
    let snapshot_flag = format_hash_flag(&submit_through(&source, 4));
    run_successfully(&mut create_export_command(&source));
    let trusted_line = submit_through(&source, 9);
    let (flag, mut status) = (format_hash_flag(&trusted_line), source.get_status());
    assert_refused(
        &mut create_snapshot_command(&source, &format!("verify {flag}")),
        "but the trusted header hash is",
    );
    let import = create_snapshot_command(&source, &format!("import --rules 1 {snapshot_flag}"));
    let mut fixture =
        Fixture::create_with_command(Vector::load("dense"), import, "--shards 1 --partitions 2");
    drop(source);
    fixture.start_all_nodes();

    let file = encode_block_file(&fixture.vector.blocks[4..]);
    let create_replay_to = |header: &Value| {
        let path = write_header_file(&fixture, header);
        create_replay(
            &fixture,
            &format!("{flag} --header {}", path.display()),
            &[&file],
        )
    };
    let lineage = std::mem::replace(&mut status["lineage"], trusted_line["block_hash"].clone());
    assert_refused(
        &mut create_replay_to(&status),
        "but the trusted header hash is",
    );
    fixture.assert_height(4);
    status["lineage"] = lineage;
    for _ in 0..2 {
        let line = parse_lines(&run_successfully(&mut create_replay_to(&status))).remove(0);
        assert_eq!(line["header_hash"], trusted_line["header_hash"]);
        assert_eq!(line["is_verified"], true);
        fixture.assert_height(9);
    }
}
