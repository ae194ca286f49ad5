//! What a mempool and an index know of a transaction: its id, nonce, fee and parties.

use std::collections::BTreeMap;

use kiroa_types::{Hash, Key, Value};

use crate::{
    Address, AssetRecord, Leg, Operation, Output, RecordId, Transaction, TransactionBody,
    resolve_authority,
};

/// The fields that decide whether an id can still execute. They all follow from the body, so they
/// hold for every copy of the id, whatever its signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Validity {
    /// The chain on which the transaction is valid.
    pub chain_id: u32,
    /// The key of the counter that `nonce` must equal, and that execution increments.
    pub nonce_key: Key,
    /// The nonce.
    pub nonce: u64,
    /// The last valid height.
    pub expiry_height: u64,
}

/// Names the balance and the frozen flag of one address in one asset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AccountId {
    /// The asset.
    pub asset: u32,
    /// The address.
    pub address: Address,
}

/// What a transaction pays if it uses its nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Charge {
    /// The account that pays the fee.
    pub payer: AccountId,
    /// The fee.
    pub fee: u64,
    /// The multiple of the asset's minimum fee that the transaction must pay; at least 1.
    pub fee_units: u64,
}

/// An administrative change that can keep other transactions from using their nonces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Restriction {
    /// The account is frozen, and may have lost any part of its balance.
    Freeze(AccountId),
    /// The config of the asset has changed.
    MinFee(u32),
    /// The issuer of the asset has changed. For asset 0, the authority may have changed instead.
    Permission(u32),
}

/// A well-formed transaction, whose signatures are not verified.
#[derive(Clone, Copy, Debug)]
pub struct Envelope<'a>(Transaction<'a>);

fn sum_legs(legs: &[Leg]) -> Vec<(AccountId, u64)> {
    let mut sums = BTreeMap::<_, u64>::new();
    for leg in legs {
        let (asset, address) = (leg.asset(), leg.payer);
        let sum = sums.entry(AccountId { asset, address }).or_default();
        *sum = sum.saturating_add(leg.amount());
    }
    Vec::from_iter(sums)
}

impl<'a> Envelope<'a> {
    /// Returns `None` if `bytes` are malformed.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        Transaction::parse(bytes).map(Self)
    }

    /// Returns the hash of the malformed `bytes`, and whether no transaction can have that id. A
    /// body without its signatures is malformed too, but its hash is the id of a transaction.
    pub fn identify_malformed(bytes: &[u8]) -> (Hash, bool) {
        (Hash::digest(bytes), TransactionBody::parse(bytes).is_none())
    }

    /// Computes `transaction_id`.
    pub fn compute_id(&self) -> Hash {
        self.0.compute_id()
    }

    /// Derives the fields that decide whether the id can still execute.
    pub fn derive_validity(&self) -> Validity {
        let body = &self.0.body;
        Validity {
            chain_id: body.chain_id,
            nonce_key: RecordId::LaneNonce(body.lane, body.sender).derive_key(),
            nonce: body.nonce,
            expiry_height: body.expiry_height,
        }
    }

    fn get_account(&self, address: &Address) -> AccountId {
        AccountId {
            asset: self.0.body.asset,
            address: *address,
        }
    }

    /// Derives what the payer needs.
    pub fn derive_charge(&self) -> Charge {
        let body = &self.0.body;
        Charge {
            payer: self.get_account(body.fee_payer.unwrap_or(body.sender)),
            fee: body.fee,
            fee_units: body.operation.count_fee_units(),
        }
    }

    /// Lists what a successful operation takes from its signers, with each account once. `u64::MAX`
    /// is the whole balance.
    pub fn list_debits(&self) -> Vec<(AccountId, u64)> {
        let body = &self.0.body;
        let amount = match body.operation {
            Operation::Exchange(legs) => return sum_legs(legs),
            Operation::Transfer(outputs) => outputs
                .iter()
                .map(Output::amount)
                .fold(0, u64::saturating_add),
            Operation::Sweep(_) => u64::MAX,
            Operation::Burn(amount) => amount,
            Operation::Hold(output, _) => output.amount(),
            _ => return Vec::new(),
        };
        vec![(self.get_account(body.sender), amount)]
    }

    /// Calls `visit` with each credit of a successful operation. The amount is `None` if it depends
    /// on the state.
    pub fn visit_credits(&self, mut visit: impl FnMut(AccountId, Option<u64>)) {
        let mut visit_address = |address, amount| visit(self.get_account(address), amount);
        match self.0.body.operation {
            Operation::Transfer(outputs) => outputs
                .iter()
                .for_each(|it| visit_address(&it.recipient, Some(it.amount()))),
            Operation::Mint(output) => visit_address(&output.recipient, Some(output.amount())),
            Operation::Sweep(recipient) => visit_address(recipient, None),
            Operation::Void(id) => visit_address(&id.payer, None),
            Operation::Capture(id, amount) => {
                visit_address(self.0.body.sender, Some(amount));
                visit_address(&id.payer, None);
            }
            Operation::Exchange(legs) => {
                for leg in legs {
                    let (asset, address) = (leg.asset(), leg.recipient);
                    visit(AccountId { asset, address }, Some(leg.amount()));
                }
            }
            _ => {}
        }
    }

    /// Returns whether the operation succeeds whenever the transaction uses its nonce and the
    /// accounts in [`Self::list_debits`] are not frozen and cover their amounts.
    pub fn needs_only_funds(&self) -> bool {
        matches!(
            self.0.body.operation,
            Operation::Transfer(_) | Operation::Exchange(_)
        )
    }

    /// Returns the restriction that a successful operation imposes.
    pub fn derive_restriction(&self) -> Option<Restriction> {
        let asset = self.0.body.asset;
        Some(match self.0.body.operation {
            Operation::SetFrozen(address, true) | Operation::BurnFrozen(address, _) => {
                Restriction::Freeze(self.get_account(address))
            }
            Operation::CreateAsset(..) | Operation::SetMinFee(_) => Restriction::MinFee(asset),
            Operation::SetIssuer(_) => Restriction::Permission(asset),
            Operation::SetAuthority(_) => Restriction::Permission(0),
            _ => return None,
        })
    }

    /// Returns whether `is_imposed` holds for a restriction that can change whether the transaction
    /// uses its nonce, or that freezes the payer of a leg. `is_exempt` says that it has no fee and a
    /// permitted sender.
    pub fn is_restricted(&self, is_exempt: bool, is_imposed: impl Fn(Restriction) -> bool) -> bool {
        let body = &self.0.body;
        // The issuer and the config of asset 0 are defaults for the authority and the other assets.
        let assets = [body.asset, 0];
        let legs = match body.operation {
            Operation::Exchange(legs) => legs,
            _ => &[],
        };
        let permissions = assets.into_iter().filter(|_| self.may_be_exempt());
        let min_fees = assets.into_iter().chain(legs.iter().map(Leg::asset));
        let leg_payers = legs.iter().map(|leg| AccountId {
            asset: leg.asset(),
            address: leg.payer,
        });
        let mut waived = (min_fees.map(Restriction::MinFee)).chain(
            self.iter_freezable()
                .chain(leg_payers)
                .map(Restriction::Freeze),
        );
        permissions.map(Restriction::Permission).any(&is_imposed)
            || (!is_exempt && waived.any(&is_imposed))
    }

    /// Returns the accounts whose flags give the status `frozen`, unless the transaction is exempt.
    pub fn iter_freezable(&self) -> impl Iterator<Item = AccountId> {
        let body = &self.0.body;
        let addresses = [body.sender].into_iter().chain(body.fee_payer);
        addresses.map(|address| self.get_account(address))
    }

    /// See [`Operation::may_be_exempt`].
    pub fn may_be_exempt(&self) -> bool {
        self.0.body.operation.may_be_exempt()
    }

    /// Returns whether the sender is the issuer or the authority to which the operation is open. The
    /// keys that it passes to `read_value` do not depend on the values.
    pub fn is_permitted(&self, mut read_value: impl FnMut(Key) -> Value) -> bool {
        let body = &self.0.body;
        if !self.may_be_exempt() {
            return false;
        }
        let [asset, authority, first_asset] = [
            RecordId::Asset(body.asset),
            RecordId::Authority,
            RecordId::Asset(0),
        ]
        .map(|record| read_value(record.derive_key()));
        let issuer = AssetRecord::decode(asset.as_bytes()).map(|it| it.issuer);
        let authority = resolve_authority(authority.as_bytes(), first_asset.as_bytes());
        let operation = &body.operation;
        let is_open_to_issuer =
            operation.is_open_to_issuer() || matches!(operation, Operation::Void(_));
        (is_open_to_issuer && issuer == Some(*body.sender))
            || (operation.is_open_to_authority() && authority == Some(*body.sender))
    }

    /// Returns the asset that exists from this transaction on, if it ends with `status`.
    pub fn find_created_asset(&self, status: u8) -> Option<u32> {
        let body = &self.0.body;
        (status == 0 && matches!(body.operation, Operation::CreateAsset(..))).then_some(body.asset)
    }

    /// Returns the memo, which may be empty.
    pub fn memo(&self) -> &'a [u8] {
        self.0.body.memo
    }

    /// Calls `visit` for each address whose records change if the transaction uses its nonce and
    /// ends with `status`, except for the block's fee recipient. An address may repeat.
    pub fn visit_parties(&self, status: u8, mut visit: impl FnMut(&Address)) {
        let body = &self.0.body;
        visit(body.sender);
        body.fee_payer.inspect(|address| visit(address));
        match body.operation {
            _ if status != 0 => {}
            Operation::Transfer(outputs) => outputs.iter().for_each(|it| visit(&it.recipient)),
            Operation::Mint(output) | Operation::Hold(output, _) => visit(&output.recipient),
            Operation::Exchange(legs) => legs
                .iter()
                .flat_map(|it| [&it.payer, &it.recipient])
                .for_each(visit),
            Operation::Capture(id, _) | Operation::Void(id) => visit(&id.payer),
            Operation::Sweep(address)
            | Operation::SetFrozen(address, _)
            | Operation::BurnFrozen(address, _)
            | Operation::SetIssuer(address)
            | Operation::CreateAsset(address, _)
            | Operation::SetAuthority(address) => visit(address),
            Operation::Burn(_) | Operation::SetMinFee(_) => {}
        }
    }
}
