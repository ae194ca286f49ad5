//! The metrics of a node that belong to no component.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU16, AtomicU64, Ordering},
    },
    thread,
    time::Duration,
};

use kiroa_protocol::Metrics;
use kiroa_types::Rules;
use parking_lot::{Condvar, Mutex};

use crate::log_writer;

/// After this time, a scrape reports the previous sample of the data directory.
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
struct DirectorySample {
    quarantined_file_count: u64,
    /// The free and the total bytes of the volume.
    volume_bytes: Option<(u64, u64)>,
}

fn sample_directory(path: &Path) -> DirectorySample {
    let volume = rustix::fs::statvfs(path).ok();
    DirectorySample {
        quarantined_file_count: kiroa_storage::count_quarantined_files(path),
        volume_bytes: volume.map(|volume| {
            let count_bytes = |block_count: u64| block_count.saturating_mul(volume.f_frsize);
            (count_bytes(volume.f_bavail), count_bytes(volume.f_blocks))
        }),
    }
}

/// Runs system calls that a hung disk blocks, on at most one thread of its own.
struct Sampler<T> {
    /// The last sample, and whether a thread is taking the next.
    state: Mutex<(T, bool)>,
    completion: Condvar,
}

impl<T: Copy + Send + 'static> Sampler<T> {
    fn new(first_sample: T) -> Arc<Self> {
        Arc::new(Self {
            state: Mutex::new((first_sample, false)),
            completion: Condvar::new(),
        })
    }

    /// Returns the result of `take_sample`, or the last sample if that takes longer than `timeout`
    /// or an earlier call is still running.
    fn refresh_sample(
        self: &Arc<Self>,
        timeout: Duration,
        take_sample: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (mut state, sampler) = (self.state.lock(), self.clone());
        if !state.1 {
            let store_sample = move || {
                let sample = take_sample();
                *sampler.state.lock() = (sample, false);
                sampler.completion.notify_all();
            };
            state.1 = thread::Builder::new().spawn(store_sample).is_ok();
            (self.completion).wait_while_for(&mut state, |(_, is_running)| *is_running, timeout);
        }
        state.0
    }
}

pub(crate) struct ProcessMetrics {
    data_directory: PathBuf,
    directory_sampler: Arc<Sampler<DirectorySample>>,
    versions: Vec<(&'static str, String)>,
    revision: AtomicU64,
    /// The loaded schedule, while the node runs with another one.
    pending_rules: Mutex<Option<Rules>>,
    config_digest: AtomicU64,
    protocol_version: AtomicU64,
    min_tolerance: AtomicU16,
    has_incomplete_replica_change: AtomicBool,
    /// The settings that the node started with.
    tuning: String,
    has_reload_failure: AtomicBool,
    /// `None` unless the node is a state node.
    memory_share_bytes: Option<u64>,
}

impl ProcessMetrics {
    pub(crate) fn new(
        data_directory: PathBuf,
        versions: Vec<(&'static str, String)>,
        revision: u64,
        tuning: String,
        memory_share_bytes: Option<u64>,
    ) -> Self {
        Self {
            directory_sampler: Sampler::new(sample_directory(&data_directory)),
            data_directory,
            versions,
            revision: revision.into(),
            pending_rules: Mutex::default(),
            config_digest: 0.into(),
            protocol_version: 0.into(),
            min_tolerance: 0.into(),
            has_incomplete_replica_change: false.into(),
            tuning,
            has_reload_failure: false.into(),
            memory_share_bytes,
        }
    }

    /// Records the loaded revision of `cluster.toml`, and returns the previous one.
    pub(crate) fn replace_revision(&self, revision: u64) -> u64 {
        self.revision.swap(revision, Ordering::Release)
    }

    /// Records the loaded `config`, and the `digest` of its file.
    pub(crate) fn set_config(&self, config: &kiroa_config::ClusterConfig, digest: u64) {
        self.has_incomplete_replica_change
            .store(config.has_incomplete_replica_change(), Ordering::Relaxed);
        self.protocol_version
            .store(config.protocol_version.into(), Ordering::Relaxed);
        self.config_digest.store(digest, Ordering::Relaxed);
        self.min_tolerance
            .store(config.min_tolerance, Ordering::Relaxed);
    }

    /// Returns the bound of the loaded `cluster.toml`.
    pub(crate) fn get_tolerance_bound(&self) -> kiroa_api::ToleranceBound {
        kiroa_api::ToleranceBound {
            revision: self.revision.load(Ordering::Acquire),
            min_tolerance: self.min_tolerance.load(Ordering::Relaxed),
        }
    }

    /// Records the schedule that the node will restart with. Call it before [`Self::replace_revision`].
    pub(crate) fn set_pending_rules(&self, rules: Option<Rules>) {
        *self.pending_rules.lock() = rules;
    }

    pub(crate) fn set_reload_failure(&self, has_failure: bool) {
        self.has_reload_failure
            .store(has_failure, Ordering::Relaxed);
    }

    /// Blocks for up to [`SAMPLE_TIMEOUT`], so it must not run on an I/O thread.
    pub(crate) fn collect_metrics(&self, metrics: &mut Metrics) {
        let path = self.data_directory.clone();
        let sample = (self.directory_sampler)
            .refresh_sample(SAMPLE_TIMEOUT, move || sample_directory(&path));
        let help = "1, with the versions of the node's program as labels.";
        metrics.add_gauge("build_info", help, 1).labels = self.versions.clone();
        metrics.add_gauge(
            "config_revision",
            "The revision of cluster.toml that the node has loaded.",
            self.revision.load(Ordering::Acquire),
        );
        // Read after the revision, so that the schedule is never the older of the two.
        let pending_rules = self.pending_rules.lock().as_ref().map(Rules::to_string);
        let help = "1 while the node awaits a restart for the loaded schedule, which is the label.";
        (metrics.add_gauge("config_pending_rules", help, pending_rules.is_some().into()))
            .add_label("rules", pending_rules.unwrap_or_default());
        metrics.add_gauge(
            "config_protocol",
            "The protocol version in the loaded cluster.toml.",
            self.protocol_version.load(Ordering::Relaxed),
        );
        metrics.add_gauge(
            "config_digest",
            "A digest of the node names, history, targets and credentials in the loaded cluster.toml.",
            self.config_digest.load(Ordering::Relaxed),
        );
        metrics.add_gauge(
            "config_incomplete_replica_change",
            "1 until the loaded cluster.toml has the revision that completes a change of the replicas.",
            self.has_incomplete_replica_change.load(Ordering::Relaxed).into(),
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
            sample.quarantined_file_count,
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
        if let Some(share_bytes) = self.memory_share_bytes {
            let help = "The state node's share of the memory of its host or container.";
            metrics.add_gauge("memory_share_bytes", help, share_bytes);
        }
        if let Some((free_bytes, size_bytes)) = sample.volume_bytes {
            metrics.add_gauge(
                "disk_free_bytes",
                "Space that the node may still use on the volume of its data directory.",
                free_bytes,
            );
            metrics.add_gauge(
                "disk_size_bytes",
                "Size of the volume of the data directory.",
                size_bytes,
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn hung_sample_blocks_no_scrape_and_starts_no_second_thread() {
        let (sampler, long_timeout) = (Sampler::new(0), Duration::from_secs(3600));
        assert_eq!(sampler.refresh_sample(long_timeout, || 1), 1);
        let (sender, receiver) = mpsc::channel();
        let wait_for_disk = move || receiver.recv().unwrap();
        assert_eq!(sampler.refresh_sample(SAMPLE_TIMEOUT, wait_for_disk), 1);
        assert_eq!(sampler.refresh_sample(long_timeout, || 3), 1);
        sender.send(2).unwrap();
        (sampler.completion).wait_while(&mut sampler.state.lock(), |(_, is_running)| *is_running);
        assert_eq!(sampler.refresh_sample(long_timeout, || 4), 4);
    }
}
