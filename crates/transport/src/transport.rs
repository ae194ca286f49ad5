//! One node's connections.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant, UNIX_EPOCH},
};

use kiroa_config::{ClusterConfig, Credentials, NodeAddress};
use kiroa_protocol::{Frame, LANE_COUNT, Metrics};
use kiroa_types::{NodeId, Topology};
use tokio::{io::AsyncRead, net::TcpListener, sync::mpsc, time::sleep};

use crate::{
    ApiConnection, Faults,
    accept::{API_ALPNS, Acceptor},
    connect::{self, PeerStream},
    counters::Counters,
    delay::DelayQueue,
    faults::ConnectionIndex,
    lane::Lane,
    receive::FrameReader,
};

/// Interval between attempts to reach a peer that is down.
const REDIAL_INTERVAL: Duration = Duration::from_millis(50);
/// Upper bound of the backoff after failed handshakes and short-lived connections.
const MAX_HANDSHAKE_BACKOFF: Duration = Duration::from_secs(1);
const MIN_HANDSHAKE_BACKOFF: Duration = Duration::from_millis(2);
/// Encrypting and writing this much takes longer than waking another thread for it.
const OFFLOAD_BYTES: usize = 64 << 10;

/// Receives what arrives on a node's port. Its methods must not block.
pub trait Handler: Send + Sync + 'static {
    /// Takes frames with their authenticated senders.
    fn handle_frames(&self, frames: &mut Vec<(NodeId, Frame)>);

    /// Takes a connection that negotiated HTTP.
    fn handle_api_connection(&self, connection: ApiConnection);
}

/// One connection slot to one peer.
struct Slot {
    peer: NodeId,
    lane_index: u8,
    lane: Lane,
    connection_index: ConnectionIndex,
    is_inbound_blocked: AtomicBool,
    is_outbound_blocked: AtomicBool,
}

/// The connections of one node.
pub struct Transport {
    node: NodeId,
    /// Ordered by peer, then lane.
    slots: Vec<Slot>,
    faults: Faults,
    delay_queue: Option<DelayQueue>,
    counters: Arc<Counters>,
}

/// Frames that are queued but not yet written. Dropping the batch writes them, so a caller queues
/// under its lock, which keeps their order, and drops the batch after releasing it.
pub struct SendBatch<'a> {
    transport: &'a Transport,
    slot_indexes: Vec<usize>,
    /// Whether the dropping thread leaves every write to the connections' tasks.
    is_deferred: bool,
}

impl SendBatch<'_> {
    /// Queues `frame` for `peer` without encoding it.
    pub fn queue_frame(&mut self, peer: NodeId, frame: Frame) {
        let Transport {
            slots, counters, ..
        } = self.transport;
        match self.transport.find_slot(peer, frame.lane) {
            None => counters.dropped_frames.add(1),
            Some(index) if slots[index].is_outbound_blocked.load(Ordering::Relaxed) => {
                counters.injected_drops.add(1);
            }
            Some(index) => {
                slots[index].lane.queue_frame(frame);
                if self.slot_indexes.last() != Some(&index) {
                    self.slot_indexes.push(index);
                }
            }
        }
    }
}

impl Drop for SendBatch<'_> {
    /// Hands all large writes but one to the connections' tasks, which run in parallel.
    fn drop(&mut self) {
        let get_lane = |index: usize| &self.transport.slots[index].lane;
        if self.is_deferred {
            return (self.slot_indexes.iter()).for_each(|&index| get_lane(index).wake_task());
        }
        let mut last_large = None;
        self.slot_indexes.retain(|&index| {
            let is_small = get_lane(index).get_queued_bytes() < OFFLOAD_BYTES;
            if !is_small && let Some(previous) = last_large.replace(index) {
                get_lane(previous).wake_task();
            }
            is_small
        });
        for index in self.slot_indexes.drain(..).chain(last_large) {
            get_lane(index).write_frames();
        }
    }
}

/// Lists the pairs of nodes that exchange messages: all but replicas of different partitions.
fn list_pairs(topology: Topology) -> impl Iterator<Item = (NodeId, NodeId)> {
    let pairs = topology
        .list_nodes()
        .flat_map(move |low| topology.list_nodes().map(move |high| (low, high)));
    pairs.filter(|&(low, high)| match (low, high) {
        (
            NodeId::State {
                partition: first, ..
            },
            NodeId::State {
                partition: second, ..
            },
        ) => first == second && low < high,
        _ => low < high,
    })
}

impl Transport {
    /// Creates the unconnected transport of `node` in the current tokio runtime.
    pub fn new(topology: Topology, node: NodeId, faults: Faults) -> io::Result<Arc<Self>> {
        let counters = Arc::<Counters>::default();
        let count = list_pairs(topology).count() as u64 * u64::from(LANE_COUNT);
        let connections =
            list_pairs(topology).flat_map(|pair| (0..LANE_COUNT).map(move |lane| (pair, lane)));
        let slots = connections
            .zip(0..)
            .filter(|&(((low, high), _), _)| low == node || high == node)
            .map(|(((low, high), lane_index), index)| Slot {
                peer: if low == node { high } else { low },
                lane_index,
                lane: Lane::new(counters.clone()),
                connection_index: ConnectionIndex { index, count },
                is_inbound_blocked: AtomicBool::new(false),
                is_outbound_blocked: AtomicBool::new(false),
            })
            .collect();
        let delay_queue = faults
            .has_delay()
            .then(|| DelayQueue::new(faults))
            .transpose()?;
        Ok(Arc::new(Self {
            node,
            slots,
            faults,
            delay_queue,
            counters,
        }))
    }

    /// Spawns the tasks that dial peers and serve `listener` until the tokio runtime ends.
    pub fn start(
        self: &Arc<Self>,
        config: &ClusterConfig,
        credentials: &Credentials,
        listener: TcpListener,
        handler: Arc<dyn Handler>,
    ) {
        let lane_alpns: Vec<_> = (0..LANE_COUNT)
            .map(|lane| connect::format_peer_alpn(config, lane))
            .collect();
        let mut accepted_senders = BTreeMap::new();
        for (index, slot) in self.slots.iter().enumerate() {
            let alpn = &lane_alpns[usize::from(slot.lane_index)];
            let (transport, handler) = (self.clone(), handler.clone());
            if self.node < slot.peer {
                let (address, tls) = (
                    config.nodes[&slot.peer].clone(),
                    credentials.build_client_config(alpn),
                );
                tokio::spawn(transport.dial_peer(index, address, tls, handler));
            } else {
                let (sender, receiver) = mpsc::channel(4);
                accepted_senders.insert((slot.peer, alpn.clone()), sender);
                tokio::spawn(transport.serve_accepted(index, receiver, handler));
            }
        }
        let alpns = lane_alpns
            .iter()
            .map(Vec::as_slice)
            .chain(API_ALPNS)
            .collect::<Vec<_>>();
        let acceptor = Acceptor {
            tls: credentials.build_server_config(&alpns).into(),
            accepted_senders,
            handler: handler.clone(),
            counters: self.counters.clone(),
        };
        tokio::spawn(Arc::new(acceptor).accept_connections(listener));
        let transport = self.clone();
        tokio::spawn(async move {
            if let Some(delay_queue) = &transport.delay_queue {
                delay_queue.deliver_frames(handler).await;
            }
        });
    }

    /// Starts a batch of frames.
    pub fn begin_batch(&self) -> SendBatch<'_> {
        SendBatch {
            transport: self,
            slot_indexes: Vec::new(),
            is_deferred: false,
        }
    }

    /// Starts a batch of frames that the connections' tasks write.
    pub fn begin_deferred_batch(&self) -> SendBatch<'_> {
        let mut batch = self.begin_batch();
        batch.is_deferred = true;
        batch
    }

    /// Silently discards every frame from the `inbound` peers and to the `outbound` peers, and no
    /// other. The connections stay open.
    pub fn set_blocked_peers(&self, inbound: &[NodeId], outbound: &[NodeId]) {
        for slot in &self.slots {
            slot.is_inbound_blocked
                .store(inbound.contains(&slot.peer), Ordering::Relaxed);
            slot.is_outbound_blocked
                .store(outbound.contains(&slot.peer), Ordering::Relaxed);
        }
    }

    /// Reports traffic totals and queue depths.
    pub fn collect_metrics(&self, metrics: &mut Metrics) {
        self.counters.collect_metrics(metrics);
        let lanes = || self.slots.iter().map(|slot| &slot.lane);
        let queued_bytes = lanes().map(Lane::get_queued_bytes).sum::<usize>();
        metrics.add_gauge(
            "transport_queued_bytes",
            "Bytes of frames that wait for a socket.",
            queued_bytes as u64,
        );
        let missing_count = lanes().filter(|lane| !lane.is_connected()).count();
        metrics.add_gauge(
            "transport_missing_connections",
            "Peer connections that are down.",
            missing_count as u64,
        );
    }

    fn find_slot(&self, peer: NodeId, lane_index: u8) -> Option<usize> {
        self.slots
            .binary_search_by_key(&(peer, lane_index), |slot| (slot.peer, slot.lane_index))
            .ok()
    }

    async fn dial_peer(
        self: Arc<Self>,
        index: usize,
        address: NodeAddress,
        tls: Arc<rustls::ClientConfig>,
        handler: Arc<dyn Handler>,
    ) {
        let slot = &self.slots[index];
        let mut backoff = MIN_HANDSHAKE_BACKOFF;
        loop {
            let Ok(socket) = connect::connect_socket(&address).await else {
                backoff = MIN_HANDSHAKE_BACKOFF;
                sleep(REDIAL_INTERVAL).await;
                continue;
            };
            let started_at = Instant::now();
            let error = match connect::authenticate_server(socket, tls.clone(), slot.peer).await {
                Ok(stream) => self.run_connection(slot, stream, &*handler).await,
                Err(error) => error,
            };
            backoff = match started_at.elapsed() > MAX_HANDSHAKE_BACKOFF {
                true => MIN_HANDSHAKE_BACKOFF,
                false => MAX_HANDSHAKE_BACKOFF.min(backoff * 2),
            };
            if backoff == MAX_HANDSHAKE_BACKOFF && slot.lane_index == 0 {
                tracing::warn!(
                    peer = %slot.peer, %address, %error,
                    "cannot stay connected; the peer needs this cluster's credentials, cluster.toml and protocol version"
                );
            }
            sleep(backoff).await;
        }
    }

    /// Serves the newest connection that the peer has dialed.
    async fn serve_accepted(
        self: Arc<Self>,
        index: usize,
        mut streams: mpsc::Receiver<PeerStream>,
        handler: Arc<dyn Handler>,
    ) {
        let mut next_stream = streams.recv().await;
        while let Some(stream) = next_stream {
            next_stream = tokio::select! {
                _ = self.run_connection(&self.slots[index], stream, &*handler) => streams.recv().await,
                replacement = streams.recv() => replacement,
            };
        }
    }

    async fn run_connection(
        &self,
        slot: &Slot,
        stream: PeerStream,
        handler: &dyn Handler,
    ) -> io::Error {
        self.counters.connects.add(1);
        let (reader, writer) = tokio::io::split(stream);
        let error = tokio::select! {
            biased;
            error = slot.lane.run_writer(writer) => error,
            error = self.receive_frames(slot, reader, handler) => error,
        };
        tracing::debug!(peer = %slot.peer, lane = slot.lane_index, %error, "connection closed");
        error
    }

    async fn receive_frames(
        &self,
        slot: &Slot,
        stream: impl AsyncRead + Unpin,
        handler: &dyn Handler,
    ) -> io::Error {
        let (mut reader, mut frames) = (FrameReader::new(stream), Vec::new());
        loop {
            match reader
                .read_frames(|frame| frames.push((slot.peer, frame)))
                .await
            {
                Ok(byte_count) => self.counters.received_bytes.add(byte_count),
                Err(error) => return error,
            }
            self.counters.received_frames.add(frames.len());
            if let Some(remainder) = self.find_stall(slot) {
                self.counters.injected_stalls.add(1);
                sleep(remainder).await;
            }
            match &self.delay_queue {
                _ if slot.is_inbound_blocked.load(Ordering::Relaxed) => {
                    self.counters.injected_drops.add(frames.len())
                }
                Some(delay_queue) => delay_queue.delay_frames(&mut frames, &self.counters),
                None => handler.handle_frames(&mut frames),
            }
            frames.clear();
        }
    }

    fn find_stall(&self, slot: &Slot) -> Option<Duration> {
        self.faults
            .stall?
            .compute_remainder(slot.connection_index, UNIX_EPOCH.elapsed().ok()?)
    }
}
