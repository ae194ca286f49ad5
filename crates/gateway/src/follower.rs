//! Keeping the index at the cluster's committed height.
//!
//! A block's transactions come from the block file, and its results from the change feed.

use std::{
    convert::{Infallible, identity},
    fs::File,
    io::{BufReader, Read, Seek},
    path::{Path, PathBuf},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use kiroa_client::{ApiError, BlockChanges, Client, ClientError};
use kiroa_ledger::{GenesisRecords, Ledger};
use kiroa_reference::DeclaredBlock;
use kiroa_types::{Block, BlockFileError, BlockReader, Hash, Header, Runtime};
use rayon::prelude::*;
use tokio::{
    sync::{OwnedSemaphorePermit, mpsc, watch},
    task::{JoinSet, block_in_place, spawn_blocking},
    time::sleep,
};

use crate::{
    GatewayError, GatewayOptions,
    budget::Budget,
    index::{
        BlockEntries, Index, IndexError, IndexedChain, MAX_UNWRITTEN_BLOCKS, MAX_UNWRITTEN_BYTES,
        compute_header_hash,
    },
    replay::{HeaderFile, compute_headers},
};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A committed block that the feed has not supplied after one to two of these is executed.
const FEED_TIMEOUT: Duration = Duration::from_secs(1);
const CONCURRENT_HEADER_COUNT: usize = 32;
/// The number of transactions in one parallel verification task.
const VERIFICATION_CHUNK_SIZE: usize = 512;

/// How far the gateway has followed the chain.
#[derive(Clone, Default)]
pub(crate) struct Heights {
    /// The last block in memory. Its transactions may have been reported as committed.
    pub(crate) received: watch::Sender<u64>,
    /// The last block in the databases; `None` until they have caught up with the cluster.
    pub(crate) indexed: watch::Sender<Option<IndexedChain>>,
}

pub(crate) struct Follower {
    client: Client,
    index: Arc<Index>,
    chain: IndexedChain,
    block_path: PathBuf,
    /// Unbuffered, because the sequencer may replace the bytes after the committed blocks.
    reader: Option<BlockReader<File>>,
    /// An earlier gateway may have reported this height, so nothing is published below it, except
    /// by [`publish_halted_chain`].
    start_height: u64,
    /// The cluster's height at the start, up to which the first schedule of `chain` is final.
    committed_height: u64,
    /// The headers from height 0 to the cluster's base, while the index is below that.
    replayed_headers: Option<HeaderFile>,
}

/// The follower's end of the queue of unwritten blocks.
struct BlockQueue {
    sender: mpsc::Sender<(BlockEntries, OwnedSemaphorePermit)>,
    budget: Budget,
    written: watch::Receiver<IndexedChain>,
    received_height: watch::Sender<u64>,
}

async fn wait_for_header(client: &Client, height: Option<u64>) -> Result<Header, ClientError> {
    loop {
        let result = match height {
            Some(height) => client.wait_for_result(height).await.map(|it| it.header),
            None => client.get_committed_header().await,
        };
        match result {
            Err(cause) if cause.is_retryable() => tracing::warn!(%cause, "waiting for the cluster"),
            result => return result,
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Returns the ledger with a coordinator's schedule that is final up to the committed `height`. The
/// client's bundle may lack it.
async fn fetch_ledger(client: &Client, height: u64) -> Result<Ledger, GatewayError> {
    loop {
        match client.confirm_runtime(height).await {
            Err(cause) if cause.is_retryable() => tracing::warn!(%cause, "waiting for the cluster"),
            result => return Ok(Ledger::from_rules(&result?.rules)?),
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Returns once the block of `height` has been committed for at least [`FEED_TIMEOUT`].
async fn wait_until_overdue(client: &Client, height: u64) {
    loop {
        sleep(FEED_TIMEOUT).await;
        let header = client.get_committed_header().await;
        if header.is_ok_and(|it| it.version.height >= height) {
            return sleep(FEED_TIMEOUT).await;
        }
    }
}

/// Returns once the feed has supplied a block that follows `received_height`.
async fn probe_feed(client: Client, received_height: watch::Receiver<u64>) {
    loop {
        let mut feed = pin!(client.stream_changes(*received_height.borrow() + 1));
        if let Some(Ok(_)) = feed.next().await {
            return;
        }
        sleep(FEED_TIMEOUT).await;
    }
}

fn read_genesis(client: &Client, options: &GatewayOptions) -> Result<GenesisRecords, GatewayError> {
    let (config, path) = (&client.cluster().config, &options.genesis_path);
    let base_height = config.base.version.height;
    let report_cause = |cause: String| GatewayError::Genesis {
        path: path.clone(),
        cause: match base_height {
            0 => cause,
            _ => format!(
                "{cause}; an index below the restored height {base_height} needs the chain's genesis"
            ),
        },
    };
    let file = File::open(path).map_err(|cause| report_cause(cause.to_string()))?;
    let genesis = GenesisRecords::read(file, path, &options.index_directory)
        .map_err(|cause| report_cause(cause.to_string()))?;
    // A cluster from a snapshot has no digest, but its base confirms the genesis.
    if config.genesis_digest != Hash::ZERO && genesis.get_digest() != config.genesis_digest {
        return Err(report_cause("the cluster has another genesis".to_owned()));
    }
    Ok(genesis)
}

/// Compares the index of an earlier release with the `confirmed` genesis, or else with a file that has
/// the cluster's digest. Such an index may have outlived its genesis file.
fn check_unnumbered_genesis(
    client: &Client,
    index: &Index,
    confirmed: Option<GenesisRecords>,
    options: &GatewayOptions,
) -> Result<(), IndexError> {
    if !index.has_unnumbered_genesis() {
        return Ok(());
    }
    let has_digest = client.cluster().config.genesis_digest != Hash::ZERO;
    let read_file = || has_digest.then(|| read_genesis(client, options).ok())?;
    match confirmed.or_else(read_file) {
        Some(genesis) => index.check_genesis(&genesis),
        None => {
            let path = options.genesis_path.display();
            tracing::warn!(%path, "cannot compare the index with a missing or unconfirmed genesis");
            Ok(())
        }
    }
}

/// Opens the block file after the block of the indexed `height`, so that damage to an earlier length
/// hides no later block. A file that begins after a restore lacks that block.
fn open_after_height<R: Read + Seek>(
    index: &Index,
    height: u64,
    block_path: &Path,
    wrap_file: impl FnOnce(File) -> R,
) -> Result<BlockReader<R>, BlockFileError> {
    let file = File::open(block_path)?;
    let result = index.read_result(height).ok();
    let result = result.filter(|it| it.read_block(&file).is_ok());
    let mut reader = BlockReader::new(wrap_file(file))?;
    if let Some(result) = result {
        reader.seek_to_block(result.file_offset + u64::from(result.byte_count))?;
    }
    Ok(reader)
}

/// Returns the height of the file's last block above `indexed_height`. The first one that cannot be
/// read counts as the last: it may have committed, or else the next append replaces it.
fn find_last_height(index: &Index, indexed_height: u64, block_path: &Path) -> Option<u64> {
    let mut reader = match open_after_height(index, indexed_height, block_path, BufReader::new) {
        Ok(reader) => reader,
        Err(_) => return (block_path.metadata().ok()?.len() > 0).then_some(1),
    };
    match reader.find_block(|_| false) {
        Ok(_) => reader.last_height(),
        Err(BlockFileError::HeightGap {
            previous_height, ..
        }) => previous_height.checked_add(1),
        Err(_) => reader
            .last_height()
            .unwrap_or(indexed_height)
            .checked_add(1),
    }
}

/// Publishes the `written` chain if the cluster halts one block below `start_height`. That block
/// was logged, and cannot commit until the halt ends.
async fn publish_halted_chain(
    client: Client,
    start_height: u64,
    written: watch::Receiver<IndexedChain>,
    indexed: watch::Sender<Option<IndexedChain>>,
) -> Infallible {
    while indexed.borrow().is_none() {
        let chain = written.borrow().clone();
        if chain.version.height + 1 == start_height
            && let Ok((_, status)) = client.get_status().await
            && matches!(status.problem, Some(ApiError::Halted { .. }))
            && status.committed.version == chain.version
        {
            indexed.send_modify(|it| {
                it.get_or_insert(chain);
            });
        }
        sleep(RETRY_DELAY).await;
    }
    std::future::pending().await
}

impl Follower {
    /// Resumes from `index`, after checking that it is whole and has the cluster's results.
    pub(crate) async fn start(
        client: Client,
        index: Arc<Index>,
        options: &GatewayOptions,
    ) -> Result<Self, GatewayError> {
        let base = client.cluster().config.base;
        let end_heights = index.list_end_heights(base.version.height)?;
        // The schedule is final only up to a committed height.
        let highest = end_heights.last().map(|&it| it.max(base.version.height));
        wait_for_header(&client, highest).await?;
        let committed_height = wait_for_header(&client, None).await?.version.height;
        let ledger = fetch_ledger(&client, committed_height).await?;
        let chain = index.read_chain(ledger)?;
        let indexed_height = chain.as_ref().map(|it| it.version.height);
        let (mut genesis, mut replayed_headers) = (None, None);
        if indexed_height < Some(base.version.height) {
            let genesis = genesis.insert(block_in_place(|| read_genesis(&client, options))?);
            if base.version.height > 0 || client.cluster().config.genesis_digest == Hash::ZERO {
                let headers = block_in_place(|| compute_headers(genesis, ledger, &base, options));
                replayed_headers = Some(headers?);
            }
        }
        let find_header = async |height| match &replayed_headers {
            Some(headers) if height <= base.version.height => Ok(headers.read_header(height)?),
            _ if height == base.version.height => Ok(base),
            _ => Ok::<_, GatewayError>(wait_for_header(&client, Some(height)).await?),
        };
        let compare_result = async |height| {
            let header = find_header(height).await?;
            match index.matches_result(&header, compute_header_hash(&header, ledger))? {
                true => Ok(()),
                false => Err(GatewayError::OtherChain(height)),
            }
        };
        let (start_height, end_height) = index.find_unnumbered_heights()?.into_inner();
        let lowest_height = match replayed_headers {
            Some(_) => 0,
            None => base.version.height,
        };
        let heights = end_heights
            .into_iter()
            .chain(start_height.max(lowest_height)..=end_height);
        let comparisons = stream::iter(heights).map(&compare_result);
        comparisons
            .buffered(CONCURRENT_HEADER_COUNT)
            .try_collect::<()>()
            .await?;
        let chain = match chain {
            Some(chain) => {
                let (height, block_path) = (chain.version.height, &options.block_path);
                block_in_place(|| check_unnumbered_genesis(&client, &index, genesis, options))?;
                block_in_place(|| index.check_unnumbered_writes(height, block_path))?;
                chain
            }
            None => {
                tracing::info!("indexing the genesis");
                let genesis = genesis.expect("a new index is below every base");
                let header = find_header(0).await?;
                block_in_place(|| index.import_genesis(&genesis, &header, ledger))?
            }
        };
        // A cluster that is being rebuilt or restored still lacks blocks that had committed.
        let logged_height =
            block_in_place(|| find_last_height(&index, chain.version.height, &options.block_path));
        Ok(Self {
            start_height: committed_height.max(logged_height.unwrap_or(0)),
            committed_height,
            client,
            index,
            chain,
            block_path: options.block_path.clone(),
            reader: None,
            replayed_headers,
        })
    }

    /// Makes the schedule of `self.chain` final for the committed `height`.
    async fn update_ledger(&mut self, height: u64) -> Result<(), GatewayError> {
        if height > self.committed_height {
            self.chain.ledger = fetch_ledger(&self.client, height).await?;
        }
        Ok(())
    }

    /// Indexes blocks until a failure, and publishes its progress in `heights`.
    pub(crate) async fn run(self, heights: Heights) -> Result<Infallible, GatewayError> {
        let (sender, mut blocks) = mpsc::channel(MAX_UNWRITTEN_BLOCKS);
        let (written_sender, written) = watch::channel(self.chain.clone());
        let (index, mut chain) = (self.index.clone(), self.chain.clone());
        let (indexed, start_height) = (heights.indexed, self.start_height);
        heights.received.send_replace(chain.version.height);
        let halt = publish_halted_chain(
            self.client.clone(),
            start_height,
            written.clone(),
            indexed.clone(),
        );
        let queue = BlockQueue {
            sender,
            budget: Budget::new(MAX_UNWRITTEN_BYTES),
            written,
            received_height: heights.received,
        };
        let writer = spawn_blocking(move || -> Result<(), IndexError> {
            loop {
                written_sender.send_replace(chain.clone());
                if chain.version.height >= start_height {
                    indexed.send_replace(Some(chain));
                }
                let Some((block, _permit)) = blocks.blocking_recv() else {
                    return Ok(());
                };
                chain = block.chain.clone();
                index.write_block(block)?;
            }
        });
        tokio::select! {
            biased;
            Err(error) = async { writer.await.expect("a write does not panic") } => Err(error.into()),
            result = self.receive_blocks(queue) => result,
            never = halt => match never {},
        }
    }

    /// Takes blocks from the feed while it supplies them. Otherwise it executes them, and only a
    /// background task waits for the feed (journal/f149-gateway-without-the-feed.md).
    async fn receive_blocks(mut self, mut queue: BlockQueue) -> Result<Infallible, GatewayError> {
        if let Some(headers) = self.replayed_headers.take() {
            let base_height = self.client.cluster().config.base.version.height;
            for height in self.chain.version.height + 1..=base_height {
                let header = headers.read_header(height)?;
                self.add_executed_block(header, &mut queue).await?;
            }
        }
        loop {
            self.follow_feed(&queue).await?;
            let mut probe = JoinSet::new();
            while probe.try_join_next().is_none() {
                // The replicas keep changes for a limited time, but every header for good.
                let height = self.chain.version.height + 1;
                let header = wait_for_header(&self.client, Some(height)).await?;
                self.add_executed_block(header, &mut queue).await?;
                if probe.is_empty() {
                    let received_height = queue.received_height.subscribe();
                    probe.spawn(probe_feed(self.client.clone(), received_height));
                }
            }
        }
    }

    /// Returns once the feed refuses the next block, or that block is overdue. The feed refuses
    /// only after every replica has answered.
    async fn follow_feed(&mut self, queue: &BlockQueue) -> Result<(), GatewayError> {
        let mut feed = pin!(self.client.stream_changes(self.chain.version.height + 1));
        loop {
            let receive_changes = async {
                loop {
                    match feed.next().await.expect("the feed has no end") {
                        Err(cause) if cause.is_retryable() => {
                            tracing::warn!(%cause, "waiting for the change feed");
                        }
                        result => return result,
                    }
                    sleep(RETRY_DELAY).await;
                }
            };
            let result = tokio::select! {
                biased;
                result = receive_changes => result,
                () = wait_until_overdue(&self.client, self.chain.version.height + 1) => return Ok(()),
            };
            let changes = match result {
                Err(ClientError::Api(
                    ApiError::NotRetained { .. } | ApiError::InvalidRequest(_),
                )) => {
                    return Ok(());
                }
                result => result?,
            };
            self.update_ledger(changes.header.version.height).await?;
            let (block, offset) = self.load_block(&changes.header)?;
            self.add_block(block, offset, changes, queue).await;
        }
    }

    async fn add_executed_block(
        &mut self,
        header: Header,
        queue: &mut BlockQueue,
    ) -> Result<(), GatewayError> {
        let height = header.version.height;
        tracing::debug!(height, "executing a block that the change feed lacks");
        let (block, offset) = self.load_block(&header)?;
        let is_parent = |it: &IndexedChain| it.version.height == height - 1;
        if queue.written.wait_for(is_parent).await.is_err() {
            return std::future::pending().await;
        }
        self.update_ledger(height).await?;
        let changes = block_in_place(|| self.execute_block(&block, header))?;
        self.add_block(block, offset, changes, queue).await;
        Ok(())
    }

    async fn add_block(
        &mut self,
        block: Block,
        offset: u64,
        changes: BlockChanges,
        queue: &BlockQueue,
    ) {
        let chain = &mut self.chain;
        let entries = block_in_place(|| self.index.prepare_block(chain, &block, offset, &changes));
        drop((block, changes));
        queue.received_height.send_replace(chain.version.height);
        let permit = queue.budget.reserve(entries.count_bytes()).await;
        // After a failure of the writer, `run` returns its error.
        queue.sender.send((entries, permit)).await.ok();
    }

    /// Computes the changes of `block` from the indexed state of its parent.
    fn execute_block(&self, block: &Block, header: Header) -> Result<BlockChanges, GatewayError> {
        let ledger = self.chain.ledger;
        let transactions = Vec::from_iter(block.iter_transactions());
        let chunks = transactions.par_chunks(VERIFICATION_CHUNK_SIZE);
        let verdicts: Vec<_> = chunks
            .flat_map_iter(|chunk| ledger.verify_transactions(chunk))
            .collect();
        let declared = DeclaredBlock::new(&ledger, block);
        let (index, parent_height) = (&self.index, self.chain.version.height);
        let keys = declared.keys().par_iter();
        let values: Result<Vec<_>, _> = keys
            .map(|key| index.read_record(key, parent_height))
            .collect();
        let (statuses, changes) = declared.execute(&verdicts, values?.into_iter().collect());
        if Hash::digest(&statuses) != header.receipts_root {
            return Err(GatewayError::OtherChain(header.version.height));
        }
        let records = changes
            .into_iter()
            .map(|(key, value)| (key, Bytes::copy_from_slice(value.as_bytes())));
        Ok(BlockChanges {
            header,
            receipts: statuses.into(),
            records: records.collect(),
        })
    }

    /// Returns the block of `height` with its offset, or `None` if the file ends before it.
    fn read_block(&mut self, height: u64) -> Result<Option<(Block, u64)>, BlockFileError> {
        let reader = match &mut self.reader {
            Some(reader) => reader,
            None => self.reader.insert(open_after_height(
                &self.index,
                height - 1,
                &self.block_path,
                identity,
            )?),
        };
        let block = reader.find_block(|it| it == height)?;
        let locate_block = |block: Block| {
            let offset = reader.offset() - block.as_bytes().len() as u64;
            (block, offset)
        };
        Ok(block.map(locate_block))
    }

    /// Returns the block of the committed `header`, which must follow the index, with its offset.
    fn load_block(&mut self, header: &Header) -> Result<(Block, u64), GatewayError> {
        let height = header.version.height;
        if self.chain.version.derive_child(&header.block_hash) != header.version {
            return Err(GatewayError::OtherChain(height - 1));
        }
        let cause = match block_in_place(|| self.read_block(height)) {
            Ok(Some((block, offset))) if block.compute_hash() == header.block_hash => {
                return Ok((block, offset));
            }
            Ok(Some(_)) => "the file has another block at that height".to_owned(),
            Ok(None) => "the file ends before it; write each block before it commits".to_owned(),
            Err(cause) => cause.to_string(),
        };
        Err(GatewayError::BlockFile {
            path: self.block_path.clone(),
            height,
            cause,
        })
    }
}
