//! Batched Ed25519 verification with a verdict for each signature.

use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{Signature, SigningKey, VerificationKey};

/// One signature to verify.
#[derive(Clone, Copy, Debug)]
pub struct SignedMessage<'a> {
    /// The signer's public key.
    pub public_key: &'a [u8; 32],
    /// The signature.
    pub signature: &'a [u8; 64],
    /// The signed bytes, as two parts that are concatenated.
    pub message: [&'a [u8]; 2],
}

/// Returns whether each signature is valid under ZIP-215 and has a public key of large order.
pub fn verify_signatures(items: &[SignedMessage<'_>]) -> Vec<bool> {
    let verify_item = |item: &SignedMessage<'_>| {
        let signature = Signature::from_bytes(item.signature);
        CompressedEdwardsY(*item.public_key)
            .decompress()
            .is_some_and(|point| !point.is_small_order())
            && VerificationKey::try_from(*item.public_key)
                .is_ok_and(|key| key.verify(&signature, &item.message.concat()).is_ok())
    };
    items.iter().map(verify_item).collect()
}

/// An expanded key of a test account, whose seed is public.
#[derive(Clone, Debug)]
pub struct TestKey(SigningKey, [u8; 32]);

impl TestKey {
    /// Returns the public key.
    pub fn public_key(&self) -> &[u8; 32] {
        &self.1
    }
}

/// Expands `seeds` as RFC 8032 specifies.
pub fn derive_test_keys(seeds: &[[u8; 32]]) -> Vec<TestKey> {
    let derive_key = |seed: &[u8; 32]| {
        let key = SigningKey::from(*seed);
        let public_key = VerificationKey::from(&key).into();
        TestKey(key, public_key)
    };
    seeds.iter().map(derive_key).collect()
}

/// Signs each message, given as two parts that are concatenated, as RFC 8032 specifies.
pub fn sign_messages(requests: &[(&TestKey, [&[u8]; 2])]) -> Vec<[u8; 64]> {
    requests
        .iter()
        .map(|(key, message)| key.0.sign(&message.concat()).to_bytes())
        .collect()
}
