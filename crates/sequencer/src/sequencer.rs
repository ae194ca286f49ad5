//! Ordering blocks in one process.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    fs::File,
    io::ErrorKind,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use kiroa_client::{ApiError, BlockResult, Client, ClientError, Submission};
use kiroa_ledger::GenesisRecords;
use kiroa_mempool::{BlockLimits, MempoolOptions};
use kiroa_types::{BlockContext, Header, StateVersion};
use tokio::{
    task::spawn_blocking,
    time::{Instant, MissedTickBehavior, interval, sleep},
};

use crate::{
    MempoolService,
    block_log::{BlockLog, BlockLogError, ClusterState},
};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Without transactions, blocks still follow at this interval, so that expiry heights pass.
const EMPTY_BLOCK_INTERVAL: Duration = Duration::from_secs(1);

/// Settings of a [`Sequencer`].
#[derive(Clone, Copy, Debug)]
pub struct SequencerOptions {
    /// The shortest time between the starts of two blocks; above 0.
    pub block_interval: Duration,
    /// The address that receives the fees.
    pub fee_recipient: [u8; 32],
    /// The size of a block.
    pub block_limits: BlockLimits,
    /// The bounds of the mempool.
    pub mempool: MempoolOptions,
}

/// The reason that a sequencer has stopped. Its next start resumes from the log.
#[derive(Debug, thiserror::Error)]
pub enum SequencerError {
    /// The block log cannot be read or written.
    #[error("cannot use the block log {path}: {cause}")]
    BlockLog {
        /// The log's path.
        path: PathBuf,
        /// The failure.
        cause: BlockLogError,
    },
    /// The genesis file of a restored cluster cannot be read.
    #[error("cannot use {path}: {cause}")]
    Genesis {
        /// The file's path.
        path: PathBuf,
        /// The failure.
        cause: String,
    },
    /// The cluster refused a call for good.
    #[error(transparent)]
    Cluster(#[from] ClientError),
}

/// The only source of a cluster's blocks. It logs each block, and then commits it.
pub struct Sequencer {
    client: Client,
    options: SequencerOptions,
    log: BlockLog,
    log_path: PathBuf,
    mempool: MempoolService,
}

/// Repeats `call` while it fails with a retryable error.
async fn retry_call<T, F>(call: impl Fn() -> F) -> Result<T, ClientError>
where
    F: Future<Output = Result<T, ClientError>>,
{
    loop {
        match call().await {
            Err(cause) if cause.is_retryable() => tracing::warn!(%cause, "waiting for the cluster"),
            result => return result,
        }
        sleep(RETRY_DELAY).await;
    }
}

async fn commit_block(client: &Client, submission: Submission) -> Result<BlockResult, ClientError> {
    retry_call(|| client.commit_block(submission.clone())).await
}

/// A halt ends without a restart of the sequencer, when the operator restarts the coordinators.
async fn commit_after_halt(
    client: &Client,
    submission: Submission,
) -> Result<BlockResult, ClientError> {
    loop {
        match commit_block(client, submission.clone()).await {
            Err(cause @ ClientError::Api(ApiError::Halted { .. })) => {
                tracing::warn!(%cause, "waiting for the cluster");
            }
            result => return result,
        }
        sleep(EMPTY_BLOCK_INTERVAL).await;
    }
}

/// Returns the version of height 0, unless the genesis file at `path` is missing.
fn read_genesis_version(
    path: &Path,
    spool_directory: &Path,
) -> Result<Option<StateVersion>, SequencerError> {
    let report_cause = |cause: String| SequencerError::Genesis {
        path: path.to_owned(),
        cause,
    };
    let file = match File::open(path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
        result => result.map_err(|cause| report_cause(cause.to_string()))?,
    };
    let genesis = GenesisRecords::read(file, path, spool_directory)
        .map_err(|cause| report_cause(cause.to_string()))?;
    let root = kiroa_reference::compute_genesis_root(&genesis);
    Ok(Some(Header::from_genesis_root(root).version))
}

impl Sequencer {
    /// Opens or creates the block file at `log_path`, and commits the blocks that the cluster lacks,
    /// up to its halt height.
    pub async fn start(
        client: Client,
        log_path: &Path,
        options: SequencerOptions,
    ) -> Result<Self, SequencerError> {
        let locate_error = |cause| SequencerError::BlockLog {
            path: log_path.to_owned(),
            cause,
        };
        let cluster = client.cluster();
        let base = cluster.config.base;
        retry_call(|| client.prepare_uploads()).await?;
        let header = retry_call(|| client.get_committed_header()).await?;
        let start_height = header.version.height;
        if start_height > 0 && !log_path.exists() {
            return Err(locate_error(BlockLogError::MissingFile(start_height)));
        }
        let mut log = BlockLog::open(log_path).map_err(locate_error)?;
        let recorded_height = log.find_recorded_result(base.version.height..=start_height);
        let ancestor = match recorded_height.map_err(locate_error)? {
            Some(height) => {
                let result = retry_call(|| client.get_result(height)).await?;
                log.check_result(&result).map_err(locate_error)?;
                Some(result.header.version)
            }
            None if start_height > 0 && header == base => {
                read_genesis_version(&cluster.get_genesis_path(), &cluster.directory)?
            }
            None => Some(base.version),
        };
        let mut state = ClusterState {
            history_id: client.history_id(),
            committed: header,
            base,
            rules: retry_call(|| client.get_runtime()).await?.rules,
            ancestor,
            block_hashes: BTreeMap::new(),
        };
        if let Err(error) = log.recover(&state) {
            let heights = state.list_disputed_heights(&error);
            for height in heights.ok_or_else(|| locate_error(error))? {
                let result = retry_call(|| client.get_result(height)).await?;
                state.block_hashes.insert(height, result.header.block_hash);
            }
            log.recover(&state).map_err(locate_error)?;
        }
        // A recorded result spares the next start the proof of the lineage.
        if ancestor.is_some() {
            let result = retry_call(|| client.get_result(start_height)).await?;
            log.record_result(&result).map_err(locate_error)?;
        }
        let sequencer = Self {
            mempool: MempoolService::new(client.clone(), header.version, options.mempool),
            client,
            options,
            log,
            log_path: log_path.to_owned(),
        };
        match sequencer.commit_logged_blocks(commit_block).await {
            // The mempool must serve meanwhile, so `run` waits.
            Ok(()) | Err(SequencerError::Cluster(ClientError::Api(ApiError::Halted { .. }))) => {
                Ok(sequencer)
            }
            Err(error) => Err(error),
        }
    }

    /// Passes the blocks that the cluster lacks to `commit`.
    async fn commit_logged_blocks<'a, F>(
        &'a self,
        commit: impl Fn(&'a Client, Submission) -> F,
    ) -> Result<(), SequencerError>
    where
        F: Future<Output = Result<BlockResult, ClientError>>,
    {
        let locate_error = |cause| SequencerError::BlockLog {
            path: self.log_path.clone(),
            cause,
        };
        let blocks = self
            .log
            .read_blocks_above(self.mempool.get_committed_height());
        for block in blocks.map_err(locate_error)? {
            let block = block.map_err(locate_error)?;
            let result = commit(&self.client, block.clone().into()).await?;
            self.log.record_result(&result).map_err(locate_error)?;
            self.mempool.handle_commit(&block, &result);
        }
        Ok(())
    }

    /// Returns the mempool that the blocks come from.
    pub fn mempool(&self) -> &MempoolService {
        &self.mempool
    }

    /// Returns the Unix time in milliseconds, unless the rules of `height` have no timestamps.
    async fn read_timestamp(&self, height: u64) -> Result<Option<u64>, ClientError> {
        // The client's bundle may lack the coordinator's schedule.
        let rules = retry_call(|| self.client.get_runtime()).await?.rules;
        let elapsed = SystemTime::UNIX_EPOCH.elapsed().ok();
        Ok(elapsed
            .filter(|_| rules.get_version(height) >= 2)
            .map(|it| it.as_millis() as u64))
    }

    /// Commits one block at a time until a failure. It waits while the cluster is halted.
    pub async fn run(mut self) -> Result<Infallible, SequencerError> {
        self.commit_logged_blocks(commit_after_halt).await?;
        let committed_height = self.mempool.get_committed_height();
        tracing::info!(committed_height, "the cluster has every logged block");
        let mut ticks = interval(self.options.block_interval);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut committed_at = Instant::now();
        loop {
            ticks.tick().await;
            let context = BlockContext {
                height: self.mempool.get_committed_height() + 1,
                fee_recipient: self.options.fee_recipient,
            };
            let limits = self.options.block_limits;
            let timestamp_ms = self.read_timestamp(context.height).await?;
            let block = self
                .mempool
                .build_block_at(context, timestamp_ms, [], limits);
            let is_empty = block.transaction_count() == usize::from(timestamp_ms.is_some());
            if is_empty && committed_at.elapsed() < EMPTY_BLOCK_INTERVAL {
                continue;
            }
            let (mut log, logged_block) = (self.log, block.clone());
            let write = spawn_blocking(move || log.append_block(&logged_block).map(|()| log));
            let submission = self.mempool.preload_block(block.clone()).await;
            let written = write.await.expect("a write does not panic");
            let locate_error = |cause| SequencerError::BlockLog {
                path: self.log_path.clone(),
                cause,
            };
            self.log = written.map_err(locate_error)?;
            let result = commit_after_halt(&self.client, submission).await?;
            self.log.record_result(&result).map_err(locate_error)?;
            self.mempool.handle_commit(&block, &result);
            committed_at = Instant::now();
        }
    }
}
