//! Committing final blocks.

use std::io::Write;

use anyhow::{Result, bail, ensure};
use commonware_actor::Feedback;
use commonware_consensus::{Reporter, marshal::Update};
use commonware_cryptography::Digested;
use commonware_utils::{Acknowledgement, acknowledgement::Exact};
use kiroa_client::Client;
use kiroa_sequencer::MempoolService;
use kiroa_types::Header;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::block::ConsensusBlock;

/// The line that a validator prints for each commit.
#[derive(Serialize, Deserialize)]
pub(crate) struct CommitLine {
    pub(crate) commit: Commit,
    /// The block, in hex.
    pub(crate) block: String,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Commit {
    pub(crate) proposer: u16,
    /// The header that this validator's cluster computed.
    pub(crate) header: Header,
    /// Whether the block was executed only after it became final.
    pub(crate) is_replayed: bool,
}

pub(crate) type FinalBlock = (Digested<ConsensusBlock>, Exact);

/// Forwards final blocks. The engine's `max_pending_acks` bounds the queue.
#[derive(Clone)]
pub(crate) struct FinalBlockSender(pub(crate) mpsc::UnboundedSender<FinalBlock>);

impl Reporter for FinalBlockSender {
    type Activity = Update<ConsensusBlock>;

    fn report(&mut self, update: Self::Activity) -> Feedback {
        match update {
            Update::Block(block, acknowledgement) => {
                (self.0.send((block, acknowledgement))).map_or(Feedback::Closed, |()| Feedback::Ok)
            }
            Update::Tip(..) => Feedback::Ok,
        }
    }
}

/// Commits blocks until a failure. The engine delivers them in order once they are in its durable
/// block log, and after a restart repeats those without an acknowledgement.
pub(crate) async fn commit_blocks(
    client: &Client,
    mempool: &MempoolService,
    mut blocks: mpsc::UnboundedReceiver<FinalBlock>,
) -> Result<()> {
    while let Some((block, acknowledgement)) = blocks.recv().await {
        if let Some(commit) = commit_block(client, mempool, block.inner()).await? {
            writeln!(std::io::stdout(), "{}", serde_json::to_string(&commit)?)?;
        }
        acknowledgement.acknowledge();
    }
    bail!("the engine stopped delivering blocks")
}

async fn commit_block(
    client: &Client,
    mempool: &MempoolService,
    block: &ConsensusBlock,
) -> Result<Option<CommitLine>> {
    let Some(payload) = &block.payload else {
        return Ok(None);
    };
    let finalized = loop {
        match client
            .finalize_block(block.header.version, payload.clone())
            .await
        {
            Err(cause) if cause.is_retryable() => tracing::warn!(%cause, "cannot commit yet"),
            result => break result?,
        }
    };
    let header = finalized.result.header;
    ensure!(
        header == block.header,
        "consensus finalized {:?}, but the cluster computed {header:?}",
        block.header
    );
    mempool.handle_commit(payload, &finalized.result);
    let commit = Commit {
        proposer: block.proposer,
        header,
        is_replayed: finalized.is_submitted,
    };
    let block = hex::encode(payload.as_bytes());
    Ok(Some(CommitLine { commit, block }))
}
