//! Queries of committed results and records.

use futures::{Stream, stream};
use kiroa_api::{
    ReadAhead,
    proto::{self, coordinator_client::CoordinatorClient},
};
use kiroa_protocol::api::{ApiError, BlockResult, ClusterStatus, Record};
use kiroa_types::{Hash, Header, Key, RuntimeDescription, StateVersion, Value};
use tokio::time::{sleep, timeout};
use tonic::{Response, Status};

use crate::{
    Client, ClientError,
    client::{Connection, HistoryChannel},
    error::parse_response,
    leader::{Leader, POLL_INTERVAL},
    task::start_task,
};

/// Converts `message` and checks that it is the result of `height` with matching receipts.
pub(crate) fn parse_result(
    message: proto::BlockResult,
    height: u64,
) -> Result<BlockResult, ClientError> {
    let result: BlockResult = parse_response(message)?;
    check_height(&result.header, height)?;
    let receipts = result.receipts.as_ref().filter(|_| height > 0);
    if receipts.is_some_and(|receipts| Hash::digest(receipts) != result.header.receipts_root) {
        let message = format!("the receipts of height {height} do not match receipts_root");
        return Err(ClientError::InvalidResponse(message));
    }
    Ok(result)
}

fn check_height(header: &Header, height: u64) -> Result<(), ClientError> {
    match header.version.height {
        actual if actual == height => Ok(()),
        actual => Err(ClientError::InvalidResponse(format!(
            "expected height {height}, found height {actual}"
        ))),
    }
}

fn verify_record(header: &Header, record: &Record) -> Result<(), ClientError> {
    let key = record.key;
    let value = Value::new(&record.value).filter(|value| value.as_bytes() == record.value);
    let value = value.ok_or_else(|| {
        ClientError::InvalidResponse(format!("the value of key {key} is not a valid state value"))
    })?;
    kiroa_trie::verify_proof(&header.state_root, &key, &value, &record.proof)
        .map_err(|cause| ClientError::InvalidProof { key, cause })
}

/// Returns `response`, which `coordinator` read at `height`, unless that is below `acknowledged_height`.
/// A deposed coordinator may still answer from the last version that it committed, so only a refusal
/// that a quorum has confirmed shows that the cluster is behind.
pub(crate) async fn check_answer_height<T>(
    mut coordinator: CoordinatorClient<HistoryChannel>,
    response: Response<T>,
    height: Option<u64>,
    acknowledged_height: u64,
) -> Result<Response<Result<T, ApiError>>, Status> {
    if height.is_none_or(|it| it >= acknowledged_height) {
        return Ok(response.map(Ok));
    }
    let request = proto::GetResultRequest {
        height: acknowledged_height,
        ..Default::default()
    };
    let refusal = coordinator.get_result(request).await.err();
    match refusal.as_ref().and_then(kiroa_api::decode_status) {
        // As a response, it passes the check for a restored host too.
        Some(ApiError::NotCommitted {
            committed_height, ..
        }) => Ok(response.map(|_| {
            Err(ApiError::BehindClient {
                committed_height,
                acknowledged_height,
            })
        })),
        _ => Err(kiroa_api::encode_status(ApiError::NotActive)),
    }
}

impl Client {
    /// `source` is the leader that returned the previous result of the same stream, and becomes the
    /// one that returns this result.
    async fn request_result(
        &self,
        request: proto::GetResultRequest,
        source: &mut Option<Leader>,
    ) -> Result<BlockResult, ClientError> {
        let height = request.height;
        let connection = match request.is_waiting {
            true => Connection::Waiting,
            false => Connection::Default,
        };
        let previous_leader = *source;
        let call = self.call_with_leader(connection, |leader, mut coordinator| async move {
            let request = proto::GetResultRequest {
                is_continuation: previous_leader == Some(leader),
                ..request
            };
            coordinator.get_result(request).await
        });
        let (leader, response) = call.await?;
        let result = parse_result(response, height)?;
        *source = Some(leader);
        self.acknowledge_height(height);
        Ok(result)
    }

    /// Returns the name, the rules and the status names of the active coordinator's runtime.
    pub async fn get_runtime(&self) -> Result<RuntimeDescription, ClientError> {
        let call = self.call_leader(|mut coordinator| async move {
            coordinator.get_runtime(proto::GetRuntimeRequest {}).await
        });
        parse_response(call.await?)
    }

    /// As [`Self::get_runtime`], but the schedule is the chain's up to the committed `height`. Any
    /// coordinator describes its runtime, also a deposed one that has missed a change of the rules.
    pub async fn confirm_runtime(&self, height: u64) -> Result<RuntimeDescription, ClientError> {
        let attempts = async {
            loop {
                let status = self.call_leader(|mut coordinator| async move {
                    coordinator.get_status(proto::GetStatusRequest {}).await
                });
                let (runtime, status) = tokio::try_join!(self.get_runtime(), status)?;
                let status: ClusterStatus = parse_response(status)?;
                // A status spares the quorum's confirmation. The wait finds a deposed leader's successor.
                let (height, rules) = match status.committed.version.height {
                    committed if status.is_active && committed >= height => {
                        (committed, status.rules)
                    }
                    _ => (height, self.wait_for_result(height).await?.rules),
                };
                if runtime.rules.compute_digest(&runtime.name, height) == rules {
                    return Ok(runtime);
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        let result = timeout(self.shared.options.timeout, attempts).await;
        result.unwrap_or_else(|_| Err(self.create_timeout_error()))
    }

    /// Returns the result of a committed `height`.
    pub async fn get_result(&self, height: u64) -> Result<BlockResult, ClientError> {
        let request = proto::GetResultRequest {
            height,
            ..Default::default()
        };
        self.request_result(request, &mut None).await
    }

    /// Returns the last committed header. Unlike that of a status, a quorum has confirmed it.
    pub async fn get_committed_header(&self) -> Result<Header, ClientError> {
        let result = match self.get_result(u64::MAX).await {
            Err(ClientError::Api(ApiError::NotCommitted {
                committed_height, ..
            })) => self.get_result(committed_height).await,
            result => result,
        };
        Ok(result?.header)
    }

    /// Waits until `height` is committed, and returns its result.
    pub async fn wait_for_result(&self, height: u64) -> Result<BlockResult, ClientError> {
        let request = proto::GetResultRequest {
            height,
            is_waiting: true,
            ..Default::default()
        };
        self.request_result(request, &mut None).await
    }

    /// Yields every committed result from `start_height` on, across failovers. An error, such as a
    /// timeout while no block commits, skips no height: poll again to keep waiting. A height whose
    /// receipts are gone is [`ApiError::NotRetained`]; [`Self::wait_for_result`] returns its header.
    /// If a rival has replaced a yielded block after a data loss, the error is
    /// [`ApiError::UnknownVersion`], with the last yielded version.
    pub fn stream_results(
        &self,
        start_height: u64,
    ) -> impl Stream<Item = Result<BlockResult, ClientError>> + use<> {
        stream::unfold(
            (
                self.clone(),
                start_height,
                None::<StateVersion>,
                None,
                ReadAhead::default(),
            ),
            |(client, height, parent, mut source, mut read_ahead)| async move {
                let request = proto::GetResultRequest {
                    height,
                    is_waiting: true,
                    is_every_replica_required: true,
                    ..Default::default()
                };
                let result = match read_ahead.take_result().await {
                    Some(result) => Ok(result),
                    None => client.request_result(request, &mut source).await,
                };
                let result = match result {
                    Ok(BlockResult { header, .. })
                        if let Some(version) = parent
                            && version.derive_child(&header.block_hash) != header.version =>
                    {
                        Err(ApiError::UnknownVersion {
                            version,
                            has_final_rival: true,
                        }
                        .into())
                    }
                    Ok(result) if height > 0 && result.receipts.is_none() => {
                        Err(ApiError::NotRetained { height }.into())
                    }
                    result => result,
                };
                let start_call = |height| {
                    let request = proto::GetResultRequest {
                        height,
                        is_waiting: false,
                        ..request
                    };
                    let client = client.clone();
                    Some(start_task(async move {
                        client.request_result(request, &mut { source }).await.ok()
                    }))
                };
                match result {
                    Ok(_) => read_ahead.start_calls(height, start_call),
                    Err(_) => read_ahead = ReadAhead::default(),
                }
                let next_height = height.saturating_add(result.is_ok().into());
                let parent = result.as_ref().map_or(parent, |it| Some(it.header.version));
                Some((result, (client, next_height, parent, source, read_ahead)))
            },
        )
    }

    /// Returns the records of `keys` at a retained `height`, after verifying each proof against
    /// the returned header. Without `height` it reads the latest committed version, which is never
    /// below [`Self::get_acknowledged_height`]; a cluster below that gives [`ApiError::BehindClient`].
    pub async fn get_records(
        &self,
        keys: &[Key],
        height: Option<u64>,
    ) -> Result<(Header, Vec<Record>), ClientError> {
        let request = &proto::GetRecordsRequest {
            keys: keys.iter().map(|key| key.0.to_vec().into()).collect(),
            height,
        };
        let min_height = height.map_or(self.get_acknowledged_height(), |_| 0);
        let response = self.call_leader(|mut coordinator| async move {
            let response = coordinator.get_records(request.clone()).await?;
            let header = response.get_ref().header.as_ref();
            let answer_height = header.and_then(|it| Some(it.version.as_ref()?.height));
            check_answer_height(coordinator, response, answer_height, min_height).await
        });
        let response = response.await??;
        let header = parse_response::<proto::Header, Header>(response.header)?;
        check_height(&header, height.unwrap_or(header.version.height))?;
        let records: Vec<Record> =
            (response.records.into_iter().map(parse_response)).collect::<Result<_, _>>()?;
        if !records.iter().map(|record| &record.key).eq(keys) {
            let message = "the returned keys differ from the requested keys";
            return Err(ClientError::InvalidResponse(message.into()));
        }
        (records.iter()).try_for_each(|record| verify_record(&header, record))?;
        self.acknowledge_height(header.version.height);
        Ok((header, records))
    }
}
