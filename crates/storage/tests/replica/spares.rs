//! Unused log segments, whose files are kept for reuse.

use kiroa_storage::*;

use crate::{
    harness::*,
    scrub::{assert_repaired, run_scrub_pass},
};

/// Returns a replica at height 30, and the names of its spare segments.
fn create_replica_with_spares() -> (MemoryDisk, Replica, Vec<String>) {
    let (disk, replica) = create_replica(30);
    replica.complete_checkpoint();
    // Recovery removes the spare segments.
    let copy = disk.copy_contents();
    Replica::open(&copy).unwrap();
    let mut names = disk.list_files().unwrap();
    names.retain(|name| !copy.export_files().contains_key(name));
    assert!(!names.is_empty());
    (disk, replica, names)
}

#[test]
fn missing_spares_stop_neither_an_append_nor_a_checkpoint() {
    let (disk, replica, names) = create_replica_with_spares();
    names
        .iter()
        .for_each(|name| disk.remove_file(name).unwrap());
    for _ in 0..3 {
        replica.complete_checkpoint();
    }
    replica.commit_through(60).unwrap();
    assert_eq!(Replica::open(&disk).unwrap().get_height(), 60);
}

#[test]
fn removal_of_all_log_files_or_of_all_files_is_repaired() {
    for prefix in ["log-", ""] {
        let (disk, replica, _) = create_replica_with_spares();
        for name in disk.list_files().unwrap() {
            if name.starts_with(prefix) {
                disk.remove_file(&name).unwrap();
            }
        }
        assert_repaired(&disk, &replica);
    }
}

#[test]
fn damaged_spare_is_removed_before_it_is_reused() {
    let (disk, replica, names) = create_replica_with_spares();
    for name in &names {
        disk.corrupt_bit(name, ((16 << 10) - 100) * 8);
    }
    run_scrub_pass(&replica).unwrap();
    assert_eq!(replica.0.storage.count_found_damage(), names.len() as u64);
    for height in 31..=45 {
        replica.commit_through(height).unwrap();
        assert_eq!(
            Replica::open(&disk.copy_contents()).unwrap().get_height(),
            height
        );
    }
}

#[test]
fn file_that_held_a_large_frame_shrinks_before_it_is_reused() {
    let (disk, replica) = create_replica(10);
    let entries = vec![LogEntry::PromisedEpoch(1); 100_000];
    replica.0.storage.append(&entries, true).unwrap();
    replica.commit_through(60).unwrap();
    for (name, bytes) in disk.export_files() {
        assert!(bytes.len() < 32 << 10, "{name} has {} bytes", bytes.len());
    }
}
