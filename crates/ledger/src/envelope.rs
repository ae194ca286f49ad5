//! What a mempool and an index know of a transaction: its id, nonce, fee and parties.

use kiroa_types::{Hash, Key};

use crate::{Address, Leg, Operation, Output, RecordId, Transaction, TransactionBody};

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

/// What a transaction takes from the balance that pays its fee.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Charge {
    /// The key of the payer's balance.
    pub balance_key: Key,
    /// The fee.
    pub fee: u64,
    /// The multiple of the chain's minimum fee that the transaction must pay; at least 1.
    pub fee_units: u64,
    /// What a successful operation debits from the same balance; `u64::MAX` for all of it.
    pub debit: u64,
}

/// A well-formed transaction, whose signatures are not verified.
#[derive(Clone, Copy, Debug)]
pub struct Envelope<'a>(Transaction<'a>);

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

    fn get_payer(&self) -> &'a Address {
        self.0.body.fee_payer.unwrap_or(self.0.body.sender)
    }

    /// Derives what the payer needs.
    pub fn derive_charge(&self) -> Charge {
        let body = &self.0.body;
        let payer = self.get_payer();
        let debit = match body.operation {
            Operation::Exchange(legs) => {
                let own_legs = legs
                    .iter()
                    .filter(|leg| leg.payer == *payer && leg.asset() == body.asset);
                own_legs.map(Leg::amount).fold(0, u64::saturating_add)
            }
            _ if payer != body.sender => 0,
            Operation::Transfer(outputs) => outputs
                .iter()
                .map(Output::amount)
                .fold(0, u64::saturating_add),
            Operation::Sweep(_) => u64::MAX,
            Operation::Burn(amount) => amount,
            Operation::Hold(output, _) => output.amount(),
            _ => 0,
        };
        Charge {
            balance_key: RecordId::Balance(body.asset, payer).derive_key(),
            fee: body.fee,
            fee_units: body.operation.count_fee_units(),
            debit,
        }
    }

    /// Derives the keys of the records whose presence gives the status `frozen`.
    pub fn derive_frozen_keys(&self) -> Vec<Key> {
        let body = &self.0.body;
        // An issuer or the authority may act without a fee even while it is frozen.
        let may_be_exempt = body.fee == 0 && body.operation.may_be_exempt();
        [body.sender]
            .into_iter()
            .chain(body.fee_payer)
            .filter(|_| !may_be_exempt)
            .map(|address| RecordId::Frozen(body.asset, address).derive_key())
            .collect()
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
