//! Detects a recovery that outranks another one only by a wrong clock.

use kiroa_protocol::{RECOVERY_EPOCH_STEP, ReplicaStatus, api::ApiError, precedes_recovery};
use kiroa_types::{BuildId, SessionId, StateVersion};

use super::prefix::{Quorum, contains_version};
use crate::{
    history::History,
    replicas::{get_watermark, holds_version},
};

/// Fails if `history` and `prefix` would replace a committed block of another recovery's logs, and
/// no partition has a `majority` that follows the recovery with the highest epoch.
///
/// A recovery commits only after a majority of every partition follows it. Without any such
/// majority, the recovery with the lower epoch may be the later one (P3). `prefix` is `None` if the
/// best logs have none in common.
pub(super) fn check_recovery_order(
    history: &History,
    prefix: Option<&[(SessionId, BuildId)]>,
    quorums: &[Quorum<'_>],
    majority: usize,
) -> Result<(), ApiError> {
    let logs = || quorums.iter().flatten().copied();
    let Some((latest_node, latest)) = logs().max_by_key(|(_, status)| status.log_epoch) else {
        return Ok(());
    };
    let has_majority = |quorum: &Quorum<'_>, is_counted: &dyn Fn(&ReplicaStatus) -> bool| {
        quorum.iter().filter(|(_, it)| is_counted(it)).count() >= majority
    };
    let is_recovered = |status: &ReplicaStatus| status.log_epoch >= RECOVERY_EPOCH_STEP;
    let is_rival = |status: &ReplicaStatus| {
        is_recovered(status) && precedes_recovery(status.log_epoch, latest.log_epoch)
    };
    if (quorums.iter()).any(|quorum| has_majority(quorum, &|it| is_recovered(it) && !is_rival(it)))
    {
        return Ok(());
    }
    // The watermark of an acknowledged block reaches the logs later than the block.
    let is_logged_by_majorities = |version: StateVersion| {
        let is_holder = |status: &ReplicaStatus| {
            is_rival(status)
                && (holds_version(status, version) || get_watermark(status) > version.height)
        };
        prefix.is_some() && quorums.iter().all(|it| has_majority(it, &is_holder))
    };
    let mut committed_versions = Vec::new();
    for (node, status) in logs().filter(|(_, status)| is_rival(status)) {
        let logged = (status.versions.iter().map(|it| it.session.derive_version()))
            .filter(|&it| holds_version(status, it) && is_logged_by_majorities(it));
        let watermark = status.headers.last().map(|header| header.version);
        committed_versions.extend(logged.chain(watermark).map(|version| (version, node)));
    }
    let Some((version, node)) = committed_versions.into_iter().max() else {
        return Ok(());
    };
    // A minority that precedes `history` may only lag. The majorities of all partitions cannot.
    let is_incomparable =
        version.height < history.committed_height() && history.get_result(version.height).is_none();
    if contains_version(history, prefix.unwrap_or_default(), version)
        && !(is_incomparable && quorums.iter().all(|it| has_majority(it, &is_rival)))
    {
        return Ok(());
    }
    Err(ApiError::Divergence {
        height: version.height,
        detail: format!(
            "{node} and {latest_node} follow different recoveries, and the higher epoch of {latest_node} has no majority, as after a wrong clock; its log may lack the committed version {version} (see docs/operations.md)"
        ),
    })
}
