//! What a client without a key can make a gateway hold.

use std::{
    io::{ErrorKind, Write},
    net::TcpStream,
    time::{Duration, Instant},
};

use kiroa_gateway::{GatewayClientError, PageQuery, TransactionState::*};
use kiroa_ledger::{Operation, Output, TransactionBody};
use kiroa_types::Hash;

use super::network::{Devnet, Wallets};
use crate::fixture::{TIMEOUT, wait_until};

async fn retry_request<T>(request: impl AsyncFn() -> Result<T, GatewayClientError>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match request().await {
            Err(error) if error.is_retryable() && Instant::now() < deadline => {}
            result => return result.unwrap(),
        }
    }
}

#[tokio::test]
async fn page_of_payouts_ends_at_its_size_and_an_unread_one_loses_its_connection() {
    let (devnet, wallets) = (Devnet::start(""), Wallets::new(2));
    let address = wallets.get_address(0);
    let outputs = &*vec![Output::new(*wallets.get_address(1), 1); 256].leak();
    let sign_payout = |nonce| {
        wallets.sign_with(0, 1, nonce, 1, |body| TransactionBody {
            fee: 256,
            operation: Operation::Transfer(outputs),
            ..body
        })
    };
    let mut payouts = Vec::from_iter((0..80).map(sign_payout));
    let reports = devnet.client.commit_transactions(&payouts, TIMEOUT).await;
    assert!(reports.unwrap().iter().all(|it| it.status == Some(0)));
    let page = devnet.client.list_history(address, PageQuery::default());
    let expected_count = (512usize << 10).div_ceil(payouts[0].len());
    assert_eq!(page.await.unwrap().transactions.len(), expected_count);
    payouts.reverse();
    assert!(devnet.read_history(address, 1000).await == payouts);

    let mut stream = TcpStream::connect(&devnet.address).unwrap();
    let path = format!("/v1/accounts/{}/transactions", Hash(*address));
    let requests = format!("GET {path} HTTP/1.1\r\nHost: a\r\n\r\n").repeat(100);
    stream.write_all(requests.as_bytes()).unwrap();
    stream.set_nonblocking(true).unwrap();
    wait_until("the gateway closes the connection", || {
        (stream.write(b"\r\n")).is_err_and(|it| it.kind() != ErrorKind::WouldBlock)
    });
}

#[tokio::test]
async fn only_the_latest_rejections_are_stored_and_an_earlier_one_is_repeated() {
    const REQUEST_COUNT: u32 = 52;
    let mut devnet = Devnet::start("");
    let create_request =
        |index: u32| Vec::from_iter((index << 12..(index + 1) << 12).map(u32::to_le_bytes));
    for index in 0..REQUEST_COUNT {
        let request = create_request(index);
        retry_request(async || {
            devnet
                .client
                .submit_transactions(&request, Duration::ZERO)
                .await
        })
        .await;
        if index == 10 || index == REQUEST_COUNT - 1 {
            devnet.kill();
            devnet.restart();
        }
    }
    let last_100_000 = (REQUEST_COUNT << 12) - 100_000;
    for (number, expected) in [(last_100_000, Rejected), (0, Unknown)] {
        let id = Hash::digest(&number.to_le_bytes());
        let report =
            retry_request(async || devnet.client.get_transaction(&id, Duration::ZERO).await);
        assert_eq!(report.await.state, expected);
    }
    assert_eq!(devnet.submit_one(&[0; 4]).await.state, Rejected);
    let names = std::fs::read_dir(devnet.get_path("gateway")).unwrap();
    let names = names.map(|it| it.unwrap().file_name().into_string().unwrap());
    assert_eq!(names.filter(|it| it.starts_with("rejections")).count(), 2);
}

#[tokio::test]
async fn transaction_rate_below_the_cost_of_a_read_permits_proofs_and_pages() {
    let (devnet, wallets) = (Devnet::start("--max-transaction-rate 10"), Wallets::new(2));
    let report = devnet.commit_one(&wallets.sign_payment(0, 1, 0, 5)).await;
    let client = &devnet.client;
    let proof = retry_request(async || client.get_proof(&report.id).await).await;
    let block = retry_request(async || client.get_block(report.height.unwrap()).await).await;
    assert_eq!(proof.block, block);
    let address = wallets.get_address(0);
    let page = retry_request(async || client.list_history(address, PageQuery::default()).await);
    assert_eq!(page.await.transactions[0].id, report.id);
}
