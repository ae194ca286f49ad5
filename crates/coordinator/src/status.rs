//! What a coordinator reports about the partitions, and why one cannot take blocks.

use kiroa_protocol::{
    Timestamp, VotingStatus,
    api::{ApiError, PartitionSummary, ReplicaSummary, Standing},
};
use kiroa_types::{LayoutPhase, MembershipRecord, NodeId};

use crate::{
    replicas::{Partition, Replica, Replicas, get_durable_height, has_state},
    timing::TIMING,
};

/// Returns why some partition lacks the majority of `active_epoch`, or without one, a quorum.
pub(crate) fn find_partition_problem(
    now: Timestamp,
    replicas: &Replicas,
    active_epoch: Option<u64>,
    committed_height: u64,
) -> Option<ApiError> {
    let is_available = |partition: &Partition| match active_epoch {
        Some(epoch) => partition.has_majority(|replica| replica.is_usable(now, epoch)),
        None => partition
            .find_quorum(|replica| replica.get_recent_status(now).filter(|it| !it.is_stalled))
            .is_some(),
    };
    // A status from before the last commit may be behind only because it is old. One from before
    // the configuration may predate a copy from a replica that this configuration has dropped.
    let get_stale_height = |replica: &Replica| {
        replica.get_status_since(replicas.config_sequence())?;
        let status = replica.get_recent_status(now).filter(|status| {
            matches!(
                status.voting_status,
                VotingStatus::Empty | VotingStatus::Unverified
            )
        })?;
        let height = get_durable_height(status);
        (!has_state(status) || (active_epoch.is_some() && height < committed_height))
            .then_some((height, replica.node()))
    };
    let explain_partition = |partition: &Partition| {
        // Without a reported record, a silent spare or leaving replica may be the only voter.
        let replicas = partition.replicas().iter();
        let stale_heights: Option<Vec<_>> = replicas.map(get_stale_height).collect();
        match stale_heights.and_then(|heights| heights.into_iter().max()) {
            Some((height, node)) => ApiError::StalePartition {
                node,
                height,
                committed_height,
            },
            None => ApiError::PartitionUnavailable {
                partition: partition.index(),
                detail: describe_members(now, partition),
            },
        }
    };
    replicas
        .iter_partitions()
        .filter(|partition| !is_available(partition))
        .map(explain_partition)
        .min_by_key(ApiError::is_retryable)
}

/// Returns whether `replica` has been stalled for as long as a demotion takes.
fn is_hung(now: Timestamp, replica: &Replica) -> bool {
    replica.status().is_some_and(|it| it.is_stalled)
        && now >= replica.responsive_at() + TIMING.demotion_timeout
}

/// Returns why some partition of `active_epoch` cannot commit although a majority answers. The
/// leader still admits blocks, because those disks may only be slow.
pub(crate) fn find_hung_partition(
    now: Timestamp,
    replicas: &Replicas,
    active_epoch: u64,
) -> Option<ApiError> {
    let can_sync = |it: &Replica| it.is_usable(now, active_epoch) && !is_hung(now, it);
    let partition = (replicas.iter_partitions()).find(|it| !it.has_majority(can_sync))?;
    Some(ApiError::PartitionUnavailable {
        partition: partition.index(),
        detail: describe_members(now, partition),
    })
}

fn describe_members(now: Timestamp, partition: &Partition) -> String {
    let describe_member = |index| {
        let replica = partition.find_replica(index);
        let status = replica.and_then(|replica| replica.get_recent_status(now));
        let state = match status.map(|status| status.voting_status) {
            None if replica.is_none() => "is not in this coordinator's cluster.toml",
            None => "does not answer",
            _ if status.is_some_and(|it| it.is_stalled) => "answers, but makes no progress",
            Some(VotingStatus::Loading) => "is loading",
            Some(VotingStatus::Empty) => "has no state",
            Some(VotingStatus::Unverified) => "has restarted and is not verified",
            Some(VotingStatus::Voting) => "is up",
        };
        let node = NodeId::State {
            partition: partition.index(),
            replica: index,
        };
        match partition.record().is_voter(index) {
            true => format!("{node} {state}"),
            false => format!("{node} {state} (not a voter)"),
        }
    };
    let (record, target) = (partition.record(), partition.target());
    // While the tolerance rises, a quorum can need the answer of any replica.
    let indexes = match record.set.tolerance < target.set.tolerance {
        true => &record.list_members() | &target.list_replicas(),
        false => &record.list_members() | &target.leaving,
    };
    Vec::from_iter(indexes.into_iter().map(describe_member)).join(", ")
}

fn get_standing(now: Timestamp, partition: &Partition, replica: &Replica) -> Option<Standing> {
    let (index, record, target) = (replica.index(), partition.record(), partition.target());
    if !record.is_member(index) && target.leaving.contains(&index) {
        return Some(Standing::Removed);
    }
    let status = replica.get_recent_status(now)?;
    // Operators stop the next replica once this one is `voting`, so an election without that one
    // must already find it in the only set.
    let is_voter = |record: &MembershipRecord| {
        record.phase != LayoutPhase::Pending && record.set.voters.contains(&index)
    };
    Some(match status.voting_status {
        _ if !record.is_member(index) && target.spares.contains(&index) => Standing::Spare,
        VotingStatus::Loading => Standing::Loading,
        VotingStatus::Empty => Standing::Empty,
        VotingStatus::Unverified => Standing::Unverified,
        VotingStatus::Voting
            if !is_voter(record) || !status.record.as_ref().is_some_and(is_voter) =>
        {
            Standing::Learner
        }
        // It survives no further failure, like a voter that does not answer.
        VotingStatus::Voting if is_hung(now, replica) => return None,
        VotingStatus::Voting if replica.is_lagging() => Standing::Learner,
        VotingStatus::Voting => Standing::Voting,
    })
}

/// Lists the configured replicas of `partition` by index.
pub(crate) fn summarize_replicas(now: Timestamp, partition: &Partition) -> Vec<ReplicaSummary> {
    let summarize_replica = |replica: &Replica| ReplicaSummary {
        node: replica.node(),
        standing: get_standing(now, partition, replica),
        durable_height: replica.status().map_or(0, get_durable_height),
        damage: replica
            .get_recent_status(now)
            .and_then(|status| status.damage.clone()),
    };
    let mut summaries = Vec::from_iter(partition.replicas().iter().map(summarize_replica));
    summaries.sort_by_key(|summary| summary.node);
    summaries
}

/// `config_revision` is that of an active coordinator, and `None` on any other.
pub(crate) fn summarize_partition(
    now: Timestamp,
    partition: &Partition,
    config_revision: Option<u64>,
) -> PartitionSummary {
    let record = partition.record();
    let is_durable = config_revision.is_some() && partition.is_record_durable();
    let is_voting = |replica| get_standing(now, partition, replica) == Some(Standing::Voting);
    PartitionSummary {
        record: record.clone(),
        is_durable,
        is_target_reached: is_durable
            // The target below is that of this coordinator's revision, which may be older (P3).
            && config_revision == Some(record.config_revision)
            && record.set == partition.target().set
            && record.next_set.is_none()
            && record.learners.is_empty()
            && partition.members().iter().all(is_voting),
    }
}
