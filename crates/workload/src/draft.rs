//! Unsigned transactions that name accounts by index.

use std::ops::Range;

use crate::config::{CHAIN_ID, MIN_FEE};

/// The operation of a [`Draft`]. All but `Transfer` use only the first output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DraftKind {
    Transfer,
    Sweep,
    Mint,
    Burn,
    SetFrozen(bool),
}

/// A corruption that is applied after signing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Defect {
    None,
    /// Changes the scalar of the last signature. It still decodes, so only the group equation
    /// rejects it: the most expensive case for a verifier.
    InvalidSignature,
    MissingByte,
}

#[derive(Clone, Debug)]
pub(crate) struct Draft {
    pub(crate) kind: DraftKind,
    pub(crate) chain_id: u32,
    pub(crate) asset: u32,
    pub(crate) nonce: u64,
    pub(crate) expiry_height: u64,
    pub(crate) fee: u64,
    pub(crate) sender: u64,
    pub(crate) fee_payer: Option<u64>,
    pub(crate) memo_length: u8,
    /// Indexes into [`BlockDraft::outputs`].
    pub(crate) outputs: Range<usize>,
    pub(crate) defect: Defect,
}

#[derive(Clone, Debug)]
pub(crate) struct BlockDraft {
    pub(crate) height: u64,
    pub(crate) fee_recipient: u64,
    pub(crate) transactions: Vec<Draft>,
    /// Account indexes and amounts. An index from `account_count` on is a new account.
    pub(crate) outputs: Vec<(u64, u64)>,
}

impl BlockDraft {
    /// Appends a valid transfer with the minimum fee, and returns it for modification.
    pub(crate) fn push_transfer(
        &mut self,
        sender: u64,
        nonce: u64,
        outputs: &[(u64, u64)],
    ) -> &mut Draft {
        let start = self.outputs.len();
        self.outputs.extend_from_slice(outputs);
        self.transactions.push_mut(Draft {
            kind: DraftKind::Transfer,
            chain_id: CHAIN_ID,
            asset: 0,
            nonce,
            expiry_height: self.height + 100,
            fee: MIN_FEE * outputs.len() as u64,
            sender,
            fee_payer: None,
            memo_length: 0,
            outputs: start..self.outputs.len(),
            defect: Defect::None,
        })
    }
}
