//! Access sets and signature checks of the ledger.

use std::iter::Once;

use kiroa_ed25519::SignedMessage;
use kiroa_types::{
    AccessMode, AccessSets, BlockContext, CompactRuntime, Hash, HashInput, Key, Runtime, SlotState,
    TransactionState, Value, hash_many,
};

use crate::{
    Operation, RecordId, Status, Transaction, TransactionBody,
    execution::{NONCE_SLOT, execute_instruction},
    instruction::{Instruction, convert_body, decode_record, decode_single_transfer},
    list_signatures,
    reference_verification::verify_with_zebra,
};

/// The number of keys that are hashed together; their inputs fit the L1 data cache.
const KEY_BATCH_SIZE: usize = 256;

/// The payment rules. All parameters are in the state, so the runtime has no fields.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ledger;

/// Appends accesses to `sets` and fills in their keys in batches.
struct AccessWriter<'a> {
    sets: &'a mut AccessSets,
    pending_inputs: Vec<HashInput>,
    pending_indexes: Vec<usize>,
}

impl AccessWriter<'_> {
    #[inline(always)]
    fn push_record(&mut self, record: RecordId<'_>, mode: AccessMode) {
        self.pending_inputs.push(record.to_hash_input());
        self.pending_indexes.push(self.sets.accesses.len());
        self.sets.push_access(Hash::ZERO, mode);
        if self.pending_inputs.len() == KEY_BATCH_SIZE {
            self.flush_keys();
        }
    }

    fn flush_keys(&mut self) {
        let keys = &mut [Hash::ZERO; KEY_BATCH_SIZE][..self.pending_inputs.len()];
        hash_many(&self.pending_inputs, keys);
        for (index, key) in self.pending_indexes.drain(..).zip(keys) {
            self.sets.accesses[index].key = *key;
        }
        self.pending_inputs.clear();
    }

    /// Declares the slots in the order that `execution` expects.
    #[inline]
    fn push_body(&mut self, body: &TransactionBody<'_>, config_key: Key, fee_key: Key) {
        use AccessMode::{Credit, Read, Write};
        let asset = body.asset;
        self.sets.push_access(config_key, Read);
        self.sets.push_access(fee_key, Credit);
        self.push_record(RecordId::Nonce(body.sender), Write);
        self.push_record(RecordId::Frozen(asset, body.sender), Read);
        self.push_record(RecordId::Balance(asset, body.sender), Write);
        if let Some(fee_payer) = body.fee_payer {
            self.push_record(RecordId::Frozen(asset, fee_payer), Read);
            self.push_record(RecordId::Balance(asset, fee_payer), Write);
        }
        match body.operation {
            Operation::Transfer(outputs) => {
                for output in outputs {
                    self.push_record(RecordId::Balance(asset, &output.recipient), Credit);
                }
            }
            Operation::Sweep(recipient) => {
                self.push_record(RecordId::Balance(asset, recipient), Credit)
            }
            Operation::Mint(output) => {
                self.push_record(RecordId::Asset(asset), Write);
                self.push_record(RecordId::Balance(asset, &output.recipient), Credit);
            }
            Operation::Burn(_) => self.push_record(RecordId::Asset(asset), Write),
            Operation::SetFrozen(address, _) => {
                self.push_record(RecordId::Asset(asset), Read);
                self.push_record(RecordId::Frozen(asset, address), Write);
            }
        }
    }
}

fn derive_fee_key(context: &BlockContext, asset: u32) -> Key {
    RecordId::Balance(asset, &context.fee_recipient).derive_key()
}

/// Appends the access sets of `transactions`, which credit their fees to `get_fee_key` of the asset.
fn declare_with_fee_keys(
    transactions: &[&[u8]],
    sets: &mut AccessSets,
    mut get_fee_key: impl FnMut(u32) -> Key,
) {
    let config_key = RecordId::Config.derive_key();
    // Direct-mapped by asset.
    let mut fee_keys: [Option<(u32, Key)>; 16] = [None; 16];
    sets.accesses.reserve(transactions.len() * 6);
    sets.ends.reserve(transactions.len());
    let mut writer = AccessWriter {
        sets,
        pending_inputs: Vec::with_capacity(KEY_BATCH_SIZE),
        pending_indexes: Vec::with_capacity(KEY_BATCH_SIZE),
    };
    for bytes in transactions {
        if let Some(Transaction { body, .. }) = Transaction::parse(bytes) {
            let entry = &mut fee_keys[body.asset as usize % 16];
            entry.take_if(|(asset, _)| *asset != body.asset);
            let (_, fee_key) = entry.get_or_insert_with(|| (body.asset, get_fee_key(body.asset)));
            writer.push_body(&body, config_key, *fee_key);
        }
        writer.sets.end_transaction();
    }
    writer.flush_keys();
}

/// Returns whether each of `transactions` parses and `verify_signatures` accepts its signatures.
fn verify_with(
    transactions: &[&[u8]],
    verify_signatures: fn(&[SignedMessage<'_>]) -> Vec<bool>,
) -> Vec<bool> {
    let mut signatures = Vec::with_capacity(transactions.len());
    let mut ranges = Vec::with_capacity(transactions.len());
    for bytes in transactions {
        let start = signatures.len();
        if let Some(transaction) = Transaction::parse(bytes) {
            signatures.extend(list_signatures(&transaction));
        }
        ranges.push(start..signatures.len());
    }
    let verdicts = verify_signatures(&signatures);
    ranges
        .into_iter()
        .map(|range| !range.is_empty() && !verdicts[range].contains(&false))
        .collect()
}

impl Runtime for Ledger {
    fn name(&self) -> &str {
        "kiroa-ledger"
    }

    fn get_status_name(&self, status: u8) -> Option<&str> {
        Status::from_byte(status).map(Status::as_str)
    }

    fn declare_accesses(
        &self,
        context: &BlockContext,
        transactions: &[&[u8]],
        sets: &mut AccessSets,
    ) {
        declare_with_fee_keys(transactions, sets, |asset| derive_fee_key(context, asset));
    }

    fn declare_unordered_accesses(
        &self,
        transactions: &[&[u8]],
        sets: &mut AccessSets,
    ) -> Option<Vec<Key>> {
        let mut placeholders = Vec::new();
        declare_with_fee_keys(transactions, sets, |asset| {
            // Every record's key is a digest, so none ends with 28 zero bytes.
            let mut placeholder = Hash::ZERO;
            placeholder.0[..4].copy_from_slice(&asset.to_le_bytes());
            placeholders.push(placeholder);
            placeholder
        });
        Some(placeholders)
    }

    fn resolve_placeholder(&self, context: &BlockContext, placeholder: &Key) -> Key {
        derive_fee_key(context, u32::from_le_bytes(placeholder.0.as_chunks().0[0]))
    }

    fn verify_transactions(&self, transactions: &[&[u8]]) -> Vec<bool> {
        verify_with(transactions, kiroa_ed25519::verify_signatures)
    }

    fn verify_for_reference(&self, transactions: &[&[u8]]) -> Vec<bool> {
        verify_with(transactions, verify_with_zebra)
    }

    fn execute_transaction(
        &self,
        context: &BlockContext,
        transaction: &[u8],
        is_verified: bool,
        state: &mut TransactionState<'_>,
    ) -> u8 {
        let Some(Transaction { body, .. }) = Transaction::parse(transaction) else {
            return Status::Malformed as u8;
        };
        let instruction = convert_body(&body, context.height, is_verified);
        encode_status(execute_instruction(instruction, state.as_slots()))
    }

    fn get_expected_nonce(&self, _: &[u8], values: &[Value]) -> Option<u64> {
        // A malformed transaction has no slots.
        values.get(NONCE_SLOT)?.to_counter()
    }

    fn get_compact_form(&self) -> Option<&dyn CompactRuntime> {
        Some(self)
    }
}

/// The record of a malformed transaction is empty.
impl CompactRuntime for Ledger {
    fn append_record(
        &self,
        context: &BlockContext,
        transaction: &[u8],
        is_verified: bool,
        record: &mut Vec<u8>,
    ) {
        if let Some(Transaction { body, .. }) = Transaction::parse(transaction) {
            convert_body(&body, context.height, is_verified).append_record(record);
        }
    }

    fn execute_record(&self, _: &BlockContext, record: &[u8], state: &mut SlotState<'_>) -> u8 {
        execute_single_transfer(record, state).unwrap_or_else(|| execute_any_record(record, state))
    }
}

/// Compiles the rules for the slots of a transfer with one output, which then needs a third of the
/// instructions. Returns `None` for any other `record`.
#[inline(always)]
fn execute_single_transfer(record: &[u8], state: &mut SlotState<'_>) -> Option<u8> {
    use AccessMode::{Credit, Read, Write};
    let instruction = decode_single_transfer(record)?;
    match instruction.has_fee_payer {
        false => execute_with_modes(
            [Read, Credit, Write, Read, Write, Credit],
            instruction,
            state,
        ),
        true => execute_with_modes(
            [Read, Credit, Write, Read, Write, Read, Write, Credit],
            instruction,
            state,
        ),
    }
}

#[inline(always)]
fn execute_with_modes<const COUNT: usize>(
    modes: [AccessMode; COUNT],
    instruction: Instruction<'_, Once<u64>>,
    state: &mut SlotState<'_>,
) -> Option<u8> {
    state.finish_with_modes(
        modes,
        #[inline(always)]
        |state| encode_status(execute_instruction(instruction, state)),
    )
}

#[inline(never)]
fn execute_any_record(record: &[u8], state: &mut SlotState<'_>) -> u8 {
    let Some(instruction) = decode_record(record) else {
        return Status::Malformed as u8;
    };
    encode_status(execute_instruction(instruction, state))
}

#[inline]
fn encode_status(result: Result<(), Status>) -> u8 {
    result.err().unwrap_or(Status::Success) as u8
}
