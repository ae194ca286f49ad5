//! Submission of blocks on a schedule.

use std::{pin::pin, time::Duration};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{Stream, StreamExt};
use kiroa_client::{Client, ClientOptions, Commit, Submission, SubmitOptions};
use kiroa_protocol::api::BatchReference;
use kiroa_types::{Block, Hash};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};

use super::run_blocking;

/// Number of blocks whose batches are being preloaded at a time.
const PRELOAD_BLOCK_COUNT: usize = 3;
/// The part of a wait that tokio's timer, which rounds up to milliseconds, does not cover.
const TIMER_MARGIN: Duration = Duration::from_millis(3);

/// Keeps a short interval from failing the preloads of healthy shards.
const MIN_PRELOAD_TIMEOUT: Duration = Duration::from_millis(200);

/// How blocks are submitted.
#[derive(Clone, Copy, Debug, clap::Args)]
#[command(next_help_heading = "Submission")]
pub(crate) struct LoadArguments {
    /// Time between the scheduled submissions of two blocks, such as 300ms. Latency counts from the
    /// scheduled time. Without it, blocks are sent as fast as the cluster accepts them.
    #[arg(long, value_parser = humantime::parse_duration)]
    pub(crate) interval: Option<Duration>,
    /// Send each block's batches to the shards ahead of its submission (by half the interval), and
    /// only their digests to the coordinator.
    #[arg(long)]
    pub(crate) preload: bool,
    /// With --preload, leave sending the batches to `kiroa feed` processes.
    #[arg(long, requires = "preload")]
    pub(crate) external_feeders: bool,
    /// Maximum number of submitted blocks without a result.
    #[arg(long, default_value_t = SubmitOptions::default().max_pending_blocks, value_name = "COUNT")]
    pub(crate) max_pending: usize,
    /// Fail if no block commits for this long.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    pub(crate) timeout: Duration,
}

impl LoadArguments {
    /// A preload starts half an interval before its block, and gives up on a paused shard early
    /// enough for the whole block, and one retry of it, to commit within the interval.
    pub(crate) fn get_client_options(&self) -> ClientOptions {
        let defaults = ClientOptions::default();
        let limit_timeout = |interval: Duration| {
            (interval / 3 * 2).clamp(MIN_PRELOAD_TIMEOUT, defaults.preload_timeout)
        };
        ClientOptions {
            timeout: self.timeout,
            preload_timeout: self
                .interval
                .map_or(defaults.preload_timeout, limit_timeout),
            ..defaults
        }
    }
}

/// One committed block.
#[derive(Clone, Debug)]
pub(crate) struct BlockRecord {
    pub(crate) commit: Commit,
    /// The scheduled time; without an interval, the time at which the submitter took the block.
    pub(crate) scheduled_at: Instant,
    pub(crate) transaction_count: usize,
}

impl BlockRecord {
    pub(crate) fn get_height(&self) -> u64 {
        self.commit.result.header.version.height
    }

    pub(crate) fn get_latency(&self) -> Duration {
        self.commit.received_at - self.scheduled_at
    }
}

struct ScheduledBlock {
    scheduled_at: Option<Instant>,
    transaction_count: usize,
}

async fn sleep_precisely(deadline: Instant) {
    if deadline > Instant::now() + TIMER_MARGIN {
        sleep_until(deadline - TIMER_MARGIN).await;
    }
    if deadline > Instant::now() {
        let sleep = move || std::thread::sleep(deadline - Instant::now());
        tokio::task::spawn_blocking(sleep).await.ok();
    }
}

/// Returns the shards to which `kiroa feed` sends the batches of the block at `height`. Consecutive
/// blocks continue the rotation, so blocks of few batches still use every shard.
pub(crate) fn iter_feeder_shards(
    height: u64,
    batch_count: usize,
    shard_count: u16,
) -> impl Iterator<Item = u16> {
    let first_index = (height as usize).wrapping_mul(batch_count) % usize::from(shard_count);
    (0..shard_count).cycle().skip(first_index).take(batch_count)
}

/// Refers to the batches of `block` where `kiroa feed` has put them.
fn refer_to_fed_batches(block: Block, shard_count: u16) -> Result<Submission> {
    let create_reference = |(batch, shard): (Bytes, u16)| {
        let count = batch.first_chunk().context("a batch has no count")?;
        Ok(BatchReference {
            digest: Hash::digest(&batch),
            transaction_count: u32::from_le_bytes(*count),
            shard,
        })
    };
    let batches = block.iter_batches();
    let shards = iter_feeder_shards(block.context().height, batches.len(), shard_count);
    let references = batches.zip(shards).map(create_reference);
    Ok(Submission {
        references: Some(references.collect::<Result<_>>()?),
        block,
    })
}

async fn preload_block(client: Client, block: Block, start: Option<Instant>) -> Submission {
    if let Some(start) = start {
        sleep_until(start).await;
    }
    match client.wait_until_ready().await {
        Ok(status) => client.preload_block(block, &status.usable_shards).await,
        // The submitter reports the error.
        Err(_) => block.into(),
    }
}

/// Passes `blocks` to `submitter` at their scheduled times. The schedule starts with the first.
async fn schedule_blocks(
    client: &Client,
    blocks: impl Stream<Item = Result<Block>>,
    arguments: LoadArguments,
    submitter: mpsc::Sender<Submission>,
    schedule: mpsc::UnboundedSender<ScheduledBlock>,
) -> Result<()> {
    let lead = arguments
        .interval
        .filter(|_| arguments.preload)
        .unwrap_or_default()
        / 2;
    let mut next_time = None;
    let prepared = blocks.map(|block| {
        let scheduled_at = arguments.interval.map(|interval| {
            let time = next_time.unwrap_or_else(|| Instant::now() + lead);
            next_time = Some(time + interval);
            time
        });
        let client = client.clone();
        async move {
            let submission = match arguments.preload {
                false => block?.into(),
                true if arguments.external_feeders => {
                    let (block, shard_count) = (block?, client.topology().shard_count);
                    run_blocking(move || refer_to_fed_batches(block, shard_count)).await?
                }
                true => {
                    let start = scheduled_at.map(|time| time - lead);
                    tokio::spawn(preload_block(client, block?, start)).await?
                }
            };
            anyhow::Ok((submission, scheduled_at))
        }
    });
    let mut prepared = pin!(prepared.buffered(PRELOAD_BLOCK_COUNT));
    while let Some(item) = prepared.next().await {
        let (submission, scheduled_at) = item?;
        if let Some(time) = scheduled_at {
            sleep_precisely(time).await;
        }
        let transaction_count = submission.block.transaction_count();
        schedule
            .send(ScheduledBlock {
                scheduled_at,
                transaction_count,
            })
            .ok();
        if submitter.send(submission).await.is_err() {
            break;
        }
    }
    Ok(())
}

/// Submits `blocks` and calls `handle_record` for each in height order, once it is committed. If
/// `blocks` yields an error, the earlier blocks are finished first.
pub(crate) async fn drive_load(
    client: &Client,
    blocks: impl Stream<Item = Result<Block>>,
    arguments: LoadArguments,
    mut handle_record: impl FnMut(BlockRecord) -> Result<()>,
) -> Result<()> {
    client.wait_until_ready().await?;
    let (submitter, mut commits) = client.start_submitter(SubmitOptions {
        max_pending_blocks: arguments.max_pending,
    });
    // The submitter's window bounds this channel.
    let (schedule_sender, mut schedule) = mpsc::unbounded_channel();
    let sending =
        async { Ok(schedule_blocks(client, blocks, arguments, submitter, schedule_sender).await) };
    let receiving = async {
        while let Some(commit) = commits.recv().await {
            let commit = commit?;
            let block = schedule
                .try_recv()
                .context("a result has no scheduled block")?;
            handle_record(BlockRecord {
                scheduled_at: block.scheduled_at.unwrap_or(commit.accepted_at),
                transaction_count: block.transaction_count,
                commit,
            })?;
        }
        anyhow::Ok(())
    };
    tokio::try_join!(sending, receiving)?.0
}
