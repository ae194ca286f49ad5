//! Keeping the index at the cluster's committed height.
//!
//! A block's transactions come from the block file, and its results from the change feed.

use std::{
    convert::Infallible,
    fs::File,
    path::{Path, PathBuf},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::StreamExt;
use kiroa_client::{ApiError, BlockChanges, Client, ClientError};
use kiroa_ledger::{GenesisRecords, Ledger};
use kiroa_reference::DeclaredBlock;
use kiroa_types::{Block, BlockFileError, BlockReader, Hash, Header, Runtime};
use rayon::prelude::*;
use tokio::{
    sync::{mpsc, watch},
    task::{block_in_place, spawn_blocking},
    time::sleep,
};

use crate::{
    GatewayError, GatewayOptions,
    index::{BlockEntries, Index, IndexError, IndexedChain, MAX_UNWRITTEN_BLOCKS},
};

const RETRY_DELAY: Duration = Duration::from_millis(100);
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
    /// The index may have been at this height before the start, so nothing is published below it.
    start_height: u64,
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

/// Returns the ledger with the coordinator's schedule, which the client's bundle may lack.
async fn fetch_ledger(client: &Client) -> Result<Ledger, GatewayError> {
    loop {
        match client.get_runtime().await {
            Err(cause) if cause.is_retryable() => tracing::warn!(%cause, "waiting for the cluster"),
            result => return Ok(Ledger::from_rules(&result?.rules)?),
        }
        sleep(RETRY_DELAY).await;
    }
}

fn import_genesis(
    client: &Client,
    index: &Index,
    path: &Path,
    spool_directory: &Path,
) -> Result<IndexedChain, GatewayError> {
    let config = &client.cluster().config;
    let report_cause = |cause: String| GatewayError::Genesis {
        path: path.to_owned(),
        cause,
    };
    if config.base.version.height > 0 {
        let cause = "the cluster starts from a snapshot, and lacks the results of earlier blocks";
        return Err(report_cause(cause.to_owned()));
    }
    let file = File::open(path).map_err(|cause| report_cause(cause.to_string()))?;
    let genesis = GenesisRecords::read(file, path, spool_directory)
        .map_err(|cause| report_cause(cause.to_string()))?;
    if genesis.get_digest() != config.genesis_digest {
        return Err(report_cause("the cluster has another genesis".to_owned()));
    }
    tracing::info!("indexing the genesis");
    Ok(index.import_genesis(&genesis, config.base.version)?)
}

impl Follower {
    /// Resumes from `index`, after checking that it is of the cluster's chain.
    pub(crate) async fn start(
        client: Client,
        index: Arc<Index>,
        options: &GatewayOptions,
    ) -> Result<Self, GatewayError> {
        let progress = index.read_progress()?;
        // A stripe may have one block more than the others, and a recovery may have given it up.
        for chain in &progress {
            let header = wait_for_header(&client, Some(chain.version.height)).await?;
            if header.version != chain.version {
                return Err(GatewayError::OtherChain(chain.version.height));
            }
        }
        let chain = match progress.into_iter().next() {
            Some(chain) => chain,
            None => block_in_place(|| {
                let (path, directory) = (&options.genesis_path, &options.index_directory);
                import_genesis(&client, &index, path, directory)
            })?,
        };
        Ok(Self {
            start_height: wait_for_header(&client, None).await?.version.height,
            client,
            index,
            chain,
            block_path: options.block_path.clone(),
            reader: None,
        })
    }

    /// Indexes blocks until a failure, and publishes its progress in `heights`.
    pub(crate) async fn run(self, heights: Heights) -> Result<Infallible, GatewayError> {
        let (queue, mut blocks) = mpsc::channel::<BlockEntries>(MAX_UNWRITTEN_BLOCKS);
        let (written_sender, written_height) = watch::channel(0);
        let (index, mut chain) = (self.index.clone(), self.chain.clone());
        let (indexed, start_height) = (heights.indexed, self.start_height);
        heights.received.send_replace(chain.version.height);
        let writer = spawn_blocking(move || -> Result<(), IndexError> {
            loop {
                written_sender.send_replace(chain.version.height);
                if chain.version.height >= start_height {
                    indexed.send_replace(Some(chain));
                }
                let Some(block) = blocks.blocking_recv() else {
                    return Ok(());
                };
                chain = block.chain.clone();
                index.write_block(block)?;
            }
        });
        tokio::select! {
            biased;
            Err(error) = async { writer.await.expect("a write does not panic") } => Err(error.into()),
            result = self.receive_blocks(queue, written_height, heights.received) => result,
        }
    }

    async fn receive_blocks(
        mut self,
        queue: mpsc::Sender<BlockEntries>,
        mut written_height: watch::Receiver<u64>,
        received_height: watch::Sender<u64>,
    ) -> Result<Infallible, GatewayError> {
        // After a failure of the writer, `run` returns its error.
        let add_block = async |this: &mut Self, block: &Block, offset, changes: &BlockChanges| {
            let chain = &mut this.chain;
            let entries =
                block_in_place(|| this.index.prepare_block(chain, block, offset, changes));
            received_height.send_replace(chain.version.height);
            queue.send(entries).await.ok();
        };
        loop {
            let mut feed = pin!(self.client.stream_changes(self.chain.version.height + 1));
            loop {
                match feed.next().await.expect("the feed has no end") {
                    Ok(changes) => {
                        let (block, offset) = self.load_block(&changes.header)?;
                        add_block(&mut self, &block, offset, &changes).await;
                    }
                    Err(ClientError::Api(
                        ApiError::NotRetained { .. } | ApiError::InvalidRequest(_),
                    )) => break,
                    Err(cause) if cause.is_retryable() => {
                        tracing::warn!(%cause, "waiting for the change feed");
                        sleep(RETRY_DELAY).await;
                    }
                    Err(cause) => return Err(cause.into()),
                }
            }
            // The replicas keep changes for a limited time, but every header for good.
            let height = self.chain.version.height + 1;
            tracing::debug!(height, "executing a block that the change feed lacks");
            let header = wait_for_header(&self.client, Some(height)).await?;
            let (block, offset) = self.load_block(&header)?;
            if written_height
                .wait_for(|&it| it == height - 1)
                .await
                .is_err()
            {
                return std::future::pending().await;
            }
            let ledger = fetch_ledger(&self.client).await?;
            let changes = block_in_place(|| self.execute_block(ledger, &block, header))?;
            add_block(&mut self, &block, offset, &changes).await;
        }
    }

    /// Computes the changes of `block` from the indexed state of its parent.
    fn execute_block(
        &self,
        ledger: Ledger,
        block: &Block,
        header: Header,
    ) -> Result<BlockChanges, GatewayError> {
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
            None => self
                .reader
                .insert(BlockReader::new(File::open(&self.block_path)?)?),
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
