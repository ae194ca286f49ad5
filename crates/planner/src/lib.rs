//! Order-preserving block planner.

use bytes::Bytes;

/// The execution programs of one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    /// One encoded program for each slice.
    pub programs: Vec<Bytes>,
    /// The highest round, which bounds the longest chain of dependency messages.
    pub hop_count: u8,
    /// Number of transactions that execute outside their home slice.
    pub relocated_count: u32,
}

/// A summary is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid summary of slice {slice}: {cause}")]
pub struct PlanError {
    /// Index of the slice.
    pub slice: u16,
    /// The violated rule.
    pub cause: &'static str,
}

/// Plans a block from the summaries of its slices, in block order.
pub fn plan_block(_summaries: &[Bytes], _max_hops: u8) -> Result<Plan, PlanError> {
    unimplemented!()
}
