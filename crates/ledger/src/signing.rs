//! Transaction signatures.

use std::fmt;

use kiroa_ed25519::SignedMessage;

use crate::{Address, Transaction, TransactionBody, multisig::Authorization};

/// The bytes that precede the body in the message that a key signs for its own address.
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

    /// Signs an encoded transaction body for the key's own address, and for no k-of-n account.
    pub fn sign_body(&self, body_bytes: &[u8]) -> [u8; 64] {
        self.sign_message([SIGNATURE_DOMAIN, body_bytes])
    }

    pub(crate) fn sign_message(&self, parts: [&[u8]; 2]) -> [u8; 64] {
        self.key.sign(&parts.concat()).to_bytes()
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SigningKey({})", kiroa_types::Hash(self.address))
    }
}

impl TransactionBody<'_> {
    /// Returns the encoded transaction. `keys` holds the key of each of [`Self::iter_signers`], in that
    /// order. A k-of-n signer needs a [`PartialTransaction`](crate::PartialTransaction) instead.
    ///
    /// # Panics
    /// As [`TransactionBody::append_to`].
    pub fn sign(&self, keys: &[&SigningKey]) -> Vec<u8> {
        let mut bytes = self.encode();
        let body_length = bytes.len();
        for key in keys {
            let signature = key.sign_body(&bytes[..body_length]);
            bytes.extend_from_slice(&signature);
        }
        bytes
    }
}

/// Appends the signatures that must be valid for `transaction`. It appends none if a k-of-n
/// authorization is that of another account.
#[inline]
pub(crate) fn append_signatures<'a>(
    transaction: &Transaction<'a>,
    signatures: &mut Vec<SignedMessage<'a>>,
) {
    let message = [SIGNATURE_DOMAIN, transaction.body_bytes];
    let (mut rest, mut signers) = (transaction.signature_bytes, transaction.body.iter_signers());
    if !transaction.has_multisig() {
        let pairs = signers.zip(rest.as_chunks().0);
        return signatures.extend(pairs.map(|(public_key, signature)| SignedMessage {
            public_key,
            signature,
            message,
        }));
    }
    let start = signatures.len();
    let append_signer = |signer| {
        Authorization::take(&mut rest)
            .is_some_and(|it| it.append_signatures(signer, transaction, signatures))
    };
    if !signers.all(append_signer) {
        signatures.truncate(start);
    }
}

/// Iterates over the signatures of `transaction`, which is valid if it has any and all are valid.
pub fn list_signatures<'a>(
    transaction: &Transaction<'a>,
) -> impl Iterator<Item = SignedMessage<'a>> + use<'a> {
    let mut signatures = Vec::new();
    append_signatures(transaction, &mut signatures);
    signatures.into_iter()
}
