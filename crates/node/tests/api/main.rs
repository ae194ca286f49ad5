//! The API of a cluster whose nodes run in this process.

mod admission;
mod cluster;
mod forwarding;
mod isolation;
mod large_blocks;
mod limits;
mod memory;
mod result_streams;
mod retry;

use futures::{StreamExt, stream};
use kiroa_api::proto::{
    self, admin_client::AdminClient, shard_client::ShardClient, state_client::StateClient,
};
use kiroa_config::{ClientRole, Cluster, Identity, Tuning};
use kiroa_node::NodeOptions;
use kiroa_types::{NodeId, limits::MAX_BLOCK_BYTES};
use tonic::Code;
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};
use tonic_reflection::pb::v1::{
    ServerReflectionRequest, server_reflection_client::ServerReflectionClient,
    server_reflection_request::MessageRequest,
};

use crate::{
    cluster::{
        COORDINATOR, SHARD, STATE, TestCluster, connect_coordinator, derive_key, encode_block,
        get_diagnostics, submit_blocks, wrap_bytes,
    },
    retry::{TIMEOUT, expect_refusal, retry_call, wait_until},
};

#[tokio::test]
async fn long_stream_commits_in_order_and_results_resume_p3() {
    let cluster = TestCluster::start(NodeOptions::default()).await;
    let mut results = Box::pin(cluster.query.stream_results(98));
    let blocks = (1..=100)
        .map(|height| encode_block(height, &[vec![7], vec![8]]))
        .collect();
    let ((heights, error), first) =
        tokio::join!(submit_blocks(&cluster.admin, blocks), results.next());
    assert_eq!(
        (heights, error.map(|error| error.to_string())),
        (Vec::from_iter(1..=100), None)
    );
    assert_eq!(first.unwrap().unwrap().header.version.height, 98);
    assert_eq!(
        results.next().await.unwrap().unwrap().header.version.height,
        99
    );
    let (_, records) = cluster
        .query
        .get_records(&[derive_key(&[7])], None)
        .await
        .unwrap();
    assert_eq!(records[0].value[..], 100_u64.to_le_bytes());
    assert_eq!(
        cluster
            .query
            .get_subtree_root(STATE, 50)
            .await
            .unwrap()
            .0
            .height,
        50
    );
}

#[tokio::test]
async fn invalid_block_ends_the_stream_after_the_earlier_results_p5() {
    let cluster = TestCluster::start(NodeOptions::default()).await;
    let cases = [
        (wrap_bytes(vec![0; 20]), "truncated"),
        (wrap_bytes(vec![0; MAX_BLOCK_BYTES + 1]), "above the limit"),
        (wrap_bytes(vec![0; 2 * MAX_BLOCK_BYTES]), "too large"),
        (proto::Block::default(), "not set"),
        (encode_block(9, &[]), "height gap"),
        (encode_block(1, &[vec![1]]), "conflicting block"),
    ];
    for (block, expected) in cases {
        let (heights, error) =
            submit_blocks(&cluster.admin, vec![encode_block(1, &[]), block]).await;
        let error = error.unwrap();
        assert!(
            error.message().contains(expected) && heights == [1],
            "{error} {heights:?}"
        );
    }
    let batch = proto::PreloadBatchRequest {
        batch: vec![1].into(),
        uncompressed_bytes: 0,
    };
    let mut shard = ShardClient::new(cluster.admin.get_channel(SHARD).unwrap());
    let error = expect_refusal(async || shard.preload_batch(batch.clone()).await).await;
    assert_eq!(error.code(), Code::InvalidArgument);
    let mut state = StateClient::new(cluster.admin.get_channel(STATE).unwrap());
    let request = proto::GetSnapshotPieceRequest::default;
    let error = expect_refusal(async || state.get_snapshot_piece(request()).await).await;
    assert_eq!(error.code(), Code::InvalidArgument);
    assert_eq!(cluster.get_committed_height().await, 1);
}

#[tokio::test]
async fn block_of_the_maximum_size_commits() {
    let cluster = TestCluster::start(NodeOptions::default()).await;
    let block = encode_block(1, &[vec![1; MAX_BLOCK_BYTES - 56]]);
    let (heights, error) = submit_blocks(&cluster.admin, vec![block]).await;
    assert_eq!(heights, [1], "{error:?}");
}

#[tokio::test]
async fn query_credentials_change_nothing() {
    let cluster = TestCluster::start(NodeOptions {
        is_fault_control_enabled: true,
        ..NodeOptions::default()
    })
    .await;
    let get_channel = |node| cluster.query.get_channel(node).unwrap();
    let mut coordinator = connect_coordinator(&cluster.query);
    let mut shard = ShardClient::new(get_channel(SHARD));
    let mut state = StateClient::new(get_channel(STATE));
    let mut admin = AdminClient::new(get_channel(SHARD));
    let errors = [
        submit_blocks(&cluster.query, vec![encode_block(1, &[])])
            .await
            .1
            .unwrap(),
        expect_refusal(async || {
            coordinator
                .speculate(proto::SpeculateRequest::default())
                .await
        })
        .await,
        expect_refusal(async || {
            coordinator
                .finalize(proto::FinalizeRequest::default())
                .await
        })
        .await,
        expect_refusal(async || coordinator.abandon(proto::AbandonRequest::default()).await).await,
        expect_refusal(async || {
            shard
                .preload_batch(proto::PreloadBatchRequest::default())
                .await
        })
        .await,
        expect_refusal(async || {
            state
                .get_snapshot_piece(proto::GetSnapshotPieceRequest::default())
                .await
        })
        .await,
        expect_refusal(async || admin.set_faults(proto::SetFaultsRequest::default()).await).await,
        expect_refusal(async || {
            coordinator
                .watch_placement(proto::WatchPlacementRequest::default())
                .await
        })
        .await,
        expect_refusal(async || {
            coordinator
                .forward_run(proto::ForwardRunRequest::default())
                .await
        })
        .await,
        expect_refusal(async || {
            coordinator
                .take_over(proto::TakeOverRequest::default())
                .await
        })
        .await,
        expect_refusal(async || shard.upload_run(proto::UploadRunRequest::default()).await).await,
        expect_refusal(async || state.recover(proto::RecoverRequest::default()).await).await,
    ];
    assert_eq!(
        errors.map(|error| error.code()),
        [Code::PermissionDenied; 12]
    );
    assert_eq!(cluster.get_committed_height().await, 0);
    cluster
        .block_peers(SHARD, &[COORDINATOR], &[])
        .await
        .unwrap();
    cluster
        .block_peers(SHARD, &[NodeId::Shard(9)], &[])
        .await
        .unwrap_err();
}

#[tokio::test]
async fn fault_control_is_off_by_default() {
    let cluster = TestCluster::start(NodeOptions::default()).await;
    let error = cluster
        .block_peers(SHARD, &[COORDINATOR], &[])
        .await
        .unwrap_err();
    assert!(
        error.to_string().contains("--enable-fault-control"),
        "{error}"
    );
}

#[tokio::test]
async fn metrics_need_a_client_certificate_of_the_cluster() {
    let cluster = TestCluster::start(NodeOptions::default()).await;
    submit_blocks(&cluster.admin, vec![encode_block(1, &[vec![1]])]).await;
    let query = Identity::Client(ClientRole::Query);
    for node in [COORDINATOR, SHARD, STATE] {
        let text = cluster.scrape_metrics(node, &cluster.cluster, query).await;
        assert!(
            text.contains("kiroa_link_messages_total")
                && text.contains("kiroa_queued_jobs{class=\"bulk\"}"),
            "{text}"
        );
        let series = text.lines().filter(|line| line.starts_with("kiroa_"));
        let names: Vec<_> = series
            .map(|line| line.rsplit_once(' ').unwrap().0)
            .collect();
        assert_eq!(
            names.len(),
            std::collections::BTreeSet::from_iter(&names).len(),
            "{text}"
        );
        assert_eq!(
            node == COORDINATOR,
            text.contains("kiroa_stage_seconds_count{stage=\"committed\"} 1")
        );
    }
    assert_eq!(
        cluster
            .scrape_metrics(COORDINATOR, &cluster.cluster, Identity::Node(SHARD))
            .await,
        ""
    );

    let foreign = TestCluster::start(NodeOptions::default()).await;
    let get_authority_path = |cluster: &Cluster| cluster.get_credentials_directory().join("ca.crt");
    std::fs::copy(
        get_authority_path(&cluster.cluster),
        get_authority_path(&foreign.cluster),
    )
    .unwrap();
    assert_eq!(
        cluster
            .scrape_metrics(COORDINATOR, &foreign.cluster, query)
            .await,
        ""
    );
}

#[tokio::test]
async fn health_reflection_and_diagnostics_answer_query_credentials() {
    let cluster = TestCluster::start(NodeOptions::default()).await;
    let channel = cluster.query.get_channel(COORDINATOR).unwrap();
    let request = HealthCheckRequest {
        service: "kiroa.v1.Coordinator".into(),
    };
    let wait_until_serving = async || {
        let mut health = HealthClient::new(channel.clone());
        let mut updates = health.watch(request.clone()).await?.into_inner();
        while updates.message().await?.unwrap().status() != ServingStatus::Serving {}
        Ok::<_, tonic::Status>(())
    };
    let result = tokio::time::timeout(TIMEOUT, retry_call(wait_until_serving)).await;
    result.unwrap().unwrap();

    let request = ServerReflectionRequest {
        host: String::new(),
        message_request: Some(MessageRequest::ListServices(String::new())),
    };
    let list_services = async || {
        let mut reflection = ServerReflectionClient::new(channel.clone());
        let responses = reflection
            .server_reflection_info(stream::iter([request.clone()]))
            .await?;
        responses.into_inner().message().await
    };
    let services = retry_call(list_services).await.unwrap();
    assert!(format!("{services:?}").contains("kiroa.v1.Coordinator"));

    submit_blocks(&cluster.admin, vec![encode_block(1, &[vec![1]])]).await;
    let diagnostics = get_diagnostics(&cluster.query).await;
    assert!(diagnostics.resident_bytes > 0 && diagnostics.cpu_time_us > 0);
    assert!(
        diagnostics
            .trace_events
            .iter()
            .any(|event| event.height == 1 && event.stage == "committed")
    );
}

/// A replica that copied a peer's state has only the latest receipts.
#[tokio::test]
async fn receipts_come_from_any_replica_that_retains_them() {
    let mut cluster = TestCluster::start_with(NodeOptions::default(), 3, Tuning::default()).await;
    let blocks = (1..=300).map(|height| encode_block(height, &[vec![1]]));
    assert_eq!(
        submit_blocks(&cluster.admin, blocks.collect())
            .await
            .0
            .len(),
        300
    );
    cluster.stop_node(STATE).await;
    std::fs::remove_dir_all(cluster.cluster.get_data_directory(STATE)).unwrap();
    cluster.start_node(STATE);
    wait_until("the replica has the state", async || {
        cluster.query.get_subtree_root(STATE, 300).await.is_ok()
    })
    .await;
    for height in 1..=300 {
        let result = cluster.query.get_result(height).await.unwrap();
        assert_eq!(result.receipts.as_deref(), Some(&[0][..]), "{height}");
    }
}
