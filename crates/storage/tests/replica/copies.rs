//! P3: an incomplete copy of a sole replica's directory never opens without a synced block.

use std::collections::BTreeMap;

use kiroa_storage::*;

use crate::harness::*;

pub(crate) type Files = BTreeMap<String, Vec<u8>>;

pub(crate) fn open_sole_replica(disk: &MemoryDisk) -> Result<Replica> {
    Replica::open_with(share_disk(disk), &create_options(true))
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
fn directory_of_a_release_opens_after_any_crash_in_its_upgrade_and_beside_an_outdated_extent() {
    let later_disk = create_marked_disk();
    (open_sole_replica(&later_disk).unwrap().commit_through(30)).unwrap();
    let outdated_extent = later_disk.export_files().remove_entry("extent");
    let options = create_options(true);
    for (format, extent) in [(1, None), (2, None), (2, outdated_extent)] {
        let mut files = crate::formats::read_fixture(format);
        files.extend(extent);
        for seed in 0..400 {
            let disk = MemoryDisk::new();
            disk.replace_files(files.clone());
            let open_copy = || open(share_disk(&disk), &CHAIN.identity, &options, None);
            disk.fail_after(seed / 10);
            assert!(!open_copy().is_err_and(|error| error.is_damage()));
            disk.lose_power(seed);
            assert!(matches!(open_copy(), Ok(Opened::Recovered(_))));
        }
    }
}
