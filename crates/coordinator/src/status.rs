//! Why a partition cannot take blocks.

use kiroa_protocol::{
    Timestamp, VotingStatus,
    api::{ApiError, ReplicaSummary, Standing},
};

use crate::replicas::{Replica, Replicas, get_durable_height, has_state};

/// Returns why some partition lacks the majority of `active_epoch`, or without one, a quorum.
pub(crate) fn find_partition_problem(
    now: Timestamp,
    replicas: &Replicas,
    active_epoch: Option<u64>,
    committed_height: u64,
) -> Option<ApiError> {
    // A leader commits by the statuses of a majority, so one of every majority has its watermark,
    // unless the operator has trusted old disks.
    let has_watermark = |replica: &Replica| {
        (replica.get_recent_status(now))
            .is_some_and(|it| get_durable_height(it) >= committed_height)
    };
    let is_available = |partition: &[Replica]| match active_epoch {
        Some(epoch) => {
            replicas.has_majority(partition, |replica| replica.is_usable(now, epoch))
                && partition.iter().any(has_watermark)
        }
        None => replicas.has_quorum(partition, |replica| {
            replica
                .get_recent_status(now)
                .filter(|status| !status.is_log_stalled)
        }),
    };
    // A status from before the last commit may be behind only because it is old.
    let get_stale_height = |replica: &Replica| {
        let status = replica.get_recent_status(now).filter(|status| {
            (status.is_vote_assumed && has_state(status))
                || matches!(
                    status.voting_status,
                    VotingStatus::Empty | VotingStatus::Unverified
                )
        })?;
        let height = get_durable_height(status);
        (!has_state(status) || (active_epoch.is_some() && height < committed_height))
            .then_some((height, replica.node()))
    };
    let leader_height = active_epoch.map_or(0, |_| committed_height);
    let explain_partition = |(index, partition): (u16, &[Replica])| {
        let stale_heights: Option<Vec<_>> = partition.iter().map(get_stale_height).collect();
        match stale_heights.and_then(|heights| heights.into_iter().max()) {
            Some((height, node)) => ApiError::StalePartition {
                node,
                height,
                committed_height,
            },
            None => ApiError::PartitionUnavailable {
                partition: index,
                detail: Vec::from_iter(
                    partition
                        .iter()
                        .map(|it| describe_replica(now, it, leader_height)),
                )
                .join(", "),
            },
        }
    };
    ((0..).zip(replicas.iter_partitions()))
        .filter(|(_, partition)| !is_available(partition))
        .map(explain_partition)
        .min_by_key(ApiError::is_retryable)
}

fn describe_replica(now: Timestamp, replica: &Replica, committed_height: u64) -> String {
    let ReplicaSummary {
        node,
        standing,
        durable_height,
        ..
    } = summarize_replica(now, replica);
    let is_assumed = replica.status().is_some_and(|it| it.is_vote_assumed);
    let state = match standing {
        None => "does not answer",
        _ if replica.status().is_some_and(|it| it.is_log_stalled) => {
            "has a log write that does not finish"
        }
        Some(Standing::Loading) => "is loading",
        Some(Standing::Empty) => "has no state",
        Some(Standing::Unverified) => "has restarted and is not verified",
        Some(Standing::Voting) if is_assumed && durable_height < committed_height => &format!(
            "was trusted at height {durable_height} although height {committed_height} is committed"
        ),
        Some(_) => "is up",
    };
    format!("{node} {state}")
}

pub(crate) fn summarize_replica(now: Timestamp, replica: &Replica) -> ReplicaSummary {
    ReplicaSummary {
        node: replica.node(),
        standing: (replica.get_recent_status(now)).map(|status| match status.voting_status {
            VotingStatus::Loading => Standing::Loading,
            VotingStatus::Empty => Standing::Empty,
            VotingStatus::Unverified => Standing::Unverified,
            VotingStatus::Voting => Standing::Voting,
        }),
        durable_height: replica.status().map_or(0, get_durable_height),
        damage: (replica.get_recent_status(now)).and_then(|status| status.damage.clone()),
    }
}
