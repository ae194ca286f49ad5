//! P3: whatever a synced append confirmed survives a crash at any operation.

use kiroa_storage::*;

use crate::harness::*;

const LAST_HEIGHT: u64 = 24;

/// Lower bounds on the recovered state.
#[derive(Clone, Copy, Debug, Default)]
struct Confirmed {
    block_height: u64,
    committed_height: u64,
    epoch: u64,
}

fn check_recovery(replica: &Replica, confirmed: Confirmed) {
    let recovered = &replica.0;
    assert!(
        replica.get_height() >= confirmed.committed_height,
        "{confirmed:?}"
    );
    assert!(recovered.promised_epoch >= confirmed.epoch, "{confirmed:?}");
    assert_eq!(
        recovered.promised_epoch,
        get_log_epoch(recovered),
        "a batch is atomic"
    );
    let uncommitted = recovered.uncommitted.iter().map(|block| &block.record);
    let final_blocks = uncommitted.filter(|record| CHAIN.blocks.contains(record));
    let block_height = replica.get_height() + final_blocks.count() as u64;
    assert!(block_height >= confirmed.block_height, "{confirmed:?}");
}

/// Opens `disk` and continues to `LAST_HEIGHT`, with rival blocks, epochs and checkpoints.
fn run_workload(disk: &MemoryDisk, setup: &Setup, confirmed: &mut Confirmed) -> Result<Replica> {
    let replica = Replica::open_as(share_disk(disk), setup)?;
    check_recovery(&replica, *confirmed);
    // A replica reports its recovered state as durable.
    confirmed.committed_height = replica.get_height();
    confirmed.epoch = replica.0.promised_epoch;
    let storage = &replica.0.storage;
    for height in replica.get_height() + 1..=LAST_HEIGHT {
        if height % 3 == 0 && !storage.get_block_heights().contains(&height) {
            storage.append(
                &[LogEntry::Block(CHAIN.rivals[height as usize].clone())],
                true,
            )?;
        }
        let epoch = confirmed.epoch + 1;
        let entries = [
            LogEntry::PromisedEpoch(epoch),
            LogEntry::TruncateAbove(height - 1),
            create_block_entry(height),
            create_record_entry(epoch),
        ];
        storage.append(&entries, true)?;
        *confirmed = Confirmed {
            block_height: height,
            committed_height: height - 1,
            epoch,
        };
        let commit_entries = replica.create_commit_entries(height);
        // The store is ahead of the log's watermark during this step.
        replica.advance_store(height);
        if height % 4 == 0 && storage.is_checkpoint_due() {
            storage.step_checkpoint(&replica.0.store)?;
        }
        storage.append(&commit_entries, false)?;
        replica.run_due_steps()?;
    }
    Ok(replica)
}

fn count_workload_operations(setup: &Setup) -> u64 {
    let disk = create_marked_disk();
    let initial_count = disk.get_operation_count();
    let replica = run_workload(&disk, setup, &mut Confirmed::default()).unwrap();
    assert!(replica.0.storage.count_completed_checkpoints() >= 3);
    disk.get_operation_count() - initial_count
}

fn run_until_failure(
    disk: &MemoryDisk,
    setup: &Setup,
    confirmed: &mut Confirmed,
    operation_count: u64,
) {
    disk.fail_after(operation_count);
    if let Err(error) = run_workload(disk, setup, confirmed) {
        assert!(matches!(error, StorageError::Io { .. }), "{error}");
    }
}

fn finish_workload(disk: &MemoryDisk, setup: &Setup, mut confirmed: Confirmed) {
    run_workload(disk, setup, &mut confirmed).unwrap();
    disk.crash_process();
    let replica = Replica::open_as(share_disk(disk), setup).unwrap();
    assert_eq!(replica.get_height(), LAST_HEIGHT);
}

#[test]
fn power_loss_at_every_operation_loses_nothing_confirmed() {
    for setup in &[create_setup(3), create_setup(1), create_paged_setup(1)] {
        for operation_index in 0..count_workload_operations(setup) {
            for seed in 0..6 {
                let (disk, mut confirmed) = (create_marked_disk(), Confirmed::default());
                run_until_failure(&disk, setup, &mut confirmed, operation_index);
                disk.lose_power(operation_index * 6 + seed);
                finish_workload(&disk, setup, confirmed);
            }
        }
    }
}

#[test]
fn power_loss_in_a_log_that_is_filled_with_zeros_loses_nothing_confirmed() {
    let options = Options {
        log_segment_bytes: 80 << 10,
        log_fill_bytes: 32 << 10,
        ..Options::for_tests()
    };
    for seed in 0..400 {
        let (disk, _) = create_replica(0);
        disk.crash_process();
        let storage = Replica::open_with(share_disk(&disk), &options)
            .unwrap()
            .0
            .storage;
        let append_epoch = |epoch| storage.append(&[LogEntry::PromisedEpoch(epoch)], true);
        append_epoch(1).unwrap();
        let is_filled = |(name, bytes): (&String, &Vec<u8>)| {
            name.strip_prefix("log-").is_some_and(|position| {
                let end = u64::from_str_radix(position, 16).unwrap() + bytes.len() as u64;
                end == storage.count_log_bytes() + (32 << 10)
            })
        };
        assert!(disk.export_files().iter().any(is_filled));
        disk.fail_after(seed / 4);
        let failed_epoch = (2..).find(|&epoch| append_epoch(epoch).is_err()).unwrap();
        disk.lose_power(seed);
        let epoch = Replica::open(&disk).unwrap().0.promised_epoch;
        assert!(
            (failed_epoch - 1..=failed_epoch).contains(&epoch),
            "seed {seed}"
        );
    }
}

#[test]
fn second_crash_during_or_after_recovery_loses_nothing_confirmed() {
    for setup in &[create_setup(3), create_setup(1), create_paged_setup(1)] {
        for operation_index in 0..count_workload_operations(setup) {
            for second_index in 0..10 {
                let seed = operation_index * 10 + second_index;
                let (disk, mut confirmed) = (create_marked_disk(), Confirmed::default());
                run_until_failure(&disk, setup, &mut confirmed, operation_index);
                match (operation_index + second_index) % 2 {
                    0 => disk.crash_process(),
                    _ => disk.lose_power(!seed),
                }
                run_until_failure(&disk, setup, &mut confirmed, second_index);
                disk.lose_power(seed);
                finish_workload(&disk, setup, confirmed);
            }
        }
    }
}

#[test]
fn failed_fsync_closes_the_handle_and_restart_makes_cached_data_durable() {
    for seed in 0..20 {
        let (disk, replica) = create_replica(3);
        disk.fail_next_sync();
        let error = replica
            .0
            .storage
            .append(&[create_block_entry(4)], true)
            .unwrap_err();
        assert!(
            error.to_string().contains("cannot sync memory/log-"),
            "{error}"
        );
        let error = replica.0.storage.append(&[], true).unwrap_err();
        assert!(matches!(error, StorageError::Closed { .. }), "{error}");
        assert!(error.to_string().contains("cannot sync"), "{error}");

        disk.crash_process();
        assert_eq!(Replica::open(&disk).unwrap().0.uncommitted.len(), 1);
        disk.lose_power(seed);
        assert_eq!(Replica::open(&disk).unwrap().0.uncommitted.len(), 1);
    }
}

#[test]
fn full_disk_at_any_size_stops_the_replica_and_loses_nothing_confirmed() {
    for setup in &[3, 1].map(create_setup) {
        let mut failure_count = 0;
        for capacity_bytes in (0..120_000).step_by(700) {
            let (disk, mut confirmed) = (create_marked_disk(), Confirmed::default());
            disk.set_capacity(Some(capacity_bytes));
            if let Err(error) = run_workload(&disk, setup, &mut confirmed) {
                assert!(error.to_string().contains("no storage space"), "{error}");
                failure_count += 1;
            }
            disk.crash_process();
            disk.set_capacity(None);
            finish_workload(&disk, setup, confirmed);
        }
        assert!(failure_count > 50, "{failure_count}");
    }
}

#[test]
fn equal_seeds_give_equal_disks_after_a_power_loss() {
    for setup in &[3, 1].map(create_setup) {
        let run = |seed| {
            let disk = create_marked_disk();
            run_until_failure(&disk, setup, &mut Confirmed::default(), 50 + seed);
            disk.lose_power(seed);
            disk.export_files()
        };
        (0..20).for_each(|seed| assert_eq!(run(seed), run(seed)));
    }
}

/// Without appends, no log rotation syncs the directory on behalf of a bootstrap or checkpoint.
#[test]
fn kill_then_power_loss_during_bootstrap_or_an_idle_checkpoint_keeps_the_base_state() {
    for setup in &[3, 1].map(create_setup) {
        let run_checkpoint = |disk: &MemoryDisk| -> Result<()> {
            let Recovered { storage, store, .. } = Replica::open_as(share_disk(disk), setup)?.0;
            while storage.step_checkpoint(&store)? != CheckpointProgress::Completed {}
            Ok(())
        };
        let mut completed_count = 0;
        for operation_index in 0..110 {
            for seed in 0..200 {
                let disk = create_marked_disk();
                disk.fail_after(operation_index);
                completed_count += u64::from(run_checkpoint(&disk).is_ok());
                if seed % 4 != 0 {
                    disk.crash_process();
                    disk.fail_after(seed % 4);
                    run_checkpoint(&disk).unwrap_err();
                }
                disk.lose_power(seed);
                assert_eq!(
                    Replica::open_as(share_disk(&disk), setup)
                        .unwrap()
                        .get_height(),
                    0
                );
            }
        }
        assert!(completed_count > 0, "the crashes cover every operation");
    }
}

#[test]
fn failed_fsync_of_a_sole_replica_and_a_crash_in_its_restart_lose_nothing_confirmed() {
    let setup = &create_setup(1);
    for height in 1..LAST_HEIGHT {
        for operation_index in 0..30 {
            let disk = create_marked_disk();
            let replica = Replica::open_as(share_disk(&disk), setup).unwrap();
            replica.commit_through(height).unwrap();
            disk.fail_next_sync();
            replica.commit_through(height + 1).unwrap_err();
            disk.crash_process();
            let mut confirmed = Confirmed {
                block_height: height,
                ..Confirmed::default()
            };
            run_until_failure(&disk, setup, &mut confirmed, operation_index);
            disk.lose_power(height * 30 + operation_index);
            finish_workload(&disk, setup, confirmed);
        }
    }
}
