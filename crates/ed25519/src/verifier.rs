//! Verification of any number of signatures, and the choice of the group size.

use std::cell::RefCell;

use crate::{
    Backend, kernel::MAX_BATCH_SIZE, search::find_invalid_signatures, weights::decode_words,
};

/// Above this failure rate, group tests cost more than they save.
const MAX_GROUP_TEST_RATE: f64 = 0.04;
/// The failure rate is estimated over about this many recent signatures.
const RATE_WINDOW_SIZE: f64 = 8192.0;
/// A batch with this many failures is evidence by itself for the rate of the next one.
const BURST_FAILURE_COUNT: usize = 8;

/// One signature to verify.
#[derive(Clone, Copy, Debug)]
pub struct SignedMessage<'a> {
    /// The signer's public key.
    pub public_key: &'a [u8; 32],
    /// The signature.
    pub signature: &'a [u8; 64],
    /// The signed bytes, as two parts that are concatenated.
    pub message: [&'a [u8]; 2],
}

impl<'a> SignedMessage<'a> {
    /// Returns the encoded point `R`.
    pub(crate) fn get_commitment(&self) -> &'a [u8; 32] {
        &self.signature.as_chunks().0[0]
    }

    /// Returns the encoded scalar `s`.
    pub(crate) fn get_response(&self) -> &'a [u8; 32] {
        &self.signature.as_chunks().0[1]
    }

    /// Returns the parts of the SHA-512 input of the challenge.
    pub(crate) fn get_challenge_input(&self) -> [&'a [u8]; 4] {
        [
            self.get_commitment(),
            self.public_key,
            self.message[0],
            self.message[1],
        ]
    }
}

/// Sets the verdicts of at most [`MAX_BATCH_SIZE`] items, and returns how many of them decoded but
/// failed their equation.
fn verify_batch(
    backend: Backend,
    items: &[SignedMessage<'_>],
    group_size: usize,
    verdicts: &mut [bool],
) -> usize {
    let count_valid = |verdicts: &[bool]| verdicts.iter().filter(|is_valid| **is_valid).count();
    let mut batch = backend.get_kernel().decode_batch(items, verdicts);
    let decoded_count = count_valid(verdicts);
    find_invalid_signatures(&mut *batch, group_size, verdicts);
    decoded_count - count_valid(verdicts)
}

/// Fits the sizes at which the slowest chunk of a block was fastest: about 100 at a rate of 0.1%,
/// and 32 at 1%.
fn choose_group_size(failure_rate: f64) -> usize {
    if failure_rate > MAX_GROUP_TEST_RATE {
        1
    } else {
        (3.4 / failure_rate.sqrt()) as usize
    }
}

/// Verifies signatures and adapts its group size to their recent failure rate. The rate affects
/// only the cost, never a verdict.
#[derive(Clone, Debug)]
pub struct Verifier {
    backend: Backend,
    fixed_group_size: Option<usize>,
    failure_rate: f64,
    /// The failure rate of the last batch if that was a burst, or else 0.
    burst_rate: f64,
}

impl Verifier {
    /// Creates an adaptive verifier.
    pub fn new(backend: Backend) -> Self {
        Self {
            backend,
            fixed_group_size: None,
            failure_rate: 0.0,
            burst_rate: 0.0,
        }
    }

    /// Creates a verifier that always starts from groups of `group_size`; below 16, it verifies each
    /// signature by itself. A fixed size is at best as fast as the adaptive one, at one failure rate,
    /// so use it only for tests and comparisons (`journal/signature-verification.md`).
    pub fn with_group_size(backend: Backend, group_size: usize) -> Self {
        Self {
            fixed_group_size: Some(group_size),
            ..Self::new(backend)
        }
    }

    /// Returns whether each signature is valid under ZIP-215 and has a public key of large order.
    pub fn verify_signatures(&mut self, items: &[SignedMessage<'_>]) -> Vec<bool> {
        // The signatures of one key cost a group only one full scalar, so they should be adjacent.
        let get_prefix = |item: &SignedMessage<'_>| decode_words(item.public_key)[0];
        let mut order = Vec::from_iter(items.iter().map(get_prefix).zip(0..items.len()));
        order.sort_unstable();
        let sorted_items = Vec::from_iter(order.iter().map(|&(_, index)| items[index]));
        let mut verdicts = vec![false; items.len()];
        for ((_, index), is_valid) in order.into_iter().zip(self.verify_in_order(&sorted_items)) {
            verdicts[index] = is_valid;
        }
        verdicts
    }

    fn verify_in_order(&mut self, items: &[SignedMessage<'_>]) -> Vec<bool> {
        let mut verdicts = vec![false; items.len()];
        let batch_size = items
            .len()
            .div_ceil(items.len().div_ceil(MAX_BATCH_SIZE).max(1))
            .max(1);
        for (items, verdicts) in items
            .chunks(batch_size)
            .zip(verdicts.chunks_mut(batch_size))
        {
            let group_size = self
                .fixed_group_size
                .unwrap_or(choose_group_size(self.failure_rate.max(self.burst_rate)));
            let failure_count = verify_batch(self.backend, items, group_size, verdicts);
            self.failure_rate = (self.failure_rate * RATE_WINDOW_SIZE + failure_count as f64)
                / (RATE_WINDOW_SIZE + items.len() as f64);
            let is_burst = failure_count >= BURST_FAILURE_COUNT;
            self.burst_rate = f64::from(is_burst) * failure_count as f64 / items.len() as f64;
        }
        verdicts
    }
}

/// Calls [`Verifier::verify_signatures`] on this thread's verifier, with the selected backend.
pub fn verify_signatures(items: &[SignedMessage<'_>]) -> Vec<bool> {
    thread_local! {
        static VERIFIER: RefCell<Verifier> = RefCell::new(Verifier::new(Backend::PORTABLE));
    }
    VERIFIER.with_borrow_mut(|verifier| {
        verifier.backend = Backend::get_selected();
        verifier.verify_signatures(items)
    })
}
