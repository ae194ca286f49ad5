//! The latest rejections, by id. Anyone can cause one without a key or a fee, so they are in two
//! databases of a bounded size, and a new one replaces the older (journal/f148-gateway-bounds.md).

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use fjall::PersistMode;
use kiroa_types::Hash;
use parking_lot::{Mutex, RwLock};

use super::{
    IndexError, MEMTABLE_BYTES,
    layout::{KeyOwner, decode_value, encode_value},
    store::{Entry, Store, remove_database},
};
use crate::ErrorDetail;

/// A rejection takes about 110 bytes, because no message quotes its transaction.
const GENERATION_SIZE: u64 = 100_000;
const NAME: &str = "rejections";

/// The generation that takes the writes.
struct Head {
    generation: u64,
    entry_count: u64,
}

pub(super) struct Rejections {
    directory: PathBuf,
    /// Locked during a write.
    head: Mutex<Head>,
    /// The head, and then its predecessor.
    pub(super) stores: RwLock<Vec<Store>>,
}

/// Generation 0 is the only database of earlier releases.
fn get_generation_path(directory: &Path, generation: u64) -> PathBuf {
    match generation {
        0 => directory.join(NAME),
        _ => directory.join(format!("{NAME}-{generation}")),
    }
}

fn open_generation(directory: &Path, generation: u64) -> Result<Store, IndexError> {
    let path = get_generation_path(directory, generation);
    Store::open(&path, KeyOwner::Rejections, MEMTABLE_BYTES)
}

/// Removes all but the newest `kept_count` generations, and returns those, newest first.
fn retain_generations(directory: &Path, kept_count: usize) -> io::Result<Vec<u64>> {
    let mut generations = Vec::new();
    for entry in fs::read_dir(directory)? {
        // The stem also finds what an interrupted removal has left.
        let path = entry?.path();
        let name = path.file_stem().and_then(|it| it.to_str());
        generations.extend(match name.and_then(|it| it.strip_prefix(NAME)) {
            Some("") => Some(0),
            suffix => suffix.and_then(|it| it.strip_prefix('-')?.parse::<u64>().ok()),
        });
    }
    generations.sort_unstable_by(|left, right| right.cmp(left));
    generations.dedup();
    for generation in generations.split_off(kept_count.min(generations.len())) {
        remove_database(&get_generation_path(directory, generation))?;
    }
    Ok(generations)
}

impl Rejections {
    /// Opens those in the index `directory`, or removes them unless they are `is_kept`.
    pub(super) fn open(directory: &Path, is_kept: bool) -> Result<Self, IndexError> {
        let generations = retain_generations(directory, if is_kept { 2 } else { 0 });
        let mut generations = generations.map_err(|it| IndexError::from_database(directory, it))?;
        if generations.is_empty() {
            generations.push(0);
        }
        let open_store = |&it| open_generation(directory, it);
        let stores: Vec<_> = generations
            .iter()
            .map(open_store)
            .collect::<Result<_, _>>()?;
        Ok(Self {
            directory: directory.to_owned(),
            head: Mutex::new(Head {
                generation: generations[0],
                entry_count: stores[0].count_keys(&[])?,
            }),
            stores: RwLock::new(stores),
        })
    }

    pub(super) fn find_cause(&self, id: &Hash) -> Result<Option<ErrorDetail>, IndexError> {
        for store in self.stores.read().iter() {
            if let Some(bytes) = store.read_value(&id.0)? {
                return decode_value(&bytes).map(Some);
            }
        }
        Ok(None)
    }

    fn start_generation(&self, head: &mut Head) -> Result<(), IndexError> {
        let generation = head.generation + 1;
        let store = open_generation(&self.directory, generation)?;
        let mut stores = self.stores.write();
        let expired = stores.split_off(1);
        stores.insert(0, store);
        // Readers do not wait for the database's threads to end.
        drop((stores, expired));
        (head.generation, head.entry_count) = (generation, 0);
        let generations = retain_generations(&self.directory, 2);
        generations.map_err(|it| IndexError::from_database(&self.directory, it))?;
        Ok(())
    }

    /// Returns once `rejections` are durable.
    pub(super) fn write_causes(
        &self,
        rejections: &[(Hash, ErrorDetail)],
    ) -> Result<(), IndexError> {
        if rejections.is_empty() {
            return Ok(());
        }
        let entries = rejections
            .iter()
            .map(|(id, cause)| Entry::new(&id.0, &encode_value(cause)));
        let (entries, mut head) = (entries.collect(), self.head.lock());
        if head.entry_count >= GENERATION_SIZE {
            self.start_generation(&mut head)
                .map_err(IndexError::into_write_failure)?;
        }
        head.entry_count += rejections.len() as u64;
        self.stores.read()[0].write_entries(entries, PersistMode::SyncData)
    }
}
