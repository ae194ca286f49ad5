//! The commit rule and its results.

use std::collections::BTreeMap;

use bytes::Bytes;
use kiroa_protocol::{
    Build, Outcome, RECEIPT_PARTITION, ReplicaStatus, Timestamp,
    api::{ApiError, BlockResult},
};
use kiroa_types::{
    BuildId, Divergence, Hash, Header, NodeId, SessionId, StateVersion, SubtreeRoot,
    limits::MAX_LIVE_SESSIONS,
};

use crate::{
    divergence::DivergenceState,
    history::History,
    receipt_requests::ReceiptRequests,
    replicas::{Partition, Replica, Replicas, has_state},
};

/// What a majority of every partition must have done with a version.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Requirement {
    /// Hashed it, and either logged it or still be able to.
    Hashed,
    /// Hashed and logged it.
    Durable,
}

/// Two replicas that report different outcomes.
type Disagreement = (NodeId, NodeId);

/// Returns the outcome of `session` in each partition, if all meet `requirement` for one build.
/// Outputs of different builds could form a root that neither build gives (P1).
fn collect_outcomes<'a>(
    replicas: &'a Replicas,
    epoch: u64,
    session: &SessionId,
    requirement: Requirement,
) -> Result<Option<Vec<&'a Outcome>>, Disagreement> {
    let find_report = |replica: &'a Replica| {
        let report = replica.find_report(epoch, session)?;
        Some((report, report.outcome.as_ref()?))
    };
    let (mut outcomes, mut common_builds) = (Vec::new(), Vec::<BuildId>::new());
    for partition in replicas.iter_partitions() {
        let (mut first, mut build_lists) = (None, Vec::new());
        for replica in partition.members() {
            let Some((report, outcome)) = find_report(replica) else {
                continue;
            };
            let (first_node, first_outcome) = *first.get_or_insert((replica.node(), outcome));
            if first_outcome != outcome {
                return Err((first_node, replica.node()));
            }
            if report.is_durable || (requirement == Requirement::Hashed && replica.is_reachable()) {
                build_lists.push((replica.index(), &report.builds));
            }
        }
        if outcomes.is_empty() {
            common_builds.extend(build_lists.iter().flat_map(|&(_, builds)| builds));
        }
        common_builds.retain(|build| {
            partition.record().has_majority(|voter| {
                let mut lists = build_lists.iter();
                lists.any(|&(index, builds)| index == voter && builds.contains(build))
            })
        });
        match first {
            Some((_, outcome)) if !common_builds.is_empty() => outcomes.push(outcome),
            _ => return Ok(None),
        }
    }
    Ok(Some(outcomes))
}

/// Returns whether a majority of every partition has hashed `session`.
pub(crate) fn is_executed(replicas: &Replicas, epoch: u64, session: &SessionId) -> bool {
    let outcomes = collect_outcomes(replicas, epoch, session, Requirement::Hashed);
    matches!(outcomes, Ok(Some(_)))
}

/// Lists the voters that keep their partition from a durable majority for `session`.
pub(crate) fn list_unlogged_replicas(
    replicas: &Replicas,
    epoch: u64,
    session: &SessionId,
) -> Vec<NodeId> {
    let is_durable = |replica: &Replica| has_logged(replica, epoch, session);
    replicas
        .iter_partitions()
        .filter(|partition| !partition.has_majority(is_durable))
        .flat_map(|partition| partition.iter_voters())
        .filter(|replica| !is_durable(replica))
        .map(Replica::node)
        .collect()
}

/// Returns whether `replica` has hashed and synced `session` in `epoch`.
pub(crate) fn has_logged(replica: &Replica, epoch: u64, session: &SessionId) -> bool {
    let report = replica.find_report(epoch, session);
    report.is_some_and(|report| report.is_durable && report.outcome.is_some())
}

/// The committed chain, as far as this coordinator knows it.
pub(crate) struct Commits {
    history: History,
    /// The receipts of uncommitted sessions with their digest. Replicas send them only once.
    receipts: BTreeMap<SessionId, (Hash, Bytes)>,
    receipt_requests: ReceiptRequests,
    divergence: DivergenceState,
    /// Set once a replica has committed another block than this coordinator. That replica's disk
    /// keeps the evidence, so nothing commits until this process restarts.
    history_conflict: Option<ApiError>,
    /// The height above which a split holds the commits.
    max_height: u64,
    block_count: u64,
    transaction_count: u64,
}

impl Commits {
    pub(crate) fn new(base: Header, build: Build) -> Self {
        Self {
            history: History::new(base, build),
            receipts: BTreeMap::new(),
            receipt_requests: ReceiptRequests::default(),
            divergence: DivergenceState::default(),
            history_conflict: None,
            max_height: u64::MAX,
            block_count: 0,
            transaction_count: 0,
        }
    }

    pub(crate) fn history(&self) -> &History {
        &self.history
    }

    pub(crate) fn divergence(&self) -> &DivergenceState {
        &self.divergence
    }

    pub(crate) fn divergence_mut(&mut self) -> &mut DivergenceState {
        &mut self.divergence
    }

    pub(crate) fn history_conflict(&self) -> Option<&ApiError> {
        self.history_conflict.as_ref()
    }

    /// Returns why no further block is taken, if results or histories disagree.
    pub(crate) fn find_problem(&self) -> Option<ApiError> {
        (self.divergence.find_problem()).or_else(|| self.history_conflict.clone())
    }

    /// Returns the numbers of blocks and of transactions that this coordinator committed.
    pub(crate) fn get_totals(&self) -> (u64, u64) {
        (self.block_count, self.transaction_count)
    }

    /// Makes the next heartbeat round ask for the receipts from `version` on.
    pub(crate) fn request_receipts(&mut self, version: StateVersion) {
        self.receipt_requests.record_missing(version);
    }

    /// Returns the version whose receipts the heartbeat round at `now` must ask for.
    pub(crate) fn take_receipt_request(&mut self, now: Timestamp) -> Option<StateVersion> {
        self.receipt_requests.take_due_request(now)
    }

    pub(crate) fn set_max_height(&mut self, max_height: u64) {
        self.max_height = max_height;
    }

    /// Forgets the partitions' roots, because another layout has replaced them.
    pub(crate) fn leave_layout(&mut self) {
        self.history.clear_partition_roots();
    }

    /// Stops the commits from `height` on for good.
    pub(crate) fn report_divergence(&mut self, height: u64, detail: String) {
        (self.divergence).record_report(Divergence { height, detail }, None);
    }

    fn observe_headers(&mut self, from: NodeId, status: &ReplicaStatus, is_leading: bool) {
        let Some(header) = status.headers.last().filter(|_| has_state(status)) else {
            return;
        };
        let height = header.version.height;
        if let Some(known) = self.history.get_result(height)
            && known.header != *header
        {
            let detail = format!("{from} has committed another header");
            if known.header.version == header.version {
                self.report_divergence(height, detail);
            } else if self.history_conflict.is_none() {
                tracing::error!(height, detail, "results disagree; commits are stopped");
                self.history_conflict = Some(ApiError::Divergence { height, detail });
            }
        }
        if !is_leading {
            self.history.merge_headers(&status.headers);
        }
    }

    /// Takes the receipts from any `status`, also an overtaken one, and checks its watermark. A
    /// coordinator that does not lead learns the committed headers from it.
    pub(crate) fn observe_status(
        &mut self,
        from: NodeId,
        status: &mut ReplicaStatus,
        is_leading: bool,
    ) {
        self.observe_headers(from, status, is_leading);
        if !matches!(from, NodeId::State { partition, .. } if partition == RECEIPT_PARTITION) {
            return;
        }
        for report in &mut status.versions {
            if let Some(receipts) = report.receipts.take()
                && is_leading
                && report.session.height > self.history.committed_height()
            {
                // Only abandoned proposals fill the map, and dropped receipts are requested again.
                if self.receipts.len() >= 2 * MAX_LIVE_SESSIONS {
                    self.receipts.clear();
                }
                (self.receipts.entry(report.session))
                    .or_insert_with(|| (Hash::digest(&receipts), receipts));
            }
        }
    }

    /// Records the partitions' `roots` at the watermark, which an election has verified.
    pub(crate) fn set_partition_roots(&mut self, roots: Vec<SubtreeRoot>) {
        self.history.set_partition_roots(roots);
    }

    /// Folds the partitions' outcomes into the block's result once they meet `requirement`.
    pub(crate) fn compute_result(
        &mut self,
        replicas: &Replicas,
        epoch: u64,
        session: SessionId,
        requirement: Requirement,
    ) -> Option<BlockResult> {
        Some(self.fold_outcomes(replicas, epoch, session, requirement)?.0)
    }

    /// As [`Self::compute_result`], with the partitions' roots.
    fn fold_outcomes(
        &mut self,
        replicas: &Replicas,
        epoch: u64,
        session: SessionId,
        requirement: Requirement,
    ) -> Option<(BlockResult, Vec<SubtreeRoot>)> {
        let is_blocked =
            self.divergence.blocks_height(session.height) || self.history_conflict.is_some();
        let outcomes = match collect_outcomes(replicas, epoch, &session, requirement) {
            Ok(outcomes) => outcomes.filter(|_| !is_blocked)?,
            Err((first, second)) => {
                let detail = format!("{first} and {second} report different outcomes");
                self.report_divergence(session.height, detail);
                return None;
            }
        };
        let receipts_root = outcomes[usize::from(RECEIPT_PARTITION)].receipts_root;
        let Some((_, receipts)) =
            (self.receipts.get(&session)).filter(|(digest, _)| *digest == receipts_root)
        else {
            self.receipts.remove(&session);
            (self.receipt_requests).record_missing(session.derive_version());
            return None;
        };
        let roots: Vec<_> = outcomes.iter().map(|outcome| outcome.root).collect();
        let header = Header {
            version: session.derive_version(),
            block_hash: session.block_hash,
            state_root: kiroa_trie::fold_roots(&roots)
                .expect("the topology has a valid partition count"),
            receipts_root,
        };
        let receipts = Some(receipts.clone());
        Some((self.history.create_result(header, receipts), roots))
    }

    /// Commits `session` if it follows the watermark and is durable on a majority of every
    /// partition (P3).
    pub(crate) fn commit_session(
        &mut self,
        replicas: &Replicas,
        epoch: u64,
        session: SessionId,
    ) -> bool {
        if session.height > self.max_height
            || !replicas
                .iter_partitions()
                .all(Partition::is_record_applicable)
            || session.base_version != self.history.committed().version
        {
            return false;
        }
        let Some((result, roots)) =
            self.fold_outcomes(replicas, epoch, session, Requirement::Durable)
        else {
            return false;
        };
        tracing::debug!(height = session.height, base_version = %session.base_version, block_hash = %session.block_hash, state_root = %result.header.state_root, "committed");
        self.block_count += 1;
        self.transaction_count += result.receipts.as_ref().map_or(0, Bytes::len) as u64;
        self.history.push_result(result);
        self.history.set_partition_roots(roots);
        (self.receipts).retain(|other, _| other.height > session.height);
        true
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::{MembershipRecord, VoterSet};

    use super::*;
    use crate::test_support::{EPOCH, create_replicas, create_report, create_session};

    /// Two partitions of three replicas, each with the given builds, or without the version.
    fn meets_requirement(builds: [&[u64]; 6], requirement: Requirement) -> bool {
        let session = create_session();
        let reports = builds.map(|builds| (!builds.is_empty()).then(|| create_report(builds)));
        let replicas = create_replicas(reports);
        let outcomes = collect_outcomes(&replicas, EPOCH, &session, requirement);
        outcomes.unwrap().is_some()
    }

    #[test]
    fn p3_commit_needs_a_majority_of_every_partition() {
        let is_durable = |builds| meets_requirement(builds, Requirement::Durable);
        assert!(is_durable([&[1], &[1], &[], &[], &[1], &[1]]));
        assert!(!is_durable([&[1], &[1], &[1], &[], &[], &[1]]));
    }

    #[test]
    fn p3_commit_needs_both_sets_of_a_joint_record_and_counts_no_learner() {
        let verdicts = [0, 1, 2].map(|missing_index| {
            let create_report = |index| (index != missing_index).then(|| create_report(&[1]));
            let mut replicas = create_replicas(std::array::from_fn(create_report));
            replicas.partitions_mut()[0].set_record(MembershipRecord {
                next_set: Some(VoterSet::new([1])),
                learners: [2].into(),
                ..MembershipRecord::new(EPOCH, 0, VoterSet::new([0]))
            });
            let outcomes =
                collect_outcomes(&replicas, EPOCH, &create_session(), Requirement::Durable);
            outcomes.unwrap().is_some()
        });
        assert_eq!(verdicts, [false, false, true]);
    }

    #[test]
    fn p1_commit_needs_one_build_or_an_equal_reexecution() {
        let is_durable = |builds| meets_requirement(builds, Requirement::Durable);
        assert!(!is_durable([&[1], &[1], &[1], &[2], &[2], &[2]]));
        assert!(!is_durable([&[1, 2], &[1], &[1], &[2], &[2], &[2]]));
        assert!(is_durable([&[1, 2], &[1, 2], &[1], &[2], &[2], &[]]));
    }
}
