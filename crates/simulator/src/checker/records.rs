//! The membership records that leaders issue. These checks count voters themselves, so that they
//! also detect a defect in the production quorum functions.

use std::collections::{BTreeMap, BTreeSet};

use kiroa_protocol::{ReplicaStatus, VotingStatus};
use kiroa_types::{LayoutPhase, MembershipRecord, NodeId, PartitionId, RecordPosition, VoterSet};

use super::{Checker, get_partition};
use crate::{
    Trigger,
    report::{CheckResult, require},
};

/// The records of one partition in the current history.
pub(super) struct RecordHistory {
    records: BTreeMap<RecordPosition, MembershipRecord>,
    /// The highest record that a majority of each of its sets has held at one time.
    durable_position: RecordPosition,
    /// The highest record that each replica has reported while verified, from its current disk.
    acknowledgements: BTreeMap<u16, RecordPosition>,
    /// Each epoch, with each replica that has reported its promise while it was not faulty.
    correct_promises: BTreeSet<(u64, u16)>,
    /// The pending record from which a child may elect, once the seal of its parent is durable.
    origin: Option<RecordPosition>,
}

pub(super) fn is_majority(set: &VoterSet, predicate: impl Fn(u16) -> bool) -> bool {
    let mut matches = set.voters.iter().filter(|&&voter| predicate(voter));
    matches.nth(set.voters.len() / 2).is_some()
}

fn is_sealed(record: &MembershipRecord) -> bool {
    matches!(record.phase, LayoutPhase::Sealed { .. })
}

fn have_equal_sets(first: &MembershipRecord, second: &MembershipRecord) -> bool {
    first.set == second.set && first.next_set == second.next_set
}

/// Returns the counter of the change that a joint record begins.
fn name_change(set: &VoterSet, next_set: &VoterSet) -> &'static str {
    match next_set.tolerance.cmp(&set.tolerance) {
        std::cmp::Ordering::Greater => "record.higher_tolerance",
        std::cmp::Ordering::Less => "record.lower_tolerance",
        _ if next_set.voters.is_subset(&set.voters) => "record.demotion",
        _ if next_set.voters.is_superset(&set.voters) => "record.promotion",
        _ => "record.replacement",
    }
}

impl RecordHistory {
    pub(super) fn new(first_record: MembershipRecord) -> Self {
        Self {
            durable_position: first_record.get_position(),
            records: [(first_record.get_position(), first_record)].into(),
            acknowledgements: BTreeMap::new(),
            correct_promises: BTreeSet::new(),
            origin: None,
        }
    }

    /// Returns the history of a partition that a split may create.
    pub(super) fn for_child() -> Self {
        Self::new(MembershipRecord {
            phase: LayoutPhase::Pending,
            ..MembershipRecord::new(0, 0, VoterSet::new([]))
        })
    }

    pub(super) fn origin(&self) -> Option<RecordPosition> {
        self.origin
    }

    pub(super) fn can_elect(&self) -> bool {
        self.origin.is_some() || self.get_durable_record().phase != LayoutPhase::Pending
    }

    pub(super) fn find_record(&self, position: RecordPosition) -> Option<&MembershipRecord> {
        self.records.get(&position)
    }

    pub(super) fn set_origin(&mut self, origin: RecordPosition) {
        (self.origin, self.durable_position) = (Some(origin), origin);
    }

    pub(super) fn get_durable_record(&self) -> &MembershipRecord {
        &self.records[&self.durable_position]
    }

    /// Iterates over the records that an election may still select.
    pub(super) fn iter_selectable_records(&self) -> impl Iterator<Item = &MembershipRecord> {
        self.records
            .range(self.durable_position..)
            .map(|(_, record)| record)
    }

    pub(super) fn iter_sets(&self) -> impl Iterator<Item = &VoterSet> {
        self.records.values().flat_map(|record| record.list_sets())
    }

    /// Returns the last record that the leader of `epoch` announced before it committed `height`.
    pub(super) fn find_commit_record(&self, epoch: u64, height: u64) -> &MembershipRecord {
        let mut records = self.records.values();
        records
            .rfind(|it| it.epoch <= epoch && (it.sequence == 0 || it.required_height < height))
            .expect("the first record has epoch 0 and sequence 0")
    }

    pub(super) fn discard_acknowledgement(&mut self, replica: u16) {
        self.acknowledgements.remove(&replica);
    }
}

impl Checker {
    pub(super) fn get_history_mut(&mut self, partition: PartitionId) -> &mut RecordHistory {
        self.records
            .get_mut(&partition)
            .expect("the partition exists")
    }

    pub(crate) fn get_durable_record(&self, partition: PartitionId) -> &MembershipRecord {
        self.records[&partition].get_durable_record()
    }

    /// P3: checks a record in a leader's heartbeat.
    pub(super) fn check_record(
        &mut self,
        partition: PartitionId,
        record: &MembershipRecord,
    ) -> CheckResult {
        let (history, position) = (&self.records[&partition], record.get_position());
        let existing = history.records.get(&position);
        if existing == Some(record) {
            return Ok(());
        }
        require!(
            existing.is_none() || self.is_beyond_tolerance,
            "P3",
            "partition {partition} has both {record:?} and {existing:?}"
        );
        for set in record.list_sets() {
            require!(
                set.voters.len() / 2 >= usize::from(set.tolerance) && !set.voters.is_empty(),
                "P3",
                "a whole majority of {set:?} may be faulty in partition {partition}"
            );
        }
        if record.phase == LayoutPhase::Pending {
            self.check_pending_record(partition, record)?;
        } else if record.sequence == 0 {
            self.check_origin(partition, record)?;
            self.check_election(partition, record)?;
        } else if let LayoutPhase::Sealed { successor } = record.phase {
            self.check_seal(partition, record, successor)?;
        } else if let Some(next_set) = &record.next_set {
            self.coverage
                .count_event(name_change(&record.set, next_set));
            self.satisfied_triggers.push(Trigger::JointRecord);
        } else if record.set != history.get_durable_record().set {
            self.satisfied_triggers.push(Trigger::FinalRecord);
        }
        self.get_history_mut(partition)
            .records
            .insert(position, record.clone());
        Ok(())
    }

    /// Invariants 2 and 3: the election that has reissued `record` included a correct voter of each
    /// majority, and found a record that no durable one has replaced.
    fn check_election(&mut self, partition: PartitionId, record: &MembershipRecord) -> CheckResult {
        if self.is_beyond_tolerance {
            return Ok(());
        }
        let (history, epoch) = (&self.records[&partition], record.epoch);
        for set in record.list_sets() {
            require!(
                !is_majority(set, |voter| !history
                    .correct_promises
                    .contains(&(epoch, voter))),
                "P3",
                "epoch {epoch} begins, but a majority of {set:?} in partition {partition} has no correct voter that promised it"
            );
        }
        let durable_record = history.get_durable_record();
        let is_selected = |earlier: &MembershipRecord| {
            earlier.epoch < epoch
                && have_equal_sets(earlier, record)
                && is_sealed(earlier) == is_sealed(record)
        };
        require!(
            durable_record.epoch >= epoch || history.iter_selectable_records().any(is_selected),
            "P3",
            "epoch {epoch} begins with {record:?} in partition {partition}, although {durable_record:?} is durable"
        );
        self.coverage.count_event(match record.next_set {
            Some(_) => "check.election_under_joint_record",
            None => "check.election",
        });
        Ok(())
    }

    /// Records the promise and the record in a status of the state node `node`.
    pub(super) fn record_acknowledgement(
        &mut self,
        node: NodeId,
        status: &ReplicaStatus,
    ) -> CheckResult {
        let NodeId::State { replica, .. } = node else {
            panic!("{node} has sent a replica's status");
        };
        let partition = get_partition(node);
        let history = self
            .records
            .get_mut(&partition)
            .expect("the partition exists");
        if !self.replicas[&node].is_faulty {
            history
                .correct_promises
                .insert((status.promised_epoch, replica));
        }
        let Some(record) = &status.record else {
            return Ok(());
        };
        let position = record.get_position();
        if history.records.get(&position) != Some(record) {
            // An interim record acknowledges nothing, and no election may select it.
            if self.replicas[&node].is_restored_interim_status(status) {
                self.coverage.count_event("check.interim_record");
                return Ok(());
            }
            require!(
                self.is_beyond_tolerance,
                "P3",
                "{node} has stored {record:?}, which no leader has issued"
            );
            return Ok(());
        }
        if status.voting_status == VotingStatus::Voting && status.promised_epoch == record.epoch {
            let highest = history.acknowledgements.entry(replica).or_default();
            *highest = position.max(*highest);
            let has_record = |voter| {
                history
                    .acknowledgements
                    .get(&voter)
                    .is_some_and(|it| it.epoch == record.epoch && *it >= position)
            };
            if record.phase != LayoutPhase::Pending
                && record.list_sets().all(|set| is_majority(set, has_record))
            {
                history.durable_position = history.durable_position.max(position);
                if let LayoutPhase::Sealed { successor } = record.phase {
                    self.enter_layout(partition.layout + 1, successor)?;
                }
            }
        }
        Ok(())
    }

    /// Returns whether a leader may know `record` as durable, also from disks that are lost by now.
    pub(super) fn was_acknowledged(
        &self,
        partition: PartitionId,
        record: &MembershipRecord,
    ) -> bool {
        let has_record = |replica| {
            self.get_replica(partition, replica).highest_position >= record.get_position()
        };
        record.list_sets().all(|set| is_majority(set, has_record))
    }

    /// P3: a replica leaves only after a record in which it does not vote is durable.
    pub(crate) fn check_removal(&mut self, node: NodeId) -> CheckResult {
        let NodeId::State { replica, .. } = node else {
            panic!("{node} is no replica");
        };
        let partition = get_partition(node);
        let is_removed = self.records[&partition]
            .iter_selectable_records()
            .any(|it| !it.is_voter(replica) && self.was_acknowledged(partition, it));
        require!(
            is_removed || self.is_replaced(partition.layout) || self.is_beyond_tolerance,
            "P3",
            "replica {replica} of partition {partition} leaves, but its durable record is {:?}",
            self.get_durable_record(partition)
        );
        self.coverage.count_event("check.removal");
        Ok(())
    }
}
