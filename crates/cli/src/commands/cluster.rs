//! `kiroa cluster`.

mod remove;
mod rules;
mod upgrade;
mod wait;

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, ensure};
use kiroa_client::ClientOptions;
use kiroa_config::{ClusterEditor, StatelessRole};
use kiroa_types::NodeId;

use crate::{
    layout::{read_hosts, warn_of_critical_zones},
    node_report::open_query_client,
};

/// Add, remove and move nodes, change the replica count and split the partitions, also while the cluster runs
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
    /// An IP address or DNS name, followed by @ZONE if it is new to a cluster with zones [default: the node's, or the cluster's only host]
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
    /// Add a replica that replaces any other of its partition after 60 s of silence, and print its name
    AddSpare {
        /// The index of the partition
        partition: u16,
        #[command(flatten)]
        address: Address,
    },
    /// Remove a shard, a coordinator, a spare, or a replica that a spare succeeds. It finishes its
    /// work and exits
    ///
    /// It prints the name of the successor, which is a spare that already votes if there is one.
    Remove {
        /// coordinator-I, shard-I or state-P-R
        name: NodeId,
    },
    /// Move a node, and print its name at the new address. Its process at the old address exits
    ///
    /// A replica gets a new name, copies its partition's state, and votes before the old one exits.
    Move {
        /// coordinator-I, shard-I or state-P-R
        name: NodeId,
        #[command(flatten)]
        address: Address,
    },
    /// Move every node of a host to another one, and print each node's old and new name
    ///
    /// The old host may be lost. The command can be repeated.
    ReplaceHost {
        /// The host as cluster.toml names it
        old: String,
        /// HOST or HOST@ZONE [default zone: the old host's]
        new: String,
    },
    /// Change the number of replicas of each partition, and print the names of the new ones
    SetReplicas {
        /// 1 to 5
        count: u16,
        /// Hosts for the replicas, separated by commas, or @FILE; those on other hosts leave first
        /// [default: the hosts of the state nodes, or all hosts if those are too few]
        #[arg(long, value_name = "HOSTS")]
        hosts: Option<String>,
    },
    /// Double the number of partitions, and print the names of their replicas
    ///
    /// The new replicas copy their halves of the state, and then take over from the old ones, which
    /// exit. Until `wait` has completed the split, the command only repeats the names.
    Split {
        /// The resulting number of partitions. With it, a repetition never starts another split
        #[arg(long, value_name = "COUNT")]
        partitions: Option<u16>,
        /// Hosts for the new replicas, separated by commas, or @FILE [default: the hosts of the
        /// state nodes]
        #[arg(long, value_name = "HOSTS")]
        hosts: Option<String>,
    },
    /// Write a new revision to the bundles, after an edit of the tuning, the zones or the rules in cluster.toml
    Update,
    /// Make the cluster use this build's protocol and storage format, once every node runs it
    ///
    /// Until then each host can go back to the previous release. Afterwards none can.
    FinalizeUpgrade {
        /// Fail after this long, and name the nodes that are down or run another release
        #[arg(long, default_value = "10s", value_parser = kiroa_harness::parse_duration)]
        timeout: Duration,
    },
    /// Wait until every node has loaded this directory's revision and runs with its halt height, and
    /// exactly the configured replicas vote
    ///
    /// After a change of the replicas it writes one more revision, which forgets those that left and
    /// raises min_tolerance. It can be interrupted and repeated.
    Wait {
        /// Fail after this long, and name what is missing
        #[arg(long, default_value = "30s", value_parser = kiroa_harness::parse_duration)]
        timeout: Duration,
    },
}

/// Opens `directory` for a change, unless the nodes would refuse its tuning or its rules.
pub(super) fn open_editor(directory: &Path) -> Result<ClusterEditor> {
    let editor = ClusterEditor::open(directory)?;
    kiroa_node::check_tuning(&editor.config().tuning)?;
    rules::check_supported_rules(editor.config())?;
    Ok(editor)
}

/// Publishes the edits of `cluster.toml` in `directory`.
#[tokio::main(flavor = "current_thread")]
async fn publish_edits(directory: &Path) -> Result<()> {
    let editor = open_editor(directory)?;
    // This command also repairs a directory whose credentials are incomplete.
    if let Ok(client) = open_query_client(directory, ClientOptions::default()) {
        rules::check_committed_rules(&client, editor.config()).await?;
    }
    commit_changes(editor)
}

/// Writes the changes of `editor` and says what remains to be done.
pub(super) fn commit_changes(editor: ClusterEditor) -> Result<()> {
    let cluster = editor.commit_changes()?;
    warn_of_critical_zones(&cluster.config)?;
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
        Action::AddSpare { partition, address } => {
            let mut editor = open_editor()?;
            let node = editor.add_spare(partition, address.host.as_deref(), address.port)?;
            commit_changes(editor)?;
            Ok(writeln!(io::stdout(), "{node}")?)
        }
        Action::Remove {
            name: NodeId::State { partition, replica },
        } => remove::remove_replica(&arguments.directory, partition, replica),
        Action::Remove { name } => {
            let mut editor = open_editor()?;
            editor.remove_node(name)?;
            commit_changes(editor)
        }
        Action::Move { name, address } => {
            let mut editor = open_editor()?;
            let node = editor.move_node(name, address.host.as_deref(), address.port)?;
            commit_changes(editor)?;
            Ok(writeln!(io::stdout(), "{node}")?)
        }
        Action::ReplaceHost { old, new } => {
            let mut editor = open_editor()?;
            let names = editor.replace_host(&old, &new)?;
            commit_changes(editor)?;
            Ok(names
                .iter()
                .try_for_each(|(old, new)| writeln!(io::stdout(), "{old} {new}"))?)
        }
        Action::SetReplicas { count, hosts } => {
            let mut editor = open_editor()?;
            let previous_nodes = editor.config().list_state_nodes();
            editor.set_replica_count(count, &read_hosts(hosts.as_deref())?)?;
            let nodes = editor.config().list_state_nodes();
            commit_changes(editor)?;
            let mut added_nodes = nodes.iter().filter(|node| !previous_nodes.contains(node));
            Ok(added_nodes.try_for_each(|node| writeln!(io::stdout(), "{node}"))?)
        }
        Action::Split { partitions, hosts } => {
            let mut editor = open_editor()?;
            let count_partitions =
                |editor: &ClusterEditor| editor.config().topology.partitioning.partition_count();
            if partitions != Some(count_partitions(&editor)) {
                editor.split_partitions(&read_hosts(hosts.as_deref())?)?;
            }
            let partition_count = count_partitions(&editor);
            ensure!(
                partitions.is_none_or(|it| it == partition_count),
                "--partitions must be {partition_count}, because a split doubles the partitions"
            );
            let mut nodes = editor.config().list_state_nodes();
            nodes.retain(|&node| !editor.config().is_leaving(node));
            commit_changes(editor)?;
            Ok(nodes
                .iter()
                .try_for_each(|node| writeln!(io::stdout(), "{node}"))?)
        }
        Action::Update => publish_edits(&arguments.directory),
        Action::FinalizeUpgrade { timeout } => {
            upgrade::finalize_upgrade(&arguments.directory, timeout)
        }
        Action::Wait { timeout } => wait::wait_for_change(&arguments.directory, timeout),
    }
}
