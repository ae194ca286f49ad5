//! The content of [`Message::CatchUp`].

use kiroa_protocol::{Message, RulesClaim};
use kiroa_storage::{BlockRecord, CommittedHeader, TransferPiece, TransferRequest};
use kiroa_types::{HistoryId, Rules, StateVersion};
use serde::{Deserialize, Serialize};

use crate::{
    chain::MAX_STAGED_DEPTH,
    headers::{Headers, is_header_chain},
    output::MAX_VERSION_BUILDS,
    survey::PeerState,
};

/// Bound on the records in one reply.
pub(super) const MAX_REPLY_RECORDS: usize = 256;
/// Bound on the headers in one reply.
pub(super) const MAX_REPLY_HEADERS: usize = 1024;
/// Bound on the versions that one request lists.
pub(super) const MAX_HELD_VERSIONS: usize = 2 * MAX_STAGED_DEPTH;

#[derive(Serialize, Deserialize)]
pub(super) enum CatchUpMessage {
    Request {
        id: u64,
        /// The history on the sender's disk. During a recovery, peers with another one still share its
        /// transport, and their commits are not those of its history (P3).
        history_id: HistoryId,
        /// The version that the peer's durable log must hold.
        target: StateVersion,
        body: Request,
    },
    Reply {
        id: u64,
        reply: Result<Reply, Refusal>,
        /// `None` if the peer refused without reading its state.
        source: Option<SourceRules>,
    },
    /// The peer's disk hangs, so the reply to request `id` may never follow.
    Delayed {
        id: u64,
    },
    /// The query of a [survey](crate::survey).
    StateQuery {
        id: u64,
    },
    StateReply {
        id: u64,
        state: PeerState,
    },
    /// A large reply to request `id` follows, whose first bytes may take long. Needs protocol 7.
    Sending {
        id: u64,
    },
}

/// The rules of the blocks that a reply may depend on.
#[derive(Serialize, Deserialize)]
pub(super) struct SourceRules {
    pub(super) rules: Rules,
    pub(super) committed_height: u64,
    pub(super) last_height: u64,
}

impl<'a> From<&'a SourceRules> for RulesClaim<'a> {
    fn from(source: &'a SourceRules) -> Self {
        Self {
            rules: &source.rules,
            committed_height: source.committed_height,
            last_height: source.last_height,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Asks for the records after the last of `held_versions` that is an ancestor of the target.
    Records {
        /// Versions that the sender holds, in height order.
        held_versions: Vec<StateVersion>,
        /// The sender has all committed headers up to this height.
        header_height: u64,
        /// The sender's promise. Only a peer with the same one serves uncommitted records, because
        /// their outcomes may differ between epochs.
        epoch: u64,
    },
    Piece(TransferRequest),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Reply {
    Records(RecordRange),
    Piece(TransferPiece),
}

/// A bounded part of the chain that leads to the target.
#[derive(Serialize, Deserialize)]
pub(super) struct RecordRange {
    /// The held version that `records` continue.
    pub(super) base: StateVersion,
    pub(super) records: Vec<BlockRecord>,
    /// Consecutive committed headers after the requested height, up to the last record at most.
    pub(super) headers: Vec<CommittedHeader>,
}

impl RecordRange {
    /// Checks the limits and the lineage: every record and header must extend the previous one,
    /// and agree with `target`, with each other and with the committed headers in `known`.
    pub(super) fn is_valid(&self, known: &Headers, target: StateVersion) -> bool {
        let is_consistent = |version: StateVersion| {
            let committed = known.find_committed_version(version.height);
            (version.height < target.height || version == target)
                && committed.is_none_or(|committed| committed == version)
        };
        let headers = self.headers.iter().map(|entry| &entry.header);
        let is_header_consistent = |version: StateVersion| {
            let index = version
                .height
                .checked_sub(self.base.height.saturating_add(1));
            let record = index.and_then(|index| self.records.get(index as usize));
            is_consistent(version) && record.is_none_or(|record| record.version == version)
        };
        let mut previous = self.base;
        self.records.len() <= MAX_REPLY_RECORDS
            && self.headers.len() <= MAX_REPLY_HEADERS
            && is_consistent(self.base)
            && self.records.iter().all(|record| {
                let parent = std::mem::replace(&mut previous, record.version);
                record.base_version == parent
                    && (1..=MAX_VERSION_BUILDS).contains(&record.builds.len())
                    && record.version == parent.derive_child(&record.block_hash)
                    && is_consistent(record.version)
            })
            && is_header_chain(headers.clone())
            && headers
                .map(|header| header.version)
                .all(is_header_consistent)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Refusal {
    /// The peer has no state.
    Empty,
    /// The peer is loading, is overloaded, or cannot read its disk.
    Unavailable,
    /// The peer's durable log does not hold the target.
    TargetMissing,
    /// None of the held versions is an ancestor of the target.
    NoCommonVersion,
    /// The peer's log no longer has the first needed record.
    LogTruncated,
}

impl From<CatchUpMessage> for Message {
    fn from(message: CatchUpMessage) -> Self {
        let bytes = postcard::to_stdvec(&message).expect("every field has a known length");
        Self::CatchUp(bytes.into())
    }
}
