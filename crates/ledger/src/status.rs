//! Transaction statuses.

/// The outcome of a transaction. Statuses 1 to 8 and 13 change nothing; the other failures consume the nonce and fee.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Status {
    /// The operation ran.
    Success = 0,
    /// The encoding is invalid.
    Malformed = 1,
    /// `chain_id` differs from the chain's.
    WrongChain = 2,
    /// The block height is above `expiry_height`.
    Expired = 3,
    /// `fee` is below the minimum.
    FeeTooLow = 4,
    /// A signature is invalid.
    InvalidSignature = 5,
    /// `nonce` differs from the sender's nonce.
    InvalidNonce = 6,
    /// The sender or the payer is frozen.
    Frozen = 7,
    /// The payer's balance is below `fee`.
    FeeUnpaid = 8,
    /// The sender's balance is below the amount.
    InsufficientFunds = 9,
    /// The operation is not permitted for the sender.
    Unauthorized = 10,
    /// The supply would exceed 2^64 - 1.
    SupplyOverflow = 11,
    /// The asset to create exists.
    AssetExists = 12,
    /// The asset of a payment does not exist.
    UnknownAsset = 13,
    /// The payer of a leg or of a hold is frozen.
    PayerFrozen = 14,
    /// The hold does not exist, or no longer.
    UnknownHold = 15,
    /// The block height is above the hold's expiry height.
    HoldExpired = 16,
}

impl Status {
    /// Every status, indexed by its byte.
    pub const ALL: [Self; 17] = [
        Self::Success,
        Self::Malformed,
        Self::WrongChain,
        Self::Expired,
        Self::FeeTooLow,
        Self::InvalidSignature,
        Self::InvalidNonce,
        Self::Frozen,
        Self::FeeUnpaid,
        Self::InsufficientFunds,
        Self::Unauthorized,
        Self::SupplyOverflow,
        Self::AssetExists,
        Self::UnknownAsset,
        Self::PayerFrozen,
        Self::UnknownHold,
        Self::HoldExpired,
    ];

    /// Decodes a status byte.
    pub fn from_byte(byte: u8) -> Option<Self> {
        Self::ALL.get(usize::from(byte)).copied()
    }

    /// Returns whether a transaction that ends with the status `byte` has used its nonce and paid
    /// its fee.
    pub fn is_nonce_used(byte: u8) -> bool {
        use Status::*;
        matches!(
            Self::from_byte(byte),
            Some(
                Success
                    | InsufficientFunds
                    | Unauthorized
                    | SupplyOverflow
                    | AssetExists
                    | PayerFrozen
                    | UnknownHold
                    | HoldExpired
            )
        )
    }

    /// Returns the name that the ledger format gives the status.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Success => "success",
            Self::Malformed => "malformed",
            Self::WrongChain => "wrong_chain",
            Self::Expired => "expired",
            Self::FeeTooLow => "fee_too_low",
            Self::InvalidSignature => "invalid_signature",
            Self::InvalidNonce => "invalid_nonce",
            Self::Frozen => "frozen",
            Self::FeeUnpaid => "fee_unpaid",
            Self::InsufficientFunds => "insufficient_funds",
            Self::Unauthorized => "unauthorized",
            Self::SupplyOverflow => "supply_overflow",
            Self::AssetExists => "asset_exists",
            Self::UnknownAsset => "unknown_asset",
            Self::PayerFrozen => "payer_frozen",
            Self::UnknownHold => "unknown_hold",
            Self::HoldExpired => "hold_expired",
        }
    }
}
