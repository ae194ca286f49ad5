//! What the pool knows of the balances that its transactions spend.

use kiroa_ledger::AccountId;

use crate::{HashMap, pool::Entry};

/// The range of a balance. A check proves only a lower bound, and a sweep credits an unknown amount.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BalanceBounds {
    pub(crate) min: u64,
    pub(crate) max: u64,
}

impl Default for BalanceBounds {
    fn default() -> Self {
        Self {
            min: 0,
            max: u64::MAX,
        }
    }
}

impl BalanceBounds {
    pub(crate) fn new_exact(balance: u64) -> Self {
        Self {
            min: balance,
            max: balance,
        }
    }

    pub(crate) fn intersect(&mut self, other: Self) {
        (self.min, self.max) = (self.min.max(other.min), self.max.min(other.max));
        debug_assert!(self.min <= self.max, "both ranges contain the balance");
    }

    /// Applies a debit that has happened; `u64::MAX` is the whole balance.
    pub(crate) fn apply_debit(&mut self, amount: u64) {
        self.min = self.min.saturating_sub(amount);
        self.max = self.max.saturating_sub(amount);
    }

    /// Returns whether a debit can succeed; `u64::MAX` is the whole balance.
    pub(crate) fn may_cover(&self, amount: u64) -> bool {
        amount <= self.max || amount == u64::MAX
    }

    /// Applies a debit that may fail.
    pub(crate) fn allow_debit(&mut self, amount: u64) {
        if self.may_cover(amount) {
            self.min = self.min.saturating_sub(amount);
        }
    }

    /// Applies a credit that has happened; `None` is an unknown amount.
    pub(crate) fn apply_credit(&mut self, amount: Option<u64>) {
        self.min = self.min.saturating_add(amount.unwrap_or(0));
        self.allow_credit(amount);
    }

    /// Applies a credit that may fail; `None` is an unknown amount.
    pub(crate) fn allow_credit(&mut self, amount: Option<u64>) {
        self.max = self.max.saturating_add(amount.unwrap_or(u64::MAX));
    }

    pub(crate) fn apply_change(&mut self, change: &BalanceChange) {
        let is_debit_exact = change.debit < u64::MAX;
        let add_net = |bound: u64, credit: u64, debit: u64| {
            let sum = (u128::from(bound) + u128::from(credit)).saturating_sub(debit.into());
            u64::try_from(sum).unwrap_or(u64::MAX)
        };
        self.min = match is_debit_exact {
            true => add_net(self.min, change.credit.min, change.debit),
            false => 0,
        };
        self.max = match is_debit_exact && change.credit.max < u64::MAX {
            true => add_net(self.max, change.credit.max, change.debit),
            false => self.max.saturating_add(change.credit.max),
        };
    }
}

/// The sums of what one block has taken from a balance and added to it.
#[derive(Debug)]
pub(crate) struct BalanceChange {
    /// `u64::MAX` is an unknown amount.
    pub(crate) debit: u64,
    pub(crate) credit: BalanceBounds,
}

impl Default for BalanceChange {
    fn default() -> Self {
        Self {
            debit: 0,
            credit: BalanceBounds::new_exact(0),
        }
    }
}

#[derive(Debug, Default)]
struct Account {
    /// At the committed version.
    bounds: BalanceBounds,
    /// The number of entries that name the account in their reservations; above 0.
    reference_count: usize,
    /// The reservations of the executable entries that are not stale.
    reserved_amount: u128,
    /// The fees in `reserved_amount`.
    reserved_fees: u128,
}

/// The accounts that the stored transactions spend from.
#[derive(Debug, Default)]
pub(crate) struct Accounts(HashMap<AccountId, Account>);

impl Accounts {
    /// Returns `None` if no stored transaction spends from `id`.
    pub(crate) fn get_bounds(&self, id: &AccountId) -> Option<BalanceBounds> {
        Some(self.0.get(id)?.bounds)
    }

    pub(crate) fn update_bounds(
        &mut self,
        id: &AccountId,
        update: impl FnOnce(&mut BalanceBounds),
    ) {
        if let Some(account) = self.0.get_mut(id) {
            update(&mut account.bounds);
        }
    }

    pub(crate) fn get_reserved_amount(&self, id: &AccountId) -> u128 {
        self.0.get(id).map_or(0, |account| account.reserved_amount)
    }

    /// Returns whether every account is known to cover the fees of its executable entries.
    pub(crate) fn are_fees_covered(&self) -> bool {
        (self.0.values()).all(|it| it.reserved_fees <= it.bounds.min.into())
    }

    fn get_referenced(&mut self, id: &AccountId) -> &mut Account {
        self.0.get_mut(id).expect("a reservation has an account")
    }

    pub(crate) fn add_references(&mut self, entry: &Entry) {
        for &(id, _) in &entry.reservations {
            self.0.entry(id).or_default().reference_count += 1;
        }
    }

    pub(crate) fn remove_references(&mut self, entry: &Entry) {
        for (id, _) in &entry.reservations {
            let account = self.get_referenced(id);
            account.reference_count -= 1;
            if account.reference_count == 0 {
                let sums = (account.reserved_amount, account.reserved_fees);
                assert_eq!(sums, (0, 0), "only stored entries reserve funds");
                self.0.remove(id);
            }
        }
    }

    fn update_sums(&mut self, entry: &Entry, combine: impl Fn(u128, u128) -> u128) {
        if entry.stale_height.is_some() {
            return;
        }
        let charge = &entry.candidate.charge;
        for (id, amount) in &entry.reservations {
            let account = self.get_referenced(id);
            account.reserved_amount = combine(account.reserved_amount, *amount);
            if *id == charge.payer {
                account.reserved_fees = combine(account.reserved_fees, charge.fee.into());
            }
        }
    }

    pub(crate) fn reserve_funds(&mut self, entry: &Entry) {
        self.update_sums(entry, u128::strict_add);
    }

    pub(crate) fn release_funds(&mut self, entry: &Entry) {
        self.update_sums(entry, u128::strict_sub);
    }
}
