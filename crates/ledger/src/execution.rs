//! The state transition of one transaction, on the slots that `runtime` declares.

use kiroa_types::SlotState;

use crate::{
    Address, AssetRecord, ChainConfig, Status,
    instruction::{Action, Instruction},
    records::FROZEN_VALUE,
};

const CONFIG_SLOT: usize = 0;
const FEE_RECIPIENT_SLOT: usize = 1;
pub(crate) const NONCE_SLOT: usize = 2;
const SENDER_FROZEN_SLOT: usize = 3;
const SENDER_BALANCE_SLOT: usize = 4;
/// Present only with a fee payer. The operation's slots follow the payer's balance slot.
const FEE_PAYER_FROZEN_SLOT: usize = 5;
const FEE_PAYER_BALANCE_SLOT: usize = 6;

#[inline]
fn require(condition: bool, failure: Status) -> Result<(), Status> {
    if condition { Ok(()) } else { Err(failure) }
}

#[inline(always)]
fn read_counter(state: &mut SlotState<'_>, slot: usize) -> u64 {
    state.read_counter(slot).unwrap_or(0)
}

#[inline(always)]
fn is_absent(state: &mut SlotState<'_>, slot: usize) -> bool {
    state.read_counter(slot) == Some(0)
}

/// Subtracts `amount` from the balance in `slot`, or changes nothing and returns `failure`.
#[inline(always)]
fn debit_balance(
    state: &mut SlotState<'_>,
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
#[inline(always)]
pub(crate) fn execute_instruction(
    instruction: Instruction<'_, impl Iterator<Item = u64> + Clone>,
    state: &mut SlotState<'_>,
) -> Result<(), Status> {
    let config = ChainConfig::decode(state.read_value(CONFIG_SLOT).as_bytes())
        .filter(|config| config.chain_id == instruction.chain_id)
        .ok_or(Status::WrongChain)?;
    require(!instruction.is_expired, Status::Expired)?;
    let fee_units = match instruction.action {
        Action::Transfer { output_count, .. } => output_count.into(),
        _ => 1,
    };
    require(
        u128::from(instruction.fee) >= u128::from(config.min_fee) * fee_units,
        Status::FeeTooLow,
    )?;
    require(instruction.is_verified, Status::InvalidSignature)?;
    require(
        read_counter(state, NONCE_SLOT) == instruction.nonce,
        Status::InvalidNonce,
    )?;
    require(is_absent(state, SENDER_FROZEN_SLOT), Status::Frozen)?;
    let mut payer_balance_slot = SENDER_BALANCE_SLOT;
    if instruction.has_fee_payer {
        require(is_absent(state, FEE_PAYER_FROZEN_SLOT), Status::Frozen)?;
        payer_balance_slot = FEE_PAYER_BALANCE_SLOT;
    }
    debit_balance(
        state,
        payer_balance_slot,
        instruction.fee,
        Status::FeeUnpaid,
    )?;
    state.add_credit(FEE_RECIPIENT_SLOT, instruction.fee);
    state.write_value(NONCE_SLOT, &instruction.nonce.wrapping_add(1).to_le_bytes());
    apply_action(instruction.action, payer_balance_slot + 1, state)
}

/// Applies the whole operation or none of it. Its own slots start at `first_slot`.
#[inline(always)]
fn apply_action(
    action: Action<'_, impl Iterator<Item = u64> + Clone>,
    first_slot: usize,
    state: &mut SlotState<'_>,
) -> Result<(), Status> {
    let read_issued_asset = |state: &mut SlotState<'_>, sender: &Address| {
        AssetRecord::decode(state.read_value(first_slot).as_bytes())
            .filter(|asset| asset.issuer == *sender)
            .ok_or(Status::Unauthorized)
    };
    match action {
        Action::Transfer { mut amounts, .. } => {
            // The compiler does not inline iterator adapters here.
            let mut total = 0u64;
            for amount in amounts.clone() {
                total = total.checked_add(amount).ok_or(Status::InsufficientFunds)?;
            }
            debit_balance(state, SENDER_BALANCE_SLOT, total, Status::InsufficientFunds)?;
            for slot in first_slot.. {
                let Some(amount) = amounts.next() else { break };
                state.add_credit(slot, amount);
            }
        }
        Action::Sweep => {
            let balance = read_counter(state, SENDER_BALANCE_SLOT);
            state.write_value(SENDER_BALANCE_SLOT, &[]);
            state.add_credit(first_slot, balance);
        }
        Action::Mint { sender, amount } => {
            let mut asset = read_issued_asset(state, sender)?;
            asset.supply = asset
                .supply
                .checked_add(amount)
                .ok_or(Status::SupplyOverflow)?;
            state.write_value(first_slot, &asset.encode());
            state.add_credit(first_slot + 1, amount);
        }
        Action::Burn { sender, amount } => {
            let mut asset = read_issued_asset(state, sender)?;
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
        Action::SetFrozen {
            sender,
            is_own_flag,
            is_frozen,
        } => {
            read_issued_asset(state, sender)?;
            require(!is_own_flag, Status::Unauthorized)?;
            state.write_value(first_slot + 1, if is_frozen { FROZEN_VALUE } else { &[] });
        }
    }
    Ok(())
}
