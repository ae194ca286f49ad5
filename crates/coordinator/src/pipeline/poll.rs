//! What the answers of shards and replicas show about an attempt.

use std::{collections::BTreeMap, time::Duration};

use kiroa_protocol::{SERIAL_SLICE, SliceProgress};
use kiroa_types::{NodeId, SessionId};

use super::{
    PipelineContext,
    attempt::Attempt,
    stragglers::{HostEvidence, SliceEvidence},
};
use crate::commits::list_unlogged_replicas;

/// Returns what the shards that answered poll `revision` and the replicas say about each slice.
pub(super) fn collect_evidence(
    attempt: &Attempt,
    revision: u64,
    context: &PipelineContext<'_>,
) -> BTreeMap<u16, SliceEvidence> {
    let (live, assignment) = (attempt.live(), attempt.assignment());
    let sequence = live.attempt.sequence;
    let undelivered = match attempt.is_planned() {
        true => (context.replicas).list_undelivered_slices(context.now, context.epoch, sequence),
        false => attempt.iter_unsummarized_slices().collect(),
    };
    let describe_host = |slice: u16, shard: u16| {
        let status = (context.health.get_status(shard)).filter(|it| it.revision >= revision);
        let mut reports = status.iter().flat_map(|status| &status.slices);
        let report = reports.find(|report| (report.attempt, report.slice) == (sequence, slice));
        // A shard that answers without the slice has lost it, or never got the assignment.
        let progress =
            status.map(|_| report.map_or(SliceProgress::Unknown, |it| it.progress.clone()));
        HostEvidence {
            shard,
            job_count: (report.filter(|it| it.progress == SliceProgress::Computing))
                .map_or(0, |report| report.job_count),
            progress,
        }
    };
    let describe_slice = |slice: u16| {
        let hosts = assignment.iter_hosts(slice);
        let mut earlier = Vec::from_iter(hosts.map(|shard| describe_host(slice, shard)));
        let newest = earlier.pop()?;
        let is_unfinished = !newest.is_silent() && !newest.is_finished();
        let evidence = SliceEvidence {
            newest,
            earlier,
            // Replicas report only on their lowest attempts.
            is_undelivered: undelivered.contains(&slice)
                || (undelivered.is_empty()
                    && attempt.is_planned()
                    && is_unfinished
                    && slice != SERIAL_SLICE),
        };
        Some((slice, evidence))
    };
    let executor = attempt.is_planned().then_some(SERIAL_SLICE);
    ((0..live.slice_count).chain(executor))
        .filter_map(describe_slice)
        .collect()
}

/// Lists for each shard of `attempt` the age of the oldest bulk message in transit between it and
/// this node, or that it reported in poll `revision`. This node's messages count up to `max_height`.
pub(super) fn measure_transfers(
    attempt: &Attempt,
    revision: u64,
    max_height: u64,
    context: &PipelineContext<'_>,
) -> Vec<Option<Duration>> {
    let measure_shard = |shard| {
        let status = (context.health.get_status(shard)).filter(|it| it.revision >= revision);
        let (backlogs, node) = (context.outbox.backlogs(), NodeId::Shard(shard));
        let is_relevant =
            |&age: &Duration| age == Duration::MAX || !backlogs.is_clear_up_to(node, max_height);
        let age = backlogs
            .measure_transfer(context.now, node)
            .filter(is_relevant);
        age.max(status.and_then(|status| status.transfer_age))
    };
    attempt
        .list_shards()
        .into_iter()
        .map(measure_shard)
        .collect()
}

/// Returns whether a partition that has not logged `session` has a usable replica without it. The
/// replicas that hashed it may have stalled disks.
pub(super) fn is_output_missing(session: &SessionId, context: &PipelineContext<'_>) -> bool {
    let unlogged = list_unlogged_replicas(context.replicas, context.epoch, session);
    context.replicas.iter().any(|replica| {
        unlogged.contains(&replica.node())
            && replica.is_usable(context.now, context.epoch)
            && replica.find_report(context.epoch, session).is_none()
    })
}
