//! `kiroa snapshot`: backup and repartitioning.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use futures::StreamExt;
use kiroa_api::proto::GetSnapshotPieceRequest;
use kiroa_client::{Client, ClientOptions};
use kiroa_config::Cluster;
use kiroa_storage::{TransferPiece, TransferRequest};
use kiroa_types::NodeId;
use serde_json::Value;

use crate::fixture::{
    Fixture, POLL_INTERVAL, Vector, assert_refused, create_command, encode_block_file, parse_lines,
    run_successfully, wait_until,
};

const STATE_NODE: NodeId = NodeId::State {
    partition: 1,
    replica: 0,
};

/// The log is truncated after every few blocks.
pub(crate) const SHORT_LOG: &str = "--set storage.retained_block_count=1 \
    --set storage.min_checkpoint_log_bytes=1 --set storage.checkpoint_log_percent=0 \
    --set storage.log_segment_bytes=4096";

pub(crate) struct ExportedFile {
    pub(crate) path: PathBuf,
    summary: Value,
}

pub(crate) fn create_export_command(fixture: &Fixture) -> Command {
    let mut command = create_command("snapshot export --json --dir");
    command.arg(&fixture.cluster.directory).arg("--file");
    command.arg(fixture.directory.path().join("state.snapshot"));
    command
}

impl ExportedFile {
    pub(crate) fn export_from(fixture: &Fixture) -> Self {
        Self::export_with(fixture, "")
    }

    pub(crate) fn export_with(fixture: &Fixture, arguments: &str) -> Self {
        let mut command = create_export_command(fixture);
        command.args(arguments.split_whitespace());
        let exported = Self {
            path: fixture.directory.path().join("state.snapshot"),
            summary: parse_lines(&run_successfully(&mut command)).remove(0),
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

    pub(crate) fn create_command(&self, subcommand: &str) -> Command {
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
        // Only a header file has the schedule.
        if subcommand.starts_with("import") {
            command.args(["--rules", "1"]);
        }
        command.arg("--file");
        command.arg(path);
        command
    }

    /// Imports the file, and checks that the new cluster commits the vector's remaining blocks
    /// and keeps them through a restart.
    pub(crate) fn assert_import_continues(&self, layout_arguments: &str) {
        let (vector, command) = (Vector::load("dense"), self.create_command("import"));
        self.assert_cluster_continues(Fixture::create_with_command(
            vector,
            command,
            layout_arguments,
        ));
    }

    fn assert_cluster_continues(&self, mut fixture: Fixture) {
        fixture.start_all_nodes();
        fixture.assert_height(self.get_height());
        // The file starts below the snapshot, whose own block is only compared.
        let blocks = &fixture.vector.blocks;
        let output = run_successfully(&mut fixture.create_submit(&encode_block_file(blocks)));
        assert_eq!(
            parse_lines(&output).len(),
            blocks.len() + 1 - self.get_height()
        );
        for (line, height) in parse_lines(&output).iter().zip(self.get_height()..) {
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

/// Follows "Back up" and "Restore" in docs/operations.md, with one name used twice.
#[test]
fn repeated_backup_keeps_the_first_one_and_its_runtime_is_restored() {
    let fixture = Fixture::start("dense", "--shards 1 --partitions 2");
    fixture.submit_prefix(3);
    let mut config = fixture.cluster.config.clone();
    config.runtime = "custom-rules".to_owned();
    fs::write(
        fixture.cluster.directory.join("cluster.toml"),
        config.to_toml(),
    )
    .unwrap();
    let create_command = |arguments: &str| {
        let mut command = create_command(&format!("snapshot {arguments}"));
        command.current_dir(fixture.directory.path());
        command
    };
    let files = "--file backup.snapshot --header backup.json";
    run_successfully(&mut create_command(&format!(
        "export --dir cluster {files}"
    )));
    fixture.submit_prefix(4);
    for files in [files, "--file backup.snapshot --header new.json"] {
        let mut command = create_command(&format!("export --dir cluster {files}"));
        assert_refused(
            &mut command,
            "already exists; an export never overwrites a file",
        );
    }
    assert!(!fixture.directory.path().join("new.json").exists());

    let import = format!("import --dir restored {files}");
    let mut command = create_command(&format!("{import} --runtime kiroa-ledger"));
    assert_refused(&mut command, "has runtime \"custom-rules\"");
    assert_refused(
        &mut create_command("verify --file backup.snapshot --height 3"),
        "--lineage",
    );
    run_successfully(&mut create_command(&import));
    let restored = Cluster::open(fixture.directory.path().join("restored"))
        .unwrap()
        .config;
    assert_eq!(
        (&*restored.runtime, restored.base.version.height),
        ("custom-rules", 3)
    );
}

/// Follows "Repartition" in docs/operations.md.
#[test]
fn restore_starts_a_new_history_with_the_tuning_and_the_added_clients() {
    let tuning = "--set storage.is_feed_enabled=true --set storage.retained_block_count=77 \
        --set coordinator.halt_height=4";
    let fixture = Fixture::start("dense", &format!("--shards 1 --partitions 1 {tuning}"));
    fixture.submit_prefix(3);
    for step in [
        "add indexer --role query",
        "add former --role query",
        "revoke former",
    ] {
        run_successfully(&mut fixture.create_command(&format!("credentials {step}")));
    }
    let header_path = fixture.directory.path().join("header.json");
    let exported =
        ExportedFile::export_with(&fixture, &format!("--header {}", header_path.display()));
    let create_import = |flags: &str| {
        let mut command = create_command(&format!("snapshot import {flags} --file"));
        command
            .arg(&exported.path)
            .arg("--header")
            .arg(&header_path);
        command
    };
    let mut import_without_file = exported.create_command("import");
    import_without_file
        .arg("--settings-from")
        .arg(&fixture.cluster.directory);
    let layout = "--shards 1 --partitions 2 --set storage.retained_block_count=99";
    for command in [create_import(""), import_without_file] {
        let mut restored = Fixture::create_with_command(Vector::load("dense"), command, layout);
        let config = &restored.cluster.config;
        assert_ne!(config.history_id, fixture.cluster.config.history_id);
        assert!(
            config
                .tuning
                .format_assignments()
                .contains("retained_block_count=99")
        );
        assert!(!config.credentials.contains_key("former"));
        restored.start_all_nodes();
        let blocks = encode_block_file(&restored.vector.blocks[3..5]);
        run_successfully(&mut restored.create_submit(&blocks));
        let bundle = restored.cluster.get_client_bundle("indexer");
        let block = tokio::runtime::Runtime::new().unwrap().block_on(async {
            let indexer = Client::open(&bundle, ClientOptions::default()).unwrap();
            Box::pin(indexer.stream_changes(4)).next().await.unwrap()
        });
        assert_eq!(block.unwrap().header.version.height, 4);
    }
    let import = create_import("--default-settings");
    let restored = Fixture::create_with_command(Vector::load("dense"), import, layout);
    let config = &restored.cluster.config;
    assert!(!config.tuning.format_assignments().contains("feed"));
    assert!(!config.credentials.contains_key("indexer"));

    // An import that cannot create the clients leaves no cluster without them.
    let header = fs::read_to_string(&header_path).unwrap();
    fs::write(&header_path, header.replace("indexer", "Indexer")).unwrap();
    let directory = fixture.directory.path().join("refused");
    assert_refused(
        create_import("").arg("--dir").arg(&directory),
        "the client name \"Indexer\"",
    );
    assert!(!directory.join("cluster.toml").exists());
}

#[test]
fn format_1_without_the_records_of_the_ledger_needs_a_stated_runtime() {
    let path =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../storage/tests/fixtures/snapshot-v1.bin");
    let header = kiroa_storage::Snapshot::open(&path).unwrap().get_header();
    let mut summary = serde_json::to_value(header).unwrap();
    summary["height"] = header.version.height.into();
    summary["lineage"] = header.version.lineage.to_string().into();
    let directory = tempfile::tempdir().unwrap();
    let mut command = ExportedFile { path, summary }.create_command("import");
    assert_refused(command.arg("--dir").arg(directory.path()), "pass --runtime");
    run_successfully(command.args(["--runtime", "custom-rules"]));
    assert_eq!(
        Cluster::open(directory.path()).unwrap().config.runtime,
        "custom-rules"
    );
}

/// Follows "Back up and restore a large state" in docs/operations.md.
#[test]
fn partition_files_of_an_earlier_height_are_restored_together_and_separately() {
    let fixture = Fixture::start("dense", "--shards 1 --partitions 4");
    fixture.submit_prefix(6);
    let exported = std::thread::scope(|scope| {
        scope.spawn(|| fixture.submit_prefix(10));
        ExportedFile::export_with(&fixture, "--split --height 2 --partition 0,3")
    });
    assert_eq!(exported.get_height(), 2);
    assert_refused(
        &mut exported.create_command("verify"),
        "lacks partitions [1, 2]",
    );
    let (vector, command) = (
        Vector::load("dense"),
        exported.create_command("import --partial"),
    );
    let restored = Fixture::create_with_command(vector, command, "--shards 1 --partitions 4");
    assert_refused(
        &mut restored.create_command("node --name state-1-0"),
        "base.snapshot",
    );

    ExportedFile::export_with(&fixture, "--split --height 2 --partition 1,2");
    for partition in [1, 2] {
        let node = NodeId::State {
            partition,
            replica: 0,
        };
        let path = restored
            .cluster
            .get_data_directory(node)
            .join("base.snapshot");
        fs::copy(
            exported
                .path
                .join(format!("partition-{partition}.snapshot")),
            path,
        )
        .unwrap();
    }
    exported.assert_cluster_continues(restored);
    exported.assert_import_continues("--shards 1 --partitions 2 --replicas 3");
}

/// Commits 10 blocks, and waits until no replica retains block 2. A successful export cannot test
/// that, because it holds the log and so prevents the truncation.
pub(crate) fn submit_until_truncation(fixture: &Fixture) {
    // Pipelined blocks could share a log frame, which `SHORT_LOG` retains as a whole.
    (1..=10).for_each(|height| fixture.submit_prefix(height));
    for node in fixture.cluster.config.topology.list_state_nodes() {
        wait_until("the log is truncated", || {
            crate::backup::find_retained_height(fixture, node) > Some(2)
        });
    }
}

#[test]
fn failed_split_export_leaves_no_directory() {
    let fixture = Fixture::start("dense", "--shards 1 --partitions 1");
    let mut command = create_export_command(&fixture);
    command.args(["--split", "--height", "1"]);
    assert_refused(&mut command, "above the committed height 0");
    assert!(!fixture.directory.path().join("state.snapshot").exists());
}

#[test]
fn export_fails_at_once_without_permission_or_for_a_height_that_is_not_retained() {
    let fixture = Fixture::start("dense", &format!("--shards 1 --partitions 1 {SHORT_LOG}"));
    submit_until_truncation(&fixture);
    // Waiting for this timeout would fail the test.
    let create_command = |arguments: &str| {
        let mut command = create_export_command(&fixture);
        command
            .args(["--timeout", "1h"])
            .args(arguments.split_whitespace());
        command
    };
    assert_refused(
        &mut create_command("--height 11"),
        "above the committed height 10",
    );
    assert_refused(
        &mut create_command("--height 0"),
        "height 0 is not retained",
    );
    fixture.remove_admin_key();
    assert_refused(&mut create_command(""), "admin");
}

#[test]
fn lowest_height_that_an_export_names_can_be_exported() {
    let mut fixture = Fixture::start("dense", &format!("--shards 1 --partitions 2 {SHORT_LOG}"));
    // Only partition 0 loads the longer retention.
    let mut config = fixture.cluster.config.clone();
    (config
        .tuning
        .apply_assignment("storage.retained_block_count=5"))
    .unwrap();
    fs::write(
        fixture.cluster.directory.join("cluster.toml"),
        config.to_toml(),
    )
    .unwrap();
    let node = "state-0-0".parse().unwrap();
    fixture.supervisor.restart_node(node).unwrap();
    submit_until_truncation(&fixture);
    // Returns the height in the refusal, or `None` if the export succeeds.
    let export_with = |flags: &str| {
        let directory = tempfile::TempDir::new().unwrap();
        let mut command = create_command(&format!("snapshot export --file state {flags} --dir"));
        let command = command
            .arg(&fixture.cluster.directory)
            .current_dir(&directory);
        let output = command.output().unwrap();
        let log = String::from_utf8(output.stderr).unwrap();
        (!output.status.success()).then(|| {
            let (_, number) = log.rsplit_once("the lowest is ").expect(&log);
            number.trim().parse::<u64>().expect(&log)
        })
    };
    let export_height = |height: u64| export_with(&format!("--height {height}"));
    // Partition 0 retains block 6. An export would hold the log, so none may precede this wait.
    wait_until("partition 1 has truncated block 6", || {
        crate::backup::find_retained_height(&fixture, "state-1-0".parse().unwrap()) > Some(6)
    });
    let [first, second] =
        [0, 1].map(|it| export_with(&format!("--height 0 --split --partition {it}")));
    assert!(first.is_some() && first < second, "{first:?}, {second:?}");
    let named_height = export_height(0).unwrap();
    // Only a further truncation explains a second refusal.
    assert!(export_height(named_height).is_none() || export_height(0) > Some(named_height));
}

/// Follows "Go back from a wrong block" in docs/operations.md.
#[test]
fn halted_cluster_stops_at_its_height_and_exports_an_earlier_one() {
    let mut fixture = Fixture::start("dense", "--shards 2 --partitions 2 --coordinators 2");
    fixture.submit_prefix(3);
    let set_halt_height = |fixture: &mut Fixture, height: Option<u64>| {
        let mut config = fixture.cluster.config.clone();
        if let Some(height) = height {
            let assignment = format!("coordinator.halt_height={height}");
            config.tuning.apply_assignment(&assignment).unwrap();
        }
        fs::write(
            fixture.cluster.directory.join("cluster.toml"),
            config.to_toml(),
        )
        .unwrap();
        for index in 0..2 {
            fixture
                .supervisor
                .restart_node(NodeId::Coordinator(index))
                .unwrap();
        }
    };
    set_halt_height(&mut fixture, Some(7));
    let mut submit = fixture.create_submit(&encode_block_file(&fixture.vector.blocks));
    let output = assert_refused(&mut submit, "no block above height 7");
    assert_eq!(parse_lines(&output.stdout).len(), 7);
    let output = assert_refused(&mut fixture.create_command("status --json"), "halt_height");
    assert_eq!(parse_lines(&output.stdout)[0]["committed_height"], 7);

    let exported = ExportedFile::export_with(&fixture, "--height 4");
    assert_eq!(exported.get_height(), 4);
    exported.assert_import_continues("--shards 1 --partitions 2");

    set_halt_height(&mut fixture, None);
    fixture.submit_prefix(fixture.vector.blocks.len());
}

/// C8. Only one replica has the divergence at first, and the operator then goes back.
#[test]
fn stored_divergence_stops_commits_and_the_height_below_it_can_be_exported() {
    let mut fixture = Fixture::start("dense", "--shards 1 --partitions 2 --replicas 3");
    fixture.submit_prefix(4);
    fixture.supervisor.kill_node(STATE_NODE).unwrap();
    let disk = kiroa_storage::FileDisk::open(fixture.cluster.get_data_directory(STATE_NODE));
    let (height, detail) = (4, "two outputs differ".to_owned());
    kiroa_storage::store_divergence(
        std::sync::Arc::new(disk.unwrap()),
        fixture.cluster.config.cluster_id,
        kiroa_types::Divergence { height, detail },
    )
    .unwrap();
    fixture.supervisor.start_node(STATE_NODE).unwrap();
    let replicas = Vec::from_iter(fixture.cluster.config.topology.list_state_nodes());
    wait_until("every replica has stored the divergence", || {
        let mut directories = (replicas.iter()).map(|&it| fixture.cluster.get_data_directory(it));
        directories.all(|directory| directory.join("divergence").exists())
    });
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    fs::remove_dir_all(fixture.cluster.get_data_directory(STATE_NODE)).unwrap();
    fixture
        .supervisor
        .start_nodes(fixture.list_nodes())
        .unwrap();
    let mut submit = fixture.create_submit(&encode_block_file(&fixture.vector.blocks));
    let output = assert_refused(&mut submit, "height 4: two outputs differ");
    assert!(parse_lines(&output.stdout).len() <= 4);
    wait_until("the refilled replica has the divergence", || {
        (fixture
            .cluster
            .get_data_directory(STATE_NODE)
            .join("divergence"))
        .exists()
    });
    wait_until("a leader answers for the undisputed blocks", || {
        let output = fixture
            .create_command("receipts --height 3")
            .output()
            .unwrap();
        output.status.success()
    });
    let exported = ExportedFile::export_with(&fixture, "--height 3");
    assert_eq!(exported.get_height(), 3);
    exported.assert_import_continues("--shards 1 --partitions 2");
}

/// Every segment with a record is then as large, for the limit, as one with millions of them.
#[test]
fn segments_above_the_message_limit_reach_a_replaced_replica_and_an_export() {
    let layout = "--shards 1 --partitions 2 --replicas 3 --set storage.max_piece_bytes=40";
    let mut fixture = Fixture::start("dense", layout);
    fixture.submit_prefix(4);
    fixture.supervisor.kill_node(STATE_NODE).unwrap();
    fs::remove_dir_all(fixture.cluster.get_data_directory(STATE_NODE)).unwrap();
    fixture.supervisor.start_node(STATE_NODE).unwrap();
    fixture.submit_prefix(8);
    wait_until("the replica has copied the state", || {
        let log = fs::read_to_string(fixture.supervisor.get_log_path(STATE_NODE).unwrap());
        log.unwrap().matches("admitted as a voting replica").count() == 2
    });
    ExportedFile::export_from(&fixture).assert_import_continues("--shards 1 --partitions 1");
}

/// Starts a cluster whose replicas 0 stay at height 2 while the others commit up to height 10.
#[tokio::main(flavor = "current_thread")]
async fn start_with_lagging_replicas(settings: &str) -> Fixture {
    let layout = format!("--shards 1 --partitions 2 --replicas 3 {settings}");
    let mut fixture = Fixture::create("dense", &layout);
    let (client, nodes) = (fixture.open_client(), fixture.list_nodes());
    for &node in &nodes {
        (fixture
            .supervisor
            .start_node_with(node, &["--enable-fault-control"]))
        .unwrap();
    }
    fixture.wait_until_healthy();
    fixture.submit_prefix(2);
    for partition in 0..2 {
        let node = NodeId::State {
            partition,
            replica: 0,
        };
        while client
            .block_peers(node, &nodes, &nodes)
            .await
            .is_err_and(|it| it.is_retryable())
        {}
    }
    (3..=10).for_each(|height| fixture.submit_prefix(height));
    let payload = postcard::to_stdvec(&TransferRequest::Headers { first_height: 10 }).unwrap();
    let request = GetSnapshotPieceRequest {
        payload: payload.into(),
        is_unverified_accepted: false,
    };
    let has_header = |payload: &[u8]| matches!(postcard::from_bytes(payload), Ok(TransferPiece::Headers { headers, .. }) if !headers.is_empty());
    for partition in 0..2 {
        let node = NodeId::State {
            partition,
            replica: 2,
        };
        while !(client.get_snapshot_piece(node, request.clone()).await)
            .is_ok_and(|it| has_header(&it))
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    fixture
}

#[test]
fn export_beside_lagging_voters_reaches_the_height_of_a_restarted_replica() {
    let mut fixture = start_with_lagging_replicas(SHORT_LOG);
    let replicas = [(0, 1), (0, 2), (1, 1), (1, 2)]
        .map(|(partition, replica)| NodeId::State { partition, replica });
    fixture
        .supervisor
        .kill_node(NodeId::Coordinator(0))
        .unwrap();
    fixture.supervisor.kill_nodes(replicas).unwrap();
    for node in replicas {
        fixture.supervisor.start_node(node).unwrap();
    }
    assert_eq!(ExportedFile::export_from(&fixture).get_height(), 10);
    fs::remove_file(fixture.directory.path().join("state.snapshot")).unwrap();
    // The restarts end the isolation of the lagging voters, which the election needs.
    for partition in 0..2 {
        let node = NodeId::State {
            partition,
            replica: 0,
        };
        fixture.supervisor.restart_node(node).unwrap();
    }
    fixture
        .supervisor
        .start_node(NodeId::Coordinator(0))
        .unwrap();
    crate::fixture::run_successfully(&mut fixture.create_command("status --wait 120s"));
    assert_eq!(ExportedFile::export_from(&fixture).get_height(), 10);
}

#[test]
fn export_leaves_lagging_replicas_with_and_without_a_coordinator() {
    for settings in [SHORT_LOG, "--set storage.max_piece_bytes=40"] {
        let mut fixture = start_with_lagging_replicas(settings);
        let assert_height = |fixture: &Fixture, arguments: &str| {
            let exported = ExportedFile::export_with(fixture, arguments);
            assert_eq!(exported.get_height(), 10, "{settings} {arguments}");
            fs::remove_file(exported.path).unwrap();
        };
        assert_height(&fixture, "");
        assert_height(&fixture, "--height 10");
        fixture
            .supervisor
            .kill_node(NodeId::Coordinator(0))
            .unwrap();
        assert_height(&fixture, "");
        // A restarted coordinator without a quorum is no evidence of a lower height.
        let replicas = [0, 1].map(|partition| NodeId::State {
            partition,
            replica: 1,
        });
        fixture.supervisor.kill_nodes(replicas).unwrap();
        fixture
            .supervisor
            .start_node(NodeId::Coordinator(0))
            .unwrap();
        assert_height(&fixture, "");
    }
}

#[test]
fn killed_export_leaves_no_file() {
    let fixture = Fixture::create("dense", "--shards 1 --partitions 2");
    for (arguments, file_count) in [("", 2), ("--split", 3)] {
        let directory = tempfile::TempDir::new().unwrap();
        // No node runs, so the export waits with its files open.
        let mut command = create_command("snapshot export --timeout 1h --header header.json");
        command.args(arguments.split_whitespace()).arg("--dir");
        command
            .arg(&fixture.cluster.directory)
            .args(["--file", "state"]);
        let export = crate::fixture::Process(command.current_dir(&directory).spawn().unwrap());
        wait_until("the export has created its files", || {
            let descriptors = fs::read_dir(format!("/proc/{}/fd", export.0.id())).unwrap();
            let paths = descriptors.filter_map(|it| fs::read_link(it.ok()?.path()).ok());
            let paths = paths.filter(|path| path.starts_with(&directory));
            paths.collect::<std::collections::BTreeSet<_>>().len() >= file_count
        });
        drop(export);
        fs::remove_dir(directory.path().join("state")).ok();
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
    }
}
