//! Stores the first committed version that a coordinator sees. After every node has restarted,
//! only this distinguishes a first start from replicas that were installed again with their
//! bootstrap markers (P3).

use std::{sync::OnceLock, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use kiroa_config::{Cluster, ConfigError};
use kiroa_types::{NodeId, StateVersion};
use tokio::sync::oneshot;

/// A coordinator with a hung disk delays its first results by at most this long.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Repeats the write until it succeeds. It drops `first_attempt` when the first one has ended.
async fn store_record(
    cluster: Cluster,
    node: NodeId,
    version: StateVersion,
    first_attempt: oneshot::Sender<()>,
) {
    let mut first_attempt = Some(first_attempt);
    loop {
        let cluster = cluster.clone();
        let task = tokio::task::spawn_blocking(move || cluster.store_first_commit(node, version));
        let Ok(Err(error)) = task.await else { return };
        if first_attempt.take().is_some() {
            tracing::warn!(%error, "cannot record the first commit; repeating the write");
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

pub(crate) struct FirstCommit {
    cluster: Cluster,
    node: NodeId,
    /// The version that an earlier process has stored.
    pub(crate) stored_version: Option<StateVersion>,
    write: OnceLock<Shared<BoxFuture<'static, ()>>>,
}

impl FirstCommit {
    /// Reads the record of `node`. It fails if the record exists but is unusable.
    pub(crate) fn load_record(cluster: &Cluster, node: NodeId) -> Result<Self, ConfigError> {
        Ok(Self {
            cluster: cluster.clone(),
            node,
            stored_version: cluster.read_first_commit(node)?,
            write: OnceLock::new(),
        })
    }

    /// Starts to store the committed `version`, if it is the first one above the base.
    pub(crate) fn start_write(&self, version: StateVersion) {
        if self.stored_version.is_some()
            || version.height <= self.cluster.config.base.version.height
        {
            return;
        }
        self.write.get_or_init(|| {
            let (cluster, node) = (self.cluster.clone(), self.node);
            let (first_attempt, first_attempt_end) = oneshot::channel();
            tokio::spawn(store_record(cluster, node, version, first_attempt));
            tokio::time::timeout(WRITE_TIMEOUT, first_attempt_end)
                .map(drop)
                .boxed()
                .shared()
        });
    }

    /// Waits until the first write from [`Self::start_write`] has ended or timed out.
    pub(crate) async fn wait_for_write(&self) {
        if let Some(write) = self.write.get() {
            write.clone().await;
        }
    }
}
