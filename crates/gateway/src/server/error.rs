//! Failed requests.

use std::io;

use axum::{
    Json,
    extract::rejection::{PathRejection, QueryRejection},
    http::{HeaderValue, StatusCode, header::RETRY_AFTER},
    response::{IntoResponse, Response},
};
use kiroa_sequencer::MempoolError;

use crate::{ErrorDetail, index::IndexError, messages::ErrorBody};

/// A parser's message can quote a whole request, and no budget covers the response of an error.
const MAX_MESSAGE_BYTES: usize = 4 << 10;

#[derive(Debug)]
pub(super) struct HttpError {
    status: StatusCode,
    detail: ErrorDetail,
}

impl HttpError {
    pub(super) fn new(status: StatusCode, code: &str, message: impl ToString) -> Self {
        let mut detail = ErrorDetail::new(code, message);
        if detail.message.len() > MAX_MESSAGE_BYTES {
            let length = detail.message.floor_char_boundary(MAX_MESSAGE_BYTES);
            detail.message = format!("{}...", &detail.message[..length]);
        }
        Self { status, detail }
    }

    pub(super) fn invalid_request(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_request", message)
    }

    pub(super) fn catching_up() -> Self {
        let message = "the index has not reached the height of the cluster and the block file yet";
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "catching_up", message)
    }

    fn storage_failure(cause: impl ToString) -> Self {
        tracing::error!(cause = cause.to_string(), "a request failed in storage");
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "storage_failure", cause)
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(ErrorBody { error: self.detail })).into_response();
        if let StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE = self.status {
            let headers = response.headers_mut();
            headers.insert(RETRY_AFTER, HeaderValue::from_static("1"));
        }
        response
    }
}

impl From<IndexError> for HttpError {
    fn from(cause: IndexError) -> Self {
        Self::storage_failure(cause)
    }
}

impl From<io::Error> for HttpError {
    fn from(cause: io::Error) -> Self {
        Self::storage_failure(cause)
    }
}

impl From<MempoolError> for HttpError {
    fn from(cause: MempoolError) -> Self {
        let code = match cause.is_cluster_unavailable() {
            true => "cluster_unavailable",
            false => "mempool_unavailable",
        };
        Self::new(StatusCode::SERVICE_UNAVAILABLE, code, cause)
    }
}

impl From<PathRejection> for HttpError {
    fn from(cause: PathRejection) -> Self {
        Self::invalid_request(cause.body_text())
    }
}

impl From<QueryRejection> for HttpError {
    fn from(cause: QueryRejection) -> Self {
        Self::invalid_request(cause.body_text())
    }
}
