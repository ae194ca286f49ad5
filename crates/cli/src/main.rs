//! The `kiroa` command.

#![deny(
    clippy::print_stdout,
    reason = "`println!` panics if standard output is closed"
)]

mod commands;
#[cfg(feature = "heap-log")]
mod heap_log;
mod layout;
mod logging;
mod node_report;
mod top;

use std::{
    error::Error,
    io::{self, Write},
    process::ExitCode,
};

use clap::{Parser, error::ErrorKind};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// What a shell reports for a program that SIGPIPE ends.
const SIGPIPE_EXIT_CODE: u8 = 141;

#[cfg(not(feature = "heap-log"))]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
#[cfg(feature = "heap-log")]
#[global_allocator]
static ALLOCATOR: heap_log::CountingAllocator = heap_log::CountingAllocator;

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

/// Reads the whole executable, so it is not part of the definition of [`Cli`].
fn print_versions() -> anyhow::Result<()> {
    for (name, version) in kiroa_node::list_versions(&kiroa_ledger::Ledger::VERSION_2)? {
        let name = if name == "release" { "kiroa" } else { name };
        writeln!(io::stdout(), "{name} {version}")?;
    }
    Ok(())
}

/// The default arenas of 1 GiB count wholly against `RLIMIT_DATA`. The standard library allocates
/// before `main`, so their size is set in a constructor.
#[used]
#[unsafe(link_section = ".init_array")]
static SET_ARENA_SIZE: extern "C" fn() = {
    extern "C" fn set_arena_size() {
        const ARENA_KIB: std::ffi::c_long = 256 << 10;
        // SAFETY: no other thread exists yet.
        unsafe {
            libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_arena_reserve, ARENA_KIB)
        };
    }
    set_arena_size
};

fn main() -> ExitCode {
    // mimalloc's `no_thp` feature spares the first blocks the zeroing of a huge page for each
    // thread and size class (journal/allocator-huge-pages.md). It disables huge pages for the whole
    // process, so this restores them for the trie's tables. A failure only costs speed.
    rustix::thread::disable_transparent_huge_pages(false).ok();
    // Some commands connect to every node. After a failure, they report the lack of descriptors.
    kiroa_node::raise_descriptor_limit().ok();
    kiroa_node::exit_first_process_on_signal();
    let cli = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(error) if error.kind() == ErrorKind::DisplayVersion => {
            return finish_process(print_versions());
        }
        Err(error) => error.exit(),
    };
    let (level, node) = (cli.command.get_default_log_level(), cli.command.get_node());
    #[cfg(feature = "heap-log")]
    node.inspect(|_| heap_log::start_logging());
    let result = logging::initialize_logging(cli.log_json, level, node, cli.command.is_server())
        .map_err(anyhow::Error::from)
        .and_then(|()| cli.command.run());
    finish_process(result)
}

/// Returns whether `error` comes from writing to a standard output whose reader has left.
fn is_output_closed(error: &anyhow::Error) -> bool {
    let get_kind = |cause: &(dyn Error + 'static)| {
        (cause.downcast_ref().map(io::Error::kind))
            .or_else(|| cause.downcast_ref::<serde_json::Error>()?.io_error_kind())
    };
    // A socket or a named pipe fails with the same error, which must be reported.
    let output = io::stdout();
    let descriptors = &mut [PollFd::new(&output, PollFlags::empty())];
    error
        .chain()
        .any(|cause| get_kind(cause) == Some(io::ErrorKind::BrokenPipe))
        && poll(descriptors, Some(&Timespec::default())) == Ok(1)
}

fn finish_process(result: anyhow::Result<()>) -> ExitCode {
    if result.as_ref().is_err_and(is_output_closed) {
        logging::finish_logging(None);
        return ExitCode::from(SIGPIPE_EXIT_CODE);
    }
    let error = result.err().map(|error| format!("{error:#}"));
    logging::finish_logging(error.as_deref());
    error.map_or(ExitCode::SUCCESS, |_| ExitCode::FAILURE)
}
