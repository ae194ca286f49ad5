//! At-least-once delivery to one peer, with fast resends of late frames.
//!
//! A connection keeps frames in order, so an acknowledgement that overtakes an earlier frame shows
//! that the earlier one is late. If nothing follows a frame, a small probe does. A message is
//! therefore resent only on evidence, and a peer that is merely slow receives only probes.
//!
//! A path that passes probes but keeps losing a message counts as unreachable until that message
//! arrives, so a working heartbeat does not hide a blocked data path.

mod activity;

use std::{collections::VecDeque, time::Duration};

use activity::Activity;

use crate::{Frame, LANE_COUNT, Message, Timestamp};

/// Bound on the bytes of unacknowledged messages for one peer; the oldest are dropped beyond it.
const MAX_PENDING_BYTES: usize = 256 << 20;
/// Bound on the number of unacknowledged frames for one peer.
const MAX_PENDING_FRAMES: usize = 4096;
/// Bound on the acknowledgements that wait for a frame to carry them.
const MAX_DELAYED_ACKNOWLEDGEMENTS: usize = 64;
/// Messages for an unreachable peer are dropped at this age. The coordinator retries the attempt.
const MESSAGE_LIFETIME: Duration = Duration::from_secs(1);
/// Upper bound on the interval between probes, which bounds the time to notice a recovered peer.
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// A message that later frames overtake this many times shows a path that passes only some frames.
const MAX_RESENDS: u8 = 10;
/// Interval between transmissions of such a message, which bounds the time to notice a repair.
const BLOCKED_RESEND_INTERVAL: Duration = Duration::from_millis(100);
/// Upper bound on the round-trip estimate.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(200);
/// The slowest transfer rate that does not count as a stall: 25 MB/s.
const NANOSECONDS_PER_BYTE: u64 = 40;

/// Lower bounds of the adaptive link timeouts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkOptions {
    /// Added to 1.5 round trips to give the delay before the first probe.
    pub probe_delay: Duration,
    /// Added to 4 round trips to give the silence after which frames move to the other lane.
    pub lane_timeout: Duration,
    /// Added to 12 round trips to give the silence after which the peer is unreachable.
    pub peer_timeout: Duration,
    /// The time for which an acknowledgement on a busy link waits for a frame to carry it. It is
    /// added to the other timeouts of that link.
    pub acknowledgement_delay: Duration,
}

impl Default for LinkOptions {
    fn default() -> Self {
        Self {
            probe_delay: Duration::from_millis(1),
            lane_timeout: Duration::from_millis(4),
            peer_timeout: Duration::from_millis(60),
            acknowledgement_delay: Duration::from_millis(15),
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
    may_delay_acknowledgement: bool,
    /// `None` for a probe.
    message: Option<Message>,
    byte_count: usize,
    resend_count: u8,
}

/// The first message that exceeded [`MAX_RESENDS`]. Further ones are dropped while it is pending.
#[derive(Debug)]
struct Blocked {
    pending: Pending,
    resend_at: Timestamp,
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
    /// Whether the peer acknowledges any frames.
    is_responsive: bool,
    blocked: Option<Blocked>,
    /// Sequences to acknowledge, on the lane that delivered the latest.
    acknowledgements: (u8, Vec<u64>),
    /// When they are sent without a message; `None` if they are due.
    acknowledge_at: Option<Timestamp>,
    activity: Activity,
    frames: VecDeque<Frame>,
}

fn estimate_transfer_time(byte_count: usize) -> Duration {
    Duration::from_nanos(byte_count as u64 * NANOSECONDS_PER_BYTE)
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
            is_responsive: true,
            blocked: None,
            acknowledgements: (0, Vec::new()),
            acknowledge_at: None,
            activity: Activity::default(),
            frames: VecDeque::new(),
        }
    }

    pub(crate) fn is_reachable(&self) -> bool {
        self.is_responsive && self.blocked.is_none()
    }

    pub(crate) fn pending_bytes(&self) -> usize {
        self.pending_bytes
            + self
                .blocked
                .as_ref()
                .map_or(0, |blocked| blocked.pending.byte_count)
    }

    pub(crate) fn send_message(
        &mut self,
        now: Timestamp,
        message: Message,
        counters: &mut LinkCounters,
    ) {
        self.activity.record_message(now);
        if self.pending.is_empty() {
            self.restart_timer(now);
        }
        counters.messages += 1;
        counters.message_bytes += self.push_frame(now, Some(message), 0, counters);
    }

    /// Queues a frame and returns the size of its message. An unreachable peer gets only probes;
    /// the first answer to one resends the messages.
    fn push_frame(
        &mut self,
        now: Timestamp,
        message: Option<Message>,
        resend_count: u8,
        counters: &mut LinkCounters,
    ) -> u64 {
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        let byte_count = message.as_ref().map_or(0, Message::estimate_bytes);
        let may_delay_acknowledgement = message.is_some() && self.activity.permits_delay();
        if self.is_responsive || message.is_none() {
            self.frames.push_back(Frame {
                lane: self.lane,
                acknowledgements: Vec::new(),
                sequence: Some(sequence),
                may_delay_acknowledgement,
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
            may_delay_acknowledgement,
            message,
            byte_count,
            resend_count,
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

    /// The earliest deadline of the waiting acknowledgements applies to all of them.
    fn schedule_acknowledgement(&mut self, now: Timestamp, frame: &Frame) {
        let waiting_count = self.acknowledgements.1.len();
        match frame.sequence {
            None => {}
            Some(_)
                if !frame.may_delay_acknowledgement
                    || waiting_count >= MAX_DELAYED_ACKNOWLEDGEMENTS =>
            {
                self.acknowledge_at = None
            }
            Some(_) if waiting_count == 0 => {
                self.acknowledge_at = Some(now + self.options.acknowledgement_delay)
            }
            Some(_) => {}
        }
    }

    pub(crate) fn handle_frame(
        &mut self,
        now: Timestamp,
        frame: &Frame,
        counters: &mut LinkCounters,
    ) {
        self.schedule_acknowledgement(now, frame);
        if let Some(sequence) = frame
            .sequence
            .filter(|_| self.acknowledgements.1.len() < MAX_PENDING_FRAMES)
        {
            self.acknowledgements.0 = frame.lane % LANE_COUNT;
            self.acknowledgements.1.push(sequence);
            // A probe on the other lane shows that the peer has given up on this one. Following it
            // spares the answer a second timeout.
            if frame.message.is_none() {
                self.lane = self.acknowledgements.0;
            }
        }
        self.blocked
            .take_if(|blocked| frame.acknowledgements.contains(&blocked.pending.sequence));
        let mut newest = None;
        for sequence in &frame.acknowledgements {
            if let Some(acknowledged) = self
                .pending
                .binary_search_by_key(sequence, |pending| pending.sequence)
                .ok()
                .and_then(|index| self.pending.remove(index))
            {
                self.pending_bytes -= acknowledged.byte_count;
                newest = newest.max(Some((
                    acknowledged.sequence,
                    acknowledged.sent_at,
                    acknowledged.may_delay_acknowledgement,
                )));
            }
        }
        let Some((newest_sequence, sent_at, is_delayed)) = newest else {
            return;
        };
        // The cap on a sample keeps one pause of the peer from inflating the estimate. A delayed
        // acknowledgement is only an upper bound on the round trip.
        let limit = match is_delayed {
            true => self.round_trip,
            false => self.round_trip * 4 + self.options.probe_delay,
        };
        let sample = now.saturating_sub(sent_at).min(limit);
        self.round_trip = ((self.round_trip * 7 + sample) / 8).min(MAX_ROUND_TRIP);
        self.is_responsive = true;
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
        let Some(pending) = self.pop_pending().filter(|oldest| oldest.message.is_some()) else {
            return;
        };
        self.activity.record_resend(now);
        if pending.resend_count < MAX_RESENDS {
            counters.resends += 1;
            counters.resend_bytes +=
                self.push_frame(now, pending.message, pending.resend_count + 1, counters);
        } else if self.blocked.is_some() {
            counters.drops += 1;
        } else {
            self.blocked = Some(Blocked {
                pending,
                resend_at: now + BLOCKED_RESEND_INTERVAL,
            });
        }
    }

    /// Repeats the blocked message under its last sequence, so an acknowledgement of any copy counts.
    fn resend_blocked(&mut self, now: Timestamp, counters: &mut LinkCounters) {
        let Some(blocked) = self
            .blocked
            .as_mut()
            .filter(|blocked| now >= blocked.resend_at)
        else {
            return;
        };
        let Pending {
            sequence,
            message,
            byte_count,
            ..
        } = &blocked.pending;
        blocked.resend_at = now + BLOCKED_RESEND_INTERVAL + estimate_transfer_time(*byte_count);
        if self.is_responsive {
            counters.resends += 1;
            counters.resend_bytes += *byte_count as u64;
            self.frames.push_back(Frame {
                lane: self.lane,
                acknowledgements: Vec::new(),
                sequence: Some(*sequence),
                may_delay_acknowledgement: false,
                message: message.clone(),
            });
        }
        // A probe detects a peer or a lane that has meanwhile failed entirely.
        if self.pending.is_empty() {
            self.restart_timer(now);
            self.push_frame(now, None, 0, counters);
        }
    }

    fn restart_timer(&mut self, now: Timestamp) {
        let start = now + self.options.acknowledgement_delay * self.activity.permits_delay().into();
        self.silent_since = start;
        self.probe_count = 0;
        self.schedule_probe(start);
    }

    /// The first two intervals are equal, since a probe is as likely to be late as a message.
    fn schedule_probe(&mut self, now: Timestamp) {
        let interval = (self.options.probe_delay + self.round_trip * 3 / 2)
            * (1 << self.probe_count.saturating_sub(1).min(8));
        let limit = if self.is_responsive {
            self.options.peer_timeout / 4 + self.round_trip * 2
        } else {
            MAX_PROBE_INTERVAL
        };
        self.next_probe_at = now + interval.min(limit);
        if self.probe_count > 0 {
            let (lane_deadline, _) = self.compute_deadlines();
            if lane_deadline > now {
                self.next_probe_at = self.next_probe_at.min(lane_deadline);
            }
        }
    }

    /// Returns when continued silence changes the lane, and when it makes the peer unreachable.
    fn compute_deadlines(&self) -> (Timestamp, Timestamp) {
        let sizes = self.pending.iter().map(|pending| pending.byte_count);
        let start = self.silent_since + estimate_transfer_time(sizes.max().unwrap_or(0));
        (
            start + self.options.lane_timeout + self.round_trip * 4,
            start + self.options.peer_timeout + self.round_trip * 12,
        )
    }

    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        let probe_at = (!self.pending.is_empty()).then_some(self.next_probe_at);
        probe_at
            .into_iter()
            .chain(self.blocked.as_ref().map(|blocked| blocked.resend_at))
            .chain(self.acknowledge_at)
            .min()
    }

    pub(crate) fn handle_timeout(&mut self, now: Timestamp, counters: &mut LinkCounters) {
        self.acknowledge_at.take_if(|deadline| *deadline <= now);
        self.resend_blocked(now, counters);
        if self.pending.is_empty() || now < self.next_probe_at {
            return;
        }
        // Time for which this node itself did not run is no evidence against the peer.
        self.silent_since += now - self.next_probe_at;
        let (lane_deadline, peer_deadline) = self.compute_deadlines();
        if now >= lane_deadline {
            self.lane = (self.lane + 1) % LANE_COUNT;
            counters.lane_switches += u64::from(self.is_responsive);
        }
        if now >= peer_deadline {
            self.is_responsive = false;
        }
        while !self.is_responsive
            && self
                .pending
                .front()
                .is_some_and(|oldest| now >= oldest.sent_at + MESSAGE_LIFETIME)
        {
            self.drop_oldest(counters);
        }
        counters.probes += 1;
        self.push_frame(now, None, 0, counters);
        self.probe_count = self.probe_count.saturating_add(1);
        self.schedule_probe(now);
    }

    /// Returns the next frame to transmit, attaching the acknowledgements if it is on their lane.
    pub(crate) fn poll_frame(&mut self) -> Option<Frame> {
        let (lane, acknowledgements) = &mut self.acknowledgements;
        if acknowledgements.is_empty() || (self.acknowledge_at.is_some() && self.frames.is_empty())
        {
            return self.frames.pop_front();
        }
        self.acknowledge_at = None;
        let carrier = self.frames.pop_front_if(|frame| frame.lane == *lane);
        let frame = carrier.unwrap_or(Frame {
            lane: *lane,
            acknowledgements: Vec::new(),
            sequence: None,
            may_delay_acknowledgement: false,
            message: None,
        });
        Some(Frame {
            acknowledgements: std::mem::take(acknowledgements),
            ..frame
        })
    }
}
