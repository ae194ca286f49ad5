//! The limits that a message must meet before a machine sees it (P5).
//!
//! No correct node exceeds one. Handlers may therefore retain a list, loop over it and add to a
//! height without further checks.

use kiroa_types::{
    Header, MembershipRecord, VoterSet,
    limits::{MAX_BLOCK_TRANSACTIONS, MAX_LIVE_SESSIONS, MAX_PARTITIONS, MAX_SLICES},
};

use crate::{
    Assignment, Body, Leadership, LiveAttempts, MAX_MISSING_SLICE_REPORTS, Message,
    PartitionReplicas, Phase, RECENT_HEADER_COUNT, ReplicaStatus, ShardStatus, SliceProgress,
};

/// Bound on a height that a node adopts from a peer.
const MAX_HEIGHT: u64 = u64::MAX / 2;
/// Bound on a list of nodes, staged versions, builds or rules versions.
const MAX_LIST_LENGTH: usize = 4096;
/// The slices of an attempt and its serial executor.
const MAX_TASK_COUNT: usize = MAX_SLICES + 1;

fn check_headers(headers: &[Header]) -> bool {
    headers.len() <= RECENT_HEADER_COUNT
        && (headers.iter()).all(|header| header.version.height <= MAX_HEIGHT)
}

fn check_live_attempts(live_attempts: &LiveAttempts) -> bool {
    live_attempts.committed_height <= MAX_HEIGHT
        && (live_attempts.attempts.iter()).all(|live| live.session.height <= MAX_HEIGHT)
}

fn check_assignment(assignment: &Assignment) -> bool {
    // The fence tells two assignments apart by the number of backups, as a `u16`.
    assignment.backups.len() <= u16::MAX.into()
        && assignment.placements.len() <= MAX_SLICES
        && assignment.read_replicas.len() <= MAX_PARTITIONS
        && (assignment.read_replicas.iter()).all(|list| list.len() <= MAX_LIST_LENGTH)
}

fn check_shard_status(status: &ShardStatus) -> bool {
    status.unreachable.len() <= MAX_LIST_LENGTH
        && status.build.rules.iter_schedule().count() <= MAX_LIST_LENGTH
        && status.slices.len() <= MAX_LIVE_SESSIONS * MAX_TASK_COUNT
        && status.slices.iter().all(|report| match &report.progress {
            SliceProgress::AwaitingSlices(slices) => slices.len() <= MAX_TASK_COUNT,
            _ => true,
        })
}

fn check_partitions(partitions: &[PartitionReplicas]) -> bool {
    let is_valid = |replicas: &PartitionReplicas| {
        !replicas.voters.is_empty() && replicas.iter_replicas().count() <= MAX_LIST_LENGTH
    };
    partitions.len() <= MAX_PARTITIONS && partitions.iter().all(is_valid)
}

fn check_record(record: &MembershipRecord) -> bool {
    let is_valid = |set: &VoterSet| set.is_valid() && set.voters.len() <= MAX_LIST_LENGTH;
    record.required_height <= MAX_HEIGHT
        && record.learners.len() <= MAX_LIST_LENGTH
        && record.list_sets().all(is_valid)
}

fn check_replica_status(status: &ReplicaStatus) -> bool {
    check_headers(&status.headers)
        && status.record.as_ref().is_none_or(check_record)
        && status.rules.iter_schedule().count() <= MAX_LIST_LENGTH
        && status.versions.len() <= MAX_LIST_LENGTH
        && status.versions.iter().all(|report| {
            report.session.height <= MAX_HEIGHT && report.builds.len() <= MAX_LIST_LENGTH
        })
        && status.missing_slices.len() <= MAX_MISSING_SLICE_REPORTS
        && (status.missing_slices.iter()).all(|(_, slices)| slices.len() <= MAX_SLICES)
}

fn check_leadership(leadership: &Leadership) -> bool {
    check_headers(&leadership.headers)
        && check_record(&leadership.record)
        && leadership.rules.iter_schedule().count() <= MAX_LIST_LENGTH
        && check_live_attempts(&leadership.live_attempts)
        && leadership.start.height <= MAX_HEIGHT
        && leadership.adopted_builds.len() <= MAX_LIST_LENGTH
}

impl Message {
    /// Returns whether every list and height is within its limit.
    pub(crate) fn is_within_limits(&self) -> bool {
        match self {
            Self::Session(envelope) => envelope.is_within_limits(),
            Self::ShardHeartbeat {
                live_attempts,
                partitions,
                ..
            } => check_live_attempts(live_attempts) && check_partitions(partitions),
            Self::ShardStatus(status) => check_shard_status(status),
            Self::ReplicaHeartbeat(heartbeat) => match &heartbeat.phase {
                Phase::Lead(leadership) => check_leadership(leadership),
                Phase::Probe { .. } | Phase::Elect { .. } | Phase::Retire => true,
            },
            Self::ReplicaStatus(status) | Self::DivergentStatus(_, status) => {
                check_replica_status(status)
            }
            Self::ChainRules {
                rules,
                committed_height,
            } => {
                rules.iter_schedule().count() <= MAX_LIST_LENGTH && *committed_height <= MAX_HEIGHT
            }
            Self::PathProbe(probe) => probe.peers.len() <= MAX_LIST_LENGTH,
            Self::Query { .. }
            | Self::Divergence(_)
            | Self::QueryReply { .. }
            | Self::Handover(_)
            | Self::HeightRequest(_)
            | Self::HeightReport { .. }
            | Self::StoreKeys(_)
            | Self::BatchSummary(_)
            | Self::EarlyRead { .. }
            | Self::EarlyValues { .. }
            | Self::ForecastRequest
            | Self::ChainForecast(_)
            | Self::CatchUp(_)
            | Self::StolenTime { .. }
            | Self::StoreTemplate { .. }
            | Self::TemplateStatus { .. }
            | Self::KeySubscription { .. }
            | Self::OpenKeys { .. }
            | Self::OpenBuckets { .. }
            | Self::DiskProgress
            | Self::Run(_) => true,
        }
    }
}

impl Body {
    pub(crate) fn is_within_limits(&self) -> bool {
        match self {
            Self::Assign(assignment) => check_assignment(assignment),
            Self::AssignSummarized {
                assignment,
                summarized_slices,
            } => check_assignment(assignment) && summarized_slices.len() <= MAX_SLICES,
            Self::Output(output) => output.receipts.len() <= MAX_BLOCK_TRANSACTIONS,
            _ => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::NodeId;

    use super::*;
    use crate::{
        Endpoint, Frame, Input, LinkOptions, Machine, Metrics, Outbox, SliceReport, Timestamp,
    };

    #[derive(Default)]
    struct MessageCounter(usize);

    impl Machine for MessageCounter {
        type Request = ();
        type Response = ();
        type Completion = ();

        fn handle_input(&mut self, _: Timestamp, input: Input<Self>, _: &mut Outbox<Self>) {
            self.0 += usize::from(matches!(input, Input::Message { .. }));
        }

        fn poll_timeout(&self) -> Option<Timestamp> {
            None
        }

        fn collect_metrics(&self, _: &mut Metrics) {}
    }

    fn is_delivered(message: Message) -> bool {
        let (machine, options) = (MessageCounter::default(), LinkOptions::default());
        let mut endpoint = Endpoint::new(NodeId::Shard(0), machine, options, 0);
        let frame = Frame {
            message: Some(message),
            ..Frame::default()
        };
        endpoint.handle_frame(Timestamp::ZERO, NodeId::Coordinator(0), frame);
        let refused_count = endpoint.collect_metrics().sum_values("link_refusals");
        assert_eq!(endpoint.machine().0 as u64 + refused_count, 1);
        refused_count == 0
    }

    #[test]
    fn p5_message_at_a_limit_is_delivered_and_one_above_it_is_refused() {
        let create_messages = |excess: usize| {
            let live_attempts = LiveAttempts {
                committed_height: MAX_HEIGHT + excess as u64,
                ..LiveAttempts::default()
            };
            let report = SliceReport {
                attempt: 0,
                slice: 0,
                progress: SliceProgress::AwaitingSlices(vec![0; MAX_TASK_COUNT + excess]),
                job_count: 0,
            };
            [
                Message::ShardHeartbeat {
                    live_attempts,
                    partitions: Vec::new(),
                    is_status_requested: false,
                },
                Message::ShardStatus(ShardStatus {
                    unreachable: vec![NodeId::Shard(1); MAX_LIST_LENGTH + excess],
                    ..ShardStatus::default()
                }),
                Message::ShardStatus(ShardStatus {
                    slices: vec![report],
                    ..ShardStatus::default()
                }),
            ]
        };
        assert_eq!(create_messages(0).map(is_delivered), [true; 3]);
        assert_eq!(create_messages(1).map(is_delivered), [false; 3]);
    }

    /// A standby adopts the headers of a status, and adds 1 to their height.
    #[test]
    fn p5_header_at_the_largest_height_is_refused() {
        let mut header = Header::from_genesis_root(Default::default());
        assert!(check_headers(&[header; RECENT_HEADER_COUNT]));
        assert!(!check_headers(&[header; RECENT_HEADER_COUNT + 1]));
        header.version.height = u64::MAX;
        assert!(!check_headers(&[header]));
    }
}
