//! `kiroa snapshot import`.

use std::path::PathBuf;

use anyhow::Result;
use kiroa_storage::Progress;

use super::{
    new_cluster::NewCluster, settings::ClusterSettings, summary::Summary, trusted::TrustedSnapshot,
};

/// Verify a snapshot and create a new cluster that continues from it
///
/// This is `kiroa init` with a snapshot in place of a genesis file: the cluster gets a new history
/// and new credentials, and no existing cluster is overwritten. It keeps the exported cluster's
/// tuning and added clients, which --header has.
#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    /// The directory to create the cluster in
    #[arg(long = "dir", value_name = "DIRECTORY")]
    pub(super) directory: PathBuf,
    #[command(flatten)]
    snapshot: TrustedSnapshot,
    #[command(flatten)]
    cluster: NewCluster,
}

impl Arguments {
    pub(super) fn import_snapshot(&self, report_progress: &Progress<'_>) -> Result<Summary> {
        let opened = self.snapshot.open_snapshot()?;
        let header_path = self.snapshot.header.as_deref();
        let settings = header_path.map(ClusterSettings::read_header_file);
        let claims = match (header_path, &settings) {
            (Some(path), Some(Ok(Some(settings)))) => settings.list_claims(path.display()),
            _ => Vec::new(),
        };
        let read_settings = || settings.unwrap_or(Ok(None));
        let mut import = self
            .cluster
            .prepare_import(&self.directory, read_settings)?;
        import.evidence.claims = claims;
        import.evidence.is_untrusted = self.snapshot.trusted_header_hash.is_some();
        import.create_cluster(opened, report_progress)
    }
}
