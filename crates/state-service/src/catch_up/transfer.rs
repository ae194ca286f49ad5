//! Receiving a whole state: the first one of an empty replica, or the replacement of one that no
//! peer's log can extend. The next piece is requested while the previous one is written.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::{Range, RangeInclusive},
    sync::Arc,
    time::Duration,
};

use kiroa_protocol::Timestamp;
use kiroa_storage::{
    AcceptOutcome, Storage, StorageError, TransferCursor, TransferPiece, TransferReceiver,
    TransferRequest,
};
use kiroa_types::{HistoryId, NodeId, StateVersion};

use super::read_ahead::ReadAhead;
use crate::startup::Loaded;

/// Bound on the received pieces that wait for the disk.
const MAX_QUEUED_PIECES: usize = 2;

/// Number of times that one peer may say that it lacks a block before the peers that give no answer
/// are no longer waited for.
const MAX_REPEATED_ANSWERS: usize = 8;
/// Time over which it may do so. Each round waits for the timeout of a peer that hangs, which grows
/// to seconds, while commits may need this replica. A message that is 2 s late still counts.
const MAX_POLL_DURATION: Duration = Duration::from_millis(2500);

pub(super) type TransferJob = Box<dyn FnOnce() -> Result<TransferStep, StorageError> + Send>;

/// The result of a [`TransferJob`].
pub(crate) enum TransferStep {
    Continued(Box<TransferReceiver>, AcceptOutcome),
    Discarded,
    Installed(Box<TransferReceiver>, HistoryId),
    Finished(Loaded),
}

#[derive(Default)]
enum Receiver {
    #[default]
    Absent,
    /// The disk has the files of a replacement from before the last load.
    Stored,
    Idle(Box<TransferReceiver>),
    /// A job has it.
    Busy,
}

/// One peer's answers in a [`RetentionPoll`].
struct RetentionAnswers {
    retained_height: u64,
    count: usize,
    first_received_at: Timestamp,
}

/// The peers' answers to a request for a block that they no longer retain. Their logs differ in
/// length, for example after a repair, and the copy must have every block that any of them has.
#[derive(Default)]
struct RetentionPoll {
    first_height: u64,
    answers: BTreeMap<NodeId, RetentionAnswers>,
    /// Number of peers that did not answer an earlier poll.
    silent_count: usize,
}

impl RetentionPoll {
    /// Records that `peer` lacks the blocks at `heights`. Returns the lowest height that any of the
    /// `peer_count` peers retains, once all have answered.
    fn record_answer(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        heights: Range<u64>,
        peer_count: usize,
    ) -> Option<u64> {
        if std::mem::replace(&mut self.first_height, heights.start) != heights.start {
            self.answers.clear();
        }
        let answers = self.answers.entry(peer).or_insert(RetentionAnswers {
            retained_height: heights.end,
            count: 0,
            first_received_at: now,
        });
        (answers.retained_height, answers.count) = (heights.end, answers.count + 1);
        if answers.count >= MAX_REPEATED_ANSWERS
            || now >= answers.first_received_at + MAX_POLL_DURATION
        {
            self.silent_count = peer_count.saturating_sub(self.answers.len());
        }
        if self.answers.len() + self.silent_count < peer_count {
            return None;
        }
        let answers = std::mem::take(&mut self.answers).into_values();
        answers.map(|answers| answers.retained_height).min()
    }
}

#[derive(Default)]
pub(super) struct Transfer {
    retention_poll: RetentionPoll,
    receiver: Receiver,
    pieces: VecDeque<TransferPiece>,
    read_ahead: ReadAhead,
    /// The receiver's position after the received pieces, if those pieces determine it.
    predicted_cursor: Option<TransferCursor>,
    /// The version of the last header on the disk.
    stored_version: Option<StateVersion>,
}

impl Transfer {
    /// Returns the transfer of a replica that has loaded a state.
    pub(super) fn for_loaded_state(has_replacement: bool) -> Self {
        let receiver = if has_replacement {
            Receiver::Stored
        } else {
            Receiver::Absent
        };
        Self {
            receiver,
            ..Self::default()
        }
    }

    /// Returns whether a job has the receiver.
    pub(super) fn is_busy(&self) -> bool {
        matches!(self.receiver, Receiver::Busy)
    }

    pub(super) fn stored_version(&self) -> Option<StateVersion> {
        self.stored_version
    }

    /// Takes over `receiver`. Unless its last piece `is_accepted`, the queued pieces are void.
    pub(super) fn set_receiver(&mut self, receiver: Box<TransferReceiver>, is_accepted: bool) {
        if !is_accepted {
            self.pieces.clear();
            self.read_ahead = ReadAhead::default();
        }
        self.stored_version = receiver.get_last_header().map(|last| last.header.version);
        self.predicted_cursor = (receiver.get_cursor())
            .and_then(|cursor| (self.pieces.iter()).try_fold(cursor, TransferCursor::advance_over));
        self.receiver = Receiver::Idle(receiver);
    }

    /// Queues the `piece` of `peer`, one of `peer_count`. Returns false if no
    /// transfer can use it, or if the next peer must be asked first.
    pub(super) fn push_piece(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        peer_count: usize,
        mut piece: TransferPiece,
    ) -> bool {
        let is_open = matches!(self.receiver, Receiver::Idle(_) | Receiver::Busy);
        if is_open {
            if let TransferPiece::Blocks {
                first_height,
                retained_height,
                blocks,
            } = &mut piece
                && blocks.is_empty()
                && first_height < retained_height
            {
                let heights = *first_height..*retained_height;
                match self
                    .retention_poll
                    .record_answer(now, peer, heights, peer_count)
                {
                    Some(lowest_height) => *retained_height = lowest_height,
                    None => return false,
                }
            }
            self.queue_piece(piece);
        }
        is_open
    }

    fn queue_piece(&mut self, piece: TransferPiece) {
        let before = self.get_missing_prefixes();
        self.predicted_cursor = (self.predicted_cursor).and_then(|it| it.advance_over(&piece));
        if let (Some(before), Some(after)) = (before, self.get_missing_prefixes())
            && before != after
        {
            self.read_ahead.record_span(after.start() - before.start());
        }
        self.pieces.push_back(piece);
    }

    fn get_missing_prefixes(&self) -> Option<RangeInclusive<u64>> {
        self.predicted_cursor?.get_missing_prefixes()
    }

    /// Lists the requests for segments that will probably follow, and that are not answered yet.
    pub(super) fn list_later_requests(&mut self) -> Vec<TransferRequest> {
        let missing = self.get_missing_prefixes();
        let prefixes = missing.map(|it| self.read_ahead.list_missing(*it.start(), *it.end()));
        (prefixes.into_iter().flatten())
            .map(|first_prefix| TransferRequest::Segments { first_prefix })
            .collect()
    }

    /// Keeps the answer to one of [`Self::list_later_requests`].
    pub(super) fn insert_early_piece(&mut self, request: TransferRequest, piece: TransferPiece) {
        if let TransferRequest::Segments { first_prefix } = request {
            self.read_ahead.insert_piece(first_prefix, piece);
        }
    }

    /// Queues the answer to the next `request`, and returns true, if that has arrived early.
    pub(super) fn queue_early_piece(&mut self, request: TransferRequest) -> bool {
        let TransferRequest::Segments { first_prefix } = request else {
            return false;
        };
        let piece = self.read_ahead.take_piece(first_prefix);
        piece.map(|piece| self.queue_piece(piece)).is_some()
    }

    pub(super) fn find_next_request(&self) -> Option<TransferRequest> {
        match &self.receiver {
            Receiver::Idle(receiver) => receiver.next_request(),
            Receiver::Busy if self.pieces.len() < MAX_QUEUED_PIECES => {
                self.predicted_cursor?.next_request()
            }
            _ => None,
        }
    }

    /// Returns the height that a source must have committed in order to continue the transfer.
    pub(super) fn get_required_height(&self) -> u64 {
        let header_height = self.stored_version.map_or(0, |version| version.height);
        (self.predicted_cursor).map_or(header_height, |cursor| cursor.last_height())
    }

    /// Returns the version of a transfer that has received everything.
    pub(super) fn get_final_version(&self) -> Option<StateVersion> {
        match &self.receiver {
            Receiver::Idle(receiver) => receiver.get_final_version(),
            _ => None,
        }
    }

    /// Lends the receiver to a job, if it is idle and `has_work` for one.
    pub(super) fn take_receiver(
        &mut self,
        has_work: impl FnOnce(&TransferReceiver) -> bool,
    ) -> Option<Box<TransferReceiver>> {
        match std::mem::replace(&mut self.receiver, Receiver::Busy) {
            Receiver::Idle(receiver) => {
                if has_work(&receiver) {
                    return Some(receiver);
                }
                self.receiver = Receiver::Idle(receiver);
            }
            other => self.receiver = other,
        }
        None
    }

    /// Returns the job that makes `promise` durable and writes the next piece, if either is due.
    pub(super) fn poll_write(&mut self, promise: u64) -> Option<TransferJob> {
        let has_piece = !self.pieces.is_empty();
        let mut receiver =
            self.take_receiver(|receiver| has_piece || receiver.get_promised_epoch() < promise)?;
        let piece = self.pieces.pop_front();
        Some(Box::new(move || {
            if receiver.get_promised_epoch() < promise {
                receiver.promise_epoch(promise)?;
            }
            let outcome =
                piece.map_or(Ok(AcceptOutcome::Accepted), |piece| receiver.accept(piece))?;
            Ok(TransferStep::Continued(receiver, outcome))
        }))
    }

    /// Returns the job that discards all that an empty replica has received, and moves its directory
    /// to `history_id`.
    pub(super) fn poll_installation(&mut self, history_id: HistoryId) -> Option<TransferJob> {
        let mut receiver = self.take_receiver(|_| true)?;
        *self = Self {
            receiver: Receiver::Busy,
            ..Self::default()
        };
        Some(Box::new(move || {
            receiver.install_history(history_id)?;
            Ok(TransferStep::Installed(receiver, history_id))
        }))
    }

    /// Returns the job that loads an empty replica's state, once everything has arrived.
    pub(super) fn poll_finish(&mut self, base_height: u64) -> Option<TransferJob> {
        let mut receiver = self.take_receiver(|receiver| receiver.next_request().is_none())?;
        Some(Box::new(move || match receiver.finish() {
            Err(error @ StorageError::InvalidTransfer(_)) => {
                tracing::warn!(%error, "restarting the snapshot transfer");
                Ok(TransferStep::Continued(receiver, AcceptOutcome::Ignored))
            }
            result => Loaded::from_recovered(result?, base_height).map(TransferStep::Finished),
        }))
    }

    /// Returns the job that opens a replacement beside the state in `storage`, unless one is open.
    pub(super) fn poll_open(&mut self, storage: &Arc<Storage>) -> Option<TransferJob> {
        if !matches!(self.receiver, Receiver::Absent | Receiver::Stored) {
            return None;
        }
        tracing::warn!("no peer can bring this state up to date; copying a snapshot");
        self.receiver = Receiver::Busy;
        let storage = storage.clone();
        Some(Box::new(move || {
            let receiver = storage.open_replacement()?;
            Ok(TransferStep::Continued(
                receiver.into(),
                AcceptOutcome::Accepted,
            ))
        }))
    }

    /// Returns the job that removes the replacement, if there is one and no job has it.
    pub(super) fn poll_discard(&mut self, storage: &Arc<Storage>) -> Option<TransferJob> {
        if !matches!(self.receiver, Receiver::Stored | Receiver::Idle(_)) {
            return None;
        }
        tracing::info!("discarding the snapshot transfer");
        *self = Self {
            receiver: Receiver::Busy,
            ..Self::default()
        };
        let storage = storage.clone();
        Some(Box::new(move || {
            storage
                .discard_replacement()
                .map(|()| TransferStep::Discarded)
        }))
    }
}
