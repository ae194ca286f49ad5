//! The procedures for credentials in docs/operations.md, under load.

use std::{fs, path::Path, process::Command};

use kiroa_client::{Client, ClientOptions};
use kiroa_types::NodeId;

use super::deployment::Deployment;
use crate::fixture::{assert_refused, create_command, run_successfully, wait_until};

fn create_status(directory: &Path) -> Command {
    let mut command = create_command("status --dir");
    command.arg(directory);
    command
}

#[track_caller]
fn assert_accepted(directory: &Path) {
    run_successfully(create_status(directory).args(["--wait", "120s"]));
}

#[test]
fn revoked_client_is_cut_off_alone_and_an_old_file_does_not_restore_it() {
    let mut deployment = Deployment::start();
    deployment.run_command("credentials add indexer");
    deployment.run_command("credentials add explorer");
    let [indexer, explorer] =
        ["clients/indexer", "clients/explorer"].map(|bundle| deployment.copy_bundle(bundle));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = Client::open(&indexer, ClientOptions::default()).unwrap();
    runtime.block_on(client.get_result(1)).unwrap();
    let bundle = format!("hosts/{}", deployment.format_host(1));
    let old_bundle = deployment.copy_bundle(&bundle);

    deployment.run_command("credentials revoke indexer");
    deployment.publish_revision();
    let expected = "generation 0 of the credentials of indexer is revoked";
    let error = runtime.block_on(client.get_result(1)).unwrap_err();
    assert!(error.to_string().contains(expected), "{error}");
    assert_accepted(&explorer);
    let list = deployment.run_command("credentials list");
    let is_revoked = |line: &str| line.starts_with("indexer") && line.ends_with("none");
    assert!(list.lines().any(is_revoked), "{list}");

    let source = deployment.fixture.cluster.directory.join("bundles");
    let target = source.join(bundle).join("cluster.toml");
    fs::copy(old_bundle.join("cluster.toml"), target).unwrap();
    deployment.distribute_bundles(|_| true);
    wait_until("the old file is reported", || {
        (deployment.fixture).read_metric(NodeId::Coordinator(0), "config_reload_failure") == Some(1)
    });
    assert_refused(&mut create_status(&indexer), expected);

    deployment.run_command("credentials rotate indexer");
    deployment.publish_revision();
    assert_accepted(&deployment.copy_bundle("clients/indexer"));
    assert_refused(&mut create_status(&indexer), expected);
    deployment.verify_results();
}

#[test]
fn all_credentials_and_the_authority_are_replaced_without_a_restart() {
    let mut deployment = Deployment::start();
    let incarnations = deployment.list_incarnations();
    let leaked = deployment.copy_bundle("client");
    deployment.run_command("credentials rotate admin shard-0");
    deployment.publish_revision();
    assert_accepted(&leaked);
    deployment.run_command("credentials revoke --previous admin shard-0");
    deployment.publish_revision();
    assert_refused(
        &mut create_status(&leaked),
        "credentials of admin is revoked",
    );

    // The holder of a leaked authority can issue any generation.
    let leaked = deployment.fixture.directory.path().join("leaked");
    fs::create_dir(&leaked).unwrap();
    let files =
        ["cluster.toml", "credentials"].map(|it| deployment.fixture.cluster.directory.join(it));
    run_successfully(Command::new("cp").arg("-a").args(files).arg(&leaked));
    run_successfully(
        create_command("credentials --dir")
            .arg(&leaked)
            .args(["add", "other"]),
    );
    let leaked_client = leaked.join("bundles/clients/other");
    assert_accepted(&leaked_client);

    deployment.run_command("credentials rotate ca");
    deployment.publish_revision();
    let mut early = deployment
        .fixture
        .create_command("credentials revoke --previous ca");
    assert_refused(&mut early, "is from an earlier authority");
    for step in ["rotate --all", "revoke --previous ca"] {
        deployment.run_command(&format!("credentials {step}"));
        deployment.publish_revision();
    }
    let authority = deployment
        .fixture
        .cluster
        .get_credentials_directory()
        .join("ca.crt");
    fs::copy(authority, leaked_client.join("credentials/ca.crt")).unwrap();
    assert_refused(&mut create_status(&leaked_client), "call to coordinator-");
    assert_eq!(deployment.list_incarnations(), incarnations);
    deployment.verify_results();
}

#[test]
fn blocks_commit_while_a_revocation_of_all_previous_keys_reaches_one_host_at_a_time() {
    let mut deployment = Deployment::start();
    deployment.run_command("credentials rotate --all");
    deployment.publish_revision();
    deployment.run_command("credentials revoke --previous --all");
    for index in [3, 2, 1] {
        let host = deployment.format_host(index);
        deployment.distribute_bundles(|bundle| bundle.ends_with(&host));
        for node in deployment.fixture.cluster.config.list_host_nodes(&host) {
            wait_until("the node has the revocation", || {
                deployment.fixture.read_metric(node, "config_revision") == Some(2)
            });
        }
        deployment.wait_for_commits();
    }
    deployment.publish_revision();
    deployment.verify_results();
}
