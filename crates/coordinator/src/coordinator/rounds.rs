//! The heartbeats and probes that a coordinator sends, and the latency that they report.

use std::{collections::BTreeSet, time::Duration};

use kiroa_protocol::{
    Leadership, LiveAttempts, Message, Outbox, PathProbe, Phase, Probe, ReplicaHeartbeat,
    SLOW_LEADER_LATENCY,
};
use kiroa_types::NodeId;

use super::Coordinator;
use crate::{
    health::{PROBE_INTERVAL, Selection, compute_limit},
    load::is_overloaded,
    membership::is_removal_durable,
    replicas::{Partition, Replica, get_watermark},
    timing::TIMING,
};

/// Bound on the links between shards that the path probes of several idle shards visit. More would
/// themselves make further paths slow.
const MAX_PROBED_LINKS: usize = 128;

impl Coordinator {
    /// Sends the round that is due, or else the live attempts to the replicas if they need them.
    pub(super) fn send_heartbeats(&mut self, outbox: &mut Outbox<Self>) {
        let is_round = self.heartbeats.start_due_round(self.now);
        if !self.heartbeats.start_due_update(self.now, is_round) && !is_round {
            return;
        }
        if is_round && self.election.is_active() {
            let is_impaired = self.is_impaired();
            let (election, context) = &mut self.borrow_election();
            election.update_lease(context, is_impaired);
        }
        let id = self.heartbeats.issue_id(self.now);
        let requested_receipts = is_round
            .then(|| self.commits.take_receipt_request(self.now))
            .flatten();
        let committed = self.commits.history().committed().version;
        let latency = self.report_latency(is_round);
        let live_attempts =
            (self.led_epoch).map(|_| self.pipeline.publish_live_attempts(committed).clone());
        for partition in self.replicas.iter_partitions() {
            for replica in partition.replicas() {
                let leadership = live_attempts
                    .as_ref()
                    .and_then(|it| self.create_leadership(partition, replica, it));
                let phase = match leadership {
                    Some(leadership) => Phase::Lead(Leadership {
                        is_status_requested: is_round,
                        requested_receipts,
                        ..leadership
                    }),
                    None if self.election.is_candidate() => Phase::Elect {
                        epoch: self.election.epoch(),
                    },
                    None if is_round => Phase::Probe {
                        committed_height: committed.height,
                    },
                    None => continue,
                };
                let heartbeat = Message::ReplicaHeartbeat(ReplicaHeartbeat { id, phase, latency });
                outbox.send_message(replica.node(), heartbeat);
            }
        }
        for node in self.election.poll_height_recipients(self.now) {
            outbox.send_message(node, Message::HeightRequest(id));
        }
        let polled_shards = is_round.then(|| self.pipeline.take_polled_shards());
        let polled_shards = polled_shards.unwrap_or_default();
        if live_attempts.is_some() {
            self.send_shard_heartbeats(&polled_shards, outbox);
        }
        if is_round {
            self.send_path_probes(!polled_shards.is_empty(), outbox);
        }
    }

    /// Returns what this leader announces to `replica`, unless that has no part in `partition`.
    fn create_leadership(
        &self,
        partition: &Partition,
        replica: &Replica,
        live_attempts: &LiveAttempts,
    ) -> Option<Leadership> {
        let is_removed =
            is_removal_durable(partition, replica.index(), self.replicas.config_revision());
        if !is_removed && !partition.record().is_member(replica.index()) {
            return None;
        }
        let history = self.commits.history();
        let headers = history.list_headers_after(replica.status().map_or(0, get_watermark));
        Some(Leadership {
            start: self.election.get_start()?,
            best_log_epoch: self.election.get_best_log_epoch(partition.index()),
            adopted_builds: self.election.list_adopted_builds(partition),
            committed_roots: history.list_roots(partition.index(), &headers),
            headers,
            record: partition.record().clone(),
            is_removed,
            rules: self.rules_fence.rules().clone(),
            admitted_incarnation: self.election.admissions().get_incarnation(replica),
            is_status_requested: false,
            requested_receipts: None,
            is_lease_withheld: self.election.is_lease_withheld(),
            live_attempts: live_attempts.clone(),
        })
    }

    /// Sends a heartbeat to the `polled_shards`, and to all others if their interval has passed.
    fn send_shard_heartbeats(&mut self, polled_shards: &BTreeSet<u16>, outbox: &mut Outbox<Self>) {
        for &shard in polled_shards {
            self.send_shard_heartbeat(shard, true, outbox);
        }
        if self.now < self.next_shard_heartbeat {
            return;
        }
        self.next_shard_heartbeat = self.now + PROBE_INTERVAL + self.load.compute_overload_margin();
        if !is_overloaded(self.load.get_lag(self.now)) {
            self.health.compare_controls(self.now);
        }
        let selection = self.select_shards();
        for shard in (self.health.iter_members()).filter(|it| !polled_shards.contains(it)) {
            // Shards that get no work report in every round, so that they can return.
            let needs_status =
                !selection.shards.contains(&shard) || self.health.needs_status(shard);
            self.send_shard_heartbeat(shard, needs_status, outbox);
        }
        for shard in self.health.start_probes(self.now, &selection) {
            let probe = Probe {
                sent_at: self.now,
                padding: vec![0; self.options.probe_bytes].into(),
            };
            outbox.send_message(NodeId::Shard(shard), Message::Probe(probe));
        }
    }

    fn send_shard_heartbeat(
        &self,
        shard: u16,
        is_status_requested: bool,
        outbox: &mut Outbox<Self>,
    ) {
        let heartbeat = Message::ShardHeartbeat {
            partitions: self.replicas.list_output_recipients(self.now),
            live_attempts: self.pipeline.create_shard_live_attempts(shard),
            is_status_requested,
        };
        outbox.send_message(NodeId::Shard(shard), heartbeat);
    }

    /// A leader rates the shards. A standby only measures itself, once the leader seems slower.
    fn send_path_probes(&mut self, is_poll: bool, outbox: &mut Outbox<Self>) {
        let leader_latency = self.election.find_leader_latency(self.now, &self.replicas);
        if self.election.is_standby()
            && leader_latency
                <= compute_limit(self.load.compute_round_latency(), TIMING.noise_floor)
        {
            return;
        }
        let lag = self.load.get_lag(self.now);
        let tolerance =
            (!is_overloaded(lag) && !self.is_saturated()).then_some(TIMING.noise_floor + lag * 2);
        let (selection, is_quiet) = (self.select_shards(), self.load.is_quiet(self.now));
        let peers = self.select_probe_peers(&selection);
        for shard in self
            .health
            .start_path_probes(self.now, (tolerance, is_quiet), is_poll)
        {
            // A shard without work may have lost it for a slow link to one with work.
            let needs_peers = tolerance.is_some()
                && !self.election.is_standby()
                && !selection.shards.contains(&shard);
            let probe = PathProbe {
                sent_at: self.now,
                padding: vec![0; self.options.probe_bytes / 2].into(),
                peers: Vec::from_iter(peers.iter().copied().filter(|_| needs_peers)),
                is_reply: false,
            };
            outbox.send_message(NodeId::Shard(shard), Message::PathProbe(probe));
        }
    }

    /// Returns the shards that the path probe of a shard outside `selection` visits.
    fn select_probe_peers<'a>(&self, selection: &'a Selection) -> &'a [u16] {
        let idle_count =
            (self.health.iter_reachable_members().count()).saturating_sub(selection.shards.len());
        match idle_count == 1 || idle_count * selection.shards.len() <= MAX_PROBED_LINKS {
            true => &selection.shards,
            false => &[],
        }
    }

    /// Returns the latency to report in heartbeats. A leader that is saturated, or idle as at
    /// its start, reports only a late round. One that executes blocks at a high rate reports nothing:
    /// that load would delay any successor as much.
    fn report_latency(&mut self, is_round: bool) -> Duration {
        let answer_latency = self.replicas.measure_answer_latency(self.now);
        // An update is sent when an input arrives, so it samples no timer's lateness.
        if is_round {
            (self.load).record_round(self.now, answer_latency, self.pipeline.executed_bytes());
        }
        (self.replicas).extend_response_window(self.load.compute_overload_margin() * 4);
        let is_productive = self.load.recent_bytes() > self.options.backup_burst_bytes;
        let late_latency = Some(answer_latency + TIMING.heartbeat_interval)
            .filter(|&it| it > SLOW_LEADER_LATENCY && !is_productive);
        let is_comparable = self.load.recent_bytes() > 0 && !self.is_saturated();
        let latency = self.measure_latency().min(SLOW_LEADER_LATENCY) * is_comparable.into();
        let latency = latency.max(late_latency.unwrap_or_default());
        self.election.record_latency(self.now, latency);
        latency
    }

    /// Returns the time that this node's exchanges with the replicas and the fastest shard take.
    pub(super) fn measure_latency(&self) -> Duration {
        let path_latency = self.health.get_path_latency(self.now).unwrap_or_default();
        path_latency.max(self.load.compute_round_latency())
    }

    /// Returns whether so much data is in flight that its queues may delay any message.
    fn is_saturated(&self) -> bool {
        let pending = self.pipeline.sessions().iter_final();
        let pending_bytes: usize = pending.map(|session| session.byte_count()).sum();
        pending_bytes + self.load.recent_bytes() > self.options.backup_burst_bytes
    }

    /// Returns whether heartbeats may still reach the replicas although no block can commit.
    fn is_impaired(&self) -> bool {
        let is_connected = |shard| self.health.is_connected(shard);
        !self.select_shards().shards.into_iter().any(is_connected)
            || !(self.replicas).has_all_majorities(|it| it.get_recent_status(self.now).is_some())
            || self.pipeline.measure_planning(self.now) > 2 * TIMING.response_timeout
            // Another coordinator may reach a shard whose jobs do finish.
            || (!self.health.iter_members().all(is_connected) && !is_overloaded(self.load.get_lag(self.now)) && self.find_stall().is_some())
    }
}

#[cfg(test)]
mod tests {
    use kiroa_protocol::{Build, Timestamp};

    use super::*;
    use crate::{
        CoordinatorOptions,
        test_support::{create_genesis, create_replicas, create_topology},
    };

    fn create_standby() -> Coordinator {
        let (build, options) = (Build::default(), CoordinatorOptions::default());
        Coordinator::new(create_topology(), 1, create_genesis(), 1, build, options)
    }

    #[test]
    fn path_probes_of_several_idle_shards_visit_at_most_128_links() {
        let peer_counts =
            [(66, 2), (67, 2), (64, 32), (200, 1)].map(|(shard_count, idle_count)| {
                let mut coordinator = create_standby();
                (coordinator.health).set_members(&Vec::from_iter(0..shard_count), false);
                for shard in 0..idle_count {
                    (coordinator.health).suspect_shard(Timestamp::ZERO, shard, "test");
                }
                coordinator
                    .select_probe_peers(&coordinator.select_shards())
                    .len()
            });
        assert_eq!(peer_counts, [64, 0, 0, 199]);
    }

    /// A known issue; see docs/known-issues.md.
    #[test]
    #[should_panic(expected = "skip the links")]
    fn path_probes_of_several_idle_shards_test_the_links_to_the_working_ones() {
        let mut coordinator = create_standby();
        (coordinator.health).set_members(&Vec::from_iter(0..32), false);
        for shard in 0..8 {
            (coordinator.health).suspect_shard(Timestamp::ZERO, shard, "test");
        }
        let selection = coordinator.select_shards();
        let peers = coordinator.select_probe_peers(&selection);
        assert!(!peers.is_empty(), "the probes skip the links to 24 shards");
    }

    #[test]
    fn unreachable_shards_do_not_count_towards_the_probed_links() {
        let mut coordinator = create_standby();
        (coordinator.health).set_members(&Vec::from_iter(0..64), false);
        (coordinator.health).suspect_shard(Timestamp::ZERO, 0, "test");
        for shard in 1..4 {
            (coordinator.health).record_reachability(Timestamp::ZERO, shard, false);
        }
        let selection = coordinator.select_shards();
        assert_eq!(coordinator.select_probe_peers(&selection).len(), 60);
    }

    #[test]
    fn status_stays_recent_for_5_seconds_only_under_sustained_lag() {
        let verdicts = [0, 400].map(|lag_milliseconds| {
            let mut coordinator = create_standby();
            // Each status answers a heartbeat from time zero.
            coordinator.replicas = create_replicas(Default::default());
            for _ in 0..5 {
                let deadline = coordinator.now + TIMING.heartbeat_interval;
                coordinator.now = deadline + Duration::from_millis(lag_milliseconds);
                coordinator.load.record_wakeup(coordinator.now, deadline);
                coordinator.report_latency(true);
            }
            [1000, 1001, 5000, 5001]
                .map(Duration::from_millis)
                .map(|now| {
                    (coordinator.replicas)
                        .has_all_majorities(|it| it.get_recent_status(now).is_some())
                })
        });
        assert_eq!(
            verdicts,
            [[true, false, false, false], [true, true, true, false]]
        );
    }

    #[test]
    fn round_latency_above_a_second_is_the_election_lag_of_a_standby() {
        let lags = [1000, 3000].map(|latency_milliseconds| {
            let mut coordinator = create_standby();
            let latency = Duration::from_millis(latency_milliseconds);
            for _ in 0..4 {
                coordinator.now += TIMING.heartbeat_interval;
                coordinator.load.record_round(coordinator.now, latency, 0);
            }
            coordinator.borrow_election().1.lag.as_millis()
        });
        assert_eq!(lags, [0, 3000]);
    }
}
