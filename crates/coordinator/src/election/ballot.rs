//! The answers on which an election is decided.

use std::collections::BTreeSet;

use kiroa_protocol::{ReplicaStatus, VotingStatus};
use kiroa_types::{LayoutPhase, MembershipRecord, NodeId};

use super::prefix::Logs;
use crate::replicas::{Partition, Quorum, QuorumBasis, Replica, has_log};

/// A quorum of one partition with its answers.
pub(super) struct Ballot<'a> {
    quorum: Quorum<'a>,
    /// The members of the quorum's record whose answers count.
    answers: Vec<(&'a Replica, &'a ReplicaStatus)>,
}

impl<'a> Ballot<'a> {
    /// Counts the answers of `partition`, without the `excluded` replicas if the others are a
    /// verified quorum.
    pub(super) fn count_answers(
        partition: &'a Partition,
        excluded: &BTreeSet<NodeId>,
        get_answer: impl Fn(&'a Replica) -> Option<&'a ReplicaStatus>,
    ) -> Option<Self> {
        let get_included_answer =
            |it: &'a Replica| get_answer(it).filter(|_| !excluded.contains(&it.node()));
        Self::collect_answers(partition, get_included_answer)
            .filter(|ballot| ballot.basis() == QuorumBasis::Verified)
            .or_else(|| Self::collect_answers(partition, &get_answer))
    }

    fn collect_answers(
        partition: &'a Partition,
        get_answer: impl Fn(&'a Replica) -> Option<&'a ReplicaStatus>,
    ) -> Option<Self> {
        let quorum = partition.find_quorum(&get_answer)?;
        let replicas = partition.replicas().iter();
        let answers = replicas
            .filter(|replica| quorum.record.is_member(replica.index()))
            .filter_map(|replica| Some((replica, get_answer(replica)?)))
            .filter(|(_, status)| status.voting_status != VotingStatus::Loading)
            .collect();
        Some(Self { quorum, answers })
    }

    pub(super) fn basis(&self) -> QuorumBasis {
        self.quorum.basis
    }

    pub(super) fn iter_replicas(&self) -> impl Iterator<Item = &'a Replica> {
        self.answers.iter().map(|&(replica, _)| replica)
    }

    pub(super) fn list_logs(&self) -> Logs<'a> {
        let answers = self.answers.iter().filter(|(_, status)| has_log(status));
        Vec::from_iter(answers.map(|&(replica, status)| (replica.node(), status)))
    }

    /// Returns the first record of `epoch`, whose prefix ends at `start_height`.
    pub(super) fn reissue_record(&self, epoch: u64, start_height: u64) -> MembershipRecord {
        let record = self.quorum.record;
        MembershipRecord {
            epoch,
            sequence: 0,
            required_height: start_height,
            phase: match record.phase {
                LayoutPhase::Pending => LayoutPhase::Serving {
                    origin: record.get_position(),
                },
                phase => phase,
            },
            ..record.clone()
        }
    }
}
