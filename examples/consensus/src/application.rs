//! Proposing and verifying blocks by speculative execution.
//!
//! The engine cancels these futures when a view ends. That is safe, because `Speculate` is
//! idempotent and persists nothing.

use std::{sync::Arc, time::Duration};

use anyhow::{Context as _, Result, ensure};
use commonware_consensus::{
    Application,
    marshal::ancestry::Ancestry,
    simplex::{scheme::ed25519::Scheme, types::Context},
};
use commonware_cryptography::{Digested, Digestible, blake3::Digest, ed25519::PublicKey};
use futures::StreamExt;
use kiroa_client::{ApiError, Client, ClientError};
use kiroa_mempool::BlockLimits;
use kiroa_sequencer::MempoolService;
use kiroa_types::{Block, BlockContext, Hash, Header, limits::MAX_PROPOSALS};
use tokio::time::{sleep, timeout};

use crate::{
    block::ConsensusBlock,
    payments::{ACCOUNT_COUNT, PaymentSource},
};

/// A leader's delay before it proposes, which paces the chain.
const PROPOSAL_DELAY: Duration = Duration::from_millis(100);
/// With [`PROPOSAL_DELAY`], it must be below the engine's leader timeout.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(crate) struct Executor {
    pub(crate) index: u16,
    pub(crate) client: Client,
    pub(crate) payments: Arc<PaymentSource>,
    pub(crate) mempool: MempoolService,
}

impl Executor {
    async fn speculate_block(
        &self,
        block: &Block,
        parent_lineage: Hash,
    ) -> Result<Header, ClientError> {
        let result = self
            .client
            .speculate_block(block.clone(), Some(parent_lineage))
            .await;
        if let Err(ClientError::Api(ApiError::Busy { .. })) = result {
            // Proposals of failed views fill the limit. A retry restores the necessary ones.
            self.client.abandon_proposals(0).await?;
        }
        Ok(result?.header)
    }

    /// Executes `payload` on the first block of `ancestry`. Ancestors that the cluster lacks,
    /// because this validator missed their views or restarted, are executed first.
    async fn execute_payload(
        &self,
        mut payload: Block,
        mut ancestry: impl Ancestry<ConsensusBlock>,
    ) -> Result<Header> {
        let mut descendants = Vec::new();
        let mut header = loop {
            let mut ancestor = ancestry.next().await.context("the parent is unavailable")?;
            let parent_lineage = ancestor.inner().header.version.lineage;
            match self.speculate_block(&payload, parent_lineage).await {
                Err(ClientError::Api(ApiError::UnknownVersion { .. })) => descendants.push(payload),
                result => break result?,
            }
            ensure!(
                descendants.len() < MAX_PROPOSALS,
                "the cluster is {MAX_PROPOSALS} or more blocks behind the proposal"
            );
            payload = loop {
                match &ancestor.inner().payload {
                    Some(payload) => break payload.clone(),
                    None => {
                        ancestor = ancestry
                            .next()
                            .await
                            .context("an ancestor is unavailable")?
                    }
                }
            };
        };
        for payload in descendants.iter().rev() {
            header = self
                .speculate_block(payload, header.version.lineage)
                .await?;
        }
        Ok(header)
    }

    /// Takes the block of `height` from the mempool, without the payments of its uncommitted ancestors.
    async fn select_payments(
        &self,
        height: u64,
        mut ancestry: impl Ancestry<ConsensusBlock>,
    ) -> Result<Block> {
        let ancestor_count = (height - 1).saturating_sub(self.mempool.get_committed_height());
        ensure!(
            ancestor_count <= MAX_PROPOSALS as u64,
            "the mempool is {ancestor_count} blocks behind the proposal"
        );
        let mut ancestors = Vec::new();
        while (ancestors.len() as u64) < ancestor_count {
            let ancestor = ancestry
                .next()
                .await
                .context("an ancestor is unavailable")?;
            ancestors.extend(ancestor.inner().payload.clone());
        }
        // The fees go to the proposer, so rival proposals at one height have different roots.
        let context = BlockContext {
            height,
            fee_recipient: self.payments.get_address(self.index.into()),
        };
        let limits = BlockLimits {
            max_transaction_count: ACCOUNT_COUNT as usize,
            ..BlockLimits::default()
        };
        Ok(self
            .mempool
            .build_block(context, ancestors.iter().rev(), limits))
    }

    async fn build_payload(
        &self,
        height: u64,
        ancestry: impl Ancestry<ConsensusBlock>,
    ) -> Result<(Header, Option<Block>)> {
        let execution = async {
            let payload = self.select_payments(height, ancestry.clone()).await?;
            let header = self.execute_payload(payload.clone(), ancestry).await?;
            Ok((header, Some(payload)))
        };
        timeout(PROPOSAL_TIMEOUT, execution).await?
    }
}

impl<E: Send> Application<E> for Executor {
    type SigningScheme = Scheme;
    type Context = Context<Digest, PublicKey>;
    type Block = ConsensusBlock;
    type Input = ();

    async fn propose(
        &mut self,
        _: (E, Self::Context),
        ancestry: impl Ancestry<ConsensusBlock>,
        (): (),
    ) -> Option<Digested<ConsensusBlock>> {
        sleep(PROPOSAL_DELAY).await;
        let parent = ancestry.clone().next().await?;
        let parent_header = parent.inner().header;
        let result = self
            .build_payload(parent_header.version.height + 1, ancestry)
            .await;
        // Simplex finalizes a block only through its own view or a descendant. A block without a
        // payload needs no execution, so it also ends a chain that has reached `MAX_PROPOSALS`.
        let (header, payload) = result.unwrap_or_else(|cause| {
            tracing::warn!(%cause, "proposing a block without a payload");
            (parent_header, None)
        });
        let block = ConsensusBlock {
            parent: parent.digest(),
            height: parent.inner().height + 1,
            proposer: self.index,
            header,
            payload,
        };
        Some(block.into_digested())
    }

    /// The engine requires `false` to be permanent, so a failure of the cluster only delays the vote.
    async fn verify(
        &mut self,
        _: (E, Self::Context),
        mut ancestry: impl Ancestry<ConsensusBlock>,
    ) -> bool {
        let (Some(block), Some(parent)) = (ancestry.next().await, ancestry.clone().next().await)
        else {
            return std::future::pending().await;
        };
        let (block, parent_header) = (block.inner(), parent.inner().header);
        let Some(payload) = &block.payload else {
            return block.header == parent_header;
        };
        if payload.context().height != parent_header.version.height + 1 {
            return false;
        }
        loop {
            match self
                .execute_payload(payload.clone(), ancestry.clone())
                .await
            {
                Ok(header) => return header == block.header,
                Err(cause) => tracing::warn!(height = block.height, %cause, "cannot verify yet"),
            }
            sleep(RETRY_DELAY).await;
        }
    }
}

#[cfg(test)]
mod tests;
