//! The reasons of the pool's refusals.

use kiroa_ledger::Status;
use serde::{Deserialize, Serialize};

/// The reason that a transaction is not stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Execution would end with this status, without using the nonce.
    #[error("the transaction would get status {0} ({name})", name = self.get_code())]
    Status(u8),
    /// The nonce is below the committed one.
    #[error("the nonce is already used; the committed nonce is {committed_nonce}")]
    NonceUsed {
        /// The sender's nonce.
        committed_nonce: u64,
    },
    /// The nonce is too far above the committed one.
    #[error("the nonce is above {max_nonce}; send it again once earlier ones have committed")]
    NonceTooHigh {
        /// The highest nonce that the pool takes now.
        max_nonce: u64,
    },
    /// The balance does not cover the fee after the payer's pending transactions.
    #[error("the payer has {available_amount} after its pending transactions, less than the fee")]
    FeeUnpaid {
        /// What remains of the balance.
        available_amount: u64,
    },
    /// Another transaction with this nonce is stored.
    #[error(
        "another transaction with this nonce is pending; replacing it needs a fee of {min_fee}"
    )]
    ReplacementUnderpriced {
        /// The lowest fee that replaces it.
        min_fee: u128,
    },
    /// The pool is full of transactions with a higher priority.
    #[error("the mempool is full of transactions with an equal or higher fee")]
    MempoolFull,
}

impl Refusal {
    /// Returns a stable name.
    pub fn get_code(&self) -> &'static str {
        match *self {
            Self::Status(byte) => Status::from_byte(byte).map_or("unknown_status", Status::as_str),
            Self::NonceUsed { .. } => "nonce_used",
            Self::NonceTooHigh { .. } => "nonce_too_high",
            Self::FeeUnpaid { .. } => "fee_unpaid",
            Self::ReplacementUnderpriced { .. } => "replacement_underpriced",
            Self::MempoolFull => "mempool_full",
        }
    }
}
