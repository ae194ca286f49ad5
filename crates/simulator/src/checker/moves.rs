//! The old process of a moved node. It counts under its name until the new one votes.

use kiroa_protocol::{Message, Phase};
use kiroa_types::NodeId;

use super::Checker;
use crate::report::CheckResult;

impl Checker {
    /// Records that the process of `node` continues in `slot`, and that its successor has an empty disk.
    pub(crate) fn record_move(&mut self, node: NodeId, slot: usize) {
        self.led_epochs.resize(slot + 1, 0);
        let counter = match (node, self.replicas.get_mut(&node)) {
            (_, Some(record)) => {
                record.lost_disks.push(std::mem::take(&mut record.disk));
                (record.is_recovering, record.promised_epoch) = (true, 0);
                (record.is_voting, record.has_stopped_disk) = (false, false);
                (record.is_corrupt, record.is_foreign) = (false, false);
                "move.replica"
            }
            (NodeId::Coordinator(id), _) => {
                self.led_epochs.swap(id.into(), slot);
                "move.coordinator"
            }
            _ => {
                self.may_fail_slices = true;
                "move.shard"
            }
        };
        self.coverage.count_event(counter);
    }

    /// Checks a message of the old process in `slot`.
    pub(crate) fn check_former_message(
        &mut self,
        slot: usize,
        (from, to): (NodeId, NodeId),
        message: &Message,
    ) -> CheckResult {
        match (message, self.replicas.get_mut(&from)) {
            (Message::ReplicaHeartbeat(heartbeat), _) => match &heartbeat.phase {
                Phase::Lead(leadership) => self.check_leadership(slot, heartbeat.id, leadership),
                Phase::Probe { .. } | Phase::Elect { .. } => Ok(()),
            },
            (Message::ReplicaStatus(status), Some(record)) => {
                self.coverage.count_event("move.status_of_old_process");
                if !record.is_recovering || self.is_beyond_tolerance {
                    return Ok(());
                }
                record.log_epoch = record.log_epoch.max(status.log_epoch);
                self.record_logged_versions(from, status)
            }
            _ => self.check_message(from, to, message),
        }
    }
}
