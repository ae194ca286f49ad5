//! The actions that a state enables.

use crate::{
    model::{ReplicationModel, Rule, get_voter_set},
    state::{Action, Admission, Answer, Phase, Position, Record, State, Step, get_epoch},
};

/// Lists the steps of one leader.
struct StepLister<'a> {
    model: &'a ReplicationModel,
    state: &'a State,
    leader: usize,
    actions: &'a mut Vec<Action>,
}

impl ReplicationModel {
    fn count_faulty_replicas(&self, state: &State, partition: usize) -> u8 {
        let replicas = self.get_partition(state, partition).iter();
        replicas.filter(|replica| replica.is_faulty).count() as u8
    }

    pub(crate) fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for leader in 0..self.leader_count {
            StepLister {
                model: self,
                state,
                leader,
                actions,
            }
            .list_steps();
        }
        for (index, replica) in self.get_replicas(state).iter().enumerate() {
            let partition = replica.partition.into();
            if replica.is_faulty
                || self.count_faulty_replicas(state, partition) < state.min_tolerances[partition]
            {
                actions.push(Action::RestoreDisk(index));
            }
        }
    }
}

impl StepLister<'_> {
    fn add_step(&mut self, step: Step) {
        self.actions.push(Action::Leader(self.leader, step));
    }

    fn has_quorum(&self, partition: usize, record: Record) -> bool {
        self.model
            .has_quorum(self.state, partition, record, |_, replica| {
                replica.views[self.leader].answer
            })
    }

    fn list_steps(&mut self) {
        if self.state.leaders[self.leader].phase != Phase::Leading {
            return self.list_election_steps();
        }
        self.list_block_steps();
        self.list_admission_steps();
        for replica in 0..self.model.get_replicas(self.state).len() {
            self.list_sync_steps(replica);
        }
        for partition in 0..self.model.partition_count {
            self.list_membership_steps(partition);
        }
    }

    fn list_election_steps(&mut self) {
        let (leader, epoch) = (&self.state.leaders[self.leader], get_epoch(self.leader));
        // A promise that the election does not use only disables actions, so it waits for each one.
        let mut is_round_complete = true;
        for (index, replica) in self.model.get_replicas(self.state).iter().enumerate() {
            if replica.views[self.leader].admission == Admission::Promised {
                is_round_complete = false;
                let disks = match replica.is_faulty {
                    _ if replica.promise != epoch => Vec::new(),
                    true => self.state.list_old_disks(replica.partition.into()),
                    false => vec![replica.disk],
                };
                for disk in disks {
                    self.add_step(Step::ConfirmPromise {
                        replica: index,
                        disk,
                    });
                }
            } else if leader.phase == Phase::Promising && replica.promise < epoch {
                self.add_step(Step::CollectPromise { replica: index });
            }
        }
        let has_quorum = |partition| {
            let records = self
                .state
                .read_records(partition, leader.best_disks[partition]);
            records
                .last()
                .is_some_and(|&record| self.has_quorum(partition, record))
        };
        if is_round_complete && (0..self.model.partition_count).all(has_quorum) {
            self.add_step(Step::SelectPrefix);
        }
    }

    fn list_block_steps(&mut self) {
        if self.state.block_count < self.model.block_count {
            self.add_step(Step::ProposeBlock);
        }
        let position = Position {
            height: self.state.leaders[self.leader].committed_height + 1,
            sequence: 0,
        };
        let is_durable = |partition| {
            self.model
                .is_durable(self.state, self.leader, partition, position)
        };
        if (0..self.model.partition_count).all(is_durable) {
            self.add_step(Step::CommitBlock);
        }
    }

    fn list_sync_steps(&mut self, index: usize) {
        let (leader, replica) = (
            &self.state.leaders[self.leader],
            &self.state.replicas[index],
        );
        let (epoch, admission) = (get_epoch(self.leader), replica.views[self.leader].admission);
        let partition = usize::from(replica.partition);
        let mut add_sync = |height, sequence| {
            let position = Position { height, sequence };
            self.add_step(Step::SyncReplica {
                replica: index,
                position,
            });
        };
        let Position { height, sequence } = replica.disk.position;
        match admission {
            _ if replica.promise > epoch => {}
            Admission::Admitted(target) => {
                let required_height = leader.get_required_height(partition, target.sequence);
                add_sync(target.height.max(required_height), target.sequence);
            }
            // Its answers already show every disk that it can have.
            _ if replica.is_faulty => {}
            _ if replica.disk.epoch != epoch => add_sync(leader.start_height, 0),
            _ => {
                if height < leader.height {
                    add_sync(height + 1, sequence);
                }
                if sequence < leader.sequences[partition]
                    && height >= leader.get_required_height(partition, sequence + 1)
                {
                    add_sync(height, sequence + 1);
                }
            }
        }
    }

    fn list_admission_steps(&mut self) {
        let replicas = self.model.get_replicas(self.state);
        let is_confirming = replicas
            .iter()
            .any(|replica| replica.views[self.leader].admission == Admission::Confirming);
        for (index, replica) in replicas.iter().enumerate() {
            if replica.promise > get_epoch(self.leader) {
                continue;
            }
            // `ObserveRestart` begins a round, so each known incarnation precedes the current round.
            let view = replica.views[self.leader];
            let is_known = !replica.is_faulty || view.admission != Admission::Unknown;
            if !is_known {
                self.add_step(Step::ObserveRestart { replica: index });
            }
            let is_counted = is_known || !self.model.has_rule(Rule::KnownIncarnations);
            if is_confirming && is_counted && view.answer == Answer::Silent {
                self.add_step(Step::ConfirmEpoch { replica: index });
            }
        }
        let leader = &self.state.leaders[self.leader];
        let has_quorum = |partition| self.has_quorum(partition, leader.get_record(partition));
        if is_confirming
            && (!self.model.has_rule(Rule::ConfirmedAdmission)
                || (0..self.model.partition_count).any(has_quorum))
        {
            self.add_step(Step::AdmitReplicas);
        }
    }

    fn list_membership_steps(&mut self, partition: usize) {
        let (model, state) = (self.model, self.state);
        let leader = &state.leaders[self.leader];
        let position = Position {
            height: 0,
            sequence: leader.sequences[partition],
        };
        if !model.is_durable(state, self.leader, partition, position) {
            return;
        }
        let record = leader.get_record(partition);
        if record.set != record.next_set {
            return self.add_step(Step::FinishChange { partition });
        }
        let mut successors = state.leaders[self.leader + 1..].iter();
        if state.tolerances[usize::from(record.set)] > state.min_tolerances[partition]
            && successors.all(|successor| successor.phase != Phase::Leading)
        {
            self.add_step(Step::PublishTolerance { partition });
        }
        let tolerance = model.next_tolerance;
        if state.change_count == model.change_count
            || model.count_faulty_replicas(state, partition) > tolerance
        {
            return;
        }
        let current_mask = model.get_voter_mask(state, partition, record.set);
        for voter_mask in 1..1_u8 << model.replica_count {
            let is_valid = get_voter_set(voter_mask, tolerance).is_valid();
            let is_single_change = (voter_mask ^ current_mask).count_ones() == 1;
            if (voter_mask != current_mask
                || tolerance != state.tolerances[usize::from(record.set)])
                && (is_valid || !model.has_rule(Rule::MinVoterCount))
                && (is_single_change || model.has_rule(Rule::JointRecords))
            {
                self.add_step(Step::BeginChange {
                    partition,
                    voter_mask,
                    tolerance,
                });
            }
        }
    }
}
