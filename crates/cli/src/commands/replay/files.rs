//! The block files of a replay: their heights, and the checks that they form one chain.

use std::{
    cell::OnceCell,
    collections::BTreeMap,
    fs::File,
    io::BufReader,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use kiroa_types::{Block, BlockReader, Hash};

/// A block file that is not empty.
pub(super) struct Source {
    pub(super) first_height: u64,
    pub(super) last_height: u64,
    pub(super) byte_count: u64,
    pub(super) path: PathBuf,
}

/// The highest block of a file that the cluster has committed.
pub(super) struct SkippedBlock {
    pub(super) height: u64,
    pub(super) hash: Hash,
    pub(super) path: PathBuf,
}

fn describe_failure(path: &Path) -> String {
    format!("cannot read the blocks of {}", path.display())
}

fn open_reader(path: &Path) -> Result<BlockReader<BufReader<File>>> {
    Ok(BlockReader::new(BufReader::new(File::open(path)?))?)
}

impl Source {
    fn inspect_file(path: &Path) -> Result<Option<Self>> {
        let metadata = path.metadata()?;
        ensure!(
            metadata.is_file(),
            "not a regular file; `kiroa submit` reads pipes"
        );
        let mut reader = open_reader(path)?;
        let Some(first_block) = reader.next().transpose()? else {
            return Ok(None);
        };
        reader.find_block(|_| false)?;
        let first_height = first_block.context().height;
        Ok(Some(Self {
            first_height,
            last_height: reader.last_height().unwrap_or(first_height),
            byte_count: metadata.len(),
            path: path.to_owned(),
        }))
    }

    /// Passes each block whose height `is_selected` to `handle_block`, with the offset of its end.
    pub(super) fn visit_blocks(
        &self,
        is_selected: impl Fn(u64) -> bool,
        mut handle_block: impl FnMut(Block, u64) -> Result<()>,
    ) -> Result<()> {
        let describe = || describe_failure(&self.path);
        let mut heights = (self.first_height..=self.last_height).filter(|&it| is_selected(it));
        let mut reader = open_reader(&self.path).with_context(describe)?;
        heights.try_for_each(|height| {
            let block = reader
                .find_block(|it| it == height)
                .with_context(describe)?;
            let block = block
                .context("the file has changed")
                .with_context(describe)?;
            handle_block(block, reader.offset())
        })
    }
}

/// Returns the files of `paths` that are not empty, by ascending first height.
pub(super) fn inspect_files(paths: &[PathBuf]) -> Result<Vec<Source>> {
    let mut sources = Vec::new();
    for path in paths {
        sources.extend(Source::inspect_file(path).with_context(|| describe_failure(path))?);
    }
    sources.sort_by_key(|source| source.first_height);
    Ok(sources)
}

/// Fails unless `sources` have exactly one block for each height from `committed_height + 1` to
/// their last.
pub(super) fn check_new_blocks(sources: &[Source], committed_height: u64) -> Result<()> {
    let (mut last_height, mut repeated_heights) = (committed_height, BTreeMap::new());
    for source in sources {
        ensure!(
            source.first_height.saturating_sub(1) <= last_height,
            "height gap: {} starts at height {}, but no file has height {}",
            source.path.display(),
            source.first_height,
            last_height + 1
        );
        let overlap =
            source.first_height.max(committed_height + 1)..=source.last_height.min(last_height);
        repeated_heights.extend(overlap.map(|height| (height, OnceCell::new())));
        last_height = last_height.max(source.last_height);
    }
    for source in sources {
        let compare_block = |block: Block, _| {
            let (height, hash) = (block.context().height, block.compute_hash());
            let (other_hash, other_path) =
                repeated_heights[&height].get_or_init(|| (hash, &source.path));
            ensure!(
                hash == *other_hash,
                "the files belong to different chains: the block at height {height} is {other_hash} in {}, but {hash} in {}",
                other_path.display(),
                source.path.display()
            );
            Ok(())
        };
        source.visit_blocks(|it| repeated_heights.contains_key(&it), compare_block)?;
    }
    Ok(())
}

/// Returns each file's highest block from `base_height` to `committed_height`. The cluster has no
/// header below `base_height`.
pub(super) fn list_skipped_blocks(
    sources: &[Source],
    base_height: u64,
    committed_height: u64,
) -> Result<Vec<SkippedBlock>> {
    let mut blocks = Vec::new();
    for source in sources {
        let height = source.last_height.min(committed_height);
        let record_block = |block: Block, _| {
            let (hash, path) = (block.compute_hash(), source.path.clone());
            blocks.push(SkippedBlock { height, hash, path });
            Ok(())
        };
        source.visit_blocks(|it| it == height && it >= base_height, record_block)?;
    }
    Ok(blocks)
}
