//! Transports on loopback sockets.

use std::{
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use kiroa_config::{
    ClientRole, Cluster, ClusterSpec, Hosts, Identity, Tuning, build_topology, write_cluster,
};
use kiroa_protocol::{
    Connection::{self, Bulk, Control},
    Frame, MAX_FRAME_BYTES, Message, Metrics,
};
use kiroa_types::{Hash, Header, HistoryId, NodeId, Partitioning};
use rustix::process::{Resource, getrlimit, setrlimit};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    runtime::Runtime,
    sync::watch,
};

use crate::{
    ApiConnection, Faults, Handler, Transport, accept::MAX_HANDSHAKES, connect, dial::Dialer,
    hello::Hello, scale_connection_limit,
};

const DIALER: NodeId = NodeId::Coordinator(0);
const LISTENER: NodeId = NodeId::Shard(0);
const OTHER: NodeId = NodeId::State {
    partition: 0,
    replica: 0,
};
const TIMEOUT: Duration = Duration::from_secs(30);

struct Recorder(mpsc::Sender<(NodeId, Frame)>, mpsc::Sender<NodeId>);

impl Handler for Recorder {
    fn handle_frames(&self, frames: &mut Vec<(NodeId, Frame)>) {
        frames.drain(..).for_each(|frame| drop(self.0.send(frame)));
    }

    fn handle_disconnect(&self, peer: NodeId) {
        let _ = self.1.send(peer);
    }

    fn handle_partial_frame(&self, _: NodeId) {}

    fn handle_packet_loss(&self) {}

    fn handle_api_connection(&self, _: ApiConnection) {}
}

/// Records the identity of each API connection.
struct ApiRecorder(tokio::sync::mpsc::UnboundedSender<Identity>);

impl Handler for ApiRecorder {
    fn handle_frames(&self, _: &mut Vec<(NodeId, Frame)>) {}

    fn handle_disconnect(&self, _: NodeId) {}

    fn handle_partial_frame(&self, _: NodeId) {}

    fn handle_packet_loss(&self) {}

    fn handle_api_connection(&self, connection: ApiConnection) {
        self.0
            .send(connection.certificate.holder().identity)
            .unwrap();
    }
}

/// A cluster whose ports stay bound, whether or not a node serves them.
struct TestCluster {
    cluster: Cluster,
    listeners: std::collections::BTreeMap<NodeId, std::net::TcpListener>,
    _directory: TempDir,
}

struct TestNode {
    transport: Arc<Transport>,
    frames: mpsc::Receiver<(NodeId, Frame)>,
    disconnects: mpsc::Receiver<NodeId>,
    runtime: Runtime,
}

impl TestCluster {
    fn create() -> Self {
        let directory = TempDir::new().unwrap();
        let spec = ClusterSpec {
            runtime: "test".to_owned(),
            rules: Default::default(),
            topology: build_topology(1, 1, 1, 1).unwrap(),
            hosts: Hosts::default(),
            base_port: 1,
            base: Header::from_genesis_root(Hash::ZERO),
            genesis_digest: Hash::ZERO,
            genesis_file: None,
            tuning: Tuning::default(),
            clients: Default::default(),
        };
        let mut cluster = write_cluster(directory.path(), &spec, &|_, _| Ok(())).unwrap();
        let listeners = cluster.config.nodes.iter_mut().map(|(&node, address)| {
            let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            listener.set_nonblocking(true).unwrap();
            address.port = listener.local_addr().unwrap().port();
            (node, listener)
        });
        Self {
            listeners: listeners.collect(),
            cluster,
            _directory: directory,
        }
    }

    fn start_node(&self, node: NodeId, faults: Faults) -> TestNode {
        let started = self.start_unconfirmed_node(node, faults);
        started.transport.confirm_address();
        started
    }

    fn start_unconfirmed_node(&self, node: NodeId, faults: Faults) -> TestNode {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap();
        let _context = runtime.enter();
        let credentials = self.cluster.load_credentials(Identity::Node(node)).unwrap();
        let transport = Transport::new(&self.cluster.config, node, credentials, faults).unwrap();
        let listener = self.listeners[&node]
            .try_clone()
            .unwrap()
            .try_into()
            .unwrap();
        let (sender, frames) = mpsc::channel();
        let (disconnect_sender, disconnects) = mpsc::channel();
        transport.start(
            listener,
            runtime.handle(),
            Arc::new(Recorder(sender, disconnect_sender)),
        );
        TestNode {
            transport,
            frames,
            disconnects,
            runtime,
        }
    }

    fn connect_pair(&self, faults: Faults) -> (TestNode, TestNode) {
        let pair = (
            self.start_node(DIALER, faults),
            self.start_node(LISTENER, faults),
        );
        for node in [&pair.0, &pair.1] {
            node.wait_for_metric("transport_missing_connections", |count| count == 2);
        }
        pair
    }
}

impl TestNode {
    fn send_frame(&self, peer: NodeId, frame: Frame) {
        self.transport.begin_batch().queue_frame(peer, frame);
    }

    fn receive_sequence(&self) -> u64 {
        self.frames
            .recv_timeout(TIMEOUT)
            .unwrap()
            .1
            .sequence
            .unwrap()
    }

    fn wait_for_metric(&self, name: &str, is_expected: impl Fn(u64) -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let mut metrics = Metrics::default();
            self.transport.collect_metrics(&mut metrics);
            if is_expected(metrics.sum_values(name)) {
                return;
            }
            assert!(
                Instant::now() < deadline,
                "{name} is {}",
                metrics.sum_values(name)
            );
            std::thread::sleep(Duration::from_millis(2));
        }
    }
}

fn build_frame(connection: Connection, sequence: u64, byte_count: usize) -> Frame {
    let message = Message::CatchUp(bytes::Bytes::from(vec![sequence as u8; byte_count]));
    Frame {
        connection,
        sequence: Some(sequence),
        message: Some(message),
        ..Frame::default()
    }
}

#[test]
fn concurrent_senders_deliver_frames_of_every_size_intact_and_in_order() {
    const FRAME_COUNT: u64 = 500;
    let cluster = TestCluster::create();
    let (dialer, listener) = cluster.connect_pair(Faults::default());
    let build_numbered = |sequence: u64| {
        build_frame(
            Bulk,
            sequence,
            if sequence == 700 {
                MAX_FRAME_BYTES - 64
            } else {
                sequence as usize * 31 % 30_000
            },
        )
    };
    for (sender, source, receiver, destination) in [
        (&dialer, DIALER, &listener, LISTENER),
        (&listener, LISTENER, &dialer, DIALER),
    ] {
        let (transport, next_sequence) = (&sender.transport, parking_lot::Mutex::new(0..));
        let send_frames = || {
            for _ in 0..FRAME_COUNT {
                let mut batch = transport.begin_batch();
                let mut sequences = next_sequence.lock();
                batch.queue_frame(destination, build_numbered(sequences.next().unwrap()));
            }
        };
        std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(send_frames))));
        for sequence in 0..4 * FRAME_COUNT {
            assert!(
                receiver.frames.recv_timeout(TIMEOUT).unwrap()
                    == (source, build_numbered(sequence))
            );
        }
    }
}

#[test]
fn either_node_reconnects_after_a_restart_and_gets_the_newest_frame() {
    let cluster = TestCluster::create();
    let (dialer, listener) = cluster.connect_pair(Faults::default());
    let restart_peer = |survivor: &TestNode, peer: TestNode, name| {
        drop(peer);
        assert_eq!(survivor.disconnects.recv_timeout(TIMEOUT), Ok(name));
        survivor.wait_for_metric("transport_missing_connections", |count| count == 4);
        (0..3).for_each(|sequence| survivor.send_frame(name, build_frame(Control, sequence, 8)));
        let peer = cluster.start_node(name, Faults::default());
        assert_eq!(peer.receive_sequence(), 2);
        peer
    };
    let listener = restart_peer(&dialer, listener, LISTENER);
    restart_peer(&listener, dialer, DIALER);
}

/// Time stands still, so only the node's request can end its peer's backoff.
#[tokio::test(start_paused = true)]
async fn node_that_starts_is_dialed_during_the_backoff_of_its_peer() {
    let (_end_sender, end) = mpsc::channel::<()>();
    // Paused time does not advance while a blocking task runs.
    tokio::task::spawn_blocking(move || end.recv_timeout(TIMEOUT));
    let start = tokio::time::Instant::now();
    let mut test_cluster = TestCluster::create();
    let closed_socket = TcpSocket::new_v4().unwrap();
    closed_socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let cluster = &mut test_cluster.cluster;
    let address = cluster.config.nodes.get_mut(&LISTENER).unwrap();
    address.port = closed_socket.local_addr().unwrap().port();
    let start_transport = |node, listener| {
        let credentials = cluster.load_credentials(Identity::Node(node)).unwrap();
        let transport = Transport::new(&cluster.config, node, credentials, Faults::default());
        let (transport, runtime) = (transport.unwrap(), tokio::runtime::Handle::current());
        let handler = Recorder(mpsc::channel().0, mpsc::channel().0);
        transport.confirm_address();
        transport.start(listener, &runtime, Arc::new(handler));
        transport
    };
    let wait_for_metric = async |transport: &Transport, name, expected| loop {
        let mut metrics = Metrics::default();
        transport.collect_metrics(&mut metrics);
        assert_eq!(
            start.elapsed(),
            Duration::ZERO,
            "{name} is below {expected}"
        );
        if metrics.sum_values(name) >= expected {
            break;
        }
        tokio::task::spawn_blocking(|| std::thread::sleep(Duration::from_millis(2)))
            .await
            .unwrap();
    };
    let listener = test_cluster.listeners[&DIALER].try_clone().unwrap();
    let dialer = start_transport(DIALER, listener.try_into().unwrap());
    wait_for_metric(&dialer, "transport_failed_dials", 2).await;
    let _node = start_transport(LISTENER, closed_socket.listen(16).unwrap());
    wait_for_metric(&dialer, "transport_connects", 2).await;
}

#[test]
fn closed_port_is_dialed_with_backoff() {
    let mut cluster = TestCluster::create();
    let closed_socket = TcpSocket::new_v4().unwrap();
    closed_socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = cluster.cluster.config.nodes.get_mut(&LISTENER).unwrap();
    address.port = closed_socket.local_addr().unwrap().port();
    let start = Instant::now();
    let dialer = cluster.start_node(DIALER, Faults::default());
    // One of the two connections has then waited for 50, 100, 200, 400 and 800 ms, less jitter.
    dialer.wait_for_metric("transport_failed_dials", |count| count >= 12);
    assert!(start.elapsed() > Duration::from_millis(1350));
}

/// P5. A socket filter discards every packet, as a host does that has lost its power.
#[test]
fn connection_without_a_reset_is_detected_as_dead_and_dialed_again() {
    const DISCARD_PACKET: u16 = (libc::BPF_RET | libc::BPF_K) as u16;
    for is_idle in [true, false] {
        let cluster = TestCluster::create();
        let dialer = cluster.start_node(DIALER, Faults::default());
        let credentials = (cluster.cluster.load_credentials(Identity::Node(LISTENER))).unwrap();
        let alpns = Connection::ALL
            .map(|connection| connect::format_peer_alpn(&cluster.cluster.config, connection));
        let credentials = tokio::sync::watch::Sender::new(credentials);
        let accept_connection = || async {
            let listener = cluster.listeners[&LISTENER].try_clone()?;
            let (socket, _) = tokio::net::TcpListener::from_std(listener)?
                .accept()
                .await?;
            let alpns = vec![&alpns[0][..], &alpns[1]];
            let mut connection =
                connect::authenticate_client(socket, credentials.subscribe(), alpns).await?;
            Hello::new(&cluster.cluster.config)
                .write_to(&mut connection.stream)
                .await?;
            std::io::Result::Ok(connection)
        };
        let connections = [(); 2].map(|()| dialer.runtime.block_on(accept_connection()).unwrap());
        dialer.wait_for_metric("transport_missing_connections", |count| count == 2);
        for connection in &connections {
            let socket = socket2::SockRef::from(connection.stream.get_ref().0.get_ref());
            let filter = socket2::SockFilter::new(DISCARD_PACKET, 0, 0, 0);
            socket.set_keepalive(false).unwrap();
            socket.attach_filter(&[filter]).unwrap();
        }
        if !is_idle {
            for connection in Connection::ALL {
                dialer.send_frame(LISTENER, build_frame(connection, 0, 8));
            }
        }
        let listener = cluster.start_node(LISTENER, Faults::default());
        listener.wait_for_metric("transport_missing_connections", |count| count == 2);
        dialer.send_frame(LISTENER, build_frame(Control, 1, 8));
        assert_eq!(listener.receive_sequence(), 1);
    }
}

#[test]
fn injected_latency_keeps_order_and_late_frames_are_overtaken() {
    let cluster = TestCluster::create();
    let faults = Faults {
        latency: Duration::from_millis(5),
        tail_delay: Duration::from_secs(3000),
        tail_probability: 0.5,
        stall: None,
    };
    let (dialer, listener) = cluster.connect_pair(faults);
    let sent_at = Instant::now();
    (0..200).for_each(|sequence| dialer.send_frame(LISTENER, build_frame(Control, sequence, 8)));
    let first = listener.receive_sequence();
    assert!(sent_at.elapsed() >= faults.latency);
    let sequences: Vec<_> = [first]
        .into_iter()
        .chain((1..50).map(|_| listener.receive_sequence()))
        .collect();
    assert!(sequences.is_sorted() && sequences[49] > 49, "{sequences:?}");
}

#[test]
fn tail_delay_without_latency_holds_back_only_the_late_frames() {
    let cluster = TestCluster::create();
    let faults = Faults {
        tail_delay: Duration::from_secs(3000),
        tail_probability: 0.5,
        ..Faults::default()
    };
    let (dialer, listener) = cluster.connect_pair(faults);
    (0..200).for_each(|sequence| dialer.send_frame(LISTENER, build_frame(Control, sequence, 8)));
    let sequences = Vec::from_iter((0..50).map(|_| listener.receive_sequence()));
    assert!(sequences.is_sorted() && sequences[49] > 49, "{sequences:?}");
}

#[test]
fn blocked_peer_loses_frames_in_one_direction_without_a_reconnect() {
    let cluster = TestCluster::create();
    let (dialer, listener) = cluster.connect_pair(Faults::default());
    let (blocked, none): (&[_], &[_]) = (&[DIALER], &[]);
    for (drop_count, inbound, outbound) in [(1, blocked, none), (2, none, blocked)] {
        listener.transport.set_blocked_peers(inbound, outbound);
        dialer.send_frame(LISTENER, build_frame(Control, drop_count, 8));
        listener.send_frame(DIALER, build_frame(Control, drop_count, 8));
        listener.wait_for_metric("transport_injected_drops", |count| count == drop_count);
    }
    assert_eq!(
        (dialer.receive_sequence(), listener.receive_sequence()),
        (1, 2)
    );
    listener.transport.set_blocked_peers(none, none);
    listener.send_frame(DIALER, build_frame(Control, 3, 8));
    assert_eq!(dialer.receive_sequence(), 3);
    listener.wait_for_metric("transport_connects", |count| count == 2);
}

/// Connects to `LISTENER` with the credentials of `identity` in `source`, expecting the server
/// name `expected_node`, writes `bytes`, and waits until the listener closes the connection.
fn write_until_closed(
    target: &TestCluster,
    node: &TestNode,
    source: &Cluster,
    identity: Identity,
    expected_node: NodeId,
    bytes: &[u8],
) {
    let credentials = tokio::sync::watch::channel(source.load_credentials(identity).unwrap()).1;
    let alpn = connect::format_peer_alpn(&source.config, Control);
    let exchange = async {
        let (socket, _) = Dialer::new(target.cluster.config.nodes[&LISTENER].clone())
            .connect_socket(|| ())
            .await;
        let (mut stream, _) =
            connect::authenticate_server(socket, credentials, &alpn, expected_node).await?;
        Hello::new(&source.config).write_to(&mut stream).await?;
        Hello::read_from(&mut stream).await?;
        stream.write_all(bytes).await?;
        stream.flush().await?;
        stream.read_u8().await
    };
    let result = node
        .runtime
        .block_on(async { tokio::time::timeout(TIMEOUT, exchange).await });
    result.expect("the connection stayed open").unwrap_err();
}

fn encode_frame(frame: &Frame) -> Vec<u8> {
    let bytes = frame.encode(Vec::new());
    [&(bytes.len() as u32).to_le_bytes()[..], &bytes].concat()
}

#[test]
fn only_the_named_node_of_the_same_cluster_is_a_peer() {
    let (target, foreign) = (TestCluster::create(), TestCluster::create());
    let listener = target.start_node(LISTENER, Faults::default());
    // The foreign node trusts the target's CA, so only the listener's check can refuse it.
    let get_authority_path = |cluster: &Cluster| cluster.get_credentials_directory().join("ca.crt");
    std::fs::copy(
        get_authority_path(&target.cluster),
        get_authority_path(&foreign.cluster),
    )
    .unwrap();
    let mut reconfigured = target.cluster.clone();
    reconfigured.config.topology.partitioning = Partitioning::new(2).unwrap();
    let mut recovered = target.cluster.clone();
    recovered.config.history_id = HistoryId(Hash::ZERO);
    let cases = [
        (
            &target.cluster,
            Identity::Client(ClientRole::Admin),
            LISTENER,
        ),
        (
            &target.cluster,
            Identity::Client(ClientRole::Query),
            LISTENER,
        ),
        (&target.cluster, Identity::Node(LISTENER), LISTENER),
        (&target.cluster, Identity::Node(DIALER), OTHER),
        (&foreign.cluster, Identity::Node(DIALER), LISTENER),
        (&reconfigured, Identity::Node(DIALER), LISTENER),
        (&recovered, Identity::Node(DIALER), LISTENER),
    ];
    for ((source, identity, expected_node), refusal_count) in cases.into_iter().zip(1..) {
        write_until_closed(
            &target,
            &listener,
            source,
            identity,
            expected_node,
            &encode_frame(&build_frame(Control, 1, 8)),
        );
        listener.wait_for_metric("transport_refused_connections", |count| {
            count == refusal_count
        });
    }
    assert!(listener.frames.try_recv().is_err());
}

#[test]
fn node_of_another_history_connects_in_neither_direction_until_it_has_the_same_id() {
    let mut cluster = TestCluster::create();
    let [dialer, other] = [DIALER, OTHER].map(|node| cluster.start_node(node, Faults::default()));
    let history_id = cluster.cluster.config.history_id;
    cluster.cluster.config.history_id = history_id.derive_child([1; 16]);
    let recovered = cluster.start_node(LISTENER, Faults::default());
    recovered.wait_for_metric("transport_mismatched_connections", |count| count == 4);
    for node in [&dialer, &other] {
        node.wait_for_metric("transport_mismatched_connections", |count| count == 2);
        node.wait_for_metric("transport_connects", |count| count == 2);
    }
    recovered.wait_for_metric("transport_connects", |count| count == 0);
    drop(recovered);

    // The replica count changes while nodes run, so it separates no peers.
    cluster.cluster.config.history_id = history_id;
    cluster.cluster.config.topology.replica_count = 3;
    let listener = cluster.start_node(LISTENER, Faults::default());
    for node in [&dialer, &listener, &other] {
        node.wait_for_metric("transport_missing_connections", |count| count == 0);
        node.wait_for_metric("transport_mismatched_connections", |count| count == 0);
    }
}

#[test]
fn invalid_frame_closes_only_its_connection_p5() {
    let cluster = TestCluster::create();
    let listener = cluster.start_node(LISTENER, Faults::default());
    for bytes in [&u32::MAX.to_le_bytes()[..], &[2, 0, 0, 0, 255, 255]] {
        write_until_closed(
            &cluster,
            &listener,
            &cluster.cluster,
            Identity::Node(DIALER),
            LISTENER,
            bytes,
        );
    }
    let dialer = cluster.start_node(DIALER, Faults::default());
    dialer.send_frame(LISTENER, build_frame(Control, 7, 8));
    assert_eq!(listener.receive_sequence(), 7);
}

#[test]
fn old_process_of_a_moved_peer_does_not_replace_the_new_one() {
    let cluster = TestCluster::create();
    let old_credentials = cluster.cluster.load_credentials(Identity::Node(DIALER));
    let mut editor = kiroa_config::ClusterEditor::open(&cluster.cluster.directory).unwrap();
    editor.rotate_credentials(&DIALER.to_string()).unwrap();
    editor.commit_changes().unwrap();
    let (new_process, listener) = cluster.connect_pair(Faults::default());
    let (config, credentials) = (&cluster.cluster.config, old_credentials.unwrap());
    let connect_old_process = async {
        let (socket, _) = Dialer::new(config.nodes[&LISTENER].clone())
            .connect_socket(|| ())
            .await;
        let credentials = tokio::sync::watch::Sender::new(credentials);
        let alpn = connect::format_peer_alpn(config, Control);
        let connection =
            connect::authenticate_server(socket, credentials.subscribe(), &alpn, LISTENER);
        let (mut stream, _) = connection.await.unwrap();
        Hello::new(config).write_to(&mut stream).await.unwrap();
        Hello::read_from(&mut stream).await.unwrap();
        stream.read_u8().await.unwrap_err();
    };
    new_process.runtime.block_on(connect_old_process);
    listener.wait_for_metric("transport_refused_connections", |count| count == 1);
    assert!(new_process.disconnects.try_recv().is_err());
}

#[test]
fn node_at_an_unconfirmed_address_joins_only_after_a_peer_with_its_move_has_dialed_it() {
    let mut cluster = TestCluster::create();
    let outdated_dialer = cluster.start_node(DIALER, Faults::default());
    let other = cluster.start_node(OTHER, Faults::default());
    let mut editor = kiroa_config::ClusterEditor::open(&cluster.cluster.directory).unwrap();
    editor.move_node(LISTENER, None, Some(9)).unwrap();
    cluster.cluster.config.credentials = editor.commit_changes().unwrap().config.credentials;
    let moved = cluster.start_unconfirmed_node(LISTENER, Faults::default());
    moved.wait_for_metric("transport_refused_connections", |count| count >= 8);
    moved.wait_for_metric("transport_missing_connections", |count| count == 4);
    drop(outdated_dialer);
    let dialer = cluster.start_node(DIALER, Faults::default());
    for node in [&dialer, &moved, &other] {
        node.wait_for_metric("transport_missing_connections", |count| count == 0);
    }
}

#[tokio::test]
async fn listener_for_a_name_accepts_ipv4() {
    let listener = crate::create_listener("[::]:0".parse().unwrap()).unwrap();
    let address = ("127.0.0.1", listener.local_addr().unwrap().port());
    tokio::net::TcpStream::connect(address).await.unwrap();
}

/// Time stands still, so no handshake slot becomes free by a timeout.
#[tokio::test(start_paused = true)]
async fn first_connection_succeeds_while_strangers_hold_every_handshake_slot_p5() {
    let (_end_sender, end) = mpsc::channel::<()>();
    // Paused time does not advance while a blocking task runs.
    tokio::task::spawn_blocking(move || end.recv_timeout(4 * TIMEOUT));
    let start = tokio::time::Instant::now();
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).unwrap();
    let test_cluster = TestCluster::create();
    let cluster = &test_cluster.cluster;
    let load_credentials = |identity| cluster.load_credentials(identity).unwrap();
    let credentials = load_credentials(Identity::Node(LISTENER));
    let transport = Transport::new(&cluster.config, LISTENER, credentials, Faults::default());
    let listener = test_cluster.listeners[&LISTENER].try_clone().unwrap();
    let address = listener.local_addr().unwrap();
    let (identity_sender, mut identities) = tokio::sync::mpsc::unbounded_channel();
    let handler = Arc::new(ApiRecorder(identity_sender));
    tokio::spawn((transport.unwrap()).accept_connections(listener.try_into().unwrap(), handler));

    let mut strangers = Vec::new();
    for _ in 0..=scale_connection_limit(MAX_HANDSHAKES) {
        strangers.push(TcpStream::connect(address).await.unwrap());
    }
    // The eviction of the oldest one shows that the slots are full.
    assert_eq!(strangers[0].read(&mut [0]).await.unwrap(), 0);
    let admin = Identity::Client(ClientRole::Admin);
    let credentials = watch::Sender::new(load_credentials(admin));
    let socket = TcpStream::connect(address).await.unwrap();
    let handshake = connect::authenticate_server(socket, credentials.subscribe(), b"h2", LISTENER);
    let _stream = handshake.await.unwrap();
    // In TLS 1.3, the client's handshake ends before the server has accepted it.
    let accepted = tokio::time::timeout(TIMEOUT, identities.recv()).await;
    assert_eq!(accepted, Ok(Some(admin)));
    assert_eq!(start.elapsed(), Duration::ZERO);
}
