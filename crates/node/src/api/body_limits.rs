//! The size limit and the idle timeout of a request's body.
//!
//! tonic has one size limit for a whole service and no timeout for reading, and prost allocates up
//! to 24 bytes for each byte of a repeated field before any count is checked.

use std::time::Duration;

use axum::{
    body::{Body, BodyDataStream},
    extract::Request,
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use kiroa_api::encode_status;
use kiroa_protocol::api::ApiError;
use tonic::Status;

/// Bound on a request without transactions. The largest one, `GetRecords`, has 35 KB.
pub(super) const MAX_SMALL_REQUEST_BYTES: usize = 256 << 10;
/// An incomplete request message fails after this long without a byte.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The only call whose client may pause for any time between two messages.
const STREAM_PATH: &str = "/kiroa.v1.Coordinator/SubmitBlocks";
/// The other calls that carry transactions. Their services limit their size.
const LARGE_REQUEST_PATHS: [&str; 4] = [
    "/kiroa.v1.Coordinator/Speculate",
    RUN_PATHS[0],
    RUN_PATHS[1],
    RUN_PATHS[2],
];
/// The calls that carry a run or a batch.
pub(super) const RUN_PATHS: [&str; 3] = [
    "/kiroa.v1.Coordinator/ForwardRun",
    "/kiroa.v1.Shard/PreloadBatch",
    "/kiroa.v1.Shard/UploadRun",
];

/// Returns the next chunk of a body; `None` at its end.
pub(super) async fn read_chunk(chunks: &mut BodyDataStream) -> Result<Option<Bytes>, Status> {
    (chunks.next().await.transpose()).map_err(|error| Status::from_error(error.into_inner()))
}

/// Fails `read` if it takes longer than [`IDLE_TIMEOUT`].
pub(super) async fn limit_idle_time<T>(
    read: impl Future<Output = Result<T, Status>>,
) -> Result<T, Status> {
    tokio::time::timeout(IDLE_TIMEOUT, read)
        .await
        .map_err(|_| {
            let message =
                format!("the request is incomplete, and no byte arrived for {IDLE_TIMEOUT:?}");
            Status::deadline_exceeded(message)
        })?
}

/// Applies the limits of its path to the body of `request`.
pub(super) fn limit_body(request: Request) -> Request {
    let limit = match request.uri().path() {
        STREAM_PATH => return request,
        path if LARGE_REQUEST_PATHS.contains(&path) => usize::MAX,
        _ => MAX_SMALL_REQUEST_BYTES,
    };
    let read_next = move |(mut chunks, byte_count): (BodyDataStream, usize)| async move {
        match limit_idle_time(read_chunk(&mut chunks)).await? {
            Some(chunk) if chunk.len() > limit - byte_count => {
                let message = format!("the request is above the limit of {limit} bytes");
                Err(encode_status(ApiError::InvalidRequest(message)))
            }
            chunk => Ok(chunk.map(|chunk| {
                let state = (chunks, byte_count + chunk.len());
                (chunk, state)
            })),
        }
    };
    request
        .map(|body| Body::from_stream(stream::try_unfold((body.into_data_stream(), 0), read_next)))
}

#[cfg(test)]
mod tests {
    use tonic::Code;

    use super::*;

    const QUERY_PATH: &str = "/kiroa.v1.State/GetChanges";

    async fn read_body(path: &str, body: Body) -> Result<usize, Code> {
        let request = Request::builder().uri(path).body(body).unwrap();
        let chunks = &mut limit_body(request).into_body().into_data_stream();
        let mut byte_count = 0;
        while let Some(chunk) = read_chunk(chunks).await.map_err(|status| status.code())? {
            byte_count += chunk.len();
        }
        Ok(byte_count)
    }

    #[tokio::test]
    async fn p5_only_a_request_with_transactions_may_be_large() {
        let limit = MAX_SMALL_REQUEST_BYTES;
        for (path, byte_count, expected) in [
            (QUERY_PATH, limit, Ok(limit)),
            (QUERY_PATH, limit + 1, Err(Code::InvalidArgument)),
            (LARGE_REQUEST_PATHS[0], limit + 1, Ok(limit + 1)),
        ] {
            assert_eq!(read_body(path, vec![0; byte_count].into()).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn p5_stalled_request_fails_but_a_block_stream_may_be_idle() {
        let read_stalled = |path| {
            let body = Body::from_stream(stream::pending::<Result<Bytes, Status>>());
            tokio::time::timeout(2 * IDLE_TIMEOUT, read_body(path, body))
        };
        for path in [QUERY_PATH, LARGE_REQUEST_PATHS[0]] {
            assert_eq!(read_stalled(path).await, Ok(Err(Code::DeadlineExceeded)));
        }
        assert!(read_stalled(STREAM_PATH).await.is_err());
    }
}
