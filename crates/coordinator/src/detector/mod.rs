//! The failure detector: latency samples and timer lag in; each shard's state and one load level out.
//!
//! A sample is *late* only in comparison with other shards that did the same work at the same time,
//! so a cluster that is slow as a whole has no slow shard. See journal/failure-detector.md.

mod census;
mod load;
mod prober;

use std::{collections::BTreeMap, time::Duration};

use kiroa_protocol::{Backoff, Timestamp};
use kiroa_types::NodeId;

use self::prober::{PathProber, Probe};
pub(crate) use self::{
    census::Census,
    load::{Load, LoadEstimator, LoadLevel},
};
use crate::timing::TIMING;

/// What a shard is expected to do with a slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PeerState {
    Healthy,
    /// It was late or failed, and gets no work until its probes are on time.
    Slow,
    /// No route to it answers, or it has not answered a [`Census`].
    Unreachable,
}

/// Whether each of the last three samples was late.
#[derive(Clone, Copy, Default)]
pub(crate) struct SampleHistory(u8);

impl SampleHistory {
    pub(crate) fn record_sample(&mut self, is_late: bool) {
        self.0 = (self.0 << 1 | u8::from(is_late)) & 0b111;
    }

    fn is_last_late(self) -> bool {
        self.0 & 1 == 1
    }

    /// One late message does not make a peer slow.
    pub(crate) fn is_slow(self) -> bool {
        self.is_last_late() && self.0.count_ones() >= 2
    }

    fn is_clean(self) -> bool {
        self.0 == 0
    }
}

/// The highest recent value of a duration.
#[derive(Clone, Copy, Default)]
pub(crate) struct WindowedMax {
    value: Duration,
    expires_at: Timestamp,
}

impl WindowedMax {
    pub(crate) fn record_sample(&mut self, now: Timestamp, value: Duration) {
        if value >= self.get_value(now) {
            (self.value, self.expires_at) = (value, now + TIMING.max_backoff);
        }
    }

    pub(crate) fn get_value(self, now: Timestamp) -> Duration {
        self.value * (now < self.expires_at).into()
    }
}

/// Why a shard is slow, and the earliest time of its return.
#[derive(Clone, Copy)]
struct Suspicion {
    /// Whether it only has a longer queue than its siblings, under a backlog.
    is_busy: bool,
    min_return_time: Timestamp,
}

#[derive(Default)]
struct Peer {
    is_unreachable: bool,
    /// Whether it has sent nothing since a census.
    is_silent: bool,
    suspicion: Option<Suspicion>,
    /// Whether a block has waited for it, and no full probe has been on time since.
    has_delayed: bool,
    block_samples: SampleHistory,
    probe_samples: SampleHistory,
    /// By how much its slices recently trailed those of its siblings.
    peak_excess: WindowedMax,
    /// Lengthens each suspicion that begins soon after a return.
    backoff: Backoff,
    returned_at: Timestamp,
    probe: Probe,
}

impl Peer {
    fn get_state(&self) -> PeerState {
        match (self.is_unreachable || self.is_silent, self.suspicion) {
            (true, _) => PeerState::Unreachable,
            (false, Some(_)) => PeerState::Slow,
            (false, None) => PeerState::Healthy,
        }
    }
}

pub(crate) struct FailureDetector {
    load: LoadEstimator,
    peers: BTreeMap<u16, Peer>,
    prober: PathProber,
    census: Census,
    /// The median `peak_excess`: what this cluster's healthy shards do without a fault.
    jitter: Duration,
    /// When a block with a backup last executed.
    repaired_at: Option<Timestamp>,
    has_changed: bool,
    suspicion_count: u64,
}

impl FailureDetector {
    /// The cluster is saturated above `saturation_bytes` in pending and recent blocks.
    pub(crate) fn new(saturation_bytes: usize) -> Self {
        Self {
            load: LoadEstimator::new(saturation_bytes),
            peers: BTreeMap::new(),
            prober: PathProber::default(),
            census: Census::default(),
            jitter: Duration::ZERO,
            repaired_at: None,
            has_changed: false,
            suspicion_count: 0,
        }
    }

    pub(crate) fn add_peer(&mut self, id: u16) {
        self.peers.entry(id).or_default();
    }

    /// Drops all samples of the shards, which belong to the epoch that has ended.
    pub(crate) fn clear_samples(&mut self) {
        (self.prober, self.jitter) = Default::default();
        for peer in self.peers.values_mut() {
            *peer = Peer {
                is_unreachable: peer.is_unreachable,
                is_silent: peer.is_silent,
                ..Peer::default()
            };
        }
    }

    pub(crate) fn load_estimator(&mut self) -> &mut LoadEstimator {
        &mut self.load
    }

    pub(crate) fn get_load(&self, now: Timestamp) -> Load {
        self.load.get_load(now)
    }

    pub(crate) fn get_state(&self, id: u16) -> PeerState {
        let peer = self.peers.get(&id);
        peer.map_or(PeerState::Unreachable, Peer::get_state)
    }

    /// Returns whether probes confirm that shard `id` is slow. One that has just started is
    /// [`PeerState::Slow`] too, but not confirmed.
    pub(crate) fn is_confirmed_slow(&self, id: u16) -> bool {
        let peer = self.peers.get(&id);
        peer.is_some_and(|it| {
            it.suspicion.is_some_and(|it| !it.is_busy) && it.probe_samples.is_slow()
        })
    }

    /// Returns whether shard `id` gets no work only until its queue is shorter.
    pub(crate) fn is_busy(&self, id: u16) -> bool {
        let suspicion = self.peers.get(&id).and_then(|it| it.suspicion);
        suspicion.is_some_and(|it| it.is_busy)
    }

    pub(crate) fn suspicion_count(&self) -> u64 {
        self.suspicion_count
    }

    /// Returns whether a slice may need or find another host since the last call.
    pub(crate) fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// Returns the delay of one shard that the noise of this cluster explains.
    pub(crate) fn compute_tolerance(&self, now: Timestamp) -> Duration {
        2 * self.get_load(now).lag + self.jitter
    }

    /// Returns the latency above which a sample is late, if another shard took `reference`.
    fn compute_limit(&self, now: Timestamp, reference: Duration) -> Duration {
        reference * 3 / 2 + TIMING.noise_floor + self.compute_tolerance(now)
    }

    pub(crate) fn record_reachability(&mut self, now: Timestamp, id: u16, is_reachable: bool) {
        let Some(peer) = self.peers.get_mut(&id) else {
            return;
        };
        peer.is_unreachable = !is_reachable;
        self.cancel_probes();
        if !is_reachable {
            self.record_failure(now, id, "it is unreachable");
        }
    }

    pub(crate) fn get_census(&self) -> &Census {
        &self.census
    }

    /// Replaces the census. The shards that the last one found silent remain so.
    pub(crate) fn set_census(&mut self, census: Census) {
        self.census = census;
    }

    /// Records any message from `node`, which ends its silence.
    pub(crate) fn record_message(&mut self, now: Timestamp, node: NodeId) {
        self.census.record_message(now, node);
        if let NodeId::Shard(id) = node {
            self.set_silence(id, false);
        }
    }

    /// Finds the shards whose answer to the census has become overdue.
    pub(crate) fn update_silences(&mut self, now: Timestamp) {
        for id in (self.census).list_silent_shards(now, self.compute_tolerance(now)) {
            self.set_silence(id, true);
        }
    }

    fn set_silence(&mut self, id: u16, is_silent: bool) {
        if let Some(peer) = self
            .peers
            .get_mut(&id)
            .filter(|it| it.is_silent != is_silent)
        {
            tracing::debug!(shard = id, is_silent, "the silence of a shard changed");
            peer.is_silent = is_silent;
            self.has_changed = true;
            self.cancel_probes();
        }
    }

    /// Makes shard `id` slow without further samples.
    pub(crate) fn record_failure(&mut self, now: Timestamp, id: u16, cause: &str) {
        let Some(peer) = self.peers.get_mut(&id) else {
            return;
        };
        self.has_changed = true;
        if peer.suspicion.is_none_or(|it| it.is_busy) {
            tracing::warn!(shard = id, cause, "suspecting a shard");
            self.suspicion_count += 1;
            if now >= peer.returned_at + TIMING.max_backoff {
                peer.backoff.reset();
            }
        }
        let delay = peer
            .backoff
            .compute_delay(TIMING.probe_interval, TIMING.max_backoff);
        peer.suspect(Suspicion {
            is_busy: false,
            min_return_time: now + delay,
        });
    }

    /// Records that an overdue block waited for shard `id`. Its next probes test its jobs and its
    /// links to other shards, so that no second block has to show the cause.
    pub(crate) fn record_delay(&mut self, now: Timestamp, id: u16, has_queue: bool) {
        self.record_block_sample(now, id, true, has_queue);
        if let Some(peer) = self.peers.get_mut(&id) {
            (peer.has_delayed, peer.probe.is_current) = (true, false);
        }
    }

    /// Records that a block has executed with a backup. No block in flight shows a shard's health.
    pub(crate) fn record_repair(&mut self, now: Timestamp) {
        self.repaired_at = Some(now);
    }

    /// A shard that is late and `has_queue` is only busy. Its exclusion balances unequal machines.
    fn record_block_sample(&mut self, now: Timestamp, id: u16, is_late: bool, has_queue: bool) {
        let Some(peer) = self.peers.get_mut(&id) else {
            return;
        };
        peer.block_samples.record_sample(is_late);
        if peer.block_samples.is_slow() && !has_queue {
            self.record_failure(now, id, "it delays blocks");
        } else if peer.block_samples.is_slow() && peer.suspicion.is_none() {
            tracing::debug!(shard = id, "a busy shard gets no further work");
            peer.suspect(Suspicion {
                is_busy: true,
                min_return_time: now,
            });
        }
    }

    /// Compares the `latencies` in which shards verified their slices of the block that started at
    /// `started_at`. Under a backlog they include the waits for earlier blocks.
    pub(crate) fn record_block(
        &mut self,
        now: Timestamp,
        started_at: Timestamp,
        latencies: &BTreeMap<u16, Duration>,
        has_backlog: bool,
    ) {
        // The upper quartile, but never the highest: a shared processor spreads latencies evenly.
        let rank = (latencies.len() * 3 / 4).checked_sub(1);
        let Some(reference) = rank.and_then(|it| find_nth(latencies.values().copied(), it)) else {
            return;
        };
        // The loss of a shard gives another two slices, so only a delay that doubles the block's
        // time justifies it. Under a backlog, a smaller one only moves later slices.
        let min_excess = (now - started_at) / if has_backlog { 3 } else { 2 };
        let limit = self
            .compute_limit(now, reference)
            .max(reference + min_excess);
        for (&id, &latency) in latencies {
            let is_comparable =
                |it: &&mut Peer| it.suspicion.is_none() && it.returned_at <= started_at;
            let Some(peer) = self.peers.get_mut(&id).filter(is_comparable) else {
                continue;
            };
            if !has_backlog {
                peer.peak_excess
                    .record_sample(now, latency.saturating_sub(reference));
            }
            // A prompt verification must not displace the sample of a delay in a later step.
            if latency > limit || self.repaired_at < Some(started_at) {
                self.record_block_sample(now, id, latency > limit, has_backlog);
            }
        }
        let peaks = latencies.keys().filter_map(|id| self.peers.get(id));
        let peaks = peaks.map(|it| it.peak_excess.get_value(now));
        self.jitter = find_nth(peaks, (latencies.len() - 1) / 2).unwrap_or_default();
    }

    /// Records whether a probe of shard `id` was late, and changes its state if that is due.
    fn record_probe_sample(&mut self, now: Timestamp, id: u16, is_late: bool) {
        let level = self.get_load(now).level;
        let peer = self.peers.get_mut(&id).expect("only peers are probed");
        peer.has_delayed &= !peer.probe.is_full || (is_late && level == LoadLevel::Normal);
        // Queues delay the probes of shards with work, so these then serve only as the reference.
        if peer.suspicion.is_none() && is_late && level > LoadLevel::Normal {
            return;
        }
        let was_slow = peer.probe_samples.is_slow();
        peer.probe_samples.record_sample(is_late);
        match peer.suspicion {
            None if peer.probe_samples.is_slow() => {
                self.record_failure(now, id, "its probes are late")
            }
            Some(suspicion)
                if peer.probe_samples.is_clean() && now >= suspicion.min_return_time =>
            {
                (peer.suspicion, peer.returned_at) = (None, now);
                if !suspicion.is_busy {
                    tracing::info!(shard = id, "a suspected shard returns");
                    peer.backoff.advance();
                    self.has_changed = true;
                }
            }
            Some(suspicion) => {
                self.has_changed |= !suspicion.is_busy && !was_slow && peer.probe_samples.is_slow()
            }
            None => {}
        }
    }
}

impl Peer {
    fn suspect(&mut self, suspicion: Suspicion) {
        (self.suspicion, self.probe.is_current) = (Some(suspicion), false);
        // Earlier probes did not show the cause, so a return needs new ones.
        if self.probe_samples.is_clean() {
            self.probe_samples = SampleHistory(0b010);
        }
    }
}

/// Returns the element of `durations` that is at `index` in ascending order.
fn find_nth(durations: impl Iterator<Item = Duration>, index: usize) -> Option<Duration> {
    let mut durations = Vec::from_iter(durations);
    (index < durations.len()).then(|| *durations.select_nth_unstable(index).1)
}

#[cfg(test)]
mod tests;
