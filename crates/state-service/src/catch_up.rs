//! Copying log records or a whole state from another replica. See `journal/catch-up.md`.
//!
//! Every request names a *target*: a version that is committed or is the epoch's `start`. A peer
//! serves only if its durable log holds the target, so all that it sends is on the target's lineage.

mod fetch;
mod message;
mod peers;
mod replay;
mod serve;
mod snapshot;

use kiroa_types::NodeId;

pub(crate) use fetch::FetchQueue;
use message::{CatchUpMessage, Refusal, Reply};
pub(crate) use peers::Peers;
pub(crate) use replay::ReplayedBlocks;
pub(crate) use snapshot::{Snapshot, SnapshotStep};

use crate::{Replica, error::Result, jobs::Context};

impl Replica {
    /// Handles a message from another replica of the partition.
    pub(crate) fn handle_catch_up(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        bytes: &[u8],
    ) -> Result {
        match postcard::from_bytes(bytes) {
            Ok(CatchUpMessage::Request { id, target, body }) => {
                self.serve_peer(context, peer, id, target, body);
            }
            Ok(CatchUpMessage::Reply { id, reply }) => {
                let Some(target) = self.peers.accept_reply(context.now, peer, id) else {
                    return Ok(());
                };
                self.counters.catch_up_bytes += bytes.len() as u64;
                match reply {
                    Ok(Reply::Records(records)) => self.accept_records(context, target, records)?,
                    Ok(Reply::Piece(piece)) => self.accept_piece(context, piece),
                    Err(refusal) => {
                        tracing::debug!(%peer, %target, ?refusal, "a peer refused a request");
                        self.peers.is_log_truncated |= refusal == Refusal::LogTruncated;
                        self.peers.fail_request(context.now);
                    }
                }
            }
            Err(_) => self.counters.ignored_messages += 1,
        }
        Ok(())
    }
}
