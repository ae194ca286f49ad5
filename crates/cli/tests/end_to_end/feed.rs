//! The change feed of the client library.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, future::join_all};
use kiroa_client::{ApiError, BlockChanges, Client, ClientError, ClientOptions};
use kiroa_ledger::{Genesis, Ledger};
use kiroa_reference::Reference;
use kiroa_types::{NodeId, Value};

use crate::fixture::Fixture;

const CLUSTER: &str = "--shards 2 --partitions 2 --replicas 3 --set storage.is_feed_enabled=true";

/// P1: after each block, the genesis with the changes so far is the reference's state.
fn assert_reference_states(fixture: &Fixture, blocks: &[BlockChanges]) {
    let genesis = Genesis::load(fixture.cluster.get_genesis_path()).unwrap();
    let mut reference = Reference::new(Arc::new(Ledger), &genesis);
    let mut records = BTreeMap::from_iter(reference.list_records());
    assert_eq!(blocks.len(), fixture.vector.blocks.len());
    for (changes, block) in blocks.iter().zip(&fixture.vector.blocks) {
        reference.execute_block(block).unwrap();
        assert_eq!(&changes.header, reference.header());
        for (key, value) in &changes.records {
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
    let mut fixture = Fixture::start("tiny", "--shards 1 --partitions 1 --replicas 3");
    let node = NodeId::State {
        partition: 0,
        replica: 2,
    };
    fixture.supervisor.kill_node(node).unwrap();
    (1..=3).for_each(|height| fixture.submit_prefix(height));
    fixture
        .supervisor
        .kill_node(NodeId::Coordinator(0))
        .unwrap();
    fixture
        .supervisor
        .start_node_with(node, &["--trust-disk"])
        .unwrap();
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
