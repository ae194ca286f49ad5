//! A conventional single-process pipeline: parallel `ed25519-zebra` batches, sequential execution,
//! and `nomt` for the root and durability.

mod database;
mod signatures;

use std::{
    fs::File,
    io::{self, BufReader, Write},
    num::NonZeroUsize,
    path::PathBuf,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use kiroa_ledger::{Genesis, Ledger};
use kiroa_reference::DeclaredBlock;
use kiroa_types::{Block, BlockReader, Hash, Value};
use nomt::SessionParams;
use rayon::prelude::*;
use serde_json::json;

use database::{Database, DatabaseArguments, convert_changes, create_database};
use signatures::SignatureVerifier;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Execute a block file, print one JSON line for each block, then a summary on standard error.
#[derive(Parser)]
struct Arguments {
    /// The genesis file.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The block file.
    #[arg(long, value_name = "FILE")]
    blocks: PathBuf,
    /// The directory in which the temporary database is created.
    #[arg(long, default_value = ".", value_name = "DIRECTORY")]
    data_dir: PathBuf,
    /// Leave this many initial blocks out of the summary.
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    warmup_blocks: usize,
    /// Number of transactions in one signature batch.
    #[arg(long, default_value = "64", value_name = "COUNT")]
    batch_size: NonZeroUsize,
    #[command(flatten)]
    database: DatabaseArguments,
}

/// The milliseconds from a block's arrival to the end of each stage.
struct Timing {
    transaction_count: usize,
    verified_ms: f64,
    /// The time that reading the state took; it overlaps verification.
    read_ms: f64,
    inputs_ready_ms: f64,
    root_ms: f64,
    durable_ms: f64,
}

fn measure_ms(start: Instant) -> f64 {
    start.elapsed().as_micros() as f64 / 1e3
}

fn execute_block(
    database: &Database,
    verifier: &SignatureVerifier,
    block: &Block,
    should_warm_up: bool,
) -> Result<Timing> {
    let start = Instant::now();
    let session = database.begin_session(SessionParams::default());
    let read_state = || {
        let declared_block = DeclaredBlock::new(&Ledger, block);
        let read_value = |key: &Hash| {
            if should_warm_up {
                session.warm_up(key.0);
            }
            Value::new(&session.read(key.0)?.unwrap_or_default())
                .context("a stored value is too long")
        };
        let values: Result<Vec<_>> = declared_block
            .keys()
            .par_iter()
            .with_min_len(256)
            .map(read_value)
            .collect();
        (
            declared_block,
            values,
            block.compute_hash(),
            measure_ms(start),
        )
    };
    let ((declared_block, values, block_hash, read_ms), (verdicts, verified_ms)) =
        rayon::join(read_state, || {
            (verifier.verify_block(block), measure_ms(start))
        });
    let inputs_ready_ms = measure_ms(start);
    let (statuses, changes) = declared_block.execute(&verdicts, values?.into_iter().collect());
    let finished_session = session.finish(convert_changes(changes))?;
    let (state_root, root_ms) = (
        Hash(finished_session.root().into_inner()),
        measure_ms(start),
    );
    finished_session.commit(database)?;
    let durable_ms = measure_ms(start);
    let line = json!({
        "height": block.context().height,
        "block_hash": block_hash,
        "state_root": state_root,
        "receipts_root": Hash::digest(&statuses),
        "root_latency_ms": root_ms,
        "latency_ms": durable_ms,
    });
    writeln!(io::stdout(), "{line}")?;
    Ok(Timing {
        transaction_count: statuses.len(),
        verified_ms,
        read_ms,
        inputs_ready_ms,
        root_ms,
        durable_ms,
    })
}

/// Prints the latencies, and two throughputs for each end point: one block at a time, and the bound
/// if the verification and reads of the next block overlapped the rest at no cost.
fn print_summary(timings: &[Timing]) {
    let transaction_count = timings
        .iter()
        .map(|timing| timing.transaction_count)
        .sum::<usize>() as f64;
    let input_ms: f64 = timings.iter().map(|timing| timing.inputs_ready_ms).sum();
    let print_row = |name: &str, get_ms: fn(&Timing) -> f64, is_end_point: bool| {
        let mut values: Vec<_> = timings.iter().map(get_ms).collect();
        values.sort_by(f64::total_cmp);
        let [p50, p99, maximum] =
            [50, 99, 100].map(|percent| values[(values.len() * percent).div_ceil(100) - 1]);
        eprint!("{name:22} {p50:9.1} {p99:9.1} {maximum:9.1}");
        if is_end_point {
            let total_ms: f64 = values.iter().sum();
            let [serial, pipelined] = [total_ms, input_ms.max(total_ms - input_ms)]
                .map(|ms| transaction_count * 1e3 / ms);
            eprint!(" {serial:12.0} {pipelined:18.0}");
        }
        eprintln!();
    };
    eprintln!(
        "time until                p50 ms    p99 ms    max ms  serial tx/s  pipelined (bound)"
    );
    print_row("signatures verified", |timing| timing.verified_ms, false);
    print_row("state read", |timing| timing.read_ms, false);
    print_row("root, no disk writes", |timing| timing.root_ms, true);
    print_row("durable commit", |timing| timing.durable_ms, true);
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let genesis = Genesis::load(&arguments.genesis)?;
    let file = File::open(&arguments.blocks)
        .with_context(|| format!("cannot open {}", arguments.blocks.display()))?;
    let blocks = BlockReader::new(BufReader::new(file))?;
    let directory = tempfile::tempdir_in(&arguments.data_dir)?;
    let start = Instant::now();
    let database = create_database(
        &directory.path().join("nomt"),
        &arguments.database,
        &genesis,
    )?;
    eprintln!("genesis loaded in {:.1} s", start.elapsed().as_secs_f64());
    let verifier = SignatureVerifier::new(arguments.batch_size.get());
    let mut timings = Vec::new();
    for (expected_height, block) in (1..).zip(blocks) {
        let block = block?;
        let height = block.context().height;
        ensure!(
            height == expected_height,
            "expected height {expected_height}, found {height}"
        );
        timings.push(execute_block(
            &database,
            &verifier,
            &block,
            arguments.database.warm_up,
        )?);
    }
    ensure!(
        arguments.warmup_blocks < timings.len(),
        "--warmup-blocks {} leaves none of the {} blocks",
        arguments.warmup_blocks,
        timings.len()
    );
    print_summary(&timings[arguments.warmup_blocks..]);
    Ok(())
}
