//! Batched RFC 8032 key derivation and signing for test accounts, in variable time.

use curve25519_dalek::{Scalar, scalar::clamp_integer};

use crate::Backend;

/// An expanded key of a test account. Memory access patterns reveal it, so its seed must be public.
#[derive(Clone, Debug)]
pub struct TestKey {
    scalar: Scalar,
    nonce_prefix: [u8; 32],
    public_key: [u8; 32],
}

impl TestKey {
    /// Returns the public key.
    pub fn public_key(&self) -> &[u8; 32] {
        &self.public_key
    }
}

impl Backend {
    /// Expands `seeds` as RFC 8032 specifies.
    pub fn derive_test_keys(self, seeds: &[[u8; 32]]) -> Vec<TestKey> {
        let inputs: Vec<[&[u8]; 4]> = seeds.iter().map(|seed| [seed, &[][..], &[], &[]]).collect();
        let digests = self.get_kernel().hash_messages(&inputs);
        let halves = || digests.iter().map(|digest| digest.as_chunks::<32>().0);
        let scalars: Vec<_> = halves()
            .map(|halves| Scalar::from_bytes_mod_order(clamp_integer(halves[0])))
            .collect();
        let public_keys = self.get_kernel().encode_base_multiples(&scalars);
        halves()
            .zip(scalars)
            .zip(public_keys)
            .map(|((halves, scalar), public_key)| TestKey {
                scalar,
                nonce_prefix: halves[1],
                public_key,
            })
            .collect()
    }

    /// Signs each message, given as two parts that are concatenated, as RFC 8032 specifies.
    pub fn sign_messages(self, requests: &[(&TestKey, [&[u8]; 2])]) -> Vec<[u8; 64]> {
        let hash_to_scalars = |inputs: Vec<[&[u8]; 4]>| -> Vec<_> {
            self.get_kernel()
                .hash_messages(&inputs)
                .iter()
                .map(Scalar::from_bytes_mod_order_wide)
                .collect()
        };
        let nonces = hash_to_scalars(
            requests
                .iter()
                .map(|(key, [head, tail])| [&key.nonce_prefix[..], head, tail, &[]])
                .collect(),
        );
        let commitments = self.get_kernel().encode_base_multiples(&nonces);
        let challenges = hash_to_scalars(
            requests
                .iter()
                .zip(&commitments)
                .map(|((key, [head, tail]), commitment)| {
                    [&commitment[..], &key.public_key, head, tail]
                })
                .collect(),
        );
        let build_signature = |index: usize| {
            let response = challenges[index] * requests[index].0.scalar + nonces[index];
            let mut signature = [0; 64];
            signature.copy_from_slice([commitments[index], response.to_bytes()].as_flattened());
            signature
        };
        (0..requests.len()).map(build_signature).collect()
    }
}

/// Calls [`Backend::derive_test_keys`] on the selected backend.
pub fn derive_test_keys(seeds: &[[u8; 32]]) -> Vec<TestKey> {
    Backend::get_selected().derive_test_keys(seeds)
}

/// Calls [`Backend::sign_messages`] on the selected backend.
pub fn sign_messages(requests: &[(&TestKey, [&[u8]; 2])]) -> Vec<[u8; 64]> {
    Backend::get_selected().sign_messages(requests)
}
