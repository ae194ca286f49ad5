//! Blocks of a custom runtime whose few bytes declare millions of accesses.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use futures::StreamExt;
use kiroa_client::{Client, ClientOptions};
use kiroa_config::{Cluster, ClusterSpec, PortReservation, build_topology};
use kiroa_node::{Node, NodeOptions, create_cluster};
use kiroa_types::{
    AccessMode, AccessSets, Block, BlockContext, Hash, NodeId, Runtime, TransactionState,
    encode_batch, limits::MAX_BLOCK_ACCESSES,
};
use tempfile::TempDir;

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

struct TestCluster {
    client: Client,
    nodes: BTreeMap<NodeId, Node>,
    cluster: Cluster,
    _directory: TempDir,
    _ports: PortReservation,
}

impl TestCluster {
    async fn start(shard_count: u16, replica_count: u16) -> Self {
        let topology = build_topology(1, shard_count, 1, replica_count).unwrap();
        let ports = PortReservation::new(topology.list_nodes().count()).unwrap();
        let directory = TempDir::new().unwrap();
        let root = kiroa_reference::compute_genesis_root(&BTreeMap::new());
        let mut spec = ClusterSpec::new(&RangeWriter, topology, ports.base_port, root);
        (spec.tuning.apply_assignment("storage.is_feed_enabled=true")).unwrap();
        let cluster = create_cluster(directory.path(), &spec).unwrap();
        let options = ClientOptions {
            timeout: TIMEOUT,
            ..ClientOptions::default()
        };
        let mut started = Self {
            client: Client::open(directory.path(), options).unwrap(),
            nodes: BTreeMap::new(),
            cluster,
            _directory: directory,
            _ports: ports,
        };
        topology
            .list_nodes()
            .for_each(|node| started.start_node(node));
        started.wait_until_healthy().await;
        started
    }

    fn start_node(&mut self, node: NodeId) {
        let (genesis, options) = (Arc::new(BTreeMap::new()), NodeOptions::default());
        let started = Node::start(
            &self.cluster,
            node,
            Arc::new(RangeWriter),
            Some(genesis),
            options,
        );
        self.nodes.insert(node, started.unwrap());
    }

    async fn wait_until_healthy(&self) {
        let shard_count = self.client.topology().shard_count;
        let poll_status = async {
            while !(self.client.get_status().await).is_ok_and(|it| it.1.is_healthy(shard_count)) {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, poll_status).await.unwrap();
    }
}

#[tokio::test]
async fn block_that_changes_over_256_mebibytes_commits_and_reaches_a_lagging_replica_and_the_feed()
{
    const KEY_COUNT: usize = (256 << 20) / 97 + 10_000;
    let mut cluster = TestCluster::start(1, 3).await;
    let lagging = "state-0-2".parse().unwrap();
    cluster.nodes.remove(&lagging);
    let result = (cluster
        .client
        .commit_block(create_block(1, 1, KEY_COUNT))
        .await)
        .unwrap();
    let changes = pin!(cluster.client.stream_changes(1)).next().await;
    let changes = changes.unwrap().unwrap();
    assert_eq!(
        (changes.header, changes.records.len()),
        (result.header, KEY_COUNT)
    );
    cluster.start_node(lagging);
    cluster.wait_until_healthy().await;
}

#[tokio::test]
async fn every_layout_refuses_the_same_number_of_accesses() {
    for shard_count in [1, 3] {
        let cluster = TestCluster::start(shard_count, 1).await;
        let commit_block = |count| cluster.client.commit_block(create_block(1, 0, count));
        let error = commit_block(MAX_BLOCK_ACCESSES + 1).await.unwrap_err();
        let expected = "16777217 accesses, above the limit of 16777216";
        assert!(error.to_string().contains(expected), "{error}");
        commit_block(MAX_BLOCK_ACCESSES).await.unwrap();
    }
}
