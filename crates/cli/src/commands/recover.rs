//! `kiroa recover`.

use std::{
    collections::BTreeSet,
    io::{self, BufRead, Write},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use kiroa_client::{Client, ClientOptions};
use kiroa_config::Cluster;
use kiroa_recovery::{
    Consent, Objection, Plan, Recovery, StartedHistory, Survey, get_durable_height, wait_for_leader,
};
use kiroa_types::NodeId;

/// Continue with the replicas that remain, as a new history
///
/// Shows each replica's evidence and what could be lost, and asks before it acts. The new history
/// starts at the last block that every partition has. Nodes and clients of the old history cannot
/// take part in it. An interrupted run can be repeated. See docs/operations.md.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The cluster directory that `kiroa init` wrote
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// Leave this replica out, as if it were stopped. May be repeated
    #[arg(long = "exclude", value_name = "NODE")]
    excluded_nodes: Vec<NodeId>,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    /// Continue even if a node knows committed blocks that the replicas lack, or a silent node may
    #[arg(long)]
    accept_data_loss: bool,
}

fn join_items(items: impl IntoIterator<Item = impl ToString>, separator: &str) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(separator)
}

fn write_evidence(output: &mut impl Write, replicas: &[NodeId], survey: &Survey) -> io::Result<()> {
    writeln!(
        output,
        "{:14}{:13}{:>11}{:>11}{:>21}{:>21}",
        "replica", "standing", "committed", "durable", "promised epoch", "log epoch"
    )?;
    for &node in replicas {
        let Some((_, evidence)) = survey.iter_all_replicas().find(|it| it.0 == node) else {
            match survey.other_histories.get(&node) {
                Some(history_id) => writeln!(output, "{node:14}runs history {history_id}")?,
                None => writeln!(output, "{node:14}unreachable")?,
            }
            continue;
        };
        let standing = match evidence.is_detached {
            true => "detached".to_owned(),
            false => format!("{:?}", evidence.voting_status).to_lowercase(),
        };
        let Some((committed, durable_height)) =
            evidence.headers.last().zip(get_durable_height(evidence))
        else {
            writeln!(output, "{node:14}{standing}")?;
            continue;
        };
        let (committed_height, promised_epoch) = (committed.get_height(), evidence.promised_epoch);
        let log_epoch = evidence.record.as_ref().map_or(0, |record| record.epoch);
        let note = match &evidence.unreadable_segment {
            Some(name) => format!("  cannot read {name}"),
            None if evidence.is_log_stalled => "  a log write does not finish".to_owned(),
            None => String::new(),
        };
        writeln!(
            output,
            "{node:14}{standing:13}{committed_height:11}{durable_height:11}{promised_epoch:21}{log_epoch:21}{note}"
        )?;
    }
    Ok(())
}

fn write_plan(output: &mut impl Write, plan: &Plan) -> io::Result<()> {
    let height = plan.header.version.height;
    let voters = join_items(plan.list_voters().iter().map(|(node, _)| node), ", ");
    writeln!(
        output,
        "\nA new history can start at height {height} on {voters}; any acknowledged block above {height} is lost."
    )
}

/// Fails unless the flags of `arguments` accept `objections`, and the user confirms.
fn ask_for_confirmation(arguments: &Arguments, objections: &[Objection]) -> Result<()> {
    ensure!(
        objections.is_empty() || arguments.accept_data_loss,
        "nothing was changed: {}; start the missing nodes with their disks, or pass --accept-data-loss",
        join_items(objections, "; ")
    );
    for objection in objections {
        writeln!(io::stdout(), "warning: {objection}")?;
    }
    if arguments.yes {
        return Ok(());
    }
    eprint!("Start it? Type yes if the other replicas cannot return with their disks: ");
    let mut answer = String::new();
    io::Read::take(io::stdin().lock(), 64).read_line(&mut answer)?;
    ensure!(
        answer.trim().eq_ignore_ascii_case("yes"),
        "the answer was not yes, so nothing was changed"
    );
    Ok(())
}

/// Lists what remains for the operator after `plan` was published to `cluster`.
fn write_next_steps(
    output: &mut impl Write,
    cluster: &Cluster,
    empty_replicas: &[NodeId],
    plan: &Plan,
    target_tolerance: u16,
) -> io::Result<()> {
    let (directory, voters) = (cluster.directory.display(), plan.list_voters());
    if cluster.has_host_bundles() {
        writeln!(
            output,
            "Copy the bundles in {directory}/bundles to the hosts and clients."
        )?;
    }
    let mut absent_nodes = cluster.config.list_nodes();
    absent_nodes.retain(|&node| {
        matches!(node, NodeId::State { .. })
            && voters.iter().all(|&(voter, _)| voter != node)
            && !empty_replicas.contains(&node)
    });
    if !absent_nodes.is_empty() {
        let names = join_items(absent_nodes, ", ");
        writeln!(
            output,
            "Start these replicas with empty data directories: {names}."
        )?;
    }
    if plan.get_min_tolerance() < target_tolerance {
        writeln!(
            output,
            "Too few replicas remain for a tolerance of {target_tolerance}. Once the others run, restore it with `kiroa cluster --dir {directory} wait`. Until they run, a restart of the remaining ones can stop commits; `kiroa cluster set-replicas`, with the hosts of the remaining ones as --hosts, gives the others up."
        )?;
    }
    let next_height = plan.header.version.height + 1;
    writeln!(
        output,
        "Restart the clients, and submit from height {next_height}."
    )
}

/// Fails with the operator's steps if a recovery has left replicas outside the surveyed history.
fn check_attachment(survey: &Survey) -> Result<()> {
    let steps = Vec::from_iter(survey.iter_all_replicas().filter_map(|(node, evidence)| {
        if evidence.history_id != survey.history_id() {
            Some(format!("restart {node} with an empty data directory"))
        } else {
            evidence.is_detached.then(|| format!("restart {node}"))
        }
    }));
    ensure!(
        steps.is_empty(),
        "an interrupted recovery has detached replicas, and the others continue without them: {}",
        steps.join("; ")
    );
    Ok(())
}

/// Warns unless a coordinator leads the history of `client`. Waits only if `has_coordinator`.
async fn report_outcome(client: &Client, has_coordinator: bool) -> Result<()> {
    let cause = match has_coordinator {
        true => match wait_for_leader(client).await {
            Ok(()) => return Ok(()),
            Err(error) => error.to_string(),
        },
        false => "no coordinator answers".to_owned(),
    };
    writeln!(
        io::stdout(),
        "warning: the cluster takes no blocks yet: {cause}"
    )?;
    Ok(())
}

#[tokio::main]
pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let (directory, output) = (&arguments.directory, &mut io::stdout());
    let recovery = Recovery::open(directory, &arguments.excluded_nodes)?;
    let mut reported_causes = BTreeSet::new();
    let report_wait = |loading_node: Option<NodeId>| match loading_node {
        _ if !reported_causes.insert(loading_node) => {}
        Some(node) => {
            eprintln!("waiting until {node} has loaded its disk; --exclude leaves it out")
        }
        None => eprintln!("waiting for replicas that may be starting"),
    };
    let survey = recovery.survey_cluster(report_wait).await?;
    let mut replicas = recovery.client().get_config().list_nodes();
    replicas
        .retain(|it| matches!(it, NodeId::State { .. }) && !arguments.excluded_nodes.contains(it));
    write_evidence(output, &replicas, &survey)?;
    if !survey.outdated_nodes.is_empty() {
        recovery.complete_publication()?;
        writeln!(
            output,
            "\nAn earlier run has started history {}, and only its cluster.toml is missing on {}. Copy the bundles to the hosts and clients.",
            survey.history_id(),
            join_items(&survey.outdated_nodes, ", ")
        )?;
        return Ok(());
    }
    let has_coordinator = recovery.client().get_status().await.is_ok();
    if !recovery.is_necessary(&survey).await {
        writeln!(
            output,
            "every partition has a quorum, so nothing was changed"
        )?;
        check_attachment(&survey)?;
        return report_outcome(recovery.client(), has_coordinator).await;
    }
    if let Some(height) = survey.find_heights_of_children().map(|it| *it.end()) {
        writeln!(
            output,
            "\nThe children of the split have height {height} in every partition, but a recovery can use only the parents, which lack it. To keep those blocks, do not recover: run `kiroa snapshot export --height {height}`, and import that snapshot."
        )?;
    }
    let plan = recovery
        .create_plan(&survey)
        .context("nothing was changed")?;
    write_plan(output, &plan)?;
    ask_for_confirmation(&arguments, &plan.objections)?;
    let target_tolerance = recovery.get_target_tolerance();
    let consent = match arguments.yes && arguments.accept_data_loss {
        true => Consent::AnyObjection,
        false => Consent::ShownObjections,
    };
    let result = recovery.start_history(&plan, consent).await;
    let shown_objections = plan.objections;
    let StartedHistory {
        history_id,
        plan,
        empty_replicas,
    } = result.context("the recovery has not finished; run it again")?;
    for objection in &plan.objections {
        if !shown_objections.contains(objection) {
            writeln!(output, "warning: {objection}")?;
        }
    }
    let height = plan.header.version.height;
    writeln!(output, "History {history_id} starts at height {height}.")?;
    let cluster = Cluster::open(directory)?;
    write_next_steps(output, &cluster, &empty_replicas, &plan, target_tolerance)?;
    // No coordinator can lead before the operator has copied the bundles.
    if cluster.has_host_bundles() {
        return Ok(());
    }
    let client = Client::open(directory, ClientOptions::default())?;
    report_outcome(&client, has_coordinator).await
}
