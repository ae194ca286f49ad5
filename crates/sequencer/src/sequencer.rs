//! Ordering blocks in one process.

use std::{
    convert::Infallible,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use kiroa_client::{BlockResult, Client, ClientError, Submission};
use kiroa_mempool::{BlockLimits, MempoolOptions};
use kiroa_types::BlockContext;
use tokio::{
    task::spawn_blocking,
    time::{Instant, MissedTickBehavior, interval, sleep},
};

use crate::{
    MempoolService,
    block_log::{BlockLog, BlockLogError},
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
    committed_height: u64,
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

impl Sequencer {
    /// Opens or creates the block file at `log_path`, and commits the blocks that the cluster lacks.
    pub async fn start(
        client: Client,
        log_path: &Path,
        options: SequencerOptions,
    ) -> Result<Self, SequencerError> {
        let locate_error = |cause| SequencerError::BlockLog {
            path: log_path.to_owned(),
            cause,
        };
        let log = BlockLog::open(log_path).map_err(locate_error)?;
        retry_call(|| client.prepare_uploads()).await?;
        let mut header = retry_call(|| client.get_committed_header()).await?;
        let blocks = log.read_uncommitted(&header, &client.cluster().config.base);
        for block in blocks.map_err(locate_error)? {
            let block = block.map_err(locate_error)?;
            header = commit_block(&client, block.into()).await?.header;
        }
        let committed_height = header.version.height;
        tracing::info!(committed_height, "the cluster has every logged block");
        Ok(Self {
            mempool: MempoolService::new(client.clone(), header.version, options.mempool),
            client,
            options,
            log,
            log_path: log_path.to_owned(),
            committed_height,
        })
    }

    /// Returns the mempool that the blocks come from.
    pub fn mempool(&self) -> &MempoolService {
        &self.mempool
    }

    /// Returns the Unix time in milliseconds, unless the rules of `height` have no timestamps.
    fn read_timestamp(&self, height: u64) -> Option<u64> {
        let has_timestamps = self.client.get_config().rules.get_version(height) >= 2;
        let elapsed = SystemTime::UNIX_EPOCH.elapsed().ok();
        elapsed
            .filter(|_| has_timestamps)
            .map(|it| it.as_millis() as u64)
    }

    /// Commits one block at a time until a failure.
    pub async fn run(mut self) -> Result<Infallible, SequencerError> {
        let mut ticks = interval(self.options.block_interval);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut committed_at = Instant::now();
        loop {
            ticks.tick().await;
            let context = BlockContext {
                height: self.committed_height + 1,
                fee_recipient: self.options.fee_recipient,
            };
            let limits = self.options.block_limits;
            let timestamp_ms = self.read_timestamp(context.height);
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
            self.log = written.map_err(|cause| SequencerError::BlockLog {
                path: self.log_path.clone(),
                cause: cause.into(),
            })?;
            let result = commit_block(&self.client, submission).await?;
            self.mempool.handle_commit(&block, &result);
            (self.committed_height, committed_at) = (context.height, Instant::now());
        }
    }
}
