//! The name of one sequence of commits.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Hash, ParseHashError};

/// Names a history, within which no commit is ever revoked. Each recovery and restore draws a random
/// one. It does not implement `Ord`, because histories are never ranked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct HistoryId(pub Hash);

/// The length of the prefix of an id that names its parent.
const PARENT_DIGEST_BYTES: usize = 16;

impl HistoryId {
    /// Returns the id of a recovery of this history.
    pub fn derive_child(self, random_bytes: [u8; 16]) -> Self {
        let mut child = Hash::digest(&self.0.0);
        child.0[PARENT_DIGEST_BYTES..].copy_from_slice(&random_bytes);
        Self(child)
    }

    /// Returns whether a recovery of `parent` drew this id. Until that recovery is published, its
    /// replicas have this id on their disks and `parent` in their `cluster.toml`.
    pub fn is_child_of(self, parent: Self) -> bool {
        self.0.0[..PARENT_DIGEST_BYTES] == Hash::digest(&parent.0.0).0[..PARENT_DIGEST_BYTES]
    }
}

impl fmt::Display for HistoryId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for HistoryId {
    type Err = ParseHashError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn id_is_a_child_only_of_the_history_that_derived_it() {
        let parent = HistoryId(Hash::ZERO);
        let [child, sibling] = [1, 2].map(|byte| parent.derive_child([byte; 16]));
        assert!(child != sibling && child.is_child_of(parent) && sibling.is_child_of(parent));
        assert!(!child.is_child_of(sibling) && !child.is_child_of(child));
        assert!(!parent.is_child_of(child));
        assert!(!child.derive_child([1; 16]).is_child_of(parent));
    }
}
