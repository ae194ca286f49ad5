//! One `fjall` database, whose reads never wait for its writes, flushes or compactions.
//!
//! `fjall` syncs and deletes files while it holds the lock of its list of memtables and tables, and
//! each of its own reads takes that lock. So every write here keeps a copy of that list, and reads
//! use the copy (journal/gateway.md). Only undocumented functions of `lsm-tree` allow that.

use std::{
    fs::{self, File},
    io,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
};

use fjall::{
    AbstractTree, Database, Keyspace, KeyspaceCreateOptions, PersistMode, Slice,
    compaction::Leveled,
};
use lsm_tree::{SeqNo, Tree, table::filter::standard_bloom::Builder as BloomBuilder};
use parking_lot::Mutex;

use super::{
    IndexError,
    files::{has_keyspace, verify_database},
    layout::KeyOwner,
};

/// With these, the tables of level 0 are as large as level 1, which each of their merges rewrites.
const LEVEL_0_TABLE_COUNT: u8 = 8;
const TABLE_BYTES: u64 = 16 << 20;
const LEVEL_RATIO: f32 = 5.0;
const CACHE_BYTES: u64 = 128 << 20;

type KeyRange = RangeInclusive<Vec<u8>>;
type RangeReader = dyn Fn(KeyRange, usize) -> lsm_tree::Result<Vec<Slice>> + Send + Sync;
type TableReader = dyn Fn(&[u8]) -> lsm_tree::Result<Option<Slice>> + Send + Sync;

/// Its fields are closures, because `lsm-tree` does not export the types of the lists that they own.
struct Snapshot {
    /// Returns up to a number of values. It reads a block of every run of tables.
    read_range: Box<RangeReader>,
    /// Finds a key with the tables' Bloom filters, and ignores the memtables.
    search_tables: Box<TableReader>,
}

pub(super) struct Entry {
    key: Slice,
    value: Slice,
}

impl Entry {
    pub(super) fn new(key: &[u8], value: &[u8]) -> Self {
        Self {
            key: key.into(),
            value: value.into(),
        }
    }

    pub(super) fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.key.len() + self.value.len()
    }
}

/// It has a single keyspace, so that a crash leaves a prefix of its writes. Damage may not.
pub(super) struct Store {
    pub(super) path: PathBuf,
    /// Has the entries of every write that has returned.
    snapshot: Mutex<Arc<Snapshot>>,
    /// Held while a snapshot is taken and stored, so that an older one never replaces a newer one.
    refresh_lock: Mutex<()>,
    database: Database,
    entries: Keyspace,
}

fn take_snapshot(entries: &Keyspace) -> Arc<Snapshot> {
    let version = entries.tree.get_version_history_lock().latest_version();
    let read_range = move |range: KeyRange, count| {
        let entries = Tree::create_internal_range(version.clone(), &range, SeqNo::MAX, None);
        entries.take(count).map(|entry| Ok(entry?.value)).collect()
    };
    let tables = entries.tree.current_version();
    let search_tables = move |key: &[u8]| {
        let (hash, runs) = (
            BloomBuilder::get_hash(key),
            tables.iter_levels().flat_map(|it| it.iter()),
        );
        for table in runs.filter_map(|run| run.get_for_key(key)) {
            if let Some(entry) = table.get(key, SeqNo::MAX, hash)? {
                return Ok(Some(entry.value));
            }
        }
        Ok(None)
    };
    Arc::new(Snapshot {
        read_range: Box::new(read_range),
        search_tables: Box::new(search_tables),
    })
}

fn open_database(path: &Path, memtable_bytes: u64) -> fjall::Result<(Database, Keyspace)> {
    let builder = Database::builder(path).cache_size(CACHE_BYTES);
    // Of several workers, the first spins for as long as the others compact.
    let database = builder.worker_threads(1).open()?;
    let strategy = Leveled::default()
        .with_l0_threshold(LEVEL_0_TABLE_COUNT)
        .with_table_target_size(TABLE_BYTES)
        .with_level_ratio_policy(vec![LEVEL_RATIO]);
    let options = || {
        KeyspaceCreateOptions::default()
            .max_memtable_size(memtable_bytes)
            .compaction_strategy(Arc::new(strategy))
    };
    let entries = database.keyspace("entries", options)?;
    Ok((database, entries))
}

fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.with_file_name("."))?.sync_all()
}

/// Removes whatever is at `path`. It is renamed first, so that an interruption leaves all or none.
pub(super) fn remove_database(path: &Path) -> io::Result<()> {
    let removed_path = path.with_extension("removed");
    if removed_path.try_exists()? {
        fs::remove_dir_all(&removed_path)?;
    }
    if path.try_exists()? {
        fs::rename(path, &removed_path)?;
        sync_parent(path)?;
        fs::remove_dir_all(&removed_path)?;
    }
    Ok(())
}

/// Adds an empty journal to a database that has none. Without one, `fjall` starts its sequence numbers
/// again, so older entries hide the new ones, and the next start skips those as already flushed.
fn restore_journal(path: &Path) -> io::Result<()> {
    for entry in fs::read_dir(path)? {
        if entry?.path().extension().is_some_and(|it| it == "jnl") {
            return Ok(());
        }
    }
    let journal_path = path.join("0.jnl");
    File::create_new(&journal_path)?.sync_all()?;
    sync_parent(&journal_path)
}

impl Store {
    pub(super) fn open(
        path: &Path,
        owner: KeyOwner,
        memtable_bytes: u64,
    ) -> Result<Self, IndexError> {
        verify_database(path, owner)?;
        let open = || -> fjall::Result<_> {
            // `fjall` cannot open a database whose creation was interrupted before its keyspace.
            match has_keyspace(path)? {
                true => restore_journal(path)?,
                false => remove_database(path)?,
            }
            let opened = open_database(path, memtable_bytes)?;
            sync_parent(path)?;
            Ok(opened)
        };
        let (database, entries) = open().map_err(|it| IndexError::from_database(path, it))?;
        Ok(Self {
            path: path.to_owned(),
            snapshot: Mutex::new(take_snapshot(&entries)),
            refresh_lock: Mutex::default(),
            database,
            entries,
        })
    }

    /// Returns the store without any entry.
    pub(super) fn clear(self, owner: KeyOwner, memtable_bytes: u64) -> Result<Self, IndexError> {
        if self
            .entries
            .is_empty()
            .map_err(|it| self.locate_error(it))?
        {
            return Ok(self);
        }
        let path = self.path.clone();
        drop(self);
        remove_database(&path).map_err(|it| IndexError::from_database(&path, it))?;
        Self::open(&path, owner, memtable_bytes)
    }

    fn locate_error(&self, cause: impl Into<fjall::Error>) -> IndexError {
        IndexError::from_database(&self.path, cause)
    }

    /// Returns once the tables have every write, so that damage to a journal loses none of them.
    pub(super) fn flush_memtable(&self) -> Result<(), IndexError> {
        (self.entries.rotate_memtable_and_wait()).map_err(|it| self.locate_error(it))
    }

    /// Counts the keys that begin with `prefix`.
    pub(super) fn count_keys(&self, prefix: &[u8]) -> Result<u64, IndexError> {
        let mut entries = self.entries.prefix(prefix);
        let count = entries.try_fold(0, |count, entry| entry.key().map(|_| count + 1));
        count.map_err(|it| self.locate_error(it))
    }

    /// Writes `entries` atomically. They survive the end of the process in any `mode`.
    pub(super) fn write_entries(
        &self,
        mut entries: Vec<Entry>,
        mode: PersistMode,
    ) -> Result<(), IndexError> {
        if entries.is_empty() {
            return Ok(());
        }
        // Neighbouring insertions into the skip list share most of their path.
        entries.sort_unstable_by(|left, right| left.key.cmp(&right.key));
        entries.dedup_by(|left, right| left.key == right.key);
        let mut batch = self.database.batch().durability(Some(mode));
        for Entry { key, value } in entries {
            batch.insert(&self.entries, key, value);
        }
        batch.commit().map_err(|cause| IndexError::Write {
            path: self.path.clone(),
            cause,
        })?;
        let _guard = self.refresh_lock.lock();
        let snapshot = take_snapshot(&self.entries);
        let previous = std::mem::replace(&mut *self.snapshot.lock(), snapshot);
        // This may free a memtable and delete tables, so it follows the release of `self.snapshot`.
        drop(previous);
        Ok(())
    }

    /// Returns the values of the first `count` keys in `range`.
    pub(super) fn read_values(
        &self,
        range: KeyRange,
        count: usize,
    ) -> Result<Vec<Slice>, IndexError> {
        let snapshot = self.snapshot.lock().clone();
        (snapshot.read_range)(range, count).map_err(|it| self.locate_error(it))
    }

    /// Returns the value of `key`, or any of them if it was written more than once.
    pub(super) fn read_value(&self, key: &[u8]) -> Result<Option<Slice>, IndexError> {
        let snapshot = self.snapshot.lock().clone();
        match (snapshot.search_tables)(key).map_err(|it| self.locate_error(it))? {
            Some(value) => Ok(Some(value)),
            None => self.read_latest_value(key),
        }
    }

    pub(super) fn read_latest_value(&self, key: &[u8]) -> Result<Option<Slice>, IndexError> {
        Ok(self.read_values(key.to_vec()..=key.to_vec(), 1)?.pop())
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread, time::Duration};

    use super::*;

    fn write_byte(store: &Store, byte: u8) {
        let entries = vec![Entry::new(&[byte], &[byte])];
        store.write_entries(entries, PersistMode::Buffer).unwrap();
    }

    fn read_bytes(store: &Store) -> Vec<u8> {
        let values = store.read_values(vec![0]..=vec![255], 256).unwrap();
        let point_values = (0..=255).filter_map(|byte| store.read_value(&[byte]).unwrap());
        assert_eq!(Vec::from_iter(point_values), values);
        values.iter().map(|value| value[0]).collect()
    }

    #[test]
    fn reads_have_every_write_across_flushes_compactions_and_restarts() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(
            &directory.path().join("store"),
            KeyOwner::Stripe(0),
            1 << 20,
        )
        .unwrap();
        for byte in 0..4 {
            write_byte(&store, byte);
            assert_eq!(read_bytes(&store), Vec::from_iter(0..=byte));
            store.entries.rotate_memtable_and_wait().unwrap();
            store.entries.major_compact().unwrap();
            assert_eq!(read_bytes(&store), Vec::from_iter(0..=byte));
        }
        write_byte(&store, 4);
        drop(store);
        let store = Store::open(
            &directory.path().join("store"),
            KeyOwner::Stripe(0),
            1 << 20,
        )
        .unwrap();
        assert_eq!(read_bytes(&store), [0, 1, 2, 3, 4]);
    }

    #[test]
    fn store_with_a_flipped_bit_in_a_manifest_is_refused_unchanged() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("store");
        let store = Store::open(&path, KeyOwner::Stripe(0), 1 << 20).unwrap();
        write_byte(&store, 7);
        store.flush_memtable().unwrap();
        drop(store);
        for keyspace in ["keyspaces/1", "keyspaces/0"].map(|it| path.join(it)) {
            let current = fs::read(keyspace.join("current")).unwrap();
            let manifest_path = keyspace.join(format!("v{}", current[0]));
            let manifest = fs::read(&manifest_path).unwrap();
            for offset in 0..manifest.len() {
                let mut damaged = manifest.clone();
                damaged[offset] ^= 1;
                fs::write(&manifest_path, damaged).unwrap();
                let error = Store::open(&path, KeyOwner::Stripe(0), 1 << 20)
                    .err()
                    .unwrap()
                    .to_string();
                assert!(error.contains(path.to_str().unwrap()), "{error}");
            }
            fs::write(&manifest_path, manifest).unwrap();
        }
        assert_eq!(
            read_bytes(&Store::open(&path, KeyOwner::Stripe(0), 1 << 20).unwrap()),
            [7]
        );
    }

    #[test]
    fn store_opens_after_an_interrupted_creation() {
        for name in ["store", "store.removed"] {
            let directory = tempfile::tempdir().unwrap();
            fs::create_dir_all(directory.path().join(name).join("keyspaces")).unwrap();
            fs::write(directory.path().join(name).join("0.jnl"), []).unwrap();
            let store = Store::open(
                &directory.path().join("store"),
                KeyOwner::Stripe(0),
                1 << 20,
            )
            .unwrap();
            write_byte(&store, 7);
            assert_eq!(read_bytes(&store), [7]);
        }
    }

    #[test]
    fn read_ends_while_the_database_installs_a_version() {
        let directory = tempfile::tempdir().unwrap();
        let store = Arc::new(
            Store::open(
                &directory.path().join("store"),
                KeyOwner::Stripe(0),
                1 << 20,
            )
            .unwrap(),
        );
        write_byte(&store, 7);
        let _guard = store.entries.tree.get_version_history_lock();
        let ((sender, receiver), reader) = (mpsc::channel(), store.clone());
        thread::spawn(move || sender.send(reader.read_value(&[7]).unwrap()));
        let value = receiver.recv_timeout(Duration::from_secs(60)).unwrap();
        assert_eq!(value.as_deref(), Some(&[7][..]));
    }
}
