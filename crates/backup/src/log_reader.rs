//! Reading the write sets of one key byte, which are a small part of every log object.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::{
    BackupError,
    catalog::iter_log_from,
    error::Result,
    log::{LogBatch, LogIndex, LogName, decode_write_sets},
    object::Chunk,
    store::Store,
};

/// The write sets of one key byte in one object.
struct DecodedChunk {
    name: LogName,
    key_byte: u8,
    write_sets: Vec<Bytes>,
}

/// Number of objects from which a remote reader requests a range at a time.
const CONCURRENT_READ_COUNT: usize = 32;
/// A remote reader keeps this much of the chunks of later key bytes, which spares their requests.
const READ_AHEAD_BYTES: u64 = 128 << 20;

pub(crate) struct LogReader {
    store: Store,
    names: BTreeSet<LogName>,
    /// Of the objects that were read; 6 KiB for each.
    chunks: BTreeMap<LogName, Vec<Chunk>>,
    last_chunk: Option<DecodedChunk>,
    /// Unchecked bytes of an object that were read ahead, and their offset.
    buffers: BTreeMap<LogName, (u64, Bytes)>,
    concurrent_read_count: usize,
    /// The size of a read, unless its first chunk is larger.
    min_read_bytes: u64,
}

impl LogReader {
    /// Returns a reader of the objects `names` in `store`.
    pub(crate) fn new(store: Store, names: BTreeSet<LogName>) -> Self {
        Self {
            store,
            names,
            chunks: BTreeMap::new(),
            last_chunk: None,
            buffers: BTreeMap::new(),
            concurrent_read_count: 1,
            min_read_bytes: 0,
        }
    }

    /// Like [`Self::new`], for a `store` with slow requests, of whose objects `names` every chunk is needed.
    pub(crate) fn with_read_ahead(store: Store, names: BTreeSet<LogName>) -> Self {
        Self {
            concurrent_read_count: CONCURRENT_READ_COUNT,
            min_read_bytes: READ_AHEAD_BYTES / names.len().max(1) as u64,
            ..Self::new(store, names)
        }
    }

    pub(crate) fn insert_object(&mut self, batch: &LogBatch) -> Result<()> {
        if !self.names.contains(&batch.get_name()) {
            batch.write_to(&self.store)?;
            self.names.insert(batch.get_name());
        }
        Ok(())
    }

    pub(crate) fn delete_objects(&mut self) -> Result<()> {
        (self.chunks, self.last_chunk) = (BTreeMap::new(), None);
        self.buffers.clear();
        let names = std::mem::take(&mut self.names);
        self.store
            .delete_objects(names.iter().map(LogName::to_string).collect())
    }

    /// Returns an object with the write set of `height`.
    pub(crate) fn find_object(&self, height: u64) -> Option<LogName> {
        iter_log_from(&self.names, height)?.next()
    }

    /// Returns the unchecked chunk of `key_byte` in the object `name`, if it is in a buffer.
    fn find_buffered_chunk(&self, name: LogName, key_byte: u8) -> Option<Bytes> {
        let (offset, bytes) = self.buffers.get(&name)?;
        let offsets = &self.chunks[&name][usize::from(key_byte)].offsets;
        let (start, end) = (offsets.start.checked_sub(*offset)?, offsets.end - offset);
        (end <= bytes.len() as u64).then(|| bytes.slice(start as usize..end as usize))
    }

    /// Buffers the chunk of `key_byte` in the object `name`, and in the objects that are read next.
    fn fill_buffers(&mut self, name: LogName, key_byte: u8, is_backward: bool) -> Result<()> {
        let count = self.concurrent_read_count;
        let mut names = match is_backward {
            true => Vec::from_iter(self.names.range(..=name).rev().take(count).copied()),
            false => Vec::from_iter(self.names.range(name..).take(count).copied()),
        };
        names.retain(|&it| self.find_buffered_chunk(it, key_byte).is_none());
        let mut ranges = Vec::new();
        for &name in &names {
            if !self.chunks.contains_key(&name) {
                let object = self.store.read_index::<LogIndex>(&name.to_string())?;
                (object.body).check_shape(&self.store, name, object.chunks.len())?;
                self.chunks.insert(name, object.chunks);
            }
            let chunks = &self.chunks[&name][usize::from(key_byte)..];
            let (first, object_end) = (&chunks[0].offsets, chunks[chunks.len() - 1].offsets.end);
            let end = (first.start + self.min_read_bytes).clamp(first.end, object_end);
            ranges.push((name.to_string(), first.start..end));
        }
        let offsets = Vec::from_iter(ranges.iter().map(|(_, range)| range.start));
        let buffers = offsets.into_iter().zip(self.store.read_ranges(ranges)?);
        self.buffers.extend(names.into_iter().zip(buffers));
        Ok(())
    }

    fn decode_chunk(
        &mut self,
        name: LogName,
        key_byte: u8,
        is_backward: bool,
    ) -> Result<DecodedChunk> {
        if self.find_buffered_chunk(name, key_byte).is_none() {
            self.fill_buffers(name, key_byte, is_backward)?;
        }
        // A store that returns too few bytes fails the checksum.
        let bytes = self.find_buffered_chunk(name, key_byte).unwrap_or_default();
        if self
            .find_buffered_chunk(name, key_byte.wrapping_add(1))
            .is_none()
        {
            self.buffers.remove(&name);
        }
        let path = self.store.format_path(&name.to_string());
        let bytes = self.chunks[&name][usize::from(key_byte)].check_bytes(&path, bytes)?;
        let write_sets = decode_write_sets(&self.store, name, &bytes)?;
        Ok(DecodedChunk {
            name,
            key_byte,
            write_sets,
        })
    }

    /// Returns the changes of the keys that begin with `key_byte` at `height`.
    pub(crate) fn read_write_set(&mut self, key_byte: u8, height: u64) -> Result<Bytes> {
        let has_write_set =
            |it: &DecodedChunk| it.key_byte == key_byte && it.name.has_write_set(height);
        let is_backward = (self.last_chunk.as_ref())
            .is_some_and(|it| it.key_byte == key_byte && height <= it.name.parent_height);
        let chunk = match self.last_chunk.take().filter(has_write_set) {
            Some(chunk) => chunk,
            None => {
                let name = self.find_object(height).ok_or_else(|| {
                    BackupError::NotCovered(format!("the log lacks the block of height {height}"))
                })?;
                self.decode_chunk(name, key_byte, is_backward)?
            }
        };
        let chunk = self.last_chunk.insert(chunk);
        Ok(chunk.write_sets[(height - chunk.name.parent_height - 1) as usize].clone())
    }
}
