//! `kiroa snapshot`.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    fs, io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU16, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use kiroa_client::{Client, ClientOptions};
use kiroa_config::{Cluster, ClusterSpec};
use kiroa_storage::{
    BASE_SNAPSHOT_NAME, ExportTarget, FileDisk, LogTail, PieceSource, Progress, Selection,
    Snapshot, SnapshotError, TransferPiece, TransferRequest,
};
use kiroa_types::{Hash, Header, NodeId, StateVersion};
use serde_json::json;
use tokio::runtime::Runtime;

use crate::{harness::create_progress_bar, layout::LayoutArguments};

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// Time for which an export without a coordinator waits for replicas that do not listen yet.
const STARTUP_GRACE: Duration = Duration::from_secs(2);

/// Export the state to a file, or create a cluster from one
///
/// A snapshot does not depend on the number of partitions. It serves as a backup, to start a new
/// validator, and to repartition.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// Print one JSON object
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    Export(ExportArguments),
    Verify(TrustedSnapshot),
    Import(Box<ImportArguments>),
}

/// Write a running cluster's state at a recently committed height to a new file
///
/// The cluster keeps committing. This command needs memory for one partition, and space beside
/// FILE for twice the snapshot.
#[derive(Debug, clap::Args)]
struct ExportArguments {
    /// The cluster directory or the client bundle
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The file to create
    #[arg(long)]
    file: PathBuf,
    /// Fail once no replica of a partition has answered usefully for this long
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

/// Check a snapshot against a trusted header
///
/// `kiroa snapshot export` and `kiroa status` print all five values.
#[derive(Debug, clap::Args)]
struct TrustedSnapshot {
    /// The snapshot file
    #[arg(long)]
    file: PathBuf,
    /// The height, from a source that you trust, such as consensus or your own export
    #[arg(long)]
    height: u64,
    /// The trusted lineage at that height
    #[arg(long, value_name = "HEX")]
    lineage: Hash,
    /// The trusted state root at that height
    #[arg(long, value_name = "HEX")]
    state_root: Hash,
    /// The trusted hash of the block at that height
    #[arg(long, value_name = "HEX")]
    block_hash: Hash,
    /// The trusted receipts root of that block
    #[arg(long, value_name = "HEX")]
    receipts_root: Hash,
}

/// Verify a snapshot and create a new cluster that continues from it
///
/// This is `kiroa init` with a snapshot in place of a genesis file: the cluster gets new
/// credentials, and no existing cluster is overwritten.
#[derive(Debug, clap::Args)]
struct ImportArguments {
    /// The directory to create the cluster in
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    #[command(flatten)]
    snapshot: TrustedSnapshot,
    #[command(flatten)]
    layout: LayoutArguments,
}

/// The state nodes of a running cluster.
struct Replicas {
    runtime: Runtime,
    client: Client,
    timeout: Duration,
    /// For each partition, the replica that answered last.
    preferred_replicas: Vec<AtomicU16>,
}

impl Replicas {
    fn open(arguments: &ExportArguments) -> Result<Self> {
        let runtime = Runtime::new()?;
        let options = ClientOptions {
            // A paused replica must leave time for the others.
            timeout: arguments.timeout / 4,
            ..ClientOptions::default()
        };
        let client = runtime.block_on(async { Client::open(&arguments.directory, options) })?;
        let partitions = 0..client.topology().partitioning.partition_count();
        Ok(Self {
            runtime,
            client,
            timeout: arguments.timeout,
            preferred_replicas: partitions.map(|_| AtomicU16::new(0)).collect(),
        })
    }

    fn request_piece(&self, node: NodeId, request: TransferRequest) -> Result<TransferPiece> {
        let call = self
            .client
            .get_snapshot_piece(node, postcard::to_stdvec(&request)?.into());
        Ok(postcard::from_bytes(&self.runtime.block_on(call)?)?)
    }

    /// Returns the log tails of the trusted replicas of `partition` by replica index, once one of
    /// its replicas votes and none is loading. Until `grace_deadline`, all of them must answer.
    fn fetch_log_tails(
        &self,
        partition: u16,
        grace_deadline: Instant,
    ) -> Result<BTreeMap<u16, LogTail>, SnapshotError> {
        let (start, replica_count) = (Instant::now(), self.client.topology().replica_count);
        loop {
            let min_voter_count = if Instant::now() < grace_deadline {
                replica_count
            } else {
                1
            };
            let (mut tails, mut voter_count, mut loading_node) = (BTreeMap::new(), 0, None);
            for replica in 0..replica_count {
                let node = NodeId::State { partition, replica };
                match self.request_piece(node, TransferRequest::LogTail) {
                    Ok(TransferPiece::LogTail(tail)) => {
                        voter_count += 1;
                        tails.extend(tail.map(|tail| (replica, *tail)));
                    }
                    Ok(TransferPiece::Loading) => loading_node = Some(node),
                    Ok(_) | Err(_) => {}
                }
            }
            let cause = match loading_node {
                None if voter_count >= min_voter_count => return Ok(tails),
                None => "no replica is voting or runs with --trust-disk".to_owned(),
                Some(node) => format!("{node} is still loading"),
            };
            if min_voter_count == 1 && start.elapsed() >= self.timeout {
                let reason = format!("no usable answer within {:?}: {cause}", self.timeout);
                return Err(SnapshotError::Partition { partition, reason });
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }

    /// Selects the longest prefix of the trusted replicas' logs, and prefers the replicas with it.
    /// Returns `None` if a partition has no trusted replica.
    fn select_header(&self) -> Result<Option<Header>, SnapshotError> {
        let grace_deadline = Instant::now() + STARTUP_GRACE;
        let (mut replicas, mut partitions) = (Vec::new(), Vec::new());
        for partition in 0..self.client.topology().partitioning.partition_count() {
            let tails = self.fetch_log_tails(partition, grace_deadline)?;
            if tails.is_empty() {
                return Ok(None);
            }
            for (&replica, tail) in &tails {
                let node = NodeId::State { partition, replica };
                eprintln!(
                    "{node} is durable up to height {}",
                    tail.get_durable_height()
                );
            }
            let (indices, tails): (Vec<_>, Vec<_>) = tails.into_iter().unzip();
            replicas.push(indices);
            partitions.push(tails);
        }
        let Selection {
            header,
            committed_height,
            best_indices,
        } = kiroa_storage::select_header(self, &partitions)?;
        if header.version.height < committed_height {
            eprintln!(
                "warning: height {committed_height} was committed, but a partition has lost the \
                 blocks above height {}; consensus must submit them again",
                header.version.height
            );
        }
        for (partition, best_index) in best_indices.into_iter().enumerate() {
            self.preferred_replicas[partition].store(replicas[partition][best_index], Relaxed);
        }
        Ok(Some(header))
    }

    /// Returns whether a coordinator is active and its committed height, if one answers.
    fn query_coordinators(&self) -> (bool, Option<u64>) {
        match self.runtime.block_on(self.client.get_status()) {
            Ok((_, status)) => (status.is_active, Some(status.committed.version.height)),
            Err(_) => (false, None),
        }
    }
}

impl PieceSource for Replicas {
    fn find_target(&self) -> Result<ExportTarget, SnapshotError> {
        if let (true, Some(height)) = self.query_coordinators() {
            return Ok(ExportTarget::Committed(height));
        }
        let selected = self.select_header()?;
        // A coordinator may have become active meanwhile.
        let (is_active, committed_height) = self.query_coordinators();
        if selected.is_none() && !is_active {
            eprintln!(
                "warning: no coordinator is active and a partition has no replica restarted with \
                 --trust-disk, so the snapshot may lack the last acknowledged blocks; see \
                 docs/operations.md"
            );
        }
        Ok(match selected {
            Some(header) if Some(header.version.height) >= committed_height => {
                ExportTarget::Selected(header)
            }
            _ => committed_height.map_or(ExportTarget::Unknown, ExportTarget::Committed),
        })
    }

    fn fetch_piece(
        &self,
        partition: u16,
        request: TransferRequest,
        is_usable: &dyn Fn(&TransferPiece) -> bool,
    ) -> Result<TransferPiece, String> {
        let preferred_replica = &self.preferred_replicas[usize::from(partition)];
        let start = Instant::now();
        loop {
            let replica = preferred_replica.load(Relaxed);
            let node = NodeId::State { partition, replica };
            let cause = match self.request_piece(node, request) {
                Ok(piece) if is_usable(&piece) => return Ok(piece),
                Ok(_) => format!("{node} has no data for {request:?}"),
                Err(error) => error.to_string(),
            };
            if start.elapsed() >= self.timeout {
                let timeout = self.timeout;
                return Err(format!(
                    "no usable answer within {timeout:?}; last cause: {cause}"
                ));
            }
            preferred_replica.store(
                (replica + 1) % self.client.topology().replica_count,
                Relaxed,
            );
            std::thread::sleep(RETRY_DELAY);
        }
    }
}

fn export_file(arguments: &ExportArguments, report_progress: &Progress<'_>) -> Result<Snapshot> {
    let replicas = Replicas::open(arguments)?;
    let partitioning = replicas.client.topology().partitioning;
    kiroa_storage::export_snapshot(&replicas, partitioning, &arguments.file, report_progress)?;
    Ok(Snapshot::open(&arguments.file)?)
}

impl TrustedSnapshot {
    fn verify(&self, snapshot: &Snapshot, report_progress: &Progress<'_>) -> Result<()> {
        let version = StateVersion {
            height: self.height,
            lineage: self.lineage,
        };
        let header = Header {
            version,
            block_hash: self.block_hash,
            state_root: self.state_root,
            receipts_root: self.receipts_root,
        };
        Ok(snapshot.verify(&header, report_progress)?)
    }
}

/// Creates the cluster with each state node's part of `snapshot` in its data directory. The
/// copies of one partition are hard links to one file.
fn create_cluster(
    arguments: &ImportArguments,
    spec: &ClusterSpec,
    snapshot: &Snapshot,
    report_progress: &Progress<'_>,
) -> Result<()> {
    let partitioning = spec.topology.partitioning;
    let written_paths = RefCell::new(BTreeMap::new());
    let prepare_data = |cluster: &Cluster, node| -> Result<()> {
        let NodeId::State { partition, replica } = node else {
            return Ok(());
        };
        let directory = cluster.get_data_directory(node);
        let (path, mut written_paths) = (
            directory.join(BASE_SNAPSHOT_NAME),
            written_paths.borrow_mut(),
        );
        let partition_count = partitioning.partition_count().into();
        report_progress("writing", written_paths.len() as u64, partition_count);
        match written_paths.get(&partition) {
            Some(written_path) => fs::hard_link(written_path, &path)?,
            None => snapshot.write_partition(partitioning, partition, &path)?,
        }
        written_paths.insert(partition, path);
        let identity = kiroa_node::get_storage_identity(&cluster.config, partition, replica);
        let disk = Arc::new(FileDisk::open(directory)?);
        Ok(kiroa_storage::write_bootstrap_marker(disk, &identity)?)
    };
    kiroa_config::write_cluster(&arguments.directory, spec, &|cluster, node| {
        prepare_data(cluster, node).map_err(io::Error::other)
    })?;
    Ok(())
}

fn import_file(arguments: &ImportArguments, report_progress: &Progress<'_>) -> Result<Snapshot> {
    let snapshot = Snapshot::open(&arguments.snapshot.file)?;
    let spec = arguments
        .layout
        .build_spec(snapshot.get_header(), Hash::ZERO)?;
    spec.check_preconditions(&arguments.directory)?;
    arguments.snapshot.verify(&snapshot, report_progress)?;
    create_cluster(arguments, &spec, &snapshot, report_progress)?;
    Ok(snapshot)
}

fn print_summary(snapshot: &Snapshot, is_json: bool) {
    let (header, record_count) = (snapshot.get_header(), snapshot.count_records());
    if is_json {
        let summary = json!({
            "height": header.version.height,
            "lineage": header.version.lineage,
            "state_root": header.state_root,
            "block_hash": header.block_hash,
            "receipts_root": header.receipts_root,
            "record_count": record_count,
        });
        return println!("{summary}");
    }
    println!("height         {}", header.version.height);
    println!("lineage        {}", header.version.lineage);
    println!("state root     {}", header.state_root);
    println!("block hash     {}", header.block_hash);
    println!("receipts root  {}", header.receipts_root);
    println!("records        {record_count}");
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let bar = create_progress_bar("starting", 1);
    let report_progress = |stage, done_count, total_count| {
        bar.set_message(stage);
        bar.set_length(total_count);
        bar.set_position(done_count);
    };
    let snapshot = match &arguments.command {
        Command::Export(export) => export_file(export, &report_progress)?,
        Command::Import(import) => import_file(import, &report_progress)?,
        Command::Verify(trusted) => {
            let snapshot = Snapshot::open(&trusted.file)?;
            trusted.verify(&snapshot, &report_progress)?;
            snapshot
        }
    };
    bar.finish_and_clear();
    print_summary(&snapshot, arguments.json);
    if let Command::Import(import) = &arguments.command {
        let directory = import.directory.display();
        let next_height = import.snapshot.height.saturating_add(1);
        eprintln!(
            "Start it with `kiroa up --dir {directory}`, or from the host bundles in \
             {directory}/bundles if hosts were given. Then submit from height {next_height}."
        );
    }
    Ok(())
}
