//! A second runtime, whose results depend on every value read and on the order of all conflicts.

use std::sync::Arc;

use kiroa_reference::Reference;
use kiroa_types::{
    AccessMode, AccessSets, Block, BlockContext, CompactRuntime, GenesisSource, Hash, Key,
    Partitioning, RecordSink, Runtime, SlotState, TransactionState, Value, encode_batch,
};
use rand::Rng;

/// A transaction is a sequence of `[opcode, key index]` pairs.
pub(crate) struct Toy;

pub(crate) const READ: u8 = 0;
pub(crate) const CREDIT: u8 = 1;
/// Reads, then writes a counter, a longer value, a deletion or nothing, depending on the reads.
pub(crate) const UPDATE: u8 = 2;
const BLIND_WRITE: u8 = 3;
/// Declares a credit, but reads the key if the values read so far have a certain digest.
const UNDECLARED_READ: u8 = 4;

pub(crate) fn derive_key(index: u8) -> Key {
    Hash::digest(&[index])
}

impl Runtime for Toy {
    fn name(&self) -> &str {
        "toy"
    }

    fn declare_accesses(&self, _: &BlockContext, transactions: &[&[u8]], sets: &mut AccessSets) {
        for transaction in transactions {
            for &[opcode, key] in transaction.as_chunks().0 {
                let mode = match opcode {
                    READ => AccessMode::Read,
                    UPDATE | BLIND_WRITE => AccessMode::Write,
                    _ => AccessMode::Credit,
                };
                sets.push_access(derive_key(key), mode);
            }
            sets.end_transaction();
        }
    }

    fn declare_unordered_accesses(
        &self,
        transactions: &[&[u8]],
        sets: &mut AccessSets,
    ) -> Option<Vec<Key>> {
        self.declare_accesses(build_block(0, &[]).context(), transactions, sets);
        Some(Vec::new())
    }

    fn verify_transactions(&self, transactions: &[&[u8]]) -> Vec<bool> {
        let is_valid = |transaction: &&[u8]| Hash::digest(transaction).0[0] > 20;
        transactions.iter().map(is_valid).collect()
    }

    fn execute_transaction(
        &self,
        context: &BlockContext,
        transaction: &[u8],
        is_verified: bool,
        state: &mut TransactionState<'_>,
    ) -> u8 {
        run_opcodes(context, transaction, is_verified, state.as_slots())
    }

    fn get_compact_form(&self) -> Option<&dyn CompactRuntime> {
        Some(self)
    }
}

impl CompactRuntime for Toy {
    fn append_record(
        &self,
        _: &BlockContext,
        transaction: &[u8],
        is_verified: bool,
        record: &mut Vec<u8>,
    ) {
        record.push(is_verified.into());
        record.extend_from_slice(transaction);
    }

    /// At an odd height, it appends nothing, as the default does.
    fn append_expected_record(&self, height: u64, transaction: &[u8], record: &mut Vec<u8>) {
        if height.is_multiple_of(2) {
            record.push(true.into());
            record.extend_from_slice(transaction);
        }
    }

    fn execute_record(
        &self,
        context: &BlockContext,
        record: &[u8],
        state: &mut SlotState<'_>,
    ) -> u8 {
        let (&verdict, transaction) = record.split_first().unwrap_or((&0, &[]));
        run_opcodes(context, transaction, verdict != 0, state)
    }
}

fn run_opcodes(
    context: &BlockContext,
    transaction: &[u8],
    is_verified: bool,
    state: &mut SlotState<'_>,
) -> u8 {
    let seed = [is_verified.into(), context.height as u8];
    let mut digest = Hash::digest_parts(&[transaction, &seed]).0;
    for (slot, &[opcode, _]) in transaction.as_chunks().0.iter().enumerate() {
        if matches!(opcode, READ | UPDATE) || (opcode == UNDECLARED_READ && digest[1] < 128) {
            digest = Hash::digest_parts(&[&digest, state.read_value(slot).as_bytes()]).0;
        }
        match (opcode, digest[0] % 8) {
            (READ, _) | (_, 0) => {}
            (UPDATE | BLIND_WRITE, 1) => state.write_value(slot, &[]),
            (UPDATE | BLIND_WRITE, 2) => state.write_value(slot, &digest),
            (UPDATE | BLIND_WRITE, _) => state.write_value(slot, &digest[..8]),
            _ => state.add_credit(slot, Hash(digest).get_prefix()),
        }
    }
    digest[2] % 255
}

impl GenesisSource for Toy {
    fn estimate_record_count(&self) -> u64 {
        128
    }

    fn emit_records(&self, partitioning: Partitioning, partition: u16, sink: &RecordSink<'_>) {
        let records: Vec<_> = (0..=u8::MAX)
            .step_by(2)
            .map(|index| (derive_key(index), Value::from_counter(u64::from(index) + 1)))
            .filter(|(key, _)| partitioning.find_partition(key) == partition)
            .collect();
        sink(&records);
    }
}

pub(crate) fn create_reference() -> Reference {
    Reference::new(Arc::new(Toy), &Toy)
}

pub(crate) fn build_block(height: u64, transactions: &[Vec<u8>]) -> Block {
    let context = BlockContext {
        height,
        fee_recipient: [0; 32],
    };
    Block::from_batches(context, &[encode_batch(transactions)]).unwrap()
}

/// Draws the contention, the mix of modes and the common accesses, then a block with them.
pub(crate) fn generate_block(
    random: &mut impl Rng,
    height: u64,
    transaction_count: usize,
) -> Block {
    let max_key = u8::MAX >> random.random_range(0..8);
    let mut opcodes = vec![READ, CREDIT, UPDATE, BLIND_WRITE, UNDECLARED_READ];
    opcodes.extend([random.random_range(READ..=UPDATE); 8]);
    let common: Vec<u8> = (0..random.random_range(0..3))
        .flat_map(|_| [random.random_range(READ..=CREDIT), random.random()])
        .collect();
    let max_access_count = random.random_range(1..5);
    let generate_transaction = |_| {
        let mut transaction =
            common[..common.len() * usize::from(random.random_bool(0.8))].to_vec();
        let access_count = match random.random_bool(0.002) {
            true => random.random_range(253..258),
            false => random.random_range(0..=max_access_count),
        };
        for _ in 0..access_count {
            transaction.push(opcodes[random.random_range(0..opcodes.len())]);
            transaction.push(random.random_range(0..=max_key));
        }
        transaction
    };
    let transactions: Vec<_> = (0..transaction_count).map(generate_transaction).collect();
    build_block(height, &transactions)
}
