//! What a coordinator tells clients and metrics about the cluster.

use kiroa_protocol::{
    Metrics,
    api::{ApiError, ClusterStatus, PartitionSummary, ReplicaSummary, Standing},
};

use super::Coordinator;
use crate::replicas::Replicas;
use crate::status::{
    find_hung_partition, find_partition_problem, summarize_partition, summarize_replicas,
};

impl Coordinator {
    /// Returns the reason that this coordinator cannot take a block now.
    pub(super) fn find_problem(&self) -> Option<ApiError> {
        let height = self.get_committed_height();
        let active_epoch = self.led_epoch.filter(|_| self.election.is_active());
        // The other nodes may know commits of the next layout, which sealed replicas lack.
        let refusal = self
            .election
            .get_refusal()
            .filter(|_| self.replicas.find_successor().is_none());
        self.commits
            .find_problem()
            .or_else(|| refusal.cloned())
            .or_else(|| self.describe_seal())
            .or_else(|| self.election.describe_wait())
            .or_else(|| find_partition_problem(self.now, &self.replicas, active_epoch, height))
            .or_else(|| match active_epoch {
                Some(_) => self.health.find_problem(height + 1),
                None => Some(ApiError::NotActive),
            })
    }

    pub(super) fn find_stall(&self) -> Option<ApiError> {
        let replicas = (self.election.epoch(), &self.replicas);
        self.pipeline.find_stall(self.now, replicas, &self.health)
    }

    fn find_halt(&self) -> Option<ApiError> {
        let halt_height = self.options.halt_height;
        (self.get_committed_height() >= halt_height).then_some(ApiError::Halted { halt_height })
    }

    pub(super) fn describe_cluster(&self) -> ClusterStatus {
        let selection = self.election.is_active().then(|| self.select_shards());
        let partitions = self.replicas.iter_partitions();
        let config_revision = self
            .election
            .is_active()
            .then(|| self.replicas.config_revision());
        ClusterStatus {
            is_active: self.election.is_active(),
            rules: self.commits.history().committed_result().rules,
            epoch: self.election.epoch(),
            committed: *self.commits.history().committed(),
            problem: self
                .find_problem()
                .or_else(|| self.find_stall())
                .or_else(|| find_hung_partition(self.now, &self.replicas, self.led_epoch?))
                .or_else(|| self.find_halt()),
            partitions: partitions
                .clone()
                .map(|it| summarize_partition(self.now, it, config_revision))
                .map(|summary| PartitionSummary {
                    is_target_reached: summary.is_target_reached && self.split.is_none(),
                    ..summary
                })
                .collect(),
            awaited_nodes: self.election.list_awaited_nodes(),
            usable_shards: selection.map_or(Vec::new(), |it| self.health.list_usable_shards(&it)),
            replicas: self.summarize_all_replicas(),
        }
    }

    /// Lists the replicas of both layouts of a split, the parents first.
    fn summarize_all_replicas(&self) -> Vec<ReplicaSummary> {
        let summarize_layout = |replicas: &Replicas| {
            let partitions = replicas.iter_partitions();
            Vec::from_iter(partitions.flat_map(|it| summarize_replicas(self.now, it)))
        };
        let summaries = summarize_layout(&self.replicas);
        let Some(split) = &self.split else {
            let describe_parent = |&node| ReplicaSummary {
                node,
                standing: Some(Standing::Removed),
                durable_height: 0,
                damage: None,
            };
            return self
                .parent_nodes
                .iter()
                .map(describe_parent)
                .chain(summaries)
                .collect();
        };
        [summaries, summarize_layout(split.children())].concat()
    }

    pub(super) fn add_metrics(&self, metrics: &mut Metrics) {
        let (status, (block_count, transaction_count)) =
            (self.describe_cluster(), self.commits.get_totals());
        let ignored_count = self.ignored_message_count + self.pipeline.unexpected_message_count();
        let known_version = self.election.find_known_version(status.committed.version);
        macro_rules! add_metrics {
            ($method:ident: $($name:ident = $value:expr, $help:literal;)*) => {
                $(metrics.$method(stringify!($name), $help, $value);)*
            };
        }
        add_metrics! { add_counter:
            committed_blocks = block_count, "Blocks that this coordinator committed.";
            committed_transactions = transaction_count, "Transactions that this coordinator committed.";
            forwarded_slices = self.requests.forwarded_run_count(), "Runs passed on to shards before their block was complete, or for a sender.";
            elections = self.election.election_count(), "Elections that this coordinator started.";
            processor_probes = self.handover.get_probe_count(), "Comparisons of this leader's processor with those of the standbys.";
            handovers = self.handover.get_handover_count(), "Times that this leader was short of processor time or lacked a voter, and asked a standby to take over.";
            shard_suspicions = self.health.detector().suspicion_count(), "Times that a shard lost its weight.";
            ignored_messages = ignored_count, "Messages with an unexpected kind, sender or identifier.";
        }
        add_metrics! { add_gauge:
            committed_height = self.get_committed_height(), "The highest height that this node knows to be committed.";
            announced_height = known_version.height, "The highest committed height that this node has, or that another one has reported.";
            announced_lineage = known_version.get_lineage_prefix(), "The first 48 bits of the lineage at the announced height.";
            epoch = status.epoch, "The highest epoch seen.";
            coordinator_active = status.is_active.into(), "1 if this coordinator leads the cluster.";
            coordinator_ready = status.problem.is_none().into(), "1 if this coordinator can take blocks, and pending ones make progress.";
            coordinator_stalled = self.find_stall().is_some().into(), "1 if pending blocks have made no progress for 1.5 s.";
            divergence = (self.commits.find_problem().is_some() || matches!(status.problem, Some(ApiError::Divergence { .. }))).into(), "1 if commits are stopped because results disagree.";
            usable_shards = status.usable_shards.len() as u64, "Shards that receive work.";
            pending_requests = self.requests.count_waiters() as u64, "Client requests that await a response.";
        }
        self.pipeline.collect_metrics(metrics);
    }
}

#[cfg(test)]
mod tests {
    use kiroa_protocol::{Build, ReplicaStatus};

    use super::*;
    use crate::{
        CoordinatorOptions,
        test_support::{EPOCH, create_genesis, create_report, create_status, create_topology},
    };

    #[test]
    fn divergence_that_an_election_finds_sets_the_gauge() {
        let (build, options) = (Build::default(), CoordinatorOptions::default());
        let mut coordinator =
            Coordinator::new(create_topology(), 0, create_genesis(), 0, build, options);
        for sequence in 1..5 {
            let heartbeat = coordinator.heartbeats.issue_id(coordinator.now);
            for (node, byte) in create_topology().list_state_nodes().zip(0..) {
                let mut report = create_report(&[1]);
                report.outcome.as_mut().unwrap().write_set_digest.0[0] = byte;
                let status = ReplicaStatus {
                    heartbeat,
                    sequence,
                    promised_epoch: coordinator.election.epoch().max(EPOCH),
                    ..create_status(Some(report))
                };
                coordinator.handle_replica_status(node, status);
            }
            let (election, context) = &mut coordinator.borrow_election();
            election.advance(context);
        }
        assert!(coordinator.commits.divergence().blocks_height(1));
        let mut metrics = Metrics::default();
        coordinator.add_metrics(&mut metrics);
        assert_eq!(metrics.sum_values("divergence"), 1);
    }
}
