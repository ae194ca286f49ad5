//! The request header that names the caller's history (journal/histories-in-clients.md).

use kiroa_protocol::api::ApiError;
use kiroa_types::HistoryId;
use tonic::{
    Request, Status, codegen::http::HeaderMap, metadata::AsciiMetadataValue, service::Interceptor,
};

/// The request header that holds a [`HistoryId`] in hex.
pub const HISTORY_HEADER: &str = "kiroa-history-id";

/// Adds [`HISTORY_HEADER`] to every request of a generated client.
#[derive(Clone, Debug)]
pub struct HistoryInterceptor(AsciiMetadataValue);

impl HistoryInterceptor {
    /// Returns the interceptor of a caller that follows `history_id`.
    pub fn new(history_id: HistoryId) -> Self {
        Self(history_id.to_string().parse().expect("hex is ASCII"))
    }
}

impl Interceptor for HistoryInterceptor {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        request
            .metadata_mut()
            .insert(HISTORY_HEADER, self.0.clone());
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
