//! Generated blocks and the results that the reference expects of them.

use std::{
    collections::BTreeMap,
    convert::identity,
    fs,
    io::{BufWriter, Write},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressIterator;
use kiroa_config::Cluster;
use kiroa_ledger::Genesis;
use kiroa_reference::{Reference, compute_genesis_root};
use kiroa_types::{BLOCK_FILE_MAGIC, Block, Hash, Header};
use kiroa_workload::{BlockSeries, WorkloadConfig, WorkloadKind};
use rayon::prelude::*;
use serde_json::json;

use crate::{
    BlockLine, OutputFile,
    block_file::{generate_blocks, generate_selected_blocks, map_blocks, write_blocks},
    create_progress_bar, read_json_lines, read_text,
};

/// The flags that determine the generated blocks.
#[derive(Clone, Copy, Debug, clap::Args)]
#[command(next_help_heading = "Workload")]
pub struct WorkloadArguments {
    /// Shape of the traffic; `kiroa generate --help` lists them.
    #[arg(long, default_value = "uniform")]
    pub(crate) workload: WorkloadKind,
    /// Number of funded accounts, each one key. With --dir, the cluster's genesis sets it.
    #[arg(long, default_value_t = 1_000_000, value_name = "COUNT")]
    pub(crate) accounts: u64,
    /// Number of accounts that can send; the generator holds 100 bytes for each. With --dir, the
    /// cluster's genesis sets it [default: all, up to 2000000].
    #[arg(long, value_name = "COUNT")]
    pub(crate) signers: Option<u64>,
    /// Number of blocks. All are generated before the run.
    #[arg(long, default_value_t = 100, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    pub blocks: u32,
    /// Number of transactions in each block.
    #[arg(long, default_value_t = 20_000, value_name = "COUNT")]
    pub(crate) transactions: usize,
    /// The chain began with this many blocks of another size. Use it to continue a run with a
    /// different load.
    #[arg(long, value_name = "BLOCKSxTRANSACTIONS")]
    pub(crate) initial_blocks: Option<BlockSeries>,
    /// Number of batches in each block [default: 1, or the shard count with --preload].
    #[arg(long, value_name = "COUNT")]
    pub(crate) batches: Option<usize>,
    /// Seed of the accounts and transactions. With --dir, the cluster's genesis sets it.
    #[arg(long, default_value_t = 1)]
    pub(crate) seed: u64,
}

/// The blocks of a run and their verification.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Workload")]
pub struct BlockSetArguments {
    #[command(flatten)]
    pub(crate) generation: WorkloadArguments,
    /// Keep the generated blocks and expected roots in this directory, and reuse them. The blocks
    /// then need not fit in memory.
    #[arg(long, value_name = "DIRECTORY")]
    pub(crate) cache: Option<PathBuf>,
    /// Verify against this output of `kiroa reference --json` instead of running the reference.
    /// It may list only some heights, but must list the last. Lines without `block_hash` fit any
    /// --batches.
    #[arg(long, value_name = "FILE")]
    pub(crate) expected: Option<PathBuf>,
    /// Skip the verification. The report then says that no root is verified.
    #[arg(long, conflicts_with = "expected")]
    pub(crate) no_verify: bool,
}

/// The blocks from height 1 to `last_height`, with their genesis.
#[derive(Debug)]
pub struct BlockSet {
    pub(crate) config: WorkloadConfig,
    pub(crate) genesis: Genesis,
    /// The last blocks up to `last_height`. Empty if external feeders submit them.
    pub blocks: Vec<Block>,
    last_height: usize,
    arguments: BlockSetArguments,
    /// The content of `--expected`, read before the run so that a bad file fails early.
    given_lines: Option<Vec<BlockLine>>,
}

impl WorkloadArguments {
    /// Returns the workload, with `default_batch_count` unless --batches is given.
    pub(crate) fn build_config(&self, default_batch_count: usize) -> WorkloadConfig {
        let config =
            WorkloadConfig::new(self.workload, self.seed, self.accounts, self.transactions);
        WorkloadConfig {
            signer_count: self.signers.unwrap_or(config.signer_count),
            batch_count: self.batches.unwrap_or(default_batch_count),
            initial_blocks: self.initial_blocks,
            ..config
        }
    }

    /// As [`Self::build_config`], but with the accounts of the genesis of `cluster`.
    pub fn build_cluster_config(
        &self,
        cluster: &Cluster,
        default_batch_count: usize,
    ) -> Result<WorkloadConfig> {
        let mut config = self.build_config(default_batch_count);
        if let Some(accounts) = Genesis::load(cluster.get_genesis_path())?.file().synthetic {
            config.seed = accounts.seed;
            config.account_count = accounts.account_count;
            config.signer_count = accounts.signer_count;
        }
        ensure!(
            config.build_genesis()?.compute_digest() == cluster.config.genesis_digest,
            "the genesis of {} does not come from `kiroa generate`",
            cluster.directory.display()
        );
        Ok(config)
    }
}

impl From<WorkloadArguments> for BlockSetArguments {
    fn from(generation: WorkloadArguments) -> Self {
        Self {
            generation,
            cache: None,
            expected: None,
            no_verify: false,
        }
    }
}

/// Replaces `path` atomically, so that an interrupted run leaves no partial cache file.
fn write_cache_file(
    path: &Path,
    write: impl FnOnce(&mut (dyn Write + Send)) -> Result<()>,
) -> Result<()> {
    let mut output = OutputFile::create(path, true)?;
    let store = || {
        let mut writer = BufWriter::new(output.file.as_file_mut());
        write(&mut writer)?;
        writer.flush()?;
        // Syncing now keeps the write-back out of the timed run.
        anyhow::Ok(writer.get_ref().sync_all()?)
    };
    store().with_context(|| format!("cannot write {}", path.display()))?;
    output.finish()
}

fn format_cache_name(config: WorkloadConfig, extension: &str) -> String {
    let digest = Hash::digest(json!(config).to_string().as_bytes());
    format!("{}-{digest:.16}.{extension}", config.kind)
}

/// Returns the blocks of `config` at the ascending `heights`. The directory `cache` keeps a file
/// for each, because a block file has consecutive heights.
pub fn prepare_selected_blocks(
    config: WorkloadConfig,
    heights: &[u64],
    cache: Option<&Path>,
) -> Result<Vec<Block>> {
    let generate = |heights: &[u64]| generate_selected_blocks(config, heights, identity);
    let Some(cache) = cache else {
        return generate(heights);
    };
    let directory = cache.join(format_cache_name(config, "heights"));
    let get_path = |height: u64| directory.join(height.to_string());
    let mut missing_heights = heights.to_vec();
    missing_heights.retain(|&height| !get_path(height).exists());
    for block in generate(&missing_heights)? {
        write_cache_file(&get_path(block.context().height), |file| {
            file.write_all(BLOCK_FILE_MAGIC)?;
            Ok(file.write_all(block.as_bytes())?)
        })?;
    }
    let map_block = |&height: &u64| {
        let path = get_path(height);
        (map_blocks(&path, 1)?.pop()).with_context(|| format!("{} is empty", path.display()))
    };
    heights.par_iter().map(map_block).collect()
}

/// Returns the hash of each block of `config` at `heights`. It signs only the blocks that are
/// neither in `known_blocks` nor in the file of hashes that it keeps in the directory `cache`.
pub fn prepare_block_hashes(
    config: WorkloadConfig,
    heights: Range<u64>,
    known_blocks: &[Block],
    cache: Option<&Path>,
) -> Result<Vec<Hash>> {
    let path = cache.map(|cache| cache.join(format_cache_name(config, "hashes.json")));
    let mut hashes = BTreeMap::<u64, Hash>::new();
    if let Some(path) = path.as_ref().filter(|path| path.exists()) {
        hashes = serde_json::from_str(&read_text(path)?)
            .with_context(|| format!("cannot parse {}", path.display()))?;
    }
    let cached_count = hashes.len();
    let hash_block = |block: &Block| (block.context().height, block.compute_hash());
    let known_hashes: Vec<_> = (known_blocks.par_iter())
        .filter(|block| !hashes.contains_key(&block.context().height))
        .map(hash_block)
        .collect();
    hashes.extend(known_hashes);
    let missing_heights = Vec::from_iter(heights.clone().filter(|it| !hashes.contains_key(it)));
    let new_hashes = generate_selected_blocks(config, &missing_heights, |it| hash_block(&it))?;
    hashes.extend(new_hashes);
    if let Some(path) = path.filter(|_| hashes.len() > cached_count) {
        write_cache_file(&path, |file| Ok(serde_json::to_writer(file, &hashes)?))?;
    }
    Ok(heights.map(|height| hashes[&height]).collect())
}

impl BlockSet {
    /// Describes `block_count` blocks of `config` without holding them.
    pub(crate) fn describe(
        arguments: BlockSetArguments,
        config: WorkloadConfig,
        block_count: usize,
    ) -> Result<Self> {
        let set = Self {
            config,
            genesis: config.build_genesis()?,
            blocks: Vec::new(),
            last_height: block_count,
            given_lines: arguments
                .expected
                .as_deref()
                .map(read_json_lines)
                .transpose()?,
            arguments,
        };
        if let Some(lines) = &set.given_lines {
            ensure!(
                lines.iter().any(|line| line.height == block_count as u64),
                "the file of --expected has no line for the last height, {block_count}"
            );
        }
        Ok(set)
    }

    /// Generates only the block at `height`, or reads it from the cache.
    pub(crate) fn generate_block(&self, height: u64) -> Result<Vec<Block>> {
        prepare_selected_blocks(self.config, &[height], self.arguments.cache.as_deref())
    }

    /// Generates `block_count` blocks of `config`, or reads them from the cache.
    pub fn prepare(
        arguments: BlockSetArguments,
        config: WorkloadConfig,
        block_count: usize,
    ) -> Result<Self> {
        let mut set = Self::describe(arguments, config, block_count)?;
        let Some(path) = set.get_cache_path("blocks") else {
            generate_blocks(config, block_count as u64, |blocks| {
                set.blocks.extend(blocks);
                true
            })?;
            return Ok(set);
        };
        if path.exists() {
            set.blocks = map_blocks(&path, block_count)?;
        }
        if set.blocks.len() < block_count {
            set.blocks.clear();
            write_cache_file(&path, |mut file| {
                write_blocks(config, block_count as u64, &mut file).map(drop)
            })?;
            set.blocks = map_blocks(&path, block_count)?;
        }
        ensure!(
            set.blocks.len() == block_count,
            "another process replaced {} with fewer than {block_count} blocks",
            path.display()
        );
        Ok(set)
    }

    /// Generates only the `block_count` blocks above `committed`, which must match `--expected` if
    /// that lists its height. Without `--expected`, the reference needs the earlier blocks too.
    pub(crate) fn prepare_continuation(
        arguments: BlockSetArguments,
        config: WorkloadConfig,
        committed: &Header,
        block_count: usize,
    ) -> Result<Self> {
        let initial_height = committed.version.height;
        let last_height = initial_height + block_count as u64;
        let mut set = Self::describe(arguments, config, last_height as usize)?;
        (set.verify_results(&[committed.into()]))
            .context("the cluster's committed blocks do not come from the same workload")?;
        let heights = Vec::from_iter(initial_height + 1..=last_height);
        set.blocks = prepare_selected_blocks(config, &heights, set.arguments.cache.as_deref())?;
        Ok(set)
    }

    /// Returns the blocks above `height`.
    pub(crate) fn get_blocks_above(&self, height: usize) -> &[Block] {
        &self.blocks[self.blocks.len() - (self.last_height - height)..]
    }

    fn get_cache_path(&self, extension: &str) -> Option<PathBuf> {
        let name = format_cache_name(self.config, extension);
        Some(self.arguments.cache.as_ref()?.join(name))
    }

    /// Returns the header of height 0.
    pub(crate) fn compute_base(&self) -> Result<Header> {
        let name = format!("genesis-{:.16}.root", self.genesis.compute_digest());
        let path = self.arguments.cache.as_ref().map(|cache| cache.join(name));
        if let Some(path) = path.as_ref().filter(|path| path.exists()) {
            return Ok(Header::from_genesis_root(
                fs::read_to_string(path)?.parse()?,
            ));
        }
        let root = compute_genesis_root(&self.genesis);
        if let Some(path) = &path {
            write_cache_file(path, |file| Ok(write!(file, "{root}")?))?;
        }
        Ok(Header::from_genesis_root(root))
    }

    /// Returns the reference's result for each block up to `max_height`, from the cache if it is there.
    pub(crate) fn compute_expected_lines(&self, max_height: u64) -> Result<Vec<BlockLine>> {
        let block_count = self.last_height.min(max_height as usize);
        let path = self.get_cache_path("expected.jsonl");
        if let Some(path) = path.as_ref().filter(|path| path.exists()) {
            let mut lines = read_json_lines(path)?;
            if lines.len() >= block_count {
                lines.truncate(block_count);
                return Ok(lines);
            }
        }
        let mut reference = Reference::new(Arc::new(self.genesis.ledger()), &self.genesis);
        let mut execute_block =
            |block: &Block| Ok((&reference.execute_block(block)?.header).into());
        let progress = create_progress_bar("running the reference", block_count as u64);
        let blocks = self.blocks.iter().take(block_count).progress_with(progress);
        let mut lines: Vec<Result<BlockLine>> = blocks.map(&mut execute_block).collect();
        if self.blocks.is_empty() {
            generate_blocks(self.config, block_count as u64, |blocks| {
                lines.extend(blocks.iter().map(&mut execute_block));
                true
            })?;
        }
        let lines = lines.into_iter().collect::<Result<Vec<_>>>()?;
        if let Some(path) = &path {
            write_cache_file(path, |file| {
                Ok((lines.iter()).try_for_each(|line| writeln!(file, "{}", json!(line)))?)
            })?;
        }
        Ok(lines)
    }

    /// Compares `actual` with the expected results and returns the number of verified heights.
    pub(crate) fn verify_results(&self, actual: &[BlockLine]) -> Result<usize> {
        match &self.given_lines {
            _ if self.arguments.no_verify => Ok(0),
            Some(lines) => compare_lines(actual, lines),
            None => {
                let max_height = actual.iter().map(|line| line.height).fold(0, u64::max);
                compare_lines(actual, &self.compute_expected_lines(max_height)?)
            }
        }
    }
}

/// The block hash depends on the division into batches and the roots do not, so `expected` may
/// leave it out.
fn is_match(actual: &BlockLine, expected: &BlockLine) -> bool {
    let block_hash = match expected.block_hash {
        Hash::ZERO => Hash::ZERO,
        _ => actual.block_hash,
    };
    BlockLine {
        block_hash,
        ..*actual
    } == *expected
}

fn compare_lines(actual: &[BlockLine], expected: &[BlockLine]) -> Result<usize> {
    let expected: BTreeMap<_, _> = expected.iter().map(|line| (line.height, line)).collect();
    let mut verified_count = 0;
    for line in actual {
        match expected.get(&line.height) {
            Some(&expected) if !is_match(line, expected) => bail!(
                "wrong result at height {}: the cluster committed {}, but the reference has {}",
                line.height,
                json!(line),
                json!(expected)
            ),
            Some(_) => verified_count += 1,
            None => {}
        }
    }
    Ok(verified_count)
}
