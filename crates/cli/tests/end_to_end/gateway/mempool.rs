//! What the mempool admits, and what it lets into a block.

use std::time::Instant;

use kiroa_gateway::TransactionState::*;
use kiroa_ledger::{Leg, Operation, Output, SigningKey, TransactionBody};
use kiroa_mempool::{Mempool, MempoolOptions};
use kiroa_sequencer::MempoolService;
use kiroa_types::{Block, BlockContext, Hash, NodeId};
use serde_json::json;

use super::network::{Devnet, get_error_code};
use crate::fixture::{Fixture, TIMEOUT};

const BALANCE: u64 = 1_000_000_000_000;
const PAYEE: [u8; 32] = [9; 32];

#[derive(Clone, Copy)]
struct Fields {
    /// Account 2 is the authority.
    sender: u8,
    sponsor: Option<u8>,
    lane: u16,
    nonce: u64,
    asset: u32,
    fee: u64,
}

const FIRST: Fields = Fields {
    sender: 0,
    sponsor: None,
    lane: 0,
    nonce: 0,
    asset: 0,
    fee: 1,
};

fn derive_key(account: u8) -> SigningKey {
    SigningKey::from_seed([account; 32])
}

fn sign_operation(fields: Fields, operation: Operation<'_>) -> Vec<u8> {
    let (sender, sponsor) = (derive_key(fields.sender), fields.sponsor.map(derive_key));
    let body = TransactionBody {
        chain_id: 1,
        lane: fields.lane,
        asset: fields.asset,
        nonce: fields.nonce,
        expiry_height: u64::MAX,
        fee: fields.fee,
        sender: sender.address(),
        fee_payer: sponsor.as_ref().map(SigningKey::address),
        memo: &[],
        operation,
    };
    body.sign(&Vec::from_iter([&sender].into_iter().chain(&sponsor)))
}

fn sign_payment(fields: Fields) -> Vec<u8> {
    sign_operation(fields, Operation::Transfer(&[Output::new(PAYEE, 1)]))
}

fn start_devnet() -> Devnet {
    let addresses = [0, 1, 2].map(|account| Hash(*derive_key(account).address()));
    let balances = addresses.map(|address| {
        [0, 7].map(|asset| json!({"address": address, "asset": asset, "amount": BALANCE}))
    });
    let assets = [0, 7].map(|id| json!({"id": id, "issuer": addresses[2]}));
    let genesis = json!({
        "chain_id": 1, "min_fee": 1, "rules": 2, "authority": addresses[2],
        "assets": assets, "balances": balances.concat(),
    });
    Devnet::start_with_genesis(&genesis, "")
}

async fn commit_all(devnet: &Devnet, transactions: &[Vec<u8>]) -> Vec<Option<u8>> {
    let reports = devnet.client.commit_transactions(transactions, TIMEOUT);
    reports.await.unwrap().iter().map(|it| it.status).collect()
}

#[tokio::test]
async fn no_block_has_a_payment_that_a_sponsored_sweep_or_a_freeze_has_left_unpaid() {
    let devnet = start_devnet();
    let victim = derive_key(1);
    let urgent = Fields { fee: 2, ..FIRST };
    let sponsored = Fields {
        sponsor: Some(2),
        ..urgent
    };
    let freeze = Operation::SetFrozen(victim.address(), true);
    let obstacles = [
        sign_operation(sponsored, Operation::Sweep(&PAYEE)),
        sign_operation(
            Fields {
                sender: 2,
                ..urgent
            },
            freeze,
        ),
    ];
    for ((sender, obstacle), code) in (0..).zip(obstacles).zip(["fee_unpaid", "frozen"]) {
        let fields = Fields {
            sender,
            lane: 1,
            ..FIRST
        };
        let queue = Vec::from_iter((0..20).map(|nonce| sign_payment(Fields { nonce, ..fields })));
        for payment in &queue[1..] {
            assert_eq!(devnet.submit_one(payment).await.state, Pending);
        }
        let statuses = commit_all(&devnet, &[queue[0].clone(), obstacle]).await;
        assert_eq!(statuses[1], Some(0));
        let blocks = devnet.read_blocks();
        let transactions = blocks.iter().flat_map(Block::iter_transactions);
        let included_count = transactions
            .filter(|it| queue.iter().any(|bytes| bytes == it))
            .count();
        // A block can start between the two admissions, and then has the queue before the obstacle.
        if statuses[0] == Some(0) {
            assert_eq!(included_count, queue.len());
            continue;
        }
        assert_eq!(included_count, 0);
        let deadline = Instant::now() + TIMEOUT;
        while devnet.look_up(&queue[19]).await.state != Unknown {
            assert!(Instant::now() < deadline, "an unpayable payment is pending");
        }
        assert_eq!(get_error_code(&devnet.submit_one(&queue[0]).await), code);
    }
}

#[tokio::test]
async fn sweep_behind_a_gap_delays_no_other_lane() {
    let devnet = start_devnet();
    let sweep = sign_operation(Fields { nonce: 1, ..FIRST }, Operation::Sweep(&PAYEE));
    assert_eq!(devnet.submit_one(&sweep).await.state, Pending);
    let payment = sign_payment(Fields { lane: 2, ..FIRST });
    assert_eq!(devnet.commit_one(&payment).await.status, Some(0));
}

#[tokio::test]
async fn fee_at_a_high_minimum_yields_to_a_multiple_of_a_low_one() {
    let (devnet, min_fee) = (start_devnet(), 1_000_000_000);
    let by_authority = Fields {
        sender: 2,
        asset: 7,
        fee: 0,
        ..FIRST
    };
    let change = sign_operation(by_authority, Operation::SetMinFee(min_fee));
    assert_eq!(devnet.commit_one(&change).await.status, Some(0));
    let cheap = Fields {
        asset: 7,
        fee: min_fee,
        ..FIRST
    };
    let urgent = Fields { fee: 1000, ..FIRST };
    for fields in [cheap, urgent] {
        let payment = sign_payment(Fields {
            lane: 1,
            nonce: 1,
            ..fields
        });
        assert_eq!(devnet.submit_one(&payment).await.state, Pending);
    }
    // A block can start between two admissions, and then shows no order.
    for nonce in 0.. {
        let payments = [(0, cheap), (1, urgent)].map(|(sender, fields)| {
            sign_payment(Fields {
                sender,
                nonce,
                ..fields
            })
        });
        let reports = devnet
            .client
            .commit_transactions(&payments, TIMEOUT)
            .await
            .unwrap();
        if reports[0].height == reports[1].height {
            assert!(reports[1].index < reports[0].index, "{reports:?}");
            break;
        }
    }
}

#[tokio::test]
async fn request_with_more_keys_than_one_check_takes_gets_a_state_for_each_transaction() {
    let (devnet, trader) = (start_devnet(), derive_key(0));
    let sign_exchange = |lane: u16| {
        let assets = (0..16).map(|index| 100 + 16 * u32::from(lane) + index);
        let legs = Vec::from_iter(assets.map(|it| Leg::new(*trader.address(), PAYEE, it, 1)));
        sign_operation(
            Fields {
                lane,
                fee: 16,
                ..FIRST
            },
            Operation::Exchange(&legs),
        )
    };
    let exchanges = Vec::from_iter((0..130).map(sign_exchange));
    assert_eq!(commit_all(&devnet, &exchanges).await, [Some(9); 130]);
}

/// Only the killed replica might still have the version at which the admission starts.
#[tokio::test]
async fn admission_follows_the_mempool_past_a_dropped_version_while_a_replica_is_down() {
    let flags = "--shards 1 --partitions 1 --replicas 3 --set replica.retained_version_count=2";
    let mut fixture = Fixture::start("tiny", flags);
    let client = fixture.open_client();
    let version = client.get_committed_header().await.unwrap().version;
    let mempool = MempoolService::new(client.clone(), version, MempoolOptions::default());
    let replica = NodeId::State {
        partition: 0,
        replica: 2,
    };
    fixture.supervisor.kill_node(replica).unwrap();
    let mut commits = Vec::new();
    for height in 1..=4 * Mempool::MAX_EVIDENCE_AGE {
        let fee_recipient = [0; 32];
        let context = BlockContext {
            height,
            fee_recipient,
        };
        let block = Block::from_batches(context, &[] as &[Vec<u8>]).unwrap();
        commits.push((client.commit_block(block.clone()).await.unwrap(), block));
    }
    let payments = [sign_payment(FIRST)];
    let apply_commits = async {
        (commits.iter()).for_each(|(result, block)| mempool.handle_commit(block, result));
    };
    let (answer, ()) = tokio::join!(biased; mempool.admit_transactions(&payments), apply_commits);
    assert_eq!(answer.unwrap().end_height, commits.len() as u64);
}

#[tokio::test]
async fn mutual_payments_of_one_request_commit_in_one_block() {
    let devnet = start_devnet();
    let amounts = [&[BALANCE / 10 * 6; 2][..], &[BALANCE / 1000 * 499; 48]].concat();
    let sign_transfer = |sender, nonce, amount| {
        let outputs = [Output::new(*derive_key(1 - sender).address(), amount)];
        sign_operation(
            Fields {
                sender,
                nonce,
                ..FIRST
            },
            Operation::Transfer(&outputs),
        )
    };
    let rounds = (0..).zip(amounts);
    let payments = Vec::from_iter(
        rounds.flat_map(|(nonce, amount)| [0, 1].map(|it| sign_transfer(it, nonce, amount))),
    );
    // One request, and so one step of the mempool, admits them all.
    let reports = devnet.client.commit_transactions(&payments, TIMEOUT);
    let reports = reports.await.unwrap();
    let expected = (Some(0), reports[0].height);
    assert!(
        reports.iter().all(|it| (it.status, it.height) == expected),
        "{reports:?}"
    );
}

#[tokio::test]
async fn funded_payment_commits_behind_a_sponsored_transfer_above_the_balance() {
    let sponsored = Fields {
        sponsor: Some(1),
        ..FIRST
    };
    let transactions = [
        sign_operation(
            sponsored,
            Operation::Transfer(&[Output::new(PAYEE, BALANCE + 1)]),
        ),
        sign_payment(Fields { nonce: 1, ..FIRST }),
    ];
    assert_eq!(
        commit_all(&start_devnet(), &transactions).await,
        [Some(9), Some(0)]
    );
}

#[tokio::test]
async fn exchange_without_the_signature_of_a_leg_reserves_nothing() {
    let (devnet, victim, sender) = (start_devnet(), derive_key(0), derive_key(1));
    let legs = [Leg::new(*victim.address(), PAYEE, 0, BALANCE)];
    for nonce in [1, 0] {
        let body = TransactionBody {
            chain_id: 1,
            lane: 0,
            asset: 0,
            nonce,
            expiry_height: u64::MAX,
            fee: 1,
            sender: sender.address(),
            fee_payer: None,
            memo: &[],
            operation: Operation::Exchange(&legs),
        };
        let mut forged = body.sign(&[&sender, &victim]);
        *forged.iter_mut().nth_back(20).unwrap() ^= 1;
        let report = devnet.submit_one(&forged).await;
        assert_eq!(get_error_code(&report), "invalid_signature");
    }
    let report = devnet.commit_one(&sign_payment(FIRST)).await;
    assert_eq!(report.status, Some(0));
}
