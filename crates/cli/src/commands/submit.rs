//! `kiroa submit`.

use std::{
    fs::File,
    io::{self, BufReader, Seek, Write},
    os::fd::AsFd,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use kiroa_client::Client;
use kiroa_harness::{
    BlockLine, BlockRecord, LoadArguments, convert_to_ms, create_progress_bar, drive_load,
    read_ahead,
};
use kiroa_types::{BlockReader, Hash};
use serde::Serialize;

/// Submit the blocks of a file, and print one line for each once it is committed.
///
/// The command follows the active coordinator and resubmits after a failure. Repeating it is
/// harmless: a committed block returns its original result. Blocks below the snapshot that the
/// cluster started from are skipped.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The cluster directory or a client bundle.
    #[arg(long)]
    dir: PathBuf,
    /// The block file, a pipe, or `-` for standard input. A regular file is checked in full before
    /// its first block is submitted.
    #[arg(long, value_name = "FILE")]
    blocks: PathBuf,
    /// Print JSON lines.
    #[arg(long)]
    json: bool,
    /// The highest height that an earlier run saw committed. A cluster below it refuses the blocks.
    #[arg(long, default_value_t = 0, value_name = "HEIGHT")]
    acknowledged_height: u64,
    #[command(flatten)]
    load: LoadArguments,
}

#[derive(Serialize)]
struct OutputLine {
    #[serde(flatten)]
    block: BlockLine,
    header_hash: Hash,
    latency_ms: f64,
}

/// Opens `path` and, if it can be read twice, validates all its blocks.
pub(super) fn open_blocks(path: &Path) -> Result<BlockReader<BufReader<File>>> {
    let mut file = match path == Path::new("-") {
        true => io::stdin().as_fd().try_clone_to_owned()?.into(),
        false => File::open(path)?,
    };
    let metadata = file.metadata()?;
    if metadata.is_file() {
        let position = file.stream_position()?;
        let progress = create_progress_bar("checking the file", metadata.len());
        BlockReader::new(BufReader::new(progress.wrap_read(&file)))?
            .try_for_each(|block| block.map(drop))?;
        file.seek(io::SeekFrom::Start(position))?;
    }
    Ok(BlockReader::new(BufReader::new(file))?)
}

fn format_line(record: &BlockRecord, is_json: bool) -> Result<String> {
    let block = BlockLine::from(&record.commit.result.header);
    let latency_ms = convert_to_ms(record.get_latency());
    Ok(match is_json {
        true => serde_json::to_string(&OutputLine {
            block,
            header_hash: record.commit.result.compute_header_hash(),
            latency_ms,
        })?,
        false => {
            let failures = record.commit.result.receipts.as_ref().map(|receipts| {
                let failure_count = receipts.iter().filter(|&&status| status != 0).count();
                format!(" ({failure_count} failed)")
            });
            format!(
                "height {}  state root {}  {} transactions{}  {latency_ms:.1} ms",
                block.height,
                block.state_root,
                record.transaction_count,
                failures.unwrap_or_default()
            )
        }
    })
}

#[tokio::main(worker_threads = 8)]
pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let client = Client::open(&arguments.dir, arguments.load.get_client_options())?;
    client.acknowledge_height(arguments.acknowledged_height);
    let description = format!("cannot read the blocks of {}", arguments.blocks.display());
    let mut reader = open_blocks(&arguments.blocks).with_context(|| description.clone())?;
    let base_height = client.cluster().config.base.version.height;
    let blocks = read_ahead(move |send_block| {
        let result = reader.try_for_each(|block| match block? {
            block if (1..base_height).contains(&block.context().height) => Ok(()),
            block => send_block(block),
        });
        result.context(description)
    });
    // Standard output is line-buffered, so each line is flushed.
    let print_record = |record| {
        Ok(writeln!(
            io::stdout(),
            "{}",
            format_line(&record, arguments.json)?
        )?)
    };
    drive_load(&client, blocks, arguments.load, print_record).await
}
