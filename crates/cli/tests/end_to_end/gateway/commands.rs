//! The commands around a devnet: what they show, and what they need from their host.

use std::fs;

use kiroa_config::Cluster;
use kiroa_types::Hash;
use rustix::process::Signal;

use super::network::{Devnet, Wallets, compute_id, send_signal};
use crate::fixture::{
    Process, assert_refused, create_command, parse_lines, run_successfully, wait_until,
};

fn run_tool(devnet: &Devnet, arguments: &str) -> String {
    String::from_utf8(run_successfully(&mut devnet.create_tool(arguments))).unwrap()
}

#[test]
fn submit_commits_a_file_whose_nonces_descend() {
    let (devnet, wallets) = (Devnet::start(""), Wallets::new(2));
    let payments = Vec::from_iter((0..200).rev().map(|it| wallets.sign_payment(0, 1, it, 1)));
    let lines = Vec::from_iter(payments.iter().map(hex::encode));
    fs::write(devnet.directory.path().join("payments"), lines.join("\n")).unwrap();
    let arguments = format!(
        "transaction submit payments --gateway http://{}",
        devnet.address
    );
    let reports = parse_lines(run_tool(&devnet, &arguments).as_bytes());
    let ids = Vec::from_iter(reports.iter().map(|it| it["id"].as_str().unwrap()));
    let expected = Vec::from_iter(payments.iter().map(|it| compute_id(it).to_string()));
    assert_eq!(ids, expected);
}

#[tokio::test]
async fn submit_refuses_a_file_that_repeats_a_transaction() {
    let (devnet, wallets) = (Devnet::start(""), Wallets::new(2));
    let lines = [0, 1, 0].map(|nonce| hex::encode(wallets.sign_payment(0, 1, nonce, 5)));
    fs::write(devnet.directory.path().join("payments"), lines.join("\n")).unwrap();
    let arguments = format!(
        "transaction submit payments --gateway http://{}",
        devnet.address
    );
    let cause = "transactions 1 and 3 have the same id";
    assert_refused(&mut devnet.create_tool(&arguments), cause);
    // The command has not used nonce 0.
    let report = devnet.commit_one(&wallets.sign_payment(0, 1, 0, 6)).await;
    assert_eq!(report.status, Some(0));
}

#[test]
fn version_shows_the_latest_rules() {
    let output = String::from_utf8(run_successfully(&mut create_command("--version"))).unwrap();
    assert!(output.lines().any(|it| it == "rules 2"), "{output}");
}

#[tokio::test]
async fn get_shows_the_issuer_of_asset_0_as_the_authority_from_rules_2_on() {
    let devnet = Devnet::start("--rules 1,2@3");
    wait_until("rules 2 begin", || devnet.read_blocks().len() > 3);
    let get_record = |devnet: &Devnet| {
        let output = run_tool(devnet, "get --dir network --json authority");
        parse_lines(output.as_bytes()).remove(0)["record"].take()
    };
    assert_eq!(get_record(&devnet)["authority"], Hash::ZERO.to_string());
    assert_eq!(get_record(&Devnet::start("")), serde_json::json!({}));
}

/// Runs the sequencer and the gateway with a copy of the directory that lacks the schedule, and
/// without any CA certificate.
#[tokio::test]
async fn stale_bundle_on_a_host_without_ca_certificates_follows_the_rules_of_the_cluster() {
    let mut devnet = Devnet::start("--rules 1,2@2");
    devnet.stop();
    let root = devnet.directory.path();
    let mut copy = std::process::Command::new("cp");
    run_successfully(copy.args(["-r", "network", "stale"]).current_dir(root));
    let config = fs::read_to_string(devnet.get_path("cluster.toml")).unwrap();
    let stale_config = config.replace("rules = \"1,2@2\"", "");
    assert_ne!(stale_config, config);
    fs::write(root.join("stale/cluster.toml"), stale_config).unwrap();
    fs::create_dir(root.join("certificates")).unwrap();
    let spawn_tool = |arguments: &str| {
        let mut command = devnet.create_tool(arguments);
        command.env("SSL_CERT_FILE", "/dev/null");
        Process(command.env("SSL_CERT_DIR", "certificates").spawn().unwrap())
    };
    let address = &devnet.address;
    let _processes = [
        spawn_tool("up --dir network --log-dir network/logs"),
        spawn_tool("sequencer --dir stale"),
        spawn_tool(&format!("gateway --dir stale --listen {address}")),
    ];
    let (wallets, mut height) = (Wallets::new(2), 0);
    for nonce in 0..2 {
        let report = devnet
            .commit_one(&wallets.sign_payment(0, 1, nonce, 5))
            .await;
        height = report.height.unwrap();
    }
    assert_eq!(devnet.client.get_status().await.unwrap().rules_version, 2);
    assert!(devnet.client.get_block(height).await.unwrap().timestamp_ms > 0);
    let mut lookup = spawn_tool(&format!(
        "transaction get {} --gateway http://{address}",
        Hash::ZERO
    ));
    assert!(lookup.0.wait().unwrap().success());
}

#[tokio::test]
async fn added_node_leaves_the_mempool_its_port() {
    let devnet = Devnet::start("");
    let get_highest_port = || {
        let nodes = Cluster::open(devnet.get_path("")).unwrap().config.nodes;
        nodes.values().map(|it| it.port).max().unwrap()
    };
    let mempool_port = get_highest_port() + 1;
    let addition = "cluster --dir network add shard --host 127.0.0.1";
    let mut command = devnet.create_tool(&format!("{addition} --port {mempool_port}"));
    assert_refused(&mut command, "which is the mempool's");
    run_tool(&devnet, "credentials --dir network add reader --role query");
    run_tool(&devnet, addition);
    let bundle = Cluster::open(devnet.get_path("bundles/clients/reader")).unwrap();
    assert_eq!(bundle.find_mempool_port(), Some(mempool_port));
    assert_eq!(get_highest_port(), mempool_port + 1);
    run_tool(&devnet, "cluster --dir network wait");
    let pid = devnet.find_process("gateway");
    send_signal(&pid, Signal::KILL);
    wait_until("the gateway is restarted", || {
        devnet.find_process("gateway") != pid
    });
    let report = devnet
        .commit_one(&Wallets::new(2).sign_payment(0, 1, 0, 5))
        .await;
    assert_eq!(report.status, Some(0));
}
