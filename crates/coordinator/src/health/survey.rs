//! Measures the path of a slice through each shard, independently of blocks (journal/path-probes.md).
//!
//! A path probe goes from the coordinator to a shard, to a majority of every partition, and back.
//! Each is compared with the fastest one, so one well-connected shard exposes any number of slow
//! ones. The fastest latency also rates this coordinator against the others.

use std::{collections::BTreeMap, time::Duration};

use kiroa_protocol::Timestamp;

use super::{
    PROBE_INTERVAL,
    evidence::{LagHistory, compute_limit},
};
use crate::timing::TIMING;

/// More probes in one round would delay each other on the coordinator's link.
const MAX_ROUND_PROBES: usize = 8;
/// A burst of probes is enough to judge every shard twice. After it, each round earns one probe,
/// so a busy host that makes all of them doubtful is not flooded.
const BURST_PROBES_PER_SHARD: usize = 6;

/// What the probes have shown about one shard.
#[derive(Default)]
struct Path {
    /// The send time of the last probe, which is also its identifier.
    probed_at: Timestamp,
    is_unanswered: bool,
    /// Whether the shard has answered a probe since the last sign of a fault.
    is_checked: bool,
    lags: LagHistory,
    is_slow: bool,
}

#[derive(Default)]
pub(super) struct Survey {
    paths: BTreeMap<u16, Path>,
    /// The shard with the fastest path, and the latency of its last probe.
    fastest: Option<(u16, Duration)>,
    next_round_at: Timestamp,
    round_count: u64,
    /// The probes of paths that are not slow, less one for each round.
    probe_debt: usize,
    /// Differences below this are noise; `None` while the load may delay any probe.
    tolerance: Option<Duration>,
    has_changed: bool,
    /// The number of times that a path became slow.
    slow_count: u64,
}

impl Survey {
    pub(super) fn is_slow(&self, id: u16) -> bool {
        self.paths.get(&id).is_some_and(|path| path.is_slow)
    }

    pub(super) fn slow_count(&self) -> u64 {
        self.slow_count
    }

    /// Returns whether a path became slow or fast since the last call.
    pub(super) fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// Returns the latency of the fastest path, unless the load has suspended its probes.
    pub(super) fn get_latency(&self, now: Timestamp) -> Option<Duration> {
        self.tolerance.and(self.get_reference(now))
    }

    /// Returns the last latency of the fastest path, which an unanswered probe raises.
    fn get_reference(&self, now: Timestamp) -> Option<Duration> {
        let Some((id, latency)) = self.fastest else {
            // No shard has answered, so every probed one is unanswered.
            let unanswered = self.paths.values().filter(|path| path.is_unanswered);
            return unanswered.map(|path| now - path.probed_at).max();
        };
        let unanswered = self.paths.get(&id).filter(|path| path.is_unanswered);
        Some(unanswered.map_or(latency, |path| latency.max(now - path.probed_at)))
    }

    /// Makes a probe of shard `id` due.
    pub(super) fn request_probe(&mut self, id: u16) {
        self.paths.entry(id).or_default().is_checked = false;
    }

    fn request_probes(&mut self) {
        (self.paths.values_mut()).for_each(|path| path.is_checked = false);
    }

    /// Gives up the unanswered probes, any of which may wait for a shard that has left or returned.
    pub(super) fn restart_probes(&mut self) {
        for path in self.paths.values_mut().filter(|path| path.is_unanswered) {
            (path.is_checked, path.is_unanswered) = (false, false);
        }
    }

    fn record_sample(&mut self, id: u16, is_lagging: bool) {
        let Some(path) = self.paths.get_mut(&id) else {
            return;
        };
        if is_lagging && self.tolerance.is_none() && !path.is_slow {
            return;
        }
        path.lags.record_sample(is_lagging);
        let is_slow = path.lags.is_slow() || (path.is_slow && !path.lags.is_clean());
        if std::mem::replace(&mut path.is_slow, is_slow) != is_slow {
            tracing::info!(
                shard = id,
                is_slow,
                "the path through a shard changed its speed"
            );
            self.has_changed = true;
            self.slow_count += u64::from(is_slow);
        }
    }

    fn is_lagging(&self, latency: Duration, reference: Duration) -> bool {
        latency > compute_limit(reference, self.tolerance.unwrap_or(TIMING.noise_floor))
    }

    /// Returns which of the `reachable` shards to probe now: the slow and doubtful ones with the
    /// fastest, or else one in every second round. Without a `tolerance` no path becomes slow.
    /// Unless `is_quiet`, only a doubt causes probes, and their budget grows eight times slower.
    pub(super) fn start_round(
        &mut self,
        now: Timestamp,
        reachable: &[u16],
        (tolerance, is_quiet): (Option<Duration>, bool),
    ) -> Vec<u16> {
        if now < self.next_round_at {
            return Vec::new();
        }
        (self.next_round_at, self.tolerance) = (now + TIMING.heartbeat_interval * 3 / 4, tolerance);
        self.round_count += 1;
        self.judge_unanswered_probes(now, reachable);
        let is_paid = is_quiet || self.round_count.is_multiple_of(MAX_ROUND_PROBES as u64);
        self.probe_debt = self.probe_debt.saturating_sub(is_paid.into());
        let has_credit = tolerance.is_some()
            && self.probe_debt < BURST_PROBES_PER_SHARD * reachable.len().max(MAX_ROUND_PROBES);
        let mut idle = Vec::new();
        for &id in reachable {
            let path = self.paths.entry(id).or_default();
            if !path.is_unanswered || now >= path.probed_at + TIMING.response_timeout {
                let is_doubtful = !path.is_checked || !path.lags.is_clean();
                let is_due = match path.is_slow {
                    true => !path.lags.is_slow() || now >= path.probed_at + 2 * PROBE_INTERVAL,
                    false => is_doubtful && has_credit,
                };
                idle.push((!is_due, path.is_slow, path.probed_at, id));
            }
        }
        idle.sort_unstable();
        let due_count = idle.partition_point(|(is_not_due, ..)| !is_not_due);
        let is_rotation_due = has_credit && is_quiet && self.round_count.is_multiple_of(2);
        let count = (due_count + usize::from(is_rotation_due)).min(MAX_ROUND_PROBES);
        let fastest = self.fastest.map(|(id, _)| id).filter(|_| due_count > 0);
        let mut probed = Vec::new();
        for (index, (.., id)) in idle.into_iter().enumerate() {
            if index < count || fastest == Some(id) {
                let path = self.paths.entry(id).or_default();
                (path.probed_at, path.is_unanswered) = (now, true);
                self.probe_debt += usize::from(!path.is_slow && has_credit);
                probed.push(id);
            }
        }
        probed
    }

    fn judge_unanswered_probes(&mut self, now: Timestamp, reachable: &[u16]) {
        let (Some((_, previous)), Some(reference)) = (self.fastest, self.get_reference(now)) else {
            return;
        };
        if self.is_lagging(reference, previous) {
            self.request_probes();
        }
        for &id in reachable {
            let unanswered = self.paths.get(&id).filter(|path| path.is_unanswered);
            if unanswered.is_some_and(|path| self.is_lagging(now - path.probed_at, reference)) {
                self.record_sample(id, true);
            }
        }
    }

    /// Records that shard `id` answered the probe that was sent at `sent_at`.
    pub(super) fn record_reply(&mut self, now: Timestamp, id: u16, sent_at: Timestamp) {
        let path = self.paths.get_mut(&id);
        let Some(path) = path.filter(|path| path.is_unanswered && path.probed_at == sent_at) else {
            return;
        };
        (path.is_unanswered, path.is_checked) = (false, true);
        let latency = now - sent_at;
        let (fastest, previous) = *self.fastest.get_or_insert((id, latency));
        let mut reference = self.get_reference(now).unwrap_or(latency);
        if id == fastest || latency <= reference {
            (self.fastest, reference) = (Some((id, latency)), latency);
            // The other paths were compared with a reference that no longer holds.
            if self.is_lagging(latency.max(previous), latency.min(previous)) {
                self.request_probes();
            }
        }
        self.record_sample(id, self.is_lagging(latency, reference));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARDS: [u16; 12] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11];

    /// Runs `rounds`, in which each shard answers after `get_latency` milliseconds. Returns the
    /// slow shards and the number of probes.
    fn run_rounds(
        survey: &mut Survey,
        rounds: std::ops::Range<u32>,
        tolerance: Option<Duration>,
        get_latency: impl Fn(u16) -> u64,
    ) -> (Vec<u16>, usize) {
        let mut probe_count = 0;
        for now in rounds.map(|round| TIMING.heartbeat_interval * round) {
            let mut probed = survey.start_round(now, &SHARDS, (tolerance, true));
            probed.sort_by_key(|&id| get_latency(id));
            probe_count += probed.len();
            for id in probed {
                survey.record_reply(now + Duration::from_millis(get_latency(id)), id, now);
            }
        }
        let slow = SHARDS.into_iter().filter(|&id| survey.is_slow(id));
        (slow.collect(), probe_count)
    }

    #[test]
    fn one_fast_shard_exposes_all_others_until_they_recover() {
        let mut survey = Survey::default();
        let get_latency = |id| if id == 11 { 5 } else { 30 };
        assert_eq!(
            run_rounds(&mut survey, 0..8, Some(TIMING.noise_floor), get_latency).0,
            SHARDS[..11]
        );
        assert!(survey.take_change());
        assert_eq!(survey.slow_count(), 11);
        assert!(
            run_rounds(&mut survey, 8..20, Some(TIMING.noise_floor), |_| 5)
                .0
                .is_empty()
        );
    }

    #[test]
    fn equally_slow_shards_stay_and_get_one_probe_in_two_rounds() {
        let mut survey = Survey::default();
        run_rounds(&mut survey, 0..4, Some(TIMING.noise_floor), |_| 5);
        assert!(
            run_rounds(&mut survey, 4..40, Some(TIMING.noise_floor), |_| 40)
                .0
                .is_empty()
        );
        assert_eq!(
            run_rounds(&mut survey, 40..60, Some(TIMING.noise_floor), |_| 40),
            (vec![], 10)
        );
    }

    #[test]
    fn constant_doubt_costs_about_one_probe_in_each_round() {
        let mut survey = Survey::default();
        let count_probes = |round| {
            survey.request_probes();
            run_rounds(
                &mut survey,
                round..round + 1,
                Some(TIMING.noise_floor),
                |_| 5,
            )
            .1
        };
        let counts = Vec::from_iter((0..220).map(count_probes));
        assert!(counts[20..].iter().sum::<usize>() <= 210, "{counts:?}");
    }

    #[test]
    fn saturated_cluster_gets_no_probe() {
        let get_latency = |id| 5 + u64::from(id) * 4;
        assert_eq!(
            run_rounds(&mut Survey::default(), 0..8, None, get_latency),
            (vec![], 0)
        );
    }
}
