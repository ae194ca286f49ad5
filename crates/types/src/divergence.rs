//! The evidence that stops a chain.

use serde::{Deserialize, Serialize};

/// Two executions or two replicas gave different results for one block. No block from `height` on
/// may commit in this cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Divergence {
    /// Height of that block.
    pub height: u64,
    /// The results that differ.
    pub detail: String,
}

impl Divergence {
    /// Returns whether it stops the chain at a lower height than `known`, if that exists.
    pub fn precedes(&self, known: Option<&Self>) -> bool {
        known.is_none_or(|known| self.height < known.height)
    }
}
