//! The simulated driver: it performs the effects of a node.

use std::time::Duration;

use kiroa_protocol::{
    Frame, Hop, JobClass, Machine, Message, RequestId, Stage, api::Response, are_peers,
};
use kiroa_state_service::{Replica, ReplicaResponse};
use kiroa_types::NodeId;

use super::{NodeInput, World, processors::is_same_class};
use crate::{
    Trigger,
    checker::ApiResult,
    network::Packet,
    process::{ErasedEffect, ErasedJob, Payload, unwrap_payload},
    random::{micros, millis, mutate_bytes},
    report::{CheckResult, require, violation},
    unexpected::{UnexpectedMessage, alter_duplicate, alter_envelope, alter_live_attempts},
};

/// No node needs more jobs at once for the simulator's small blocks.
const MAX_PENDING_JOBS: usize = 4096;
/// The time by which a response may exceed the coordinator's request timeout.
const RESPONSE_SLACK: Duration = millis(300);

impl World<'_> {
    pub(super) fn perform_effects(&mut self, index: usize) -> CheckResult {
        let mut triggers = Vec::new();
        while let Some(effect) = self.nodes[index]
            .process
            .as_mut()
            .and_then(|process| process.poll_effect())
        {
            match effect {
                ErasedEffect::Transmit(peer, frame) => self.transmit_frame(index, peer, &frame)?,
                ErasedEffect::Run(class, job) => self.schedule_job(index, class, job)?,
                ErasedEffect::Respond(super::LOCAL_REQUEST_ID, _) => {}
                ErasedEffect::Respond(..) if self.is_former(index) => {}
                ErasedEffect::Stop(error) if self.is_former(index) => {
                    self.trace_node(index, format_args!("stops: {error}"));
                    self.end_former_process(index)
                }
                ErasedEffect::Respond(id, response) if self.get_disk(index).is_some() => {
                    self.handle_replica_response(index, id, response)
                }
                ErasedEffect::Respond(id, response) => self.handle_response(index, id, response)?,
                ErasedEffect::Trace(session, stage) => {
                    self.trace_node(
                        index,
                        format_args!("{stage:?} {}", session.derive_version()),
                    );
                    if stage == Stage::Committed && self.has_latest_history(index) {
                        self.checker.check_coordinator_commit(index, &session)?;
                    }
                    triggers.push(Trigger::Stage(stage));
                }
                ErasedEffect::Stop(error) => self.handle_stop(index, &error)?,
            }
        }
        self.rearm_timer(index);
        triggers.append(&mut self.checker.satisfied_triggers);
        triggers
            .into_iter()
            .try_for_each(|trigger| self.start_triggered_faults(index, trigger))
    }

    /// A stage starts one fault, because every block has one. A rarer event starts all of its faults.
    fn start_triggered_faults(&mut self, index: usize, trigger: Trigger) -> CheckResult {
        let (max_count, counter) = match trigger {
            Trigger::Stage(_) => (1, "fault.in_mid_block"),
            Trigger::Verification => (1, "fault.at_verification"),
            Trigger::Installation => (usize::MAX, "fault.during_installation"),
            Trigger::SplitPause
            | Trigger::Seal
            | Trigger::LayoutElection
            | Trigger::LayoutAdoption => (usize::MAX, "fault.during_handover"),
            _ => (usize::MAX, "fault.during_membership_change"),
        };
        let faults = self
            .armed_faults
            .extract_if(.., |fault| fault.trigger == trigger);
        for fault in Vec::from_iter(faults.take(max_count)) {
            self.checker.coverage.count_event(counter);
            self.start_fault(&fault, Some(self.nodes[index].id))?;
        }
        Ok(())
    }

    /// A timer that is too early is harmless, so only an earlier deadline schedules a new one.
    pub(super) fn rearm_timer(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        if let Some(deadline) = node
            .process
            .as_ref()
            .and_then(|process| process.poll_timeout())
        {
            let time = deadline.saturating_sub(node.clock_offset).max(self.now);
            if node.timer_at.is_none_or(|scheduled| time < scheduled) {
                node.timer_at = Some(time);
                self.schedule_local_input(time, index, NodeInput::Timer(time));
            }
        }
    }

    fn transmit_frame(&mut self, sender: usize, peer: NodeId, frame: &Frame) -> CheckResult {
        let (from, receiver) = (self.nodes[sender].id, self.find_receiver(sender, peer)?);
        let bytes = frame.encode(Vec::new());
        let stamp = [
            self.now.as_micros() as u64,
            sender as u64,
            receiver as u64,
            self.event_count,
        ]
        .map(u64::to_le_bytes);
        self.hasher.update(stamp.as_flattened()).update(&bytes);
        // The transport drops the answer to an injected message from a node that is no peer.
        if !are_peers(from, peer) {
            return Ok(());
        }
        let destination = match frame.hop {
            Hop::Direct => Some(receiver),
            Hop::ToRelay { destination } => Some(self.find_node(destination)?),
            Hop::FromRelay { .. } => None,
        };
        if let Some(message) = &frame.message {
            self.check_message_version(message)?;
            if let Some(destination) = destination {
                let to = self.nodes[destination].id;
                self.check_message(sender, to, message)?;
            }
            if self.has_latest_history(sender) {
                self.network
                    .archive_frame((sender, receiver), &bytes, &mut self.random);
            }
        }
        let packet = Packet {
            sender,
            receiver,
            destination,
            frame,
            byte_count: bytes.len(),
        };
        let [Some(arrival), duplicate] = self.network.schedule_packet(
            self.now,
            &packet,
            &mut self.random,
            &mut self.checker.coverage,
        ) else {
            return Ok(());
        };
        let [preceding, following] = match self.has_latest_history(sender) {
            true => self.draw_altered_messages((from, peer), frame),
            false => [None, None],
        };
        let history_id = self.get_history_id(sender);
        preceding.map_or(Ok(()), |message| self.inject_message(arrival, message))?;
        let bytes = self.corrupt_frame(frame, bytes)?;
        if let Some(time) = duplicate {
            self.schedule_arrival(
                time,
                receiver,
                NodeInput::Frame {
                    sender,
                    history_id,
                    bytes: bytes.clone(),
                },
            );
        }
        self.schedule_arrival(
            arrival,
            receiver,
            NodeInput::Frame {
                sender,
                history_id,
                bytes,
            },
        );
        // Only the original makes an altered duplicate invalid, and a moved name has two processes.
        if let Some(message) = following {
            self.inject_frame(arrival, (sender, receiver), message);
        }
        Ok(())
    }

    fn check_message(&mut self, sender: usize, to: NodeId, message: &Message) -> CheckResult {
        if !self.has_latest_history(sender) {
            self.checker
                .coverage
                .count_event("frame.of_replaced_history");
            return self.checker.record_replaced_message(message);
        }
        let from = self.nodes[sender].id;
        self.checker.query_refusals.record_message(from, message);
        match self.is_former(sender) {
            true => self.checker.check_former_message(sender, from, to, message),
            false => self.checker.check_message(from, to, message),
        }
    }

    /// Returns the altered messages that arrive directly before and directly after `frame`.
    fn draw_altered_messages(
        &mut self,
        ends: (NodeId, NodeId),
        frame: &Frame,
    ) -> [Option<UnexpectedMessage>; 2] {
        let random = &mut self.random;
        match frame
            .message
            .as_ref()
            .filter(|_| frame.hop == Hop::Direct && random.draw_bool(self.network.noise.alteration))
        {
            Some(Message::Session(envelope)) if random.draw_bool(0.2) => {
                [None, Some(alter_duplicate(ends, envelope))]
            }
            Some(Message::Session(envelope)) => [
                Some(alter_envelope(
                    ends,
                    envelope,
                    self.scenario.topology,
                    random,
                )),
                None,
            ],
            Some(Message::ShardHeartbeat { live_attempts, .. }) => {
                [alter_live_attempts(ends, live_attempts, random), None]
            }
            _ => [None, None],
        }
    }

    /// Returns `bytes`, or sometimes a mutation of them that still decodes.
    fn corrupt_frame(&mut self, frame: &Frame, bytes: Vec<u8>) -> CheckResult<Vec<u8>> {
        let (factor, counter) = match frame.message {
            None => return Ok(bytes),
            Some(Message::CatchUp(_)) => (10.0, "frame.corrupted_catch_up"),
            Some(_) => (1.0, "frame.corrupted"),
        };
        if !self
            .random
            .draw_bool((self.network.noise.corruption * factor).min(0.5))
        {
            return Ok(bytes);
        }
        let mutated = mutate_bytes(&bytes, self.random.draw_u64());
        let Ok(decoded) = Frame::decode(&mutated) else {
            self.checker.coverage.count_event("frame.undecodable");
            return Ok(bytes);
        };
        let encoded = decoded.encode(Vec::new());
        require!(
            Frame::decode(&encoded).is_ok_and(|copy| copy == decoded),
            "encoding",
            "{decoded:?} changes when encoded"
        );
        self.checker.coverage.count_event(counter);
        (self.has_corrupted_frame, self.checker.is_beyond_tolerance) = (true, true);
        if decoded.message != frame.message {
            self.corrupted_messages.extend(decoded.message);
        }
        Ok(mutated)
    }

    pub(super) fn inject_message(
        &mut self,
        time: Duration,
        unexpected: UnexpectedMessage,
    ) -> CheckResult {
        if unexpected.from != unexpected.to {
            let ends = (
                self.find_node(unexpected.from)?,
                self.find_node(unexpected.to)?,
            );
            self.inject_frame(time, ends, unexpected);
        }
        Ok(())
    }

    fn inject_frame(
        &mut self,
        time: Duration,
        (sender, receiver): (usize, usize),
        unexpected: UnexpectedMessage,
    ) {
        let UnexpectedMessage {
            from,
            to,
            message,
            counter,
        } = unexpected;
        if let Message::Session(envelope) = &message {
            self.checker.record_read_request(from, to, envelope);
        }
        self.checker.coverage.count_event(counter);
        self.checker.may_fail_slices = true;
        let frame = Frame {
            acknowledgements: vec![self.random.draw_u64()],
            message: Some(message),
            ..Frame::default()
        };
        let input = NodeInput::Frame {
            sender,
            history_id: self.checker.history_id,
            bytes: frame.encode(Vec::new()),
        };
        self.schedule_arrival(time, receiver, input);
    }

    fn draw_job_delay(&mut self) -> Duration {
        let (probability, end) = self.long_jobs;
        if self.now < end && self.random.draw_bool(probability) {
            self.checker.coverage.count_event("fault.long_job");
            let delay = self.random.draw_log_uniform(millis(20), millis(3000));
            return delay.min(end - self.now);
        }
        let factor = if self.random.draw_bool(0.02) { 10 } else { 1 };
        micros(1) + self.random.draw_delay(self.scenario.job_delay * factor)
    }

    fn schedule_job(&mut self, index: usize, class: JobClass, job: ErasedJob) -> CheckResult {
        let node = &mut self.nodes[index];
        node.pending_job_count += 1;
        require!(
            node.pending_job_count <= MAX_PENDING_JOBS,
            "bounds",
            "{} has more than {MAX_PENDING_JOBS} pending jobs",
            node.id
        );
        let stalls = node
            .job_stalls
            .iter()
            .filter(|(selected, _)| selected.is_none_or(|it| is_same_class(it, class)));
        let time =
            stalls.map(|&(_, end)| end).fold(self.now, Duration::max) + self.draw_job_delay();
        self.schedule_local_input(time, index, NodeInput::Job(class, job));
        Ok(())
    }

    /// Runs `job` at once. Its completion arrives later, unless a crash interrupts the job.
    pub(super) fn run_job(&mut self, index: usize, class: JobClass, job: ErasedJob) -> CheckResult {
        let id = self.nodes[index].id;
        let disk = self.get_disk(index);
        let interruption = self
            .armed_faults
            .iter()
            .enumerate()
            .find_map(|(position, fault)| match fault.trigger {
                Trigger::DiskJob {
                    class: selected,
                    operation_count,
                } if is_same_class(selected, class) => Some((position, operation_count)),
                _ => None,
            });
        let interruption = disk
            .zip(interruption)
            .filter(|_| self.nodes[index].disk_error.is_none());
        let completion = if let Some((disk, (position, operation_count))) = interruption {
            let previous_count = disk.get_operation_count();
            disk.fail_after(operation_count);
            let completion = job();
            if disk.get_operation_count() > previous_count {
                let fault = self.armed_faults.remove(position);
                self.checker.coverage.count_event(
                    match (class, self.checker.replicas[&id].is_verified) {
                        (JobClass::Log, _) => "fault.during_log_write",
                        (_, true) => "fault.during_checkpoint",
                        (_, false) => "fault.during_recovery",
                    },
                );
                return self.start_fault(&fault, Some(id));
            }
            disk.fail_after(u64::MAX);
            completion
        } else {
            job()
        };
        let time = self.now + self.charge_job(index, class) + self.draw_job_delay();
        let has_read_failure = !self.nodes[index].unreadable_bytes.is_empty();
        self.schedule_local_input(
            time,
            index,
            NodeInput::Completion(completion, has_read_failure),
        );
        self.input_log.lock().violation.take().map_or(Ok(()), Err)
    }

    fn handle_replica_response(&mut self, index: usize, id: RequestId, response: Payload) {
        let response: <Replica as Machine>::Response = unwrap_payload(response);
        if id == super::STOP_REQUEST_ID {
            // A replica that is already stopping refuses a further request, and keeps running.
            if response.is_ok() {
                self.finish_stop(index);
            }
            return;
        }
        let evidence = match response {
            Ok(ReplicaResponse::Evidence(evidence)) => Some(*evidence),
            _ => None,
        };
        self.trace_evidence(index, evidence.as_ref());
        self.recovery
            .record_answer(self.nodes[index].id, id, evidence);
    }

    fn handle_response(&mut self, index: usize, id: RequestId, response: Payload) -> CheckResult {
        let node = &mut self.nodes[index];
        let (received, arrival) = node.requests.remove(&id).ok_or_else(|| {
            violation!(
                "responses",
                "{} answered request {id}, which is not pending",
                node.id
            )
        })?;
        let Some(received) = received else {
            return Ok(());
        };
        let elapsed = self.now.saturating_sub(node.stalled_time + arrival);
        let limit = self.scenario.options.coordinator.request_timeout + RESPONSE_SLACK;
        require!(
            elapsed <= limit,
            "responses",
            "{} answered request {id} after {elapsed:?}, above the limit of {limit:?}",
            node.id
        );
        let result: ApiResult = unwrap_payload(response);
        if matches!(result, Ok(Response::Status(_))) && elapsed + RESPONSE_SLACK >= limit {
            (self.checker.coverage).count_event("check.status_deferred_until_timeout");
        }
        self.trace_response(index, id, &result);
        if self.has_latest_history(index) {
            self.checker.check_response(&received, &result)?;
        }
        self.schedule_response(id, Some(result));
        Ok(())
    }
}
