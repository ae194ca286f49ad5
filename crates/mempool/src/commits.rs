//! Applying a committed block.

use foldhash::HashSet;
use kiroa_ledger::{AccountId, Charge, Envelope, Restriction, Status, Validity};
use kiroa_types::{Block, BlockContext, Hash, Key, StateVersion};

use crate::{HashMap, Mempool, accounts::BalanceChange, pool::Entry};

/// What one committed block changed, for evidence that precedes it.
#[derive(Debug, Default)]
pub(crate) struct BlockEffects {
    pub(crate) nonces: HashMap<Key, u64>,
    pub(crate) balance_changes: HashMap<AccountId, BalanceChange>,
    pub(crate) restrictions: HashSet<Restriction>,
}

impl BlockEffects {
    fn add_debit(&mut self, id: AccountId, amount: u64) {
        let change = self.balance_changes.entry(id).or_default();
        change.debit = change.debit.saturating_add(amount);
    }

    fn add_credit(&mut self, id: AccountId, amount: Option<u64>) {
        let change = self.balance_changes.entry(id).or_default();
        change.credit.apply_credit(amount);
    }
}

impl Mempool {
    /// Evidence is usable until more than this number of further blocks have committed.
    pub const MAX_EVIDENCE_AGE: u64 = 16;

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
        let (mut effects, context) = (BlockEffects::default(), block.context());
        for (bytes, &status) in block.iter_transactions().zip(receipts) {
            let Some(envelope) = Envelope::parse(bytes) else {
                continue;
            };
            let validity = envelope.derive_validity();
            if Status::is_nonce_used(status) {
                (effects.nonces).insert(validity.nonce_key, validity.nonce.saturating_add(1));
                self.advance_queue(&validity.nonce_key, validity.nonce);
                self.apply_effects(envelope, status, context, &mut effects);
            } else if status != Status::InvalidNonce as u8
                // The failure of a forged copy, or of a misplaced one, says nothing about the stored bytes.
                && let Some(entry) = self.find_copy(&validity, bytes)
            {
                self.remove_entry(entry.candidate.id);
            }
        }
        self.version = version;
        while let Some(&(expiry_height, id)) = self.expiry_order.first()
            && expiry_height <= version.height
        {
            self.remove_entry(id);
        }
        self.invalidate_evidence(&effects.restrictions);
        self.recent_effects.push_front(effects);
        (self.recent_effects).truncate(Self::MAX_EVIDENCE_AGE as usize);
    }

    /// Returns the entry that has exactly `bytes`.
    pub(crate) fn find_copy(&self, validity: &Validity, bytes: &[u8]) -> Option<&Entry> {
        let queue = self.queues.get(&validity.nonce_key)?;
        let entry = &self.entries[queue.ids.get(&validity.nonce)?];
        (entry.candidate.bytes == bytes).then_some(entry)
    }

    /// Applies a transaction that has paid its fee to the balances and minimum fees.
    fn apply_effects(
        &mut self,
        envelope: Envelope<'_>,
        status: u8,
        context: &BlockContext,
        effects: &mut BlockEffects,
    ) {
        let (accounts, charge) = (&mut self.accounts, envelope.derive_charge());
        let fee_recipient = AccountId {
            address: context.fee_recipient,
            ..charge.payer
        };
        effects.add_debit(charge.payer, charge.fee);
        accounts.update_bounds(&charge.payer, |it| it.apply_debit(charge.fee));
        effects.add_credit(fee_recipient, Some(charge.fee));
        accounts.update_bounds(&fee_recipient, |it| it.apply_credit(Some(charge.fee)));
        let debits = envelope.list_debits();
        // The builder then knows that further such debits fail, and need not wait for each result.
        if status == Status::InsufficientFunds as u8
            && let [(id, amount)] = debits[..]
            && amount < u64::MAX
        {
            accounts.update_bounds(&id, |it| it.max = it.max.min(amount - 1));
        }
        if status != Status::Success as u8 {
            return;
        }
        for (id, amount) in debits {
            effects.add_debit(id, amount);
            accounts.update_bounds(&id, |it| it.apply_debit(amount));
        }
        envelope.visit_credits(|id, amount| {
            effects.add_credit(id, amount);
            accounts.update_bounds(&id, |it| it.apply_credit(amount));
        });
        let restriction = envelope.derive_restriction();
        effects.restrictions.extend(restriction);
        match restriction {
            Some(Restriction::Freeze(id)) => {
                effects.add_debit(id, u64::MAX);
                accounts.update_bounds(&id, |it| it.allow_debit(u64::MAX));
            }
            Some(Restriction::MinFee(_)) => self.min_fees.clear(),
            Some(Restriction::Permission(_)) | None => {}
        }
    }

    /// Marks the entries that `restrictions` concern as stale, and those of [`Self::review_queues`].
    fn invalidate_evidence(&mut self, restrictions: &HashSet<Restriction>) {
        let mut ids = self.review_queues();
        if !restrictions.is_empty() {
            let entries = self.entries.values();
            let restricted =
                entries.filter(|it| it.candidate.is_restricted(it.is_permitted, restrictions));
            ids.extend(restricted.map(|it| it.candidate.id));
        }
        for id in ids {
            if self.entries[&id].stale_height.is_none() {
                self.mark_stale(id);
            }
        }
    }

    /// Updates which queues are unfunded. Returns the next entry of each queue whose payer is not known
    /// to cover its fee, unless it waits for a pending credit. Credits can still fund the later ones.
    fn review_queues(&mut self) -> Vec<Hash> {
        if !self.has_unfunded_queue && self.accounts.are_fees_covered() {
            self.can_progress = true;
            return Vec::new();
        }
        (self.can_progress, self.has_unfunded_queue) = (false, false);
        let (mut uncovered, mut changes) = (Vec::new(), Vec::new());
        for (nonce_key, queue) in &self.queues {
            let mut is_unfunded = false;
            if let Some(&id) = queue.ids.get(&queue.committed_nonce) {
                let Charge { payer, fee, .. } = self.entries[&id].candidate.charge;
                let bounds = self.accounts.get_bounds(&payer).unwrap_or_default();
                let may_pay = bounds.max >= fee;
                self.can_progress |= may_pay;
                if bounds.min < fee {
                    is_unfunded = queue.is_unfunded || !may_pay;
                    uncovered.push((id, payer, is_unfunded, may_pay));
                }
            }
            self.has_unfunded_queue |= is_unfunded;
            changes.extend((is_unfunded != queue.is_unfunded).then_some((*nonce_key, is_unfunded)));
        }
        for (nonce_key, is_unfunded) in changes {
            self.set_unfunded(&nonce_key, is_unfunded);
        }
        // After a credit of an unknown amount, one check gives the balance for all waiting queues.
        let mut checked_payers = HashSet::default();
        uncovered.retain(|&(_, payer, is_unfunded, may_pay)| {
            let is_waiting = is_unfunded && self.is_credit_pending(&payer);
            !is_waiting || (may_pay && checked_payers.insert(payer))
        });
        Vec::from_iter(uncovered.into_iter().map(|(id, ..)| id))
    }
}
