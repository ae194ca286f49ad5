//! When statuses are due, and what they say.

use std::collections::{BTreeMap, VecDeque};

use kiroa_protocol::{
    DirectiveId, LEADER_LEASE, Message, Phase, RECENT_HEADER_COUNT, ReplicaDirective,
    ReplicaStatus, Standing, Timestamp, VersionReport, View,
};
use kiroa_types::{NodeId, StateVersion, SubtreeRoot};

use crate::{Replica, chain::Chain, jobs::Context, leadership::Epochs};

/// Number of a coordinator's incarnations whose reordered directives are recognized.
const MAX_TRACKED_INCARNATIONS: usize = 4;
/// Progress further below the leader's watermark is reported only on request. No commit waits for
/// it, and a status during catch-up carries the receipts of dozens of blocks.
const MAX_REPORTED_LAG_BLOCKS: u64 = 8;

/// The steps of a version that a coordinator waits for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Progress {
    Staged,
    HashedProposal,
    HashedAndDurable,
}

/// The coordinators that have sent a directive.
#[derive(Default)]
pub(crate) struct Coordinators {
    by_index: BTreeMap<u16, Coordinator>,
    status_sequence: u64,
    /// The standing, promised epoch and log epoch after the previous input.
    last_summary: Option<(Standing, u64, u64)>,
}

#[derive(Default)]
struct Coordinator {
    /// The highest identifier of each recent incarnation; the one received last comes first.
    directive_ids: VecDeque<DirectiveId>,
    /// The watermark in the last directive, if that was a `Lead`.
    committed_height: Option<u64>,
    /// The epoch in the last directive, if that was an `Elect`.
    election_epoch: Option<u64>,
    is_status_due: bool,
}

impl Coordinators {
    /// Records `directive`, or returns false if it is a duplicate or was overtaken.
    pub(crate) fn record_directive(&mut self, index: u16, directive: &ReplicaDirective) -> bool {
        let coordinator = self.by_index.entry(index).or_default();
        let (id, ids) = (directive.id, &mut coordinator.directive_ids);
        let is_same_incarnation = |other: &DirectiveId| other.incarnation == id.incarnation;
        if (ids.iter()).any(|other| is_same_incarnation(other) && other.sequence >= id.sequence) {
            return false;
        }
        ids.retain(|other| !is_same_incarnation(other));
        ids.push_front(id);
        ids.truncate(MAX_TRACKED_INCARNATIONS);
        (coordinator.committed_height, coordinator.election_epoch) = (None, None);
        match &directive.phase {
            Phase::Probe => coordinator.is_status_due = true,
            Phase::Elect { epoch } => {
                coordinator.election_epoch = Some(*epoch);
                coordinator.is_status_due = true;
            }
            Phase::Lead(leadership) => {
                let last_header = leadership.headers.last();
                coordinator.committed_height = last_header.map(|header| header.version.height);
                coordinator.is_status_due |= leadership.is_status_requested;
            }
        }
        true
    }

    pub(crate) fn request_status(&mut self, index: u16) {
        if let Some(coordinator) = self.by_index.get_mut(&index) {
            coordinator.is_status_due = true;
        }
    }
}

/// Returns whether `view` lists the session of `version`, and if so whether as final.
pub(crate) fn find_finality(view: &View, version: StateVersion) -> Option<bool> {
    let mut attempts = view.attempts.iter();
    let live = attempts.find(|live| {
        live.session.height == version.height && live.session.derive_version() == version
    });
    live.map(|live| live.is_final)
}

/// Records the progress of every version, and returns whether the leader waits for any of it.
fn update_progress(chain: &mut Chain, view: &View, epochs: &Epochs) -> bool {
    let mut is_status_due = false;
    for (&version, staged) in &mut chain.versions {
        if staged.outcome.is_none() || staged.reported_progress == Progress::HashedAndDurable {
            continue;
        }
        let progress = if version.height <= chain.durable_height && chain.logged.contains(&version)
        {
            Progress::HashedAndDurable
        } else if find_finality(view, version) == Some(false) {
            Progress::HashedProposal
        } else {
            continue;
        };
        is_status_due |= progress > staged.reported_progress
            && epochs.count_lag_blocks(version.height) <= MAX_REPORTED_LAG_BLOCKS;
        staged.reported_progress = progress;
    }
    is_status_due
}

impl Replica {
    pub(crate) fn request_leader_status(&mut self) {
        let leader_index = self.find_owner(self.epochs.promise);
        self.coordinators.request_status(leader_index);
    }

    /// Requests a status if the watermark passed a version that the leader has not heard of.
    pub(crate) fn report_late_commit(&mut self, height: u64) {
        if self.epochs.count_lag_blocks(height) <= MAX_REPORTED_LAG_BLOCKS {
            self.request_leader_status();
        }
    }

    /// Sends at most one status to each coordinator that is due one.
    pub(crate) fn send_statuses(&mut self, context: &mut Context) {
        let state = self.state.get_loaded_mut();
        let log_epoch = state.as_ref().map_or(0, |state| state.log.durable_epoch);
        let is_appending = state.as_ref().is_some_and(|state| state.log.is_appending());
        let view = self.fence.view();
        if state.is_some_and(|state| update_progress(&mut state.chain, view, &self.epochs)) {
            self.request_leader_status();
        }
        let standing = self.get_standing();
        let summary = (standing, self.epochs.durable_promise, log_epoch);
        if self.coordinators.last_summary.replace(summary) != Some(summary) {
            self.request_leader_status();
        }

        // An election reads the log from the answer, so it must include every write in progress.
        let is_election_pending = standing != Standing::Loading
            && (is_appending || self.epochs.durable_promise < self.epochs.promise);
        let mut recipients = Vec::new();
        for (&index, coordinator) in &mut self.coordinators.by_index {
            let is_deferred =
                is_election_pending && coordinator.election_epoch == Some(self.epochs.promise);
            if !is_deferred && std::mem::take(&mut coordinator.is_status_due) {
                let id = coordinator.directive_ids[0];
                recipients.push((index, id, coordinator.committed_height));
            }
        }
        for (index, id, committed_height) in recipients {
            self.coordinators.status_sequence += 1;
            let status = self.build_status(context.now, id, committed_height);
            let message = Message::ReplicaStatus(status.into());
            context
                .outbox
                .send_message(NodeId::Coordinator(index), message);
        }
    }

    /// `leader_height` is the recipient's watermark, if it leads.
    fn build_status(
        &self,
        now: Timestamp,
        directive: DirectiveId,
        leader_height: Option<u64>,
    ) -> ReplicaStatus {
        let mut status = ReplicaStatus {
            directive,
            incarnation: self.incarnation,
            sequence: self.coordinators.status_sequence,
            standing: self.get_standing(),
            promised_epoch: self.epochs.durable_promise,
            log_epoch: 0,
            is_leader_silent: now >= self.epochs.leader_heard_at + LEADER_LEASE,
            headers: Vec::new(),
            committed_root: SubtreeRoot::Empty,
            versions: Vec::new(),
        };
        if let Some(state) = self.state.get_loaded() {
            let chain = &state.chain;
            let header_count = match leader_height {
                Some(height) if height >= chain.get_watermark().height => 1,
                _ => RECENT_HEADER_COUNT,
            };
            let first_index = chain.committed.len().saturating_sub(header_count);
            let blocks = chain.committed.range(first_index..);
            status.log_epoch = state.log.durable_epoch;
            status.headers = blocks.map(|block| block.header.header).collect();
            status.committed_root = chain.get_last_committed().subtree_root;
            status.versions = (chain.versions.iter())
                .map(|(&version, staged)| VersionReport {
                    session: staged.output.session,
                    is_durable: chain.is_durable(version),
                    outcome: staged.outcome.clone(),
                })
                .collect();
        }
        status
    }
}
