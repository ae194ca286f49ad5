//! Identity, bootstrap and the real file system.

use std::sync::Arc;

use kiroa_storage::*;
use kiroa_types::{Hash, Header};

use crate::harness::*;

#[test]
fn foreign_directory_is_refused_with_its_cause_and_left_unchanged() {
    let (disk, _) = create_replica(2);
    let (files, own) = (disk.export_files(), CHAIN.identity);
    let base = Header::from_genesis_root(Hash::ZERO);
    for (identity, expected) in [
        (
            Identity {
                cluster_id: Hash::ZERO,
                ..own
            },
            "cluster id",
        ),
        (
            Identity { replica: 2, ..own },
            "state-1-0, but the configuration has state-1-2",
        ),
        (
            Identity {
                partition_count: 4,
                ..own
            },
            "partition count 2",
        ),
        (Identity { base, ..own }, "(genesis) state root"),
    ] {
        let error = open(
            share_disk(&disk),
            &ReplicaConfig::new(identity, 3, Default::default()),
            &Options::for_tests(),
            None,
        )
        .unwrap_err();
        assert!(
            error.to_string().contains(expected) && !error.is_damage(),
            "{error}"
        );
        assert_eq!(disk.export_files(), files);
    }
}

#[test]
fn wiped_disk_never_starts_from_genesis() {
    let (disk, _) = create_replica(2);
    assert!(!has_bootstrap_marker(share_disk(&disk)).unwrap());
    disk.wipe_contents();
    for _ in 0..2 {
        assert_eq!(open_receiver(&disk).unwrap().get_promised_epoch(), 0);
    }
}

#[test]
fn directory_with_state_refuses_a_bootstrap_marker() {
    let (disk, _) = create_replica(2);
    let error = write_bootstrap_marker(share_disk(&disk), &CHAIN.identity).unwrap_err();
    assert!(
        error.to_string().contains("already holds a state"),
        "{error}"
    );
}

#[test]
fn marked_directory_without_genesis_source_stays_marked() {
    let disk = create_marked_disk();
    let error = open(
        share_disk(&disk),
        &ReplicaConfig::new(CHAIN.identity, 3, Default::default()),
        &Options::for_tests(),
        None,
    )
    .unwrap_err();
    assert!(error.to_string().contains("no genesis"), "{error}");
    assert_eq!(Replica::open(&disk).unwrap().get_height(), 0);
}

#[test]
fn real_directory_is_locked_and_recovers_after_each_restart() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("data/state-1-0");
    write_bootstrap_marker(Arc::new(FileDisk::open(&path).unwrap()), &CHAIN.identity).unwrap();
    for height in (0..60).step_by(12) {
        let disk = Arc::new(FileDisk::open(&path).unwrap());
        let error = FileDisk::open(&path).unwrap_err();
        assert!(
            error.to_string().contains("locked by another process"),
            "{error}"
        );
        let replica = Replica::open_with(disk, &Options::for_tests()).unwrap();
        assert_eq!(replica.get_height(), height);
        replica.commit_through(height + 12).unwrap();
    }
}

#[test]
fn unsynced_copy_of_a_directory_survives_a_power_loss_after_its_start_p3() {
    let (used_disk, replica) = create_replica(30);
    replica.0.storage.append(&[], true).unwrap();
    for (source, height) in [(create_marked_disk(), 0), (used_disk, 30)] {
        let disk = MemoryDisk::new();
        for (name, bytes) in source.export_files() {
            (disk.open_file(&name, true).unwrap().write_at(0, &bytes)).unwrap();
        }
        let replica = Replica::open(&disk).unwrap();
        replica.commit_through(height + 1).unwrap();
        replica.0.storage.append(&[], true).unwrap();
        let synced_disk = disk.copy_synced_contents();
        assert_eq!(
            Replica::open(&synced_disk).unwrap().get_height(),
            height + 1
        );
    }
}

/// No process may open a running executable for writing, not even one of root.
#[test]
fn base_snapshot_without_write_access_is_read() {
    let path = std::env::current_exe().unwrap();
    let directory = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink(path, directory.path().join(BASE_SNAPSHOT_NAME)).unwrap();
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    write_bootstrap_marker(disk.clone(), &CHAIN.identity).unwrap();
    let error = open(
        disk,
        &ReplicaConfig::new(CHAIN.identity, 3, Default::default()),
        &Options::for_tests(),
        None,
    )
    .unwrap_err();
    assert!(
        error.to_string().contains("replace base.snapshot"),
        "{error}"
    );
}

#[test]
fn truncated_log_of_a_sole_replica_is_damage() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    write_bootstrap_marker(disk.clone(), &CHAIN.identity).unwrap();
    let setup = Setup {
        options: Options::default(),
        replica_count: 1,
    };
    let replica = Replica::open_as(disk.clone(), &setup).unwrap();
    replica.commit_through(3).unwrap();
    let names = disk.list_files().unwrap();
    let name = names.iter().rfind(|name| name.starts_with("log-")).unwrap();
    let segment = disk.open_file(name, false).unwrap();
    segment.set_length(4096).unwrap();
    let error = Replica::open_as(disk, &setup).unwrap_err();
    assert!(
        error.to_string().contains("but was synced up to"),
        "{error}"
    );
}
