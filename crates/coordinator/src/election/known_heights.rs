//! The committed heights that the other coordinators and the shards hold in memory. They are the
//! only evidence against an election on old disks.

use std::collections::{BTreeMap, BTreeSet};

use kiroa_protocol::{ReplicaStatus, Timestamp, VotingStatus};
use kiroa_types::NodeId;

use crate::{
    replicas::{Replica, Replicas, is_voter},
    timeouts::HEARTBEAT_INTERVAL,
};

/// What shows that a quorum has every committed block, from the strongest to the weakest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum QuorumKind {
    /// A majority votes without the operator's trust.
    Verified,
    /// Every replica has state. The operator may have restored all of them on purpose.
    Complete,
    /// The quorum needs a trusted replica, or one that is or may have been empty.
    Assumed,
}

/// Returns the weakest kind of any partition, by the statuses that `select` yields.
pub(super) fn classify_quorums<'a>(
    replicas: &'a Replicas,
    select: impl Fn(&Replica) -> Option<&ReplicaStatus>,
) -> QuorumKind {
    let is_verified = |status: &ReplicaStatus| is_voter(status) && !status.is_vote_assumed;
    let is_assumed = |status: &ReplicaStatus| {
        status.is_vote_assumed || status.voting_status == VotingStatus::Empty
    };
    let classify_partition = |partition: &'a [Replica]| {
        if replicas.has_majority(partition, |it| select(it).is_some_and(is_verified)) {
            QuorumKind::Verified
        } else if partition.len() == 2 || partition.iter().filter_map(&select).any(is_assumed) {
            // An empty one of two replicas copies its peer before the election, so no status shows it.
            QuorumKind::Assumed
        } else {
            QuorumKind::Complete
        }
    };
    let kinds = replicas.iter_partitions().map(classify_partition);
    kinds.max().unwrap_or(QuorumKind::Verified)
}

#[derive(Default)]
pub(super) struct KnownHeights {
    /// The shards and the other coordinators.
    members: BTreeSet<NodeId>,
    /// The first sequence of the current election's requests, if it needs any.
    first_sequence: Option<u64>,
    /// The members that have answered one of those requests.
    answered: BTreeSet<NodeId>,
    /// Each node's height, and the first heartbeat sequence issued after it became known. An entry
    /// outlasts failed elections, because its node may become unreachable.
    heights: BTreeMap<NodeId, (u64, u64)>,
    next_request_at: Timestamp,
}

impl KnownHeights {
    pub(super) fn set_members(&mut self, members: BTreeSet<NodeId>) {
        self.members = members;
    }

    pub(super) fn start_election(&mut self) {
        self.first_sequence = None;
        self.answered.clear();
    }

    /// Starts the requests of this election at `next_sequence`, unless `kind` needs none.
    pub(super) fn start_requests(&mut self, kind: QuorumKind, next_sequence: u64) {
        if kind != QuorumKind::Verified {
            self.first_sequence.get_or_insert(next_sequence);
        }
    }

    /// Returns the recipients of the due requests. A candidate repeats them to all members, so that
    /// the restart of a member withdraws its height.
    pub(super) fn poll_recipients(&mut self, now: Timestamp, is_electing: bool) -> Vec<NodeId> {
        if self.first_sequence.is_none() || now < self.next_request_at {
            return Vec::new();
        }
        self.next_request_at = now + HEARTBEAT_INTERVAL;
        let members = self.members.iter().copied();
        Vec::from_iter(members.filter(|node| is_electing || !self.answered.contains(node)))
    }

    /// Records that `node` answered request `sequence`. Returns false if that is not of this election.
    pub(super) fn record_answer(&mut self, node: NodeId, sequence: u64) -> bool {
        let is_current =
            self.members.contains(&node) && self.first_sequence.is_some_and(|it| sequence >= it);
        self.answered.extend(is_current.then_some(node));
        is_current
    }

    pub(super) fn record_height(&mut self, node: NodeId, height: u64, next_sequence: u64) {
        if self.heights.get(&node).is_none_or(|it| it.0 != height) {
            self.heights.insert(node, (height, next_sequence));
        }
    }

    pub(super) fn clear_heights(&mut self) {
        self.heights.clear();
    }

    pub(super) fn have_all_answered(&self) -> bool {
        self.members.is_subset(&self.answered)
    }

    /// Returns the highest entry of `heights` that bounds an election of `kind`, with its node.
    pub(super) fn find_bound(&self, kind: QuorumKind) -> Option<((u64, u64), NodeId)> {
        let is_binding = |node: &NodeId| match node {
            NodeId::Coordinator(_) => kind != QuorumKind::Verified,
            _ => kind == QuorumKind::Assumed,
        };
        let entries = self.heights.iter().filter(|(node, _)| is_binding(node));
        entries.map(|(&node, &entry)| (entry, node)).max()
    }
}
