//! Generation of block files, and access to them without copies in memory.

use std::{fs::File, io::Write, path::Path, sync::mpsc, thread};

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use futures::{Stream, stream};
use indicatif::ProgressIterator;
use kiroa_types::{BLOCK_FILE_MAGIC, Block, BlockReader};
use kiroa_workload::{Workload, WorkloadConfig};
use memmap2::Mmap;

use crate::create_progress_bar;

/// The number of transactions that are signed in one parallel step.
const STEP_TRANSACTION_COUNT: usize = 320_000;
/// Blocks that are read ahead of their submission.
const READ_AHEAD_BLOCK_COUNT: usize = 4;

/// Passes the first `block_count` blocks of `config` to `handle_blocks`, a few at a time, until it
/// returns false.
pub(crate) fn generate_blocks(
    config: WorkloadConfig,
    block_count: u64,
    mut handle_blocks: impl FnMut(Vec<Block>) -> bool,
) -> Result<()> {
    let progress = create_progress_bar("generating blocks", block_count);
    let mut workload = Workload::new(config)?;
    let step = (STEP_TRANSACTION_COUNT / config.transaction_count.max(1)).clamp(1, 64) as u64;
    while workload.height() < block_count {
        let count = step.min(block_count - workload.height());
        if !handle_blocks(workload.generate_blocks(count as usize)?) {
            break;
        }
        progress.inc(count);
    }
    Ok(())
}

/// Returns `convert_block` of each block of `config` at the ascending `heights`, and signs no other.
pub(crate) fn generate_selected_blocks<T>(
    config: WorkloadConfig,
    heights: &[u64],
    convert_block: impl Fn(Block) -> T,
) -> Result<Vec<T>> {
    let Some(&last_height) = heights.last() else {
        return Ok(Vec::new());
    };
    let progress = create_progress_bar("generating blocks", last_height);
    let (mut workload, mut blocks) = (Workload::new(config)?, Vec::new());
    for height in (1..=last_height).progress_with(progress) {
        match heights.binary_search(&height) {
            Ok(_) => blocks.push(convert_block(workload.generate_block()?)),
            Err(_) => workload.skip_block(),
        }
    }
    Ok(blocks)
}

/// Yields the blocks that `read_blocks` passes to its argument, then its error. It runs on a thread
/// of its own, which may stay blocked on a pipe when the command ends.
pub fn read_ahead<T: Send + Sync + 'static>(
    read_blocks: impl FnOnce(&dyn Fn(T) -> Result<()>) -> Result<()> + Send + 'static,
) -> impl Stream<Item = Result<T>> {
    let (sender, mut receiver) = tokio::sync::mpsc::channel(READ_AHEAD_BLOCK_COUNT);
    thread::spawn(move || {
        if let Err(error) = read_blocks(&|block| Ok(sender.blocking_send(Ok(block))?)) {
            sender.blocking_send(Err(error)).ok();
        }
    });
    stream::poll_fn(move |context| receiver.poll_recv(context))
}

/// Writes a block file while later blocks are signed, and returns its size in bytes.
pub fn write_blocks(
    config: WorkloadConfig,
    block_count: u64,
    output: &mut (impl Write + Send),
) -> Result<u64> {
    let (sender, receiver) = mpsc::sync_channel::<Vec<Block>>(1);
    thread::scope(move |scope| {
        let writer = scope.spawn(move || {
            output.write_all(BLOCK_FILE_MAGIC)?;
            let mut byte_count = BLOCK_FILE_MAGIC.len() as u64;
            for block in receiver.into_iter().flatten() {
                output.write_all(block.as_bytes())?;
                byte_count += block.as_bytes().len() as u64;
            }
            output.flush().map(|()| byte_count)
        });
        generate_blocks(config, block_count, move |blocks| {
            sender.send(blocks).is_ok()
        })?;
        writer
            .join()
            .map_err(|_| anyhow!("the writer thread panicked"))?
            .context("cannot write the blocks")
    })
}

/// Returns up to `block_count` blocks of the cache file at `path`. They refer to a mapping of the
/// file, so the kernel can evict them and the file may be larger than memory.
pub(crate) fn map_blocks(path: &Path, block_count: usize) -> Result<Vec<Block>> {
    let map_file = || {
        // SAFETY: a cache file is only ever replaced by a rename, never modified.
        let content = Bytes::from_owner(unsafe { Mmap::map(&File::open(path)?) }?);
        let progress = create_progress_bar("reading cached blocks", block_count as u64);
        let mut end = BLOCK_FILE_MAGIC.len();
        (BlockReader::new(&content[..])?.take(block_count))
            .progress_with(progress)
            .map(|copy| {
                let start = end;
                end += copy?.as_bytes().len();
                Ok(Block::parse(content.slice(start..end))?)
            })
            .collect::<Result<_>>()
    };
    map_file().with_context(|| format!("cannot read {}", path.display()))
}
