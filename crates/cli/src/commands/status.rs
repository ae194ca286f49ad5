//! `kiroa status`.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    io::{self, Write},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Result, bail};
use kiroa_api::proto;
use kiroa_client::{ClientOptions, ClusterStatus};
use kiroa_harness::format_voting_status;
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

fn format_json(coordinator: NodeId, status: &ClusterStatus, reports: &Reports) -> Value {
    let nodes = reports.iter().map(|(node, report)| {
        let report = report.as_ref().ok();
        json!({
            "node": node.to_string(),
            "versions": report.map(|report| &report.versions),
            "revision": report.map(|report| report.revision),
        })
    });
    let replicas = status.replicas.iter().map(|replica| {
        json!({
            "node": replica.node.to_string(),
            "standing": format_voting_status(replica.standing),
            "durable_height": replica.durable_height,
            "damage": replica.damage,
        })
    });
    let problem = status.problem.as_ref().map(proto::Error::from);
    json!({
        "committed_height": status.committed.version.height,
        "state_root": status.committed.state_root,
        "lineage": status.committed.version.lineage,
        "block_hash": status.committed.block_hash,
        "receipts_root": status.committed.receipts_root,
        "is_ready": problem.is_none(),
        "problem": problem.map(|problem| json!({"kind": problem.kind, "message": problem.message})),
        "coordinator": coordinator.to_string(),
        "is_active": status.is_active,
        "epoch": status.epoch,
        "usable_shards": status.usable_shards,
        "replicas": replicas.collect::<Vec<_>>(),
        "nodes": nodes.collect::<Vec<_>>(),
    })
}

fn write_text(
    output: &mut impl Write,
    coordinator: NodeId,
    status: &ClusterStatus,
    shard_count: usize,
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
        (replica.damage.iter())
            .try_for_each(|damage| writeln!(output, "{:18}{}", "", damage.escape_debug()))
    })
}

/// Writes one line for each distinct report. Only the most frequent one does not name its nodes.
fn write_versions(output: &mut impl Write, reports: &Reports) -> io::Result<()> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (node, report) in reports {
        let nodes = groups.entry(report.as_ref().ok()).or_default();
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
        let (answer, reports) = tokio::join!(client.get_status(), collect_reports(&client));
        let is_ready = matches!(&answer, Ok((_, status)) if status.problem.is_none());
        // A stalled cluster takes blocks, and any can lose its readiness between the two calls.
        if is_ready || !was_ready || Instant::now() >= deadline {
            break (answer, reports);
        }
        sleep(POLL_INTERVAL).await;
    };
    let (index, status) = answer?;
    let (coordinator, mut output) = (NodeId::Coordinator(index), io::stdout());
    match arguments.json {
        true => writeln!(output, "{}", format_json(coordinator, &status, &reports))?,
        false => {
            let shard_count = client.cluster().config.list_shards().len();
            write_text(&mut output, coordinator, &status, shard_count)?;
            write_versions(&mut output, &reports)?;
        }
    }
    match status.problem {
        None => Ok(()),
        Some(problem) => bail!("the cluster cannot take blocks: {problem}"),
    }
}
