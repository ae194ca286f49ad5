//! The Prometheus metrics of a backup.

use std::{
    io,
    net::TcpListener,
    sync::Arc,
    time::{Duration, SystemTime},
};

use axum::{Router, routing};
use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};
use tokio::runtime::Handle;

const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Returns the distance of a stored `time` from now. One in the future came from a wrong clock, and
/// must not count as recent until then.
pub(crate) fn measure_age(time: SystemTime) -> Duration {
    time.elapsed().unwrap_or_else(|error| error.duration())
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Values {
    /// The highest height that the listed objects cover.
    pub(crate) height: Option<u64>,
    pub(crate) current_at: Option<SystemTime>,
    pub(crate) base_completed_at: Option<SystemTime>,
    pub(crate) written_bytes: u64,
    pub(crate) error_count: u64,
    pub(crate) gap_count: u64,
}

/// What a [`BackupWriter`](crate::BackupWriter) has achieved. Ages are computed at each scrape, so
/// they also grow while the writer hangs.
#[derive(Clone, Default)]
pub struct BackupMetrics(pub(crate) Arc<Mutex<Values>>);

impl BackupMetrics {
    fn encode_text(&self) -> String {
        let (values, mut registry) = (*self.0.lock(), Registry::with_prefix("kiroa_backup"));
        let get_age = |time| measure_age(time).as_secs_f64();
        for (name, help, value) in [
            (
                "age_seconds",
                "Time since the backup last had every committed block",
                values.current_at.map(get_age),
            ),
            (
                "base_age_seconds",
                "Time since the latest base was completed",
                values.base_completed_at.map(get_age),
            ),
            (
                "height",
                "The highest height that can be restored",
                values.height.map(|height| height as f64),
            ),
        ] {
            if let Some(value) = value {
                registry.register(name, help, ConstGauge::new(value));
            }
        }
        for (name, help, value) in [
            (
                "written_bytes",
                "Size of the written segments and log",
                values.written_bytes,
            ),
            (
                "errors",
                "Steps that failed and are repeated, and losses of objects",
                values.error_count,
            ),
            (
                "gaps",
                "Times that the cluster had dropped the next block",
                values.gap_count,
            ),
        ] {
            registry.register(name, help, ConstCounter::new(value));
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string grows");
        text
    }

    /// Answers `/metrics` in plaintext on `listener`, as a task of `runtime`.
    pub fn spawn_server(&self, runtime: &Handle, listener: TcpListener) -> io::Result<()> {
        let (_context, metrics) = (runtime.enter(), self.clone());
        listener.set_nonblocking(true)?;
        let listener = tokio::net::TcpListener::from_std(listener)?;
        let get_metrics =
            async move || ([("content-type", OPENMETRICS_TYPE)], metrics.encode_text());
        let router = Router::new().route("/metrics", routing::get(get_metrics));
        runtime.spawn(axum::serve(listener, router).into_future());
        Ok(())
    }
}
