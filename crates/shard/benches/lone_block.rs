//! Measures each step of one preloaded block from its programs to its outputs, with full and with
//! short requests.
//!
//! Usage: `cargo bench -p kiroa-shard --bench lone_block -- [ACCOUNTS SLICES TRANSACTIONS [WORKLOAD...]]`.
//! Times are medians in ms: of one slice, or of the whole block for the serial executor. The caches
//! are flushed before the first step of each, because a shard has verified signatures since it last
//! touched that data. Both forms must give the same outputs.

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/suite/support/pipeline.rs"]
mod pipeline;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use kiroa_ledger::Ledger;
use kiroa_planner::{ChainPlanner, FINGERPRINT_BITS};
use kiroa_protocol::Contribution;
use kiroa_reference::Reference;
use kiroa_shard::{ExecutorInput, SerialExecutor};
use kiroa_types::{Block, Runtime};
use kiroa_workload::{Workload, WorkloadConfig, WorkloadKind};
use pipeline::Pipeline;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PASS_COUNT: usize = 7;
/// More than a processor's last-level cache.
const FLUSH_BYTES: usize = 96 << 20;

/// The samples of each step, in the order of the table.
#[derive(Default)]
struct Samples {
    records: Vec<Duration>,
    request: Vec<Duration>,
    early_output: Vec<Duration>,
    binding: Vec<Duration>,
    ordered: Vec<Duration>,
    output: Vec<Duration>,
    request_bytes: usize,
    reply_bytes: usize,
}

struct Bench {
    block: Block,
    reference: Reference,
    slice_count: usize,
    verdicts: Vec<bool>,
    serial_executor: SerialExecutor,
    flush_buffer: Vec<u8>,
}

impl Bench {
    fn flush_caches(&mut self) {
        let lines = self.flush_buffer.iter_mut().step_by(64);
        lines.for_each(|byte| *byte = byte.wrapping_add(1));
    }

    /// Delivers the inputs of `slice` that satisfy `is_selected`, and times its next job.
    fn run_job(
        &self,
        pipeline: &mut Pipeline,
        slice: usize,
        is_selected: fn(&ExecutorInput) -> bool,
    ) -> Duration {
        let is_due = |(to, input): &mut (usize, ExecutorInput)| *to == slice && is_selected(input);
        for (_, input) in pipeline.inputs.extract_if(.., is_due) {
            pipeline.executors[slice].push_input(input);
        }
        let start = Instant::now();
        let progress = pipeline.executors[slice].run_steps().unwrap();
        let elapsed = start.elapsed();
        pipeline.route_progress(slice, progress, &self.reference);
        elapsed
    }

    /// Slice 0 arrives last, so all others are only bound before it.
    fn run_serial_executor(&mut self, pipeline: &mut Pipeline, samples: &mut Samples) {
        let mut executor = std::mem::take(&mut self.serial_executor);
        (pipeline.templates.iter().flatten()).for_each(|it| executor.bind_template(it));
        self.flush_caches();
        let (start, mut replies) = (Instant::now(), Vec::new());
        (executor.begin_block(self.block.context(), 0, self.slice_count as u16)).unwrap();
        let mut binding_time = Duration::ZERO;
        for slice in (0..self.slice_count).rev() {
            binding_time = start.elapsed();
            let (request, template) = (&pipeline.requests[slice], &pipeline.templates[slice]);
            let result = executor.add_request(&Ledger, slice as u16, request, template.as_ref());
            replies = result.unwrap();
        }
        samples.ordered.push(start.elapsed() - binding_time);
        samples.binding.push(binding_time);
        samples.request_bytes = pipeline.requests.iter().map(Bytes::len).sum();
        samples.reply_bytes = replies.iter().map(|(_, reply)| reply.len()).sum();
        pipeline.push_replies(replies);
        self.serial_executor = executor.recycle_memory().unwrap_or_default();
    }

    fn run_pass(&mut self, is_short: bool, samples: &mut Samples) -> Vec<Contribution> {
        let slices = 0..self.slice_count;
        let mut pipeline = Pipeline::with_verdicts(
            Arc::new(Ledger),
            &self.block,
            (slices.end, FINGERPRINT_BITS, true),
            &self.verdicts,
        );
        for slice in slices.clone() {
            pipeline.preload_slice(&self.block, slice, is_short.then_some(1));
            self.run_job(&mut pipeline, slice, |_| false);
        }
        let mut planner = ChainPlanner::new();
        planner.push_block(1, 0, &pipeline.summaries).unwrap();
        pipeline.push_programs(&planner.plan_blocks(1)[0].programs);
        for slice in slices.clone() {
            self.flush_caches();
            let is_early = |input: &ExecutorInput| !matches!(input, ExecutorInput::Program(_));
            (samples.records).push(self.run_job(&mut pipeline, slice, is_early));
            (samples.request).push(self.run_job(&mut pipeline, slice, |_| true));
            (samples.early_output).push(self.run_job(&mut pipeline, slice, |_| true));
        }
        self.run_serial_executor(&mut pipeline, samples);
        for slice in slices {
            (samples.output).push(self.run_job(&mut pipeline, slice, |_| true));
        }
        pipeline.contributions
    }
}

fn format_median(mut times: Vec<Duration>) -> String {
    times.sort();
    format!("{:.2}", times[times.len() / 2].as_secs_f64() * 1e3)
}

fn main() {
    // As in the `kiroa` binary.
    rustix::thread::disable_transparent_huge_pages(false).ok();
    let mut arguments = std::env::args().skip(1).filter(|it| it != "--bench");
    let [account_count, slice_count, block_size] = [2_000_000, 16, 300_000]
        .map(|default| arguments.next().map_or(default, |it| it.parse().unwrap()));
    let mut names: Vec<_> = arguments.collect();
    names.extend(names.is_empty().then(|| "skewed".to_owned()));
    println!(
        "| workload | requests | request KB | reply KB | before the program | to the request \
         | early output | binding | in order | output |\n{}|",
        "|---".repeat(10)
    );
    for kind in WorkloadKind::ALL {
        if !names.iter().any(|name| name == kind.as_str()) {
            continue;
        }
        let config = WorkloadConfig::new(kind, 1, account_count as u64, block_size);
        let mut workload = Workload::new(config).unwrap();
        let block = workload.generate_block().unwrap();
        let mut bench = Bench {
            verdicts: Ledger.verify_transactions(&Vec::from_iter(block.iter_transactions())),
            reference: Reference::new(Arc::new(Ledger), &**workload.genesis()),
            block,
            slice_count,
            serial_executor: SerialExecutor::new(),
            flush_buffer: vec![0; FLUSH_BYTES],
        };
        let (mut full, mut short) = (Samples::default(), Samples::default());
        for _ in 0..PASS_COUNT {
            assert!(bench.run_pass(false, &mut full) == bench.run_pass(true, &mut short));
        }
        for (label, it) in [("full", full), ("short", short)] {
            let steps = [
                it.records,
                it.request,
                it.early_output,
                it.binding,
                it.ordered,
                it.output,
            ];
            println!(
                "| {kind} | {label} | {} | {} | {} |",
                it.request_bytes / 1000,
                it.reply_bytes / 1000,
                steps.map(format_median).join(" | ")
            );
        }
    }
}
