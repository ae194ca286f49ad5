//! The state transition of one transaction, on the slots that `runtime` declares.

use kiroa_types::TransactionState;

use crate::{AssetRecord, ChainConfig, Operation, Status, TransactionBody, records::FROZEN_VALUE};

const CONFIG_SLOT: usize = 0;
const FEE_RECIPIENT_SLOT: usize = 1;
const NONCE_SLOT: usize = 2;
const SENDER_FROZEN_SLOT: usize = 3;
const SENDER_BALANCE_SLOT: usize = 4;
/// Present only with a fee payer. The operation's slots follow the payer's balance slot.
const FEE_PAYER_FROZEN_SLOT: usize = 5;
const FEE_PAYER_BALANCE_SLOT: usize = 6;

#[inline]
fn require(condition: bool, failure: Status) -> Result<(), Status> {
    if condition { Ok(()) } else { Err(failure) }
}

#[inline]
fn read_counter(state: &mut TransactionState<'_>, slot: usize) -> u64 {
    state.read_counter(slot).unwrap_or(0)
}

#[inline]
fn is_absent(state: &mut TransactionState<'_>, slot: usize) -> bool {
    state.read_counter(slot) == Some(0)
}

/// Subtracts `amount` from the balance in `slot`, or changes nothing and returns `failure`.
#[inline(always)]
fn debit_balance(
    state: &mut TransactionState<'_>,
    slot: usize,
    amount: u64,
    failure: Status,
) -> Result<(), Status> {
    let remainder = read_counter(state, slot)
        .checked_sub(amount)
        .ok_or(failure)?;
    state.write_value(slot, &remainder.to_le_bytes());
    Ok(())
}

/// Runs the checks in status order, charges the fee and applies the operation.
#[inline]
pub(crate) fn execute_body(
    body: &TransactionBody<'_>,
    height: u64,
    is_verified: bool,
    state: &mut TransactionState<'_>,
) -> Result<(), Status> {
    let config = ChainConfig::decode(state.read_value(CONFIG_SLOT).as_bytes())
        .filter(|config| config.chain_id == body.chain_id)
        .ok_or(Status::WrongChain)?;
    require(height <= body.expiry_height, Status::Expired)?;
    let fee_units = match body.operation {
        Operation::Transfer(outputs) => outputs.len() as u128,
        _ => 1,
    };
    require(
        u128::from(body.fee) >= u128::from(config.min_fee) * fee_units,
        Status::FeeTooLow,
    )?;
    require(is_verified, Status::InvalidSignature)?;
    require(
        read_counter(state, NONCE_SLOT) == body.nonce,
        Status::InvalidNonce,
    )?;
    require(is_absent(state, SENDER_FROZEN_SLOT), Status::Frozen)?;
    let mut payer_balance_slot = SENDER_BALANCE_SLOT;
    if body.fee_payer.is_some() {
        require(is_absent(state, FEE_PAYER_FROZEN_SLOT), Status::Frozen)?;
        payer_balance_slot = FEE_PAYER_BALANCE_SLOT;
    }
    debit_balance(state, payer_balance_slot, body.fee, Status::FeeUnpaid)?;
    state.add_credit(FEE_RECIPIENT_SLOT, body.fee);
    state.write_value(NONCE_SLOT, &body.nonce.wrapping_add(1).to_le_bytes());
    apply_operation(body, payer_balance_slot + 1, state)
}

/// Applies the whole operation or none of it. Its own slots start at `first_slot`.
#[inline(always)]
fn apply_operation(
    body: &TransactionBody<'_>,
    first_slot: usize,
    state: &mut TransactionState<'_>,
) -> Result<(), Status> {
    let read_issued_asset = |state: &mut TransactionState<'_>| {
        AssetRecord::decode(state.read_value(first_slot).as_bytes())
            .filter(|asset| asset.issuer == *body.sender)
            .ok_or(Status::Unauthorized)
    };
    match body.operation {
        Operation::Transfer(outputs) => {
            let total = outputs
                .iter()
                .try_fold(0u64, |sum, output| sum.checked_add(output.amount()))
                .ok_or(Status::InsufficientFunds)?;
            debit_balance(state, SENDER_BALANCE_SLOT, total, Status::InsufficientFunds)?;
            for (slot, output) in (first_slot..).zip(outputs) {
                state.add_credit(slot, output.amount());
            }
        }
        Operation::Sweep(_) => {
            let balance = read_counter(state, SENDER_BALANCE_SLOT);
            state.write_value(SENDER_BALANCE_SLOT, &[]);
            state.add_credit(first_slot, balance);
        }
        Operation::Mint(output) => {
            let mut asset = read_issued_asset(state)?;
            asset.supply = asset
                .supply
                .checked_add(output.amount())
                .ok_or(Status::SupplyOverflow)?;
            state.write_value(first_slot, &asset.encode());
            state.add_credit(first_slot + 1, output.amount());
        }
        Operation::Burn(amount) => {
            let mut asset = read_issued_asset(state)?;
            debit_balance(
                state,
                SENDER_BALANCE_SLOT,
                amount,
                Status::InsufficientFunds,
            )?;
            // The supply is at least the debited balance.
            asset.supply = asset.supply.wrapping_sub(amount);
            state.write_value(first_slot, &asset.encode());
        }
        Operation::SetFrozen(address, is_frozen) => {
            let asset = read_issued_asset(state)?;
            require(*address != asset.issuer, Status::Unauthorized)?;
            state.write_value(first_slot + 1, if is_frozen { FROZEN_VALUE } else { &[] });
        }
    }
    Ok(())
}
