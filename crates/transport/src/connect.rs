//! Dialing, accepting and authenticating connections.

use std::{io, os::fd::AsFd, time::Duration};

use kiroa_config::{ClusterConfig, Credentials, get_server_name};
use kiroa_protocol::Connection;
use kiroa_types::{Hash, NodeId};
use socket2::{SockRef, TcpKeepalive};
use tokio::{io::BufReader, net::TcpStream, sync::watch, time::timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::PeerCertificate;

/// A connection that has not authenticated after this time is closed.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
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
    /// The client's certificate, which may be revoked.
    pub certificate: PeerCertificate,
    /// The stream, after the handshake.
    pub stream: ServerStream,
}

impl ApiConnection {
    /// Registers the socket with the current tokio runtime, so that its events do not pass through
    /// the one that performed the handshake.
    pub fn register_socket(&mut self) -> io::Result<()> {
        let socket = self.stream.get_mut().0.get_mut();
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }
}

/// Returns the ALPN identifier of `connection`. Peers whose base header differs have no identifier in
/// common, so their handshake fails. The 6 is the first protocol whose [`Hello`](crate::hello::Hello)
/// negotiates the version, and stays in later ones.
pub(crate) fn format_peer_alpn(config: &ClusterConfig, connection: Connection) -> Vec<u8> {
    let digest = Hash::digest_parts(&[
        &config.base.version.height.to_le_bytes(),
        &config.base.version.lineage.0,
        &config.base.state_root.0,
    ]);
    format!("kiroa/6/{digest:.16}/{}", connection as u8).into_bytes()
}

/// Selects no data connection: a node that starts asks a peer with it to dial at once.
pub(crate) const DIAL_REQUEST_ALPN: &[u8] = b"kiroa/dial";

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
    kiroa_config::shorten_retransmission_timeout(&stream)?;
    Ok(BufReader::with_capacity(READ_BUFFER_BYTES, stream))
}

pub(crate) async fn authenticate_server(
    stream: TcpStream,
    mut credentials: watch::Receiver<Credentials>,
    alpn: &[u8],
    peer: NodeId,
) -> io::Result<(PeerStream, PeerCertificate)> {
    let stream = configure_socket(stream, PEER_TIMEOUT)?;
    let config = credentials.borrow_and_update().build_client_config(alpn);
    let handshake = TlsConnector::from(config).connect(get_server_name(peer), stream);
    let mut stream = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    let session = stream.get_mut().1;
    session.set_buffer_limit(Some(WRITE_BUFFER_BYTES));
    let certificate = PeerCertificate::from_session(session, credentials)?;
    Ok((stream.into(), certificate))
}

pub(crate) async fn authenticate_client(
    stream: TcpStream,
    mut credentials: watch::Receiver<Credentials>,
    alpns: Vec<&[u8]>,
) -> io::Result<ApiConnection> {
    // A connection that sends nothing gets no buffer.
    timeout(HANDSHAKE_TIMEOUT, stream.readable()).await??;
    let stream = configure_socket(stream, CLIENT_TIMEOUT)?;
    let config = credentials.borrow_and_update().build_server_config(&alpns);
    let handshake = TlsAcceptor::from(config).accept(stream);
    let mut stream = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    let session = stream.get_mut().1;
    session.set_buffer_limit(Some(WRITE_BUFFER_BYTES));
    let certificate = PeerCertificate::from_session(session, credentials)?;
    Ok(ApiConnection {
        certificate,
        stream,
    })
}
