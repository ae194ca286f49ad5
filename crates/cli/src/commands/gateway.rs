//! `kiroa gateway`.

use std::{net::SocketAddr, num::NonZeroU32, path::PathBuf};

use anyhow::{Context, Result};
use kiroa_client::ClientOptions;
use kiroa_gateway::{GatewayOptions, RateLimits, run_gateway};
use kiroa_node::make_thread_urgent;
use tokio::net::TcpListener;

use super::sequencer::{BLOCK_LOG_NAME, get_mempool_address};
use crate::node_report::open_query_client;

/// The flags that `kiroa devnet` passes on.
#[derive(Debug, clap::Args)]
pub(super) struct ServerArguments {
    /// The IP address and port to serve HTTP on. There is no TLS and no authentication
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7380")]
    pub(super) listen: SocketAddr,
    /// The requests that one IP address may send in a second
    #[arg(long, value_name = "COUNT", default_value = "20000")]
    pub(super) max_request_rate: NonZeroU32,
    /// The transactions that one IP address may submit or list in a second
    #[arg(long, value_name = "COUNT", default_value = "200000")]
    pub(super) max_transaction_rate: NonZeroU32,
}

/// Serve HTTP and JSON for submitting and looking up payments
///
/// It passes transactions to a mempool, and indexes the committed blocks. The defaults suit
/// `kiroa sequencer` on the same directory. /v1/openapi.json describes the routes.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The cluster directory or a client bundle. Query-only credentials suffice
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The directory of the index [default: DIRECTORY/gateway]
    #[arg(long = "index-dir", value_name = "DIRECTORY")]
    index_directory: Option<PathBuf>,
    /// The block file to which consensus appends [default: DIRECTORY/blocks.bin]
    #[arg(long, value_name = "FILE")]
    blocks: Option<PathBuf>,
    /// The genesis file, for an index that is new or below a restored height [default: DIRECTORY/genesis.json]
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// The mempool's address [default: that of `kiroa sequencer`]
    #[arg(long, value_name = "ADDRESS")]
    mempool: Option<SocketAddr>,
    #[command(flatten)]
    server: ServerArguments,
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    // The runtime's threads answer requests. Those that write and compact the index are created by
    // this thread, and keep the default time slice (journal/gateway.md).
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.enable_all().on_thread_start(make_thread_urgent);
    builder.build()?.block_on(serve_requests(arguments))
}

async fn serve_requests(arguments: Arguments) -> Result<()> {
    let (directory, server) = (&arguments.directory, &arguments.server);
    let client = open_query_client(directory, ClientOptions::default())?;
    let cluster = client.cluster();
    let options = GatewayOptions {
        index_directory: arguments
            .index_directory
            .unwrap_or(directory.join("gateway")),
        block_path: arguments.blocks.unwrap_or(directory.join(BLOCK_LOG_NAME)),
        genesis_path: arguments.genesis.unwrap_or(cluster.get_genesis_path()),
        mempool_address: get_mempool_address(arguments.mempool, cluster)?,
        rate_limits: RateLimits {
            requests_per_second: server.max_request_rate,
            transactions_per_second: server.max_transaction_rate,
        },
    };
    let listener = TcpListener::bind(server.listen).await;
    let listener = listener.with_context(|| format!("cannot listen on {}", server.listen))?;
    tracing::info!(address = %server.listen, "serving HTTP");
    match run_gateway(client, listener, options).await? {}
}
