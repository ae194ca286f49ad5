//! Rolling checkpoints and log truncation.

use kiroa_storage::*;

use crate::harness::*;

#[test]
fn log_stays_bounded_while_the_chain_grows() {
    let (disk, replica) = create_replica(0);
    for height in 1..=220 {
        replica.commit_through(height).unwrap();
        assert!(replica.0.storage.get_block_heights().count() <= 16);
        let log_bytes = disk.count_used_bytes() - disk.export_files()["headers"].len() as u64;
        assert!(log_bytes < 300_000, "{log_bytes} bytes at height {height}");
    }
    let completed_count = replica.0.storage.count_completed_checkpoints();
    assert!(completed_count > 20);
    let reopened = Replica::open(&disk).unwrap();
    assert_eq!(
        reopened.0.storage.count_completed_checkpoints(),
        completed_count
    );
}

#[test]
fn checkpoint_never_completes_beyond_the_last_logged_header() {
    let (_, replica) = create_replica(1);
    let Recovered { storage, store, .. } = &replica.0;
    replica.advance_store(2);
    let steps: Vec<_> = (0..8)
        .map(|_| storage.step_checkpoint(store).unwrap())
        .collect();
    assert_eq!(steps[7], CheckpointProgress::AwaitingHeader);
    storage
        .append(&[create_block_entry(2), create_commit_entry(2)], false)
        .unwrap();
    assert_eq!(storage.count_merged_bytes(), 0);
    replica.complete_checkpoint();
}

#[test]
fn epochs_outlive_the_segments_that_recorded_them() {
    let (disk, replica) = create_replica(0);
    let entries = [
        LogEntry::PromisedEpoch(9),
        LogEntry::PromisedEpoch(3),
        create_record_entry(7),
    ];
    replica.0.storage.append(&entries, true).unwrap();
    replica.commit_through(40).unwrap();
    let recovered = Replica::open(&disk).unwrap().0;
    assert!(recovered.storage.get_block_heights().start > 10);
    assert_eq!(
        (recovered.promised_epoch, get_log_epoch(&recovered)),
        (9, 7)
    );
}

#[test]
fn byte_limit_overrides_the_retained_block_count() {
    for (max_retained_bytes, is_all_retained) in [(1 << 30, true), (64 << 10, false)] {
        let options = Options {
            retained_block_count: 1000,
            max_retained_bytes,
            ..Options::for_tests()
        };
        let replica = Replica::open_with(share_disk(&create_marked_disk()), &options).unwrap();
        replica.commit_through(50).unwrap();
        assert_eq!(
            replica.0.storage.get_block_heights() == (1..51),
            is_all_retained
        );
    }
}

#[test]
fn merge_divides_segments_that_have_grown() {
    let (disk, _) = create_replica(30);
    let options = Options {
        max_segment_bytes: 150,
        ..Options::for_tests()
    };
    let replica = Replica::open_with(share_disk(&disk), &options).unwrap();
    replica.complete_checkpoint();
    let files = disk.export_files();
    for name in list_segment_files(&disk) {
        let (_, records) = kiroa_trie::decode_segment(&files[&name]).unwrap();
        assert!(records.len() <= 150);
    }
    replica.commit_through(60).unwrap();
    assert_eq!(Replica::open(&disk).unwrap().get_height(), 60);
}
