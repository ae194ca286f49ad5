//! The current addresses and credentials of a client's directory.

use std::{collections::BTreeMap, sync::Arc, time::Instant};

use kiroa_config::{
    Cluster, ClusterConfig, ConfigError, Credentials, DirectoryWatcher, Identity, NodeAddress,
    RELOAD_INTERVAL,
};
use kiroa_transport::Dialer;
use kiroa_types::{HistoryId, NodeId};
use parking_lot::{Mutex, MutexGuard};

/// The coordinators of one revision of `cluster.toml`.
#[derive(Clone, Debug)]
pub(crate) struct Coordinators {
    pub(crate) revision: u64,
    /// Not empty.
    pub(crate) addresses: BTreeMap<u16, NodeAddress>,
}

impl Coordinators {
    fn from_config(config: &ClusterConfig) -> Self {
        let indexes = config.list_coordinators().into_iter();
        let get_address = |index| config.nodes[&NodeId::Coordinator(index)].clone();
        Self {
            revision: config.revision,
            addresses: indexes.map(|index| (index, get_address(index))).collect(),
        }
    }
}

/// One revision of the directory.
#[derive(Clone)]
pub(crate) struct Revision {
    pub(crate) cluster: Cluster,
    pub(crate) credentials: Credentials,
    /// Those of `cluster`, unless a node has named those of a later revision.
    pub(crate) coordinators: Coordinators,
    /// Includes the nodes that were removed, which still finish their work.
    addresses: BTreeMap<NodeId, NodeAddress>,
}

impl Revision {
    fn set_coordinators(&mut self, coordinators: Coordinators) {
        for (&index, address) in &coordinators.addresses {
            self.addresses
                .insert(NodeId::Coordinator(index), address.clone());
        }
        self.coordinators = coordinators;
    }

    pub(crate) fn get_address(&self, node: NodeId) -> Result<&NodeAddress, ConfigError> {
        (self.addresses.get(&node)).map_or_else(|| self.cluster.get_address(node), Ok)
    }
}

struct State {
    watcher: DirectoryWatcher,
    polled_at: Instant,
    current: Arc<Revision>,
    dialers: BTreeMap<NodeAddress, Arc<Dialer>>,
}

impl State {
    /// An invalid `cluster.toml` changes nothing. Beside unusable credentials, the loaded ones stay.
    fn reload_files(&mut self) {
        self.polled_at = Instant::now();
        let log_error =
            |error: &ConfigError| tracing::debug!(%error, "cannot reload the cluster directory");
        let Ok(Some(change)) = self.watcher.poll_change().inspect_err(log_error) else {
            return;
        };
        let config = &change.cluster.config;
        let credentials = (change.credentials.inspect_err(log_error))
            .unwrap_or_else(|_| self.current.credentials.apply_revocations(config));
        let mut addresses = self.current.addresses.clone();
        addresses.extend(config.nodes.clone());
        let mut revision = Revision {
            coordinators: Coordinators::from_config(config),
            cluster: change.cluster,
            credentials,
            addresses,
        };
        if self.current.coordinators.revision > revision.coordinators.revision {
            revision.set_coordinators(self.current.coordinators.clone());
        }
        self.current = Arc::new(revision);
    }
}

pub(crate) struct Directory(Mutex<State>);

impl Directory {
    pub(crate) fn load(cluster: Cluster, identity: Identity) -> Result<Self, ConfigError> {
        let current = Revision {
            credentials: cluster.load_credentials(identity)?,
            coordinators: Coordinators::from_config(&cluster.config),
            addresses: cluster.config.nodes.clone(),
            cluster: cluster.clone(),
        };
        Ok(Self(Mutex::new(State {
            watcher: DirectoryWatcher::new(cluster, identity),
            polled_at: Instant::now(),
            current: current.into(),
            dialers: BTreeMap::new(),
        })))
    }

    /// Reads the files again if [`RELOAD_INTERVAL`] has passed.
    fn lock_current_state(&self) -> MutexGuard<'_, State> {
        let mut state = self.0.lock();
        if state.polled_at.elapsed() >= RELOAD_INTERVAL {
            state.reload_files();
        }
        state
    }

    pub(crate) fn get_revision(&self) -> Arc<Revision> {
        self.lock_current_state().current.clone()
    }

    /// Returns the history of the directory, even if that now belongs to another cluster.
    pub(crate) fn get_history_id(&self) -> HistoryId {
        self.lock_current_state().watcher.get_history_id()
    }

    /// Reads the files again at once.
    pub(crate) fn reload_revision(&self) -> Arc<Revision> {
        let state = &mut *self.0.lock();
        state.reload_files();
        state.current.clone()
    }

    /// Uses `coordinators` if their revision is later than that of the known ones.
    pub(crate) fn update_coordinators(&self, coordinators: Coordinators) {
        let current = &mut self.0.lock().current;
        if coordinators.revision > current.coordinators.revision {
            if coordinators.addresses != current.coordinators.addresses {
                tracing::warn!(
                    revision = coordinators.revision,
                    "using the coordinators of a node's later cluster.toml; update this client's bundle"
                );
            }
            Arc::make_mut(current).set_coordinators(coordinators);
        }
    }

    /// Returns the dialer that all connections to `address` share.
    pub(crate) fn get_dialer(&self, address: &NodeAddress) -> Arc<Dialer> {
        let create_dialer = || Dialer::new(address.clone()).into();
        let dialers = &mut self.0.lock().dialers;
        (dialers.entry(address.clone()).or_insert_with(create_dialer)).clone()
    }
}
