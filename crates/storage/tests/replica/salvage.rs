//! The repair of a log segment keeps the retained blocks that are intact.

use std::ops::RangeInclusive;

use kiroa_storage::*;

use crate::{harness::*, scrub::run_scrub_pass};

pub(crate) fn create_options() -> Options {
    Options {
        retained_block_count: 50,
        max_retained_bytes: 1 << 30,
        ..Options::for_tests()
    }
}

/// Returns a replica at height 40 with a flipped bit in the record of block 20.
fn create_damaged_replica() -> (MemoryDisk, Replica) {
    let disk = create_marked_disk();
    let replica = Replica::open_with(share_disk(&disk), &create_options()).unwrap();
    replica.commit_through(40).unwrap();
    replica.0.storage.append(&[], true).unwrap();
    corrupt_block(&disk, 20);
    (disk, replica)
}

pub(crate) fn corrupt_block(disk: &MemoryDisk, height: usize) {
    let block_hash = &CHAIN.blocks[height].block_hash.0;
    let find_record = |(name, bytes): (String, Vec<u8>)| {
        let offset = bytes.windows(32).position(|window| window == block_hash)?;
        name.starts_with("log-").then_some((name, offset))
    };
    let (name, offset) = disk
        .export_files()
        .into_iter()
        .find_map(find_record)
        .unwrap();
    disk.corrupt_bit(&name, offset as u64 * 8);
}

fn repair_log(replica: &Replica) -> Result<()> {
    run_scrub_pass(replica)?;
    while replica.0.storage.is_checkpoint_due() {
        replica.0.storage.step_checkpoint(&replica.0.store)?;
    }
    Ok(())
}

/// Returns the heights up to 40 without receipts. Any other receipts must be the right ones.
fn list_lost_heights(replica: &Replica) -> Vec<u64> {
    let is_lost = |&height: &u64| {
        let receipts = replica.0.storage.read_receipts(height).unwrap();
        let expected = &CHAIN.blocks[height as usize].receipts;
        assert!(
            receipts
                .as_ref()
                .is_none_or(|receipts| receipts == expected)
        );
        receipts.is_none()
    };
    (1..=40).filter(is_lost).collect()
}

#[test]
fn repair_of_the_log_loses_only_the_damaged_block_until_the_others_expire() {
    let (disk, replica) = create_damaged_replica();
    repair_log(&replica).unwrap();
    assert_eq!(replica.0.storage.list_damage(), [""; 0]);
    assert_eq!(list_lost_heights(&replica), [20]);
    let records = replica.0.storage.read_blocks(1..40, usize::MAX).unwrap();
    assert!(records == CHAIN.blocks[1..20]);

    disk.corrupt_bit("salvage", 200);
    run_scrub_pass(&replica).unwrap();
    let replica = Replica::open_with(share_disk(&disk), &create_options()).unwrap();
    replica.commit_through(50).unwrap();
    replica.complete_checkpoint();
    assert_eq!(list_lost_heights(&replica), [20]);

    replica.commit_through(110).unwrap();
    replica.complete_checkpoint();
    assert_eq!(list_lost_heights(&replica).len(), 40);
    for name in ["salvage", "log-0000000000001000"] {
        assert!(!disk.export_files().contains_key(name), "{name}");
    }
}

/// A transfer writes frames of many blocks, and a group commit of a few.
#[test]
fn damage_below_the_checkpoint_loses_no_other_block_of_its_frame() {
    let options = Options {
        log_segment_bytes: 1 << 20,
        ..create_options()
    };
    for (frame_block_count, is_header_damaged) in [(40, false), (4, false), (40, true)] {
        let disk = create_marked_disk();
        let replica = Replica::open_with(share_disk(&disk), &options).unwrap();
        let storage = &replica.0.storage;
        for heights in Vec::from_iter(1..=40).chunks(frame_block_count) {
            let create_entries = |&it: &u64| [create_block_entry(it), create_commit_entry(it)];
            let entries = Vec::from_iter(heights.iter().flat_map(create_entries));
            storage.append(&entries, true).unwrap();
            heights.iter().for_each(|&it| replica.advance_store(it));
        }
        replica.complete_checkpoint();
        // The first sector of a frame of four blocks, and a later one.
        for height in [9, 22] {
            corrupt_block(&disk, height);
        }
        if is_header_damaged {
            let (bytes, block_hash) =
                (&disk.export_files()["headers"], CHAIN.blocks[22].block_hash);
            let offset = bytes.windows(32).position(|it| it == block_hash.0).unwrap();
            disk.corrupt_bit("headers", offset as u64 * 8);
        }
        let is_lost = |&height: &u64| storage.read_receipts(height).is_err();
        let lost_heights = Vec::from_iter((1..=40).filter(is_lost));
        // The end of block 21 may share a sector with the start of block 22.
        let is_expected = matches!(lost_heights[..], [9, 22] | [9, 21, 22]);
        assert!(is_expected, "{lost_heights:?}");
        repair_log(&replica).unwrap();
        assert_eq!(list_lost_heights(&replica), lost_heights);

        storage.repair_headers(&CHAIN.headers[22..=40]).unwrap();
        let restored_count = storage.restore_blocks(&list_blocks(1..=40)).unwrap();
        assert_eq!(restored_count, lost_heights.len());
        let replica = Replica::open_with(share_disk(&disk), &options).unwrap();
        assert_eq!(list_lost_heights(&replica), [0; 0]);
    }
}

#[test]
fn power_loss_at_every_operation_of_a_repair_leaves_the_damage_or_every_other_block() {
    for operation_count in 0.. {
        let (disk, replica) = create_damaged_replica();
        disk.fail_after(operation_count);
        let is_finished = repair_log(&replica).is_ok();
        disk.lose_power(operation_count);
        match Replica::open_with(share_disk(&disk), &create_options()) {
            Ok(replica) => assert_eq!(list_lost_heights(&replica), [20]),
            Err(error) => assert!(error.is_damage() && !is_finished, "{error}"),
        }
        if is_finished {
            break;
        }
    }
}

/// The repair can end before the pass has seen every deleted segment.
#[test]
fn replica_with_retained_blocks_restarts_as_soon_as_deleted_segments_are_repaired() {
    let mut restart_count = 0;
    for step_count in 1.. {
        let disk = create_marked_disk();
        let replica = Replica::open_with(share_disk(&disk), &create_options()).unwrap();
        replica.commit_through(40).unwrap();
        let Recovered { storage, store, .. } = &replica.0;
        storage.append(&[], true).unwrap();
        let mut names = Vec::from_iter(disk.export_files().into_keys());
        names.retain(|name| name.starts_with("log-"));
        assert!(names.len() > 4, "{names:?}");
        for name in names.iter().step_by(2) {
            disk.remove_file(name).unwrap();
        }
        let cursor = (0..step_count).try_fold(ScrubCursor::default(), |cursor, _| {
            storage.step_scrub(cursor).unwrap()
        });
        if !storage.list_damage().is_empty() {
            while storage.is_checkpoint_due() {
                storage.step_checkpoint(store).unwrap();
            }
            assert_eq!(storage.list_damage(), [""; 0]);
            let replica = Replica::open_with(share_disk(&disk), &create_options()).unwrap();
            assert_eq!(replica.get_height(), 40);
            restart_count += 1;
        }
        if cursor.is_none() {
            break;
        }
    }
    assert!(restart_count > 1);
}

#[test]
fn read_error_in_the_list_fails_the_start_and_removes_no_block() {
    let (disk, replica) = create_damaged_replica();
    repair_log(&replica).unwrap();
    disk.set_unreadable("salvage", 0, true);
    let result = Replica::open_with(share_disk(&disk), &create_options());
    assert!(result.is_err_and(|error| error.is_unreadable() && !error.is_damage()));
    disk.set_unreadable("salvage", 0, false);
    let replica = Replica::open_with(share_disk(&disk), &create_options()).unwrap();
    assert_eq!(list_lost_heights(&replica), [20]);
}

#[test]
fn transfer_continues_at_the_next_salvaged_block_after_an_expired_or_damaged_one() {
    let (disk, replica) = create_damaged_replica();
    repair_log(&replica).unwrap();
    corrupt_block(&disk, 10);
    let log_start = replica.0.storage.get_block_heights().start;
    for (first_height, expected_height) in [(0, 1), (10, 11), (20, 21), (u64::MAX, log_start)] {
        let request = TransferRequest::Blocks {
            first_height,
            last_height: 40,
            should_hold_log: false,
        };
        match replica.0.storage.serve(&replica.0.store, &request).unwrap() {
            TransferPiece::Blocks {
                retained_height,
                blocks,
                ..
            } => assert_eq!((retained_height, blocks.len()), (expected_height, 0)),
            _ => panic!("the answer to {request:?} is of another kind"),
        }
    }
}

/// Builds of protocol 6 refuse a later version, and a host may go back to one.
#[test]
fn repair_and_transfer_write_salvage_in_version_1_while_the_cluster_uses_protocol_6() {
    let read_version = |disk: &MemoryDisk| disk.export_files()["salvage"][8];
    let (source_disk, source) = create_damaged_replica();
    repair_log(&source).unwrap();
    assert_eq!(read_version(&source_disk), 1);
    let Recovered { storage, store, .. } = &source.0;
    for (protocol_version, expected_version) in [(6, 1), (7, 2)] {
        let config = ReplicaConfig {
            protocol_version,
            ..ReplicaConfig::new(CHAIN.identity, 3, Default::default())
        };
        let disk = MemoryDisk::new();
        let opened = open(share_disk(&disk), &config, &create_options(), None).unwrap();
        let Opened::Empty(mut receiver) = opened else {
            panic!("the empty directory has a state");
        };
        while let Some(request) = receiver.next_request() {
            (receiver.accept(storage.serve(store, &request).unwrap())).unwrap();
        }
        let replica = Replica::verify(receiver.finish().unwrap()).unwrap();
        assert_eq!(list_lost_heights(&replica), [20]);
        assert_eq!(read_version(&disk), expected_version);
    }
}

fn list_blocks(heights: RangeInclusive<usize>) -> Vec<(BlockRecord, CommittedHeader)> {
    Vec::from_iter(heights.map(|height| (CHAIN.blocks[height].clone(), CHAIN.headers[height])))
}

#[test]
fn lost_block_is_restored_only_with_its_own_header_and_expires_with_its_segment() {
    let (disk, replica) = create_damaged_replica();
    repair_log(&replica).unwrap();
    run_scrub_pass(&replica).unwrap();
    let storage = &replica.0.storage;
    assert_eq!(storage.find_lost_heights(0), Some(20..=20));
    let mut foreign = list_blocks(20..=20);
    foreign[0].1.subtree_root = CHAIN.headers[19].subtree_root;
    assert_eq!(storage.restore_blocks(&foreign).unwrap(), 0);
    assert_eq!(storage.restore_blocks(&list_blocks(19..=21)).unwrap(), 1);
    assert_eq!(storage.find_lost_heights(0), None);

    disk.lose_power(0);
    let replica = Replica::open_with(share_disk(&disk), &create_options()).unwrap();
    let storage = &replica.0.storage;
    assert_eq!(list_lost_heights(&replica), [0; 0]);
    let name = "block-0000000000000014";
    disk.corrupt_bit(name, 200);
    corrupt_block(&disk, 10);
    run_scrub_pass(&replica).unwrap();
    assert_eq!(storage.restore_blocks(&list_blocks(1..=40)).unwrap(), 2);
    assert_eq!(list_lost_heights(&replica), [0; 0]);

    repair_log(&replica).unwrap();
    replica.commit_through(110).unwrap();
    replica.complete_checkpoint();
    assert!(!disk.export_files().contains_key(name));
}

#[test]
fn damage_in_a_salvaged_segment_is_counted_once_and_named_until_its_repair() {
    let (disk, replica) = create_damaged_replica();
    repair_log(&replica).unwrap();
    run_scrub_pass(&replica).unwrap();
    let storage = &replica.0.storage;
    storage.restore_blocks(&list_blocks(20..=20)).unwrap();
    let initial_count = storage.count_found_damage();
    corrupt_block(&disk, 10);
    for _ in 0..2 {
        run_scrub_pass(&replica).unwrap();
        assert_eq!(storage.count_found_damage(), initial_count + 1);
        assert!(storage.list_damage()[0].contains("block of height 10 is unreadable"));
    }
    storage.restore_blocks(&list_blocks(10..=10)).unwrap();
    replica.complete_checkpoint();
    assert_eq!(storage.list_damage(), [""; 0]);
}

#[test]
fn transfer_keeps_the_blocks_before_a_lost_one_through_a_power_loss_at_every_operation() {
    let open_receiver = |disk: &MemoryDisk| match open(
        share_disk(disk),
        &ReplicaConfig::new(CHAIN.identity, 3, Default::default()),
        &create_options(),
        None,
    )? {
        Opened::Empty(receiver) => Ok(*receiver),
        Opened::Recovered(_) => Err(StorageError::InvalidTransfer("it has finished".to_owned())),
    };
    let (_, source) = create_damaged_replica();
    repair_log(&source).unwrap();
    let copy_state = |disk: &MemoryDisk| {
        let mut receiver = open_receiver(disk)?;
        while let Some(request) = receiver.next_request() {
            receiver.accept(source.0.storage.serve(&source.0.store, &request)?)?;
        }
        receiver.finish().map(drop)
    };
    for operation_count in 0.. {
        let disk = MemoryDisk::new();
        disk.fail_after(operation_count);
        let is_finished = copy_state(&disk).is_ok();
        disk.lose_power(operation_count);
        // This fails if the first transfer has finished; the next line checks either result.
        copy_state(&disk).ok();
        let replica = Replica::open_with(share_disk(&disk), &create_options()).unwrap();
        assert_eq!(list_lost_heights(&replica), [20], "{operation_count}");
        if is_finished {
            break;
        }
    }
}
