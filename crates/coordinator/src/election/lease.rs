//! When a leader lets a standby take over, and when a standby does.
//!
//! A leader that cannot commit stops renewing its lease but stays active, so it resumes at once if
//! the cause ends first.

use std::time::Duration;

use kiroa_protocol::{Backoff, LEADER_LEASE, SLOW_LEADER_LATENCY, Timestamp};

use crate::{health::compute_limit, timing::TIMING};

/// If this node or the replicas ran late, its waits grow by this multiple of that lag.
const LAG_FACTOR: u32 = 8;

/// Measures how long a condition has held without interruption.
#[derive(Default)]
struct Persistence(Option<Timestamp>);

impl Persistence {
    fn has_lasted(&mut self, now: Timestamp, is_present: bool, duration: Duration) -> bool {
        self.0 = is_present.then(|| self.0.unwrap_or(now));
        self.0.is_some_and(|since| now >= since + duration)
    }
}

/// Accumulates the time with a condition. Time without it subtracts a quarter as much.
#[derive(Default)]
struct Prevalence {
    total: Duration,
    /// The time and the result of the last observation.
    last: (Timestamp, bool),
}

impl Prevalence {
    const DECAY_DIVISOR: u32 = 4;

    fn has_prevailed(&mut self, now: Timestamp, is_present: bool, duration: Duration) -> bool {
        let (time, was_present) = std::mem::replace(&mut self.last, (now, is_present));
        self.total = match was_present {
            true => (self.total + (now - time)).min(duration),
            false => (self.total).saturating_sub((now - time) / Self::DECAY_DIVISOR),
        };
        is_present && self.total >= duration
    }
}

#[derive(Default)]
pub(super) struct Lease {
    impairment: Persistence,
    /// One for a client's report, and one for each partition. Under overload some partition has
    /// nearly always missed a heartbeat, but none for long.
    leader_silences: Vec<Persistence>,
    /// A starved leader is prompt in some rounds.
    leader_slowness: Prevalence,
    /// The highest recent latency of this coordinator as a leader, and when it had that.
    peak_latency: (Duration, Timestamp),
    is_withheld: bool,
    /// Advances when an epoch ends by a handover or without a commit, until the next commit. The
    /// successor may fail for the same cause.
    handover_backoff: Backoff,
    handover_height: u64,
    /// The committed height when this coordinator last started an election.
    start_height: u64,
    /// The epoch whose leader a client has lost, and the time of that report.
    client_report: Option<(u64, Timestamp)>,
}

impl Lease {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            handover_backoff: Backoff::new(seed),
            ..Self::default()
        }
    }

    pub(super) fn is_withheld(&self) -> bool {
        self.is_withheld
    }

    fn count_failed_handovers(&mut self, committed_height: u64) -> u32 {
        if committed_height != self.handover_height {
            self.handover_backoff.reset();
        }
        self.handover_backoff.step()
    }

    /// Decides whether the leader's next heartbeats renew its lease. Returns whether that changed.
    pub(super) fn update_renewal(
        &mut self,
        now: Timestamp,
        lag: Duration,
        committed_height: u64,
        is_impaired: bool,
    ) -> bool {
        let delay = match self.count_failed_handovers(committed_height) {
            0 => 2 * TIMING.heartbeat_interval,
            _ => (self.handover_backoff).compute_delay(2 * LEADER_LEASE, 2 * TIMING.max_backoff),
        };
        let is_withheld = (self.impairment).has_lasted(now, is_impaired, delay + lag * LAG_FACTOR);
        std::mem::replace(&mut self.is_withheld, is_withheld) != is_withheld
    }

    pub(super) fn acquire(&mut self, committed_height: u64) {
        self.start_height = committed_height;
    }

    /// Records the end of this coordinator's epoch.
    pub(super) fn release(&mut self, committed_height: u64) {
        if std::mem::take(&mut self.is_withheld) || committed_height == self.start_height {
            self.count_failed_handovers(committed_height);
            self.handover_backoff.advance();
            self.handover_height = committed_height;
        }
    }

    /// Forgets what was observed under the previous epoch.
    pub(super) fn restart_timers(&mut self) {
        (self.impairment, self.leader_silences, self.leader_slowness) = Default::default();
    }

    /// Records the `latency` of this coordinator as a candidate or leader.
    pub(super) fn record_latency(&mut self, now: Timestamp, latency: Duration) {
        let (peak, time) = self.peak_latency;
        if latency >= peak || now >= time + TIMING.response_timeout {
            self.peak_latency = (latency, now);
        }
    }

    pub(super) fn record_client_report(&mut self, now: Timestamp, epoch: u64) {
        self.client_report = Some((epoch, now));
    }

    /// Returns whether this standby, with its `own` latency, may replace a leader that is alive but
    /// slower. One that led recently counts its latency from then, because the load of leading may
    /// be the cause. Below [`SLOW_LEADER_LATENCY`] the difference must be larger and last longer, and
    /// counts only if `is_quiet`: a leader has more work, so it is always slower than a standby.
    pub(super) fn is_replacement_due(
        &mut self,
        now: Timestamp,
        (lag, is_quiet): (Duration, bool),
        (leader, own): (Duration, Duration),
    ) -> bool {
        let (peak, time) = self.peak_latency;
        let peak = peak * (now < time + TIMING.max_backoff).into();
        let (own, is_very_slow) = (own.max(peak), leader > SLOW_LEADER_LATENCY);
        let (factor, round_count) = if is_very_slow { (1, 2) } else { (2, 5) };
        let is_faster = leader > compute_limit(own * factor, TIMING.noise_floor)
            && (is_quiet || (is_very_slow && own < TIMING.heartbeat_interval / 2));
        let delay = TIMING.heartbeat_interval * round_count + lag * LAG_FACTOR;
        self.leader_slowness.has_prevailed(now, is_faster, delay)
    }

    /// Returns whether this standby may replace the leader of `epoch`. After a failed handover the
    /// other standbys go first, and a standby that is itself starved waits longer.
    pub(super) fn is_takeover_due(
        &mut self,
        now: Timestamp,
        lag: Duration,
        (epoch, committed_height): (u64, u64),
        partition_silences: &[bool],
    ) -> bool {
        let is_reported = (self.client_report)
            .is_some_and(|(reported, time)| reported == epoch && now < time + LEADER_LEASE);
        let delay = match self.count_failed_handovers(committed_height) {
            0 => Duration::ZERO,
            _ => (self.handover_backoff).compute_delay(LEADER_LEASE / 2, TIMING.max_backoff),
        };
        let delay = delay + lag * LAG_FACTOR;
        (self.leader_silences).resize_with(partition_silences.len() + 1, Default::default);
        let silences = [&is_reported].into_iter().chain(partition_silences);
        (self.leader_silences.iter_mut().zip(silences))
            .fold(false, |is_due, (timer, &is_silent)| {
                timer.has_lasted(now, is_silent, delay) || is_due
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PUNCTUAL: Duration = Duration::ZERO;

    /// Returns after how many milliseconds a standby with a latency of 4 ms replaces the leader.
    fn measure_replacement_delay(lease: &mut Lease, leader_milliseconds: u64) -> Option<u64> {
        let latencies = [leader_milliseconds, 4].map(Duration::from_millis).into();
        (0..20_000).find(|&time| {
            lease.is_replacement_due(Duration::from_millis(time), (PUNCTUAL, true), latencies)
        })
    }

    #[test]
    fn slower_leader_is_replaced_sooner_the_slower_it_is() {
        let delays = [20, 25, 200].map(|it| measure_replacement_delay(&mut Lease::default(), it));
        assert_eq!(delays, [None, Some(250), Some(100)]);
    }

    #[test]
    fn leader_that_is_prompt_in_some_rounds_is_replaced_and_one_that_is_rarely_slow_is_not() {
        let is_replaced = [(4, 5), (1, 10)].map(|(slow_round_count, period)| {
            let mut lease = Lease::default();
            (0..100).any(|round| {
                let leader = if round % period < slow_round_count {
                    40
                } else {
                    4
                };
                let latencies = [leader, 4].map(Duration::from_millis).into();
                lease.is_replacement_due(
                    TIMING.heartbeat_interval * round,
                    (PUNCTUAL, true),
                    latencies,
                )
            })
        });
        assert_eq!(is_replaced, [true, false]);
    }

    #[test]
    fn standby_on_a_busy_host_replaces_only_a_very_slow_leader() {
        let verdicts = [[100, 4], [400, 40], [400, 4]].map(|milliseconds| {
            let (mut lease, latencies) =
                (Lease::default(), milliseconds.map(Duration::from_millis));
            [Duration::ZERO, TIMING.response_timeout]
                .map(|now| lease.is_replacement_due(now, (PUNCTUAL, false), latencies.into()))[1]
        });
        assert_eq!(verdicts, [false, false, true]);
    }

    #[test]
    fn former_leader_compares_its_latency_from_when_it_led() {
        let delays = [40, 200].map(|leader_milliseconds| {
            let mut lease = Lease::default();
            lease.record_latency(Duration::ZERO, Duration::from_millis(40));
            measure_replacement_delay(&mut lease, leader_milliseconds)
        });
        assert_eq!(delays, [Some(8250), Some(100)]);
    }

    fn measure_handover_delay(lease: &mut Lease, committed_height: u64) -> Duration {
        let mut times = (0..).map(Duration::from_millis);
        let delay = times.find(|&now| lease.update_renewal(now, PUNCTUAL, committed_height, true));
        lease.release(committed_height);
        lease.restart_timers();
        delay.unwrap()
    }

    #[test]
    fn handovers_back_off_until_a_block_commits() {
        let mut lease = Lease::default();
        let delays = [7, 7, 7, 8].map(|height| measure_handover_delay(&mut lease, height));
        assert!(delays[0] < delays[1] && delays[1] < delays[2], "{delays:?}");
        assert_eq!(delays[3], delays[0]);
    }

    #[test]
    fn silences_of_different_partitions_do_not_add_up() {
        let is_due = [[0, 1], [1, 1]].map(|silent_partitions| {
            let mut lease = Lease::default();
            (0..100).any(|round| {
                let silences = [0, 1].map(|it| it == silent_partitions[round as usize % 2]);
                let now = TIMING.heartbeat_interval * round;
                lease.is_takeover_due(now, TIMING.heartbeat_interval, (1, 0), &silences)
            })
        });
        assert_eq!(is_due, [false, true]);
    }

    #[test]
    fn client_report_counts_only_for_its_epoch_and_on_a_punctual_standby() {
        let is_due = |epoch, lag| {
            let mut lease = Lease::default();
            lease.record_client_report(Duration::ZERO, 5);
            lease.is_takeover_due(Duration::ZERO, lag, (epoch, 0), &[false])
        };
        assert!(is_due(5, PUNCTUAL));
        assert!(!is_due(6, PUNCTUAL));
        assert!(!is_due(5, TIMING.heartbeat_interval));
    }
}
