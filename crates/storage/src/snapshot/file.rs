//! Reading one snapshot file.

use std::{fs::File, ops::Range, path::Path};

use kiroa_trie::decode_records;
use kiroa_types::{Header, Partitioning, Rules, SubtreeRoot};
use serde::{Deserialize, Serialize};

use super::{list_key_bytes, wrap_io};
use crate::{directory::NamedFile, error::Result, sealed::unseal_value};

pub(super) const MAGIC: &[u8; 8] = b"KIROASNP";
pub(super) const FORMAT_VERSION: u32 = 3;
/// A chunk ends with the record that reaches this size.
pub(super) const CHUNK_BYTES: usize = 1 << 20;
const MAX_INDEX_BYTES: u64 = 256 << 20;
const MAX_RUNTIME_NAME_BYTES: usize = 256;

/// What a file says about its records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Metadata {
    pub(super) header: Header,
    /// The `Runtime::name` of the exported cluster. Format 1 has none.
    pub(super) runtime: Option<String>,
    /// The rules of the blocks up to the header's height. Formats 1 and 2 have none.
    pub(super) rules: Option<Rules>,
    /// In the file of one partition, the root of every partition, so that it can be verified
    /// alone. Empty in other files.
    pub(super) partition_roots: Vec<SubtreeRoot>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Index {
    pub(super) metadata: Metadata,
    /// An index of `partition_roots`, or 0 if that is empty.
    pub(super) partition: u16,
    pub(super) chunks: Vec<Chunk>,
}

/// Sorted records whose keys have the same first byte.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Chunk {
    pub(super) key_byte: u8,
    pub(super) offset: u64,
    pub(super) length: u32,
    pub(super) record_count: u32,
    pub(super) checksum: u32,
}

impl Index {
    fn decode(bytes: &[u8], file: &NamedFile) -> Result<Self> {
        let has_version =
            |version: u32| bytes.starts_with(&[&MAGIC[..], &version.to_le_bytes()].concat());
        let (header, runtime, partition_roots, partition, chunks) = if has_version(1) {
            let (header, chunks) = unseal_value(MAGIC, 1, bytes, file)?;
            (header, None, Vec::new(), 0, chunks)
        } else if has_version(2) {
            unseal_value(MAGIC, 2, bytes, file)?
        } else {
            return unseal_value(MAGIC, FORMAT_VERSION, bytes, file);
        };
        let metadata = Metadata {
            header,
            runtime,
            rules: None,
            partition_roots,
        };
        Ok(Self {
            metadata,
            partition,
            chunks,
        })
    }

    /// Returns the partitioning of which the file is one partition, if the index is consistent.
    fn validate(&self) -> Option<Partitioning> {
        let partitioning = Partitioning::new(self.metadata.partition_roots.len().max(1))
            .filter(|partitioning| self.partition < partitioning.partition_count())?;
        let key_bytes = list_key_bytes(partitioning, self.partition);
        let is_valid_chunk = |chunk: &Chunk| {
            chunk.length as usize <= 2 * CHUNK_BYTES && key_bytes.contains(&chunk.key_byte.into())
        };
        let runtime = self.metadata.runtime.as_deref().unwrap_or_default();
        let is_valid = self.chunks.is_sorted_by_key(|chunk| chunk.key_byte)
            && self.chunks.iter().all(is_valid_chunk)
            && runtime.len() <= MAX_RUNTIME_NAME_BYTES
            && !runtime.contains(char::is_control);
        is_valid.then_some(partitioning)
    }
}

pub(super) struct SnapshotFile {
    pub(super) file: NamedFile,
    pub(super) index: Index,
    pub(super) partitioning: Partitioning,
}

impl SnapshotFile {
    pub(super) fn open(path: &Path) -> Result<Self> {
        let file = File::open(path).map_err(wrap_io("open", path))?;
        Self::read_index(NamedFile::new(path, file))
    }

    pub(super) fn read_index(file: NamedFile) -> Result<Self> {
        let length = file.get_length()?;
        if length < 16 || file.read_range(0, 8)? != MAGIC {
            return Err(file.report_damage("it is not a snapshot file"));
        }
        let trailer = file.read_range(length - 8, 8)?;
        let offset = u64::from_le_bytes(std::array::from_fn(|index| trailer[index]));
        let index_bytes = (length - 8)
            .checked_sub(offset)
            .filter(|&index_bytes| index_bytes <= MAX_INDEX_BYTES)
            .ok_or_else(|| file.report_damage("the file is truncated or its index is missing"))?;
        let index = Index::decode(&file.read_range(offset, index_bytes)?, &file)?;
        let partitioning = (index.validate()).ok_or_else(|| {
            file.report_damage("the index has an invalid chunk, partition or runtime")
        })?;
        Ok(Self {
            file,
            index,
            partitioning,
        })
    }

    pub(super) fn select_chunks(&self, key_bytes: Range<usize>) -> &[Chunk] {
        let chunks = &self.index.chunks;
        let find_start =
            |key_byte| chunks.partition_point(|chunk| usize::from(chunk.key_byte) < key_byte);
        &chunks[find_start(key_bytes.start)..find_start(key_bytes.end)]
    }

    pub(super) fn read_chunk(&self, chunk: &Chunk) -> Result<Vec<u8>> {
        let records = self.file.read_range(chunk.offset, chunk.length.into())?;
        if crc32fast::hash(&records) != chunk.checksum {
            let reason = format!("the chunk at offset {} has a wrong checksum", chunk.offset);
            return Err(self.file.report_damage(reason));
        }
        let record_count =
            decode_records(&records).try_fold(0, |count, record| record.map(|_| count + 1));
        if record_count.map_err(|error| self.file.report_damage(error))? != chunk.record_count {
            let reason = format!(
                "the chunk at offset {} has a wrong record count",
                chunk.offset
            );
            return Err(self.file.report_damage(reason));
        }
        Ok(records)
    }
}
