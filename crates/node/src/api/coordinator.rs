//! The service of a coordinator.

use std::{sync::Arc, time::Duration};

use axum::middleware;
use futures::{
    FutureExt, StreamExt,
    future::{self, BoxFuture},
    stream::{self, BoxStream},
};
use kiroa_api::{
    ReadAhead, ReceiptsEncoding, encode_status, parse_hash,
    proto::{
        self,
        coordinator_server::{self, CoordinatorServer},
    },
};
use kiroa_coordinator::Coordinator;
use kiroa_protocol::api::{self, ApiError};
use kiroa_types::{RuntimeDescription, limits::MAX_LIVE_SESSIONS};
use tokio::sync::mpsc;
use tonic::{Request, Response, Status, Streaming, server::NamedService, service::Routes};
use tonic_health::{ServingStatus, server::HealthReporter};

use super::{
    Role, Service, report_stop,
    request_body::{MessageReader, detach_body},
    tolerance_guard,
    upload::Received,
};

/// Blocks of one stream without a result. The rest of the live sessions remain for proposals.
pub(super) const MAX_STREAM_BLOCKS: usize = MAX_LIVE_SESSIONS - kiroa_types::limits::MAX_PROPOSALS;
const HEALTH_INTERVAL: Duration = Duration::from_millis(250);

type Answer = Result<api::Response, ApiError>;
type ResultStream = BoxStream<'static, Result<proto::BlockResult, Status>>;
pub(super) type PendingResult =
    Result<BoxFuture<'static, Result<proto::BlockResult, Status>>, Status>;

/// Closes a block stream in the machine once both its reader and its response have ended.
struct StreamGuard {
    service: Service<Coordinator>,
    id: u64,
}

impl Drop for StreamGuard {
    fn drop(&mut self) {
        let request = api::Request::CloseStream { stream: self.id };
        drop(self.service.driver.send_request(request, None));
    }
}

impl Role for Coordinator {
    fn add_service(routes: Routes, service: Service<Self>, max_request_bytes: usize) -> Routes {
        let guard = middleware::from_fn_with_state(service.clone(), tolerance_guard::guard_request);
        let server = CoordinatorServer::new(service).max_decoding_message_size(max_request_bytes);
        let detach = move |request| future::ready(detach_body(request, max_request_bytes));
        let router = routes.add_service(server).into_axum_router();
        router
            .layer(middleware::map_request(detach))
            .layer(guard)
            .into()
    }

    /// The service is healthy while this coordinator can take blocks.
    fn spawn_watchers(service: Service<Self>, reporter: HealthReporter) {
        tokio::spawn(service.clone().watch_commits());
        tokio::spawn(async move {
            let mut previous = None;
            loop {
                let answer = service.run_query(api::Request::GetStatus).await;
                if let Ok(Ok(api::Response::Status(status))) = &answer {
                    (service.driver.resources.first_commit).observe_status(status);
                }
                let cause = match answer {
                    Ok(Ok(api::Response::Status(status))) => status.problem,
                    Ok(Err(error)) => Some(error),
                    _ => Some(ApiError::NotActive),
                };
                let health = match cause {
                    None => ServingStatus::Serving,
                    Some(_) => ServingStatus::NotServing,
                };
                if previous.replace(health) != Some(health) {
                    tracing::info!(
                        can_take_blocks = health == ServingStatus::Serving,
                        cause = cause.as_ref().map(ToString::to_string),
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

pub(super) fn convert_answer<T: TryFrom<api::Response, Error = ApiError>>(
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
    /// Returns once the machine has the block, so that a stream's blocks reach it in order.
    async fn submit_block(
        &self,
        received: Received<proto::SubmitRequest>,
        stream: u64,
    ) -> PendingResult {
        let Received {
            message,
            block,
            byte_count,
        } = received;
        let telemetry = &self.driver.resources.telemetry;
        telemetry.record_submission(block.context.height);
        let request = api::Request::Submit {
            block,
            acknowledged_height: message.acknowledged_height,
            stream: Some(stream),
        };
        let answer = self.send_command(request, byte_count).await?;
        Ok(async { convert_answer(answer.await.map_err(report_stop)?) }.boxed())
    }

    /// Passes the next block of `reader` to the machine, or returns `None` at the end of the request.
    async fn submit_next_block(
        &self,
        reader: &mut MessageReader,
        stream: u64,
    ) -> Option<PendingResult> {
        let received = self.receive_block::<proto::SubmitRequest>(reader).await;
        Some(match received.transpose()? {
            Ok(received) if received.message.is_interleaved => {
                self.submit_interleaved(received, stream).await
            }
            Ok(received) => self.submit_block(received, stream).await,
            Err(status) => Err(status),
        })
    }

    /// Reads a block only when `pending` has room, so HTTP/2 flow control slows the client.
    async fn read_submissions(
        self,
        mut reader: MessageReader,
        pending: mpsc::Sender<PendingResult>,
        stream: Arc<StreamGuard>,
    ) {
        while let Ok(slot) = pending.reserve().await {
            let result = tokio::select! {
                biased;
                () = pending.closed() => None,
                result = self.submit_next_block(&mut reader, stream.id) => result,
            };
            let Some(result) = result else { break };
            let is_failure = result.is_err();
            slot.send(result);
            if is_failure {
                break;
            }
        }
    }

    /// Returns the first placement whose revision is not `known_revision`.
    async fn wait_for_placement(&self, known_revision: u64) -> Result<proto::Placement, Status> {
        loop {
            let request = api::Request::GetPlacement { known_revision };
            // A request for a run must not wait behind the blocks that need it, so it takes no permit.
            let answer = self.driver.send_request(request, None).await;
            let placement: proto::Placement = convert_answer(answer.map_err(report_stop)?)?;
            if placement.revision != known_revision {
                return Ok(placement);
            }
        }
    }

    /// Returns the committed `result` once this node has recorded that the cluster has a commit.
    async fn record_commit(&self, result: proto::BlockResult) -> proto::BlockResult {
        let first_commit = &self.driver.resources.first_commit;
        let version = result
            .header
            .as_ref()
            .and_then(|header| header.version.clone());
        if let Some(Ok(version)) = version.map(TryInto::try_into) {
            first_commit.start_write(version);
        }
        first_commit.wait_for_write().await;
        result.with_status_names(&*self.driver.resources.runtime)
    }

    fn convert_result(&self, answer: Answer) -> Result<proto::BlockResult, Status> {
        let result: proto::BlockResult = convert_answer(answer)?;
        Ok(result.with_status_names(&*self.driver.resources.runtime))
    }

    async fn wait_for_result(
        &self,
        height: u64,
        is_continuation: bool,
    ) -> Result<proto::BlockResult, Status> {
        loop {
            match self.poll_result(height, false, is_continuation).await? {
                Err(ApiError::Timeout) => {}
                answer => return self.convert_result(answer),
            }
        }
    }
}

#[tonic::async_trait]
impl coordinator_server::Coordinator for Service<Coordinator> {
    type SubmitBlocksStream = ResultStream;
    type StreamResultsStream = ResultStream;
    type WatchPlacementStream = BoxStream<'static, Result<proto::Placement, Status>>;

    async fn submit_blocks(
        &self,
        request: Request<Streaming<proto::SubmitRequest>>,
    ) -> Result<Response<ResultStream>, Status> {
        // One more block is outside the channel while its result is awaited.
        let (sender, receiver) = mpsc::channel(MAX_STREAM_BLOCKS - 1);
        let encoding = ReceiptsEncoding::from_request(&request);
        let reader = MessageReader::from_request(request)?;
        let guard = Arc::new(StreamGuard {
            service: self.clone(),
            id: rand::random(),
        });
        let submissions = self.clone().read_submissions(reader, sender, guard.clone());
        self.driver.resources.upload_runtime.spawn(submissions);
        let results =
            stream::try_unfold((guard, receiver), move |(guard, mut receiver)| async move {
                let Some(pending) = receiver.recv().await else {
                    return Ok(None);
                };
                let result = guard.service.record_commit(pending?.await?).await;
                Ok(Some((encoding.encode_result(result), (guard, receiver))))
            });
        Ok(results.boxed().into())
    }

    async fn stream_results(
        &self,
        request: Request<proto::StreamResultsRequest>,
    ) -> Result<Response<ResultStream>, Status> {
        let start = (
            self.clone(),
            request.into_inner().start_height,
            false,
            ReadAhead::default(),
        );
        let results = stream::try_unfold(
            start,
            async |(service, height, is_continuation, mut read_ahead)| {
                let result = match read_ahead.take_result().await {
                    Some(response) => service.convert_result(Ok(response))?,
                    None => service.wait_for_result(height, is_continuation).await?,
                };
                read_ahead.start_calls(height, |height| service.read_result_ahead(height));
                Ok(Some((
                    result,
                    (service, height.saturating_add(1), true, read_ahead),
                )))
            },
        );
        Ok(results.boxed().into())
    }

    async fn get_status(
        &self,
        request: Request<proto::GetStatusRequest>,
    ) -> Result<Response<proto::ClusterStatus>, Status> {
        convert_answer(self.run_inspection(convert_request(request)?).await?).map(Response::new)
    }

    async fn get_runtime(
        &self,
        _: Request<proto::GetRuntimeRequest>,
    ) -> Result<Response<proto::RuntimeDescription>, Status> {
        let description = RuntimeDescription::new(&*self.driver.resources.runtime);
        Ok(Response::new(description.into()))
    }

    async fn get_result(
        &self,
        request: Request<proto::GetResultRequest>,
    ) -> Result<Response<proto::BlockResult>, Status> {
        let answer = match request.get_ref().is_waiting {
            // The wait for the commit and the query that follows it share one timeout.
            true => {
                let request = request.get_ref();
                let poll = self.poll_result(
                    request.height,
                    request.is_every_replica_required,
                    request.is_continuation,
                );
                let answer = tokio::time::timeout(self.limits.timeout, poll).await;
                answer.unwrap_or(Ok(Err(ApiError::Timeout)))?
            }
            false => self.run_query(convert_request(request)?).await?,
        };
        self.convert_result(answer).map(Response::new)
    }

    async fn get_records(
        &self,
        request: Request<proto::GetRecordsRequest>,
    ) -> Result<Response<proto::GetRecordsResponse>, Status> {
        let key_count = request.get_ref().keys.len();
        let permit = self.limits.admit_query(key_count)?;
        let answer = self.run_admitted_query(convert_request(request)?, key_count);
        let mut response = Response::new(convert_answer(answer.await?)?);
        response.extensions_mut().insert(permit);
        Ok(response)
    }

    async fn check_transactions(
        &self,
        request: Request<proto::CheckTransactionsRequest>,
    ) -> Result<Response<proto::CheckTransactionsResponse>, Status> {
        self.run_check(request.into_inner()).await
    }

    async fn speculate(
        &self,
        request: Request<proto::SpeculateRequest>,
    ) -> Result<Response<proto::BlockResult>, Status> {
        let encoding = ReceiptsEncoding::from_request(&request);
        let (service, mut reader) = (self.clone(), MessageReader::from_request(request)?);
        let receive = async move { (service.receive_block(&mut reader).await, reader) };
        let received = self.driver.resources.upload_runtime.spawn(receive).await;
        // The reader holds the block's share of the budget while the block waits for the machine.
        let (received, _reader) = received.map_err(report_stop)?;
        let Received::<proto::SpeculateRequest> {
            message,
            block,
            byte_count,
        } = received?.ok_or_else(|| Status::internal("the request has no message"))?;
        let parent_lineage = message
            .parent_lineage
            .map(|bytes| parse_hash("parent_lineage", &bytes));
        let parent_lineage = parent_lineage.transpose().map_err(encode_status)?;
        let request = api::Request::Speculate {
            block,
            parent_lineage,
        };
        let result = self.convert_result(self.run_command(request, byte_count).await?)?;
        Ok(Response::new(encoding.encode_result(result)))
    }

    async fn finalize(
        &self,
        request: Request<proto::FinalizeRequest>,
    ) -> Result<Response<proto::BlockResult>, Status> {
        let encoding = ReceiptsEncoding::from_request(&request);
        let result = convert_answer(self.run_command(convert_request(request)?, 0).await?)?;
        Ok(encoding
            .encode_result(self.record_commit(result).await)
            .into())
    }

    async fn watch_placement(
        &self,
        _: Request<proto::WatchPlacementRequest>,
    ) -> Result<Response<Self::WatchPlacementStream>, Status> {
        let placements = stream::try_unfold((self.clone(), 0), async |(service, revision)| {
            let placement = service.wait_for_placement(revision).await?;
            let revision = placement.revision;
            Ok(Some((placement, (service, revision))))
        });
        Ok(placements.boxed().into())
    }

    async fn forward_run(
        &self,
        request: Request<proto::ForwardRunRequest>,
    ) -> Result<Response<proto::ForwardRunResponse>, Status> {
        let answer = self.driver.send_request(convert_request(request)?, None);
        convert_answer(answer.await.map_err(report_stop)?).map(Response::new)
    }

    async fn take_over(
        &self,
        request: Request<proto::TakeOverRequest>,
    ) -> Result<Response<proto::TakeOverResponse>, Status> {
        convert_answer(self.run_command(convert_request(request)?, 0).await?).map(Response::new)
    }

    async fn abandon(
        &self,
        request: Request<proto::AbandonRequest>,
    ) -> Result<Response<proto::AbandonResponse>, Status> {
        convert_answer(self.run_command(convert_request(request)?, 0).await?).map(Response::new)
    }
}
