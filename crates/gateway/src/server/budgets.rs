//! The memory and the work that concurrent requests share (journal/f148-gateway-bounds.md).

use std::time::Duration;

use axum::{
    http::{StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use serde::Serialize;
use tokio::{sync::OwnedSemaphorePermit, time::timeout};

use super::HttpError;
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
    pub(super) bodies: RequestBudget,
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
