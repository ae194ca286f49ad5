//! Parallel `ed25519-zebra` batches.

use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_zebra::{Signature, VerificationKeyBytes, batch};
use kiroa_ledger::{Address, Transaction, list_signatures};
use kiroa_types::Block;
use rayon::prelude::*;

/// A failing batch is divided into this many parts, until single transactions remain.
const PART_COUNT: usize = 8;

pub struct SignatureVerifier {
    batch_size: usize,
    /// The y coordinates of the points of small order, including those not reduced modulo p.
    small_order_coordinates: Vec<Address>,
}

fn clear_sign_bit(mut encoding: Address) -> Address {
    encoding[31] &= 0x7f;
    encoding
}

impl SignatureVerifier {
    pub fn new(batch_size: usize) -> Self {
        let unreduced = [0xed, 0xee]
            .map(|low_byte| std::array::from_fn(|index| if index == 0 { low_byte } else { 0xff }));
        let encodings = EIGHT_TORSION
            .iter()
            .map(|point| point.compress().0)
            .chain(unreduced);
        Self {
            batch_size,
            small_order_coordinates: encodings.map(clear_sign_bit).collect(),
        }
    }

    /// Returns no item if the transaction is malformed or has a key of small order.
    fn create_items(&self, bytes: &[u8]) -> Vec<batch::Item> {
        let items = Transaction::parse(bytes)
            .into_iter()
            .flat_map(|transaction| list_signatures(&transaction))
            .map(|item| {
                let is_small_order = self
                    .small_order_coordinates
                    .contains(&clear_sign_bit(*item.public_key));
                let key = VerificationKeyBytes::from(*item.public_key);
                (!is_small_order).then(|| {
                    (
                        key,
                        Signature::from_bytes(item.signature),
                        &item.message.concat(),
                    )
                        .into()
                })
            });
        items.collect::<Option<_>>().unwrap_or_default()
    }

    pub fn verify_block(&self, block: &Block) -> Vec<bool> {
        let transactions: Vec<_> = block.iter_transactions().collect();
        let verify_chunk = |chunk: &[&[u8]]| {
            verify_batch(
                &chunk
                    .iter()
                    .map(|bytes| self.create_items(bytes))
                    .collect::<Vec<_>>(),
            )
        };
        transactions
            .par_chunks(self.batch_size)
            .flat_map_iter(verify_chunk)
            .collect()
    }
}

/// Returns one verdict for the items of each transaction.
fn verify_batch(transactions: &[Vec<batch::Item>]) -> Vec<bool> {
    if let [items] = transactions {
        return vec![
            !items.is_empty()
                && items
                    .iter()
                    .all(|item| item.clone().verify_single().is_ok()),
        ];
    }
    let mut verifier = batch::Verifier::new();
    transactions
        .iter()
        .flatten()
        .for_each(|item| verifier.queue(item.clone()));
    match verifier.verify(rand::rng()) {
        Ok(()) => transactions.iter().map(|items| !items.is_empty()).collect(),
        Err(_) => transactions
            .chunks(transactions.len().div_ceil(PART_COUNT))
            .flat_map(verify_batch)
            .collect(),
    }
}
