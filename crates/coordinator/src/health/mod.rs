//! Which shards receive work, and which replicas receive reads.

mod connectivity;
mod read_shares;

use std::collections::BTreeMap;

use kiroa_protocol::{Build, ShardStatus, Timestamp, api::ApiError, get_epoch_owner};
use kiroa_types::{BuildId, NodeId};

use self::{connectivity::select_connected, read_shares::divide_slices};
use crate::{
    CoordinatorOptions,
    detector::{FailureDetector, PeerState, SampleHistory},
    replicas::{Partition, Replica, Replicas, get_durable_height},
};

/// A paged replica receives reads while it is at most this many blocks behind its peers. Being the
/// last of them does not exclude it, since it may have the only fast disk.
const MAX_READER_LAG_BLOCKS: u64 = 2;

/// What a shard and `cluster.toml` say about it.
#[derive(Default)]
struct Shard {
    /// Whether it left the cluster. It finishes its slices and gets no others.
    is_removed: bool,
    /// `None` until a shard that joined a running cluster has reported.
    build: Option<Build>,
    /// Its latest status in this epoch.
    status: Option<ShardStatus>,
    /// Whether `status` shows no path to a majority of some partition.
    is_cut_off: bool,
}

impl Shard {
    fn lacks_coordinator(&self) -> bool {
        let status = self.status.as_ref();
        status.is_some_and(|status| status.unreachable.contains(&get_epoch_owner(status.epoch)))
    }

    fn list_unreachable(&self) -> &[NodeId] {
        self.status
            .as_ref()
            .map_or(&[], |status| &status.unreachable)
    }

    /// Returns whether it has reported that it does not know of shard `id` yet.
    fn lacks_member(&self, id: u16) -> bool {
        let count = self
            .status
            .as_ref()
            .and_then(|status| status.shard_id_count);
        count.is_some_and(|count| id >= count)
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
    /// Whether each replica was outside the majorities that committed the last blocks.
    replica_lags: BTreeMap<NodeId, SampleHistory>,
    detector: FailureDetector,
    has_lost_shard: bool,
}

impl Health {
    pub(crate) fn new(build: Build, shard_count: u16, options: &CoordinatorOptions) -> Self {
        let mut health = Self {
            build,
            shards: BTreeMap::new(),
            replica_lags: BTreeMap::new(),
            detector: FailureDetector::new(options.backup_burst_bytes),
            has_lost_shard: false,
        };
        health.set_members(&Vec::from_iter(0..shard_count), false);
        health
    }

    /// Replaces the shard set. While `is_leading`, a new member gets work only once it reports.
    pub(crate) fn set_members(&mut self, members: &[u16], is_leading: bool) {
        for &id in members {
            self.detector.add_peer(id);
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
        self.detector.clear_samples();
        for shard in self.shards.values_mut() {
            (shard.status, shard.is_cut_off) = (None, false);
        }
    }

    pub(crate) fn detector(&self) -> &FailureDetector {
        &self.detector
    }

    pub(crate) fn detector_mut(&mut self) -> &mut FailureDetector {
        &mut self.detector
    }

    pub(crate) fn iter_members(&self) -> impl Iterator<Item = u16> {
        let members = self.shards.iter().filter(|(_, shard)| !shard.is_removed);
        members.map(|(&id, _)| id)
    }

    fn is_reachable(&self, id: u16) -> bool {
        self.detector.get_state(id) != PeerState::Unreachable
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
        self.is_reachable(id) && !self.shards[&id].lacks_coordinator()
    }

    /// Returns whether shard `id` can execute slices of `build`, however slowly.
    pub(crate) fn can_execute(&self, id: u16, build: BuildId) -> bool {
        self.is_reachable(id)
            && self.shards[&id]
                .build
                .as_ref()
                .is_some_and(|own| own.id == build)
    }

    /// Returns whether shard `id` is outside `selection`, and a path that a slice needs is missing
    /// or slow.
    pub(crate) fn is_disconnected(&self, id: u16, selection: &Selection) -> bool {
        let lacks_path = |sender: u16, receiver: u16| {
            (self.shards.get(&sender))
                .is_some_and(|shard| shard.list_unreachable().contains(&NodeId::Shard(receiver)))
        };
        !selection.shards.contains(&id)
            && (self.detector.is_confirmed_slow(id)
                || self.shards.get(&id).is_some_and(|shard| shard.is_cut_off)
                || (selection.shards.iter()).any(|&it| lacks_path(id, it) || lacks_path(it, id)))
    }

    /// Returns the latest status of shard `id` in this epoch.
    pub(crate) fn get_status(&self, id: u16) -> Option<&ShardStatus> {
        self.shards.get(&id)?.status.as_ref()
    }

    /// Returns the revision of the `cluster.toml` of shard `id`; 0 until it reports in this epoch.
    pub(crate) fn get_config_revision(&self, id: u16) -> u64 {
        self.get_status(id).map_or(0, |it| it.config_revision)
    }

    /// Returns whether a shard may have left the selection since the last call.
    pub(crate) fn take_shard_loss(&mut self) -> bool {
        std::mem::take(&mut self.has_lost_shard) | self.detector.take_change()
    }

    /// Records a status of the current epoch, unless a newer one is known.
    pub(crate) fn record_status(&mut self, id: u16, status: ShardStatus, replicas: &Replicas) {
        let Some(shard) = self.shards.get_mut(&id) else {
            return;
        };
        let known = shard.status.as_ref();
        if known.is_none_or(|known| status.revision >= known.revision) {
            self.has_lost_shard |=
                shard.build.as_ref() != Some(&status.build) || !status.unreachable.is_empty();
            shard.is_cut_off = !status.unreachable.is_empty()
                && !replicas.has_all_majorities(|replica| {
                    replica.is_reachable() && !status.unreachable.contains(&replica.node())
                });
            shard.build = Some(status.build.clone());
            shard.status = Some(status);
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

    /// Lists the replicas of each partition that should receive the reads of the `slice_count` slices
    /// at `height`.
    pub(crate) fn list_read_replicas(
        &self,
        now: Timestamp,
        epoch: u64,
        replicas: &Replicas,
        height: u64,
        slice_count: usize,
    ) -> Vec<Vec<u16>> {
        let is_prompt = |replica: &Replica| {
            let lags = self.replica_lags.get(&replica.node());
            replica.is_usable(now, epoch) && !lags.is_some_and(|lags| lags.is_slow())
        };
        let list_indexes = |partition: &Partition| {
            let usable = partition
                .iter_voters()
                .filter(|it| it.is_usable(now, epoch));
            let statuses = Vec::from_iter(usable.filter_map(|it| Some((it.index(), it.status()?))));
            if statuses.iter().any(|(_, status)| status.read_rate > 0) {
                let heights = statuses
                    .iter()
                    .map(|(_, status)| get_durable_height(status));
                let min_height = heights
                    .fold(0, u64::max)
                    .saturating_sub(MAX_READER_LAG_BLOCKS);
                let current = statuses
                    .iter()
                    .filter(|it| get_durable_height(it.1) >= min_height);
                let rates =
                    Vec::from_iter(current.map(|(index, status)| (*index, status.read_rate)));
                return divide_slices(&rates, height, slice_count);
            }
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

    /// Returns whether `build` has this coordinator's rules for every block up to `height`. The
    /// state, and so the result of a block, depends on all of them (P1).
    pub(crate) fn has_chain_rules(&self, build: &Build, height: u64) -> bool {
        (build.rules.check_against(&self.build.rules, height)).is_ok()
    }

    /// Selects among the reachable shards that have the rules up to `height`. Each of these steps
    /// leaves at least one: paths to the coordinator and the state service, no suspicion or else no
    /// late probes, the most common build (one block's output comes from one build), and paths to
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
            .filter(|&(&id, shard)| self.is_reachable(id) && !shard.is_removed)
            .filter_map(|(&id, shard)| Some((id, shard.build.as_ref()?, shard)))
            .filter(|(_, build, _)| self.has_chain_rules(build, height))
            .collect();
        let preferences: [Preference<'_>; 3] = [
            &|_, shard| !shard.is_cut_off && !shard.lacks_coordinator(),
            &|id, _| self.detector.get_state(id) == PeerState::Healthy,
            &|id, _| !self.detector.is_confirmed_slow(id),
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

    /// Lists the shards of `selection`, and those that it omits only while their queue is long.
    /// Under a backlog some shard nearly always is such a one, which is no fault.
    pub(crate) fn list_usable_shards(&self, selection: &Selection) -> Vec<u16> {
        let is_usable = |&id: &u16| {
            selection.shards.contains(&id)
                || (self.detector.is_busy(id)
                    && self.can_execute(id, selection.build)
                    && !self.is_disconnected(id, selection))
        };
        self.iter_members().filter(is_usable).collect()
    }

    /// Returns why no shard can execute the block at `height`.
    pub(crate) fn find_problem(&self, height: u64) -> Option<ApiError> {
        let rules_version = self.build.rules.get_version(height);
        let reachable = self.iter_members().filter(|&id| self.is_reachable(id));
        let mut builds = reachable
            .filter_map(|id| self.shards[&id].build.as_ref())
            .peekable();
        if builds.peek().is_none() {
            return Some(ApiError::NoUsableShard);
        }
        let error = ApiError::RulesUnavailable {
            height,
            rules_version,
        };
        (!builds.any(|build| self.has_chain_rules(build, height))).then_some(error)
    }
}

#[cfg(test)]
mod tests;
