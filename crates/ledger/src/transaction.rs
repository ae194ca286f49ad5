//! Transaction encoding and allocation-free parsing.

use kiroa_types::Hash;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned, little_endian::U64};

use crate::{Address, multisig::Authorization};

/// Maximum number of outputs of a transfer.
pub const MAX_OUTPUTS: usize = 256;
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

impl<'a> Operation<'a> {
    /// Returns whether only an issuer or the authority may perform the operation.
    #[inline]
    pub fn is_administrative(&self) -> bool {
        !matches!(self, Self::Transfer(_) | Self::Sweep(_))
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

    /// Iterates over the sender, then the fee payer if there is one.
    #[inline]
    pub fn iter_signers(&self) -> impl Iterator<Item = &'a Address> + use<'a> {
        std::iter::once(self.sender).chain(self.fee_payer)
    }

    #[inline(always)]
    fn count_signers(&self) -> usize {
        1 + usize::from(self.fee_payer.is_some())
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
    /// What follows the body: the sender's signature, then the fee payer's if the body names one.
    /// If either is a k-of-n account, it has their authorizations instead.
    pub signature_bytes: &'a [u8],
}

impl<'a> Transaction<'a> {
    /// Returns `None` if `bytes` are malformed under every rules version.
    #[inline(always)]
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let mut rest = bytes;
        let body = TransactionBody::take_body(&mut rest)?;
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

    /// Returns whether the sender or the fee payer signs as a k-of-n account.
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
