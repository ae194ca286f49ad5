//! The schedules of a channel's probes, and the budget of its hedges.

use std::time::Duration;

use crate::{Backoff, LinkOptions, Timestamp};

/// Upper bound on the interval between probes, which bounds the time to notice a recovered peer.
/// It is also the least interval between two comparisons of routes, and between two hedges, that
/// brought no progress, the interval between transmissions of a blocked payload, and the bound on
/// a round-trip sample.
pub(super) const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// Upper bound on the interval between two tests of the direct route while a channel uses a relay.
const MAX_RETURN_INTERVAL: Duration = Duration::from_secs(1);
/// The time for which a link remembers a [`QueueDelay`].
const QUEUE_EVIDENCE_DURATION: Duration = Duration::from_secs(8);
/// Hedges that lose to their originals are held to this fraction of the delivered bytes.
const DELIVERED_BYTES_PER_HEDGE_BYTE: usize = 32;
/// A link whose lost hedges exceed that fraction by this much makes no further ones.
const MAX_HEDGE_DEBT_BYTES: usize = 64 << 10;

/// A period in which a channel waits for an acknowledgement.
#[derive(Clone, Copy, Debug)]
pub(super) struct Silence {
    pub(super) since: Timestamp,
    /// Advances with each round of probes.
    pub(super) backoff: Backoff,
    pub(super) next_round_at: Timestamp,
}

/// When a relayed channel tests its direct route. The interval equals the age of the fault,
/// and is at least a third of the peer timeout.
#[derive(Debug, Default)]
pub(super) struct ReturnSchedule {
    relayed_since: Timestamp,
    returned_at: Option<Timestamp>,
    next_probe_at: Option<Timestamp>,
    /// The last probe of the direct route.
    pub(super) probe_sequence: Option<u64>,
}

impl ReturnSchedule {
    /// A fault that recurs soon after a return keeps its age, so a flapping route is tested rarely.
    pub(super) fn set_relayed(&mut self, now: Timestamp, is_relayed: bool, options: &LinkOptions) {
        if is_relayed == self.next_probe_at.is_some() {
            return;
        }
        if !is_relayed {
            (self.returned_at, self.next_probe_at) = (Some(now), None);
            return;
        }
        if (self.returned_at).is_none_or(|time| now > time + MAX_RETURN_INTERVAL) {
            self.relayed_since = now;
        }
        self.probe_sequence = None;
        self.schedule_probe(now, options);
    }

    /// Returns whether the channel returned so recently that its peer may not have followed yet.
    pub(super) fn has_just_returned(&self, now: Timestamp) -> bool {
        (self.returned_at).is_some_and(|time| now < time + 2 * MAX_RETURN_INTERVAL)
    }

    fn schedule_probe(&mut self, now: Timestamp, options: &LinkOptions) {
        let age = now.saturating_sub(self.relayed_since);
        self.next_probe_at = Some(now + age.max(options.peer_timeout / 3).min(MAX_RETURN_INTERVAL));
    }

    pub(super) fn poll_timeout(&self) -> Option<Timestamp> {
        self.next_probe_at
    }

    /// Returns whether a probe is due, and then schedules the next.
    pub(super) fn take_due_probe(&mut self, now: Timestamp, options: &LinkOptions) -> bool {
        let is_due = self.next_probe_at.is_some_and(|time| time <= now);
        if is_due {
            self.schedule_probe(now, options);
        }
        is_due
    }
}

/// The delay of a queue that control frames share with bulk data. The queue drains between two
/// blocks and fills at once, so the mean round trip does not predict it.
#[derive(Debug, Default)]
pub(super) struct QueueDelay {
    /// The time of the first late acknowledgement since the last prompt one, and the longest delay since.
    late_period: Option<(Timestamp, Duration)>,
    peak: Duration,
    expires_at: Timestamp,
}

impl QueueDelay {
    /// Records the acknowledgement of a frame from `sent_at`. A pause of the peer delays no frame that
    /// was sent after the first late acknowledgement, so only such a frame shows a queue.
    pub(super) fn record_acknowledgement(&mut self, now: Timestamp, sent_at: Timestamp) {
        let delay = now.saturating_sub(sent_at);
        if delay <= MAX_PROBE_INTERVAL {
            self.late_period = None;
            return;
        }
        let (since, max_delay) = self.late_period.get_or_insert((now, delay));
        *max_delay = delay.max(*max_delay);
        if sent_at >= *since {
            self.peak = (*max_delay).max(self.peak * (now < self.expires_at).into());
            self.expires_at = now + QUEUE_EVIDENCE_DURATION;
        }
    }

    /// Returns the silence that the queue explains: a packet that it drops is repeated twice, with backoff.
    pub(super) fn compute_timeout(&self, now: Timestamp) -> Duration {
        (self.peak * 4).min(QUEUE_EVIDENCE_DURATION / 2) * (now < self.expires_at).into()
    }
}

/// A token bucket for hedges, which are copies of bulk payloads that may only be slow.
#[derive(Debug, Default)]
pub(super) struct HedgeBudget {
    debt_bytes: usize,
}

impl HedgeBudget {
    /// A slow link needs many seconds for [`MAX_HEDGE_DEBT_BYTES`], so the `window_bytes` of its
    /// channel also bound the debt.
    pub(super) fn has_credit(&self, window_bytes: usize) -> bool {
        self.debt_bytes < MAX_HEDGE_DEBT_BYTES && self.debt_bytes <= window_bytes
    }

    pub(super) fn record_hedge(&mut self, byte_count: usize) {
        self.debt_bytes += byte_count;
    }

    /// A hedge that arrives before its original is refunded.
    pub(super) fn record_delivery(&mut self, byte_count: usize, is_hedge: bool) {
        let divisor = if is_hedge {
            1
        } else {
            DELIVERED_BYTES_PER_HEDGE_BYTE
        };
        self.debt_bytes = self.debt_bytes.saturating_sub(byte_count / divisor);
    }
}
