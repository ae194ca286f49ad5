//! `kiroa snapshot export`.

use std::{
    collections::BTreeSet,
    io::Write,
    num::NonZeroUsize,
    path::{self, Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use kiroa_backup::query_running_config;
use kiroa_config::Cluster;
use kiroa_recovery::{ExportOptions, ExportSource};
use kiroa_storage::{Export, ExportLayout, NewFile, Progress, Snapshot, SnapshotError};

use super::{
    settings::{ClusterSettings, HeaderFile},
    summary::Summary,
};

/// Write a running cluster's state at a committed height to new files
///
/// The cluster keeps committing. This command needs memory for a sixteenth of a partition, at least
/// 500 MB (with --split, for each of --jobs), and space beside FILE for twice the snapshot.
#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    /// The cluster directory or the client bundle
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The file to create; with --split, a directory
    #[arg(long)]
    file: PathBuf,
    /// A new file for the header, which `verify` and `import` can take as trusted
    #[arg(long, value_name = "FILE")]
    header: Option<PathBuf>,
    /// Export exactly this retained height [default: a recent one]
    #[arg(long)]
    height: Option<u64>,
    /// Write one file for each partition, in parallel
    #[arg(long)]
    split: bool,
    /// Export only these partitions, so that several hosts can share a backup of one --height
    #[arg(long, value_name = "INDEXES", value_delimiter = ',', requires_all = ["split", "height"])]
    partition: Vec<u16>,
    /// The number of partitions to hold in memory and write at a time
    #[arg(long, default_value = "4", requires = "split")]
    jobs: NonZeroUsize,
    /// Without an active coordinator, export what the replicas that answer have, even if
    /// they may lack acknowledged blocks
    #[arg(long, conflicts_with = "height")]
    accept_data_loss: bool,
    /// Fail once no replica of a partition has answered usefully for this long
    #[arg(long, default_value = "30s", value_parser = kiroa_harness::parse_duration)]
    timeout: Duration,
}

impl Arguments {
    fn build_layout(&self, partition_count: u16) -> Result<ExportLayout> {
        if !self.split {
            return Ok(ExportLayout::SingleFile);
        }
        let mut partitions = BTreeSet::from_iter(self.partition.iter().copied());
        ensure!(
            partitions.last() < Some(&partition_count),
            "--partition must be below the cluster's partition count, {partition_count}"
        );
        if partitions.is_empty() {
            partitions.extend(0..partition_count);
        }
        Ok(ExportLayout::Partitions {
            partitions: partitions.into_iter().collect(),
            job_count: self.jobs,
        })
    }

    fn create_header_file(&self, path: &Path) -> Result<NewFile> {
        ensure!(path != self.file, "--header and --file name the same path");
        ensure!(
            !path.exists(),
            SnapshotError::AlreadyExists(path.to_owned())
        );
        kiroa_types::create_durable_directory(path::absolute(path)?.parent().unwrap_or(path))
            .and_then(|()| NewFile::create(path))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub(super) fn export_snapshot(&self, report_progress: &Progress<'_>) -> Result<Summary> {
        let config = Cluster::open(&self.directory)?.config;

        let options = ExportOptions {
            report_line: |line| eprintln!("{line}"),
            timeout: self.timeout,
            exact_height: self.height,
            is_loss_accepted: self.accept_data_loss,
            partitions: self.partition.clone(),
        };
        let runtime = tokio::runtime::Runtime::new()?;
        let source = ExportSource::open(runtime.handle().clone(), &self.directory, options)?;
        let partitioning = source.get_partitioning();
        let layout = self.build_layout(partitioning.partition_count())?;
        let export = Export {
            source: &source,
            partitioning,
            runtime: &config.runtime,
            path: &self.file,
            layout,
            report_progress,
        };
        let header_file = self
            .header
            .as_deref()
            .map(|path| self.create_header_file(path));
        let header_file = header_file.transpose()?;
        export.write_snapshot()?;
        let summary = Summary::from_snapshot(&Snapshot::open(&self.file)?);
        if let Some(mut output) = header_file {
            let config = runtime.block_on(query_running_config(source.client(), self.timeout))?;
            let content = serde_json::to_string(&HeaderFile {
                summary: &summary,
                settings: Some(ClusterSettings::from_running_config(
                    &config,
                    &self.directory,
                )),
            })?;
            let path = output.path().to_owned();
            writeln!(output.file, "{content}")
                .and_then(|()| output.finish())
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(summary)
    }
}
