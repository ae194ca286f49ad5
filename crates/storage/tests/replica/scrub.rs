//! Damage on a running replica is found, named and repaired before the next restart needs the file.

use kiroa_storage::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::*;

pub(crate) fn run_scrub_pass(replica: &Replica) -> Result<()> {
    let mut cursor = Some(ScrubCursor::default());
    while let Some(current) = cursor {
        cursor = replica.0.storage.step_scrub(current)?;
    }
    Ok(())
}

/// Does what a replica's state machine does after a pass, with a peer that has [`CHAIN`].
pub(crate) fn scrub_and_repair(replica: &Replica) -> Result<()> {
    run_scrub_pass(replica)?;
    let Recovered { storage, store, .. } = &replica.0;
    while let Some(height) = storage.get_damaged_header_height() {
        assert!(storage.repair_headers(&CHAIN.headers[height as usize..][..7])? > 0);
    }
    while storage.is_checkpoint_due() {
        storage.step_checkpoint(store)?;
    }
    Ok(())
}

/// Asserts that `replica` repairs `disk`, and that later blocks, which reuse files, are durable.
#[track_caller]
pub(crate) fn assert_repaired(disk: &MemoryDisk, replica: &Replica) {
    let height = replica.get_height();
    for last_height in [height, height + 15] {
        replica.commit_through(last_height).unwrap();
        replica.0.storage.append(&[], true).unwrap();
        scrub_and_repair(replica).unwrap();
        assert_eq!(replica.0.storage.list_damage(), [""; 0]);
        let copy = disk.copy_contents();
        assert_eq!(Replica::open(&copy).unwrap().get_height(), last_height);
    }
}

#[test]
fn intact_replica_has_no_damage_between_any_two_blocks() {
    let (_, replica) = create_replica(0);
    let mut cursor = ScrubCursor::default();
    for height in 1..=200 {
        replica.commit_through(height).unwrap();
        for _ in 0..height % 40 {
            cursor = replica
                .0
                .storage
                .step_scrub(cursor)
                .unwrap()
                .unwrap_or_default();
        }
    }
    assert_eq!(replica.0.storage.count_found_damage(), 0);
}

#[test]
fn flipped_bit_in_any_file_is_repaired() {
    let run = |&seed: &u64| {
        let (disk, replica) = create_replica(20 + seed % 16);
        let files = disk.export_files();
        let name = files.keys().nth(seed as usize % files.len()).unwrap();
        disk.corrupt_bit(name, seed * 7919 % (files[name].len() as u64 * 8));
        assert_repaired(&disk, &replica);
        replica.0.storage.count_found_damage() > 0
    };
    assert!((0..300).filter(run).count() > 150);
}

#[test]
fn removed_or_halved_file_is_repaired() {
    let open_replica = || create_replica(30);
    for (name, bytes) in open_replica().0.export_files() {
        let (disk, replica) = open_replica();
        disk.remove_file(&name).unwrap();
        assert_repaired(&disk, &replica);

        let (disk, replica) = open_replica();
        let file = disk.open_file(&name, false).unwrap();
        file.set_length(bytes.len() as u64 / 2).unwrap();
        assert_repaired(&disk, &replica);
    }
}

#[test]
fn damaged_header_is_named_ends_a_read_and_is_replaced_only_by_the_same_chain() {
    let (disk, replica) = create_replica(30);
    let storage = &replica.0.storage;
    disk.corrupt_bit("headers", (5 * 256 + 9) * 8);
    assert_eq!(storage.read_headers(2..20).unwrap(), CHAIN.headers[2..5]);
    assert!(storage.read_header(5).unwrap_err().is_damage());
    assert!(storage.list_damage()[0].contains("headers is damaged: the header of height 5"));

    let (mut rival, mut diverged) = (CHAIN.headers[5..8].to_vec(), CHAIN.headers[5..8].to_vec());
    rival[0].header.version = CHAIN.rivals[5].version;
    diverged[2].header.state_root.0[0] ^= 1;
    for headers in [&rival, &diverged, &CHAIN.headers[6..8], &[]] {
        assert_eq!(storage.repair_headers(headers).unwrap(), 0);
        assert_eq!(storage.get_damaged_header_height(), Some(5));
    }
    assert_eq!(storage.repair_headers(&CHAIN.headers[5..]).unwrap(), 1);
    assert_eq!(
        storage.read_headers(0..u64::MAX).unwrap(),
        CHAIN.headers[..=30]
    );
}

/// P3: an uncommitted block may have been acknowledged.
#[test]
fn uncommitted_block_of_a_damaged_segment_is_logged_again_with_its_builds() {
    for is_restarted in [false, true] {
        let (disk, mut replica) = create_replica(10);
        let build = kiroa_types::BuildId(8);
        let entries = [
            LogEntry::Block(CHAIN.rivals[11].clone()),
            LogEntry::TruncateAbove(10),
            create_block_entry(11),
            create_block_entry(12),
        ];
        replica.0.storage.append(&entries, true).unwrap();
        if is_restarted {
            replica = Replica::open(&disk).unwrap();
        }
        let entry = LogEntry::Build(CHAIN.blocks[12].version, build);
        replica.0.storage.append(&[entry], true).unwrap();
        remove_files(&disk, |name| name.starts_with("log-"));
        scrub_and_repair(&replica).unwrap();
        assert_eq!(replica.0.storage.list_damage(), [""; 0]);

        let Ok(Opened::Recovered(recovered)) = open_disk(&disk.copy_synced_contents()) else {
            panic!("expected a state");
        };
        let mut expected = CHAIN.blocks[11..=12].to_vec();
        expected[1].builds.push(build);
        assert!(
            recovered
                .uncommitted
                .iter()
                .map(|block| &block.record)
                .eq(&expected)
        );
    }
}

fn remove_files(disk: &MemoryDisk, mut is_selected: impl FnMut(&str) -> bool) {
    for name in disk.list_files().unwrap() {
        if is_selected(&name) {
            disk.remove_file(&name).unwrap();
        }
    }
}

/// Returns a sole replica in the middle of a pass, and of a checkpoint for some values of `random`.
fn create_busy_replica(random: &mut ChaCha8Rng) -> (MemoryDisk, Replica, ScrubCursor) {
    let disk = create_marked_disk();
    let replica = Replica::open_as(share_disk(&disk), &create_setup(1)).unwrap();
    replica.commit_through(random.random_range(1..40)).unwrap();
    let mut cursor = ScrubCursor::default();
    for _ in 0..random.random_range(0..300) {
        cursor = replica
            .0
            .storage
            .step_scrub(cursor)
            .unwrap()
            .unwrap_or_default();
    }
    (disk, replica, cursor)
}

#[track_caller]
fn assert_restart_succeeds(disk: &MemoryDisk, replica: &Replica, seed: u64) {
    let config = ReplicaConfig::new(CHAIN.identity, 1, Default::default());
    let copy = share_disk(&disk.copy_synced_contents());
    match open(copy, &config, &Options::for_tests(), None) {
        Ok(Opened::Recovered(recovered)) => assert_eq!(
            recovered.committed.get_height() + recovered.uncommitted.len() as u64,
            replica.get_height(),
            "seed {seed}"
        ),
        other => panic!("seed {seed}: expected a state, found {other:?}"),
    }
}

#[test]
fn restart_succeeds_whenever_found_damage_is_reported_as_repaired() {
    let mut checked_count = 0;
    for seed in 0..400 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (disk, replica, mut cursor) = create_busy_replica(random);
        remove_files(&disk, |_| random.random_ratio(1, 3));
        for (name, bytes) in disk.export_files() {
            if !bytes.is_empty() && random.random_ratio(1, 3) {
                disk.corrupt_bit(&name, random.random_range(0..bytes.len() as u64 * 8));
            }
        }
        let Recovered { storage, store, .. } = &replica.0;
        for _ in 0..1000 {
            match random.random_range(0..50) {
                0 => replica.commit_through(replica.get_height() + 1).unwrap(),
                1..40 if storage.is_checkpoint_due() => _ = storage.step_checkpoint(store).unwrap(),
                _ => cursor = storage.step_scrub(cursor).unwrap().unwrap_or_default(),
            }
            if storage.count_found_damage() > 0 && storage.list_damage().is_empty() {
                assert_restart_succeeds(&disk, &replica, seed);
                checked_count += 1;
                break;
            }
        }
    }
    assert!(checked_count > 300, "{checked_count}");
}

#[test]
fn clean_stop_repairs_deleted_files_that_no_pass_has_found() {
    for seed in 0..400 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (disk, replica, _) = create_busy_replica(random);
        remove_files(&disk, |_| seed % 10 == 0 || random.random());
        replica
            .commit_through(replica.get_height() + seed % 4)
            .unwrap();
        replica.0.storage.finish_repair(&replica.0.store).unwrap();
        assert_restart_succeeds(&disk, &replica, seed);
    }
}

/// P3: an interrupted repair leaves the damage or the whole state, never an earlier state.
#[test]
fn power_loss_at_every_operation_of_a_repair_loses_no_block() {
    for operation_count in 0.. {
        let (disk, replica) = create_replica(12);
        disk.corrupt_bit(&find_last_segment(&disk.export_files()), 100);
        disk.corrupt_bit("headers", 3000);
        disk.fail_after(operation_count);
        let Recovered { storage, store, .. } = &replica.0;
        let result = run_scrub_pass(&replica).and_then(|()| {
            storage.repair_headers(&CHAIN.headers[1..])?;
            while storage.is_checkpoint_due() {
                storage.step_checkpoint(store)?;
            }
            Ok(())
        });
        let is_finished = result.is_ok() && storage.list_damage().is_empty();
        disk.lose_power(operation_count);
        match Replica::open(&disk) {
            Ok(replica) => assert_eq!(replica.get_height(), 12),
            Err(error) => assert!(error.is_damage() && !is_finished, "{error}"),
        }
        if is_finished {
            break;
        }
    }
}

#[test]
fn pass_ends_while_the_log_grows_faster_than_it_is_checked() {
    let options = Options {
        step_bytes: 2048,
        ..Options::for_tests()
    };
    let disk = create_marked_disk();
    let replica = Replica::open_with(share_disk(&disk), &options).unwrap();
    replica.commit_through(20).unwrap();
    // Each block adds at least 8,192 bytes to the log.
    let last_cursor = (21..=220).try_fold(ScrubCursor::default(), |cursor, height| {
        replica.commit_through(height).unwrap();
        replica.0.storage.step_scrub(cursor).unwrap()
    });
    assert_eq!(last_cursor, None);
}

#[test]
fn headers_that_a_start_needs_are_repaired_without_a_peer_beside_older_damage() {
    let faults: [fn(&MemoryDisk); 2] = [
        |disk| disk.corrupt_bit("headers", (200 * 256 + 9) * 8),
        |disk| disk.remove_file("headers").unwrap(),
    ];
    for inject_fault in faults {
        let (disk, replica) = create_replica(300);
        replica.complete_checkpoint();
        disk.corrupt_bit("headers", (5 * 256 + 9) * 8);
        run_scrub_pass(&replica).unwrap();
        inject_fault(&disk);
        run_scrub_pass(&replica).unwrap();
        assert!(replica.0.storage.get_damaged_header_height() <= Some(5));
        let Ok(Opened::Recovered(recovered)) = open_disk(&disk.copy_contents()) else {
            panic!("expected a state");
        };
        let headers = recovered.storage.read_headers(45..u64::MAX).unwrap();
        assert!(headers == CHAIN.headers[45..=300]);
    }
}

#[test]
fn unreadable_header_ends_a_read_at_its_own_height_and_is_repaired() {
    let (disk, replica) = create_replica(300);
    let storage = &replica.0.storage;
    disk.set_unreadable("headers", 20 * 256, true);
    assert!(storage.read_headers(0..99).unwrap() == CHAIN.headers[..20]);
    assert_eq!(storage.get_damaged_header_height(), Some(20));
    assert_eq!(storage.repair_headers(&CHAIN.headers[20..]).unwrap(), 1);
    replica.complete_checkpoint();
    assert_eq!(storage.list_damage(), [""; 0]);
}

#[test]
fn transient_read_error_is_reported_only_until_the_next_pass() {
    let (disk, replica) = create_replica(300);
    for is_unreadable in [true, false] {
        disk.set_unreadable("headers", 20 * 256, is_unreadable);
        run_scrub_pass(&replica).unwrap();
        replica.complete_checkpoint();
        let damage = replica.0.storage.list_damage();
        assert_eq!(damage.len(), usize::from(is_unreadable));
    }
}

#[test]
fn old_headers_are_restored_from_the_retained_log_without_a_peer() {
    let options = Options {
        retained_block_count: 290,
        max_retained_bytes: 1 << 30,
        ..Options::for_tests()
    };
    let disk = create_marked_disk();
    let replica = Replica::open_with(share_disk(&disk), &options).unwrap();
    replica.commit_through(300).unwrap();
    replica.complete_checkpoint();
    disk.remove_file("headers").unwrap();
    run_scrub_pass(&replica).unwrap();
    let headers = replica.0.storage.read_headers(11..u64::MAX).unwrap();
    assert!(headers == CHAIN.headers[11..]);
    assert_eq!(replica.0.storage.get_damaged_header_height(), Some(0));
}
