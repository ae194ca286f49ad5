//! Small files that are replaced atomically: `magic, version u32, postcard body, CRC-32`.

use serde::{Serialize, de::DeserializeOwned};

use crate::{
    StorageError,
    directory::{Directory, NamedFile},
    error::Result,
};

/// Appends the CRC-32 of `bytes` to them.
pub(crate) fn append_checksum(bytes: &mut Vec<u8>) {
    bytes.extend(crc32fast::hash(bytes).to_le_bytes());
}

/// Returns `bytes` without their last four, if those are the CRC-32 of the rest.
pub(crate) fn strip_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (crc32fast::hash(body) == u32::from_le_bytes(*checksum)).then_some(body)
}

/// Appends the postcard encoding of `value` to `bytes`.
pub(crate) fn append_encoding(value: &impl Serialize, bytes: &mut Vec<u8>) {
    postcard::to_io(value, bytes).expect("stored types have a postcard encoding");
}

/// Encodes `value` with a magic number, `version` and a checksum.
pub(crate) fn seal_value(magic: &[u8; 8], version: u32, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = [&magic[..], &version.to_le_bytes()].concat();
    append_encoding(value, &mut bytes);
    append_checksum(&mut bytes);
    bytes
}

/// Decodes the result of [`seal_value`], which was read from `file`. Every version up to
/// `max_version` must have the same body.
pub(crate) fn unseal_value<T: DeserializeOwned>(
    magic: &[u8; 8],
    max_version: u32,
    bytes: &[u8],
    file: &NamedFile,
) -> Result<T> {
    let (_, body) = unseal_body(magic, max_version, bytes, file)?;
    postcard::from_bytes(body).map_err(|error| file.report_damage(error))
}

/// Returns the version and the encoded value in the result of [`seal_value`].
fn unseal_body<'a>(
    magic: &[u8; 8],
    max_version: u32,
    bytes: &'a [u8],
    file: &NamedFile,
) -> Result<(u32, &'a [u8])> {
    let (version, body) = strip_checksum(bytes)
        .and_then(|rest| rest.strip_prefix(magic)?.split_first_chunk())
        .ok_or_else(|| file.report_damage("wrong checksum or magic number"))?;
    match u32::from_le_bytes(*version) {
        found if (1..=max_version).contains(&found) => Ok((found, body)),
        found => Err(StorageError::UnsupportedVersion {
            path: file.get_path(),
            expected: max_version,
            found,
        }),
    }
}

pub(crate) trait SealedFile: Serialize + DeserializeOwned {
    const NAME: &'static str;
    const MAGIC: &'static [u8; 8];
    /// The version that is written.
    const VERSION: u32 = 1;
    const MAX_VERSION: u32 = Self::VERSION;

    /// Decodes the `body` of a file of any version up to [`Self::MAX_VERSION`].
    fn decode_body(_version: u32, body: &[u8]) -> postcard::Result<Self> {
        postcard::from_bytes(body)
    }

    /// Returns the contents of the file.
    fn encode_file(&self) -> Vec<u8> {
        seal_value(Self::MAGIC, Self::VERSION, self)
    }

    /// Durably replaces the file. After a crash it is either the old or the new one.
    fn write_to(&self, directory: &Directory) -> Result<()> {
        directory.replace_file(Self::NAME, &self.encode_file())
    }

    /// Replaces the existing file, unless it holds this value in the current version.
    fn update_in(&self, directory: &Directory) -> Result<()> {
        let stored_bytes = directory.open_file(Self::NAME)?.read_all()?;
        if stored_bytes == self.encode_file() {
            return Ok(());
        }
        self.write_to(directory)
    }

    /// Returns the version of the existing file.
    fn read_version(directory: &Directory) -> Result<u32> {
        let file = directory.open_file(Self::NAME)?;
        Ok(unseal_body(Self::MAGIC, Self::MAX_VERSION, &file.read_all()?, &file)?.0)
    }

    /// Returns `None` if the file does not exist.
    fn read_from(directory: &Directory) -> Result<Option<Self>> {
        if !directory.contains_file(Self::NAME)? {
            return Ok(None);
        }
        let file = directory.open_file(Self::NAME)?;
        let bytes = file.read_all()?;
        let (version, body) = unseal_body(Self::MAGIC, Self::MAX_VERSION, &bytes, &file)?;
        let value = Self::decode_body(version, body).map_err(|error| file.report_damage(error))?;
        Ok(Some(value))
    }
}
