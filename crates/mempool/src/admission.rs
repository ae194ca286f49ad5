//! Deciding whether a transaction is stored.

use std::{cmp::Reverse, time::Instant};

use bytes::Bytes;
use kiroa_ledger::{Charge, Envelope, Status, Validity};
use kiroa_types::Hash;
use serde::{Deserialize, Serialize};

use crate::{
    Mempool,
    pool::{Entry, Priority},
};

/// A replacement raises the fee by at least this fraction of the old one, so that a sender cannot
/// have many transactions checked and gossiped for one fee.
const REPLACEMENT_FEE_DIVISOR: u64 = 10;

/// A well-formed transaction.
#[derive(Clone, Debug)]
pub struct Candidate {
    pub(crate) bytes: Bytes,
    pub(crate) id: Hash,
    pub(crate) validity: Validity,
    pub(crate) charge: Charge,
}

impl Candidate {
    /// Returns `None` if `bytes` are malformed. It copies them, because a slice of a request would
    /// keep the whole request in memory.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let envelope = Envelope::parse(bytes)?;
        Some(Self {
            bytes: Bytes::copy_from_slice(bytes),
            id: envelope.compute_id(),
            validity: envelope.derive_validity(),
            charge: envelope.derive_charge(),
        })
    }

    /// Returns the encoded transaction.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns `transaction_id`.
    pub fn id(&self) -> &Hash {
        &self.id
    }
}

/// The payer's records.
#[derive(Clone, Copy, Debug)]
pub struct Funds {
    /// The value of `Charge::balance_key`.
    pub balance: u64,
    /// Whether any of `Envelope::derive_frozen_keys` is present.
    pub is_frozen: bool,
}

/// What the cluster says about a transaction, at a version that the pool had.
#[derive(Clone, Copy, Debug)]
pub struct Evidence {
    /// The height of that version.
    pub height: u64,
    /// The status of an independent check.
    pub status: u8,
    /// The expected nonce of that check.
    pub expected_nonce: u64,
    /// Needed only after [`Admission::NeedsFunds`].
    pub funds: Option<Funds>,
}

/// The reason that a transaction is not stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Execution would end with this status, without using the nonce.
    #[error("the transaction would get status {0} ({name})", name = self.get_code())]
    Status(u8),
    /// The nonce is below the committed one.
    #[error("the nonce is already used; the committed nonce is {committed_nonce}")]
    NonceUsed {
        /// The sender's nonce.
        committed_nonce: u64,
    },
    /// The nonce is too far above the committed one.
    #[error("the nonce is above {max_nonce}; send it again once earlier ones have committed")]
    NonceTooHigh {
        /// The highest nonce that the pool takes now.
        max_nonce: u64,
    },
    /// The balance does not cover the fee after the payer's pending transactions.
    #[error("the payer has {available_amount} after its pending transactions, less than the fee")]
    FeeUnpaid {
        /// What remains of the balance.
        available_amount: u64,
    },
    /// Another transaction with this nonce is stored.
    #[error(
        "another transaction with this nonce is pending; replacing it needs a fee of {min_fee}"
    )]
    ReplacementUnderpriced {
        /// The lowest fee that replaces it.
        min_fee: u128,
    },
    /// The pool is full of transactions with a higher priority.
    #[error("the mempool is full of transactions with an equal or higher fee")]
    MempoolFull,
}

impl Refusal {
    /// Returns a stable name.
    pub fn get_code(&self) -> &'static str {
        match *self {
            Self::Status(byte) => Status::from_byte(byte).map_or("unknown_status", Status::as_str),
            Self::NonceUsed { .. } => "nonce_used",
            Self::NonceTooHigh { .. } => "nonce_too_high",
            Self::FeeUnpaid { .. } => "fee_unpaid",
            Self::ReplacementUnderpriced { .. } => "replacement_underpriced",
            Self::MempoolFull => "mempool_full",
        }
    }
}

/// The result of [`Mempool::admit_transaction`], unless that is a [`Refusal`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// The id is stored, or was already.
    Pending,
    /// The check does not show that the fee can be paid, because the nonce is in the future or the
    /// payer has other transactions. Call again with [`Evidence::funds`].
    NeedsFunds,
    /// Too many blocks have committed since the evidence. Check again.
    NeedsCheck,
}

impl Mempool {
    /// Stores `candidate` if it can use its nonce and pay its fee, after the stored transactions.
    /// One whose operation will fail is stored too, because it pays.
    pub fn admit_transaction(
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
        if self.contains(&id) {
            return Ok(Admission::Pending);
        }
        let age = self.version.height.checked_sub(evidence.height);
        let Some(age) = age.filter(|&age| age <= self.recent_effects.len() as u64) else {
            return Ok(Admission::NeedsCheck);
        };
        // The signatures are verified before the nonce, so only these statuses show them valid.
        let is_payable = Status::is_nonce_used(evidence.status);
        if !is_payable && evidence.status != Status::InvalidNonce as u8 {
            return Err(Refusal::Status(evidence.status));
        }
        let later_effects = self.recent_effects.iter().take(age as usize);
        let committed_nonce = later_effects
            .clone()
            .find_map(|effects| effects.nonces.get(&validity.nonce_key).copied())
            .unwrap_or(evidence.expected_nonce);
        let later_debits: u128 = later_effects
            .filter_map(|effects| effects.debits.get(&charge.balance_key))
            .sum();
        let replaced_id = self.check_nonce(candidate, committed_nonce)?;
        let is_sole_spender =
            later_debits == 0 && !self.reserved_amounts.contains_key(&charge.balance_key);
        let debit = match evidence.funds {
            Some(Funds {
                is_frozen: true, ..
            }) => return Err(Refusal::Status(Status::Frozen as u8)),
            Some(funds) => {
                let balance = u128::from(funds.balance).saturating_sub(later_debits);
                // The later blocks may have paid in as well, and a sweep's debit is only a bound.
                match self.reserve_funds(candidate, balance) {
                    Err(_) if later_debits > 0 => return Ok(Admission::NeedsCheck),
                    result => result?,
                }
            }
            None if is_payable && is_sole_spender && evidence.status == 0 => charge.debit,
            None if is_payable && is_sole_spender => 0,
            None => return Ok(Admission::NeedsFunds),
        };
        if let Some(replaced_id) = replaced_id {
            self.remove_entry(replaced_id);
        }
        self.arrival_count += 1;
        let entry = Entry {
            candidate: candidate.clone(),
            priority: Priority {
                fee_per_unit: charge.fee / charge.fee_units,
                arrival_index: Reverse(self.arrival_count),
            },
            reserved_amount: u128::from(charge.fee) + u128::from(debit),
            admitted_at: now,
        };
        self.insert_entry(entry, committed_nonce);
        match self.contains(&id) {
            true => Ok(Admission::Pending),
            false => Err(Refusal::MempoolFull),
        }
    }

    /// Returns the id that `candidate` would replace.
    fn check_nonce(
        &self,
        candidate: &Candidate,
        committed_nonce: u64,
    ) -> Result<Option<Hash>, Refusal> {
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
        let queue = self.queues.get(&validity.nonce_key);
        let Some(id) = queue.and_then(|queue| queue.ids.get(&validity.nonce)) else {
            return Ok(None);
        };
        let stored = &self.entries[id].candidate;
        let increase = stored.charge.fee.div_ceil(REPLACEMENT_FEE_DIVISOR).max(1);
        let min_fee = u128::from(stored.charge.fee) + u128::from(increase);
        let is_live = stored.validity.expiry_height > self.version.height;
        match is_live && u128::from(candidate.charge.fee) < min_fee {
            true => Err(Refusal::ReplacementUnderpriced { min_fee }),
            false => Ok(Some(*id)),
        }
    }

    /// Returns the debit to reserve beside the fee. It removes the transactions with higher nonces
    /// whose fees `candidate` leaves unpaid.
    fn reserve_funds(&mut self, candidate: &Candidate, balance: u128) -> Result<u64, Refusal> {
        let Candidate {
            validity, charge, ..
        } = candidate;
        let queue = self.queues.get(&validity.nonce_key);
        let same_or_later = Vec::from_iter(
            queue
                .into_iter()
                .flat_map(|queue| queue.ids.range(validity.nonce..))
                .map(|(_, id)| &self.entries[id])
                .filter(|entry| entry.candidate.charge.balance_key == charge.balance_key),
        );
        let reserved_amount = self.reserved_amounts.get(&charge.balance_key);
        let later_amount: u128 = same_or_later.iter().map(|it| it.reserved_amount).sum();
        let earlier_amount = reserved_amount.unwrap_or(&0) - later_amount;
        let available_amount = balance.saturating_sub(earlier_amount) as u64;
        let remainder = available_amount.checked_sub(charge.fee);
        let remainder = remainder.ok_or(Refusal::FeeUnpaid { available_amount })?;
        // An operation that the balance does not cover fails, and then debits nothing.
        let is_debited = charge.debit <= remainder || charge.debit == u64::MAX;
        let debit = if is_debited { charge.debit } else { 0 };
        let mut remainder = u128::from(remainder.saturating_sub(debit));
        let mut unpaid_ids = Vec::new();
        for entry in same_or_later {
            if entry.candidate.validity.nonce == validity.nonce {
                continue;
            }
            if remainder < entry.candidate.charge.fee.into() {
                unpaid_ids.push(entry.candidate.id);
            }
            remainder = remainder.saturating_sub(entry.reserved_amount);
        }
        unpaid_ids.into_iter().for_each(|id| self.remove_entry(id));
        Ok(debit)
    }
}
