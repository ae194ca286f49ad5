//! The checks and operations of a well-formed transaction, under either rules version.

use super::{
    Rules, State,
    state::{Asset, Config},
};
use crate::{
    transaction::{Hold, HoldId, Leg, Operation, Transaction},
    trie::Hash,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Status {
    Success = 0,
    Malformed = 1,
    WrongChain = 2,
    Expired = 3,
    FeeTooLow = 4,
    InvalidSignature = 5,
    InvalidNonce = 6,
    Frozen = 7,
    FeeUnpaid = 8,
    InsufficientFunds = 9,
    Unauthorized = 10,
    SupplyOverflow = 11,
    AssetExists = 12,
    UnknownAsset = 13,
    PayerFrozen = 14,
    UnknownHold = 15,
    HoldExpired = 16,
}

pub(crate) struct BlockContext {
    pub(crate) height: u64,
    pub(crate) fee_recipient: Hash,
    pub(crate) rules: Rules,
}

/// Returns `status` as an error unless `condition` holds.
fn require_condition(condition: bool, status: Status) -> Result<(), Status> {
    condition.then_some(()).ok_or(status)
}

impl State {
    /// Returns the status as an error if the transaction did not use its nonce.
    pub(crate) fn execute_transaction(
        &mut self,
        transaction: &Transaction<'_>,
        is_signed: bool,
        context: &BlockContext,
    ) -> Result<Status, Status> {
        let Transaction {
            asset, sender, fee, ..
        } = *transaction;
        self.check_transaction(transaction, is_signed, context)?;
        let payer = transaction.fee_payer.unwrap_or(sender);
        self.debit_balance(asset, payer, fee.into())
            .or(Err(Status::FeeUnpaid))?;
        self.credit_balance(asset, context.fee_recipient, fee);
        self.increment_nonce(sender, transaction.lane);
        let result = self.execute_operation(transaction, context);
        Ok(result.err().unwrap_or(Status::Success))
    }

    /// Returns whether the sender is permitted, or `None` if anyone may send the operation.
    fn is_permitted(&self, transaction: &Transaction<'_>) -> Option<bool> {
        use Operation::*;
        let is_issuer = self.get_issuer(transaction.asset) == Some(transaction.sender);
        let is_authority = self.get_authority() == Some(transaction.sender);
        match transaction.operation {
            Mint(..) | Burn(_) | SetFrozen(..) | BurnFrozen(..) => Some(is_issuer),
            SetIssuer(_) => Some(is_issuer || is_authority),
            CreateAsset { .. } | SetMinFee(_) | SetAuthority(_) => Some(is_authority),
            Transfer(_) | Sweep(_) | Exchange(_) | Hold(_) | Capture(..) | Void(_) => None,
        }
    }

    /// Applies the checks before that of the payer's balance.
    fn check_transaction(
        &self,
        transaction: &Transaction<'_>,
        is_signed: bool,
        context: &BlockContext,
    ) -> Result<(), Status> {
        let Transaction {
            asset,
            sender,
            fee,
            ref operation,
            ..
        } = *transaction;
        let is_permitted = self.is_permitted(transaction);
        let needs_own_config = context.rules == Rules::Native && is_permitted.is_none();
        require_condition(
            !needs_own_config || self.find_config(asset).is_some(),
            Status::UnknownAsset,
        )?;
        let config = self.get_config(asset);
        require_condition(transaction.chain_id == config.chain_id, Status::WrongChain)?;
        require_condition(context.height <= transaction.expiry_height, Status::Expired)?;
        let is_void_by_issuer =
            matches!(operation, Operation::Void(_)) && self.get_issuer(asset) == Some(sender);
        let is_exempt = context.rules.get_version(context.height) == 2
            && fee == 0
            && (is_permitted == Some(true) || is_void_by_issuer);
        let fee_factor = match operation {
            Operation::Transfer(outputs) => outputs.len(),
            Operation::Exchange(legs) => legs.len(),
            _ => 1,
        };
        let is_fee_sufficient = u128::from(fee) >= u128::from(config.min_fee) * fee_factor as u128;
        require_condition(is_exempt || is_fee_sufficient, Status::FeeTooLow)?;
        if let (Operation::Exchange(legs), 0) = (operation, config.min_fee) {
            let is_free = |leg: &Leg| match context.rules {
                Rules::Native => self.find_config(leg.asset).is_none_or(|it| it.min_fee == 0),
                _ => self.get_config(leg.asset).min_fee == 0,
            };
            require_condition(legs.iter().all(is_free), Status::FeeTooLow)?;
        }
        require_condition(is_signed, Status::InvalidSignature)?;
        require_condition(
            transaction.nonce == self.get_nonce(sender, transaction.lane),
            Status::InvalidNonce,
        )?;
        let payer = transaction.fee_payer.unwrap_or(sender);
        let is_frozen = self.is_frozen(asset, sender) || self.is_frozen(asset, payer);
        require_condition(is_exempt || !is_frozen, Status::Frozen)
    }

    fn execute_operation(
        &mut self,
        transaction: &Transaction<'_>,
        context: &BlockContext,
    ) -> Result<(), Status> {
        let BlockContext { height, rules, .. } = *context;
        let Transaction {
            asset,
            sender,
            chain_id,
            lane,
            nonce,
            ..
        } = *transaction;
        require_condition(
            self.is_permitted(transaction) != Some(false),
            Status::Unauthorized,
        )?;
        let record = self.get_asset(asset).ok_or(Status::Unauthorized);
        match transaction.operation {
            Operation::Transfer(ref outputs) => {
                let total = outputs.iter().map(|(_, amount)| u128::from(*amount)).sum();
                self.debit_balance(asset, sender, total)?;
                for &(recipient, amount) in outputs {
                    self.credit_balance(asset, recipient, amount);
                }
            }
            Operation::Sweep(recipient) => {
                let amount = self.get_balance(asset, sender);
                self.set_balance(asset, sender, 0);
                self.credit_balance(asset, recipient, amount);
            }
            Operation::Mint(recipient, amount) => {
                let supply = record?
                    .supply
                    .checked_add(amount)
                    .ok_or(Status::SupplyOverflow)?;
                self.set_asset(asset, Asset { supply, ..record? });
                self.credit_balance(asset, recipient, amount);
            }
            Operation::Burn(amount) => self.burn_balance(asset, record?, sender, amount)?,
            Operation::SetFrozen(address, is_frozen) => {
                let is_allowed =
                    address != sender || (!is_frozen && rules.get_version(height) == 2);
                require_condition(is_allowed, Status::Unauthorized)?;
                self.set_frozen(asset, address, is_frozen);
            }
            Operation::BurnFrozen(address, amount) => {
                require_condition(self.is_frozen(asset, address), Status::Unauthorized)?;
                self.burn_balance(asset, record?, address, amount)?;
            }
            Operation::SetIssuer(issuer) => self.set_asset(asset, Asset { issuer, ..record? }),
            Operation::CreateAsset { issuer, min_fee } => {
                require_condition(record.is_err(), Status::AssetExists)?;
                self.set_asset(asset, Asset { issuer, supply: 0 });
                self.set_config(asset, Config { chain_id, min_fee });
            }
            Operation::SetMinFee(min_fee) => {
                record?;
                self.set_config(asset, Config { chain_id, min_fee });
            }
            Operation::SetAuthority(authority) => {
                require_condition(
                    transaction.fee_payer == Some(authority),
                    Status::Unauthorized,
                )?;
                self.set_authority(authority);
            }
            Operation::Exchange(ref legs) => self.execute_exchange(legs)?,
            Operation::Hold(hold) => {
                require_condition(height <= hold.expiry_height, Status::HoldExpired)?;
                self.debit_balance(asset, sender, hold.amount.into())?;
                self.set_hold(
                    asset,
                    HoldId {
                        payer: sender,
                        lane,
                        nonce,
                    },
                    Some(hold),
                );
            }
            Operation::Capture(id, amount) => {
                let hold = self.find_hold(asset, id)?;
                require_condition(sender == hold.recipient, Status::Unauthorized)?;
                require_condition(height <= hold.expiry_height, Status::HoldExpired)?;
                require_condition(!self.is_frozen(asset, id.payer), Status::PayerFrozen)?;
                require_condition(amount <= hold.amount, Status::InsufficientFunds)?;
                self.set_hold(asset, id, None);
                self.credit_balance(asset, sender, amount);
                self.credit_balance(asset, id.payer, hold.amount - amount);
            }
            Operation::Void(id) => {
                let hold = self.find_hold(asset, id)?;
                let is_party = sender == hold.recipient || Some(sender) == self.get_issuer(asset);
                require_condition(
                    is_party || height > hold.expiry_height,
                    Status::Unauthorized,
                )?;
                self.set_hold(asset, id, None);
                self.credit_balance(asset, id.payer, hold.amount);
            }
        }
        Ok(())
    }

    fn execute_exchange(&mut self, legs: &[Leg]) -> Result<(), Status> {
        let is_frozen = |leg: &Leg| self.is_frozen(leg.asset, leg.payer);
        require_condition(!legs.iter().any(is_frozen), Status::PayerFrozen)?;
        for leg in legs {
            let debits = legs
                .iter()
                .filter(|it| (it.payer, it.asset) == (leg.payer, leg.asset));
            let total: u128 = debits.map(|it| u128::from(it.amount)).sum();
            require_condition(
                total <= self.get_balance(leg.asset, leg.payer).into(),
                Status::InsufficientFunds,
            )?;
        }
        for leg in legs {
            self.debit_balance(leg.asset, leg.payer, leg.amount.into())?;
            self.credit_balance(leg.asset, leg.recipient, leg.amount);
        }
        Ok(())
    }

    fn find_hold(&self, asset: u32, id: HoldId) -> Result<Hold, Status> {
        self.get_holds()
            .get(&(asset, id))
            .copied()
            .ok_or(Status::UnknownHold)
    }

    fn debit_balance(&mut self, asset: u32, address: Hash, amount: u128) -> Result<(), Status> {
        let remainder = u128::from(self.get_balance(asset, address)).checked_sub(amount);
        self.set_balance(
            asset,
            address,
            remainder.ok_or(Status::InsufficientFunds)? as u64,
        );
        Ok(())
    }

    fn burn_balance(
        &mut self,
        asset: u32,
        record: Asset,
        address: Hash,
        amount: u64,
    ) -> Result<(), Status> {
        self.debit_balance(asset, address, amount.into())?;
        let supply = record.supply - amount;
        self.set_asset(asset, Asset { supply, ..record });
        Ok(())
    }
}
