//! `kiroa feed`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use futures::stream;
use kiroa_client::{ChainSubmission, Client};
use kiroa_harness::{
    LoadArguments, ShareArguments, WorkloadArguments, drive_load, prepare_block_hashes,
    prepare_selected_blocks, run_blocking, run_interruptible,
};
use kiroa_types::{Block, Hash, StateVersion};

/// Submit a share of the generated blocks, for `bench --dir --external-feeders`.
///
/// Several feeders on separate machines exceed the bandwidth of one client. Each signs all blocks,
/// to name the parents of its own, and holds only its own in memory. Give all of them the workload
/// flags and the --interval of `bench`, and start them first: they begin when `bench` has committed
/// its first block.
#[derive(Debug, clap::Args)]
#[command(mut_arg("timeout", |argument| argument.default_value("10m")))]
#[command(mut_arg("max_pending", |argument| argument.alias("lookahead")))]
pub(crate) struct Arguments {
    /// The cluster directory or a client bundle.
    #[arg(long)]
    dir: PathBuf,
    /// Keep this feeder's blocks in this directory, and reuse them.
    #[arg(long, value_name = "DIRECTORY")]
    cache: Option<PathBuf>,
    /// Only fill --cache for a run that starts at this height, and exit. The cluster need not be
    /// running.
    #[arg(long, requires = "cache", value_name = "HEIGHT", value_parser = clap::value_parser!(u32).range(1..))]
    prepare_from: Option<u32>,
    #[command(flatten)]
    share: ShareArguments,
    #[command(flatten)]
    load: LoadArguments,
    #[command(flatten)]
    workload: WorkloadArguments,
}

/// Gives each of `blocks` its parent's lineage. `hashes` are those of the heights above `committed`.
fn attach_parents(
    blocks: Vec<Block>,
    committed: StateVersion,
    hashes: &[Hash],
) -> Vec<ChainSubmission> {
    let mut parent = committed;
    let attach_parent = |block: Block| {
        while parent.height + 1 < block.context().height {
            parent = parent.derive_child(&hashes[(parent.height - committed.height) as usize]);
        }
        ChainSubmission {
            submission: block.into(),
            parent_lineage: Some(parent.lineage),
        }
    };
    blocks.into_iter().map(attach_parent).collect()
}

async fn feed_blocks(arguments: Arguments) -> Result<()> {
    let Arguments {
        cache,
        prepare_from,
        share,
        load,
        workload,
        ..
    } = arguments;
    share.check_index()?;
    let client = Client::open(&arguments.dir, load.get_client_options())?;
    let config = workload.build_cluster_config(client.cluster(), 1)?;
    let prepare_blocks = async |first_height: u64| {
        let last_height = first_height - 1 + u64::from(workload.blocks);
        let heights =
            Vec::from_iter((first_height + 1..=last_height).filter(|&it| share.has_height(it)));
        let prepare = move || {
            let cache = cache.as_deref();
            let blocks = prepare_selected_blocks(config, &heights, cache)?;
            let hashes = prepare_block_hashes(config, first_height..last_height, &blocks, cache)?;
            Ok((blocks, hashes))
        };
        (run_blocking(prepare).await).context("cannot generate the blocks")
    };
    if let Some(height) = prepare_from {
        return prepare_blocks(height.into()).await.map(drop);
    }
    client.wait_until_ready().await?;
    let committed = client.get_committed_header().await?.version;
    let first_height = committed.height + 1;
    let (blocks, hashes) = prepare_blocks(first_height).await?;
    client.prepare_uploads().await?;
    tracing::info!(block_count = blocks.len(), "feeding");
    (client.wait_for_result(first_height).await)
        .with_context(|| format!("`kiroa bench` has not committed height {first_height}"))?;
    let skipped_count = blocks
        .first()
        .map_or(0, |block| block.context().height - first_height);
    tokio::time::sleep(load.interval.unwrap_or(Duration::ZERO) * skipped_count as u32).await;
    let load = LoadArguments {
        interval: load
            .interval
            .map(|interval| interval * share.feeder_count.into()),
        feeder_count: share.feeder_count,
        ..load
    };
    let blocks = attach_parents(blocks, committed, &hashes);
    drive_load(
        &client,
        stream::iter(blocks.into_iter().map(Ok)),
        load,
        |_| Ok(()),
    )
    .await
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    run_interruptible(feed_blocks(arguments))
}
