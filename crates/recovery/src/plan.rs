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
    selection::{Selection, find_root, get_log_epoch},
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
    /// The watermark of each replica that must undo commits.
    undone_heights: BTreeMap<NodeId, u64>,
}

/// The objections that an operator has accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Consent {
    /// Those of the plan that was shown.
    ShownObjections,
    /// Any, because the answer preceded the evidence.
    AnyObjection,
}

/// One partition's part of a [`Plan`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartitionPlan {
    /// The first record. A leader adds the other replicas of `cluster.toml` to it.
    pub record: MembershipRecord,
    /// Indexes of the voters that hold the version. The others copy it from them.
    pub sources: BTreeSet<u16>,
    target: CommittedHeader,
    voters: BTreeMap<u16, Voter>,
}

/// What a survey has found on one voter of a first record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Voter {
    incarnation: u64,
    /// The height up to which its log has the chain.
    shared_height: u64,
    log_epoch: Option<u64>,
}

/// Plans a history that starts at the last block which every partition of `survey` can supply.
/// `tolerance` is the target in `cluster.toml`.
pub fn plan_recovery(survey: &Survey, tolerance: u16) -> Result<Plan, PlanError> {
    let other_histories = survey.check_other_histories()?;
    let mut undone_heights = BTreeMap::from_iter(
        survey
            .iter_watermarks()
            .map(|(node, it)| (node, it.version.height)),
    );
    undone_heights.retain(|node, _| survey.find_rollback_header(*node).is_some());
    let survey = &survey.apply_rollbacks();
    let selection = Selection::new(survey)?;
    let committed = selection.committed;
    check_watermarks(survey, &selection)?;
    let plans = survey.partitions().iter().enumerate();
    let plans =
        plans.map(|(index, replicas)| PartitionPlan::new(&selection, index, replicas, tolerance));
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
        undone_heights,
        adopted: Vec::from_iter(computed_headers.map(|&(it, build)| (it.version, build))),
    })
}

/// Returns the last committed height that every partition of `survey` has. A replica whose watermark
/// is above it must undo commits.
pub fn find_rollback_height(survey: &Survey) -> Option<u64> {
    Some(Selection::new(survey).ok()?.committed.version.height)
}

/// Fails if a replica has commits above the selection that it cannot undo.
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
        partition: usize,
        replicas: &BTreeMap<u16, ReplicaEvidence>,
        tolerance: u16,
    ) -> Self {
        let header = selection.committed;
        let start_height = selection.get_header().version.height;
        let subtree_root = selection
            .find_subtree_root(partition, header)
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
            find_root(evidence, header.version) == Some(subtree_root)
                && selection.find_shared_height(partition, evidence) == Some(start_height)
        });
        Self {
            // A repetition must rank an installed log like the one that it was adopted from.
            record: MembershipRecord {
                sequence: get_log_epoch(selection.best_logs[partition].evidence).unwrap_or(0),
                ..MembershipRecord::new(0, start_height, set)
            },
            sources: sources.map(|&(&replica, _)| replica).collect(),
            target: CommittedHeader {
                header,
                subtree_root,
            },
            voters: BTreeMap::from_iter(voters.iter().map(|&(&replica, evidence)| {
                let shared_height = selection.find_shared_height(partition, evidence);
                let voter = Voter {
                    incarnation: evidence.incarnation,
                    shared_height: shared_height.unwrap_or(0),
                    log_epoch: get_log_epoch(evidence),
                };
                (replica, voter)
            })),
        }
    }
}

impl Plan {
    /// Describes a part of this plan that an operator who has accepted `confirmed` has not accepted.
    pub fn find_unconfirmed_change(&self, confirmed: &Self, consent: Consent) -> Option<String> {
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
            let objection = objection.filter(|_| consent == Consent::ShownObjections);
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
            for (&replica, voter) in &plan.voters {
                voters.push((NodeId::State { partition, replica }, voter.incarnation));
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
            for (&replica, voter) in &plan.voters {
                let node = NodeId::State { partition, replica };
                let installation = Installation {
                    incarnation: voter.incarnation,
                    history_id,
                    target: plan.target,
                    adopted: self.adopted.clone(),
                    headers: self.headers.clone(),
                    record: plan.record.clone(),
                    sources: plan.sources.clone(),
                    shared_height: *self
                        .undone_heights
                        .get(&node)
                        .unwrap_or(&voter.shared_height),
                    interim_record: voter.log_epoch.map(|log_epoch| MembershipRecord {
                        sequence: log_epoch.min(plan.record.sequence),
                        required_height: voter.shared_height,
                        ..plan.record.clone()
                    }),
                };
                let stage = usize::from(!plan.sources.contains(&replica));
                stages[stage].push((node, installation));
            }
        }
        stages
    }
}
