//! A cluster whose nodes run in this process, with a runtime other than the ledger.

use std::{collections::BTreeMap, future::ready, sync::Arc};

use futures::stream;
use hyper_util::rt::TokioIo;
use kiroa_api::proto::{self, coordinator_client::CoordinatorClient};
use kiroa_client::{Client, ClientError, ClientOptions};
use kiroa_config::{
    ClientRole, Cluster, ClusterSpec, HTTP2_ALPN, Identity, PortReservation, Tuning,
    build_topology, get_server_name,
};
use kiroa_node::{Node, NodeOptions, create_cluster};
use kiroa_protocol::api::BlockContent;
use kiroa_storage::FileDisk;
use kiroa_types::{
    AccessMode, AccessSets, Block, BlockContext, Hash, NodeId, Runtime, Topology, TransactionState,
    encode_batch,
};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::TlsConnector;
use tonic::{
    Status,
    transport::{Channel, Endpoint},
};

use crate::retry::{retry_call, wait_until};

pub(crate) const COORDINATOR: NodeId = NodeId::Coordinator(0);
pub(crate) const SHARD: NodeId = NodeId::Shard(0);
pub(crate) const STATE: NodeId = NodeId::State {
    partition: 0,
    replica: 0,
};

/// Each transaction adds 1 to the counter that its first byte names.
struct Counters;

pub(crate) fn derive_key(transaction: &[u8]) -> Hash {
    Hash::digest(transaction.get(..1).unwrap_or_default())
}

impl Runtime for Counters {
    fn name(&self) -> &str {
        "counters"
    }

    fn declare_accesses(&self, _: &BlockContext, transactions: &[&[u8]], sets: &mut AccessSets) {
        for transaction in transactions {
            sets.push_access(derive_key(transaction), AccessMode::Credit);
            sets.end_transaction();
        }
    }

    fn verify_transactions(&self, transactions: &[&[u8]]) -> Vec<bool> {
        vec![true; transactions.len()]
    }

    fn execute_transaction(
        &self,
        _: &BlockContext,
        _: &[u8],
        _: bool,
        state: &mut TransactionState<'_>,
    ) -> u8 {
        state.add_credit(0, 1);
        0
    }
}

pub(crate) struct TestCluster {
    pub(crate) cluster: Cluster,
    pub(crate) admin: Client,
    pub(crate) query: Client,
    runtime: Arc<dyn Runtime>,
    options: NodeOptions,
    nodes: BTreeMap<NodeId, Node>,
    _directory: TempDir,
    _ports: PortReservation,
}

impl TestCluster {
    pub(crate) async fn start(options: NodeOptions) -> Self {
        Self::start_with(options, 1, Tuning::default()).await
    }

    pub(crate) async fn start_with(
        options: NodeOptions,
        replica_count: u16,
        tuning: Tuning,
    ) -> Self {
        let topology = build_topology(1, 2, 2, replica_count).unwrap();
        Self::start_runtime(Arc::new(Counters), topology, options, tuning).await
    }

    /// Starts a cluster with an empty genesis.
    pub(crate) async fn start_runtime(
        runtime: Arc<dyn Runtime>,
        topology: Topology,
        options: NodeOptions,
        tuning: Tuning,
    ) -> Self {
        let ports = PortReservation::new(topology.list_nodes().count()).unwrap();
        let directory = TempDir::new().unwrap();
        let root = kiroa_reference::compute_genesis_root(&BTreeMap::new());
        let spec = ClusterSpec {
            tuning,
            ..ClusterSpec::new(&*runtime, topology, ports.base_port, root)
        };
        let cluster = create_cluster(directory.path(), &spec).unwrap();
        let [admin, query] = [ClientRole::Admin, ClientRole::Query].map(|role| {
            Client::open(
                directory.path(),
                ClientOptions {
                    role: Some(role),
                    ..ClientOptions::default()
                },
            )
            .unwrap()
        });
        let mut started = Self {
            cluster,
            admin,
            query,
            runtime,
            options,
            nodes: BTreeMap::new(),
            _directory: directory,
            _ports: ports,
        };
        for node in topology.list_nodes() {
            started.start_node(node);
        }
        started.admin.wait_until_ready().await.unwrap();
        started
    }

    pub(crate) fn start_node(&mut self, node: NodeId) {
        let (runtime, genesis) = (self.runtime.clone(), Arc::new(BTreeMap::new()));
        let started = Node::start(&self.cluster, node, runtime, Some(genesis), self.options);
        self.nodes.insert(node, started.unwrap());
    }

    /// Returns once the jobs of `node` have ended too. They hold the lock of its data directory.
    pub(crate) async fn stop_node(&mut self, node: NodeId) {
        self.nodes.remove(&node).unwrap();
        let directory = self.cluster.get_data_directory(node);
        wait_until("the data directory is unlocked", async || {
            FileDisk::open(&directory).is_ok()
        })
        .await;
    }

    pub(crate) async fn get_committed_height(&self) -> u64 {
        let status = self.query.wait_until_ready().await.unwrap();
        status.committed.version.height
    }

    /// Makes `node` discard the frames from `inbound_peers` and to `outbound_peers`.
    pub(crate) async fn block_peers(
        &self,
        node: NodeId,
        inbound_peers: &[NodeId],
        outbound_peers: &[NodeId],
    ) -> Result<(), ClientError> {
        retry_call(async || {
            self.admin
                .block_peers(node, inbound_peers, outbound_peers)
                .await
        })
        .await
    }

    pub(crate) async fn connect_tls(
        &self,
        node: NodeId,
        source: &Cluster,
        identity: Identity,
        alpn: &[u8],
    ) -> tokio_rustls::client::TlsStream<TcpStream> {
        let tls = source
            .load_credentials(identity)
            .unwrap()
            .build_client_config(alpn);
        let socket = TcpStream::connect(self.cluster.config.nodes[&node].to_string())
            .await
            .unwrap();
        TlsConnector::from(tls)
            .connect(get_server_name(node), socket)
            .await
            .unwrap()
    }

    /// Opens a connection to the coordinator that has no timeout and never reconnects. A slow host
    /// cannot break it, so its calls need no retry that would hide a lockout.
    pub(crate) async fn open_channel(&self, role: ClientRole) -> Channel {
        let identity = Identity::Client(role);
        let stream = self.connect_tls(COORDINATOR, &self.cluster, identity, HTTP2_ALPN);
        let mut stream = Some(TokioIo::new(stream.await));
        let connect = move |_| ready(stream.take().ok_or("the connection was closed"));
        let endpoint = Endpoint::from_static("http://node.kiroa");
        let channel = endpoint.connect_with_connector(tower::service_fn(connect));
        channel.await.unwrap()
    }

    /// Returns a client on the connection of [`Self::open_channel`].
    pub(crate) async fn open_connection(&self, role: ClientRole) -> CoordinatorClient<Channel> {
        CoordinatorClient::new(self.open_channel(role).await)
    }

    /// Returns the HTTP/1.1 response to `GET /metrics`, or an empty string if the node refuses.
    pub(crate) async fn scrape_metrics(
        &self,
        node: NodeId,
        source: &Cluster,
        identity: Identity,
    ) -> String {
        let mut stream = self.connect_tls(node, source, identity, b"http/1.1").await;
        let mut response = String::new();
        let request = b"GET /metrics HTTP/1.1\r\nhost: node.kiroa\r\nconnection: close\r\n\r\n";
        if stream.write_all(request).await.is_ok() {
            drop(stream.read_to_string(&mut response).await);
        }
        response
    }
}

/// Returns the coordinator's metrics and trace events.
pub(crate) async fn get_diagnostics(client: &Client) -> proto::NodeDiagnostics {
    retry_call(async || client.get_diagnostics(COORDINATOR, Some(0)).await)
        .await
        .unwrap()
}

pub(crate) fn encode_block(height: u64, transactions: &[Vec<u8>]) -> proto::Block {
    let context = BlockContext {
        height,
        fee_recipient: [0; 32],
    };
    BlockContent::Full(Block::from_batches(context, &[encode_batch(transactions)]).unwrap()).into()
}

pub(crate) fn wrap_bytes(bytes: Vec<u8>) -> proto::Block {
    proto::Block {
        content: Some(proto::block::Content::Encoded(bytes.into())),
    }
}

pub(crate) fn connect_coordinator(client: &Client) -> CoordinatorClient<Channel> {
    CoordinatorClient::new(client.get_channel(COORDINATOR).unwrap())
}

/// Sends `blocks` on one stream, and returns the committed heights and the error that ended it.
/// After a transient error, a new stream continues with the blocks that have no result.
pub(crate) async fn submit_blocks(
    client: &Client,
    blocks: Vec<proto::Block>,
) -> (Vec<u64>, Option<Status>) {
    let mut heights = Vec::new();
    let exchange = async || {
        let request = proto::GetStatusRequest {};
        let status = connect_coordinator(client).get_status(request).await?;
        let committed = status.into_inner().committed.unwrap().version.unwrap();
        let requests =
            Vec::from_iter(
                blocks[heights.len()..]
                    .iter()
                    .map(|block| proto::SubmitRequest {
                        is_interleaved: false,
                        parent_lineage: None,
                        block: Some(block.clone()),
                        acknowledged_height: committed.height,
                    }),
            );
        let mut results = connect_coordinator(client)
            .submit_blocks(stream::iter(requests))
            .await?
            .into_inner();
        while let Some(result) = results.message().await? {
            heights.push(result.header.unwrap().version.unwrap().height);
        }
        Ok(())
    };
    let error = retry_call(exchange).await.err();
    (heights, error)
}
