//! Deciding whether a transaction is stored.

use std::{
    cmp::Reverse,
    iter::{once, repeat},
    time::Instant,
};

use kiroa_ledger::{AccountId, Status};

use crate::{
    Candidate, Evidence, Funds, Mempool, Refusal,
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

/// A balance that a candidate spends.
struct Source {
    id: AccountId,
    /// What a successful operation takes, without the fee; `u64::MAX` is the whole balance.
    debit: u64,
    /// See [`Mempool::sum_earlier_reservations`].
    earlier_amount: u128,
    /// Whether a block after the evidence has taken from the balance.
    has_later_debit: bool,
    bounds: BalanceBounds,
}

impl Source {
    fn get_available_amount(&self) -> u64 {
        u128::from(self.bounds.min).saturating_sub(self.earlier_amount) as u64
    }
}

/// What evidence shows besides the balances.
struct Terms {
    min_fee: u64,
    is_permitted: bool,
    is_debit_frozen: bool,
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

/// Returns `Entry::reservations`. The first of `sources` pays `fee`.
fn list_reservations(sources: &[Source], fee: u64) -> Vec<(AccountId, u128)> {
    let pairs = sources.iter().zip(once(fee).chain(repeat(0)));
    // An operation that one balance does not cover fails, and then debits nothing.
    let is_covered = pairs.clone().all(|(it, fee)| {
        it.debit <= it.get_available_amount().saturating_sub(fee) || it.debit == u64::MAX
    });
    Vec::from_iter(pairs.map(|(it, fee)| {
        let debit = if is_covered { it.debit } else { 0 };
        (it.id, u128::from(fee) + u128::from(debit))
    }))
}

impl Mempool {
    /// Stores `candidate` if it can use its nonce and pay its fee, after the stored transactions.
    /// One whose operation will fail is stored too, because it pays. The refusal of one of
    /// [`Self::iter_stale`] removes it; a balance causes that only if its nonce is the next one and
    /// no stored transaction may pay into that balance.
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
        let is_stored = self.contains(&id);
        // The signatures are verified before the nonce, so only these statuses show them valid.
        let is_verified = Status::is_nonce_used(evidence.status)
            || evidence.status == Status::InvalidNonce as u8
            // A later block may have funded it.
            || (is_stored && evidence.status == Status::FeeUnpaid as u8);
        if !is_verified {
            return Err(Refusal::Status(evidence.status));
        }
        let later_effects = self.recent_effects.iter().take(age as usize);
        let committed_nonce = later_effects
            .clone()
            .find_map(|effects| effects.nonces.get(&validity.nonce_key).copied())
            .unwrap_or(evidence.expected_nonce);
        self.check_validity(candidate, committed_nonce)?;
        let mut sources = self.list_sources(candidate, evidence.funds.as_ref());
        let terms = match &evidence.funds {
            Some(funds) if funds.is_frozen && !candidate.is_exempt(funds.is_permitted) => {
                return Err(Refusal::Status(Status::Frozen as u8));
            }
            Some(funds) => Some(Terms {
                min_fee: funds.min_fee,
                is_permitted: funds.is_permitted,
                is_debit_frozen: funds.is_debit_frozen,
            }),
            // What one check proves would let its queue advance by one transaction for each block.
            None if is_stored => None,
            None => self.derive_terms(candidate, evidence.status, &mut sources),
        };
        for effects in later_effects.clone().rev() {
            for source in &mut sources {
                if let Some(change) = effects.balance_changes.get(&source.id) {
                    source.bounds.apply_change(change);
                    source.has_later_debit |= change.debit > 0;
                }
            }
        }
        let is_sufficient =
            evidence.funds.is_some() || !sources.iter().any(|it| it.has_later_debit);
        let Some(terms) = terms.filter(|_| is_sufficient) else {
            return Ok(Admission::NeedsFunds);
        };
        let mut restrictions = later_effects.map(|it| &it.restrictions);
        if restrictions.any(|it| candidate.is_restricted(terms.is_permitted, it)) {
            return Ok(Admission::NeedsCheck);
        }
        self.check_replacement(candidate, terms.min_fee)?;
        let payer = &sources[0];
        let available_amount = payer.get_available_amount();
        if is_stored {
            // It has been admitted, and the reservations ignore the credits that can precede it.
            if validity.nonce == committed_nonce && payer.bounds.max < charge.fee {
                if !self.is_credit_pending(&payer.id) {
                    self.remove_unpayable(&validity, payer.id, payer.bounds.max);
                    return Err(Refusal::FeeUnpaid { available_amount });
                }
                self.set_unfunded(&validity.nonce_key, true);
            }
        } else if available_amount < charge.fee {
            // The later blocks have changed the reservations, and a sweep's debit is unknown.
            return match payer.has_later_debit {
                true => Ok(Admission::NeedsCheck),
                false => Err(Refusal::FeeUnpaid { available_amount }),
            };
        }
        // On some chains, a transaction without a fee can name any asset.
        if payer.bounds.min > 0 && !candidate.is_exempt(terms.is_permitted) {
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
            reservations: list_reservations(&sources, charge.fee),
            min_fee: terms.min_fee,
            is_permitted: terms.is_permitted,
            is_debit_frozen: terms.is_debit_frozen,
            stale_height: None,
            admitted_at,
        };
        self.insert_entry(
            entry,
            committed_nonce,
            sources.iter().map(|it| (it.id, it.bounds)),
        );
        match self.contains(&id) {
            true => Ok(Admission::Pending),
            false => Err(Refusal::MempoolFull),
        }
    }

    /// Lists the balances that `candidate` spends, the payer's first, with the bounds of `funds`.
    fn list_sources(&self, candidate: &Candidate, funds: Option<&Funds>) -> Vec<Source> {
        let create_source = |id, debit, balance: Option<u64>| Source {
            id,
            debit,
            earlier_amount: self.sum_earlier_reservations(id, &candidate.validity),
            has_later_debit: false,
            bounds: balance.map_or_else(BalanceBounds::default, BalanceBounds::new_exact),
        };
        let payer = candidate.charge.payer;
        let mut sources = vec![create_source(payer, 0, funds.map(|it| it.balance))];
        for (index, (id, debit)) in candidate
            .get_envelope()
            .list_debits()
            .into_iter()
            .enumerate()
        {
            match id == payer {
                true => sources[0].debit = debit,
                false => {
                    let balance = funds.map(|it| it.debited_balances[index]);
                    sources.push(create_source(id, debit, balance));
                }
            }
        }
        sources
    }

    /// Returns what the `status` of a check shows by itself, which spares most payments their reads,
    /// and sets the lower bounds of `sources`.
    fn derive_terms(
        &self,
        candidate: &Candidate,
        status: u8,
        sources: &mut [Source],
    ) -> Option<Terms> {
        if !Status::is_nonce_used(status)
            || candidate.get_envelope().may_be_exempt()
            || sources.iter().any(|it| it.earlier_amount > 0)
        {
            return None;
        }
        for source in sources.iter_mut() {
            if status == Status::Success as u8 && source.debit < u64::MAX {
                source.bounds.min = source.debit;
            }
        }
        sources[0].bounds.min = sources[0].bounds.min.saturating_add(candidate.charge.fee);
        Some(Terms {
            min_fee: *self.min_fees.get(&candidate.charge.payer.asset)?,
            is_permitted: false,
            is_debit_frozen: status == Status::PayerFrozen as u8,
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
