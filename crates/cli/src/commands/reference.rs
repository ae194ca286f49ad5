//! `kiroa reference`.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use kiroa_harness::{BlockLine, convert_to_ms, create_progress_bar};
use kiroa_ledger::{Genesis, Ledger, ReceiptTree};
use kiroa_reference::{
    AccessedKeys, DEFAULT_PASS_RECORD_COUNT, Reference, StateChanges, compute_state_roots,
    hash_subtree,
};
use kiroa_types::{Block, Hash, Header, Partitioning, Rules, Runtime, SubtreeRoot};
use serde::Serialize;

use super::submit::open_blocks;

/// Execute a block file sequentially in this process, and print each block's roots.
///
/// The lines are those of `kiroa submit`, from an executor that shares only the ledger rules with
/// the cluster. It holds the whole state in about 100 bytes a key, unless --final-only is given.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The genesis file.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The block file, a pipe, or `-` for standard input. It must start at height 1. With
    /// --final-only it can be repeated: each file is executed on the genesis, and one scan of the
    /// state serves them all.
    #[arg(long, value_name = "FILE", required = true)]
    blocks: Vec<PathBuf>,
    /// The schedule of a chain that changes its rules, such as 1,2@1000 [default: that of the genesis].
    #[arg(long, value_name = "SCHEDULE", value_parser = crate::layout::parse_rules)]
    rules: Option<Rules>,
    /// The runtime of `genesis` and `rules`.
    #[arg(skip)]
    ledger: Ledger,
    /// Print JSON lines.
    #[arg(long)]
    json: bool,
    /// Add each transaction's status to the JSON lines.
    #[arg(long, requires = "json")]
    statuses: bool,
    /// Add each block's commitment, the root of its receipt proofs, to the JSON lines.
    #[arg(long, requires = "json")]
    commitments: bool,
    /// Also print the subtree root of each of this many partitions.
    #[arg(long, value_name = "COUNT", value_parser = parse_partitioning)]
    partitions: Option<Partitioning>,
    /// Print only the last block. Only the keys that the blocks access stay in memory, so the state
    /// may have billions of keys. The block file is read twice and cannot be a pipe.
    #[arg(long)]
    final_only: bool,
    /// With --final-only, also print these heights; 0 is the genesis. Each takes about 70 bytes of
    /// memory for every accessed key.
    #[arg(
        long,
        value_name = "HEIGHT,...",
        value_delimiter = ',',
        requires = "final_only"
    )]
    heights: Vec<u64>,
    /// With --final-only, hold this many keys in each pass of a scan, at about 60 bytes each. More
    /// is faster.
    #[arg(long, value_name = "COUNT", requires = "final_only", default_value_t = DEFAULT_PASS_RECORD_COUNT)]
    pass_keys: u64,
}

fn parse_partitioning(text: &str) -> Result<Partitioning> {
    Partitioning::new(text.parse()?).context("expected a power of two from 1 to 256")
}

#[derive(Serialize)]
struct OutputLine<'a> {
    #[serde(flatten)]
    block: BlockLine,
    header_hash: Hash,
    #[serde(skip_serializing_if = "Option::is_none")]
    commitment: Option<Hash>,
    latency_ms: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    statuses: Option<&'a [u8]>,
    #[serde(skip_serializing_if = "Option::is_none")]
    partition_roots: Option<Vec<Hash>>,
}

/// A block of `--final-only` whose line lacks only the roots.
struct ExecutedBlock {
    block: Block,
    /// The hashes of the blocks up to this one. The lineage begins with the genesis root.
    block_hashes: Vec<Hash>,
    statuses: Vec<u8>,
    latency: Duration,
}

fn read_blocks(path: &Path) -> Result<impl Iterator<Item = Result<Block>>> {
    let describe_failure = || format!("cannot read the blocks of {}", path.display());
    let reader = open_blocks(path).with_context(describe_failure)?;
    Ok(reader.map(move |block| block.with_context(describe_failure)))
}

/// Returns a progress bar over the bytes of the block file at `path`.
fn create_file_progress(path: &Path, message: &'static str) -> ProgressBar {
    create_progress_bar(
        message,
        path.metadata().map_or(0, |metadata| metadata.len()),
    )
}

impl Arguments {
    fn print_block(
        &self,
        executed: Option<&Block>,
        header: &Header,
        statuses: &[u8],
        partition_roots: &[SubtreeRoot],
        latency: Duration,
    ) -> Result<()> {
        let block = BlockLine::from(header);
        let rules = self
            .ledger
            .get_rules()
            .compute_digest(Ledger.name(), block.height);
        let header_hash = header.compute_hash(&rules);
        let compute_commitment =
            |executed| ReceiptTree::new(executed, statuses, header_hash).compute_commitment();
        let line = OutputLine {
            block,
            header_hash,
            commitment: executed
                .filter(|_| self.commitments)
                .map(compute_commitment),
            latency_ms: convert_to_ms(latency),
            statuses: self.statuses.then_some(statuses),
            partition_roots: self
                .partitions
                .map(|_| partition_roots.iter().map(hash_subtree).collect()),
        };
        let mut output = io::stdout().lock();
        if self.json {
            return Ok(writeln!(output, "{}", serde_json::to_string(&line)?)?);
        }
        let failure_count = statuses.iter().filter(|status| **status != 0).count();
        writeln!(
            output,
            "height {}  state root {}  {} transactions ({failure_count} failed)  {:.1} ms",
            block.height,
            block.state_root,
            statuses.len(),
            line.latency_ms
        )?;
        for (partition, root) in line.partition_roots.iter().flatten().enumerate() {
            writeln!(output, "  partition {partition:<3}  {root}")?;
        }
        Ok(())
    }

    fn execute_in_memory(&self, genesis: &Genesis) -> Result<()> {
        let [path] = &self.blocks[..] else {
            bail!("--blocks can be repeated only with --final-only");
        };
        let blocks = read_blocks(path)?;
        let progress = create_file_progress(path, "loading genesis");
        progress.tick();
        let mut reference = Reference::new(Arc::new(self.ledger), genesis);
        progress.set_message("executing blocks");
        progress.reset_eta();
        for block in blocks {
            let (block, started_at) = (block?, Instant::now());
            let result = reference.execute_block(&block)?;
            let latency = started_at.elapsed();
            let roots = self.partitions.map_or(Vec::new(), |partitioning| {
                reference.get_partition_roots(partitioning)
            });
            progress.suspend(|| {
                self.print_block(
                    Some(&block),
                    &result.header,
                    &result.statuses,
                    &roots,
                    latency,
                )
            })?;
            progress.inc(block.as_bytes().len() as u64);
        }
        // The process exit frees millions of tree nodes faster than their destructors do.
        std::mem::forget(reference);
        Ok(())
    }

    /// Returns the keys that the blocks access and the last height.
    fn scan_blocks(&self, path: &Path) -> Result<(AccessedKeys, u64)> {
        let blocks = read_blocks(path)?;
        ensure!(
            path.is_file(),
            "--final-only reads the blocks twice, but {} is not a regular file",
            path.display()
        );
        let progress = create_file_progress(path, "collecting keys");
        let (mut keys, mut last_height) = (AccessedKeys::new(Arc::new(self.ledger)), 0);
        for block in blocks {
            let block = block?;
            keys.add_block(&block);
            last_height = block.context().height;
            progress.inc(block.as_bytes().len() as u64);
        }
        for height in &self.heights {
            ensure!(
                *height <= last_height,
                "--heights names {height}, but the blocks have heights 1 to {last_height}"
            );
        }
        Ok((keys, last_height))
    }

    /// Executes the blocks of `path`, and returns those to print, each with its state.
    fn execute_file(
        &self,
        genesis: &Genesis,
        path: &Path,
    ) -> Result<Vec<(ExecutedBlock, StateChanges)>> {
        let (keys, last_height) = self.scan_blocks(path)?;
        let progress = create_progress_bar("reading genesis values", last_height);
        progress.tick();
        let mut reference = keys.load_values(genesis);
        progress.set_message("executing blocks");
        let (mut block_hashes, mut results) = (Vec::new(), Vec::new());
        for block in read_blocks(path)? {
            let (block, started_at) = (block?, Instant::now());
            let (height, statuses) = (block.context().height, reference.execute_block(&block)?);
            block_hashes.push(block.compute_hash());
            if height == last_height || self.heights.contains(&height) {
                let executed = ExecutedBlock {
                    block,
                    block_hashes: block_hashes.clone(),
                    statuses,
                    latency: started_at.elapsed(),
                };
                results.push((executed, reference.list_changes()));
            }
            progress.inc(1);
        }
        Ok(results)
    }

    fn execute_streaming(&self, genesis: &Genesis) -> Result<()> {
        let (mut blocks, mut states) = (Vec::new(), vec![StateChanges::default()]);
        for path in &self.blocks {
            for (block, state) in self.execute_file(genesis, path)? {
                blocks.push(block);
                states.push(state);
            }
        }
        let partitioning = self
            .partitions
            .map_or_else(|| parse_partitioning("1"), Ok)?;
        let progress = create_progress_bar("computing roots", 1);
        progress.tick();
        let report_progress = |pass, pass_count| {
            progress.set_length(pass_count);
            progress.set_position(pass);
        };
        let all_roots = compute_state_roots(
            genesis,
            &states,
            partitioning,
            self.pass_keys,
            &report_progress,
        );
        progress.finish_and_clear();
        let base = Header::from_genesis_root(all_roots[0].state_root);
        if self.heights.contains(&0) {
            self.print_block(
                None,
                &base,
                &[],
                &all_roots[0].partition_roots,
                Duration::ZERO,
            )?;
        }
        for (block, roots) in blocks.iter().zip(&all_roots[1..]) {
            let hashes = &block.block_hashes;
            let header = Header {
                version: hashes
                    .iter()
                    .fold(base.version, |version, hash| version.derive_child(hash)),
                block_hash: hashes[hashes.len() - 1],
                state_root: roots.state_root,
                receipts_root: Hash::digest(&block.statuses),
            };
            self.print_block(
                Some(&block.block),
                &header,
                &block.statuses,
                &roots.partition_roots,
                block.latency,
            )?;
        }
        Ok(())
    }
}

pub(crate) fn run(mut arguments: Arguments) -> Result<()> {
    let genesis = Genesis::load(&arguments.genesis)?;
    arguments.ledger = match &arguments.rules {
        Some(rules) => genesis.ledger().apply_schedule(rules)?,
        None => genesis.ledger(),
    };
    match arguments.final_only {
        true => arguments.execute_streaming(&genesis),
        false => arguments.execute_in_memory(&genesis),
    }
}
