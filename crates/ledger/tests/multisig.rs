//! The signatures of k-of-n accounts.

use kiroa_ledger::{
    Address, Ledger, Multisig, Operation, PartialTransaction, SigningError, SigningKey,
    Transaction, TransactionBody,
};
use kiroa_types::{Hash, Runtime};

fn create_keys() -> [SigningKey; 4] {
    [1, 2, 3, 4].map(|seed| SigningKey::from_seed([seed; 32]))
}

fn create_account(threshold: u8) -> Multisig {
    let members = create_keys().map(|key| *key.address());
    Multisig::new(threshold, members[..3].to_vec()).unwrap()
}

fn create_partial(sender: &Address, fee_payer: Option<&Address>) -> PartialTransaction {
    let body = TransactionBody {
        chain_id: 1,
        asset: 2,
        lane: 3,
        nonce: 4,
        expiry_height: 5,
        fee: 6,
        sender,
        fee_payer,
        memo: b"memo",
        operation: Operation::SetMinFee(7),
    };
    PartialTransaction::new(body.encode(), vec![create_account(2)]).unwrap()
}

fn is_verified(bytes: &[u8]) -> bool {
    let verdicts = Ledger::VERSION_2.verify_transactions(&[bytes]);
    assert_eq!(Ledger::VERSION_2.verify_for_reference(&[bytes]), verdicts);
    verdicts[0]
}

#[test]
fn any_two_members_sign_in_either_role_and_no_mutation_verifies() {
    let (keys, address) = (create_keys(), create_account(2).derive_address());
    let single = keys[3].address();
    for (sender, fee_payer) in [
        (&address, None),
        (&address, Some(single)),
        (single, Some(&address)),
    ] {
        for members in [[0, 1], [2, 0], [1, 2]] {
            let mut partial = create_partial(sender, fee_payer);
            assert_eq!(partial.sign(&keys[3]).is_ok(), fee_payer.is_some());
            for member in members {
                assert_eq!(partial.assemble(), None);
                partial.sign(&keys[member]).unwrap();
            }
            let bytes = partial.assemble().unwrap();
            assert!(is_verified(&bytes));
            assert_eq!(
                Transaction::parse(&bytes).unwrap().compute_id(),
                Hash::digest(partial.body_bytes())
            );
            assert!(!is_verified(&[&bytes[..], &[0]].concat()));
            for index in 0..bytes.len() {
                let mut mutated = bytes.clone();
                mutated[index] ^= 1;
                assert!(!is_verified(&mutated) && !is_verified(&bytes[..index]));
            }
        }
    }
}

#[test]
fn one_member_can_neither_sign_twice_nor_lower_the_threshold() {
    let (account, key) = (create_account(2), &create_keys()[0]);
    let mut partial = create_partial(&account.derive_address(), None);
    let address = partial.sign(key).unwrap();
    let (body_bytes, signature) = (
        partial.body_bytes(),
        partial.signatures()[&(address, *key.address())],
    );
    let index = account.members().binary_search(key.address()).unwrap() as u8;
    let approval = [&[index][..], &signature].concat();
    for threshold in [1, 2] {
        let approvals = approval.repeat(threshold.into());
        let bytes = [
            body_bytes,
            &[threshold, 3],
            account.members().as_flattened(),
            &approvals,
        ]
        .concat();
        assert_eq!(Transaction::parse(&bytes).is_some(), threshold == 1);
        assert!(!is_verified(&bytes));
    }
}

#[test]
fn signature_of_a_sponsor_does_not_count_for_an_account_of_which_it_is_a_member() {
    let (sponsor, account) = (&create_keys()[0], create_account(1));
    let address = account.derive_address();
    let body_bytes = create_partial(&address, Some(sponsor.address()))
        .body_bytes()
        .to_vec();
    let signature = sponsor.sign_body(&body_bytes);
    let index = account.members().binary_search(sponsor.address()).unwrap() as u8;
    let members = account.members().as_flattened();
    let copied = [
        &body_bytes[..],
        &[1, 3],
        members,
        &[index],
        &signature,
        &[0],
        &signature,
    ]
    .concat();
    assert!(Transaction::parse(&copied).is_some() && !is_verified(&copied));

    let mut partial = PartialTransaction::new(body_bytes, vec![account]).unwrap();
    assert!(matches!(
        partial.sign(sponsor),
        Err(SigningError::SeveralAccounts { .. })
    ));
    partial.sign_for(sponsor.address(), sponsor).unwrap();
    assert_eq!(partial.assemble(), None);
    partial.sign_for(&address, sponsor).unwrap();
    assert!(is_verified(&partial.assemble().unwrap()));
}

#[test]
fn signatures_for_one_account_do_not_count_for_another_with_the_same_members() {
    let accounts = [1, 2].map(create_account);
    let [sponsor, treasury] = accounts.each_ref().map(Multisig::derive_address);
    let body_bytes = create_partial(&treasury, Some(&sponsor))
        .body_bytes()
        .to_vec();
    let mut partial = PartialTransaction::new(body_bytes, accounts.into()).unwrap();
    let key = &create_keys()[0];
    partial.sign_for(&sponsor, key).unwrap();
    let signature = partial.signatures()[&(sponsor, *key.address())];
    assert_eq!(
        partial.add_signature(&treasury, key.address(), &signature),
        Err(SigningError::InvalidSignature(Hash(*key.address())))
    );
}

#[test]
fn invalid_policies_and_signatures_are_refused() {
    let members = Vec::from_iter((1..=17).map(|byte| [byte; 32]));
    for (threshold, members) in [
        (0, &members[..2]),
        (3, &members[..2]),
        (1, &members),
        (1, &[[1; 32]; 2]),
    ] {
        assert!(Multisig::new(threshold, members.to_vec()).is_err());
    }
    assert!(Multisig::new(16, members[..16].to_vec()).is_ok());
    let key = &create_keys()[0];
    let result = create_partial(key.address(), None).add_signature(
        key.address(),
        key.address(),
        &key.sign_body(b"other"),
    );
    assert_eq!(
        result,
        Err(SigningError::InvalidSignature(Hash(*key.address())))
    );
}
