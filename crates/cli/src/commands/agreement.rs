//! `kiroa agreement`.

use std::{
    io::{self, Write},
    path::PathBuf,
    pin::pin,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, future, stream};
use kiroa_client::{Client, ClientOptions};
use kiroa_harness::{
    BlockRecord, BlockSet, LoadArguments, WorkloadArguments,
    agreement::{Comparison, Record, RecordLine},
    convert_to_ms, drive_load, run_blocking, run_interruptible,
};
use kiroa_reference::hash_subtree;
use kiroa_types::{Hash, NodeId};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

/// Time between two requests to one replica for a subtree root.
const ROOT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Timeout of one such request.
const ROOT_CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The number of heights whose subtree roots are requested at a time.
const CONCURRENT_HEIGHT_COUNT: usize = 4;

/// Check that several validators compute the same results for the same blocks.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    Record(RecordArguments),
    Compare(CompareArguments),
}

/// Run seeded blocks on one validator, and print its record: one JSON line for each height.
///
/// Every validator generates the blocks itself, so give all the same workload flags, --interval and
/// --start-time. The genesis must come from `kiroa generate`.
#[derive(Debug, clap::Args)]
struct RecordArguments {
    /// The cluster directory or a client bundle.
    #[arg(long)]
    dir: PathBuf,
    /// The scheduled time of block 1 in UTC, such as 2030-01-31T12:00:00Z. A validator that is not
    /// ready by then is late [default: when the blocks are generated and the cluster is ready].
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339_weak, requires = "interval")]
    start_time: Option<SystemTime>,
    #[command(flatten)]
    workload: WorkloadArguments,
    #[command(flatten)]
    load: LoadArguments,
}

/// Report the first height and partition at which any two records disagree, and how long a
/// two-thirds quorum took for each block.
///
/// It fails if two records disagree or a validator lacks a height.
#[derive(Debug, clap::Args)]
struct CompareArguments {
    /// The output of `kiroa agreement record`, one file for each validator.
    #[arg(required = true, value_name = "RECORD")]
    records: Vec<PathBuf>,
    /// The output of `kiroa reference --json --partitions COUNT` for the same blocks.
    #[arg(long, value_name = "FILE")]
    reference: Option<PathBuf>,
    /// A block that takes a quorum longer than this counts as late.
    #[arg(long, default_value = "300ms", value_parser = kiroa_harness::parse_duration)]
    slot: Duration,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

/// Asks `node` for its subtree root at `height` until it answers.
async fn poll_subtree_root(client: &Client, node: NodeId, height: u64) -> Hash {
    loop {
        // A replica learns of a commit shortly after the client does.
        sleep(ROOT_RETRY_DELAY).await;
        match timeout(ROOT_CALL_TIMEOUT, client.get_subtree_root(node, height)).await {
            Ok(Ok((_, root))) => return hash_subtree(&root),
            failure => tracing::debug!(%node, height, ?failure, "no subtree root"),
        }
    }
}

/// Returns each partition's root from the replica that answers first, if one does by `deadline`.
async fn fetch_partition_roots(
    client: &Client,
    height: u64,
    deadline: Instant,
) -> Vec<Option<Hash>> {
    let config = &client.get_config();
    let fetch_root = |partition| async move {
        let replicas = config.list_replicas(partition).into_iter();
        let calls = replicas.map(|node| Box::pin(poll_subtree_root(client, node, height)));
        let answer = timeout_at(deadline, future::select_all(calls)).await;
        answer.ok().map(|(root, ..)| root)
    };
    future::join_all((0..config.topology.partitioning.partition_count()).map(fetch_root)).await
}

/// Submits each block at `get_scheduled_time` of its height, if it has one, and prints the lines.
async fn record_blocks(
    client: &Client,
    block_set: &BlockSet,
    load: LoadArguments,
    get_scheduled_time: &impl Fn(u64) -> Option<Instant>,
) -> Result<()> {
    let blocks = stream::iter(&block_set.blocks).then(|block| async {
        if let Some(time) = get_scheduled_time(block.context().height) {
            sleep_until(time).await;
        }
        Ok(block.clone())
    });
    // `block_set` bounds this channel.
    let (sender, mut receiver) = mpsc::unbounded_channel::<BlockRecord>();
    let unscheduled_load = LoadArguments {
        interval: None,
        ..load
    };
    let submitting = drive_load(client, blocks, unscheduled_load, move |record| {
        Ok(sender.send(record)?)
    });
    let build_line = |record: BlockRecord| async move {
        let (height, commit) = (record.get_height(), &record.commit);
        let scheduled_at = get_scheduled_time(height).unwrap_or(record.scheduled_at);
        let deadline = commit.received_at + load.timeout;
        RecordLine {
            block: (&commit.result.header).into(),
            header_hash: Some(commit.result.compute_header_hash()),
            latency_ms: convert_to_ms(commit.received_at - scheduled_at),
            partition_roots: fetch_partition_roots(client, height, deadline).await,
        }
    };
    let printing = async move {
        let records = stream::poll_fn(move |context| receiver.poll_recv(context));
        let mut lines = pin!(records.map(build_line).buffered(CONCURRENT_HEIGHT_COUNT));
        while let Some(line) = lines.next().await {
            writeln!(io::stdout(), "{}", serde_json::to_string(&line)?)?;
        }
        anyhow::Ok(())
    };
    // The heights that committed are printed even if a later one fails.
    let (submitted, printed) = tokio::join!(submitting, printing);
    printed.and(submitted)
}

/// Converts a wall-clock `time`, which may be in the past.
fn convert_to_instant(time: SystemTime) -> Result<Instant> {
    let instant = match time.duration_since(SystemTime::now()) {
        Ok(remaining) => Instant::now().checked_add(remaining),
        Err(elapsed) => {
            tracing::warn!(elapsed = ?elapsed.duration(), "--start-time has passed");
            Instant::now().checked_sub(elapsed.duration())
        }
    };
    instant.context("--start-time is outside the range of the clock")
}

async fn record_validator(arguments: RecordArguments) -> Result<()> {
    let options = ClientOptions {
        timeout: arguments.load.timeout,
        ..ClientOptions::default()
    };
    let client = Client::open(&arguments.dir, options)?;
    let workload = arguments.workload;
    let config = workload.build_cluster_config(client.cluster(), 1)?;
    let block_set =
        run_blocking(move || BlockSet::prepare(workload.into(), config, workload.blocks as usize))
            .await?;
    let height = client.wait_until_ready().await?.committed.version.height;
    tracing::info!(height, "the blocks are generated and the cluster is ready");
    let started_at = (arguments.start_time).map_or(Ok(Instant::now()), convert_to_instant)?;
    let get_scheduled_time =
        |height: u64| Some(started_at + arguments.load.interval? * (height - 1) as u32);
    record_blocks(&client, &block_set, arguments.load, &get_scheduled_time).await
}

fn compare_records(arguments: &CompareArguments) -> Result<()> {
    let mut validators = Vec::new();
    for (index, path) in arguments.records.iter().enumerate() {
        ensure!(
            !arguments.records[..index].contains(path)
                && Some(path) != arguments.reference.as_ref(),
            "{} is given twice",
            path.display()
        );
        validators.push(Record::read_file(path)?);
    }
    let reference = arguments.reference.as_deref().map(Record::read_file);
    let comparison = Comparison::new(&validators, reference.transpose()?.as_ref(), arguments.slot);
    match arguments.json {
        true => writeln!(io::stdout(), "{}", serde_json::to_string(&comparison)?)?,
        false => write!(io::stdout(), "{comparison}")?,
    }
    comparison.check_agreement()
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    match arguments.command {
        Command::Record(arguments) => run_interruptible(record_validator(arguments)),
        Command::Compare(arguments) => compare_records(&arguments),
    }
}
