//! The stored transactions, and their removal.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use foldhash::HashMap;
use kiroa_ledger::{Envelope, Status};
use kiroa_types::{Block, Hash, Key, StateVersion};

use crate::Candidate;

/// Evidence is usable until this many further blocks have committed.
pub(crate) const RECENT_BLOCK_COUNT: usize = 16;

/// The bounds of a [`Mempool`].
#[derive(Clone, Copy, Debug)]
pub struct MempoolOptions {
    /// Maximum number of transactions.
    pub max_transaction_count: usize,
    /// Maximum total size of the transactions.
    pub max_bytes: usize,
    /// A transaction's nonce must be less than this far above the committed nonce.
    pub max_nonce_distance: u64,
    /// A transaction is dropped this long after its admission.
    pub time_to_live: Duration,
}

impl Default for MempoolOptions {
    fn default() -> Self {
        Self {
            max_transaction_count: 500_000,
            max_bytes: 256 << 20,
            max_nonce_distance: 16_384,
            time_to_live: Duration::from_secs(600),
        }
    }
}

/// The greater one enters a block first and is evicted last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Priority {
    pub(crate) fee_per_unit: u64,
    pub(crate) arrival_index: Reverse<u64>,
}

#[derive(Debug)]
pub(crate) struct Entry {
    pub(crate) candidate: Candidate,
    pub(crate) priority: Priority,
    /// The part of the payer's balance that later admissions cannot count on.
    pub(crate) reserved_amount: u128,
    pub(crate) admitted_at: Instant,
}

/// The transactions that share one nonce counter.
#[derive(Debug)]
pub(crate) struct Queue {
    /// The counter's value at the committed version.
    pub(crate) committed_nonce: u64,
    /// By nonce; none is below `committed_nonce`.
    pub(crate) ids: BTreeMap<u64, Hash>,
    /// The queue's member of `Mempool::eviction_order`.
    eviction_rank: Option<EvictionRank>,
}

/// Only a queue's last transaction is evicted, which leaves no gap. One behind a gap goes first,
/// because it may never pay the fee that it offers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct EvictionRank {
    is_executable: bool,
    priority: Priority,
    id: Hash,
}

/// What one committed block changed, for evidence that precedes it.
#[derive(Debug, Default)]
pub(crate) struct BlockEffects {
    pub(crate) nonces: HashMap<Key, u64>,
    /// Upper bounds, by the key of the balance.
    pub(crate) debits: HashMap<Key, u128>,
}

/// Signed transactions that wait for a block.
#[derive(Debug)]
pub struct Mempool {
    pub(crate) options: MempoolOptions,
    pub(crate) version: StateVersion,
    pub(crate) entries: HashMap<Hash, Entry>,
    /// By the key of the nonce counter; none is empty.
    pub(crate) queues: HashMap<Key, Queue>,
    /// The sum of `Entry::reserved_amount`, by the key of the balance; none is 0.
    pub(crate) reserved_amounts: HashMap<Key, u128>,
    /// Newest first; the first is that of `version`.
    pub(crate) recent_effects: VecDeque<BlockEffects>,
    pub(crate) arrival_count: u64,
    eviction_order: BTreeSet<EvictionRank>,
    byte_count: usize,
}

impl Mempool {
    /// Creates an empty pool on the committed `version`.
    pub fn new(version: StateVersion, options: MempoolOptions) -> Self {
        Self {
            options,
            version,
            entries: HashMap::default(),
            queues: HashMap::default(),
            reserved_amounts: HashMap::default(),
            recent_effects: VecDeque::new(),
            arrival_count: 0,
            eviction_order: BTreeSet::new(),
            byte_count: 0,
        }
    }

    /// Returns the version of the last [`Self::handle_commit`].
    pub fn version(&self) -> StateVersion {
        self.version
    }

    /// Returns the number of stored transactions.
    pub fn count_transactions(&self) -> usize {
        self.entries.len()
    }

    /// Returns whether a transaction with `id` is stored and has not reached its expiry height.
    pub fn contains(&self, id: &Hash) -> bool {
        let entry = self.entries.get(id);
        entry.is_some_and(|it| it.candidate.validity.expiry_height > self.version.height)
    }

    /// Returns the lowest nonce of the counter `nonce_key` that is neither used nor stored, or
    /// `None` if no transaction of that counter is stored.
    pub fn find_pending_nonce(&self, nonce_key: &Key) -> Option<u64> {
        let queue = self.queues.get(nonce_key)?;
        (queue.committed_nonce..)
            .find(|nonce| !queue.ids.get(nonce).is_some_and(|id| self.contains(id)))
    }

    /// Restores the invariants of the queue of `nonce_key` after a change.
    fn update_queue(&mut self, nonce_key: &Key) {
        let Some(queue) = self.queues.get_mut(nonce_key) else {
            return;
        };
        if let Some(rank) = queue.eviction_rank.take() {
            self.eviction_order.remove(&rank);
        }
        let Some((&last_nonce, &id)) = queue.ids.last_key_value() else {
            self.queues.remove(nonce_key);
            return;
        };
        let rank = EvictionRank {
            is_executable: last_nonce - queue.committed_nonce < queue.ids.len() as u64,
            priority: self.entries[&id].priority,
            id,
        };
        queue.eviction_rank = Some(rank);
        self.eviction_order.insert(rank);
    }

    /// Stores `entry`, whose nonce must be free, and evicts transactions until the bounds hold.
    pub(crate) fn insert_entry(&mut self, entry: Entry, committed_nonce: u64) {
        let Candidate {
            id,
            validity,
            charge,
            ..
        } = entry.candidate;
        let queue = self.queues.entry(validity.nonce_key).or_insert(Queue {
            committed_nonce,
            ids: BTreeMap::new(),
            eviction_rank: None,
        });
        let previous_id = queue.ids.insert(validity.nonce, id);
        assert_eq!(previous_id, None, "a nonce has one transaction");
        if entry.reserved_amount > 0 {
            *self.reserved_amounts.entry(charge.balance_key).or_default() += entry.reserved_amount;
        }
        self.byte_count += entry.candidate.bytes.len();
        self.entries.insert(id, entry);
        self.update_queue(&validity.nonce_key);
        while self.entries.len() > self.options.max_transaction_count
            || self.byte_count > self.options.max_bytes
        {
            let rank = self.eviction_order.first();
            self.remove_entry(rank.expect("every queue has a rank").id);
        }
    }

    pub(crate) fn remove_entry(&mut self, id: Hash) {
        let entry = self.entries.remove(&id).expect("a queued id has an entry");
        let Candidate {
            validity, charge, ..
        } = entry.candidate;
        self.byte_count -= entry.candidate.bytes.len();
        if let Some(amount) = self.reserved_amounts.get_mut(&charge.balance_key) {
            *amount -= entry.reserved_amount;
            if *amount == 0 {
                self.reserved_amounts.remove(&charge.balance_key);
            }
        }
        let queue = self.queues.get_mut(&validity.nonce_key);
        let queue = queue.expect("an entry has a queue");
        queue.ids.remove(&validity.nonce);
        self.update_queue(&validity.nonce_key);
    }

    /// Removes the transactions that the next block cannot include, and those beyond their time to
    /// live. It visits every transaction.
    pub fn remove_expired(&mut self, now: Instant) {
        let is_expired = |entry: &&Entry| {
            entry.candidate.validity.expiry_height <= self.version.height
                || now.saturating_duration_since(entry.admitted_at) >= self.options.time_to_live
        };
        let entries = self.entries.values().filter(is_expired);
        for id in Vec::from_iter(entries.map(|entry| entry.candidate.id)) {
            self.remove_entry(id);
        }
    }

    /// Applies the committed `block`, which gave `version` and `receipts`. Without the receipts, or
    /// after a skipped height, the stored nonces are unknown, so the pool becomes empty. A repeated
    /// height has no effect.
    pub fn handle_commit(&mut self, version: StateVersion, block: &Block, receipts: Option<&[u8]>) {
        if version.height <= self.version.height {
            return;
        }
        let Some(receipts) = receipts.filter(|_| version.height == self.version.height + 1) else {
            *self = Self::new(version, self.options);
            return;
        };
        let mut effects = BlockEffects::default();
        for (bytes, &status) in block.iter_transactions().zip(receipts) {
            if let Some(envelope) = Envelope::parse(bytes) {
                self.apply_receipt(bytes, envelope, status, &mut effects);
            }
        }
        self.version = version;
        self.recent_effects.push_front(effects);
        self.recent_effects.truncate(RECENT_BLOCK_COUNT);
    }

    fn apply_receipt(
        &mut self,
        bytes: &[u8],
        envelope: Envelope<'_>,
        status: u8,
        effects: &mut BlockEffects,
    ) {
        let validity = envelope.derive_validity();
        let queue = self.queues.get(&validity.nonce_key);
        let stored_id = queue.and_then(|queue| queue.ids.get(&validity.nonce).copied());
        if !Status::is_nonce_used(status) {
            // The failure of a forged copy, or of a misplaced one, says nothing about the stored bytes.
            if let Some(id) = stored_id
                && self.entries[&id].candidate.bytes == bytes
                && status != Status::InvalidNonce as u8
            {
                self.remove_entry(id);
            }
            return;
        }
        let (charge, next_nonce) = (envelope.derive_charge(), validity.nonce.saturating_add(1));
        let debit = if status == 0 { charge.debit } else { 0 };
        effects.nonces.insert(validity.nonce_key, next_nonce);
        *effects.debits.entry(charge.balance_key).or_default() +=
            u128::from(charge.fee) + u128::from(debit);
        if let Some(id) = stored_id {
            self.remove_entry(id);
        }
        if let Some(queue) = self.queues.get_mut(&validity.nonce_key) {
            assert_eq!(queue.committed_nonce, validity.nonce, "no nonce is skipped");
            queue.committed_nonce = next_nonce;
            self.update_queue(&validity.nonce_key);
        }
    }
}
