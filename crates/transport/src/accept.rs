//! The listener, which routes each authenticated connection to its lane or to the API.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use kiroa_config::{HTTP2_ALPN, Identity};
use kiroa_types::NodeId;
use socket2::SockRef;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Semaphore, mpsc},
};
use tokio_rustls::TlsAcceptor;

use crate::{
    ApiConnection, Handler,
    connect::{PEER_TIMEOUT, PeerStream, authenticate_client},
    counters::Counters,
};

pub(crate) const API_ALPNS: [&[u8]; 2] = [HTTP2_ALPN, b"http/1.1"];

const MAX_CONCURRENT_HANDSHAKES: usize = 1024;
/// The pause after a failed `accept`, which usually means that file descriptors are exhausted.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct Acceptor {
    pub(crate) tls: TlsAcceptor,
    /// The task of each lane that a peer dials, by peer and ALPN identifier.
    pub(crate) accepted_senders: BTreeMap<(NodeId, Vec<u8>), mpsc::Sender<PeerStream>>,
    pub(crate) handler: Arc<dyn Handler>,
    pub(crate) counters: Arc<Counters>,
}

impl Acceptor {
    pub(crate) async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let handshake_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_HANDSHAKES));
        while let Ok(permit) = handshake_permits.clone().acquire_owned().await {
            let (stream, address) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let acceptor = self.clone();
            tokio::spawn(async move {
                if let Err(error) = acceptor.route_connection(stream).await {
                    acceptor.counters.refused_connections.add(1);
                    tracing::debug!(%address, %error, "connection refused");
                }
                drop(permit);
            });
        }
    }

    async fn route_connection(&self, stream: TcpStream) -> io::Result<()> {
        let ApiConnection { identity, stream } = authenticate_client(stream, &self.tls).await?;
        let (socket, session) = stream.get_ref();
        let Some(alpn) = session
            .alpn_protocol()
            .filter(|alpn| !API_ALPNS.contains(alpn))
        else {
            self.handler
                .handle_api_connection(ApiConnection { identity, stream });
            return Ok(());
        };
        let sender = match identity {
            Identity::Node(peer) => self.accepted_senders.get(&(peer, alpn.to_vec())),
            Identity::Client(_) => None,
        };
        let sender = sender
            .ok_or_else(|| io::Error::other(format!("{identity} may not connect as a peer")))?;
        SockRef::from(socket.get_ref()).set_tcp_user_timeout(Some(PEER_TIMEOUT))?;
        sender
            .try_send(stream.into())
            .map_err(|error| io::Error::other(error.to_string()))
    }
}
