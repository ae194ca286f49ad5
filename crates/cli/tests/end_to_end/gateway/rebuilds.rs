//! Networks that are rebuilt from their block file.

use std::fs;

use kiroa_gateway::TransactionReport;
use kiroa_ledger::TransactionBody;

use super::network::{Devnet, Wallets};
use crate::fixture::assert_refused;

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
