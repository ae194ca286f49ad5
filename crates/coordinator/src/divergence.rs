//! The divergence that a coordinator knows, and the replicas that have stored it.

use std::collections::BTreeSet;

use kiroa_protocol::api::ApiError;
use kiroa_types::{Divergence, NodeId};

use crate::replicas::Replicas;

/// The first protocol version with messages for a divergence.
const MIN_PROTOCOL_VERSION: u16 = 7;

#[derive(Default)]
pub(crate) struct DivergenceState {
    /// The one with the lowest height.
    divergence: Option<Divergence>,
    /// The replicas that have stored it.
    holders: BTreeSet<NodeId>,
    is_announced: bool,
    /// Whether it is as durable as the protocol can make it.
    is_durable: bool,
}

impl DivergenceState {
    /// Returns whether `height` must never commit.
    pub(crate) fn blocks_height(&self, height: u64) -> bool {
        (self.divergence.as_ref()).is_some_and(|it| it.height <= height)
    }

    /// Records `divergence`, which `holder` has stored.
    pub(crate) fn record_report(&mut self, divergence: Divergence, holder: Option<NodeId>) {
        let height = divergence.height;
        if divergence.precedes(self.divergence.as_ref()) {
            let detail = &divergence.detail;
            tracing::error!(height, detail, "results disagree; commits are stopped");
            *self = Self {
                divergence: Some(divergence),
                ..Self::default()
            };
        }
        if self
            .divergence
            .as_ref()
            .is_some_and(|it| it.height == height)
        {
            self.holders.extend(holder);
        }
    }

    /// Returns the divergence for each of `nodes` that lacks it, if it is new or `is_round`.
    pub(crate) fn poll_announcements(
        &mut self,
        nodes: impl Iterator<Item = NodeId>,
        is_round: bool,
        protocol_version: u16,
    ) -> Vec<(NodeId, Divergence)> {
        let is_due = (is_round || !self.is_announced) && protocol_version >= MIN_PROTOCOL_VERSION;
        let Some(divergence) = self.divergence.as_ref().filter(|_| is_due) else {
            return Vec::new();
        };
        self.is_announced = true;
        let recipients = nodes.filter(|node| !self.holders.contains(node));
        recipients.map(|node| (node, divergence.clone())).collect()
    }

    /// Records that `node` has sent a status without a divergence, as after the loss of its disk.
    pub(crate) fn remove_holder(&mut self, node: NodeId) {
        self.holders.remove(&node);
    }

    /// Notes whether a majority of some partition has the divergence. Every election then finds it.
    pub(crate) fn update_durability(&mut self, replicas: &Replicas, protocol_version: u16) {
        self.is_durable |= self.divergence.is_some()
            && (protocol_version < MIN_PROTOCOL_VERSION
                || (replicas.iter_partitions())
                    .any(|it| it.has_majority(|replica| self.holders.contains(&replica.node()))));
    }

    /// Returns the reason that no block is taken. A client gets the final error only once no restart
    /// can take it back.
    pub(crate) fn find_problem(&self) -> Option<ApiError> {
        let Divergence { height, detail } = self.divergence.clone()?;
        Some(match self.is_durable {
            true => ApiError::Divergence { height, detail },
            false => ApiError::PartitionUnavailable {
                partition: 0,
                detail: format!(
                    "no majority has stored that results disagree at height {height}: {detail}"
                ),
            },
        })
    }
}
