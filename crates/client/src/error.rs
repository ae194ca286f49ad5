//! The errors of the client.

use std::{error::Error, time::Duration};

use kiroa_protocol::api::ApiError;
use kiroa_types::{Key, NodeId};
use tonic::{Code, Status};

/// The reason that a client operation failed. A failed submission may still commit later.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The cluster directory or its credentials cannot be used.
    #[error(transparent)]
    Configuration(#[from] kiroa_config::ConfigError),
    /// The cluster refused the request.
    #[error(transparent)]
    Api(#[from] ApiError),
    /// A call failed without a typed error: a connection, TLS or permission failure.
    #[error("call to {node} failed: {detail}")]
    Call {
        /// The called node.
        node: NodeId,
        /// The gRPC status code.
        code: Code,
        /// The status message and its root cause.
        detail: String,
    },
    /// No attempt succeeded within [`ClientOptions::timeout`](crate::ClientOptions::timeout).
    #[error("no answer from the cluster within {timeout:?}; last cause: {last_cause}")]
    Timeout {
        /// The timeout that expired.
        timeout: Duration,
        /// Why the last attempt failed.
        last_cause: String,
    },
    /// A response is malformed or does not match its request.
    #[error("invalid response: {0}")]
    InvalidResponse(String),
    /// A proof does not lead to the state root.
    #[error("the proof of key {key} is invalid: {cause}")]
    InvalidProof {
        /// The queried key.
        key: Key,
        /// The violated rule.
        cause: kiroa_trie::ProofError,
    },
}

impl ClientError {
    /// Converts the status of a failed call to `node`.
    pub fn from_status(node: NodeId, status: &Status) -> Self {
        if let Some(error) = kiroa_api::decode_status(status) {
            return Self::Api(error);
        }
        let root_cause = std::iter::successors(status.source(), |&cause| cause.source()).last();
        Self::Call {
            node,
            code: status.code(),
            detail: match root_cause {
                Some(cause) => cause.to_string(),
                None => status.message().to_owned(),
            },
        }
    }

    /// Returns whether the client's credentials do not permit the call.
    pub fn is_permission_denied(&self) -> bool {
        matches!(
            self,
            Self::Call {
                code: Code::PermissionDenied | Code::Unauthenticated,
                ..
            }
        )
    }

    /// Returns whether a recovery or restore separates the client from a node or from its directory.
    pub fn is_other_history(&self) -> bool {
        matches!(self, Self::Api(ApiError::OtherHistory { .. }))
    }

    /// Returns whether the same request can succeed later without an operator.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Api(error) => error.is_retryable(),
            // These are the codes that tonic gives to broken connections and streams.
            Self::Call { code, .. } => matches!(
                code,
                Code::Unavailable
                    | Code::Unknown
                    | Code::Cancelled
                    | Code::Internal
                    | Code::DeadlineExceeded
                    | Code::ResourceExhausted
            ),
            Self::Timeout { .. } => true,
            _ => false,
        }
    }
}

/// Converts a required response message to its domain type.
pub(crate) fn parse_response<M, T: TryFrom<M, Error = ApiError>>(
    message: impl Into<Option<M>>,
) -> Result<T, ClientError> {
    kiroa_api::parse_required("a response field", message.into())
        .map_err(|cause| ClientError::InvalidResponse(cause.to_string()))
}
