//! The one outstanding request to another replica: peer rotation, deadlines and backoff.
//!
//! A reply may take any time, so a timeout adds a request but voids no reply. A transfer also sends
//! *early* requests, which have no deadline until one becomes the outstanding request.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use kiroa_protocol::{Backlogs, Backoff, MAX_TRANSFER_PAUSE, Message, Timestamp};
use kiroa_storage::TransferRequest;
use kiroa_types::{HistoryId, NodeId, StateVersion};

use super::message::{CatchUpMessage, Request};
use crate::deadlines::Deadlines;

/// Bounds of the delay after a round in which every peer failed.
const INITIAL_BACKOFF: Duration = Duration::from_millis(4);
const MAX_BACKOFF: Duration = Duration::from_millis(256);
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(8);
/// Bound on the requests whose late reply is still recognized.
const MAX_OVERDUE_REQUESTS: usize = 256;
/// Time for which a peer gets no early request after it has failed or delayed a request.
const EARLY_REQUEST_PAUSE: Duration = Duration::from_secs(10);

pub(super) struct Peers {
    /// The other replicas of the partition; the first gets the next request.
    nodes: Vec<NodeId>,
    unreachable: BTreeSet<NodeId>,
    /// The peers whose last reply said that they have no state.
    empty: BTreeSet<NodeId>,
    next_id: u64,
    outstanding: Option<OutstandingRequest>,
    /// The unanswered requests that are no longer waited for, the oldest first.
    overdue: VecDeque<OutstandingRequest>,
    early: Vec<OutstandingRequest>,
    /// When each peer that has failed or delayed a request gets early ones again.
    resume_times: BTreeMap<NodeId, Timestamp>,
    min_timeout: Duration,
    /// The duration of the last request to each peer, whether it was answered or timed out.
    latencies: BTreeMap<NodeId, Duration>,
    backoff: Backoff,
    retry_at: Timestamp,
    /// Failures in the current round over the peers.
    failure_count: usize,
    total_failure_count: u64,
    /// Whether one of the round's failures was a log that does not reach back far enough.
    is_log_truncated: bool,
    is_snapshot_needed: bool,
}

struct OutstandingRequest {
    peer: NodeId,
    id: u64,
    target: StateVersion,
    /// `None` in a request for records.
    piece: Option<TransferRequest>,
    sent_at: Timestamp,
    /// When the request was sent, or a part of a message from `peer` last arrived.
    advanced_at: Timestamp,
}

impl Peers {
    pub(super) fn new(nodes: Vec<NodeId>, incarnation: u64, min_timeout: Duration) -> Self {
        Self {
            nodes,
            unreachable: BTreeSet::new(),
            empty: BTreeSet::new(),
            next_id: incarnation,
            outstanding: None,
            min_timeout,
            overdue: VecDeque::new(),
            early: Vec::new(),
            resume_times: BTreeMap::new(),
            latencies: BTreeMap::new(),
            backoff: Backoff::new(incarnation),
            retry_at: Timestamp::ZERO,
            failure_count: 0,
            total_failure_count: 0,
            is_log_truncated: false,
            is_snapshot_needed: false,
        }
    }

    /// Replaces the peers. The outstanding request continues if its peer remains.
    pub(super) fn set_nodes(&mut self, mut nodes: Vec<NodeId>) {
        match nodes
            .iter()
            .position(|node| Some(node) == self.nodes.first())
        {
            Some(index) => nodes.rotate_left(index),
            None => self.outstanding = None,
        }
        self.early.retain(|request| nodes.contains(&request.peer));
        self.nodes = nodes;
    }

    pub(super) fn set_empty(&mut self, peer: NodeId, is_empty: bool) {
        match is_empty {
            true => self.empty.insert(peer),
            false => self.empty.remove(&peer),
        };
    }

    /// Returns the number of peers that may have a state.
    pub(super) fn count_sources(&self) -> usize {
        self.nodes
            .iter()
            .filter(|node| !self.empty.contains(node))
            .count()
    }

    /// Treats request `id` to `peer` as timed out, if it is outstanding.
    pub(super) fn expire_request(&mut self, now: Timestamp, peer: NodeId, id: u64) {
        if self
            .outstanding
            .as_ref()
            .is_some_and(|request| (request.peer, request.id) == (peer, id))
        {
            self.fail_request(now, false);
        }
    }

    /// Records that the reply to request `id` has left `peer`. Like any transfer, it may then pause.
    pub(super) fn record_sending(&mut self, now: Timestamp, peer: NodeId, id: u64) {
        if let Some(request) =
            (self.outstanding.as_mut()).filter(|it| (it.peer, it.id) == (peer, id))
        {
            request.advanced_at = now + MAX_TRANSFER_PAUSE;
        }
    }

    pub(super) fn contains_node(&self, node: NodeId) -> bool {
        self.nodes.contains(&node)
    }

    pub(super) fn total_failure_count(&self) -> u64 {
        self.total_failure_count
    }

    /// Returns whether, in the last round in which every peer failed, a peer's log was too short.
    /// If no peer serves the snapshot either, the logs are therefore tried again.
    pub(super) fn is_snapshot_needed(&self) -> bool {
        self.is_snapshot_needed
    }

    pub(super) fn set_reachability(&mut self, now: Timestamp, peer: NodeId, is_reachable: bool) {
        if is_reachable {
            self.unreachable.remove(&peer);
        } else if self.contains_node(peer) {
            self.unreachable.insert(peer);
            self.early.retain(|request| request.peer != peer);
            if self.outstanding.is_some() && self.nodes[0] == peer {
                self.fail_request(now, false);
            }
        }
    }

    /// Restarts the timer of the outstanding request while its reply may be arriving, and returns
    /// whether it may.
    pub(super) fn observe_transfers(&mut self, now: Timestamp, backlogs: &Backlogs) -> bool {
        let is_arriving = |request: &&mut OutstandingRequest| {
            backlogs.measure_transfer(now, request.peer) == Some(Duration::MAX)
        };
        let request = self.outstanding.as_mut().filter(is_arriving);
        request.map(|it| it.advanced_at = now).is_some()
    }

    /// Handles the outstanding request's deadline, and returns whether a request may be sent now.
    pub(super) fn poll_ready(&mut self, deadlines: &mut Deadlines) -> bool {
        if let Some(request) = &self.outstanding {
            let timeout = self.get_timeout(request.peer);
            if !deadlines.poll_deadline(request.advanced_at + timeout) {
                return false;
            }
            self.latencies.insert(request.peer, timeout);
            self.fail_request(deadlines.now(), false);
        }
        !self.nodes.is_empty() && deadlines.poll_deadline(self.retry_at)
    }

    fn get_timeout(&self, peer: NodeId) -> Duration {
        let latency = self.latencies.get(&peer).copied().unwrap_or_default();
        self.min_timeout + (latency * 2).min(MAX_REQUEST_TIMEOUT)
    }

    /// Returns the request to send after [`Self::poll_ready`] returned true, to a reachable peer if
    /// there is one.
    pub(super) fn start_request(
        &mut self,
        deadlines: &mut Deadlines,
        history_id: HistoryId,
        target: StateVersion,
        body: Request,
    ) -> (NodeId, Message) {
        let reachable_index = (self.nodes.iter()).position(|node| !self.unreachable.contains(node));
        self.nodes.rotate_left(reachable_index.unwrap_or(0));
        let peer = self.nodes[0];
        let (request, message) =
            self.create_request(deadlines.now(), peer, history_id, target, body);
        self.await_request(deadlines, request);
        (peer, message)
    }

    fn create_request(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        history_id: HistoryId,
        target: StateVersion,
        body: Request,
    ) -> (OutstandingRequest, Message) {
        self.next_id = self.next_id.wrapping_add(1);
        let id = self.next_id;
        let request = OutstandingRequest {
            peer,
            id,
            target,
            piece: match body {
                Request::Piece(piece) => Some(piece),
                Request::Records { .. } => None,
            },
            sent_at: now,
            advanced_at: now,
        };
        let message = CatchUpMessage::Request {
            id,
            history_id,
            target,
            body,
        };
        (request, message.into())
    }

    /// Makes `request`, whose peer is the first, the outstanding one.
    fn await_request(&mut self, deadlines: &mut Deadlines, mut request: OutstandingRequest) {
        request.advanced_at = deadlines.now();
        deadlines.poll_deadline(deadlines.now() + self.get_timeout(request.peer));
        let previous = self.outstanding.replace(request);
        assert!(previous.is_none(), "one request is outstanding at a time");
    }

    /// Makes the early request for `piece` the outstanding one, and returns true, if there is one.
    pub(super) fn await_early_request(
        &mut self,
        deadlines: &mut Deadlines,
        piece: TransferRequest,
    ) -> bool {
        let Some(index) = self.early.iter().position(|it| it.piece == Some(piece)) else {
            return false;
        };
        let request = self.early.remove(index);
        let peer_index = self.nodes.iter().position(|&node| node == request.peer);
        (self.nodes).rotate_left(peer_index.expect("an early request goes to a current peer"));
        self.await_request(deadlines, request);
        true
    }

    /// Makes `pieces` the early requests, and returns the messages for the new ones. Each goes to
    /// the peer with the fewest requests.
    pub(super) fn set_early_requests(
        &mut self,
        now: Timestamp,
        history_id: HistoryId,
        target: StateVersion,
        pieces: &[TransferRequest],
    ) -> Vec<(NodeId, Message)> {
        (self.early).retain(|it| it.piece.is_some_and(|piece| pieces.contains(&piece)));
        let mut messages = Vec::new();
        for &piece in pieces {
            let requests = self.outstanding.iter().chain(&self.early);
            let peer = (self.nodes.iter().copied())
                .filter(|peer| !self.unreachable.contains(peer) && !self.empty.contains(peer))
                .filter(|peer| self.resume_times.get(peer).is_none_or(|&time| time <= now))
                .min_by_key(|&peer| requests.clone().filter(|it| it.peer == peer).count());
            if let Some(peer) = peer
                && requests.clone().all(|it| it.piece != Some(piece))
            {
                let body = Request::Piece(piece);
                let (request, message) = self.create_request(now, peer, history_id, target, body);
                self.early.push(request);
                messages.push((peer, message));
            }
        }
        messages
    }

    /// Ends the early request `id` to `peer`, if there is one, and returns its piece.
    pub(super) fn finish_early_request(
        &mut self,
        peer: NodeId,
        id: u64,
    ) -> Option<TransferRequest> {
        let index = (self.early.iter()).position(|it| (it.peer, it.id) == (peer, id))?;
        self.early.remove(index).piece
    }

    pub(super) fn pause_early_requests(&mut self, now: Timestamp, peer: NodeId) {
        self.resume_times.insert(peer, now + EARLY_REQUEST_PAUSE);
        self.early.retain(|request| request.peer != peer);
    }

    /// Returns whether request `id` to `peer` is outstanding, overdue or early.
    pub(super) fn is_reply_awaited(&self, peer: NodeId, id: u64) -> bool {
        let mut requests = (self.outstanding.iter().chain(&self.overdue)).chain(&self.early);
        requests.any(|request| (request.peer, request.id) == (peer, id))
    }

    /// Ends the outstanding request and returns its target, if the reply `id` answers it. The reply
    /// to an overdue request does so too if `is_useful` accepts that request's piece.
    pub(super) fn accept_reply(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        id: u64,
        is_useful: impl FnOnce(Option<TransferRequest>) -> bool,
    ) -> Option<StateVersion> {
        let is_answered = |request: &OutstandingRequest| (request.peer, request.id) == (peer, id);
        let current = self.outstanding.take_if(|request| is_answered(request));
        let is_current = current.is_some();
        let request = current.or_else(|| {
            self.overdue
                .remove(self.overdue.iter().position(is_answered)?)
        })?;
        self.latencies.insert(peer, now - request.sent_at);
        // A reply that kept arriving shows a slow link, on which the early ones are under way too.
        if is_current && now > request.advanced_at + self.min_timeout {
            self.pause_early_requests(now, peer);
        }
        if !is_current && !is_useful(request.piece) {
            return None;
        }
        self.stop_waiting();
        let index = self.nodes.iter().position(|&node| node == peer)?;
        self.nodes.rotate_left(index);
        Some(request.target)
    }

    /// Makes the outstanding request overdue.
    fn stop_waiting(&mut self) {
        self.overdue.extend(self.outstanding.take());
        if self.overdue.len() > MAX_OVERDUE_REQUESTS {
            self.overdue.pop_front();
        }
    }

    /// Forgets all requests and the failures so far.
    pub(super) fn cancel_request(&mut self) {
        self.outstanding = None;
        self.overdue.clear();
        self.early.clear();
        self.record_success();
    }

    /// As [`Self::cancel_request`], and the next request asks for log records.
    pub(super) fn reset_progress(&mut self) {
        self.cancel_request();
        self.is_snapshot_needed = false;
    }

    pub(super) fn record_success(&mut self) {
        (self.failure_count, self.is_log_truncated, self.retry_at) = (0, false, Timestamp::ZERO);
        self.backoff.reset();
    }

    /// Moves to the next peer: at once, or after a delay if every peer has failed in this round.
    pub(super) fn fail_request(&mut self, now: Timestamp, is_log_truncated: bool) {
        if self.nodes.is_empty() {
            return;
        }
        self.stop_waiting();
        self.pause_early_requests(now, self.nodes[0]);
        self.nodes.rotate_left(1);
        self.is_log_truncated |= is_log_truncated;
        self.failure_count = (self.failure_count + 1) % self.nodes.len();
        self.total_failure_count += 1;
        if self.failure_count == 0 {
            self.is_snapshot_needed = std::mem::take(&mut self.is_log_truncated);
            self.retry_at = now + self.backoff.compute_delay(INITIAL_BACKOFF, MAX_BACKOFF);
            self.backoff.advance();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(250);
    const NODES: [NodeId; 2] = [
        NodeId::State {
            partition: 0,
            replica: 1,
        },
        NodeId::State {
            partition: 0,
            replica: 2,
        },
    ];

    /// Returns the peer that gets a request at `now`, if one may be sent.
    fn send_request(peers: &mut Peers, now: Timestamp) -> Option<NodeId> {
        let (mut deadlines, body) = (
            Deadlines::new(now),
            Request::Piece(TransferRequest::Rules { height: 0 }),
        );
        (peers.poll_ready(&mut deadlines)).then(|| {
            peers
                .start_request(
                    &mut deadlines,
                    HistoryId(kiroa_types::Hash::ZERO),
                    StateVersion::default(),
                    body,
                )
                .0
        })
    }

    #[test]
    fn timeout_moves_to_the_next_peer_and_a_failed_round_backs_off() {
        let mut peers = Peers::new(NODES.into(), 0, TIMEOUT);
        let recipients =
            [Duration::ZERO, TIMEOUT / 2, TIMEOUT].map(|now| send_request(&mut peers, now));
        assert_eq!(recipients, [Some(NODES[0]), None, Some(NODES[1])]);
        assert_eq!(peers.accept_reply(TIMEOUT, NODES[0], 1, |_| false), None);
        peers.fail_request(TIMEOUT, false);
        let recipients =
            [TIMEOUT, TIMEOUT + INITIAL_BACKOFF].map(|now| send_request(&mut peers, now));
        assert_eq!(recipients, [None, Some(NODES[0])]);
    }

    #[test]
    fn quick_refusal_of_one_peer_does_not_shorten_the_timeout_of_another() {
        let mut peers = Peers::new(NODES.into(), 0, TIMEOUT);
        send_request(&mut peers, Timestamp::ZERO);
        send_request(&mut peers, TIMEOUT);
        assert!(
            peers
                .accept_reply(TIMEOUT, NODES[1], 2, |_| false)
                .is_some()
        );
        peers.fail_request(TIMEOUT, false);
        let recipients = [2, 4, 5].map(|factor| send_request(&mut peers, TIMEOUT * factor));
        assert_eq!(recipients, [Some(NODES[0]), None, Some(NODES[1])]);
    }

    #[test]
    fn p3_late_reply_is_accepted_once_and_not_after_its_epoch() {
        for is_cancelled in [false, true] {
            let mut peers = Peers::new(NODES.into(), 0, TIMEOUT);
            send_request(&mut peers, Timestamp::ZERO);
            send_request(&mut peers, TIMEOUT);
            if is_cancelled {
                peers.cancel_request();
            }
            let results =
                [(); 2].map(|()| peers.accept_reply(TIMEOUT, NODES[0], 1, |_| true).is_some());
            assert_eq!(results, [!is_cancelled, false]);
        }
    }

    #[test]
    fn snapshot_is_needed_from_a_round_with_a_truncated_log_until_a_round_without() {
        let mut peers = Peers::new(NODES.into(), 0, TIMEOUT);
        let states = [true, false, false, false].map(|is_log_truncated| {
            peers.fail_request(Timestamp::ZERO, is_log_truncated);
            peers.is_snapshot_needed()
        });
        assert_eq!(states, [false, true, true, false]);
    }
}
