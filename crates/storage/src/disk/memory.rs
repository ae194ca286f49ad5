//! A deterministic in-memory disk with fault injection.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Disk, DiskFile, SECTOR_BYTES};

/// An in-memory [`Disk`] for simulation and tests. Clones share one disk; see
/// [`MemoryDisk::copy_contents`] for an independent copy.
///
/// An *operation* is a call that changes or syncs something. Reads are not counted, so parallel
/// reads leave a run deterministic.
#[derive(Clone, Default)]
pub struct MemoryDisk {
    state: Arc<Mutex<DiskState>>,
}

#[derive(Default)]
struct DiskState {
    names: BTreeMap<String, SharedInode>,
    durable_names: BTreeMap<String, SharedInode>,
    unsynced_links: Vec<LinkChange>,
    /// Handles of an earlier boot fail.
    boot_count: u64,
    operation_count: u64,
    read_count: u64,
    failing_operation: Option<u64>,
    should_fail_sync: bool,
    capacity_bytes: Option<u64>,
}

type SharedInode = Arc<Mutex<Inode>>;

/// An atomic directory change: a creation, a removal, or both for a rename.
struct LinkChange {
    removed_name: Option<String>,
    added: Option<(String, SharedInode)>,
}

#[derive(Clone, Default)]
struct Inode {
    bytes: Vec<u8>,
    durable_bytes: Vec<u8>,
    unsynced_changes: Vec<DataChange>,
    /// The offsets of the bytes whose read fails until they are overwritten.
    unreadable_offsets: BTreeSet<usize>,
}

#[derive(Clone)]
enum DataChange {
    Write { offset: usize, bytes: Vec<u8> },
    SetLength(usize),
}

impl LinkChange {
    fn apply_to(&self, names: &mut BTreeMap<String, SharedInode>) {
        if let Some(name) = &self.removed_name {
            names.remove(name);
        }
        names.extend(self.added.clone());
    }
}

impl DataChange {
    /// Applies the change, or of a write those sectors for which `is_kept` returns true.
    fn apply_to(&self, target: &mut Vec<u8>, mut is_kept: impl FnMut() -> bool) {
        match self {
            Self::SetLength(length) if is_kept() => target.resize(*length, 0),
            Self::SetLength(_) => {}
            Self::Write { offset, bytes } => {
                let (mut start, end) = (*offset, offset + bytes.len());
                while start < end {
                    let sector_end = end.min((start + 1).next_multiple_of(SECTOR_BYTES));
                    if is_kept() {
                        target.resize(target.len().max(sector_end), 0);
                        target[start..sector_end]
                            .copy_from_slice(&bytes[start - offset..sector_end - offset]);
                    }
                    start = sector_end;
                }
            }
        }
    }
}

impl Inode {
    fn record_change(&mut self, change: DataChange) {
        change.apply_to(&mut self.bytes, || true);
        self.unreadable_offsets.retain(|other| match &change {
            DataChange::Write { offset, bytes } => !(*offset..offset + bytes.len()).contains(other),
            DataChange::SetLength(length) => other < length,
        });
        self.unsynced_changes.push(change);
    }

    fn persist_changes(&mut self, mut is_kept: impl FnMut() -> bool) {
        for change in self.unsynced_changes.drain(..) {
            change.apply_to(&mut self.durable_bytes, &mut is_kept);
        }
    }
}

impl DiskState {
    fn start_operation(&mut self) -> io::Result<()> {
        self.operation_count += 1;
        match self.failing_operation {
            Some(index) if self.operation_count > index => {
                Err(io::Error::other("injected disk failure"))
            }
            _ => Ok(()),
        }
    }

    fn start_sync(&mut self) -> io::Result<()> {
        self.start_operation()?;
        match std::mem::take(&mut self.should_fail_sync) {
            true => Err(io::Error::other("injected fsync failure")),
            false => Ok(()),
        }
    }

    fn count_used_bytes(&self) -> u64 {
        let lengths = self.names.values().map(|inode| inode.lock().bytes.len());
        lengths.sum::<usize>() as u64
    }

    fn find_inode(&self, name: &str) -> io::Result<SharedInode> {
        let inode = self.names.get(name).cloned();
        inode.ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn change_link(&mut self, removed_name: Option<&str>, added: Option<(&str, SharedInode)>) {
        let change = LinkChange {
            removed_name: removed_name.map(str::to_owned),
            added: added.map(|(name, inode)| (name.to_owned(), inode)),
        };
        change.apply_to(&mut self.names);
        self.unsynced_links.push(change);
    }

    fn restart(&mut self) {
        self.boot_count += 1;
        self.failing_operation = None;
        self.should_fail_sync = false;
    }
}

impl MemoryDisk {
    /// Returns an empty disk.
    pub fn new() -> Self {
        Self::default()
    }

    /// Models a process crash: open files fail from now on and injected failures end, but
    /// unsynced changes stay readable and unsynced.
    pub fn crash_process(&self) {
        self.state.lock().restart();
    }

    /// Models a power loss: as [`Self::crash_process`], and each unsynced sector write, length
    /// change and directory change is kept or lost independently, as `seed` decides.
    pub fn lose_power(&self, seed: u64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let probabilities = [0.0, 0.0, 0.5, 0.9, 1.0];
        let [link_probability, data_probability] =
            [(); 2].map(|()| probabilities[random.random_range(0..probabilities.len())]);
        let state = &mut *self.state.lock();
        for change in state.unsynced_links.drain(..) {
            if random.random_bool(link_probability) {
                change.apply_to(&mut state.durable_names);
            }
        }
        for inode in state.durable_names.values() {
            let mut inode = inode.lock();
            inode.persist_changes(|| random.random_bool(data_probability));
            inode.bytes = inode.durable_bytes.clone();
        }
        state.names = state.durable_names.clone();
        state.restart();
    }

    /// Lets `operation_count` more operations succeed and fails all later ones, until the next
    /// crash or power loss.
    pub fn fail_after(&self, operation_count: u64) {
        let mut state = self.state.lock();
        state.failing_operation = Some(state.operation_count.saturating_add(operation_count));
    }

    /// Fails the next sync. As on Linux, the file's unsynced writes stay readable, yet no later
    /// sync makes them durable.
    pub fn fail_next_sync(&self) {
        self.state.lock().should_fail_sync = true;
    }

    /// Limits the total length of all files; `None` removes the limit. A write that exceeds it is
    /// applied up to the last sector that fits, and fails.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.state.lock().capacity_bytes = capacity_bytes;
    }

    /// Flips one bit of a non-empty file, chosen by `seed`, and returns the file's name.
    pub fn corrupt_random_bit(&self, seed: u64) -> Option<String> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut files = self.export_files();
        files.retain(|_, bytes| !bytes.is_empty());
        let index = random.random_range(0..files.len().max(1));
        let (name, bytes) = files.into_iter().nth(index)?;
        self.corrupt_bit(&name, random.random_range(0..bytes.len() as u64 * 8));
        Some(name)
    }

    /// Flips bit `bit_index` of the file `name`, if both exist.
    pub fn corrupt_bit(&self, name: &str, bit_index: u64) {
        if let Some(inode) = self.state.lock().names.get(name) {
            let inode = &mut *inode.lock();
            for bytes in [&mut inode.bytes, &mut inode.durable_bytes] {
                if let Some(byte) = bytes.get_mut((bit_index / 8) as usize) {
                    *byte ^= 1 << (bit_index % 8);
                }
            }
        }
    }

    /// Sets whether the reads fail that include the byte at `offset` of the file `name`. A write of
    /// that byte makes it readable too.
    pub fn set_unreadable(&self, name: &str, offset: usize, is_unreadable: bool) {
        if let Some(inode) = self.state.lock().names.get(name) {
            let offsets = &mut inode.lock().unreadable_offsets;
            match is_unreadable {
                true => offsets.insert(offset),
                false => offsets.remove(&offset),
            };
        }
    }

    /// Returns an independent disk with the current contents, all durable: an old disk for later.
    #[must_use]
    pub fn copy_contents(&self) -> Self {
        let copy = Self::new();
        copy.replace_files(self.export_files());
        copy
    }

    /// Returns an independent disk with only the contents that survive every power loss.
    #[must_use]
    pub fn copy_synced_contents(&self) -> Self {
        let copy = Self::new();
        let read_file = |(name, inode): (&String, &SharedInode)| {
            (name.clone(), inode.lock().durable_bytes.clone())
        };
        copy.replace_files(
            self.state
                .lock()
                .durable_names
                .iter()
                .map(read_file)
                .collect(),
        );
        copy
    }

    /// Removes every file, as a replaced disk would.
    pub fn wipe_contents(&self) {
        self.replace_files(BTreeMap::new());
    }

    /// Returns the current contents of every file.
    pub fn export_files(&self) -> BTreeMap<String, Vec<u8>> {
        let state = self.state.lock();
        let files = state.names.iter();
        files
            .map(|(name, inode)| (name.clone(), inode.lock().bytes.clone()))
            .collect()
    }

    /// Returns whether `is_match` accepts the contents of any file: those that survive every power
    /// loss if `is_durable_only`, otherwise the current ones.
    pub fn search_files(&self, is_durable_only: bool, is_match: impl Fn(&[u8]) -> bool) -> bool {
        let state = self.state.lock();
        if is_durable_only {
            let mut inodes = state.durable_names.values();
            inodes.any(|inode| is_match(&inode.lock().durable_bytes))
        } else {
            let mut inodes = state.names.values();
            inodes.any(|inode| is_match(&inode.lock().bytes))
        }
    }

    /// Replaces the contents by `files`, all durable. Open files fail from now on.
    pub fn replace_files(&self, files: BTreeMap<String, Vec<u8>>) {
        let create_inode = |bytes: Vec<u8>| Inode {
            durable_bytes: bytes.clone(),
            bytes,
            ..Inode::default()
        };
        let mut state = self.state.lock();
        state.names = files
            .into_iter()
            .map(|(name, bytes)| (name, Arc::new(create_inode(bytes).into())))
            .collect();
        state.durable_names = state.names.clone();
        state.unsynced_links.clear();
        state.restart();
    }

    /// Returns the number of operations so far, failed ones included.
    pub fn get_operation_count(&self) -> u64 {
        self.state.lock().operation_count
    }

    /// Returns the number of reads so far.
    pub fn get_read_count(&self) -> u64 {
        self.state.lock().read_count
    }

    /// Returns the total length of all files.
    pub fn count_used_bytes(&self) -> u64 {
        self.state.lock().count_used_bytes()
    }
}

impl Disk for MemoryDisk {
    fn describe_location(&self) -> String {
        "memory".to_owned()
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.state.lock().names.keys().cloned().collect())
    }

    fn open_file(&self, name: &str, should_create: bool) -> io::Result<Arc<dyn DiskFile>> {
        let mut state = self.state.lock();
        if should_create && !state.names.contains_key(name) {
            state.start_operation()?;
            state.change_link(None, Some((name, SharedInode::default())));
        }
        Ok(Arc::new(MemoryFile {
            disk: self.clone(),
            inode: state.find_inode(name)?,
            boot_count: state.boot_count,
        }))
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let state = self.state.lock();
        let capacity_bytes = state.capacity_bytes.unwrap_or(u64::MAX);
        Ok(capacity_bytes.saturating_sub(state.count_used_bytes()))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.state.lock();
        state.start_operation()?;
        let inode = state.find_inode(from)?;
        state.change_link(Some(from), Some((to, inode)));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.state.lock();
        state.start_operation()?;
        state.find_inode(name)?;
        state.change_link(Some(name), None);
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        state.start_sync()?;
        state.unsynced_links.clear();
        state.durable_names = state.names.clone();
        Ok(())
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: SharedInode,
    boot_count: u64,
}

impl MemoryFile {
    fn lock_disk(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let state = self.disk.state.lock();
        match state.boot_count == self.boot_count {
            true => Ok(state),
            false => Err(io::Error::other("the file was opened before a crash")),
        }
    }

    /// Counts an operation and returns the length to which the capacity lets the file grow.
    fn start_change(&self) -> io::Result<u64> {
        let mut state = self.lock_disk()?;
        state.start_operation()?;
        Ok(state.capacity_bytes.map_or(u64::MAX, |capacity| {
            let free_bytes = capacity.saturating_sub(state.count_used_bytes());
            free_bytes + self.inode.lock().bytes.len() as u64
        }))
    }
}

impl DiskFile for MemoryFile {
    fn get_length(&self) -> io::Result<u64> {
        let _state = self.lock_disk()?;
        Ok(self.inode.lock().bytes.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.lock_disk()?;
        state.read_count += 1;
        let inode = self.inode.lock();
        let offsets = offset as usize..(offset as usize).saturating_add(buffer.len());
        if inode.unreadable_offsets.range(offsets).next().is_some() {
            return Err(io::Error::other("injected read failure"));
        }
        let rest = inode.bytes.get(offset as usize..).unwrap_or_default();
        io::Read::read_exact(&mut &*rest, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let max_length = self.start_change()?;
        let is_full = offset + bytes.len() as u64 > max_length;
        let byte_count = match is_full {
            true => (max_length - max_length % SECTOR_BYTES as u64).saturating_sub(offset) as usize,
            false => bytes.len(),
        };
        self.inode.lock().record_change(DataChange::Write {
            offset: offset as usize,
            bytes: bytes[..byte_count].to_vec(),
        });
        match is_full {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => Ok(()),
        }
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        if length > self.start_change()? {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let change = DataChange::SetLength(length as usize);
        self.inode.lock().record_change(change);
        Ok(())
    }

    fn allocate_space(&self, length: u64) -> io::Result<()> {
        self.set_length(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        let result = self.lock_disk()?.start_sync();
        self.inode.lock().persist_changes(|| result.is_ok());
        result
    }
}
