//! The kinds of quorum, and which of them confirm an epoch.

use kiroa_protocol::{ReplicaStatus, VotingStatus};

use super::{Replica, Replicas, is_verified_voter};

/// What shows that a quorum has every committed block, from the strongest to the weakest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum QuorumKind {
    /// A majority votes without the operator's trust.
    Verified,
    /// Every replica has state. The operator may have restored all of them on purpose.
    Complete,
    /// Every replica has state, but none has followed a leader. This is the first start, or the
    /// replicas have loaded the base state again by unused markers.
    Initial,
    /// The quorum needs a replica that is trusted, is empty, or has not caught up since it was.
    Assumed,
}

/// Yields the kind and the index of each partition in which the statuses from `select` are a quorum.
pub(crate) fn classify_quorums<'a>(
    replicas: &'a Replicas,
    select: impl Fn(&'a Replica) -> Option<&'a ReplicaStatus>,
) -> impl Iterator<Item = (QuorumKind, u16)> {
    let classify_partition = move |(partition, index): (&'a [Replica], u16)| {
        let statuses = || partition.iter().filter_map(&select);
        let has_had_leader = statuses().any(|status| status.log_epoch > 0);
        let is_assumed = |status: &ReplicaStatus| {
            status.is_vote_assumed
                || status.voting_status == VotingStatus::Empty
                || (has_had_leader && status.log_epoch == 0)
        };
        let verified_count = statuses().filter(|it| is_verified_voter(it)).count();
        let kind = if verified_count >= replicas.topology().majority() {
            QuorumKind::Verified
        } else if statuses().any(is_assumed) {
            QuorumKind::Assumed
        } else if has_had_leader {
            QuorumKind::Complete
        } else {
            QuorumKind::Initial
        };
        (replicas.has_quorum(partition, &select)).then_some((kind, index))
    };
    (replicas.iter_partitions().zip(0..)).filter_map(classify_partition)
}

/// Returns the weakest result of [`classify_quorums`], or `None` if some partition has no quorum.
pub(crate) fn find_weakest_quorum<'a>(
    replicas: &'a Replicas,
    select: impl Fn(&'a Replica) -> Option<&'a ReplicaStatus>,
) -> Option<(QuorumKind, u16)> {
    let quorums = Vec::from_iter(classify_quorums(replicas, select));
    let has_all_quorums = quorums.len() == replicas.iter_partitions().len();
    quorums.into_iter().max().filter(|_| has_all_quorums)
}

impl Replicas {
    /// Returns the quorum that had promised no epoch above `epoch` when heartbeat `sequence` was
    /// issued. A verified one of any partition suffices, because an election needs them all.
    /// Otherwise the disks may be old, so every partition needs a quorum, and the weakest decides.
    pub(crate) fn find_confirming_quorum(
        &self,
        epoch: u64,
        sequence: u64,
    ) -> Option<(QuorumKind, u16)> {
        classify_quorums(self, |it| it.get_confirmation(epoch, sequence))
            .find(|&(kind, _)| kind == QuorumKind::Verified)
            .or_else(|| find_weakest_quorum(self, |it| it.get_confirmation(epoch, sequence)))
    }

    /// Returns whether no epoch above `epoch` had been granted when heartbeat `sequence` was issued.
    pub(crate) fn confirms_epoch(&self, epoch: u64, sequence: u64) -> bool {
        (self.find_confirming_quorum(epoch, sequence))
            .is_some_and(|(kind, _)| kind != QuorumKind::Assumed)
    }
}
