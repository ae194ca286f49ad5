//! Pipelined submission of final blocks across failovers.

use std::{collections::VecDeque, pin::pin};

use futures::{StreamExt, TryFutureExt, stream};
use kiroa_api::proto;
use kiroa_protocol::api::{ApiError, BlockResult};
use kiroa_types::{Block, Hash, NodeId, limits::MAX_LIVE_SESSIONS};
use tokio::{
    sync::{Semaphore, mpsc},
    time::{Instant, sleep_until, timeout_at},
};
use tonic::Status;

use crate::{
    Client, ClientError, Submission,
    client::Connection,
    leader::Leader,
    preload::{needs_whole_block, switch_to_whole},
    queries::parse_result,
    request_body::open_submit_stream,
};

/// No block is accepted while the unacknowledged ones have this many bytes.
const MAX_PENDING_BYTES: usize = 384 << 20;

/// Settings of [`Client::start_submitter`].
#[derive(Clone, Copy, Debug)]
pub struct SubmitOptions {
    /// Maximum number of blocks that are sent and not yet acknowledged.
    pub max_pending_blocks: usize,
    /// Whether other submitters send the heights that this one skips. The coordinator then holds
    /// each block until its predecessor arrives. It needs [`Client::start_chain_submitter`]:
    /// a block without a `parent_lineage` gets `ApiError::InvalidRequest`.
    pub is_interleaved: bool,
}

impl Default for SubmitOptions {
    fn default() -> Self {
        Self {
            max_pending_blocks: MAX_LIVE_SESSIONS,
            is_interleaved: false,
        }
    }
}

/// A block with the version that it must follow.
#[derive(Clone, Debug)]
pub struct ChainSubmission {
    /// The block.
    pub submission: Submission,
    /// The lineage of the previous height. On another chain, the block gets
    /// `ApiError::UnknownVersion`. `None` follows the last block that this client committed if that
    /// has the previous height, and otherwise the block that is committed there. It is required
    /// with [`SubmitOptions::is_interleaved`].
    pub parent_lineage: Option<Hash>,
}

impl From<Submission> for ChainSubmission {
    fn from(submission: Submission) -> Self {
        Self {
            submission,
            parent_lineage: None,
        }
    }
}

impl From<Block> for ChainSubmission {
    fn from(block: Block) -> Self {
        Submission::from(block).into()
    }
}

/// The acknowledgement of one block.
#[derive(Clone, Debug)]
pub struct Commit {
    /// The header and receipts.
    pub result: BlockResult,
    /// When the block was admitted to the window of pending blocks.
    pub accepted_at: Instant,
    /// When the result arrived.
    pub received_at: Instant,
    /// How often the block was sent; above 1 after a failure.
    pub send_count: u32,
    /// Whether the last submission consisted of batch references, or followed
    /// [`Client::upload_block`].
    pub is_preloaded: bool,
    /// Index of the coordinator that answered.
    pub coordinator: u16,
}

struct PendingBlock {
    submission: Submission,
    parent_lineage: Option<Hash>,
    /// What the coordinator gets.
    content: proto::Block,
    is_preloaded: bool,
    accepted_at: Instant,
    send_count: u32,
}

struct Submitter<T> {
    client: Client,
    options: SubmitOptions,
    input: mpsc::Receiver<T>,
    is_input_open: bool,
    /// Why the last submission was invalid. It is reported after the results of the earlier ones.
    input_error: Option<ClientError>,
    output: mpsc::Sender<Result<Commit, ClientError>>,
    /// The unacknowledged blocks, lowest height first.
    pending: VecDeque<PendingBlock>,
    pending_bytes: usize,
    /// When the first pending block times out.
    deadline: Instant,
}

impl Client {
    /// Commits one final block. [`Self::start_submitter`] pipelines several.
    pub async fn commit_block(
        &self,
        submission: impl Into<Submission>,
    ) -> Result<BlockResult, ClientError> {
        let (blocks, mut commits) = self.start_submitter(SubmitOptions::default());
        // If the submitter has ended, `commits` yields the cause.
        blocks.send(submission.into()).await.ok();
        match commits.recv().await {
            Some(commit) => Ok(commit?.result),
            None => Err(ClientError::InvalidResponse(
                "the submitter ended without a result".into(),
            )),
        }
    }

    /// Starts a task that commits the blocks sent to the returned channel, which must be in height
    /// order, and yields one [`Commit`] for each in the same order.
    ///
    /// After a retryable failure it resubmits from the lowest unacknowledged height. It ends with
    /// an error if a block is refused or none commits for `ClientOptions::timeout`, and without
    /// one when the sender is dropped and every block is acknowledged. Both channels are bounded,
    /// so receive concurrently with sending.
    pub fn start_submitter(
        &self,
        options: SubmitOptions,
    ) -> (
        mpsc::Sender<Submission>,
        mpsc::Receiver<Result<Commit, ClientError>>,
    ) {
        self.spawn_submitter(options)
    }

    /// As [`Self::start_submitter`], for blocks that name their parent.
    pub fn start_chain_submitter(
        &self,
        options: SubmitOptions,
    ) -> (
        mpsc::Sender<ChainSubmission>,
        mpsc::Receiver<Result<Commit, ClientError>>,
    ) {
        self.spawn_submitter(options)
    }

    /// Makes sure that the parent of a block at `height` is committed and acknowledged, which names
    /// it within this client's history. Returns its lineage if that took a query of its header.
    async fn fetch_parent_lineage(&self, height: u64) -> Result<Option<Hash>, ClientError> {
        let base_height = self.cluster().config.base.version.height;
        let parent_height = height.saturating_sub(1);
        if parent_height <= self.get_acknowledged_height().max(base_height) {
            return Ok(None);
        }
        let committed = self.get_committed_header().await?.version;
        if committed.height < parent_height {
            let expected_height = committed.height + 1;
            return Err(ApiError::HeightGap {
                expected_height,
                height,
            }
            .into());
        }
        Ok((committed.height == parent_height).then_some(committed.lineage))
    }

    fn spawn_submitter<T: Into<ChainSubmission> + Send + 'static>(
        &self,
        options: SubmitOptions,
    ) -> (mpsc::Sender<T>, mpsc::Receiver<Result<Commit, ClientError>>) {
        let max_pending_blocks = options.max_pending_blocks.clamp(1, Semaphore::MAX_PERMITS);
        self.start_sender();
        let (block_sender, input) = mpsc::channel(1);
        let (output, commit_receiver) = mpsc::channel(max_pending_blocks);
        let mut submitter = Submitter {
            client: self.clone(),
            options: SubmitOptions {
                max_pending_blocks,
                ..options
            },
            input,
            is_input_open: true,
            input_error: None,
            output: output.clone(),
            pending: VecDeque::new(),
            pending_bytes: 0,
            deadline: Instant::now(),
        };
        tokio::spawn(async move {
            tokio::select! {
                result = submitter.submit_blocks() => if let Err(error) = result {
                    submitter.input.close();
                    output.send(Err(error)).await.ok();
                },
                () = output.closed() => {}
            }
        });
        (block_sender, commit_receiver)
    }
}

impl<T: Into<ChainSubmission>> Submitter<T> {
    async fn submit_blocks(&mut self) -> Result<(), ClientError> {
        loop {
            if self.pending.is_empty() {
                let Some(submission) = self.input.recv().await else {
                    return Ok(());
                };
                self.add_block(submission).await?;
            }
            let leader = timeout_at(self.deadline, self.client.find_leader()).await;
            let leader = leader.map_err(|_| self.client.create_timeout_error())??;
            let Err(cause) = self.run_stream(leader).await else {
                return self.input_error.take().map_or(Ok(()), Err);
            };
            // Later preloaded blocks probably refer to the same lost shard, so they are sent whole
            // too. A late run may only mean overload, which more whole blocks would increase.
            let is_affected = |block: &&mut PendingBlock| match cause {
                ClientError::Api(ApiError::RunUnavailable { height, .. }) => {
                    block.submission.get_height() == height
                        && !self.client.is_run_in_transit(&cause)
                }
                _ => needs_whole_block(&cause) && block.submission.references.is_some(),
            };
            let mut is_resubmitting_whole = false;
            for block in (self.pending.iter_mut()).filter(is_affected) {
                is_resubmitting_whole |= switch_to_whole(&mut block.content, &block.submission);
                block.is_preloaded = false;
            }
            if is_resubmitting_whole {
                continue;
            }
            // Another submitter may still have to resubmit the predecessor.
            let is_gap = matches!(cause, ClientError::Api(ApiError::HeightGap { .. }));
            let is_retryable = cause.is_retryable() || (is_gap && self.options.is_interleaved);
            if !is_retryable || matches!(cause, ClientError::Timeout { .. }) {
                return Err(cause);
            }
            self.client.prepare_retry(leader, &cause).await;
        }
    }

    async fn add_block(&mut self, input: T) -> Result<(), ClientError> {
        let ChainSubmission {
            submission,
            mut parent_lineage,
        } = input.into();
        submission
            .check_references(&self.client.shared.block_jobs)
            .await?;
        let height = submission.get_height();
        if self.options.is_interleaved && parent_lineage.is_none() {
            return Err(ApiError::InvalidRequest(format!(
                "block {height} has `is_interleaved` but no `parent_lineage`, so it could follow a rival of its parent; set it with `Client::start_chain_submitter`"
            )).into());
        }
        let pending_parent = self.pending.back().map(|it| &it.submission.block);
        parent_lineage =
            parent_lineage.or_else(|| self.client.find_parent_lineage(height, pending_parent));
        if self.pending.is_empty() {
            self.restart_timeout();
        }
        let (accepted_at, block) = (Instant::now(), &submission.block);
        if self.pending.is_empty() && parent_lineage.is_none() {
            parent_lineage = self.client.fetch_parent_lineage(height).await?;
        }
        let is_preloaded = submission.references.is_some()
            || (self.client.start_sender()).is_some_and(|it| it.find_manifest(block).is_some());
        let content = self.client.prepare_block(&submission).await?;
        self.pending_bytes += block.as_bytes().len();
        self.pending.push_back(PendingBlock {
            content,
            submission,
            parent_lineage,
            is_preloaded,
            accepted_at,
            send_count: 0,
        });
        Ok(())
    }

    fn is_accepting(&self) -> bool {
        self.is_input_open
            && self.pending.len() < self.options.max_pending_blocks
            && self.pending_bytes < MAX_PENDING_BYTES
    }

    fn restart_timeout(&mut self) {
        self.deadline = Instant::now() + self.client.shared.options.timeout;
    }

    /// Sends the pending blocks from `first_index` on.
    fn send_blocks(
        &mut self,
        first_index: usize,
        requests: &mpsc::UnboundedSender<proto::SubmitRequest>,
    ) {
        for block in self.pending.range_mut(first_index..) {
            block.send_count += 1;
            let request = proto::SubmitRequest {
                block: Some(block.content.clone()),
                acknowledged_height: self.client.get_acknowledged_height(),
                is_interleaved: self.options.is_interleaved,
                parent_lineage: block.parent_lineage.map(|it| it.0.to_vec().into()),
            };
            // A closed request stream is reported by the response stream.
            requests.send(request).ok();
        }
    }

    /// Uses one stream to `leader` until it fails or the last block is acknowledged.
    async fn run_stream(&mut self, leader: Leader) -> Result<(), ClientError> {
        let client = self.client.clone();
        let channel =
            client.connect_node(NodeId::Coordinator(leader.index), Connection::Bulk(0))?;
        // `max_pending_blocks` bounds this channel.
        let (requests, mut receiver) = mpsc::unbounded_channel();
        self.send_blocks(0, &requests);
        let request_stream = stream::poll_fn(move |context| receiver.poll_recv(context));
        let call = open_submit_stream(channel, request_stream);
        let call = async { client.check_response(leader, call.await?).await };
        let mut responses = pin!(call.try_flatten_stream());
        let mut successor = None;
        while self.is_input_open || !self.pending.is_empty() {
            let pending_count = self.pending.len();
            // An idle submitter polls no coordinator, so it causes no election.
            successor.take_if(|_| pending_count == 0);
            let wait_for_successor = async {
                let start_polls = || Box::pin(client.wait_for_successor(leader));
                successor.get_or_insert_with(start_polls).await
            };
            let is_accepting = self.is_accepting();
            let lookahead_bytes = (self.pending.front())
                .map(|lowest| self.pending_bytes - lowest.submission.block.as_bytes().len());
            let receive_block = async {
                if let Some((sender, byte_count)) = client.start_sender().zip(lookahead_bytes) {
                    sender.wait_for_capacity(byte_count).await;
                }
                self.input.recv().await
            };
            tokio::select! {
                biased;
                response = responses.next() => {
                    let response = response
                        .unwrap_or_else(|| Err(Status::unavailable("the result stream ended")))
                        .map_err(|status| leader.convert_status(&status))?;
                    self.acknowledge_block(leader, response).await?;
                }
                submission = receive_block, if is_accepting => match submission {
                    Some(submission) => {
                        self.input_error = self.add_block(submission).await.err();
                        self.is_input_open = self.input_error.is_none();
                        self.send_blocks(pending_count, &requests);
                    }
                    None => self.is_input_open = false,
                },
                cause = wait_for_successor, if pending_count > 0 => return Err(cause),
                () = sleep_until(self.deadline), if pending_count > 0 => {
                    return Err(client.create_timeout_error());
                }
            }
        }
        Ok(())
    }

    async fn acknowledge_block(
        &mut self,
        leader: Leader,
        response: proto::BlockResult,
    ) -> Result<(), ClientError> {
        let received_at = Instant::now();
        self.client.check_history()?;
        let block = self.pending.pop_front().ok_or_else(|| {
            ClientError::InvalidResponse("a result arrived without a pending block".into())
        })?;
        let height = block.submission.get_height();
        let byte_count = block.submission.block.as_bytes().len();
        self.pending_bytes -= byte_count;
        if let Some(sender) = self.client.start_sender() {
            sender.record_commit(byte_count, received_at - block.accepted_at);
        }
        let commit = Commit {
            result: parse_result(response, height)?,
            accepted_at: block.accepted_at,
            received_at,
            send_count: block.send_count,
            is_preloaded: block.is_preloaded,
            coordinator: leader.index,
        };
        let version = commit.result.header.version;
        self.client.acknowledge_height(height);
        self.client.record_submission(commit.result.header);
        // After a failure the child is the first block of a stream, so no other ties it to `version`.
        if let Some(child) = self.pending.front_mut()
            && child.submission.get_height().checked_sub(1) == Some(height)
        {
            child.parent_lineage.get_or_insert(version.lineage);
        }
        // The task ends by itself once the receiver is dropped.
        self.output.send(Ok(commit)).await.ok();
        self.restart_timeout();
        Ok(())
    }
}
