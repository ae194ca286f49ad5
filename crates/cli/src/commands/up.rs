//! `kiroa up`.

mod local_nodes;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    fs, io,
    path::{Path, PathBuf},
    process::ExitStatus,
    time::{Duration, SystemTime},
};

use anyhow::ensure;
use kiroa_config::{Cluster, RELOAD_INTERVAL};
use kiroa_harness::FaultArguments;
use kiroa_node::{STARTUP_EXIT_CODE, Supervisor, SupervisorOptions, UNAVAILABLE_EXIT_CODE};
use kiroa_types::NodeId;
use tokio::{
    signal::unix::{SignalKind, signal},
    time::{Instant, sleep_until},
};

use self::local_nodes::LocalNodes;

const MIN_RESTART_DELAY: Duration = Duration::from_millis(20);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(5);
/// A node that ran for this long restarts after the minimum delay.
const STABLE_UPTIME: Duration = Duration::from_secs(3);
/// A node's first exit after this uptime is no failed start, and ends no other node.
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// Start every local node, each as its own process, and restart those that crash
///
/// Ctrl-C, SIGTERM or the death of this process ends them all. So does an error in a node's first
/// start, such as a port in use, unless other replicas can replace that node or the directory has
/// changed meanwhile. Nodes restart from this process's binary, even if its file changes.
/// Nodes that are later added to this host are started too, and removed ones stop.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The cluster directory, or this host's bundle
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// Start the nodes of this host in cluster.toml [default: those of the bundle, or those whose
    /// host is an address of this machine]
    #[arg(long)]
    host: Option<String>,
    /// Write each node's log to NAME.log in this directory instead of to standard error
    #[arg(long = "log-dir", value_name = "DIRECTORY")]
    log_directory: Option<PathBuf>,
    /// Let admin clients make the nodes discard their peers' messages, for fault tests
    #[arg(long)]
    enable_fault_control: bool,
    #[arg(from_global)]
    log_json: bool,
    #[command(flatten)]
    faults: FaultArguments,
}

/// The restart state of one node.
struct Restart {
    started_at: Instant,
    /// `None` until the first exit of a node that is started with this process.
    delay: Option<Duration>,
    due_at: Option<Instant>,
    /// The files as they were when the node exited as a leaving replica. It has probably been retired,
    /// so it restarts only once the operator has changed them.
    files_at_exit: Option<ModificationTimes>,
}

type ModificationTimes = BTreeMap<PathBuf, Option<SystemTime>>;

impl Restart {
    /// A node that is added later has a `delay`, in which the others load its address.
    fn new(delay: Option<Duration>) -> Self {
        Self {
            started_at: Instant::now(),
            delay,
            due_at: Some(Instant::now() + delay.unwrap_or_default()),
            files_at_exit: None,
        }
    }

    /// Returns whether an exit with `status` is a failure of the node's first start.
    fn is_failed_start(&self, status: ExitStatus) -> bool {
        let start_failures =
            [STARTUP_EXIT_CODE, UNAVAILABLE_EXIT_CODE].map(|code| Some(code.into()));
        self.delay.is_none()
            && self.started_at.elapsed() < START_TIMEOUT
            && start_failures.contains(&status.code())
    }

    /// Only a failure of the first start ends the other nodes.
    fn start_node(&mut self, supervisor: &mut Supervisor, node: NodeId) -> io::Result<()> {
        self.started_at = Instant::now();
        match supervisor.start_node(node) {
            Err(error) if self.delay.is_some() => self.schedule_restart(node, error),
            result => result?,
        }
        Ok(())
    }

    fn schedule_restart(&mut self, node: NodeId, status: impl Display) {
        let delay = match self
            .delay
            .filter(|_| self.started_at.elapsed() < STABLE_UPTIME)
        {
            Some(previous) => MAX_RESTART_DELAY.min(previous * 2),
            None => MIN_RESTART_DELAY,
        };
        (self.delay, self.due_at) = (Some(delay), Some(Instant::now() + delay));
        tracing::warn!(%node, %status, ?delay, "node exited; restarting it");
    }
}

/// Lists the modification times of `cluster.toml` and the credentials in `directory`, and of
/// `data_directory`.
fn list_modification_times(directory: &Path, data_directory: Option<PathBuf>) -> ModificationTimes {
    let credentials = fs::read_dir(directory.join("credentials")).into_iter();
    let paths = credentials.flatten().flatten().map(|entry| entry.path());
    let read_time = |path: &Path| path.metadata().and_then(|it| it.modified()).ok();
    (paths
        .chain([directory.join("cluster.toml")])
        .chain(data_directory))
    .map(|path| (path.clone(), read_time(&path)))
    .collect()
}

async fn supervise_nodes(
    mut supervisor: Supervisor,
    mut local_nodes: LocalNodes,
    is_directory_unchanged: impl Fn() -> bool,
) -> anyhow::Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut child_exit = signal(SignalKind::child())?;
    let create_entry = |node| (node, Restart::new(None));
    let mut restarts = BTreeMap::from_iter(local_nodes.list_nodes().into_iter().map(create_entry));
    let mut failed_nodes = BTreeSet::new();
    loop {
        let starts = restarts.values().filter_map(|restart| restart.due_at);
        let next_poll = starts.fold(Instant::now() + RELOAD_INTERVAL, Instant::min);
        tokio::select! {
            biased;
            _ = interrupt.recv() => break,
            _ = terminate.recv() => break,
            _ = child_exit.recv() => {}
            () = sleep_until(next_poll) => {}
        }
        let mut exits: BTreeMap<_, _> = supervisor.collect_exits()?.into_iter().collect();
        // A node that was removed or moved exits by itself. The directory is read after the exits,
        // so such a node is neither restarted on its old host nor taken for a failed start.
        let previous_addresses = BTreeMap::from_iter(
            (restarts.keys()).map(|&node| (node, local_nodes.get_address(node).cloned())),
        );
        local_nodes.reload_directory();
        let nodes = local_nodes.list_nodes();
        for (node, previous) in previous_addresses {
            let address = local_nodes.get_address(node);
            // A process that started during a move may have loaded the new key.
            if address.is_some() && address != previous.as_ref() {
                supervisor.kill_node(node)?;
            }
            if address != previous.as_ref() || !nodes.contains(&node) {
                restarts.remove(&node);
                exits.remove(&node);
            }
        }
        for node in nodes {
            (restarts.entry(node)).or_insert_with(|| Restart::new(Some(RELOAD_INTERVAL)));
        }
        for (&node, restart) in &mut restarts {
            let list_files = || {
                let cluster = local_nodes.cluster();
                list_modification_times(&cluster.directory, Some(cluster.get_data_directory(node)))
            };
            if (restart.files_at_exit)
                .take_if(|it| *it != list_files())
                .is_some()
            {
                *restart = Restart::new(Some(RELOAD_INTERVAL));
            }
            if let Some(&status) = exits.get(&node) {
                let needs_operator = status.code() == Some(STARTUP_EXIT_CODE.into());
                if needs_operator && local_nodes.is_leaving(node) {
                    restart.files_at_exit = Some(list_files());
                    tracing::info!(%node, "a leaving replica exited; not restarting it until its files change");
                    continue;
                }
                // A node that starts while a bundle is being copied may read an incomplete one.
                if restart.is_failed_start(status) && is_directory_unchanged() {
                    // A recovery or a change that this host lacks may have left a replica out.
                    failed_nodes.insert(node);
                    ensure!(
                        needs_operator && local_nodes.can_run_without(&failed_nodes),
                        "{node} cannot start; its log has the cause"
                    );
                }
                restart.schedule_restart(node, status);
            } else if restart
                .due_at
                .take_if(|due_at| *due_at <= Instant::now())
                .is_some()
            {
                restart.start_node(&mut supervisor, node)?;
            }
        }
    }
    Ok(supervisor.stop_nodes(supervisor.list_running_nodes())?)
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let initial_times = list_modification_times(&arguments.directory, None);
    let cluster = Cluster::open(&arguments.directory)?;
    kiroa_node::check_tuning(&cluster.config.tuning)?;
    let local_nodes = LocalNodes::new(cluster, arguments.host);
    let nodes = local_nodes.list_nodes();
    ensure!(
        !nodes.is_empty(),
        "no node to start: {} holds the keys of the hosts [{}]; select one with --host",
        arguments.directory.display(),
        local_nodes.keyed_hosts().join(", ")
    );
    let mut node_arguments = arguments.faults.to_node_arguments()?;
    node_arguments.extend(
        arguments
            .enable_fault_control
            .then(|| "--enable-fault-control".into()),
    );
    node_arguments.extend(arguments.log_json.then(|| "--log-json".into()));
    let options = SupervisorOptions {
        program: None,
        arguments: node_arguments,
        log_directory: arguments.log_directory,
    };
    tracing::info!(
        node_count = nodes.len(),
        "starting nodes; Ctrl-C stops them"
    );
    let supervisor = Supervisor::new(&arguments.directory, options)?;
    let is_directory_unchanged =
        || list_modification_times(&arguments.directory, None) == initial_times;
    supervise_nodes(supervisor, local_nodes, is_directory_unchanged).await
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn first_exit_ends_the_other_nodes_only_during_the_start() {
        let status = ExitStatus::from_raw(i32::from(STARTUP_EXIT_CODE) << 8);
        for (uptime, is_restarted) in [(Duration::ZERO, false), (START_TIMEOUT, true)] {
            let mut restart = Restart::new(None);
            restart.started_at -= uptime;
            assert_eq!(restart.is_failed_start(status), !is_restarted);
        }
    }
}
