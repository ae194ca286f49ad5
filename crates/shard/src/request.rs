//! The requests that a shard accepts from clients.

use bytes::Bytes;
use kiroa_types::{BlockError, Hash};

/// A client request to a shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ShardRequest {
    /// Store and verify an encoded batch ahead of ordering. Repeating it is harmless.
    PreloadBatch(Bytes),
}

/// The answer to a [`ShardRequest`].
pub type ShardResponse = Result<PreloadedBatch, PreloadError>;

/// A batch that the shard stores until it is evicted or the shard restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PreloadedBatch {
    /// Digest of the encoded batch.
    pub digest: Hash,
    /// Number of transactions in it.
    pub transaction_count: u32,
}

/// The reason that a batch is not stored.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PreloadError {
    /// The batch is misframed or above a block limit.
    #[error("invalid batch: {0}")]
    InvalidBatch(#[from] BlockError),
    /// The batch alone exceeds `max_preloaded_bytes`.
    #[error("the batch needs {byte_count} bytes, above max_preloaded_bytes of {limit}")]
    TooLarge {
        /// Memory that the batch needs.
        byte_count: usize,
        /// The configured bound.
        limit: usize,
    },
    /// Too much work awaits hashing or verification. The same request can succeed later.
    #[error("the limit of {limit} pending {unit} is reached")]
    Busy {
        /// `batch bytes` or `verification jobs`.
        unit: &'static str,
        /// The bound.
        limit: usize,
    },
}
