//! Submission of blocks on a schedule.

use std::{pin::pin, time::Duration};

use anyhow::{Context, Result};
use futures::{Stream, StreamExt, future::join_all};
use kiroa_client::{ChainSubmission, Client, ClientOptions, Commit, SubmitOptions};
use kiroa_protocol::api::BatchReference;
use kiroa_types::{Block, limits::MAX_SLICES};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep_until, timeout_at},
};

/// Number of blocks that are uploaded ahead at a time.
const PRELOAD_BLOCK_COUNT: usize = 3;
/// The part of a wait that tokio's timer, which rounds up to milliseconds, does not cover.
const TIMER_MARGIN: Duration = Duration::from_millis(3);

/// How blocks are submitted.
#[derive(Clone, Copy, Debug, clap::Args)]
#[command(next_help_heading = "Submission")]
pub struct LoadArguments {
    /// Time between the scheduled submissions of two blocks, such as 300ms. Latency counts from the
    /// scheduled time. Without it, blocks are sent as fast as the cluster accepts them.
    #[arg(long, value_parser = crate::parse_duration)]
    pub interval: Option<Duration>,
    /// Upload each block to the shards once the previous one has committed, and at the latest two
    /// thirds of an interval before its submission. A block with a batch for every shard is sent as
    /// unordered batches, and submitted by reference.
    #[arg(long)]
    pub preload: bool,
    /// With --preload, send the batches of a block one by one, at equal distances over this time. The
    /// first leaves one interval before the block's submission, and the time is at most the interval.
    #[arg(long, requires_all = ["preload", "interval"], value_parser = crate::parse_duration, value_name = "DURATION")]
    pub preload_spread: Option<Duration>,
    /// Send whole blocks to the coordinator, as a plain gRPC caller does, and nothing to the shards.
    #[arg(long, conflicts_with = "preload")]
    pub through_coordinator: bool,
    /// Maximum number of submitted blocks without a result.
    #[arg(long, default_value_t = SubmitOptions::default().max_pending_blocks, value_name = "COUNT")]
    pub max_pending: usize,
    /// Fail if no block commits for this long.
    #[arg(long, default_value = "60s", value_parser = crate::parse_duration)]
    pub timeout: Duration,
    /// The number of processes that submit the blocks in turn and share `max_pending`.
    #[arg(skip = 1u16)]
    pub feeder_count: u16,
}

impl LoadArguments {
    /// Returns the arguments of a load without an interval, shared by `feeder_count` processes.
    pub fn create_unpaced(timeout: Duration, feeder_count: u16) -> Self {
        Self {
            interval: None,
            preload: false,
            preload_spread: None,
            through_coordinator: false,
            max_pending: SubmitOptions::default().max_pending_blocks,
            timeout,
            feeder_count,
        }
    }

    /// Returns the options of the client that submits the load.
    pub fn get_client_options(&self) -> ClientOptions {
        ClientOptions {
            timeout: self.timeout,
            is_direct_upload_enabled: !self.through_coordinator,
            ..ClientOptions::default()
        }
    }
}

/// One committed block.
#[derive(Clone, Debug)]
pub struct BlockRecord {
    /// The result and its arrival time.
    pub commit: Commit,
    /// The scheduled time; without an interval, the time at which the submitter took the block.
    pub scheduled_at: Instant,
    /// The number of transactions in the block.
    pub transaction_count: usize,
}

impl BlockRecord {
    /// Returns the block's height.
    pub fn get_height(&self) -> u64 {
        self.commit.result.header.version.height
    }

    /// Returns the time from `scheduled_at` until the result arrived.
    pub fn get_latency(&self) -> Duration {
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

/// Preloads the batches of `block` at equal distances over `spread`, as consensus does when it
/// receives them. Returns `None` if one of them fails.
async fn preload_evenly(
    client: &Client,
    block: &Block,
    shards: &[u16],
    (start, spread): (Instant, Duration),
) -> Option<Vec<BatchReference>> {
    let batch_count = block.iter_batches().len();
    if shards.is_empty() || batch_count > MAX_SLICES {
        return None;
    }
    let shards = client.assign_batch_shards(block, shards);
    let preload_batch = async |(index, batch)| {
        sleep_until(start + spread * index as u32 / batch_count as u32).await;
        let block = block.clone();
        // The submission compares the references with these digests.
        let hash = tokio::task::spawn_blocking(move || block.get_batch_digest(index));
        let (reference, _) = tokio::join!(client.preload_batch(shards[index], batch), hash);
        reference.ok()
    };
    let calls = block.iter_batches().enumerate().map(preload_batch);
    join_all(calls).await.into_iter().collect()
}

/// Preloads the batches of `block` if they can occupy every shard, and otherwise uploads its runs.
/// `spread` is the time of the first batch and the duration over which they leave.
async fn preload_block(
    client: Client,
    mut block: ChainSubmission,
    spread: Option<(Instant, Duration)>,
) -> ChainSubmission {
    let (content, shards) = (block.submission.block.clone(), client.list_upload_shards());
    match spread {
        _ if content.iter_batches().len() < shards.len() => {}
        Some(spread) => {
            block.submission.references = preload_evenly(&client, &content, &shards, spread).await;
        }
        None => block.submission = client.preload_block(content, &shards).await,
    }
    if block.submission.references.is_none() {
        client.upload_block(&block.submission.block).await;
    }
    block
}

/// Waits until the `block_count` earlier blocks have committed, or until `deadline`. An earlier upload
/// would compete with those blocks, and a later one leaves a slow shard no time to verify.
async fn wait_for_commits(
    mut commit_count: watch::Receiver<usize>,
    block_count: usize,
    deadline: Instant,
) {
    let commits = commit_count.wait_for(|&count| count >= block_count);
    timeout_at(deadline, commits).await.ok();
}

/// Passes `blocks` to `submitter` at their scheduled times. The schedule starts with the first.
async fn schedule_blocks(
    client: &Client,
    blocks: impl Stream<Item = Result<impl Into<ChainSubmission>>>,
    arguments: LoadArguments,
    submitter: mpsc::Sender<ChainSubmission>,
    schedule: mpsc::UnboundedSender<ScheduledBlock>,
    commit_count: watch::Receiver<usize>,
) -> Result<()> {
    let lead = match (arguments.interval, arguments.preload_spread) {
        (Some(interval), Some(_)) => interval,
        (Some(interval), None) if arguments.preload => interval * 2 / 3,
        _ => Duration::ZERO,
    };
    let mut next_time = None;
    let prepared = blocks.enumerate().map(|(index, block)| {
        let scheduled_at = arguments.interval.map(|interval| {
            let time = next_time.unwrap_or_else(|| Instant::now() + lead);
            next_time = Some(time + interval);
            time
        });
        let (client, block) = (client.clone(), block.map(Into::into));
        let commit_count = commit_count.clone();
        async move {
            let block = match arguments.preload {
                false => block?,
                true => {
                    let block = block?;
                    let task = async move {
                        let start = scheduled_at.map(|time| time - lead);
                        let spread = arguments.preload_spread.map(|it| it.min(lead));
                        match (start, spread) {
                            (Some(start), Some(_)) => sleep_until(start).await,
                            (Some(start), None) => {
                                wait_for_commits(commit_count, index, start).await
                            }
                            (None, _) => {}
                        }
                        preload_block(client, block, start.zip(spread)).await
                    };
                    tokio::spawn(task).await?
                }
            };
            anyhow::Ok((block, scheduled_at))
        }
    });
    let mut prepared = pin!(prepared.buffered(PRELOAD_BLOCK_COUNT));
    while let Some(item) = prepared.next().await {
        let (block, scheduled_at) = item?;
        if let Some(time) = scheduled_at {
            sleep_precisely(time).await;
        }
        let transaction_count = block.submission.block.transaction_count();
        schedule
            .send(ScheduledBlock {
                scheduled_at,
                transaction_count,
            })
            .ok();
        if submitter.send(block).await.is_err() {
            break;
        }
    }
    Ok(())
}

/// Submits `blocks` and calls `handle_record` for each in height order, once it is committed. If
/// `blocks` yields an error, the earlier blocks are finished first.
pub async fn drive_load(
    client: &Client,
    blocks: impl Stream<Item = Result<impl Into<ChainSubmission>>>,
    arguments: LoadArguments,
    mut handle_record: impl FnMut(BlockRecord) -> Result<()>,
) -> Result<()> {
    client.prepare_uploads().await?;
    let (submitter, mut commits) = client.start_chain_submitter(SubmitOptions {
        max_pending_blocks: arguments
            .max_pending
            .div_ceil(arguments.feeder_count.into()),
        is_interleaved: arguments.feeder_count > 1,
    });
    // The submitter's window bounds this channel.
    let (schedule_sender, mut schedule) = mpsc::unbounded_channel();
    let (count_sender, count) = watch::channel(0);
    let sending = schedule_blocks(client, blocks, arguments, submitter, schedule_sender, count);
    let sending = async { Ok(sending.await) };
    let receiving = async {
        while let Some(commit) = commits.recv().await {
            let commit = commit?;
            count_sender.send_modify(|count| *count += 1);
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
