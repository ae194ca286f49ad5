//! The rules schedule that a cluster runs, which a client's bundle may lack.

use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use kiroa_client::Client;
use kiroa_config::ClusterConfig;
use kiroa_types::{NodeId, Rules};

use crate::{BackupError, cluster::RETRY_INTERVAL, error::Result};

/// Number of nodes that are asked at a time.
const CONCURRENT_CALL_COUNT: usize = 4;

/// Returns the schedule that `node` runs, and the revision of its `cluster.toml`.
async fn query_node_schedule(client: &Client, node: NodeId) -> Option<(Rules, u64)> {
    let diagnostics = client.get_diagnostics(node, None).await.ok()?;
    let mut samples = diagnostics.samples.iter();
    let labels = &samples.find(|it| it.name == "build_info")?.labels;
    let rules = labels.get("rules")?.parse().ok()?;
    Some((rules, diagnostics.sum_values("config_revision")))
}

/// Gives `config` the schedule `rules` of a node at `revision`, unless `config` is at least as new
/// and schedules a change for which that node has not been restarted yet.
fn apply_node_schedule(config: &mut ClusterConfig, rules: Rules, revision: u64) {
    if config.revision < revision || rules.iter_schedule().count() > 1 {
        config.rules = rules;
    }
    config.revision = config.revision.max(revision);
}

/// Returns the `cluster.toml` of `client` with the `rules` and the `revision` of the running cluster.
/// It asks the leader, or else another coordinator or a replica, until `timeout`.
pub async fn query_running_config(client: &Client, timeout: Duration) -> Result<ClusterConfig> {
    let start = Instant::now();
    loop {
        let mut config = client.get_config();
        let leader = client.get_status().await.ok().map(|(index, _)| index);
        if let Some(index) = leader
            && let Some((rules, revision)) =
                query_node_schedule(client, NodeId::Coordinator(index)).await
        {
            apply_node_schedule(&mut config, rules, revision);
            return Ok(config);
        }
        let calls = stream::iter(config.list_state_nodes());
        let calls = calls.map(|node| query_node_schedule(client, node));
        let mut answers = calls.buffer_unordered(CONCURRENT_CALL_COUNT);
        while let Some(answer) = answers.next().await {
            if let Some((rules, revision)) = answer {
                apply_node_schedule(&mut config, rules, revision);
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
