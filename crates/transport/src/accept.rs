//! The listener, which routes each authenticated connection to its peer's slot or to the API.

use std::{io, net::IpAddr, sync::Arc, time::Duration};

use kiroa_config::{HTTP2_ALPN, Identity};
use kiroa_protocol::Connection;
use socket2::SockRef;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Notify,
};

use crate::{
    ConnectionBudget, Handler, Transport,
    connect::{DIAL_REQUEST_ALPN, PEER_TIMEOUT, authenticate_client},
    descriptors::{has_reserved_descriptor, scale_connection_limit},
    hello::Hello,
};

const API_ALPNS: [&[u8]; 2] = [HTTP2_ALPN, b"http/1.1"];

/// Bound on the connections that have not yet authenticated.
pub(crate) const MAX_HANDSHAKES: usize = 1024;
/// The pause after a failed `accept`, which usually means that file descriptors are exhausted.
pub const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Returns the address, or for IPv6 the /64 network, which one host may own whole.
fn identify_source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => IpAddr::V6((address.to_bits() >> 64 << 64).into()),
        address => address,
    }
}

impl Transport {
    /// A new connection evicts the oldest handshake of the source that has the most, so
    /// connections without credentials keep out no peer and no client.
    pub(crate) async fn accept_connections(
        self: Arc<Self>,
        listener: TcpListener,
        handler: Arc<dyn Handler>,
    ) {
        let handshakes = ConnectionBudget::new(scale_connection_limit(MAX_HANDSHAKES));
        loop {
            let (stream, address) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            if has_reserved_descriptor(&stream) {
                self.counters.refused_connections.add(1);
                tracing::debug!(%address, "connection refused near the limit on file descriptors");
                continue;
            }
            let eviction = Arc::<Notify>::default();
            let admission =
                handshakes.admit_connection(identify_source(address.ip()), eviction.clone());
            let (transport, handler) = (self.clone(), handler.clone());
            tokio::spawn(async move {
                let result = tokio::select! {
                    result = transport.route_connection(stream, &*handler) => result,
                    () = eviction.notified() => Err(io::Error::other("too many handshakes")),
                };
                drop(admission);
                if let Err(error) = result {
                    transport.counters.refused_connections.add(1);
                    tracing::debug!(%address, %error, "connection refused");
                }
            });
        }
    }

    async fn route_connection(&self, stream: TcpStream, handler: &dyn Handler) -> io::Result<()> {
        let peer_alpns = self.peer_alpns.iter().map(Vec::as_slice);
        let alpns = peer_alpns.chain([DIAL_REQUEST_ALPN]).chain(API_ALPNS);
        let mut connection =
            authenticate_client(stream, self.credentials.subscribe(), alpns.collect()).await?;
        let (socket, session) = connection.stream.get_ref();
        if session.alpn_protocol() == Some(DIAL_REQUEST_ALPN) {
            return self.handle_dial_request(&connection.certificate);
        }
        let Some(kind) = (self.peer_alpns.iter().zip(Connection::ALL))
            .find_map(|(alpn, kind)| (session.alpn_protocol() == Some(alpn)).then_some(kind))
        else {
            handler.handle_api_connection(connection);
            return Ok(());
        };
        (connection.certificate.check_revocation()).map_err(io::Error::other)?;
        let identity = connection.certificate.holder().identity;
        let slot = match identity {
            Identity::Node(peer) => Some(peer).zip(self.find_accepted_sender(peer, kind)),
            Identity::Client(_) => None,
        };
        let (peer, sender) =
            slot.ok_or_else(|| io::Error::other(format!("{identity} may not connect as a peer")))?;
        SockRef::from(socket.get_ref()).set_tcp_user_timeout(Some(PEER_TIMEOUT))?;
        let hello = Hello::read_from(&mut connection.stream).await?;
        // A refused peer gets the answer too, so that it can log the cause.
        self.create_hello(peer)
            .write_to(&mut connection.stream)
            .await?;
        self.check_hello(peer, kind, &hello)?;
        self.check_dialed_generation(hello.receiver_generation)?;
        sender
            .try_send(connection)
            .map_err(|error| io::Error::other(error.to_string()))
    }

    /// A move revokes a node's generations. So a dialer that knows a valid one has used the current
    /// address, and any other may have reached a second process of this node on its old host.
    /// Confirms the address in the first case, and fails if it is still unconfirmed.
    pub fn check_dialed_generation(&self, generation: u32) -> io::Result<()> {
        let record = self.credentials.borrow().get_node_record(self.node);
        if generation >= record.min_generation {
            self.confirm_address();
        }
        self.is_address_confirmed().then_some(()).ok_or_else(|| {
            io::Error::other(format!(
                "the peer knows only the revoked generation {generation} of this node, so it may have dialed an old address"
            ))
        })
    }

    /// Records that this process runs at its node's address. Until then it dials no peer, and
    /// accepts only a peer that proves it.
    pub fn confirm_address(&self) {
        self.address_confirmation.send_replace(true);
    }

    /// Returns whether this process is known to run at its node's address.
    pub fn is_address_confirmed(&self) -> bool {
        *self.address_confirmation.borrow()
    }
}
