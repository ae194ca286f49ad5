//! The bounds, the steps and the invariant.

use std::ops::Range;

use kiroa_types::{LayoutPhase, MembershipRecord, RecordPosition, VoterAnswer};
use stateright::{Model, Property};

use crate::state::{Action, Disk, Leader, Record, State, Step, get_epoch};

pub(crate) const SAFETY: &str = "no commit is lost";
pub(crate) const COMPLETION: &str = "the children commit a block";

/// A rule of "Splits" in `docs/protocol.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rule {
    /// Without it, the children elect as soon as they have caught up.
    Seal,
    CompleteChildren,
    DurableSeal,
    SealedEpochCommitsNothing,
    OnlyOriginIsElectable,
    NoAdmissionAfterSeal,
}

#[derive(Clone, Debug)]
pub(crate) struct SplitModel {
    pub(crate) parent_count: usize,
    pub(crate) child_partition_count: usize,
    /// The replicas of each child partition.
    pub(crate) child_count: usize,
    /// The number of them that a pending record names.
    pub(crate) child_voter_count: usize,
    pub(crate) leader_count: usize,
    pub(crate) block_count: u8,
    pub(crate) pending_record_count: u8,
    pub(crate) removed_rule: Option<Rule>,
}

impl SplitModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Lists the indexes of the replicas of each partition in one layout.
    fn list_partitions(&self, is_of_children: bool) -> Vec<Range<usize>> {
        let (first, size, count) = match is_of_children {
            true => (
                self.parent_count,
                self.child_count,
                self.child_partition_count,
            ),
            false => (0, self.parent_count, 1),
        };
        Vec::from_iter((0..count).map(|index| first + index * size..first + (index + 1) * size))
    }

    fn find_record(state: &State, leader: usize, is_of_children: bool) -> Option<MembershipRecord> {
        let (sequence, record) = state.leaders[leader].find_record(is_of_children)?;
        let (epoch, sequence) = (get_epoch(leader).into(), sequence.into());
        Some(record.to_membership_record(RecordPosition { epoch, sequence }))
    }

    fn has_quorum(
        state: &State,
        partition: &Range<usize>,
        record: &MembershipRecord,
        is_answering: impl Fn(usize) -> bool,
    ) -> bool {
        record.has_quorum(|voter| match partition.start + usize::from(voter) {
            index if !is_answering(index) => VoterAnswer::Silent,
            index if state.replicas[index].is_faulty => {
                VoterAnswer::Unverified { min_tolerance: 0 }
            }
            _ => VoterAnswer::Verified,
        })
    }

    /// Returns whether a majority of each partition has the record of `leader` and `height`.
    fn is_durable(&self, state: &State, leader: usize, height: u8) -> bool {
        let is_of_children = state.leaders[leader].is_of_children;
        let record = Self::find_record(state, leader, is_of_children).expect("it is elected");
        self.list_partitions(is_of_children)
            .iter()
            .all(|partition| {
                record.has_majority(|voter| {
                    let disk = state.replicas[partition.start + usize::from(voter)]
                        .acknowledgements[leader];
                    disk.get_position() == record.get_position() && disk.height >= height
                })
            })
    }

    /// Returns the leader that an election among `replica_mask` creates, if those are a quorum.
    fn elect_leader(
        &self,
        state: &State,
        is_of_children: bool,
        replica_mask: u8,
        old_disk: Disk,
    ) -> Option<Leader> {
        let is_answering = |index: usize| replica_mask >> index & 1 == 1;
        let get_disk = |index: usize| match state.replicas[index] {
            replica if replica.is_faulty => old_disk,
            replica => replica.disk,
        };
        let (mut logs, mut records) = (Vec::new(), Vec::new());
        for partition in self.list_partitions(is_of_children) {
            let disks = partition
                .clone()
                .filter(|&it| is_answering(it))
                .map(get_disk);
            let answers = disks.clone().filter_map(|disk| {
                let record = state.read_record(is_of_children, disk)?;
                Some((record, record.to_membership_record(disk.get_position())))
            });
            let (record, latest) = answers
                .filter(|(_, it)| {
                    it.is_electable(state.origin) || !self.has_rule(Rule::OnlyOriginIsElectable)
                })
                .max_by_key(|(_, it)| it.get_position())?;
            if !Self::has_quorum(state, &partition, &latest, is_answering) {
                return None;
            }
            logs.push(state.read_blocks(disks.max_by_key(|it| (it.epoch, it.height))?));
            records.push(record);
        }
        let is_shared = |&length: &usize| logs.iter().all(|it| it.starts_with(&logs[0][..length]));
        let length = (0..=logs[0].len()).rfind(is_shared)?;
        let height = length as u8;
        let mut leader = Leader {
            is_of_children,
            height,
            start_height: height,
            ..Leader::default()
        };
        leader.blocks[..length].copy_from_slice(&logs[0][..length]);
        let phase = match is_of_children {
            true => LayoutPhase::Serving {
                origin: state.origin?,
            },
            false => records[0].phase,
        };
        leader.push_record(
            is_of_children,
            Record {
                required_height: height,
                phase,
                ..records[0]
            },
        );
        Some(leader)
    }

    fn list_election_steps(&self, state: &State, leader: usize, steps: &mut Vec<Step>) {
        for is_of_children in [false, true] {
            let replicas =
                Vec::from_iter(self.list_partitions(is_of_children).into_iter().flatten());
            let is_available = |&index: &usize| state.replicas[index].promise < get_epoch(leader);
            let available_mask: u8 = replicas
                .iter()
                .filter(|it| is_available(it))
                .map(|it| 1 << it)
                .sum();
            let mut old_disks = vec![Disk::default()];
            if replicas.iter().any(|&it| state.replicas[it].is_faulty) {
                old_disks.extend((0..leader).flat_map(|it| state.list_disks(it, is_of_children)));
            }
            for replica_mask in (1..=available_mask).filter(|mask| mask & !available_mask == 0) {
                steps.extend(old_disks.iter().map(|&old_disk| Step::Elect {
                    is_of_children,
                    replica_mask,
                    old_disk,
                }));
            }
        }
    }

    /// Lists the writes to the replicas of one layout.
    fn list_sync_steps(
        &self,
        state: &State,
        leader: usize,
        is_of_children: bool,
        steps: &mut Vec<Step>,
    ) {
        let (author, epoch) = (&state.leaders[leader], get_epoch(leader));
        let Some((sequence, _)) = author.find_record(is_of_children) else {
            return;
        };
        let own_record =
            Self::find_record(state, leader, author.is_of_children).expect("it is elected");
        let is_confirmed = self
            .list_partitions(author.is_of_children)
            .iter()
            .any(|partition| {
                Self::has_quorum(state, partition, &own_record, |it| {
                    state.replicas[it].promise <= epoch
                })
            });
        let is_sealed_parent = is_of_children && author.find_successor().is_some();
        let can_admit =
            is_confirmed && !(is_sealed_parent && self.has_rule(Rule::NoAdmissionAfterSeal));
        for replica in self.list_partitions(is_of_children).into_iter().flatten() {
            let current = state.replicas[replica];
            let is_next = |disk: &Disk| match current.is_faulty {
                true => {
                    can_admit && disk.sequence == sequence && disk.height >= author.committed_height
                }
                false if current.disk.epoch != epoch => true,
                false => {
                    *disk != current.disk
                        && disk.sequence >= current.disk.sequence
                        && disk.height >= current.disk.height
                }
            };
            let disks = state.list_disks(leader, is_of_children).into_iter();
            let disks = disks.filter(|it| current.promise <= epoch && is_next(it));
            steps.extend(disks.map(|disk| Step::SyncReplica { replica, disk }));
        }
    }

    /// Returns the position of the last pending record of `leader`, if it may seal with that.
    fn find_complete_record(&self, state: &State, leader: usize) -> Option<RecordPosition> {
        let record = Self::find_record(state, leader, true)?;
        let is_synced = |partition: &Range<usize>| {
            record.set.voters.iter().all(|&voter| {
                let replica = state.replicas[partition.start + usize::from(voter)];
                replica.acknowledgements[leader].get_position() == record.get_position()
            })
        };
        let is_current =
            record.required_height == u64::from(state.leaders[leader].committed_height);
        let is_complete = self.list_partitions(true).iter().all(is_synced)
            && (is_current || !self.has_rule(Rule::CompleteChildren));
        is_complete.then(|| record.get_position())
    }

    fn list_leader_steps(&self, state: &State, index: usize, steps: &mut Vec<Step>) {
        let leader = &state.leaders[index];
        self.list_sync_steps(state, index, false, steps);
        self.list_sync_steps(state, index, true, steps);
        let (is_durable, successor) = (self.is_durable(state, index, 0), leader.find_successor());
        if self.is_durable(state, index, leader.committed_height + 1)
            && (successor.is_none() || !self.has_rule(Rule::SealedEpochCommitsNothing))
        {
            steps.push(Step::CommitBlock);
        }
        if let Some(successor) = successor {
            if state.origin.is_none() && (is_durable || !self.has_rule(Rule::DurableSeal)) {
                steps.push(Step::LearnOrigin(successor));
            }
            return;
        }
        if !is_durable || leader.committed_height < leader.start_height {
            return;
        }
        if state.block_count < self.block_count {
            steps.push(Step::ProposeBlock);
        }
        if leader.is_of_children {
            return;
        }
        if state.pending_record_count < self.pending_record_count {
            let masks = (0..1_u8 << self.child_count)
                .filter(|it| it.count_ones() as usize == self.child_voter_count);
            steps.extend(masks.map(|voter_mask| Step::IssuePendingRecord { voter_mask }));
        }
        steps.extend(self.find_complete_record(state, index).map(|position| {
            match self.has_rule(Rule::Seal) {
                true => Step::Seal,
                false => Step::LearnOrigin(position),
            }
        }));
    }

    fn apply_step(&self, state: &mut State, index: usize, step: Step) -> Option<()> {
        let (epoch, required_height) = (get_epoch(index), state.leaders[index].committed_height);
        match step {
            Step::Elect {
                is_of_children,
                replica_mask,
                old_disk,
            } => {
                state.leaders[index] =
                    self.elect_leader(state, is_of_children, replica_mask, old_disk)?;
                for (_, replica) in (0..)
                    .zip(&mut state.replicas)
                    .filter(|(it, _)| replica_mask >> it & 1 == 1)
                {
                    replica.promise = epoch;
                }
            }
            Step::ProposeBlock => {
                let leader = &mut state.leaders[index];
                leader.blocks[usize::from(leader.height)] = epoch;
                leader.height += 1;
                state.block_count += 1;
            }
            Step::SyncReplica { replica, disk } => {
                let replica = &mut state.replicas[replica];
                (replica.promise, replica.disk, replica.is_faulty) = (epoch, disk, false);
                replica.acknowledgements[index] = disk;
            }
            Step::CommitBlock => state.leaders[index].committed_height += 1,
            Step::IssuePendingRecord { voter_mask } => {
                let phase = LayoutPhase::Pending;
                state.leaders[index].push_record(
                    true,
                    Record {
                        voter_mask,
                        required_height,
                        phase,
                    },
                );
                state.pending_record_count += 1;
            }
            Step::Seal => {
                let phase = LayoutPhase::Sealed {
                    successor: self.find_complete_record(state, index)?,
                };
                let (_, record) = state.leaders[index].find_record(false)?;
                state.leaders[index].push_record(
                    false,
                    Record {
                        required_height,
                        phase,
                        ..record
                    },
                );
            }
            Step::LearnOrigin(origin) => state.origin = Some(origin),
        }
        Some(())
    }

    /// Every epoch of the children counts as later than every epoch of the parents.
    fn does_every_epoch_keep_commits(state: &State) -> bool {
        let leaders = || {
            state
                .leaders
                .iter()
                .enumerate()
                .filter(|(_, it)| it.is_elected())
        };
        leaders().all(|(index, leader)| {
            let prefix = &leader.blocks[..leader.start_height.into()];
            leaders()
                .filter(|&(other_index, other)| {
                    (other.is_of_children, other_index) < (leader.is_of_children, index)
                })
                .all(|(_, other)| {
                    prefix.starts_with(&other.blocks[..other.committed_height.into()])
                })
        })
    }
}

impl Model for SplitModel {
    type State = State;
    type Action = Action;

    /// Leader 0 is active. The children are empty, and have nothing to forget.
    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        let disk = Disk {
            epoch: 1,
            ..Disk::default()
        };
        for replica in &mut state.replicas[..self.parent_count] {
            (replica.promise, replica.disk, replica.acknowledgements[0]) = (1, disk, disk);
        }
        let record = Record {
            voter_mask: (1 << self.parent_count) - 1,
            required_height: 0,
            phase: LayoutPhase::default(),
        };
        state.leaders[0].push_record(false, record);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, leader) in state.leaders[..self.leader_count].iter().enumerate() {
            let mut steps = Vec::new();
            match leader.is_elected() {
                true => self.list_leader_steps(state, index, &mut steps),
                false => self.list_election_steps(state, index, &mut steps),
            }
            actions.extend(steps.into_iter().map(|step| Action::Leader(index, step)));
        }
        for (is_of_children, voter_count) in
            [(false, self.parent_count), (true, self.child_voter_count)]
        {
            for partition in self.list_partitions(is_of_children) {
                let is_faulty = |&index: &usize| state.replicas[index].is_faulty;
                let has_room = partition.clone().filter(is_faulty).count() < (voter_count - 1) / 2;
                actions.extend(
                    partition
                        .filter(|it| has_room || is_faulty(it))
                        .map(Action::RestoreDisk),
                );
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next_state = *state;
        match action {
            Action::Leader(leader, step) => self.apply_step(&mut next_state, leader, step)?,
            // The lowest promise rejects the fewest requests. The replica chooses its disk for each answer.
            Action::RestoreDisk(index) => {
                let replica = &mut next_state.replicas[index];
                (replica.promise, replica.disk, replica.is_faulty) = (0, Disk::default(), true);
            }
        }
        Some(next_state)
    }

    /// A search ends when each property has a discovery, so one for a loss has no other property.
    fn properties(&self) -> Vec<Property<Self>> {
        let completion = Property::sometimes(COMPLETION, |_, state: &State| {
            state
                .leaders
                .iter()
                .any(|it| it.is_of_children && it.committed_height > it.start_height)
        });
        let safety = Property::always(SAFETY, |_, state| {
            Self::does_every_epoch_keep_commits(state)
        });
        [safety]
            .into_iter()
            .chain(self.removed_rule.is_none().then_some(completion))
            .collect()
    }
}
