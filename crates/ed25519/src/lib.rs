//! Batched Ed25519 verification with a verdict for each signature.
//!
//! A signature is valid if it passes the ZIP-215 rules and its public key is not of small order.
//! Groups of signatures are tested by a random linear combination of their equations. A second
//! combination locates a group's only invalid signature; a group with several is divided. The
//! weights are a hash of the batch, so verdicts are deterministic. A group test accepts an invalid
//! signature with probability at most 2^-115: 2^-126 for each of up to 2,048 candidate offsets.
//!
//! CPUs with AVX2 or AVX-512 use this crate's SIMD arithmetic, selected at run time; see
//! [`Backend`]. Others use `curve25519-dalek`.
//!
//! Nothing here runs in constant time, so [`TestKey`] is for public seeds only.

mod backend;
mod kernel;
mod portable;
mod search;
mod signing;
#[cfg(target_arch = "x86_64")]
mod simd;
mod verifier;
mod weights;

pub use backend::{Backend, UnsupportedBackend};
pub use signing::{TestKey, derive_test_keys, sign_messages};
pub use verifier::{SignedMessage, Verifier, verify_signatures};
