//! Mutated summaries, programs and payloads give an error or a result, never a panic or an
//! endless loop (P5).

use std::sync::Arc;

use bytes::Bytes;
use kiroa_planner::{Program, plan_block};
use kiroa_shard::{ExecutionError, ExecutorInput};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::{
    pipeline::Pipeline,
    toy::{self, Toy},
};

const SLICE_COUNT: usize = 4;
const SLICE_TRANSACTIONS: usize = 10;

pub(crate) fn mutate_bytes(random: &mut impl Rng, bytes: &mut Bytes) {
    let mut mutated = bytes.to_vec();
    for _ in 0..random.random_range(1..3) {
        let index = random.random_range(0..=mutated.len());
        match (random.random_range(0..12), mutated.get_mut(index)) {
            (0, _) | (_, None) => mutated.insert(index, random.random()),
            (1, _) => mutated.truncate(index),
            (2..5, Some(byte)) => *byte ^= 1 << random.random_range(0..8),
            (5..7, Some(byte)) => *byte = u8::MAX,
            (_, Some(byte)) => *byte = random.random_range(0..5),
        }
    }
    *bytes = mutated.into();
}

/// Calls `check` for many seeds, with a pipeline whose slices are summarized.
fn visit_pipelines(mut check: impl FnMut(&mut ChaCha8Rng, Pipeline)) {
    let reference = toy::create_reference();
    for seed in 0..10_000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let block = toy::generate_block(&mut random, 1, SLICE_COUNT * SLICE_TRANSACTIONS);
        let mut pipeline = Pipeline::new(Arc::new(Toy), &block, SLICE_COUNT, 5, false);
        for slice in 0..SLICE_COUNT {
            pipeline.run_slice(slice, &reference).unwrap();
        }
        check(&mut random, pipeline);
    }
}

#[test]
fn mutated_summary_is_refused_or_gives_well_formed_programs() {
    let (mut refused_count, mut planned_count) = (0, 0);
    visit_pipelines(|random, mut pipeline| {
        let slice = random.random_range(0..SLICE_COUNT);
        mutate_bytes(random, &mut pipeline.summaries[slice]);
        match plan_block(&pipeline.summaries, random.random_range(0..4)) {
            Ok(plan) => {
                planned_count += 1;
                for (slice, program) in (0..).zip(&plan.programs) {
                    Program::parse(program, slice, SLICE_COUNT, SLICE_TRANSACTIONS).unwrap();
                }
            }
            Err(error) => {
                refused_count += 1;
                assert_eq!(usize::from(error.slice), slice);
            }
        }
    });
    assert!(refused_count > 1000 && planned_count > 1000);
}

#[test]
fn block_above_the_slice_or_transaction_limit_is_refused() {
    let encode_summary = |transaction_count| {
        let mut sets = kiroa_types::AccessSets::default();
        sets.ends.resize(transaction_count, 0);
        kiroa_planner::encode_summary(&sets, &[])
    };
    assert_eq!(
        plan_block(&vec![encode_summary(0); 257], 1)
            .unwrap_err()
            .slice,
        256
    );
    assert_eq!(
        plan_block(&vec![encode_summary(250_000); 3], 1)
            .unwrap_err()
            .slice,
        2
    );
}

#[test]
fn mutated_programs_and_payloads_reach_every_check_without_a_panic() {
    mutate_programs_and_payloads(false);
    mutate_programs_and_payloads(true);
}

fn mutate_programs_and_payloads(has_key_digests: bool) {
    let reference = toy::create_reference();
    let mut error_counts = [0; 4];
    visit_pipelines(|random, mut pipeline| {
        if !has_key_digests {
            pipeline.key_digests.fill(None);
        }
        let plan = plan_block(&pipeline.summaries, random.random_range(1..4)).unwrap();
        pipeline.push_programs(&plan.programs);
        while !pipeline.inputs.is_empty() {
            let (slice, mut input) = pipeline.inputs.remove(0);
            if let ExecutorInput::Program(bytes) | ExecutorInput::Dependency { payload: bytes, .. } =
                &mut input
                && random.random_bool(0.15)
            {
                mutate_bytes(random, bytes);
            }
            pipeline.executors[slice].push_input(input);
            match pipeline.run_slice(slice, &reference) {
                Ok(()) => {}
                Err(ExecutionError::MalformedProgram(_)) => error_counts[0] += 1,
                Err(ExecutionError::InconsistentProgram) => error_counts[1] += 1,
                Err(ExecutionError::MalformedMessage(_)) => error_counts[2] += 1,
                Err(ExecutionError::InvalidTransfer(_)) => error_counts[3] += 1,
                Err(ExecutionError::OtherKeys(_)) if has_key_digests => {}
                Err(error) => panic!("no mutation of these inputs causes {error:?}"),
            }
            assert!(!pipeline.executors[slice].is_runnable());
        }
    });
    assert!(!error_counts.contains(&0), "{error_counts:?}");
}
