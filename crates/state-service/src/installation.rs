//! What a recovery reads from a replica's chain, and what it writes to its log.

use kiroa_storage::{CommittedHeader, LogEntry};

use crate::{
    chain::Chain,
    recovery_request::{DurableBlock, Installation},
};

/// Lists the durable blocks above the watermark, up to the first that is not hashed yet.
pub(crate) fn list_durable_blocks(chain: &Chain) -> Vec<DurableBlock> {
    let describe_block = |version| {
        let staged = chain
            .find_staged(version)
            .filter(|_| chain.is_durable(version))?;
        let outcome = staged.outcome()?;
        Some(DurableBlock {
            version,
            block_hash: staged.output().session().block_hash,
            subtree_root: outcome.root,
            receipts_root: outcome.receipts_root,
            builds: staged.create_report().builds,
        })
    };
    chain.iter_logged().map_while(describe_block).collect()
}

/// Returns the entries that end the log after the last block that it shares with `installation`,
/// and commit its target on a source.
/// Returns `None` if `chain` contradicts `installation`.
pub(crate) fn list_installation_entries(
    chain: &Chain,
    installation: &Installation,
    is_source: bool,
) -> Option<Vec<LogEntry>> {
    let target = installation.target;
    let mut last = *chain.headers().get_last_committed();
    let mut entries = Vec::new();
    let blocks = list_durable_blocks(chain);
    for block in &blocks {
        if is_source && block.version.height <= target.get_height() {
            let mut headers = installation.headers.iter();
            last = CommittedHeader {
                header: *headers.find(|header| header.version == block.version)?,
                subtree_root: block.subtree_root,
            };
            entries.push(LogEntry::Commit(last));
        }
    }
    let end_height = installation.shared_height.max(last.get_height());
    for &(version, build) in &installation.adopted {
        if version.height <= end_height {
            let block = blocks.iter().find(|block| block.version == version)?;
            if !block.builds.contains(&build) {
                entries.push(LogEntry::Build(version, build));
            }
        }
    }
    entries.push(LogEntry::TruncateAbove(end_height));
    let is_behind = !is_source && last.get_height() < target.get_height();
    (last == target || is_behind).then_some(entries)
}
