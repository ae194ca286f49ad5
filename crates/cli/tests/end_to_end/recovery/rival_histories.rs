//! The feed and the export beside a replica whose given-up history had a recovery of its own.

use std::time::{Duration, Instant};

use futures::{StreamExt, future::join_all, stream::select_all};
use kiroa_api::proto::{GetChangesRequest, state_client::StateClient};
use kiroa_client::{BlockChanges, Client, ClientError, ClientOptions};
use kiroa_types::NodeId;
use tokio::{
    io::{copy, copy_bidirectional, sink},
    net::{TcpListener, TcpStream},
    sync::watch,
};

use super::{REPLICATED, name_replica};
use crate::{
    fixture::{Fixture, TIMEOUT, assert_refused, create_command, wait_until},
    snapshot::{ExportedFile, create_export_command},
    uploads::{create_cut_off_bundle, create_listener},
};

/// A member of the quorums of both histories.
const RESTORED: NodeId = name_replica(0, 0);
const CURRENT: NodeId = name_replica(0, 1);
const RIVAL: NodeId = name_replica(0, 2);
const REPLICAS: [NodeId; 3] = [RESTORED, CURRENT, RIVAL];
const COMMON_HEIGHT: u64 = 3;

/// The epoch of the given-up history, relative to that of the current one.
#[derive(Clone, Copy, PartialEq)]
enum RivalEpoch {
    Earlier,
    /// As after a recovery on a coordinator whose clock was behind.
    Later,
    /// No recovery lies between the two epochs.
    Equal,
}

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

/// Starts only the replicas, with `--trust-disk`. Above `COMMON_HEIGHT`, `RIVAL` has empty blocks
/// up to `rival_height`, and the others have the vector's blocks up to `current_height`.
fn start_with_two_histories(
    rival_epoch: RivalEpoch,
    current_height: u64,
    rival_height: u64,
) -> Fixture {
    let layout = format!("{REPLICATED} --set storage.is_feed_enabled=true");
    let mut fixture = Fixture::start("dense", &layout);
    fixture.submit_prefix(COMMON_HEIGHT as usize);
    for node in REPLICAS {
        fixture.wait_for_logged_header(node, COMMON_HEIGHT as usize);
    }
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    let copies = REPLICAS.map(|node| (node, fixture.stop_and_read_files(node)));
    let mut histories = [
        (vec![RIVAL], CURRENT, rival_height),
        (vec![RESTORED, CURRENT], RIVAL, current_height),
    ];
    if rival_epoch == RivalEpoch::Later {
        histories.reverse();
    }
    let mut disks = Vec::new();
    for (nodes, missing_node, height) in histories {
        for (node, files) in &copies {
            fixture.stop_and_replace_files(*node, files);
        }
        match rival_epoch {
            RivalEpoch::Equal => fixture.start_all_nodes(),
            _ => fixture.recover_without_replica(missing_node),
        }
        match missing_node {
            RIVAL => fixture.submit_prefix(height as usize),
            _ => fixture.submit_empty_blocks(COMMON_HEIGHT + 1..=height),
        }
        for &node in &nodes {
            wait_for_changes(&fixture, node, height);
        }
        fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
        disks.extend(
            (nodes.into_iter()).map(|node| (node, fixture.stop_and_read_files(node), height)),
        );
    }
    for (node, files, height) in disks {
        fixture.stop_and_replace_files(node, &files);
        let arguments = ["--trust-disk", "--enable-fault-control"];
        fixture
            .supervisor
            .start_node_with(node, &arguments)
            .unwrap();
        wait_for_changes(&fixture, node, height);
    }
    fixture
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
fn feed_follows_the_majority_of_two_recovered_histories_and_fails_without_one() {
    for rival_epoch in [RivalEpoch::Later, RivalEpoch::Earlier] {
        let mut fixture = start_with_two_histories(rival_epoch, 8, 6);
        for result in read_first_blocks(&fixture, 4, TIMEOUT) {
            assert!(!result.unwrap().receipts.is_empty());
        }
        fixture.supervisor.kill_node(CURRENT).unwrap();
        // `RIVAL` answers without blocks at height 7.
        for height in [4, 7] {
            for result in read_first_blocks(&fixture, height, Duration::from_secs(5)) {
                assert!(
                    matches!(result, Err(ClientError::Timeout { .. })),
                    "{result:?}"
                );
            }
        }
    }
}

/// Forwards each connection of `listener` to `port`. After a change of `resets`, it closes each
/// earlier connection at the client's next use, or with `is_silent` discards its bytes.
async fn run_resetting_proxy(
    listener: std::net::TcpListener,
    port: u16,
    resets: watch::Sender<()>,
    is_silent: bool,
) -> std::io::Result<()> {
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    loop {
        let mut inbound = listener.accept().await?.0;
        let mut outbound = TcpStream::connect(("127.0.0.1", port)).await?;
        let mut resets = resets.subscribe();
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = resets.changed() => match is_silent {
                    true => drop(copy(&mut inbound, &mut sink()).await),
                    false => drop(inbound.peek(&mut [0]).await),
                },
                _ = copy_bidirectional(&mut inbound, &mut outbound) => {}
            }
        });
    }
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
    let fixture = start_with_two_histories(RivalEpoch::Earlier, 4, 6);
    let listeners = [RESTORED, CURRENT].map(create_listener);
    let (bundle, resets) = (
        create_cut_off_bundle(&fixture, &listeners),
        watch::Sender::new(()),
    );
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        for (node, listener) in listeners {
            let port = fixture.cluster.config.nodes[&node].port;
            tokio::spawn(run_resetting_proxy(
                listener,
                port,
                resets.clone(),
                is_silent,
            ));
        }
        // Each feed starts at a random replica.
        let clients = [(); 16].map(|()| Client::open(&bundle, ClientOptions::default()).unwrap());
        for client in &clients {
            for node in [RESTORED, CURRENT] {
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
fn client_and_connection_timeouts_do_not_shorten_the_wait_for_peers() {
    let layout = "--shards 1 --partitions 1 --replicas 3 --set storage.is_feed_enabled=true";
    let fixture = Fixture::start("tiny", layout);
    fixture.submit_prefix(1);
    wait_for_changes(&fixture, RIVAL, 1);
    for node in [RESTORED, CURRENT] {
        fixture.supervisor.pause_node(node).unwrap();
    }
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let started_at = Instant::now();
        // Each feed starts at a random replica, and has connections of its own.
        let feeds = (0..10)
            .map(|_| Box::pin(open_client(&fixture, Duration::from_secs(2)).stream_changes(1)));
        let has_block = select_all(feeds).any(async |result| result.is_ok());
        assert!(tokio::time::timeout(TIMEOUT, has_block).await.unwrap());
        let duration = started_at.elapsed();
        assert!(duration >= Duration::from_secs(5), "{duration:?}");
    });
}

#[test]
fn export_of_one_of_two_recovered_histories_needs_a_majority_or_a_common_height() {
    for rival_epoch in [RivalEpoch::Later, RivalEpoch::Earlier] {
        // At height 300, the evidence of `RIVAL` no longer lists `COMMON_HEIGHT`.
        for (current_height, rival_height) in [(3, 6), (4, 300)] {
            let mut fixture = start_with_two_histories(rival_epoch, current_height, rival_height);
            if rival_epoch == RivalEpoch::Earlier {
                for arguments in ["", &format!("--height {current_height}")] {
                    assert_exported(&fixture, arguments, current_height as usize);
                }
                fixture.supervisor.kill_node(CURRENT).unwrap();
            }
            for arguments in ["", "--height 4"] {
                assert_export_refused(&fixture, arguments, "follow different recoveries");
            }
            assert_exported(&fixture, "--height 3", 3);
        }
    }
}

#[test]
fn export_compares_the_lineages_of_replicas_with_equal_epochs() {
    for rival_height in [6, 300] {
        let mut fixture = start_with_two_histories(RivalEpoch::Equal, 4, rival_height);
        for arguments in ["", "--height 4", "--height 5"] {
            assert_export_refused(&fixture, arguments, "another committed block at height 4");
        }
        // The error does not name `--accept-data-loss`, which conflicts with `--height`.
        assert_export_refused(&fixture, "--height 4", "left out\n");
        assert_exported(&fixture, "--height 3", 3);
        fixture.supervisor.kill_node(RIVAL).unwrap();
        assert_exported(&fixture, "--height 4", 4);
    }
}

/// Starts a leader of the current history, which ends at height 4. It does not reach `RIVAL`.
fn start_with_leader() -> Fixture {
    let mut fixture = start_with_two_histories(RivalEpoch::Earlier, 4, 6);
    let (runtime, nodes) = (
        tokio::runtime::Runtime::new().unwrap(),
        fixture.list_nodes(),
    );
    wait_until("the replica is cut off", || {
        let call = async {
            fixture
                .open_client()
                .block_peers(RIVAL, &nodes, &nodes)
                .await
        };
        runtime.block_on(call).is_ok()
    });
    fixture
        .supervisor
        .start_nodes([NodeId::Coordinator(0), NodeId::Shard(0)])
        .unwrap();
    fixture.assert_height(4);
    fixture
}

#[test]
fn export_beside_a_leader_leaves_out_a_cut_off_replica_with_given_up_blocks() {
    let fixture = start_with_leader();
    for arguments in ["", "--height 4"] {
        assert_exported(&fixture, arguments, 4);
    }
}

#[test]
fn export_reads_nothing_from_a_rival_that_answers_only_after_the_survey() {
    let fixture = start_with_leader();
    // The export reaches the leader, but no current replica.
    let listeners = [RESTORED, CURRENT].map(create_listener);
    let mut command = create_command("snapshot export --timeout 12s --dir");
    command.arg(create_cut_off_bundle(&fixture, &listeners));
    command
        .arg("--file")
        .arg(fixture.directory.path().join("state.snapshot"));
    fixture.supervisor.pause_node(RIVAL).unwrap();
    let export = std::thread::spawn(move || command.output().unwrap());
    std::thread::sleep(Duration::from_secs(3));
    fixture.supervisor.resume_node(RIVAL).unwrap();
    let output = export.join().unwrap();
    assert!(!output.status.success(), "the export has given-up blocks");
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("no usable answer"),
        "{output:?}"
    );
}

#[test]
fn feed_passes_over_a_given_up_history_with_an_equal_epoch() {
    // At height 300, `RIVAL` has the header of height 4 only on its disk.
    let mut fixture = start_with_two_histories(RivalEpoch::Equal, 4, 300);
    for result in read_first_blocks(&fixture, 4, TIMEOUT) {
        assert!(
            !result.unwrap().receipts.is_empty(),
            "the feed has a given-up block"
        );
    }
    fixture.supervisor.kill_node(CURRENT).unwrap();
    for result in read_first_blocks(&fixture, 4, Duration::from_secs(5)) {
        assert!(
            matches!(result, Err(ClientError::Timeout { .. })),
            "{result:?}"
        );
    }
    assert_feed_waits(&fixture, 6, TIMEOUT);
}

/// The wait is long enough for the feed to ask every replica, and then to reach a timeout of 5 s.
#[tokio::main]
async fn assert_feed_waits(fixture: &Fixture, height: u64, timeout: Duration) {
    let mut feed = Box::pin(open_client(fixture, timeout).stream_changes(height));
    let result = tokio::time::timeout(Duration::from_secs(10), feed.next()).await;
    assert!(result.is_err(), "{result:?}");
}

#[test]
fn feed_and_export_leave_out_a_given_up_continuation_with_an_equal_epoch() {
    let mut fixture = start_with_two_histories(RivalEpoch::Equal, COMMON_HEIGHT, 6);
    for arguments in ["", "--accept-data-loss", "--height 4"] {
        assert_export_refused(&fixture, arguments, "a majority of its partition lacks");
    }
    assert_exported(&fixture, "--height 3", 3);
    assert_feed_waits(&fixture, 4, TIMEOUT);
    fixture.supervisor.kill_node(RIVAL).unwrap();
    assert_exported(&fixture, "", 3);
}

#[test]
fn refusal_of_a_given_up_height_does_not_end_the_wait_for_it() {
    let mut fixture = Fixture::create("tiny", "--shards 1 --partitions 1 --replicas 3");
    let copies = [RESTORED, CURRENT].map(|node| (node, fixture.stop_and_read_files(node)));
    fixture.start_all_nodes();
    fixture.submit_prefix(1);
    // `RIVAL` refuses height 1, because the feed is disabled.
    fixture.wait_for_logged_header(RIVAL, 1);
    fixture
        .supervisor
        .kill_node(NodeId::Coordinator(0))
        .unwrap();
    for (node, files) in copies {
        fixture.stop_and_replace_files(node, &files);
        fixture
            .supervisor
            .start_node_with(node, &["--trust-disk"])
            .unwrap();
        wait_until("the replica answers", || {
            count_changes(&fixture, node, 1) == Some(0)
        });
    }
    assert_feed_waits(&fixture, 1, Duration::from_secs(5));
}

/// A known issue; see docs/known-issues.md.
#[test]
#[should_panic(expected = "follow different recoveries")]
fn export_without_a_majority_passes_over_a_disk_that_lags_since_an_earlier_recovery() {
    let mut fixture = start_with_two_histories(RivalEpoch::Earlier, 6, COMMON_HEIGHT);
    fixture.supervisor.kill_node(CURRENT).unwrap();
    let output = create_export_command(&fixture).output().unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
}

/// A known issue; see docs/known-issues.md.
#[test]
#[should_panic(expected = "the export has given-up blocks")]
fn export_without_a_majority_leaves_out_a_given_up_continuation_with_an_equal_epoch() {
    let mut fixture = start_with_two_histories(RivalEpoch::Equal, COMMON_HEIGHT, 6);
    fixture.supervisor.kill_node(CURRENT).unwrap();
    let output = create_export_command(&fixture).output().unwrap();
    for summary in crate::fixture::parse_lines(&output.stdout) {
        assert_eq!(
            summary["height"], COMMON_HEIGHT,
            "the export has given-up blocks"
        );
    }
}
