//! The tuning parameters of the simulated nodes.

use kiroa_coordinator::CoordinatorOptions;
use kiroa_protocol::LinkOptions;
use kiroa_shard::ShardOptions;
use kiroa_state_service::ReplicaOptions;

use crate::random::{Random, millis};

/// The options of every role.
#[derive(Clone, Copy, Debug)]
pub struct NodeOptions {
    /// The options of every coordinator.
    pub coordinator: CoordinatorOptions,
    /// The options of every shard.
    pub shard: ShardOptions,
    /// The options of every replica.
    pub replica: ReplicaOptions,
    /// The options of every link.
    pub link: LinkOptions,
}

impl Default for NodeOptions {
    /// Production timeouts, with sizes at which small blocks use every shard and cause checkpoints.
    fn default() -> Self {
        Self {
            coordinator: CoordinatorOptions {
                min_slice_transactions: 1,
                chains_per_seed: 5,
                probe_bytes: 1 << 10,
                backup_burst_bytes: 80 << 10,
                ..CoordinatorOptions::default()
            },
            shard: ShardOptions {
                min_stored_key_count: 8,
                ..ShardOptions::default()
            },
            replica: ReplicaOptions::for_tests(),
            link: LinkOptions::default(),
        }
    }
}

impl NodeOptions {
    pub(super) fn draw_options(random: &mut Random) -> Self {
        let mut options = Self::default();
        let Self {
            coordinator,
            shard,
            replica,
            link,
        } = &mut options;
        link.max_control_bytes = random.choose_item(&[300, 300, 4 << 10]);
        coordinator.pipeline_depth = random.choose_item(&[1, 2, 4, 8, 8, 32]);
        coordinator.min_slice_transactions = random.choose_item(&[1, 1, 1, 3]);
        coordinator.max_hops = random.choose_item(&[1, 1, 2, 4, 16]);
        coordinator.request_timeout = random.choose_item(&[500, 2000, 5000].map(millis));
        shard.verification_chunk_transactions = random.choose_item(&[2, 640]);
        if shard.verification_chunk_transactions == 2 {
            // Small slices then send their outputs in two parts, as large ones do.
            shard.min_early_update_count = 1;
            shard.unshared_chunk_count = 0;
        }
        shard.max_preloaded_bytes = random.choose_item(&[8 << 10, 256 << 20]);
        replica.retained_version_count = random.choose_item(&[0, 1, 4, 64]);
        replica.watermark_flush_delay = random.choose_item(&[1, 20, 300].map(millis));
        replica.checkpoint_step_interval = random.choose_item(&[1, 20, 100].map(millis));
        replica.catch_up_reply_bytes = random.choose_item(&[1, 512, 2 << 20]);
        let storage = &mut replica.storage;
        storage.log_segment_bytes = random.choose_item(&[4 << 10, 16 << 10, 64 << 10]);
        storage.log_fill_bytes = 2 * storage.log_segment_bytes as usize;
        storage.retained_block_count = random.choose_item(&[0, 1, 4, 1024]);
        storage.min_checkpoint_log_bytes = random.choose_item(&[4 << 10, 32 << 10, 128 << 10]);
        storage.step_bytes = random.choose_item(&[1, 512, 2 << 20]);
        storage.checkpoint_sync_bytes = random.choose_item(&[512, 512 << 10]);
        storage.segment_count = random.choose_item(&[None, Some(2), Some(4)]);
        storage.max_segment_bytes = random.choose_item(&[2 << 10, 8 << 20]);
        options.coordinator.max_run_bytes = random.choose_item(&[600, 1 << 20, 1 << 20]);
        options
    }
}
