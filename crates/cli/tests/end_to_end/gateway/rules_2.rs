//! Rules 2 on a devnet: administration, k-of-n accounts, lanes and the change of an existing chain.

use std::{fs, process::Command, time::SystemTime};

use futures::future::join_all;
use kiroa_gateway::TransactionState::*;
use kiroa_ledger::TransactionBody;
use kiroa_types::Hash;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::network::{BALANCE, Devnet, Wallets, compute_id, create_genesis, get_error_code};
use crate::fixture::{
    Fixture, TIMEOUT, Vector, assert_refused, create_command, encode_block_file, parse_lines,
    run_successfully,
};

/// Runs commands in a directory of key files.
struct KeyDirectory(TempDir);

impl KeyDirectory {
    fn create_command(&self, arguments: &str) -> Command {
        let mut command = create_command(arguments);
        command.current_dir(&self.0);
        command
    }

    #[track_caller]
    fn run_command(&self, arguments: &str) -> String {
        let output = run_successfully(&mut self.create_command(arguments));
        String::from_utf8(output).unwrap().trim().to_owned()
    }

    /// Signs the transaction of `arguments`, adds the signatures of `cosigners` and submits it.
    /// Returns the name of its status, or the code of the mempool's refusal.
    #[track_caller]
    fn submit_command(&self, devnet: &Devnet, arguments: &str, cosigners: &[&str]) -> String {
        let gateway = format!("--gateway http://{}", devnet.address);
        let (subcommand, rest) = arguments.split_once(' ').unwrap();
        let path = self.0.path().join("transaction");
        fs::write(
            &path,
            self.run_command(&format!("{subcommand} {gateway} --timeout 120s {rest}")),
        )
        .unwrap();
        for key in cosigners {
            fs::write(
                &path,
                self.run_command(&format!("sign --key {key} transaction")),
            )
            .unwrap();
        }
        let mut command = self.create_command(&format!(
            "transaction submit {gateway} --timeout 120s transaction"
        ));
        let output = command.output().unwrap();
        let report = parse_lines(&output.stdout)
            .pop()
            .unwrap_or_else(|| panic!("{output:?}"));
        let name = report["status_name"]
            .as_str()
            .or(report["error"]["code"].as_str());
        name.unwrap().to_owned()
    }
}

fn create_genesis_2(authority: &str) -> Value {
    let mut genesis = create_genesis();
    (genesis["rules"], genesis["authority"]) = (json!(2), json!(authority));
    genesis
}

#[tokio::test]
async fn authority_of_2_of_3_keys_adds_an_asset_and_recovers_it_from_a_leaked_issuer_key() {
    let keys = KeyDirectory(TempDir::new().unwrap());
    let [a, b, c, leaked, issuer, thief] = ["a", "b", "c", "leaked", "issuer", "thief"]
        .map(|name| keys.run_command(&format!("key new {name}")));
    let board = keys.run_command(&format!("key multisig board --threshold 2 {c} {a} {b}"));
    assert_eq!(keys.run_command("key address board"), board);
    let devnet = Devnet::start_with_genesis(&create_genesis_2(&board), "");
    let expect_result = |arguments: &str, cosigners: &[&str], expected: &str| {
        assert_eq!(
            keys.submit_command(&devnet, arguments, cosigners),
            expected,
            "{arguments}"
        );
    };
    let (max, members) = (u64::MAX, &["c", "a"]);
    expect_result(
        &format!("pay --key leaked --asset 7 --to {a} --amount 1"),
        &[],
        "unknown_asset",
    );
    let creation = format!("--asset 7 create-asset {leaked} 5");
    expect_result(&format!("admin --key a {creation}"), &[], "fee_too_low");
    expect_result(&format!("admin --key board {creation}"), members, "success");
    expect_result(
        &format!("admin --key board {creation}"),
        &["b", "b", "c"],
        "asset_exists",
    );

    // The thief mints the largest supply, and makes the issuer its own.
    expect_result(
        &format!("admin --key leaked --asset 7 mint {thief} {max}"),
        &[],
        "success",
    );
    expect_result(
        &format!("admin --key leaked --asset 7 freeze {issuer}"),
        &[],
        "success",
    );
    expect_result(
        &format!("admin --key leaked --asset 7 set-issuer {thief}"),
        &[],
        "success",
    );
    expect_result(
        &format!("admin --key board --asset 7 set-issuer {issuer}"),
        members,
        "success",
    );
    for key in ["leaked", "thief"] {
        expect_result(
            &format!("admin --key {key} --asset 7 burn 1"),
            &[],
            "fee_too_low",
        );
    }
    for (operation, expected) in [
        (format!("mint {a} 1"), "supply_overflow"),
        (format!("burn-frozen {thief} {max}"), "unauthorized"),
        (format!("freeze {thief}"), "success"),
        (format!("burn-frozen {thief} {max}"), "success"),
        (format!("unfreeze {issuer}"), "success"),
        // A supply of 0 does not disable the asset.
        (format!("mint {issuer} 10"), "success"),
        ("burn 10".to_owned(), "success"),
        (format!("mint {board} 100"), "success"),
    ] {
        expect_result(
            &format!("admin --key issuer --asset 7 {operation}"),
            &[],
            expected,
        );
    }

    expect_result(
        "admin --key board --asset 7 set-min-fee 9",
        members,
        "success",
    );
    expect_result(
        &format!("pay --key board --asset 7 --to {a} --amount 40"),
        members,
        "success",
    );
    let account = devnet
        .client
        .get_account(&board.parse::<Hash>().unwrap().0, None)
        .await;
    let balance = account.unwrap().balances.pop().unwrap();
    assert_eq!((balance.asset, balance.amount), (7, 51));
    let arguments = format!("pay --key board --chain-id 1 --fee 9 --nonce 0 --to {a} --amount 1");
    fs::write(keys.0.path().join("partial"), keys.run_command(&arguments)).unwrap();
    assert_refused(
        &mut keys.create_command("sign --key thief partial"),
        "is not the sender",
    );

    expect_result(
        &format!("admin --key board --fee-payer {thief} set-authority"),
        &["a", "thief", "b"],
        "success",
    );
    assert_eq!(
        devnet.client.get_status().await.unwrap().authority,
        thief.parse().ok()
    );
    expect_result(
        "admin --key board --asset 7 set-min-fee 1",
        members,
        "fee_too_low",
    );
    let asset = devnet
        .client
        .get_status()
        .await
        .unwrap()
        .assets
        .pop()
        .unwrap();
    assert_eq!(
        (
            asset.id,
            asset.issuer.to_string(),
            asset.supply,
            asset.min_fee
        ),
        (7, issuer, 100, 9)
    );
}

#[tokio::test]
async fn four_workers_with_their_own_lanes_commit_1000_payouts_from_one_account() {
    let devnet = &Devnet::start_with_genesis(&create_genesis_2(&Hash::ZERO.to_string()), "");
    let wallets = &Wallets::new(2);
    let run_worker = async |lane: u16| {
        for _ in 0..5 {
            let account = devnet
                .client
                .get_lane(wallets.get_address(0), lane, None)
                .await;
            let first_nonce = account.unwrap().nonce;
            let sign_payout =
                |nonce| wallets.sign_with(0, 1, nonce, 2, |body| TransactionBody { lane, ..body });
            let payouts = Vec::from_iter((first_nonce..first_nonce + 50).map(sign_payout));
            let reports = devnet.client.commit_transactions(&payouts, TIMEOUT).await;
            reports
                .unwrap()
                .iter()
                .for_each(|it| assert_eq!(it.status, Some(0), "{it:?}"));
        }
    };
    join_all([0, 1, 2, u16::MAX].map(run_worker)).await;
    let account = devnet
        .client
        .get_lane(wallets.get_address(0), 2, None)
        .await
        .unwrap();
    assert_eq!(
        (account.nonce, account.balances[0].amount),
        (250, BALANCE - 3000)
    );
    let rival = wallets.sign_with(0, 1, 249, 3, |body| TransactionBody { lane: 2, ..body });
    assert_eq!(
        get_error_code(&devnet.submit_one(&rival).await),
        "nonce_used"
    );
}

#[tokio::test]
async fn existing_chain_changes_to_rules_2_at_its_scheduled_height() {
    let (mut devnet, wallets) = (Devnet::start(""), Wallets::new(2));
    assert_eq!(
        devnet
            .commit_one(&wallets.sign_payment(0, 1, 0, 5))
            .await
            .status,
        Some(0)
    );
    let in_lane = wallets.sign_with(0, 1, 0, 7, |body| TransactionBody { lane: 1, ..body });
    let report = devnet.submit_one(&in_lane).await;
    assert_eq!(
        (report.state, get_error_code(&report)),
        (Unknown, "malformed")
    );
    assert_eq!(devnet.client.get_status().await.unwrap().authority, None);
    devnet.stop();
    let height = devnet.append_block(&[&in_lane]) + 1;
    let (path, rules) = (devnet.get_path("cluster.toml"), format!("1,2@{height}"));
    fs::write(
        &path,
        format!(
            "rules = \"{rules}\"\n{}",
            fs::read_to_string(&path).unwrap()
        ),
    )
    .unwrap();
    devnet.restart();
    let report = devnet.commit_one(&in_lane).await;
    assert!(
        report.status == Some(0) && report.height >= Some(height),
        "{report:?}"
    );
    let status = devnet.client.get_status().await.unwrap();
    assert_eq!(
        (status.rules_version, status.authority),
        (2, Some(status.assets[0].issuer))
    );
    let mut command = create_command("status --json --wait 120s --dir");
    let cluster_status = &parse_lines(&run_successfully(command.arg(devnet.get_path(""))))[0];
    devnet.stop();
    // The stop may have interrupted the write of a block, which the reference would report.
    fs::write(
        devnet.get_path("complete.bin"),
        encode_block_file(&devnet.read_blocks()),
    )
    .unwrap();
    let mut command = create_command(&format!(
        "reference --json --genesis genesis.json --blocks complete.bin --rules {rules}"
    ));
    let lines = parse_lines(&run_successfully(command.current_dir(devnet.get_path(""))));
    let line = lines
        .iter()
        .find(|it| it["height"] == cluster_status["committed_height"]);
    assert_eq!(line.unwrap()["header_hash"], cluster_status["header_hash"]);
}

#[test]
fn cluster_agrees_with_the_reference_on_adversarial_blocks_of_rules_2() {
    for (rules, other_rules) in [("2", "1"), ("1,2@5", "2")] {
        let files = KeyDirectory(TempDir::new().unwrap());
        let flags = format!("--genesis genesis.json --blocks blocks.bin --rules {rules}");
        files.run_command(&format!("generate {flags} --workload adversarial --accounts 6 --block-count 20 --transactions 100"));
        let expected = format!(
            "null\n{}",
            files.run_command(&format!("reference --json {flags}"))
        );
        fs::write(files.0.path().join("expected.jsonl"), expected).unwrap();
        let arguments = format!("init --dir refused --genesis genesis.json --rules {other_rules}");
        assert_refused(
            &mut files.create_command(&arguments),
            "the genesis selects rules",
        );
        let vector = Vector::load(files.0.path().to_str().unwrap());
        let layout = format!("--shards 3 --partitions 2 --rules {rules}");
        let mut fixture =
            Fixture::create_with_genesis(vector, &files.0.path().join("genesis.json"), &layout);
        fixture.start_all_nodes();
        fixture.submit_prefix(20);
        assert_eq!(
            fixture.get_status()["header_hash"],
            fixture.vector.expected[20]["header_hash"]
        );
    }
}

#[tokio::test]
async fn one_payment_is_proven_offline_in_under_1_kb_against_an_independent_commitment() {
    let read_clock = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let (start_ms, wallets) = (read_clock(), Wallets::new(2));
    let mut devnet = Devnet::start_with_genesis(&create_genesis_2(&Hash::ZERO.to_string()), "");
    // The last one fails. None can commit before the first has arrived, so they share one block.
    let payments = Vec::from_iter(
        (0..=1000).map(|nonce| wallets.sign_payment(0, 1, nonce, 1 + nonce / 1000 * BALANCE)),
    );
    let error = devnet
        .client
        .get_proof(&compute_id(&payments[0]))
        .await
        .unwrap_err();
    assert!(error.to_string().contains("not_committed"), "{error}");
    for payment in &payments[1..] {
        assert_eq!(devnet.submit_one(payment).await.state, Pending);
    }
    let height = devnet.commit_one(&payments[0]).await.height.unwrap();
    let files = KeyDirectory(TempDir::new().unwrap());
    let write_file =
        |name: &str, content: &[u8]| fs::write(files.0.path().join(name), content).unwrap();
    for (name, payment) in [("paid", &payments[500]), ("failed", &payments[1000])] {
        let proof = files.run_command(&format!(
            "transaction prove {} --gateway http://{}",
            compute_id(payment),
            devnet.address
        ));
        assert!(proof.len() / 2 < 1000);
        write_file(&format!("{name}.proof"), proof.as_bytes());
        write_file(name, hex::encode(payment).as_bytes());
    }
    let block = devnet.client.get_block(height).await.unwrap();
    assert!(
        (start_ms..=read_clock()).contains(&block.timestamp_ms) && block.transaction_count == 1002,
        "{block:?}"
    );
    devnet.stop();
    write_file("blocks.bin", &encode_block_file(&devnet.read_blocks()));
    fs::copy(
        devnet.get_path("genesis.json"),
        files.0.path().join("genesis.json"),
    )
    .unwrap();
    let lines = files
        .run_command("reference --json --commitments --genesis genesis.json --blocks blocks.bin");
    let line = &parse_lines(lines.as_bytes())[height as usize - 1];
    assert_eq!(line["commitment"], json!(block.commitment));
    let verify = format!("verify --trusted-commitment {}", block.commitment);
    let output = files.run_command(&format!("{verify} paid.proof --transaction paid"));
    let receipt = &parse_lines(output.as_bytes())[0];
    assert_eq!(
        (&receipt["header_hash"], &receipt["timestamp_ms"]),
        (&line["header_hash"], &json!(block.timestamp_ms))
    );
    assert!(
        receipt["transaction"]
            .as_str()
            .unwrap()
            .starts_with("pay 1 to ")
    );
    for (arguments, expected) in [
        (
            format!("{verify} paid.proof --transaction failed"),
            "the proof is of",
        ),
        (format!("{verify} failed.proof"), "failed with status 9"),
        (format!("{verify} paid"), "not a receipt proof"),
        (
            format!(
                "verify paid.proof --trusted-commitment {}",
                block.header_hash
            ),
            "does not lead to",
        ),
    ] {
        assert_refused(&mut files.create_command(&arguments), expected);
    }
}

/// Starts a devnet on which each of `holders` has 100 of its own asset, and 10 of asset 0 for fees.
fn start_market(holders: &[&str]) -> Devnet {
    let mut genesis = create_genesis_2(&Hash::ZERO.to_string());
    let describe_asset = |id| json!({"id": id, "issuer": Hash::ZERO});
    genesis["assets"] = (0..=holders.len()).map(describe_asset).collect();
    let balances = (1..).zip(holders).flat_map(|(asset, address)| {
        [(asset, 100), (0, 10)]
            .map(|(asset, amount)| json!({"address": address, "asset": asset, "amount": amount}))
    });
    genesis["balances"] = balances.collect();
    Devnet::start_with_genesis(&genesis, "")
}

async fn read_balances(devnet: &Devnet, address: &str) -> Vec<u64> {
    let account = devnet
        .client
        .get_account(&address.parse::<Hash>().unwrap().0, None)
        .await;
    account
        .unwrap()
        .balances
        .iter()
        .map(|it| it.amount)
        .collect()
}

#[tokio::test]
async fn exchange_with_a_k_of_n_account_moves_both_assets_or_neither() {
    let keys = KeyDirectory(TempDir::new().unwrap());
    let [trader, a, b] =
        ["trader", "a", "b"].map(|name| keys.run_command(&format!("key new {name}")));
    let fund = keys.run_command(&format!("key multisig fund --threshold 2 {a} {b}"));
    let devnet = start_market(&[&trader, &fund]);
    for (price, expected) in [(101, "insufficient_funds"), (70, "success")] {
        let legs = format!("--leg {trader}:{fund}:1:30 --leg {fund}:{trader}:2:{price}");
        let arguments = format!("exchange --key trader --account fund {legs}");
        assert_eq!(
            keys.submit_command(&devnet, &arguments, &["a", "b"]),
            expected
        );
    }
    assert_eq!(read_balances(&devnet, &trader).await, [6, 70, 70]);
    assert_eq!(read_balances(&devnet, &fund).await, [10, 30, 30]);
    assert_eq!(
        devnet
            .read_history(&fund.parse::<Hash>().unwrap().0, 10)
            .await
            .len(),
        1
    );
}

#[tokio::test]
async fn sponsor_that_is_a_member_of_the_sender_signs_for_one_account_at_a_time() {
    let keys = KeyDirectory(TempDir::new().unwrap());
    let [sponsor, other] =
        ["sponsor", "other"].map(|name| keys.run_command(&format!("key new {name}")));
    let fund = keys.run_command(&format!(
        "key multisig fund --threshold 1 {sponsor} {other}"
    ));
    let devnet = start_market(&[&sponsor, &fund]);
    let arguments = format!("pay --key fund --fee-payer {sponsor} --to {other} --amount 10");
    let path = keys.0.path().join("partial");
    fs::write(
        &path,
        keys.run_command(&format!("{arguments} --chain-id 1 --fee 1 --nonce 0")),
    )
    .unwrap();
    assert_refused(
        &mut keys.create_command("sign --key sponsor partial"),
        "select one account with --for",
    );
    let roles = [&sponsor, &fund].map(|account| format!("sponsor --for {account}"));
    let sponsored = keys.run_command(&format!("sign --key {} partial", roles[0]));
    assert!(
        sponsored.starts_with('{'),
        "expected a partial transaction, found {sponsored}"
    );
    assert_eq!(
        keys.submit_command(&devnet, &arguments, &[&roles[0], &roles[1]]),
        "success"
    );
    assert_eq!(read_balances(&devnet, &fund).await, [0, 0, 100]);
}

#[tokio::test]
async fn hold_is_captured_once_by_its_recipient_or_returns_to_its_payer() {
    let keys = KeyDirectory(TempDir::new().unwrap());
    let [customer, shop] =
        ["customer", "shop"].map(|name| keys.run_command(&format!("key new {name}")));
    let devnet = start_market(&[&customer, &shop]);
    let expect_result = |key: &str, operation: &str, expected: &str| {
        let fee_payer = if key == "shop" {
            "--fee-payer customer"
        } else {
            ""
        };
        let arguments = format!("hold --key {key} {fee_payer} --asset 1 {operation}");
        assert_eq!(
            keys.submit_command(&devnet, &arguments, &[]),
            expected,
            "{arguments}"
        );
    };
    for (amount, expected) in [(50, "success"), (20, "success"), (50, "insufficient_funds")] {
        expect_result(
            "customer",
            &format!("create {shop} {amount} {}", u64::MAX),
            expected,
        );
    }
    let directory = devnet.get_path("");
    let record = keys.run_command(&format!(
        "get --dir {} --timeout 120s --json hold {customer}:0:1 --asset 1",
        directory.display()
    ));
    assert_eq!(parse_lines(record.as_bytes())[0]["record"]["amount"], 20);
    expect_result("customer", &format!("void {customer}:0:0"), "unauthorized");
    expect_result(
        "customer",
        &format!("capture {customer}:0:0 1"),
        "unauthorized",
    );
    expect_result(
        "shop",
        &format!("capture {customer}:0:0 51"),
        "insufficient_funds",
    );
    expect_result("shop", &format!("capture {customer}:0:0 35"), "success");
    expect_result(
        "shop",
        &format!("capture {customer}:0:0 15"),
        "unknown_hold",
    );
    expect_result("shop", &format!("void {customer}:0:1"), "success");
    // The customer has paid nine fees.
    assert_eq!(read_balances(&devnet, &customer).await[1], 100 - 35 - 9);
    assert_eq!(read_balances(&devnet, &shop).await[1], 35);
}
