//! The feed, the export and a recovery beside nodes that still run a given-up history.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use futures::{StreamExt, future::join_all};
use kiroa_api::proto::{GetChangesRequest, state_client::StateClient};
use kiroa_client::{BlockChanges, Client, ClientError, ClientOptions};
use kiroa_config::Cluster;
use kiroa_types::NodeId;
use tokio::{
    io::{copy, copy_bidirectional, sink},
    sync::watch,
};

use super::{Files, REPLICATED, name_replica};
use crate::{
    fixture::{Fixture, Process, TIMEOUT, assert_refused, create_command, wait_until},
    proxy::create_proxied_bundle,
    snapshot::{ExportedFile, create_export_command},
    uploads::{create_cut_off_bundle, create_listener},
};

const CURRENT_REPLICAS: [NodeId; 2] = [name_replica(0, 0), name_replica(0, 1)];
const RIVAL: NodeId = name_replica(0, 2);
const COORDINATOR: NodeId = NodeId::Coordinator(0);
const SHARD: NodeId = NodeId::Shard(0);
const COMMON_HEIGHT: u64 = 3;

#[tokio::main(flavor = "current_thread")]
async fn count_changes(fixture: &Fixture, node: NodeId, start_height: u64) -> Option<usize> {
    let client = fixture.open_client();
    let mut service = StateClient::new(client.get_channel(node).unwrap());
    let response = service.get_changes(GetChangesRequest {
        start_height,
        ..Default::default()
    });
    Some(response.await.ok()?.get_ref().blocks.len())
}

fn wait_for_changes(fixture: &Fixture, node: NodeId, height: u64) {
    wait_until(&format!("{node} serves height {height}"), || {
        count_changes(fixture, node, height) > Some(0)
    });
}

/// Commits the vector up to `COMMON_HEIGHT`, and empty blocks up to `rival_height`. Then stops the
/// coordinator, and stops `CURRENT_REPLICAS` and restores their disks from before the empty blocks.
fn restore_majority(rival_height: u64, start_nodes: impl FnOnce(&mut Fixture)) -> Fixture {
    let layout = format!("{REPLICATED} --set storage.is_feed_enabled=true");
    let mut fixture = Fixture::create("dense", &layout);
    start_nodes(&mut fixture);
    fixture.submit_prefix(COMMON_HEIGHT as usize);
    for node in CURRENT_REPLICAS {
        fixture.wait_for_logged_header(node, COMMON_HEIGHT as usize);
    }
    let copies = CURRENT_REPLICAS.map(|node| (node, fixture.stop_and_read_files(node)));
    fixture.supervisor.start_nodes(CURRENT_REPLICAS).unwrap();
    fixture.submit_empty_blocks(COMMON_HEIGHT + 1..=rival_height);
    wait_for_changes(&fixture, RIVAL, rival_height);
    fixture.supervisor.kill_node(COORDINATOR).unwrap();
    for (node, files) in &copies {
        fixture.stop_and_replace_files(*node, files);
    }
    fixture
}

/// A recovered cluster, and a host that the new history was never published to.
struct TwoHistories {
    /// `RIVAL`, which still votes in the old history and has empty blocks at heights 4 to 6.
    _rival: Process,
    /// The cluster directory of that host.
    old_directory: PathBuf,
    fixture: Fixture,
}

pub(super) fn start_node_from(directory: &Path, node: NodeId) -> Process {
    let mut command = create_command(&format!("node --name {node} --dir"));
    Process(command.arg(directory).spawn().unwrap())
}

/// Returns a directory with a copy of `cluster.toml`, which shares everything else with `fixture`.
fn copy_configuration(fixture: &Fixture) -> PathBuf {
    let (original, copy) = (
        &fixture.cluster.directory,
        fixture.directory.path().join("old"),
    );
    fs::create_dir(&copy).unwrap();
    fs::copy(original.join("cluster.toml"), copy.join("cluster.toml")).unwrap();
    for name in ["credentials", "genesis.json", "data"] {
        std::os::unix::fs::symlink(original.join(name), copy.join(name)).unwrap();
    }
    copy
}

impl TwoHistories {
    /// The new history has the vector's blocks up to `current_height`.
    fn start(current_height: u64) -> Self {
        let mut old_host = None;
        let mut fixture = restore_majority(6, |fixture| {
            let directory = copy_configuration(fixture);
            old_host = Some((start_node_from(&directory, RIVAL), directory));
            fixture.supervisor.start_nodes(CURRENT_REPLICAS).unwrap();
            fixture
                .supervisor
                .start_nodes([COORDINATOR, SHARD])
                .unwrap();
            fixture.wait_until_healthy();
        });
        fixture.supervisor.start_nodes(CURRENT_REPLICAS).unwrap();
        fixture.recover_cluster(&format!("--accept-data-loss --exclude {RIVAL}"));
        fixture.cluster = Cluster::open(&fixture.cluster.directory).unwrap();
        fixture.supervisor.start_node(COORDINATOR).unwrap();
        fixture.submit_prefix(current_height as usize);
        for node in CURRENT_REPLICAS {
            wait_for_changes(&fixture, node, current_height);
        }
        wait_for_changes(&fixture, RIVAL, 6);
        let (rival, old_directory) = old_host.unwrap();
        Self {
            _rival: rival,
            old_directory,
            fixture,
        }
    }
}

fn open_client(fixture: &Fixture, timeout: Duration) -> Client {
    let options = ClientOptions {
        timeout,
        ..ClientOptions::default()
    };
    Client::open(&fixture.cluster.directory, options).unwrap()
}

/// Returns the first item of 30 feeds, each of which starts at a random replica.
#[tokio::main]
async fn read_first_blocks(
    fixture: &Fixture,
    height: u64,
    timeout: Duration,
) -> Vec<Result<BlockChanges, ClientError>> {
    let client = open_client(fixture, timeout);
    let calls = (0..30).map(async |_| {
        Box::pin(client.stream_changes(height))
            .next()
            .await
            .unwrap()
    });
    let results = tokio::time::timeout(TIMEOUT, join_all(calls)).await;
    results.expect("a feed returned neither a block nor an error")
}

#[track_caller]
fn assert_exported(fixture: &Fixture, arguments: &str, expected_height: usize) {
    let exported = ExportedFile::export_with(fixture, arguments);
    assert_eq!(exported.get_height(), expected_height);
    std::fs::remove_file(exported.path).unwrap();
}

#[track_caller]
fn assert_export_refused(fixture: &Fixture, arguments: &str, cause: &str) {
    assert_refused(
        create_export_command(fixture).args(arguments.split_whitespace()),
        cause,
    );
}

#[test]
fn feed_returns_no_given_up_block_even_if_no_current_replica_runs() {
    let mut histories = TwoHistories::start(8);
    let fixture = &mut histories.fixture;
    fixture.supervisor.kill_node(COORDINATOR).unwrap();
    for node in CURRENT_REPLICAS {
        for height in [4, 7] {
            for result in read_first_blocks(fixture, height, TIMEOUT) {
                assert!(!result.unwrap().receipts.is_empty());
            }
        }
        fixture.supervisor.kill_node(node).unwrap();
    }
    for result in read_first_blocks(fixture, 4, Duration::from_secs(5)) {
        assert!(result.is_err(), "{result:?}");
    }
}

/// The wait is long enough for the feed to ask every replica, and then to reach a timeout of 5 s.
#[tokio::main]
async fn assert_feed_waits(fixture: &Fixture, height: u64, timeout: Duration) {
    let mut feed = Box::pin(open_client(fixture, timeout).stream_changes(height));
    let result = tokio::time::timeout(Duration::from_secs(10), feed.next()).await;
    assert!(result.is_err(), "{result:?}");
}

#[test]
fn feed_waits_at_a_height_that_only_the_old_history_has() {
    let mut histories = TwoHistories::start(COMMON_HEIGHT);
    let fixture = &mut histories.fixture;
    fixture
        .supervisor
        .kill_nodes([COORDINATOR, CURRENT_REPLICAS[1]])
        .unwrap();
    assert_feed_waits(fixture, 4, TIMEOUT);
}

/// Returns a client bundle that reaches `CURRENT_REPLICAS` through a proxy. After a change of `resets`,
/// it closes each earlier connection at the client's next use, or with `is_silent` discards its bytes.
fn create_resetting_bundle(
    fixture: &Fixture,
    resets: watch::Sender<()>,
    is_silent: bool,
) -> PathBuf {
    create_proxied_bundle(
        fixture,
        &CURRENT_REPLICAS,
        move |mut inbound, mut outbound| {
            let mut resets = resets.subscribe();
            async move {
                tokio::select! {
                    biased;
                    _ = resets.changed() => match is_silent {
                        true => drop(copy(&mut inbound, &mut sink()).await),
                        false => drop(inbound.peek(&mut [0]).await),
                    },
                    _ = copy_bidirectional(&mut inbound, &mut outbound) => {}
                }
            }
        },
    )
}

#[test]
fn peers_whose_connections_broke_are_asked_on_new_ones() {
    check_feed_after_connection_loss(false);
}

#[test]
fn peers_whose_connections_are_silent_are_asked_on_new_ones() {
    check_feed_after_connection_loss(true);
}

fn check_feed_after_connection_loss(is_silent: bool) {
    let histories = TwoHistories::start(4);
    let resets = watch::Sender::new(());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let bundle = create_resetting_bundle(&histories.fixture, resets.clone(), is_silent);
        // Each feed starts at a random replica.
        let clients = [(); 16].map(|()| Client::open(&bundle, ClientOptions::default()).unwrap());
        for client in &clients {
            for node in CURRENT_REPLICAS {
                client.get_diagnostics(node, None).await.ok();
            }
        }
        resets.send_replace(());
        let mut feeds = clients.map(|client| Box::pin(client.stream_changes(4)));
        for block in join_all(feeds.iter_mut().map(StreamExt::next)).await {
            assert!(!block.unwrap().unwrap().receipts.is_empty());
        }
    });
}

#[test]
fn export_reads_only_the_history_of_its_directory_however_few_of_its_nodes_run() {
    for current_height in [3, 4] {
        let mut histories = TwoHistories::start(current_height as u64);
        let fixture = &mut histories.fixture;
        for node in [COORDINATOR, CURRENT_REPLICAS[0], CURRENT_REPLICAS[1]] {
            assert_exported(fixture, "", current_height);
            assert_exported(
                fixture,
                &format!("--height {current_height}"),
                current_height,
            );
            assert_export_refused(fixture, "--height 5", "above the committed height");
            fixture.supervisor.kill_node(node).unwrap();
        }
        fixture.supervisor.kill_node(SHARD).unwrap();
        for flags in ["", "--accept-data-loss", "--height 5"] {
            let arguments = format!("--timeout 2s {flags}");
            assert_export_refused(fixture, &arguments, "no replica of partition 0");
        }
    }
}

#[test]
fn export_beside_a_leader_reads_nothing_from_the_only_replica_that_it_reaches() {
    let histories = TwoHistories::start(4);
    let (fixture, listeners) = (&histories.fixture, CURRENT_REPLICAS.map(create_listener));
    let mut command = create_command("snapshot export --timeout 4s --dir");
    command.arg(create_cut_off_bundle(fixture, &listeners));
    command
        .arg("--file")
        .arg(fixture.directory.path().join("state.snapshot"));
    assert_refused(&mut command, "no usable answer");
}

#[test]
fn old_directory_is_neither_exported_nor_recovered_while_any_node_runs_the_new_history() {
    let mut histories = TwoHistories::start(4);
    for nodes in [&[COORDINATOR][..], &CURRENT_REPLICAS, &[SHARD]] {
        for arguments in ["snapshot export --file state.snapshot", "recover --yes"] {
            let mut command = create_command(&format!("{arguments} --accept-data-loss --dir ."));
            command.current_dir(&histories.old_directory);
            assert_refused(&mut command, "use the current cluster.toml");
        }
        histories
            .fixture
            .supervisor
            .kill_nodes(nodes.to_vec())
            .unwrap();
    }
}

#[test]
fn recover_ignores_what_the_nodes_of_the_old_history_know() {
    let mut histories = TwoHistories::start(COMMON_HEIGHT);
    let fixture = &mut histories.fixture;
    fixture.supervisor.kill_nodes(CURRENT_REPLICAS).unwrap();
    fixture.supervisor.start_node(CURRENT_REPLICAS[0]).unwrap();
    fixture.recover_cluster("");
    fixture.assert_height(COMMON_HEIGHT as usize);
    fixture.submit_prefix(4);
}

#[test]
fn old_history_neither_outranks_nor_fills_the_replicas_after_a_current_disk_is_lost() {
    for current_height in [COMMON_HEIGHT, 4] {
        let mut histories = TwoHistories::start(current_height);
        let fixture = &mut histories.fixture;
        let nodes = fixture.supervisor.list_running_nodes();
        fixture.supervisor.kill_nodes(nodes.clone()).unwrap();
        fixture.stop_and_replace_files(CURRENT_REPLICAS[1], &Files::new());
        fixture.supervisor.start_nodes(nodes).unwrap();
        fixture.wait_for_admission(CURRENT_REPLICAS[1]);
        fixture.assert_height(current_height as usize);
        fixture.submit_prefix(8);
    }
}

/// Restores or empties every disk without a recovery, so that the history id stays, and commits the
/// vector up to `current_height`. Returns the earlier disk of `RIVAL`, which ends at `rival_height`.
fn restore_every_disk(rival_height: u64, current_height: u64) -> (Fixture, Files) {
    let mut fixture = restore_majority(rival_height, Fixture::start_all_nodes);
    fixture.supervisor.kill_node(SHARD).unwrap();
    let rival_files = fixture.stop_and_read_files(RIVAL);
    fixture.stop_and_replace_files(RIVAL, &Files::new());
    fixture.start_all_nodes();
    fixture.submit_prefix(current_height as usize);
    for node in CURRENT_REPLICAS {
        wait_for_changes(&fixture, node, current_height);
    }
    (fixture, rival_files)
}

#[test]
fn feed_returns_no_block_of_a_newer_disk_that_returns_after_every_disk_was_restored() {
    let (mut fixture, rival_files) = restore_every_disk(6, COMMON_HEIGHT);
    let nodes = [COORDINATOR, CURRENT_REPLICAS[1]];
    fixture.supervisor.kill_nodes(nodes).unwrap();
    fixture.restart_with_files(RIVAL, &rival_files);
    wait_until("the newer disk is loaded", || {
        fixture.read_metric(RIVAL, "committed_height") > Some(COMMON_HEIGHT)
    });
    assert_feed_waits(&fixture, 4, TIMEOUT);
}

#[test]
fn cluster_adopts_the_blocks_of_a_newer_disk_that_returns_after_every_disk_was_restored() {
    let (mut fixture, rival_files) = restore_every_disk(6, COMMON_HEIGHT);
    fixture.restart_with_files(RIVAL, &rival_files);
    for node in CURRENT_REPLICAS {
        wait_for_changes(&fixture, node, 6);
    }
    assert_eq!(fixture.get_status()["committed_height"], 6);
}

#[test]
fn export_and_recover_refuse_two_chains_after_every_disk_was_restored() {
    // At height 300, the evidence of `RIVAL` no longer lists height 4.
    for rival_height in [6, 300] {
        let (mut fixture, rival_files) = restore_every_disk(rival_height, 4);
        fixture.supervisor.kill_node(COORDINATOR).unwrap();
        fixture.restart_with_files(RIVAL, &rival_files);
        let cause = "have committed different blocks at height 4";
        for arguments in ["", "--accept-data-loss", "--height 4", "--height 5"] {
            assert_export_refused(&fixture, arguments, cause);
        }
        assert_refused(
            &mut fixture.create_command("recover --yes --accept-data-loss"),
            cause,
        );
        for result in read_first_blocks(&fixture, 4, TIMEOUT) {
            assert!(!result.unwrap().receipts.is_empty());
        }
        assert_exported(&fixture, "--height 3", 3);
        fixture.supervisor.kill_node(RIVAL).unwrap();
        assert_exported(&fixture, "--height 4", 4);
    }
}
