//! A dense mix of every kind and status among few accounts.
//!
//! Whether a nonce is consumed depends on balances and frozen flags, so the generator executes each
//! transaction on the records of the active accounts.

use std::sync::Mutex;

use foldhash::HashMap;
use kiroa_ledger::{Genesis, Ledger, RecordId};
use kiroa_types::{
    AccessSets, BlockContext, Cells, GenesisSource, Key, Partitioning, Runtime, TransactionState,
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::{
    WorkloadConfig,
    config::{ACCOUNT_BALANCE, CHAIN_ID},
    draft::{BlockDraft, Defect, DraftKind},
    encoding::Encoder,
};

/// An asset that genesis does not declare.
const UNDECLARED_ASSET: u32 = 2;

#[derive(Clone)]
pub(crate) struct Adversary {
    config: WorkloadConfig,
    /// The number of leading accounts that send.
    active_count: u64,
    cell_indexes: HashMap<Key, u32>,
    cells: Cells,
}

impl Adversary {
    pub(crate) fn new(config: WorkloadConfig, genesis: &Genesis) -> Self {
        let active_count = config
            .signer_count
            .min((config.transaction_count as u64 / 8).max(6));
        let mut file = genesis.file().clone();
        if let Some(accounts) = &mut file.synthetic {
            (accounts.account_count, accounts.signer_count) = (active_count, active_count);
        }
        let records = Mutex::new(Vec::new());
        Genesis::new(file)
            .expect("fewer accounts keep a genesis valid")
            .emit_records(
                Partitioning::new(1).expect("1 is a power of two"),
                0,
                &|batch| {
                    records
                        .lock()
                        .expect("no holder panics")
                        .extend_from_slice(batch)
                },
            );
        let mut adversary = Self {
            config,
            active_count,
            cell_indexes: HashMap::default(),
            cells: Cells::default(),
        };
        for (key, value) in records.into_inner().expect("no holder panics") {
            let index = adversary.find_cell(key);
            adversary.cells.load_value(index as usize, value.as_bytes());
        }
        adversary
    }

    fn find_cell(&mut self, key: Key) -> u32 {
        let next_index = self.cell_indexes.len() as u32;
        let index = *self.cell_indexes.entry(key).or_insert(next_index);
        self.cells.extend_to_count(self.cell_indexes.len());
        index
    }

    fn read_counter(&mut self, record: RecordId<'_>) -> u64 {
        let index = self.find_cell(record.derive_key());
        self.cells.resolve_counter(index as usize).unwrap_or(0)
    }

    pub(crate) fn fill_block(
        &mut self,
        rng: &mut ChaCha8Rng,
        encoder: &Encoder,
        block: &mut BlockDraft,
    ) {
        block.fee_recipient = rng.random_range(0..self.active_count);
        let context = encoder.build_context(block);
        for index in 0..self.config.transaction_count {
            self.push_transaction(rng, encoder, block);
            let draft = &block.transactions[index];
            if draft.defect == Defect::None {
                self.execute_transaction(&context, &encoder.encode_unsigned(block, draft));
            }
        }
    }

    fn execute_transaction(&mut self, context: &BlockContext, transaction: &[u8]) {
        let mut sets = AccessSets::default();
        Ledger.declare_accesses(context, &[transaction], &mut sets);
        let indexes: Vec<_> = sets
            .accesses
            .iter()
            .map(|access| self.find_cell(access.key))
            .collect();
        TransactionState::new(&sets.accesses, &indexes, &mut self.cells).execute(
            &Ledger,
            context,
            transaction,
            true,
        );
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
        let balance = self.read_counter(RecordId::Balance(asset, &address));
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
        let (height, nonce) = (block.height, self.read_counter(RecordId::Nonce(&address)));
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
