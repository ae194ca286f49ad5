//! Runs a [`kiroa_mempool::Mempool`] against a cluster.
//!
//! Any consensus can embed a [`MempoolService`], and let gateways reach it with [`serve_mempool`].
//! [`Sequencer`] takes the place of consensus on a development network.

mod block_log;
mod remote;
mod sequencer;
mod service;

pub use block_log::{BlockLogError, RulesChange, find_rules_change};
pub use remote::{MempoolClient, MempoolError, serve_mempool};
pub use sequencer::{Sequencer, SequencerError, SequencerOptions};
pub use service::{MempoolAnswer, MempoolService};
