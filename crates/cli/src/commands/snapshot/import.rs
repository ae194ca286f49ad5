//! `kiroa snapshot import`.

use std::{
    cell::OnceCell,
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::{Context, Result, ensure};
use kiroa_config::{Cluster, ClusterEditor, ClusterSpec};
use kiroa_ledger::{ChainConfig, Ledger, RecordId};
use kiroa_storage::{BASE_SNAPSHOT_NAME, FileDisk, Progress, Snapshot};
use kiroa_types::{Hash, NodeId, Partitioning, Runtime};
use rayon::prelude::*;

use super::{
    settings::SettingsArguments,
    summary::Summary,
    trusted::{OpenedSnapshot, TrustedSnapshot},
};
use crate::layout::LayoutArguments;

/// Holds each partition's file until every replica has a hard link to it. It is within `data`,
/// which a repeated import removes.
const STAGING_DIRECTORY: &str = "data/import";

/// Verify a snapshot and create a new cluster that continues from it
///
/// This is `kiroa init` with a snapshot in place of a genesis file: the cluster gets a new history
/// and new credentials, and no existing cluster is overwritten. It keeps the exported cluster's
/// tuning and added clients.
#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    /// The directory to create the cluster in
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    #[command(flatten)]
    snapshot: TrustedSnapshot,
    #[command(flatten)]
    layout: LayoutArguments,
    #[command(flatten)]
    settings: SettingsArguments,
}

/// Returns the runtime of a snapshot of format 1, which does not record it.
fn infer_runtime(snapshot: &Snapshot) -> Result<String> {
    let (config, name) = (
        snapshot.read_value(&RecordId::Config.derive_key())?,
        Ledger.name(),
    );
    ensure!(
        ChainConfig::decode(config.as_bytes()).is_some(),
        "the snapshot does not name its runtime, and its state is not that of {name}; pass \
         --runtime with the `runtime` of the exported cluster's cluster.toml"
    );
    eprintln!(
        "warning: the snapshot does not name its runtime, and has the records of {name}; if the \
         exported cluster.toml names another runtime, import it again with --runtime"
    );
    Ok(name.to_owned())
}

/// Writes the file of each partition that `snapshot` holds to `directory`, in parallel.
fn stage_partitions(
    snapshot: &Snapshot,
    partitioning: Partitioning,
    directory: &Path,
    report_progress: &Progress<'_>,
) -> Result<()> {
    kiroa_types::create_durable_directory(directory)?;
    let mut partitions = Vec::from_iter(0..partitioning.partition_count());
    let missing_partitions = snapshot.list_missing_partitions();
    partitions.retain(|partition| !missing_partitions.contains(partition));
    let done_count = AtomicU64::new(0);
    partitions.par_iter().try_for_each(|&partition| {
        let path = directory.join(partition.to_string());
        snapshot.write_partition(partitioning, partition, &path)?;
        report_progress(
            "writing",
            done_count.fetch_add(1, Relaxed) + 1,
            partitions.len() as u64,
        );
        Ok(())
    })
}

impl Arguments {
    /// Creates the cluster with each state node's part of `snapshot` in its data directory.
    fn create_cluster(
        &self,
        spec: &ClusterSpec,
        snapshot: &Snapshot,
        report_progress: &Progress<'_>,
    ) -> Result<()> {
        let (staging_directory, staged) = (self.directory.join(STAGING_DIRECTORY), OnceCell::new());
        let prepare_data = |cluster: &Cluster, node| -> Result<()> {
            let NodeId::State { partition, replica } = node else {
                return Ok(());
            };
            if staged.set(()).is_ok() {
                let partitioning = spec.topology.partitioning;
                stage_partitions(snapshot, partitioning, &staging_directory, report_progress)?;
            }
            let directory = cluster.get_data_directory(node);
            if !snapshot.list_missing_partitions().contains(&partition) {
                let staged_path = staging_directory.join(partition.to_string());
                fs::hard_link(staged_path, directory.join(BASE_SNAPSHOT_NAME))?;
            }
            let identity = kiroa_node::get_storage_identity(&cluster.config, partition, replica);
            let disk = Arc::new(FileDisk::open(directory)?);
            Ok(kiroa_storage::write_bootstrap_marker(disk, &identity)?)
        };
        kiroa_config::write_cluster(&self.directory, spec, &|cluster, node| {
            prepare_data(cluster, node).map_err(io::Error::other)
        })?;
        Ok(fs::remove_dir_all(staging_directory)?)
    }

    pub(super) fn import_snapshot(&self, report_progress: &Progress<'_>) -> Result<Summary> {
        let OpenedSnapshot {
            snapshot,
            trusted_header,
            mut summary,
        } = self.snapshot.open_snapshot()?;
        let mut spec = self.layout.build_spec(snapshot.get_header(), Hash::ZERO)?;
        let partitioning = snapshot.get_partitioning();
        ensure!(
            summary.missing_partitions.is_empty() || spec.topology.partitioning == partitioning,
            "a partial import needs the snapshot's partition count: --partitions {}",
            partitioning.partition_count()
        );
        let mut settings = self
            .settings
            .read_settings(self.snapshot.header.as_deref())?;
        settings.tuning.apply_overrides(spec.tuning);
        spec.tuning = settings.tuning;
        kiroa_node::check_tuning(&spec.tuning)?;
        spec.check_preconditions(&self.directory)?;
        snapshot.verify(&trusted_header, report_progress)?;
        spec.runtime = (summary.runtime.take()).map_or_else(|| infer_runtime(&snapshot), Ok)?;
        // The nodes of another runtime compare the rules at their first start.
        if let Some(rules) = snapshot
            .get_rules()
            .filter(|_| spec.runtime == Ledger.name())
        {
            let result = Ledger.get_rules().check_against(rules, summary.height);
            result.context("import the snapshot with a program that has the chain's rules")?;
        }
        self.create_cluster(&spec, &snapshot, report_progress)?;
        if !settings.clients.is_empty() {
            let mut editor = ClusterEditor::open(&self.directory)?;
            for (name, &role) in &settings.clients {
                editor.add_client(name, role)?;
            }
            editor.commit_changes()?;
        }
        summary.runtime = Some(spec.runtime);
        Ok(summary)
    }

    pub(super) fn print_next_steps(&self, summary: &Summary) {
        let (directory, next_height) = (self.directory.display(), summary.height.saturating_add(1));
        if !summary.missing_partitions.is_empty() {
            eprintln!(
                "For each missing partition P and replica R, copy partition-P.snapshot to \
                 data/state-P-R/{BASE_SNAPSHOT_NAME} on that node's host."
            );
        }
        let command = match summary.runtime.as_deref() == Some(Ledger.name()) {
            true => format!("`kiroa up --dir {directory}`"),
            false => "the program of its runtime".to_owned(),
        };
        eprintln!(
            "Start it with {command}, or from the host bundles in {directory}/bundles if hosts \
             were given. Then submit from height {next_height}."
        );
    }
}
