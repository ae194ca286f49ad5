//! The key-value store on real processes.

use std::{
    process::Command,
    sync::Arc,
    time::{Duration, Instant},
};

use kiroa_config::build_topology;
use kiroa_example_runtime::{
    KeyValueStore, LocalCluster, STATUS_MALFORMED, STATUS_UNVERIFIED, STATUS_WRONG_NONCE,
    build_block, build_genesis, derive_key, generate_transactions,
};
use kiroa_reference::Reference;
use kiroa_types::{NodeId, STATUS_UNDECLARED_ACCESS};

const PROGRAM: &str = env!("CARGO_BIN_EXE_kvstore");
/// Shard and partition counts.
const LAYOUTS: [(u16, u16); 3] = [(1, 1), (3, 4), (8, 2)];
/// Enough to give each of 8 shards a slice.
const TRANSACTION_COUNT: usize = 4000;
/// Only a hung test reaches it.
const TIMEOUT: Duration = Duration::from_secs(120);

async fn start_cluster((shard_count, partition_count): (u16, u16)) -> LocalCluster {
    let topology = build_topology(1, shard_count, partition_count, 1).unwrap();
    LocalCluster::start(PROGRAM.into(), topology).await.unwrap()
}

/// Counts the shards that report a verified transaction.
async fn count_working_shards(cluster: &LocalCluster) -> u16 {
    let mut count = 0;
    for shard in (0..cluster.client.topology().shard_count).map(NodeId::Shard) {
        let diagnostics = cluster.client.get_diagnostics(shard, None).await;
        count += u16::from(diagnostics.is_ok_and(|it| it.sum_values("verified_transactions") > 0));
    }
    count
}

/// P1.
#[tokio::test]
async fn every_layout_matches_sequential_execution() {
    for layout in LAYOUTS {
        let cluster = start_cluster(layout).await;
        let mut reference = Reference::new(Arc::new(KeyValueStore), &build_genesis());
        // A suspected shard gets no slice until it returns, so further blocks may be necessary.
        let deadline = Instant::now() + TIMEOUT;
        for height in 1.. {
            let block =
                build_block(height, &generate_transactions(height, TRANSACTION_COUNT)).unwrap();
            let expected = reference.execute_block(&block).unwrap();
            for status in [
                0,
                STATUS_MALFORMED,
                STATUS_UNVERIFIED,
                STATUS_UNDECLARED_ACCESS,
            ] {
                assert!(expected.statuses.contains(&status), "status {status}");
            }
            let result = cluster.client.commit_block(block).await.unwrap();
            assert_eq!(result.header, expected.header, "layout {layout:?}");
            assert_eq!(result.receipts.unwrap(), expected.statuses);
            if height >= 8 && count_working_shards(&cluster).await == layout.0 {
                break;
            }
            assert!(
                Instant::now() < deadline,
                "a shard of {layout:?} verified no transaction"
            );
        }
    }
}

#[tokio::test]
async fn undeclared_access_reverts_only_its_transaction_on_every_layout() {
    let oversized_write = format!("set target {}", "x".repeat(65));
    let cases = [
        ("set pointer greeting", 0),
        ("set target unchanged", 0),
        // The neighbouring transaction declares `greeting`, which must not help this one.
        ("copy pointer wrong-hint target", STATUS_UNDECLARED_ACCESS),
        ("copy pointer greeting duplicate", 0),
        (&oversized_write, STATUS_UNDECLARED_ACCESS),
    ];
    let (transactions, statuses): (Vec<_>, Vec<_>) =
        cases.into_iter().cycle().take(TRANSACTION_COUNT).unzip();
    let success_count = (TRANSACTION_COUNT as u64 * 3 / 5).to_le_bytes();
    let keys = ["target", "duplicate", "transaction-count"].map(derive_key);
    for layout in LAYOUTS {
        let cluster = start_cluster(layout).await;
        let block = build_block(1, &transactions).unwrap();
        let result = cluster.client.commit_block(block).await.unwrap();
        assert_eq!(result.receipts.unwrap(), statuses, "layout {layout:?}");
        let (_, records) = cluster.client.get_records(&keys, None).await.unwrap();
        let values: Vec<_> = records.iter().map(|record| &record.value[..]).collect();
        assert_eq!(values, [&b"unchanged"[..], b"hello", &success_count]);
    }
}

#[tokio::test]
async fn undeclared_access_keeps_the_fee_and_nonce_and_statuses_have_the_runtimes_names() {
    let create_transaction = |nonce| format!("paid alice {nonce} copy pointer wrong-hint greeting");
    // Each transaction is followed by its replay.
    let transactions =
        Vec::from_iter((0..TRANSACTION_COUNT as u64).map(|index| create_transaction(index / 2)));
    let paid_count = TRANSACTION_COUNT as u64 / 2;
    let keys = ["nonce/alice", "fees/alice", "greeting", "transaction-count"].map(derive_key);
    for layout in LAYOUTS {
        let cluster = start_cluster(layout).await;
        let client = &cluster.client;
        let result = client
            .commit_block(build_block(1, &transactions).unwrap())
            .await
            .unwrap();
        let expected = [STATUS_UNDECLARED_ACCESS, STATUS_WRONG_NONCE].repeat(TRANSACTION_COUNT / 2);
        assert_eq!(result.receipts.unwrap(), expected, "layout {layout:?}");
        let (_, records) = client.get_records(&keys, None).await.unwrap();
        let values: Vec<_> = records.iter().map(|record| &record.value[..]).collect();
        assert_eq!(
            values,
            [
                &paid_count.to_le_bytes()[..],
                &(5 * paid_count).to_le_bytes(),
                b"hello",
                b""
            ]
        );

        let runtime = client.get_runtime().await.unwrap();
        assert_eq!(
            [3, 4, 255].map(|status| runtime.format_status(status)),
            ["wrong_nonce", "4", "undeclared_access"]
        );
        let report = client
            .check_transactions(&transactions[..1], Default::default())
            .await
            .unwrap();
        assert_eq!(
            report.results[0].status_name.as_deref(),
            Some("wrong_nonce")
        );
        assert_eq!(report.results[0].expected_nonce, Some(paid_count));
    }
}

#[test]
fn demo_succeeds() {
    let output = Command::new(PROGRAM).arg("demo").output().unwrap();
    assert!(output.status.success(), "{output:?}");
}
