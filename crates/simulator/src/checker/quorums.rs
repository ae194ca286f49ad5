//! The invariants on which elections rely. They detect a fault when it becomes possible for a block
//! to be lost, without the further coincidences that the loss itself needs.

use std::{collections::BTreeSet, sync::Arc};

use foldhash::HashMap;
use kiroa_protocol::{ReplicaStatus, VotingStatus};
use kiroa_storage::{Opened, Options};
use kiroa_types::{BuildId, NodeId, StateVersion};

use super::Checker;
use crate::report::{CheckResult, require, violation};

/// What the replicas have reported about their logs.
#[derive(Default)]
pub(super) struct LogHistory {
    /// The version that was logged for each epoch and height.
    versions: HashMap<(u64, u64), StateVersion>,
    /// The replicas that have reported each version as durable, by build.
    holders: HashMap<(StateVersion, BuildId), BTreeSet<NodeId>>,
    /// The incarnation, promise and log epoch with which each voter's disk was last checked.
    checked_voters: HashMap<NodeId, (u64, u64, u64)>,
}

/// The log that a voter would recover after a power loss.
struct SyncedLog {
    node: NodeId,
    log_epoch: u64,
    committed_height: u64,
    /// The versions above `committed_height`, with their builds.
    blocks: Vec<(StateVersion, Vec<BuildId>)>,
}

impl SyncedLog {
    fn get_rank(&self) -> (u64, u64) {
        let height = self.committed_height + self.blocks.len() as u64;
        (self.log_epoch, height)
    }

    fn find_builds(&self, version: StateVersion) -> Option<&[BuildId]> {
        let block = self.blocks.iter().find(|(logged, _)| *logged == version);
        block.map(|(_, builds)| &builds[..])
    }
}

impl Checker {
    /// P3: checks the invariants that `status` can have changed.
    pub(super) fn check_logs(
        &mut self,
        node: NodeId,
        partition: u16,
        status: &ReplicaStatus,
    ) -> CheckResult {
        if self.is_beyond_tolerance {
            return Ok(());
        }
        self.record_logged_versions(node, status)?;
        // A commit is checked when it is decided. Afterwards, a quorum can lose it only by gaining
        // a voter, or when a voter aligns its log with another epoch.
        let state = (status.incarnation, status.promised_epoch, status.log_epoch);
        if status.voting_status == VotingStatus::Voting
            && self.logs.checked_voters.insert(node, state) != Some(state)
        {
            self.check_quorums(partition)?;
        }
        Ok(())
    }

    /// Elections rank logs by epoch and height, so an epoch may log only one version at a height.
    pub(super) fn record_logged_versions(
        &mut self,
        node: NodeId,
        status: &ReplicaStatus,
    ) -> CheckResult {
        for report in status.versions.iter().filter(|report| report.is_durable) {
            let version = report.session.derive_version();
            for &build in &report.builds {
                (self.logs.holders.entry((version, build)).or_default()).insert(node);
            }
            // Until its log follows the promised epoch, a replica can hold records of both epochs.
            if status.log_epoch == status.promised_epoch {
                let key = (status.log_epoch, version.height);
                let first = *self.logs.versions.entry(key).or_insert(version);
                require!(
                    first == version,
                    "P3",
                    "{node} logged version {version} in epoch {}, in which version {first} was logged",
                    status.log_epoch
                );
                self.coverage.count_event("check.logged_version");
            }
        }
        Ok(())
    }

    fn read_synced_log(&self, node: NodeId) -> CheckResult<SyncedLog> {
        let disk = Arc::new(self.replicas[&node].disk.copy_synced_contents());
        let identity = self.build_identity(node);
        match kiroa_storage::open(
            disk,
            &kiroa_storage::ReplicaConfig::new(
                identity,
                self.topology.replica_count,
                Default::default(),
            ),
            &Options::default(),
            None,
        ) {
            Ok(Opened::Recovered(recovered)) => Ok(SyncedLog {
                node,
                log_epoch: recovered.record.map_or(0, |record| record.epoch),
                committed_height: recovered.committed.get_height(),
                blocks: (recovered.uncommitted.into_iter())
                    .map(|block| (block.record.version, block.record.builds))
                    .collect(),
            }),
            result => Err(violation!(
                "P3",
                "{node} votes, but its synced files hold no state: {:?}",
                result.err()
            )),
        }
    }

    /// Checks every majority of the voters of `partition`.
    fn check_quorums(&mut self, partition: u16) -> CheckResult {
        let logs: Vec<_> = (self.iter_partition(partition))
            .filter(|(_, record)| record.is_voting && record.is_intact())
            .map(|(&node, _)| self.read_synced_log(node))
            .collect::<CheckResult<_>>()?;
        let majority = self.topology.majority();
        for members in (0..1_u32 << logs.len()).filter(|it| it.count_ones() as usize == majority) {
            let indexes = (0..logs.len()).filter(|index| members >> index & 1 == 1);
            self.check_quorum(&Vec::from_iter(indexes.map(|index| &logs[index])))?;
            self.coverage.count_event("check.quorum_holds_commits");
        }
        Ok(())
    }

    /// An election among `quorum` keeps a commit if a header proves it, or if the best log has its
    /// block and some log has a build from which it committed.
    fn check_quorum(&self, quorum: &[&SyncedLog]) -> CheckResult {
        let nodes = Vec::from_iter(quorum.iter().map(|log| log.node.to_string()));
        let header_height = quorum.iter().map(|log| log.committed_height).max();
        let best_rank = quorum.iter().map(|log| log.get_rank()).max();
        let unproven_commits = (self.commits.iter()).skip(header_height.unwrap_or(0) as usize + 1);
        for version in unproven_commits.map(|commit| commit.header.version) {
            let mut best_logs = (quorum.iter()).filter(|log| Some(log.get_rank()) == best_rank);
            require!(
                best_logs.all(|log| log.find_builds(version).is_some()),
                "P3",
                "the best synced log of the voters {nodes:?} lacks committed version {version}"
            );
            let mut builds = (quorum.iter())
                .flat_map(|log| log.find_builds(version))
                .flatten();
            require!(
                builds.any(|&build| self.is_durable_everywhere(version, build)),
                "P3",
                "the synced logs of the voters {nodes:?} have committed version {version} only from builds that did not commit"
            );
        }
        Ok(())
    }

    /// Returns whether a majority of every partition has reported `version` from `build` as durable.
    fn is_durable_everywhere(&self, version: StateVersion, build: BuildId) -> bool {
        (self.logs.holders.get(&(version, build))).is_some_and(|holders| {
            (0..self.topology.partitioning.partition_count()).all(|partition| {
                let replicas = self.iter_partition(partition);
                replicas.filter(|(node, _)| holders.contains(node)).count()
                    >= self.topology.majority()
            })
        })
    }
}
