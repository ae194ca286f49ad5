//! Measures batched BLAKE3 on one core: `cargo run --release -p kiroa-types --example hash_many`.

use std::{hint::black_box, time::Instant};

use kiroa_types::{Hash, HashInput, hash_many, hash_pairs};

const BATCH_SIZE: usize = 256;
const BATCH_COUNT: usize = 20_000;

fn measure(name: &str, hash_batch: impl Fn(&mut [Hash])) {
    let mut digests = [Hash::ZERO; BATCH_SIZE];
    let start = Instant::now();
    (0..BATCH_COUNT).for_each(|_| hash_batch(black_box(&mut digests)));
    let time_ns = start.elapsed().as_nanos() as f64 / (BATCH_SIZE * BATCH_COUNT) as f64;
    println!("{name:<14}{time_ns:6.1} ns a hash");
}

fn main() {
    let inputs = [HashInput::from_parts(&[&[7; 37]]); BATCH_SIZE];
    let pairs = [[Hash::digest(b"pair"); 2]; BATCH_SIZE];
    measure("hash_many", |digests| {
        hash_many(black_box(&inputs), digests)
    });
    measure("hash_pairs", |digests| {
        hash_pairs(black_box(&pairs), digests)
    });
    measure("blake3::hash", |digests| {
        digests.fill_with(|| Hash::digest(black_box(&[7; 64])))
    });
}
