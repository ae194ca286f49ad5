//! Pipelined submission of final blocks across failovers.

use std::{collections::VecDeque, pin::pin};

use futures::{StreamExt, stream};
use kiroa_api::proto;
use kiroa_protocol::api::BlockResult;
use kiroa_types::NodeId;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until, timeout_at},
};
use tonic::Status;

use crate::{
    Client, ClientError, Submission, leader::Leader, queries::parse_result,
    submit_stream::open_submit_stream,
};

/// Settings of [`Client::start_submitter`].
#[derive(Clone, Copy, Debug)]
pub struct SubmitOptions {
    /// Maximum number of blocks that are sent and not yet acknowledged.
    pub max_pending_blocks: usize,
}

impl Default for SubmitOptions {
    fn default() -> Self {
        Self {
            max_pending_blocks: 8,
        }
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
    /// Whether the last submission consisted of batch references.
    pub is_preloaded: bool,
    /// Index of the coordinator that answered.
    pub coordinator: u16,
}

struct PendingBlock {
    submission: Submission,
    accepted_at: Instant,
    send_count: u32,
}

struct Submitter {
    client: Client,
    options: SubmitOptions,
    input: mpsc::Receiver<Submission>,
    is_input_open: bool,
    output: mpsc::Sender<Result<Commit, ClientError>>,
    /// The unacknowledged blocks, lowest height first.
    pending: VecDeque<PendingBlock>,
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
        let max_pending_blocks = options.max_pending_blocks.max(1);
        let (block_sender, input) = mpsc::channel(1);
        let (output, commit_receiver) = mpsc::channel(max_pending_blocks);
        let mut submitter = Submitter {
            client: self.clone(),
            options: SubmitOptions { max_pending_blocks },
            input,
            is_input_open: true,
            output: output.clone(),
            pending: VecDeque::new(),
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

impl Submitter {
    async fn submit_blocks(&mut self) -> Result<(), ClientError> {
        loop {
            if self.pending.is_empty() {
                let Some(submission) = self.input.recv().await else {
                    return Ok(());
                };
                self.add_block(submission);
            }
            let leader = timeout_at(self.deadline, self.client.find_leader()).await;
            let leader = leader.map_err(|_| self.client.create_timeout_error())??;
            let Err(cause) = self.run_stream(leader).await else {
                return Ok(());
            };
            // Later blocks probably refer to the same lost shard, so they are sent whole too.
            let mut is_resubmitting_whole = false;
            for block in &mut self.pending {
                is_resubmitting_whole |= block.submission.discard_references(&cause);
            }
            if is_resubmitting_whole {
                continue;
            }
            if !cause.is_retryable() || matches!(cause, ClientError::Timeout { .. }) {
                return Err(cause);
            }
            self.client.prepare_retry(leader, &cause).await;
        }
    }

    fn add_block(&mut self, submission: Submission) {
        if self.pending.is_empty() {
            self.restart_timeout();
        }
        self.pending.push_back(PendingBlock {
            submission,
            accepted_at: Instant::now(),
            send_count: 0,
        });
    }

    fn is_accepting(&self) -> bool {
        self.is_input_open && self.pending.len() < self.options.max_pending_blocks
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
                block: Some(block.submission.encode()),
                acknowledged_height: self.client.get_acknowledged_height(),
            };
            // A closed request stream is reported by the response stream.
            requests.send(request).ok();
        }
    }

    /// Uses one stream to `leader` until it fails or the last block is acknowledged.
    async fn run_stream(&mut self, leader: Leader) -> Result<(), ClientError> {
        let client = self.client.clone();
        let channel = client.get_channel(NodeId::Coordinator(leader.index))?;
        // `max_pending_blocks` bounds this channel.
        let (requests, mut receiver) = mpsc::unbounded_channel();
        self.send_blocks(0, &requests);
        let request_stream = stream::poll_fn(move |context| receiver.poll_recv(context));
        let mut responses = pin!(open_submit_stream(channel, request_stream));
        let mut successor = pin!(client.wait_for_successor(leader));
        while self.is_input_open || !self.pending.is_empty() {
            let pending_count = self.pending.len();
            let is_accepting = self.is_accepting();
            tokio::select! {
                biased;
                response = responses.next() => {
                    let response = response
                        .unwrap_or_else(|| Err(Status::unavailable("the result stream ended")))
                        .map_err(|status| leader.convert_status(&status))?;
                    self.acknowledge_block(leader, response).await?;
                }
                submission = self.input.recv(), if is_accepting => match submission {
                    Some(submission) => {
                        self.add_block(submission);
                        self.send_blocks(pending_count, &requests);
                    }
                    None => self.is_input_open = false,
                },
                cause = &mut successor, if pending_count > 0 => return Err(cause),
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
        let block = self.pending.pop_front().ok_or_else(|| {
            ClientError::InvalidResponse("a result arrived without a pending block".into())
        })?;
        let height = block.submission.get_height();
        let commit = Commit {
            result: parse_result(response, height)?,
            accepted_at: block.accepted_at,
            received_at,
            send_count: block.send_count,
            is_preloaded: block.submission.references.is_some(),
            coordinator: leader.index,
        };
        self.client.acknowledge_height(height);
        // The task ends by itself once the receiver is dropped.
        self.output.send(Ok(commit)).await.ok();
        self.restart_timeout();
        Ok(())
    }
}
