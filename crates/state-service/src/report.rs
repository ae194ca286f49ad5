//! The content of the replica's statuses.

use kiroa_protocol::{ReplicaStatus, VotingStatus};
use kiroa_types::{Rules, SubtreeRoot};

use crate::{epochs::Epochs, intake::Intake, lease::Lease, promisees::Promisees, slot::StateSlot};

/// The memory that a byte of a block takes in its replicas until the commit: as keys, as outputs, as a
/// staged version and in the cache. See `journal/memory.md`.
const MEMORY_PER_BLOCK_BYTE: u64 = 10;

/// The components that a status describes.
pub(crate) struct StatusSources<'a> {
    pub(crate) rules: &'a Rules,
    pub(crate) incarnation: u64,
    pub(crate) slot: &'a StateSlot,
    pub(crate) min_tolerance: u16,
    pub(crate) epochs: &'a Epochs,
    pub(crate) promisees: &'a Promisees,
    pub(crate) lease: &'a Lease,
    pub(crate) intake: &'a Intake,
    pub(crate) is_stalled: bool,
    pub(crate) is_demotion_awaited: bool,
    pub(crate) read_rate: u32,
}

impl StatusSources<'_> {
    /// Returns the epoch whose election must wait for its answer. An election reads the log from
    /// that answer, so it must include every write in progress.
    pub(crate) fn get_pending_epoch(&self) -> Option<u64> {
        let is_writing = (self.slot.get_loaded()).is_some_and(|state| state.log().is_appending())
            || !self.epochs.is_promise_durable();
        let voting_status = self.slot.get_voting_status();
        (is_writing && voting_status != VotingStatus::Loading).then(|| self.epochs.promise())
    }

    /// Returns a status without the fields that depend on its recipient.
    pub(crate) fn create_status(&self) -> ReplicaStatus {
        let state = self.slot.get_loaded();
        ReplicaStatus {
            heartbeat: Default::default(),
            incarnation: self.incarnation,
            sequence: 0,
            voting_status: self.slot.get_voting_status(),
            promised_epoch: self.epochs.durable_promise(),
            promise_incarnation: (self.promisees).get_incarnation(self.epochs.durable_promise()),
            min_tolerance: self.min_tolerance,
            record: self.slot.get_durable_record().cloned(),
            announced_version: (self.epochs.announced_version())
                .filter(|_| self.epochs.leader().is_none()),
            is_leader_silent: self.lease.is_expired(),
            leader_latency: self.lease.leader_latency(),
            headers: Vec::new(),
            rules: self.rules.clone(),
            committed_root: SubtreeRoot::Empty,
            versions: Vec::new(),
            missing_slices: self.intake.list_missing_slices(state),
            damage: self.slot.get_damage().cloned(),
            is_stalled: self.is_stalled,
            is_demotion_awaited: self.is_demotion_awaited,
            read_rate: self.read_rate,
            window_bytes: self.slot.options().pending_block_bytes / MEMORY_PER_BLOCK_BYTE,
        }
    }
}
