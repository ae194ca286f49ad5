//! Compares planner strategies on one thread, with measured steps and a modelled network.
//!
//! Usage: `cargo bench -p kiroa-shard --bench strategies -- [TRANSACTIONS [WORKLOAD...]]`.
//! The *serial path* runs from the arrival of base values to the last output. Each figure is the
//! best of several runs, and the outputs of one run are checked against the reference.

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/suite/support/pipeline.rs"]
mod pipeline;

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use kiroa_ledger::Ledger;
use kiroa_planner::{ChainPlanner, FINGERPRINT_BITS, plan_block};
use kiroa_reference::Reference;
use kiroa_shard::{ExecutorInput, SERIAL_SLICE, SerialExecutor};
use kiroa_types::Block;
use kiroa_workload::{Workload, WorkloadConfig, WorkloadKind};
use pipeline::{Pipeline, check_contributions};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SLICE_COUNT: usize = 16;
const RUN_COUNT: usize = 5;
/// One-way latency, and nanoseconds for each byte that a slice receives (2 Gbit/s).
const NETWORKS: [(Duration, u32); 2] = [
    (Duration::from_micros(50), 0),
    (Duration::from_micros(500), 4),
];

/// A pipeline in virtual time, in which each slice has one core, and so has the serial executor.
struct TimedPipeline<'a> {
    pipeline: Pipeline,
    reference: &'a Reference,
    block: &'a Block,
    processor_time: Duration,
    message_count: usize,
    message_bytes: usize,
}

impl TimedPipeline<'_> {
    /// Delivers `inputs` at time zero and returns the time at which all slices are idle.
    fn run_phase(
        &mut self,
        inputs: Vec<(usize, ExecutorInput)>,
        (latency, byte_nanoseconds): (Duration, u32),
    ) -> Duration {
        // A completion is an event without an input. The second key part keeps events distinct.
        let mut events: BTreeMap<_, _> = (inputs.into_iter().enumerate())
            .map(|(index, (slice, input))| ((Duration::ZERO, index), (slice, Some(input))))
            .collect();
        let (mut sequences, mut end) = (events.len().., Duration::ZERO);
        let [mut idle_times, mut link_times] = [[Duration::ZERO; SLICE_COUNT + 1]; 2];
        let mut request_count = 0;
        let get_transfer_time =
            |bytes: &[u8]| Duration::from_nanos(bytes.len() as u64) * byte_nanoseconds;
        while let Some(((now, _), (slice, input))) = events.pop_first() {
            end = now;
            let executor = &mut self.pipeline.executors[slice];
            input
                .into_iter()
                .for_each(|input| executor.push_input(input));
            if now < idle_times[slice] || !executor.is_runnable() {
                continue;
            }
            let start = Instant::now();
            let mut progress = executor.run_steps().unwrap();
            let elapsed = start.elapsed();
            self.processor_time += elapsed;
            idle_times[slice] = now + elapsed;
            events.insert((now + elapsed, sequences.next().unwrap()), (slice, None));
            for message in std::mem::take(&mut progress.messages) {
                self.message_count += 1;
                self.message_bytes += message.payload.len();
                let link_time = &mut link_times[usize::from(message.destination).min(SLICE_COUNT)];
                *link_time =
                    (now + elapsed + latency).max(*link_time) + get_transfer_time(&message.payload);
                if message.destination == SERIAL_SLICE {
                    self.pipeline.requests[slice] = message.payload;
                    request_count += 1;
                    continue;
                }
                let (destination, input) = pipeline::convert_message(slice, message);
                events.insert(
                    (*link_time, sequences.next().unwrap()),
                    (destination, Some(input)),
                );
            }
            self.pipeline
                .route_progress(slice, progress, self.reference);
            if request_count == SLICE_COUNT {
                request_count = 0;
                let (start, block) = (Instant::now(), self.block.context());
                let replies = pipeline::execute_requests(
                    &mut SerialExecutor::new(),
                    &Ledger,
                    block,
                    block.height - 1,
                    (&self.pipeline.requests, &[]),
                    0..SLICE_COUNT,
                );
                self.processor_time += start.elapsed();
                let mut time = link_times[SLICE_COUNT] + start.elapsed() + latency;
                self.pipeline.push_replies(replies.unwrap());
                for (slice, input) in self.pipeline.inputs.drain(..) {
                    if let ExecutorInput::SerialReply(reply) = &input {
                        self.message_count += 1;
                        self.message_bytes += reply.len();
                        time += get_transfer_time(reply);
                    }
                    events.insert((time, sequences.next().unwrap()), (slice, Some(input)));
                }
            }
        }
        end
    }
}

const COLUMNS: [&str; 9] = [
    "hops",
    "relocated",
    "summary KB",
    "messages",
    "message KB",
    "plan ms",
    "CPU ns/tx",
    "link ms",
    "serial ms",
];

/// Returns one value for each of [`COLUMNS`], and the pipeline. Without `max_hops`, the block is a
/// chain of one.
fn measure_block(
    reference: &Reference,
    block: &Block,
    max_hops: Option<u8>,
    network: (Duration, u32),
) -> ([f64; 9], Pipeline) {
    let mut timed = TimedPipeline {
        pipeline: Pipeline::new(
            Arc::new(Ledger),
            block,
            SLICE_COUNT,
            FINGERPRINT_BITS,
            max_hops.is_none(),
        ),
        reference,
        block,
        processor_time: Duration::ZERO,
        message_count: 0,
        message_bytes: 0,
    };
    let verdicts = std::mem::take(&mut timed.pipeline.inputs);
    timed.run_phase(verdicts, network);
    let values = std::mem::take(&mut timed.pipeline.inputs);
    let start = Instant::now();
    let summaries = &timed.pipeline.summaries;
    let plan = max_hops.map_or_else(
        || {
            let mut planner = ChainPlanner::new();
            planner.push_block(1, 0, summaries).unwrap();
            planner.plan_blocks(1).remove(0)
        },
        |max_hops| plan_block(summaries, max_hops).unwrap(),
    );
    let plan_time = start.elapsed();
    timed.pipeline.push_programs(&plan.programs);
    let programs = std::mem::take(&mut timed.pipeline.inputs);
    let link_time = timed.run_phase(programs, network);
    let serial_time = timed.run_phase(values, network);
    let summary_bytes: usize = timed.pipeline.summaries.iter().map(|it| it.len()).sum();
    let row = [
        plan.hop_count.into(),
        plan.relocated_count.into(),
        (summary_bytes / 1000) as f64,
        timed.message_count as f64,
        (timed.message_bytes / 1000) as f64,
        plan_time.as_secs_f64() * 1e3,
        (timed.processor_time.as_nanos() / block.transaction_count() as u128) as f64,
        link_time.as_secs_f64() * 1e3,
        serial_time.as_secs_f64() * 1e3,
    ];
    (row, timed.pipeline)
}

fn compare_strategies(kind: WorkloadKind, transaction_count: usize) {
    let config = WorkloadConfig::new(kind, 1, 4_000_000, transaction_count);
    let mut workload = Workload::new(config).unwrap();
    let base = Reference::new(Arc::new(Ledger), &**workload.genesis());
    let block = workload.generate_block().unwrap();
    for max_hops in [None, Some(1), Some(255)] {
        let [local, remote] = NETWORKS.map(|network| {
            let mut best = [f64::MAX; 9];
            for run in 0..RUN_COUNT {
                let (row, pipeline) = measure_block(&base, &block, max_hops, network);
                best = std::array::from_fn(|index| best[index].min(row[index]));
                if run == 0 {
                    check_contributions(
                        &Ledger,
                        &mut base.clone(),
                        &block,
                        &pipeline.contributions,
                        kind.as_str(),
                    );
                }
            }
            best
        });
        let cells = local.iter().chain(&remote[7..]);
        let cells: Vec<_> = cells
            .map(|value| ((value * 100.0).round() / 100.0).to_string())
            .collect();
        let strategy = max_hops.map_or("chain".into(), |hops| format!("max_hops {hops}"));
        println!("| {} | {strategy} | {} |", kind.as_str(), cells.join(" | "));
    }
}

fn main() {
    let mut arguments = std::env::args()
        .skip(1)
        .filter(|argument| argument != "--bench");
    let transaction_count = arguments
        .next()
        .map_or(20_000, |count| count.parse().unwrap());
    let names: Vec<_> = arguments.collect();
    println!(
        "| workload | strategy | {} | remote link ms | remote serial ms |",
        COLUMNS.join(" | ")
    );
    println!("{}|", "|---".repeat(COLUMNS.len() + 4));
    for kind in WorkloadKind::ALL {
        if names.is_empty() || names.iter().any(|name| name == kind.as_str()) {
            compare_strategies(kind, transaction_count);
        }
    }
}
