//! The genesis, and wallets that send payments to the mempool.

use std::time::Duration;

use anyhow::{Context, Result};
use kiroa_client::Client;
use kiroa_ledger::{
    Address, Genesis, GenesisAsset, GenesisFile, Operation, Output, RecordId, SigningKey,
    SyntheticAccounts, TransactionBody, decode_counter,
};
use kiroa_sequencer::MempoolService;
use kiroa_types::Hash;

const CHAIN_ID: u32 = 1;
const FEE: u64 = 1;
pub(crate) const ACCOUNT_COUNT: u64 = 600;
/// The number of uncommitted payments that each wallet keeps in the mempool.
const PENDING_COUNT: u64 = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const ACCOUNTS: SyntheticAccounts = SyntheticAccounts {
    seed: 0,
    asset: 0,
    amount: 1_000_000_000,
    account_count: ACCOUNT_COUNT,
    signer_count: ACCOUNT_COUNT,
};

pub(crate) fn build_genesis() -> Result<Genesis> {
    Ok(Genesis::new(GenesisFile {
        chain_id: CHAIN_ID,
        min_fee: FEE,
        rules: None,
        authority: None,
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

    pub(crate) fn get_address(&self, index: u64) -> Address {
        *self.keys[(index % ACCOUNT_COUNT) as usize].address()
    }

    /// Returns each account's payment with `nonce`.
    pub(crate) fn sign_payments(&self, nonce: u64) -> Vec<Vec<u8>> {
        let sign_payment = |(index, key): (u64, &SigningKey)| {
            let outputs = [Output::new(self.get_address(index + nonce + 1), index + 1)];
            let body = TransactionBody {
                chain_id: CHAIN_ID,
                lane: 0,
                asset: ACCOUNTS.asset,
                nonce,
                expiry_height: u64::MAX,
                fee: FEE,
                sender: key.address(),
                fee_payer: None,
                memo: &[],
                operation: Operation::Transfer(&outputs),
            };
            body.sign(&[key])
        };
        (0..).zip(&self.keys).map(sign_payment).collect()
    }

    /// Sends the payments from `next_nonce` on that the mempool needs now.
    async fn fill_mempool(
        &self,
        client: &Client,
        mempool: &MempoolService,
        next_nonce: &mut u64,
    ) -> Result<()> {
        let key = RecordId::Nonce(&self.get_address(0)).derive_key();
        let (_, records) = client.get_records(&[key], None).await?;
        let committed_nonce = decode_counter(&records[0].value).context("invalid nonce")?;
        for nonce in committed_nonce.max(*next_nonce)..committed_nonce + PENDING_COUNT {
            mempool
                .admit_transactions(&self.sign_payments(nonce))
                .await?;
            *next_nonce = nonce + 1;
        }
        Ok(())
    }

    /// Keeps `mempool` supplied. Every validator signs the same bytes, which stands in for gossip.
    pub(crate) async fn send_payments(
        &self,
        client: &Client,
        mempool: &MempoolService,
    ) -> Result<()> {
        let mut next_nonce = 0;
        loop {
            if let Err(cause) = self.fill_mempool(client, mempool, &mut next_nonce).await {
                tracing::warn!(%cause, "cannot send payments yet");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
