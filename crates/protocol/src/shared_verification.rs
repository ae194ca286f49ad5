//! The messages by which idle shards verify a part of a batch that delays its block.

use bytes::Bytes;
use kiroa_types::Hash;
use serde::{Deserialize, Serialize};

/// One step between a host of a slice and a host of another, its helper.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VerificationStep {
    /// To every possible helper: the slice has many unverified chunks.
    Request,
    /// From a helper whose own slices are verified.
    Offer,
    /// To a helper that has sent an offer.
    Chunk {
        /// Index of the chunk in the sender's division of the slice.
        index: u16,
        /// Its transactions, encoded as a batch.
        batch: Bytes,
    },
    /// The reply to [`Self::Chunk`].
    Verdicts {
        /// Index of the chunk.
        index: u16,
        /// Digest of its `batch`. A restarted host can divide the slice otherwise.
        digest: Hash,
        /// One for each transaction.
        verdicts: Vec<bool>,
    },
}

impl VerificationStep {
    /// Returns the metric label, and the index that tells two steps of that kind apart.
    pub(crate) fn describe_identity(&self) -> (&'static str, u16) {
        match *self {
            Self::Request => ("verification_request", 0),
            Self::Offer => ("verification_offer", 0),
            Self::Chunk { index, .. } => ("verification_chunk", index),
            Self::Verdicts { index, .. } => ("verdicts", index),
        }
    }

    pub(crate) fn estimate_bytes(&self) -> usize {
        match self {
            Self::Request | Self::Offer => 0,
            Self::Chunk { batch, .. } => batch.len(),
            Self::Verdicts { verdicts, .. } => verdicts.len(),
        }
    }
}
