//! Reading the write sets of one key byte, which are a small part of every log object.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::{
    BackupError,
    catalog::iter_log_from,
    error::Result,
    log::{LogBatch, LogIndex, LogName, decode_write_sets},
    object::{Chunk, report_damage},
    store::Store,
};

/// The write sets of one key byte in one object.
struct DecodedChunk {
    name: LogName,
    key_byte: u8,
    write_sets: Vec<Bytes>,
}

pub(crate) struct LogReader {
    store: Store,
    names: BTreeSet<LogName>,
    /// Of the objects that were read; 6 KiB for each.
    chunks: BTreeMap<LogName, Vec<Chunk>>,
    last_chunk: Option<DecodedChunk>,
}

impl LogReader {
    /// Returns a reader of the objects `names` in `store`.
    pub(crate) fn new(store: Store, names: BTreeSet<LogName>) -> Self {
        Self {
            store,
            names,
            chunks: BTreeMap::new(),
            last_chunk: None,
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
        let names = std::mem::take(&mut self.names);
        self.store
            .delete_objects(names.iter().map(LogName::to_string).collect())
    }

    /// Returns an object with the write set of `height`.
    pub(crate) fn find_object(&self, height: u64) -> Option<LogName> {
        iter_log_from(&self.names, height)?.next()
    }

    fn decode_chunk(&mut self, name: LogName, key_byte: u8) -> Result<DecodedChunk> {
        let text = name.to_string();
        if !self.chunks.contains_key(&name) {
            let object = self.store.read_index::<LogIndex>(&text)?;
            object
                .body
                .check_shape(&self.store, name, object.chunks.len())?;
            self.chunks.insert(name, object.chunks);
        }
        let bytes = self
            .store
            .read_chunk(&text, &self.chunks[&name][usize::from(key_byte)])?;
        let write_sets = decode_write_sets(name, &bytes).ok_or_else(|| {
            report_damage(&self.store.format_path(&text), "a chunk lacks a write set")
        })?;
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
        let chunk = match self.last_chunk.take().filter(has_write_set) {
            Some(chunk) => chunk,
            None => {
                let name = self.find_object(height).ok_or_else(|| {
                    BackupError::NotCovered(format!("the log lacks the block of height {height}"))
                })?;
                self.decode_chunk(name, key_byte)?
            }
        };
        let chunk = self.last_chunk.insert(chunk);
        Ok(chunk.write_sets[(height - chunk.name.parent_height - 1) as usize].clone())
    }
}
