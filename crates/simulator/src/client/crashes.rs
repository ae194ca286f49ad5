//! A crash of the client's process, and its successor.

use kiroa_protocol::{
    RequestId, Timestamp,
    api::{ClusterStatus, Request},
};
use kiroa_types::Header;

use super::{Client, uploads::Uploads};

impl Client<'_> {
    /// Replaces the process with one that knows only the final blocks and which of them were
    /// acknowledged. It holds no runs, and resubmits one block at a time.
    pub(crate) fn restart_process(&mut self, now: Timestamp) {
        let stream = self.streams.replace_stream();
        self.send_request(self.coordinator, Request::CloseStream { stream });
        self.uploads = Uploads::new(self.random.draw_u64());
        self.proposals.clear();
        self.preloaded.clear();
        self.submissions.clear();
        self.unanswered_submissions.clear();
        (self.next_height, self.resume_at) = (self.acknowledged_height + 1, now);
        (self.leader_epoch, self.failure_count) = (0, 0);
        self.sequential_height = self.submitted_height;
        self.is_waiting_for_leader = true;
    }

    /// Reopens the client after a recovery, whose chain is `headers`.
    pub(crate) fn start_history(&mut self, now: Timestamp, headers: &[Header]) {
        self.chain = headers.iter().map(|header| header.version).collect();
        self.acknowledged_height = self.get_tip().height;
        self.submitted_height = self.acknowledged_height;
        self.restart_process(now);
        self.outputs.clear();
        self.status = None;
        self.first_request_id = self.last_request_id + 1;
    }

    /// Returns whether request `id` names the latest history.
    pub(crate) fn is_of_latest_history(&self, id: RequestId) -> bool {
        id >= self.first_request_id
    }

    /// Lets a restarted client submit if the client libraries would.
    pub(super) fn end_wait_for_leader(&mut self, status: &ClusterStatus) {
        if self.is_waiting_for_leader && status.is_accepting_submissions() {
            self.is_waiting_for_leader = false;
        }
    }

    /// Returns whether a restarted client may send the block at `next_height`.
    pub(super) fn is_next_block_permitted(&self) -> bool {
        !self.is_waiting_for_leader
            && (self.acknowledged_height >= self.sequential_height
                || self.next_height == self.acknowledged_height + 1)
    }
}
