//! Execution of proposals before they are final.

use kiroa_api::proto;
use kiroa_protocol::api::BlockResult;
use kiroa_types::{Hash, StateVersion};

use crate::{Client, ClientError, Submission, queries::parse_result};

impl Client {
    /// Executes a proposal without persisting it. `parent_lineage` names a live proposal or block,
    /// or the committed version; `None` selects the last final block.
    pub async fn speculate_block(
        &self,
        submission: impl Into<Submission>,
        parent_lineage: Option<Hash>,
    ) -> Result<BlockResult, ClientError> {
        let mut submission = submission.into();
        loop {
            let request = &proto::SpeculateRequest {
                block: Some(submission.encode()),
                parent_lineage: parent_lineage.map(|lineage| lineage.0.to_vec().into()),
            };
            let call = self.call_leader(|mut coordinator| async move {
                coordinator.speculate(request.clone()).await
            });
            match call.await {
                Err(cause) if submission.discard_references(&cause) => {}
                response => return parse_result(response?, submission.get_height()),
            }
        }
    }

    /// Commits the proposal that produces `version`, with its speculative ancestors. If a failover
    /// erased it, this fails with `ApiError::UnknownVersion`; submit the block instead.
    pub async fn finalize_version(
        &self,
        version: StateVersion,
    ) -> Result<BlockResult, ClientError> {
        let call = self.call_leader(|mut coordinator| async move {
            let request = proto::FinalizeRequest {
                version: Some(version.into()),
                acknowledged_height: self.get_acknowledged_height(),
            };
            coordinator.finalize(request).await
        });
        let result = parse_result(call.await?, version.height)?;
        self.acknowledge_height(version.height);
        Ok(result)
    }

    /// Drops every proposal at or above `height` and returns their number.
    pub async fn abandon_proposals(&self, height: u64) -> Result<u64, ClientError> {
        let call = self.call_leader(|mut coordinator| async move {
            coordinator.abandon(proto::AbandonRequest { height }).await
        });
        Ok(call.await?.abandoned_count)
    }
}
