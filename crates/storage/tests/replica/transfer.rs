//! Copying a partition from a replica that keeps committing.

use kiroa_storage::*;
use kiroa_types::SubtreeRoot;

use crate::harness::*;

fn serve_request(source: &Replica, request: &TransferRequest) -> TransferPiece {
    let piece = source.0.storage.serve(&source.0.store, request).unwrap();
    postcard::from_bytes(&postcard::to_stdvec(&piece).unwrap()).unwrap()
}

/// Returns the request for stripe `index` of the 4 in partition 1 of 2.
fn request_stripe(index: u64) -> TransferRequest {
    let first_prefix = (4 + index) << 61;
    TransferRequest::Segments { first_prefix }
}

/// Returns a valid segment like `bytes`, but without records.
fn clear_segment(bytes: &[u8]) -> bytes::Bytes {
    let header = kiroa_trie::SegmentHeader::decode(bytes).unwrap();
    let segments =
        kiroa_trie::encode_segments(header.range(), header.height(), &[], Default::default());
    segments.unwrap().remove(0).bytes
}

/// Runs `receiver` to the end while `source` commits one block for each piece of segments.
fn receive_state(receiver: &mut TransferReceiver, source: &Replica) -> Result<()> {
    while let Some(request) = receiver.next_request() {
        if matches!(request, TransferRequest::Segments { .. }) {
            source.commit_through(source.get_height() + 1).unwrap();
        }
        let piece = serve_request(source, &request);
        assert_ne!(receiver.accept(piece.clone())?, AcceptOutcome::Ignored);
        if matches!(
            request,
            TransferRequest::Segments { .. } | TransferRequest::Blocks { .. }
        ) {
            assert_eq!(
                receiver.accept(piece)?,
                AcceptOutcome::Ignored,
                "a duplicate"
            );
        }
    }
    Ok(())
}

pub(crate) fn run_transfer(mut receiver: TransferReceiver, source: &Replica) -> Result<Replica> {
    receive_state(&mut receiver, source)?;
    Replica::verify(receiver.finish()?)
}

fn replace_state(storage: &Storage, source: &Replica) -> Result<Replica> {
    let mut receiver = storage.open_replacement()?;
    receive_state(&mut receiver, source)?;
    Replica::verify(storage.install_replacement(receiver)?)
}

fn accept_until(receiver: &mut TransferReceiver, source: &Replica, last: TransferRequest) {
    while let Some(request) = receiver.next_request().filter(|request| *request != last) {
        receiver.accept(serve_request(source, &request)).unwrap();
    }
}

#[test]
fn empty_replica_copies_a_moving_source_and_then_follows_the_chain() {
    for source_height in [0, 1, 17, 100] {
        let (_, source) = create_replica(source_height);
        let disk = MemoryDisk::new();
        let replica = run_transfer(open_receiver(&disk).unwrap(), &source).unwrap();
        assert_eq!(replica.get_height(), source.get_height());
        let receipts = replica
            .0
            .storage
            .read_receipts(replica.get_height() - 3)
            .unwrap();
        assert_eq!(
            receipts.unwrap(),
            CHAIN.blocks[replica.get_height() as usize - 3].receipts
        );
        replica.commit_through(130).unwrap();
        assert_eq!(Replica::open(&disk).unwrap().get_height(), 130);
    }
}

/// Returns the root of a paged copy of `source` whose roots are unknown, as a split's child may get it.
/// Before the load, a bit flips `distance` bytes before the end of its first segment file.
fn copy_without_roots(source: &Replica, distance: Option<u64>) -> Result<SubtreeRoot> {
    let (disk, options) = (MemoryDisk::new(), create_paged_setup(3).options);
    let config = ReplicaConfig::new(CHAIN.identity, 3, Default::default());
    let Opened::Empty(mut receiver) = open(share_disk(&disk), &config, &options, None)? else {
        panic!("the empty directory has a state");
    };
    while let Some(request) = receiver.next_request() {
        let mut piece = serve_request(source, &request);
        match &mut piece {
            TransferPiece::Segments { .. } => source.commit_through(source.get_height() + 1)?,
            TransferPiece::Blocks { blocks, .. } => {
                (blocks.iter_mut()).for_each(|it| it.1.subtree_root = SubtreeRoot::UNKNOWN)
            }
            _ => {}
        }
        receiver.accept(piece)?;
    }
    if let Some(distance) = distance {
        let name = &list_segment_files(&disk)[0];
        disk.corrupt_bit(
            name,
            (disk.export_files()[name].len() as u64 - distance) * 8,
        );
    }
    Ok(receiver.finish()?.committed.subtree_root)
}

#[test]
fn p1_damaged_copy_without_a_known_root_gives_no_other_root() {
    let expected = copy_without_roots(&create_replica(17).1, None).unwrap();
    for distance in (1..200).step_by(7) {
        match copy_without_roots(&create_replica(17).1, Some(distance)) {
            Ok(root) => assert_eq!(root, expected, "{distance}"),
            Err(error) => assert!(matches!(error, StorageError::InvalidTransfer(_)), "{error}"),
        }
    }
}

#[test]
fn idle_source_without_any_block_is_copied() {
    let (_, source) = create_replica(0);
    let mut receiver = open_receiver(&MemoryDisk::new()).unwrap();
    while let Some(request) = receiver.next_request() {
        receiver.accept(serve_request(&source, &request)).unwrap();
    }
    Replica::verify(receiver.finish().unwrap())
        .unwrap()
        .commit_through(9)
        .unwrap();
}

#[test]
fn far_behind_replica_survives_two_power_losses_at_any_operations_and_keeps_a_state_and_its_promise()
 {
    let (old_disk, old_replica) = create_replica(2);
    old_replica
        .0
        .storage
        .append(&[LogEntry::PromisedEpoch(5)], true)
        .unwrap();
    let (source_disk, _) = create_replica(30);
    let rejoin = |disk: &MemoryDisk, source: &Replica| match open_disk(disk)? {
        Opened::Empty(_) => panic!("the replica lost its old state before it had the new one"),
        Opened::Recovered(recovered) if recovered.committed.get_height() == 2 => {
            replace_state(&Replica::verify(*recovered)?.0.storage, source)
        }
        Opened::Recovered(recovered) => Replica::verify(*recovered),
    };
    let mut finished_count = 0;
    for seed in 0..1080 {
        let source = Replica::open(&source_disk.copy_contents()).unwrap();
        let disk = old_disk.copy_contents();
        for operation_count in [seed % 180, seed % 37] {
            disk.fail_after(operation_count);
            match rejoin(&disk, &source) {
                Ok(_) => finished_count += u64::from(operation_count == 179),
                Err(error) => assert!(matches!(error, StorageError::Io { .. }), "{error}"),
            }
            disk.lose_power(seed + operation_count);
        }
        let replica = rejoin(&disk, &source).unwrap();
        assert!(replica.get_height() > 30);
        assert_eq!(replica.0.promised_epoch, 5);
        assert!(!replica.0.has_replacement, "seed {seed}");
    }
    assert_eq!(
        finished_count, 6,
        "the crashes cover every operation of a transfer"
    );
}

#[test]
fn transfer_resumes_after_a_crash_and_restarts_if_the_source_dropped_its_log() {
    let (_, source) = create_replica(10);
    let (disk, request) = (MemoryDisk::new(), request_stripe(2));
    accept_until(&mut open_receiver(&disk).unwrap(), &source, request);
    disk.lose_power(0);
    let mut receiver = open_receiver(&disk).unwrap();
    assert_eq!(receiver.next_request(), Some(request));

    source.commit_through(80).unwrap();
    let mut outcomes = Vec::new();
    while let Some(request) = receiver.next_request() {
        outcomes.push(receiver.accept(serve_request(&source, &request)).unwrap());
    }
    assert!(outcomes.contains(&AcceptOutcome::Restarted));
    assert_eq!(
        Replica::verify(receiver.finish().unwrap())
            .unwrap()
            .get_height(),
        80
    );
}

#[test]
fn transfer_continues_between_sources_with_different_segments() {
    let (disk, _) = create_replica(30);
    let options = [(8 << 20, 16 << 20), (150, 16 << 20), (8 << 20, 200)];
    let sources = options.map(|(max_segment_bytes, max_piece_bytes)| {
        let options = Options {
            max_segment_bytes,
            max_piece_bytes,
            ..Options::for_tests()
        };
        let source = Replica::open_with(share_disk(&disk.copy_contents()), &options).unwrap();
        source.complete_checkpoint();
        source
    });
    for first_source in 0..sources.len() {
        let disk = MemoryDisk::new();
        let mut receiver = open_receiver(&disk).unwrap();
        accept_until(&mut receiver, &sources[0], request_stripe(0));
        for source in sources.iter().cycle().skip(first_source) {
            let Some(request) = receiver.next_request() else {
                break;
            };
            let outcome = receiver.accept(serve_request(source, &request)).unwrap();
            assert_eq!(outcome, AcceptOutcome::Accepted);
        }
        Replica::verify(receiver.finish().unwrap()).unwrap();
        assert!(list_segment_files(&disk).len() > 8);
    }
}

#[test]
fn blocks_that_arrived_before_the_first_segment_survive_a_power_loss() {
    let (_, source) = create_replica(10);
    let disk = MemoryDisk::new();
    let (mut receiver, mut block_piece_count) = (open_receiver(&disk).unwrap(), 0);
    while let Some(request) = receiver.next_request() {
        let piece = serve_request(&source, &request);
        let has_blocks =
            matches!(&piece, TransferPiece::Blocks { blocks, .. } if !blocks.is_empty());
        receiver.accept(piece).unwrap();
        if has_blocks {
            let cursor = receiver.get_cursor();
            disk.lose_power(block_piece_count);
            receiver = open_receiver(&disk).unwrap();
            assert_eq!(receiver.get_cursor(), cursor);
            block_piece_count += 1;
        }
    }
    assert!(block_piece_count > 1);
    Replica::verify(receiver.finish().unwrap()).unwrap();
}

#[test]
fn transfer_begins_again_if_one_of_its_files_is_missing_or_unreadable() {
    let (_, source) = create_replica(10);
    let faults: [fn(&MemoryDisk); 4] = [
        |disk| disk.remove_file(FIRST_SEGMENT_NAME).unwrap(),
        |disk| {
            disk.open_file(FIRST_SEGMENT_NAME, false)
                .unwrap()
                .set_length(1)
                .unwrap()
        },
        |disk| disk.set_unreadable(FIRST_SEGMENT_NAME, 1, true),
        |disk| disk.set_unreadable("log-0000000000000000", 1, true),
    ];
    for (inject_fault, is_restarted) in faults
        .iter()
        .flat_map(|fault| [(fault, false), (fault, true)])
    {
        let disk = MemoryDisk::new();
        let mut receiver = open_receiver(&disk).unwrap();
        accept_until(&mut receiver, &source, request_stripe(2));
        inject_fault(&disk);
        if is_restarted {
            receiver = open_receiver(&disk).unwrap();
        }
        let recovered = (0..2).find_map(|_| {
            accept_until(&mut receiver, &source, TransferRequest::Rules { height: 0 });
            receiver.finish().ok()
        });
        Replica::verify(recovered.unwrap()).unwrap();
    }
}

#[test]
fn transfer_that_outlasts_the_sources_log_continues_through_power_losses() {
    let (_, source) = create_replica(10);
    let disk = MemoryDisk::new();
    let mut receiver = open_receiver(&disk).unwrap();
    let mut segment_heights = Vec::new();
    while let Some(request) = receiver.next_request() {
        if matches!(request, TransferRequest::Segments { .. }) {
            source.commit_through(source.get_height() + 4).unwrap();
            source.complete_checkpoint();
            segment_heights.push(source.get_height());
        }
        let piece = serve_request(&source, &request);
        assert_eq!(receiver.accept(piece).unwrap(), AcceptOutcome::Accepted);
        if !segment_heights.is_empty() {
            let cursor = receiver.get_cursor();
            disk.lose_power(source.get_height());
            receiver = open_receiver(&disk).unwrap();
            assert_eq!(receiver.get_cursor(), cursor);
        }
    }
    let retained_heights = source.0.storage.get_block_heights();
    assert!(retained_heights.start > segment_heights[0] + 1);
    let replica = Replica::verify(receiver.finish().unwrap()).unwrap();
    assert_eq!(replica.get_height(), source.get_height());
}

#[test]
fn source_holds_its_log_for_a_slow_receiver_within_its_limit_and_its_free_space() {
    for (max_held_log_bytes, capacity_bytes, is_held) in [
        (1 << 30, None, true),
        (200 << 10, None, false),
        (1 << 30, Some(800 << 10), false),
    ] {
        let options = Options {
            max_held_log_bytes,
            ..Options::for_tests()
        };
        let disk = create_marked_disk();
        disk.set_capacity(capacity_bytes);
        let source = Replica::open_with(share_disk(&disk), &options).unwrap();
        let mut receiver = open_receiver(&MemoryDisk::new()).unwrap();
        accept_until(&mut receiver, &source, request_stripe(2));
        source.commit_through(120).unwrap();
        let mut outcomes = Vec::new();
        while let Some(request) = receiver.next_request() {
            outcomes.push(receiver.accept(serve_request(&source, &request)).unwrap());
        }
        assert_eq!(!outcomes.contains(&AcceptOutcome::Restarted), is_held);
        Replica::verify(receiver.finish().unwrap()).unwrap();
    }
}

#[test]
fn damaged_log_of_an_interrupted_transfer_restarts_its_segments() {
    let (_, source) = create_replica(10);
    let (disk, request) = (MemoryDisk::new(), request_stripe(2));
    accept_until(&mut open_receiver(&disk).unwrap(), &source, request);
    let mut files = disk.export_files();
    files.get_mut("log-0000000000000000").unwrap()[100] ^= 1;
    disk.replace_files(files);
    let receiver = open_receiver(&disk).unwrap();
    assert_eq!(receiver.count_received_bytes(), 0);
    run_transfer(receiver, &source).unwrap();
}

/// P3: a killed process may leave the manifest's rename unsynced, and `open` reports its promise
/// as durable.
#[test]
fn promise_that_a_restart_reports_survives_a_power_loss() {
    let (_, source) = create_replica(3);
    let mut unconfirmed_count = 0;
    for (operation_count, seed) in (0..8).flat_map(|count| (0..20).map(move |seed| (count, seed))) {
        let (disk, request) = (MemoryDisk::new(), request_stripe(0));
        let mut receiver = open_receiver(&disk).unwrap();
        accept_until(&mut receiver, &source, request);
        disk.fail_after(operation_count);
        let is_confirmed = receiver.promise_epoch(5).is_ok();
        disk.crash_process();
        let reported_epoch = open_receiver(&disk).unwrap().get_promised_epoch();
        unconfirmed_count += u64::from(!is_confirmed && reported_epoch == 5);
        disk.lose_power(seed);
        let epoch = open_receiver(&disk).unwrap().get_promised_epoch();
        assert_eq!(epoch, reported_epoch, "operation {operation_count}");
    }
    assert!(unconfirmed_count > 0, "a kill follows the rename");
}

#[test]
fn wrong_segment_fails_verification_and_the_transfer_begins_again() {
    let (_, source) = create_replica(10);
    let (disk, request) = (MemoryDisk::new(), request_stripe(1));
    let mut receiver = open_receiver(&disk).unwrap();
    accept_until(&mut receiver, &source, request);
    let mut piece = serve_request(&source, &request);
    if let TransferPiece::Segments { segments, .. } = &mut piece {
        segments[0] = clear_segment(&segments[0]);
    }
    receiver.accept(piece).unwrap();
    accept_until(&mut receiver, &source, request);
    let error = receiver.finish().unwrap_err();
    assert!(matches!(error, StorageError::InvalidTransfer(_)), "{error}");
    open_receiver(&disk.copy_contents()).unwrap();
    run_transfer(receiver, &source).unwrap();
}

#[test]
fn handle_is_closed_once_it_is_replaced() {
    let (_, replica) = create_replica(3);
    replace_state(&replica.0.storage, &create_replica(30).1).unwrap();
    let errors = [
        replica.0.storage.append(&[], true).unwrap_err(),
        replica.0.storage.read_blocks(2..3, 1).unwrap_err(),
    ];
    assert!(
        errors
            .iter()
            .all(|error| matches!(error, StorageError::Closed { .. }))
    );
}

#[test]
fn old_state_stays_usable_during_a_replacement_and_survives_an_invalid_one() {
    let ((disk, replica), (_, source)) = (create_replica(3), create_replica(30));
    let (mut receiver, request) = (
        replica.0.storage.open_replacement().unwrap(),
        request_stripe(1),
    );
    accept_until(&mut receiver, &source, request);
    replica.commit_through(5).unwrap();
    replica.complete_checkpoint();
    let mut piece = serve_request(&source, &request);
    if let TransferPiece::Segments { segments, .. } = &mut piece {
        segments[0] = clear_segment(&segments[0]);
    }
    receiver.accept(piece).unwrap();
    accept_until(&mut receiver, &source, request);
    assert_eq!(
        receiver.get_final_version(),
        Some(CHAIN.headers[30].header.version)
    );
    let error = replica.0.storage.install_replacement(receiver).unwrap_err();
    assert!(matches!(error, StorageError::InvalidTransfer(_)), "{error}");
    let reopened = Replica::open(&disk).unwrap();
    assert_eq!(
        (reopened.get_height(), reopened.0.has_replacement),
        (5, true)
    );
    reopened.0.storage.discard_replacement().unwrap();
    assert!(!Replica::open(&disk).unwrap().0.has_replacement);
}

#[test]
fn unreadable_manifest_of_a_complete_replacement_fails_the_start() {
    let ((_, source), (disk, replica)) = (create_replica(40), create_replica(5));
    let mut receiver = replica.0.storage.open_replacement().unwrap();
    receive_state(&mut receiver, &source).unwrap();
    receiver.finish().unwrap();
    disk.set_unreadable("replacement.manifest", 0, true);
    assert!(open_disk(&disk).is_err_and(|error| error.is_unreadable() && !error.is_damage()));
    let copy = MemoryDisk::new();
    copy.replace_files(disk.export_files());
    assert_eq!(
        Replica::open(&copy).unwrap().get_height(),
        source.get_height()
    );
    quarantine_damaged_files(share_disk(&disk)).unwrap();
    open_receiver(&disk).unwrap();
}

#[test]
fn unreadable_base_snapshot_is_a_read_error_and_not_an_invalid_file() {
    let disk = create_marked_disk();
    let mut files = disk.export_files();
    files.insert(BASE_SNAPSHOT_NAME.to_owned(), vec![0; 256]);
    disk.replace_files(files);
    disk.set_unreadable(BASE_SNAPSHOT_NAME, 0, true);
    assert!(open_disk(&disk).is_err_and(|error| error.is_unreadable() && !error.is_damage()));
}

#[test]
fn transfer_restarts_if_a_recovery_has_given_up_a_stored_header() {
    let (_, source) = create_replica(100);
    let mut headers = CHAIN.headers[..=5].to_vec();
    let rival = &CHAIN.rivals[5];
    (headers[5].header.version, headers[5].header.block_hash) = (rival.version, rival.block_hash);
    let piece = TransferPiece::Headers {
        first_height: 0,
        committed_height: 5,
        headers,
    };
    let disk = MemoryDisk::new();
    let outcome = open_receiver(&disk).unwrap().accept(piece);
    assert_eq!(outcome.unwrap(), AcceptOutcome::Accepted);
    disk.crash_process();
    let replica = run_transfer(open_receiver(&disk).unwrap(), &source).unwrap();
    assert_eq!(replica.get_height(), source.get_height());
}
