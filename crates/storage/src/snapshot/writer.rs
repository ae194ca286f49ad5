//! Writing a snapshot file. Equal states give equal files.

use std::{path::Path, sync::Arc};

use kiroa_trie::decode_records;
use kiroa_types::Header;

use super::{
    BASE_SNAPSHOT_NAME, SnapshotError,
    file::{CHUNK_BYTES, Chunk, FORMAT_VERSION, Index, MAGIC, Metadata},
    wrap_io,
};
use crate::{
    Disk, NewFile,
    directory::{Directory, NamedFile},
    error::Result,
    new_file::get_parent,
    sealed::seal_value,
};

pub(super) struct SnapshotWriter {
    /// `None` for a file that already has its name.
    new_file: Option<NewFile>,
    file: NamedFile,
    offset: u64,
    chunks: Vec<Chunk>,
    pending_records: Vec<u8>,
    pending_count: u32,
}

/// Writes the [`BASE_SNAPSHOT_NAME`] file of a new data directory. `records` are the partition's at
/// `header`, sorted and packed as by [`Store::export_segment`](kiroa_trie::Store::export_segment).
pub fn write_base_snapshot(disk: Arc<dyn Disk>, header: Header, records: &[u8]) -> Result<()> {
    let directory = Directory::new(disk);
    let mut writer = SnapshotWriter::new(directory.create_file(BASE_SNAPSHOT_NAME)?, None)?;
    writer.append_records(records)?;
    let metadata = Metadata {
        header,
        runtime: None,
        rules: None,
        partition_roots: Vec::new(),
    };
    writer.finish(metadata, 0)?;
    directory.sync_entries()
}

impl SnapshotWriter {
    /// The file gets the name `path` only when it is complete, and never replaces another.
    pub(super) fn create(path: &Path) -> Result<Self, SnapshotError> {
        Self::create_in(get_parent(path), path)
    }

    /// Like [`Self::create`], with the `directory` of [`NewFile::create_in`].
    pub(super) fn create_in(directory: &Path, path: &Path) -> Result<Self, SnapshotError> {
        if path.exists() {
            return Err(SnapshotError::AlreadyExists(path.to_owned()));
        }
        let new_file = NewFile::create_in(directory, path).map_err(wrap_io("create", path))?;
        let file = new_file.file.try_clone().map_err(wrap_io("create", path))?;
        Ok(Self::new(NamedFile::new(path, file), Some(new_file))?)
    }

    fn new(file: NamedFile, new_file: Option<NewFile>) -> Result<Self> {
        file.write_at(0, MAGIC)?;
        Ok(Self {
            new_file,
            file,
            offset: MAGIC.len() as u64,
            chunks: Vec::new(),
            pending_records: Vec::new(),
            pending_count: 0,
        })
    }

    /// Appends packed `records`, which continue the key order.
    pub(super) fn append_records(&mut self, records: &[u8]) -> Result<()> {
        for record in decode_records(records) {
            let (key, value) = record?;
            let pending = &self.pending_records;
            if pending.len() >= CHUNK_BYTES || pending.first() != Some(&key.0[0]) {
                self.write_chunk()?;
            }
            self.pending_records.extend_from_slice(&key.0);
            self.pending_records.push(value.len() as u8);
            self.pending_records.extend_from_slice(value);
            self.pending_count += 1;
        }
        Ok(())
    }

    fn write_chunk(&mut self) -> Result<()> {
        let records = &mut self.pending_records;
        let Some(&key_byte) = records.first() else {
            return Ok(());
        };
        self.file.write_at(self.offset, records)?;
        self.chunks.push(Chunk {
            key_byte,
            offset: self.offset,
            length: records.len() as u32,
            record_count: std::mem::take(&mut self.pending_count),
            checksum: crc32fast::hash(records),
        });
        self.offset += records.len() as u64;
        records.clear();
        Ok(())
    }

    pub(super) fn finish(mut self, metadata: Metadata, partition: u16) -> Result<()> {
        self.write_chunk()?;
        let chunks = self.chunks;
        let mut footer = seal_value(
            MAGIC,
            FORMAT_VERSION,
            &Index {
                metadata,
                partition,
                chunks,
            },
        );
        footer.extend(self.offset.to_le_bytes());
        self.file.write_at(self.offset, &footer)?;
        let Some(new_file) = self.new_file else {
            return self.file.sync_data();
        };
        let wrap_error = wrap_io("create", new_file.path());
        new_file.finish().map_err(wrap_error)
    }
}
