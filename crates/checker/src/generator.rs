//! A seeded generator of adversarial chains among few accounts. It follows the state with the
//! checker's ledger, so that most transactions pass the first checks.

mod accounts;
mod operations;

use anyhow::Result;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use self::accounts::Accounts;
use crate::{
    block::encode_list,
    model::{BlockContext, Model, Rules, State},
    transaction::Transaction,
};

const ASSETS: [u32; 5] = [0, 1, 2, 1 << 16, u32::MAX];
/// The number of earlier transactions that can be repeated.
const REPLAY_COUNT: usize = 64;

pub(crate) struct Generator {
    random: ChaCha8Rng,
    accounts: Accounts,
    state: State,
    /// Of the block that was generated last.
    context: BlockContext,
    earlier_transactions: Vec<Vec<u8>>,
}

fn draw_genesis(random: &mut ChaCha8Rng, accounts: &Accounts, rules: Rules) -> String {
    let (mut assets, mut balances) = (Vec::new(), Vec::new());
    for asset in ASSETS {
        // Without asset 0, an upgraded chain has no authority.
        if asset != 1 && !random.random_bool(if asset == 0 { 0.9 } else { 0.4 }) {
            continue;
        }
        let issuer = hex::encode(accounts.singles.choose(random).unwrap());
        assets.push(json!({"id": asset, "issuer": issuer}));
        let holders = Vec::from_iter(accounts.signers.iter().chain(&accounts.unusable));
        let max_amount = *[50, 1 << 30, u64::MAX / holders.len() as u64]
            .choose(random)
            .unwrap();
        for address in holders {
            let amount = random.random_range(max_amount / 2..=max_amount);
            balances
                .push(json!({"address": hex::encode(address), "asset": asset, "amount": amount}));
        }
    }
    let mut genesis = json!({
        "chain_id": random.random::<u32>(),
        "min_fee": random.random_range(0..3_u64).pow(2),
        "assets": assets,
        "balances": balances,
    });
    if rules == Rules::Native {
        genesis["rules"] = 2.into();
        genesis["authority"] = accounts.signers.choose(random).map(hex::encode).into();
    }
    genesis.to_string()
}

/// Flips a bit of `bytes`, truncates them or extends them.
fn mutate_bytes(bytes: &mut Vec<u8>, random: &mut ChaCha8Rng) {
    let length = bytes.len();
    match random.random_range(0..8) {
        0 => bytes.truncate(random.random_range(0..length)),
        1 => bytes.truncate(length - 1),
        2 => bytes.resize(length + [1, 64, 65].choose(random).unwrap(), 0),
        // The kind or the flags.
        3 | 4 => bytes[random.random_range(0..2)] ^= 1 << random.random_range(0..8),
        _ => bytes[random.random_range(0..length)] ^= 1 << random.random_range(0..8),
    }
}

impl Generator {
    /// Returns the generator of a chain with its genesis file.
    pub(crate) fn create_chain(seed: u64, rules: Rules) -> Result<(Self, String)> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let accounts = Accounts::generate(&mut random);
        let genesis = draw_genesis(&mut random, &accounts, rules);
        let generator = Self {
            random,
            accounts,
            state: Model::load_genesis(&genesis, Some(rules))?.state,
            context: BlockContext {
                height: 0,
                fee_recipient: [0; 32],
                rules,
            },
            earlier_transactions: vec![Vec::new(); REPLAY_COUNT],
        };
        Ok((generator, genesis))
    }

    /// Returns the next encoded block. One in ten has at most three transactions.
    pub(crate) fn generate_block(&mut self, mut transaction_count: usize) -> Vec<u8> {
        self.context.height += 1;
        self.context.fee_recipient = self.draw_address();
        if self.random.random_ratio(1, 10) {
            transaction_count = self.random.random_range(0..=transaction_count.min(3));
        }
        let mut transactions =
            Vec::from_iter((0..transaction_count).map(|index| self.generate_transaction(index)));
        let mut batches = Vec::new();
        while !transactions.is_empty() || self.random.random() {
            let length = self.random.random_range(0..=transactions.len());
            let remainder = transactions.split_off(length);
            batches.push(encode_list(&std::mem::replace(
                &mut transactions,
                remainder,
            )));
        }
        let BlockContext {
            height,
            fee_recipient,
            ..
        } = self.context;
        [
            &height.to_le_bytes()[..],
            &fee_recipient,
            &encode_list(&batches),
        ]
        .concat()
    }

    fn generate_transaction(&mut self, index: usize) -> Vec<u8> {
        let replay_index = self.random.random_range(0..REPLAY_COUNT);
        let bytes = match self.random.random_range(0..100) {
            draw if draw == 0 || (index == 0 && draw < 70) => {
                let length = *[8, 8, 8, 8, 7, 9].choose(&mut self.random).unwrap();
                [&[0xff], &self.random.random::<[u8; 9]>()[..length]].concat()
            }
            1..3 => self.earlier_transactions[replay_index].clone(),
            _ => self.draw_signed_transaction(),
        };
        let version = self.context.rules.get_version(self.context.height);
        if let Some(transaction) = Transaction::decode(&bytes, version) {
            let is_signed = transaction.verify_signatures();
            let _status = self
                .state
                .execute_transaction(&transaction, is_signed, &self.context);
        }
        self.earlier_transactions[replay_index].clone_from(&bytes);
        bytes
    }

    fn draw_signed_transaction(&mut self) -> Vec<u8> {
        let (mut body, mut signers) = self.draw_body();
        let random = &mut self.random;
        match random.random_range(0..100) {
            0..3 => mutate_bytes(&mut body, random),
            3 => signers.reverse(),
            4 => signers.truncate(signers.len().max(2) - 1),
            5 => signers.dedup(),
            _ => {}
        }
        let mut bytes = self.accounts.sign_body(&body, &signers, random);
        if random.random_ratio(3, 100) {
            mutate_bytes(&mut bytes, random);
        }
        bytes
    }
}
