//! Seeded blocks with many conflicts.

use kiroa_types::{Block, BlockContext, BlockError, encode_batch};
use rand::{Rng, SeedableRng, rngs::StdRng};

const NAME_COUNT: u32 = 4;

/// Returns `count` transactions over a few names. Most hints of `copy` are wrong.
pub fn generate_transactions(seed: u64, count: usize) -> Vec<String> {
    let mut rng = StdRng::seed_from_u64(seed);
    let generate_transaction = || {
        let [first, second, third] = [(); 3].map(|()| rng.random_range(0..NAME_COUNT));
        match rng.random_range(0..20) {
            0..4 => format!("set pointer-{first} item-{second}"),
            4..7 => format!("set item-{first} v{}", rng.random::<u16>()),
            7..9 => format!("set item-{first} "),
            9..13 => format!("add item-{first} {}", rng.random::<u16>()),
            13..18 => format!("copy pointer-{first} item-{second} item-{third}"),
            18 => format!("set item-{first} café"),
            _ => format!("add item-{first}"),
        }
    };
    std::iter::repeat_with(generate_transaction)
        .take(count)
        .collect()
}

/// Encodes `transactions` as the block at `height`.
pub fn build_block(height: u64, transactions: &[impl AsRef<[u8]>]) -> Result<Block, BlockError> {
    let context = BlockContext {
        height,
        fee_recipient: [0; 32],
    };
    Block::from_batches(context, &[encode_batch(transactions)])
}
