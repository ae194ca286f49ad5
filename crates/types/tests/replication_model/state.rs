//! The states of the model and the actions between them.

use kiroa_types::VoterAnswer;

pub(crate) const MAX_REPLICAS: usize = 5;
pub(crate) const MAX_LEADERS: usize = 3;
pub(crate) const MAX_PARTITIONS: usize = 2;
pub(crate) const MAX_BLOCKS: usize = 2;
pub(crate) const MAX_CHANGES: usize = 2;

/// A block height and a record's sequence within one epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Position {
    pub(crate) height: u8,
    pub(crate) sequence: u8,
}

impl Position {
    pub(crate) fn has_reached(self, other: Self) -> bool {
        self.height >= other.height && self.sequence >= other.sequence
    }
}

/// The blocks and the record of the leader of `epoch`, which is 0 on an empty disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Disk {
    pub(crate) epoch: u8,
    pub(crate) position: Position,
}

/// What a leader has established about the running incarnation of a replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Admission {
    #[default]
    Unknown,
    Promised,
    Confirming,
    Admitted(Position),
}

/// A [`VoterAnswer`] that can be sorted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Answer {
    #[default]
    Silent,
    Unverified {
        min_tolerance: u8,
    },
    Verified,
}

impl From<Answer> for VoterAnswer {
    fn from(answer: Answer) -> Self {
        match answer {
            Answer::Silent => Self::Silent,
            Answer::Unverified { min_tolerance } => Self::Unverified {
                min_tolerance: min_tolerance.into(),
            },
            Answer::Verified => Self::Verified,
        }
    }
}

/// What one leader knows about one replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct View {
    pub(crate) admission: Admission,
    /// The answer in the leader's current confirmation round.
    pub(crate) answer: Answer,
    pub(crate) acknowledged: Option<Position>,
}

/// Holds everything that refers to the replica, so that sorting replicas changes nothing else.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Replica {
    pub(crate) partition: u8,
    /// Bit `k` is set if the replica is in voter set `k`.
    pub(crate) set_mask: u8,
    pub(crate) promise: u8,
    pub(crate) disk: Disk,
    /// Whether it started with an old or empty disk and is not verified yet.
    pub(crate) is_faulty: bool,
    pub(crate) views: [View; MAX_LEADERS],
}

/// A membership record, which names its voter sets by index. It is joint if they differ.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Record {
    pub(crate) set: u8,
    pub(crate) next_set: u8,
    pub(crate) required_height: u8,
}

/// Leader `i` owns epoch `i + 1`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Leader {
    pub(crate) phase: Phase,
    /// During the election, the best log and the best record of each partition's answers.
    pub(crate) best_disks: [Disk; MAX_PARTITIONS],
    /// A block is identified by the epoch that proposed it.
    pub(crate) blocks: [u8; MAX_BLOCKS],
    pub(crate) height: u8,
    pub(crate) start_height: u8,
    pub(crate) committed_height: u8,
    /// The records of each partition, by sequence.
    pub(crate) records: [[Record; 2 * MAX_CHANGES + 1]; MAX_PARTITIONS],
    pub(crate) sequences: [u8; MAX_PARTITIONS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) enum Phase {
    #[default]
    Promising,
    Confirming,
    Leading,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    pub(crate) replicas: [Replica; MAX_REPLICAS],
    pub(crate) leaders: [Leader; MAX_LEADERS],
    /// The tolerance of each voter set.
    pub(crate) tolerances: [u8; MAX_CHANGES + 1],
    /// The published `min_tolerance` of each partition, which also limits its faulty replicas.
    pub(crate) min_tolerances: [u8; MAX_PARTITIONS],
    pub(crate) block_count: u8,
    pub(crate) change_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// The leader with this index takes a step.
    Leader(usize, Step),
    /// The replica with this index restarts with an old or empty disk.
    RestoreDisk(usize),
}

/// A decision of a leader, or a replica's handling of its request together with the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    CollectPromise {
        replica: usize,
    },
    ConfirmPromise {
        replica: usize,
        disk: Disk,
    },
    SelectPrefix,
    ProposeBlock,
    SyncReplica {
        replica: usize,
        position: Position,
    },
    CommitBlock,
    ObserveRestart {
        replica: usize,
    },
    ConfirmEpoch {
        replica: usize,
    },
    AdmitReplicas,
    BeginChange {
        partition: usize,
        voter_mask: u8,
        tolerance: u8,
    },
    FinishChange {
        partition: usize,
    },
    PublishTolerance {
        partition: usize,
    },
}

pub(crate) fn get_epoch(leader: usize) -> u8 {
    leader as u8 + 1
}

impl Disk {
    /// Returns the log with the highest epoch and height, and the record with the highest epoch and
    /// sequence.
    pub(crate) fn select_best(self, other: Self) -> Self {
        if self.epoch != other.epoch {
            return self.max(other);
        }
        let position = Position {
            height: self.position.height.max(other.position.height),
            sequence: self.position.sequence.max(other.position.sequence),
        };
        Self { position, ..self }
    }
}

impl Leader {
    pub(crate) fn get_record(&self, partition: usize) -> Record {
        self.records[partition][usize::from(self.sequences[partition])]
    }

    pub(crate) fn get_committed_blocks(&self) -> &[u8] {
        &self.blocks[..self.committed_height.into()]
    }

    /// Returns the lowest height at which a replica may store the record with `sequence`.
    pub(crate) fn get_required_height(&self, partition: usize, sequence: u8) -> u8 {
        let record = self.records[partition][usize::from(sequence)];
        self.start_height.max(record.required_height)
    }
}

impl State {
    pub(crate) fn get_committed_blocks(&self) -> &[u8] {
        let chains = self.leaders.iter().map(Leader::get_committed_blocks);
        chains.max_by_key(|blocks| blocks.len()).unwrap_or_default()
    }

    fn get_author(&self, disk: Disk) -> Option<&Leader> {
        Some(&self.leaders[usize::from(disk.epoch.checked_sub(1)?)])
    }

    pub(crate) fn read_blocks(&self, disk: Disk) -> &[u8] {
        self.get_author(disk)
            .map_or(&[], |leader| &leader.blocks[..disk.position.height.into()])
    }

    /// Returns the records of the disk's epoch up to the one that it stores.
    pub(crate) fn read_records(&self, partition: usize, disk: Disk) -> &[Record] {
        self.get_author(disk).map_or(&[], |leader| {
            &leader.records[partition][..=disk.position.sequence.into()]
        })
    }

    /// Lists the empty disk and every disk that any leader may have written.
    pub(crate) fn list_old_disks(&self, partition: usize) -> Vec<Disk> {
        let mut disks = vec![Disk::default()];
        for (index, leader) in self.leaders.iter().enumerate() {
            if leader.phase != Phase::Leading {
                continue;
            }
            for sequence in 0..=leader.sequences[partition] {
                let heights = leader.get_required_height(partition, sequence)..=leader.height;
                disks.extend(heights.map(|height| Disk {
                    epoch: get_epoch(index),
                    position: Position { height, sequence },
                }));
            }
        }
        disks
    }

    /// Returns the same value for states that differ only in the order of their replicas, or in
    /// acknowledgements of committed blocks and replaced records, which no rule reads.
    pub(crate) fn compute_representative(&self) -> Self {
        let mut state = *self;
        for replica in &mut state.replicas {
            for (view, leader) in replica.views.iter_mut().zip(&self.leaders) {
                if let Some(position) = &mut view.acknowledged {
                    position.height = position.height.max(leader.committed_height);
                    if position.sequence < leader.sequences[usize::from(replica.partition)] {
                        position.sequence = 0;
                    }
                }
            }
        }
        state.replicas.sort_unstable();
        state
    }
}
