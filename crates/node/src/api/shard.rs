//! The service of a shard.

use kiroa_api::{
    encode_status,
    proto::{
        self,
        shard_server::{self, ShardServer},
    },
};
use kiroa_protocol::api::ApiError;
use kiroa_shard::{PreloadError, Shard, ShardRequest};
use tonic::{Request, Response, Status, service::Routes};

use super::{Role, Service};

impl Role for Shard {
    fn add_service(routes: Routes, service: Service<Self>, max_request_bytes: usize) -> Routes {
        routes.add_service(ShardServer::new(service).max_decoding_message_size(max_request_bytes))
    }
}

#[tonic::async_trait]
impl shard_server::Shard for Service<Shard> {
    async fn preload_batch(
        &self,
        request: Request<proto::PreloadBatchRequest>,
    ) -> Result<Response<proto::PreloadBatchResponse>, Status> {
        let batch = request.into_inner().batch;
        let byte_count = batch.len();
        let response = self
            .run_command(ShardRequest::PreloadBatch(batch), byte_count)
            .await?;
        let preloaded = response.map_err(|error| {
            encode_status(match error {
                PreloadError::Busy { limit, .. } => ApiError::Busy {
                    unit: "batches or batch bytes".into(),
                    limit,
                },
                _ => ApiError::InvalidRequest(error.to_string()),
            })
        })?;
        Ok(Response::new(proto::PreloadBatchResponse {
            digest: preloaded.digest.0.to_vec().into(),
            transaction_count: preloaded.transaction_count,
        }))
    }
}
