//! A mempool beside a sequential chain, which supplies its evidence.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use kiroa_ledger::{
    Envelope, Genesis, Ledger, Operation, Output, RecordId, SigningKey, Status, TransactionBody,
};
use kiroa_mempool::{
    Admission, BlockLimits, Candidate, Evidence, Mempool, MempoolOptions, Refusal,
};
use kiroa_reference::DeclaredBlock;
use kiroa_types::{
    Block, BlockContext, GenesisSource, Hash, Key, Partitioning, Runtime, StateVersion, Value,
    encode_batch,
};
use rand::{Rng, SeedableRng, rngs::StdRng};

const ACCOUNT_COUNT: u8 = 4;
const BALANCE: u64 = 1000;
const PENDING: Result<Admission, Refusal> = Ok(Admission::Pending);

fn derive_key(account: u8) -> SigningKey {
    SigningKey::from_seed([account; 32])
}

#[derive(Clone, Copy)]
struct Payment {
    sender: u8,
    nonce: u64,
    fee: u64,
    amount: u64,
    expiry_height: u64,
}

fn describe_payment(sender: u8, nonce: u64, fee: u64) -> Payment {
    Payment {
        sender,
        nonce,
        fee,
        amount: 1,
        expiry_height: u64::MAX,
    }
}

impl Payment {
    fn sign(self) -> Vec<u8> {
        let key = derive_key(self.sender);
        let body = TransactionBody {
            chain_id: 1,
            lane: 0,
            asset: 0,
            nonce: self.nonce,
            expiry_height: self.expiry_height,
            fee: self.fee,
            sender: key.address(),
            fee_payer: None,
            memo: &[],
            operation: Operation::Transfer(&[Output::new([1; 32], self.amount)]),
        };
        body.sign(&[&key])
    }
}

fn sign_payment(sender: u8, nonce: u64, fee: u64) -> Vec<u8> {
    describe_payment(sender, nonce, fee).sign()
}

fn list_transactions(block: &Block) -> Vec<Vec<u8>> {
    block.iter_transactions().map(<[u8]>::to_vec).collect()
}

struct Chain {
    state: BTreeMap<Key, Value>,
    pool: Mempool,
    now: Instant,
}

impl Chain {
    fn new(options: MempoolOptions) -> Self {
        let balances = Vec::from_iter((0..ACCOUNT_COUNT).map(|account| {
            let address = Hash(*derive_key(account).address());
            format!(r#"{{"address": "{address}", "asset": 0, "amount": {BALANCE}}}"#)
        }));
        let (issuer, balances) = (Hash::ZERO, balances.join(","));
        let genesis = Genesis::parse(format!(
            r#"{{"chain_id": 1, "min_fee": 1, "assets": [{{"id": 0, "issuer": "{issuer}"}}], "balances": [{balances}]}}"#
        ));
        let state = std::sync::Mutex::new(BTreeMap::new());
        let sink = |records: &[(Key, Value)]| state.lock().unwrap().extend(records.iter().copied());
        genesis
            .unwrap()
            .emit_records(Partitioning::new(1).unwrap(), 0, &sink);
        Self {
            state: state.into_inner().unwrap(),
            pool: Mempool::new(StateVersion::default(), options),
            now: Instant::now(),
        }
    }

    fn read_value(&self, key: &Key) -> Value {
        self.state
            .get(key)
            .copied()
            .unwrap_or(Value::from_counter(0))
    }

    fn get_context(&self, ancestor_count: usize) -> BlockContext {
        let height = self.pool.version().height + 1 + ancestor_count as u64;
        BlockContext {
            height,
            fee_recipient: [0; 32],
        }
    }

    fn pack_block(&self, transactions: &[impl AsRef<[u8]>]) -> Block {
        Block::from_batches(self.get_context(0), &[encode_batch(transactions)]).unwrap()
    }

    fn execute_block(&self, block: &Block) -> (Vec<u8>, Vec<(Key, Value)>) {
        let declared = DeclaredBlock::new(&Ledger, block);
        let verdicts = Ledger.verify_transactions(&Vec::from_iter(block.iter_transactions()));
        declared.execute(
            &verdicts,
            declared
                .keys()
                .iter()
                .map(|it| self.read_value(it))
                .collect(),
        )
    }

    fn commit_block(&mut self, block: &Block) -> Vec<u8> {
        let (statuses, changes) = self.execute_block(block);
        self.state.extend(changes);
        let version = self.pool.version().derive_child(&block.compute_hash());
        self.pool.handle_commit(version, block, Some(&statuses));
        statuses
    }

    fn gather_evidence(&self, transaction: &[u8]) -> Evidence {
        let envelope = Envelope::parse(transaction).unwrap();
        let read_counter = |key| self.read_value(&key).to_counter().unwrap();
        Evidence {
            height: self.pool.version().height,
            status: self.execute_block(&self.pack_block(&[transaction])).0[0],
            expected_nonce: read_counter(envelope.derive_validity().nonce_key),
            funds: Candidate::parse(transaction)
                .map(|it| it.read_funds(|key| self.read_value(&key))),
        }
    }

    /// Offers the funds only when the pool asks for them.
    fn admit_with(&mut self, transaction: &[u8], evidence: Evidence) -> Result<Admission, Refusal> {
        let candidate = Candidate::parse(transaction).unwrap();
        let check = Evidence {
            funds: None,
            ..evidence
        };
        match self.pool.admit_transaction(&candidate, check, self.now) {
            Ok(Admission::NeedsFunds) => {
                self.pool.admit_transaction(&candidate, evidence, self.now)
            }
            result => result,
        }
    }

    fn admit_transaction(&mut self, transaction: &[u8]) -> Result<Admission, Refusal> {
        self.admit_with(transaction, self.gather_evidence(transaction))
    }

    fn build_block(&self, ancestors: &[Block], max_transaction_count: usize) -> Block {
        let limits = BlockLimits {
            max_transaction_count,
            batch_transaction_count: 2,
            ..BlockLimits::default()
        };
        self.pool
            .build_block(self.get_context(ancestors.len()), ancestors, limits)
    }

    fn list_next_block(&self) -> Vec<Vec<u8>> {
        list_transactions(&self.build_block(&[], 100))
    }
}

#[test]
fn blocks_follow_nonces_then_fees_and_skip_their_ancestors() {
    let mut chain = Chain::new(MempoolOptions::default());
    let [a0, a1, b0, c0, c2] = [(0, 0, 2), (0, 1, 9), (1, 0, 5), (2, 0, 2), (2, 2, 50)]
        .map(|(sender, nonce, fee)| sign_payment(sender, nonce, fee));
    for transaction in [&a1, &a0, &c2, &c0, &b0] {
        assert_eq!(chain.admit_transaction(transaction), PENDING);
    }
    assert_eq!(chain.list_next_block(), [b0, a0, a1.clone(), c0.clone()]);
    assert_eq!(chain.build_block(&[], 100).iter_batches().len(), 2);
    let parent = chain.build_block(&[], 2);
    assert_eq!(
        list_transactions(&chain.build_block(&[parent], 100)),
        [a1, c0]
    );
    let nonce_key = RecordId::Nonce(derive_key(2).address()).derive_key();
    assert_eq!(chain.pool.find_pending_nonce(&nonce_key), Some(1));
}

#[test]
fn replacement_needs_a_tenth_more_and_frees_the_reserved_funds() {
    let mut chain = Chain::new(MempoolOptions::default());
    assert_eq!(chain.admit_transaction(&sign_payment(0, 0, 900)), PENDING);
    let expected = Err(Refusal::ReplacementUnderpriced { min_fee: 990 });
    assert_eq!(chain.admit_transaction(&sign_payment(0, 0, 989)), expected);
    assert_eq!(chain.admit_transaction(&sign_payment(0, 0, 990)), PENDING);
    assert_eq!(chain.list_next_block(), [sign_payment(0, 0, 990)]);
    let expected = Err(Refusal::FeeUnpaid {
        available_amount: 9,
    });
    assert_eq!(chain.admit_transaction(&sign_payment(0, 1, 10)), expected);
}

#[test]
fn full_pool_evicts_behind_a_gap_first_and_then_the_lowest_fee() {
    let by_count = MempoolOptions {
        max_transaction_count: 2,
        ..MempoolOptions::default()
    };
    let by_size = MempoolOptions {
        max_bytes: 2 * 173,
        ..MempoolOptions::default()
    };
    for options in [by_count, by_size] {
        let mut chain = Chain::new(options);
        for (sender, nonce, fee) in [(0, 5, 99), (1, 0, 2), (2, 0, 3), (3, 0, 4)] {
            assert_eq!(
                chain.admit_transaction(&sign_payment(sender, nonce, fee)),
                PENDING
            );
        }
        assert_eq!(
            chain.admit_transaction(&sign_payment(0, 0, 3)),
            Err(Refusal::MempoolFull)
        );
        assert_eq!(
            chain.list_next_block(),
            [sign_payment(3, 0, 4), sign_payment(2, 0, 3)]
        );
        let expected = Err(Refusal::NonceTooHigh { max_nonce: 16_383 });
        assert_eq!(
            chain.admit_transaction(&sign_payment(0, 16_384, 3)),
            expected
        );
    }
}

#[test]
fn transactions_expire_by_height_and_by_time() {
    let options = MempoolOptions::default();
    let mut chain = Chain::new(options);
    let expiring = Payment {
        expiry_height: 1,
        ..describe_payment(0, 0, 1)
    };
    assert_eq!(chain.admit_transaction(&expiring.sign()), PENDING);
    assert_eq!(chain.admit_transaction(&sign_payment(1, 0, 1)), PENDING);
    chain.commit_block(&chain.pack_block(&[b""]));
    assert_eq!(chain.list_next_block(), [sign_payment(1, 0, 1)]);
    assert_eq!(
        chain.admit_transaction(&expiring.sign()),
        Err(Refusal::Status(Status::Expired as u8))
    );
    for (age, expected) in [(Duration::ZERO, 1), (options.time_to_live, 0)] {
        chain.pool.remove_expired(chain.now + age);
        assert_eq!(chain.pool.count_transactions(), expected);
    }
}

#[test]
fn evidence_from_before_a_commit_is_brought_up_to_date() {
    let mut chain = Chain::new(MempoolOptions::default());
    let transactions = [0, 1, 2].map(|nonce| sign_payment(0, nonce, 400));
    let evidence = transactions.each_ref().map(|it| chain.gather_evidence(it));
    chain.commit_block(&chain.pack_block(&transactions[..1]));
    let expected = [
        Err(Refusal::NonceUsed { committed_nonce: 1 }),
        PENDING,
        Ok(Admission::NeedsCheck),
    ];
    for index in 0..3 {
        assert_eq!(
            chain.admit_with(&transactions[index], evidence[index]),
            expected[index]
        );
    }
    assert_eq!(chain.list_next_block(), transactions[1..2]);
}

#[test]
fn forged_copy_in_a_rival_block_does_not_remove_the_transaction() {
    let mut chain = Chain::new(MempoolOptions::default());
    let (transaction, mut forged) = (sign_payment(0, 0, 1), sign_payment(0, 0, 1));
    forged[150] ^= 1;
    assert_eq!(
        chain.admit_transaction(&forged),
        Err(Refusal::Status(Status::InvalidSignature as u8))
    );
    assert_eq!(chain.admit_transaction(&transaction), PENDING);
    chain.commit_block(&chain.pack_block(&[forged]));
    assert_eq!(chain.list_next_block(), [transaction]);
}

/// Another validator's block takes a prefix of the pool, and evidence is up to a few blocks old.
#[test]
fn random_submissions_and_rival_blocks_yield_only_paying_transactions() {
    let mut included_count = 0;
    for seed in 0..100 {
        let (mut chain, mut random) = (
            Chain::new(MempoolOptions::default()),
            StdRng::seed_from_u64(seed),
        );
        let mut checked = Vec::new();
        for _ in 0..150 {
            let sender = random.random_range(0..ACCOUNT_COUNT);
            let nonce = chain
                .gather_evidence(&sign_payment(sender, 0, 1))
                .expected_nonce
                + random.random_range(0..4);
            let payment = Payment {
                amount: random.random_range(1..400),
                ..describe_payment(sender, nonce, random.random_range(1..100))
            };
            checked.push((payment.sign(), chain.gather_evidence(&payment.sign())));
            if random.random_bool(0.15) {
                let block = chain.build_block(&[], random.random_range(0..6));
                let statuses = chain.commit_block(&block);
                assert!(
                    statuses.iter().all(|&it| Status::is_nonce_used(it)),
                    "seed {seed}: {statuses:?}"
                );
                included_count += statuses.len();
            }
            while !checked.is_empty() && random.random_bool(0.6) {
                let (transaction, evidence) =
                    checked.swap_remove(random.random_range(0..checked.len()));
                chain.admit_with(&transaction, evidence).ok();
            }
        }
    }
    assert!(included_count > 1000, "{included_count}");
}
