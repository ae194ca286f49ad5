//! `kiroa check`.

use std::{
    io::{self, BufWriter, Write},
    path::PathBuf,
    time::Duration,
};

use anyhow::Result;
use kiroa_client::{CheckOptions, ClientOptions};
use kiroa_types::{Hash, StateVersion};
use serde_json::json;

use super::pack::read_transactions;
use crate::node_report::open_query_client;

/// Print the status that each transaction would get in the next block, and the nonce it must have.
///
/// It changes nothing and needs only query credentials. A failure status is not an error.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// Files with one transaction in hex on each line, or `-` for standard input.
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The cluster directory or a client bundle.
    #[arg(long)]
    dir: PathBuf,
    /// Execute each transaction without the changes of the earlier ones.
    #[arg(long)]
    independent: bool,
    /// The height of a proposal to execute on, instead of the latest committed state.
    #[arg(long, value_name = "HEIGHT", requires = "parent_lineage")]
    parent_height: Option<u64>,
    /// The lineage of that proposal.
    #[arg(long, value_name = "HEX", requires = "parent_height")]
    parent_lineage: Option<Hash>,
    /// The fee recipient of the assumed block [default: the all-zero address].
    #[arg(long, value_name = "ADDRESS")]
    fee_recipient: Option<Hash>,
    /// Print JSON lines.
    #[arg(long)]
    json: bool,
    /// Fail if no coordinator answers for this long.
    #[arg(long, default_value = "10s", value_parser = kiroa_harness::parse_duration)]
    timeout: Duration,
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let mut transactions = Vec::new();
    for path in &arguments.files {
        transactions.extend(read_transactions(path, |_| true)?);
    }
    let client_options = ClientOptions {
        timeout: arguments.timeout,
        ..ClientOptions::default()
    };
    let client = open_query_client(&arguments.dir, client_options)?;
    let parent = arguments.parent_height.zip(arguments.parent_lineage);
    let options = CheckOptions {
        parent: parent.map(|(height, lineage)| StateVersion { height, lineage }),
        fee_recipient: arguments.fee_recipient.unwrap_or_default().0,
        is_independent: arguments.independent,
    };
    let report = client.check_transactions(&transactions, options).await?;
    let mut output = BufWriter::new(io::stdout());
    for (index, result) in report.results.into_iter().enumerate() {
        if arguments.json {
            let line = json!({
                "index": index,
                "status": result.status,
                "status_name": result.status_name,
                "expected_nonce": result.expected_nonce,
                "parent_height": report.parent.height,
            });
            writeln!(output, "{line}")?;
        } else {
            let name = result
                .status_name
                .unwrap_or_else(|| result.status.to_string());
            let nonce = result
                .expected_nonce
                .map(|nonce| format!("  expected nonce {nonce}"));
            writeln!(output, "{index}  {name}{}", nonce.unwrap_or_default())?;
        }
    }
    Ok(output.flush()?)
}
