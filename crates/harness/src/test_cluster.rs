//! The cluster that a run uses.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use kiroa_client::{Client, ClientOptions};
use kiroa_config::{ClusterSpec, Hosts, PortReservation, Tuning, build_topology};
use kiroa_ledger::{Genesis, Ledger};
use kiroa_node::{Supervisor, SupervisorOptions};
use kiroa_types::{Header, Runtime, Topology};
use tempfile::TempDir;

use crate::faults::FaultArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Limit on loading the genesis.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(600);

/// The shape of a temporary local cluster.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Temporary cluster")]
pub(crate) struct ClusterArguments {
    /// Number of shards.
    #[arg(long, default_value_t = 16, value_name = "COUNT")]
    pub(crate) shards: u16,
    /// Number of state partitions, a power of two.
    #[arg(long, default_value_t = 4, value_name = "COUNT")]
    pub(crate) partitions: u16,
    /// Number of replicas of each partition.
    #[arg(long, default_value_t = 1, value_name = "COUNT")]
    pub(crate) replicas: u16,
    /// Number of coordinators, standbys included.
    #[arg(long, default_value_t = 1, value_name = "COUNT")]
    pub(crate) coordinators: u16,
    /// Override a tuning option, as in `kiroa init`. Repeatable.
    #[arg(long = "set", value_name = "SECTION.NAME=VALUE")]
    pub(crate) settings: Vec<String>,
    /// Create the cluster under this directory, whose disk the figures then depend on
    /// [default: the system's temporary directory].
    #[arg(long, value_name = "DIRECTORY")]
    pub(crate) temp_dir: Option<PathBuf>,
    /// Keep the cluster directory, with the nodes' logs, after the run.
    #[arg(long)]
    pub(crate) keep: bool,
    /// Whether the nodes permit `Client::block_peers`.
    #[arg(skip)]
    pub(crate) is_fault_control_enabled: bool,
    #[command(flatten)]
    pub(crate) faults: FaultArguments,
}

impl ClusterArguments {
    /// Validates the node counts and the tuning.
    pub(crate) fn parse_settings(&self) -> Result<(Topology, Tuning)> {
        let topology = build_topology(
            self.coordinators,
            self.shards,
            self.partitions,
            self.replicas,
        )?;
        let mut tuning = Tuning::default();
        (self.settings.iter()).try_for_each(|setting| tuning.apply_assignment(setting))?;
        kiroa_node::check_tuning(&tuning)?;
        self.faults.to_faults()?;
        Ok((topology, tuning))
    }
}

/// A cluster of child processes in a temporary directory. Dropping it removes both.
pub(crate) struct TestCluster {
    pub(crate) client: Client,
    /// Declared before `directory`, so the nodes end before their files are deleted.
    pub(crate) supervisor: Supervisor,
    _directory: TempDir,
    _ports: PortReservation,
}

impl TestCluster {
    /// Creates the cluster, starts every node, and waits until all of them take part.
    pub(crate) async fn start(
        arguments: &ClusterArguments,
        genesis: &Genesis,
        base: Header,
        options: ClientOptions,
    ) -> Result<Self> {
        let (topology, tuning) = arguments.parse_settings()?;
        let parent = arguments
            .temp_dir
            .clone()
            .unwrap_or_else(std::env::temp_dir);
        std::fs::create_dir_all(&parent)
            .with_context(|| format!("cannot create {}", parent.display()))?;
        let directory = (tempfile::Builder::new().prefix("kiroa-"))
            .disable_cleanup(arguments.keep)
            .tempdir_in(parent)?;
        let path = directory.path();
        if arguments.keep {
            eprintln!("cluster directory: {}", path.display());
        }
        let ports = PortReservation::new(topology.list_nodes().count())?;
        let spec = ClusterSpec {
            runtime: Ledger.name().to_owned(),
            rules: genesis.ledger().get_rules(),
            topology,
            hosts: Hosts::default(),
            base_port: ports.base_port,
            base,
            genesis_digest: genesis.compute_digest(),
            genesis_file: Some(genesis.to_json().into()),
            tuning,
            clients: Default::default(),
        };
        kiroa_node::create_cluster(path, &spec)?;
        let mut node_arguments = arguments.faults.to_node_arguments()?;
        node_arguments.extend(
            arguments
                .is_fault_control_enabled
                .then(|| "--enable-fault-control".into()),
        );
        let supervisor_options = SupervisorOptions {
            arguments: node_arguments,
            log_directory: Some(path.join("logs")),
            ..SupervisorOptions::default()
        };
        let mut cluster = Self {
            client: Client::open(path, options)?,
            supervisor: Supervisor::new(path, supervisor_options)?.with_process_groups(),
            _directory: directory,
            _ports: ports,
        };
        cluster.supervisor.start_nodes(topology.list_nodes())?;
        cluster.wait_until_healthy(STARTUP_TIMEOUT).await?;
        Ok(cluster)
    }

    /// Waits until a coordinator can take blocks, every shard is usable and every replica votes.
    /// Fails at once if a node exits.
    pub(crate) async fn wait_until_healthy(&mut self, timeout: Duration) -> Result<()> {
        let deadline = tokio::time::Instant::now() + timeout;
        let shard_count = self.client.topology().shard_count;
        loop {
            self.supervisor.check_running()?;
            let answer = self.client.get_status().await;
            if let Ok((_, status)) = &answer
                && status.is_healthy(shard_count)
            {
                return Ok(());
            }
            anyhow::ensure!(
                tokio::time::Instant::now() < deadline,
                "the cluster is not healthy after {timeout:?}; last status: {answer:?}"
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the error that describes the first unexpected exit of a node.
    pub(crate) async fn wait_for_exit(&mut self) -> anyhow::Error {
        loop {
            if let Err(error) = self.supervisor.check_running() {
                return error.into();
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
