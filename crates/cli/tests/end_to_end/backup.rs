//! `kiroa backup`, `kiroa restore` and `kiroa join`.

mod damage;
mod integrity;
mod join;
mod s3;
mod schedule;
mod wrong_log;

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::{Ipv4Addr, TcpStream},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::Command,
};

use kiroa_api::proto;
use kiroa_client::{Client, ClientOptions};
use kiroa_config::PortReservation;
use kiroa_storage::{TransferPiece, TransferRequest};
use kiroa_types::NodeId;
use tempfile::TempDir;

use crate::{
    fixture::{
        Fixture, Process, TIMEOUT, Vector, assert_refused, create_command, encode_block_file,
        parse_lines, run_successfully, wait_until,
    },
    snapshot::{SHORT_LOG, submit_until_truncation},
};

/// A replica sends a segment in many pieces, so that a base with a low rate has many parts.
const SMALL_PIECES: &str = "--set storage.step_bytes=256";

fn get_location(fixture: &Fixture) -> PathBuf {
    fixture.directory.path().join("backup")
}

fn create_backup_command(fixture: &Fixture, arguments: &str) -> Command {
    let mut command = fixture.create_command(&format!("backup {arguments}"));
    command.arg("--to").arg(get_location(fixture));
    command
}

/// Commits the vector's blocks up to `height`, and runs `kiroa backup --once`.
#[track_caller]
fn back_up_prefix(fixture: &Fixture, height: usize, arguments: &str) {
    fixture.submit_prefix(height);
    let output = run_successfully(create_backup_command(fixture, arguments).arg("--once"));
    assert_eq!(output, format!("backed up to height {height}\n").as_bytes());
}

fn create_restore_command(location: &Path, arguments: &str) -> Command {
    let mut command = create_command(&format!("restore {arguments}"));
    command.arg("--from").arg(location);
    command
}

/// Returns the lines of `kiroa restore --list` that name covered heights.
fn list_covered_heights(mut command: Command) -> Vec<String> {
    let output = String::from_utf8(command.arg("--list").output().unwrap().stdout).unwrap();
    let heights = output
        .lines()
        .filter_map(|line| line.strip_prefix("heights  "));
    heights.map(str::to_owned).collect()
}

fn wait_for_coverage(location: &Path, expected: &[&str]) {
    wait_until(&format!("the backup covers {expected:?}"), || {
        list_covered_heights(create_restore_command(location, "")) == expected
    });
}

/// Runs `command`, a restore or a join, and checks its result against the vector's `height`.
#[track_caller]
fn assert_creates_height(mut command: Command, height: usize) {
    let directory = TempDir::new().unwrap();
    command.args(["--json", "--partitions", "1", "--dir"]);
    let summary = parse_lines(&run_successfully(command.arg(directory.path()))).remove(0);
    for field in ["height", "state_root"] {
        assert_eq!(
            summary[field],
            Vector::load("dense").expected[height][field]
        );
    }
    assert!(!directory.path().join("state.partial").exists());
}

/// Starts the cluster, which must be at `height`, and commits the vector's later blocks.
fn assert_cluster_continues(mut fixture: Fixture, height: usize) {
    fixture.start_all_nodes();
    fixture.assert_height(height);
    let blocks = &fixture.vector.blocks;
    run_successfully(&mut fixture.create_submit(&encode_block_file(&blocks[height..])));
    fixture.assert_height(blocks.len());
}

/// Lists the files below `directory` in order; none if it is missing.
fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten();
    let mut paths = Vec::from_iter(entries.flat_map(|entry| match entry.unwrap().path() {
        path if path.is_dir() => list_files(&path),
        path => vec![path],
    }));
    paths.sort();
    paths
}

/// Adds a client with the role `backup`, and returns its bundle.
fn add_backup_client(fixture: &Fixture) -> PathBuf {
    run_successfully(&mut fixture.create_command("credentials add archive --role backup"));
    fixture.cluster.get_client_bundle("archive")
}

/// Splits the partitions and starts the children. Returns the parents.
fn start_split(fixture: &mut Fixture) -> Vec<NodeId> {
    run_successfully(&mut fixture.create_command("cluster split"));
    let (nodes, parents) = (
        fixture.list_nodes(),
        fixture.cluster.config.list_state_nodes(),
    );
    fixture.cluster = kiroa_config::Cluster::open(&fixture.cluster.directory).unwrap();
    let children = fixture
        .list_nodes()
        .into_iter()
        .filter(|it| !nodes.contains(it));
    fixture.supervisor.start_nodes(children).unwrap();
    parents
}

/// Sends an HTTP request without a body to a server on loopback, and returns the response's lines.
fn send_request(
    port: u16,
    method: &str,
    path: &str,
) -> Option<impl Iterator<Item = String> + use<>> {
    let mut stream = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).ok()?;
    stream.set_read_timeout(Some(TIMEOUT)).ok()?;
    let request =
        format!("{method} {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).ok()?;
    Some(BufReader::new(stream).lines().map_while(Result::ok))
}

/// Returns the height of the oldest block in the log of `replica`, without holding it.
#[tokio::main(flavor = "current_thread")]
pub(crate) async fn find_retained_height(fixture: &Fixture, replica: NodeId) -> Option<u64> {
    let request = TransferRequest::Blocks {
        first_height: u64::MAX,
        last_height: 0,
        should_hold_log: false,
    };
    let request = proto::GetSnapshotPieceRequest {
        payload: postcard::to_stdvec(&request).unwrap().into(),
        is_unverified_accepted: false,
    };
    let payload = fixture
        .open_client()
        .get_snapshot_piece(replica, request)
        .await
        .ok()?;
    match postcard::from_bytes(&payload).unwrap() {
        TransferPiece::Blocks {
            retained_height, ..
        } => Some(retained_height),
        piece => panic!("expected blocks, found {piece:?}"),
    }
}

fn read_metric(port: u16, name: &str) -> Option<f64> {
    let prefix = format!("kiroa_backup_{name} ");
    send_request(port, "GET", "/metrics")?.find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
}

#[test]
fn continuous_backup_outlasts_failures_and_restores_every_height_as_a_new_history() {
    let layout = "--shards 1 --partitions 2 --replicas 3 --set coordinator.pipeline_depth=3";
    let mut fixture = Fixture::start("dense", layout);
    let (bundle, location) = (add_backup_client(&fixture), get_location(&fixture));
    let start_backup = || {
        let mut command = create_command("backup --log-interval 50ms --timeout 2s --dir");
        Process(
            command
                .arg(&bundle)
                .arg("--to")
                .arg(&location)
                .spawn()
                .unwrap(),
        )
    };
    let backup = start_backup();
    wait_for_coverage(&location, &["0 to 0"]);
    fixture.submit_prefix(3);
    drop(backup);
    fixture.submit_prefix(5);

    let _backup = start_backup();
    wait_for_coverage(&location, &["0 to 5"]);
    let replicas = [0, 1].map(|partition| NodeId::State {
        partition,
        replica: 0,
    });
    fixture.supervisor.kill_nodes(replicas).unwrap();
    fixture.submit_prefix(9);
    wait_for_coverage(&location, &["0 to 9"]);
    fixture
        .supervisor
        .kill_nodes(fixture.supervisor.list_running_nodes())
        .unwrap();

    for height in 0..9 {
        assert_creates_height(
            create_restore_command(&location, &format!("--height {height}")),
            height,
        );
    }
    let command = create_restore_command(&location, "");
    let restored =
        Fixture::create_with_command(Vector::load("dense"), command, "--shards 1 --partitions 4");
    let config = &restored.cluster.config;
    assert_ne!(config.history_id, fixture.cluster.config.history_id);
    assert_eq!(config.tuning, fixture.cluster.config.tuning);
    assert!(restored.cluster.get_client_bundle("archive").exists());
    assert_cluster_continues(restored, 9);
}

#[test]
fn killed_base_resumes_at_a_later_height_and_restores_the_heights_between_its_segments() {
    let fixture = Fixture::start(
        "dense",
        &format!("--shards 1 --partitions 2 {SMALL_PIECES}"),
    );
    let location = get_location(&fixture);
    let list_parts = || {
        let mut paths = list_files(&location.join("segments"));
        paths.retain(|path| !path.to_str().unwrap().contains('#'));
        Vec::from_iter(
            paths
                .into_iter()
                .map(|path| (path.metadata().unwrap().ino(), path)),
        )
    };
    let mut parts = Vec::new();
    for height in [2, 5] {
        fixture.submit_prefix(height);
        let mut command = create_backup_command(&fixture, "--max-base-rate 300");
        let backup = Process(command.spawn().unwrap());
        wait_until("the base has further parts", || {
            list_parts().len() >= parts.len() + 2
        });
        drop(backup);
        assert!(list_parts().starts_with(&parts));
        parts = list_parts();
    }
    let mut restore = create_restore_command(&location, "");
    assert_refused(
        restore
            .arg("--dir")
            .arg(fixture.directory.path().join("new")),
        "has no complete base",
    );
    // What a kill during a write leaves.
    let staged_path = location.join("log/000000000005-000000000006#1");
    fs::write(&staged_path, "KIROA").unwrap();

    back_up_prefix(&fixture, 8, "");
    assert!(list_parts().starts_with(&parts) && !staged_path.exists());
    back_up_prefix(&fixture, 10, "");
    for height in [2, 3, 5, 7, 8, 10] {
        assert_creates_height(
            create_restore_command(&location, &format!("--height {height}")),
            height,
        );
    }
}

#[test]
fn retention_keeps_the_last_expired_base_and_deletes_what_precedes_it() {
    let fixture = Fixture::start("dense", "--shards 1 --partitions 1");
    let location = get_location(&fixture);
    let list_names = |prefix: &str| {
        let paths = list_files(&location.join(prefix)).into_iter();
        Vec::from_iter(paths.map(|it| it.strip_prefix(&location).unwrap().display().to_string()))
    };
    for (height, arguments) in [(1, ""), (2, ""), (4, "--base-interval 0s"), (6, "")] {
        back_up_prefix(&fixture, height, arguments);
    }
    assert_eq!(
        list_names("bases"),
        ["bases/000000000001", "bases/000000000004"]
    );
    wait_for_coverage(&location, &["1 to 6"]);

    back_up_prefix(&fixture, 7, "--retention 0s");
    assert_eq!(list_names("bases"), ["bases/000000000004"]);
    assert!(
        list_names("segments")
            .iter()
            .all(|it| it.starts_with("segments/000000000004/"))
    );
    wait_for_coverage(&location, &["2 to 7"]);
    for height in [2, 7] {
        assert_creates_height(
            create_restore_command(&location, &format!("--height {height}")),
            height,
        );
    }
    let mut restore = create_restore_command(&location, "--height 1");
    let directory = fixture.directory.path().join("new");
    assert_refused(
        restore.arg("--dir").arg(&directory),
        "does not have height 1: it covers heights 2 to 7",
    );
    assert!(!directory.exists());
}

#[test]
fn metrics_show_a_gap_and_an_age_that_grows_until_the_cluster_returns() {
    let mut fixture = Fixture::start("dense", &format!("--shards 1 --partitions 1 {SHORT_LOG}"));
    let location = get_location(&fixture);
    back_up_prefix(&fixture, 1, "");
    // A restart ends the backup's hold on the log.
    let replica = NodeId::State {
        partition: 0,
        replica: 0,
    };
    fixture.supervisor.restart_node(replica).unwrap();
    submit_until_truncation(&fixture);

    let reservation = PortReservation::new(1).unwrap();
    let port = reservation.base_port;
    let arguments = format!("--log-interval 50ms --timeout 1s --metrics-address 127.0.0.1:{port}");
    let _backup = Process(create_backup_command(&fixture, &arguments).spawn().unwrap());
    wait_until("the height is 10", || {
        read_metric(port, "height") == Some(10.0)
    });
    assert_eq!(read_metric(port, "gaps_total"), Some(1.0));
    wait_for_coverage(&location, &["1 to 1", "10 to 10"]);
    assert_creates_height(create_restore_command(&location, "--height 1"), 1);

    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    let mut age = 0.0;
    wait_until("the age grows", || {
        age = read_metric(port, "age_seconds").unwrap();
        age > 3.0 && read_metric(port, "errors_total") > Some(0.0)
    });
    fixture.start_all_nodes();
    wait_until("the age falls", || {
        read_metric(port, "age_seconds").unwrap() < age
    });
}

#[test]
fn backup_saves_the_last_blocks_of_a_cluster_without_a_coordinator() {
    let mut fixture = Fixture::start("dense", "--shards 1 --partitions 2");
    back_up_prefix(&fixture, 1, "");
    // A replica logs the header of a block no later than the next block.
    fixture.submit_prefix(6);
    fixture
        .supervisor
        .kill_node(NodeId::Coordinator(0))
        .unwrap();
    let location = get_location(&fixture);
    let _backup = Process(
        create_backup_command(&fixture, "--log-interval 50ms")
            .spawn()
            .unwrap(),
    );
    wait_until("height 5 is covered", || {
        let heights = list_covered_heights(create_restore_command(&location, ""));
        heights == ["1 to 5"] || heights == ["1 to 6"]
    });
    assert_creates_height(create_restore_command(&location, "--height 5"), 5);
}

#[test]
fn backups_follow_a_split_whether_they_run_during_it_or_return_after_it() {
    let mut fixture = Fixture::start("dense", "--shards 1 --partitions 1");
    let (bundle, running_location) = (
        add_backup_client(&fixture),
        fixture.directory.path().join("running"),
    );
    back_up_prefix(&fixture, 1, "");
    let mut command = create_command("backup --log-interval 50ms --timeout 2s --dir");
    let _backup = Process(
        command
            .arg(&bundle)
            .arg("--to")
            .arg(&running_location)
            .spawn()
            .unwrap(),
    );
    wait_for_coverage(&running_location, &["1 to 1"]);
    (2..=4).for_each(|height| fixture.submit_prefix(height));

    start_split(&mut fixture);
    // The bundle still names the parent.
    wait_until("the children have taken over", || {
        let result = tokio::runtime::Runtime::new()
            .unwrap()
            .block_on(async { fixture.open_client().get_status().await });
        result.is_ok_and(|(_, status)| status.is_active && status.partitions.len() == 2)
    });
    fixture.submit_prefix(7);
    wait_for_coverage(&running_location, &["1 to 7"]);

    run_successfully(&mut fixture.create_command("cluster wait --timeout 120s"));
    back_up_prefix(&fixture, 9, "--base-interval 0s");
    for (location, height) in [
        (&running_location, 7),
        (&get_location(&fixture), 2),
        (&get_location(&fixture), 9),
    ] {
        assert_creates_height(
            create_restore_command(location, &format!("--height {height}")),
            height,
        );
    }
}

#[test]
fn base_continues_from_the_children_without_waiting_for_the_parents_of_a_split() {
    let mut fixture = Fixture::start(
        "dense",
        &format!("--shards 1 --partitions 1 {SMALL_PIECES}"),
    );
    let location = get_location(&fixture);
    // Only a failed request can reveal the split, and the timeout would outlast the test.
    let arguments = "--once --log-interval 1h --timeout 1h --max-base-rate 8000";
    let mut backup = Process(create_backup_command(&fixture, arguments).spawn().unwrap());
    wait_until("the base has a part", || {
        !list_files(&location.join("segments")).is_empty()
    });
    let pid = rustix::process::Pid::from_child(&backup.0);
    rustix::process::kill_process(pid, rustix::process::Signal::STOP).unwrap();

    let parents = start_split(&mut fixture);
    run_successfully(&mut fixture.create_command("cluster wait --timeout 120s"));
    fixture.supervisor.kill_nodes(parents).unwrap();
    fixture.submit_prefix(3);
    rustix::process::kill_process(pid, rustix::process::Signal::CONT).unwrap();
    wait_until("the backup has ended", || {
        backup.0.try_wait().unwrap().is_some()
    });
    assert!(backup.0.wait().unwrap().success());
    assert_creates_height(create_restore_command(&location, "--height 0"), 0);
}

#[test]
fn backup_never_asks_a_parent_for_the_blocks_of_a_child() {
    let mut fixture = Fixture::create("dense", "--shards 1 --partitions 2 --replicas 3");
    for node in fixture.list_nodes() {
        let result = (fixture.supervisor).start_node_with(node, &["--enable-fault-control"]);
        result.unwrap();
    }
    fixture.wait_until_healthy();
    back_up_prefix(&fixture, 1, "");
    (2..=4).for_each(|height| fixture.submit_prefix(height));
    let (nodes, parent) = (fixture.list_nodes(), "state-1-0".parse().unwrap());
    wait_until("the parent has the blocks", || {
        fixture.read_metric(parent, "durable_height") == Some(4)
    });
    let runtime = tokio::runtime::Runtime::new().unwrap();
    run_successfully(&mut fixture.create_command("cluster split"));
    fixture.cluster = kiroa_config::Cluster::open(&fixture.cluster.directory).unwrap();
    wait_until("the parent has applied the revision", || {
        fixture.read_metric(parent, "config_revision") == Some(fixture.cluster.config.revision)
    });
    fixture.submit_prefix(5);
    wait_until("the parent follows the leader", || {
        fixture.read_metric(parent, "durable_height") == Some(5)
    });
    let (children, nodes) = (
        fixture
            .list_nodes()
            .into_iter()
            .filter(move |it| !nodes.contains(it)),
        fixture.list_nodes(),
    );
    // The parent misses its retirement, but still answers clients.
    wait_until("the parent is cut off", || {
        let call = async {
            fixture
                .open_client()
                .block_peers(parent, &nodes, &nodes)
                .await
        };
        runtime.block_on(call).is_ok()
    });
    fixture.supervisor.start_nodes(children).unwrap();
    wait_until("the children have taken over", || {
        let result = runtime.block_on(async { fixture.open_client().get_status().await });
        result.is_ok_and(|(_, status)| status.is_active && status.partitions.len() == 4)
    });
    back_up_prefix(&fixture, 5, "--base-interval 0s");
    assert_creates_height(
        create_restore_command(&get_location(&fixture), "--height 4"),
        4,
    );
}

#[test]
fn log_continues_while_a_base_waits_for_its_rate() {
    let fixture = Fixture::start("dense", "--shards 1 --partitions 1");
    let location = get_location(&fixture);
    let mut command = create_backup_command(&fixture, "--log-interval 50ms --max-base-rate 1");
    let _backup = Process(command.spawn().unwrap());
    wait_until("the base has a part", || {
        !list_files(&location.join("segments")).is_empty()
    });
    fixture.submit_prefix(1);
    wait_until("the log has the block", || {
        location.join("log/000000000000-000000000001").exists()
    });
}

#[test]
fn base_is_completed_without_a_coordinator() {
    let mut fixture = Fixture::start("dense", "--shards 1 --partitions 2");
    back_up_prefix(&fixture, 2, "");
    fixture
        .supervisor
        .kill_node(NodeId::Coordinator(0))
        .unwrap();
    let location = get_location(&fixture);
    // What a kill before the first part leaves.
    for prefix in ["bases", "segments"] {
        fs::remove_dir_all(location.join(prefix)).unwrap();
    }
    let _backup = Process(create_backup_command(&fixture, "").spawn().unwrap());
    wait_for_coverage(&location, &["2 to 2"]);
    assert_creates_height(create_restore_command(&location, "--height 2"), 2);
}

#[test]
fn status_and_backup_learn_of_a_moved_coordinator() {
    let mut fixture = Fixture::start("dense", "--shards 1 --partitions 1");
    let bundle = add_backup_client(&fixture);
    let earlier_bundle = fixture.directory.path().join("earlier");
    run_successfully(
        Command::new("cp")
            .arg("-aL")
            .args([&bundle, &earlier_bundle]),
    );
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    run_successfully(&mut fixture.create_command("cluster move coordinator-0 --host 127.0.0.2"));
    fixture.cluster = kiroa_config::Cluster::open(&fixture.cluster.directory).unwrap();
    fixture.start_all_nodes();
    fixture.submit_prefix(2);
    wait_until("the status is shown", || {
        let output = create_command("status --dir").arg(&earlier_bundle).output();
        output.unwrap().status.success()
    });
    let mut command = create_command("backup --once --dir");
    run_successfully(
        command
            .arg(&earlier_bundle)
            .arg("--to")
            .arg(get_location(&fixture)),
    );
    wait_for_coverage(&get_location(&fixture), &["2 to 2"]);
}

#[test]
fn backup_and_join_wait_for_a_partition_that_is_down() {
    let mut fixture = Fixture::start("dense", "--shards 1 --partitions 2");
    fixture.submit_prefix(3);
    let header_hash = fixture.get_status()["header_hash"].clone();
    let mut join = create_command("join --timeout 120s --trusted-header-hash");
    join.args([header_hash.as_str().unwrap(), "--validator"])
        .arg(&fixture.cluster.directory);
    let mut backup = create_backup_command(&fixture, "--once --timeout 120s");
    let nodes = [
        NodeId::Coordinator(0),
        NodeId::State {
            partition: 1,
            replica: 0,
        },
    ];
    fixture.supervisor.kill_nodes(nodes).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| assert_creates_height(join, 3));
        scope.spawn(|| run_successfully(&mut backup));
        // The length of the outage. A command that is still starting by then passes too.
        std::thread::sleep(std::time::Duration::from_secs(2));
        fixture.supervisor.start_nodes(nodes).unwrap();
    });
    wait_for_coverage(&get_location(&fixture), &["3 to 3"]);
}

#[test]
fn backup_stops_once_its_directory_names_another_history() {
    let fixture = Fixture::start("dense", "--shards 1 --partitions 1");
    let mut command = create_backup_command(&fixture, "--log-interval 50ms --timeout 2s");
    std::thread::scope(|scope| {
        scope.spawn(|| {
            wait_for_coverage(&get_location(&fixture), &["0 to 0"]);
            let mut editor = kiroa_config::ClusterEditor::open(&fixture.cluster.directory).unwrap();
            editor.start_history(kiroa_types::HistoryId(kiroa_types::Hash([7; 32])), 0);
            editor.commit_changes().unwrap();
        });
        assert_refused(
            &mut command,
            "each history needs a backup location of its own",
        );
    });
}

#[tokio::test]
async fn backup_role_reads_the_state_but_changes_nothing() {
    let fixture = Fixture::start("dense", "--shards 1 --partitions 1");
    let bundle = add_backup_client(&fixture);
    assert_eq!(list_files(&bundle.join("credentials")).len(), 3);
    let mut export = create_command("snapshot export --dir");
    export.arg(&bundle).arg("--file");
    run_successfully(export.arg(fixture.directory.path().join("state.snapshot")));

    let client = Client::open(&bundle, ClientOptions::default()).unwrap();
    let replica = NodeId::State {
        partition: 0,
        replica: 0,
    };
    let channel = client.get_channel(replica).unwrap();
    let mut service = proto::state_client::StateClient::new(channel);
    let status = service
        .recover(proto::RecoverRequest::default())
        .await
        .unwrap_err();
    assert!(
        status.message().contains("not the backup credentials"),
        "{status}"
    );
    let mut submit = create_command("submit --dir");
    submit.arg(&bundle).arg("--blocks");
    assert_refused(
        submit.arg(fixture.vector.directory.join("blocks.bin")),
        "admin",
    );
    fixture.assert_height(0);

    fixture.remove_admin_key();
    assert_refused(&mut create_backup_command(&fixture, ""), "--role backup");
}

#[test]
fn backup_of_format_1_is_restored() {
    let vector = Vector::load("tiny");
    let location = vector.directory.join("../../backup-v1");
    for height in 0..=vector.blocks.len() {
        let directory = TempDir::new().unwrap();
        let mut command = create_restore_command(&location, &format!("--json --height {height}"));
        let summary = parse_lines(&run_successfully(
            command.arg("--dir").arg(directory.path()),
        ));
        assert_eq!(
            summary[0]["state_root"],
            vector.expected[height]["state_root"]
        );
    }
}
