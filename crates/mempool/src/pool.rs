//! The stored transactions, and the sums of what they spend.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use kiroa_ledger::{AccountId, Validity};
use kiroa_types::{Hash, Key, StateVersion};

use crate::{
    Candidate, HashMap,
    accounts::{Accounts, BalanceBounds},
    commits::BlockEffects,
    credits::PendingCredits,
    sum_tree::SumTree,
};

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
    /// The fee for each output, as a multiple of its asset's minimum with 64 fractional bits.
    pub(crate) fee_multiple: u128,
    pub(crate) arrival_index: Reverse<u64>,
}

#[derive(Debug)]
pub(crate) struct Entry {
    pub(crate) candidate: Candidate,
    pub(crate) priority: Priority,
    /// The parts of balances that later admissions cannot count on. The first is the payer's, and
    /// includes the fee.
    pub(crate) reservations: Vec<(AccountId, u128)>,
    /// The minimum fee of its asset.
    pub(crate) min_fee: u64,
    /// See [`crate::Funds::is_permitted`].
    pub(crate) is_permitted: bool,
    /// See [`crate::Funds::is_debit_frozen`].
    pub(crate) is_debit_frozen: bool,
    /// The height from which its evidence no longer holds. It then reserves nothing, and enters no
    /// block.
    pub(crate) stale_height: Option<u64>,
    pub(crate) admitted_at: Instant,
}

impl Entry {
    /// Earlier heights come first, so that no sender can delay the checks of another without end.
    fn get_stale_rank(&self) -> Option<(u64, u64, Hash)> {
        let Candidate { validity, id, .. } = self.candidate;
        Some((self.stale_height?, validity.nonce, id))
    }

    fn get_expiry_rank(&self) -> Option<(u64, Hash)> {
        let expiry_height = self.candidate.validity.expiry_height;
        (expiry_height < u64::MAX).then_some((expiry_height, self.candidate.id))
    }
}

/// The transactions that share one nonce counter.
#[derive(Debug)]
pub(crate) struct Queue {
    /// The counter's value at the committed version.
    pub(crate) committed_nonce: u64,
    /// The first nonce from `committed_nonce` on that is not stored.
    pub(crate) pending_nonce: u64,
    /// Whether the payer of the first entry was known to have less than its fee, and no commit has
    /// shown otherwise since. The queue may never pay, so it counts as behind a gap.
    pub(crate) is_unfunded: bool,
    /// By nonce; none is below `committed_nonce`.
    pub(crate) ids: BTreeMap<u64, Hash>,
    /// The reservations of all entries that are not stale, by account and nonce.
    reservations: SumTree<(AccountId, u64)>,
    /// The queue's member of `Mempool::eviction_order`.
    eviction_rank: Option<EvictionRank>,
}

impl Queue {
    /// Returns the nonce below which the entries are *executable*, and reserve funds in
    /// `Mempool::accounts`.
    fn get_executable_end(&self) -> u64 {
        match self.is_unfunded {
            true => 0,
            false => self.pending_nonce,
        }
    }
}

/// Only a queue's last transaction is evicted, which leaves no gap. One behind a gap, or a stale
/// one, goes first, because it may never pay the fee that it offers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct EvictionRank {
    is_funded: bool,
    priority: Priority,
    id: Hash,
}

/// Signed transactions that wait for a block.
#[derive(Debug)]
pub struct Mempool {
    pub(crate) options: MempoolOptions,
    pub(crate) version: StateVersion,
    /// None has reached its expiry height.
    pub(crate) entries: HashMap<Hash, Entry>,
    /// By the key of the nonce counter; none is empty.
    pub(crate) queues: HashMap<Key, Queue>,
    pub(crate) accounts: Accounts,
    pub(crate) credits: PendingCredits,
    /// Whether the last commit left a queue whose first entry may be able to pay.
    pub(crate) can_progress: bool,
    /// Whether any queue may have [`Queue::is_unfunded`].
    pub(crate) has_unfunded_queue: bool,
    /// The minimum fees at `version`, of assets that exist.
    pub(crate) min_fees: HashMap<u32, u64>,
    /// Newest first; the first is that of `version`.
    pub(crate) recent_effects: VecDeque<BlockEffects>,
    pub(crate) arrival_count: u64,
    pub(crate) expiry_order: BTreeSet<(u64, Hash)>,
    stale_order: BTreeSet<(u64, u64, Hash)>,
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
            accounts: Accounts::default(),
            credits: PendingCredits::default(),
            can_progress: true,
            has_unfunded_queue: false,
            min_fees: HashMap::default(),
            recent_effects: VecDeque::new(),
            arrival_count: 0,
            expiry_order: BTreeSet::new(),
            stale_order: BTreeSet::new(),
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
        self.entries.contains_key(id)
    }

    /// Returns the lowest nonce of the counter `nonce_key` that is neither used nor stored, or
    /// `None` if no transaction of that counter is stored.
    pub fn find_pending_nonce(&self, nonce_key: &Key) -> Option<u64> {
        Some(self.queues.get(nonce_key)?.pending_nonce)
    }

    /// Returns the stored transactions that may no longer be able to pay after a commit. Each enters
    /// no block until [`Self::admit_transaction`] has kept or removed it, which this order suits.
    pub fn iter_stale(&self) -> impl Iterator<Item = &Candidate> {
        let ranks = self.stale_order.iter();
        ranks.map(|(_, _, id)| &self.entries[id].candidate)
    }

    /// Returns what `account` may spend before the transaction of `validity`: in the lower nonces of
    /// its own queue, and in the executable entries of the others.
    pub(crate) fn sum_earlier_reservations(&self, account: AccountId, validity: &Validity) -> u128 {
        let reserved_amount = self.accounts.get_reserved_amount(&account);
        let Some(queue) = self.queues.get(&validity.nonce_key) else {
            return reserved_amount;
        };
        let sum_below = |nonce| queue.reservations.sum_below(&(account, nonce));
        reserved_amount + sum_below(validity.nonce) - sum_below(queue.get_executable_end())
    }

    /// Returns whether a stored transaction may still pay into `account`.
    pub(crate) fn is_credit_pending(&self, account: &AccountId) -> bool {
        self.can_progress && self.credits.contains(account)
    }

    /// Sets [`Queue::is_unfunded`]. A change takes one step for each entry before the first gap.
    pub(crate) fn set_unfunded(&mut self, nonce_key: &Key, is_unfunded: bool) {
        let queue = self.queues.get_mut(nonce_key);
        let Some(queue) = queue.filter(|it| it.is_unfunded != is_unfunded) else {
            return;
        };
        queue.is_unfunded = is_unfunded;
        self.has_unfunded_queue |= is_unfunded;
        for (_, id) in queue.ids.range(..queue.pending_nonce) {
            match queue.is_unfunded {
                true => self.accounts.release_funds(&self.entries[id]),
                false => self.accounts.reserve_funds(&self.entries[id]),
            }
        }
        self.update_queue(nonce_key);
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
        // Only a removal undoes this, so the steps are amortized over the admissions.
        while let Some(id) = queue.ids.get(&queue.pending_nonce) {
            if !queue.is_unfunded {
                self.accounts.reserve_funds(&self.entries[id]);
            }
            queue.pending_nonce += 1;
        }
        let entry = &self.entries[&id];
        let rank = EvictionRank {
            is_funded: last_nonce < queue.get_executable_end() && entry.stale_height.is_none(),
            priority: entry.priority,
            id,
        };
        queue.eviction_rank = Some(rank);
        self.eviction_order.insert(rank);
    }

    /// Adds `entry` to every index. Its queue must exist, and lack its nonce.
    fn link_entry(&mut self, entry: Entry) {
        let Candidate { id, validity, .. } = entry.candidate;
        let queue = self.queues.get_mut(&validity.nonce_key);
        let queue = queue.expect("an entry has a queue");
        let previous_id = queue.ids.insert(validity.nonce, id);
        assert_eq!(previous_id, None, "a nonce has one transaction");
        self.accounts.add_references(&entry);
        if entry.stale_height.is_none() {
            for &(account, amount) in &entry.reservations {
                queue.reservations.insert((account, validity.nonce), amount);
            }
        }
        if validity.nonce < queue.get_executable_end() {
            self.accounts.reserve_funds(&entry);
        }
        self.credits.add_transaction(&entry.candidate);
        self.stale_order.extend(entry.get_stale_rank());
        self.expiry_order.extend(entry.get_expiry_rank());
        self.byte_count += entry.candidate.bytes.len();
        self.entries.insert(id, entry);
    }

    /// Undoes [`Self::link_entry`]. The caller links a replacement, or moves the queue's nonces.
    fn unlink_entry(&mut self, id: Hash) -> Entry {
        let entry = self.entries.remove(&id).expect("a queued id has an entry");
        let validity = entry.candidate.validity;
        let queue = self.queues.get_mut(&validity.nonce_key);
        let queue = queue.expect("an entry has a queue");
        queue.ids.remove(&validity.nonce);
        if validity.nonce < queue.get_executable_end() {
            self.accounts.release_funds(&entry);
        }
        self.credits.remove_transaction(&entry.candidate);
        match entry.get_stale_rank() {
            Some(rank) => drop(self.stale_order.remove(&rank)),
            None => (entry.reservations.iter())
                .for_each(|&(account, _)| queue.reservations.remove(&(account, validity.nonce))),
        }
        if let Some(rank) = entry.get_expiry_rank() {
            self.expiry_order.remove(&rank);
        }
        self.accounts.remove_references(&entry);
        self.byte_count -= entry.candidate.bytes.len();
        entry
    }

    /// Stores `entry` instead of any other with its nonce, and evicts transactions until the bounds
    /// hold. `bounds` are those of the balances that it spends.
    pub(crate) fn insert_entry(
        &mut self,
        entry: Entry,
        committed_nonce: u64,
        bounds: impl Iterator<Item = (AccountId, BalanceBounds)>,
    ) {
        let validity = entry.candidate.validity;
        let queue = self.queues.entry(validity.nonce_key).or_insert(Queue {
            committed_nonce,
            pending_nonce: committed_nonce,
            is_unfunded: false,
            ids: BTreeMap::new(),
            reservations: SumTree::default(),
            eviction_rank: None,
        });
        if let Some(&replaced_id) = queue.ids.get(&validity.nonce) {
            self.unlink_entry(replaced_id);
        }
        self.link_entry(entry);
        for (id, bounds) in bounds {
            self.accounts.update_bounds(&id, |it| it.intersect(bounds));
        }
        self.update_queue(&validity.nonce_key);
        while self.entries.len() > self.options.max_transaction_count
            || self.byte_count > self.options.max_bytes
        {
            let rank = self.eviction_order.first();
            self.remove_entry(rank.expect("every queue has a rank").id);
        }
    }

    /// Removes a transaction whose nonce stays unused, so that its successors are behind a gap.
    pub(crate) fn remove_entry(&mut self, id: Hash) {
        let validity = self.unlink_entry(id).candidate.validity;
        let queue = self.queues.get_mut(&validity.nonce_key);
        let queue = queue.expect("an entry has a queue");
        if validity.nonce < queue.get_executable_end() {
            for (_, id) in queue.ids.range(validity.nonce..queue.pending_nonce) {
                self.accounts.release_funds(&self.entries[id]);
            }
        }
        queue.pending_nonce = queue.pending_nonce.min(validity.nonce);
        self.update_queue(&validity.nonce_key);
    }

    /// Removes the entries from the nonce of `validity` on, up to the first whose fee is not known
    /// to be unpayable by a `payer` with at most `max_balance`.
    pub(crate) fn remove_unpayable(
        &mut self,
        validity: &Validity,
        payer: AccountId,
        max_balance: u64,
    ) {
        let ids = self.queues[&validity.nonce_key].ids.range(validity.nonce..);
        let unpayable = ids.map(|(_, id)| *id).take_while(|id| {
            let charge = &self.entries[id].candidate.charge;
            charge.payer == payer && charge.fee > max_balance
        });
        for id in Vec::from_iter(unpayable) {
            self.remove_entry(id);
        }
    }

    /// Records that a committed transaction has used `nonce` of the counter `nonce_key`.
    pub(crate) fn advance_queue(&mut self, nonce_key: &Key, nonce: u64) {
        let Some(queue) = self.queues.get_mut(nonce_key) else {
            return;
        };
        assert_eq!(queue.committed_nonce, nonce, "no nonce is skipped");
        queue.committed_nonce += 1;
        match queue.ids.get(&nonce) {
            Some(&id) => drop(self.unlink_entry(id)),
            None => queue.pending_nonce += 1,
        }
        self.update_queue(nonce_key);
    }

    pub(crate) fn mark_stale(&mut self, id: Hash) {
        let entry = self.unlink_entry(id);
        let nonce_key = entry.candidate.validity.nonce_key;
        self.link_entry(Entry {
            stale_height: Some(self.version.height),
            ..entry
        });
        self.update_queue(&nonce_key);
    }

    /// Removes the transactions beyond their time to live. It visits every transaction.
    pub fn remove_expired(&mut self, now: Instant) {
        let is_expired = |entry: &&Entry| {
            now.saturating_duration_since(entry.admitted_at) >= self.options.time_to_live
        };
        let entries = self.entries.values().filter(is_expired);
        for id in Vec::from_iter(entries.map(|entry| entry.candidate.id)) {
            self.remove_entry(id);
        }
    }
}
