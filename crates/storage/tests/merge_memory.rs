//! The memory of merges and of retained blocks. The allocator counts the whole process, so these tests
//! have their own binary, and run one at a time.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use kiroa_storage::*;
use kiroa_types::{BuildId, Hash, Header, UpdateListBuilder, Value};

static ALLOCATED_BYTES: AtomicUsize = AtomicUsize::new(0);
static TEST_LOCK: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

// SAFETY: both methods pass their arguments to `System` unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let byte_count = ALLOCATED_BYTES.fetch_add(layout.size(), Relaxed) + layout.size();
        PEAK_BYTES.fetch_max(byte_count, Relaxed);
        // SAFETY: the caller meets the same requirements.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: the caller meets the same requirements.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

const KEY_COUNT: usize = 100_000;
const RECORD_BYTES: usize = 41 * KEY_COUNT;

fn open_replica(disk: Arc<dyn Disk>, identity: Identity) -> Recovered {
    let options = Options {
        max_segment_bytes: 128 << 10,
        step_bytes: 32 << 10,
        retained_block_count: u64::MAX,
        ..Options::default()
    };
    let config = ReplicaConfig::new(identity, 3, Default::default());
    match open(disk, &config, &options, None).unwrap() {
        Opened::Recovered(recovered) => *recovered,
        Opened::Empty(_) => panic!("expected a state"),
    }
}

fn create_disk(path: &Path) -> (Arc<FileDisk>, Identity) {
    let disk = Arc::new(FileDisk::open(path).unwrap());
    let identity = Identity {
        cluster_id: Hash::ZERO,
        partition: 0,
        replica: 0,
        partition_count: 1,
        base: Header::from_genesis_root(Hash::ZERO),
    };
    write_base_snapshot(disk.clone(), identity.base, &[]).unwrap();
    write_bootstrap_marker(disk.clone(), &identity).unwrap();
    (disk, identity)
}

/// Commits one block whose keys share 16 bits.
fn commit_keys(Recovered { storage, store, .. }: &Recovered) {
    let (base, mut updates) = (storage.get_committed().header, UpdateListBuilder::default());
    for index in 0..KEY_COUNT {
        let mut key = Hash::digest(&index.to_le_bytes());
        key.0[..2].copy_from_slice(&[0x5a, 0xc3]);
        updates.push_set(&key, &Value::from_counter(u64::MAX));
    }
    let write_set = store.resolve(base.version, &[updates.finish()]).unwrap();
    let (block_hash, version) = (Hash::ZERO, base.version.derive_child(&Hash::ZERO));
    let record = BlockRecord {
        builds: vec![BuildId(1)],
        version,
        base_version: base.version,
        block_hash,
        epoch: 1,
        write_set: write_set.encode(),
        write_set_digest: write_set.digest(),
        receipts: Default::default(),
    };
    store.stage(base.version, version, write_set).unwrap();
    let header = CommittedHeader {
        header: Header {
            version,
            block_hash,
            ..base
        },
        subtree_root: store.compute_root(version).unwrap(),
    };
    let entries = [LogEntry::Block(record), LogEntry::Commit(header)];
    storage.append(&entries, true).unwrap();
    store.prune(version).unwrap();
}

fn run_checkpoint(Recovered { storage, store, .. }: &Recovered) {
    while storage.step_checkpoint(store).unwrap() != CheckpointProgress::Completed {}
}

fn page_out(Recovered { storage, store, .. }: &Recovered) {
    store.set_memory_limit(RECORD_BYTES as u64);
    storage.step_merge(store).unwrap();
    assert!(store.get_memory_usage().resident_bytes < RECORD_BYTES as u64 / 100);
}

fn serve_piece(Recovered { storage, store, .. }: &Recovered) {
    let request = TransferRequest::Segments { first_prefix: 0 };
    storage.serve(store, &request).unwrap();
}

#[test]
fn merges_of_keys_with_a_common_prefix_hold_one_segment_at_a_time() {
    let _guard = TEST_LOCK.lock();
    let operations: [fn(&Recovered); 3] = [page_out, run_checkpoint, serve_piece];
    let peaks = operations.map(|operation| {
        let directory = tempfile::tempdir().unwrap();
        let (disk, identity) = create_disk(directory.path());
        let replica = open_replica(disk.clone(), identity);
        commit_keys(&replica);
        let initial_bytes = ALLOCATED_BYTES.load(Relaxed);
        PEAK_BYTES.store(initial_bytes, Relaxed);
        operation(&replica);
        let peak_bytes = PEAK_BYTES.load(Relaxed) - initial_bytes;
        let committed = replica.storage.get_committed();
        drop(replica);
        // The start verifies the files against the root.
        assert_eq!(open_replica(disk, identity).committed, committed);
        peak_bytes
    });
    assert!(peaks.iter().all(|&it| it < RECORD_BYTES / 2), "{peaks:?}");
}

/// Commits `block_count` empty blocks in one frame.
fn commit_empty_blocks(Recovered { storage, store, .. }: &Recovered, block_count: usize) {
    let (mut committed, mut entries) = (storage.get_committed(), Vec::new());
    for _ in 0..block_count {
        let base_version = committed.header.version;
        let version = base_version.derive_child(&committed.header.block_hash);
        let write_set = store.resolve(base_version, &[]).unwrap();
        entries.push(LogEntry::Block(BlockRecord {
            builds: vec![BuildId(1)],
            version,
            base_version,
            block_hash: committed.header.block_hash,
            epoch: 1,
            write_set: write_set.encode(),
            write_set_digest: write_set.digest(),
            receipts: Default::default(),
        }));
        store.stage(base_version, version, write_set).unwrap();
        store.prune(version).unwrap();
        committed.header.version = version;
        entries.push(LogEntry::Commit(committed));
    }
    storage.append(&entries, false).unwrap();
}

#[test]
fn retained_blocks_take_less_than_10_bytes_each() {
    const BLOCK_COUNT: usize = 10_000;
    let _guard = TEST_LOCK.lock();
    let directory = tempfile::tempdir().unwrap();
    let (disk, identity) = create_disk(directory.path());
    // Returns the allocated bytes while the replica runs, and after a restart.
    let add_blocks = |block_count: usize| {
        let replica = open_replica(disk.clone(), identity);
        for _ in 0..block_count / 1000 {
            // A leader's frames have few blocks, and those of a transfer many.
            (0..100).for_each(|_| commit_empty_blocks(&replica, 1));
            commit_empty_blocks(&replica, 900);
            run_checkpoint(&replica);
        }
        let running_bytes = ALLOCATED_BYTES.load(Relaxed);
        drop(replica);
        let replica = open_replica(disk.clone(), identity);
        let end = replica.storage.get_block_heights().end;
        let records = replica.storage.read_blocks(1..end, usize::MAX).unwrap();
        assert!(records.into_iter().map(|it| it.version.height).eq(1..end));
        [running_bytes, ALLOCATED_BYTES.load(Relaxed)]
    };
    let (before, after) = (add_blocks(2000), add_blocks(BLOCK_COUNT));
    for (before, after) in before.into_iter().zip(after) {
        assert!(after < before + 10 * BLOCK_COUNT, "{before}, {after}");
    }
}

/// A known issue; see docs/known-issues.md.
#[test]
#[should_panic(expected = "bytes for each block: above the checkpoint")]
fn blocks_above_the_checkpoint_and_salvaged_ones_take_less_than_10_bytes_each() {
    const BLOCK_COUNT: usize = 10_000;
    let _guard = TEST_LOCK.lock();
    let directory = tempfile::tempdir().unwrap();
    let (disk, identity) = create_disk(directory.path());
    let replica = open_replica(disk.clone(), identity);
    for _ in 0..2 {
        commit_empty_blocks(&replica, 1000);
        run_checkpoint(&replica);
    }
    let initial_bytes = ALLOCATED_BYTES.load(Relaxed);
    let measure_block_bytes =
        || ALLOCATED_BYTES.load(Relaxed).saturating_sub(initial_bytes) / BLOCK_COUNT;
    for _ in 0..BLOCK_COUNT / 1000 {
        commit_empty_blocks(&replica, 1000);
        run_checkpoint(&replica);
    }
    assert!(measure_block_bytes() < 10, "{}", measure_block_bytes());
    disk.remove_file("identity").unwrap();
    replica.storage.finish_repair(&replica.store).unwrap();
    assert!(replica.storage.read_receipts(1).unwrap().is_some());
    let salvaged_bytes = measure_block_bytes();
    (0..BLOCK_COUNT / 1000).for_each(|_| commit_empty_blocks(&replica, 1000));
    let recent_bytes = measure_block_bytes().saturating_sub(salvaged_bytes);
    assert!(
        recent_bytes.max(salvaged_bytes) < 10,
        "bytes for each block: above the checkpoint {recent_bytes}, salvaged {salvaged_bytes}"
    );
}
