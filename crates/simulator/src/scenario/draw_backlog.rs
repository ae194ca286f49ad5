//! A backlog on slow disks or links, which must drain while they stay slow.

use std::time::Duration;

use kiroa_protocol::Connection;

use super::{Phase, Scenario};
use crate::{
    Fault, FaultKind, FrameAction, FrameFilter, NodeSet,
    random::{Random, millis},
};

/// A client with a smaller window builds no backlog.
const MIN_CLIENT_WINDOW: u64 = 8;

impl Scenario {
    /// Appends such a phase to some scenarios.
    pub(super) fn draw_backlog(&mut self, random: &mut Random) {
        if self.client.window < MIN_CLIENT_WINDOW || !random.draw_bool(0.6) {
            return;
        }
        let is_paged = self.options.replica.storage.memory_bytes < u64::MAX;
        let (nodes, kind) = if is_paged && random.draw_bool(0.7) {
            let reads_per_second = random.choose_item(&[30, 100, 1000]);
            (
                NodeSet::Replicas,
                FaultKind::LimitReadRate(reads_per_second),
            )
        } else if self.client.query_probability > 0.0 {
            // No window bounds the client's queries, and a link gives them the priority of blocks.
            return;
        } else {
            let action = FrameAction::LimitRate(random.choose_item(&[24_000, 100_000, 500_000]));
            let filter = FrameFilter::Connection(Connection::Bulk);
            let nodes = random.choose_item(&[NodeSet::Replicas, NodeSet::Shards]);
            (nodes, FaultKind::affect_links(NodeSet::All, filter, action))
        };
        self.phases.push(Phase {
            // The client's window, and the blocks that it submits behind that.
            required_block_count: self.client.window + 2,
            client_interval: Some(millis(2)),
            faults: vec![Fault::new(Duration::ZERO, Fault::WHOLE_PHASE, nodes, kind)],
            ..Phase::default()
        });
    }
}
