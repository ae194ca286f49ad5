//! Compares every backend with `ed25519-zebra` on mutated transactions. The fuzz target
//! `signatures` includes this file.

use std::sync::LazyLock;

use curve25519_dalek::{Scalar, constants::EIGHT_TORSION, edwards::CompressedEdwardsY};
use ed25519_zebra::{Signature, VerificationKey};
use kiroa_ed25519::{Backend, SignedMessage, Verifier};
use kiroa_ledger::{Ledger, Operation, SigningKey, Transaction, TransactionBody, list_signatures};
use kiroa_types::{BlockReader, Runtime};

/// With two signatures each, one more than fills the verifier's largest batch.
pub(crate) const MAX_TRANSACTION_COUNT: usize = 1025;
/// The public key, commitment and response of the sender, then those of the fee payer.
pub(crate) const FIELD_COUNT: u8 = 6;
pub(crate) const MUTATION_KIND_COUNT: u8 = 11;
/// The offset of the sender's public key, which the fee payer's follows.
const SENDER_OFFSET: usize = 34;

/// Valid sponsored transactions, in which public keys repeat.
static VALID_TRANSACTIONS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let keys: Vec<_> = (0..=255)
        .map(|seed| SigningKey::from_seed([seed; 32]))
        .collect();
    let sign_transaction = |index: usize| {
        let signers = [&keys[index % 256], &keys[index * index % 251]];
        let body = TransactionBody {
            chain_id: 1,
            lane: 0,
            asset: 0,
            nonce: index as u64,
            expiry_height: 1,
            fee: 1,
            sender: signers[0].address(),
            fee_payer: Some(signers[1].address()),
            memo: &[0; 200][..index % 200],
            operation: Operation::Burn(1),
        };
        body.sign(&signers)
    };
    (0..MAX_TRANSACTION_COUNT).map(sign_transaction).collect()
});

/// The `undecodable` vector, whose senders drive a sum to (0:0:0:0) if they enter it.
pub(crate) static CRAFTED_TRANSACTIONS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let file = include_bytes!("../../../../testdata/vectors/undecodable/blocks.bin");
    let block = BlockReader::new(&file[..])
        .unwrap()
        .next()
        .unwrap()
        .unwrap();
    block.iter_transactions().map(<[u8]>::to_vec).collect()
});

/// Returns `transaction_count` valid transactions.
pub(crate) fn list_valid_transactions(transaction_count: usize) -> Vec<Vec<u8>> {
    VALID_TRANSACTIONS[..transaction_count].to_vec()
}

fn get_sender(transaction: &[u8]) -> [u8; 32] {
    *transaction[SENDER_OFFSET..].first_chunk().unwrap()
}

fn get_field(transaction: &mut [u8], field: u8) -> &mut [u8; 32] {
    let signer = usize::from(field / 3);
    let offset = match usize::from(field % 3) {
        0 => SENDER_OFFSET + 32 * signer,
        part => transaction.len() - 128 + 64 * signer + 32 * (part - 1),
    };
    transaction[offset..].first_chunk_mut().unwrap()
}

/// Returns the integer `low_byte`, with `high_byte` as its most significant byte and `filler` between.
fn build_encoding(low_byte: u8, filler: u8, high_byte: u8) -> [u8; 32] {
    let mut encoding = [filler; 32];
    (encoding[0], encoding[31]) = (low_byte, high_byte);
    encoding
}

/// Adds `multiple` times the group order to `scalar`, modulo 2^256.
fn add_group_order(mut scalar: [u8; 32], multiple: u8) -> [u8; 32] {
    for _ in 0..multiple {
        // The order is 1 more than -1.
        let mut carry = true;
        for (byte, addend) in scalar.iter_mut().zip((-Scalar::ONE).to_bytes()) {
            (*byte, carry) = byte.carrying_add(addend, carry);
        }
    }
    scalar
}

fn mutate_point(point: [u8; 32], kind: u8, parameter: u8) -> [u8; 32] {
    let (sign_bit, torsion) = (parameter & 0x80, EIGHT_TORSION[usize::from(parameter % 8)]);
    let decoded = CompressedEdwardsY(point).decompress().unwrap_or_default();
    match kind {
        // Half of the small values of y are off the curve.
        0 => build_encoding(parameter % 32, 0, sign_bit),
        // From 19 below the modulus to 18 above it.
        1 => build_encoding(0xff - parameter % 38, 0xff, 0x7f | sign_bit),
        2 => torsion.compress().0,
        3 => (decoded + torsion).compress().0,
        4 => (-decoded).compress().0,
        _ => get_sender(&CRAFTED_TRANSACTIONS[usize::from(parameter) % CRAFTED_TRANSACTIONS.len()]),
    }
}

fn mutate_scalar(scalar: [u8; 32], kind: u8, parameter: u8) -> [u8; 32] {
    let decoded = Scalar::from_bytes_mod_order(scalar);
    match kind {
        0 => build_encoding(parameter % 4, 0, 0),
        1 => build_encoding(0xff, 0xff, parameter),
        2 => add_group_order([0; 32], parameter % 16),
        3 => add_group_order(scalar, parameter % 16),
        4 => (-decoded).to_bytes(),
        _ => (decoded + Scalar::from(parameter % 4) - Scalar::from(2u8)).to_bytes(),
    }
}

/// Changes `field` of the transaction at `index` by the mutation `kind`.
pub(crate) fn mutate_field(
    transactions: &mut [Vec<u8>],
    index: usize,
    [field, kind, parameter]: [u8; 3],
) {
    let field = field % FIELD_COUNT;
    let other_index = (index + usize::from(parameter)) % transactions.len();
    let other = *get_field(&mut transactions[other_index], field);
    let other_signer = *get_field(&mut transactions[index], (field + 3) % FIELD_COUNT);
    let value = get_field(&mut transactions[index], field);
    match kind % MUTATION_KIND_COUNT {
        6 => value[usize::from(parameter / 8)] ^= 1 << (parameter % 8),
        7 => *value = other,
        8 => *value = other_signer,
        9 => *value = [parameter; 32],
        // The crafted keys act together, so consecutive transactions get them.
        10 => {
            for (transaction, crafted) in transactions[index..]
                .iter_mut()
                .zip(&CRAFTED_TRANSACTIONS[1..])
            {
                *get_field(transaction, field) = get_sender(crafted);
            }
        }
        kind if field % 3 == 2 => *value = mutate_scalar(*value, kind, parameter),
        kind => *value = mutate_point(*value, kind, parameter),
    }
}

fn verify_single_signature(signed: &SignedMessage<'_>) -> bool {
    let point = CompressedEdwardsY(*signed.public_key).decompress();
    let signature = Signature::from_bytes(signed.signature);
    point.is_some_and(|point| !point.is_small_order())
        && VerificationKey::try_from(*signed.public_key)
            .is_ok_and(|key| key.verify(&signature, &signed.message.concat()).is_ok())
}

/// Checks that each backend, in groups of each of `group_sizes`, gives zebra's single verdict for
/// each signature of `transactions`. Returns the verdict of each transaction.
pub(crate) fn check_backends(transactions: &[Vec<u8>], group_sizes: &[usize]) -> Vec<bool> {
    let (mut signatures, mut expected, mut verdicts) = (Vec::new(), Vec::new(), Vec::new());
    for (index, bytes) in transactions.iter().enumerate() {
        let (is_unchanged, start) = (VALID_TRANSACTIONS.get(index) == Some(bytes), expected.len());
        for signed in list_signatures(&Transaction::parse(bytes).unwrap()) {
            expected.push(is_unchanged || verify_single_signature(&signed));
            signatures.push(signed);
        }
        verdicts.push(!expected[start..].contains(&false));
    }
    for backend in Backend::list_supported() {
        for &group_size in group_sizes {
            let actual =
                Verifier::with_group_size(backend, group_size).verify_signatures(&signatures);
            assert_eq!(actual, expected, "{backend:?}, group_size {group_size}");
        }
    }
    verdicts
}

/// The input is the transaction count and the group size, then mutations of 5 bytes: a transaction
/// index and the arguments of [`mutate_field`]. Returns whether every transaction is valid.
pub fn check_signatures(bytes: &[u8]) -> bool {
    let [size, group_size, mutations @ ..] = bytes else {
        return false;
    };
    // Most inputs are small, so that the fuzzer tries many.
    let transaction_count =
        1 + usize::from(*size).pow(3) * (MAX_TRANSACTION_COUNT - 1) / 255usize.pow(3);
    let mut transactions = list_valid_transactions(transaction_count);
    for &[low_byte, high_byte, field, kind, parameter] in mutations.as_chunks().0 {
        let index = usize::from(u16::from_le_bytes([low_byte, high_byte])) % transaction_count;
        mutate_field(&mut transactions, index, [field, kind, parameter]);
    }
    let verdicts = check_backends(&transactions, &[1 + 9 * usize::from(*group_size)]);
    let borrowed: Vec<_> = transactions.iter().map(Vec::as_slice).collect();
    assert_eq!(Ledger.verify_transactions(&borrowed), verdicts);
    assert_eq!(Ledger.verify_for_reference(&borrowed), verdicts);
    !verdicts.contains(&false)
}
