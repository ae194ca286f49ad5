//! The client and its connections.

use std::{
    collections::BTreeMap,
    io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use hyper_util::rt::TokioIo;
use kiroa_api::{HTTP2_FRAME_BYTES, HTTP2_WINDOW_BYTES};
use kiroa_config::{ClientRole, Cluster, HTTP2_ALPN, Identity, NodeAddress, get_server_name};
use kiroa_types::{NodeId, Topology};
use parking_lot::Mutex;
use tokio::{net::TcpStream, time::timeout};
use tokio_rustls::TlsConnector;
use tonic::transport::{Channel, Endpoint};

use crate::{ClientError, leader::Observations};

/// Timeout of the TCP and TLS handshakes together.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Pings detect a peer that vanished without a TCP reset.
const PING_INTERVAL: Duration = Duration::from_secs(1);
const PING_TIMEOUT: Duration = Duration::from_secs(5);
/// Ciphertext that rustls accumulates for one `writev`: a whole HTTP/2 frame.
const WRITE_BUFFER_BYTES: usize = 2 * HTTP2_FRAME_BYTES as usize;

/// Settings of a [`Client`].
#[derive(Clone, Copy, Debug)]
pub struct ClientOptions {
    /// The credentials to use. `None` selects the admin's if the directory has them, and the
    /// query-only ones otherwise.
    pub role: Option<ClientRole>,
    /// Limit on one operation with all its retries, and on the time between two commits.
    pub timeout: Duration,
    /// Limit on preloading one batch.
    pub preload_timeout: Duration,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            role: None,
            timeout: Duration::from_secs(60),
            preload_timeout: Duration::from_secs(1),
        }
    }
}

/// A handle to one cluster. Clones share connections, which open on first use. Its methods need a
/// tokio runtime.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
}

pub(crate) struct Shared {
    pub(crate) options: ClientOptions,
    pub(crate) observations: Mutex<Observations>,
    cluster: Cluster,
    connector: TlsConnector,
    channels: Mutex<BTreeMap<NodeId, Channel>>,
    acknowledged_height: AtomicU64,
}

impl Client {
    /// Reads the configuration and credentials of a cluster directory or client bundle.
    pub fn open(directory: impl AsRef<Path>, options: ClientOptions) -> Result<Self, ClientError> {
        let cluster = Cluster::open(directory)?;
        let role = options.role.unwrap_or_else(|| {
            match cluster.has_credentials(Identity::Client(ClientRole::Admin)) {
                true => ClientRole::Admin,
                false => ClientRole::Query,
            }
        });
        let credentials = cluster.load_credentials(Identity::Client(role))?;
        let shared = Shared {
            options,
            observations: Mutex::default(),
            cluster,
            connector: credentials.build_client_config(HTTP2_ALPN).into(),
            channels: Mutex::default(),
            acknowledged_height: AtomicU64::new(0),
        };
        Ok(Self {
            shared: Arc::new(shared),
        })
    }

    /// Returns the cluster directory and configuration.
    pub fn cluster(&self) -> &Cluster {
        &self.shared.cluster
    }

    /// Returns the node counts.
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
    }

    /// Returns the authenticated channel to `node`, for the generated clients of `kiroa_api`.
    pub fn get_channel(&self, node: NodeId) -> Result<Channel, ClientError> {
        let address = self.shared.cluster.get_address(node)?;
        let mut channels = self.shared.channels.lock();
        let create = || create_channel(node, address.clone(), self.shared.connector.clone());
        Ok(channels.entry(node).or_insert_with(create).clone())
    }
}

fn create_channel(node: NodeId, address: NodeAddress, connector: TlsConnector) -> Channel {
    let connect = move |_| {
        let (address, connector) = (address.clone(), connector.clone());
        async move {
            let handshake = async {
                let socket = TcpStream::connect((address.host.as_str(), address.port)).await?;
                socket.set_nodelay(true)?;
                let mut stream = connector.connect(get_server_name(node), socket).await?;
                (stream.get_mut().1).set_buffer_limit(Some(WRITE_BUFFER_BYTES));
                io::Result::Ok(stream)
            };
            let result = timeout(CONNECT_TIMEOUT, handshake).await;
            (result.map_err(io::Error::from).flatten())
                .map(TokioIo::new)
                .map_err(|cause| io::Error::other(format!("cannot connect to {address}: {cause}")))
        }
    };
    // The connector chooses the address and performs TLS, so the URI only fills the headers.
    Endpoint::from_static("http://node.kiroa")
        .initial_stream_window_size(HTTP2_WINDOW_BYTES)
        .initial_connection_window_size(HTTP2_WINDOW_BYTES)
        .max_frame_size(HTTP2_FRAME_BYTES)
        .http2_keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_TIMEOUT)
        .connect_with_connector_lazy(tower::service_fn(connect))
}
