//! Detects a recovery that outranks another one only by a wrong clock.

use std::collections::BTreeMap;

use kiroa_protocol::{
    AncestorReport, RECOVERY_EPOCH_STEP, ReplicaStatus, api::ApiError, precedes_recovery,
};
use kiroa_types::{BuildId, NodeId, SessionId, StateVersion};

use super::prefix::{Quorum, contains_version};
use crate::{
    history::History,
    replicas::{get_watermark, holds_version},
};

/// Asks replicas whether their logs continue a version that precedes the coordinator's history.
#[derive(Default)]
pub(super) struct AncestorQueries {
    /// The queries that each heartbeat repeats.
    queries: Vec<(NodeId, StateVersion)>,
    is_answer_awaited: bool,
    /// The last answer of each replica. It describes a log epoch, so it is never outdated.
    reports: BTreeMap<NodeId, AncestorReport>,
}

impl AncestorQueries {
    pub(super) fn iter_queries(&self) -> impl Iterator<Item = (NodeId, StateVersion)> {
        self.queries.iter().copied()
    }

    pub(super) fn is_answer_awaited(&self) -> bool {
        self.is_answer_awaited
    }

    pub(super) fn cancel_queries(&mut self) {
        self.queries.clear();
        self.is_answer_awaited = false;
    }

    pub(super) fn record_report(&mut self, node: NodeId, report: AncestorReport) {
        self.reports.insert(node, report);
    }

    /// Returns whether a log of `quorums` with `log_epoch` has reported `version` as committed.
    /// Otherwise asks all of them.
    fn poll_confirmation(
        &mut self,
        quorums: &[Quorum<'_>],
        log_epoch: u64,
        version: StateVersion,
    ) -> bool {
        let logs = (quorums.iter().flatten()).filter(|(_, status)| status.log_epoch == log_epoch);
        let answers = Vec::from_iter(logs.clone().map(|(node, _)| {
            let report = self.reports.get(node)?;
            ((report.version, report.log_epoch) == (version, log_epoch))
                .then_some(report.is_committed)
        }));
        let is_confirmed = answers.contains(&Some(true));
        if !is_confirmed {
            self.queries = logs.map(|&(node, _)| (node, version)).collect();
            self.is_answer_awaited = answers.contains(&None);
        }
        is_confirmed
    }
}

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
    queries: &mut AncestorQueries,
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
    // A minority that precedes `history` may only lag. The majorities of all partitions may also
    // have the later recovery, so a log of the highest epoch must confirm their version.
    let is_incomparable =
        version.height < history.committed_height() && history.get_result(version.height).is_none();
    if contains_version(history, prefix.unwrap_or_default(), version)
        && (!(is_incomparable && quorums.iter().all(|it| has_majority(it, &is_rival)))
            || queries.poll_confirmation(quorums, latest.log_epoch, version))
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
