//! The request header that names the caller's history (journal/histories-in-clients.md).

use kiroa_protocol::api::ApiError;
use kiroa_types::HistoryId;
use tonic::{
    Request, Status, codegen::http::HeaderMap, metadata::AsciiMetadataValue, service::Interceptor,
};

use crate::{TOLERANCE_HEADER, ToleranceBound};

/// The request header that holds a [`HistoryId`] in hex.
pub const HISTORY_HEADER: &str = "kiroa-history-id";

/// Adds [`HISTORY_HEADER`] to every request of a generated client.
#[derive(Clone, Debug)]
pub struct HistoryInterceptor {
    history_id: AsciiMetadataValue,
    tolerance_bound: Option<ToleranceBound>,
}

impl HistoryInterceptor {
    /// Returns the interceptor of a caller that follows `history_id`.
    pub fn new(history_id: HistoryId) -> Self {
        Self {
            history_id: history_id.to_string().parse().expect("hex is ASCII"),
            tolerance_bound: None,
        }
    }

    /// Also adds [`TOLERANCE_HEADER`], which only coordinators read.
    pub fn with_tolerance_bound(mut self, bound: ToleranceBound) -> Self {
        self.tolerance_bound = Some(bound);
        self
    }
}

impl Interceptor for HistoryInterceptor {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        let metadata = request.metadata_mut();
        metadata.insert(HISTORY_HEADER, self.history_id.clone());
        if let Some(bound) = self.tolerance_bound {
            metadata.insert(TOLERANCE_HEADER, bound.format_header());
        }
        Ok(request)
    }
}

/// Fails if `headers` name another history than `actual`.
pub fn check_history_header(headers: &HeaderMap, actual: HistoryId) -> Result<(), ApiError> {
    for value in headers.get_all(HISTORY_HEADER) {
        let expected = String::from_utf8_lossy(value.as_bytes())
            .parse()
            .map_err(|cause| ApiError::InvalidRequest(format!("{HISTORY_HEADER}: {cause}")))?;
        if expected != actual {
            return Err(ApiError::OtherHistory { expected, actual });
        }
    }
    Ok(())
}
