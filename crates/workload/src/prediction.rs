//! The state after blocks in which every transfer succeeds, as sums over their drafts.

use kiroa_ledger::RecordId;
use kiroa_types::{Key, Value};
use rayon::prelude::*;

use crate::{
    Workload, WorkloadConfig, WorkloadError, WorkloadKind,
    config::{ACCOUNT_BALANCE, ISSUER_BALANCE},
};

/// The number of accounts whose keys one parallel task derives.
const CHUNK_SIZE: usize = 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct AccountChange {
    balance_change: i64,
    nonce: u64,
}

/// Determines the records that a workload changes, without signing or executing a transaction. For
/// hundreds of millions of transfers it takes seconds, and the reference executor takes hours.
#[derive(Debug)]
pub struct StatePrediction {
    workload: Workload,
    /// By account index.
    signers: Vec<AccountChange>,
    /// The index and the amount of each payment to another account.
    credits: Vec<(u64, u64)>,
}

impl StatePrediction {
    /// Begins at the genesis. Fails for a workload that has other transactions than successful transfers.
    pub fn new(config: WorkloadConfig) -> Result<Self, WorkloadError> {
        if !matches!(config.kind, WorkloadKind::Uniform | WorkloadKind::Drifting) {
            return Err(WorkloadError::Unpredictable(config.kind));
        }
        Ok(Self {
            workload: Workload::new(config)?,
            signers: vec![AccountChange::default(); config.signer_count as usize],
            credits: Vec::new(),
        })
    }

    fn add_credit(&mut self, account: u64, amount: u64) {
        match self.signers.get_mut(account as usize) {
            Some(signer) => signer.balance_change += amount as i64,
            None => self.credits.push((account, amount)),
        }
    }

    /// Applies the blocks up to `height`.
    pub fn advance_to(&mut self, height: u64) {
        while self.workload.height() < height {
            let block = self.workload.draft_block();
            for draft in &block.transactions {
                let (recipient, amount) = block.outputs[draft.outputs.start];
                let sender = &mut self.signers[draft.sender as usize];
                sender.balance_change -= (amount + draft.fee) as i64;
                sender.nonce += 1;
                self.add_credit(recipient, amount);
            }
            let fees = block.transactions.iter().map(|draft| draft.fee);
            self.add_credit(block.fee_recipient, fees.sum());
        }
    }

    /// Lists the changed records in key order.
    pub fn list_records(&mut self) -> impl Iterator<Item = (Key, Value)> + use<> {
        self.credits.par_sort_unstable();
        let sum_credits = |credits: &[(u64, u64)]| {
            let change = AccountChange {
                balance_change: credits.iter().map(|&(_, amount)| amount as i64).sum(),
                nonce: 0,
            };
            (credits[0].0, change)
        };
        let others = self.credits.chunk_by(|left, right| left.0 == right.0);
        let signers = (0..).zip(self.signers.iter().copied());
        let signers = signers.filter(|(_, change)| *change != AccountChange::default());
        let changes = Vec::from_iter(signers.chain(others.map(sum_credits)));
        let chunks = changes.par_chunks(CHUNK_SIZE);
        let mut counters: Vec<_> = chunks
            .flat_map_iter(|it| self.derive_counters(it))
            .collect();
        counters.par_sort_unstable();
        (counters.into_iter()).map(|(key, counter)| (key, Value::from_counter(counter)))
    }

    fn derive_counters(&self, changes: &[(u64, AccountChange)]) -> Vec<(Key, u64)> {
        let accounts = changes.iter().map(|&(account, _)| account);
        let addresses = self.workload.encoder().derive_addresses(accounts);
        let mut counters = Vec::with_capacity(2 * changes.len());
        for (address, &(account, change)) in addresses.iter().zip(changes) {
            let balance = (ACCOUNT_BALANCE + u64::from(account == 0) * ISSUER_BALANCE)
                .checked_add_signed(change.balance_change)
                .expect("a genesis balance covers millions of transfers");
            counters.push((RecordId::Balance(0, address).derive_key(), balance));
            if change.nonce > 0 {
                counters.push((RecordId::Nonce(address).derive_key(), change.nonce));
            }
        }
        counters
    }
}
