//! The change feed of the client library.

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, StreamExt, TryStreamExt, future::join_all};
use kiroa_client::{ApiError, BlockChanges, Client, ClientError, ClientOptions};
use kiroa_ledger::{Genesis, Ledger};
use kiroa_reference::Reference;
use kiroa_types::{NodeId, Value};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{
    fixture::{Fixture, Vector, create_command, run_successfully},
    proxy::create_proxied_bundle,
};

const CLUSTER: &str = "--shards 2 --partitions 2 --replicas 3 --set storage.is_feed_enabled=true";

/// P1: after each block, the genesis with the changes so far is the reference's state.
pub(crate) fn assert_reference_states(fixture: &Fixture, blocks: &[BlockChanges]) {
    let genesis = Genesis::load(fixture.cluster.get_genesis_path()).unwrap();
    let mut reference = Reference::new(Arc::new(Ledger), &genesis);
    let mut records = BTreeMap::from_iter(reference.list_records());
    assert_eq!(blocks.len(), fixture.vector.blocks.len());
    for (changes, block) in blocks.iter().zip(&fixture.vector.blocks) {
        // The pattern of docs/feed.md, which names every field.
        let BlockChanges {
            header,
            receipts,
            records: changed_records,
        } = changes;
        assert_eq!(
            receipts[..],
            reference.execute_block(block).unwrap().statuses[..]
        );
        assert_eq!(header, reference.header());
        for (key, value) in changed_records {
            let value = Value::new(value).unwrap();
            assert_ne!(records.insert(*key, value).unwrap_or_default(), value);
        }
        records.retain(|_, value| !value.is_absent());
        assert!(records == BTreeMap::from_iter(reference.list_records()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn feed_reproduces_every_state_while_each_replica_fails_in_turn() {
    let mut fixture = Fixture::start("dense", CLUSTER);
    let client = fixture.open_client();
    let mut feed = Box::pin(client.stream_changes(1));
    let (mut blocks, block_count) = (Vec::new(), fixture.vector.blocks.len());
    for (replica, height) in [(0, 3), (1, 6), (2, block_count)] {
        let node = NodeId::State {
            partition: 0,
            replica,
        };
        fixture.supervisor.kill_node(node).unwrap();
        fixture.submit_prefix(height);
        while blocks.len() < height {
            blocks.push(feed.next().await.unwrap().unwrap());
        }
        fixture.supervisor.start_node(node).unwrap();
        fixture.wait_until_healthy();
    }
    assert_reference_states(&fixture, &blocks);

    // The feed needs no coordinator, and survives a restart.
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    fixture.start_all_nodes();
    fixture
        .supervisor
        .kill_node(NodeId::Coordinator(0))
        .unwrap();
    let replayed: Vec<_> = client
        .stream_changes(1)
        .take(block_count)
        .try_collect()
        .await
        .unwrap();
    assert!(replayed == blocks);

    // The genesis is not a block, and an error does not advance the stream.
    for result in client.stream_changes(0).take(2).collect::<Vec<_>>().await {
        assert!(matches!(
            result,
            Err(ClientError::Api(ApiError::NotRetained { height: 0 }))
        ));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn feed_passes_a_silent_replica_and_takes_its_silence_for_no_refusal() {
    let fixture = Fixture::start("tiny", CLUSTER);
    fixture.submit_prefix(1);
    let options = ClientOptions {
        timeout: Duration::from_secs(5),
        ..ClientOptions::default()
    };
    let client = Client::open(&fixture.cluster.directory, options).unwrap();
    for partition in 0..2 {
        let node = NodeId::State {
            partition,
            replica: 0,
        };
        fixture.supervisor.pause_node(node).unwrap();
    }
    let read_block = async |height| {
        Box::pin(client.stream_changes(height))
            .next()
            .await
            .unwrap()
    };
    // Each feed starts at a random replica.
    let (results, refusal) = tokio::join!(join_all((0..20).map(|_| read_block(1))), read_block(0));
    for result in results {
        assert_eq!(result.unwrap().header.version.height, 1);
    }
    assert!(
        matches!(refusal, Err(ClientError::Timeout { .. })),
        "{refusal:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_answers_of_a_lagging_replica_do_not_hide_a_refusal() {
    let mut fixture = Fixture::create("tiny", "--shards 1 --partitions 1 --replicas 3");
    let nodes = fixture.list_nodes();
    for &node in &nodes {
        let flags = ["--enable-fault-control"];
        fixture.supervisor.start_node_with(node, &flags).unwrap();
    }
    fixture.wait_until_healthy();
    let (admin, node) = (fixture.open_client(), "state-0-2".parse().unwrap());
    while admin.block_peers(node, &nodes, &[]).await.is_err() {}
    (1..=3).for_each(|height| fixture.submit_prefix(height));
    let options = ClientOptions {
        timeout: Duration::from_secs(5),
        ..ClientOptions::default()
    };
    let client = Client::open(&fixture.cluster.directory, options).unwrap();
    // The other replicas refuse height 1, because the feed is disabled.
    let mut feed = Box::pin(client.stream_changes(1));
    let result = tokio::time::timeout(Duration::from_secs(40), feed.next()).await;
    assert!(
        matches!(result, Ok(Some(Err(ClientError::Timeout { .. })))),
        "{result:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn feed_continues_while_every_replica_gets_another_name() {
    let flags = "--shards 1 --partitions 1 --set storage.is_feed_enabled=true";
    let mut fixture = Fixture::start("tiny", flags);
    let client = fixture.open_client();
    let mut feed = Box::pin(client.stream_changes(1));
    let changes = [
        "update",
        "move state-0-0",
        "set-replicas 3",
        "move state-0-1",
        "add-spare 0",
    ];
    for (change, block) in changes.into_iter().zip(fixture.vector.blocks.clone()) {
        for arguments in [change, "wait --timeout 120s"] {
            let mut command = create_command("cluster --dir");
            command.arg(&fixture.cluster.directory);
            let output = run_successfully(command.args(arguments.split(' ')));
            let output = String::from_utf8(output).unwrap();
            let new_nodes = output.lines().filter_map(|name| name.parse().ok());
            fixture.supervisor.start_nodes(new_nodes).unwrap();
        }
        let header = client.commit_block(block).await.unwrap().header;
        assert_eq!(feed.next().await.unwrap().unwrap().header, header);
    }
    // The spare has no state, and must not turn the refusal into a timeout.
    let result = Box::pin(client.stream_changes(0)).next().await.unwrap();
    assert!(
        matches!(result, Err(ClientError::Api(ApiError::NotRetained { .. }))),
        "{result:?}"
    );
}

/// Starts a cluster, and commits the blocks that `kiroa generate` writes for `block_flags`.
fn start_with_blocks(replica_count: u16, block_flags: &str) -> Fixture {
    start_layout_with_blocks(
        &format!("--partitions 1 --replicas {replica_count}"),
        block_flags,
    )
}

fn start_layout_with_blocks(init_flags: &str, block_flags: &str) -> Fixture {
    let layout = format!("--shards 1 {init_flags} --set storage.is_feed_enabled=true");
    let directory = TempDir::new().unwrap();
    let files = "--genesis genesis.json --blocks blocks.bin";
    let mut generate = create_command(&format!("generate {files} --accounts 10000 {block_flags}"));
    run_successfully(generate.current_dir(&directory));
    let genesis_path = directory.path().join("genesis.json");
    let mut fixture = Fixture::create_with_genesis(Vector::load("tiny"), &genesis_path, &layout);
    fixture.start_all_nodes();
    let block_file = fs::read(directory.path().join("blocks.bin")).unwrap();
    run_successfully(&mut fixture.create_submit(&block_file));
    fixture
}

/// Returns a client bundle that gets the responses of `state-0-0` at 100 KB/s. `max_byte_count` is
/// the most that one connection has returned.
fn create_slow_bundle(fixture: &Fixture, max_byte_count: Arc<AtomicUsize>) -> PathBuf {
    let nodes = ["state-0-0".parse().unwrap()];
    create_proxied_bundle(fixture, &nodes, move |inbound, outbound| {
        let (mut requests, mut client) = inbound.into_split();
        let (mut responses, mut node) = outbound.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut requests, &mut node).await });
        let max_byte_count = max_byte_count.clone();
        async move {
            let (mut buffer, mut byte_count) = ([0; 8192], 0);
            while let Ok(length @ 1..) = responses.read(&mut buffer).await
                && client.write_all(&buffer[..length]).await.is_ok()
            {
                byte_count += length;
                max_byte_count.fetch_max(byte_count, Relaxed);
                tokio::time::sleep(Duration::from_micros(10 * length as u64)).await;
            }
        }
    })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn feed_returns_a_block_whose_transfer_outlasts_the_timeout() {
    let fixture = start_with_blocks(1, "--block-count 2 --transactions 20000");
    let options = ClientOptions {
        timeout: Duration::from_secs(5),
        ..ClientOptions::default()
    };
    let slow_client = Client::open(create_slow_bundle(&fixture, Arc::default()), options).unwrap();
    let read_block = async |client: Client| {
        let mut feed = Box::pin(client.stream_changes(1));
        feed.next().await.unwrap().unwrap()
    };
    let expected_block = read_block(fixture.open_client()).await;
    let byte_count = count_record_bytes(&expected_block);
    assert!(byte_count > 500_000, "{byte_count}");
    assert!(read_block(slow_client).await == expected_block);
}

fn count_record_bytes(block: &BlockChanges) -> usize {
    block
        .records
        .iter()
        .map(|(_, value)| 33 + value.len())
        .sum()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn subscriber_with_a_backlog_leaves_a_slow_replica() {
    let fixture = start_with_blocks(3, "--block-count 200 --transactions 200");
    let slow_byte_count = Arc::<AtomicUsize>::default();
    let bundle = create_slow_bundle(&fixture, slow_byte_count.clone());
    // Each feed starts at a random replica.
    let feeds = (0..12).map(async |_| {
        let client = Client::open(&bundle, ClientOptions::default()).unwrap();
        let blocks = client.stream_changes(1).take(200);
        blocks
            .fold(0, async |sum, block| {
                sum + count_record_bytes(&block.unwrap())
            })
            .await
    });
    let byte_count = join_all(feeds).await[0];
    assert!(
        slow_byte_count.load(Relaxed) < byte_count,
        "{slow_byte_count:?} of {byte_count}"
    );
}

/// An answer has about 8 blocks, and those of different partitions end at different heights.
#[tokio::test]
async fn partitions_share_the_round_trips_of_a_backlog() {
    let init_flags = "--partitions 16 --replicas 1 --set storage.step_bytes=10000";
    let fixture = start_layout_with_blocks(init_flags, "--block-count 100 --transactions 100");
    let (mut feed, mut wait_count) = (Box::pin(fixture.open_client().stream_changes(1)), 0);
    for _ in 0..100 {
        let block = match feed.next().now_or_never() {
            Some(block) => block,
            None => {
                wait_count += 1;
                feed.next().await
            }
        };
        block.unwrap().unwrap();
    }
    assert!(wait_count < 30, "{wait_count}");
}
