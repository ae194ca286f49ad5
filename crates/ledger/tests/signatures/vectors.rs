//! Every backend gives the verdicts of `ed25519-zebra` on the conformance vectors.

use std::{fs::File, path::Path};

use kiroa_ed25519::{Backend, Verifier};
use kiroa_ledger::{Ledger, Transaction, list_signatures};
use kiroa_types::{BlockReader, Runtime};

/// Compares the verdicts on vector `name`, and returns the numbers of transactions and valid ones.
fn compare_verdicts(name: &str) -> (usize, usize) {
    let vectors = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testdata/vectors");
    let file = File::open(vectors.join(name).join("blocks.bin")).unwrap();
    let mut all_expected = Vec::new();
    for block in BlockReader::new(file).unwrap().map(Result::unwrap) {
        let (encodings, transactions): (Vec<_>, Vec<_>) = (block.iter_transactions())
            .filter_map(|bytes| Some((bytes, Transaction::parse(bytes)?)))
            .unzip();
        let expected = Ledger.verify_for_reference(&encodings);
        let signatures: Vec<_> = transactions.iter().flat_map(list_signatures).collect();
        for backend in Backend::list_supported() {
            let verdicts = Verifier::new(backend).verify_signatures(&signatures);
            let mut remaining = &verdicts[..];
            for (transaction, expected) in transactions.iter().zip(&expected) {
                let own = remaining
                    .split_off(..transaction.body.iter_signers().count())
                    .unwrap();
                assert_eq!(!own.contains(&false), *expected, "{name}, {backend:?}");
            }
        }
        all_expected.extend(expected);
    }
    let valid_count = all_expected.iter().filter(|is_valid| **is_valid).count();
    (all_expected.len(), valid_count)
}

#[test]
fn every_backend_rejects_all_of_the_undecodable_vector() {
    assert_eq!(compare_verdicts("undecodable"), (16, 0));
}

#[test]
fn every_backend_agrees_with_zebra_on_the_dense_vector() {
    let (transaction_count, valid_count) = compare_verdicts("dense");
    assert!(0 < valid_count && valid_count < transaction_count);
}
