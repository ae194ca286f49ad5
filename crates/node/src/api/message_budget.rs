//! Bounds on the memory of large request messages that the machine does not yet have.
//!
//! A message above a bound is refused at once. If it waited, its bytes would fill the HTTP/2
//! connection window that the admitted messages need.

use std::sync::Arc;

use axum::{body::Body, extract::Request};
use futures::StreamExt;
use kiroa_api::MAX_MESSAGE_BYTES;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::Status;

use super::{admission::take_permits, body_limits::RUN_PATHS, request_body::HEADER_BYTES};

const MAX_BUFFERED_BYTES: usize = 1 << 30;

/// Up to [`MAX_BUFFERED_BYTES`] of request buffers. Blocks and runs have separate budgets, because
/// a block may wait for a run.
#[derive(Clone)]
pub(super) struct MessageBudget(Arc<Semaphore>);

impl Default for MessageBudget {
    fn default() -> Self {
        Self(Semaphore::new(MAX_BUFFERED_BYTES).into())
    }
}

impl MessageBudget {
    /// Reserves `byte_count` bytes until the result is dropped, or fails at once with `Busy`.
    pub(super) fn reserve_bytes(&self, byte_count: usize) -> Result<OwnedSemaphorePermit, Status> {
        take_permits(&self.0, byte_count, MAX_BUFFERED_BYTES, "request bytes")
    }

    /// Makes a request that carries a run or a batch reserve its declared length before tonic
    /// allocates it. The bytes stay reserved until the request and the second result are dropped.
    pub(super) fn limit_run(&self, request: Request) -> (Request, Option<impl Send + use<>>) {
        if !RUN_PATHS.contains(&request.uri().path()) {
            return (request, None);
        }
        let reservation = Arc::new(Mutex::new(None));
        let (budget, permit) = (self.clone(), reservation.clone());
        let (mut header, mut received_bytes) = (Vec::new(), 0);
        let check_chunk = move |chunk: Result<bytes::Bytes, axum::Error>| {
            let chunk = chunk.map_err(|error| Status::from_error(error.into_inner()))?;
            header.extend(chunk.iter().take(HEADER_BYTES - header.len()));
            received_bytes += chunk.len();
            let Some(&length) = header.get(1..).and_then(|rest| rest.first_chunk()) else {
                return Ok(chunk);
            };
            let declared_bytes = u32::from_be_bytes(length) as usize;
            if received_bytes > HEADER_BYTES + declared_bytes {
                return Err(Status::internal("the request has more than one message"));
            }
            // tonic refuses a message above the limit without allocating it.
            let mut permit = permit.lock();
            if permit.is_none() && declared_bytes <= MAX_MESSAGE_BYTES {
                *permit = Some(budget.reserve_bytes(declared_bytes)?);
            }
            Ok(chunk)
        };
        let limit_body = |body: Body| Body::from_stream(body.into_data_stream().map(check_chunk));
        (request.map(limit_body), Some(reservation))
    }
}
