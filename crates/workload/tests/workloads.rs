//! Each workload has the shape that its description states.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kiroa_ledger::{
    Address, Ledger, Operation, Output, RecordId, Status, Transaction, TransactionBody,
};
use kiroa_reference::{Reference, StateChanges, compute_state_roots};
use kiroa_types::{AccessSets, Block, Partitioning, Runtime};
use kiroa_workload::{StatePrediction, Workload, WorkloadConfig, WorkloadKind};

fn create_workload(kind: WorkloadKind, account_count: u64, transaction_count: usize) -> Workload {
    let config = WorkloadConfig::new(kind, 7, account_count, transaction_count);
    Workload::new(WorkloadConfig {
        signer_count: account_count.min(20_000),
        ..config
    })
    .unwrap()
}

/// Executes `block_count` blocks and returns them with the share of each status.
fn execute_blocks(
    workload: &mut Workload,
    block_count: usize,
) -> (Vec<Block>, [f64; Status::ALL.len()]) {
    let mut reference = Reference::new(Arc::new(Ledger), &**workload.genesis());
    let blocks = workload.generate_blocks(block_count).unwrap();
    let statuses: Vec<_> = blocks
        .iter()
        .flat_map(|block| reference.execute_block(block).unwrap().statuses)
        .collect();
    let compute_share = |status: Status| {
        statuses
            .iter()
            .filter(|byte| **byte == status as u8)
            .count() as f64
            / statuses.len() as f64
    };
    let shares = Status::ALL.map(compute_share);
    (blocks, shares)
}

fn list_bodies(blocks: &[Block]) -> Vec<TransactionBody<'_>> {
    blocks
        .iter()
        .flat_map(Block::iter_transactions)
        .filter_map(Transaction::parse)
        .map(|transaction| transaction.body)
        .collect()
}

fn get_recipient(body: &TransactionBody<'_>) -> Address {
    get_outputs(body)[0].recipient
}

fn get_outputs<'a>(body: &TransactionBody<'a>) -> &'a [Output] {
    match body.operation {
        Operation::Transfer(outputs) => outputs,
        other => panic!("expected a transfer, found {other:?}"),
    }
}

/// Returns the share of `addresses` that the `top_count` most frequent ones take.
fn compute_top_share(addresses: impl Iterator<Item = Address>, top_count: usize) -> f64 {
    let mut counts = BTreeMap::new();
    addresses.for_each(|address| *counts.entry(address).or_insert(0u32) += 1);
    let mut counts: Vec<_> = counts.into_values().collect();
    counts.sort_unstable();
    f64::from(counts.iter().rev().take(top_count).sum::<u32>())
        / f64::from(counts.iter().sum::<u32>())
}

#[track_caller]
fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    assert!(
        (actual - expected).abs() <= tolerance,
        "{actual} is not within {tolerance} of {expected}"
    );
}

#[test]
fn uniform_block_accesses_80_000_keys_of_2_billion_accounts() {
    let config = WorkloadConfig::new(WorkloadKind::Uniform, 7, 2_000_000_000, 20_000);
    let block = Workload::new(WorkloadConfig {
        signer_count: 400_000,
        ..config
    })
    .unwrap()
    .generate_block()
    .unwrap();
    let mut sets = AccessSets::default();
    Ledger.declare_accesses(
        block.context(),
        &block.iter_transactions().collect::<Vec<_>>(),
        &mut sets,
    );
    let keys: BTreeSet<_> = sets.accesses.iter().map(|access| access.key).collect();
    assert_near(keys.len() as f64, 80_000.0, 2000.0);
    assert!(
        block
            .iter_transactions()
            .all(|transaction| transaction.len() == 173)
    );
}

#[test]
fn skewed_has_the_specified_shares() {
    let mut workload = create_workload(WorkloadKind::Skewed, 200_000, 20_000);
    let genesis_state = Reference::new(Arc::new(Ledger), &**workload.genesis());
    let (blocks, shares) = execute_blocks(&mut workload, 3);
    let bodies = list_bodies(&blocks);
    for (top_count, expected) in [(1, 0.12), (10, 0.30), (100, 0.45)] {
        assert_near(
            compute_top_share(bodies.iter().map(get_recipient), top_count),
            expected,
            0.01,
        );
    }
    assert!(compute_top_share(bodies.iter().map(|body| *body.sender), 10) > 0.15);
    assert_near(shares[Status::Success as usize], 0.95, 0.004);
    assert_near(shares[Status::InvalidSignature as usize], 0.001, 0.0004);
    let is_new = |body: &&TransactionBody<'_>| {
        genesis_state
            .get_value(&RecordId::Balance(0, &get_recipient(body)).derive_key())
            .is_absent()
    };
    assert_near(
        bodies.iter().filter(is_new).count() as f64 / bodies.len() as f64,
        0.02,
        0.003,
    );
}

#[test]
fn payment_workloads_succeed_at_tiny_and_larger_sizes() {
    use WorkloadKind::{Adversarial, BadSignatures, HotAccounts, Skewed};
    let has_no_failures =
        |kind: &_| ![Skewed, BadSignatures, Adversarial, HotAccounts].contains(kind);
    for kind in WorkloadKind::ALL.into_iter().filter(has_no_failures) {
        for (account_count, transaction_count) in [(2, 1), (5, 30), (1000, 300)] {
            let (_, shares) = execute_blocks(
                &mut create_workload(kind, account_count, transaction_count),
                4,
            );
            assert_eq!(
                shares[0], 1.0,
                "{kind} on {account_count} accounts: {shares:?}"
            );
        }
    }
}

#[test]
fn contended_workloads_have_their_hot_accounts() {
    let generate = |kind| {
        create_workload(kind, 5000, 2000)
            .generate_blocks(1)
            .unwrap()
    };
    let hub = create_workload(WorkloadKind::Hub, 2, 0).derive_address(0);
    let compute_share = |kind, predicate: &dyn Fn(&TransactionBody<'_>) -> bool| {
        list_bodies(&generate(kind))
            .into_iter()
            .filter(predicate)
            .count() as f64
            / 2000.0
    };
    assert_eq!(
        compute_share(WorkloadKind::SingleSender, &|body| *body.sender == hub),
        1.0
    );
    assert_near(
        compute_share(WorkloadKind::Hub, &|body| *body.sender == hub),
        0.5,
        0.05,
    );
    assert_near(
        compute_share(WorkloadKind::Hub, &|body| get_recipient(body) == hub),
        0.5,
        0.05,
    );
    assert_near(
        compute_share(WorkloadKind::Sponsor, &|body| body.fee_payer == Some(&hub)),
        0.9,
        0.03,
    );
    assert_near(
        compute_share(WorkloadKind::Sweeps, &|body| {
            matches!(body.operation, Operation::Sweep(_))
        }),
        0.37,
        0.05,
    );
    assert_near(
        compute_share(WorkloadKind::Payouts, &|body| body.fee > 1),
        0.05,
        0.02,
    );
}

fn generate_blocks(kind: WorkloadKind, transaction_count: usize, block_count: usize) -> Vec<Block> {
    create_workload(kind, 100_000, transaction_count)
        .generate_blocks(block_count)
        .unwrap()
}

#[test]
fn hot_accounts_are_separate_and_their_withdrawals_fail_only_for_lack_of_funds() {
    for account_count in [2, 60, 100_000] {
        let mut workload = create_workload(WorkloadKind::HotAccounts, account_count, 5000);
        let (blocks, shares) = execute_blocks(&mut workload, 3);
        let [success, unfunded, unpaid] = [
            Status::Success,
            Status::InsufficientFunds,
            Status::FeeUnpaid,
        ]
        .map(|status| shares[status as usize]);
        assert_near(success + unfunded + unpaid, 1.0, 1e-9);
        assert_near(unfunded + unpaid, 0.17, 0.05);
        let hot_count = 48.min(account_count / 2);
        let hot_accounts =
            BTreeSet::from_iter((1..=hot_count).map(|it| workload.derive_address(it)));
        for body in list_bodies(&blocks) {
            assert_ne!(
                hot_accounts.contains(body.sender),
                hot_accounts.contains(&get_recipient(&body))
            );
        }
    }
}

#[test]
fn drifting_sends_90_percent_from_a_window_that_moves() {
    let mut workload = create_workload(WorkloadKind::Drifting, 20_000, 5000);
    for height in [1, 100] {
        (workload.height() + 1..height).for_each(|_| workload.skip_block());
        let window = height * 100..height * 100 + 4000;
        let active = BTreeSet::from_iter(window.map(|it| workload.derive_address(it)));
        let blocks = workload.generate_blocks(1).unwrap();
        let is_active = |body: &&TransactionBody<'_>| {
            active.contains(body.sender) && active.contains(&get_recipient(body))
        };
        let active_count = list_bodies(&blocks).iter().filter(is_active).count();
        assert_near(active_count as f64 / 5000.0, 0.904, 0.015);
    }
}

#[test]
fn chain_continues_across_blocks() {
    assert!(
        list_bodies(&generate_blocks(WorkloadKind::Chain, 500, 3))
            .windows(2)
            .all(|pair| get_recipient(&pair[0]) == *pair[1].sender)
    );
}

#[test]
fn few_senders_has_100_senders_and_8_fee_payers() {
    let blocks = generate_blocks(WorkloadKind::FewSenders, 2000, 1);
    let bodies = list_bodies(&blocks);
    let senders: BTreeSet<_> = bodies.iter().map(|body| body.sender).collect();
    let payers: Vec<_> = bodies.iter().filter_map(|body| body.fee_payer).collect();
    assert_eq!(
        (senders.len(), BTreeSet::from_iter(&payers).len()),
        (100, 8)
    );
    assert_near(payers.len() as f64, 1000.0, 80.0);
}

#[test]
fn contended_payouts_pay_mostly_senders_of_the_block() {
    let blocks = generate_blocks(WorkloadKind::ContendedPayouts, 2000, 1);
    let bodies = list_bodies(&blocks);
    let senders: BTreeSet<_> = bodies.iter().map(|body| body.sender).collect();
    let outputs: Vec<_> = bodies.iter().flat_map(get_outputs).collect();
    let contended = outputs
        .iter()
        .filter(|output| senders.contains(&output.recipient));
    assert!(outputs.len() > 2 * bodies.len() && contended.count() > outputs.len() / 2);
}

#[test]
fn every_transfer_of_outputs_20_pays_a_later_sender() {
    let blocks = generate_blocks(WorkloadKind::Outputs20, 500, 1);
    let mut later_senders = BTreeSet::new();
    for body in list_bodies(&blocks).iter().rev() {
        assert_eq!(get_outputs(body).len(), 20);
        assert!(later_senders.is_empty() || later_senders.contains(&get_recipient(body)));
        later_senders.insert(*body.sender);
    }
}

#[test]
fn block_holds_20_000_transfers_of_outputs_80() {
    let blocks = generate_blocks(WorkloadKind::Outputs80, 20_000, 1);
    assert!(
        list_bodies(&blocks)
            .iter()
            .all(|body| get_outputs(body).len() == 80)
    );
}

#[test]
fn ground_keys_are_distinct_and_share_13_bits() {
    let keys: BTreeSet<_> = list_bodies(&generate_blocks(WorkloadKind::GroundKeys, 50, 2))
        .iter()
        .map(|body| RecordId::Balance(0, &get_recipient(body)).derive_key())
        .collect();
    assert_eq!(keys.len(), 100);
    assert!(keys.iter().all(|key| key.get_prefix() >> (64 - 13) == 0));
}

#[test]
fn bad_signatures_fail_only_by_signature() {
    let (_, shares) = execute_blocks(
        &mut create_workload(WorkloadKind::BadSignatures, 1000, 2000),
        2,
    );
    assert_near(shares[Status::InvalidSignature as usize], 0.1, 0.015);
    assert_near(
        shares[0] + shares[Status::InvalidSignature as usize],
        1.0,
        1e-9,
    );
}

#[test]
fn adversarial_yields_every_status_and_keeps_succeeding() {
    for (account_count, transaction_count) in [(8, 20), (500, 200)] {
        let mut workload =
            create_workload(WorkloadKind::Adversarial, account_count, transaction_count);
        let (_, shares) = execute_blocks(&mut workload, 6000 / transaction_count);
        assert!(
            shares[..=Status::SupplyOverflow as usize]
                .iter()
                .all(|share| *share > 0.0)
                && shares[0] > 0.3,
            "{shares:?}"
        );
        assert!(shares[Status::InvalidNonce as usize] < 0.04, "{shares:?}");
    }
}

#[test]
fn adversarial_deletes_and_recreates_keys_in_consecutive_blocks() {
    let mut workload = create_workload(WorkloadKind::Adversarial, 8, 20);
    let mut reference = Reference::new(Arc::new(Ledger), &**workload.genesis());
    let key = RecordId::Balance(0, &workload.derive_address(3)).derive_key();
    let absences: Vec<_> = (0..50)
        .map(|_| {
            reference
                .execute_block(&workload.generate_block().unwrap())
                .unwrap();
            reference.get_value(&key).is_absent()
        })
        .collect();
    assert!(
        absences
            .windows(3)
            .any(|window| window == [false, true, false])
    );
}

#[test]
fn blocks_depend_only_on_the_config_and_fork_seed() {
    for kind in WorkloadKind::ALL {
        assert_eq!(kind.as_str().parse::<WorkloadKind>().unwrap(), kind);
        let mut workload = create_workload(kind, 100, 300);
        let config = WorkloadConfig {
            batch_count: 7,
            ..*workload.config()
        };
        let mut batched = Workload::new(config).unwrap();
        for block in workload.generate_blocks(3).unwrap() {
            let batched_block = batched.generate_block().unwrap();
            assert_eq!(batched_block.iter_batches().len(), 7);
            assert!(
                block
                    .iter_transactions()
                    .eq(batched_block.iter_transactions())
            );
        }
        let generate_fork = |fork_seed| workload.create_fork(fork_seed).generate_block().unwrap();
        assert!(generate_fork(1) == generate_fork(1), "{kind}");
        assert!(
            kind == WorkloadKind::Chain || generate_fork(1) != generate_fork(2),
            "{kind}"
        );
    }
}

#[test]
fn out_of_range_parameter_is_named() {
    let config = WorkloadConfig {
        signer_count: 11,
        ..WorkloadConfig::new(WorkloadKind::Uniform, 0, 10, 1)
    };
    assert_eq!(
        Workload::new(config).unwrap_err().to_string(),
        "signer_count is 11, outside the range 2 to 10"
    );
}

#[test]
fn initial_blocks_are_those_of_a_chain_of_their_size() {
    for kind in [WorkloadKind::Drifting, WorkloadKind::Sweeps] {
        let mut plain = create_workload(kind, 1000, 200);
        let mut continued = Workload::new(WorkloadConfig {
            transaction_count: 500,
            initial_blocks: Some("3x200".parse().unwrap()),
            ..*plain.config()
        })
        .unwrap();
        let (blocks, shares) = execute_blocks(&mut continued, 4);
        assert!(blocks[..3] == plain.generate_blocks(3).unwrap(), "{kind}");
        assert_eq!((blocks[3].transaction_count(), shares[0]), (500, 1.0));
    }
}

#[test]
fn predicted_state_has_the_root_of_the_reference() {
    for kind in [WorkloadKind::Uniform, WorkloadKind::Drifting] {
        let config = WorkloadConfig {
            signer_count: 300,
            initial_blocks: Some("3x200".parse().unwrap()),
            ..WorkloadConfig::new(kind, 7, 2000, 500)
        };
        let mut workload = Workload::new(config).unwrap();
        let genesis = workload.genesis().clone();
        let mut reference = Reference::new(Arc::new(Ledger), &*genesis);
        let mut prediction = StatePrediction::new(config).unwrap();
        for (height, block) in (1..).zip(workload.generate_blocks(6).unwrap()) {
            prediction.advance_to(height);
            let states = [StateChanges::from_sorted_records(prediction.list_records())];
            let partitioning = Partitioning::new(1).unwrap();
            let roots = compute_state_roots(&*genesis, &states, partitioning, 1000, &|_, _| ());
            let expected = reference.execute_block(&block).unwrap().header;
            assert_eq!(roots[0].state_root, expected.state_root, "{kind} {height}");
        }
    }
    let config = WorkloadConfig::new(WorkloadKind::Skewed, 7, 2000, 500);
    assert!(StatePrediction::new(config).is_err());
}
