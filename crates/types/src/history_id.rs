//! The name of one sequence of commits.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Hash, ParseHashError};

/// Names a history, within which no commit is ever revoked. Each recovery and restore draws a random
/// one. It does not implement `Ord`, because histories are never ranked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct HistoryId(pub Hash);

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
