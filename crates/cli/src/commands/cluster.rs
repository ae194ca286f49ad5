//! `kiroa cluster`.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use kiroa_client::ClientOptions;
use kiroa_config::{
    ClientRole, Cluster, ClusterConfig, ClusterEditor, Identity, RELOAD_INTERVAL, StatelessRole,
    format_release_name, is_local_host,
};
use kiroa_storage::{FileDisk, complete_inventory, has_manifest};
use kiroa_types::NodeId;

use crate::node_report::{
    NodeReport, collect_reports, fetch_diagnostics, is_replica_voting, open_query_client,
};

/// Add, remove and move nodes, also while the cluster runs
///
/// Each change is written to the cluster directory and its bundles. Nodes and clients load it once
/// their copy changes; see docs/operations.md.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The directory that `kiroa init` wrote
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Role {
    Shard,
    Coordinator,
}

#[derive(Debug, clap::Args)]
struct Address {
    /// An IP address or DNS name [default: the node's, or the cluster's only host]
    #[arg(long)]
    host: Option<String>,
    /// The TCP port [default: the host's next one]
    #[arg(long)]
    port: Option<u16>,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Add a shard or a standby coordinator, and print its name
    Add {
        /// The role of the new node
        role: Role,
        #[command(flatten)]
        address: Address,
    },
    /// Remove a shard or a coordinator. It finishes its work and exits
    Remove {
        /// shard-I or coordinator-I
        name: NodeId,
    },
    /// Give a node a new address and new credentials. Its process at the old address exits
    Move {
        /// coordinator-I, shard-I or state-P-R
        name: NodeId,
        #[command(flatten)]
        address: Address,
        /// Move a stopped replica although a peer that may have been moved does not vote. Their data
        /// directories must move too. Acknowledged blocks can be lost if both old processes run again
        #[arg(long = "old-processes-stopped")]
        are_old_processes_stopped: bool,
    },
    /// On the old host of a moved sole replica that was stopped or killed, prepare its data
    /// directory for the copy
    Release {
        /// state-P-0
        name: NodeId,
    },
    /// Write a new revision to the bundles, after an edit of the tuning in cluster.toml
    Update,
    /// Wait until every node has loaded this directory's revision and runs with its halt height
    Wait {
        /// Fail after this long, and name the nodes that have not
        #[arg(long, default_value = "30s", value_parser = kiroa_harness::parse_duration)]
        timeout: Duration,
    },
}

/// Opens `directory` for a change, unless the nodes would refuse its tuning.
pub(super) fn open_editor(directory: &Path) -> Result<ClusterEditor> {
    let editor = ClusterEditor::open(directory)?;
    kiroa_node::check_tuning(&editor.config().tuning)?;
    Ok(editor)
}

/// Writes the changes of `editor` and says what remains to be done.
pub(super) fn commit_changes(editor: ClusterEditor) -> Result<()> {
    let cluster = editor.commit_changes()?;
    let next_step = match cluster.has_host_bundles() {
        true => "copy the bundles, without data, to the hosts and clients",
        false => "nodes and clients that use this directory load it by themselves",
    };
    let revision = cluster.config.revision;
    Ok(writeln!(
        io::stderr(),
        "wrote revision {revision}; {next_step}"
    )?)
}

/// Returns the assignment of the one setting that decides which blocks commit. Hosts may differ in
/// any other.
fn find_halt_height(assignments: &str) -> Option<&str> {
    (assignments.split(' ')).find(|it| it.starts_with("coordinator.halt_height="))
}

#[tokio::main(flavor = "current_thread")]
async fn wait_for_revision(directory: &Path, timeout: Duration) -> Result<()> {
    let client = open_query_client(directory, ClientOptions::default())?;
    let (revision, start) = (client.cluster().config.revision, Instant::now());
    let expected_tuning = client.cluster().config.tuning.format_assignments();
    let describe_tuning = |node: NodeId, report: &NodeReport| {
        (report.tuning.as_ref().filter(|&tuning| *tuning != expected_tuning)).map(|tuning| {
            format!(
                "{node} runs with the tuning [{tuning}], but this directory has [{expected_tuning}]; \
                 correct the directory or restart the node (see \"Change tuning\" in docs/operations.md)"
            )
        })
    };
    let describe_problem = |(node, report): &(NodeId, Result<NodeReport>)| match report {
        Ok(report) if report.has_reload_failure => Some(format!(
            "{node} cannot reload its directory; its log has the cause"
        )),
        Ok(report) if report.revision < revision => {
            Some(format!("{node} has revision {}", report.revision))
        }
        // Another copy of the directory counts its own revisions. This one may have changed again.
        Ok(report)
            if (report.config_digest)
                .is_some_and(|it| it != client.get_config().compute_digest()) =>
        {
            Some(format!(
                "{node} has revision {}, with other nodes or credentials than this directory, which \
                 may be an older copy (see \"Rotate or revoke credentials\" in docs/operations.md)",
                report.revision
            ))
        }
        Ok(report) => describe_tuning(*node, report).filter(|_| {
            report.tuning.as_deref().and_then(find_halt_height)
                != find_halt_height(&expected_tuning)
        }),
        Err(error) => Some(error.to_string()),
    };
    loop {
        let reports = Vec::from_iter(collect_reports(&client).await);
        let problems: Vec<_> = reports.iter().filter_map(describe_problem).collect();
        if problems.is_empty() {
            for (node, report) in reports {
                if let Some(difference) = describe_tuning(node, &report?) {
                    writeln!(io::stderr(), "{difference}")?;
                }
            }
            return Ok(writeln!(
                io::stdout(),
                "every node has revision {revision}"
            )?);
        }
        ensure!(
            start.elapsed() < timeout,
            "not every node has revision {revision}:\n{}",
            problems.join("\n")
        );
        tokio::time::sleep(RELOAD_INTERVAL).await;
    }
}

/// Fails if another replica of the partition of `node` may have been moved, and its new process
/// does not vote. The old process of `node` may then lack that revocation, so the two old processes
/// could form a majority. With `are_old_processes_stopped` it fails only if `node` answers at its
/// old address. Returns that other replica, if there is one.
#[tokio::main(flavor = "current_thread")]
async fn check_earlier_moves(
    directory: &Path,
    config: &ClusterConfig,
    node: NodeId,
    are_old_processes_stopped: bool,
) -> Result<Option<NodeId>> {
    let NodeId::State { partition, .. } = node else {
        return Ok(None);
    };
    let open_client = || open_query_client(directory, ClientOptions::default());
    ensure!(
        !are_old_processes_stopped || fetch_diagnostics(&open_client()?, node).await.is_err(),
        "--old-processes-stopped was given, but {node} still answers at its old address; stop it, \
         or omit the option"
    );
    for replica in 0..config.topology.replica_count {
        let peer = NodeId::State { partition, replica };
        let record = config.get_credential_record(&peer.to_string());
        if peer == node || record.min_generation == 0 {
            continue;
        }
        if is_replica_voting(&open_client()?, peer).await {
            continue;
        }
        ensure!(
            are_old_processes_stopped,
            "{peer} has a revoked generation, as after a move, and does not report that it votes; \
             wait until it does, or pass --old-processes-stopped if no old process of {peer} or \
             {node} can run again (see \"Move a node\" in docs/operations.md)"
        );
        return Ok(Some(peer));
    }
    Ok(None)
}

/// Releases the data directory of a moved sole replica that ran from the directory of `previous` on
/// this machine, and is stopped. A running one releases it when it loads the change.
fn release_stopped_replica(previous: &Cluster, node: NodeId, config: &ClusterConfig) -> Result<()> {
    let directory = previous.get_data_directory(node);
    if config.get_move_count(node) > previous.config.get_move_count(node)
        && has_manifest(&directory)
        && is_local_host(&previous.get_address(node)?.host).unwrap_or(false)
        && let Ok(disk) = FileDisk::open(directory)
        && let Some(move_count) = previous.release_data_directory(node, config)?
    {
        write_release_inventory(disk, move_count)?;
    }
    Ok(())
}

/// Lists the files of `disk`, which this host has released for move `move_count`.
pub(super) fn write_release_inventory(disk: FileDisk, move_count: u32) -> Result<()> {
    complete_inventory(Arc::new(disk), &format_release_name(move_count))
        .context("the node is moved and its directory is released, but `inventory` was not written")
}

/// Releases the data directory of the stopped sole replica `node`, whose move `cluster` already has.
fn release_moved_replica(cluster: &Cluster, node: NodeId) -> Result<()> {
    let (directory, address) = (cluster.get_data_directory(node), cluster.get_address(node)?);
    // Behind NAT, only the node's current key in a host's bundle identifies the new host.
    let is_new_host = is_local_host(&address.host).unwrap_or(false)
        || (cluster.load_credentials(Identity::Node(node)).is_ok()
            && !cluster.has_credentials(Identity::Client(ClientRole::Admin)));
    // The inventory of a partial copy would pass that copy. Loopback hosts share one machine.
    ensure!(
        address.get_loopback_ip().is_some() || !is_new_host,
        "this is the machine or the bundle of {}, the current host of {node}; run this command on its old host",
        address.host
    );
    ensure!(
        has_manifest(&directory),
        "{} has no state; run this command on the old host of {node}",
        directory.display()
    );
    let disk = FileDisk::open(directory)?;
    write_release_inventory(disk, cluster.release_for_latest_move(node)?)
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let open_editor = || open_editor(&arguments.directory);
    match arguments.action {
        Action::Add { role, address } => {
            let mut editor = open_editor()?;
            let role = match role {
                Role::Shard => StatelessRole::Shard,
                Role::Coordinator => StatelessRole::Coordinator,
            };
            let node = editor.add_node(role, address.host.as_deref(), address.port)?;
            commit_changes(editor)?;
            Ok(writeln!(io::stdout(), "{node}")?)
        }
        Action::Remove { name } => {
            let mut editor = open_editor()?;
            editor.remove_node(name)?;
            commit_changes(editor)
        }
        Action::Move {
            name,
            address,
            are_old_processes_stopped,
        } => {
            let mut editor = open_editor()?;
            let previous = Cluster::open(&arguments.directory)?;
            editor.move_node(name, address.host.as_deref(), address.port)?;
            let (directory, config) = (&arguments.directory, editor.config());
            let peer = check_earlier_moves(directory, config, name, are_old_processes_stopped)?;
            let config = config.clone();
            commit_changes(editor)?;
            release_stopped_replica(&previous, name, &config)?;
            if let Some(peer) = peer {
                writeln!(
                    io::stderr(),
                    "{name} may start empty only beside replicas that have their data; if {peer} \
                     moves too, copy their directories in data to the new hosts, run `sync` there, \
                     and only then delete the originals and run `sync` on the old hosts"
                )?;
            }
            Ok(())
        }
        Action::Release { name } => {
            release_moved_replica(&Cluster::open(&arguments.directory)?, name)
        }
        Action::Update => commit_changes(open_editor()?),
        Action::Wait { timeout } => wait_for_revision(&arguments.directory, timeout),
    }
}
