//! The stored formats match the files in `tests/fixtures/directory-v5`, and the earlier ones open.
//!
//! After a deliberate change of format, add a new version's fixture instead of replacing this one.

use std::{collections::BTreeMap, fs, path::Path};

use kiroa_storage::*;

use kiroa_types::{BuildId, HistoryId};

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
        LogEntry::History(HistoryId(CHAIN.identity.cluster_id)),
        create_record_entry(3),
        create_build_entry(),
    ];
    replica.0.storage.append(&entries, true).unwrap();
    assert!(disk.export_files() == read_fixture(5));
}

#[test]
fn directory_keeps_format_4_while_the_cluster_uses_protocol_6() {
    let disk = MemoryDisk::new();
    disk.replace_files(read_fixture(4));
    let config = ReplicaConfig {
        protocol_version: 6,
        ..ReplicaConfig::new(CHAIN.identity, 3, Default::default())
    };
    open(share_disk(&disk), &config, &Options::for_tests(), None).unwrap();
    assert_eq!(disk.export_files()["identity"], read_fixture(4)["identity"]);
}

#[test]
fn fixture_of_each_version_is_recovered_with_its_builds() {
    for (version, builds) in [
        (1, vec![BuildId::UNKNOWN]),
        (2, vec![BuildId(7), BuildId(8)]),
        (3, vec![BuildId(7), BuildId(8)]),
        (4, vec![BuildId(7), BuildId(8)]),
        (5, vec![BuildId(7), BuildId(8)]),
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
        assert_eq!(recovered.promised_epoch, 4);
        assert_eq!(recovered.record, Some(create_record(3)));
        assert_eq!(recovered.history_id, HistoryId(CHAIN.identity.cluster_id));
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
    assert_eq!(disk.export_files()["identity"], read_fixture(5)["identity"]);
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
fn earlier_directory_is_upgraded_through_a_power_loss_at_every_operation_and_continues() {
    for version in 1..=4 {
        for operation_count in 0.. {
            let disk = MemoryDisk::new();
            disk.replace_files(read_fixture(version));
            disk.fail_after(operation_count);
            let result = open_disk(&disk).and_then(|opened| match opened {
                Opened::Recovered(recovered) => recovered
                    .storage
                    .append(&[LogEntry::PromisedEpoch(5)], true),
                Opened::Empty(_) => panic!("expected a state"),
            });
            disk.lose_power(operation_count);
            let files = disk.export_files();
            let replica = Replica(recover_disk(&disk));
            // An earlier release must refuse the directory before it would read a new frame.
            if replica.0.promised_epoch == 5 {
                assert_eq!((files["identity"][8], files["manifest"][8]), (5, 3));
            }
            assert_eq!(replica.0.record, Some(create_record(3)));
            assert_eq!((replica.get_height(), replica.0.uncommitted.len()), (2, 1));
            replica.commit_through(30).unwrap();
            let replica = Replica::open(&disk).unwrap();
            assert_eq!((replica.get_height(), get_log_epoch(&replica.0)), (30, 3));
            if result.is_ok() {
                assert_eq!(replica.0.promised_epoch, 5);
                break;
            }
        }
    }
}

#[test]
fn upgrade_removes_the_files_of_moves_unless_a_link_names_a_missing_block() {
    let format_link = |frame: u64| format!("link-{frame:016x}-{0:016x}-log-{0:016x}", 0);
    let mut files = read_fixture(3);
    let end = files["log-0000000000000000"].len() as u64;
    let names = [
        "inventory",
        "move_count",
        "released-2",
        "shutdown",
        "verified",
        &format_link(end - 4096),
    ];
    files.extend(names.map(|name| (name.to_owned(), b"1".to_vec())));
    files.insert("extent".to_owned(), vec![0; 512]);
    let disk = MemoryDisk::new();
    disk.replace_files(files);
    let config = ReplicaConfig::new(CHAIN.identity, 1, Default::default());
    let open_sole_replica = || open(share_disk(&disk), &config, &Options::for_tests(), None);

    disk.open_file(&format_link(end), true).unwrap();
    let files = disk.export_files();
    let error = open_sole_replica().unwrap_err();
    assert!(
        error.to_string().contains("records a later block"),
        "{error}"
    );
    assert!(disk.export_files() == files);

    disk.remove_file(&format_link(end)).unwrap();
    open_sole_replica().unwrap();
    assert!(
        !names
            .iter()
            .any(|&name| disk.export_files().contains_key(name))
    );
}

#[test]
fn later_format_version_is_refused_and_is_not_damage() {
    let mut files = read_fixture(5);
    let identity = files.get_mut("identity").unwrap();
    identity[8] = 6;
    identity.truncate(identity.len() - 4);
    identity.extend(crc32fast::hash(identity).to_le_bytes());
    let disk = MemoryDisk::new();
    disk.replace_files(files);
    let error = open_disk(&disk).unwrap_err();
    assert!(
        matches!(error, StorageError::UnsupportedVersion { found: 6, .. }),
        "{error}"
    );
}
