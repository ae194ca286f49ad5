//! The state transition of one transaction, on the slots that `runtime` declares.

use kiroa_types::SlotState;

use crate::{
    ChainConfig, Status,
    instruction::{Action, Instruction},
};

const CONFIG_SLOT: usize = 0;
const FEE_RECIPIENT_SLOT: usize = 1;
pub(crate) const NONCE_SLOT: usize = 2;
const SENDER_FROZEN_SLOT: usize = 3;
pub(crate) const SENDER_BALANCE_SLOT: usize = 4;
/// Present only with a fee payer. The payer's balance slot is followed by that of the default
/// config, if any, and then by those of the operation.
const FEE_PAYER_FROZEN_SLOT: usize = 5;
const FEE_PAYER_BALANCE_SLOT: usize = 6;

#[inline]
pub(crate) fn require(condition: bool, failure: Status) -> Result<(), Status> {
    if condition { Ok(()) } else { Err(failure) }
}

#[inline(always)]
fn read_counter(state: &mut SlotState<'_>, slot: usize) -> u64 {
    state.read_counter(slot).unwrap_or(0)
}

#[inline(always)]
pub(crate) fn is_absent(state: &mut SlotState<'_>, slot: usize) -> bool {
    state.read_counter(slot) == Some(0)
}

/// Subtracts `amount` from the balance in `slot`, or changes nothing and returns `failure`.
#[inline(always)]
pub(crate) fn debit_balance(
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
    let payer_balance_slot = match instruction.has_fee_payer {
        true => FEE_PAYER_BALANCE_SLOT,
        false => SENDER_BALANCE_SLOT,
    };
    let first_slot = payer_balance_slot + 1 + usize::from(instruction.has_default_config);
    let mut config = ChainConfig::decode(state.read_value(CONFIG_SLOT).as_bytes());
    if instruction.has_default_config && config.is_none() {
        config = ChainConfig::decode(state.read_value(payer_balance_slot + 1).as_bytes());
    }
    require(
        config.is_some() || !instruction.is_version_2,
        Status::UnknownAsset,
    )?;
    let config = config
        .filter(|config| config.chain_id == instruction.chain_id)
        .ok_or(Status::WrongChain)?;
    require(!instruction.is_expired, Status::Expired)?;
    let fee_units = match instruction.action {
        Action::Transfer { output_count, .. } => output_count.into(),
        Action::Settle(action) => action.operation.count_fee_units().into(),
        _ => 1,
    };
    // No balance, minimum fee or frozen flag can then keep an issuer or the authority from acting.
    let is_exempt = match &instruction.action {
        Action::Administer(action) => {
            instruction.is_version_2
                && instruction.fee == 0
                && action.is_permitted(first_slot, state)
        }
        Action::Settle(action) => {
            instruction.fee == 0 && action.is_void_by_issuer(first_slot, state)
        }
        _ => false,
    };
    require(
        is_exempt || u128::from(instruction.fee) >= u128::from(config.min_fee) * fee_units,
        Status::FeeTooLow,
    )?;
    // Otherwise an exchange in one free asset would make the payments of every asset free.
    if let (Action::Settle(action), 0) = (&instruction.action, config.min_fee) {
        let default_slot = instruction
            .has_default_config
            .then_some(payer_balance_slot + 1);
        require(
            !action.has_priced_leg(first_slot, default_slot, state),
            Status::FeeTooLow,
        )?;
    }
    require(instruction.is_verified, Status::InvalidSignature)?;
    require(
        read_counter(state, NONCE_SLOT) == instruction.nonce,
        Status::InvalidNonce,
    )?;
    require(
        is_exempt || is_absent(state, SENDER_FROZEN_SLOT),
        Status::Frozen,
    )?;
    if instruction.has_fee_payer {
        require(
            is_exempt || is_absent(state, FEE_PAYER_FROZEN_SLOT),
            Status::Frozen,
        )?;
    }
    debit_balance(
        state,
        payer_balance_slot,
        instruction.fee,
        Status::FeeUnpaid,
    )?;
    state.add_credit(FEE_RECIPIENT_SLOT, instruction.fee);
    state.write_value(NONCE_SLOT, &instruction.nonce.wrapping_add(1).to_le_bytes());
    apply_action(instruction, first_slot, state)
}

/// Applies the whole operation or none of it. Its own slots start at `first_slot`.
#[inline(always)]
fn apply_action(
    instruction: Instruction<'_, impl Iterator<Item = u64> + Clone>,
    first_slot: usize,
    state: &mut SlotState<'_>,
) -> Result<(), Status> {
    match instruction.action {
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
        Action::Settle(action) => action.apply(first_slot, state)?,
        Action::Sweep => {
            let balance = read_counter(state, SENDER_BALANCE_SLOT);
            state.write_value(SENDER_BALANCE_SLOT, &[]);
            state.add_credit(first_slot, balance);
        }
        Action::Administer(action) => action.apply(
            instruction.chain_id,
            instruction.is_version_2,
            first_slot,
            state,
        )?,
    }
    Ok(())
}
