//! The one outstanding request to another replica: peer rotation, deadlines and back-off.

use std::{collections::BTreeSet, time::Duration};

use kiroa_protocol::Timestamp;
use kiroa_types::{NodeId, StateVersion, Topology};

use super::message::{CatchUpMessage, Request};
use crate::{ReplicaOptions, jobs::Context};

/// The delay after the first round in which every peer failed. It doubles with each further round.
const INITIAL_BACKOFF: Duration = Duration::from_millis(4);
const MAX_BACKOFF_DOUBLINGS: usize = 6;
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(8);

pub(crate) struct Peers {
    /// The other replicas of the partition; the first gets the next request.
    nodes: Vec<NodeId>,
    unreachable: BTreeSet<NodeId>,
    next_id: u64,
    outstanding: Option<OutstandingRequest>,
    min_timeout: Duration,
    /// The duration of the last request, whether it was answered or timed out.
    last_latency: Duration,
    retry_at: Timestamp,
    /// Failures since the last useful reply.
    failure_count: usize,
    pub(crate) total_failure_count: u64,
    /// Whether one of those failures was a log that does not reach back far enough.
    pub(super) is_log_truncated: bool,
}

struct OutstandingRequest {
    id: u64,
    target: StateVersion,
    sent_at: Timestamp,
}

impl Peers {
    pub(crate) fn new(
        topology: Topology,
        partition: u16,
        replica: u16,
        incarnation: u64,
        options: &ReplicaOptions,
    ) -> Self {
        let indexes = (replica..topology.replica_count).skip(1).chain(0..replica);
        let nodes = indexes.map(|replica| NodeId::State { partition, replica });
        Self {
            nodes: nodes.collect(),
            unreachable: BTreeSet::new(),
            next_id: incarnation,
            outstanding: None,
            min_timeout: options.peer_timeout,
            last_latency: Duration::ZERO,
            retry_at: Timestamp::ZERO,
            failure_count: 0,
            total_failure_count: 0,
            is_log_truncated: false,
        }
    }

    pub(crate) fn contains(&self, node: NodeId) -> bool {
        self.nodes.contains(&node)
    }

    pub(crate) fn set_reachability(&mut self, now: Timestamp, peer: NodeId, is_reachable: bool) {
        if is_reachable {
            self.unreachable.remove(&peer);
        } else if self.contains(peer) {
            self.unreachable.insert(peer);
            if self.outstanding.is_some() && self.nodes[0] == peer {
                self.fail_request(now);
            }
        }
    }

    /// Handles the outstanding request's deadline, and returns whether a request may be sent now.
    pub(super) fn poll_ready(&mut self, context: &mut Context) -> bool {
        if let Some(sent_at) = self.outstanding.as_ref().map(|request| request.sent_at) {
            let timeout = self.get_timeout();
            if !context.poll_deadline(sent_at + timeout) {
                return false;
            }
            self.last_latency = timeout;
            self.fail_request(context.now);
        }
        !self.nodes.is_empty() && context.poll_deadline(self.retry_at)
    }

    fn get_timeout(&self) -> Duration {
        self.min_timeout + (self.last_latency * 2).min(MAX_REQUEST_TIMEOUT)
    }

    /// Sends a request after [`Self::poll_ready`] returned true, to a reachable peer if there is one.
    pub(super) fn send_request(
        &mut self,
        context: &mut Context,
        target: StateVersion,
        body: Request,
    ) {
        let reachable_index = (self.nodes.iter()).position(|node| !self.unreachable.contains(node));
        self.nodes.rotate_left(reachable_index.unwrap_or(0));
        self.next_id = self.next_id.wrapping_add(1);
        let (id, sent_at) = (self.next_id, context.now);
        self.outstanding = Some(OutstandingRequest {
            id,
            target,
            sent_at,
        });
        let message = CatchUpMessage::Request { id, target, body };
        context.outbox.send_message(self.nodes[0], message);
        context.poll_deadline(sent_at + self.get_timeout());
    }

    /// Ends the outstanding request and returns its target, if the reply `id` answers it.
    pub(super) fn accept_reply(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        id: u64,
    ) -> Option<StateVersion> {
        let is_answered =
            |request: &mut OutstandingRequest| request.id == id && self.nodes[0] == peer;
        let request = self.outstanding.take_if(is_answered)?;
        self.last_latency = now - request.sent_at;
        Some(request.target)
    }

    /// Forgets the outstanding request and the failures so far.
    pub(crate) fn cancel_request(&mut self) {
        self.outstanding = None;
        self.record_success();
    }

    pub(super) fn record_success(&mut self) {
        self.failure_count = 0;
        self.is_log_truncated = false;
        self.retry_at = Timestamp::ZERO;
    }

    /// Moves to the next peer: at once, or after a delay if every peer has failed in this round.
    pub(crate) fn fail_request(&mut self, now: Timestamp) {
        if self.nodes.is_empty() {
            return;
        }
        self.outstanding = None;
        self.nodes.rotate_left(1);
        self.failure_count += 1;
        self.total_failure_count += 1;
        if self.failure_count.is_multiple_of(self.nodes.len()) {
            let doubling_count = self.failure_count / self.nodes.len() - 1;
            self.retry_at =
                now + INITIAL_BACKOFF * (1 << doubling_count.min(MAX_BACKOFF_DOUBLINGS));
        }
    }

    /// Returns whether a peer's log is too short and no other peer has supplied the records.
    pub(super) fn is_snapshot_needed(&self) -> bool {
        self.is_log_truncated && self.failure_count >= self.nodes.len()
    }
}
