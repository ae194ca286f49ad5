//! A mempool and block builder for Kiroa Ledger. It has no socket, clock or thread, and assumes
//! nothing about consensus.
//!
//! | event | call |
//! |---|---|
//! | a transaction arrives | [`Candidate::parse`], a check on [`Mempool::version`], then [`Mempool::admit_transaction`] |
//! | this validator proposes | [`Mempool::build_block`], whose batches are ready for preloading |
//! | any validator's block commits | [`Mempool::handle_commit`] |
//! | about once a second | [`Mempool::remove_expired`] |
//!
//! `kiroa_sequencer::MempoolService` makes these calls against a cluster.

mod admission;
mod builder;
mod pool;

pub use admission::{Admission, Candidate, Evidence, Funds, Refusal};
pub use builder::BlockLimits;
pub use pool::{Mempool, MempoolOptions};
