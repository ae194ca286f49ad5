//! `kiroa sequencer`.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use kiroa_client::{Client, ClientOptions};
use kiroa_config::Cluster;
use kiroa_mempool::{BlockLimits, MempoolOptions};
use kiroa_sequencer::{Sequencer, SequencerOptions, serve_mempool};
use kiroa_types::Hash;
use tokio::net::TcpListener;

pub(super) const BLOCK_LOG_NAME: &str = "blocks.bin";

/// The flags that `kiroa devnet` passes on.
#[derive(Debug, clap::Args)]
pub(super) struct BlockArguments {
    /// The shortest time between two blocks. Without transactions, there is one block a second
    #[arg(long, default_value = "100ms", value_parser = parse_interval)]
    pub(super) block_interval: Duration,
    /// The address that receives the fees [default: the all-zero address, which cannot spend]
    #[arg(long, value_name = "ADDRESS")]
    pub(super) fee_recipient: Option<Hash>,
}

fn parse_interval(text: &str) -> Result<Duration> {
    let interval = humantime::parse_duration(text)?;
    let range = Duration::from_millis(1)..=Duration::from_secs(3600);
    ensure!(range.contains(&interval), "expected 1ms to 1h");
    Ok(interval)
}

/// Order the transactions of a mempool into blocks, in place of consensus
///
/// It syncs each block to a block file, then commits it. At its start it commits the blocks of that
/// file that the cluster lacks. Nothing else may submit blocks to the cluster.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The cluster directory, or a bundle with admin credentials
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The block file, beside which it keeps FILE.checksums [default: DIRECTORY/blocks.bin]
    #[arg(long, value_name = "FILE")]
    blocks: Option<PathBuf>,
    /// The address at which gateways reach the mempool, without authentication [default: loopback,
    /// with the port in DIRECTORY/mempool.port, which is at first the one after the nodes' highest]
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    #[command(flatten)]
    block: BlockArguments,
}

pub(super) fn get_mempool_address(
    flag: Option<SocketAddr>,
    cluster: &Cluster,
) -> Result<SocketAddr> {
    let port = cluster.find_mempool_port();
    flag.or(port.map(|port| (Ipv4Addr::LOCALHOST, port).into()))
        .context("the nodes leave no port for the mempool")
}

#[tokio::main]
pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let directory = &arguments.directory;
    let client = Client::open(directory, ClientOptions::default())?;
    let address = get_mempool_address(arguments.listen, client.cluster())?;
    // A bundle may be read-only.
    if arguments.listen.is_none()
        && let Err(cause) = client.cluster().reserve_mempool_port(address.port())
    {
        tracing::warn!(%cause, "cannot reserve the port of the mempool; pass --listen");
    }
    let log_path = arguments.blocks.unwrap_or(directory.join(BLOCK_LOG_NAME));
    let options = SequencerOptions {
        block_interval: arguments.block.block_interval,
        fee_recipient: arguments.block.fee_recipient.unwrap_or_default().0,
        block_limits: BlockLimits::default(),
        mempool: MempoolOptions::default(),
    };
    let sequencer = Sequencer::start(client, &log_path, options).await?;
    let listener = TcpListener::bind(address).await;
    let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
    tracing::info!(%address, "serving the mempool");
    tokio::spawn(serve_mempool(listener, sequencer.mempool().clone()));
    match sequencer.run().await? {}
}
