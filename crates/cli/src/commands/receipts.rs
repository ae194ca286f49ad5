//! `kiroa receipts`.

use std::{
    io::{self, BufWriter, Write},
    path::PathBuf,
    pin::pin,
    time::Duration,
};

use anyhow::{Context, Result};
use futures::StreamExt;
use kiroa_client::{ApiError, Client, ClientError, ClientOptions};

/// Print the index and status of each transaction of a committed block.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The cluster directory or a client bundle.
    #[arg(long)]
    dir: PathBuf,
    /// The block's height.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    height: u64,
    /// Fail if no coordinator answers for this long.
    #[arg(long, default_value = "10s", value_parser = kiroa_harness::parse_duration)]
    timeout: Duration,
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let options = ClientOptions {
        timeout: arguments.timeout,
        ..ClientOptions::default()
    };
    let height = arguments.height;
    let client = Client::open(&arguments.dir, options)?;
    let mut receipts = client.get_result(height).await?.receipts;
    if receipts.is_none() {
        // Only the stream waits for a silent replica, which may have them.
        receipts = match pin!(client.stream_results(height)).next().await {
            None | Some(Err(ClientError::Api(ApiError::NotRetained { .. }))) => None,
            Some(result) => result?.receipts,
        };
    }
    let receipts = receipts
        .with_context(|| format!("the receipts of height {height} are no longer retained"))?;
    let runtime = client.get_runtime().await?;
    let mut output = BufWriter::new(io::stdout());
    for (index, &byte) in receipts.iter().enumerate() {
        writeln!(output, "{index}  {}", runtime.format_status(byte))?;
    }
    Ok(output.flush()?)
}
