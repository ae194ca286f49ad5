//! How overloaded the coordinator and the replicas are. No peer is blamed for being as late.

use std::{collections::BTreeMap, time::Duration};

use kiroa_protocol::{LEADER_LEASE, TimerLag, Timestamp};

use crate::timing::TIMING;

/// The base latency rises by the elapsed time divided by this, so that it follows a slower network.
const BASE_RISE_DIVISOR: u32 = 100;
/// A lag is sustained once this many of the last 32 rounds were late. A pause makes one or two late.
const MIN_LATE_ROUNDS: u32 = 5;
/// A sustained lag falls by the elapsed time divided by this.
const SUSTAINED_DECAY_DIVISOR: u32 = 16;
/// Bound on the time for which single lags after repeated ones show a busy host.
const BUSY_MEMORY: Duration = Duration::from_secs(60);

/// Returns whether so many nodes are late by `lag` that a shard's silence shows nothing about it.
pub(crate) fn is_overloaded(lag: Duration) -> bool {
    lag > TIMING.heartbeat_interval
}

#[derive(Default)]
pub(crate) struct Load {
    lag: TimerLag,
    /// By partition, the lowest recent latency of a majority's answers, and when it was measured.
    base_latencies: BTreeMap<u16, (Duration, Timestamp)>,
    /// The worst lateness of a timer since the last round.
    round_lag: Duration,
    /// The worst excess of an answer over the base latency since the last round.
    round_excess: Duration,
    /// One bit for each of the last rounds, set if a timer or an answer was late in it.
    late_rounds: u32,
    sustained_lag: Duration,
    /// As `late_rounds`, for any lateness above noise.
    noisy_rounds: u128,
    /// See [`Self::is_host_busy`].
    busy_until: Timestamp,
    /// For each of the last rounds, that lateness plus the time that the replicas took to answer.
    round_latencies: [Duration; 4],
    last_round_at: Timestamp,
    /// Until then, a recent lag suggests that this node shares a busy host.
    noisy_until: Timestamp,
    /// The bytes of the blocks that executed in about the last [`LEADER_LEASE`].
    recent_bytes: usize,
    executed_bytes: u64,
}

impl Load {
    /// Records an input at `now`, when the earliest timer was due at `deadline`.
    pub(crate) fn record_wakeup(&mut self, now: Timestamp, deadline: Timestamp) {
        self.lag.record_wakeup(now, deadline);
        self.round_lag = self.round_lag.max(now.saturating_sub(deadline));
    }

    /// Records a round of heartbeats, the time that the replicas took to answer the last one, and
    /// the total of the bytes that have executed. Extra rounds are ignored.
    pub(crate) fn record_round(
        &mut self,
        now: Timestamp,
        answer_latency: Duration,
        executed_bytes: u64,
    ) {
        let elapsed = now - self.last_round_at;
        if elapsed < TIMING.heartbeat_interval * 3 / 4 {
            return;
        }
        self.last_round_at = now;
        if self.get_lag(now) > 2 * TIMING.noise_floor {
            self.noisy_until = now + TIMING.max_backoff;
        }
        self.update_sustained_lag(now, elapsed);
        self.round_latencies.rotate_left(1);
        self.round_latencies[0] = answer_latency + std::mem::take(&mut self.round_lag);
        let decay = LEADER_LEASE.div_duration_f64(LEADER_LEASE + elapsed);
        let new_bytes =
            executed_bytes - std::mem::replace(&mut self.executed_bytes, executed_bytes);
        self.recent_bytes = (self.recent_bytes as f64 * decay) as usize + new_bytes as usize;
    }

    fn update_sustained_lag(&mut self, now: Timestamp, elapsed: Duration) {
        let lag = self.round_lag.max(std::mem::take(&mut self.round_excess));
        self.late_rounds = self.late_rounds << 1 | u32::from(is_overloaded(lag));
        self.sustained_lag = (self.sustained_lag).saturating_sub(elapsed / SUSTAINED_DECAY_DIVISOR);
        if is_overloaded(lag) && self.late_rounds.count_ones() >= MIN_LATE_ROUNDS {
            self.sustained_lag = self.sustained_lag.max(lag.min(TIMING.response_timeout));
        }
        let is_noisy = lag > 2 * TIMING.noise_floor;
        self.noisy_rounds = self.noisy_rounds << 1 | u128::from(is_noisy);
        if is_noisy && self.noisy_rounds.count_ones() >= MIN_LATE_ROUNDS {
            self.busy_until = now + BUSY_MEMORY;
        } else if self.is_quiet(now) {
            self.busy_until = now;
        }
    }

    /// Returns whether timers or answers were late repeatedly, and there has been no quiet time since.
    pub(crate) fn is_host_busy(&self, now: Timestamp) -> bool {
        now < self.busy_until
    }

    /// Returns the time by which periodic work and the waits for a takeover grow under lasting
    /// overload, in which the next delay can be several times the worst recent one.
    pub(crate) fn compute_overload_margin(&self) -> Duration {
        TIMING
            .response_timeout
            .min(self.sustained_lag.saturating_sub(TIMING.heartbeat_interval) * 4)
    }

    /// Returns whether this node and the replicas have been punctual for a long time.
    pub(crate) fn is_quiet(&self, now: Timestamp) -> bool {
        now >= self.noisy_until
    }

    pub(crate) fn recent_bytes(&self) -> usize {
        self.recent_bytes
    }

    /// Returns the mean latency of the last rounds without the slowest, so one pause is ignored.
    pub(crate) fn compute_round_latency(&self) -> Duration {
        let latencies = self.round_latencies.iter();
        let slowest = latencies.clone().max().copied().unwrap_or_default();
        (latencies.sum::<Duration>() - slowest) / (self.round_latencies.len() as u32 - 1)
    }

    /// Records the `latency` with which a majority of `partition` answers heartbeats. A standby
    /// mostly sleeps, so on an overloaded machine only this shows the load.
    pub(crate) fn record_answer(&mut self, now: Timestamp, partition: u16, latency: Duration) {
        let entry = self
            .base_latencies
            .entry(partition)
            .or_insert((latency, now));
        let base = latency.min(entry.0 + (now - entry.1) / BASE_RISE_DIVISOR);
        *entry = (base, now);
        self.round_excess = self.round_excess.max(latency - base);
        self.lag
            .record_wakeup(now, now.saturating_sub(latency - base) + TIMING.noise_floor);
    }

    pub(crate) fn get_lag(&self, now: Timestamp) -> Duration {
        self.lag.get_lag(now).max(self.compute_overload_margin())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_late_round_does_not_raise_the_round_latency() {
        let mut load = Load::default();
        let mut record_round = |(round, latency)| {
            load.record_round(
                TIMING.heartbeat_interval * round,
                Duration::from_millis(latency),
                0,
            );
            load.compute_round_latency().as_millis()
        };
        let latencies = Vec::from_iter((1..).zip([3, 3, 3, 3, 300, 3, 33]).map(&mut record_round));
        assert_eq!(latencies[3..], [3, 3, 3, 13]);
    }

    /// Returns the margin in milliseconds after each of `lags`, which are those of consecutive rounds.
    fn list_margins(lags: impl IntoIterator<Item = u64>) -> Vec<u128> {
        let (mut load, mut now) = (Load::default(), Timestamp::ZERO);
        let record_round = |lag| {
            let deadline = now + TIMING.heartbeat_interval;
            now = deadline + Duration::from_millis(lag);
            load.record_wakeup(now, deadline);
            load.record_round(now, Duration::ZERO, 0);
            load.compute_overload_margin().as_millis()
        };
        Vec::from_iter(lags.into_iter().map(record_round))
    }

    #[test]
    fn pauses_are_no_overload_but_repeated_lags_outlast_seconds_of_calm() {
        assert_eq!(list_margins([5000, 0, 0, 5000, 0]), [0; 5]);
        let margins = list_margins([500; 5].into_iter().chain([0; 200]));
        assert_eq!([3, 4, 60, 204].map(|it| margins[it]), [0, 1000, 1000, 0]);
    }

    /// A known issue; see docs/known-issues.md. Each wait for a takeover includes the margin.
    #[test]
    #[should_panic(expected = "the margin alone")]
    fn margin_after_sustained_lag_permits_a_takeover_within_600_ms() {
        let margin = list_margins([500; 5].into_iter().chain([0; 40]))[44];
        assert!(
            margin < 600,
            "the margin alone is {margin} ms after 2 s without lag"
        );
    }

    #[test]
    fn host_is_busy_from_repeated_lags_until_a_quiet_time() {
        let mut load = Load::default();
        let is_busy = Vec::from_iter((1..400).map(|round| {
            let now = TIMING.heartbeat_interval * round;
            let is_late = round <= 100 && round % 20 == 0;
            load.record_wakeup(now, now - Duration::from_millis(30) * is_late.into());
            load.record_round(now, Duration::ZERO, 0);
            load.is_host_busy(now)
        }));
        assert_eq!(
            [90, 100, 250, 300].map(|it| is_busy[it]),
            [false, true, true, false]
        );
    }

    #[test]
    fn only_a_rise_of_the_latency_is_load() {
        let mut load = Load::default();
        let lags = [(1000, 80), (1050, 80), (1100, 288)].map(|(time, latency)| {
            let now = Duration::from_millis(time);
            load.record_answer(now, 0, Duration::from_millis(latency));
            load.get_lag(now).as_millis()
        });
        assert_eq!(lags, [0, 0, 199]);
    }

    #[test]
    fn constant_latency_difference_between_partitions_is_no_load() {
        let mut load = Load::default();
        for now in (1..200).map(|round| TIMING.heartbeat_interval * round) {
            load.record_answer(now, 0, Duration::from_millis(1));
            load.record_answer(now, 1, Duration::from_millis(320));
            load.record_round(now, Duration::ZERO, 0);
            assert_eq!(load.get_lag(now), Duration::ZERO);
            assert!(load.is_quiet(now) && !load.is_host_busy(now));
        }
    }
}
