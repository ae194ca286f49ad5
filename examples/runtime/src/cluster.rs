//! A temporary cluster of processes that run [`KeyValueStore`](crate::KeyValueStore).

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use kiroa_client::{Client, ClientOptions};
use kiroa_config::{ClusterSpec, PortReservation};
use kiroa_node::{Supervisor, SupervisorOptions, create_cluster};
use kiroa_reference::compute_genesis_root;
use kiroa_types::Topology;
use tempfile::TempDir;

use crate::{KeyValueStore, build_genesis};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Dropping it ends the processes and deletes their files.
pub struct LocalCluster {
    /// The client.
    pub client: Client,
    supervisor: Supervisor,
    _directory: TempDir,
    _ports: PortReservation,
}

impl LocalCluster {
    /// Runs each node as `program node --dir DIRECTORY --name NAME`, and waits for all of them.
    pub async fn start(program: PathBuf, topology: Topology) -> Result<Self> {
        let directory = TempDir::new()?;
        let ports = PortReservation::new(topology.list_nodes().count())?;
        let genesis_root = compute_genesis_root(&build_genesis());
        create_cluster(
            directory.path(),
            &ClusterSpec::new(&KeyValueStore, topology, ports.base_port, genesis_root),
        )?;
        let options = SupervisorOptions {
            program: Some(program),
            log_directory: Some(directory.path().join("logs")),
            ..SupervisorOptions::default()
        };
        let mut cluster = Self {
            client: Client::open(&directory, ClientOptions::default())?,
            supervisor: Supervisor::new(&directory, options)?,
            _directory: directory,
            _ports: ports,
        };
        cluster.supervisor.start_nodes(topology.list_nodes())?;
        tokio::time::timeout(STARTUP_TIMEOUT, cluster.wait_until_healthy())
            .await
            .with_context(|| format!("the cluster is not healthy after {STARTUP_TIMEOUT:?}"))??;
        Ok(cluster)
    }

    async fn wait_until_healthy(&mut self) -> Result<()> {
        let shard_count = self.client.topology().shard_count;
        while !(self.client.get_status().await)
            .is_ok_and(|(_, status)| status.is_healthy(shard_count))
        {
            self.supervisor.check_running()?;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}
