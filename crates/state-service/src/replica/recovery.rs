//! The replica's steps of a recovery.
//!
//! A source installs the new history in one write, or by a rollback if it has committed more. Any other replica first moves to the new id with
//! the blocks that it shares with the installation, which may be their only second copy (P3). It then
//! follows the installation as it would a new leader: it catches up from the sources, and logs the
//! first record last.

use kiroa_protocol::{JobClass, Outbox, RECENT_HEADER_COUNT, ReadRefusal, Timestamp, VotingStatus};

use super::{Event, Replica, actions::run_job};
use crate::{
    chain::Chain,
    error::Result,
    installation::{list_durable_blocks, list_installation_entries},
    recovery_request::{Installation, RecoveryRequest, ReplicaEvidence},
    state::LoadedState,
};

/// Whom the replica follows.
pub(super) enum Attachment {
    Coordinators,
    /// A recovery has detached it until its restart.
    Detached,
    Installing(Box<Installation>),
}

fn is_log_hashed(chain: &Chain) -> bool {
    chain.get_watermark().height + list_durable_blocks(chain).len() as u64 == chain.durable_height()
}

/// Returns whether `chain` has commits above the start of `installation`, all of which are given up.
fn needs_rollback(chain: &Chain, installation: &Installation) -> bool {
    let heights = installation.get_start().height.saturating_add(1)..=installation.shared_height;
    heights.contains(&chain.get_watermark().height)
}

impl Replica {
    pub(super) fn is_attached(&self) -> bool {
        matches!(self.attachment, Attachment::Coordinators)
    }

    /// Stops following the leader or an earlier installation.
    pub(super) fn detach_replica(&mut self) {
        self.catch_up.set_pending(false);
        self.attachment = Attachment::Detached;
        self.epochs.forget_leader();
        self.catch_up.end_epoch(self.epochs.promise());
        if let Some(state) = self.slot.get_loaded_mut() {
            state.end_epoch();
        }
    }

    /// Returns whether nothing but an installation can change the disk or the evidence.
    fn is_quiescent(&self) -> bool {
        let is_idle = |state: &LoadedState| {
            let (chain, log) = (state.chain(), state.log());
            !log.is_appending()
                && log.is_header_durable(chain.get_watermark().height)
                && is_log_hashed(chain)
        };
        !self.is_attached()
            && self.get_voting_status() != VotingStatus::Loading
            && !self.catch_up.is_writing()
            && self.slot.get_loaded().is_none_or(is_idle)
    }

    pub(super) fn handle_recovery_request(
        &mut self,
        now: Timestamp,
        request: RecoveryRequest,
    ) -> Result<ReplicaEvidence, ReadRefusal> {
        match request {
            RecoveryRequest::GetEvidence => {}
            RecoveryRequest::Detach { incarnation } if incarnation == self.incarnation => {
                if self.is_attached() {
                    tracing::warn!("a recovery has detached this replica from the coordinators");
                    self.detach_replica();
                }
            }
            RecoveryRequest::Install(installation) if self.can_install(&installation) => {
                if !matches!(&self.attachment, Attachment::Installing(current) if *current == installation)
                {
                    let (history_id, version) = (installation.history_id, installation.get_start());
                    tracing::warn!(%history_id, %version, "installing a new history");
                    self.detach_replica();
                    // A voter that has caught up may have a segment that is damaged on every source.
                    self.catch_up.set_peers(&installation.record.set.voters);
                    // A peer serves uncommitted blocks only within one epoch, and promises differ.
                    self.catch_up.end_epoch(installation.record.epoch);
                    self.attachment = Attachment::Installing(installation);
                    self.request_pass();
                }
            }
            _ => return Err(ReadRefusal::VersionUnavailable),
        }
        Ok(self.collect_evidence(now))
    }

    fn can_install(&self, installation: &Installation) -> bool {
        let is_source = installation.sources.contains(&self.identity.replica);
        let is_consistent = match self.slot.get_loaded() {
            Some(state) => {
                needs_rollback(state.chain(), installation)
                    || list_installation_entries(state.chain(), installation, is_source).is_some()
            }
            None if self.get_voting_status() == VotingStatus::Empty => !is_source,
            None => {
                matches!(&self.attachment, Attachment::Installing(current) if **current == *installation)
            }
        };
        is_consistent
            && !self.has_unrepaired_directory()
            && !self.is_attached()
            && installation.incarnation == self.incarnation
            && installation
                .history_id
                .is_child_of(self.configured_history_id)
    }

    fn collect_evidence(&self, now: Timestamp) -> ReplicaEvidence {
        let state = self.slot.get_loaded();
        let chain = state.map(LoadedState::chain);
        let headers = chain.map(|chain| chain.headers().iter_recent(RECENT_HEADER_COUNT));
        let unreadable_segment = state.and_then(|state| state.storage().find_damaged_file());
        // Like a hung write, this keeps the replica from ever being quiescent. It has acknowledged no
        // block that it has not hashed.
        let is_hashing_blocked =
            unreadable_segment.is_some() && chain.is_some_and(|chain| !is_log_hashed(chain));
        // A recovery waits for a replica that loads its disk, but must leave out one that cannot.
        let is_damaged = self.has_unrepaired_directory();
        ReplicaEvidence {
            incarnation: self.incarnation,
            configured_history_id: self.configured_history_id,
            history_id: self.stored_history_id,
            voting_status: match is_damaged {
                true => VotingStatus::Empty,
                false => self.get_voting_status(),
            },
            min_tolerance: self.min_tolerance,
            is_detached: self.is_quiescent(),
            is_log_stalled: is_hashing_blocked
                || is_damaged
                || state.is_some_and(|state| state.log().is_stalled(now)),
            unreadable_segment,
            promised_epoch: self.epochs.durable_promise(),
            record: self.slot.get_durable_record().cloned(),
            headers: headers.into_iter().flatten().collect(),
            blocks: chain.map_or_else(Vec::new, list_durable_blocks),
        }
    }

    /// Moves the disk to the history of the installation, if there is one, and then follows it.
    pub(super) fn advance_installation(&mut self, outbox: &mut Outbox<Self>) -> Result {
        let Attachment::Installing(installation) = &self.attachment else {
            return Ok(());
        };
        let Installation {
            history_id, target, ..
        } = **installation;
        if self.stored_history_id == history_id {
            self.epochs.follow_installation(installation);
            // The state is compared with the target's root before it can log the record (P1).
            return self.slot.get_loaded_mut().map_or(Ok(()), |state| {
                state.insert_headers(&[target.header], &[Some(target.subtree_root)])
            });
        }
        if !self.is_quiescent() {
            return Ok(());
        }
        let Some(state) = self.slot.get_loaded() else {
            self.catch_up.install_history(history_id);
            return Ok(());
        };
        let is_source = installation.sources.contains(&self.identity.replica);
        let record = match is_source {
            true => Some(installation.record.clone()),
            false => installation.interim_record.clone(),
        };
        if needs_rollback(state.chain(), installation) {
            let version = target.header.version;
            tracing::warn!(%version, "undoing the committed blocks above the start of the new history");
            let install = self.slot.begin_rollback(history_id, version, record);
            run_job(outbox, JobClass::Background, || Event::Loaded(install()));
            return Ok(());
        }
        match list_installation_entries(state.chain(), installation, is_source) {
            Some(entries) => {
                let install = self.slot.begin_installation(history_id, entries, record);
                run_job(outbox, JobClass::Background, || Event::Loaded(install()));
            }
            // The watermark has passed the target since the request, whose repetition is refused.
            None => self.detach_replica(),
        }
        Ok(())
    }
}
