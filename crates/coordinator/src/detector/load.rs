//! How late this node and the replicas run, and how much data is in flight.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kiroa_protocol::{LEADER_LEASE, TimerLag, Timestamp};

use super::find_nth;
use crate::timing::TIMING;

/// The base latency rises by the elapsed time divided by this, so that it follows a slower network.
const BASE_RISE_DIVISOR: u32 = 100;
/// A lag is sustained if this many recent rounds had it. A pause makes one or two late.
const MIN_LATE_ROUNDS: usize = 5;
/// So many rounds are recent even if they are older than `max_backoff`.
const MIN_RECENT_ROUNDS: usize = 32;
/// A wait that blames another node grows by this multiple of the lag.
const LAG_FACTOR: u32 = 8;

/// Which delays the cluster's own work explains.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LoadLevel {
    #[default]
    Normal,
    /// Queues of data may delay any message.
    Saturated,
    /// So many nodes keep running late that one's silence shows nothing about it.
    Overloaded,
}

/// The load at one time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Load {
    pub(crate) level: LoadLevel,
    /// The recent lateness of this node's timers or of a majority's answers.
    pub(crate) lag: Duration,
    /// The part of `lag` that several recent rounds had.
    sustained_lag: Duration,
    /// The time of a heartbeat round, with the lateness of its timer.
    pub(crate) round_latency: Duration,
    /// That time for the last round alone.
    pub(crate) last_round_latency: Duration,
    /// When that round was sampled.
    pub(crate) last_round_at: Timestamp,
    /// The latency of a leader that its recent blocks explain.
    pub(crate) queue_delay: Duration,
}

impl Load {
    /// Returns the time by which a wait that blames another node grows.
    pub(crate) fn compute_margin(&self) -> Duration {
        (self.lag * LAG_FACTOR).min(TIMING.max_margin)
    }

    /// As [`Self::compute_margin`], for a standby. If its own rounds outlast the lease, it would keep
    /// one no better than the leader, and its election would take seconds anyway.
    pub(crate) fn compute_takeover_margin(&self) -> Duration {
        let excess = self.round_latency.saturating_sub(LEADER_LEASE);
        self.compute_margin()
            .max((excess * 16).min(TIMING.max_backoff))
    }

    /// Returns for how much longer than usual a replica's status stays recent. Under lasting
    /// overload, the next delay can be many times the worst recent one.
    pub(crate) fn compute_status_margin(&self) -> Duration {
        let excess = self.sustained_lag.saturating_sub(TIMING.overload_lag);
        (excess * 16).min(TIMING.max_margin * 4)
    }
}

#[derive(Default)]
pub(crate) struct LoadEstimator {
    saturation_bytes: usize,
    /// Covers a single pause, which says nothing about the time after it.
    timer_lag: TimerLag,
    /// By partition, the lowest recent latency of a majority's answers, and when it was measured.
    base_latencies: BTreeMap<u16, (Duration, Timestamp)>,
    /// The worst lateness of a timer, and of a timer or an answer, since the last round.
    round_timer_lag: Duration,
    round_lag: Duration,
    /// The time and the `round_lag` of each recent round.
    rounds: VecDeque<(Timestamp, Duration)>,
    sustained_lag: Duration,
    round_latencies: [Duration; 4],
    pending_bytes: usize,
    /// The bytes of the blocks that executed in about the last [`LEADER_LEASE`].
    recent_bytes: usize,
    executed_bytes: u64,
    /// Whether the last block neither passed through this node nor had a backlog.
    is_bypassed: bool,
}

impl LoadEstimator {
    pub(super) fn new(saturation_bytes: usize) -> Self {
        Self {
            saturation_bytes,
            ..Self::default()
        }
    }

    /// Records an input at `now`, when the earliest timer was due at `deadline`.
    pub(crate) fn record_wakeup(&mut self, now: Timestamp, deadline: Timestamp) {
        self.round_timer_lag = self.round_timer_lag.max(now.saturating_sub(deadline));
        self.record_lag(now, now.saturating_sub(deadline));
    }

    /// Records the `latency` with which a majority of `partition` answers heartbeats. A standby
    /// mostly sleeps, so on an overloaded machine only this shows the load.
    pub(crate) fn record_answer(&mut self, now: Timestamp, partition: u16, latency: Duration) {
        let (base, time) = self
            .base_latencies
            .entry(partition)
            .or_insert((latency, now));
        (*base, *time) = (latency.min(*base + (now - *time) / BASE_RISE_DIVISOR), now);
        let lag = (latency - *base).saturating_sub(TIMING.noise_floor);
        self.record_lag(now, lag);
    }

    /// Records whether the block that has just executed `is_bypassing` this node: its runs went
    /// straight to the shards, and it had no backlog.
    pub(crate) fn record_route(&mut self, is_bypassing: bool) {
        self.is_bypassed = is_bypassing;
    }

    fn record_lag(&mut self, now: Timestamp, lag: Duration) {
        self.timer_lag.record_wakeup(now, now.saturating_sub(lag));
        self.round_lag = self.round_lag.max(lag);
    }

    /// Records a round of heartbeats, the time that the replicas took to answer the last one, the
    /// bytes of the pending blocks and the total of the executed ones. Extra rounds are ignored.
    pub(crate) fn record_round(
        &mut self,
        now: Timestamp,
        answer_latency: Duration,
        pending_bytes: usize,
        executed_bytes: u64,
    ) {
        let elapsed = now - self.get_last_round_time();
        if elapsed < TIMING.heartbeat_interval * 3 / 4 {
            return;
        }
        self.rounds
            .push_back((now, std::mem::take(&mut self.round_lag)));
        while self.rounds.len() > MIN_RECENT_ROUNDS && self.rounds[0].0 + TIMING.max_backoff < now {
            self.rounds.pop_front();
        }
        let lags = self.rounds.iter().map(|&(_, lag)| lag);
        let rank = self.rounds.len().checked_sub(MIN_LATE_ROUNDS);
        let lag = rank.and_then(|it| find_nth(lags, it)).unwrap_or_default();
        self.sustained_lag = lag.min(TIMING.response_timeout);
        self.round_latencies.rotate_left(1);
        self.round_latencies[0] = answer_latency + std::mem::take(&mut self.round_timer_lag);
        let decay = LEADER_LEASE.div_duration_f64(LEADER_LEASE + elapsed);
        let new_bytes =
            executed_bytes - std::mem::replace(&mut self.executed_bytes, executed_bytes);
        self.recent_bytes = (self.recent_bytes as f64 * decay) as usize + new_bytes as usize;
        self.pending_bytes = pending_bytes;
    }

    fn get_last_round_time(&self) -> Timestamp {
        (self.rounds.back()).map_or(Timestamp::ZERO, |&(time, _)| time)
    }

    pub(super) fn get_load(&self, now: Timestamp) -> Load {
        let lag = self.timer_lag.get_lag(now).max(self.sustained_lag);
        let level = if self.sustained_lag > TIMING.overload_lag {
            LoadLevel::Overloaded
        } else if self.pending_bytes + self.recent_bytes > self.saturation_bytes {
            LoadLevel::Saturated
        } else {
            LoadLevel::Normal
        };
        // The slowest round is left out, so that one pause is ignored.
        let latencies = self.round_latencies.iter();
        let slowest = latencies.clone().max().copied().unwrap_or_default();
        // Without recent blocks, as at a start, nothing shows that a small delay matters.
        let saturation = match self.recent_bytes {
            0 => 1.0,
            byte_count => byte_count as f64 / self.saturation_bytes.max(1) as f64,
        };
        // Both the length of a queue and the chance to meet it grow with the load.
        let queue_delay = TIMING
            .saturation_delay
            .mul_f64(saturation.min(100.0).powi(2));
        Load {
            level,
            lag,
            sustained_lag: self.sustained_lag,
            round_latency: (latencies.sum::<Duration>() - slowest) / 3,
            last_round_latency: self.round_latencies[0],
            last_round_at: self.get_last_round_time(),
            queue_delay: match self.is_bypassed && self.recent_bytes > 0 {
                // Only summaries, plans and receipts use this node's link.
                true => queue_delay.min(TIMING.answer_timeout),
                false => queue_delay,
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the load after each of `lags`, which are those of consecutive rounds.
    fn list_loads(lags: impl IntoIterator<Item = u64>) -> Vec<Load> {
        let (mut estimator, mut now) = (LoadEstimator::new(1), Timestamp::ZERO);
        let record_round = |lag| {
            let deadline = now + TIMING.heartbeat_interval;
            now = deadline + Duration::from_millis(lag);
            estimator.record_wakeup(now, deadline);
            estimator.record_round(now, Duration::ZERO, 0, 0);
            estimator.get_load(now)
        };
        Vec::from_iter(lags.into_iter().map(record_round))
    }

    #[test]
    fn one_late_round_does_not_raise_the_round_latency() {
        let loads = list_loads([3, 3, 3, 3, 300, 3, 33]);
        let latencies = [3, 4, 5, 6].map(|it| loads[it].round_latency.as_millis());
        assert_eq!(latencies, [3, 3, 3, 13]);
    }

    #[test]
    fn pauses_are_no_overload_but_repeated_lags_outlast_seconds_of_calm() {
        let loads = list_loads([5000, 0, 0, 5000].into_iter().chain([0; 40]));
        assert!(loads.iter().all(|it| it.level == LoadLevel::Normal));
        assert_eq!([3, 43].map(|it| loads[it].lag.as_millis()), [250, 0]);
        assert!(loads.iter().all(|it| it.compute_status_margin().is_zero()));
        let loads = list_loads([500; 5].into_iter().chain([0; 200]));
        assert_eq!([60, 204].map(|it| loads[it].lag.as_millis()), [500, 0]);
        let margins = [3, 4, 60, 204].map(|it| loads[it].compute_status_margin().as_millis());
        assert_eq!(margins, [0, 4000, 4000, 0]);
    }

    #[test]
    fn margin_exceeds_a_second_only_while_rounds_outlast_the_lease() {
        let loads = list_loads([3000; 6].into_iter().chain([0; 4]));
        let margins = [5, 9].map(|it| loads[it].compute_takeover_margin().as_millis());
        assert_eq!(margins, [8000, 1000]);
    }

    /// A standby on such a host must not replace its leader for a difference that the host explains.
    #[test]
    fn margin_lasts_from_five_isolated_lags_until_a_quiet_time() {
        let loads =
            list_loads((1..400).map(|round| 30 * u64::from(round <= 100 && round % 20 == 0)));
        let margins = [90, 110, 170, 300].map(|it| loads[it].compute_margin().as_millis());
        assert_eq!(margins, [0, 240, 240, 0]);
    }

    #[test]
    fn large_blocks_explain_a_long_delay_only_if_they_pass_through_the_leader() {
        let delays = [false, true].map(|is_bypassing| {
            let mut estimator = LoadEstimator::new(16 << 20);
            estimator.record_route(is_bypassing);
            estimator.record_round(TIMING.heartbeat_interval, Duration::ZERO, 0, 48 << 20);
            let load = estimator.get_load(TIMING.heartbeat_interval);
            load.queue_delay.as_millis()
        });
        assert_eq!(delays, [1125, 20]);
    }

    #[test]
    fn only_a_rise_of_the_latency_is_load() {
        let mut estimator = LoadEstimator::new(1);
        let lags = [(1000, 80), (1050, 80), (1100, 288)].map(|(time, latency)| {
            let now = Duration::from_millis(time);
            estimator.record_answer(now, 0, Duration::from_millis(latency));
            estimator.get_load(now).lag.as_millis()
        });
        assert_eq!(lags, [0, 0, 199]);
    }

    #[test]
    fn constant_latency_difference_between_partitions_is_no_load() {
        let mut estimator = LoadEstimator::new(1);
        for now in (1..200).map(|round| TIMING.heartbeat_interval * round) {
            estimator.record_answer(now, 0, Duration::from_millis(1));
            estimator.record_answer(now, 1, Duration::from_millis(320));
            estimator.record_round(now, Duration::ZERO, 0, 0);
            assert_eq!(estimator.get_load(now).lag, Duration::ZERO);
        }
    }
}
