//! Transaction signatures.

use std::fmt;

use kiroa_ed25519::SignedMessage;

use crate::{Address, Transaction, TransactionBody};

/// The bytes that precede the body in the signed message.
pub const SIGNATURE_DOMAIN: &[u8] = b"\x0bkiroa/tx/v1";

/// An account's private key. Signing runs in constant time.
#[derive(Clone)]
pub struct SigningKey {
    key: ed25519_zebra::SigningKey,
    address: Address,
}

impl SigningKey {
    /// Expands an RFC 8032 seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let key = ed25519_zebra::SigningKey::from(seed);
        Self {
            address: ed25519_zebra::VerificationKey::from(&key).into(),
            key,
        }
    }

    /// Returns the public key.
    pub fn address(&self) -> &Address {
        &self.address
    }

    /// Signs an encoded transaction body.
    pub fn sign_body(&self, body_bytes: &[u8]) -> [u8; 64] {
        self.key
            .sign(&[SIGNATURE_DOMAIN, body_bytes].concat())
            .to_bytes()
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SigningKey({})", kiroa_types::Hash(self.address))
    }
}

impl TransactionBody<'_> {
    /// Returns the encoded transaction. `keys` holds the sender's key, then the fee payer's if the
    /// body names one.
    ///
    /// # Panics
    /// As [`TransactionBody::append_to`].
    pub fn sign(&self, keys: &[&SigningKey]) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.append_to(&mut bytes);
        let body_length = bytes.len();
        for key in keys {
            let signature = key.sign_body(&bytes[..body_length]);
            bytes.extend_from_slice(&signature);
        }
        bytes
    }
}

/// Iterates over the one or two signatures of `transaction`.
pub fn list_signatures<'a>(
    transaction: &Transaction<'a>,
) -> impl Iterator<Item = SignedMessage<'a>> + use<'a> {
    let message = [SIGNATURE_DOMAIN, transaction.body_bytes];
    std::iter::once(transaction.body.sender)
        .chain(transaction.body.fee_payer)
        .zip(transaction.signatures)
        .map(move |(public_key, signature)| SignedMessage {
            public_key,
            signature,
            message,
        })
}
