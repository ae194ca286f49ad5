//! `kiroa init`.

use std::{path::PathBuf, time::Duration};

use anyhow::Context;
use indicatif::ProgressBar;
use kiroa_config::{Cluster, ClusterSpec};
use kiroa_ledger::Genesis;
use kiroa_types::{GenesisSource, Hash, Header};

use crate::layout::LayoutArguments;

/// Create a cluster: cluster.toml, credentials and empty data directories
///
/// The nodes are on loopback unless hosts are given; then DIRECTORY/bundles also gets a bundle for
/// each host with only its own keys, and bundles for clients. A cluster is never overwritten.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The directory to create the cluster in
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The genesis file
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The state root of the genesis, if it is known; skips a pass over every record. A cluster
    /// whose records have another root refuses blocks
    #[arg(long, value_name = "HEX")]
    genesis_root: Option<Hash>,
    #[command(flatten)]
    layout: LayoutArguments,
}

fn compute_root(genesis: &Genesis) -> Hash {
    let message = format!(
        "computing the root of {} records",
        genesis.estimate_record_count()
    );
    let spinner = ProgressBar::new_spinner().with_message(message);
    spinner.enable_steady_tick(Duration::from_millis(100));
    let root = kiroa_reference::compute_genesis_root(genesis);
    spinner.finish_and_clear();
    root
}

fn print_summary(cluster: &Cluster, spec: &ClusterSpec) {
    let (directory, topology) = (cluster.directory.display(), spec.topology);
    println!("directory     {directory}");
    println!("genesis root  {}", spec.base.state_root);
    println!("coordinators  {}", topology.coordinator_count);
    println!("shards        {}", topology.shard_count);
    println!("partitions    {}", topology.partitioning.partition_count());
    println!("replicas      {}", topology.replica_count);
    let last_port = cluster
        .config
        .nodes
        .values()
        .map(|address| address.port)
        .max();
    println!(
        "ports         {} to {}",
        spec.base_port,
        last_port.unwrap_or(spec.base_port)
    );
    match spec.hosts.count_hosts() {
        0 => println!("Start it with: kiroa up --dir {directory}"),
        _ => println!(
            "Copy {directory}/bundles/hosts/HOST to each host and run: kiroa up --dir BUNDLE"
        ),
    }
}

pub(crate) fn run(arguments: Arguments) -> anyhow::Result<()> {
    let path = arguments.genesis.display();
    let genesis_file =
        std::fs::read(&arguments.genesis).with_context(|| format!("cannot read {path}"))?;
    let genesis = Genesis::parse(&genesis_file).with_context(|| format!("cannot use {path}"))?;
    let mut spec = arguments.layout.build_spec(
        Header::from_genesis_root(Hash::ZERO),
        genesis.compute_digest(),
    )?;
    spec.genesis_file = Some(genesis_file);
    // The root can take minutes, so every other error comes first.
    spec.check_preconditions(&arguments.directory)?;
    spec.base = Header::from_genesis_root(
        arguments
            .genesis_root
            .unwrap_or_else(|| compute_root(&genesis)),
    );
    print_summary(
        &kiroa_node::create_cluster(&arguments.directory, &spec)?,
        &spec,
    );
    Ok(())
}
