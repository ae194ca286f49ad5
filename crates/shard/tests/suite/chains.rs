//! Chains equal sequential execution after every block (P1), although their blocks prefetch below
//! their base (P2), and malformed messages give an error or a result, never a panic (P5).

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use kiroa_ledger::Ledger;
use kiroa_planner::{ChainPlanner, FINGERPRINT_BITS};
use kiroa_protocol::OutputPart;
use kiroa_reference::Reference;
use kiroa_shard::{ExecutionError, ExecutorInput, SerialExecutor};
use kiroa_types::{AccessSets, Block, Runtime};
use kiroa_workload::{Workload, WorkloadConfig, WorkloadKind};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    fuzzing::mutate_bytes,
    support::{
        pipeline::{Pipeline, check_contributions, execute_requests},
        toy::{self, CREDIT, READ, Toy, UPDATE},
    },
};

/// What a chain's blocks produced, in block order.
#[derive(Debug, Default, PartialEq, Eq)]
struct Trace {
    dependent_counts: Vec<u32>,
    requests: Vec<Vec<Bytes>>,
    replies: Vec<Vec<(u16, Bytes)>>,
    reply_counts: Vec<usize>,
    retained_counts: Vec<usize>,
}

/// A block with its read height and its number of slices.
type ChainBlock = (Block, u64, usize);

/// A chain in execution. A block executes when the next one no longer reads below it.
struct Chain {
    runtime: Arc<dyn Runtime>,
    /// The state after the last executed block.
    reference: Reference,
    /// Orders the inputs of the slices and of the serial executor.
    random: ChaCha8Rng,
    fingerprint_bits: u32,
    /// The probability with which a program, request or reply is mutated.
    mutation_rate: f64,
    /// The probability with which a slice has a template, which may be one of another height.
    template_rate: f64,
    planner: ChainPlanner,
    serial_executor: SerialExecutor,
    unsealed: VecDeque<(Block, u64, Pipeline)>,
    trace: Trace,
}

impl Chain {
    fn new(
        runtime: Arc<dyn Runtime>,
        reference: Reference,
        seed: u64,
        fingerprint_bits: u32,
    ) -> Self {
        Self {
            runtime,
            reference,
            random: ChaCha8Rng::seed_from_u64(seed),
            fingerprint_bits,
            mutation_rate: 0.0,
            template_rate: 0.0,
            planner: ChainPlanner::new(),
            serial_executor: SerialExecutor::new(),
            unsealed: VecDeque::new(),
            trace: Trace::default(),
        }
    }

    fn with_toy(seed: u64, fingerprint_bits: u32) -> Self {
        Self::new(
            Arc::new(Toy),
            toy::create_reference(),
            seed,
            fingerprint_bits,
        )
    }

    fn run_blocks(&mut self, blocks: &[ChainBlock]) -> Result<Trace, ExecutionError> {
        for (block, read_height, slice_count) in blocks {
            self.execute_through(*read_height)?;
            let mut pipeline = Pipeline::new(
                self.runtime.clone(),
                block,
                *slice_count,
                self.fingerprint_bits,
                true,
            );
            for slice in 0..*slice_count {
                if self.template_rate > 0.0 && self.random.random_bool(self.template_rate) {
                    let height =
                        [block.context().height, u64::MAX][self.random.random_range(0..4) / 3];
                    pipeline.preload_slice(block, slice, Some(height));
                }
                pipeline.run_slice(slice, &self.reference)?;
            }
            let height = block.context().height;
            self.planner
                .push_block(height, *read_height, &pipeline.summaries)
                .unwrap();
            self.unsealed
                .push_back((block.clone(), *read_height, pipeline));
        }
        self.execute_through(u64::MAX)?;
        assert_eq!(self.planner.plan_blocks(1), []);
        Ok(std::mem::take(&mut self.trace))
    }

    fn execute_through(&mut self, height: u64) -> Result<(), ExecutionError> {
        while let Some((block, read_height, mut pipeline)) =
            (self.unsealed).pop_front_if(|(block, ..)| block.context().height <= height)
        {
            let mut plan = self.planner.plan_blocks(1).remove(0);
            self.mutate_messages(plan.programs.iter_mut());
            pipeline.push_programs(&plan.programs);
            self.deliver_inputs(&mut pipeline)?;
            self.mutate_messages(pipeline.requests.iter_mut());
            let mut slices = Vec::from_iter(0..pipeline.requests.len());
            slices.shuffle(&mut self.random);
            // Later blocks of the chain have templates that the first one's executor could bind too.
            let pipelines = self.unsealed.iter().map(|it| &it.2).chain([&pipeline]);
            for template in pipelines.flat_map(|it| it.templates.iter().flatten()) {
                if self.random.random_bool(0.7) {
                    self.serial_executor.bind_template(template);
                }
            }
            let mut replies = execute_requests(
                &mut self.serial_executor,
                &*self.runtime,
                block.context(),
                read_height,
                (&pipeline.requests, &pipeline.templates),
                slices,
            )?;
            self.mutate_messages(replies.iter_mut().map(|(_, reply)| reply));
            let dependent_count = self.serial_executor.take_executed_count();
            self.trace.dependent_counts.push(dependent_count as u32);
            self.trace.replies.push(replies.clone());
            self.trace.reply_counts.push(replies.len());
            self.trace
                .retained_counts
                .push(self.serial_executor.count_changes());
            pipeline.push_replies(replies);
            self.deliver_inputs(&mut pipeline)?;
            if self.mutation_rate == 0.0 {
                let count_parts = |part| {
                    let contributions = pipeline.contributions.iter();
                    contributions.filter(|it| it.part == part).count()
                };
                let [whole_count, early_count, remainder_count] =
                    [OutputPart::Whole, OutputPart::Early, OutputPart::Remainder].map(count_parts);
                assert_eq!(whole_count + remainder_count, 4 * pipeline.executors.len());
                assert_eq!(early_count, remainder_count);
                let scenario = format!("{:?}, read height {read_height}", block.context());
                let contributions = &pipeline.contributions;
                check_contributions(
                    &*self.runtime,
                    &mut self.reference,
                    &block,
                    contributions,
                    &scenario,
                );
            }
            self.trace.requests.push(pipeline.requests);
        }
        Ok(())
    }

    fn mutate_messages<'a>(&mut self, messages: impl Iterator<Item = &'a mut Bytes>) {
        for message in messages {
            if self.random.random_bool(self.mutation_rate) {
                mutate_bytes(&mut self.random, message);
            }
        }
    }

    fn deliver_inputs(&mut self, pipeline: &mut Pipeline) -> Result<(), ExecutionError> {
        while !pipeline.inputs.is_empty() {
            let index = self.random.random_range(0..pipeline.inputs.len());
            let (slice, input) = pipeline.inputs.swap_remove(index);
            pipeline.executors[slice].push_input(input);
            pipeline.run_slice(slice, &self.reference)?;
        }
        Ok(())
    }
}

/// Gives `blocks` sliding, barrier or irregular read heights, and random slice counts.
fn draw_layout(random: &mut impl Rng, blocks: Vec<Block>) -> Vec<ChainBlock> {
    let (policy, depth) = (random.random_range(0..3), random.random_range(0..10));
    let (max_slice_count, mut read_height) = (1 << random.random_range(0..5), 0);
    let draw_block = |block: Block| {
        let base_height = block.context().height - 1;
        read_height = read_height.max(match policy {
            0 => base_height.saturating_sub(depth),
            1 => base_height - base_height % (depth + 1),
            _ => base_height.saturating_sub(random.random_range(0..=2 * depth)),
        });
        (block, read_height, random.random_range(1..=max_slice_count))
    };
    blocks.into_iter().map(draw_block).collect()
}

fn draw_toy_chain(seed: u64, block_count: u64) -> (Chain, Vec<ChainBlock>) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let max_transaction_count = 1 << random.random_range(1..7);
    let draw_block = |height| {
        let transaction_count = random.random_range(0..=max_transaction_count);
        toy::generate_block(&mut random, height, transaction_count)
    };
    let blocks = (1..=block_count).map(draw_block).collect();
    let chain = Chain::with_toy(seed, [1, 4, 6, 8, 30, 30][random.random_range(0..6)]);
    (chain, draw_layout(&mut random, blocks))
}

/// Runs one slice for each transaction of `blocks`, which prefetch at `read_heights`.
fn run_toy_blocks(blocks: &[&[&[u8]]], read_heights: &[u64]) -> Trace {
    let blocks = (1..)
        .zip(blocks)
        .zip(read_heights)
        .map(|((height, block), &read_height)| {
            let transactions: Vec<_> = block.iter().map(|bytes| bytes.to_vec()).collect();
            (
                toy::build_block(height, &transactions),
                read_height,
                block.len(),
            )
        });
    Chain::with_toy(0, FINGERPRINT_BITS)
        .run_blocks(&Vec::from_iter(blocks))
        .unwrap()
}

#[test]
fn random_chains_match_the_reference_with_and_without_collisions() {
    let (mut transaction_count, mut dependent_count) = (0, 0);
    for seed in 0..3000 {
        let (mut chain, blocks) = draw_toy_chain(seed, 16);
        dependent_count += chain
            .run_blocks(&blocks)
            .unwrap()
            .dependent_counts
            .iter()
            .sum::<u32>();
        transaction_count += blocks
            .iter()
            .map(|(block, ..)| block.transaction_count() as u32)
            .sum::<u32>();
    }
    assert!((transaction_count / 5..transaction_count * 4 / 5).contains(&dependent_count));
}

/// Asserts that short requests among those of the chains of `create_chain` change no reply.
fn compare_request_forms(
    create_chain: impl Fn() -> (Chain, Vec<ChainBlock>),
    template_rate: f64,
) -> bool {
    let [full, mixed] = [0.0, template_rate].map(|template_rate| {
        let (mut chain, blocks) = create_chain();
        chain.template_rate = template_rate;
        chain.run_blocks(&blocks).unwrap()
    });
    assert_eq!(mixed.replies, full.replies);
    mixed.requests != full.requests
}

#[test]
fn p4_short_requests_match_the_reference_and_have_the_replies_of_full_ones() {
    let has_short_request = |&seed: &u64| {
        compare_request_forms(|| draw_toy_chain(seed, 8), [1.0, 0.5][seed as usize % 2])
    };
    assert!((0..600).filter(has_short_request).count() > 590);
    for kind in WorkloadKind::ALL {
        let mut workload = Workload::new(WorkloadConfig::new(kind, 1, 5000, 120)).unwrap();
        let reference = Reference::new(Arc::new(Ledger), &**workload.genesis());
        let blocks = (0..6).map(|_| workload.generate_block().unwrap()).collect();
        let blocks = draw_layout(&mut ChaCha8Rng::seed_from_u64(kind as u64), blocks);
        let create_chain = || {
            let chain = Chain::new(Arc::new(Ledger), reference.clone(), 1, 30);
            (chain, blocks.clone())
        };
        // A slice that names the fee recipient declares again, and sends a full request.
        let has_short_request = compare_request_forms(create_chain, 0.8);
        assert!(
            has_short_request || kind == WorkloadKind::Adversarial,
            "{kind}"
        );
    }
}

/// Each of these 4,000 transactions has over 20 keys.
#[test]
fn template_with_more_than_65_536_keys_has_the_reply_of_a_full_request() {
    let config = WorkloadConfig::new(WorkloadKind::Outputs20, 1, 400_000, 4000);
    let mut workload = Workload::new(config).unwrap();
    let reference = Reference::new(Arc::new(Ledger), &**workload.genesis());
    let blocks = Vec::from_iter((0..2).map(|_| (workload.generate_block().unwrap(), 0, 1)));
    let (mut sets, block) = (AccessSets::default(), &blocks[1].0);
    let transactions = Vec::from_iter(block.iter_transactions());
    Ledger.declare_accesses(block.context(), &transactions, &mut sets);
    assert!(BTreeSet::from_iter(sets.accesses.iter().map(|it| it.key)).len() > 1 << 16);
    let create_chain = || {
        let chain = Chain::new(Arc::new(Ledger), reference.clone(), 1, 30);
        (chain, blocks.clone())
    };
    assert!(compare_request_forms(create_chain, 1.0));
}

#[test]
fn p5_mutated_short_requests_give_an_error_or_a_result() {
    let mut error_count = 0;
    for seed in 0..4000 {
        let (mut chain, blocks) = draw_toy_chain(seed, 4);
        (chain.mutation_rate, chain.template_rate) = (0.1, 1.0);
        let result = chain.run_blocks(&blocks);
        error_count += usize::from(matches!(result, Err(ExecutionError::MalformedRequest(_))));
    }
    assert!(error_count > 100, "{error_count}");
}

/// All chains have the same keys and the same seed, so a retained change would be found.
#[test]
fn p2_recycled_executor_retains_nothing_of_its_chain() {
    let mut executor = SerialExecutor::new();
    for seed in 0..200 {
        let (mut chain, blocks) = draw_toy_chain(seed, 6);
        chain.serial_executor = executor;
        let expected = draw_toy_chain(seed, 6).0.run_blocks(&blocks);
        assert_eq!(chain.run_blocks(&blocks), expected);
        executor = chain.serial_executor.recycle_memory().unwrap();
        assert_eq!(executor.count_changes(), 0);
    }
    let next_block = toy::build_block(7, &[]);
    assert!(executor.begin_block(next_block.context(), 5, 0).is_err());
}

#[test]
fn every_workload_matches_the_reference() {
    for kind in WorkloadKind::ALL {
        for (seed, account_count, fingerprint_bits) in [(1, 300, 30), (2, 5000, 30), (3, 5000, 13)]
        {
            let mut workload =
                Workload::new(WorkloadConfig::new(kind, seed, account_count, 120)).unwrap();
            let reference = Reference::new(Arc::new(Ledger), &**workload.genesis());
            let blocks = (0..12)
                .map(|_| workload.generate_block().unwrap())
                .collect();
            let blocks = draw_layout(
                &mut ChaCha8Rng::seed_from_u64(seed + 4 * kind as u64),
                blocks,
            );
            Chain::new(Arc::new(Ledger), reference, seed, fingerprint_bits)
                .run_blocks(&blocks)
                .unwrap();
        }
    }
}

/// A block of 12,000 transactions has more entries than the planner handles on one thread.
#[test]
fn blocks_that_are_planned_in_parallel_match_the_reference() {
    for kind in [WorkloadKind::Skewed, WorkloadKind::Sponsor] {
        let mut workload = Workload::new(WorkloadConfig::new(kind, 1, 100_000, 12_000)).unwrap();
        let reference = Reference::new(Arc::new(Ledger), &**workload.genesis());
        let generate_block = |index: u64| {
            let block = workload.generate_block().unwrap();
            (block, index.saturating_sub(2), 1 + index as usize)
        };
        let blocks: Vec<_> = (0..5).map(generate_block).collect();
        Chain::new(Arc::new(Ledger), reference, 1, 19)
            .run_blocks(&blocks)
            .unwrap();
    }
}

#[test]
fn messages_do_not_depend_on_the_order_of_inputs() {
    for seed in 0..50 {
        let [first, second] = [1, 2].map(|order_seed| {
            let (mut chain, blocks) = draw_toy_chain(seed, 8);
            chain.random = ChaCha8Rng::seed_from_u64(order_seed);
            chain.run_blocks(&blocks).unwrap()
        });
        assert_eq!(first, second);
    }
}

#[test]
fn shared_reads_and_shared_credits_need_a_reply_only_below_a_later_window() {
    let block: &[&[u8]] = &[&[READ, 0, CREDIT, 1], &[READ, 0, CREDIT, 1]];
    let trace = run_toy_blocks(&[block; 3], &[0; 3]);
    assert_eq!(
        (trace.dependent_counts, trace.reply_counts),
        (vec![0; 3], vec![1, 1, 0])
    );
}

#[test]
fn a_change_matters_only_to_blocks_that_read_below_it() {
    let (write, read): (&[&[u8]], &[&[u8]]) = (&[&[UPDATE, 0]], &[&[READ, 0]]);
    let trace = run_toy_blocks(&[write, read, read, read, read], &[0, 0, 0, 1, 3]);
    assert_eq!(trace.dependent_counts, [0, 1, 1, 0, 0]);
    assert_eq!(trace.retained_counts, [1, 2, 3, 2, 0]);
}

#[test]
fn credits_at_or_below_the_read_height_apply_once() {
    let (credit, read): (&[&[u8]], &[&[u8]]) = (&[&[CREDIT, 0]], &[&[READ, 0]]);
    let trace = run_toy_blocks(
        &[credit, read, credit, credit, credit, read],
        &[0, 0, 0, 0, 0, 3],
    );
    assert_eq!(trace.dependent_counts, [0, 1, 0, 0, 0, 1]);
    assert_eq!(trace.retained_counts, [1, 2, 2, 3, 4, 3]);
}

#[test]
fn blocks_that_do_not_continue_the_chain_are_refused() {
    let execute_block = |executor: &mut SerialExecutor, height, read_height| {
        executor.begin_block(toy::build_block(height, &[]).context(), read_height, 0)
    };
    // After blocks 5 to 7: a gap, a repeat, a read above the base, and a decreasing read height.
    for (height, read_height) in [(9, 6), (7, 5), (8, 8), (8, 4), (0, 0)] {
        let (mut planner, mut executor) = (ChainPlanner::new(), SerialExecutor::new());
        assert!(planner.push_block(5, 3, &[]).is_err());
        for (height, read_height) in [(5, 4), (6, 4), (7, 5)] {
            planner.push_block(height, read_height, &[]).unwrap();
            execute_block(&mut executor, height, read_height).unwrap();
        }
        assert!(planner.push_block(height, read_height, &[]).is_err());
        let error = ExecutionError::BrokenChain {
            height,
            read_height,
        };
        assert_eq!(
            execute_block(&mut executor, height, read_height),
            Err(error)
        );
        assert!(execute_block(&mut executor, 8, 7).is_err());
        // The exports of a sealed block are fixed, so no later block may read below it.
        assert_eq!(planner.plan_blocks(2).len(), 2);
        assert!(planner.push_block(8, 5, &[]).is_err());
        planner.push_block(8, 6, &[]).unwrap();
    }
}

#[test]
fn wrong_number_of_values_or_verdicts_is_refused() {
    let block = toy::build_block(1, &[vec![UPDATE, 0]]);
    for input in [
        ExecutorInput::Values(Vec::new()),
        ExecutorInput::Verdicts(Vec::new()),
    ] {
        let mut chain = Chain::with_toy(0, FINGERPRINT_BITS);
        let mut pipeline = Pipeline::new(Arc::new(Toy), &block, 1, FINGERPRINT_BITS, true);
        pipeline.executors[0].push_input(input);
        // The verdicts are used before the program arrives, and the values after it.
        let result = pipeline.run_slice(0, &chain.reference).and_then(|()| {
            chain.planner.push_block(1, 0, &pipeline.summaries).unwrap();
            chain.unsealed.push_back((block.clone(), 0, pipeline));
            chain.execute_through(1)
        });
        assert_eq!(result, Err(ExecutionError::WrongCount));
    }
}

#[test]
fn mutated_programs_requests_and_replies_reach_every_check_without_a_panic() {
    let mut error_counts = [0; 4];
    let mut workload =
        Workload::new(WorkloadConfig::new(WorkloadKind::Adversarial, 1, 50, 8)).unwrap();
    let reference = Reference::new(Arc::new(Ledger), &**workload.genesis());
    let ledger_blocks: Vec<_> = (0..4)
        .map(|_| (workload.generate_block().unwrap(), 0, 2))
        .collect();
    for seed in 0..6000 {
        let (mut chain, blocks) = match seed % 6 {
            0 => (
                Chain::new(Arc::new(Ledger), reference.clone(), seed, 30),
                ledger_blocks.clone(),
            ),
            _ => draw_toy_chain(seed, 4),
        };
        chain.mutation_rate = 0.1;
        match chain.run_blocks(&blocks) {
            Ok(_) => {}
            Err(ExecutionError::MalformedProgram(_)) => error_counts[0] += 1,
            Err(ExecutionError::StaleValue) => error_counts[1] += 1,
            Err(ExecutionError::MalformedRequest(_)) => error_counts[2] += 1,
            Err(ExecutionError::MalformedReply) => error_counts[3] += 1,
            Err(error) => panic!("no mutation of these messages causes {error:?}"),
        }
    }
    assert!(!error_counts.contains(&0), "{error_counts:?}");
}

#[test]
fn mutated_summary_is_refused_or_planned() {
    let (mut refused_count, reference) = (0, toy::create_reference());
    for seed in 0..9000 {
        let (mut random, mut planner) = (ChaCha8Rng::seed_from_u64(seed), ChainPlanner::new());
        let mut pipeline = Pipeline::new(
            Arc::new(Toy),
            &toy::generate_block(&mut random, 1, 20),
            2,
            5,
            true,
        );
        (0..2).for_each(|slice| pipeline.run_slice(slice, &reference).unwrap());
        planner.push_block(1, 0, &pipeline.summaries).unwrap();
        mutate_bytes(&mut random, &mut pipeline.summaries[1]);
        let result = planner.push_block(2, 0, &pipeline.summaries);
        refused_count += usize::from(result.as_ref().is_err_and(|error| error.slice == 1));
        assert_eq!(
            planner.plan_blocks(usize::MAX).len(),
            1 + usize::from(result.is_ok())
        );
    }
    assert!((500..8500).contains(&refused_count), "{refused_count}");
}
