//! Writing a snapshot file. Equal states give equal files.

use std::{
    fs::{File, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use kiroa_trie::decode_records;
use kiroa_types::Header;
use tempfile::TempPath;

use super::{CHUNK_BYTES, Chunk, Index, MAGIC, wrap_io};
use crate::{directory::NamedFile, error::Result, sealed::seal_value};

/// The file gets its name only when it is complete, and never replaces another.
pub(super) struct SnapshotWriter {
    path: PathBuf,
    temporary_path: TempPath,
    file: NamedFile,
    offset: u64,
    chunks: Vec<Chunk>,
    pending_records: Vec<u8>,
    pending_count: u32,
}

pub(super) fn get_parent(path: &Path) -> &Path {
    let parent = path
        .parent()
        .filter(|parent| !parent.as_os_str().is_empty());
    parent.unwrap_or(Path::new("."))
}

impl SnapshotWriter {
    pub(super) fn create(path: &Path) -> Result<Self> {
        if path.exists() {
            return Err(wrap_io("create", path)(io::ErrorKind::AlreadyExists.into()));
        }
        let (file, temporary_path) = tempfile::Builder::new()
            .prefix("snapshot-")
            .suffix(".tmp")
            .permissions(Permissions::from_mode(0o644))
            .tempfile_in(get_parent(path))
            .map_err(wrap_io("create", path))?
            .into_parts();
        let file = NamedFile::new(path, file);
        file.write_at(0, MAGIC)?;
        Ok(Self {
            path: path.to_owned(),
            temporary_path,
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

    pub(super) fn finish(mut self, header: Header) -> Result<()> {
        self.write_chunk()?;
        let chunks = self.chunks;
        let mut footer = seal_value(MAGIC, &Index { header, chunks });
        footer.extend(self.offset.to_le_bytes());
        self.file.write_at(self.offset, &footer)?;
        self.file.sync_data()?;
        let result = self.temporary_path.persist_noclobber(&self.path);
        result
            .map_err(io::Error::from)
            .and_then(|()| File::open(get_parent(&self.path))?.sync_all())
            .map_err(wrap_io("create", &self.path))
    }
}
