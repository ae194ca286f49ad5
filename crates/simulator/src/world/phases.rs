//! The course of a run: faults, healing, required progress and the final checks.

#[cfg(test)]
mod divergence_tests;

use std::{collections::BTreeMap, time::Duration};

use kiroa_protocol::api::{ClusterStatus, Standing};
use kiroa_types::{Hash, NodeId};

use super::{Event, World};
use crate::{
    Fault, LatencyLimit, NodeSet, Phase, Report, Workload,
    checker::get_partition,
    random::millis,
    report::{CheckResult, require},
};

/// The interval between status requests while the cluster recovers.
const STATUS_INTERVAL: Duration = millis(40);
/// The time for which a cluster that lost too many disks is checked for wrong answers.
const REFUSAL_PERIOD: Duration = Duration::from_secs(3);
/// More events in one wait indicate a retry storm.
const MAX_EVENTS_PER_NODE: u64 = 1_000_000;
/// The gauges that are 0 on every node of an idle, healthy cluster.
const IDLE_GAUGES: [&str; 5] = [
    "live_attempts",
    "parked_reads",
    "collected_outputs",
    "staged_versions",
    "replica_lag_blocks",
];

impl World<'_> {
    pub(crate) fn run_phases(mut self) -> Report {
        let violation = self.run_until_violation().err();
        if let Some(violation) = &violation {
            self.trace_line(format_args!("VIOLATION {violation}"));
            self.trace_gauges();
        }
        (0..self.nodes.len()).for_each(|index| self.collect_counters(index));
        let coverage = &mut self.checker.coverage;
        coverage.add_count(
            "check.transaction_inputs",
            self.input_log.lock().checked_count,
        );
        coverage.add_count("check.record_inputs", self.input_log.lock().record_count);
        coverage.add_count("run.events", self.event_count);
        Report {
            violation,
            digest: Hash(self.hasher.finalize().into()),
            simulated_time: self.now,
            headers: self.checker.list_committed_headers(),
            block_latencies: self.block_latencies,
            coverage: self.checker.coverage,
        }
    }

    fn run_until_violation(&mut self) -> CheckResult {
        self.initialize_cluster()?;
        for phase in &self.scenario.phases {
            self.client_interval = phase.client_interval.unwrap_or(self.client_interval);
            self.run_phase(phase)?;
            self.client_interval = self.scenario.client.interval;
            self.heal_faults();
            if self.checker.is_beyond_tolerance {
                self.checker.coverage.count_event("run.beyond_tolerance");
                self.run_for(if self.has_corrupted_frame {
                    millis(200)
                } else {
                    REFUSAL_PERIOD
                })?;
            }
            self.recover_if_necessary()?;
            if self.checker.is_beyond_tolerance {
                return self.checker.check_proposals_absent();
            }
            self.wait_for_commits(2, "after healing")?;
            self.wait_for_recovery()?;
        }
        self.wait_until_idle()?;
        self.checker.coverage.count_event("run.recovered");
        self.checker.check_proposals_absent()
    }

    /// Repeats an interrupted recovery, which must then finish. After too many lost disks the operator
    /// also recovers, but the replicas may have no version to supply.
    fn recover_if_necessary(&mut self) -> CheckResult {
        let is_beyond_tolerance = self.checker.is_beyond_tolerance;
        if self.has_corrupted_frame || !(self.recovery.is_unfinished || is_beyond_tolerance) {
            return Ok(());
        }
        // A flipped bit in a paged segment destroys records, and no other copy may have remained. Such
        // a recovery cannot finish, but it must name the damage and give no wrong state.
        let is_paged = self.scenario.options.replica.storage.memory_bytes < u64::MAX;
        let may_lack_records = is_beyond_tolerance
            && is_paged
            && self.checker.replicas.values().any(|it| it.is_corrupt);
        let (start, timeout) = (self.now, self.scenario.progress_timeout);
        self.start_recovery(NodeSet::All, self.now + Fault::WHOLE_PHASE);
        let has_ended = self.run_until(timeout, |world| {
            let is_refused = world.now > start + millis(200) && world.recovery.plan_error.is_some();
            !world.recovery.is_running() || (is_beyond_tolerance && is_refused)
        })?;
        if may_lack_records {
            self.checker.coverage.count_event(match has_ended {
                true => "recovery.ended_beside_damage",
                false => "recovery.blocked_by_damage",
            });
        }
        require!(
            has_ended || (may_lack_records && self.recovery.is_copy_blocked),
            "progress",
            "a recovery has not finished {timeout:?} after healing: {:?}",
            self.recovery.plan_error
        );
        Ok(())
    }

    fn run_phase(&mut self, phase: &Phase) -> CheckResult {
        self.trace_line(format_args!("a phase starts with {:?}", phase.noise));
        self.network.noise = phase.noise;
        for fault in phase
            .faults
            .iter()
            .filter(|fault| fault.start <= phase.duration)
        {
            self.queue.push_event(
                self.now + fault.start,
                Event::ArmFault(fault.clone().into()),
            );
        }
        self.long_jobs = (phase.long_job_probability, self.now + phase.duration);
        match phase.latency_limit {
            Some(limit) => self.run_within_limit(phase.duration, limit)?,
            None => self.run_for(phase.duration)?,
        }
        if let Some(expected) = phase.expected_problem {
            self.check_problem(expected)?;
        }
        if phase.required_block_count > 0 {
            self.wait_for_commits(phase.required_block_count, "under tolerated faults")?;
            self.checker
                .coverage
                .count_event("check.progress_under_faults");
        }
        Ok(())
    }

    /// Runs for `duration`, and requires every block to be acknowledged within `limit`.
    fn run_within_limit(&mut self, duration: Duration, limit: LatencyLimit) -> CheckResult {
        let (start, end) = (self.now, self.now + duration);
        self.run_for(limit.start)?;
        let mut decision_times = BTreeMap::new();
        while self.now < end {
            let (height, tip) = (self.client.acknowledged_height(), self.client.get_tip());
            let last_height = match limit.is_between_commits {
                true => tip.height.min(height + 1),
                false => tip.height,
            };
            for pending_height in height + 1..=last_height {
                decision_times.entry(pending_height).or_insert(self.now);
            }
            let decided_at = decision_times
                .get(&(height + 1))
                .filter(|_| height < tip.height);
            let deadline = decided_at.map_or(end, |&time| time + limit.max_latency);
            let has_changed =
                self.run_until(deadline.min(end).saturating_sub(self.now), |world| {
                    (world.client.acknowledged_height(), world.client.get_tip()) != (height, tip)
                })?;
            require!(
                has_changed || deadline >= end,
                "cadence",
                "block {} is unacknowledged after {:?}, at {:?} in a phase that started at {start:?}",
                height + 1,
                limit.max_latency,
                self.now
            );
            let acknowledged =
                decision_times.extract_if(..=self.client.acknowledged_height(), |_, _| true);
            self.block_latencies
                .extend(acknowledged.map(|(_, time)| self.now - time));
        }
        self.checker
            .coverage
            .count_event("check.cadence_under_faults");
        Ok(())
    }

    fn check_problem(&mut self, expected: &str) -> CheckResult {
        self.client.status = None;
        self.client.request_status();
        self.send_client_outputs()?;
        self.run_until(STATUS_INTERVAL, |world| world.client.status.is_some())?;
        let problem = (self.client.status.as_ref()).and_then(|status| status.problem.as_ref());
        require!(
            problem.is_some_and(|problem| problem.to_string().contains(expected)),
            "status",
            "the problem is {problem:?}, expected one that contains {expected:?}"
        );
        self.checker.coverage.count_event("check.reported_problem");
        Ok(())
    }

    /// Handles events until `is_done`, and returns `false` if `timeout` passes first.
    fn run_until(
        &mut self,
        timeout: Duration,
        is_done: impl Fn(&Self) -> bool,
    ) -> CheckResult<bool> {
        let deadline = self.now + timeout;
        let max_event_count = self.event_count + MAX_EVENTS_PER_NODE * self.nodes.len() as u64;
        while !is_done(self) {
            if self.now > deadline {
                return Ok(false);
            }
            require!(
                self.event_count < max_event_count,
                "bounds",
                "more than {MAX_EVENTS_PER_NODE} events for each node within {timeout:?}"
            );
            match self.handle_next_event() {
                // A frame that lies can cause wrong results; the run continues to look for a panic.
                Err(violation)
                    if self.has_corrupted_frame
                        && !["P5", "encoding"].contains(&violation.rule) => {}
                result => result?,
            }
        }
        Ok(true)
    }

    fn run_for(&mut self, duration: Duration) -> CheckResult {
        self.run_until(duration, |_| false).map(drop)
    }

    fn count_fixed_blocks(&self) -> Option<u64> {
        match &self.scenario.workload {
            Workload::Fixed { blocks, .. } => Some(blocks.len() as u64),
            Workload::Generated(_) => None,
        }
    }

    fn wait_for_height(&mut self, height: u64, circumstance: &str) -> CheckResult {
        let timeout = self.scenario.progress_timeout;
        while self.client.acknowledged_height() < height {
            let previous_height = self.client.acknowledged_height();
            let has_advanced = self.run_until(timeout, |world| {
                world.client.acknowledged_height() > previous_height
            })?;
            require!(
                has_advanced,
                "progress",
                "no block is acknowledged for {timeout:?} {circumstance}, at height {previous_height}"
            );
        }
        Ok(())
    }

    fn wait_for_commits(&mut self, block_count: u64, circumstance: &str) -> CheckResult {
        let height = self.checker.get_committed_version().height + block_count;
        self.wait_for_height(
            height.min(self.count_fixed_blocks().unwrap_or(u64::MAX)),
            circumstance,
        )
    }

    fn count_shards_of_common_build(&self) -> usize {
        let shards = self
            .get_latest_revision()
            .members
            .shards
            .iter()
            .copied()
            .map(NodeId::Shard);
        let is_outdated =
            |shard| (self.nodes.iter()).any(|it| it.id == shard && it.has_outdated_rules);
        let mut builds =
            Vec::from_iter(shards.map(|it| (self.get_shard_build(it), is_outdated(it))));
        builds.sort_unstable();
        builds
            .chunk_by(PartialEq::eq)
            .map(<[_]>::len)
            .max()
            .unwrap_or(0)
    }

    /// Returns whether the partition's durable record has the target, whose replicas are verified and
    /// current.
    fn has_reached_target(&self, partition: u16, status: &ClusterStatus, min_height: u64) -> bool {
        let target = &self.get_latest_revision().members.targets[usize::from(partition)];
        let record = self
            .checker
            .get_durable_record(self.get_latest_revision().get_partition_id(partition));
        let is_current = |&replica: &u16| {
            let node = NodeId::State { partition, replica };
            let summary = status.replicas.iter().find(|it| it.node == node);
            self.checker.replicas[&node].is_verified
                && summary.is_some_and(|it| {
                    it.standing == Some(Standing::Voting) && it.durable_height >= min_height
                })
        };
        record.set == target.set
            && record.next_set.is_none()
            && target.set.voters.iter().all(is_current)
    }

    /// Returns whether every change is complete, and every shard of the most common build receives
    /// work.
    fn is_recovered(&self, min_height: u64) -> bool {
        let is_status_healthy = self.client.status.as_ref().is_some_and(|status| {
            let mut partitions = 0..self.get_latest_revision().members.targets.len() as u16;
            status.problem.is_none()
                && self.are_targets_reached(status)
                && status.usable_shards.len() == self.count_shards_of_common_build()
                && partitions
                    .all(|partition| self.has_reached_target(partition, status, min_height))
        });
        is_status_healthy
            && !self.get_latest_revision().is_change_pending()
            && self.nodes.iter().all(|node| node.disk_error.is_none())
    }

    /// The client's load continues for the first second, then stops: recovery must not depend on it.
    /// Like every client, it still completes the heights that it has submitted.
    fn wait_for_recovery(&mut self) -> CheckResult {
        let (start, min_height) = (self.now, self.client.acknowledged_height());
        let timeout = self.scenario.progress_timeout;
        self.client.status = None;
        while !self.is_recovered(min_height) {
            require!(
                self.now < start + timeout,
                "progress",
                "the cluster has not recovered {timeout:?} after healing: {:?}",
                self.client.status
            );
            if self.now > start + Duration::from_secs(1) {
                self.client.max_height = self.client.submitted_height;
                if self.client.is_stalled_above_tip() {
                    (self.checker.coverage).count_event("client.stall_above_tip_without_load");
                }
            }
            self.client.request_status();
            self.send_client_outputs()?;
            self.run_until(STATUS_INTERVAL, |world| world.is_recovered(min_height))?;
        }
        self.client.max_height = u64::MAX;
        Ok(())
    }

    fn find_busy_gauge(&self) -> Option<String> {
        self.nodes.iter().find_map(|node| {
            if let Some(id) = node.requests.keys().next() {
                return Some(format!("{} has not answered request {id}", node.id));
            }
            let metrics = node.process.as_ref()?.collect_metrics();
            let get_limit = |name| match (name, node.id) {
                // Only a leader may remove a logged block, and none leads a replica outside the record.
                ("staged_versions", NodeId::State { replica, .. })
                    if !self
                        .checker
                        .get_durable_record(get_partition(node.id))
                        .is_member(replica) =>
                {
                    metrics.sum_values("durable_height") - metrics.sum_values("committed_height")
                }
                _ => 0,
            };
            let name = IDLE_GAUGES
                .into_iter()
                .find(|&name| metrics.sum_values(name) > get_limit(name))?;
            Some(format!(
                "{} has {name} = {}",
                node.id,
                metrics.sum_values(name)
            ))
        })
    }

    /// Commits the remaining blocks, then checks that every request is answered and every queue drains.
    fn wait_until_idle(&mut self) -> CheckResult {
        self.wait_for_height(self.count_fixed_blocks().unwrap_or(0), "after healing")?;
        while self.client.acknowledged_height()
            < self
                .client
                .submitted_height
                .max(self.client.get_tip().height)
        {
            self.client.max_height = self.client.submitted_height;
            self.wait_for_height(self.client.acknowledged_height() + 1, "at the end")?;
        }
        self.client.abandon_proposals();
        self.send_client_outputs()?;
        self.is_client_stopped = true;
        let timeout = self.scenario.progress_timeout;
        let deadline = self.now + timeout;
        while let Some(description) = self.find_busy_gauge() {
            require!(
                self.now < deadline,
                "bounds",
                "after {timeout:?} without load, {description}"
            );
            self.run_for(millis(50))?;
        }
        Ok(())
    }
}
