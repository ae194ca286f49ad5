//! Kills, pauses and lost disks.

use std::{
    collections::HashMap,
    fs,
    net::SocketAddr,
    os::unix::fs::FileExt,
    process::{Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use kiroa_config::PortReservation;
use kiroa_gateway::{GatewayClient, PageQuery, TransactionReport, TransactionState::Committed};
use kiroa_ledger::{Genesis, Ledger};
use kiroa_reference::Reference;
use kiroa_types::{Block, BlockContext};
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use tokio::task::block_in_place;

use super::network::{BALANCE, Devnet, Wallets, compute_id, create_genesis, send_signal};
use crate::fixture::{
    PROGRAM, Process, THREAD_FLAGS, TIMEOUT, assert_refused, encode_block_file, run_successfully,
    wait_until,
};

const SENDER_COUNT: usize = 8;
const REQUEST_SIZE: u64 = 10;
const AMOUNT: u64 = 3;

#[derive(Default)]
struct Load {
    /// By sender.
    request_counts: [AtomicU64; SENDER_COUNT],
    is_stopped: AtomicBool,
}

impl Load {
    /// Waits until every sender has committed a request that it began after this call.
    fn wait_for_progress(&self) {
        let targets = Vec::from_iter(self.request_counts.iter().map(|it| it.load(Relaxed) + 2));
        let counts = || self.request_counts.iter().zip(&targets);
        wait_until("payments commit", || {
            counts().all(|(count, &target)| count.load(Relaxed) >= target)
        });
    }
}

/// Pays the account after the senders, and returns the `committed` answers in nonce order.
async fn send_payments(
    client: GatewayClient,
    sender: usize,
    load: Arc<Load>,
) -> Vec<TransactionReport> {
    let (wallets, mut reports) = (Wallets::new(SENDER_COUNT as u64 + 1), Vec::new());
    let mut previous = Vec::new();
    while !load.is_stopped.load(Relaxed) {
        let nonces = reports.len() as u64..reports.len() as u64 + REQUEST_SIZE;
        let payments =
            Vec::from_iter(nonces.map(|it| wallets.sign_payment(sender, SENDER_COUNT, it, AMOUNT)));
        // The request repeats the previous payments, whose answers must not change.
        let request = [&previous[..], &payments].concat();
        let answers = client.commit_transactions(&request, TIMEOUT).await.unwrap();
        let (repeated, new) = answers.split_at(previous.len());
        assert!(reports.ends_with(repeated), "{repeated:?}");
        for (report, payment) in new.iter().zip(&payments) {
            let actual = (report.id, report.state, report.status);
            assert_eq!(
                actual,
                (compute_id(payment), Committed, Some(0)),
                "{report:?}"
            );
        }
        reports.extend_from_slice(new);
        previous = payments;
        load.request_counts[sender].fetch_add(1, Relaxed);
    }
    reports
}

/// Runs `inject_faults` under load. Then every answer must match the gateway's present one, and the
/// reference's execution of the block log.
async fn check_under_load(devnet: &mut Devnet, inject_faults: impl FnOnce(&mut Devnet, &Load)) {
    let load = Arc::new(Load::default());
    let start_sender = |it| tokio::spawn(send_payments(devnet.client.clone(), it, load.clone()));
    let senders = Vec::from_iter((0..SENDER_COUNT).map(start_sender));
    block_in_place(|| {
        load.wait_for_progress();
        inject_faults(devnet, &load);
        load.wait_for_progress();
    });
    load.is_stopped.store(true, Relaxed);
    let (wallets, mut expected) = (Wallets::new(SENDER_COUNT as u64 + 1), HashMap::new());
    for (sender, task) in senders.into_iter().enumerate() {
        let (reports, address) = (task.await.unwrap(), wallets.get_address(sender));
        let account = devnet.client.get_account(address, None).await.unwrap();
        let count = reports.len() as u64;
        assert_eq!(account.nonce, count);
        assert_eq!(account.balances[0].amount, BALANCE - count * (AMOUNT + 1));
        let history = devnet.read_history(address, 1000).await;
        assert_eq!(history.len(), reports.len());
        for (transaction, report) in history.iter().rev().zip(reports) {
            assert_eq!(devnet.look_up(transaction).await, report);
            expected.insert(report.id, (report.height.unwrap(), report.index.unwrap()));
        }
    }
    let recipient = devnet
        .client
        .get_account(wallets.get_address(SENDER_COUNT), None);
    let amount = recipient.await.unwrap().balances[0].amount;
    assert_eq!(amount, BALANCE + expected.len() as u64 * AMOUNT);
    devnet.stop();
    let genesis = Genesis::load(devnet.get_path("genesis.json")).unwrap();
    let mut reference = Reference::new(Arc::new(Ledger), &genesis);
    for block in devnet.read_blocks() {
        let statuses = reference.execute_block(&block).unwrap().statuses;
        assert!(statuses.iter().all(|&status| status == 0), "{statuses:?}");
        for (index, transaction) in (0..).zip(block.iter_transactions()) {
            let position = expected.remove(&compute_id(transaction));
            assert_eq!(position, Some((block.context().height, index)));
        }
    }
    assert!(expected.is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killing_any_devnet_process_under_load_loses_and_repeats_no_payment() {
    let kill_processes = |devnet: &mut Devnet, load: &Load| {
        let names = [
            "gateway",
            "sequencer",
            "coordinator-0",
            "shard-0",
            "shard-1",
            "state-0-0",
            "state-1-0",
            "up",
        ];
        for name in names.into_iter().chain(["sequencer", "gateway"].repeat(3)) {
            let pid = devnet.find_process(name);
            send_signal(&pid, Signal::KILL);
            wait_until("the process is restarted", || {
                devnet.find_process(name) != pid
            });
            load.wait_for_progress();
        }
        devnet.kill();
        devnet.restart();
    };
    // Blocks follow each other without a pause, so that a kill interrupts one.
    check_under_load(&mut Devnet::start("--block-interval 1ms"), kill_processes).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn index_and_cluster_are_rebuilt_from_the_block_log() {
    let empty_directories = |devnet: &mut Devnet, load: &Load| {
        let is_lost: [fn(&str) -> bool; 4] = [
            |name| name == "gateway",
            |name| name == "stripe-3",
            |name| ["cluster.toml", "credentials", "data"].contains(&name),
            |name| name != "blocks.bin",
        ];
        for is_lost in is_lost {
            devnet.stop();
            let directories = ["gateway", "."].map(|it| fs::read_dir(devnet.get_path(it)).unwrap());
            let entries = Vec::from_iter(directories.into_iter().flatten().map(Result::unwrap));
            for entry in entries
                .iter()
                .filter(|it| is_lost(it.file_name().to_str().unwrap()))
            {
                let path = entry.path();
                fs::remove_dir_all(&path)
                    .or_else(|_| fs::remove_file(&path))
                    .unwrap();
            }
            devnet.restart();
            load.wait_for_progress();
        }
    };
    // Without the feed, the gateway executes every block itself.
    let mut devnet = Devnet::start("--set storage.is_feed_enabled=false");
    check_under_load(&mut devnet, empty_directories).await;
}

#[tokio::test]
async fn blocks_commit_while_the_gateway_is_paused() {
    let devnet = Devnet::start("");
    let pid = devnet.find_process("gateway");
    send_signal(&pid, Signal::STOP);
    let block_count = devnet.read_blocks().len() + 3;
    wait_until("blocks commit", || devnet.read_blocks().len() > block_count);
    send_signal(&pid, Signal::CONT);
    let report = devnet
        .commit_one(&Wallets::new(2).sign_payment(0, 1, 0, 5))
        .await;
    assert!(report.height > Some(block_count as u64));
}

#[tokio::test]
async fn devnet_whose_log_lacks_a_committed_block_does_not_start() {
    let mut devnet = Devnet::start("");
    devnet
        .commit_one(&Wallets::new(2).sign_payment(0, 1, 0, 5))
        .await;
    devnet.stop();
    fs::remove_file(devnet.get_path("blocks.bin")).unwrap();
    // The sequencer or the gateway fails first.
    assert_refused(&mut devnet.create_command(), "blocks.bin");
}

#[tokio::test]
async fn history_and_proof_name_a_block_file_with_a_flipped_bit() {
    let (devnet, wallets) = (Devnet::start(""), Wallets::new(2));
    let payment = wallets.sign_payment(0, 1, 0, 5);
    let id = devnet.commit_one(&payment).await.id;
    let path = devnet.get_path("blocks.bin");
    let bytes = fs::read(&path).unwrap();
    let start = bytes.windows(payment.len()).position(|it| it == payment);
    let file = fs::File::options().write(true).open(&path).unwrap();
    // In the body, and in the signature.
    for index in [20, payment.len() - 20] {
        let offset = (start.unwrap() + index) as u64;
        file.write_all_at(&[payment[index] ^ 1], offset).unwrap();
        let (limit, cursor) = (None, None);
        let page = devnet
            .client
            .list_history(wallets.get_address(0), PageQuery { limit, cursor });
        let errors = [
            page.await.unwrap_err(),
            devnet.client.get_proof(&id).await.unwrap_err(),
        ];
        for message in errors.map(|it| it.to_string()) {
            assert!(
                message.contains("storage_failure: cannot use network/blocks.bin"),
                "{message}"
            );
        }
        file.write_all_at(&[payment[index]], offset).unwrap();
    }
}

#[tokio::test]
async fn gateway_exits_after_a_failed_write_of_rejections() {
    let (devnet, ports) = (Devnet::start(""), PortReservation::new(1).unwrap());
    let address = format!("127.0.0.1:{}", ports.base_port);
    let script = format!(
        "trap '' XFSZ; exec \"$0\" gateway --dir network --index-dir index --listen {address}"
    );
    let mut command = Command::new("sh");
    command
        .args(["-c", &script, PROGRAM])
        .current_dir(&devnet.directory);
    let mut gateway = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    let client = GatewayClient::new(&format!("http://{address}")).unwrap();
    client
        .commit_transactions(&[b"malformed"], TIMEOUT)
        .await
        .unwrap();
    // The rejections of the next request exceed this, and the empty blocks of a stripe do not.
    let size = Some(200_000);
    let limit = Rlimit {
        current: size,
        maximum: size,
    };
    prlimit(Some(Pid::from_child(&gateway.0)), Resource::Fsize, limit).unwrap();
    let malformed = Vec::from_iter((0..4096u32).map(u32::to_le_bytes));
    let result = client.submit_transactions(&malformed, Duration::ZERO).await;
    let error = result.unwrap_err();
    assert!(error.is_retryable(), "{error}");
    wait_until("the gateway exits", || {
        gateway.0.try_wait().unwrap().is_some()
    });
    let log = std::io::read_to_string(gateway.0.stderr.take().unwrap()).unwrap();
    assert!(log.contains("cannot write index/rejections"), "{log}");
}

/// Without the feed, the gateway executes every block. A paused replica never refuses one.
#[tokio::test]
async fn gateway_follows_the_chain_and_builds_an_index_without_one_of_three_replicas() {
    let (mut devnet, wallets) = (Devnet::create(&create_genesis(), ""), Wallets::new(2));
    let base_port = devnet.address.parse::<SocketAddr>().unwrap().port() + 1;
    run_successfully(&mut devnet.create_tool(&format!(
        "init --dir network --genesis genesis.json --shards 1 --partitions 1 --replicas 3 --base-port {base_port} {THREAD_FLAGS}"
    )));
    // A wait for the feed at each of these blocks would exceed the timeout of a payment.
    let create_block = |height| {
        let fee_recipient = [0; 32];
        Block::from_batches(
            BlockContext {
                height,
                fee_recipient,
            },
            &[] as &[Vec<u8>],
        )
        .unwrap()
    };
    let blocks = Vec::from_iter((1..=200).map(create_block));
    fs::write(devnet.get_path("blocks.bin"), encode_block_file(&blocks)).unwrap();
    devnet.restart();
    let replica = devnet.find_process("state-0-2");
    send_signal(&replica, Signal::STOP);
    let first = devnet.commit_one(&wallets.sign_payment(0, 1, 0, 5)).await;
    let ports = PortReservation::new(1).unwrap();
    let address = format!("127.0.0.1:{}", ports.base_port);
    let arguments = format!("gateway --dir network --index-dir index --listen {address}");
    let _gateway = Process(devnet.create_tool(&arguments).spawn().unwrap());
    let client = GatewayClient::new(&format!("http://{address}")).unwrap();
    let payments = [0, 1].map(|nonce| wallets.sign_payment(0, 1, nonce, 5));
    let reports = client.commit_transactions(&payments, TIMEOUT).await;
    send_signal(&replica, Signal::KILL);
    let reports = reports.unwrap();
    assert_eq!((&reports[0], reports[1].status), (&first, Some(0)));
}

#[tokio::test]
async fn submissions_without_a_quorum_name_the_cluster_and_only_large_ones_queue() {
    let devnet = Devnet::start("");
    let replicas = ["state-0-0", "state-1-0"].map(|it| devnet.find_process(it));
    replicas.iter().for_each(|it| send_signal(it, Signal::STOP));
    let payments = [Wallets::new(2).sign_payment(0, 1, 0, 5)];
    // An overloaded machine can delay the mempool's answer beyond the gateway's timeout.
    let deadline = Instant::now() + TIMEOUT;
    // Four of these batches are at the mempool at a time. A single payment does not wait for them.
    let batch = vec![&payments[0]; 4096];
    let requests = [[&batch[..]; 12].as_slice(), &[&batch[..1]]].concat();
    let (mut is_batch_queued, mut is_cluster_named) = (false, false);
    while !(is_batch_queued && is_cluster_named) && Instant::now() < deadline {
        let calls =
            (requests.iter()).map(|it| devnet.client.submit_transactions(it, Duration::ZERO));
        let results = futures::future::join_all(calls).await;
        let has_text = |index: usize, text| format!("{:?}", results[index]).contains(text);
        is_batch_queued |= (0..12).any(|it| has_text(it, "behind other calls to the mempool"));
        is_cluster_named |= has_text(12, "cluster_unavailable");
        assert!(!has_text(12, "behind other"), "{:?}", results[12]);
    }
    replicas.iter().for_each(|it| send_signal(it, Signal::CONT));
    assert_eq!((is_batch_queued, is_cluster_named), (true, true));
    assert_eq!(devnet.commit_one(&payments[0]).await.status, Some(0));
}
