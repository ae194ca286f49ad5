//! The genesis, and generated payments in place of a mempool.

use anyhow::Result;
use kiroa_ledger::{
    Genesis, GenesisAsset, GenesisFile, Operation, Output, SigningKey, SyntheticAccounts,
    TransactionBody,
};
use kiroa_types::{Block, BlockContext, Hash, encode_batch};

const CHAIN_ID: u32 = 1;
const FEE: u64 = 1;
const ACCOUNTS: SyntheticAccounts = SyntheticAccounts {
    seed: 0,
    asset: 0,
    amount: 1_000_000_000,
    account_count: 600,
    signer_count: 600,
};

pub(crate) fn build_genesis() -> Result<Genesis> {
    Ok(Genesis::new(GenesisFile {
        chain_id: CHAIN_ID,
        min_fee: FEE,
        assets: vec![GenesisAsset {
            id: ACCOUNTS.asset,
            issuer: Hash::ZERO,
        }],
        balances: Vec::new(),
        synthetic: Some(ACCOUNTS),
    })?)
}

/// The keys of all accounts.
pub(crate) struct PaymentSource {
    keys: Vec<SigningKey>,
}

impl PaymentSource {
    pub(crate) fn new() -> Self {
        let seeds = ACCOUNTS.derive_secrets(0..ACCOUNTS.signer_count);
        Self {
            keys: seeds.into_iter().map(SigningKey::from_seed).collect(),
        }
    }

    /// Returns a block with one payment from each account. The fees go to the account with the
    /// index `proposer`, so rival proposals at one `height` have different roots.
    pub(crate) fn build_block(&self, height: u64, proposer: u16) -> Result<Block> {
        let get_address =
            |index: u64| *self.keys[(index % ACCOUNTS.signer_count) as usize].address();
        let sign_payment = |(index, key): (u64, &SigningKey)| {
            let outputs = [Output::new(get_address(index + height), index + 1)];
            let body = TransactionBody {
                chain_id: CHAIN_ID,
                asset: ACCOUNTS.asset,
                nonce: height - 1,
                expiry_height: height,
                fee: FEE,
                sender: key.address(),
                fee_payer: None,
                memo: &[],
                operation: Operation::Transfer(&outputs),
            };
            body.sign(&[key])
        };
        let transactions: Vec<_> = (0..).zip(&self.keys).map(sign_payment).collect();
        let context = BlockContext {
            height,
            fee_recipient: get_address(proposer.into()),
        };
        Ok(Block::from_batches(
            context,
            &[encode_batch(&transactions)],
        )?)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kiroa_ledger::Ledger;
    use kiroa_reference::Reference;

    use super::*;

    #[test]
    fn every_payment_succeeds() {
        let mut reference = Reference::new(Arc::new(Ledger), &build_genesis().unwrap());
        for height in 1..=3 {
            let block = PaymentSource::new().build_block(height, 2).unwrap();
            let statuses = reference.execute_block(&block).unwrap().statuses;
            assert_eq!(statuses, [0; ACCOUNTS.signer_count as usize]);
        }
    }
}
