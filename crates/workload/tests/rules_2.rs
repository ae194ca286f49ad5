//! Properties of rules 2 on adversarial blocks.

use std::{collections::BTreeSet, sync::Arc};

use kiroa_ledger::{AssetRecord, HoldRecord, Ledger, RecordId, Status, Transaction};
use kiroa_reference::Reference;
use kiroa_types::{AccessSets, Block, Cells, CompactRuntime, Runtime, SlotState};
use kiroa_workload::{AdversaryV2, Workload, WorkloadConfig, WorkloadKind};

fn parse_ledger(rules: &str) -> Ledger {
    Ledger::from_rules(&rules.parse().unwrap()).unwrap()
}

fn create_config(seed: u64) -> WorkloadConfig {
    WorkloadConfig::new(WorkloadKind::Adversarial, seed, 6, 100)
}

/// Executes the compact records of `block` on the state of `parent`, which must give `child`.
fn assert_compact_form(
    ledger: Ledger,
    block: &Block,
    parent: &Reference,
    child: &Reference,
    statuses: &[u8],
) {
    let (context, transactions) = (block.context(), Vec::from_iter(block.iter_transactions()));
    let mut sets = AccessSets::default();
    let placeholders = ledger
        .declare_unordered_accesses(&transactions, &mut sets)
        .unwrap();
    for access in sets
        .accesses
        .iter_mut()
        .filter(|it| placeholders.contains(&it.key))
    {
        access.key = ledger.resolve_placeholder(context, &access.key);
    }
    let keys = Vec::from_iter(BTreeSet::from_iter(sets.accesses.iter().map(|it| it.key)));
    let find_cell = |key| keys.binary_search(&key).unwrap() as u32;
    let indexes = Vec::from_iter(sets.accesses.iter().map(|it| find_cell(it.key)));
    let mut cells = Cells::from_iter(keys.iter().map(|key| parent.get_value(key)));
    for (index, is_verified) in ledger
        .verify_transactions(&transactions)
        .into_iter()
        .enumerate()
    {
        let (range, mut record) = (sets.get_range(index), Vec::new());
        ledger.append_record(context, transactions[index], is_verified, &mut record);
        let state = SlotState::new(&sets.accesses[range.clone()], &indexes[range], &mut cells);
        assert_eq!(
            state.execute_record(&ledger, context, &record),
            statuses[index]
        );
    }
    for (index, key) in keys.iter().enumerate() {
        assert_eq!(cells.resolve_value(index), child.get_value(key));
    }
}

#[test]
fn each_supply_equals_its_balances_and_holds_and_the_compact_form_agrees() {
    for ledger in ["2", "1,2@4"].map(parse_ledger) {
        let (mut seen_statuses, mut successful_kinds) = (BTreeSet::new(), BTreeSet::new());
        for seed in 0..4 {
            let mut adversary = AdversaryV2::new(create_config(seed), ledger).unwrap();
            let mut reference = Reference::new(Arc::new(ledger), adversary.genesis());
            for _ in 0..12 {
                let (block, parent) = (adversary.generate_block().unwrap(), reference.clone());
                let statuses = reference.execute_block(&block).unwrap().statuses;
                assert_compact_form(ledger, &block, &parent, &reference, &statuses);
                let read_value = |record: RecordId<'_>| reference.get_value(&record.derive_key());
                for asset in 0..AdversaryV2::ASSET_COUNT {
                    let read_balance = |address| {
                        read_value(RecordId::Balance(asset, address))
                            .to_counter()
                            .unwrap()
                    };
                    let total: u128 = adversary
                        .addresses()
                        .iter()
                        .map(read_balance)
                        .map(u128::from)
                        .sum();
                    let ids = adversary.holds().iter().filter(|(it, _)| *it == asset);
                    let keys = BTreeSet::from_iter(
                        ids.map(|(_, id)| RecordId::Hold(asset, id).derive_key()),
                    );
                    let holds = keys
                        .iter()
                        .filter_map(|key| HoldRecord::decode(reference.get_value(key).as_bytes()));
                    let total = total + holds.map(|hold| u128::from(hold.amount)).sum::<u128>();
                    let record = AssetRecord::decode(read_value(RecordId::Asset(asset)).as_bytes());
                    assert_eq!(total, record.map_or(0, |it| it.supply).into());
                }
                for (bytes, &status) in block.iter_transactions().zip(&statuses) {
                    seen_statuses.insert(status);
                    successful_kinds.extend((status == 0).then_some(bytes[0]));
                }
            }
        }
        let is_possible =
            |status: &Status| ledger == Ledger::VERSION_2 || *status != Status::UnknownAsset;
        let expected = Status::ALL
            .into_iter()
            .filter(is_possible)
            .map(|it| it as u8);
        assert_eq!(seen_statuses, expected.collect());
        assert_eq!(
            successful_kinds,
            BTreeSet::from_iter((0..5).chain(16..25).chain([255]))
        );
    }
}

#[test]
fn scheduling_rules_2_changes_no_earlier_result() {
    let scheduled = parse_ledger("1,2@9");
    let mut adversary = AdversaryV2::new(create_config(1), scheduled).unwrap();
    let [mut old, mut new] =
        [Ledger, scheduled].map(|it| Reference::new(Arc::new(it), adversary.genesis()));
    for height in 1..=9 {
        let block = adversary.generate_block().unwrap();
        let statuses = old.execute_block(&block).unwrap().statuses;
        new.execute_block(&block).unwrap();
        assert_eq!(old.header() == new.header(), height < 9);
        assert_eq!(
            old.compute_header_hash() == new.compute_header_hash(),
            height < 9
        );
        for (bytes, status) in block.iter_transactions().zip(statuses) {
            let is_malformed = Transaction::parse(bytes).is_none_or(|it| it.needs_version_2());
            assert_eq!(status == Status::Malformed as u8, is_malformed);
        }
    }
}

#[test]
fn plain_transfer_declares_the_keys_of_rules_1() {
    let config = WorkloadConfig::new(WorkloadKind::Uniform, 1, 100, 10);
    let block = Workload::new(config).unwrap().generate_block().unwrap();
    let transactions = Vec::from_iter(block.iter_transactions());
    let declare_accesses = |rules| {
        let mut sets = AccessSets::default();
        parse_ledger(rules).declare_accesses(block.context(), &transactions, &mut sets);
        sets.accesses
    };
    assert_eq!(declare_accesses("1").len(), 60);
    assert_eq!(declare_accesses("2"), declare_accesses("1"));
    assert_eq!(declare_accesses("1,2@5"), declare_accesses("1"));
}
