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

/// Gives `config` the `schedule` of a node, unless `config` is newer. A schedule that may be
/// superseded does not get the node's revision, so a restore still compares it with that revision.
fn apply_node_schedule(config: &mut ClusterConfig, schedule: NodeSchedule) {
    if schedule.is_current && schedule.revision >= config.revision {
        (config.rules, config.revision) = (schedule.rules, schedule.revision);
    } else if schedule.revision > config.revision && config.rules == Rules::default() {
        config.rules = schedule.rules;
    }
}

/// Returns the `cluster.toml` of `client` with the `rules` and the `revision` of the running cluster.
/// It asks the leader, or else another coordinator or a replica, until `timeout`.
pub async fn query_running_config(client: &Client, timeout: Duration) -> Result<ClusterConfig> {
    let start = Instant::now();
    loop {
        let mut config = client.get_config();
        let leader = client.get_status().await.ok().map(|(index, _)| index);
        if let Some(index) = leader
            && let Some(schedule) = query_node_schedule(client, NodeId::Coordinator(index)).await
        {
            apply_node_schedule(&mut config, schedule);
            return Ok(config);
        }
        let calls = stream::iter(config.list_state_nodes());
        let calls = calls.map(|node| query_node_schedule(client, node));
        let mut answers = calls.buffer_unordered(CONCURRENT_CALL_COUNT);
        while let Some(answer) = answers.next().await {
            if let Some(schedule) = answer {
                apply_node_schedule(&mut config, schedule);
                return Ok(config);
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
