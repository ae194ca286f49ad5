//! Transaction encoding and allocation-free parsing.

use kiroa_types::Hash;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned, little_endian::U64};

use crate::Address;

/// Maximum number of outputs of a transfer.
pub const MAX_OUTPUTS: usize = 256;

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
fn take_outputs<'a>(rest: &mut &'a [u8], output_count: usize) -> Option<&'a [Output]> {
    let (outputs, tail) = <[Output]>::ref_from_prefix_with_elems(rest, output_count).ok()?;
    *rest = tail;
    ((1..=MAX_OUTPUTS).contains(&output_count) && outputs.iter().all(|output| output.amount() > 0))
        .then_some(outputs)
}

impl<'a> Operation<'a> {
    #[inline(always)]
    fn take_payload(kind: u8, rest: &mut &'a [u8]) -> Option<Self> {
        match kind {
            0 => {
                let output_count = u16::from_le_bytes(*take_array(rest)?);
                take_outputs(rest, output_count.into()).map(Self::Transfer)
            }
            1 => take_array(rest).map(Self::Sweep),
            2 => take_outputs(rest, 1)?.first().map(Self::Mint),
            3 => {
                let amount = u64::from_le_bytes(*take_array(rest)?);
                (amount > 0).then_some(Self::Burn(amount))
            }
            4 => Some(Self::SetFrozen(take_array(rest)?, take_flag(rest)?)),
            _ => None,
        }
    }

    fn get_kind(&self) -> u8 {
        match self {
            Self::Transfer(_) => 0,
            Self::Sweep(_) => 1,
            Self::Mint(_) => 2,
            Self::Burn(_) => 3,
            Self::SetFrozen(..) => 4,
        }
    }

    fn append_payload(&self, bytes: &mut Vec<u8>) {
        match *self {
            Self::Transfer(outputs) => {
                let output_count =
                    u16::try_from(outputs.len()).expect("outputs has at most 65,535 entries");
                bytes.extend_from_slice(&output_count.to_le_bytes());
                bytes.extend_from_slice(outputs.as_bytes());
            }
            Self::Sweep(recipient) => bytes.extend_from_slice(recipient),
            Self::Mint(output) => bytes.extend_from_slice(output.as_bytes()),
            Self::Burn(amount) => bytes.extend_from_slice(&amount.to_le_bytes()),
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
    /// The sender's nonce before the transaction.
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
        let has_fee_payer = take_flag(rest)?;
        Some(Self {
            chain_id: u32::from_le_bytes(*take_array(rest)?),
            asset: u32::from_le_bytes(*take_array(rest)?),
            nonce: u64::from_le_bytes(*take_array(rest)?),
            expiry_height: u64::from_le_bytes(*take_array(rest)?),
            fee: u64::from_le_bytes(*take_array(rest)?),
            sender: take_array(rest)?,
            fee_payer: if has_fee_payer {
                Some(take_array(rest)?)
            } else {
                None
            },
            memo: {
                let &[memo_length] = take_array(rest)?;
                rest.split_off(..usize::from(memo_length))?
            },
            operation: Operation::take_payload(kind, rest)?,
        })
    }

    /// Returns whether `bytes` are exactly one body.
    pub(crate) fn is_valid(mut bytes: &'a [u8]) -> bool {
        Self::take_body(&mut bytes).is_some() && bytes.is_empty()
    }

    /// Appends the encoded body to `bytes`. Amounts and output counts are not validated.
    ///
    /// # Panics
    /// If the length of `memo` or of the outputs does not fit its field.
    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(&[self.operation.get_kind(), self.fee_payer.is_some().into()]);
        bytes.extend_from_slice(&self.chain_id.to_le_bytes());
        bytes.extend_from_slice(&self.asset.to_le_bytes());
        for field in [self.nonce, self.expiry_height, self.fee] {
            bytes.extend_from_slice(&field.to_le_bytes());
        }
        bytes.extend_from_slice(self.sender);
        bytes.extend_from_slice(self.fee_payer.map_or(&[], |address| address));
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
    /// The sender's signature, then the fee payer's if the body names one.
    pub signatures: &'a [[u8; 64]],
}

impl<'a> Transaction<'a> {
    /// Returns `None` if `bytes` are malformed.
    #[inline(always)]
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let mut rest = bytes;
        let body = TransactionBody::take_body(&mut rest)?;
        let signature_count = 1 + usize::from(body.fee_payer.is_some());
        (rest.len() == signature_count * 64).then(|| Self {
            body,
            body_bytes: &bytes[..bytes.len() - rest.len()],
            signatures: rest.as_chunks().0,
        })
    }

    /// Computes `transaction_id`.
    pub fn compute_id(&self) -> Hash {
        Hash::digest(self.body_bytes)
    }
}
