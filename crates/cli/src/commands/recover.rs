//! `kiroa recover`.

mod outcome;
mod silent_peers;
pub(super) mod witnesses;

use std::{
    io::{self, BufRead, Write},
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use kiroa_api::proto::{DiskEvidence, Standing};
use kiroa_client::{Client, ClientError, ClientOptions};
use kiroa_types::NodeId;

use self::{
    outcome::{Outcome, POLL_INTERVAL, REFUSAL_ADVICE, wait_for_outcome},
    witnesses::{Witness, collect_witnesses, describe_silence, list_superseded_replicas},
};

/// A replica that was just started refuses connections like a stopped one, for at most this long.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(10);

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
    /// Trust the disks even if committed blocks are missing from them, or a silent node may still run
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

/// Returns whether a majority of `partition` is unreachable or loading, or an unverified replica
/// still awaits the answer of a running peer about a token or a revocation.
fn may_be_starting<E>(partition: &[Result<DiskEvidence, E>], majority: usize) -> bool {
    let is_running = |&peer: &u32| partition.get(peer as usize).is_some_and(Result::is_ok);
    let awaits_running_peer = |evidence: &DiskEvidence| {
        let mut peers = (evidence.token_holders.iter()).chain(&evidence.uninformed_peers);
        evidence.standing() == Standing::Unverified && peers.any(is_running)
    };
    let mut loaded = (partition.iter().flatten()).filter(|it| it.standing() != Standing::Loading);
    loaded.clone().count() < majority || loaded.any(awaits_running_peer)
}

/// Asks each replica for its evidence, and again until [`STARTUP_TIMEOUT`] while some partition
/// [`may_be_starting`]. Only an export or an objection could follow from that evidence.
async fn collect_evidence(client: &Client) -> Vec<Result<DiskEvidence, ClientError>> {
    let (topology, deadline) = (client.topology(), Instant::now() + STARTUP_TIMEOUT);
    let mut is_wait_reported = false;
    loop {
        let calls = (topology.list_state_nodes()).map(|node| client.get_disk_evidence(node));
        let answers = join_all(calls).await;
        let is_starting = (answers.chunks(topology.replica_count.into()))
            .any(|partition| may_be_starting(partition, topology.majority()));
        let is_refused = (answers.iter()).any(|it| it.as_ref().is_err_and(|it| !it.is_retryable()));
        if !is_starting || is_refused || Instant::now() >= deadline {
            return answers;
        }
        if !std::mem::replace(&mut is_wait_reported, true) {
            eprintln!("waiting for replicas that may be starting, for up to {STARTUP_TIMEOUT:?}");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn write_evidence(output: &mut impl Write, replicas: &[Replica]) -> io::Result<()> {
    writeln!(
        output,
        "{:14}{:13}{:>11}{:>11}{:>21}{:>21}",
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
                } else if evidence.has_initial_disk && !evidence.is_incomplete_copy {
                    ""
                } else {
                    "  copied from a peer"
                };
                writeln!(
                    output,
                    "{node:14}{standing:13}{committed_height:11}{durable_height:11}{promised_epoch:21}{log_epoch:21}{origin}"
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

/// Fails unless the flags of `arguments` accept `objections`, and the user confirms `question`.
fn ask_for_confirmation(
    arguments: &Arguments,
    objections: &[String],
    question: &str,
) -> Result<()> {
    ensure!(
        objections.is_empty() || arguments.accept_data_loss,
        "nothing was changed: {}; start the missing nodes with their disks, or pass --accept-data-loss",
        objections.join("; ")
    );
    for objection in objections {
        writeln!(io::stdout(), "warning: {objection}")?;
    }
    if arguments.yes {
        return Ok(());
    }
    eprint!("{question}: ");
    let mut answer = String::new();
    io::Read::take(io::stdin().lock(), 64).read_line(&mut answer)?;
    ensure!(
        answer.trim().eq_ignore_ascii_case("yes"),
        "the answer was not yes, so nothing was changed"
    );
    Ok(())
}

/// Waits for a coordinator's decision on the quorums. Fails if that is a refusal, or if the cluster
/// takes no blocks and `has_lost_blocks`. Unless `is_silence_accepted`, asks before it ends a wait
/// for `silent_nodes`.
async fn check_outcome(
    client: &Client,
    arguments: &Arguments,
    silent_nodes: &[NodeId],
    (mut is_silence_accepted, has_lost_blocks): (bool, bool),
) -> Result<()> {
    loop {
        match wait_for_outcome(client, silent_nodes, is_silence_accepted).await {
            Outcome::Accepted => return Ok(()),
            Outcome::Waiting => {
                let objections = Vec::from_iter(silent_nodes.iter().map(describe_silence));
                let question =
                    "Continue without those nodes? Type yes if no replica has a restored copy";
                ask_for_confirmation(arguments, &objections, question)?;
                is_silence_accepted = true;
            }
            Outcome::Refused(problem) => bail!(
                "the cluster refuses blocks, and no flag of this command changes that: {problem}; {REFUSAL_ADVICE}"
            ),
            Outcome::Undecided(cause) if has_lost_blocks => {
                bail!("the cluster takes no blocks: {cause}; {REFUSAL_ADVICE}")
            }
            Outcome::Undecided(cause) => {
                let mut output = io::stdout();
                return Ok(writeln!(
                    output,
                    "warning: the cluster takes no blocks yet: {cause}"
                )?);
            }
        }
    }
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
    let answers = collect_evidence(&client).await;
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
    let (mut witnesses, silent_nodes) = collect_witnesses(&client, &replicas).await;
    let partitions = replicas.chunks(topology.replica_count.into());
    let superseded = Vec::from_iter(partitions.flat_map(list_superseded_replicas));
    witnesses.retain(|witness| !superseded.contains(&witness.node));
    for (node, evidence) in replicas.iter_mut().filter(|it| superseded.contains(&it.0)) {
        writeln!(
            output,
            "{node} has a log from before a recovery, so its blocks do not count"
        )?;
        (evidence.committed_height, evidence.durable_height) = (0, 0);
        evidence.versions.clear();
    }
    witnesses.extend((replicas.iter()).filter_map(|(node, it)| Witness::from_evidence(*node, it)));
    let committed_height = witnesses.iter().max().map_or(0, |it| it.height);
    let (majority, partitions) = (
        topology.majority(),
        replicas.chunks(topology.replica_count.into()),
    );
    if partitions
        .clone()
        .all(|partition| has_quorum(partition, majority))
    {
        writeln!(
            output,
            "every partition has a quorum, so no disk needs to be trusted"
        )?;
        return check_outcome(&client, &arguments, &silent_nodes, (false, false)).await;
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
    let mut has_lost_blocks = false;
    for (index, partition) in partitions.enumerate() {
        let survivors: Vec<_> = partition.iter().filter(is_survivor).collect();
        if !has_quorum(partition, majority) {
            let risk = describe_risk(index, &survivors, majority, committed_height);
            ensure!(
                !survivors.is_empty(),
                "{risk}; start its replicas, or restore a backup"
            );
            writeln!(output, "{risk}")?;
            let is_lost =
                |witness: &&Witness| !survivors.iter().any(|it| witness.is_held_by(&it.1));
            if let Some(Witness { node, height, .. }) = witnesses.iter().filter(is_lost).max() {
                has_lost_blocks = true;
                objections.push(format!(
                    "{node} knows that height {height} is committed, but no trusted disk of partition {index} has that block"
                ));
            }
        } else if !needs_export {
            continue;
        }
        let is_needed =
            |replica: &&Replica| needs_export || replica.1.standing() == Standing::Unverified;
        for replica in partition.iter().filter(is_trustable).filter(is_needed) {
            objections.extend(silent_peers::list_objections(&client, replica, partition).await);
            if replica.1.is_incomplete_copy {
                objections.push(format!(
                    "{} has a peer's copy that had not caught up",
                    replica.0
                ));
            }
            trusted.push(replica);
        }
    }
    objections.extend(silent_nodes.iter().map(describe_silence));
    let names = trusted
        .iter()
        .map(|(node, _)| node.to_string())
        .collect::<Vec<_>>()
        .join(", ");
    let question = format!(
        "Trust the disks of {names}? Type yes if none of them is a restored copy and the unreachable replicas are stopped"
    );
    ask_for_confirmation(&arguments, &objections, &question)?;
    for &(node, ref evidence) in trusted {
        let result = client.trust_disk(node, evidence.incarnation).await;
        result
            .with_context(|| format!("cannot trust the disk of {node}; run this command again"))?;
        writeln!(output, "{node} votes")?;
    }
    if needs_export {
        let advice = "too few disks remain for a quorum: start more replicas, or run `kiroa snapshot export` and restore that snapshot";
        // The procedure for an export runs no coordinator. With one, success means a quorum.
        ensure!(client.get_status().await.is_err(), advice);
        writeln!(output, "{advice}")?;
        return Ok(());
    }
    check_outcome(&client, &arguments, &silent_nodes, (true, has_lost_blocks)).await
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

    #[test]
    fn evidence_is_collected_again_only_while_an_awaited_peer_runs() {
        for (peer, is_running) in [(1, true), (2, false)] {
            for (token_holders, uninformed_peers) in [(vec![peer], vec![]), (vec![], vec![peer])] {
                let restarted = DiskEvidence {
                    standing: Standing::Unverified.into(),
                    token_holders,
                    uninformed_peers,
                    ..DiskEvidence::default()
                };
                let voter = DiskEvidence {
                    standing: Standing::Voting.into(),
                    ..DiskEvidence::default()
                };
                let partition = [Ok(restarted), Ok(voter), Err(())];
                assert_eq!(may_be_starting(&partition, 2), is_running);
            }
        }
    }
}
