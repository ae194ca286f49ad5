//! The worst state that uncommitted transactions can leave for the stored ones.

use foldhash::HashSet;
use kiroa_ledger::{AccountId, Envelope, Restriction};
use kiroa_types::{Block, BlockContext, Key};

use crate::{HashMap, Mempool, accounts::BalanceBounds, pool::Entry};

pub(crate) struct Projection<'a> {
    pool: &'a Mempool,
    /// Those that differ from the pool's.
    bounds: HashMap<AccountId, BalanceBounds>,
    restrictions: HashSet<Restriction>,
}

impl<'a> Projection<'a> {
    pub(crate) fn new(pool: &'a Mempool) -> Self {
        Self {
            pool,
            bounds: HashMap::default(),
            restrictions: HashSet::default(),
        }
    }

    fn get_bounds(&self, id: &AccountId) -> Option<BalanceBounds> {
        let changed = self.bounds.get(id).copied();
        changed.or_else(|| self.pool.accounts.get_bounds(id))
    }

    fn update_bounds(&mut self, id: AccountId, update: impl FnOnce(&mut BalanceBounds)) {
        if let Some(mut bounds) = self.get_bounds(&id) {
            update(&mut bounds);
            self.bounds.insert(id, bounds);
        }
    }

    fn project_debit(&mut self, id: AccountId, amount: u64, is_certain: bool) {
        self.update_bounds(id, |it| match is_certain {
            true => it.apply_debit(amount),
            false => it.allow_debit(amount),
        });
    }

    fn project_credit(&mut self, id: AccountId, amount: Option<u64>, is_certain: bool) {
        self.update_bounds(id, |it| match is_certain {
            true => it.apply_credit(amount),
            false => it.allow_credit(amount),
        });
    }

    /// Returns whether `entry` is certain to pay its fee if its nonce is the next one.
    pub(crate) fn is_payable(&self, entry: &Entry) -> bool {
        let (candidate, charge) = (&entry.candidate, &entry.candidate.charge);
        entry.stale_height.is_none()
            && (self.get_bounds(&charge.payer)).is_some_and(|it| it.min >= charge.fee)
            && !candidate.is_restricted(entry.is_permitted, &self.restrictions)
    }

    /// Applies a transaction in the block of `context`, with every status that it can get. Unless
    /// `is_nonce_used`, that includes those without a fee. Its restriction counts only if the pool
    /// has its `entry` and that is permitted, because anyone could otherwise keep an account out of the
    /// blocks.
    pub(crate) fn apply_transaction(
        &mut self,
        envelope: Envelope<'_>,
        entry: Option<&Entry>,
        is_nonce_used: bool,
        context: &BlockContext,
    ) {
        let charge = envelope.derive_charge();
        let fee_recipient = AccountId {
            address: context.fee_recipient,
            ..charge.payer
        };
        self.project_debit(charge.payer, charge.fee, is_nonce_used);
        self.project_credit(fee_recipient, Some(charge.fee), is_nonce_used);
        let debits = envelope.list_debits();
        let mut may_succeed = true;
        let mut is_certain = is_nonce_used
            && envelope.needs_only_funds()
            && entry.is_some_and(|it| !it.is_debit_frozen);
        for &(id, amount) in &debits {
            let bounds = self.get_bounds(&id).unwrap_or_default();
            may_succeed &= bounds.may_cover(amount);
            is_certain &= amount <= bounds.min && amount < u64::MAX;
        }
        if may_succeed {
            for (id, amount) in debits {
                self.project_debit(id, amount, is_certain);
            }
            envelope.visit_credits(|id, amount| self.project_credit(id, amount, is_certain));
        }
        let is_permitted = entry.is_some_and(|it| it.is_permitted);
        match envelope.derive_restriction().filter(|_| is_permitted) {
            // An issuer could otherwise delay its own replacement, by changing itself in every block.
            None | Some(Restriction::Permission(_)) => {}
            Some(restriction) => drop(self.restrictions.insert(restriction)),
        }
    }

    /// Returns the nonce after `ancestors` of each stored counter that they use, or `None` for one
    /// whose nonce only their results can show.
    pub(crate) fn apply_ancestors<'b>(
        &mut self,
        ancestors: impl IntoIterator<Item = &'b Block>,
    ) -> HashMap<Key, Option<u64>> {
        let (pool, mut nonces) = (self.pool, HashMap::default());
        let contexts = ancestors.into_iter().map(|block| (block, block.context()));
        for (block, context) in contexts.filter(|(_, it)| it.height > pool.version.height) {
            for bytes in block.iter_transactions() {
                let Some(envelope) = Envelope::parse(bytes) else {
                    continue;
                };
                let validity = envelope.derive_validity();
                let entry = pool.find_copy(&validity, bytes);
                let mut is_used = false;
                if let Some(queue) = pool.queues.get(&validity.nonce_key) {
                    let nonce = nonces
                        .entry(validity.nonce_key)
                        .or_insert(Some(queue.committed_nonce));
                    if *nonce == Some(validity.nonce) {
                        is_used = context.height <= validity.expiry_height
                            && entry.is_some_and(|it| self.is_payable(it));
                        *nonce = is_used.then(|| validity.nonce + 1);
                    }
                }
                self.apply_transaction(envelope, entry, is_used, context);
            }
        }
        nonces
    }
}
