//! The heartbeats and probes that a coordinator sends, and the latency that they report.

use std::{collections::BTreeSet, time::Duration};

use kiroa_protocol::{
    Leadership, LiveAttempts, Message, Outbox, PathProbe, Phase, ReplicaHeartbeat,
};
use kiroa_types::NodeId;

use super::Coordinator;
use crate::{
    detector::LoadLevel,
    membership::is_removal_durable,
    replicas::{Partition, Replica, get_watermark},
    timing::TIMING,
};

impl Coordinator {
    /// Sends the round that is due, or else the live attempts to the replicas if they need them.
    pub(super) fn send_heartbeats(&mut self, outbox: &mut Outbox<Self>) {
        let is_round = self.heartbeats.start_due_round(self.now);
        self.announce_divergence(is_round, outbox);
        self.advance_handover(is_round, outbox);
        if !self.heartbeats.start_due_update(self.now, is_round) && !is_round {
            return;
        }
        if is_round && self.election.is_active() {
            let is_impaired = self.is_impaired();
            let (election, context) = &mut self.borrow_election();
            election.update_lease(context, is_impaired);
        }
        let id = self.heartbeats.issue_id(self.now);
        if is_round {
            self.send_due_census(id, outbox);
        }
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
        self.send_split_heartbeats(id, is_round, outbox);
        for node in self.election.poll_height_recipients(self.now) {
            outbox.send_message(node, Message::HeightRequest(id));
        }
        let polled_shards = is_round.then(|| self.pipeline.take_polled_shards());
        let polled_shards = polled_shards.unwrap_or_default();
        // The shards may already follow a lower epoch of the next layout.
        if live_attempts.is_some() && self.replicas.find_successor().is_none() {
            self.send_shard_heartbeats(&polled_shards, outbox);
        }
        if is_round {
            self.send_path_probes(outbox);
        }
    }

    /// Sends a divergence to the replicas of both layouts that have not stored it: at once, and
    /// then in every round.
    pub(super) fn announce_divergence(&mut self, is_round: bool, outbox: &mut Outbox<Self>) {
        let protocol_version = outbox.get_protocol_version();
        let children = self.split.iter().flat_map(|it| it.children().iter());
        let nodes = self.replicas.iter().chain(children).map(Replica::node);
        let state = self.commits.divergence_mut();
        for (node, divergence) in state.poll_announcements(nodes, is_round, protocol_version) {
            outbox.send_message(node, Message::Divergence(divergence));
        }
        state.update_durability(&self.replicas, protocol_version);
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
        if !self.pipeline.poll_idle_commit() && self.now < self.next_shard_heartbeat {
            return;
        }
        self.next_shard_heartbeat = self.now + TIMING.probe_interval + 2 * self.get_load().lag;
        let selection = self.select_shards();
        for shard in (self.health.iter_members()).filter(|it| !polled_shards.contains(it)) {
            // Shards that get no work report in every round, so that they can return.
            let needs_status = !selection.shards.contains(&shard)
                || self.health.needs_status(shard)
                || self.health.get_config_revision(shard) < self.replicas.config_revision()
                || self
                    .split
                    .as_ref()
                    .is_some_and(|it| !it.is_shard_current(shard));
            self.send_shard_heartbeat(shard, needs_status, outbox);
            self.pipeline.repeat_forecast(shard, outbox);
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
    fn send_path_probes(&mut self, outbox: &mut Outbox<Self>) {
        let leader_latency = self.election.find_leader_latency(self.now, &self.replicas);
        if self.election.is_standby()
            && leader_latency <= self.get_load().round_latency + TIMING.noise_floor
        {
            return;
        }
        let members = Vec::from_iter(self.health.iter_members());
        let Some(round) = self.health.detector_mut().poll_probes(self.now, &members) else {
            return;
        };
        let peers = round.healthy_shards.as_deref().unwrap_or_default();
        for shard in round.shards {
            // A slow shard may have lost its work for a slow link to one with work.
            let needs_peers = !peers.contains(&shard);
            let probe = PathProbe {
                sent_at: self.now,
                padding: vec![0; self.options.probe_bytes].into(),
                peers: Vec::from_iter(peers.iter().copied().filter(|_| needs_peers)),
                needs_jobs: round.healthy_shards.is_some(),
                is_reply: false,
            };
            outbox.send_message(NodeId::Shard(shard), Message::PathProbe(probe));
        }
    }

    /// Returns the latency to report in heartbeats, without the part that this leader's own blocks
    /// explain: those would delay any successor as much.
    fn report_latency(&mut self, is_round: bool) -> Duration {
        let answer_latency = self.replicas.measure_answer_latency(self.now);
        // An update is sent when an input arrives, so it samples no timer's lateness.
        if is_round {
            let pending = self.pipeline.sessions().iter_final();
            let pending_bytes = pending.map(|session| session.byte_count()).sum();
            let estimator = self.health.detector_mut().load_estimator();
            estimator.record_round(
                self.now,
                answer_latency,
                pending_bytes,
                self.pipeline.executed_bytes(),
            );
        }
        let load = self.get_load();
        self.replicas
            .extend_response_timeout(load.compute_status_margin());
        let [latency, sustained_latency] =
            [answer_latency.max(load.last_round_latency), Duration::ZERO].map(|it| {
                self.measure_latency()
                    .max(it)
                    .saturating_sub(load.queue_delay)
            });
        // A standby needs two slow intervals. An extra round is no sample and postpones the next
        // one, which would let one pause count for that long.
        if self.election.is_leading() && latency > sustained_latency + TIMING.noise_floor {
            (self.heartbeats).schedule_round(load.last_round_at + TIMING.heartbeat_interval);
        }
        self.election.record_latency(self.now, latency);
        latency
    }

    /// Returns the time that this node's exchanges with the replicas and the fastest shard take.
    pub(super) fn measure_latency(&self) -> Duration {
        let path_latency = self.health.detector().get_path_latency(self.now);
        path_latency.max(self.get_load().round_latency)
    }

    /// Returns whether heartbeats may still reach the replicas although no block can commit.
    fn is_impaired(&mut self) -> bool {
        let has_external_wait = self.pipeline.observe_external_wait(self.now);
        let is_connected = |shard| self.health.is_connected(shard);
        let has_majorities = self
            .replicas
            .has_all_majorities(|it| it.get_recent_status(self.now).is_some());
        // Another coordinator may reach a shard whose jobs do finish.
        let lacks_shard = !self.health.iter_members().all(is_connected)
            && self.get_load().level != LoadLevel::Overloaded;
        !self.select_shards().shards.into_iter().any(is_connected)
            || !has_majorities
            || self.pipeline.measure_planning(self.now) > 2 * TIMING.response_timeout
            || (lacks_shard && self.find_stall().is_some() && !has_external_wait)
    }
}

#[cfg(test)]
mod tests {
    use kiroa_protocol::Build;

    use super::*;
    use crate::{
        CoordinatorOptions,
        test_support::{create_genesis, create_replicas, create_topology},
    };

    #[test]
    fn status_stays_recent_for_5_seconds_only_under_sustained_lag() {
        let verdicts = [0, 400].map(|lag_milliseconds| {
            let (build, options) = (Build::default(), CoordinatorOptions::default());
            let mut coordinator =
                Coordinator::new(create_topology(), 1, create_genesis(), 1, build, options);
            // Each status answers a heartbeat from time zero.
            coordinator.replicas = create_replicas(Default::default());
            for _ in 0..5 {
                let deadline = coordinator.now + TIMING.heartbeat_interval;
                coordinator.now = deadline + Duration::from_millis(lag_milliseconds);
                let estimator = coordinator.health.detector_mut().load_estimator();
                estimator.record_wakeup(coordinator.now, deadline);
                coordinator.report_latency(true);
            }
            [1000, 1001, 5000, 5001]
                .map(Duration::from_millis)
                .map(|now| {
                    coordinator
                        .replicas
                        .has_all_majorities(|it| it.get_recent_status(now).is_some())
                })
        });
        assert_eq!(
            verdicts,
            [[true, false, false, false], [true, true, true, false]]
        );
    }
}
