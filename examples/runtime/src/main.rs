//! The node binary of the key-value store, and a demonstration.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Result, bail, ensure};
use clap::Parser;
use kiroa_config::build_topology;
use kiroa_example_runtime::{
    KeyValueStore, LocalCluster, build_block, build_genesis, generate_transactions,
};
use kiroa_node::{NodeOptions, run_node};
use kiroa_reference::Reference;
use kiroa_types::{NodeId, STATUS_UNDECLARED_ACCESS};

const BLOCK_COUNT: u64 = 10;
const TRANSACTION_COUNT: usize = 5000;

/// A key-value store on a Kiroa cluster
#[derive(Parser)]
enum Command {
    /// Commit blocks on a temporary cluster and compare them with sequential execution
    Demo {
        /// Number of shards
        #[arg(long = "shards", default_value_t = 4)]
        shard_count: u16,
    },
    /// Run one node
    Node {
        /// The cluster directory
        #[arg(long = "dir")]
        directory: PathBuf,
        /// coordinator-I, shard-I or state-P-R
        #[arg(long)]
        name: NodeId,
    },
}

async fn commit_blocks(shard_count: u16) -> Result<()> {
    let topology = build_topology(1, shard_count, 2, 1)?;
    let cluster = LocalCluster::start(std::env::current_exe()?, topology).await?;
    let mut reference = Reference::new(Arc::new(KeyValueStore), &build_genesis());
    for height in 1..=BLOCK_COUNT {
        let block = build_block(height, &generate_transactions(height, TRANSACTION_COUNT))?;
        let expected = reference.execute_block(&block)?;
        let header = cluster.client.commit_block(block).await?.header;
        ensure!(
            header == expected.header,
            "expected {:?}, found {header:?}",
            expected.header
        );
        let count_status = |status| {
            expected
                .statuses
                .iter()
                .filter(|&&other| other == status)
                .count()
        };
        println!(
            "height {height:2}  root {}  {} succeeded  {} undeclared",
            header.state_root,
            count_status(0),
            count_status(STATUS_UNDECLARED_ACCESS)
        );
    }
    println!("all {BLOCK_COUNT} roots match sequential execution");
    Ok(())
}

#[tokio::main]
async fn run_demo(shard_count: u16) -> Result<()> {
    tokio::select! {
        biased;
        _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        result = commit_blocks(shard_count) => result,
    }
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Demo { shard_count } => run_demo(shard_count),
        Command::Node { directory, name } => {
            let (runtime, genesis) = (Arc::new(KeyValueStore), Arc::new(build_genesis()));
            match run_node(
                &directory,
                name,
                runtime,
                Some(genesis),
                NodeOptions::default(),
            )? {}
        }
    }
}
