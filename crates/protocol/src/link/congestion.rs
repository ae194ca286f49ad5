//! The bytes that a bulk channel keeps in flight (journal/lowest-block-waits-behind-sent-bytes.md).
//!
//! A frame that has been sent can be neither overtaken by a lower block nor dropped with its attempt.
//! On a slow link, the other messages therefore wait in the queue.

use std::time::Duration;

use super::channel::WINDOW_BYTES;
use crate::Timestamp;

/// The window holds what the link delivers in this time, in addition to its base delay.
pub(super) const MAX_QUEUE_DELAY: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct CongestionWindow {
    byte_count: usize,
    /// The part of a delivery time that earlier payloads do not explain: the latency, the transfer of
    /// one payload, or a pause of the peer.
    base_delay: Duration,
    delivered_at: Timestamp,
    delivered_bytes: u64,
    /// What the link delivers in [`MAX_QUEUE_DELAY`], at the rate that the last payload saw.
    sample_bytes: usize,
    /// After a late payload, its delay passes twice more before the link counts as drained.
    drained_at: Timestamp,
}

impl Default for CongestionWindow {
    /// A link has no limit until a payload has queued behind others.
    fn default() -> Self {
        Self {
            byte_count: usize::MAX,
            base_delay: Duration::ZERO,
            delivered_at: Timestamp::ZERO,
            delivered_bytes: 0,
            sample_bytes: usize::MAX,
            drained_at: Timestamp::ZERO,
        }
    }
}

impl CongestionWindow {
    pub(super) fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns whether a further payload must wait behind `in_flight_bytes`. An idle link has room.
    pub(super) fn is_full(&self, in_flight_bytes: usize) -> bool {
        in_flight_bytes > self.byte_count
    }

    /// Returns whether the link is slow and has just been late. The base delay may then be a queue that
    /// relayed frames share, which drains only if the optional messages stop.
    pub(super) fn has_standing_queue(&self, now: Timestamp) -> bool {
        self.byte_count < WINDOW_BYTES && now < self.drained_at
    }

    /// Returns an estimate of the time in which the link carries `byte_count` bytes.
    pub(super) fn estimate_transfer_time(&self, byte_count: usize) -> Duration {
        let ratio = byte_count as f64 / self.byte_count.max(1) as f64;
        (self.base_delay + MAX_QUEUE_DELAY).mul_f64(ratio)
    }

    /// Returns the bytes delivered so far, which a later acknowledgement is compared with.
    pub(super) fn delivered_bytes(&self) -> u64 {
        self.delivered_bytes
    }

    /// Records that a payload was lost after `elapsed`. If that is long, a queue has overflowed, and the
    /// pauses between deliveries were no base delay.
    pub(super) fn record_loss(&mut self, elapsed: Duration) {
        if elapsed > MAX_QUEUE_DELAY {
            (self.byte_count, self.base_delay) =
                (self.byte_count.min(self.sample_bytes), Duration::ZERO);
        }
    }

    /// Records the acknowledgement of a payload of `byte_count`, which was sent at `sent_at` when
    /// [`Self::delivered_bytes`] was `earlier_bytes`.
    pub(super) fn record_delivery(
        &mut self,
        now: Timestamp,
        byte_count: usize,
        (sent_at, earlier_bytes): (Timestamp, u64),
    ) {
        self.delivered_bytes += byte_count as u64;
        let elapsed = now.saturating_sub(sent_at);
        self.drained_at = now + elapsed * 2 * u32::from(elapsed > MAX_QUEUE_DELAY);
        let pause = now.saturating_sub(std::mem::replace(&mut self.delivered_at, now));
        self.base_delay = self.base_delay.max(pause).min(elapsed);
        let max_delay = self.base_delay + MAX_QUEUE_DELAY;
        let flight_bytes = (self.delivered_bytes - earlier_bytes) as f64;
        let sample = (flight_bytes * max_delay.div_duration_f64(elapsed)) as usize;
        self.sample_bytes = (flight_bytes * MAX_QUEUE_DELAY.div_duration_f64(elapsed)) as usize;
        // A payload that is on time shows only a lower bound on the rate.
        self.byte_count = match elapsed > max_delay {
            true => sample,
            false => sample.max(self.byte_count),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queueing_shrinks_the_window_to_the_delivery_rate_and_a_prompt_payload_restores_it() {
        let mut window = CongestionWindow::default();
        for count in 1..=8 {
            let now = MAX_QUEUE_DELAY / 2 * count;
            window.record_delivery(now, 1000, (Timestamp::ZERO, 0));
        }
        assert_eq!([2990, 3010].map(|it| window.is_full(it)), [false, true]);
        let sent_at = MAX_QUEUE_DELAY * 4;
        window.record_delivery(sent_at + MAX_QUEUE_DELAY / 1000, 1000, (sent_at, 8000));
        assert!(!window.is_full(1_000_000));
    }

    #[test]
    fn latency_or_a_pause_of_the_peer_is_no_congestion() {
        let mut window = CongestionWindow::default();
        for count in 1..=8 {
            let now = MAX_QUEUE_DELAY * (20 + count);
            window.record_delivery(now, 1000, (MAX_QUEUE_DELAY * count, 0));
        }
        assert!(!window.is_full(usize::MAX));
    }
}
