//! Both executors refuse the blocks that a cluster refuses (P1).

use std::sync::Arc;

use kiroa_ledger::Genesis;
use kiroa_reference::{AccessedKeys, Reference};
use kiroa_types::{
    AccessMode, AccessSets, Block, BlockContext, Key, Runtime, TransactionState, encode_batch,
    limits::MAX_BLOCK_ACCESSES,
};

/// A transaction is the number of its reads of one key.
struct RepeatedReads;

impl Runtime for RepeatedReads {
    fn name(&self) -> &str {
        "repeated-reads"
    }

    fn declare_accesses(&self, _: &BlockContext, transactions: &[&[u8]], sets: &mut AccessSets) {
        for &transaction in transactions {
            let count = usize::from_le_bytes(transaction.try_into().unwrap());
            (0..count).for_each(|_| sets.push_access(Key::ZERO, AccessMode::Read));
            sets.end_transaction();
        }
    }

    fn verify_transactions(&self, transactions: &[&[u8]]) -> Vec<bool> {
        vec![true; transactions.len()]
    }

    fn execute_transaction(
        &self,
        _: &BlockContext,
        _: &[u8],
        _: bool,
        _: &mut TransactionState<'_>,
    ) -> u8 {
        0
    }
}

fn create_block(access_count: usize) -> Block {
    let context = BlockContext {
        height: 1,
        fee_recipient: [0; 32],
    };
    let transactions = [1, access_count - 1].map(usize::to_le_bytes);
    Block::from_batches(context, &[encode_batch(&transactions)]).unwrap()
}

#[test]
fn block_above_the_limit_of_accesses_is_refused() {
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../testdata/vectors/tiny/genesis.json"
    );
    let (runtime, genesis) = (Arc::new(RepeatedReads), Genesis::load(path).unwrap());
    let mut reference = Reference::new(runtime.clone(), &genesis);
    let mut keys = AccessedKeys::new(runtime);
    keys.add_block(&create_block(1));
    let mut streaming = keys.load_values(&genesis);
    let block = create_block(MAX_BLOCK_ACCESSES + 1);
    for error in [
        reference.execute_block(&block).unwrap_err().to_string(),
        streaming.execute_block(&block).unwrap_err().to_string(),
    ] {
        assert!(error.contains("16777217 accesses"), "{error}");
    }
    reference
        .execute_block(&create_block(MAX_BLOCK_ACCESSES))
        .unwrap();
}
