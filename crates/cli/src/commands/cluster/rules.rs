//! Checks of the `rules` in `cluster.toml`.

use anyhow::{Context, Result, bail};
use kiroa_client::Client;
use kiroa_config::ClusterConfig;
use kiroa_ledger::Ledger;
use kiroa_types::{NodeId, Rules, Runtime};

use crate::node_report::{NodeReport, fetch_diagnostics, parse_report};

/// Returns the schedule that a node of `config` starts with. The program of another runtime than
/// the ledger has its own.
fn get_configured_rules(config: &ClusterConfig) -> Option<&Rules> {
    (config.runtime == Ledger.name()).then_some(&config.rules)
}

fn parse_running_rules(report: &NodeReport) -> Option<Rules> {
    report.versions.get("rules")?.parse().ok()
}

/// Fails if no node can start with the schedule of `config`.
pub(super) fn check_supported_rules(config: &ClusterConfig) -> Result<()> {
    let ledger = get_configured_rules(config).map(Ledger::from_rules);
    (ledger.transpose().map(drop)).context("cannot use the `rules` of cluster.toml")
}

/// Returns the schedule of a coordinator, the height that it knows to be committed, and the highest
/// one that a replica has logged.
async fn fetch_chain_rules(client: &Client) -> Option<(Rules, u64, u64)> {
    let (index, status) = client.get_status().await.ok()?;
    let diagnostics = fetch_diagnostics(client, NodeId::Coordinator(index)).await;
    let rules = parse_running_rules(&parse_report(&diagnostics.ok()?))?;
    let committed_height = status.committed.version.height;
    let heights = status.replicas.iter().map(|it| it.durable_height);
    let logged_height = heights.fold(committed_height, u64::max);
    Some((rules, committed_height, logged_height))
}

/// Fails if the schedule of `config` has another version for a committed or logged block. The nodes
/// of a cluster that does not answer check that at their start.
pub(super) async fn check_committed_rules(client: &Client, config: &ClusterConfig) -> Result<()> {
    if let Some(rules) = get_configured_rules(config)
        && let Some((chain, committed_height, logged_height)) = fetch_chain_rules(client).await
        && let Err(mismatch) = rules.check_against(&chain, logged_height)
    {
        let height = mismatch.first_height;
        let state = match height <= committed_height {
            true => "committed",
            false => "logged",
        };
        bail!(
            "cluster.toml has the rules {rules}, but height {height} was {state} under rules \
             version {}; restore `rules = \"{chain}\"`, and change only heights above \
             {logged_height}",
            chain.get_version(height)
        );
    }
    Ok(())
}

/// Describes how the schedule that `node` runs with differs from that of `config`, if it does.
pub(super) fn describe_rules(
    config: &ClusterConfig,
    node: NodeId,
    report: &NodeReport,
) -> Option<String> {
    let (expected, running) = (get_configured_rules(config)?, parse_running_rules(report)?);
    let mismatch = running.check_against(expected, u64::MAX).err()?;
    Some(format!(
        "{node} runs with the rules {running}, but this directory has {expected}; restart the node \
         before height {} (see \"Change an existing chain\" in docs/administration.md)",
        mismatch.first_height
    ))
}
