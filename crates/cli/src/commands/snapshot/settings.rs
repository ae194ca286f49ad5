//! The settings that a restore takes over from the exported cluster.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use kiroa_config::{ClientRole, Cluster, ClusterConfig, Tuning};
use kiroa_harness::read_text;
use serde::{Deserialize, Serialize};

/// A halt precedes the export that goes back from a wrong block, and must not outlast it.
const HALT_HEIGHT: &str = "coordinator.halt_height";

/// The `settings` of a header file.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct ClusterSettings {
    pub(super) tuning: Tuning,
    /// The added clients that are not revoked.
    pub(super) clients: BTreeMap<String, ClientRole>,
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
    pub(super) fn from_config(config: &ClusterConfig) -> Self {
        let mut tuning = config.tuning.clone();
        tuning.remove_setting(HALT_HEIGHT);
        let records = config.credentials.iter().filter(|(_, it)| !it.is_revoked());
        let clients = records.filter_map(|(name, record)| Some((name.clone(), record.role?)));
        Self {
            tuning,
            clients: clients.collect(),
        }
    }
}

#[derive(Debug, clap::Args)]
pub(super) struct SettingsArguments {
    /// Take [tuning] and the added clients from this cluster directory [default: from --header]
    #[arg(long, value_name = "DIRECTORY")]
    settings_from: Option<PathBuf>,
    /// Take neither from --header, as for another validator's snapshot
    #[arg(long, conflicts_with = "settings_from")]
    default_settings: bool,
}

impl SettingsArguments {
    /// Returns the selected settings, and tells the operator which they are.
    pub(super) fn read_settings(&self, header_path: Option<&Path>) -> Result<ClusterSettings> {
        let settings = match (&self.settings_from, header_path) {
            _ if self.default_settings => return Ok(ClusterSettings::default()),
            (Some(directory), _) => Some(ClusterSettings::from_config(
                &Cluster::open(directory)?.config,
            )),
            (None, Some(path)) => {
                serde_json::from_str::<HeaderFile<serde_json::Value>>(&read_text(path)?)
                    .with_context(|| format!("{} has invalid settings", path.display()))?
                    .settings
            }
            (None, None) => None,
        };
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
