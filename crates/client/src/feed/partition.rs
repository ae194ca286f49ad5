//! One partition's part of the change feed.
//!
//! A replica serves only committed blocks, and those never change within a history. The answer of
//! any one replica therefore suffices.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kiroa_api::proto::{self, state_client::StateClient};
use kiroa_types::{NodeId, PartitionId, Partitioning, limits::MAX_OUTPUT_BYTES};
use rand::seq::IndexedRandom;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};
use tonic::Code;

use super::{download::Download, select_half, selection::ReplicaSelection};
use crate::{Client, ClientError, client::Connection, nodes::call_node, task::run_in_task};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// After this many empty answers the next replica is asked, because this one may be cut off.
const MAX_EMPTY_POLLS: u32 = 20;
/// The timeout of a call grows by this much with each consecutive failure.
const CALL_TIMEOUT_STEP: Duration = Duration::from_secs(5);
/// A subscriber leaves a working replica only for one that answers within this time.
const SELECTION_TIMEOUT: Duration = Duration::from_secs(1);

async fn request_changes(
    client: &Client,
    node: NodeId,
    request: proto::GetChangesRequest,
    timeout: Duration,
) -> Result<proto::GetChangesResponse, ClientError> {
    let channel = client.connect_node(node, Connection::Default)?;
    let mut service = StateClient::new(channel).max_decoding_message_size(MAX_OUTPUT_BYTES);
    run_in_task(async move { call_node(node, timeout, service.get_changes(request)).await }).await
}

async fn request_committed_height(client: Client, node: NodeId, timeout: Duration) -> Option<u64> {
    let request = proto::GetChangesRequest {
        start_height: u64::MAX,
        ..Default::default()
    };
    let response = request_changes(&client, node, request, timeout).await;
    Some(response.ok()?.committed_height)
}

/// The failed requests for one height since the last answer.
struct Failures {
    answered_at: Instant,
    count: u32,
    last_outage: Option<String>,
    /// The errors that a retry cannot fix.
    refusals: BTreeMap<NodeId, ClientError>,
}

impl Failures {
    fn new() -> Self {
        Self {
            answered_at: Instant::now(),
            count: 0,
            last_outage: None,
            refusals: BTreeMap::new(),
        }
    }

    fn record_error(&mut self, replica: NodeId, error: ClientError) {
        self.count += 1;
        match error.is_retryable() {
            true => self.last_outage = Some(error.to_string()),
            false => drop(self.refusals.insert(replica, error)),
        }
    }

    /// Returns whether a replica has refused the block itself, which shows that it is committed.
    fn is_block_refused(&self) -> bool {
        let is_about_block =
            |it: &ClientError| matches!(it, ClientError::Api(_)) && !it.is_other_history();
        self.refusals.values().any(is_about_block)
    }

    /// Fails once each replica has been asked, and either all of the target have refused or the
    /// client's timeout has passed. A spare or leaving replica need not answer.
    fn check_limits(&mut self, client: &Client, partition: PartitionId) -> Result<(), ClientError> {
        let (config, timeout) = (client.get_config(), client.shared.options.timeout);
        let has_refused = |&replica| self.refusals.contains_key(&partition.get_node(replica));
        let is_refused = config.targets[usize::from(partition.index)]
            .replicas
            .iter()
            .all(has_refused);
        // The first call may have asked for more than the link carries now.
        let is_late = self.count >= 2 && self.answered_at.elapsed() >= timeout;
        let is_each_asked = self.count as usize >= client.list_replicas(partition).len();
        if !(is_each_asked && (is_refused || is_late)) {
            return Ok(());
        }
        let is_block_refused = self.is_block_refused();
        let is_final = |error: &ClientError| match error.is_other_history() {
            true => !is_block_refused,
            // A replica that did not answer may have the block.
            false => is_refused || error.is_permission_denied(),
        };
        let refusal = std::mem::take(&mut self.refusals)
            .into_values()
            .find(is_final);
        Err(refusal.unwrap_or(ClientError::Timeout {
            timeout,
            last_cause: self.last_outage.take().unwrap_or_default(),
        }))
    }
}

/// Reads the blocks of one partition, in order, from the replicas that the directory has now.
pub(super) struct PartitionFeed {
    /// The blocks that have arrived and are not joined yet.
    pub(super) blocks: VecDeque<proto::PartitionChanges>,
    partitioning: Partitioning,
    pub(super) partition: PartitionId,
    replica: NodeId,
    download: Download,
    selection: ReplicaSelection,
    /// The committed height of the replica that supplied the last answer.
    committed_height: u64,
    /// The highest result of `height_probe`.
    probed_height: u64,
    /// Asks a random replica for its committed height, which shows whether the current one lags.
    height_probe: JoinSet<Option<u64>>,
    /// The number of blocks in the last answer, or 0 after a failed read-ahead.
    answer_block_count: usize,
}

/// Returns `None` only if a split has replaced `partition`.
fn choose_replica(client: &Client, partition: PartitionId) -> Option<NodeId> {
    client
        .list_replicas(partition)
        .choose(&mut rand::rng())
        .copied()
}

impl PartitionFeed {
    pub(super) fn new(client: &Client, partitioning: Partitioning, partition: PartitionId) -> Self {
        Self {
            blocks: VecDeque::new(),
            partitioning,
            partition,
            replica: choose_replica(client, partition).unwrap_or(partition.get_node(0)),
            download: Download::default(),
            selection: ReplicaSelection::default(),
            committed_height: 0,
            probed_height: 0,
            height_probe: JoinSet::new(),
            answer_block_count: 0,
        }
    }

    fn rotate_replicas(&mut self, client: &Client) {
        let replicas = client.list_replicas(self.partition);
        let next_index = replicas.partition_point(|&replica| replica <= self.replica);
        let next = replicas.get(next_index).or(replicas.first());
        self.replica = next.copied().unwrap_or(self.replica);
    }

    /// Changes to a replica that answers, and that is or may be faster than the current one.
    async fn select_replica(&mut self, client: &Client) {
        let replicas = client.list_replicas(self.partition);
        // The current replica, which would end the search, may have left the directory.
        for _ in &replicas {
            let candidate = self.selection.select_replica(&replicas);
            let Some(replica) = candidate.filter(|&it| it != self.replica) else {
                return;
            };
            // This value remains if the replica supplies no blocks.
            self.selection.set_block_time(replica, Duration::MAX);
            let height = request_committed_height(client.clone(), replica, SELECTION_TIMEOUT);
            if height.await.is_some() {
                self.replica = replica;
                return;
            }
        }
    }

    async fn request_blocks(
        &mut self,
        client: &Client,
        start_height: u64,
        timeout: Duration,
    ) -> Result<(), ClientError> {
        let (replica, min_timeout) = (self.replica, timeout.min(CALL_TIMEOUT_STEP));
        loop {
            let request = self.download.create_request(replica, start_height);
            let sent_at = Instant::now();
            let result = request_changes(client, replica, request, timeout).await;
            if let Err(ClientError::Call { .. }) = result {
                self.download.reset_size(replica);
            }
            let (response, duration) = (result?, sent_at.elapsed());
            self.committed_height = response.committed_height;
            let blocks = self
                .download
                .accept_response(replica, response, duration, min_timeout)?;
            if let Some(mut blocks) = blocks {
                if replica.get_partition_id() != Some(self.partition) {
                    for block in &mut blocks {
                        let records = std::mem::take(&mut block.records);
                        block.records =
                            select_half(records, self.partitioning, self.partition.index);
                    }
                }
                self.answer_block_count = blocks.len();
                self.blocks.extend(blocks);
                return Ok(());
            }
        }
    }

    /// Measures the wait since `started_at` for the last answer, which began at `height`.
    async fn record_answer(&mut self, client: &Client, height: u64, started_at: Instant) {
        if let Some(Ok(Some(probed_height))) = self.height_probe.try_join_next() {
            self.probed_height = self.probed_height.max(probed_height);
        }
        let peer = choose_replica(client, self.partition).unwrap_or(self.replica);
        if self.height_probe.is_empty() && peer != self.replica {
            let probe = request_committed_height(client.clone(), peer, CALL_TIMEOUT_STEP);
            self.height_probe.spawn(probe);
        }
        let (wait_time, block_count) = (started_at.elapsed(), self.answer_block_count as u32);
        let last_height = height + u64::from(block_count) - 1;
        let lag = self
            .committed_height
            .max(self.probed_height)
            .saturating_sub(last_height);
        if self
            .selection
            .record_answer(self.replica, wait_time, block_count, lag)
        {
            self.select_replica(client).await;
        }
    }

    /// Waits for `height`. If that has arrived, makes one attempt to read ahead. Otherwise partitions
    /// whose answers end at different heights would be read in turn.
    pub(super) async fn fill_buffer(
        &mut self,
        client: &Client,
        height: u64,
    ) -> Result<(), ClientError> {
        if self.blocks.is_empty() {
            return self.wait_for_block(client, height).await;
        }
        let next_height = height.saturating_add(self.blocks.len() as u64);
        if self.blocks.len() < self.answer_block_count && next_height <= self.committed_height {
            self.answer_block_count = 0;
            let started_at = Instant::now();
            let timeout = client.shared.options.timeout.min(CALL_TIMEOUT_STEP);
            let result = self.request_blocks(client, next_height, timeout).await;
            if result.is_err() {
                self.rotate_replicas(client);
            } else if self.answer_block_count > 0 {
                self.record_answer(client, next_height, started_at).await;
            }
        }
        Ok(())
    }

    /// Waits until the block at `height` has arrived, the directory has a later layout, or
    /// [`Failures::check_limits`] fails.
    async fn wait_for_block(&mut self, client: &Client, height: u64) -> Result<(), ClientError> {
        let (started_at, mut failures, mut empty_count) = (Instant::now(), Failures::new(), 0);
        loop {
            client.check_history()?;
            if !client.has_partition(self.partition) {
                return Ok(());
            }
            let timeout = client
                .shared
                .options
                .timeout
                .min(CALL_TIMEOUT_STEP * (failures.count + 1));
            let error = match self.request_blocks(client, height, timeout).await {
                Ok(()) if !self.blocks.is_empty() => break,
                Ok(()) if failures.is_block_refused() => Some(ClientError::Call {
                    node: self.replica,
                    code: Code::Unavailable,
                    detail: format!(
                        "it lags below height {height}, which another replica has refused"
                    ),
                }),
                result => result.err(),
            };
            if let Some(error) = error {
                empty_count = 0;
                failures.record_error(self.replica, error);
                if let Some(extended_at) = self.download.get_progress_time() {
                    failures.answered_at = failures.answered_at.max(extended_at);
                }
                failures.check_limits(client, self.partition)?;
            } else {
                (empty_count, failures) = (empty_count + 1, Failures::new());
            }
            if empty_count % MAX_EMPTY_POLLS == 0 {
                self.rotate_replicas(client);
            }
            sleep(POLL_INTERVAL).await;
        }
        self.record_answer(client, height, started_at).await;
        Ok(())
    }
}
