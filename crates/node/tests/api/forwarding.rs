//! Whole blocks, whose slices the coordinator forwards while they arrive.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use futures::{StreamExt, stream};
use kiroa_api::proto::{self, coordinator_client::CoordinatorClient};
use kiroa_api::{HTTP2_REQUEST_WINDOW_BYTES, decode_status};
use kiroa_config::{ClientRole, Tuning};
use kiroa_node::NodeOptions;
use kiroa_protocol::api::{ApiError, BlockContent};
use kiroa_types::{Block, BlockContext, NodeId, encode_batch};
use tonic::{Status, transport::Channel};
use tower::ServiceExt;

use crate::{
    cluster::{
        COORDINATOR, TestCluster, connect_coordinator, derive_key, encode_block, get_diagnostics,
        submit_blocks, wrap_bytes,
    },
    retry::{CallError, TIMEOUT, expect_refusal, retry_call, wait_until},
};

/// Returns a block of about 600 KB in three batches, which is large enough to be forwarded.
fn create_large_block(height: u64, key_byte: u8) -> Block {
    let context = BlockContext {
        height,
        fee_recipient: [0; 32],
    };
    let batches = [2000, 0, 1000].map(|count| encode_batch(&vec![vec![key_byte; 200]; count]));
    Block::from_batches(context, &batches).unwrap()
}

impl TestCluster {
    async fn read_counter(&self, key_byte: u8) -> u64 {
        let keys = [derive_key(&[key_byte])];
        let (_, records) = self.query.get_records(&keys, None).await.unwrap();
        u64::from_le_bytes(records[0].value[..].try_into().unwrap_or_default())
    }

    async fn count_forwarded_slices(&self) -> u64 {
        get_diagnostics(&self.query)
            .await
            .sum_values("forwarded_slices")
    }

    /// Returns the first placement, from the current one on, that has at least `shard_count` shards.
    async fn wait_for_placement(&self, shard_count: usize) -> proto::Placement {
        let find_placement = async || {
            let mut coordinator = connect_coordinator(&self.admin);
            let request = proto::WatchPlacementRequest {};
            let mut placements = coordinator.watch_placement(request).await?.into_inner();
            loop {
                let placement = placements.message().await?.unwrap();
                if placement.weights.len() >= shard_count {
                    return Ok::<_, Status>(placement);
                }
            }
        };
        let result = tokio::time::timeout(TIMEOUT, retry_call(find_placement)).await;
        result
            .expect("timeout while waiting for a placement")
            .unwrap()
    }

    /// Asserts that `send_block` forwards one slice for each of the two shards.
    ///
    /// The coordinator may suspect a shard at any time, and then cuts one slice. So another count is
    /// accepted only if the placement has changed, and the call is then repeated at the next height.
    async fn assert_two_slices_forwarded(
        &self,
        send_block: impl AsyncFn(&Block) -> Result<(), Status>,
    ) {
        let is_forwarded = async || {
            let block = create_large_block(self.get_committed_height().await + 1, 7);
            let initial_count = self.count_forwarded_slices().await;
            let placement = self.wait_for_placement(2).await;
            if let Err(error) = send_block(&block).await {
                assert!(error.is_transient(), "{error}");
                self.admin.commit_block(block).await.unwrap();
                return false;
            }
            let slice_count = self.count_forwarded_slices().await - initial_count;
            let current = self.wait_for_placement(0).await;
            assert!(
                slice_count == 2 || current != placement,
                "{slice_count} forwarded slices"
            );
            slice_count == 2
        };
        wait_until("a block has 2 forwarded slices", is_forwarded).await;
    }

    /// Sends `body` as the request of `SubmitBlocks`, and returns the first block hash.
    async fn submit_raw_body(&self, body: Vec<u8>) -> Result<Vec<u8>, Status> {
        let channel = self.admin.get_channel(COORDINATOR).unwrap();
        let replace_body = move |request: tonic::codegen::http::Request<tonic::body::Body>| {
            request.map(|_| tonic::body::Body::new(axum::body::Body::from(body.clone())))
        };
        let mut coordinator = CoordinatorClient::new(channel.map_request(replace_body));
        let mut results = coordinator
            .submit_blocks(stream::empty())
            .await?
            .into_inner();
        let result = results.message().await?.unwrap();
        Ok(result.header.unwrap().block_hash.into())
    }
}

/// Returns one gRPC message that repeats the `block` field for each of `blocks`.
fn frame_request(blocks: &[&[u8]], acknowledged_height: u64) -> Vec<u8> {
    let encode_field = |bytes: &&[u8]| {
        prost::Message::encode_to_vec(&proto::SubmitRequest {
            is_interleaved: false,
            parent_lineage: None,
            block: Some(wrap_bytes(bytes.to_vec())),
            acknowledged_height,
        })
    };
    let message: Vec<u8> = blocks.iter().flat_map(encode_field).collect();
    [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat()
}

#[tokio::test]
async fn large_blocks_and_proposals_are_forwarded_unless_committed_p1() {
    let cluster = TestCluster::start(NodeOptions::default()).await;
    let submit_block = async |block: &Block| {
        let hash = cluster
            .submit_raw_body(frame_request(
                &[block.as_bytes()],
                block.context().height - 1,
            ))
            .await?;
        assert_eq!(hash, block.compute_hash().0);
        Ok(())
    };
    cluster.assert_two_slices_forwarded(submit_block).await;
    let committed = create_large_block(cluster.get_committed_height().await, 7);
    let slice_count = cluster.count_forwarded_slices().await;
    retry_call(async || submit_block(&committed).await)
        .await
        .unwrap();
    assert_eq!(cluster.count_forwarded_slices().await, slice_count);

    let commit_proposal = async |block: &Block| {
        let request = proto::SpeculateRequest {
            block: Some(BlockContent::Full(block.clone()).into()),
            parent_lineage: None,
        };
        let mut coordinator = connect_coordinator(&cluster.admin);
        let result = coordinator.speculate(request).await?.into_inner();
        let request = proto::FinalizeRequest {
            version: result.header.unwrap().version,
            acknowledged_height: 0,
        };
        coordinator.finalize(request).await.map(drop)
    };
    cluster.assert_two_slices_forwarded(commit_proposal).await;
    let height = cluster.get_committed_height().await;
    assert_eq!(cluster.read_counter(7).await, 3000 * height);
}

#[tokio::test]
async fn slices_of_a_truncated_invalid_or_replaced_block_are_not_executed_p1_p4() {
    let cluster = TestCluster::start(NodeOptions::default()).await;
    let (rejected, accepted) = (create_large_block(1, 7), create_large_block(1, 8));
    let mut truncated = frame_request(&[rejected.as_bytes()], 0);
    truncated.pop();
    let invalid = frame_request(&[&[rejected.as_bytes(), &[0][..]].concat()], 0);
    for (body, expected) in [(truncated, "ends inside"), (invalid, "unexpected bytes")] {
        let initial_count = cluster.count_forwarded_slices().await;
        // If a shard is suspected meanwhile, the only slice ends with the block and is never cut.
        let is_forwarded = async || {
            cluster.wait_for_placement(2).await;
            let error = expect_refusal(async || cluster.submit_raw_body(body.clone()).await).await;
            assert!(error.message().contains(expected), "{error}");
            cluster.count_forwarded_slices().await > initial_count
        };
        wait_until("a slice of the rejected block is forwarded", is_forwarded).await;
    }
    let initial_count = cluster.count_forwarded_slices().await;
    // In protobuf, the last occurrence of a field wins.
    let repeated = frame_request(&[rejected.as_bytes(), accepted.as_bytes()], 0);
    let hash = retry_call(async || cluster.submit_raw_body(repeated.clone()).await).await;
    assert_eq!(hash.unwrap(), accepted.compute_hash().0);
    assert!(cluster.count_forwarded_slices().await > initial_count);
    assert_eq!(
        (cluster.read_counter(7).await, cluster.read_counter(8).await),
        (0, 3000)
    );
}

async fn start_with_silent_shards() -> TestCluster {
    // With these timeouts, links that discard every frame are only slow.
    let mut tuning = Tuning::default();
    for name in [
        "link.peer_timeout",
        "coordinator.min_attempt_timeout",
        "coordinator.request_timeout",
    ] {
        tuning.apply_assignment(&format!("{name}=600s")).unwrap();
    }
    let options = NodeOptions {
        is_fault_control_enabled: true,
        ..NodeOptions::default()
    };
    let cluster = TestCluster::start_with(options, 1, tuning).await;
    cluster.wait_for_placement(2).await;
    let nodes = cluster.cluster.config.list_nodes();
    for shard in [0, 1].map(NodeId::Shard) {
        let peers = Vec::from_iter(nodes.iter().copied().filter(|&node| node != shard));
        cluster.block_peers(shard, &peers, &[]).await.unwrap();
    }
    cluster
}

/// The first block is forwarded as it arrives, the second is sent by its attempt, and the others wait.
#[tokio::test]
async fn links_that_deliver_nothing_hold_at_most_two_of_four_large_blocks() {
    const BLOCK_BYTES: usize = 40 << 20;
    let cluster = start_with_silent_shards().await;
    let transactions = vec![vec![7; 1 << 10]; BLOCK_BYTES >> 10];
    let blocks = Vec::from_iter((1..=4).map(|height| encode_block(height, &transactions)));
    let read_metric = async |name| get_diagnostics(&cluster.query).await.sum_values(name);
    tokio::select! {
        result = submit_blocks(&cluster.admin, blocks) => panic!("{result:?}"),
        () = wait_until("4 blocks are pending", async || read_metric("pending_blocks").await == 4) => {}
    }
    let block_count = read_metric("link_pending_bytes").await as usize / BLOCK_BYTES;
    assert!((1..=2).contains(&block_count), "{block_count} blocks");
}

#[tokio::test]
async fn flow_control_holds_back_a_stream_of_empty_blocks() {
    fill_windows(1, &[]).await;
}

#[tokio::test]
async fn flow_control_holds_back_two_streams_of_empty_blocks_on_one_connection() {
    fill_windows(2, &[]).await;
}

#[tokio::test]
async fn waiting_streams_block_no_other_call_on_their_connection() {
    fill_windows(20, &[encode_batch(&[[7; 16 << 10]])]).await;
}

/// Sends blocks of `batches` until the window of each stream is full. Each message has its own
/// HTTP/2 frame, as with most gRPC libraries.
async fn fill_windows(stream_count: usize, batches: &[Vec<u8>]) {
    let cluster = start_with_silent_shards().await;
    // On a slow host an election may end the streams. Any other error fails the test.
    let send_streams = async || {
        let channel = cluster.open_channel(ClientRole::Admin).await;
        grow_request_window(channel.clone()).await;
        let result = send_unpaced_streams(channel, stream_count, batches.to_vec()).await;
        result.inspect_err(|status| match decode_status(status) {
            None => panic!("the connection closed: {status}"),
            Some(error) => assert_eq!(error, ApiError::NotActive),
        })
    };
    retry_call(send_streams).await.unwrap();
}

/// Raises the request window of `channel` to `HTTP2_REQUEST_WINDOW_BYTES`, for which half as many
/// bytes within a second are enough.
async fn grow_request_window(channel: Channel) {
    let request = proto::SpeculateRequest {
        block: Some(wrap_bytes(vec![
            0xff;
            HTTP2_REQUEST_WINDOW_BYTES as usize / 2
        ])),
        parent_lineage: None,
    };
    let is_refused_in_time = async || {
        let started_at = std::time::Instant::now();
        let mut coordinator = CoordinatorClient::new(channel.clone());
        coordinator.speculate(request.clone()).await.unwrap_err();
        started_at.elapsed().as_secs() == 0
    };
    wait_until("the window has its largest size", is_refused_in_time).await;
}

async fn send_unpaced_streams(
    channel: Channel,
    stream_count: usize,
    batches: Vec<Vec<u8>>,
) -> Result<(), Status> {
    let sent_bytes = Arc::new(AtomicUsize::new(0));
    let counter = sent_bytes.clone();
    let create_frame = move |height| {
        let context = BlockContext {
            height,
            fee_recipient: [0; 32],
        };
        let block = Block::from_batches(context, &batches).unwrap();
        let frame = frame_request(&[block.as_bytes()], 0);
        counter.fetch_add(frame.len(), Ordering::Relaxed);
        Ok::<_, Status>(frame)
    };
    let replace_body = move |request: tonic::codegen::http::Request<tonic::body::Body>| {
        let frames = stream::iter((1..).map(create_frame.clone()));
        request.map(|_| tonic::body::Body::new(axum::body::Body::from_stream(frames)))
    };
    let mut coordinator = CoordinatorClient::new(channel.clone().map_request(replace_body));
    let mut results = stream::SelectAll::new();
    for _ in 0..stream_count {
        let response = coordinator.submit_blocks(stream::empty()).await?;
        results.push(response.into_inner());
    }
    let fill_window = async {
        let is_full = async || {
            sent_bytes.load(Ordering::Relaxed) >= stream_count * HTTP2_REQUEST_WINDOW_BYTES as usize
        };
        wait_until("the window is full", is_full).await;
        // This call follows the frames on their connection.
        let request = proto::GetStatusRequest {};
        CoordinatorClient::new(channel).get_status(request).await
    };
    tokio::select! {
        biased;
        result = results.next() => panic!("{:?}", result.unwrap()?),
        result = fill_window => result.map(drop),
    }
}

#[tokio::test]
async fn resubmitted_whole_block_is_not_forwarded_again() {
    let cluster = start_with_silent_shards().await;
    let block = wrap_bytes(create_large_block(1, 7).as_bytes().to_vec());
    let mut slice_counts = Vec::new();
    // Each stream has one more block, whose acceptance shows that the first one was processed.
    for last_height in [2, 3] {
        let others = (2..=last_height).map(|height| encode_block(height, &[]));
        let blocks = [block.clone()].into_iter().chain(others).collect();
        submit_until_pending(&cluster, blocks, last_height).await;
        slice_counts.push(cluster.count_forwarded_slices().await);
    }
    assert_eq!(slice_counts[0], slice_counts[1]);
}

/// Together the streams have more blocks than the coordinator keeps without a result.
#[tokio::test]
async fn cancelled_streams_do_not_delay_a_resubmission() {
    let cluster = start_with_silent_shards().await;
    for height in 1..=42 {
        let mut blocks = vec![encode_block(1, &[]); 110 - height as usize];
        blocks.extend((1..=height).map(|height| encode_block(height, &[])));
        submit_until_pending(&cluster, blocks, height).await;
    }
}

/// Cancels the stream of `blocks` once the coordinator has `pending_count` blocks.
async fn submit_until_pending(
    cluster: &TestCluster,
    blocks: Vec<proto::Block>,
    pending_count: u64,
) {
    let is_accepted = async || {
        let diagnostics = get_diagnostics(&cluster.query).await;
        diagnostics.sum_values("pending_blocks") == pending_count
    };
    tokio::select! {
        result = submit_blocks(&cluster.admin, blocks) => panic!("{result:?}"),
        () = wait_until("the last block is pending", is_accepted) => {}
    }
}
