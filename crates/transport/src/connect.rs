//! Dialing, accepting and authenticating connections.

use std::{io, sync::Arc, time::Duration};

use kiroa_config::{ClusterConfig, Identity, NodeAddress, get_server_name};
use kiroa_protocol::PROTOCOL_VERSION;
use kiroa_types::{Hash, NodeId};
use socket2::{SockRef, TcpKeepalive};
use tokio::{io::BufReader, net::TcpStream, time::timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The kernel probes an idle connection at this interval, which reveals a rebooted peer.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// The kernel closes a peer connection that accepts no data or probe for this long. It bounds the
/// retransmission backoff that remains when a network partition ends.
pub(crate) const PEER_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for API clients, which cannot always reconnect as cheaply.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(60);
/// rustls reads 4 KiB at a time; this buffer makes that one system call for each 128 KiB.
const READ_BUFFER_BYTES: usize = 128 << 10;
/// Ciphertext that rustls accumulates for one `writev`.
const WRITE_BUFFER_BYTES: usize = 256 << 10;

pub(crate) type PeerStream = TlsStream<BufReader<TcpStream>>;

/// The stream of an accepted connection.
pub type ServerStream = tokio_rustls::server::TlsStream<BufReader<TcpStream>>;

/// An accepted connection whose client holds a certificate of the cluster.
#[derive(Debug)]
pub struct ApiConnection {
    /// The holder of the certificate.
    pub identity: Identity,
    /// The stream, after the handshake.
    pub stream: ServerStream,
}

/// Returns the ALPN identifier of `lane`. Peers whose protocol version, node counts or base header
/// differ have no identifier in common, so their handshake fails.
pub(crate) fn format_peer_alpn(config: &ClusterConfig, lane: u8) -> Vec<u8> {
    let topology = config.topology;
    let counts = [
        topology.coordinator_count,
        topology.shard_count,
        topology.partitioning.partition_count(),
        topology.replica_count,
    ];
    let digest = Hash::digest_parts(&[
        counts.map(u16::to_le_bytes).as_flattened(),
        &config.base.version.height.to_le_bytes(),
        &config.base.version.lineage.0,
        &config.base.state_root.0,
    ]);
    format!("kiroa/{PROTOCOL_VERSION}/{digest:.16}/{lane}").into_bytes()
}

/// Socket buffer sizes are left to the kernel: setting one disables autotuning and caps it lower.
fn configure_socket(stream: TcpStream, dead_timeout: Duration) -> io::Result<BufReader<TcpStream>> {
    let socket = SockRef::from(&stream);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(
        &TcpKeepalive::new()
            .with_time(KEEPALIVE_INTERVAL)
            .with_interval(KEEPALIVE_INTERVAL),
    )?;
    socket.set_tcp_user_timeout(Some(dead_timeout))?;
    Ok(BufReader::with_capacity(READ_BUFFER_BYTES, stream))
}

pub(crate) async fn connect_socket(address: &NodeAddress) -> io::Result<TcpStream> {
    timeout(
        CONNECT_TIMEOUT,
        TcpStream::connect((address.host.as_str(), address.port)),
    )
    .await?
}

pub(crate) async fn authenticate_server(
    stream: TcpStream,
    config: Arc<rustls::ClientConfig>,
    peer: NodeId,
) -> io::Result<PeerStream> {
    let stream = configure_socket(stream, PEER_TIMEOUT)?;
    let handshake = TlsConnector::from(config).connect(get_server_name(peer), stream);
    let mut stream = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    stream
        .get_mut()
        .1
        .set_buffer_limit(Some(WRITE_BUFFER_BYTES));
    Ok(stream.into())
}

pub(crate) async fn authenticate_client(
    stream: TcpStream,
    acceptor: &TlsAcceptor,
) -> io::Result<ApiConnection> {
    let stream = configure_socket(stream, CLIENT_TIMEOUT)?;
    let mut stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
    let session = stream.get_mut().1;
    session.set_buffer_limit(Some(WRITE_BUFFER_BYTES));
    let identity = session
        .peer_certificates()
        .and_then(|chain| Identity::from_certificate(chain.first()?))
        .ok_or_else(|| io::Error::other("the certificate names no node or client role"))?;
    Ok(ApiConnection { identity, stream })
}
