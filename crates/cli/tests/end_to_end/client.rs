//! The client library against a running cluster.

use std::{
    pin::pin,
    process::Command,
    time::{Duration, Instant},
};

use futures::{
    StreamExt, TryStreamExt,
    future::{select_all, try_join_all},
    poll,
};
use kiroa_api::proto::{GetStatusRequest, SubmitRequest, coordinator_client::CoordinatorClient};
use kiroa_client::{
    ApiError, ChainSubmission, Client, ClientError, ClientOptions, Commit, Submission,
    SubmitOptions,
};
use kiroa_ledger::RecordId;
use kiroa_protocol::{api::BlockContent, get_epoch_owner};
use kiroa_types::{Block, BlockContext, Hash, NodeId, StateVersion, encode_batch};
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, copy, copy_bidirectional},
    net::{TcpListener, TcpStream},
    sync::watch,
    time::timeout,
};

use crate::{
    fixture::{Fixture, TIMEOUT, create_command, encode_block_file, run_successfully, wait_until},
    proxy::create_proxied_bundle,
    uploads::{create_listener, open_cut_off_client},
};

const CLUSTER: &str = "--shards 2 --partitions 2";

async fn commit_block(client: &Client, submission: Submission) -> Commit {
    let (blocks, mut commits) = client.start_submitter(SubmitOptions::default());
    blocks.send(submission).await.unwrap();
    commits.recv().await.unwrap().unwrap()
}

/// The only shard stays in use on a slow host. The simulator's `preloading` tests have several.
#[tokio::test]
async fn preloaded_block_commits_by_reference_and_after_its_shards_lose_the_batches() {
    let block_flags = "--transactions 400 --batches 3";
    let mut fixture =
        crate::uploads::start_cluster_with_blocks(4, block_flags, "--shards 1 --partitions 2");
    let cases = [(false, false), (false, true), (true, false), (true, true)];
    for (index, (is_direct_upload_enabled, are_batches_lost)) in cases.into_iter().enumerate() {
        let options = ClientOptions {
            preload_timeout: TIMEOUT,
            is_direct_upload_enabled,
            ..ClientOptions::default()
        };
        let client = Client::open(&fixture.cluster.directory, options).unwrap();
        let block = fixture.vector.blocks[index].clone();
        let submission = client.preload_block(block, &[0]).await;
        assert!(submission.references.is_some());
        if are_batches_lost {
            fixture.supervisor.restart_node(NodeId::Shard(0)).unwrap();
        }
        // A client with uploads supplies only the lost batches, and another sends the whole block.
        let commit = commit_block(&client, submission).await;
        assert_eq!(
            commit.is_preloaded,
            is_direct_upload_enabled || !are_batches_lost
        );
        fixture.assert_height(index + 1);
    }
}

#[tokio::test]
async fn references_to_other_content_are_refused_after_the_earlier_results() {
    let mut fixture = Fixture::start("tiny", CLUSTER);
    let options = ClientOptions {
        preload_timeout: TIMEOUT,
        ..ClientOptions::default()
    };
    let client = Client::open(&fixture.cluster.directory, options).unwrap();
    fixture.wait_until_healthy();
    let context = BlockContext {
        height: 2,
        fee_recipient: [0; 32],
    };
    let batches = [b"first", b"other"].map(|transaction| encode_batch(&[transaction]));
    let block = Block::from_batches(context, &batches).unwrap();
    let valid = client.preload_block(block, &[0]).await;
    let is_refused = |error| matches!(error, ClientError::Api(ApiError::InvalidRequest(_)));
    for indexes in [&[1, 0][..], &[0], &[], &[0, 1, 1]] {
        let references = valid.references.as_ref().unwrap();
        let invalid = Submission {
            block: valid.block.clone(),
            references: Some(indexes.iter().map(|&index| references[index]).collect()),
        };
        let (blocks, mut commits) = client.start_submitter(SubmitOptions::default());
        for submission in [fixture.vector.blocks[0].clone().into(), invalid.clone()] {
            blocks.send(submission).await.unwrap();
        }
        commits.recv().await.unwrap().unwrap();
        assert!(is_refused(commits.recv().await.unwrap().unwrap_err()));
        let speculation = client.speculate_block(invalid.clone(), None).await;
        assert!(is_refused(speculation.unwrap_err()));
        assert!(is_refused(client.commit_block(invalid).await.unwrap_err()));
    }
    let header = client.commit_block(valid.clone()).await.unwrap().header;
    assert_eq!(header.block_hash, valid.block.compute_hash());
}

/// Opens a client that reaches `coordinator` through a proxy that runs `forward_bytes`.
fn open_client_with_proxy<F: Future<Output = ()> + Send + 'static>(
    fixture: &Fixture,
    coordinator: NodeId,
    forward_bytes: impl Fn(TcpStream, TcpStream) -> F + Clone + Send + 'static,
) -> Client {
    let bundle = create_proxied_bundle(fixture, &[coordinator], forward_bytes);
    Client::open(bundle, ClientOptions::default()).unwrap()
}

/// Opens a client whose proxy forwards nothing on the connections that it accepted before the time
/// in the returned channel.
fn open_proxied_client(fixture: &Fixture) -> (Client, watch::Sender<Instant>) {
    let (pause_cutoff, cutoff_receiver) = watch::channel(Instant::now());
    let client = open_client_with_proxy(
        fixture,
        NodeId::Coordinator(0),
        move |mut inbound, mut outbound| {
            let (mut cutoff, accepted_at) = (cutoff_receiver.clone(), Instant::now());
            async move {
                let mut copy = pin!(copy_bidirectional(&mut inbound, &mut outbound));
                loop {
                    let is_forwarding = accepted_at >= *cutoff.borrow_and_update();
                    tokio::select! {
                        biased;
                        Ok(()) = cutoff.changed() => {}
                        _ = &mut copy, if is_forwarding => return,
                        else => return,
                    }
                }
            }
        },
    );
    (client, pause_cutoff)
}

#[tokio::test]
async fn block_commits_after_its_connection_has_stalled_at_a_proxy() {
    let fixture = Fixture::start("tiny", CLUSTER);
    let (client, pause_cutoff) = open_proxied_client(&fixture);
    commit_block(&client, fixture.vector.blocks[0].clone().into()).await;
    pause_cutoff.send_replace(Instant::now());
    commit_block(&client, fixture.vector.blocks[1].clone().into()).await;
}

#[tokio::test]
async fn late_ping_response_does_not_close_the_connection_of_a_block() {
    let mut fixture = Fixture::start("tiny", CLUSTER);
    fixture.wait_until_healthy();
    let (client, pause_cutoff) = open_proxied_client(&fixture);
    commit_block(&client, fixture.vector.blocks[0].clone().into()).await;
    // As behind a backlog on a slow link, TCP makes progress while no ping is answered.
    let initial_cutoff = pause_cutoff.send_replace(Instant::now() + TIMEOUT);
    let submission = commit_block(&client, fixture.vector.blocks[1].clone().into());
    let mut submission = pin!(submission);
    let result = timeout(Duration::from_secs(7), &mut submission).await;
    assert!(result.is_err());
    pause_cutoff.send_replace(initial_cutoff);
    assert_eq!(submission.await.send_count, 1);
}

#[tokio::test]
async fn late_ping_response_does_not_close_the_connection_of_a_proposal() {
    let mut fixture = Fixture::start("tiny", CLUSTER);
    fixture.wait_until_healthy();
    // Each connection pauses once, in the middle of the proposal, so a repeated call pauses too.
    let client = open_client_with_proxy(
        &fixture,
        NodeId::Coordinator(0),
        async |mut inbound, mut outbound| {
            let ((mut requests, mut client), (mut responses, mut node)) =
                (inbound.split(), outbound.split());
            let forward_requests = async {
                copy(&mut (&mut requests).take(32 << 10), &mut node).await?;
                tokio::time::sleep(Duration::from_secs(8)).await;
                copy(&mut requests, &mut node).await
            };
            tokio::select! {
                _ = forward_requests => {}
                _ = copy(&mut responses, &mut client) => {}
            }
        },
    );
    let context = BlockContext {
        height: 1,
        fee_recipient: [0; 32],
    };
    // A block of this size goes through the coordinator.
    let block = Block::from_batches(context, &[encode_batch(&[[0xff; 140]; 300])]).unwrap();
    let result = client.speculate_block(block.clone(), None).await.unwrap();
    assert_eq!(result.header.block_hash, block.compute_hash());
}

const CLUSTER_WITH_STANDBY: &str = "--shards 1 --partitions 1 --coordinators 2";

/// Commits block 1 with `client`, cuts coordinator 0 off from the other nodes, and then
/// commits block 2 under coordinator 1.
async fn start_and_depose_leader(fixture: &mut Fixture, client: &Client) {
    let nodes = fixture.list_nodes();
    let [leader, successor] = [0, 1].map(NodeId::Coordinator);
    for &node in nodes.iter().filter(|&&node| node != successor) {
        let result = (fixture.supervisor).start_node_with(node, &["--enable-fault-control"]);
        result.unwrap();
    }
    commit_block(client, fixture.vector.blocks[0].clone().into()).await;
    let isolate_leader = async {
        while client.block_peers(leader, &nodes, &nodes).await.is_err() {}
        loop {
            let status = client.wait_for_leader().await.unwrap();
            if status.replicas.iter().all(|it| it.standing.is_none()) {
                break;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TIMEOUT, isolate_leader).await.unwrap();
    fixture.supervisor.start_nodes([successor]).unwrap();
    let block = fixture.vector.blocks[1].clone();
    commit_block(&fixture.open_client(), block.into()).await;
}

#[tokio::test]
async fn submitter_leaves_a_deposed_leader_for_a_distant_successor() {
    let mut fixture = Fixture::create("tiny", CLUSTER_WITH_STANDBY);
    let client = open_client_with_proxy(
        &fixture,
        NodeId::Coordinator(1),
        async |mut inbound, mut outbound| {
            let ((mut requests, mut client), (mut responses, mut node)) =
                (inbound.split(), outbound.split());
            let forward_responses = async {
                let mut buffer = vec![0; 64 << 10];
                while let byte_count @ 1.. = responses.read(&mut buffer).await? {
                    tokio::time::sleep(Duration::from_millis(300)).await;
                    copy(&mut &buffer[..byte_count], &mut client).await?;
                }
                std::io::Result::Ok(())
            };
            tokio::select! {
                _ = copy(&mut requests, &mut node) => {}
                _ = forward_responses => {}
            }
        },
    );
    start_and_depose_leader(&mut fixture, &client).await;
    let commit = commit_block(&client, fixture.vector.blocks[2].clone().into()).await;
    assert_eq!(commit.result.header.version.height, 3);
}

#[tokio::test]
async fn status_comes_from_the_higher_of_two_active_epochs() {
    let mut fixture = Fixture::create("tiny", CLUSTER_WITH_STANDBY);
    let client = fixture.open_client();
    start_and_depose_leader(&mut fixture, &client).await;
    let status = client.wait_for_leader().await.unwrap();
    assert_eq!(get_epoch_owner(status.epoch), NodeId::Coordinator(1));
}

#[tokio::test]
async fn records_have_valid_inclusion_and_exclusion_proofs_at_a_retained_height() {
    let fixture = Fixture::start("tiny", CLUSTER);
    fixture.submit_prefix(3);
    let (client, keys) = (
        fixture.open_client(),
        [RecordId::Config.derive_key(), Hash([0xee; 32])],
    );
    for (requested_height, height) in [(None, 3), (Some(2), 2)] {
        let (header, records) = client.get_records(&keys, requested_height).await.unwrap();
        assert_eq!(
            json!(header.state_root),
            fixture.vector.expected[height]["state_root"]
        );
        assert_eq!((records[0].value.len(), records[1].value.len()), (12, 0));
    }
    let error = client.get_records(&keys, Some(4)).await.unwrap_err();
    assert!(
        matches!(
            error,
            ClientError::Api(ApiError::NotCommitted { height: 4, .. })
        ),
        "{error}"
    );
}

#[tokio::test]
async fn result_stream_continues_with_receipts_across_a_coordinator_restart() {
    let mut fixture = Fixture::start("tiny", CLUSTER);
    fixture.submit_prefix(2);
    let mut stream = Box::pin(fixture.open_client().stream_results(1));
    let mut results: Vec<_> = stream.by_ref().take(2).try_collect().await.unwrap();
    fixture
        .supervisor
        .restart_node(NodeId::Coordinator(0))
        .unwrap();
    fixture.submit_prefix(4);
    results.extend(stream.take(2).try_collect::<Vec<_>>().await.unwrap());
    for (result, expected) in results.iter().zip(&fixture.vector.expected[1..]) {
        assert_eq!(json!(result.header.state_root), expected["state_root"]);
        assert_eq!(json!(result.receipts.as_deref()), expected["statuses"]);
    }
}

#[tokio::test]
async fn no_block_commits_after_a_refusal_on_its_stream() {
    let fixture = Fixture::start("tiny", CLUSTER);
    fixture.submit_prefix(3);
    let channel = fixture.open_client().get_channel(NodeId::Coordinator(0));
    let mut coordinator = CoordinatorClient::new(channel.unwrap());
    for conflict_index in 0..3 {
        let mut blocks = fixture.vector.blocks.clone();
        let context = BlockContext {
            fee_recipient: [7; 32],
            ..*blocks[conflict_index].context()
        };
        let batches: Vec<_> = blocks[conflict_index].iter_batches().collect();
        blocks[conflict_index] = Block::from_batches(context, &batches).unwrap();
        let requests = blocks.into_iter().map(|block| SubmitRequest {
            is_interleaved: false,
            parent_lineage: None,
            block: Some(BlockContent::Full(block).into()),
            acknowledged_height: 0,
        });
        let response = coordinator.submit_blocks(futures::stream::iter(requests));
        let results: Vec<_> = response.await.unwrap().into_inner().collect().await;
        let error = results[conflict_index].as_ref().unwrap_err();
        assert!(error.message().contains("conflicting block"), "{error}");
    }
    // Height 4 is still free only if no stream got its own block 4 accepted.
    let context = BlockContext {
        height: 4,
        fee_recipient: [7; 32],
    };
    let block = Block::from_batches(context, &[] as &[&[u8]]).unwrap();
    let commit = commit_block(&fixture.open_client(), block.into()).await;
    assert_eq!(commit.result.header.version.height, 4);
}

#[tokio::test]
async fn result_stream_that_is_not_polled_blocks_no_other_call() {
    let fixture = Fixture::start("tiny", CLUSTER);
    let client = fixture.open_client();
    let mut results = pin!(client.stream_results(1));
    assert!(poll!(results.next()).is_pending());
    let result = client.commit_block(fixture.vector.blocks[0].clone()).await;
    assert_eq!(result.unwrap(), results.next().await.unwrap().unwrap());
}

/// No request ends by the coordinator's timeout, after which a client polls every coordinator.
const NO_REQUEST_TIMEOUT: &str = "--shards 1 --partitions 1 --set coordinator.request_timeout=10m";

#[tokio::test]
async fn waiting_result_streams_block_no_other_call() {
    let fixture = Fixture::start("tiny", NO_REQUEST_TIMEOUT);
    let client = fixture.open_client();
    client.wait_until_ready().await.unwrap();
    let calls = select_all((0..300).map(|_| Box::pin(client.wait_for_result(1))));
    let speculate = async {
        // Each call lets the waiting ones open more streams.
        for _ in 0..20 {
            client.wait_until_ready().await.unwrap();
        }
        client
            .speculate_block(fixture.vector.blocks[0].clone(), None)
            .await
    };
    tokio::select! {
        biased;
        (result, ..) = calls => panic!("a waiting call ended first: {result:?}"),
        result = speculate => drop(result.unwrap()),
    }
}

/// Waits for more failed polls than can be left over from an earlier call.
async fn wait_for_polls(standby: &TcpListener) {
    for _ in 0..10 {
        timeout(TIMEOUT, standby.accept()).await.unwrap().unwrap();
    }
}

/// Asserts that `client` polls `standby` while a call waits for `height`.
async fn assert_standby_is_polled(client: &Client, standby: &TcpListener, height: u64) {
    tokio::select! {
        result = client.wait_for_result(height) => panic!("no poll before {result:?}"),
        () = wait_for_polls(standby) => {}
    }
}

#[tokio::test]
async fn idle_submitter_lets_other_calls_poll_the_standby() {
    let mut fixture = Fixture::create("tiny", &format!("{NO_REQUEST_TIMEOUT} --coordinators 2"));
    let nodes = fixture.list_nodes().into_iter();
    let nodes = nodes.filter(|&node| node != NodeId::Coordinator(1));
    fixture.supervisor.start_nodes(nodes).unwrap();
    // Only the client has this address, so no node connects to it.
    let listeners = [create_listener(NodeId::Coordinator(1))];
    let client = open_cut_off_client(&fixture, &listeners);
    client.wait_until_ready().await.unwrap();
    let [(_, standby)] = listeners;
    standby.set_nonblocking(true).unwrap();
    let standby = TcpListener::from_std(standby).unwrap();
    // The block waits for its predecessor, so the submitter polls for a successor.
    let (blocks, mut commits) = client.start_chain_submitter(SubmitOptions {
        is_interleaved: true,
        ..SubmitOptions::default()
    });
    let genesis = fixture.cluster.config.base.version;
    let parent = genesis.derive_child(&fixture.vector.blocks[0].compute_hash());
    let submission = ChainSubmission {
        submission: fixture.vector.blocks[1].clone().into(),
        parent_lineage: Some(parent.lineage),
    };
    blocks.send(submission).await.unwrap();
    tokio::select! {
        result = commits.recv() => panic!("no poll before {result:?}"),
        () = wait_for_polls(&standby) => {}
    }
    commit_block(
        &fixture.open_client(),
        fixture.vector.blocks[0].clone().into(),
    )
    .await;
    commits.recv().await.unwrap().unwrap();
    assert_standby_is_polled(&client, &standby, 3).await;
}

/// Returns a block that no vector has.
fn create_rival(height: u64) -> Block {
    let context = BlockContext {
        height,
        fee_recipient: [7; 32],
    };
    Block::from_batches(context, &[encode_batch(&[[1]])]).unwrap()
}

/// Submits the rival that follows `parent`, on an interleaved stream of its own.
async fn submit_interleaved_rival(client: Client, parent: StateVersion) -> Result<(), ClientError> {
    let request = SubmitRequest {
        block: Some(BlockContent::Full(create_rival(parent.height + 1)).into()),
        is_interleaved: true,
        parent_lineage: Some(parent.lineage.0.to_vec().into()),
        ..Default::default()
    };
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let leader = get_epoch_owner(client.wait_for_leader().await?.epoch);
        let mut coordinator = CoordinatorClient::new(client.get_channel(leader)?);
        let requests = futures::stream::iter([request.clone()]);
        let result = match coordinator.submit_blocks(requests).await {
            Ok(response) => response.into_inner().message().await,
            Err(status) => Err(status),
        };
        let Err(status) = result else { return Ok(()) };
        let error = ClientError::from_status(leader, &status);
        let is_gap = matches!(error, ClientError::Api(ApiError::HeightGap { .. }));
        if !(is_gap || error.is_retryable()) || Instant::now() >= deadline {
            return Err(error);
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[track_caller]
fn assert_conflict(result: Result<impl std::fmt::Debug, ClientError>) {
    let error = result.unwrap_err();
    assert!(
        matches!(error, ClientError::Api(ApiError::ConflictingBlock { .. })),
        "{error}"
    );
}

/// The rival's chain forks at `height`, or at the committed height if that is lower.
pub(crate) async fn assert_interleaved_rival_is_refused(client: Client, height: u64) {
    let committed = client.get_committed_header().await.unwrap().version;
    let ancestor = client.get_result((height - 1).min(committed.height - 1));
    let ancestor = ancestor.await.unwrap().header.version;
    let parent = (ancestor.height + 1..height).fold(ancestor, |parent, height| {
        parent.derive_child(&create_rival(height).compute_hash())
    });
    let result = submit_interleaved_rival(client, parent).await;
    match height <= committed.height {
        true => assert_conflict(result),
        false => assert_final_rival(result.unwrap_err()),
    }
}

/// Both rivals become due at once if two blocks commit within one poll, so the test has many rounds.
#[tokio::test]
async fn interleaved_block_does_not_follow_a_rival_of_its_waiting_parent() {
    let fixture = Fixture::start("tiny", "--shards 1 --partitions 1");
    let [client, feeder] = [(); 2].map(|()| fixture.open_client());
    feeder.wait_until_ready().await.unwrap();
    let (mut committed_height, mut refusal_count) = (0, 0);
    while refusal_count < 10 {
        assert!(committed_height < 200, "only {refusal_count} rivals lost");
        let (blocks, mut commits) = client.start_submitter(SubmitOptions::default());
        let own_blocks = [1, 2].map(|offset| {
            let context = BlockContext {
                height: committed_height + offset,
                fee_recipient: [0; 32],
            };
            Block::from_batches(context, &[] as &[&[u8]]).unwrap()
        });
        let committed = feeder.get_committed_header().await.unwrap().version;
        let mut parent = committed.derive_child(&own_blocks[0].compute_hash());
        let mut rivals = Vec::new();
        for _ in 0..2 {
            rivals.push(tokio::spawn(submit_interleaved_rival(
                feeder.clone(),
                parent,
            )));
            parent = parent.derive_child(&create_rival(parent.height + 1).compute_hash());
            tokio::time::sleep(Duration::from_millis(700 + committed_height)).await;
        }
        for block in own_blocks {
            blocks.send(block.into()).await.unwrap();
        }
        commits.recv().await.unwrap().unwrap();
        // The first rival wins if the client's first block commits before its second one arrives.
        let result = commits.recv().await.unwrap();
        let mut rival_results = try_join_all(rivals).await.unwrap();
        if result.is_ok() {
            assert_conflict(rival_results.remove(0));
            assert_final_rival(rival_results.remove(0).unwrap_err());
            (committed_height, refusal_count) = (committed_height + 2, refusal_count + 1);
        } else {
            assert_conflict(result);
            assert!(rival_results.iter().all(Result::is_ok), "{rival_results:?}");
            committed_height += 3;
        }
    }
}

/// A copy of the unused cluster commits a rival of height 1, so `acknowledged_height` passes.
#[tokio::test]
async fn next_block_does_not_follow_a_rival_of_the_clients_last_commit() {
    let mut fixture = Fixture::create("tiny", "--shards 1 --partitions 1");
    let directory = fixture.cluster.directory.clone();
    let copy = fixture.directory.path().join("copy");
    run_successfully(Command::new("cp").arg("-a").args([&directory, &copy]));
    fixture.start_all_nodes();
    let [first, second] = [0, 1].map(|index| fixture.vector.blocks[index].clone());
    let [submitter, finalizer, other] = [(); 3].map(|()| fixture.open_client());
    let header = submitter.commit_block(first.clone()).await.unwrap().header;
    finalizer.finalize_version(header.version).await.unwrap();
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::rename(&copy, &directory).unwrap();
    fixture.start_all_nodes();
    let rival = Block::from_batches(*first.context(), &[encode_batch(&[[1]])]).unwrap();
    other.commit_block(rival.clone()).await.unwrap();
    for client in [&submitter, &finalizer] {
        let error = client.commit_block(second.clone()).await.unwrap_err();
        let expected = ApiError::UnknownVersion {
            version: header.version,
            has_final_rival: true,
        };
        assert!(
            matches!(&error, ClientError::Api(it) if *it == expected),
            "{error}"
        );
    }
    submitter.commit_block(rival).await.unwrap();
    submitter.commit_block(second).await.unwrap();
}

#[tokio::test]
async fn client_polls_a_standby_that_was_added_after_its_start() {
    let mut fixture = Fixture::create("tiny", NO_REQUEST_TIMEOUT);
    // Only the client reads this copy, so no node connects to the added address.
    let directory = fixture.directory.path().join("copy");
    run_successfully(
        Command::new("cp")
            .arg("-a")
            .args([&fixture.cluster.directory, &directory]),
    );
    fixture.start_all_nodes();
    let client = Client::open(&directory, ClientOptions::default()).unwrap();
    client.wait_until_ready().await.unwrap();
    let arguments = ["add", "coordinator", "--host", "127.0.0.1"];
    run_successfully(
        create_command("cluster --dir")
            .arg(&directory)
            .args(arguments),
    );
    while client.get_config().list_coordinators().len() == 1 {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let address = client.get_config().nodes[&NodeId::Coordinator(1)].to_string();
    assert_standby_is_polled(&client, &TcpListener::bind(address).await.unwrap(), 1).await;
}

/// Starts a cluster, and keeps a copy of its unused data for [`commit_other_chain`].
fn start_replaceable_cluster() -> Fixture {
    let mut fixture = Fixture::create("tiny", "--shards 1 --partitions 1");
    let mut copy = Command::new("cp");
    copy.current_dir(&fixture.cluster.directory);
    run_successfully(copy.args(["-a", "data", "unused"]));
    fixture.start_all_nodes();
    fixture
}

/// Loses every block, and commits a chain of three that has a rival at height 1.
async fn commit_other_chain(fixture: &mut Fixture) {
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    let directory = fixture.cluster.directory.join("data");
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::rename(directory.with_file_name("unused"), directory).unwrap();
    fixture.start_all_nodes();
    let (client, blocks) = (fixture.open_client(), &fixture.vector.blocks);
    let rival = Block::from_batches(*blocks[0].context(), &[encode_batch(&[[1]])]).unwrap();
    for block in [&rival, &blocks[1], &blocks[2]] {
        client.commit_block(block.clone()).await.unwrap();
    }
}

#[track_caller]
fn assert_final_rival(error: ClientError) {
    assert!(
        matches!(error, ClientError::Api(ApiError::UnknownVersion { has_final_rival, .. }) if has_final_rival),
        "{error}"
    );
}

/// The coordinator has only the last 256 results, and asks a replica for each earlier one.
#[tokio::test(flavor = "multi_thread")]
async fn result_stream_with_a_backlog_requests_later_heights_before_it_is_polled() {
    const BLOCK_COUNT: u64 = 400;
    let fixture = Fixture::start("tiny", "--shards 1 --partitions 1");
    let blocks = Vec::from_iter((1..=BLOCK_COUNT).map(|height| {
        let context = BlockContext {
            height,
            fee_recipient: [0; 32],
        };
        Block::from_batches(context, &[] as &[Vec<u8>]).unwrap()
    }));
    let file = encode_block_file(&blocks);
    run_successfully(&mut fixture.create_submit(&file));
    let client = fixture.open_client();
    let mut results = pin!(client.stream_results(1));
    for block in &blocks {
        let header = results.next().await.unwrap().unwrap().header;
        assert_eq!(header.block_hash, block.compute_hash());
        if header.version.height == 50 {
            let is_ahead = || client.get_acknowledged_height() > 60;
            tokio::task::block_in_place(|| wait_until("later results arrive", is_ahead));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn result_stream_does_not_continue_on_another_chain() {
    let mut fixture = start_replaceable_cluster();
    fixture.submit_prefix(1);
    let mut results = std::pin::pin!(fixture.open_client().stream_results(1));
    results.next().await.unwrap().unwrap();
    commit_other_chain(&mut fixture).await;
    for _ in 0..2 {
        assert_final_rival(results.next().await.unwrap().unwrap_err());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn resubmission_of_an_older_block_keeps_the_parent_of_the_next_one() {
    let mut fixture = start_replaceable_cluster();
    let (client, blocks) = (fixture.open_client(), fixture.vector.blocks.clone());
    for index in [0, 1, 0] {
        client.commit_block(blocks[index].clone()).await.unwrap();
    }
    commit_other_chain(&mut fixture).await;
    assert_final_rival(client.commit_block(blocks[2].clone()).await.unwrap_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn resubmission_of_a_block_that_a_rival_chain_shares_keeps_the_parent_of_the_next_one() {
    let mut fixture = start_replaceable_cluster();
    let (client, blocks) = (fixture.open_client(), fixture.vector.blocks.clone());
    for block in &blocks[..2] {
        client.commit_block(block.clone()).await.unwrap();
    }
    commit_other_chain(&mut fixture).await;
    let (sender, mut commits) = client.start_submitter(SubmitOptions::default());
    for block in &blocks[1..3] {
        sender.send(block.clone().into()).await.unwrap();
    }
    commits.recv().await.unwrap().unwrap();
    assert_final_rival(commits.recv().await.unwrap().unwrap_err());
    assert_final_rival(client.commit_block(blocks[2].clone()).await.unwrap_err());
}

#[tokio::test]
async fn call_does_not_get_the_connection_error_of_a_cancelled_call() {
    let fixture = Fixture::start("tiny", CLUSTER);
    let (sender, mut held_sockets) = tokio::sync::mpsc::channel(1);
    let client = open_client_with_proxy(
        &fixture,
        NodeId::Coordinator(0),
        move |inbound, mut outbound| {
            let forwarded_socket = sender.try_send(inbound).err().map(|it| it.into_inner());
            async move {
                if let Some(mut inbound) = forwarded_socket {
                    copy_bidirectional(&mut inbound, &mut outbound).await.ok();
                }
            }
        },
    );
    let mut coordinator =
        CoordinatorClient::new(client.get_channel(NodeId::Coordinator(0)).unwrap());
    let socket = tokio::select! {
        socket = held_sockets.recv() => socket,
        result = coordinator.get_status(GetStatusRequest {}) => panic!("{result:?}"),
    };
    drop((socket, held_sockets));
    tokio::time::sleep(Duration::from_secs(2)).await;
    coordinator.get_status(GetStatusRequest {}).await.unwrap();
}
