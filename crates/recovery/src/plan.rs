//! The decisions of a recovery: its version, its first records and the order of its requests.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use kiroa_protocol::VotingStatus;
use kiroa_state_service::{Installation, ReplicaEvidence};
use kiroa_storage::CommittedHeader;
use kiroa_trie::fold_roots;
use kiroa_types::{BuildId, Header, HistoryId, MembershipRecord, NodeId, StateVersion, VoterSet};

use crate::{
    Objection, PlanError, Survey,
    selection::{BestLog, Selection, find_root, get_log_epoch},
    survey::get_committed_header,
};

/// The start of a new history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    /// The header at which it starts.
    pub header: Header,
    /// By partition index.
    pub partitions: Vec<PartitionPlan>,
    /// What the operator must accept first.
    pub objections: Vec<Objection>,
    /// The consecutive committed headers above the lowest watermark of any source, and at least the last.
    headers: Vec<Header>,
    /// The later versions. An installation must not commit them: another partition may have a single
    /// copy, and after its loss no repetition could take that commit back.
    adopted: Vec<(StateVersion, BuildId)>,
}

/// One partition's part of a [`Plan`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartitionPlan {
    /// The first record. A leader adds the other replicas of `cluster.toml` to it.
    pub record: MembershipRecord,
    /// Indexes of the voters that hold the version. The others copy it from them.
    pub sources: BTreeSet<u16>,
    target: CommittedHeader,
    /// The surveyed incarnation of each voter.
    incarnations: BTreeMap<u16, u64>,
}

/// Plans a history that starts at the last block which every partition of `survey` can supply.
/// `tolerance` is the target in `cluster.toml`.
pub fn plan_recovery(survey: &Survey, tolerance: u16) -> Result<Plan, PlanError> {
    let other_histories = survey.check_other_histories()?;
    let selection = Selection::new(survey)?;
    let committed = selection.committed;
    check_watermarks(survey, &selection)?;
    let logs = selection.best_logs.iter().zip(survey.partitions());
    let plans =
        logs.map(|(log, replicas)| PartitionPlan::new(&selection, log, replicas, tolerance));
    let partitions = Vec::from_iter(plans);
    if let Some(index) = partitions.iter().position(|it| it.sources.is_empty()) {
        return Err(PlanError::StalledLog(NodeId::State {
            partition: index as u16,
            replica: selection.best_logs[index].replica,
        }));
    }
    let roots = Vec::from_iter(partitions.iter().map(|it| it.target.subtree_root));
    if fold_roots(&roots).ok() != Some(committed.state_root) {
        return Err(PlanError::WrongRoot(committed.version.height));
    }
    let first_height = survey
        .iter_replicas()
        .filter(|(_, evidence)| find_root(evidence, committed.version).is_some())
        .filter_map(|(_, evidence)| Some(evidence.headers.last()?.get_height() + 1))
        .fold(committed.version.height, u64::min);
    let heights = (first_height..=committed.version.height).rev();
    let mut headers = Vec::from_iter(heights.map_while(|height| selection.find_header(height)));
    headers.reverse();
    let mut objections = selection.list_objections();
    objections.extend(survey.list_silence_objections());
    objections.extend(other_histories);
    let computed_headers = selection.computed_headers.iter();
    Ok(Plan {
        header: selection.get_header(),
        partitions,
        objections,
        headers,
        adopted: Vec::from_iter(computed_headers.map(|&(it, build)| (it.version, build))),
    })
}

/// An installation truncates only uncommitted blocks.
fn check_watermarks(survey: &Survey, selection: &Selection<'_>) -> Result<(), PlanError> {
    let header = selection.get_header();
    match survey.find_highest_watermark() {
        Some((node, watermark)) if watermark.version.height > header.version.height => {
            let mut logs = selection.best_logs.iter();
            let index = logs.position(|log| log.shared_header == header);
            Err(PlanError::StalePartition {
                partition: index.expect("the shortest best log ends the chain") as u16,
                height: header.version.height,
                node,
                committed_height: watermark.version.height,
            })
        }
        _ => Ok(()),
    }
}

impl PartitionPlan {
    fn new(
        selection: &Selection<'_>,
        best_log: &BestLog<'_>,
        replicas: &BTreeMap<u16, ReplicaEvidence>,
        tolerance: u16,
    ) -> Self {
        let header = selection.committed;
        // A logged outcome may be that of a build which did not commit, and a committed one is not.
        let mut all_evidence = replicas.values();
        let committer = all_evidence.find(|it| get_committed_header(it) == Some(header));
        let subtree_root = find_root(committer.unwrap_or(best_log.evidence), header.version)
            .expect("the best log holds the selected version");
        let (mut voters, empty_replicas): (Vec<_>, Vec<_>) = replicas
            .iter()
            .filter(|(_, it)| !it.is_log_stalled && it.voting_status != VotingStatus::Loading)
            .partition(|(_, it)| !it.headers.is_empty());
        // The history waits for the copy of each empty voter, so it takes only those that its
        // tolerance needs. The others copy as learners while blocks commit.
        let missing_count = (2 * usize::from(tolerance)).saturating_sub(voters.len());
        voters.extend(empty_replicas.into_iter().take(missing_count));
        let set = VoterSet {
            voters: voters.iter().map(|&(&replica, _)| replica).collect(),
            tolerance: tolerance.min(voters.len() as u16 / 2),
        };
        let sources = voters.iter().filter(|(_, evidence)| {
            let mut computed_headers = selection.computed_headers.iter();
            find_root(evidence, header.version) == Some(subtree_root)
                && computed_headers.all(|(it, _)| best_log.is_shared_with(evidence, it.version))
        });
        Self {
            // A repetition must rank an installed log like the one that it was adopted from.
            record: MembershipRecord {
                sequence: get_log_epoch(best_log.evidence).unwrap_or(0),
                ..MembershipRecord::new(0, selection.get_header().version.height, set)
            },
            sources: sources.map(|&(&replica, _)| replica).collect(),
            target: CommittedHeader {
                header,
                subtree_root,
            },
            incarnations: BTreeMap::from_iter(
                voters
                    .iter()
                    .map(|&(&replica, it)| (replica, it.incarnation)),
            ),
        }
    }
}

impl Plan {
    /// Describes a part of this plan that an operator who has accepted `confirmed` has not accepted.
    pub fn find_unconfirmed_change(&self, confirmed: &Self) -> Option<String> {
        // Which node reports a loss may change.
        let is_accepted = |objection: &Objection| {
            confirmed.objections.iter().any(|it| match (objection, it) {
                (
                    Objection::LostVersion { height, .. },
                    Objection::LostVersion { height: limit, .. },
                ) => height <= limit,
                _ => objection == it,
            })
        };
        let (height, min_tolerance) = (self.header.version.height, self.get_min_tolerance());
        if height < confirmed.header.version.height {
            Some(format!("the replicas now end at height {height}"))
        } else if min_tolerance < confirmed.get_min_tolerance() {
            Some(format!(
                "the replicas now permit a tolerance of {min_tolerance}"
            ))
        } else {
            let objection = self.objections.iter().find(|it| !is_accepted(it));
            objection.map(Objection::to_string)
        }
    }

    /// Returns the highest `min_tolerance` under which every first record has a quorum.
    pub fn get_min_tolerance(&self) -> u16 {
        let tolerances = self.partitions.iter().map(|it| it.record.set.tolerance);
        tolerances.min().expect("a cluster has a partition")
    }

    /// Lists the voters of the first records, each with its surveyed incarnation.
    pub fn list_voters(&self) -> Vec<(NodeId, u64)> {
        let mut voters = Vec::new();
        for (partition, plan) in (0..).zip(&self.partitions) {
            for (&replica, &incarnation) in &plan.incarnations {
                voters.push((NodeId::State { partition, replica }, incarnation));
            }
        }
        voters
    }

    /// Lists the installations of `history_id` on the sources, and those on the other voters, which
    /// follow them. The id may be published once all have finished.
    ///
    /// Every voter must have been detached in the survey. Otherwise the old history can acknowledge
    /// a block that an installation then truncates.
    pub fn list_installations(&self, history_id: HistoryId) -> [Vec<(NodeId, Installation)>; 2] {
        let mut stages = [Vec::new(), Vec::new()];
        for (partition, plan) in (0..).zip(&self.partitions) {
            assert!(plan.record.set.is_valid(), "{:?}", plan.record);
            for (&replica, &incarnation) in &plan.incarnations {
                let installation = Installation {
                    incarnation,
                    history_id,
                    target: plan.target,
                    adopted: self.adopted.clone(),
                    headers: self.headers.clone(),
                    record: plan.record.clone(),
                    sources: plan.sources.clone(),
                };
                let stage = usize::from(!plan.sources.contains(&replica));
                stages[stage].push((NodeId::State { partition, replica }, installation));
            }
        }
        stages
    }
}
