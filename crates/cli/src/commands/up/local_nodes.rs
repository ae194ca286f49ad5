//! Which nodes of a cluster directory belong to this machine.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    thread::{self, JoinHandle},
    time::Duration,
};

use kiroa_config::{Cluster, NodeAddress, is_local_host};
use kiroa_types::NodeId;

const LOOKUP_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Returns whether a host is this machine, or the error of its lookup.
type HostCheck = fn(&str) -> io::Result<bool>;

/// Follows the directory. After its creation it never waits for a lookup, and a host that was
/// selected once stays selected.
pub(super) struct LocalNodes {
    cluster: Cluster,
    keyed_hosts: Vec<String>,
    /// Whether `--host` selected the only local host.
    is_fixed: bool,
    local_hosts: BTreeSet<String>,
    check_host: HostCheck,
    /// The threads that repeat `check_host` until a lookup succeeds.
    lookups: BTreeMap<String, JoinHandle<bool>>,
}

impl LocalNodes {
    pub(super) fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    pub(super) fn new(cluster: Cluster, host: Option<String>) -> Self {
        Self::with_host_check(cluster, host, is_local_host)
    }

    fn with_host_check(cluster: Cluster, host: Option<String>, check_host: HostCheck) -> Self {
        let mut nodes = Self {
            keyed_hosts: cluster.list_keyed_hosts(),
            cluster,
            is_fixed: host.is_some(),
            local_hosts: host.into_iter().collect(),
            check_host,
            lookups: BTreeMap::new(),
        };
        for host in nodes.select_sole_host() {
            match check_host(&host) {
                Ok(is_local) => nodes.local_hosts.extend(is_local.then_some(host)),
                Err(error) => {
                    tracing::warn!(host, %error, "cannot resolve a host name; its nodes wait for that");
                    nodes.start_lookup(host);
                }
            }
        }
        nodes
    }

    pub(super) fn keyed_hosts(&self) -> &[String] {
        &self.keyed_hosts
    }

    /// Selects the host of a bundle, or of a cluster that never had another. Returns the hosts that
    /// only a lookup can decide.
    fn select_sole_host(&mut self) -> Vec<String> {
        if self.is_fixed {
            return Vec::new();
        }
        if let [host] = &self.keyed_hosts[..]
            && self.cluster.list_bundle_hosts().iter().all(|it| it == host)
        {
            self.local_hosts.insert(host.clone());
        }
        let hosts = self.keyed_hosts.iter();
        (hosts
            .filter(|&host| !self.local_hosts.contains(host))
            .cloned())
        .collect()
    }

    fn start_lookup(&mut self, host: String) {
        let (check_host, name) = (self.check_host, host.clone());
        let repeat_check = move || loop {
            match check_host(&name) {
                Ok(is_local) => return is_local,
                Err(_) => thread::sleep(LOOKUP_RETRY_DELAY),
            }
        };
        (self.lookups.entry(host)).or_insert_with(|| thread::spawn(repeat_check));
    }

    /// Loads a change of the nodes or keys, and the results of the lookups.
    pub(super) fn reload_directory(&mut self) {
        for (host, lookup) in self.lookups.extract_if(.., |_, it| it.is_finished()) {
            (self.local_hosts).extend(lookup.join().unwrap_or(false).then_some(host));
        }
        // The nodes report a directory that cannot be read, or that they refuse.
        let Ok(cluster) = self.cluster.open_successor() else {
            return;
        };
        let keyed_hosts = cluster.list_keyed_hosts();
        let is_changed =
            cluster.config.nodes != self.cluster.config.nodes || keyed_hosts != self.keyed_hosts;
        (self.cluster, self.keyed_hosts) = (cluster, keyed_hosts);
        if is_changed {
            for host in self.select_sole_host() {
                self.start_lookup(host);
            }
        }
    }

    /// Returns whether `node` is a replica that exits once its partition no longer needs it.
    pub(super) fn is_leaving(&self, node: NodeId) -> bool {
        self.cluster.config.is_leaving(node)
    }

    /// Returns whether `failed_nodes` are only replicas, and leave a replica of each partition and a
    /// local node.
    pub(super) fn can_run_without(&self, failed_nodes: &BTreeSet<NodeId>) -> bool {
        let is_replaceable = |node: &NodeId| {
            node.get_partition_id().is_some_and(|partition| {
                let replicas = self.cluster.config.list_partition_nodes(partition);
                replicas.iter().any(|it| !failed_nodes.contains(it))
            })
        };
        failed_nodes.iter().all(is_replaceable) && !self.list_nodes().is_subset(failed_nodes)
    }

    /// Returns the address of `node`, unless it was removed.
    pub(super) fn get_address(&self, node: NodeId) -> Option<&NodeAddress> {
        self.cluster.config.nodes.get(&node)
    }

    pub(super) fn list_nodes(&self) -> BTreeSet<NodeId> {
        let hosts = self.keyed_hosts.iter();
        (hosts.filter(|&host| self.local_hosts.contains(host)))
            .flat_map(|host| self.cluster.config.list_host_nodes(host))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use std::{
        sync::atomic::{AtomicBool, Ordering},
        time::Instant,
    };

    use kiroa_config::{
        ClusterEditor, ClusterSpec, Hosts, StatelessRole, Tuning, build_topology, write_cluster,
    };
    use kiroa_types::{Hash, Header};
    use tempfile::TempDir;

    use super::*;

    fn create_cluster() -> (TempDir, Cluster) {
        let spec = ClusterSpec {
            runtime: "test".to_owned(),
            rules: Default::default(),
            topology: build_topology(1, 2, 1, 1).unwrap(),
            hosts: Hosts {
                shared: ["a.example", "b.example"].map(Into::into).into(),
                ..Hosts::default()
            },
            base_port: 7400,
            base: Header::from_genesis_root(Hash::ZERO),
            genesis_digest: Hash::ZERO,
            genesis_file: None,
            tuning: Tuning::default(),
            clients: Default::default(),
        };
        let directory = TempDir::new().unwrap();
        let cluster = write_cluster(directory.path(), &spec, &|_, _| Ok(())).unwrap();
        (directory, cluster)
    }

    #[test]
    fn failed_lookup_drops_no_host_and_is_repeated() {
        static IS_RESOLVER_DOWN: AtomicBool = AtomicBool::new(false);
        let (directory, cluster) = create_cluster();
        let mut nodes = LocalNodes::with_host_check(cluster, None, |_| {
            match IS_RESOLVER_DOWN.load(Ordering::SeqCst) {
                true => Err(io::Error::other("no name server")),
                false => Ok(true),
            }
        });
        let initial_nodes = nodes.list_nodes();
        IS_RESOLVER_DOWN.store(true, Ordering::SeqCst);
        let mut editor = ClusterEditor::open(directory.path()).unwrap();
        let added = editor.add_node(StatelessRole::Shard, Some("c.example"), None);
        editor.commit_changes().unwrap();
        nodes.reload_directory();
        assert_eq!(nodes.list_nodes(), initial_nodes);
        IS_RESOLVER_DOWN.store(false, Ordering::SeqCst);
        let (added, start) = (added.unwrap(), Instant::now());
        while !nodes.list_nodes().contains(&added) {
            assert!(start.elapsed() < Duration::from_secs(60));
            thread::sleep(Duration::from_millis(10));
            nodes.reload_directory();
        }
    }

    #[test]
    fn host_whose_last_node_moved_away_selects_no_node_of_the_remaining_host() {
        let (directory, cluster) = create_cluster();
        let check_host: HostCheck = |host| Ok(host == "a.example");
        let mut nodes = LocalNodes::with_host_check(cluster, None, check_host);
        let mut editor = ClusterEditor::open(directory.path()).unwrap();
        for node in nodes.list_nodes() {
            editor.move_node(node, Some("b.example"), None).unwrap();
        }
        editor.complete_replica_change();
        let cluster = editor.commit_changes().unwrap();
        nodes.reload_directory();
        let restarted = LocalNodes::with_host_check(cluster, None, check_host);
        assert!(nodes.list_nodes().is_empty() && restarted.list_nodes().is_empty());
    }

    #[test]
    fn removal_waits_for_no_lookup_and_an_older_file_does_not_undo_it() {
        static IS_RESOLVER_HUNG: AtomicBool = AtomicBool::new(false);
        let (directory, cluster) = create_cluster();
        let original = cluster.config.to_toml();
        let shard = (cluster.config.list_host_nodes("a.example").into_iter())
            .find(|node| matches!(node, NodeId::Shard(_)))
            .unwrap();
        let mut nodes = LocalNodes::with_host_check(cluster, None, |host| {
            while IS_RESOLVER_HUNG.load(Ordering::SeqCst) {
                thread::park();
            }
            Ok(host == "a.example")
        });
        let mut expected = nodes.list_nodes();
        assert!(expected.remove(&shard));
        IS_RESOLVER_HUNG.store(true, Ordering::SeqCst);
        let mut editor = ClusterEditor::open(directory.path()).unwrap();
        editor.remove_node(shard).unwrap();
        editor.commit_changes().unwrap();
        nodes.reload_directory();
        assert_eq!(nodes.list_nodes(), expected);
        std::fs::write(directory.path().join("cluster.toml"), original).unwrap();
        nodes.reload_directory();
        assert_eq!(nodes.list_nodes(), expected);
    }
}
