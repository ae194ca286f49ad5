//! `kiroa generate`.

use std::{
    fs::Permissions,
    io::{self, IsTerminal, Write},
    os::unix::fs::PermissionsExt,
    path::{self, Path, PathBuf},
    sync::mpsc,
    thread,
};

use anyhow::{Context, Result, anyhow, ensure};
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use indicatif::{HumanBytes, HumanCount};
use kiroa_types::{BLOCK_FILE_MAGIC, Block};
use kiroa_workload::{Workload, WorkloadConfig, WorkloadKind};
use serde_json::json;
use tempfile::NamedTempFile;

use crate::harness::create_progress_bar;

/// The number of transactions that are signed in one parallel step.
const STEP_TRANSACTION_COUNT: usize = 320_000;

/// Write a genesis file and a file of signed blocks for a test network.
///
/// The same arguments give the same bytes on every machine, and a longer block file starts with the
/// blocks of a shorter one. The genesis depends only on --seed, --accounts and --signers, so it
/// serves every workload. Anyone who has it can sign for its accounts.
#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("outputs").required(true).multiple(true))]
pub(crate) struct Arguments {
    /// The genesis file to write.
    #[arg(long, value_name = "FILE", group = "outputs")]
    genesis: Option<PathBuf>,
    /// The block file to write, or `-` for standard output.
    #[arg(long, value_name = "FILE", group = "outputs")]
    blocks: Option<PathBuf>,
    /// Shape of the traffic.
    #[arg(long, default_value = "uniform", value_parser = create_workload_parser())]
    workload: WorkloadKind,
    /// Number of funded accounts, each one key.
    #[arg(long, default_value_t = 1_000_000, value_name = "COUNT")]
    accounts: u64,
    /// Number of accounts that can send. Every state node derives their public keys at genesis
    /// [default: all, up to 2000000].
    #[arg(long, value_name = "COUNT")]
    signers: Option<u64>,
    /// Number of blocks.
    #[arg(long, default_value_t = 100, value_name = "COUNT")]
    block_count: u64,
    /// Number of transactions in each block.
    #[arg(long, default_value_t = 20_000, value_name = "COUNT")]
    transactions: usize,
    /// Number of batches in each block.
    #[arg(long, default_value_t = 1, value_name = "COUNT")]
    batches: usize,
    /// Seed of the accounts and transactions.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Replace files that exist.
    #[arg(long)]
    force: bool,
    /// Print the summary as one JSON object.
    #[arg(long)]
    json: bool,
}

fn create_workload_parser() -> impl TypedValueParser<Value = WorkloadKind> {
    let describe_kind =
        |kind: WorkloadKind| PossibleValue::new(kind.as_str()).help(kind.get_description());
    PossibleValuesParser::new(WorkloadKind::ALL.map(describe_kind)).try_map(|name| name.parse())
}

/// A file that appears at its path only when it is complete.
struct OutputFile {
    path: PathBuf,
    file: NamedTempFile,
}

impl OutputFile {
    fn create(path: &Path, may_replace: bool) -> Result<Self> {
        let create_file = || {
            if path.exists() {
                ensure!(path.is_file(), "it is not a regular file");
                ensure!(may_replace, "it exists; pass --force to replace it");
            }
            let path = path::absolute(path)?;
            let directory = path.parent().context("it has no parent directory")?;
            std::fs::create_dir_all(directory)?;
            let file = tempfile::Builder::new()
                .prefix("kiroa-partial-")
                .permissions(Permissions::from_mode(0o666))
                .tempfile_in(directory)?;
            Ok(Self { path, file })
        };
        create_file().with_context(|| format!("cannot write {}", path.display()))
    }

    fn finish(self, may_replace: bool) -> Result<()> {
        let result = if may_replace {
            self.file.persist(&self.path)
        } else {
            self.file.persist_noclobber(&self.path)
        };
        result
            .map(drop)
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}

/// Writes a block file while later blocks are signed, and returns its size in bytes.
fn write_blocks(
    config: WorkloadConfig,
    block_count: u64,
    output: &mut (impl Write + Send),
) -> Result<u64> {
    let progress = create_progress_bar("generating blocks", block_count);
    let mut workload = Workload::new(config)?;
    let step = (STEP_TRANSACTION_COUNT / config.transaction_count.max(1)).clamp(1, 64) as u64;
    let (sender, receiver) = mpsc::sync_channel::<Vec<Block>>(1);
    thread::scope(move |scope| {
        let writer = scope.spawn(move || {
            output.write_all(BLOCK_FILE_MAGIC)?;
            let mut byte_count = BLOCK_FILE_MAGIC.len() as u64;
            for block in receiver.into_iter().flatten() {
                output.write_all(block.as_bytes())?;
                byte_count += block.as_bytes().len() as u64;
                progress.inc(1);
            }
            output.flush().map(|()| byte_count)
        });
        while workload.height() < block_count {
            let blocks =
                workload.generate_blocks(step.min(block_count - workload.height()) as usize)?;
            if sender.send(blocks).is_err() {
                break;
            }
        }
        drop(sender);
        writer
            .join()
            .map_err(|_| anyhow!("the writer thread panicked"))?
            .context("cannot write the blocks")
    })
}

fn print_summary(
    arguments: &Arguments,
    config: &WorkloadConfig,
    byte_count: u64,
    output: &mut dyn Write,
) -> Result<()> {
    if arguments.json {
        let summary = json!({
            "genesis": arguments.genesis.as_ref().map(|path| path.to_string_lossy()),
            "blocks": arguments.blocks.as_ref().map(|path| path.to_string_lossy()),
            "block_count": arguments.blocks.as_ref().map_or(0, |_| arguments.block_count),
            "block_file_bytes": byte_count,
            "workload": config,
        });
        return Ok(writeln!(output, "{summary}")?);
    }
    if let Some(path) = &arguments.genesis {
        let [accounts, signers] = [config.account_count, config.signer_count].map(HumanCount);
        writeln!(
            output,
            "{}: {accounts} accounts, {signers} of them signers",
            path.display()
        )?;
    }
    if let Some(path) = &arguments.blocks {
        let [blocks, transactions] =
            [arguments.block_count, config.transaction_count as u64].map(HumanCount);
        writeln!(
            output,
            "{}: {blocks} {} blocks of {transactions} transactions, {}",
            path.display(),
            config.kind,
            HumanBytes(byte_count)
        )?;
    }
    Ok(())
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let mut config = WorkloadConfig::new(
        arguments.workload,
        arguments.seed,
        arguments.accounts,
        arguments.transactions,
    );
    config.signer_count = arguments.signers.unwrap_or(config.signer_count);
    config.batch_count = arguments.batches;
    let genesis = config.build_genesis()?;
    let is_piped = arguments.blocks.as_deref() == Some(Path::new("-"));
    ensure!(
        !is_piped || !io::stdout().is_terminal(),
        "--blocks - writes binary data, but standard output is a terminal"
    );
    let create_file = |path: &PathBuf| OutputFile::create(path, arguments.force);
    let mut genesis_file = arguments.genesis.as_ref().map(create_file).transpose()?;
    let mut block_file = arguments
        .blocks
        .as_ref()
        .filter(|_| !is_piped)
        .map(create_file)
        .transpose()?;
    if let Some(output) = &mut genesis_file {
        let is_distinct = block_file
            .as_ref()
            .is_none_or(|other| other.path != output.path);
        ensure!(
            is_distinct,
            "--genesis and --blocks both name {}",
            output.path.display()
        );
        output.file.write_all(genesis.to_json().as_bytes())?;
    }
    let byte_count = match &mut block_file {
        Some(output) => write_blocks(config, arguments.block_count, &mut output.file)?,
        None if is_piped => write_blocks(config, arguments.block_count, &mut io::stdout())?,
        None => 0,
    };
    for output in [genesis_file, block_file].into_iter().flatten() {
        output.finish(arguments.force)?;
    }
    match is_piped {
        true => print_summary(&arguments, &config, byte_count, &mut io::stderr()),
        false => print_summary(&arguments, &config, byte_count, &mut io::stdout()),
    }
}
