//! Which replicas have the history that an export must contain.

use kiroa_api::proto::DiskEvidence;
use kiroa_protocol::{RECOVERY_EPOCH_STEP, precedes_recovery};
use kiroa_types::NodeId;

use crate::commands::recover::witnesses::list_superseded_replicas;

/// Returns whether a recovery lies between the log of `disk` and `leader_epoch`, in either order.
pub(super) fn is_separated_from_leader(disk: &DiskEvidence, leader_epoch: u64) -> bool {
    precedes_recovery(disk.log_epoch, leader_epoch)
        || precedes_recovery(leader_epoch, disk.log_epoch)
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
