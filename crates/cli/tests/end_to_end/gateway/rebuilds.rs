//! Networks that are rebuilt from their block file, or restored from a backup.

use std::{
    fs,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use kiroa_config::{Cluster, PortReservation};
use kiroa_gateway::{TransactionReport, TransactionState};
use kiroa_ledger::TransactionBody;
use kiroa_types::{Block, BlockContext, encode_batch};
use rustix::process::Signal;
use tokio::task::block_in_place;

use super::network::{BALANCE, Devnet, Wallets, compute_id, create_genesis, send_signal};
use crate::fixture::{
    POLL_INTERVAL, Process, THREAD_FLAGS, TIMEOUT, assert_refused, encode_block_file,
    run_successfully,
};

/// Removes everything from the directory of the stopped `devnet`, except `kept_names`.
fn remove_files_except(devnet: &Devnet, kept_names: &[&str]) {
    for entry in fs::read_dir(devnet.get_path("")).unwrap() {
        let path = entry.unwrap().path();
        if !kept_names.iter().any(|it| path.ends_with(it)) {
            let result = fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path));
            result.unwrap();
        }
    }
}

async fn assert_reports(devnet: &Devnet, payments: &[Vec<u8>], expected: &[TransactionReport]) {
    for (payment, report) in payments.iter().zip(expected) {
        assert_eq!(report.status, Some(0), "{report:?}");
        assert_eq!(&devnet.commit_one(payment).await, report);
    }
}

#[tokio::test]
async fn rebuilt_network_keeps_its_rules_schedule_or_asks_for_it() {
    let (mut devnet, wallets) = (Devnet::start("--rules 1,2@2"), Wallets::new(2));
    let in_lane = wallets.sign_with(0, 1, 0, 7, |body| TransactionBody { lane: 1, ..body });
    let payments = [wallets.sign_payment(0, 1, 0, 5), in_lane];
    let mut reports = Vec::new();
    for payment in &payments {
        reports.push(devnet.commit_one(payment).await);
    }
    devnet.stop();
    let flags = devnet.flags.clone();
    devnet.flags = flags.replace("--rules 1,2@2", "");
    remove_files_except(&devnet, &["blocks.bin", "blocks.bin.checksums"]);
    devnet.restart();
    assert_reports(&devnet, &payments, &reports).await;
    devnet.stop();
    remove_files_except(&devnet, &["blocks.bin"]);
    assert_refused(&mut devnet.create_command(), "such as --rules 1,2@2");
    devnet.flags = flags;
    devnet.restart();
    assert_reports(&devnet, &payments, &reports).await;
}

#[tokio::test]
async fn rebuild_refuses_a_damaged_signature_and_keeps_the_file() {
    let mut devnet = Devnet::start("");
    let payments = [0, 1].map(|nonce| Wallets::new(2).sign_payment(0, 1, nonce, 5));
    for payment in &payments {
        assert_eq!(devnet.commit_one(payment).await.status, Some(0));
    }
    devnet.stop();
    remove_files_except(&devnet, &["blocks.bin"]);
    let (path, length) = (devnet.get_path("blocks.bin"), payments[0].len());
    let mut bytes = fs::read(&path).unwrap();
    let offset = bytes.windows(length).position(|it| it == payments[0]);
    bytes[offset.unwrap() + length - 20] ^= 1;
    fs::write(&path, &bytes).unwrap();
    assert_refused(
        &mut devnet.create_command(),
        "blocks.bin: its block of height",
    );
    assert_eq!(fs::read(&path).unwrap(), bytes);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_answers_nothing_until_a_rebuild_has_every_block() {
    const BLOCK_COUNT: u64 = 200;
    let (mut devnet, wallets) = (Devnet::start(""), Wallets::new(2));
    devnet.stop();
    remove_files_except(&devnet, &[]);
    let create_block = |height| {
        let context = BlockContext {
            height,
            fee_recipient: [0; 32],
        };
        let batch =
            (height == BLOCK_COUNT).then(|| encode_batch(&[wallets.sign_payment(0, 1, 0, 5)]));
        Block::from_batches(context, batch.as_slice()).unwrap()
    };
    let blocks = Vec::from_iter((1..=BLOCK_COUNT).map(create_block));
    fs::write(devnet.get_path("blocks.bin"), encode_block_file(&blocks)).unwrap();
    let (client, address) = (devnet.client.clone(), *wallets.get_address(1));
    let first_answer = tokio::spawn(async move {
        loop {
            match client.get_account(&address, None).await {
                Err(error) if error.is_retryable() => tokio::time::sleep(POLL_INTERVAL).await,
                result => return result.unwrap(),
            }
        }
    });
    block_in_place(|| devnet.restart());
    assert_eq!(first_answer.await.unwrap().balances[0].amount, BALANCE + 5);
}

/// Follows docs/gateway.md, "After a restore", for the stopped `devnet` and the files `kept_names`.
fn restore_network(devnet: &Devnet, kept_names: &[&str]) {
    let root = devnet.directory.path();
    let nodes = Cluster::open(devnet.get_path("")).unwrap().config.nodes;
    let base_port = nodes.values().map(|it| it.port).min().unwrap();
    if root.join("old").exists() {
        fs::remove_dir_all(root.join("old")).unwrap();
    }
    fs::rename(root.join("network"), root.join("old")).unwrap();
    run_successfully(&mut devnet.create_tool(&format!(
        "restore --from backup --dir network --shards 2 --partitions 2 --base-port {base_port} {THREAD_FLAGS}"
    )));
    for name in kept_names {
        fs::rename(root.join("old").join(name), devnet.get_path(name)).unwrap();
    }
}

#[tokio::test]
async fn restore_brings_back_the_state_the_blocks_and_the_index() {
    let (mut devnet, wallets) = (Devnet::start("--rules 1,2@2"), Wallets::new(2));
    let payments = Vec::from_iter((0..4).map(|nonce| wallets.sign_payment(0, 1, nonce, 5)));
    let mut reports = vec![devnet.commit_one(&payments[0]).await];
    devnet.stop();
    let earlier_index = devnet.directory.path().join("earlier-index");
    fs::rename(devnet.get_path("gateway"), &earlier_index).unwrap();
    devnet.restart();
    reports.push(devnet.commit_one(&payments[1]).await);
    for arguments in [
        "credentials --dir network add backup --role backup",
        "cluster --dir network wait",
        "backup --dir network/bundles/clients/backup --to backup --once",
    ] {
        run_successfully(&mut devnet.create_tool(arguments));
    }
    // Only the block file has this payment.
    reports.push(devnet.commit_one(&payments[2]).await);
    let proof = devnet.client.get_proof(&reports[0].id).await.unwrap().proof;
    let cases: [(&[&str], bool); 3] = [
        (&["blocks.bin", "blocks.bin.checksums", "gateway"], false),
        (&["blocks.bin", "blocks.bin.checksums"], true),
        (&["blocks.bin"], false),
    ];
    for (kept_names, has_earlier_index) in cases {
        devnet.stop();
        restore_network(&devnet, kept_names);
        if has_earlier_index {
            fs::rename(&earlier_index, devnet.get_path("gateway")).unwrap();
        }
        let (path, mut foreign) = (
            devnet.directory.path().join("genesis.json"),
            create_genesis(),
        );
        foreign["min_fee"] = 2.into();
        fs::write(&path, foreign.to_string()).unwrap();
        assert_refused(
            &mut devnet.create_command(),
            "do not give the lineage of the restored",
        );
        fs::write(&path, create_genesis().to_string()).unwrap();
        devnet.restart();
        assert_reports(&devnet, &payments, &reports).await;
        let restored_proof = devnet.client.get_proof(&reports[0].id).await.unwrap();
        assert_eq!(restored_proof.proof, proof);
    }
    assert_eq!(devnet.commit_one(&payments[3]).await.status, Some(0));
    let mut history = devnet.read_history(wallets.get_address(1), 10).await;
    history.reverse();
    assert_eq!(history, payments);
    devnet.stop();
    restore_network(&devnet, &[]);
    assert_refused(&mut devnet.create_command(), "blocks.bin");
    assert!(!devnet.get_path("blocks.bin").exists());
}

fn back_up_network(devnet: &Devnet) {
    run_successfully(&mut devnet.create_tool("backup --dir network --to backup --once"));
}

#[tokio::test]
async fn restored_devnet_stores_no_genesis_that_it_cannot_check() {
    let (mut devnet, payment) = (Devnet::start(""), Wallets::new(2).sign_payment(0, 1, 0, 5));
    let report = devnet.commit_one(&payment).await;
    back_up_network(&devnet);
    devnet.stop();
    restore_network(&devnet, &[]);
    fs::write(devnet.get_path("blocks.bin"), b"").unwrap();
    let (root, mut foreign) = (devnet.directory.path(), create_genesis());
    foreign["min_fee"] = 2.into();
    for genesis in [foreign, create_genesis()] {
        fs::write(root.join("genesis.json"), genesis.to_string()).unwrap();
        assert_refused(
            &mut devnet.create_command(),
            "blocks.bin lacks an intact block",
        );
        assert!(!devnet.get_path("genesis.json").exists());
    }
    fs::rename(root.join("old/blocks.bin"), devnet.get_path("blocks.bin")).unwrap();
    devnet.restart();
    assert_reports(&devnet, &[payment], &[report]).await;
}

/// Halts the stopped `devnet` at `height` from its next start on, or ends the halt.
fn set_halt_height(devnet: &Devnet, height: Option<u64>) {
    let path = devnet.get_path("cluster.toml");
    let text = fs::read_to_string(&path).unwrap();
    let text = text
        .split("\n[tuning.coordinator]\nhalt_height")
        .next()
        .unwrap();
    let tuning = height.map(|it| format!("\n[tuning.coordinator]\nhalt_height = {it}\n"));
    fs::write(&path, text.to_owned() + &tuning.unwrap_or_default()).unwrap();
}

#[tokio::test]
async fn halted_devnet_serves_and_continues_when_its_coordinator_restarts_without_the_halt() {
    let (mut devnet, wallets) = (Devnet::start(""), Wallets::new(2));
    let payments = [0, 1].map(|nonce| wallets.sign_payment(0, 1, nonce, 5));
    let report = devnet.commit_one(&payments[0]).await;
    devnet.stop();
    set_halt_height(&devnet, Some(devnet.log_block(&[]) - 1));
    devnet.restart();
    assert_eq!(devnet.look_up(&payments[0]).await, report);
    assert_eq!(
        devnet.submit_one(&payments[1]).await.state,
        TransactionState::Pending
    );
    let sequencer_id = devnet.find_process("sequencer");
    set_halt_height(&devnet, None);
    send_signal(&devnet.find_process("coordinator-0"), Signal::KILL);
    assert_eq!(devnet.commit_one(&payments[1]).await.status, Some(0));
    assert_eq!(devnet.find_process("sequencer"), sequencer_id);
}

/// The checksums were copied before the last block, which may have committed since.
#[tokio::test]
async fn new_or_restored_cluster_refuses_a_last_block_with_a_zeroed_sector() {
    let (mut devnet, wallets) = (Devnet::start(""), Wallets::new(2));
    devnet.commit_one(&wallets.sign_payment(0, 1, 0, 5)).await;
    devnet.stop();
    // The halt keeps the backup at the block that is the last one now.
    let (path, mut blocks) = (devnet.get_path("blocks.bin"), devnet.read_blocks());
    let parent_height = blocks.len() as u64;
    set_halt_height(&devnet, Some(parent_height));
    devnet.restart();
    back_up_network(&devnet);
    devnet.stop();
    let checksum_path = devnet.get_path("blocks.bin.checksums");
    let mut checksums = fs::read(&checksum_path).unwrap();
    checksums.truncate(64 + 128 * blocks.len());
    let payments = Vec::from_iter((1..41).map(|nonce| wallets.sign_payment(0, 1, nonce, 5)));
    let context = BlockContext {
        height: parent_height + 1,
        fee_recipient: [0; 32],
    };
    blocks.push(Block::from_batches(context, &[encode_batch(&payments)]).unwrap());
    let mut bytes = encode_block_file(&blocks);
    let offset = (bytes.len() / 512 - 4) * 512;
    bytes[offset..offset + 512].fill(0);
    restore_network(&devnet, &[]);
    for _cluster in ["restored at the parent", "new"] {
        fs::write(&path, &bytes).unwrap();
        fs::write(&checksum_path, &checksums).unwrap();
        let expected = format!("blocks.bin: its block of height {}", context.height);
        assert_refused(&mut devnet.create_command(), &expected);
        assert_eq!(fs::read(&path).unwrap(), bytes);
        remove_files_except(&devnet, &[]);
    }
}

#[tokio::test]
async fn network_starts_with_a_damaged_length_in_its_last_payment_with_or_without_checksums() {
    let (mut devnet, wallets) = (Devnet::start(""), Wallets::new(2));
    let payments = [0, 1, 2].map(|nonce| wallets.sign_payment(0, 1, nonce, 5));
    let path = devnet.get_path("blocks.bin");
    // The length of the batch, and that of the transaction.
    for (nonce, distance) in [(0, 12), (1, 4)] {
        let height = devnet.commit_one(&payments[nonce]).await.height;
        let deadline = Instant::now() + TIMEOUT;
        while devnet.client.get_status().await.map(|it| it.height).ok() <= height {
            assert!(Instant::now() < deadline, "no later block is indexed");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        devnet.stop();
        let mut bytes = fs::read(&path).unwrap();
        let offset = bytes
            .windows(payments[nonce].len())
            .position(|it| it == payments[nonce]);
        bytes[offset.unwrap() - distance] ^= 1;
        fs::write(&path, bytes).unwrap();
        if nonce == 1 {
            fs::remove_file(devnet.get_path("blocks.bin.checksums")).unwrap();
        }
        devnet.restart();
    }
    assert_eq!(devnet.commit_one(&payments[2]).await.status, Some(0));
}

/// The sequencer refuses the file, and its cluster stays at the genesis.
#[tokio::test]
async fn gateway_of_a_rebuild_does_not_serve_the_genesis_if_block_1_is_damaged() {
    let (mut devnet, wallets) = (Devnet::start(""), Wallets::new(2));
    devnet.commit_one(&wallets.sign_payment(0, 1, 0, 5)).await;
    devnet.stop();
    remove_files_except(&devnet, &["blocks.bin", "blocks.bin.checksums"]);
    let mut bytes = fs::read(devnet.get_path("blocks.bin")).unwrap();
    // The highest byte of the batch count.
    bytes[51] ^= 1;
    fs::write(devnet.get_path("blocks.bin"), bytes).unwrap();
    let mut command = devnet.create_command();
    let refusal = tokio::task::spawn_blocking(move || assert_refused(&mut command, "blocks.bin"));
    while !refusal.is_finished() {
        let account = devnet
            .client
            .get_account(wallets.get_address(1), None)
            .await;
        assert!(account.is_err(), "{account:?}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    refusal.await.unwrap();
}

#[tokio::test]
async fn each_damaged_file_of_the_sequencer_gives_the_same_answers_or_is_named() {
    let (mut devnet, wallets) = (Devnet::start(""), Wallets::new(2));
    let (mut payments, mut reports) = (Vec::new(), Vec::new());
    let faults: [fn(&mut Vec<u8>); 2] = [
        |bytes| bytes.fill(0),
        |bytes| bytes.truncate(bytes.len() / 2),
    ];
    for name in ["blocks.bin", "blocks.bin.checksums", "mempool.port"] {
        for damage in faults {
            payments.push(wallets.sign_payment(0, 1, payments.len() as u64, 5));
            reports.push(devnet.commit_one(payments.last().unwrap()).await);
            devnet.stop();
            let (path, intact) = (
                devnet.get_path(name),
                fs::read(devnet.get_path(name)).unwrap(),
            );
            let mut bytes = intact.clone();
            damage(&mut bytes);
            fs::write(&path, &bytes).unwrap();
            if name == "blocks.bin" {
                assert_refused(&mut devnet.create_command(), "network/blocks.bin");
                assert_eq!(fs::read(&path).unwrap(), bytes);
                fs::write(&path, intact).unwrap();
            }
            devnet.restart();
            assert_reports(&devnet, &payments, &reports).await;
        }
    }
}

#[tokio::test]
async fn sequencer_commits_a_logged_block_at_its_start() {
    let (mut devnet, wallets) = (Devnet::start(""), Wallets::new(2));
    let [first, second] = [0, 1].map(|nonce| wallets.sign_payment(0, 1, nonce, 5));
    devnet.stop();
    let height = devnet.log_block(&[&second, &first, &first]);
    devnet.restart();
    let report = devnet.look_up(&first).await;
    let actual = (report.height, report.index, report.status);
    assert_eq!(actual, (Some(height), Some(1), Some(0)));
    assert_eq!(devnet.commit_one(&second).await.status, Some(0));
}

#[tokio::test]
async fn network_without_checksums_starts_with_a_damaged_committed_block() {
    let (mut devnet, wallets) = (Devnet::start(""), Wallets::new(2));
    let payments = [0, 1, 2].map(|nonce| wallets.sign_payment(0, 1, nonce, 5));
    for payment in &payments[..2] {
        assert_eq!(devnet.commit_one(payment).await.status, Some(0));
    }
    // This waits until the index has written both blocks.
    devnet.read_history(wallets.get_address(0), 10).await;
    devnet.stop();
    fs::remove_file(devnet.get_path("blocks.bin.checksums")).unwrap();
    let mut bytes = fs::read(devnet.get_path("blocks.bin")).unwrap();
    // The first block's fee recipient.
    bytes[20] ^= 1;
    fs::write(devnet.get_path("blocks.bin"), bytes).unwrap();
    devnet.restart();
    assert_eq!(devnet.commit_one(&payments[2]).await.status, Some(0));
}

#[tokio::test]
async fn gateway_starts_on_a_halted_cluster_whose_next_block_is_logged() {
    let (mut devnet, wallets) = (Devnet::start(""), Wallets::new(2));
    let [first, second] = [0, 1].map(|nonce| wallets.sign_payment(0, 1, nonce, 5));
    devnet.stop();
    let height = devnet.append_block(&[&first]);
    devnet.log_block(&[&second]);
    let path = devnet.get_path("cluster.toml");
    let tuning = format!("\n[tuning.coordinator]\nhalt_height = {height}\n");
    fs::write(&path, fs::read_to_string(&path).unwrap() + &tuning).unwrap();
    let _processes = [
        "up --dir network --log-dir network/logs".to_owned(),
        format!("gateway --dir network --listen {}", devnet.address),
    ]
    .map(|it| {
        Process(
            devnet
                .create_tool(&it)
                .stdout(Stdio::null())
                .spawn()
                .unwrap(),
        )
    });
    let (id, deadline) = (compute_id(&first), Instant::now() + TIMEOUT);
    let report = loop {
        match devnet.client.get_transaction(&id, Duration::ZERO).await {
            Err(error) if error.is_retryable() && Instant::now() < deadline => {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            result => break result.unwrap(),
        }
    };
    assert_eq!((report.height, report.status), (Some(height), Some(0)));
}

#[test]
fn restore_from_a_missing_directory_names_the_cause() {
    let devnet = Devnet::create(&create_genesis(), "");
    let mut command = devnet.create_tool("restore --from missing --dir network");
    assert_refused(&mut command, "missing: No such file or directory");
}

/// That release compared only the lineage, so it continued an index on a cluster with other rules.
#[tokio::test]
#[ignore = "needs the program of the last release, which .ci/run builds"]
async fn index_that_the_last_release_continued_after_other_results_is_refused() {
    let old_program = std::env::var_os("KIROA_PREVIOUS_PROGRAM").unwrap();
    let (devnet, wallets) = (Devnet::create(&create_genesis(), ""), Wallets::new(2));
    let create_old_tool = |arguments: &str| {
        let mut command = Command::new(&old_program);
        command
            .args(arguments.split_whitespace())
            .current_dir(&devnet.directory);
        command
    };
    let in_lane = wallets.sign_with(0, 1, 0, 1000, |body| TransactionBody { lane: 3, ..body });
    let [first, last] = [0, 1].map(|nonce| wallets.sign_payment(0, 1, nonce, 5));
    let create_block = |(height, payment)| {
        let fee_recipient = [0; 32];
        Block::from_batches(
            BlockContext {
                height,
                fee_recipient,
            },
            &[encode_batch(&[payment])],
        )
        .unwrap()
    };
    let blocks = Vec::from_iter((1..).zip([first, in_lane, last]).map(create_block));
    let gateway_flags = format!(
        "--index-dir index --blocks blocks.bin --listen {}",
        devnet.address
    );
    let mut clusters = Vec::new();
    for (name, rules, height) in [("first", "1", 2), ("second", "1,2@2", 3)] {
        let ports = PortReservation::new(4).unwrap();
        let base_port = ports.base_port;
        run_successfully(&mut create_old_tool(&format!(
            "init --dir {name} --genesis genesis.json --shards 1 --partitions 1 --rules {rules} --base-port {base_port} --set storage.is_feed_enabled=true {THREAD_FLAGS}"
        )));
        let mut nodes = create_old_tool(&format!("up --dir {name}"));
        clusters.push((Process(nodes.stdout(Stdio::null()).spawn().unwrap()), ports));
        let path = devnet.directory.path().join("blocks.bin");
        fs::write(path, encode_block_file(&blocks[..height])).unwrap();
        run_successfully(&mut create_old_tool(&format!(
            "status --dir {name} --wait 120s"
        )));
        run_successfully(&mut create_old_tool(&format!(
            "submit --dir {name} --blocks blocks.bin"
        )));
        let mut gateway = create_old_tool(&format!("gateway --dir {name} {gateway_flags}"));
        let _gateway = Process(gateway.spawn().unwrap());
        let deadline = Instant::now() + TIMEOUT;
        while !(devnet.client.get_status().await).is_ok_and(|it| it.height == height as u64) {
            assert!(Instant::now() < deadline);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    assert_refused(
        &mut devnet.create_tool(&format!("gateway --dir second {gateway_flags}")),
        "differs from the cluster at height 2",
    );
}

#[tokio::test]
async fn checksums_that_are_emptied_in_use_are_created_again() {
    let (mut devnet, wallets) = (Devnet::start(""), Wallets::new(2));
    let payments = [0, 1].map(|nonce| wallets.sign_payment(0, 1, nonce, 5));
    devnet.commit_one(&payments[0]).await;
    let earlier_blocks = encode_block_file(&devnet.read_blocks());
    fs::write(devnet.get_path("blocks.bin.checksums"), b"").unwrap();
    assert_eq!(devnet.commit_one(&payments[1]).await.status, Some(0));
    devnet.stop();
    remove_files_except(&devnet, &["blocks.bin.checksums"]);
    fs::write(devnet.get_path("blocks.bin"), earlier_blocks).unwrap();
    assert_refused(&mut devnet.create_command(), "use a complete copy");
}
