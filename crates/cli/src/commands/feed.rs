//! `kiroa feed`.

use std::{collections::VecDeque, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use indicatif::ProgressIterator;
use kiroa_client::{Client, ClientOptions};
use kiroa_workload::{Workload, WorkloadConfig};
use tokio::{task::JoinSet, time::Instant};

use crate::harness::{
    WorkloadArguments, create_progress_bar, iter_feeder_shards, run_blocking, run_interruptible,
};

/// Time between two requests for the committed height.
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Preload a share of each generated block's batches to the shards, for `bench --dir --preload
/// --external-feeders`.
///
/// Several feeders on separate machines exceed the bandwidth of one client. Each signs only its own
/// batches, holds them in memory, and stays a fixed number of blocks ahead of the committed height.
/// Give all of them the workload flags of `bench`, and start them first.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The cluster directory or a client bundle.
    #[arg(long)]
    dir: PathBuf,
    /// This feeder serves the shards whose index modulo --feeder-count is this value.
    #[arg(long, default_value_t = 0, value_name = "INDEX")]
    feeder_index: u16,
    /// The number of feeders.
    #[arg(long, default_value_t = 1, value_name = "COUNT")]
    feeder_count: u16,
    /// The number of uncommitted blocks to preload. It must exceed --max-pending of `bench`, and
    /// fit the shards' `max_preloaded_bytes`.
    #[arg(long, default_value_t = 20, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    lookahead: u32,
    /// Fail if no block commits for this long.
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    workload: WorkloadArguments,
}

struct Batch {
    height: u64,
    shard: u16,
    bytes: Bytes,
}

impl Arguments {
    /// Returns this feeder's batches of the blocks above `committed_height`, in height order.
    fn generate_batches(
        &self,
        config: WorkloadConfig,
        shard_count: u16,
        committed_height: u64,
    ) -> Result<VecDeque<Batch>> {
        let last_height = committed_height + u64::from(self.workload.blocks);
        let progress = create_progress_bar("generating batches", last_height);
        let (mut workload, mut batches) = (Workload::new(config)?, VecDeque::new());
        for height in (1..=last_height).progress_with(progress) {
            let (indexes, shards): (Vec<_>, Vec<_>) =
                (iter_feeder_shards(height, config.batch_count, shard_count).enumerate())
                    .filter(|(_, shard)| shard % self.feeder_count == self.feeder_index)
                    .filter(|_| height > committed_height)
                    .unzip();
            for (bytes, shard) in workload.generate_batches(&indexes).into_iter().zip(shards) {
                batches.push_back(Batch {
                    height,
                    shard,
                    bytes: bytes.into(),
                });
            }
        }
        Ok(batches)
    }
}

/// Sends each batch once its height is at most `lookahead` above the committed one.
async fn send_batches(
    client: &Client,
    mut batches: VecDeque<Batch>,
    lookahead: u64,
    timeout: Duration,
) -> Result<()> {
    let (mut calls, mut progressed_at) = (JoinSet::new(), Instant::now());
    while let Some(next_height) = batches.front().map(|batch| batch.height) {
        let committed_height = client.wait_until_ready().await?.committed.version.height;
        let is_due = |batch: &mut Batch| batch.height <= committed_height + lookahead;
        while let Some(batch) = batches.pop_front_if(is_due) {
            let client = client.clone();
            calls.spawn(async move {
                // `bench` submits the whole block instead, and reports it as not preloaded.
                if let Err(cause) = client.preload_batch(batch.shard, batch.bytes).await {
                    tracing::warn!(batch.height, batch.shard, %cause, "preloading failed");
                }
            });
            progressed_at = Instant::now();
        }
        while calls.try_join_next().is_some() {}
        ensure!(
            progressed_at.elapsed() < timeout,
            "the cluster stayed at height {committed_height} for {timeout:?}, so height {next_height} was not preloaded"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    calls.join_all().await;
    Ok(())
}

async fn feed_shards(arguments: Arguments) -> Result<()> {
    ensure!(
        arguments.feeder_index < arguments.feeder_count,
        "--feeder-index {} is not below --feeder-count {}",
        arguments.feeder_index,
        arguments.feeder_count
    );
    let (lookahead, timeout) = (arguments.lookahead.into(), arguments.timeout);
    let options = ClientOptions {
        timeout,
        preload_timeout: timeout,
        ..ClientOptions::default()
    };
    let client = Client::open(&arguments.dir, options)?;
    let shard_count = client.topology().shard_count;
    let config = (arguments.workload).build_cluster_config(client.cluster(), shard_count.into())?;
    let height = client.wait_until_ready().await?.committed.version.height;
    let batches = run_blocking(move || arguments.generate_batches(config, shard_count, height));
    let batches = batches.await.context("cannot generate the batches")?;
    tracing::info!(batch_count = batches.len(), "feeding");
    send_batches(&client, batches, lookahead, timeout).await
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    run_interruptible(feed_shards(arguments))
}
