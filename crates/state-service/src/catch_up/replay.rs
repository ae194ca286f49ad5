//! Committing a long run of fetched records in one job, which hashes only the last version.
//! See `journal/catch-up.md`.

use kiroa_protocol::JobClass;
use kiroa_storage::{BlockRecord, CommittedHeader, LogEntry, Storage};
use kiroa_trie::Store;

use super::fetch::{MAX_QUEUED_BYTES, MAX_QUEUED_RECORDS, count_record_bytes};
use crate::{
    ReplicaError, ReplicaOptions,
    error::Result,
    jobs::{Context, StateEvent},
    leadership::Epochs,
    replica::LoadedState,
};

/// Number of blocks in one synced append, which bounds the delay of other replicas on the disk.
const BLOCKS_PER_APPEND: usize = 8;

/// Consecutive committed blocks with a peer's roots; never empty.
pub(crate) type ReplayedBlocks = Vec<(BlockRecord, CommittedHeader)>;

/// Logs `blocks` only after the store has reproduced the last one's root (P1).
fn replay_blocks(
    store: &Store,
    storage: &Storage,
    unlogged_headers: Vec<CommittedHeader>,
    blocks: ReplayedBlocks,
) -> Result<ReplayedBlocks> {
    let (base, (_, last)) = (blocks[0].0.base_version, &blocks[blocks.len() - 1]);
    let (version, peer_root) = (last.header.version, last.subtree_root);
    let write_sets: Vec<_> = (blocks.iter().map(|(record, _)| &record.write_set[..])).collect();
    let root = store.replay_write_sets(base, version, &write_sets)?;
    if root != peer_root {
        let detail = format!("the root is {root:?}, but a peer has {peer_root:?}");
        return Err(ReplicaError::Divergence { version, detail });
    }
    let mut entries: Vec<_> = unlogged_headers.into_iter().map(LogEntry::Commit).collect();
    for chunk in blocks.chunks(BLOCKS_PER_APPEND) {
        for (record, header) in chunk {
            entries.extend([LogEntry::Block(record.clone()), LogEntry::Commit(*header)]);
        }
        storage.append(&std::mem::take(&mut entries), true)?;
    }
    Ok(blocks)
}

impl LoadedState {
    /// Iterates over the first fetched records while a peer has supplied their headers. They fill
    /// at most half of the queue, so that the next ones arrive during a replay.
    fn iter_replayable(&self) -> impl Iterator<Item = (&BlockRecord, CommittedHeader)> {
        let mut byte_count = 0;
        let records = self.fetched.iter_records().take(MAX_QUEUED_RECORDS / 2);
        records.map_while(move |record| {
            byte_count += count_record_bytes(record);
            let header = self.chain.find_peer_header(record.version)?;
            (byte_count <= MAX_QUEUED_BYTES / 2).then_some((record, header))
        })
    }

    /// Returns whether enough records for a replay follow versions that will all commit.
    fn is_replay_due(&self, options: &ReplicaOptions) -> bool {
        let (chain, min_count) = (&self.chain, options.min_replay_block_count);
        self.fetched.get_first_record().is_some_and(|first| {
            chain.contains_version(first.base_version)
                && chain.versions.keys().all(|&version| {
                    version.height < first.version.height
                        && chain.find_committed_version(version.height) == Some(version)
                })
                && chain.find_last_header_height() >= first.version.height
                && self.iter_replayable().take(min_count).count() == min_count
        })
    }

    /// Starts a replay if one is due and the store is idle. Returns whether one is due or running;
    /// then no other job may begin to stage, prune or checkpoint.
    pub(crate) fn start_replay(
        &mut self,
        context: &mut Context,
        epochs: &Epochs,
        options: &ReplicaOptions,
    ) -> bool {
        if self.is_replaying {
            return true;
        }
        self.fetched
            .remove_records_through(self.chain.get_watermark().height);
        // Without a leader, no block may follow the answer to an election.
        if epochs.leader.is_none() || !self.is_replay_due(options) {
            return false;
        }
        let is_busy = self.fetched.is_decoding
            || self.log.is_appending()
            || self.maintenance.is_running()
            || self.hashing_job_count > 0;
        if self.chain.versions.is_empty() && !is_busy {
            let blocks = self.iter_replayable();
            let blocks = blocks
                .map(|(record, header)| (record.clone(), header))
                .collect();
            let headers = self.log.begin_external_append(epochs);
            let (store, storage) = (self.chain.store.clone(), self.storage.clone());
            self.is_replaying = true;
            context.run_state_job(JobClass::Background, self.generation, move || {
                StateEvent::Replayed(replay_blocks(&store, &storage, headers, blocks))
            });
        }
        true
    }

    pub(crate) fn finish_replay(
        &mut self,
        context: &mut Context,
        epochs: &mut Epochs,
        options: &ReplicaOptions,
        blocks: ReplayedBlocks,
    ) {
        for (record, header) in blocks {
            let retained_count = options.count_retained_headers();
            self.chain
                .push_committed(header, record.receipts, retained_count);
        }
        let version = self.chain.get_watermark();
        tracing::debug!(%version, "replayed fetched records");
        self.maintenance.loaded_height = version.height;
        self.is_replaying = false;
        self.finish_append(context, epochs);
    }
}
