//! `kiroa snapshot`.

mod export;
mod import;
mod new_cluster;
mod schedule;
mod settings;
mod summary;
mod trusted;

use anyhow::Result;
use kiroa_harness::create_progress_bar;
use kiroa_storage::Progress;

pub(super) use self::{new_cluster::NewCluster, settings::ClusterSettings, summary::Summary};

/// Export the state to a file, or create a cluster from one
///
/// A snapshot does not depend on the number of partitions. It serves as a backup, to start a new
/// validator, and to reduce the partitions.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// Print one JSON object
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    Export(export::Arguments),
    Verify(Box<trusted::TrustedSnapshot>),
    Import(Box<import::Arguments>),
}

/// Shows the progress of `work` until it ends.
fn run_with_progress<T>(work: impl FnOnce(&Progress<'_>) -> Result<T>) -> Result<T> {
    let bar = create_progress_bar("starting", 1);
    let result = work(&|stage, done_count, total_count| {
        bar.set_message(stage);
        bar.set_length(total_count);
        bar.set_position(done_count);
    });
    bar.finish_and_clear();
    result
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let summary = run_with_progress(|report_progress| match &arguments.command {
        Command::Export(export) => export.export_snapshot(report_progress),
        Command::Import(import) => import.import_snapshot(report_progress),
        Command::Verify(trusted) => trusted.verify_snapshot(report_progress),
    })?;
    summary.print(arguments.json)?;
    if let Command::Import(import) = &arguments.command {
        new_cluster::print_next_steps(&import.directory, &summary);
    }
    Ok(())
}
