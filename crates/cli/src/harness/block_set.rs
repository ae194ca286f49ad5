//! Generated blocks and the results that the reference expects of them.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{BufReader, BufWriter, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressIterator;
use kiroa_ledger::{Genesis, Ledger};
use kiroa_reference::{Reference, compute_genesis_root};
use kiroa_types::{BLOCK_FILE_MAGIC, Block, BlockReader, Hash, Header};
use kiroa_workload::{Workload, WorkloadConfig, WorkloadKind};
use serde_json::json;

use super::{BlockLine, create_progress_bar};

/// Blocks that are signed in one parallel step.
const GENERATION_STEP: usize = 16;

/// The blocks of a run and their verification.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Workload")]
pub(crate) struct BlockSetArguments {
    /// Shape of the traffic; `kiroa generate --help` lists them.
    #[arg(long, default_value = "uniform")]
    pub(crate) workload: WorkloadKind,
    /// Number of funded accounts, each one key. With --dir, the cluster's genesis sets it.
    #[arg(long, default_value_t = 1_000_000, value_name = "COUNT")]
    pub(crate) accounts: u64,
    /// Number of blocks to submit. All are generated, and held in memory, before the run.
    #[arg(long, default_value_t = 100, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    pub(crate) blocks: u32,
    /// Number of transactions in each block.
    #[arg(long, default_value_t = 20_000, value_name = "COUNT")]
    pub(crate) transactions: usize,
    /// Number of batches in each block [default: 1, or the shard count with --preload].
    #[arg(long, value_name = "COUNT")]
    pub(crate) batches: Option<usize>,
    /// Seed of the accounts and transactions. With --dir, the cluster's genesis sets it.
    #[arg(long, default_value_t = 1)]
    pub(crate) seed: u64,
    /// Keep the generated blocks and expected roots in this directory, and reuse them.
    #[arg(long, value_name = "DIRECTORY")]
    pub(crate) cache: Option<PathBuf>,
    /// Verify against this output of `kiroa reference --json` instead of running the reference.
    /// It may list only some heights, but must list the last.
    #[arg(long, value_name = "FILE")]
    pub(crate) expected: Option<PathBuf>,
    /// Skip the verification. The report then says that no root is verified.
    #[arg(long, conflicts_with = "expected")]
    pub(crate) no_verify: bool,
}

/// The blocks from height 1 on, with their genesis.
#[derive(Debug)]
pub(crate) struct BlockSet {
    pub(crate) config: WorkloadConfig,
    pub(crate) genesis: Genesis,
    pub(crate) blocks: Vec<Block>,
    arguments: BlockSetArguments,
    /// The content of `--expected`, read before the run so that a bad file fails early.
    given_lines: Option<Vec<BlockLine>>,
}

/// Replaces `path` atomically, so that an interrupted run leaves no partial cache file.
fn write_cache_file(path: &Path, write: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<()> {
    let store = || {
        let directory = path.parent().context("the path has no directory")?;
        fs::create_dir_all(directory)?;
        let mut writer = BufWriter::new(tempfile::NamedTempFile::new_in(directory)?);
        write(&mut writer)?;
        // Syncing now keeps the write-back out of the timed run.
        writer.into_inner()?.persist(path)?.sync_all()?;
        anyhow::Ok(())
    };
    store().with_context(|| format!("cannot write {}", path.display()))
}

impl BlockSet {
    /// Generates `block_count` blocks of `config`, or reads them from the cache.
    pub(crate) fn prepare(
        arguments: BlockSetArguments,
        config: WorkloadConfig,
        block_count: usize,
    ) -> Result<Self> {
        let mut set = Self {
            config,
            genesis: config.build_genesis()?,
            blocks: Vec::new(),
            given_lines: arguments
                .expected
                .as_deref()
                .map(BlockLine::read_file)
                .transpose()?,
            arguments,
        };
        if let Some(lines) = &set.given_lines {
            ensure!(
                lines.iter().any(|line| line.height == block_count as u64),
                "the file of --expected has no line for the last height, {block_count}"
            );
        }
        let cache_path = set.get_cache_path("blocks");
        if let Some(path) = cache_path.as_ref().filter(|path| path.exists()) {
            let progress = create_progress_bar("reading cached blocks", block_count as u64);
            set.blocks = BlockReader::new(BufReader::new(File::open(path)?))
                .and_then(|reader| reader.take(block_count).progress_with(progress).collect())
                .with_context(|| format!("cannot read {}", path.display()))?;
        }
        if set.blocks.len() < block_count {
            set.generate_blocks(block_count)?;
            if let Some(path) = &cache_path {
                write_cache_file(path, |file| {
                    file.write_all(BLOCK_FILE_MAGIC)?;
                    Ok((set.blocks.iter())
                        .try_for_each(|block| file.write_all(block.as_bytes()))?)
                })?;
            }
        }
        Ok(set)
    }

    fn generate_blocks(&mut self, block_count: usize) -> Result<()> {
        let progress = create_progress_bar("generating blocks", block_count as u64);
        let mut workload = Workload::new(self.config)?;
        self.blocks.clear();
        while self.blocks.len() < block_count {
            let step = GENERATION_STEP.min(block_count - self.blocks.len());
            self.blocks.extend(workload.generate_blocks(step)?);
            progress.inc(step as u64);
        }
        Ok(())
    }

    fn get_cache_path(&self, extension: &str) -> Option<PathBuf> {
        let digest = Hash::digest(json!(self.config).to_string().as_bytes());
        let name = format!("{}-{digest:.16}.{extension}", self.config.kind);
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

    /// Returns the reference's result for every block, from the cache if it is there.
    pub(crate) fn compute_expected_lines(&self) -> Result<Vec<BlockLine>> {
        let path = self.get_cache_path("expected.jsonl");
        if let Some(path) = path.as_ref().filter(|path| path.exists()) {
            let lines = BlockLine::read_file(path)?;
            if lines.len() >= self.blocks.len() {
                return Ok(lines);
            }
        }
        let progress = create_progress_bar("running the reference", self.blocks.len() as u64);
        let mut reference = Reference::new(Arc::new(Ledger), &self.genesis);
        let lines: Vec<BlockLine> = (self.blocks.iter().progress_with(progress))
            .map(|block| Ok((&reference.execute_block(block)?.header).into()))
            .collect::<Result<_>>()?;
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
            None => compare_lines(actual, &self.compute_expected_lines()?),
        }
    }
}

fn compare_lines(actual: &[BlockLine], expected: &[BlockLine]) -> Result<usize> {
    let expected: BTreeMap<_, _> = expected.iter().map(|line| (line.height, line)).collect();
    let mut verified_count = 0;
    for line in actual {
        match expected.get(&line.height) {
            Some(&expected) if expected != line => bail!(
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
