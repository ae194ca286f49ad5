//! `kiroa transaction`.

use std::{
    io::{self, Write},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Result, ensure};
use kiroa_gateway::{GatewayClient, TransactionReport};
use kiroa_types::Hash;

use super::pack::read_transactions;

const REQUEST_TRANSACTION_COUNT: usize = 90;
/// In hex, this many bytes still fit one request.
const REQUEST_BYTES: usize = 1_000_000;

/// Submit, look up or prove transactions through a gateway. Each state is a line of JSON
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The gateway's URL
    #[arg(long, global = true, value_name = "URL", env = "KIROA_GATEWAY")]
    #[arg(default_value = "http://127.0.0.1:7380")]
    gateway: String,
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Submit signed transactions and wait for them. It fails unless all commit with status 0, and
    /// is safe to repeat with the same file
    Submit {
        /// A file with one transaction in hex on each line, or `-` for standard input
        file: PathBuf,
        /// Stop waiting for a transaction after this long
        #[arg(long, default_value = "60s", value_parser = kiroa_harness::parse_duration)]
        timeout: Duration,
    },
    /// Print the proof of a committed transaction in hex, for `kiroa verify`
    Prove {
        /// The transaction's id
        id: Hash,
    },
    /// Print the state of a transaction
    Get {
        /// The transaction's id
        id: Hash,
    },
}

fn print_report(report: &TransactionReport) -> Result<()> {
    Ok(writeln!(
        io::stdout(),
        "{}",
        serde_json::to_string(report)?
    )?)
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let client = GatewayClient::new(&arguments.gateway)?;
    let (file, timeout) = match arguments.action {
        Action::Get { id } => {
            return print_report(&client.get_transaction(&id, Duration::ZERO).await?);
        }
        Action::Prove { id } => {
            return Ok(writeln!(
                io::stdout(),
                "{}",
                client.get_proof(&id).await?.proof
            )?);
        }
        Action::Submit { file, timeout } => (file, timeout),
    };
    let transactions = read_transactions(&file, |_| true)?;
    let (count, mut failure_count) = (transactions.len(), 0);
    // A failed `kiroa pay` at the start of a pipe leaves no input.
    ensure!(count > 0, "{} has no transaction", file.display());
    let max_length = transactions.iter().map(Vec::len).fold(1, usize::max);
    let chunk_length = (REQUEST_BYTES / max_length).clamp(1, REQUEST_TRANSACTION_COUNT);
    for transactions in transactions.chunks(chunk_length) {
        for report in client.commit_transactions(transactions, timeout).await? {
            failure_count += usize::from(report.status != Some(0));
            print_report(&report)?;
        }
    }
    ensure!(
        failure_count == 0,
        "{failure_count} of {count} transactions have not succeeded; one that is pending or unknown may still commit"
    );
    Ok(())
}
