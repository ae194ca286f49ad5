//! Execution of proposals before they are final.

use futures::FutureExt;
use kiroa_api::{
    ReceiptsEncoding,
    proto::{self, coordinator_client::CoordinatorClient},
};
use kiroa_protocol::api::{ApiError, BlockResult};
use kiroa_types::{Block, Hash, StateVersion};
use tokio::time::{sleep, timeout};
use tonic::Response;

use crate::{
    Client, ClientError, Submission,
    client::{Connection, HistoryChannel},
    leader::POLL_INTERVAL,
    preload::{needs_whole_block, switch_to_whole},
    queries::parse_result,
};

/// A ping queues behind a whole proposal. Final blocks and forwarded runs use the lower indexes.
const PROPOSAL_CONNECTION: Connection = Connection::Bulk(2);

/// The outcome of [`Client::finalize_block`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FinalizedBlock {
    /// The committed result.
    pub result: BlockResult,
    /// Whether the block had to be submitted, because the cluster did not hold its version.
    pub is_submitted: bool,
}

impl Client {
    /// Executes a proposal without persisting it. `parent_lineage` names a live proposal or block,
    /// or the committed version; `None` selects the last final block.
    ///
    /// `ApiError::Busy` is returned without a retry, because the caller must finalize or abandon
    /// proposals to free capacity.
    pub async fn speculate_block(
        &self,
        submission: impl Into<Submission>,
        parent_lineage: Option<Hash>,
    ) -> Result<BlockResult, ClientError> {
        let submission = submission.into();
        submission.check_references(&self.shared.block_jobs).await?;
        let mut content = self.prepare_block(&submission).await?;
        loop {
            let request = &proto::SpeculateRequest {
                block: Some(content.clone()),
                parent_lineage: parent_lineage.map(|lineage| lineage.0.to_vec().into()),
            };
            let call = |mut coordinator: CoordinatorClient<HistoryChannel>| async move {
                let request = ReceiptsEncoding::create_lz4_request(request.clone());
                match coordinator.speculate(request).await {
                    Ok(response) => Ok(response.map(Ok)),
                    Err(status) => match kiroa_api::decode_status(&status) {
                        Some(busy @ ApiError::Busy { .. }) => Ok(Response::new(Err(busy.into()))),
                        _ => Err(status),
                    },
                }
            };
            let speculate = || {
                self.call_leader_on(PROPOSAL_CONNECTION, call)
                    .map(Result::flatten)
            };
            match self.repeat_during_uploads(speculate).await {
                Err(cause)
                    if needs_whole_block(&cause) && switch_to_whole(&mut content, &submission) => {}
                response => return parse_result(response?, submission.get_height()),
            }
        }
    }

    /// Repeats `call`, until the timeout, while it lacks only runs that this client is uploading.
    async fn repeat_during_uploads<T, F>(&self, call: impl Fn() -> F) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let attempts = async {
            loop {
                match call().await {
                    Err(cause) if self.is_run_in_transit(&cause) => sleep(POLL_INTERVAL).await,
                    result => return result,
                }
            }
        };
        (timeout(self.shared.options.timeout, attempts).await)
            .unwrap_or_else(|_| Err(self.create_timeout_error()))
    }

    /// Commits the proposal that produces `version`, with its speculative ancestors. If a failover
    /// erased it, this fails with `ApiError::UnknownVersion`; see [`Self::finalize_block`].
    pub async fn finalize_version(
        &self,
        version: StateVersion,
    ) -> Result<BlockResult, ClientError> {
        let call = self.call_leader(|mut coordinator| async move {
            let request = proto::FinalizeRequest {
                version: Some(version.into()),
                acknowledged_height: self.get_acknowledged_height(),
            };
            coordinator
                .finalize(ReceiptsEncoding::create_lz4_request(request))
                .await
        });
        let result = parse_result(call.await?, version.height)?;
        self.acknowledge_height(version.height);
        self.set_expected_parent(result.header);
        Ok(result)
    }

    /// Fails unless `block`, if submitted now, can commit only as `version`. That does not reveal
    /// its parent's lineage, so the parent must be committed. With `is_parent_due`, it waits for that.
    async fn check_parent(
        &self,
        version: StateVersion,
        block: &Block,
        is_parent_due: bool,
    ) -> Result<(), ClientError> {
        let height = block.context().height;
        if height != version.height {
            let reason = format!("the block has height {height}, but its version is {version}");
            return Err(ApiError::InvalidRequest(reason).into());
        }
        let parent_height = height.saturating_sub(1);
        let mut committed = self.wait_for_leader().await?.committed;
        // The status of a deposed leader may lag, but its refusal of a query needs a quorum.
        if committed.version.height != parent_height {
            let parent = match is_parent_due {
                true => self.wait_for_result(parent_height).await,
                false => self.get_result(parent_height).await,
            };
            if let Err(ClientError::Api(ApiError::NotCommitted {
                committed_height, ..
            })) = parent
            {
                let expected_height = committed_height + 1;
                return Err(ApiError::HeightGap {
                    expected_height,
                    height,
                }
                .into());
            }
            committed = parent?.header;
        }
        if committed.version.derive_child(&block.compute_hash()) != version {
            return Err(ApiError::UnknownVersion {
                version,
                has_final_rival: true,
            }
            .into());
        }
        self.set_expected_parent(committed);
        Ok(())
    }

    /// Commits a final block whose parent is committed and whose version is `version`. The block
    /// is sent and executed only if it is not a live proposal. If it would not have `version` on the
    /// committed parent, nothing is sent, and the error is `ApiError::UnknownVersion`.
    pub async fn finalize_block(
        &self,
        version: StateVersion,
        submission: impl Into<Submission>,
    ) -> Result<FinalizedBlock, ClientError> {
        let finalize = || self.finalize_version(version);
        let (result, is_submitted) = match self.repeat_during_uploads(finalize).await {
            Err(ClientError::Api(
                cause @ (ApiError::UnknownVersion { .. }
                | ApiError::BatchUnavailable { .. }
                | ApiError::RunUnavailable { .. }),
            )) => {
                let submission = submission.into();
                // If the missing content is this block's own, its ancestors are final and complete.
                let is_parent_due = match cause {
                    ApiError::RunUnavailable { height, .. } => height == version.height,
                    ApiError::BatchUnavailable { digest, .. } => (submission.references.iter())
                        .flatten()
                        .any(|reference| reference.digest == digest),
                    _ => false,
                };
                self.check_parent(version, &submission.block, is_parent_due)
                    .await?;
                (self.commit_block(submission).await?, true)
            }
            result => (result?, false),
        };
        if result.header.version != version {
            return Err(ClientError::InvalidResponse(format!(
                "the block committed as version {}, but version {version} was expected",
                result.header.version
            )));
        }
        Ok(FinalizedBlock {
            result,
            is_submitted,
        })
    }

    /// Drops every proposal at or above `height` and returns their number.
    pub async fn abandon_proposals(&self, height: u64) -> Result<u64, ClientError> {
        let call = self.call_leader(|mut coordinator| async move {
            coordinator.abandon(proto::AbandonRequest { height }).await
        });
        Ok(call.await?.abandoned_count)
    }
}
