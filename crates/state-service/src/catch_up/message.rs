//! The content of [`Message::CatchUp`].

use kiroa_protocol::Message;
use kiroa_storage::{BlockRecord, CommittedHeader, TransferPiece, TransferRequest};
use kiroa_types::StateVersion;
use serde::{Deserialize, Serialize};

/// Bound on the records in one reply.
pub(super) const MAX_REPLY_RECORDS: usize = 256;
/// Bound on the headers in one reply.
pub(super) const MAX_REPLY_HEADERS: usize = 1024;
/// Bound on the versions that one request lists.
pub(super) const MAX_HELD_VERSIONS: usize = 128;

#[derive(Serialize, Deserialize)]
pub(super) enum CatchUpMessage {
    Request {
        id: u64,
        /// The version that the peer's durable log must hold.
        target: StateVersion,
        body: Request,
    },
    Reply {
        id: u64,
        reply: Result<Reply, Refusal>,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Asks for the records after the last of `held_versions` that is an ancestor of the target.
    Records {
        /// Versions that the sender holds, in height order.
        held_versions: Vec<StateVersion>,
        /// The sender has all committed headers up to this height.
        header_height: u64,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Refusal {
    /// The peer has no state, is overloaded, or cannot read its disk.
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
