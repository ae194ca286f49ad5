//! `kiroa verify`.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use anyhow::{Context, Result, bail, ensure};
use kiroa_harness::read_text;
use kiroa_ledger::{ReceiptProof, Status, Transaction};
use kiroa_types::Hash;
use serde_json::json;

use super::{pack::read_transactions, sign::describe_body};

/// Check offline that a block has executed a transaction, and print its receipt as JSON.
///
/// It fails unless the proof leads to the trusted commitment and the status is 0.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// A file with the proof in hex, from `kiroa transaction prove`, or `-` for standard input.
    proof: PathBuf,
    /// The block's commitment, from consensus or from a validator that you trust.
    #[arg(long, value_name = "HEX")]
    trusted_commitment: Hash,
    /// A file with the signed transaction in hex. The proof must be of its id, and the output then
    /// describes it. Without it, compare the printed id yourself.
    #[arg(long, value_name = "FILE")]
    transaction: Option<PathBuf>,
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let text = read_text(&arguments.proof)?.trim().to_ascii_lowercase();
    let bytes = hex::decode(text.strip_prefix("0x").unwrap_or(&text));
    let bytes =
        bytes.with_context(|| format!("{} is not a proof in hex", arguments.proof.display()))?;
    let receipt = ReceiptProof::parse(&bytes)?.verify(&arguments.trusted_commitment)?;
    let status_name = Status::from_byte(receipt.status).map(Status::as_str);
    let mut output = json!({
        "id": receipt.id,
        "status": receipt.status,
        "status_name": status_name,
        "height": receipt.block.height,
        "index": receipt.index,
        "timestamp_ms": receipt.block.timestamp_ms,
        "header_hash": receipt.block.header_hash,
    });
    if let Some(path) = &arguments.transaction {
        let transactions = read_transactions(path, |bytes| Transaction::parse(bytes).is_some())?;
        let mut parsed = transactions
            .iter()
            .filter_map(|bytes| Transaction::parse(bytes));
        let (Some(transaction), None) = (parsed.next(), parsed.next()) else {
            bail!(
                "{} has {} transactions, expected 1",
                path.display(),
                transactions.len()
            );
        };
        let id = transaction.compute_id();
        ensure!(
            id == receipt.id,
            "the proof is of {}, but {} has the id {id}",
            receipt.id,
            path.display()
        );
        output["transaction"] = describe_body(&transaction.body).into();
    }
    writeln!(io::stdout(), "{output}")?;
    ensure!(
        receipt.status == 0,
        "the proof is valid, but the operation failed with status {}",
        receipt.status
    );
    Ok(())
}
