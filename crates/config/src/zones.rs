//! The zones of hosts, and the single failures that would stop commits.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use kiroa_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::{ClusterConfig, ConfigError};

/// The `[zones]` table of `cluster.toml`: the zone of every host, or of none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Zones(BTreeMap<String, String>);

/// Splits `HOST` or `HOST@ZONE`.
pub(crate) fn split_host(entry: &str) -> (&str, Option<&str>) {
    (entry.split_once('@')).map_or((entry, None), |(host, zone)| (host, Some(zone)))
}

impl Zones {
    /// Returns whether no host has a zone.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the zone of `host`.
    pub fn get_zone(&self, host: &str) -> Option<&str> {
        self.0.get(host).map(String::as_str)
    }

    /// Records the zone of `entry`, which is `HOST` or `HOST@ZONE`, and returns its host.
    pub(crate) fn add_host<'a>(&mut self, entry: &'a str) -> Result<&'a str, ConfigError> {
        let (host, Some(zone)) = split_host(entry) else {
            return Ok(entry);
        };
        match self.0.entry(host.to_owned()).or_insert(zone.to_owned()) {
            known if known == zone => Ok(host),
            known => Err(ConfigError::InvalidParameter(format!(
                "host {host} is in zone {known}, not {zone}"
            ))),
        }
    }

    /// Fails if a zone's name is invalid, or if only some of `hosts` have a zone.
    pub(crate) fn check_hosts<'a>(
        &self,
        mut hosts: impl Iterator<Item = &'a str>,
    ) -> Result<(), String> {
        let is_valid =
            |character: char| character.is_ascii_alphanumeric() || "-_.".contains(character);
        let mut names = self.0.values();
        if let Some(zone) = names.find(|zone| zone.is_empty() || !zone.chars().all(is_valid)) {
            return Err(format!(
                "zone {zone:?} must consist of letters, digits, '-', '_' and '.'"
            ));
        }
        match hosts.find(|&host| !self.is_empty() && !self.0.contains_key(host)) {
            Some(host) => Err(format!(
                "host {host} has no zone, but other hosts have one; name it as {host}@ZONE, or add it to [zones]"
            )),
            None => Ok(()),
        }
    }
}

/// Nodes that can fail together.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FailureDomain {
    /// The nodes of a zone.
    Zone(String),
    /// The nodes of a host.
    Host(String),
    /// One node.
    Node(NodeId),
}

impl fmt::Display for FailureDomain {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Zone(zone) => write!(formatter, "zone {zone}"),
            Self::Host(host) => write!(formatter, "host {host}"),
            Self::Node(node) => write!(formatter, "{node}"),
        }
    }
}

/// Nodes of which commits need a minimum number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Requirement {
    /// What a loss would leave missing, such as "a coordinator".
    pub name: String,
    /// The nodes that count.
    pub nodes: Vec<NodeId>,
    /// The number of `nodes` that must remain.
    pub min_count: usize,
}

impl Requirement {
    /// Requires a majority of `voters`.
    pub fn from_voters(partition: u16, voters: &BTreeSet<u16>) -> Self {
        let nodes = voters
            .iter()
            .map(|&replica| NodeId::State { partition, replica });
        Self {
            name: format!("a majority of partition {partition}"),
            nodes: nodes.collect(),
            min_count: voters.len() / 2 + 1,
        }
    }
}

impl ClusterConfig {
    /// Requires one coordinator and one shard.
    pub fn list_role_requirements(&self) -> Vec<Requirement> {
        let coordinators = self
            .list_coordinators()
            .into_iter()
            .map(NodeId::Coordinator);
        let shards = self.list_shards().into_iter().map(NodeId::Shard);
        let roles = [
            ("a coordinator", coordinators.collect()),
            ("a shard", shards.collect()),
        ];
        Vec::from(roles.map(|(name, nodes)| Requirement {
            name: name.to_owned(),
            nodes,
            min_count: 1,
        }))
    }

    /// Lists what commits need once every partition has reached its target.
    pub fn list_target_requirements(&self) -> Vec<Requirement> {
        let mut requirements = self.list_role_requirements();
        for (partition, table) in (0..).zip(&self.targets) {
            requirements.push(Requirement::from_voters(partition, &table.replicas));
        }
        requirements
    }

    /// Returns each zone, host and node whose loss breaks one of `requirements`, with the name of the
    /// first. A requirement that is already broken names none.
    pub fn find_single_points_of_failure(
        &self,
        requirements: &[Requirement],
    ) -> BTreeMap<FailureDomain, String> {
        let mut causes = BTreeMap::new();
        for requirement in requirements {
            let Some(spare_count) = requirement.nodes.len().checked_sub(requirement.min_count)
            else {
                continue;
            };
            let mut node_counts = BTreeMap::<_, usize>::new();
            for domain in requirement
                .nodes
                .iter()
                .flat_map(|&it| self.list_domains(it))
            {
                *node_counts.entry(domain).or_default() += 1;
            }
            for (domain, _) in node_counts.into_iter().filter(|it| it.1 > spare_count) {
                causes.entry(domain).or_insert(requirement.name.clone());
            }
        }
        causes
    }

    fn list_domains(&self, node: NodeId) -> Vec<FailureDomain> {
        let host = self.nodes.get(&node).map(|address| &address.host);
        let zone = host.and_then(|host| self.zones.get_zone(host));
        let mut domains = vec![FailureDomain::Node(node)];
        domains.extend(host.cloned().map(FailureDomain::Host));
        domains.extend(zone.map(|zone| FailureDomain::Zone(zone.to_owned())));
        domains
    }
}
