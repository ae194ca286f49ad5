//! The shard state machine.

mod options;
mod request;

use std::sync::Arc;

use kiroa_protocol::{Input, Machine, Metrics, Outbox, Timestamp};
use kiroa_types::{Runtime, Topology};
pub use options::ShardOptions;
pub use request::{PreloadError, PreloadedBatch, ShardRequest, ShardResponse};

/// Verifies and executes slices of blocks.
pub struct Shard;

/// The result of a shard's job.
pub struct ShardCompletion;

impl Shard {
    /// Creates shard `index`.
    pub fn new(_: Topology, _index: u16, _: Arc<dyn Runtime>, _: ShardOptions) -> Self {
        Self
    }
}

impl Machine for Shard {
    type Request = ShardRequest;
    type Response = ShardResponse;
    type Completion = ShardCompletion;

    fn handle_input(&mut self, _: Timestamp, _: Input<Self>, _: &mut Outbox<Self>) {}

    fn poll_timeout(&self) -> Option<Timestamp> {
        None
    }

    fn collect_metrics(&self, _: &mut Metrics) {}
}
