//! Stores the first committed version that a coordinator sees. After every node has restarted,
//! only this distinguishes a first start from replicas that were installed again with their
//! bootstrap markers, or the first election after a recovery from copies of the disks that the
//! recovery wrote (P3).

use std::{sync::OnceLock, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use kiroa_config::{Cluster, ConfigError};
use kiroa_protocol::api::ClusterStatus;
use kiroa_types::{NodeId, StateVersion};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

/// A coordinator with a hung disk delays its first results by at most this long.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Writes the latest of `versions`, and repeats a failed write. It drops `first_attempt` when the
/// first write has ended.
async fn store_records(
    cluster: Cluster,
    node: NodeId,
    mut versions: watch::Receiver<StateVersion>,
    first_attempt: oneshot::Sender<()>,
) {
    let (mut first_attempt, mut has_failed) = (Some(first_attempt), false);
    loop {
        let (cluster, version) = (cluster.clone(), *versions.borrow_and_update());
        let task = tokio::task::spawn_blocking(move || cluster.store_first_commit(node, version));
        let Ok(result) = task.await else { return };
        drop(first_attempt.take());
        let was_failing = std::mem::replace(&mut has_failed, result.is_err());
        match result {
            Ok(()) if versions.changed().await.is_ok() => {}
            Ok(()) => return,
            Err(error) => {
                if !was_failing {
                    tracing::warn!(%error, "cannot record the first commit; repeating the write");
                }
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

/// The task that writes the record.
struct Writer {
    versions: watch::Sender<StateVersion>,
    first_write: Shared<BoxFuture<'static, ()>>,
}

struct Heights {
    /// The disks with which this history began may hold the blocks up to this height.
    initial_height: u64,
    /// The height of the record that is stored or being written; 0 without one.
    recorded_height: u64,
}

pub(crate) struct FirstCommit {
    cluster: Cluster,
    node: NodeId,
    /// The version that an earlier process has stored.
    pub(crate) stored_version: Option<StateVersion>,
    heights: Mutex<Heights>,
    writer: OnceLock<Writer>,
}

impl FirstCommit {
    /// Reads the record of `node`. It fails if the record exists but is unusable.
    pub(crate) fn load_record(cluster: &Cluster, node: NodeId) -> Result<Self, ConfigError> {
        let stored_version = cluster.read_first_commit(node)?;
        Ok(Self {
            cluster: cluster.clone(),
            node,
            stored_version,
            heights: Mutex::new(Heights {
                initial_height: cluster.config.base.version.height,
                recorded_height: stored_version.map_or(0, |it| it.height),
            }),
            writer: OnceLock::new(),
        })
    }

    /// Calls [`Self::start_write`] with the committed version of `status`.
    pub(crate) fn observe_status(&self, status: &ClusterStatus) {
        // Nothing stores the height that a recovery has installed, but no later record requires less.
        if self.cluster.config.get_recovered_history_id().is_some() {
            let required_heights = status.partitions.iter().map(|it| it.record.required_height);
            let mut heights = self.heights.lock();
            heights.initial_height = required_heights.fold(heights.initial_height, u64::max);
        }
        self.start_write(status.committed.version);
    }

    /// Starts to store the committed `version`, if it is the first one that the initial disks lack.
    pub(crate) fn start_write(&self, version: StateVersion) {
        let mut heights = self.heights.lock();
        if !(heights.recorded_height..version.height).contains(&heights.initial_height) {
            return;
        }
        heights.recorded_height = version.height;
        if let Some(writer) = self.writer.get() {
            writer.versions.send_replace(version);
        }
        self.writer.get_or_init(|| {
            let (cluster, node) = (self.cluster.clone(), self.node);
            let ((versions, receiver), (first_attempt, first_attempt_end)) =
                (watch::channel(version), oneshot::channel());
            tokio::spawn(store_records(cluster, node, receiver, first_attempt));
            let first_write = tokio::time::timeout(WRITE_TIMEOUT, first_attempt_end);
            Writer {
                versions,
                first_write: first_write.map(drop).boxed().shared(),
            }
        });
    }

    /// Waits until the first write from [`Self::start_write`] has ended or timed out.
    pub(crate) async fn wait_for_write(&self) {
        if let Some(writer) = self.writer.get() {
            writer.first_write.clone().await;
        }
    }
}
