//! Keys and values of the state records.

use kiroa_types::{Hash, HashInput, Key, Value, hash_many};
use zerocopy::IntoBytes;

use crate::HoldId;

/// An Ed25519 public key, or the hash that names a [`Multisig`](crate::Multisig).
pub type Address = [u8; 32];

/// The value of a frozen flag that is set.
pub(crate) const FROZEN_VALUE: &[u8] = &[1];

/// Names a state record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordId<'a> {
    /// The [`ChainConfig`].
    Config,
    /// The nonce of an address.
    Nonce(&'a Address),
    /// The nonce of a lane of an address. Lane 0 is [`Self::Nonce`].
    LaneNonce(u16, &'a Address),
    /// The [`ChainConfig`] with an asset's own minimum fee. That of asset 0 is [`Self::Config`].
    AssetConfig(u32),
    /// The address of the chain's authority; see [`resolve_authority`].
    Authority,
    /// The balance of an address in an asset.
    Balance(u32, &'a Address),
    /// The frozen flag of an address for an asset.
    Frozen(u32, &'a Address),
    /// The [`AssetRecord`] of an asset.
    Asset(u32),
    /// The [`HoldRecord`] of a hold in an asset.
    Hold(u32, &'a HoldId),
}

impl RecordId<'_> {
    /// Returns the preimage of the key, for [`hash_many`].
    #[inline(always)]
    pub fn to_hash_input(self) -> HashInput {
        match self {
            Self::Config | Self::AssetConfig(0) => HashInput::from_parts(&[&[0]]),
            Self::AssetConfig(asset) => HashInput::from_parts(&[&[0], &asset.to_le_bytes()]),
            Self::Hold(asset, id) => {
                HashInput::from_parts(&[&[6], &asset.to_le_bytes(), id.as_bytes()])
            }
            Self::Authority => HashInput::from_parts(&[&[5]]),
            Self::Nonce(address) | Self::LaneNonce(0, address) => {
                HashInput::from_parts(&[&[1], address])
            }
            Self::LaneNonce(lane, address) => {
                HashInput::from_parts(&[&[1], address, &lane.to_le_bytes()])
            }
            Self::Balance(asset, address) => {
                HashInput::from_parts(&[&[2], &asset.to_le_bytes(), address])
            }
            Self::Frozen(asset, address) => {
                HashInput::from_parts(&[&[3], &asset.to_le_bytes(), address])
            }
            Self::Asset(asset) => HashInput::from_parts(&[&[4], &asset.to_le_bytes()]),
        }
    }

    /// Derives the record's key.
    pub fn derive_key(self) -> Key {
        let mut keys = [Hash::ZERO];
        hash_many(&[self.to_hash_input()], &mut keys);
        keys[0]
    }
}

/// Decodes a balance or nonce; empty `bytes` are 0. Returns `None` for any other length than 8.
pub fn decode_counter(bytes: &[u8]) -> Option<u64> {
    Value::new(bytes)?.to_counter()
}

/// Decodes a frozen flag; empty `bytes` are `false`. Returns `None` for an invalid value.
pub fn decode_frozen(bytes: &[u8]) -> Option<bool> {
    (bytes.is_empty() || bytes == FROZEN_VALUE).then_some(!bytes.is_empty())
}

/// Returns the authority under rules 2, from the values of [`RecordId::Authority`] and of the record
/// of asset 0. A chain that began with rules 1 lacks the first until its authority is replaced.
pub fn resolve_authority(authority: &[u8], first_asset: &[u8]) -> Option<Address> {
    let read_issuer = || Some(AssetRecord::decode(first_asset)?.issuer);
    authority.try_into().ok().or_else(read_issuer)
}

/// The value of the config record, and of an asset's config record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainConfig {
    /// The identifier that every transaction must carry.
    pub chain_id: u32,
    /// The minimum fee of a transaction, or of each output of a transfer.
    pub min_fee: u64,
}

impl ChainConfig {
    /// Returns the config of an asset, from the values of its [`RecordId::AssetConfig`] and of
    /// [`RecordId::Config`].
    pub fn resolve(own: &[u8], default: &[u8]) -> Option<Self> {
        Self::decode(own).or_else(|| Self::decode(default))
    }

    /// Returns `None` if `bytes` has the wrong length.
    #[inline]
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (chain_id, min_fee) = bytes.split_first_chunk()?;
        Some(Self {
            chain_id: u32::from_le_bytes(*chain_id),
            min_fee: u64::from_le_bytes(min_fee.try_into().ok()?),
        })
    }

    /// Returns the stored value.
    pub fn encode(&self) -> [u8; 12] {
        let mut bytes = [0; 12];
        bytes[..4].copy_from_slice(&self.chain_id.to_le_bytes());
        bytes[4..].copy_from_slice(&self.min_fee.to_le_bytes());
        bytes
    }
}

/// The value of an asset record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AssetRecord {
    /// The only address that may mint, burn and freeze.
    pub issuer: Address,
    /// The sum of all balances and holds in the asset.
    pub supply: u64,
}

impl AssetRecord {
    /// Returns `None` if the asset is absent or `bytes` has the wrong length.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (issuer, supply) = bytes.split_first_chunk()?;
        Some(Self {
            issuer: *issuer,
            supply: u64::from_le_bytes(supply.try_into().ok()?),
        })
    }

    /// Returns the stored value.
    pub fn encode(&self) -> [u8; 40] {
        let mut bytes = [0; 40];
        bytes[..32].copy_from_slice(&self.issuer);
        bytes[32..].copy_from_slice(&self.supply.to_le_bytes());
        bytes
    }
}

/// The value of a hold record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HoldRecord {
    /// The only address that may capture it.
    pub recipient: Address,
    /// The reserved amount, which is in no balance.
    pub amount: u64,
    /// The last height at which it can be captured.
    pub expiry_height: u64,
}

impl HoldRecord {
    /// Returns `None` if the hold is absent or `bytes` has the wrong length.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (&recipient, rest) = bytes.split_first_chunk()?;
        let (&amount, expiry_height) = rest.split_first_chunk()?;
        Some(Self {
            recipient,
            amount: u64::from_le_bytes(amount),
            expiry_height: u64::from_le_bytes(expiry_height.try_into().ok()?),
        })
    }

    /// Returns the stored value.
    pub fn encode(&self) -> [u8; 48] {
        let mut bytes = [0; 48];
        bytes[..32].copy_from_slice(&self.recipient);
        bytes[32..40].copy_from_slice(&self.amount.to_le_bytes());
        bytes[40..].copy_from_slice(&self.expiry_height.to_le_bytes());
        bytes
    }
}
