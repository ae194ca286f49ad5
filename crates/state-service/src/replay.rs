//! Committing a long run of fetched records in one job, which hashes only the last version.
//! See `journal/catch-up.md`.

use kiroa_storage::{BlockRecord, CommittedHeader, LogEntry, Storage};
use kiroa_trie::Store;
use kiroa_types::SubtreeRoot;

use crate::{
    chain::{Chain, check_peer_root},
    error::Result,
    fetched::{FetchedRecords, MAX_QUEUED_RECORDS},
    output::count_record_bytes,
};

/// A synced append ends once it has this many blocks and the storage's `step_bytes`, which bounds
/// the delay of other replicas on the disk. Small blocks need the second bound: a replay must sync
/// less often than the commits that it has to overtake.
const MIN_APPEND_BLOCKS: usize = 8;

/// Parsing expands a write set about sevenfold.
const MEMORY_PER_REPLAYED_BYTE: usize = 7;

/// Returns the memory that a replay of `blocks` takes beside their records.
pub(crate) fn estimate_replay_bytes(blocks: &ReplayedBlocks) -> u64 {
    let byte_count: usize = blocks.iter().map(|it| it.0.write_set.len()).sum();
    (MEMORY_PER_REPLAYED_BYTE * byte_count) as u64
}

/// Consecutive committed blocks with a peer's roots; never empty.
pub(crate) type ReplayedBlocks = Vec<(BlockRecord, CommittedHeader)>;

/// Iterates over the first fetched records while a peer has supplied their headers. They fill at
/// most half of the queue, so that the next ones arrive during a replay.
pub(crate) fn iter_replayable<'a>(
    chain: &'a Chain,
    fetched: &'a FetchedRecords,
) -> impl Iterator<Item = (&'a BlockRecord, CommittedHeader)> {
    let mut byte_count = 0;
    let records = fetched.iter_records().take(MAX_QUEUED_RECORDS / 2);
    records.map_while(move |record| {
        byte_count += count_record_bytes(record);
        let (header, peer_root) = chain.headers().find_pending(record.version)?;
        let header = CommittedHeader {
            header,
            subtree_root: peer_root.filter(|&root| root != SubtreeRoot::UNKNOWN)?,
        };
        (byte_count as u64 <= fetched.max_bytes() / 2).then_some((record, header))
    })
}

/// Returns whether at least `min_count` replayable records follow versions that will all commit.
pub(crate) fn is_replay_due(chain: &Chain, fetched: &FetchedRecords, min_count: usize) -> bool {
    fetched.iter_records().next().is_some_and(|first| {
        chain.contains_version(first.base_version)
            && chain.headers().last_known_height() >= first.version.height
            && iter_replayable(chain, fetched).take(min_count).count() == min_count
            && (chain.iter_staged()).all(|(version, _)| {
                version.height < first.version.height && chain.headers().is_committed(version)
            })
    })
}

/// Logs `blocks` only after the store has reproduced the last one's root (P1).
pub(crate) fn replay_blocks(
    store: &Store,
    storage: &Storage,
    unlogged_headers: Vec<CommittedHeader>,
    blocks: ReplayedBlocks,
) -> Result<ReplayedBlocks> {
    let (base, (_, last)) = (blocks[0].0.base_version, &blocks[blocks.len() - 1]);
    let version = last.header.version;
    let write_sets: Vec<_> = (blocks.iter().map(|(record, _)| &record.write_set[..])).collect();
    check_peer_root(
        version,
        store.replay_write_sets(base, version, &write_sets)?,
        last.subtree_root,
    )?;
    let mut entries: Vec<_> = unlogged_headers.into_iter().map(LogEntry::Commit).collect();
    let (mut block_count, mut byte_count) = (0, 0);
    for (record, header) in &blocks {
        entries.extend([LogEntry::Block(record.clone()), LogEntry::Commit(*header)]);
        (block_count, byte_count) = (block_count + 1, byte_count + count_record_bytes(record));
        let is_full =
            block_count >= MIN_APPEND_BLOCKS && byte_count >= storage.options().step_bytes;
        if is_full || record.version == version {
            storage.append(&std::mem::take(&mut entries), true)?;
            (block_count, byte_count) = (0, 0);
        }
    }
    Ok(blocks)
}
