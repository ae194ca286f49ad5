//! `kiroa snapshot`: backup and repartitioning.

use std::{fs, path::PathBuf, process::Command};

use kiroa_types::NodeId;
use serde_json::Value;

use crate::fixture::{
    Fixture, Vector, assert_refused, create_command, encode_block_file, parse_lines,
    run_successfully,
};

const STATE_NODE: NodeId = NodeId::State {
    partition: 1,
    replica: 0,
};

pub(crate) struct ExportedFile {
    path: PathBuf,
    summary: Value,
}

fn create_export_command(fixture: &Fixture) -> Command {
    let mut command = create_command("snapshot export --json --dir");
    command.arg(&fixture.cluster.directory).arg("--file");
    command.arg(fixture.directory.path().join("state.snapshot"));
    command
}

impl ExportedFile {
    pub(crate) fn export_from(fixture: &Fixture) -> Self {
        let exported = Self {
            path: fixture.directory.path().join("state.snapshot"),
            summary: parse_lines(&run_successfully(&mut create_export_command(fixture))).remove(0),
        };
        let expected = &fixture.vector.expected[exported.get_height()];
        for field in ["state_root", "block_hash", "receipts_root"] {
            assert_eq!(exported.summary[field], expected[field]);
        }
        exported
    }

    pub(crate) fn get_height(&self) -> usize {
        self.summary["height"].as_u64().unwrap() as usize
    }

    fn create_command(&self, subcommand: &str) -> Command {
        let Self { path, summary } = self;
        let mut command = create_command(&format!("snapshot {subcommand}"));
        for field in [
            "height",
            "lineage",
            "state_root",
            "block_hash",
            "receipts_root",
        ] {
            command.arg(format!("--{}", field.replace('_', "-")));
            command.arg(summary[field].to_string().trim_matches('"'));
        }
        command.arg("--file");
        command.arg(path);
        command
    }

    /// Imports the file, and checks that the new cluster commits the vector's remaining blocks
    /// and keeps them through a restart.
    pub(crate) fn assert_import_continues(&self, layout_arguments: &str) {
        let (vector, command) = (Vector::load("dense"), self.create_command("import"));
        let mut fixture = Fixture::create_with_command(vector, command, layout_arguments);
        fixture.start_all_nodes();
        fixture.assert_height(self.get_height());
        let blocks = &fixture.vector.blocks[self.get_height()..];
        let output = run_successfully(&mut fixture.create_submit(&encode_block_file(blocks)));
        assert_eq!(parse_lines(&output).len(), blocks.len());
        for (line, height) in parse_lines(&output).iter().zip(self.get_height() + 1..) {
            fixture.vector.assert_line(line, height);
        }
        fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
        fixture.start_all_nodes();
        fixture.assert_height(fixture.vector.blocks.len());
    }
}

#[test]
fn export_under_load_with_a_dead_replica_starts_clusters_of_other_partition_counts() {
    let mut fixture = Fixture::start("dense", "--shards 2 --partitions 2 --replicas 3");
    fixture.submit_prefix(2);
    fixture.supervisor.kill_node(STATE_NODE).unwrap();
    let exported = std::thread::scope(|scope| {
        scope.spawn(|| fixture.submit_prefix(10));
        ExportedFile::export_from(&fixture)
    });
    assert!(exported.get_height() >= 2);
    exported.assert_import_continues("--shards 1 --partitions 1 --replicas 3");
    exported.assert_import_continues("--shards 1 --partitions 8");
}

#[test]
fn bad_snapshot_input_names_its_cause_and_creates_nothing() {
    let mut fixture = Fixture::start("dense", "--shards 1 --partitions 2");
    fixture.submit_prefix(3);
    let mut exported = ExportedFile::export_from(&fixture);
    run_successfully(&mut exported.create_command("verify"));
    assert_refused(&mut create_export_command(&fixture), "already exists");
    let mut overwrite = exported.create_command("import");
    assert_refused(
        overwrite.arg("--dir").arg(&fixture.cluster.directory),
        "already exists",
    );

    let target = fixture.directory.path().join("imported");
    let assert_import_refused = |exported: &ExportedFile, cause| {
        assert_refused(
            exported.create_command("import").arg("--dir").arg(&target),
            cause,
        );
        assert!(!target.exists());
    };
    let mut bytes = fs::read(&exported.path).unwrap();
    bytes[50] ^= 1;
    fs::write(&exported.path, &bytes).unwrap();
    assert_import_refused(&exported, "wrong checksum");
    exported.summary["receipts_root"] = exported.summary["block_hash"].clone();
    assert_import_refused(&exported, "the trusted receipts root is");
    exported.summary["height"] = 9.into();
    assert_import_refused(&exported, "the trusted height is 9");
    fs::write(&exported.path, &bytes[..bytes.len() / 2]).unwrap();
    assert_import_refused(&exported, "is damaged");

    fs::remove_file(&exported.path).unwrap();
    fixture.supervisor.kill_node(STATE_NODE).unwrap();
    let mut export = create_export_command(&fixture);
    assert_refused(
        export.args(["--timeout", "2s"]),
        "cannot export partition 1",
    );
    assert!(!exported.path.exists());
}

#[test]
fn export_includes_acknowledged_blocks_whose_headers_are_not_logged_yet() {
    let layout = "--shards 1 --partitions 2 --set replica.watermark_flush_delay=3s";
    let mut fixture = Fixture::start("dense", layout);
    fixture.submit_prefix(8);
    fixture.supervisor.kill_node(STATE_NODE).unwrap();
    fixture.supervisor.start_node(STATE_NODE).unwrap();
    assert_eq!(ExportedFile::export_from(&fixture).get_height(), 8);
}
