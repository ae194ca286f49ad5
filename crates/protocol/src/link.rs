//! At-least-once delivery to one peer, with fast resends of late frames.
//!
//! A connection keeps frames in order, so an acknowledgement that overtakes an earlier frame shows
//! that the earlier one is late. If nothing follows a frame, a small probe does. A message is
//! therefore resent only on evidence, and a peer that is merely slow receives only probes.

use std::{collections::VecDeque, time::Duration};

use crate::{Frame, LANE_COUNT, Message, Timestamp};

/// Bound on the bytes of unacknowledged messages for one peer; the oldest are dropped beyond it.
const MAX_PENDING_BYTES: usize = 256 << 20;
/// Bound on the number of unacknowledged frames for one peer.
const MAX_PENDING_FRAMES: usize = 4096;
/// Messages for an unreachable peer are dropped at this age. The coordinator retries the attempt.
const MESSAGE_LIFETIME: Duration = Duration::from_secs(1);
/// Upper bound on the interval between probes, which bounds the time to notice a recovered peer.
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// Upper bound on the round-trip estimate.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(200);
/// The slowest transfer rate that does not count as a stall: 25 MB/s.
const NANOSECONDS_PER_BYTE: u64 = 40;

/// Lower bounds of the adaptive link timeouts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkOptions {
    /// Added to 1.5 round trips to give the delay before the first probe.
    pub probe_delay: Duration,
    /// Added to 6 round trips to give the silence after which frames move to the other lane.
    pub lane_timeout: Duration,
    /// Added to 12 round trips to give the silence after which the peer is unreachable.
    pub peer_timeout: Duration,
}

impl Default for LinkOptions {
    fn default() -> Self {
        Self {
            probe_delay: Duration::from_millis(1),
            lane_timeout: Duration::from_millis(15),
            peer_timeout: Duration::from_millis(60),
        }
    }
}

/// Traffic totals over all of a node's links.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LinkCounters {
    pub(crate) messages: u64,
    pub(crate) message_bytes: u64,
    pub(crate) resends: u64,
    pub(crate) resend_bytes: u64,
    pub(crate) probes: u64,
    pub(crate) lane_switches: u64,
    pub(crate) drops: u64,
}

#[derive(Debug)]
struct Pending {
    sequence: u64,
    sent_at: Timestamp,
    /// `None` for a probe.
    message: Option<Message>,
    byte_count: usize,
}

#[derive(Debug)]
pub(crate) struct Link {
    options: LinkOptions,
    next_sequence: u64,
    lane: u8,
    /// Unacknowledged frames in sequence order.
    pending: VecDeque<Pending>,
    pending_bytes: usize,
    round_trip: Duration,
    /// Time of the last acknowledgement, or of the send that made `pending` non-empty.
    silent_since: Timestamp,
    probe_count: u32,
    next_probe_at: Timestamp,
    is_reachable: bool,
    /// Sequences to acknowledge, on the lane that delivered the latest.
    acknowledgements: (u8, Vec<u64>),
    frames: VecDeque<Frame>,
}

impl Link {
    /// `first_sequence` must differ widely between restarts, so old acknowledgements match nothing.
    pub(crate) fn new(options: LinkOptions, first_sequence: u64) -> Self {
        Self {
            options,
            next_sequence: first_sequence,
            lane: 0,
            pending: VecDeque::new(),
            pending_bytes: 0,
            round_trip: Duration::from_millis(1),
            silent_since: Duration::ZERO,
            probe_count: 0,
            next_probe_at: Duration::ZERO,
            is_reachable: true,
            acknowledgements: (0, Vec::new()),
            frames: VecDeque::new(),
        }
    }

    pub(crate) fn is_reachable(&self) -> bool {
        self.is_reachable
    }

    pub(crate) fn pending_bytes(&self) -> usize {
        self.pending_bytes
    }

    pub(crate) fn send_message(
        &mut self,
        now: Timestamp,
        message: Message,
        counters: &mut LinkCounters,
    ) {
        if self.pending.is_empty() {
            self.restart_timer(now);
        }
        counters.messages += 1;
        counters.message_bytes += self.push_frame(now, Some(message), counters);
    }

    /// Queues a frame and returns the size of its message. An unreachable peer gets only probes;
    /// the first answer to one resends the messages.
    fn push_frame(
        &mut self,
        now: Timestamp,
        message: Option<Message>,
        counters: &mut LinkCounters,
    ) -> u64 {
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        let byte_count = message.as_ref().map_or(0, Message::estimate_bytes);
        if self.is_reachable || message.is_none() {
            self.frames.push_back(Frame {
                lane: self.lane,
                acknowledgements: Vec::new(),
                sequence: Some(sequence),
                message: message.clone(),
            });
        }
        while !self.pending.is_empty()
            && (self.pending_bytes + byte_count > MAX_PENDING_BYTES
                || self.pending.len() >= MAX_PENDING_FRAMES)
        {
            self.drop_oldest(counters);
        }
        self.pending.push_back(Pending {
            sequence,
            sent_at: now,
            message,
            byte_count,
        });
        self.pending_bytes += byte_count;
        byte_count as u64
    }

    fn pop_pending(&mut self) -> Option<Pending> {
        self.pending
            .pop_front()
            .inspect(|oldest| self.pending_bytes -= oldest.byte_count)
    }

    fn drop_oldest(&mut self, counters: &mut LinkCounters) {
        counters.drops += u64::from(
            self.pop_pending()
                .is_some_and(|oldest| oldest.message.is_some()),
        );
    }

    pub(crate) fn handle_frame(
        &mut self,
        now: Timestamp,
        frame: &Frame,
        counters: &mut LinkCounters,
    ) {
        if let Some(sequence) = frame
            .sequence
            .filter(|_| self.acknowledgements.1.len() < MAX_PENDING_FRAMES)
        {
            self.acknowledgements.0 = frame.lane % LANE_COUNT;
            self.acknowledgements.1.push(sequence);
        }
        let mut newest = None;
        for sequence in &frame.acknowledgements {
            if let Some(acknowledged) = self
                .pending
                .binary_search_by_key(sequence, |pending| pending.sequence)
                .ok()
                .and_then(|index| self.pending.remove(index))
            {
                self.pending_bytes -= acknowledged.byte_count;
                newest = newest.max(Some((acknowledged.sequence, acknowledged.sent_at)));
            }
        }
        let Some((newest_sequence, sent_at)) = newest else {
            return;
        };
        // The cap on a sample keeps one pause of the peer from inflating the estimate.
        let sample = now
            .saturating_sub(sent_at)
            .min(self.round_trip * 4 + self.options.probe_delay);
        self.round_trip = ((self.round_trip * 7 + sample) / 8).min(MAX_ROUND_TRIP);
        self.is_reachable = true;
        self.restart_timer(now);
        while self
            .pending
            .front()
            .is_some_and(|oldest| oldest.sequence < newest_sequence)
        {
            self.resend_oldest(now, counters);
        }
    }

    fn resend_oldest(&mut self, now: Timestamp, counters: &mut LinkCounters) {
        if let Some(message) = self.pop_pending().and_then(|oldest| oldest.message) {
            counters.resends += 1;
            counters.resend_bytes += self.push_frame(now, Some(message), counters);
        }
    }

    fn restart_timer(&mut self, now: Timestamp) {
        self.silent_since = now;
        self.probe_count = 0;
        self.schedule_probe(now);
    }

    /// The first two intervals are equal, since a probe is as likely to be late as a message.
    fn schedule_probe(&mut self, now: Timestamp) {
        let interval = (self.options.probe_delay + self.round_trip * 3 / 2)
            * (1 << self.probe_count.saturating_sub(1).min(8));
        let limit = if self.is_reachable {
            self.options.lane_timeout + self.round_trip * 2
        } else {
            MAX_PROBE_INTERVAL
        };
        self.next_probe_at = now + interval.min(limit);
    }

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        (!self.pending.is_empty()).then_some(self.next_probe_at)
    }

    pub(crate) fn handle_timeout(&mut self, now: Timestamp, counters: &mut LinkCounters) {
        if self.poll_timeout().is_none_or(|deadline| now < deadline) {
            return;
        }
        // Time for which this node itself did not run is no evidence against the peer.
        self.silent_since += now - self.next_probe_at;
        let largest_bytes = self
            .pending
            .iter()
            .map(|pending| pending.byte_count)
            .max()
            .unwrap_or(0);
        let silence = now.saturating_sub(
            self.silent_since + Duration::from_nanos(largest_bytes as u64 * NANOSECONDS_PER_BYTE),
        );
        if silence >= self.options.lane_timeout + self.round_trip * 6 {
            self.lane = (self.lane + 1) % LANE_COUNT;
            counters.lane_switches += u64::from(self.is_reachable);
        }
        if silence >= self.options.peer_timeout + self.round_trip * 12 {
            self.is_reachable = false;
        }
        while !self.is_reachable
            && self
                .pending
                .front()
                .is_some_and(|oldest| now >= oldest.sent_at + MESSAGE_LIFETIME)
        {
            self.drop_oldest(counters);
        }
        counters.probes += 1;
        self.push_frame(now, None, counters);
        self.probe_count = self.probe_count.saturating_add(1);
        self.schedule_probe(now);
    }

    /// Returns the next frame to transmit, attaching the acknowledgements if it is on their lane.
    pub(crate) fn poll_frame(&mut self) -> Option<Frame> {
        let (lane, acknowledgements) = &mut self.acknowledgements;
        if acknowledgements.is_empty() {
            return self.frames.pop_front();
        }
        let carrier = self.frames.pop_front_if(|frame| frame.lane == *lane);
        let frame = carrier.unwrap_or(Frame {
            lane: *lane,
            acknowledgements: Vec::new(),
            sequence: None,
            message: None,
        });
        Some(Frame {
            acknowledgements: std::mem::take(acknowledgements),
            ..frame
        })
    }
}
