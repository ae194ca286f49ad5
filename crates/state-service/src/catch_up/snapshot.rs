//! Receiving a whole state. The next piece is requested while the previous one is written.

use std::collections::VecDeque;

use kiroa_protocol::JobClass;
use kiroa_storage::{
    AcceptOutcome, StorageError, TransferCursor, TransferPiece, TransferReceiver, TransferRequest,
};

use kiroa_types::StateVersion;

use super::message::Request;
use crate::{
    Replica,
    error::Result,
    jobs::{Context, Event},
    replica::State,
    startup::Loaded,
};

/// Bound on the received pieces that wait for the disk.
const MAX_QUEUED_PIECES: usize = 2;

/// A replica without state.
#[derive(Default)]
pub(crate) struct Snapshot {
    /// `None` while a job uses it.
    receiver: Option<Box<TransferReceiver>>,
    pieces: VecDeque<TransferPiece>,
    /// The receiver's position after the received pieces, if those pieces determine it.
    predicted_cursor: Option<TransferCursor>,
    /// The version of the last header on the disk.
    stored_version: Option<StateVersion>,
}

/// The result of a job that used the receiver.
pub(crate) enum SnapshotStep {
    Continued(Box<TransferReceiver>, AcceptOutcome),
    Finished(Loaded),
}

impl Snapshot {
    pub(crate) fn new(receiver: Box<TransferReceiver>) -> Self {
        let mut snapshot = Self::default();
        snapshot.set_receiver(receiver);
        snapshot
    }

    fn set_receiver(&mut self, receiver: Box<TransferReceiver>) {
        self.stored_version = receiver.get_last_header().map(|last| last.header.version);
        self.predicted_cursor = receiver
            .get_cursor()
            .and_then(|cursor| (self.pieces.iter()).try_fold(cursor, TransferCursor::advance_over));
        self.receiver = Some(receiver);
    }

    fn find_next_request(&self) -> Option<TransferRequest> {
        match &self.receiver {
            Some(receiver) => receiver.next_request(),
            None if self.pieces.len() < MAX_QUEUED_PIECES => self.predicted_cursor?.next_request(),
            None => None,
        }
    }

    /// Starts the receiver's next job, if it has one: a promise, a piece, or the final load.
    fn start_step(&mut self, context: &mut Context, promise: u64) {
        let has_work = |receiver: &mut Box<TransferReceiver>| {
            receiver.get_promised_epoch() < promise
                || !self.pieces.is_empty()
                || receiver.next_request().is_none()
        };
        if let Some(receiver) = self.receiver.take_if(has_work) {
            let piece = self.pieces.pop_front();
            context.run_job(JobClass::Background, move || {
                Event::SnapshotStepped(step_receiver(receiver, promise, piece))
            });
        }
    }
}

fn step_receiver(
    mut receiver: Box<TransferReceiver>,
    promise: u64,
    piece: Option<TransferPiece>,
) -> Result<SnapshotStep> {
    let has_new_promise = receiver.get_promised_epoch() < promise;
    if has_new_promise {
        receiver.promise_epoch(promise)?;
    }
    let outcome = match piece {
        Some(piece) => receiver.accept(piece)?,
        None if has_new_promise => AcceptOutcome::Accepted,
        None => match receiver.finish() {
            Ok(recovered) => {
                return Loaded::from_recovered(recovered.into()).map(SnapshotStep::Finished);
            }
            Err(error @ StorageError::InvalidTransfer(_)) => {
                tracing::warn!(%error, "restarting the snapshot transfer");
                AcceptOutcome::Ignored
            }
            Err(error) => return Err(error.into()),
        },
    };
    Ok(SnapshotStep::Continued(receiver, outcome))
}

impl Replica {
    /// Gives up a state that no peer's log can extend. Every block that the replica acknowledged
    /// on the target's lineage is below that peer's watermark, so no pending commit relies on it.
    pub(super) fn discard_state(&mut self, context: &mut Context) {
        if (self.state.get_loaded()).is_none_or(|state| state.log.is_appending()) {
            return;
        }
        let empty = State::Empty(Box::default());
        if let State::Loaded(state) = std::mem::replace(&mut self.state, empty) {
            let version = state.chain.get_watermark();
            tracing::warn!(%version, "no peer's log reaches back far enough; copying a snapshot");
            self.peers.cancel_request();
            context.run_job(JobClass::Background, move || {
                let receiver = state.storage.begin_transfer();
                // Freeing the store is slow, so it happens in the job.
                drop(state);
                let step = receiver.map(|receiver| {
                    SnapshotStep::Continued(receiver.into(), AcceptOutcome::Accepted)
                });
                Event::SnapshotStepped(step.map_err(Into::into))
            });
        }
    }

    pub(crate) fn advance_snapshot(&mut self, context: &mut Context) {
        let State::Empty(snapshot) = &mut self.state else {
            return;
        };
        snapshot.start_step(context, self.epochs.promise);
        // A blank disk waits for a leader's target: any source could be an old disk, which would
        // then count twice in an election. A transfer that has begun needs no leader, because an
        // election may in turn need this replica's state.
        let leader_target = self.epochs.leader.map(|leader| leader.get_target());
        if let Some(target) = leader_target.or(snapshot.stored_version)
            && let Some(request) = snapshot.find_next_request()
            && self.peers.poll_ready(context)
        {
            self.counters.catch_up_requests += 1;
            self.peers
                .send_request(context, target, Request::Piece(request));
        }
    }

    pub(super) fn accept_piece(&mut self, context: &mut Context, piece: TransferPiece) {
        match &mut self.state {
            State::Empty(snapshot) => {
                let cursor = snapshot.predicted_cursor;
                snapshot.predicted_cursor = cursor.and_then(|cursor| cursor.advance_over(&piece));
                snapshot.pieces.push_back(piece);
            }
            _ => self.peers.fail_request(context.now),
        }
    }

    pub(crate) fn handle_snapshot_step(&mut self, context: &mut Context, step: SnapshotStep) {
        let State::Empty(snapshot) = &mut self.state else {
            return;
        };
        match step {
            SnapshotStep::Continued(receiver, outcome) => {
                self.epochs.durable_promise = receiver.get_promised_epoch();
                if outcome != AcceptOutcome::Accepted {
                    snapshot.pieces.clear();
                }
                snapshot.set_receiver(receiver);
                match outcome {
                    AcceptOutcome::Accepted => self.peers.record_success(),
                    AcceptOutcome::Ignored => self.peers.fail_request(context.now),
                    // The peer is ahead of the received segments, so it stays the source.
                    AcceptOutcome::Restarted => {
                        tracing::warn!("the source cannot continue the transfer; restarting it");
                        self.peers.cancel_request();
                    }
                }
            }
            SnapshotStep::Finished(loaded) => {
                self.counters.catch_up_snapshots += 1;
                self.peers.cancel_request();
                self.install_loaded(context, loaded);
            }
        }
    }
}
