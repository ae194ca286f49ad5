//! Which shards receive work, and which replicas receive reads.
//!
//! A shard is *suspected* when it lags behind its siblings, delays a block or becomes unreachable.
//! Probes, not blocks, test its return. A wrong suspicion costs a share of the capacity for two
//! probe intervals.

mod evidence;
mod survey;

use std::{collections::BTreeMap, time::Duration};

use kiroa_protocol::{
    Backoff, Build, LatencyEstimator, ShardStatus, Timestamp, api::ApiError, get_epoch_owner,
};
use kiroa_types::{BuildId, NodeId};

pub(crate) use self::evidence::compute_limit;
use self::{
    evidence::{LagHistory, find_reference, select_connected},
    survey::Survey,
};
use crate::{
    replicas::{Partition, Replica, Replicas, get_durable_height},
    timing::TIMING,
};

/// The interval of the heartbeats and probes that shards receive.
pub(crate) const PROBE_INTERVAL: Duration = TIMING.heartbeat_interval.saturating_mul(2);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Verdict {
    #[default]
    Trusted,
    /// `passing_since` is the time of the first of the consecutive probes that it passed.
    Suspected { passing_since: Option<Timestamp> },
}

/// What one epoch has learned about a shard.
#[derive(Default)]
struct Evidence {
    verdict: Verdict,
    lags: LagHistory,
    /// Whether its suspicion only shows a longer queue than its siblings have.
    is_busy: bool,
    /// Whether its last probe took too long.
    has_failed_probe: bool,
    /// The time and the latency of its slowest recent probe as the control.
    slowest_probe: (Timestamp, Duration),
    /// Lengthens the probing of a shard that is suspected again soon after its return.
    return_backoff: Backoff,
    returned_at: Timestamp,
    /// The send time of the unanswered probe, which is also its identifier.
    probe_sent_at: Option<Timestamp>,
    status: Option<ShardStatus>,
    /// Whether `status` shows no path to a majority of some partition.
    is_cut_off: bool,
}

#[derive(Default)]
struct Shard {
    is_unreachable: bool,
    /// Whether it left the cluster. It finishes its slices and gets no others.
    is_removed: bool,
    /// `None` until a shard that joined a running cluster has reported.
    build: Option<Build>,
    evidence: Evidence,
}

impl Shard {
    /// Returns whether it is suspected, but passed its last probe.
    fn is_returning(&self) -> bool {
        matches!(
            self.evidence.verdict,
            Verdict::Suspected {
                passing_since: Some(_)
            }
        )
    }

    fn lacks_coordinator(&self) -> bool {
        let status = self.evidence.status.as_ref();
        status.is_some_and(|status| status.unreachable.contains(&get_epoch_owner(status.epoch)))
    }

    fn list_unreachable(&self) -> &[NodeId] {
        (self.evidence.status.as_ref()).map_or(&[], |status| &status.unreachable)
    }

    /// Returns whether it has reported that it does not know of shard `id` yet.
    fn lacks_member(&self, id: u16) -> bool {
        let status = self.evidence.status.as_ref();
        status
            .and_then(|status| status.shard_id_count)
            .is_some_and(|count| id >= count)
    }

    fn is_trusted(&self) -> bool {
        self.evidence.verdict == Verdict::Trusted
    }
}

/// Returns whether a shard, with its identifier, is preferred to those that it rejects.
type Preference<'a> = &'a dyn Fn(u16, &Shard) -> bool;

/// The shards that may receive the slices of a block.
#[derive(Default)]
pub(crate) struct Selection {
    pub(crate) build: BuildId,
    pub(crate) rules_version: u32,
    pub(crate) has_compact_records: bool,
    /// Ascending.
    pub(crate) shards: Vec<u16>,
}

pub(crate) struct Health {
    /// The coordinator's build. Its rules are the cluster's, and a shard is taken to have this
    /// build until it reports or refuses a slice.
    build: Build,
    shards: BTreeMap<u16, Shard>,
    replica_lags: BTreeMap<NodeId, LagHistory>,
    /// The latency of probes to shards that receive work.
    probe_latency: LatencyEstimator,
    survey: Survey,
    has_lost_shard: bool,
    suspicion_count: u64,
}

impl Health {
    pub(crate) fn new(build: Build, shard_count: u16) -> Self {
        let mut health = Self {
            build,
            shards: BTreeMap::new(),
            replica_lags: BTreeMap::new(),
            probe_latency: LatencyEstimator::new(TIMING.noise_floor / 2),
            survey: Survey::default(),
            has_lost_shard: false,
            suspicion_count: 0,
        };
        health.set_members(&Vec::from_iter(0..shard_count), false);
        health
    }

    /// Replaces the shard set. While `is_leading`, a new member gets work only once it reports.
    pub(crate) fn set_members(&mut self, members: &[u16], is_leading: bool) {
        for &id in members {
            self.shards.entry(id).or_insert_with(|| Shard {
                build: (!is_leading).then(|| self.build.clone()),
                ..Shard::default()
            });
        }
        for (id, shard) in &mut self.shards {
            shard.is_removed = !members.contains(id);
        }
    }

    /// Drops all evidence, which belongs to the epoch that has ended.
    pub(crate) fn clear_evidence(&mut self) {
        self.replica_lags.clear();
        self.suspicion_count += std::mem::take(&mut self.survey).slow_count();
        for shard in self.shards.values_mut() {
            shard.evidence = Evidence::default();
        }
    }

    pub(crate) fn suspicion_count(&self) -> u64 {
        self.suspicion_count + self.survey.slow_count()
    }

    pub(crate) fn iter_members(&self) -> impl Iterator<Item = u16> {
        let members = self.shards.iter().filter(|(_, shard)| !shard.is_removed);
        members.map(|(&id, _)| id)
    }

    pub(crate) fn iter_reachable_members(&self) -> impl Iterator<Item = u16> {
        (self.iter_members()).filter(|id| !self.shards[id].is_unreachable)
    }

    /// Returns whether shard `id` is or was a member.
    pub(crate) fn is_known(&self, id: u16) -> bool {
        self.shards.contains_key(&id)
    }

    pub(crate) fn is_removed(&self, id: u16) -> bool {
        self.shards.get(&id).is_some_and(|shard| shard.is_removed)
    }

    /// Returns whether messages pass both ways between shard `id` and this coordinator.
    pub(crate) fn is_connected(&self, id: u16) -> bool {
        (self.shards.get(&id))
            .is_some_and(|shard| !shard.is_unreachable && !shard.lacks_coordinator())
    }

    pub(crate) fn is_trusted(&self, id: u16) -> bool {
        (self.shards.get(&id)).is_some_and(|shard| !shard.is_unreachable && shard.is_trusted())
    }

    /// Returns whether a probe confirmed the suspicion of shard `id`. One that has just started is
    /// suspected too, but not slow.
    pub(crate) fn is_slow(&self, id: u16) -> bool {
        self.survey.is_slow(id)
            || (self.shards.get(&id)).is_some_and(|shard| shard.evidence.has_failed_probe)
    }

    /// Returns whether shard `id` gets no work only until its queue is shorter.
    pub(crate) fn is_busy(&self, id: u16) -> bool {
        (self.shards.get(&id)).is_some_and(|shard| shard.evidence.is_busy)
    }

    /// Returns whether shard `id` can execute slices of `build`, however slowly.
    pub(crate) fn can_execute(&self, id: u16, build: BuildId) -> bool {
        self.shards.get(&id).is_some_and(|shard| {
            !shard.is_unreachable && shard.build.as_ref().is_some_and(|own| own.id == build)
        })
    }

    /// Returns whether shard `id` is outside `selection`, and a path that a slice needs is missing
    /// or slow.
    pub(crate) fn is_disconnected(&self, id: u16, selection: &Selection) -> bool {
        let lacks_path = |sender: u16, receiver: u16| {
            (self.shards.get(&sender))
                .is_some_and(|shard| shard.list_unreachable().contains(&NodeId::Shard(receiver)))
        };
        !selection.shards.contains(&id)
            && (self.survey.is_slow(id)
                || (self.shards.get(&id)).is_some_and(|shard| shard.evidence.is_cut_off)
                || (selection.shards.iter()).any(|&it| lacks_path(id, it) || lacks_path(it, id)))
    }

    /// Returns the latest status of shard `id` in this epoch.
    pub(crate) fn get_status(&self, id: u16) -> Option<&ShardStatus> {
        self.shards.get(&id)?.evidence.status.as_ref()
    }

    /// Returns whether a shard may have left the selection since the last call.
    pub(crate) fn take_shard_loss(&mut self) -> bool {
        std::mem::take(&mut self.has_lost_shard) | self.survey.take_change()
    }

    pub(crate) fn record_reachability(&mut self, now: Timestamp, id: u16, is_reachable: bool) {
        if let Some(shard) = self.shards.get_mut(&id) {
            shard.is_unreachable = !is_reachable;
            self.survey.restart_probes();
            if !is_reachable {
                self.suspect_shard(now, id, "it is unreachable");
            }
        }
    }

    /// Records a status of the current epoch, unless a newer one is known.
    pub(crate) fn record_status(&mut self, id: u16, status: ShardStatus, replicas: &Replicas) {
        let Some(shard) = self.shards.get_mut(&id) else {
            return;
        };
        let known = shard.evidence.status.as_ref();
        if known.is_none_or(|known| status.revision >= known.revision) {
            self.has_lost_shard |=
                shard.build.as_ref() != Some(&status.build) || !status.unreachable.is_empty();
            shard.evidence.is_cut_off = !status.unreachable.is_empty()
                && !replicas.has_all_majorities(|replica| {
                    replica.is_reachable() && !status.unreachable.contains(&replica.node())
                });
            shard.build = Some(status.build.clone());
            shard.evidence.status = Some(status);
        }
    }

    pub(crate) fn suspect_shard(&mut self, now: Timestamp, id: u16, cause: &str) {
        let Some(Shard { evidence, .. }) = self.shards.get_mut(&id) else {
            return;
        };
        if evidence.verdict == Verdict::Trusted {
            tracing::warn!(shard = id, cause, "suspecting a shard");
            self.suspicion_count += 1;
            if now >= evidence.returned_at + TIMING.max_backoff {
                evidence.return_backoff.reset();
            }
        }
        evidence.verdict = Verdict::Suspected {
            passing_since: None,
        };
        evidence.is_busy = false;
        self.has_lost_shard = true;
    }

    /// Compares the `latencies` of the shards of one block. They include waits for earlier blocks, so
    /// the tolerance grows with the `backlog_latency` of the block, which is zero without a backlog.
    ///
    /// Under a backlog, suspicion balances the queues of unequal shards. Such a shard keeps its
    /// slices and returns without a backoff, and blocks from before its return do not count.
    pub(crate) fn compare_shards(
        &mut self,
        now: Timestamp,
        latencies: &BTreeMap<u16, Duration>,
        backlog_latency: Duration,
    ) {
        let Some(reference) = find_reference(latencies.values().copied()) else {
            return;
        };
        let limit = reference + TIMING.noise_floor + (reference * 3 / 8).max(backlog_latency / 3);
        for (&id, &latency) in latencies {
            let is_comparable = |shard: &&mut Shard| {
                shard.is_trusted() && shard.evidence.returned_at + backlog_latency <= now
            };
            let Some(Shard { evidence, .. }) = self.shards.get_mut(&id).filter(is_comparable)
            else {
                continue;
            };
            evidence.lags.record_sample(latency > limit);
            if evidence.lags.is_slow() && backlog_latency.is_zero() {
                self.suspect_shard(now, id, "it lags behind its siblings");
            } else if evidence.lags.is_slow() {
                tracing::debug!(shard = id, "a busy shard gets no further work");
                evidence.verdict = Verdict::Suspected {
                    passing_since: None,
                };
                evidence.is_busy = true;
                evidence.return_backoff.reset();
            }
        }
    }

    /// Records which replicas were outside the majority that committed `height`.
    pub(crate) fn compare_replicas(&mut self, replicas: &Replicas, height: u64) {
        for replica in replicas.iter_members() {
            let is_lagging = replica.status().map_or(0, get_durable_height) < height;
            let lags = self.replica_lags.entry(replica.node()).or_default();
            lags.record_sample(is_lagging);
        }
    }

    /// Lists the replicas of each partition that should receive reads.
    pub(crate) fn list_read_replicas(
        &self,
        now: Timestamp,
        epoch: u64,
        replicas: &Replicas,
    ) -> Vec<Vec<u16>> {
        let is_prompt = |replica: &Replica| {
            let lags = self.replica_lags.get(&replica.node());
            replica.is_usable(now, epoch) && !lags.is_some_and(|lags| lags.is_slow())
        };
        let list_indexes = |partition: &Partition| {
            let prompt = partition.iter_voters().filter(|it| is_prompt(it));
            prompt.map(Replica::index).collect()
        };
        replicas.iter_partitions().map(list_indexes).collect()
    }

    /// Returns whether shard `id` should answer every heartbeat, so that a report is withdrawn.
    pub(crate) fn needs_status(&self, id: u16) -> bool {
        let newest = self.iter_members().last().unwrap_or_default();
        (self.get_status(id)).is_none_or(|status| !status.unreachable.is_empty())
            || (self.shards.get(&id)).is_some_and(|shard| shard.lacks_member(newest))
    }

    /// Selects among the reachable shards that have the rules of `height`. Each of these steps
    /// leaves at least one: paths to the coordinator and the state service, their speed, no
    /// suspicion, the most common build (one block's output comes from one build), and paths to
    /// each other.
    pub(crate) fn select_shards(&self, height: u64) -> Selection {
        self.select_shards_for_build(height, None)
    }

    /// As [`Self::select_shards`], with `preferred_build` if one of the best shards has it.
    pub(crate) fn select_shards_for_build(
        &self,
        height: u64,
        preferred_build: Option<BuildId>,
    ) -> Selection {
        let rules_version = self.build.rules.get_version(height);
        let mut candidates: Vec<_> = (self.shards.iter())
            .filter(|(_, shard)| !shard.is_unreachable && !shard.is_removed)
            .filter_map(|(&id, shard)| Some((id, shard.build.as_ref()?, shard)))
            .filter(|(_, build, _)| build.rules.get_version(height) == rules_version)
            .collect();
        let preferences: [Preference<'_>; 4] = [
            &|_, shard| !shard.evidence.is_cut_off && !shard.lacks_coordinator(),
            &|id, _| !self.survey.is_slow(id),
            &|_, shard| shard.is_trusted(),
            &|_, shard| shard.is_returning(),
        ];
        for is_preferred in preferences {
            if candidates
                .iter()
                .any(|&(id, _, shard)| is_preferred(id, shard))
            {
                candidates.retain(|&(id, _, shard)| is_preferred(id, shard));
            }
        }
        let mut counts = BTreeMap::<BuildId, (usize, &Build)>::new();
        for (_, build, _) in &candidates {
            counts.entry(build.id).or_insert((0, build)).0 += 1;
        }
        let most_common = (counts.into_values()).max_by_key(|(count, build)| {
            (
                Some(build.id) == preferred_build,
                *count,
                build.id == self.build.id,
            )
        });
        let build = most_common.map_or(&self.build, |(_, build)| build);
        candidates.retain(|(_, other, _)| other.id == build.id);
        // A shard that was added gets work once the others have loaded the new membership.
        while let [others @ .., (newest, ..)] = &candidates[..]
            && others
                .iter()
                .any(|(_, _, shard)| shard.lacks_member(*newest))
        {
            candidates.pop();
        }
        let reports = candidates
            .iter()
            .map(|(id, _, shard)| (*id, shard.list_unreachable()));
        Selection {
            build: build.id,
            rules_version,
            has_compact_records: build.has_compact_records,
            shards: select_connected(reports),
        }
    }

    /// Returns why no shard can execute the block at `height`.
    pub(crate) fn find_problem(&self, height: u64) -> Option<ApiError> {
        let rules_version = self.build.rules.get_version(height);
        let mut versions = (self.shards.values())
            .filter(|shard| !shard.is_unreachable && !shard.is_removed)
            .filter_map(|shard| Some(shard.build.as_ref()?.rules.get_version(height)))
            .peekable();
        if versions.peek().is_none() {
            return Some(ApiError::NoUsableShard);
        }
        let error = ApiError::RulesUnavailable {
            height,
            rules_version,
        };
        (!versions.any(|version| version == rules_version)).then_some(error)
    }

    /// Suspects each control that has not answered its probe although a suspected shard has. The
    /// wrong one of the two was blamed.
    pub(crate) fn compare_controls(&mut self, now: Timestamp) {
        if !self.shards.values().any(Shard::is_returning) {
            return;
        }
        let timeout = PROBE_INTERVAL.max(self.probe_latency.compute_upper_bound());
        let is_late = |shard: &Shard| {
            shard.is_trusted()
                && shard
                    .evidence
                    .probe_sent_at
                    .is_some_and(|time| now >= time + timeout)
        };
        let late_controls = self.shards.iter().filter(|(_, shard)| is_late(shard));
        for id in Vec::from_iter(late_controls.map(|(&id, _)| id)) {
            self.suspect_shard(now, id, "a suspected shard answers probes faster");
        }
    }

    /// Returns the shards whose paths to probe now. `tolerance` is the delay that counts as noise,
    /// or `None` if any does, and `is_quiet` whether the host can afford routine probes.
    /// `is_block_overdue` makes a probe of every shard due.
    pub(crate) fn start_path_probes(
        &mut self,
        now: Timestamp,
        (tolerance, is_quiet): (Option<Duration>, bool),
        is_block_overdue: bool,
    ) -> Vec<u16> {
        for (&id, shard) in &self.shards {
            if is_block_overdue || !shard.is_trusted() {
                self.survey.request_probe(id);
            }
        }
        let reachable = Vec::from_iter(self.iter_reachable_members());
        self.survey
            .start_round(now, &reachable, (tolerance, is_quiet))
    }

    pub(crate) fn record_path_probe_reply(&mut self, now: Timestamp, id: u16, sent_at: Timestamp) {
        self.survey.record_reply(now, id, sent_at);
    }

    /// Returns whether the path through shard `id` is much slower than that through another.
    pub(crate) fn has_slow_path(&self, id: u16) -> bool {
        self.survey.is_slow(id)
    }

    /// Returns the latency of the fastest path through a shard, once a probe has measured one.
    pub(crate) fn get_path_latency(&self, now: Timestamp) -> Option<Duration> {
        self.survey.get_latency(now)
    }

    /// Returns the shards to probe now: the suspected ones, and one of `selection` as the control.
    pub(crate) fn start_probes(&mut self, now: Timestamp, selection: &Selection) -> Vec<u16> {
        let is_suspected =
            |shard: &Shard| !shard.is_trusted() && !shard.is_unreachable && !shard.is_removed;
        if !self.shards.values().any(is_suspected) {
            return Vec::new();
        }
        let round = now.as_millis() / PROBE_INTERVAL.as_millis();
        let control = (selection.shards).get(round as usize % selection.shards.len().max(1));
        let mut probed = Vec::new();
        for (id, shard) in &mut self.shards {
            let sent_at = shard.evidence.probe_sent_at;
            if (is_suspected(shard) || control == Some(id))
                && sent_at.is_none_or(|sent_at| now >= sent_at + TIMING.response_timeout)
            {
                shard.evidence.probe_sent_at = Some(now);
                probed.push(*id);
            }
        }
        probed
    }

    /// Returns whether a recent probe of a trusted shard took about as long as `latency`, or longer.
    fn is_within_control_latency(&self, now: Timestamp, latency: Duration) -> bool {
        self.shards.values().any(|shard| {
            let (measured_at, max_latency) = shard.evidence.slowest_probe;
            shard.is_trusted()
                && now < measured_at + TIMING.max_backoff
                && latency <= compute_limit(max_latency, TIMING.noise_floor)
        })
    }

    /// Ends the suspicion of shard `id` once its probes have matched the control for long enough.
    pub(crate) fn record_probe_reply(
        &mut self,
        now: Timestamp,
        (id, sent_at): (u16, Timestamp),
        selection: &Selection,
    ) {
        let latency = now.saturating_sub(sent_at);
        let is_noise = self.is_within_control_latency(now, latency);
        let Some(Shard { evidence, .. }) = self.shards.get_mut(&id) else {
            return;
        };
        if (evidence.probe_sent_at.take_if(|known| *known == sent_at)).is_none() {
            return;
        }
        if selection.shards.contains(&id) {
            self.probe_latency.record_sample(latency);
        }
        let Verdict::Suspected { passing_since } = &mut evidence.verdict else {
            let (measured_at, max_latency) = evidence.slowest_probe;
            if latency >= max_latency || now >= measured_at + TIMING.max_backoff {
                evidence.slowest_probe = (now, latency);
            }
            return;
        };
        let has_passed = latency <= compute_limit(self.probe_latency.mean(), TIMING.noise_floor);
        evidence.has_failed_probe = !has_passed;
        // On a busy host, 80 probes in a row rarely pass on any shard.
        if !has_passed && is_noise {
            return;
        }
        *passing_since = has_passed.then(|| passing_since.unwrap_or(sent_at));
        let duration = (evidence.return_backoff).compute_delay(PROBE_INTERVAL, TIMING.max_backoff);
        if passing_since.is_some_and(|since| now >= since + duration) {
            if !std::mem::take(&mut evidence.is_busy) {
                self.has_lost_shard = true;
                tracing::info!(shard = id, "a suspected shard returns");
            }
            evidence.verdict = Verdict::Trusted;
            evidence.returned_at = now;
            evidence.return_backoff.advance();
        }
    }
}

#[cfg(test)]
mod tests;
