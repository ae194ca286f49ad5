//! One node's connections.

use std::{
    collections::BTreeMap,
    io,
    os::fd::{AsRawFd, RawFd},
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicU16, Ordering},
    },
    time::{Duration, Instant, UNIX_EPOCH},
};

use kiroa_config::{ClusterConfig, Credentials, Identity, NodeAddress};
use kiroa_protocol::{Connection, Frame, Metrics, are_peers};
use kiroa_types::NodeId;
use parking_lot::RwLock;
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::{Notify, mpsc, watch},
    time::{sleep, timeout},
};

use crate::{
    ApiConnection, Faults, PeerCertificate,
    connect::{self, DIAL_REQUEST_ALPN, HANDSHAKE_TIMEOUT, PeerStream},
    counters::Counters,
    delay::DelayQueue,
    dial::{CONNECT_TIMEOUT, Dialer},
    faults::ConnectionIndex,
    hello::{Hello, Protocols},
    receive::FrameReader,
    send::FrameSender,
};

/// Upper bound of the backoff after failed handshakes and short-lived connections.
const MAX_HANDSHAKE_BACKOFF: Duration = Duration::from_secs(1);
const MIN_HANDSHAKE_BACKOFF: Duration = Duration::from_millis(2);
/// Encrypting and writing this much takes longer than waking another thread for it.
const OFFLOAD_BYTES: usize = 64 << 10;

/// Receives what arrives on a node's port. Its methods must not block.
pub trait Handler: Send + Sync + 'static {
    /// Takes frames with their authenticated senders.
    fn handle_frames(&self, frames: &mut Vec<(NodeId, Frame)>);

    /// Notes that `peer` closed or reset its control connection, as a process does when it ends.
    fn handle_disconnect(&self, peer: NodeId);

    /// Notes that further bytes have arrived of a bulk frame from `peer` that takes long.
    fn handle_partial_frame(&self, peer: NodeId);

    /// Notes that TCP has repaired the loss of a packet from a peer.
    fn handle_packet_loss(&self);

    /// Takes a connection that negotiated HTTP.
    fn handle_api_connection(&self, connection: ApiConnection);
}

/// One connection slot to one peer.
struct Slot {
    peer: NodeId,
    address: NodeAddress,
    connection: Connection,
    sender: FrameSender,
    /// Passes accepted connections to the slot's task; unset if this node dials.
    accepted_sender: OnceLock<mpsc::Sender<ApiConnection>>,
    /// Ends the backoff of the slot's task, if this node dials.
    dial_request: Notify,
    /// Ends the slot's task.
    removal: Notify,
    connection_index: ConnectionIndex,
    is_inbound_blocked: AtomicBool,
    is_outbound_blocked: AtomicBool,
    /// Whether the peer's latest [`Hello`] was refused.
    is_mismatched: AtomicBool,
    /// The latest protocol version that the peer reads, by its latest accepted [`Hello`].
    max_protocol_version: AtomicU16,
}

/// Ordered by peer, then connection.
type Slots = Arc<[Arc<Slot>]>;

fn find_slot(slots: &Slots, peer: NodeId, connection: Connection) -> Option<usize> {
    (slots.binary_search_by_key(&(peer, connection), |slot| (slot.peer, slot.connection))).ok()
}

/// The connections of one node.
pub struct Transport {
    pub(crate) node: NodeId,
    /// See [`Self::confirm_address`].
    pub(crate) address_confirmation: watch::Sender<bool>,
    members: RwLock<Vec<NodeId>>,
    slots: RwLock<Slots>,
    /// The ALPN identifier of each connection.
    pub(crate) peer_alpns: [Vec<u8>; 2],
    hello: Hello,
    /// The version that this node sends. It replaces that of `hello`.
    protocol_version: watch::Sender<u16>,
    pub(crate) credentials: watch::Sender<Credentials>,
    /// Where the slots' tasks run, and what they deliver to; set by [`Self::start`].
    receiver: OnceLock<(Handle, Weak<dyn Handler>)>,
    faults: Faults,
    delay_queue: Option<DelayQueue>,
    pub(crate) counters: Arc<Counters>,
}

/// Frames that are queued but not yet written. Dropping the batch writes them, so a caller queues
/// under its lock, which keeps their order, and drops the batch after releasing it.
pub struct SendBatch<'a> {
    slots: Slots,
    counters: &'a Counters,
    slot_indexes: Vec<usize>,
    /// Whether the dropping thread leaves every write to the connections' tasks.
    is_deferred: bool,
}

impl SendBatch<'_> {
    /// Queues `frame` for `peer` without encoding it.
    pub fn queue_frame(&mut self, peer: NodeId, frame: Frame) {
        let (slots, counters) = (&self.slots, self.counters);
        match find_slot(slots, peer, frame.connection) {
            None => counters.dropped_frames.add(1),
            Some(index) if slots[index].is_outbound_blocked.load(Ordering::Relaxed) => {
                counters.injected_drops.add(1);
            }
            Some(index) => {
                slots[index].sender.queue_frame(frame);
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
        let get_sender = |index: usize| &self.slots[index].sender;
        if self.is_deferred {
            return (self.slot_indexes.iter()).for_each(|&index| get_sender(index).wake_task());
        }
        let mut last_large = None;
        self.slot_indexes.retain(|&index| {
            let is_small = get_sender(index).get_queued_bytes() < OFFLOAD_BYTES;
            if !is_small && let Some(previous) = last_large.replace(index) {
                get_sender(previous).wake_task();
            }
            is_small
        });
        for index in self.slot_indexes.drain(..).chain(last_large) {
            get_sender(index).write_frames();
        }
    }
}

/// Lists the pairs of nodes that exchange messages: all but replicas of different partitions.
fn list_pairs(nodes: &BTreeMap<NodeId, NodeAddress>) -> impl Iterator<Item = (NodeId, NodeId)> {
    let pairs = (nodes.keys()).flat_map(|&low| nodes.keys().map(move |&high| (low, high)));
    pairs.filter(|&(low, high)| low < high && are_peers(low, high))
}

impl Transport {
    /// Creates the unconnected transport of `node` in the current tokio runtime.
    pub fn new(
        config: &ClusterConfig,
        node: NodeId,
        credentials: Credentials,
        faults: Faults,
    ) -> io::Result<Arc<Self>> {
        let delay_queue = faults
            .has_delay()
            .then(|| DelayQueue::new(faults))
            .transpose()?;
        let transport = Arc::new(Self {
            node,
            address_confirmation: watch::Sender::new(false),
            members: RwLock::default(),
            slots: RwLock::default(),
            peer_alpns: Connection::ALL
                .map(|connection| connect::format_peer_alpn(config, connection)),
            hello: Hello::new(config),
            protocol_version: watch::Sender::new(config.protocol_version),
            credentials: watch::Sender::new(credentials),
            receiver: OnceLock::new(),
            faults,
            delay_queue,
            counters: Arc::default(),
        });
        transport.set_nodes(&config.nodes);
        Ok(transport)
    }

    /// Spawns the tasks that serve peers until the current tokio runtime ends. `listener` belongs to
    /// `handshake_runtime`, which does all the work that a client without credentials can cause.
    pub fn start(
        self: &Arc<Self>,
        listener: TcpListener,
        handshake_runtime: &Handle,
        handler: Arc<dyn Handler>,
    ) {
        let slots = self.slots.write();
        (self.receiver).get_or_init(|| (Handle::current(), Arc::downgrade(&handler)));
        slots.iter().for_each(|slot| self.spawn_slot_task(slot));
        drop(slots);
        handshake_runtime.spawn(self.clone().accept_connections(listener, handler.clone()));
        let transport = self.clone();
        tokio::spawn(async move {
            if let Some(delay_queue) = &transport.delay_queue {
                delay_queue.deliver_frames(handler).await;
            }
        });
    }

    /// Returns the credentials that new connections use.
    pub fn get_credentials(&self) -> Credentials {
        self.credentials.borrow().clone()
    }

    /// Uses `credentials` for new connections, and closes those whose certificate they refuse.
    pub fn set_credentials(&self, credentials: Credentials) {
        self.credentials.send_replace(credentials);
    }

    /// Sends the frames of `protocol_version` from now on, and closes only the connections to the
    /// peers that cannot read them.
    pub fn set_protocol_version(&self, protocol_version: u16) {
        // The lock keeps a new slot from getting the previous version.
        let slots = self.slots.write();
        if self.protocol_version.send_replace(protocol_version) != protocol_version {
            tracing::info!(protocol_version, "using a new protocol version");
        }
        for slot in slots.iter() {
            slot.sender.set_protocol_version(protocol_version);
        }
    }

    /// Replaces the cluster's nodes. Connections to a peer whose address is unchanged stay open.
    pub fn set_nodes(self: &Arc<Self>, nodes: &BTreeMap<NodeId, NodeAddress>) {
        let count = list_pairs(nodes).count() as u64 * Connection::ALL.len() as u64;
        let connections: Vec<_> = list_pairs(nodes)
            .flat_map(|pair| Connection::ALL.map(|connection| (pair, connection)))
            .zip(0..)
            .filter(|&(((low, high), _), _)| low == self.node || high == self.node)
            .collect();
        *self.members.write() = nodes.keys().copied().collect();
        let mut slots = self.slots.write();
        let is_current = |slot: &Slot| nodes.get(&slot.peer) == Some(&slot.address);
        for slot in slots.iter().filter(|slot| !is_current(slot)) {
            slot.removal.notify_one();
        }
        let keep_or_create = |(((low, high), connection), index)| {
            let peer = if low == self.node { high } else { low };
            let existing = find_slot(&slots, peer, connection).map(|index| &slots[index]);
            if let Some(slot) = existing.filter(|slot| is_current(slot)) {
                return slot.clone();
            }
            let slot = Arc::new(Slot {
                peer,
                address: nodes[&peer].clone(),
                connection,
                sender: FrameSender::new(self.counters.clone(), *self.protocol_version.borrow()),
                accepted_sender: OnceLock::new(),
                dial_request: Notify::new(),
                removal: Notify::new(),
                connection_index: ConnectionIndex { index, count },
                is_inbound_blocked: AtomicBool::new(false),
                is_outbound_blocked: AtomicBool::new(false),
                is_mismatched: AtomicBool::new(false),
                max_protocol_version: AtomicU16::new(0),
            });
            self.spawn_slot_task(&slot);
            slot
        };
        *slots = connections.into_iter().map(keep_or_create).collect();
    }

    /// Lists the nodes to which this one has connections.
    pub fn list_peers(&self) -> Vec<NodeId> {
        let members = self.members.read();
        let peers = members.iter().filter(|&&peer| are_peers(self.node, peer));
        peers.copied().collect()
    }

    /// Returns the current address of `peer`.
    pub fn get_peer_address(&self, peer: NodeId) -> Option<NodeAddress> {
        let slots = self.slots.read();
        find_slot(&slots, peer, Connection::Control).map(|index| slots[index].address.clone())
    }

    /// Returns whether `node` is one of the cluster's nodes.
    pub fn is_member(&self, node: NodeId) -> bool {
        self.members.read().contains(&node)
    }

    /// Does nothing before [`Self::start`].
    fn spawn_slot_task(self: &Arc<Self>, slot: &Arc<Slot>) {
        let receiver = self.receiver.get();
        let Some((runtime, Some(handler))) =
            receiver.map(|(runtime, handler)| (runtime, handler.upgrade()))
        else {
            return;
        };
        let accepted = (self.node > slot.peer).then(|| {
            let (sender, accepted) = mpsc::channel(4);
            slot.accepted_sender.get_or_init(|| sender);
            accepted
        });
        let (transport, slot) = (self.clone(), slot.clone());
        runtime.spawn(async move {
            let serve_peer = async {
                match accepted {
                    Some(accepted) => {
                        let serve = transport.serve_accepted(&slot, accepted, &*handler);
                        let request_dial = async {
                            if slot.connection == Connection::Control
                                && let Err(error) = transport.request_dial(&slot).await
                            {
                                tracing::debug!(peer = %slot.peer, %error, "cannot request a dial");
                            }
                        };
                        tokio::join!(serve, request_dial);
                    }
                    None => transport.dial_peer(&slot, &*handler).await,
                }
            };
            tokio::select! {
                () = serve_peer => {}
                () = slot.removal.notified() => {}
            }
        });
    }

    /// Starts a batch of frames.
    pub fn begin_batch(&self) -> SendBatch<'_> {
        SendBatch {
            slots: self.slots.read().clone(),
            counters: &self.counters,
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
        for slot in self.slots.read().iter() {
            slot.is_inbound_blocked
                .store(inbound.contains(&slot.peer), Ordering::Relaxed);
            slot.is_outbound_blocked
                .store(outbound.contains(&slot.peer), Ordering::Relaxed);
        }
    }

    /// Reports traffic totals and queue depths.
    pub fn collect_metrics(&self, metrics: &mut Metrics) {
        self.counters.collect_metrics(metrics);
        let slots = self.slots.read().clone();
        let senders = || slots.iter().map(|slot| &slot.sender);
        let queued_bytes = senders().map(FrameSender::get_queued_bytes).sum::<usize>();
        metrics.add_gauge(
            "transport_queued_bytes",
            "Bytes of frames that wait for a socket.",
            queued_bytes as u64,
        );
        let missing_count = senders().filter(|sender| !sender.is_connected()).count();
        metrics.add_gauge(
            "transport_missing_connections",
            "Peer connections that are down.",
            missing_count as u64,
        );
        let is_mismatched = |slot: &&Arc<Slot>| slot.is_mismatched.load(Ordering::Relaxed);
        metrics.add_gauge(
            "transport_mismatched_connections",
            "Peer connections whose latest handshake named another history, partition count or protocol.",
            slots.iter().filter(is_mismatched).count() as u64,
        );
    }

    pub(crate) fn create_hello(&self, peer: NodeId) -> Hello {
        Hello {
            receiver_generation: self.credentials.borrow().get_node_record(peer).generation,
            protocols: Protocols {
                current: *self.protocol_version.borrow(),
                ..self.hello.protocols
            },
            ..self.hello
        }
    }

    /// Fails if `peer` has another history or protocol, and logs the first of consecutive failures. Neither node
    /// exits, because histories are never ranked: the outdated one follows its next `cluster.toml`.
    pub(crate) fn check_hello(
        &self,
        peer: NodeId,
        connection: Connection,
        hello: &Hello,
    ) -> io::Result<()> {
        let (result, slots) = (
            self.create_hello(peer).check_peer(hello),
            self.slots.read().clone(),
        );
        if let Some(index) = find_slot(&slots, peer, connection).filter(|_| result.is_ok()) {
            let max_version = &slots[index].max_protocol_version;
            max_version.store(hello.protocols.max, Ordering::Relaxed);
        }
        if let Some(index) = find_slot(&slots, peer, connection)
            && !slots[index]
                .is_mismatched
                .swap(result.is_err(), Ordering::Relaxed)
            && connection == Connection::Control
            && let Err(error) = &result
        {
            tracing::error!(%peer, %error, "refusing a peer");
        }
        result
    }

    pub(crate) fn find_accepted_sender(
        &self,
        peer: NodeId,
        connection: Connection,
    ) -> Option<mpsc::Sender<ApiConnection>> {
        let slots = self.slots.read();
        let slot = &slots[find_slot(&slots, peer, connection)?];
        slot.accepted_sender.get().cloned()
    }

    async fn perform_handshake(
        &self,
        slot: &Slot,
        socket: TcpStream,
    ) -> io::Result<(PeerStream, PeerCertificate)> {
        let (credentials, alpn) = (
            self.credentials.subscribe(),
            &self.peer_alpns[slot.connection as usize],
        );
        let (mut stream, certificate) =
            connect::authenticate_server(socket, credentials, alpn, slot.peer).await?;
        self.create_hello(slot.peer).write_to(&mut stream).await?;
        self.check_hello(
            slot.peer,
            slot.connection,
            &Hello::read_from(&mut stream).await?,
        )?;
        Ok((stream, certificate))
    }

    async fn dial_peer(&self, slot: &Slot, handler: &dyn Handler) {
        let address = &slot.address;
        let mut backoff = MIN_HANDSHAKE_BACKOFF;
        let dialer = Dialer::new(address.clone());
        drop((self.address_confirmation.subscribe().wait_for(|&it| it)).await);
        loop {
            let started_at = Instant::now();
            let (socket, socket_address) = tokio::select! {
                connection = dialer.connect_socket(|| self.counters.failed_dials.add(1)) => connection,
                () = slot.dial_request.notified() => continue,
            };
            let error = match self.perform_handshake(slot, socket).await {
                Ok((stream, certificate)) => {
                    self.run_connection(slot, stream, certificate, handler)
                        .await
                }
                Err(error) => {
                    dialer.demote_address(socket_address);
                    error
                }
            };
            backoff = match started_at.elapsed() > MAX_HANDSHAKE_BACKOFF {
                true => MIN_HANDSHAKE_BACKOFF,
                false => MAX_HANDSHAKE_BACKOFF.min(backoff * 2),
            };
            if backoff == MAX_HANDSHAKE_BACKOFF && slot.connection == Connection::Control {
                tracing::warn!(
                    peer = %slot.peer, %address, %error,
                    "cannot stay connected; the peer needs this cluster's credentials, cluster.toml and protocol version"
                );
            }
            drop(timeout(backoff, slot.dial_request.notified()).await);
        }
    }

    /// Asks the peer of `slot` to dial this node now. One attempt is enough: a peer that is down
    /// dials when it starts, and one that misses the request dials when its backoff ends.
    async fn request_dial(&self, slot: &Slot) -> io::Result<()> {
        let dialer = Dialer::new(slot.address.clone());
        let (socket, _) = dialer.connect_once(CONNECT_TIMEOUT).await?;
        let credentials = self.credentials.subscribe();
        let (mut stream, _) =
            connect::authenticate_server(socket, credentials, DIAL_REQUEST_ALPN, slot.peer).await?;
        // The peer closes first, so that no reset discards the end of the handshake.
        drop(timeout(HANDSHAKE_TIMEOUT, stream.read_u8()).await);
        Ok(())
    }

    /// Ends the backoff of both connections to the holder of `certificate`.
    pub(crate) fn handle_dial_request(&self, certificate: &PeerCertificate) -> io::Result<()> {
        certificate.check_revocation().map_err(io::Error::other)?;
        let identity = certificate.holder().identity;
        for slot in self.slots.read().iter() {
            if identity == Identity::Node(slot.peer) {
                slot.dial_request.notify_one();
            }
        }
        Ok(())
    }

    /// Serves the newest connection that the peer has dialed. One with an earlier generation of
    /// credentials never replaces an open one, so a moved peer's two processes do not alternate.
    async fn serve_accepted(
        &self,
        slot: &Slot,
        mut connections: mpsc::Receiver<ApiConnection>,
        handler: &dyn Handler,
    ) {
        let mut next_connection = connections.recv().await;
        while let Some(mut connection) = next_connection {
            let generation = connection.certificate.holder().generation;
            let receive_replacement = async {
                loop {
                    match connections.recv().await {
                        Some(next) if next.certificate.holder().generation < generation => {
                            self.counters.refused_connections.add(1)
                        }
                        replacement => break replacement,
                    }
                }
            };
            let serve_connection = async {
                connection.register_socket()?;
                let (stream, certificate) = (connection.stream.into(), connection.certificate);
                io::Result::<()>::Err(
                    self.run_connection(slot, stream, certificate, handler)
                        .await,
                )
            };
            next_connection = tokio::select! {
                _ = serve_connection => connections.recv().await,
                replacement = receive_replacement => replacement,
            };
        }
    }

    async fn run_connection(
        &self,
        slot: &Slot,
        stream: PeerStream,
        certificate: PeerCertificate,
        handler: &dyn Handler,
    ) -> io::Error {
        self.counters.connects.add(1);
        let socket = stream.get_ref().0.get_ref().as_raw_fd();
        let (reader, writer) = tokio::io::split(stream);
        let max_version = slot.max_protocol_version.load(Ordering::Relaxed);
        let mut protocol_version = self.protocol_version.subscribe();
        let error = tokio::select! {
            biased;
            error = certificate.wait_for_revocation() => io::Error::other(error),
            _ = protocol_version.wait_for(|&version| version > max_version) => {
                io::Error::other("the peer cannot read the new protocol version")
            }
            error = slot.sender.run_writer(writer) => error,
            error = self.receive_frames(slot, (reader, socket), handler) => error,
        };
        tracing::debug!(peer = %slot.peer, connection = ?slot.connection, %error, "connection closed");
        if slot.connection == Connection::Control && error.kind() != io::ErrorKind::TimedOut {
            handler.handle_disconnect(slot.peer);
        }
        error
    }

    async fn receive_frames(
        &self,
        slot: &Slot,
        (stream, socket): (impl AsyncRead + Unpin, RawFd),
        handler: &dyn Handler,
    ) -> io::Error {
        let (mut reader, mut frames) = (FrameReader::new(stream), Vec::new());
        let mut out_of_order_count = 0;
        let report_partial_frame = || {
            if slot.connection == Connection::Bulk {
                handler.handle_partial_frame(slot.peer);
            }
        };
        loop {
            match reader
                .read_frames(
                    |frame| frames.push((slot.peer, frame)),
                    report_partial_frame,
                )
                .await
            {
                Ok(byte_count) => self.counters.received_bytes.add(byte_count),
                Err(error) => return error,
            }
            self.counters.received_frames.add(frames.len());
            // A probe soon follows a lost packet, so other frames need no system call.
            if frames.iter().any(|(_, frame)| frame.is_probe())
                && let Ok(count) = kiroa_config::count_out_of_order_packets(socket)
                && std::mem::replace(&mut out_of_order_count, count) != count
            {
                handler.handle_packet_loss();
            }
            if let Some(remainder) = self.find_stall(slot) {
                self.counters.injected_stalls.add(1);
                sleep(remainder).await;
            }
            if slot.is_inbound_blocked.load(Ordering::Relaxed) {
                self.counters.injected_drops.add(frames.drain(..).len());
            }
            if let Some(delay_queue) = &self.delay_queue {
                delay_queue.delay_frames(&mut frames, &self.counters);
            }
            if !frames.is_empty() {
                handler.handle_frames(&mut frames);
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
