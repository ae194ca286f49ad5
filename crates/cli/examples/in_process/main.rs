//! Measures what distribution costs: the production state machines and disks, but in one process,
//! without gRPC, TLS, sockets or message encoding. It prints the lines of `kiroa submit --json`.

mod driver;

use std::{fs::File, io::BufReader, path::PathBuf, sync::Arc, time::Duration};

use anyhow::bail;
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use kiroa_config::Cluster;
use kiroa_coordinator::Coordinator;
use kiroa_ledger::{Genesis, Ledger};
use kiroa_node::get_storage_identity;
use kiroa_protocol::api::{BlockResult, Request, Response, SubmittedBlock};
use kiroa_shard::Shard;
use kiroa_state_service::{Replica, ReplicaDisk};
use kiroa_storage::FileDisk;
use kiroa_types::{Block, BlockReader, NodeId, RunCutter};
use serde_json::json;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, sleep_until},
};

use driver::{CallSender, Network};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MAX_PENDING_BLOCKS: usize = 8;
const STATUS_INTERVAL: Duration = Duration::from_millis(200);

/// Run every node of a cluster directory in this process, and commit a block file.
#[derive(Parser)]
struct Arguments {
    /// A directory from `kiroa init` with one coordinator. Its tuning options are not applied.
    #[arg(long)]
    dir: PathBuf,
    /// The block file, which is held in memory.
    #[arg(long)]
    blocks: PathBuf,
    /// Time between two submissions. Without it, 8 blocks are pending at all times.
    #[arg(long, value_parser = humantime::parse_duration)]
    interval: Option<Duration>,
}

fn start_cluster(cluster: &Cluster) -> anyhow::Result<CallSender<Coordinator>> {
    let (config, topology) = (&cluster.config, cluster.config.topology);
    let genesis = Arc::new(Genesis::load(cluster.get_genesis_path())?);
    let build = kiroa_protocol::Build::new(Default::default(), &Ledger);
    let mut network = Network::new(topology.list_nodes())?;
    for node in topology.list_nodes() {
        match node {
            NodeId::Coordinator(_) => {}
            NodeId::Shard(index) => {
                let shard = Shard::new(
                    topology,
                    index,
                    (build.id, Arc::new(Ledger)),
                    Default::default(),
                );
                network.start_machine(node, shard);
            }
            NodeId::State { partition, replica } => {
                let disk = ReplicaDisk {
                    protocol_version: kiroa_types::PROTOCOL_VERSION,
                    history_id: config.history_id,
                    initial_replica_count: config.initial_replica_count,
                    rules: Default::default(),
                    disk: Arc::new(FileDisk::open(cluster.get_data_directory(node))?),
                    identity: get_storage_identity(config, partition, replica),
                    genesis: Some(genesis.clone()),
                };
                network.start_machine(node, Replica::new(topology, 1, disk, Default::default()));
            }
        }
    }
    let coordinator = Coordinator::new(topology, 0, config.base, 1, build, Default::default());
    Ok(network.start_machine(NodeId::Coordinator(0), coordinator))
}

/// Sends `request` before returning, so successive calls keep their order.
fn send_request(
    coordinator: &CallSender<Coordinator>,
    request: Request,
) -> impl Future<Output = anyhow::Result<Response>> + use<> {
    let (sender, receiver) = oneshot::channel();
    drop(coordinator.send((request, sender)));
    async { Ok(receiver.await??) }
}

async fn wait_until_ready(coordinator: &CallSender<Coordinator>) -> anyhow::Result<()> {
    while let Response::Status(status) = send_request(coordinator, Request::GetStatus).await?
        && status.problem.is_some()
    {
        sleep(STATUS_INTERVAL).await;
    }
    Ok(())
}

async fn print_result(
    response: impl Future<Output = anyhow::Result<Response>>,
    scheduled: Instant,
) -> anyhow::Result<()> {
    let Response::Result(BlockResult { header, .. }) = response.await? else {
        bail!("the response to a submission is not a block result");
    };
    let line = json!({
        "height": header.version.height,
        "block_hash": header.block_hash,
        "state_root": header.state_root,
        "receipts_root": header.receipts_root,
        "latency_ms": scheduled.elapsed().as_secs_f64() * 1e3,
    });
    println!("{line}");
    Ok(())
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    // As in `kiroa`, the trie's tables may use huge pages although the allocator does not.
    rustix::thread::disable_transparent_huge_pages(false).ok();
    let arguments = Arguments::parse();
    let blocks: Vec<Block> = BlockReader::new(BufReader::new(File::open(&arguments.blocks)?))?
        .collect::<Result<_, _>>()?;
    let transaction_count: usize = blocks.iter().map(Block::transaction_count).sum();
    let cluster = Cluster::open(&arguments.dir)?;
    let coordinator = start_cluster(&cluster)?;
    wait_until_ready(&coordinator).await?;
    let start = Instant::now();
    let wait_for_schedule = async |(index, block): (u32, Block)| {
        let Some(interval) = arguments.interval else {
            return (Instant::now(), block);
        };
        sleep_until(start + interval * index).await;
        (start + interval * index, block)
    };
    let submit_block = |(scheduled, block): (Instant, Block)| {
        let runs =
            RunCutter::new(cluster.config.topology.shard_count.into(), 256).cut_block(&block);
        let request = Request::Submit {
            block: SubmittedBlock::from_runs(*block.context(), runs).expect("the block is valid"),
            acknowledged_height: 0,
            stream: Some(0),
        };
        print_result(send_request(&coordinator, request), scheduled)
    };
    let submissions = stream::iter((0..).zip(blocks))
        .then(wait_for_schedule)
        .map(submit_block);
    (submissions.buffered(MAX_PENDING_BLOCKS))
        .try_collect::<()>()
        .await?;
    let throughput = transaction_count as f64 / start.elapsed().as_secs_f64();
    eprintln!("{throughput:.0} transactions/s");
    // The machines have no shutdown sequence; every acknowledged block is on disk.
    std::process::exit(0)
}
