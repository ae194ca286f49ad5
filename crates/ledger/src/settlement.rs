//! Exchanges and holds: their slots and their effects.

use kiroa_types::{AccessMode, SlotState};

use crate::{
    Address, AssetRecord, ChainConfig, HoldId, HoldRecord, Leg, Operation, RecordId, Status,
    TransactionBody,
    execution::{SENDER_BALANCE_SLOT, debit_balance, is_absent, require},
};

/// The payer's flag and balance, the recipient's balance, and the asset's config.
const SLOTS_PER_LEG: usize = 4;

/// An exchange, hold, capture or void in the block at `height`.
#[derive(Clone, Copy)]
pub(crate) struct Settlement<'a> {
    pub(crate) sender: &'a Address,
    pub(crate) height: u64,
    pub(crate) operation: Operation<'a>,
}

/// Calls `declare` for each slot of the operation of `body`, if that is a settlement.
pub(crate) fn declare_slots(
    body: &TransactionBody<'_>,
    mut declare: impl FnMut(RecordId<'_>, AccessMode),
) {
    use AccessMode::{Credit, Read, Write};
    let asset = body.asset;
    match body.operation {
        Operation::Exchange(legs) => {
            for leg in legs {
                declare(RecordId::Frozen(leg.asset(), &leg.payer), Read);
                declare(RecordId::Balance(leg.asset(), &leg.payer), Write);
                declare(RecordId::Balance(leg.asset(), &leg.recipient), Credit);
                declare(RecordId::AssetConfig(leg.asset()), Read);
            }
        }
        Operation::Hold(..) => {
            let id = HoldId::new(*body.sender, body.lane, body.nonce);
            declare(RecordId::Hold(asset, &id), Write);
        }
        Operation::Capture(id, _) => {
            declare(RecordId::Hold(asset, id), Write);
            declare(RecordId::Balance(asset, &id.payer), Credit);
            declare(RecordId::Frozen(asset, &id.payer), Read);
        }
        Operation::Void(id) => {
            declare(RecordId::Hold(asset, id), Write);
            declare(RecordId::Balance(asset, &id.payer), Credit);
            declare(RecordId::Asset(asset), Read);
        }
        _ => {}
    }
}

/// Moves every leg or none.
fn exchange_legs(legs: &[Leg], first_slot: usize, state: &mut SlotState<'_>) -> Result<(), Status> {
    let iter_slots = || legs.iter().zip((first_slot..).step_by(SLOTS_PER_LEG));
    for (_, slot) in iter_slots() {
        require(is_absent(state, slot), Status::PayerFrozen)?;
    }
    for (leg, slot) in iter_slots() {
        let same_balance = legs
            .iter()
            .filter(|it| it.payer == leg.payer && it.asset() == leg.asset());
        let total: u128 = same_balance.map(|it| u128::from(it.amount())).sum();
        let balance = state.read_counter(slot + 1).unwrap_or(0);
        require(total <= balance.into(), Status::InsufficientFunds)?;
    }
    for (leg, slot) in iter_slots() {
        debit_balance(state, slot + 1, leg.amount(), Status::InsufficientFunds)?;
        state.add_credit(slot + 2, leg.amount());
    }
    Ok(())
}

impl Settlement<'_> {
    /// Returns whether the issuer voids a hold. Otherwise a thief could put the largest supply in a
    /// hold, where nobody can burn it.
    pub(crate) fn is_void_by_issuer(&self, first_slot: usize, state: &mut SlotState<'_>) -> bool {
        matches!(self.operation, Operation::Void(_))
            && AssetRecord::decode(state.read_value(first_slot + 2).as_bytes())
                .is_some_and(|asset| asset.issuer == *self.sender)
    }

    /// Returns whether the asset of a leg has a minimum fee above 0. `default_slot` has the config
    /// of an asset without its own.
    #[inline(never)]
    pub(crate) fn has_priced_leg(
        &self,
        first_slot: usize,
        default_slot: Option<usize>,
        state: &mut SlotState<'_>,
    ) -> bool {
        let Operation::Exchange(legs) = self.operation else {
            return false;
        };
        let mut read_config = |slot| ChainConfig::decode(state.read_value(slot).as_bytes());
        let default_config = default_slot.and_then(&mut read_config);
        (0..legs.len())
            .filter_map(|index| {
                read_config(first_slot + index * SLOTS_PER_LEG + 3).or(default_config)
            })
            .any(|config| config.min_fee > 0)
    }

    /// Applies the whole operation or none of it.
    #[inline(never)]
    pub(crate) fn apply(&self, first_slot: usize, state: &mut SlotState<'_>) -> Result<(), Status> {
        let read_hold = |state: &mut SlotState<'_>| {
            HoldRecord::decode(state.read_value(first_slot).as_bytes()).ok_or(Status::UnknownHold)
        };
        match self.operation {
            Operation::Exchange(legs) => exchange_legs(legs, first_slot, state)?,
            Operation::Hold(output, expiry_height) => {
                let (recipient, amount) = (output.recipient, output.amount());
                require(self.height <= expiry_height, Status::HoldExpired)?;
                debit_balance(
                    state,
                    SENDER_BALANCE_SLOT,
                    amount,
                    Status::InsufficientFunds,
                )?;
                // A nonce is used only once, so no hold has this key.
                state.write_value(
                    first_slot,
                    &HoldRecord {
                        recipient,
                        amount,
                        expiry_height,
                    }
                    .encode(),
                );
            }
            Operation::Capture(_, amount) => {
                let hold = read_hold(state)?;
                require(hold.recipient == *self.sender, Status::Unauthorized)?;
                require(self.height <= hold.expiry_height, Status::HoldExpired)?;
                require(is_absent(state, first_slot + 2), Status::PayerFrozen)?;
                let remainder = hold
                    .amount
                    .checked_sub(amount)
                    .ok_or(Status::InsufficientFunds)?;
                state.write_value(first_slot, &[]);
                state.add_credit(first_slot + 1, remainder);
                state.add_credit(SENDER_BALANCE_SLOT, amount);
            }
            Operation::Void(_) => {
                let hold = read_hold(state)?;
                let is_permitted = hold.recipient == *self.sender
                    || self.height > hold.expiry_height
                    || self.is_void_by_issuer(first_slot, state);
                require(is_permitted, Status::Unauthorized)?;
                state.write_value(first_slot, &[]);
                state.add_credit(first_slot + 1, hold.amount);
            }
            _ => return Err(Status::Unauthorized),
        }
        Ok(())
    }
}
