//! The service of a shard.

use std::time::{Duration, Instant};

use kiroa_api::{
    encode_status,
    proto::{
        self,
        shard_server::{self, ShardServer},
    },
};
use kiroa_protocol::{BlockRun, api::ApiError};
use kiroa_shard::{Shard, ShardRequest};
use kiroa_transport::PreciseTimer;
use kiroa_types::{Run, RunDescriptor};
use tonic::{Request, Response, Status, service::Routes};

use super::{Role, Service, report_stop};

impl Role for Shard {
    fn add_service(routes: Routes, service: Service<Self>, max_request_bytes: usize) -> Routes {
        routes.add_service(ShardServer::new(service).max_decoding_message_size(max_request_bytes))
    }
}

impl Service<Shard> {
    /// Hashes `run` on the thread that decrypted it, whose cache has the bytes.
    async fn store_run(&self, height: Option<u64>, run: &Run) -> Result<RunDescriptor, Status> {
        let faults = self.driver.resources.faults;
        let is_late = rand::random::<f64>() < faults.tail_probability;
        inject_delay(faults.latency + faults.tail_delay * u32::from(is_late)).await?;
        let run = run.parse().map_err(refuse_run)?;
        let (descriptor, byte_count) = (run.descriptor().clone(), run.byte_count());
        let request = ShardRequest::StoreRun { height, run };
        let service = self.clone();
        let command = async move { service.run_command(request, byte_count).await };
        let response = match self.driver.is_contended() {
            true => (self.driver.resources.io_runtime.spawn(command).await).map_err(report_stop)?,
            false => command.await,
        };
        response?.map_err(refuse_run)?;
        inject_delay(faults.latency).await?;
        Ok(descriptor)
    }
}

async fn inject_delay(delay: Duration) -> std::io::Result<()> {
    if !delay.is_zero() {
        let timer = PreciseTimer::new()?;
        timer.set_deadline(Instant::now() + delay);
        timer.wait_for_expiry().await;
    }
    Ok(())
}

fn refuse_run(cause: impl std::fmt::Display) -> Status {
    encode_status(ApiError::InvalidRequest(format!(
        "invalid batch or run: {cause}"
    )))
}

#[tonic::async_trait]
impl shard_server::Shard for Service<Shard> {
    async fn preload_batch(
        &self,
        request: Request<proto::PreloadBatchRequest>,
    ) -> Result<Response<proto::PreloadBatchResponse>, Status> {
        let batch = request.get_ref().decompress_batch();
        let run = Run::from_batch(batch.map_err(encode_status)?).map_err(refuse_run)?;
        let descriptor = self.store_run(None, &run).await?;
        Ok(Response::new(proto::PreloadBatchResponse {
            digest: descriptor.digest().0.to_vec().into(),
            transaction_count: descriptor.transaction_count(),
        }))
    }

    async fn upload_run(
        &self,
        request: Request<proto::UploadRunRequest>,
    ) -> Result<Response<proto::UploadRunResponse>, Status> {
        let request = request.into_inner();
        let is_descriptor_requested = request.is_descriptor_requested;
        let BlockRun { height, run } = request.try_into().map_err(encode_status)?;
        let descriptor = self.store_run(Some(height), &run).await?;
        let encoded = is_descriptor_requested.then(|| descriptor.as_bytes().clone());
        Ok(Response::new(proto::UploadRunResponse {
            digest: descriptor.digest().0.to_vec().into(),
            run_descriptor: encoded.unwrap_or_default(),
        }))
    }
}
