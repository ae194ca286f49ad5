//! The `kiroa` command.

mod agreement;
mod chaos;
mod commands;
mod faults;
mod harness;
mod layout;
mod top;

use std::{
    io::{self, IsTerminal},
    process::ExitCode,
};

use clap::Parser;
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A version-fenced sharded block executor.
///
/// Results go to standard output, logs and progress to standard error.
#[derive(Debug, Parser)]
#[command(name = "kiroa", version)]
struct Cli {
    /// Write logs as JSON lines. KIROA_LOG sets the level, such as `debug`.
    #[arg(long, global = true, env = "KIROA_LOG_JSON", help_heading = "Logging")]
    log_json: bool,
    #[command(subcommand)]
    command: commands::Command,
}

fn initialize_logging(is_json: bool, default_level: &str) {
    let filter =
        EnvFilter::try_from_env("KIROA_LOG").unwrap_or_else(|_| EnvFilter::new(default_level));
    let subscriber = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(io::stderr().is_terminal())
        .with_writer(io::stderr);
    if is_json {
        subscriber.json().init();
    } else {
        subscriber.init();
    }
}

fn main() -> ExitCode {
    // mimalloc's `no_thp` feature spares the first blocks the zeroing of a huge page for each
    // thread and size class (journal/allocator-huge-pages.md). It disables huge pages for the whole
    // process, so this restores them for the trie's tables. A failure only costs speed.
    rustix::thread::disable_transparent_huge_pages(false).ok();
    let cli = Cli::parse();
    initialize_logging(cli.log_json, cli.command.get_default_log_level());
    match cli.command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
