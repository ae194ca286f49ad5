//! The rules schedule that a cluster runs, which a client's bundle may lack.

use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use kiroa_client::Client;
use kiroa_config::ClusterConfig;
use kiroa_types::{NodeId, Rules};

use crate::{BackupError, cluster::RETRY_INTERVAL, error::Result};

/// Number of nodes that are asked at a time.
const CONCURRENT_CALL_COUNT: usize = 4;

/// The schedule that a node follows.
struct NodeSchedule {
    rules: Rules,
    /// The revision of `cluster.toml` that the node has loaded.
    revision: u64,
    /// False for an older release, which reports only the schedule that it started with.
    is_current: bool,
}

/// Returns the schedule that `node` will restart with, or else the one that it runs.
async fn query_node_schedule(client: &Client, node: NodeId) -> Option<NodeSchedule> {
    let diagnostics = client.get_diagnostics(node, None).await.ok()?;
    let find_sample = |name: &str| diagnostics.samples.iter().find(|it| it.name == name);
    let pending = find_sample("config_pending_rules");
    let sample = (pending.filter(|it| it.value > 0)).or_else(|| find_sample("build_info"))?;
    Some(NodeSchedule {
        rules: sample.labels.get("rules")?.parse().ok()?,
        revision: diagnostics.sum_values("config_revision"),
        is_current: pending.is_some(),
    })
}

/// The configuration of a running cluster, as far as a client can learn it.
pub struct RunningConfig {
    /// The client's `cluster.toml`, with the `rules` and the `revision` of a node that has a later one.
    pub config: ClusterConfig,
    /// The schedule that a node of an older release runs, if it differs from that of `config`, and
    /// either may be the later one.
    pub conflicting_rules: Option<Rules>,
}

impl RunningConfig {
    fn new(mut config: ClusterConfig, schedule: NodeSchedule) -> Self {
        let mut conflicting_rules = None;
        if schedule.is_current && schedule.revision >= config.revision {
            (config.rules, config.revision) = (schedule.rules, schedule.revision);
        } else if schedule.revision > config.revision && schedule.rules != config.rules {
            // The node may have started before or after the revision of `config`.
            conflicting_rules = Some(schedule.rules);
        }
        Self {
            config,
            conflicting_rules,
        }
    }
}

/// Returns the configuration of the cluster of `client`.
/// It asks the leader, or else another coordinator or a replica, until `timeout`.
pub async fn query_running_config(client: &Client, timeout: Duration) -> Result<RunningConfig> {
    let start = Instant::now();
    loop {
        let config = client.get_config();
        let leader = client.get_status().await.ok().map(|(index, _)| index);
        if let Some(index) = leader
            && let Some(schedule) = query_node_schedule(client, NodeId::Coordinator(index)).await
        {
            return Ok(RunningConfig::new(config, schedule));
        }
        let calls = stream::iter(config.list_state_nodes());
        let calls = calls.map(|node| query_node_schedule(client, node));
        let mut answers = calls.buffer_unordered(CONCURRENT_CALL_COUNT);
        while let Some(answer) = answers.next().await {
            if let Some(schedule) = answer {
                return Ok(RunningConfig::new(config, schedule));
            }
        }
        if start.elapsed() >= timeout {
            return Err(BackupError::NotCovered(format!(
                "no node has reported its rules schedule within {timeout:?}"
            )));
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
