//! Access sets and signature checks of the ledger.

use std::iter::Once;

use kiroa_ed25519::SignedMessage;
use kiroa_types::{
    AccessMode, AccessSets, BlockContext, CompactRuntime, Hash, HashInput, Key, Rules, Runtime,
    SlotState, TransactionState, Value, hash_many,
};

use crate::{
    Operation, RecordId, Status, Transaction, TransactionBody, administration, decode_timestamp,
    execution::{NONCE_SLOT, execute_instruction, require},
    instruction::{
        Instruction, TIMESTAMP_RECORD, convert_body, decode_record, decode_single_transfer,
    },
    reference_verification::verify_with_zebra,
    settlement,
    signing::append_signatures,
};

/// The number of keys that are hashed together; their inputs fit the L1 data cache.
const KEY_BATCH_SIZE: usize = 256;

/// The payment rules, with the height at which version 2 begins. All other parameters are in the
/// state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ledger {
    version_2_height: Option<u64>,
}

/// The ledger that has rules 1 at every height.
#[expect(
    non_upper_case_globals,
    reason = "programs use `Ledger` as a value, like a unit struct"
)]
pub const Ledger: Ledger = Ledger {
    version_2_height: None,
};

/// The reason that a rules schedule is refused.
#[derive(Debug, thiserror::Error)]
pub enum UnsupportedRules {
    /// The ledger does not have the schedule.
    #[error("the ledger's rules are 1, 2, or 1,2@HEIGHT with a height above 1; found {0}")]
    Unknown(Rules),
    /// The schedule does not begin with the version of the genesis.
    #[error("the genesis selects rules {version}, but the schedule is {rules}")]
    OtherGenesis {
        /// The version that the genesis selects.
        version: u32,
        /// The refused schedule.
        rules: Rules,
    },
}

impl Ledger {
    /// The ledger of a chain whose genesis selects rules 2.
    pub const VERSION_2: Self = Self {
        version_2_height: Some(0),
    };

    /// Returns the ledger that applies `rules`.
    pub fn from_rules(rules: &Rules) -> Result<Self, UnsupportedRules> {
        match Vec::from_iter(rules.iter_schedule())[..] {
            [(0, 1)] => Ok(Ledger),
            [(0, 2)] => Ok(Self::VERSION_2),
            // `1,2@1` would have the digest of `2`, but other results.
            [(0, 1), (height @ 2.., 2)] => Ok(Self {
                version_2_height: Some(height),
            }),
            _ => Err(UnsupportedRules::Unknown(rules.clone())),
        }
    }

    /// Returns the ledger of a genesis that selects `self`, on a chain with the schedule `rules`.
    pub fn apply_schedule(self, rules: &Rules) -> Result<Self, UnsupportedRules> {
        let (ledger, version) = (Self::from_rules(rules)?, self.get_rules().get_version(0));
        match rules.get_version(0) == version {
            true => Ok(ledger),
            false => Err(UnsupportedRules::OtherGenesis {
                version,
                rules: rules.clone(),
            }),
        }
    }

    #[inline(always)]
    pub(crate) fn is_version_2(self, height: u64) -> bool {
        self.version_2_height.is_some_and(|first| first <= height)
    }

    /// Returns `None` if `bytes` are malformed at `height`.
    #[inline(always)]
    fn parse_at_height(self, bytes: &[u8], height: u64) -> Option<Transaction<'_>> {
        let transaction = Transaction::parse(bytes)?;
        (self.is_version_2(height) || !transaction.needs_version_2()).then_some(transaction)
    }

    /// Returns the status of `bytes` that have no body at `height`.
    fn classify_unparsed(self, bytes: &[u8], height: u64) -> Status {
        match self.is_version_2(height) && decode_timestamp(bytes).is_some() {
            true => Status::Success,
            false => Status::Malformed,
        }
    }

    /// Returns `None` if `bytes` are malformed at every height. Declarations and verdicts use it,
    /// because those of a preloaded batch cannot depend on its block.
    #[inline(always)]
    fn parse_at_any_height(self, bytes: &[u8]) -> Option<Transaction<'_>> {
        self.parse_at_height(bytes, u64::MAX)
    }

    /// Returns whether `body` declares the config beside that of its asset, which may be absent. On
    /// a chain that began with rules 2, a payment needs none, because every asset has its own.
    #[inline(always)]
    pub(crate) fn needs_default_config(self, body: &TransactionBody<'_>) -> bool {
        body.asset != 0
            && self
                .version_2_height
                .is_some_and(|height| height > 0 || body.operation.is_administrative())
    }
}

/// The keys that all transactions in one asset declare.
#[derive(Clone, Copy)]
struct AssetKeys {
    asset: u32,
    config: Key,
    fee: Key,
}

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
    fn push_body(
        &mut self,
        body: &TransactionBody<'_>,
        keys: &AssetKeys,
        default_config_key: Option<&Key>,
    ) {
        use AccessMode::{Credit, Read, Write};
        let asset = body.asset;
        self.sets.push_access(keys.config, Read);
        self.sets.push_access(keys.fee, Credit);
        self.push_record(RecordId::LaneNonce(body.lane, body.sender), Write);
        self.push_record(RecordId::Frozen(asset, body.sender), Read);
        self.push_record(RecordId::Balance(asset, body.sender), Write);
        if let Some(fee_payer) = body.fee_payer {
            self.push_record(RecordId::Frozen(asset, fee_payer), Read);
            self.push_record(RecordId::Balance(asset, fee_payer), Write);
        }
        if let Some(key) = default_config_key {
            self.sets.push_access(*key, Read);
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
            operation if operation.is_administrative() => {
                administration::declare_slots(operation, asset, |record, mode| {
                    self.push_record(record, mode)
                })
            }
            _ => settlement::declare_slots(body, |record, mode| self.push_record(record, mode)),
        }
    }
}

fn derive_fee_key(context: &BlockContext, asset: u32) -> Key {
    RecordId::Balance(asset, &context.fee_recipient).derive_key()
}

/// Appends the access sets of `transactions`, which credit their fees to `get_fee_key` of the asset.
fn declare_with_fee_keys(
    ledger: Ledger,
    transactions: &[&[u8]],
    sets: &mut AccessSets,
    mut get_fee_key: impl FnMut(u32) -> Key,
) {
    let config_key = RecordId::Config.derive_key();
    // Direct-mapped by asset.
    let mut asset_keys: [Option<AssetKeys>; 16] = [None; 16];
    sets.accesses.reserve(transactions.len() * 6);
    sets.ends.reserve(transactions.len());
    let mut writer = AccessWriter {
        sets,
        pending_inputs: Vec::with_capacity(KEY_BATCH_SIZE),
        pending_indexes: Vec::with_capacity(KEY_BATCH_SIZE),
    };
    for bytes in transactions {
        if let Some(Transaction { body, .. }) = ledger.parse_at_any_height(bytes) {
            let asset = body.asset;
            let entry = &mut asset_keys[asset as usize % 16];
            entry.take_if(|keys| keys.asset != asset);
            let keys = entry.get_or_insert_with(|| AssetKeys {
                asset,
                // An asset has no config before rules 2, so declaring it earlier changes no result.
                config: match ledger.version_2_height {
                    Some(_) if asset != 0 => RecordId::AssetConfig(asset).derive_key(),
                    _ => config_key,
                },
                fee: get_fee_key(asset),
            });
            let default_config_key = ledger.needs_default_config(&body).then_some(&config_key);
            writer.push_body(&body, keys, default_config_key);
        }
        writer.sets.end_transaction();
    }
    writer.flush_keys();
}

/// Returns whether each of `transactions` parses and `verify_signatures` accepts its signatures.
fn verify_with(
    ledger: Ledger,
    transactions: &[&[u8]],
    verify_signatures: fn(&[SignedMessage<'_>]) -> Vec<bool>,
) -> Vec<bool> {
    let mut signatures = Vec::with_capacity(transactions.len());
    let mut ranges = Vec::with_capacity(transactions.len());
    for bytes in transactions {
        let start = signatures.len();
        if let Some(transaction) = ledger.parse_at_any_height(bytes) {
            append_signatures(&transaction, &mut signatures);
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

    fn get_rules(&self) -> Rules {
        let schedule = self.version_2_height.map(|height| (height, 2));
        Vec::from_iter(schedule).into()
    }

    fn check_schedule(&self, rules: &Rules) -> Result<(), String> {
        (Self::from_rules(rules).map(drop)).map_err(|error| error.to_string())
    }

    fn get_unrecorded_rules_version(&self) -> Option<u32> {
        Some(1)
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
        declare_with_fee_keys(*self, transactions, sets, |asset| {
            derive_fee_key(context, asset)
        });
    }

    fn declare_unordered_accesses(
        &self,
        transactions: &[&[u8]],
        sets: &mut AccessSets,
    ) -> Option<Vec<Key>> {
        let mut placeholders = Vec::new();
        declare_with_fee_keys(*self, transactions, sets, |asset| {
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
        verify_with(*self, transactions, kiroa_ed25519::verify_signatures)
    }

    fn verify_for_reference(&self, transactions: &[&[u8]]) -> Vec<bool> {
        verify_with(*self, transactions, verify_with_zebra)
    }

    fn execute_transaction(
        &self,
        context: &BlockContext,
        transaction: &[u8],
        is_verified: bool,
        state: &mut TransactionState<'_>,
    ) -> u8 {
        let Some(Transaction { body, .. }) = self.parse_at_height(transaction, context.height)
        else {
            return self.classify_unparsed(transaction, context.height) as u8;
        };
        let instruction = convert_body(*self, &body, context.height, is_verified);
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
        if let Some(Transaction { body, .. }) = self.parse_at_height(transaction, context.height) {
            convert_body(*self, &body, context.height, is_verified).append_record(record);
        } else if self.classify_unparsed(transaction, context.height) == Status::Success {
            record.extend(TIMESTAMP_RECORD);
        }
    }

    fn has_height_only_records(&self) -> bool {
        true
    }

    fn append_expected_record(&self, height: u64, transaction: &[u8], record: &mut Vec<u8>) {
        let context = BlockContext {
            height,
            fee_recipient: Default::default(),
        };
        self.append_record(&context, transaction, true, record);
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
        |state| {
            // The constant lets the compiler compute every slot number.
            let instruction = Instruction {
                has_default_config: false,
                ..instruction
            };
            encode_status(execute_instruction(instruction, state))
        },
    )
}

#[inline(never)]
fn execute_any_record(record: &[u8], state: &mut SlotState<'_>) -> u8 {
    let Some(instruction) = decode_record(record) else {
        return encode_status(require(record == TIMESTAMP_RECORD, Status::Malformed));
    };
    encode_status(execute_instruction(instruction, state))
}

#[inline]
fn encode_status(result: Result<(), Status>) -> u8 {
    result.err().unwrap_or(Status::Success) as u8
}
