//! The start of a new history. Only the latest published history is checked.

use std::collections::BTreeSet;

use kiroa_protocol::{Message, Phase};
use kiroa_recovery::Plan;
use kiroa_state_service::Installation;
use kiroa_types::{Header, HistoryId, MembershipRecord, NodeId};

use super::{
    Checker, Commit, ObservedReplica, get_partition,
    records::{RecordHistory, is_majority},
};
use crate::report::{CheckResult, require};

impl Checker {
    /// Returns whether every majority that may have committed a block has a correct voter in `nodes`.
    pub(crate) fn does_cover_commits(&self, nodes: &BTreeSet<NodeId>) -> bool {
        // After a seal, only the children can show what they have committed.
        let layout = nodes.first().map_or(0, |&node| get_partition(node).layout);
        let mut partitions = self.iter_layout(layout);
        !self.is_beyond_tolerance
            && self.commits.iter().all(|it| it.layout <= layout)
            && partitions.all(|(partition, history)| {
                let is_missing = |replica| {
                    let node = partition.get_node(replica);
                    !nodes.contains(&node) || self.replicas[&node].may_be_faulty()
                };
                let mut records = history.iter_selectable_records();
                !records.any(|record| record.list_sets().any(|set| is_majority(set, is_missing)))
            })
    }

    /// P3: a recovery that reaches such voters keeps every commit. Children that it does not reach can
    /// commit after its selection, and it may give those blocks up only if it has objected to them,
    /// when `objection_height` was committed.
    pub(crate) fn check_recovered_header(
        &mut self,
        plan: &Plan,
        objection_height: Option<u64>,
    ) -> CheckResult {
        let (header, layout) = (plan.header, get_partition(plan.list_voters()[0].0).layout);
        let mut commits = self.commits.iter();
        let committed = commits
            .rfind(|it| {
                it.layout <= layout
                    || objection_height.is_none_or(|height| it.header.version.height <= height)
            })
            .expect("the base precedes every split")
            .header
            .version;
        if committed != self.get_committed_version() {
            self.coverage
                .count_event("recovery.accepted_loss_of_children");
        }
        require!(
            self.is_beyond_tolerance || self.oracle.is_ancestor(committed, header.version)?,
            "P3",
            "a recovery starts at version {}, although its replicas had committed version {committed}",
            header.version
        );
        self.coverage.count_event("check.recovery_keeps_commits");
        Ok(())
    }

    /// Continues with the published history `history_id`, whose `installations` have finished.
    pub(crate) fn start_history(
        &mut self,
        history_id: HistoryId,
        plan: &Plan,
        installations: &[(NodeId, Installation)],
    ) -> CheckResult {
        self.history_id = history_id;
        self.first_layout = get_partition(plan.list_voters()[0].0).layout;
        for (partition, history) in &mut self.records {
            *history = match partition.layout == self.first_layout {
                true => {
                    RecordHistory::new(plan.partitions[usize::from(partition.index)].record.clone())
                }
                false => RecordHistory::for_child(),
            };
        }
        self.attempt_builds.clear();
        self.split_steps.clear();
        self.logs = Default::default();
        self.query_refusals = Default::default();
        self.led_epochs.fill(0);
        self.epochs.clear();
        self.acknowledged = (plan.header.version.height, 0);
        self.reset_replicas(plan);
        for (node, installation) in installations {
            self.check_interim_record(*node, installation)?;
        }
        self.record_recovered_builds();
        self.replace_commits(plan.header, &installations[0].1.headers)
    }

    /// P3: an interim record has the quorums of the first record, and does not outrank it.
    fn check_interim_record(&mut self, node: NodeId, installation: &Installation) -> CheckResult {
        let (Some(interim), first) = (&installation.interim_record, &installation.record) else {
            return Ok(());
        };
        let expected = MembershipRecord {
            sequence: interim.sequence.min(first.sequence),
            required_height: interim.required_height.min(first.required_height),
            ..first.clone()
        };
        require!(
            *interim == expected,
            "P3",
            "{node} has the interim record {interim:?} in a history that starts with {first:?}"
        );
        self.get_replica_mut(node).interim_record = Some(expected);
        Ok(())
    }

    fn reset_replicas(&mut self, plan: &Plan) {
        let voters = BTreeSet::from_iter(plan.list_voters().into_iter().map(|(node, _)| node));
        for node in Vec::from_iter(self.replicas.keys().copied()) {
            let is_installed = self
                .read_synced_log(node)
                .is_ok_and(|log| log.record.is_some());
            let replica = self.get_replica_mut(node);
            *replica = ObservedReplica {
                disk: replica.disk.clone(),
                is_faulty: voters.contains(&node) && !is_installed,
                is_new: !voters.contains(&node),
                is_corrupt: replica.is_corrupt,
                is_deleted: replica.is_deleted,
                is_foreign: !is_installed,
                min_tolerance: plan.get_min_tolerance(),
                ..ObservedReplica::default()
            };
        }
        let is_beyond_tolerance = self.iter_layout(self.first_layout).any(|(partition, _)| {
            let replicas = self.iter_partition(partition);
            replicas.filter(|(_, it)| it.may_be_faulty()).count() > plan.get_min_tolerance().into()
        });
        self.is_beyond_tolerance = is_beyond_tolerance;
    }

    /// P1: the new history starts with final blocks and their correct results.
    fn replace_commits(&mut self, tip: Header, headers: &[Header]) -> CheckResult {
        while !self
            .oracle
            .is_ancestor(self.get_committed_version(), tip.version)?
        {
            self.commits.pop();
            self.coverage.count_event("recovery.lost_block");
        }
        self.truncate_results(headers);
        for version in self
            .oracle
            .list_path(self.get_committed_version().height, tip.version)?
        {
            let header = self.get_final_header(version)?;
            self.commits.push(Commit {
                header,
                layout: 0,
                epoch: 0,
            });
        }
        for commit in &mut self.commits {
            (commit.layout, commit.epoch) = (self.first_layout, 0);
        }
        headers
            .iter()
            .try_for_each(|header| self.record_commit(header, 0))
    }

    /// Lets the reference execute the blocks of a replaced history, whose shards' inputs are still
    /// compared with it.
    pub(crate) fn record_replaced_message(&mut self, message: &Message) -> CheckResult {
        if let Message::ReplicaHeartbeat(heartbeat) = message
            && let Phase::Lead(leadership) = &heartbeat.phase
        {
            for live in &leadership.live_attempts.attempts {
                self.oracle.execute_session(&live.session)?;
            }
        }
        Ok(())
    }
}
