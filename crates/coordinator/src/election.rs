//! The choice of the prefix that a new epoch adopts.

use kiroa_protocol::{ReplicaStatus, api::ApiError};
use kiroa_types::{Header, NodeId, SessionId};

use crate::replicas::{get_durable_height, holds_version};

/// Returns the sessions above `committed` that an earlier epoch may have committed.
///
/// `partitions` holds each partition's quorum, which intersects every committing majority. The log
/// with the highest `(log_epoch, height)` therefore contains every committed block, and so does
/// the common prefix of those logs (P3).
pub(crate) fn select_prefix(
    committed: &Header,
    partitions: &[Vec<(NodeId, &ReplicaStatus)>],
) -> Result<Vec<SessionId>, ApiError> {
    let best_logs: Vec<_> = partitions
        .iter()
        .filter_map(|quorum| {
            quorum
                .iter()
                .max_by_key(|(_, status)| (status.log_epoch, get_durable_height(status)))
        })
        .collect();
    if let Some((node, status)) = best_logs
        .iter()
        .find(|(_, status)| !holds_version(status, committed.version))
    {
        return Err(ApiError::StalePartition {
            node: *node,
            height: get_durable_height(status),
            committed_height: committed.version.height,
        });
    }
    check_committed_root(committed, partitions)?;
    let mut prefix = Vec::new();
    let mut tip = committed.version;
    for report in best_logs
        .first()
        .into_iter()
        .flat_map(|(_, status)| &status.versions)
    {
        let version = report.session.derive_version();
        if report.session.base_version == tip
            && best_logs
                .iter()
                .all(|(_, status)| holds_version(status, version))
        {
            prefix.push(report.session);
            tip = version;
        }
    }
    Ok(prefix)
}

/// Compares the stored state with the header, if every partition reports its root at that height.
fn check_committed_root(
    committed: &Header,
    partitions: &[Vec<(NodeId, &ReplicaStatus)>],
) -> Result<(), ApiError> {
    let find_root = |quorum: &Vec<(NodeId, &ReplicaStatus)>| {
        quorum
            .iter()
            .find(|(_, status)| status.headers.last() == Some(committed))
            .map(|(_, status)| status.committed_root)
    };
    let roots: Option<Vec<_>> = partitions.iter().map(find_root).collect();
    match roots.and_then(|roots| kiroa_trie::fold_roots(&roots).ok()) {
        Some(root) if root != committed.state_root => Err(ApiError::Divergence {
            height: committed.version.height,
            detail: format!(
                "the stored state has root {root}, but the header has {}",
                committed.state_root
            ),
        }),
        _ => Ok(()),
    }
}
