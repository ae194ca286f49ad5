//! The operations of issuers and of the authority: their slots and their effects.

use kiroa_types::{AccessMode, SlotState};

use crate::{
    Address, AssetRecord, ChainConfig, Operation, RecordId, Status,
    execution::{SENDER_BALANCE_SLOT, debit_balance, is_absent, require},
    records::{FROZEN_VALUE, resolve_authority},
};

/// Offsets from the operation's first slot, which is that of the asset record.
const AUTHORITY_OFFSET: usize = 1;
const FIRST_ASSET_OFFSET: usize = 2;
const ASSET_CONFIG_OFFSET: usize = 3;

/// An operation that only an issuer or the authority may perform.
#[derive(Clone, Copy)]
pub(crate) struct Administration<'a> {
    pub(crate) sender: &'a Address,
    pub(crate) fee_payer: Option<&'a Address>,
    pub(crate) operation: Operation<'a>,
}

/// Calls `declare` for each slot of the administrative `operation` on `asset`.
pub(crate) fn declare_slots(
    operation: Operation<'_>,
    asset: u32,
    mut declare: impl FnMut(RecordId<'_>, AccessMode),
) {
    use AccessMode::{Credit, Read, Write};
    use Operation::*;
    let select_mode = |is_written| if is_written { Write } else { Read };
    let is_asset_kept = matches!(operation, SetFrozen(..) | SetMinFee(_) | SetAuthority(_));
    declare(RecordId::Asset(asset), select_mode(!is_asset_kept));
    if operation.is_open_to_authority() {
        let is_replaced = matches!(operation, SetAuthority(_));
        declare(RecordId::Authority, select_mode(is_replaced));
        declare(RecordId::Asset(0), Read);
    }
    match operation {
        Mint(output) => declare(RecordId::Balance(asset, &output.recipient), Credit),
        SetFrozen(address, _) => declare(RecordId::Frozen(asset, address), Write),
        BurnFrozen(address, _) => {
            declare(RecordId::Frozen(asset, address), Read);
            declare(RecordId::Balance(asset, address), Write);
        }
        CreateAsset(..) | SetMinFee(_) => declare(RecordId::AssetConfig(asset), Write),
        _ => {}
    }
}

impl Administration<'_> {
    /// Returns whether the sender has the role that the operation needs.
    pub(crate) fn is_permitted(&self, first_slot: usize, state: &mut SlotState<'_>) -> bool {
        let asset = AssetRecord::decode(state.read_value(first_slot).as_bytes());
        if self.operation.is_open_to_issuer() && asset.is_some_and(|it| it.issuer == *self.sender) {
            return true;
        }
        self.operation.is_open_to_authority() && {
            let authority = state.read_value(first_slot + AUTHORITY_OFFSET);
            let first_asset = state.read_value(first_slot + FIRST_ASSET_OFFSET);
            resolve_authority(authority.as_bytes(), first_asset.as_bytes()) == Some(*self.sender)
        }
    }

    /// Applies the whole operation or none of it.
    #[inline(never)]
    pub(crate) fn apply(
        &self,
        chain_id: u32,
        is_version_2: bool,
        first_slot: usize,
        state: &mut SlotState<'_>,
    ) -> Result<(), Status> {
        require(self.is_permitted(first_slot, state), Status::Unauthorized)?;
        let asset = AssetRecord::decode(state.read_value(first_slot).as_bytes());
        let existing_asset = asset.ok_or(Status::Unauthorized);
        let write_min_fee = |state: &mut SlotState<'_>, min_fee| {
            let config = ChainConfig { chain_id, min_fee };
            state.write_value(first_slot + ASSET_CONFIG_OFFSET, &config.encode());
        };
        let burn_balance = |state: &mut SlotState<'_>, slot, amount| {
            let mut asset = existing_asset?;
            debit_balance(state, slot, amount, Status::InsufficientFunds)?;
            // The supply is at least the debited balance.
            asset.supply = asset.supply.wrapping_sub(amount);
            state.write_value(first_slot, &asset.encode());
            Ok(())
        };
        match self.operation {
            Operation::Mint(output) => {
                let mut asset = existing_asset?;
                let supply = asset.supply.checked_add(output.amount());
                asset.supply = supply.ok_or(Status::SupplyOverflow)?;
                state.write_value(first_slot, &asset.encode());
                state.add_credit(first_slot + 1, output.amount());
            }
            Operation::Burn(amount) => burn_balance(state, SENDER_BALANCE_SLOT, amount)?,
            Operation::SetFrozen(address, is_frozen) => {
                // An address may have been frozen before it became the issuer.
                let is_allowed = address != self.sender || (is_version_2 && !is_frozen);
                require(is_allowed, Status::Unauthorized)?;
                state.write_value(first_slot + 1, if is_frozen { FROZEN_VALUE } else { &[] });
            }
            Operation::BurnFrozen(_, amount) => {
                require(!is_absent(state, first_slot + 1), Status::Unauthorized)?;
                burn_balance(state, first_slot + 2, amount)?;
            }
            Operation::SetIssuer(&issuer) => {
                let asset = AssetRecord {
                    issuer,
                    ..existing_asset?
                };
                state.write_value(first_slot, &asset.encode());
            }
            Operation::CreateAsset(&issuer, min_fee) => {
                require(asset.is_none(), Status::AssetExists)?;
                state.write_value(first_slot, &AssetRecord { issuer, supply: 0 }.encode());
                write_min_fee(state, min_fee);
            }
            Operation::SetMinFee(min_fee) => {
                existing_asset?;
                write_min_fee(state, min_fee);
            }
            Operation::SetAuthority(address) => {
                // Nobody could correct a mistyped authority, so the new one must have signed.
                require(self.fee_payer == Some(address), Status::Unauthorized)?;
                state.write_value(first_slot + AUTHORITY_OFFSET, address);
            }
            _ => return Err(Status::Unauthorized),
        }
        Ok(())
    }
}
