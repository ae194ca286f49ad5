//! `kiroa generate`.

use std::{
    io::{self, IsTerminal, Write},
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use indicatif::{HumanBytes, HumanCount};
use kiroa_harness::{OutputFile, run_blocking, run_interruptible, write_blocks};
use kiroa_ledger::Ledger;
use kiroa_types::{BLOCK_FILE_MAGIC, Rules};
use kiroa_workload::{AdversaryV2, WorkloadConfig, WorkloadKind};
use serde_json::json;

/// Write a genesis file and a file of signed blocks for a test network.
///
/// The same arguments give the same bytes on every machine, and a longer block file starts with the
/// blocks of a shorter one. The genesis depends only on --seed, --accounts, --signers and --rules, so it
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
    /// The rules of the chain: 1, 2 or 1,2@HEIGHT. With rules 2, the genesis selects them, and the
    /// adversarial workload has their operations, lanes and k-of-n accounts.
    #[arg(long, default_value = "1", value_name = "SCHEDULE", value_parser = crate::layout::parse_rules)]
    rules: Rules,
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

/// Returns the number of bytes written.
fn write_block_file(
    config: WorkloadConfig,
    ledger: Ledger,
    block_count: u64,
    output: &mut (impl Write + Send),
) -> Result<u64> {
    if config.kind != WorkloadKind::Adversarial || ledger == Ledger {
        return write_blocks(config, block_count, output);
    }
    let mut adversary = AdversaryV2::new(config, ledger)?;
    output.write_all(BLOCK_FILE_MAGIC)?;
    let mut byte_count = BLOCK_FILE_MAGIC.len();
    for _ in 0..block_count {
        let block = adversary.generate_block()?;
        output.write_all(block.as_bytes())?;
        byte_count += block.as_bytes().len();
    }
    output.flush()?;
    Ok(byte_count as u64)
}

fn write_outputs(arguments: Arguments) -> Result<()> {
    let mut config = WorkloadConfig::new(
        arguments.workload,
        arguments.seed,
        arguments.accounts,
        arguments.transactions,
    );
    config.signer_count = arguments.signers.unwrap_or(config.signer_count);
    config.batch_count = arguments.batches;
    let ledger = Ledger::from_rules(&arguments.rules)?;
    let genesis = config.build_genesis_for(ledger)?;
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
        Some(output) => write_block_file(config, ledger, arguments.block_count, &mut output.file)?,
        None if is_piped => {
            write_block_file(config, ledger, arguments.block_count, &mut io::stdout())?
        }
        None => 0,
    };
    for output in [genesis_file, block_file].into_iter().flatten() {
        output.finish()?;
    }
    match is_piped {
        true => print_summary(&arguments, &config, byte_count, &mut io::stderr()),
        false => print_summary(&arguments, &config, byte_count, &mut io::stdout()),
    }
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    run_interruptible(run_blocking(|| write_outputs(arguments)))
}
