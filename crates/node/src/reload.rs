//! Applies changes of the cluster directory to a running node.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak, mpsc},
    thread,
    time::Instant,
};

use kiroa_config::{
    Cluster, ClusterConfig, ConfigError, Credentials, DirectoryChange, DirectoryWatcher, Identity,
    NodeAddress, RELOAD_INTERVAL,
};
use kiroa_protocol::{DRAIN_TIME, Machine};
use kiroa_types::{HistoryId, NodeId, Runtime};

use crate::{
    UnsupportedProtocol, build::check_protocol_version, check_tuning, driver::Driver,
    rules::StartRules,
};

/// The reason that a changed `cluster.toml` stops a node.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Departure {
    #[error("the node was removed from the cluster")]
    Removed,
    #[error("the node's address changed to {0}")]
    Moved(NodeAddress),
    /// A restart from a directory that has the new key would give the node a second process.
    #[error("the node was moved to {0}; start it only on that host")]
    MovedToOtherHost(NodeAddress),
    #[error("cluster.toml names the new history {0}")]
    NewHistory(HistoryId),
    #[error(transparent)]
    Protocol(#[from] UnsupportedProtocol),
}

pub(crate) struct Reloader<M: Machine> {
    node: NodeId,
    driver: Weak<Driver<M>>,
    watcher: DirectoryWatcher,
    config: ClusterConfig,
    runtime: Arc<dyn Runtime>,
    start_rules: StartRules,
    /// The removed nodes that are still connected, with the end of their drain time.
    draining_nodes: BTreeMap<NodeId, (NodeAddress, Instant)>,
    last_error: Option<String>,
}

/// Fails if a copy of the directory is incomplete, or if the node could not start from it.
fn check_directory(cluster: &Cluster, credentials: &Credentials) -> Result<(), ConfigError> {
    cluster.check_credentials_current(credentials)?;
    check_tuning(&cluster.config.tuning)
}

impl<M: Machine> Reloader<M> {
    /// Starts a thread that reloads the directory of `cluster` until the result is dropped. The
    /// node runs with `runtime`.
    pub(crate) fn start(
        cluster: &Cluster,
        (node, runtime): (NodeId, Arc<dyn Runtime>),
        driver: &Arc<Driver<M>>,
    ) -> std::io::Result<mpsc::Sender<()>> {
        let mut reloader = Self {
            node,
            driver: Arc::downgrade(driver),
            watcher: DirectoryWatcher::new(cluster.clone(), Identity::Node(node)),
            config: cluster.config.clone(),
            start_rules: StartRules {
                running: runtime.get_rules(),
                configured: cluster.config.rules.clone(),
            },
            runtime,
            draining_nodes: BTreeMap::new(),
            last_error: None,
        };
        let result = check_directory(cluster, &driver.resources.transport.get_credentials());
        let result = reloader.apply_rules(driver, &cluster.config).and(result);
        let is_complete = result.is_ok() && cluster.open_successor().is_ok();
        driver.resources.process.set_reload_failure(!is_complete);
        driver
            .resources
            .process
            .set_config(&cluster.config, cluster.config.compute_digest());
        let (guard, stop) = mpsc::channel();
        thread::Builder::new()
            .name("reload".into())
            .spawn(move || {
                while stop.recv_timeout(RELOAD_INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout)
                    && let Some(driver) = reloader.driver.upgrade()
                {
                    if let Err(departure) = reloader.reload_directory(&driver) {
                        return drop(driver.resources.stop_sender.send(departure.into()));
                    }
                }
            })?;
        Ok(guard)
    }

    fn reload_directory(&mut self, driver: &Arc<Driver<M>>) -> Result<(), Departure> {
        let error = match self.watcher.poll_change() {
            Ok(None) => None,
            Ok(Some(change)) => self.apply_change(driver, change)?.err(),
            Err(error) => Some(error),
        };
        let error = error.map(|error| error.to_string());
        if error.is_some() {
            self.watcher.forget_files();
        }
        if error.is_some() && error != self.last_error {
            tracing::warn!(
                error,
                "cannot reload the cluster directory; keeping the loaded one"
            );
        }
        driver.resources.process.set_reload_failure(error.is_some());
        self.last_error = error;
        let is_drained = |_: &NodeId, (_, end): &mut (_, Instant)| *end <= Instant::now();
        let drained: Vec<_> = self.draining_nodes.extract_if(.., is_drained).collect();
        if drained.iter().any(|&(node, _)| node == self.node) {
            return Err(Departure::Removed);
        }
        if !drained.is_empty() {
            self.update_peers(driver);
        }
        Ok(())
    }

    /// Keeps the node from passing a height for which `config` has other rules (P1). Fails, and
    /// keeps the loaded schedule, if the node could not start with `config`.
    fn apply_rules(
        &self,
        driver: &Arc<Driver<M>>,
        config: &ClusterConfig,
    ) -> Result<(), ConfigError> {
        let outdated = self.start_rules.find_difference(&config.rules);
        let needs_restart = outdated.as_ref().is_some_and(|it| it.needs_restart);
        if needs_restart {
            (self.runtime.check_schedule(&config.rules)).map_err(ConfigError::InvalidParameter)?;
        }
        let is_applied = driver.set_outdated_rules(outdated.clone());
        if let Some(outdated) = outdated.filter(|_| !is_applied) {
            let detail = format!("{outdated}, and that height is committed or in progress");
            return Err(ConfigError::InvalidParameter(detail));
        }
        let pending_rules = needs_restart.then(|| config.rules.clone());
        driver.resources.process.set_pending_rules(pending_rules);
        Ok(())
    }

    /// Applies the revocations and the nodes of `change` even if its other files are unusable. Only
    /// a complete change counts as the loaded revision.
    fn apply_change(
        &mut self,
        driver: &Arc<Driver<M>>,
        change: DirectoryChange,
    ) -> Result<Result<(), ConfigError>, Departure> {
        let (cluster, transport) = (change.cluster, &driver.resources.transport);
        let config = &cluster.config;
        let address = config.nodes.get(&self.node);
        if let Some(address) = address.filter(|_| address != self.config.nodes.get(&self.node)) {
            let is_revoked = (transport.get_credentials().holder().generation)
                < config
                    .get_credential_record(&self.node.to_string())
                    .min_generation;
            let previous_host = self.config.nodes.get(&self.node).map(|it| &it.host);
            return Err(match is_revoked && previous_host != Some(&address.host) {
                true => Departure::MovedToOtherHost(address.clone()),
                false => Departure::Moved(address.clone()),
            });
        }
        if address.is_some() && config.history_id != self.config.history_id {
            return Err(Departure::NewHistory(config.history_id));
        }
        check_protocol_version(config.protocol_version)?;
        driver.set_protocol_version(config.protocol_version);
        let rules_result = self.apply_rules(driver, config);
        // Addresses change first, so that no moved peer's new generation is sent to its old address.
        if config.nodes != self.config.nodes || config.list_members() != self.config.list_members()
        {
            let previous = std::mem::replace(&mut self.config, config.clone()).nodes;
            let removed =
                (previous.into_iter()).filter(|(node, _)| !config.nodes.contains_key(node));
            let end = Instant::now() + DRAIN_TIME;
            (self.draining_nodes).extend(removed.map(|(node, address)| (node, (address, end))));
            self.update_peers(driver);
        }
        let (credentials, result) = match change.credentials {
            Ok(credentials) => (credentials.clone(), check_directory(&cluster, &credentials)),
            Err(error) => (
                transport.get_credentials().apply_revocations(config),
                // A removed node has no key any more.
                address.map_or(Ok(()), |_| Err(error)),
            ),
        };
        transport.set_credentials(credentials);
        driver.update_generations(config);
        let storage = cluster.store_revocations(self.node);
        crate::node::sync_node_files(&cluster, self.node);
        let (result, revision) = (storage.and(result).and(rules_result), config.revision);
        if result.is_ok() {
            let process = &driver.resources.process;
            process.set_config(config, change.digest);
            if process.replace_revision(revision) != revision {
                tracing::info!(revision, "reloaded the cluster directory");
            }
        }
        Ok(result)
    }

    fn update_peers(&self, driver: &Arc<Driver<M>>) {
        let mut nodes = self.config.nodes.clone();
        let draining = self.draining_nodes.iter();
        nodes.extend(draining.map(|(&node, (address, _))| (node, address.clone())));
        driver.resources.transport.set_nodes(&nodes);
        driver.update_membership(&self.config);
    }
}
