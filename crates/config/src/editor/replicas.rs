//! Changing the targets of the partitions. The leader then changes their membership records.

use std::{cmp::Reverse, collections::BTreeSet};

use kiroa_types::{NodeId, Partitioning, limits::MAX_PARTITIONS};

use super::{ClusterEditor, reject};
use crate::{
    ConfigError, TargetTable,
    placement::{HostNodes, select_host},
};

/// The most replicas that [`ClusterEditor::set_replica_count`] accepts.
const MAX_TARGET_REPLICAS: u16 = 5;
/// The first protocol whose programs read [`TargetTable::removals`].
const REMOVALS_PROTOCOL_VERSION: u16 = 7;

impl ClusterEditor {
    /// Adds an address and a certificate for an index that `partition` has never had, and returns
    /// that index. The caller puts it in a group of the target.
    fn create_replica(
        &mut self,
        partition: u16,
        host: &str,
        port: Option<u16>,
    ) -> Result<u16, ConfigError> {
        let indexes = self
            .cluster
            .config
            .get_partition_id(partition)
            .get_replica_indexes();
        let Some(table) = self.cluster.config.targets.get_mut(usize::from(partition)) else {
            return reject(format!("the cluster has no partition {partition}"));
        };
        let replica = table.next_replica;
        let node = NodeId::State { partition, replica };
        let Some(next_replica) = Some(replica + 1).filter(|&next| next <= indexes.end) else {
            return reject(format!("the ids end before {node}, and are never reused"));
        };
        table.next_replica = next_replica;
        self.create_node(node, host, port)?;
        Ok(replica)
    }

    /// Moves `replica` to the leaving replicas of `partition`, as of the next revision.
    fn mark_leaving(&mut self, partition: u16, replica: u16) {
        let config = &mut self.cluster.config;
        let table = &mut config.targets[usize::from(partition)];
        table.replicas.remove(&replica);
        table.spares.remove(&replica);
        if table.leaving.insert(replica) && config.protocol_version >= REMOVALS_PROTOCOL_VERSION {
            table.removals.push((replica, config.revision + 1));
        }
    }

    /// Gives each partition `replica_count` replicas. New ones are spread over `hosts` and their zones, and those on
    /// other hosts leave first. Without `hosts`, it takes those of the state nodes if they suffice,
    /// and otherwise all hosts of the cluster.
    pub fn set_replica_count(
        &mut self,
        replica_count: u16,
        hosts: &[String],
    ) -> Result<(), ConfigError> {
        if !(1..=MAX_TARGET_REPLICAS).contains(&replica_count) {
            return reject(format!(
                "replicas must be from 1 to {MAX_TARGET_REPLICAS}, not {replica_count}"
            ));
        }
        if !self.cluster.config.parents.is_empty() {
            return reject(
                "a split is in progress; complete it with `kiroa cluster wait` first".into(),
            );
        }
        let hosts = self.resolve_replica_hosts(replica_count, hosts)?;
        for partition in 0..self.cluster.config.topology.partitioning.partition_count() {
            self.resize_partition(partition, replica_count.into(), &hosts)?;
        }
        let config = &mut self.cluster.config;
        config.topology.replica_count = replica_count;
        // A decrease lowers `min_tolerance` before the records change. An increase must leave it
        // until afterwards, because the smaller set could form no quorum after a restart.
        config.min_tolerance = config.min_tolerance.min(config.topology.get_tolerance());
        Ok(())
    }

    /// Replaces each partition by two with half of its keys, whose replicas are placed as by
    /// [`Self::set_replica_count`]. It changes nothing while a split is in progress.
    pub fn split_partitions(&mut self, hosts: &[String]) -> Result<(), ConfigError> {
        let config = &self.cluster.config;
        if !config.parents.is_empty() {
            return Ok(());
        }
        if config.has_incomplete_replica_change() {
            return reject(
                "the replicas are changing; complete that with `kiroa cluster wait` first".into(),
            );
        }
        let (partition_count, replica_count) =
            (2 * config.targets.len(), config.topology.replica_count);
        let Some(partitioning) = Partitioning::new(partition_count) else {
            return reject(format!(
                "the cluster has the limit of {MAX_PARTITIONS} partitions"
            ));
        };
        let hosts = self.resolve_replica_hosts(replica_count, hosts)?;
        let config = &mut self.cluster.config;
        config
            .splits
            .extend(config.targets.iter().map(|table| table.next_replica).max());
        let table = TargetTable {
            next_replica: config.get_partition_id(0).get_replica_indexes().start,
            ..TargetTable::default()
        };
        config.parents = std::mem::replace(&mut config.targets, vec![table; partition_count]);
        config.topology.partitioning = partitioning;
        (0..partitioning.partition_count()).try_for_each(|partition| {
            self.resize_partition(partition, replica_count.into(), &hosts)
        })
    }

    /// Records the zones of the entries in `hosts` and returns their hosts, or else the default ones.
    fn resolve_replica_hosts(
        &mut self,
        replica_count: u16,
        hosts: &[String],
    ) -> Result<Vec<String>, ConfigError> {
        if hosts.is_empty() {
            return Ok(self.list_default_replica_hosts(replica_count));
        }
        let zones = &mut self.cluster.config.zones;
        let add_host = |entry: &String| zones.add_host(entry).map(str::to_owned);
        hosts.iter().map(add_host).collect()
    }

    fn list_default_replica_hosts(&self, replica_count: u16) -> Vec<String> {
        let config = &self.cluster.config;
        let replicas = config.list_state_nodes().into_iter();
        let remaining = replicas.filter(|&node| !config.is_leaving(node));
        let mut hosts =
            BTreeSet::from_iter(remaining.map(|node| config.nodes[&node].host.as_str()));
        let count_zones = |hosts: &BTreeSet<&str>| {
            BTreeSet::from_iter(hosts.iter().map(|host| config.zones.get_zone(host))).len()
        };
        let zone_count = count_zones(&config.list_hosts()).min(replica_count.into());
        if hosts.len() < replica_count.into() || count_zones(&hosts) < zone_count {
            let remaining = config
                .nodes
                .iter()
                .filter(|(node, _)| !config.is_leaving(**node));
            hosts.extend(remaining.map(|(_, address)| address.host.as_str()));
        }
        hosts.into_iter().map(str::to_owned).collect()
    }

    fn resize_partition(
        &mut self,
        partition: u16,
        replica_count: usize,
        hosts: &[String],
    ) -> Result<(), ConfigError> {
        let index = usize::from(partition);
        while self.cluster.config.targets[index].replicas.len() > replica_count {
            let (config, table) = (&self.cluster.config, &self.cluster.config.targets[index]);
            let get_host = |replica| &config.nodes[&NodeId::State { partition, replica }].host;
            let get_zone = |replica| config.zones.get_zone(get_host(replica));
            let compute_rank = |&replica: &u16| {
                let neighbors = table
                    .replicas
                    .iter()
                    .filter(|&&it| get_zone(it) == get_zone(replica));
                (
                    Reverse(hosts.contains(get_host(replica))),
                    neighbors.count(),
                    replica,
                )
            };
            let replicas = table.replicas.iter().copied();
            let replica = replicas
                .max_by_key(compute_rank)
                .expect("`replica_count` is positive");
            self.mark_leaving(partition, replica);
        }
        let config = &self.cluster.config;
        let kept_count = config.targets[index].replicas.len();
        let candidates = Vec::from_iter(hosts.iter().map(String::as_str));
        let mut all_hosts = config.list_hosts();
        all_hosts.extend(&candidates);
        let is_distributed = all_hosts.len() > 1;
        for _ in kept_count..replica_count {
            let config = &self.cluster.config;
            let replica = config.targets[index].next_replica;
            let node = NodeId::State { partition, replica };
            let hosts = config.list_hosts().into_iter();
            let host_nodes =
                HostNodes::from_iter(hosts.map(|it| (it, config.list_remaining_host_nodes(it))));
            let host = select_host(
                node,
                &candidates,
                is_distributed,
                &host_nodes,
                &config.zones,
            )?;
            let replica = self.create_replica(partition, host, None)?;
            self.cluster.config.targets[index].replicas.insert(replica);
        }
        Ok(())
    }

    /// Adds a replica with which the leader may replace a silent one of `partition`, and returns
    /// its name. `host` is optional in a cluster that has only one.
    pub fn add_spare(
        &mut self,
        partition: u16,
        host: Option<&str>,
        port: Option<u16>,
    ) -> Result<NodeId, ConfigError> {
        let host = self.resolve_host(host)?;
        let replica = self.create_replica(partition, &host, port)?;
        let table = &mut self.cluster.config.targets[usize::from(partition)];
        table.spares.insert(replica);
        Ok(NodeId::State { partition, replica })
    }

    fn check_not_parent(&self, node: NodeId) -> Result<(), ConfigError> {
        match self.cluster.config.is_parent(node) {
            true => reject(format!("{node} leaves when the split is complete")),
            false => Ok(()),
        }
    }

    /// Makes a replica leave. If it should vote, a spare succeeds it, and is returned: one with the
    /// lowest `rank_spare`, and among those the one with the fewest voters in its zone.
    pub fn remove_replica<R: Ord>(
        &mut self,
        partition: u16,
        replica: u16,
        rank_spare: impl Fn(NodeId) -> R,
    ) -> Result<Option<NodeId>, ConfigError> {
        self.cluster
            .get_address(NodeId::State { partition, replica })?;
        self.check_not_parent(NodeId::State { partition, replica })?;
        let config = &mut self.cluster.config;
        let mut target = config.create_target(partition, &config.targets[usize::from(partition)]);
        let table = &mut config.targets[usize::from(partition)];
        let get_node = |replica| NodeId::State { partition, replica };
        let mut successor = None;
        if target.set.voters.remove(&replica) {
            let get_rank = |&spare: &u16| {
                let neighbor_counts = target.count_neighbors(spare, &target.set.voters);
                (rank_spare(get_node(spare)), neighbor_counts)
            };
            let Some(spare) = target.spares.iter().copied().min_by_key(get_rank) else {
                return reject(format!(
                    "partition {partition} has no spare, so {} can only be moved; `kiroa cluster \
                     set-replicas` changes the number of replicas",
                    NodeId::State { partition, replica }
                ));
            };
            table.spares.remove(&spare);
            table.replicas.insert(spare);
            successor = Some(get_node(spare));
        }
        self.mark_leaving(partition, replica);
        Ok(successor)
    }

    /// Replaces a replica by a new one at the given address, and returns the index of that one.
    pub(super) fn move_replica(
        &mut self,
        partition: u16,
        replica: u16,
        host: &str,
        port: Option<u16>,
    ) -> Result<u16, ConfigError> {
        let (config, index) = (&self.cluster.config, usize::from(partition));
        let node = NodeId::State { partition, replica };
        self.check_not_parent(node)?;
        if config.is_leaving(node) {
            // The command is repeated, as it may be after an interruption.
            let is_at_address = |&replica: &u16| {
                let node = NodeId::State { partition, replica };
                config.nodes.get(&node).is_some_and(|address| {
                    address.host == host && port.is_none_or(|port| port == address.port)
                }) && !config.is_leaving(node)
            };
            let earlier_move = config.targets[index]
                .moves
                .iter()
                .find(|it| it[0] == replica);
            return match earlier_move.map(|it| it[1]).filter(is_at_address) {
                Some(successor) => Ok(successor),
                None => reject(format!(
                    "{node} is already leaving its partition; move the replica that replaces it"
                )),
            };
        }
        let is_spare = config.targets[index].spares.contains(&replica);
        self.mark_leaving(partition, replica);
        let successor = self.create_replica(partition, host, port)?;
        let table = &mut self.cluster.config.targets[index];
        table.moves.push([replica, successor]);
        match is_spare {
            true => table.spares.insert(successor),
            false => table.replicas.insert(successor),
        };
        Ok(successor)
    }

    /// Removes the leaving replicas and the parents, and raises `min_tolerance` to that of the targets.
    /// The caller must have seen that every partition's durable final record has its target.
    pub fn complete_replica_change(&mut self) {
        let config = &mut self.cluster.config;
        for (partition, table) in (0..).zip(&mut config.targets) {
            table.moves.clear();
            table.removals.clear();
            for replica in std::mem::take(&mut table.leaving) {
                config.nodes.remove(&NodeId::State { partition, replica });
            }
        }
        for node in Vec::from_iter(config.list_members().list_parent_nodes()) {
            config.nodes.remove(&node);
        }
        config.parents.clear();
        config.min_tolerance = config.topology.get_tolerance();
    }
}
