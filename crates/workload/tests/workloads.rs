//! Each workload has the shape that its description states.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kiroa_ledger::{Address, Ledger, Operation, RecordId, Status, Transaction, TransactionBody};
use kiroa_reference::Reference;
use kiroa_types::{AccessSets, Block, Runtime};
use kiroa_workload::{Workload, WorkloadConfig, WorkloadKind};

fn create_workload(kind: WorkloadKind, account_count: u64, transaction_count: usize) -> Workload {
    let config = WorkloadConfig::new(kind, 7, account_count, transaction_count);
    Workload::new(WorkloadConfig {
        signer_count: account_count.min(20_000),
        ..config
    })
    .unwrap()
}

/// Executes `block_count` blocks and returns them with the share of each status.
fn execute_blocks(workload: &mut Workload, block_count: usize) -> (Vec<Block>, [f64; 12]) {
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
    match body.operation {
        Operation::Transfer(outputs) => outputs[0].recipient,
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
    use WorkloadKind::{Chain, Hub, Payouts, SingleSender, Sponsor, Sweeps, Uniform};
    for kind in [Uniform, Payouts, Sweeps, Chain, Sponsor, SingleSender, Hub] {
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
    let chain = generate(WorkloadKind::Chain);
    assert!(
        list_bodies(&chain)
            .windows(2)
            .all(|pair| get_recipient(&pair[0]) == *pair[1].sender)
    );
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
            shares.iter().all(|share| *share > 0.0) && shares[0] > 0.3,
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
