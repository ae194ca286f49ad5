//! `kiroa replay`.

mod files;
mod target;

use std::{
    io::{self, Write},
    ops::RangeInclusive,
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use kiroa_client::{BlockResult, ChainSubmission, Client};
use kiroa_harness::{
    BlockLine, BlockRecord, LoadArguments, ShareArguments, create_progress_bar, drive_load,
    read_ahead, run_blocking, run_interruptible,
};
use kiroa_types::{Block, Hash, StateVersion};
use serde::Serialize;
use tokio::time::Instant;

use self::{
    files::{
        Source, check_new_blocks, derive_skipped_version, derive_version, find_block_hash,
        inspect_files,
    },
    target::{TargetArguments, has_version_2_transaction},
};

/// Bring a cluster up to date from block files, as fast as it commits.
///
/// Blocks that the cluster already has are compared and skipped, so the files may start below
/// its snapshot, and an interrupted replay continues where it stopped. If one machine's link is the
/// limit, run the command on several, with --feeder-index and --feeder-count.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The cluster directory or a client bundle.
    #[arg(long)]
    dir: PathBuf,
    /// The block files, in any order. Without --header or --trusted-lineage, they are only compared
    /// with the committed blocks, and the command fails if they have later ones.
    #[arg(long, required = true, num_args = 1.., value_name = "FILE")]
    blocks: Vec<PathBuf>,
    #[command(flatten)]
    target: TargetArguments,
    /// Print the last result as JSON.
    #[arg(long)]
    json: bool,
    /// Fail if no block commits for this long.
    #[arg(long, default_value = "10m", value_parser = kiroa_harness::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    share: ShareArguments,
}

#[derive(Serialize)]
struct OutputLine {
    #[serde(flatten)]
    block: BlockLine,
    header_hash: Hash,
    /// Whether `header_hash` was compared with a trusted one.
    is_verified: bool,
}

/// Fails unless the blocks of `source` up to `committed_height` are the committed ones. Equal blocks
/// can have different ancestors, so it compares a lineage. The cluster has no header below its base.
async fn check_skipped_blocks(
    client: &Client,
    source: &Source,
    committed_height: u64,
) -> Result<()> {
    let base = client.cluster().config.base;
    let last_height = source.last_height.min(committed_height);
    let parent_height = (source.first_height.saturating_sub(1)).max(base.version.height);
    if source.first_height > last_height || last_height < parent_height {
        return Ok(());
    }
    let parent = client.get_result(parent_height).await?.header;
    let expected = client.get_result(last_height).await?.header.version;
    let source = source.clone();
    run_blocking(move || {
        let is_parent_equal =
            find_block_hash(&source, parent_height)?.is_none_or(|it| it == parent.block_hash);
        ensure!(
            is_parent_equal && derive_skipped_version(&source, parent.version, last_height)? == expected,
            "{} belongs to another chain: its blocks from height {} to {last_height} differ from the committed ones",
            source.path.display(),
            source.first_height.max(parent_height)
        );
        Ok(())
    })
    .await
}

/// Fails unless the files continue the chain of the cluster, which is at `committed`. Returns them
/// with the heights to submit, whose end is the replay's last height even if there are none.
async fn check_chain(
    client: &Client,
    sources: Vec<Source>,
    committed: StateVersion,
    trusted_lineage: Option<Hash>,
    is_version_1_assumed: bool,
) -> Result<(Vec<Source>, RangeInclusive<u64>)> {
    for source in &sources {
        check_skipped_blocks(client, source, committed.height).await?;
    }
    let base = client.cluster().config.base;
    run_blocking(move || {
        check_new_blocks(&sources, base.version.height, committed.height)?;
        let mut version_2_height = None;
        let inspect_block = |block: &Block| {
            if is_version_1_assumed && version_2_height.is_none() && has_version_2_transaction(block) {
                version_2_height = Some(block.context().height);
            }
        };
        let StateVersion { height, lineage } = derive_version(&sources, committed, trusted_lineage, inspect_block)?;
        let Some(trusted) = trusted_lineage else {
            // Files of two chains can be equal in any number of blocks, so no overlap is a proof.
            ensure!(
                height == committed.height,
                "the blocks above height {} may belong to another chain, because a block file names neither its genesis nor its parent. Pass --header with the output of `kiroa status --json` for a cluster that you trust, or --trusted-lineage. On this cluster, these files give the lineage {lineage} at height {height}",
                committed.height
            );
            let last_height = sources.iter().map(|source| source.last_height).max();
            return Ok((sources, height + 1..=last_height.unwrap_or(height)));
        };
        ensure!(
            lineage == trusted,
            "no height from {} to {height} has the trusted lineage {trusted}: the files or the cluster belong to another chain, or that lineage is of another height",
            committed.height
        );
        if let Some(height) = version_2_height {
            bail!(
                "the block of height {height} has a transaction of rules 2, but this cluster has scheduled only rules 1, so its roots may differ from the chain's. Correct its schedule, or confirm it with --rules 1, or with --header and the output of `kiroa status --json` for a cluster that you trust"
            );
        }
        Ok((sources, committed.height + 1..=height))
    })
    .await
}

/// Passes this process's share of the blocks of `heights` to `send_block`, which fails once they
/// are no longer needed. The first height follows `parent`.
///
/// No stream orders the blocks of several feeders, so each names its parent. That takes the hash of
/// every block. A single feeder names only `parent`, which a recovery may have replaced since.
fn read_new_blocks(
    sources: &[Source],
    (mut parent, heights): (StateVersion, RangeInclusive<u64>),
    share: ShareArguments,
    progress: &ProgressBar,
    send_block: &dyn Fn(ChainSubmission) -> Result<()>,
) -> Result<()> {
    let (mut last_height, mut is_skipping) = (0, true);
    for source in sources {
        let start_position = progress.position();
        let is_selected = |height| height > last_height && heights.contains(&height);
        source.visit_blocks(is_selected, |block, offset| {
            progress.set_position(start_position + offset);
            let is_first_block = std::mem::take(&mut is_skipping);
            if is_first_block {
                progress.reset_eta();
            } else if share.feeder_count == 1 {
                return send_block(block.into());
            }
            let parent_lineage = Some(parent.lineage);
            parent = parent.derive_child(&block.compute_hash());
            match share.has_height(parent.height) {
                true => send_block(ChainSubmission {
                    submission: block.into(),
                    parent_lineage,
                }),
                false => Ok(()),
            }
        })?;
        progress.set_position(start_position + source.byte_count);
        last_height = last_height.max(source.last_height);
    }
    Ok(())
}

async fn replay_blocks(arguments: Arguments) -> Result<()> {
    let share = arguments.share;
    share.check_index()?;
    let target = arguments.target.read_target()?;
    let sources = run_blocking(move || inspect_files(&arguments.blocks)).await?;
    let load = LoadArguments::create_unpaced(arguments.timeout, share.feeder_count);
    let client = Client::open(&arguments.dir, load.get_client_options())?;
    let committed = client.get_committed_header().await?;
    let runtime = target
        .check_rules(&client, committed.version.height)
        .await?;
    let (sources, heights) = check_chain(
        &client,
        sources,
        committed.version,
        target.lineage,
        target.is_version_1_assumed(&runtime),
    )
    .await?;
    let last_height = *heights.end();
    let style = ProgressStyle::with_template("{msg:22} {wide_bar} {bytes}/{total_bytes} {eta:>4}")?;
    let byte_count = sources.iter().map(|source| source.byte_count).sum();
    let progress = create_progress_bar("skipping blocks", byte_count).with_style(style);
    let reader_progress = progress.clone();
    let blocks = read_ahead(move |send_block| {
        let range = (committed.version, heights);
        read_new_blocks(&sources, range, share, &reader_progress, send_block)
    });
    let (started_at, mut height, mut block_count, mut transaction_count) =
        (Instant::now(), committed.version.height, 0, 0);
    let record_commit = |record: BlockRecord| {
        progress.set_message(format!("height {}", record.get_height()));
        height = record.get_height();
        block_count += 1;
        transaction_count += record.transaction_count;
        Ok(())
    };
    let result = drive_load(&client, blocks, load, record_commit).await;
    progress.finish_and_clear();
    let seconds = started_at.elapsed().as_secs_f64();
    result.with_context(|| format!("the replay stopped after height {height}"))?;
    let rate = transaction_count as f64 / seconds;
    eprintln!("submitted {block_count} blocks in {seconds:.1} s, {rate:.0} transactions/s");
    let Some(trusted_hash) = target.header_hash else {
        let result = client.get_result(height).await?;
        ensure!(
            result.rules == runtime.rules.compute_digest(&runtime.name, height),
            "the cluster has changed its rules from {} during the replay, and committed height {height} under rules version {}: its state is not the chain's and must not be used",
            runtime.rules,
            result.rules.version
        );
        return print_result(&result, false, arguments.json);
    };
    // Another feeder may have the last block.
    let result = client.wait_for_result(last_height).await?;
    let header_hash = result.compute_header_hash();
    ensure!(
        header_hash == trusted_hash,
        "height {last_height} has the header hash {header_hash} (state root {}, rules version {}), but the trusted header hash is {trusted_hash}: either that hash is of another height, or this cluster's state is not the trusted chain's and must not be used",
        result.header.state_root,
        result.rules.version
    );
    print_result(&result, true, arguments.json)
}

fn print_result(result: &BlockResult, is_verified: bool, is_json: bool) -> Result<()> {
    let (block, header_hash) = (
        BlockLine::from(&result.header),
        result.compute_header_hash(),
    );
    let verdict = match is_verified {
        true => "verified against the trusted header hash",
        false => "the roots are unchecked; --header or --trusted-header-hash checks them",
    };
    let text = match is_json {
        true => serde_json::to_string(&OutputLine {
            block,
            header_hash,
            is_verified,
        })?,
        false => format!("height {}  state root {}", block.height, block.state_root),
    };
    eprintln!("header hash {header_hash}: {verdict}");
    Ok(writeln!(io::stdout(), "{text}")?)
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    run_interruptible(replay_blocks(arguments))
}

#[cfg(test)]
mod tests {
    use std::{cell::RefCell, path::Path};

    use clap::{Args, FromArgMatches};

    use super::*;

    #[test]
    fn first_block_of_a_single_feeder_names_the_checked_version() {
        let path =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testdata/vectors/tiny/blocks.bin");
        let sources = inspect_files(&[path]).unwrap();
        let lineage = Hash::digest(b"checked");
        let range = (StateVersion { height: 2, lineage }, 3..=4);
        let command = ShareArguments::augment_args(clap::Command::new("replay"));
        let share =
            ShareArguments::from_arg_matches(&command.get_matches_from(["replay"])).unwrap();
        let lineages = RefCell::new(Vec::new());
        read_new_blocks(&sources, range, share, &ProgressBar::hidden(), &|block| {
            lineages.borrow_mut().push(block.parent_lineage);
            Ok(())
        })
        .unwrap();
        assert_eq!(lineages.into_inner(), [Some(lineage), None]);
    }
}
