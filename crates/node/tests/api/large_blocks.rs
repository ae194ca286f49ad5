//! Blocks of a custom runtime whose few bytes declare millions of accesses.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::StreamExt;
use kiroa_client::{Client, ClientOptions};
use kiroa_config::{Tuning, build_topology};
use kiroa_node::NodeOptions;
use kiroa_types::{
    AccessMode, AccessSets, Block, BlockContext, Hash, Runtime, TransactionState, encode_batch,
    limits::MAX_BLOCK_ACCESSES,
};

use crate::cluster::TestCluster;

/// Only a hung test reaches it.
const TIMEOUT: Duration = Duration::from_secs(600);

/// A transaction is `first_index u32, stride u32, access_count u32`. It writes 64 bytes to the key
/// of each index.
struct RangeWriter;

fn parse_transaction(bytes: &[u8]) -> [u32; 3] {
    std::array::from_fn(|index| u32::from_le_bytes(bytes.as_chunks().0[index]))
}

impl Runtime for RangeWriter {
    fn name(&self) -> &str {
        "range-writer"
    }

    fn declare_accesses(&self, _: &BlockContext, transactions: &[&[u8]], sets: &mut AccessSets) {
        for transaction in transactions {
            let [first_index, stride, access_count] = parse_transaction(transaction);
            let mut key = Hash::ZERO;
            for offset in 0..access_count {
                if offset == 0 || stride > 0 {
                    key = Hash::digest(&(first_index + stride * offset).to_le_bytes());
                }
                sets.push_access(key, AccessMode::Write);
            }
            sets.end_transaction();
        }
    }

    fn verify_transactions(&self, transactions: &[&[u8]]) -> Vec<bool> {
        vec![true; transactions.len()]
    }

    fn execute_transaction(
        &self,
        _: &BlockContext,
        transaction: &[u8],
        _: bool,
        state: &mut TransactionState<'_>,
    ) -> u8 {
        for slot in 0..parse_transaction(transaction)[2] {
            state.write_value(slot as usize, &[7; 64]);
        }
        0
    }
}

/// Returns a block of independent transactions that declare `access_count` accesses in all.
fn create_block(height: u64, stride: u32, access_count: usize) -> Block {
    const TRANSACTION_ACCESSES: usize = 1000;
    let encode_transaction = |first_index: usize| {
        let count = TRANSACTION_ACCESSES.min(access_count - first_index);
        [first_index as u32, stride, count as u32]
            .map(u32::to_le_bytes)
            .concat()
    };
    let indexes = (0..access_count).step_by(TRANSACTION_ACCESSES);
    let transactions = Vec::from_iter(indexes.map(encode_transaction));
    let context = BlockContext {
        height,
        fee_recipient: [0; 32],
    };
    Block::from_batches(context, &[encode_batch(&transactions)]).unwrap()
}

/// Returns a healthy cluster, and a client whose timeout allows for these blocks.
async fn start_cluster(shard_count: u16, replica_count: u16) -> (TestCluster, Client) {
    let topology = build_topology(1, shard_count, 1, replica_count).unwrap();
    let mut tuning = Tuning::default();
    tuning
        .apply_assignment("storage.is_feed_enabled=true")
        .unwrap();
    let runtime = Arc::new(RangeWriter);
    let cluster =
        TestCluster::start_runtime(runtime, topology, NodeOptions::default(), tuning).await;
    let options = ClientOptions {
        timeout: TIMEOUT,
        ..ClientOptions::default()
    };
    let client = Client::open(&cluster.cluster.directory, options).unwrap();
    wait_until_healthy(&client).await;
    (cluster, client)
}

async fn wait_until_healthy(client: &Client) {
    let shard_count = client.topology().shard_count;
    let poll_status = async {
        while !(client.get_status().await).is_ok_and(|it| it.1.is_healthy(shard_count)) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll_status).await.unwrap();
}

#[tokio::test]
async fn block_that_changes_over_256_mebibytes_commits_and_reaches_a_lagging_replica_and_the_feed()
{
    const KEY_COUNT: usize = (256 << 20) / 97 + 10_000;
    let (mut cluster, client) = start_cluster(1, 3).await;
    let lagging = "state-0-2".parse().unwrap();
    cluster.stop_node(lagging).await;
    let block = create_block(1, 1, KEY_COUNT);
    let result = client.commit_block(block).await.unwrap();
    let changes = pin!(client.stream_changes(1)).next().await;
    let changes = changes.unwrap().unwrap();
    assert_eq!(
        (changes.header, changes.records.len()),
        (result.header, KEY_COUNT)
    );
    cluster.start_node(lagging);
    wait_until_healthy(&client).await;
}

#[tokio::test]
async fn every_layout_refuses_the_same_number_of_accesses() {
    for shard_count in [1, 3] {
        let (_cluster, client) = start_cluster(shard_count, 1).await;
        let commit_block = |count| client.commit_block(create_block(1, 0, count));
        let error = commit_block(MAX_BLOCK_ACCESSES + 1).await.unwrap_err();
        let expected = "16777217 accesses, above the limit of 16777216";
        assert!(error.to_string().contains(expected), "{error}");
        commit_block(MAX_BLOCK_ACCESSES).await.unwrap();
    }
}
