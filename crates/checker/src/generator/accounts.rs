//! The generator's accounts, and their valid and invalid authorizations.

use ed25519_zebra::{SigningKey, VerificationKey};
use rand::{
    Rng,
    seq::{IndexedRandom, index::sample},
};
use rand_chacha::ChaCha8Rng;

use crate::{
    transaction::{build_member_message, build_message, derive_multisig_address},
    trie::Hash,
};

const KEY_COUNT: usize = 17;
/// The keys that are also accounts.
const SINGLE_ACCOUNT_COUNT: usize = 9;
/// The threshold and member count of each k-of-n account. The last three are invalid.
const MULTISIG_SHAPES: [(u8, usize); 9] = [
    (1, 1),
    (1, 2),
    (2, 2),
    (2, 3),
    (2, 3),
    (1, 16),
    (3, 2),
    (1, 17),
    (1, 0),
];
/// The identity point, for which the equation accepts [`SMALL_ORDER_SIGNATURE`] with any message.
const SMALL_ORDER_KEY: Hash = {
    let mut key = [0; 32];
    key[0] = 1;
    key
};
const SMALL_ORDER_SIGNATURE: [u8; 64] = {
    let mut signature = [0; 64];
    signature[0] = 1;
    signature
};

#[derive(Clone)]
struct Multisig {
    address: Hash,
    threshold: u8,
    members: Vec<Hash>,
}

impl Multisig {
    fn new(threshold: u8, members: Vec<Hash>) -> Self {
        Self {
            address: derive_multisig_address(threshold, &members),
            threshold,
            members,
        }
    }
}

pub(super) struct Accounts {
    keys: Vec<(Hash, SigningKey)>,
    multisigs: Vec<Multisig>,
    /// Accounts that can sign under rules 1.
    pub(super) singles: Vec<Hash>,
    /// Accounts that can sign under rules 2.
    pub(super) signers: Vec<Hash>,
    /// Accounts that can only receive.
    pub(super) unusable: Vec<Hash>,
}

impl Accounts {
    pub(super) fn generate(random: &mut ChaCha8Rng) -> Self {
        let keys = [(); KEY_COUNT].map(|()| SigningKey::from(random.random::<[u8; 32]>()));
        let keys = Vec::from(keys.map(|key| (Hash::from(VerificationKey::from(&key)), key)));
        let addresses = Vec::from_iter(keys.iter().map(|(address, _)| *address));
        let mut draw_members = |count: usize| {
            let candidates = &addresses[..count.max(SINGLE_ACCOUNT_COUNT)];
            let mut members = Vec::from_iter(candidates.choose_multiple(random, count).copied());
            members.sort_unstable();
            members
        };
        let mut multisigs = Vec::from(
            MULTISIG_SHAPES.map(|(threshold, count)| Multisig::new(threshold, draw_members(count))),
        );
        let valid_count = multisigs.len() - 3;
        let (pair, mut with_small_order) = (draw_members(2), draw_members(1));
        with_small_order.push(SMALL_ORDER_KEY);
        with_small_order.sort_unstable();
        multisigs.extend([
            Multisig::new(2, vec![pair[0]; 2]),
            Multisig::new(1, vec![pair[1], pair[0]]),
            Multisig::new(2, with_small_order),
        ]);
        let singles = addresses[..SINGLE_ACCOUNT_COUNT].to_vec();
        let multisig_addresses = Vec::from_iter(multisigs.iter().map(|it| it.address));
        let (valid, invalid) = multisig_addresses.split_at(valid_count);
        Self {
            signers: [&singles, valid].concat(),
            unusable: [invalid, &[[0; 32], SMALL_ORDER_KEY, random.random()]].concat(),
            keys,
            multisigs,
            singles,
        }
    }

    /// Returns a forgery if `address` has no key.
    fn sign_message(&self, address: &Hash, message: &[u8]) -> [u8; 64] {
        let key = self
            .keys
            .iter()
            .find(|(own_address, _)| own_address == address);
        key.map_or(SMALL_ORDER_SIGNATURE, |(_, key)| {
            key.sign(message).to_bytes()
        })
    }

    /// Returns the tagged authorization of `signer`, which is invalid if `has_defect`.
    fn authorize_body(
        &self,
        signer: &Hash,
        signers: &[Hash],
        body: &[u8],
        has_defect: bool,
        random: &mut ChaCha8Rng,
    ) -> Vec<u8> {
        let message = build_message(body);
        let Some(mut multisig) = self
            .multisigs
            .iter()
            .find(|it| it.address == *signer)
            .cloned()
        else {
            let key = if has_defect {
                &self.keys.choose(random).unwrap().0
            } else {
                signer
            };
            return [&[0], &self.sign_message(key, &message)[..]].concat();
        };
        let defect = has_defect.then(|| random.random_range(0..9));
        match defect {
            Some(0) => multisig = self.multisigs.choose(random).unwrap().clone(),
            Some(1) => multisig.threshold -= 1,
            Some(2) => {
                let member = multisig.members.first().unwrap_or(signer);
                return [&[0], &self.sign_message(member, &message)[..]].concat();
            }
            _ => {}
        }
        let Multisig {
            threshold, members, ..
        } = multisig;
        let index_count = members.len().max(threshold.into());
        let mut indexes = sample(random, index_count, threshold.into()).into_vec();
        indexes.sort_unstable();
        match (defect, &mut indexes[..]) {
            (Some(3), [first, second, ..]) => *second = *first,
            (Some(4), indexes) => indexes.reverse(),
            (Some(5), [.., last]) => *last = members.len(),
            _ => {}
        }
        // A member's signature for itself or for another account must not count for this one.
        let message = match defect {
            Some(7) => message,
            Some(8) => build_member_message(body, signers, signers.choose(random).unwrap()),
            _ => build_member_message(body, signers, signer),
        };
        let mut bytes = [&[threshold, members.len() as u8], members.as_flattened()].concat();
        for index in indexes {
            let member = match defect {
                Some(6) if random.random() => members.choose(random),
                _ => members.get(index),
            };
            bytes.push(index as u8);
            bytes.extend(self.sign_message(member.unwrap_or(signer), &message));
        }
        bytes
    }

    /// Returns `body` with the authorizations of `signers`. One in 25 gets a defect.
    pub(super) fn sign_body(
        &self,
        body: &[u8],
        signers: &[Hash],
        random: &mut ChaCha8Rng,
    ) -> Vec<u8> {
        let defect_index = random.random_range(0..25 * signers.len());
        let authorizations = Vec::from_iter(signers.iter().enumerate().map(|(index, signer)| {
            self.authorize_body(signer, signers, body, index == defect_index, random)
        }));
        // Tags without a k-of-n authorization are malformed.
        let has_tags = authorizations.iter().any(|it| it[0] > 0) || random.random_ratio(1, 200);
        let mut bytes = body.to_vec();
        for authorization in authorizations {
            bytes.extend(&authorization[usize::from(!has_tags)..]);
        }
        bytes
    }
}
