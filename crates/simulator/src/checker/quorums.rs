//! The invariants on which elections rely. They detect a fault when it becomes possible for a block
//! to be lost, without the further coincidences that the loss itself needs.

use std::{collections::BTreeSet, sync::Arc};

use foldhash::HashMap;
use kiroa_protocol::{ReplicaStatus, VotingStatus};
use kiroa_storage::{Opened, Options};
use kiroa_types::{
    BuildId, LayoutPhase, MembershipRecord, NodeId, PartitionId, RecordPosition, StateVersion,
    VoterSet,
};

use super::{Checker, records::is_majority};
use crate::report::{CheckResult, require};

/// What the replicas have reported about their logs.
#[derive(Default)]
pub(super) struct LogHistory {
    /// The version that was logged for each epoch and height.
    versions: HashMap<(u64, u64), StateVersion>,
    /// The replicas that have reported each version as durable, by build.
    holders: HashMap<(StateVersion, BuildId), BTreeSet<NodeId>>,
    /// The versions and builds that a recovery has installed above the committed height.
    recovered_builds: BTreeSet<(StateVersion, BuildId)>,
    /// The state in which each verified replica's disk was last checked.
    checked_states: HashMap<NodeId, CheckedState>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct CheckedState {
    incarnation: u64,
    promised_epoch: u64,
    position: Option<RecordPosition>,
}

/// The log that a replica would recover after a power loss.
#[derive(Default)]
pub(super) struct SyncedLog {
    pub(super) record: Option<MembershipRecord>,
    committed_height: u64,
    /// The height of the first retained block.
    first_height: u64,
    /// The versions above `committed_height`, with their builds.
    blocks: Vec<(StateVersion, Vec<BuildId>)>,
}

/// What a replica would answer in an election.
struct Answer {
    replica: u16,
    log: SyncedLog,
    is_verified: bool,
    min_tolerance: u16,
}

/// Returns whether `answers` are a quorum of `set`, as `docs/protocol.md` defines it.
fn is_quorum(answers: &[&Answer], set: &VoterSet) -> bool {
    let voters = answers.iter().filter(|it| set.voters.contains(&it.replica));
    let unverified = voters.clone().filter(|it| !it.is_verified);
    let tolerance = unverified
        .clone()
        .map(|it| it.min_tolerance)
        .fold(set.tolerance, u16::max);
    let answer_count = voters.count();
    let correct_count = answer_count - unverified.count().min(tolerance.into());
    2 * answer_count > set.voters.len() && 2 * correct_count >= set.voters.len()
}

impl SyncedLog {
    fn get_rank(&self) -> Option<(u64, u64)> {
        let height = self.committed_height + self.blocks.len() as u64;
        Some((self.record.as_ref()?.epoch, height))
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
        partition: PartitionId,
        status: &ReplicaStatus,
    ) -> CheckResult {
        if self.is_beyond_tolerance {
            return Ok(());
        }
        self.record_logged_versions(node, status)?;
        // A commit is checked when it is decided. Afterwards, a quorum can lose it only by gaining
        // a verified replica, or when one syncs another record.
        let state = CheckedState {
            incarnation: status.incarnation,
            promised_epoch: status.promised_epoch,
            position: status.record.as_ref().map(MembershipRecord::get_position),
        };
        if status.voting_status == VotingStatus::Voting
            && self.logs.checked_states.insert(node, state) != Some(state)
        {
            self.check_quorums(partition)?;
        }
        Ok(())
    }

    /// Elections rank logs by epoch and height, so an epoch may log only one version at a height.
    fn record_logged_versions(&mut self, node: NodeId, status: &ReplicaStatus) -> CheckResult {
        for report in status.versions.iter().filter(|report| report.is_durable) {
            let version = report.session.derive_version();
            for &build in &report.builds {
                (self.logs.holders.entry((version, build)).or_default()).insert(node);
            }
            // Until its log follows the promised epoch, a replica can hold records of both epochs.
            if status.get_log_epoch() == status.promised_epoch {
                let key = (status.get_log_epoch(), version.height);
                let first = *self.logs.versions.entry(key).or_insert(version);
                require!(
                    first == version,
                    "P3",
                    "{node} logged version {version} in epoch {}, in which version {first} was logged",
                    status.get_log_epoch()
                );
                self.coverage.count_event("check.logged_version");
            }
        }
        Ok(())
    }

    /// Returns the reason if the synced files of `node` hold no state of the current history.
    pub(super) fn read_synced_log(&self, node: NodeId) -> Result<SyncedLog, String> {
        let disk = Arc::new(self.replicas[&node].disk.copy_synced_contents());
        let config = self.build_replica_config(node, self.history_id);
        match kiroa_storage::open(disk, &config, &Options::default(), None) {
            Ok(Opened::Recovered(recovered)) if recovered.history_id == self.history_id => {
                Ok(SyncedLog {
                    record: recovered.record,
                    committed_height: recovered.committed.get_height(),
                    first_height: recovered.storage.get_block_heights().start,
                    blocks: recovered
                        .uncommitted
                        .into_iter()
                        .map(|block| (block.record.version, block.record.builds))
                        .collect(),
                })
            }
            result => Err(format!("{:?}", result.err())),
        }
    }

    /// Returns whether the log of `node` has every block above `height`.
    pub(crate) fn can_undo_commits(&self, node: NodeId, height: u64) -> bool {
        (self.read_synced_log(node)).is_ok_and(|log| log.first_height <= height + 1)
    }

    /// Records the builds that all installed logs have for their blocks. No replica has reported those,
    /// and they count as committed although the first election still has to adopt them.
    pub(super) fn record_recovered_builds(&mut self) {
        let nodes = self.replicas.keys();
        let logs = Vec::from_iter(nodes.filter_map(|&node| self.read_synced_log(node).ok()));
        for (version, builds) in logs.iter().flat_map(|log| &log.blocks) {
            for &build in builds {
                let mut lists = logs.iter().filter_map(|log| log.find_builds(*version));
                if lists.all(|list| list.contains(&build)) {
                    self.logs.recovered_builds.insert((*version, build));
                }
            }
        }
    }

    /// Checks the election among each subset of the replicas of `partition`, removed ones included.
    pub(super) fn check_quorums(&mut self, partition: PartitionId) -> CheckResult {
        if !self.records[&partition].can_elect() {
            return Ok(());
        }
        let sets = self.records[&partition].iter_sets();
        let mut answers = Vec::new();
        for &replica in BTreeSet::from_iter(sets.flat_map(|set| &set.voters)) {
            let node = partition.get_node(replica);
            let observed = &self.replicas[&node];
            if !observed.is_intact() || observed.is_detached || observed.is_deleted {
                continue;
            }
            let log = self.read_synced_log(node);
            require!(
                log.is_ok() || !observed.is_verified,
                "P3",
                "{node} is verified, but its synced files hold no state: {:?}",
                log.err()
            );
            answers.push(Answer {
                replica,
                log: log.unwrap_or_default(),
                is_verified: observed.is_verified,
                min_tolerance: observed.min_tolerance,
            });
        }
        for mask in 1..1_u32 << answers.len() {
            let indexes = (0..answers.len()).filter(|index| mask >> index & 1 == 1);
            self.check_subset(
                partition,
                &Vec::from_iter(indexes.map(|index| &answers[index])),
            )?;
        }
        Ok(())
    }

    /// Invariant 3: a quorum of its own latest record has the durable record, or a later one.
    fn check_subset(&mut self, partition: PartitionId, answers: &[&Answer]) -> CheckResult {
        let records = answers.iter().filter_map(|it| it.log.record.as_ref());
        let origin = self.records[&partition].origin();
        let records = records
            .filter(|it| it.phase != LayoutPhase::Pending || origin == Some(it.get_position()));
        let record = records.max_by_key(|record| record.get_position());
        let Some(record) = record.filter(|it| it.list_sets().all(|set| is_quorum(answers, set)))
        else {
            return Ok(());
        };
        let replicas = Vec::from_iter(answers.iter().map(|it| it.replica));
        let quorum = format!("replicas {replicas:?} of partition {partition}");
        let durable_record = self.get_durable_record(partition);
        require!(
            record.get_position() >= durable_record.get_position(),
            "P3",
            "{quorum} are a quorum of {record:?}, although {durable_record:?} is durable"
        );
        self.check_commits(
            &quorum,
            partition.layout,
            &Vec::from_iter(answers.iter().map(|it| &it.log)),
        )?;
        self.coverage.count_event("check.quorum_holds_commits");
        Ok(())
    }

    /// Invariant 1: an election among `logs` keeps a commit if a header proves it, or if the best log
    /// has its block and some log has a build from which it committed.
    fn check_commits(&self, quorum: &str, layout: u16, logs: &[&SyncedLog]) -> CheckResult {
        let header_height = logs.iter().map(|log| log.committed_height).max();
        let best_rank = logs.iter().map(|log| log.get_rank()).max();
        let unproven_commits = self
            .commits
            .iter()
            .skip(header_height.unwrap_or(0) as usize + 1);
        for commit in unproven_commits.take_while(|commit| commit.layout <= layout) {
            let version = commit.header.version;
            let mut best_logs = logs.iter().filter(|log| Some(log.get_rank()) == best_rank);
            require!(
                best_logs.all(|log| log.find_builds(version).is_some()),
                "P3",
                "{quorum} are a quorum, but their best synced log lacks committed version {version}"
            );
            let mut builds = logs
                .iter()
                .flat_map(|log| log.find_builds(version))
                .flatten();
            require!(
                builds.any(
                    |&build| self.logs.recovered_builds.contains(&(version, build))
                        || self.is_durable_everywhere(layout, version, build)
                        // A child copies its parents' commits, and need never report them as uncommitted.
                        || self.is_durable_everywhere(commit.layout, version, build)
                ),
                "P3",
                "{quorum} are a quorum, but have synced committed version {version} only from builds that did not commit"
            );
        }
        Ok(())
    }

    /// Returns whether a majority of every partition has reported `version` from `build` as durable.
    fn is_durable_everywhere(&self, layout: u16, version: StateVersion, build: BuildId) -> bool {
        self.logs
            .holders
            .get(&(version, build))
            .is_some_and(|holders| {
                self.iter_layout(layout).all(|(partition, history)| {
                    let is_holder = |replica| holders.contains(&partition.get_node(replica));
                    history.iter_sets().any(|set| is_majority(set, is_holder))
                })
            })
    }
}
