//! Transactions of rules 2 that change whether others can pay, beside a sequential chain.

use std::{collections::BTreeMap, sync::Mutex, time::Instant};

use kiroa_ledger::{
    Address, Envelope, Genesis, Ledger, Leg, Operation, Output, RecordId, SigningKey, Status,
    TransactionBody,
};
use kiroa_mempool::{
    Admission, BlockLimits, Candidate, Evidence, Mempool, MempoolOptions, Refusal,
};
use kiroa_reference::DeclaredBlock;
use kiroa_types::{
    Block, BlockContext, GenesisSource, Hash, Key, Partitioning, StateVersion, Value, encode_batch,
};
use rand::{Rng, SeedableRng, rngs::StdRng};

/// The authority, and the issuer of both assets.
const ISSUER: usize = 3;
const BALANCE: u64 = 1000;
const PENDING: Result<Admission, Refusal> = Ok(Admission::Pending);

#[derive(Clone, Copy)]
struct Fields {
    sender: usize,
    sponsor: Option<usize>,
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

struct Chain {
    keys: [SigningKey; 4],
    addresses: [Address; 4],
    state: BTreeMap<Key, Value>,
    pool: Mempool,
}

impl Chain {
    fn new() -> Self {
        let keys = [1, 2, 3, 4].map(|seed| SigningKey::from_seed([seed; 32]));
        let addresses = keys.each_ref().map(|key| *key.address());
        let balances = addresses.map(Hash).map(|address| {
            [0, 1].map(|id| {
                format!(r#"{{"address": "{address}", "asset": {id}, "amount": {BALANCE}}}"#)
            })
        });
        let (issuer, balances) = (Hash(addresses[ISSUER]), balances.concat().join(","));
        let genesis = Genesis::parse(format!(
            r#"{{"chain_id": 1, "min_fee": 1, "rules": 2, "authority": "{issuer}", "balances": [{balances}],
                "assets": [{{"id": 0, "issuer": "{issuer}"}}, {{"id": 1, "issuer": "{issuer}"}}]}}"#
        ));
        let state = Mutex::new(BTreeMap::new());
        let sink = |records: &[(Key, Value)]| state.lock().unwrap().extend(records.iter().copied());
        (genesis.unwrap()).emit_records(Partitioning::new(1).unwrap(), 0, &sink);
        Self {
            keys,
            addresses,
            state: state.into_inner().unwrap(),
            pool: Mempool::new(StateVersion::default(), MempoolOptions::default()),
        }
    }

    fn sign_operation(&self, fields: Fields, operation: Operation<'_>) -> Vec<u8> {
        let body = TransactionBody {
            chain_id: 1,
            lane: fields.lane,
            asset: fields.asset,
            nonce: fields.nonce,
            expiry_height: u64::MAX,
            fee: fields.fee,
            sender: &self.addresses[fields.sender],
            fee_payer: fields.sponsor.map(|index| &self.addresses[index]),
            memo: &[],
            operation,
        };
        let find_key = |address| self.keys.iter().find(|it| it.address() == address).unwrap();
        body.sign(&Vec::from_iter(body.iter_signers().map(find_key)))
    }

    fn sign_payment(&self, fields: Fields, amount: u64) -> Vec<u8> {
        self.sign_operation(fields, Operation::Transfer(&[Output::new([9; 32], amount)]))
    }

    fn read_value(&self, key: &Key) -> Value {
        let value = self.state.get(key).copied();
        value.unwrap_or(Value::ABSENT)
    }

    fn get_context(&self, ancestor_count: usize) -> BlockContext {
        BlockContext {
            height: self.pool.version().height + 1 + ancestor_count as u64,
            fee_recipient: self.addresses[2],
        }
    }

    fn pack_block(&self, transactions: &[impl AsRef<[u8]>]) -> Block {
        Block::from_batches(self.get_context(0), &[encode_batch(transactions)]).unwrap()
    }

    fn execute_block(&self, block: &Block) -> (Vec<u8>, Vec<(Key, Value)>) {
        let declared = DeclaredBlock::new(&Ledger::VERSION_2, block);
        let values = declared.keys().iter().map(|it| self.read_value(it));
        declared.execute(&vec![true; block.transaction_count()], values.collect())
    }

    fn gather_evidence(&self, transaction: &[u8]) -> Evidence {
        let validity = Envelope::parse(transaction).unwrap().derive_validity();
        let context = BlockContext {
            fee_recipient: [0; 32],
            ..self.get_context(0)
        };
        let block = Block::from_batches(context, &[encode_batch(&[transaction])]).unwrap();
        let candidate = Candidate::parse(transaction).unwrap();
        Evidence {
            height: self.pool.version().height,
            status: self.execute_block(&block).0[0],
            expected_nonce: self.read_value(&validity.nonce_key).to_counter().unwrap(),
            funds: Some(candidate.read_funds(|key| self.read_value(&key))),
        }
    }

    /// Offers the funds only when the pool asks for them.
    fn admit_with(&mut self, transaction: &[u8], evidence: Evidence) -> Result<Admission, Refusal> {
        let (candidate, now) = (Candidate::parse(transaction).unwrap(), Instant::now());
        let check = Evidence {
            funds: None,
            ..evidence
        };
        match self.pool.admit_transaction(&candidate, check, now) {
            Ok(Admission::NeedsFunds) => self.pool.admit_transaction(&candidate, evidence, now),
            result => result,
        }
    }

    fn admit_transaction(&mut self, transaction: &[u8]) -> Result<Admission, Refusal> {
        self.admit_with(transaction, self.gather_evidence(transaction))
    }

    #[track_caller]
    fn admit_all(&mut self, transactions: &[Vec<u8>]) {
        for transaction in transactions {
            assert_eq!(self.admit_transaction(transaction), PENDING);
        }
    }

    fn recheck_stale(&mut self) {
        for candidate in Vec::from_iter(self.pool.iter_stale().cloned()) {
            self.admit_transaction(candidate.as_bytes()).ok();
        }
        assert_eq!(self.pool.iter_stale().count(), 0);
    }

    fn commit_block(&mut self, block: &Block) -> Vec<u8> {
        let (statuses, changes) = self.execute_block(block);
        self.state.extend(changes);
        let version = self.pool.version().derive_child(&block.compute_hash());
        self.pool.handle_commit(version, block, Some(&statuses));
        statuses
    }

    fn commit_rival(&mut self, transaction: Vec<u8>) {
        assert_eq!(self.commit_block(&self.pack_block(&[transaction])), [0]);
    }

    fn build_block(&self, ancestors: &[Block]) -> Block {
        let context = self.get_context(ancestors.len());
        (self.pool).build_block(context, ancestors, BlockLimits::default())
    }

    fn commit_next_block(&mut self) -> Vec<u8> {
        let statuses = self.commit_block(&self.build_block(&[]));
        self.recheck_stale();
        statuses
    }

    /// Signs the nonces 0 to 4 of lane 1 of account 0.
    fn sign_queue(&self, amount: u64) -> Vec<Vec<u8>> {
        let fields = Fields { lane: 1, ..FIRST };
        Vec::from_iter((0..5).map(|nonce| self.sign_payment(Fields { nonce, ..fields }, amount)))
    }

    /// Each has a higher priority than the payments of account 0, and keeps them from paying.
    fn sign_obstacles(&self) -> [Vec<u8>; 4] {
        let fields = Fields { fee: 9, ..FIRST };
        let [by_other, by_issuer] = [1, ISSUER].map(|sender| Fields { sender, ..fields });
        let sponsored = Fields {
            sponsor: Some(1),
            ..fields
        };
        let legs = [Leg::new(self.addresses[0], [9; 32], 0, BALANCE)];
        [
            self.sign_operation(sponsored, Operation::Sweep(&[9; 32])),
            self.sign_operation(by_other, Operation::Exchange(&legs)),
            self.sign_operation(by_issuer, Operation::SetFrozen(&self.addresses[0], true)),
            self.sign_operation(by_issuer, Operation::SetMinFee(2)),
        ]
    }
}

#[test]
fn payments_that_another_transaction_leaves_unpaid_enter_no_block_and_are_removed() {
    for obstacle in Chain::new().sign_obstacles() {
        let mut chain = Chain::new();
        chain.admit_all(&chain.sign_queue(1));
        assert_eq!(chain.admit_transaction(&obstacle), PENDING);
        let parent = chain.pack_block(&[&obstacle]);
        assert_eq!(chain.build_block(&[parent]).transaction_count(), 0);
        assert_eq!(chain.commit_next_block(), [0]);
        assert_eq!(chain.pool.count_transactions(), 0);

        let mut chain = Chain::new();
        chain.admit_all(&chain.sign_queue(1));
        chain.commit_rival(obstacle);
        assert!(chain.commit_next_block().is_empty());
        assert_eq!(chain.pool.count_transactions(), 0);
    }
}

#[test]
fn pending_debit_reserves_the_balance_whoever_pays_its_fee() {
    for obstacle in &Chain::new().sign_obstacles()[..2] {
        let mut chain = Chain::new();
        assert_eq!(chain.admit_transaction(obstacle), PENDING);
        let expected = Err(Refusal::FeeUnpaid {
            available_amount: 0,
        });
        assert_eq!(chain.admit_transaction(&chain.sign_queue(1)[0]), expected);
    }
}

#[test]
fn restriction_without_permission_delays_nobody() {
    let mut chain = Chain::new();
    let (victim, fee) = (chain.addresses[0], 9);
    let operations = [Operation::SetFrozen(&victim, true), Operation::SetMinFee(2)];
    for (sender, operation) in (1..).zip(operations) {
        chain.admit_all(&[chain.sign_operation(
            Fields {
                sender,
                fee,
                ..FIRST
            },
            operation,
        )]);
    }
    chain.admit_all(&chain.sign_queue(1));
    assert_eq!(chain.commit_next_block(), [10, 10, 0, 0, 0, 0, 0]);
}

#[test]
fn payments_stay_pending_and_commit_if_a_deposit_follows_a_sweep() {
    let mut chain = Chain::new();
    chain.admit_all(&chain.sign_queue(1));
    let [sweep, ..] = chain.sign_obstacles();
    chain.commit_rival(sweep);
    let deposit = Operation::Sweep(&chain.addresses[0]);
    chain.commit_rival(chain.sign_operation(Fields { sender: 1, ..FIRST }, deposit));
    let nonce_key = RecordId::LaneNonce(1, &chain.addresses[0]).derive_key();
    assert_eq!(chain.pool.find_pending_nonce(&nonce_key), Some(5));
    let mut forged = chain.sign_queue(1).remove(0);
    forged[150] ^= 1;
    let evidence = Evidence {
        status: Status::InvalidSignature as u8,
        ..chain.gather_evidence(&forged)
    };
    assert_eq!(chain.admit_with(&forged, evidence), PENDING);
    chain.recheck_stale();
    assert_eq!(chain.commit_next_block(), [0; 5]);
}

#[test]
fn transfers_above_the_balance_share_a_block() {
    let mut chain = Chain::new();
    chain.admit_all(&chain.sign_queue(BALANCE + 1));
    assert_eq!(chain.commit_next_block(), [9; 5]);
}

#[test]
fn transactions_behind_a_gap_reserve_only_against_their_own_lane() {
    let mut chain = Chain::new();
    let stuck = |nonce| Fields { nonce, ..FIRST };
    chain.admit_all(&[chain.sign_operation(stuck(1), Operation::Sweep(&[9; 32]))]);
    let refusal = chain.admit_transaction(&chain.sign_payment(stuck(2), 1));
    assert_eq!(refusal.unwrap_err().get_code(), "fee_unpaid");
    chain.admit_all(&chain.sign_queue(1));
    assert_eq!(chain.commit_next_block(), [0; 5]);
    chain.admit_all(&[chain.sign_payment(FIRST, 1)]);
    let refusal = chain.admit_transaction(&chain.sign_payment(Fields { lane: 2, ..FIRST }, 1));
    assert_eq!(refusal.unwrap_err().get_code(), "fee_unpaid");
    assert_eq!(chain.commit_next_block(), [0; 2]);
}

#[test]
fn fees_are_compared_as_multiples_of_the_minimum_of_their_asset() {
    let mut chain = Chain::new();
    let describe = |sender, asset, fee| Fields {
        sender,
        asset,
        fee,
        ..FIRST
    };
    // The pool must forget this minimum.
    chain.admit_all(&[chain.sign_payment(describe(2, 1, 1), 1)]);
    assert_eq!(chain.commit_next_block(), [0]);
    chain.commit_rival(chain.sign_operation(describe(ISSUER, 1, 0), Operation::SetMinFee(100)));
    let payments = [describe(0, 1, 250), describe(1, 0, 3)].map(|it| chain.sign_payment(it, 1));
    chain.admit_all(&payments);
    let block = chain.build_block(&[]);
    assert!(block.iter_transactions().eq(payments.iter().rev()));
    for (sender, asset, min_fee) in [(0, 0, 4), (1, 1, 330)] {
        let [low, high] =
            [min_fee - 1, min_fee].map(|fee| chain.sign_payment(describe(sender, asset, fee), 1));
        let min_fee = min_fee.into();
        let expected = Err(Refusal::ReplacementUnderpriced { min_fee });
        assert_eq!(chain.admit_transaction(&low), expected);
        assert_eq!(chain.admit_transaction(&high), PENDING);
    }
}

/// Signs the payments of accounts 0 and 1 to each other, in turn.
fn sign_mutual_payments(chain: &Chain, amounts: &[u64]) -> Vec<Vec<u8>> {
    let rounds = (0..).zip(amounts);
    Vec::from_iter(rounds.flat_map(|(nonce, &amount)| {
        [0, 1].map(|sender| {
            let outputs = [Output::new(chain.addresses[1 - sender], amount)];
            let fields = Fields {
                sender,
                nonce,
                ..FIRST
            };
            chain.sign_operation(fields, Operation::Transfer(&outputs))
        })
    }))
}

#[test]
fn mutual_payments_above_half_a_balance_share_a_block() {
    let mut chain = Chain::new();
    let payments = sign_mutual_payments(&chain, &[600; 20]);
    chain.admit_all(&payments);
    let parent = chain.pack_block(&payments[..11]);
    assert_eq!(chain.build_block(&[parent]).transaction_count(), 29);
    assert_eq!(chain.commit_next_block(), [0; 40]);
}

#[test]
fn mutual_payments_share_a_block_with_evidence_from_before_a_commit() {
    let mut chain = Chain::new();
    let payments = sign_mutual_payments(&chain, &[600; 20]);
    let evidence = Vec::from_iter(payments.iter().map(|it| chain.gather_evidence(it)));
    chain.commit_block(&chain.pack_block(&payments[..10]));
    for index in 10..40 {
        assert_eq!(chain.admit_with(&payments[index], evidence[index]), PENDING);
    }
    assert_eq!(chain.commit_next_block(), [0; 30]);
}

#[test]
fn mutual_exchanges_above_half_a_balance_share_a_block() {
    let mut chain = Chain::new();
    for (nonce, sender) in (0..20).flat_map(|nonce| [(nonce, 0), (nonce, 1)]) {
        let [own, other] = [sender, 1 - sender].map(|index| chain.addresses[index]);
        let legs = [Leg::new(own, other, 0, 600), Leg::new(other, own, 1, 600)];
        let fields = Fields {
            sender,
            nonce,
            fee: 2,
            ..FIRST
        };
        chain.admit_all(&[chain.sign_operation(fields, Operation::Exchange(&legs))]);
    }
    assert_eq!(chain.commit_next_block(), [0; 40]);
}

#[test]
fn exchange_with_a_frozen_leg_funds_no_payment() {
    for freeze_index in 0..4 {
        let mut chain = Chain::new();
        let [own, other, ..] = chain.addresses;
        let by_issuer = Fields {
            sender: ISSUER,
            ..FIRST
        };
        let freeze = chain.sign_operation(by_issuer, Operation::SetFrozen(&other, true));
        let deposit = Operation::Transfer(&[Output::new(other, 10)]);
        let deposit = chain.sign_operation(
            Fields {
                nonce: 1,
                ..by_issuer
            },
            deposit,
        );
        let legs = [Leg::new(other, own, 0, 2)];
        let transactions = [
            chain.sign_operation(FIRST, Operation::Exchange(&legs)),
            chain.sign_payment(Fields { nonce: 1, ..FIRST }, BALANCE / 2),
            chain.sign_payment(Fields { nonce: 2, ..FIRST }, 1),
        ];
        chain.admit_all(&transactions[..freeze_index]);
        chain.commit_rival(freeze);
        chain.commit_rival(deposit);
        chain.admit_all(&transactions[freeze_index..]);
        let debit = chain.sign_payment(Fields { lane: 1, ..FIRST }, BALANCE / 2 - 3);
        chain.commit_rival(debit);
        chain.recheck_stale();
        assert_eq!(chain.commit_next_block(), [Status::PayerFrozen as u8, 0]);
    }
}

#[test]
fn admitted_payments_survive_a_low_balance_and_a_second_check() {
    let amounts = [&[600, 990][..], &[490; 30]].concat();
    for committed_count in 0..6 {
        let mut chain = Chain::new();
        let payments = sign_mutual_payments(&chain, &amounts);
        chain.admit_all(&payments);
        chain.commit_block(&chain.pack_block(&payments[..committed_count]));
        let by_issuer = Fields {
            sender: ISSUER,
            ..FIRST
        };
        chain.commit_rival(chain.sign_operation(by_issuer, Operation::SetMinFee(1)));
        chain.recheck_stale();
        assert_eq!(
            chain.commit_next_block(),
            vec![0; payments.len() - committed_count]
        );
    }
}

#[test]
fn empty_balance_makes_only_the_next_transaction_of_a_lane_stale() {
    let mut chain = Chain::new();
    let queue = chain.sign_queue(1);
    chain.admit_all(&queue);
    for nonce in 1..20 {
        chain.admit_all(&[chain.sign_payment(
            Fields {
                lane: 2,
                nonce,
                ..FIRST
            },
            1,
        )]);
    }
    let [sweep, ..] = chain.sign_obstacles();
    chain.commit_rival(sweep);
    let stale = Vec::from_iter(chain.pool.iter_stale().map(Candidate::as_bytes));
    assert_eq!(stale, [&queue[0]]);
}

#[test]
fn deposit_after_a_failed_second_check_keeps_the_transaction() {
    let mut chain = Chain::new();
    let queue = chain.sign_queue(1);
    chain.admit_all(&queue);
    let [sweep, ..] = chain.sign_obstacles();
    chain.commit_rival(sweep);
    let evidence = chain.gather_evidence(&queue[0]);
    let deposit = Operation::Transfer(&[Output::new(chain.addresses[0], 10)]);
    chain.commit_rival(chain.sign_operation(Fields { sender: 1, ..FIRST }, deposit));
    assert_eq!(chain.admit_with(&queue[0], evidence), PENDING);
    assert_eq!(chain.commit_next_block(), [0; 5]);
}

#[test]
fn operation_above_a_balance_reserves_no_debit_whoever_pays_its_fee() {
    let chain = Chain::new();
    let by_other = Fields { sender: 1, ..FIRST };
    let create_leg = |payer: usize, amount| Leg::new(chain.addresses[payer], [9; 32], 0, amount);
    let sign_exchange = |legs: &[Leg]| {
        chain.sign_operation(Fields { fee: 2, ..by_other }, Operation::Exchange(legs))
    };
    for failing in [
        chain.sign_payment(
            Fields {
                sponsor: Some(1),
                ..FIRST
            },
            BALANCE + 1,
        ),
        sign_exchange(&[create_leg(0, BALANCE + 1)]),
        sign_exchange(&[create_leg(0, BALANCE), create_leg(1, BALANCE)]),
    ] {
        let mut chain = Chain::new();
        chain.admit_all(&[failing]);
        chain.admit_all(&chain.sign_queue(1));
        assert_eq!(chain.commit_next_block(), [9, 0, 0, 0, 0, 0]);
    }
}

fn sign_deposit(chain: &Chain, fields: Fields, recipient: usize, amount: u64) -> Vec<u8> {
    let outputs = [Output::new(chain.addresses[recipient], amount)];
    chain.sign_operation(fields, Operation::Transfer(&outputs))
}

/// Commits a sweep of the balance of `account`, as another validator's block.
fn commit_sweep(chain: &mut Chain, account: usize) {
    let fields = Fields {
        sender: account,
        lane: 9,
        ..FIRST
    };
    chain.commit_rival(chain.sign_operation(fields, Operation::Sweep(&[9; 32])));
    chain.recheck_stale();
}

/// Commits a block of another validator, while the pool has a transaction that can execute.
fn commit_busy_block(chain: &mut Chain) {
    let fields = Fields {
        sender: ISSUER,
        ..FIRST
    };
    chain.admit_all(&[chain.sign_payment(fields, 1)]);
    chain.commit_block(&chain.pack_block(&[[0]]));
}

#[test]
fn lane_with_an_empty_balance_waits_for_a_pending_credit() {
    let chain = Chain::new();
    let recipient = chain.addresses[0];
    let by_issuer = Fields {
        sender: ISSUER,
        lane: 1,
        ..FIRST
    };
    for credit in [
        sign_deposit(&chain, by_issuer, 0, 10),
        chain.sign_operation(by_issuer, Operation::Mint(&Output::new(recipient, 10))),
        chain.sign_operation(
            Fields {
                sender: 1,
                ..by_issuer
            },
            Operation::Sweep(&recipient),
        ),
    ] {
        let mut chain = Chain::new();
        chain.admit_all(&chain.sign_queue(1));
        chain.admit_all(&[credit]);
        commit_sweep(&mut chain, 0);
        for _ in 0..3 {
            commit_busy_block(&mut chain);
            assert_eq!(chain.pool.iter_stale().count(), 0);
        }
        let statuses = [(); 3].map(|()| chain.commit_next_block()).concat();
        assert_eq!(statuses, [0; 7]);
    }
}

#[test]
fn mutual_payments_of_the_whole_balance_commit_in_blocks_of_any_size() {
    for max_transaction_count in 1..8 {
        let mut chain = Chain::new();
        let amounts = [600, BALANCE - 2, BALANCE - 3, BALANCE - 4, 1];
        chain.admit_all(&sign_mutual_payments(&chain, &amounts));
        let limits = BlockLimits {
            max_transaction_count,
            ..BlockLimits::default()
        };
        let statuses = [(); 10].map(|()| {
            let block = chain.pool.build_block(chain.get_context(0), [], limits);
            let statuses = chain.commit_block(&block);
            chain.recheck_stale();
            statuses
        });
        assert_eq!(statuses.concat(), [0; 10]);
    }
}

#[test]
fn waiting_lane_is_dropped_once_its_credit_has_failed() {
    let mut chain = Chain::new();
    chain.admit_all(&chain.sign_queue(1));
    let credit = sign_deposit(&chain, Fields { sender: 1, ..FIRST }, 0, BALANCE + 1);
    chain.admit_all(&[credit]);
    commit_sweep(&mut chain, 0);
    commit_busy_block(&mut chain);
    assert_eq!(chain.pool.count_transactions(), 7);
    assert_eq!(chain.commit_next_block(), [9, 0]);
    assert_eq!(chain.pool.count_transactions(), 0);
}

/// Returns a chain on which accounts 0 and 1 have no balance, and a pending payment to each other
/// with a high fee. An exchange of all that account 2 has in asset 1 follows that of account 0.
fn create_deadlock(options: MempoolOptions) -> Chain {
    let mut chain = Chain::new();
    chain.pool = Mempool::new(StateVersion::default(), options);
    let fields = Fields { fee: 100, ..FIRST };
    let legs = [Leg::new(chain.addresses[2], chain.addresses[0], 1, BALANCE)];
    chain.admit_all(&[
        sign_deposit(&chain, fields, 1, 200),
        sign_deposit(
            &chain,
            Fields {
                sender: 1,
                ..fields
            },
            0,
            200,
        ),
        chain.sign_operation(Fields { nonce: 1, ..fields }, Operation::Exchange(&legs)),
    ]);
    commit_busy_block(&mut chain);
    commit_sweep(&mut chain, 0);
    commit_sweep(&mut chain, 1);
    commit_busy_block(&mut chain);
    assert_eq!(chain.pool.count_transactions(), 4);
    chain
}

#[test]
fn lanes_that_wait_for_each_other_enter_no_block_and_are_dropped_when_no_other_can_execute() {
    let mut chain = create_deadlock(MempoolOptions::default());
    assert_eq!(chain.commit_next_block(), [0]);
    assert_eq!(chain.pool.count_transactions(), 0);
}

#[test]
fn waiting_lane_reserves_no_balance_of_a_counterparty_and_is_evicted_first() {
    let mut chain = create_deadlock(MempoolOptions {
        max_transaction_count: 4,
        ..MempoolOptions::default()
    });
    let fields = Fields {
        sender: 2,
        asset: 1,
        ..FIRST
    };
    for nonce in 0..3 {
        chain.admit_all(&[chain.sign_payment(Fields { nonce, ..fields }, 1)]);
    }
    assert_eq!(chain.commit_next_block(), [0; 4]);
}

/// A sweep into the payer makes its balance unknown at every commit.
#[test]
fn credits_of_unknown_amounts_cause_one_check_and_keep_waiting_lanes_first_for_eviction() {
    let mut chain = Chain::new();
    let options = MempoolOptions {
        max_transaction_count: 11,
        ..MempoolOptions::default()
    };
    chain.pool = Mempool::new(StateVersion::default(), options);
    for (lane, nonce) in (0..5).flat_map(|lane| [(lane, 0), (lane, 1)]) {
        let fields = Fields {
            lane,
            nonce,
            fee: 90,
            ..FIRST
        };
        chain.admit_all(&[sign_deposit(&chain, fields, 0, 1)]);
    }
    let sign_sweep = |chain: &Chain, sender, nonce, recipient: &Address| {
        let fields = Fields {
            sender,
            sponsor: Some(ISSUER),
            lane: 9,
            nonce,
            ..FIRST
        };
        chain.sign_operation(fields, Operation::Sweep(recipient))
    };
    let [payer, intermediary, ..] = chain.addresses;
    commit_sweep(&mut chain, 1);
    for nonce in 0..3 {
        let deposit = Fields {
            sender: 2,
            nonce,
            ..FIRST
        };
        let mut block = vec![
            sign_sweep(&chain, 0, 0, &[9; 32]),
            chain.sign_operation(
                deposit,
                Operation::Transfer(&[Output::new(intermediary, 1)]),
            ),
            sign_sweep(&chain, 1, nonce + 1, &payer),
        ];
        block.drain(..usize::from(nonce > 0));
        let statuses = chain.commit_block(&chain.pack_block(&block));
        assert_eq!(statuses, vec![0; block.len()]);
        let expected_count = if nonce == 0 { 5 } else { 1 };
        assert_eq!(chain.pool.iter_stale().count(), expected_count);
        chain.recheck_stale();
        assert_eq!(chain.pool.count_transactions(), 10);
    }
    for nonce in 0..11 {
        let fields = Fields {
            sender: ISSUER,
            nonce,
            ..FIRST
        };
        chain.admit_all(&[chain.sign_payment(fields, 1)]);
    }
    assert_eq!(chain.commit_next_block(), [0; 11]);
}

#[test]
fn burn_of_a_frozen_balance_lets_no_unpaid_payment_into_a_block() {
    for committed_count in 0..=3 {
        let mut chain = Chain::new();
        let victim = chain.addresses[0];
        let operations = [
            Operation::SetFrozen(&victim, true),
            Operation::BurnFrozen(&victim, BALANCE),
            Operation::SetFrozen(&victim, false),
        ];
        let changes = Vec::from_iter((0..).zip(operations).map(|(nonce, operation)| {
            let fields = Fields {
                sender: ISSUER,
                nonce,
                fee: 9,
                ..FIRST
            };
            chain.sign_operation(fields, operation)
        }));
        chain.admit_all(&chain.sign_queue(1));
        chain.admit_all(&changes);
        chain.commit_block(&chain.pack_block(&changes[..committed_count]));
        assert_eq!(chain.commit_next_block(), vec![0; 3 - committed_count]);
        assert_eq!(chain.pool.count_transactions(), 0);
    }
}

#[test]
#[should_panic(expected = "the payments need further blocks")]
fn payments_that_a_mint_funds_share_its_block() {
    let mut chain = Chain::new();
    let by_issuer = Fields {
        sender: ISSUER,
        ..FIRST
    };
    let output = Output::new(chain.addresses[0], BALANCE);
    chain.admit_all(&[chain.sign_operation(by_issuer, Operation::Mint(&output))]);
    for (nonce, amount) in (0..).zip([600, 600, 1]) {
        chain.admit_all(&[chain.sign_payment(Fields { nonce, ..FIRST }, amount)]);
    }
    let statuses = [(); 2].map(|()| chain.commit_next_block());
    assert_eq!(statuses.concat(), [0; 4]);
    assert!(statuses[1].is_empty(), "the payments need further blocks");
}

/// Returns a chain with a pending change of the issuer of asset 1 to account 1, and then `operation`.
fn appoint_issuer(fields: Fields, operation: impl Fn(&[Address; 4]) -> Operation<'_>) -> Chain {
    let mut chain = Chain::new();
    let by_issuer = Fields {
        sender: ISSUER,
        asset: 1,
        fee: 10,
        ..FIRST
    };
    chain.admit_all(&[
        chain.sign_operation(by_issuer, Operation::SetIssuer(&chain.addresses[1])),
        chain.sign_operation(Fields { asset: 1, ..fields }, operation(&chain.addresses)),
    ]);
    chain
}

#[test]
#[should_panic(expected = "unpaid transactions")]
fn freeze_by_an_issuer_of_the_same_block_lets_no_unpaid_payment_into_it() {
    let by_successor = Fields {
        sender: 1,
        fee: 9,
        ..FIRST
    };
    let mut chain = appoint_issuer(by_successor, |it| Operation::SetFrozen(&it[0], true));
    chain.admit_all(&[chain.sign_payment(Fields { asset: 1, ..FIRST }, 1)]);
    assert_eq!(chain.commit_next_block(), [0, 0], "unpaid transactions");
    assert_eq!(chain.pool.count_transactions(), 0);
}

#[test]
fn unpermitted_min_fee_after_a_change_of_the_issuer_delays_no_payment() {
    let mut chain = Chain::new();
    let create_fields = |sender, asset, fee| Fields {
        sender,
        asset,
        fee,
        ..FIRST
    };
    let appointment = Operation::SetIssuer(&chain.addresses[1]);
    chain.admit_all(&[
        chain.sign_operation(create_fields(ISSUER, 0, 10), appointment),
        chain.sign_operation(create_fields(1, 0, 9), Operation::SetMinFee(5)),
        chain.sign_payment(create_fields(0, 1, 1), 1),
    ]);
    let statuses = chain.commit_next_block();
    assert_eq!(statuses, [0, Status::Unauthorized as u8, 0]);
}

#[test]
#[should_panic(expected = "unpaid transactions")]
fn free_transaction_of_a_replaced_issuer_enters_no_block() {
    let by_predecessor = Fields {
        sender: ISSUER,
        nonce: 1,
        fee: 0,
        ..FIRST
    };
    let mut chain = appoint_issuer(by_predecessor, |it| Operation::SetFrozen(&it[0], true));
    let statuses = chain.commit_next_block();
    assert_eq!(statuses, [0], "unpaid transactions");
}

/// Builds a block on an uncommitted one that has the obstacle of `index`, which the pool lacks.
fn check_unknown_ancestor(index: usize) {
    let mut chain = Chain::new();
    chain.admit_all(&chain.sign_queue(1));
    let parent = chain.pack_block(&[&chain.sign_obstacles()[index]]);
    let block = chain.build_block(std::slice::from_ref(&parent));
    assert_eq!(chain.commit_block(&parent), [0]);
    let statuses = chain.commit_block(&block);
    assert!(statuses.is_empty(), "unpaid transactions: {statuses:?}");
}

#[test]
fn debit_in_an_unknown_ancestor_lets_no_unpaid_payment_into_a_block() {
    check_unknown_ancestor(0);
    check_unknown_ancestor(1);
}

#[test]
#[should_panic(expected = "unpaid transactions")]
fn freeze_in_an_unknown_ancestor_lets_no_unpaid_payment_into_a_block() {
    check_unknown_ancestor(2);
}

#[test]
#[should_panic(expected = "unpaid transactions")]
fn minimum_fee_in_an_unknown_ancestor_lets_no_unpaid_payment_into_a_block() {
    check_unknown_ancestor(3);
}

fn sign_random_transaction(chain: &Chain, random: &mut StdRng) -> Vec<u8> {
    let (sender, lane) = (random.random_range(0..4), random.random_range(0..2));
    let nonce_key = RecordId::LaneNonce(lane, &chain.addresses[sender]).derive_key();
    let committed_nonce = chain.read_value(&nonce_key).to_counter().unwrap();
    let pending_nonce = chain.pool.find_pending_nonce(&nonce_key);
    let fields = Fields {
        sender,
        sponsor: random.random_bool(0.2).then(|| random.random_range(0..4)),
        lane,
        nonce: match random.random_bool(0.7) {
            true => pending_nonce.unwrap_or(committed_nonce),
            false => committed_nonce + random.random_range(0..4),
        },
        asset: random.random_range(0..2),
        fee: random.random_range(0..30),
    };
    let other = &chain.addresses[random.random_range(0..4)];
    let outputs = [Output::new(*other, random.random_range(1..BALANCE))];
    let payer = chain.addresses[random.random_range(0..4)];
    let legs = [Leg::new(
        payer,
        *other,
        random.random_range(0..2),
        outputs[0].amount(),
    )];
    let operation = match random.random_range(0..16) {
        0 | 1 => Operation::Sweep(other),
        2 | 3 if fields.sponsor.is_none() => Operation::Exchange(&legs),
        4 | 5 => Operation::SetFrozen(other, random.random_bool(0.4)),
        6 => Operation::SetMinFee(random.random_range(0..10)),
        7 => Operation::BurnFrozen(other, outputs[0].amount()),
        8 => Operation::Mint(&outputs[0]),
        9 => Operation::Hold(&outputs[0], u64::MAX),
        _ => Operation::Transfer(&outputs),
    };
    chain.sign_operation(fields, operation)
}

/// Evidence is up to a few blocks old, stale entries are decided late, proposals have ancestors, and
/// other validators commit transactions that the pool lacks.
#[test]
fn random_operations_yield_only_paying_transactions_and_leave_no_executable_one_behind() {
    let mut included_count = 0;
    for seed in 0..200 {
        let (mut chain, mut random) = (Chain::new(), StdRng::seed_from_u64(seed));
        let mut checked = Vec::new();
        for _ in 0..200 {
            let transaction = sign_random_transaction(&chain, &mut random);
            if random.random_bool(0.04) {
                chain.commit_block(&chain.pack_block(&[transaction]));
                continue;
            }
            checked.push((chain.gather_evidence(&transaction), transaction));
            if random.random_bool(0.08) {
                let mut blocks = vec![chain.build_block(&[])];
                if random.random_bool(0.5) {
                    chain
                        .admit_transaction(&sign_random_transaction(&chain, &mut random))
                        .ok();
                    blocks.push(chain.build_block(&blocks));
                }
                for block in blocks {
                    let statuses = chain.commit_block(&block);
                    let is_paid = statuses.iter().all(|&it| Status::is_nonce_used(it));
                    assert!(is_paid, "seed {seed}: {statuses:?}");
                    included_count += statuses.len();
                }
                let stale = chain.pool.iter_stale().map(|it| it.as_bytes().to_vec());
                checked.extend(stale.map(|it| (chain.gather_evidence(&it), it)));
            }
            while !checked.is_empty() && random.random_bool(0.6) {
                let (evidence, bytes) = checked.swap_remove(random.random_range(0..checked.len()));
                chain.admit_with(&bytes, evidence).ok();
            }
        }
        while chain.commit_next_block().len() + chain.commit_next_block().len() > 0 {}
        for (address, lane) in chain.addresses.iter().flat_map(|it| [(it, 0), (it, 1)]) {
            let nonce_key = RecordId::LaneNonce(lane, address).derive_key();
            let nonce = chain.read_value(&nonce_key).to_counter();
            let pending_nonce = chain.pool.find_pending_nonce(&nonce_key);
            assert_eq!(pending_nonce.or(nonce), nonce, "seed {seed}");
        }
    }
    assert!(included_count > 5000, "{included_count}");
}
