//! The settings that a restore takes over from the exported cluster.

use std::{
    collections::BTreeMap,
    path::{self, Path, PathBuf},
};

use anyhow::{Context, Result};
use kiroa_backup::RunningConfig;
use kiroa_config::{ClientRole, Cluster, ClusterConfig, Tuning};
use kiroa_harness::read_text;
use kiroa_types::{Hash, Rules};
use serde::{Deserialize, Serialize};

use super::schedule::ScheduleClaim;

/// A halt precedes the export that goes back from a wrong block, and must not outlast it.
const HALT_HEIGHT: &str = "coordinator.halt_height";

/// The `settings` of a header file, or of a backup.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClusterSettings {
    pub(super) tuning: Tuning,
    /// The added clients that are not revoked.
    pub(super) clients: BTreeMap<String, ClientRole>,
    /// The whole schedule. A state has only the part up to its height.
    #[serde(default)]
    pub(super) rules: Rules,
    /// See [`RunningConfig::conflicting_rules`].
    #[serde(skip_serializing_if = "Option::is_none")]
    conflicting_rules: Option<Rules>,
    origin: Option<Origin>,
}

/// The cluster directory or bundle through which settings were read.
#[derive(Debug, Serialize, Deserialize)]
struct Origin {
    directory: String,
    cluster_id: Hash,
    revision: u64,
}

/// A header file: the fields of `summary`, which all validators share, and the settings of one.
#[derive(Serialize, Deserialize)]
pub(super) struct HeaderFile<S> {
    #[serde(flatten)]
    pub(super) summary: S,
    /// Earlier releases wrote none.
    pub(super) settings: Option<ClusterSettings>,
}

impl ClusterSettings {
    pub(super) fn read_header_file(path: &Path) -> Result<Option<Self>> {
        let file: HeaderFile<serde_json::Value> = serde_json::from_str(&read_text(path)?)
            .with_context(|| format!("{} has invalid settings", path.display()))?;
        Ok(file.settings)
    }

    /// Returns the settings of the `running` cluster, which were read through `directory`.
    pub(crate) fn from_running_config(running: &RunningConfig, directory: &Path) -> Self {
        Self {
            conflicting_rules: running.conflicting_rules.clone(),
            ..Self::from_config(&running.config, directory)
        }
    }

    fn from_config(config: &ClusterConfig, directory: &Path) -> Self {
        let mut tuning = config.tuning.clone();
        tuning.remove_setting(HALT_HEIGHT);
        let records = config.credentials.iter().filter(|(_, it)| !it.is_revoked());
        let clients = records.filter_map(|(name, record)| Some((name.clone(), record.role?)));
        Self {
            tuning,
            clients: clients.collect(),
            rules: config.rules.clone(),
            conflicting_rules: None,
            origin: path::absolute(directory).ok().map(|directory| Origin {
                directory: directory.display().to_string(),
                cluster_id: config.cluster_id,
                revision: config.revision,
            }),
        }
    }

    /// Lists the schedules of these settings of `source`, and that of their origin if this host has a
    /// later revision of it.
    pub(super) fn list_claims(&self, source: impl ToString) -> Vec<ScheduleClaim> {
        let later_claim = self.origin.as_ref().and_then(|origin| {
            let config = Cluster::open(&origin.directory).ok()?.config;
            (config.cluster_id == origin.cluster_id && config.revision > origin.revision)
                .then(|| ScheduleClaim::from_schedule(&origin.directory, config.rules))
        });
        let (rules, conflicting_rules) = (self.rules.clone(), self.conflicting_rules.clone());
        let claims = ScheduleClaim::list_for_cluster(&source.to_string(), rules, conflicting_rules);
        claims.into_iter().chain(later_claim).collect()
    }
}

#[derive(Debug, clap::Args)]
pub(super) struct SettingsArguments {
    /// Take [tuning], the added clients and the rules from this cluster directory
    #[arg(long, value_name = "DIRECTORY")]
    settings_from: Option<PathBuf>,
    /// Take only the rules from the header file or backup, as for another validator's
    #[arg(long, conflicts_with = "settings_from")]
    default_settings: bool,
}

impl SettingsArguments {
    pub(super) fn has_directory(&self) -> bool {
        self.settings_from.is_some()
    }

    /// Returns the selected settings, and tells the operator which they are.
    pub(super) fn select_settings(
        &self,
        read_settings: impl FnOnce() -> Result<Option<ClusterSettings>>,
    ) -> Result<ClusterSettings> {
        let settings = match &self.settings_from {
            Some(directory) => Some(ClusterSettings::from_config(
                &Cluster::open(directory)?.config,
                directory,
            )),
            None => read_settings()?,
        };
        if self.default_settings {
            return Ok(ClusterSettings {
                rules: settings.map(|it| it.rules).unwrap_or_default(),
                ..ClusterSettings::default()
            });
        }
        let Some(settings) = settings else {
            eprintln!(
                "warning: the exported cluster's [tuning] and added clients are unknown, so the new \
                 cluster has neither; pass --settings-from or --default-settings"
            );
            return Ok(ClusterSettings::default());
        };
        kiroa_node::check_tuning(&settings.tuning)
            .context("the exported cluster's tuning is invalid; pass --default-settings")?;
        if !settings.tuning.is_empty() {
            eprintln!(
                "keeping the tuning {}",
                settings.tuning.format_assignments()
            );
        }
        for name in settings.clients.keys() {
            eprintln!("keeping the client {name}, with new credentials");
        }
        Ok(settings)
    }
}
