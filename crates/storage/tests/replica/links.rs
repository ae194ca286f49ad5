//! P3: an older copy that replaces a sole replica's files never opens without the later blocks.

use std::{collections::BTreeMap, fs, path::PathBuf, sync::Arc};

use kiroa_storage::*;

use crate::harness::*;

type Files = BTreeMap<String, Vec<u8>>;

const FIRST_SEGMENT: &str = "log-0000000000000000";

/// A directory of the real file system, which has hard links.
struct DataDirectory {
    root: tempfile::TempDir,
    options: Options,
}

impl DataDirectory {
    /// Returns a directory at `height`, and its files after a clean stop.
    fn create(options: Options, height: u64) -> (Self, Files) {
        let root = tempfile::tempdir().unwrap();
        let directory = Self { root, options };
        write_bootstrap_marker(directory.lock_disk(), &CHAIN.identity).unwrap();
        let replica = directory.start_replica(height);
        replica.0.storage.write_inventory().unwrap();
        let files = directory.read_files();
        (directory, files)
    }

    fn create_with_one_segment(height: u64) -> (Self, Files) {
        let options = Options {
            log_segment_bytes: 1 << 20,
            ..create_options(true)
        };
        Self::create(options, height)
    }

    fn lock_disk(&self) -> Arc<FileDisk> {
        Arc::new(FileDisk::open(self.root.path()).unwrap())
    }

    fn open_replica(&self) -> Result<Replica> {
        Replica::open_with(self.lock_disk(), &self.options)
    }

    fn start_replica(&self, height: u64) -> Replica {
        let replica = self.open_replica().unwrap();
        replica.commit_through(height).unwrap();
        replica
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn read_files(&self) -> Files {
        let entries = fs::read_dir(self.root.path()).unwrap();
        let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
        (names.map(|name| (name.clone(), fs::read(self.get_path(&name)).unwrap()))).collect()
    }

    /// Writes each of `files` under a temporary name and renames it, as `rsync` does.
    fn replace_files(&self, files: &Files) {
        for (name, bytes) in files {
            fs::write(self.get_path(".copy"), bytes).unwrap();
            fs::rename(self.get_path(".copy"), self.get_path(name)).unwrap();
        }
    }

    fn remove_links(&self) {
        for name in list_link_names(&self.read_files()) {
            fs::remove_file(self.get_path(&name)).unwrap();
        }
    }

    /// Returns the error of a start, which must change no file.
    #[track_caller]
    fn assert_refused(&self) -> String {
        let expected_files = self.read_files();
        let error = self.open_replica().map(|it| it.get_height()).unwrap_err();
        assert!(error.is_damage(), "{error}");
        assert!(self.read_files() == expected_files);
        error.to_string()
    }

    /// Follows the advice in the error of a start, and returns the height after it.
    #[track_caller]
    fn restore_blocks(&self) -> u64 {
        let error = self.assert_refused();
        let names = (error.split_once("rename "))
            .and_then(|(_, rest)| rest.strip_suffix(", and delete `inventory`"))
            .and_then(|names| names.split_once(" to "));
        let (from, to) = names.unwrap_or_else(|| panic!("{error}"));
        fs::rename(self.get_path(from), self.get_path(to)).unwrap();
        fs::remove_file(self.get_path("inventory")).unwrap();
        self.open_replica().unwrap().get_height()
    }
}

fn list_link_names(files: &Files) -> Vec<String> {
    let names = files.keys().filter(|name| name.starts_with("link-"));
    names.cloned().collect()
}

#[test]
fn blocks_survive_an_older_copy_across_restarts_rotations_and_checkpoints() {
    let options = Options {
        retained_block_count: 1024,
        max_retained_bytes: 1 << 30,
        ..create_options(true)
    };
    for copied_height in 0..=3 {
        for added_counts in [&[1][..], &[1, 1], &[1, 2], &[12], &[6, 12]] {
            let (directory, old_files) = DataDirectory::create(options, copied_height);
            let mut expected_height = copied_height;
            for added_count in added_counts {
                expected_height = copied_height + added_count;
                directory.start_replica(expected_height);
            }
            directory.replace_files(&old_files);
            // The copy of a full segment lacks no frame.
            let height = (directory.open_replica().map(|it| it.get_height()))
                .unwrap_or_else(|_| directory.restore_blocks());
            assert_eq!(height, expected_height);
        }
    }
}

#[test]
fn older_copy_of_expired_segments_never_opens_at_a_lower_height() {
    for expected_height in (10..=30).step_by(4) {
        let (directory, old_files) = DataDirectory::create(create_options(true), 3);
        directory.start_replica(expected_height);
        directory.replace_files(&old_files);
        match directory.open_replica() {
            Ok(replica) => assert_eq!(replica.get_height(), expected_height),
            Err(_) => drop(directory.assert_refused()),
        }
    }
}

#[test]
fn running_replica_saves_its_replaced_segment_and_acknowledges_nothing_more() {
    let operations: [fn(&Storage) -> Result<()>; 3] = [
        |storage| storage.append(&[create_block_entry(6)], true),
        |storage| storage.step_scrub(ScrubCursor::default()).map(drop),
        |storage| storage.write_inventory(),
    ];
    for run_operation in operations {
        for should_remove_links in [false, true] {
            let (directory, old_files) = DataDirectory::create_with_one_segment(2);
            let replica = directory.start_replica(5);
            replica.0.storage.append(&[], true).unwrap();
            if should_remove_links {
                directory.remove_links();
            }
            directory.replace_files(&old_files);
            let error = run_operation(&replica.0.storage).unwrap_err().to_string();
            assert!(error.contains("was replaced"), "{error}");
            drop(replica);
            let files = directory.read_files();
            assert!(old_files.iter().all(|(name, bytes)| files[name] == *bytes));
            assert_eq!(directory.restore_blocks(), 5);
        }
    }
}

#[test]
fn older_copy_that_is_written_in_place_is_refused_until_the_links_are_removed() {
    let (directory, old_files) = DataDirectory::create_with_one_segment(2);
    directory.start_replica(3);
    for (name, bytes) in &old_files {
        fs::write(directory.get_path(name), bytes).unwrap();
    }
    let error = directory.assert_refused();
    assert!(error.ends_with("move every `link-*` away"), "{error}");
    directory.remove_links();
    assert_eq!(directory.open_replica().unwrap().get_height(), 2);
}

#[test]
fn copy_with_every_block_opens_over_a_log_with_more_promises() {
    for current_height in [2, 3] {
        let (directory, _) = DataDirectory::create_with_one_segment(2);
        let (_, current_files) = DataDirectory::create_with_one_segment(current_height);
        for epoch in 1..=5 {
            let storage = directory.start_replica(2).0.storage;
            (storage.append(&[LogEntry::PromisedEpoch(epoch)], true)).unwrap();
        }
        directory.replace_files(&current_files);
        let replica = directory.open_replica().unwrap();
        assert_eq!(replica.get_height(), current_height);
    }
}

#[test]
fn block_that_was_synced_without_its_link_is_linked_by_the_next_sync() {
    let (directory, old_files) = DataDirectory::create_with_one_segment(2);
    directory.start_replica(3);
    directory.remove_links();
    let storage = directory.start_replica(3).0.storage;
    storage.append(&[LogEntry::LogEpoch(1)], true).unwrap();
    drop(storage);
    directory.replace_files(&old_files);
    assert_eq!(directory.restore_blocks(), 3);
}

#[test]
fn each_segment_has_at_most_one_link_until_it_leaves_the_log() {
    let (directory, _) = DataDirectory::create_with_one_segment(1);
    directory.start_replica(2);
    assert_eq!(list_link_names(&directory.read_files()).len(), 1);
    let (_, files) = DataDirectory::create(create_options(true), 30);
    assert!(!files.contains_key(FIRST_SEGMENT));
    assert_eq!(list_link_names(&files), [""; 0]);
}

#[test]
fn current_files_that_a_stale_replica_scrubs_during_their_copy_never_open_at_a_lower_height() {
    for expected_height in [3, 10, 30] {
        let (_, current_files) = DataDirectory::create(create_options(true), expected_height);
        for first_late_name in current_files.keys() {
            let (directory, _) = DataDirectory::create(create_options(true), 2);
            let replica = directory.start_replica(2);
            let mut early_files = current_files.clone();
            let late_files = early_files.split_off(first_late_name);
            let storage = &replica.0.storage;
            for files in [early_files, late_files] {
                directory.replace_files(&files);
                let mut cursor = ScrubCursor::default();
                while let Ok(Some(next_cursor)) = storage.step_scrub(cursor) {
                    cursor = next_cursor;
                }
                while storage.is_checkpoint_due()
                    && storage.step_checkpoint(&replica.0.store).is_ok()
                {}
            }
            drop(replica);
            match directory.open_replica() {
                Ok(replica) => assert_eq!(replica.get_height(), expected_height),
                Err(_) => drop(directory.assert_refused()),
            }
            directory.replace_files(&current_files);
            let replica = directory.open_replica().unwrap();
            assert_eq!(replica.get_height(), expected_height);
        }
    }
}

#[test]
fn link_that_is_copied_after_the_start_overwrites_no_segment() {
    let (directory, files) = DataDirectory::create_with_one_segment(1);
    directory.remove_links();
    let replica = directory.start_replica(1);
    (replica.0.storage.append(&[LogEntry::LogEpoch(1)], true)).unwrap();
    let name = list_link_names(&files).pop().unwrap();
    fs::write(directory.get_path(&name), &files[&name]).unwrap();
    replica.commit_through(3).unwrap();
    drop(replica);
    assert_eq!(directory.open_replica().unwrap().get_height(), 3);
}

#[test]
fn link_of_another_history_is_not_advised_and_prevents_no_start_without_a_bound() {
    let (directory, _) = DataDirectory::create_with_one_segment(1);
    let (_, other_files) = DataDirectory::create_with_one_segment(2);
    let storage = directory.start_replica(1).0.storage;
    storage.append(&[LogEntry::LogEpoch(1)], true).unwrap();
    drop(storage);
    directory.start_replica(3);
    directory.start_replica(4);
    directory.replace_files(&other_files);
    let error = directory.assert_refused();
    assert!(error.ends_with("move every `link-*` away"), "{error}");
    // The manifest of an earlier release voids the bound too.
    fs::write(directory.get_path("extent"), [0; 512]).unwrap();
    for _ in 0..2 {
        assert_eq!(directory.open_replica().unwrap().get_height(), 2);
    }
}

#[test]
fn clean_stop_keeps_a_longer_log_that_was_copied_in_place() {
    let (directory, _) = DataDirectory::create_with_one_segment(4);
    let (current_directory, _) = DataDirectory::create_with_one_segment(6);
    // A start removes the unused end of the segment.
    current_directory.start_replica(6);
    let replica = directory.start_replica(5);
    replica.0.storage.append(&[], true).unwrap();
    for (name, bytes) in current_directory.read_files() {
        fs::write(directory.get_path(&name), bytes).unwrap();
    }
    replica.0.storage.write_inventory().unwrap();
    drop(replica);
    assert_eq!(directory.open_replica().unwrap().get_height(), 6);
}

#[test]
fn inventory_of_an_expired_segment_prevents_no_start() {
    let (directory, old_files) = DataDirectory::create(create_options(true), 1);
    directory.start_replica(30);
    fs::write(directory.get_path("inventory"), &old_files["inventory"]).unwrap();
    assert_eq!(directory.open_replica().unwrap().get_height(), 30);
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "block 2 is lost")]
fn older_copy_over_a_sealed_segment_loses_no_retained_block() {
    let options = Options {
        retained_block_count: 1024,
        max_retained_bytes: 1 << 30,
        ..create_options(true)
    };
    let (directory, old_files) = DataDirectory::create(options, 1);
    let replica = directory.start_replica(6);
    let storage = &replica.0.storage;
    assert_eq!(storage.read_blocks(2..3, 0).unwrap().len(), 1);
    directory.replace_files(&old_files);
    let mut next_cursor = Some(ScrubCursor::default());
    while let Some(cursor) = next_cursor {
        next_cursor = storage.step_scrub(cursor).unwrap();
    }
    while storage.is_checkpoint_due() {
        replica.complete_checkpoint();
    }
    let blocks = storage.read_blocks(2..3, 0).unwrap_or_default();
    assert_eq!(blocks.len(), 1, "block 2 is lost");
}

#[test]
fn deleted_current_segment_is_saved_before_an_acknowledgement() {
    for (initial_height, is_copied) in [(1, false), (1, true), (2, false), (2, true)] {
        let (directory, old_files) = DataDirectory::create_with_one_segment(1);
        let replica = directory.start_replica(initial_height);
        fs::remove_file(directory.get_path(FIRST_SEGMENT)).unwrap();
        directory.remove_links();
        (replica
            .0
            .storage
            .append(&[LogEntry::PromisedEpoch(1)], true))
        .unwrap();
        replica.commit_through(4).unwrap();
        for (name, bytes) in old_files
            .iter()
            .filter(|it| is_copied || it.0 == "inventory")
        {
            fs::write(directory.get_path(name), bytes).unwrap();
        }
        drop(replica);
        assert_eq!(directory.restore_blocks(), 4);
    }
}

#[test]
fn older_copy_that_deletes_the_current_segment_is_refused_after_a_sync_or_a_clean_stop() {
    let operations: [fn(&Storage) -> Result<()>; 2] = [
        |storage| storage.append(&[], true),
        Storage::write_inventory,
    ];
    // The inventory lists the segment under its own name, so a clean stop reports its absence.
    for (run_operation, should_succeed) in operations.into_iter().zip([true, false]) {
        let (directory, old_files) = DataDirectory::create(create_options(true), 1);
        let replica = directory.start_replica(5);
        for name in directory.read_files().keys() {
            fs::remove_file(directory.get_path(name)).unwrap();
        }
        directory.replace_files(&old_files);
        assert_eq!(run_operation(&replica.0.storage).is_ok(), should_succeed);
        drop(replica);
        directory.assert_refused();
    }
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "that the node left")]
fn inventory_of_an_earlier_stop_prevents_no_start() {
    let (directory, old_files) = DataDirectory::create_with_one_segment(1);
    directory.start_replica(2);
    fs::write(directory.get_path("inventory"), &old_files["inventory"]).unwrap();
    assert_eq!(directory.open_replica().unwrap().get_height(), 2);
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "move_count is missing")]
fn scrub_restores_a_deleted_move_count() {
    let (directory, _) = DataDirectory::create_with_one_segment(1);
    let path = directory.get_path("move_count");
    fs::write(&path, "2\n").unwrap();
    let storage = directory.start_replica(1).0.storage;
    fs::remove_file(&path).unwrap();
    storage.step_scrub(ScrubCursor::default()).unwrap();
    assert!(path.exists(), "move_count is missing");
}

#[test]
fn older_copy_without_an_inventory_is_repaired_from_the_link_after_a_clean_stop() {
    let (directory, mut old_files) = DataDirectory::create_with_one_segment(1);
    old_files.remove("inventory");
    (directory.start_replica(3).0.storage.write_inventory()).unwrap();
    directory.replace_files(&old_files);
    assert_eq!(directory.restore_blocks(), 3);
}

#[test]
fn segment_that_is_truncated_within_a_sector_of_zeros_is_extended() {
    let (directory, _) = DataDirectory::create_with_one_segment(1);
    let storage = directory.start_replica(3).0.storage;
    let file = fs::File::options()
        .write(true)
        .open(directory.get_path(FIRST_SEGMENT));
    (file.unwrap().set_len(storage.count_log_bytes() + 100)).unwrap();
    storage.step_scrub(ScrubCursor::default()).unwrap();
    drop(storage);
    assert_eq!(directory.open_replica().unwrap().get_height(), 3);
}

#[test]
fn copy_that_has_run_without_a_block_can_be_copied_back_in_place_with_its_link_last() {
    let (directory, files) = DataDirectory::create_with_one_segment(1);
    let (copy, _) = DataDirectory::create_with_one_segment(0);
    copy.replace_files(&files);
    let storage = copy.start_replica(1).0.storage;
    storage.append(&[LogEntry::LogEpoch(1)], true).unwrap();
    storage.write_inventory().unwrap();
    for (name, bytes) in copy.read_files().iter().rev() {
        fs::write(directory.get_path(name), bytes).unwrap();
    }
    assert_eq!(directory.open_replica().unwrap().0.log_epoch, 1);
}
