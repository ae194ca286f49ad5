//! Starting the gateway, and what its handlers share.

mod budgets;
mod connections;
mod error;
mod limits;
mod pages;
mod proofs;
mod routes;
mod transactions;

use std::{convert::Infallible, io, net::SocketAddr, path::PathBuf, sync::Arc};

use axum::http::StatusCode;
use kiroa_client::{Client, ClientError};
use kiroa_sequencer::MempoolClient;
use tokio::{net::TcpListener, sync::mpsc, task::spawn_blocking};

use self::{
    budgets::Budgets, connections::accept_connections, error::HttpError, limits::RateLimiter,
};
pub use self::{limits::RateLimits, routes::describe_api};
use crate::{
    follower::{Follower, Heights},
    index::{Index, IndexError, IndexedChain},
    states::StateResolver,
};

/// Settings of [`run_gateway`].
#[derive(Clone, Debug)]
pub struct GatewayOptions {
    /// The directory of the index, which is created if necessary.
    pub index_directory: PathBuf,
    /// The block file to which consensus appends each block before it commits it.
    pub block_path: PathBuf,
    /// The genesis file, for an index that is new or below the cluster's base.
    pub genesis_path: PathBuf,
    /// The address of `kiroa_sequencer::serve_mempool`.
    pub mempool_address: SocketAddr,
    /// The limits for each client address.
    pub rate_limits: RateLimits,
}

/// The reason that a gateway has stopped.
#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    /// The cluster has rules that this build lacks.
    #[error(transparent)]
    Rules(#[from] kiroa_ledger::UnsupportedRules),
    /// The index cannot be read or written.
    #[error("cannot use the index: {0}")]
    Index(IndexError),
    /// The state of height 0 is needed, and cannot be read or is of another chain.
    #[error("cannot build the index from {path}: {cause}")]
    Genesis {
        /// The genesis file.
        path: PathBuf,
        /// The failure.
        cause: String,
    },
    /// The block file lacks a committed block.
    #[error("cannot read the committed block of height {height} from {path}: {cause}")]
    BlockFile {
        /// The block file.
        path: PathBuf,
        /// The block's height.
        height: u64,
        /// The failure.
        cause: String,
    },
    /// The execution of the blocks up to a restored height cannot use its disk.
    #[error("cannot use a temporary file in {directory}: {detail}")]
    ScratchFile {
        /// The directory of the index.
        directory: PathBuf,
        /// The failure.
        detail: String,
    },
    /// The index is of another chain or history.
    #[error(
        "the index differs from the cluster at height {0}; a new index would follow the cluster. It needs the genesis and every block from height 1, so move this one away instead of deleting it"
    )]
    OtherChain(u64),
    /// The cluster refused a call for good.
    #[error(transparent)]
    Cluster(#[from] ClientError),
}

/// A derived conversion would make `cause` the source, and reports would show it twice.
impl From<IndexError> for GatewayError {
    fn from(cause: IndexError) -> Self {
        Self::Index(cause)
    }
}

/// What the handlers share.
struct Gateway {
    index: Arc<Index>,
    resolver: StateResolver,
    heights: Heights,
    mempool: MempoolClient,
    block_path: PathBuf,
    limiter: RateLimiter,
    budgets: Budgets,
    /// Ends the gateway after a handler's write has failed.
    write_failures: mpsc::Sender<IndexError>,
}

impl Gateway {
    /// Returns what the databases hold now, which may lack blocks that were reported already.
    fn get_chain(&self) -> Result<IndexedChain, HttpError> {
        let chain = self.heights.indexed.borrow().clone();
        chain.ok_or_else(HttpError::catching_up)
    }

    /// Waits until the databases have `min_height` and every block that was reported.
    async fn wait_for_chain(&self, min_height: u64) -> Result<IndexedChain, HttpError> {
        self.get_chain()?;
        let min_height = min_height.max(*self.heights.received.borrow());
        let get_height = |chain: &Option<IndexedChain>| Some(chain.as_ref()?.version.height);
        let mut chains = self.heights.indexed.subscribe();
        chains
            .wait_for(|it| get_height(it) >= Some(min_height))
            .await
            .ok();
        self.get_chain()
    }

    /// Waits until a block above `height` is in memory, and returns the last one's height.
    async fn wait_for_block(&self, height: u64) -> u64 {
        let mut heights = self.heights.received.subscribe();
        let received = heights.wait_for(|&it| it > height).await;
        *received.expect("`self` holds the sender")
    }

    /// Converts `cause`, and ends the gateway if only a restart can repair the index.
    fn report_index_error(&self, cause: IndexError) -> HttpError {
        if !matches!(cause, IndexError::Write { .. }) {
            return cause.into();
        }
        let error = HttpError::new(StatusCode::SERVICE_UNAVAILABLE, "storage_failure", &cause);
        self.write_failures.try_send(cause).ok();
        error
    }

    /// Names the block file in a failure to read it.
    fn report_block_file(&self, cause: io::Error) -> HttpError {
        io::Error::other(format!("cannot use {}: {cause}", self.block_path.display())).into()
    }

    /// Runs `read`, which may wait for the disk, outside the threads that serve connections. It
    /// continues after its request is cancelled, so it must own its reservation.
    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Self) -> Result<T, HttpError> + Send + 'static,
    ) -> Result<T, HttpError> {
        let gateway = self.clone();
        let task = spawn_blocking(move || read(&gateway));
        task.await.map_err(io::Error::other)?
    }
}

/// Serves HTTP on `listener` and follows the cluster of `client`, until a failure. It needs a
/// multi-threaded runtime, and only query credentials.
pub async fn run_gateway(
    client: Client,
    listener: TcpListener,
    options: GatewayOptions,
) -> Result<Infallible, GatewayError> {
    let index = Arc::new(Index::open(&options.index_directory)?);
    let heights = Heights::default();
    let (write_failures, mut write_failure) = mpsc::channel(1);
    let gateway = Arc::new(Gateway {
        index: index.clone(),
        resolver: StateResolver::new(index.clone()),
        heights: heights.clone(),
        mempool: MempoolClient::new(options.mempool_address),
        block_path: options.block_path.clone(),
        limiter: RateLimiter::new(options.rate_limits),
        budgets: Budgets::new(),
        write_failures,
    });
    // Dropping the set ends its tasks.
    let mut tasks = tokio::task::JoinSet::new();
    let router = routes::create_router(gateway.clone());
    tasks.spawn(accept_connections(listener, router));
    tasks.spawn(async move { gateway.limiter.remove_idle_clients().await });
    let follower = Follower::start(client, index, &options).await?;
    tokio::select! {
        result = follower.run(heights) => result,
        Some(cause) = write_failure.recv() => Err(cause.into()),
    }
}
