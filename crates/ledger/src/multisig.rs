//! Accounts that need k of n signatures, and transactions that are still being signed.

use std::collections::BTreeMap;

use kiroa_ed25519::SignedMessage;
use kiroa_types::Hash;

use crate::{
    Address, MAX_LEGS, SIGNATURE_DOMAIN, SigningKey, Transaction, TransactionBody,
    transaction::take_array,
};

/// Maximum number of members of a [`Multisig`].
pub const MAX_MEMBERS: usize = 16;
const ADDRESS_DOMAIN: &[u8] = b"kiroa/multisig/v1";
/// A member's index and its signature.
type Approval = [u8; 65];

/// What precedes the body in a member's message, by the index of its account among the signers.
static MEMBER_DOMAINS: [[u8; 17]; 2 + MAX_LEGS] = {
    let (mut domains, mut index) = ([*b"\x0fkiroa/member/v1\0"; 2 + MAX_LEGS], 0);
    while index < domains.len() {
        domains[index][16] = index as u8;
        index += 1;
    }
    domains
};

/// Returns what precedes `body` in the message of a member of `account`, which must be a signer.
/// It is specific to the account. Otherwise a member who signs in another role, such as that of a
/// sponsor, would also approve a debit of the account.
fn get_member_domain(body: &TransactionBody<'_>, account: &Address) -> &'static [u8] {
    let index = body.iter_signers().position(|signer| signer == account);
    &MEMBER_DOMAINS[index.expect("`account` is a signer of `body`")]
}

fn is_policy_valid(threshold: u8, members: &[Address]) -> bool {
    members.len() <= MAX_MEMBERS
        && (1..=members.len()).contains(&threshold.into())
        && members.is_sorted_by(|first, second| first < second)
}

fn derive_address(threshold: u8, members: &[Address]) -> Address {
    let counts = [threshold, members.len() as u8];
    Hash::digest_parts(&[ADDRESS_DOMAIN, &counts, members.as_flattened()]).0
}

/// The reason that a k-of-n account or a signature is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SigningError {
    /// The members or the threshold are invalid.
    #[error(
        "expected 1 to {MAX_MEMBERS} distinct members and a threshold from 1 to their number, found {member_count} members and threshold {threshold}"
    )]
    InvalidPolicy {
        /// The required number of signatures.
        threshold: u8,
        /// The number of listed members.
        member_count: usize,
    },
    /// The bytes are not the body of a transaction.
    #[error("the transaction's body is malformed")]
    MalformedBody,
    /// The key has no role in the transaction.
    #[error(
        "{0} is not the sender, a payer, or a member of a k-of-n account that the transaction describes"
    )]
    NotASigner(Hash),
    /// The key is neither the account nor one of its members, or the account is not a signer.
    #[error("{public_key} cannot sign this transaction for {account}")]
    NotAMember {
        /// The key that was to sign.
        public_key: Hash,
        /// The account for which it was to sign.
        account: Hash,
    },
    /// The key can sign for several accounts, and none was selected.
    #[error("{public_key} can sign for {first} and for {second}; select one account")]
    SeveralAccounts {
        /// The key that was to sign.
        public_key: Hash,
        /// One of the accounts.
        first: Hash,
        /// Another.
        second: Hash,
    },
    /// The signature does not verify.
    #[error("the signature of {0} is invalid for this body")]
    InvalidSignature(Hash),
    /// The members are not distinct.
    #[error("the members must be distinct, but {0} is repeated")]
    RepeatedMember(Hash),
}

/// An account that needs the signatures of `threshold` of its members. Its address is a hash of
/// both, so it has no record and needs no registration.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Multisig {
    threshold: u8,
    members: Vec<Address>,
}

impl Multisig {
    /// Describes the account of `members`, which are public keys in any order.
    pub fn new(threshold: u8, mut members: Vec<Address>) -> Result<Self, SigningError> {
        members.sort_unstable();
        if let Some(pair) = members.windows(2).find(|it| it[0] == it[1]) {
            return Err(SigningError::RepeatedMember(Hash(pair[0])));
        }
        match is_policy_valid(threshold, &members) {
            true => Ok(Self { threshold, members }),
            false => Err(SigningError::InvalidPolicy {
                threshold,
                member_count: members.len(),
            }),
        }
    }

    /// Returns the required number of signatures.
    pub fn threshold(&self) -> u8 {
        self.threshold
    }

    /// Returns the members in ascending order.
    pub fn members(&self) -> &[Address] {
        &self.members
    }

    /// Derives the account's address.
    pub fn derive_address(&self) -> Address {
        derive_address(self.threshold, &self.members)
    }
}

/// How one account has signed a transaction that has a k-of-n signer.
#[derive(Clone, Copy)]
pub(crate) enum Authorization<'a> {
    Single(&'a [u8; 64]),
    Multisig {
        members: &'a [Address],
        approvals: &'a [Approval],
    },
}

impl<'a> Authorization<'a> {
    pub(crate) fn take(rest: &mut &'a [u8]) -> Option<Self> {
        let &[threshold] = take_array(rest)?;
        if threshold == 0 {
            return take_array(rest).map(Self::Single);
        }
        let &[member_count] = take_array(rest)?;
        let members: &[Address] = rest
            .split_off(..32 * usize::from(member_count))?
            .as_chunks()
            .0;
        let approvals: &[Approval] = rest.split_off(..65 * usize::from(threshold))?.as_chunks().0;
        let is_valid = is_policy_valid(threshold, members)
            && approvals.is_sorted_by(|first, second| first[0] < second[0])
            && approvals.iter().all(|approval| approval[0] < member_count);
        is_valid.then_some(Self::Multisig { members, approvals })
    }

    /// Returns whether `bytes` are exactly `signer_count` authorizations, of which one or more are
    /// of a k-of-n account.
    #[cold]
    pub(crate) fn is_list_valid(mut bytes: &'a [u8], signer_count: usize) -> bool {
        let mut has_multisig = false;
        for _ in 0..signer_count {
            let Some(authorization) = Self::take(&mut bytes) else {
                return false;
            };
            has_multisig |= matches!(authorization, Self::Multisig { .. });
        }
        has_multisig && bytes.is_empty()
    }

    /// Appends the signatures that must be valid for `signer`. Returns `false` if they are those of
    /// another account.
    pub(crate) fn append_signatures(
        self,
        signer: &'a Address,
        transaction: &Transaction<'a>,
        signatures: &mut Vec<SignedMessage<'a>>,
    ) -> bool {
        let describe = |public_key, signature, domain| SignedMessage {
            public_key,
            signature,
            message: [domain, transaction.body_bytes],
        };
        match self {
            Self::Single(signature) => {
                signatures.push(describe(signer, signature, SIGNATURE_DOMAIN))
            }
            Self::Multisig { members, approvals } => {
                if derive_address(approvals.len() as u8, members) != *signer {
                    return false;
                }
                let domain = get_member_domain(&transaction.body, signer);
                for [index, signature @ ..] in approvals {
                    signatures.push(describe(&members[usize::from(*index)], signature, domain));
                }
            }
        }
        true
    }
}

/// A transaction that collects its signatures, possibly on several machines.
#[derive(Clone, Debug)]
pub struct PartialTransaction {
    body_bytes: Vec<u8>,
    accounts: Vec<Multisig>,
    signatures: BTreeMap<(Address, Address), [u8; 64]>,
}

impl PartialTransaction {
    /// Starts with no signature. `accounts` must include each k-of-n signer of `body_bytes`.
    pub fn new(body_bytes: Vec<u8>, accounts: Vec<Multisig>) -> Result<Self, SigningError> {
        TransactionBody::parse(&body_bytes).ok_or(SigningError::MalformedBody)?;
        Ok(Self {
            body_bytes,
            accounts,
            signatures: BTreeMap::new(),
        })
    }

    /// Returns the encoded body.
    pub fn body_bytes(&self) -> &[u8] {
        &self.body_bytes
    }

    /// Returns the body that the signatures approve.
    pub fn decode_body(&self) -> TransactionBody<'_> {
        TransactionBody::parse(&self.body_bytes).expect("`new` has parsed the body")
    }

    /// Returns the k-of-n accounts.
    pub fn accounts(&self) -> &[Multisig] {
        &self.accounts
    }

    /// Returns the signatures so far, by account and public key.
    pub fn signatures(&self) -> &BTreeMap<(Address, Address), [u8; 64]> {
        &self.signatures
    }

    fn find_account(&self, signer: &Address) -> Option<&Multisig> {
        let mut accounts = self.accounts.iter();
        accounts.find(|account| account.derive_address() == *signer)
    }

    /// Lists the signers for which `public_key` can sign: itself, and those that have it as a member.
    pub fn list_roles(&self, public_key: &Address) -> Vec<Address> {
        let has_role = |signer: &&Address| match self.find_account(signer) {
            Some(account) => account.members.contains(public_key),
            None => *signer == public_key,
        };
        let mut roles = Vec::from_iter(self.decode_body().iter_signers().filter(has_role).copied());
        // The fee payer may repeat the sender.
        roles.dedup();
        roles
    }

    /// Returns the two parts of the message with which `public_key` approves for `account`.
    pub fn get_message(
        &self,
        account: &Address,
        public_key: &Address,
    ) -> Result<[&[u8]; 2], SigningError> {
        if !self.list_roles(public_key).contains(account) {
            return Err(SigningError::NotAMember {
                public_key: Hash(*public_key),
                account: Hash(*account),
            });
        }
        let domain = match self.find_account(account) {
            Some(_) => get_member_domain(&self.decode_body(), account),
            None => SIGNATURE_DOMAIN,
        };
        Ok([domain, &self.body_bytes])
    }

    /// Verifies and adds a signature of [`Self::get_message`].
    pub fn add_signature(
        &mut self,
        account: &Address,
        public_key: &Address,
        signature: &[u8; 64],
    ) -> Result<(), SigningError> {
        let signed = SignedMessage {
            public_key,
            signature,
            message: self.get_message(account, public_key)?,
        };
        if kiroa_ed25519::verify_signatures(&[signed]) != [true] {
            return Err(SigningError::InvalidSignature(Hash(*public_key)));
        }
        self.signatures.insert((*account, *public_key), *signature);
        Ok(())
    }

    /// Adds the signature of `key` for `account`: its own address, or a k-of-n account.
    pub fn sign_for(&mut self, account: &Address, key: &SigningKey) -> Result<(), SigningError> {
        let signature = key.sign_message(self.get_message(account, key.address())?);
        self.signatures
            .insert((*account, *key.address()), signature);
        Ok(())
    }

    /// Adds the signature of `key`, which must have exactly one role, and returns that account.
    pub fn sign(&mut self, key: &SigningKey) -> Result<Address, SigningError> {
        let public_key = Hash(*key.address());
        match self.list_roles(key.address())[..] {
            [] => Err(SigningError::NotASigner(public_key)),
            [account] => self.sign_for(&account, key).map(|()| account),
            [first, second, ..] => Err(SigningError::SeveralAccounts {
                public_key,
                first: Hash(first),
                second: Hash(second),
            }),
        }
    }

    /// Lists each signer that lacks signatures, with their number.
    pub fn list_missing_signatures(&self) -> Vec<(Address, usize)> {
        let count_missing = |signer: &Address| {
            let threshold = self.find_account(signer).map_or(1, |it| it.threshold);
            let count = self.signatures.keys().filter(|it| it.0 == *signer).count();
            (*signer, usize::from(threshold).saturating_sub(count))
        };
        let mut missing = Vec::from_iter(self.decode_body().iter_signers().map(count_missing));
        missing.retain(|it| it.1 > 0);
        // The fee payer may repeat the sender.
        missing.dedup();
        missing
    }

    /// Returns the encoded transaction, or `None` while a signature is missing.
    pub fn assemble(&self) -> Option<Vec<u8>> {
        let (body, mut bytes) = (self.decode_body(), self.body_bytes.clone());
        let has_multisig = body
            .iter_signers()
            .any(|it| self.find_account(it).is_some());
        for signer in body.iter_signers() {
            let Some(account) = self.find_account(signer) else {
                bytes.extend(has_multisig.then_some(0));
                bytes.extend(self.signatures.get(&(*signer, *signer))?);
                continue;
            };
            bytes.extend([account.threshold, account.members.len() as u8]);
            bytes.extend(account.members.as_flattened());
            let members = (0..).zip(&account.members);
            let mut approvals = members.filter_map(|(index, member)| {
                Some((index, self.signatures.get(&(*signer, *member))?))
            });
            for _ in 0..account.threshold {
                let (index, signature) = approvals.next()?;
                bytes.push(index);
                bytes.extend(signature);
            }
        }
        Some(bytes)
    }
}
