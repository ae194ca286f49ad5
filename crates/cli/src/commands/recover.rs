//! `kiroa recover`.

mod silent_peers;

use std::{
    io::{self, BufRead, Write},
    path::PathBuf,
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use kiroa_api::proto::{DiskEvidence, Standing};
use kiroa_client::{Client, ClientOptions};
use kiroa_types::NodeId;

/// Let restarted replicas vote when their partition cannot verify them
///
/// Shows each replica's evidence and what could be lost, and asks before it acts. It is safe only if
/// each trusted disk is the one with which its node last voted. See docs/operations.md.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The cluster directory, or a client bundle with admin credentials
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// Do not trust this replica, because its disk was restored from a copy. May be repeated
    #[arg(long = "exclude", value_name = "NODE")]
    excluded_nodes: Vec<NodeId>,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    /// Trust the disks even if committed blocks are missing from them, or a silent peer may still run
    #[arg(long)]
    accept_data_loss: bool,
}

/// A replica that does not answer has the default evidence.
type Replica = (NodeId, DiskEvidence);

/// A replica whose log write hangs can promise no epoch, so it counts as unreachable.
fn count_replicas(partition: &[Replica], standings: &[Standing]) -> usize {
    partition
        .iter()
        .filter(|(_, evidence)| match evidence.is_log_stalled {
            true => standings.contains(&Standing::Unreachable),
            false => standings.contains(&evidence.standing()),
        })
        .count()
}

/// The coordinator's rule: a voting majority, or else all replicas, most of them with state.
fn has_quorum(partition: &[Replica], majority: usize) -> bool {
    count_replicas(partition, &[Standing::Voting]) >= majority
        || (count_replicas(partition, &[Standing::Unreachable]) == 0
            && count_replicas(partition, &[Standing::Voting, Standing::Unverified]) >= majority)
}

fn write_evidence(output: &mut impl Write, replicas: &[Replica]) -> io::Result<()> {
    writeln!(
        output,
        "{:14}{:13}{:>11}{:>11}{:>16}{:>12}",
        "replica", "standing", "committed", "durable", "promised epoch", "log epoch"
    )?;
    for (node, evidence) in replicas {
        let standing = format!("{:?}", evidence.standing()).to_lowercase();
        let DiskEvidence {
            committed_height,
            durable_height,
            promised_epoch,
            log_epoch,
            ..
        } = evidence;
        match evidence.standing() {
            Standing::Unverified | Standing::Voting => {
                let origin = if evidence.is_log_stalled {
                    "  a log write does not finish"
                } else if evidence.has_initial_disk {
                    ""
                } else {
                    "  copied from a peer"
                };
                writeln!(
                    output,
                    "{node:14}{standing:13}{committed_height:11}{durable_height:11}{promised_epoch:16}{log_epoch:12}{origin}"
                )?;
            }
            _ => writeln!(output, "{node:14}{standing}")?,
        }
    }
    Ok(())
}

/// Describes what `partition` can lose if it continues with the disks of `survivors`.
fn describe_risk(
    index: usize,
    survivors: &[&Replica],
    majority: usize,
    committed_height: u64,
) -> String {
    let Some(height) = survivors
        .iter()
        .map(|(_, evidence)| evidence.durable_height)
        .max()
    else {
        return format!("partition {index} has no disk to trust");
    };
    let loss = if height < committed_height {
        format!(
            "blocks {} to {committed_height} were committed and are LOST here",
            height + 1
        )
    } else if survivors.len() < majority {
        format!("any acknowledged block above {height} is lost")
    } else {
        format!("if a trusted disk is an old copy, any acknowledged block above {height} is lost")
    };
    format!(
        "partition {index} continues from height {height} on {} of the {majority} disks that it needs; {loss}",
        survivors.len()
    )
}

fn ask_for_confirmation(names: &str) -> Result<()> {
    eprint!(
        "Trust the disks of {names}? Type yes if none of them is a restored copy and the unreachable replicas are stopped: "
    );
    let mut answer = String::new();
    io::Read::take(io::stdin().lock(), 64).read_line(&mut answer)?;
    ensure!(
        answer.trim().eq_ignore_ascii_case("yes"),
        "the answer was not yes, so nothing was changed"
    );
    Ok(())
}

/// Returns the highest height that a coordinator or shard knows to be committed, with that node.
async fn find_known_height(client: &Client) -> Option<(u64, NodeId)> {
    let get_height = async |node| {
        let height = match node {
            NodeId::Coordinator(index) => {
                let status = client.get_coordinator_status(index).await.ok()?;
                status.committed.version.height
            }
            NodeId::Shard(_) => {
                let diagnostics = client.get_diagnostics(node, None).await.ok()?;
                diagnostics.sum_values("announced_height")
            }
            NodeId::State { .. } => return None,
        };
        Some((height, node))
    };
    let heights = join_all(client.get_config().list_nodes().into_iter().map(get_height)).await;
    heights.into_iter().flatten().max()
}

#[tokio::main]
pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let client = Client::open(&arguments.directory, ClientOptions::default())?;
    let (topology, mut output) = (client.topology(), io::stdout());
    let nodes: Vec<_> = topology.list_state_nodes().collect();
    if let Some(node) = arguments
        .excluded_nodes
        .iter()
        .find(|node| !nodes.contains(node))
    {
        bail!("--exclude names {node}, which is not a state node of this cluster");
    }
    let (answers, known_height) = tokio::join!(
        join_all(nodes.iter().map(|&node| client.get_disk_evidence(node))),
        find_known_height(&client)
    );
    let is_any_answered = answers.iter().any(Result::is_ok);
    let mut replicas = Vec::<Replica>::new();
    for (node, answer) in nodes.into_iter().zip(answers) {
        let evidence = match answer {
            Ok(evidence) => evidence,
            Err(error) if error.is_permission_denied() => {
                return Err(error).context("recover needs valid admin credentials");
            }
            Err(error) if !is_any_answered => {
                return Err(error)
                    .context("no replica answers; start them, and check the credentials");
            }
            Err(error) => {
                tracing::warn!(%error, "no evidence");
                DiskEvidence::default()
            }
        };
        replicas.push((node, evidence));
    }
    write_evidence(&mut output, &replicas)?;
    if let Some((node, _)) = replicas
        .iter()
        .find(|(_, evidence)| evidence.standing() == Standing::Loading)
    {
        bail!("{node} is still loading its disk; run this command again when it has finished");
    }
    let (committed_height, witness) = (replicas.iter())
        .map(|(node, evidence)| (evidence.committed_height, *node))
        .chain(known_height)
        .max()
        .context("the cluster has no replica")?;
    let (majority, partitions) = (
        topology.majority(),
        replicas.chunks(topology.replica_count.into()),
    );
    if partitions
        .clone()
        .all(|partition| has_quorum(partition, majority))
    {
        return Ok(writeln!(
            output,
            "every partition has a quorum, so no disk needs to be trusted"
        )?);
    }

    let is_trustable = |(node, evidence): &&Replica| {
        evidence.has_initial_disk && !arguments.excluded_nodes.contains(node)
    };
    let is_survivor =
        |replica: &&Replica| is_trustable(replica) || replica.1.standing() == Standing::Voting;
    // An export reads the trusted replicas of every partition.
    let needs_export = (partitions.clone()).any(|partition| {
        !has_quorum(partition, majority) && partition.iter().filter(is_survivor).count() < majority
    });
    writeln!(
        output,
        "\nheight {committed_height} is known to be committed"
    )?;
    let (mut trusted, mut objections) = (Vec::<&Replica>::new(), Vec::new());
    for (index, partition) in partitions.enumerate() {
        let survivors: Vec<_> = partition.iter().filter(is_survivor).collect();
        if !has_quorum(partition, majority) {
            let risk = describe_risk(index, &survivors, majority, committed_height);
            ensure!(
                !survivors.is_empty(),
                "{risk}; start its replicas, or restore a backup"
            );
            writeln!(output, "{risk}")?;
            if (survivors.iter()).all(|(_, evidence)| evidence.durable_height < committed_height) {
                objections.push(format!(
                    "{witness} knows that height {committed_height} is committed, but no trusted disk of partition {index} has it"
                ));
            }
        } else if !needs_export {
            continue;
        }
        let is_needed =
            |replica: &&Replica| needs_export || replica.1.standing() == Standing::Unverified;
        for replica in partition.iter().filter(is_trustable).filter(is_needed) {
            objections.extend(silent_peers::list_objections(&client, replica, partition).await);
            trusted.push(replica);
        }
    }
    ensure!(
        objections.is_empty() || arguments.accept_data_loss,
        "nothing was changed: {}; start the missing replicas with their disks, or pass --accept-data-loss",
        objections.join("; ")
    );
    for objection in objections {
        writeln!(output, "warning: {objection}")?;
    }
    let names = trusted
        .iter()
        .map(|(node, _)| node.to_string())
        .collect::<Vec<_>>()
        .join(", ");
    if !arguments.yes {
        ask_for_confirmation(&names)?;
    }
    for &(node, ref evidence) in trusted {
        let result = client.trust_disk(node, evidence.incarnation).await;
        result
            .with_context(|| format!("cannot trust the disk of {node}; run this command again"))?;
        writeln!(output, "{node} votes")?;
    }
    if needs_export {
        writeln!(
            output,
            "too few disks remain for a quorum: start more replicas, or run `kiroa snapshot export` and restore that snapshot"
        )?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn voter_whose_log_write_hangs_is_no_part_of_a_quorum() {
        for is_log_stalled in [false, true] {
            let standings = [Standing::Voting, Standing::Voting, Standing::Unverified];
            let mut partition = standings.map(|standing| {
                let evidence = DiskEvidence {
                    standing: standing.into(),
                    ..DiskEvidence::default()
                };
                (NodeId::Shard(0), evidence)
            });
            partition[0].1.is_log_stalled = is_log_stalled;
            assert_eq!(has_quorum(&partition, 2), !is_log_stalled);
        }
    }
}
