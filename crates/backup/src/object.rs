//! The encoding of every object: a checked index, and chunks that can be read and checked alone.
//!
//! ```text
//! "KIROABAK", version u32, index_length u32, checksum u64, postcard Index, chunk...
//! ```
//!
//! The checksum covers the version, the length and the index.

use std::ops::Range;

use bytes::Bytes;
use kiroa_types::{Hash, HistoryId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{BackupError, error::Result};

const MAGIC: &[u8; 8] = b"KIROABAK";
const FORMAT_VERSION: u32 = 1;
/// Size of what precedes the index.
pub(crate) const PREFIX_BYTES: usize = 24;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct ChunkEntry {
    length: u32,
    checksum: u64,
}

#[derive(Serialize, Deserialize)]
struct Index<T> {
    history_id: HistoryId,
    /// An object that was copied over another one has the wrong name.
    name: String,
    chunks: Vec<ChunkEntry>,
    body: T,
}

/// The position and checksum of a chunk.
pub(crate) struct Chunk {
    pub(crate) offsets: Range<u64>,
    checksum: u64,
}

/// The checked index of an object.
pub(crate) struct Object<T> {
    pub(crate) history_id: HistoryId,
    pub(crate) body: T,
    pub(crate) chunks: Vec<Chunk>,
}

fn compute_checksum(parts: &[&[u8]]) -> u64 {
    Hash::digest_parts(parts).get_prefix()
}

pub(crate) fn report_damage(path: &str, reason: impl ToString) -> BackupError {
    BackupError::Damaged {
        path: path.to_owned(),
        reason: reason.to_string(),
    }
}

/// Returns the consecutive parts of the object `name`.
pub(crate) fn encode_object(
    history_id: HistoryId,
    name: &str,
    body: &impl Serialize,
    chunks: Vec<Bytes>,
) -> Vec<Bytes> {
    let convert_length = |length| u32::try_from(length).expect("a chunk or index is below 4 GiB");
    let describe_chunk = |chunk: &Bytes| ChunkEntry {
        length: convert_length(chunk.len()),
        checksum: compute_checksum(&[chunk]),
    };
    let index = Index {
        history_id,
        name: name.to_owned(),
        chunks: chunks.iter().map(describe_chunk).collect(),
        body,
    };
    let index = postcard::to_stdvec(&index).expect("stored types have a postcard encoding");
    let numbers = [FORMAT_VERSION, convert_length(index.len())].map(u32::to_le_bytes);
    let checksum = compute_checksum(&[numbers.as_flattened(), &index]).to_le_bytes();
    let head = [MAGIC, numbers.as_flattened(), &checksum, &index].concat();
    [head.into()].into_iter().chain(chunks).collect()
}

fn read_number(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(std::array::from_fn(|index| bytes[offset + index]))
}

/// Returns where the index ends in an object of `length` bytes that begins with `bytes`.
pub(crate) fn find_index_end(path: &str, bytes: &[u8], length: u64) -> Result<usize> {
    if !MAGIC.starts_with(&bytes[..bytes.len().min(MAGIC.len())]) {
        return Err(report_damage(path, "it is not an object of a backup"));
    }
    let end = (bytes.len() >= PREFIX_BYTES).then(|| PREFIX_BYTES + read_number(bytes, 12) as usize);
    end.filter(|&end| end as u64 <= length)
        .ok_or_else(|| report_damage(path, format!("it is truncated to {length} bytes")))
}

impl<T: DeserializeOwned> Object<T> {
    /// Decodes the object `name` of `length` bytes, of which `bytes` has at least the index.
    pub(crate) fn decode(path: &str, name: &str, bytes: &[u8], length: u64) -> Result<Self> {
        let mut end = find_index_end(path, bytes, length)? as u64;
        let index = bytes.get(PREFIX_BYTES..end as usize).unwrap_or_default();
        if compute_checksum(&[&bytes[8..16], index]).to_le_bytes() != bytes[16..PREFIX_BYTES] {
            return Err(report_damage(path, "its index has a wrong checksum"));
        }
        if read_number(bytes, 8) != FORMAT_VERSION {
            return Err(BackupError::UnsupportedVersion {
                path: path.to_owned(),
                expected: FORMAT_VERSION,
                found: read_number(bytes, 8),
            });
        }
        let parse_error = |error| report_damage(path, format!("its index is invalid: {error}"));
        // Another kind of object has another body, so the name is compared first.
        let stored_name = postcard::from_bytes::<Index<()>>(index)
            .map_err(parse_error)?
            .name;
        if stored_name != name {
            return Err(report_damage(
                path,
                format!("it is a copy of {stored_name}"),
            ));
        }
        let index: Index<T> = postcard::from_bytes(index).map_err(parse_error)?;
        let chunks = Vec::from_iter(index.chunks.iter().map(|entry| {
            let start = end;
            end += u64::from(entry.length);
            Chunk {
                offsets: start..end,
                checksum: entry.checksum,
            }
        }));
        match length {
            _ if length == end => Ok(Self {
                history_id: index.history_id,
                body: index.body,
                chunks,
            }),
            _ if length < end => Err(report_damage(
                path,
                format!("it is truncated to {length} of {end} bytes"),
            )),
            _ => Err(report_damage(
                path,
                format!("it has {length} bytes instead of {end}"),
            )),
        }
    }

    /// Checks and returns every chunk of `bytes`, which are the whole object.
    pub(crate) fn extract_chunks(&self, path: &str, bytes: &Bytes) -> Result<Vec<Bytes>> {
        let extract_chunk = |chunk: &Chunk| {
            let Range { start, end } = chunk.offsets;
            chunk.check_bytes(path, bytes.slice(start as usize..end as usize))
        };
        self.chunks.iter().map(extract_chunk).collect()
    }
}

impl Chunk {
    /// Returns `bytes` if they are this chunk.
    pub(crate) fn check_bytes(&self, path: &str, bytes: Bytes) -> Result<Bytes> {
        if compute_checksum(&[&bytes]) != self.checksum {
            let offset = self.offsets.start;
            let reason = format!("the chunk at offset {offset} has a wrong checksum");
            return Err(report_damage(path, reason));
        }
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_example() -> Vec<u8> {
        let chunks = vec!["first".into(), Bytes::new(), "third".into()];
        encode_object(HistoryId(Hash([7; 32])), "name", &42u64, chunks).concat()
    }

    fn decode_chunks(name: &str, bytes: &[u8]) -> Result<Vec<Bytes>> {
        let object = Object::<u64>::decode("path", name, bytes, bytes.len() as u64)?;
        assert_eq!(object.body, 42);
        object.extract_chunks("path", &Bytes::copy_from_slice(bytes))
    }

    #[test]
    fn every_truncation_and_every_changed_byte_is_damage() {
        let bytes = encode_example();
        assert_eq!(
            decode_chunks("name", &bytes).unwrap(),
            ["first", "", "third"]
        );
        for offset in 0..bytes.len() {
            let error = decode_chunks("name", &bytes[..offset]).unwrap_err();
            assert!(error.to_string().contains("truncated"), "{error}");
            let mut changed = bytes.clone();
            changed[offset] ^= 1;
            let error = decode_chunks("name", &changed).unwrap_err();
            assert!(matches!(error, BackupError::Damaged { .. }), "{error}");
        }
    }

    #[test]
    fn copy_under_another_name_and_later_format_are_named() {
        let mut bytes = encode_example();
        let error = decode_chunks("other", &bytes).unwrap_err();
        assert_eq!(error.to_string(), "path is damaged: it is a copy of name");

        bytes[8] = 2;
        let end = find_index_end("path", &bytes, u64::MAX).unwrap();
        let checksum = compute_checksum(&[&bytes[8..16], &bytes[PREFIX_BYTES..end]]);
        bytes[16..PREFIX_BYTES].copy_from_slice(&checksum.to_le_bytes());
        let error = decode_chunks("name", &bytes).unwrap_err();
        assert!(matches!(
            error,
            BackupError::UnsupportedVersion { found: 2, .. }
        ));
    }
}
