//! Which blocks a replica retains, and that a transfer keeps them.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    sync::Arc,
    time::{Duration, SystemTime},
};

use kiroa_storage::*;
use parking_lot::Mutex;

use crate::harness::*;

const HOUR: Duration = Duration::from_secs(3600);

fn create_options(retained_block_count: u64, retained_duration: Duration) -> Options {
    Options {
        retained_block_count,
        retained_duration,
        max_retained_bytes: 1 << 30,
        ..Options::for_tests()
    }
}

fn get_first_height(replica: &Replica) -> u64 {
    replica.complete_checkpoint();
    replica.0.storage.get_block_heights().start
}

#[test]
fn blocks_are_retained_for_the_duration_within_the_size_limit() {
    let directory = tempfile::tempdir().unwrap();
    let disk: Arc<dyn Disk> = Arc::new(FileDisk::open(&directory).unwrap());
    write_bootstrap_marker(disk.clone(), &CHAIN.identity).unwrap();
    let mut options = create_options(1, HOUR);
    let replica = Replica::open_with(disk.clone(), &options).unwrap();
    replica.commit_through(20).unwrap();
    assert_eq!(get_first_height(&replica), 1);

    for entry in fs::read_dir(&directory).unwrap() {
        let file = File::open(entry.unwrap().path()).unwrap();
        file.set_modified(SystemTime::now() - 2 * HOUR).unwrap();
    }
    replica.commit_through(40).unwrap();
    assert!((18..=21).contains(&get_first_height(&replica)));

    options.max_retained_bytes = 32 << 10;
    assert!(get_first_height(&Replica::open_with(disk, &options).unwrap()) > 30);
}

#[test]
fn retained_blocks_survive_repeated_transfers() {
    for options in [create_options(200, Duration::ZERO), create_options(1, HOUR)] {
        let mut source = Replica::open_with(share_disk(&create_marked_disk()), &options).unwrap();
        source.commit_through(220).unwrap();
        for _ in 0..3 {
            let opened = open(
                Arc::new(MemoryDisk::new()),
                &ReplicaConfig::new(CHAIN.identity, 3, Default::default()),
                &options,
                None,
            );
            let Ok(Opened::Empty(mut receiver)) = opened else {
                panic!("expected an empty directory");
            };
            while let Some(request) = receiver.next_request() {
                let piece = source.0.storage.serve(&source.0.store, &request).unwrap();
                receiver.accept(piece).unwrap();
            }
            source = Replica::verify(receiver.finish().unwrap()).unwrap();
            source.complete_checkpoint();
        }
        let blocks = source.0.storage.read_blocks(21..221, usize::MAX).unwrap();
        assert!(blocks == CHAIN.blocks[21..221]);
    }
}

/// A disk that reports ages as after a power loss with the mount option `lazytime`: a file is old
/// unless the time of its last write is synced.
struct LazyTimeDisk {
    disk: MemoryDisk,
    synced_names: Arc<Mutex<BTreeSet<String>>>,
}

struct LazyTimeFile {
    file: Arc<dyn DiskFile>,
    name: String,
    synced_names: Arc<Mutex<BTreeSet<String>>>,
}

impl Disk for LazyTimeDisk {
    fn describe_location(&self) -> String {
        self.disk.describe_location()
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.disk.list_files()
    }

    fn open_file(&self, name: &str, should_create: bool) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(LazyTimeFile {
            file: self.disk.open_file(name, should_create)?,
            name: name.to_owned(),
            synced_names: self.synced_names.clone(),
        }))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename_file(from, to)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }
}

impl DiskFile for LazyTimeFile {
    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.synced_names.lock().remove(&self.name);
        self.file.write_at(offset, bytes)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_length(length)
    }

    fn allocate_space(&self, length: u64) -> io::Result<()> {
        self.file.allocate_space(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn sync_write_time(&self) -> io::Result<()> {
        self.synced_names.lock().insert(self.name.clone());
        Ok(())
    }

    fn get_age(&self) -> io::Result<Duration> {
        let is_synced = self.synced_names.lock().contains(&self.name);
        Ok(if is_synced { Duration::ZERO } else { 2 * HOUR })
    }
}

#[test]
fn retention_by_time_relies_only_on_synced_write_times() {
    let disk = Arc::new(LazyTimeDisk {
        disk: create_marked_disk(),
        synced_names: Arc::default(),
    });
    let replica = Replica::open_with(disk, &create_options(1, HOUR)).unwrap();
    replica.commit_through(20).unwrap();
    assert_eq!(get_first_height(&replica), 1);
}

#[test]
fn old_blocks_have_their_later_builds_and_no_rival_replaces_a_damaged_one() {
    let disk = create_marked_disk();
    let options = Options {
        log_segment_bytes: 1 << 20,
        ..create_options(100, Duration::ZERO)
    };
    let replica = Replica::open_with(share_disk(&disk), &options).unwrap();
    let (storage, mut expected) = (&replica.0.storage, CHAIN.blocks[1..=40].to_vec());
    replica.commit_through(9).unwrap();
    (storage.append(&[LogEntry::Block(CHAIN.rivals[10].clone())], true)).unwrap();
    replica.commit_through(19).unwrap();
    let build = kiroa_types::BuildId(8);
    expected[19].builds.push(build);
    let build_entry = LogEntry::Build(expected[19].version, build);
    let entries = [create_block_entry(20), build_entry, create_commit_entry(20)];
    storage.append(&entries, true).unwrap();
    replica.advance_store(20);
    replica.commit_through(40).unwrap();
    replica.complete_checkpoint();
    let restarted = Replica::open_with(share_disk(&disk.copy_contents()), &options).unwrap();
    for storage in [storage, &restarted.0.storage] {
        assert!(storage.read_blocks(1..41, usize::MAX).unwrap() == expected);
        assert!(storage.read_blocks(5..41, 0).unwrap() == expected[4..5]);
        assert!(storage.read_blocks(5..7, usize::MAX).unwrap() == expected[4..6]);
    }

    for height in [10, 30] {
        crate::salvage::corrupt_block(&disk, height);
    }
    let is_lost = |&height: &u64| storage.read_receipts(height).is_err();
    assert_eq!(Vec::from_iter((1..=40).filter(is_lost)), [10, 30]);
}
