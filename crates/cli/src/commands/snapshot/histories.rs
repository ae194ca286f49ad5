//! Which replicas have the history that an export must contain.

use kiroa_api::proto::{DiskEvidence, Standing};
use kiroa_protocol::RECOVERY_EPOCH_STEP;
use kiroa_types::NodeId;

use crate::commands::recover::witnesses::{Witness, list_superseded_replicas};

/// Returns one of `witnesses` whose height a voting majority of its partition has not logged. Either
/// its block was given up, or that majority includes an old disk.
pub(super) fn find_minority_replica(
    witnesses: &[Witness],
    disks: &[(NodeId, DiskEvidence)],
    replica_count: u16,
) -> Option<Witness> {
    let get_partition = |node| match node {
        NodeId::State { partition, .. } => Some(partition),
        _ => None,
    };
    witnesses.iter().copied().find(|witness| {
        let shorter_logs = disks.iter().filter(|(node, disk)| {
            get_partition(*node) == get_partition(witness.node)
                && disk.standing() == Standing::Voting
                && disk.durable_height < witness.height
        });
        shorter_logs.count() > usize::from(replica_count / 2)
    })
}

/// Returns a superseded replica of `partition` that may have the current history instead of its
/// peers, and whose export at `exact_height`, or else at the end of its log, may differ from theirs.
///
/// Epochs order the recoveries of two histories only if the coordinators' clocks were correct. A
/// majority with the later epoch confirms the order, because it includes a replica of every recovery.
pub(super) fn find_rival_replica(
    partition: &[(NodeId, DiskEvidence)],
    exact_height: Option<u64>,
) -> Option<NodeId> {
    let superseded = list_superseded_replicas(partition);
    let (earlier, later): (Vec<_>, Vec<_>) = (partition.iter())
        .filter(|(_, disk)| disk.log_epoch >= RECOVERY_EPOCH_STEP)
        .partition(|(node, _)| superseded.contains(node));
    if later.len() > partition.len() / 2 {
        return None;
    }
    let later_versions = Vec::from_iter(later.iter().flat_map(|(_, disk)| &disk.versions));
    let is_rival = |disk: &DiskEvidence| {
        let all_versions = later_versions.iter().copied().chain(&disk.versions);
        let height = exact_height.or(all_versions.map(|it| it.height).max());
        // A common version implies that all lower ones are common too.
        !(disk.versions.iter()).any(|it| Some(it.height) >= height && later_versions.contains(&it))
    };
    let (node, _) = earlier.iter().find(|(_, disk)| is_rival(disk))?;
    Some(*node)
}
