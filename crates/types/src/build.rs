//! The name of the executable that produces a block's output.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A digest of an executable. It displays as 16 hex digits.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct BuildId(pub u64);

impl BuildId {
    /// The build of a block that was logged by a release without build ids.
    pub const UNKNOWN: Self = Self(0);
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
