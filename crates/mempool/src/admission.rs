//! Deciding whether a transaction is stored.

use std::{cmp::Reverse, time::Instant};

use kiroa_ledger::{AccountId, Charge, Status};

use crate::{
    Candidate, Evidence, Mempool, Refusal,
    accounts::BalanceBounds,
    pool::{Entry, Priority},
};

/// A replacement raises the fee by at least this fraction of the old one, so that a sender cannot
/// have many transactions checked and gossiped for one fee.
const REPLACEMENT_FEE_DIVISOR: u128 = 10;

/// The result of [`Mempool::admit_transaction`], unless that is a [`Refusal`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// The id is stored, or was already.
    Pending,
    /// The check does not suffice, for example because the nonce is in the future or the payer has
    /// other transactions. Call again with [`Evidence::funds`].
    NeedsFunds,
    /// The blocks that have committed since the evidence may have invalidated it. Check again.
    NeedsCheck,
}

/// What evidence shows at the pool's version.
struct Terms {
    /// Of the payer.
    bounds: BalanceBounds,
    min_fee: u64,
    is_permitted: bool,
}

/// Returns the fee that is as many times the minimum of a new transaction's asset as that of `stored`
/// is of its own.
fn convert_fee(stored: &Entry, asset: u32, min_fee: u64) -> u128 {
    let charge = &stored.candidate.charge;
    match charge.payer.asset == asset {
        true => charge.fee.into(),
        false => (u128::from(charge.fee) * u128::from(min_fee.max(1)))
            .div_ceil(stored.min_fee.max(1).into()),
    }
}

/// Returns `Entry::reservations`, for a payer that has `remainder` after the fee.
fn list_reservations(candidate: &Candidate, remainder: u64) -> Vec<(AccountId, u128)> {
    let Charge { payer, fee, .. } = candidate.charge;
    let mut reservations = vec![(payer, u128::from(fee))];
    for (id, amount) in candidate.get_envelope().list_debits() {
        if id != payer {
            reservations.push((id, amount.into()));
        } else if amount <= remainder || amount == u64::MAX {
            // An operation that the balance does not cover fails, and then debits nothing.
            reservations[0].1 += u128::from(amount);
        }
    }
    reservations
}

impl Mempool {
    /// Stores `candidate` if it can use its nonce and pay its fee, after the stored transactions.
    /// One whose operation will fail is stored too, because it pays. The refusal of one of
    /// [`Self::iter_stale`] removes it.
    pub fn admit_transaction(
        &mut self,
        candidate: &Candidate,
        evidence: Evidence,
        now: Instant,
    ) -> Result<Admission, Refusal> {
        let id = candidate.id;
        // The evidence of a copy with other signatures says nothing about the stored bytes.
        if let Some(stored) = self.entries.get(&id)
            && (stored.stale_height.is_none() || stored.candidate.bytes != candidate.bytes)
        {
            return Ok(Admission::Pending);
        }
        let result = self.store_candidate(candidate, evidence, now);
        if result.is_err() && self.contains(&id) {
            self.remove_entry(id);
        }
        result
    }

    fn store_candidate(
        &mut self,
        candidate: &Candidate,
        evidence: Evidence,
        now: Instant,
    ) -> Result<Admission, Refusal> {
        let Candidate {
            id,
            validity,
            charge,
            ..
        } = *candidate;
        let age = self.version.height.checked_sub(evidence.height);
        let Some(age) = age.filter(|&age| age <= self.recent_effects.len() as u64) else {
            return Ok(Admission::NeedsCheck);
        };
        // The signatures are verified before the nonce, so only these statuses show them valid.
        if !Status::is_nonce_used(evidence.status) && evidence.status != Status::InvalidNonce as u8
        {
            return Err(Refusal::Status(evidence.status));
        }
        let mut later_effects = self.recent_effects.iter().take(age as usize);
        let committed_nonce = later_effects
            .clone()
            .find_map(|effects| effects.nonces.get(&validity.nonce_key).copied())
            .unwrap_or(evidence.expected_nonce);
        self.check_validity(candidate, committed_nonce)?;
        let later_debits = later_effects
            .clone()
            .filter_map(|effects| effects.debits.get(&charge.payer).copied())
            .fold(0, u64::saturating_add);
        let earlier_amount = self.sum_earlier_reservations(candidate);
        let terms = match evidence.funds {
            Some(funds) if funds.is_frozen && !candidate.is_exempt(funds.is_permitted) => {
                return Err(Refusal::Status(Status::Frozen as u8));
            }
            Some(funds) => Some(Terms {
                bounds: BalanceBounds {
                    min: funds.balance.saturating_sub(later_debits),
                    // The later blocks may have paid in as well.
                    max: if age == 0 { funds.balance } else { u64::MAX },
                },
                min_fee: funds.min_fee,
                is_permitted: funds.is_permitted,
            }),
            None if later_debits > 0 || earlier_amount > 0 => None,
            None => self.derive_terms(candidate, evidence.status),
        };
        let Some(terms) = terms else {
            return Ok(Admission::NeedsFunds);
        };
        if later_effects.any(|it| candidate.is_restricted(terms.is_permitted, &it.restrictions)) {
            return Ok(Admission::NeedsCheck);
        }
        self.check_replacement(candidate, terms.min_fee)?;
        let available_amount = u128::from(terms.bounds.min).saturating_sub(earlier_amount) as u64;
        let remainder = match available_amount.checked_sub(charge.fee) {
            Some(remainder) => remainder,
            // A sweep's debit is only a bound.
            None if later_debits > 0 => return Ok(Admission::NeedsCheck),
            None => return Err(Refusal::FeeUnpaid { available_amount }),
        };
        // On some chains, a transaction without a fee can name any asset.
        if terms.bounds.min > 0 && !candidate.is_exempt(terms.is_permitted) {
            self.min_fees.insert(charge.payer.asset, terms.min_fee);
        }
        self.arrival_count += 1;
        let (arrival_index, admitted_at) = match self.entries.get(&id) {
            Some(stale) => (stale.priority.arrival_index, stale.admitted_at),
            None => (Reverse(self.arrival_count), now),
        };
        let fee_per_unit = u128::from(charge.fee / charge.fee_units);
        let entry = Entry {
            candidate: candidate.clone(),
            priority: Priority {
                fee_multiple: (fee_per_unit << 64) / u128::from(terms.min_fee.max(1)),
                arrival_index,
            },
            reservations: list_reservations(candidate, remainder),
            min_fee: terms.min_fee,
            is_permitted: terms.is_permitted,
            stale_height: None,
            admitted_at,
        };
        self.insert_entry(entry, committed_nonce, terms.bounds);
        match self.contains(&id) {
            true => Ok(Admission::Pending),
            false => Err(Refusal::MempoolFull),
        }
    }

    /// Returns what the `status` of a check shows by itself, which spares most payments their reads.
    fn derive_terms(&self, candidate: &Candidate, status: u8) -> Option<Terms> {
        let (envelope, charge) = (candidate.get_envelope(), &candidate.charge);
        if !Status::is_nonce_used(status) || envelope.may_be_exempt() {
            return None;
        }
        let mut debits = envelope.list_debits().into_iter();
        let own_debit = debits.find(|&(id, amount)| id == charge.payer && amount < u64::MAX);
        let paid_amount = own_debit.filter(|_| status == 0).map_or(0, |it| it.1);
        Some(Terms {
            bounds: BalanceBounds {
                min: charge.fee.saturating_add(paid_amount),
                max: u64::MAX,
            },
            min_fee: *self.min_fees.get(&charge.payer.asset)?,
            is_permitted: false,
        })
    }

    fn check_validity(&self, candidate: &Candidate, committed_nonce: u64) -> Result<(), Refusal> {
        let validity = &candidate.validity;
        let max_nonce =
            committed_nonce.saturating_add(self.options.max_nonce_distance.saturating_sub(1));
        if validity.nonce < committed_nonce {
            return Err(Refusal::NonceUsed { committed_nonce });
        }
        if validity.expiry_height <= self.version.height {
            return Err(Refusal::Status(Status::Expired as u8));
        }
        if validity.nonce > max_nonce {
            return Err(Refusal::NonceTooHigh { max_nonce });
        }
        Ok(())
    }

    /// Fails if another id has the nonce of `candidate`, whose asset's minimum is `asset_min_fee`,
    /// with too similar a fee.
    fn check_replacement(&self, candidate: &Candidate, asset_min_fee: u64) -> Result<(), Refusal> {
        let (validity, charge) = (&candidate.validity, &candidate.charge);
        let queue = self.queues.get(&validity.nonce_key);
        let stored_id = queue.and_then(|queue| queue.ids.get(&validity.nonce));
        let Some(stored_id) = stored_id.filter(|&&id| id != candidate.id) else {
            return Ok(());
        };
        let fee = convert_fee(&self.entries[stored_id], charge.payer.asset, asset_min_fee);
        let min_fee = fee.saturating_add(fee.div_ceil(REPLACEMENT_FEE_DIVISOR).max(1));
        match u128::from(charge.fee) < min_fee {
            true => Err(Refusal::ReplacementUnderpriced { min_fee }),
            false => Ok(()),
        }
    }
}
