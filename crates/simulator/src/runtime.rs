//! Wrappers of the ledger that compare the inputs of every transaction with the reference's (P2).

use std::{
    hash::BuildHasher,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use foldhash::{HashMap, quality::FixedState};
use kiroa_ledger::{Ledger, Transaction};
use kiroa_types::{
    AccessMode, AccessSets, BlockContext, CompactRuntime, Hash, Key, Rules, Runtime, SlotState,
    TransactionState, append_varint, take_varint,
};
use parking_lot::Mutex;

use crate::{Violation, report::violation};

/// Returns the value that replaces an Ed25519 signature in generated workloads. It costs about
/// 1% of a real signature and verification, which would otherwise dominate a run.
pub(crate) fn compute_mock_signature(body_bytes: &[u8]) -> [u8; 64] {
    let digest = Hash::digest(body_bytes).0;
    std::array::from_fn(|index| digest[index % digest.len()])
}

fn verify_mock_signatures(bytes: &[u8]) -> bool {
    Transaction::parse(bytes).is_some_and(|transaction| {
        let expected = compute_mock_signature(transaction.body_bytes);
        transaction
            .signature_bytes
            .chunks(64)
            .all(|actual| actual == expected)
    })
}

/// What the reference passed to one transaction.
#[derive(Default)]
struct ExpectedInputs {
    readable_slots: Vec<usize>,
    /// One digest for each base version on which the reference executed the transaction.
    digests: Vec<u64>,
}

/// The inputs that the reference recorded, and the first mismatch on a shard.
#[derive(Default)]
pub(crate) struct InputLog {
    expected: HashMap<u64, ExpectedInputs>,
    pub(crate) checked_count: u64,
    /// The number of checked transactions that executed as records.
    pub(crate) record_count: u64,
    pub(crate) violation: Option<Violation>,
    /// Whether builds have different rules, so that the reference cannot predict a shard's inputs.
    pub(crate) are_rules_mixed: bool,
    work: Work,
}

/// The numbers of transactions that shards processed.
#[derive(Clone, Copy, Default)]
pub(crate) struct Work {
    pub(crate) verified_count: u32,
    pub(crate) executed_count: u32,
}

impl InputLog {
    /// Returns the work since the last call.
    pub(crate) fn take_work(&mut self) -> Work {
        std::mem::take(&mut self.work)
    }
}

/// The ledger, which records its inputs in the reference and checks them on a shard.
pub(crate) struct ObservedLedger {
    pub(crate) log: Arc<Mutex<InputLog>>,
    pub(crate) is_reference: bool,
    pub(crate) has_mock_signatures: bool,
    pub(crate) has_compact_form: bool,
    /// Whether it rejects some valid signatures, under the same rules version.
    pub(crate) has_changed_rules: AtomicBool,
    /// The first height of rules 2, or 0 without a schedule.
    pub(crate) version_2_height: AtomicU64,
}

fn list_readable_slots(ledger: Ledger, context: &BlockContext, transaction: &[u8]) -> Vec<usize> {
    let mut sets = AccessSets::default();
    ledger.declare_accesses(context, &[transaction], &mut sets);
    (0..sets.accesses.len())
        .filter(|&slot| sets.accesses[slot].mode != AccessMode::Credit)
        .collect()
}

fn digest_inputs(slots: &[usize], is_verified: bool, state: &mut SlotState<'_>) -> u64 {
    slots.iter().fold(is_verified.into(), |digest, &slot| {
        FixedState::default().hash_one((digest, state.read_value(slot).as_bytes()))
    })
}

impl ObservedLedger {
    fn get_ledger(&self) -> Ledger {
        match self.version_2_height.load(Ordering::Relaxed) {
            0 => Ledger,
            height => Ledger::from_rules(&Rules::default().with_version(height, 2))
                .expect("the height is above 1"),
        }
    }

    /// The changed rules reject one of eight transactions.
    fn is_accepted(&self, transaction: &[u8]) -> bool {
        !self.has_changed_rules.load(Ordering::Relaxed)
            || !FixedState::default()
                .hash_one(transaction)
                .is_multiple_of(8)
    }

    /// Returns the identifier in the log of the transaction with `digest` in the block with `context`.
    fn derive_id(&self, context: &BlockContext, digest: u64) -> u64 {
        let id = FixedState::default().hash_one((context.height, context.fee_recipient, digest));
        // The slots of a transaction depend on the schedule.
        id ^ self.version_2_height.load(Ordering::Relaxed)
    }

    /// Adds the entry of `transaction` to the log, and returns its digest. That is independent of the
    /// block, so that a record can equal the one in a request template.
    fn register_transaction(&self, context: &BlockContext, transaction: &[u8]) -> u64 {
        let digest = FixedState::default().hash_one(transaction);
        let id = self.derive_id(context, digest);
        self.log
            .lock()
            .expected
            .entry(id)
            .or_insert_with(|| ExpectedInputs {
                readable_slots: list_readable_slots(self.get_ledger(), context, transaction),
                digests: Vec::new(),
            });
        digest
    }

    fn observe_inputs(
        &self,
        context: &BlockContext,
        transaction_digest: u64,
        is_verified: bool,
        state: &mut SlotState<'_>,
    ) {
        let id = self.derive_id(context, transaction_digest);
        let log = &mut *self.log.lock();
        let expected = log.expected.entry(id).or_default();
        let digest = digest_inputs(&expected.readable_slots, is_verified, state);
        if self.is_reference {
            expected.digests.push(digest);
        } else if expected.digests.contains(&digest) {
            log.checked_count += 1;
            log.work.executed_count += 1;
        } else if log.are_rules_mixed {
            log.work.executed_count += 1;
        } else {
            let values: Vec<_> = expected
                .readable_slots
                .iter()
                .map(|&slot| state.read_value(slot))
                .collect();
            log.violation.get_or_insert(violation!(
                "P2",
                "a transaction at height {} consumed inputs that the reference never gave it: is_verified {is_verified}, {values:?}",
                context.height
            ));
        }
    }
}

impl Runtime for ObservedLedger {
    fn name(&self) -> &str {
        Ledger.name()
    }

    fn get_rules(&self) -> Rules {
        self.get_ledger().get_rules()
    }

    fn declare_accesses(
        &self,
        context: &BlockContext,
        transactions: &[&[u8]],
        sets: &mut AccessSets,
    ) {
        self.get_ledger()
            .declare_accesses(context, transactions, sets);
    }

    fn declare_unordered_accesses(
        &self,
        transactions: &[&[u8]],
        sets: &mut AccessSets,
    ) -> Option<Vec<Key>> {
        self.get_ledger()
            .declare_unordered_accesses(transactions, sets)
    }

    fn resolve_placeholder(&self, context: &BlockContext, placeholder: &Key) -> Key {
        self.get_ledger().resolve_placeholder(context, placeholder)
    }

    fn verify_transactions(&self, transactions: &[&[u8]]) -> Vec<bool> {
        if !self.is_reference {
            self.log.lock().work.verified_count += transactions.len() as u32;
        }
        if self.has_mock_signatures {
            transactions
                .iter()
                .copied()
                .map(verify_mock_signatures)
                .collect()
        } else {
            self.get_ledger().verify_transactions(transactions)
        }
    }

    fn verify_for_reference(&self, transactions: &[&[u8]]) -> Vec<bool> {
        if self.has_mock_signatures {
            self.verify_transactions(transactions)
        } else {
            self.get_ledger().verify_for_reference(transactions)
        }
    }

    fn execute_transaction(
        &self,
        context: &BlockContext,
        transaction: &[u8],
        is_verified: bool,
        state: &mut TransactionState<'_>,
    ) -> u8 {
        let is_verified = is_verified && self.is_accepted(transaction);
        let digest = self.register_transaction(context, transaction);
        self.observe_inputs(context, digest, is_verified, state.as_slots());
        self.get_ledger()
            .execute_transaction(context, transaction, is_verified, state)
    }

    fn get_compact_form(&self) -> Option<&dyn CompactRuntime> {
        self.has_compact_form.then_some(self)
    }
}

/// A record is the verdict, the transaction's identifier in the log, and the ledger's record.
impl CompactRuntime for ObservedLedger {
    fn append_record(
        &self,
        context: &BlockContext,
        transaction: &[u8],
        is_verified: bool,
        record: &mut Vec<u8>,
    ) {
        let is_verified = is_verified && self.is_accepted(transaction);
        record.push(is_verified.into());
        append_varint(record, self.register_transaction(context, transaction));
        self.get_ledger()
            .append_record(context, transaction, is_verified, record);
    }

    fn has_height_only_records(&self) -> bool {
        self.get_ledger().has_height_only_records()
    }

    fn append_expected_record(&self, height: u64, transaction: &[u8], record: &mut Vec<u8>) {
        record.push(true.into());
        append_varint(record, FixedState::default().hash_one(transaction));
        (self.get_ledger()).append_expected_record(height, transaction, record);
    }

    fn execute_record(
        &self,
        context: &BlockContext,
        mut record: &[u8],
        state: &mut SlotState<'_>,
    ) -> u8 {
        if let Some(&verdict) = record.split_off_first()
            && let Some(digest) = take_varint(&mut record)
        {
            self.observe_inputs(context, digest, verdict != 0, state);
            self.log.lock().record_count += 1;
        }
        self.get_ledger().execute_record(context, record, state)
    }
}
