//! The protocol versions of this build. `docs/protocol.md` has the rules for adding one.
//!
//! The feature `next-protocol` builds a stand-in for the next release, against which rolling
//! upgrades are tested. It has version 8, with other frames and another directory format. It is off
//! because no release has that version. See `journal/rolling-upgrades.md`.

use std::ops::RangeInclusive;

/// The protocol version of a cluster whose `cluster.toml` names none.
pub const DEFAULT_PROTOCOL_VERSION: u16 = 6;

/// The latest version of what nodes send to each other and store. A new cluster uses it.
pub const PROTOCOL_VERSION: u16 = if cfg!(feature = "next-protocol") {
    8
} else {
    7
};

/// The versions that this build can use. It reads all of them at any time, and writes the one that
/// `cluster.toml` names.
pub const SUPPORTED_PROTOCOL_VERSIONS: RangeInclusive<u16> = 6..=PROTOCOL_VERSION;

/// Returns the format of the data directories of a cluster that uses `protocol_version`.
pub const fn get_directory_version(protocol_version: u16) -> u32 {
    match protocol_version {
        ..=6 => 4,
        8 if cfg!(feature = "next-protocol") => 6,
        _ => 5,
    }
}
