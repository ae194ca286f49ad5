//! `kiroa replay`.

use std::{
    fs::File,
    io::{self, BufReader, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use kiroa_client::Client;
use kiroa_harness::{
    BlockLine, BlockRecord, LoadArguments, ShareArguments, create_progress_bar, drive_load,
    read_ahead, run_interruptible,
};
use kiroa_types::{Block, BlockReader, Header};
use tokio::time::Instant;

/// Bring a cluster up to date from block files, as fast as it commits.
///
/// Blocks that the cluster already has are skipped without being read, so the files may start below
/// its snapshot, and an interrupted replay continues where it stopped. If one machine's link is the
/// limit, run the command on several, with --feeder-index and --feeder-count.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The cluster directory or a client bundle.
    #[arg(long)]
    dir: PathBuf,
    /// The block files, in any order. They may overlap.
    #[arg(long, required = true, num_args = 1.., value_name = "FILE")]
    blocks: Vec<PathBuf>,
    /// Print the last result as JSON.
    #[arg(long)]
    json: bool,
    /// Fail if no block commits for this long.
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    share: ShareArguments,
}

/// A block file that is not empty.
struct Source {
    first_height: u64,
    byte_count: u64,
    path: PathBuf,
}

fn describe_failure(path: &Path) -> String {
    format!("cannot read the blocks of {}", path.display())
}

fn inspect_file(path: &Path) -> Result<Option<Source>> {
    let metadata = path.metadata()?;
    ensure!(
        metadata.is_file(),
        "not a regular file; `kiroa submit` reads pipes"
    );
    let first_block = BlockReader::new(BufReader::new(File::open(path)?))?.next();
    Ok(first_block.transpose()?.map(|block| Source {
        first_height: block.context().height,
        byte_count: metadata.len(),
        path: path.to_owned(),
    }))
}

/// Reads this process's share of the blocks above a committed header.
struct Scanner {
    committed: Header,
    share: ShareArguments,
    /// The lowest height that is neither committed nor in an earlier file.
    next_height: u64,
    progress: ProgressBar,
}

impl Scanner {
    /// Passes the blocks of `source` to `send_block`, which fails once they are no longer needed.
    fn scan_file(
        &mut self,
        source: &Source,
        send_block: &dyn Fn(Block) -> Result<()>,
    ) -> Result<()> {
        let (start_height, committed_height) = (self.next_height, self.committed.version.height);
        ensure!(
            source.first_height <= start_height,
            "height gap: the file starts at height {}, but no file has height {start_height}",
            source.first_height
        );
        let mut reader = BlockReader::new(BufReader::new(File::open(&source.path)?))?;
        let is_selected = |height| {
            height == committed_height || (height >= start_height && self.share.has_height(height))
        };
        let start_position = self.progress.position();
        while let Some(block) = reader.find_block(is_selected)? {
            self.progress.set_position(start_position + reader.offset());
            if block.context().height > committed_height {
                send_block(block)?;
                continue;
            }
            let (actual, expected) = (block.compute_hash(), self.committed.block_hash);
            ensure!(
                actual == expected,
                "the file belongs to another chain: its block at height {committed_height} is {actual}, but the cluster has {expected}"
            );
            self.progress.reset_eta();
        }
        self.progress
            .set_position(start_position + source.byte_count);
        let end_height = reader.last_height().map_or(0, |it| it.saturating_add(1));
        self.next_height = start_height.max(end_height);
        Ok(())
    }
}

async fn replay_blocks(arguments: Arguments) -> Result<()> {
    let share = arguments.share;
    share.check_index()?;
    let mut sources = Vec::new();
    for path in &arguments.blocks {
        sources.extend(inspect_file(path).with_context(|| describe_failure(path))?);
    }
    sources.sort_by_key(|source| source.first_height);
    let load = LoadArguments::create_unpaced(arguments.timeout, share.feeder_count);
    let client = Client::open(&arguments.dir, load.get_client_options())?;
    let committed = client.wait_for_leader().await?.committed;
    let style = ProgressStyle::with_template("{msg:22} {wide_bar} {bytes}/{total_bytes} {eta:>4}")?;
    let byte_count = sources.iter().map(|source| source.byte_count).sum();
    let progress = create_progress_bar("skipping blocks", byte_count).with_style(style);
    let mut scanner = Scanner {
        committed,
        share,
        next_height: committed.version.height + 1,
        progress: progress.clone(),
    };
    let blocks = read_ahead(move |send_block| {
        sources.iter().try_for_each(|source| {
            (scanner.scan_file(source, send_block)).with_context(|| describe_failure(&source.path))
        })
    });
    let (started_at, mut header, mut block_count, mut transaction_count) =
        (Instant::now(), committed, 0, 0);
    let record_commit = |record: BlockRecord| {
        progress.set_message(format!("height {}", record.get_height()));
        header = record.commit.result.header;
        block_count += 1;
        transaction_count += record.transaction_count;
        Ok(())
    };
    let result = drive_load(&client, blocks, load, record_commit).await;
    progress.finish_and_clear();
    let (line, seconds) = (BlockLine::from(&header), started_at.elapsed().as_secs_f64());
    result.with_context(|| format!("the replay stopped after height {}", line.height))?;
    let rate = transaction_count as f64 / seconds;
    eprintln!("submitted {block_count} blocks in {seconds:.1} s, {rate:.0} transactions/s");
    let text = match arguments.json {
        true => serde_json::to_string(&line)?,
        false => format!("height {}  state root {}", line.height, line.state_root),
    };
    Ok(writeln!(io::stdout(), "{text}")?)
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    run_interruptible(replay_blocks(arguments))
}
