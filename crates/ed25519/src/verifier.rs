//! Backend selection and the choice of the group size.

use std::cell::RefCell;

use crate::portable;

/// The most signatures that are decoded together; their points fit the L2 cache.
pub(crate) const MAX_BATCH_SIZE: usize = 2048;
/// Above this failure rate, group tests cost more than they save.
const MAX_GROUP_TEST_RATE: f64 = 0.02;
/// The failure rate is estimated over about this many recent signatures.
const RATE_WINDOW_SIZE: f64 = 4096.0;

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

/// An implementation of the curve arithmetic that this CPU supports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backend {
    /// True only if the CPU has AVX-512 IFMA and DQ.
    has_ifma: bool,
}

impl Backend {
    /// The backend that runs on every CPU.
    pub const PORTABLE: Self = Self { has_ifma: false };

    /// Returns the fastest backend of this CPU.
    pub fn detect() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq") {
            return Self { has_ifma: true };
        }
        Self::PORTABLE
    }

    /// Returns `avx512-ifma` or `portable`.
    pub fn as_str(self) -> &'static str {
        if self.has_ifma {
            "avx512-ifma"
        } else {
            "portable"
        }
    }

    /// Sets the verdicts of at most [`MAX_BATCH_SIZE`] items, and returns how many of them decoded
    /// but failed their equation.
    fn verify_batch(
        self,
        items: &[SignedMessage<'_>],
        group_size: usize,
        verdicts: &mut [bool],
    ) -> usize {
        #[cfg(target_arch = "x86_64")]
        if self.has_ifma {
            // SAFETY: `has_ifma` implies the target features.
            let batch = unsafe { crate::ifma::IfmaBatch::decode(items, verdicts) };
            return search_batch(batch, group_size, verdicts);
        }
        search_batch(
            portable::PortableBatch::decode(items, verdicts),
            group_size,
            verdicts,
        )
    }

    /// Returns the SHA-512 digest of each concatenation.
    pub(crate) fn hash_messages(self, inputs: &[[&[u8]; 4]]) -> Vec<[u8; 64]> {
        #[cfg(target_arch = "x86_64")]
        if self.has_ifma {
            // SAFETY: `has_ifma` implies the target features.
            return unsafe { crate::ifma::hash_messages(inputs) };
        }
        inputs.iter().map(portable::hash_message).collect()
    }

    /// Returns the encoded multiples of the base point.
    pub(crate) fn encode_base_multiples(
        self,
        scalars: &[curve25519_dalek::Scalar],
    ) -> Vec<[u8; 32]> {
        #[cfg(target_arch = "x86_64")]
        if self.has_ifma {
            // SAFETY: `has_ifma` implies the target features.
            return unsafe { crate::ifma::encode_base_multiples(scalars) };
        }
        scalars.iter().map(portable::encode_base_multiple).collect()
    }
}

fn search_batch(
    mut batch: impl crate::search::Batch,
    group_size: usize,
    verdicts: &mut [bool],
) -> usize {
    let count_valid = |verdicts: &[bool]| verdicts.iter().filter(|is_valid| **is_valid).count();
    let decoded_count = count_valid(verdicts);
    crate::search::find_invalid_signatures(&mut batch, group_size, verdicts);
    decoded_count - count_valid(verdicts)
}

/// Fits the best measured sizes: about 200 at a rate of 0.1%, and 32 at 1%.
fn choose_group_size(failure_rate: f64) -> usize {
    if failure_rate > MAX_GROUP_TEST_RATE {
        1
    } else {
        (12.0 + 0.2 / failure_rate) as usize
    }
}

/// Verifies signatures and adapts its group size to their recent failure rate. The rate affects
/// only the cost, never a verdict.
#[derive(Clone, Debug)]
pub struct Verifier {
    backend: Backend,
    fixed_group_size: Option<usize>,
    failure_rate: f64,
}

impl Verifier {
    /// Creates an adaptive verifier.
    pub fn new(backend: Backend) -> Self {
        Self {
            backend,
            fixed_group_size: None,
            failure_rate: 0.001,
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
                .unwrap_or(choose_group_size(self.failure_rate));
            let failure_count = self.backend.verify_batch(items, group_size, verdicts);
            self.failure_rate = (self.failure_rate * RATE_WINDOW_SIZE + failure_count as f64)
                / (RATE_WINDOW_SIZE + items.len() as f64);
        }
        verdicts
    }
}

/// Calls [`Verifier::verify_signatures`] on this thread's verifier, with the fastest backend.
pub fn verify_signatures(items: &[SignedMessage<'_>]) -> Vec<bool> {
    thread_local! {
        static VERIFIER: RefCell<Verifier> = RefCell::new(Verifier::new(Backend::detect()));
    }
    VERIFIER.with_borrow_mut(|verifier| verifier.verify_signatures(items))
}
