//! The payment workloads, whose outcomes are known without executing them.

use std::collections::VecDeque;

use kiroa_ledger::MAX_OUTPUTS;
use rand::{Rng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    WorkloadConfig, WorkloadKind,
    config::{ACCOUNT_BALANCE, MIN_FEE},
    draft::{BlockDraft, Defect, Draft, DraftKind},
    grinding::FIRST_GROUND_ACCOUNT,
};

/// The number of distinct fee recipients, which take turns.
const VALIDATOR_COUNT: u64 = 120;
/// Above every balance except account 0's, so each hop of a chain needs the previous one.
const CHAIN_AMOUNT: u64 = 1000 * ACCOUNT_BALANCE;
/// The numbers of senders and fee payers of [`WorkloadKind::FewSenders`].
const FEW_SENDER_COUNT: u64 = 100;
const FEW_FEE_PAYER_COUNT: u64 = 8;
/// The hot accounts of [`WorkloadKind::HotAccounts`] follow account 0, whose balance is larger.
const HOT_ACCOUNT_COUNT: u64 = 48;
const MAX_AMOUNT: u64 = 100;
/// One signer in this many is in the active set of [`WorkloadKind::Drifting`].
const ACTIVE_SIGNER_DIVISOR: u64 = 5;
/// That set gains and loses one account for this many transactions.
const TRANSACTIONS_PER_DRIFT_STEP: u64 = 50;

/// Draws from `first..=last` with probability proportional to 1/rank. It uses integers only, so
/// that the result does not depend on the platform's math library.
fn draw_rank(rng: &mut ChaCha8Rng, first: u64, last: u64) -> u64 {
    let first = first.min(last);
    loop {
        let octave_start = 1u64 << rng.random_range(first.ilog2()..=last.ilog2());
        let rank = octave_start + rng.random_range(0..octave_start);
        if (first..=last).contains(&rank) && rng.random_range(0..rank) < octave_start {
            return rank;
        }
    }
}

#[derive(Clone)]
pub(crate) struct Traffic {
    config: WorkloadConfig,
    nonces: Vec<u64>,
    /// The first account of the active set of [`WorkloadKind::Drifting`], before the modulo.
    drift_offset: u64,
    next_new_account: u64,
    /// Funded deposit accounts in deposit order, and the same as a set.
    unswept_queue: VecDeque<u64>,
    unswept_set: foldhash::HashSet<u64>,
    /// The balance of each hot account, after the drafted transactions.
    hot_balances: Vec<u64>,
}

impl Traffic {
    pub(crate) fn new(config: WorkloadConfig) -> Self {
        Self {
            config,
            nonces: vec![0; config.signer_count as usize],
            drift_offset: 0,
            next_new_account: config.account_count,
            unswept_queue: VecDeque::new(),
            unswept_set: foldhash::HashSet::default(),
            hot_balances: vec![
                ACCOUNT_BALANCE;
                HOT_ACCOUNT_COUNT.min(config.signer_count / 2) as usize
            ],
        }
    }

    pub(crate) fn fill_block(&mut self, rng: &mut ChaCha8Rng, block: &mut BlockDraft) {
        let WorkloadConfig {
            account_count,
            signer_count,
            ..
        } = self.config;
        let transaction_count = self.config.count_transactions(block.height);
        self.drift_offset += (transaction_count as u64).div_ceil(TRANSACTIONS_PER_DRIFT_STEP);
        block.fee_recipient = account_count - 1 - block.height % VALIDATOR_COUNT % account_count;
        if self.config.kind == WorkloadKind::HotAccounts {
            block.fee_recipient = self.avoid_hot_account(block.fee_recipient);
        }
        if self.config.kind == WorkloadKind::Outputs20 {
            return self.push_connected_payouts(rng, block, 20);
        }
        let mut chain_holder = 0;
        for index in 0..transaction_count {
            let sender = rng.random_range(0..signer_count);
            let output = (
                rng.random_range(0..account_count),
                rng.random_range(1..=MAX_AMOUNT),
            );
            match self.config.kind {
                WorkloadKind::Skewed => self.push_skewed(rng, block, output.1),
                WorkloadKind::Sweeps => self.push_deposit_or_sweep(rng, block, output.1),
                WorkloadKind::HotAccounts => self.push_hot_transfer(rng, block, sender, output),
                WorkloadKind::Drifting if rng.random_ratio(9, 10) => {
                    let [sender, recipient] = [(); 2].map(|()| self.draw_active_signer(rng));
                    self.push_transfer(block, sender, &[(recipient, output.1)]);
                }
                WorkloadKind::Payouts if rng.random_ratio(1, 20) => {
                    let output_count = draw_rank(rng, 2, MAX_OUTPUTS as u64);
                    let outputs = self.draw_outputs(rng, output_count, output.1);
                    self.push_transfer(block, sender, &outputs);
                }
                WorkloadKind::Outputs80 => {
                    let outputs = self.draw_outputs(rng, 80, output.1);
                    self.push_transfer(block, sender, &outputs);
                }
                WorkloadKind::ContendedPayouts => self.push_contended_payout(rng, block, output.1),
                WorkloadKind::FewSenders => {
                    let payer = FEW_SENDER_COUNT + rng.random_range(0..FEW_FEE_PAYER_COUNT);
                    self.push_transfer(block, sender % FEW_SENDER_COUNT, &[output])
                        .fee_payer = rng.random::<bool>().then_some(payer % signer_count);
                }
                WorkloadKind::GroundKeys => {
                    let recipient = FIRST_GROUND_ACCOUNT + self.allocate_account();
                    self.push_transfer(block, sender, &[(recipient, output.1)]);
                }
                WorkloadKind::Chain => {
                    let recipient = match index {
                        _ if index + 1 == transaction_count => 0,
                        0 => sender,
                        _ => (chain_holder + 1) % signer_count,
                    };
                    self.push_transfer(block, chain_holder, &[(recipient, CHAIN_AMOUNT)]);
                    chain_holder = recipient;
                }
                WorkloadKind::Sponsor if rng.random_ratio(9, 10) => {
                    self.push_transfer(block, sender, &[output]).fee_payer = Some(0)
                }
                WorkloadKind::Hub if rng.random() => {
                    _ = self.push_transfer(block, sender, &[(0, output.1)])
                }
                WorkloadKind::Hub | WorkloadKind::SingleSender => {
                    _ = self.push_transfer(block, 0, &[output])
                }
                WorkloadKind::BadSignatures if rng.random_ratio(1, 10) => {
                    self.push_rejected(block, sender, output).defect = Defect::InvalidSignature
                }
                _ => _ = self.push_transfer(block, sender, &[output]),
            }
        }
    }

    /// Returns the index of an account that no block has paid.
    fn allocate_account(&mut self) -> u64 {
        self.next_new_account += 1;
        self.next_new_account - 1
    }

    /// Draws `output_count` payments of `amount` to uniformly chosen accounts.
    fn draw_outputs(
        &self,
        rng: &mut ChaCha8Rng,
        output_count: u64,
        amount: u64,
    ) -> Vec<(u64, u64)> {
        (0..output_count)
            .map(|_| (rng.random_range(0..self.config.account_count), amount))
            .collect()
    }

    /// Draws from the active set: a window of signers that moves with the height.
    fn draw_active_signer(&self, rng: &mut ChaCha8Rng) -> u64 {
        let signer_count = self.config.signer_count;
        let offset = rng.random_range(0..signer_count.div_ceil(ACTIVE_SIGNER_DIVISOR));
        (self.drift_offset + offset) % signer_count
    }

    /// Replaces a hot `account` with account 0, so that `hot_balances` misses no change.
    fn avoid_hot_account(&self, account: u64) -> u64 {
        match account <= self.hot_balances.len() as u64 {
            true => 0,
            false => account,
        }
    }

    /// Appends a deposit of `sender` to a hot account, or a withdrawal to `recipient`. Withdrawals
    /// are more frequent, so many find too small a balance. The first one empties the account.
    fn push_hot_transfer(
        &mut self,
        rng: &mut ChaCha8Rng,
        block: &mut BlockDraft,
        sender: u64,
        (recipient, amount): (u64, u64),
    ) {
        let index = rng.random_range(0..self.hot_balances.len() as u64);
        let (hot_account, balance) = (index + 1, self.hot_balances[index as usize]);
        let recipient = self.avoid_hot_account(recipient);
        self.hot_balances[index as usize] = if rng.random_ratio(2, 5) {
            let sender = self.avoid_hot_account(sender);
            self.push_transfer(block, sender, &[(hot_account, amount)]);
            balance + amount
        } else if let Some(remainder) = balance.checked_sub(MIN_FEE) {
            let amount = match balance >= ACCOUNT_BALANCE {
                true => remainder,
                false => amount,
            };
            self.push_transfer(block, hot_account, &[(recipient, amount)]);
            remainder.checked_sub(amount).unwrap_or(remainder)
        } else {
            self.push_rejected(block, hot_account, (recipient, amount));
            balance
        };
    }

    /// Appends a transfer between hot accounts; 5% have 2 to [`MAX_OUTPUTS`] outputs.
    fn push_contended_payout(&mut self, rng: &mut ChaCha8Rng, block: &mut BlockDraft, amount: u64) {
        let sender = draw_rank(rng, 1, self.config.signer_count) - 1;
        let output_count = match rng.random_ratio(1, 20) {
            true => draw_rank(rng, 2, MAX_OUTPUTS as u64),
            false => 1,
        };
        let outputs: Vec<_> = (0..output_count)
            .map(|_| (draw_rank(rng, 1, self.config.account_count) - 1, amount))
            .collect();
        self.push_transfer(block, sender, &outputs);
    }

    /// Fills `block` with transfers of `output_count` outputs. The first output of each pays the
    /// sender of a later transfer, so the conflict graph contains a tree rooted at the last one.
    fn push_connected_payouts(
        &mut self,
        rng: &mut ChaCha8Rng,
        block: &mut BlockDraft,
        output_count: u64,
    ) {
        let senders: Vec<_> = (0..self.config.count_transactions(block.height))
            .map(|_| rng.random_range(0..self.config.signer_count))
            .collect();
        for (index, &sender) in senders.iter().enumerate() {
            let amount = rng.random_range(1..=MAX_AMOUNT);
            let mut outputs = self.draw_outputs(rng, output_count, amount);
            if let Some(&later_sender) = senders[index + 1..].choose(rng) {
                outputs[0].0 = later_sender;
            }
            self.push_transfer(block, sender, &outputs);
        }
    }

    /// Appends a transfer that consumes the sender's nonce.
    fn push_transfer<'a>(
        &mut self,
        block: &'a mut BlockDraft,
        sender: u64,
        outputs: &[(u64, u64)],
    ) -> &'a mut Draft {
        let nonce = &mut self.nonces[sender as usize];
        *nonce += 1;
        block.push_transfer(sender, *nonce - 1, outputs)
    }

    /// Appends a transfer that the caller makes fail before it consumes the nonce.
    fn push_rejected<'a>(
        &self,
        block: &'a mut BlockDraft,
        sender: u64,
        output: (u64, u64),
    ) -> &'a mut Draft {
        block.push_transfer(sender, self.nonces[sender as usize], &[output])
    }

    /// An account's index is its rank as both sender and recipient: the busiest recipients are also
    /// the busiest senders, which yields one large conflict component.
    fn push_skewed(&mut self, rng: &mut ChaCha8Rng, block: &mut BlockDraft, amount: u64) {
        let account_count = self.config.account_count;
        let sender = draw_rank(rng, 1, self.config.signer_count) - 1;
        let recipient = match rng.random_range(0..100) {
            0..12 => 0,
            12..30 => draw_rank(rng, 2, account_count.min(10)) - 1,
            30..45 => draw_rank(rng, 11, account_count.min(100)) - 1,
            45..98 => draw_rank(rng, 101, account_count) - 1,
            _ => self.allocate_account(),
        };
        let (output, height) = ((recipient, amount), block.height);
        match rng.random_range(0..1000) {
            0 => self.push_rejected(block, sender, output).defect = Defect::InvalidSignature,
            1..3 => self.push_rejected(block, sender, output).fee = 0,
            3..10 => self.push_rejected(block, sender, output).expiry_height = height - 1,
            10..25 => self.push_rejected(block, sender, output).nonce += 1,
            25..50 => _ = self.push_transfer(block, sender, &[(recipient, u64::MAX)]),
            _ => _ = self.push_transfer(block, sender, &[output]),
        }
    }

    /// The lower half of the signers pay deposits to the upper half, which sweep them about half a
    /// block later.
    fn push_deposit_or_sweep(&mut self, rng: &mut ChaCha8Rng, block: &mut BlockDraft, amount: u64) {
        let payer_count = self.config.signer_count / 2;
        let backlog_limit =
            (self.config.count_transactions(block.height) / 4).min(payer_count as usize / 2);
        if self.unswept_queue.len() > backlog_limit
            && let Some(account) = self.unswept_queue.pop_front()
        {
            self.unswept_set.remove(&account);
            let recipient = rng.random_range(0..payer_count.min(4));
            self.push_transfer(block, account, &[(recipient, 1)]).kind = DraftKind::Sweep;
            return;
        }
        let account = rng.random_range(payer_count..self.config.signer_count);
        if self.unswept_set.insert(account) {
            self.unswept_queue.push_back(account);
        }
        self.push_transfer(
            block,
            rng.random_range(0..payer_count),
            &[(account, amount)],
        );
    }
}
