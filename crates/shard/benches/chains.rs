//! Measures the bytes and the CPU time of each part of a chain with sliding lookback.
//!
//! Usage: `cargo bench -p kiroa-shard --bench chains -- [ACCOUNTS [DEPTH SLICES TRANSACTIONS [WORKLOAD...]]]`.
//! Figures are means over the blocks with a full window. The planner and the serial executor are
//! timed in separate passes, as they have a machine's caches to themselves. Every block is checked
//! against the reference. Only the planner uses several threads, up to `RAYON_NUM_THREADS`.

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/suite/support/pipeline.rs"]
mod pipeline;

use std::{
    collections::VecDeque,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use kiroa_ledger::Ledger;
use kiroa_planner::{ChainPlanner, FINGERPRINT_BITS};
use kiroa_reference::Reference;
use kiroa_shard::{ExecutorInput, SerialExecutor};
use kiroa_types::Block;
use kiroa_workload::{Workload, WorkloadConfig, WorkloadKind};
use pipeline::{Pipeline, check_contributions, execute_requests};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The measured blocks have at least this many transactions in all.
const MEASURED_TRANSACTIONS: usize = 240_000;
const PASS_COUNT: usize = 7;

/// What one block cost.
#[derive(Default)]
struct Costs {
    summaries: Vec<Bytes>,
    requests: Vec<Bytes>,
    dependent_count: usize,
    reply_bytes: usize,
    output_bytes: usize,
    /// The time of the slices' steps: declare, link, execute and output.
    step_times: [Duration; 4],
}

/// Delivers the inputs that satisfy `is_selected`, and returns the time that the slices ran.
fn run_slices(
    pipeline: &mut Pipeline,
    reference: &Reference,
    is_selected: impl Fn(&ExecutorInput) -> bool,
) -> Duration {
    for (slice, input) in pipeline
        .inputs
        .extract_if(.., |(_, input)| is_selected(input))
    {
        pipeline.executors[slice].push_input(input);
    }
    let mut elapsed = Duration::ZERO;
    for slice in 0..pipeline.executors.len() {
        while pipeline.executors[slice].is_runnable() {
            let start = Instant::now();
            let progress = pipeline.executors[slice].run_steps().unwrap();
            elapsed += start.elapsed();
            pipeline.route_progress(slice, progress, reference);
        }
    }
    elapsed
}

/// Returns the read height of the block with `index`.
fn get_read_height(index: usize, depth: usize) -> u64 {
    index.saturating_sub(depth) as u64
}

fn run_chain(
    mut reference: Reference,
    blocks: &[Block],
    depth: usize,
    slice_count: usize,
) -> Vec<Costs> {
    let (mut planner, mut serial_executor) = (ChainPlanner::new(), SerialExecutor::new());
    let (mut unsealed, mut all_costs) = (VecDeque::new(), Vec::new());
    for (index, block) in blocks.iter().enumerate() {
        let mut pipeline =
            Pipeline::new(Arc::new(Ledger), block, slice_count, FINGERPRINT_BITS, true);
        let declare_time = run_slices(&mut pipeline, &reference, |_| false);
        let read_height = get_read_height(index, depth);
        (planner.push_block(block.context().height, read_height, &pipeline.summaries)).unwrap();
        unsealed.push_back((block, read_height, pipeline, declare_time));
        if unsealed.len() <= depth {
            continue;
        }
        let (block, read_height, mut pipeline, declare_time) = unsealed.pop_front().unwrap();
        let plan = planner.plan_blocks(1).remove(0);
        pipeline.push_programs(&plan.programs);
        let is_program = |input: &ExecutorInput| matches!(input, ExecutorInput::Program(_));
        let link_time = run_slices(&mut pipeline, &reference, is_program);
        let execute_time = run_slices(&mut pipeline, &reference, |_| true);
        let replies = execute_requests(
            &mut serial_executor,
            &Ledger,
            block.context(),
            read_height,
            (&pipeline.requests, &[]),
            0..slice_count,
        );
        let replies = replies.unwrap();
        let reply_bytes = replies.iter().map(|(_, reply)| reply.len()).sum();
        pipeline.push_replies(replies);
        let output_time = run_slices(&mut pipeline, &reference, |_| true);
        let outputs = &pipeline.contributions;
        check_contributions(&Ledger, &mut reference, block, outputs, "chain");
        all_costs.push(Costs {
            output_bytes: outputs
                .iter()
                .map(|output| output.updates.as_bytes().len())
                .sum(),
            summaries: pipeline.summaries,
            requests: pipeline.requests,
            dependent_count: serial_executor.take_executed_count() as usize,
            reply_bytes,
            step_times: [declare_time, link_time, execute_time, output_time],
        });
    }
    all_costs
}

/// Passes each block's index to the result of `create_step`, and returns the least time that the
/// measured blocks took in one pass.
fn measure_passes<Step: FnMut(usize)>(
    measured: Range<usize>,
    create_step: impl Fn() -> Step,
) -> Duration {
    let measure_pass = |_| {
        let mut step = create_step();
        (0..measured.start).for_each(&mut step);
        let start = Instant::now();
        measured.clone().for_each(&mut step);
        start.elapsed()
    };
    (0..PASS_COUNT).map(measure_pass).min().unwrap()
}

/// Returns the share of the serial executor's time that follows the request of slice 0, if that
/// arrives last in every block.
fn measure_ordered_share(blocks: &[Block], costs: &[Costs], depth: usize) -> f64 {
    let (mut executor, mut times) = (SerialExecutor::new(), [Duration::ZERO; 2]);
    for (index, (block, Costs { requests, .. })) in blocks.iter().zip(costs).enumerate() {
        let (read_height, slice_count) = (get_read_height(index, depth), requests.len() as u16);
        executor
            .begin_block(block.context(), read_height, slice_count)
            .unwrap();
        for slice in (0..slice_count).rev() {
            let (start, request) = (Instant::now(), &requests[usize::from(slice)]);
            executor.add_request(&Ledger, slice, request, None).unwrap();
            times[usize::from(slice == 0)] += start.elapsed();
        }
    }
    times[1].div_duration_f64(times[0] + times[1])
}

fn print_row(label: &str, blocks: &[Block], costs: &[Costs], depth: usize) {
    let plan_time = measure_passes(depth..costs.len(), || {
        let mut planner = ChainPlanner::new();
        move |index| {
            let (height, summaries) = (index as u64 + 1, &costs[index].summaries);
            (planner.push_block(height, get_read_height(index, depth), summaries)).unwrap();
            std::hint::black_box(planner.plan_blocks((index >= depth).into()));
        }
    });
    let serial_time = measure_passes(depth..costs.len(), || {
        let mut executor = SerialExecutor::new();
        move |index| {
            let (block, read_height) = (blocks[index].context(), get_read_height(index, depth));
            let requests = &costs[index].requests;
            execute_requests(
                &mut executor,
                &Ledger,
                block,
                read_height,
                (requests, &[]),
                0..requests.len(),
            )
            .unwrap();
        }
    });
    let (block_count, block_size) = (costs.len() - depth, blocks[0].transaction_count());
    let transaction_count = (block_count * block_size) as f64;
    let compute_mean = |get_cost: &dyn Fn(&Costs) -> usize| {
        costs[depth..].iter().map(get_cost).sum::<usize>() as f64 / transaction_count
    };
    let steps = [0, 1, 2, 3].map(|step| {
        format!(
            "{:.0}",
            compute_mean(&|costs| costs.step_times[step].as_nanos() as usize)
        )
    });
    println!(
        "| {label} | {:.0}% | {:.2} | {:.0} | {:.0}% | {:.1} | {:.1} | {:.0} | {} | {:.1} |",
        100.0 * compute_mean(&|costs| costs.dependent_count),
        plan_time.as_secs_f64() * 1e3 / block_count as f64,
        serial_time.as_nanos() as f64 / transaction_count,
        100.0 * measure_ordered_share(blocks, costs, depth),
        compute_mean(&|costs| costs.requests.iter().map(Bytes::len).sum()),
        compute_mean(&|costs| costs.reply_bytes),
        compute_mean(&|costs| costs.output_bytes),
        steps.join(", "),
        compute_mean(&|costs| costs.summaries.iter().map(Bytes::len).sum()),
    );
}

fn main() {
    // As in the `kiroa` binary: mimalloc's `no_thp` feature disables huge pages for the windows too.
    rustix::thread::disable_transparent_huge_pages(false).ok();
    let mut arguments = std::env::args()
        .skip(1)
        .filter(|argument| argument != "--bench");
    let mut parse_number = || arguments.next().map(|text| text.parse::<usize>().unwrap());
    let account_count = parse_number().unwrap_or(10_000_000) as u64;
    let layouts = match (parse_number(), parse_number()) {
        (Some(depth), Some(slice_count)) => vec![(depth, slice_count)],
        _ => vec![(0, 16), (16, 4), (16, 16), (32, 64)],
    };
    let block_size = parse_number().unwrap_or(20_000);
    let measured_count = MEASURED_TRANSACTIONS.div_ceil(block_size).max(2);
    let names: Vec<_> = arguments.collect();
    println!(
        "| workload | depth | slices | dependent | plan ms | serial ns/tx | in order | request B/tx | reply B/tx \
         | output B/tx | declare, link, execute, output ns/tx | summary B/tx |\n{}|",
        "|---".repeat(12)
    );
    let mut genesis = None;
    for kind in WorkloadKind::ALL {
        if !names.is_empty() && !names.iter().any(|name| name == kind.as_str()) {
            continue;
        }
        let mut workload =
            Workload::new(WorkloadConfig::new(kind, 1, account_count, block_size)).unwrap();
        let genesis =
            genesis.get_or_insert_with(|| Reference::new(Arc::new(Ledger), &**workload.genesis()));
        let mut blocks = Vec::new();
        for &(depth, slice_count) in &layouts {
            blocks.resize_with(2 * depth + measured_count, || {
                workload.generate_block().unwrap()
            });
            let costs = run_chain(genesis.clone(), &blocks, depth, slice_count);
            print_row(
                &format!("{kind} | {depth} | {slice_count}"),
                &blocks,
                &costs,
                depth,
            );
        }
    }
}
