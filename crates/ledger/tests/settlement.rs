//! The signers of an exchange, and who may end a hold at which height.

use std::{collections::BTreeMap, sync::Mutex};

use kiroa_ledger::{
    ChainConfig, Genesis, HoldId, Ledger, Leg, Operation, Output, RecordId, SigningKey, Status,
    TransactionBody,
};
use kiroa_types::{
    AccessSets, BlockContext, Cells, GenesisSource, Hash, Key, Partitioning, Runtime,
    TransactionState, Value,
};
use serde_json::json;

const ISSUER: usize = 0;
const PAYER: usize = 1;
const SHOP: usize = 2;

/// A chain whose minimum fee is 1. The payer and the shop have 100 each, and the issuer nothing.
#[derive(Clone)]
struct Chain {
    keys: [SigningKey; 3],
    records: BTreeMap<Key, Value>,
}

impl Chain {
    fn new() -> Self {
        let keys = [1, 2, 3].map(|seed| SigningKey::from_seed([seed; 32]));
        let [issuer, payer, shop] = keys.each_ref().map(|key| Hash(*key.address()));
        let balances =
            [payer, shop].map(|address| json!({"address": address, "asset": 0, "amount": 100}));
        let file = json!({"chain_id": 1, "min_fee": 1, "rules": 2, "authority": issuer, "assets": [{"id": 0, "issuer": issuer}], "balances": balances});
        let (genesis, records) = (
            Genesis::parse(file.to_string()).unwrap(),
            Mutex::new(BTreeMap::new()),
        );
        genesis.emit_records(Partitioning::new(1).unwrap(), 0, &|batch| {
            records.lock().unwrap().extend(batch.iter().copied())
        });
        Self {
            keys,
            records: records.into_inner().unwrap(),
        }
    }

    fn get_address(&self, index: usize) -> [u8; 32] {
        *self.keys[index].address()
    }

    fn read_counter(&self, record: RecordId<'_>) -> u64 {
        self.records
            .get(&record.derive_key())
            .map_or(0, |it| it.to_counter().unwrap())
    }

    fn read_balances(&self) -> [u64; 2] {
        [PAYER, SHOP].map(|index| self.read_counter(RecordId::Balance(0, &self.get_address(index))))
    }

    /// The first of `signers` sends `operation`. Only the issuer pays no fee.
    fn execute_operation(
        &mut self,
        height: u64,
        signers: &[usize],
        operation: Operation<'_>,
    ) -> Status {
        let sender = &self.get_address(signers[0]);
        let body = TransactionBody {
            chain_id: 1,
            asset: 0,
            lane: 0,
            nonce: self.read_counter(RecordId::Nonce(sender)),
            expiry_height: height,
            fee: operation.count_fee_units() * u64::from(signers[0] != ISSUER),
            sender,
            fee_payer: None,
            memo: &[],
            operation,
        };
        let bytes = body.sign(&Vec::from_iter(
            signers.iter().map(|&index| &self.keys[index]),
        ));
        let (ledger, context, mut sets) = (
            Ledger::VERSION_2,
            BlockContext {
                height,
                fee_recipient: [9; 32],
            },
            AccessSets::default(),
        );
        ledger.declare_accesses(&context, &[&bytes], &mut sets);
        let keys = Vec::from_iter(sets.accesses.iter().map(|it| it.key));
        let find_cell = |key| keys.iter().position(|it| it == key).unwrap() as u32;
        let indexes = Vec::from_iter(keys.iter().map(find_cell));
        let mut cells = Cells::from_iter(
            keys.iter()
                .map(|key| self.records.get(key).copied().unwrap_or_default()),
        );
        let is_verified = ledger.verify_transactions(&[&bytes])[0];
        let status = TransactionState::new(&sets.accesses, &indexes, &mut cells).execute(
            &ledger,
            &context,
            &bytes,
            is_verified,
        );
        for (key, index) in keys.iter().zip(indexes) {
            self.records
                .insert(*key, cells.resolve_value(index as usize));
        }
        Status::from_byte(status).unwrap()
    }
}

#[test]
fn exchange_needs_each_payers_signature_and_spends_nothing_that_it_receives() {
    let mut chain = Chain::new();
    let [payer, shop] = [PAYER, SHOP].map(|index| chain.get_address(index));
    let create_legs = |amount| {
        [
            Leg::new(payer, shop, 0, 10),
            Leg::new(shop, payer, 0, 60),
            Leg::new(shop, payer, 0, amount),
        ]
    };
    for (signers, amount, expected) in [
        (&[PAYER][..], 40, Status::Malformed),
        (&[PAYER, PAYER], 40, Status::InvalidSignature),
        (&[PAYER, SHOP], 41, Status::InsufficientFunds),
        (&[PAYER, SHOP], u64::MAX, Status::InsufficientFunds),
        (&[PAYER, SHOP], 40, Status::Success),
    ] {
        assert_eq!(
            chain.execute_operation(1, signers, Operation::Exchange(&create_legs(amount))),
            expected
        );
    }
    assert_eq!(chain.read_balances(), [100 - 9 - 10 + 100, 10]);
    assert_eq!(
        chain.execute_operation(1, &[ISSUER], Operation::SetFrozen(&shop, true)),
        Status::Success
    );
    let legs = [Leg::new(shop, payer, 0, 1)];
    assert_eq!(
        chain.execute_operation(1, &[PAYER, SHOP], Operation::Exchange(&legs)),
        Status::PayerFrozen
    );
}

#[test]
fn fee_in_a_free_asset_pays_only_for_legs_in_free_assets() {
    let mut chain = Chain::new();
    let [issuer, payer, shop] = [ISSUER, PAYER, SHOP].map(|index| chain.get_address(index));
    assert_eq!(
        chain.execute_operation(1, &[ISSUER], Operation::SetMinFee(0)),
        Status::Success
    );
    let balance_key = RecordId::Balance(1, &payer).derive_key();
    chain
        .records
        .insert(balance_key, Value::new(&5u64.to_le_bytes()).unwrap());
    let legs = [Leg::new(payer, shop, 0, 1), Leg::new(payer, issuer, 1, 1)];
    for (min_fee, expected) in [(1, Status::FeeTooLow), (0, Status::Success)] {
        let config = Value::new(
            &ChainConfig {
                chain_id: 1,
                min_fee,
            }
            .encode(),
        )
        .unwrap();
        chain
            .records
            .insert(RecordId::AssetConfig(1).derive_key(), config);
        assert_eq!(
            chain.execute_operation(1, &[PAYER], Operation::Exchange(&legs)),
            expected
        );
    }
}

#[test]
fn hold_can_be_captured_up_to_its_expiry_height_and_voided_by_anyone_above_it() {
    let mut held = Chain::new();
    let (output, id) = (
        Output::new(held.get_address(SHOP), 50),
        HoldId::new(held.get_address(PAYER), 0, 0),
    );
    assert_eq!(
        held.clone()
            .execute_operation(6, &[PAYER], Operation::Hold(&output, 5)),
        Status::HoldExpired
    );
    assert_eq!(
        held.execute_operation(5, &[PAYER], Operation::Hold(&output, 5)),
        Status::Success
    );
    for (height, sender, operation, expected, balances) in [
        (
            5,
            SHOP,
            Operation::Capture(&id, 30),
            Status::Success,
            [69, 129],
        ),
        (
            6,
            SHOP,
            Operation::Capture(&id, 30),
            Status::HoldExpired,
            [49, 99],
        ),
        (
            5,
            PAYER,
            Operation::Void(&id),
            Status::Unauthorized,
            [48, 100],
        ),
        (6, PAYER, Operation::Void(&id), Status::Success, [98, 100]),
        (5, SHOP, Operation::Void(&id), Status::Success, [99, 99]),
        (5, ISSUER, Operation::Void(&id), Status::Success, [99, 100]),
    ] {
        let mut chain = held.clone();
        assert_eq!(
            (
                chain.execute_operation(height, &[sender], operation),
                chain.read_balances()
            ),
            (expected, balances)
        );
    }
    held.execute_operation(5, &[ISSUER], Operation::SetFrozen(&id.payer, true));
    assert_eq!(
        held.execute_operation(5, &[SHOP], Operation::Capture(&id, 1)),
        Status::PayerFrozen
    );
}

#[test]
fn exchange_that_debits_its_sponsor_is_malformed() {
    let chain = Chain::new();
    let [sender, sponsor, shop] = [PAYER, ISSUER, SHOP].map(|index| chain.get_address(index));
    for (payer, is_malformed) in [(sender, false), (shop, false), (sponsor, true)] {
        let legs = [Leg::new(payer, sender, 0, 1)];
        let body = TransactionBody {
            chain_id: 1,
            asset: 0,
            lane: 0,
            nonce: 0,
            expiry_height: 1,
            fee: 1,
            sender: &sender,
            fee_payer: Some(&sponsor),
            memo: &[],
            operation: Operation::Exchange(&legs),
        };
        let mut bytes = body.encode();
        bytes.resize(bytes.len() + 64 * body.iter_signers().count(), 0);
        let transaction = kiroa_ledger::Transaction::parse(&bytes);
        assert_eq!(transaction.is_none(), is_malformed);
    }
}
