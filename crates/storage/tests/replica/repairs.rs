//! Any read that finds damage starts a repair, which rewrites only the files that it must.

use kiroa_storage::*;

use crate::{
    harness::*,
    salvage::{corrupt_block, create_options},
    scrub::run_scrub_pass,
};

fn create_retaining_replica() -> (MemoryDisk, Replica) {
    let disk = create_marked_disk();
    let replica = Replica::open_with(share_disk(&disk), &create_options()).unwrap();
    replica.commit_through(40).unwrap();
    replica.0.storage.append(&[], true).unwrap();
    (disk, replica)
}

/// Finishes the repair, and returns the number of segment files that it has replaced.
fn count_replaced_segments(disk: &MemoryDisk, replica: &Replica) -> usize {
    let mut names = list_segment_files(disk);
    assert!(names.len() > 2 && replica.0.storage.is_repairing());
    replica.0.storage.finish_repair(&replica.0.store).unwrap();
    let reopened = Replica::open_with(share_disk(&disk.copy_contents()), &create_options());
    assert_eq!(reopened.unwrap().get_height(), 40);
    names.retain(|name| !list_segment_files(disk).contains(name));
    names.len()
}

#[test]
fn read_of_a_damaged_block_starts_one_repair_and_then_a_request_to_the_peers() {
    for height in [5, 40] {
        let (disk, replica) = create_retaining_replica();
        let Recovered { storage, store, .. } = &replica.0;
        corrupt_block(&disk, height as usize);
        assert!(storage.read_receipts(height).unwrap_err().is_damage());
        assert!(storage.list_damage()[0].contains("log-"));
        // Reads that fail again must not restart the repair.
        for _ in 0..10_000 {
            if storage.is_repairing() {
                storage.step_checkpoint(store).unwrap();
                _ = storage.read_receipts(height);
            }
        }
        assert!(!storage.is_repairing());
        assert_eq!(storage.find_lost_heights(0), Some(height..=height));
        let reopened = Replica::open_with(share_disk(&disk), &create_options());
        assert_eq!(reopened.unwrap().get_height(), 40);
    }
}

#[test]
fn export_of_a_damaged_segment_file_starts_its_repair() {
    let (disk, replica) = create_retaining_replica();
    let Recovered { storage, store, .. } = &replica.0;
    for name in list_segment_files(&disk) {
        disk.corrupt_bit(&name, 100);
    }
    let request = TransferRequest::SegmentsUpTo {
        first_prefix: 0,
        max_height: 39,
    };
    assert!(storage.serve(store, &request).unwrap_err().is_damage());
    // The check that follows finds the other files.
    let segment_count = list_segment_files(&disk).len();
    assert_eq!(count_replaced_segments(&disk, &replica), segment_count);
}

#[test]
fn repair_of_a_segment_file_replaces_no_other() {
    let (disk, replica) = create_retaining_replica();
    replica.complete_checkpoint();
    disk.corrupt_bit(&list_segment_files(&disk)[1], 100);
    run_scrub_pass(&replica).unwrap();
    assert_eq!(count_replaced_segments(&disk, &replica), 1);
}

#[test]
fn repair_of_a_flipped_bit_in_a_small_file_replaces_no_segment() {
    for name in ["manifest", "identity"] {
        let (disk, replica) = create_retaining_replica();
        replica.complete_checkpoint();
        disk.corrupt_bit(name, 100);
        run_scrub_pass(&replica).unwrap();
        assert_eq!(count_replaced_segments(&disk, &replica), 0);
    }
}

#[test]
fn repair_of_the_identity_keeps_the_format_of_the_directory() {
    let (disk, replica) = create_retaining_replica();
    let expected = disk.export_files()["identity"].clone();
    disk.corrupt_bit("identity", 200);
    run_scrub_pass(&replica).unwrap();
    replica.0.storage.finish_repair(&replica.0.store).unwrap();
    assert_eq!(disk.export_files()["identity"], expected);
}

#[test]
fn repair_of_a_block_that_no_segment_needs_replaces_no_segment() {
    let (disk, replica) = create_retaining_replica();
    replica.complete_checkpoint();
    corrupt_block(&disk, 5);
    run_scrub_pass(&replica).unwrap();
    assert_eq!(count_replaced_segments(&disk, &replica), 0);
}

/// A known issue; see docs/known-issues.md.
#[test]
#[should_panic(
    expected = r#"every segment is rewritten for ["current log", "recent header", "no identity"]"#
)]
fn repair_of_the_end_of_the_log_or_of_a_missing_small_file_keeps_intact_segments() {
    let mut cases = vec!["current log", "recent header", "no identity"];
    cases.retain(|&case| {
        let (disk, replica) = create_retaining_replica();
        replica.complete_checkpoint();
        match case {
            "current log" => corrupt_block(&disk, 40),
            "recent header" => disk.corrupt_bit(
                "headers",
                8 * disk.export_files()["headers"].len() as u64 - 100,
            ),
            _ => disk.remove_file("identity").unwrap(),
        }
        run_scrub_pass(&replica).unwrap();
        list_segment_files(&disk).len() == count_replaced_segments(&disk, &replica)
    });
    assert!(cases.is_empty(), "every segment is rewritten for {cases:?}");
}
