//! Stores the first committed version that a coordinator sees. After every node has restarted,
//! only this distinguishes a first start from replicas that were installed again with their
//! bootstrap markers (P3).

use std::{sync::OnceLock, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use kiroa_config::Cluster;
use kiroa_types::{NodeId, StateVersion};

/// A coordinator with a hung disk delays its first results by at most this long.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct FirstCommit {
    cluster: Cluster,
    node: NodeId,
    /// The version that an earlier process has stored.
    pub(crate) stored_version: Option<StateVersion>,
    write: OnceLock<Shared<BoxFuture<'static, ()>>>,
}

impl FirstCommit {
    /// Reads the record of `node`. An unusable record counts as absent, and is written again.
    pub(crate) fn load_record(cluster: &Cluster, node: NodeId) -> Self {
        let stored_version = cluster.read_first_commit(node).unwrap_or_else(|error| {
            tracing::warn!(%error, "ignoring the record of the first commit");
            None
        });
        Self {
            cluster: cluster.clone(),
            node,
            stored_version,
            write: OnceLock::new(),
        }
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
            let task = tokio::task::spawn_blocking(move || {
                if let Err(error) = cluster.store_first_commit(node, version) {
                    tracing::warn!(%error, "cannot record the first commit");
                }
            });
            tokio::time::timeout(WRITE_TIMEOUT, task)
                .map(drop)
                .boxed()
                .shared()
        });
    }

    /// Waits until a write from [`Self::start_write`] has ended or timed out.
    pub(crate) async fn wait_for_write(&self) {
        if let Some(write) = self.write.get() {
            write.clone().await;
        }
    }
}
