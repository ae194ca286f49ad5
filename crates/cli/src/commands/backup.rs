//! `kiroa backup`.

use std::{
    io::{self, Write},
    net::{SocketAddr, TcpListener},
    num::NonZeroU64,
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use kiroa_backup::{BackupOptions, BackupWriter, ClusterReader, Location};
use kiroa_harness::parse_duration;

use super::snapshot::ClusterSettings;

/// Back up a running cluster continuously, to a directory or an S3-compatible store
///
/// It writes a base from time to time, and every block's changes in between. Stop it in any way;
/// the next run continues. The AWS_* variables configure the store; see docs/backup.md.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The cluster directory, or the bundle of a client with the role backup or admin
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// A directory, or s3://BUCKET/PREFIX
    #[arg(long = "to", value_name = "LOCATION")]
    location: Location,
    /// Exit once the backup has every block that is committed now
    #[arg(long)]
    once: bool,
    /// Write the new blocks this often
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    log_interval: Duration,
    /// Begin a base this long after the last one
    #[arg(long, default_value = "6h", value_parser = parse_duration)]
    base_interval: Duration,
    /// Keep what is needed to restore the state of any time within this duration
    #[arg(long, default_value = "7d", value_parser = parse_duration)]
    retention: Duration,
    /// Read at most this many bytes of records a second for a base, and for its check
    #[arg(long, value_name = "BYTES", default_value = "50000000")]
    max_base_rate: NonZeroU64,
    /// Serve /metrics in plaintext on this address, such as 127.0.0.1:9464
    #[arg(long, value_name = "ADDRESS")]
    metrics_address: Option<SocketAddr>,
    /// Fail a step once no replica of a partition has answered usefully for this long
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    timeout: Duration,
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    ensure!(
        !arguments.log_interval.is_zero(),
        "--log-interval must be above 0"
    );
    // The thread of a cancelled check may use it until the process exits.
    let runtime = Box::leak(Box::new(tokio::runtime::Runtime::new()?));
    let cluster = ClusterReader::open(
        runtime.handle().clone(),
        &arguments.directory,
        arguments.timeout,
    )?;
    let options = BackupOptions {
        log_interval: arguments.log_interval,
        base_interval: arguments.base_interval,
        retention: arguments.retention,
        max_base_rate: arguments.max_base_rate,
        format_settings: |config, directory| {
            let settings = ClusterSettings::from_running_config(config, directory);
            serde_json::to_string(&settings).expect("every field has a JSON representation")
        },
    };
    let mut writer = BackupWriter::open(cluster, arguments.location, options)?;
    if let Some(address) = arguments.metrics_address {
        TcpListener::bind(address)
            .and_then(|listener| {
                writer
                    .get_metrics()
                    .spawn_server(runtime.handle(), listener)
            })
            .with_context(|| format!("cannot listen on {address}"))?;
    }
    if !arguments.once {
        return Err(writer.run_continuously().into());
    }
    let height = writer.run_once()?;
    Ok(writeln!(io::stdout(), "backed up to height {height}")?)
}
