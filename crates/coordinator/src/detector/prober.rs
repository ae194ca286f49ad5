//! Measures the path of a slice through each shard, independently of blocks.
//!
//! The probes of one round leave together and are compared with the first reply, so one
//! well-connected shard exposes any number of slow ones. That reply also rates this coordinator.

use std::time::Duration;

use kiroa_protocol::Timestamp;

use super::{FailureDetector, LoadLevel, Peer, PeerState};
use crate::timing::TIMING;

/// More probes in one round would delay each other on the coordinator's link.
const MAX_ROUND_PROBES: usize = 8;
/// Bound on the links between shards that one round visits, unless a single probe visits more.
const MAX_ROUND_LINKS: usize = 128;
/// Healthy shards get one probe a round on average, after a burst of this many for each.
const BURST_PROBES_PER_SHARD: u32 = 3;

/// A shard's last probe.
#[derive(Clone, Copy, Default)]
pub(super) struct Probe {
    /// The send time, which also identifies the round.
    sent_at: Timestamp,
    is_unanswered: bool,
    pub(super) is_full: bool,
    /// The latency of the round's first reply.
    reference: Option<Duration>,
    /// Whether no sign of a fault has followed it.
    pub(super) is_current: bool,
}

/// The probes to send now.
pub(crate) struct ProbeRound {
    pub(crate) shards: Vec<u16>,
    /// For a round that tests slow shards or those that delayed a block, the healthy ones. Its probes run jobs, and
    /// those of slow shards also visit these.
    pub(crate) healthy_shards: Option<Vec<u16>>,
}

#[derive(Default)]
pub(super) struct PathProber {
    next_round_at: Timestamp,
    /// When the probes of healthy shards so far would have ended, at one in each round.
    budget_used_until: Timestamp,
    /// The shard that replied first in the last round. It takes part in the next.
    fastest: Option<u16>,
    /// The references of the last two rounds without jobs, newest first.
    references: [Duration; 2],
}

impl Peer {
    /// Returns when its next probe is due, among `peer_count` shards.
    fn get_probe_time(&self, peer_count: u32, timeout: Duration) -> Timestamp {
        let (samples, sent_at) = (self.probe_samples, self.probe.sent_at);
        match self.suspicion {
            _ if self.probe.is_unanswered => sent_at + timeout,
            _ if !self.probe.is_current => sent_at,
            Some(suspicion) if samples.is_slow() || samples.is_clean() => {
                let time = sent_at + 2 * TIMING.probe_interval;
                match samples.is_clean() {
                    true => time.min(suspicion.min_return_time),
                    false => time,
                }
            }
            None if samples.is_clean() && !self.has_delayed => {
                sent_at + TIMING.routine_probe_interval * peer_count
            }
            _ => sent_at,
        }
    }
}

impl FailureDetector {
    /// Makes a probe of every healthy shard due.
    pub(crate) fn request_probes(&mut self) {
        let healthy = self.peers.values_mut().filter(|it| it.suspicion.is_none());
        healthy.for_each(|it| it.probe.is_current = false);
    }

    /// Gives up the unanswered probes, any of which may wait for a shard that has left or returned.
    pub(super) fn cancel_probes(&mut self) {
        for peer in self.peers.values_mut().filter(|it| it.probe.is_unanswered) {
            (peer.probe.is_unanswered, peer.probe.is_current) = (false, false);
        }
    }

    /// Returns the latency of the fastest path through a shard, or zero while the load suspends
    /// its measurement. It takes two slow rounds, or one without any reply, to raise it.
    pub(crate) fn get_path_latency(&self, now: Timestamp) -> Duration {
        let probes = self.peers.values().map(|it| it.probe);
        let waiting = probes.filter(|it| it.is_unanswered && !it.is_full && it.reference.is_none());
        let [last, previous] = self.prober.references;
        let latency = waiting
            .map(|it| now - it.sent_at)
            .fold(last.min(previous), Ord::max);
        latency * (self.get_load(now).level == LoadLevel::Normal).into()
    }

    /// Counts the probes that are overdue, and returns the next round among `members` if one is due.
    pub(crate) fn poll_probes(&mut self, now: Timestamp, members: &[u16]) -> Option<ProbeRound> {
        if now < self.prober.next_round_at {
            return None;
        }
        let load = self.get_load(now);
        self.prober.next_round_at = now + TIMING.heartbeat_interval * 3 / 4 + 2 * load.lag;
        for &id in members {
            if self.peers[&id].probe.is_unanswered && self.is_probe_late(now, id) {
                self.record_probe_sample(now, id, true);
            }
        }
        // A new probe discards the reply to the last, so overload must not outlast this timeout.
        let timeout = TIMING.response_timeout + load.compute_status_margin();
        let describe_peer = |&id: &u16| {
            let peer = &self.peers[&id];
            (
                peer.get_probe_time(members.len() as u32, timeout),
                peer.get_state().max(if peer.has_delayed {
                    PeerState::Slow
                } else {
                    PeerState::Healthy
                }),
                id,
            )
        };
        let mut queue = Vec::from_iter(members.iter().map(describe_peer));
        queue.sort_unstable();
        let list_shards = |state, max_time| {
            let entries = queue.iter().filter(|it| it.1 == state && it.0 <= max_time);
            Vec::from_iter(entries.map(|&(.., id)| id))
        };
        let burst = TIMING.heartbeat_interval * BURST_PROBES_PER_SHARD * members.len() as u32;
        let has_budget = self.prober.budget_used_until <= now + burst;
        let &(_, state, _) = queue.iter().find(|&&(time, state, _)| match state {
            PeerState::Healthy => time <= now && load.level == LoadLevel::Normal && has_budget,
            PeerState::Slow => time <= now,
            PeerState::Unreachable => false,
        })?;
        let (is_full, healthy) = (
            state == PeerState::Slow,
            list_shards(PeerState::Healthy, Timestamp::MAX),
        );
        let mut shards = list_shards(state, now);
        let max_count = MAX_ROUND_LINKS / (healthy.len() * usize::from(is_full)).max(1);
        shards.truncate(max_count.clamp(1, MAX_ROUND_PROBES));
        // The control is the fastest shard, or else the one whose probe is due first.
        let fastest = self.prober.fastest.filter(|it| healthy.contains(it));
        let controls = fastest
            .iter()
            .chain(&healthy)
            .filter(|it| !shards.contains(it));
        let control = controls
            .min_by_key(|it| self.peers[it].probe.is_unanswered)
            .copied();
        shards.extend(control);
        if !is_full {
            let cost = TIMING.heartbeat_interval * shards.len() as u32;
            self.prober.budget_used_until = self.prober.budget_used_until.max(now) + cost;
        }
        for id in &shards {
            self.peers.get_mut(id).expect("a member is a peer").probe = Probe {
                sent_at: now,
                is_unanswered: true,
                is_full,
                reference: None,
                is_current: true,
            };
        }
        let healthy_shards = is_full.then_some(healthy);
        Some(ProbeRound {
            shards,
            healthy_shards,
        })
    }

    fn is_probe_late(&self, now: Timestamp, id: u16) -> bool {
        let Peer {
            probe, suspicion, ..
        } = self.peers[&id];
        // The jobs of a control wait behind those of its slices.
        let queue_time = TIMING.probe_interval * (probe.is_full && suspicion.is_none()).into();
        // A probe crosses twice as many links as a verification's report, and so meets more noise.
        let limit = probe
            .reference
            .map(|it| self.compute_limit(now, it) + TIMING.noise_floor + queue_time);
        // Under overload the scheduler decides which reply is first, so any reply is on time.
        self.get_load(now).level < LoadLevel::Overloaded
            && limit.is_some_and(|limit| now - probe.sent_at > limit)
    }

    /// Records that shard `id` answered the probe that was sent at `sent_at`.
    pub(crate) fn record_probe_reply(&mut self, now: Timestamp, id: u16, sent_at: Timestamp) {
        let probe = self.peers.get_mut(&id).map(|it| &mut it.probe);
        let Some(probe) = probe.filter(|it| it.is_unanswered && it.sent_at == sent_at) else {
            return;
        };
        probe.is_unanswered = false;
        let (probe, latency) = (*probe, now - sent_at);
        if probe.reference.is_none() {
            self.prober.fastest = Some(id);
            for peer in self
                .peers
                .values_mut()
                .filter(|it| it.probe.sent_at == sent_at)
            {
                peer.probe.reference = Some(latency);
            }
        }
        if probe.reference.is_none() && !probe.is_full {
            let [previous, _] = self.prober.references;
            self.prober.references = [latency, previous];
            // The other shards were compared with a reference that no longer holds.
            if latency.max(previous) > self.compute_limit(now, latency.min(previous)) {
                self.request_probes();
            }
        }
        self.record_probe_sample(now, id, self.is_probe_late(now, id));
    }
}
