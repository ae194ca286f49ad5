//! The explanation of a block that makes no progress.

use std::collections::BTreeSet;

use kiroa_protocol::{
    SliceProgress,
    api::{ApiError, RunSource},
};
use kiroa_types::NodeId;

use super::{Pipeline, Session, monitor::Stragglers, stragglers::HostEvidence};
use crate::{commits::list_unlogged_replicas, health::Health, replicas::Replicas};

impl Pipeline {
    /// Returns whether the lowest final block waits for its sender or for the replicas' disks. No
    /// other leader or shard could then commit it sooner.
    pub(crate) fn awaits_sender_or_disks(&self) -> bool {
        self.sessions.iter_final().next().is_some_and(|session| {
            let stragglers = self.recovery.get_stragglers(&session.id());
            let awaits_runs = stragglers
                .is_some_and(|it| !it.is_empty() && it.values().all(|it| it.newest.awaits_run()));
            session.is_executed()
                || session.content_error().is_some()
                || (awaits_runs && !matches!(session.block().source, RunSource::Coordinator(_)))
        })
    }
}

/// Names the shards, links or disks that delay `session`.
pub(super) fn describe_stall(
    session: &Session,
    stragglers: Option<&Stragglers>,
    (epoch, replicas): (u64, &Replicas),
    health: &Health,
) -> ApiError {
    let stragglers = stragglers.into_iter().flat_map(Stragglers::values);
    let mut causes: BTreeSet<_> = stragglers
        .map(|it| describe_straggler(&it.newest, health))
        .collect();
    causes.extend(session.content_error().map(ApiError::to_string));
    if causes.is_empty() {
        let cause = match session.is_executed() {
            true => "has not written it to its disk",
            false => "has not staged and logged it",
        };
        let nodes = list_unlogged_replicas(replicas, epoch, &session.id());
        causes.extend(nodes.into_iter().map(|node| format!("{node} {cause}")));
    }
    ApiError::Stalled {
        height: session.id().height,
        is_batch_missing: session.content_error().is_some(),
        detail: Vec::from_iter(causes).join("; "),
    }
}

fn describe_straggler(evidence: &HostEvidence, health: &Health) -> String {
    let cause = match evidence.progress {
        None => "does not answer",
        Some(SliceProgress::Unknown | SliceProgress::AwaitingProgram) => {
            "lacks a message from the coordinator"
        }
        Some(SliceProgress::AwaitingRun) => "has not received its transactions",
        Some(SliceProgress::Computing) => "does not finish its computation",
        Some(SliceProgress::AwaitingValues) => "awaits values from the state service",
        Some(SliceProgress::AwaitingSlices(_)) => "awaits messages from other shards",
        Some(SliceProgress::Finished) => "has sent results that do not arrive",
    };
    let peers = (health.get_status(evidence.shard).into_iter()).flat_map(|it| &it.unreachable);
    let links: String = peers.map(|peer| format!(", cannot reach {peer}")).collect();
    format!("{} {cause}{links}", NodeId::Shard(evidence.shard))
}
