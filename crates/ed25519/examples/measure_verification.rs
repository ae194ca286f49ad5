//! Prints the cost of verification on one core, by chunk size, failure rate and group size.
//!
//! `cargo run --release -p kiroa-ed25519 --example measure_verification [BACKEND]`

use std::time::Instant;

use kiroa_ed25519::{Backend, SignedMessage, Verifier};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SIGNATURE_COUNT: usize = 30_000;
const GROUP_SIZES: [usize; 6] = [1, 32, 80, 160, 320, 2048];

/// Returns the lowest of three timings, in microseconds for each signature.
fn measure_microseconds(mut run: impl FnMut()) -> f64 {
    let time_run = |_| {
        let start = Instant::now();
        run();
        start.elapsed().as_secs_f64() * 1e6 / SIGNATURE_COUNT as f64
    };
    (0..3).map(time_run).fold(f64::MAX, f64::min)
}

fn main() {
    let backend = std::env::args()
        .nth(1)
        .map_or_else(Backend::detect, |name| {
            name.parse().expect("invalid BACKEND")
        });
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let seeds: Vec<[u8; 32]> = (0..SIGNATURE_COUNT).map(|_| rng.random()).collect();
    let (message, other_message) = ([7; 121], [8; 121]);
    let (mut keys, mut signatures) = (Vec::new(), Vec::new());
    let derivation = measure_microseconds(|| {
        keys = seeds
            .chunks(256)
            .flat_map(|seeds| backend.derive_test_keys(seeds))
            .collect()
    });
    let requests: Vec<_> = keys.iter().map(|key| (key, [&message[..], &[]])).collect();
    let signing = measure_microseconds(|| {
        signatures = requests
            .chunks(256)
            .flat_map(|requests| backend.sign_messages(requests))
            .collect()
    });
    println!(
        "{}: key derivation {derivation:.2} us, signing {signing:.2} us",
        backend.as_str()
    );
    println!("chunk, invalid, then us/signature: adaptive, first groups of {GROUP_SIZES:?}");
    for chunk_size in [300, 625, 1250] {
        for rate in [0.0, 0.001, 0.01, 0.1] {
            let expected: Vec<_> = keys.iter().map(|_| !rng.random_bool(rate)).collect();
            let items: Vec<_> = (0..SIGNATURE_COUNT)
                .map(|index| SignedMessage {
                    public_key: keys[index].public_key(),
                    signature: &signatures[index],
                    message: [
                        if expected[index] {
                            &message
                        } else {
                            &other_message
                        },
                        &[],
                    ],
                })
                .collect();
            print!("{chunk_size:5} {:5.1}%", rate * 100.0);
            let fixed_verifiers = GROUP_SIZES.map(|size| Verifier::with_group_size(backend, size));
            for mut verifier in std::iter::once(Verifier::new(backend)).chain(fixed_verifiers) {
                let cost = measure_microseconds(|| {
                    let verdicts = items
                        .chunks(chunk_size)
                        .flat_map(|chunk| verifier.verify_signatures(chunk));
                    assert!(verdicts.eq(expected.iter().copied()));
                });
                print!("{cost:7.2}");
            }
            println!();
        }
    }
}
