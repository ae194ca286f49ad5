//! The states of the model and the actions between them.

use kiroa_types::{LayoutPhase, MembershipRecord, RecordPosition, VoterSet};

pub(crate) const MAX_REPLICAS: usize = 6;
pub(crate) const MAX_LEADERS: usize = 4;
const MAX_BLOCKS: usize = 2;
const MAX_RECORDS: usize = 2;

/// The blocks and a record of the leader of `epoch`, which is 0 on an empty disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Disk {
    pub(crate) epoch: u8,
    pub(crate) sequence: u8,
    pub(crate) height: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Replica {
    pub(crate) promise: u8,
    pub(crate) disk: Disk,
    /// Whether it started with an old or empty disk and is not verified yet.
    pub(crate) is_faulty: bool,
    /// What it last acknowledged to each leader, possibly before a restart.
    pub(crate) acknowledgements: [Disk; MAX_LEADERS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Record {
    /// Bit `k` is set if replica `k` of each partition votes.
    pub(crate) voter_mask: u8,
    pub(crate) required_height: u8,
    pub(crate) phase: LayoutPhase,
}

/// Leader `i` owns epoch `i + 1`. It has won it if it has a record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Leader {
    pub(crate) is_of_children: bool,
    /// A block is identified by the epoch that proposed it.
    pub(crate) blocks: [u8; MAX_BLOCKS],
    pub(crate) height: u8,
    pub(crate) start_height: u8,
    pub(crate) committed_height: u8,
    /// The records of the parents and of the children, by sequence.
    pub(crate) records: [[Option<Record>; MAX_RECORDS]; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    /// The parents, and then each child partition.
    pub(crate) replicas: [Replica; MAX_REPLICAS],
    pub(crate) leaders: [Leader; MAX_LEADERS],
    pub(crate) origin: Option<RecordPosition>,
    pub(crate) block_count: u8,
    pub(crate) pending_record_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// The leader with this index takes a step.
    Leader(usize, Step),
    /// The replica with this index restarts with an old or empty disk.
    RestoreDisk(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// The replicas in `replica_mask` promise, the faulty ones with `old_disk`.
    Elect {
        is_of_children: bool,
        replica_mask: u8,
        old_disk: Disk,
    },
    ProposeBlock,
    /// The replica syncs `disk`, after an admission if it is faulty.
    SyncReplica {
        replica: usize,
        disk: Disk,
    },
    CommitBlock,
    IssuePendingRecord {
        voter_mask: u8,
    },
    Seal,
    /// The leader takes the position of its successor as the origin.
    LearnOrigin(RecordPosition),
}

pub(crate) fn get_epoch(leader: usize) -> u8 {
    leader as u8 + 1
}

impl Disk {
    pub(crate) fn get_position(self) -> RecordPosition {
        RecordPosition {
            epoch: self.epoch.into(),
            sequence: self.sequence.into(),
        }
    }
}

impl Record {
    pub(crate) fn to_membership_record(self, position: RecordPosition) -> MembershipRecord {
        let voters = VoterSet::new((0..8).filter(|voter| self.voter_mask >> voter & 1 == 1));
        MembershipRecord {
            sequence: position.sequence,
            phase: self.phase,
            ..MembershipRecord::new(position.epoch, self.required_height.into(), voters)
        }
    }
}

impl Leader {
    /// Returns the last record of one layout, with its sequence.
    pub(crate) fn find_record(&self, is_of_children: bool) -> Option<(u8, Record)> {
        let records = self.records[usize::from(is_of_children)]
            .into_iter()
            .flatten();
        (0..).zip(records).last()
    }

    pub(crate) fn push_record(&mut self, is_of_children: bool, record: Record) {
        let sequence = self
            .find_record(is_of_children)
            .map_or(0, |(last, _)| last + 1);
        self.records[usize::from(is_of_children)][usize::from(sequence)] = Some(record);
    }

    pub(crate) fn is_elected(&self) -> bool {
        self.find_record(self.is_of_children).is_some()
    }

    pub(crate) fn find_successor(&self) -> Option<RecordPosition> {
        match self.find_record(false)?.1.phase {
            LayoutPhase::Sealed { successor } => Some(successor),
            LayoutPhase::Pending | LayoutPhase::Serving { .. } => None,
        }
    }
}

impl State {
    fn get_author(&self, disk: Disk) -> Option<&Leader> {
        Some(&self.leaders[usize::from(disk.epoch.checked_sub(1)?)])
    }

    pub(crate) fn read_blocks(&self, disk: Disk) -> &[u8] {
        self.get_author(disk)
            .map_or(&[], |leader| &leader.blocks[..disk.height.into()])
    }

    pub(crate) fn read_record(&self, is_of_children: bool, disk: Disk) -> Option<Record> {
        self.get_author(disk)?.records[usize::from(is_of_children)][usize::from(disk.sequence)]
    }

    /// Lists the disks that `leader` may write in one layout. A child of it gets only commits.
    pub(crate) fn list_disks(&self, leader: usize, is_of_children: bool) -> Vec<Disk> {
        let (author, epoch) = (&self.leaders[leader], get_epoch(leader));
        let max_height = match author.is_of_children == is_of_children {
            true => author.height,
            false => author.committed_height,
        };
        let records = (0..).zip(
            author.records[usize::from(is_of_children)]
                .into_iter()
                .flatten(),
        );
        Vec::from_iter(records.flat_map(|(sequence, record)| {
            (record.required_height..=max_height).map(move |height| Disk {
                epoch,
                sequence,
                height,
            })
        }))
    }
}
