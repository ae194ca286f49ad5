//! When each coordinator is due a status, and which headers and receipts it needs.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kiroa_protocol::{
    HeartbeatId, Phase, RECENT_HEADER_COUNT, ReplicaHeartbeat, ReplicaStatus, Timestamp,
    VotingStatus, get_epoch_owner,
};
use kiroa_types::{MembershipRecord, NodeId, RecordPosition, StateVersion};

use crate::{chain::Chain, deadlines::Deadlines, report::StatusSources, state::LoadedState};

/// Number of a coordinator's incarnations whose reordered heartbeats are recognized.
const MAX_TRACKED_INCARNATIONS: usize = 4;
/// With this many final blocks in progress, throughput matters more than a block's latency.
const MIN_BACKLOG_BLOCKS: usize = 8;
/// Under a backlog, progress is reported at most this often.
const BACKLOG_STATUS_INTERVAL: Duration = Duration::from_millis(8);

/// A status with this many bytes of receipts gets only those that the leader needs now.
const MAX_OPTIONAL_RECEIPT_BYTES: usize = 2 << 20;

/// The coordinators that have sent a heartbeat.
#[derive(Default)]
pub(crate) struct Coordinators {
    by_node: BTreeMap<NodeId, Coordinator>,
    status_sequence: u64,
    /// The voting status, promised epoch and record position after the previous pass.
    last_summary: Option<(VotingStatus, u64, Option<RecordPosition>)>,
}

/// What a coordinator's last heartbeat asked for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Request {
    Probe { committed_height: u64 },
    Elect { epoch: u64 },
    Lead { committed_height: u64 },
}

impl Default for Request {
    fn default() -> Self {
        Self::Probe {
            committed_height: 0,
        }
    }
}

#[derive(Default)]
struct Coordinator {
    /// The highest identifier of each recent incarnation; the one received last comes first.
    heartbeat_ids: VecDeque<HeartbeatId>,
    request: Request,
    is_status_due: bool,
    has_progress: bool,
    last_status_at: Timestamp,
    /// The staging ids in the last status to this incarnation whose receipts were due.
    reported_stagings: BTreeSet<u64>,
    /// The version whose receipts the next status repeats.
    requested_receipts: Option<StateVersion>,
}

impl Coordinator {
    /// Adds the headers and versions of `chain` to `status`.
    fn describe_chain(&mut self, chain: &Chain, status: &mut ReplicaStatus) {
        let header_count = match self.request {
            Request::Probe { committed_height } => (chain.get_watermark().height)
                .saturating_sub(committed_height)
                .clamp(1, RECENT_HEADER_COUNT as u64)
                as usize,
            Request::Lead {
                committed_height, ..
            } if committed_height >= chain.get_watermark().height => 1,
            Request::Elect { .. } | Request::Lead { .. } => RECENT_HEADER_COUNT,
        };
        status.headers = chain
            .headers()
            .iter_recent(header_count)
            .map(|entry| entry.header)
            .collect();
        status.committed_root = chain.headers().get_last_committed().subtree_root;
        let is_leader = matches!(self.request, Request::Lead { .. });
        let (requested, mut receipt_bytes) = (self.requested_receipts.take(), 0);
        let previous_stagings = std::mem::take(&mut self.reported_stagings);
        for (version, staged) in chain.iter_staged() {
            let mut report = staged.create_report();
            if report.outcome.is_some() || (is_leader && staged.output().has_large_receipts()) {
                self.reported_stagings.insert(staged.staging_id());
                let is_first = !previous_stagings.contains(&staged.staging_id());
                let is_required = requested == Some(version) || (is_first && is_leader);
                let is_optional =
                    is_first || requested.is_some_and(|it| version.height > it.height);
                if is_required || (is_optional && receipt_bytes < MAX_OPTIONAL_RECEIPT_BYTES) {
                    let receipts = report.receipts.insert(staged.output().receipts().clone());
                    receipt_bytes += receipts.len();
                }
            }
            status.versions.push(report);
        }
    }
}

impl Coordinators {
    /// Records `heartbeat`, or returns false if it is a duplicate or was overtaken.
    pub(crate) fn record_heartbeat(&mut self, from: NodeId, heartbeat: &ReplicaHeartbeat) -> bool {
        let coordinator = self.by_node.entry(from).or_default();
        let (id, ids) = (heartbeat.id, &mut coordinator.heartbeat_ids);
        let is_same_incarnation = |other: &HeartbeatId| other.incarnation == id.incarnation;
        if (ids.iter()).any(|other| is_same_incarnation(other) && other.sequence >= id.sequence) {
            return false;
        }
        if !ids.front().is_some_and(is_same_incarnation) {
            coordinator.reported_stagings.clear();
        }
        ids.retain(|other| !is_same_incarnation(other));
        ids.push_front(id);
        ids.truncate(MAX_TRACKED_INCARNATIONS);
        coordinator.is_status_due |=
            !matches!(&heartbeat.phase, Phase::Lead(leadership) if !leadership.is_status_requested);
        if let Phase::Lead(leadership) = &heartbeat.phase {
            coordinator.requested_receipts =
                (leadership.requested_receipts).or(coordinator.requested_receipts);
        }
        coordinator.request = match &heartbeat.phase {
            &Phase::Probe { committed_height } => Request::Probe { committed_height },
            &Phase::Elect { epoch } => Request::Elect { epoch },
            Phase::Retire => coordinator.request,
            Phase::Lead(leadership) => Request::Lead {
                committed_height: leadership
                    .headers
                    .last()
                    .map_or(0, |header| header.version.height),
            },
        };
        true
    }

    /// Makes a status to `node` due at once.
    pub(crate) fn request_status(&mut self, node: NodeId) {
        self.by_node
            .entry(node)
            .and_modify(|coordinator| coordinator.is_status_due = true);
    }

    /// Makes a status to the owner of `epoch` due, which under a backlog may wait for more progress.
    pub(crate) fn record_progress(&mut self, epoch: u64) {
        self.by_node
            .entry(get_epoch_owner(epoch))
            .and_modify(|coordinator| coordinator.has_progress = true);
    }

    /// Records that a new chain numbers its stagings from the beginning.
    pub(crate) fn forget_stagings(&mut self) {
        self.by_node
            .values_mut()
            .for_each(|coordinator| coordinator.reported_stagings.clear());
    }

    /// Returns the next status that is due, with its recipient.
    pub(crate) fn poll_status(
        &mut self,
        deadlines: &mut Deadlines,
        sources: &StatusSources<'_>,
    ) -> Option<(NodeId, ReplicaStatus)> {
        let StatusSources {
            slot,
            epochs,
            intake,
            ..
        } = sources;
        let summary = (
            slot.get_voting_status(),
            epochs.durable_promise(),
            slot.get_durable_record()
                .map(MembershipRecord::get_position),
        );
        if self.last_summary.replace(summary) != Some(summary) {
            self.request_status(get_epoch_owner(epochs.promise()));
        }
        let final_count = intake.attempts().count_final_attempts();
        let recipient = self.poll_recipient(deadlines, final_count, sources.get_pending_epoch())?;
        let (mut status, chain) = (
            sources.create_status(),
            slot.get_loaded().map(LoadedState::chain),
        );
        self.complete_status(deadlines.now(), recipient, chain, &mut status);
        Some((recipient, status))
    }

    /// Returns a coordinator that is due a status, while `final_count` final blocks are in progress.
    /// The answer to the election of `pending_epoch` waits.
    fn poll_recipient(
        &self,
        deadlines: &mut Deadlines,
        final_count: usize,
        pending_epoch: Option<u64>,
    ) -> Option<NodeId> {
        let mut is_due = |coordinator: &Coordinator| {
            let may_report = coordinator.has_progress
                && (final_count < MIN_BACKLOG_BLOCKS
                    || deadlines
                        .poll_deadline(coordinator.last_status_at + BACKLOG_STATUS_INTERVAL));
            (coordinator.is_status_due || may_report)
                && pending_epoch.is_none_or(|epoch| coordinator.request != Request::Elect { epoch })
        };
        self.by_node
            .iter()
            .find_map(|(&node, coordinator)| is_due(coordinator).then_some(node))
    }

    /// Fills in the fields of `status` that depend on its `recipient`, and counts it as sent.
    fn complete_status(
        &mut self,
        now: Timestamp,
        recipient: NodeId,
        chain: Option<&Chain>,
        status: &mut ReplicaStatus,
    ) {
        let coordinator = self
            .by_node
            .get_mut(&recipient)
            .expect("a recipient has sent a heartbeat");
        (
            coordinator.is_status_due,
            coordinator.has_progress,
            coordinator.last_status_at,
        ) = (false, false, now);
        self.status_sequence += 1;
        (status.heartbeat, status.sequence) = (coordinator.heartbeat_ids[0], self.status_sequence);
        if let Some(chain) = chain {
            coordinator.describe_chain(chain, status);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::EPOCH;

    const LEADER: NodeId = NodeId::Coordinator(0);

    fn record_heartbeat(coordinators: &mut Coordinators, incarnation: u64, sequence: u64) -> bool {
        let (id, phase) = (
            HeartbeatId {
                incarnation,
                sequence,
            },
            Phase::Elect { epoch: EPOCH },
        );
        coordinators.record_heartbeat(
            LEADER,
            &ReplicaHeartbeat {
                id,
                phase,
                latency: Default::default(),
            },
        )
    }

    #[test]
    fn heartbeats_are_ordered_within_each_incarnation() {
        let mut coordinators = Coordinators::default();
        for (incarnation, sequence, expected) in [
            (1, 5, true),
            (1, 5, false),
            (2, 1, true),
            (1, 4, false),
            (1, 6, true),
        ] {
            assert_eq!(
                record_heartbeat(&mut coordinators, incarnation, sequence),
                expected
            );
        }
    }

    #[test]
    fn answer_to_a_pending_election_waits() {
        let (mut coordinators, mut deadlines) =
            (Coordinators::default(), Deadlines::new(Timestamp::ZERO));
        record_heartbeat(&mut coordinators, 1, 1);
        assert_eq!(
            coordinators.poll_recipient(&mut deadlines, 0, Some(EPOCH)),
            None
        );
        assert_eq!(
            coordinators.poll_recipient(&mut deadlines, 0, Some(2 * EPOCH)),
            Some(LEADER)
        );
    }
}
