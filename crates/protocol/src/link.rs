//! At-least-once delivery to one peer, directly or through one relay (journal/second-path.md).
//!
//! Small messages and bulk data have a channel each. Both follow the same rules:
//!
//! 1. While an acknowledgement is overdue, probes follow on the same route. A payload that a later
//!    frame overtakes is resent.
//! 2. After a longer silence, or a late acknowledgement, control probes compare the route with
//!    others. If one of them takes less than half the time, the control channel moves to it. The
//!    bulk channel copies one payload to it, within a budget, and moves if the copy arrives first.
//!    A node that hears its peer only through a relay answers through that relay.
//! 3. A relayed channel probes its direct route, and returns when that is on time.
//! 4. A node that often receives overtaken frames or packets does not wait for a timeout. It sends
//!    each small message on both connections, and a probe right behind bulk data. A message for
//!    which no block waits has no copy, and copies take a small share of a slow bulk connection.
//! 5. Bulk messages leave by the height of their block, and queries after them. On a slow link few bytes are in flight,
//!    and the messages that wait are dropped if they are obsolete, repeated, or optional and old.
//!
//! Payloads are thus repeated only on evidence: a peer that is slow on every route gets probes.
//! The peer is unreachable if no route answers a control probe, or if a payload is lost on all.

mod acknowledgements;
mod activity;
mod channel;
mod congestion;
mod priority;
mod queue;
mod reassembly;
mod reordering;
mod reply;
mod route;
mod sender;
mod timers;

use std::time::Duration;

use acknowledgements::{Acknowledgements, PARTIAL_FRAME_SEQUENCE};
use kiroa_types::NodeId;
pub use queue::MAX_MESSAGE_BYTES;
use queue::{FRAGMENT_BYTES, count_message_bytes};
use reassembly::Reassembly;
use reordering::{LateArrivals, ReorderDetector};
use reply::PollReply;
pub use route::are_peers;
pub(crate) use route::{Relays, Route};
use sender::Sender;

use crate::{Connection, Frame, LiveAttempts, Message, TimerLag, Timestamp, backlog::Backlog};

/// Lower bounds of the adaptive link timeouts, and the size of control messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkOptions {
    /// Added to 1.5 round trips to give the delay before the first probe.
    pub probe_delay: Duration,
    /// Added to 3 round trips to give the silence after which other routes are probed.
    pub route_timeout: Duration,
    /// Added to 12 round trips to give the silence after which the peer is unreachable.
    pub peer_timeout: Duration,
    /// The time for which an acknowledgement on a busy link waits for a frame to carry it. It is
    /// added to the other timeouts of that link.
    pub acknowledgement_delay: Duration,
    /// A message with more data uses the bulk connection. Tests lower it for their small blocks.
    pub max_control_bytes: usize,
}

impl Default for LinkOptions {
    fn default() -> Self {
        Self {
            probe_delay: Duration::from_millis(1),
            route_timeout: Duration::from_millis(4),
            peer_timeout: Duration::from_millis(60),
            acknowledgement_delay: Duration::from_millis(15),
            max_control_bytes: 4 << 10,
        }
    }
}

crate::define_counters! {
    LinkCounters, prefix "link_";
    messages: "Messages sent for the first time.",
    message_bytes: "Bytes of messages sent for the first time.",
    resends: "Messages and fragments sent again because they were late.",
    resend_bytes: "Bytes of messages and fragments sent again.",
    copies: "Small messages also sent on the bulk connection, because recent frames were late.",
    probes: "Probes sent to expose a late frame or to test a route.",
    route_switches: "Changes of the route to a peer.",
    relayed_messages: "Messages and fragments that this node forwarded for other nodes.",
    relayed_bytes: "Approximate bytes of all frames that this node forwarded for other nodes.",
    drops: "Messages and fragments dropped for an unreachable peer or a full queue.",
    obsolete_messages: "Waiting messages dropped because their attempt had ended.",
    duplicate_messages: "Bulk messages dropped because an equal one still waited for the link.",
    expired_messages: "Optional bulk messages and queries dropped because the link was congested.",
    refusals: "Received messages dropped because a list or a height is above its limit.",
}

/// The state that all links of a node share.
#[derive(Debug)]
pub(crate) struct LinkContext {
    pub(crate) options: LinkOptions,
    pub(crate) counters: LinkCounters,
    pub(crate) relays: Relays,
    pub(crate) late_arrivals: LateArrivals,
    /// Time of the input that is being handled.
    now: Timestamp,
    lag_monitor: TimerLag,
    /// Lengthens every timeout: if this node waits for a core, so do the peers on its host.
    timer_lag: Duration,
    /// Follows the shortest recent round trips to any peer. It rises if this node itself is slow.
    best_round_trip: Duration,
}

impl LinkContext {
    pub(crate) fn new(options: LinkOptions) -> Self {
        Self {
            options,
            counters: LinkCounters::default(),
            relays: Relays::default(),
            now: Timestamp::ZERO,
            lag_monitor: TimerLag::default(),
            timer_lag: Duration::ZERO,
            best_round_trip: timers::MAX_PROBE_INTERVAL,
            late_arrivals: LateArrivals::default(),
        }
    }

    /// Returns whether rule 4 applies.
    fn is_hedging(&self) -> bool {
        self.late_arrivals.are_frequent(self.now)
    }

    /// Returns whether this node gets a core in time, so that load does not explain a late route.
    fn is_punctual(&self) -> bool {
        self.timer_lag <= self.options.probe_delay
    }

    /// Records an input at `now`, when the earliest timer of a link was due at `deadline`.
    pub(crate) fn record_wakeup(&mut self, now: Timestamp, deadline: Option<Timestamp>) {
        self.lag_monitor.record_wakeup(now, deadline.unwrap_or(now));
        (self.now, self.timer_lag) = (now, self.lag_monitor.get_lag(now));
    }
}

#[derive(Debug)]
pub(crate) struct Link {
    peer: NodeId,
    sender: Sender,
    /// The relay of the peer's last control message, unless the direct route has delivered since.
    peer_route: Route,
    acknowledgements: Acknowledgements,
    poll_reply: PollReply,
    reassembly: Reassembly,
    /// When the last fragment or part of a frame arrived, unless it completed its message.
    fragment_received_at: Option<Timestamp>,
    /// Whether the peer has yet to learn that a part of its frame has arrived.
    has_partial_frame: bool,
    reorder_detector: ReorderDetector,
    /// The copy of the last polled frame for the bulk connection.
    pending_copy: Option<Frame>,
}

impl Link {
    /// `first_sequence` must differ widely between restarts, so old acknowledgements match nothing.
    pub(crate) fn new(peer: NodeId, first_sequence: u64, options: &LinkOptions) -> Self {
        Self {
            peer,
            sender: Sender::new(peer, first_sequence, options),
            peer_route: Route::Direct,
            acknowledgements: Acknowledgements::default(),
            poll_reply: PollReply::default(),
            reassembly: Reassembly::default(),
            fragment_received_at: None,
            has_partial_frame: false,
            reorder_detector: ReorderDetector::default(),
            pending_copy: None,
        }
    }

    pub(crate) fn is_reachable(&self) -> bool {
        self.sender.is_reachable()
    }

    /// Returns whether frames for `connection` go through a relay.
    pub(crate) fn is_relayed(&self, connection: Connection) -> bool {
        self.sender.get_route(connection) != Route::Direct
    }

    /// Returns whether the peer can serve as a relay.
    pub(crate) fn is_direct(&self) -> bool {
        self.is_reachable() && !Connection::ALL.iter().any(|&it| self.is_relayed(it))
    }

    pub(crate) fn count_pending_bytes(&self) -> usize {
        self.sender.count_pending_bytes()
    }

    pub(crate) fn describe_backlog(&self) -> Backlog {
        match self.is_reachable() {
            true => Backlog {
                received_at: self.fragment_received_at,
                ..self.sender.describe_backlog()
            },
            false => Backlog::default(),
        }
    }

    pub(crate) fn send_message(
        &mut self,
        now: Timestamp,
        message: Message,
        context: &mut LinkContext,
    ) {
        // A route carries its own acknowledgements, so one that failed the peer fails both ends.
        let route = std::mem::take(&mut self.peer_route);
        if route != Route::Direct && context.is_punctual() {
            self.sender.adopt_relay(now, route, context);
        }
        let byte_count = count_message_bytes(&message);
        if byte_count > MAX_MESSAGE_BYTES {
            tracing::error!(peer = %self.peer, byte_count, limit = MAX_MESSAGE_BYTES, "dropping an oversized message");
            context.counters.drops += 1;
            return;
        }
        context.counters.messages += 1;
        context.counters.message_bytes += byte_count as u64;
        let message = match byte_count <= FRAGMENT_BYTES {
            true => self.poll_reply.offer_message(message),
            false => Some(message),
        };
        if let Some(message) = message {
            self.sender.send_message(now, message, byte_count, context);
        }
    }

    /// Handles a frame that arrived on `route`, and returns the message that it completes.
    pub(crate) fn handle_frame(
        &mut self,
        now: Timestamp,
        route: Route,
        frame: Frame,
        context: &mut LinkContext,
    ) -> Option<Message> {
        if route == Route::Direct && self.reorder_detector.record_frame(&frame) {
            context.late_arrivals.record_arrival(now);
        }
        // A reply follows the route of its poll, so it shows no choice of the peer.
        let is_payload = frame.message.is_some() && frame.sequence.is_some();
        if frame.connection == Connection::Control && (route == Route::Direct || is_payload) {
            self.peer_route = route;
        }
        if is_payload && frame.connection == Connection::Bulk && self.reassembly.is_empty() {
            self.fragment_received_at = None;
        }
        if is_payload && self.acknowledgements.has_original(route, &frame) {
            return None;
        }
        self.poll_reply.record_frame(route, &frame);
        if let Some(sequence) = frame.sequence {
            let due_at = (frame.may_delay_acknowledgement)
                .then(|| now + context.options.acknowledgement_delay);
            self.acknowledgements
                .record_frame(route, frame.connection, sequence, due_at);
            self.reassembly.discard_before_restart(now, sequence);
        }
        (self.sender).handle_acknowledgements(now, &frame.acknowledgements, context);
        frame.message.or_else(|| {
            let message = self.reassembly.insert_fragment(now, frame.fragment?);
            self.fragment_received_at = message.is_none().then_some(now);
            message
        })
    }

    pub(crate) fn handle_partial_frame(&mut self, now: Timestamp) {
        (self.fragment_received_at, self.has_partial_frame) = (Some(now), true);
    }

    /// Returns the number of dropped messages.
    pub(crate) fn drop_obsolete_messages(&mut self, live_attempts: &LiveAttempts) -> u64 {
        self.sender.drop_obsolete_messages(live_attempts)
    }

    pub(crate) fn handle_disconnect(&mut self, now: Timestamp, context: &mut LinkContext) {
        self.sender.handle_disconnect(now, context);
    }

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        let deadlines = [
            self.sender.poll_timeout(),
            self.acknowledgements.poll_timeout(),
            self.reassembly.poll_timeout(),
        ];
        deadlines.into_iter().flatten().min()
    }

    pub(crate) fn handle_timeout(&mut self, now: Timestamp, context: &mut LinkContext) {
        self.acknowledgements.handle_timeout(now);
        self.reassembly.handle_timeout(now);
        self.sender.handle_timeout(now, context);
        if self
            .sender
            .is_abandoned(now, self.reassembly.find_max_message_bytes())
        {
            self.reassembly.discard_incomplete();
        }
    }

    /// Returns the next frame with its first receiver. Acknowledgements that are due precede bulk
    /// frames; delayed ones may travel in them.
    pub(crate) fn poll_frame(&mut self, context: &mut LinkContext) -> Option<(NodeId, Frame)> {
        if let Some(copy) = self.pending_copy.take() {
            context.counters.copies += 1;
            return Some((self.peer, copy));
        }
        if std::mem::take(&mut self.has_partial_frame) {
            let frame = Frame {
                acknowledgements: vec![PARTIAL_FRAME_SEQUENCE],
                ..Frame::default()
            };
            return Some((self.peer, frame));
        }
        let (route, mut frame) = (self.poll_reply.poll_frame())
            .or_else(|| self.sender.poll_frame(Connection::Control))
            .or_else(|| Some((self.acknowledgements.find_due_route()?, Frame::default())))
            .or_else(|| self.sender.poll_frame(Connection::Bulk))?;
        let (receiver, hop) = route.get_first_hop(self.peer);
        frame.hop = hop;
        frame.acknowledgements = self.acknowledgements.take_sequences(route);
        let is_urgent = frame.connection == Connection::Control
            && frame.sequence.is_some()
            && frame.message.as_ref().is_some_and(Message::is_urgent);
        if is_urgent
            && route == Route::Direct
            && context.is_hedging()
            && self.sender.admit_copy(context.now, &frame)
        {
            // The copy has the same sequence, so the acknowledgement of either frame counts.
            self.pending_copy = Some(Frame {
                connection: Connection::Bulk,
                ..frame.clone()
            });
        }
        Some((receiver, frame))
    }
}
