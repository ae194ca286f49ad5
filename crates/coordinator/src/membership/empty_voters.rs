//! Empty voters that count towards the durability of a record. See `journal/f129-empty-voter.md`.
//!
//! An empty replica that has received a record can be verified only with that one or a later one, and is
//! faulty until then. It thus equals a voter that has synced the record and then lost its disk, which
//! every quorum allows for (P3). It never counts in a commit.

use std::collections::{BTreeMap, BTreeSet};

use kiroa_protocol::VotingStatus;
use kiroa_types::{RecordPosition, VoterSet};

use super::MembershipContext;
use crate::replicas::Partition;

#[derive(Default)]
pub(super) struct EmptyVoters {
    /// For each partition, its record and a sequence from which every heartbeat carries it.
    announcements: BTreeMap<u16, (RecordPosition, u64)>,
}

impl EmptyVoters {
    pub(super) fn observe_record(
        &mut self,
        partition: &Partition,
        context: &MembershipContext<'_>,
    ) {
        let current = (partition.record().get_position(), context.next_sequence);
        let known = self
            .announcements
            .entry(partition.index())
            .or_insert(current);
        if known.0 != current.0 {
            *known = current;
        }
    }

    /// Lists the admitted empty voters that have received the record, if their set has no majority
    /// without them and tolerates them.
    pub(super) fn list_needed(
        &self,
        partition: &Partition,
        context: &MembershipContext<'_>,
    ) -> BTreeSet<u16> {
        let (position, sequence) = self.announcements[&partition.index()];
        assert_eq!(
            position,
            partition.record().get_position(),
            "the record is observed first"
        );
        let is_empty = |index: &u16| {
            partition.find_replica(*index).is_some_and(|replica| {
                context.admissions.get_incarnation(replica).is_some()
                    && replica.get_status_since(sequence).is_some_and(|status| {
                        status.voting_status == VotingStatus::Empty
                            && status.promised_epoch == position.epoch
                    })
            })
        };
        let list_voters = |set: &VoterSet| {
            let empty = Vec::from_iter(set.voters.iter().copied().filter(is_empty));
            let is_needed = !set.has_majority(|it| !empty.contains(&it));
            (is_needed && empty.len() <= set.tolerance.into()).then_some(empty)
        };
        partition
            .record()
            .list_sets()
            .filter_map(list_voters)
            .flatten()
            .collect()
    }
}
