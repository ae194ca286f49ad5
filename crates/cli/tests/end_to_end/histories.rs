//! The client library across a recovery and a restore, each of which starts another history.

use std::{fmt::Debug, path::Path};

use futures::StreamExt;
use kiroa_client::{CheckOptions, Client, ClientError, ClientOptions};
use kiroa_types::{HistoryId, NodeId};

use crate::{
    fixture::{Fixture, Vector, run_successfully},
    snapshot::ExportedFile,
    uploads::create_cut_off_bundle,
};

const LAYOUT: &str = "--shards 1 --partitions 1 --set storage.is_feed_enabled=true";

fn resume_client(directory: &Path, history_id: HistoryId) -> Result<Client, ClientError> {
    let options = ClientOptions {
        history_id: Some(history_id),
        ..ClientOptions::default()
    };
    Client::open(directory, options)
}

#[track_caller]
fn assert_other_history(result: Result<impl Debug, ClientError>) {
    let error = result.unwrap_err();
    assert!(error.is_other_history() && !error.is_retryable(), "{error}");
    assert!(error.to_string().contains("open a new client"), "{error}");
}

/// Lets `state-0-0` continue alone in a new history, up to height 4.
fn recover_with_one_replica(fixture: &mut Fixture) {
    let name_replica = |replica| NodeId::State {
        partition: 0,
        replica,
    };
    let lost_nodes = [1, 2].map(name_replica);
    fixture.supervisor.kill_nodes(lost_nodes).unwrap();
    run_successfully(&mut fixture.create_command("recover --yes --accept-data-loss"));
    fixture.submit_prefix(4);
}

/// Both histories have equal blocks, so no lineage shows the recovery.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_call_of_a_running_client_fails_after_a_recovery() {
    let mut fixture = Fixture::start("dense", &format!("{LAYOUT} --replicas 3"));
    fixture.submit_prefix(3);
    // Only the first client's directory gets the new history, so the nodes must refuse the second.
    let directories = [
        fixture.cluster.directory.clone(),
        create_cut_off_bundle(&fixture, &[]),
    ];
    let clients = directories.map(|path| {
        let options = ClientOptions {
            timeout: std::time::Duration::from_secs(10),
            ..ClientOptions::default()
        };
        Client::open(path, options).unwrap()
    });
    let mut streams = Vec::new();
    for client in &clients {
        let mut feed = Box::pin(client.stream_changes(3));
        let mut results = Box::pin(client.stream_results(3));
        feed.next().await.unwrap().unwrap();
        results.next().await.unwrap().unwrap();
        streams.push((feed, results));
    }
    recover_with_one_replica(&mut fixture);

    let block = &fixture.vector.blocks[4];
    for (client, (mut feed, mut results)) in clients.iter().zip(streams) {
        assert_other_history(feed.next().await.unwrap());
        assert_other_history(results.next().await.unwrap());
        assert_other_history(client.commit_block(block.clone()).await);
        assert_other_history(client.get_result(1).await);
        assert_other_history(client.get_committed_header().await);
        assert_other_history(
            client
                .check_transactions(&[[0]], CheckOptions::default())
                .await,
        );
    }
    fixture.assert_height(4);

    let directory = &fixture.cluster.directory;
    assert_other_history(resume_client(directory, clients[0].history_id()).map(drop));
    let resumed = resume_client(directory, fixture.open_client().history_id()).unwrap();
    let changes = Box::pin(resumed.stream_changes(4)).next().await.unwrap();
    assert_eq!(
        changes.unwrap().header,
        resumed.get_committed_header().await.unwrap()
    );
}

#[tokio::test]
async fn feed_cursor_does_not_resume_on_a_restored_cluster() {
    let original = Fixture::start("dense", LAYOUT);
    original.submit_prefix(2);
    let exported = ExportedFile::export_from(&original);
    let history_id = original.open_client().history_id();
    let mut history_ids = vec![history_id];
    // Two restores of one snapshot can continue with different blocks.
    for _ in 0..2 {
        let import = exported.create_command("import");
        let restored = Fixture::create_with_command(Vector::load("dense"), import, LAYOUT);
        for &history_id in &history_ids {
            assert_other_history(resume_client(&restored.cluster.directory, history_id).map(drop));
        }
        history_ids.push(restored.open_client().history_id());
    }
    resume_client(&original.cluster.directory, history_id).unwrap();
}

/// The nodes of the abandoned cluster still run, and accept the credentials that the client has loaded.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn running_client_fails_once_its_directory_has_the_bundle_of_a_restored_cluster() {
    let original = Fixture::start("dense", LAYOUT);
    original.submit_prefix(2);
    let bundle = create_cut_off_bundle(&original, &[]);
    let client = Client::open(&bundle, ClientOptions::default()).unwrap();
    let mut feed = Box::pin(client.stream_changes(2));
    feed.next().await.unwrap().unwrap();
    let exported = ExportedFile::export_from(&original);
    let import = exported.create_command("import");
    let restored = Fixture::create_with_command(Vector::load("dense"), import, LAYOUT);
    std::fs::write(
        bundle.join("cluster.toml"),
        restored.cluster.config.to_toml(),
    )
    .unwrap();
    let wait_for_failure = async { while client.get_result(1).await.is_ok() {} };
    let result = tokio::time::timeout(crate::fixture::TIMEOUT, wait_for_failure).await;
    result.expect("the client still uses the abandoned cluster");
    assert_other_history(client.commit_block(original.vector.blocks[2].clone()).await);
    original.submit_prefix(3);
    assert_other_history(feed.next().await.unwrap());
}
