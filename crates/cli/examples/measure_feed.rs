//! Subscribes to the change feed of a running cluster, for example while `kiroa bench --dir` loads
//! it. See `--help`.

use std::{path::PathBuf, pin::pin, time::Instant};

use anyhow::Result;
use clap::Parser;
use futures::{StreamExt, future::try_join_all};
use kiroa_client::{Client, ClientOptions};
use kiroa_config::ClientRole;

#[derive(Parser)]
struct Options {
    /// The cluster directory.
    directory: PathBuf,
    /// Number of subscribers, each with its own connections.
    #[arg(long, default_value_t = 1)]
    subscribers: usize,
    /// The first height to read [default: the one after the committed height].
    #[arg(long)]
    start_height: Option<u64>,
    /// Number of blocks to read.
    #[arg(long, default_value_t = 100)]
    blocks: usize,
}

/// Returns the number of changed records that one subscriber received.
async fn count_changes(options: &Options) -> Result<usize> {
    let client_options = ClientOptions {
        role: Some(ClientRole::Query),
        ..ClientOptions::default()
    };
    let client = Client::open(&options.directory, client_options)?;
    let next_height = client.get_status().await?.1.committed.version.height + 1;
    let start_height = options.start_height.unwrap_or(next_height);
    let mut feed = pin!(client.stream_changes(start_height).take(options.blocks));
    let mut record_count = 0;
    while let Some(block) = feed.next().await {
        record_count += block?.records.len();
    }
    Ok(record_count)
}

#[tokio::main]
async fn main() -> Result<()> {
    let (options, started_at) = (Options::parse(), Instant::now());
    let counts = try_join_all((0..options.subscribers).map(|_| count_changes(&options))).await?;
    let block_ms = started_at.elapsed().as_secs_f64() * 1e3 / options.blocks as f64;
    println!("changed records for each subscriber: {counts:?}; {block_ms:.1} ms a block");
    Ok(())
}
