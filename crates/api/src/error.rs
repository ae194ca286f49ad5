//! The representation of [`ApiError`] in gRPC statuses.

use kiroa_protocol::api::ApiError;
use prost::Message;
use serde_json::{Value, json};
use tonic::{Code, Status, metadata::MetadataValue};

use crate::proto;

/// The trailer that holds an encoded [`proto::Error`].
pub const ERROR_TRAILER: &str = "kiroa-error-bin";
/// The trailer that holds `true` or `false`.
pub const RETRYABLE_TRAILER: &str = "kiroa-retryable";

impl From<&ApiError> for proto::Error {
    fn from(error: &ApiError) -> Self {
        // Serde represents a variant as "kind" or as {"kind": fields}.
        let (kind, fields) = match json!(error) {
            Value::String(kind) => (kind, Value::Null),
            Value::Object(variant) => variant.into_iter().next().unwrap_or_default(),
            _ => unreachable!("an enum serializes as a string or an object"),
        };
        Self {
            kind,
            message: error.to_string(),
            is_retryable: error.is_retryable(),
            fields_json: fields.to_string(),
        }
    }
}

impl TryFrom<proto::Error> for ApiError {
    type Error = ApiError;

    fn try_from(error: proto::Error) -> Result<Self, ApiError> {
        serde_json::from_str(&error.fields_json)
            .and_then(|fields: Value| serde_json::from_value(json!({ &error.kind: fields })))
            .map_err(|cause| {
                ApiError::InvalidRequest(format!(
                    "cannot decode the error {:?}: {cause}",
                    error.message
                ))
            })
    }
}

fn get_code(error: &ApiError) -> Code {
    match error {
        ApiError::Busy { .. } => Code::ResourceExhausted,
        ApiError::Timeout => Code::DeadlineExceeded,
        ApiError::ConflictingBlock { .. } => Code::AlreadyExists,
        ApiError::StalePartition { .. }
        | ApiError::BehindClient { .. }
        | ApiError::Divergence { .. } => Code::DataLoss,
        ApiError::UnknownVersion { .. } => Code::NotFound,
        ApiError::Abandoned => Code::Aborted,
        ApiError::NotCommitted { .. } | ApiError::NotRetained { .. } => Code::OutOfRange,
        ApiError::InvalidRequest(_) => Code::InvalidArgument,
        _ if error.is_retryable() => Code::Unavailable,
        _ => Code::FailedPrecondition,
    }
}

/// Converts `error` to a gRPC status with both trailers.
pub fn encode_status(error: ApiError) -> Status {
    let mut status = Status::new(get_code(&error), error.to_string());
    let detail = proto::Error::from(&error);
    let is_retryable = if detail.is_retryable { "true" } else { "false" };
    let trailers = status.metadata_mut();
    trailers.insert(RETRYABLE_TRAILER, MetadataValue::from_static(is_retryable));
    trailers.insert_bin(
        ERROR_TRAILER,
        MetadataValue::from_bytes(&detail.encode_to_vec()),
    );
    status
}

/// Recovers the error that [`encode_status`] stored; `None` for any other status, such as a
/// connection failure.
pub fn decode_status(status: &Status) -> Option<ApiError> {
    let encoded = status.metadata().get_bin(ERROR_TRAILER)?.to_bytes().ok()?;
    proto::Error::decode(encoded).ok()?.try_into().ok()
}

#[cfg(test)]
mod tests {
    use kiroa_types::{Hash, NodeId};

    use super::*;

    #[test]
    fn errors_of_every_shape_round_trip_with_code_and_retryable_flag() {
        let conflict = ApiError::ConflictingBlock {
            height: u64::MAX,
            existing: Hash([1; 32]),
            submitted: Hash([2; 32]),
        };
        let stale = ApiError::StalePartition {
            node: NodeId::State {
                partition: 1,
                replica: 2,
            },
            height: 3,
            committed_height: 4,
        };
        let invalid = ApiError::InvalidRequest("größe".into());
        for (error, code, is_retryable) in [
            (ApiError::NotActive, Code::Unavailable, "true"),
            (conflict, Code::AlreadyExists, "false"),
            (stale, Code::DataLoss, "false"),
            (invalid, Code::InvalidArgument, "false"),
        ] {
            let status = encode_status(error.clone());
            assert_eq!(status.code(), code);
            let trailer = status.metadata().get(RETRYABLE_TRAILER).unwrap();
            assert_eq!(trailer, is_retryable);
            assert_eq!(decode_status(&status), Some(error));
        }
    }

    #[test]
    fn connection_failure_is_not_an_api_error() {
        assert_eq!(decode_status(&Status::unavailable("reset")), None);
    }
}
