//! The block files of a replay: their heights, and the checks that they form one chain.

use std::{
    cell::{Cell, OnceCell},
    collections::BTreeMap,
    fs::File,
    io::BufReader,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use kiroa_harness::create_progress_bar;
use kiroa_types::{Block, BlockReader, Hash, StateVersion};

/// A block file that is not empty.
#[derive(Clone)]
pub(super) struct Source {
    pub(super) first_height: u64,
    pub(super) last_height: u64,
    pub(super) byte_count: u64,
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
/// their last, and at most one for each below `base_height`, where the cluster has no header.
pub(super) fn check_new_blocks(
    sources: &[Source],
    base_height: u64,
    committed_height: u64,
) -> Result<()> {
    let (mut last_file_height, mut repeated_heights) = (0, BTreeMap::new());
    for source in sources {
        let last_height = committed_height.max(last_file_height);
        ensure!(
            source.first_height.saturating_sub(1) <= last_height,
            "height gap: {} starts at height {}, but no file has height {}",
            source.path.display(),
            source.first_height,
            last_height + 1
        );
        let overlap = (source.first_height..=source.last_height.min(last_file_height))
            .filter(|height| !(base_height..=committed_height).contains(height));
        repeated_heights.extend(overlap.map(|height| (height, OnceCell::new())));
        last_file_height = last_file_height.max(source.last_height);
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

/// Returns the version that the blocks above `committed` lead to: the one with `final_lineage`, or
/// else the last. `inspect_block` gets each of them. `sources` must have passed [`check_new_blocks`].
pub(super) fn derive_version(
    sources: &[Source],
    committed: StateVersion,
    final_lineage: Option<Hash>,
    mut inspect_block: impl FnMut(&Block),
) -> Result<StateVersion> {
    let version = Cell::new(committed);
    let is_selected =
        |height| height > version.get().height && Some(version.get().lineage) != final_lineage;
    let last_height = sources.iter().map(|it| it.last_height).max().unwrap_or(0);
    let block_count = last_height.saturating_sub(committed.height);
    let progress = create_progress_bar("hashing blocks", block_count);
    for source in sources {
        source.visit_blocks(is_selected, |block, _| {
            inspect_block(&block);
            version.set(version.get().derive_child(&block.compute_hash()));
            progress.inc(1);
            Ok(())
        })?;
    }
    Ok(version.get())
}

/// Returns the version that the blocks of `source` above `parent` lead to at `last_height`.
pub(super) fn derive_skipped_version(
    source: &Source,
    mut parent: StateVersion,
    last_height: u64,
) -> Result<StateVersion> {
    let heights = parent.height + 1..=last_height;
    let progress = create_progress_bar("comparing blocks", last_height - parent.height);
    let add_block = |block: Block, _| {
        parent = parent.derive_child(&block.compute_hash());
        progress.inc(1);
        Ok(())
    };
    source.visit_blocks(|height| heights.contains(&height), add_block)?;
    Ok(parent)
}

/// Returns the hash of the block of `source` at `height`, if it has one.
pub(super) fn find_block_hash(source: &Source, height: u64) -> Result<Option<Hash>> {
    let mut hash = None;
    let record_block = |block: Block, _| {
        hash = Some(block.compute_hash());
        Ok(())
    };
    source.visit_blocks(|it| it == height, record_block)?;
    Ok(hash)
}
