//! A dense mix of every kind and status among few accounts.
//!
//! Whether a nonce is consumed depends on balances and frozen flags, so the generator executes each
//! transaction on the records of the active accounts.

use kiroa_ledger::{Genesis, Ledger, RecordId};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::{
    WorkloadConfig,
    config::{ACCOUNT_BALANCE, CHAIN_ID},
    draft::{BlockDraft, Defect, DraftKind},
    encoding::Encoder,
    tracked_state::TrackedState,
};

/// An asset that genesis does not declare.
const UNDECLARED_ASSET: u32 = 2;

#[derive(Clone)]
pub(crate) struct Adversary {
    config: WorkloadConfig,
    /// The number of leading accounts that send.
    active_count: u64,
    state: TrackedState,
}

impl Adversary {
    pub(crate) fn new(config: WorkloadConfig, genesis: &Genesis) -> Self {
        let active_count = config
            .signer_count
            .min((config.transaction_count as u64 / 8).max(6));
        Self {
            config,
            active_count,
            state: TrackedState::new(Ledger, genesis, active_count),
        }
    }

    pub(crate) fn fill_block(
        &mut self,
        rng: &mut ChaCha8Rng,
        encoder: &Encoder,
        block: &mut BlockDraft,
    ) {
        block.fee_recipient = rng.random_range(0..self.active_count);
        let context = encoder.build_context(block);
        for index in 0..self.config.count_transactions(block.height) {
            self.push_transaction(rng, encoder, block);
            let draft = &block.transactions[index];
            if draft.defect == Defect::None {
                self.state
                    .execute_transaction(&context, &encoder.encode_unsigned(block, draft));
            }
        }
    }

    fn draw_recipient(&self, rng: &mut ChaCha8Rng, sender: u64, fee_recipient: u64) -> u64 {
        match rng.random_range(0..20) {
            0 => sender,
            1 => fee_recipient,
            2 => rng.random_range(0..self.config.account_count + 8),
            _ => rng.random_range(0..self.active_count),
        }
    }

    fn push_transaction(
        &mut self,
        rng: &mut ChaCha8Rng,
        encoder: &Encoder,
        block: &mut BlockDraft,
    ) {
        let kind = match rng.random_range(0..100) {
            0..55 => DraftKind::Transfer,
            55..70 => DraftKind::Sweep,
            70..82 => DraftKind::Mint,
            82..88 => DraftKind::Burn,
            _ => DraftKind::SetFrozen(rng.random_ratio(1, 5)),
        };
        let asset = if rng.random_ratio(1, 50) {
            UNDECLARED_ASSET
        } else {
            rng.random_ratio(1, 4).into()
        };
        // Account `asset` is the issuer of `asset`.
        let issuer = u64::from(asset) % 2;
        let sender = match kind {
            DraftKind::Mint | DraftKind::Burn | DraftKind::SetFrozen(_)
                if rng.random_ratio(5, 6) =>
            {
                issuer
            }
            _ if rng.random_ratio(1, 8) => block.fee_recipient,
            _ => rng.random_range(0..self.active_count),
        };
        let address = encoder.derive_addresses([sender].into_iter())[0];
        let balance = self.state.read_counter(RecordId::Balance(asset, &address));
        let output_count = if kind == DraftKind::Transfer && rng.random_ratio(1, 5) {
            rng.random_range(2..=6)
        } else {
            1
        };
        let outputs: Vec<_> = (0..output_count)
            .map(|_| {
                (
                    self.draw_recipient(rng, sender, block.fee_recipient),
                    draw_amount(rng, kind, balance),
                )
            })
            .collect();
        let (height, nonce) = (
            block.height,
            self.state.read_counter(RecordId::Nonce(&address)),
        );
        let draft = block.push_transfer(sender, nonce, &outputs);
        (draft.kind, draft.asset) = (kind, asset);
        if rng.random_ratio(1, 4) {
            draft.fee_payer = Some(rng.random_range(0..self.active_count));
        }
        match rng.random_range(0..80) {
            0 => draft.defect = Defect::MissingByte,
            1 => draft.defect = Defect::InvalidSignature,
            2 => draft.chain_id = CHAIN_ID + 1,
            3 => draft.expiry_height = height - 1,
            4 => draft.expiry_height = height,
            5 => draft.fee -= 1,
            6 => draft.fee = balance,
            7 => draft.nonce = nonce.wrapping_sub(1),
            8 => draft.nonce += 1,
            9..14 => draft.memo_length = rng.random(),
            _ => (),
        }
    }
}

/// Draws an amount that is often at a boundary: all that remains after the fee, more, or invalid.
fn draw_amount(rng: &mut ChaCha8Rng, kind: DraftKind, balance: u64) -> u64 {
    match rng.random_range(0..40) {
        0 => 0,
        1..3 => u64::MAX,
        _ if kind == DraftKind::Mint => rng.random_range(1..=ACCOUNT_BALANCE),
        _ if kind == DraftKind::Burn => rng.random_range(1..=1000),
        3..7 => balance.saturating_sub(1).max(1),
        7..9 => balance.max(1),
        _ => rng.random_range(1..=(balance / 4).max(1)),
    }
}
