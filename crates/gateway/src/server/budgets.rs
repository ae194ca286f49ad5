//! The memory and the work that concurrent requests share (journal/f148-gateway-bounds.md).

use std::time::Duration;

use axum::{
    body::{Body, HttpBody},
    http::{StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::StreamExt;
use serde::Serialize;
use tokio::{sync::OwnedSemaphorePermit, time::timeout};

use super::{HttpError, limits::MAX_BODY_BYTES};
use crate::budget::Budget;

const SHARED_BYTES: u32 = 256 << 20;
const CONNECTION_BYTES: usize = 64 << 10;
/// Four full submissions, which keep the mempool and the cores busy.
const SHARED_TRANSACTION_COUNT: u32 = 16_384;
const CONNECTION_TRANSACTION_COUNT: usize = 16;
/// Far below the timeout of a request, so that the head of a queue still has time for its work.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(4);

/// Each connection has `connection_amount` of its own, so small requests never wait for large ones.
pub(super) struct RequestBudget {
    shared: Budget,
    connection_amount: usize,
    subject: &'static str,
}

impl RequestBudget {
    pub(super) async fn reserve(&self, amount: usize) -> Result<OwnedSemaphorePermit, HttpError> {
        let shared_amount = amount.saturating_sub(self.connection_amount);
        let permit = timeout(QUEUE_TIMEOUT, self.shared.reserve(shared_amount)).await;
        permit.map_err(|_| {
            let subject = self.subject;
            let message = format!("the request waited {QUEUE_TIMEOUT:?} behind other {subject}");
            HttpError::new(StatusCode::SERVICE_UNAVAILABLE, "timeout", message)
        })
    }
}

/// A request that holds one budget waits only for later ones, so no wait is circular.
pub(super) struct Budgets {
    /// The bytes of bodies, until they are parsed and have `submissions`.
    bodies: RequestBudget,
    /// The bytes of submissions, until their responses are written.
    pub(super) submissions: RequestBudget,
    /// The transactions in calls to the mempool.
    pub(super) admissions: RequestBudget,
    /// The transactions that are being looked up in the databases.
    pub(super) lookups: RequestBudget,
    /// The bytes of pages and receipt trees, until their responses are written.
    pub(super) reads: RequestBudget,
}

impl Budgets {
    pub(super) fn new() -> Self {
        let bound_bytes = |subject| RequestBudget {
            shared: Budget::new(SHARED_BYTES),
            connection_amount: CONNECTION_BYTES,
            subject,
        };
        let bound_transactions = |subject| RequestBudget {
            shared: Budget::new(SHARED_TRANSACTION_COUNT),
            connection_amount: CONNECTION_TRANSACTION_COUNT,
            subject,
        };
        Self {
            bodies: bound_bytes("large request bodies"),
            submissions: bound_bytes("large submissions"),
            admissions: bound_transactions("calls to the mempool"),
            lookups: bound_transactions("look-ups in the index"),
            reads: bound_bytes("large pages and proofs"),
        }
    }

    /// Reads `body` into one buffer, because a list of small chunks would take many times their
    /// size. Its whole length is reserved once it has filled the connection's own memory.
    pub(super) async fn read_body(
        &self,
        body: Body,
    ) -> Result<(Vec<u8>, Option<OwnedSemaphorePermit>), HttpError> {
        let declared_length = body.size_hint().upper().unwrap_or(u64::MAX);
        let max_length = declared_length.min(MAX_BODY_BYTES as u64) as usize;
        let mut bytes = Vec::with_capacity(max_length.min(CONNECTION_BYTES));
        let (mut chunks, mut permit) = (body.into_data_stream(), None);
        while let Some(chunk) = chunks.next().await {
            let report_cause =
                |it| HttpError::invalid_request(format!("cannot read the body: {it}"));
            let chunk = chunk.map_err(report_cause)?;
            let length = bytes.len() + chunk.len();
            if length > MAX_BODY_BYTES {
                let message = format!("the body is above the limit of {MAX_BODY_BYTES} bytes");
                return Err(HttpError::new(
                    StatusCode::PAYLOAD_TOO_LARGE,
                    "request_too_large",
                    message,
                ));
            }
            if length > CONNECTION_BYTES && permit.is_none() {
                permit = Some(self.bodies.reserve(max_length).await?);
                bytes.reserve_exact(max_length - bytes.len());
            }
            bytes.extend_from_slice(&chunk);
        }
        Ok((bytes, permit))
    }
}

struct ReservedBody {
    bytes: Box<[u8]>,
    _permit: Option<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for ReservedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Encodes `value` as JSON. The body keeps its own size of `permit` until it is written.
pub(super) fn encode_response(value: impl Serialize, mut permit: OwnedSemaphorePermit) -> Response {
    let bytes = serde_json::to_vec(&value).expect("every message is valid JSON");
    let body = ReservedBody {
        _permit: permit.split(bytes.len().min(permit.num_permits())),
        bytes: bytes.into(),
    };
    let headers = [(CONTENT_TYPE, "application/json")];
    (headers, Bytes::from_owner(body)).into_response()
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use futures::stream;

    use super::*;

    /// Returns a body of `chunk_count` KiB without a declared length.
    fn create_chunked_body(chunk_count: usize) -> Body {
        let chunks = stream::repeat(Ok::<_, Infallible>(Bytes::from(vec![7; 1024])));
        Body::from_stream(chunks.take(chunk_count))
    }

    #[tokio::test(start_paused = true)]
    async fn only_large_bodies_wait_for_a_full_budget() {
        let budgets = Budgets::new();
        let permit = budgets.bodies.reserve(usize::MAX).await.unwrap();
        let (bytes, _) = budgets.read_body(create_chunked_body(64)).await.unwrap();
        assert_eq!(bytes, [7; CONNECTION_BYTES]);
        let error = budgets
            .read_body(create_chunked_body(65))
            .await
            .unwrap_err();
        assert_eq!(error.into_response().status(), 503);
        drop(permit);
        let (bytes, permit) = budgets.read_body(create_chunked_body(2048)).await.unwrap();
        assert_eq!(
            (bytes.len(), bytes.capacity()),
            (MAX_BODY_BYTES, MAX_BODY_BYTES)
        );
        assert_eq!(
            permit.unwrap().num_permits(),
            MAX_BODY_BYTES - CONNECTION_BYTES
        );
        let error = budgets
            .read_body(create_chunked_body(2049))
            .await
            .unwrap_err();
        assert_eq!(error.into_response().status(), 413);
    }
}
