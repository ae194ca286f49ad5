//! The identity of the running executable.

use std::{fs::File, io, sync::OnceLock};

use kiroa_types::{BuildId, Hash, Runtime, SUPPORTED_PROTOCOL_VERSIONS};

/// Opens the running executable even after its file was replaced or removed.
pub(crate) const EXECUTABLE_PATH: &str = "/proc/self/exe";

/// Returns the digest of the running executable, which is never [`BuildId::UNKNOWN`]. The first
/// call reads the whole file, and fails if it is not readable.
pub fn get_build_id() -> io::Result<BuildId> {
    static BUILD_ID: OnceLock<BuildId> = OnceLock::new();
    if let Some(&build) = BUILD_ID.get() {
        return Ok(build);
    }
    let digest = hash_executable().map_err(|error| {
        let message = format!("cannot read {EXECUTABLE_PATH} to compute the build id: {error}");
        io::Error::new(error.kind(), message)
    })?;
    Ok(*BUILD_ID.get_or_init(|| BuildId(digest.get_prefix().max(1))))
}

/// Lists the versions of this program, as the labels of `kiroa_build_info`. The rules have the form
/// `1,2@1000` if version 2 begins at height 1000.
pub fn list_versions(runtime: &dyn Runtime) -> io::Result<Vec<(&'static str, String)>> {
    Ok(vec![
        ("release", env!("CARGO_PKG_VERSION").to_owned()),
        ("build", get_build_id()?.to_string()),
        ("protocol", kiroa_types::PROTOCOL_VERSION.to_string()),
        ("storage", kiroa_storage::DIRECTORY_VERSION.to_string()),
        ("runtime", runtime.name().to_owned()),
        ("rules", runtime.get_rules().to_string()),
    ])
}

/// `cluster.toml` names a protocol version that this build does not have.
#[derive(Debug, thiserror::Error)]
#[error(
    "cluster.toml has protocol {0}, but this build supports {min} to {max}; {advice}",
    min = SUPPORTED_PROTOCOL_VERSIONS.start(),
    max = SUPPORTED_PROTOCOL_VERSIONS.end(),
    advice = match *.0 > kiroa_types::PROTOCOL_VERSION {
        true => "the upgrade was finalized, so install the later build",
        false => "upgrade one release at a time, and finalize each",
    }
)]
pub struct UnsupportedProtocol(pub u16);

pub(crate) fn check_protocol_version(protocol_version: u16) -> Result<(), UnsupportedProtocol> {
    match SUPPORTED_PROTOCOL_VERSIONS.contains(&protocol_version) {
        true => Ok(()),
        false => Err(UnsupportedProtocol(protocol_version)),
    }
}

fn hash_executable() -> io::Result<Hash> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(File::open(EXECUTABLE_PATH)?)?;
    Ok(Hash(hasher.finalize().into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn build_id_is_the_prefix_of_the_digest_of_the_executable() {
        let bytes = std::fs::read(std::env::current_exe().unwrap()).unwrap();
        assert_eq!(get_build_id().unwrap().0, Hash::digest(&bytes).get_prefix());
    }
}
