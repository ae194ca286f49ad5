//! A directory records the rules of its blocks, and opens only with a program that has them.

use kiroa_storage::*;

use crate::{formats::read_fixture, harness::*};

fn open_with_rules(disk: &MemoryDisk, rules: &str) -> Result<Opened> {
    let (rules, options) = (rules.parse().unwrap(), Options::for_tests());
    open(
        share_disk(disk),
        &ReplicaConfig::new(CHAIN.identity, 3, rules),
        &options,
        Some(&CHAIN.genesis),
    )
}

fn open_replica(disk: &MemoryDisk, rules: &str) -> Replica {
    match open_with_rules(disk, rules).unwrap() {
        Opened::Recovered(recovered) => Replica(*recovered),
        Opened::Empty(_) => panic!("expected a state"),
    }
}

#[track_caller]
fn assert_refused(disk: &MemoryDisk, rules: &str, expected_heights: [u64; 2]) {
    let files = disk.export_files();
    match open_with_rules(disk, rules) {
        Err(StorageError::Rules { mismatch, .. }) => {
            assert_eq!(
                [mismatch.first_height, mismatch.last_height],
                expected_heights
            )
        }
        other => panic!("expected a refusal of rules {rules}, found {other:?}"),
    }
    assert!(disk.export_files() == files, "a refusal changes no file");
}

#[test]
fn schedule_can_change_only_above_the_last_logged_block() {
    let (disk, _) = create_replica(9);
    assert_refused(&disk, "1,2@9", [9, 9]);
    open_replica(&disk, "1,3@10");
    let replica = open_replica(&disk, "1,2@10");
    replica
        .0
        .storage
        .append(&[create_block_entry(10)], true)
        .unwrap();
    assert_refused(&disk, "1", [10, 10]);
    replica.commit_through(60).unwrap();
    replica.complete_checkpoint();
    assert_refused(&disk, "1", [10, 60]);
    assert_refused(&disk, "1,2@11", [10, 10]);
    assert_eq!(open_replica(&disk, "1,2@10,3@61").get_height(), 60);
}

#[test]
fn copy_of_a_peer_has_the_rules_during_and_after_the_transfer() {
    let source = open_replica(&create_marked_disk(), "1,2@10");
    source.commit_through(11).unwrap();
    let disk = MemoryDisk::new();
    let Opened::Empty(mut receiver) = open_with_rules(&disk, "1,2@10").unwrap() else {
        panic!("expected an empty directory");
    };
    while let Some(request) = receiver.next_request() {
        let piece = source.0.storage.serve(&source.0.store, &request).unwrap();
        receiver.accept(piece).unwrap();
        assert_refused(&disk.copy_contents(), "1", [10, 11]);
    }
    receiver.finish().unwrap();
    assert_refused(&disk, "1", [10, 11]);
}

#[test]
fn released_directory_takes_the_rules_of_its_first_start() {
    for version in 1..=3 {
        let disk = MemoryDisk::new();
        disk.replace_files(read_fixture(version));
        assert_eq!(open_replica(&disk, "1,2@2").get_height(), 2);
        assert_refused(&disk, "1", [2, 3]);
    }
}

#[test]
fn released_directory_has_the_only_version_that_its_runtime_had() {
    let options = Options {
        unrecorded_rules_version: Some(1),
        ..Options::for_tests()
    };
    for version in 1..=3 {
        let disk = MemoryDisk::new();
        disk.replace_files(read_fixture(version));
        let open_directory = |rules: &str| {
            let config = ReplicaConfig::new(CHAIN.identity, 3, rules.parse().unwrap());
            open(share_disk(&disk), &config, &options, None).map(drop)
        };
        for rules in ["2", "1,2@2", "1,2@3"] {
            let result = open_directory(rules);
            assert!(
                matches!(result, Err(StorageError::Rules { .. })),
                "{result:?}"
            );
        }
        open_directory("1,2@4").unwrap();
    }
}

#[test]
fn rules_are_served_only_up_to_the_last_logged_block() {
    let replica = open_replica(&create_marked_disk(), "1,2@2,3@4");
    replica.commit_through(2).unwrap();
    replica
        .0
        .storage
        .append(&[create_block_entry(3)], true)
        .unwrap();
    for (height, expected) in [(1, Some("1")), (3, Some("1,2@2")), (4, None)] {
        let piece = replica
            .0
            .storage
            .serve(&replica.0.store, &TransferRequest::Rules { height });
        let expected = expected.map(|rules| rules.parse().unwrap());
        assert_eq!(piece.unwrap(), TransferPiece::Rules(expected));
    }
}
