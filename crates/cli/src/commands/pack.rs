//! `kiroa pack`.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use kiroa_harness::{OutputFile, read_text};
use kiroa_ledger::{Transaction, encode_timestamp};
use kiroa_types::{BLOCK_FILE_MAGIC, Block, BlockContext, Hash, encode_batch};

use super::signing::{describe_missing_signatures, parse_partial};

/// Put signed transactions in one block, and write it as a block file for `kiroa submit`.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// Files with one transaction in hex on each line, in block order; `-` is standard input. Blank
    /// lines and `#` comments are ignored. Without a file, the block is empty.
    #[arg(value_name = "FILE")]
    transactions: Vec<PathBuf>,
    /// The block's height: 1 above the committed height that `kiroa status` prints.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    height: u64,
    /// The address that receives the block's fees, in hex.
    #[arg(long, value_name = "ADDRESS")]
    fee_recipient: Hash,
    /// Under rules 2, the block's Unix time in milliseconds.
    #[arg(long)]
    timestamp_ms: Option<u64>,
    /// The block file to write.
    #[arg(long, value_name = "FILE")]
    blocks: PathBuf,
    /// Replace the block file if it exists.
    #[arg(long)]
    force: bool,
}

fn parse_transaction(text: &str, is_well_formed: fn(&[u8]) -> bool) -> Result<Vec<u8>> {
    if text.starts_with('{')
        && let Some(missing) = describe_missing_signatures(&parse_partial(text)?)
    {
        bail!("this partial transaction still needs {missing}; pass it to `kiroa sign`");
    }
    let digits = (text.strip_prefix("0x").or(text.strip_prefix("0X"))).unwrap_or(text);
    let bytes = hex::decode(digits).context("expected one transaction in hex")?;
    ensure!(
        is_well_formed(&bytes),
        "these {} bytes are not a well-formed transaction",
        bytes.len()
    );
    Ok(bytes)
}

/// Passes each line of the file at `path` to `parse`, without blank lines and `#` comments.
pub(super) fn parse_lines<T>(path: &Path, parse: impl Fn(&str) -> Result<T>) -> Result<Vec<T>> {
    let text = read_text(path)?;
    let lines = text.lines().filter_map(|line| line.split('#').next());
    (1..)
        .zip(lines.map(str::trim))
        .filter(|(_, line)| !line.is_empty())
        .map(|(line_number, line)| {
            parse(line).with_context(|| format!("{}, line {line_number}", path.display()))
        })
        .collect()
}

pub(super) fn read_transactions(
    path: &Path,
    is_well_formed: fn(&[u8]) -> bool,
) -> Result<Vec<Vec<u8>>> {
    parse_lines(path, |line| parse_transaction(line, is_well_formed))
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let mut transactions = Vec::from_iter(
        arguments
            .timestamp_ms
            .map(|it| encode_timestamp(it).to_vec()),
    );
    for path in &arguments.transactions {
        let file_transactions =
            read_transactions(path, |bytes| Transaction::parse(bytes).is_some())?;
        // A failed `kiroa pay > FILE` leaves an empty file, and a submitted block is final.
        ensure!(
            !file_transactions.is_empty(),
            "{} has no transaction; for an empty block, give no file",
            path.display()
        );
        transactions.extend(file_transactions);
    }
    let context = BlockContext {
        height: arguments.height,
        fee_recipient: arguments.fee_recipient.0,
    };
    let block = Block::from_batches(context, &[encode_batch(&transactions)])?;
    let mut output = OutputFile::create(&arguments.blocks, arguments.force)?;
    output.file.write_all(BLOCK_FILE_MAGIC)?;
    output.file.write_all(block.as_bytes())?;
    output.finish()?;
    Ok(writeln!(
        io::stdout(),
        "height {}  block hash {}  {} transactions",
        arguments.height,
        block.compute_hash(),
        transactions.len()
    )?)
}
