//! `GetChanges`, the call of the change feed.

use std::sync::Arc;

use kiroa_api::{
    encode_status,
    proto::{self, GetChangesRequest, GetChangesResponse},
};
use kiroa_protocol::api::{ApiError, BlockResult};
use kiroa_state_service::{Replica, ReplicaRequest, ReplicaResponse};
use kiroa_storage::{BlockRecord, CommittedHeader, TransferPiece, TransferRequest};
use kiroa_types::{Runtime, limits::MAX_QUERY_KEYS};
use prost::Message;
use tonic::{Response, Status};

use super::{Service, convert_refusal, report_mismatch};
use crate::api::{fragment_cache::FragmentCache, http2::WriteTimeout};

/// Converts the logged blocks from `start_height` on, up to the first that lacks full changes.
fn convert_changes(
    runtime: &dyn Runtime,
    start_height: u64,
    retained_height: u64,
    blocks: &[(BlockRecord, CommittedHeader)],
) -> Result<Vec<proto::PartitionChanges>, ApiError> {
    let rules = runtime.get_rules();
    let convert_block = |(record, committed): &(BlockRecord, CommittedHeader)| {
        let result = BlockResult {
            header: committed.header,
            rules: rules.compute_digest(runtime.name(), committed.get_height()),
            receipts: Some(record.receipts.clone()).filter(|receipts| !receipts.is_empty()),
        };
        Some(proto::PartitionChanges {
            result: Some(proto::BlockResult::from(result).with_status_names(runtime)),
            records: kiroa_trie::extract_changes(&record.write_set).ok()?.into(),
        })
    };
    let converted: Vec<_> = blocks.iter().map_while(convert_block).collect();
    match (converted.is_empty(), blocks.is_empty()) {
        (true, true) if start_height < retained_height => Err(ApiError::NotRetained {
            height: start_height,
        }),
        (true, false) => Err(ApiError::InvalidRequest(format!(
            "height {start_height} was logged without the option storage.is_feed_enabled"
        ))),
        _ => Ok(converted),
    }
}

fn get_max_bytes(request: &GetChangesRequest) -> usize {
    match request.max_bytes {
        0 => usize::MAX,
        max_bytes => max_bytes as usize,
    }
}

/// Cuts the blocks of `response` to the size that `request` permits. `cache` gets a fragmented one.
fn limit_response(
    response: &mut GetChangesResponse,
    request: &GetChangesRequest,
    cache: &Arc<FragmentCache>,
) {
    let Some(first_block) = response.blocks.first() else {
        return;
    };
    let (offset, max_bytes) = (request.fragment_offset as usize, get_max_bytes(request));
    if offset > 0 || first_block.encoded_len() > max_bytes {
        let block = cache.insert_block(request.start_height, first_block);
        response.fragment = Some(block.copy_fragment(offset, max_bytes));
        response.blocks.clear();
    }
    let mut byte_count = 0;
    response.blocks.retain(|block| {
        byte_count += block.encoded_len();
        byte_count <= max_bytes
    });
}

impl Service<Replica> {
    /// Fails unless the replica may answer with data.
    async fn read_committed_height(&self) -> Result<u64, Status> {
        let response = self.run_admitted_query(ReplicaRequest::GetRoot { height: None }, 0);
        match response.await?.map_err(convert_refusal)? {
            ReplicaResponse::Root(committed) => Ok(committed.header.version.height),
            _ => Err(report_mismatch()),
        }
    }

    pub(super) async fn read_changes(
        &self,
        request: GetChangesRequest,
    ) -> Result<Response<GetChangesResponse>, Status> {
        let query = ReplicaRequest::Transfer(TransferRequest::Blocks {
            first_height: request.start_height,
            last_height: u64::MAX,
            should_hold_log: false,
        });
        // A usual response is about as large as that of the largest query.
        let permit = self.limits.admit_query(MAX_QUERY_KEYS)?;
        let mut response = Response::new(GetChangesResponse {
            committed_height: self.read_committed_height().await?,
            ..GetChangesResponse::default()
        });
        response.extensions_mut().insert(WriteTimeout);
        // The first fragment always comes from the log, so the replica can refuse the block.
        if request.fragment_offset > 0
            && let Some(block) = self.fragment_cache.find_block(request.start_height)
        {
            let fragment =
                block.copy_fragment(request.fragment_offset as usize, get_max_bytes(&request));
            let permit =
                self.limits
                    .admit_response(permit, fragment.data.len(), &self.memory_pool)?;
            response.get_mut().fragment = Some(fragment);
            response.extensions_mut().insert(permit);
            return Ok(response);
        }
        let piece = self.run_admitted_query(query, MAX_QUERY_KEYS).await?;
        let ReplicaResponse::Piece(TransferPiece::Blocks {
            retained_height,
            blocks,
            ..
        }) = piece.map_err(convert_refusal)?
        else {
            return Err(report_mismatch());
        };
        let changes = convert_changes(
            &*self.driver.resources.runtime,
            request.start_height,
            retained_height,
            &blocks,
        );
        response.get_mut().blocks = changes.map_err(encode_status)?;
        limit_response(response.get_mut(), &request, &self.fragment_cache);
        let byte_count = match response.get_ref() {
            it if it.blocks.is_empty() && it.fragment.is_none() => 0,
            it => it.encoded_len(),
        };
        let permit = (self.limits).admit_response(permit, byte_count, &self.memory_pool)?;
        response.extensions_mut().insert(permit);
        Ok(response)
    }
}
