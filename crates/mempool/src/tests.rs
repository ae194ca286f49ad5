//! Counts the pool's work as its hash table operations, one of which reaches each transaction.

use std::{cell::Cell, hash::BuildHasher, time::Instant};

use kiroa_ledger::{Operation, Output, RecordId, Status, TransactionBody};
use kiroa_types::StateVersion;

use crate::{Admission, Candidate, Evidence, Funds, Mempool, MempoolOptions, Refusal};

const SENDER: [u8; 32] = [1; 32];
const BALANCE: u64 = 1 << 40;

thread_local! {
    static HASH_COUNT: Cell<u64> = const { Cell::new(0) };
}

#[derive(Default)]
pub(crate) struct CountingState(foldhash::fast::FixedState);

impl BuildHasher for CountingState {
    type Hasher = <foldhash::fast::FixedState as BuildHasher>::Hasher;

    fn build_hasher(&self) -> Self::Hasher {
        HASH_COUNT.set(HASH_COUNT.get() + 1);
        self.0.build_hasher()
    }
}

pub(crate) type HashMap<K, V> = std::collections::HashMap<K, V, CountingState>;

/// Takes the index of a transaction, and returns whether the pool gave the expected answer.
type Step<'a> = &'a dyn Fn(&mut Mempool, u64) -> bool;

fn admit_payment(pool: &mut Mempool, nonce: u64, fee: u64) -> Result<Admission, Refusal> {
    let body = TransactionBody {
        chain_id: 1,
        lane: 0,
        asset: 0,
        nonce,
        expiry_height: u64::MAX,
        fee,
        sender: &SENDER,
        fee_payer: None,
        memo: &[],
        operation: Operation::Transfer(&[Output::new([2; 32], 1)]),
    };
    let candidate = Candidate::parse(&[body.encode(), vec![0; 64]].concat()).unwrap();
    let evidence = Evidence {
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
    pool.admit_transaction(&candidate, evidence, Instant::now())
}

/// Returns the work for each transaction of a queue that is filled from its highest nonce down, then
/// replaced, then offered unpayable replacements, and last asked for its pending nonce.
fn count_work(queue_length: u64) -> [u64; 4] {
    let pool = &mut Mempool::new(StateVersion::default(), MempoolOptions::default());
    let nonce_key = RecordId::Nonce(&SENDER).derive_key();
    let steps: [Step<'_>; 4] = [
        &|pool, index| admit_payment(pool, queue_length - 1 - index, 1).is_ok(),
        &|pool, nonce| admit_payment(pool, nonce, 2).is_ok(),
        &|pool, nonce| {
            let available_amount = BALANCE - 3 * nonce;
            admit_payment(pool, nonce, BALANCE + 1) == Err(Refusal::FeeUnpaid { available_amount })
        },
        &|pool, _| pool.find_pending_nonce(&nonce_key) == Some(queue_length),
    ];
    steps.map(|run_step| {
        HASH_COUNT.set(0);
        assert!((0..queue_length).all(|index| run_step(pool, index)));
        HASH_COUNT.get().div_ceil(queue_length)
    })
}

#[test]
fn admission_and_replacement_take_the_same_work_in_queues_of_100_and_16000() {
    let (short, long) = (count_work(100), count_work(16_000));
    assert!(
        short
            .iter()
            .zip(long)
            .all(|(short, long)| long <= 2 * short),
        "{short:?} and {long:?}"
    );
}
