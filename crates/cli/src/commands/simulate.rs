//! `kiroa simulate`.

use std::{
    io::{self, BufWriter, Write},
    num::NonZeroUsize,
    ops::Range,
    time::Instant,
};

use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use kiroa_simulator::{Scenario, Summary, run_seeds, trace_scenario};

/// Run whole clusters under simulated faults and check every promise
///
/// A seed determines the topology, options, workload and faults, and replays exactly.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// One seed, or the range A..B without B
    #[arg(long, default_value = "0..1000", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Print the scenario and every message, fault and response of a single seed
    #[arg(long)]
    verbose: bool,
    /// Print how often each fault, check and code path occurred
    #[arg(long)]
    coverage: bool,
    /// Number of seeds that run at once [default: the number of cores]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

fn parse_seeds(text: &str) -> anyhow::Result<Range<u64>> {
    let parse_seed = |digits: &str| {
        digits
            .parse::<u64>()
            .with_context(|| format!("{digits:?} is not a seed"))
    };
    let seeds = match text.split_once("..") {
        Some((start, end)) => parse_seed(start)?..parse_seed(end)?,
        None => parse_seed(text)?..parse_seed(text)?.saturating_add(1),
    };
    ensure!(!seeds.is_empty(), "the range {seeds:?} has no seed");
    Ok(seeds)
}

fn replay_seed(seed: u64) -> anyhow::Result<Summary> {
    let scenario = Scenario::from_seed(seed);
    let mut output = BufWriter::new(io::stdout());
    writeln!(output, "{scenario:#?}")?;
    let report = trace_scenario(&scenario, &mut output);
    writeln!(output, "digest {}", report.digest)?;
    output.flush()?;
    let mut summary = Summary::default();
    summary.add_report(seed, report);
    Ok(summary)
}

pub(crate) fn run(arguments: Arguments) -> anyhow::Result<()> {
    let seed_count = arguments.seeds.end - arguments.seeds.start;
    let start = Instant::now();
    let summary = if arguments.verbose {
        ensure!(
            seed_count == 1,
            "--verbose replays one seed, but --seeds has {seed_count}"
        );
        replay_seed(arguments.seeds.start)?
    } else {
        let thread_count = arguments
            .threads
            .map_or_else(std::thread::available_parallelism, Ok)?;
        let progress = ProgressBar::new(seed_count);
        let summary = run_seeds(arguments.seeds, thread_count.get(), |_, _| progress.inc(1));
        progress.finish_and_clear();
        summary
    };
    let mut output = io::stdout().lock();
    for (name, count) in summary
        .coverage
        .iter_counts()
        .filter(|_| arguments.coverage)
    {
        writeln!(output, "{count:>14} {name}")?;
    }
    for (seed, violation) in &summary.failures {
        writeln!(output, "seed {seed}: {violation}")?;
    }
    writeln!(
        output,
        "{} of {seed_count} seeds passed: {} blocks in {:.0?} of simulated time, {:.1?} of real time",
        seed_count - summary.failures.len() as u64,
        summary.coverage.get_count("check.commit_durable"),
        summary.simulated_time,
        start.elapsed()
    )?;
    match summary.failures.keys().next() {
        Some(seed) => {
            anyhow::bail!("replay the first failure with `kiroa simulate --seeds {seed} --verbose`")
        }
        None => Ok(()),
    }
}
