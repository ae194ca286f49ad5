//! The start and end of injected faults.

use std::time::Duration;

use kiroa_protocol::{Frame, Hop, Message};
use kiroa_types::NodeId;

use super::{Event, Node, NodeInput, World};
use crate::{
    DiskError, DiskOutcome, Fault, FaultKind, NodeSet, Trigger,
    network::LinkRule,
    random::millis,
    report::CheckResult,
    unexpected::{UnexpectedMessage, draw_control_message, draw_other_role},
};

/// The number of messages that one [`FaultKind::UnexpectedMessages`] sends to each node.
const UNEXPECTED_MESSAGE_COUNT: usize = 8;

impl World<'_> {
    pub(super) fn arm_fault(&mut self, fault: Fault) -> CheckResult {
        if fault.trigger == Trigger::Time {
            return self.start_fault(&fault, None);
        }
        self.armed_faults.push(fault);
        Ok(())
    }

    pub(super) fn select_nodes(&self, set: &NodeSet, triggering: Option<NodeId>) -> Vec<bool> {
        let active = self.checker.get_active_coordinator();
        let is_selected = |(index, node): (usize, &Node)| match self.is_former(index) {
            true => set.contains_former_processes(),
            false => set.contains_node(node.id, active, triggering),
        };
        self.nodes.iter().enumerate().map(is_selected).collect()
    }

    pub(super) fn start_fault(&mut self, fault: &Fault, triggering: Option<NodeId>) -> CheckResult {
        // A recovery holds the lock of `cluster.toml`.
        if matches!(
            fault.kind,
            FaultKind::SetReplicaCount(_)
                | FaultKind::AddSpares
                | FaultKind::Move { .. }
                | FaultKind::Split
        ) {
            self.interrupt_recovery();
        }
        let end = self.now + fault.duration;
        if fault.kind == FaultKind::CrashClient {
            self.trace_line(format_args!("FAULT: the client crashes until {end:?}"));
            self.checker.coverage.count_event("fault.client_crash");
            self.client_restart_at = self.client_restart_at.max(Some(end));
            self.queue.push_event(end, Event::ClientRestart);
            return Ok(());
        }
        let unselected = NodeSet::Complement(fault.nodes.clone().into());
        match fault.kind {
            FaultKind::SetReplicaCount(count) => self.set_replica_count(count, &unselected, end),
            FaultKind::AddSpares => self.add_spares(&unselected, end),
            FaultKind::Split => self.split_partitions(&unselected, end),
            FaultKind::ScheduleRules { block_count } => self.schedule_rules(block_count)?,
            FaultKind::Recover => self.start_recovery(fault.nodes.clone(), end),
            _ => return self.start_node_faults(fault, triggering),
        }
        Ok(())
    }

    fn start_node_faults(&mut self, fault: &Fault, triggering: Option<NodeId>) -> CheckResult {
        let selected = self.select_nodes(&fault.nodes, triggering);
        let end = self.now + fault.duration;
        if let FaultKind::Link {
            peers,
            is_inbound,
            is_outbound,
            filter,
            action,
        } = &fault.kind
        {
            let peers = self.select_nodes(peers, triggering);
            for (is_affected, senders, receivers) in [
                (is_outbound, &selected, &peers),
                (is_inbound, &peers, &selected),
            ] {
                if *is_affected {
                    self.network.rules.push(LinkRule {
                        senders: senders.clone(),
                        receivers: receivers.clone(),
                        filter: *filter,
                        action: *action,
                        end,
                    });
                }
            }
            self.checker
                .coverage
                .count_event(if is_inbound == is_outbound {
                    "fault.two_way_link"
                } else {
                    "fault.one_way_link"
                });
        }
        if fault.nodes == NodeSet::All && fault.kind == FaultKind::Crash(DiskOutcome::PowerLoss) {
            self.checker
                .coverage
                .count_event("fault.power_loss_of_all_nodes");
        }
        for index in (0..selected.len()).filter(|&index| selected[index]) {
            self.trace_node(
                index,
                format_args!("FAULT for {:?}: {:?}", fault.duration, fault.kind),
            );
            self.apply_node_fault(index, fault)?;
        }
        Ok(())
    }

    fn apply_node_fault(&mut self, index: usize, fault: &Fault) -> CheckResult {
        let end = self.now + fault.duration;
        let counter = match fault.kind {
            FaultKind::Link { .. }
            | FaultKind::CrashClient
            | FaultKind::SetReplicaCount(_)
            | FaultKind::AddSpares
            | FaultKind::Split
            | FaultKind::ScheduleRules { .. }
            | FaultKind::Recover => return Ok(()),
            _ if self.get_disk(index).is_some() && !self.is_present(index) => return Ok(()),
            FaultKind::Pause => {
                self.pause_node(index, end);
                "fault.pause"
            }
            // The old process of a moved node suffers only pauses and link faults.
            _ if self.is_former(index) => return Ok(()),
            FaultKind::Stop => {
                if self.get_disk(index).is_some() && self.nodes[index].process.is_some() {
                    self.nodes[index].stopped_until = end;
                    self.deliver_input(index, NodeInput::Stop)?;
                } else {
                    self.crash_node(index, DiskOutcome::Intact, fault.duration);
                }
                "fault.clean_stop"
            }
            FaultKind::Crash(outcome) => {
                // Nodes that crash together do not restart together.
                let downtime =
                    fault.duration + self.random.draw_delay(fault.duration.min(millis(400)) / 2);
                self.crash_node(index, outcome, downtime);
                "fault.crash"
            }
            FaultKind::DiskError(error) => {
                self.inject_disk_error(index, error, end);
                return Ok(());
            }
            FaultKind::FailSegmentReads => {
                self.fail_segment_reads(index, end);
                return Ok(());
            }
            FaultKind::CorruptSegment => {
                self.corrupt_segment(index);
                return Ok(());
            }
            FaultKind::StallJobs(class) => {
                self.nodes[index].job_stalls.push((class, end));
                "fault.stalled_jobs"
            }
            FaultKind::LimitRate(bits_per_second) => {
                self.network.limit_rate(index, bits_per_second, end);
                "fault.rate_limit"
            }
            FaultKind::LimitReadRate(reads_per_second) => {
                self.limit_read_rate(index, reads_per_second, end);
                "fault.slow_disk"
            }
            FaultKind::Starve(slowdown) => {
                self.start_starvation(index, slowdown, end);
                "fault.starvation"
            }
            FaultKind::DelayJobs(class, delay) => {
                self.nodes[index].processor.delay_jobs(class, delay, end);
                "fault.delayed_jobs"
            }
            FaultKind::CutClient => {
                self.nodes[index].client_cut_until = end;
                "fault.client_cut"
            }
            FaultKind::ReplayFrames => {
                self.replay_frames(index, fault.duration);
                "fault.replay"
            }
            FaultKind::UnexpectedMessages => {
                return (0..UNEXPECTED_MESSAGE_COUNT)
                    .try_for_each(|_| self.send_unexpected_message(index, fault.duration));
            }
            FaultKind::Move { ref stale_nodes } => {
                self.move_node(index, stale_nodes, end);
                return Ok(());
            }
            FaultKind::Join | FaultKind::Leave => {
                self.change_membership(index, fault);
                return Ok(());
            }
            FaultKind::CopyDisk => {
                self.copy_disk(index);
                return Ok(());
            }
        };
        self.checker.coverage.count_event(counter);
        Ok(())
    }

    fn copy_disk(&mut self, index: usize) {
        let copy = self
            .get_disk(index)
            .filter(|_| self.checker.replicas[&self.nodes[index].id].is_intact());
        self.nodes[index]
            .disk_copies
            .extend(copy.map(|disk| (self.checker.history_id, disk.copy_contents())));
    }

    /// Ends the process of a replica that has answered the request to stop.
    pub(super) fn finish_stop(&mut self, index: usize) {
        self.copy_disk(index);
        let downtime = self.nodes[index].stopped_until.saturating_sub(self.now);
        self.crash_node(index, DiskOutcome::PowerLoss, downtime);
    }

    pub(super) fn pause_node(&mut self, index: usize, end: Duration) {
        let node = &mut self.nodes[index];
        node.stalled_time += end.saturating_sub(node.blocked_until.max(self.now));
        self.block_node(index, end);
    }

    fn inject_disk_error(&mut self, index: usize, mut error: DiskError, end: Duration) {
        let Some(disk) = self
            .get_disk(index)
            .filter(|_| self.nodes[index].disk_error.is_none())
        else {
            return;
        };
        self.checker.coverage.count_event(match &mut error {
            DiskError::Write(operation_count) => {
                disk.fail_after(*operation_count);
                *operation_count += disk.get_operation_count();
                "disk.write_error"
            }
            DiskError::Sync => {
                disk.fail_next_sync();
                "disk.sync_error"
            }
            DiskError::Full(byte_count) => {
                disk.set_capacity(Some(disk.count_used_bytes() + *byte_count));
                self.queue.push_event(end, Event::EndFault(index));
                "disk.full"
            }
        });
        self.nodes[index].disk_error = Some((error, end));
    }

    /// Delivers the node's sample of earlier frames again, within `period`.
    pub(super) fn replay_frames(&mut self, index: usize, period: Duration) {
        let history_id = self.checker.history_id;
        for (sender, bytes) in self.network.list_archived_frames(index).to_vec() {
            let time = self.now + self.random.draw_delay(period);
            self.schedule_arrival(
                time,
                index,
                NodeInput::Frame {
                    sender,
                    history_id,
                    bytes,
                },
            );
        }
    }

    /// Sends a random control message, or an earlier message from a node of the wrong role.
    fn send_unexpected_message(&mut self, index: usize, period: Duration) -> CheckResult {
        let to = self.nodes[index].id;
        let other = self.random.draw_index(self.nodes.len());
        let archive = self.network.list_archived_frames(other);
        let earlier: Option<(NodeId, Message)> = archive
            .get(self.random.draw_index(2 * archive.len() + 1))
            .and_then(|(sender, bytes)| {
                let frame = Frame::decode(bytes).ok()?;
                // The wrong role for a relay can be the right one for the message.
                let origin = match frame.hop {
                    Hop::FromRelay { origin } => origin,
                    _ => self.nodes[*sender].id,
                };
                Some((origin, frame.message?))
            });
        let (from, message, counter) = match earlier {
            Some((origin, message)) => {
                let from = draw_other_role(origin, self.scenario.topology, &mut self.random);
                (from, message, "unexpected.misrouted")
            }
            None => {
                let message =
                    draw_control_message(self.checker.get_committed_version(), &mut self.random);
                (self.nodes[other].id, message, "unexpected.control")
            }
        };
        let time = self.now + self.random.draw_delay(period);
        self.inject_message(
            time,
            UnexpectedMessage {
                from,
                to,
                message,
                counter,
            },
        )
    }

    /// Ends every fault. Frames that are merely late stay in flight.
    pub(super) fn heal_faults(&mut self) {
        self.trace_line(format_args!("all faults end"));
        self.armed_faults.clear();
        self.network.heal_faults();
        self.interrupt_recovery();
        self.publish_latest_revision();
        if let Some(time) = &mut self.client_restart_at {
            *time = self.now;
            self.queue.push_event(self.now, Event::ClientRestart);
        }
        self.queue.expedite_events(self.now, |event| {
            matches!(
                event,
                Event::Input {
                    input: NodeInput::Job(..) | NodeInput::DiskIdle,
                    ..
                }
            )
        });
        for index in 0..self.nodes.len() {
            let node = &mut self.nodes[index];
            node.job_stalls.clear();
            node.stopped_until = self.now;
            node.processor.end_faults();
            (node.blocked_until, node.client_cut_until) = (self.now, self.now);
            self.queue.push_event(self.now, Event::EndFault(index));
            self.end_read_failures(index, Duration::MAX);
            self.end_disk_error(index);
        }
    }

    /// A node whose write has failed must stop by itself. Any other error is withdrawn by a restart,
    /// so that it cannot stop the node during a later phase.
    fn end_disk_error(&mut self, index: usize) {
        let (Some((error, _)), Some(disk)) = (self.nodes[index].disk_error, self.get_disk(index))
        else {
            return;
        };
        disk.set_capacity(None);
        if !matches!(error, DiskError::Write(limit) if disk.get_operation_count() > limit) {
            self.nodes[index].disk_error = None;
            self.crash_node(index, DiskOutcome::Intact, Duration::ZERO);
        }
    }
}
