//! `kiroa status`.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    io::{self, Write},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Result, bail};
use kiroa_api::proto;
use kiroa_client::{ClientOptions, ClusterStatus};
use kiroa_config::{ClusterConfig, FailureDomain, Requirement};
use kiroa_harness::format_voting_status;
use kiroa_protocol::api::Standing;
use kiroa_types::NodeId;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout_at};

use crate::node_report::{NodeReport, collect_reports, open_query_client};

/// Time between two polls of a cluster that takes blocks but reports a problem.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

type Reports = [(NodeId, Result<NodeReport>)];

/// Print the committed height and root; exit 0 only if the cluster can take blocks.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The cluster directory or a client bundle.
    #[arg(long)]
    dir: PathBuf,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
    /// First wait up to this long, such as 30s, until the cluster can take blocks.
    #[arg(long, value_name = "TIMEOUT", value_parser = kiroa_harness::parse_duration)]
    wait: Option<Duration>,
}

/// An idle replica does not notice a full disk, so only its metrics show that.
fn is_disk_full(reports: &Reports, replica: NodeId) -> bool {
    (reports.iter())
        .any(|(node, report)| *node == replica && report.as_ref().is_ok_and(|it| it.is_disk_full))
}

fn list_names(partition: u16, replicas: &BTreeSet<u16>) -> Vec<String> {
    let format_name = |&replica| NodeId::State { partition, replica }.to_string();
    replicas.iter().map(format_name).collect()
}

/// Counts only the coordinators and shards that answered, and the replicas that vote now.
fn find_single_points_of_failure(
    config: &ClusterConfig,
    status: &ClusterStatus,
    reports: &Reports,
) -> BTreeMap<FailureDomain, String> {
    let mut requirements = config.list_role_requirements();
    for (partition, summary) in (0..).zip(&status.partitions) {
        let sets = [&summary.record.set]
            .into_iter()
            .chain(&summary.record.next_set);
        requirements.extend(sets.map(|set| Requirement::from_voters(partition, &set.voters)));
    }
    let is_available = |node: &NodeId| match node {
        NodeId::State { .. } => (status.replicas.iter())
            .any(|replica| replica.node == *node && replica.standing == Some(Standing::Voting)),
        NodeId::Shard(shard) if status.usable_shards.contains(shard) => true,
        _ => reports
            .iter()
            .any(|(other, report)| other == node && report.is_ok()),
    };
    for requirement in &mut requirements {
        requirement.nodes.retain(is_available);
    }
    config.find_single_points_of_failure(&requirements)
}

fn format_json(coordinator: NodeId, status: &ClusterStatus, reports: &Reports) -> Value {
    let nodes = reports.iter().map(|(node, report)| {
        let report = report.as_ref().ok();
        json!({
            "node": node.to_string(),
            "versions": report.map(|report| &report.versions),
            "revision": report.map(|report| report.revision),
            "used_protocol": report.map(|report| report.protocol_version),
        })
    });
    let replicas = status.replicas.iter().map(|replica| {
        json!({
            "node": replica.node.to_string(),
            "standing": format_voting_status(replica.standing),
            "durable_height": replica.durable_height,
            "damage": replica.damage,
            "is_disk_full": is_disk_full(reports, replica.node),
        })
    });
    let partitions = (0..).zip(&status.partitions).map(|(partition, summary)| {
        let record = &summary.record;
        json!({
            "voters": list_names(partition, &record.set.voters),
            "next_voters": record.next_set.as_ref().map(|set| list_names(partition, &set.voters)),
            "learners": list_names(partition, &record.learners),
            "tolerance": record.set.tolerance,
            "is_durable": summary.is_durable,
            "is_target_reached": summary.is_target_reached,
        })
    });
    let problem = status.problem.as_ref().map(proto::Error::from);
    json!({
        "committed_height": status.committed.version.height,
        "state_root": status.committed.state_root,
        "lineage": status.committed.version.lineage,
        "block_hash": status.committed.block_hash,
        "receipts_root": status.committed.receipts_root,
        "rules_version": status.rules.version,
        "rules_hash": status.rules.hash,
        "header_hash": status.compute_header_hash(),
        "is_ready": problem.is_none(),
        "problem": problem.map(|problem| json!({"kind": problem.kind, "message": problem.message})),
        "coordinator": coordinator.to_string(),
        "is_active": status.is_active,
        "epoch": status.epoch,
        "usable_shards": status.usable_shards,
        "replicas": replicas.collect::<Vec<_>>(),
        "partitions": partitions.collect::<Vec<_>>(),
        "nodes": nodes.collect::<Vec<_>>(),
    })
}

fn write_text(
    output: &mut impl Write,
    coordinator: NodeId,
    status: &ClusterStatus,
    shard_count: usize,
    reports: &Reports,
) -> io::Result<()> {
    let activity = if status.is_active {
        "active"
    } else {
        "not active"
    };
    writeln!(
        output,
        "committed height  {}",
        status.committed.version.height
    )?;
    writeln!(output, "state root        {}", status.committed.state_root)?;
    writeln!(
        output,
        "lineage           {}",
        status.committed.version.lineage
    )?;
    writeln!(output, "block hash        {}", status.committed.block_hash)?;
    writeln!(
        output,
        "receipts root     {}",
        status.committed.receipts_root
    )?;
    writeln!(output, "header hash       {}", status.compute_header_hash())?;
    writeln!(output, "{coordinator:18}{activity}, epoch {}", status.epoch)?;
    writeln!(
        output,
        "usable shards     {} of {shard_count}",
        status.usable_shards.len()
    )?;
    status.replicas.iter().try_for_each(|replica| {
        let standing = format_voting_status(replica.standing);
        writeln!(
            output,
            "{:18}{standing}, durable height {}",
            replica.node, replica.durable_height
        )?;
        if is_disk_full(reports, replica.node) {
            writeln!(output, "{:18}its disk is full, so a write can stop it", "")?;
        }
        (replica.damage.iter())
            .try_for_each(|damage| writeln!(output, "{:18}{}", "", damage.escape_debug()))
    })
}

/// Writes one line for each distinct report. Only the most frequent one does not name its nodes.
fn write_versions(output: &mut impl Write, reports: &Reports) -> io::Result<()> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (node, report) in reports {
        let report = report.as_ref().ok().map(|report| NodeReport {
            is_disk_full: false,
            config_digest: None,
            ..report.clone()
        });
        let nodes = groups.entry(report).or_default();
        nodes.push(node.to_string());
    }
    let mut groups = Vec::from_iter(groups);
    groups.sort_by_key(|(report, nodes)| (report.is_none(), Reverse(nodes.len())));
    for (index, (report, nodes)) in groups.into_iter().enumerate() {
        let Some(report) = report else {
            return writeln!(output, "no answer from    {}", nodes.join(", "));
        };
        let versions =
            (report.versions.iter()).map(|(name, version)| format!("{name} {version}, "));
        let (versions, revision) = (String::from_iter(versions), report.revision);
        let label = format!("{} of {} nodes", nodes.len(), reports.len());
        write!(output, "{label:18}{versions}revision {revision}")?;
        if (1..report.get_max_protocol_version().into()).contains(&report.protocol_version) {
            let version = report.protocol_version;
            write!(
                output,
                ", using protocol {version} until the upgrade is finalized"
            )?;
        }
        match index {
            0 => writeln!(output)?,
            _ => writeln!(output, ": {}", nodes.join(", "))?,
        }
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let options = ClientOptions {
        timeout: arguments.wait.unwrap_or_default(),
        ..ClientOptions::default()
    };
    let client = open_query_client(&arguments.dir, options)?;
    let deadline = Instant::now() + options.timeout;
    let (answer, reports) = loop {
        // After a failure, the status below describes the problem.
        let was_ready = arguments.wait.is_some()
            && matches!(
                timeout_at(deadline, client.wait_until_ready()).await,
                Ok(Ok(_))
            );
        let (answer, reports) = tokio::join!(
            client.discover_status(),
            collect_reports(&client, client.get_config().list_nodes())
        );
        let is_ready = matches!(&answer, Ok((_, status)) if status.problem.is_none());
        // A stalled cluster takes blocks, and any can lose its readiness between the two calls.
        if is_ready || !was_ready || Instant::now() >= deadline {
            break (answer, reports);
        }
        sleep(POLL_INTERVAL).await;
    };
    let (index, mut status) = answer?;
    // Such a replica only awaits the revision that forgets its address.
    status
        .replicas
        .retain(|replica| replica.standing != Some(Standing::Removed));
    let history_id = client.cluster().config.history_id;
    let (coordinator, mut output) = (NodeId::Coordinator(index), io::stdout());
    let failures = find_single_points_of_failure(&client.get_config(), &status, &reports);
    match arguments.json {
        true => {
            let mut object = format_json(coordinator, &status, &reports);
            object["history_id"] = json!(history_id);
            object["single_points_of_failure"] = (failures.iter())
                .map(|(domain, cause)| json!({"name": domain.to_string(), "needed_for": cause}))
                .collect();
            writeln!(output, "{object}")?
        }
        false => {
            let shard_count = client.cluster().config.list_shards().len();
            write_text(&mut output, coordinator, &status, shard_count, &reports)?;
            writeln!(output, "history id        {history_id}")?;
            let names = Vec::from_iter(failures.keys().map(FailureDomain::to_string));
            match (names.is_empty(), &status.problem) {
                (_, Some(_)) => {}
                (true, None) => writeln!(output, "single failures   none would stop commits")?,
                (false, None) => writeln!(
                    output,
                    "single failures   commits would stop without any one of {}",
                    names.join(", ")
                )?,
            }
            write_versions(&mut output, &reports)?;
        }
    }
    match status.problem {
        None => Ok(()),
        Some(problem) => bail!("the cluster cannot take blocks: {problem}"),
    }
}

#[cfg(test)]
mod tests {
    use kiroa_protocol::api::ReplicaSummary;
    use kiroa_types::{Hash, Header};

    use super::*;
    use crate::node_report::parse_report;

    #[test]
    fn replica_without_space_for_a_log_segment_is_named() {
        let node = NodeId::State {
            partition: 0,
            replica: 0,
        };
        let status = ClusterStatus {
            is_active: true,
            epoch: 1,
            rules: Default::default(),
            committed: Header::from_genesis_root(Hash::ZERO),
            problem: None,
            usable_shards: Vec::new(),
            awaited_nodes: Vec::new(),
            partitions: Vec::new(),
            replicas: vec![ReplicaSummary {
                node,
                standing: None,
                durable_height: 0,
                damage: None,
            }],
        };
        for (free_bytes, expected) in [(None, false), (Some(4096), true), (Some(1 << 30), false)] {
            let create_sample = |value| proto::MetricSample {
                name: "disk_free_bytes".to_owned(),
                value,
                ..Default::default()
            };
            let diagnostics = proto::NodeDiagnostics {
                samples: Vec::from_iter(free_bytes.map(create_sample)),
                ..Default::default()
            };
            let (reports, mut text) = ([(node, Ok(parse_report(&diagnostics)))], Vec::new());
            write_text(&mut text, NodeId::Coordinator(0), &status, 0, &reports).unwrap();
            assert_eq!(
                String::from_utf8(text).unwrap().contains("disk is full"),
                expected
            );
            let json = format_json(NodeId::Coordinator(0), &status, &reports);
            assert_eq!(json["replicas"][0]["is_disk_full"], expected);
        }
    }
}
