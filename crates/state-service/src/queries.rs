//! Questions about committed data, from coordinators and from clients.

use std::collections::BTreeSet;

use kiroa_protocol::{AncestorReport, HeartbeatId, Query, QueryAnswer, ReadRefusal, RequestId};
use kiroa_storage::{CommittedHeader, LogTail, TailBlock, TransferPiece, TransferRequest};
use kiroa_trie::{Store, StoreError};
use kiroa_types::{
    KeyList, NodeId, StateVersion,
    limits::{MAX_CHECK_KEYS, MAX_QUERY_KEYS},
};

use crate::{
    error::{convert_storage_error, convert_store_error},
    state::LoadedState,
};

/// Bound on the number of running queries and client requests.
const MAX_RUNNING_QUERIES: usize = 256;

/// A client's request to a replica. Only a voting replica answers with stored data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaRequest {
    /// Asks for a piece of the partition's state. Answered by [`ReplicaResponse::Piece`].
    Transfer(TransferRequest),
    /// Asks for the partition's root. Answered by [`ReplicaResponse::Root`].
    GetRoot {
        /// A committed height; `None` selects the replica's watermark.
        height: Option<u64>,
    },
    /// Asks for this version if it is logged, or else for the highest committed one up to its height.
    /// Answered by [`ReplicaResponse::Version`]. The caller must bound the number of these requests.
    FindVersion(StateVersion),
    /// Stops voting for good, and records a clean stop if the partition needs one. Answered by
    /// [`ReplicaResponse::Done`], after which the process should end.
    Stop,
    /// Answered by [`ReplicaResponse::Evidence`], in any voting status.
    GetEvidence,
    /// Lets the disk vote without an admission, whatever its peers hold. Answered by
    /// [`ReplicaResponse::Done`], or refused unless the evidence has [`DiskEvidence::has_initial_disk`].
    TrustDisk {
        /// The incarnation whose evidence the operator has seen.
        incarnation: u64,
    },
}

/// What a replica can tell an operator about its disk. Heights and epochs are 0 without state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DiskEvidence {
    /// Random for each start of the replica.
    pub incarnation: u64,
    /// Whether the replica counts in a majority.
    pub voting_status: kiroa_protocol::VotingStatus,
    /// Whether its state is that of the disk with which it started, and not a peer's copy.
    pub has_initial_disk: bool,
    /// Indexes of the peers that have not erased a shutdown token of that disk.
    pub token_holders: Vec<u16>,
    /// The lowest valid generation of each replica of the partition, by index.
    pub min_generations: Vec<u32>,
    /// Indexes of the peers that have not confirmed the last move or revocation of this replica.
    pub uninformed_peers: Vec<u16>,
    /// Whether its state is a peer's copy that has not caught up with a leader, in any incarnation.
    pub is_incomplete_copy: bool,
    /// The recent committed versions and the logged ones above them, in height order.
    pub versions: Vec<StateVersion>,
    /// The highest durably promised epoch.
    pub promised_epoch: u64,
    /// The epoch with which the log is aligned.
    pub log_epoch: u64,
    /// The commit watermark.
    pub committed_height: u64,
    /// The highest height that is synced to the log.
    pub durable_height: u64,
    /// Whether a log write has been running for over a second.
    pub is_log_stalled: bool,
}

/// The successful answer to a [`ReplicaRequest`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReplicaResponse {
    /// A piece of the partition's state.
    Piece(TransferPiece),
    /// The header of the height and the partition's root at it.
    Root(Box<CommittedHeader>),
    /// A version of the replica's log.
    Version(StateVersion),
    /// The replica's evidence.
    Evidence(DiskEvidence),
    /// The command has taken effect.
    Done,
}

type Lookup<T> = Box<dyn FnOnce() -> Result<T, ReadRefusal> + Send>;

/// An answer with its recipient.
pub(crate) enum Answer {
    Query(NodeId, HeartbeatId, Result<QueryAnswer, ReadRefusal>),
    Client(RequestId, Result<ReplicaResponse, ReadRefusal>),
}

pub(crate) enum QueryAction {
    Run(Box<dyn FnOnce() -> Answer + Send>),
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

fn build_log_tail(state: &LoadedState) -> LogTail {
    let chain = state.chain();
    let describe_block = |version| {
        let staged = (chain.find_staged(version)).filter(|_| chain.is_durable(version))?;
        let outcome = staged.outcome()?;
        Some(TailBlock {
            version,
            block_hash: staged.output().session().block_hash,
            subtree_root: outcome.root,
            receipts_root: outcome.receipts_root,
            builds: staged.create_report().builds,
        })
    };
    LogTail {
        log_epoch: state.log().durable_epoch(),
        committed: chain.headers().get_last_committed().header,
        blocks: chain.iter_logged().map_while(describe_block).collect(),
    }
}

/// Reads no receipts: their log record can be unreadable while the header is intact.
fn prepare_header_lookup(
    state: &LoadedState,
    height: u64,
) -> Result<Lookup<CommittedHeader>, ReadRefusal> {
    if height > state.chain().get_watermark().height {
        return Err(ReadRefusal::NotCaughtUp);
    }
    let recent = (state.chain().headers().find_block(height)).map(|block| block.header);
    let storage = state.storage().clone();
    Ok(Box::new(move || match recent {
        Some(header) => Ok(header),
        None => (storage.read_header(height).map_err(convert_storage_error)?)
            .ok_or(ReadRefusal::VersionUnavailable),
    }))
}

/// Answers [`ReplicaRequest::FindVersion`] from memory; `None` if the header is only on the disk.
fn find_recent_version(state: &LoadedState, version: StateVersion) -> Option<StateVersion> {
    let chain = state.chain();
    let height = version.height.min(chain.get_watermark().height);
    (chain.iter_logged().find(|&logged| logged == version))
        .or_else(|| Some(chain.headers().find_block(height)?.header.header.version))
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
            let store = chain.store().clone();
            Ok(Box::new(move || {
                let values = store.read(version, keys.as_keys());
                values.map(QueryAnswer::Values).map_err(convert_store_error)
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
            let store = state.chain().store().clone();
            Ok(Box::new(move || {
                read_records(&store, version, &keys).map_err(convert_store_error)
            }))
        }
        Query::Result { height } => {
            let find_header = prepare_header_lookup(state, height)?;
            let recent = state.chain().headers().find_block(height);
            let receipts = recent.and_then(|block| block.receipts.clone());
            let storage = state.storage().clone();
            Ok(Box::new(move || {
                let header = find_header()?.header;
                let receipts = match receipts {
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
            Ok(Box::new(move || {
                let (header, receipts) = (find_header()?.header, None);
                Ok(QueryAnswer::Result { header, receipts })
            }))
        }
        Query::Ancestor(version) => {
            let lookup = prepare_header_lookup(state, version.height);
            let log_epoch = state.log().durable_epoch();
            Ok(Box::new(move || {
                let committed = lookup.and_then(|find_header| find_header());
                Ok(QueryAnswer::Ancestor(AncestorReport {
                    version,
                    log_epoch,
                    is_committed: committed.is_ok_and(|it| it.header.version == version),
                }))
            }))
        }
    }
}

fn prepare_client_request(
    state: &LoadedState,
    request: ReplicaRequest,
) -> Result<Lookup<ReplicaResponse>, ReadRefusal> {
    match request {
        ReplicaRequest::Transfer(request) => {
            let (storage, store) = (state.storage().clone(), state.chain().store().clone());
            Ok(Box::new(move || {
                let piece = storage.serve(&store, &request);
                (piece.map(ReplicaResponse::Piece)).map_err(convert_storage_error)
            }))
        }
        ReplicaRequest::Stop | ReplicaRequest::GetEvidence | ReplicaRequest::TrustDisk { .. } => {
            unreachable!("the replica answers {request:?} itself")
        }
        ReplicaRequest::FindVersion(version) => {
            let storage = state.storage().clone();
            Ok(Box::new(move || {
                (storage
                    .read_header(version.height)
                    .map_err(convert_storage_error)?)
                .map(|committed| ReplicaResponse::Version(committed.header.version))
                .ok_or(ReadRefusal::VersionUnavailable)
            }))
        }
        ReplicaRequest::GetRoot { height } => {
            let height = height.unwrap_or(state.chain().get_watermark().height);
            let find_header = prepare_header_lookup(state, height)?;
            Ok(Box::new(move || {
                find_header().map(|header| ReplicaResponse::Root(header.into()))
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
    actions: Vec<QueryAction>,
}

impl Queries {
    pub(crate) fn drain_actions(&mut self) -> impl Iterator<Item = QueryAction> {
        self.actions.drain(..)
    }

    /// Runs the lookup that `prepare` returns, or refuses at once. Returns whether it runs.
    fn start_lookup<T: 'static>(
        &mut self,
        state: Option<&LoadedState>,
        max_running_count: usize,
        prepare: impl FnOnce(&LoadedState) -> Result<Lookup<T>, ReadRefusal>,
        address_answer: impl FnOnce(Result<T, ReadRefusal>) -> Answer + Send + 'static,
    ) -> bool {
        let lookup = match state {
            None => Err(ReadRefusal::NotCaughtUp),
            Some(_) if self.running_count >= max_running_count => Err(ReadRefusal::Overloaded),
            Some(state) => prepare(state),
        };
        let is_started = lookup.is_ok();
        self.running_count += usize::from(is_started);
        self.actions.push(match lookup {
            Ok(lookup) => QueryAction::Run(Box::new(|| address_answer(lookup()))),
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
        let address_answer = move |answer| Answer::Query(coordinator, id, answer);
        if !self.running_ids.contains(&(coordinator, id))
            && self.start_lookup(
                state,
                MAX_RUNNING_QUERIES,
                |state| prepare_query(state, query),
                address_answer,
            )
        {
            self.running_ids.insert((coordinator, id));
        }
    }

    /// The end of the log is reported only if an export may select from it, and a replica that
    /// `is_loading` says so, or an export would select without its log.
    pub(crate) fn handle_client_request(
        &mut self,
        id: RequestId,
        request: ReplicaRequest,
        state: Option<&LoadedState>,
        is_loading: bool,
        is_log_selectable: bool,
    ) {
        // Under load, a job can wait for so long that a feed takes this replica for a failed one.
        if let (ReplicaRequest::FindVersion(version), Some(state)) = (request, state)
            && let Some(version) = find_recent_version(state, version)
        {
            let answer = Answer::Client(id, Ok(ReplicaResponse::Version(version)));
            self.actions.push(QueryAction::Send(answer));
            return;
        }
        if request != ReplicaRequest::Transfer(TransferRequest::LogTail) {
            let max_running_count = match request {
                ReplicaRequest::FindVersion(_) => usize::MAX,
                _ => MAX_RUNNING_QUERIES,
            };
            self.start_lookup(
                state,
                max_running_count,
                |state| prepare_client_request(state, request),
                move |answer| Answer::Client(id, answer),
            );
            return;
        }
        let piece = match state {
            Some(state) => Ok(TransferPiece::LogTail(
                is_log_selectable.then(|| build_log_tail(state).into()),
            )),
            None if is_loading => Ok(TransferPiece::Loading),
            None => Err(ReadRefusal::NotCaughtUp),
        };
        self.actions.push(QueryAction::Send(Answer::Client(
            id,
            piece.map(ReplicaResponse::Piece),
        )));
    }

    pub(crate) fn finish_lookup(&mut self, answer: Answer) {
        self.running_count -= 1;
        if let Answer::Query(coordinator, id, _) = answer {
            self.running_ids.remove(&(coordinator, id));
        }
        self.actions.push(QueryAction::Send(answer));
    }
}
