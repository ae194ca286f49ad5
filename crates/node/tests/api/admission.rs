//! Blocks whose content is missing or invalid, and the blocks that follow or rival them.

use futures::stream;
use kiroa_api::{
    decode_status,
    proto::{self, shard_client::ShardClient},
};
use kiroa_client::{ClientError, SubmitOptions};
use kiroa_config::{ClientRole, Tuning};
use kiroa_node::NodeOptions;
use kiroa_protocol::api::{ApiError, BatchReference, BlockContent, ManifestRun};
use kiroa_types::{
    Block, BlockContext, Hash, Run, RunDescriptor, StateVersion, encode_batch,
    limits::MAX_BLOCK_BYTES,
};
use tonic::Status;

use crate::{
    cluster::{
        SHARD, TestCluster, connect_coordinator, encode_block, get_diagnostics, submit_blocks,
    },
    retry::{CallError, expect_refusal, retry_call, wait_until},
};

async fn start_cluster() -> TestCluster {
    let mut tuning = Tuning::default();
    (tuning.apply_assignment("coordinator.request_timeout=1s")).unwrap();
    TestCluster::start_with(NodeOptions::default(), 1, tuning).await
}

fn create_context(height: u64) -> BlockContext {
    BlockContext {
        height,
        fee_recipient: [0; 32],
    }
}

/// Returns a block of `transaction_count` transactions. Another `name` gives a rival.
fn create_block(height: u64, name: u8, transaction_count: usize) -> Block {
    let batch = encode_batch(&vec![[name, height as u8]; transaction_count]);
    Block::from_batches(create_context(height), &[batch]).unwrap()
}

fn encode_whole(block: &Block) -> proto::Block {
    BlockContent::Full(block.clone()).into()
}

/// Describes `block` as one run for each transaction, without uploading any.
fn encode_manifest(block: &Block) -> proto::Block {
    let runs = block.cut_runs_at(1..block.transaction_count());
    let runs = (runs.iter()).map(|run| ManifestRun::describe(run, Some(0)).unwrap());
    let (context, runs) = (*block.context(), runs.collect());
    BlockContent::Manifest { context, runs }.into()
}

/// Refers to the batches of `block` on `shard`, without preloading any.
fn encode_references(block: &Block, shard: u16) -> proto::Block {
    let describe_batch = |batch| {
        let descriptor = Run::from_batch(batch).unwrap().describe().unwrap();
        BatchReference {
            digest: descriptor.digest(),
            transaction_count: descriptor.transaction_count(),
            shard,
        }
    };
    let (context, batches) = (*block.context(), block.iter_batches().map(describe_batch));
    let batches = batches.collect();
    BlockContent::Preloaded { context, batches }.into()
}

async fn upload_run(cluster: &TestCluster, height: u64, run: &Run) {
    let mut shard = ShardClient::new(cluster.admin.get_channel(SHARD).unwrap());
    let request = proto::UploadRunRequest {
        height,
        batch_bytes: run.batch_bytes,
        batch_offset: run.batch_offset,
        content: run.bytes.clone(),
        ..Default::default()
    };
    (retry_call(async || shard.upload_run(request.clone()).await).await).unwrap();
}

fn create_request(block: proto::Block) -> proto::SubmitRequest {
    proto::SubmitRequest {
        block: Some(block),
        ..Default::default()
    }
}

/// Sends `block` on a new stream. Returns the error that ends it.
async fn submit_once(cluster: &TestCluster, block: &proto::Block) -> Result<(), Status> {
    send_requests(cluster, vec![create_request(block.clone())]).await
}

async fn send_requests(
    cluster: &TestCluster,
    requests: Vec<proto::SubmitRequest>,
) -> Result<(), Status> {
    let mut coordinator = connect_coordinator(&cluster.admin);
    let mut results = (coordinator.submit_blocks(stream::iter(requests)).await?).into_inner();
    while results.message().await?.is_some() {}
    Ok(())
}

async fn speculate_once(
    cluster: &TestCluster,
    block: &proto::Block,
    parent_lineage: Option<Hash>,
) -> Result<(), Status> {
    let request = proto::SpeculateRequest {
        block: Some(block.clone()),
        parent_lineage: parent_lineage.map(|lineage| lineage.0.to_vec().into()),
    };
    let mut coordinator = connect_coordinator(&cluster.admin);
    coordinator.speculate(request).await.map(drop)
}

/// Repeats `call` until it fails with `RunUnavailable` for `expected_height`.
async fn wait_for_missing_run(expected_height: u64, call: impl AsyncFn() -> Result<(), Status>) {
    wait_until("a run is reported as missing", async || {
        let error = decode_status(&call().await.unwrap_err());
        matches!(error, Some(ApiError::RunUnavailable { height, .. }) if height == expected_height)
    })
    .await
}

async fn get_refusal(cluster: &TestCluster, block: proto::Block) -> ApiError {
    let (_, error) = submit_blocks(&cluster.admin, vec![block]).await;
    decode_status(&error.expect("the block committed")).unwrap()
}

async fn commit_block(cluster: &TestCluster, block: proto::Block) {
    let (heights, error) = submit_blocks(&cluster.admin, vec![block]).await;
    assert_eq!(heights.len(), 1, "{error:?}");
}

async fn get_epoch(cluster: &TestCluster) -> u64 {
    let get_status = async || {
        let mut coordinator = connect_coordinator(&cluster.admin);
        coordinator.get_status(proto::GetStatusRequest {}).await
    };
    retry_call(get_status).await.unwrap().into_inner().epoch
}

#[tokio::test]
async fn p3_rival_replaces_a_manifest_without_runs_only_in_a_new_epoch() {
    let cluster = start_cluster().await;
    let manifest = encode_manifest(&create_block(1, 1, 2));
    let rival = encode_whole(&create_block(1, 2, 2));
    wait_for_missing_run(1, async || submit_once(&cluster, &manifest).await).await;
    let epoch = get_epoch(&cluster).await;
    commit_block(&cluster, rival).await;
    assert!(get_epoch(&cluster).await > epoch);
}

#[tokio::test]
async fn proposal_replaces_no_final_manifest() {
    let cluster = start_cluster().await;
    let manifest = encode_manifest(&create_block(1, 1, 2));
    let rival = encode_whole(&create_block(1, 2, 2));
    wait_for_missing_run(1, async || submit_once(&cluster, &manifest).await).await;
    let error = expect_refusal(async || speculate_once(&cluster, &rival, None).await).await;
    assert!(error.message().contains("conflicting block"), "{error}");
}

#[tokio::test]
async fn no_rival_replaces_a_final_block_that_lacks_a_preloaded_batch() {
    let cluster = start_cluster().await;
    let block = create_block(1, 1, 2);
    let error = get_refusal(&cluster, encode_references(&block, 0)).await;
    assert!(
        matches!(error, ApiError::BatchUnavailable { .. }),
        "{error}"
    );
    // The child's error arrives after the request timeout, and names its ancestor.
    let genesis = cluster.cluster.config.base.version;
    let parent = genesis.derive_child(&create_block(1, 1, 2).compute_hash());
    let child = proto::SubmitRequest {
        parent_lineage: Some(parent.lineage.0.to_vec().into()),
        ..create_request(encode_block(2, &[]))
    };
    let error = decode_status(&send_requests(&cluster, vec![child]).await.unwrap_err());
    assert!(
        error.as_ref().is_some_and(ApiError::is_retryable),
        "{error:?}"
    );
    let error = get_refusal(&cluster, encode_whole(&create_block(1, 2, 2))).await;
    assert!(
        matches!(error, ApiError::ConflictingBlock { .. }),
        "{error}"
    );
    commit_block(&cluster, encode_whole(&block)).await;
}

#[tokio::test]
async fn no_rival_replaces_a_preloaded_block_that_is_resubmitted_as_a_manifest() {
    let cluster = start_cluster().await;
    let block = create_block(1, 1, 2);
    let error = get_refusal(&cluster, encode_references(&block, 0)).await;
    assert!(
        matches!(error, ApiError::BatchUnavailable { .. }),
        "{error}"
    );
    let manifest = encode_manifest(&block);
    wait_for_missing_run(1, async || submit_once(&cluster, &manifest).await).await;
    let error = get_refusal(&cluster, encode_whole(&create_block(1, 2, 2))).await;
    assert!(
        matches!(error, ApiError::ConflictingBlock { .. }),
        "{error}"
    );
    commit_block(&cluster, encode_whole(&block)).await;
}

fn create_interleaved_request(block: &Block, parent: StateVersion) -> proto::SubmitRequest {
    proto::SubmitRequest {
        is_interleaved: true,
        parent_lineage: Some(parent.lineage.0.to_vec().into()),
        ..create_request(encode_whole(block))
    }
}

#[tokio::test]
async fn no_block_follows_a_refusal_on_its_stream_if_either_is_interleaved() {
    let cluster = start_cluster().await;
    let mut parent = cluster.cluster.config.base.version;
    for (height, flags) in (1..).zip([[true, true], [true, false], [false, true]]) {
        let block = create_block(height, 1, 1);
        commit_block(&cluster, encode_whole(&block)).await;
        // The second block names the committed one, so only its stream can keep it out.
        let parents = [parent, parent.derive_child(&block.compute_hash())];
        let requests = [0, 1].map(|index| proto::SubmitRequest {
            is_interleaved: flags[index],
            ..create_interleaved_request(&create_block(height + index as u64, 2, 1), parents[index])
        });
        let error = expect_refusal(async || send_requests(&cluster, requests.to_vec()).await).await;
        assert!(error.message().contains("conflicting block"), "{error}");
        parent = parents[1];
    }
    commit_block(&cluster, encode_whole(&create_block(4, 1, 1))).await;
}

/// Sends `request` on a stream of its own, until the answer is final.
async fn submit_alone(
    cluster: &TestCluster,
    request: proto::SubmitRequest,
) -> Result<(), ApiError> {
    let result = retry_call(async || send_requests(cluster, vec![request.clone()]).await).await;
    result.map_err(|status| decode_status(&status).unwrap())
}

async fn submit_interleaved(
    cluster: &TestCluster,
    block: &Block,
    parent: StateVersion,
) -> Result<(), ApiError> {
    submit_alone(cluster, create_interleaved_request(block, parent)).await
}

#[tokio::test]
async fn interleaved_rival_stops_its_own_child_and_no_other_block() {
    let cluster = start_cluster().await;
    let genesis = cluster.cluster.config.base.version;
    let [first, rival] = [1, 2].map(|name| create_block(1, name, 1));
    submit_interleaved(&cluster, &first, genesis).await.unwrap();
    let result = submit_interleaved(&cluster, &rival, genesis).await;
    assert!(
        matches!(result, Err(ApiError::ConflictingBlock { height: 1, .. })),
        "{result:?}"
    );
    let [parent, version] = [first, rival].map(|it| genesis.derive_child(&it.compute_hash()));
    let expected = ApiError::UnknownVersion {
        version,
        has_final_rival: true,
    };
    let result = submit_interleaved(&cluster, &create_block(2, 2, 1), version).await;
    assert_eq!(result, Err(expected));
    let result = submit_interleaved(&cluster, &create_block(2, 1, 1), parent).await;
    assert_eq!(result, Ok(()));
}

#[tokio::test]
async fn first_block_of_a_stream_is_refused_unless_it_names_its_parent() {
    let cluster = start_cluster().await;
    commit_block(&cluster, encode_whole(&create_block(1, 1, 1))).await;
    let submit = async |name, is_interleaved, acknowledged_height| {
        let request = proto::SubmitRequest {
            is_interleaved,
            acknowledged_height,
            ..create_request(encode_whole(&create_block(2, name, 1)))
        };
        submit_alone(&cluster, request).await
    };
    for (is_interleaved, acknowledged_height) in [(false, 0), (true, 0), (true, 1)] {
        let result = submit(2, is_interleaved, acknowledged_height).await;
        assert!(
            matches!(&result, Err(ApiError::InvalidRequest(it)) if it.contains("parent_lineage")),
            "{result:?}"
        );
    }
    assert_eq!(submit(1, false, 1).await, Ok(()));
}

#[tokio::test]
async fn submitter_refuses_an_interleaved_block_without_a_parent() {
    let cluster = start_cluster().await;
    commit_block(&cluster, encode_whole(&create_block(1, 1, 1))).await;
    let (blocks, mut commits) = cluster.admin.start_submitter(SubmitOptions {
        is_interleaved: true,
        ..SubmitOptions::default()
    });
    blocks.send(create_block(2, 2, 1).into()).await.unwrap();
    let result = commits.recv().await.unwrap();
    assert!(
        matches!(result, Err(ClientError::Api(ApiError::InvalidRequest(_)))),
        "{result:?}"
    );
    assert_eq!(cluster.get_committed_height().await, 1);
}

/// The two chains first differ at height 1, which the other chain's feeder never sends.
#[tokio::test]
async fn block_that_names_its_parent_follows_no_other_chain() {
    let cluster = start_cluster().await;
    let [mut parent, mut other_parent] = [1, 2].map(|name| {
        let genesis = cluster.admin.cluster().config.base.version;
        genesis.derive_child(&create_block(1, name, 1).compute_hash())
    });
    commit_block(&cluster, encode_whole(&create_block(1, 1, 1))).await;
    for block in [2, 3].map(|height| create_block(height, 1, 1)) {
        let rival = create_block(block.context().height, 2, 1);
        // The other chain's second submission finds its block committed on another parent.
        for other_block in [&rival, &block] {
            let result = submit_interleaved(&cluster, other_block, other_parent).await;
            assert!(
                matches!(
                    result,
                    Err(ApiError::UnknownVersion {
                        has_final_rival: true,
                        ..
                    })
                ),
                "{result:?}"
            );
            submit_interleaved(&cluster, &block, parent).await.unwrap();
        }
        [parent, other_parent] =
            [parent, other_parent].map(|version| version.derive_child(&block.compute_hash()));
    }
}

#[tokio::test]
async fn interleaved_block_above_lost_blocks_gets_behind_client() {
    let cluster = start_cluster().await;
    let request = proto::SubmitRequest {
        acknowledged_height: 4,
        ..create_interleaved_request(&create_block(6, 1, 1), StateVersion::default())
    };
    let error = expect_refusal(async || send_requests(&cluster, vec![request.clone()]).await).await;
    let expected = ApiError::BehindClient {
        committed_height: 0,
        acknowledged_height: 4,
    };
    assert_eq!(decode_status(&error), Some(expected));
    // The refused block lets no other skip the wait for its predecessor, which would end in a gap.
    let request = create_interleaved_request(&create_block(3, 1, 1), StateVersion::default());
    let error = send_requests(&cluster, vec![request]).await.unwrap_err();
    assert!(error.is_transient(), "{error}");
}

/// Returns references to two batches of one transaction, whose block has `byte_count` bytes.
async fn upload_large_block(cluster: &TestCluster, height: u64, byte_count: usize) -> proto::Block {
    let mut batches = Vec::new();
    for size in [1, byte_count - 69] {
        let run = Run::from_batch(encode_batch(&[vec![height as u8; size]]).into()).unwrap();
        upload_run(cluster, height, &run).await;
        batches.push(BatchReference {
            digest: run.describe().unwrap().digest(),
            transaction_count: 1,
            shard: 0,
        });
    }
    let context = create_context(height);
    BlockContent::Preloaded { context, batches }.into()
}

#[tokio::test]
async fn preloaded_block_above_the_limit_is_refused_and_frees_its_height() {
    let cluster = start_cluster().await;
    let oversized = upload_large_block(&cluster, 1, MAX_BLOCK_BYTES + 1).await;
    // A slow host can make the coordinator give up on the batch instead.
    wait_until("the block is refused as too large", async || {
        let error = get_refusal(&cluster, oversized.clone()).await;
        matches!(error, ApiError::InvalidRequest(_))
    })
    .await;
    commit_block(&cluster, encode_block(1, &[])).await;
    let largest = upload_large_block(&cluster, 2, MAX_BLOCK_BYTES).await;
    wait_until("the largest block commits", async || {
        let (_, error) = submit_blocks(&cluster.admin, vec![largest.clone()]).await;
        let error = error.as_ref().and_then(decode_status);
        assert!(!matches!(error, Some(ApiError::InvalidRequest(_))));
        error.is_none()
    })
    .await;
}

#[tokio::test]
async fn digest_of_a_partial_run_is_no_batch_digest() {
    let cluster = start_cluster().await;
    let run = create_block(1, 1, 2).cut_runs_at([1]).remove(1);
    upload_run(&cluster, 1, &run).await;
    let batches = vec![BatchReference {
        digest: run.describe().unwrap().digest(),
        transaction_count: 1,
        shard: 0,
    }];
    let context = create_context(1);
    let error = get_refusal(
        &cluster,
        BlockContent::Preloaded { context, batches }.into(),
    )
    .await;
    assert!(
        matches!(error, ApiError::BatchUnavailable { .. }),
        "{error}"
    );
}

#[tokio::test]
async fn wrong_transaction_count_in_a_resubmission_cannot_stop_a_block() {
    let cluster = start_cluster().await;
    let block = create_block(1, 1, 2);
    let digest = block.cut_runs_at([])[0].describe().unwrap().digest();
    let runs = vec![ManifestRun {
        descriptor: RunDescriptor::from_batch_digest(digest, 3).unwrap(),
        byte_count: 16,
        shard: Some(0),
    }];
    let context = *block.context();
    let wrong: proto::Block = BlockContent::Manifest { context, runs }.into();
    // Before shards have shown the runs, either count may be the true one.
    for content in [&encode_manifest(&block), &wrong] {
        wait_for_missing_run(1, async || speculate_once(&cluster, content, None).await).await;
    }
    let whole = encode_whole(&block);
    (retry_call(async || speculate_once(&cluster, &whole, None).await).await).unwrap();
    let error = get_refusal(&cluster, wrong).await;
    assert!(matches!(error, ApiError::InvalidRequest(_)), "{error}");
    commit_block(&cluster, whole).await;
}

#[tokio::test]
async fn preloaded_block_may_be_empty_or_name_an_unknown_shard() {
    let cluster = start_cluster().await;
    let empty = Block::from_batches(create_context(1), &[] as &[Vec<u8>]).unwrap();
    commit_block(&cluster, encode_references(&empty, 0)).await;
    commit_block(&cluster, encode_whole(&empty)).await;
    let block = create_block(2, 1, 1);
    let error = get_refusal(&cluster, encode_references(&block, 9)).await;
    assert!(
        matches!(error, ApiError::BatchUnavailable { .. }),
        "{error}"
    );
    commit_block(&cluster, encode_whole(&block)).await;
    commit_block(&cluster, encode_references(&block, 9)).await;
}

#[tokio::test]
async fn speculate_and_finalize_report_the_missing_content_of_an_ancestor() {
    let cluster = start_cluster().await;
    let (parent, child) = (create_block(1, 1, 2), create_block(2, 1, 2));
    let base_version = cluster.cluster.config.base.version;
    let parent_version = base_version.derive_child(&parent.compute_hash());
    let request = proto::FinalizeRequest {
        version: Some(parent_version.derive_child(&child.compute_hash()).into()),
        acknowledged_height: 0,
    };
    let speculate_child = async |parent: &proto::Block| {
        speculate_once(&cluster, parent, None).await.unwrap_err();
        speculate_once(
            &cluster,
            &encode_whole(&child),
            Some(parent_version.lineage),
        )
        .await
    };
    let manifest = encode_manifest(&parent);
    wait_for_missing_run(1, async || speculate_child(&manifest).await).await;
    cluster.admin.abandon_proposals(1).await.unwrap();
    let references = encode_references(&parent, 0);
    let error = expect_refusal(async || speculate_child(&references).await).await;
    assert!(error.message().contains("preloaded batch"), "{error}");
    let mut coordinator = connect_coordinator(&cluster.admin);
    let error = expect_refusal(async || coordinator.finalize(request.clone()).await).await;
    assert!(error.message().contains("preloaded batch"), "{error}");
    commit_block(&cluster, encode_whole(&parent)).await;
    (retry_call(async || coordinator.finalize(request.clone()).await).await).unwrap();
}

/// The descendants have 300 MiB, which is above the bound on submissions without a result.
#[tokio::test]
async fn proposals_that_wait_for_a_missing_run_delay_no_other_request() {
    const DESCENDANT_COUNT: u8 = 10;
    let mut tuning = Tuning::default();
    // No request ends by its timeout.
    (tuning.apply_assignment("coordinator.request_timeout=300s")).unwrap();
    let cluster = TestCluster::start_with(NodeOptions::default(), 1, tuning).await;
    let genesis = cluster
        .admin
        .wait_until_ready()
        .await
        .unwrap()
        .committed
        .version;
    let (ancestor, rival) = (create_block(1, 1, 2), create_block(1, 2, 2));
    let lineage = genesis.derive_child(&ancestor.compute_hash()).lineage;
    let transactions = vec![vec![0; 64 << 10]; 480];
    let mut proposals = vec![(encode_manifest(&ancestor), None)];
    proposals.extend((0..DESCENDANT_COUNT).map(|index| {
        (
            encode_block(2, &transactions[index.into()..]),
            Some(lineage.0.to_vec().into()),
        )
    }));
    let connection = cluster.open_connection(ClientRole::Admin).await;
    let mut calls = Vec::new();
    for (block, parent_lineage) in proposals {
        let (mut connection, block) = (connection.clone(), Some(block));
        let request = proto::SpeculateRequest {
            block,
            parent_lineage,
        };
        calls.push(tokio::spawn(
            async move { connection.speculate(request).await },
        ));
        // On a slow host an election may end the calls.
        wait_until("every open call has reached the pipeline", async || {
            let open_count = calls.iter().filter(|it| !it.is_finished()).count();
            let diagnostics = get_diagnostics(&cluster.query).await;
            diagnostics.sum_values("pending_blocks") == open_count as u64
        })
        .await;
    }
    commit_block(&cluster, encode_whole(&rival)).await;
    for call in calls {
        call.await.unwrap().unwrap_err();
    }
}
