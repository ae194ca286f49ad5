//! What the checker knows about each replica, and the check that a verified one has forgotten nothing.

use kiroa_protocol::{ReplicaStatus, VotingStatus};
use kiroa_storage::MemoryDisk;
use kiroa_types::{MembershipRecord, NodeId, PartitionId, RecordPosition};

use super::{Checker, get_partition};
use crate::{
    Trigger,
    report::{CheckResult, require},
};

/// What the cluster had decided when a replica's process started.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Decisions {
    committed_height: u64,
    durable_position: RecordPosition,
    highest_led_epoch: u64,
}

/// What the checker knows about one state node.
#[derive(Default)]
pub(crate) struct ObservedReplica {
    pub(crate) disk: MemoryDisk,
    /// The durable contents of the disks that it lost since it was last verified. A leader that has
    /// not heard of the restart may still count their acknowledgements.
    pub(crate) lost_disks: Vec<MemoryDisk>,
    /// Whether it lost its disk and has not been verified since.
    pub(crate) is_faulty: bool,
    /// Whether it has joined the history without a state, and has not been verified yet.
    pub(crate) is_new: bool,
    /// Whether the disk may hold a flipped bit that the node has not read yet.
    pub(crate) is_corrupt: bool,
    /// Whether the disk came from another node or history, and it has not been verified since.
    pub(crate) is_foreign: bool,
    /// Whether a recovery may have changed its disk, so that it answers no election.
    pub(crate) is_detached: bool,
    /// Whether the running process got a request to install. Its link may still send older statuses.
    pub(super) is_installing: bool,
    /// Whether it was removed, and can never run again.
    pub(crate) is_deleted: bool,
    /// Whether the running process has reported that it is verified.
    pub(crate) is_verified: bool,
    /// The sequence of the first status in which it did. The link may resend earlier ones.
    pub(super) first_verified_sequence: u64,
    /// The `min_tolerance` in its `cluster.toml`.
    pub(crate) min_tolerance: u16,
    pub(super) start_decisions: Decisions,
    /// The highest promise that the node has reported from its current disk.
    pub(crate) promised_epoch: u64,
    /// The value of `promised_epoch` when the running process started.
    pub(super) start_promised_epoch: u64,
    /// The highest record that the node has reported from any disk.
    pub(super) highest_position: RecordPosition,
    /// The record that it stored while it copied the first blocks of the current history.
    pub(super) interim_record: Option<MembershipRecord>,
}

impl ObservedReplica {
    /// Returns whether the disk holds only what this node wrote in the current history.
    pub(crate) fn is_intact(&self) -> bool {
        !self.is_corrupt && !self.is_foreign
    }

    /// Returns whether it counts towards the tolerance. A flipped bit can cost it its state later.
    pub(crate) fn may_be_faulty(&self) -> bool {
        self.is_faulty || self.is_corrupt
    }

    /// Returns whether `status` is from a restored disk that was copied during this replica's
    /// installation, and precedes its verification.
    pub(super) fn is_restored_interim_status(&self, status: &ReplicaStatus) -> bool {
        let is_resent = self.is_verified && status.sequence < self.first_verified_sequence;
        self.interim_record.is_some()
            && status.record == self.interim_record
            && status.voting_status != VotingStatus::Voting
            && (self.is_faulty || is_resent)
    }
}

impl Checker {
    pub(super) fn get_replica(&self, partition: PartitionId, replica: u16) -> &ObservedReplica {
        &self.replicas[&partition.get_node(replica)]
    }

    pub(crate) fn get_replica_mut(&mut self, node: NodeId) -> &mut ObservedReplica {
        self.replicas.get_mut(&node).expect("the node is a replica")
    }

    pub(crate) fn iter_partition(
        &self,
        partition: PartitionId,
    ) -> impl Iterator<Item = (&NodeId, &ObservedReplica)> {
        let indexes = partition.get_replica_indexes();
        self.replicas
            .range(partition.get_node(indexes.start)..partition.get_node(indexes.end))
    }

    /// Records that a process of the replica `node` starts.
    pub(crate) fn record_start(&mut self, node: NodeId) {
        let partition = get_partition(node);
        // A child follows the epochs of its parents until it can elect.
        let layout = match self.records[&partition].can_elect() {
            true => partition.layout,
            false => partition.layout.saturating_sub(1),
        };
        let mut epochs = self.epochs.keys().filter(|it| it.1 == layout);
        let commit = self
            .commits
            .iter()
            .rfind(|it| it.layout <= partition.layout);
        let decisions = Decisions {
            committed_height: commit.map_or(0, |it| it.header.version.height),
            durable_position: self.get_durable_record(partition).get_position(),
            highest_led_epoch: epochs.next_back().map_or(0, |&(epoch, _)| epoch),
        };
        let replica = self.get_replica_mut(node);
        replica.start_decisions = decisions;
        replica.is_installing = false;
        replica.start_promised_epoch = replica.promised_epoch;
    }

    /// Records that the disk of a replica is about to be replaced.
    pub(crate) fn record_disk_loss(&mut self, node: NodeId) {
        if let NodeId::State { replica, .. } = node {
            self.get_history_mut(get_partition(node))
                .discard_acknowledgement(replica);
        }
        let replica = self.get_replica_mut(node);
        replica.lost_disks.push(replica.disk.copy_contents());
        (replica.is_faulty, replica.promised_epoch) = (true, 0);
    }

    /// Records that the replica `node` is about to install another history.
    pub(crate) fn record_installation(&mut self, node: NodeId) {
        let replica = self.get_replica_mut(node);
        replica.is_installing = true;
        if !std::mem::replace(&mut replica.is_detached, true) {
            replica.lost_disks.push(replica.disk.copy_contents());
            self.satisfied_triggers.push(Trigger::Installation);
        }
    }

    /// P3: a restart loses no reported promise.
    pub(super) fn check_promise(&mut self, node: NodeId, status: &ReplicaStatus) -> CheckResult {
        let replica = self.get_replica_mut(node);
        require!(
            status.promised_epoch >= replica.start_promised_epoch || !replica.is_intact(),
            "P3",
            "{node} promised epoch {} before its restart, but now reports {}",
            replica.start_promised_epoch,
            status.promised_epoch
        );
        require!(
            status.voting_status != VotingStatus::Empty
                || (replica.is_verified && status.sequence < replica.first_verified_sequence)
                || replica.is_faulty
                || replica.is_new
                || !replica.is_intact(),
            "P3",
            "{node} has no state, although it lost no disk"
        );
        replica.promised_epoch = replica.promised_epoch.max(status.promised_epoch);
        if let Some(record) = &status.record {
            replica.highest_position = replica.highest_position.max(record.get_position());
        }
        Ok(())
    }

    /// Invariant 2: a replica is verified only when it has every block, record and promise that it
    /// may have had before its restart.
    pub(super) fn check_verification(
        &mut self,
        node: NodeId,
        status: &ReplicaStatus,
        durable_height: u64,
    ) -> CheckResult {
        let is_beyond_tolerance = self.is_beyond_tolerance;
        let replica = self.get_replica_mut(node);
        if replica.is_verified {
            return Ok(());
        }
        let position = status.record.as_ref().map(|record| record.get_position());
        let decisions = replica.start_decisions;
        require!(
            is_beyond_tolerance
                || (durable_height >= decisions.committed_height
                    && position >= Some(decisions.durable_position)
                    && status.promised_epoch >= decisions.highest_led_epoch),
            "P3",
            "{node} is verified at durable height {durable_height}, promise {} and {position:?}, but it started after {decisions:?}",
            status.promised_epoch
        );
        (replica.is_verified, replica.first_verified_sequence) = (true, status.sequence);
        // A verified disk has its own identity: the foreign disk was replaced, or was a copy of this
        // node's disk. With `is_foreign` still set, `handle_stop` would wipe it at the next stop.
        replica.is_foreign = false;
        if !replica.is_installing {
            replica.is_detached = false;
            replica.lost_disks.clear();
        }
        let was_new = std::mem::take(&mut replica.is_new);
        if std::mem::take(&mut replica.is_faulty) {
            self.coverage.count_event("check.lost_disk_recovered");
        } else if was_new {
            self.coverage.count_event("check.new_replica_verified");
        }
        self.satisfied_triggers.push(Trigger::Verification);
        Ok(())
    }
}
