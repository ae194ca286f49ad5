//! `kiroa join`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use kiroa_backup::{Backup, ClusterReader, Location, Selector, Source};
use kiroa_types::Hash;

use super::snapshot::NewCluster;

/// Create a new validator's cluster from backups or other validators, which need not be trusted
///
/// Each piece of the state is checked against the trusted header hash when it has arrived, and a bad
/// one is taken from the next source. Repeat an interrupted join to resume it.
#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("sources").required(true).multiple(true))]
pub(crate) struct Arguments {
    /// The directory to create the cluster in
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The header hash of the height to start at, from a source that you trust, such as consensus
    #[arg(long, value_name = "HEX")]
    trusted_header_hash: Hash,
    /// That height, which spares the search for it
    #[arg(long)]
    height: Option<u64>,
    /// A source, asked before the validators: a directory, or s3://BUCKET/PREFIX. It can be repeated
    #[arg(long = "backup", value_name = "LOCATION", group = "sources")]
    backups: Vec<Location>,
    /// A source: a validator's bundle for a client with the role backup. It can be repeated
    #[arg(long = "validator", value_name = "BUNDLE", group = "sources")]
    validators: Vec<PathBuf>,
    /// Leave a validator once no replica of a partition has answered usefully for this long
    #[arg(long, default_value = "2m", value_parser = kiroa_harness::parse_duration)]
    timeout: Duration,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: NewCluster,
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    // No header hash covers the settings in a backup.
    let read_settings = || Ok(Some(Default::default()));
    let mut import = arguments
        .cluster
        .prepare_import(&arguments.directory, read_settings)?;
    // The threads that copy the validators' logs may use it until the process exits.
    let runtime = Box::leak(Box::new(tokio::runtime::Runtime::new()?));
    let backups = arguments.backups.into_iter().map(|location| {
        Backup::open(runtime.handle().clone(), location).map(|backup| Source::Backup(backup.into()))
    });
    let validators = arguments.validators.iter().map(|bundle| {
        ClusterReader::open(runtime.handle().clone(), bundle, arguments.timeout)
            .map(|cluster| Source::Validator(cluster.into()))
    });
    let mut sources = Vec::new();
    for result in backups.chain(validators) {
        match result {
            Ok(source) => sources.push(source),
            Err(error) => tracing::warn!(%error, "continuing without a source"),
        }
    }
    ensure!(!sources.is_empty(), "no source can be opened");
    import.evidence.is_untrusted = true;
    let selector = Selector {
        height: arguments.height,
        header_hash: Some(arguments.trusted_header_hash),
    };
    import.assemble_cluster(runtime.handle(), &sources, selector, arguments.json)
}
