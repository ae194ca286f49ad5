//! What the nodes that answer know about one history.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use kiroa_state_service::ReplicaEvidence;
use kiroa_storage::CommittedHeader;
use kiroa_types::{
    ClusterMembers, Header, HistoryId, LayoutPhase, MembershipRecord, NodeId, PartitionTarget,
    QuorumBasis, RecordPosition, StateVersion, SubtreeRoot, VoterAnswer,
};

use crate::{Objection, Plan, PlanError, get_durable_height};

/// A version that a node knows to be committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct KnownVersion {
    /// Its height.
    pub height: u64,
    /// The node.
    pub node: NodeId,
    /// [`StateVersion::get_lineage_prefix`].
    pub lineage_prefix: u64,
}

impl KnownVersion {
    /// Returns the knowledge of `node` that `version` is committed.
    pub fn new(node: NodeId, version: StateVersion) -> Self {
        Self {
            height: version.height,
            node,
            lineage_prefix: version.get_lineage_prefix(),
        }
    }
}

/// The answers of a cluster's nodes.
#[derive(Clone, Debug)]
pub struct Survey {
    history_id: HistoryId,
    /// For each partition, the replicas of this history by index.
    partitions: Vec<BTreeMap<u16, ReplicaEvidence>>,
    /// The configured replicas of each partition.
    targets: Vec<PartitionTarget>,
    /// The nodes that run another history. Nothing else of theirs counts.
    pub other_histories: BTreeMap<NodeId, HistoryId>,
    /// Those of them that have installed the surveyed history, but still have the `cluster.toml` of
    /// its parent.
    pub outdated_nodes: BTreeSet<NodeId>,
    /// The versions that nodes have heard of, apart from the watermarks of the surveyed layout.
    pub known_versions: Vec<KnownVersion>,
    /// The nodes that neither answer nor refuse connections.
    pub silent_nodes: Vec<NodeId>,
    /// By height, the headers that [`Self::list_missing_heights`] asks for.
    pub older_headers: BTreeMap<u64, Header>,
    /// For each replica that [must undo commits](crate::find_rollback_height) and can, its header at
    /// that height.
    pub rollback_headers: BTreeMap<NodeId, CommittedHeader>,
    /// During a split, the answers of the layout that is not surveyed.
    other_layout: Option<Box<Survey>>,
    /// The replicas of the children that have not answered, if the parents are surveyed.
    absent_children: Vec<NodeId>,
}

/// Returns the header at the watermark, or `None` without state.
pub(crate) fn get_committed_header(evidence: &ReplicaEvidence) -> Option<Header> {
    evidence.headers.last().map(|committed| committed.header)
}

impl Survey {
    /// Returns a survey without answers, of the partitions with `targets` in `history_id`.
    pub fn new(history_id: HistoryId, targets: &[PartitionTarget]) -> Self {
        Self {
            history_id,
            partitions: vec![BTreeMap::new(); targets.len()],
            targets: targets.to_vec(),
            other_histories: BTreeMap::new(),
            outdated_nodes: BTreeSet::new(),
            known_versions: Vec::new(),
            silent_nodes: Vec::new(),
            older_headers: BTreeMap::new(),
            rollback_headers: BTreeMap::new(),
            other_layout: None,
            absent_children: Vec::new(),
        }
    }

    /// Returns the survey of the state nodes of `members` that gave `answers`. During a split it has
    /// the children if one of them shows that they have taken over, and otherwise the parents.
    pub fn from_answers(
        history_id: HistoryId,
        members: &ClusterMembers,
        answers: impl IntoIterator<Item = (NodeId, ReplicaEvidence)>,
    ) -> Self {
        let [mut targets, mut parents] =
            [&members.targets, &members.parents].map(|it| Self::new(history_id, it));
        let parent_nodes = BTreeSet::from_iter(members.list_parent_nodes());
        for (node, evidence) in answers {
            match parent_nodes.contains(&node) {
                true => parents.add_evidence(node, evidence),
                false => targets.add_evidence(node, evidence),
            }
        }
        if parent_nodes.is_empty() {
            return targets;
        }
        let (mut survey, mut other) = match targets.find_origin() {
            Some(_) => (targets, parents),
            None => {
                let is_absent = |it: &NodeId| {
                    !parent_nodes.contains(it) && targets.find_evidence(*it).is_none()
                };
                parents.absent_children = members.list_state_nodes().filter(is_absent).collect();
                (parents, targets)
            }
        };
        survey.other_histories.append(&mut other.other_histories);
        survey.outdated_nodes.append(&mut other.outdated_nodes);
        let watermarks = other.iter_watermarks();
        (survey.known_versions)
            .extend(watermarks.map(|(node, it)| KnownVersion::new(node, it.version)));
        survey.other_layout = Some(other.into());
        survey
    }

    /// Returns the number of surveyed partitions.
    pub fn count_partitions(&self) -> u16 {
        self.partitions.len() as u16
    }

    fn find_origin(&self) -> Option<RecordPosition> {
        let mut records = self
            .iter_replicas()
            .filter_map(|(_, it)| it.record.as_ref());
        records.find_map(|record| match record.phase {
            LayoutPhase::Serving { origin } => Some(origin),
            LayoutPhase::Pending | LayoutPhase::Sealed { .. } => None,
        })
    }

    /// Returns whether the surveyed partitions are sealed, and some child has no quorum that shows
    /// whether it has later blocks.
    fn lacks_successor_quorum(&self) -> bool {
        let Some(LayoutPhase::Sealed { successor }) = self.find_latest_record(0).map(|it| it.phase)
        else {
            return false;
        };
        let children = self
            .other_layout
            .as_ref()
            .filter(|it| it.partitions.len() > self.partitions.len());
        let has_quorum = |children: &Self, partition| {
            let record = children.find_latest_record(partition);
            record.is_some_and(|it| it.is_electable(Some(successor)))
                && children.has_quorum(partition)
        };
        children.is_some_and(|children| {
            !(0..children.count_partitions()).all(|it| has_quorum(children, it))
        })
    }

    /// Returns the highest height that `get_height` gives for some replica of every partition.
    fn find_common_height(&self, get_height: fn(&ReplicaEvidence) -> Option<u64>) -> Option<u64> {
        let heights = (self.partitions.iter()).map(|it| it.values().filter_map(get_height).max());
        heights.min()?
    }

    /// Returns the committed heights that the children of an unfinished split have in every partition,
    /// and the surveyed parents do not. Only an export can save them.
    pub fn find_heights_of_children(&self) -> Option<RangeInclusive<u64>> {
        let children = (self.other_layout.as_ref())
            .filter(|it| it.partitions.len() > self.partitions.len())?;
        let last_height =
            children.find_common_height(|it| Some(it.headers.last()?.get_height()))?;
        let first_height = (self.find_common_height(get_durable_height)).map_or(0, |it| it + 1);
        Some(first_height..=last_height).filter(|it| !it.is_empty())
    }

    /// Returns the survey of the children if only they have `height`, and otherwise this one. That of the
    /// children shows nothing about later heights, because the parents may have committed more.
    #[cfg(feature = "cluster")]
    pub(crate) fn select_layout(self, height: Option<u64>) -> Self {
        let heights = self.find_heights_of_children();
        match heights
            .zip(height)
            .is_some_and(|(heights, height)| heights.contains(&height))
        {
            true => Self {
                other_histories: self.other_histories,
                ..*self.other_layout.expect("the children have `height`")
            },
            false => self,
        }
    }

    /// As [`Self::iter_replicas`], in both layouts of a split.
    pub fn iter_all_replicas(&self) -> impl Iterator<Item = (NodeId, &ReplicaEvidence)> {
        let others = self.other_layout.iter().flat_map(|it| it.iter_replicas());
        self.iter_replicas().chain(others)
    }

    /// Lists, with its incarnation, each replica that must be detached before `plan` is executed:
    /// its voters, and the other layout of a split, in which blocks could otherwise commit.
    pub fn list_attached_replicas(&self, plan: &Plan) -> Vec<(NodeId, u64)> {
        let mut voters = plan.list_voters();
        voters.retain(|&(node, _)| self.find_evidence(node).is_some_and(|it| !it.is_detached));
        let others = self.other_layout.iter().flat_map(|it| it.iter_replicas());
        let others = others.filter(|(_, it)| !it.is_detached && !it.is_log_stalled);
        voters.extend(others.map(|(node, it)| (node, it.incarnation)));
        voters
    }

    /// Lists, with its incarnation, each replica of either layout that is no voter of `plan`.
    pub fn list_unused_replicas(&self, plan: &Plan) -> Vec<(NodeId, u64)> {
        let voters = plan.list_voters();
        let replicas = self
            .iter_all_replicas()
            .map(|(node, it)| (node, it.incarnation));
        replicas.filter(|it| !voters.contains(it)).collect()
    }

    /// Records the answer of the state node `node`.
    ///
    /// The disk of an interrupted recovery still belongs to the surveyed history: its own was never
    /// published, so it has no block of its own.
    pub fn add_evidence(&mut self, node: NodeId, evidence: ReplicaEvidence) {
        let NodeId::State { partition, replica } = node else {
            panic!("{node} is not a state node");
        };
        let has_followed_leader = evidence.record.as_ref().is_some_and(|it| it.epoch > 0);
        let is_unpublished =
            evidence.history_id.is_child_of(self.history_id) && !has_followed_leader;
        if evidence.configured_history_id != self.history_id {
            if evidence.history_id == self.history_id {
                self.outdated_nodes.insert(node);
            }
            self.other_histories
                .insert(node, evidence.configured_history_id);
        } else if evidence.history_id != self.history_id && !is_unpublished {
            self.other_histories.insert(node, evidence.history_id);
        } else {
            self.partitions[usize::from(partition)].insert(replica, evidence);
        }
    }

    /// Discards the evidence of the replica `node` above `committed`, which is one of its headers.
    pub fn truncate_evidence(&mut self, node: NodeId, committed: CommittedHeader) {
        if let Some(mut evidence) = self.find_evidence(node).cloned() {
            (evidence.headers, evidence.blocks) = (vec![committed], Vec::new());
            self.add_evidence(node, evidence);
        }
    }

    /// Returns the header to which `node` can go back. A child of a split has no root for the old heights
    /// that it has copied, so nothing could verify its state there (P1).
    pub(crate) fn find_rollback_header(&self, node: NodeId) -> Option<CommittedHeader> {
        let header = self.rollback_headers.get(&node).copied();
        header.filter(|it| it.subtree_root != SubtreeRoot::UNKNOWN)
    }

    /// Returns the survey as it will be after the rollbacks. The undone versions stay known.
    pub(crate) fn apply_rollbacks(&self) -> Self {
        let mut survey = self.clone();
        let highest =
            (self.find_highest_watermark()).and_then(|(node, _)| self.find_evidence(node));
        let headers = highest.into_iter().flat_map(|it| &it.headers);
        (survey.older_headers).extend(headers.map(|it| (it.get_height(), it.header)));
        for (node, watermark) in self.iter_watermarks() {
            if let Some(committed) = self.find_rollback_header(node) {
                (survey.known_versions).push(KnownVersion::new(node, watermark.version));
                survey.truncate_evidence(node, committed);
            }
        }
        survey
    }

    /// Returns the surveyed history.
    pub fn history_id(&self) -> HistoryId {
        self.history_id
    }

    pub(crate) fn partitions(&self) -> &[BTreeMap<u16, ReplicaEvidence>] {
        &self.partitions
    }

    /// Iterates over the replicas of the surveyed history that have answered.
    pub fn iter_replicas(&self) -> impl Iterator<Item = (NodeId, &ReplicaEvidence)> {
        (0..)
            .zip(&self.partitions)
            .flat_map(|(partition, replicas)| {
                let replicas = replicas.iter();
                replicas.map(move |(&replica, evidence)| {
                    (NodeId::State { partition, replica }, evidence)
                })
            })
    }

    /// Returns the answer of `node`, if it is a replica of the surveyed history.
    pub fn find_evidence(&self, node: NodeId) -> Option<&ReplicaEvidence> {
        let NodeId::State { partition, replica } = node else {
            return None;
        };
        self.partitions.get(usize::from(partition))?.get(&replica)
    }

    /// Iterates over the watermarks of the replicas that have state.
    pub(crate) fn iter_watermarks(&self) -> impl Iterator<Item = (NodeId, Header)> {
        self.iter_replicas()
            .filter_map(|(node, evidence)| Some((node, get_committed_header(evidence)?)))
    }

    /// Returns the highest watermark and its replica, whose headers define the committed chain.
    pub fn find_highest_watermark(&self) -> Option<(NodeId, Header)> {
        self.iter_watermarks()
            .max_by_key(|(_, header)| header.version.height)
    }

    /// Returns the header of the committed chain at `height`.
    pub(crate) fn find_committed_header(&self, height: u64) -> Option<Header> {
        let (node, watermark) = self.find_highest_watermark()?;
        let distance = watermark.version.height.checked_sub(height)?;
        let recent_headers = self.find_evidence(node)?.headers.iter();
        match recent_headers.rev().nth(distance as usize) {
            Some(committed) => Some(committed.header),
            None => self.older_headers.get(&height).copied(),
        }
    }

    /// Lists the heights that a selection compares, and that precede the evidence of the replica
    /// with the [highest watermark](Self::find_highest_watermark).
    pub fn list_missing_heights(&self) -> BTreeSet<u64> {
        let first_height = self
            .find_highest_watermark()
            .and_then(|(node, _)| self.find_evidence(node)?.headers.first())
            .map_or(0, |committed| committed.get_height());
        let watermarks = self.iter_watermarks().map(|(_, it)| it.version.height);
        let blocks = self.iter_replicas().flat_map(|(_, it)| &it.blocks);
        watermarks
            .chain(blocks.map(|block| block.version.height))
            .chain(self.known_versions.iter().map(|known| known.height))
            .filter(|&height| height < first_height)
            .collect()
    }

    fn find_latest_record(&self, partition: u16) -> Option<&MembershipRecord> {
        let replicas = self.partitions[usize::from(partition)].values();
        let records = replicas.filter_map(|evidence| evidence.record.as_ref());
        records.max_by_key(|record| record.get_position())
    }

    /// Lists the silent nodes that may know later blocks. Only a quorum has every committed one:
    /// without it, even the latest record that answers may have been replaced.
    pub(crate) fn list_silence_objections(&self) -> Vec<Objection> {
        let is_relevant = |node: &NodeId| match *node {
            NodeId::State { partition, .. } => {
                self.is_surveyed(*node) && self.classify_quorum(partition, |_| true).is_none()
            }
            _ => true,
        };
        let nodes = self.silent_nodes.iter().copied().filter(is_relevant);
        let children = self
            .absent_children
            .iter()
            .copied()
            .filter(|_| self.lacks_successor_quorum());
        let objections =
            (nodes.map(Objection::SilentNode)).chain(children.map(Objection::AbsentChild));
        objections.chain(self.find_layout_objection()).collect()
    }

    /// A seal needs only a majority of the first parent, so answers without one prove its absence only
    /// if they are a quorum. Otherwise the children may have taken over, unless all replicas of one of
    /// them have answered without a serving record.
    fn find_layout_objection(&self) -> Option<Objection> {
        let children = self.other_layout.as_ref()?;
        let lacks_answer = |child| {
            let mut nodes = self.absent_children.iter();
            nodes.any(|it| matches!(*it, NodeId::State { partition, .. } if partition == child))
        };
        let is_unknown = (0..children.count_partitions()).all(lacks_answer)
            && !self.lacks_successor_quorum()
            && self.classify_quorum(0, |_| true).is_none();
        is_unknown.then(|| Objection::UnknownLayout(self.absent_children.clone()))
    }

    /// Returns false for a state node of the other layout of a split.
    fn is_surveyed(&self, node: NodeId) -> bool {
        let get_layout = |node: NodeId| node.get_partition_id().map(|it| it.layout);
        self.other_layout.is_none()
            || self
                .iter_replicas()
                .any(|(it, _)| get_layout(it) == get_layout(node))
    }

    /// Returns whether the replicas of `partition` that can promise an epoch are a quorum.
    pub fn has_quorum(&self, partition: u16) -> bool {
        let basis = self.classify_quorum(partition, |it| !it.is_detached && !it.is_log_stalled);
        basis.is_some() && !self.lacks_successor_quorum()
    }

    /// Returns the basis on which the attached replicas of `partition` have every commit, if they do.
    pub(crate) fn classify_knowledge(&self, partition: u16) -> Option<QuorumBasis> {
        let is_attached = |evidence: &ReplicaEvidence| !evidence.is_detached;
        let get_answer = |replica| self.get_answer(partition, replica, is_attached);
        let record = self.find_latest_record(partition)?;
        let basis = match record.is_known_to_verified_voters(get_answer) {
            true => QuorumBasis::Verified,
            false => self.classify_quorum(partition, is_attached)?,
        };
        (!self.lacks_successor_quorum()).then_some(basis)
    }

    /// Returns whether verified replicas have every commit of each partition, so that no other node
    /// can know a later one.
    pub(crate) fn has_verified_knowledge(&self) -> bool {
        (0..self.count_partitions())
            .all(|it| self.classify_knowledge(it) == Some(QuorumBasis::Verified))
    }

    /// Returns the basis if the replicas of `partition` that `is_counted` accepts are a quorum of its
    /// latest record.
    fn classify_quorum(
        &self,
        partition: u16,
        is_counted: fn(&ReplicaEvidence) -> bool,
    ) -> Option<QuorumBasis> {
        let get_answer = |replica| self.get_answer(partition, replica, is_counted);
        let record = self.find_latest_record(partition)?;
        self.targets[usize::from(partition)].classify_quorum(record, get_answer)
    }

    fn get_answer(
        &self,
        partition: u16,
        replica: u16,
        is_counted: fn(&ReplicaEvidence) -> bool,
    ) -> VoterAnswer {
        let evidence = self.find_evidence(NodeId::State { partition, replica });
        evidence
            .filter(|it| is_counted(it))
            .map_or(VoterAnswer::Silent, |it| {
                let has_log = it.record.is_some() && !it.headers.is_empty();
                it.voting_status.to_answer(has_log, it.min_tolerance)
            })
    }

    /// Lists the nodes of histories that may be later than the surveyed one, and fails if one is
    /// known to be later.
    pub(crate) fn check_other_histories(&self) -> Result<Vec<Objection>, PlanError> {
        let mut objections = Vec::new();
        for (&node, &history_id) in &self.other_histories {
            if history_id.is_child_of(self.history_id) {
                return Err(PlanError::ReplacedHistory { node, history_id });
            } else if !self.history_id.is_child_of(history_id) {
                objections.push(Objection::OtherHistory { node, history_id });
            }
        }
        Ok(objections)
    }
}
