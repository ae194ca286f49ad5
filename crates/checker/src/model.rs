//! A sequential ledger, written from `docs/ledger.md`. It shares no code with the product.

mod execution;
mod genesis;
mod receipts;
mod state;

use std::{fmt, str::FromStr};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

pub(crate) use self::{
    execution::{BlockContext, Status},
    receipts::ReceiptTree,
    state::{RecordId, State},
};
use crate::{
    block::Block,
    history::Outcome,
    transaction::{Transaction, decode_timestamp},
    trie::{Hash, compute_root, hash_parts},
};

/// A chain's schedule of rules versions.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Rules {
    /// `1`
    Original,
    /// `2`
    Native,
    /// `1,2@HEIGHT`
    Upgraded(u64),
}

impl Rules {
    pub(crate) fn get_version(self, height: u64) -> u32 {
        match self {
            Self::Original => 1,
            Self::Upgraded(first_height) if height < first_height => 1,
            Self::Native | Self::Upgraded(_) => 2,
        }
    }
}

impl FromStr for Rules {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let height = text.strip_prefix("1,2@").and_then(|it| it.parse().ok());
        match text {
            "1" => Ok(Self::Original),
            "2" => Ok(Self::Native),
            _ => height
                .filter(|height| *height >= 2)
                .map(Self::Upgraded)
                .context("expected 1, 2, or 1,2@HEIGHT with a HEIGHT of at least 2"),
        }
    }
}

impl fmt::Display for Rules {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Original => formatter.write_str("1"),
            Self::Native => formatter.write_str("2"),
            Self::Upgraded(height) => write!(formatter, "1,2@{height}"),
        }
    }
}

pub(crate) struct ExecutedBlock {
    pub(crate) outcome: Outcome,
    pub(crate) receipts: ReceiptTree,
}

#[derive(Clone)]
pub(crate) struct Model {
    pub(crate) state: State,
    rules: Rules,
    rules_version: u32,
    rules_hash: Hash,
    lineage: Hash,
}

impl Model {
    /// The default of `rules` is the schedule of the genesis file `text`.
    pub(crate) fn load_genesis(text: &str, rules: Option<Rules>) -> Result<Self> {
        let (state, genesis_rules) = genesis::load_state(text)?;
        let rules = rules.unwrap_or(genesis_rules);
        ensure!(
            rules.get_version(1) == genesis_rules.get_version(1),
            "the schedule is {rules}, but the genesis has rules {genesis_rules}"
        );
        Ok(Self {
            lineage: compute_root(&state.list_leaves(), 0),
            state,
            rules,
            rules_version: 0,
            rules_hash: hash_parts(&[b"kiroa/runtime/v1", b"kiroa-ledger"]),
        })
    }

    /// Returns the header of height 0. No block may have been executed.
    pub(crate) fn get_genesis_outcome(&self) -> Outcome {
        self.build_header(0, [0; 32], [0; 32]).0
    }

    pub(crate) fn list_leaves(&self) -> Vec<(Hash, Hash)> {
        self.state.list_leaves()
    }

    /// Fails if a supply then differs from its balances and holds.
    pub(crate) fn execute_block(&mut self, block: &Block<'_>) -> Result<ExecutedBlock> {
        let Block {
            height,
            fee_recipient,
            ..
        } = *block;
        let context = BlockContext {
            height,
            fee_recipient,
            rules: self.rules,
        };
        let version = self.rules.get_version(height);
        let decode = |bytes| {
            let transaction = Transaction::decode(bytes, version)?;
            Some((transaction.verify_signatures(), transaction))
        };
        let decoded: Vec<_> = block.transactions.par_iter().map(|it| decode(it)).collect();
        let mut receipts = Vec::new();
        for (bytes, transaction) in block.transactions.iter().zip(decoded) {
            receipts.push(match transaction {
                None if decode_timestamp(bytes, version).is_some() => ([0; 32], Status::Success),
                None => ([0; 32], Status::Malformed),
                Some((is_signed, transaction)) => {
                    match self
                        .state
                        .execute_transaction(&transaction, is_signed, &context)
                    {
                        Ok(status) => (hash_parts(&[transaction.body]), status),
                        Err(status) => ([0; 32], status),
                    }
                }
            });
        }
        self.state
            .check_supplies()
            .with_context(|| format!("after block {height}"))?;
        let block_hash = block.compute_hash();
        self.lineage = hash_parts(&[&self.lineage, &block_hash]);
        if version != self.rules_version {
            self.rules_version = version;
            self.rules_hash = hash_parts(&[
                b"kiroa/rules/v1",
                &self.rules_hash,
                &height.to_le_bytes(),
                &version.to_le_bytes(),
            ]);
        }
        let statuses = Vec::from_iter(receipts.iter().map(|(_, status)| *status as u8));
        let (mut outcome, header_hash) =
            self.build_header(height, block_hash, hash_parts(&[&statuses]));
        let timestamp_ms = block
            .transactions
            .first()
            .and_then(|it| decode_timestamp(it, version));
        let receipts = ReceiptTree::new(&header_hash, height, timestamp_ms.unwrap_or(0), receipts);
        outcome.receipts = Some(hex::encode(statuses));
        outcome.commitment = Some(hex::encode(receipts.compute_commitment()));
        Ok(ExecutedBlock { outcome, receipts })
    }

    /// Returns the header of the current state, and its hash.
    fn build_header(&self, height: u64, block_hash: Hash, receipts_root: Hash) -> (Outcome, Hash) {
        let state_root = compute_root(&self.list_leaves(), 0);
        let header_hash = hash_parts(&[
            b"kiroa/header/v1",
            &height.to_le_bytes(),
            &0u64.to_le_bytes(),
            &self.rules_version.to_le_bytes(),
            &self.rules_hash,
            &self.lineage,
            &block_hash,
            &state_root,
            &receipts_root,
        ]);
        let outcome = Outcome {
            height,
            block_hash: hex::encode(block_hash),
            state_root: hex::encode(state_root),
            receipts_root: hex::encode(receipts_root),
            lineage: Some(hex::encode(self.lineage)),
            header_hash: Some(hex::encode(header_hash)),
            ..Outcome::default()
        };
        (outcome, header_hash)
    }
}
