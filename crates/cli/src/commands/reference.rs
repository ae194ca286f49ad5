//! `kiroa reference`.

use std::{
    io::{self, Write},
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use kiroa_harness::{BlockLine, convert_to_ms, create_progress_bar};
use kiroa_ledger::{Genesis, Ledger, ReceiptTree};
use kiroa_reference::{AccessedKeys, Reference, compute_genesis_root_in_passes, hash_subtree};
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
    /// The block file, a pipe, or `-` for standard input. It must start at height 1.
    #[arg(long, value_name = "FILE")]
    blocks: PathBuf,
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
    /// With --final-only, also print these heights. Each costs another scan of the state.
    #[arg(
        long,
        value_name = "HEIGHT,...",
        value_delimiter = ',',
        requires = "final_only"
    )]
    heights: Vec<u64>,
    /// With --final-only, hold this many keys in each pass of a scan, at about 60 bytes each. More
    /// is faster [default: 67108864].
    #[arg(long, value_name = "COUNT", requires = "final_only")]
    pass_keys: Option<u64>,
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

impl Arguments {
    fn read_blocks(&self) -> Result<impl Iterator<Item = Result<Block>>> {
        let describe_failure = || format!("cannot read the blocks of {}", self.blocks.display());
        let reader = open_blocks(&self.blocks).with_context(describe_failure)?;
        Ok(reader.map(move |block| block.with_context(describe_failure)))
    }

    /// Returns a progress bar over the bytes of the block file.
    fn create_file_progress(&self, message: &'static str) -> ProgressBar {
        create_progress_bar(
            message,
            self.blocks.metadata().map_or(0, |metadata| metadata.len()),
        )
    }

    fn print_block(
        &self,
        executed: &Block,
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
            || ReceiptTree::new(executed, statuses, header_hash).compute_commitment();
        let line = OutputLine {
            block,
            header_hash,
            commitment: self.commitments.then(compute_commitment),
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
        let blocks = self.read_blocks()?;
        let progress = self.create_file_progress("loading genesis");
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
                self.print_block(&block, &result.header, &result.statuses, &roots, latency)
            })?;
            progress.inc(block.as_bytes().len() as u64);
        }
        // The process exit frees millions of tree nodes faster than their destructors do.
        std::mem::forget(reference);
        Ok(())
    }

    /// Returns the keys that the blocks access and the last height.
    fn scan_blocks(&self) -> Result<(AccessedKeys, u64)> {
        let blocks = self.read_blocks()?;
        ensure!(
            self.blocks.is_file(),
            "--final-only reads the blocks twice, but {} is not a regular file",
            self.blocks.display()
        );
        let progress = self.create_file_progress("collecting keys");
        let (mut keys, mut last_height) = (AccessedKeys::new(Arc::new(self.ledger)), 0);
        for block in blocks {
            let block = block?;
            keys.add_block(&block);
            last_height = block.context().height;
            progress.inc(block.as_bytes().len() as u64);
        }
        for height in &self.heights {
            ensure!(
                (1..=last_height).contains(height),
                "--heights names {height}, but the blocks have heights 1 to {last_height}"
            );
        }
        Ok((keys, last_height))
    }

    fn execute_streaming(&self, genesis: &Genesis) -> Result<()> {
        let (keys, last_height) = self.scan_blocks()?;
        let blocks = self.read_blocks()?;
        let progress = create_progress_bar("reading genesis values", last_height);
        progress.tick();
        let mut reference = keys.load_values(genesis);
        if let Some(pass_record_count) = self.pass_keys {
            reference.set_pass_record_count(pass_record_count);
        }
        let partitioning = self
            .partitions
            .map_or_else(|| parse_partitioning("1"), Ok)?;
        let report_progress =
            |pass, pass_count| progress.set_message(format!("root, pass {pass}/{pass_count}"));
        // The header hash covers the lineage, which begins with this root.
        progress.set_message("genesis root");
        let genesis_root =
            compute_genesis_root_in_passes(genesis, self.pass_keys.unwrap_or(u64::MAX));
        let mut version = Header::from_genesis_root(genesis_root).version;
        for block in blocks {
            let (block, started_at) = (block?, Instant::now());
            progress.set_message("executing blocks");
            let (height, statuses) = (block.context().height, reference.execute_block(&block)?);
            let block_hash = block.compute_hash();
            version = version.derive_child(&block_hash);
            if height == last_height || self.heights.contains(&height) {
                let (state_root, roots) = reference.compute_roots(partitioning, &report_progress);
                let header = Header {
                    version,
                    block_hash,
                    state_root,
                    receipts_root: Hash::digest(&statuses),
                };
                progress.suspend(|| {
                    self.print_block(&block, &header, &statuses, &roots, started_at.elapsed())
                })?;
            }
            progress.inc(1);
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
