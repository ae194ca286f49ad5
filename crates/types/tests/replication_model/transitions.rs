//! The effect of each action.

use crate::{
    model::{ReplicationModel, Rule},
    state::{
        Action, Admission, Answer, Disk, Leader, Phase, Position, Record, State, Step, get_epoch,
    },
};

fn end_round(state: &mut State, leader: usize) {
    for replica in &mut state.replicas {
        replica.views[leader].answer = Answer::Silent;
    }
}

/// The lowest promise rejects the fewest requests. The replica chooses its disk for each answer.
fn restore_disk(state: &mut State, index: usize) {
    let replica = &mut state.replicas[index];
    (replica.promise, replica.disk, replica.is_faulty) = (0, Disk::default(), true);
    for view in &mut replica.views {
        view.admission = Admission::Unknown;
    }
}

fn sync_replica(state: &mut State, leader: usize, index: usize, position: Position) {
    let (replica, epoch) = (&mut state.replicas[index], get_epoch(leader));
    (replica.promise, replica.disk) = (epoch, Disk { epoch, position });
    replica.views[leader].acknowledged = Some(position);
    replica.is_faulty = false;
    for view in &mut replica.views {
        if view.admission != Admission::Promised {
            view.admission = Admission::Unknown;
        }
    }
}

impl ReplicationModel {
    pub(crate) fn apply_action(&self, state: &mut State, action: Action) {
        match action {
            Action::Leader(leader, step) => self.apply_step(state, leader, step),
            Action::RestoreDisk(replica) => restore_disk(state, replica),
        }
        // A confirmation round ends when no incarnation waits for it.
        for leader in 0..self.leader_count {
            let mut views = state.replicas.iter().map(|replica| replica.views[leader]);
            if state.leaders[leader].phase == Phase::Leading
                && views.all(|view| view.admission != Admission::Confirming)
            {
                end_round(state, leader);
            }
        }
    }

    fn apply_step(&self, state: &mut State, leader: usize, step: Step) {
        match step {
            Step::CollectPromise { replica } => {
                state.replicas[replica].promise = get_epoch(leader);
                state.replicas[replica].views[leader].admission = Admission::Promised;
                if !self.has_rule(Rule::RepeatedPromises) {
                    self.record_promise(state, leader, replica, state.replicas[replica].disk);
                }
            }
            Step::ConfirmPromise { replica, disk } => {
                state.leaders[leader].phase = Phase::Confirming;
                self.record_promise(state, leader, replica, disk);
            }
            Step::SelectPrefix => state.leaders[leader] = self.select_prefix(state, leader),
            Step::ProposeBlock => {
                let proposer = &mut state.leaders[leader];
                proposer.blocks[usize::from(proposer.height)] = get_epoch(leader);
                proposer.height += 1;
                state.block_count += 1;
            }
            Step::SyncReplica { replica, position } => {
                sync_replica(state, leader, replica, position)
            }
            Step::CommitBlock => state.leaders[leader].committed_height += 1,
            Step::ObserveRestart { replica } => {
                end_round(state, leader);
                let view = &mut state.replicas[replica].views[leader];
                view.admission = Admission::Confirming;
                if self.has_rule(Rule::DiscardedAcknowledgements) {
                    view.acknowledged = None;
                }
            }
            Step::ConfirmEpoch { replica } => {
                state.replicas[replica].promise = get_epoch(leader);
                self.record_answer(state, leader, replica);
            }
            Step::AdmitReplicas => self.admit_replicas(state, leader),
            Step::BeginChange {
                partition,
                voter_mask,
                tolerance,
            } => {
                let next_set = self.create_voter_set(state, partition, voter_mask, tolerance);
                self.issue_record(state, leader, partition, next_set);
            }
            Step::FinishChange { partition } => {
                let next_set = state.leaders[leader].get_record(partition).next_set;
                self.issue_record(state, leader, partition, next_set);
            }
            Step::PublishTolerance { partition } => {
                let set = state.leaders[leader].get_record(partition).set;
                state.min_tolerances[partition] = state.tolerances[usize::from(set)];
            }
        }
    }

    fn record_answer(&self, state: &mut State, leader: usize, index: usize) {
        state.replicas[index].views[leader].answer =
            self.create_answer(state, &state.replicas[index]);
    }

    fn record_promise(&self, state: &mut State, leader: usize, index: usize, disk: Disk) {
        self.record_answer(state, leader, index);
        let replica = &mut state.replicas[index];
        let best_disk = &mut state.leaders[leader].best_disks[usize::from(replica.partition)];
        *best_disk = best_disk.select_best(disk);
        replica.views[leader].admission = match replica.is_faulty {
            true => Admission::Admitted(Position::default()),
            false => Admission::Unknown,
        };
    }

    /// Starts the epoch at the common prefix of the best logs, with each partition's best record.
    fn select_prefix(&self, state: &State, candidate: usize) -> Leader {
        let best_disks = &state.leaders[candidate].best_disks[..self.partition_count];
        let mut leader = Leader {
            phase: Phase::Leading,
            ..Leader::default()
        };
        for (index, block) in state.read_blocks(best_disks[0]).iter().enumerate() {
            if best_disks
                .iter()
                .any(|&disk| state.read_blocks(disk).get(index) != Some(block))
            {
                break;
            }
            leader.blocks[index] = *block;
            leader.height += 1;
        }
        leader.start_height = leader.height;
        for (partition, &disk) in best_disks.iter().enumerate() {
            let is_kept = |record: &&Record| {
                self.has_rule(Rule::SeparateRecords) || record.required_height <= leader.height
            };
            let record = state.read_records(partition, disk).iter().rfind(is_kept);
            leader.records[partition][0] = Record {
                required_height: 0,
                ..*record.expect("a quorum has a record")
            };
        }
        leader
    }

    fn admit_replicas(&self, state: &mut State, index: usize) {
        let leader = &state.leaders[index];
        for replica in &mut state.replicas {
            let sequence = match self.has_rule(Rule::RecordInAdmission) {
                true => leader.sequences[usize::from(replica.partition)],
                false => 0,
            };
            let admission = &mut replica.views[index].admission;
            if *admission == Admission::Confirming {
                *admission = Admission::Admitted(Position {
                    height: leader.committed_height,
                    sequence,
                });
            }
        }
    }

    /// Returns the index of the new set. A decrease of the tolerance is published first.
    fn create_voter_set(
        &self,
        state: &mut State,
        partition: usize,
        voter_mask: u8,
        tolerance: u8,
    ) -> u8 {
        state.change_count += 1;
        let set = state.change_count;
        state.tolerances[usize::from(set)] = tolerance;
        state.min_tolerances[partition] = state.min_tolerances[partition].min(tolerance);
        for index in 0..self.replica_count {
            state.replicas[partition * self.replica_count + index].set_mask |=
                (voter_mask >> index & 1) << set;
        }
        set
    }

    /// Issues the joint record towards `next_set`, or the final one after it.
    fn issue_record(&self, state: &mut State, index: usize, partition: usize, next_set: u8) {
        let leader = &mut state.leaders[index];
        let set = match self.has_rule(Rule::JointRecords) {
            true => leader.get_record(partition).next_set,
            false => next_set,
        };
        let required_height = match self.removed_rule {
            Some(Rule::RequiredHeight) => 0,
            // As an entry of the block log, the record follows every proposed block.
            Some(Rule::SeparateRecords) => leader.height,
            _ => leader.committed_height,
        };
        leader.sequences[partition] += 1;
        leader.records[partition][usize::from(leader.sequences[partition])] = Record {
            set,
            next_set,
            required_height,
        };
    }
}
