//! The messages with which a replica proves that its disk is the one with which it stopped.
//! See "Clean restarts" in `docs/protocol.md`.

use serde::{Deserialize, Serialize};

/// A message between a replica and a peer that holds its *shutdown token* in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShutdownMessage {
    /// The incarnation of the replica that stops or has started.
    pub incarnation: u64,
    /// The content.
    pub step: ShutdownStep,
}

/// The content of a [`ShutdownMessage`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShutdownStep {
    /// From a replica that has stopped voting for good.
    Request {
        /// The epoch whose leader designated the peer, or 0 if this process has followed none.
        epoch: u64,
    },
    /// The peer holds this token, and will never issue it again.
    Issue(u128),
    /// From a replica that has started, with the token on its disk.
    Erase(Option<u128>),
    /// The peer holds no token of an earlier incarnation.
    Erased {
        /// Whether it held the presented token until this incarnation presented it.
        was_held: bool,
        /// The lowest valid generation of the recipient's credentials, as the peer has stored it.
        min_generation: u32,
    },
    /// From a voter that is asked to stop and has no token holders.
    VoteQuery,
    /// The peer votes. Any other peer does not answer.
    Voting,
}
