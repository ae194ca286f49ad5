//! `kiroa cluster wait`.

use std::{
    io::{self, Write},
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use kiroa_client::{Client, ClientOptions};
use kiroa_config::{Cluster, ClusterConfig, RELOAD_INTERVAL};
use kiroa_harness::format_voting_status;
use kiroa_types::NodeId;

use super::{
    commit_changes, open_editor,
    rules::{check_committed_rules, check_supported_rules, describe_rules},
};
use crate::node_report::{NodeReport, collect_reports, open_query_client};

/// Returns the assignment of the one setting that decides which blocks commit. Hosts may differ in
/// any other.
fn find_halt_height(assignments: &str) -> Option<&str> {
    let mut assignments = assignments.split(' ');
    assignments.find(|it| it.starts_with("coordinator.halt_height="))
}

fn describe_tuning(config: &ClusterConfig, node: NodeId, report: &NodeReport) -> Option<String> {
    let expected = config.tuning.format_assignments();
    let tuning = report.tuning.as_ref().filter(|&it| *it != expected)?;
    Some(format!(
        "{node} runs with the tuning [{tuning}], but this directory has [{expected}]; correct the \
         directory or restart the node (see \"Change tuning\" in docs/operations.md)"
    ))
}

/// Returns the reason that `node` does not run with `config`, if there is one.
fn find_node_problem(config: &ClusterConfig, node: NodeId, report: &NodeReport) -> Option<String> {
    let (revision, tuning) = (report.revision, config.tuning.format_assignments());
    if report.has_reload_failure {
        Some(format!(
            "{node} cannot reload its directory; its log has the cause"
        ))
    } else if revision < config.revision {
        Some(format!("{node} has revision {revision}"))
    } else if report
        .config_digest
        .is_some_and(|it| it != config.compute_digest())
    {
        // Another copy of the directory counts its own revisions.
        Some(format!(
            "{node} has revision {revision}, with other nodes or credentials than this directory, \
             which may be an older copy (see \"Rotate or revoke credentials\" in docs/operations.md)"
        ))
    } else if report.tuning.as_deref().and_then(find_halt_height) != find_halt_height(&tuning) {
        describe_tuning(config, node, report)
    } else {
        None
    }
}

/// Describes each partition whose durable final record is not yet its target in `config`.
async fn list_partition_problems(client: &Client, config: &ClusterConfig) -> Vec<String> {
    let status = match client.get_status().await {
        Ok((_, status)) => status,
        Err(error) => return vec![error.to_string()],
    };
    if !status.is_active {
        let cause = status.problem.map(|problem| format!(": {problem}"));
        return vec![format!(
            "no coordinator is active{}",
            cause.unwrap_or_default()
        )];
    }
    let mut problems = Vec::new();
    for partition in 0..config.topology.partitioning.partition_count() {
        // Until the end of a split, the coordinator describes the previous layout.
        let summary = status
            .partitions
            .get(usize::from(partition))
            .filter(|_| status.partitions.len() == config.targets.len());
        if let Some(summary) = summary.filter(|it| it.is_target_reached) {
            // The coordinator may have reached the target of an older file.
            let revision = summary.record.config_revision;
            if revision < config.revision {
                problems.push(format!(
                    "the membership record of partition {partition} follows revision {revision}"
                ));
            }
            continue;
        }
        let nodes = config.list_replicas(partition);
        let replicas = status.replicas.iter().filter(|it| nodes.contains(&it.node));
        let standings =
            replicas.map(|it| format!("{} is {}", it.node, format_voting_status(it.standing)));
        problems.push(format!(
            "partition {partition} has not reached its target: {}",
            Vec::from_iter(standings).join(", ")
        ));
    }
    problems
}

/// Writes the revision that ends a change whose targets in `config` the records have reached.
fn complete_replica_change(directory: &Path, config: &ClusterConfig) -> Result<()> {
    let mut editor = open_editor(directory)?;
    ensure!(editor.config() == config, "cluster.toml has changed again");
    editor.complete_replica_change();
    commit_changes(editor)
}

#[tokio::main(flavor = "current_thread")]
pub(super) async fn wait_for_change(directory: &Path, timeout: Duration) -> Result<()> {
    let client = open_query_client(directory, ClientOptions::default())?;
    let start = Instant::now();
    // The editor's lock tells an interrupted change from one that is still writing its bundles.
    if Cluster::open(directory)?.has_outdated_bundle()
        && let Ok(editor) = open_editor(directory)
        && Cluster::open(directory)?.has_outdated_bundle()
    {
        commit_changes(editor)?;
    }
    loop {
        let cluster = Cluster::open(directory)?;
        let (config, revision) = (&cluster.config, cluster.config.revision);
        check_supported_rules(config)?;
        // The host of a leaving replica may be lost.
        let mut nodes = config.list_nodes();
        nodes.retain(|&node| !config.is_leaving(node));
        let (reports, partition_problems, rules_result) = tokio::join!(
            collect_reports(&client, nodes),
            list_partition_problems(&client, config),
            check_committed_rules(&client, config)
        );
        rules_result?;
        let node_problems = reports.iter().filter_map(|(node, report)| match report {
            Ok(report) => find_node_problem(config, *node, report),
            Err(error) => Some(error.to_string()),
        });
        let mut problems = Vec::from_iter(node_problems.chain(partition_problems));
        if problems.is_empty() && config.has_incomplete_replica_change() {
            // A higher tolerance holds only once every host has it. Nothing depends on the removal
            // of addresses, so that can reach the hosts with the next publication of the bundles.
            let is_awaited = config.min_tolerance < config.topology.get_tolerance()
                || !cluster.has_host_bundles();
            match complete_replica_change(directory, config) {
                Ok(()) if is_awaited => continue,
                Ok(()) => {}
                Err(error) => problems.push(format!("cannot write the final revision: {error}")),
            }
        }
        if problems.is_empty() {
            for (node, report) in reports {
                let report = report?;
                let tuning = describe_tuning(config, node, &report);
                let rules = describe_rules(config, node, &report);
                for difference in tuning.into_iter().chain(rules) {
                    writeln!(io::stderr(), "{difference}")?;
                }
            }
            return Ok(writeln!(
                io::stdout(),
                "every node has revision {revision}"
            )?);
        }
        ensure!(
            start.elapsed() < timeout,
            "revision {revision} is not in effect yet; correct what follows, or wait again:\n{}",
            problems.join("\n")
        );
        tokio::time::sleep(RELOAD_INTERVAL).await;
    }
}
