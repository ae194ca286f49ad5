//! Planned execution equals sequential execution (P1), within the hop bound.

use std::{fs::File, path::Path, sync::Arc};

use kiroa_ledger::{Genesis, Ledger};
use kiroa_planner::{ChainPlanner, FINGERPRINT_BITS, Plan, RELOCATION_ROUND, plan_block};
use kiroa_reference::Reference;
use kiroa_shard::{ExecutionError, ExecutorInput};
use kiroa_types::{AccessSets, Block, BlockContext, BlockReader, Runtime, TransactionState};
use kiroa_workload::{Workload, WorkloadConfig, WorkloadKind};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::{
    pipeline::{Pipeline, check_contributions},
    toy::{self, CREDIT, READ, Toy, UPDATE},
};

#[derive(Clone, Copy, Debug)]
struct Scenario {
    seed: u64,
    slice_count: usize,
    max_hops: u8,
    fingerprint_bits: u32,
}

impl Scenario {
    fn with_slices(slice_count: usize, max_hops: u8) -> Self {
        Self {
            seed: 0,
            slice_count,
            max_hops,
            fingerprint_bits: FINGERPRINT_BITS,
        }
    }

    /// Executes `block` with inputs in random order, and compares it with `reference`.
    fn check_block(
        self,
        runtime: Arc<dyn Runtime>,
        reference: &mut Reference,
        block: &Block,
    ) -> Plan {
        let mut random = ChaCha8Rng::seed_from_u64(self.seed);
        let mut pipeline = Pipeline::new(
            runtime.clone(),
            block,
            self.slice_count,
            self.fingerprint_bits,
            false,
        );
        for slice in 0..self.slice_count {
            pipeline.run_slice(slice, reference).unwrap();
        }
        let plan = plan_block(&pipeline.summaries, self.max_hops).unwrap();
        assert!(plan.hop_count <= self.max_hops, "{self:?}");
        assert!(usize::from(plan.hop_count) < self.slice_count, "{self:?}");
        pipeline.push_programs(&plan.programs);
        while !pipeline.inputs.is_empty() {
            let index = random.random_range(0..pipeline.inputs.len());
            let (slice, input) = pipeline.inputs.swap_remove(index);
            if let ExecutorInput::Dependency { source, .. } = &input {
                assert!(source.round < plan.hop_count || source.round == RELOCATION_ROUND);
            }
            pipeline.executors[slice].push_input(input);
            pipeline.run_slice(slice, reference).unwrap();
        }
        assert_eq!(
            pipeline.contributions.len(),
            self.slice_count * 4,
            "{self:?}"
        );
        check_contributions(
            &*runtime,
            reference,
            block,
            &pipeline.contributions,
            &format!("{self:?}"),
        );
        plan
    }

    fn check_transactions(self, transactions: &[Vec<u8>]) -> Plan {
        let block = toy::build_block(1, transactions);
        self.check_block(Arc::new(Toy), &mut toy::create_reference(), &block)
    }
}

#[test]
fn random_blocks_match_the_reference_with_and_without_collisions() {
    let (mut relocating_count, mut multiple_hop_count) = (0, 0);
    let genesis = toy::create_reference();
    for seed in 0..6000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let scenario = Scenario {
            seed,
            slice_count: random.random_range(1..=17),
            max_hops: [1, 1, 2, 3, 5, 255][random.random_range(0..6)],
            fingerprint_bits: [1, 3, 6, 8, 30, 30][random.random_range(0..6)],
        };
        let transaction_count = random.random_range(0..200);
        let block = toy::generate_block(&mut random, 1, transaction_count);
        let plan = scenario.check_block(Arc::new(Toy), &mut genesis.clone(), &block);
        relocating_count += usize::from(plan.relocated_count > 0);
        multiple_hop_count += usize::from(plan.hop_count > 2);
    }
    assert!(relocating_count > 1000 && multiple_hop_count > 1000);
}

/// The planner filters a block of more than 131,072 summary entries in two stages.
#[test]
fn large_blocks_match_the_reference() {
    for kind in [
        WorkloadKind::Uniform,
        WorkloadKind::Skewed,
        WorkloadKind::Adversarial,
    ] {
        let mut workload = Workload::new(WorkloadConfig::new(kind, 1, 100_000, 40_000)).unwrap();
        let mut reference = Reference::new(Arc::new(Ledger), &**workload.genesis());
        let block = workload.generate_block().unwrap();
        Scenario::with_slices(16, 1).check_block(Arc::new(Ledger), &mut reference, &block);
    }
}

#[test]
fn vectors_match_the_reference_for_every_strategy() {
    for name in ["tiny", "dense"] {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testdata/vectors");
        let genesis = Genesis::load(directory.join(name).join("genesis.json")).unwrap();
        let genesis = Reference::new(Arc::new(Ledger), &genesis);
        let file = File::open(directory.join(name).join("blocks.bin")).unwrap();
        let blocks: Vec<_> = BlockReader::new(file)
            .unwrap()
            .map(Result::unwrap)
            .collect();
        for (slice_count, max_hops, fingerprint_bits) in [
            (1, 1, 30),
            (5, 1, 30),
            (5, 2, 7),
            (16, 1, 9),
            (16, 3, 30),
            (16, 255, 30),
        ] {
            let scenario = Scenario {
                fingerprint_bits,
                ..Scenario::with_slices(slice_count, max_hops)
            };
            let mut reference = genesis.clone();
            for block in &blocks {
                scenario.check_block(Arc::new(Ledger), &mut reference, block);
            }
        }
    }
}

#[test]
fn chain_through_256_slices_stays_within_max_hops() {
    let chain = vec![vec![UPDATE, 0]; 512];
    for (max_hops, hop_count, relocated_count) in [(1, 1, 508), (4, 4, 502), (255, 254, 2)] {
        let plan = Scenario::with_slices(256, max_hops).check_transactions(&chain);
        assert_eq!(
            (plan.hop_count, plan.relocated_count),
            (hop_count, relocated_count)
        );
    }
}

#[test]
fn shared_reads_and_shared_credits_need_no_hop() {
    let transactions: Vec<_> = (2..=255)
        .map(|key| vec![READ, 0, CREDIT, 1, UPDATE, key])
        .collect();
    let plan = Scenario::with_slices(16, 1).check_transactions(&transactions);
    assert_eq!((plan.hop_count, plan.relocated_count), (0, 0));
}

#[test]
fn write_after_reads_of_the_base_value_needs_no_hop() {
    let mut transactions = vec![vec![READ, 0]; 63];
    transactions.push(vec![UPDATE, 0]);
    let plan = Scenario::with_slices(16, 255).check_transactions(&transactions);
    assert_eq!(plan.hop_count, 0);
}

#[test]
fn fee_recipient_as_the_last_sender_collects_all_credits_in_one_hop() {
    let mut transactions: Vec<_> = (1..=255).map(|key| vec![CREDIT, 0, UPDATE, key]).collect();
    transactions.push(vec![CREDIT, 0, UPDATE, 0]);
    let plan = Scenario::with_slices(16, 255).check_transactions(&transactions);
    assert_eq!((plan.hop_count, plan.relocated_count), (1, 0));
}

#[test]
fn components_leave_an_overloaded_slice() {
    // Slice 0 writes 8 keys, and each becomes a component of 500 transactions in slice 3.
    let mut transactions = vec![Vec::new(); 12_000];
    transactions[0] = (0..8).flat_map(|key| [UPDATE, key]).collect();
    transactions.extend((0..4000).map(|index| vec![UPDATE, (index % 8) as u8]));
    let plan = Scenario::with_slices(4, 1).check_transactions(&transactions);
    assert_eq!(plan.relocated_count, 1500);
}

/// [`Toy`], but each transaction declares its keys in reverse order. Every count stays the same.
struct ReversedToy;

impl Runtime for ReversedToy {
    fn name(&self) -> &str {
        Toy.name()
    }

    fn declare_accesses(
        &self,
        block: &BlockContext,
        transactions: &[&[u8]],
        sets: &mut AccessSets,
    ) {
        Toy.declare_accesses(block, transactions, sets);
        for index in 0..transactions.len() {
            let range = sets.get_range(index);
            sets.accesses[range].reverse();
        }
    }

    fn verify_transactions(&self, transactions: &[&[u8]]) -> Vec<bool> {
        Toy.verify_transactions(transactions)
    }

    fn execute_transaction(
        &self,
        block: &BlockContext,
        transaction: &[u8],
        is_verified: bool,
        state: &mut TransactionState<'_>,
    ) -> u8 {
        Toy.execute_transaction(block, transaction, is_verified, state)
    }

    fn get_compact_form(&self) -> Option<&dyn kiroa_types::CompactRuntime> {
        Some(&Toy)
    }
}

/// Returns three slices of conflicting transactions on `runtime`, after their summaries.
fn summarize_conflicts(runtime: Arc<dyn Runtime>, is_chained: bool) -> Pipeline {
    let block = toy::build_block(1, &vec![vec![UPDATE, 0, UPDATE, 2]; 6]);
    let mut pipeline = Pipeline::new(runtime, &block, 3, FINGERPRINT_BITS, is_chained);
    for slice in 0..3 {
        pipeline.run_slice(slice, &toy::create_reference()).unwrap();
    }
    pipeline
}

/// Delivers every input of `pipeline`, up to the first error.
fn deliver_inputs(pipeline: &mut Pipeline) -> Result<(), ExecutionError> {
    while let Some((slice, input)) = pipeline.inputs.pop() {
        pipeline.executors[slice].push_input(input);
        pipeline.run_slice(slice, &toy::create_reference())?;
    }
    Ok(())
}

#[test]
fn p2_backup_that_declares_other_keys_refuses_the_program() {
    for is_chained in [false, true] {
        let mut pipeline = summarize_conflicts(Arc::new(Toy), is_chained);
        let plan = match is_chained {
            true => {
                let mut planner = ChainPlanner::new();
                planner.push_block(1, 0, &pipeline.summaries).unwrap();
                planner.plan_blocks(1).remove(0)
            }
            false => plan_block(&pipeline.summaries, 1).unwrap(),
        };
        pipeline.push_programs(&plan.programs);
        pipeline.executors = summarize_conflicts(Arc::new(ReversedToy), is_chained).executors;
        assert_eq!(
            deliver_inputs(&mut pipeline),
            Err(ExecutionError::OtherKeys(2))
        );
    }
}

#[test]
fn p2_slice_that_declares_other_keys_refuses_a_relocation() {
    let mut pipeline = summarize_conflicts(Arc::new(Toy), false);
    let mut other = summarize_conflicts(Arc::new(ReversedToy), false);
    std::mem::swap(&mut pipeline.executors[1], &mut other.executors[1]);
    pipeline.summaries[1] = other.summaries[1].clone();
    pipeline.key_digests[1] = other.key_digests[1];
    let plan = plan_block(&pipeline.summaries, 1).unwrap();
    assert!(plan.relocated_count > 0);
    pipeline.push_programs(&plan.programs);
    let result = deliver_inputs(&mut pipeline);
    assert!(
        matches!(result, Err(ExecutionError::OtherKeys(_))),
        "{result:?}"
    );
}
