//! P3: an incomplete copy of a sole replica's directory never opens without a synced block.

use std::{collections::BTreeMap, sync::Arc};

use kiroa_storage::*;

use crate::harness::*;

type Files = BTreeMap<String, Vec<u8>>;

fn open_sole_replica(disk: &MemoryDisk) -> Result<Replica> {
    Replica::open_as(share_disk(disk), &create_setup(1))
}

/// Calls `check_disk` after each block, across restarts, rotations and reuses of segments.
fn visit_heights(check_disk: impl Fn(&MemoryDisk, u64)) {
    let disk = create_marked_disk();
    let mut replica = open_sole_replica(&disk).unwrap();
    for height in 1..=30 {
        if height % 13 == 0 {
            disk.crash_process();
            replica = open_sole_replica(&disk).unwrap();
            check_disk(&disk, height - 1);
        }
        replica.commit_through(height).unwrap();
        check_disk(&disk, height);
    }
}

/// Returns whether `files` are refused and unchanged; otherwise they must have `expected_height`.
#[track_caller]
fn is_refused(files: &Files, expected_height: u64) -> bool {
    let disk = MemoryDisk::new();
    disk.replace_files(files.clone());
    let result = open_sole_replica(&disk);
    match &result {
        Ok(replica) => assert_eq!(
            replica.get_height() + replica.0.uncommitted.len() as u64,
            expected_height
        ),
        Err(error) => assert!(
            error.is_damage() && disk.export_files() == *files,
            "{error}"
        ),
    }
    result.is_err()
}

#[test]
fn copy_with_missing_or_short_files_is_refused_after_a_kill_or_a_power_loss() {
    visit_heights(|disk, height| {
        for files in [disk, &disk.copy_synced_contents()].map(MemoryDisk::export_files) {
            assert!(!is_refused(&files, height));
            for (name, bytes) in &files {
                let lengths = (0..bytes.len()).step_by(4096).map(Some);
                for length in lengths.chain([None]) {
                    let mut copy = files.clone();
                    copy.remove(name);
                    copy.extend(length.map(|length| (name.clone(), bytes[..length].to_vec())));
                    is_refused(&copy, height);
                    copy.insert("extent".to_owned(), Vec::new());
                    assert!(is_refused(&copy, height));
                    copy.remove("extent");
                    assert!(is_refused(&copy, height));
                }
            }
        }
    });
}

#[test]
fn copy_into_a_preallocated_segment_is_refused_after_a_kill() {
    visit_heights(|disk, height| {
        let mut files = disk.export_files();
        let name = find_last_segment(&files);
        for offset in (0..files[&name].len()).step_by(4096).rev() {
            files.get_mut(&name).unwrap()[offset..].fill(0);
            is_refused(&files, height);
        }
    });
}

#[test]
fn extent_is_restored_by_a_scrub_and_ignored_if_it_is_corrupt() {
    let disk = create_marked_disk();
    let replica = open_sole_replica(&disk).unwrap();
    disk.remove_file("extent").unwrap();
    (replica.0.storage.step_scrub(ScrubCursor::default())).unwrap();
    let mut files = disk.export_files();
    replica.commit_through(1).unwrap();
    assert!(!is_refused(&disk.export_files(), 1));
    files.insert("extent".to_owned(), disk.export_files()["extent"].clone());
    assert!(is_refused(&files, 1));
    // This is the documented way to accept the loss.
    files.get_mut("extent").unwrap().resize(512, 0);
    assert!(!is_refused(&files, 0));
    disk.corrupt_bit("extent", 100);
    assert!(!is_refused(&disk.export_files(), 1));
}

#[test]
fn segment_that_is_truncated_after_its_last_frame_is_repaired_by_a_scrub_or_a_clean_stop() {
    let operations: [fn(&Replica) -> Result<()>; 2] = [crate::scrub::scrub_and_repair, |replica| {
        replica.0.storage.finish_repair(&replica.0.store)
    }];
    for run_operation in operations {
        // The later segments are reused files.
        for height in 1..=30 {
            let disk = create_marked_disk();
            let replica = open_sole_replica(&disk).unwrap();
            let storage = &replica.0.storage;
            replica.commit_through(height).unwrap();
            let initial_name = find_last_segment(&disk.export_files());
            while find_last_segment(&disk.export_files()) == initial_name {
                storage.append(&[LogEntry::PromisedEpoch(1)], true).unwrap();
            }
            let name = find_last_segment(&disk.export_files());
            let segment = disk.open_file(&name, false).unwrap();
            segment.set_length(4096 + 512).unwrap();
            segment.sync_data().unwrap();
            run_operation(&replica).unwrap();
            let files = disk.copy_synced_contents().export_files();
            assert!(!is_refused(&files, height));
        }
    }
}

#[test]
fn directory_of_a_release_opens_after_any_crash_in_its_upgrade_and_beside_an_outdated_extent() {
    let later_disk = create_marked_disk();
    (open_sole_replica(&later_disk).unwrap().commit_through(30)).unwrap();
    let outdated_extent = later_disk.export_files().remove_entry("extent");
    let options = Options::for_tests();
    for (format, extent) in [(1, None), (2, None), (2, outdated_extent)] {
        let mut files = crate::formats::read_fixture(format);
        files.extend(extent);
        for seed in 0..400 {
            let disk = MemoryDisk::new();
            disk.replace_files(files.clone());
            let open_copy = || {
                open(
                    share_disk(&disk),
                    &ReplicaConfig::new(CHAIN.identity, 1, Default::default()),
                    &options,
                    None,
                )
            };
            disk.fail_after(seed / 10);
            assert!(!open_copy().is_err_and(|error| error.is_damage()));
            disk.lose_power(seed);
            assert!(matches!(open_copy(), Ok(Opened::Recovered(_))));
        }
    }
}

#[test]
fn repaired_log_opens_after_a_power_loss() {
    for height in 1..=10 {
        let disk = create_marked_disk();
        let replica = open_sole_replica(&disk).unwrap();
        let storage = &replica.0.storage;
        replica.commit_through(height).unwrap();
        storage.append(&[], true).unwrap();
        let segment_name = find_last_segment(&disk.export_files());
        let segment = disk.open_file(&segment_name, false).unwrap();
        segment.write_at(0, &[0xff; 16]).unwrap();
        segment.sync_data().unwrap();
        let mut next_cursor = Some(ScrubCursor::default());
        while let Some(cursor) = next_cursor {
            next_cursor = storage.step_scrub(cursor).unwrap();
        }
        while storage.is_checkpoint_due() {
            replica.complete_checkpoint();
        }
        assert_eq!(storage.list_damage(), [""; 0]);
        assert_ne!(find_last_segment(&disk.export_files()), segment_name);
        let restarted = open_sole_replica(&disk.copy_synced_contents()).unwrap();
        assert_eq!(restarted.get_height(), height);
    }
}

#[test]
fn stale_replica_changes_no_current_directory_that_replaces_its_own() {
    let root = tempfile::tempdir().unwrap();
    let lock_directory = |name| Arc::new(FileDisk::open(root.path().join(name)).unwrap());
    let open_replica = |name| Replica::open_as(lock_directory(name), &create_setup(1)).unwrap();
    for name in ["current", "data"] {
        write_bootstrap_marker(lock_directory(name), &CHAIN.identity).unwrap();
    }
    open_replica("current").commit_through(10).unwrap();
    let stale_replica = open_replica("data");
    for (from, to) in [("data", "stale"), ("current", "data")] {
        std::fs::rename(root.path().join(from), root.path().join(to)).unwrap();
    }
    let storage = &stale_replica.0.storage;
    let results = [
        storage.step_scrub(ScrubCursor::default()).map(drop),
        storage.probe_disk(),
    ];
    drop(stale_replica);
    assert_eq!(open_replica("data").get_height(), 10);
    assert!(results.iter().all(Result::is_err));
}

#[test]
fn stale_replica_scrubs_no_current_files_that_replace_its_own() {
    let (current_disk, disk) = (create_marked_disk(), create_marked_disk());
    open_sole_replica(&current_disk)
        .unwrap()
        .commit_through(10)
        .unwrap();
    let stale_replica = open_sole_replica(&disk).unwrap();
    let expected_files = current_disk.export_files();
    for (name, bytes) in &expected_files {
        disk.open_file(".copy", true)
            .unwrap()
            .write_at(0, bytes)
            .unwrap();
        disk.rename_file(".copy", name).unwrap();
    }
    let result = stale_replica.0.storage.step_scrub(ScrubCursor::default());
    let files = disk.export_files();
    assert!(
        expected_files
            .iter()
            .all(|(name, bytes)| files[name] == *bytes)
    );
    assert!(
        result.is_err()
            && stale_replica
                .0
                .storage
                .finish_repair(&stale_replica.0.store)
                .is_err()
    );
}
