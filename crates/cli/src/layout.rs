//! The flags that describe a new cluster.

use std::io::{self, Write};

use anyhow::ensure;
use kiroa_config::{
    ClusterConfig, ClusterSpec, DEFAULT_BASE_PORT, FailureDomain, Hosts, Tuning, build_topology,
};
use kiroa_harness::read_text;
use kiroa_ledger::Ledger;
use kiroa_types::{Hash, Header, Rules, Runtime};

/// Node counts, hosts, ports and tuning.
#[derive(Debug, clap::Args)]
pub(crate) struct LayoutArguments {
    /// The number of shards
    #[arg(long, default_value_t = 16)]
    shards: u16,
    /// The number of state partitions: a power of two up to 256
    #[arg(long, default_value_t = 4)]
    partitions: u16,
    /// The number of replicas of each partition [default: 1, or 3 with several hosts]
    #[arg(long)]
    replicas: Option<u16>,
    /// The number of coordinators, standbys included [default: 1, or 2 with several hosts]
    #[arg(long)]
    coordinators: Option<u16>,
    /// The port of the first node on each host; each further node takes the next one
    #[arg(long, default_value_t = DEFAULT_BASE_PORT)]
    base_port: u16,
    /// Host names or IP addresses, separated by commas, or @FILE with one on each line.
    /// HOST@ZONE spreads replicas and coordinators over the zones [default: loopback]
    #[arg(long, value_name = "HOSTS")]
    hosts: Option<String>,
    /// Hosts for the coordinators, instead of --hosts
    #[arg(long, value_name = "HOSTS")]
    coordinator_hosts: Option<String>,
    /// Hosts for the shards, instead of --hosts
    #[arg(long, value_name = "HOSTS")]
    shard_hosts: Option<String>,
    /// Hosts for the state nodes, instead of --hosts
    #[arg(long, value_name = "HOSTS")]
    state_hosts: Option<String>,
    /// The ledger's rules: 1, 2, or 1,2@HEIGHT for a chain that changes at HEIGHT [default: those of
    /// the genesis, the header file or the restored backup; else 1]
    #[arg(long, value_name = "SCHEDULE", value_parser = parse_rules)]
    pub(crate) rules: Option<Rules>,
    /// Override a default option, such as coordinator.pipeline_depth=4; see docs/configuration.md
    #[arg(long = "set", value_name = "SECTION.NAME=VALUE")]
    assignments: Vec<String>,
}

/// Parses a schedule that the ledger has.
pub(crate) fn parse_rules(text: &str) -> anyhow::Result<Rules> {
    Ok(Ledger::from_rules(&text.parse()?)?.get_rules())
}

/// Parses a list of hosts, or the file that `@FILE` names.
pub(crate) fn read_hosts(argument: Option<&str>) -> anyhow::Result<Vec<String>> {
    let Some(argument) = argument else {
        return Ok(Vec::new());
    };
    let text = match argument.strip_prefix('@') {
        Some(path) => read_text(path.as_ref())?,
        None => argument.to_owned(),
    };
    let lines = text.lines().filter_map(|line| line.split('#').next());
    let hosts = lines
        .flat_map(|line| line.split([',', ' ', '\t']))
        .filter(|host| !host.is_empty());
    let hosts: Vec<_> = hosts.map(str::to_owned).collect();
    ensure!(!hosts.is_empty(), "the host list {argument:?} is empty");
    Ok(hosts)
}

/// Names each zone whose loss would stop commits once `config` has taken effect. It is no error,
/// because the nodes of a lost zone may have nowhere else to go.
pub(crate) fn warn_of_critical_zones(config: &ClusterConfig) -> io::Result<()> {
    for (domain, cause) in config.find_single_points_of_failure(&config.list_target_requirements())
    {
        if matches!(domain, FailureDomain::Zone(_)) {
            writeln!(
                io::stderr(),
                "warning: losing {domain} would stop commits, which need {cause}"
            )?;
        }
    }
    Ok(())
}

impl LayoutArguments {
    /// Validates the flags and returns a cluster that starts at `base`, without a genesis file.
    pub(crate) fn build_spec(
        &self,
        base: Header,
        genesis_digest: Hash,
    ) -> anyhow::Result<ClusterSpec> {
        let hosts = Hosts {
            shared: read_hosts(self.hosts.as_deref())?,
            coordinators: read_hosts(self.coordinator_hosts.as_deref())?,
            shards: read_hosts(self.shard_hosts.as_deref())?,
            state: read_hosts(self.state_hosts.as_deref())?,
        };
        let (coordinators, replicas) = if hosts.count_hosts() > 1 {
            (2, 3)
        } else {
            (1, 1)
        };
        let topology = build_topology(
            self.coordinators.unwrap_or(coordinators),
            self.shards,
            self.partitions,
            self.replicas.unwrap_or(replicas),
        )?;
        let mut tuning = Tuning::default();
        for assignment in &self.assignments {
            tuning.apply_assignment(assignment)?;
        }
        kiroa_node::check_tuning(&tuning)?;
        Ok(ClusterSpec {
            runtime: Ledger.name().to_owned(),
            rules: self.rules.clone().unwrap_or_default(),
            topology,
            hosts,
            base_port: self.base_port,
            base,
            genesis_digest,
            genesis_file: None,
            tuning,
            clients: Default::default(),
        })
    }
}
