//! The accounts that the stored transactions would pay into.

use std::{collections::hash_map::Entry, hash::BuildHasher};

use kiroa_ledger::AccountId;

use crate::{Candidate, HashMap};

/// The number of credits of each account. Payouts have millions of recipients, so the key is a hash
/// of the account. A collision only keeps an unpayable transaction longer.
#[derive(Debug, Default)]
pub(crate) struct PendingCredits(HashMap<u64, usize>);

impl PendingCredits {
    fn hash_account(&self, id: &AccountId) -> u64 {
        self.0.hasher().hash_one(id)
    }

    pub(crate) fn contains(&self, id: &AccountId) -> bool {
        self.0.contains_key(&self.hash_account(id))
    }

    pub(crate) fn add_transaction(&mut self, candidate: &Candidate) {
        candidate.get_envelope().visit_credits(|id, _| {
            *self.0.entry(self.hash_account(&id)).or_default() += 1;
        });
    }

    pub(crate) fn remove_transaction(&mut self, candidate: &Candidate) {
        candidate.get_envelope().visit_credits(|id, _| {
            match self.0.entry(self.hash_account(&id)) {
                Entry::Occupied(mut count) if *count.get() > 1 => *count.get_mut() -= 1,
                Entry::Occupied(count) => drop(count.remove()),
                Entry::Vacant(_) => unreachable!("a stored transaction's credits are counted"),
            }
        });
    }
}
