//! The AVX-512 IFMA backend. Every vector holds the same limb of eight independent values.

// Index loops over limbs unroll inside `target_feature` functions; iterator closures may not inline.
#![allow(clippy::needless_range_loop)]

mod base_point;
mod batch;
mod decompression;
mod field;
mod lanes;
mod multiscalar;
mod point;
mod scalar;
mod sha512;

pub(crate) use base_point::encode_base_multiples;
pub(crate) use batch::IfmaBatch;
pub(crate) use sha512::hash_messages;
