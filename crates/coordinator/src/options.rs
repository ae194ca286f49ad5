//! Tuning parameters.

use std::time::Duration;

/// Tuning parameters of a [`Coordinator`](crate::Coordinator). None of them affects results.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CoordinatorOptions {
    /// Number of final blocks that execute at once. Proposals are not counted.
    pub pipeline_depth: usize,
    /// A block is spread over fewer shards if its slices would be smaller than this.
    pub min_slice_transactions: usize,
    /// Whether the slices of a large block go to the shards while the rest is still arriving.
    pub is_forwarding_enabled: bool,
    /// Bound on the chain of dependency messages within a block.
    pub max_hops: u8,
    /// A request that is still pending after this long gets a retryable error.
    pub request_timeout: Duration,
    /// Lower bound of the adaptive timeout after which an attempt without progress is retried.
    pub min_attempt_timeout: Duration,
}

impl Default for CoordinatorOptions {
    fn default() -> Self {
        Self {
            pipeline_depth: 8,
            min_slice_transactions: 256,
            is_forwarding_enabled: true,
            max_hops: 1,
            request_timeout: Duration::from_secs(5),
            min_attempt_timeout: Duration::from_millis(120),
        }
    }
}
