//! Checks that the state of a moved sole replica has followed it. No peer could supply or
//! contradict that state, so a start from anything less would lose committed blocks (P3).

use std::sync::Arc;

use kiroa_config::{Cluster, format_release_name};
use kiroa_storage::{FileDisk, StorageError, check_inventory, has_manifest, has_state_source};
use kiroa_types::NodeId;

use crate::{NodeError, error::is_disk_failure};

fn report_incomplete_copy(cluster: &Cluster, node: NodeId, cause: impl ToString) -> NodeError {
    NodeError::IncompleteCopy {
        directory: cluster.get_data_directory(node),
        cause: cause.to_string(),
        confirmation: cluster.describe_move_confirmation(node),
    }
}

/// Fails if `node` is a sole replica that may have been moved, and its directory has no state. It
/// would otherwise run without one, or from the base state, where the copy is meant to go.
pub(crate) fn check_moved_state(cluster: &Cluster, node: NodeId) -> Result<(), NodeError> {
    let (config, directory) = (&cluster.config, cluster.get_data_directory(node));
    let is_revoked_sole_replica = matches!(node, NodeId::State { .. })
        && config.topology.replica_count == 1
        && (config.get_credential_record(&node.to_string())).min_generation > 0;
    if is_revoked_sole_replica && !has_state_source(&directory) {
        return Err(NodeError::MissingState(directory));
    }
    // Every copy of the cluster directory or of a bundle has an unused marker.
    if cluster.has_unrecorded_move(node)? && !has_manifest(&directory) {
        let cause = "it has only a bootstrap marker, which is right only if the node has never run";
        return Err(report_incomplete_copy(cluster, node, cause));
    }
    Ok(())
}

/// Fails if `node` has not run since a move, and `disk` lacks the inventory of its release or
/// differs from it.
pub(crate) fn compare_inventory(
    cluster: &Cluster,
    node: NodeId,
    disk: Arc<FileDisk>,
) -> Result<(), NodeError> {
    if !cluster.has_unrecorded_move(node)? {
        return Ok(());
    }
    let release_name = format_release_name(cluster.config.get_move_count(node));
    let has_inventory =
        check_inventory(disk, Some(&release_name)).map_err(|error| match &error {
            StorageError::Io { cause, .. } if is_disk_failure(cause) => NodeError::Storage(error),
            _ => report_incomplete_copy(cluster, node, error),
        })?;
    // Recovery removes the inventory, and a node behind NAT records its move only later.
    if has_inventory {
        cluster.record_verified_copy(node)?;
    } else if !cluster.is_copy_verified(node)? {
        let cause = format!(
            "it has no file `inventory` (if the original has none, run `kiroa cluster --dir \
             DIRECTORY release {node}` on the old host)"
        );
        return Err(report_incomplete_copy(cluster, node, cause));
    }
    Ok(())
}
