//! The probes and the request with which a leader follows its [`HandoverPolicy`].
//!
//! [`HandoverPolicy`]: crate::handover::HandoverPolicy

use kiroa_protocol::{
    HandoverMessage, HeartbeatId, JobClass, Message, Outbox, Timestamp, get_epoch_owner,
};
use kiroa_types::NodeId;

use super::{Completion, Coordinator, JobResult};
use crate::handover::{ProbeSample, run_probe_job};

/// The job of a probe.
#[derive(Clone, Copy)]
pub(super) struct ProbeJob {
    id: HeartbeatId,
    /// The coordinator that awaits the result, unless that is this one.
    leader: Option<NodeId>,
    started_at: Timestamp,
}

impl Coordinator {
    fn start_probe_job(
        &mut self,
        (id, hash_count): (HeartbeatId, u32),
        leader: Option<NodeId>,
        outbox: &mut Outbox<Self>,
    ) {
        let job = ProbeJob {
            id,
            leader,
            started_at: self.now,
        };
        self.has_probe_job = true;
        outbox.run_job(JobClass::Critical, move || {
            run_probe_job(hash_count);
            Completion(JobResult::Probed(job))
        });
    }

    pub(super) fn finish_probe_job(&mut self, job: ProbeJob, outbox: &mut Outbox<Self>) {
        self.has_probe_job = false;
        let (id, job_duration) = (job.id, self.now - job.started_at);
        let latency = self.measure_latency();
        match job.leader {
            Some(leader) if outbox.get_protocol_version() >= 7 => {
                let reply = HandoverMessage::Reply {
                    id,
                    job_duration,
                    latency: latency + self.get_load().lag,
                };
                outbox.send_message(leader, Message::Handover(reply));
            }
            Some(_) => {}
            None => {
                let sample = ProbeSample {
                    job_duration,
                    latency,
                };
                self.handover.record_sample(id, None, sample)
            }
        }
    }

    /// Records the duration of the planning job whose result has just arrived.
    pub(super) fn record_planning_time(&mut self) {
        let attempts = self.pipeline.get_live_attempts().attempts.iter();
        let transaction_count = attempts.map(|it| it.transaction_count).max();
        let duration = self.pipeline.measure_planning(self.now);
        (self.handover).record_plan(self.now, duration, transaction_count.unwrap_or(0));
    }

    pub(super) fn handle_handover_message(
        &mut self,
        sender: u16,
        message: HandoverMessage,
        outbox: &mut Outbox<Self>,
    ) {
        let from = NodeId::Coordinator(sender);
        let is_from_leader =
            self.election.is_standby() && get_epoch_owner(self.election.epoch()) == from;
        match message {
            // A standby that could not win an election, or not commit, must lose the comparison.
            HandoverMessage::Probe { id, hash_count }
                if is_from_leader && !self.has_probe_job && self.can_succeed_leader() =>
            {
                self.start_probe_job((id, hash_count), Some(from), outbox)
            }
            HandoverMessage::Reply {
                id,
                job_duration,
                latency,
            } => {
                let sample = ProbeSample {
                    job_duration,
                    latency,
                };
                self.handover.record_sample(id, Some(sender), sample)
            }
            HandoverMessage::Request { epoch } if is_from_leader => {
                self.election.record_handover_request(self.now, epoch)
            }
            HandoverMessage::Probe { .. } | HandoverMessage::Request { .. } => {}
        }
    }

    fn can_succeed_leader(&self) -> bool {
        self.stop_request.is_none()
            && !self.replicas.is_outdated()
            && (self.replicas).has_all_majorities(|it| it.get_recent_status(self.now).is_some())
    }

    /// Sends the probe that is due if this input `is_round`, and the request that is due.
    pub(super) fn advance_handover(&mut self, is_round: bool, outbox: &mut Outbox<Self>) {
        if !self.election.is_active() || outbox.get_protocol_version() < 7 {
            return;
        }
        let (now, height) = (self.now, self.get_committed_height());
        let count_pending_blocks = || self.pipeline.sessions().iter_final().count();
        if is_round && !self.has_probe_job && !self.other_coordinators.is_empty() {
            self.handover.set_outdated(self.replicas.is_outdated());
            let issue_id = || self.heartbeats.issue_id(now);
            let probe = (self.handover).poll_probe(now, height, count_pending_blocks(), issue_id);
            if let Some((id, hash_count)) = probe {
                for &standby in &self.other_coordinators {
                    let probe = HandoverMessage::Probe { id, hash_count };
                    outbox.send_message(standby, Message::Handover(probe));
                }
                return self.start_probe_job((id, hash_count), None, outbox);
            }
        }
        let is_idle = || count_pending_blocks() == 0 && !self.requests.has_pending_submission();
        if let Some(standby) = self.handover.poll_successor(now, height, is_idle) {
            let cause = match self.replicas.is_outdated() {
                true => "lacks a voter in its cluster.toml",
                false => "is short of processor time",
            };
            tracing::warn!(standby, "handing over, because this coordinator {cause}");
            let epoch = self.election.epoch();
            let request = Message::Handover(HandoverMessage::Request { epoch });
            outbox.send_message(NodeId::Coordinator(standby), request);
        }
    }
}
