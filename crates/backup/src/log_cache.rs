//! A local copy of a source's log. Each key byte needs a small part of every object, and a validator
//! drops its old blocks long before a large state has arrived.

use std::{path::PathBuf, sync::Arc, thread, time::Duration};

use bytes::Bytes;
use kiroa_types::{Hash, HistoryId};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::{
    BackupError, ClusterReader, Location, Source,
    catalog::{is_object_name, list_log},
    cluster::RETRY_INTERVAL,
    error::Result,
    log::LogBatch,
    log_reader::LogReader,
    store::Store,
};

/// The time between two requests for a validator's new blocks, whose hold on its log lasts 60 s.
const POLL_INTERVAL: Duration = Duration::from_secs(5);

/// `None` once the cache is closed, after which its follower writes no file.
type SharedReader = Arc<Mutex<Option<LogReader>>>;

pub(crate) struct LogCache {
    reader: SharedReader,
    /// The height of the assembled state.
    target_height: u64,
}

/// Opens or creates a store for the files of an assembly, which belong to no history.
pub(crate) fn create_local_store(runtime: Handle, directory: PathBuf) -> Result<Store> {
    let store = Store::create(runtime, Location::Directory(directory), is_object_name)?;
    store.check_history("an assembly", HistoryId(Hash::ZERO))?;
    Ok(store)
}

/// Returns the lowest height from `height` on whose write set `reader` lacks.
fn find_missing_height(reader: &LogReader, mut height: u64) -> u64 {
    while let Some(name) = reader
        .find_object(height)
        .filter(|it| it.last_height < u64::MAX)
    {
        height = name.last_height + 1;
    }
    height
}

/// Holds the log of `cluster` from `height` on, and fetches the blocks that it has of those.
fn fetch_new_blocks(cluster: &ClusterReader, height: u64) -> Result<Option<LogBatch>> {
    match cluster.hold_log(height)? {
        last_height if last_height < height => Ok(None),
        last_height => cluster.fetch_log_range(height..=last_height).map(Some),
    }
}

/// Copies the blocks of `cluster` from `height` on until the cache is closed. Errors matter only if
/// the assembly needs this source, which then gets them itself.
fn follow_log(cluster: &ClusterReader, shared: &SharedReader, first_height: u64) {
    let find_height = || Some(find_missing_height(shared.lock().as_ref()?, first_height));
    while let Some(height) = find_height() {
        let batch = fetch_new_blocks(cluster, height).ok().flatten();
        let is_copied = batch.is_some_and(|batch| {
            let mut reader = shared.lock();
            reader
                .as_mut()
                .is_some_and(|it| it.insert_object(&batch).is_ok())
        });
        thread::sleep(if is_copied {
            RETRY_INTERVAL
        } else {
            POLL_INTERVAL
        });
    }
}

impl LogCache {
    /// Opens the copy of the log of `source` in `directory`. A validator's is kept current from now
    /// on, because it may be needed only after the validator has dropped those blocks.
    pub(crate) fn open(
        runtime: Handle,
        directory: PathBuf,
        source: &Source,
        target_height: u64,
    ) -> Result<Self> {
        let store = create_local_store(runtime, directory)?;
        let names = list_log(&store)?;
        let reader = Arc::new(Mutex::new(Some(LogReader::new(store, names))));
        if let Source::Validator(cluster) = source {
            // It is detached, because a silent validator must not delay the end of the assembly.
            let (cluster, reader) = (cluster.clone(), reader.clone());
            thread::spawn(move || follow_log(&cluster, &reader, target_height.saturating_add(1)));
        }
        Ok(Self {
            reader,
            target_height,
        })
    }

    /// Deletes the copies, which may be the cause of a wrong result.
    pub(crate) fn clear(&self) -> Result<()> {
        let mut reader = self.reader.lock();
        reader.iter_mut().try_for_each(LogReader::delete_objects)
    }

    /// Deletes the copies, and ends the copying.
    pub(crate) fn close(self) -> Result<()> {
        let mut reader = self.reader.lock().take();
        reader.iter_mut().try_for_each(LogReader::delete_objects)
    }

    /// Returns the changes of the keys that begin with `key_byte` at `height`, which it copies from
    /// `source` if necessary.
    pub(crate) fn read_write_set(
        &self,
        source: &Source,
        key_byte: u8,
        height: u64,
    ) -> Result<Bytes> {
        let mut reader = self.reader.lock();
        let reader = reader.as_mut().expect("closing consumes the cache");
        // The write sets above the target are read backwards, but a source supplies them forwards.
        let mut next_height = height.min(self.target_height.saturating_add(1));
        while reader.find_object(height).is_none() {
            next_height = find_missing_height(reader, next_height);
            let batch = source.fetch_log(next_height..=height.max(self.target_height))?;
            if !batch.get_name().has_write_set(next_height) {
                let name = batch.get_name();
                return Err(BackupError::Invalid(format!(
                    "it supplied {name} for the block of height {next_height}"
                )));
            }
            reader.insert_object(&batch)?;
        }
        reader.read_write_set(key_byte, height)
    }
}

impl Drop for LogCache {
    fn drop(&mut self) {
        self.reader.lock().take();
    }
}
