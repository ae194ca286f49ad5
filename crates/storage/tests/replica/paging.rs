//! A state whose records do not fit the memory limit.

use std::collections::BTreeMap;

use kiroa_storage::*;
use kiroa_trie::{SegmentRange, StoreError, decode_segment};
use kiroa_types::{Hash, Value};

use crate::{harness::*, scrub::run_scrub_pass};

fn open_paged(disk: &MemoryDisk) -> Result<Replica> {
    let replica = Replica::open_as(share_disk(disk), &create_paged_setup(3))?;
    assert_eq!(replica.0.store.get_memory_usage().resident_bytes, 0);
    Ok(replica)
}

fn create_paged_replica(height: u64) -> (MemoryDisk, Replica) {
    let disk = create_marked_disk();
    let replica = open_paged(&disk).unwrap();
    replica.commit_through(height).unwrap();
    replica.0.storage.append(&[], true).unwrap();
    (disk, replica)
}

/// Flips a bit in the last record of the first segment file, and returns the file's range.
fn corrupt_record(disk: &MemoryDisk) -> SegmentRange {
    let name = &list_segment_files(disk)[0];
    let bytes = &disk.export_files()[name];
    disk.corrupt_bit(name, bytes.len() as u64 * 8 - 1);
    decode_segment(bytes).unwrap().0.range()
}

fn run_checkpoint_steps(replica: &Replica) -> Result<CheckpointProgress> {
    loop {
        match replica.0.storage.step_checkpoint(&replica.0.store)? {
            CheckpointProgress::Advanced { .. } => {}
            progress => return Ok(progress),
        }
    }
}

#[test]
fn restart_reads_no_records() {
    let (disk, _) = create_paged_replica(41);
    let mut heights = Vec::new();
    for name in list_segment_files(&disk) {
        let bytes = &disk.export_files()[&name];
        let (header, records) = decode_segment(bytes).unwrap();
        heights.push(header.height());
        for offset in bytes.len() - records.len()..bytes.len() {
            disk.set_unreadable(&name, offset, true);
        }
    }
    assert!(heights.iter().min() < Some(&40), "{heights:?}");
    let config = ReplicaConfig::new(CHAIN.identity, 3, Default::default());
    let options = create_paged_setup(3).options;
    let Ok(Opened::Recovered(recovered)) = open(share_disk(&disk), &config, &options, None) else {
        panic!("expected a state");
    };
    assert_eq!(recovered.committed, CHAIN.headers[41]);
    let result = recovered.store.export_segment(CHAIN.blocks[41].version, 0);
    assert!(matches!(result, Err(StoreError::Unreadable { .. })));
}

#[test]
fn urgent_merges_alone_bound_the_log_and_leave_no_old_file() {
    let (disk, replica) = create_paged_replica(0);
    let Recovered { storage, store, .. } = &replica.0;
    // The stripes stay paged, and only the growth of the log causes merges.
    store.set_memory_limit(u64::MAX);
    for height in 1..=200 {
        replica.log_block(height).unwrap();
        while storage.is_merge_urgent(store) {
            storage.step_merge(store).unwrap();
        }
        assert!(storage.get_block_heights().count() <= 16, "height {height}");
        assert_eq!(list_segment_files(&disk).len(), 4);
    }
    assert_eq!(storage.count_completed_checkpoints(), 0);
    assert_eq!(open_paged(&disk).unwrap().get_height(), 200);
}

#[test]
fn unmerged_log_outlives_every_retention_limit() {
    let disk = create_marked_disk();
    let mut setup = create_paged_setup(3);
    (
        setup.options.retained_block_count,
        setup.options.max_retained_bytes,
    ) = (0, 0);
    let replica = Replica::open_as(share_disk(&disk), &setup).unwrap();
    (1..=30).for_each(|height| replica.log_block(height).unwrap());
    let Recovered { storage, store, .. } = &replica.0;
    while list_segment_files(&disk)[0].as_str() < "segment-0000000000000004" {
        assert_eq!(storage.get_block_heights().start, 1);
        storage.step_checkpoint(store).unwrap();
    }
    assert!(storage.get_block_heights().start > 25);
}

#[test]
fn state_moves_to_disk_when_its_limit_falls_and_returns_at_a_restart() {
    let (disk, replica) = create_replica(10);
    assert!(replica.0.store.is_resident());
    (replica.0.store).set_memory_limit(create_paged_setup(3).options.memory_bytes);
    replica.commit_through(30).unwrap();
    assert_eq!(replica.0.store.get_memory_usage().resident_bytes, 0);
    Replica::verify(Recovered {
        committed: CHAIN.headers[30],
        recent_headers: Vec::from_iter(CHAIN.headers[..=30].iter().map(|it| it.header)),
        ..replica.0
    })
    .unwrap();
    assert!(Replica::open(&disk).unwrap().0.store.is_resident());
}

#[test]
fn limit_below_the_index_is_an_error_and_not_damage() {
    let (disk, _) = create_replica(3);
    let options = Options {
        memory_bytes: 1,
        ..Options::for_tests()
    };
    for disk in [disk, create_marked_disk()] {
        let error = Replica::open_with(share_disk(&disk), &options).unwrap_err();
        assert!(!error.is_unreadable() && error.to_string().contains("memory limit of 1 bytes"));
        Replica::open(&disk).unwrap();
    }
}

#[test]
fn damaged_segment_is_restored_only_from_a_peers_matching_records() {
    let ((disk, replica), (_, peer)) = (create_paged_replica(20), create_replica(20));
    let Recovered { storage, store, .. } = &replica.0;
    let (range, version) = (corrupt_record(&disk), CHAIN.blocks[20].version);
    run_scrub_pass(&replica).unwrap();
    assert!(storage.is_merge_urgent(store));
    assert_eq!(
        run_checkpoint_steps(&replica).unwrap(),
        CheckpointProgress::AwaitingSegment
    );
    assert_eq!(storage.find_damaged_range(), Some(range));
    assert!(storage.list_damage()[0].contains("segment-"));
    assert!(storage.finish_repair(store).unwrap_err().is_damage());

    let fetch_records = |version| {
        let request = TransferRequest::Range { range, version };
        match peer.0.storage.serve(&peer.0.store, &request).unwrap() {
            TransferPiece::Range { records, .. } => records,
            piece => panic!("expected a range, found {piece:?}"),
        }
    };
    assert_eq!(fetch_records(CHAIN.rivals[20].version), None);
    let records = fetch_records(version).unwrap();
    let mut wrong_records = records.to_vec();
    *wrong_records.last_mut().unwrap() ^= 1;
    for (version, records) in [
        (version, &wrong_records[..]),
        (version, &[]),
        (CHAIN.rivals[20].version, &records),
    ] {
        assert!(
            !storage
                .restore_range(store, range, version, records)
                .unwrap()
        );
    }
    assert!(
        storage
            .restore_range(store, range, version, &records)
            .unwrap()
    );
    assert_eq!(
        run_checkpoint_steps(&replica).unwrap(),
        CheckpointProgress::Completed
    );
    assert_eq!(
        (storage.list_damage(), storage.find_damaged_range()),
        (vec![], None)
    );
    replica.commit_through(40).unwrap();
    assert_eq!(open_paged(&disk).unwrap().get_height(), 40);
}

#[test]
fn deleted_segments_and_transient_read_errors_are_repaired_without_a_peer() {
    let (disk, replica) = create_paged_replica(20);
    let names = list_segment_files(&disk);
    let last_offset = disk.export_files()[&names[0]].len() - 1;
    disk.set_unreadable(&names[0], last_offset, true);
    (names[1..].iter()).for_each(|name| disk.remove_file(name).unwrap());
    run_scrub_pass(&replica).unwrap();
    assert_eq!(
        run_checkpoint_steps(&replica).unwrap(),
        CheckpointProgress::AwaitingSegment
    );
    disk.set_unreadable(&names[0], last_offset, false);
    assert_eq!(
        run_checkpoint_steps(&replica).unwrap(),
        CheckpointProgress::Completed
    );
    assert_eq!(replica.0.storage.list_damage(), [""; 0]);
    assert_eq!(open_paged(&disk).unwrap().get_height(), 20);
}

#[test]
fn damaged_source_sends_no_wrong_segment_and_requests_its_repair() {
    let (disk, source) = create_paged_replica(20);
    let first_prefix = corrupt_record(&disk).first;
    let request = TransferRequest::Segments { first_prefix };
    source
        .0
        .storage
        .serve(&source.0.store, &request)
        .unwrap_err();
    assert!(source.0.storage.is_repairing());
}

#[test]
fn transfer_works_between_resident_and_paged_states() {
    for (is_source_paged, is_target_paged) in [(true, true), (true, false), (false, true)] {
        let (_, source) = match is_source_paged {
            true => create_paged_replica(30),
            false => create_replica(30),
        };
        let setup = match is_target_paged {
            true => create_paged_setup(3),
            false => create_setup(3),
        };
        let (disk, config) = (
            MemoryDisk::new(),
            ReplicaConfig::new(CHAIN.identity, 3, Default::default()),
        );
        let Ok(Opened::Empty(receiver)) = open(share_disk(&disk), &config, &setup.options, None)
        else {
            panic!("expected an empty directory");
        };
        let replica = crate::transfer::run_transfer(*receiver, &source).unwrap();
        assert_eq!(replica.0.store.is_resident(), !is_target_paged);
        replica.commit_through(60).unwrap();
        assert_eq!(
            Replica::open_as(share_disk(&disk), &setup)
                .unwrap()
                .get_height(),
            60
        );
    }
}

#[test]
fn earlier_directories_are_upgraded_within_the_limit() {
    for version in 1..=3 {
        let disk = MemoryDisk::new();
        disk.replace_files(crate::formats::read_fixture(version));
        let config = ReplicaConfig::new(CHAIN.identity, 3, Default::default());
        let options = create_paged_setup(3).options;
        let Ok(Opened::Recovered(recovered)) = open(share_disk(&disk), &config, &options, None)
        else {
            panic!("expected a state");
        };
        assert!(!recovered.store.is_resident());
        Replica(*recovered).commit_through(30).unwrap();
        assert_eq!(open_paged(&disk).unwrap().get_height(), 30);
        assert!(
            !disk
                .export_files()
                .keys()
                .any(|name| name.starts_with("checkpoint"))
        );
    }
}

#[test]
fn spooled_genesis_gives_the_same_files_through_a_power_loss_at_every_operation() {
    let create_record = |index: u32| (Hash::digest(&index.to_le_bytes()), Value::from_counter(7));
    let genesis = BTreeMap::from_iter((0..8000).map(create_record));
    let config = ReplicaConfig::new(CHAIN.identity, 3, Default::default());
    let load_genesis = |disk: &MemoryDisk, memory_bytes| {
        let options = Options {
            memory_bytes,
            ..Options::for_tests()
        };
        open(share_disk(disk), &config, &options, Some(&genesis)).map(drop)
    };
    let (expected, mut spooled_count) = (create_marked_disk(), 0);
    load_genesis(&expected, u64::MAX).unwrap();
    for operation_count in 0.. {
        let disk = create_marked_disk();
        disk.fail_after(operation_count);
        let is_finished = load_genesis(&disk, 128 << 10).is_ok();
        spooled_count += u64::from(disk.export_files().contains_key("spool-3"));
        disk.lose_power(operation_count);
        load_genesis(&disk, 128 << 10).unwrap();
        assert!(
            disk.export_files() == expected.export_files(),
            "operation {operation_count}"
        );
        if is_finished {
            break;
        }
    }
    assert!(spooled_count > 0);
}

#[test]
fn start_that_hashes_an_uncommitted_block_tells_damage_from_a_read_error() {
    for is_corrupt in [true, false] {
        let (disk, replica) = create_paged_replica(20);
        let entries = [LogEntry::Block(CHAIN.blocks[21].clone())];
        replica.0.storage.append(&entries, true).unwrap();
        for name in list_segment_files(&disk) {
            let bytes = &disk.export_files()[&name];
            for offset in bytes.len() - decode_segment(bytes).unwrap().1.len()..bytes.len() {
                match is_corrupt {
                    true => disk.corrupt_bit(&name, 8 * offset as u64),
                    false => disk.set_unreadable(&name, offset, true),
                }
            }
        }
        let error = open_paged(&disk).unwrap_err();
        assert!(
            error.is_unreadable() && error.to_string().contains("segment-"),
            "{error}"
        );
        assert_eq!(error.is_damage(), is_corrupt, "{error}");
    }
}

#[test]
fn repair_advances_a_peers_copy_that_is_older_than_the_repair() {
    check_repair_from_older_copy(true);
}

#[test]
fn repair_of_one_segment_advances_a_peers_copy_that_is_older_than_the_log() {
    check_repair_from_older_copy(false);
}

fn check_repair_from_older_copy(is_identity_lost: bool) {
    let ((disk, replica), (_, peer)) = (create_paged_replica(20), create_replica(20));
    let Recovered { storage, store, .. } = &replica.0;
    let version = CHAIN.blocks[20].version;
    for height in 21..=23 {
        let mut entries = vec![LogEntry::Block(CHAIN.blocks[height as usize].clone())];
        entries.extend(replica.create_commit_entries(height));
        storage.append(&entries, true).unwrap();
    }
    let range = corrupt_record(&disk);
    if is_identity_lost {
        // This makes the repair replace the whole log.
        disk.remove_file("identity").unwrap();
    }
    run_scrub_pass(&replica).unwrap();
    let progress = run_checkpoint_steps(&replica).unwrap();
    assert_eq!(progress, CheckpointProgress::AwaitingSegment);
    let records = peer.0.store.export_range(version, range).unwrap();
    assert!(
        storage
            .restore_range(store, range, version, &records)
            .unwrap()
    );
    let progress = run_checkpoint_steps(&replica).unwrap();
    assert_eq!(progress, CheckpointProgress::Completed);
    for name in list_segment_files(&disk) {
        let (header, _) = decode_segment(&disk.export_files()[&name]).unwrap();
        assert!(header.height() == 23 || !is_identity_lost, "{name}");
    }
    assert_eq!(storage.list_damage(), [""; 0]);
    assert_eq!(open_paged(&disk).unwrap().get_height(), 23);
}

/// Returns a disk whose log has every change since genesis, and options with which those exceed the limit.
fn create_disk_with_long_log(memory_bytes: u64) -> (MemoryDisk, Options) {
    let disk = create_marked_disk();
    let mut options = Options {
        min_checkpoint_log_bytes: u64::MAX / 2,
        ..Options::for_tests()
    };
    let replica = Replica::open_with(share_disk(&disk), &options).unwrap();
    replica.commit_through(20).unwrap();
    replica.0.storage.append(&[], true).unwrap();
    (options.memory_bytes, options.max_segment_bytes) = (memory_bytes, 1000);
    (disk, options)
}

#[test]
fn start_merges_the_changes_that_exceed_its_memory_limit() {
    // With the second limit, the records of the files fit, but not those that the log adds.
    for memory_bytes in [2500, 4200] {
        let (disk, options) = create_disk_with_long_log(memory_bytes);
        for _ in 0..2 {
            let replica = Replica::open_with(share_disk(&disk), &options).unwrap();
            let usage = replica.0.store.get_memory_usage();
            let max_bytes =
                memory_bytes.max(usage.index_bytes * 3 / 2) + 2 * options.max_segment_bytes;
            assert!(usage.count_required_bytes() <= max_bytes, "{usage:?}");
            let sizes = list_segment_files(&disk)
                .into_iter()
                .map(|name| disk.export_files()[&name].len() as u64);
            assert_eq!(sizes.sum::<u64>(), replica.0.storage.count_segment_bytes());
        }
    }
}

#[test]
fn power_loss_during_the_merges_of_a_start_loses_nothing() {
    for operation_count in 0.. {
        let (disk, options) = create_disk_with_long_log(2500);
        disk.fail_after(operation_count);
        let is_complete = Replica::open_with(share_disk(&disk), &options).is_ok();
        disk.lose_power(operation_count);
        assert_eq!(Replica::open(&disk).unwrap().get_height(), 20);
        if is_complete {
            return assert!(operation_count > 20, "{operation_count} operations");
        }
    }
}
