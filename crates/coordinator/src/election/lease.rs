//! When a leader lets a standby take over, and when a standby does.
//!
//! A leader that cannot commit stops renewing its lease but stays active, so it resumes at once if
//! the cause ends first.

use std::time::Duration;

use kiroa_protocol::{Backoff, LEADER_LEASE, Timestamp, get_epoch_owner};

use crate::{detector::WindowedMax, timing::TIMING};

/// A coordinator is replaced once it has ended this many epochs in a row without a commit.
const MAX_FAILED_EPOCHS: u32 = 2;

/// Measures how long a condition has held without interruption.
#[derive(Default)]
struct Debouncer(Option<Timestamp>);

impl Debouncer {
    fn has_lasted(&mut self, now: Timestamp, is_present: bool, duration: Duration) -> bool {
        self.0 = is_present.then(|| self.0.unwrap_or(now));
        self.0.is_some_and(|since| now >= since + duration)
    }
}

/// Accumulates the time with a condition. Time without it subtracts a quarter as much.
#[derive(Default)]
struct LeakyBucket {
    total: Duration,
    /// The time and the result of the last observation.
    last: (Timestamp, bool),
}

impl LeakyBucket {
    const LEAK_DIVISOR: u32 = 4;

    fn is_full(&mut self, now: Timestamp, is_present: bool, capacity: Duration) -> bool {
        let (time, was_present) = std::mem::replace(&mut self.last, (now, is_present));
        self.total = match was_present {
            true => (self.total + (now - time)).min(capacity),
            false => self.total.saturating_sub((now - time) / Self::LEAK_DIVISOR),
        };
        is_present && self.total >= capacity
    }
}

/// What the replicas tell a standby about the leader.
pub(super) struct LeaderView {
    pub(super) epoch: u64,
    pub(super) committed_height: u64,
    /// For each partition, whether a majority reports the lease as expired.
    pub(super) silences: Vec<bool>,
    pub(super) latency: Duration,
    /// Whether this standby has no route to it, because of a reset or right after one of its probes.
    pub(super) is_unreachable: bool,
    /// Whether it has become silent together with a replica of every partition.
    pub(super) is_zone_lost: bool,
    /// Whether this standby has a route to a majority of every partition.
    pub(super) has_majorities: bool,
}

/// A standby's evidence against one coordinator. It outlasts that coordinator's restarts.
#[derive(Default)]
struct Evidence {
    epoch: u64,
    committed_height: u64,
    /// The epochs that it has started since the last commit.
    epoch_count: u32,
    /// One for each cause. Under overload some partition has nearly always missed a heartbeat, but
    /// none for long.
    timers: Vec<Debouncer>,
    /// A starved leader is prompt in some rounds.
    slowness: LeakyBucket,
    /// It needs no margin, because the silence of a zone is relative to the answers of the others.
    zone_loss: Debouncer,
}

#[derive(Default)]
pub(super) struct Lease {
    impairment: Debouncer,
    evidence: Evidence,
    /// When this standby last had no route to some partition's majority.
    majority_missed_at: Option<Timestamp>,
    /// The latency of this coordinator as a leader.
    peak_latency: WindowedMax,
    is_withheld: bool,
    /// Advances when an epoch ends by a handover or without a commit, until the next commit. The
    /// successor may fail for the same cause.
    handover_backoff: Backoff,
    handover_height: u64,
    /// The committed height when this coordinator last started an election.
    start_height: u64,
    /// The epoch whose leader a client has lost, and the time of that report.
    client_report: Option<(u64, Timestamp)>,
    /// The epoch whose leader has asked this standby to take over, and the time of that request.
    handover_request: Option<(u64, Timestamp)>,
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
        margin: Duration,
        committed_height: u64,
        is_impaired: bool,
    ) -> bool {
        let delay = match self.count_failed_handovers(committed_height) {
            0 => 2 * TIMING.heartbeat_interval,
            _ => (self.handover_backoff).compute_delay(2 * LEADER_LEASE, 2 * TIMING.max_backoff),
        };
        let is_withheld = (self.impairment).has_lasted(now, is_impaired, delay + margin);
        std::mem::replace(&mut self.is_withheld, is_withheld) != is_withheld
    }

    pub(super) fn acquire(&mut self, committed_height: u64) {
        (self.start_height, self.evidence) = (committed_height, Evidence::default());
    }

    /// Records the end of this coordinator's epoch.
    pub(super) fn release(&mut self, committed_height: u64) {
        self.impairment = Debouncer::default();
        if std::mem::take(&mut self.is_withheld) || committed_height == self.start_height {
            self.count_failed_handovers(committed_height);
            self.handover_backoff.advance();
            self.handover_height = committed_height;
        }
    }

    /// Records the `latency` of this coordinator as a candidate or leader.
    pub(super) fn record_latency(&mut self, now: Timestamp, latency: Duration) {
        self.peak_latency.record_sample(now, latency);
    }

    pub(super) fn record_client_report(&mut self, now: Timestamp, epoch: u64) {
        self.client_report = Some((epoch, now));
    }

    /// Returns whether the leader was slow at the last call of [`Self::find_takeover_cause`].
    pub(super) fn is_leader_slow(&self) -> bool {
        self.evidence.slowness.last.1
    }

    pub(super) fn record_handover_request(&mut self, now: Timestamp, epoch: u64) {
        self.handover_request = Some((epoch, now));
    }

    /// Returns why this standby, which has `own_latency`, may replace `leader`. Every wait grows by
    /// `margin`, and after a failed handover the other standbys go first.
    pub(super) fn find_takeover_cause(
        &mut self,
        now: Timestamp,
        margin: Duration,
        own_latency: Duration,
        leader: &LeaderView,
    ) -> Option<&'static str> {
        let delay = match self.count_failed_handovers(leader.committed_height) {
            0 => Duration::ZERO,
            _ => self
                .handover_backoff
                .compute_delay(LEADER_LEASE / 2, TIMING.max_backoff),
        };
        let evidence = &mut self.evidence;
        // Without a majority, any leader is slow and withholds its lease. So it gets the time of one lease
        // to notice the majority's return, unless it is gone itself.
        if !leader.has_majorities {
            self.majority_missed_at = Some(now);
        }
        let is_excused = !leader.is_unreachable
            && (self.majority_missed_at).is_some_and(|time| now < time + LEADER_LEASE);
        if get_epoch_owner(evidence.epoch) != get_epoch_owner(leader.epoch) {
            *evidence = Evidence::default();
        }
        if std::mem::replace(&mut evidence.committed_height, leader.committed_height)
            != leader.committed_height
        {
            evidence.epoch_count = 0;
        }
        evidence.epoch_count +=
            u32::from(std::mem::replace(&mut evidence.epoch, leader.epoch) != leader.epoch);
        // The load of leading may be the cause, so a former leader compares its latency from then.
        let own_latency = own_latency.max(self.peak_latency.get_value(now));
        let excess = leader
            .latency
            .saturating_sub(own_latency * 3 + TIMING.noise_floor + margin);
        let timeout = TIMING
            .slow_leader_timeout
            .saturating_sub(excess * 2)
            .max(2 * TIMING.heartbeat_interval);
        let is_slow =
            evidence
                .slowness
                .is_full(now, !excess.is_zero() && !is_excused, timeout + margin);
        let [is_reported, is_requested] = [self.client_report, self.handover_request].map(|it| {
            it.is_some_and(|(epoch, time)| epoch == leader.epoch && now < time + LEADER_LEASE)
        });
        let causes = [
            (is_reported, "a client has lost the leader"),
            (
                evidence.epoch_count > MAX_FAILED_EPOCHS,
                "the leader's epochs end without a commit",
            ),
        ];
        evidence
            .timers
            .resize_with(causes.len() + leader.silences.len(), Default::default);
        let silences = leader
            .silences
            .iter()
            .map(|&it| (it && !is_excused, "the lease has expired"));
        // A silence has already lasted for the lease, and no lag explains a reset connection.
        let margin = match leader.is_unreachable {
            true => Duration::ZERO,
            false => margin.saturating_sub(LEADER_LEASE - TIMING.heartbeat_interval),
        };
        let mut due_cause = is_slow.then_some("the leader is slow");
        if evidence
            .zone_loss
            .has_lasted(now, leader.is_zone_lost, delay)
        {
            due_cause = Some("the leader is lost with its zone");
        }
        for (timer, (is_present, cause)) in evidence
            .timers
            .iter_mut()
            .zip(causes.into_iter().chain(silences))
        {
            if timer.has_lasted(now, is_present, delay + margin) {
                due_cause = Some(cause);
            }
        }
        due_cause.or(is_requested.then_some("the leader hands over"))
    }
}

#[cfg(test)]
mod tests {
    use kiroa_protocol::compute_next_epoch;

    use super::*;
    use crate::detector::{FailureDetector, Load};

    const NO_MARGIN: Duration = Duration::ZERO;
    const OWN_LATENCY: Duration = Duration::from_millis(4);

    fn describe_leader(latency_milliseconds: u64) -> LeaderView {
        LeaderView {
            epoch: 5,
            committed_height: 0,
            silences: vec![false; 2],
            latency: Duration::from_millis(latency_milliseconds),
            is_unreachable: false,
            is_zone_lost: false,
            has_majorities: true,
        }
    }

    /// Returns after how many milliseconds of 20 s `lease` replaces the leader that `get_leader`
    /// describes for each millisecond.
    fn measure_takeover(
        lease: &mut Lease,
        margin: Duration,
        get_leader: impl Fn(u64) -> LeaderView,
    ) -> Option<u64> {
        (0..20_000).find(|&time| {
            let now = Duration::from_millis(time);
            lease
                .find_takeover_cause(now, margin, OWN_LATENCY, &get_leader(time))
                .is_some()
        })
    }

    #[test]
    fn slower_leader_is_replaced_sooner_the_slower_it_is() {
        let delays = [20, 25, 200]
            .map(|it| measure_takeover(&mut Lease::default(), NO_MARGIN, |_| describe_leader(it)));
        assert_eq!(delays, [None, Some(240), Some(100)]);
    }

    #[test]
    fn leader_that_is_prompt_in_some_rounds_is_replaced_and_one_that_is_rarely_slow_is_not() {
        let is_replaced = [(4, 5), (1, 10)].map(|(slow_round_count, period)| {
            let get_leader = |time| {
                describe_leader(if time / 50 % period < slow_round_count {
                    40
                } else {
                    4
                })
            };
            measure_takeover(&mut Lease::default(), NO_MARGIN, get_leader).is_some()
        });
        assert_eq!(is_replaced, [true, false]);
    }

    #[test]
    fn standby_on_a_busy_host_replaces_only_a_very_slow_leader() {
        let margin = Duration::from_millis(128);
        let delays = [100, 400]
            .map(|it| measure_takeover(&mut Lease::default(), margin, |_| describe_leader(it)));
        assert_eq!(delays, [None, Some(228)]);
    }

    /// Returns the load of a standby after rounds whose timers are late by `lags` milliseconds.
    fn measure_load(lags: impl IntoIterator<Item = u64>) -> Load {
        let (mut detector, mut now) = (FailureDetector::new(1), Timestamp::ZERO);
        for lag in lags {
            let deadline = now + TIMING.heartbeat_interval;
            now = deadline + Duration::from_millis(lag);
            let estimator = detector.load_estimator();
            estimator.record_wakeup(now, deadline);
            estimator.record_round(now, OWN_LATENCY, 0, 0);
        }
        detector.get_load(now)
    }

    #[test]
    fn standby_on_a_busy_host_replaces_a_very_slow_leader_only_if_it_is_prompt_itself() {
        let verdicts = [[100, 4], [400, 40], [400, 4]].map(|[leader_ms, own_ms]| {
            let busy_lags = (1..=100).map(|round| 30 * u64::from(round % 20 == 0));
            let load = measure_load(busy_lags.chain([own_ms - 4; 10]));
            assert_eq!(load.round_latency, Duration::from_millis(own_ms));
            let (mut lease, leader) = (Lease::default(), describe_leader(leader_ms));
            let margin = load.compute_takeover_margin();
            [Duration::ZERO, TIMING.response_timeout]
                .map(|now| lease.find_takeover_cause(now, margin, load.round_latency, &leader))[1]
                .is_some()
        });
        assert_eq!(verdicts, [false, false, true]);
    }

    /// A known issue; see docs/known-issues.md. The wait begins when the lease has expired.
    #[test]
    #[should_panic(expected = "within the known bound")]
    fn margin_after_sustained_lag_permits_a_takeover_within_600_ms() {
        let margin = measure_load([500; 5].into_iter().chain([0; 40])).compute_takeover_margin();
        let get_leader = |_| LeaderView {
            silences: vec![true; 2],
            ..describe_leader(0)
        };
        let wait_ms = measure_takeover(&mut Lease::default(), margin, get_leader).unwrap();
        assert!(wait_ms <= 750, "the standby waits {wait_ms} ms");
        assert!(
            wait_ms < 600,
            "within the known bound: it waits {wait_ms} ms after 2 s without lag"
        );
    }

    #[test]
    fn former_leader_compares_its_latency_from_when_it_led() {
        let delays = [40, 200].map(|leader_milliseconds| {
            let mut lease = Lease::default();
            lease.record_latency(Duration::ZERO, Duration::from_millis(40));
            measure_takeover(&mut lease, NO_MARGIN, |_| {
                describe_leader(leader_milliseconds)
            })
        });
        assert_eq!(delays, [Some(8210), Some(106)]);
    }

    #[test]
    fn leader_that_restarts_before_each_commit_is_replaced_whatever_the_margin() {
        let delays = [0, 1].map(|block_count| {
            let get_leader = |time| {
                let epochs = std::iter::successors(Some(0), |&it| compute_next_epoch(it, 0));
                LeaderView {
                    epoch: epochs.take(time as usize / 300 + 2).last().unwrap(),
                    committed_height: time / 300 * block_count,
                    ..describe_leader(0)
                }
            };
            measure_takeover(&mut Lease::default(), TIMING.max_margin, get_leader)
        });
        assert_eq!(delays, [Some(1350), None]);
    }

    fn measure_handover_delay(lease: &mut Lease, committed_height: u64) -> Duration {
        let mut times = (0..).map(Duration::from_millis);
        let delay = times.find(|&now| lease.update_renewal(now, NO_MARGIN, committed_height, true));
        lease.release(committed_height);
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
        let delays = [[0, 1], [1, 1]].map(|silent_partitions| {
            let get_leader = |time| LeaderView {
                silences: Vec::from_iter(
                    (0..2).map(|it| it == silent_partitions[time as usize / 50 % 2]),
                ),
                ..describe_leader(0)
            };
            measure_takeover(
                &mut Lease::default(),
                Duration::from_millis(400),
                get_leader,
            )
        });
        assert_eq!(delays, [None, Some(150)]);
    }

    #[test]
    fn margin_does_not_delay_the_takeover_from_a_leader_whose_connection_was_reset() {
        let delays = [false, true].map(|is_silent| {
            let get_leader = |_| LeaderView {
                silences: vec![is_silent],
                is_unreachable: true,
                ..describe_leader(0)
            };
            measure_takeover(&mut Lease::default(), TIMING.max_margin, get_leader)
        });
        assert_eq!(delays, [None, Some(0)]);
    }

    #[test]
    fn client_report_counts_only_for_its_epoch_and_on_a_punctual_standby() {
        let delays = [(5, 0), (6, 0), (5, 650)].map(|(epoch, margin_milliseconds)| {
            let mut lease = Lease::default();
            lease.record_client_report(Duration::ZERO, epoch);
            measure_takeover(
                &mut lease,
                Duration::from_millis(margin_milliseconds),
                |_| describe_leader(0),
            )
        });
        assert_eq!(delays, [Some(0), None, None]);
    }
}
