//! When a leader that is short of processor time hands over to a standby (journal/starved-leader.md).
//!
//! The scheduler wakes a sleeping thread promptly even beside busy programs, so heartbeats do not
//! show such a shortage. The leader and its standbys therefore run the same job at the same time,
//! which is about as long as their work for a block. Equally busy machines take equally long.
//!
//! A leader is *outdated* if its `cluster.toml` lacks a voter, which then gets no blocks. No outdated
//! standby answers a probe, so any that does wins the comparison.

use std::{collections::BTreeMap, time::Duration};

use kiroa_protocol::{Backoff, HeartbeatId, LEADER_LEASE, Timestamp};
use kiroa_types::{Hash, limits::MAX_BLOCK_TRANSACTIONS};

use crate::{detector::SampleHistory, timing::TIMING};

/// A probe's job computes one hash for this many transactions of the last planned block.
const TRANSACTIONS_PER_HASH: u32 = 4;
/// Most of the leader's work for a preloaded block precedes its plan, which is then too short to show
/// a wait. A block of this many transactions is therefore always followed by a probe.
const MIN_PROBED_TRANSACTIONS: u32 = 1 << 17;
/// The consecutive comparisons that a standby must win. On one machine, either side wins some.
const MIN_WIN_COUNT: u32 = 8;
/// The exchanges of a leader on the path of a block, each of which a slower standby would lengthen.
const ROUND_TRIPS_PER_BLOCK: u32 = 3;
/// Upper bound on the time between two handovers of a leader whose own load makes it slow.
const MAX_HANDOVER_INTERVAL: Duration = Duration::from_secs(600);
/// With more pending final blocks, the leader's own jobs may occupy its cores.
const MAX_PENDING_BLOCKS: usize = 2;

/// The job of a probe. Each hash depends on the last, so it uses one core and no memory.
pub(crate) fn run_probe_job(hash_count: u32) {
    let hash_count = hash_count.min(MAX_BLOCK_TRANSACTIONS as u32 / TRANSACTIONS_PER_HASH);
    std::hint::black_box((0..hash_count).fold(Hash::ZERO, |hash, _| Hash::digest(&hash.0)));
}

/// What a probe has measured on one coordinator.
#[derive(Clone, Copy)]
pub(crate) struct ProbeSample {
    pub(crate) job_duration: Duration,
    pub(crate) latency: Duration,
}

impl ProbeSample {
    fn is_slower_than(self, other: Self) -> bool {
        let network_cost = (other.latency.saturating_sub(self.latency))
            .saturating_mul(ROUND_TRIPS_PER_BLOCK)
            .saturating_add(TIMING.noise_floor / 2);
        self.job_duration.saturating_sub(network_cost) / 2 > other.job_duration
    }
}

/// One probe of the leader and its standbys.
struct Comparison {
    id: HeartbeatId,
    started_at: Timestamp,
    own_sample: Option<ProbeSample>,
    standby_samples: BTreeMap<u16, ProbeSample>,
}

/// The standby that is asked to take over at the end of the next block.
#[derive(Clone, Copy)]
struct Successor {
    id: u16,
    committed_height: u64,
    /// From then on, pending blocks no longer postpone the request.
    deadline: Timestamp,
}

/// The state of one epoch.
#[derive(Default)]
struct Evidence {
    is_outdated: bool,
    hash_count: u32,
    /// Whether each recent plan took over half of the noise floor.
    plan_samples: SampleHistory,
    /// Since when a large block, or a plan that may have waited for a core, lacks a comparison.
    suspected_since: Option<Timestamp>,
    comparison: Option<Comparison>,
    next_routine_at: Timestamp,
    /// The standbys that won the last comparison, with their consecutive wins.
    win_counts: BTreeMap<u16, u32>,
    /// The consecutive plans and comparisons in which this leader was prompt.
    prompt_count: u32,
    successor: Option<Successor>,
}

#[derive(Default)]
pub(crate) struct HandoverPolicy {
    evidence: Evidence,
    /// Advances with each handover, until this coordinator has been prompt as a leader. The load of
    /// leading may be the cause, and the successor then hands back.
    backoff: Backoff,
    next_handover_at: Timestamp,
    probe_count: u64,
    handover_count: u64,
}

impl HandoverPolicy {
    pub(crate) fn get_probe_count(&self) -> u64 {
        self.probe_count
    }

    pub(crate) fn get_handover_count(&self) -> u64 {
        self.handover_count
    }

    /// Drops the evidence, which belongs to the epoch that has ended.
    pub(crate) fn clear_evidence(&mut self) {
        self.evidence = Evidence::default();
    }

    pub(crate) fn set_outdated(&mut self, is_outdated: bool) {
        self.evidence.is_outdated = is_outdated;
    }

    /// Records that the plan of a block of `transaction_count` took `duration`.
    pub(crate) fn record_plan(
        &mut self,
        now: Timestamp,
        duration: Duration,
        transaction_count: u32,
    ) {
        self.evidence.hash_count = transaction_count / TRANSACTIONS_PER_HASH;
        let samples = &mut self.evidence.plan_samples;
        samples.record_sample(duration > TIMING.noise_floor / 2);
        if samples.is_slow()
            || duration > TIMING.noise_floor
            || transaction_count >= MIN_PROBED_TRANSACTIONS
        {
            self.evidence.suspected_since.get_or_insert(now);
        } else {
            self.record_promptness();
        }
    }

    fn record_promptness(&mut self) {
        self.evidence.prompt_count = self.evidence.prompt_count.saturating_add(1);
        if self.evidence.prompt_count >= MIN_WIN_COUNT && !self.evidence.is_outdated {
            self.backoff.reset();
            self.next_handover_at = Timestamp::ZERO;
        }
    }

    /// Records the `sample` of probe `id` from `standby`, or from this leader if that is `None`.
    pub(crate) fn record_sample(
        &mut self,
        id: HeartbeatId,
        standby: Option<u16>,
        sample: ProbeSample,
    ) {
        let comparison = self.evidence.comparison.as_mut();
        match (comparison.filter(|it| it.id == id), standby) {
            (Some(comparison), Some(id)) => drop(comparison.standby_samples.insert(id, sample)),
            (Some(comparison), None) => comparison.own_sample = Some(sample),
            (None, _) => {}
        }
    }

    /// Counts the comparison that is due to end. A standby that has not answered by then loses it.
    fn finish_comparison(&mut self, now: Timestamp, committed_height: u64) {
        let evidence = &mut self.evidence;
        let is_due = |it: &mut Comparison| {
            it.own_sample.is_some() && now >= it.started_at + TIMING.probe_interval * 3 / 4
        };
        let Some(Comparison {
            own_sample: Some(own_sample),
            standby_samples,
            ..
        }) = evidence.comparison.take_if(is_due)
        else {
            return;
        };
        tracing::debug!(
            own = ?own_sample.job_duration,
            fastest_standby = ?standby_samples.values().map(|it| it.job_duration).min(),
            "compared the coordinators' processors"
        );
        let winners = (standby_samples.iter())
            .filter(|(_, it)| evidence.is_outdated || own_sample.is_slower_than(**it));
        let count_win = |(&id, _)| (id, evidence.win_counts.get(&id).map_or(1, |it| it + 1));
        evidence.win_counts = winners.map(count_win).collect();
        if evidence.win_counts.is_empty() {
            return self.record_promptness();
        }
        evidence.prompt_count = 0;
        let candidates = (evidence.win_counts.iter()).filter(|(_, count)| **count >= MIN_WIN_COUNT);
        let fastest = candidates.min_by_key(|(id, _)| standby_samples[id].job_duration);
        evidence.successor = fastest.map(|(&id, _)| Successor {
            id,
            committed_height,
            deadline: now + 2 * LEADER_LEASE,
        });
        if evidence.successor.is_some() || now < self.next_handover_at {
            evidence.win_counts.clear();
        }
    }

    /// Returns the identifier and the size of the probe that is due in this heartbeat round, while
    /// `pending_count` final blocks are uncommitted.
    pub(crate) fn poll_probe(
        &mut self,
        now: Timestamp,
        committed_height: u64,
        pending_count: usize,
        issue_id: impl FnOnce() -> HeartbeatId,
    ) -> Option<(HeartbeatId, u32)> {
        self.finish_comparison(now, committed_height);
        let evidence = &mut self.evidence;
        // A routine probe waits for the time between two blocks, if there is any.
        let is_routine_due = evidence.suspected_since.is_some_and(|since| {
            let has_waited = now >= since + TIMING.routine_probe_interval;
            now >= evidence.next_routine_at
                && pending_count <= MAX_PENDING_BLOCKS * usize::from(has_waited)
        });
        let is_routine_due =
            is_routine_due || (evidence.is_outdated && now >= evidence.next_routine_at);
        if evidence.comparison.is_some()
            || evidence.successor.is_some()
            || (evidence.win_counts.is_empty() && !is_routine_due)
        {
            return None;
        }
        let id = issue_id();
        evidence.suspected_since = None;
        evidence.next_routine_at = now + TIMING.routine_probe_interval / 2;
        evidence.comparison = Some(Comparison {
            id,
            started_at: now,
            own_sample: None,
            standby_samples: BTreeMap::new(),
        });
        self.probe_count += 1;
        Some((id, evidence.hash_count * u32::from(!evidence.is_outdated)))
    }

    /// Returns the standby that must be asked to take over now. The election fits between two paced
    /// blocks if it starts when the leader `is_idle` right after a commit.
    pub(crate) fn poll_successor(
        &mut self,
        now: Timestamp,
        committed_height: u64,
        is_idle: impl FnOnce() -> bool,
    ) -> Option<u16> {
        let successor = self.evidence.successor.take_if(|it| {
            now >= it.deadline || (committed_height > it.committed_height && is_idle())
        })?;
        let delay = (self.backoff).compute_delay(TIMING.max_backoff, MAX_HANDOVER_INTERVAL);
        self.next_handover_at = now + delay;
        self.backoff.advance();
        self.handover_count += 1;
        Some(successor.id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 60 s of blocks, one in 300 ms with a plan of 12 ms, that are pending for their first
    /// 150 ms. `get_durations` gives the milliseconds of the leader's and the standby's job for each
    /// probe. The leader is elected again after each handover. Returns their times in milliseconds.
    fn list_handovers(
        standby_latency_ms: u64,
        backlog: usize,
        get_durations: impl Fn(u64) -> [u64; 2],
    ) -> Vec<u64> {
        let (mut policy, mut times) = (HandoverPolicy::default(), Vec::new());
        for time in (0..60_000).step_by(50) {
            let (now, height) = (Duration::from_millis(time), (time + 150) / 300);
            let pending_count = backlog + usize::from(time % 300 < 150);
            if time % 300 == 0 {
                policy.record_plan(now, Duration::from_millis(12), 300_000);
            }
            let id = HeartbeatId {
                incarnation: 0,
                sequence: time,
            };
            if policy
                .poll_probe(now, height, pending_count, || id)
                .is_some()
            {
                let durations = get_durations(policy.get_probe_count());
                let ends = [(None, 3), (Some(1), standby_latency_ms)];
                for ((standby, latency_ms), duration_ms) in ends.into_iter().zip(durations) {
                    let [job_duration, latency] =
                        [duration_ms, latency_ms].map(Duration::from_millis);
                    let sample = ProbeSample {
                        job_duration,
                        latency,
                    };
                    policy.record_sample(id, standby, sample);
                }
            }
            if (policy.poll_successor(now, height, || pending_count == 0)).is_some() {
                times.push(time);
                policy.clear_evidence();
            }
        }
        times
    }

    #[test]
    fn slow_leader_hands_over_right_after_a_commit_and_then_ever_more_rarely() {
        let times = list_handovers(3, 0, |_| [30, 10]);
        assert_eq!(times[0], 1050);
        assert!(times.iter().all(|time| time % 300 == 150), "{times:?}");
        assert_eq!(times.len(), 4, "{times:?}");
    }

    #[test]
    fn leader_that_has_been_prompt_hands_over_without_a_backoff() {
        let times = list_handovers(3, 0, |index| [if index % 20 < 10 { 30 } else { 10 }, 10]);
        assert!(times.windows(2).all(|it| it[1] - it[0] < 5000), "{times:?}");
        assert!(times.len() > 10, "{times:?}");
    }

    #[test]
    fn leader_stays_beside_a_standby_that_is_as_busy_or_distant_or_not_always_faster() {
        assert_eq!(list_handovers(3, 0, |_| [100, 50]), [0; 0]);
        assert_eq!(list_handovers(25, 0, |_| [60, 10]), [0; 0]);
        let get_durations = |index| [30, if index % 8 == 0 { 30 } else { 10 }];
        assert_eq!(list_handovers(3, 0, get_durations), [0; 0]);
    }

    #[test]
    fn leader_that_is_never_idle_hands_over_unless_it_has_a_backlog() {
        assert!(list_handovers(3, 1, |_| [30, 10])[0] < 2000);
        assert_eq!(list_handovers(3, 3, |_| [30, 10]), [0; 0]);
    }

    #[test]
    fn only_a_slow_plan_or_a_large_block_starts_a_probe() {
        let has_probe =
            [(1, 20_000), (5, 20_000), (9, 20_000), (1, 300_000)].map(|(plan_ms, count)| {
                let mut policy = HandoverPolicy::default();
                policy.record_plan(Timestamp::ZERO, Duration::from_millis(plan_ms), count);
                let id = HeartbeatId {
                    incarnation: 0,
                    sequence: 0,
                };
                policy.poll_probe(Timestamp::ZERO, 0, 0, || id).is_some()
            });
        assert_eq!(has_probe, [false, false, true, true]);
    }

    #[test]
    fn outdated_leader_hands_over_to_a_slower_standby_under_a_backlog_and_backs_off() {
        let (mut policy, mut times) = (HandoverPolicy::default(), Vec::new());
        for sequence in (0..60_000).step_by(50) {
            let now = Duration::from_millis(sequence);
            let id = HeartbeatId {
                incarnation: 0,
                sequence,
            };
            policy.set_outdated(true);
            policy.record_plan(now, Duration::ZERO, 1);
            if policy.poll_probe(now, 0, 100, || id).is_some() {
                for (standby, duration) in [(None, Duration::ZERO), (Some(1), TIMING.noise_floor)] {
                    let sample = ProbeSample {
                        job_duration: duration,
                        latency: duration,
                    };
                    policy.record_sample(id, standby, sample);
                }
            }
            if policy.poll_successor(now, 0, || false).is_some() {
                times.push(sequence);
                policy.clear_evidence();
            }
        }
        assert!(times[0] < 2000 && times.len() <= 4, "{times:?}");
    }

    #[test]
    fn p5_extreme_reply_is_no_win() {
        let create_sample = |duration| ProbeSample {
            job_duration: duration,
            latency: duration,
        };
        assert!(!create_sample(TIMING.max_backoff).is_slower_than(create_sample(Duration::MAX)));
    }
}
