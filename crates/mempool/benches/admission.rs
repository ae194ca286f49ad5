//! Times the admission and the replacement of one transaction in short and long queues. The pool
//! always has 16,000 transactions, so only the length of their queues differs.
//!
//! `cargo bench -p kiroa-mempool`

use std::time::Instant;

use kiroa_ledger::{Operation, Output, Status, TransactionBody};
use kiroa_mempool::{Candidate, Evidence, Funds, Mempool, MempoolOptions};
use kiroa_types::{Hash, StateVersion};

const TRANSACTION_COUNT: u64 = 16_000;
const RUN_COUNT: usize = 21;
const BALANCE: u64 = 1 << 40;
const EVIDENCE: Evidence = Evidence {
    height: 0,
    status: Status::InvalidNonce as u8,
    expected_nonce: 0,
    funds: Some(Funds {
        balance: BALANCE,
        debited_balances: [BALANCE; _],
        is_debit_frozen: false,
        is_frozen: false,
        min_fee: 1,
        is_permitted: false,
    }),
};

/// The pool verifies no signature, so these have zeros.
fn create_payments(queue_length: u64, fee: u64) -> Vec<Candidate> {
    let create_payment = |index: u64| {
        let body = TransactionBody {
            chain_id: 1,
            lane: 0,
            asset: 0,
            nonce: index % queue_length,
            expiry_height: u64::MAX,
            fee,
            sender: &Hash::digest(&(index / queue_length).to_le_bytes()).0,
            fee_payer: None,
            memo: &[],
            operation: Operation::Transfer(&[Output::new([2; 32], 1)]),
        };
        Candidate::parse(&[body.encode(), vec![0; 64]].concat()).unwrap()
    };
    (0..TRANSACTION_COUNT).map(create_payment).collect()
}

/// Returns the median nanoseconds for each of `measured`, in a pool that has `stored`.
fn time_admissions(stored: &[Candidate], measured: &[Candidate], is_accepted: bool) -> u128 {
    let mut durations = [(); RUN_COUNT].map(|()| {
        let mut pool = Mempool::new(StateVersion::default(), MempoolOptions::default());
        let now = Instant::now();
        let mut admit = |candidate| pool.admit_transaction(candidate, EVIDENCE, now).is_ok();
        assert!(stored.iter().all(&mut admit));
        let started_at = Instant::now();
        assert!(measured.iter().all(|it| admit(it) == is_accepted));
        started_at.elapsed()
    });
    durations.sort();
    durations[RUN_COUNT / 2].as_nanos() / measured.len() as u128
}

fn main() {
    println!("nanoseconds for each transaction");
    for queue_length in [100, TRANSACTION_COUNT] {
        let [payments, replacements, unpayable] =
            [1, 2, BALANCE + 1].map(|fee| create_payments(queue_length, fee));
        let reversed = Vec::from_iter(payments.iter().rev().cloned());
        println!(
            "queues of {queue_length}: in order {}, reversed {}, replaced {}, refused {}",
            time_admissions(&[], &payments, true),
            time_admissions(&[], &reversed, true),
            time_admissions(&payments, &replacements, true),
            time_admissions(&payments, &unpayable, false),
        );
    }
}
