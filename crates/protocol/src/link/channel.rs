//! The frames that one link sends on one kind of connection, until they are acknowledged.
//!
//! A route keeps frames in order, so an acknowledgement that overtakes an earlier frame of the
//! same route shows that the earlier one is late or lost.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;

use super::{
    LinkCounters, Route,
    congestion::{CongestionWindow, MAX_QUEUE_DELAY},
    priority::Priority,
    queue::{MAX_PENDING_BYTES, MessageQueue, Payload, count_message_bytes},
};
use crate::{Connection, Frame, LiveAttempts, Message, Timestamp, backlog::Backlog};

/// Bound on the unacknowledged bytes. It also bounds what a relay queues for one origin.
pub(super) const WINDOW_BYTES: usize = 4 << 20;
/// Bound on the unacknowledged payloads.
pub(super) const WINDOW_FRAMES: usize = 1024;
/// Bound on the remembered frames beyond each payload and its predecessor.
const MAX_EMPTY_TRANSMISSIONS: usize = 64;
/// An optional message or a query that has waited this long would arrive too late to be of use.
const MAX_OPTIONAL_AGE: Duration = MAX_QUEUE_DELAY.saturating_mul(2);
/// A probe has about 20 bytes, so this keeps those of one route to 2% of a link.
const LINK_BYTES_PER_PROBE: usize = 1 << 10;
/// Keeps the copies of control frames to 3% of a link.
const LINK_BYTES_PER_COPY_BYTE: usize = 32;
/// The slowest transfer rate at which a frame is on time: 25 MB/s.
const NANOSECONDS_PER_BYTE: u64 = 40;

pub(super) fn estimate_transfer_time(byte_count: usize) -> Duration {
    Duration::from_nanos(byte_count as u64 * NANOSECONDS_PER_BYTE)
}

#[derive(Debug)]
#[expect(
    clippy::large_enum_variant,
    reason = "the largest variant is the most frequent one"
)]
enum Content {
    Probe {
        is_return: bool,
    },
    Payload(Payload),
    /// The payload was sent again with this sequence. An acknowledgement of either frame counts.
    Superseded(u64),
}

/// The facts about a frame that its acknowledgement is judged by.
#[derive(Clone, Copy, Debug)]
pub(super) struct Transmission {
    pub(super) sequence: u64,
    pub(super) route: Route,
    pub(super) sent_at: Timestamp,
    /// The time that the frame and those ahead of it may take to transfer.
    pub(super) transfer_time: Duration,
    /// The bytes that the channel had delivered at `sent_at`.
    delivered_bytes: u64,
    pub(super) may_delay_acknowledgement: bool,
    pub(super) is_return_probe: bool,
}

/// What a frame's acknowledgements showed.
#[derive(Debug)]
pub(super) struct Progress {
    /// The newest acknowledged frame.
    pub(super) newest: Transmission,
    /// Whether they concern the oldest payload or its route; without a payload, the current route.
    pub(super) ends_silence: bool,
    /// The acknowledged payloads, each with the sequence of the acknowledged frame.
    pub(super) delivered: Vec<(u64, Payload)>,
    /// The payloads that were overtaken. The channel no longer holds them.
    pub(super) lost: Vec<Payload>,
}

#[derive(Debug)]
pub(super) struct Channel {
    connection: Connection,
    /// The route of new frames.
    route: Route,
    next_sequence: u64,
    queue: MessageQueue,
    unacknowledged: BTreeMap<u64, (Transmission, Content)>,
    payload_count: usize,
    payload_bytes: usize,
    congestion_window: CongestionWindow,
    /// From this time on, the earlier copies of control frames are within their share of the link.
    next_copy_at: Timestamp,
    frames: VecDeque<(Route, Frame)>,
}

impl Channel {
    /// The two channels of a link use even and odd sequences.
    pub(super) fn new(connection: Connection, first_sequence: u64) -> Self {
        Self {
            connection,
            route: Route::Direct,
            next_sequence: first_sequence & !1 | connection as u64,
            queue: MessageQueue::new(first_sequence),
            unacknowledged: BTreeMap::new(),
            payload_count: 0,
            payload_bytes: 0,
            congestion_window: CongestionWindow::default(),
            next_copy_at: Timestamp::ZERO,
            frames: VecDeque::new(),
        }
    }

    pub(super) fn route(&self) -> Route {
        self.route
    }

    pub(super) fn set_route(&mut self, route: Route) {
        self.route = route;
    }

    pub(super) fn has_payloads(&self) -> bool {
        self.payload_count > 0
    }

    pub(super) fn count_pending_bytes(&self) -> usize {
        self.queue.byte_count() + self.payload_bytes
    }

    /// Returns the size of the congestion window.
    pub(super) fn get_window_bytes(&self) -> usize {
        self.congestion_window.byte_count()
    }

    /// Returns the size of the largest message that is queued or has an unacknowledged fragment.
    pub(super) fn find_max_message_bytes(&self) -> usize {
        let fragments = (self.iter_payloads()).filter_map(|(_, payload)| payload.fragment.as_ref());
        (fragments.map(|fragment| fragment.message_bytes))
            .fold(self.queue.find_max_message_bytes(), Ord::max)
    }

    fn iter_payloads(&self) -> impl Iterator<Item = (&Transmission, &Payload)> {
        (self.unacknowledged.values()).filter_map(|(transmission, content)| match content {
            Content::Payload(payload) => Some((transmission, payload)),
            _ => None,
        })
    }

    /// Returns the route and size of the oldest payload, or else the current route.
    pub(super) fn describe_oldest_payload(&self) -> (Route, usize) {
        (self.iter_payloads().next()).map_or((self.route, 0), |(transmission, payload)| {
            (transmission.route, payload.byte_count)
        })
    }

    /// Describes the messages in flight and the next one, if the last delivery was at `delivered_at`.
    /// A payload that was overtaken twice is being lost and is not waiting, so it is skipped.
    pub(super) fn describe_backlog(&self, delivered_at: Timestamp) -> Option<Backlog> {
        let payloads = (self.iter_payloads().map(|(_, it)| it)).filter(|it| it.loss_count < 2);
        let mut payloads = payloads.peekable();
        let oldest_bytes = payloads.peek()?.byte_count;
        let messages = payloads.map(|it| (it.priority, it.queued_at));
        let (priority, queued_at) = messages.chain(self.queue.describe_first_message()).min()?;
        Some(Backlog {
            byte_count: self.count_pending_bytes(),
            queued_at: Some(queued_at),
            height: match priority {
                Priority::Height(height) => Some(height),
                Priority::Immediate | Priority::Query | Priority::Optional => None,
            },
            delivered_at,
            transfer_time: self.congestion_window.estimate_transfer_time(oldest_bytes),
            received_at: None,
        })
    }

    /// Returns the least interval between probes, which keeps them to a small share of a slow link.
    pub(super) fn compute_min_probe_interval(&self) -> Duration {
        (self.congestion_window).estimate_transfer_time(LINK_BYTES_PER_PROBE)
    }

    /// Returns whether a copy of the control `frame` may use this channel's connection, and counts it.
    /// No window holds a copy back, so copies could otherwise take the whole rate from the payloads.
    pub(super) fn admit_copy(&mut self, now: Timestamp, frame: &Frame) -> bool {
        // A link that has delivered nothing since it became slow has no measured rate.
        let is_queued = (self.iter_payloads().next())
            .is_some_and(|(oldest, _)| now > oldest.sent_at + MAX_QUEUE_DELAY);
        if is_queued || now < self.next_copy_at {
            return false;
        }
        let byte_count = frame.message.as_ref().map_or(0, count_message_bytes);
        let interval =
            (self.congestion_window).estimate_transfer_time(byte_count * LINK_BYTES_PER_COPY_BYTE);
        self.next_copy_at = self.next_copy_at.max(now.saturating_sub(MAX_QUEUE_DELAY)) + interval;
        true
    }

    /// Returns whether a frame before `sequence` is unacknowledged on the current route.
    pub(super) fn is_behind(&self, sequence: u64) -> bool {
        (self.unacknowledged.range(..sequence)).any(|(_, (it, _))| it.route == self.route)
    }

    fn is_congested(&self) -> bool {
        self.connection == Connection::Bulk && self.congestion_window.is_full(self.payload_bytes)
    }

    fn has_standing_queue(&self, now: Timestamp) -> bool {
        self.congestion_window.has_standing_queue(now)
    }

    /// Queues `message`, unless an equal bulk message has not yet passed the link.
    pub(super) fn queue_message(
        &mut self,
        now: Timestamp,
        message: Message,
        byte_count: usize,
        counters: &mut LinkCounters,
    ) {
        let priority = match self.connection {
            Connection::Control => Priority::Immediate,
            Connection::Bulk => Priority::classify_message(&message),
        };
        let is_equal = |(_, payload): (_, &Payload)| {
            payload.byte_count == byte_count && payload.message.as_ref() == Some(&message)
        };
        if priority != Priority::Immediate
            && (self.queue.has_message(&message, byte_count)
                || (self.is_congested() && self.iter_payloads().any(is_equal)))
        {
            counters.duplicate_messages += 1;
            return;
        }
        let max_bytes = MAX_PENDING_BYTES - self.payload_bytes;
        counters.drops += (self.queue).push_message(now, message, priority, byte_count, max_bytes);
    }

    /// Returns a lost `payload` if it is due for a resend. On a congested link, a whole message waits in
    /// the queue again instead, unless it is obsolete.
    pub(super) fn filter_lost_payload(
        &mut self,
        now: Timestamp,
        mut payload: Payload,
        counters: &mut LinkCounters,
    ) -> Option<Payload> {
        let must_wait = self.is_congested()
            || (payload.priority == Priority::Optional && self.has_standing_queue(now));
        let Some(message) = payload.message.take_if(|_| must_wait) else {
            return Some(payload);
        };
        match payload.is_obsolete {
            true => counters.obsolete_messages += 1,
            false => self.queue_message(payload.queued_at, message, payload.byte_count, counters),
        }
        None
    }

    pub(super) fn drop_obsolete_messages(&mut self, live_attempts: &LiveAttempts) -> u64 {
        let is_congested = self.is_congested();
        for (_, content) in self.unacknowledged.values_mut().filter(|_| is_congested) {
            if let Content::Payload(payload) = content {
                payload.is_obsolete =
                    (payload.message.as_ref()).is_some_and(|it| it.is_obsolete(live_attempts));
            }
        }
        self.queue.drop_obsolete_messages(live_attempts)
    }

    /// Sends queued messages while the windows have room.
    pub(super) fn fill_window(
        &mut self,
        now: Timestamp,
        may_delay_acknowledgement: bool,
        counters: &mut LinkCounters,
    ) {
        let max_age = MAX_OPTIONAL_AGE * u32::from(!self.has_standing_queue(now));
        for (priority, max_age) in [
            (Priority::Query, MAX_OPTIONAL_AGE),
            (Priority::Optional, max_age),
        ] {
            if let Some(cutoff) = now.checked_sub(max_age) {
                counters.expired_messages += self.queue.expire_unsent_messages(priority, cutoff);
            }
        }
        while self.payload_bytes < WINDOW_BYTES
            && self.payload_count < WINDOW_FRAMES
            && !self.is_congested()
            && let Some(payload) = self.queue.pop_payload()
        {
            let has_room = self.payload_bytes < WINDOW_BYTES / 4;
            self.send_payload(
                now,
                self.route,
                payload,
                may_delay_acknowledgement && has_room,
            );
        }
    }

    fn send_frame(&mut self, now: Timestamp, route: Route, frame: Frame, content: Content) -> u64 {
        let sequence = self.next_sequence;
        self.next_sequence += 2;
        let transmission = Transmission {
            sequence,
            route,
            sent_at: now,
            transfer_time: estimate_transfer_time(match frame.padding.len() {
                0 if route == self.route => self.payload_bytes,
                0 => frame.estimate_bytes(),
                padding_bytes => padding_bytes,
            }),
            delivered_bytes: self.congestion_window.delivered_bytes(),
            may_delay_acknowledgement: frame.may_delay_acknowledgement,
            is_return_probe: matches!(content, Content::Probe { is_return: true }),
        };
        (self.unacknowledged).insert(sequence, (transmission, content));
        self.prune_transmissions();
        let frame = Frame {
            connection: self.connection,
            sequence: Some(sequence),
            ..frame
        };
        self.frames.push_back((route, frame));
        sequence
    }

    /// Forgets the oldest frame whose acknowledgement would not deliver a payload.
    fn prune_transmissions(&mut self) {
        if self.unacknowledged.len() <= 2 * self.payload_count + MAX_EMPTY_TRANSMISSIONS {
            return;
        }
        let has_payload = |sequence| {
            matches!(
                self.unacknowledged.get(sequence),
                Some((_, Content::Payload(_)))
            )
        };
        let oldest = (self.unacknowledged.iter()).find(|(_, (_, content))| match content {
            Content::Probe { .. } => true,
            Content::Payload(_) => false,
            Content::Superseded(successor) => !has_payload(successor),
        });
        if let Some((&sequence, _)) = oldest {
            self.unacknowledged.remove(&sequence);
        }
    }

    fn send_payload(
        &mut self,
        now: Timestamp,
        route: Route,
        payload: Payload,
        may_delay_acknowledgement: bool,
    ) -> u64 {
        self.payload_count += 1;
        self.payload_bytes += payload.byte_count;
        let frame = Frame {
            may_delay_acknowledgement,
            message: payload.message.clone(),
            fragment: payload.fragment.clone(),
            ..Frame::default()
        };
        self.send_frame(now, route, frame, Content::Payload(payload))
    }

    /// Sends a payload from [`Progress::lost`] again, and returns the frame's sequence.
    pub(super) fn resend_payload(
        &mut self,
        now: Timestamp,
        route: Route,
        payload: Payload,
        counters: &mut LinkCounters,
    ) -> u64 {
        counters.resends += 1;
        counters.resend_bytes += payload.byte_count as u64;
        self.send_payload(now, route, payload, false)
    }

    pub(super) fn send_probe(&mut self, now: Timestamp, route: Route, counters: &mut LinkCounters) {
        self.send_padded_probe(now, route, Bytes::new(), counters);
    }

    pub(super) fn send_padded_probe(
        &mut self,
        now: Timestamp,
        route: Route,
        padding: Bytes,
        counters: &mut LinkCounters,
    ) {
        counters.probes += 1;
        let frame = Frame {
            padding,
            ..Frame::default()
        };
        self.send_frame(now, route, frame, Content::Probe { is_return: false });
    }

    /// Probes the current relay and then the direct route, and returns the latter's sequence.
    pub(super) fn send_return_probe(
        &mut self,
        now: Timestamp,
        padding: Bytes,
        counters: &mut LinkCounters,
    ) -> u64 {
        self.send_probe(now, self.route, counters);
        counters.probes += 1;
        let frame = Frame {
            padding,
            ..Frame::default()
        };
        self.send_frame(
            now,
            Route::Direct,
            frame,
            Content::Probe { is_return: true },
        )
    }

    /// Returns the current route and every route with a payload.
    pub(super) fn list_used_routes(&self) -> BTreeSet<Route> {
        let routes = self.iter_payloads().map(|(it, _)| it.route);
        routes.chain([self.route]).collect()
    }

    /// Copies the oldest `max_count` payloads of other routes to `route`, and returns the sequence
    /// of the last copy.
    pub(super) fn copy_payloads(
        &mut self,
        now: Timestamp,
        route: Route,
        max_count: usize,
        counters: &mut LinkCounters,
    ) -> Option<u64> {
        let originals: Vec<_> = (self.iter_payloads().map(|(it, _)| *it))
            .filter(|original| original.route != route)
            .take(max_count)
            .collect();
        let mut last_copy = None;
        for original in originals {
            let payload = self.remove_payload(original.sequence)?;
            let entry = (original, Content::Superseded(self.next_sequence));
            self.unacknowledged.insert(original.sequence, entry);
            last_copy = Some(self.resend_payload(now, route, payload, counters));
        }
        last_copy
    }

    /// Removes the frame `sequence`, and returns its payload if that is still unacknowledged.
    fn remove_payload(&mut self, mut sequence: u64) -> Option<Payload> {
        loop {
            match self.unacknowledged.remove(&sequence)?.1 {
                Content::Probe { .. } => return None,
                Content::Superseded(successor) => sequence = successor,
                Content::Payload(payload) => {
                    self.payload_count -= 1;
                    self.payload_bytes -= payload.byte_count;
                    return Some(payload);
                }
            }
        }
    }

    /// As [`Self::remove_payload`], for a frame that was acknowledged at `now`.
    fn deliver_payload(&mut self, now: Timestamp, sequence: u64) -> Option<Payload> {
        let frame = self.unacknowledged.get(&sequence)?.0;
        let payload = self.remove_payload(sequence)?;
        let start = (frame.sent_at, frame.delivered_bytes);
        (self.congestion_window).record_delivery(now, payload.byte_count, start);
        Some(payload)
    }

    /// Returns `None` if no sequence belongs to an unacknowledged frame of this channel.
    pub(super) fn handle_acknowledgements(
        &mut self,
        now: Timestamp,
        sequences: &[u64],
    ) -> Option<Progress> {
        let find_frame = |channel: &Self, sequence| Some(channel.unacknowledged.get(sequence)?.0);
        let newest = (sequences.iter().filter_map(|it| find_frame(self, it)))
            .max_by_key(|transmission| transmission.sequence)?;
        let oldest = self.iter_payloads().next().map(|(it, _)| *it);
        let delivered = (sequences.iter())
            .filter_map(|&sequence| Some((sequence, self.deliver_payload(now, sequence)?)))
            .collect();
        let overtaken: Vec<_> = (self.unacknowledged.range(..newest.sequence))
            .filter(|(_, (transmission, _))| transmission.route == newest.route)
            .map(|(&sequence, (_, content))| (sequence, matches!(content, Content::Payload(_))))
            .collect();
        let mut lost = Vec::new();
        for (sequence, has_payload) in overtaken {
            match has_payload {
                true => lost.extend(self.remove_payload(sequence)),
                false => drop(self.unacknowledged.remove(&sequence)),
            }
        }
        if !lost.is_empty() {
            (self.congestion_window).record_loss(now.saturating_sub(newest.sent_at));
        }
        Some(Progress {
            newest,
            ends_silence: oldest.map_or(newest.route == self.route, |oldest| {
                oldest.route == newest.route || !self.unacknowledged.contains_key(&oldest.sequence)
            }),
            delivered,
            lost,
        })
    }

    /// Drops the messages and fragments that were queued up to `cutoff`, except those that
    /// `is_kept` accepts, and returns their number.
    pub(super) fn expire_messages(
        &mut self,
        cutoff: Timestamp,
        is_kept: impl Fn(&Payload) -> bool,
    ) -> u64 {
        let expired: Vec<_> = (self.iter_payloads())
            .filter(|(_, payload)| payload.queued_at <= cutoff && !is_kept(payload))
            .map(|(transmission, _)| transmission.sequence)
            .collect();
        let dropped = expired.into_iter().filter_map(|it| self.remove_payload(it));
        dropped.count() as u64 + self.queue.expire_messages(cutoff)
    }

    pub(super) fn poll_frame(&mut self) -> Option<(Route, Frame)> {
        self.frames.pop_front()
    }
}
