//! A TLS connection to a node, which ends when the client's directory revokes it.

use std::{
    io::{self, IoSlice},
    os::fd::{AsRawFd, RawFd},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use kiroa_api::HTTP2_FRAME_BYTES;
use kiroa_config::{HTTP2_ALPN, Holder, get_server_name};
use kiroa_types::NodeId;
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Instant, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::{
    directory::{Directory, Revision},
    task::run_in_task,
};

/// Timeout of the TCP handshake, and of the TLS handshake.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A connection attempt that failed longer ago is repeated.
const MAX_ERROR_AGE: Duration = Duration::from_millis(50);
/// A bulk connection ends when TCP's data or keepalives are unacknowledged for this long.
pub(crate) const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(5);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// Ciphertext that rustls accumulates for one `writev`: a whole HTTP/2 frame.
const WRITE_BUFFER_BYTES: usize = 2 * HTTP2_FRAME_BYTES as usize;

/// Counts the bytes that TCP delivers on the current connection of one channel.
#[derive(Default)]
pub(crate) struct TransferMeter {
    /// The open socket, and its acknowledged bytes at the last reading.
    socket: Mutex<Option<(RawFd, u64)>>,
}

impl TransferMeter {
    /// Returns the bytes that the peer has acknowledged since the last call.
    pub(crate) fn take_delivered_bytes(&self) -> u64 {
        self.socket.lock().as_mut().map_or(0, |(socket, previous)| {
            let byte_count = kiroa_config::count_acknowledged_bytes(*socket).unwrap_or(*previous);
            byte_count.saturating_sub(std::mem::replace(previous, byte_count))
        })
    }
}

pub(crate) struct NodeStream {
    meter: Arc<TransferMeter>,
    stream: TlsStream<TcpStream>,
    directory: Arc<Directory>,
    /// The holder of the certificate that the client presented.
    holder: Holder,
    /// The last revision that accepted the connection.
    verified_revision: Option<Arc<Revision>>,
    has_received: bool,
}

impl NodeStream {
    /// Like [`Self::connect_once`], but returns no outdated result. A channel stops polling this
    /// future when its call is cancelled, and gives the result to the next call, however late.
    pub(crate) async fn connect(
        node: NodeId,
        directory: Arc<Directory>,
        is_bulk: bool,
        meter: Arc<TransferMeter>,
    ) -> io::Result<Self> {
        loop {
            let attempt = Self::connect_once(node, directory.clone(), is_bulk, meter.clone());
            let (result, finished_at) =
                run_in_task(async { (attempt.await, Instant::now()) }).await;
            let max_age = if result.is_ok() {
                CONNECT_TIMEOUT
            } else {
                MAX_ERROR_AGE
            };
            if finished_at.elapsed() <= max_age {
                return result;
            }
        }
    }

    /// Connects to `node` with the address and the credentials that `directory` has now. With
    /// `is_bulk`, TCP detects a peer that vanished.
    async fn connect_once(
        node: NodeId,
        directory: Arc<Directory>,
        is_bulk: bool,
        meter: Arc<TransferMeter>,
    ) -> io::Result<Self> {
        let revision = directory.reload_revision();
        let address = revision.get_address(node).map_err(io::Error::other)?;
        let connect = async {
            let dialer = directory.get_dialer(address);
            let (socket, socket_address) = dialer.connect_once(CONNECT_TIMEOUT).await?;
            socket.set_nodelay(true)?;
            let keepalive = TcpKeepalive::new()
                .with_time(KEEPALIVE_INTERVAL)
                .with_interval(KEEPALIVE_INTERVAL);
            if is_bulk {
                SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
                SockRef::from(&socket).set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_TIMEOUT))?;
            }
            kiroa_config::shorten_retransmission_timeout(&socket)?;
            let config = revision.credentials.build_client_config(HTTP2_ALPN);
            let handshake = TlsConnector::from(config).connect(get_server_name(node), socket);
            let result = timeout(CONNECT_TIMEOUT, handshake).await;
            let mut stream = (result.map_err(io::Error::from).flatten())
                .inspect_err(|_| dialer.demote_address(socket_address))?;
            (stream.get_mut().1).set_buffer_limit(Some(WRITE_BUFFER_BYTES));
            *meter.socket.lock() = Some((stream.as_raw_fd(), 0));
            let mut stream = Self {
                meter,
                stream,
                directory,
                holder: revision.credentials.holder().clone(),
                verified_revision: None,
                has_received: false,
            };
            stream.check_revocation().map(|()| stream)
        };
        (connect.await)
            .map_err(|cause| io::Error::other(format!("cannot connect to {address}: {cause}")))
    }

    /// Fails if the directory refuses the node's certificate, or has replaced and revoked the
    /// client's own. Without a replacement, the node's final refusal must reach the caller.
    fn check_revocation(&mut self) -> io::Result<()> {
        let revision = self.directory.get_revision();
        if (self.verified_revision.as_ref()).is_some_and(|it| Arc::ptr_eq(it, &revision)) {
            return Ok(());
        }
        let (credentials, session) = (&revision.credentials, self.stream.get_ref().1);
        let certificate = session.peer_certificates().and_then(<[_]>::first);
        let certificate = certificate.expect("a server always presents a certificate");
        (credentials.verify_certificate(certificate)).map_err(io::Error::other)?;
        if credentials.check_holder(credentials.holder()).is_ok() {
            (credentials.check_holder(&self.holder)).map_err(io::Error::other)?;
        }
        self.verified_revision = Some(revision);
        Ok(())
    }
}

impl Drop for NodeStream {
    fn drop(&mut self) {
        (self.meter.socket.lock()).take_if(|(socket, _)| *socket == self.stream.as_raw_fd());
    }
}

impl AsyncRead for NodeStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let filled_length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        // A node checks the client's certificate before it sends anything. If it has refused a key
        // that was just rotated, the directory has the new one by now.
        if !std::mem::replace(&mut self.has_received, true) {
            self.directory.reload_revision();
        }
        Poll::Ready((self.check_revocation()).inspect_err(|_| buffer.set_filled(filled_length)))
    }
}

impl AsyncWrite for NodeStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.check_revocation()?;
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
