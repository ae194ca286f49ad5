//! The name of the executable that produces a block's output.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Hash, Rules};

/// A digest of an executable and of its rules schedule. It displays as 16 hex digits.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct BuildId(pub u64);

impl BuildId {
    /// The build of a block that was logged by a release without build ids.
    pub const UNKNOWN: Self = Self(0);

    /// Returns the build of the executable `self` when it runs with `rules`. Declared keys and
    /// verdicts may depend on every entry of a schedule, also on one above the block's height, so
    /// processes with different schedules cannot share an attempt (P1).
    #[must_use]
    pub fn bind_rules(self, rules: &Rules) -> Self {
        if *rules == Rules::default() {
            return self;
        }
        let digest = Hash::digest_parts(&[&self.0.to_le_bytes(), rules.to_string().as_bytes()]);
        Self(digest.get_prefix().max(1))
    }
}

impl fmt::Display for BuildId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{:016x}", self.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn build_id_displays_as_16_hex_digits() {
        assert_eq!(BuildId(0xab).to_string(), "00000000000000ab");
    }
}
