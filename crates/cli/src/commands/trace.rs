//! `kiroa trace`.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use anyhow::Result;
use kiroa_client::{Client, ClientOptions};
use kiroa_harness::BlockTrace;

/// Print the critical path of a recent block: when the last node finished each stage.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The cluster directory or a client bundle.
    #[arg(long)]
    dir: PathBuf,
    /// The block's height.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    height: u64,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let client = Client::open(&arguments.dir, ClientOptions::default())?;
    let trace = BlockTrace::fetch(&client, arguments.height).await?;
    match arguments.json {
        true => writeln!(io::stdout(), "{}", serde_json::to_string(&trace)?)?,
        false => write!(io::stdout(), "{trace}")?,
    }
    Ok(())
}
