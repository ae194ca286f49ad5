//! A directory keeps its history id and its latest membership record, and opens in no other history.

use kiroa_storage::*;
use kiroa_types::{HistoryId, MembershipRecord, VoterSet};

use crate::{formats::read_fixture, harness::*};

fn get_first_id() -> HistoryId {
    HistoryId(CHAIN.identity.cluster_id)
}

fn derive_id(byte: u8) -> HistoryId {
    get_first_id().derive_child([byte; 16])
}

fn open_in_history(disk: &MemoryDisk, history_id: HistoryId) -> Result<Opened> {
    let config = ReplicaConfig {
        history_id,
        ..ReplicaConfig::new(CHAIN.identity, 3, Default::default())
    };
    open(
        share_disk(disk),
        &config,
        &Options::for_tests(),
        Some(&CHAIN.genesis),
    )
}

#[track_caller]
fn open_replica(disk: &MemoryDisk, history_id: HistoryId) -> Replica {
    match open_in_history(disk, history_id).unwrap() {
        Opened::Recovered(recovered) => Replica::verify(*recovered).unwrap(),
        Opened::Empty(_) => panic!("expected a state"),
    }
}

#[track_caller]
fn assert_refused(disk: &MemoryDisk, history_id: HistoryId) {
    let files = disk.export_files();
    let error = open_in_history(disk, history_id).unwrap_err();
    assert!(
        matches!(error, StorageError::OtherHistory { .. }) && !error.is_unreadable(),
        "{error}"
    );
    assert!(disk.export_files() == files, "a refusal changes no file");
}

fn receive_state(receiver: &mut TransferReceiver, source: &Replica) {
    while let Some(request) = receiver.next_request() {
        let piece = source.0.storage.serve(&source.0.store, &request).unwrap();
        receiver.accept(piece).unwrap();
    }
}

fn create_joint_record() -> MembershipRecord {
    MembershipRecord {
        sequence: 2,
        next_set: Some(VoterSet::new([0, 1, 5])),
        learners: [4].into(),
        ..create_record(7)
    }
}

#[test]
fn directory_opens_only_in_its_history_or_before_that_is_published() {
    let (disk, replica) = create_replica(3);
    assert_refused(&disk, derive_id(1));
    replica
        .0
        .storage
        .install_history(derive_id(1), &[], None)
        .unwrap();
    // At the second height, only the manifest has the id.
    for height in [3, 60] {
        open_replica(&disk, derive_id(1))
            .commit_through(height)
            .unwrap();
        for history_id in [get_first_id(), derive_id(1)] {
            let recovered = open_replica(&disk, history_id).0;
            assert_eq!(
                (recovered.history_id, recovered.record),
                (derive_id(1), None)
            );
        }
        assert_refused(&disk, derive_id(2));
        assert_refused(&disk, derive_id(1).derive_child([1; 16]));
    }
}

#[test]
fn unused_or_released_directory_is_refused_after_a_recovery() {
    let disk = create_marked_disk();
    assert_refused(&disk, derive_id(1));
    for version in 1..=3 {
        disk.replace_files(read_fixture(version));
        assert_refused(&disk, derive_id(1));
    }
}

#[test]
fn installation_is_atomic_through_a_power_loss_at_every_operation() {
    // A sole voter's record also creates the extent.
    let record = MembershipRecord::new(0, 6, VoterSet::new([0]));
    let mut outcome_counts = [0; 2];
    for seed in 0..600 {
        let (disk, replica) = create_replica(5);
        let entries = [
            LogEntry::PromisedEpoch(9),
            create_block_entry(6),
            create_block_entry(7),
            create_record_entry(9),
        ];
        replica.0.storage.append(&entries, true).unwrap();
        disk.fail_after(seed / 20);
        let entries = [LogEntry::TruncateAbove(6), create_commit_entry(6)];
        let result =
            replica
                .0
                .storage
                .install_history(derive_id(1), &entries, Some(record.clone()));
        disk.lose_power(seed);

        let recovered = open_replica(&disk, get_first_id()).0;
        let is_installed = recovered.history_id == derive_id(1);
        assert!(is_installed || result.is_err(), "seed {seed}");
        let expected = match is_installed {
            true => (6, 0, record.clone()),
            false => (5, 2, create_record(9)),
        };
        let height = recovered.committed.get_height();
        assert_eq!(
            (
                height,
                recovered.uncommitted.len(),
                recovered.record.unwrap()
            ),
            expected
        );
        assert_eq!(recovered.promised_epoch, 9);
        outcome_counts[usize::from(result.is_ok())] += 1;
    }
    assert!(
        !outcome_counts.contains(&0),
        "the crashes cover every operation"
    );
}

#[test]
fn rollback_is_atomic_through_a_power_loss_at_every_operation() {
    let record = MembershipRecord::new(0, 9, VoterSet::new([0]));
    for (mut setup, checkpoint_height) in [(create_setup(3), 5), (create_paged_setup(3), 12)] {
        (
            setup.options.retained_block_count,
            setup.options.max_retained_bytes,
        ) = (100, 1 << 30);
        let original = create_marked_disk();
        let replica = Replica::open_as(share_disk(&original), &setup).unwrap();
        replica.commit_through(checkpoint_height).unwrap();
        replica.complete_checkpoint();
        replica.commit_through(14).unwrap();
        let entries = [LogEntry::PromisedEpoch(9), create_record_entry(9)];
        replica.0.storage.append(&entries, true).unwrap();
        for operation_count in 0.. {
            let disk = original.copy_contents();
            let Recovered { storage, store, .. } =
                Replica::open_as(share_disk(&disk), &setup).unwrap().0;
            disk.fail_after(operation_count);
            let result = storage
                .prepare_rollback(&store, CHAIN.headers[9].header.version, derive_id(1))
                .and_then(|receiver| storage.install_rollback(receiver, Some(record.clone())));
            disk.lose_power(operation_count);
            let recovered = Replica::open_as(share_disk(&disk), &setup).unwrap().0;
            let is_installed = recovered.history_id == derive_id(1);
            assert!(is_installed || result.is_err());
            let expected = match is_installed {
                true => (9, record.clone()),
                false => (14, create_record(9)),
            };
            assert_eq!(
                (recovered.committed.get_height(), recovered.record.unwrap()),
                expected
            );
            assert_eq!(recovered.promised_epoch, 9);
            assert_eq!(recovered.storage.get_block_heights().start, 1);
            if result.is_ok() {
                break;
            }
            assert!(operation_count < 1000, "{result:?}");
        }
    }
}

#[test]
fn record_survives_truncation_checkpoints_and_a_replacement() {
    let (disk, replica) = create_replica(2);
    let entries = [
        create_block_entry(3),
        LogEntry::Record(create_joint_record()),
        LogEntry::TruncateAbove(2),
    ];
    replica.0.storage.append(&entries, true).unwrap();
    for height in [2, 40] {
        Replica::open(&disk)
            .unwrap()
            .commit_through(height)
            .unwrap();
        assert_eq!(
            Replica::open(&disk).unwrap().0.record,
            Some(create_joint_record())
        );
    }
    let storage = Replica::open(&disk).unwrap().0.storage;
    let mut receiver = storage.open_replacement().unwrap();
    receive_state(&mut receiver, &create_replica(90).1);
    let recovered = storage.install_replacement(receiver).unwrap();
    assert_eq!(recovered.record, Some(create_joint_record()));
    let replica = Replica::open(&disk).unwrap();
    assert_eq!(
        (replica.get_height(), replica.0.record),
        (90, recovered.record)
    );
}

#[test]
fn replacement_is_installed_under_the_record_of_a_sole_voter() {
    let (disk, replica) = create_replica(2);
    let record = MembershipRecord::new(3, 0, VoterSet::new([CHAIN.identity.replica]));
    let storage = &replica.0.storage;
    let entries = [LogEntry::Record(record.clone())];
    storage.append(&entries, true).unwrap();
    let mut receiver = storage.open_replacement().unwrap();
    receive_state(&mut receiver, &create_replica(90).1);
    storage.install_replacement(receiver).unwrap();
    let replica = Replica::open(&disk).unwrap();
    assert_eq!((replica.get_height(), replica.0.record), (90, Some(record)));
}

#[test]
fn replacement_from_before_an_installation_is_neither_installed_nor_continued() {
    let (disk, replica) = create_replica(2);
    let storage = &replica.0.storage;
    let mut receiver = storage.open_replacement().unwrap();
    receive_state(&mut receiver, &create_replica(30).1);
    storage.install_history(derive_id(1), &[], None).unwrap();
    let result = storage.install_replacement(receiver);
    assert!(matches!(result, Err(StorageError::InvalidTransfer(_))));
    let replica = open_replica(&disk, derive_id(1));
    assert_eq!(replica.get_height(), 2);
    assert_eq!(
        replica
            .0
            .storage
            .open_replacement()
            .unwrap()
            .get_last_header(),
        None
    );
}

#[test]
fn empty_replica_keeps_only_its_promise_in_another_history_and_copies_no_record() {
    for is_published in [false, true] {
        let disk = MemoryDisk::new();
        let mut receiver = open_receiver(&disk).unwrap();
        receiver.promise_epoch(5).unwrap();
        receive_state(&mut receiver, &create_replica(30).1);
        if is_published {
            let Ok(Opened::Empty(reopened)) = open_in_history(&disk, derive_id(1)) else {
                panic!("expected an empty directory");
            };
            receiver = *reopened;
        } else {
            receiver.install_history(derive_id(1)).unwrap();
        }
        assert_eq!(receiver.get_last_header(), None);
        receive_state(&mut receiver, &create_replica(20).1);
        receiver.finish().unwrap();
        let replica = open_replica(&disk, derive_id(1));
        assert_eq!((replica.get_height(), replica.0.promised_epoch), (20, 5));
        assert_eq!(
            (replica.0.history_id, replica.0.record),
            (derive_id(1), None)
        );
    }
}

#[test]
fn lost_end_of_the_log_is_damage_exactly_while_the_record_has_a_sole_voter() {
    let (disk, replica) = create_replica(0);
    for (voter_count, height) in [(3, 2), (1, 4), (3, 6)] {
        let record = MembershipRecord::new(height, 0, VoterSet::new(0..voter_count));
        replica
            .0
            .storage
            .append(&[LogEntry::Record(record)], true)
            .unwrap();
        replica.commit_through(height).unwrap();
        let mut files = disk.export_files();
        replica
            .0
            .storage
            .append(&[create_block_entry(height + 1)], true)
            .unwrap();
        files.extend(disk.export_files().remove_entry("extent"));
        let copy = MemoryDisk::new();
        copy.replace_files(files);
        assert_eq!(Replica::open(&copy).is_err(), voter_count == 1);
    }
}
