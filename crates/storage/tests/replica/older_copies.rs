//! P3: an older copy that replaces a sole replica's files never opens without the later blocks.

use std::{collections::BTreeMap, fs, path::PathBuf, sync::Arc};

use kiroa_storage::*;

use crate::harness::*;

type Files = BTreeMap<String, Vec<u8>>;

/// A directory of the real file system, in which a file can be replaced while it is open.
struct DataDirectory {
    root: tempfile::TempDir,
    setup: Setup,
}

impl DataDirectory {
    /// Returns a directory at `height`, and its files after a clean stop.
    fn create(setup: Setup, height: u64) -> (Self, Files) {
        let root = tempfile::tempdir().unwrap();
        let directory = Self { root, setup };
        write_bootstrap_marker(directory.lock_disk(), &CHAIN.identity).unwrap();
        let replica = directory.start_replica(height);
        replica
            .0
            .storage
            .append(&[LogEntry::PromisedEpoch(1)], true)
            .unwrap();
        stop_replica(replica);
        let files = directory.read_files();
        (directory, files)
    }

    fn lock_disk(&self) -> Arc<FileDisk> {
        Arc::new(FileDisk::open(self.root.path()).unwrap())
    }

    fn open_replica(&self) -> Result<Replica> {
        Replica::open_as(self.lock_disk(), &self.setup)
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

    /// Writes each of `files` in place, as `cp` does.
    fn overwrite_files(&self, files: &Files) {
        for (name, bytes) in files {
            fs::write(self.get_path(name), bytes).unwrap();
        }
    }

    /// Leaves only `files`, as `rsync --delete` does.
    fn mirror_files(&self, files: &Files) {
        for name in self.read_files().keys() {
            fs::remove_file(self.get_path(name)).unwrap();
        }
        self.replace_files(files);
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

    /// Asserts that a start has the blocks up to `expected_height`, or is refused.
    #[track_caller]
    fn assert_complete_or_refused(&self, expected_height: u64) {
        match self.open_replica() {
            Ok(replica) => assert_eq!(replica.get_height(), expected_height),
            Err(_) => drop(self.assert_refused()),
        }
    }
}

fn stop_replica(replica: Replica) {
    replica.0.storage.finish_repair(&replica.0.store).unwrap();
}

const COPY_METHODS: [fn(&DataDirectory, &Files); 2] =
    [DataDirectory::replace_files, DataDirectory::overwrite_files];

#[test]
fn blocks_survive_an_older_copy_across_restarts_rotations_and_checkpoints() {
    for (copy_files, log_segment_bytes) in COPY_METHODS
        .into_iter()
        .flat_map(|it| [(it, 16 << 10), (it, 1 << 20)])
    {
        let mut setup = create_setup(1);
        setup.options.retained_block_count = 1024;
        setup.options.max_retained_bytes = 1 << 30;
        setup.options.log_segment_bytes = log_segment_bytes;
        for copied_height in 0..=3 {
            for added_counts in [&[1][..], &[1, 1], &[1, 2], &[12], &[6, 12]] {
                let (directory, old_files) = DataDirectory::create(setup, copied_height);
                let mut expected_height = copied_height;
                for added_count in added_counts {
                    expected_height = copied_height + added_count;
                    directory.start_replica(expected_height);
                }
                copy_files(&directory, &old_files);
                assert_eq!(
                    directory.open_replica().unwrap().get_height(),
                    expected_height
                );
            }
        }
    }
}

#[test]
fn older_copy_of_expired_segments_never_opens_at_a_lower_height() {
    for copy_files in COPY_METHODS {
        for expected_height in (10..=30).step_by(4) {
            let (directory, old_files) = DataDirectory::create(create_setup(1), 3);
            directory.start_replica(expected_height);
            copy_files(&directory, &old_files);
            directory.assert_complete_or_refused(expected_height);
        }
    }
}

#[test]
fn copy_of_an_empty_log_is_refused_after_a_single_append() {
    let (root, setup) = (tempfile::tempdir().unwrap(), create_setup(1));
    let directory = DataDirectory { root, setup };
    write_bootstrap_marker(directory.lock_disk(), &CHAIN.identity).unwrap();
    let replica = directory.start_replica(0);
    let old_files = directory.read_files();
    replica
        .0
        .storage
        .append(&[create_block_entry(1)], true)
        .unwrap();
    drop(replica);
    directory.overwrite_files(&old_files);
    directory.assert_refused();
}

#[test]
fn running_replica_keeps_its_blocks_under_an_older_copy() {
    for copy_files in COPY_METHODS
        .into_iter()
        .chain([DataDirectory::mirror_files as _])
    {
        for height in [2, 3, 20] {
            let (directory, old_files) = DataDirectory::create(create_setup(1), 1);
            let replica = directory.start_replica(height);
            copy_files(&directory, &old_files);
            stop_replica(replica);
            assert_eq!(directory.open_replica().unwrap().get_height(), height);
        }
    }
}

#[test]
fn deleted_current_segment_is_restored_by_a_sync_or_a_probe_before_a_crash() {
    let operations: [fn(&Storage) -> Result<()>; 2] = [
        |storage| storage.append(&[create_block_entry(4)], true),
        Storage::probe_disk,
    ];
    // With the smaller size, the append begins a new segment before it syncs.
    for log_segment_bytes in [4 << 10, 1 << 20] {
        for (run_operation, uncommitted_count) in operations.into_iter().zip([1, 0]) {
            let mut setup = create_setup(1);
            setup.options.log_segment_bytes = log_segment_bytes;
            let (directory, _) = DataDirectory::create(setup, 1);
            let replica = directory.start_replica(3);
            let mut names = directory.read_files().into_keys();
            let name = names.rfind(|name| name.starts_with("log-")).unwrap();
            fs::remove_file(directory.get_path(&name)).unwrap();
            run_operation(&replica.0.storage).unwrap();
            drop(replica);
            let replica = directory.open_replica().unwrap();
            assert_eq!(replica.get_height(), 3);
            assert_eq!(replica.0.uncommitted.len(), uncommitted_count);
        }
    }
}

#[test]
fn older_copy_that_deletes_or_replaces_the_current_segment_loses_no_synced_block() {
    for is_copy_of_this_run in [false, true] {
        let mut setup = create_setup(1);
        setup.options.log_segment_bytes = 1 << 20;
        setup.options.min_checkpoint_log_bytes = 1 << 20;
        let (directory, mut old_files) = DataDirectory::create(setup, 1);
        let replica = directory.start_replica(2);
        if is_copy_of_this_run {
            old_files = directory.read_files();
        }
        replica.commit_through(3).unwrap();
        directory.mirror_files(&old_files);
        let storage = &replica.0.storage;
        storage.append(&[create_block_entry(4)], true).unwrap();
        assert!(storage.list_damage()[0].contains("deleted or replaced"));
        drop(replica);
        let files = directory.read_files();
        let restarted = directory.open_replica().unwrap();
        assert_eq!(
            (restarted.get_height(), restarted.0.uncommitted.len()),
            (3, 1)
        );
        drop(restarted);

        if is_copy_of_this_run {
            directory.mirror_files(&files);
            directory.overwrite_files(&old_files);
            assert!(directory.assert_refused().contains("is missing"));
        }
    }
}

#[test]
fn current_files_that_a_stale_replica_scrubs_during_their_copy_never_open_at_a_lower_height() {
    for expected_height in [3, 30] {
        let (original, old_files) = DataDirectory::create(create_setup(1), 2);
        original.start_replica(expected_height);
        let current_files = original.read_files();
        for copied_count in 0..=current_files.len() {
            original.mirror_files(&old_files);
            let stale_replica = original.open_replica().unwrap();
            let mut files = current_files.clone().into_iter();
            original.replace_files(&files.by_ref().take(copied_count).collect());
            let Recovered { storage, store, .. } = &stale_replica.0;
            if let Err(error) = storage.finish_repair(store) {
                assert!(error.to_string().contains("a longer log"), "{error}");
            }
            original.replace_files(&files.collect());
            drop(stale_replica);
            original.assert_complete_or_refused(expected_height);
        }
    }
}
