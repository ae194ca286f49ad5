//! The stored formats match the files in `tests/fixtures/directory-v3`, and the earlier ones open.
//!
//! After a deliberate change of format, add a new version's fixture instead of replacing this one.

use std::{collections::BTreeMap, fs, path::Path};

use kiroa_storage::*;

use kiroa_types::BuildId;

use crate::harness::*;

pub(crate) fn read_fixture(version: u32) -> BTreeMap<String, Vec<u8>> {
    let path =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/directory-v{version}"));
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

fn recover_disk(disk: &MemoryDisk) -> Recovered {
    match open_disk(disk).unwrap() {
        Opened::Recovered(recovered) => *recovered,
        Opened::Empty(_) => panic!("expected a state"),
    }
}

fn create_build_entry() -> LogEntry {
    LogEntry::Build(CHAIN.blocks[3].version, BuildId(8))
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
        create_record_entry(3),
        create_build_entry(),
    ];
    replica.0.storage.append(&entries, true).unwrap();
    assert!(disk.export_files() == read_fixture(3));
}

#[test]
fn fixture_of_each_version_is_recovered_with_its_builds() {
    for (version, builds) in [
        (1, vec![BuildId::UNKNOWN]),
        (2, vec![BuildId(7), BuildId(8)]),
        (3, vec![BuildId(7), BuildId(8)]),
    ] {
        let disk = MemoryDisk::new();
        disk.replace_files(read_fixture(version));
        let recovered = recover_disk(&disk);
        assert_eq!(
            (
                recovered.committed.get_height(),
                recovered.uncommitted.len()
            ),
            (2, 1)
        );
        assert_eq!(
            (recovered.promised_epoch, get_log_epoch(&recovered)),
            (4, 3)
        );
        assert!(recovered.committed == CHAIN.headers[2]);
        assert_eq!(recovered.uncommitted[0].record.builds, builds);
        // The two versions encode the write set differently; recovery has checked its digest.
        let record = &recovered.uncommitted[0].record;
        assert!(
            *record
                == BlockRecord {
                    builds,
                    write_set: record.write_set.clone(),
                    ..CHAIN.blocks[3].clone()
                }
        );
    }
}

#[test]
fn directory_of_version_1_is_upgraded_and_its_log_continues() {
    let disk = MemoryDisk::new();
    disk.replace_files(read_fixture(1));
    let storage = recover_disk(&disk).storage;
    assert_eq!(disk.export_files()["identity"], read_fixture(3)["identity"]);
    storage
        .append(&[create_build_entry(), create_block_entry(4)], true)
        .unwrap();
    let storage = recover_disk(&disk).storage;
    let records = storage.read_blocks(2..5, usize::MAX).unwrap();
    let builds: Vec<_> = records.iter().map(|record| &record.builds[..]).collect();
    assert_eq!(
        builds,
        [
            &[BuildId::UNKNOWN][..],
            &[BuildId::UNKNOWN, BuildId(8)],
            &[BuildId(7)]
        ]
    );
}

#[test]
fn directory_of_version_2_is_upgraded_through_a_power_loss_at_every_operation_and_continues() {
    for operation_count in 0.. {
        let disk = MemoryDisk::new();
        disk.replace_files(read_fixture(2));
        disk.fail_after(operation_count);
        let is_finished = open_disk(&disk).is_ok();
        disk.lose_power(operation_count);
        let replica = Replica(recover_disk(&disk));
        for name in ["identity", "manifest"] {
            assert_eq!(disk.export_files()[name], read_fixture(3)[name]);
        }
        replica.commit_through(30).unwrap();
        assert_eq!(Replica::open(&disk).unwrap().get_height(), 30);
        if is_finished {
            break;
        }
    }
}

#[test]
fn inventory_from_before_a_rollback_does_not_describe_the_log_of_an_earlier_release() {
    for version in [1, 2] {
        let (disk, replica) = create_replica(1);
        replica.0.storage.write_inventory().unwrap();
        let mut files = read_fixture(version);
        files.insert(
            "inventory".to_owned(),
            disk.export_files()["inventory"].clone(),
        );
        let disk = MemoryDisk::new();
        disk.replace_files(files);
        assert_eq!(recover_disk(&disk).committed.get_height(), 2);
        assert!(!disk.export_files().contains_key("inventory"));
    }
}

#[test]
fn later_format_version_is_refused_and_is_not_damage() {
    let mut files = read_fixture(3);
    let identity = files.get_mut("identity").unwrap();
    identity[8] = 4;
    identity.truncate(identity.len() - 4);
    identity.extend(crc32fast::hash(identity).to_le_bytes());
    let disk = MemoryDisk::new();
    disk.replace_files(files);
    let error = open_disk(&disk).unwrap_err();
    assert!(
        matches!(error, StorageError::UnsupportedVersion { found: 4, .. }),
        "{error}"
    );
}

#[test]
fn shutdown_tokens_have_a_fixed_format_and_are_void_with_a_shorter_log_or_after_a_quarantine() {
    let (disk, replica) = create_replica(2);
    let mut earlier_files = disk.export_files();
    replica.commit_through(3).unwrap();
    replica
        .0
        .storage
        .write_shutdown_tokens(vec![(1, 9)])
        .unwrap();
    assert_eq!(recover_disk(&disk).shutdown_tokens, [(1, 9)]);
    let record = disk.export_files().remove("shutdown").unwrap();
    assert_eq!(record[..12], *b"KIROASHD\x01\0\0\0");
    assert_eq!(
        postcard::from_bytes(&record[12..]),
        Ok((replica.0.storage.count_log_bytes(), vec![(1u16, 9u128)]))
    );
    quarantine_damaged_files(std::sync::Arc::new(disk.clone())).unwrap();
    assert!(!disk.export_files().contains_key("shutdown"));
    earlier_files.insert("shutdown".to_owned(), record);
    disk.replace_files(earlier_files);
    assert_eq!(recover_disk(&disk).shutdown_tokens, []);
}
