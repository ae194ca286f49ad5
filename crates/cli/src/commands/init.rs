//! `kiroa init`.

use std::{
    fs::File,
    io::{self, Seek, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use indicatif::ProgressBar;
use kiroa_config::{Cluster, ClusterSpec, FileContent};
use kiroa_ledger::GenesisRecords;
use kiroa_types::{GenesisSource, Hash, Header, Runtime};

use crate::layout::LayoutArguments;

/// The number of explicit records that the root computation holds at a time: about 50 MB.
const PASS_RECORD_COUNT: u64 = 1 << 20;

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

fn compute_root(genesis: &GenesisRecords) -> Hash {
    let message = format!(
        "computing the root of {} records",
        genesis.estimate_record_count()
    );
    let spinner = ProgressBar::new_spinner().with_message(message);
    spinner.enable_steady_tick(Duration::from_millis(100));
    // Every pass derives all synthetic accounts again, so they are not divided further.
    let pass_record_count = genesis.count_synthetic_records() + PASS_RECORD_COUNT;
    let root = kiroa_reference::compute_genesis_root_in_passes(genesis, pass_record_count);
    spinner.finish_and_clear();
    root
}

fn print_summary(cluster: &Cluster, spec: &ClusterSpec) -> io::Result<()> {
    let output = &mut io::stdout();
    let (directory, topology) = (cluster.directory.display(), spec.topology);
    writeln!(output, "directory     {directory}")?;
    writeln!(output, "genesis root  {}", spec.base.state_root)?;
    writeln!(output, "coordinators  {}", topology.coordinator_count)?;
    writeln!(output, "shards        {}", topology.shard_count)?;
    writeln!(
        output,
        "partitions    {}",
        topology.partitioning.partition_count()
    )?;
    writeln!(output, "replicas      {}", topology.replica_count)?;
    let last_port = cluster
        .config
        .nodes
        .values()
        .map(|address| address.port)
        .max();
    writeln!(
        output,
        "ports         {} to {}",
        spec.base_port,
        last_port.unwrap_or(spec.base_port)
    )?;
    crate::layout::warn_of_critical_zones(&cluster.config)?;
    match spec.hosts.count_hosts() {
        0 => writeln!(output, "Start it with: kiroa up --dir {directory}")?,
        _ => writeln!(
            output,
            "Copy {directory}/bundles/hosts/HOST to each host and run: kiroa up --dir BUNDLE"
        )?,
    }
    Ok(())
}

/// Copies the file at `path`, which may be a pipe, to an unnamed file in `spool_directory`, so that
/// the cluster gets exactly the bytes that were parsed.
fn copy_input(path: &Path, spool_directory: &Path) -> anyhow::Result<File> {
    let mut input = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut copy_file = || {
        let mut copy = tempfile::tempfile_in(spool_directory)?;
        io::copy(&mut input, &mut copy)?;
        copy.rewind().map(|()| copy)
    };
    copy_file().with_context(|| {
        format!(
            "cannot copy {} to {}",
            path.display(),
            spool_directory.display()
        )
    })
}

pub(crate) fn run(arguments: Arguments) -> anyhow::Result<()> {
    let path = &arguments.genesis;
    // The system's temporary directory may be in memory.
    let spool_directory = arguments.directory.ancestors().find(|path| path.is_dir());
    let spool_directory = spool_directory.unwrap_or(Path::new("."));
    let genesis_file = copy_input(path, spool_directory)?;
    let genesis = GenesisRecords::read(&genesis_file, path, spool_directory)
        .with_context(|| format!("cannot use {}", path.display()))?;
    let mut spec = arguments
        .layout
        .build_spec(Header::from_genesis_root(Hash::ZERO), genesis.get_digest())?;
    if arguments.layout.rules.is_none() {
        spec.rules = genesis.ledger().get_rules();
    }
    genesis.ledger().apply_schedule(&spec.rules)?;
    spec.genesis_file = Some(FileContent::File(genesis_file.into()));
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
    )?;
    Ok(())
}
