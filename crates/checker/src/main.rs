//! Black-box fault tests: records what the clients of a real cluster send and receive, and checks
//! that history against an independent ledger. See `docs/testing.md`.

mod block;
mod check;
mod cluster;
mod comparison;
mod feed;
mod generator;
mod grpc;
mod history;
mod load;
mod model;
mod observer;
mod proxy;
mod run;
mod schedule;
mod transaction;
mod trie;

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use clap::Parser;

use crate::{
    check::{Expectation, check_history},
    comparison::ComparisonArguments,
    history::{Recorder, read_history},
    observer::Aborted,
    run::{RecordArguments, RunArguments},
};

const HISTORY_FILE: &str = "history.jsonl";
const MAX_PRINTED_VIOLATION_COUNT: usize = 5;

/// Black-box fault tests of a Kiroa cluster
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The `kiroa` program
    #[arg(long = "kiroa", global = true, default_value = "kiroa")]
    program: PathBuf,
    /// A new directory for the history [default: a temporary one, which remains after a failure]
    #[arg(long = "output", global = true)]
    output_directory: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start a local cluster behind the proxy, apply a schedule of faults, and check the history
    Run(RunArguments),
    /// Submit blocks to a running cluster, and check the history
    Record(RecordArguments),
    /// Check a directory with history.jsonl, genesis.json and blocks.bin
    Check { directory: PathBuf },
    /// Compare `kiroa reference` and `kiroa verify` with the checker's ledger on adversarial chains
    Ledger(ComparisonArguments),
}

async fn check_directory(directory: &Path) -> Result<()> {
    let history = read_history(&directory.join(HISTORY_FILE))?;
    let report = check_history(&Expectation::compute(directory, &history).await?, &history);
    for (rule, count) in &report.check_counts {
        println!("{rule}: {count} checks");
    }
    for (rule, violations) in &report.violations {
        println!("{rule}: {} VIOLATIONS", violations.len());
        for violation in violations.iter().take(MAX_PRINTED_VIOLATION_COUNT) {
            println!("  {violation}");
        }
    }
    ensure!(
        report.violations.is_empty(),
        "the history in {} violates {:?}",
        directory.display(),
        report.violations.keys()
    );
    Ok(())
}

/// Lets `run` write to the output directory. A temporary one remains only after a failure.
async fn use_output_directory(
    arguments: &Arguments,
    run: impl AsyncFnOnce(&Path) -> Result<()>,
) -> Result<()> {
    let directory = match &arguments.output_directory {
        Some(directory) => {
            fs::create_dir(directory)
                .with_context(|| format!("cannot create {}", directory.display()))?;
            directory.canonicalize()?
        }
        None => tempfile::tempdir()?.keep(),
    };
    eprintln!("recording in {}", directory.display());
    run(&directory).await?;
    if arguments.output_directory.is_none() {
        fs::remove_dir_all(directory)?;
    }
    Ok(())
}

/// Lets `record` write a history to the output directory, and checks it.
async fn record_and_check(
    arguments: &Arguments,
    record: impl AsyncFnOnce(&Path, &Path, Arc<Recorder>) -> Result<()>,
) -> Result<()> {
    use_output_directory(arguments, async |directory| {
        let recorder = Recorder::create(&directory.join(HISTORY_FILE))?;
        match record(&arguments.program, directory, Arc::new(recorder)).await {
            Err(error) if !error.is::<Aborted>() => Err(error),
            _ => check_directory(directory).await,
        }
    })
    .await
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    match &arguments.command {
        Command::Run(run) => {
            record_and_check(&arguments, async |program, directory, recorder| {
                run.record_history(program, directory, recorder).await
            })
            .await
        }
        Command::Record(record) => {
            record_and_check(&arguments, async |program, directory, recorder| {
                record.record_history(program, directory, recorder).await
            })
            .await
        }
        Command::Check { directory } => check_directory(directory).await,
        Command::Ledger(comparison) => {
            use_output_directory(&arguments, async |directory| {
                comparison.compare_chains(&arguments.program, directory)
            })
            .await
        }
    }
}
