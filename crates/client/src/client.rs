//! The client and its connections.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use hyper_util::rt::TokioIo;
use kiroa_api::{HTTP2_FRAME_BYTES, HTTP2_WINDOW_BYTES, HistoryInterceptor, ToleranceBound};
use kiroa_config::{ClientRole, Cluster, ClusterConfig, Identity, NodeAddress};
use kiroa_protocol::LatencyEstimator;
use kiroa_types::{Block, Hash, Header, HistoryId, NodeId, PartitionId, Topology};
use parking_lot::Mutex;
use tokio::sync::watch;
use tonic::{
    service::interceptor::InterceptedService,
    transport::{Channel, Endpoint},
};

use crate::{
    ApiError, ClientError,
    causes::Causes,
    connection::{NodeStream, TransferMeter},
    directory::Directory,
    jobs::JobQueue,
    leader::Leader,
    preload::INITIAL_PRELOAD_LATENCY,
    sender::{Sender, SenderHandle},
};

/// Pings detect a peer that vanished without a TCP reset.
const PING_INTERVAL: Duration = Duration::from_secs(1);
/// Pings on the connections of the block path keep them from being idle for TCP's minimum
/// retransmission timeout of 200 ms, after which Linux restarts slow start.
const WARM_PING_INTERVAL: Duration = Duration::from_millis(150);
const PING_TIMEOUT: Duration = Duration::from_secs(5);

/// A channel whose calls name the client's history.
pub(crate) type HistoryChannel = InterceptedService<Channel, HistoryInterceptor>;

/// Settings of a [`Client`].
#[derive(Clone, Copy, Debug)]
pub struct ClientOptions {
    /// The credentials to use. `None` selects the most privileged ones that the directory has.
    pub role: Option<ClientRole>,
    /// Limit on one operation with all its retries, and on the time between two commits.
    pub timeout: Duration,
    /// Limit on preloading one batch.
    pub preload_timeout: Duration,
    /// Whether large blocks go straight to the shards. Otherwise all go through the coordinator.
    pub is_direct_upload_enabled: bool,
    /// The [`Client::history_id`] that an earlier process stored with its last height. `None`
    /// selects the history that the directory has when the client is opened.
    pub history_id: Option<HistoryId>,
}

impl ClientOptions {
    /// A longer [`Self::timeout`] is reduced to these 30 years, so that no deadline overflows.
    pub const MAX_TIMEOUT: Duration = Duration::from_secs(30 * 365 * 86_400);
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            role: None,
            timeout: Duration::from_secs(60),
            preload_timeout: Duration::from_secs(1),
            is_direct_upload_enabled: true,
            history_id: None,
        }
    }
}

/// Selects one of the connections to a node, so that no call waits behind another's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Connection {
    Default,
    /// Status polls and placements.
    Control,
    /// Calls that wait for a commit, which can occupy every stream of their connection.
    Waiting,
    /// Blocks and runs.
    Bulk(u8),
}

/// A handle to one cluster. Clones share connections, which open on first use. Its methods need a
/// tokio runtime. It follows changes to the addresses and credentials in its directory, but stays in
/// one history: after a recovery, its calls fail with [`ApiError::OtherHistory`].
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    /// Started by the first submission.
    sender: Arc<OnceLock<SenderHandle>>,
}

/// A channel, with the address and the generation of the credentials that it was opened with.
struct CachedChannel {
    channel: Channel,
    address: NodeAddress,
    generation: u32,
    meter: Arc<TransferMeter>,
}

pub(crate) struct Shared {
    pub(crate) options: ClientOptions,
    /// The active coordinator, unless a request to it has failed since it was found.
    pub(crate) leader: watch::Sender<Option<Leader>>,
    /// Held by the one caller that polls for a leader, and by the one that polls for a successor.
    pub(crate) poll_locks: [tokio::sync::Mutex<()>; 2],
    pub(crate) causes: Mutex<Causes>,
    /// Whether this client submits blocks. Only then does it report a lost leader to the standbys.
    pub(crate) is_submitting: AtomicBool,
    /// The latency of `PreloadBatch`, divided by one more than the MiB of the batch.
    pub(crate) preload_latency: Mutex<LatencyEstimator>,
    /// For the blocks that are submitted, on all cores.
    pub(crate) block_jobs: JobQueue,
    /// For unordered batches, on half of the cores, so that a thread with a result finds an idle one.
    pub(crate) preload_jobs: JobQueue,
    cluster: Cluster,
    interceptor: HistoryInterceptor,
    pub(crate) directory: Arc<Directory>,
    channels: Mutex<BTreeMap<(NodeId, Connection), CachedChannel>>,
    acknowledged_height: AtomicU64,
    /// The last and the highest block that this client committed. Its block at the next height of
    /// either must follow that one.
    expected_parents: Mutex<Option<[Header; 2]>>,
}

impl Client {
    /// Reads the configuration and credentials of a cluster directory or client bundle.
    pub fn open(directory: impl AsRef<Path>, options: ClientOptions) -> Result<Self, ClientError> {
        let cluster = Cluster::open(directory)?;
        let history_id = cluster.config.history_id;
        compare_histories(options.history_id.unwrap_or(history_id), history_id)?;
        let role = options.role.unwrap_or_else(|| {
            let mut roles = ClientRole::ALL.into_iter();
            let role = roles.find(|&role| cluster.has_credentials(Identity::Client(role)));
            role.unwrap_or(ClientRole::Query)
        });
        let directory = Directory::load(cluster.clone(), Identity::Client(role))?;
        let shared = Shared {
            options: ClientOptions {
                role: Some(role),
                timeout: options.timeout.min(ClientOptions::MAX_TIMEOUT),
                ..options
            },
            leader: watch::Sender::default(),
            poll_locks: Default::default(),
            causes: Mutex::default(),
            is_submitting: AtomicBool::new(false),
            preload_latency: Mutex::new(LatencyEstimator::new(INITIAL_PRELOAD_LATENCY)),
            block_jobs: JobQueue::with_core_divisor(1),
            preload_jobs: JobQueue::with_core_divisor(2),
            cluster,
            interceptor: HistoryInterceptor::new(history_id),
            directory: directory.into(),
            channels: Mutex::default(),
            acknowledged_height: AtomicU64::new(0),
            expected_parents: Mutex::default(),
        };
        Ok(Self {
            shared: Arc::new(shared),
            sender: Arc::default(),
        })
    }

    /// Returns the cluster directory and its configuration as of [`Self::open`].
    pub fn cluster(&self) -> &Cluster {
        &self.shared.cluster
    }

    /// Returns the directory's current configuration.
    pub fn get_config(&self) -> ClusterConfig {
        self.shared.directory.get_revision().cluster.config.clone()
    }

    pub(crate) fn list_coordinators(&self) -> Vec<u16> {
        let revision = self.shared.directory.get_revision();
        revision.coordinators.addresses.keys().copied().collect()
    }

    /// Lists the state nodes that may have the keys of `partition`, by name: its replicas and spares,
    /// and during a split those of its parent.
    pub(crate) fn list_replicas(&self, partition: PartitionId) -> Vec<NodeId> {
        let revision = self.shared.directory.get_revision();
        let partitions = partition.get_parent().into_iter().chain([partition]);
        Vec::from_iter(partitions.flat_map(|it| revision.cluster.config.list_partition_nodes(it)))
    }

    /// Returns whether the directory's targets have the layout of `partition`.
    pub(crate) fn has_partition(&self, partition: PartitionId) -> bool {
        let revision = self.shared.directory.get_revision();
        revision.cluster.config.get_partition_id(partition.index) == partition
    }

    /// Returns the history of every result of this client. Store it with them, and pass it as
    /// [`ClientOptions::history_id`] to resume in another process.
    pub fn history_id(&self) -> HistoryId {
        self.shared.cluster.config.history_id
    }

    /// Returns the role of the credentials in use.
    pub fn role(&self) -> ClientRole {
        self.shared.options.role.expect("`open` selects a role")
    }

    /// Fails once the directory has another history. Nodes of the previous one may still answer.
    pub(crate) fn check_history(&self) -> Result<(), ApiError> {
        compare_histories(self.history_id(), self.shared.directory.get_history_id())
    }

    pub(crate) fn is_remote(&self, node: NodeId) -> bool {
        (self.shared.directory.get_revision().get_address(node))
            .is_ok_and(|address| address.get_loopback_ip().is_none())
    }

    /// Returns the node counts as of [`Self::open`], which include removed nodes.
    pub fn topology(&self) -> Topology {
        self.shared.cluster.config.topology
    }

    /// Returns the highest height that this client has seen committed. Every submission carries
    /// it, so a cluster that lost its state refuses the block.
    pub fn get_acknowledged_height(&self) -> u64 {
        self.shared.acknowledged_height.load(Ordering::Relaxed)
    }

    /// Raises the acknowledged height, for example to the value that an earlier process stored.
    pub fn acknowledge_height(&self, height: u64) {
        (self.shared.acknowledged_height).fetch_max(height, Ordering::Relaxed);
        if let Some(handle) = self.sender.get() {
            handle.sender().release_blocks(height);
        }
    }

    /// Records `header`, which must be committed, as the parent of this client's next block.
    pub(crate) fn set_expected_parent(&self, header: Header) {
        let mut parents = self.shared.expected_parents.lock();
        let highest = (parents.map(|[_, highest]| highest))
            .filter(|it| it.version.height > header.version.height);
        *parents = Some([header, highest.unwrap_or(header)]);
    }

    /// Like [`Self::set_expected_parent`], but a resubmission of the highest block keeps its first
    /// lineage: a rival chain can have an equal block.
    pub(crate) fn record_submission(&self, header: Header) {
        let original = self
            .get_highest_parent()
            .filter(|it| it.block_hash == header.block_hash);
        self.set_expected_parent(original.unwrap_or(header));
    }

    fn get_highest_parent(&self) -> Option<Header> {
        self.shared
            .expected_parents
            .lock()
            .map(|[_, highest]| highest)
    }

    /// Returns the lineage that this client's block at `height` must follow, if it is known.
    /// `pending_parent` is the unacknowledged block that precedes it on its stream.
    pub(crate) fn find_parent_lineage(
        &self,
        height: u64,
        pending_parent: Option<&Block>,
    ) -> Option<Hash> {
        let is_parent = |header: &Header| height.checked_sub(1) == Some(header.version.height);
        let parent = match pending_parent {
            Some(block) => (self.get_highest_parent().filter(is_parent))
                .filter(|it| it.block_hash == block.compute_hash()),
            None => (*self.shared.expected_parents.lock())?
                .into_iter()
                .find(is_parent),
        };
        Some(parent?.version.lineage)
    }

    /// Returns a clone for a background task, which must not keep the sender running.
    pub(crate) fn clone_without_sender(&self) -> Self {
        Self {
            shared: self.shared.clone(),
            sender: Arc::default(),
        }
    }

    /// Marks this client as one that submits blocks, and returns its sender unless direct uploads
    /// are disabled.
    pub(crate) fn start_sender(&self) -> Option<&Arc<Sender>> {
        self.shared.is_submitting.store(true, Ordering::Relaxed);
        let start = || SenderHandle::start(self.clone_without_sender());
        (self.shared.options.is_direct_upload_enabled)
            .then(|| self.sender.get_or_init(start).sender())
    }

    /// See [`Sender::get_queue_delay`].
    pub(crate) fn get_queue_delay(&self) -> Duration {
        (self.sender.get()).map_or(Duration::ZERO, |it| it.sender().get_queue_delay())
    }

    /// Returns the authenticated channel to `node`, for the generated clients of `kiroa_api`. Without
    /// a [`HistoryInterceptor`], a node of any history answers their calls.
    pub fn get_channel(&self, node: NodeId) -> Result<Channel, ClientError> {
        self.get_cached_channel(node, Connection::Default)
    }

    /// Waits for the first lookup of the host of `node`. A name server can take longer than the
    /// timeout of a call, so that should start afterwards.
    pub async fn wait_for_lookup(&self, node: NodeId) {
        let directory = &self.shared.directory;
        if let Ok(address) = directory.get_revision().get_address(node) {
            directory.get_dialer(address).wait_for_lookup().await;
        }
    }

    /// Returns the bytes of uploads that TCP has delivered to each shard since the last call.
    pub(crate) fn take_delivered_bytes(&self) -> BTreeMap<u16, u64> {
        let mut byte_counts = BTreeMap::new();
        for (key, cached) in self.shared.channels.lock().iter() {
            if let (NodeId::Shard(shard), Connection::Bulk(_)) = *key {
                *byte_counts.entry(shard).or_default() += cached.meter.take_delivered_bytes();
            }
        }
        byte_counts
    }

    pub(crate) fn connect_node(
        &self,
        node: NodeId,
        connection: Connection,
    ) -> Result<HistoryChannel, ClientError> {
        self.check_history()?;
        let channel = self.get_cached_channel(node, connection)?;
        let mut interceptor = self.shared.interceptor.clone();
        if matches!(node, NodeId::Coordinator(_)) {
            interceptor = interceptor.with_tolerance_bound(self.get_tolerance_bound());
        }
        Ok(HistoryChannel::new(channel, interceptor))
    }

    pub(crate) fn get_tolerance_bound(&self) -> ToleranceBound {
        let config = &self.shared.directory.get_revision().cluster.config;
        ToleranceBound {
            revision: config.revision,
            min_tolerance: config.min_tolerance,
        }
    }

    /// Makes the next call open a new connection. A channel can fail several calls with one that is closing.
    pub(crate) fn discard_channel(&self, node: NodeId, connection: Connection) {
        self.shared.channels.lock().remove(&(node, connection));
    }

    fn get_cached_channel(
        &self,
        node: NodeId,
        connection: Connection,
    ) -> Result<Channel, ClientError> {
        let revision = self.shared.directory.get_revision();
        let address = revision.get_address(node)?;
        let generation = revision.credentials.holder().generation;
        let mut channels = self.shared.channels.lock();
        if let Some(cached) = channels.get(&(node, connection))
            && (&cached.address, cached.generation) == (address, generation)
        {
            return Ok(cached.channel.clone());
        }
        let meter = Arc::<TransferMeter>::default();
        let channel = create_channel(node, connection, &self.shared, meter.clone());
        let cached = CachedChannel {
            channel: channel.clone(),
            address: address.clone(),
            generation,
            meter,
        };
        channels.insert((node, connection), cached);
        Ok(channel)
    }
}

fn compare_histories(expected: HistoryId, actual: HistoryId) -> Result<(), ApiError> {
    match expected == actual {
        true => Ok(()),
        false => Err(ApiError::OtherHistory { expected, actual }),
    }
}

/// Each connection of the channel uses the address and the credentials of that moment.
fn create_channel(
    node: NodeId,
    connection: Connection,
    shared: &Shared,
    meter: Arc<TransferMeter>,
) -> Channel {
    let (directory, is_warm) = (
        shared.directory.clone(),
        matches!(connection, Connection::Bulk(_)),
    );
    // A ping queues behind the blocks of its connection, so a short delay indicates no failure. The
    // operation must still have time for another connection if this one has stalled at a proxy.
    let ping_timeout = match is_warm {
        // A snapshot piece may take the whole timeout, and another replica can supply it.
        true if matches!(node, NodeId::State { .. }) => shared.options.timeout.max(PING_TIMEOUT),
        true => (shared.options.timeout / 4).max(PING_TIMEOUT),
        false => PING_TIMEOUT,
    };
    let connect = move |_| {
        let stream = NodeStream::connect(node, directory.clone(), is_warm, meter.clone());
        async move { stream.await.map(TokioIo::new) }
    };
    // The connector chooses the address and performs TLS, so the URI only fills the headers.
    Endpoint::from_static("http://node.kiroa")
        .initial_stream_window_size(HTTP2_WINDOW_BYTES)
        .initial_connection_window_size(HTTP2_WINDOW_BYTES)
        .max_frame_size(HTTP2_FRAME_BYTES)
        .http2_keep_alive_interval(if is_warm {
            WARM_PING_INTERVAL
        } else {
            PING_INTERVAL
        })
        .keep_alive_while_idle(is_warm)
        .keep_alive_timeout(ping_timeout)
        .connect_with_connector_lazy(tower::service_fn(connect))
}
