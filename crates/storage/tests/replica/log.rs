//! Appending and reading blocks, headers and receipts.

use kiroa_storage::*;

use crate::harness::*;

#[test]
fn batch_that_does_not_continue_the_log_writes_nothing() {
    let (disk, replica) = create_replica(2);
    let rival = LogEntry::Block(CHAIN.rivals[3].clone());
    let files = disk.export_files();
    for entries in [
        vec![create_block_entry(2)],
        vec![create_block_entry(4)],
        vec![create_commit_entry(2)],
        vec![create_commit_entry(3)],
        vec![rival.clone(), create_block_entry(4)],
        vec![rival, create_commit_entry(3)],
        vec![
            create_block_entry(3),
            LogEntry::TruncateAbove(2),
            create_commit_entry(3),
        ],
        vec![LogEntry::TruncateAbove(1)],
    ] {
        let error = replica.0.storage.append(&entries, true).unwrap_err();
        assert!(matches!(error, StorageError::InvalidEntry(_)), "{error}");
        assert_eq!(disk.export_files(), files);
    }
    replica.commit_through(4).unwrap();
}

#[test]
fn uncommitted_blocks_are_recovered_as_discardable_versions() {
    let (disk, replica) = create_replica(1);
    replica
        .0
        .storage
        .append(&[2, 3, 4].map(create_block_entry), true)
        .unwrap();
    replica
        .0
        .storage
        .append(&[LogEntry::TruncateAbove(3)], true)
        .unwrap();
    disk.lose_power(0);
    let recovered = Replica::open(&disk).unwrap().0;
    assert_eq!(recovered.uncommitted.len(), 2);
    assert_eq!(recovered.storage.read_receipts(2).unwrap(), None);
    recovered.store.discard(CHAIN.blocks[2].version).unwrap();
    assert!(!recovered.store.contains_version(CHAIN.blocks[3].version));
}

#[test]
fn reads_are_bounded_by_range_bytes_and_retention() {
    let (_, replica) = create_replica(40);
    replica.complete_checkpoint();
    let storage = &replica.0.storage;
    assert_eq!(
        storage.read_blocks(37..40, usize::MAX).unwrap(),
        CHAIN.blocks[37..40]
    );
    assert_eq!(
        storage.read_blocks(37..99, 1).unwrap(),
        CHAIN.blocks[37..38]
    );
    assert_eq!(storage.read_blocks(1..99, usize::MAX).unwrap(), []);
    assert_eq!(
        storage.read_receipts(38).unwrap().unwrap(),
        CHAIN.blocks[38].receipts
    );
    assert_eq!(storage.read_receipts(1).unwrap(), None);
    assert_eq!(storage.read_header(1).unwrap(), Some(CHAIN.headers[1]));
    for height in [41, u64::MAX] {
        assert_eq!(storage.read_header(height).unwrap(), None);
    }
}

#[test]
fn reads_during_appends_and_truncation_return_the_right_blocks_or_none() {
    let (_, replica) = create_replica(1);
    let storage = &replica.0.storage;
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| replica.commit_through(200).unwrap());
        while !writer.is_finished() {
            let start = storage.get_block_heights().start;
            let blocks = storage.read_blocks(start..u64::MAX, usize::MAX).unwrap();
            assert!(CHAIN.blocks[start as usize..].starts_with(&blocks));
            assert!(
                CHAIN
                    .headers
                    .starts_with(&storage.read_headers(0..u64::MAX).unwrap())
            );
        }
    });
}
