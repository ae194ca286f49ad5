//! The change feed: each partition's changes, polled from its replicas and joined by height.

mod download;
mod selection;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    Stream, StreamExt,
    future::try_join_all,
    stream::{self, FuturesUnordered},
};
use kiroa_api::proto::{self, state_client::StateClient};
use kiroa_protocol::{RECOVERY_EPOCH_STEP, api::BlockResult, precedes_recovery};
use kiroa_types::{Hash, Header, Key, NodeId, StateVersion, limits::MAX_OUTPUT_BYTES};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};
use tonic::{Code, transport::Channel};

use self::{download::Download, selection::ReplicaSelection};
use crate::{
    Client, ClientError, connection::CONNECT_ERROR_PREFIX, error::parse_response, nodes::call_node,
    task::run_in_task,
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// After this many empty answers the next replica is asked, because this one may be cut off.
const MAX_EMPTY_POLLS: u32 = 20;
/// The timeout of a call grows by this much with each consecutive failure.
const CALL_TIMEOUT_STEP: Duration = Duration::from_secs(5);
/// Limit on the wait for a peer in the check of an answer. The client's timeout does not shorten it,
/// because an answer passes the check if the peers are silent.
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// A peer that exceeds [`CHECK_TIMEOUT`] gets a probe with this timeout. While that is pending, the peer
/// has [`SHORT_CHECK_TIMEOUT`], so that it does not delay every answer as much.
const PROBE_TIMEOUT: Duration = Duration::from_secs(20);
const SHORT_CHECK_TIMEOUT: Duration = Duration::from_millis(250);
/// After this time without an answer, a peer is also asked on a new connection, because a firewall
/// may have dropped the old one without a reset.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// A subscriber leaves a working replica only for one that answers within this time.
const SELECTION_TIMEOUT: Duration = Duration::from_secs(1);

/// A committed block with the records that it changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockChanges {
    /// The header.
    pub header: Header,
    /// One status byte for each transaction.
    pub receipts: Bytes,
    /// The changed keys, ascending, with their new values; an empty value is a deletion.
    pub records: Vec<(Key, Bytes)>,
}

fn append_records(mut packed: Bytes, records: &mut Vec<(Key, Bytes)>) -> Option<()> {
    while !packed.is_empty() {
        let (key, rest) = packed.split_first_chunk()?;
        let (key, length) = (Hash(*key), usize::from(*rest.first()?));
        let start = size_of::<Key>() + 1;
        packed.get(start..start + length)?;
        records.push((key, packed.split_to(start + length).slice(start..)));
    }
    Some(())
}

async fn request_changes(
    channel: Channel,
    node: NodeId,
    request: proto::GetChangesRequest,
    timeout: Duration,
) -> Result<proto::GetChangesResponse, ClientError> {
    let mut service = StateClient::new(channel).max_decoding_message_size(MAX_OUTPUT_BYTES);
    let call = async move { call_node(node, timeout, service.get_changes(request)).await };
    run_in_task(call).await
}

/// Asks `node` whether it has `checked_version`, after [`HEDGE_DELAY`] also on a new connection.
async fn request_version(
    client: &Client,
    node: NodeId,
    checked_version: Option<proto::StateVersion>,
    timeout: Duration,
) -> Result<proto::GetChangesResponse, ClientError> {
    let request = proto::GetChangesRequest {
        start_height: u64::MAX,
        checked_version,
        ..Default::default()
    };
    let deadline = Instant::now() + timeout;
    let hedged_call = async {
        sleep(HEDGE_DELAY).await;
        let get_channel = || Ok(client.create_uncached_channel(node));
        let result = retry_request(get_channel, node, &request, deadline).await;
        (!matches!(result, Err(ClientError::Call { .. }))).then_some(result)
    };
    tokio::select! {
        biased;
        Some(result) = hedged_call, if timeout > HEDGE_DELAY => result,
        result = retry_request(|| client.get_channel(node), node, &request, deadline) => result,
    }
}

/// Repeats a call that fails slowly, because a connection attempt can time out before `deadline`. Also
/// repeats one whose connection broke, because `node` may accept a new one.
async fn retry_request(
    get_channel: impl Fn() -> Result<Channel, ClientError>,
    node: NodeId,
    request: &proto::GetChangesRequest,
    deadline: Instant,
) -> Result<proto::GetChangesResponse, ClientError> {
    loop {
        let sent_at = Instant::now();
        let result =
            request_changes(get_channel()?, node, request.clone(), deadline - sent_at).await;
        let Err(error @ ClientError::Call { detail, .. }) = &result else {
            return result;
        };
        let is_broken = error.is_retryable() && !detail.starts_with(CONNECT_ERROR_PREFIX);
        let can_retry = is_broken || sent_at.elapsed() >= SHORT_CHECK_TIMEOUT;
        if !can_retry || Instant::now() >= deadline {
            return result;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// The blocks of one partition that have arrived and are not joined yet.
struct PartitionFeed {
    partition: u16,
    replica: u16,
    blocks: VecDeque<proto::PartitionChanges>,
    download: Download,
    selection: ReplicaSelection,
    /// The highest committed height of the peers that confirmed the last answer.
    peer_height: u64,
    /// The committed height of the replica that supplied the last answer.
    committed_height: u64,
    /// The number of blocks in the last answer, or 0 after a failed read-ahead.
    answer_block_count: usize,
    /// The probe of each silent peer, by replica index.
    probes: BTreeMap<u16, JoinSet<()>>,
}

impl PartitionFeed {
    fn get_node(&self, replica: u16) -> NodeId {
        let partition = self.partition;
        NodeId::State { partition, replica }
    }

    fn report_unavailable(&self, detail: impl Into<String>) -> ClientError {
        ClientError::Call {
            node: self.get_node(self.replica),
            code: Code::Unavailable,
            detail: detail.into(),
        }
    }

    fn start_probe(&mut self, client: &Client, replica: u16) {
        let (client, node) = (client.clone(), self.get_node(replica));
        let probe = async move { drop(request_version(&client, node, None, PROBE_TIMEOUT).await) };
        self.probes.entry(replica).or_default().spawn(probe);
    }

    fn rotate_replicas(&mut self, client: &Client) {
        self.replica = (self.replica + 1) % client.topology().replica_count;
        self.probes.clear();
    }

    /// Changes to a replica that answers, and that is or may be faster than the current one.
    async fn select_replica(&mut self, client: &Client) {
        while let Some(replica) = self
            .selection
            .select_replica(client.topology().replica_count)
            && replica != self.replica
        {
            // This value remains if the replica supplies no blocks.
            self.selection.set_block_time(replica, Duration::MAX);
            if request_version(client, self.get_node(replica), None, SELECTION_TIMEOUT)
                .await
                .is_ok()
            {
                self.replica = replica;
                self.probes.clear();
                return;
            }
        }
    }

    /// Checks an answer of the current replica, whose blocks end at `version`. It succeeds once a
    /// majority, which includes a replica of every recovery, has `version` and no recovery separates
    /// it from `log_epoch`. Otherwise it fails if a majority has other logs, if a peer is busy, or if
    /// one has a rival block or follows another recovery: after a wrong clock, the given-up log can
    /// have the later epoch.
    async fn check_history(
        &mut self,
        client: &Client,
        log_epoch: u64,
        version: Option<proto::StateVersion>,
    ) -> Result<(), ClientError> {
        let (started_at, replica_count) = (Instant::now(), client.topology().replica_count);
        self.probes
            .retain(|_, probe| probe.try_join_next().is_none());
        let mut calls: FuturesUnordered<_> = (0..replica_count)
            .filter(|&replica| replica != self.replica)
            .map(|replica| {
                let timeout = match self.probes.contains_key(&replica) {
                    true => SHORT_CHECK_TIMEOUT,
                    false => CHECK_TIMEOUT,
                };
                let call =
                    request_version(client, self.get_node(replica), version.clone(), timeout);
                async move { (replica, call.await) }
            })
            .collect();
        let (mut missing_count, mut other_count, mut peer_height) = (replica_count / 2, 0, 0);
        let (mut other_versions, mut has_rival, mut busy_error) = (Vec::new(), false, None);
        while missing_count > 0
            && let Some((replica, result)) = calls.next().await
        {
            let is_separated =
                |epoch: u64| precedes_recovery(epoch.min(log_epoch), epoch.max(log_epoch));
            match result {
                Ok(peer) if is_separated(peer.log_epoch) => {
                    has_rival |= peer.log_epoch >= RECOVERY_EPOCH_STEP;
                    other_count += 1;
                    other_versions.extend(peer.version);
                }
                // A node of an earlier release returns no version.
                Ok(peer)
                    if version.is_some() && peer.version.is_some() && peer.version != version =>
                {
                    other_count += 1;
                    other_versions.extend(peer.version);
                }
                Ok(peer) => {
                    peer_height = peer.committed_height.max(peer_height);
                    missing_count -= 1;
                }
                Err(error @ ClientError::Api(_)) if error.is_retryable() => {
                    busy_error = Some(error)
                }
                Err(_) if started_at.elapsed() >= CHECK_TIMEOUT => {
                    self.start_probe(client, replica)
                }
                Err(_) => {}
            }
        }
        drop(calls);
        self.peer_height = peer_height;
        if missing_count == 0 {
            return Ok(());
        }
        let node = self.get_node(self.replica);
        for peer_version in other_versions.into_iter().map(Some) {
            let response =
                request_version(client, node, peer_version.clone(), CHECK_TIMEOUT).await?;
            has_rival |= response.version.is_some() && response.version != peer_version;
        }
        if has_rival || other_count > replica_count / 2 {
            return Err(self.report_unavailable(
                "a peer has another history, so its blocks may have been given up",
            ));
        }
        busy_error.map_or(Ok(()), Err)
    }

    /// During an outage, an empty answer is checked too, because it would restart the timeout.
    async fn request_blocks(
        &mut self,
        client: &Client,
        start_height: u64,
        timeout: Duration,
        is_outage: bool,
    ) -> Result<(), ClientError> {
        let node = self.get_node(self.replica);
        let min_timeout = timeout.min(CALL_TIMEOUT_STEP);
        let (blocks, log_epoch, committed_height) = loop {
            let (request, sent_at) = (
                self.download.create_request(self.replica, start_height),
                Instant::now(),
            );
            let result = request_changes(client.get_channel(node)?, node, request, timeout).await;
            if let Err(ClientError::Call { .. }) = result {
                self.download.reset_size(self.replica);
            }
            let response = result?;
            let (log_epoch, duration) = (response.log_epoch, sent_at.elapsed());
            let committed_height = response.committed_height;
            if let Some(blocks) =
                (self.download).accept_response(self.replica, response, duration, min_timeout)?
            {
                break (blocks, log_epoch, committed_height);
            }
        };
        if is_outage || !blocks.is_empty() {
            let version = blocks
                .last()
                .and_then(|it| it.result.clone()?.header?.version);
            self.check_history(client, log_epoch, version).await?;
        }
        (self.committed_height, self.answer_block_count) = (committed_height, blocks.len());
        self.blocks.extend(blocks);
        Ok(())
    }

    /// Measures the wait since `started_at` for the last answer, which began at `height`.
    async fn record_answer(&mut self, client: &Client, height: u64, started_at: Instant) {
        let (wait_time, block_count) = (started_at.elapsed(), self.answer_block_count as u32);
        let lag = (self.peer_height).saturating_sub(height + u64::from(block_count) - 1);
        if (self.selection).record_answer(self.replica, wait_time, block_count, lag) {
            self.select_replica(client).await;
        }
    }

    /// Waits for `height`. If that has arrived, makes one attempt to read ahead. Otherwise partitions
    /// whose answers end at different heights would be read in turn.
    async fn fill_buffer(&mut self, client: &Client, height: u64) -> Result<(), ClientError> {
        if self.blocks.is_empty() {
            return self.wait_for_block(client, height).await;
        }
        let (next_height, started_at) = (
            height.saturating_add(self.blocks.len() as u64),
            Instant::now(),
        );
        if self.blocks.len() < self.answer_block_count && next_height <= self.committed_height {
            self.answer_block_count = 0;
            let timeout = client.shared.options.timeout.min(CALL_TIMEOUT_STEP);
            let result = self
                .request_blocks(client, next_height, timeout, false)
                .await;
            if result.is_err() {
                self.rotate_replicas(client);
            } else if self.answer_block_count > 0 {
                self.record_answer(client, next_height, started_at).await;
            }
        }
        Ok(())
    }

    /// Waits until the block at `height` has arrived. It fails once every replica has refused, or
    /// each has been asked and none has answered for the client's timeout.
    async fn wait_for_block(&mut self, client: &Client, height: u64) -> Result<(), ClientError> {
        let (replica_count, timeout) = (
            client.topology().replica_count,
            client.shared.options.timeout,
        );
        let (mut answered_at, mut refusals) = (Instant::now(), BTreeMap::<_, ClientError>::new());
        let (mut empty_count, mut failure_count, mut outage) = (0, 0, None);
        let (started_at, mut lagging_replicas) = (answered_at, BTreeSet::new());
        while self.blocks.is_empty() {
            let call_timeout = timeout.min(CALL_TIMEOUT_STEP * (failure_count + 1));
            let mut result = self
                .request_blocks(client, height, call_timeout, failure_count > 0)
                .await;
            // A peer's refusal shows that `height` is committed, unless a majority lacks it.
            let is_committed = refusals
                .values()
                .any(|it| matches!(it, ClientError::Api(_)));
            if is_committed && result.is_ok() && self.blocks.is_empty() {
                lagging_replicas.insert(self.replica);
                if lagging_replicas.len() <= usize::from(replica_count / 2) {
                    result = Err(self.report_unavailable(format!(
                        "it lags below height {height}, which another replica has refused"
                    )));
                }
            }
            match result {
                Ok(()) if !self.blocks.is_empty() => {
                    self.record_answer(client, height, started_at).await;
                    break;
                }
                Ok(()) => {
                    (answered_at, failure_count, outage) = (Instant::now(), 0, None);
                    refusals.clear();
                    lagging_replicas.clear();
                    empty_count += 1;
                }
                Err(error) => {
                    (empty_count, failure_count) = (0, failure_count + 1);
                    match error.is_retryable() {
                        true => outage = Some(error.to_string()),
                        false => drop(refusals.insert(self.replica, error)),
                    }
                    if let Some(extended_at) = self.download.get_progress_time() {
                        answered_at = answered_at.max(extended_at);
                    }
                    let is_refused = refusals.len() == usize::from(replica_count);
                    // The first call may have asked for more than the link carries now.
                    let is_late = failure_count >= u32::from(replica_count.max(2))
                        && answered_at.elapsed() >= timeout;
                    if is_refused || is_late {
                        // A replica that did not answer may have the block.
                        let is_final = |it: &ClientError| is_refused || it.is_permission_denied();
                        return Err(refusals.into_values().find(is_final).unwrap_or(
                            ClientError::Timeout {
                                timeout,
                                last_cause: outage.unwrap_or_default(),
                            },
                        ));
                    }
                }
            }
            if empty_count % MAX_EMPTY_POLLS == 0 {
                self.rotate_replicas(client);
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

/// Joins every partition's part of the block at `height`, whose `parent` may be known.
fn join_partitions(
    parts: Vec<proto::PartitionChanges>,
    height: u64,
    parent: Option<StateVersion>,
) -> Result<BlockChanges, ClientError> {
    let reject =
        |reason| ClientError::InvalidResponse(format!("the changes of height {height} {reason}"));
    let (mut results, mut records) = (Vec::new(), Vec::new());
    for part in parts {
        results.push(parse_response::<proto::BlockResult, BlockResult>(
            part.result,
        )?);
        append_records(part.records, &mut records).ok_or_else(|| reject("are truncated"))?;
    }
    let (header, receipts) = (
        results[0].header,
        results[0].receipts.take().unwrap_or_default(),
    );
    if header.version.height != height || results.iter().any(|result| result.header != header) {
        return Err(reject("have different headers"));
    }
    if parent.is_some_and(|parent| parent.derive_child(&header.block_hash) != header.version) {
        return Err(reject("do not follow the previous block"));
    }
    if Hash::digest(&receipts) != header.receipts_root {
        return Err(reject("have receipts that do not match receipts_root"));
    }
    Ok(BlockChanges {
        header,
        receipts,
        records,
    })
}

struct ChangeFeed {
    client: Client,
    height: u64,
    parent: Option<StateVersion>,
    partitions: Vec<PartitionFeed>,
}

impl ChangeFeed {
    async fn read_block(&mut self) -> Result<BlockChanges, ClientError> {
        let (client, height) = (&self.client, self.height);
        if self.partitions.iter().any(|feed| feed.blocks.is_empty()) {
            try_join_all((self.partitions.iter_mut()).map(|feed| feed.fill_buffer(client, height)))
                .await?;
        }
        let parts = (self.partitions.iter_mut()).filter_map(|feed| feed.blocks.pop_front());
        let result = join_partitions(parts.collect(), height, self.parent);
        match &result {
            Ok(block) => {
                (self.height, self.parent) = (height.saturating_add(1), Some(block.header.version))
            }
            Err(_) => (self.partitions.iter_mut()).for_each(|feed| feed.blocks.clear()),
        }
        result
    }
}

impl Client {
    /// Yields every committed block from `start_height` on, with its receipts and changed records,
    /// across failures of replicas. It waits for the next block without a limit. An error skips no
    /// height: it is [`NotRetained`](crate::ApiError::NotRetained) if no replica of a partition has the next block.
    ///
    /// The cluster needs the option `storage.is_feed_enabled`.
    pub fn stream_changes(
        &self,
        start_height: u64,
    ) -> impl Stream<Item = Result<BlockChanges, ClientError>> + use<> {
        let create_feed = |partition| PartitionFeed {
            partition,
            replica: rand::random_range(0..self.topology().replica_count),
            blocks: VecDeque::new(),
            download: Download::default(),
            selection: ReplicaSelection::default(),
            peer_height: 0,
            committed_height: 0,
            answer_block_count: 0,
            probes: BTreeMap::new(),
        };
        let partitions = 0..self.topology().partitioning.partition_count();
        let feed = ChangeFeed {
            client: self.clone(),
            height: start_height,
            parent: None,
            partitions: partitions.map(create_feed).collect(),
        };
        stream::unfold(feed, async |mut feed| Some((feed.read_block().await, feed)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_must_agree_follow_the_parent_and_match_the_receipts() {
        let (parent, block_hash) = (StateVersion::default(), Hash([1; 32]));
        let header = Header {
            version: parent.derive_child(&block_hash),
            block_hash,
            state_root: Hash::ZERO,
            receipts_root: Hash::digest(&[0]),
        };
        let create_part = |header, receipts: &'static [u8], record_bytes| proto::PartitionChanges {
            result: Some(
                BlockResult {
                    header,
                    receipts: Some(receipts.into()),
                }
                .into(),
            ),
            records: vec![1; record_bytes].into(),
        };
        let valid = create_part(header, &[0], 34);
        let block = join_partitions(vec![valid.clone(); 2], 1, Some(parent)).unwrap();
        assert_eq!(
            block.records,
            vec![(Hash([1; 32]), Bytes::from(vec![1])); 2]
        );

        let other_root = Header {
            state_root: block_hash,
            ..header
        };
        for (first, parent, expected) in [
            (
                create_part(other_root, &[0], 0),
                parent,
                "different headers",
            ),
            (create_part(header, &[1], 0), parent, "receipts_root"),
            (create_part(header, &[0], 33), parent, "truncated"),
            (valid.clone(), header.version, "do not follow"),
        ] {
            let error = join_partitions(vec![first, valid.clone()], 1, Some(parent)).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
