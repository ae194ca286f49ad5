//! The children of a split, until the leader seals their parents. See `journal/split.md`.
//!
//! An active leader gives the children pending records, so they copy their halves of each committed
//! block. Once all have caught up, it pauses commits and issues one more pending record, which
//! needs the last committed block. When every child has synced that record, the children are a
//! complete cluster at that block, and the parents can be sealed.
//!
//! Children that do not gain on the load get a throttle: blocks then commit at half the rate at
//! which they fetched them in the previous measurement, until the pause is as short as it can be.

use std::{collections::BTreeMap, time::Duration};

use kiroa_protocol::{Backoff, ReplicaStatus, Timestamp};
use kiroa_types::{Header, LayoutPhase, MembershipRecord, RecordPosition};

use crate::{
    heartbeats::Heartbeats,
    replicas::{Partition, Replica, Replicas, get_durable_height},
    timing::TIMING,
};

/// A throttled measurement, or the pause after it, ends at this multiple of the expected lag.
const MAX_LAG_GROWTH: u32 = 3;
/// Bound on the round trips in which a responsive child gets a heartbeat, a block and its record.
const MAX_LINK_LAG: Duration = TIMING.response_timeout.saturating_mul(4);

/// The state of an active leader, as a step of the split needs it.
pub(crate) struct SplitContext<'a> {
    pub(crate) now: Timestamp,
    pub(crate) epoch: u64,
    pub(crate) committed: &'a Header,
    /// Whether the leader and its shards could continue in the next layout.
    pub(crate) can_seal: bool,
    pub(crate) heartbeats: &'a mut Heartbeats,
}

#[derive(Clone, Copy)]
enum Step {
    /// The next measurement begins after this time, once every child is verified.
    Idle { until: Timestamp },
    /// The time since `since` that the children need to reach `height` predicts the pause.
    /// The last of them then lacked `block_count` blocks.
    Measuring {
        since: Timestamp,
        height: u64,
        block_count: u64,
    },
    /// No block commits until the seal or `deadline`.
    Paused { deadline: Timestamp },
}

pub(crate) struct Split {
    children: Replicas,
    step: Step,
    /// Lengthens the permitted pause each time that the children cannot keep within it.
    backoff: Backoff,
    /// The result of the previous measurement.
    previous_lag: Duration,
    /// While commits are throttled, the time for one block in the previous measurement.
    block_time: Option<Duration>,
    /// Whether a majority of every child has finished this measurement within the response timeout.
    is_majority_prompt: bool,
    /// The revision of each shard's `cluster.toml`.
    shard_revisions: BTreeMap<u16, u64>,
}

impl Split {
    pub(crate) fn new(children: Replicas) -> Self {
        Self {
            children,
            step: Step::Idle {
                until: Timestamp::ZERO,
            },
            backoff: Backoff::default(),
            previous_lag: Duration::MAX,
            block_time: None,
            is_majority_prompt: false,
            shard_revisions: BTreeMap::new(),
        }
    }

    pub(crate) fn children(&self) -> &Replicas {
        &self.children
    }

    pub(crate) fn children_mut(&mut self) -> &mut Replicas {
        &mut self.children
    }

    /// Returns the children as the layout that starts at `origin`.
    pub(crate) fn into_layout(mut self, origin: RecordPosition) -> Replicas {
        self.children.set_origin(origin);
        self.children
    }

    /// Returns the highest height that may commit at `now`.
    pub(crate) fn get_max_height(&self, now: Timestamp) -> u64 {
        match (self.step, self.block_time) {
            (Step::Paused { .. }, _) => 0,
            (Step::Measuring { since, height, .. }, Some(block_time)) => {
                height.saturating_add((now - since).div_duration_f64(2 * block_time) as u64)
            }
            _ => u64::MAX,
        }
    }

    /// Ends a pause or a measurement, and begins no other before `until`.
    pub(crate) fn postpone_seal(&mut self, until: Timestamp) {
        self.step = Step::Idle { until };
        (self.previous_lag, self.block_time) = (Duration::MAX, None);
    }

    pub(crate) fn record_shard_revision(&mut self, shard: u16, config_revision: u64) {
        self.shard_revisions.insert(shard, config_revision);
    }

    /// Returns whether `shard` has the addresses of the children.
    pub(crate) fn is_shard_current(&self, shard: u16) -> bool {
        let revision = self.shard_revisions.get(&shard);
        revision.is_some_and(|&revision| revision >= self.children.config_revision())
    }

    /// Returns the origin of the children's layout if one of them has a record of its own epochs.
    pub(crate) fn find_reported_origin(&self) -> Option<RecordPosition> {
        let get_origin = |replica: &Replica| match replica.status()?.record.as_ref()?.phase {
            LayoutPhase::Serving { origin } => Some(origin),
            LayoutPhase::Pending | LayoutPhase::Sealed { .. } => None,
        };
        self.children.iter().find_map(get_origin)
    }

    /// Takes the next step, and returns the children's origin once the parents may be sealed.
    pub(crate) fn advance(&mut self, context: &mut SplitContext<'_>) -> Option<RecordPosition> {
        let now = context.now;
        let record = self.children.get_first_partition().record();
        if (record.epoch, record.config_revision)
            != (context.epoch, self.children.config_revision())
        {
            self.issue_records(context);
            self.postpone_seal(now);
        }
        // With every voter, the children tolerate as many faults as their parents from the start.
        // A stall is no rate, so it ends a measurement, a throttle or a pause.
        if !context.can_seal || !self.holds_for_all(context, |status| !status.is_stalled) {
            self.postpone_seal(now + TIMING.heartbeat_interval);
        }
        if let Step::Measuring { since, height, .. } = self.step
            && now - since <= TIMING.response_timeout
        {
            let has_block = |it: &Replica| it.status().map_or(0, get_durable_height) >= height;
            self.is_majority_prompt = self.children.has_all_majorities(has_block);
        }
        match self.step {
            Step::Idle { until } if now >= until => self.start_measurement(context),
            Step::Measuring {
                since,
                height,
                block_count,
            } if self.holds_for_all(context, |status| get_durable_height(status) >= height) => {
                self.finish_measurement(now - since, block_count, context)
            }
            // A child that has stopped advancing must not hold the commits.
            Step::Measuring {
                since, block_count, ..
            } if self.block_time.is_some_and(|block_time| {
                let expected_lag = block_time
                    .mul_f64(block_count as f64)
                    .max(self.previous_lag);
                now - since > expected_lag * MAX_LAG_GROWTH
            }) =>
            {
                self.postpone_seal(now)
            }
            Step::Paused { deadline } => return self.poll_origin(deadline, context),
            Step::Idle { .. } | Step::Measuring { .. } => {}
        }
        None
    }

    /// Returns whether every voter of the children is verified and responsive, and has `predicate`.
    fn holds_for_all(
        &self,
        context: &SplitContext<'_>,
        predicate: impl Fn(&ReplicaStatus) -> bool,
    ) -> bool {
        self.children.iter_members().all(|replica| {
            replica.is_usable(context.now, context.epoch)
                && replica.status().is_some_and(&predicate)
        })
    }

    /// Gives each child its target as a pending record. All have one position.
    fn issue_records(&mut self, context: &mut SplitContext<'_>) {
        let previous = self.children.get_first_partition().record().get_position();
        let sequence = match previous.epoch == context.epoch {
            true => previous.sequence + 1,
            false => 0,
        };
        let config_revision = self.children.config_revision();
        for partition in self.children.partitions_mut() {
            let (height, set) = (
                context.committed.version.height,
                partition.target().set.clone(),
            );
            partition.set_record(MembershipRecord {
                sequence,
                config_revision,
                phase: LayoutPhase::Pending,
                ..MembershipRecord::new(context.epoch, height, set)
            });
        }
        context.heartbeats.request_round(context.now);
    }

    fn get_max_pause(&self) -> Duration {
        self.backoff
            .compute_delay(TIMING.max_voter_lag, TIMING.response_timeout)
    }

    fn start_measurement(&mut self, context: &SplitContext<'_>) {
        let height = context.committed.version.height;
        let heights = self.children.iter_members().filter_map(Replica::status);
        let lowest_height = heights.map(get_durable_height).min().unwrap_or(height);
        self.is_majority_prompt = false;
        self.step = Step::Measuring {
            since: context.now,
            height,
            block_count: height.saturating_sub(lowest_height),
        };
    }

    /// Pauses commits if the `lag` in which the children have fetched `block_count` blocks permits, or
    /// else measures it again.
    fn finish_measurement(
        &mut self,
        lag: Duration,
        block_count: u64,
        context: &mut SplitContext<'_>,
    ) {
        let previous_lag = std::mem::replace(&mut self.previous_lag, lag);
        // A lag that half the load does not shorten is that of the children's links or of one block.
        let is_lag_minimal = self.block_time.is_some()
            && (block_count <= 1 || (lag <= MAX_LINK_LAG && lag > previous_lag * 3 / 4));
        if is_lag_minimal {
            return self.pause_commits(lag * MAX_LAG_GROWTH, context);
        }
        if lag <= self.get_max_pause() {
            return self.pause_commits(self.get_max_pause(), context);
        }
        // Children that still gain on the load will need neither a longer pause nor a throttle.
        // A slow minority is a fault, which must delay no block.
        let is_overloaded = lag > TIMING.response_timeout && !self.is_majority_prompt;
        if self.block_time.is_some() || (lag >= previous_lag && is_overloaded) {
            tracing::warn!(
                ?lag,
                block_count,
                "throttling commits until the new partitions have caught up"
            );
            self.block_time = Some(lag.div_f64(block_count.max(1) as f64));
            return self.start_measurement(context);
        }
        if lag >= previous_lag {
            self.backoff.advance();
        }
        self.step = Step::Idle { until: context.now };
    }

    fn pause_commits(&mut self, timeout: Duration, context: &mut SplitContext<'_>) {
        tracing::info!(committed = %context.committed.version, "pausing commits for the split");
        self.issue_records(context);
        let deadline = context.now + timeout.max(self.get_max_pause());
        self.step = Step::Paused { deadline };
    }

    /// Returns the position of the records once every child has synced its own, with the state of the
    /// last commit. Resumes commits after `deadline`.
    fn poll_origin(
        &mut self,
        deadline: Timestamp,
        context: &mut SplitContext<'_>,
    ) -> Option<RecordPosition> {
        let record = self.children.get_first_partition().record();
        assert_eq!(
            record.required_height, context.committed.version.height,
            "a block has committed during the pause"
        );
        let origin = record.get_position();
        let is_synced = |status: &ReplicaStatus| {
            status.record.as_ref().map(MembershipRecord::get_position) == Some(origin)
        };
        if self.holds_for_all(context, is_synced) {
            if self.has_state_of(context.committed) {
                return Some(origin);
            }
            tracing::error!(
                committed = %context.committed.version,
                "the new partitions' roots do not match the state root; move their replicas"
            );
        } else if context.now < deadline {
            context.heartbeats.schedule_round(deadline);
            return None;
        }
        tracing::warn!("resuming commits, because the new partitions are not ready");
        self.backoff.advance();
        self.postpone_seal(context.now + TIMING.response_timeout);
        None
    }

    /// Returns whether the replicas of each child agree on a root, and those give that of `header`
    /// (P1). A copy from a parent is not always checked against a root on its way.
    fn has_state_of(&self, header: &Header) -> bool {
        let find_root = |partition: &Partition| {
            let mut roots = partition.members().iter().map(|replica| {
                let status = replica
                    .status()
                    .filter(|it| it.headers.last() == Some(header));
                status.map(|status| status.committed_root)
            });
            let first = roots.next()?;
            first.filter(|_| roots.all(|root| root == first))
        };
        let roots: Option<Vec<_>> = self.children.iter_partitions().map(find_root).collect();
        roots.is_some_and(|roots| kiroa_trie::fold_roots(&roots) == Ok(header.state_root))
    }
}
