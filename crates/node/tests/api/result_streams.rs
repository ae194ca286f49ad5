//! The rate of result streams, with latency between the nodes.

use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt};
use kiroa_api::proto;
use kiroa_config::ClientRole;
use kiroa_node::NodeOptions;

use crate::{
    cluster::{TestCluster, encode_block, submit_blocks},
    retry::{retry_call, wait_until},
};

const ROUND_TRIP: Duration = Duration::from_millis(400);
const BLOCK_COUNT: usize = 10;

/// A slow host only lengthens `read_results`, so a single short run bounds its number of rounds.
async fn assert_shared_confirmation(read_results: impl AsyncFn() -> usize) {
    wait_until(
        "a stream takes less than a round trip per result",
        async || {
            let start = Instant::now();
            assert_eq!(read_results().await, BLOCK_COUNT);
            let duration = start.elapsed();
            assert!(
                duration >= ROUND_TRIP,
                "no confirmation fits in {duration:?}"
            );
            duration < ROUND_TRIP * BLOCK_COUNT as u32
        },
    )
    .await;
}

#[tokio::test]
async fn results_of_a_stream_share_a_heartbeat_round() {
    let mut options = NodeOptions::default();
    options.faults.latency = ROUND_TRIP / 2;
    let cluster = TestCluster::start(options).await;
    let blocks = (1..=BLOCK_COUNT as u64).map(|height| encode_block(height, &[]));
    let (heights, error) = submit_blocks(&cluster.admin, blocks.collect()).await;
    assert_eq!(heights.len(), BLOCK_COUNT, "{error:?}");
    let coordinator = cluster.open_connection(ClientRole::Query).await;
    let read_server_stream = async || {
        let request = proto::StreamResultsRequest { start_height: 1 };
        let results = coordinator
            .clone()
            .stream_results(request)
            .await?
            .into_inner();
        results.take(BLOCK_COUNT).try_collect::<Vec<_>>().await
    };
    let read_client_stream = async || {
        let results = cluster.query.stream_results(1);
        results.take(BLOCK_COUNT).try_collect::<Vec<_>>().await
    };
    assert_shared_confirmation(async || retry_call(&read_server_stream).await.unwrap().len()).await;
    assert_shared_confirmation(async || retry_call(&read_client_stream).await.unwrap().len()).await;
}
