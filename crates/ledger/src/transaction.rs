//! Transaction encoding and allocation-free parsing.

use std::fmt;

use kiroa_types::Hash;
use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned,
    little_endian::{U16, U32, U64},
};

use crate::{Address, multisig::Authorization};

/// Maximum number of outputs of a transfer.
pub const MAX_OUTPUTS: usize = 256;
/// Maximum number of legs of an exchange.
pub const MAX_LEGS: usize = 16;
const FEE_PAYER_FLAG: u8 = 1;
const LANE_FLAG: u8 = 2;
/// The kinds above this one need rules 2.
const LAST_VERSION_1_KIND: u8 = 4;

/// One payment of a transfer or mint, in its wire layout.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned,
)]
#[repr(C)]
pub struct Output {
    /// The credited address.
    pub recipient: Address,
    amount: U64,
}

impl Output {
    /// Describes a payment of `amount` to `recipient`.
    pub fn new(recipient: Address, amount: u64) -> Self {
        Self {
            recipient,
            amount: amount.into(),
        }
    }

    /// Returns the credited amount.
    #[inline]
    pub fn amount(&self) -> u64 {
        self.amount.get()
    }
}

/// One payment of an exchange, in its wire layout.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned,
)]
#[repr(C)]
pub struct Leg {
    /// The debited address, which must sign.
    pub payer: Address,
    /// The credited address.
    pub recipient: Address,
    asset: U32,
    amount: U64,
}

impl Leg {
    /// Describes a payment of `amount` of `asset` from `payer` to `recipient`.
    pub fn new(payer: Address, recipient: Address, asset: u32, amount: u64) -> Self {
        Self {
            payer,
            recipient,
            asset: asset.into(),
            amount: amount.into(),
        }
    }

    /// Returns the asset.
    pub fn asset(&self) -> u32 {
        self.asset.get()
    }

    /// Returns the amount.
    pub fn amount(&self) -> u64 {
        self.amount.get()
    }
}

/// Names a hold by the transaction that created it, in its wire layout. It displays as `PAYER:LANE:NONCE`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned,
)]
#[repr(C)]
pub struct HoldId {
    /// The sender of that transaction.
    pub payer: Address,
    lane: U16,
    nonce: U64,
}

impl HoldId {
    /// Names the hold that `payer` created with `nonce` of `lane`.
    pub fn new(payer: Address, lane: u16, nonce: u64) -> Self {
        Self {
            payer,
            lane: lane.into(),
            nonce: nonce.into(),
        }
    }
}

impl fmt::Display for HoldId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}:{}:{}",
            Hash(self.payer),
            self.lane,
            self.nonce
        )
    }
}

/// The kind and payload of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation<'a> {
    /// Pays 1 to [`MAX_OUTPUTS`] outputs.
    Transfer(&'a [Output]),
    /// Moves the sender's whole balance to the address.
    Sweep(&'a Address),
    /// Creates supply and credits it.
    Mint(&'a Output),
    /// Destroys an amount of the issuer's balance.
    Burn(u64),
    /// Sets or clears the frozen flag of the address.
    SetFrozen(&'a Address, bool),
    /// Rules 2: destroys an amount of the balance of a frozen address.
    BurnFrozen(&'a Address, u64),
    /// Rules 2: replaces the asset's issuer.
    SetIssuer(&'a Address),
    /// Rules 2: creates the asset, with this issuer and minimum fee.
    CreateAsset(&'a Address, u64),
    /// Rules 2: sets the asset's minimum fee.
    SetMinFee(u64),
    /// Rules 2: replaces the chain's authority. The new one must be the fee payer.
    SetAuthority(&'a Address),
    /// Rules 2: moves 1 to [`MAX_LEGS`] legs, all or none.
    Exchange(&'a [Leg]),
    /// Rules 2: reserves an amount for a recipient, up to this height.
    Hold(&'a Output, u64),
    /// Rules 2: takes this amount of a hold, and returns the rest to its payer.
    Capture(&'a HoldId, u64),
    /// Rules 2: returns a hold to its payer.
    Void(&'a HoldId),
}

#[inline]
pub(crate) fn take_array<'a, const LENGTH: usize>(rest: &mut &'a [u8]) -> Option<&'a [u8; LENGTH]> {
    let (array, tail) = rest.split_first_chunk()?;
    *rest = tail;
    Some(array)
}

#[inline]
fn take_flag(rest: &mut &[u8]) -> Option<bool> {
    let &[byte] = take_array(rest)?;
    (byte <= 1).then_some(byte == 1)
}

#[inline]
fn take_integer(rest: &mut &[u8]) -> Option<u64> {
    take_array(rest).copied().map(u64::from_le_bytes)
}

#[inline]
fn take_amount(rest: &mut &[u8]) -> Option<u64> {
    take_integer(rest).filter(|&amount| amount > 0)
}

#[inline]
fn take_outputs<'a>(rest: &mut &'a [u8], output_count: usize) -> Option<&'a [Output]> {
    let (outputs, tail) = <[Output]>::ref_from_prefix_with_elems(rest, output_count).ok()?;
    *rest = tail;
    ((1..=MAX_OUTPUTS).contains(&output_count) && outputs.iter().all(|output| output.amount() > 0))
        .then_some(outputs)
}

fn take_legs<'a>(rest: &mut &'a [u8]) -> Option<&'a [Leg]> {
    let leg_count = usize::from(*rest.split_off_first()?);
    let (legs, tail) = <[Leg]>::ref_from_prefix_with_elems(rest, leg_count).ok()?;
    *rest = tail;
    ((1..=MAX_LEGS).contains(&leg_count) && legs.iter().all(|leg| leg.amount() > 0)).then_some(legs)
}

fn take_hold_id<'a>(rest: &mut &'a [u8]) -> Option<&'a HoldId> {
    HoldId::ref_from_bytes(rest.split_off(..size_of::<HoldId>())?).ok()
}

impl<'a> Operation<'a> {
    /// Returns the multiple of the minimum fee that the operation costs.
    pub fn count_fee_units(&self) -> u64 {
        match self {
            Self::Transfer(outputs) => outputs.len() as u64,
            Self::Exchange(legs) => legs.len() as u64,
            _ => 1,
        }
    }

    /// Returns whether rules 2 let an issuer or the authority send the operation without a fee.
    pub fn may_be_exempt(&self) -> bool {
        self.is_administrative() || matches!(self, Self::Void(_))
    }

    /// Returns whether only an issuer or the authority may perform the operation.
    #[inline]
    pub fn is_administrative(&self) -> bool {
        self.is_open_to_issuer() || self.is_open_to_authority()
    }

    pub(crate) fn is_open_to_issuer(&self) -> bool {
        use Operation::*;
        matches!(
            self,
            Mint(_) | Burn(_) | SetFrozen(..) | BurnFrozen(..) | SetIssuer(_)
        )
    }

    pub(crate) fn is_open_to_authority(&self) -> bool {
        use Operation::*;
        matches!(
            self,
            SetIssuer(_) | CreateAsset(..) | SetMinFee(_) | SetAuthority(_)
        )
    }

    #[inline(always)]
    pub(crate) fn take_payload(kind: u8, rest: &mut &'a [u8]) -> Option<Self> {
        match kind {
            0 => {
                let output_count = u16::from_le_bytes(*take_array(rest)?);
                take_outputs(rest, output_count.into()).map(Self::Transfer)
            }
            1 => take_array(rest).map(Self::Sweep),
            2 => take_outputs(rest, 1)?.first().map(Self::Mint),
            3 => take_amount(rest).map(Self::Burn),
            4 => Some(Self::SetFrozen(take_array(rest)?, take_flag(rest)?)),
            16 => Some(Self::BurnFrozen(take_array(rest)?, take_amount(rest)?)),
            17 => take_array(rest).map(Self::SetIssuer),
            18 => Some(Self::CreateAsset(take_array(rest)?, take_integer(rest)?)),
            19 => take_integer(rest).map(Self::SetMinFee),
            20 => take_array(rest).map(Self::SetAuthority),
            21 => take_legs(rest).map(Self::Exchange),
            22 => Some(Self::Hold(
                take_outputs(rest, 1)?.first()?,
                take_integer(rest)?,
            )),
            23 => Some(Self::Capture(take_hold_id(rest)?, take_amount(rest)?)),
            24 => take_hold_id(rest).map(Self::Void),
            _ => None,
        }
    }

    #[inline]
    pub(crate) fn get_kind(&self) -> u8 {
        match self {
            Self::Transfer(_) => 0,
            Self::Sweep(_) => 1,
            Self::Mint(_) => 2,
            Self::Burn(_) => 3,
            Self::SetFrozen(..) => 4,
            Self::BurnFrozen(..) => 16,
            Self::SetIssuer(_) => 17,
            Self::CreateAsset(..) => 18,
            Self::SetMinFee(_) => 19,
            Self::SetAuthority(_) => 20,
            Self::Exchange(_) => 21,
            Self::Hold(..) => 22,
            Self::Capture(..) => 23,
            Self::Void(_) => 24,
        }
    }

    pub(crate) fn append_payload(&self, bytes: &mut Vec<u8>) {
        match *self {
            Self::Transfer(outputs) => {
                let output_count =
                    u16::try_from(outputs.len()).expect("outputs has at most 65,535 entries");
                bytes.extend_from_slice(&output_count.to_le_bytes());
                bytes.extend_from_slice(outputs.as_bytes());
            }
            Self::Sweep(address) | Self::SetIssuer(address) | Self::SetAuthority(address) => {
                bytes.extend_from_slice(address)
            }
            Self::BurnFrozen(address, amount) | Self::CreateAsset(address, amount) => {
                bytes.extend_from_slice(address);
                bytes.extend_from_slice(&amount.to_le_bytes());
            }
            Self::Exchange(legs) => {
                bytes.push(u8::try_from(legs.len()).expect("legs has at most 255 entries"));
                bytes.extend_from_slice(legs.as_bytes());
            }
            Self::Hold(output, expiry_height) => {
                bytes.extend_from_slice(output.as_bytes());
                bytes.extend_from_slice(&expiry_height.to_le_bytes());
            }
            Self::Capture(id, amount) => {
                bytes.extend_from_slice(id.as_bytes());
                bytes.extend_from_slice(&amount.to_le_bytes());
            }
            Self::Void(id) => bytes.extend_from_slice(id.as_bytes()),
            Self::Mint(output) => bytes.extend_from_slice(output.as_bytes()),
            Self::Burn(amount) | Self::SetMinFee(amount) => {
                bytes.extend_from_slice(&amount.to_le_bytes())
            }
            Self::SetFrozen(address, is_frozen) => {
                bytes.extend_from_slice(address);
                bytes.push(is_frozen.into());
            }
        }
    }
}

/// The signed fields of a transaction. [`TransactionBody::sign`] builds a transaction from them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransactionBody<'a> {
    /// The chain on which the transaction is valid.
    pub chain_id: u32,
    /// The asset of the operation and of the fee.
    pub asset: u32,
    /// Selects one of the sender's independent nonces. Rules 1 have only lane 0.
    pub lane: u16,
    /// The lane's nonce before the transaction.
    pub nonce: u64,
    /// The last height at which the transaction is valid.
    pub expiry_height: u64,
    /// The amount paid to the block's fee recipient.
    pub fee: u64,
    /// The address that performs the operation.
    pub sender: &'a Address,
    /// The address that pays the fee instead of the sender.
    pub fee_payer: Option<&'a Address>,
    /// Up to 255 uninterpreted bytes.
    pub memo: &'a [u8],
    /// The operation.
    pub operation: Operation<'a>,
}

impl<'a> TransactionBody<'a> {
    #[inline(always)]
    fn take_body(rest: &mut &'a [u8]) -> Option<Self> {
        let &[kind] = take_array(rest)?;
        let &[flags] = take_array(rest).filter(|[flags]| *flags <= FEE_PAYER_FLAG | LANE_FLAG)?;
        Some(Self {
            chain_id: u32::from_le_bytes(*take_array(rest)?),
            asset: u32::from_le_bytes(*take_array(rest)?),
            nonce: u64::from_le_bytes(*take_array(rest)?),
            expiry_height: u64::from_le_bytes(*take_array(rest)?),
            fee: u64::from_le_bytes(*take_array(rest)?),
            sender: take_array(rest)?,
            fee_payer: if flags & FEE_PAYER_FLAG != 0 {
                Some(take_array(rest)?)
            } else {
                None
            },
            lane: match flags & LANE_FLAG {
                0 => 0,
                _ => Some(u16::from_le_bytes(*take_array(rest)?)).filter(|&lane| lane > 0)?,
            },
            memo: {
                let &[memo_length] = take_array(rest)?;
                rest.split_off(..usize::from(memo_length))?
            },
            operation: Operation::take_payload(kind, rest)?,
        })
    }

    /// Returns `None` unless `bytes` are exactly one body.
    pub fn parse(mut bytes: &'a [u8]) -> Option<Self> {
        Self::take_body(&mut bytes).filter(|_| bytes.is_empty())
    }

    /// Iterates over the sender, then any fee payer, then each other payer of an exchange once.
    #[inline]
    pub fn iter_signers(&self) -> impl Iterator<Item = &'a Address> + use<'a> {
        let (sender, fee_payer) = (self.sender, self.fee_payer);
        let legs = match self.operation {
            Operation::Exchange(legs) => legs,
            _ => &[],
        };
        let cosigners = legs
            .iter()
            .enumerate()
            .filter_map(move |(index, Leg { payer, .. })| {
                let is_listed = payer == sender
                    || Some(payer) == fee_payer
                    || legs[..index].iter().any(|it| it.payer == *payer);
                (!is_listed).then_some(payer)
            });
        std::iter::once(sender).chain(fee_payer).chain(cosigners)
    }

    /// Returns whether a leg debits a fee payer other than the sender. That is malformed, because a
    /// sponsor's signature must authorize only the fee.
    #[inline(always)]
    fn is_sponsor_debited(&self) -> bool {
        let Operation::Exchange(legs) = self.operation else {
            return false;
        };
        let sponsor = self.fee_payer.filter(|&payer| payer != self.sender);
        legs.iter().any(|leg| Some(&leg.payer) == sponsor)
    }

    #[inline(always)]
    fn count_signers(&self) -> usize {
        match self.operation {
            Operation::Exchange(_) => self.iter_signers().count(),
            _ => 1 + usize::from(self.fee_payer.is_some()),
        }
    }

    /// Returns the bytes of [`Self::append_to`].
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.append_to(&mut bytes);
        bytes
    }

    /// Appends the encoded body to `bytes`. Amounts and output counts are not validated.
    ///
    /// # Panics
    /// If the length of `memo` or of the outputs does not fit its field.
    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        let flags = (FEE_PAYER_FLAG * u8::from(self.fee_payer.is_some()))
            | (LANE_FLAG * u8::from(self.lane > 0));
        bytes.extend_from_slice(&[self.operation.get_kind(), flags]);
        bytes.extend_from_slice(&self.chain_id.to_le_bytes());
        bytes.extend_from_slice(&self.asset.to_le_bytes());
        for field in [self.nonce, self.expiry_height, self.fee] {
            bytes.extend_from_slice(&field.to_le_bytes());
        }
        bytes.extend_from_slice(self.sender);
        bytes.extend_from_slice(self.fee_payer.map_or(&[], |address| address));
        if self.lane > 0 {
            bytes.extend_from_slice(&self.lane.to_le_bytes());
        }
        bytes.push(u8::try_from(self.memo.len()).expect("memo has at most 255 bytes"));
        bytes.extend_from_slice(self.memo);
        self.operation.append_payload(bytes);
    }
}

/// A well-formed transaction that borrows its encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transaction<'a> {
    /// The decoded body.
    pub body: TransactionBody<'a>,
    /// The encoded body.
    pub body_bytes: &'a [u8],
    /// What follows the body: the signature of each of [`TransactionBody::iter_signers`].
    /// If any is a k-of-n account, it has their authorizations instead.
    pub signature_bytes: &'a [u8],
}

impl<'a> Transaction<'a> {
    /// Returns `None` if `bytes` are malformed under every rules version.
    #[inline(always)]
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let mut rest = bytes;
        let body = TransactionBody::take_body(&mut rest)?;
        if body.is_sponsor_debited() {
            return None;
        }
        let signer_count = body.count_signers();
        // A list with a k-of-n authorization is always longer than the plain signatures.
        let is_complete =
            rest.len() == signer_count * 64 || Authorization::is_list_valid(rest, signer_count);
        is_complete.then(|| Self {
            body,
            body_bytes: &bytes[..bytes.len() - rest.len()],
            signature_bytes: rest,
        })
    }

    /// Returns whether any signer is a k-of-n account.
    #[inline(always)]
    pub fn has_multisig(&self) -> bool {
        self.signature_bytes.len() != self.body.count_signers() * 64
    }

    /// Returns whether the transaction is malformed under rules 1.
    #[inline(always)]
    pub fn needs_version_2(&self) -> bool {
        self.body.lane > 0
            || self.body.operation.get_kind() > LAST_VERSION_1_KIND
            || self.has_multisig()
    }

    /// Computes `transaction_id`.
    pub fn compute_id(&self) -> Hash {
        Hash::digest(self.body_bytes)
    }
}
