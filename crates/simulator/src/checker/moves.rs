//! The old process of a moved coordinator or shard.

use kiroa_protocol::Message;
use kiroa_types::NodeId;

use super::Checker;
use crate::report::CheckResult;

impl Checker {
    /// Records that the process of `node` continues in `slot`.
    pub(crate) fn record_move(&mut self, node: NodeId, slot: usize) {
        self.led_epochs.resize(slot + 1, 0);
        if let NodeId::Coordinator(id) = node {
            self.led_epochs.swap(id.into(), slot);
            self.streams[usize::from(id)].clear();
            self.coverage.count_event("move.coordinator");
        } else {
            self.may_fail_slices = true;
            self.coverage.count_event("move.shard");
        }
    }

    /// Checks a message of the old process in `slot`.
    pub(crate) fn check_former_message(
        &mut self,
        slot: usize,
        from: NodeId,
        to: NodeId,
        message: &Message,
    ) -> CheckResult {
        match message {
            Message::ReplicaHeartbeat(heartbeat) => self.check_heartbeat(slot, to, heartbeat),
            _ => self.check_message(from, to, message),
        }
    }
}
