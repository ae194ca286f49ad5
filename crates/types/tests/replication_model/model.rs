//! The bounds, the calls of the production quorum functions, and the invariants.

use std::sync::LazyLock;

use kiroa_types::{MembershipRecord, VoterSet};
use stateright::{Model, Property};

use crate::state::{Action, Answer, Disk, MAX_REPLICAS, Phase, Position, Record, Replica, State};

/// A row of the table of schedules in `docs/protocol.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rule {
    QuorumInequality,
    RepeatedPromises,
    DiscardedAcknowledgements,
    ConfirmedAdmission,
    KnownIncarnations,
    RecordInAdmission,
    JointRecords,
    SeparateRecords,
    RequiredHeight,
    MinVoterCount,
    MinTolerance,
}

#[derive(Clone, Debug)]
pub(crate) struct ReplicationModel {
    pub(crate) partition_count: usize,
    /// The replicas of each partition. Those that do not vote are learners.
    pub(crate) replica_count: usize,
    /// The size of the first voter set.
    pub(crate) voter_count: usize,
    /// The tolerance of the first voter set.
    pub(crate) tolerance: u8,
    /// The tolerance of every later one.
    pub(crate) next_tolerance: u8,
    pub(crate) leader_count: usize,
    pub(crate) block_count: u8,
    pub(crate) change_count: u8,
    pub(crate) removed_rule: Option<Rule>,
}

/// The number of voter sets with a tolerance of up to 2.
const SET_COUNT: usize = 3 << MAX_REPLICAS;

/// The record of each pair of sets. A set's index is its tolerance, followed by a bit for each voter.
static RECORDS: LazyLock<Vec<MembershipRecord>> = LazyLock::new(|| {
    let create_set = |index: usize| VoterSet {
        voters: (0..MAX_REPLICAS as u16)
            .filter(|voter| index >> voter & 1 == 1)
            .collect(),
        tolerance: (index >> MAX_REPLICAS) as u16,
    };
    let create_record = |index| {
        let (set, next_set) = (create_set(index / SET_COUNT), create_set(index % SET_COUNT));
        MembershipRecord {
            next_set: (next_set != set).then_some(next_set),
            ..MembershipRecord::new(0, 0, set)
        }
    };
    (0..SET_COUNT * SET_COUNT).map(create_record).collect()
});

fn get_set_index(voter_mask: u8, tolerance: u8) -> usize {
    usize::from(tolerance) << MAX_REPLICAS | usize::from(voter_mask)
}

pub(crate) fn get_voter_set(voter_mask: u8, tolerance: u8) -> &'static VoterSet {
    &RECORDS[get_set_index(voter_mask, tolerance) * SET_COUNT].set
}

impl ReplicationModel {
    pub(crate) fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    pub(crate) fn get_replicas<'a>(&self, state: &'a State) -> &'a [Replica] {
        &state.replicas[..self.partition_count * self.replica_count]
    }

    pub(crate) fn get_partition<'a>(&self, state: &'a State, partition: usize) -> &'a [Replica] {
        &state.replicas[partition * self.replica_count..][..self.replica_count]
    }

    pub(crate) fn get_voter_mask(&self, state: &State, partition: usize, set: u8) -> u8 {
        let replicas = self.get_partition(state, partition).iter();
        replicas.rfold(0, |mask, replica| mask << 1 | replica.set_mask >> set & 1)
    }

    fn convert_record(&self, state: &State, partition: usize, record: Record) -> &MembershipRecord {
        let get_index = |set: u8| {
            get_set_index(
                self.get_voter_mask(state, partition, set),
                state.tolerances[usize::from(set)],
            )
        };
        &RECORDS[get_index(record.set) * SET_COUNT + get_index(record.next_set)]
    }

    pub(crate) fn has_quorum(
        &self,
        state: &State,
        partition: usize,
        record: Record,
        get_answer: impl Fn(usize, &Replica) -> Answer,
    ) -> bool {
        let replicas = self.get_partition(state, partition);
        self.convert_record(state, partition, record)
            .has_quorum(|voter| get_answer(voter.into(), &replicas[usize::from(voter)]).into())
    }

    /// Returns whether a majority under the current record of `leader` has acknowledged `position`.
    pub(crate) fn is_durable(
        &self,
        state: &State,
        leader: usize,
        partition: usize,
        position: Position,
    ) -> bool {
        let replicas = self.get_partition(state, partition);
        let record = state.leaders[leader].get_record(partition);
        self.convert_record(state, partition, record)
            .has_majority(|voter| {
                let acknowledged = replicas[usize::from(voter)].views[leader].acknowledged;
                acknowledged.is_some_and(|acknowledged| acknowledged.has_reached(position))
            })
    }

    pub(crate) fn create_answer(&self, state: &State, replica: &Replica) -> Answer {
        if !replica.is_faulty || !self.has_rule(Rule::QuorumInequality) {
            return Answer::Verified;
        }
        let min_tolerance = match self.has_rule(Rule::MinTolerance) {
            true => state.min_tolerances[usize::from(replica.partition)],
            false => 0,
        };
        Answer::Unverified { min_tolerance }
    }

    fn does_every_epoch_keep_commits(&self, state: &State) -> bool {
        state.leaders.iter().enumerate().all(|(index, leader)| {
            let prefix = &leader.blocks[..leader.start_height.into()];
            let mut predecessors = state.leaders[..index].iter();
            leader.phase != Phase::Leading
                || predecessors.all(|other| prefix.starts_with(other.get_committed_blocks()))
        })
    }

    fn does_every_partition_hold_commits(&self, state: &State) -> bool {
        let committed = state.get_committed_blocks();
        (0..self.partition_count).all(|partition| {
            let mut replicas = self.get_partition(state, partition).iter();
            replicas.any(|replica| state.read_blocks(replica.disk).starts_with(committed))
        })
    }

    /// Tries one more election with every subset of a partition, and with every old disk on its
    /// faulty replicas. That covers a further leader without its states.
    fn does_every_quorum_keep_commits(&self, state: &State) -> bool {
        let committed = state.get_committed_blocks();
        let is_safe = |partition, old_disk, subset: u32| {
            let replicas = self.get_partition(state, partition).iter().enumerate();
            let best_disk = replicas
                .filter(|(index, _)| subset >> index & 1 == 1)
                .map(|(_, replica)| {
                    if replica.is_faulty {
                        old_disk
                    } else {
                        replica.disk
                    }
                })
                .fold(Disk::default(), Disk::select_best);
            let get_answer = |index, replica: &Replica| match subset >> index & 1 {
                0 => Answer::Silent,
                _ => self.create_answer(state, replica),
            };
            let record = state.read_records(partition, best_disk).last();
            state.read_blocks(best_disk).starts_with(committed)
                || !record
                    .is_some_and(|&record| self.has_quorum(state, partition, record, get_answer))
        };
        committed.is_empty()
            || (0..self.partition_count).all(|partition| {
                let mut old_disks = state.list_old_disks(partition).into_iter();
                old_disks.all(|disk| {
                    (1..1 << self.replica_count).all(|subset| is_safe(partition, disk, subset))
                })
            })
    }
}

impl Model for ReplicationModel {
    type State = State;
    type Action = Action;

    /// Leader 0 is active, and every replica is verified.
    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        for index in 0..self.partition_count * self.replica_count {
            let replica = &mut state.replicas[index];
            replica.partition = (index / self.replica_count) as u8;
            replica.set_mask = (index % self.replica_count < self.voter_count).into();
            (replica.promise, replica.disk.epoch) = (1, 1);
            replica.views[0].acknowledged = Some(Position::default());
        }
        state.leaders[0].phase = Phase::Leading;
        state.tolerances[0] = self.tolerance;
        state.min_tolerances.fill(self.tolerance);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_actions(state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next_state = *state;
        self.apply_action(&mut next_state, action);
        Some(next_state)
    }

    /// One property, because the search ends only when each has a counterexample.
    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(
            "no commit is lost",
            |model: &Self, state| {
                model.does_every_epoch_keep_commits(state)
                    && model.does_every_partition_hold_commits(state)
                    && model.does_every_quorum_keep_commits(state)
            },
        )]
    }
}
