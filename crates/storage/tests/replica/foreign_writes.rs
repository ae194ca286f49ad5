//! P3: a running sole replica loses no block when an old copy of its directory arrives again.

use std::{fs, sync::Arc};

use kiroa_storage::*;

use crate::{
    copies::{Files, open_sole_replica},
    harness::*,
};

const COPIED_HEIGHT: u64 = 9;

/// Returns a replica at `height`, and the files of the clean stop from which it started.
fn start_from_copy(height: u64) -> (MemoryDisk, Replica, Files) {
    let disk = create_marked_disk();
    let original = open_sole_replica(&disk).unwrap();
    original.commit_through(COPIED_HEIGHT).unwrap();
    original.0.storage.write_inventory().unwrap();
    let old_files = disk.export_files();
    let replica = open_sole_replica(&disk).unwrap();
    replica.commit_through(height).unwrap();
    replica.0.storage.append(&[], true).unwrap();
    (disk, replica, old_files)
}

fn copy_files(disk: &MemoryDisk, files: &Files, is_in_place: bool) {
    for (name, bytes) in files {
        let written_name = if is_in_place { name } else { ".copy" };
        let file = disk.open_file(written_name, true).unwrap();
        file.set_length(0).unwrap();
        file.write_at(0, bytes).unwrap();
        file.sync_data().unwrap();
        disk.rename_file(written_name, name).unwrap();
    }
    disk.sync_directory().unwrap();
}

#[track_caller]
fn assert_durable_height(disk: &MemoryDisk, expected_height: u64) {
    let copy = open_sole_replica(&disk.copy_synced_contents()).unwrap();
    assert_eq!(
        copy.get_height() + copy.0.uncommitted.len() as u64,
        expected_height
    );
}

#[test]
fn replaced_or_unlinked_files_are_restored_by_each_sync_probe_scrub_and_stop() {
    let operations: [fn(&Storage) -> Result<()>; 4] = [
        |storage| storage.append(&[], true),
        Storage::probe_disk,
        |storage| storage.step_scrub(ScrubCursor::default()).map(drop),
        Storage::write_inventory,
    ];
    for height in COPIED_HEIGHT..40 {
        for (operation, is_unlinked) in operations.iter().flat_map(|it| [(it, false), (it, true)]) {
            let (disk, replica, old_files) = start_from_copy(height);
            assert_eq!(replica.0.storage.count_foreign_writes(), 0);
            let expected_files = disk.export_files();
            match is_unlinked {
                true => (expected_files.keys()).for_each(|name| disk.remove_file(name).unwrap()),
                false => copy_files(&disk, &old_files, false),
            }
            operation(&replica.0.storage).unwrap();
            assert_durable_height(&disk, height);
            let files = disk.export_files();
            assert!(
                expected_files
                    .iter()
                    .all(|(name, bytes)| files[name] == *bytes)
            );
        }
    }
}

#[test]
fn block_after_a_repeated_copy_is_durable_when_its_append_returns() {
    let (disk, replica, old_files) = start_from_copy(COPIED_HEIGHT);
    for height in COPIED_HEIGHT + 1..60 {
        if height % 3 != 0 {
            copy_files(&disk, &old_files, false);
            replica.0.storage.step_checkpoint(&replica.0.store).unwrap();
        }
        replica.commit_through(height).unwrap();
        assert_durable_height(&disk, height);
    }
}

#[test]
fn files_that_were_overwritten_in_place_are_refused_after_a_probe_and_repaired_before_a_stop() {
    for height in COPIED_HEIGHT + 1..40 {
        let (disk, replica, old_files) = start_from_copy(height);
        let Recovered { storage, store, .. } = &replica.0;
        copy_files(&disk, &old_files, true);
        storage.probe_disk().unwrap();
        assert!(open_sole_replica(&disk.copy_synced_contents()).is_err_and(|it| it.is_damage()));
        storage.repair_foreign_writes(store).unwrap();
        storage.write_inventory().unwrap();
        assert_durable_height(&disk, height);
    }
}

#[test]
fn deleted_or_replaced_directory_is_locked_and_restored() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("replica");
    let lock_directory = || Arc::new(FileDisk::open(&path).unwrap());
    write_bootstrap_marker(lock_directory(), &CHAIN.identity).unwrap();
    let replica = Replica::open_with(lock_directory(), &create_options(true)).unwrap();
    replica.commit_through(2).unwrap();
    fs::remove_dir_all(&path).unwrap();
    replica.commit_through(3).unwrap();
    fs::rename(&path, root.path().join("previous")).unwrap();
    fs::create_dir(&path).unwrap();
    replica.commit_through(4).unwrap();
    assert!(matches!(
        FileDisk::open(&path),
        Err(StorageError::Locked { .. })
    ));
    drop(replica);
    let replica = Replica::open_with(lock_directory(), &create_options(true)).unwrap();
    assert_eq!(replica.get_height(), 4);

    fs::remove_dir_all(&path).unwrap();
    let other_owner = lock_directory();
    assert!(replica.commit_through(5).is_err());
    assert_eq!(other_owner.list_files().unwrap(), [""; 0]);
}
