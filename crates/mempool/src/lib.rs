//! A mempool and block builder for Kiroa Ledger. It has no socket, clock or thread, and assumes
//! nothing about consensus.
//!
//! | event | call |
//! |---|---|
//! | a transaction arrives | [`Candidate::parse`], a check on [`Mempool::version`], then [`Mempool::admit_transaction`] |
//! | this validator proposes | [`Mempool::build_block`], whose batches are ready for preloading |
//! | any validator's block commits | [`Mempool::handle_commit`] |
//! | after a commit | as for an arrival, for each of [`Mempool::iter_stale`] |
//! | about once a second | [`Mempool::remove_expired`] |
//!
//! `kiroa_sequencer::MempoolService` makes these calls against a cluster.

mod accounts;
mod admission;
mod builder;
mod candidate;
mod commits;
mod credits;
mod pool;
mod projection;
mod refusal;
mod sum_tree;
#[cfg(test)]
mod tests;

#[cfg(not(test))]
use foldhash::HashMap;
#[cfg(test)]
use tests::HashMap;

pub use admission::Admission;
pub use builder::BlockLimits;
pub use candidate::{Candidate, Evidence, Funds};
pub use pool::{Mempool, MempoolOptions};
pub use refusal::Refusal;
