//! Compares `kiroa-ed25519` with `commonware-cryptography-curve25519` on one core, including the
//! search for invalid signatures, in alternating runs.

use std::time::Instant;

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;
use kiroa_ed25519::{Backend, SignedMessage, Verifier, derive_test_keys, sign_messages};
use kiroa_ledger::SIGNATURE_DOMAIN;

const SIGNATURE_COUNT: usize = 20_000;
const CHUNK_SIZE: usize = 625;
const BATCH_SIZES: [usize; 4] = [16, 64, 160, 625];
/// The library prefixes the namespace with its length, which yields `SIGNATURE_DOMAIN`.
const NAMESPACE: &[u8] = b"kiroa/tx/v1";

type Entry<'a> = (VerifyingKey, Signature, &'a [u8]);

/// Divides a failing batch into quarters, down to single signatures.
fn search_batch(entries: &[Entry<'_>]) -> Vec<bool> {
    if entries.len() <= 4 {
        return entries
            .iter()
            .map(|(key, signature, message)| key.verify(NAMESPACE, message, signature))
            .collect();
    }
    let is_valid = VerifyingKey::verify_batch(
        &mut rand::rng(),
        entries,
        |_, (public_key, signature, message)| BatchEntry {
            namespace: NAMESPACE,
            message,
            public_key,
            signature,
        },
        &Sequential,
    );
    match is_valid {
        true => vec![true; entries.len()],
        false => entries
            .chunks(entries.len().div_ceil(4))
            .flat_map(search_batch)
            .collect(),
    }
}

fn measure_microseconds(expected: &[bool], verdicts: impl Iterator<Item = bool>) -> f64 {
    let start = Instant::now();
    assert!(verdicts.eq(expected.iter().copied()));
    start.elapsed().as_secs_f64() * 1e6 / SIGNATURE_COUNT as f64
}

fn main() {
    let keys = derive_test_keys(
        &(0..SIGNATURE_COUNT)
            .map(|_| rand::random())
            .collect::<Vec<_>>(),
    );
    let (body, other_body) = (&[7; 109][..], &[8; 109][..]);
    let signatures = sign_messages(
        &keys
            .iter()
            .map(|key| (key, [SIGNATURE_DOMAIN, body]))
            .collect::<Vec<_>>(),
    );
    println!("invalid, then us/signature: kiroa-ed25519, commonware in batches of {BATCH_SIZES:?}");
    for rate in [0.0, 0.001, 0.1] {
        let expected: Vec<_> = keys.iter().map(|_| !rand::random_bool(rate)).collect();
        let items: Vec<_> = (0..SIGNATURE_COUNT)
            .map(|index| SignedMessage {
                public_key: keys[index].public_key(),
                signature: &signatures[index],
                message: [
                    SIGNATURE_DOMAIN,
                    if expected[index] { body } else { other_body },
                ],
            })
            .collect();
        let entries: Vec<_> = items
            .iter()
            .map(|item| {
                (
                    VerifyingKey::decode(Copying(item.public_key)).unwrap(),
                    Signature::decode(Copying(item.signature)).unwrap(),
                    item.message[1],
                )
            })
            .collect();
        let mut verifier = Verifier::new(Backend::detect());
        for _ in 0..3 {
            let own_cost = measure_microseconds(
                &expected,
                items
                    .chunks(CHUNK_SIZE)
                    .flat_map(|chunk| verifier.verify_signatures(chunk)),
            );
            let costs = BATCH_SIZES.map(|size| {
                measure_microseconds(&expected, entries.chunks(size).flat_map(search_batch))
            });
            println!("{:5.1}% {own_cost:6.2} {costs:6.2?}", rate * 100.0);
        }
    }
}
