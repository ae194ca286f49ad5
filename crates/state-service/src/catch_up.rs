//! Copying log records or a whole state from another replica. See `journal/catch-up.md`.
//!
//! Every request names a *target*: a version that is committed or is the epoch's `start`. A peer
//! serves only if its durable log holds the target, so all that it sends is on the target's lineage.

mod message;
mod omitted_blocks;
mod peers;
mod read_ahead;
mod serve;
mod transfer;

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use kiroa_protocol::{Backlogs, Message, Metrics, RulesFence, Timestamp, VotingStatus, are_peers};
use kiroa_storage::{
    AcceptOutcome, DamagedDirectory, Identity, StorageError, TransferReceiver, TransferRequest,
};
use kiroa_types::{HistoryId, NodeId, PartitionId, StateVersion};
use message::{CatchUpMessage, MAX_HELD_VERSIONS, RecordRange, Refusal, Reply, Request};
use omitted_blocks::OmittedBlocks;
use peers::Peers;
use serve::DurableChain;
use transfer::{Transfer, TransferJob, TransferStep};

use crate::{
    attempts::Attempts,
    deadlines::Deadlines,
    epochs::Epochs,
    error::Result,
    options::ReplicaOptions,
    slot::StateSlot,
    startup::Loaded,
    state::LoadedState,
    survey::{PeerState, PeerSurvey},
};

/// Bound on the number of requests that are served at once.
const MAX_SERVED_REQUESTS: usize = 8;
/// A receiver sees no part of a message before a whole TLS record, which has this size.
const MIN_ANNOUNCED_BYTES: usize = 16 << 10;
/// Bounds of the time for which a replica waits for the late contributions of a committed block.
const MIN_FETCH_DELAY: Duration = Duration::from_millis(2);
const MAX_FETCH_DELAY: Duration = Duration::from_millis(20);

kiroa_protocol::define_counters! {
    Counters;
    request_count => "catch_up_requests": "Requests sent to other replicas.",
    record_count => "catch_up_records": "Log records received from other replicas.",
    byte_count => "catch_up_bytes": "Bytes of the replies of other replicas that had new records or state.",
    snapshot_count => "catch_up_snapshots": "Snapshots received in full.",
    served_count => "catch_up_served_requests": "Requests of other replicas that were served.",
}

/// The result of a job of [`CatchUp`].
pub(crate) enum CatchUpEvent {
    /// The reply to `peer`, and the request's id. It was read under the promise of `epoch`.
    Served {
        peer: NodeId,
        id: u64,
        epoch: u64,
        message: Box<Message>,
    },
    Transferred(Result<TransferStep, StorageError>),
    OmittedBlocksStored(Result<(), StorageError>),
}

pub(crate) enum CatchUpAction {
    Send(NodeId, Box<Message>),
    SendUnderProtocol7(NodeId, Box<Message>),
    Run(Box<dyn FnOnce() -> CatchUpEvent + Send>),
}

/// What a [`CatchUpEvent`] means for the replica.
pub(crate) enum TransferProgress {
    None,
    /// The receiver's files hold the promise of this epoch.
    Promised(u64),
    /// The directory of the empty replica belongs to this history.
    Installed(HistoryId),
    Finished(Loaded),
}

/// What decides the answer to a peer's survey, besides the stored state.
#[derive(Clone, Copy)]
pub(crate) struct OwnState {
    pub(crate) is_stop_requested: bool,
    pub(crate) is_stalled: bool,
}

pub(crate) struct CatchUp {
    /// The history on the disk, once that is loaded.
    history_id: HistoryId,
    identity: Identity,
    max_reply_bytes: usize,
    /// The replica's promise.
    epoch: u64,
    peers: Peers,
    transfer: Transfer,
    omitted_blocks: OmittedBlocks,
    /// The id of every request for a repair. Those of `peers` begin above it.
    repair_id: u64,
    /// The other replicas.
    repair_peers: Vec<NodeId>,
    /// During a split that creates this partition, the replicas of its parent.
    parent_peers: Vec<NodeId>,
    /// Whether the last leader commits its blocks in the parent, which is then the source.
    is_pending: bool,
    /// The index of the peer for the next request for headers, for blocks and for a segment.
    repair_indexes: [usize; 3],
    /// Moving average of the time by which late outputs followed their block's commit.
    lateness: Duration,
    is_reply_arriving: bool,
    stored_piece_count: u64,
    serving_count: usize,
    /// The sender, id and content of each request for a piece that a job is serving.
    served_pieces: Vec<(NodeId, u64, TransferRequest)>,
    survey: Option<PeerSurvey>,
    next_survey_id: u64,
    counters: Counters,
    actions: Vec<CatchUpAction>,
}

impl CatchUp {
    /// Returns a component without peers.
    pub(crate) fn new(identity: &Identity, incarnation: u64, options: &ReplicaOptions) -> Self {
        Self {
            history_id: HistoryId(identity.cluster_id),
            identity: *identity,
            max_reply_bytes: options.catch_up_reply_bytes,
            epoch: 0,
            repair_id: incarnation,
            repair_peers: Vec::new(),
            parent_peers: Vec::new(),
            is_pending: false,
            repair_indexes: [0; 3],
            peers: Peers::new(Vec::new(), incarnation, options.peer_timeout),
            transfer: Transfer::default(),
            omitted_blocks: OmittedBlocks::default(),
            lateness: Duration::ZERO,
            is_reply_arriving: false,
            stored_piece_count: 0,
            serving_count: 0,
            served_pieces: Vec::new(),
            survey: None,
            next_survey_id: incarnation,
            counters: Counters::default(),
            actions: Vec::new(),
        }
    }

    pub(crate) fn drain_actions(&mut self) -> impl Iterator<Item = CatchUpAction> {
        self.actions.drain(..)
    }

    /// Returns whether a job may be changing the files of a transfer.
    pub(crate) fn is_writing(&self) -> bool {
        self.transfer.is_busy()
    }

    /// Makes the other replicas among `indexes` the peers.
    pub(crate) fn set_peers(&mut self, indexes: &BTreeSet<u16>) {
        let partition = self.identity.partition;
        let others = indexes
            .iter()
            .filter(|&&index| index != self.identity.replica);
        self.repair_peers = others
            .map(|&replica| NodeId::State { partition, replica })
            .collect();
        self.repair_indexes = [0; 3];
        self.select_sources();
    }

    pub(crate) fn set_parent_peers(&mut self, nodes: Vec<NodeId>) {
        self.parent_peers = nodes;
        self.select_sources();
    }

    /// Records whether the leader's record of this partition is pending.
    pub(crate) fn set_pending(&mut self, is_pending: bool) {
        if std::mem::replace(&mut self.is_pending, is_pending) != is_pending {
            self.select_sources();
        }
    }

    fn select_sources(&mut self) {
        self.peers.set_nodes(match self.is_pending {
            true => self.parent_peers.clone(),
            false => self.repair_peers.clone(),
        });
    }

    fn get_partition_id(&self) -> Option<PartitionId> {
        self.identity.get_node().get_partition_id()
    }

    pub(crate) fn set_reachability(&mut self, now: Timestamp, peer: NodeId, is_reachable: bool) {
        self.peers.set_reachability(now, peer, is_reachable);
    }

    pub(crate) fn observe_transfers(&mut self, now: Timestamp, backlogs: &Backlogs) {
        self.is_reply_arriving = self.peers.observe_transfers(now, backlogs);
    }

    /// Returns whether the last [`Self::observe_transfers`] found the awaited reply under way.
    pub(crate) fn is_reply_arriving(&self) -> bool {
        self.is_reply_arriving
    }

    /// Returns the number of steps that transfers have written.
    pub(crate) fn stored_piece_count(&self) -> u64 {
        self.stored_piece_count
    }

    pub(crate) fn record_lateness(&mut self, lateness: Duration) {
        self.lateness = (self.lateness * 3 + lateness.min(MAX_FETCH_DELAY)) / 4;
    }

    /// Forgets the outstanding request, whose target `next_epoch` may not adopt.
    pub(crate) fn end_epoch(&mut self, next_epoch: u64) {
        self.epoch = next_epoch;
        self.peers.cancel_request();
    }

    /// Moves on from the peer that supplied an invalid record.
    pub(crate) fn reject_peer(&mut self, now: Timestamp) {
        self.peers.fail_request(now, false);
    }

    /// Begins again for a replica that has loaded a state.
    pub(crate) fn start_loaded(&mut self, has_replacement: bool, omitted_heights: Vec<Range<u64>>) {
        self.peers.reset_progress();
        self.omitted_blocks.set_gaps(omitted_heights);
        self.transfer = Transfer::for_loaded_state(has_replacement);
    }

    /// Begins again for a replica whose disk has no state.
    pub(crate) fn start_empty(&mut self, receiver: Box<TransferReceiver>) {
        self.start_loaded(false, Vec::new());
        self.transfer.set_receiver(receiver, true);
    }

    pub(crate) fn set_history_id(&mut self, history_id: HistoryId) {
        self.history_id = history_id;
    }

    /// Discards what an empty replica has received, and moves its directory to `history_id`.
    pub(crate) fn install_history(&mut self, history_id: HistoryId) {
        let job = self.transfer.poll_installation(history_id);
        self.run_transfer_job(job);
    }

    /// Returns the survey of the peers, which begins with the first call after [`Self::end_survey`].
    pub(crate) fn advance_survey(&mut self, deadlines: &mut Deadlines) -> &PeerSurvey {
        let survey = self
            .survey
            .get_or_insert_with(|| PeerSurvey::new(deadlines.now(), self.next_survey_id));
        if let Some(id) = survey.poll_query(deadlines) {
            let create_query = |&peer| {
                CatchUpAction::Send(peer, Box::new(CatchUpMessage::StateQuery { id }.into()))
            };
            self.actions
                .extend(self.repair_peers.iter().map(create_query));
        }
        survey
    }

    pub(crate) fn end_survey(&mut self) {
        self.survey = None;
        self.next_survey_id = self.next_survey_id.wrapping_add(1);
    }

    fn send_message(&mut self, peer: NodeId, message: CatchUpMessage) {
        self.actions
            .push(CatchUpAction::Send(peer, Box::new(message.into())));
    }

    /// Handles a message from `peer`. Returns false if it is undecodable, or not from another replica
    /// of the partition, of its parent or of a child.
    pub(crate) fn handle_message(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        bytes: &[u8],
        rules_fence: &mut RulesFence,
        slot: &mut StateSlot,
        own_state: OwnState,
    ) -> Result<bool> {
        let peer_index = match peer {
            NodeId::State { replica, .. } if are_peers(self.identity.get_node(), peer) => replica,
            _ => return Ok(false),
        };
        let is_from_parent = peer.get_partition_id() < self.get_partition_id();
        let is_empty = slot.get_voting_status() == VotingStatus::Empty;
        let damaged_directory = slot.get_repair().and_then(|it| it.directory().cloned());
        let state = slot.get_loaded_mut();
        match kiroa_types::decode_bounded(bytes) {
            Ok(CatchUpMessage::Request { .. }) if is_from_parent => return Ok(false),
            Ok(CatchUpMessage::Request { id, history_id, .. })
                if is_empty || history_id != self.history_id =>
            {
                let (reply, source) = (Err(Refusal::Empty), None);
                self.send_message(peer, CatchUpMessage::Reply { id, reply, source })
            }
            Ok(CatchUpMessage::Request {
                id, target, body, ..
            }) => {
                // Commits may need the peer instead of this replica, so it must not await a timeout.
                if state.as_ref().is_some_and(|it| it.log().is_stalled(now)) {
                    self.send_message(peer, CatchUpMessage::Delayed { id });
                }
                match damaged_directory {
                    Some(directory) => self.serve_damaged(peer, id, body, directory),
                    None => self.serve_peer(peer, id, target, body, state.as_deref()),
                }
            }
            Ok(CatchUpMessage::Sending { id }) => self.peers.record_sending(now, peer, id),
            Ok(CatchUpMessage::Delayed { id }) => self.peers.expire_request(now, peer, id),
            // P5: nothing is taken from a reply that this process did not ask for, not even its rules.
            Ok(CatchUpMessage::Reply { id, .. })
                if id != self.repair_id && !self.peers.is_reply_awaited(peer, id) => {}
            Ok(CatchUpMessage::Reply { id, reply, source }) => {
                if let Some(source) = &source
                    && !rules_fence.admit_claim(peer, source.into())?
                {
                    return Ok(false);
                }
                if let Some(request) = self.peers.finish_early_request(peer, id) {
                    match reply {
                        Ok(Reply::Piece(piece)) => {
                            self.counters.byte_count += bytes.len() as u64;
                            self.transfer.insert_early_piece(request, piece)
                        }
                        _ => self.peers.pause_early_requests(now, peer),
                    }
                    return Ok(true);
                }
                let is_useful = |piece| match &reply {
                    Ok(Reply::Piece(_)) => piece == self.transfer.find_next_request(),
                    Ok(Reply::Records(range)) => {
                        (state.as_deref()).is_some_and(|state| is_new_range(state, range))
                    }
                    Err(_) => false,
                };
                if let Some(target) = self.peers.accept_reply(now, peer, id, is_useful) {
                    self.peers
                        .set_empty(peer, matches!(reply, Err(Refusal::Empty)));
                    // `kiroa recover` takes this counter for the progress of a copy.
                    let has_data = match &reply {
                        Ok(Reply::Piece(piece)) => !piece.is_empty(),
                        Ok(Reply::Records(_)) => is_useful(None),
                        Err(_) => false,
                    };
                    self.counters.byte_count += u64::from(has_data) * bytes.len() as u64;
                    self.accept_reply(now, peer, target, reply, state)?;
                } else if id == self.repair_id {
                    self.accept_repair(peer, slot, reply);
                }
            }
            Ok(CatchUpMessage::StateQuery { id }) => {
                if let Some(state) = state.filter(|_| !own_state.is_stalled)
                    && let Some(record) = state.log().durable_record().cloned()
                {
                    let state = PeerState {
                        is_verified: state.is_voting(),
                        is_stop_requested: own_state.is_stop_requested,
                        record,
                    };
                    self.send_message(peer, CatchUpMessage::StateReply { id, state });
                }
            }
            Ok(CatchUpMessage::StateReply { id, state }) => {
                if let Some(survey) = &mut self.survey {
                    survey.record_answer(id, peer_index, state);
                }
            }
            Err(_) => return Ok(false),
        }
        Ok(true)
    }

    /// Serves a request in a job. An unverified replica serves too: after a restart of the whole
    /// cluster no replica votes until a majority holds `start`.
    fn serve_peer(
        &mut self,
        peer: NodeId,
        id: u64,
        target: StateVersion,
        request: Request,
        state: Option<&LoadedState>,
    ) {
        let Some(state) = state.filter(|state| !state.is_replaying()) else {
            return self.refuse_request(peer, id);
        };
        let max_bytes = self.max_reply_bytes;
        let chain = DurableChain::new(state.chain(), state.storage(), self.epoch);
        let child = peer
            .get_partition_id()
            .filter(|&it| Some(it) != self.get_partition_id());
        let piece = match request {
            Request::Piece(piece) => Some(piece),
            Request::Records { .. } => None,
        };
        self.start_serving(peer, id, piece, move || {
            let mut reply = chain.answer_request(target, request, max_bytes);
            if let Some(child) = child {
                reply = reply.and_then(|reply| chain.restrict_reply(reply, child.index));
            }
            let source = Some(chain.describe_rules());
            CatchUpMessage::Reply { id, reply, source }
        });
    }

    /// Serves the intact ranges of a `directory` that does not open. The peer verifies them.
    fn serve_damaged(
        &mut self,
        peer: NodeId,
        id: u64,
        request: Request,
        directory: Arc<DamagedDirectory>,
    ) {
        let Request::Piece(piece @ TransferRequest::Range { range, version }) = request else {
            return self.refuse_request(peer, id);
        };
        self.start_serving(peer, id, Some(piece), move || {
            let reply = Ok(Reply::Piece(directory.serve_range(range, version)));
            let source = None;
            CatchUpMessage::Reply { id, reply, source }
        });
    }

    fn refuse_request(&mut self, peer: NodeId, id: u64) {
        (self.actions).push(CatchUpAction::Send(peer, create_refusal(id)));
    }

    /// Starts the job that answers the request `id`, which is for `piece` or for records.
    fn start_serving(
        &mut self,
        peer: NodeId,
        id: u64,
        piece: Option<TransferRequest>,
        create_reply: impl FnOnce() -> CatchUpMessage + Send + 'static,
    ) {
        if self.serving_count >= MAX_SERVED_REQUESTS {
            return self.refuse_request(peer, id);
        }
        if let Some(piece) = piece {
            // The peer repeats a slow request and accepts the late reply. A second export of a
            // large segment would only delay the first, and the queries that share its threads.
            let mut served = self.served_pieces.iter();
            if served.any(|&(sender, _, other)| (sender, other) == (peer, piece)) {
                return;
            }
            self.served_pieces.push((peer, id, piece));
        }
        self.serving_count += 1;
        self.counters.served_count += 1;
        let epoch = self.epoch;
        let serve = move || CatchUpEvent::Served {
            peer,
            id,
            epoch,
            message: Box::new(create_reply().into()),
        };
        self.actions.push(CatchUpAction::Run(Box::new(serve)));
    }

    fn accept_repair(&mut self, peer: NodeId, slot: &mut StateSlot, reply: Result<Reply, Refusal>) {
        if let Some(repair) = slot.get_repair_mut() {
            match reply {
                Ok(Reply::Piece(piece)) => repair.accept_piece(piece),
                Err(Refusal::Empty | Refusal::TargetMissing) => repair.record_refusal(),
                _ => {}
            }
        } else if let (Some(state), Ok(Reply::Piece(piece))) = (slot.get_loaded_mut(), reply) {
            if let Some(blocks) = self.omitted_blocks.accept_piece(peer, &piece) {
                let storage = state.storage().clone();
                let store =
                    move || CatchUpEvent::OmittedBlocksStored(storage.add_old_blocks(&blocks));
                self.actions.push(CatchUpAction::Run(Box::new(store)));
            }
            state.accept_repair(piece);
        }
    }

    fn accept_reply(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        target: StateVersion,
        reply: Result<Reply, Refusal>,
        state: Option<&mut LoadedState>,
    ) -> Result {
        match reply {
            Ok(Reply::Records(range)) => {
                let record_count = range.records.len() as u64;
                if let Some(state) =
                    state.filter(|state| range.is_valid(state.chain().headers(), target))
                    && state.insert_fetched(range.base, range.records, &range.headers)?
                {
                    self.counters.record_count += record_count;
                    self.peers.record_success();
                } else {
                    self.peers.fail_request(now, false);
                }
            }
            Ok(Reply::Piece(piece)) => {
                if !self
                    .transfer
                    .push_piece(now, peer, self.peers.count_sources(), piece)
                {
                    self.peers.fail_request(now, false);
                }
            }
            Err(refusal) => {
                // The peer has the committed `target`, but this watermark is not among its ancestors.
                // A target is on the leader's chain, so any header at or above it shows its commit.
                if let Some(chain) = state.map(|state| state.chain())
                    && refusal == Refusal::NoCommonVersion
                    && target.height <= chain.headers().get_highest_height()
                    && chain.get_watermark().height < target.height
                {
                    let (own, other) = (chain.get_watermark(), target);
                    return Err(crate::error::ReplicaError::ForeignHistory { own, other });
                }
                tracing::debug!(%target, ?refusal, "a peer refused a request");
                self.peers
                    .fail_request(now, refusal == Refusal::LogTruncated);
            }
        }
        Ok(())
    }

    pub(crate) fn handle_event(
        &mut self,
        now: Timestamp,
        event: CatchUpEvent,
    ) -> Result<TransferProgress> {
        let step = match event {
            CatchUpEvent::Served {
                peer,
                id,
                epoch,
                mut message,
            } => {
                self.serving_count -= 1;
                (self.served_pieces).retain(|&(sender, other, _)| (sender, other) != (peer, id));
                // A new epoch may have replaced the uncommitted records under the job.
                if epoch != self.epoch {
                    message = create_refusal(id);
                }
                if matches!(&*message, Message::CatchUp(bytes) if bytes.len() >= MIN_ANNOUNCED_BYTES)
                {
                    let announcement = Box::new(CatchUpMessage::Sending { id }.into());
                    (self.actions).push(CatchUpAction::SendUnderProtocol7(peer, announcement));
                }
                self.actions.push(CatchUpAction::Send(peer, message));
                return Ok(TransferProgress::None);
            }
            CatchUpEvent::OmittedBlocksStored(result) => {
                self.omitted_blocks.finish_job();
                return match result {
                    // The state was replaced under the job, or another write reports its own failure.
                    Ok(()) | Err(StorageError::Closed { .. }) => Ok(TransferProgress::None),
                    Err(error) => Err(error.into()),
                };
            }
            CatchUpEvent::Transferred(step) => step?,
        };
        Ok(match step {
            TransferStep::Continued(receiver, outcome) => {
                let epoch = receiver.get_promised_epoch();
                self.transfer
                    .set_receiver(receiver, outcome == AcceptOutcome::Accepted);
                match outcome {
                    AcceptOutcome::Accepted => {
                        self.stored_piece_count += 1;
                        self.peers.record_success()
                    }
                    AcceptOutcome::Ignored => self.peers.fail_request(now, false),
                    // The peer is ahead of the received segments, so it stays the source.
                    AcceptOutcome::Restarted => {
                        tracing::warn!("the source cannot continue the transfer; restarting it");
                        self.peers.cancel_request();
                    }
                }
                TransferProgress::Promised(epoch)
            }
            TransferStep::Installed(receiver, history_id) => {
                self.start_empty(receiver);
                TransferProgress::Installed(history_id)
            }
            TransferStep::Discarded => {
                self.transfer = Transfer::default();
                TransferProgress::None
            }
            TransferStep::Finished(loaded) => {
                self.counters.snapshot_count += 1;
                TransferProgress::Finished(loaded)
            }
        })
    }

    fn run_transfer_job(&mut self, job: Option<TransferJob>) {
        self.actions.extend(
            job.map(|job| CatchUpAction::Run(Box::new(|| CatchUpEvent::Transferred(job())))),
        );
    }

    fn send_request(&mut self, deadlines: &mut Deadlines, target: StateVersion, request: Request) {
        self.counters.request_count += 1;
        let (peer, message) = self
            .peers
            .start_request(deadlines, self.history_id, target, request);
        self.actions.push(CatchUpAction::Send(peer, message.into()));
    }

    /// Requests the transfer's next piece, unless it has arrived or is requested, and those after it.
    fn request_pieces(&mut self, deadlines: &mut Deadlines, target: StateVersion) {
        while let Some(request) = self.transfer.find_next_request() {
            if !self.transfer.queue_early_piece(request) {
                if !self.peers.await_early_request(deadlines, request) {
                    self.send_request(deadlines, target, Request::Piece(request));
                }
                break;
            }
            let job = self.transfer.poll_write(0);
            self.run_transfer_job(job);
        }
        let (now, pieces) = (deadlines.now(), self.transfer.list_later_requests());
        for (peer, message) in
            (self.peers).set_early_requests(now, self.history_id, target, &pieces)
        {
            self.counters.request_count += 1;
            self.actions.push(CatchUpAction::Send(peer, message.into()));
        }
    }

    /// Sends `request` to the next peer, which answers if its log holds `target`. Each kind of
    /// request has its own rotation, because the kinds may alternate.
    pub(crate) fn request_repair(&mut self, request: TransferRequest, target: StateVersion) {
        // The parent has the records of a pending child, which may have no other replica.
        let (kind_index, parent_peers) = match request {
            TransferRequest::Blocks { .. } => (1, &[][..]),
            TransferRequest::Range { .. } if self.is_pending => (2, &self.parent_peers[..]),
            TransferRequest::Range { .. } => (2, &[][..]),
            _ => (0, &[][..]),
        };
        let peers = [&self.repair_peers[..], parent_peers].concat();
        let index = &mut self.repair_indexes[kind_index];
        let Some(&peer) = peers.get(*index).or(peers.first()) else {
            return;
        };
        *index = (*index + 1) % peers.len();
        self.send_repair_request(peer, request, target);
    }

    fn send_repair_request(
        &mut self,
        peer: NodeId,
        request: TransferRequest,
        target: StateVersion,
    ) {
        let (id, body) = (self.repair_id, Request::Piece(request));
        let message = CatchUpMessage::Request {
            id,
            history_id: self.history_id,
            target,
            body,
        }
        .into();
        self.actions
            .push(CatchUpAction::Send(peer, Box::new(message)));
    }

    /// Continues the transfer of a replica without state.
    pub(crate) fn advance_empty(&mut self, deadlines: &mut Deadlines, epochs: &Epochs) {
        let job = self.transfer.poll_write(epochs.promise());
        let job = job.or_else(|| self.transfer.poll_finish(self.identity.base.version.height));
        self.run_transfer_job(job);
        // A blank disk waits for a leader's target, because any source could be an old disk. A
        // transfer that has begun continues without a leader.
        let leader_target = epochs.leader().map(|leader| leader.get_target());
        if let Some(target) = leader_target.or(self.transfer.stored_version())
            && self.transfer.find_next_request().is_some()
            && self.peers.poll_ready(deadlines)
        {
            self.request_pieces(deadlines, target);
        }
    }

    fn fetch_omitted_blocks(&mut self, deadlines: &mut Deadlines, state: &LoadedState) {
        let peers = self.repair_peers.iter().chain(&self.parent_peers).copied();
        if self.omitted_blocks.poll_completion(peers.clone()) {
            let storage = state.storage().clone();
            let store = move || CatchUpEvent::OmittedBlocksStored(storage.clear_omitted_heights());
            self.actions.push(CatchUpAction::Run(Box::new(store)));
        }
        for (peer, request) in self.omitted_blocks.poll_requests(deadlines, peers) {
            self.send_repair_request(peer, request, state.chain().get_watermark());
        }
    }

    /// Requests the records up to `missing`, or else the headers up to the leader's watermark, or a
    /// replacement if no peer has them. Returns the receiver of a replacement that must be installed.
    pub(crate) fn advance_loaded(
        &mut self,
        deadlines: &mut Deadlines,
        state: &LoadedState,
        missing: Option<StateVersion>,
        epochs: &Epochs,
        attempts: &Attempts,
    ) -> Option<Box<TransferReceiver>> {
        // The old state's log keeps the promise until the replacement is installed.
        let job = self.transfer.poll_write(0);
        self.run_transfer_job(job);
        self.fetch_omitted_blocks(deadlines, state);
        let leader = epochs.leader()?;
        let header_height = state.chain().get_header_height();
        let needs_replacement = state.needs_replacement()
            && state.chain().get_watermark().height < leader.committed.height;
        let is_lagging = needs_replacement || header_height < leader.committed.height;
        let target = missing.or(is_lagging.then_some(leader.committed));
        // Every block that the replica acknowledged is then at or below the replacement's committed
        // version, or conflicts with it, so no pending commit relies on the old state.
        let is_ahead = self.transfer.get_final_version().map(|version| {
            !state.chain().is_logged(version)
                || (needs_replacement && version == state.chain().get_last_logged())
        });
        let Some(target) = target.filter(|_| is_ahead != Some(false)) else {
            self.peers.reset_progress();
            let job = self.transfer.poll_discard(state.storage());
            self.run_transfer_job(job);
            return None;
        };
        if is_ahead.is_some() {
            let receiver = self
                .transfer
                .take_receiver(|_| !state.log().is_appending())?;
            self.counters.snapshot_count += 1;
            return Some(receiver);
        }
        // No peer could continue the transfer, and none will: it holds a commit that only a lost disk
        // knew, and the leader may need this replica in order to commit that block again.
        if !self.peers.is_snapshot_needed()
            && self.transfer.get_required_height() > leader.committed.height
        {
            let job = self.transfer.poll_discard(state.storage());
            self.run_transfer_job(job);
        }
        let fetch_time = missing.and_then(|version| self.find_fetch_time(state, attempts, version));
        if fetch_time.is_some_and(|time| !deadlines.poll_deadline(time))
            || !self.peers.poll_ready(deadlines)
        {
            return None;
        }
        if needs_replacement || self.peers.is_snapshot_needed() {
            let job = self.transfer.poll_open(state.storage());
            self.run_transfer_job(job);
            self.request_pieces(deadlines, target);
        } else if !state.fetched().is_full() {
            tracing::debug!(%target, header_height, "fetching log records");
            let held_versions = list_held_versions(state);
            self.send_request(
                deadlines,
                target,
                Request::Records {
                    held_versions,
                    header_height,
                    epoch: self.epoch,
                },
            );
        }
        None
    }

    /// Returns when the contributions to `version` and its missing ancestors count as lost; `None`
    /// if the fence can no longer admit all of them.
    fn find_fetch_time(
        &self,
        state: &LoadedState,
        attempts: &Attempts,
        mut version: StateVersion,
    ) -> Option<Timestamp> {
        let delay = (self.lateness * 2).clamp(MIN_FETCH_DELAY, MAX_FETCH_DELAY);
        let mut fetch_time = None;
        while !state.chain().contains_version(version) {
            if let Some(base) = state.collected().find_base(version) {
                version = base;
                continue;
            }
            let attempt = attempts.find_attempt(version)?;
            fetch_time = Some(attempt.late_since? + delay);
            version = attempt.live.session.base_version;
        }
        fetch_time
    }

    pub(crate) fn collect_metrics(&self, metrics: &mut Metrics) {
        self.counters.collect_metrics(metrics);
        let help = "Requests to other replicas that were refused, invalid or unanswered.";
        metrics.add_counter("catch_up_failures", help, self.peers.total_failure_count());
    }
}

fn create_refusal(id: u64) -> Box<Message> {
    let (reply, source) = (Err(Refusal::Unavailable), None);
    Box::new(CatchUpMessage::Reply { id, reply, source }.into())
}

/// Returns whether `range` ends with a record or a header that `state` lacks.
fn is_new_range(state: &LoadedState, range: &RecordRange) -> bool {
    let chain = state.chain();
    let is_new = |version: StateVersion| {
        version.height > chain.get_watermark().height
            && !chain.contains_version(version)
            && !state.fetched().contains_version(version)
    };
    match range.records.last() {
        Some(record) => is_new(record.version),
        None => {
            (range.headers.last()).is_some_and(|it| it.get_height() > chain.get_header_height())
        }
    }
}

fn list_held_versions(state: &LoadedState) -> Vec<StateVersion> {
    let staged = state.chain().iter_staged().map(|(version, _)| version);
    std::iter::once(state.chain().get_watermark())
        .chain(staged.take(MAX_HELD_VERSIONS - 2))
        .chain(state.fetched().get_last_version())
        .collect()
}
