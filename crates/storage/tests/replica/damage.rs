//! Corrupt or missing data is reported, never read as an earlier or different state.

use kiroa_storage::*;

use crate::harness::*;

/// Returns whether opening reports damage; otherwise the state must be complete.
fn is_damage_reported(disk: &MemoryDisk, expected_height: u64) -> bool {
    let files = disk.export_files();
    match Replica::open(disk) {
        Ok(replica) => assert_eq!(replica.get_height(), expected_height),
        Err(error) => {
            assert!(error.is_damage(), "{error}");
            assert_eq!(disk.export_files(), files, "a failed open changes nothing");
            return true;
        }
    }
    false
}

#[test]
fn flipped_bit_anywhere_in_the_log_is_damage_even_in_the_last_frame() {
    let (disk, _) = create_replica(3);
    for (name, bytes) in disk.export_files() {
        for bit_index in (0..bytes.len() as u64 * 8).step_by(331) {
            let copy = disk.copy_contents();
            copy.corrupt_bit(&name, bit_index);
            assert!(is_damage_reported(&copy, 3), "bit {bit_index} of {name}");
        }
    }
}

#[test]
fn random_flipped_bit_is_damage_or_harmless() {
    let (disk, _) = create_replica(30);
    let run = |&seed: &u64| {
        let copy = disk.copy_contents();
        copy.corrupt_random_bit(seed).unwrap();
        is_damage_reported(&copy, 30)
    };
    assert!((0..400).filter(run).count() > 200);
}

#[test]
fn zeroed_sector_is_damage_if_a_later_frame_proves_that_it_was_synced() {
    let options = Options::default();
    let disk = create_marked_disk();
    let replica = Replica::open_with(share_disk(&disk), &options).unwrap();
    replica.commit_through(5).unwrap();
    let files = disk.export_files();
    let name = find_last_segment(&files);
    // The last frame holds the unsynced header of block 5.
    let segment = usize::from_str_radix(name.strip_prefix("log-").unwrap(), 16).unwrap();
    let log_bytes = replica.0.storage.count_log_bytes() as usize - segment;
    let last_frame = log_bytes - 4096;
    for offset in (0..log_bytes).step_by(512) {
        let mut files = files.clone();
        files.get_mut(&name).unwrap()[offset..offset + 512].fill(0);
        disk.replace_files(files);
        assert_eq!(
            is_damage_reported(&disk, 4),
            offset < last_frame,
            "offset {offset}"
        );
    }
}

#[test]
fn missing_or_halved_file_is_damage() {
    let (disk, replica) = create_replica(20);
    replica.complete_checkpoint();
    // Recovery removes the spare segments.
    Replica::open(&disk).unwrap();
    let files = disk.export_files();
    let mut unused_names = Vec::new();
    for (name, bytes) in &files {
        let (mut without, mut halved) = (files.clone(), files.clone());
        without.remove(name);
        halved.insert(name.clone(), bytes[..bytes.len() / 2].to_vec());
        for files in [without, halved] {
            disk.replace_files(files);
            if !is_damage_reported(&disk, 20) {
                unused_names.push(name);
            }
        }
    }
    assert_eq!(unused_names, [""; 0]);
}

#[test]
fn wrong_recorded_root_is_damage() {
    let (disk, replica) = create_replica(1);
    let header = CommittedHeader {
        subtree_root: CHAIN.headers[0].subtree_root,
        ..CHAIN.headers[2]
    };
    replica
        .0
        .storage
        .append(&[create_block_entry(2), LogEntry::Commit(header)], true)
        .unwrap();
    let error = open_disk(&disk).unwrap_err();
    assert!(
        error.is_damage() && error.to_string().contains("recovered root"),
        "{error}"
    );
}

#[test]
fn quarantine_survives_a_power_loss_at_every_operation_and_keeps_the_earlier_one() {
    let (original, _) = create_replica(12);
    original.corrupt_bit("manifest", 100);
    let mut files = original.export_files();
    let mut expected_names = Vec::from_iter(files.keys().map(|name| format!("damaged.2.{name}")));
    let earlier_names = Vec::from_iter(files.keys().map(|name| format!("damaged.{name}")));
    files.extend(earlier_names.iter().map(|name| (name.clone(), vec![1])));
    expected_names.extend(earlier_names.iter().cloned());
    expected_names.push("identity".to_owned());
    for seed in 0..200 {
        let disk = MemoryDisk::new();
        disk.replace_files(files.clone());
        disk.fail_after(seed % 20);
        let is_finished = quarantine_damaged_files(share_disk(&disk)).is_ok();
        disk.lose_power(seed);
        if let Err(error) = open_receiver(&disk) {
            assert!(error.is_damage() && !is_finished, "{error}");
            quarantine_damaged_files(share_disk(&disk)).unwrap();
            open_receiver(&disk).unwrap();
        }
        let mut names = disk.list_files().unwrap();
        // An intact identity may stay in place.
        names.push("damaged.2.identity".to_owned());
        names.sort();
        names.dedup();
        assert_eq!(names, expected_names);
        let files = disk.export_files();
        assert!(earlier_names.iter().all(|name| files[name] == [1]));
    }
}

#[test]
fn refused_start_changes_no_file_whichever_required_header_is_damaged() {
    let (disk, _) = create_replica(300);
    for height in [44, 45, 150, 280] {
        let copy = disk.copy_contents();
        copy.corrupt_bit("headers", (height * 256 + 9) * 8);
        let files = copy.export_files();
        let is_refused = open_disk(&copy).is_err_and(|error| error.is_damage());
        assert_eq!(is_refused, height > 300 - REQUIRED_HEADER_COUNT);
        assert!(!is_refused || copy.export_files() == files);
    }
}

#[test]
fn refused_start_does_not_upgrade_the_directory() {
    let disk = MemoryDisk::new();
    disk.replace_files(crate::formats::read_fixture(2));
    disk.corrupt_bit("checkpoint-1", 100);
    assert!(is_damage_reported(&disk, 2));
}
