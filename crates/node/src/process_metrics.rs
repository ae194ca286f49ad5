//! The metrics of a node that belong to no component.

use std::{
    path::PathBuf,
    sync::atomic::{AtomicBool, AtomicU64, Ordering},
};

use kiroa_protocol::Metrics;

use crate::log_writer;

pub(crate) struct ProcessMetrics {
    data_directory: PathBuf,
    versions: Vec<(&'static str, String)>,
    revision: AtomicU64,
    /// The settings that the node started with.
    tuning: String,
    has_reload_failure: AtomicBool,
}

impl ProcessMetrics {
    pub(crate) fn new(
        data_directory: PathBuf,
        versions: Vec<(&'static str, String)>,
        revision: u64,
        tuning: String,
    ) -> Self {
        Self {
            data_directory,
            versions,
            revision: revision.into(),
            tuning,
            has_reload_failure: false.into(),
        }
    }

    /// Records the loaded revision of `cluster.toml`, and returns the previous one.
    pub(crate) fn replace_revision(&self, revision: u64) -> u64 {
        self.revision.swap(revision, Ordering::Relaxed)
    }

    pub(crate) fn set_reload_failure(&self, has_failure: bool) {
        self.has_reload_failure
            .store(has_failure, Ordering::Relaxed);
    }

    /// Makes a system call on the data directory, so it must not run on an I/O thread.
    pub(crate) fn collect_metrics(&self, metrics: &mut Metrics) {
        let help = "1, with the versions of the node's program as labels.";
        metrics.add_gauge("build_info", help, 1).labels = self.versions.clone();
        metrics.add_gauge(
            "config_revision",
            "The revision of cluster.toml that the node has loaded.",
            self.revision.load(Ordering::Relaxed),
        );
        metrics.add_gauge(
            "config_reload_failure",
            "1 while the node cannot load the current files of its cluster directory.",
            self.has_reload_failure.load(Ordering::Relaxed).into(),
        );
        let help = "1, with the tuning that the node started with as a label.";
        (metrics.add_gauge("tuning_info", help, 1)).add_label("settings", &self.tuning);
        metrics.add_gauge(
            "quarantined_files",
            "Files in the data directory that were renamed to damaged.* at a start.",
            kiroa_storage::count_quarantined_files(&self.data_directory),
        );
        metrics.add_counter(
            "dropped_log_lines",
            "Log lines lost because the destination was slow, full or closed.",
            log_writer::count_dropped_lines(),
        );
        metrics
            .add_gauge(
                "signature_backend",
                "1 for the selected Ed25519 backend. Only shards verify signatures.",
                1,
            )
            .add_label("backend", kiroa_ed25519::Backend::get_selected().as_str());
        if let Ok(volume) = rustix::fs::statvfs(&self.data_directory) {
            metrics.add_gauge(
                "disk_free_bytes",
                "Space that the node may still use on the volume of its data directory.",
                volume.f_bavail.saturating_mul(volume.f_frsize),
            );
            metrics.add_gauge(
                "disk_size_bytes",
                "Size of the volume of the data directory.",
                volume.f_blocks.saturating_mul(volume.f_frsize),
            );
        }
    }
}
