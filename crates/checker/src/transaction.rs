//! Decoding a transaction and verifying its signatures, written from `docs/ledger.md`.

use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{Signature, VerificationKey};

use crate::{
    block::Cursor,
    trie::{Hash, hash_parts},
};

const SIGNATURE_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct HoldId {
    pub(crate) payer: Hash,
    pub(crate) lane: u16,
    pub(crate) nonce: u64,
}

impl HoldId {
    pub(crate) fn encode(&self) -> Vec<u8> {
        [
            &self.payer[..],
            &self.lane.to_le_bytes(),
            &self.nonce.to_le_bytes(),
        ]
        .concat()
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Hold {
    pub(crate) recipient: Hash,
    pub(crate) amount: u64,
    pub(crate) expiry_height: u64,
}

impl Hold {
    /// Returns the payload of the operation, which is also the value of the record.
    pub(crate) fn encode(&self) -> Vec<u8> {
        [
            &self.recipient[..],
            &self.amount.to_le_bytes(),
            &self.expiry_height.to_le_bytes(),
        ]
        .concat()
    }
}

pub(crate) struct Leg {
    pub(crate) payer: Hash,
    pub(crate) recipient: Hash,
    pub(crate) asset: u32,
    pub(crate) amount: u64,
}

pub(crate) enum Operation {
    Transfer(Vec<(Hash, u64)>),
    Sweep(Hash),
    Mint(Hash, u64),
    Burn(u64),
    SetFrozen(Hash, bool),
    BurnFrozen(Hash, u64),
    SetIssuer(Hash),
    CreateAsset { issuer: Hash, min_fee: u64 },
    SetMinFee(u64),
    SetAuthority(Hash),
    Exchange(Vec<Leg>),
    Hold(Hold),
    Capture(HoldId, u64),
    Void(HoldId),
}

enum Authorization {
    Single([u8; SIGNATURE_BYTES]),
    Multisig {
        members: Vec<Hash>,
        /// One for each of `threshold` member indexes.
        signatures: Vec<(usize, [u8; SIGNATURE_BYTES])>,
    },
}

pub(crate) struct Transaction<'a> {
    pub(crate) chain_id: u32,
    pub(crate) asset: u32,
    pub(crate) nonce: u64,
    pub(crate) expiry_height: u64,
    pub(crate) fee: u64,
    pub(crate) sender: Hash,
    pub(crate) fee_payer: Option<Hash>,
    pub(crate) lane: u16,
    pub(crate) operation: Operation,
    pub(crate) body: &'a [u8],
    /// With the address of each signer.
    authorizations: Vec<(Hash, Authorization)>,
}

pub(crate) fn derive_multisig_address(threshold: u8, members: &[Hash]) -> Hash {
    let counts = [threshold, members.len() as u8];
    hash_parts(&[b"kiroa/multisig/v1", &counts, members.as_flattened()])
}

pub(crate) fn build_message(body: &[u8]) -> Vec<u8> {
    [b"\x0bkiroa/tx/v1", body].concat()
}

/// Returns the message of the members of `account`, which is one of `signers`.
pub(crate) fn build_member_message(body: &[u8], signers: &[Hash], account: &Hash) -> Vec<u8> {
    let signer_index = signers.iter().take_while(|it| *it != account).count();
    [&b"\x0fkiroa/member/v1"[..], &[signer_index as u8], body].concat()
}

/// Returns the value of a timestamp transaction.
pub(crate) fn decode_timestamp(bytes: &[u8], rules_version: u32) -> Option<u64> {
    let value = bytes.strip_prefix(&[0xff]).filter(|_| rules_version == 2)?;
    value.try_into().ok().map(u64::from_le_bytes)
}

fn verify_signature(key: &Hash, signature: &[u8; SIGNATURE_BYTES], message: &[u8]) -> bool {
    let point = CompressedEdwardsY(*key).decompress();
    point.is_some_and(|point| !point.is_small_order())
        && VerificationKey::try_from(*key)
            .and_then(|key| key.verify(&Signature::from_bytes(signature), message))
            .is_ok()
}

fn read_repeatedly<T>(count: usize, mut read: impl FnMut() -> Option<T>) -> Option<Vec<T>> {
    (0..count).map(|_| read()).collect()
}

impl Cursor<'_> {
    fn read_amount(&mut self) -> Option<u64> {
        self.read_u64().filter(|amount| *amount > 0)
    }

    fn read_hold_id(&mut self) -> Option<HoldId> {
        Some(HoldId {
            payer: self.read_array()?,
            lane: self.read_u16()?,
            nonce: self.read_u64()?,
        })
    }

    fn read_leg(&mut self) -> Option<Leg> {
        Some(Leg {
            payer: self.read_array()?,
            recipient: self.read_array()?,
            asset: self.read_u32()?,
            amount: self.read_amount()?,
        })
    }

    fn read_operation(&mut self, kind: u8) -> Option<Operation> {
        Some(match kind {
            0 => {
                let count = self.read_u16().filter(|count| (1..=256).contains(count))?;
                let read_output = || Some((self.read_array()?, self.read_amount()?));
                Operation::Transfer(read_repeatedly(count.into(), read_output)?)
            }
            1 => Operation::Sweep(self.read_array()?),
            2 => Operation::Mint(self.read_array()?, self.read_amount()?),
            3 => Operation::Burn(self.read_amount()?),
            4 => Operation::SetFrozen(
                self.read_array()?,
                self.read_u8().filter(|flag| *flag <= 1)? == 1,
            ),
            16 => Operation::BurnFrozen(self.read_array()?, self.read_amount()?),
            17 => Operation::SetIssuer(self.read_array()?),
            18 => Operation::CreateAsset {
                issuer: self.read_array()?,
                min_fee: self.read_u64()?,
            },
            19 => Operation::SetMinFee(self.read_u64()?),
            20 => Operation::SetAuthority(self.read_array()?),
            21 => {
                let count = self.read_u8().filter(|count| (1..=16).contains(count))?;
                Operation::Exchange(read_repeatedly(count.into(), || self.read_leg())?)
            }
            22 => Operation::Hold(Hold {
                recipient: self.read_array()?,
                amount: self.read_amount()?,
                expiry_height: self.read_u64()?,
            }),
            23 => Operation::Capture(self.read_hold_id()?, self.read_amount()?),
            24 => Operation::Void(self.read_hold_id()?),
            _ => return None,
        })
    }

    fn read_authorization(&mut self) -> Option<Authorization> {
        let threshold = self.read_u8()?;
        if threshold == 0 {
            return Some(Authorization::Single(self.read_array()?));
        }
        let member_count = self
            .read_u8()
            .filter(|count| (threshold..=16).contains(count))?;
        let members: Vec<Hash> = read_repeatedly(member_count.into(), || self.read_array())?;
        let signatures = read_repeatedly(threshold.into(), || {
            let index = self.read_u8().filter(|index| *index < member_count)?;
            Some((usize::from(index), self.read_array()?))
        })?;
        let is_ascending = members.is_sorted_by(|left, right| left < right)
            && signatures.is_sorted_by(|left, right| left.0 < right.0);
        is_ascending.then_some(Authorization::Multisig {
            members,
            signatures,
        })
    }

    /// Reads all remaining bytes.
    fn read_authorizations(
        &mut self,
        count: usize,
        rules_version: u32,
    ) -> Option<Vec<Authorization>> {
        if self.0.len() == count * SIGNATURE_BYTES {
            return read_repeatedly(count, || self.read_array().map(Authorization::Single));
        }
        let authorizations = read_repeatedly(count, || self.read_authorization())?;
        let is_multisig = |it: &Authorization| matches!(it, Authorization::Multisig { .. });
        (rules_version == 2 && self.0.is_empty() && authorizations.iter().any(is_multisig))
            .then_some(authorizations)
    }
}

impl<'a> Transaction<'a> {
    /// Returns `None` if `bytes` are malformed or a timestamp.
    pub(crate) fn decode(bytes: &'a [u8], rules_version: u32) -> Option<Self> {
        let mut cursor = Cursor(bytes);
        let (max_kind, max_flags) = if rules_version == 1 { (4, 1) } else { (24, 3) };
        let kind = cursor.read_u8().filter(|kind| *kind <= max_kind)?;
        let flags = cursor.read_u8().filter(|flags| *flags <= max_flags)?;
        let (chain_id, asset) = (cursor.read_u32()?, cursor.read_u32()?);
        let (nonce, expiry_height, fee) =
            (cursor.read_u64()?, cursor.read_u64()?, cursor.read_u64()?);
        let sender = cursor.read_array()?;
        let fee_payer = match flags & 1 {
            0 => None,
            _ => Some(cursor.read_array()?),
        };
        let lane = match flags & 2 {
            0 => 0,
            _ => cursor.read_u16().filter(|lane| *lane > 0)?,
        };
        let memo_length = cursor.read_u8()?;
        cursor.0.split_off(..usize::from(memo_length))?;
        let operation = cursor.read_operation(kind)?;
        let body = &bytes[..bytes.len() - cursor.0.len()];
        let mut signers = Vec::from_iter([sender].into_iter().chain(fee_payer));
        if let Operation::Exchange(legs) = &operation {
            for leg in legs {
                if Some(leg.payer) == fee_payer && leg.payer != sender {
                    return None;
                }
                if !signers.contains(&leg.payer) {
                    signers.push(leg.payer);
                }
            }
        }
        let authorizations = cursor.read_authorizations(signers.len(), rules_version)?;
        Some(Self {
            chain_id,
            asset,
            nonce,
            expiry_height,
            fee,
            sender,
            fee_payer,
            lane,
            operation,
            body,
            authorizations: signers.into_iter().zip(authorizations).collect(),
        })
    }

    pub(crate) fn verify_signatures(&self) -> bool {
        let message = build_message(self.body);
        let signers = Vec::from_iter(self.authorizations.iter().map(|(signer, _)| *signer));
        let is_valid = |(signer, authorization): &(Hash, Authorization)| match authorization {
            Authorization::Single(signature) => verify_signature(signer, signature, &message),
            Authorization::Multisig {
                members,
                signatures,
            } => {
                let message = build_member_message(self.body, &signers, signer);
                derive_multisig_address(signatures.len() as u8, members) == *signer
                    && signatures.iter().all(|(index, signature)| {
                        verify_signature(&members[*index], signature, &message)
                    })
            }
        };
        self.authorizations.iter().all(is_valid)
    }
}
