//! Reads of a preloaded batch's values before its block is ordered. They belong to no attempt.

use kiroa_types::{Hash, KeyList, StateVersion};
use serde::{Deserialize, Serialize};

use crate::{LiveAttempt, LiveAttempts};

/// A version that the leader of an epoch has announced as committed.
///
/// It determines the value of every key, because an epoch has one outcome for each version. The
/// version alone does not: another epoch may execute its block with another build.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReadPoint {
    /// The leader's epoch.
    pub epoch: u64,
    /// The version.
    pub version: StateVersion,
}

impl ReadPoint {
    /// Returns the commit watermark of `live_attempts`.
    pub fn from_watermark(live_attempts: &LiveAttempts) -> Self {
        Self {
            epoch: live_attempts.epoch,
            version: live_attempts.get_committed_version(),
        }
    }

    /// Returns whether the slices of `live` must read exactly the values at this point (P2).
    pub fn is_read_by(&self, live: &LiveAttempt) -> bool {
        (self.epoch, self.version) == (live.attempt.epoch, live.read_version)
    }
}

/// Identifies an early read, together with the replica's partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EarlyReadId {
    /// Where to read.
    pub point: ReadPoint,
    /// The batch, which determines the keys.
    pub run_digest: Hash,
}

/// The keys of an early read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EarlyReadKeys {
    /// Keys of the replica's partition.
    Listed(KeyList),
    /// The first keys of a [`Message::StoreKeys`](crate::Message::StoreKeys), which may arrive later.
    Stored {
        /// Digest of the stored keys.
        digest: Hash,
        /// The number of keys to read.
        read_count: u32,
    },
}

impl EarlyReadKeys {
    /// Returns the size of the listed keys.
    pub fn count_bytes(&self) -> usize {
        match self {
            Self::Listed(keys) => keys.as_bytes().len(),
            Self::Stored { .. } => 0,
        }
    }
}
