//! The stored formats match the files in `tests/fixtures/directory-v1`.
//!
//! After a deliberate change of format, add a new version's fixture instead of replacing this one.

use std::{collections::BTreeMap, fs, path::Path};

use kiroa_storage::*;

use crate::harness::*;

fn read_fixture() -> BTreeMap<String, Vec<u8>> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/directory-v1");
    let read_file = |entry: fs::DirEntry| {
        (
            entry.file_name().into_string().unwrap(),
            fs::read(entry.path()).unwrap(),
        )
    };
    fs::read_dir(path)
        .unwrap()
        .map(|entry| entry.unwrap())
        .map(read_file)
        .collect()
}

#[test]
fn written_files_equal_the_fixture() {
    let (disk, replica) = create_replica(1);
    replica.complete_checkpoint();
    let entries = [
        LogEntry::PromisedEpoch(4),
        create_block_entry(2),
        create_commit_entry(2),
        create_block_entry(3),
        LogEntry::LogEpoch(3),
    ];
    replica.0.storage.append(&entries, true).unwrap();
    assert!(disk.export_files() == read_fixture());
}

#[test]
fn fixture_is_recovered() {
    let disk = MemoryDisk::new();
    disk.replace_files(read_fixture());
    let recovered = Replica::open(&disk).unwrap().0;
    assert_eq!(
        (
            recovered.committed.get_height(),
            recovered.uncommitted.len()
        ),
        (2, 1)
    );
    assert_eq!((recovered.promised_epoch, recovered.log_epoch), (4, 3));
}

#[test]
fn later_format_version_is_refused_and_is_not_damage() {
    let mut files = read_fixture();
    let identity = files.get_mut("identity").unwrap();
    identity[8] = 2;
    identity.truncate(identity.len() - 4);
    identity.extend(crc32fast::hash(identity).to_le_bytes());
    let disk = MemoryDisk::new();
    disk.replace_files(files);
    let error = open_disk(&disk).unwrap_err();
    assert!(
        matches!(error, StorageError::UnsupportedVersion { found: 2, .. }),
        "{error}"
    );
}
