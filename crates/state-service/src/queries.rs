//! Questions about committed data, from coordinators and from clients.

use std::{
    collections::{BTreeSet, VecDeque},
    task::{Poll, ready},
};

use kiroa_protocol::{HeartbeatId, Query, QueryAnswer, ReadRefusal, RequestId};
use kiroa_storage::{CommittedHeader, TransferPiece, TransferRequest};
use kiroa_trie::{Store, StoreError};
use kiroa_types::{
    KeyList, NodeId, StateVersion, SubtreeRoot,
    limits::{MAX_CHECK_KEYS, MAX_QUERY_KEYS},
};

use crate::{
    error::convert_storage_error,
    recovery_request::{RecoveryRequest, ReplicaEvidence},
    retained_versions::RetainedVersions,
    state::LoadedState,
};

/// Bound on the number of running queries and client requests.
const MAX_RUNNING_QUERIES: usize = 256;
/// Bound on the queries of coordinators that a paged replica runs between blocks. It keeps a node's query
/// threads busy, and is all that the next block can find ahead of it at the disk.
const MAX_PAGED_LOOKUPS: usize = 4;

/// A client's request to a replica. Unless stated otherwise, only a verified one answers with data.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReplicaRequest {
    /// Asks for a piece of the partition's state. Answered by [`ReplicaResponse::Piece`].
    Transfer(TransferRequest),
    /// Asks for the partition's root. Answered by [`ReplicaResponse::Root`].
    GetRoot {
        /// A committed height; `None` selects the replica's watermark.
        height: Option<u64>,
    },
    /// As [`Self::Transfer`], but an unverified or detached replica answers too. The caller must
    /// know that the version that it exports is committed.
    Export(TransferRequest),
    /// Stops voting for good, within [`MAX_STOP_DELAY`](crate::MAX_STOP_DELAY). Answered by
    /// [`ReplicaResponse::Done`], once any repair has finished, after which the process should end.
    Stop,
    /// Answered by [`ReplicaResponse::RepairStatus`], in any voting status and after a stop.
    GetRepairStatus,
    /// Answered by [`ReplicaResponse::Evidence`], in any voting status.
    Recovery(RecoveryRequest),
}

/// The successful answer to a [`ReplicaRequest`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReplicaResponse {
    /// A piece of the partition's state.
    Piece(TransferPiece),
    /// The header of the height and the partition's root at it.
    Root(Box<CommittedHeader>),
    /// The replica's evidence.
    Evidence(Box<ReplicaEvidence>),
    /// The status of the repair of damaged files.
    RepairStatus {
        /// Whether a start may fail until it finishes.
        is_running: bool,
        /// The bytes that merges have written, which grow with every step of a repair.
        merged_bytes: u64,
    },
    /// The command has taken effect.
    Done,
}

/// Each call is one job. Other lookups get their turn after one that returns [`Poll::Pending`].
type Lookup<T> = Box<dyn FnMut() -> Poll<Result<T, ReadRefusal>> + Send>;
type QueryId = (NodeId, HeartbeatId);

fn create_single_step<T>(
    look_up: impl Fn() -> Result<T, ReadRefusal> + Send + 'static,
) -> Lookup<T> {
    Box::new(move || look_up().into())
}

/// An answer with its recipient.
pub(crate) enum Answer {
    Query(NodeId, HeartbeatId, Result<QueryAnswer, ReadRefusal>),
    Client(RequestId, Result<ReplicaResponse, ReadRefusal>),
}

/// The next step of a lookup.
pub(crate) struct QueryJob {
    /// `None` for a client's request.
    id: Option<QueryId>,
    poll_answer: Box<dyn FnMut() -> Poll<Answer> + Send>,
}

impl QueryJob {
    /// Returns the answer, or the next step.
    pub(crate) fn run_step(mut self) -> QueryAction {
        match (self.poll_answer)() {
            Poll::Ready(answer) => QueryAction::Send(answer),
            Poll::Pending => QueryAction::Run(self),
        }
    }
}

pub(crate) enum QueryAction {
    Run(QueryJob),
    Send(Answer),
}

fn read_records(
    store: &Store,
    version: StateVersion,
    keys: &KeyList,
) -> Result<QueryAnswer, StoreError> {
    let root = store.compute_root(version)?;
    let values = store.read(version, keys.as_keys())?;
    let proofs = keys.as_keys().iter().map(|key| store.prove(version, key));
    let proofs = proofs.collect::<Result<Vec<_>, _>>()?;
    let proofs = postcard::to_stdvec(&proofs).expect("a proof has a known length");
    Ok(QueryAnswer::Records {
        root,
        values,
        proofs: proofs.into(),
    })
}

fn prepare_store_lookup(
    state: &LoadedState,
    version: StateVersion,
    look_up: impl Fn(&Store) -> Result<QueryAnswer, StoreError> + Send + 'static,
) -> Lookup<QueryAnswer> {
    let mut versions = RetainedVersions::new(state);
    Box::new(move || versions.poll_lookup(version, &look_up))
}

/// Reads no receipts: their log record can be unreadable while the header is intact.
fn prepare_header_lookup(
    state: &LoadedState,
    height: u64,
) -> Result<impl Fn() -> Result<CommittedHeader, ReadRefusal> + use<>, ReadRefusal> {
    if height > state.chain().get_watermark().height {
        return Err(ReadRefusal::NotCaughtUp);
    }
    let recent = (state.chain().headers().find_block(height)).map(|block| block.header);
    let storage = state.storage().clone();
    Ok(move || match recent {
        Some(header) => Ok(header),
        None => (storage.read_header(height).map_err(convert_storage_error)?)
            .ok_or(ReadRefusal::VersionUnavailable),
    })
}

fn prepare_query(state: &LoadedState, query: Query) -> Result<Lookup<QueryAnswer>, ReadRefusal> {
    match query {
        Query::Values { keys, .. } if keys.len() > MAX_CHECK_KEYS => Err(ReadRefusal::Overloaded),
        Query::Values { version, keys } => {
            let chain = state.chain();
            let is_held =
                version.height <= chain.get_watermark().height || chain.contains_version(version);
            if !is_held || chain.is_unconfirmed(version) {
                return Err(ReadRefusal::NotCaughtUp);
            }
            Ok(prepare_store_lookup(state, version, move |store| {
                store.read(version, keys.as_keys()).map(QueryAnswer::Values)
            }))
        }
        Query::Records { keys, .. } if keys.len() > MAX_QUERY_KEYS => Err(ReadRefusal::Overloaded),
        // A query may overtake the heartbeat that announces its version's commit. A durable
        // version is final, so a speculative one is never exposed.
        Query::Records { version, .. }
            if !state.chain().is_durable(version) || state.chain().is_unconfirmed(version) =>
        {
            Err(ReadRefusal::NotCaughtUp)
        }
        Query::Records { version, keys } => {
            Ok(prepare_store_lookup(state, version, move |store| {
                read_records(store, version, &keys)
            }))
        }
        Query::Result { height } => {
            let find_header = prepare_header_lookup(state, height)?;
            let recent = state.chain().headers().find_block(height);
            let receipts = recent.and_then(|block| block.receipts.clone());
            let storage = state.storage().clone();
            Ok(create_single_step(move || {
                let header = find_header()?.header;
                let receipts = match receipts.clone() {
                    None => storage
                        .read_receipts(height)
                        .map_err(convert_storage_error)?,
                    receipts => receipts,
                };
                Ok(QueryAnswer::Result { header, receipts })
            }))
        }
        Query::Header { height } => {
            let find_header = prepare_header_lookup(state, height)?;
            Ok(create_single_step(move || {
                let (header, receipts) = (find_header()?.header, None);
                Ok(QueryAnswer::Result { header, receipts })
            }))
        }
    }
}

fn prepare_client_request(
    state: &LoadedState,
    request: ReplicaRequest,
) -> Result<Lookup<ReplicaResponse>, ReadRefusal> {
    match request {
        ReplicaRequest::Transfer(request) | ReplicaRequest::Export(request) => {
            let (storage, store) = (state.storage().clone(), state.chain().store().clone());
            Ok(create_single_step(move || {
                let piece = storage.serve(&store, &request);
                (piece.map(ReplicaResponse::Piece)).map_err(convert_storage_error)
            }))
        }
        ReplicaRequest::Stop | ReplicaRequest::GetRepairStatus | ReplicaRequest::Recovery(_) => {
            unreachable!("the replica answers {request:?} itself")
        }
        ReplicaRequest::GetRoot { height } => {
            let height = height.unwrap_or(state.chain().get_watermark().height);
            let find_header = prepare_header_lookup(state, height)?;
            let mut versions = RetainedVersions::new(state);
            Ok(Box::new(move || {
                let mut committed = find_header()?;
                // The child of a split has copied this header from its parent.
                if committed.subtree_root == SubtreeRoot::UNKNOWN {
                    let version = committed.header.version;
                    committed.subtree_root =
                        ready!(versions.poll_lookup(version, |store| store.compute_root(version)))?;
                }
                Ok(ReplicaResponse::Root(committed.into())).into()
            }))
        }
    }
}

/// Methods take the state only while the replica may answer with data.
#[derive(Default)]
pub(crate) struct Queries {
    running_count: usize,
    /// Those of the running lookups that coordinators sent.
    running_ids: BTreeSet<(NodeId, HeartbeatId)>,
    /// A paged replica's queries from coordinators that wait for their turn at the disk. They count as running.
    waiting_lookups: VecDeque<((NodeId, HeartbeatId), QueryAction)>,
    /// Those that have had their turn, and have not finished.
    reading_ids: BTreeSet<(NodeId, HeartbeatId)>,
    actions: Vec<QueryAction>,
}

impl Queries {
    /// While the replica `has_block` that may read the disk, queries take turns with it, one at a time.
    pub(crate) fn drain_actions(&mut self, has_block: bool) -> impl Iterator<Item = QueryAction> {
        let max_count = if has_block { 1 } else { MAX_PAGED_LOOKUPS };
        while self.reading_ids.len() < max_count
            && let Some((id, action)) = self.waiting_lookups.pop_front()
        {
            self.reading_ids.insert(id);
            self.actions.push(action);
        }
        self.actions.drain(..)
    }

    /// Runs the lookup that `prepare` returns, or refuses at once. Returns whether it runs.
    fn start_lookup<T: 'static>(
        &mut self,
        id: Option<QueryId>,
        state: Option<&LoadedState>,
        prepare: impl FnOnce(&LoadedState) -> Result<Lookup<T>, ReadRefusal>,
        address_answer: impl Fn(Result<T, ReadRefusal>) -> Answer + Send + 'static,
    ) -> bool {
        let lookup = match state {
            None => Err(ReadRefusal::NotCaughtUp),
            Some(_) if self.running_count >= MAX_RUNNING_QUERIES => Err(ReadRefusal::Overloaded),
            Some(state) => prepare(state),
        };
        let is_started = lookup.is_ok();
        self.running_count += usize::from(is_started);
        self.actions.push(match lookup {
            Ok(mut lookup) => QueryAction::Run(QueryJob {
                id,
                poll_answer: Box::new(move || lookup().map(&address_answer)),
            }),
            Err(refusal) => QueryAction::Send(address_answer(Err(refusal))),
        });
        is_started
    }

    pub(crate) fn handle_query(
        &mut self,
        coordinator: NodeId,
        id: HeartbeatId,
        query: Query,
        state: Option<&LoadedState>,
    ) {
        // A coordinator repeats a slow query. Running it again would only make all queries slower.
        let is_paged = state.is_some_and(|state| !state.chain().store().is_resident());
        let address_answer = move |answer| Answer::Query(coordinator, id, answer);
        if !self.running_ids.contains(&(coordinator, id))
            && self.start_lookup(
                Some((coordinator, id)),
                state,
                |state| prepare_query(state, query),
                address_answer,
            )
        {
            self.running_ids.insert((coordinator, id));
            if let Some(action) = self.actions.pop_if(|_| is_paged) {
                self.waiting_lookups.push_back(((coordinator, id), action));
            }
        }
    }

    pub(crate) fn handle_client_request(
        &mut self,
        id: RequestId,
        request: ReplicaRequest,
        state: Option<&LoadedState>,
    ) {
        self.start_lookup(
            None,
            state,
            |state| prepare_client_request(state, request),
            move |answer| Answer::Client(id, answer),
        );
    }

    /// Handles the result of [`QueryJob::run_step`].
    pub(crate) fn finish_step(&mut self, action: QueryAction) {
        match action {
            QueryAction::Send(answer) => self.finish_lookup(answer),
            QueryAction::Run(QueryJob { id: Some(id), .. }) if self.reading_ids.remove(&id) => {
                self.waiting_lookups.push_back((id, action))
            }
            QueryAction::Run(_) => self.actions.push(action),
        }
    }

    fn finish_lookup(&mut self, answer: Answer) {
        self.running_count -= 1;
        if let Answer::Query(coordinator, id, _) = answer {
            self.running_ids.remove(&(coordinator, id));
            self.reading_ids.remove(&(coordinator, id));
        }
        self.actions.push(QueryAction::Send(answer));
    }
}
