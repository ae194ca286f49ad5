//! A local copy of a source's log. Each key byte needs a small part of every object, and a validator
//! drops its old blocks long before a large state has arrived.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use bytes::Bytes;
use kiroa_types::{Hash, HistoryId};
use tokio::runtime::Handle;

use crate::{
    Location, Source,
    catalog::{is_object_name, iter_log_from, list_log},
    error::Result,
    log::{LogIndex, LogName, decode_write_sets},
    object::{Chunk, report_damage},
    store::Store,
};

/// The write sets of one key byte in one object.
struct DecodedChunk {
    name: LogName,
    key_byte: u8,
    write_sets: Vec<Bytes>,
}

pub(crate) struct LogCache {
    store: Store,
    names: BTreeSet<LogName>,
    /// Of the objects that were read; 6 KiB for each.
    chunks: BTreeMap<LogName, Vec<Chunk>>,
    last_chunk: Option<DecodedChunk>,
    /// The height of the assembled state.
    target_height: u64,
}

/// Opens or creates a store for the files of an assembly, which belong to no history.
pub(crate) fn create_local_store(runtime: Handle, directory: PathBuf) -> Result<Store> {
    let store = Store::create(runtime, Location::Directory(directory), is_object_name)?;
    store.check_history("an assembly", HistoryId(Hash::ZERO))?;
    Ok(store)
}

impl LogCache {
    pub(crate) fn open(runtime: Handle, directory: PathBuf, target_height: u64) -> Result<Self> {
        let store = create_local_store(runtime, directory)?;
        Ok(Self {
            names: list_log(&store)?,
            store,
            chunks: BTreeMap::new(),
            last_chunk: None,
            target_height,
        })
    }

    /// Deletes the copies, which may be the cause of a wrong result.
    pub(crate) fn clear(&mut self) -> Result<()> {
        (self.chunks, self.last_chunk) = (BTreeMap::new(), None);
        let names = std::mem::take(&mut self.names);
        self.store
            .delete_objects(names.iter().map(LogName::to_string).collect())
    }

    fn find_object(&self, height: u64) -> Option<LogName> {
        iter_log_from(&self.names, height)?.next()
    }

    /// Returns the object with the write set of `height`, which it copies from `source` if necessary.
    fn fetch_object(&mut self, source: &Source, height: u64) -> Result<LogName> {
        // The write sets above the target are read backwards, but a source supplies them forwards.
        let mut next_height = height.min(self.target_height.saturating_add(1));
        loop {
            if let Some(name) = self.find_object(height) {
                return Ok(name);
            }
            while let Some(name) = self.find_object(next_height) {
                next_height = name.last_height + 1;
            }
            let batch = source.fetch_log(next_height..=height.max(self.target_height))?;
            assert!(batch.get_name().has_write_set(next_height));
            batch.write_to(&self.store)?;
            self.names.insert(batch.get_name());
        }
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
        let write_sets = decode_write_sets(name, &bytes)
            .ok_or_else(|| report_damage(&text, "a chunk lacks a write set"))?;
        Ok(DecodedChunk {
            name,
            key_byte,
            write_sets,
        })
    }

    /// Returns the changes of the keys that begin with `key_byte` at `height`.
    pub(crate) fn read_write_set(
        &mut self,
        source: &Source,
        key_byte: u8,
        height: u64,
    ) -> Result<Bytes> {
        let has_write_set =
            |it: &DecodedChunk| it.key_byte == key_byte && it.name.has_write_set(height);
        let chunk = match self.last_chunk.take().filter(has_write_set) {
            Some(chunk) => chunk,
            None => {
                let name = self.fetch_object(source, height)?;
                self.decode_chunk(name, key_byte)?
            }
        };
        let chunk = self.last_chunk.insert(chunk);
        Ok(chunk.write_sets[(height - chunk.name.parent_height - 1) as usize].clone())
    }
}
