//! The choice of the prefix that a new epoch adopts.

use kiroa_protocol::{AdoptedBuild, Outcome, ReplicaStatus, api::ApiError};
use kiroa_types::{BuildId, Header, NodeId, SessionId, StateVersion, SubtreeRoot};

use crate::{
    history::History,
    replicas::{Replica, find_durable_report, get_durable_height, holds_version},
};

/// The replicas of one partition whose logs an election considers.
pub(super) type Logs<'a> = Vec<(NodeId, &'a ReplicaStatus)>;

/// Returns the log with the highest `(log_epoch, height)` in each quorum.
fn list_best_logs<'a>(quorums: &[Logs<'a>]) -> Vec<(NodeId, &'a ReplicaStatus)> {
    let get_rank = |(_, status): &(NodeId, &ReplicaStatus)| {
        (status.get_log_epoch(), get_durable_height(status))
    };
    Vec::from_iter(
        (quorums.iter()).filter_map(|quorum| quorum.iter().copied().max_by_key(get_rank)),
    )
}

/// Returns the sessions above `committed` that an earlier epoch may have committed, each with
/// a build that every partition has logged.
///
/// Each quorum intersects every committing majority. The log with the highest `(log_epoch, height)`
/// therefore contains every committed block, and so does the common prefix of those logs (P3).
pub(super) fn select_prefix(
    committed: &Header,
    quorums: &[Logs<'_>],
) -> Result<Vec<(SessionId, BuildId)>, ApiError> {
    let best_logs = list_best_logs(quorums);
    if let Some((node, status)) =
        (best_logs.iter()).find(|(_, status)| !holds_version(status, committed.version))
    {
        return Err(ApiError::StalePartition {
            node: *node,
            height: get_durable_height(status),
            committed_height: committed.version.height,
        });
    }
    let (mut prefix, mut tip) = (Vec::new(), committed.version);
    for report in (best_logs.first().into_iter()).flat_map(|(_, status)| &status.versions) {
        let version = report.session.derive_version();
        if report.session.base_version == tip
            && (best_logs.iter()).all(|(_, status)| holds_version(status, version))
            && let Some(build) = find_common_build(version, quorums)?
        {
            prefix.push((report.session, build));
            tip = version;
        }
    }
    Ok(prefix)
}

/// Returns whether `version` is in `history` or in the `prefix` that follows it. A version that
/// precedes `history` cannot be compared, and counts as contained.
pub(super) fn contains_version<'a>(
    history: &History,
    prefix: impl IntoIterator<Item = &'a (SessionId, BuildId)>,
    version: StateVersion,
) -> bool {
    match version.height <= history.committed_height() {
        // A shard that has followed no leader reports the default.
        _ if version == StateVersion::default() => true,
        true => (history.get_result(version.height)).is_none_or(|it| it.header.version == version),
        false => (prefix.into_iter()).any(|(session, _)| session.derive_version() == version),
    }
}

/// Returns the error for `quorums` that lack the `committed` version which `witness` knows.
pub(super) fn describe_missing_version(
    quorums: &[Logs<'_>],
    witness: NodeId,
    committed: StateVersion,
) -> ApiError {
    let best_logs = quorums.iter().filter_map(|quorum| {
        let logs =
            (quorum.iter()).map(|(node, it)| (it.get_log_epoch(), get_durable_height(it), *node));
        logs.max().map(|(_, height, node)| (height, node))
    });
    match best_logs.min() {
        Some((height, node)) if height < committed.height => ApiError::StalePartition {
            node,
            height,
            committed_height: committed.height,
        },
        _ => ApiError::Divergence {
            height: committed.height,
            detail: format!(
                "{witness} knows that version {committed} is committed, but the replicas have other blocks"
            ),
        },
    }
}

fn get_best_log_epoch(quorum: &Logs<'_>) -> u64 {
    let log_epochs = quorum.iter().map(|(_, status)| status.get_log_epoch());
    log_epochs.max().unwrap_or(0)
}

pub(super) fn list_best_log_epochs(quorums: &[Logs<'_>]) -> Vec<u64> {
    quorums.iter().map(get_best_log_epoch).collect()
}

/// Returns the logged outcome of `version`, unless the log is older than the best one and may
/// therefore hold the output of a build that did not commit.
fn find_outcome(
    status: &ReplicaStatus,
    version: StateVersion,
    best_log_epoch: u64,
) -> Option<Outcome> {
    let report = find_durable_report(status, version)?;
    report
        .outcome
        .filter(|_| status.get_log_epoch() >= best_log_epoch)
}

/// Returns the only outcome that `version` may have committed with. Fails if the logs of the best
/// epoch disagree, because nothing shows which of them counted in a commit.
fn select_outcome(version: StateVersion, quorum: &Logs<'_>) -> Result<Option<Outcome>, ApiError> {
    let best_log_epoch = get_best_log_epoch(quorum);
    let mut outcomes = (quorum.iter())
        .filter_map(|(node, status)| Some((node, find_outcome(status, version, best_log_epoch)?)));
    let Some((first_node, first)) = outcomes.next() else {
        return Ok(None);
    };
    match outcomes.find(|(_, outcome)| *outcome != first) {
        None => Ok(Some(first)),
        Some((node, _)) => Err(ApiError::Divergence {
            height: version.height,
            detail: format!("{first_node} and {node} have logged different outcomes"),
        }),
    }
}

/// A commit needs one build on a majority of every partition, so without one, `version` was not
/// committed and must be executed again (P1).
fn find_common_build(
    version: StateVersion,
    quorums: &[Logs<'_>],
) -> Result<Option<BuildId>, ApiError> {
    let list_builds = |quorum: &Logs<'_>| -> Result<Vec<BuildId>, ApiError> {
        let expected = select_outcome(version, quorum)?;
        let reports = (quorum.iter())
            .filter_map(|(_, status)| find_durable_report(status, version))
            .filter(|report| (report.outcome.zip(expected)).is_none_or(|(own, it)| own == it));
        Ok(reports.flat_map(|report| report.builds.clone()).collect())
    };
    let build_lists: Vec<_> = quorums.iter().map(list_builds).collect::<Result<_, _>>()?;
    Ok((build_lists.iter().flatten().copied())
        .find(|build| build_lists.iter().all(|list| list.contains(build))))
}

/// Describes the builds of `prefix` to the replicas of `partition`. Once a majority has logged
/// them, every later quorum finds the same common build, whichever replicas it has (P3).
pub(super) fn list_adopted_builds<'a>(
    prefix: impl Iterator<Item = &'a (SessionId, BuildId)>,
    partition: &[Replica],
    best_log_epoch: u64,
) -> Vec<AdoptedBuild> {
    let describe_build = |&(session, build): &(SessionId, BuildId)| {
        let version = session.derive_version();
        let outcome = (partition.iter())
            .find_map(|replica| find_outcome(replica.status()?, version, best_log_epoch));
        AdoptedBuild {
            version,
            build,
            outcome,
        }
    };
    prefix.map(describe_build).collect()
}

/// Returns the partitions' roots at `committed`, unless one is not hashed yet. Each is the most
/// common one in its quorum. The heartbeats then stop a replica that has another.
pub(super) fn find_committed_roots(
    committed: &Header,
    quorums: &[Logs<'_>],
) -> Result<Option<Vec<SubtreeRoot>>, ApiError> {
    let find_root = |quorum: &Logs<'_>| {
        let best_log_epoch = get_best_log_epoch(quorum);
        let roots = Vec::from_iter(quorum.iter().filter_map(|(_, status)| {
            match status.headers.last() == Some(committed) {
                true => Some(status.committed_root),
                false => Some(find_outcome(status, committed.version, best_log_epoch)?.root),
            }
        }));
        let count_holders = |root: &SubtreeRoot| roots.iter().filter(|it| *it == root).count();
        roots.iter().copied().max_by_key(count_holders)
    };
    let roots: Option<Vec<_>> = quorums.iter().map(find_root).collect();
    match (roots.as_ref()).and_then(|roots| kiroa_trie::fold_roots(roots).ok()) {
        Some(root) if root != committed.state_root => Err(ApiError::Divergence {
            height: committed.version.height,
            detail: format!(
                "the stored state has root {root}, but the header has {}",
                committed.state_root
            ),
        }),
        _ => Ok(roots),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        replicas::Replicas,
        test_support::{
            EPOCH, create_genesis, create_record, create_report, create_status, create_topology,
        },
    };

    /// Returns the prefix length for two quorums of two replicas with the given builds.
    fn count_adopted(builds: [[&[u64]; 2]; 2]) -> usize {
        let statuses = builds.map(|quorum| {
            quorum.map(|builds| create_status((!builds.is_empty()).then(|| create_report(builds))))
        });
        let quorums = (statuses.each_ref())
            .map(|quorum| Vec::from_iter(quorum.iter().map(|status| (NodeId::Shard(0), status))));
        select_prefix(&create_genesis(), &quorums).unwrap().len()
    }

    #[test]
    fn p3_block_that_one_replica_of_each_quorum_holds_is_adopted() {
        assert_eq!(count_adopted([[&[1], &[]], [&[], &[1]]]), 1);
        assert_eq!(count_adopted([[&[1], &[1]], [&[], &[]]]), 0);
    }

    #[test]
    fn p3_log_of_a_later_epoch_is_preferred_to_a_longer_one() {
        let (longer, mut later) = (
            create_status(Some(create_report(&[1]))),
            create_status(None),
        );
        later.record = Some(create_record(2 * EPOCH));
        let quorum = vec![(NodeId::Shard(0), &longer), (NodeId::Shard(1), &later)];
        assert_eq!(select_prefix(&create_genesis(), &[quorum]), Ok(Vec::new()));
    }

    #[test]
    fn p1_block_that_partitions_logged_from_different_builds_is_not_adopted() {
        assert_eq!(count_adopted([[&[1], &[1]], [&[2], &[2]]]), 0);
        assert_eq!(count_adopted([[&[1, 2], &[1]], [&[2], &[]]]), 1);
    }

    /// Returns a status whose log of `log_epoch` has the output of `build`, which is its own.
    fn create_logged_status(build: u8, log_epoch: u64) -> ReplicaStatus {
        let mut report = create_report(&[build.into()]);
        report.outcome.as_mut().unwrap().write_set_digest.0[0] = build;
        ReplicaStatus {
            record: Some(create_record(log_epoch)),
            ..create_status(Some(report))
        }
    }

    #[test]
    fn p1_build_of_the_latest_log_is_adopted_and_equally_late_logs_must_agree() {
        let select_build = |first_log_epoch| {
            let statuses = [(1, first_log_epoch), (2, 2 * EPOCH)]
                .map(|(build, log_epoch)| create_logged_status(build, log_epoch));
            let quorum = Vec::from_iter(statuses.iter().map(|status| (NodeId::Shard(0), status)));
            select_prefix(&create_genesis(), &[quorum]).map(|prefix| prefix[0].1)
        };
        assert_eq!(select_build(EPOCH), Ok(BuildId(2)));
        assert!(matches!(
            select_build(2 * EPOCH),
            Err(ApiError::Divergence { height: 1, .. })
        ));
    }

    #[test]
    fn p1_adopted_outcome_comes_only_from_a_log_of_the_best_epoch() {
        let mut replicas = Replicas::new(create_topology());
        let statuses = [(1, EPOCH), (2, 2 * EPOCH), (1, EPOCH), (1, EPOCH)]
            .map(|(build, log_epoch)| create_logged_status(build, log_epoch));
        for (node, status) in create_topology().list_state_nodes().zip(&statuses) {
            replicas.record_status(node, status.clone(), 1, 0);
        }
        let prefix = [(create_report(&[]).session, BuildId(2))];
        let find_adopted_outcome = |partition| {
            list_adopted_builds(prefix.iter(), replicas.get_partition(partition), 2 * EPOCH)[0]
                .outcome
        };
        let outcomes = [0, 1].map(find_adopted_outcome);
        assert_eq!(outcomes, [statuses[1].versions[0].outcome, None]);
    }

    #[test]
    fn p1_committed_roots_are_verified_whichever_replica_has_a_wrong_one() {
        let (valid, mut wrong) = (create_status(None), create_status(None));
        wrong.committed_root = SubtreeRoot::Internal(kiroa_types::Hash::digest(b"wrong"));
        let find_roots = |statuses: &[&ReplicaStatus]| {
            let quorum = Vec::from_iter(statuses.iter().map(|&it| (NodeId::Shard(0), it)));
            find_committed_roots(
                &create_genesis(),
                &[quorum, vec![(NodeId::Shard(0), &valid)]],
            )
        };
        for index in 0..3 {
            let mut statuses = [&valid; 3];
            statuses[index] = &wrong;
            assert_eq!(find_roots(&statuses), Ok(Some(vec![SubtreeRoot::Empty; 2])));
        }
        assert!(matches!(
            find_roots(&[&wrong]),
            Err(ApiError::Divergence { .. })
        ));
    }
}
