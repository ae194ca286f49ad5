use super::*;

fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A detector with its clock.
struct Fixture {
    detector: FailureDetector,
    members: Vec<u16>,
    now: Timestamp,
    probe_count: usize,
    /// The most links between shards that one round has visited.
    max_link_count: usize,
}

impl Fixture {
    fn new(shard_count: u16) -> Self {
        let (mut detector, members) = (FailureDetector::new(1), Vec::from_iter(0..shard_count));
        members.iter().for_each(|&id| detector.add_peer(id));
        Self {
            detector,
            members,
            now: TIMING.heartbeat_interval,
            probe_count: 0,
            max_link_count: 0,
        }
    }

    /// Records a block in which each shard takes `get_latency` ms, and then waits for a second. It
    /// ends with its last shard, or after that second under a backlog.
    fn record_block(&mut self, has_backlog: bool, get_latency: impl Fn(u16) -> u64) {
        let latencies = self
            .members
            .iter()
            .map(|&id| (id, milliseconds(get_latency(id))));
        let (latencies, started_at) = (BTreeMap::from_iter(latencies), self.now);
        self.now += milliseconds(1000);
        let ended_at = match has_backlog {
            true => self.now,
            false => started_at + *latencies.values().max().unwrap(),
        };
        self.detector
            .record_block(ended_at, started_at, &latencies, has_backlog);
    }

    /// Runs heartbeat rounds, in which each shard answers a probe after `get_latency` ms, or never
    /// if that is a round or more.
    fn run_rounds(&mut self, round_count: u32, get_latency: impl Fn(u16) -> u64) {
        for _ in 0..round_count {
            self.now += TIMING.heartbeat_interval;
            let Some(mut round) = self.detector.poll_probes(self.now, &self.members) else {
                continue;
            };
            let link_count =
                (round.shards.len() - 1) * round.healthy_shards.map_or(0, |it| it.len());
            self.max_link_count = self.max_link_count.max(link_count);
            self.probe_count += round.shards.len();
            round.shards.sort_by_key(|&id| get_latency(id));
            for id in round.shards {
                let latency = milliseconds(get_latency(id));
                if latency < TIMING.heartbeat_interval {
                    self.detector
                        .record_probe_reply(self.now + latency, id, self.now);
                }
            }
        }
    }

    fn list_slow_shards(&self) -> Vec<u16> {
        let is_slow = |&id: &u16| self.detector.get_state(id) == PeerState::Slow;
        Vec::from_iter(self.members.iter().copied().filter(is_slow))
    }

    /// Returns the time from now to the round in which shard 3, which answers after `latency` ms,
    /// returns. It gives up after 20 s.
    fn measure_return(&mut self, latency: u64) -> Option<Duration> {
        let started_at = self.now;
        self.now -= TIMING.heartbeat_interval;
        (0..400).find_map(|_| {
            self.run_rounds(1, |id| if id == 3 { latency } else { 3 });
            self.list_slow_shards()
                .is_empty()
                .then(|| self.now - started_at)
        })
    }
}

#[test]
fn peer_is_slow_after_two_of_three_samples() {
    let mut history = SampleHistory::default();
    let verdicts = [1, 0, 0, 1, 0, 1, 1, 0].map(|sample| {
        history.record_sample(sample == 1);
        u8::from(history.is_slow())
    });
    assert_eq!(verdicts, [0, 0, 0, 0, 0, 1, 1, 0]);
}

#[test]
fn shard_that_lags_twice_is_slow() {
    for shard_count in [2, 8] {
        let mut fixture = Fixture::new(shard_count);
        for expected in [vec![], vec![1]] {
            fixture.record_block(false, |id| if id == 1 { 43 } else { 18 });
            assert_eq!(fixture.list_slow_shards(), expected);
        }
    }
}

#[test]
fn lag_that_most_shards_have_had_recently_is_noise() {
    let mut fixture = Fixture::new(8);
    for late_id in [0, 1, 2, 3, 4, 7, 7] {
        fixture.record_block(false, |id| if id == late_id { 43 } else { 18 });
    }
    assert_eq!(fixture.detector.suspicion_count(), 0);
    (0..10).for_each(|_| fixture.record_block(false, |id| if id == 7 { 43 } else { 18 }));
    assert_eq!(fixture.list_slow_shards(), [7]);
}

#[test]
fn shard_is_slow_only_if_it_doubles_the_time_of_a_block() {
    for (latency, expected) in [(90, vec![]), (110, vec![3])] {
        let mut fixture = Fixture::new(16);
        let latencies = (0..16).map(|id| (id, milliseconds(if id == 3 { latency } else { 2 })));
        let latencies = BTreeMap::from_iter(latencies);
        for started_at in [300, 600].map(milliseconds) {
            let ended_at = started_at + milliseconds(100 + latency);
            fixture
                .detector
                .record_block(ended_at, started_at, &latencies, false);
        }
        assert_eq!(fixture.list_slow_shards(), expected);
    }
}

#[test]
fn no_shard_is_slow_when_all_are() {
    for shard_count in [1, 8] {
        let mut fixture = Fixture::new(shard_count);
        (0..5).for_each(|_| fixture.record_block(false, |id| 500 * u64::from(id + 1)));
        assert_eq!(fixture.detector.suspicion_count(), 0);
    }
}

#[test]
fn shard_that_lags_under_a_backlog_keeps_its_slices_and_returns_at_once() {
    let mut fixture = Fixture::new(8);
    let get_latency = |id| if id == 3 { 900 } else { 100 };
    for _ in 0..3 {
        (0..2).for_each(|_| fixture.record_block(true, get_latency));
        assert!(fixture.detector.is_busy(3) && !fixture.detector.take_change());
        assert!(fixture.measure_return(3).unwrap() <= milliseconds(100));
        fixture.record_block(true, get_latency);
        assert_eq!(
            fixture.list_slow_shards(),
            [0; 0],
            "the block started before the return"
        );
    }
    assert_eq!(fixture.detector.suspicion_count(), 0);
}

#[test]
fn only_prompt_probes_end_a_suspicion_and_a_flapping_shard_waits_longer() {
    let mut fixture = Fixture::new(8);
    fixture.detector.record_failure(fixture.now, 3, "test");
    assert_eq!(fixture.measure_return(28), None);
    fixture.now += TIMING.probe_interval;
    let delays = [(); 5].map(|()| {
        fixture.detector.record_failure(fixture.now, 3, "test");
        let delay = fixture.measure_return(4).unwrap();
        fixture.now += TIMING.probe_interval;
        delay
    });
    assert_eq!(delays, [100, 200, 400, 750, 1550].map(milliseconds));
}

#[test]
fn occasional_late_probe_does_not_prevent_a_return() {
    let mut fixture = Fixture::new(2);
    let backoff = &mut fixture.detector.peers.get_mut(&1).unwrap().backoff;
    (0..10).for_each(|_| backoff.advance());
    fixture.detector.record_failure(fixture.now, 1, "test");
    for round in 0..180 {
        fixture.run_rounds(1, |id| if id == 1 && round % 40 < 4 { 40 } else { 3 });
        assert!(round > 130 || fixture.list_slow_shards() == [1]);
    }
    assert_eq!(fixture.list_slow_shards(), [0; 0]);
}

/// Shard 1 has the longest backoff, and every `period`th of its probes takes 40 ms.
#[test]
fn late_probes_prevent_a_return_unless_three_in_a_row_are_prompt() {
    let has_returned = [1, 2, 3, 4, 20].map(|period| {
        let mut fixture = Fixture::new(2);
        let backoff = &mut fixture.detector.peers.get_mut(&1).unwrap().backoff;
        (0..10).for_each(|_| backoff.advance());
        fixture.detector.record_failure(fixture.now, 1, "test");
        (0..260).any(|_| {
            // Each round of probes has one for the control.
            let is_late = (fixture.probe_count / 2).is_multiple_of(period);
            fixture.run_rounds(1, |id| if id == 1 && is_late { 40 } else { 3 });
            fixture.list_slow_shards().is_empty()
        })
    });
    assert_eq!(has_returned, [false, false, false, true, true]);
}

#[test]
fn work_returns_to_a_slow_shard_that_is_faster_than_the_control() {
    let mut fixture = Fixture::new(2);
    fixture.detector.record_failure(fixture.now, 0, "test");
    fixture.run_rounds(10, |id| if id == 0 { 3 } else { 5000 });
    assert_eq!(fixture.list_slow_shards(), [1]);
}

#[test]
fn one_fast_shard_exposes_all_others_until_they_recover() {
    let mut fixture = Fixture::new(12);
    fixture.run_rounds(8, |id| if id == 11 { 5 } else { 30 });
    assert_eq!(fixture.list_slow_shards(), Vec::from_iter(0..11));
    assert!(fixture.detector.take_change());
    fixture.run_rounds(12, |_| 5);
    assert_eq!(fixture.list_slow_shards(), [0; 0]);
}

#[test]
fn equally_slow_shards_stay_and_get_at_most_one_probe_in_two_rounds() {
    let mut fixture = Fixture::new(12);
    fixture.run_rounds(4, |_| 5);
    fixture.run_rounds(60, |_| 40);
    fixture.probe_count = 0;
    fixture.run_rounds(240, |_| 40);
    assert_eq!(fixture.detector.suspicion_count(), 0);
    assert_eq!(fixture.probe_count, 61);
    assert_eq!(
        fixture
            .detector
            .get_path_latency(fixture.now + milliseconds(40)),
        milliseconds(40)
    );
}

#[test]
fn constant_doubt_costs_about_one_probe_in_each_round() {
    let mut fixture = Fixture::new(12);
    let counts = Vec::from_iter((0..220).map(|_| {
        fixture.detector.request_probes();
        fixture.run_rounds(1, |_| 5);
        std::mem::take(&mut fixture.probe_count)
    }));
    assert!(counts[20..].iter().sum::<usize>() <= 210, "{counts:?}");
}

/// The probe of a slow shard visits every healthy one, so it meets more queues than the control's.
#[test]
fn shard_returns_under_overload_although_its_probes_take_seconds() {
    let mut fixture = Fixture::new(4);
    fixture.detector.record_failure(fixture.now, 3, "test");
    let mut replies = Vec::new();
    while fixture.list_slow_shards() == [3] {
        assert!(fixture.now < Duration::from_secs(8));
        let deadline = fixture.now + TIMING.heartbeat_interval;
        fixture.now = deadline + milliseconds(150);
        let (now, detector) = (fixture.now, &mut fixture.detector);
        detector.load.record_wakeup(now, deadline);
        detector.load.record_round(now, Duration::ZERO, 0, 0);
        let is_due = |&mut (id, sent_at): &mut _| {
            now >= sent_at + milliseconds(if id == 3 { 1500 } else { 100 })
        };
        for (id, sent_at) in replies.extract_if(.., is_due) {
            detector.record_probe_reply(now, id, sent_at);
        }
        let round = detector.poll_probes(now, &fixture.members);
        replies.extend(
            round
                .into_iter()
                .flat_map(|it| it.shards)
                .map(|id| (id, now)),
        );
    }
}

#[test]
fn unreachable_shards_do_not_count_towards_the_probed_links() {
    let mut fixture = Fixture::new(64);
    fixture.detector.record_failure(fixture.now, 0, "test");
    (1..4).for_each(|id| fixture.detector.record_reachability(fixture.now, id, false));
    fixture.run_rounds(40, |id| if id == 0 { 30 } else { 5 });
    assert_eq!(fixture.max_link_count, 60);
}

#[test]
fn shard_that_delayed_one_block_gets_probes_that_visit_the_others() {
    for (latency, expected) in [(5, vec![]), (200, vec![1])] {
        let mut fixture = Fixture::new(4);
        fixture.run_rounds(1, |_| 5);
        fixture.detector.record_delay(fixture.now, 1, false);
        fixture.run_rounds(8, |id| if id == 1 { latency } else { 5 });
        assert_eq!(
            (fixture.max_link_count, fixture.list_slow_shards()),
            (3, expected)
        );
    }
}

#[test]
fn saturated_cluster_gets_no_probe() {
    let mut fixture = Fixture::new(12);
    fixture
        .detector
        .load
        .record_round(fixture.now, Duration::ZERO, 2, 0);
    fixture.run_rounds(8, |id| 5 + u64::from(id) * 4);
    assert_eq!(fixture.probe_count, 0);
}

#[test]
fn probes_of_many_slow_shards_visit_every_healthy_one_and_at_most_128_links_in_a_round() {
    for (shard_count, slow_count, expected_link_count) in
        [(32, 8, 120), (66, 2, 128), (200, 1, 199)]
    {
        let mut fixture = Fixture::new(shard_count);
        (0..slow_count).for_each(|id| fixture.detector.record_failure(fixture.now, id, "test"));
        fixture.run_rounds(40, |id| if id < slow_count { 30 } else { 5 });
        assert_eq!(fixture.max_link_count, expected_link_count);
    }
}

#[test]
fn shard_that_delays_two_bursts_is_slow_although_it_verifies_promptly() {
    let mut fixture = Fixture::new(4);
    let latencies = BTreeMap::from_iter((0..4).map(|id| (id, milliseconds(2))));
    for expected in [vec![], vec![3]] {
        let started_at = fixture.now;
        fixture.now += milliseconds(100);
        fixture.detector.record_delay(fixture.now, 3, false);
        fixture.detector.record_repair(fixture.now);
        for _ in 0..3 {
            let detector = &mut fixture.detector;
            detector.record_block(fixture.now, started_at, &latencies, true);
        }
        assert_eq!(fixture.list_slow_shards(), expected);
        fixture.now += milliseconds(200);
    }
}

#[test]
fn shard_that_delays_polls_under_a_backlog_is_only_busy() {
    let mut fixture = Fixture::new(4);
    (0..2).for_each(|_| fixture.detector.record_delay(fixture.now, 3, true));
    assert!(fixture.detector.is_busy(3) && !fixture.detector.take_change());
    assert_eq!(fixture.detector.suspicion_count(), 0);
}
