//! Sending batches to shards ahead of ordering.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use kiroa_api::proto::{self, shard_client::ShardClient};
use kiroa_protocol::api::{ApiError, BatchReference};
use kiroa_types::{Block, Hash, NodeId, limits::MAX_SLICES};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    Client, ClientError, client::Connection, jobs::JobQueue, nodes::call_node, task::start_task,
};

/// The assumed latency of a batch for each MiB, until calls have measured it.
pub(crate) const INITIAL_PRELOAD_LATENCY: Duration = Duration::from_millis(20);
/// A call that is only this late is scheduling noise.
const MIN_REPEAT_DELAY: Duration = Duration::from_millis(10);
/// A batch of a block is repeated once to its shard, and then to two others.
const MAX_REPEAT_COUNT: u32 = 3;

/// A block to submit, with the location of its batches if they are preloaded.
#[derive(Clone, Debug)]
pub struct Submission {
    /// The whole block. It is uploaded or sent if `references` is `None`, and replaces a lost batch.
    pub block: Block,
    /// One reference for each batch of `block`, in order. Others are refused with
    /// `ApiError::InvalidRequest`, before anything is sent.
    pub references: Option<Vec<BatchReference>>,
}

impl From<Block> for Submission {
    fn from(block: Block) -> Self {
        Self {
            block,
            references: None,
        }
    }
}

impl Submission {
    pub(crate) fn get_height(&self) -> u64 {
        self.block.context().height
    }

    /// Fails if `references` would commit other content than `block`.
    pub(crate) async fn check_references(&self, jobs: &JobQueue) -> Result<(), ApiError> {
        let Some(references) = &self.references else {
            return Ok(());
        };
        let (height, batches) = (self.get_height(), self.block.iter_batches());
        if references.len() != batches.len() {
            return Err(ApiError::InvalidRequest(format!(
                "the block of height {height} has {} batches, but {} references",
                batches.len(),
                references.len()
            )));
        }
        let digests = compute_batch_digests(&self.block, jobs).await;
        match (digests.iter().zip(references)).position(|(digest, it)| *digest != it.digest) {
            Some(index) => Err(ApiError::InvalidRequest(format!(
                "reference {index} of height {height} does not have the digest of batch {index}"
            ))),
            None => Ok(()),
        }
    }

    pub(crate) fn encode_whole(&self) -> proto::Block {
        let content = proto::block::Content::Encoded(self.block.as_bytes().clone());
        proto::Block {
            content: Some(content),
        }
    }
}

/// Hashes those batches of `block` whose digests it lacks. The block retains them.
async fn compute_batch_digests(block: &Block, jobs: &JobQueue) -> Vec<Hash> {
    let hash_batch = |(index, batch): (usize, Bytes)| {
        let byte_count = if block.has_batch_digest(index) {
            0
        } else {
            batch.len()
        };
        let block = block.clone();
        jobs.run_job(byte_count, move || block.get_batch_digest(index))
    };
    join_all(block.iter_batches().enumerate().map(hash_batch)).await
}

/// Returns whether `cause` says that the shards cannot get a block's transactions.
pub(crate) fn needs_whole_block(cause: &ClientError) -> bool {
    matches!(
        cause,
        ClientError::Api(ApiError::BatchUnavailable { .. } | ApiError::RunUnavailable { .. })
    )
}

/// Replaces `content` with the whole block of `submission`, and returns whether it was not that.
pub(crate) fn switch_to_whole(content: &mut proto::Block, submission: &Submission) -> bool {
    let previous = std::mem::replace(content, submission.encode_whole());
    !matches!(previous.content, Some(proto::block::Content::Encoded(_)))
}

impl Client {
    /// Returns the request that gives `batch` to `shard`.
    async fn create_preload_request(&self, shard: u16, batch: Bytes) -> proto::PreloadBatchRequest {
        let mut request = proto::PreloadBatchRequest {
            batch,
            uncompressed_bytes: 0,
        };
        if !self.is_remote(NodeId::Shard(shard)) {
            return request;
        }
        let byte_count = request.batch.len();
        let compress = move || {
            request.compress_batch();
            request
        };
        self.shared.preload_jobs.run_job(byte_count, compress).await
    }

    async fn send_batch(
        &self,
        shard: u16,
        connection_index: u8,
        request: proto::PreloadBatchRequest,
    ) -> Result<BatchReference, ClientError> {
        let node = NodeId::Shard(shard);
        let mut service =
            ShardClient::new(self.connect_node(node, Connection::Bulk(connection_index))?);
        let call = service.preload_batch(request);
        let response = call_node(node, self.shared.options.preload_timeout, call).await?;
        let digest = kiroa_api::parse_hash("digest", &response.digest)
            .map_err(|cause| ClientError::InvalidResponse(cause.to_string()))?;
        Ok(BatchReference {
            digest,
            transaction_count: response.transaction_count,
            shard,
        })
    }

    /// Gives an encoded `batch` to `shard`, which verifies its signatures ahead of ordering. Any
    /// client may then submit the reference. An unusually long call is repeated on a second connection.
    pub async fn preload_batch(
        &self,
        shard: u16,
        batch: Bytes,
    ) -> Result<BatchReference, ClientError> {
        let request = self.create_preload_request(shard, batch).await;
        let estimator = &self.shared.preload_latency;
        let load = 1.0 + request.batch.len() as f64 / f64::from(1 << 20);
        let delay = estimator.lock().compute_upper_bound().mul_f64(load);
        let repeat = async {
            sleep(delay.max(MIN_REPEAT_DELAY)).await;
            self.send_batch(shard, 1, request.clone()).await
        };
        let started_at = Instant::now();
        let reference = tokio::select! {
            biased;
            result = self.send_batch(shard, 0, request.clone()) => result?,
            Ok(reference) = repeat => reference,
        };
        estimator
            .lock()
            .record_sample(started_at.elapsed().div_f64(load));
        Ok(reference)
    }

    /// Returns one of `shards`, which must not be empty, for each batch of `block`. It leaves out the
    /// slowest if eight or more others can verify their batches too.
    pub fn assign_batch_shards(&self, block: &Block, shards: &[u16]) -> Vec<u16> {
        let (height, batch_count) = (block.context().height, block.iter_batches().len());
        let fast_shards = self.select_batch_shards(block, shards);
        let shards = fast_shards.as_deref().unwrap_or(shards);
        let first_index = match fast_shards.is_some() && batch_count >= shards.len() {
            true => 0,
            // Consecutive blocks continue the rotation, so blocks of few batches still use every shard.
            false => (height as usize).wrapping_mul(batch_count) % shards.len(),
        };
        let get_shard = |index| shards[(first_index + index) % shards.len()];
        (0..batch_count).map(get_shard).collect()
    }

    /// Spreads the batches of `block` over `shards`, such as `ClusterStatus::usable_shards`, as
    /// [`Self::assign_batch_shards`] does. A batch
    /// that takes twice as long as half of the others is repeated on a second connection, and then
    /// sent to shards that have answered. If the block has over 256 batches or no shard takes one of
    /// them, the result submits the whole block.
    pub async fn preload_block(&self, block: Block, shards: &[u16]) -> Submission {
        let batches = Vec::from_iter(block.iter_batches());
        if shards.is_empty() || !(1..=MAX_SLICES).contains(&batches.len()) {
            return block.into();
        }
        let height = block.context().height;
        let start_call = |index: usize, shard, connection_index, request| {
            let (client, sent_at) = (self.clone(), Instant::now());
            start_task(async move {
                let result = client.send_batch(shard, connection_index, request).await;
                (index, result, sent_at.elapsed())
            })
        };
        let first_shards = self.assign_batch_shards(&block, shards);
        let mut calls = FuturesUnordered::new();
        let send_first_call = async |index: usize| {
            let (shard, batch) = (first_shards[index], batches[index].clone());
            let request = self.create_preload_request(shard, batch).await;
            calls.push(start_call(index, shard, 0, request.clone()));
            request
        };
        let requests = join_all((0..batches.len()).map(send_first_call)).await;
        let last_sent_at = Instant::now();
        // The submission needs these for its check, which would otherwise delay the ordered block.
        let hashing = start_task({
            let (block, jobs) = (block.clone(), self.shared.preload_jobs.clone());
            async move { compute_batch_digests(&block, &jobs).await }
        });
        let mut references = vec![None; batches.len()];
        // The evidence against a call is that others have ended. A slow link of this client delays
        // them all, and copies would only compete with them.
        let (mut prompt_shards, mut usual_time, mut repeat_count) = (VecDeque::new(), None, 0);
        let mut max_latency = MIN_REPEAT_DELAY;
        while references.contains(&None) {
            let result = match usual_time.filter(|_| repeat_count < MAX_REPEAT_COUNT) {
                Some(time) => {
                    let deadline = last_sent_at + time * (2 + repeat_count);
                    timeout_at(deadline, calls.next()).await.unwrap_or(None)
                }
                None => calls.next().await,
            };
            match result {
                Some((index, Ok(reference), latency)) => {
                    prompt_shards.push_back(references[index].get_or_insert(reference).shard);
                    max_latency = max_latency.max(latency);
                    if 2 * prompt_shards.len() >= batches.len() {
                        usual_time.get_or_insert(max_latency);
                    }
                }
                Some((index, Err(cause), _)) => {
                    tracing::debug!(height, index, %cause, "preloading a batch failed")
                }
                None if repeat_count == MAX_REPEAT_COUNT || prompt_shards.is_empty() => break,
                None => {
                    for index in (0..batches.len()).filter(|&it| references[it].is_none()) {
                        let shard = match repeat_count {
                            0 => first_shards[index],
                            _ => prompt_shards[0],
                        };
                        prompt_shards.rotate_left(usize::from(repeat_count > 0));
                        tracing::debug!(
                            height,
                            index,
                            shard,
                            ?usual_time,
                            "repeating a late batch"
                        );
                        calls.push(start_call(index, shard, 1, requests[index].clone()));
                    }
                    repeat_count += 1;
                }
            }
        }
        hashing.await;
        let references = references.into_iter().collect();
        Submission { block, references }
    }
}
