//! `kiroa restore`.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use kiroa_backup::{Backup, Location, Selector, Source};
use kiroa_types::Hash;

use super::snapshot::NewCluster;

/// Create a cluster from a backup, at any height that it covers
///
/// The records are checked against that height's state root. The cluster gets a new history and new
/// credentials, and keeps the tuning and added clients. Repeat an interrupted restore to resume it.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The location of `kiroa backup`: a directory, or s3://BUCKET/PREFIX
    #[arg(long = "from", value_name = "LOCATION")]
    location: Location,
    /// Only print the heights that the backup covers, and fail if an object is missing
    #[arg(long, conflicts_with_all = ["directory", "height", "trusted_header_hash", "json"])]
    list: bool,
    /// The height to restore [default: the latest, or that of --trusted-header-hash]
    #[arg(long)]
    height: Option<u64>,
    /// Refuse any state but the one with this header hash
    #[arg(long, value_name = "HEX")]
    trusted_header_hash: Option<Hash>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// The directory to create the cluster in
    #[arg(
        long = "dir",
        value_name = "DIRECTORY",
        required_unless_present = "list"
    )]
    directory: Option<PathBuf>,
    #[command(flatten)]
    cluster: NewCluster,
}

fn print_coverage(backup: &Backup) -> Result<()> {
    let mut output = io::stdout();
    for heights in backup.list_covered_heights() {
        writeln!(output, "heights  {} to {}", heights.start(), heights.end())?;
    }
    for (height, completed_at) in backup.list_bases() {
        let time = humantime::format_rfc3339_seconds(completed_at);
        writeln!(output, "base     {height}, completed at {time}")?;
    }
    if let Some(time) = backup.get_current_time() {
        writeln!(
            output,
            "current  at {}",
            humantime::format_rfc3339_seconds(time)
        )?;
    }
    let causes = backup.list_damage();
    ensure!(causes.is_empty(), causes.join("; "));
    ensure!(
        !backup.list_covered_heights().is_empty(),
        "the backup has no complete base yet"
    );
    Ok(())
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let backup = Backup::open(runtime.handle().clone(), arguments.location)?;
    let Some(directory) = &arguments.directory else {
        return print_coverage(&backup);
    };
    let stored_settings = backup.get_settings().map(str::to_owned);
    // Without a base, the search for the header names the cause.
    let read_settings = || match stored_settings {
        Some(text) => serde_json::from_str(&text).context("the backup has invalid settings"),
        None => Ok(Some(Default::default())),
    };
    let selector = Selector {
        height: arguments.height,
        header_hash: arguments.trusted_header_hash,
    };
    let mut import = arguments.cluster.prepare_import(directory, read_settings)?;
    import.evidence.is_untrusted = selector.header_hash.is_some();
    import.assemble_cluster(
        runtime.handle(),
        &[Source::Backup(backup.into())],
        selector,
        arguments.json,
    )
}
