//! `kiroa devnet` and its gateway.

mod bounds;
mod commands;
mod faults;
mod mempool;
mod network;
mod rebuilds;
mod requests;
mod rules_2;

use std::time::{Duration, Instant};

use kiroa_config::Cluster;
use kiroa_gateway::{PageQuery, TransactionState::*};
use kiroa_ledger::{Status, TransactionBody};
use kiroa_sequencer::MempoolClient;
use kiroa_types::Hash;

use self::network::{BALANCE, Devnet, Wallets, compute_id, get_error_code};
use crate::fixture::{TIMEOUT, assert_refused, create_command};

#[tokio::test]
async fn payments_commit_once_and_are_found_by_id_account_memo_and_height() {
    let (devnet, wallets) = (Devnet::start(""), Wallets::new(3));
    let client = &devnet.client;
    let sign_payment = |nonce, amount| {
        let memo = if nonce % 2 == 0 {
            &b"a b&\xff"[..]
        } else {
            b""
        };
        wallets.sign_with(0, 1, nonce, amount, |body| TransactionBody { memo, ..body })
    };
    // The third exceeds the balance, and they arrive in reverse order.
    let amounts = [10, 20, BALANCE, 30, 40];
    let payments = Vec::from_iter(
        (0..)
            .zip(amounts)
            .map(|(it, amount)| sign_payment(it, amount)),
    );
    for payment in payments[1..].iter().rev() {
        assert_eq!(devnet.submit_one(payment).await.state, Pending);
    }
    let account = client.get_account(wallets.get_address(0), None).await;
    assert_eq!(account.unwrap().pending_nonce, Some(0));
    let reports = client
        .commit_transactions(&payments, TIMEOUT)
        .await
        .unwrap();
    let statuses = Vec::from_iter(reports.iter().map(|it| it.status.unwrap()));
    assert_eq!(statuses, [0, 0, Status::InsufficientFunds as u8, 0, 0]);
    for (payment, report) in payments.iter().zip(&reports) {
        assert_eq!((report.id, report.state), (compute_id(payment), Committed));
        assert_eq!(devnet.submit_one(payment).await, *report);
        assert_eq!(devnet.look_up(payment).await, *report);
    }
    let first_height = reports[0].height.unwrap();
    for (height, nonce, amount) in [
        (None, 5, BALANCE - 105),
        (Some(first_height - 1), 0, BALANCE),
        (Some(0), 0, BALANCE),
    ] {
        let account = client.get_account(wallets.get_address(0), height).await;
        let account = account.unwrap();
        assert_eq!((account.nonce, account.balances[0].amount), (nonce, amount));
        assert_eq!(account.pending_nonce, height.is_none().then_some(nonce));
    }
    let select = |indexes: &[usize]| Vec::from_iter(indexes.iter().map(|&it| payments[it].clone()));
    assert_eq!(
        devnet.read_history(wallets.get_address(0), 2).await,
        select(&[4, 3, 2, 1, 0])
    );
    assert_eq!(
        devnet.read_history(wallets.get_address(1), 2).await,
        select(&[4, 3, 1, 0])
    );
    assert_eq!(
        devnet.read_history(wallets.get_address(2), 2).await,
        select(&[])
    );
    for (memo, expected) in [(&b"a b&\xff"[..], &[4, 2, 0][..]), (b"a b", &[])] {
        let page = client
            .search_memo(memo, PageQuery::default())
            .await
            .unwrap();
        let ids = page.transactions.iter().map(|it| it.id);
        assert!(ids.eq(expected.iter().map(|&it| reports[it].id)));
    }
}

#[tokio::test]
async fn forged_or_truncated_copy_does_not_determine_the_state() {
    let (devnet, wallets) = (Devnet::start(""), Wallets::new(2));
    let payment = wallets.sign_payment(0, 1, 0, 5);
    let mut forged = payment.clone();
    forged[payment.len() - 20] ^= 1;
    let bare_body = &payment[..payment.len() - 64];
    for (copy, code) in [(&forged[..], "invalid_signature"), (bare_body, "malformed")] {
        let report = devnet.submit_one(copy).await;
        assert_eq!((report.id, report.state), (compute_id(&payment), Unknown));
        assert_eq!(get_error_code(&report), code);
    }
    let report = devnet.submit_one(&payment[..payment.len() - 1]).await;
    assert_eq!(report.state, Rejected);
    assert_ne!(report.id, compute_id(&payment));
    assert_eq!(devnet.look_up(&payment).await.state, Unknown);
    let report = devnet.commit_one(&payment).await;
    assert_eq!((report.state, report.status), (Committed, Some(0)));
    assert_eq!(devnet.submit_one(&forged).await, report);
}

/// Another validator's block may hold anything.
#[tokio::test]
async fn failed_copies_in_committed_blocks_do_not_determine_the_state() {
    let wallets = Wallets::new(2);
    let [first, second] = [0, 1].map(|nonce| wallets.sign_payment(0, 1, nonce, 5));
    let mut forged = first.clone();
    forged[first.len() - 20] ^= 1;
    let mut devnet = Devnet::start("");
    devnet.stop();
    let height = devnet.append_block(&[&second, &forged, &first, &first, &forged]);
    devnet.restart();
    let report = devnet.look_up(&first).await;
    let actual = (report.height, report.index, report.status);
    assert_eq!(actual, (Some(height), Some(2), Some(0)));
    assert_eq!(devnet.look_up(&second).await.state, Unknown);
    assert_eq!(devnet.commit_one(&second).await.status, Some(0));
    let history = devnet.read_history(wallets.get_address(0), 10).await;
    assert_eq!(history, [second, first]);
}

#[tokio::test]
async fn replaced_expired_and_malformed_ids_stay_rejected_after_a_restart() {
    let (mut devnet, wallets) = (Devnet::start(""), Wallets::new(3));
    let sign_with_fee =
        |fee, amount| wallets.sign_with(0, 1, 1, amount, |body| TransactionBody { fee, ..body });
    let (replaced, underpriced) = (sign_with_fee(20, 5), sign_with_fee(21, 6));
    assert_eq!(devnet.submit_one(&replaced).await.state, Pending);
    let report = devnet.submit_one(&underpriced).await;
    assert_eq!(report.state, Unknown);
    assert_eq!(get_error_code(&report), "replacement_underpriced");
    assert_eq!(
        devnet.submit_one(&sign_with_fee(22, 7)).await.state,
        Pending
    );
    // Another mempool may still have it.
    assert_eq!(devnet.look_up(&replaced).await.state, Unknown);
    devnet.commit_one(&wallets.sign_payment(0, 1, 0, 5)).await;
    assert_eq!(
        devnet.commit_one(&sign_with_fee(22, 7)).await.status,
        Some(0)
    );

    // A gap before it keeps it out of every block.
    let expiry_height = devnet.client.get_status().await.unwrap().height + 3;
    let expiring = wallets.sign_with(2, 1, 1, 5, |body| TransactionBody {
        expiry_height,
        ..body
    });
    assert_eq!(devnet.commit_one(&expiring).await.state, Rejected);
    assert!(devnet.client.get_status().await.unwrap().height >= expiry_height);
    let foreign = wallets.sign_with(2, 1, 0, 5, |body| TransactionBody {
        chain_id: 9,
        ..body
    });
    devnet.submit_one(&foreign).await;
    devnet.submit_one(b"junk").await;
    let expected = [
        (compute_id(&replaced), "nonce_used"),
        (compute_id(&expiring), "expired"),
        (compute_id(&foreign), "wrong_chain"),
        (Hash::digest(b"junk"), "malformed"),
    ];
    for _ in 0..2 {
        for (id, code) in &expected {
            let report = devnet
                .client
                .get_transaction(id, Duration::ZERO)
                .await
                .unwrap();
            assert_eq!((report.state, get_error_code(&report)), (Rejected, *code));
        }
        devnet.kill();
        devnet.restart();
    }
}

#[tokio::test]
async fn payment_that_cannot_pay_is_refused_but_not_rejected() {
    let (devnet, wallets) = (Devnet::start(""), Wallets::new(2));
    let wallets = wallets.with_unfunded_key();
    for nonce in [0, 1] {
        let report = devnet
            .submit_one(&wallets.sign_payment(2, 0, nonce, 5))
            .await;
        assert_eq!(
            (report.state, get_error_code(&report)),
            (Unknown, "fee_unpaid")
        );
    }
    devnet.commit_one(&wallets.sign_payment(0, 2, 0, 6)).await;
    let report = devnet.commit_one(&wallets.sign_payment(2, 0, 0, 5)).await;
    assert_eq!(report.status, Some(0));
}

/// A gateway can report a block before the sequencer has its result.
#[tokio::test]
async fn mempool_admits_nothing_before_it_has_the_height_of_its_gateway() {
    let devnet = Devnet::start("");
    let nodes = Cluster::open(devnet.get_path("")).unwrap().config.nodes;
    let last_port = nodes.values().map(|it| it.port).max().unwrap();
    let mempool = MempoolClient::new(([127, 0, 0, 1], last_port + 1).into());
    // Empty blocks follow each other after 1 s.
    let min_height = devnet.read_blocks().len() as u64 + 2;
    let deadline = Instant::now() + TIMEOUT;
    let answer = loop {
        match mempool.admit_transactions(Vec::new(), min_height).await {
            Ok(answer) => break answer,
            Err(error) => assert!(Instant::now() < deadline, "{error}"),
        }
    };
    assert!(answer.start_height >= min_height, "{answer:?}");
}

#[test]
fn devnet_refuses_another_genesis_a_second_start_and_a_used_address() {
    let mut devnet = Devnet::start("");
    assert_refused(&mut devnet.create_command(), "another devnet runs in");
    devnet.stop();
    let listener = std::net::TcpListener::bind(&devnet.address).unwrap();
    assert_refused(&mut devnet.create_command(), "cannot listen on");
    drop(listener);
    let genesis_path = devnet.directory.path().join("genesis.json");
    let genesis = std::fs::read_to_string(&genesis_path).unwrap();
    std::fs::write(
        &genesis_path,
        genesis.replace("\"min_fee\":1", "\"min_fee\":2"),
    )
    .unwrap();
    assert_refused(
        &mut devnet.create_command(),
        "has a network with another genesis",
    );
    let mut command = create_command("devnet --dir");
    command.arg(devnet.directory.path().join("other"));
    assert_refused(&mut command, "a new network needs --genesis");
}
