//! Properties of the decoders that hold for any input. The targets in `fuzz/` also use this file.
//! Each function returns whether the input was accepted.

#![allow(unreachable_pub, reason = "the fuzz crate exports these functions")]

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use kiroa_ledger::{Genesis, Ledger, Status, Transaction, decode_timestamp};
use kiroa_reference::Reference;
use kiroa_types::{
    BLOCK_FILE_MAGIC, Block, BlockContext, BlockReader, KeyList, STATUS_UNDECLARED_ACCESS, Update,
    UpdateList, UpdateListBuilder, Value, ValueList, ValueListBuilder, encode_batch, split_batch,
};

/// With rules 1, and with rules 2.
static REFERENCES: LazyLock<[Reference; 2]> = LazyLock::new(|| {
    let genesis = Genesis::parse(r#"{"chain_id": 77, "min_fee": 0, "assets": []}"#).unwrap();
    [Ledger, Ledger::VERSION_2].map(|ledger| Reference::new(Arc::new(ledger), &genesis))
});

/// A block has one encoding, its views agree, and the file reader accepts it exactly if the parser does.
pub fn check_block(bytes: &[u8]) -> bool {
    let file = [&BLOCK_FILE_MAGIC[..], bytes].concat();
    let first_in_file = BlockReader::new(&file[..])
        .unwrap()
        .next()
        .and_then(Result::ok);
    let Ok(block) = Block::parse(Bytes::copy_from_slice(bytes)) else {
        assert!(first_in_file.is_none_or(|block| block.as_bytes().len() < bytes.len()));
        return false;
    };
    assert_eq!(first_in_file.as_ref(), Some(&block));
    let reencode_batch =
        |batch| encode_batch(&split_batch(&batch).unwrap().iter().collect::<Vec<_>>());
    let batches: Vec<_> = block.iter_batches().map(reencode_batch).collect();
    assert_eq!(
        Block::from_batches(*block.context(), &batches).unwrap(),
        block
    );
    let count = block.transaction_count();
    let halves = [0..count / 2, count / 2..count].map(|range| block.slice_transactions(range));
    assert!(
        halves
            .iter()
            .flat_map(|half| half.iter())
            .eq(block.iter_transactions())
    );
    true
}

/// A transaction has one encoding, uses only its declared keys, and is malformed exactly if it does not parse.
pub fn check_transaction(bytes: &[u8]) -> bool {
    let transaction = Transaction::parse(bytes);
    if let Some(transaction) = transaction {
        let mut encoded = Vec::new();
        transaction.body.append_to(&mut encoded);
        encoded.extend(transaction.signature_bytes);
        assert_eq!(encoded, bytes);
    }
    let block = Block::from_batches(
        BlockContext {
            height: 1,
            fee_recipient: [1; 32],
        },
        &[encode_batch(&[bytes])],
    )
    .unwrap();
    let parsed = [transaction.filter(|it| !it.needs_version_2()), transaction];
    let are_timestamps = [false, decode_timestamp(bytes).is_some()];
    for ((reference, parsed), is_timestamp) in REFERENCES.iter().zip(parsed).zip(are_timestamps) {
        let status = reference.clone().execute_block(&block).unwrap().statuses[0];
        assert_ne!(status, STATUS_UNDECLARED_ACCESS);
        assert_eq!(
            status == Status::Malformed as u8,
            parsed.is_none() && !is_timestamp
        );
    }
    transaction.is_some()
}

/// An accepted list iterates over all of its bytes, and rebuilding it gives the same list.
pub fn check_packed_lists(bytes: &[u8]) -> bool {
    let bytes = Bytes::copy_from_slice(bytes);
    let keys = KeyList::try_from(bytes.clone())
        .inspect(|keys| assert_eq!(KeyList::from_keys(keys.as_keys()), *keys));
    let values = ValueList::try_from(bytes.clone()).inspect(|values| {
        let mut builder = ValueListBuilder::default();
        values
            .iter()
            .for_each(|value| builder.push(&Value::new(value).unwrap()));
        assert_eq!(builder.finish(), *values);
    });
    let updates = UpdateList::try_from(bytes).inspect(|updates| {
        let mut builder = UpdateListBuilder::default();
        for (key, update) in updates.iter() {
            match update {
                Update::Set(value) => builder.push_set(key, &Value::new(value).unwrap()),
                Update::Credit(amount) => builder.push_credit(key, amount),
            }
        }
        assert_eq!(builder.finish(), *updates);
    });
    keys.is_ok() || values.is_ok() || updates.is_ok()
}

/// An accepted genesis means the same after it is written and read again.
pub fn check_genesis(bytes: &[u8]) -> bool {
    let check_copy = |genesis: &Genesis| {
        assert_eq!(
            Genesis::parse(genesis.to_json()).unwrap().compute_digest(),
            genesis.compute_digest()
        )
    };
    Genesis::parse(bytes).inspect(check_copy).is_ok()
}
