//! Every backend and group size agrees with `ed25519-zebra` plus the small-order rule.

use std::collections::BTreeSet;

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::EIGHT_TORSION, edwards::CompressedEdwardsY,
};
use ed25519_zebra::{Signature, SigningKey, VerificationKey};
use kiroa_ed25519::{Backend, SignedMessage, Verifier, derive_test_keys, sign_messages};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha512};

#[derive(Clone)]
struct Case {
    public_key: [u8; 32],
    signature: [u8; 64],
    message: Vec<u8>,
}

impl Case {
    fn new(public_key: [u8; 32], commitment: [u8; 32], response: Scalar, message: &[u8]) -> Self {
        let signature = [commitment, response.to_bytes()]
            .concat()
            .try_into()
            .unwrap();
        Self {
            public_key,
            signature,
            message: message.to_vec(),
        }
    }

    fn is_accepted_by_zebra(&self) -> bool {
        VerificationKey::try_from(self.public_key).is_ok_and(|key| {
            key.verify(&Signature::from_bytes(&self.signature), &self.message)
                .is_ok()
        })
    }

    fn add_to_response(&mut self, addend: Scalar) {
        let response =
            Scalar::from_bytes_mod_order(self.signature[32..].try_into().unwrap()) + addend;
        self.signature[32..].copy_from_slice(response.as_bytes());
    }
}

/// Returns the 14 encodings of the 8 points of small order.
fn list_small_order_encodings() -> BTreeSet<[u8; 32]> {
    let mut candidates: Vec<_> = EIGHT_TORSION
        .iter()
        .map(|point| point.compress().0)
        .collect();
    for low_byte in [0xed, 0xee] {
        let mut unreduced_y = [0xff; 32];
        unreduced_y[0] = low_byte;
        candidates.push(unreduced_y);
    }
    let mut encodings = BTreeSet::new();
    for mut encoding in candidates {
        for _ in 0..2 {
            encoding[31] ^= 0x80;
            assert!(
                CompressedEdwardsY(encoding)
                    .decompress()
                    .unwrap()
                    .is_small_order()
            );
            encodings.insert(encoding);
        }
    }
    assert_eq!(encodings.len(), 14);
    encodings
}

fn generate_valid_cases(rng: &mut ChaCha8Rng, count: usize) -> Vec<Case> {
    let keys = derive_test_keys(&(0..count).map(|_| rng.random()).collect::<Vec<_>>());
    let messages: Vec<Vec<u8>> = (0..count)
        .map(|index| (0..index % 400).map(|_| rng.random()).collect())
        .collect();
    let requests: Vec<_> = keys
        .iter()
        .zip(&messages)
        .map(|(key, message)| (key, [&message[..], &[]]))
        .collect();
    let signatures = sign_messages(&requests);
    (0..count)
        .map(|index| Case {
            public_key: *keys[index].public_key(),
            signature: signatures[index],
            message: messages[index].clone(),
        })
        .collect()
}

/// Signs with the secret `scalar` and `nonce` for arbitrary encodings of the key and commitment.
fn sign_encodings(
    scalar: Scalar,
    public_key: [u8; 32],
    nonce: Scalar,
    commitment: [u8; 32],
) -> Case {
    let digest = Sha512::digest([&commitment[..], &public_key, b"torsion"].concat());
    Case::new(
        public_key,
        commitment,
        nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * scalar,
        b"torsion",
    )
}

/// Checks every configuration against the oracle and returns the number of valid cases.
fn check_cases(cases: &[Case]) -> usize {
    let small_order_keys = list_small_order_encodings();
    let expected: Vec<_> = cases
        .iter()
        .map(|case| case.is_accepted_by_zebra() && !small_order_keys.contains(&case.public_key))
        .collect();
    let items: Vec<_> = cases
        .iter()
        .map(|case| SignedMessage {
            public_key: &case.public_key,
            signature: &case.signature,
            message: case.message.split_at(case.message.len() / 3).into(),
        })
        .collect();
    for backend in Backend::list_supported() {
        let mut adaptive = Verifier::new(backend);
        assert_eq!(adaptive.verify_signatures(&items), expected, "{backend:?}");
        for (item, expected) in items.iter().zip(&expected).take(300) {
            assert_eq!(
                adaptive.verify_signatures(&[*item]),
                [*expected],
                "{backend:?}"
            );
        }
        for group_size in [1, 16, 100, usize::MAX] {
            let verdicts = Verifier::with_group_size(backend, group_size).verify_signatures(&items);
            assert_eq!(verdicts, expected, "{backend:?}, group_size {group_size}");
        }
    }
    expected.into_iter().filter(|is_valid| *is_valid).count()
}

#[test]
fn zip215_small_order_cases_pass_zebra_and_fail_the_key_rule() {
    let encodings = list_small_order_encodings();
    let mut cases: Vec<_> = encodings
        .iter()
        .flat_map(|key| {
            encodings
                .iter()
                .map(|commitment| Case::new(*key, *commitment, Scalar::ZERO, b"Zcash"))
        })
        .collect();
    assert_eq!(
        cases
            .iter()
            .filter(|case| case.is_accepted_by_zebra())
            .count(),
        196
    );
    assert_eq!(check_cases(&cases), 0);
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    cases.extend(generate_valid_cases(&mut rng, 300));
    cases.shuffle(&mut rng);
    assert_eq!(check_cases(&cases), 300);
}

#[test]
fn torsion_components_and_small_order_commitments_are_accepted() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let mut cases = Vec::new();
    for key_torsion in EIGHT_TORSION {
        let [scalar, nonce] = [(); 2].map(|()| Scalar::from_bytes_mod_order(rng.random()));
        let public_key = (EdwardsPoint::mul_base(&scalar) + key_torsion).compress().0;
        for torsion in EIGHT_TORSION {
            cases.push(sign_encodings(
                scalar,
                public_key,
                nonce,
                (EdwardsPoint::mul_base(&nonce) + torsion).compress().0,
            ));
        }
        for commitment in list_small_order_encodings() {
            cases.push(sign_encodings(scalar, public_key, Scalar::ZERO, commitment));
        }
    }
    assert_eq!(check_cases(&cases), 8 * (8 + 14));
}

fn corrupt_case(rng: &mut ChaCha8Rng, case: &mut Case) {
    let bit = 1 << rng.random_range(0..8);
    let mut near_modulus = [0xff; 32];
    (near_modulus[0], near_modulus[31]) = (rng.random_range(0xe0..=0xff), 0x7f | bit);
    match rng.random_range(0..8) {
        0 => case.public_key[rng.random_range(0..32)] ^= bit,
        1 | 2 => case.signature[rng.random_range(0..64)] ^= bit,
        3 => case.message.push(bit),
        4 => case.public_key = near_modulus,
        5 => case.signature[..32].copy_from_slice(&near_modulus),
        6 => case.signature[31] ^= 0x80,
        _ => {
            // Adds the group order, which is 1 more than -1: the same scalar, but not canonical.
            let mut carry = true;
            for (byte, addend) in case.signature[32..]
                .iter_mut()
                .zip((-Scalar::ONE).to_bytes())
            {
                (*byte, carry) = byte.carrying_add(addend, carry);
            }
        }
    }
}

#[test]
fn random_corruptions_are_found_at_every_rate_and_size() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    let sizes_and_rates = [
        (0, 0.0),
        (7, 0.3),
        (16, 0.1),
        (17, 0.1),
        (41, 0.03),
        (313, 0.0),
        (500, 1.0),
        (700, 0.1),
        (1250, 0.01),
        (2048, 0.001),
        (2500, 0.002),
    ];
    for (count, rate) in sizes_and_rates {
        let mut cases = generate_valid_cases(&mut rng, count);
        let mut valid_count = count;
        for case in &mut cases {
            if rng.random_bool(rate) {
                corrupt_case(&mut rng, case);
                valid_count -= 1;
            }
        }
        assert_eq!(check_cases(&cases), valid_count);
    }
}

#[test]
fn errors_that_cancel_in_an_unweighted_sum_are_found() {
    let mut cases = generate_valid_cases(&mut ChaCha8Rng::seed_from_u64(4), 200);
    cases[1] = cases[0].clone();
    cases[0].add_to_response(Scalar::ONE);
    cases[1].add_to_response(-Scalar::ONE);
    assert_eq!(check_cases(&cases), 198);
}

/// Errors `e` and `-2e` at offsets 2 and 1 cancel in an unweighted sum by offset, and equal errors
/// at offsets 10 and 12 imitate one at offset 11.
#[test]
fn errors_that_imitate_one_invalid_signature_are_found() {
    for errors in [
        [(2, Scalar::ONE), (1, -Scalar::from(2u8))],
        [(10, Scalar::ONE), (12, Scalar::ONE)],
    ] {
        let mut cases = generate_valid_cases(&mut ChaCha8Rng::seed_from_u64(7), 100);
        for (index, error) in errors {
            cases[index].add_to_response(error);
        }
        assert_eq!(check_cases(&cases), 98);
    }
}

#[test]
fn repeated_keys_get_a_verdict_for_each_signature() {
    let mut rng = ChaCha8Rng::seed_from_u64(8);
    for (key_count, count, rate) in [
        (1, 2048, 0.001),
        (3, 500, 0.02),
        (50, 700, 0.005),
        (9, 90, 0.3),
    ] {
        let secrets: Vec<_> = (0..key_count)
            .map(|_| {
                (
                    Scalar::from_bytes_mod_order(rng.random()),
                    EIGHT_TORSION[rng.random_range(0..8)],
                )
            })
            .collect();
        let (mut cases, mut valid_count) = (Vec::new(), count);
        for _ in 0..count {
            let (scalar, torsion) = secrets[rng.random_range(0..key_count)];
            let nonce = Scalar::from_bytes_mod_order(rng.random());
            let public_key = (EdwardsPoint::mul_base(&scalar) + torsion).compress().0;
            let commitment = EdwardsPoint::mul_base(&nonce).compress().0;
            let case = cases.push_mut(sign_encodings(scalar, public_key, nonce, commitment));
            if rng.random_bool(rate) {
                corrupt_case(&mut rng, case);
                valid_count -= 1;
            }
        }
        assert_eq!(check_cases(&cases), valid_count);
    }
}

#[test]
fn one_invalid_signature_is_found_at_every_index() {
    let cases = generate_valid_cases(&mut ChaCha8Rng::seed_from_u64(5), 333);
    for invalid_index in 0..cases.len() {
        let items: Vec<_> = (0..)
            .zip(&cases)
            .map(|(index, case)| SignedMessage {
                public_key: &case.public_key,
                signature: &case.signature,
                message: [
                    &case.message,
                    if index == invalid_index { b"x" } else { b"" },
                ],
            })
            .collect();
        let verdicts = Verifier::with_group_size(Backend::detect(), 200).verify_signatures(&items);
        assert!((0..cases.len()).all(|index| verdicts[index] == (index != invalid_index)));
    }
}

#[test]
fn test_keys_sign_exactly_as_zebra_does() {
    let mut rng = ChaCha8Rng::seed_from_u64(6);
    let seeds: Vec<[u8; 32]> = (0..301).map(|_| rng.random()).collect();
    let message: Vec<u8> = (0..301).map(|_| rng.random()).collect();
    for backend in Backend::list_supported() {
        let keys = backend.derive_test_keys(&seeds);
        let requests: Vec<_> = (0..)
            .zip(&keys)
            .map(|(length, key)| (key, message[..length].split_at(length / 2).into()))
            .collect();
        for (length, signature) in backend.sign_messages(&requests).into_iter().enumerate() {
            let expected_key = SigningKey::from(seeds[length]);
            assert_eq!(
                *keys[length].public_key(),
                <[u8; 32]>::from(VerificationKey::from(&expected_key))
            );
            assert_eq!(signature, expected_key.sign(&message[..length]).to_bytes());
        }
    }
}
