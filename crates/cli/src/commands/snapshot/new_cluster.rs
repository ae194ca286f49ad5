//! Creating a cluster from a snapshot, for `kiroa snapshot import`, `kiroa restore` and `kiroa join`.

use std::{
    cell::OnceCell,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::{Context, Result, ensure};
use kiroa_backup::{Assembly, Selector, Source, Target};
use kiroa_config::{Cluster, ClusterSpec};
use kiroa_ledger::{ChainConfig, Ledger, RecordId};
use kiroa_storage::{BASE_SNAPSHOT_NAME, FileDisk, Progress, Snapshot};
use kiroa_types::{Hash, Header, NodeId, Partitioning, Rules, Runtime};
use rayon::prelude::*;
use tokio::runtime::Handle;

use super::{
    run_with_progress,
    schedule::{ScheduleClaim, ScheduleEvidence},
    settings::{ClusterSettings, SettingsArguments},
    summary::Summary,
    trusted::OpenedSnapshot,
};
use crate::layout::LayoutArguments;

/// Holds each partition's file until every replica has a hard link to it. It is within `data`,
/// which a repeated import removes.
const STAGING_DIRECTORY: &str = "data/import";

/// Holds the state that a restore or a join has fetched, until the cluster exists.
const ASSEMBLY_DIRECTORY: &str = "state.partial";

/// The layout and settings of a cluster that continues from a snapshot.
#[derive(Debug, clap::Args)]
pub(crate) struct NewCluster {
    #[command(flatten)]
    layout: LayoutArguments,
    #[command(flatten)]
    settings: SettingsArguments,
}

/// A cluster that can be created in `directory`, once its base state is known.
pub(crate) struct Import<'a> {
    directory: &'a Path,
    /// Without its base and runtime.
    spec: ClusterSpec,
    /// The caller adds the claims of the state's sources.
    pub(crate) evidence: ScheduleEvidence,
    /// Holds the snapshot, if that is not needed once the nodes have their parts.
    assembly_directory: Option<PathBuf>,
}

impl NewCluster {
    /// Checks the flags and `directory`. `read_settings` returns those that come with the state.
    pub(crate) fn prepare_import<'a>(
        &self,
        directory: &'a Path,
        read_settings: impl FnOnce() -> Result<Option<ClusterSettings>>,
    ) -> Result<Import<'a>> {
        let mut spec = self
            .layout
            .build_spec(Header::from_genesis_root(Hash::ZERO), Hash::ZERO)?;
        let ClusterSettings {
            mut tuning,
            clients,
            rules,
            ..
        } = self.settings.select_settings(read_settings)?;
        tuning.apply_overrides(spec.tuning);
        spec.tuning = tuning;
        spec.clients = clients;
        spec.rules = self.layout.rules.clone().unwrap_or(rules);
        let is_stated = self.layout.rules.is_some() || self.settings.has_directory();
        let evidence = ScheduleEvidence {
            stated_rules: is_stated.then(|| spec.rules.clone()),
            ..ScheduleEvidence::default()
        };
        kiroa_node::check_tuning(&spec.tuning)?;
        spec.check_preconditions(directory)?;
        Ok(Import {
            directory,
            spec,
            evidence,
            assembly_directory: None,
        })
    }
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

impl Import<'_> {
    /// Selects the schedule of a chain of `runtime` that `state_rules` have brought to `height`.
    fn select_claim(
        &self,
        runtime: &str,
        state_rules: &Rules,
        height: u64,
    ) -> Result<Option<ScheduleClaim>> {
        // The nodes of another runtime compare the rules at their first start.
        (runtime == Ledger.name())
            .then(|| self.evidence.select_claim(state_rules, height))
            .transpose()
    }

    fn add_claims(&mut self, sources: &[Source]) {
        if self.evidence.stated_rules.is_none() {
            self.evidence
                .claims
                .extend(sources.iter().flat_map(ScheduleClaim::list_for_source));
        }
    }

    /// Writes the cluster with each state node's part of `snapshot` in its data directory.
    fn write_cluster(&self, snapshot: &Snapshot, report_progress: &Progress<'_>) -> Result<()> {
        let (staging_directory, staged) = (self.directory.join(STAGING_DIRECTORY), OnceCell::new());
        let prepare_data = |cluster: &Cluster, node| -> Result<()> {
            let NodeId::State { partition, replica } = node else {
                return Ok(());
            };
            if staged.set(()).is_ok() {
                let partitioning = self.spec.topology.partitioning;
                stage_partitions(snapshot, partitioning, &staging_directory, report_progress)?;
            }
            let directory = cluster.get_data_directory(node);
            if !snapshot.list_missing_partitions().contains(&partition) {
                let staged_path = staging_directory.join(partition.to_string());
                fs::hard_link(staged_path, directory.join(BASE_SNAPSHOT_NAME))?;
            }
            let identity = kiroa_node::get_storage_identity(&cluster.config, partition, replica);
            let disk = Arc::new(FileDisk::open(directory)?);
            kiroa_storage::write_bootstrap_marker(disk, &identity)?;
            // Only cluster.toml follows, after which no repeated command would remove these.
            if cluster.directory == self.directory
                && cluster.config.list_nodes().last() == Some(&node)
            {
                fs::remove_dir_all(&staging_directory)?;
                self.assembly_directory
                    .iter()
                    .try_for_each(fs::remove_dir_all)?;
            }
            Ok(())
        };
        kiroa_config::write_cluster(self.directory, &self.spec, &|cluster, node| {
            prepare_data(cluster, node).map_err(io::Error::other)
        })?;
        Ok(())
    }

    /// Verifies the snapshot, and creates the cluster from it.
    pub(super) fn create_cluster(
        mut self,
        opened: OpenedSnapshot,
        report_progress: &Progress<'_>,
    ) -> Result<Summary> {
        let OpenedSnapshot {
            snapshot,
            trusted_header,
            mut summary,
        } = opened;
        let spec = &mut self.spec;
        spec.base = snapshot.get_header();
        let partitioning = snapshot.get_partitioning();
        ensure!(
            summary.missing_partitions.is_empty() || spec.topology.partitioning == partitioning,
            "a partial import needs the snapshot's partition count: --partitions {}",
            partitioning.partition_count()
        );
        snapshot.verify(&trusted_header, report_progress)?;
        let runtime = (summary.runtime.take()).map_or_else(|| infer_runtime(&snapshot), Ok)?;
        // The releases whose snapshots record no rules have only rules 1.
        let state_rules = snapshot.get_rules().cloned().unwrap_or_else(|| {
            let claim = ScheduleClaim::from_schedule("the snapshot's release", Rules::default());
            self.evidence.claims.push(claim);
            Rules::default()
        });
        if let Some(ScheduleClaim { source, rules, .. }) =
            self.select_claim(&runtime, &state_rules, summary.height)?
        {
            if self.evidence.stated_rules.is_none() {
                eprintln!(
                    "using rules {rules}, as in {source}; a change that the chain has scheduled since needs --rules"
                );
            }
            self.spec.rules = rules;
        }
        self.spec.runtime = runtime;
        self.write_cluster(&snapshot, report_progress)?;
        summary.runtime = Some(self.spec.runtime);
        Ok(summary)
    }

    /// Fetches the state that `selector` names from `sources`, creates the cluster from it, and
    /// prints the result. It asks the sources for the schedule, once they have supplied the
    /// header and again after the records, because one may answer only then, or get a new schedule.
    pub(crate) fn assemble_cluster(
        mut self,
        runtime: &Handle,
        sources: &[Source],
        selector: Selector,
        is_json: bool,
    ) -> Result<()> {
        let (directory, path) = (self.directory, self.directory.join(ASSEMBLY_DIRECTORY));
        let target = Target::find(runtime, sources, selector, &path)?;
        self.add_claims(sources);
        // A refusal should precede the download.
        self.select_claim(
            target.get_runtime(),
            target.get_rules(),
            target.get_height(),
        )?;
        kiroa_types::create_durable_directory(&path)
            .with_context(|| format!("cannot create {}", path.display()))?;
        let lock = File::open(&path)?;
        lock.try_lock()
            .with_context(|| format!("another process may be writing {}", path.display()))?;
        self.assembly_directory = Some(path.clone());
        let summary = run_with_progress(|report_progress| {
            let snapshot = Assembly::open(runtime, sources, target, &path)
                .and_then(|assembly| assembly.fetch_snapshot(report_progress))
                .with_context(|| {
                    format!("{} keeps what has arrived for another run", path.display())
                })?;
            self.add_claims(sources);
            let opened = OpenedSnapshot {
                trusted_header: snapshot.get_header(),
                summary: Summary::from_snapshot(&snapshot),
                snapshot,
            };
            self.create_cluster(opened, report_progress)
        })?;
        summary.print(is_json)?;
        print_next_steps(directory, &summary);
        Ok(())
    }
}

pub(super) fn print_next_steps(directory: &Path, summary: &Summary) {
    let (directory, next_height) = (directory.display(), summary.height.saturating_add(1));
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
