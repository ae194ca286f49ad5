//! The service of a coordinator.

use std::time::Duration;

use futures::{
    FutureExt, StreamExt,
    future::{self, BoxFuture},
    stream::{self, BoxStream},
};
use kiroa_api::{
    encode_status, parse_hash, parse_required,
    proto::{
        self,
        coordinator_server::{self, CoordinatorServer},
    },
};
use kiroa_coordinator::Coordinator;
use kiroa_protocol::api::{self, ApiError, BlockContent, HashedBlock};
use kiroa_types::{Block, Hash, limits::MAX_LIVE_SESSIONS};
use rayon::prelude::*;
use tokio::sync::mpsc;
use tonic::{Request, Response, Status, Streaming, server::NamedService, service::Routes};
use tonic_health::{ServingStatus, server::HealthReporter};

use super::{Role, Service, report_stop};

/// Blocks of one stream without a result. The rest of the live sessions remain for proposals.
const MAX_STREAM_BLOCKS: usize = MAX_LIVE_SESSIONS / 2;
/// Hashing this much takes longer than waking another thread for it.
const PARALLEL_HASH_BYTES: usize = 512 << 10;
const HEALTH_INTERVAL: Duration = Duration::from_millis(500);

type Answer = Result<api::Response, ApiError>;
type ResultStream = BoxStream<'static, Result<proto::BlockResult, Status>>;
type PendingResult = Result<BoxFuture<'static, Result<proto::BlockResult, Status>>, Status>;

impl Role for Coordinator {
    fn add_service(routes: Routes, service: Service<Self>, max_request_bytes: usize) -> Routes {
        routes.add_service(
            CoordinatorServer::new(service).max_decoding_message_size(max_request_bytes),
        )
    }

    /// The service is healthy while this coordinator can take blocks.
    fn watch_health(service: Service<Self>, reporter: HealthReporter) {
        tokio::spawn(async move {
            let mut previous = None;
            loop {
                let health = match service.run_query(api::Request::GetStatus).await {
                    Ok(Ok(api::Response::Status(status))) if status.problem.is_none() => {
                        ServingStatus::Serving
                    }
                    _ => ServingStatus::NotServing,
                };
                if previous.replace(health) != Some(health) {
                    tracing::info!(
                        can_take_blocks = health == ServingStatus::Serving,
                        "health changed"
                    );
                    reporter
                        .set_service_status(CoordinatorServer::<Service<Self>>::NAME, health)
                        .await;
                }
                tokio::time::sleep(HEALTH_INTERVAL).await;
            }
        });
    }
}

fn hash_batches_in_parallel(block: &Block) -> Vec<Hash> {
    let hash_batch = |batch: &[u8]| match batch.len() < PARALLEL_HASH_BYTES {
        true => Hash::digest(batch),
        false => Hash(blake3::Hasher::new().update_rayon(batch).finalize().into()),
    };
    let batches: Vec<_> = block.iter_batches().collect();
    batches.par_iter().map(|batch| hash_batch(batch)).collect()
}

/// Validates and hashes a block, and returns it with its size.
fn parse_block(message: Option<proto::Block>) -> Result<(HashedBlock, usize), Status> {
    let content = parse_required("block", message).map_err(encode_status)?;
    let byte_count = match &content {
        BlockContent::Full(block) => block.as_bytes().len(),
        BlockContent::Preloaded { .. } => 0,
    };
    let block = match content {
        BlockContent::Full(block) if byte_count >= PARALLEL_HASH_BYTES => {
            let digests = hash_batches_in_parallel(&block);
            HashedBlock::from_batch_digests(block, &digests)
        }
        content => HashedBlock::new(content),
    };
    Ok((block, byte_count))
}

fn convert_answer<T: TryFrom<api::Response, Error = ApiError>>(
    answer: Answer,
) -> Result<T, Status> {
    answer.and_then(T::try_from).map_err(encode_status)
}

fn convert_request(
    request: Request<impl TryInto<api::Request, Error = ApiError>>,
) -> Result<api::Request, Status> {
    request.into_inner().try_into().map_err(encode_status)
}

impl Service<Coordinator> {
    /// Returns once the block is known to be part of the chain, or refused. A block does not name
    /// its parent, so the stream's next block must not reach the machine before that.
    async fn submit_block(&self, message: proto::SubmitRequest) -> PendingResult {
        let (block, byte_count) = parse_block(message.block)?;
        let query = api::Request::IsPending {
            height: block.content().context().height,
            block_hash: block.hash(),
        };
        let request = api::Request::Submit {
            block,
            acknowledged_height: message.acknowledged_height,
        };
        let answer = self.send_command(request, byte_count).await?;
        let result = async { convert_answer(answer.await.map_err(report_stop)?) };
        Ok(match self.driver.send_request(query, None).await {
            Ok(Ok(api::Response::IsPending(true))) => result.boxed(),
            _ => future::ok(result.await?).boxed(),
        })
    }

    /// Reads a block only when `pending` has room, so HTTP/2 flow control slows the client.
    async fn read_submissions(
        self,
        mut messages: Streaming<proto::SubmitRequest>,
        pending: mpsc::Sender<PendingResult>,
    ) {
        while let Ok(slot) = pending.reserve().await {
            let message = tokio::select! {
                biased;
                () = pending.closed() => return,
                message = messages.next() => message,
            };
            let result = match message {
                None => return,
                Some(Ok(message)) => self.submit_block(message).await,
                Some(Err(status)) => Err(status),
            };
            let is_failure = result.is_err();
            slot.send(result);
            if is_failure {
                return;
            }
        }
    }

    async fn wait_for_result(&self, height: u64) -> Result<proto::BlockResult, Status> {
        loop {
            match self
                .run_query(api::Request::GetResult {
                    height,
                    is_waiting: true,
                })
                .await?
            {
                Err(ApiError::Timeout) => {}
                answer => return convert_answer(answer),
            }
        }
    }
}

#[tonic::async_trait]
impl coordinator_server::Coordinator for Service<Coordinator> {
    type SubmitBlocksStream = ResultStream;
    type StreamResultsStream = ResultStream;

    async fn submit_blocks(
        &self,
        request: Request<Streaming<proto::SubmitRequest>>,
    ) -> Result<Response<ResultStream>, Status> {
        // One more block is outside the channel while its result is awaited.
        let (sender, receiver) = mpsc::channel(MAX_STREAM_BLOCKS - 1);
        tokio::spawn(self.clone().read_submissions(request.into_inner(), sender));
        let results = stream::try_unfold(receiver, async |mut receiver| {
            let Some(pending) = receiver.recv().await else {
                return Ok(None);
            };
            Ok(Some((pending?.await?, receiver)))
        });
        Ok(results.boxed().into())
    }

    async fn stream_results(
        &self,
        request: Request<proto::StreamResultsRequest>,
    ) -> Result<Response<ResultStream>, Status> {
        let start = (self.clone(), request.into_inner().start_height);
        let results = stream::try_unfold(start, async |(service, height)| {
            let result = service.wait_for_result(height).await?;
            Ok(Some((result, (service, height.saturating_add(1)))))
        });
        Ok(results.boxed().into())
    }

    async fn get_status(
        &self,
        request: Request<proto::GetStatusRequest>,
    ) -> Result<Response<proto::ClusterStatus>, Status> {
        // The machine answers at once. Clients find the leader by this call, so it takes no permit.
        let answer = self
            .driver
            .send_request(convert_request(request)?, None)
            .await;
        convert_answer(answer.map_err(report_stop)?).map(Response::new)
    }

    async fn get_result(
        &self,
        request: Request<proto::GetResultRequest>,
    ) -> Result<Response<proto::BlockResult>, Status> {
        convert_answer(self.run_query(convert_request(request)?).await?).map(Response::new)
    }

    async fn get_records(
        &self,
        request: Request<proto::GetRecordsRequest>,
    ) -> Result<Response<proto::GetRecordsResponse>, Status> {
        convert_answer(self.run_query(convert_request(request)?).await?).map(Response::new)
    }

    async fn speculate(
        &self,
        request: Request<proto::SpeculateRequest>,
    ) -> Result<Response<proto::BlockResult>, Status> {
        let message = request.into_inner();
        let parent_lineage = message
            .parent_lineage
            .map(|bytes| parse_hash("parent_lineage", &bytes));
        let parent_lineage = parent_lineage.transpose().map_err(encode_status)?;
        let (block, byte_count) = parse_block(message.block)?;
        let request = api::Request::Speculate {
            block,
            parent_lineage,
        };
        convert_answer(self.run_command(request, byte_count).await?).map(Response::new)
    }

    async fn finalize(
        &self,
        request: Request<proto::FinalizeRequest>,
    ) -> Result<Response<proto::BlockResult>, Status> {
        convert_answer(self.run_command(convert_request(request)?, 0).await?).map(Response::new)
    }

    async fn abandon(
        &self,
        request: Request<proto::AbandonRequest>,
    ) -> Result<Response<proto::AbandonResponse>, Status> {
        convert_answer(self.run_command(convert_request(request)?, 0).await?).map(Response::new)
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::{BlockContext, encode_batch};

    use super::*;

    #[test]
    fn parallel_hash_equals_the_sequential_hash() {
        let context = BlockContext {
            height: 1,
            fee_recipient: [2; 32],
        };
        let batches = [0, 100, 3 * PARALLEL_HASH_BYTES + 1, 7]
            .map(|length| encode_batch(&[vec![length as u8; length]]));
        let block = Block::from_batches(context, &batches).unwrap();
        let (hashed, byte_count) =
            parse_block(Some(BlockContent::Full(block.clone()).into())).unwrap();
        assert_eq!(
            (hashed.hash(), byte_count),
            (block.compute_hash(), block.as_bytes().len())
        );
    }
}
