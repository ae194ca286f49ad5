//! P5: no file contents and no transfer message cause a panic or a wrong state.

use kiroa_storage::*;
use proptest::{collection::vec, prelude::*, sample::Index};

use crate::harness::*;

fn generate_extreme() -> impl Strategy<Value = u64> {
    prop_oneof![0..30_u64, u64::MAX - 2..=u64::MAX, any::<u64>()]
}

/// Recomputes the trailing checksum of each unit, so that mutations reach the decoders.
fn repair_checksums(name: &str, bytes: &mut [u8]) {
    let unit_bytes = match name {
        "headers" => 256,
        "identity" | "manifest" => bytes.len(),
        _ if name.starts_with("log-") => 512,
        _ => return,
    };
    for unit in bytes.chunks_exact_mut(unit_bytes) {
        if unit.iter().any(|&byte| byte != 0) {
            let (body, checksum) = unit.split_at_mut(unit_bytes - 4);
            checksum.copy_from_slice(&crc32fast::hash(body).to_le_bytes());
        }
    }
}

fn check_records(recovered: &Recovered) {
    let root = recovered
        .store
        .compute_root(recovered.committed.header.version)
        .unwrap();
    assert!(
        CHAIN
            .headers
            .iter()
            .any(|header| header.subtree_root == root)
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn mutated_files_with_valid_checksums_open_or_fail_cleanly(
        file_index: Index,
        mutations in vec((any::<Index>(), 0..300_usize, vec(prop_oneof![Just(0xff), any::<u8>()], 1..10)), 1..3),
    ) {
        let (disk, _) = create_replica(11);
        let mut files = disk.export_files();
        let file_index = file_index.index(files.len());
        let (name, bytes) = files.iter_mut().nth(file_index).unwrap();
        for (page_index, offset, replacement) in mutations {
            // Frames, and thus their structured fields, begin at page boundaries.
            let offset = (page_index.index(bytes.len()) / 4096 * 4096 + offset) % bytes.len();
            bytes[offset..].iter_mut().zip(replacement).for_each(|(byte, new)| *byte = new);
        }
        repair_checksums(name, bytes);
        disk.replace_files(files);
        if let Ok(Opened::Recovered(recovered)) = open_disk(&disk) {
            check_records(&recovered);
        }
    }

    #[test]
    fn mutated_pieces_never_install_a_wrong_state(
        piece_index in 0..12_usize,
        offset in prop_oneof![0..8_usize, 0..1000_usize],
        replacement in vec(prop_oneof![Just(0xff), any::<u8>()], 1..10),
    ) {
        let (_, source) = create_replica(5);
        let mut receiver = open_receiver(&MemoryDisk::new()).unwrap();
        for index in 0..40 {
            let Some(request) = receiver.next_request() else { break };
            let piece = source.0.storage.serve(&source.0.store, &request).unwrap();
            let mut bytes = postcard::to_stdvec(&piece).unwrap();
            if index == piece_index {
                let offset = offset % bytes.len();
                bytes.splice(offset..=offset, replacement.clone());
            }
            if let Ok(piece) = postcard::from_bytes(&bytes) {
                receiver.accept(piece).unwrap();
            }
        }
        match receiver.finish() {
            Ok(recovered) => check_records(&recovered),
            Err(error) => prop_assert!(matches!(error, StorageError::InvalidTransfer(_)), "{error}"),
        }
    }

    #[test]
    fn any_request_is_served(first_height in generate_extreme(), last_height in generate_extreme()) {
        let (_, source) = create_replica(3);
        for request in [
            TransferRequest::Headers { first_height },
            TransferRequest::Segments { first_prefix: first_height.reverse_bits() },
            TransferRequest::Blocks { first_height, last_height, should_hold_log: true },
            TransferRequest::LoggedBlock { height: first_height },
            TransferRequest::Rules { height: first_height },
            TransferRequest::Range { range: kiroa_trie::SegmentRange { first: first_height.reverse_bits(), depth: last_height as u32 }, version: CHAIN.headers[last_height as usize % 20].header.version },
            TransferRequest::SegmentsUpTo { first_prefix: first_height.reverse_bits(), max_height: last_height },
        ] {
            prop_assert!(source.0.storage.serve(&source.0.store, &request).is_ok());
        }
    }
}
